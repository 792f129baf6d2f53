//! The timers of the entries that a sequencer appends by itself, such as when invoices mature.

use std::time::Duration;

use super::Node;
use crate::ledger::Clocks;
use crate::{LinkId, Time};

/// Booking times follow the wall clock, which may step, so a distant one is checked again after this long.
const MAX_TIMER_DELAY: Duration = Duration::from_mins(10);
/// A deferred entry is checked again after this long if the sequencer is about to send documents, because its refusal
/// of an own hold causes no frame.
const UNSENT_HOLD_DELAY: Duration = Duration::from_millis(20);

impl Node {
    /// Appends the entry that is due on `link`, or arms its timer for the next one. A follower reports the holds that
    /// such an entry must wait for.
    pub(super) fn schedule_due_entry(&mut self, now: Time, link: LinkId) {
        let state = &mut self.links[link.get_index()];
        if let Some(time) = state.maturity_timer.take() {
            self.maturity_timers.remove(&(time, link));
        }
        state.replica.report_waiting_holds(&mut self.effects);
        let clocks = state.get_clocks(now, self.wall_clock_offset);
        let pause_end =
            state.replica.update_set_off_pause(clocks, &mut self.effects).map(|pause| clocks.booking_time + pause);
        let Some(due_time) = pause_end.or(state.replica.get_due_time()) else { return };
        let delay = if due_time > clocks.booking_time {
            (due_time - clocks.booking_time).min(MAX_TIMER_DELAY)
        } else if !state.replica.is_due_entry_deferred() {
            let has_lease = state.connection.as_ref().is_some_and(|connection| connection.peer_activity.has_lease(now));
            let clocks = Clocks { is_hold_report_stale: clocks.is_hold_report_stale && !has_lease, ..clocks };
            if clocks.is_hold_report_stale && state.replica.depends_on_hold_report() {
                return self.request_hold_report(link);
            }
            // Its acknowledgement activates the link again.
            return state.replica.append_due_entry(clocks, &mut self.effects);
        } else if state.replica.can_send_documents() {
            UNSENT_HOLD_DELAY
        } else {
            // A frame or a withdrawal ends the wait, and activates the link.
            return;
        };
        let time = *state.maturity_timer.insert(now + delay);
        self.maturity_timers.insert((time, link));
    }

    pub(super) fn expire_maturity_timers(&mut self, now: Time) {
        while let Some(&(_, link)) = self.maturity_timers.first().filter(|(time, _)| *time <= now) {
            self.maturity_timers.pop_first();
            self.activate_link(link);
        }
    }
}
