//! Read-only access to a ledger.

use std::cell::Cell;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, OpenFlags, Params, Row, params};
use serde::de::DeserializeOwned;
use sinbrook_protocol::LinkId;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::lift::Split;
use sinbrook_protocol::storage::{Archive, Refusal, Snapshot, StoredEntry, TrustlineRecord};
use sinbrook_protocol::trustline::{DocumentKey, DocumentKind, DocumentRecord, Operation, Side};

use super::StoreError;
use super::schema::{self, LEDGER_FILE_NAME, MAX_SEQUENCE, decode_record, get_entry_key, get_namespace};
use super::wal::Wal;

/// A read-only connection, which works beside a running node, in its process or in another, and never delays it.
///
/// An entry is *confirmed* if its trustline's stored record covers it, so both ends have it. Confirmed entries never
/// change: read a record once, and then any number of pages up to its `entry_count`, for a consistent view.
pub struct Reader {
    connection: Connection,
    data_directory: PathBuf,
    /// SQLite's `data_version` at the last sync.
    synced_version: Cell<Option<i64>>,
}

impl Reader {
    /// Opens the ledger in `data_directory`.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        let path = data_directory.join(LEDGER_FILE_NAME);
        if !path.exists() {
            return Err(StoreError::Missing(path));
        }
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let connection = Connection::open_with_flags(&path, flags)?;
        connection.execute_batch("PRAGMA cache_size = -128")?;
        schema::check_format(&connection, &path)?;
        Ok(Self { connection, data_directory: data_directory.into(), synced_version: Cell::new(None) })
    }

    /// Returns every trustline, indexed by [`LinkId`].
    pub fn read_trustlines(&self) -> Result<Vec<TrustlineRecord>, StoreError> {
        let mut expected_links = 0..;
        let records = self.query_rows("SELECT link, record FROM trustlines ORDER BY link", [], |row| {
            match (row.get::<_, u32>(0)?, expected_links.next()) {
                (link, expected) if Some(link) == expected => decode_record(row, 1),
                (link, _) => Err(StoreError::Corrupt(format!("the trustline before link {link} is missing"))),
            }
        })?;
        self.sync_visible_commits()?;
        Ok(records)
    }

    /// Returns one trustline.
    pub fn read_trustline(&self, link: LinkId) -> Result<Option<TrustlineRecord>, StoreError> {
        let record = self.query_records("SELECT record FROM trustlines WHERE link = ?", [link.0])?.pop();
        self.sync_visible_commits()?;
        Ok(record)
    }

    /// Returns up to `limit` consecutive confirmed entries of `link`, starting at `first_sequence`.
    pub fn read_confirmed_entries(
        &self,
        link: LinkId,
        first_sequence: u64,
        limit: usize,
    ) -> Result<Vec<StoredEntry>, StoreError> {
        self.read_entry_range(link, first_sequence, self.read_confirmed_count(link)?, limit)
    }

    /// Returns the confirmed entry that is indexed under `key` on `link`.
    pub fn find_confirmed_entry(&self, link: LinkId, key: &DocumentKey) -> Result<Option<StoredEntry>, StoreError> {
        let confirmed_count = self.read_confirmed_count(link)?;
        Ok(self.find_entry(link, key)?.filter(|stored| stored.sequence <= confirmed_count))
    }

    /// Returns the confirmed entries that are indexed under `issuer` and `kind` on `link`, ordered by number.
    pub fn read_confirmed_documents(
        &self,
        link: LinkId,
        issuer: Side,
        kind: DocumentKind,
    ) -> Result<Vec<StoredEntry>, StoreError> {
        let confirmed_count = self.read_confirmed_count(link)? as i64;
        self.query_records(
            "SELECT record FROM documents JOIN entries ON key = ? + sequence
             WHERE link = ? AND namespace = ? AND sequence <= ? ORDER BY number",
            params![get_entry_key(link, 0), link.0, get_namespace(issuer, kind), confirmed_count],
        )
    }

    /// Returns up to `limit` refusals with their ids, newest first, that are older than the one with `before_id`.
    pub fn read_refusals(&self, before_id: Option<i64>, limit: usize) -> Result<Vec<(i64, Refusal)>, StoreError> {
        self.query_rows(
            "SELECT id, record FROM refusals WHERE id < ? ORDER BY id DESC LIMIT ?",
            [before_id.unwrap_or(i64::MAX), limit as i64],
            |row| Ok((row.get(0)?, decode_record(row, 1)?)),
        )
    }

    /// Returns every split, oldest first.
    pub fn read_splits(&self) -> Result<Vec<Split>, StoreError> {
        let mut splits: Vec<Split> = self.query_records("SELECT record FROM splits", [])?;
        splits.sort_by_key(|split| split.detected_at);
        Ok(splits)
    }

    /// Returns the trustlines, the outbox and the unfinished lifts of one moment.
    pub fn read_snapshot(&self) -> Result<Snapshot, StoreError> {
        let _transaction = self.connection.unchecked_transaction()?;
        let decode_queued = |row: &Row<'_>| {
            let position = row.get::<_, i64>(1)? as u64;
            Ok((LinkId(row.get(0)?), position, decode_record(row, 2)?))
        };
        let decode_lift = |row: &Row<'_>| Ok((LiftId(row.get(0)?), decode_record(row, 1)?));
        Ok(Snapshot {
            trustlines: self.read_trustlines()?,
            outbox: self.query_rows("SELECT * FROM outbox ORDER BY link, position", [], decode_queued)?,
            lifts: self.query_rows("SELECT * FROM lifts ORDER BY lift_id", [], decode_lift)?,
        })
    }

    /// Writes the ledger of one moment to the empty or absent file `path`, as a database without a WAL.
    pub fn copy_to(&self, path: &Path) -> Result<(), StoreError> {
        self.connection.execute("VACUUM INTO CAST(? AS TEXT)", [path.as_os_str().as_encoded_bytes()])?;
        self.sync_visible_commits()
    }

    /// A commit is visible just before the writer has synced it, but a record may be shown only once it is durable.
    fn sync_visible_commits(&self) -> Result<(), StoreError> {
        let version = self.connection.prepare_cached("PRAGMA data_version")?.query_row([], |row| row.get(0))?;
        if self.synced_version.get() != Some(version) {
            Wal::open(&self.data_directory)?.iter().try_for_each(Wal::sync)?;
            self.synced_version.set(Some(version));
        }
        Ok(())
    }

    fn read_confirmed_count(&self, link: LinkId) -> Result<u64, StoreError> {
        Ok(self.read_trustline(link)?.map_or(0, |record| record.state.head.entry_count))
    }

    fn read_entry_range(
        &self,
        link: LinkId,
        first_sequence: u64,
        last_sequence: u64,
        limit: usize,
    ) -> Result<Vec<StoredEntry>, StoreError> {
        self.query_records(
            "SELECT record FROM entries WHERE key BETWEEN ? AND ? ORDER BY key LIMIT ?",
            [get_entry_key(link, first_sequence), get_entry_key(link, last_sequence), limit as i64],
        )
    }

    fn find_entry(&self, link: LinkId, key: &DocumentKey) -> Result<Option<StoredEntry>, StoreError> {
        let sql = "SELECT record FROM documents JOIN entries ON key = ? + sequence
                   WHERE link = ? AND namespace = ? AND number = ?";
        let parameters = params![get_entry_key(link, 0), link.0, get_namespace(key.issuer, key.kind), key.number];
        Ok(self.query_records(sql, parameters)?.pop())
    }

    fn query_records<T: DeserializeOwned>(&self, sql: &str, parameters: impl Params) -> Result<Vec<T>, StoreError> {
        self.query_rows(sql, parameters, |row| decode_record(row, 0))
    }

    fn query_rows<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        decode_row: impl FnMut(&Row<'_>) -> Result<T, StoreError>,
    ) -> Result<Vec<T>, StoreError> {
        self.connection.prepare_cached(sql)?.query_and_then(parameters, decode_row)?.collect()
    }
}

impl Archive for Reader {
    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord> {
        let stored = self.find_entry(link, key).unwrap_or_else(|error| stop_process(&error))?;
        let Operation::Document(document) = stored.entry.operation else {
            stop_process(&StoreError::Corrupt(format!("entry {} of {link:?} is not a document", stored.sequence)))
        };
        Some(DocumentRecord { sequence: stored.sequence, document, is_held: stored.is_held })
    }

    fn read_entries(&self, link: LinkId, first_sequence: u64, limit: usize) -> Vec<StoredEntry> {
        self.read_entry_range(link, first_sequence, MAX_SEQUENCE, limit).unwrap_or_else(|error| stop_process(&error))
    }
}

/// A node that cannot read its history could accept a document twice.
fn stop_process(error: &StoreError) -> ! {
    tracing::error!("stopping: {error}");
    std::process::exit(1)
}
