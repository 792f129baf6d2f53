//! What has paid an invoice, according to the books.

use rusqlite::Row;
use sinbrook_protocol::ledger::DocumentKind;
use sinbrook_protocol::{Amount, LinkId};

use super::database::{EntryId, ItemKind};
use super::{LedgerReader, ReportError, Snapshot};
use crate::sql::query_rows;

/// The debts on this firm's trustlines, at one moment.
#[derive(Clone, Copy)]
pub struct Receivables<'a> {
    /// The books.
    pub snapshot: &'a Snapshot,
    /// The ledger that they cover.
    pub ledger: &'a dyn LedgerReader,
}

/// A part of an invoice that one entry paid.
#[derive(Clone, Debug)]
pub(crate) struct Reduction {
    pub amount: Amount,
    /// The kind and number of the credit note or payment, or `None` for a set-off.
    pub source: Option<(DocumentKind, String)>,
}

impl Receivables<'_> {
    /// Returns everything that has paid the invoice in the entry `sequence` of `link`, oldest first.
    pub(crate) fn list_reductions(self, link: LinkId, sequence: u64) -> Result<Vec<Reduction>, ReportError> {
        let sql = "SELECT allocations.amount, nullif(source.kind, 3), source.number
                   FROM allocations LEFT JOIN items AS source ON source.id = source_id
                   WHERE entry_id BETWEEN ?1 AND ?2 AND +item_id = ?1 ORDER BY entry_id";
        let to_document_kind =
            |kind| if kind == ItemKind::CreditNote { DocumentKind::CreditNote } else { DocumentKind::Payment };
        let decode_row = |row: &Row<'_>| {
            let source = row.get::<_, Option<ItemKind>>(1)?.map(to_document_kind).zip(row.get(2)?);
            Ok(Reduction { amount: Amount(row.get(0)?), source })
        };
        let parameters = [EntryId::new(link, sequence).0, EntryId::get_range(Some(link)).1];
        Ok(query_rows(&self.snapshot.connection, sql, parameters, decode_row)?)
    }
}
