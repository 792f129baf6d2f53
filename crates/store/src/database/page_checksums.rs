//! Opens a ledger with or without the [checksums of its pages](sinbrook_sqlite::checksums), and adds them.

use std::path::Path;

use rusqlite::config::DbConfig;
use rusqlite::{Connection, OpenFlags};
use sinbrook_sqlite::checksums::{
    TrustedPages, fill_checksums, has_reserved_bytes, open_shared_database, request_checksums,
};

use super::StoreError;
use super::paths::{get_resolved_path, get_wal_path};
use super::schema::{
    CHECKSUM_FORMAT, FORMAT_VERSION, LEDGER_FILE_NAME, PAGE_BYTES, disable_replanning, is_empty, read_format,
};

/// Returns a connection to the ledger in `data_directory`, and its format version.
pub(super) fn open_read_only(data_directory: &Path) -> Result<(Connection, i32), StoreError> {
    let path = data_directory.join(LEDGER_FILE_NAME);
    if !path.exists() {
        return Err(StoreError::Missing(path));
    }
    // A kill during the switch to WAL mode leaves a rollback journal, which only a writer can apply.
    let flags = match get_resolved_path(data_directory, "-journal").exists() {
        true => OpenFlags::SQLITE_OPEN_READ_WRITE,
        false => OpenFlags::SQLITE_OPEN_READ_ONLY,
    } | OpenFlags::SQLITE_OPEN_NO_MUTEX;
    let connection = open_ledger(data_directory, flags)?;
    connection.execute_batch("PRAGMA cache_size = -128")?;
    disable_replanning(&connection)?;
    if is_empty(&connection)? {
        return Err(StoreError::Missing(path));
    }
    let format_version = read_format(&connection, &path)?;
    Ok((connection, format_version))
}

/// Opens the ledger in `data_directory`.
///
/// Another SQLite that closes a ledger moves the WAL into the main file, without checksums, and deletes or empties it. This
/// program leaves it so only with all checksums written, so it fills in the missing ones exactly then.
pub(super) fn open_ledger(data_directory: &Path, flags: OpenFlags) -> Result<Connection, StoreError> {
    let path = data_directory.join(LEDGER_FILE_NAME);
    let has_wal = || get_wal_path(data_directory).metadata().is_ok_and(|metadata| metadata.len() > 0);
    // Only the lock of an open connection keeps that SQLite from closing the ledger, so the second test counts.
    if let Some(result) = has_wal().then(|| open_database(&path, flags)).filter(|_| has_wal()) {
        return Ok(result?);
    }
    fill_checksums(&path, TrustedPages::Checkpointed)?;
    Ok(open_database(&path, flags)?)
}

/// Opens the ledger at `path`, and checks its pages if it has checksums. An empty one gets them.
pub(super) fn open_database(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    let open_connection = |is_checked| -> rusqlite::Result<Connection> {
        let connection =
            if is_checked { open_shared_database(path, flags) } else { Connection::open_with_flags(path, flags) }?;
        // The WAL then exists in every copy of the files, so an older copy never meets a newer WAL.
        connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
        Ok(connection)
    };
    // Two fields of the header must deny the checksums, so that damage to one of them cannot end the checks.
    let has_checksums = |connection: &Connection| -> rusqlite::Result<bool> {
        let format_version = read_pragma(connection, "user_version")?;
        if format_version == 0 && read_pragma(connection, "page_count")? == 0 {
            request_checksums(connection);
        }
        Ok(format_version >= i64::from(CHECKSUM_FORMAT) || has_reserved_bytes(connection))
    };
    if let Some(connection) = Some(open_connection(true)?).filter(|checked| has_checksums(checked) == Ok(true)) {
        return Ok(connection);
    }
    match Some(open_connection(false)?).filter(|plain| has_checksums(plain) == Ok(false)) {
        Some(connection) => Ok(connection),
        None => open_connection(true),
    }
}

fn read_pragma(connection: &Connection, name: &str) -> rusqlite::Result<i64> {
    connection.pragma_query_value(None, name, |row| row.get(0))
}

/// Converts a ledger of format 8 in WAL mode, which also returns its free pages to the filesystem. Every page stays in the WAL,
/// and gets its checksum from the first checkpoint of the next connection.
pub(super) fn reserve_checksums(connection: Connection) -> rusqlite::Result<()> {
    if read_pragma(&connection, "page_size")? != i64::from(PAGE_BYTES) {
        return Ok(());
    }
    if !has_reserved_bytes(&connection) {
        request_checksums(&connection);
        connection.execute_batch("PRAGMA wal_autocheckpoint = 0; VACUUM")?;
    }
    connection.pragma_update(None, "user_version", FORMAT_VERSION)
}
