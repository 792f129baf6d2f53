//! Keeps the books in step with the ledger's confirmed entries. No other module writes to them.

mod allocation;
mod item_buffer;
mod old_feed;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{self, AtomicU64};
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use rusqlite::{Connection, ErrorCode, OpenFlags, params};
use sinbrook_protocol::ledger::{DocumentKey, Head, Operation, Outcome, Settle, Side, TrustlineState};
use sinbrook_protocol::{Digest, LinkId, PublicKey, wire};
use sinbrook_sqlite::checksums::{lacks_checksums, open_checked_database};

pub(super) use self::allocation::BookedLog;
use self::old_feed::OldFeed;
use super::database::{EntryId, FORMAT_VERSION, TABLES};
use super::{LedgerReader, ReportError, Snapshot, Trustline};
use crate::row_store::{TABLE as ROW_TABLE, decode_column};
use crate::sql::{execute_statement, find_row, query_rows};

/// A transaction ends with the first trustline that takes it above this number of entries.
const TRANSACTION_SIZE: u64 = 50_000;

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
    /// With `links`, the result may cover only those, so its cost does not depend on the other trustlines.
    pub fn catch_up(
        &self,
        ledger: &dyn LedgerReader,
        links: Option<&BTreeSet<LinkId>>,
    ) -> Result<Snapshot, ReportError> {
        let mut writer = self.writer.lock().unwrap_or_else(PoisonError::into_inner);
        // The writer would keep its deleted file, which no reader can open.
        if writer.take_if(|_| !["", "-wal"].iter().all(|suffix| self.get_path(suffix).exists())).is_some() {
            tracing::warn!("rebuilding the books: one of their files was deleted");
            self.remove_files()?;
        }
        // A new writer may have to finish an upgrade, or find books of another ledger, which takes all links.
        let links = links.filter(|_| writer.is_some());
        let (trustlines, is_complete) = (self.read_trustlines(ledger, links)?, links.is_none());
        // After an error the connection is dropped, which rolls its transaction back.
        *writer = Some(match self.apply_new_entries(writer.take(), ledger, &trustlines, is_complete) {
            Err(error) if error.needs_rebuild() || is_contradiction(&error) => {
                tracing::warn!("rebuilding the books: {error}");
                self.remove_files()?;
                self.apply_new_entries(None, ledger, &trustlines, is_complete)?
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
    pub fn discard_if_damaged(&self, snapshot: &Snapshot, error: &ReportError) {
        if !error.needs_rebuild() {
            return;
        }
        let mut writer = self.writer.lock().unwrap_or_else(PoisonError::into_inner);
        if snapshot.generation == self.generation.load(atomic::Ordering::Relaxed) {
            tracing::warn!("rebuilding the books: {error}");
            *writer = None;
            self.remove_files().unwrap_or_else(|error| tracing::error!("cannot delete the damaged books: {error}"));
        }
    }

    /// Makes every earlier `catch_up` survive a power loss. SQLite has synced what is no longer in the WAL.
    pub fn sync_commits(&self) -> io::Result<()> {
        match fs::File::open(self.get_path("-wal")) {
            // Another reader has discarded the books. The rebuilt feed checks each cursor against its checksum.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result?.sync_data(),
        }
    }

    fn read_trustlines(
        &self,
        ledger: &dyn LedgerReader,
        links: Option<&BTreeSet<LinkId>>,
    ) -> Result<Vec<Trustline>, ReportError> {
        let Some(links) = links else { return Ok(Trustline::from_records(self.own_key, ledger.read_trustlines()?)) };
        let mut trustlines = Vec::new();
        for &link in links {
            trustlines
                .extend(ledger.read_trustline(link)?.map(|record| Trustline::from_record(self.own_key, link, record)));
        }
        Ok(trustlines)
    }

    fn get_path(&self, suffix: &str) -> PathBuf {
        get_books_path(&self.data_directory, suffix)
    }

    fn remove_files(&self) -> io::Result<()> {
        self.generation.fetch_add(1, atomic::Ordering::Relaxed);
        ["-wal", "-shm", ""].into_iter().try_for_each(|suffix| match fs::remove_file(self.get_path(suffix)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        })
    }

    /// Replaces books of an earlier version, but keeps their feed, so that its cursors stay valid.
    fn open_writer(&self) -> Result<Connection, ReportError> {
        // SQLite gives its auxiliary files the permissions of the database.
        create_books(&self.data_directory)?;
        let has_checksums = !lacks_checksums(&self.get_path(""))?;
        let connection = if has_checksums { self.connect_writer()? } else { Connection::open(self.get_path(""))? };
        let old_feed = match read_version(&connection)? {
            FORMAT_VERSION if has_checksums => {
                // This reads every page, so damage from before the start fails no later query.
                connection.query_row("SELECT count(*) FROM dbstat", [], |_| Ok(()))?;
                return Ok(connection);
            }
            0 => OldFeed::default(),
            1..FORMAT_VERSION => OldFeed::read(&connection)?,
            _ => return Err(ReportError::Diverged),
        };
        drop(connection);
        self.remove_files()?;
        create_books(&self.data_directory)?;
        let connection = self.connect_writer()?;
        create_tables(&connection)?;
        old_feed.write_rows(&connection)?;
        Ok(connection)
    }

    fn connect_writer(&self) -> rusqlite::Result<Connection> {
        let connection = open_checked_database(&self.get_path(""), OpenFlags::default())?;
        // With NORMAL a commit does not sync. A power loss may undo the last ones, but cannot corrupt the file.
        connection.execute_batch(
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 4194304;
             PRAGMA cache_size = -32768;",
        )?;
        Ok(connection)
    }

    fn apply_new_entries(
        &self,
        writer: Option<Connection>,
        ledger: &dyn LedgerReader,
        trustlines: &[Trustline],
        is_complete: bool,
    ) -> Result<Connection, ReportError> {
        let connection = writer.map_or_else(|| self.open_writer(), Ok)?;
        let heads = read_heads(&connection, trustlines, is_complete)?;
        let mut uncommitted_count = 0;
        connection.execute_batch("BEGIN")?;
        // Links are booked in order, so after an upgrade the later ones may have a feed but no state yet.
        let last_booked_link: Option<u32> =
            connection.query_row("SELECT max(link) FROM states", [], |row| row.get(0))?;
        for (trustline, head) in trustlines.iter().zip(heads) {
            if head != trustline.record.state.head || Some(trustline.link.0) > last_booked_link {
                uncommitted_count += apply_trustline(&connection, ledger, trustline, head)?;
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

/// Creates empty books with mode 0600, unless they exist. A node keeps existing books up to date from its start instead
/// of building them on a read.
pub fn create_books(data_directory: &Path) -> io::Result<()> {
    let result = fs::File::options().write(true).create_new(true).mode(0o600).open(get_books_path(data_directory, ""));
    result.err().filter(|error| error.kind() != io::ErrorKind::AlreadyExists).map_or(Ok(()), Err)
}

/// Returns the path of the books, or with a `suffix` that of an auxiliary file.
fn get_books_path(data_directory: &Path, suffix: &str) -> PathBuf {
    data_directory.join(format!("ledger.sqlite-books{suffix}"))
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

/// Returns the head up to which the feed covers each of `trustlines`, which are all of the ledger's if `is_complete`.
fn read_heads(connection: &Connection, trustlines: &[Trustline], is_complete: bool) -> Result<Vec<Head>, ReportError> {
    let bounds = trustlines.first().zip(trustlines.last()).filter(|_| !is_complete);
    let bounds = bounds.map_or([0, u32::MAX], |(first, last)| [first.link.0, last.link.0]);
    let rows = query_rows(connection, "SELECT * FROM heads WHERE link BETWEEN ? AND ?", bounds, |row| {
        let head = Head { entry_count: row.get::<_, i64>(2)? as u64, hash: Digest(row.get(3)?) };
        Ok((LinkId(row.get(0)?), row.get::<_, bool>(1)?, head))
    })?;
    let mut heads = vec![None; trustlines.len()];
    for (link, is_sequencer, head) in rows {
        match Trustline::find_index(trustlines, link) {
            Some(index) if is_sequencer == (trustlines[index].side == Side::Sequencer) => heads[index] = Some(head),
            None if !is_complete => {}
            _ => return Err(ReportError::Diverged),
        }
    }
    let heads = heads.into_iter().zip(trustlines);
    Ok(heads.map(|(head, trustline)| head.unwrap_or_else(|| Head::from_trustline(trustline.id))).collect())
}

/// Returns the state after the entries of `trustline` that the books cover.
pub(super) fn read_state(connection: &Connection, trustline: &Trustline) -> Result<TrustlineState, ReportError> {
    let sql = "SELECT state FROM states WHERE link = ?";
    let state = find_row(connection, sql, [trustline.link.0], |row| Ok(decode_column(row.get_ref(0)?).ok()))?;
    state.unwrap_or_else(|| Some(TrustlineState::new(trustline.id))).ok_or(ReportError::Diverged)
}

/// Books the new entries, adds those after `feed_head` to the feed, and returns the number booked. The hash chain shows
/// whether they continue what the books have.
fn apply_trustline(
    connection: &Connection,
    ledger: &dyn LedgerReader,
    trustline: &Trustline,
    feed_head: Head,
) -> Result<u64, ReportError> {
    let sql = "SELECT checksum FROM changes ORDER BY position DESC LIMIT 1";
    let mut checksum: i64 = find_row(connection, sql, [], |row| row.get(0))?.unwrap_or(0);
    let (link, own_side) = (trustline.link, trustline.side);
    let mut log = BookedLog::new(connection, link, own_side, read_state(connection, trustline)?);
    let applied_count = log.state.head.entry_count;
    trustline.visit_entries(ledger, applied_count + 1, |stored| {
        let find_document = |key: &DocumentKey| match &stored.entry.operation {
            // The ledger has checked that the document is new.
            Operation::Document(document) if *key == document.get_key(stored.entry.get_author()) => Ok(None),
            _ => ledger.find_document(link, key),
        };
        let reservation = log.book_entry(&stored.entry, &find_document)?.reservation;
        if let Operation::Settle(Settle { lift_id, outcome: Outcome::Aborted, .. }) = &stored.entry.operation
            && let Some(reservation) = reservation
        {
            let (id, amount) = (EntryId::new(link, stored.sequence), reservation.reserve.amount);
            let direction = trustline.get_direction(reservation.debtor.get_opposite());
            let row = params![id.0, stored.entry.booked_at.0, direction, lift_id.to_string(), amount.0];
            execute_statement(connection, "INSERT INTO aborted_edges VALUES (?, ?, ?, ?, ?)", row)?;
        }
        match stored.sequence.cmp(&feed_head.entry_count) {
            _ if log.state.head.hash != stored.hash => Err(ReportError::Diverged),
            Ordering::Equal if feed_head.hash != stored.hash => Err(ReportError::Diverged),
            Ordering::Less | Ordering::Equal => Ok(()),
            Ordering::Greater => {
                let digest = Digest::compute(&[&checksum.to_be_bytes(), &stored.hash.0]);
                checksum = i64::from_be_bytes(std::array::from_fn(|index| digest.0[index]));
                let row = [EntryId::new(link, stored.sequence).0, checksum];
                Ok(execute_statement(connection, "INSERT INTO changes (entry_id, checksum) VALUES (?, ?)", row)?)
            }
        }
    })?;
    let state @ TrustlineState { head, .. } = log.finish()?;
    if head != trustline.record.state.head || head.entry_count < feed_head.entry_count {
        return Err(ReportError::Diverged);
    }
    execute_statement(connection, "REPLACE INTO states VALUES (?, ?)", params![link.0, wire::encode(&state)])?;
    let row = params![trustline.link.0, trustline.side == Side::Sequencer, head.entry_count as i64, head.hash.0];
    execute_statement(connection, "REPLACE INTO heads VALUES (?, ?, ?, ?)", row)?;
    Ok(head.entry_count - applied_count)
}
