//! What imports have held, for the comparison with the payments that were typed to end those holds.

use std::collections::HashSet;

use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentKind};

use crate::import::preview::Account;
use crate::report::ReportError;
use crate::report::receivables::HeldShare;

impl Account<'_> {
    /// Returns the invoices that a saved or `queued` hold of this firm has ever covered, if that hold `is_selected`.
    pub fn list_held_invoices(
        &self,
        queued: &[Document],
        is_selected: fn(&Document) -> bool,
    ) -> Result<HashSet<String>, ReportError> {
        let saved = self.receivables.list_own_documents(self.link, DocumentKind::Hold)?;
        let documents = saved.iter().map(|record| &record.document).chain(queued);
        let holds = documents.filter(|document| document.get_kind() == DocumentKind::Hold && is_selected(document));
        Ok(holds.flat_map(Document::get_named_invoices).cloned().collect())
    }

    /// Returns the numbers of this firm's saved holds, also of those that have ended.
    pub fn list_saved_hold_numbers(&self) -> Result<Vec<String>, ReportError> {
        let saved = self.receivables.list_own_documents(self.link, DocumentKind::Hold)?;
        Ok(saved.into_iter().map(|record| record.document.number).collect())
    }

    /// Returns what the holds cover without the queued and the planned documents.
    pub fn list_saved_shares(&self) -> Result<Vec<HeldShare>, ReportError> {
        self.receivables.list_held_shares(self.link)
    }

    /// Returns the parts of holds that the saved credits after entry `sequence` have ended.
    pub fn list_ended_shares(&self, sequence: u64) -> Result<Vec<HeldShare>, ReportError> {
        self.receivables.list_ended_shares(self.link, sequence)
    }

    /// Returns the date and the amount of each receipt for which an import has held debt.
    pub fn list_held_receipts(&self) -> impl Iterator<Item = (Option<Date>, Amount)> {
        let receipts = self.notes.doubtful_credits.values().filter_map(|credit| credit.receipt);
        receipts.map(|(date, amount)| (Some(date), amount)).chain(self.notes.unapplied_payments.iter().copied())
    }
}
