//! Which invoices a credit note or a payment pays.

use super::holds::MAX_COVERED_INVOICES;
use super::{Allocator, Cause, HoldId, Item, ItemEvent, ItemId, Position, Queue, Row};
use crate::{Amount, Date, EntryRules, Exclusion, HoldReason, Side, Source};

/// What a credit note or a payment refers to.
pub(crate) struct CreditTarget {
    /// The invoices that it names.
    pub invoices: Vec<ItemId>,
    /// The announcement that it confirms.
    pub announcement: Option<HoldId>,
    /// The debtor's holds that it resolves: disputes for a credit note, announcements for a payment.
    pub reason: HoldReason,
    /// Its value date or issue date.
    pub date: Option<Date>,
}

impl Allocator<'_> {
    /// Applies a credit note or a payment of `creditor`. It pays, in this order:
    ///
    /// 1. the parts of the named invoices whose holds it resolves,
    /// 2. the unheld parts of the named invoices,
    /// 3. what its announcement held,
    /// 4. the rest of the named invoices,
    /// 5. the unheld parts of all invoices,
    /// 6. if it refers to nothing, the invoices that await approval, and up to version 3 also the held ones,
    /// 7. from version 11 on, the excluded invoices that are owed.
    ///
    /// From then on a payment also pays two kinds of excluded invoices before step 5. See [`Self::pay_likely_exclusions`].
    pub fn apply_credit(&mut self, creditor: Side, amount: Amount, target: &CreditTarget) {
        let mut credit = self.build_credit(creditor, amount);
        self.is_credit_note = target.reason == HoldReason::Dispute;
        self.credit_date = target.date.map_or(self.credit_date, |date| date.min(self.credit_date));
        let is_reported = self.rules >= EntryRules::Version8 && self.items.find_account(creditor).is_some();
        let announcement = target.announcement.filter(|_| is_reported || self.rules >= EntryRules::Version9);
        let reported = announcement.map(|hold| (self.find_shares(hold), self.get_listing_day(hold)));
        match self.rules {
            _ if self.is_version_1 => {}
            EntryRules::Version3 => self.resolve_holds(&mut credit, target),
            _ => self.pay_related_shares(&mut credit, target),
        }
        let announced = target.announcement.map(|hold| self.release_hold(hold)).unwrap_or_default();
        for &id in &target.invoices {
            self.pay_invoice(&mut credit, id, Item::get_uncontested_amount);
        }
        for (id, announced_amount) in announced {
            self.pay_invoice(&mut credit, id, |_| announced_amount);
        }
        for &id in &target.invoices {
            self.pay_invoice(&mut credit, id, |invoice| invoice.remainder);
        }
        if target.reason == HoldReason::Payment {
            self.pay_likely_exclusions(&mut credit, !target.invoices.is_empty() || target.announcement.is_some());
        }
        if self.rules >= EntryRules::Version7 && target.reason == HoldReason::Payment && !target.invoices.is_empty() {
            self.finish_named_payment(creditor, &target.invoices, credit.remainder);
        }
        self.pay_unheld_items(&mut credit);
        if !self.is_version_1 && target.invoices.is_empty() && target.announcement.is_none() {
            match self.rules {
                EntryRules::Version3 => self.pay_held_items(&mut credit, target.reason),
                _ => self.pay_unapproved_items(&mut credit),
            }
        }
        for invoice in self.read_excluded_invoices(&credit) {
            self.pay_invoice(&mut credit, invoice.id, Item::get_unheld_amount);
        }
        self.add_credit(&credit);
        let (shares, listing_day) = reported.unwrap_or_default();
        for (old, share_amount) in shares {
            let Some(invoice) = self.find_item(creditor, old.id) else { continue };
            let amount = share_amount.min(old.remainder - invoice.remainder);
            let report = self.end_report(&invoice, amount, listing_day);
            if is_reported {
                self.change_invoice_limits(creditor, Some(old.id), |limits| report.lower_bounds(limits));
            }
        }
    }

    /// Returns the excluded invoices that the rest of `credit` may pay, by due date.
    fn read_excluded_invoices(&mut self, credit: &Item) -> Vec<Item> {
        let creditor = credit.creditor.get_opposite();
        let has_exclusions = self.items.find_account(creditor).is_some()
            && self.items.sum_cause(creditor, Cause::Excluded).0 + self.items.held[creditor].0 > 0;
        if credit.remainder == Amount::ZERO || !has_exclusions || !self.allows_optional_scan() {
            return Vec::new();
        }
        let rows = self.read_rows(Queue::Held(creditor), Position::MIN, usize::MAX).into_iter();
        let is_owed = |invoice: &Item| invoice.get_limits().exclusion.is_some_and(Exclusion::is_owed);
        rows.filter_map(|(_, row)| row.into_item()).filter(is_owed).collect()
    }

    /// Pays the excluded invoices that the payment `credit` is most likely about. If it `is_named`, its excess repeats a
    /// returned payment. Otherwise it is the receipt of one with its amount, if it exceeds all other invoices together.
    fn pay_likely_exclusions(&mut self, credit: &mut Item, is_named: bool) {
        let (creditor, amount) = (credit.creditor.get_opposite(), credit.remainder);
        let excluded_amount = self.items.sum_cause(creditor, Cause::Excluded).0;
        if !is_named && i128::from(amount.0) <= self.items.sum_claims(creditor).0 - excluded_amount {
            return;
        }
        let is_likely = |invoice: &Item| match is_named {
            true => invoice.get_limits().exclusion == Some(Exclusion::Returned),
            false => invoice.get_unheld_amount() == amount,
        };
        for invoice in self.read_excluded_invoices(credit).into_iter().filter(is_likely) {
            self.pay_invoice(credit, invoice.id, Item::get_unheld_amount);
        }
    }

    /// Lets the unapplied credit pay a new `invoice` that records a refund, or that its payment may have preceded.
    pub(super) fn apply_earlier_credits(&mut self, invoice: &Item) {
        let is_payable = self.rules >= EntryRules::Version11
            && matches!(invoice.get_limits().exclusion, Some(Exclusion::Returned | Exclusion::Late));
        while is_payable
            && self.get_unlifted_credit(invoice.creditor) > Amount::ZERO
            && self.find_item(invoice.creditor, invoice.id).is_some_and(|item| item.remainder > Amount::ZERO)
            && let Some(credit) = self.load_credit(invoice.creditor.get_opposite())
        {
            self.spend_credit(credit, |allocator, credit| {
                allocator.pay_invoice(credit, invoice.id, |invoice| invoice.remainder)
            });
        }
    }

    /// Applies what follows from a payment that has paid its named `invoices`, and has `excess` left.
    fn finish_named_payment(&mut self, creditor: Side, invoices: &[ItemId], excess: Amount) {
        let sequences: Vec<_> = invoices.iter().map(|id| id.sequence).collect();
        self.mark_overpaid_invoices(creditor, &sequences, excess);
        let Some(account) = self.items.find_account(creditor) else { return };
        let has_own_debits = account.never_posts_days() && account.pending_counts[creditor.get_opposite()] > 0;
        if has_own_debits
            && self.rules == EntryRules::Version7
            && !self.author.is_scan_quota_used(self.booked_at.get_date())
        {
            self.end_recorded_debits(creditor);
        }
        // A transfer that pays a late invoice in full shows that the skipped bank days had not paid it.
        let is_late =
            |item: Item| item.remainder == Amount::ZERO && item.get_limits().exclusion == Some(Exclusion::Late);
        for &id in invoices {
            if self.find_item(creditor, id).is_some_and(is_late) {
                self.change_invoice_limits(creditor, Some(id), |limits| limits.exclusion = None);
            }
        }
    }

    /// Returns the sum of the credit notes that name the invoice `id` of `creditor`.
    pub fn get_credited_amount(&self, creditor: Side, id: ItemId) -> Amount {
        match self.find_row((Queue::Credited(creditor), Position::from_sequence(id.sequence))) {
            Some(Row::Credited(amount)) => amount,
            _ => Amount::ZERO,
        }
    }

    /// Counts a credit note that names the invoice `id` of `creditor`.
    pub fn add_credited_amount(&mut self, creditor: Side, id: ItemId, amount: Amount) {
        self.history.record_event(ItemEvent::Credited { invoice: id, amount });
        let row = Row::Credited((self.get_credited_amount(creditor, id) + amount).min(Amount::MAX));
        self.items.changes.write_row((Queue::Credited(creditor), Position::from_sequence(id.sequence)), Some(row));
        let Some(invoice) = self.find_item(creditor, id).filter(|_| self.rules >= EntryRules::Version9) else { return };
        if invoice.get_limits().debited > Amount::ZERO {
            self.change_invoice_limits(creditor, Some(id), |limits| limits.debited += amount);
        } else if self.rules >= EntryRules::Version11 && invoice.remainder > invoice.ceiling {
            // A statement has raised the remainder above what the set-offs leave, so the credit note may lower only that excess.
            let credited_amount = self.get_credited_amount(creditor, id);
            self.change_invoice_limits(creditor, Some(id), |limits| limits.debited = credited_amount);
        }
    }

    /// Returns whether a credit could be applied, or with `can_set_off` opposite items could pay each other.
    pub(super) fn has_cancellable_claims(&mut self, can_set_off: bool) -> bool {
        Side::ALL.into_iter().any(|side| self.load_applicable_credit(side).is_some())
            || (can_set_off && self.has_opposite_items())
    }

    fn load_applicable_credit(&mut self, side: Side) -> Option<Item> {
        let credit = self.load_credit(side)?;
        self.load_unheld_item(side.get_opposite(), None).map(|_| credit)
    }

    /// Returns the oldest credit that is owed to `side`, unless the source of its account applies none.
    fn load_credit(&mut self, side: Side) -> Option<Item> {
        let queue = match self.items.get_source(side.get_opposite()) {
            Source::Typed => Queue::Free(side),
            Source::Bank => Queue::Credits(side),
            Source::Books => return None,
        };
        self.load_item(queue, 0).filter(|item| item.id.is_credit())
    }

    pub(super) fn has_opposite_items(&self) -> bool {
        self.items.clearable.0.iter().all(|total| total.0 > 0)
    }

    /// Lets the unapplied credits pay the oldest due invoices, except with the source `books`.
    pub fn apply_unapplied_credits(&mut self) {
        for side in Side::ALL {
            while self.get_unlifted_credit(side.get_opposite()) > Amount::ZERO
                && let Some(credit) = self.load_applicable_credit(side)
            {
                self.spend_credit(credit, Self::pay_unheld_items);
            }
        }
    }

    /// Returns the unapplied credit on the account of `creditor`, without the part that lifts have taken or reserved
    /// because the debtor's other claims do not cover them.
    pub fn get_unlifted_credit(&self, creditor: Side) -> Amount {
        let (debtor, credit) = (creditor.get_opposite(), self.items.credit[creditor].get_amount());
        if self.lifted_claims[debtor] == Amount::ZERO || self.items.get_source(creditor) != Source::Typed {
            return credit;
        }
        (self.items.clearable[debtor].get_amount() - self.lifted_claims[debtor]).clamp(Amount::ZERO, credit)
    }

    /// Lets `pay` apply the part of the earlier `credit` that no lift needs.
    fn spend_credit(&mut self, mut credit: Item, pay: impl FnOnce(&mut Self, &mut Item)) {
        let lifted = (credit.remainder - self.get_unlifted_credit(credit.creditor.get_opposite())).max(Amount::ZERO);
        self.update_item(&mut credit, |allocator, credit| {
            credit.remainder -= lifted;
            pay(allocator, credit);
            credit.remainder += lifted;
        });
    }

    pub(super) fn build_credit(&self, creditor: Side, amount: Amount) -> Item {
        let mut credit = Item::new(ItemId::from_credit(self.sequence), creditor.get_opposite(), amount);
        credit.change_limits(|limits| limits.is_retained = self.items.get_source(creditor) != Source::Typed);
        credit
    }

    /// Carries the remainder of the entry's credit forward.
    pub(super) fn add_credit(&mut self, credit: &Item) {
        self.history.record_event(ItemEvent::Added(credit));
        self.insert_item(credit);
    }

    /// Pays the parts of the named invoices that this credit is most likely about. A payment lowers only its
    /// announcement, and a credit note the debtor's disputes and then the creditor's, each by what it pays of them.
    fn pay_related_shares(&mut self, credit: &mut Item, target: &CreditTarget) {
        let is_credit_note = target.reason == HoldReason::Dispute;
        for &id in &target.invoices {
            if is_credit_note {
                for reason in [HoldReason::Dispute, HoldReason::Receivable] {
                    self.pay_shares(credit, id, &[&|hold| hold.reason == reason]);
                }
            } else if let Some(announcement) = target.announcement {
                self.pay_shares(credit, id, &[&|hold| hold == announcement]);
            }
        }
        let has_holds = self.items.held[credit.creditor.get_opposite()].0 > 0;
        for &id in target.invoices.iter().filter(|_| target.announcement.is_none() && has_holds) {
            self.pay_invoice(credit, id, |invoice| invoice.sum_shares(|hold| hold.reason == HoldReason::Unreconciled));
        }
    }

    /// Pays the unheld parts of the invoices that await approval, by due date.
    fn pay_unapproved_items(&mut self, credit: &mut Item) {
        let (queue, mut index) = (Queue::Held(credit.creditor.get_opposite()), 0);
        while credit.remainder > Amount::ZERO
            && index < MAX_COVERED_INVOICES
            && let Some(item) = self.load_item(queue, index)
        {
            let unheld_amount =
                if item.get_limits().exclusion.is_some() { Amount::ZERO } else { item.get_unheld_amount() };
            index += usize::from(unheld_amount < item.remainder || unheld_amount == Amount::ZERO);
            self.pay_item(credit, item, unheld_amount);
        }
    }

    /// Up to version 3: pays the parts of the named invoices that the creditor holds, or that the debtor holds for this
    /// credit.
    fn resolve_holds(&mut self, credit: &mut Item, target: &CreditTarget) {
        let is_creditor_hold = |hold: HoldId| hold.reason == HoldReason::Receivable;
        let is_debtor_hold = |hold: HoldId| match target.reason {
            // Another transfer than the announced one leaves that on its way.
            HoldReason::Payment => target.announcement == Some(hold),
            reason => hold.reason == reason,
        };
        for &id in &target.invoices {
            self.pay_shares(credit, id, &[&is_creditor_hold, &is_debtor_hold]);
        }
    }

    /// Pays the part of an invoice that the selected holds cover, and lowers each selection by the amount paid.
    fn pay_shares(&mut self, credit: &mut Item, id: ItemId, selectors: &[&dyn Fn(HoldId) -> bool]) {
        let Some(mut invoice) = self.find_item(credit.creditor.get_opposite(), id) else { return };
        let held_amount = selectors.iter().map(|is_selected| invoice.sum_shares(is_selected)).max();
        let amount = held_amount.unwrap_or_default().min(credit.remainder);
        if amount > Amount::ZERO {
            self.update_item(&mut invoice, |allocator, invoice| {
                selectors.iter().for_each(|is_selected| allocator.reduce_shares(invoice, amount, is_selected));
            });
            self.pay_item(credit, invoice, amount);
        }
    }

    fn pay_invoice(&mut self, credit: &mut Item, id: ItemId, get_limit: impl FnOnce(&Item) -> Amount) {
        if credit.remainder > Amount::ZERO
            && let Some(invoice) = self.find_item(credit.creditor.get_opposite(), id)
        {
            let limit = get_limit(&invoice);
            self.pay_item(credit, invoice, limit);
        }
    }

    fn pay_unheld_items(&mut self, credit: &mut Item) {
        let mut paid_id = None;
        while credit.remainder > Amount::ZERO
            && let Some(item) = self.load_unheld_item(credit.creditor.get_opposite(), paid_id)
        {
            paid_id = Some(item.id);
            let free_amount = item.get_free_amount();
            self.pay_item(credit, item, free_amount);
        }
    }

    /// Pays held invoices by due date. A payment pays the announced parts first.
    fn pay_held_items(&mut self, credit: &mut Item, reason: HoldReason) {
        let creditor = credit.creditor.get_opposite();
        while reason == HoldReason::Payment
            && credit.remainder > Amount::ZERO
            && let Some((announcement, invoices)) = self.load_announcement(creditor, 0)
        {
            invoices.into_iter().for_each(|id| self.pay_shares(credit, id, &[&|hold| hold == announcement]));
        }
        while credit.remainder > Amount::ZERO
            && let Some(item) = self.load_item(Queue::Held(creditor), 0)
        {
            self.pay_item(credit, item, Amount::MAX);
        }
    }

    /// Applies up to `limit` of `credit` to `item`.
    fn pay_item(&mut self, credit: &mut Item, item: Item, limit: Amount) {
        let amount = limit.min(credit.remainder).min(item.remainder);
        if amount > Amount::ZERO {
            credit.remainder -= amount;
            self.reduce_item(Some(credit.id.sequence), item, amount, false);
        }
    }

    /// Returns whether payments to `creditor` show how early its debtor pays, as statements do with `books`.
    pub(super) fn counts_early_payments(&self, creditor: Side) -> bool {
        self.rules >= EntryRules::Version11 && self.items.get_source(creditor) == Source::Bank
    }

    pub(super) fn reduce_item(&mut self, source: Option<u64>, mut item: Item, amount: Amount, is_set_off: bool) {
        self.update_item(&mut item, |allocator, item| {
            item.lower_remainder(amount, is_set_off);
            // A part payment may be a deposit, and an earlier entry's credit may come from a credit note. Neither shows when
            // the debtor settles its bills.
            let is_payment = !is_set_off && !allocator.is_credit_note && source == Some(allocator.sequence);
            if is_payment && item.remainder == Amount::ZERO && allocator.counts_early_payments(item.creditor) {
                allocator.items.get_account_mut(item.creditor).count_early_decrease(
                    item,
                    amount,
                    allocator.credit_date,
                );
            }
            if !is_set_off && item.remainder > Amount::ZERO {
                let unlisted_amount = allocator.add_unlisted_decrease(item, amount, allocator.credit_date);
                item.change_limits(|limits| limits.lower_payable(unlisted_amount));
            }
            let is_credit_note = allocator.is_credit_note && allocator.rules >= EntryRules::Version9;
            if !is_set_off && !is_credit_note && allocator.items.get_posted_day(item.creditor).is_some() {
                item.count_decrease(amount);
            }
            if !allocator.is_version_1 || item.remainder == Amount::ZERO {
                allocator.trim_shares(item);
            }
        });
        self.history.record_event(ItemEvent::Paid { source, item: &item, amount });
    }
}
