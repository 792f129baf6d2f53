//! The checker's own model of which invoices are open and held, written from the manual. It shares no code with the
//! ledger, and scans where the ledger keeps queues and totals.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use sinbrook_protocol::ledger::{EntryRules, HoldReason, SetOffTerms, Side, Sides};
use sinbrook_protocol::{Date, Time};

/// The due date, which a credit lacks, and the position in the log.
type ItemKey = (Option<Date>, u64);

/// An open invoice or an unapplied credit.
#[derive(Default)]
pub(super) struct OpenItem {
    pub remainder: i128,
    pub booked_at: Time,
    pub is_unapproved: bool,
    pub is_immature: bool,
}

/// The part of an invoice that a hold covers.
struct Share {
    number: String,
    reason: HoldReason,
    key: ItemKey,
    amount: i128,
    date: Date,
}

/// The items of one side.
#[derive(Default)]
pub(super) struct OpenItems {
    open: BTreeMap<ItemKey, OpenItem>,
    invoice_keys: HashMap<String, ItemKey>,
    /// Oldest first.
    shares: Vec<Share>,
    terms: SetOffTerms,
    now: Time,
    is_version_4: bool,
    /// A credit pays the other account's credit only up to version 6.
    is_version_7: bool,
    /// No credit cuts a recent announcement from version 8 on.
    is_version_8: bool,
    /// An announcement has exceeded its invoice, so the debtor's holds beyond an invoice count against the others.
    deducts_excess_holds: bool,
    last_credit_date: Option<Date>,
}

impl Share {
    fn is_of_side(&self, reason: HoldReason) -> bool {
        let is_of_debtor = |reason| matches!(reason, HoldReason::Dispute | HoldReason::Payment);
        is_of_debtor(self.reason) == is_of_debtor(reason)
    }
}

/// Returns when `terms` allow the set-off of an item, in whole minutes.
fn get_maturity(terms: SetOffTerms, key: ItemKey, item: &OpenItem) -> Option<Time> {
    let due_time = Time(i64::from(key.0?.0) * 86_400_000_000);
    let delayed = item.booked_at + Duration::from_hours(terms.delay_hours.into());
    let delayed = delayed.shift((-delayed.0).rem_euclid(60_000_000));
    terms.after_due_date.then_some(due_time).max((terms.delay_hours > 0).then_some(delayed))
}

impl OpenItems {
    /// Returns what is held, awaits approval or is immature.
    pub fn get_excluded_amount(&self) -> i128 {
        self.open.values().map(|item| item.remainder).sum::<i128>() - self.sum_free_amounts(|item| !item.is_immature)
    }

    pub fn sum_credits(&self) -> i128 {
        self.open.iter().take_while(|(key, _)| key.0.is_none()).map(|(_, item)| item.remainder).sum()
    }

    /// Returns what a set-off may pay.
    pub fn sum_mature_amounts(&self) -> i128 {
        let mature_amount = self.sum_free_amounts(|item| !item.is_immature);
        if !self.deducts_excess_holds {
            return mature_amount;
        }
        let get_excess = |key| {
            (self.sum_shares(key, |share| share.is_of_side(HoldReason::Payment)) - self.open[&key].remainder).max(0)
        };
        (self.sum_free_amounts(|_| true) - self.open.keys().copied().map(get_excess).sum::<i128>())
            .clamp(0, mature_amount)
    }

    /// Sums [`Self::get_free_amount`] over the selected items without a lookup for each, because every entry needs it.
    fn sum_free_amounts(&self, is_selected: impl Fn(&OpenItem) -> bool) -> i128 {
        let items = self.open.iter().filter(|(_, item)| !item.is_unapproved && is_selected(item));
        items.map(|(&key, item)| (item.remainder - self.sum_shares(key, |_| true)).max(0)).sum()
    }

    pub fn start_entry(&mut self, now: Time, rules: EntryRules) {
        (self.now, self.is_version_4, self.is_version_7) =
            (now, rules != EntryRules::Version3, rules >= EntryRules::Version7);
        self.is_version_8 = rules >= EntryRules::Version8;
    }

    /// Decides again which invoices are immature.
    pub fn set_terms(&mut self, terms: SetOffTerms) {
        self.terms = terms;
        for (&key, item) in &mut self.open {
            item.is_immature = get_maturity(terms, key, item) > Some(self.now);
        }
    }

    pub fn add_invoice(&mut self, number: &str, key: ItemKey, item: OpenItem) {
        self.invoice_keys.insert(number.into(), key);
        self.open.insert(key, item);
        self.reduce_item(key, 0);
    }

    pub fn add_credit(&mut self, sequence: u64, remainder: i128) {
        if remainder > 0 {
            self.open.insert((None, sequence), OpenItem { remainder, ..OpenItem::default() });
        }
    }

    pub fn approve_invoice(&mut self, number: &str) {
        for key in self.find_keys(&[number.into()]) {
            self.open.entry(key).and_modify(|item| item.is_unapproved = false);
            self.reduce_item(key, 0);
        }
    }

    pub fn add_hold(&mut self, number: &str, reason: HoldReason, mut amount: i128, named: &[String]) {
        let mut keys = if named.is_empty() { self.sort_keys() } else { self.find_keys(named) };
        let mut seen_keys = BTreeSet::new();
        keys.retain(|&key| seen_keys.insert(key));
        for key in keys.into_iter().filter(|key| key.0.is_some()) {
            let item = &self.open[&key];
            let is_exclusive = |share: &Share| match reason {
                HoldReason::Unreconciled => named.is_empty(),
                _ => share.is_of_side(reason) && share.reason != HoldReason::Unreconciled,
            };
            let unheld_amount = item.remainder - self.sum_shares(key, is_exclusive);
            let share = Share {
                number: number.into(),
                reason,
                key,
                amount: unheld_amount.min(amount),
                date: self.now.get_date(),
            };
            if share.amount > 0 && !(item.is_unapproved && reason == HoldReason::Payment) {
                amount -= share.amount;
                self.shares.push(share);
                self.reduce_item(key, 0);
            }
        }
    }

    /// Ends the hold with `number` of the side that issues holds for `reason`. Returns its shares in log order.
    pub fn release_hold(&mut self, number: &str, reason: HoldReason) -> Vec<(ItemKey, i128)> {
        let released = self.shares.extract_if(.., |share| share.number == number && share.is_of_side(reason));
        let mut released: Vec<_> = released.map(|share| (share.key, share.amount)).collect();
        released.sort_by_key(|(key, _)| key.1);
        released.iter().for_each(|&(key, _)| self.reduce_item(key, 0));
        released
    }

    /// Returns the announcement that a payment with `number` confirms without naming it.
    pub fn match_announcement(&self, number: &str, amount: i128, named: &[String]) -> Option<String> {
        let announced = || self.shares.iter().filter(|share| share.reason == HoldReason::Payment);
        let is_match = |first: &&Share| {
            let shares = || announced().filter(|share| share.number == first.number);
            shares().map(|share| share.amount).sum::<i128>() == amount
                && (named.is_empty() || shares().all(|share| self.find_keys(named).contains(&share.key)))
        };
        let share = announced().find(|share| share.number == number).or_else(|| announced().find(is_match));
        share.map(|share| share.number.clone())
    }

    /// Applies a credit note (`reason` is `Dispute`) or a payment. Returns the part that pays nothing.
    pub fn apply_credit(
        &mut self,
        mut rest: i128,
        reason: HoldReason,
        named: &[String],
        announcement: Option<&str>,
    ) -> i128 {
        let keys = self.find_keys(named);
        let is_resolved = |share: &Share| {
            share.reason == reason && (reason == HoldReason::Dispute || announcement == Some(&share.number))
        };
        let is_own = |share: &Share| share.reason == HoldReason::Receivable;
        let is_unreconciled = |share: &Share| share.reason == HoldReason::Unreconciled;
        for &key in &keys {
            if self.is_version_4 {
                self.pay_shares(key, is_resolved, &mut rest);
                self.pay_shares(key, |share| is_own(share) && reason == HoldReason::Dispute, &mut rest);
            } else {
                let amount = self.sum_shares(key, is_resolved).max(self.sum_shares(key, is_own)).min(rest);
                self.reduce_shares(key, amount, is_resolved);
                self.reduce_shares(key, amount, is_own);
                self.pay_item(key, amount, &mut rest);
            }
        }
        if self.is_version_4 && announcement.is_none() {
            keys.iter().for_each(|&key| self.pay_item(key, self.sum_shares(key, is_unreconciled), &mut rest));
        }
        let announced = announcement.map(|number| self.release_hold(number, reason)).unwrap_or_default();
        for &key in &keys {
            let remainder = self.open.get(&key).map_or(0, |item| item.remainder);
            self.pay_item(key, remainder - self.sum_shares(key, |share| !is_unreconciled(share)), &mut rest);
        }
        announced.into_iter().for_each(|(key, amount)| self.pay_item(key, amount, &mut rest));
        keys.iter().for_each(|&key| self.pay_item(key, i128::MAX, &mut rest));
        rest = self.pay_unheld_items(rest);
        if named.is_empty() && announcement.is_none() && self.is_version_4 {
            self.sort_keys().into_iter().for_each(|key| self.pay_item(key, self.get_unheld_amount(key), &mut rest));
        } else if named.is_empty() && announcement.is_none() {
            while let Some(index) = self.shares.iter().position(|share| share.reason == HoldReason::Payment)
                && reason == HoldReason::Payment
                && rest > 0
            {
                let number = self.shares[index].number.clone();
                let is_oldest = |share: &Share| share.number == number && share.reason == reason;
                let first = self.shares.iter().filter(|share| is_oldest(share)).min_by_key(|share| share.key.1);
                let (key, amount) = first.map(|share| (share.key, share.amount.min(rest))).unwrap_or_default();
                self.reduce_shares(key, amount, is_oldest);
                self.pay_item(key, amount, &mut rest);
            }
            while let Some(&key) = self.open.keys().next().filter(|_| rest > 0) {
                self.pay_item(key, i128::MAX, &mut rest);
            }
        }
        rest
    }

    /// Follows a credit with `date`, and cuts each announcement that precedes the latest one by 20 days down to its invoice.
    /// With `is_version_11`, only this credit counts.
    pub fn cut_old_announcements(&mut self, date: Option<Date>, is_version_11: bool) {
        let today = self.now.get_date();
        self.last_credit_date =
            self.last_credit_date.filter(|_| !is_version_11).max(Some(date.unwrap_or(today).min(today)));
        let mut keys = Vec::new();
        for share in self.shares.iter_mut().filter(|share| Some(share.date.add_days(20)) <= self.last_credit_date) {
            let remainder = self.open[&share.key].remainder;
            keys.extend((share.amount > remainder).then_some(share.key));
            share.amount = share.amount.min(remainder);
        }
        keys.into_iter().for_each(|key| self.reduce_item(key, 0));
    }

    /// Applies a final set-off, which takes the credits first. Returns the part of `rest` that pays nothing.
    pub fn apply_set_off(&mut self, mut rest: i128) -> i128 {
        while let Some(&key) = self.open.keys().next().filter(|key| key.0.is_none() && rest > 0) {
            self.pay_item(key, i128::MAX, &mut rest);
        }
        self.pay_unheld_items(rest)
    }

    /// Pays the oldest due items, and then the immature ones. Returns the part of `rest` that pays nothing.
    fn pay_unheld_items(&mut self, mut rest: i128) -> i128 {
        while rest > 0
            && let Some(key) =
                self.open.keys().copied().find(|&key| self.is_payable(key) && self.get_mature_amount(key) > 0)
        {
            self.pay_item(key, self.get_free_amount(key), &mut rest);
        }
        if rest > 0 {
            self.sort_keys().into_iter().for_each(|key| self.pay_item(key, self.get_free_amount(key), &mut rest));
        }
        rest
    }

    fn is_payable(&self, key: ItemKey) -> bool {
        key.0.is_some() || !self.is_version_7
    }

    fn find_keys(&self, numbers: &[String]) -> Vec<ItemKey> {
        let keys = numbers.iter().filter_map(|number| self.invoice_keys.get(number).copied());
        keys.filter(|key| self.open.contains_key(key)).collect()
    }

    /// Returns the mature items by due date, the immature ones by maturity, and the fully held ones by due date.
    fn sort_keys(&self) -> Vec<ItemKey> {
        let mut keys: Vec<_> = self.open.keys().copied().filter(|&key| self.is_payable(key)).collect();
        keys.sort_by_key(|&key| match &self.open[&key] {
            _ if self.get_free_amount(key) == 0 => (2, None, 0),
            item if item.is_immature => (1, get_maturity(self.terms, key, item), key.1),
            _ => (0, None, 0),
        });
        keys
    }

    fn find_mature_key(&self, last_sequence: u64) -> Option<ItemKey> {
        self.open.keys().copied().find(|&key| key.1 <= last_sequence && self.get_mature_amount(key) > 0)
    }

    fn sum_shares(&self, key: ItemKey, is_counted: impl Fn(&Share) -> bool) -> i128 {
        self.shares.iter().filter(|share| share.key == key && is_counted(share)).map(|share| share.amount).sum()
    }

    fn get_unheld_amount(&self, key: ItemKey) -> i128 {
        self.open.get(&key).map_or(0, |item| (item.remainder - self.sum_shares(key, |_| true)).max(0))
    }

    fn get_free_amount(&self, key: ItemKey) -> i128 {
        if self.open[&key].is_unapproved { 0 } else { self.get_unheld_amount(key) }
    }

    fn get_mature_amount(&self, key: ItemKey) -> i128 {
        if self.open[&key].is_immature { 0 } else { self.get_free_amount(key) }
    }

    fn reduce_shares(&mut self, key: ItemKey, mut amount: i128, is_selected: impl Fn(&Share) -> bool) {
        for share in self.shares.iter_mut().filter(|share| share.key == key && is_selected(share)) {
            let reduction = amount.clamp(0, share.amount);
            (amount, share.amount) = (amount - reduction, share.amount - reduction);
        }
        self.shares.retain(|share| share.amount > 0);
    }

    fn pay_shares(&mut self, key: ItemKey, is_selected: impl Fn(&Share) -> bool, rest: &mut i128) {
        let amount = self.sum_shares(key, &is_selected).min(*rest);
        self.reduce_shares(key, amount, is_selected);
        self.pay_item(key, amount, rest);
    }

    fn pay_item(&mut self, key: ItemKey, limit: i128, rest: &mut i128) {
        let amount = self.open.get(&key).map_or(0, |item| item.remainder).min(limit).min(*rest);
        if amount > 0 {
            *rest -= amount;
            self.reduce_item(key, amount);
        }
    }

    /// Lowers a remainder, and cuts the holds down to it. Any change of an item also lets it mature.
    fn reduce_item(&mut self, key: ItemKey, amount: i128) {
        let Some(mut item) = self.open.remove(&key) else { return };
        item.remainder -= amount;
        item.is_immature = get_maturity(self.terms, key, &item) > Some(self.now);
        for reason in [HoldReason::Receivable, HoldReason::Dispute, HoldReason::Payment] {
            let excess = self.sum_shares(key, |share| share.is_of_side(reason)) - item.remainder;
            self.reduce_shares(key, if self.is_version_4 { 0 } else { excess }, |share| share.reason == reason);
        }
        self.shares.retain_mut(|share| {
            let is_cut = share.key == key && !(self.is_version_8 && share.reason == HoldReason::Payment);
            share.amount = if is_cut { share.amount.min(item.remainder) } else { share.amount };
            share.amount > 0
        });
        let announced_amount = self.sum_shares(key, |share| share.reason == HoldReason::Payment);
        self.deducts_excess_holds |= self.is_version_8 && amount > 0 && announced_amount > item.remainder;
        self.open.extend((item.remainder + announced_amount > 0).then_some((key, item)));
    }
}

/// Pays the other side's invoices with each unapplied credit, as far as that leaves each side claims of `lifted_amounts`.
pub(super) fn apply_credits(items: &mut Sides<OpenItems>, lifted_amounts: Sides<i128>) {
    for side in Side::ALL {
        let credits: Vec<_> = items[side].open.range(..(Some(Date(i32::MIN)), 0)).map(|(&key, _)| key).collect();
        for key in credits {
            let spare_amount = items[side].sum_free_amounts(|item| !item.is_immature) - lifted_amounts[side];
            let remainder = items[side].open[&key].remainder.min(spare_amount).max(0);
            let rest = items[side.get_opposite()].pay_unheld_items(remainder);
            items[side].reduce_item(key, remainder - rest);
        }
    }
}

/// Sets up to `max_amount` of the two sides' items of the entries through `last_sequence` off against each other.
/// Returns whether it has set any off.
pub(super) fn set_off_items(items: &mut Sides<OpenItems>, max_amount: i128, last_sequence: u64) -> bool {
    let mut rest = max_amount;
    while rest > 0
        && items.0.iter().all(|items| !items.open.is_empty())
        && let [Some(first), Some(second)] = items.0.each_ref().map(|items| items.find_mature_key(last_sequence))
    {
        let amount = items.0[0].get_free_amount(first).min(items.0[1].get_free_amount(second)).min(rest);
        items.0[0].reduce_item(first, amount);
        items.0[1].reduce_item(second, amount);
        rest -= amount;
    }
    rest < max_amount
}
