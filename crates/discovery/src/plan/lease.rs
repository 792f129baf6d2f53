//! A lease that any node renews for all others, by flooding a numbered [`Heartbeat`].
//!
//! Consecutive heartbeats form a *run*. Each grants a longer lease than the last, so a short run ends soon after its
//! cause and a long one costs few messages. No clocks are compared.

use std::cmp::Ordering;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::Time;

const MIN_DURATION: Duration = Duration::from_millis(400);
const DURATION_PER_HEARTBEAT: Duration = Duration::from_millis(100);
const MAX_DURATION: Duration = Duration::from_secs(12);
/// A run ends when its lease has been expired for this long.
const MAX_RUN_GAP: Duration = Duration::from_secs(4);
/// The first heartbeats of a run stay near their origin, so that a single invoice does not wake a large network.
const HOPS_PER_HEARTBEAT: u64 = 4;
const MAX_HOP_COUNT: u64 = 64;
/// No neighbour's number counts for more than this, or than the successor of the node's own. A false number can
/// therefore not use up the range above it.
const MAX_ADOPTED_NUMBER: u64 = 1 << 32;

/// One renewal of a [`Lease`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The position in the run, from 1.
    number: u64,
    /// The last number at which a node was busy with a batch.
    busy_number: u64,
    /// The hops that the heartbeat has travelled.
    hop_count: u8,
}

/// One node's view of a lease.
#[derive(Debug, Default)]
pub struct Lease {
    heartbeat: Heartbeat,
    expires_at: Time,
}

impl Lease {
    /// Returns the number of the last heartbeat, or 0 if its run has ended.
    pub fn get_number(&self, now: Time) -> u64 {
        if now - self.expires_at < MAX_RUN_GAP { self.heartbeat.number } else { 0 }
    }

    pub fn get_expiry_time(&self) -> Time {
        self.expires_at
    }

    /// Returns when a third of the lease is left, which the next heartbeat needs to cross the network.
    pub fn get_renewal_time(&self) -> Time {
        self.expires_at - self.get_duration() / 3
    }

    /// Starts the next heartbeat if it is due, and returns whether it was.
    pub fn renew(&mut self, now: Time) -> bool {
        let is_due = now >= self.get_renewal_time();
        if is_due {
            let number = self.get_number(now);
            self.apply_heartbeat(
                now,
                Heartbeat { number: number + 1, busy_number: self.heartbeat.busy_number.min(number), hop_count: 0 },
            );
        }
        is_due
    }

    /// Takes a neighbour's `heartbeat`, and returns how its number compares with this node's.
    pub fn handle_heartbeat(&mut self, now: Time, heartbeat: Heartbeat) -> Ordering {
        let own_number = self.get_number(now);
        let number = heartbeat.number.min(MAX_ADOPTED_NUMBER.max(own_number + 1));
        let busy_number = heartbeat.busy_number.min(number).max(self.heartbeat.busy_number.min(own_number));
        if number > own_number {
            self.apply_heartbeat(
                now,
                Heartbeat { number, busy_number, hop_count: heartbeat.hop_count.saturating_add(1) },
            );
        }
        self.heartbeat.busy_number = busy_number;
        number.cmp(&own_number)
    }

    /// Returns the heartbeat to pass on, unless it has expired or travelled far enough.
    pub fn get_heartbeat(&self, now: Time, is_small_network: bool) -> Option<Heartbeat> {
        let max_hop_count = if is_small_network {
            MAX_HOP_COUNT
        } else {
            (self.heartbeat.number * HOPS_PER_HEARTBEAT).min(MAX_HOP_COUNT)
        };
        (now < self.expires_at && u64::from(self.heartbeat.hop_count) < max_hop_count).then_some(self.heartbeat)
    }

    /// Returns the number of heartbeats since any node was busy.
    pub fn get_idle_count(&self) -> u64 {
        self.heartbeat.number - self.heartbeat.busy_number
    }

    /// Tells the nodes that get this or a later heartbeat that this node is busy.
    pub fn mark_busy(&mut self) {
        self.heartbeat.busy_number = self.heartbeat.number;
    }

    fn apply_heartbeat(&mut self, now: Time, heartbeat: Heartbeat) {
        self.heartbeat = heartbeat;
        self.expires_at = now + self.get_duration();
    }

    fn get_duration(&self) -> Duration {
        let heartbeat_count = u32::try_from(self.heartbeat.number).unwrap_or(u32::MAX);
        (MIN_DURATION + DURATION_PER_HEARTBEAT * heartbeat_count).min(MAX_DURATION)
    }
}
