//! The plan that lifts have recently taken from a node.
//!
//! Lifts remove the short ways back for any excess that is left. It would then raise the whole network, and count as
//! large against the shrinking plan. So a node suspends excess that is small against its recent lifts.

use std::time::Duration;

use sinbrook_ledger::{Amount, Time};

/// A node's lifts are over when it has had none for this many half-lives.
const MAX_HALF_LIFE_COUNT: u32 = 4;

/// An exponentially decaying sum of the payables that were reserved.
#[derive(Debug, Default)]
pub struct Lifted {
    amount: i128,
    lifted_at: Time,
    half_life: Duration,
}

impl Lifted {
    pub fn add(&mut self, now: Time, amount: Amount, half_life: Duration) {
        *self = Self { amount: self.get_amount(now) + i128::from(amount.0), lifted_at: now, half_life };
    }

    pub fn get_amount(&self, now: Time) -> i128 {
        if now >= self.lifted_at + self.half_life * MAX_HALF_LIFE_COUNT {
            return 0;
        }
        (self.amount as f64 / (now - self.lifted_at).div_duration_f64(self.half_life).exp2()) as i128
    }

    pub fn get_half_life(&self) -> Duration {
        self.half_life
    }
}
