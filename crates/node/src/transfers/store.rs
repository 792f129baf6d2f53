//! `transfers.sqlite`. No peer can give this data back, so it is apart from the ledger, and in every backup.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use jiff::civil::Date;
use rusqlite::{Connection, ErrorCode, Params, params};
use serde::de::DeserializeOwned;
use sinbrook_books::report::{ReportError, Search};
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_sqlite::sql::{execute_statement, query_row, query_rows};

use super::comparison::Payment;
use super::lost_credits::LostCredits;
use super::record::{NO_TRUSTLINE, OTHER_PARTIES, Transfer, TransferState};
use crate::files::{FileError, attach_path, create_private_file};

/// The file is absent until the firm's first payment or statement.
pub const FILE_NAME: &str = "transfers.sqlite";
const FORMAT_VERSION: i32 = 2;
const TABLE_NAMES: [&str; 4] = ["transfers", "transfer_rows", "transfer_parts", "typed_payments"];

/// Creates what is missing, so it also converts format 1, which has only the first two tables.
///
/// - `transfers`: a `record` is a [`Transfer`] in JSON, and a `state` below 2 is `Open` or `Issued`.
/// - `moved_transfers` has each one that the owner has recorded on another trustline than the listed one.
/// - `transfer_rows` outlives a transfer, so an id that only this table has is that of a merged one.
/// - `transfer_parts` has each payment that records or has recorded a part of a transfer.
/// - `typed_payments`: a `record` is a [`Payment`] in JSON, written before it is issued.
/// - `restored_trustlines` have not caught up since a restore. Null stands for all.
const TABLES: &str = "
    CREATE TABLE IF NOT EXISTS transfers (id TEXT PRIMARY KEY, trustline, value_date, amount, state, document, record);
    CREATE INDEX IF NOT EXISTS transfers_by_date ON transfers (trustline, value_date);
    CREATE INDEX IF NOT EXISTS transfers_by_amount ON transfers (amount, value_date);
    CREATE INDEX IF NOT EXISTS transfers_by_document ON transfers (trustline, document);
    CREATE INDEX IF NOT EXISTS unfinished_transfers ON transfers (trustline, state) WHERE state < 2;
    CREATE TABLE IF NOT EXISTS moved_transfers (id TEXT PRIMARY KEY) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS transfer_rows (key TEXT, id TEXT, PRIMARY KEY (key, id)) WITHOUT ROWID;
    CREATE INDEX IF NOT EXISTS rows_by_transfer ON transfer_rows (id);
    CREATE TABLE IF NOT EXISTS transfer_parts (payment TEXT, id TEXT, PRIMARY KEY (payment, id)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS typed_payments (trustline, number TEXT, date, record, PRIMARY KEY (trustline, number));
    CREATE TABLE IF NOT EXISTS restored_trustlines (trustline UNIQUE);";

/// A `record` is a [`LostCredits`] in JSON. Earlier releases of format 2 lack this table, and ignore it.
const LOST_CREDITS_TABLE: &str = "CREATE TABLE IF NOT EXISTS lost_credits (trustline PRIMARY KEY, amount, record)";

/// Why the transfers cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum TransferStoreError {
    /// SQLite reported an error.
    #[error("{FILE_NAME}: {0}")]
    Database(#[from] rusqlite::Error),
    /// A record cannot be decoded.
    #[error("{FILE_NAME}: {0}")]
    Record(#[from] serde_json::Error),
    /// The file cannot be created.
    #[error(transparent)]
    File(#[from] FileError),
    /// A later release wrote the file.
    #[error("{FILE_NAME} has format version {0}, but this release reads up to {FORMAT_VERSION}: upgrade sinbrook")]
    NewerFormat(i32),
}

impl From<TransferStoreError> for ReportError {
    fn from(error: TransferStoreError) -> Self {
        Self::Ledger(error.into())
    }
}

type Result<T> = std::result::Result<T, TransferStoreError>;

/// One transaction of the store, which is rolled back unless it is committed.
pub struct TransferStore(Connection);

impl TransferStore {
    /// Opens or creates the store in `data_directory`.
    pub fn open(data_directory: &Path) -> Result<Self> {
        let connection = open_connection(data_directory)?;
        connection.execute_batch("BEGIN")?;
        Ok(Self(connection))
    }

    /// Returns whether `data_directory` has a store.
    pub fn has_file(data_directory: &Path) -> bool {
        data_directory.join(FILE_NAME).exists()
    }

    /// Makes the changes durable.
    pub fn commit(self) -> Result<()> {
        Ok(self.0.execute_batch("COMMIT")?)
    }

    /// Returns the number of open transfers of each trustline that has any.
    pub fn count_open(&self) -> Result<Vec<(TrustlineId, u32)>> {
        let sql = "SELECT trustline, count(*) FROM transfers INDEXED BY unfinished_transfers
                   WHERE state < 2 AND state = 0 GROUP BY trustline";
        Ok(query_rows(&self.0, sql, [], |row| Ok((TrustlineId(row.get(0)?), row.get(1)?)))?)
    }

    /// Returns the trustlines that have an open or an issued transfer, or a lost credit.
    pub fn list_unfinished_trustlines(&self) -> Result<Vec<TrustlineId>> {
        let sql = "SELECT DISTINCT trustline FROM transfers INDEXED BY unfinished_transfers WHERE state < 2
                   UNION SELECT trustline FROM lost_credits WHERE amount > 0";
        Ok(query_rows(&self.0, sql, [], |row| Ok(TrustlineId(row.get(0)?)))?)
    }

    /// Returns the amount of the open credits that this store lacks, for each trustline that has any.
    pub fn list_lost_amounts(&self) -> Result<Vec<(TrustlineId, Amount)>> {
        let sql = "SELECT trustline, amount FROM lost_credits WHERE amount > 0";
        Ok(query_rows(&self.0, sql, [], |row| Ok((TrustlineId(row.get(0)?), Amount(row.get(1)?))))?)
    }

    pub(super) fn find_lost_credits(&self, trustline: TrustlineId) -> Result<Option<LostCredits>> {
        Ok(self.query_records("lost_credits WHERE trustline = ?", [trustline.0])?.pop())
    }

    pub(super) fn write_lost_credits(&self, trustline: TrustlineId, credits: &LostCredits) -> Result<()> {
        let values = params![trustline.0, credits.get_amount().0, serde_json::to_string(credits)?];
        Ok(execute_statement(&self.0, "INSERT OR REPLACE INTO lost_credits VALUES (?, ?, ?)", values)?)
    }

    /// Returns those of `ids`, the node's trustlines at its start, that have a transfer or a lost credit, or come from a backup.
    pub fn select_used_trustlines(&self, ids: Vec<TrustlineId>) -> Result<Vec<TrustlineId>> {
        let is_restored = self.0.execute("DELETE FROM restored_trustlines WHERE trustline IS NULL", [])? > 0;
        let mut used_ids = Vec::new();
        for id in ids {
            if is_restored {
                execute_statement(&self.0, "INSERT OR IGNORE INTO restored_trustlines VALUES (?)", [id.0])?;
            }
            if self.is_restored(id)?
                || self.has_row("transfers WHERE trustline = ?", [id.0])?
                || self.has_row("lost_credits WHERE trustline = ? AND amount > 0", [id.0])?
            {
                used_ids.push(id);
            }
        }
        Ok(used_ids)
    }

    /// Returns whether `trustline` comes from a backup, and has not been seen to catch up since.
    pub(super) fn is_restored(&self, trustline: TrustlineId) -> Result<bool> {
        self.has_row("restored_trustlines WHERE ifnull(trustline, ?1) = ?1", [trustline.0])
    }

    pub(super) fn clear_restored(&self, trustline: TrustlineId) -> Result<()> {
        Ok(execute_statement(&self.0, "DELETE FROM restored_trustlines WHERE trustline = ?", [trustline.0])?)
    }

    /// Returns up to `limit` open transfers whose record contains `search`, newest first, after `offset` of them.
    pub fn list_open(
        &self,
        trustline: Option<TrustlineId>,
        search: &Search,
        offset: u32,
        limit: usize,
    ) -> Result<Vec<Transfer>> {
        let sql = "SELECT record FROM transfers INDEXED BY unfinished_transfers
                   WHERE state < 2 AND state = 0 AND trustline = ifnull(?, trustline) ORDER BY value_date DESC, id";
        let mut statement = self.0.prepare_cached(sql)?;
        // SQLite's `lower` changes only ASCII letters.
        let records = statement.query_map([trustline.map(|id| id.0)], |row| row.get::<_, String>(0))?;
        let records = records.filter(|record| !matches!(record, Ok(record) if !search.is_match([record])));
        records.skip(offset as usize).take(limit).map(|record| Ok(serde_json::from_str(&record?)?)).collect()
    }

    pub(super) fn find_transfer(&self, id: &str) -> Result<Option<Transfer>> {
        Ok(self.query_transfers("WHERE id = ?", [id])?.pop())
    }

    /// Returns the transfers that have the row with `key`: one for each trustline that the row concerns.
    pub(super) fn find_by_row(&self, key: &str) -> Result<Vec<Transfer>> {
        self.query_transfers("WHERE id IN (SELECT id FROM transfer_rows WHERE key = ?)", [key])
    }

    /// Returns whether the store has or had the transfer with `id`.
    pub(super) fn has_known_id(&self, id: &str) -> Result<bool> {
        self.has_row("transfer_rows WHERE id = ?", [id])
    }

    /// Returns the transfer of `trustline` into which the one with `id` was merged.
    pub(super) fn find_successor(&self, trustline: TrustlineId, id: &str) -> Result<Option<Transfer>> {
        let filter =
            "WHERE id IN (SELECT id FROM transfer_rows WHERE key IN (SELECT key FROM transfer_rows WHERE id = ?))
                      AND +trustline = ?";
        Ok(self.query_transfers(filter, params![id, trustline.0])?.pop())
    }

    /// Returns the largest credits with one of `amounts` and `dates`, on all trustlines.
    pub(super) fn list_by_amount(
        &self,
        amounts: RangeInclusive<Amount>,
        dates: RangeInclusive<Date>,
    ) -> Result<Vec<Transfer>> {
        let filter = "WHERE amount BETWEEN ? AND ? AND value_date BETWEEN ? AND ? AND +trustline != ?
                      ORDER BY amount DESC, value_date DESC LIMIT 64";
        let [first_date, last_date] = [dates.start(), dates.end()].map(Date::to_string);
        self.query_transfers(filter, params![amounts.start().0, amounts.end().0, first_date, last_date, NO_TRUSTLINE.0])
    }

    /// Returns the credits of any age that others than the peers have paid, on all trustlines.
    pub(super) fn list_other_payers_credits(&self) -> Result<Vec<Transfer>> {
        let filter = r#"WHERE +trustline != ? AND +amount > 0 AND instr(record, '"is_from_peer":false') > 0"#;
        self.query_transfers(filter, [NO_TRUSTLINE.0])
    }

    /// Returns up to `limit` credits that belong to no trustline, newest first. None precedes `first_date`.
    pub(super) fn list_unassigned_credits(&self, first_date: Option<Date>, limit: usize) -> Result<Vec<Transfer>> {
        let filter = "WHERE trustline = ? AND value_date >= ? AND +amount > 0 ORDER BY value_date DESC LIMIT ?";
        let first_date = first_date.map(|date| date.to_string()).unwrap_or_default();
        self.query_transfers(filter, params![NO_TRUSTLINE.0, first_date, limit as i64])
    }

    /// Deletes the debits to other parties that precede `first_date`. Their listings on trustlines stay.
    pub(super) fn delete_other_debits(&self, first_date: Date) -> Result<()> {
        let source = "FROM transfers WHERE trustline = ? AND value_date < ?";
        for sql in [format!("DELETE FROM transfer_rows WHERE id IN (SELECT id {source})"), format!("DELETE {source}")] {
            execute_statement(&self.0, &sql, params![OTHER_PARTIES.0, first_date.to_string()])?;
        }
        Ok(())
    }

    /// Returns whether `trustline` has a credit or a typed payment that precedes `date`.
    pub(super) fn has_receipt_before(&self, trustline: TrustlineId, date: Date) -> Result<bool> {
        let values = params![trustline.0, date.to_string()];
        Ok(self.has_row("typed_payments WHERE trustline = ? AND date < ?", values)?
            || self.has_row("transfers WHERE trustline = ? AND value_date < ? AND +amount > 0", values)?)
    }

    pub(super) fn list_unfinished(&self, trustline: TrustlineId) -> Result<Vec<Transfer>> {
        self.query_transfers(
            "INDEXED BY unfinished_transfers WHERE state < 2 AND trustline = ? ORDER BY rowid",
            [trustline.0],
        )
    }

    /// Returns the credits with one of `credit_dates`, and the debits from their start to `last_debit_date`.
    pub(super) fn list_period(
        &self,
        trustline: TrustlineId,
        credit_dates: RangeInclusive<Date>,
        last_debit_date: Date,
    ) -> Result<Vec<Transfer>> {
        let [start, credit_end, debit_end] =
            [credit_dates.start(), credit_dates.end(), &last_debit_date].map(Date::to_string);
        let filter = "WHERE trustline = ? AND value_date BETWEEN ? AND ? AND (+value_date <= ? OR +amount < 0)";
        self.query_transfers(filter, params![trustline.0, start, debit_end, credit_end])
    }

    /// Returns the credits from `first_date` on that the owner has recorded on another trustline than the listed one.
    pub(super) fn list_moved(&self, first_date: Date) -> Result<Vec<Transfer>> {
        self.query_transfers("WHERE id IN moved_transfers AND +value_date >= ?", [first_date.to_string()])
    }

    /// Returns the credits from `first_date` on whose row other trustlines may have a share of.
    pub(super) fn list_shared_credits(&self, first_date: Date) -> Result<Vec<Transfer>> {
        let filter = "WHERE id IN (SELECT id FROM transfer_rows WHERE key IN
                      (SELECT key FROM transfer_rows GROUP BY key HAVING count(*) > 1)) AND +value_date >= ? AND +amount > 0";
        self.query_transfers(filter, [first_date.to_string()])
    }

    /// Returns the debits from `first_date` on whose debt an invoice has restored.
    pub(super) fn list_booked_returns(&self, trustline: TrustlineId, first_date: Date) -> Result<Vec<Transfer>> {
        let filter = "WHERE trustline = ? AND value_date >= ? AND +amount < 0 AND +state = ?";
        self.query_transfers(filter, params![trustline.0, first_date.to_string(), TransferState::Booked as i64])
    }

    /// Returns the transfers that the document with `number` records or has recorded, in full or in part.
    pub(super) fn list_by_document(&self, trustline: TrustlineId, number: &str) -> Result<Vec<Transfer>> {
        let filter = "WHERE id IN (SELECT id FROM transfers WHERE trustline = ?1 AND document = ?2
                      UNION SELECT id FROM transfer_parts WHERE payment = ?2) AND +trustline = ?1";
        self.query_transfers(filter, params![trustline.0, number])
    }

    pub(super) fn write_typed_payment(&self, trustline: TrustlineId, payment: &Payment) -> Result<()> {
        let values = params![trustline.0, payment.number, payment.date.to_string(), serde_json::to_string(payment)?];
        Ok(execute_statement(&self.0, "INSERT OR REPLACE INTO typed_payments VALUES (?, ?, ?, ?)", values)?)
    }

    pub(super) fn find_typed_payment(&self, trustline: TrustlineId, number: &str) -> Result<Option<Payment>> {
        let source = "typed_payments WHERE trustline = ? AND number = ?";
        Ok(self.query_records(source, params![trustline.0, number])?.pop())
    }

    pub(super) fn list_typed_payments(&self, trustline: TrustlineId, first_date: Date) -> Result<Vec<Payment>> {
        self.query_records(
            "typed_payments WHERE trustline = ? AND date >= ?",
            params![trustline.0, first_date.to_string()],
        )
    }

    /// Returns the last `limit` typed payments of all trustlines, in the order of typing.
    pub(super) fn list_last_typed_payments(&self, limit: usize) -> Result<Vec<(TrustlineId, Payment)>> {
        let sql = "SELECT trustline, record FROM typed_payments ORDER BY rowid DESC LIMIT ?";
        let rows =
            query_rows(&self.0, sql, [limit as i64], |row| Ok((TrustlineId(row.get(0)?), row.get::<_, String>(1)?)))?;
        rows.into_iter().rev().map(|(id, record)| Ok((id, serde_json::from_str(&record)?))).collect()
    }

    /// Inserts or replaces `transfer`, or deletes it if it has no rows.
    pub fn write_transfer(&self, transfer: &Transfer) -> Result<()> {
        let Transfer { id, trustline_id, amount, state, document, rows, .. } = transfer;
        if rows.is_empty() {
            return Ok(execute_statement(&self.0, "DELETE FROM transfers WHERE id = ?", [id])?);
        }
        let (date, record) = (transfer.get_transaction().value_date.to_string(), serde_json::to_string(transfer)?);
        let sql = "INSERT INTO transfers VALUES (?, ?, ?, ?, ?, ?, ?)
                   ON CONFLICT DO UPDATE SET (trustline, amount, state, document, record) = (?2, ?4, ?5, ?6, ?7)";
        execute_statement(&self.0, sql, params![id, trustline_id.0, date, amount.0, *state as i64, document, record])?;
        for (number, _) in transfer.list_payments().filter(|(number, _)| Some(*number) != document.as_ref()) {
            execute_statement(&self.0, "INSERT OR IGNORE INTO transfer_parts VALUES (?, ?)", [number, id])?;
        }
        note_move(&self.0, transfer)?;
        self.note_id(transfer)
    }

    /// Makes the id of `transfer` a known one, whether or not that transfer is written.
    pub(super) fn note_id(&self, Transfer { id, rows, .. }: &Transfer) -> Result<()> {
        let sql = "INSERT OR IGNORE INTO transfer_rows VALUES (?, ?)";
        Ok(rows.iter().try_for_each(|row| execute_statement(&self.0, sql, [&row.key, id]))?)
    }

    fn query_transfers(&self, filter: &str, parameters: impl Params) -> Result<Vec<Transfer>> {
        self.query_records(&format!("transfers {filter}"), parameters)
    }

    fn has_row(&self, source: &str, parameters: impl Params) -> Result<bool> {
        Ok(query_row(&self.0, &format!("SELECT EXISTS (SELECT 1 FROM {source})"), parameters, |row| row.get(0))?)
    }

    fn query_records<T: DeserializeOwned>(&self, source: &str, parameters: impl Params) -> Result<Vec<T>> {
        let mut statement = self.0.prepare_cached(&format!("SELECT record FROM {source}"))?;
        statement.query_and_then(parameters, |row| Ok(serde_json::from_str(&row.get::<_, String>(0)?)?))?.collect()
    }
}

fn note_move(connection: &Connection, transfer: &Transfer) -> Result<()> {
    if !transfer.was_listed_on(transfer.trustline_id) {
        execute_statement(connection, "INSERT OR IGNORE INTO moved_transfers VALUES (?)", [&transfer.id])?;
    }
    Ok(())
}

/// Runs `sql`, which adds transfers, and derives `moved_transfers` in the same transaction.
fn run_conversion(connection: &Connection, sql: &str) -> Result<()> {
    connection.execute_batch(&format!("BEGIN IMMEDIATE; {sql}"))?;
    let mut statement = connection.prepare("SELECT record FROM transfers")?;
    for record in statement.query_map([], |row| row.get::<_, String>(0))? {
        note_move(connection, &serde_json::from_str(&record?)?)?;
    }
    Ok(connection.execute_batch("COMMIT")?)
}

fn open_connection(data_directory: &Path) -> Result<Connection> {
    // SQLite does not wait for a lock while it changes the journal mode.
    static CREATION: std::sync::Mutex<()> = std::sync::Mutex::new(());
    let (_guard, path) = (CREATION.lock(), data_directory.join(FILE_NAME));
    create_private_file(&path)?;
    let connection = Connection::open(path)?;
    connection.execute_batch("PRAGMA synchronous = FULL; PRAGMA cache_size = -16384")?;
    connection.set_prepared_statement_cache_capacity(32);
    match connection.pragma_query_value(None, "user_version", |row| row.get(0))? {
        0 | 1 => {
            connection.execute_batch("PRAGMA journal_mode = WAL")?;
            run_conversion(&connection, &format!("{TABLES} PRAGMA user_version = {FORMAT_VERSION};"))?
        }
        FORMAT_VERSION => {}
        version => return Err(TransferStoreError::NewerFormat(version)),
    }
    connection.execute_batch(LOST_CREDITS_TABLE)?;
    Ok(connection)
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
    if !TransferStore::has_file(data_directory) {
        return Ok(());
    }
    let connection = attach_backup(Connection::open(data_directory.join(FILE_NAME))?, backup_path)?;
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
    if !TransferStore::has_file(data_directory) {
        return Ok(None);
    }
    let path = data_directory.join(FILE_NAME);
    let verdict = Connection::open(&path)?.pragma_query_value(None, "integrity_check", |row| row.get::<_, String>(0));
    let corruption_codes = [ErrorCode::NotADatabase, ErrorCode::DatabaseCorrupt].map(Some);
    match verdict {
        Ok(verdict) if verdict == "ok" => return Ok(None),
        Err(error) if !corruption_codes.contains(&error.sqlite_error_code()) => return Err(error.into()),
        _ => {}
    }
    let new_name = format!("corrupt-{}-{FILE_NAME}", jiff::Timestamp::now().as_millisecond());
    for suffix in ["", "-wal", "-shm"] {
        let [source, target] = [FILE_NAME, &new_name].map(|name| data_directory.join(format!("{name}{suffix}")));
        if source.exists() {
            std::fs::rename(&source, target).map_err(attach_path(&source))?;
        }
    }
    Ok(Some(data_directory.join(new_name)))
}

/// Moves the transfers of the copy of a backup at `backup_path` to `data_directory`. Either store may be the older one,
/// so a transfer that one of them has decided or merged stays so.
pub fn restore_transfers(backup_path: &Path, data_directory: &Path) -> Result<()> {
    let (backup, mut sql) =
        (Connection::open(backup_path)?, "INSERT INTO restored_trustlines VALUES (NULL);".to_owned());
    if backup.table_exists(None, TABLE_NAMES[0])? {
        sql += "
            DELETE FROM backup.transfers WHERE id IN (SELECT id FROM main.transfer_rows)
                AND id NOT IN (SELECT id FROM main.transfers);
            DELETE FROM main.transfers WHERE state = 0 AND id IN (SELECT id FROM backup.transfer_rows)
                AND id NOT IN (SELECT id FROM backup.transfers WHERE state = 0);";
    }
    sql += &format_table_sql(&backup, |table| {
        format!("INSERT OR IGNORE INTO main.{table} SELECT * FROM backup.{table}; DROP TABLE backup.{table};")
    })?;
    drop(backup);
    run_conversion(&attach_backup(open_connection(data_directory)?, backup_path)?, &sql)
}
