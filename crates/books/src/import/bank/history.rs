//! The saved documents that a transaction is compared with, apart from the invoices that it names.

use std::ops::RangeInclusive;

use jiff::civil::Date;
use rusqlite::params;
use sinbrook_protocol::{Amount, LinkId};

use super::statement::BankTransaction;
use crate::calendar::to_protocol_date;
use crate::import::firm::Firm;
use crate::import::preview::Account;
use crate::numbers::get_number_key;
use crate::report::ReportError;
use crate::report::notices::format_number_prefix;
use crate::report::receivables::Receivable;
use crate::sql::query_rows;

impl Firm<'_> {
    /// Returns the trustline, the amount and the number of the saved payments with one of `amounts` that may record money
    /// of one of `dates`.
    pub fn list_payments_by_amount(
        &self,
        amounts: RangeInclusive<Amount>,
        dates: RangeInclusive<Date>,
    ) -> Result<Vec<(LinkId, Amount, String)>, ReportError> {
        // A payment without a value date may have been typed after its return.
        let sql = "SELECT id >> 40, amount, number FROM items INDEXED BY payments_by_time
                   WHERE kind = 2 AND id >> 40 IN (SELECT value FROM json_each(?1)) AND booked_at >= ?2 AND direction = 0
                   AND amount BETWEEN ?3 AND ?4 AND ifnull(issue_date, ?5) BETWEEN ?5 AND ?6
                   ORDER BY amount DESC, booked_at DESC LIMIT 64";
        let snapshot = self.receivables.snapshot;
        let links =
            serde_json::to_string(&Vec::from_iter(snapshot.trustlines.iter().map(|trustline| trustline.link.0)))?;
        let [first_date, last_date] = [*dates.start(), *dates.end()].map(to_protocol_date);
        let first_time = (dates.start().duration_since(Date::constant(1970, 1, 1)).as_micros()) as i64;
        let parameters = params![links, first_time, amounts.start().0, amounts.end().0, first_date.0, last_date.0];
        Ok(query_rows(&snapshot.connection, sql, parameters, |row| {
            Ok((LinkId(row.get(0)?), Amount(row.get(1)?), row.get(2)?))
        })?)
    }
}

impl Account<'_> {
    /// Returns whether a whole cell of `transaction` is the number of a set-off notice, as in an accounting export.
    pub fn has_notice_number(&self, transaction: &BankTransaction) -> bool {
        let prefix = format_number_prefix(self.id);
        let mut cells = transaction.reference.split(", ").chain(transaction.other_text.split(' '));
        cells.any(|cell| cell.strip_prefix(&prefix).is_some_and(|rest| !rest.contains(' ')))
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
