//! The timers of `SetOff` entries. A trustline on which none is ahead has no timer.

use std::time::Duration;

use super::Node;
use crate::{LinkId, Time};

/// The most timers that one advance serves. At the cut-off all are due, and a hub's invoices must pass between them.
const MAX_EXPIRED_TIMERS: usize = 64;
/// The nodes of a host all wake then too. Each waits for its own share of this time for each thread that waits for a core.
const SPREAD_PER_THREAD: Duration = Duration::from_millis(200);
const MAX_SPREAD: Duration = Duration::from_secs(30);
/// A shorter run queue is that of ordinary clearing.
const MIN_SPREAD_QUEUE_LENGTH: f64 = 8.0;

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

    /// Serves the first timers that are due, after a delay if the host is busy.
    pub(super) fn advance_set_offs(&mut self, now: Time) {
        let is_due = |node: &Self| node.set_off_timers.first().is_some_and(|(time, _)| *time <= now);
        if is_due(self) {
            let spread = SPREAD_PER_THREAD.mul_f64((self.run_queue_length - MIN_SPREAD_QUEUE_LENGTH).max(0.0));
            let delay = spread.min(MAX_SPREAD).mul_f64(self.timer_phase as f64 / f64::from(u32::MAX));
            if *self.set_offs_resume_at.get_or_insert(now + delay) <= now {
                self.expire_set_off_timers(now, MAX_EXPIRED_TIMERS);
            }
        }
        if !is_due(self) {
            self.set_offs_resume_at = None;
        }
    }

    pub(super) fn get_set_off_timeout(&self) -> Option<Time> {
        self.set_off_timers
            .first()
            .map(|&(time, _)| self.set_offs_resume_at.map_or(time, |resume_at| resume_at.max(time)))
    }

    pub(super) fn expire_set_off_timers(&mut self, now: Time, max_count: usize) {
        for _ in 0..max_count {
            let Some(&(_, link)) = self.set_off_timers.first().filter(|(time, _)| *time <= now) else { return };
            self.set_off_timers.pop_first();
            self.activate_link(link);
        }
    }

    /// Returns whether no timer is for the maturity of an invoice, a retry or the end of a pause.
    pub(super) fn has_only_daily_set_offs(&self) -> bool {
        self.set_off_timers.iter().all(|(_, link)| self.links[link.get_index()].replica.has_only_daily_set_offs())
    }
}
