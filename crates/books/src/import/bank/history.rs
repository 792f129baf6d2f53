//! The saved documents that a transaction is compared with, apart from the invoices that it names.

use jiff::civil::Date;
use rusqlite::{Row, params};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::statement::BankTransaction;
use crate::calendar::to_civil_date;
use crate::import::firm::Firm;
use crate::import::preview::Account;
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::notices::format_number_prefix;
use crate::report::receivables::Receivable;
use crate::sql::query_rows;

/// The latest documents and lifts of a trustline among which the peer's record of a transfer is searched.
const MAX_SEARCHED_ITEM_COUNT: usize = 5000;

impl Firm<'_> {
    /// Returns the payments of all trustlines that were saved on `first_date` or later.
    pub fn list_all_payments(&self, first_date: Date) -> Result<Vec<Receivable>, ReportError> {
        let trustlines = self.receivables.snapshot.trustlines.iter();
        let payments = trustlines.map(|trustline| self.receivables.list_payments(trustline.link, first_date));
        Ok(payments.collect::<Result<Vec<_>, _>>()?.concat())
    }
}

impl Account<'_> {
    /// Returns whether a whole cell of `transaction` is the number of a set-off notice, as in an accounting export.
    pub fn has_notice_number(&self, transaction: &BankTransaction) -> bool {
        let prefix = format_number_prefix(self.id);
        let mut cells = transaction.reference.split(", ").chain(transaction.other_text.split(' '));
        cells.any(|cell| cell.strip_prefix(&prefix).is_some_and(|rest| !rest.contains(' ')))
    }

    /// Returns the number and the date of each recent invoice and payment of the peer that has `amount`, with its kind.
    pub fn list_peer_amounts(&self, amount: Amount) -> Result<Vec<(DocumentKind, String, Date)>, ReportError> {
        let sql = &format!(
            "SELECT kind, number, issue_date, booked_at FROM
             (SELECT * FROM items WHERE id >= ?1 << 40 AND id < (?1 + 1) << 40 ORDER BY id DESC LIMIT {MAX_SEARCHED_ITEM_COUNT})
             WHERE direction = 1 AND kind IN (0, 2) AND amount = ?2"
        );
        let decode_row = |row: &Row<'_>| {
            let kind = if row.get::<_, i64>(0)? == 0 { DocumentKind::Invoice } else { DocumentKind::Payment };
            let booking_date = sinbrook_protocol::Time(row.get(3)?).get_date();
            let date = row.get::<_, Option<i32>>(2)?.map_or(booking_date, sinbrook_protocol::Date);
            Ok((kind, row.get(1)?, to_civil_date(date)))
        };
        Ok(query_rows(&self.receivables.snapshot.connection, sql, params![self.link.0, amount.0], decode_row)?)
    }

    /// Returns the saved invoices whose number starts with `prefix`, which is a word and a space.
    pub fn list_invoices_with_prefix(&self, prefix: &str) -> Result<Vec<Receivable>, ReportError> {
        let sql = "SELECT id & ((1 << 40) - 1) FROM items INDEXED BY receivables_by_number_key
                   WHERE number_key > ?1 || ' ' AND number_key < ?1 || '!' AND kind = 0 AND direction = 0 AND id >> 40 = ?2";
        let parameters = params![get_number_key(prefix), self.link.0];
        let sequences: Vec<i64> = query_rows(&self.receivables.snapshot.connection, sql, parameters, |row| row.get(0))?;
        let mut invoices = Vec::new();
        for sequence in sequences {
            invoices.extend(self.receivables.find_by_sequence(self.link, sequence as u64)?);
        }
        invoices.retain(|invoice| invoice.number.starts_with(prefix));
        Ok(invoices)
    }
}
