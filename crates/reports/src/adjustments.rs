//! The list of what statements of open amounts have changed, newest first.

use serde::Serialize;
use sinbrook_protocol::{Amount, Time};
use utoipa::ToSchema;

use super::cursor::build_page;
use super::database::EntryId;
use super::lists::{Filter, ListedDocument};
use super::{Cursor, Page, ReportError, Snapshot};

/// What a statement has changed of one invoice or unapplied credit. Both ends list the same.
///
/// `sequence` is that of the statement, and `amount` the change of the debt, which is negative for a decrease.
#[derive(Serialize, ToSchema)]
pub struct ListedAdjustment {
    #[serde(flatten)]
    document: ListedDocument,
    /// What is open afterwards. It is negative for a credit.
    remainder: Amount,
}

/// Returns up to `limit` adjustments that follow `cursor`.
pub fn list_adjustments(
    snapshot: &Snapshot,
    filter: &Filter,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<ListedAdjustment>, ReportError> {
    let (first_id, last_id) = EntryId::get_range(snapshot.find_link(filter.trustline_id)?);
    let Cursor(last_time, last_position) = cursor.unwrap_or(Cursor::MAX);
    let sql = "SELECT booked_at, position, entry_id, direction, number, amount, remainder
               FROM events INDEXED BY adjustments_by_time
               WHERE kind = 4 AND booked_at <= ?1 AND (booked_at < ?1 OR position < ?2) AND entry_id BETWEEN ?3 AND ?4
               ORDER BY booked_at DESC, position DESC";
    let mut query = snapshot.connection.prepare_cached(sql)?;
    let mut rows = query.query([last_time, last_position, first_id, last_id])?;
    let (mut items, mut keys) = (Vec::new(), Vec::new());
    while items.len() <= limit
        && let Some(row) = rows.next()?
    {
        let (key, id) = (Cursor(row.get(0)?, row.get(1)?), EntryId(row.get(2)?));
        let (trustline, direction, number): (_, _, String) = (snapshot.get_trustline(id), row.get(3)?, row.get(4)?);
        if filter.direction.is_none_or(|expected| expected == direction)
            && (trustline.matches_peer(&filter.search) || filter.search.is_match([&number]))
        {
            let document = ListedDocument::new(snapshot, id, Time(key.0), direction, number, Amount(row.get(5)?));
            keys.push((key, Some(trustline.link)));
            items.push((key, ListedAdjustment { document, remainder: Amount(row.get(6)?) }));
        }
    }
    snapshot.require_page(keys.into_iter(), limit, |trustline, backlog| backlog.find_document_bound(trustline))?;
    Ok(build_page(items, limit))
}
