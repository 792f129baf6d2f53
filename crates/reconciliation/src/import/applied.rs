//! Decides how much of a credit note's applied part lowers the debt.
//!
//! A file shows a credit note as used whether it has lowered an invoice, was refunded, or is booked under another number.

use std::collections::{BTreeSet, HashMap};

use sinbrook_formats::import::ImportItem;
use sinbrook_formats::numbers::{get_number_key, hash_text};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};

use super::closed::is_decided;
use super::draft::AccountDraft;
use super::lists::AccountRows;

/// What the rows show as paid or credited beyond the trustline, and no credit note has explained yet.
#[derive(Default)]
pub(super) struct Reductions {
    /// By the saved number of each reduced invoice.
    amounts: HashMap<String, Amount>,
    /// The same entries, ordered by amount.
    ordered_amounts: BTreeSet<(Amount, String)>,
    /// Set-offs or credits without a number have lowered a reduced invoice too, so its cap may ask about too little.
    pub has_hidden_reduction: bool,
    /// Whether an open invoice has no row.
    has_unlisted_invoice: Option<bool>,
}

impl Reductions {
    /// Records that a row shows `amount` of `invoice` as unbooked. Several files may show the same money.
    pub fn add_amount(&mut self, invoice: &str, amount: Amount) {
        if amount > self.get_amount(invoice) {
            self.set_amount(invoice, amount);
        }
    }

    fn get_amount(&self, invoice: &str) -> Amount {
        self.amounts.get(invoice).copied().unwrap_or_default()
    }

    fn set_amount(&mut self, invoice: &str, amount: Amount) {
        let old_amount = self.amounts.insert(invoice.into(), amount).unwrap_or_default();
        self.ordered_amounts.remove(&(old_amount, invoice.into()));
        self.ordered_amounts.extend((amount > Amount::ZERO).then(|| (amount, invoice.into())));
    }

    /// Uses up to `amount` of the reduction of `invoice`, and returns that part.
    fn take_part(&mut self, invoice: &str, amount: Amount) -> Amount {
        let reduction = self.get_amount(invoice);
        self.set_amount(invoice, (reduction - amount).max(Amount::ZERO));
        reduction.min(amount)
    }

    /// Uses up to `amount` of any reductions, and returns what they have had.
    pub fn take_amount(&mut self, amount: Amount) -> Amount {
        let mut rest = amount;
        while rest > Amount::ZERO
            && let Some((_, invoice)) = self.ordered_amounts.first().cloned()
        {
            rest -= self.take_part(&invoice, rest);
        }
        amount - rest
    }

    /// Uses up `amount` if the reductions of `invoices` cover it, or without `invoices` if one reduction equals it.
    fn take_matching_amount(&mut self, amount: Amount, invoices: &[String]) -> bool {
        let mut invoices = BTreeSet::from_iter(invoices.iter().cloned());
        if invoices.is_empty() {
            let next = self.ordered_amounts.range((amount, String::new())..).next();
            invoices.extend(next.filter(|(reduction, _)| *reduction == amount).map(|(_, invoice)| invoice.clone()));
        }
        let is_covered = Amount::sum_capped(invoices.iter().map(|invoice| self.get_amount(invoice))) >= amount;
        if is_covered {
            invoices.iter().fold(amount, |rest, invoice| rest - self.take_part(invoice, rest));
        }
        is_covered
    }
}

/// Returns the number of the pending credit of the credit note `item`.
pub(super) fn format_pending_number(item: &ImportItem) -> String {
    format!("credit note {}", get_number_key(&item.number))
}

impl AccountRows<'_> {
    /// Returns what a typed account books of the applied part of the new credit note `item`, which has `number` and names
    /// `invoices`: all if a row shows it, and else nothing, because the caps of the reduced rows become questions.
    /// `None` means that it may have lowered an invoice without such a cap.
    pub fn find_applied_amount(
        &mut self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        number: &str,
        invoices: &[String],
    ) -> Option<Amount> {
        let (amount, side) = (item.get_total() - item.amount, draft.account.side);
        let number = format!("applied {} {}", hash_text(number), item.get_total());
        if amount == Amount::ZERO || draft.find_document(side, DocumentKind::Limit, &number).is_some() {
            return Some(Amount::ZERO);
        }
        if is_decided(draft, &format_pending_number(item)) {
            return None;
        }
        if self.reductions.take_matching_amount(amount, invoices) {
            return Some(amount);
        }
        let has_unlisted_invoice = *self.reductions.has_unlisted_invoice.get_or_insert_with(|| {
            draft.list_open_invoices(side).iter().any(|saved| !self.listed_numbers.contains(&saved.number))
        });
        let may_pay_unlisted = match invoices {
            [] => has_unlisted_invoice,
            _ => invoices.iter().any(|invoice| !self.listed_numbers.contains(invoice)),
        };
        if (may_pay_unlisted && item.issue_date > self.opening.map(|opening| opening.last_day))
            || (self.reductions.has_hidden_reduction && self.is_after_opening(draft, item))
        {
            return None;
        }
        // The owner may record it in answer to a question, so a later payment of its amount must not pass for it.
        if item.amount == Amount::ZERO {
            draft.require_document(Document { number, body: DocumentBody::Amend(Vec::new()) });
        }
        Some(Amount::ZERO)
    }
}
