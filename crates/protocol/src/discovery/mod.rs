//! Loop detection: prune, plan, search and claim.
//!
//! All of it is soft state. It is never written to disk, and an error in it can cost time but no money.

#![allow(unused_variables, dead_code)]

mod plan;

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Amount, LinkId, Time};
use plan::PlanMessage;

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

/// A trustline's debts less holds and open reservations. At most one of them is above zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Debts {
    /// What this node owes the peer.
    pub payable: Amount,
    /// What the peer owes this node.
    pub receivable: Amount,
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

/// What happened to a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReservationStage {
    /// It was opened, which lowered the edge's debt.
    Reserved,
    /// It was committed, which left the edge's debt as it was.
    Committed,
    /// It was aborted, which restored the edge's debt.
    Aborted,
}

/// A message between the [`Discovery`] of two neighbours.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DiscoveryMessage {
    /// Pruning and planning.
    Plan(PlanMessage),
}

impl DiscoveryMessage {
    /// Returns the name under which statistics count this message.
    pub fn get_kind(&self) -> &'static str {
        "plan"
    }

    /// Returns whether a neighbour that does not acknowledge this message must leave the plan.
    pub fn needs_acknowledgement(&self) -> bool {
        true
    }

    /// Returns whether the message may be dropped while its link is congested.
    pub fn is_droppable(&self) -> bool {
        false
    }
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
        /// The amount.
        amount: Amount,
        /// The number of edges on the loop, at least 3.
        hop_count: u8,
    },
}

/// One node's part of loop detection.
///
/// A link takes part between [`Discovery::handle_link_up`] and [`Discovery::handle_link_down`], which is one *epoch*.
/// Both ends see the same epochs, and messages arrive in order and only within their epoch. A debt change reaches an
/// end before any message that its peer sent after seeing that change.
#[derive(Debug)]
pub struct Discovery {}

impl Discovery {
    /// Creates the state of a node without links.
    pub fn new(seed: u64) -> Self {
        Self {}
    }

    /// Starts an epoch: `link` is synced, and clearing is on at both ends.
    pub fn handle_link_up(&mut self, now: Time, link: LinkId, debts: Debts, round_trip: Duration) {}

    /// Ends the epoch of `link`.
    pub fn handle_link_down(&mut self, now: Time, link: LinkId) {}

    /// Takes the debts of `link` after a log entry, and the reservation that the entry opened or settled.
    pub fn handle_debts(&mut self, now: Time, link: LinkId, debts: Debts, event: Option<ReservationEvent>) {}

    /// Takes a neighbour's message, whose values may be arbitrary.
    pub fn handle_message(&mut self, now: Time, link: LinkId, message: DiscoveryMessage) {}

    /// Takes the queueing delay of a received frame: its transit time less the link's lowest recent one.
    pub fn handle_queueing_delay(&mut self, now: Time, delay: Duration) {}

    /// Returns the downstream link for a relay's upstream reservation, or `None` if this node has no such claim.
    pub fn take_route(&mut self, now: Time, claim_id: ClaimId, upstream: LinkId, amount: Amount) -> Option<LinkId> {
        None
    }

    /// Takes the news that a downstream reservation for `claim_id` was refused or will not be offered.
    pub fn handle_lift_refused(&mut self, now: Time, claim_id: ClaimId) {}

    /// Does the work that inputs and timers have made due. The node calls it once after each batch of inputs.
    pub fn advance(&mut self, now: Time) {}

    /// Returns the next output.
    pub fn poll_output(&mut self) -> Option<DiscoveryOutput> {
        None
    }

    /// Returns when [`Discovery::advance`] is due without further input. It is `None` once nothing is left to clear.
    pub fn poll_timeout(&self) -> Option<Time> {
        None
    }

    /// Returns the sum of the plan on the edge of `link` in `role`, including its claimed part.
    pub fn get_plan(&self, link: LinkId, role: Role) -> Amount {
        Amount::ZERO
    }
}
