//! Decides which end of a long-disconnected edge was cut off, so that the split falls on that end.
//!
//! Both ends see the same dead link. The one that had a *quorum*, which is a connection on at least half of its
//! trustlines, counts as reachable.

use std::time::Duration;

use sinbrook_ledger::{Outcome, Time};

use crate::age::MAX_COUNTED_ABSENCE;
use crate::lift::Lift;
use crate::{Direction, RECOVERY_PERIOD};

/// A commit needs no checkpoint for this long, which is short enough not to be taken for an uncounted absence.
const COMMIT_CHECKPOINT_DELAY: Duration = Duration::from_hours(2 * 24);

impl Lift {
    /// Records the node's connectivity after the age has advanced from `previous_age`.
    pub fn update_reachability(
        &mut self,
        previous_age: Duration,
        has_quorum: bool,
        caught_up_times: [Option<Time>; 2],
    ) {
        let (age, schedule, mut updated) = (self.record.age.elapsed, self.record.schedule, self.record.reachability);
        if has_quorum {
            updated.is_commit_confirmed |= self.can_confirm_commit() && age > updated.verdict_age + MAX_COUNTED_ABSENCE;
        } else if self.record.verdict.is_none() {
            for (direction, cutoff) in
                [(Direction::Upstream, schedule.get_forward_cutoff()), (Direction::Downstream, schedule.get_deadline())]
            {
                updated.was_cut_off[direction as usize] |=
                    previous_age < cutoff && cutoff <= age && caught_up_times[direction as usize].is_none();
            }
        }
        self.is_dirty |= std::mem::replace(&mut self.record.reachability, updated) != updated;
    }

    /// Returns the age before which no timer stores the age.
    pub fn get_min_checkpoint_age(&self) -> Duration {
        match self.can_confirm_commit() {
            true => self.record.reachability.verdict_age + COMMIT_CHECKPOINT_DELAY,
            false => Duration::ZERO,
        }
    }

    /// Returns whether the node has a commit that a higher age can still confirm.
    pub fn can_confirm_commit(&self) -> bool {
        matches!(self.record.verdict, Some(Outcome::Committed(_)))
            && !self.record.reachability.is_commit_confirmed
            && self.record.age.elapsed < RECOVERY_PERIOD
    }
}
