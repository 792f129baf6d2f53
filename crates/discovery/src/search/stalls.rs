//! Stalled links: a plan that leads to a dead end for longer than honest planning explains.
//!
//! A firm that plans amounts and never lifts them strands whole paths, and no node on them can tell which link is the
//! dishonest one. But that link carries the sum of the stranded amounts, and stalls again whenever it returns. So each
//! link has a score that grows with its stalled amount, outlasts the link's epochs, and falls with commits. The dishonest link
//! then tends to leave the plan first and for longest. Later lifts repair the exclusion of an honest one.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use sinbrook_ledger::{Amount, Debts, LinkId, Time};

use super::Search;
use crate::Context;
use crate::config::*;

/// The scores of one node's links, in units of one check.
#[derive(Debug, Default)]
pub(super) struct Stalls {
    /// Each score, with the time from which it decays.
    scores: BTreeMap<LinkId, (f64, Time)>,
    /// The next check, while the node has a dead end.
    check_at: Option<Time>,
    /// The start of the current series of batches, `Planning` floods and signs of slow loops, and the last of them.
    planning_times: (Time, Time),
    /// The last time at which the node's first link or a document has added debt to its links.
    debt_added_at: Time,
    /// The last sign of a slow loop: a renewal, or an old walk on a stalled link. A claim or a lift that holds the whole plan of one
    /// edge is a dead end for the others.
    pub slow_loop_at: Time,
    /// Whether lifts had passed many of the node's links at the last check.
    has_other_loops: bool,
}

impl Stalls {
    /// Lowers the score of `link` by the share of its plan that a lift of `amount` has committed.
    pub fn handle_commit(&mut self, link: LinkId, amount: Amount, remaining_plan: Amount) {
        let remaining_share = remaining_plan.0 as f64 / (remaining_plan.0 as f64 + amount.0 as f64);
        self.scores.entry(link).and_modify(|(score, _)| *score *= remaining_share);
    }

    /// Takes the end of an exclusion of `link`, during which its score has not decayed.
    pub fn handle_return(&mut self, now: Time, link: LinkId) {
        self.scores.entry(link).and_modify(|(_, time)| *time = now);
    }

    pub fn poll_timeout(&self, context: &Context) -> Option<Time> {
        self.check_at.map(|time| time.max(get_wait_end(context)))
    }

    /// Returns whether a link that has just been stalled past its grace score still has a plan.
    fn has_suspect(&self, context: &Context) -> bool {
        self.scores.iter().any(|(&link, &(score, time))| {
            let is_recent = context.now - time < STALL_CHECK_INTERVAL.mul_f64(STALL_GRACE_SCORE);
            score >= STALL_GRACE_SCORE && is_recent && context.planner.get_outflow(link) != Amount::ZERO
        })
    }

    /// Returns whether a batch, slow planning or a slow lift explains dead ends. A neighbour can forge the evidence of each,
    /// so they do for a limited time. A node with other loops loses little by a wrong exclusion, and waits only for planning.
    fn poll_planning(&mut self, context: &Context) -> bool {
        let (start, last_time) = &mut self.planning_times;
        let progress_at = context.planning_at.max(self.slow_loop_at);
        let time = progress_at.max(context.get_search_time());
        if time - *last_time > MAX_PLANNING_DELAY || context.now < context.hold.end {
            *start = context.now;
        }
        *last_time = time;
        if self.debt_added_at == Time::default() && context.planner.is_starting(context.now) {
            self.debt_added_at = context.now;
        }
        let backlog_delay = if has_had_batch(context) { Duration::ZERO } else { MAX_BACKLOG_PLANNING_DELAY };
        let max_delay = context.congestion.get_max_planning_time().max(backlog_delay);
        if self.has_other_loops {
            return context.now < (context.planning_at + 2 * PLANNING_INTERVAL).min(*start + max_delay);
        }
        let end = (*start + max_delay).max(self.debt_added_at + MAX_TRADE_PLANNING_DELAY);
        // Dead ends reopen along their whole path, which excess has passed at least twice.
        let reopened_at = progress_at + 2 * PLANNING_INTERVAL + (progress_at - *start) / 2;
        context.now < reopened_at.max(context.get_search_time() + MIN_SLOW_PLANNING_TIME).min(end)
    }

    /// Counts a check at which `link` is stalled. The usual `interval` between two is no pause. Returns whether it must leave the plan.
    fn add_check(&mut self, now: Time, interval: Duration, link: LinkId, weight: f64) -> bool {
        let (score, time) = self.scores.entry(link).or_insert((0.0, now));
        *score = (*score - STALL_DECAY * (now - (*time + 3 * interval)).div_duration_f64(interval)).max(0.0);
        *score += if *score < STALL_GRACE_SCORE { 1.0 } else { weight };
        *time = now;
        let has_reached_limit = *score >= MAX_STALL_SCORE;
        if has_reached_limit {
            *score = PROBATION_STALL_SCORE;
        }
        has_reached_limit
    }
}

fn has_had_batch(context: &Context) -> bool {
    context.hold.end != Time::default()
}

/// Returns the time until which the node knows that excess or walks wait.
fn get_wait_end(context: &Context) -> Time {
    let hold_end = context.hold.end.max(context.hold.local_idle_end);
    hold_end.max(context.planner.get_negligible_end()).max(context.get_search_time())
}

impl Search {
    /// Takes the `debts` of `link` after a document, before the planner does.
    pub fn handle_document(&mut self, context: &Context, link: LinkId, debts: Debts) {
        let Debts { payable, receivable, .. } = context.planner.get_debts(link);
        if debts.payable > payable || debts.receivable > receivable {
            self.stalls.debt_added_at = context.now;
        }
    }

    /// Scores the links that are dead ends if a check is due, and schedules the next one.
    pub(super) fn check_stalls(&mut self, context: &mut Context) {
        let (now, is_planning) = (context.now, self.stalls.poll_planning(context));
        let interval = STALL_CHECK_INTERVAL.max(context.congestion.get_hop_time() * STALL_CHECK_HOPS);
        if self.stalls.poll_timeout(context).is_some_and(|time| time <= now) {
            self.stalls.check_at = None;
            let is_lifted = |debts: &Debts| debts.restorable_payable.max(debts.restorable_receivable) > Amount::ZERO;
            let lifted_count =
                context.planner.iter_links().map(|link| context.planner.get_debts(link)).filter(is_lifted).count();
            self.stalls.has_other_loops = lifted_count >= MIN_DENSE_LINK_COUNT;
            // Each change of the plan reopens dead ends, and the next walk that closes them again can be a minute away.
            if !self.links.is_dead_end() && self.stalls.has_suspect(context) {
                self.start_walk(context);
            }
            for link in self.links.dead_ends.clone() {
                let mut visits = self.links.get_state(link).visit_ids.iter().filter_map(|id| self.routes.get(id));
                if visits.any(|visit| visit.forwarded_at.is_some_and(|time| time + MIN_SLOW_PLANNING_TIME < now)) {
                    self.stalls.slow_loop_at = now;
                }
                // A loop whose lifts fail has dead ends until its next attempt.
                let is_retried = self.links.get_state(link).attempted_at.is_some_and(|time| now < time + MAX_WAIT);
                let amount = context.planner.get_outflow(link).abs().0 as f64;
                let weight = context.median_invoice.map_or(1.0, |median| amount / median.0 as f64 / STALL_UNIT);
                let weight = if is_planning { 0.0 } else { (MIN_STALL_WEIGHT + weight).min(MAX_STALL_WEIGHT) };
                if !is_retried && self.stalls.add_check(now, interval, link, weight) {
                    self.exclude_stalled_link(context, link);
                    self.reset_outlying_level(context);
                }
            }
        }
        // A backlog that has never made the node rise has no alternative, and may be a loop that is too long for a lift.
        let is_bare_backlog = context.planner.get_level() == 0 && !has_had_batch(context);
        if is_bare_backlog || (self.links.dead_ends.is_empty() && !self.stalls.has_suspect(context)) {
            self.stalls.check_at = None;
        } else if self.stalls.check_at.is_none() {
            self.stalls.check_at = Some(now + interval.mul_f64(context.random.random_range(0.5..1.5)));
        }
    }
}
