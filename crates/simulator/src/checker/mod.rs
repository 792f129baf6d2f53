//! Checks a network's history against the promises P1 to P4.
//!
//! The check has two stages, so that no host needs every log. [`summarize_log`] reduces one end of one trustline, with
//! what that firm's clients sent and got back, to a [`LogSummary`]. [`check_history`] then checks the summaries of all
//! ends together. The arithmetic is independent of the node's, so that a mistake there does not hide itself. After an
//! import, only the choice of the invoices that are paid comes from the ledger.

mod account;
mod history;
mod imports;
mod items;
mod lifts;
mod log;
#[cfg(test)]
mod property_tests;
mod queued_holds;
pub mod resolution;
mod shard;
#[cfg(test)]
mod tests;

use std::fmt;
use std::time::Duration;

pub use history::{FaultHistory, HistoryReport, SplitFirm, check_history, get_resolution_timeout};
pub use log::{Answer, ClientRecord, LiftEdge, LiftKey, LogEnd, LogSummary, Settlement, summarize_log};
pub use queued_holds::{QueuedHold, check_queued_holds};
use serde::{Deserialize, Serialize};
pub use shard::{LostFirms, Shard, ShardReport, split_summaries};
use sinbrook_protocol::Time;

/// No failures split a lift if all of them end within this time. The checker states it independently of the protocol.
pub const MAX_HARMLESS_OUTAGE: Duration = Duration::from_hours(7 * 24);

/// The seconds in which P5 requires 90% of the optimum to be cancelled.
pub const MAX_CLEARING_SECONDS: u32 = 600;
/// [`MAX_CLEARING_SECONDS`] as a duration.
pub(crate) const MAX_CLEARING_TIME: Duration = Duration::from_secs(MAX_CLEARING_SECONDS as u64);

/// Returns when a run times out whose last invoice or fault is scheduled for `schedule_end`.
///
/// P5 counts from `last_answer`, which is later. A `timeout` that is long enough for P5 must not leave it undecided.
pub fn get_run_deadline(schedule_end: Time, last_answer: Time, timeout: Duration) -> Time {
    let deadline = schedule_end + timeout;
    if timeout < MAX_CLEARING_TIME { deadline } else { deadline.max(last_answer + MAX_CLEARING_TIME) }
}

/// A property that a run must have. `docs/promises.md` defines each one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// Saved documents are in one log that both ends share.
    P1,
    /// No balance exceeds its limit.
    P2,
    /// Lifts are atomic.
    P3,
    /// Reservations resolve.
    P4,
    /// Cyclic debt is cancelled.
    P5,
}

impl Promise {
    /// Returns what it says, in one sentence.
    pub fn get_statement(self) -> &'static str {
        match self {
            Self::P1 => "A saved invoice is durable at both firms, which have the same log.",
            Self::P2 => "No balance exceeds its limit, even counting unfinished lifts.",
            Self::P3 => "A lift changes every debt on its loop or none, so no firm gains or loses.",
            Self::P4 => "Every reservation ends once the network has healed.",
            Self::P5 => "90% of the clearable debt is cancelled within 10 minutes of the last invoice.",
        }
    }
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// What was found, and where.
    pub message: String,
}

impl Violation {
    /// Creates a violation of `promise`.
    pub fn new(promise: Promise, message: impl Into<String>) -> Self {
        Self { promise, message: message.into() }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.promise, self.message)
    }
}
