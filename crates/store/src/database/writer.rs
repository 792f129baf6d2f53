//! Durable writes.

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags};
use sinbrook_platform::files::create_private_file;
use sinbrook_protocol::ledger::Operation;
use sinbrook_protocol::recovery::LOCATOR_KEY;
use sinbrook_protocol::storage::{StorageReader, StoredState, Write, WriteBatch};
use sinbrook_sqlite::sql::query_rows;
use tempfile::NamedTempFile;

use super::crash_recovery::recover_database;
use super::log::{Log, read_log};
use super::page_checksums::{open_database, open_ledger, reserve_checksums};
use super::paths::{check_link, sync_database_directory};
use super::schema::{self, CHECKSUM_FORMAT, FORMAT_VERSION, LEDGER_FILE_NAME};
use super::transaction::{apply_writes, run_transaction};
use super::wal::Wal;
use super::{Reader, StoreError, decisions, legacy, locator};

/// With `synchronous = NORMAL`, SQLite syncs around checkpoints, and [`Wal::sync`] adds the sync per commit that `FULL` would make.
/// Without `fullfsync`, a sync on macOS stops at the disk's cache. The automatic checkpoint
/// only bounds the WAL under very large batches. `journal/storage.md` has the measurements.
const SETTINGS: &str = "
    PRAGMA synchronous = NORMAL;
    PRAGMA fullfsync = ON;
    PRAGMA wal_autocheckpoint = 32768;
    PRAGMA journal_size_limit = 67108864;";

/// The page cache grows with the most trustlines in one batch, so that such a batch reads and writes each page once.
const CACHE_KIB_PER_TRUSTLINE: usize = 8;
const MIN_CACHE_KIB: usize = 256;
const MAX_CACHE_KIB: usize = 4096;

/// A checkpoint is due after this many writes, whose pages about fill the preallocated WAL.
const WRITES_PER_CHECKPOINT: usize = 600;

/// Large batches share a checkpoint, which writes a page once however many commits changed it. Commits that average
/// over [`LARGE_WRITE_COUNT`] writes share one up to the maximum.
const MIN_COMMITS_PER_CHECKPOINT: usize = 16;
const MAX_COMMITS_PER_CHECKPOINT: usize = 96;
const LARGE_WRITE_COUNT: usize = 100;

/// The only writer of a ledger.
pub struct Store {
    connection: Connection,
    pub(super) wal: Wal,
    log: Log,
    data_directory: PathBuf,
    cache_kib: usize,
    /// The writes since the last checkpoint.
    write_count: usize,
    /// The database's transactions since the last checkpoint.
    commit_count: usize,
    /// A commit has failed, so the files may differ from what `log` and `connection` remember.
    has_failed: bool,
    _directory_lock: File,
}

impl Store {
    /// Opens or creates `ledger.sqlite` in `data_directory`, which it locks against other writers.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        Self::open_locked(data_directory, lock_directory(data_directory)?)
    }

    /// Does the same as [`Store::open`] for a caller that has the `directory_lock`.
    pub fn open_locked(data_directory: &Path, directory_lock: File) -> Result<Self, StoreError> {
        let path = data_directory.join(LEDGER_FILE_NAME);
        check_link(data_directory)?;
        Wal::rewrite(data_directory)?;
        // SQLite gives its auxiliary files the permissions of the database.
        create_private_file(&path)?;
        let mut connection = open_writer(data_directory)?;
        if schema::is_empty(&connection)? {
            let is_lost = !schema::is_marked_as_new(&connection)? && !legacy::has_peer_list(data_directory);
            run_transaction(&connection, || Ok(schema::create_tables(&connection, is_lost)?))?;
        }
        let format_version = schema::read_format(&connection, &path)?;
        let salt = recover_database(&connection, format_version, &read_log(data_directory)?, Some(data_directory))?;
        decisions::compact_copy(&connection, data_directory)?;
        locator::repair_copy(&connection, data_directory)?;
        if format_version == CHECKSUM_FORMAT {
            connection.pragma_update(None, "user_version", FORMAT_VERSION)?;
        } else if format_version < CHECKSUM_FORMAT {
            if let Err(error) = reserve_checksums(connection) {
                tracing::warn!("the ledger has no page checksums until a start has room for two copies of it: {error}");
            }
            connection = open_writer(data_directory)?;
            // The WAL has the size of the ledger, or has filled the disk. A reader is not waited for.
            let sql = "PRAGMA busy_timeout = 0; PRAGMA wal_checkpoint(TRUNCATE); PRAGMA busy_timeout = 5000";
            if let Err(error) = connection.execute_batch(sql) {
                tracing::warn!("the converted ledger stays in its WAL until the next checkpoint: {error}");
            }
        }
        let wal = Wal::open_preallocated(data_directory)?;
        // A killed process may have left a commit unsynced, and the node is about to rely on it.
        wal.sync()?;
        let log = Log::create(data_directory, salt)?;
        decisions::create_copy(data_directory)?;
        sync_database_directory(data_directory)?;
        legacy::delete_files(data_directory)?;
        let data_directory = data_directory.into();
        Ok(Self {
            connection,
            wal,
            log,
            data_directory,
            cache_kib: 0,
            write_count: 0,
            commit_count: 0,
            has_failed: false,
            _directory_lock: directory_lock,
        })
    }

    /// Opens another connection to the ledger.
    pub fn open_reader(&self) -> Result<Reader, StoreError> {
        let reader = Reader::open(&self.data_directory)?;
        Ok(if self.has_failed { reader } else { reader.with_synced_state(self.log.get_state()) })
    }

    /// Reads what the core needs at start.
    pub fn load_stored_state(&self) -> Result<StoredState, StoreError> {
        self.open_reader()?.read_stored_state()
    }

    /// Returns the core's read access to history.
    pub fn open_archive(&self) -> Result<Box<dyn StorageReader>, StoreError> {
        Ok(Box::new(self.open_reader()?))
    }

    /// Writes `batch` as one transaction, and returns when it is durable. After an error the process must stop.
    pub fn commit(&mut self, batch: WriteBatch) -> Result<(), StoreError> {
        self.has_failed = true;
        let find_locator = |write: &Write| match write {
            Write::Record(record) if record.key == LOCATOR_KEY => Some(record.clone()),
            _ => None,
        };
        let locator = batch.writes.iter().rev().find_map(find_locator);
        let decision_keys = decisions::list_keys(&batch.writes);
        if self.is_checkpoint_due(&batch.writes) {
            self.run_checkpoint()?;
        }
        if !self.log.append_batch(&batch)? {
            self.commit_to_database(batch.writes)?;
        }
        decisions::append_copy(&self.connection, &self.data_directory, &decision_keys)?;
        self.has_failed = false;
        locator.iter().for_each(|record| locator::update_copy(&self.data_directory, record));
        Ok(())
    }

    /// Returns whether a checkpoint precedes `writes`. It takes several syncs, so a batch without a document
    /// takes it a quarter earlier.
    fn is_checkpoint_due(&self, writes: &[Write]) -> bool {
        let is_document = |write: &Write| matches!(write, Write::Entry(_, stored) if matches!(stored.entry.operation, Operation::Document(_)));
        let max_write_count = WRITES_PER_CHECKPOINT / 4 * if writes.iter().any(is_document) { 4 } else { 3 };
        let min_commit_count =
            (self.write_count / LARGE_WRITE_COUNT).clamp(MIN_COMMITS_PER_CHECKPOINT, MAX_COMMITS_PER_CHECKPOINT);
        self.write_count >= max_write_count && self.commit_count >= min_commit_count
    }

    /// Moves the lift log's records into the database, in one durable transaction with `writes`.
    fn commit_to_database(&mut self, writes: Vec<Write>) -> Result<(), StoreError> {
        self.grow_cache(&writes)?;
        let overlay = self.log.read_overlay()?;
        self.write_count += writes.len() + overlay.entries.len();
        self.commit_count += 1;
        let salt =
            run_transaction(&self.connection, || apply_writes(&self.connection, overlay.into_writes().chain(writes)))?;
        self.wal.sync()?;
        Ok(self.log.restart(salt)?)
    }

    /// Moves everything into the main file. The last commit restarts the WAL: if its old frames stayed valid, damage to
    /// one of them would make recovery put the earlier ones over newer pages.
    fn complete_main_file(&mut self) -> Result<(), StoreError> {
        self.commit_to_database(Vec::new())?;
        self.run_checkpoint()?;
        self.commit_to_database(Vec::new())
    }

    fn grow_cache(&mut self, writes: &[Write]) -> rusqlite::Result<()> {
        let get_link = |write: &Write| if let Write::Entry(link, _) = write { Some(*link) } else { None };
        let trustline_count = writes.iter().filter_map(get_link).collect::<BTreeSet<_>>().len();
        let cache_kib = (trustline_count * CACHE_KIB_PER_TRUSTLINE).clamp(MIN_CACHE_KIB, MAX_CACHE_KIB);
        if cache_kib > self.cache_kib {
            self.connection.pragma_update(None, "cache_size", -(cache_kib as i64))?;
            self.cache_kib = cache_kib;
        }
        Ok(())
    }

    /// Copies the WAL into the database, as far as readers allow without waiting for them.
    fn run_checkpoint(&mut self) -> rusqlite::Result<()> {
        (self.write_count, self.commit_count) = (0, 0);
        self.connection.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |_| Ok(()))
    }
}

impl Drop for Store {
    /// Leaves the main file of a stopped node complete. After a failed commit, recovery is left to the next start: the
    /// database may have the lift log's records already, and applying them again would undo later writes.
    fn drop(&mut self) {
        if self.has_failed {
            return;
        }
        if let Err(error) = self.complete_main_file() {
            tracing::warn!("the final checkpoint failed, so the latest commits remain in the auxiliary files: {error}");
        }
    }
}

/// Creates the ledger of a new firm in `data_directory`, whose node then knows that it has lost nothing. The caller must
/// sync the directory.
pub fn create_new_ledger(data_directory: &Path) -> Result<(), StoreError> {
    let file = NamedTempFile::new_in(data_directory)?;
    schema::mark_as_new(&open_database(file.path(), OpenFlags::default())?)?;
    file.as_file().sync_all()?;
    Ok(file.persist(data_directory.join(LEDGER_FILE_NAME)).map(drop).map_err(|error| error.error)?)
}

/// Returns a connection with [`SETTINGS`] to the ledger in `data_directory`, which is empty or has a known format.
fn open_writer(data_directory: &Path) -> Result<Connection, StoreError> {
    let connection = open_ledger(data_directory, OpenFlags::default())?;
    schema::disable_replanning(&connection)?;
    if !schema::is_empty(&connection)? {
        schema::read_format(&connection, &data_directory.join(LEDGER_FILE_NAME))?;
    }
    connection.pragma_update(None, "page_size", schema::PAGE_BYTES)?;
    // The pragma returns its row before it commits, so only the step after that row reports a failed write.
    let modes: Vec<String> = query_rows(&connection, "PRAGMA journal_mode = WAL", [], |row| row.get(0))?;
    if modes != ["wal"] {
        return Err(std::io::Error::other(format!("the ledger's journal_mode is {modes:?}, and not WAL")).into());
    }
    connection.execute_batch(SETTINGS)?;
    Ok(connection)
}

/// Takes the exclusive lock on `data_directory`, which lasts until the returned file is closed.
pub fn lock_directory(data_directory: &Path) -> Result<File, StoreError> {
    match sinbrook_platform::disk::lock_directory(data_directory) {
        Ok(lock) => Ok(lock),
        Err(TryLockError::WouldBlock) => Err(StoreError::InUse(data_directory.into())),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}
