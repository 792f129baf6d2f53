//! When a node starts a walk. Too many walks block each other, so a node waits while those of other nodes pass it.

use rand::RngExt;
use sinbrook_ledger::Time;

use crate::Context;
use crate::config::*;

/// The timer of a node's next walk.
#[derive(Debug, Default)]
pub struct StartTimer {
    start_at: Option<Time>,
    /// The walks that this node has started since a lift passed it or its plan grew.
    attempt_count: u32,
}

impl StartTimer {
    pub fn reset_backoff(&mut self) {
        if std::mem::take(&mut self.attempt_count) > 1 {
            self.cancel();
        }
    }

    pub fn cancel(&mut self) {
        self.start_at = None;
    }

    /// Takes a walk that passes at `depth`. A deep one needs long to close its loop.
    pub fn postpone(&mut self, context: &mut Context, depth: u16) {
        let hop_time = context.congestion.get_hop_time();
        // A small network with long links would otherwise have one walk at a time.
        let max_delay = MAX_WALK_INTERVAL * context.planner.get_step() as u32 / MAX_STEP as u32;
        let delay = (hop_time * WALK_POSTPONEMENT_HOPS).min(max_delay) + hop_time * 2 * u32::from(depth);
        self.start_at = Some(context.now + delay.min(MAX_WALK_INTERVAL).mul_f64(context.random.random_range(1.0..2.0)));
    }

    /// Returns whether a walk starts now, and schedules the next one. The interval is shorter in a small network, and
    /// longer for a high `link_count` of planned receivables, because walks live long in a dense plan.
    pub fn poll_start(&mut self, context: &mut Context, link_count: usize) -> bool {
        let is_due = self.poll_timeout().is_some_and(|time| time <= context.now);
        if is_due || self.start_at.is_none() {
            self.attempt_count += u32::from(is_due);
            let hop_count = WALK_INTERVAL_HOPS << self.attempt_count.min(MAX_BACKOFF_EXPONENT);
            let hop_count = hop_count * link_count.min(MAX_HINTED_LINK_COUNT) as u32;
            let hop_count = hop_count * context.planner.get_step() as u32 / MAX_STEP as u32;
            let interval = context.congestion.get_idle_time(hop_count).min(MAX_WALK_INTERVAL);
            self.start_at = Some(context.now + interval.mul_f64(context.random.random()));
        }
        is_due
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.start_at
    }
}
