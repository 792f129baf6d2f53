//! Lifts: the hash-locked commit that cancels one debt cycle.
//!
//! *Downstream* is from creditor to debtor. The initiator reserves the amount under a hash lock on its downstream
//! edge, and each node does the same once its upstream reservation is durable at both ends. When the reservation
//! comes back, the initiator reveals the secret to both neighbours, and commits spread both ways. Each node reaches
//! one [`Verdict`] for both of its edges, and an edge is settled when both of its ends have one.

mod rules;
mod schedule;
mod table;

use serde::{Deserialize, Serialize};

use crate::discovery::ClaimId;
use crate::identity::{LiftId, Secret};
use crate::trustline::Outcome;
use crate::wire::Signal;
use crate::{Amount, LinkId, Time};
pub(crate) use rules::Observations;
pub(crate) use schedule::{OUTAGE, PACED_HOP_TIME, UPSTREAM_GRACE};
pub use schedule::{RECOVERY_PERIOD, STAGGER, Schedule};
pub(crate) use table::LiftTable;

/// A node's decision for both of its edges of a lift, with how reachable it was around the deadlines.
///
/// Where a commit meets an abort, one of the two nodes is split. It is the one that was more certainly away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Cancel the debt.
    Commit(Secret),
    /// Keep the debt, unless the neighbour commits.
    Abort,
    /// Keep the debt. The node was reachable throughout, so this overrides the neighbour's commit.
    PunctualAbort,
    /// Keep the debt. The node was running around the deadlines, but cannot confirm that it was reachable, so this
    /// overrides only a [`Verdict::LateCommit`].
    UnconfirmedAbort,
    /// Cancel the debt. The node cannot confirm that it was reachable when the neighbour had to receive the verdict.
    LateCommit(Secret),
}

impl Verdict {
    /// Returns the secret of a commit, or `None` for an abort.
    pub fn get_secret(self) -> Option<Secret> {
        match self {
            Self::Commit(secret) | Self::LateCommit(secret) => Some(secret),
            Self::Abort | Self::UnconfirmedAbort | Self::PunctualAbort => None,
        }
    }

    /// Returns the outcome of an edge whose other end has the verdict `other`.
    pub fn get_outcome(self, other: Self) -> Outcome {
        let prevailing = std::cmp::max_by_key(self, other, |verdict| verdict.get_precedence());
        prevailing.get_secret().map_or(Outcome::Aborted, Outcome::Committed)
    }

    fn get_precedence(self) -> u8 {
        match self {
            Self::Abort => 0,
            Self::LateCommit(_) => 1,
            Self::UnconfirmedAbort => 2,
            Self::Commit(_) => 3,
            Self::PunctualAbort => 4,
        }
    }
}

/// One of a node's two edges on a loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Direction {
    /// The edge on which the node is the debtor.
    Upstream,
    /// The edge on which the node is the creditor.
    Downstream,
}

impl Direction {
    pub const ALL: [Self; 2] = [Self::Upstream, Self::Downstream];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Edge {
    pub link: LinkId,
    pub stage: EdgeStage,
}

/// How far a lift has come on one trustline, counting only entries that both ends have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EdgeStage {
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
    pub(crate) amount: Amount,
    pub(crate) schedule: Schedule,
    pub(crate) verdict: Option<Verdict>,
    /// The node had no outage in the punctuality window until it held a commit there, or until its deadline.
    pub(crate) was_reachable: bool,
    /// Indexed by [`Direction`].
    pub(crate) edges: [Option<Edge>; 2],
}

impl LiftRecord {
    pub(crate) fn new(amount: Amount, schedule: Schedule) -> Self {
        Self { amount, schedule, verdict: None, was_reachable: false, edges: [None; 2] }
    }
}

/// An unfinished lift at one node.
#[derive(Debug)]
pub(crate) struct Lift {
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
