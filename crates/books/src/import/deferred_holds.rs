//! The holds of differences that a peer of release 0.3.0 has no room for, because another hold of this firm covers the
//! debt. A note records each, and a review issues it once that hold ends. The same notes keep a difference that only the
//! debt of a returned payment will have room for.

use std::collections::BTreeMap;

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::holds::HoldTarget;
use super::notes::{DeferredHold, Note};
use super::outcome::Submission;
use super::preview::Account;
use crate::numbers::hash_text;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// Returns the key of the note for the debt that returns restore of the invoice with `number`.
fn hash_restored_debt(number: &str) -> String {
    hash_text(&format!("\0return of {number}"))
}

impl Account<'_> {
    /// Notes that imports must hold `amount` of the next debt that a return restores of the invoice with `number`. It
    /// replaces a higher amount only if it `may_lower` that.
    pub(super) fn plan_restored_hold(
        &mut self,
        number: &str,
        amount: Amount,
        may_lower: bool,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        if amount == Amount::ZERO && self.notes.deferred_holds.is_empty() {
            return Ok(());
        }
        let key = hash_restored_debt(number);
        let noted = self.notes.deferred_holds.get(&key).cloned().unwrap_or_default();
        if amount > noted.amount || (may_lower && amount < noted.amount) {
            let hold = DeferredHold { amount, revision: noted.revision + 1, ..DeferredHold::default() };
            self.plan_note(&Note::DeferredHold(key, hold), submissions)?;
        }
        Ok(())
    }

    /// Plans the holds of [`Self::plan_restored_hold`] whose debt is restored.
    fn reconcile_restored_holds(&mut self, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        let find_amount = |number: &String| {
            Some((number.clone(), self.notes.deferred_holds.get(&hash_restored_debt(number))?.amount))
        };
        let amounts: BTreeMap<_, _> = self.notes.restoring_invoices.keys().filter_map(find_amount).collect();
        for (number, noted_amount) in amounts.into_iter().filter(|(_, amount)| *amount > Amount::ZERO) {
            let mut rest = noted_amount;
            for part in self.list_restored_parts(&number)? {
                let target = HoldTarget::new(&part.number, &number);
                let held_amount = self.derive_held_amount(&target)?;
                let amount = rest.min(part.remainder - held_amount);
                if amount > Amount::ZERO {
                    self.plan_import_hold(&target, held_amount + amount, submissions)?;
                    rest -= (self.derive_held_amount(&target)? - held_amount).max(Amount::ZERO);
                }
            }
            self.plan_restored_hold(&number, rest, true, submissions)?;
        }
        Ok(())
    }

    /// Notes that imports must hold `amount` of the invoice with `number`, or with zero that they lack nothing.
    pub(super) fn plan_deferred_hold(
        &mut self,
        number: &str,
        amount: Amount,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let invoice_hash = hash_text(number);
        let noted = self.notes.deferred_holds.get(&invoice_hash).cloned().unwrap_or_default();
        let invoice = (amount > Amount::ZERO).then(|| self.find_exact(DocumentKind::Invoice, number)).transpose()?;
        let paid_amount =
            invoice.flatten().map(|invoice| self.sum_named_credits(&invoice)).transpose()?.unwrap_or_default();
        if (amount, paid_amount) != (noted.amount, noted.paid_amount) {
            let hold = DeferredHold { amount, paid_amount, revision: noted.revision + 1 };
            self.plan_note(&Note::DeferredHold(invoice_hash, hold), submissions)?;
        }
        Ok(())
    }

    /// Returns what the note of the invoice with `number` requires imports to hold.
    pub(super) fn find_deferred_amount(&self, number: &str) -> Result<Amount, ReportError> {
        let noted = self.notes.deferred_holds.get(&hash_text(number)).filter(|hold| hold.amount > Amount::ZERO);
        let Some(hold) = noted else { return Ok(Amount::ZERO) };
        let Some(invoice) = self.find_exact(DocumentKind::Invoice, number)? else { return Ok(Amount::ZERO) };
        Ok((hold.amount + hold.paid_amount - self.sum_named_credits(&invoice)?).clamp(Amount::ZERO, invoice.remainder))
    }

    /// Returns the open invoices whose notes require a hold.
    pub(super) fn list_deferred_invoices(&self) -> Result<Vec<Receivable>, ReportError> {
        let is_deferred = |hold: &DeferredHold| hold.amount > Amount::ZERO;
        let mut invoices =
            if self.notes.deferred_holds.values().any(is_deferred) { self.list_open_invoices()? } else { Vec::new() };
        invoices.retain(|invoice| self.notes.deferred_holds.get(&hash_text(&invoice.number)).is_some_and(is_deferred));
        Ok(invoices)
    }

    /// Returns whether the release of another hold would let a set-off take debt before the deferred hold follows.
    pub fn would_expose_deferred_hold(&self) -> bool {
        !self.can_overlap_holds()
            && self.has_clearable_payables()
            && !self.list_deferred_invoices().is_ok_and(|invoices| invoices.is_empty())
    }

    /// Plans what there is room for of the deferred holds.
    pub(super) fn reconcile_deferred_holds(&mut self, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        self.reconcile_restored_holds(submissions)?;
        for Receivable { number, .. } in self.list_deferred_invoices()? {
            let (target, amount) = (HoldTarget::new(&number, &number), self.find_deferred_amount(&number)?);
            let previous = self.read_held_difference(&number)?;
            if self.derive_held_amount(&target)? < amount {
                self.plan_import_hold(&target, amount, submissions)?;
            }
            self.note_hold_floor(&number, previous, (amount, Amount::ZERO), submissions)?;
            if self.derive_held_amount(&target)? >= amount {
                self.plan_deferred_hold(&number, Amount::ZERO, submissions)?;
            }
        }
        Ok(())
    }

    /// Returns what the payments and credit notes that name `invoice` have paid of it.
    pub fn sum_named_credits(&self, invoice: &Receivable) -> Result<Amount, ReportError> {
        let mut sum = Amount::ZERO;
        for reduction in self.list_reductions(invoice.sequence.as_slice())?.remove(&invoice.number).unwrap_or_default()
        {
            let credit =
                reduction.source.map(|(kind, number)| self.find_document(kind, &number)).transpose()?.flatten();
            if credit.is_some_and(|credit| credit.get_named_invoices().contains(&invoice.number)) {
                sum += reduction.amount;
            }
        }
        Ok(sum)
    }
}
