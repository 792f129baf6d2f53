//! Pruning and planning: neighbours agree on a circulation that is close to the maximum.
//!
//! This is distributed push-relabel. Each edge has a plan between zero and its debt, and each node has a level. A
//! node's *excess* is its planned receivables minus its planned payables. It pushes excess toward the lowest levels, by
//! planning more of a payable or less of a receivable. When no excess is left, the plan is a circulation.
//!
//! Inputs only record changes. The work is done in paced rounds, each of which sends at most one message on
//! each link.

mod activity;
mod batch;
mod convergence;
mod edge;
mod lease;
mod level;
mod lifted;
mod outbox;
mod pace;
mod prune;
mod round;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};
use sinbrook_ledger::{Amount, LinkId, Time};

use super::{Debts, Role};
use activity::Activity;
use batch::Topic;
use edge::{Edge, Residual};
use lease::{Heartbeat, Lease};
use level::Level;
use lifted::Lifted;
use outbox::Outbox;
use pace::Pacer;
use prune::{Distances, Labels, Pruner};

/// The bound on an edge's outflow in either direction. Honest pushes that cross stay far below it.
const MAX_OUTFLOW: Amount = Amount(16 * Amount::MAX.0);

/// A message between the [`Planner`] of two neighbours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlanMessage {
    /// The amount by which the sender has raised its outflow.
    push: Amount,
    level: i64,
    /// The level to which the sender asks the receiver to rise, if that is new.
    request: Option<i64>,
    activity: Activity,
    /// Present if it has changed.
    labels: Option<LabelUpdate>,
    /// By [`Topic`].
    heartbeats: [Option<Heartbeat>; 2],
}

/// What a node knows of the graph beyond its neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct LabelUpdate {
    labels: Labels,
    distances: Distances,
    size_sketch: u64,
}

impl PlanMessage {
    /// Returns the name under which statistics count this message.
    pub fn get_kind(&self) -> &'static str {
        match self.labels {
            _ if self.push > Amount::ZERO => "push",
            Some(_) => "label",
            None if self.request.is_some() => "request",
            None if self.heartbeats != [None; 2] => "heartbeat",
            None => "level",
        }
    }

    /// Returns whether a neighbour that does not acknowledge this message must leave the plan.
    pub fn needs_acknowledgement(&self) -> bool {
        self.push > Amount::ZERO || self.labels.is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    /// No link is up.
    Idle,
    /// Waits for the other links, because a plan for part of the graph is wrong for the whole.
    Starting {
        deadline: Time,
    },
    /// Plans, but neither prunes nor lifts until the labels are stable.
    Pruning {
        changed_at: Time,
    },
    Planning,
}

/// One node's part of the plan.
#[derive(Debug)]
pub struct Planner {
    stage: Stage,
    /// The number of the node's links, and of those that are up.
    link_count: usize,
    edge_count: usize,
    /// By link index; `None` outside an epoch.
    edges: Vec<Option<Edge>>,
    pacer: Pacer,
    has_input: bool,

    random: SmallRng,
    /// Created in the first round, when the node knows its degree.
    pruner: Option<Pruner>,
    have_labels_changed: bool,
    /// The number of edges with [`Edge::awaits_labels`].
    awaited_label_count: usize,

    level: Level,
    /// The level and the target at the end of the last round.
    announced_level: i64,
    requested_target: i64,
    excess: i128,
    /// The sum of the planned payables.
    throughput: i128,
    /// The plan has converged, and is not outdated.
    is_liftable: bool,
    lifted: Lifted,
    /// When to look again at the excess or the target that the last round left because of the node's lifts.
    suspended_until: Option<Time>,
    residuals: BTreeSet<(Residual, LinkId)>,
    /// The largest activity, and that of the largest push, since the last round.
    neighbour_activity: Activity,
    received_activity: Activity,

    /// By [`Topic`].
    leases: [Lease; 2],
    /// The links with debt that waits for the next batch.
    deferred_links: BTreeSet<LinkId>,
    /// The sum of that debt.
    deferred: i128,
    /// The lost links for which lifts wait, and until when.
    outages: BTreeMap<LinkId, Time>,

    changed_links: BTreeSet<LinkId>,
    outbox: Outbox,
    messages: VecDeque<(LinkId, PlanMessage)>,
}

impl Planner {
    /// Creates the state of a node without links.
    pub fn new(seed: u64) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self {
            stage: Stage::Idle,
            link_count: 0,
            edge_count: 0,
            edges: Vec::new(),
            pacer: Pacer::default(),
            has_input: false,
            pruner: None,
            have_labels_changed: false,
            awaited_label_count: 0,
            level: Level::new(random.random()),
            announced_level: 0,
            requested_target: 0,
            excess: 0,
            throughput: 0,
            deferred: 0,
            is_liftable: false,
            lifted: Lifted::default(),
            suspended_until: None,
            residuals: BTreeSet::new(),
            neighbour_activity: Activity::default(),
            received_activity: Activity::default(),
            leases: Default::default(),
            deferred_links: BTreeSet::new(),
            outages: BTreeMap::new(),
            changed_links: BTreeSet::new(),
            outbox: Outbox::default(),
            messages: VecDeque::new(),
            random,
        }
    }

    /// Takes the number of the node's links. The planner starts when all are up, or after a timeout.
    pub fn set_link_count(&mut self, link_count: usize) {
        self.link_count = link_count;
    }

    /// Starts an epoch of `link` with an empty plan.
    pub fn handle_link_up(&mut self, now: Time, link: LinkId, debts: Debts, round_trip: Duration) {
        self.handle_link_down(link);
        self.outages.remove(&link);
        if self.stage == Stage::Idle {
            self.stage = Stage::Starting { deadline: now + round::NEIGHBOUR_TIMEOUT };
        }
        self.pacer.add_round_trip(round_trip);
        if matches!(self.stage, Stage::Starting { .. }) {
            self.pacer.delay_first_round(now, self.random.random());
        }
        self.edges.resize(self.edges.len().max(link.get_index() + 1), None);
        self.edges[link.get_index()] = Some(Edge::default());
        self.edge_count += 1;
        self.update_edge(link, |edge| edge.debts = debts);
    }

    /// Ends the epoch of `link`, and drops its plan and claims.
    pub fn handle_link_down(&mut self, link: LinkId) {
        if self.get_edge(link).is_none() {
            return;
        }
        self.update_edge(link, |edge| *edge = Edge::default());
        self.edges[link.get_index()] = None;
        self.edge_count -= 1;
        self.messages.retain(|(receiver, _)| *receiver != link);
        if self.edge_count == 0 {
            // Labels and levels of an earlier graph would only slow the next plan.
            *self = Self { excess: self.excess, link_count: self.link_count, ..Self::new(self.random.random()) };
        }
    }

    /// Takes new debts together with a change of the plan that both ends apply for the same log entry: negative for a
    /// reservation, positive for its abort. Any other new payable waits for the next batch.
    pub fn handle_debts(&mut self, now: Time, link: LinkId, debts: Debts, plan_change: Option<(Role, Amount)>) {
        if let Some((Role::Debtor, change)) = plan_change.filter(|(_, change)| *change < Amount::ZERO) {
            self.lifted.add(now, -change, self.pacer.get_lift_half_life());
        }
        let Some(old) = self.get_edge(link).cloned() else { return };
        self.update_edge(link, |edge| {
            match plan_change {
                Some((role, amount)) => edge.outflow += orient_amount(role, amount),
                None => edge.deferred += debts.payable - edge.debts.payable,
            }
            edge.deferred = edge.deferred.min(debts.payable).max(Amount::ZERO);
            edge.debts = debts;
        });
        if self.get_edge(link).is_some_and(|edge| edge.deferred > old.deferred) {
            self.deferred_links.insert(link);
            // More debt on a pruned edge closes no cycle, so other invoices need not wait for it.
            if !old.is_pruned || old.get_role() != Some(Role::Debtor) {
                self.renew_lease(now, Topic::Invoicing);
            }
        }
    }

    /// Takes a neighbour's message, whose values may be arbitrary.
    pub fn handle_message(&mut self, now: Time, link: LinkId, message: PlanMessage) {
        let push = message.push.clamp(Amount::ZERO, MAX_OUTFLOW);
        let peer_level = self.level.handle_peer_level(message.level, push > Amount::ZERO);
        let request = message.request.unwrap_or_default();
        self.level.handle_request(request);
        self.neighbour_activity = self.neighbour_activity.max(message.activity);
        if push > Amount::ZERO {
            self.received_activity = self.received_activity.max(message.activity.with_amount(push).increment_age());
        }
        self.update_edge(link, |edge| {
            edge.outflow = (edge.outflow - push).max(-MAX_OUTFLOW);
            edge.peer_level = peer_level;
            edge.peer_request = edge.peer_request.max(request);
            if let Some(update) = message.labels {
                (edge.peer_labels, edge.peer_distances) = (Some(update.labels), update.distances);
            }
        });
        if let Some(update) = message.labels {
            self.have_labels_changed |= self.level.merge_size_sketch(update.size_sketch);
        }
        for (topic, heartbeat) in batch::TOPICS.into_iter().zip(message.heartbeats) {
            heartbeat.inspect(|&heartbeat| self.handle_heartbeat(now, link, topic, heartbeat));
        }
    }

    /// Takes the node's smoothed queueing delay, by which planning paces itself.
    pub fn set_queueing_delay(&mut self, delay: Duration) {
        self.pacer.set_queueing_delay(delay);
    }

    /// Takes the time that load adds to a tick of the search. The intervals between lifts grow with it.
    pub fn set_search_delay(&mut self, delay: Duration) {
        self.pacer.search_delay = delay;
    }

    /// Adds to the node's excess, to offset a lift that has changed only one of its two edges so far.
    pub fn adjust_excess(&mut self, change: Amount) {
        self.excess += i128::from(change.0);
        self.has_input |= self.excess > 0;
    }

    /// Changes the claimed part of the plan on the edge on which this node is the creditor. It is never pushed back.
    pub fn adjust_claimed(&mut self, link: LinkId, change: Amount) {
        self.update_edge(link, |edge| edge.claimed = (edge.claimed + change).max(Amount::ZERO));
    }

    /// Returns the plan of an edge, including its claimed part.
    pub fn get_plan(&self, link: LinkId, role: Role) -> Amount {
        self.get_edge(link).map_or(Amount::ZERO, |edge| orient_amount(role, edge.outflow).max(Amount::ZERO))
    }

    /// Returns the unclaimed plan of an edge that has converged enough to be lifted.
    pub fn get_available(&self, link: LinkId, role: Role) -> Amount {
        let edge = self.get_edge(link).filter(|_| self.is_liftable);
        edge.map_or(Amount::ZERO, |edge| {
            let debt = if role == Role::Debtor { edge.debts.payable } else { edge.debts.receivable };
            (orient_amount(role, edge.outflow).min(debt) - edge.claimed).max(Amount::ZERO)
        })
    }

    /// Returns the next link on which [`Planner::get_available`] changed, for whatever cause.
    pub fn poll_changed_link(&mut self) -> Option<LinkId> {
        self.changed_links.pop_first()
    }

    /// Does the work that inputs and timers have made due.
    pub fn advance(&mut self, now: Time) {
        self.advance_leases(now);
        if self.get_round_time().is_some_and(|round_at| round_at <= now) {
            self.run_round(now);
        }
        if self.may_converge() {
            self.pacer.advance(now);
        }
        let is_liftable = self.pacer.get_convergence_time().is_none() && !self.has_outdated_plan(now);
        if is_liftable != std::mem::replace(&mut self.is_liftable, is_liftable) {
            if is_liftable {
                self.level.drop_target();
            }
            let is_planned = |link: &LinkId| self.get_edge(*link).is_some_and(|edge| edge.outflow != Amount::ZERO);
            let planned_links: Vec<_> = self.list_links().filter(is_planned).collect();
            self.changed_links.extend(planned_links);
        }
    }

    /// Returns the next message to send.
    pub fn poll_message(&mut self) -> Option<(LinkId, PlanMessage)> {
        self.messages.pop_front()
    }

    /// Returns when [`Planner::advance`] is due without further input.
    pub fn poll_timeout(&self) -> Option<Time> {
        let converges_at = self.pacer.get_convergence_time().filter(|_| self.may_converge());
        [self.get_round_time(), self.get_lease_timeout(), converges_at].into_iter().flatten().min()
    }

    fn may_converge(&self) -> bool {
        self.stage == Stage::Planning || self.pacer.is_overdue()
    }

    fn is_deep(&self) -> bool {
        self.pruner.as_ref().is_some_and(Pruner::is_deep)
    }

    fn get_edge(&self, link: LinkId) -> Option<&Edge> {
        self.edges.get(link.get_index())?.as_ref()
    }

    fn list_links(&self) -> impl Iterator<Item = LinkId> + use<> {
        (0..self.edges.len() as u32).map(LinkId)
    }

    /// Applies `change` to the edge of `link`, and updates everything that is derived from it.
    fn update_edge(&mut self, link: LinkId, change: impl FnOnce(&mut Edge)) {
        let Some(Some(edge)) = self.edges.get_mut(link.get_index()) else { return };
        let old = edge.clone();
        change(edge);
        if let Some(pruner) = &mut self.pruner {
            if let Some((role, labels)) = edge.get_role().zip(edge.peer_labels) {
                self.have_labels_changed |= pruner.merge_labels(role, &labels, &edge.peer_distances);
            }
            edge.compare_labels(&pruner.get_labels(), self.stage == Stage::Planning && !self.have_labels_changed);
        }
        self.awaited_label_count += usize::from(edge.awaits_labels);
        self.awaited_label_count -= usize::from(old.awaits_labels);
        self.excess += i128::from((old.outflow - edge.outflow).0);
        self.deferred += i128::from((edge.deferred - old.deferred).0);
        self.throughput += i128::from(edge.outflow.0.max(0) - old.outflow.0.max(0));
        let [old_residual, residual] = [&old, edge].map(|edge| Some((edge.get_residual()?, link)));
        if residual != old_residual {
            old_residual.inspect(|key| _ = self.residuals.remove(key));
            self.residuals.extend(residual);
        }
        if (edge.outflow, edge.claimed, edge.debts) != (old.outflow, old.claimed, old.debts) {
            self.changed_links.insert(link);
        }
        self.queue_message(link);
        self.has_input = true;
    }
}

/// Converts between an outflow and the plan of the edge in `role`.
fn orient_amount(role: Role, amount: Amount) -> Amount {
    if role == Role::Debtor { amount } else { -amount }
}
