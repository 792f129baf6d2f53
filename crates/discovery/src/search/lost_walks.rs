//! Lost walks: the detection of debtors that drop or release all probes.
//!
//! A visit also expires if its walk is slow. Honest walks expire in large numbers only while they wait for the reach
//! to settle, so those do not count. The other slow ones are rare, and their debtor has answered them with a report.

use std::time::Duration;

use sinbrook_ledger::{LinkId, Time};

use super::{Route, RouteKind, Search};
use crate::config::*;
use crate::{Context, RouteId};

/// The walks that have left on one link after `start`, and whose visits have expired.
#[derive(Clone, Copy, Debug, Default)]
pub struct LostWalks {
    start: Time,
    count: u8,
    first_forwarded_at: Option<Time>,
}

impl LostWalks {
    pub fn new(start: Time) -> Self {
        Self { start, ..Self::default() }
    }

    fn add_walk(&mut self, forwarded_at: Time) {
        if self.start <= forwarded_at {
            self.count = self.count.saturating_add(1);
            self.first_forwarded_at.get_or_insert(forwarded_at);
        }
    }

    /// Returns whether `max_count` is reached, and the first walk is older than `min_age`.
    fn has_reached_limit(&self, now: Time, max_count: u8, min_age: Duration) -> bool {
        self.count >= max_count && self.first_forwarded_at.is_some_and(|time| now - time > min_age)
    }
}

impl Search {
    /// Takes an answer or a claim, which shows that the debtor on `link` handles probes.
    pub fn handle_answer(&mut self, context: &Context, link: LinkId) {
        let since_answer = LostWalks::new(context.now + MAX_REPORT_INTERVAL);
        self.links.update_state(&context.planner, link, |state| {
            (state.since_answer, state.released_since_answer) = (since_answer, since_answer);
        });
    }

    /// Takes a release of `id` from the peer on `link`, and excludes a debtor that answers probes with nothing else. An honest one
    /// sends a report when it passes a walk on, so it is not blamed for a release from further downstream.
    pub(super) fn count_release(&mut self, context: &mut Context, link: LinkId, id: RouteId) {
        let is_own_probe = |route: &&Route| matches!(route.kind, RouteKind::Visit(_)) && route.downstream == Some(link);
        let forwarded_at = self.routes.get(&id).filter(is_own_probe).and_then(|route| route.forwarded_at);
        self.links.update_state(&context.planner, link, |state| {
            state.since_answer = LostWalks::new(context.now + MAX_REPORT_INTERVAL);
            if let Some(time) = forwarded_at.filter(|&time| self.delay_end <= time) {
                state.released_since_answer.add_walk(time);
            }
        });
        let walks = self.links.get_state(link).released_since_answer;
        if forwarded_at.is_some() && walks.has_reached_limit(context.now, MAX_RELEASED_WALK_COUNT, MIN_RELEASE_PERIOD) {
            self.exclude_link(context, link);
        }
    }

    /// Takes a walk from the creditor on `link` that ends at this node. A report keeps a series of them from excluding the link.
    pub(super) fn report_refusals(&mut self, context: &mut Context, link: LinkId) {
        self.links.update_state(&context.planner, link, |state| state.unreported_refusal_count += 1);
        if self.links.get_state(link).unreported_refusal_count >= MAX_RELEASED_WALK_COUNT / 2 {
            self.send_report(context, link);
        }
    }

    /// Notes a long wait for the reach, and a pause of this node, after which answers may still be unread.
    pub(super) fn update_delay_end(&mut self, context: &Context) {
        if context.get_search_time() - context.now > MAX_WALK_DELAY / 3 {
            self.delay_end = self.delay_end.max(context.get_search_time());
        }
        if self.expiries.first().is_some_and(|&(expires_at, _)| context.now - expires_at > MAX_WALK_DELAY) {
            self.delay_end = self.delay_end.max(context.now);
        }
    }

    /// Removes a visit whose walk has left this node. That needs no message, because the walk may still be running.
    pub(super) fn expire_visit(&mut self, context: &mut Context, visit_id: RouteId) {
        let Some(Route { downstream: Some(link), forwarded_at: Some(forwarded_at), .. }) =
            self.remove_route(context, visit_id)
        else {
            return;
        };
        if forwarded_at < self.delay_end {
            return;
        }
        self.links.update_state(&context.planner, link, |state| {
            state.since_answer.add_walk(forwarded_at);
            state.since_plan_change.add_walk(forwarded_at);
        });
        // A walk can wait this long for the reach at any node.
        let (state, min_age) = (self.links.get_state(link), MAX_REACH_WAIT + MAX_REPORT_INTERVAL);
        if state.since_answer.has_reached_limit(context.now, MAX_UNANSWERED_WALK_COUNT, min_age)
            || state.since_plan_change.has_reached_limit(context.now, MAX_LOST_WALK_COUNT, min_age)
        {
            self.exclude_link(context, link);
        }
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_ledger::{Amount, Debts};

    use super::*;
    use crate::{Discovery, DiscoveryMessage, DiscoveryOutput, Magnitude, PlanMessage, Probe, Report};

    const CREDITOR: LinkId = LinkId(0);
    const DEBTOR: LinkId = LinkId(1);
    const DEBT: Amount = Amount(1_000_000);
    const SECOND: Duration = Duration::from_secs(1);

    /// A node with one creditor and one debtor, both scripted. Its visits expire after about 80 s.
    struct Intermediary {
        discovery: Discovery,
        now: Time,
        /// Whether the debtor answers each probe with a report. It never passes one on.
        is_debtor_reporting: bool,
        /// An exclusion lasts a random time, so a check of the current state could miss it.
        was_debtor_excluded: bool,
    }

    impl Intermediary {
        fn new(is_debtor_reporting: bool) -> Self {
            let (discovery, now) = (Discovery::new(1, 1), Time::default() + 3600 * SECOND);
            let mut node = Self { discovery, now, is_debtor_reporting, was_debtor_excluded: false };
            node.discovery.set_link_count(2, 0);
            for (link, payable, receivable) in [(CREDITOR, DEBT, Amount::ZERO), (DEBTOR, Amount::ZERO, DEBT)] {
                let debts = Debts { payable, receivable, is_correctable: true, ..Debts::default() };
                node.discovery.handle_link_up(node.now, link, debts, Duration::from_millis(20));
            }
            node.receive_message(DEBTOR, DiscoveryMessage::Plan(PlanMessage { push: DEBT, ..PlanMessage::default() }));
            node.run_for(2 * SECOND);
            node
        }

        fn receive_message(&mut self, link: LinkId, message: DiscoveryMessage) {
            self.discovery.handle_message(self.now, link, message);
        }

        fn run_for(&mut self, duration: Duration) {
            let end = self.now + duration;
            while self.now < end {
                self.discovery.advance(self.now);
                while let Some(output) = self.discovery.poll_output() {
                    if self.is_debtor_reporting
                        && matches!(output, DiscoveryOutput::Send(_, DiscoveryMessage::Probe(_)))
                    {
                        let report = Report { capacity: Magnitude::MAX, hints: Vec::new() };
                        self.receive_message(DEBTOR, DiscoveryMessage::Report(report));
                    }
                }
                self.was_debtor_excluded |= self.discovery.is_link_excluded(DEBTOR);
                self.now = self.now + SECOND / 10;
            }
        }

        /// Receives one probe a second, whose small bottleneck makes it yield to no other walk.
        fn receive_probes(&mut self, probe_count: u8) {
            for _ in 0..probe_count {
                let (walk_id, bottlenecks) = (RouteId((self.now.0 as u64) << 14), vec![(0, Magnitude::MIN_POSITIVE)]);
                let probe = Probe { walk_id, has_met_overload: false, depth: 1, bottlenecks, tags: vec![0] };
                self.receive_message(CREDITOR, DiscoveryMessage::Probe(probe));
                self.run_for(SECOND);
            }
        }
    }

    #[test]
    fn debtor_without_answers_is_excluded_after_the_longest_wait_of_a_walk() {
        let mut node = Intermediary::new(false);
        node.receive_probes(3);
        node.run_for(30 * SECOND);
        node.receive_probes(1);
        node.run_for(65 * SECOND);
        assert!(!node.was_debtor_excluded);
        node.run_for(30 * SECOND);
        assert!(node.was_debtor_excluded);
    }

    #[test]
    fn debtor_that_answers_within_the_longest_wait_of_a_walk_is_not_excluded() {
        let mut node = Intermediary::new(false);
        node.receive_probes(3);
        node.run_for(30 * SECOND);
        node.receive_probes(1);
        node.run_for(65 * SECOND);
        node.receive_message(DEBTOR, DiscoveryMessage::Release(RouteId(0)));
        node.run_for(30 * SECOND);
        assert!(!node.was_debtor_excluded);
    }

    #[test]
    fn reporting_debtor_is_excluded_only_after_many_lost_walks() {
        for (probe_count, is_exclusion_expected) in [(4, false), (MAX_LOST_WALK_COUNT, true)] {
            let mut node = Intermediary::new(true);
            node.receive_probes(probe_count);
            node.run_for(30 * SECOND);
            node.receive_probes(1);
            node.run_for(100 * SECOND);
            assert_eq!(node.was_debtor_excluded, is_exclusion_expected, "probe_count {probe_count}");
        }
    }

    #[test]
    fn walks_that_expire_during_a_pause_of_the_node_are_not_lost() {
        let mut node = Intermediary::new(false);
        node.receive_probes(MAX_LOST_WALK_COUNT);
        node.now = node.now + 200 * SECOND;
        node.run_for(SECOND);
        node.receive_probes(1);
        node.run_for(110 * SECOND);
        assert!(!node.was_debtor_excluded);
    }
}
