//! Pruning and planning: neighbours agree on a circulation that is close to the maximum.

mod prune;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{Debts, Role};
use crate::{Amount, LinkId, Time};
use prune::{Labels, Pruner};

/// The value of planning one unit on one edge, in levels.
const EDGE_GAIN: i64 = 4;
/// The rise after which a node announces its level.
const ANNOUNCE_STEP: i64 = 2;
/// The highest level that a neighbour may report.
const MAX_LEVEL: i64 = 1 << 48;
/// How long a plan must stay within a quarter of its value before it is available.
const STABLE_TIME: Duration = Duration::from_millis(1500);
/// The shortest time between two rounds of messages.
const MIN_ROUND_INTERVAL: Duration = Duration::from_millis(5);

/// A message between the [`Planner`] of two neighbours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanMessage {
    /// The amount by which the sender has raised its outflow.
    push: Amount,
    level: i64,
    labels: Labels,
}

impl PlanMessage {
    /// Returns the name under which statistics count this message.
    pub fn get_kind(&self) -> &'static str {
        if self.push > Amount::ZERO { "push" } else { "level" }
    }

    /// Returns whether a neighbour that does not acknowledge this message must leave the plan.
    pub fn needs_acknowledgement(&self) -> bool {
        true
    }
}

/// This end's view of one link.
#[derive(Clone, Debug, Default)]
struct Edge {
    debts: Debts,
    /// The planned payable, or minus the planned receivable. Each end only raises its own, so pushes commute.
    outflow: Amount,
    claimed: Amount,
    unsent_push: Amount,
    peer_level: i64,
    peer_labels: Labels,
    /// The outflow when it last moved by more than a quarter.
    reference_outflow: Amount,
    unstable_until: Option<Time>,
    /// This edge's key in [`Planner::push_order`].
    push_level: Option<i64>,
}

impl Edge {
    fn get_role(&self) -> Option<Role> {
        let is_debtor = self.debts.payable > Amount::ZERO;
        is_debtor.then_some(Role::Debtor).or((self.debts.receivable > Amount::ZERO).then_some(Role::Creditor))
    }

    fn get_peer(&self) -> Option<(Role, Labels)> {
        Some((self.get_role()?, self.peer_labels))
    }

    /// Returns the level at which this end may push and the amount. Above that level it must push.
    fn get_residual(&self, labels: &Labels) -> Option<(i64, Amount)> {
        let debts = if labels.may_share_cycle(&self.peer_labels) { self.debts } else { Debts::default() };
        let claimed = self.claimed.min(self.debts.receivable);
        [
            (i64::MIN, -debts.receivable.max(claimed)),
            (self.peer_level + EDGE_GAIN + 1, -claimed),
            (self.peer_level - EDGE_GAIN + 1, debts.payable - claimed),
        ]
        .into_iter()
        .map(|(level, bound)| (level, bound - self.outflow))
        .find(|&(_, amount)| amount > Amount::ZERO)
    }
}

/// One node's part of the plan.
#[derive(Debug)]
pub struct Planner {
    edges: BTreeMap<LinkId, Edge>,
    pruner: Pruner,
    level: i64,
    announced_level: i64,
    /// Planned receivables minus planned payables.
    excess: Amount,
    push_order: BTreeSet<(i64, LinkId)>,
    unstable_links: BTreeSet<(Time, LinkId)>,
    changed_links: BTreeSet<LinkId>,
    unsent_links: BTreeSet<LinkId>,
    messages: Vec<(LinkId, PlanMessage)>,
    has_input: bool,
    next_round_at: Time,
    queueing_delay: Duration,
}

impl Planner {
    /// Creates the state of a node without links.
    pub fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            edges: BTreeMap::new(),
            pruner: Pruner::new(|| random.random()),
            level: 0,
            announced_level: 0,
            excess: Amount::ZERO,
            push_order: BTreeSet::new(),
            unstable_links: BTreeSet::new(),
            changed_links: BTreeSet::new(),
            unsent_links: BTreeSet::new(),
            messages: Vec::new(),
            has_input: false,
            next_round_at: Time::default(),
            queueing_delay: Duration::ZERO,
        }
    }

    /// Starts an epoch of `link` with an empty plan.
    pub fn handle_link_up(&mut self, now: Time, link: LinkId, debts: Debts, _round_trip: Duration) {
        self.handle_link_down(now, link);
        self.edges.insert(link, Edge::default());
        self.handle_debts(now, link, debts, None);
    }

    /// Ends the epoch of `link`, and drops its plan and claims.
    pub fn handle_link_down(&mut self, now: Time, link: LinkId) {
        self.update_edge(now, link, |edge| {
            (edge.debts, edge.outflow, edge.claimed) = Default::default();
        });
        self.edges.remove(&link);
        self.messages.retain(|(receiver, _)| *receiver != link);
    }

    /// Takes new debts together with a change of the plan that both ends apply for the same log entry: negative for a
    /// reservation, positive for its abort.
    pub fn handle_debts(&mut self, now: Time, link: LinkId, debts: Debts, plan_change: Option<(Role, Amount)>) {
        let Some(old_role) = self.edges.get(&link).map(Edge::get_role) else { return };
        self.update_edge(now, link, |edge| {
            let change = plan_change.map_or(Amount::ZERO, |(role, amount)| orient_amount(role, amount));
            edge.debts = debts;
            edge.outflow += change;
            edge.reference_outflow += change;
        });
        if self.edges[&link].get_role().is_some_and(|role| Some(role) != old_role) {
            self.unsent_links.insert(link);
        }
    }

    /// Takes a neighbour's message, whose values may be arbitrary.
    pub fn handle_message(&mut self, now: Time, link: LinkId, message: PlanMessage) {
        self.update_edge(now, link, |edge| {
            edge.outflow -= Amount(message.push.0.clamp(0, 4 * Amount::MAX.0));
            edge.peer_level = message.level.clamp(0, MAX_LEVEL);
            edge.peer_labels = message.labels;
        });
    }

    /// Takes the node's smoothed queueing delay, by which planning paces itself.
    pub fn set_queueing_delay(&mut self, delay: Duration) {
        self.queueing_delay = delay;
    }

    /// Adds to the node's excess, to offset a lift that has changed only one of its two edges so far.
    pub fn adjust_excess(&mut self, change: Amount) {
        self.excess += change;
        self.has_input = true;
    }

    /// Changes the claimed part of the plan on the edge on which this node is the creditor. It is never pushed back.
    pub fn adjust_claimed(&mut self, now: Time, link: LinkId, change: Amount) {
        self.update_edge(now, link, |edge| edge.claimed = (edge.claimed + change).max(Amount::ZERO));
    }

    /// Returns the plan of an edge, including its claimed part.
    pub fn get_plan(&self, link: LinkId, role: Role) -> Amount {
        self.edges.get(&link).map_or(Amount::ZERO, |edge| orient_amount(role, edge.outflow).max(Amount::ZERO))
    }

    /// Returns the unclaimed plan of an edge that has converged enough to be lifted.
    pub fn get_available(&self, link: LinkId, role: Role) -> Amount {
        let edge = self.edges.get(&link).filter(|edge| edge.unstable_until.is_none());
        edge.map_or(Amount::ZERO, |edge| (orient_amount(role, edge.outflow) - edge.claimed).max(Amount::ZERO))
    }

    /// Returns the next link on which [`Planner::get_available`] changed, for whatever cause.
    pub fn poll_changed_link(&mut self) -> Option<LinkId> {
        self.changed_links.pop_first()
    }

    /// Does the work that inputs and timers have made due.
    pub fn advance(&mut self, now: Time) {
        while let Some(&(until, link)) = self.unstable_links.first().filter(|(until, _)| *until <= now) {
            self.unstable_links.pop_first();
            if let Some(edge) = self.edges.get_mut(&link).filter(|edge| edge.unstable_until == Some(until)) {
                edge.unstable_until = None;
                self.changed_links.insert(link);
            }
        }
        if self.has_input && now >= self.next_round_at {
            self.run_round(now);
            self.has_input = false;
            self.next_round_at = now + MIN_ROUND_INTERVAL + self.queueing_delay;
        }
    }

    /// Returns the next message to send.
    pub fn poll_message(&mut self) -> Option<(LinkId, PlanMessage)> {
        self.messages.pop()
    }

    /// Returns when [`Planner::advance`] is due without further input.
    pub fn poll_timeout(&self) -> Option<Time> {
        let stable_at = self.unstable_links.first().map(|(until, _)| *until);
        stable_at.into_iter().chain(self.has_input.then_some(self.next_round_at)).min()
    }

    fn run_round(&mut self, now: Time) {
        let have_labels_changed = self.pruner.update_labels();
        if have_labels_changed {
            for link in self.edges.keys().copied().collect::<Vec<_>>() {
                self.update_edge(now, link, |_| {});
            }
        }
        while let Some(&(level, link)) = self.push_order.first().filter(|_| self.excess > Amount::ZERO) {
            self.level = self.level.max(level);
            let residual = self.edges[&link].get_residual(&self.pruner.get_labels());
            let amount = residual.map_or(Amount::ZERO, |(_, amount)| amount.min(self.excess));
            self.unsent_links.insert(link);
            self.update_edge(now, link, |edge| {
                edge.outflow += amount;
                edge.unsent_push += amount;
            });
        }
        if have_labels_changed || self.level >= self.announced_level + ANNOUNCE_STEP {
            self.announced_level = self.level;
            self.unsent_links.extend(self.edges.iter().filter_map(|(link, edge)| edge.get_role().map(|_| *link)));
        }
        for link in std::mem::take(&mut self.unsent_links) {
            let Some(edge) = self.edges.get_mut(&link) else { continue };
            let push = std::mem::take(&mut edge.unsent_push);
            self.messages.push((link, PlanMessage { push, level: self.level, labels: self.pruner.get_labels() }));
        }
    }

    /// Applies `change` to the edge of `link`, makes the pushes that it forces, and updates every index.
    fn update_edge(&mut self, now: Time, link: LinkId, change: impl FnOnce(&mut Edge)) {
        let Some(edge) = self.edges.get_mut(&link) else { return };
        let (old_outflow, old_peer, labels) = (edge.outflow, edge.get_peer(), self.pruner.get_labels());
        change(edge);
        while let Some((_, amount)) = edge.get_residual(&labels).filter(|&(level, _)| self.level > level) {
            edge.outflow += amount;
            edge.unsent_push = Amount(edge.unsent_push.0.saturating_add(amount.0));
            self.unsent_links.insert(link);
        }
        self.excess += old_outflow - edge.outflow;
        self.pruner.replace_edge(old_peer, edge.get_peer());
        if let Some(level) = edge.push_level {
            self.push_order.remove(&(level, link));
        }
        edge.push_level = edge.get_residual(&labels).map(|(level, _)| level);
        self.push_order.extend(edge.push_level.map(|level| (level, link)));
        if (edge.outflow - edge.reference_outflow).abs().0 > edge.reference_outflow.abs().0 / 4 {
            edge.reference_outflow = edge.outflow;
            if let Some(until) = edge.unstable_until.replace(now + STABLE_TIME) {
                self.unstable_links.remove(&(until, link));
            }
            self.unstable_links.insert((now + STABLE_TIME, link));
        }
        self.changed_links.insert(link);
        self.has_input = true;
    }
}

/// Converts between an outflow and the plan of the edge in `role`.
fn orient_amount(role: Role, amount: Amount) -> Amount {
    if role == Role::Debtor { amount } else { -amount }
}
