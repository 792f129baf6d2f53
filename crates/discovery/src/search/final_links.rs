//! The wait on a link on which no later lift could correct an earlier one. It lasts until the plan has converged, and after an
//! outage anywhere until the absent firm has had time to return. Such a link is no dead end, so nobody suspects its path.
//!
//! A plan that has not converged has an excess and a deficit. Each claim collects whether a node on its loop has one, or has
//! heard of one that is old. The wait has a limit, and starts anew only after most of the link's plan has been lifted. So
//! no other firm can renew it, and all links of a loop are open together in the end.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sinbrook_ledger::{Amount, LinkId, Time};

use super::Search;
use crate::Context;
use crate::config::*;

/// The wait of one link. It outlasts the link's epoch, so that a link which keeps failing gets its turn.
#[derive(Clone, Copy, Debug)]
struct Wait {
    /// Its start, plus the time since then for which the link has had no plan.
    started_at: Time,
    /// Since when the link has had no plan.
    emptied_at: Option<Time>,
    /// The plan at the start of the last delay.
    plan: Amount,
}

/// The waits of one node's links.
#[derive(Debug, Default)]
pub(super) struct FinalLinks {
    waits: BTreeMap<LinkId, Wait>,
    /// The links that no walk takes now, and the ends of those delays.
    delayed_links: BTreeSet<LinkId>,
    ends: BTreeSet<(Time, LinkId)>,
}

/// Returns whether this node knows of an excess or a deficit that could change the plan of a loop of `amount`.
pub(super) fn is_planning(context: &Context, amount: Amount) -> bool {
    let imbalance = context.planner.get_excess().abs();
    let is_stopped = imbalance <= context.hold.get_max_stopped_excess(context.now).0.into();
    (!is_stopped && imbalance * IMBALANCE_RATIO > amount.0.into())
        || context.now < context.planning_at + PLANNING_INTERVAL * 3 / 2
}

impl FinalLinks {
    /// Takes a change of the plan of `link`. Growth delays walks, but past the limit of the wait only if it doubles the plan.
    pub fn handle_plan_change(&mut self, context: &Context, link: LinkId, has_grown: bool) {
        let (now, plan) = (context.now, context.planner.get_pending_amount(link));
        if plan == Amount::ZERO {
            self.waits.entry(link).and_modify(|wait| _ = wait.emptied_at.get_or_insert(now));
        } else if context.planner.get_debts(link).is_correctable {
            self.waits.remove(&link);
        } else if has_grown {
            let new_wait = Wait { started_at: now, emptied_at: None, plan: Amount::ZERO };
            let wait = self.waits.entry(link).or_insert(new_wait);
            match wait.emptied_at.take().map(|time| now - time) {
                Some(duration) if duration > MAX_WAIT => *wait = new_wait,
                duration => wait.started_at = wait.started_at + duration.unwrap_or_default(),
            }
            if now < wait.started_at + OUTAGE_DELAY || plan.0 / 2 >= wait.plan.0 {
                wait.plan = wait.plan.max(plan);
                // In this time a batch and its first pushes arrive.
                self.delay_walks(context.now, link, context.congestion.get_idle_time(FINAL_LINK_DELAY_HOPS));
            }
        }
    }

    /// Takes a lift of most of the plan of `link`.
    pub fn end_wait(&mut self, link: LinkId) {
        self.waits.remove(&link);
    }

    /// Keeps walks off `link` for [`FINAL_LINK_DELAY`] plus `duration`, unless it is delayed already.
    pub fn delay_walks(&mut self, now: Time, link: LinkId, duration: Duration) {
        if self.delayed_links.insert(link) {
            self.ends.insert((now + (FINAL_LINK_DELAY + duration).min(MAX_WALK_INTERVAL), link));
        }
    }

    pub fn is_delayed(&self, link: LinkId) -> bool {
        self.delayed_links.contains(&link)
    }

    /// Returns whether a loop through `link` may be lifted only from a plan that has converged.
    pub fn needs_convergence(&self, now: Time, link: LinkId) -> bool {
        self.waits.get(&link).is_some_and(|wait| now < wait.started_at + MAX_FINAL_LINK_DELAY)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.ends.first().map(|&(time, _)| time)
    }
}

impl Search {
    /// Ends the delays that are over, or prolongs them after an outage.
    pub(super) fn expire_final_links(&mut self, context: &Context) {
        let FinalLinks { waits, delayed_links, ends } = &mut self.final_links;
        while let Some(&(_, link)) = ends.first().filter(|&&(time, _)| time <= context.now) {
            ends.pop_first();
            let wait = waits.get(&link).filter(|wait| wait.emptied_at.is_none());
            let outage_end = wait.map(|wait| context.outage_at.min(wait.started_at + FINAL_LINK_DELAY) + OUTAGE_DELAY);
            if let Some(end) = outage_end.filter(|&end| context.now < end) {
                ends.insert((end, link));
            } else {
                delayed_links.remove(&link);
                // The walks that have ended here meanwhile must not delay the next one.
                (self.start_count, self.start_at) = (0, None);
            }
        }
    }
}
