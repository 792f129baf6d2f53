//! Search: two trees of probes, the matches where they meet, and the claim around each loop.
//!
//! A node joins only one tree of a search, so a loop along both trees visits no node twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use sinbrook_ledger::{Amount, LinkId, Time};

use super::claim::Claims;
use super::clock::Clock;
use super::edges::Edges;
use super::message::{DeadEnd, Loop, Probe};
use super::origin::{Origin, draw_exponential};
use super::{ClaimId, DiscoveryMessage, DiscoveryOutput, Role};

/// The most edges on which a relay forwards a probe.
const MAX_FANOUT: usize = 4;
/// The most edges on which an origin sends a probe in each direction.
const MAX_ORIGIN_FANOUT: usize = 8;
/// Probes draw their edges from a sample of this size, so that a hub's work does not grow with its degree.
const SAMPLE_SIZE: usize = 16;
/// The most probes that a node sends for one search, counting those after dead ends.
const MAX_CHILDREN: usize = 32;
/// The ticks for which a node avoids an overloaded hub, for each second of its queueing delay. With a fixed time, the
/// answers to dropped probes alone can keep the hub overloaded.
const AVOIDED_TICKS_PER_SECOND: f64 = 20.0;
const MAX_AVOIDED_TICKS: f64 = 10.0;
/// Edges are drawn in proportion to this power of their available amount.
const WEIGHT_EXPONENT: f64 = 2.0;
/// A claim continues while its amount is at least this fraction of the floor.
const MIN_CLAIM_RATIO: f64 = 0.7;
/// The budget to learn from a loop, as a multiple of the least that would have found it.
const BUDGET_MARGIN: f64 = 4.5;
/// The most matches of one search that pass a node.
const MAX_ROUTES: usize = 16;
/// The ticks for which a node keeps a visit: twice what probe, match and claim take on the longest loop.
const VISIT_LIFETIME: f64 = 1000.0;
/// A node keeps this many visits, and four more for each link.
const BASE_VISIT_COUNT: usize = 1024;

/// What a node remembers of the first probe of a search.
#[derive(Debug)]
struct Visit {
    probe: Probe,
    /// The link toward the origin; `None` at the origin.
    parent: Option<LinkId>,
    /// The links on which the node sent probes, in order. At the origin the index is the branch.
    children: Vec<LinkId>,
    /// The matches that came through, which their claims have not yet followed.
    routes: Vec<Route>,
}

impl Visit {
    fn take_route(&mut self, claim_id: ClaimId) -> Option<Route> {
        let index = self.routes.iter().position(|route| route.claim_id == claim_id)?;
        Some(self.routes.swap_remove(index))
    }

    /// Returns whether a loop of `amount` is large enough for a lift.
    fn is_sufficient(&self, amount: Amount) -> bool {
        amount.0 as f64 >= self.probe.terms.floor.0 as f64 * MIN_CLAIM_RATIO
    }
}

#[derive(Debug)]
struct Route {
    claim_id: ClaimId,
    downstream: LinkId,
    amount: Amount,
    matched_at: Time,
}

/// A node's own searches, and its part in those of others.
#[derive(Debug)]
pub struct Search {
    pub origin: Origin,
    /// This node's share in the path load of the probes that it sends.
    pub own_load: u16,
    random: Xoshiro256PlusPlus,
    visits: BTreeMap<u64, Visit>,
    /// The tick at which each visit expires, and its search. Visits expire lazily, without a timer.
    expiries: VecDeque<(f64, u64)>,
    tick: f64,
}

impl Search {
    pub fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let origin = Origin::new(&mut random);
        Self { origin, own_load: 0, random, visits: BTreeMap::new(), expiries: VecDeque::new(), tick: 0.0 }
    }

    /// Moves to `tick`, and drops the visits that have expired or are too many.
    pub fn set_tick(&mut self, tick: f64, edges: &Edges) {
        self.tick = tick;
        self.origin.set_tick(tick);
        let max_count = BASE_VISIT_COUNT + 4 * edges.get_link_count();
        while let Some((_, search_id)) =
            self.expiries.pop_front_if(|expiry| expiry.0 <= tick || self.visits.len() > max_count)
        {
            self.visits.remove(&search_id);
        }
    }

    /// Returns whether this node already takes part in a search.
    pub fn has_visit(&self, search_id: u64) -> bool {
        self.visits.contains_key(&search_id)
    }

    /// Starts a search if one is due.
    pub fn advance(&mut self, edges: &mut Edges, clock: &mut Clock) {
        let terms = self.origin.poll_search(edges, &mut self.random);
        let Some(terms) = terms.filter(|terms| clock.admit_search(terms.search_id)) else { return };
        let budget = terms.budget;
        let probe =
            Probe { terms, role: Role::Creditor, width: Amount::MAX, budget, branch: 0, hop_count: 0, path_load: 0 };
        self.insert_visit(probe, None);
        for role in [Role::Debtor, Role::Creditor] {
            self.forward_probe(edges, terms.search_id, role, budget);
        }
    }

    /// Adds this node to the probe's tree, or reports a loop if it is in the other tree.
    pub fn handle_probe(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, probe: Probe) {
        let width = probe.width.min(edges.get_available(link, probe.role.get_opposite()));
        let probe = Probe { width, ..probe };
        if !probe.is_valid() || !edges.admit_probe(now, link, probe.budget) {
            return;
        }
        let Some(visit) = self.visits.get(&probe.terms.search_id) else {
            if self.origin.handle_probe(edges, &probe) {
                self.insert_visit(probe, Some(link));
                self.forward_probe(edges, probe.terms.search_id, probe.role, probe.budget);
            }
            return;
        };
        let Some(parent) = visit.parent.filter(|_| visit.probe.role != probe.role) else { return };
        let Some(mut found) = join_paths(&probe, &visit.probe, ClaimId(self.random.random())) else { return };
        found.amount = found.amount.min(edges.get_available(parent, probe.role));
        match probe.role {
            Role::Debtor => self.forward_match(now, edges, claims, link, found),
            // The probes have crossed on this link, and the creditor reports the loop.
            Role::Creditor if visit.children.contains(&link) => {}
            Role::Creditor if visit.is_sufficient(found.amount) => {
                edges.send_message(link, DiscoveryMessage::Match(found))
            }
            Role::Creditor => {}
        }
    }

    /// Spends the budget of a probe that has come back on another edge. Later searches try the edge again, because
    /// remembered dead ends renew each other around a loop.
    pub fn handle_dead_end(&mut self, now: Time, edges: &mut Edges, link: LinkId, dead_end: DeadEnd) {
        let DeadEnd { search_id, role, budget } = dead_end;
        let Some(visit) = self.visits.get(&search_id).filter(|visit| visit.children.contains(&link)) else { return };
        let is_valid = budget < visit.probe.budget && (visit.parent.is_none() || role == visit.probe.role);
        if is_valid && edges.admit_probe(now, link, budget) {
            self.forward_probe(edges, search_id, role, budget);
        }
    }

    /// Briefly stops probes to an overloaded hub, which cannot slow the distant origins that most of them come from.
    pub fn avoid_link(&self, edges: &mut Edges, link: LinkId, delay: Duration) {
        edges.avoid_link(link, self.tick + (delay.as_secs_f64() * AVOIDED_TICKS_PER_SECOND).min(MAX_AVOIDED_TICKS));
    }

    /// Takes a match from a node to which this one sent a probe.
    pub fn handle_match(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, found: Loop) {
        let is_expected = |visit: &Visit| visit.probe.role == Role::Creditor && visit.children.contains(&link);
        if found.is_valid() && self.visits.get(&found.search_id).is_some_and(is_expected) {
            self.forward_match(now, edges, claims, link, found);
        }
    }

    /// Passes a claim on, or starts the lift if it has returned to its origin. Otherwise releases it.
    pub fn handle_claim(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, found: Loop) {
        if self.grant_claim(now, edges, claims, link, found).is_none() {
            edges.send_message(link, DiscoveryMessage::Release(found.claim_id));
        }
    }

    fn grant_claim(
        &mut self,
        now: Time,
        edges: &mut Edges,
        claims: &mut Claims,
        link: LinkId,
        found: Loop,
    ) -> Option<()> {
        let Loop { claim_id, hop_count, .. } = found;
        let visit = self.visits.get_mut(&found.search_id).filter(|_| found.is_valid())?;
        let route = visit.take_route(claim_id);
        if visit.parent.is_none() {
            let Route { downstream, matched_at, .. } = route?;
            let (_, amount) = claims.get_held(claim_id, Role::Debtor).filter(|held| held.0 == link)?;
            let (amount, claim_duration) = (amount.min(found.amount), now - matched_at);
            edges.push_output(DiscoveryOutput::StartLift {
                claim_id,
                downstream,
                upstream: link,
                amount,
                hop_count: hop_count.into(),
                claim_duration,
            });
            self.origin.handle_lift();
        } else {
            let downstream = if visit.probe.role == Role::Creditor { route?.downstream } else { visit.parent? };
            send_claim(now, edges, claims, visit, [link, downstream], found)?;
        }
        self.origin.handle_claim(found.needed_budget, hop_count);
        Some(())
    }

    fn insert_visit(&mut self, probe: Probe, parent: Option<LinkId>) {
        self.expiries.push_back((self.tick + VISIT_LIFETIME, probe.terms.search_id));
        self.visits.insert(probe.terms.search_id, Visit { probe, parent, children: Vec::new(), routes: Vec::new() });
    }

    /// Draws unused edges and divides `budget` among them in proportion to their amounts, or reports a dead end.
    fn forward_probe(&mut self, edges: &mut Edges, search_id: u64, role: Role, budget: u16) {
        let Some(visit) = self.visits.get_mut(&search_id).filter(|_| budget > 0) else { return };
        let Some(hop_count) = visit.probe.hop_count.checked_add(1) else { return };
        let (terms, path_load) = (visit.probe.terms, visit.probe.extend_path_load(self.own_load));
        let mut chosen: Vec<_> = (edges.get_at_least(role, terms.floor).sample(&mut self.random, SAMPLE_SIZE))
            .filter(|(_, link)| !edges.is_avoided(*link, self.tick) && !visit.children.contains(link))
            .map(|&(available, link)| {
                (draw_exponential(&mut self.random) / (available.0 as f64).powf(WEIGHT_EXPONENT), available, link)
            })
            .collect();
        if let Some(parent) = visit.parent.filter(|_| chosen.is_empty()) {
            edges.send_message(parent, DiscoveryMessage::DeadEnd(DeadEnd { search_id, role, budget: budget - 1 }));
        }
        let max_fanout = if visit.parent.is_none() { MAX_ORIGIN_FANOUT } else { MAX_FANOUT };
        let fanout = usize::from(budget / (u16::from(terms.branch_budget) + 1)).clamp(1, max_fanout);
        chosen.sort_by(|left, right| left.0.total_cmp(&right.0));
        chosen.truncate(fanout.min(MAX_CHILDREN - visit.children.len()));
        let total: Amount = chosen.iter().map(|edge| edge.1).sum();
        let spare_budget = i64::from(budget) - chosen.len() as i64;
        for (_, available, link) in chosen {
            let budget = (spare_budget * available.0 / total.0) as u16;
            let branch = if visit.parent.is_none() { visit.children.len() as u8 } else { visit.probe.branch };
            let width = visit.probe.width.min(available);
            visit.children.push(link);
            let probe = Probe { terms, role, width, budget, branch, hop_count, path_load };
            edges.send_message(link, DiscoveryMessage::Probe(probe));
        }
    }

    /// Passes a match toward the origin, which claims the loop at once.
    fn forward_match(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, downstream: LinkId, found: Loop) {
        let Some(visit) = self.visits.get_mut(&found.search_id) else { return };
        let Some(upstream) = visit.parent.or(visit.children.get(usize::from(found.branch)).copied()) else { return };
        let payable = edges.get_available(upstream, Role::Debtor);
        let amount = found.amount.min(payable).min(edges.get_available(downstream, Role::Creditor));
        // A match is dropped if wider ones already add up to twice the upstream edge.
        let wider: Amount = visit.routes.iter().map(|route| route.amount).filter(|&other| other >= amount).sum();
        if !visit.is_sufficient(amount) || visit.routes.len() == MAX_ROUTES {
            return;
        }
        let found = Loop { amount, ..found };
        match visit.parent {
            Some(parent) if wider < payable + payable => edges.send_message(parent, DiscoveryMessage::Match(found)),
            None if self.origin.accept_match(found.search_id, found.hop_count)
                && send_claim(now, edges, claims, visit, [upstream, downstream], found).is_some() => {}
            _ => return,
        }
        visit.routes.push(Route { claim_id: found.claim_id, downstream, amount, matched_at: now });
    }
}

/// Returns the loop of two probes that have reached the same node in opposite directions, if its length is valid.
fn join_paths(probe: &Probe, other: &Probe, claim_id: ClaimId) -> Option<Loop> {
    let spare_factor = ((f64::from(probe.budget) + 1.0) * (f64::from(other.budget) + 1.0)).sqrt();
    let found = Loop {
        search_id: probe.terms.search_id,
        claim_id,
        amount: probe.width.min(other.width),
        needed_budget: (f64::from(probe.terms.budget) / spare_factor * BUDGET_MARGIN) as u16,
        branch: if probe.role == Role::Debtor { probe.branch } else { other.branch },
        hop_count: probe.hop_count.checked_add(other.hop_count)?,
    };
    found.is_valid().then_some(found)
}

/// Claims what is left of this node's upstream and downstream edge, and sends the claim on. Returns `None` if that is
/// too little, or if the claim has been here before.
fn send_claim(
    now: Time,
    edges: &mut Edges,
    claims: &mut Claims,
    visit: &Visit,
    [upstream, downstream]: [LinkId; 2],
    found: Loop,
) -> Option<()> {
    let available = edges.get_available(upstream, Role::Debtor).min(edges.get_available(downstream, Role::Creditor));
    let found = Loop { amount: found.amount.min(available), ..found };
    if !visit.is_sufficient(found.amount) || claims.contains(found.claim_id) {
        return None;
    }
    claims.hold_amount(now, edges, found.claim_id, found.hop_count, [upstream, downstream], found.amount);
    edges.send_message(downstream, DiscoveryMessage::Claim(found));
    Some(())
}
