//! The ledger: an SQLite database with a small log in front of it. It has a single writer, the [`Store`], and any number
//! of [`Reader`]s.

mod blocks;
mod checked_rows;
mod crash_recovery;
mod decisions;
mod entry_blocks;
mod inspection;
mod legacy;
mod locator;
mod log;
mod migration;
mod packed_entry;
mod page_checksums;
mod paths;
mod reader;
mod record_blocks;
mod schema;
#[cfg(test)]
mod tests;
mod transaction;
mod wal;
mod writer;

use std::path::PathBuf;

pub use crash_recovery::copy_ledger;
pub use inspection::{has_ledger, has_node_data, is_ledger_owner, verify_logs};
pub(crate) use legacy::import_backup;
pub use locator::list_seed_writes;
pub use migration::check_conversion;
pub(crate) use paths::get_wal_path;
pub use reader::Reader;
pub use schema::{FORMAT_VERSION, LEDGER_FILE_NAME};
pub(crate) use schema::{check_ledger, decode_record_row};
pub use writer::{Store, create_new_ledger, lock_directory};

/// Why the ledger cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// SQLite reported an error.
    #[error("ledger database: {0}")]
    Database(#[source] rusqlite::Error),
    /// A file operation failed.
    #[error("ledger file: {0}")]
    Io(#[from] std::io::Error),
    /// A database file cannot be created.
    #[error(transparent)]
    File(#[from] sinbrook_platform::files::FileError),
    /// Another process writes to the data directory.
    #[error("a node or a command is already running in {0}")]
    InUse(PathBuf),
    /// There is no ledger to read.
    #[error("{0} is missing or empty; a node creates the ledger at its first start")]
    Missing(PathBuf),
    /// The link to the database has no target, as when its disk is not mounted.
    #[error("{0} is a symbolic link whose target does not exist; mount its disk, or delete the link")]
    DanglingLink(PathBuf),
    /// The database was moved without its WAL, which can have its latest commits.
    #[error("{path} belongs beside the target of {LEDGER_FILE_NAME}; move it to {expected_path}")]
    SeparatedWal {
        /// Where the WAL is.
        path: PathBuf,
        /// Where SQLite looks for it.
        expected_path: PathBuf,
    },
    /// The file is not a ledger.
    #[error("{0} is not a Sinbrook ledger")]
    NotLedger(PathBuf),
    /// A later release wrote the ledger.
    #[error("the ledger has format version {0}, but this release reads up to {FORMAT_VERSION}: upgrade sinbrook")]
    NewerFormat(i32),
    /// An earlier release wrote the ledger, and no node of this release has opened it.
    #[error("the ledger has format version {0}; start the node once to convert it to version {FORMAT_VERSION}")]
    OlderFormat(i32),
    /// A ledger of format 1 has an open lift, whose loop decides it by this time.
    #[error(
        "the ledger has an unfinished set-off of release 0.1.0, which an upgrade can split. Start the previous release \
         again at once, switch clearing off, and upgrade when `sinbrook status` shows no reservation, or after {0:.0}"
    )]
    OpenLift(jiff::Timestamp),
    /// A row is missing or cannot be decoded.
    #[error("the ledger is corrupt: {0}")]
    Corrupt(String),
    /// A page fails its checksum, or is not one of a database.
    #[error(
        "the ledger is corrupt: a page is damaged ({0}). Move the files {LEDGER_FILE_NAME}* elsewhere and start the node, \
         which then recovers from its partners, or restore a backup"
    )]
    DamagedPage(#[source] rusqlite::Error),
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        if sinbrook_sqlite::checksums::is_damage(&error) { Self::DamagedPage(error) } else { Self::Database(error) }
    }
}
