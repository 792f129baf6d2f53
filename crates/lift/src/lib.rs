//! Lifts: the hash-locked commit that cancels one debt cycle.
//!
//! *Downstream* is from creditor to debtor. The initiator reserves the amount under a hash lock on its downstream
//! edge, and each node does the same once its upstream reservation is durable at both ends. When the reservation
//! comes back, the initiator reveals the secret to both neighbours, and commits spread both ways. Each node reaches
//! one [`Verdict`] for both of its edges, and an edge is settled when both of its ends have one.

#![expect(missing_docs, reason = "the internals are public while the protocol crate holds part of the logic")]

mod rules;
mod schedule;
mod table;

use serde::{Deserialize, Serialize};
pub use sinbrook_ledger::Verdict;
use sinbrook_ledger::{Amount, Authenticator, ClaimId, LiftId, LinkId, Outcome, Secret, Time};

pub use rules::Observations;
pub use schedule::{OUTAGE, PACED_HOP_TIME, UPSTREAM_GRACE};
pub use schedule::{RECOVERY_PERIOD, STAGGER, Schedule};
pub use table::LiftTable;

/// What a node tells a neighbour about a lift. It is state, and is repeated on every new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// The initiator got its reservation back in time.
    Reveal(Secret),
    /// No upstream node has seen the secret by the reveal cutoff.
    Poll,
    /// An upstream node has aborted.
    Cancel,
    /// The sender's verdict. A follower adds its [`Settle::consent`](sinbrook_ledger::Settle::consent).
    Decided(Verdict, Option<Authenticator>),
}

/// One of a node's two edges on a loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// The edge on which the node is the debtor.
    Upstream,
    /// The edge on which the node is the creditor.
    Downstream,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Upstream, Self::Downstream];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    pub link: LinkId,
    pub stage: EdgeStage,
}

/// How far a lift has come on one trustline, counting only entries that both ends have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EdgeStage {
    /// This node has proposed the reservation.
    Offered,
    /// The sequencer refused the offer, or the trustline has synced without it.
    Refused,
    Reserved,
    Settled {
        reserve_sequence: u64,
        settle_sequence: u64,
        outcome: Outcome,
    },
}

/// What a node keeps on disk about an unfinished lift. A store treats it as an opaque serializable value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiftRecord {
    pub amount: Amount,
    pub schedule: Schedule,
    pub verdict: Option<Verdict>,
    /// The node had no outage in the punctuality window until it held a commit there, or until its deadline.
    pub was_reachable: bool,
    /// Indexed by [`Direction`].
    pub edges: [Option<Edge>; 2],
}

impl LiftRecord {
    pub fn new(amount: Amount, schedule: Schedule) -> Self {
        Self { amount, schedule, verdict: None, was_reachable: false, edges: [None; 2] }
    }
}

/// An unfinished lift at one node.
#[derive(Debug)]
pub struct Lift {
    pub record: LiftRecord,
    /// This run did not reserve the lift itself. The disk may be old, so what it does not show may have happened.
    pub is_inherited: bool,
    /// The claim of the downstream offer that this run made.
    pub claim_id: Option<ClaimId>,
    /// Only the initiator has it, and only in the run that drew it.
    pub secret: Option<Secret>,
    pub cancelled_at: Option<Time>,
    /// The kind of abort that applied at its deadline. Later gaps do not change it.
    pub deadline_abort: Option<Verdict>,
    /// One of its trustlines has had a new connection, as each has after this node's clock stood still.
    pub has_reconnected: bool,
    /// The latest signals on the current connections, indexed by [`Direction`].
    pub received_signals: [Option<Signal>; 2],
    pub sent_signals: [Option<Signal>; 2],
    created_at: Time,
    is_revealed: bool,
    scheduled_at: Option<Time>,
    is_dirty: bool,
    is_stored: bool,
}

impl Lift {
    pub fn new(now: Time, record: LiftRecord, is_inherited: bool) -> Self {
        Self {
            record,
            is_inherited,
            claim_id: None,
            secret: None,
            cancelled_at: None,
            deadline_abort: None,
            has_reconnected: false,
            received_signals: [None; 2],
            sent_signals: [None; 2],
            created_at: now,
            is_revealed: false,
            scheduled_at: None,
            is_dirty: false,
            is_stored: false,
        }
    }

    pub fn get_edge(&self, direction: Direction) -> Option<Edge> {
        self.record.edges[direction as usize]
    }

    pub fn set_edge(&mut self, direction: Direction, link: LinkId, stage: EdgeStage) {
        self.record.edges[direction as usize] = Some(Edge { link, stage });
        self.is_dirty = true;
    }

    pub fn set_verdict(&mut self, verdict: Verdict) {
        self.record.verdict = Some(verdict);
        self.is_dirty = true;
    }

    /// Returns the direction in which `link` carries this lift's open reservation.
    pub fn find_reserved_direction(&self, link: LinkId) -> Option<Direction> {
        Direction::ALL
            .into_iter()
            .find(|&direction| self.get_edge(direction) == Some(Edge { link, stage: EdgeStage::Reserved }))
    }

    fn has_open_edge(&self) -> bool {
        self.record.edges.iter().flatten().any(|edge| matches!(edge.stage, EdgeStage::Offered | EdgeStage::Reserved))
    }

    fn has_committed_edge(&self) -> bool {
        Direction::ALL.into_iter().any(|direction| self.is_committed(direction))
    }

    fn is_committed(&self, direction: Direction) -> bool {
        self.get_settled_edge(direction).is_some_and(|edge| edge.outcome != Outcome::Aborted)
    }

    fn get_settled_edge(&self, direction: Direction) -> Option<SplitEdge> {
        let Edge { link, stage } = self.get_edge(direction)?;
        let EdgeStage::Settled { reserve_sequence, settle_sequence, outcome } = stage else { return None };
        Some(SplitEdge { link, reserve_sequence, settle_sequence, outcome })
    }

    /// Returns whether no trustline has, or can still reveal, an open reservation of this lift.
    pub fn is_finished(&self) -> bool {
        let was_refused = self.get_edge(Direction::Downstream).is_some_and(|edge| edge.stage == EdgeStage::Refused);
        let knows_all_edges = !self.is_inherited || was_refused || self.record.edges.iter().all(Option::is_some);
        knows_all_edges && !self.has_open_edge()
    }

    /// Returns the report for a finished lift that committed on only one edge.
    pub fn find_split(&self, lift_id: LiftId, detected_at: Time) -> Option<Split> {
        let [upstream, downstream] = Direction::ALL.map(|direction| self.get_settled_edge(direction));
        let is_split = self.is_committed(Direction::Upstream) != self.is_committed(Direction::Downstream);
        is_split.then_some(Split { lift_id, amount: self.record.amount, detected_at, upstream, downstream })
    }
}

/// A lift that changed only one of this node's two edges.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Split {
    /// The lift.
    pub lift_id: LiftId,
    /// Its amount.
    pub amount: Amount,
    /// When the node learned of the split, on its wall clock.
    pub detected_at: Time,
    /// The edge on which this node is the debtor. If it committed, the node gained `amount`.
    pub upstream: Option<SplitEdge>,
    /// The edge on which this node is the creditor. If it committed, the node lost `amount`.
    pub downstream: Option<SplitEdge>,
}

/// One settled edge of a [`Split`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitEdge {
    /// The trustline.
    pub link: LinkId,
    /// The sequence number of the `reserve` entry.
    pub reserve_sequence: u64,
    /// The sequence number of the `settle` entry.
    pub settle_sequence: u64,
    /// The outcome of the `settle` entry.
    pub outcome: Outcome,
}
