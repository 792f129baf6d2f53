//! Where the files of a ledger are, also if `ledger.sqlite` is a symbolic link.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use sinbrook_platform::disk::sync_directory;

use super::{LEDGER_FILE_NAME, StoreError};

const WAL_SUFFIX: &str = "-wal";
const LOG_SUFFIX: &str = "-log";

/// Returns the path of the file beside the database whose name ends with `suffix`. Like SQLite, it resolves links.
pub(super) fn get_resolved_path(data_directory: &Path, suffix: &str) -> PathBuf {
    let path = data_directory.join(LEDGER_FILE_NAME);
    let mut path = if path.is_symlink() { fs::canonicalize(&path).unwrap_or(path) } else { path }.into_os_string();
    path.push(suffix);
    path.into()
}

/// Returns the path of the WAL that SQLite uses for the ledger in `data_directory`.
pub(crate) fn get_wal_path(data_directory: &Path) -> PathBuf {
    get_resolved_path(data_directory, WAL_SUFFIX)
}

/// Returns the path of the lift log. It is beside the database, unless it has stayed in `data_directory`.
pub(super) fn get_log_path(data_directory: &Path) -> PathBuf {
    let path = data_directory.join(format!("{LEDGER_FILE_NAME}{LOG_SUFFIX}"));
    if path.exists() { path } else { get_resolved_path(data_directory, LOG_SUFFIX) }
}

/// Refuses a link to the database that would make the node start without some of its commits.
pub(super) fn check_link(data_directory: &Path) -> Result<(), StoreError> {
    let path = data_directory.join(LEDGER_FILE_NAME);
    if path.is_symlink() && !path.exists() {
        return Err(StoreError::DanglingLink(path));
    }
    let (path, expected_path) =
        (data_directory.join(format!("{LEDGER_FILE_NAME}{WAL_SUFFIX}")), get_wal_path(data_directory));
    if path.exists() && !expected_path.exists() {
        return Err(StoreError::SeparatedWal { path, expected_path });
    }
    Ok(())
}

/// Makes the names of the files in `data_directory` and beside the database durable.
pub(super) fn sync_database_directory(data_directory: &Path) -> io::Result<()> {
    let path = get_wal_path(data_directory);
    path.parent().filter(|&parent| parent != data_directory).map_or(Ok(()), sync_directory)?;
    sync_directory(data_directory)
}
