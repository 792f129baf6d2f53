//! Stops the age of an undecided lift while its loop has a gap.

use std::time::Duration;

use sinbrook_ledger::{LiftId, Time};

use super::{LiftOutput, Participant};
use crate::lift::Lift;
use crate::{Direction, Signal};

/// Gaps are signalled from this age on, so that an ordinary lift sends nothing more.
const SIGNAL_AGE: Duration = Duration::from_hours(24);
/// A gap sets the age back to this. All nodes of an arc therefore continue from the same age.
const MAX_AGE_WITH_GAP: Duration = Duration::from_hours(6 * 24);
/// A paused neighbour keeps its connection, so only a ping finds it.
const PING_INTERVAL: Duration = Duration::from_mins(59);

/// What a node knows about the gaps of one loop. The arrays are indexed by [`Direction`].
#[derive(Debug, Default)]
pub(crate) struct Gaps {
    pub received: [bool; 2],
    pub sent: [bool; 2],
    is_silent: [bool; 2],
    last_ping: Option<(Time, [u32; 2])>,
    has_gap: bool,
    had_gap: bool,
}

impl Lift {
    /// Undoes the part of an update from `previous_age` that a gap forbids.
    pub(super) fn limit_age(&mut self, previous_age: Duration) {
        let has_gap = std::mem::take(&mut self.gaps.had_gap) || self.gaps.has_gap;
        if has_gap && self.record.verdict.is_none() && previous_age < self.record.schedule.get_deadline() {
            self.record.age.elapsed = self.record.age.elapsed.min(MAX_AGE_WITH_GAP);
        }
    }
}

impl Participant {
    /// Finds the gaps on both sides, and tells each neighbour about the opposite side.
    pub(super) fn signal_gaps(&mut self, now: Time, lift_id: LiftId, lift: &mut Lift) {
        if lift.record.verdict.is_some() {
            return;
        }
        let is_old = lift.record.age.elapsed >= SIGNAL_AGE;
        let pong_counts = self.get_neighbours(lift).map(|found| found.map_or(0, |neighbour| neighbour.pong_count));
        if is_old && lift.gaps.last_ping.is_none_or(|(time, _)| now - time >= PING_INTERVAL) {
            if let Some((_, earlier_counts)) = lift.gaps.last_ping.replace((now, pong_counts)) {
                lift.gaps.is_silent = [0, 1].map(|index| earlier_counts[index] == pong_counts[index]);
            }
            self.outputs.extend(lift.record.edges.iter().flatten().map(|edge| LiftOutput::Ping(edge.link)));
        }
        let gaps = Direction::ALL.map(|direction| {
            let index = direction as usize;
            match (lift.record.get_edge(direction), self.get_neighbours(lift)[index]) {
                (Some(edge), Some(neighbour)) => {
                    edge.is_open()
                        && (neighbour.caught_up_at.is_none() || lift.gaps.is_silent[index] || lift.gaps.received[index])
                }
                _ => lift.is_recovered() && !self.has_caught_up(lift, direction),
            }
        });
        lift.gaps.had_gap |= std::mem::replace(&mut lift.gaps.has_gap, gaps.contains(&true));
        for direction in Direction::ALL {
            let index = direction as usize;
            let has_gap = gaps[1 - index] && (is_old || lift.is_recovered() || lift.gaps.received[1 - index]);
            if let Some(link) = self.get_synced_link(lift, direction)
                && std::mem::replace(&mut lift.gaps.sent[index], has_gap) != has_gap
            {
                self.outputs.push_back(LiftOutput::Signal(link, lift_id, Signal::Gap(has_gap)));
            }
        }
    }
}
