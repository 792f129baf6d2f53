//! The entries with which a lift reserves and cancels debt.

use serde::{Deserialize, Serialize};

use crate::{Amount, Authenticator, LiftId, Secret, Sides, Time};

/// The most edges that a loop may have.
pub const MAX_HOP_COUNT: u16 = 2047;

/// Tells the debtor's loop detection which loop a reservation belongs to. Nothing else interprets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouteToken(pub [u64; 2]);

/// Reserves an amount of debt under a hash lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reserve {
    /// The hash lock.
    pub lift_id: LiftId,
    /// The amount that a commit cancels.
    pub amount: Amount,
    /// The creditor's position on the loop. The initiator is at 0.
    pub position: u16,
    /// The number of edges on the loop, from 3 to [`MAX_HOP_COUNT`].
    pub hop_count: u16,
    /// How much longer the lift's reveal timeout is.
    pub extension_seconds: u8,
    /// The creditor's upstream trustline, in a form that only the creditor can read. Format 1 has none.
    pub upstream_tag: Option<[u8; 16]>,
    /// The loop.
    pub token: RouteToken,
}

/// A [`Reserve`] as format 1 encoded it. Logs keep it, because their hashes cover these bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReserveV1 {
    /// The hash lock.
    pub lift_id: LiftId,
    /// The amount that a commit cancels.
    pub amount: Amount,
    position: u8,
    hop_count: u8,
    extension_seconds: u8,
    start_times: Sides<Time>,
    claim_id: u64,
    plan_epoch: u32,
}

impl Reserve {
    /// Returns the reservation at `position` of a loop of `hop_count` edges, without an extension, a tag or a token.
    pub fn new(lift_id: LiftId, amount: Amount, position: u16, hop_count: u16) -> Self {
        let token = RouteToken::default();
        Self { lift_id, amount, position, hop_count, extension_seconds: 0, upstream_tag: None, token }
    }
}

impl From<ReserveV1> for Reserve {
    fn from(ReserveV1 { lift_id, amount, position, hop_count, extension_seconds, .. }: ReserveV1) -> Self {
        Self { extension_seconds, ..Self::new(lift_id, amount, position.into(), hop_count.into()) }
    }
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

/// What one end of an edge has decided about a lift.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Cancel the debt.
    Commit(Secret),
    /// Keep the debt, unless the neighbour commits.
    Abort,
    /// Keep the debt, even if the neighbour commits.
    FinalAbort,
    /// Keep the debt, unless the neighbour's commit is confirmed. The sender may have been cut off from it.
    UnconfirmedAbort,
    /// A further grade of [`Verdict::Commit`] that logs of format 1 contain.
    LateCommitV1(Secret),
    /// Cancel the debt. The sender has held this verdict for days, and was reachable.
    ConfirmedCommit(Secret),
}

impl Verdict {
    /// Returns the secret of a commit, or `None` for an abort.
    pub fn get_secret(self) -> Option<Secret> {
        match self {
            Self::Commit(secret) | Self::LateCommitV1(secret) | Self::ConfirmedCommit(secret) => Some(secret),
            Self::Abort | Self::FinalAbort | Self::UnconfirmedAbort => None,
        }
    }
}
