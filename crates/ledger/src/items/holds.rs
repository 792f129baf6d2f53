//! Which parts of which invoices a hold covers.

use std::collections::BTreeMap;

use super::{Allocator, HoldId, HoldRow, Item, ItemEvent, ItemId, Queue, Row, Share};
use crate::{Amount, EntryRules, HoldReason, Side, Source};

/// The most invoices that a hold covers without naming them, which bounds the time and memory of its entries.
pub(super) const MAX_COVERED_INVOICES: usize = 1000;
/// The most holds of one side on one invoice, which bounds the size of its row.
const MAX_SHARES_PER_SIDE: usize = 100;
/// The most announcements with which an unannounced payment is compared.
const MAX_COMPARED_ANNOUNCEMENTS: usize = 100;

/// The parts of invoices that a new hold would cover.
#[derive(Default)]
pub(crate) struct HoldPlan {
    shares: Vec<(Item, Amount)>,
    /// The sum of the parts.
    pub amount: Amount,
    /// The index of the first named invoice of which nothing can be held.
    pub exhausted_index: Option<usize>,
    /// The hold would cover more than [`MAX_COVERED_INVOICES`].
    pub is_too_long: bool,
}

impl HoldPlan {
    /// Returns what the hold would take out of clearing, of the invoices that `is_counted` selects.
    pub fn get_excluded_amount(&self, is_counted: impl Fn(&Item) -> bool) -> Amount {
        let shares = self.shares.iter().filter(|(invoice, _)| is_counted(invoice));
        shares.map(|(invoice, amount)| invoice.get_free_amount().min(*amount)).sum()
    }

    fn add_share(&mut self, invoice: Item, amount: Amount) {
        if amount > Amount::ZERO {
            self.amount += amount;
            self.shares.push((invoice, amount));
        }
    }
}

impl Allocator<'_> {
    /// Spreads up to `amount` over the `named` invoices, or over the oldest due ones if it names none.
    pub fn plan_hold(&mut self, hold: HoldId, amount: Amount, named: &[ItemId]) -> HoldPlan {
        if named.is_empty() {
            return self.plan_unnamed_hold(hold, amount);
        }
        let mut plan = HoldPlan::default();
        for (index, &id) in named.iter().enumerate().filter(|(index, id)| !named[..*index].contains(id)) {
            let invoice = self.find_item(hold.get_creditor(), id);
            match invoice.map(|invoice| (self.get_holdable_amount(hold, &invoice), invoice)) {
                Some((Amount::ZERO, _)) | None => plan.exhausted_index = plan.exhausted_index.or(Some(index)),
                Some((holdable_amount, invoice)) => plan.add_share(invoice, holdable_amount.min(amount - plan.amount)),
            }
        }
        plan
    }

    fn plan_unnamed_hold(&mut self, hold: HoldId, amount: Amount) -> HoldPlan {
        let mut plan = HoldPlan::default();
        let queue_count = if self.is_version_1 { 1 } else { usize::MAX };
        for queue in Queue::list_invoice_queues(hold.get_creditor()).into_iter().take(queue_count) {
            let mut index = 0;
            while plan.amount < amount
                && let Some(item) = self.load_item(queue, index)
            {
                if !self.is_version_1 && plan.shares.len().max(index) >= MAX_COVERED_INVOICES {
                    return HoldPlan { is_too_long: true, ..plan };
                }
                let mut share_amount = self.get_holdable_amount(hold, &item).min(amount - plan.amount);
                if hold.reason == HoldReason::Unreconciled {
                    share_amount = share_amount.min(item.get_unheld_amount());
                }
                plan.add_share(item, share_amount);
                index += 1;
            }
        }
        plan
    }

    fn get_holdable_amount(&self, hold: HoldId, item: &Item) -> Amount {
        let is_own = |other: HoldId| other.issuer == hold.issuer;
        let is_refused = item.shares.iter().filter(|share| is_own(share.hold)).count() >= MAX_SHARES_PER_SIDE
            || (item.is_unapproved && hold.reason == HoldReason::Payment);
        if item.id.is_credit() || (is_refused && !self.is_version_1) {
            return Amount::ZERO;
        }
        let is_exclusive =
            |other: HoldId| is_own(other) && ![hold.reason, other.reason].contains(&HoldReason::Unreconciled);
        (item.remainder - item.sum_shares(is_exclusive)).max(Amount::ZERO)
    }

    /// Adds the entry's hold, whose document has `number`.
    pub fn add_hold(&mut self, hold: HoldId, number: &str, plan: HoldPlan) {
        let mut invoices = Vec::with_capacity(plan.shares.len());
        for (mut invoice, amount) in plan.shares {
            self.update_item(&mut invoice, |_, invoice| invoice.shares.push(Share { hold, amount }));
            self.history.record_event(ItemEvent::Held { hold, invoice: invoice.id, change: amount });
            invoices.push(invoice.id);
        }
        invoices.sort_unstable_by_key(|id| id.sequence);
        let is_derived = hold.reason == HoldReason::Unreconciled
            || (hold.reason == HoldReason::Receivable
                && self.rules < EntryRules::Version7
                && is_derived_number(number));
        let derived = is_derived.then(|| (number.into(), hold.reason));
        self.write_hold(hold, Some(HoldRow { invoices, date: self.booked_at.get_date(), derived }));
    }

    /// Returns the invoices that `hold` covers, with its share of each. There are none once it has ended.
    pub(super) fn find_shares(&self, hold: HoldId) -> Vec<(Item, Amount)> {
        let invoices = self
            .read_hold(hold)
            .into_iter()
            .flat_map(|row| row.invoices)
            .filter_map(|id| self.find_item(hold.get_creditor(), id));
        let add_share = |invoice: Item| {
            let amount = invoice.sum_shares(|other| other == hold);
            (invoice, amount)
        };
        invoices.map(add_share).collect()
    }

    /// Returns what `hold` still covers.
    pub fn get_hold_amount(&self, hold: HoldId) -> Amount {
        self.find_shares(hold).into_iter().map(|(_, amount)| amount).sum()
    }

    /// Returns the sum of the parts of the remainders of the invoices of `creditor` that announcements cover, and of its
    /// unapplied credit unless the source is `books`, whose credit pays no invoice. The source has the money of an announcement whose fifth day is posted, so that counts once.
    pub fn sum_paid_parts(&mut self, creditor: Side) -> Amount {
        let (mut parts, covered_sequence) = (BTreeMap::new(), self.find_last_covered_announcement(creditor));
        self.scan_rows(Queue::Announcements(creditor), |allocator, _, row| {
            let Row::Hold(HoldRow { invoices, .. }) = row else { return };
            for invoice in invoices.into_iter().filter_map(|id| allocator.find_item(creditor, id)) {
                let sum_after = |sequence| {
                    let is_counted = |hold: HoldId| hold.reason == HoldReason::Payment && hold.sequence > sequence;
                    invoice.sum_shares(is_counted).min(invoice.remainder)
                };
                parts.insert(invoice.id.sequence, [0, covered_sequence].map(sum_after));
            }
        });
        let [announced, uncovered] = [0, 1].map(|index| Amount::sum_capped(parts.values().map(|part| part[index])));
        match self.items.get_source(creditor) {
            Source::Books => announced,
            _ => announced.max(uncovered + self.get_unlifted_credit(creditor)),
        }
    }

    /// Ends `hold`, and returns the invoices that it covered with its share of each.
    pub fn release_hold(&mut self, hold: HoldId) -> Vec<(ItemId, Amount)> {
        let shares = self.find_shares(hold);
        self.write_hold(hold, None);
        let release_share = |(mut invoice, amount): (Item, Amount)| {
            self.update_item(&mut invoice, |allocator, invoice| {
                allocator.reduce_shares(invoice, amount, |other| other == hold);
            });
            (invoice.id, amount)
        };
        shares.into_iter().map(release_share).collect()
    }

    /// Cuts `hold` down to the remainder of each of its invoices.
    pub(super) fn trim_hold(&mut self, hold: HoldId) {
        for (mut invoice, amount) in
            self.find_shares(hold).into_iter().filter(|(item, amount)| *amount > item.remainder)
        {
            self.update_item(&mut invoice, |allocator, invoice| {
                allocator.reduce_shares(invoice, amount - invoice.remainder, |other| other == hold);
            });
        }
    }

    /// Returns the oldest announcement to `creditor` that holds exactly `amount`, all of it on the `named` invoices if
    /// there are any.
    pub fn match_announcement(&mut self, creditor: Side, amount: Amount, named: &[ItemId]) -> Option<HoldId> {
        for index in 0..MAX_COMPARED_ANNOUNCEMENTS {
            let (hold, invoices) = self.load_announcement(creditor, index)?;
            let is_named = named.is_empty() || invoices.iter().all(|id| named.contains(id));
            if is_named && self.get_hold_amount(hold) == amount {
                return Some(hold);
            }
        }
        None
    }

    /// Converts the holds of version 1, by cutting each side's holds on an invoice down to its remainder.
    pub fn trim_holds(&mut self) {
        for creditor in Side::ALL {
            let mut index = 0;
            while let Some(mut invoice) = self.load_item(Queue::Held(creditor), index) {
                if invoice.sum_shares(|_| true) > invoice.remainder {
                    self.update_item(&mut invoice, Self::trim_sides);
                }
                index += 1;
            }
        }
    }

    pub(super) fn load_announcement(&mut self, creditor: Side, index: usize) -> Option<(HoldId, Vec<ItemId>)> {
        let (position, Row::Hold(HoldRow { invoices, .. })) = self.load_row(Queue::Announcements(creditor), index)?
        else {
            return None;
        };
        let (issuer, reason) = (creditor.get_opposite(), HoldReason::Payment);
        Some((HoldId { sequence: position.sequence, issuer, reason }, invoices))
    }

    /// Cuts the holds on `invoice` down to its remainder. From version 4 on each is cut by itself, because the ledger
    /// cannot tell which of them the paid part belonged to. An announcement stays, because its money may be
    /// on its way. In version 7 that needed a posted day.
    pub(super) fn trim_shares(&mut self, invoice: &mut Item) {
        if self.rules == EntryRules::Version3 {
            self.trim_sides(invoice);
        }
        let keeps_announcements =
            self.rules >= EntryRules::Version8 || self.items.get_posted_day(invoice.creditor).is_some();
        if keeps_announcements && invoice.sum_shares(|hold| hold.reason == HoldReason::Payment) > invoice.remainder {
            // Only an account deducts the excess from its other invoices.
            self.items.get_account_mut(invoice.creditor);
        }
        let is_trimmed = |share: &&Share| !keeps_announcements || share.hold.reason != HoldReason::Payment;
        while let Some(&Share { hold, amount }) =
            invoice.shares.iter().filter(is_trimmed).find(|share| share.amount > invoice.remainder)
        {
            self.reduce_shares(invoice, amount - invoice.remainder, |other| other == hold);
        }
    }

    /// Cuts each side's holds down to the remainder. Announcements go last, because their money is on its way.
    fn trim_sides(&mut self, invoice: &mut Item) {
        for reason in [HoldReason::Receivable, HoldReason::Dispute, HoldReason::Payment] {
            let is_same_side = |hold: HoldId| hold.reason.is_of_creditor() == reason.is_of_creditor();
            let excess = invoice.sum_shares(is_same_side) - invoice.remainder;
            self.reduce_shares(invoice, excess, |hold| hold.reason == reason);
        }
    }

    /// Lowers the selected holds on `invoice` by up to `amount` in all, oldest first. A hold ends with its last share.
    pub(super) fn reduce_shares(
        &mut self,
        invoice: &mut Item,
        mut amount: Amount,
        is_selected: impl Fn(HoldId) -> bool,
    ) {
        for share in invoice.shares.iter_mut().filter(|share| is_selected(share.hold)) {
            let reduction = share.amount.min(amount);
            if reduction <= Amount::ZERO {
                break;
            }
            amount -= reduction;
            share.amount -= reduction;
            self.history.record_event(ItemEvent::Held { hold: share.hold, invoice: invoice.id, change: -reduction });
            if share.amount == Amount::ZERO {
                let mut row = self.read_hold(share.hold);
                row.iter_mut().for_each(|row| row.invoices.retain(|&id| id != invoice.id));
                self.write_hold(share.hold, row);
            }
        }
        invoice.shares.retain(|share| share.amount > Amount::ZERO);
    }

    pub(super) fn read_hold(&self, hold: HoldId) -> Option<HoldRow> {
        if let Row::Hold(row) = self.find_row(hold.get_key())? { Some(row) } else { None }
    }

    fn write_hold(&mut self, hold: HoldId, row: Option<HoldRow>) {
        let row = row.filter(|row| !row.invoices.is_empty());
        if row.is_none() && hold.reason == HoldReason::Payment && self.rules >= EntryRules::Version11 {
            self.delete_deferred_spread(hold);
        }
        self.items.changes.write_row(hold.get_key(), row.map(Row::Hold));
    }
}

/// Returns whether releases 0.2.0 to 0.4.0 gave such a `number` to a hold that no user had issued.
fn is_derived_number(number: &str) -> bool {
    let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|prefix| number.starts_with(prefix));
    let has_ordinal =
        number.split(" #").skip(1).any(|rest| rest.starts_with(|character: char| character.is_ascii_digit()));
    has_prefix(&["unmatched transfer ", "doubtful credit "]) || (has_ordinal && has_prefix(&["import ", "bank "]))
}
