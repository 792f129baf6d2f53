//! Remembers the paid invoices that stay open on the node because their credit lies on another invoice.
//!
//! A later export may lack such an invoice. The other one would then count that credit as its own, a second time.

use std::collections::HashSet;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, KnownInvoice};
use super::credits::sum_capped;
use crate::import::item::{ItemStatus, SettlementKind};
use crate::import::notes::Note;
use crate::report::ReportError;

const PAID_REASON: &str = "an earlier file shows it as paid";

impl Comparison<'_> {
    /// Notes those of `invoices` that a row shows as paid, and that are not held in full because of credit elsewhere.
    /// Revokes the notes of those that a row shows as open again.
    pub(super) fn note_explained_invoices(&mut self, invoices: &[KnownInvoice]) -> Result<(), ReportError> {
        let mut has_all_credit = None;
        // A complete export may lack an invoice only because it is older than that.
        for KnownInvoice { row, saved, explained_amount, .. } in
            invoices.iter().filter(|known| known.row.item.row.is_some())
        {
            let (item, noted) = (&row.item, self.account.notes.explained_invoices.get(&saved.number).copied());
            let is_explained = *explained_amount > Amount::ZERO && item.is_paid();
            let is_open =
                item.status == ItemStatus::Open && item.has_open_amount && !row.is_refused() && !row.is_e_invoice;
            let note = match noted {
                None if is_explained => Note::Explained(saved.number.clone()),
                Some((false, revision)) if is_explained => {
                    Note::ExplainedRevision(saved.number.clone(), true, revision + 1)
                }
                Some((true, revision)) if is_open => {
                    if has_all_credit.is_none() {
                        has_all_credit = Some(self.has_all_unnamed_credit(invoices)?);
                    }
                    if !(self.options.release || (has_all_credit == Some(true) && *explained_amount == Amount::ZERO)) {
                        continue;
                    }
                    Note::ExplainedRevision(saved.number.clone(), false, revision + 1)
                }
                _ => continue,
            };
            self.account.plan_note(&note, &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Returns whether the files show all credit that has lowered `invoices`. Otherwise they may be older than that.
    fn has_all_unnamed_credit(&self, invoices: &[KnownInvoice]) -> Result<bool, ReportError> {
        let surplus = sum_capped(invoices.iter().map(|invoice| invoice.surplus));
        Ok(surplus <= sum_capped(invoices.iter().map(|invoice| invoice.explained_amount))
            && !self.has_unnamed_credit(invoices.iter().filter(|invoice| !invoice.is_stated))?)
    }

    /// Returns the numbers of the noted invoices that are still open, apart from `listed_numbers`.
    pub(super) fn list_explained_invoices(
        &self,
        listed_numbers: &HashSet<&String>,
    ) -> Result<HashSet<String>, ReportError> {
        let mut numbers = HashSet::new();
        let noted = self.account.notes.explained_invoices.iter();
        for (number, _) in noted.filter(|(number, (is_paid, _))| *is_paid && !listed_numbers.contains(number)) {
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
        let stated = invoices.iter().filter(|invoice| invoice.is_stated && invoice.row.item.has_open_amount);
        if numbers.is_empty() || !self.has_unnamed_credit(stated)? {
            return Ok(());
        }
        for invoice in invoices.iter_mut().filter(|known| !known.is_stated && numbers.contains(&known.saved.number)) {
            let item = &mut invoice.row.item;
            item.status = ItemStatus::Closed(PAID_REASON.into());
            (item.amount, item.settlement, invoice.is_stated) = (Amount::ZERO, Some(SettlementKind::Payment), true);
        }
        Ok(())
    }

    /// Returns whether a credit that does not name it has lowered one of `invoices`.
    fn has_unnamed_credit<'i, 'r: 'i>(
        &self,
        invoices: impl Iterator<Item = &'i KnownInvoice<'r>>,
    ) -> Result<bool, ReportError> {
        for reduction in invoices.flat_map(|invoice| &invoice.reductions) {
            if let Some((kind, number)) = &reduction.source
                && !self.list_named_invoices(*kind, number)?.contains(&reduction.invoice)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Suggests no document for the restated `invoices` with `numbers`, because their credit may lie on an omitted invoice.
pub(super) fn mark_unproven_differences(invoices: &mut [KnownInvoice], numbers: &HashSet<String>) {
    let restated = invoices.iter_mut().filter(|known| known.is_stated && numbers.contains(&known.saved.number));
    // A complete export states by itself that the invoice is paid.
    for invoice in
        restated.filter(|known| matches!(&known.row.item.status, ItemStatus::Closed(reason) if reason == PAID_REASON))
    {
        invoice.row.item.may_be_owed = true;
        invoice.cause.get_or_insert_with(|| {
            format!(
                "{PAID_REASON}, by credit that these files omit or show on another invoice (record any missing \
                 payment, and import an export that also has the paid invoices with --release)"
            )
        });
    }
}
