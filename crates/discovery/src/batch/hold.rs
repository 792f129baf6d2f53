//! The wait for small amounts. A hop of a lift costs the same for any amount, and later invoices merge with small ones.

use std::time::Duration;

use sinbrook_ledger::{Amount, Time};

/// The thresholds of the last batch.
#[derive(Debug, Default)]
pub struct Hold {
    /// Until the hold ends, walks skip pending amounts below the first, and old excess stops up to the second.
    pub min_amount: Amount,
    pub max_stopped_excess: Amount,
    pub end: Time,
    /// The same for the last batch that was not full.
    pub partial_end: Time,
    /// After the hold, `min_amount` halves at this interval, so that large loops go first.
    pub half_life: Duration,
}

impl Hold {
    /// Returns the largest excess that stops at `now`.
    pub fn get_max_stopped_excess(&self, now: Time) -> Amount {
        if now < self.end { self.max_stopped_excess } else { Amount::ZERO }
    }

    /// Returns the least pending amount that a walk takes at `now`.
    pub fn get_min_amount(&self, now: Time) -> Amount {
        Amount(self.min_amount.0 >> self.count_halvings(now))
    }

    /// Returns the next time after `now` at which [`Hold::get_min_amount`] falls.
    pub fn get_halving_time(&self, now: Time) -> Time {
        self.end + self.half_life * (self.count_halvings(now) + 1)
    }

    fn count_halvings(&self, now: Time) -> u32 {
        (now - self.end).as_nanos().checked_div(self.half_life.as_nanos()).unwrap_or(0).min(63) as u32
    }
}
