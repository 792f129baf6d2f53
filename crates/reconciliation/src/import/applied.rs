//! Decides how much of a credit note's applied part lowers the debt.
//!
//! A file shows a credit note as used whether it has lowered an invoice, was refunded, or is booked under another number.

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
    /// The saved number of each reduced invoice, with that amount.
    amounts: Vec<(String, Amount)>,
    /// Set-offs or credits without a number have lowered a reduced invoice too, so its cap may ask about too little.
    pub has_hidden_reduction: bool,
    /// Whether an open invoice has no row.
    has_unlisted_invoice: Option<bool>,
}

impl Reductions {
    pub fn add_amount(&mut self, invoice: &str, amount: Amount) {
        self.amounts.extend((amount > Amount::ZERO).then(|| (invoice.into(), amount)));
    }

    /// Uses up to `amount` of the reductions of `invoices`, or of any if that is empty. Returns what they have had.
    pub fn take_amount(&mut self, amount: Amount, invoices: &[String]) -> Amount {
        let mut rest = amount;
        self.amounts.retain_mut(|(invoice, reduction)| {
            let part =
                if invoices.is_empty() || invoices.contains(invoice) { rest.min(*reduction) } else { Amount::ZERO };
            (rest, *reduction) = (rest - part, *reduction - part);
            *reduction > Amount::ZERO
        });
        amount - rest
    }

    /// Uses up `amount` if the reductions of `invoices` cover it, or without `invoices` if one reduction equals it.
    fn take_matching_amount(&mut self, amount: Amount, invoices: &[String]) -> bool {
        if invoices.is_empty() {
            let index = self.amounts.iter().position(|(_, reduction)| *reduction == amount);
            return index.map(|index| self.amounts.swap_remove(index)).is_some();
        }
        let named_amounts = self.amounts.iter().filter(|(invoice, _)| invoices.contains(invoice));
        Amount::sum_capped(named_amounts.map(|(_, reduction)| *reduction)) >= amount
            && self.take_amount(amount, invoices) == amount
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
