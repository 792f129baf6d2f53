//! The backoff of links whose lifts fail. Without it, a walk would claim the same loop again at the speed of its links.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use sinbrook_ledger::{LinkId, Time};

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
    /// When each excluded link returns to the plan, and the latest time to which steady trade can defer that.
    exclusions: BTreeMap<(Time, LinkId), Time>,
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
        self.retries.first().into_iter().chain(self.exclusions.keys().next()).map(|&(time, _)| time).min()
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

    /// Takes `link` out of the plan for [`MAX_WAIT`], so that the loops through its faulty peer are planned anew.
    pub fn exclude_link(&mut self, context: &mut Context, link: LinkId) {
        self.interrupt_epoch(context, link, MAX_WAIT..=BATCH_PERIOD);
    }

    /// Ends the epoch of `link`, which resets its plan at both ends, and starts the next one after the least of
    /// `durations`, or in steady trade after the longest.
    pub(super) fn interrupt_epoch(&mut self, context: &mut Context, link: LinkId, durations: RangeInclusive<Duration>) {
        if !self.is_link_excluded(link) {
            self.backoff.exclusions.insert((context.now + *durations.start(), link), context.now + *durations.end());
            context.outputs.push_back(DiscoveryOutput::RefreshEpoch(link));
        }
    }

    pub fn is_link_excluded(&self, link: LinkId) -> bool {
        self.backoff.exclusions.keys().any(|&(_, excluded_link)| excluded_link == link)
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
        let exclusions = &mut self.backoff.exclusions;
        for ((_, link), max_end) in
            Vec::from_iter(exclusions.extract_if(..=(context.now, LinkId(u32::MAX)), |_, _| true))
        {
            // The last batch of steady trade has few loops, and would lose many of them if it were planned with this link.
            match max_end.min(context.steady_trade_end + ABSENCE_WAIT) {
                end if context.now < end => {
                    _ = exclusions.insert((end.min(context.now + MIN_BATCH_PERIOD), link), max_end)
                }
                _ => context.outputs.push_back(DiscoveryOutput::RefreshEpoch(link)),
            }
        }
        for (_, link) in self.backoff.retries.extract_if(..=(context.now, LinkId(u32::MAX)), |_| true) {
            self.links.update_state(&context.planner, link, |state| state.is_suspended = false);
        }
    }
}
