//! Search: budgeted probes in both directions, matches back to the origin, and a claim around the loop.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::claim::Claims;
use super::edges::Edges;
use super::{ClaimId, DiscoveryMessage, DiscoveryOutput, Role};
use crate::{Amount, LinkId, Time};

const MIN_BUDGET: u16 = 32;
const MAX_BUDGET: u16 = 1024;
const MAX_FANOUT: usize = 2;
/// Probes draw their edges from a sample of this size, so that a hub's work does not grow with its degree.
const SAMPLE_SIZE: usize = 16;
const MAX_TRAILS: usize = 4096;
const MAX_ROUTES_PER_TRAIL: usize = 8;
const MAX_CLAIMS_PER_SEARCH: usize = 3;
const SEARCH_INTERVAL: Duration = Duration::from_secs(1);

/// A message that finds or claims a loop.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SearchMessage {
    /// Extends a search by one edge.
    Probe(Probe),
    /// Reports a loop to the origin, against the direction of the claim.
    Match(Loop),
    /// Sets an amount aside on the next edge of a loop.
    Claim(Loop),
}

/// One step of a search.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Probe {
    search_id: u64,
    /// The sender's role on the edge.
    role: Role,
    /// The probe follows a single path until that crosses itself.
    is_walk: bool,
    floor: Amount,
    /// The least available amount on the path from the origin.
    width: Amount,
    /// How many further probes this one may cause.
    budget: u16,
    hop_count: u8,
}

/// A loop that a search has found.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Loop {
    search_id: u64,
    claim_id: ClaimId,
    floor: Amount,
    amount: Amount,
    hop_count: u8,
}

/// What a node remembers of the first probe of a search.
#[derive(Debug)]
struct Trail {
    probe: Probe,
    /// `None` at the origin.
    parent: Option<LinkId>,
    /// The downstream link of claims that have no route.
    next: Option<LinkId>,
    /// The downstream links of the matches that came through.
    routes: Vec<(ClaimId, LinkId)>,
}

/// A node's own searches, and its part in those of others.
#[derive(Debug)]
pub struct Search {
    random: Xoshiro256PlusPlus,
    trails: BTreeMap<u64, Trail>,
    trail_order: VecDeque<u64>,
    link_delay: Duration,
    queueing_delay: Duration,
    /// The search that this node is running.
    search_id: Option<u64>,
    matches: Vec<(Loop, LinkId)>,
    timeout: Option<Time>,
    budget: u16,
    failure_count: u32,
}

impl Search {
    pub fn new(seed: u64) -> Self {
        Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            trails: BTreeMap::new(),
            trail_order: VecDeque::new(),
            link_delay: Duration::from_millis(1),
            queueing_delay: Duration::ZERO,
            search_id: None,
            matches: Vec::new(),
            timeout: None,
            budget: MIN_BUDGET,
            failure_count: 0,
        }
    }

    pub fn handle_round_trip(&mut self, round_trip: Duration) {
        self.link_delay = self.link_delay.max(round_trip.min(SEARCH_INTERVAL) / 2);
    }

    /// Returns the smoothed queueing delay.
    pub fn handle_queueing_delay(&mut self, delay: Duration) -> Duration {
        self.queueing_delay = (self.queueing_delay * 7 + delay.min(SEARCH_INTERVAL)) / 8;
        self.queueing_delay
    }

    pub fn handle_message(
        &mut self,
        now: Time,
        edges: &mut Edges,
        claims: &mut Claims,
        link: LinkId,
        message: SearchMessage,
    ) {
        match message {
            SearchMessage::Probe(probe) => self.handle_probe(now, edges, claims, link, probe),
            SearchMessage::Match(found) => self.handle_match(now, edges, link, found),
            SearchMessage::Claim(found) => self.handle_claim(now, edges, claims, link, found),
        }
    }

    pub fn advance(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims) {
        if self.timeout.take_if(|timeout| *timeout <= now).is_some() {
            match self.search_id.take() {
                Some(_) => self.finish_search(now, edges, claims),
                None => self.start_search(now, edges),
            }
        }
        if edges.get_width() == Amount::ZERO && self.search_id.is_none() {
            (self.timeout, self.failure_count) = (None, 0);
        } else if self.timeout.is_none() {
            let backoff = SEARCH_INTERVAL / 4 * (1 << self.failure_count.min(6));
            self.timeout = Some(now + backoff + SEARCH_INTERVAL.mul_f64(self.random.random()));
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.timeout
    }

    fn start_search(&mut self, now: Time, edges: &mut Edges) {
        let floor = Amount(((edges.get_width().0 / 3) >> (2 * self.failure_count).min(62)).max(1));
        let (search_id, is_walk) = (self.random.random(), self.failure_count % 2 == 1);
        let (role, width, budget) = (Role::Creditor, Amount::MAX, self.budget);
        let probe = Probe { search_id, role, is_walk, floor, width, budget, hop_count: 0 };
        let next = self.forward_probe(edges, probe).filter(|_| is_walk);
        if !is_walk {
            self.forward_probe(edges, Probe { role: Role::Debtor, ..probe });
        }
        self.insert_trail(Trail { probe, parent: None, next, routes: Vec::new() });
        self.search_id = Some(search_id);
        self.timeout = Some(now + (self.link_delay + self.queueing_delay) * u32::from(32 + budget / 16));
    }

    /// Claims the widest loops that start on different edges, or widens the next search after a miss.
    fn finish_search(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims) {
        let mut matches = std::mem::take(&mut self.matches);
        match matches.len() {
            0 if self.budget < MAX_BUDGET => self.budget *= 2,
            0 => self.failure_count += 1,
            1..=8 => self.failure_count = 0,
            _ => (self.failure_count, self.budget) = (0, (self.budget / 2).max(MIN_BUDGET)),
        }
        matches.sort_by_key(|(found, _)| -found.amount);
        let mut used_links = Vec::new();
        for (found, link) in matches {
            if used_links.len() < MAX_CLAIMS_PER_SEARCH && !used_links.contains(&link) {
                used_links.push(link);
                forward_claim(now, edges, claims, link, found);
            }
        }
    }

    fn insert_trail(&mut self, trail: Trail) {
        if self.trail_order.len() == MAX_TRAILS
            && let Some(oldest) = self.trail_order.pop_front()
        {
            self.trails.remove(&oldest);
        }
        self.trail_order.push_back(trail.probe.search_id);
        self.trails.insert(trail.probe.search_id, trail);
    }

    /// Draws edges in proportion to their amounts and divides the budget among them. Returns one of their links.
    fn forward_probe(&mut self, edges: &mut Edges, probe: Probe) -> Option<LinkId> {
        let hop_count = probe.hop_count.checked_add(1)?;
        let fanout = usize::from(probe.budget).min(if probe.is_walk { 1 } else { MAX_FANOUT });
        let mut chosen: Vec<_> = (edges.get_at_least(probe.role, probe.floor).sample(&mut self.random, SAMPLE_SIZE))
            .map(|&(available, link)| (-self.random.random::<f64>().ln() / available.0 as f64, available, link))
            .collect();
        chosen.sort_by(|left, right| left.0.total_cmp(&right.0));
        chosen.truncate(fanout);
        let total: Amount = chosen.iter().map(|edge| edge.1).sum();
        let spare_budget = i64::from(probe.budget) - chosen.len() as i64;
        for &(_, available, link) in &chosen {
            let budget = (spare_budget * available.0 / total.0) as u16;
            let probe = Probe { budget, hop_count, width: probe.width.min(available), ..probe };
            edges.send(link, DiscoveryMessage::Search(SearchMessage::Probe(probe)));
        }
        chosen.first().map(|edge| edge.2)
    }

    fn handle_probe(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, probe: Probe) {
        let is_valid = probe.floor.is_positive_in_range() && probe.width.is_positive_in_range();
        if !is_valid || probe.budget > MAX_BUDGET || edges.get_available(link, probe.role.get_opposite()).0 == 0 {
            return;
        }
        let Some(trail) = self.trails.get(&probe.search_id) else {
            let child = self.forward_probe(edges, probe);
            let next = if probe.role == Role::Debtor { Some(link) } else { child.filter(|_| probe.is_walk) };
            return self.insert_trail(Trail { probe, parent: Some(link), next, routes: Vec::new() });
        };
        let (search_id, claim_id, floor) = (probe.search_id, ClaimId(self.random.random()), probe.floor);
        if probe.is_walk {
            if let Some((next, hop_count)) = trail.next.zip(probe.hop_count.checked_sub(trail.probe.hop_count)) {
                let amount = edges.get_available(link, Role::Debtor);
                forward_claim(now, edges, claims, next, Loop { search_id, claim_id, floor, amount, hop_count });
            }
        } else if trail.parent.is_some()
            && trail.probe.role != probe.role
            && let Some(hop_count) = probe.hop_count.checked_add(trail.probe.hop_count)
        {
            let found = Loop { search_id, claim_id, floor, amount: probe.width.min(trail.probe.width), hop_count };
            match probe.role {
                Role::Debtor => self.handle_match(now, edges, link, found),
                Role::Creditor => edges.send(link, DiscoveryMessage::Search(SearchMessage::Match(found))),
            }
        }
    }

    fn handle_match(&mut self, now: Time, edges: &mut Edges, link: LinkId, found: Loop) {
        let Some(trail) = self.trails.get_mut(&found.search_id) else { return };
        if !found.amount.is_positive_in_range() || trail.probe.role != Role::Creditor {
            return;
        }
        match trail.parent {
            Some(parent) if trail.routes.len() < MAX_ROUTES_PER_TRAIL => {
                trail.routes.push((found.claim_id, link));
                edges.send(parent, DiscoveryMessage::Search(SearchMessage::Match(found)));
            }
            None if self.matches.len() < MAX_FANOUT * MAX_ROUTES_PER_TRAIL => {
                if self.matches.is_empty() {
                    self.search_id = Some(found.search_id);
                    self.timeout = Some(now + (self.link_delay + self.queueing_delay) * 4);
                }
                self.matches.push((found, link));
            }
            _ => {}
        }
    }

    fn handle_claim(&mut self, now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, found: Loop) {
        let Loop { claim_id, hop_count, .. } = found;
        let amount = found.amount.min(edges.get_available(link, Role::Debtor));
        let is_granted = amount > Amount::ZERO && claims.get_held(claim_id, Role::Debtor).is_none();
        if is_granted && let Some((downstream, held)) = claims.get_held(claim_id, Role::Creditor) {
            claims.hold(now, edges, claim_id, hop_count, (link, Role::Debtor), amount);
            let amount = amount.min(held);
            return edges.push_output(DiscoveryOutput::StartLift { claim_id, downstream, amount, hop_count });
        }
        let next = self.trails.get(&found.search_id).and_then(|trail| {
            trail.routes.iter().find(|route| route.0 == claim_id).map(|route| route.1).or(trail.next)
        });
        if is_granted
            && !claims.contains(claim_id)
            && next.is_some_and(|next| forward_claim(now, edges, claims, next, Loop { amount, ..found }))
        {
            claims.hold(now, edges, claim_id, hop_count, (link, Role::Debtor), amount);
        } else {
            edges.send(link, DiscoveryMessage::Release(claim_id));
        }
    }
}

/// Claims what is left of the edge to the debtor at `link`. Returns `false` if that is too little.
fn forward_claim(now: Time, edges: &mut Edges, claims: &mut Claims, link: LinkId, found: Loop) -> bool {
    let amount = found.amount.min(edges.get_available(link, Role::Creditor));
    let is_enough = amount.0 >= (found.floor.0 / 2).max(1) && found.hop_count >= 3;
    if is_enough {
        claims.hold(now, edges, found.claim_id, found.hop_count, (link, Role::Creditor), amount);
        edges.send(link, DiscoveryMessage::Search(SearchMessage::Claim(Loop { amount, ..found })));
    }
    is_enough
}
