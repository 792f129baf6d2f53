//! The detection of a peer that returns all excess at false levels, which would make the whole network rise without end.
//!
//! An honest peer returns a push only after a rise or from above this node, which can then catch up with it. A peer that stays
//! a little above this node is detected only by how long that lasts. If it was honest, later lifts repair the exclusion.

use std::time::Duration;

use sinbrook_ledger::{Amount, Time};

use crate::config::*;

/// The levels of the two ends at the arrival of a message.
#[derive(Clone, Copy, Debug, Default)]
pub struct LevelSample {
    pub level: i64,
    /// The level in the message, and whether that is above any which the node accepts.
    pub peer_level: i64,
    pub is_clamped: bool,
    /// The plan of the link after the message.
    pub outflow: Amount,
}

/// The pushes that a peer has returned since the link's last lift.
#[derive(Clone, Copy, Debug, Default)]
pub struct Returns {
    /// The peer's last level, which can fall after its restart, and its returns from there while that was far too low for a push.
    peer_level: i64,
    low_return_count: u16,
    /// The first of the returns from out of reach, during which the gap between the two ends has not changed.
    first_distant_return: Option<LevelSample>,
    /// The number of those returns, and by how much this end has risen between the first and the last.
    distant_return_count: u16,
    common_rise: i64,
    /// A *series* of returns restores the same plan each time. These are that plan, the times of the first and the last
    /// return, their number, and this end's levels at those times.
    outflow: Amount,
    started_at: Time,
    returned_at: Time,
    return_count: u16,
    levels: (i64, i64),
}

impl Returns {
    /// Takes the `sample` of a message. If that returns a push, `sent_level` is the level that the peer was last told.
    /// No loop explains a gap of over `max_gap`.
    pub fn handle_message(&mut self, now: Time, sample: LevelSample, sent_level: Option<i64>, max_gap: i64) {
        let LevelSample { level, peer_level, is_clamped, outflow } = sample;
        // The node adopts the level of a distant peer in the end, which can be that of an honest group.
        if sent_level.is_some() && peer_level - level <= max_gap {
            // Crossing messages change the plan only for a moment.
            let has_plan_changed = outflow != self.outflow && level - self.levels.1 > MAX_CROSSING_RISE;
            if has_plan_changed || now - self.returned_at > RETURN_MEMORY {
                (self.outflow, self.started_at, self.return_count, self.levels.0) = (outflow, now, 0, level);
            }
            if outflow == self.outflow {
                (self.returned_at, self.return_count, self.levels.1) =
                    (now, self.return_count.saturating_add(1), level);
            }
        }
        if peer_level != self.peer_level {
            (self.peer_level, self.low_return_count) = (peer_level, 0);
        } else if sent_level.is_some_and(|sent_level| peer_level < sent_level - 2 * EDGE_GAIN) {
            self.low_return_count = self.low_return_count.saturating_add(1);
        }
        // Two honest groups can be far apart and rise at the same time, but not by the same amounts.
        let gap = peer_level - level;
        self.first_distant_return.take_if(|first| {
            let gap_change = gap.abs_diff(first.peer_level - first.level);
            gap <= max_gap || (gap_change > MAX_GAP_CHANGE && !(is_clamped && first.is_clamped))
        });
        if gap > max_gap && sent_level.is_some() {
            let earlier_count = self.first_distant_return.map_or(0, |_| self.distant_return_count);
            self.distant_return_count = earlier_count.saturating_add(1);
            self.common_rise = level - self.first_distant_return.get_or_insert(sample).level;
        }
    }

    /// Returns whether no honest peer would have made these returns to a node with `step`. Slow links anywhere on a loop widen
    /// the gaps of its edges, so a moderate rise counts only once it has lasted for `max_planning_time`.
    pub fn has_reached_limit(&self, step: i64, max_planning_time: Duration) -> bool {
        let is_late = self.returned_at - self.started_at > max_planning_time;
        let max_rise = step * if is_late { MAX_RETURN_RISE } else { MAX_SLOW_RETURN_RISE };
        self.low_return_count >= MAX_LOW_RETURN_COUNT
            || (self.distant_return_count >= MAX_DISTANT_RETURN_COUNT && self.common_rise > MAX_COMMON_RISE)
            || (self.return_count >= MAX_RETURN_COUNT && self.levels.1 - self.levels.0 >= max_rise)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_GAP: i64 = 2047;

    /// Returns whether a peer is excluded after a return at each of `samples`, which are the node's and the peer's level.
    fn is_excluded_after(samples: impl IntoIterator<Item = (i64, i64)>) -> bool {
        let mut returns = Returns::default();
        samples.into_iter().zip(0..).any(|((level, peer_level), index)| {
            let sample = LevelSample { level, peer_level, ..LevelSample::default() };
            returns.handle_message(
                Time::default() + MAX_WAIT + RETURN_MEMORY * index / 4,
                sample,
                Some(level),
                MAX_GAP,
            );
            returns.has_reached_limit(MAX_STEP, MAX_PLANNING_DELAY)
        })
    }

    #[test]
    fn only_a_distant_peer_whose_level_follows_that_of_the_node_is_excluded() {
        let list_samples = |gap: i64, peer_rise: i64| (0..100).map(move |index| (100 * index, gap + peer_rise * index));
        assert!(is_excluded_after(list_samples(50_000, 100)));
        for (gap, peer_rise) in [(50_000, 0), (50_000, 80), (50_000, 130), (MAX_GAP, 100)] {
            assert!(!is_excluded_after(list_samples(gap, peer_rise)), "gap {gap}, peer_rise {peer_rise}");
        }
    }

    #[test]
    fn peer_just_above_the_node_is_excluded_after_many_returns_and_a_long_rise() {
        let list_samples = |count: i64, rise: i64| (0..count).map(move |index| (rise * index, rise * index + 25));
        assert!(is_excluded_after(list_samples(40, 400)));
        assert!(!is_excluded_after(list_samples(31, 3000)) && !is_excluded_after(list_samples(900, 10)));
    }

    #[test]
    fn peer_that_returns_from_below_is_excluded_unless_it_rises() {
        assert!(!is_excluded_after((0..100).map(|index| (50 + 2 * index, 2 * index))));
        assert!(is_excluded_after((0..100).map(|index| (50 + 2 * index, 0))));
    }
}
