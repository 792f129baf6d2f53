//! The one congestion controller. Clearing is background work, so it waits in the node while queues are long.
//!
//! Walks and excess move only as fast as the nodes pass them on, so a local delay slows everything that passes a
//! busy host, and no node has to trust a report of load.

use std::collections::BTreeMap;
use std::time::Duration;

use sinbrook_ledger::LinkId;

use crate::config::*;

/// Turns measured delays into the pace of loop detection.
#[derive(Debug, Default)]
pub struct CongestionController {
    /// By link, from its last epoch.
    round_trips: BTreeMap<LinkId, Duration>,
    round_trip_sum: Duration,
    /// The link and the queueing delay of the last frame, and the last delay on another link.
    last_link: Option<LinkId>,
    last_delay: Duration,
    other_delay: Duration,
    write_delay: Duration,
    mean_delay: Duration,
}

impl CongestionController {
    pub fn handle_round_trip(&mut self, link: LinkId, round_trip: Duration) {
        let round_trip = round_trip.min(MAX_PACING_DELAY);
        self.round_trip_sum += round_trip;
        self.round_trip_sum -= self.round_trips.insert(link, round_trip).unwrap_or_default();
    }

    pub fn handle_queueing_delay(&mut self, link: LinkId, delay: Duration) {
        if self.last_link.replace(link) != Some(link) {
            self.other_delay = self.last_delay;
        }
        self.last_delay = delay;
        // A node that no longer writes gets no samples of its disk.
        self.write_delay -= self.write_delay / 16;
        self.mean_delay = (7 * self.mean_delay + self.get_pacing_delay()) / 8;
    }

    pub fn handle_write_delay(&mut self, delay: Duration) {
        self.write_delay = delay.min(MAX_PACING_DELAY);
    }

    /// Returns the mean time for which new work waits before the node does it.
    pub fn get_pacing_delay(&self) -> Duration {
        // A delay counts only if two links show it, and a long link has jitter that no pacing would remove.
        let frame_delay = self.last_delay.min(self.other_delay).saturating_sub(self.get_link_delay() / 2);
        let delay = frame_delay.max(self.write_delay / WRITE_DELAY_DIVISOR).saturating_sub(TARGET_QUEUEING_DELAY);
        delay.saturating_mul(PACING_GAIN).min(MAX_PACING_DELAY)
    }

    /// Returns the time of one hop without load.
    pub fn get_link_delay(&self) -> Duration {
        MIN_LINK_DELAY + self.round_trip_sum / (2 * self.round_trips.len().max(1) as u32)
    }

    /// Returns the time of `hop_count` hops in which the node receives nothing. It then gets no samples, and assumes that
    /// the queues drain within a few hops.
    pub fn get_idle_time(&self, hop_count: u32) -> Duration {
        self.get_link_delay() * hop_count
            + self.mean_delay * DRAIN_HOPS
            + self.mean_delay.min(MAX_IDLE_DELAY) * hop_count
    }

    /// Returns the time of one hop under the recent load.
    pub fn get_hop_time(&self) -> Duration {
        self.get_link_delay() + self.mean_delay / 2
    }
}
