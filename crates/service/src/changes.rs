//! The change feed: saved entries, and queued documents that were refused later.

use serde::Serialize;
use sinbrook_protocol::Node;
use sinbrook_protocol::ledger::{Document, Rejection, Submission};
use sinbrook_protocol::storage::Refusal;
use sinbrook_reports::feed::{self, ChangePage};
use sinbrook_reports::{Cursor, QueryScope, ReportError};
use sinbrook_store::database::Reader;
use utoipa::ToSchema;

use crate::outbox::describe_refusal;
use crate::{CheckedPage, PageQuery, RefusedDocument, Service, ServiceError};

/// Separates the cursor of the entries from that of the refusals, which is omitted until there is one.
const CURSOR_SEPARATOR: char = '.';

/// One page of the feed.
#[derive(Serialize, ToSchema)]
pub struct FeedPage {
    #[serde(flatten)]
    entries: CheckedPage<ChangePage>,
    /// The queued documents that were refused since the cursor and not issued again with the same content, oldest first.
    refusals: Vec<RefusedDocument>,
}

impl Service {
    /// Returns a page of the change feed.
    pub async fn list_changes(&self, page: PageQuery) -> Result<FeedPage, ServiceError> {
        let (limit, [entry_page, refusal_page]) = (page.get_limit()?, page.split_cursor(CURSOR_SEPARATOR));
        let cursor = refusal_page.parse_cursor()?;
        let old_cursor = entry_page.parse_cursor::<Cursor>()?.unwrap_or_default().to_string();
        let mut entries = self.read_report_page(entry_page, (None, QueryScope::OnDemand), feed::list_changes).await?;
        // After a power loss the books would apply unsynced entries in another order, which expires a cursor.
        if entries.page.next_cursor != old_cursor {
            let books = self.books.clone();
            self.run_blocking(move || books.sync_commits()).await?.map_err(ReportError::from)?;
        }
        let mut refusals = self.read_ledger(move |ledger| read_refusals(ledger, cursor, limit + 1)).await?;
        entries.page.has_more |= refusals.len() > limit;
        refusals.truncate(limit);
        if let Some(cursor) = refusals.last().map(get_cursor).or(cursor) {
            entries.page.next_cursor += &format!("{CURSOR_SEPARATOR}{cursor}");
        }
        let local_settings = self.local_settings.get();
        let describe_open = move |node: &Node| {
            let open = refusals.into_iter().filter(|(_, refusal)| !is_issued_again(node, refusal));
            open.map(|(id, refusal)| describe_refusal(node, &local_settings, id, refusal)).collect()
        };
        Ok(FeedPage { entries, refusals: self.engine.read(describe_open).await })
    }
}

/// Returns whether the refused document is saved or queued. Other content under its number may come from another client,
/// so it does not count. After a conflict, or a payment that has overtaken a release, the number was taken from the start.
fn is_issued_again(node: &Node, Refusal { link, document, rejection, .. }: &Refusal) -> bool {
    let is_repeat = |other: &Document| Submission::from(document.clone()).is_repeat_of(other);
    let pending = node.find_pending_document(*link, document.get_kind(), &document.number);
    let saved = node.find_own_document(*link, document).filter(|_| *rejection != Rejection::NoEffect);
    *rejection != Rejection::Conflict
        && (pending.is_some_and(|pending| is_repeat(pending.document))
            || saved.is_some_and(|record| is_repeat(&record.document)))
}

fn get_cursor((id, refusal): &(i64, Refusal)) -> Cursor {
    Cursor(*id, refusal.refused_at.0)
}

/// Returns up to `limit` refusals after `cursor`. A restored ledger reuses ids, so a cursor that names none of its
/// refusals starts from the first.
fn read_refusals(ledger: &Reader, cursor: Option<Cursor>, limit: usize) -> Result<Vec<(i64, Refusal)>, ServiceError> {
    let id = cursor.map_or(0, |Cursor(id, _)| id.max(0));
    let is_known = ledger.read_refusal_history(id - 1, 1)?.first().map(get_cursor) == cursor;
    Ok(ledger.read_refusal_history(if is_known { id } else { 0 }, limit)?)
}
