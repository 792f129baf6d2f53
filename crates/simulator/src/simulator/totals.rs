//! Sums over hosts.

use std::ops::Add;

use sinbrook_protocol::Amount;

/// Sums over hosts, which every turn updates so that a sample visits no host.
#[derive(Clone, Copy, Default)]
pub(super) struct Totals {
    /// The sum of |balance| at the followers, which write each entry last.
    pub debt: Amount,
    pub message_count: u64,
}

impl Add for Totals {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { debt: self.debt + other.debt, message_count: self.message_count + other.message_count }
    }
}
