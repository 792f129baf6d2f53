//! `transfers.sqlite` of the releases up to 0.4.0, which had the bank rows and the owner's decisions about them.
//!
//! Only a restore still writes to it. The `state` of a transfer is 0 if it is open, 1 if its document is issued, 2 if that
//! is saved, 3 if it is dismissed, and 4 if it concerns no trustline.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use jiff::ToSpan;
use jiff::civil::Date;
use rusqlite::{Connection, ErrorCode, OptionalExtension, Row};
use sinbrook_platform::files::{FileError, attach_path, create_private_file};
use sinbrook_protocol::storage::{Record, Write, WriteBatch, format_setting_key};
use sinbrook_protocol::{Digest, Time, TrustlineId};
use sinbrook_reconciliation::payments::ArchivedTransfer;
use sinbrook_sqlite::sql::query_rows;

use crate::database::{Reader, Store, StoreError};
use crate::local_settings::LocalSettings;

/// Only a directory of an earlier release has it.
pub const TRANSFERS_FILE_NAME: &str = "transfers.sqlite";
const FORMAT_VERSION: i32 = 2;
/// The section of the settings with the [`KnownRow`]s.
const ROW_SECTION: &str = "archived_rows";
const ROWS_PER_SETTING: usize = 256;
/// The local record that marks the archive as converted.
const CONVERTED_KEY: &str = "local/archive-converted";
const TABLE_NAMES: [&str; 4] = ["transfers", "transfer_rows", "transfer_parts", "typed_payments"];

/// The tables of format 2. Format 1 has only the first two.
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS transfers (id TEXT PRIMARY KEY, trustline, value_date, amount, state, document, record);
    CREATE TABLE IF NOT EXISTS transfer_rows (key TEXT, id TEXT, PRIMARY KEY (key, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS transfer_parts (payment TEXT, id TEXT, PRIMARY KEY (payment, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS typed_payments (trustline, number TEXT, date, record, PRIMARY KEY (trustline, number));";

/// Why the transfers cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum TransferStoreError {
    /// SQLite reported an error.
    #[error("{TRANSFERS_FILE_NAME}: {0}")]
    Database(#[from] rusqlite::Error),
    /// A record cannot be decoded.
    #[error("{TRANSFERS_FILE_NAME}: {0}")]
    Record(#[from] serde_json::Error),
    /// The ledger cannot be read or written.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The file cannot be created.
    #[error(transparent)]
    File(#[from] FileError),
    /// A later release wrote the file.
    #[error(
        "{TRANSFERS_FILE_NAME} has format version {0}, but this release reads up to {FORMAT_VERSION}: upgrade sinbrook"
    )]
    NewerFormat(i32),
}

type Result<T> = std::result::Result<T, TransferStoreError>;

/// Returns whether `data_directory` has an archive.
pub fn has_file(data_directory: &Path) -> bool {
    data_directory.join(TRANSFERS_FILE_NAME).exists()
}

/// Returns a connection to the archive in `data_directory`, unless that has no transfers.
fn open_archive(data_directory: &Path) -> Result<Option<Connection>> {
    if !has_file(data_directory) {
        return Ok(None);
    }
    let connection = Connection::open(data_directory.join(TRANSFERS_FILE_NAME))?;
    match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
        version if version > FORMAT_VERSION => Err(TransferStoreError::NewerFormat(version)),
        _ => Ok(connection.table_exists(None, TABLE_NAMES[0])?.then_some(connection)),
    }
}

/// Returns the transfers that were open, or whose document was not known to be saved.
pub fn read_unfinished_transfers(data_directory: &Path) -> Result<Vec<ArchivedTransfer>> {
    read_transfers(data_directory, "state < 2 ORDER BY value_date, id")
}

/// Returns the latest rows that belonged to no trustline yet. Release 0.4.0 let as many await their invoices.
pub fn read_unassigned_transfers(data_directory: &Path) -> Result<Vec<ArchivedTransfer>> {
    read_transfers(data_directory, "state = 4 AND trustline = zeroblob(16) ORDER BY value_date DESC LIMIT 10000")
}

fn read_transfers(data_directory: &Path, condition: &str) -> Result<Vec<ArchivedTransfer>> {
    let Some(connection) = open_archive(data_directory)? else { return Ok(Vec::new()) };
    let mut statement = connection.prepare(&format!("SELECT record FROM transfers WHERE {condition}"))?;
    statement.query_and_then([], |row| Ok(serde_json::from_str(&row.get::<_, String>(0)?)?))?.collect()
}

/// The key of a row that concerned a trustline, that trustline, and the value date and the booking day of its transfer.
type KnownRow = (Option<String>, TrustlineId, String, String);

fn query_known_rows(data_directory: &Path, first_date: &str) -> Result<Vec<KnownRow>> {
    let Some(connection) = open_archive(data_directory)? else { return Ok(Vec::new()) };
    let sql = "SELECT key, trustline, value_date, ifnull(record ->> '$.rows[0].transaction.booking_date', value_date)
               FROM transfers LEFT JOIN transfer_rows USING (id) WHERE state < 4 AND value_date >= ? ORDER BY 3, 1";
    let read_row = |row: &Row<'_>| Ok((row.get(0)?, TrustlineId(row.get(1)?), row.get(2)?, row.get(3)?));
    Ok(query_rows(&connection, sql, [first_date], read_row)?)
}

/// Copies what later imports need of the archive into the settings of `store`, once, so that the recovery record has it.
pub fn convert_archive(store: &mut Store, data_directory: &Path) -> Result<()> {
    if !has_file(data_directory) || !store.open_reader()?.read_prefix(CONVERTED_KEY)?.is_empty() {
        return Ok(());
    }
    let mut values = vec![(CONVERTED_KEY.into(), Vec::new())];
    for rows in query_known_rows(data_directory, "")?.chunks(ROWS_PER_SETTING) {
        let bytes = serde_json::to_vec(rows)?;
        values.push((format_setting_key(ROW_SECTION, &hex::encode(&Digest::compute(&[&bytes]).0[..8])), bytes));
    }
    let transfers = read_unassigned_transfers(data_directory)?;
    let unassigned_credits = transfers.iter().filter_map(ArchivedTransfer::to_unassigned_credit).collect();
    let credits = LocalSettings { unassigned_credits, ..Default::default() }.list_changes(&LocalSettings::default());
    let values = values.into_iter().map(|(key, value)| (key, Some(value))).chain(credits);
    // With this stamp, each later change of a credit prevails.
    let writes = values.map(|(key, value)| Write::MergeRecord(Record { key, stamp: Time::default(), value }.into()));
    Ok(store.commit(WriteBatch { writes: writes.collect() })?)
}

/// Returns the keys of the rows that concerned a trustline, from about `first_date` on, and the last booking day of such
/// a row on each trustline. A recovered directory has them only in its settings.
pub fn read_known_rows(
    data_directory: &Path,
    first_date: Option<Date>,
) -> Result<(BTreeSet<String>, BTreeMap<TrustlineId, Date>)> {
    // A transfer has the value date of its first row, and an earlier release has merged rows of other dates into it.
    let Some(first_date) = first_date.map(|date| date.saturating_sub(60.days()).to_string()) else {
        return Ok(Default::default());
    };
    let mut rows = query_known_rows(data_directory, &first_date)?;
    for (_, bytes) in Reader::open(data_directory)?.read_settings(ROW_SECTION)? {
        rows.extend(serde_json::from_slice::<Vec<KnownRow>>(&bytes)?.into_iter().filter(|row| row.2 >= first_date));
    }
    let days = BTreeSet::from_iter(rows.iter().filter_map(|row| Some((row.1, row.3.parse::<Date>().ok()?))));
    Ok((rows.into_iter().filter_map(|row| row.0).collect(), days.into_iter().collect()))
}

/// Returns why each of the transfers `ids` was open, if the archive has it.
pub fn read_messages<'a>(data_directory: &Path, ids: impl Iterator<Item = &'a str>) -> Result<Vec<Option<String>>> {
    let Some(connection) = open_archive(data_directory)? else { return Ok(Vec::new()) };
    let mut statement =
        connection.prepare("SELECT record ->> '$.message' FROM transfers WHERE id = ? AND state = 0")?;
    ids.map(|id| Ok(statement.query_row([id], |row| row.get(0)).optional()?)).collect()
}

fn attach_backup(connection: Connection, backup_path: &Path) -> Result<Connection> {
    connection.execute("ATTACH CAST(? AS TEXT) AS backup", [backup_path.as_os_str().as_encoded_bytes()])?;
    connection.execute_batch("PRAGMA backup.journal_mode = OFF")?;
    Ok(connection)
}

/// Returns the SQL of `format_sql` for each table of the store that the database of `connection` has.
fn format_table_sql(connection: &Connection, format_sql: fn(&str) -> String) -> Result<String> {
    let format_existing =
        |table| Ok(if connection.table_exists(Some("main"), table)? { format_sql(table) } else { String::new() });
    TABLE_NAMES.into_iter().map(format_existing).collect()
}

/// Adds the transfers of `data_directory` to the database at `backup_path`. It converts nothing, because the node may
/// still run the previous release.
pub fn back_up_transfers(data_directory: &Path, backup_path: &Path) -> Result<()> {
    if !has_file(data_directory) {
        return Ok(());
    }
    let connection = attach_backup(Connection::open(data_directory.join(TRANSFERS_FILE_NAME))?, backup_path)?;
    connection.execute_batch("BEGIN")?;
    let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    if version > FORMAT_VERSION {
        return Err(TransferStoreError::NewerFormat(version));
    }
    let sql =
        format_table_sql(&connection, |table| format!("CREATE TABLE backup.{table} AS SELECT * FROM main.{table};"))?;
    Ok(connection.execute_batch(&format!("{sql} COMMIT"))?)
}

/// Renames the store of `data_directory` if SQLite finds it corrupt, and returns its new path. No node may be running.
pub fn move_corrupt_transfers(data_directory: &Path) -> Result<Option<PathBuf>> {
    if !has_file(data_directory) {
        return Ok(None);
    }
    let path = data_directory.join(TRANSFERS_FILE_NAME);
    let verdict = Connection::open(&path)?.pragma_query_value(None, "integrity_check", |row| row.get::<_, String>(0));
    let corruption_codes = [ErrorCode::NotADatabase, ErrorCode::DatabaseCorrupt].map(Some);
    match verdict {
        Ok(verdict) if verdict == "ok" => return Ok(None),
        Err(error) if !corruption_codes.contains(&error.sqlite_error_code()) => return Err(error.into()),
        _ => {}
    }
    let new_name = format!("corrupt-{}-{TRANSFERS_FILE_NAME}", jiff::Timestamp::now().as_millisecond());
    for suffix in ["", "-wal", "-shm"] {
        let [source, target] =
            [TRANSFERS_FILE_NAME, &new_name].map(|name| data_directory.join(format!("{name}{suffix}")));
        if source.exists() {
            std::fs::rename(&source, target).map_err(attach_path(&source))?;
        }
    }
    Ok(Some(data_directory.join(new_name)))
}

/// Moves the transfers of the copy of a backup at `backup_path` to `data_directory`. Either store may be the older one,
/// so a transfer that one of them has decided or merged stays so.
pub fn restore_transfers(backup_path: &Path, data_directory: &Path) -> Result<()> {
    let backup = Connection::open(backup_path)?;
    if !backup.table_exists(None, TABLE_NAMES[0])? {
        return Ok(());
    }
    let mut sql = format!(
        "BEGIN IMMEDIATE; {TABLES}
            DELETE FROM backup.transfers WHERE id IN (SELECT id FROM main.transfer_rows)
                AND id NOT IN (SELECT id FROM main.transfers);
            DELETE FROM main.transfers WHERE state = 0 AND id IN (SELECT id FROM backup.transfer_rows)
                AND id NOT IN (SELECT id FROM backup.transfers WHERE state = 0);"
    );
    sql += &format_table_sql(&backup, |table| {
        format!("INSERT OR IGNORE INTO main.{table} SELECT * FROM backup.{table}; DROP TABLE backup.{table};")
    })?;
    drop(backup);
    let path = data_directory.join(TRANSFERS_FILE_NAME);
    create_private_file(&path)?;
    Ok(attach_backup(Connection::open(path)?, backup_path)?.execute_batch(&format!("{sql} COMMIT"))?)
}
