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
    /// The returns at any levels, and the last of them that have all restored the same plan, which is `outflow`.
    all: Series,
    same_plan: Series,
    outflow: Amount,
}

/// Returns without a long pause between them.
#[derive(Clone, Copy, Debug, Default)]
struct Series {
    count: u16,
    /// The time and this end's level at the first and at the last return.
    first: (Time, i64),
    last: (Time, i64),
}

impl Series {
    fn add_return(&mut self, now: Time, level: i64) {
        if now - self.last.0 > RETURN_MEMORY {
            (self.count, self.first) = (0, (now, level));
        }
        (self.count, self.last) = (self.count.saturating_add(1), (now, level));
    }

    fn has_reached_limit(&self, max_rise: i64) -> bool {
        self.count >= MAX_RETURN_COUNT && self.last.1 - self.first.1 >= max_rise
    }
}

impl Returns {
    /// Takes the `sample` of a message. If that returns a push, `sent_level` is the level that the peer was last told.
    /// No loop explains a gap of over `max_gap`.
    pub fn handle_message(&mut self, now: Time, sample: LevelSample, sent_level: Option<i64>, max_gap: i64) {
        let LevelSample { level, peer_level, is_clamped, outflow } = sample;
        // The node adopts the level of a distant peer in the end, which can be that of an honest group.
        if sent_level.is_some() && peer_level - level <= max_gap {
            self.all.add_return(now, level);
            // Crossing messages change the plan only for a moment.
            if outflow != self.outflow && level - self.same_plan.last.1 > MAX_CROSSING_RISE {
                (self.outflow, self.same_plan) = (outflow, Series::default());
            }
            if outflow == self.outflow {
                self.same_plan.add_return(now, level);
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
    /// the gaps of its edges, so a moderate rise counts only once it has lasted for `max_planning_time`. Where the
    /// graph `is_dense` at the node, the plan has other paths, and a lower rise with any plans suffices.
    pub fn has_reached_limit(&self, step: i64, max_planning_time: Duration, is_dense: bool) -> bool {
        let is_late = self.same_plan.last.0 - self.same_plan.first.0 > max_planning_time;
        self.low_return_count >= MAX_LOW_RETURN_COUNT
            || (self.distant_return_count >= MAX_DISTANT_RETURN_COUNT && self.common_rise > MAX_COMMON_RISE)
            || self.same_plan.has_reached_limit(step * if is_late { MAX_RETURN_RISE } else { MAX_SLOW_RETURN_RISE })
            || (self.all.has_reached_limit(step * MAX_DENSE_RETURN_RISE) && is_dense)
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
            returns.has_reached_limit(MAX_STEP, MAX_PLANNING_DELAY, false)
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
