//! Holds an invoice that is issued without a file after an import has skipped it as paid or cancelled.
//!
//! Its money may lie on another invoice. The hold is that of a difference, so the next export that explains it ends it.

use std::collections::HashMap;

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentKind};

use super::holds::build_import_hold;
use super::notes::{Note, SkipCause, SkippedInvoice, find_note_text};
use super::preview::is_near_date;
use crate::calendar::to_civil_date;

/// The invoices of one trustline that imports have skipped as closed. They do not expire, because a further import that skips
/// one writes no note.
#[derive(Default)]
pub struct ClosedInvoices {
    /// By the hash of the number.
    invoices: HashMap<String, Vec<ClosedInvoice>>,
}

/// See [`SkippedInvoice`].
#[derive(PartialEq)]
struct ClosedInvoice {
    year: Option<u8>,
    amount_hash: String,
    import_date: Date,
}

impl ClosedInvoice {
    /// Returns whether it may be an invoice with its number, `amount` and `issue_date`. Numbers may restart each year.
    fn may_be_invoice(&self, amount: Amount, issue_date: Option<Date>, today: Date) -> bool {
        let (is_recent, year) = (is_near_date(self.import_date, today), SkippedInvoice::get_year(issue_date));
        let has_total = |total| self.amount_hash == SkippedInvoice::hash_amount(total);
        match (self.year, year) {
            (Some(_), Some(_)) => self.year == year,
            _ if has_total(amount) => true,
            // A paid row of a file without totals is noted with a total of zero.
            (Some(_), None) => {
                self.year == SkippedInvoice::get_year(Some(today)) || (is_recent && has_total(Amount::ZERO))
            }
            (None, _) => is_recent || has_total(Amount::ZERO),
        }
    }
}

impl ClosedInvoices {
    /// Adds the invoices of this firm's `document`, if it is such a note.
    pub fn add_document(&mut self, document: &Document) {
        let note = find_note_text(document).and_then(|text| serde_json::from_str(text).ok());
        let Some(Note::Skipped(import_date, text)) = note else { return };
        for skipped in SkippedInvoice::parse_list(&text).filter(|skipped| skipped.cause == SkipCause::Closed) {
            let invoice = ClosedInvoice { year: skipped.year, amount_hash: skipped.amount_hash, import_date };
            let invoices = self.invoices.entry(skipped.number_hash).or_insert_with(|| Vec::with_capacity(1));
            if !invoices.contains(&invoice) {
                invoices.push(invoice);
            }
        }
    }

    /// Returns the hold that must follow `document` if that is new. `entry_count` makes its number unique.
    pub fn find_hold(
        &self,
        document: &Document,
        ledger_version: u16,
        entry_count: u64,
        today: Date,
    ) -> Option<Document> {
        let is_candidate = document.get_kind() == DocumentKind::Invoice && !self.invoices.is_empty();
        let amount = document.get_amount().filter(|_| is_candidate)?;
        let invoices = self.invoices.get(&SkippedInvoice::hash_number(&document.number))?.iter();
        let invoices =
            invoices.filter(|other| other.may_be_invoice(amount, document.get_date().map(to_civil_date), today));
        let import_date = invoices.map(|invoice| invoice.import_date).max()?;
        Some(build_import_hold(&document.number, amount, (import_date, entry_count), ledger_version))
    }
}
