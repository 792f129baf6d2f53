//! The plan as searches and claims see it: each edge's available amount, sorted.

use std::collections::VecDeque;
use std::time::Duration;

use sinbrook_ledger::{Amount, LinkId, Time};

use super::plan::Planner;
use super::{Debts, DiscoveryMessage, DiscoveryOutput, Role};

/// The most claims and unsettled lifts on one link. It keeps the link below its limit of open reservations.
const MAX_CLAIMS_PER_LINK: u8 = 48;
/// How much of a neighbour's quota a probe uses for each probe that it may cause, and for [`PROBE_OVERHEAD`] more.
const QUOTA_PER_PROBE: Duration = Duration::from_micros(20);
const PROBE_OVERHEAD: u32 = 16;
/// How far a neighbour may run ahead of its quota.
const QUOTA_BURST: Duration = Duration::from_millis(500);
/// How many of the widest edges in each role count toward a node's capacity.
const CAPACITY_EDGE_COUNT: usize = 8;

/// The state of one link during an epoch.
#[derive(Clone, Copy, Debug, Default)]
struct LinkState {
    /// The amounts under which the link's edges stand in [`Edges::sorted`], by role.
    available: [Amount; 2],
    /// What the creditor has claimed of this node's payable. The planner counts claims only at the creditor's end.
    claimed_payable: Amount,
    claim_count: u8,
    /// The part of the plan that has been available.
    known_plan: Amount,
    round_trip: Duration,
    /// The tick until which the neighbour gets no probes.
    avoided_until: f64,
    /// The time until which the neighbour has used up its quota of probes.
    quota_time: Time,
}

/// The planner, an index of its edges, and the queue of outputs.
#[derive(Debug)]
pub struct Edges {
    pub planner: Planner,
    /// By link index; `None` outside an epoch.
    links: Vec<Option<LinkState>>,
    /// By role: the edges with an available amount, in ascending order of it.
    sorted: [Vec<(Amount, LinkId)>; 2],
    /// See [`Edges::take_growth`].
    growth: Option<Amount>,
    outputs: VecDeque<DiscoveryOutput>,
}

impl Edges {
    pub fn new(seed: u64) -> Self {
        Self {
            planner: Planner::new(seed),
            links: Vec::new(),
            sorted: Default::default(),
            growth: None,
            outputs: VecDeque::new(),
        }
    }

    pub fn handle_link_up(&mut self, now: Time, link: LinkId, debts: Debts, round_trip: Duration) {
        self.links.resize(self.links.len().max(link.get_index() + 1), None);
        self.links[link.get_index()].get_or_insert_default().round_trip = round_trip;
        self.planner.handle_link_up(now, link, debts, round_trip);
    }

    pub fn handle_link_down(&mut self, link: LinkId) {
        if self.is_up(link) {
            self.planner.handle_link_down(link);
            self.set_available(link, [Amount::ZERO; 2]);
            self.links[link.get_index()] = None;
        }
    }

    pub fn is_up(&self, link: LinkId) -> bool {
        self.get_link(link).is_some()
    }

    /// Returns how much a new claim can take of an edge.
    pub fn get_available(&self, link: LinkId, role: Role) -> Amount {
        self.get_link(link).map_or(Amount::ZERO, |state| state.available[role as usize])
    }

    /// Returns the edges on which at least `floor` is available, the widest last.
    pub fn get_at_least(&self, role: Role, floor: Amount) -> &[(Amount, LinkId)] {
        let sorted = &self.sorted[role as usize];
        &sorted[sorted.partition_point(|&(available, _)| available < floor)..]
    }

    /// Sends no probes on `link` until `tick`.
    pub fn avoid_link(&mut self, link: LinkId, tick: f64) {
        if let Some(Some(state)) = self.links.get_mut(link.get_index()) {
            state.avoided_until = tick;
        }
    }

    pub fn is_avoided(&self, link: LinkId, tick: f64) -> bool {
        self.get_link(link).is_some_and(|state| tick < state.avoided_until)
    }

    pub fn get_round_trip(&self, link: LinkId) -> Duration {
        self.get_link(link).map_or(Duration::ZERO, |state| state.round_trip)
    }

    pub fn get_link_count(&self) -> usize {
        self.links.len()
    }

    fn get_widest(&self, role: Role) -> Amount {
        self.sorted[role as usize].last().map_or(Amount::ZERO, |edge| edge.0)
    }

    /// Returns whether exactly one edge in each role has an available amount.
    pub fn is_chain(&self) -> bool {
        self.sorted.iter().all(|sorted| sorted.len() == 1)
    }

    /// Returns the most that one loop through this node can carry.
    pub fn get_width(&self) -> Amount {
        self.get_widest(Role::Debtor).min(self.get_widest(Role::Creditor))
    }

    /// Returns the most that the loops of one search from this node can carry.
    pub fn get_capacity(&self) -> Amount {
        let [payable, receivable]: [Amount; 2] =
            self.sorted.each_ref().map(|sorted| sorted.iter().rev().take(CAPACITY_EDGE_COUNT).map(|edge| edge.0).sum());
        payable.min(receivable)
    }

    /// If the planner has made more available since the last call, returns the most new plan on one edge. Plan that was
    /// available before and was withheld for a while is not new.
    pub fn take_growth(&mut self) -> Option<Amount> {
        self.growth.take()
    }

    /// Charges a probe with `budget` to the neighbour's quota. Returns `false` if that is used up.
    pub fn admit_probe(&mut self, now: Time, link: LinkId, budget: u16) -> bool {
        let Some(Some(state)) = self.links.get_mut(link.get_index()) else { return false };
        let is_admitted = state.quota_time <= now + QUOTA_BURST;
        if is_admitted {
            state.quota_time = state.quota_time.max(now) + QUOTA_PER_PROBE * (u32::from(budget) + PROBE_OVERHEAD);
        }
        is_admitted
    }

    /// Changes the claimed amount of an edge, and the number of claims on its link.
    pub fn adjust_claimed(&mut self, link: LinkId, role: Role, change: Amount, count_change: i8) {
        let Some(Some(state)) = self.links.get_mut(link.get_index()) else { return };
        state.claim_count = state.claim_count.saturating_add_signed(count_change);
        match role {
            Role::Debtor => state.claimed_payable += change,
            Role::Creditor => self.planner.adjust_claimed(link, change),
        }
        self.refresh_link(link);
    }

    /// Brings the index up to date with the planner.
    pub fn refresh_index(&mut self) {
        while let Some(link) = self.planner.poll_changed_link() {
            let previous = self.get_link(link).map(|state| state.available);
            self.refresh_link(link);
            let Some(Some(state)) = self.links.get_mut(link.get_index()) else { continue };
            let plan = self.planner.get_plan(link, Role::Debtor) + self.planner.get_plan(link, Role::Creditor);
            if previous
                .is_some_and(|[payable, receivable]| state.available[0] > payable || state.available[1] > receivable)
            {
                self.growth = self.growth.max(Some((plan - state.known_plan).max(Amount::ZERO)));
                state.known_plan = plan;
            }
            state.known_plan = state.known_plan.min(plan);
        }
    }

    /// Queues `message`, unless the epoch of `link` has ended.
    pub fn send_message(&mut self, link: LinkId, message: DiscoveryMessage) {
        if self.is_up(link) {
            self.push_output(DiscoveryOutput::Send(link, message));
        }
    }

    pub fn push_output(&mut self, output: DiscoveryOutput) {
        self.outputs.push_back(output);
    }

    pub fn poll_output(&mut self) -> Option<DiscoveryOutput> {
        let plan_message = self.planner.poll_message();
        plan_message
            .map(|(link, message)| DiscoveryOutput::Send(link, DiscoveryMessage::Plan(message)))
            .or_else(|| self.outputs.pop_front())
    }

    fn get_link(&self, link: LinkId) -> Option<&LinkState> {
        self.links.get(link.get_index())?.as_ref()
    }

    fn refresh_link(&mut self, link: LinkId) {
        let Some(state) = self.get_link(link) else { return };
        let payable = self.planner.get_available(link, Role::Debtor) - state.claimed_payable;
        let receivable = self.planner.get_available(link, Role::Creditor);
        let available =
            if state.claim_count >= MAX_CLAIMS_PER_LINK { [Amount::ZERO; 2] } else { [payable, receivable] };
        self.set_available(link, available.map(|amount| amount.max(Amount::ZERO)));
    }

    fn set_available(&mut self, link: LinkId, available: [Amount; 2]) {
        let Some(state) = &mut self.links[link.get_index()] else { return };
        let previous = std::mem::replace(&mut state.available, available);
        for ((sorted, old), new) in self.sorted.iter_mut().zip(previous).zip(available) {
            if old == new {
                continue;
            }
            if let Ok(index) = sorted.binary_search(&(old, link)) {
                sorted.remove(index);
            }
            if new > Amount::ZERO {
                sorted.insert(sorted.partition_point(|&edge| edge < (new, link)), (new, link));
            }
        }
    }
}
