//! Holds an invoice that is issued without a file after an import has skipped it as paid or cancelled.
//!
//! Its money may lie on another invoice. The hold is that of a difference, so the next export that explains it ends it.

use std::collections::HashMap;

use jiff::civil::Date;
use sinbrook_protocol::ledger::{Document, DocumentKind};

use super::holds::build_import_hold;
use super::notes::{Note, SkipCause, SkippedInvoice, find_note_text};
use super::preview::is_near_date;
use crate::calendar::to_civil_date;

/// The invoices of one trustline that recent imports have skipped as closed.
#[derive(Default)]
pub struct ClosedInvoices {
    /// The date of the last such import, by the hash of the number and then the year of the invoice.
    import_dates: HashMap<String, HashMap<Option<u8>, Date>>,
}

impl ClosedInvoices {
    /// Adds the invoices of this firm's `document`, if it is such a note and recent on `today`.
    pub fn add_document(&mut self, document: &Document, today: Date) {
        let note = find_note_text(document).and_then(|text| serde_json::from_str(text).ok());
        let Some(Note::Skipped(import_date, text)) = note else { return };
        for invoice in SkippedInvoice::parse_list(&text).filter(|_| is_near_date(import_date, today)) {
            if invoice.cause == SkipCause::Closed {
                let dates = self.import_dates.entry(invoice.number_hash).or_default();
                let last_date = dates.entry(invoice.year).or_insert(import_date);
                *last_date = import_date.max(*last_date);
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
        let is_candidate = document.get_kind() == DocumentKind::Invoice && !self.import_dates.is_empty();
        let amount = document.get_amount().filter(|_| is_candidate)?;
        let year = SkippedInvoice::get_year(document.get_date().map(to_civil_date));
        let dates = self.import_dates.get(&SkippedInvoice::hash_number(&document.number))?.iter();
        let dates = dates.filter(|(other, _)| other.zip(year).is_none_or(|(other, year)| other == year));
        let import_date = dates.map(|(_, date)| *date).filter(|date| is_near_date(*date, today)).max()?;
        Some(build_import_hold(&document.number, amount, (import_date, entry_count), ledger_version))
    }
}
