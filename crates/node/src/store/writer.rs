//! Durable writes.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use rusqlite::config::DbConfig;
use rusqlite::{Connection, Params, params};
use sinbrook_protocol::storage::{Archive, Snapshot, StoredEntry, Write, WriteBatch};
use sinbrook_protocol::trustline::Operation;
use sinbrook_protocol::{LinkId, wire};

use super::schema::{self, LEDGER_FILE_NAME, MAX_SEQUENCE, get_entry_key, get_namespace};
use super::wal::Wal;
use super::{Reader, StoreError};

/// Small pages make a commit of three or four pages cover one or two filesystem blocks. With `synchronous = NORMAL`,
/// SQLite syncs around checkpoints, and [`Wal::sync`] adds the sync per commit that `FULL` would make. The automatic
/// checkpoint only bounds the WAL under very large batches. `journal/storage.md` has the measurements.
const SETTINGS: &str = "
    PRAGMA page_size = 1024;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = NORMAL;
    PRAGMA cache_size = -256;
    PRAGMA wal_autocheckpoint = 32768;
    PRAGMA journal_size_limit = 67108864;";

/// A checkpoint is due after this many writes, whose pages about fill the preallocated WAL.
const WRITES_PER_CHECKPOINT: usize = 600;

/// Large batches share a checkpoint, which writes a page once however many commits changed it.
const MIN_COMMITS_PER_CHECKPOINT: usize = 16;

/// The only writer of a ledger. The storage thread owns it.
pub struct Store {
    connection: Connection,
    wal: Wal,
    data_directory: PathBuf,
    /// The writes since the last checkpoint.
    write_count: usize,
    /// The commits since the last checkpoint.
    commit_count: usize,
    _directory_lock: File,
}

impl Store {
    /// Opens or creates `ledger.sqlite` in `data_directory`, which it locks against other writers.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        let directory_lock = lock_directory(data_directory)?;
        let path = data_directory.join(LEDGER_FILE_NAME);
        let connection = Connection::open(&path)?;
        // The WAL then exists in every copy of the files, so an older copy never meets a newer WAL.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        let is_new = schema::is_empty(&connection)?;
        if !is_new {
            schema::check_format(&connection, &path)?;
        }
        connection.execute_batch(SETTINGS)?;
        if is_new {
            schema::create_tables(&connection)?;
        }
        // A writer opens the WAL at its first transaction.
        connection.execute_batch("BEGIN IMMEDIATE; COMMIT")?;
        let wal = Wal::open_preallocated(data_directory)?;
        // A killed process may have left a commit unsynced, and the node is about to rely on it.
        wal.sync()?;
        directory_lock.sync_all()?;
        let data_directory = data_directory.into();
        Ok(Self { connection, wal, data_directory, write_count: 0, commit_count: 0, _directory_lock: directory_lock })
    }

    /// Reads what the core needs at start.
    pub fn load_snapshot(&self) -> Result<Snapshot, StoreError> {
        Reader::open(&self.data_directory)?.read_snapshot()
    }

    /// Returns the core's read access to history.
    pub fn open_archive(&self) -> Result<Box<dyn Archive>, StoreError> {
        Ok(Box::new(Reader::open(&self.data_directory)?))
    }

    /// Writes `batch` as one transaction, and returns when it is durable. After an error the process must stop.
    pub fn commit(&mut self, batch: WriteBatch) -> Result<(), StoreError> {
        if self.write_count >= WRITES_PER_CHECKPOINT && self.commit_count >= MIN_COMMITS_PER_CHECKPOINT {
            self.run_checkpoint()?;
        }
        self.write_count += batch.writes.len();
        self.commit_count += 1;
        self.execute("BEGIN IMMEDIATE", [])?;
        batch.writes.iter().try_for_each(|write| self.apply_write(write))?;
        self.execute("COMMIT", [])?;
        Ok(self.wal.sync()?)
    }

    /// Copies the WAL into the database, as far as readers allow without waiting for them.
    fn run_checkpoint(&mut self) -> rusqlite::Result<()> {
        (self.write_count, self.commit_count) = (0, 0);
        self.connection.query_row("PRAGMA wal_checkpoint(PASSIVE)", [], |_| Ok(()))
    }

    fn execute(&self, sql: &str, parameters: impl Params) -> rusqlite::Result<()> {
        self.connection.prepare_cached(sql)?.execute(parameters).map(drop)
    }

    fn apply_write(&self, write: &Write) -> rusqlite::Result<()> {
        match write {
            Write::Trustline(link, record) => {
                // Unlike REPLACE, an update rewrites a row of unchanged size in place, which dirties one page.
                let sql = "INSERT INTO trustlines VALUES (?, ?) ON CONFLICT DO UPDATE SET record = excluded.record";
                self.execute(sql, params![link.0, wire::encode(record)])
            }
            Write::Entry(link, stored) => self.insert_entry(*link, stored),
            Write::Truncate { link, entry_count } => {
                let keys = [get_entry_key(*link, *entry_count), get_entry_key(*link, MAX_SEQUENCE)];
                self.execute("DELETE FROM entries WHERE key > ? AND key <= ?", keys)?;
                let parameters = params![link.0, *entry_count as i64];
                self.execute("DELETE FROM documents WHERE link = ? AND sequence > ?", parameters)
            }
            Write::Outbox { link, position, document: Some(document) } => {
                let parameters = params![link.0, *position as i64, wire::encode(document)];
                self.execute("REPLACE INTO outbox VALUES (?, ?, ?)", parameters)
            }
            Write::Outbox { link, position, document: None } => {
                self.execute("DELETE FROM outbox WHERE link = ? AND position = ?", params![link.0, *position as i64])
            }
            Write::Lift(lift_id, Some(record)) => {
                self.execute("REPLACE INTO lifts VALUES (?, ?)", params![lift_id.0, wire::encode(record)])
            }
            Write::Lift(lift_id, None) => self.execute("DELETE FROM lifts WHERE lift_id = ?", [lift_id.0]),
            Write::Refusal(refusal) => self.execute("INSERT INTO refusals VALUES (NULL, ?)", [wire::encode(refusal)]),
            Write::Split(split) => {
                self.execute("REPLACE INTO splits VALUES (?, ?)", params![split.lift_id.0, wire::encode(split)])
            }
        }
    }

    fn insert_entry(&self, link: LinkId, stored: &StoredEntry) -> rusqlite::Result<()> {
        let key = get_entry_key(link, stored.sequence);
        self.execute("INSERT INTO entries VALUES (?, ?)", params![key, wire::encode(stored)])?;
        let Operation::Document(document) = &stored.entry.operation else { return Ok(()) };
        document.get_index_keys(stored.entry.get_author()).try_for_each(|key| {
            let parameters = params![link.0, get_namespace(key.issuer, key.kind), key.number, stored.sequence as i64];
            self.execute("INSERT INTO documents VALUES (?, ?, ?, ?)", parameters)
        })
    }
}

impl Drop for Store {
    /// Leaves the main file of a stopped node complete.
    fn drop(&mut self) {
        if let Err(error) = self.run_checkpoint() {
            tracing::warn!("the final checkpoint failed, so the latest commits remain in the WAL: {error}");
        }
    }
}

/// Takes the exclusive lock on `data_directory`, which lasts until the returned file is closed.
pub(crate) fn lock_directory(data_directory: &Path) -> Result<File, StoreError> {
    let directory = File::open(data_directory)?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => Err(StoreError::InUse(data_directory.into())),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}
