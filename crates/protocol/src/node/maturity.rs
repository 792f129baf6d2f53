//! The timers of the entries that a sequencer appends by itself, such as when invoices mature.

use std::time::Duration;

use super::Node;
use crate::{LinkId, Time};

/// Booking times follow the wall clock, which may step, so a distant one is checked again after this long.
const MAX_TIMER_DELAY: Duration = Duration::from_mins(10);

impl Node {
    /// Appends the entry that is due on `link`, or arms its timer for the next one.
    pub(super) fn schedule_due_entry(&mut self, now: Time, link: LinkId) {
        let state = &mut self.links[link.get_index()];
        if let Some(time) = state.maturity_timer.take() {
            self.maturity_timers.remove(&(time, link));
        }
        let Some(due_time) = state.replica.get_due_time() else { return };
        let clocks = state.get_clocks(now, self.wall_clock_offset);
        if due_time <= clocks.booking_time {
            // Its acknowledgement activates the link again.
            return state.replica.append_due_entry(clocks, &mut self.effects);
        }
        let time = *state.maturity_timer.insert(now + (due_time - clocks.booking_time).min(MAX_TIMER_DELAY));
        self.maturity_timers.insert((time, link));
    }

    pub(super) fn expire_maturity_timers(&mut self, now: Time) {
        while let Some(&(_, link)) = self.maturity_timers.first().filter(|(time, _)| *time <= now) {
            self.maturity_timers.pop_first();
            self.activate_link(link);
        }
    }
}
