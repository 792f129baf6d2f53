//! The books: which invoices are paid, and the lists, statements and exports that show it.
//!
//! All of it derives from the ledger's confirmed entries, in a second database that can be deleted at any time.
//! Nothing here runs on the commit path. `docs/statements.md` is the manual.

mod allocation;
pub mod attention;
pub mod cleared;
mod completeness;
mod cursor;
mod database;
pub mod entries;
pub mod feed;
mod firms;
pub mod history;
mod item_buffer;
pub mod journal;
mod ledger_reader;
mod link_status;
pub mod lists;
pub mod notices;
mod page_scan;
mod period;
mod projection;
pub mod receivables;
mod search;
pub mod settings;
pub mod statement;
#[cfg(test)]
pub(crate) mod tests;

pub use completeness::check_completeness;
pub use cursor::{Cursor, Page};
pub use database::Direction;
pub use firms::{FirmHistory, PeerReference};
pub use ledger_reader::LedgerReader;
pub use link_status::{Absence, LinkStatus};
pub use period::Period;
pub use projection::{Projection, Snapshot, Trustline, create_books};
pub use search::Search;
use sinbrook_protocol::{Amount, TrustlineId};
pub use statement::{Verification, VerifyError, protect_cell, verify_statement};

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
    /// An export for an accounting system would include a notice that can still change.
    #[error(
        "the notices of {0} can change until that day ends in UTC: end the period earlier, or set allow_provisional \
         and book the later set-offs of that day by hand"
    )]
    NotFinal(jiff::civil::Date),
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
    /// An entry is not valid after those that the books cover.
    #[error(transparent)]
    Rejected(#[from] sinbrook_protocol::trustline::Rejection),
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

/// Adds to a total. Limits bound each balance, but not the turnover of a period.
fn add_amounts(total: Amount, amount: Amount) -> Result<Amount, ReportError> {
    total.0.checked_add(amount.0).map(Amount).ok_or(ReportError::Overflow)
}
