//! The timers of `SetOff` entries. A trustline on which none is ahead has no timer.

use super::Node;
use crate::{LinkId, Time};

impl Node {
    /// Reports what `link` has queued, and proposes the `SetOff` that is due on it, or arms its timer for the next one.
    pub(super) fn schedule_set_off(&mut self, now: Time, link: LinkId) {
        let state = &mut self.links[link.get_index()];
        if let Some(time) = state.set_off_timer.take() {
            self.set_off_timers.remove(&(time, link));
        }
        let clocks = state.get_clocks(now, self.wall_clock_offset);
        let pause = state.replica.update_set_off_pause(clocks, &mut self.effects);
        let cut_off_delay = state.replica.update_restores(clocks, &mut self.effects);
        state.replica.report_precedence(&mut self.effects);
        let set_off_delay = state.replica.propose_set_off(clocks, &mut self.effects);
        if let Some(delay) = [pause, cut_off_delay, set_off_delay].into_iter().flatten().min() {
            let time = *state.set_off_timer.insert(now + delay);
            self.set_off_timers.insert((time, link));
        }
    }

    pub(super) fn expire_set_off_timers(&mut self, now: Time) {
        while let Some(&(_, link)) = self.set_off_timers.first().filter(|(time, _)| *time <= now) {
            self.set_off_timers.pop_first();
            self.activate_link(link);
        }
    }

    /// Returns whether no timer is for the maturity of an invoice, a retry or the end of a pause.
    pub(super) fn has_only_daily_set_offs(&self) -> bool {
        self.set_off_timers.iter().all(|(_, link)| self.links[link.get_index()].replica.has_only_daily_set_offs())
    }
}
