//! What a node stores about lifts.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::{Amount, LiftId, LinkId, Outcome, Secret, Time, TrustlineId};

use crate::Schedule;
use crate::age::Age;

/// One of a node's two edges on a loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// The edge on which a commit gains the amount: the node is the debtor of a cancel, or the creditor of a restore.
    Upstream,
    /// The edge on which the node reserves, and on which a commit gives the amount up.
    Downstream,
}

impl Direction {
    pub(crate) const ALL: [Self; 2] = [Self::Upstream, Self::Downstream];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Edge {
    pub link: LinkId,
    pub stage: EdgeStage,
}

impl Edge {
    pub fn is_open(&self) -> bool {
        matches!(self.stage, EdgeStage::Offered | EdgeStage::Reserved)
    }
}

/// How far a lift has come on one trustline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum EdgeStage {
    /// The upstream end has proposed the reservation, and both ends may not have it yet.
    Offered,
    /// The sequencer refused the offer, or the trustline has synced without it.
    Refused,
    /// Both ends have the `reserve` entry.
    Reserved,
    /// Both ends have the `settle` entry.
    Settled { reserve_sequence: u64, settle_sequence: u64, outcome: Outcome },
}

/// What grades a node's verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reachability {
    /// The age of the lift when the node reached its verdict.
    pub verdict_age: Duration,
    /// Within the recovery period, the node had a quorum and a commit that was older than any counted absence.
    pub is_commit_confirmed: bool,
    /// The node had neither a quorum nor that neighbour when a commit from it ceased to count. Indexed by [`Direction`].
    pub was_cut_off: [bool; 2],
}

/// An unfinished lift on disk. A store treats it as an opaque serializable value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiftRecord {
    pub(crate) amount: Amount,
    pub(crate) schedule: Schedule,
    pub(crate) age: Age,
    /// Indexed by [`Direction`].
    pub(crate) edges: [Option<Edge>; 2],
    /// The node's decision for both edges. It never changes.
    pub(crate) verdict: Option<Outcome>,
    pub(crate) reachability: Reachability,
    /// The secret that the initiator has revealed, at the initiator and at its upstream neighbour.
    pub(crate) revealed_secret: Option<Secret>,
    /// The trustline of the upstream edge, even before that exists. Format 1 did not record it.
    pub(crate) upstream_trustline: Option<TrustlineId>,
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
    /// If this edge committed, the node gained `amount`.
    pub upstream: Option<SplitEdge>,
    /// If this edge committed, the node lost `amount`.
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

/// The open edge of a lift whose other edge is committed. It commits too once its neighbour is connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AwaitedEdge {
    /// The trustline.
    pub link: LinkId,
    /// Which of this node's two edges it is.
    pub direction: Direction,
    /// The amount of the lift.
    pub amount: Amount,
    /// The other edge.
    pub committed: SplitEdge,
    /// See [`Schedule::get_deadline`].
    pub deadline: Duration,
}

impl LiftRecord {
    pub(crate) fn new(amount: Amount, schedule: Schedule, age: Age) -> Self {
        Self {
            amount,
            schedule,
            age,
            edges: [None; 2],
            verdict: None,
            reachability: Reachability::default(),
            revealed_secret: None,
            upstream_trustline: None,
        }
    }

    pub(crate) fn get_edge(&self, direction: Direction) -> Option<Edge> {
        self.edges[direction as usize]
    }

    /// Returns the link of the edge in `direction` if its reservation is open.
    pub(crate) fn get_reserved_link(&self, direction: Direction) -> Option<LinkId> {
        self.get_edge(direction).filter(|edge| edge.stage == EdgeStage::Reserved).map(|edge| edge.link)
    }

    /// Returns the direction of the edge on `link` that is in `stage`.
    pub(crate) fn find_direction(&self, link: LinkId, stage: EdgeStage) -> Option<Direction> {
        Direction::ALL.into_iter().find(|&direction| self.get_edge(direction) == Some(Edge { link, stage }))
    }

    pub(crate) fn has_open_edge(&self) -> bool {
        self.edges.iter().flatten().any(Edge::is_open)
    }

    /// Returns the open edge if the other one is committed.
    pub fn find_awaited_edge(&self) -> Option<AwaitedEdge> {
        Direction::ALL.into_iter().zip(Direction::ALL.into_iter().rev()).find_map(|(direction, opposite)| {
            let link = self.get_edge(direction).filter(Edge::is_open)?.link;
            let committed = self.get_settled_edge(opposite).filter(|edge| edge.outcome != Outcome::Aborted)?;
            Some(AwaitedEdge {
                link,
                direction,
                amount: self.amount,
                committed,
                deadline: self.schedule.get_deadline(),
            })
        })
    }

    pub(crate) fn count_committed_edges(&self) -> usize {
        let edges = Direction::ALL.into_iter().filter_map(|direction| self.get_settled_edge(direction));
        edges.filter(|edge| edge.outcome != Outcome::Aborted).count()
    }

    fn get_settled_edge(&self, direction: Direction) -> Option<SplitEdge> {
        let Edge { link, stage } = self.get_edge(direction)?;
        let EdgeStage::Settled { reserve_sequence, settle_sequence, outcome } = stage else { return None };
        Some(SplitEdge { link, reserve_sequence, settle_sequence, outcome })
    }

    /// Returns the report for a finished lift that committed on only one edge.
    pub(crate) fn find_split(&self, lift_id: LiftId, detected_at: Time) -> Option<Split> {
        let [upstream, downstream] = Direction::ALL.map(|direction| self.get_settled_edge(direction));
        let split = Split { lift_id, amount: self.amount, detected_at, upstream, downstream };
        (self.count_committed_edges() == 1).then_some(split)
    }
}
