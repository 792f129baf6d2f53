//! Keeps the debt that a file's unapplied payments cover out of clearing.

use std::collections::{HashMap, HashSet};

use sinbrook_protocol::Amount;

use super::ImportedItem;
use super::differences::KnownInvoice;
use super::history::ReductionHistory;
use super::trustline::{Comparison, add_capped};
use crate::import::account::is_near_date;
use crate::import::item::describe_unapplied_amount;
use crate::import::{ImportItem, RowError};
use crate::report::ReportError;
use crate::report::notices::format_number_prefix;
use crate::report::receivables::Receivable;

impl Comparison<'_> {
    /// Returns the amounts of those `payments` that are neither a booked set-off notice nor equal to a payment on the
    /// node of about that date.
    pub(super) fn remove_recorded_payments(&self, payments: &[ImportItem]) -> Result<Vec<Amount>, ReportError> {
        let today = self.firm.view.today;
        let dates = payments.iter().map(|payment| payment.issue_date.unwrap_or(today));
        let Some(first_date) = dates.clone().min() else { return Ok(Vec::new()) };
        let mut recorded_dates = HashMap::<_, Vec<_>>::new();
        let amounts = payments.iter().map(|payment| payment.amount).collect();
        for (payment, date) in self.account.list_payments(&amounts, first_date, today)? {
            recorded_dates.entry(payment.get_amount()).or_default().push(date);
        }
        let notice_prefix = format_number_prefix(self.account.id);
        let is_unrecorded = |(payment, date): &(&ImportItem, _)| {
            if payment.number.starts_with(&notice_prefix) {
                return false;
            }
            let candidates = recorded_dates.entry(Some(payment.amount)).or_default();
            let index = candidates.iter().position(|recorded_date| is_near_date(*recorded_date, *date));
            index.map(|index| candidates.swap_remove(index)).is_none()
        };
        Ok(payments.iter().zip(dates).filter(is_unrecorded).map(|(payment, _)| payment.amount).collect())
    }

    /// Returns what the node has used up of `credit_notes` although the files show it as open: the node applied it to
    /// an invoice that the customer then paid in full. That much of the payment is missing on the node.
    pub(super) fn sum_displaced_credit(
        &self,
        invoices: &mut [KnownInvoice],
        credit_notes: &[(Receivable, Amount)],
        history: &mut ReductionHistory,
    ) -> Result<Amount, ReportError> {
        let (mut numbers, mut applied_amount) = (HashSet::new(), Amount::ZERO);
        for (saved, open_amount) in credit_notes.iter().filter(|(_, open_amount)| *open_amount > Amount::ZERO) {
            let document = self.account.receivables.find_document(self.account.link, saved.kind, &saved.number)?;
            if document.is_some_and(|document| document.get_named_invoices().is_empty()) {
                numbers.insert(Some((saved.kind, saved.number.clone())));
                applied_amount = add_capped(applied_amount, saved.amount - *open_amount);
            }
        }
        let mut used_amount = Amount::ZERO;
        for invoice in invoices.iter_mut().filter(|_| !numbers.is_empty()) {
            let reductions = history.list_reductions(&self.account, &invoice.saved.number)?.iter();
            let amount: Amount = reductions
                .filter(|reduction| numbers.contains(&reduction.source))
                .map(|reduction| reduction.amount)
                .sum();
            used_amount = add_capped(used_amount, amount - invoice.surplus);
            invoice.surplus -= amount.min(invoice.surplus);
        }
        Ok((used_amount - applied_amount).max(Amount::ZERO))
    }

    /// Spreads `payments` over the customer's invoices: a known one is held, and a new one is not posted, because it
    /// could be set off before a hold follows it. An invoice of exactly a payment's amount goes first.
    pub(super) fn apply_payments(
        &mut self,
        payments: &[Amount],
        known_invoices: &mut [KnownInvoice],
        new_invoices: &mut [&mut ImportedItem],
        history: &mut ReductionHistory,
    ) -> Result<(), ReportError> {
        let mut rest = payments.iter().copied().fold(Amount::ZERO, add_capped);
        for invoice in known_invoices.iter().filter(|invoice| invoice.surplus > Amount::ZERO) {
            if rest > Amount::ZERO {
                let (_, unnamed_amount) = history.sum_credits(&self.account, &invoice.saved.number)?;
                rest -= rest.min(unnamed_amount).min(invoice.surplus);
            }
        }
        if rest == Amount::ZERO {
            return Ok(());
        }
        let cause = describe_unapplied_amount(self.account.get_peer_name(), rest);
        let amounts: HashSet<_> = payments.iter().copied().collect();
        for needs_equal_amount in [true, false] {
            let mut take_amount = |open_amount: Amount| {
                let is_selected = !needs_equal_amount || amounts.contains(&open_amount);
                let amount = Some(rest.min(open_amount)).filter(|amount| is_selected && *amount > Amount::ZERO)?;
                rest -= amount;
                Some(amount)
            };
            for invoice in known_invoices.iter_mut() {
                if let Some(amount) = take_amount(invoice.saved.remainder - invoice.difference) {
                    (invoice.difference, invoice.ambiguity) = (invoice.difference + amount, Some(cause.clone()));
                }
            }
            for row in new_invoices.iter_mut().filter(|row| !row.is_refused()) {
                if take_amount(row.item.amount).is_some() {
                    let message = format!("{cause}; apply them in the accounting program, and export the open amounts");
                    row.outcome.set_error(RowError::new("unapplied_payment", message));
                }
            }
        }
        self.warnings.push(cause);
        Ok(())
    }
}
