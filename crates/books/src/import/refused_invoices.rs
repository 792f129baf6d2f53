//! Holds an invoice that is issued by hand after an import has refused it, as far as it exceeds what the file has shown.
//!
//! The owner adds the credit that the node has elsewhere. Only the next import can tell whether the other invoices are
//! held for that, and it ends the hold if they are.

use std::collections::{HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentKind};

use super::holds::{HoldTarget, build_import_hold};
use super::notes::{DoubtfulCredit, Note, OpenAmount, SkippedInvoice};
use super::preview::{Account, is_near_date};
use crate::calendar::to_civil_date;
use crate::numbers::hash_text;
use crate::report::ReportError;

/// The recent notes of the invoices that are not issued yet. Such an invoice must enter the outbox together with its hold.
#[derive(Default)]
pub(super) struct RefusedInvoices {
    /// By the hash of the number.
    notes: HashMap<String, Vec<OpenAmount>>,
    /// That hash, by the number of the document that ends one of its notes.
    hashes: HashMap<String, String>,
    /// The identity and the amount of each refused credit note that names an invoice and is not saved, by that hash.
    credit_notes: HashMap<String, Vec<(String, Amount)>>,
    /// What the issued invoices hold of each, by its identity. A credit note may name several invoices.
    held_amounts: HashMap<String, Amount>,
}

impl OpenAmount {
    /// Returns the note that says that its invoice is issued.
    pub(super) fn build_end(&self) -> Note {
        Note::Compared(hash_text(&Note::OpenAmount(self.clone()).to_document().number))
    }

    /// Returns the most that is owed of an invoice of `amount`.
    pub(super) fn get_owed_amount(&self, amount: Amount) -> Amount {
        (self.amount.min(amount) - self.covered_amount).max(Amount::ZERO)
    }

    pub(super) fn has_year_of(&self, issue_date: Option<Date>) -> bool {
        self.year.zip(SkippedInvoice::get_year(issue_date)).is_none_or(|(noted, year)| noted == year)
    }
}

impl RefusedInvoices {
    /// Returns the hold and the notes that must follow `document` if that `is_new`. An import ends the notes before it
    /// posts their invoice.
    pub fn take_holds(&mut self, document: &Document, ledger_version: u16, is_new: impl Fn() -> bool) -> Vec<Document> {
        if let Some(notes) = self.hashes.get(&document.number).and_then(|hash| self.notes.get_mut(hash)) {
            notes.retain(|note| note.build_end().to_document() != *document);
        }
        let is_candidate = document.get_kind() == DocumentKind::Invoice && !self.notes.is_empty();
        let Some(amount) = document.get_amount().filter(|_| is_candidate) else { return Vec::new() };
        let hash = SkippedInvoice::hash_number(&document.number);
        let Some(notes) = self.notes.get_mut(&hash).filter(|_| is_new()) else { return Vec::new() };
        let credit_notes = self.credit_notes.get(&hash).map_or(&[][..], Vec::as_slice);
        let credited_amount = Amount::sum_capped(credit_notes.iter().map(|(_, amount)| *amount));
        let issue_date = document.get_date().map(to_civil_date);
        let notes: Vec<_> = notes.extract_if(.., |note| note.has_year_of(issue_date)).collect();
        let least = notes.iter().min_by_key(|note| note.get_owed_amount(amount));
        let hold = least.filter(|note| note.get_owed_amount(amount) < amount).and_then(|note| {
            let held_elsewhere =
                Amount::sum_capped(credit_notes.iter().filter_map(|(id, _)| self.held_amounts.get(id).copied()));
            let covered_amount = (note.covered_amount - held_elsewhere).max(Amount::ZERO);
            let unheld_credit = (credited_amount - held_elsewhere).clamp(Amount::ZERO, amount);
            let owed_amount = OpenAmount { covered_amount, ..note.clone() }.get_owed_amount(amount);
            let (held_amount, mut rest) = (amount - owed_amount.min(amount - unheld_credit), unheld_credit);
            for (identity, credit_amount) in credit_notes {
                let held = self.held_amounts.entry(identity.clone()).or_default();
                let share = rest.min(*credit_amount - *held).max(Amount::ZERO);
                (*held, rest) = (*held + share, rest - share);
            }
            (held_amount > Amount::ZERO)
                .then(|| build_import_hold(&document.number, held_amount, note.since, ledger_version))
        });
        hold.into_iter().chain(notes.iter().map(|note| note.build_end().to_document())).collect()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.notes.is_empty()
    }
}

impl Account<'_> {
    /// Returns the ids that the credit notes which were imported before their invoices can have as doubtful credits.
    pub(super) fn list_early_credit_ids(&self) -> HashSet<String> {
        let credit_notes = self.notes.early_credit_notes.values().flat_map(|noted| noted.values());
        credit_notes.flat_map(|noted| noted.list_numbers()).map(|number| DoubtfulCredit::hash_number(&number)).collect()
    }

    /// Returns the invoices that an import has recently refused with less open than their totals.
    pub(super) fn list_refused_invoices(&self) -> Result<RefusedInvoices, ReportError> {
        let mut invoices = RefusedInvoices::default();
        for note in self.notes.open_amounts.values().flatten().filter(|note| is_near_date(note.since.0, self.today)) {
            if !self.has_note(&note.build_end())? {
                invoices.hashes.insert(note.build_end().to_document().number, note.number_hash.clone());
                invoices.notes.entry(note.number_hash.clone()).or_default().push(note.clone());
            }
        }
        for hash in invoices.notes.keys() {
            let mut credit_notes = Vec::new();
            for credit_note in self.notes.early_credit_notes.get(hash).into_iter().flat_map(|noted| noted.values()) {
                let is_missing = self.find_similar_documents(DocumentKind::CreditNote, &credit_note.number)?.is_empty();
                credit_notes.extend(is_missing.then(|| (credit_note.get_identity(), credit_note.amount)));
            }
            invoices.credit_notes.insert(hash.clone(), credit_notes);
        }
        if invoices.credit_notes.values().all(Vec::is_empty) {
            return Ok(invoices);
        }
        for invoice in self.list_open_invoices()? {
            let noted = self.notes.early_credit_notes.get(&SkippedInvoice::hash_number(&invoice.number));
            let Some(noted) = noted.filter(|noted| noted.len() == 1) else { continue };
            let held_amount = self.derive_held_amount(&HoldTarget::new(&invoice.number, &invoice.number))?;
            // Any other amount may be held for other credit.
            for (identity, credit_note) in noted {
                let held = invoices.held_amounts.entry(identity.clone()).or_default();
                if held_amount == invoice.amount.min(credit_note.amount - *held) {
                    *held += held_amount;
                }
            }
        }
        Ok(invoices)
    }
}
