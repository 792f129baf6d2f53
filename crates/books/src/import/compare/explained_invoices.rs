//! Remembers the paid invoices that stay open on the node because their credit lies on another invoice.
//!
//! A later export may lack such an invoice. The other one would then count that credit as its own, a second time.

use std::collections::HashSet;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, KnownInvoice};
use crate::import::item::{ItemStatus, SettlementKind};
use crate::import::notes::Note;
use crate::report::ReportError;

impl Comparison<'_> {
    /// Notes those of `invoices` that a row shows as paid, and that are not held in full because of credit elsewhere.
    pub(super) fn note_explained_invoices(&mut self, invoices: &[KnownInvoice]) -> Result<(), ReportError> {
        for KnownInvoice { row, saved, explained_amount, .. } in invoices {
            // A complete export may lack an invoice only because it is older than that.
            if *explained_amount > Amount::ZERO && row.item.is_paid() && row.item.row.is_some() {
                self.account.plan_note(&Note::Explained(saved.number.clone()), &mut self.findings.submissions)?;
            }
        }
        Ok(())
    }

    /// Returns the numbers of the noted invoices that are still open, apart from `listed_numbers`.
    pub(super) fn list_explained_invoices(
        &self,
        listed_numbers: &HashSet<&String>,
    ) -> Result<HashSet<String>, ReportError> {
        let mut numbers = HashSet::new();
        for number in self.account.notes.explained_invoices.iter().filter(|number| !listed_numbers.contains(number)) {
            let saved = self.account.find_exact(DocumentKind::Invoice, number)?;
            numbers.extend(saved.filter(|saved| saved.remainder > Amount::ZERO).map(|saved| saved.number));
        }
        Ok(numbers)
    }

    /// Marks those of `invoices` with `numbers` as paid, if the files state an open amount that such credit has lowered.
    pub(super) fn restate_explained_invoices(
        &self,
        invoices: &mut [KnownInvoice],
        numbers: &HashSet<String>,
    ) -> Result<(), ReportError> {
        if numbers.is_empty() || !self.has_stated_unnamed_credit(invoices)? {
            return Ok(());
        }
        for invoice in invoices.iter_mut().filter(|known| !known.is_stated && numbers.contains(&known.saved.number)) {
            let item = &mut invoice.row.item;
            item.status = ItemStatus::Closed("an earlier file shows it as paid".into());
            (item.amount, item.settlement, invoice.is_stated) = (Amount::ZERO, Some(SettlementKind::Payment), true);
        }
        Ok(())
    }

    /// Returns whether a credit that does not name it has lowered one of `invoices` whose open amount the files have.
    fn has_stated_unnamed_credit(&self, invoices: &[KnownInvoice]) -> Result<bool, ReportError> {
        let stated = invoices.iter().filter(|invoice| invoice.is_stated && invoice.row.item.has_open_amount);
        for reduction in stated.flat_map(|invoice| &invoice.reductions) {
            if let Some((kind, number)) = &reduction.source
                && !self.list_named_invoices(*kind, number)?.contains(&reduction.invoice)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
