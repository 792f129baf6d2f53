//! The wait for small amounts. A hop of a lift costs the same for any amount, and later invoices merge with small ones.

use std::time::Duration;

use sinbrook_ledger::{Amount, Time};

use crate::config::{BINDING_THRESHOLD_DIVISOR, URGENT_RESTORE_COST, URGENT_STOP_DIVISOR};

/// What waits after the last batch.
#[derive(Debug, Default)]
pub struct Hold {
    /// Since when small amounts have waited without a pause in which they could clear.
    pub start: Time,
    pub end: Time,
    /// Until when nothing waits at this node, because the nodes near it are idle. Other nodes may still wait.
    pub local_idle_end: Time,
    /// Walks skip pending amounts below this, and until the hold ends old excess stops up to it.
    pub small_amount: Amount,
    /// From this time on, the walks' threshold halves in each `half_life`, so that large loops go first.
    pub descent_start: Time,
    pub half_life: Duration,
    /// Whether walks take a small amount that is a trustline's whole debt.
    pub is_full: bool,
    /// Whether limits bind and credit is not urgent, so that walks take such whole debts too, and have a lower threshold.
    pub do_limits_bind: bool,
    /// Whether credit is urgent, so that less excess stops and restores cost more.
    pub is_urgent: bool,
}

impl Hold {
    /// Returns the largest excess that stops at `now`.
    pub fn get_max_stopped_excess(&self, now: Time) -> Amount {
        let divisor = if self.is_urgent { URGENT_STOP_DIVISOR } else { 1 };
        if now < self.end { Amount(self.small_amount.0 / divisor) } else { Amount::ZERO }
    }

    /// Returns the levels by which a restore costs more at `now`.
    pub fn get_restore_cost(&self, now: Time) -> i64 {
        if now < self.end && !self.is_full && self.is_urgent { URGENT_RESTORE_COST } else { 0 }
    }

    /// Returns the least pending amount that a walk takes at `now`.
    pub fn get_min_amount(&self, now: Time) -> Amount {
        let divisor = if self.do_limits_bind { BINDING_THRESHOLD_DIVISOR } else { 1 };
        Amount((self.small_amount.0 / divisor) >> self.count_halvings(now))
    }

    /// Returns whether walks take a smaller amount that is a trustline's whole debt.
    pub fn takes_whole_debts(&self) -> bool {
        self.is_full || self.do_limits_bind
    }

    /// Returns the next time after `now` at which [`Hold::get_min_amount`] falls.
    pub fn get_halving_time(&self, now: Time) -> Time {
        self.descent_start + self.half_life * (self.count_halvings(now) + 1)
    }

    fn count_halvings(&self, now: Time) -> u32 {
        (now - self.descent_start).as_nanos().checked_div(self.half_life.as_nanos()).unwrap_or(0).min(63) as u32
    }
}
