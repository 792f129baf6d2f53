//! A trustline: one hash-chained log that both ends store, and the state that follows from it.

mod document;
mod entry;
mod replica;
mod side;
mod state;

pub use document::{Document, DocumentBody, DocumentKey, DocumentKind, HoldReason, Profile, ReleaseTarget, Terms};
pub use entry::{Entry, Head, Operation, Origin, Outcome, Reserve, Settle, SignedHead};
pub(crate) use replica::{Clocks, Replica, Violation};
pub use side::{Side, Sides};
pub use state::{Applied, DocumentRecord, Party, Rejection, Reservation, TrustlineState};
