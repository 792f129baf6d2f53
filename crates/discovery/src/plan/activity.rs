//! Gossip about excess that is still in motion, from which a node estimates whether the plan has converged.

use serde::{Deserialize, Serialize};
use sinbrook_ledger::Amount;

/// The units of [`Activity::magnitude`] for a factor of 2.
const UNITS_PER_DOUBLING: u16 = 16;
/// The age at which the magnitude halves on each hop. Older excess propagates farther.
const HALVING_AGE: u16 = 16;

/// The largest excess that has recently moved near a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Activity {
    /// The logarithm of the amount, less a decay for each hop.
    magnitude: u16,
    /// The number of rounds for which the excess has moved.
    pub age: u16,
    /// The excess stems from an invoice, not from the debts that the network started with.
    pub is_live: bool,
}

impl Activity {
    /// Returns the activity of pushing `amount` of this excess.
    pub fn with_amount(self, amount: Amount) -> Self {
        Self { magnitude: get_magnitude(amount.0.into()), ..self }
    }

    pub fn increment_age(self) -> Self {
        Self { age: self.age.saturating_add(1), ..self }
    }

    /// Returns the activity as the next node sees it. It falls on every hop, so a false value dies out.
    pub fn decay(self) -> Self {
        let magnitude = self.magnitude.min(get_magnitude(i128::MAX));
        let decay = (UNITS_PER_DOUBLING * HALVING_AGE / self.age.max(1)).max(1);
        Self { magnitude: magnitude.saturating_sub(decay), ..self }
    }

    /// Returns whether this excess is more than four times as large as `other`.
    pub fn is_much_larger(self, other: Self) -> bool {
        self.magnitude.saturating_sub(other.magnitude) > 2 * UNITS_PER_DOUBLING
    }

    /// Returns whether the amount, after its decay, is above `threshold`.
    pub fn exceeds(self, threshold: i128) -> bool {
        self.magnitude > get_magnitude(threshold)
    }
}

/// Returns a piecewise linear logarithm of `amount` + 1, which is the same on every platform.
fn get_magnitude(amount: i128) -> u16 {
    let scaled = (amount.clamp(0, Amount::MAX.0.into()) as u64 + 1) * u64::from(UNITS_PER_DOUBLING);
    let exponent = scaled.ilog2() - UNITS_PER_DOUBLING.ilog2();
    exponent as u16 * UNITS_PER_DOUBLING + (scaled >> exponent) as u16 - UNITS_PER_DOUBLING
}
