//! Dead ends: a node that no walk can leave closes its payables, so plan without a cycle falls silent.
//!
//! An honest dead end lasts only while excess moves or small amounts wait. One that outlasts both lies on a path that
//! a firm has planned but does not lift. That firm can be at either end, so both ends of each link on the path may exclude it.
//! Later lifts repair the exclusion of an honest link.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use sinbrook_ledger::{LinkId, Time};

use super::Search;
use crate::config::*;
use crate::{Context, DiscoveryMessage, RouteId};

/// The links with a plan that have carried a backtrack since their last commit, with the time of that backtrack and of their next check.
#[derive(Debug, Default)]
pub(super) struct DeadEnds {
    deadlines: BTreeMap<LinkId, (Time, Time)>,
    timers: BTreeSet<(Time, LinkId)>,
}

impl DeadEnds {
    /// Sets a deadline for `link` unless it has one. It is random, so that the links of one path do not all leave the plan.
    fn add_link(&mut self, context: &mut Context, link: LinkId, since: Time) {
        // A backlog that has never made the node rise has no alternative, and may be a loop that is too long for a lift.
        let is_bare_backlog = context.planner.get_level() == 0 && context.hold.end == Time::default();
        if context.planner.get_outflow(link).0 == 0 || is_bare_backlog {
            return;
        }
        self.deadlines.entry(link).or_insert_with(|| {
            let timeout = DEAD_END_TIMEOUT.mul_f64(context.random.random_range(1.0..1.5));
            let deadline = context.now.max(get_honest_end(context, since)) + timeout;
            self.timers.insert((deadline, link));
            (since, deadline)
        });
    }

    pub fn remove_link(&mut self, link: LinkId) {
        if let Some((_, deadline)) = self.deadlines.remove(&link) {
            self.timers.remove(&(deadline, link));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timers.first().map(|&(deadline, _)| deadline)
    }
}

/// Returns the time until which a dead end that has existed `since` this time can be honest.
fn get_honest_end(context: &Context, since: Time) -> Time {
    let own_end = context.hold.partial_end.max(context.planner.get_negligible_end()).max(context.planner.risen_at);
    own_end.max(context.planning_at.min(since.max(own_end) + MAX_DEAD_END_TIME))
}

impl Search {
    /// Excludes each link that is still a dead end at its deadline.
    pub(super) fn expire_dead_ends(&mut self, context: &mut Context) {
        while let Some(&(_, link)) = self.dead_ends.timers.first().filter(|(deadline, _)| *deadline <= context.now) {
            let (since, _) = self.dead_ends.deadlines[&link];
            self.dead_ends.remove_link(link);
            let state = self.links.get_state(link);
            if !state.is_dead_end() {
                continue;
            }
            // A loop whose lifts fail has dead ends until its next attempt.
            let is_retried = state.attempted_at.is_some_and(|time| context.now < time + MAX_WAIT);
            if is_retried || context.now < get_honest_end(context, since) + DEAD_END_TIMEOUT {
                self.dead_ends.add_link(context, link, since);
            } else {
                self.exclude_link(context, link);
                self.reset_outlying_level(context);
            }
        }
    }

    /// Closes `link` until the next report, and returns a walk to `visit_id` if the creditor has that visit.
    pub(super) fn send_backtrack(&mut self, context: &mut Context, link: LinkId, visit_id: RouteId) {
        self.links.update_state(&context.planner, link, |state| state.is_payable_closed = true);
        self.dead_ends.add_link(context, link, context.now);
        context.send_message(link, DiscoveryMessage::Backtrack(visit_id));
    }

    pub fn handle_backtrack(&mut self, context: &mut Context, link: LinkId, visit_id: RouteId) {
        // Each node closes a receivable only before it closes a payable, so the links of a loop cannot close each other.
        if self.links.find_closed_payable().is_none() {
            self.links.update_state(&context.planner, link, |state| state.is_receivable_closed = true);
            // A false dead end that spread as fast as its reopening would go around a long loop forever.
            if self.links.is_dead_end() {
                self.pause_end =
                    self.pause_end.max(context.now + context.congestion.get_hop_time() * BACKTRACK_DELAY_HOPS);
            }
        }
        self.dead_ends.add_link(context, link, context.now);
        self.resume_walk(context, link, visit_id);
    }

    /// Closes the payables of a lasting dead end. Reopening has no such delay, and overtakes a false dead end.
    pub(super) fn report_dead_end(&mut self, context: &mut Context) {
        while self.links.is_dead_end()
            && let Some(link) = self.links.find_open_payable()
        {
            self.dead_end_since.get_or_insert(context.now);
            if self.get_dead_end_time(context) > Some(context.now) {
                return;
            }
            self.send_backtrack(context, link, RouteId(0));
        }
        self.dead_end_since = None;
    }

    pub(super) fn get_dead_end_time(&self, context: &Context) -> Option<Time> {
        Some(
            (self.dead_end_since? + context.congestion.get_hop_time() * REPORT_INTERVAL_HOPS)
                .max(context.get_search_time()),
        )
    }
}
