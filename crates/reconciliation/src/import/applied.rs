//! Decides how much of a credit note's applied part lowers the debt.
//!
//! A file shows a credit note as used whether it has lowered an invoice, was refunded, or is booked under another number.

use std::collections::{BTreeSet, HashMap};

use sinbrook_formats::import::item::ItemStatus;
use sinbrook_formats::import::{ImportItem, ItemKind};
use sinbrook_formats::numbers::{get_number_key, hash_text};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};

use super::Row;
use super::closed::is_decided;
use super::credit_parts::sum_credit_parts;
use super::draft::AccountDraft;
use super::identity::DocumentMatch;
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
    /// The sum of the applied parts of the new credit notes that name no invoice, and are not planned yet.
    pub unnamed_amount: Amount,
    /// The reductions that add up to it, by the saved numbers of their invoices.
    matched_parts: Vec<(String, Amount)>,
    /// Those that the last credit note has taken.
    pub taken_parts: Vec<(String, Amount)>,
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

    /// Moves one reduction of `amount` to `matched_parts`, or all if they add up to it or to `total`. A sum of only some could
    /// be a coincidence.
    fn match_parts(&mut self, amount: Amount, total: Amount) -> bool {
        let next = self.ordered_amounts.range((amount, String::new())..).next();
        let mut parts = Vec::from_iter(next.filter(|(reduction, _)| *reduction == amount).cloned());
        if parts.is_empty() && [amount, total].contains(&Amount::sum_capped(self.amounts.values().copied())) {
            parts.extend(self.ordered_amounts.iter().cloned());
        }
        parts.iter().for_each(|(_, invoice)| self.set_amount(invoice, Amount::ZERO));
        self.matched_parts = parts.into_iter().map(|(part, invoice)| (invoice, part)).collect();
        !self.matched_parts.is_empty()
    }

    /// Uses up the `amount` of a credit note if the reductions of `invoices` cover it. Without `invoices`, reductions must
    /// equal it, alone or together with the other such credit notes.
    fn take_matching_amount(&mut self, amount: Amount, invoices: &[String]) -> bool {
        if invoices.is_empty() {
            let (total, mut rest) = (self.unnamed_amount.max(amount), amount);
            self.unnamed_amount = total - amount;
            let is_matched = Amount::sum_capped(self.matched_parts.iter().map(|(_, part)| *part)) >= amount
                || self.match_parts(amount, total);
            while let Some((invoice, part)) = self.matched_parts.pop_if(|_| is_matched && rest > Amount::ZERO) {
                self.matched_parts.extend((part > rest).then(|| (invoice.clone(), part - rest)));
                self.taken_parts.push((invoice, part.min(rest)));
                rest -= part.min(rest);
            }
            return is_matched;
        }
        let invoices = BTreeSet::from_iter(invoices);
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

/// Returns the number of the note that no row has shown the applied part of the credit note `item`, which has `number`.
fn format_applied_number(number: &str, item: &ImportItem) -> String {
    format!("applied {} {}", hash_text(number), item.get_total())
}

impl AccountRows<'_> {
    /// Returns the sum of the applied parts of the new credit notes among `rows` that name no invoice.
    pub fn sum_unnamed_credit_notes(&mut self, draft: &mut AccountDraft, rows: &[Row]) -> Amount {
        let mut amounts = HashMap::new();
        for item in rows.iter().filter(|row| row.result_index.is_some()).map(|row| row.item) {
            if item.kind == ItemKind::CreditNote
                && (item.status == ItemStatus::Open || item.is_paid())
                && item.list_references().next().is_none()
                && item.get_total() > item.amount
                && self.is_after_opening(draft, item)
                && let Ok(DocumentMatch::New(number)) = self.numbers.identify_item(draft, item)
                && (draft.find_document(draft.account.side, DocumentKind::Limit, &format_applied_number(&number, item)))
                    .is_none()
            {
                let amount = item.get_total() - item.amount - sum_credit_parts(draft, &number);
                amounts.insert(number, amount.max(Amount::ZERO));
            }
        }
        Amount::sum_capped(amounts.into_values())
    }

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
        // A killed import may have booked some parts.
        let booked_amount = if invoices.is_empty() { sum_credit_parts(draft, number) } else { Amount::ZERO };
        let number = format_applied_number(number, item);
        if amount == Amount::ZERO || draft.find_document(side, DocumentKind::Limit, &number).is_some() {
            return Some(Amount::ZERO);
        }
        if is_decided(draft, &format_pending_number(item)) {
            return None;
        }
        if booked_amount >= amount || self.reductions.take_matching_amount(amount - booked_amount, invoices) {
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
