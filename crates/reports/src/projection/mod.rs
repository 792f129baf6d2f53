//! Keeps the books in step with the ledger's confirmed entries. No other module writes to them.

mod booked_log;
mod item_buffer;
mod recorder;

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{self, AtomicU64};
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use rusqlite::{Connection, ErrorCode, OpenFlags, params};
use sinbrook_platform::disk::{open_for_sync, replace_file};
use sinbrook_platform::files::{build_private_options, create_private_file};
use sinbrook_protocol::ledger::{DateConfirmations, DocumentKey, Head, Operation, Side, TrustlineState};
use sinbrook_protocol::{Digest, PublicKey, Time, TrustlineId, wire};
use sinbrook_sqlite::checksums::{lacks_checksums, open_checked_database};
use sinbrook_sqlite::row_store::{self, TABLE as ROW_TABLE};
use sinbrook_sqlite::sql::{execute_statement, query_rows};

pub(super) use self::booked_log::BookedLog;
use super::database::{EntryId, FORMAT_VERSION, TABLES};
use super::feed::{copy_feed, extend_feed, read_feed_end};
use super::snapshot::read_state;
use super::{LedgerReader, ReportError, Snapshot, Trustline};

/// A transaction ends with the first trustline that takes it above this number of entries.
const TRANSACTION_SIZE: u64 = 50_000;
/// The suffix of new books until they have the feed of the old ones.
const STAGING_SUFFIX: &str = "-new";

/// The derived database of one node. Nothing is opened or created before the first `catch_up`.
pub struct Projection {
    data_directory: PathBuf,
    own_key: PublicKey,
    writer: Mutex<Option<Connection>>,
    /// The number of times that the files were deleted. It is accessed only under the lock of `writer`.
    generation: AtomicU64,
}

impl Projection {
    /// Returns the books in `data_directory` of the firm with `own_key`.
    pub fn new(data_directory: &Path, own_key: PublicKey) -> Self {
        Self { data_directory: data_directory.into(), own_key, writer: Mutex::new(None), generation: AtomicU64::new(0) }
    }

    /// Returns whether the books have been created.
    pub fn has_file(&self) -> bool {
        self.get_path("").exists()
    }

    /// Applies the entries that are new in `ledger`, and returns the result. Books that are corrupt, of another
    /// version or not a prefix of `ledger` are rebuilt.
    ///
    /// `departures` has the time since which each blocked or written-off peer is gone. No entry will make the provisional
    /// amounts of those trustlines final, so the books show them as final from then on.
    pub fn catch_up(
        &self,
        ledger: &dyn LedgerReader,
        departures: &BTreeMap<TrustlineId, Time>,
    ) -> Result<Snapshot, ReportError> {
        let mut writer = self.writer.lock().unwrap_or_else(PoisonError::into_inner);
        // The writer would keep its deleted file, which no reader can open.
        if writer.take_if(|_| !["", "-wal"].iter().all(|suffix| self.get_path(suffix).exists())).is_some() {
            tracing::warn!("rebuilding the books: one of their files was deleted");
            self.remove_files()?;
        }
        let mut trustlines = Trustline::from_records(self.own_key, ledger.read_trustlines()?);
        for trustline in trustlines.iter_mut().filter(|trustline| trustline.has_provisional_amount()) {
            let booked_at = trustline.record.state.booked_at;
            trustline.assumed_final_at = departures.get(&trustline.id).map(|time| booked_at.max(*time));
        }
        // After an error the connection is dropped, which rolls its transaction back.
        *writer = Some(match self.apply_new_entries(writer.take(), ledger, &trustlines) {
            Err(error) if error.needs_rebuild() || is_contradiction(&error) => {
                tracing::warn!("rebuilding the books: {error}");
                self.remove_files()?;
                self.apply_new_entries(None, ledger, &trustlines)?
            }
            result => result?,
        });
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = open_checked_database(&self.get_path(""), flags)?;
        // The first read fixes the snapshot, so it must happen under the lock.
        connection.execute_batch("BEGIN")?;
        read_version(&connection)?;
        let generation = self.generation.load(atomic::Ordering::Relaxed);
        Ok(Snapshot { connection, own_key: self.own_key, generation, trustlines })
    }

    /// Deletes the books if `error`, of a query of `snapshot`, shows that they are damaged, so that the next read
    /// rebuilds them. Books that have replaced those of `snapshot` are kept.
    pub fn discard_if_damaged(&self, snapshot: Snapshot, error: &ReportError) {
        if !error.needs_rebuild() {
            return;
        }
        let mut writer = self.writer.lock().unwrap_or_else(PoisonError::into_inner);
        // Windows deletes no database that is open.
        drop(snapshot.connection);
        if snapshot.generation == self.generation.load(atomic::Ordering::Relaxed) {
            tracing::warn!("rebuilding the books: {error}");
            *writer = None;
            self.remove_files().unwrap_or_else(|error| tracing::error!("cannot delete the damaged books: {error}"));
        }
    }

    /// Makes every earlier `catch_up` survive a power loss. SQLite has synced what is no longer in the WAL.
    pub fn sync_commits(&self) -> io::Result<()> {
        match open_for_sync(&self.get_path("-wal")) {
            // Another reader has discarded the books. The rebuilt feed checks each cursor against its checksum.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result?.sync_data(),
        }
    }

    fn get_path(&self, suffix: &str) -> PathBuf {
        get_books_path(&self.data_directory, suffix)
    }

    fn remove_files(&self) -> io::Result<()> {
        self.generation.fetch_add(1, atomic::Ordering::Relaxed);
        self.remove_database("")
    }

    fn remove_database(&self, suffix: &str) -> io::Result<()> {
        let paths = ["-wal", "-shm", "-journal", ""].map(|extension| self.get_path(&format!("{suffix}{extension}")));
        paths.iter().try_for_each(|path| remove_file(path))
    }

    /// Replaces books of an earlier version, but keeps their feed, so that its cursors stay valid.
    fn open_writer(&self) -> Result<Connection, ReportError> {
        // SQLite gives its auxiliary files the permissions of the database.
        create_books(&self.data_directory)?;
        let has_checksums = !lacks_checksums(&self.get_path(""))?;
        let connection = if has_checksums { self.connect_writer()? } else { Connection::open(self.get_path(""))? };
        match read_version(&connection)? {
            FORMAT_VERSION if has_checksums => {
                // This reads every page, so damage from before the start fails no later query.
                connection.query_row("SELECT count(*) FROM dbstat", [], |_| Ok(()))?;
                return Ok(connection);
            }
            0 => {
                drop(connection);
                self.remove_files()?;
                create_books(&self.data_directory)?;
                let connection = self.connect_writer()?;
                create_tables(&connection)?;
                return Ok(connection);
            }
            1..FORMAT_VERSION => {}
            _ => return Err(ReportError::Diverged),
        }
        // The old books have the only copy of the feed's order until the new ones replace them in one step.
        self.remove_database(STAGING_SUFFIX)?;
        create_private_file(&self.get_path(STAGING_SUFFIX)).map_err(io::Error::other)?;
        let staged = open_checked_database(&self.get_path(STAGING_SUFFIX), OpenFlags::default())?;
        create_tables(&staged)?;
        copy_feed(&connection, &staged)?;
        drop((connection, staged));
        self.generation.fetch_add(1, atomic::Ordering::Relaxed);
        ["-wal", "-shm"].into_iter().try_for_each(|suffix| remove_file(&self.get_path(suffix)))?;
        replace_file(&self.get_path(STAGING_SUFFIX), &self.get_path(""))?;
        Ok(self.connect_writer()?)
    }

    fn connect_writer(&self) -> rusqlite::Result<Connection> {
        let connection = open_checked_database(&self.get_path(""), OpenFlags::default())?;
        // With NORMAL a commit does not sync. A power loss may undo the last ones, but cannot corrupt the file.
        connection.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 4194304;
             PRAGMA cache_size = -4096;",
        )?;
        Ok(connection)
    }

    fn apply_new_entries(
        &self,
        writer: Option<Connection>,
        ledger: &dyn LedgerReader,
        trustlines: &[Trustline],
    ) -> Result<Connection, ReportError> {
        let connection = writer.map_or_else(|| self.open_writer(), Ok)?;
        let heads = read_heads(&connection, trustlines)?;
        let mut uncommitted_count = 0;
        connection.execute_batch("BEGIN")?;
        for (trustline, (head, assumed_final_at)) in trustlines.iter().zip(heads) {
            // After an upgrade a link has a feed but no state yet.
            if head != trustline.record.state.head || assumed_final_at != Some(trustline.assumed_final_at) {
                uncommitted_count += apply_trustline(&connection, ledger, trustline, head, assumed_final_at.flatten())?;
            }
            if uncommitted_count > TRANSACTION_SIZE {
                connection.execute_batch("COMMIT; BEGIN")?;
                uncommitted_count = 0;
            }
        }
        connection.execute_batch("COMMIT; PRAGMA shrink_memory")?;
        Ok(connection)
    }
}

/// Creates empty private books, unless they exist. A node keeps existing books up to date from its start instead
/// of building them on a read.
pub fn create_books(data_directory: &Path) -> io::Result<()> {
    let result = build_private_options().create_new(true).open(get_books_path(data_directory, ""));
    result.err().filter(|error| error.kind() != io::ErrorKind::AlreadyExists).map_or(Ok(()), Err)
}

/// Returns the path of the books, or with a `suffix` that of an auxiliary file.
fn get_books_path(data_directory: &Path, suffix: &str) -> PathBuf {
    data_directory.join(format!("ledger.sqlite-books{suffix}"))
}

fn remove_file(path: &Path) -> io::Result<()> {
    fs::remove_file(path).or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Prepares an empty database for a [`BookedLog`].
pub(super) fn create_tables(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute_batch(&format!("BEGIN; {TABLES} {ROW_TABLE} PRAGMA user_version = {FORMAT_VERSION}; COMMIT"))
}

fn read_version(connection: &Connection) -> rusqlite::Result<i32> {
    connection.pragma_query_value(None, "user_version", |row| row.get(0))
}

/// Returns whether `error`, of applying valid entries, shows that the tables contradict each other. Each page can be
/// intact even so, if a write was lost or the WAL was cut short.
fn is_contradiction(error: &ReportError) -> bool {
    let ReportError::Database(error) = error else { return false };
    matches!(error.sqlite_error_code(), None | Some(ErrorCode::ConstraintViolation | ErrorCode::Unknown))
}

/// The head up to which the feed covers a link and, if the books have its state, their `assumed_final_at`.
type Progress = (Head, Option<Option<Time>>);

/// Returns the progress of each of `trustlines`, which are all of the ledger's.
fn read_heads(connection: &Connection, trustlines: &[Trustline]) -> Result<Vec<Progress>, ReportError> {
    let sql = "SELECT heads.*, states.link IS NOT NULL, assumed_final_at FROM heads LEFT JOIN states USING (link)";
    let rows = query_rows(connection, sql, [], |row| {
        let head = Head { entry_count: row.get::<_, i64>(2)? as u64, hash: Digest(row.get(3)?) };
        let assumed_final_at = row.get::<_, bool>(4)?.then_some(row.get::<_, Option<i64>>(5)?.map(Time));
        Ok((row.get::<_, u32>(0)? as usize, row.get::<_, bool>(1)?, (head, assumed_final_at)))
    })?;
    let mut heads = Vec::from_iter(trustlines.iter().map(|trustline| (Head::from_trustline(trustline.id), None)));
    for (index, is_sequencer, progress) in rows {
        match trustlines.get(index) {
            Some(trustline) if is_sequencer == (trustline.side == Side::Sequencer) => heads[index] = progress,
            _ => return Err(ReportError::Diverged),
        }
    }
    Ok(heads)
}

/// Deletes the rows of `trustline`, apart from its feed and its part of the table `cleared`.
fn delete_rows(connection: &Connection, trustline: &Trustline) -> rusqlite::Result<()> {
    let ((first_id, last_id), link) = (EntryId::get_range(Some(trustline.link)), trustline.link.0);
    for (tables, column) in [
        (&["items", "number_blocks", "holds", "date_resets"][..], "id"),
        (&["allocations", "events"], "entry_id"),
        (&["held_items"], "hold_id"),
        (&["invoice_events"], "item_id"),
    ] {
        for table in tables {
            connection.execute(&format!("DELETE FROM {table} WHERE {column} BETWEEN ? AND ?"), [first_id, last_id])?;
        }
    }
    connection.execute("DELETE FROM notices WHERE link = ?", [link])?;
    connection.execute("DELETE FROM lift_days WHERE link = ?", [link])?;
    row_store::delete_rows(connection, trustline.link)
}

/// Returns the sequence number of the last confirmed entry of `trustline` that has lowered its booking time.
fn find_last_date_reset(ledger: &dyn LedgerReader, trustline: &Trustline) -> Result<Option<u64>, ReportError> {
    let (mut error, entry_count) = (None, trustline.record.state.head.entry_count);
    let mut find_document =
        |key: &_| ledger.find_document(trustline.link, key).unwrap_or_else(|cause| error.replace(cause).and(None));
    let confirmations = Side::ALL.map(|side| DateConfirmations::read(side, &mut find_document));
    let resets =
        confirmations.iter().flat_map(DateConfirmations::list_resets).filter(|sequence| *sequence <= entry_count);
    error.map_or(Ok(resets.max()), Err)
}

/// Books the new entries, adds those after `feed_head` to the feed, and returns the number booked. The hash chain shows
/// whether they continue what the books have. Books that have assumed a set-off at `old_final_at` start the link again,
/// and so does a reset of the date.
fn apply_trustline(
    connection: &Connection,
    ledger: &dyn LedgerReader,
    trustline: &Trustline,
    feed_head: Head,
    old_final_at: Option<Time>,
) -> Result<u64, ReportError> {
    let mut feed_end = read_feed_end(connection)?;
    let link = trustline.link;
    let mut log = BookedLog::new(connection, (link, trustline.id, trustline.side), read_state(connection, trustline)?);
    let last_reset = find_last_date_reset(ledger, trustline)?;
    if old_final_at.is_some() || last_reset > Some(log.state.head.entry_count) {
        if last_reset.is_some() {
            trustline.visit_entries(ledger, 1..=trustline.record.state.head.entry_count, |stored| {
                log.date_resets.add_entry(stored.sequence, stored.entry.booked_at);
                Ok(())
            })?;
        }
        delete_rows(connection, trustline)?;
        log.counted_entry_count = std::mem::replace(&mut log.state, TrustlineState::new(trustline.id)).head.entry_count;
    }
    let (applied_count, entry_count) = (log.state.head.entry_count, trustline.record.state.head.entry_count);
    trustline.visit_entries(ledger, applied_count + 1..=entry_count, |stored| {
        let find_document = |key: &DocumentKey| match &stored.entry.operation {
            // The ledger has checked that the document is new.
            Operation::Document(document) if *key == document.get_key(stored.entry.get_author()) => Ok(None),
            _ => ledger.find_document(link, key),
        };
        log.book_entry(&stored.entry, &find_document)?;
        match stored.sequence.cmp(&feed_head.entry_count) {
            _ if log.state.head.hash != stored.hash => Err(ReportError::Diverged),
            Ordering::Equal if feed_head.hash != stored.hash => Err(ReportError::Diverged),
            Ordering::Less | Ordering::Equal => Ok(()),
            Ordering::Greater => {
                Ok(extend_feed(connection, &mut feed_end, link, stored, stored.sequence == entry_count)?)
            }
        }
    })?;
    let state @ TrustlineState { head, .. } =
        log.finish(trustline.assumed_final_at, &|key| ledger.find_document(link, key))?;
    if head != trustline.record.state.head || head.entry_count < feed_head.entry_count {
        return Err(ReportError::Diverged);
    }
    let row = params![link.0, wire::encode(&state), trustline.assumed_final_at.map(|time| time.0)];
    execute_statement(connection, "REPLACE INTO states VALUES (?, ?, ?)", row)?;
    let row = params![trustline.link.0, trustline.side == Side::Sequencer, head.entry_count as i64, head.hash.0];
    execute_statement(connection, "REPLACE INTO heads VALUES (?, ?, ?, ?)", row)?;
    Ok(head.entry_count - applied_count)
}
