//! Read-only access to a ledger.

mod accounts;
mod reports;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs::File;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use rusqlite::{Connection, Params, Row, params};
use serde::de::DeserializeOwned;
use sinbrook_protocol::LinkId;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, DocumentRecord, Position, Queue, Row as ItemRow, Side};
use sinbrook_protocol::lift::{LiftRecord, Split};
use sinbrook_protocol::recovery::RESTORE_KEY;
use sinbrook_protocol::storage::{
    Record, Refusal, RestoredMode, StorageReader, StoredEntry, StoredState, TrustlineRecord, format_setting_key,
    get_prefix_end,
};
use sinbrook_sqlite::row_store;

use super::StoreError;
use super::checked_rows::decode_checked_row;
use super::entry_blocks::{self, BlockCache};
use super::log::{Overlay, is_logged_key, open_log, sync_log};
use super::page_checksums::open_read_only;
use super::record_blocks;
use super::schema::{
    self, BLOCK_FORMAT, MAX_SEQUENCE, RECORD_FORMAT, RESTORED_MODE_KEY, Salt, decode_record, decode_record_row,
    get_entry_key, get_namespace,
};
use super::wal::Wal;

/// Returns a query for [`BlockCache::decode_entry`]. `?1` is the link's first entry key, and `?2` the link.
macro_rules! select_documents {
    ($condition:literal) => {
        concat!(
            "SELECT key, block, sequence FROM documents LEFT JOIN entry_blocks
             ON key = (SELECT max(key) FROM entry_blocks WHERE key BETWEEN ?1 AND ?1 + sequence) WHERE link = ?2 AND ",
            $condition
        )
    };
}

/// A read-only connection, which works beside a running node, in its process or in another, and never delays it.
///
/// An entry is *confirmed* if its trustline's stored record covers it, so both ends have it. Confirmed entries never
/// change: read a record once, and then any number of pages up to its `entry_count`, for a consistent view.
pub struct Reader {
    connection: Connection,
    data_directory: PathBuf,
    /// The lift log, unless it was absent at first. The engine's reads must not depend on a free descriptor.
    log_file: Option<File>,
    /// The lift log as far as it has been read.
    overlay: RefCell<Overlay>,
    /// The salt and the length of the lift log at the last sync.
    synced_state: Cell<Option<(Salt, usize)>>,
    block_cache: RefCell<BlockCache>,
    /// An earlier format has other records in its lift log, and none of them is a setting.
    is_converted: bool,
}

impl Reader {
    /// Opens the ledger in `data_directory`.
    pub fn open(data_directory: &Path) -> Result<Self, StoreError> {
        Self::open_format(data_directory, BLOCK_FORMAT)
    }

    /// Does the same for a caller that reads only settings, which need no conversion.
    pub(crate) fn open_settings(data_directory: &Path) -> Result<Self, StoreError> {
        Self::open_format(data_directory, RECORD_FORMAT)
    }

    fn open_format(data_directory: &Path, min_version: i32) -> Result<Self, StoreError> {
        let (connection, format_version) = open_read_only(data_directory)?;
        if format_version < min_version {
            return Err(StoreError::OlderFormat(format_version));
        }
        Ok(Self {
            overlay: Overlay::new(schema::read_salt(&connection)?).into(),
            connection,
            log_file: open_log(data_directory)?,
            data_directory: data_directory.into(),
            synced_state: Cell::new(None),
            block_cache: RefCell::default(),
            is_converted: format_version >= BLOCK_FORMAT,
        })
    }

    /// Takes a `state` that the writer has synced, so that reading it needs no sync.
    pub(super) fn with_synced_state(self, state: (Salt, usize)) -> Self {
        Self { synced_state: Cell::new(Some(state)), ..self }
    }

    /// Returns every trustline, indexed by [`LinkId`].
    pub fn read_trustlines(&self) -> Result<Vec<TrustlineRecord>, StoreError> {
        self.read_durable(|overlay| self.query_trustlines(overlay))
    }

    /// Returns one trustline.
    pub fn read_trustline(&self, link: LinkId) -> Result<Option<TrustlineRecord>, StoreError> {
        self.read_durable(|overlay| self.query_trustline(overlay, link))
    }

    /// Returns up to `limit` consecutive confirmed entries of `link`, starting at `first_sequence`.
    pub fn read_confirmed_entries(
        &self,
        link: LinkId,
        first_sequence: u64,
        limit: usize,
    ) -> Result<Vec<StoredEntry>, StoreError> {
        self.read_durable(|overlay| {
            let confirmed_count = get_confirmed_count(self.query_trustline(overlay, link)?);
            self.query_entries(overlay, link, first_sequence..=confirmed_count, limit)
        })
    }

    /// Returns the entries in `ranges`, in that order. Each range must be within a record that was read before, which
    /// shows that it is confirmed and durable, so this needs no sync.
    pub fn read_entry_ranges(
        &self,
        ranges: impl IntoIterator<Item = (LinkId, RangeInclusive<u64>)>,
    ) -> Result<Vec<StoredEntry>, StoreError> {
        self.read_visible(|overlay| {
            let mut entries = Vec::new();
            for (link, sequences) in ranges {
                let limit = sequences.clone().count();
                entries.extend(self.query_entries(overlay, link, sequences, limit)?);
            }
            Ok(entries)
        })
    }

    /// Returns up to `limit` refusals with their ids, newest first, that are older than the one with `before_id`.
    pub fn read_refusals(&self, before_id: Option<i64>, limit: usize) -> Result<Vec<(i64, Refusal)>, StoreError> {
        self.query_rows(
            "SELECT id, record FROM refusals WHERE id > 0 AND id < ? ORDER BY id DESC LIMIT ?",
            [before_id.unwrap_or(i64::MAX), limit as i64],
            |row| Ok((row.get(0)?, decode_record(row, 1)?)),
        )
    }

    /// Returns up to `limit` refusals with their ids, oldest first, that follow `after_id`. It includes dismissed ones.
    pub fn read_refusal_history(&self, after_id: i64, limit: usize) -> Result<Vec<(i64, Refusal)>, StoreError> {
        let sql = "SELECT * FROM (SELECT id, record FROM refusals WHERE id > ?1 ORDER BY id LIMIT ?2) UNION ALL
                   SELECT * FROM (SELECT -id, record FROM refusals WHERE id < -?1 ORDER BY id DESC LIMIT ?2)
                   ORDER BY 1 LIMIT ?2";
        self.query_rows(sql, [after_id.max(0), limit as i64], |row| Ok((row.get(0)?, decode_record(row, 1)?)))
    }

    /// Returns every split, oldest first.
    pub fn read_splits(&self) -> Result<Vec<Split>, StoreError> {
        let mut splits: Vec<Split> = self.query_records("SELECT record FROM splits", [])?;
        splits.sort_by_key(|split| split.detected_at);
        Ok(splits)
    }

    /// Returns the trustlines, the outbox and the unfinished lifts of one moment.
    pub fn read_stored_state(&self) -> Result<StoredState, StoreError> {
        let decode_queued = |row: &Row<'_>| {
            let ((link, position), record) =
                decode_checked_row((LinkId(row.get(0)?), row.get::<_, i64>(1)? as u64), row)?;
            Ok((link, position, record))
        };
        self.read_durable(|overlay| {
            Ok(StoredState {
                trustlines: self.query_trustlines(overlay)?,
                outbox: self.query_rows("SELECT * FROM outbox ORDER BY link, position", [], decode_queued)?,
                lifts: self.query_lifts(overlay)?,
                restored_mode: self.query_restored_mode()?,
            })
        })
    }

    /// Returns the key and the value of each setting of `section`, in the order of their keys.
    pub fn read_settings(&self, section: &str) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let prefix = format_setting_key(section, "");
        let split_record = |record: Record| Some((record.key[prefix.len()..].into(), record.value?));
        Ok(self.read_prefix(&prefix)?.into_iter().filter_map(split_record).collect())
    }

    /// Returns whether the node is in restored mode, or enters it at its next start.
    pub fn is_restored(&self) -> Result<bool, StoreError> {
        Ok(self.query_restored_mode()?.outbox_end.is_some() || !self.read_prefix(RESTORE_KEY)?.is_empty())
    }

    fn query_restored_mode(&self) -> Result<RestoredMode, StoreError> {
        Ok(self
            .query_records("SELECT value FROM records WHERE key = ?", [RESTORED_MODE_KEY])?
            .pop()
            .unwrap_or_default())
    }

    /// Returns the records whose key starts with `prefix`.
    pub fn read_prefix(&self, prefix: &str) -> Result<Vec<Record>, StoreError> {
        self.read_durable(|overlay| self.query_logged_range(overlay, prefix, &get_prefix_end(prefix), usize::MAX))
    }

    /// Does the same as [`Self::query_record_range`] with the records of `overlay`.
    fn query_logged_range(
        &self,
        overlay: &Overlay,
        start: &str,
        end: &str,
        limit: usize,
    ) -> Result<Vec<Record>, StoreError> {
        let mut records = self.query_record_range(start, end, limit)?;
        for record in overlay.records.values().filter(|record| (start..end).contains(&record.key.as_str())) {
            match records.binary_search_by(|other| other.key.cmp(&record.key)) {
                Ok(index) => records[index] = Record::clone(record),
                Err(index) => records.insert(index, Record::clone(record)),
            }
        }
        records.truncate(limit);
        Ok(records)
    }

    fn query_record_range(&self, start: &str, end: &str, limit: usize) -> Result<Vec<Record>, StoreError> {
        if record_blocks::is_in_block(start) {
            return record_blocks::read_records(&self.connection, start, end, limit);
        }
        let sql = "SELECT * FROM records WHERE key >= ? AND key < ? ORDER BY key LIMIT ?";
        self.query_rows(sql, params![start, end, i64::try_from(limit).unwrap_or(-1)], decode_record_row)
    }

    /// Returns the unfinished lifts.
    pub fn read_lifts(&self) -> Result<Vec<(LiftId, LiftRecord)>, StoreError> {
        self.read_durable(|overlay| self.query_lifts(overlay))
    }

    fn query_lifts(&self, overlay: &Overlay) -> Result<Vec<(LiftId, LiftRecord)>, StoreError> {
        let decode_lift =
            |row: &Row<'_>| decode_checked_row(LiftId(row.get(0)?), row).map(|(id, record)| (id, Some(record)));
        let mut lifts = BTreeMap::from_iter(self.query_rows("SELECT * FROM lifts", [], decode_lift)?);
        lifts.extend(overlay.lifts.clone());
        Ok(lifts.into_iter().filter_map(|(lift_id, record)| Some((lift_id, *record?))).collect())
    }

    /// A commit is visible just before the writer has synced it, but may be shown only once it is durable.
    fn read_durable<T>(&self, query: impl FnOnce(&Overlay) -> Result<T, StoreError>) -> Result<T, StoreError> {
        self.read_visible(|overlay| {
            let (state, synced_state) = ((overlay.salt, overlay.length), self.synced_state.get());
            if synced_state.is_none_or(|(salt, _)| salt != overlay.salt) {
                Wal::open(&self.data_directory)?.iter().try_for_each(Wal::sync)?;
            }
            if overlay.length > 0 && synced_state != Some(state) {
                sync_log(&self.data_directory)?;
            }
            self.synced_state.set(Some(state));
            query(overlay)
        })
    }

    /// Runs `query` on one state of the database and the lift log, which has every commit that preceded the call.
    fn read_visible<T>(&self, query: impl FnOnce(&Overlay) -> Result<T, StoreError>) -> Result<T, StoreError> {
        let mut overlay = self.overlay.borrow_mut();
        let mut is_repeat = false;
        loop {
            match &self.log_file {
                _ if !self.is_converted => {}
                Some(file) => overlay.read_file(file)?,
                None => open_log(&self.data_directory)?.iter().try_for_each(|file| overlay.read_file(file))?,
            }
            let _transaction = self.connection.unchecked_transaction()?;
            let salt = schema::read_salt(&self.connection)?;
            let is_current = salt == overlay.salt;
            if !is_current {
                *overlay = Overlay::new(salt);
            }
            // If the writer has restarted the log again since the first pass, the database has all that the log had then.
            if is_current || std::mem::replace(&mut is_repeat, true) {
                return query(&overlay);
            }
        }
    }

    fn query_trustlines(&self, overlay: &Overlay) -> Result<Vec<TrustlineRecord>, StoreError> {
        let (mut statement, mut records) = (self.connection.prepare_cached("SELECT * FROM trustlines")?, Vec::new());
        let stored = statement.query_and_then([], |row| decode_checked_row(LinkId(row.get(0)?), row))?;
        let logged = overlay.trustlines.iter().map(|(link, record)| Ok((*link, TrustlineRecord::clone(record))));
        for row in stored.chain(logged) {
            match row.map_err(|error: StoreError| error)? {
                (link, record) if link.get_index() < records.len() => records[link.get_index()] = record,
                (link, record) if link.get_index() == records.len() => records.push(record),
                (link, _) => return Err(StoreError::Corrupt(format!("a trustline before link {} is missing", link.0))),
            }
        }
        Ok(records)
    }

    fn query_trustline(&self, overlay: &Overlay, link: LinkId) -> Result<Option<TrustlineRecord>, StoreError> {
        match overlay.trustlines.get(&link) {
            Some(record) => Ok(Some(TrustlineRecord::clone(record))),
            None => {
                let sql = "SELECT record FROM trustlines WHERE link = ?";
                Ok(self.query_rows(sql, [link.0], |row| Ok(decode_checked_row(link, row)?.1))?.pop())
            }
        }
    }

    fn query_entries(
        &self,
        overlay: &Overlay,
        link: LinkId,
        sequences: RangeInclusive<u64>,
        limit: usize,
    ) -> Result<Vec<StoredEntry>, StoreError> {
        let mut entries = entry_blocks::read_entries(&self.connection, link, sequences.clone(), limit)?;
        let later_entries = overlay.entries.range((link, *sequences.start())..);
        let later_entries = later_entries.take_while(|(key, _)| **key <= (link, *sequences.end()));
        entries.extend(later_entries.take(limit - entries.len()).map(|(_, stored)| StoredEntry::clone(stored)));
        Ok(entries)
    }

    /// Returns the entry that is indexed under `key` on `link`, which may be neither confirmed nor durable yet.
    pub fn find_entry(&self, link: LinkId, key: &DocumentKey) -> Result<Option<StoredEntry>, StoreError> {
        let sql = select_documents!("namespace = ?3 AND number = ?4");
        let parameters = params![get_entry_key(link, 0), link.0, get_namespace(key.issuer, key.kind), key.number];
        Ok(self.query_rows(sql, parameters, |row| self.block_cache.borrow_mut().decode_entry(row))?.pop())
    }

    /// See [`StorageReader::list_spellings`].
    pub fn read_spellings(&self, link: LinkId, key: &DocumentKey) -> Result<Vec<String>, StoreError> {
        let sql = "SELECT number FROM spellings WHERE link = ?1 AND namespace = ?2 AND key = ?3 UNION ALL SELECT ?3";
        self.query_rows(sql, params![link.0, get_namespace(key.issuer, key.kind), key.number], |row| Ok(row.get(0)?))
    }

    /// Returns the documents of `kind` among the first `entry_count` entries of `link`, in any order.
    pub fn find_documents(
        &self,
        link: LinkId,
        kind: DocumentKind,
        entry_count: u64,
    ) -> Result<Vec<StoredEntry>, StoreError> {
        let sql = select_documents!("namespace IN (?3, ?4) AND sequence <= ?5");
        let [first, second] = Side::ALL.map(|issuer| get_namespace(issuer, kind));
        let parameters = params![get_entry_key(link, 0), link.0, first, second, entry_count as i64];
        self.query_rows(sql, parameters, |row| self.block_cache.borrow_mut().decode_entry(row))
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

impl StorageReader for Reader {
    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord> {
        let stored = self.find_entry(link, key).unwrap_or_else(|error| stop_process(&error))?;
        let sequence = stored.sequence;
        let build_error = || StoreError::Corrupt(format!("entry {sequence} of {link:?} is not a document"));
        Some(stored.into_document_record().unwrap_or_else(|| stop_process(&build_error())))
    }

    fn list_spellings(&self, link: LinkId, key: &DocumentKey) -> Vec<String> {
        self.read_spellings(link, key).unwrap_or_else(|error| stop_process(&error))
    }

    fn read_rows(&self, link: LinkId, queue: Queue, from: Position, limit: usize) -> Vec<(Position, ItemRow)> {
        row_store::read_rows(&self.connection, link, queue, from, limit)
            .unwrap_or_else(|error| stop_process(&error.into()))
    }

    fn read_records(&self, start: &str, end: &str, limit: usize) -> Vec<Record> {
        let result = match is_logged_key(start) {
            true => self.read_visible(|overlay| self.query_logged_range(overlay, start, end, limit)),
            false => self.query_record_range(start, end, limit),
        };
        result.unwrap_or_else(|error| stop_process(&error))
    }

    fn read_entries(&self, link: LinkId, first_sequence: u64, limit: usize) -> Vec<StoredEntry> {
        let read_range = |overlay: &Overlay| self.query_entries(overlay, link, first_sequence..=MAX_SEQUENCE, limit);
        self.read_visible(read_range).unwrap_or_else(|error| stop_process(&error))
    }
}

fn get_confirmed_count(record: Option<TrustlineRecord>) -> u64 {
    record.map_or(0, |record| record.state.head.entry_count)
}

/// A node that cannot read its history could accept a document twice.
fn stop_process(error: &StoreError) -> ! {
    tracing::error!("stopping: {error}");
    std::process::exit(1)
}
