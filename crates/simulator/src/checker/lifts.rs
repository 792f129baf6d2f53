//! The checker's own model of a trustline's reservations and provisional amounts, written from the manual.

use std::collections::{BTreeMap, HashMap};

use sinbrook_protocol::Time;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{Direction, Reserve, Side, Sides};

const HOUR_MICROSECONDS: i64 = 3_600_000_000;
const DAY_MICROSECONDS: i64 = 24 * HOUR_MICROSECONDS;

/// Provisional amounts by their cut-off.
type Parts = BTreeMap<Time, i128>;

/// An open reservation. Its commit raises the debt of `upstream`.
pub(super) struct OpenLift {
    pub upstream: Side,
    pub amount: i128,
    pub is_unlocked: bool,
    is_restore: bool,
    /// The provisional amounts of `upstream` that a commit takes back.
    restored_parts: Parts,
}

#[derive(Default)]
pub(super) struct Lifts {
    open: HashMap<LiftId, OpenLift>,
    /// By debtor, without the parts that reservations hold.
    parts: Sides<Parts>,
}

impl OpenLift {
    pub fn get_restored_amount(&self) -> i128 {
        self.restored_parts.values().sum()
    }
}

impl Lifts {
    fn sum_open(&self, upstream: Side, is_unlocked: bool, get_amount: impl Fn(&OpenLift) -> i128) -> i128 {
        let lifts = self.open.values().filter(|lift| (lift.upstream, lift.is_unlocked) == (upstream, is_unlocked));
        lifts.map(get_amount).sum()
    }

    /// Returns the sum of the locked or of the unlocked reservations of `upstream`.
    pub fn sum_reserved(&self, upstream: Side, is_unlocked: bool) -> i128 {
        self.sum_open(upstream, is_unlocked, |lift| lift.amount)
    }

    /// Returns the sum of the unlocked restores of `debtor`, which still count against its limit.
    pub fn sum_unlocked_restores(&self, debtor: Side) -> i128 {
        self.sum_open(debtor, true, |lift| if lift.is_restore { lift.amount } else { 0 })
    }

    /// Returns the provisional amount of `debtor` that no reservation holds, and whose cut-off is after `time`.
    pub fn sum_unreserved(&self, debtor: Side, time: Option<Time>) -> i128 {
        self.parts[debtor].iter().filter(|(cut_off, _)| Some(**cut_off) > time).map(|(_, amount)| amount).sum()
    }

    pub fn sum_provisional(&self, debtor: Side) -> i128 {
        self.sum_unreserved(debtor, None) + self.sum_open(debtor, false, OpenLift::get_restored_amount)
    }

    /// Returns the most that is provisional of the debt of `debtor` for any outcome of the locked reservations.
    pub fn sum_lifted(&self, debtor: Side) -> i128 {
        let get_cancelled_amount = |lift: &OpenLift| lift.amount - lift.get_restored_amount();
        self.sum_provisional(debtor) + self.sum_open(debtor.get_opposite(), false, get_cancelled_amount)
    }

    /// Opens a reservation that takes back `restored_amount`, oldest first. Returns whether its lift had none.
    pub fn reserve(&mut self, upstream: Side, reserve: &Reserve, mut restored_amount: i128, now: Time) -> bool {
        let (amount, is_restore) = (reserve.amount.0.into(), reserve.direction == Direction::Restore);
        let mut restored_parts = Parts::new();
        for (&cut_off, part) in self.parts[upstream].range_mut(now.shift(1)..) {
            let taken_amount = restored_amount.min(*part);
            (*part, restored_amount) = (*part - taken_amount, restored_amount - taken_amount);
            restored_parts.insert(cut_off, taken_amount);
        }
        self.open
            .insert(reserve.lift_id, OpenLift { upstream, amount, is_unlocked: false, is_restore, restored_parts })
            .is_none()
    }

    /// Returns whether `lift_id` had a locked reservation.
    pub fn unlock(&mut self, lift_id: LiftId) -> bool {
        let Some(lift) = self.settle(lift_id, false) else { return false };
        self.open.insert(lift_id, OpenLift { is_unlocked: true, restored_parts: Parts::new(), ..lift });
        !lift.is_unlocked
    }

    /// Ends the reservation of `lift_id`. An abort returns each part to its own cut-off.
    pub fn settle(&mut self, lift_id: LiftId, is_committed: bool) -> Option<OpenLift> {
        let lift = self.open.remove(&lift_id)?;
        for (&cut_off, amount) in lift.restored_parts.iter().filter(|_| !is_committed) {
            *self.parts[lift.upstream].entry(cut_off).or_default() += amount;
        }
        Some(lift)
    }

    /// Adds a commit, whose cut-off is the first midnight that is at least an hour after `booked_at`.
    pub fn add_provisional(&mut self, debtor: Side, amount: i128, booked_at: Time) {
        let earliest = booked_at.0 + HOUR_MICROSECONDS;
        *self.parts[debtor].entry(Time(earliest + (-earliest).rem_euclid(DAY_MICROSECONDS))).or_default() += amount;
    }

    /// Moves the cut-off of every unreserved part into the past.
    pub fn make_due(&mut self, debtor: Side) {
        self.parts[debtor] = [(Time(i64::MIN), self.sum_unreserved(debtor, None))].into();
    }

    /// Does the same for the parts that reservations hold.
    pub fn make_reserved_parts_due(&mut self, debtor: Side) {
        for lift in self.open.values_mut().filter(|lift| lift.upstream == debtor) {
            lift.restored_parts = [(Time(i64::MIN), lift.get_restored_amount())].into();
        }
    }

    /// Removes the unreserved parts of `debtor` whose cut-off is not after `now`, and returns their sum.
    pub fn take_due(&mut self, debtor: Side, now: Time) -> i128 {
        self.parts[debtor].extract_if(..=now, |_, _| true).map(|(_, amount)| amount).sum()
    }
}
