//! Loop detection: prune, plan, search and claim.
//!
//! All of it is soft state. It is never written to disk, and an error in it can cost time but no money.

mod claim;
mod clock;
mod edges;
mod message;
mod origin;
mod plan;
mod search;
#[cfg(test)]
mod tests;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::{Amount, LinkId, Time};
pub use sinbrook_ledger::{Debts, ReservationStage};

use claim::Claims;
use clock::Clock;
use edges::Edges;
pub use message::{DeadEnd, DiscoveryMessage, Loop, Probe, SearchTerms};
use search::Search;

/// A node with more links gets the probes of so many origins that it must shed them early.
const LARGE_HUB_LINK_COUNT: usize = 2000;

/// Identifies a claim around one loop. The reservations of the lift that follows carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimId(pub u64);

/// This node's role on an edge. A trustline has one edge for each role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    /// This node owes the peer. In a lift it is the upstream edge.
    Debtor,
    /// The peer owes this node. In a lift it is the downstream edge.
    Creditor,
}

impl Role {
    /// Returns the peer's role on the same edge.
    fn get_opposite(self) -> Self {
        match self {
            Self::Debtor => Self::Creditor,
            Self::Creditor => Self::Debtor,
        }
    }
}

/// A `reserve` or `settle` entry whose reservation was made in the link's current epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReservationEvent {
    /// The claim that the lift follows.
    pub claim_id: ClaimId,
    /// This node's role on the edge.
    pub role: Role,
    /// The reserved amount.
    pub amount: Amount,
    /// What happened to the reservation.
    pub stage: ReservationStage,
}

/// What [`Discovery`] asks its node to do.
#[derive(Clone, Debug, PartialEq)]
pub enum DiscoveryOutput {
    /// Send a message. It never waits for the disk.
    Send(LinkId, DiscoveryMessage),
    /// Initiate a lift around a claimed loop.
    StartLift {
        /// The claim.
        claim_id: ClaimId,
        /// The first edge, on which this node is the creditor.
        downstream: LinkId,
        /// The last edge, on which this node is the debtor.
        upstream: LinkId,
        /// The amount.
        amount: Amount,
        /// The number of edges on the loop, at least 3.
        hop_count: u16,
        /// How long the claim took around the loop.
        claim_duration: Duration,
    },
}

/// One node's part of loop detection.
///
/// A link takes part between [`Discovery::handle_link_up`] and [`Discovery::handle_link_down`], which is one *epoch*.
/// Both ends see the same epochs, and messages arrive in order and only within their epoch. A debt change reaches an
/// end before any message that its peer sent after seeing that change.
#[derive(Debug)]
pub struct Discovery {
    clock: Clock,
    edges: Edges,
    claims: Claims,
    search: Search,
}

impl Discovery {
    /// Creates the state of a node without links.
    pub fn new(seed: u64) -> Self {
        Self { clock: Clock::default(), edges: Edges::new(seed), claims: Claims::default(), search: Search::new(!seed) }
    }

    /// Takes the number of the node's links, for which planning waits briefly when clearing is switched on.
    pub fn set_link_count(&mut self, link_count: usize) {
        self.edges.planner.set_link_count(link_count);
        self.clock.is_large_hub = link_count > LARGE_HUB_LINK_COUNT;
    }

    /// Starts an epoch: `link` is synced, and clearing is on at both ends.
    pub fn handle_link_up(&mut self, now: Time, link: LinkId, debts: Debts, round_trip: Duration) {
        self.edges.handle_link_up(now, link, debts, round_trip);
        self.clock.handle_round_trip(round_trip);
        self.search.origin.has_slow_links = self.clock.has_slow_links();
    }

    /// Handles the loss of the connection of `link`, before its epoch ends.
    pub fn handle_outage(&mut self, now: Time, link: LinkId) {
        self.edges.planner.handle_outage(now, link);
    }

    /// Ends the epoch of `link`.
    pub fn handle_link_down(&mut self, link: LinkId) {
        self.claims.handle_link_down(&mut self.edges, link);
        self.edges.handle_link_down(link);
    }

    /// Takes the debts of `link` after a log entry, and the reservation that the entry opened or settled.
    pub fn handle_debts(&mut self, now: Time, link: LinkId, debts: Debts, event: Option<ReservationEvent>) {
        if !self.edges.is_up(link) {
            return;
        }
        let plan_change = event.and_then(|event| {
            self.claims.handle_reservation(now, &mut self.edges, link, event);
            match event.stage {
                ReservationStage::Reserved => Some((event.role, -event.amount)),
                ReservationStage::Committed => None,
                ReservationStage::Aborted => Some((event.role, event.amount)),
            }
        });
        self.edges.planner.handle_debts(now, link, debts, plan_change);
    }

    /// Takes the debts of `link` after an entry of a lift from an earlier epoch. Debt that its abort restores is not
    /// deferred like an invoice, which would make the whole network start a batch.
    pub fn handle_earlier_lift(&mut self, now: Time, link: LinkId, debts: Debts) {
        self.edges.planner.handle_debts(now, link, debts, Some((Role::Debtor, Amount::ZERO)));
    }

    /// Takes a neighbour's message, whose values may be arbitrary.
    pub fn handle_message(&mut self, now: Time, link: LinkId, message: DiscoveryMessage) {
        if !self.edges.is_up(link) {
            return;
        }
        if !matches!(message, DiscoveryMessage::Plan(_)) {
            self.update_search(now);
        }
        let Self { clock, edges, claims, search } = self;
        match message {
            DiscoveryMessage::Plan(message) => edges.planner.handle_message(now, link, message),
            DiscoveryMessage::Probe(probe) => {
                clock.handle_path_load(probe.path_load);
                if search.has_visit(probe.terms.search_id) || clock.admit_search(probe.terms.search_id) {
                    search.handle_probe(now, edges, claims, link, probe);
                } else if edges.admit_probe(now, link, 0) {
                    let (delay, is_large_hub) = (clock.get_queueing_delay(), clock.is_large_hub);
                    edges.send_message(link, DiscoveryMessage::Congestion { delay, is_large_hub });
                }
            }
            DiscoveryMessage::Congestion { delay, is_large_hub } => {
                clock.handle_congestion(delay);
                if is_large_hub {
                    search.avoid_link(edges, link, delay);
                }
            }
            DiscoveryMessage::DeadEnd(dead_end) => search.handle_dead_end(now, edges, link, dead_end),
            DiscoveryMessage::Match(found) => search.handle_match(now, edges, claims, link, found),
            DiscoveryMessage::Claim(found) => search.handle_claim(now, edges, claims, link, found),
            DiscoveryMessage::Release(claim_id) => claims.handle_release(edges, link, claim_id),
        }
    }

    /// Takes the queueing delay of a received frame: its transit time less the link's lowest recent one.
    pub fn handle_queueing_delay(&mut self, now: Time, delay: Duration) {
        let smoothed_delay = self.clock.handle_queueing_delay(now, delay);
        self.edges.planner.set_queueing_delay(smoothed_delay);
        self.claims.queueing_delay = smoothed_delay;
    }

    /// Takes the time for which the node's transactions wait for the disk. Searches slow down with it. Claims live
    /// longer by `overload_hop_time` for each hop.
    pub fn handle_write_delay(&mut self, delay: Duration, overload_hop_time: Duration) {
        self.claims.overload_hop_time = overload_hop_time;
        self.clock.handle_write_delay(delay);
    }

    /// Returns the number of loops through this node that are claimed or being lifted.
    pub fn get_claim_count(&self) -> usize {
        self.claims.get_count()
    }

    /// Returns the downstream link for a relay's upstream reservation, or `None` if this node has no such claim.
    pub fn take_route(&self, claim_id: ClaimId, upstream: LinkId, amount: Amount) -> Option<LinkId> {
        self.claims.get_route(claim_id, upstream, amount)
    }

    /// Records that a downstream reservation for `claim_id` was refused or will not be offered.
    pub fn handle_lift_refused(&mut self, claim_id: ClaimId) {
        self.claims.release_claim(&mut self.edges, claim_id);
    }

    /// Does the work that inputs and timers have made due. The node calls it once after each batch of inputs.
    pub fn advance(&mut self, now: Time) {
        self.claims.remove_expired(now, &mut self.edges);
        self.edges.planner.advance(now);
        self.update_search(now);
        self.search.advance(&mut self.edges, &mut self.clock);
        self.clock.set_timer(self.search.origin.get_due_tick());
    }

    /// Returns the next output.
    pub fn poll_output(&mut self) -> Option<DiscoveryOutput> {
        self.edges.poll_output()
    }

    /// Returns when [`Discovery::advance`] is due without further input. It is `None` once nothing is left to clear.
    pub fn poll_timeout(&self) -> Option<Time> {
        [self.edges.planner.poll_timeout(), self.claims.poll_timeout(), self.clock.poll_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Returns the sum of the plan on the edge of `link` in `role`, including its claimed part.
    pub fn get_plan(&self, link: LinkId, role: Role) -> Amount {
        self.edges.planner.get_plan(link, role)
    }

    fn update_search(&mut self, now: Time) {
        self.edges.refresh_index();
        self.search.set_tick(self.clock.advance_to(now), &self.edges);
        self.search.own_load = self.clock.get_own_load();
        self.edges.planner.set_search_delay(self.clock.get_load_delay());
    }
}
