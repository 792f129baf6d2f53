//! Why a list, statement or export fails.

use std::cell::Cell;

use sinbrook_protocol::{Amount, LinkId, TrustlineId};

/// Why a list, statement or export cannot be produced.
#[derive(Debug, thiserror::Error)]
pub enum ReportError {
    /// A parameter is out of range.
    #[error("{0}")]
    Invalid(String),
    /// A parameter names a trustline that this node does not have.
    #[error("there is no trustline {0}")]
    UnknownTrustline(TrustlineId),
    /// A parameter names an entry that is not an invoice or a credit.
    #[error("entry {0} of this trustline is not an invoice, credit note or payment")]
    UnknownDocument(u64),
    /// A journal or an accounting export would include a day that has not ended.
    #[error(
        "{0} can get further entries until 00:10 UTC on the next day: end the period before it, or set \
         allow_provisional. The next period's file will not have those entries"
    )]
    NotFinal(jiff::civil::Date),
    /// The period of a journal or an accounting export has ended, but a trustline can still book into it.
    #[error(
        "the period can get further entries on the trustline with {peer_name}, because {cause}: try again later, \
         write off a firm that is gone, or set allow_provisional. The next period's file will not have those entries"
    )]
    LateEntries {
        /// The peer of the first such trustline.
        peer_name: String,
        /// The cause, as a clause.
        cause: &'static str,
    },
    /// An accounting export would pass over set-offs that no export has.
    #[error(
        "set-offs with {peer_name} from {date} on are before this period, and in no export that this node has recorded. \
         Export their period first, set earlier to include to put them in this file, or set it to skip if they are \
         booked already, as may be the case after a restore"
    )]
    UnexportedSetOffs {
        /// The peer of the first such trustline.
        peer_name: String,
        /// The date of its first such set-off.
        date: jiff::civil::Date,
    },
    /// A journal or an accounting export may lack a whole trustline.
    #[error(
        "this node has lost its ledger or was restored, and learns of a trustline that it lacks only when that peer dials: \
         confirm a restore and wait a day, or check that no trustline is missing and set allow_stale"
    )]
    Recovering,
    /// The feed no longer has the same entries before the cursor.
    #[error(
        "the books were rebuilt since this cursor: read the feed again without one, and skip each entry whose \
         trustline_id and sequence you have seen"
    )]
    CursorExpired,
    /// The ledger may be an old one.
    #[error(
        "trustlines that have not compared their log with the peer's since this node started: {count}, among them \
         that with {peer_name}; wait for the peers, write off those that are gone, or set allow_stale to accept \
         that entries may be missing. A period that has ended needs this only after a restore"
    )]
    Stale {
        /// The number of such trustlines.
        count: usize,
        /// The peer of the first one.
        peer_name: String,
    },
    /// The ledger has no signature of the peer for the trustline's head.
    #[error(
        "trustline {0} is catching up, so the peer has not signed its last entry; try again, or set evidence=false"
    )]
    NotSigned(TrustlineId),
    /// The books are of another version, or cover entries that the ledger does not have.
    #[error("the books do not match the ledger")]
    Diverged,
    /// The answer depends on entries of these links that the books lack. The first links matter most.
    #[error("the books lack entries of {} trustlines", .0.len())]
    Unbooked(Vec<LinkId>),
    /// An entry is not valid after those that the books cover.
    #[error(transparent)]
    Rejected(#[from] sinbrook_protocol::ledger::Rejection),
    /// A sum does not fit in an [`Amount`].
    #[error("a total is too large; choose a shorter period")]
    Overflow,
    /// The ledger cannot be read.
    #[error(transparent)]
    Ledger(Box<dyn std::error::Error + Send + Sync>),
    /// The books cannot be read or written.
    #[error("books database: {0}")]
    Database(#[from] rusqlite::Error),
    /// A file or the output cannot be written.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// JSON output cannot be written.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// CSV output cannot be written.
    #[error(transparent)]
    Csv(#[from] csv::Error),
}

impl ReportError {
    /// Returns whether the books are damaged, or are not those of the ledger.
    pub fn needs_rebuild(&self) -> bool {
        match self {
            Self::Database(error) => sinbrook_sqlite::checksums::is_damage(error),
            error => matches!(error, Self::Diverged | Self::Rejected(_)),
        }
    }
}

/// The first error of the callbacks of one entry, which cannot return it. It voids the result of that entry.
#[derive(Default)]
pub(crate) struct DeferredError(Cell<Option<ReportError>>);

impl DeferredError {
    /// Returns the value of `result`, or else the default, and keeps the error unless there is an earlier one.
    pub fn keep_error<T: Default>(&self, result: Result<T, impl Into<ReportError>>) -> T {
        result.map_err(|error| self.0.set(self.0.take().or(Some(error.into())))).unwrap_or_default()
    }

    /// Fails with the kept error, and forgets it.
    pub fn take_result(&self) -> Result<(), ReportError> {
        self.0.take().map_or(Ok(()), Err)
    }
}

/// Adds to a total. Limits bound each balance, but not the turnover of a period.
pub(super) fn add_amounts(total: Amount, amount: Amount) -> Result<Amount, ReportError> {
    total.0.checked_add(amount.0).map(Amount).ok_or(ReportError::Overflow)
}
