//! The amounts that lifts have cancelled, and that later lifts may restore until their cut-offs.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::items::take_amount;
use crate::{Amount, Date, Time};

/// A lift stays provisional until the first 00:00 UTC at which it is this old.
const MIN_PROVISIONAL_AGE: Duration = Duration::from_hours(1);

/// A provisional amount, split by cut-off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provisional {
    date: Date,
    /// The parts whose cut-offs are at the start of `date` or earlier, and of the next two days.
    parts: [Amount; 3],
}

impl Provisional {
    /// Returns `amount`, as a lift that commits at `time` leaves it.
    pub(super) fn from_commit(amount: Amount, time: Time) -> Self {
        let date = time.get_date();
        let is_late = time + MIN_PROVISIONAL_AGE > date.add_days(1).get_start();
        let mut parts = [Amount::ZERO; 3];
        parts[1 + usize::from(is_late)] = amount;
        Self { date, parts }
    }

    /// Returns the whole amount.
    pub fn get_amount(&self) -> Amount {
        self.parts.into_iter().sum()
    }

    /// Returns the part whose cut-off is after `time`.
    pub(crate) fn get_restorable_amount(mut self, time: Time) -> Amount {
        self.advance_date(time.get_date());
        self.parts[1] + self.parts[2]
    }

    /// Returns the earliest cut-off.
    pub(super) fn get_cut_off_time(&self) -> Option<Time> {
        let index = self.parts.iter().position(|part| *part > Amount::ZERO)?;
        Some(self.date.add_days(index as i32).get_start())
    }

    pub(super) fn add(&mut self, mut other: Self) {
        self.advance_date(other.date);
        other.advance_date(self.date);
        self.parts.iter_mut().zip(other.parts).for_each(|(part, other)| *part += other);
    }

    /// Takes out up to `amount` of the parts whose cut-offs are after `time`, oldest first.
    pub(super) fn take_restorable(&mut self, mut amount: Amount, time: Time) -> Self {
        self.advance_date(time.get_date());
        let mut taken = Self { date: self.date, ..Self::default() };
        for index in 1..self.parts.len() {
            taken.parts[index] = take_amount(&mut self.parts[index], amount);
            amount -= taken.parts[index];
        }
        taken
    }

    /// Takes out the parts whose cut-offs have come at `time`.
    pub(super) fn take_due(&mut self, time: Time) -> Amount {
        self.advance_date(time.get_date());
        std::mem::take(&mut self.parts[0])
    }

    /// Moves all cut-offs to `time` or earlier.
    pub(super) fn make_due(&mut self, time: Time) {
        *self = Self { date: time.get_date(), parts: [self.get_amount(), Amount::ZERO, Amount::ZERO] };
    }

    fn advance_date(&mut self, date: Date) {
        for _ in 0..date.0.saturating_sub(self.date.0).min(2) {
            self.parts = [self.parts[0] + self.parts[1], self.parts[2], Amount::ZERO];
        }
        self.date = self.date.max(date);
    }
}
