//! The change feed: saved entries, and queued documents that were refused later.

use serde::Serialize;
use sinbrook_protocol::Node;
use sinbrook_protocol::ledger::Rejection;
use sinbrook_protocol::storage::Refusal;
use sinbrook_reports::Cursor;
use sinbrook_reports::feed::{self, ChangePage};
use sinbrook_store::database::Reader;
use utoipa::ToSchema;

use crate::outbox::describe_refusals;
use crate::{CheckedPage, PageQuery, RefusedDocument, Service, ServiceError};

/// Separates the cursor of the entries from that of the refusals, which is omitted until there is one.
const CURSOR_SEPARATOR: char = '.';

/// One page of the feed.
#[derive(Serialize, ToSchema)]
pub struct FeedPage {
    #[serde(flatten)]
    entries: CheckedPage<ChangePage>,
    /// The queued documents that were refused since the cursor and not issued again, oldest first.
    refusals: Vec<RefusedDocument>,
}

impl Service {
    /// Returns a page of the change feed.
    pub async fn list_changes(&self, page: PageQuery) -> Result<FeedPage, ServiceError> {
        let (limit, [entry_page, refusal_page]) = (page.get_limit()?, page.split_cursor(CURSOR_SEPARATOR));
        let cursor = refusal_page.parse_cursor()?;
        let books = self.books.clone();
        let mut entries = self
            .read_report_page(entry_page, None, move |snapshot, ledger, cursor, limit| {
                let page = feed::list_changes(snapshot, ledger, cursor, limit)?;
                // After a power loss the books would apply unsynced entries in another order, which expires a cursor.
                if page.next_cursor != cursor.unwrap_or_default().to_string() {
                    books.sync_commits()?;
                }
                Ok(page)
            })
            .await?;
        let mut refusals = self.read_ledger(move |ledger| read_refusals(ledger, cursor, limit + 1)).await?;
        entries.page.has_more |= refusals.len() > limit;
        refusals.truncate(limit);
        if let Some(cursor) = refusals.last().map(get_cursor).or(cursor) {
            entries.page.next_cursor += &format!("{CURSOR_SEPARATOR}{cursor}");
        }
        let local_settings = self.local_settings.get();
        let describe_open = move |node: &Node| {
            describe_refusals(
                node,
                &local_settings,
                refusals.into_iter().filter(|(_, refusal)| !is_queued_again(node, refusal)),
            )
        };
        let described = self.engine.read(describe_open).await;
        Ok(FeedPage { entries, refusals: described.into_iter().map(|(_, refusal)| refusal).collect() })
    }
}

/// Returns whether the number of the refused document is in the outbox. The store does not tell such a refusal from one
/// that the owner has dismissed, which the feed keeps. The cause of a conflict may be that very document.
fn is_queued_again(node: &Node, Refusal { link, document, rejection, .. }: &Refusal) -> bool {
    *rejection != Rejection::Conflict
        && node.find_pending_document(*link, document.get_kind(), &document.number).is_some()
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
