//! The suppliers' invoices that notifications are about.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Time, TrustlineId};
use sinbrook_sqlite::sql::{find_row, query_rows};

use crate::database::{Direction, EntryId, InvoiceStatus, Item, ItemKind, SET_OFF_ALLOCATIONS};
use crate::{PeerReference, ReportError, Snapshot};

/// An invoice to this firm, of which less or nothing needs paying.
#[derive(Serialize)]
pub struct SetOffBill {
    /// The supplier.
    #[serde(flatten)]
    pub peer: PeerReference,
    /// The supplier's number.
    pub number: String,
    /// What the set-offs since the last summary have paid of it.
    pub set_off: Amount,
    /// What is open now.
    pub remainder: Amount,
}

/// How far the summaries have listed the set-offs of one trustline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetOffCursor {
    /// The last entry.
    sequence: u64,
    /// They also have the provisional amount after it, which counts as final because the peer is gone.
    has_assumed_set_off: bool,
}

/// A cursor for each trustline that has one.
pub type SetOffCursors = BTreeMap<TrustlineId, SetOffCursor>;

/// Returns, by trustline, the last bill that awaits this firm's approval.
pub fn find_unapproved_bills(snapshot: &Snapshot) -> Result<BTreeMap<TrustlineId, i64>, ReportError> {
    let sql =
        "SELECT max(id) FROM items WHERE kind < 3 AND status = ? AND direction = ? AND is_unapproved GROUP BY id >> 40";
    let parameters = [InvoiceStatus::AwaitingApproval as i64, Direction::Payable as i64];
    let ids = query_rows(&snapshot.connection, sql, parameters, |row| row.get(0).map(EntryId))?;
    Ok(ids.into_iter().map(|id| (snapshot.get_trustline(id).id, id.get_sequence() as i64)).collect())
}

/// Returns the bills of the set-offs that follow `cursors`, by trustline, and the cursors that have changed. Without a
/// cursor, it takes the set-offs that were booked after `start`.
pub fn list_set_off_bills(
    snapshot: &Snapshot,
    cursors: &SetOffCursors,
    start: Time,
) -> Result<(Vec<SetOffBill>, SetOffCursors), ReportError> {
    let (mut amounts, mut new_cursors) = (BTreeMap::<EntryId, Amount>::new(), SetOffCursors::new());
    let sql = format!("SELECT item_id, allocations.amount {SET_OFF_ALLOCATIONS} AND item_id != source_id");
    for trustline in &snapshot.trustlines {
        let last_sql = "SELECT last_id FROM notices WHERE link = ? ORDER BY date DESC LIMIT 1";
        let last_id = find_row(&snapshot.connection, last_sql, [trustline.link.0], |row| row.get(0).map(EntryId))?;
        let (Some(last_id), entry_count) = (last_id, trustline.record.state.head.entry_count) else { continue };
        let (sequence, old_cursor) = (last_id.get_sequence(), cursors.get(&trustline.id));
        let cursor = SetOffCursor { sequence: sequence.min(entry_count), has_assumed_set_off: sequence > entry_count };
        if old_cursor == Some(&cursor) {
            continue;
        }
        new_cursors.insert(trustline.id, cursor);
        let (last_sequence, first_time) = old_cursor.map_or((0, start.0 + 1), |old| (old.sequence, i64::MIN));
        let parameters = [EntryId::new(trustline.link, last_sequence + 1).0, last_id.0, first_time, i64::MAX];
        for (id, amount) in query_rows(&snapshot.connection, &sql, parameters, |row| Ok((row.get(0)?, row.get(1)?)))? {
            *amounts.entry(EntryId(id)).or_default() += Amount(amount);
        }
    }
    let mut bills = Vec::new();
    for (id, set_off) in amounts {
        if let Item { kind: ItemKind::Invoice, direction: Direction::Payable, number, remainder, .. } =
            Item::read(&snapshot.connection, id)?
        {
            bills.push(SetOffBill {
                peer: snapshot.get_trustline(id).get_peer_reference(),
                number,
                set_off,
                remainder,
            });
        }
    }
    Ok((bills, new_cursors))
}
