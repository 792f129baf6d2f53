//! Lifts: the hash-locked commit that cancels one debt cycle.

use serde::{Deserialize, Serialize};

use crate::identity::{LiftId, Secret};
use crate::trustline::Outcome;
use crate::{Amount, LinkId, Time};

/// A node's decision for both of its edges of a lift.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Cancel the debt.
    Commit(Secret),
    /// Keep the debt, unless the neighbour commits.
    Abort,
    /// Keep the debt. The node was reachable throughout, so this overrides the neighbour's commit.
    PunctualAbort,
}

/// What a node keeps on disk about an unfinished lift. A store treats it as an opaque serializable value.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiftRecord {
    verdict: Option<Verdict>,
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
