//! The books: which invoices are paid, and the lists, statements and exports that show it.
//!
//! All of it derives from the ledger's confirmed entries, in a second database that can be deleted at any time.
//! Nothing here runs on the commit path. `docs/reports.md` is the manual.

pub mod accounts;
pub mod adjustments;
pub mod ageing;
pub mod attention;
pub mod awaited;
mod backlog;
pub mod cleared;
mod completeness;
pub mod connection;
mod currencies;
mod cursor;
mod database;
pub mod entries;
mod error;
pub mod exports;
pub mod feed;
mod firms;
pub mod history;
pub mod journal;
mod ledger_reader;
mod lift_edges;
mod link_status;
pub mod lists;
mod movement;
pub mod notices;
mod page_scan;
pub mod payment_file;
mod period;
mod projection;
mod provisional;
mod search;
pub mod settings;
mod snapshot;
mod spreadsheet;
pub mod statement;
#[cfg(test)]
mod tests;

pub use completeness::{CompletenessOptions, ExportScope, FileKind, check_completeness};
pub use cursor::{Cursor, Page};
pub use database::Direction;
pub(crate) use error::DeferredError;
pub use error::ReportError;
use error::add_amounts;
pub use firms::FirmHistory;
pub use ledger_reader::LedgerReader;
pub use link_status::{LinkStatus, PeerOutage};
pub use period::Period;
pub use projection::{Projection, QueryScope, create_books};
pub use search::Search;
pub use snapshot::{PeerReference, Snapshot, Trustline};
pub use spreadsheet::escape_formula;
pub use statement::{Verification, VerifyError, verify_statement};
