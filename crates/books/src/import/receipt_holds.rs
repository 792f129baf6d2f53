//! Ends what the hold of a difference covers for a receipt, once that is recorded or released.
//!
//! That hold may also stand for what an export shows of its invoice. So a note has its *floor*: the part that is not for
//! receipts. The note names the holds, and any other change of those voids it.

use std::collections::BTreeSet;

use sinbrook_protocol::Amount;

use super::holds::HoldTarget;
use super::notes::Note;
use super::outcome::Submission;
use super::preview::Account;
use crate::numbers::hash_text;
use crate::report::ReportError;

/// What imports hold of an invoice.
#[derive(Clone, Copy)]
pub(super) struct HeldDifference {
    amount: Amount,
    /// The part that no receipt accounts for.
    pub floor: Amount,
}

impl Account<'_> {
    /// Returns the key of the note about the holds of `target`.
    fn hash_holds(&self, target: &HoldTarget) -> String {
        let numbers: BTreeSet<_> = self.list_import_holds(target).into_iter().map(|share| share.hold).collect();
        hash_text(&String::from_iter(numbers))
    }

    pub(super) fn read_held_difference(&self, invoice: &str) -> Result<HeldDifference, ReportError> {
        let target = HoldTarget::new(invoice, invoice);
        let amount = self.derive_held_amount(&target)?;
        let floor = (amount > Amount::ZERO).then(|| self.notes.hold_floors.get(&self.hash_holds(&target))).flatten();
        Ok(HeldDifference { amount, floor: floor.map_or(amount, |floor| amount.min(*floor)) })
    }

    /// Notes the floor of the holds on `invoice`, which were `previous` before an import. That has added `receipt_amount`
    /// for the parts of receipts, and its files show `stated_amount` apart from those.
    pub(super) fn note_hold_floor(
        &mut self,
        invoice: &str,
        previous: HeldDifference,
        (stated_amount, receipt_amount): (Amount, Amount),
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let current = self.read_held_difference(invoice)?;
        let other_amount = (current.amount - previous.amount - receipt_amount).max(Amount::ZERO);
        let floor = (previous.floor + other_amount).max(stated_amount).min(current.amount);
        // The highest note of the same holds counts, and without one all of them are the floor.
        let is_noted = current.floor < current.amount;
        if (is_noted && floor > current.floor) || (!is_noted && floor < current.amount) {
            let key = self.hash_holds(&HoldTarget::new(invoice, invoice));
            self.plan_note(&Note::HoldFloor(key, floor), submissions)?;
        }
        Ok(())
    }

    /// Lowers the holds of each invoice to their floor and the open parts of receipts.
    pub(super) fn release_receipt_holds(&mut self, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        if self.notes.hold_floors.is_empty() {
            return Ok(());
        }
        let invoices: BTreeSet<_> =
            self.list_difference_holds().iter().map(|(share, _)| share.invoice.clone()).collect();
        let open_amounts = self.sum_open_parts()?;
        for invoice in invoices {
            let held = self.read_held_difference(&invoice)?;
            let amount = held.floor + open_amounts.get(&hash_text(&invoice)).copied().unwrap_or_default();
            if amount < held.amount && !self.has_unsaved_named_credit(&HoldTarget::new(&invoice, &invoice))? {
                self.plan_import_hold(&HoldTarget::new(&invoice, &invoice), amount, submissions)?;
                self.note_hold_floor(&invoice, held, (Amount::ZERO, Amount::ZERO), submissions)?;
            }
        }
        Ok(())
    }
}
