//! Keeps the books in step with the ledger's confirmed entries. No other module writes to them.

mod booked_log;
mod item_buffer;
mod recorder;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::atomic::{self, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, TryLockError};
use std::{fs, io};

use rusqlite::{Connection, ErrorCode, OpenFlags, params};
use sinbrook_platform::disk::{open_for_sync, replace_file};
use sinbrook_platform::files::{build_private_options, create_private_file};
use sinbrook_protocol::ledger::{DateConfirmations, DocumentKey, Head, Operation, Side, TrustlineState};
use sinbrook_protocol::{Digest, LinkId, PublicKey, Time, TrustlineId, wire};
use sinbrook_sqlite::checksums::{lacks_checksums, open_checked_database};
use sinbrook_sqlite::row_store::{self, TABLE as ROW_TABLE};
use sinbrook_sqlite::sql::{execute_statement, query_rows};

pub(super) use self::booked_log::BookedLog;
use super::backlog::Backlog;
use super::database::{EntryId, FORMAT_VERSION, TABLES};
use super::feed::{copy_feed, extend_feed, read_feed_end};
use super::snapshot::read_state;
use super::{LedgerReader, ReportError, Snapshot, Trustline};

/// A transaction ends with the first trustline that takes it above this number of changed rows.
const TRANSACTION_SIZE: u64 = 200_000;
/// The rows that [`Projection::catch_up`] changes before it lets a waiting query go first, so that queries cannot starve it.
const MIN_SLICE_SIZE: u64 = 10_000;
/// The number of links that are booked before a query is first repeated. It doubles with each repetition.
const FIRST_BATCH_SIZE: usize = 32;
/// A query that has booked this many links, and needs four times as many more, catches up on all.
const MAX_DEMANDED_COUNT: usize = 200;
/// The pages of 4 KiB that the writer caches during a transaction.
const CACHE_PAGE_COUNTS: RangeInclusive<i64> = 1_024..=4_096;
/// The suffix of new books until they have the feed of the old ones.
const STAGING_SUFFIX: &str = "-new";

/// The trustlines that a query needs up to date.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum QueryScope {
    /// All of them.
    All,
    /// This one. The query must read no other.
    Trustline(TrustlineId),
    /// Those that the query names. Only the lists of invoices, credits, holds, adjustments, notices, cleared debt and
    /// changes do that.
    OnDemand,
}

/// The last summary of each link that is behind, with the heads between which its entries are.
type BacklogCache = BTreeMap<LinkId, ([Head; 2], Arc<Backlog>)>;

/// The derived database of one node. Nothing is opened or created before the first query.
pub struct Projection {
    data_directory: PathBuf,
    own_key: PublicKey,
    /// Held for a whole `catch_up`, so that only other queries interrupt one.
    catch_up_lock: Mutex<()>,
    /// Held while waiting for `writer`. It shows that a thread waits, and lets it precede the one that releases `writer`.
    writer_queue: Mutex<()>,
    writer: Mutex<Option<Connection>>,
    /// The generation in which `writer` was last opened, plus one. Those books are of this version.
    opened_generation: AtomicU64,
    backlogs: Mutex<BacklogCache>,
    /// The number of times that the files were deleted. It changes only under the lock of `writer`.
    generation: AtomicU64,
}

impl Projection {
    /// Returns the books in `data_directory` of the firm with `own_key`.
    pub fn new(data_directory: &Path, own_key: PublicKey) -> Self {
        let (catch_up_lock, writer_queue, writer, generation) = Default::default();
        let (data_directory, (opened_generation, backlogs)) = (data_directory.into(), Default::default());
        Self { data_directory, own_key, catch_up_lock, writer_queue, writer, opened_generation, backlogs, generation }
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
        let (_guard, mut first_index) = (self.catch_up_lock.lock().unwrap_or_else(PoisonError::into_inner), 0);
        loop {
            let mut writer = self.lock_writer();
            let trustlines = self.read_trustlines(ledger, departures)?;
            // The last slice also books what the links of the earlier ones have got since, and is not interrupted there.
            let (earlier, later) = trustlines.split_at(first_index.min(trustlines.len()));
            let next_link = self.run_on_writer(&mut writer, |writer| {
                let heads = read_heads(writer, &trustlines)?;
                let is_awaited = || matches!(self.writer_queue.try_lock(), Err(TryLockError::WouldBlock));
                match book_trustlines(writer, ledger, later, &heads, is_awaited)? {
                    None => book_trustlines(writer, ledger, earlier, &heads, || false),
                    next_link => Ok(next_link),
                }
            })?;
            match next_link {
                Some(link) => first_index = link.get_index(),
                None => {
                    self.backlogs.lock().unwrap_or_else(PoisonError::into_inner).clear();
                    return Ok(Snapshot { trustlines, ..self.open_snapshot()? });
                }
            }
        }
    }

    /// Runs `query` on books that have every entry in `ledger` on which its answer depends, and deletes them if it finds
    /// damage. Unless `scope` is `All` it interrupts a running [`Self::catch_up`], which also describes `departures`.
    pub fn run_query<T>(
        &self,
        ledger: &dyn LedgerReader,
        (departures, account_codes): (&BTreeMap<TrustlineId, Time>, &BTreeMap<TrustlineId, String>),
        scope: QueryScope,
        query: impl Fn(&Snapshot) -> Result<T, ReportError>,
    ) -> Result<T, ReportError> {
        let finish_query = |snapshot, result: Result<T, _>| {
            result.inspect_err(|error: &ReportError| self.discard_if_damaged(snapshot, error))
        };
        let run_unlocked = |mut snapshot: Snapshot| {
            Trustline::set_account_codes(&mut snapshot.trustlines, account_codes);
            let result = query(&snapshot);
            finish_query(snapshot, result)
        };
        if scope == QueryScope::All {
            return run_unlocked(self.catch_up(ledger, departures)?);
        }
        let is_open =
            self.opened_generation.load(atomic::Ordering::Relaxed) > self.generation.load(atomic::Ordering::Relaxed);
        if is_open && matches!(self.writer.try_lock(), Err(TryLockError::WouldBlock)) {
            // The last commit may have all that the query needs. Otherwise the next attempt handles the error.
            let run_on_last_commit = || {
                let mut snapshot = self.open_snapshot()?;
                snapshot.trustlines = self.read_trustlines(ledger, departures)?;
                Trustline::set_account_codes(&mut snapshot.trustlines, account_codes);
                snapshot.backlogs = self.read_backlogs(ledger, (&snapshot.connection, &snapshot.trustlines), scope)?;
                query(&snapshot)
            };
            if let Ok(result) = run_on_last_commit() {
                return Ok(result);
            }
        }
        let mut writer = self.lock_writer();
        let mut trustlines = self.read_trustlines(ledger, departures)?;
        Trustline::set_account_codes(&mut trustlines, account_codes);
        let (mut links, mut batch_size) = (BTreeSet::new(), FIRST_BATCH_SIZE);
        loop {
            let snapshot = self.run_on_writer(&mut writer, |writer| {
                let heads = read_heads(writer, &trustlines)?;
                let is_needed =
                    |trustline: &&Trustline| links.contains(&trustline.link) || is_required(trustline, &heads, scope);
                book_trustlines(writer, ledger, trustlines.iter().filter(is_needed), &heads, || false)?;
                let mut snapshot = self.open_snapshot()?;
                snapshot.backlogs = self.read_backlogs(ledger, (&snapshot.connection, &trustlines), scope)?;
                Ok(snapshot)
            })?;
            let snapshot = Snapshot { trustlines, ..snapshot };
            if snapshot.backlogs.is_empty() {
                drop(writer);
                return run_unlocked(snapshot);
            }
            // The lock keeps the books from passing `trustlines`, so new entries cannot prolong this loop.
            match query(&snapshot) {
                // Other queries can interrupt a catch-up, but not this loop.
                Err(ReportError::Unbooked(needed_links))
                    if links.len().min(needed_links.len() / 4) > MAX_DEMANDED_COUNT =>
                {
                    drop((snapshot, writer));
                    return run_unlocked(self.catch_up(ledger, departures)?);
                }
                Err(ReportError::Unbooked(needed_links)) => links.extend(needed_links.into_iter().take(batch_size)),
                result => {
                    drop(writer);
                    return finish_query(snapshot, result);
                }
            }
            (trustlines, batch_size) = (snapshot.trustlines, batch_size.saturating_mul(2));
        }
    }

    /// Summarizes what the books of `connection` lack of `trustlines`, or fails if `scope` needs one of those in any case.
    fn read_backlogs(
        &self,
        ledger: &dyn LedgerReader,
        (connection, trustlines): (&Connection, &[Trustline]),
        scope: QueryScope,
    ) -> Result<BTreeMap<LinkId, Arc<Backlog>>, ReportError> {
        let (heads, mut backlogs) = (read_heads(connection, trustlines)?, BTreeMap::new());
        for trustline @ Trustline { link, .. } in trustlines.iter().filter(|trustline| !is_booked(trustline, &heads)) {
            if is_required(trustline, &heads, scope) {
                return Err(ReportError::Unbooked(vec![*link]));
            } else if scope == QueryScope::OnDemand {
                let (head, state) = heads[link.get_index()];
                let range = [state.map_or(Head::from_trustline(trustline.id), |_| head), trustline.record.state.head];
                let mut cache = self.backlogs.lock().unwrap_or_else(PoisonError::into_inner);
                if cache.get(link).is_none_or(|(old_range, _)| *old_range != range) {
                    cache.insert(*link, (range, Backlog::read(connection, ledger, trustline)?.into()));
                }
                backlogs.insert(*link, cache[link].1.clone());
            }
        }
        Ok(backlogs)
    }

    fn lock_writer(&self) -> MutexGuard<'_, Option<Connection>> {
        let _guard = self.writer_queue.lock().unwrap_or_else(PoisonError::into_inner);
        self.writer.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// No earlier snapshot is ahead of the result, nor are the books while the caller has locked the writer.
    fn read_trustlines(
        &self,
        ledger: &dyn LedgerReader,
        departures: &BTreeMap<TrustlineId, Time>,
    ) -> Result<Vec<Trustline>, ReportError> {
        let mut trustlines = Trustline::from_records(self.own_key, ledger.read_trustlines()?);
        for trustline in trustlines.iter_mut().filter(|trustline| trustline.has_provisional_amount()) {
            let booked_at = trustline.record.state.booked_at;
            trustline.assumed_final_at = departures.get(&trustline.id).map(|time| booked_at.max(*time));
        }
        Ok(trustlines)
    }

    /// Runs `task`, and again on empty books if the old ones are of no use.
    fn run_on_writer<T>(
        &self,
        writer: &mut Option<Connection>,
        task: impl Fn(&Connection) -> Result<T, ReportError>,
    ) -> Result<T, ReportError> {
        // The writer would keep its deleted file, which no reader can open.
        if writer.take_if(|_| !["", "-wal"].iter().all(|suffix| self.get_path(suffix).exists())).is_some() {
            tracing::warn!("rebuilding the books: one of their files was deleted");
            self.remove_files()?;
        }
        // After an error the connection is dropped, which rolls its transaction back.
        let mut run_task = || -> Result<T, ReportError> {
            let opened = writer.take().map_or_else(|| self.open_writer(), Ok)?;
            self.opened_generation
                .store(self.generation.load(atomic::Ordering::Relaxed) + 1, atomic::Ordering::Relaxed);
            task(&opened).inspect(|_| *writer = Some(opened))
        };
        match run_task() {
            Err(error) if error.needs_rebuild() || is_contradiction(&error) => {
                tracing::warn!("rebuilding the books: {error}");
                self.remove_files()?;
                run_task()
            }
            result => result,
        }
    }

    /// Returns the last commit, without trustlines.
    fn open_snapshot(&self) -> Result<Snapshot, ReportError> {
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = open_checked_database(&self.get_path(""), flags)?;
        // The first read fixes the snapshot.
        connection.execute_batch("BEGIN")?;
        read_version(&connection)?;
        let generation = self.generation.load(atomic::Ordering::Relaxed);
        Ok(Snapshot {
            connection,
            own_key: self.own_key,
            generation,
            trustlines: Vec::new(),
            backlogs: BTreeMap::new(),
        })
    }

    /// Deletes the books if `error`, of a query of `snapshot`, shows that they are damaged, so that the next read
    /// rebuilds them. Books that have replaced those of `snapshot` are kept.
    pub fn discard_if_damaged(&self, snapshot: Snapshot, error: &ReportError) {
        if !error.needs_rebuild() {
            return;
        }
        let mut writer = self.lock_writer();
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
            FORMAT_VERSION if has_checksums => return Ok(connection),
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
            "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL; PRAGMA journal_size_limit = 4194304;",
        )?;
        Ok(connection)
    }
}

/// Books `trustlines` in order. If it stops early because `is_awaited`, it returns the first link that it has left.
fn book_trustlines<'a>(
    connection: &Connection,
    ledger: &dyn LedgerReader,
    trustlines: impl IntoIterator<Item = &'a Trustline>,
    heads: &[Progress],
    is_awaited: impl Fn() -> bool,
) -> Result<Option<LinkId>, ReportError> {
    let mut next_link = None;
    // A set-off changes rows all over the index of statuses, which is about a seventh of the file.
    let page_count: i64 = connection.pragma_query_value(None, "page_count", |row| row.get(0))?;
    connection.pragma_update(
        None,
        "cache_size",
        (page_count / 16).clamp(*CACHE_PAGE_COUNTS.start(), *CACHE_PAGE_COUNTS.end()),
    )?;
    let [first_count, mut committed_count] = [connection.total_changes(); 2];
    connection.execute_batch("BEGIN")?;
    for trustline in trustlines.into_iter().filter(|trustline| !is_booked(trustline, heads)) {
        if connection.total_changes() - first_count >= MIN_SLICE_SIZE && is_awaited() {
            next_link = Some(trustline.link);
            break;
        }
        if connection.total_changes() - committed_count > TRANSACTION_SIZE {
            connection.execute_batch("COMMIT; BEGIN")?;
            committed_count = connection.total_changes();
        }
        let (head, assumed_final_at) = heads[trustline.link.get_index()];
        apply_trustline(connection, ledger, trustline, head, assumed_final_at.flatten())?;
    }
    connection.execute_batch("COMMIT; PRAGMA shrink_memory")?;
    Ok(next_link)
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

/// Returns whether the books cover the record of `trustline`. After an upgrade a link has a feed but no state yet.
fn is_booked(trustline: &Trustline, heads: &[Progress]) -> bool {
    heads[trustline.link.get_index()] == (trustline.record.state.head, Some(trustline.assumed_final_at))
}

/// Returns whether every query of `scope` needs `trustline` booked. No summary covers an assumed set-off.
fn is_required(trustline: &Trustline, heads: &[Progress], scope: QueryScope) -> bool {
    match scope {
        QueryScope::Trustline(id) => id == trustline.id,
        _ => heads[trustline.link.get_index()].1.flatten().or(trustline.assumed_final_at).is_some(),
    }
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

/// Books the new entries, and adds those after `feed_head` to the feed. The hash chain shows
/// whether they continue what the books have. Books that have assumed a set-off at `old_final_at` start the link again,
/// and so does a reset of the date.
fn apply_trustline(
    connection: &Connection,
    ledger: &dyn LedgerReader,
    trustline: &Trustline,
    feed_head: Head,
    old_final_at: Option<Time>,
) -> Result<(), ReportError> {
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
    Ok(execute_statement(connection, "REPLACE INTO heads VALUES (?, ?, ?, ?)", row)?)
}
