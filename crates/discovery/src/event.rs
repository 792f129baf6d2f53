//! What loop detection and the lifts tell each other.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::{Amount, Direction, LinkId, ReservationStage, Time};

use crate::DiscoveryMessage;

/// The random id of a walk or of a claim. The reservations of a lift carry that of its claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouteId(pub u64);

/// This node's end of an edge in a lift.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The lift raises this node's balance: it is the creditor of a cancel, or the debtor of a restore. It reserves.
    Upstream,
    /// The lift lowers this node's balance.
    Downstream,
}

/// Why the debts of a link have changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DebtChange {
    /// A document was saved, or debt has matured.
    Document,
    /// A lift of the link's current epoch has reserved or settled an amount.
    Lift(ReservationEvent),
    /// The link has come up, or a lift of an earlier epoch has ended.
    Recovery,
}

/// A `reserve` or `settle` entry whose reservation was made in the link's current epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReservationEvent {
    /// The claim that the lift follows.
    pub claim_id: RouteId,
    /// This node's role on the edge.
    pub role: Role,
    /// Whether the reservation cancels or restores debt.
    pub direction: Direction,
    /// Whether a later lift can undo the reservation once it has committed.
    pub is_correctable: bool,
    /// The reserved amount.
    pub amount: Amount,
    /// What happened to the reservation.
    pub stage: ReservationStage,
}

impl ReservationEvent {
    /// Returns the change of this node's outflow: a reservation takes its amount from the plan, and an abort returns it.
    pub(crate) fn get_outflow_change(&self) -> Amount {
        let outflow = if self.role == Role::Downstream { self.amount } else { -self.amount };
        match self.stage {
            ReservationStage::Reserved => -outflow,
            ReservationStage::Committed => Amount::ZERO,
            ReservationStage::Aborted => outflow,
        }
    }
}

/// What [`Discovery`](crate::Discovery) asks its node to do.
#[derive(Clone, Debug, PartialEq)]
pub enum DiscoveryOutput {
    /// Send a message. It never waits for the disk.
    Send(LinkId, DiscoveryMessage),
    /// Send a message with the link's next frame, or else when an acknowledgement would be due.
    Piggyback(LinkId, DiscoveryMessage),
    /// End or start the link's epoch, because [`Discovery::is_link_excluded`](crate::Discovery::is_link_excluded) has changed.
    RefreshEpoch(LinkId),
    /// Initiate a lift around a claimed loop.
    StartLift {
        /// The claim.
        claim_id: RouteId,
        /// The last edge, on which this node is downstream.
        upstream: LinkId,
        /// The first edge, on which this node is upstream.
        downstream: LinkId,
        /// Whether the lift cancels or restores debt on the first edge.
        direction: Direction,
        /// The amount.
        amount: Amount,
        /// The number of edges on the loop, at least 3.
        hop_count: u16,
        /// How long the faster of the walk and the claim took around the loop, or more if its lifts keep failing or this
        /// node's disk is slow. The lift's timeout grows with it.
        claim_duration: Duration,
    },
}

/// What loop detection does with the debt of one trustline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClearingState {
    /// New debt, or a small planned amount, waits for the next batch.
    Deferred {
        /// The start of that batch on the node's clock. Further invoices in the network can delay it.
        batch_time: Time,
    },
    /// The trustline's link takes no part in clearing.
    WaitingForLink,
    /// The neighbours are planning the debt, or lifting its plan.
    Planning,
    /// The last plan has no loop through the trustline.
    NoCycle {
        /// The start of the next batch, in which new debt of other firms can close one.
        batch_time: Option<Time>,
    },
}
