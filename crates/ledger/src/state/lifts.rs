//! Reservations, and how much of an edge lifts may cancel or restore.

use serde::{Deserialize, Serialize};

use super::{Applied, Provisional, Rejection, TrustlineState};
use crate::items::Total;
use crate::validation::validate_amount;
use crate::{
    Amount, Direction, Entry, EntryRules, History, LiftId, MAX_HOP_COUNT, Outcome, Reserve, Settle, Side, Sides,
    Source, Time, Verdict,
};

/// The most reservations that one upstream end may keep open on a trustline.
pub const MAX_OPEN_RESERVATIONS: usize = 512;

/// An open reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// The sequence number of its entry.
    pub sequence: u64,
    /// The booking time of its entry.
    pub booked_at: Time,
    /// The side whose debt it cancels or restores.
    pub debtor: Side,
    /// The content of its entry.
    pub reserve: Reserve,
    /// See [`Operation::Unlock`](crate::Operation::Unlock).
    pub is_unlocked: bool,
    /// The upstream end's provisional amount that a commit takes back: all of a restore, and of a cancel the part that
    /// no debt covers any longer.
    pub restored: Provisional,
}

impl Reservation {
    /// Returns the reservation that the entry of `upstream` with `sequence` and `booked_at` opens, without its share of
    /// a provisional amount.
    pub fn new(sequence: u64, booked_at: Time, upstream: Side, reserve: Reserve) -> Self {
        let debtor = if reserve.direction == Direction::Restore { upstream } else { upstream.get_opposite() };
        Self { sequence, booked_at, debtor, reserve, is_unlocked: false, restored: Provisional::default() }
    }

    /// Returns the side that has reserved, and whose debt a commit raises.
    pub fn get_upstream(&self) -> Side {
        self.get_downstream().get_opposite()
    }

    /// Returns the side whose debt a commit lowers.
    pub fn get_downstream(&self) -> Side {
        if self.reserve.direction == Direction::Restore { self.debtor.get_opposite() } else { self.debtor }
    }
}

/// The most that one end may reserve now. One lift takes only one of the two amounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LiftCapacity {
    /// As the creditor of a cancel.
    pub cancel: Amount,
    /// As the debtor of a restore. Later lifts can take it in addition to `cancel`.
    pub restore: Amount,
}

/// The sums of one upstream end's open reservations.
#[derive(Clone, Copy, Default)]
pub(crate) struct ReservedSums {
    /// By how much the locked ones raise its debt.
    pub locked: Amount,
    /// The part of `locked` that takes back its own provisional amount. The rest needs the other side's invoices.
    pub restored: Amount,
    /// By how much the locked ones and the unlocked restores raise its debt. Documents leave that much of its limit.
    pub exposure: Amount,
    pub unlocked: Amount,
    count: usize,
}

impl TrustlineState {
    /// Returns the sum of the open reservations that would cancel debt of `debtor`, unlocked ones included.
    pub fn get_reserved_amount(&self, debtor: Side) -> Amount {
        let is_counted = |open: &&Reservation| (open.debtor, open.reserve.direction) == (debtor, Direction::Cancel);
        self.reservations.iter().filter(is_counted).map(|reservation| reservation.reserve.amount).sum()
    }

    /// Returns what lifts have cancelled of the debt of `debtor`, and no set-off has made final yet.
    pub fn get_provisional_amount(&self, debtor: Side) -> Amount {
        self.provisional[debtor].get_amount() + self.sum_reservations(debtor).restored
    }

    /// Returns whether a lift that commits now stays provisional.
    pub fn allows_corrections(&self) -> bool {
        !self.parties.0.iter().any(|party| party.forbids_corrections)
    }

    /// Returns whether a lift in the opposite direction could undo each one that may be reserved at `now`.
    ///
    /// No lift raises a debt above its limit, and none renews a provisional amount that no clearable debt covers.
    pub fn can_undo_lifts(&self, now: Time) -> bool {
        let get_spare = |debtor: Side| {
            self.items.sum_clearable(debtor.get_opposite(), now.get_date()) - self.get_provisional_amount(debtor)
        };
        let is_covered = |debtor: Side| {
            self.get_provisional_amount(debtor) <= self.get_provisional_amount(debtor.get_opposite())
                || (self.get_debt(debtor) >= Amount::ZERO
                    && get_spare(debtor) >= get_spare(debtor.get_opposite()).max(Amount::ZERO))
        };
        // An excess takes the room that a cancel frees. Both ends must agree, and release 0.5.0 ignores it.
        let has_excess = |debtor| self.has_version_11_rules() && self.get_over_limit_amount(debtor) > Amount::ZERO;
        let is_reversible =
            |debtor| self.get_debt(debtor) <= self.get_limit(debtor) && !has_excess(debtor) && is_covered(debtor);
        self.allows_corrections() && self.is_open() && Side::ALL.into_iter().all(is_reversible)
    }

    /// Returns the debt of `debtor` that a new lift may cancel at the booking time of the last entry.
    pub fn get_liftable_amount(&self, debtor: Side) -> Amount {
        self.get_lift_capacity(debtor.get_opposite(), self.booked_at).cancel
    }

    /// Returns the most that `upstream` may reserve in an entry that is booked at `now`.
    pub fn get_lift_capacity(&self, upstream: Side, now: Time) -> LiftCapacity {
        self.compute_capacity(upstream, now).0
    }

    /// Returns whether a cancel that `upstream` reserves at `now` takes back a provisional amount, as a restore does.
    pub(crate) fn does_cancel_restore(&self, upstream: Side, now: Time) -> bool {
        self.compute_capacity(upstream, now).1 > Amount::ZERO
    }

    /// Returns the open reservation of `lift_id`.
    pub fn find_reservation(&self, lift_id: LiftId) -> Option<&Reservation> {
        self.reservations.iter().find(|reservation| reservation.reserve.lift_id == lift_id)
    }

    pub(crate) fn sum_reservations(&self, upstream: Side) -> ReservedSums {
        let mut sums = ReservedSums::default();
        for reservation in self.reservations.iter().filter(|reservation| reservation.get_upstream() == upstream) {
            *(if reservation.is_unlocked { &mut sums.unlocked } else { &mut sums.locked }) +=
                reservation.reserve.amount;
            if !reservation.is_unlocked || reservation.reserve.direction == Direction::Restore {
                sums.exposure += reservation.reserve.amount;
            }
            sums.restored += reservation.restored.get_amount();
            sums.count += 1;
        }
        sums
    }

    /// Returns what lifts have taken or reserved of the invoices to `debtor`, without naming any yet.
    pub(super) fn get_lifted_claims(&self, debtor: Side) -> Amount {
        let ReservedSums { locked, restored, .. } = self.sum_reservations(debtor.get_opposite());
        self.get_provisional_amount(debtor) + locked - restored
    }

    /// Returns [`Self::get_lifted_claims`] by creditor, where that may include a credit, which then pays no invoice. Before
    /// version 11 it does.
    pub(super) fn get_claims_of_lifts_on_credits(&self) -> Sides<Amount> {
        Sides(Side::ALL.map(|creditor| {
            let has_credit = self.items.credit[creditor.get_opposite()].0 > 0 && self.has_version_11_rules();
            if has_credit { self.get_lifted_claims(creditor.get_opposite()) } else { Amount::ZERO }
        }))
    }

    /// Returns the credit of `debtor` that its locked reservations keep from paying invoices. An abort lets it pay them.
    pub(super) fn get_reserved_credit(&self, debtor: Side) -> Amount {
        let creditor = debtor.get_opposite();
        let credit = self.items.credit[creditor].get_amount();
        if credit == Amount::ZERO || !self.has_version_11_rules() || self.items.get_source(creditor) != Source::Typed {
            return Amount::ZERO;
        }
        credit.min(self.get_lifted_claims(creditor) - self.get_provisional_amount(creditor))
    }

    /// Returns the capacity, and the provisional amount of `upstream` that a cancel takes back first.
    fn compute_capacity(&self, upstream: Side, now: Time) -> (LiftCapacity, Amount) {
        if !self.get_set_off_terms().is_enabled || self.has_version_1_rules() {
            let cancel = self.get_version_6_liftable_amount(upstream.get_opposite());
            return (LiftCapacity { cancel, restore: Amount::ZERO }, Amount::ZERO);
        }
        let (downstream, reserved, today) = (upstream.get_opposite(), self.sum_reservations(upstream), now.get_date());
        let [own_clearable, other_clearable] = [downstream, upstream].map(|side| self.items.sum_clearable(side, today));
        let [own_lifted, other_lifted] = [upstream, downstream].map(|debtor| self.get_lifted_claims(debtor));
        let (provisional, debt) = (self.provisional[upstream], self.get_debt(upstream) + reserved.locked);
        let may_restore = self.allows_corrections() && self.is_open();
        let restorable = if may_restore { provisional.get_restorable_amount(now) } else { Amount::ZERO };
        let uncovered = (provisional.get_amount() - own_clearable).clamp(Amount::ZERO, restorable);
        // What the two firms owe each other is left to a bilateral set-off.
        let other_clearable = other_clearable - self.get_reserved_credit(downstream);
        let spare = (other_clearable - other_lifted - (own_clearable - own_lifted).max(Amount::ZERO)).max(Amount::ZERO);
        let receivable = -debt - self.get_over_limit_amount(upstream).max(Amount::ZERO);
        let room = self.get_limit(upstream) - debt - reserved.unlocked;
        let cancel = (spare + uncovered).min(receivable).min(room).max(Amount::ZERO);
        // No lift raises a debt above what it would be without the provisional ones.
        let restore = (provisional.get_amount() - other_lifted).min(room) - cancel;
        let restore = restore.clamp(Amount::ZERO, restorable - uncovered.min(cancel));
        (LiftCapacity { cancel, restore }, uncovered)
    }

    /// Returns what a reservation could take of the debt of `debtor` up to version 6.
    pub(super) fn get_version_6_liftable_amount(&self, debtor: Side) -> Amount {
        if !self.get_set_off_terms().is_enabled {
            return Amount::ZERO;
        }
        let excluded_amount = self.get_held_amount(debtor) + self.get_immature_amount(debtor);
        (self.get_debt(debtor) - excluded_amount - self.get_reserved_amount(debtor)).max(Amount::ZERO)
    }

    pub(super) fn apply_reserve(&mut self, entry: &Entry, reserve: Reserve) -> Result<Applied, Rejection> {
        validate_amount(reserve.amount)?;
        let (upstream, booked_at) = (entry.get_author(), entry.booked_at);
        let (capacity, restored_amount) = match (entry.rules, self.compute_capacity(upstream, booked_at)) {
            (rules, (capacity, _)) if rules >= EntryRules::Version7 && reserve.direction == Direction::Restore => {
                (capacity.restore, reserve.amount)
            }
            (rules, (capacity, uncovered)) if rules >= EntryRules::Version7 => {
                (capacity.cancel, uncovered.min(reserve.amount))
            }
            _ => (self.get_version_6_liftable_amount(upstream.get_opposite()), Amount::ZERO),
        };
        let problem = if !(3..=MAX_HOP_COUNT).contains(&reserve.hop_count) || reserve.position >= reserve.hop_count {
            "position is not on a loop of 3 to 2,047 hops"
        } else if self.find_reservation(reserve.lift_id).is_some() {
            "lift_id already has an open reservation"
        } else if self.sum_reservations(upstream).count >= MAX_OPEN_RESERVATIONS {
            "the quota of open reservations is used up"
        } else if reserve.amount > capacity && reserve.direction == Direction::Restore {
            "amount exceeds the provisional amount that can be restored"
        } else if reserve.amount > capacity {
            "amount exceeds the debt that is neither held nor reserved"
        } else {
            let mut reservation = Reservation::new(self.head.entry_count + 1, booked_at, upstream, reserve);
            if restored_amount > Amount::ZERO {
                reservation.restored = self.provisional[upstream].take_restorable(restored_amount, booked_at);
            }
            self.reservations.push(reservation);
            return Ok(Applied { reservation: Some(reservation), ..Applied::default() });
        };
        Err(Rejection::Invalid(problem.into()))
    }

    pub(super) fn apply_unlock(&mut self, author: Side, lift_id: LiftId) -> Result<Applied, Rejection> {
        let is_match = |open: &&mut Reservation| open.reserve.lift_id == lift_id && !open.is_unlocked;
        let Some(reservation) = self.reservations.iter_mut().find(is_match).filter(|_| author == Side::Sequencer)
        else {
            return Err(Rejection::Invalid("only the sequencer unlocks, and only a locked reservation".into()));
        };
        reservation.is_unlocked = true;
        self.provisional[reservation.get_upstream()].add(std::mem::take(&mut reservation.restored));
        Ok(Applied { reservation: Some(*reservation), ..Applied::default() })
    }

    pub(super) fn apply_settle(
        &mut self,
        entry: &Entry,
        settle: &Settle,
        history: &mut dyn History,
    ) -> Result<Applied, Rejection> {
        let Some(&reservation) = self.find_reservation(settle.lift_id) else {
            return Err(Rejection::Invalid("lift_id has no open reservation".into()));
        };
        if let Outcome::Committed(secret) = settle.outcome
            && (secret.get_lift_id() != settle.lift_id || settle.follower_verdict == Verdict::FinalAbort)
        {
            return Err(Rejection::Invalid("a commit needs the secret and no final abort".into()));
        }
        self.reservations.retain(|other| other.sequence != reservation.sequence);
        if self.reservations.is_empty() {
            self.reservations = Vec::new();
        }
        let mut applied = Applied { reservation: Some(reservation), ..Applied::default() };
        let (upstream, amount) = (reservation.get_upstream(), reservation.reserve.amount);
        if settle.outcome == Outcome::Aborted {
            self.provisional[upstream].add(reservation.restored);
            return Ok(applied);
        }
        if reservation.is_unlocked {
            self.add_debt_within_limit(upstream, Total(amount.0.into()));
        } else {
            self.add_debt(upstream, amount);
        }
        let cancelled_amount = amount - reservation.restored.get_amount();
        self.lifted_amount += cancelled_amount - reservation.restored.get_amount();
        applied.is_provisional =
            entry.rules >= EntryRules::Version7 && (self.allows_corrections() || cancelled_amount == Amount::ZERO);
        if applied.is_provisional {
            self.provisional[upstream.get_opposite()].add(Provisional::from_commit(cancelled_amount, entry.booked_at));
        } else {
            self.get_allocator(entry, history).apply_lift(upstream, cancelled_amount);
        }
        Ok(applied)
    }
}
