//! Makes a database complete and current, from its lift log and the files beside it.

use std::path::Path;

use rusqlite::{Connection, OpenFlags};

use super::StoreError;
use super::decisions::{UNCHECKED_COPY_FORMAT, delete_damaged_settings, merge_copy};
use super::legacy::import_directory;
use super::locator::import_copy;
use super::log::{Overlay, read_log, sync_log};
use super::migration::migrate_database;
use super::page_checksums::{open_database, open_read_only};
use super::schema::{BLOCK_FORMAT, Salt, read_format, read_salt};
use super::transaction::{apply_writes, run_transaction};
use super::wal::Wal;

/// Applies the lift log `log_bytes` to a database of `format_version`, and converts it to the current format with
/// the files of earlier releases in `data_directory`. Returns the new salt, which also voids any intact records beyond a damaged one.
pub(super) fn recover_database(
    connection: &Connection,
    format_version: i32,
    log_bytes: &[u8],
    data_directory: Option<&Path>,
) -> Result<Salt, StoreError> {
    run_transaction(connection, || {
        if format_version < BLOCK_FORMAT {
            migrate_database(connection, format_version, log_bytes)?;
        } else {
            let mut overlay = Overlay::new(read_salt(connection)?);
            overlay.read_records(log_bytes)?;
            apply_writes(connection, overlay.into_writes())?;
        }
        if format_version <= UNCHECKED_COPY_FORMAT {
            delete_damaged_settings(connection)?;
        }
        let Some(data_directory) = data_directory else { return Ok(()) };
        import_directory(connection, data_directory)?;
        merge_copy(connection, data_directory)?;
        import_copy(connection, data_directory)
    })
}

/// Writes one moment of the ledger in `data_directory` to the empty or absent file `path`, as a database with the current
/// tables and without auxiliary files.
pub fn copy_ledger(data_directory: &Path, path: &Path) -> Result<(), StoreError> {
    let (connection, _) = open_read_only(data_directory)?;
    let log_bytes = read_log(data_directory)?;
    connection.execute("VACUUM INTO CAST(? AS TEXT)", [path.as_os_str().as_encoded_bytes()])?;
    let copy = open_database(path, OpenFlags::default())?;
    recover_database(&copy, read_format(&copy, path)?, &log_bytes, Some(data_directory))?;
    // The copy must have no commit that the original can still lose.
    Wal::open(data_directory)?.iter().try_for_each(Wal::sync)?;
    Ok(sync_log(data_directory)?)
}
