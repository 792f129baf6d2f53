//! Search: two trees of probes, the matches where they meet, and the claim around each loop.
//!
//! A node joins only one tree of a search, so a loop along both trees visits no node twice.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::claim::Claims;
use super::edges::Edges;
use super::message::{Loop, Probe, Terms};
use super::origin::Origin;
use super::{ClaimId, DiscoveryMessage, DiscoveryOutput, Role};
use crate::{Amount, LinkId, Time};

/// The most edges on which a relay forwards a probe.
const MAX_FANOUT: usize = 4;
/// The most edges on which an origin sends a probe in each direction.
const MAX_ORIGIN_FANOUT: usize = 8;
/// Probes draw their edges from a sample of this size, so that a hub's work does not grow with its degree.
const SAMPLE_SIZE: usize = 16;
/// A relay skips edges that are narrower than its widest by more than this factor.
const MAX_WIDTH_RATIO: f64 = 4.0;
/// A claim continues while its amount is at least this fraction of the floor.
const MIN_CLAIM_RATIO: f64 = 0.7;
/// The budget to learn from a loop, as a multiple of the least that would have found it.
const BUDGET_MARGIN: f64 = 3.5;
/// The most matches of one search that pass a node.
const MAX_ROUTES: usize = 16;
/// The ticks for which a node keeps a trail: twice what probe, match and claim take on the longest loop.
const TRAIL_LIFETIME: f64 = 1000.0;
/// A node keeps this many trails, and four more for each link.
const BASE_TRAIL_COUNT: usize = 1024;

/// What a node remembers of the first probe of a search.
#[derive(Debug)]
struct Trail {
    probe: Probe,
    /// The link toward the origin; `None` at the origin.
    parent: Option<LinkId>,
    /// The links on which the node sent probes, by branch. At the origin the upstream ones come first.
    children: Vec<LinkId>,
    /// The matches that came through, which their claims have not yet followed.
    routes: Vec<Route>,
}

impl Trail {
    fn take_route(&mut self, claim_id: ClaimId) -> Option<LinkId> {
        let index = self.routes.iter().position(|route| route.claim_id == claim_id)?;
        Some(self.routes.swap_remove(index).downstream)
    }

    /// Returns whether a loop of `amount` is still worth a lift.
    fn is_enough(&self, amount: Amount) -> bool {
        amount.0 as f64 >= self.probe.terms.floor.0 as f64 * MIN_CLAIM_RATIO
    }
}

#[derive(Debug)]
struct Route {
    claim_id: ClaimId,
    downstream: LinkId,
    amount: Amount,
}

/// A node's own searches, and its part in those of others.
#[derive(Debug)]
pub struct Search {
    pub origin: Origin,
    random: Xoshiro256PlusPlus,
    trails: BTreeMap<u64, Trail>,
    /// The tick at which each trail expires, and its search. Trails expire lazily, without a timer.
    expiries: VecDeque<(f64, u64)>,
    tick: f64,
}

impl Search {
    pub fn new(seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        Self { origin: Origin::new(&mut random), random, trails: BTreeMap::new(), expiries: VecDeque::new(), tick: 0.0 }
    }

    /// Moves to `tick`, and drops the trails that have expired or are too many.
    pub fn update(&mut self, tick: f64, edges: &Edges) {
        self.tick = tick;
        self.origin.update(tick);
        let max_count = BASE_TRAIL_COUNT + 4 * edges.get_link_count();
        while let Some((_, search_id)) =
            self.expiries.pop_front_if(|expiry| expiry.0 <= tick || self.trails.len() > max_count)
        {
            self.trails.remove(&search_id);
        }
    }

    /// Starts a search if one is due.
    pub fn advance(&mut self, edges: &mut Edges) {
        let Some(terms) = self.origin.poll_search(edges, &mut self.random) else { return };
        let Terms { budget, .. } = terms;
        let probe = Probe { terms, role: Role::Creditor, width: Amount::MAX, budget, branch: 0, hop_count: 0 };
        let mut children = self.forward_probe(edges, Probe { role: Role::Debtor, ..probe });
        children.extend(self.forward_probe(edges, probe));
        self.insert_trail(probe, None, children);
    }

    /// Adds this node to the probe's tree, or reports a loop if it is in the other tree.
    pub fn handle_probe(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, probe: Probe) {
        let width = probe.width.min(edges.get_available(link, probe.role.get_opposite()));
        let probe = Probe { width, ..probe };
        if !probe.is_valid() || probe.hop_count == 0 || !edges.admit_probe(now, link, probe.budget) {
            return;
        }
        let Some(trail) = self.trails.get(&probe.terms.search_id) else {
            if self.origin.handle_probe(&probe) && !edges.get_at_least(probe.role, probe.terms.floor).is_empty() {
                let children = self.forward_probe(edges, probe);
                self.insert_trail(probe, Some(link), children);
            }
            return;
        };
        let Some(parent) = trail.parent.filter(|_| trail.probe.role != probe.role) else { return };
        let Some(mut found) = join_paths(&probe, &trail.probe, ClaimId(self.random.random())) else { return };
        found.amount = found.amount.min(edges.get_available(parent, probe.role));
        match probe.role {
            Role::Debtor => self.forward_match(now, edges, claims, link, found),
            // The probes have crossed on this link, and the creditor reports the loop.
            Role::Creditor if trail.children.contains(&link) => {}
            Role::Creditor if trail.is_enough(found.amount) => edges.send(link, DiscoveryMessage::Match(found)),
            Role::Creditor => {}
        }
    }

    /// Takes a match from a node to which this one sent a probe.
    pub fn handle_match(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, found: Loop) {
        let is_expected = |trail: &Trail| trail.probe.role == Role::Creditor && trail.children.contains(&link);
        if found.is_valid() && self.trails.get(&found.search_id).is_some_and(is_expected) {
            self.forward_match(now, edges, claims, link, found);
        }
    }

    /// Passes a claim on, or starts the lift if it has returned to its origin. Otherwise releases it.
    pub fn handle_claim(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, found: Loop) {
        if self.grant_claim(now, edges, claims, link, found).is_none() {
            edges.send(link, DiscoveryMessage::Release(found.claim_id));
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
        let trail = self.trails.get_mut(&found.search_id).filter(|_| found.is_valid())?;
        let downstream = match trail.probe.role {
            Role::Creditor => trail.take_route(claim_id)?,
            Role::Debtor => trail.parent?,
        };
        if trail.parent.is_none() {
            let (_, amount) = claims.get_held(claim_id, Role::Debtor).filter(|held| held.0 == link)?;
            let amount = amount.min(found.amount);
            edges.push_output(DiscoveryOutput::StartLift { claim_id, downstream, amount, hop_count });
            self.origin.handle_lift();
        } else {
            send_claim(now, edges, claims, trail, [link, downstream], found)?;
        }
        self.origin.handle_claim(found.needed_budget, hop_count);
        Some(())
    }

    fn insert_trail(&mut self, probe: Probe, parent: Option<LinkId>, children: Vec<LinkId>) {
        self.expiries.push_back((self.tick + TRAIL_LIFETIME, probe.terms.search_id));
        self.trails.insert(probe.terms.search_id, Trail { probe, parent, children, routes: Vec::new() });
    }

    /// Draws edges in proportion to their amounts, divides the budget among them likewise, and returns their links.
    fn forward_probe(&mut self, edges: &mut Edges, probe: Probe) -> Vec<LinkId> {
        let Some(hop_count) = probe.hop_count.checked_add(1).filter(|_| probe.budget > 0) else { return Vec::new() };
        let is_origin = probe.hop_count == 0;
        let (max_fanout, floor) = if is_origin {
            (MAX_ORIGIN_FANOUT, probe.terms.floor)
        } else {
            let widest = edges.get_widest(probe.role);
            (MAX_FANOUT, probe.terms.floor.max(Amount((widest.0 as f64 / MAX_WIDTH_RATIO) as i64)))
        };
        let mut chosen: Vec<_> = (edges.get_at_least(probe.role, floor).sample(&mut self.random, SAMPLE_SIZE))
            .map(|&(available, link)| (-self.random.random::<f64>().ln() / available.0 as f64, available, link))
            .collect();
        chosen.sort_by(|left, right| left.0.total_cmp(&right.0));
        chosen.truncate(usize::from(probe.budget / (u16::from(probe.terms.branch_budget) + 1)).clamp(1, max_fanout));
        let total: Amount = chosen.iter().map(|edge| edge.1).sum();
        let spare_budget = i64::from(probe.budget) - chosen.len() as i64;
        for (&(_, available, link), index) in chosen.iter().zip(0..) {
            let budget = (spare_budget * available.0 / total.0) as u16;
            let branch = if is_origin { index } else { probe.branch };
            let width = probe.width.min(available);
            edges.send(link, DiscoveryMessage::Probe(Probe { width, budget, branch, hop_count, ..probe }));
        }
        chosen.iter().map(|edge| edge.2).collect()
    }

    /// Passes a match toward the origin, which claims the loop at once.
    fn forward_match(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, downstream: LinkId, found: Loop) {
        let Some(trail) = self.trails.get_mut(&found.search_id) else { return };
        let Some(upstream) = trail.parent.or(trail.children.get(usize::from(found.branch)).copied()) else { return };
        let payable = edges.get_available(upstream, Role::Debtor);
        let amount = found.amount.min(payable).min(edges.get_available(downstream, Role::Creditor));
        // Wider matches that would use the upstream edge up twice over leave this one no chance.
        let wider: Amount = trail.routes.iter().map(|route| route.amount).filter(|&other| other >= amount).sum();
        if !trail.is_enough(amount) || trail.routes.len() == MAX_ROUTES {
            return;
        }
        let found = Loop { amount, ..found };
        match trail.parent {
            Some(parent) if wider < payable + payable => edges.send(parent, DiscoveryMessage::Match(found)),
            None if self.origin.accept_match(found.search_id, found.hop_count)
                && send_claim(now, edges, claims, trail, [upstream, downstream], found).is_some() => {}
            _ => return,
        }
        trail.routes.push(Route { claim_id: found.claim_id, downstream, amount });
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
    trail: &Trail,
    [upstream, downstream]: [LinkId; 2],
    found: Loop,
) -> Option<()> {
    let available = edges.get_available(upstream, Role::Debtor).min(edges.get_available(downstream, Role::Creditor));
    let found = Loop { amount: found.amount.min(available), ..found };
    if !trail.is_enough(found.amount) || claims.contains(found.claim_id) {
        return None;
    }
    claims.hold(now, edges, found.claim_id, found.hop_count, [upstream, downstream], found.amount);
    edges.send(downstream, DiscoveryMessage::Claim(found));
    Some(())
}
