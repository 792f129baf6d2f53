//! A trustline: one hash-chained log that both ends store, and the state that follows from it.

pub mod amount;
mod document;
mod effects;
pub mod encoding;
mod entry;
pub mod identity;
mod message;
mod replica;
mod reservation;
mod side;
mod state;
mod storage;
mod submission;
pub mod time;

pub use amount::Amount;
pub use document::{Document, DocumentBody, DocumentKey, DocumentKind, HoldReason, Profile, ReleaseTarget, Terms};
pub use effects::{ConnectionId, Debts, Effect, Effects, ReservationStage};
pub use entry::{Entry, Head, Operation, Origin, SignedHead};
pub use identity::{
    Authenticator, Digest, Identity, LiftId, LinkId, PublicKey, Secret, Signature, Signer, TrustlineId,
};
pub use message::{LedgerMessage, PROTOCOL_VERSION};
pub use replica::{Clocks, Replica, Violation};
pub use reservation::{MAX_HOP_COUNT, Outcome, Reserve, ReserveV1, RouteToken, Settle, Verdict};
pub use side::{Side, Sides};
pub use state::{Applied, DocumentRecord, Party, Rejection, Reservation, TrustlineState};
pub use storage::{Archive, Refusal, StoredEntry, TrustlineRecord};
pub use submission::{DocumentState, RequestId, SubmitError};
pub use time::{Date, Time};
