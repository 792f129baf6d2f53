//! The plan that lifts have recently taken from a node.
//!
//! Lifts remove the short ways back for any excess that is left. It would then raise the whole network, and count as
//! large against the shrinking plan. So a node parks small excess until its lifts are over.

use std::time::Duration;

use crate::{Amount, Time};

/// A node's lifts are over when it has had none for this long.
const LIFT_GAP: Duration = Duration::from_secs(3);
/// Excess up to this share of the plan before the lifts is parked.
const PARKED_PERCENT: i128 = 25;

/// The sum of the payables that were reserved since the last gap in lifts.
#[derive(Debug, Default)]
pub struct Lifted {
    amount: i128,
    ends_at: Time,
}

impl Lifted {
    pub fn add(&mut self, now: Time, amount: Amount) {
        self.amount = self.get_amount(now) + i128::from(amount.0);
        self.ends_at = now + LIFT_GAP;
    }

    pub fn get_amount(&self, now: Time) -> i128 {
        if now < self.ends_at { self.amount } else { 0 }
    }

    pub fn get_end_time(&self) -> Time {
        self.ends_at
    }

    /// Returns whether a node whose planned payables are `throughput` parks `excess`.
    pub fn should_park(&self, now: Time, excess: i128, throughput: i128) -> bool {
        now < self.ends_at && excess * 100 <= (throughput + self.amount) * PARKED_PERCENT
    }
}
