//! Finds the booked money that no invoice explains, which shows that the trustline lacks an invoice or a part of one.

use std::collections::{HashMap, HashSet};

use sinbrook_formats::import::ItemKind;
use sinbrook_formats::import::item::ItemStatus;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::draft::AccountDraft;
use super::identity::DocumentMatch;
use super::lists::AccountRows;
use super::opening::is_prepaid;
use super::saved::SavedDocument;

/// The payments and credit notes without an invoice number, less what the invoices have taken of them.
#[derive(Default)]
pub(super) struct Surplus {
    /// By amount: how many such credits no invoice of that amount explains.
    credit_counts: HashMap<Amount, usize>,
    /// The sum of all such credits, explained or not.
    total: Amount,
    /// What the rows do not explain of it.
    unexplained_amount: Amount,
    /// The amounts of the invoices without a row.
    pub unlisted_totals: HashSet<Amount>,
}

impl Surplus {
    fn remove_credit(&mut self, amount: Amount) {
        self.credit_counts.entry(amount).and_modify(|count| *count = count.saturating_sub(1));
    }

    /// Deducts what the files show as paid of one invoice.
    fn deduct_amount(&mut self, amount: Amount) {
        self.unexplained_amount = (self.unexplained_amount - amount).max(Amount::ZERO);
        self.remove_credit(amount);
    }

    /// Returns whether one credit has exactly `amount`, and no invoice of that amount explains it.
    pub fn has_credit(&self, amount: Amount) -> bool {
        self.credit_counts.get(&amount).is_some_and(|count| *count > 0)
    }

    /// Uses up such a credit, unless the rows together may need its money. Returns whether it has done so.
    pub fn take_credit(&mut self, amount: Amount) -> bool {
        (self.has_credit(amount) && self.unexplained_amount >= amount).then(|| self.deduct_amount(amount)).is_some()
    }

    /// Returns whether the credits and `pending_amount` may have a payment of `amount`. Rows also show reductions that the log
    /// lacks, such as a cash discount, so an unexplained rest may be a part of a larger one.
    pub fn may_cover(&self, amount: Amount, pending_amount: Amount) -> bool {
        let booked_amount = if self.unexplained_amount > Amount::ZERO { self.total } else { Amount::ZERO };
        self.has_credit(amount) || booked_amount + pending_amount >= amount
    }
}

impl AccountRows<'_> {
    pub fn load_surplus(&mut self, draft: &mut AccountDraft) -> &mut Surplus {
        let surplus = self.surplus.take().unwrap_or_else(|| self.compute_surplus(draft));
        self.surplus.insert(surplus)
    }

    fn compute_surplus(&mut self, draft: &mut AccountDraft) -> Surplus {
        let amounts = &self.load_credits(draft).unnamed_amounts;
        let total = Amount::sum_capped(amounts.iter().copied());
        let mut surplus = Surplus { total, unexplained_amount: total, ..Surplus::default() };
        amounts.iter().for_each(|amount| *surplus.credit_counts.entry(*amount).or_default() += 1);
        // Several files may have one document.
        let mut explained_amounts = HashMap::<_, Amount>::new();
        for row in self.rows {
            let item = row.item;
            let open = if matches!(item.status, ItemStatus::Closed(..)) { Amount::ZERO } else { item.amount };
            let (number, amount) = match row.result_index.map(|_| self.numbers.identify_item(draft, item)) {
                Some(Ok(DocumentMatch::Known(saved))) if item.kind == ItemKind::Invoice => {
                    let amount = self.compute_unnamed_part(draft, &saved) - open;
                    (saved.number, amount)
                }
                Some(Ok(DocumentMatch::New(number)))
                    if item.kind == ItemKind::Invoice
                        && (item.status == ItemStatus::Open || item.is_paid())
                        && !is_prepaid(item)
                        && self.is_after_opening(draft, item) =>
                {
                    (number, item.get_total() - open)
                }
                // A receipt or a credit note that the files show as unapplied.
                None | Some(Ok(DocumentMatch::Known(_))) => (item.number.clone(), open),
                _ => continue,
            };
            let explained_amount = explained_amounts.entry((item.kind, number)).or_default();
            *explained_amount = amount.max(*explained_amount);
        }
        explained_amounts.values().for_each(|amount| surplus.deduct_amount(*amount));
        for (number, _) in draft.list_numbers(draft.account.side, DocumentKind::Invoice) {
            if !explained_amounts.contains_key(&(ItemKind::Invoice, number.clone()))
                && let Some(record) = draft.find_document(draft.account.side, DocumentKind::Invoice, &number)
            {
                let saved = SavedDocument::from(record);
                surplus.unlisted_totals.insert(saved.amount);
                surplus.remove_credit(self.compute_unnamed_part(draft, &saved));
            }
        }
        surplus
    }

    /// Returns what the set-offs and the credits that name `saved` leave of it.
    fn compute_unnamed_part(&mut self, draft: &mut AccountDraft, saved: &SavedDocument) -> Amount {
        let named_amount = self.load_credits(draft).named_amounts.get(&saved.number).copied().unwrap_or_default();
        (saved.amount - named_amount - self.get_set_offs(draft, saved)[1]).max(Amount::ZERO)
    }
}
