//! Claims: amounts of the plan that are set aside for one lift, from the search until the lift is settled.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use sinbrook_ledger::{Amount, LinkId, Time};

use super::edges::Edges;
use super::{ClaimId, DiscoveryMessage, ReservationEvent, ReservationStage, Role};

const ROLES: [Role; 2] = [Role::Debtor, Role::Creditor];

/// Returns how long a claim lasts without progress: until no reservation can follow it. Failures release a claim
/// explicitly, so it expires only if a node on the loop misbehaves or stalls.
fn get_lifetime(hop_count: u8, round_trip: Duration) -> Duration {
    let hop_time = round_trip.saturating_mul(3).clamp(Duration::from_millis(1500), Duration::from_secs(3));
    Duration::from_secs(6) + hop_time * u32::from(hop_count)
}

/// One of a node's two edges on a loop.
#[derive(Clone, Copy, Debug)]
struct ClaimedEdge {
    link: LinkId,
    amount: Amount,
    /// `None` until the reservation replaces the claim.
    stage: Option<ReservationStage>,
}

/// A node's part of one loop.
#[derive(Debug)]
struct Claim {
    /// By role.
    edges: [Option<ClaimedEdge>; 2],
    lifetime: Duration,
    expires_at: Time,
}

impl Claim {
    /// Returns the change of the node's excess that hides a lift which has changed only one of the two edges.
    fn get_excess_offset(&self) -> Amount {
        let [payable, receivable] = self.edges.map(|edge| match edge {
            Some(ClaimedEdge { amount, stage: Some(stage), .. }) if stage != ReservationStage::Aborted => amount,
            _ => Amount::ZERO,
        });
        receivable - payable
    }

    fn has_open_reservation(&self) -> bool {
        self.edges.iter().flatten().any(|edge| edge.stage == Some(ReservationStage::Reserved))
    }
}

/// All claims that pass through this node.
#[derive(Debug, Default)]
pub struct Claims {
    claims: BTreeMap<ClaimId, Claim>,
    expiries: BTreeSet<(Time, ClaimId)>,
    /// The node's smoothed queueing delay, which extends the lifetime of new claims.
    pub queueing_delay: Duration,
    /// What an overloaded disk adds to that lifetime for each hop.
    pub overload_hop_time: Duration,
}

impl Claims {
    /// Returns the link and amount of one edge of a claim that is not yet reserved.
    pub fn get_held(&self, claim_id: ClaimId, role: Role) -> Option<(LinkId, Amount)> {
        let edge = self.claims.get(&claim_id)?.edges[role as usize]?;
        edge.stage.is_none().then_some((edge.link, edge.amount))
    }

    pub fn get_count(&self) -> usize {
        self.claims.len()
    }

    pub fn contains(&self, claim_id: ClaimId) -> bool {
        self.claims.contains_key(&claim_id)
    }

    /// Sets `amount` aside on the upstream and the downstream link, for a claim that is new to this node.
    pub fn hold_amount(
        &mut self,
        now: Time,
        edges: &mut Edges,
        claim_id: ClaimId,
        hop_count: u8,
        links: [LinkId; 2],
        amount: Amount,
    ) {
        let round_trip = edges.get_round_trip(links[0]).max(edges.get_round_trip(links[1]));
        let lifetime = get_lifetime(hop_count, round_trip.saturating_add(4 * self.queueing_delay))
            + self.overload_hop_time * u32::from(hop_count);
        self.renew_claim(now, claim_id, lifetime).edges =
            links.map(|link| Some(ClaimedEdge { link, amount, stage: None }));
        for (link, role) in links.into_iter().zip(ROLES) {
            edges.adjust_claimed(link, role, amount, 1);
        }
    }

    /// Returns the downstream link of a claim that covers a reservation of `amount` on `upstream`.
    pub fn get_route(&self, claim_id: ClaimId, upstream: LinkId, amount: Amount) -> Option<LinkId> {
        let (downstream, held) = self.get_held(claim_id, Role::Creditor)?;
        let upstream_edge = self.claims[&claim_id].edges[Role::Debtor as usize]?;
        (upstream_edge.link == upstream && amount <= held).then_some(downstream)
    }

    /// Replaces a claimed edge by its reservation, or settles that.
    pub fn handle_reservation(&mut self, now: Time, edges: &mut Edges, link: LinkId, event: ReservationEvent) {
        let ReservationEvent { claim_id, role, amount, stage } = event;
        if stage == ReservationStage::Reserved {
            // A reservation without a claim will be aborted soon, and must not disturb the plan until then either.
            self.renew_claim(now, claim_id, get_lifetime(0, Duration::ZERO)).edges[role as usize].get_or_insert_with(
                || {
                    edges.adjust_claimed(link, role, Amount::ZERO, 1);
                    ClaimedEdge { link, amount: Amount::ZERO, stage: None }
                },
            );
        }
        let Some(claim) = self.claims.get_mut(&claim_id) else { return };
        let old_offset = claim.get_excess_offset();
        let Some(edge) = claim.edges[role as usize].as_mut().filter(|edge| edge.link == link) else { return };
        if edge.stage.is_none() {
            edges.adjust_claimed(link, role, -edge.amount, 0);
        }
        *edge = ClaimedEdge { link, amount, stage: Some(stage) };
        edges.planner.adjust_excess(claim.get_excess_offset() - old_offset);
        if !claim.has_open_reservation() {
            self.remove(edges, claim_id, None);
        }
    }

    /// Takes a neighbour's release of the edge that it shares with this node.
    pub fn handle_release(&mut self, edges: &mut Edges, link: LinkId, claim_id: ClaimId) {
        if ROLES.iter().any(|&role| self.get_held(claim_id, role).is_some_and(|held| held.0 == link)) {
            self.release_except(edges, claim_id, Some(link));
        }
    }

    /// Frees the edges of a claim that are not reserved, and tells the neighbours on them.
    pub fn release_claim(&mut self, edges: &mut Edges, claim_id: ClaimId) {
        self.release_except(edges, claim_id, None);
    }

    /// Removes the claims on `link`, whose remaining events belong to an epoch that has ended.
    pub fn handle_link_down(&mut self, edges: &mut Edges, link: LinkId) {
        let uses_link = |claim: &Claim| claim.edges.iter().flatten().any(|edge| edge.link == link);
        let claim_ids: Vec<_> = self.claims.iter().filter(|(_, claim)| uses_link(claim)).map(|(&id, _)| id).collect();
        for claim_id in claim_ids {
            self.remove(edges, claim_id, Some(link));
        }
    }

    pub fn remove_expired(&mut self, now: Time, edges: &mut Edges) {
        while let Some(&(_, claim_id)) = self.expiries.first().filter(|expiry| expiry.0 <= now) {
            self.remove(edges, claim_id, None);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.expiries.first().map(|expiry| expiry.0)
    }

    /// Returns the claim, which it creates if needed, with a full lifetime.
    fn renew_claim(&mut self, now: Time, claim_id: ClaimId, lifetime: Duration) -> &mut Claim {
        let claim = self.claims.entry(claim_id).or_insert(Claim { edges: [None; 2], lifetime, expires_at: now });
        self.expiries.remove(&(claim.expires_at, claim_id));
        claim.expires_at = now + claim.lifetime;
        self.expiries.insert((claim.expires_at, claim_id));
        claim
    }

    fn release_except(&mut self, edges: &mut Edges, claim_id: ClaimId, informed_link: Option<LinkId>) {
        let Some(claim) = self.claims.get_mut(&claim_id) else { return };
        if claim.has_open_reservation() {
            free_held_edges(edges, claim_id, claim, informed_link);
        } else {
            self.remove(edges, claim_id, informed_link);
        }
    }

    fn remove(&mut self, edges: &mut Edges, claim_id: ClaimId, informed_link: Option<LinkId>) {
        let Some(mut claim) = self.claims.remove(&claim_id) else { return };
        self.expiries.remove(&(claim.expires_at, claim_id));
        free_held_edges(edges, claim_id, &mut claim, informed_link);
        edges.planner.adjust_excess(-claim.get_excess_offset());
        for (edge, role) in claim.edges.into_iter().zip(ROLES) {
            if let Some(edge) = edge {
                edges.adjust_claimed(edge.link, role, Amount::ZERO, -1);
            }
        }
    }
}

/// Frees the unreserved edges of `claim`, and sends a release on each of them except `informed_link`.
fn free_held_edges(edges: &mut Edges, claim_id: ClaimId, claim: &mut Claim, informed_link: Option<LinkId>) {
    for (slot, role) in claim.edges.iter_mut().zip(ROLES) {
        if let Some(edge) = slot.take_if(|edge| edge.stage.is_none()) {
            edges.adjust_claimed(edge.link, role, -edge.amount, -1);
            if Some(edge.link) != informed_link {
                edges.send_message(edge.link, DiscoveryMessage::Release(claim_id));
            }
        }
    }
}
