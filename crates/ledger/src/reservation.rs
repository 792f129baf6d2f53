//! The entries with which a lift reserves, cancels and restores debt.

use serde::{Deserialize, Serialize};

use crate::{Amount, Authenticator, LiftId, Secret, Sides, Time};

/// The most edges that a loop may have.
pub const MAX_HOP_COUNT: u16 = 2047;

/// Tells the debtor's loop detection which loop a reservation belongs to. Nothing else interprets it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RouteToken(pub [u64; 2]);

/// How a lift changes one edge. Either way the upstream end gives up value.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// It lowers the debt. The creditor is upstream.
    #[default]
    Cancel,
    /// It takes back a provisional amount, which raises the debt. The debtor is upstream.
    Restore,
}

/// Reserves an amount of debt under a hash lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedReserve", into = "EncodedReserve")]
pub struct Reserve {
    /// The hash lock.
    pub lift_id: LiftId,
    /// The amount that a commit cancels or restores.
    pub amount: Amount,
    /// Which of the two it does.
    pub direction: Direction,
    /// The upstream end's position on the loop. The initiator is at 0.
    pub position: u16,
    /// The number of edges on the loop, from 3 to [`MAX_HOP_COUNT`].
    pub hop_count: u16,
    /// How much longer the lift's reveal timeout is.
    pub extension_seconds: u8,
    /// The upstream end's previous trustline, in a form that only that end can read. Format 1 has none.
    pub upstream_tag: Option<[u8; 16]>,
    /// The loop.
    pub token: RouteToken,
}

/// A [`Reserve`] with its direction in the highest bit of `position`, so that a cancel keeps its bytes.
#[derive(Serialize, Deserialize)]
struct EncodedReserve {
    lift_id: LiftId,
    amount: Amount,
    position: u16,
    hop_count: u16,
    extension_seconds: u8,
    upstream_tag: Option<[u8; 16]>,
    token: RouteToken,
}

const RESTORE_BIT: u16 = 1 << 15;

impl From<Reserve> for EncodedReserve {
    fn from(reserve: Reserve) -> Self {
        let Reserve { lift_id, amount, direction, position, hop_count, extension_seconds, upstream_tag, token } =
            reserve;
        let position = if direction == Direction::Restore { position | RESTORE_BIT } else { position };
        Self { lift_id, amount, position, hop_count, extension_seconds, upstream_tag, token }
    }
}

impl From<EncodedReserve> for Reserve {
    fn from(encoded: EncodedReserve) -> Self {
        let EncodedReserve { lift_id, amount, position, hop_count, extension_seconds, upstream_tag, token } = encoded;
        let direction = if position & RESTORE_BIT == 0 { Direction::Cancel } else { Direction::Restore };
        let position = position & !RESTORE_BIT;
        Self { lift_id, amount, direction, position, hop_count, extension_seconds, upstream_tag, token }
    }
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
    /// Returns the cancel at `position` of a loop of `hop_count` edges, without an extension, a tag or a token.
    pub fn new(lift_id: LiftId, amount: Amount, position: u16, hop_count: u16) -> Self {
        let (direction, token) = (Direction::Cancel, RouteToken::default());
        Self { lift_id, amount, direction, position, hop_count, extension_seconds: 0, upstream_tag: None, token }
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
