//! The suppliers' invoices that final set-offs have paid in a span of time.

use serde::Serialize;
use sinbrook_protocol::{Amount, Time};
use sinbrook_sqlite::sql::query_rows;

use super::visit_notice_rows;
use crate::database::{Direction, EntryId, Item, ItemKind, SET_OFF_ALLOCATIONS};
use crate::{PeerReference, ReportError, Snapshot};

/// An invoice to this firm, of which less or nothing needs paying.
#[derive(Serialize)]
pub struct SetOffBill {
    /// The supplier.
    #[serde(flatten)]
    pub peer: PeerReference,
    /// The supplier's number.
    pub number: String,
    /// What the set-offs of the span have paid of it.
    pub set_off: Amount,
    /// What is open now.
    pub remainder: Amount,
}

/// Returns the bills of the set-offs that were booked after `start` and up to `end`, by trustline.
pub fn list_set_off_bills(snapshot: &Snapshot, start: Time, end: Time) -> Result<Vec<SetOffBill>, ReportError> {
    let mut amounts = std::collections::BTreeMap::<EntryId, Amount>::new();
    let sql = format!("SELECT item_id, allocations.amount {SET_OFF_ALLOCATIONS} AND item_id != source_id");
    visit_notice_rows(snapshot, None, [start.get_date(), end.get_date()], |notice| {
        let parameters = [notice.entries[0].0, notice.entries[1].0, start.0 + 1, end.0];
        for (id, amount) in query_rows(&snapshot.connection, &sql, parameters, |row| Ok((row.get(0)?, row.get(1)?)))? {
            *amounts.entry(EntryId(id)).or_default() += Amount(amount);
        }
        Ok(())
    })?;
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
    Ok(bills)
}
