//! Links the invoice that restores the debt of a returned payment to the invoices that this payment had paid.
//!
//! Those stay paid on the trustline, but the accounting program and the customer go on using their numbers.

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::notes::Note;
use super::outcome::Submission;
use super::preview::Account;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

impl Account<'_> {
    /// Notes that the invoice `restoring`, which must follow in `submissions`, restores `amount` of what `payment` paid.
    pub fn plan_restoration(
        &mut self,
        restoring: &str,
        payment: &str,
        mut amount: Amount,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        if self.notes.restored_parts.contains_key(restoring) {
            return Ok(());
        }
        let mut parts = Vec::<(String, Amount)>::new();
        for (invoice, paid_amount) in self.list_paid_invoices(payment)? {
            // A payment of restored debt may be returned too.
            let originals = self.notes.restored_parts.get(&invoice).cloned();
            let mut rest = paid_amount.min(amount);
            for (original, original_amount) in originals.unwrap_or_else(|| vec![(invoice, paid_amount)]) {
                let share = original_amount.min(rest);
                (rest, amount) = (rest - share, amount - share);
                match parts.iter_mut().find(|(other, _)| *other == original) {
                    Some((_, sum)) => *sum += share,
                    None => parts.extend((share > Amount::ZERO).then_some((original, share))),
                }
            }
        }
        for (original, share) in parts {
            self.plan_note(&Note::Restores(restoring.into(), original, share), submissions)?;
        }
        Ok(())
    }

    /// Returns the invoices that restore debt of `original`, each with only that part as its amount and its remainder.
    /// Their first parts count as paid first.
    pub(super) fn list_restored_parts(&self, original: &str) -> Result<Vec<Receivable>, ReportError> {
        let mut invoices = Vec::new();
        for number in self.notes.restoring_invoices.get(original).into_iter().flatten() {
            let Some(invoice) = self.find_exact(DocumentKind::Invoice, number)? else { continue };
            let mut paid_amount = invoice.amount - invoice.remainder;
            for (other, amount) in &self.notes.restored_parts[number] {
                let remainder = *amount - paid_amount.min(*amount);
                paid_amount -= *amount - remainder;
                invoices.extend((other == original).then(|| Receivable {
                    amount: *amount,
                    remainder,
                    ..invoice.clone()
                }));
            }
        }
        Ok(invoices)
    }

    /// Returns the invoices that have the debt of `numbers` now: each one itself, and the open ones that restore it. One
    /// that is paid in full gives way to those.
    pub fn resolve_restored_invoices(&self, numbers: &[String]) -> Result<Vec<String>, ReportError> {
        let mut resolved = Vec::new();
        for number in numbers {
            let mut parts = self.list_restored_parts(number)?;
            parts.retain(|part| part.remainder > Amount::ZERO);
            let is_open = |invoice: Receivable| invoice.remainder > Amount::ZERO;
            if parts.is_empty() || self.find_exact(DocumentKind::Invoice, number)?.is_some_and(is_open) {
                resolved.push(number.clone());
            }
            for Receivable { number, .. } in parts {
                if !resolved.contains(&number) && !numbers.contains(&number) {
                    resolved.push(number);
                }
            }
        }
        Ok(resolved)
    }
}
