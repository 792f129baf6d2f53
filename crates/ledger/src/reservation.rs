//! The entries with which a lift reserves and cancels debt.

use serde::{Deserialize, Serialize};

use crate::{Amount, Authenticator, LiftId, Secret, Sides, Time};

/// Identifies a claim around one loop. The reservations of the lift that follows carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClaimId(pub u64);

/// Reserves an amount of debt under a hash lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserve {
    /// The hash lock.
    pub lift_id: LiftId,
    /// The amount that a commit cancels.
    pub amount: Amount,
    /// The creditor's position on the loop. The initiator is at 0.
    pub position: u8,
    /// The number of edges on the loop.
    pub hop_count: u8,
    /// How much later every deadline of the lift is.
    pub extension_seconds: u8,
    /// The start of the lift on each side's protocol clock.
    pub start_times: Sides<Time>,
    /// The claim that routes the lift.
    pub claim_id: ClaimId,
    /// The plan epoch of the link in which the claim was made.
    pub plan_epoch: u32,
}

/// Ends a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settle {
    /// The lift of the reservation.
    pub lift_id: LiftId,
    /// Whether the debt is cancelled.
    pub outcome: Outcome,
    /// The follower's verdict.
    pub follower_verdict: Verdict,
    /// The follower's code over the reservation and `follower_verdict`.
    pub consent: Authenticator,
}

/// How a reservation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The debt is cancelled.
    Committed(Secret),
    /// The debt stays.
    Aborted,
}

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
