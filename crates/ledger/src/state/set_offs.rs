//! The explicit set-off: when it is due, and what it does.

use super::{Rejection, TrustlineState};
use crate::{Amount, Date, Entry, History, Side, Time};

impl TrustlineState {
    /// Returns the earliest booking time at which an [`Operation::SetOff`](crate::Operation::SetOff) of the follower has
    /// an effect, unless another entry precedes it.
    pub fn get_set_off_time(&self) -> Option<Time> {
        if self.get_bilateral_amount(self.booked_at) > Amount::ZERO || self.get_admissible_amount() != Amount::ZERO {
            return Some(self.booked_at);
        }
        let review_times = self.list_accounts().filter_map(|account| account.review_date).map(Date::get_start);
        review_times.chain(self.get_cut_off_time()).chain(self.get_next_maturity()).min()
    }

    /// Returns when the next provisional amount is due to become final. Amounts that restores reserve are left out.
    pub fn get_cut_off_time(&self) -> Option<Time> {
        let time = self.provisional.0.iter().filter_map(|provisional| provisional.get_cut_off_time()).min()?;
        Some(if self.allows_corrections() { time } else { time.min(self.booked_at) })
    }

    /// Returns the next time after the last entry at which a clearable amount falls without an entry.
    pub fn get_expiry_time(&self) -> Option<Time> {
        let dates = self.list_accounts().flat_map(|account| [account.review_date, account.get_expiry_date()]);
        dates.flatten().map(Date::get_start).filter(|time| *time > self.booked_at).min()
    }

    /// Returns whether both firms have open claims that nothing holds, whatever the set-off terms and the lifts leave.
    pub fn may_have_mutual_claims(&self) -> bool {
        self.items.clearable.0.iter().all(|total| total.0 > 0)
    }

    /// Returns what a bilateral set-off would pay of each firm's claims at `now`.
    pub fn get_bilateral_amount(&self, now: Time) -> Amount {
        if !self.may_have_mutual_claims() {
            return Amount::ZERO;
        }
        let [first, second] = Side::ALL.map(|debtor| self.get_clearable_amount(debtor, now));
        first.min(second)
    }

    pub(super) fn apply_set_off(
        &mut self,
        entry: &Entry,
        through_sequence: u64,
        history: &mut dyn History,
    ) -> Result<(), Rejection> {
        let (booked_at, today) = (entry.booked_at, entry.booked_at.get_date());
        if through_sequence > self.head.entry_count || (through_sequence > 0 && entry.get_author() == Side::Sequencer) {
            return Err(Rejection::Invalid(format!("this side cannot set off through entry {through_sequence}")));
        }
        if today == self.booked_at.get_date() && self.get_set_off_time().is_none_or(|time| time > booked_at) {
            return Err(Rejection::NoEffect);
        }
        // The lifts took place under the evaluation of their own day, so they pay before the review.
        self.finalize_due_amount(entry, history);
        self.admit_over_limit();
        let mut allocator = self.get_allocator(entry, history);
        allocator.mature_invoices();
        for creditor in Side::ALL {
            if allocator
                .items
                .find_account(creditor)
                .and_then(|account| account.review_date)
                .is_some_and(|date| date <= today)
            {
                allocator.review_account(creditor);
            }
        }
        allocator.apply_unapplied_credits();
        let amount = self.get_bilateral_amount(booked_at);
        if amount > Amount::ZERO && through_sequence > 0 {
            self.get_allocator(entry, history).set_off_opposite_items(amount, through_sequence);
        }
        Ok(())
    }

    /// Makes all provisional amounts due, and finalizes one of them.
    pub(super) fn finalize_early(&mut self, entry: &Entry, history: &mut dyn History) {
        Side::ALL.into_iter().for_each(|debtor| self.advance_cut_off(debtor, entry.booked_at));
        self.finalize_due_amount(entry, history);
    }

    /// Makes the provisional amount of `debtor` due at `time`. From version 11 on that includes what an aborted or unlocked
    /// restore returns later, so that no new restore takes it.
    fn advance_cut_off(&mut self, debtor: Side, time: Time) {
        self.provisional[debtor].make_due(time);
        if self.has_version_11_rules() {
            let reservations = self.reservations.iter_mut().filter(|open| open.get_upstream() == debtor);
            let restores = reservations.filter(|open| open.restored.get_amount() > Amount::ZERO);
            restores.for_each(|open| open.restored.make_due(time));
        }
    }

    /// Finalizes what is due of the provisional amount of `debtor`, or with `is_early` all that no restore reserves.
    /// Returns whether that was anything.
    pub(super) fn finalize_debt(
        &mut self,
        debtor: Side,
        is_early: bool,
        entry: &Entry,
        history: &mut dyn History,
    ) -> bool {
        if is_early {
            self.advance_cut_off(debtor, entry.booked_at);
        }
        let amount = self.provisional[debtor].take_due(entry.booked_at);
        if amount > Amount::ZERO {
            self.get_allocator(entry, history).apply_lift(debtor.get_opposite(), amount);
        }
        amount > Amount::ZERO
    }

    /// An entry adds at most one item, and each direction may leave a credit. So the second waits for the next entry.
    fn finalize_due_amount(&mut self, entry: &Entry, history: &mut dyn History) {
        let is_early = !self.allows_corrections();
        _ = Side::ALL.into_iter().any(|debtor| self.finalize_debt(debtor, is_early, entry, history));
    }
}
