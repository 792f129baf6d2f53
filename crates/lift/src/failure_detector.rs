//! Tells a failed downstream neighbour from a failure of this node, by pinging both neighbours in rounds.
//!
//! A node that is paused or cut off hears neither neighbour, so only rounds in which upstream answers count.

use std::time::Duration;

use sinbrook_ledger::Time;

use crate::Direction;

const PING_INTERVAL: Duration = Duration::from_millis(250);
const SILENT_ROUND_COUNT: u32 = 8;
/// How long a downstream neighbour is silent before it counts as failed.
pub(crate) const DETECTION_TIME: Duration = PING_INTERVAL.saturating_mul(SILENT_ROUND_COUNT);

/// The ping rounds of one cancelled lift.
#[derive(Debug, Default)]
pub(crate) struct FailureDetector {
    /// When the current round ends.
    pub round_end: Time,
    /// The number of pongs from each neighbour when it started, indexed by [`Direction`].
    pong_counts: Option<[u32; 2]>,
    silent_round_count: u32,
}

impl FailureDetector {
    /// Takes the current `pong_counts`. Returns whether a round starts, for which both neighbours must be pinged.
    pub fn advance_round(&mut self, now: Time, pong_counts: [u32; 2]) -> bool {
        if now < self.round_end {
            return false;
        }
        if let Some(earlier_counts) = self.pong_counts.replace(pong_counts) {
            let has_answered =
                |direction: Direction| pong_counts[direction as usize] != earlier_counts[direction as usize];
            if has_answered(Direction::Downstream) {
                self.silent_round_count = 0;
            } else if has_answered(Direction::Upstream) {
                self.silent_round_count += 1;
            }
        }
        self.round_end = now + PING_INTERVAL;
        true
    }

    pub fn has_downstream_failed(&self) -> bool {
        self.silent_round_count >= SILENT_ROUND_COUNT
    }
}
