//! The results of a submitted document.

use crate::Rejection;

/// The driver's identifier for a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// The result of an accepted document.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DocumentState {
    /// Both ends have written it durably.
    Saved,
    /// The same document was saved by an earlier request.
    AlreadySaved,
    /// It waits in the durable outbox.
    Queued,
}

/// Why a document is not accepted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The trustline refuses it. The cause is never `Duplicate` or `Blocked`.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Too many documents of this trustline are not saved yet.
    #[error("the trustline's outbox is full ({0} documents)")]
    OutboxFull(usize),
    /// The result depends on entries that an old disk may lack.
    #[error("a queued document has this number with other content, and the trustline has not caught up with the peer")]
    CatchingUp,
}
