//! The backoff of links whose lifts fail. Without it, a walk would claim the same loop again at the speed of its links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use sinbrook_ledger::{Amount, LinkId, Time};

use super::Search;
use crate::config::*;
use crate::{Context, DiscoveryOutput, RouteId};

/// The failed lifts of one link since its last commit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Failures {
    first_at: Time,
    /// The wait that follows from them, and its end.
    suspension: Duration,
    retry_at: Time,
}

/// The receivables of one node on which the last lift has failed.
#[derive(Debug, Default)]
pub(super) struct Backoff {
    failures: BTreeMap<LinkId, Failures>,
    retries: BTreeSet<(Time, LinkId)>,
    /// When each excluded link returns to the plan.
    exclusions: BTreeSet<(Time, LinkId)>,
    /// How often the time of each link's next exclusion has doubled.
    doubling_counts: BTreeMap<LinkId, u32>,
}

impl Backoff {
    /// Returns the least duration that counts for a claim which starts on `link`. A claim waits for no disk, so a loop with a
    /// slow one would otherwise time out in every lift.
    pub fn get_min_claim_duration(&self, link: LinkId) -> Duration {
        let suspension = self.failures.get(&link).map_or(Duration::ZERO, |failures| failures.suspension);
        let retry = RETRY_CLAIM_DURATIONS.into_iter().rfind(|&(min_suspension, _)| suspension > min_suspension);
        retry.map_or(Duration::ZERO, |(_, claim_duration)| claim_duration)
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.retries.first().into_iter().chain(self.exclusions.first()).map(|&(time, _)| time).min()
    }
}

impl Search {
    /// Takes a downstream reservation for `claim_id` that was refused or will not be offered.
    pub fn handle_refusal(&mut self, context: &mut Context, claim_id: RouteId) {
        if let Some(link) = self.routes.get(&claim_id).and_then(|route| route.downstream) {
            self.suspend_link(context, link);
        }
        self.release_route(context, claim_id, None);
    }

    /// Takes `link` out of the plan, so that the loops through its faulty peer are planned anew.
    pub fn exclude_link(&mut self, context: &mut Context, link: LinkId) {
        let count = self.backoff.doubling_counts.entry(link).or_default();
        *count = (*count).max(FAULT_DOUBLING_COUNT);
        self.exclude_stalled_link(context, link);
    }

    /// Does the same for a link that may be honest, so for a short time at first. The time is random, so that the links of
    /// one path return separately.
    pub(super) fn exclude_stalled_link(&mut self, context: &mut Context, link: LinkId) {
        if !self.is_link_excluded(link) {
            let count = self.backoff.doubling_counts.entry(link).or_default();
            let duration = EXCLUSION_TIME.mul_f64(context.random.random_range(0.5..1.5)) * (1 << *count);
            self.backoff.exclusions.insert((context.now + duration, link));
            *count = (*count + 1).min(MAX_EXCLUSION_DOUBLING_COUNT);
            context.outputs.push_back(DiscoveryOutput::RefreshEpoch(link));
        }
    }

    /// Restarts all epochs of a node that a dishonest peer has made rise alone. It then adopts its neighbours' median level.
    /// Levels only rise within an epoch, so the whole network would otherwise have to climb to reach a deficit at this node.
    pub fn reset_outlying_level(&mut self, context: &mut Context) {
        if context.planner.start_reset() {
            for link in context.planner.iter_links() {
                self.backoff.exclusions.insert((context.now + LINK_UP_DELAY, link));
                context.outputs.push_back(DiscoveryOutput::RefreshEpoch(link));
            }
        }
    }

    pub fn is_link_excluded(&self, link: LinkId) -> bool {
        self.backoff.exclusions.iter().any(|&(_, excluded_link)| excluded_link == link)
    }

    /// Takes a lift that has committed `amount` on `link`. A small part of the link's plan does not shorten its exclusions.
    pub(super) fn handle_commit(&mut self, context: &Context, link: LinkId, amount: Amount) {
        let remaining_plan = context.planner.get_outflow(link).abs();
        self.stalls.handle_commit(link, amount, remaining_plan);
        if amount >= remaining_plan {
            self.final_links.end_wait(link);
            self.backoff.doubling_counts.entry(link).and_modify(|count| *count = count.saturating_sub(1));
        }
        self.links.update_state(&context.planner, link, |state| state.attempted_at = None);
        self.resume_link(context, link);
    }

    /// Keeps walks off `link` for as long as its lifts have been failing. Two failures far apart may be unrelated, so
    /// the wait grows gradually.
    pub(super) fn suspend_link(&mut self, context: &Context, link: LinkId) {
        let now = context.now;
        let recent_failures = self.resume_link(context, link).filter(|failures| now - failures.retry_at <= MAX_WAIT);
        let (first_at, last_suspension) =
            recent_failures.map_or((now, Duration::ZERO), |failures| (failures.first_at, failures.suspension));
        let suspension = (now - first_at).min(2 * last_suspension + SUSPENSION_INCREMENT).min(MAX_WAIT);
        let retry_at = now + suspension;
        self.backoff.failures.insert(link, Failures { first_at, suspension, retry_at });
        if now < retry_at {
            self.backoff.retries.insert((retry_at, link));
            self.links.update_state(&context.planner, link, |state| state.is_suspended = true);
        }
    }

    /// Forgets the failures of `link`, and returns them.
    pub(super) fn resume_link(&mut self, context: &Context, link: LinkId) -> Option<Failures> {
        let failures @ Failures { retry_at, .. } = self.backoff.failures.remove(&link)?;
        self.backoff.retries.remove(&(retry_at, link));
        self.links.update_state(&context.planner, link, |state| state.is_suspended = false);
        Some(failures)
    }

    /// Returns to the plan and to the walks the links whose wait is over.
    pub(super) fn expire_backoff(&mut self, context: &mut Context) {
        for (_, link) in self.backoff.exclusions.extract_if(..=(context.now, LinkId(u32::MAX)), |_| true) {
            self.stalls.handle_return(context.now, link);
            context.outputs.push_back(DiscoveryOutput::RefreshEpoch(link));
        }
        for (_, link) in self.backoff.retries.extract_if(..=(context.now, LinkId(u32::MAX)), |_| true) {
            self.links.update_state(&context.planner, link, |state| state.is_suspended = false);
        }
    }
}
