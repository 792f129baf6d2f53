//! The tables, their keys and the format version.

use std::path::Path;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, Row};
use serde::de::DeserializeOwned;
use sinbrook_protocol::ledger::{Document, DocumentKind, Side};
use sinbrook_protocol::recovery::RESTORE_KEY;
use sinbrook_protocol::storage::Record;
use sinbrook_protocol::{LinkId, Time, wire};
use sinbrook_sqlite::checksums::{SMALL_PAGE_BYTES, has_reserved_bytes};
use sinbrook_sqlite::row_store::TABLE as ROW_TABLE;

use super::StoreError;

/// The name of the database in a data directory. The names of its auxiliary files start with it.
pub const LEDGER_FILE_NAME: &str = "ledger.sqlite";

/// The format that this release writes. It covers the tables, the lift log and the encoding of their records.
pub const FORMAT_VERSION: i32 = 10;

/// The first format with checksums of pages. Format 10 only adds variants and settings, which release 0.5.0 cannot read.
pub(super) const CHECKSUM_FORMAT: i32 = 9;

/// The first format with the current tables. It lacks only the [checksums of pages](super::page_checksums), and a node
/// that has no room to add them runs with it.
pub(super) const BLOCK_FORMAT: i32 = 8;

/// The first format with the table `records`, which has the settings.
pub(super) const RECORD_FORMAT: i32 = 6;

/// "Sinb", which marks the file as a ledger.
const APPLICATION_ID: i32 = 0x5369_6e62;

/// Small pages make a commit of three or four pages cover one or two filesystem blocks.
pub(super) const PAGE_BYTES: u32 = SMALL_PAGE_BYTES as u32;

/// The low bits of an entry key, which hold the sequence number. The others hold the link.
pub(crate) const SEQUENCE_BITS: u32 = 40;

/// The highest sequence number that an entry key can hold.
pub(crate) const MAX_SEQUENCE: u64 = (1 << SEQUENCE_BITS) - 1;

/// Every `record` is a postcard-encoded value of [`sinbrook_protocol::storage`]. [Some](super::checked_rows) end with a checksum.
const TABLES: &str = "
    CREATE TABLE trustlines (link INTEGER PRIMARY KEY, record BLOB NOT NULL);
    CREATE TABLE documents (link INTEGER, namespace INTEGER, number TEXT, sequence INTEGER NOT NULL,
        PRIMARY KEY (link, namespace, number)) WITHOUT ROWID;
    CREATE TABLE outbox (link INTEGER, position INTEGER, record BLOB NOT NULL,
        PRIMARY KEY (link, position)) WITHOUT ROWID;
    CREATE TABLE lifts (lift_id BLOB PRIMARY KEY, record BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE refusals (id INTEGER PRIMARY KEY, record BLOB NOT NULL);
    CREATE TABLE splits (lift_id BLOB PRIMARY KEY, record BLOB NOT NULL) WITHOUT ROWID;
    CREATE TABLE lift_log (salt BLOB NOT NULL);
    INSERT INTO lift_log VALUES (randomblob(16));";

/// What format 4 has added. `spellings` omits a number that is its own key. `identity` is the result of
/// [`encode_identity`], and null once the refusal is dismissed.
pub(super) const FORMAT_4_TABLES: &str = "
    CREATE TABLE spellings (link INTEGER, namespace INTEGER, key TEXT, number TEXT,
        PRIMARY KEY (link, namespace, key, number)) WITHOUT ROWID;
    ALTER TABLE refusals ADD COLUMN identity BLOB;
    CREATE INDEX open_refusals ON refusals (identity) WHERE identity IS NOT NULL;";

/// What format 6 has added: each [`Record`](sinbrook_protocol::storage::Record).
pub(super) const RECORD_TABLE: &str = "
    CREATE TABLE IF NOT EXISTS records (key TEXT PRIMARY KEY, stamp INTEGER NOT NULL, value BLOB);";

/// What format 8 has added. Earlier formats have a table `entries` with one row for each entry.
pub(super) const BLOCK_TABLES: &str = "
    CREATE TABLE entry_blocks (key INTEGER PRIMARY KEY, block BLOB NOT NULL);
    CREATE TABLE record_blocks (start TEXT PRIMARY KEY, block BLOB NOT NULL);";

/// The record with the last [`Write::RestoredMode`](sinbrook_protocol::storage::Write::RestoredMode).
pub(super) const RESTORED_MODE_KEY: &str = "local/restored-mode";

/// Random bytes that identify one state of one database.
pub(super) type Salt = [u8; 16];

/// Makes the query plans of `connection` independent of the parameters, which no index of the ledger depends on. SQLite
/// otherwise compiles a cached statement again whenever it has a bound limit, or compares a key with a bound 0 or 1.
pub(super) fn disable_replanning(connection: &Connection) -> rusqlite::Result<()> {
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true).map(drop)
}

/// Returns whether the database has no tables yet.
pub(super) fn is_empty(connection: &Connection) -> rusqlite::Result<bool> {
    connection.query_row("SELECT count(*) = 0 FROM sqlite_schema", [], |row| row.get(0))
}

/// Marks an empty database as that of a new firm. Any other empty one is taken for a lost ledger.
pub(super) fn mark_as_new(connection: &Connection) -> rusqlite::Result<()> {
    connection.execute_batch(&format!(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA page_size = {PAGE_BYTES}; PRAGMA application_id = {APPLICATION_ID}"
    ))
}

/// Returns whether the empty database has the mark of [`mark_as_new`].
pub(super) fn is_marked_as_new(connection: &Connection) -> rusqlite::Result<bool> {
    connection.pragma_query_value(None, "application_id", |row| row.get(0)).map(|id: i32| id == APPLICATION_ID)
}

/// Creates the tables within the caller's transaction. A node whose ledger `is_lost` starts in restored mode.
pub(super) fn create_tables(connection: &Connection, is_lost: bool) -> rusqlite::Result<()> {
    let format_version = if has_reserved_bytes(connection) { FORMAT_VERSION } else { BLOCK_FORMAT };
    connection.execute_batch(&format!(
        "{TABLES} {ROW_TABLE} {FORMAT_4_TABLES} {RECORD_TABLE} {BLOCK_TABLES}
         INSERT INTO records SELECT '{RESTORE_KEY}', 0, x'' WHERE {is_lost};
         PRAGMA application_id = {APPLICATION_ID}; PRAGMA user_version = {format_version};"
    ))
}

/// Returns the format version, and refuses a database that is not a ledger of a known format.
pub(super) fn read_format(connection: &Connection, path: &Path) -> Result<i32, StoreError> {
    let read_pragma = |name| connection.pragma_query_value(None, name, |row| row.get::<_, i32>(0));
    if read_pragma("application_id")? != APPLICATION_ID {
        return Err(StoreError::NotLedger(path.into()));
    }
    match read_pragma("user_version")? {
        version if version > FORMAT_VERSION => Err(StoreError::NewerFormat(version)),
        version => Ok(version),
    }
}

/// Reads the whole database, and refuses it unless it is an undamaged ledger of a known format.
pub(crate) fn check_ledger(connection: &Connection, path: &Path) -> Result<(), StoreError> {
    read_format(connection, path)?;
    let result: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    if result == "ok" { Ok(()) } else { Err(StoreError::Corrupt(result)) }
}

/// Returns the salt of the lift log's records that the database does not have yet.
pub(super) fn read_salt(connection: &Connection) -> rusqlite::Result<Salt> {
    connection.prepare_cached("SELECT salt FROM lift_log")?.query_row([], |row| row.get(0))
}

/// Returns the row id of the block that starts with an entry, which keeps each log contiguous and in order.
pub(crate) fn get_entry_key(link: LinkId, sequence: u64) -> i64 {
    i64::from(link.0) << SEQUENCE_BITS | sequence.min(MAX_SEQUENCE) as i64
}

/// Returns the `namespace` column for the documents of one issuer and kind.
pub(super) fn get_namespace(issuer: Side, kind: DocumentKind) -> i64 {
    kind as i64 * 2 + issuer as i64
}

/// Returns the `identity` column for this firm's `document` on `link`.
pub(super) fn encode_identity(link: LinkId, document: &Document) -> Vec<u8> {
    wire::encode(&(link, document.get_kind(), document.get_kind().get_identity(&document.number)))
}

/// Decodes the `record` column at `index`.
pub(super) fn decode_record<T: DeserializeOwned>(row: &Row<'_>, index: usize) -> Result<T, StoreError> {
    decode_bytes(get_blob(row, index)?)
}

/// Returns the bytes of the column at `index`.
pub(super) fn get_blob<'a>(row: &'a Row<'_>, index: usize) -> Result<&'a [u8], StoreError> {
    row.get_ref(index)?.as_blob().map_err(|error| StoreError::Corrupt(error.to_string()))
}

/// Decodes a row of `SELECT * FROM records`.
pub(crate) fn decode_record_row(row: &Row<'_>) -> Result<Record, StoreError> {
    Ok(Record { key: row.get(0)?, stamp: Time(row.get(1)?), value: row.get(2)? })
}

/// Decodes a stored value.
pub(super) fn decode_bytes<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, StoreError> {
    wire::decode(bytes)
        .map_err(|error| StoreError::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>())))
}
