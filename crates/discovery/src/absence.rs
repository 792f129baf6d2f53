//! The wait of a node's lifts for links that are down and have debt. A plan without them uses up edges of their loops.
//!
//! A loop needs all of its nodes at once. So the wait is limited by the age of the plan, which is about the same around
//! the loop, and not by the age of the outage. The waits of different nodes then overlap and never add up.

use std::collections::BTreeMap;
use std::time::Duration;

use sinbrook_ledger::{LinkId, Time};

use crate::config::*;
use crate::plan::Planner;

/// The absent links of one node, and the end of its wait for them.
#[derive(Debug, Default)]
pub struct AbsenceWait {
    /// The links that are down and have debt to clear, with the time of their failure if that was in this run.
    awaited_links: BTreeMap<LinkId, Time>,
    first_link_at: Option<Time>,
    /// When the node got its current plan.
    plan_start: Option<Time>,
    /// The end of the wait after the last failure, and after the last link that came up after a long absence.
    failure_end: Time,
    start_end: Time,
    /// When the last failed link returned, and whether no batch has started since.
    returned_at: Time,
    awaits_batch: bool,
    /// The start of the last batch, and for how long its debt can have waited since the last invoice.
    batch_at: Time,
    deferral: Duration,
    /// The resulting end of the wait.
    pub end: Time,
}

impl AbsenceWait {
    pub fn set_link_awaited(&mut self, link: LinkId, is_awaited: bool) {
        match is_awaited {
            true => _ = self.awaited_links.entry(link).or_default(),
            false => _ = self.awaited_links.remove(&link),
        }
    }

    pub fn is_link_awaited(&self, link: LinkId) -> bool {
        self.awaited_links.contains_key(&link)
    }

    /// A link that returns after a long absence shows that firms are starting, unless this node itself just has.
    pub fn handle_link_up(&mut self, now: Time, link: LinkId) {
        let uptime = now - *self.first_link_at.get_or_insert(now);
        let Some(failed_at) = self.awaited_links.remove(&link) else { return };
        if failed_at != Time::default() {
            (self.returned_at, self.awaits_batch) = (now, true);
        }
        if now - failed_at >= ABSENCE_WAIT {
            self.start_end = now + if uptime < RESTART_WAIT { RESTART_WAIT } else { ABSENCE_WAIT };
        }
    }

    pub fn handle_outage(&mut self, now: Time, link: LinkId) {
        if let Some(failed_at) = self.awaited_links.get_mut(&link) {
            (*failed_at, self.failure_end) = (now, now + ABSENCE_WAIT);
        }
    }

    /// Takes the start of a batch at `now`, which makes a new plan of debt that has waited for up to `deferral`.
    pub fn handle_batch(&mut self, now: Time, deferral: Duration) {
        (self.batch_at, self.deferral) = (now, deferral);
        (self.plan_start, self.awaits_batch) = (None, false);
    }

    /// Derives the end of the wait. In steady trade there is no `burst_batch_time` and no wait, because some links are always
    /// absent, and their debt joins a later batch.
    pub fn update_end(&mut self, now: Time, planner: &Planner, burst_batch_time: Option<Time>) {
        // What is left of a plan after twice the longest wait has no loop.
        let plan_start = self.plan_start.filter(|&time| now - time < 2 * MAX_WAIT).unwrap_or(now);
        self.plan_start = (planner.get_planned_sum() > 0).then_some(plan_start);
        self.end = Time::default();
        let Some(batch_time) = burst_batch_time else { return };
        if planner.lacks_many_links(self.awaited_links.len()) {
            let deferral = if plan_start - self.batch_at < ABSENCE_WAIT { self.deferral } else { Duration::ZERO };
            let max_end = plan_start + (MAX_WAIT - deferral).max(ABSENCE_WAIT);
            self.end = self.failure_end.min(plan_start + ABSENCE_WAIT).max(self.start_end.min(max_end));
        }
        // A restarted peer moves no excess at first, and the documents that were queued for it enter the plan with the next
        // batch. Only in a large network are its loops a negligible share.
        if planner.get_step() < MAX_STEP {
            let restart_end = self.returned_at + RESTART_WAIT + MIN_FLOOD_TIME;
            let return_end = if self.awaits_batch { restart_end.max(batch_time) } else { restart_end };
            self.end = self.end.max(return_end.min(plan_start + ABSENCE_WAIT));
        }
    }
}
