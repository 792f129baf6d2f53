//! Backups: one SQLite file with a copy of the ledger and, in an extra table, the other files of the data directory.

mod encryption;

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use rusqlite::Connection;
use sinbrook_platform::disk::{is_writable, read_file_id, read_free_bytes, sync_directory};
use sinbrook_platform::files::{FileError, attach_path, create_partial_directory, read_text_file};
use sinbrook_protocol::Digest;
use tempfile::{NamedTempFile, TempDir};

use crate::DirectoryError;
use crate::config::{CONFIG_FILE_NAME, Config, ConfigError, IDENTITY_FILE_NAME};
use crate::database::{self, LEDGER_FILE_NAME, Reader, StoreError};
use crate::local_settings::LocalSettings;
use crate::phrase::RecoveryPhrase;
use crate::transfer_archive::{TRANSFERS_FILE_NAME, back_up_transfers};

pub(crate) use self::encryption::open_backup;

/// The name of an empty file that only an export has.
pub(crate) const EXPORT_MARKER_NAME: &str = "export";
/// The name of a host's settings for the firm, which only that host's backups have.
pub const HOSTING_FILE_NAME: &str = "hosting.toml";
/// The checksum follows the last page, where SQLite ignores it.
const CHECKSUM_BYTES: usize = 32;
const CHECKSUM_BLOCK_BYTES: u64 = 64 << 10;
/// The size of an SQLite database is a multiple of this.
const MIN_PAGE_BYTES: u64 = 512;
/// The free space that a backup leaves to the node on their common disk.
const RESERVED_BYTES: u64 = 8 << 20;

/// Keeps two downloads from counting on the same free space.
static COPY_LOCK: Mutex<()> = Mutex::new(());

/// When a backup is encrypted with the recovery phrase.
#[derive(Clone, PartialEq)]
pub enum Encryption {
    /// Always.
    Always,
    /// Unless nobody has seen that phrase yet. Its owner could not restore such a backup.
    OncePhraseIsKnown,
    /// Never.
    Never,
    /// With this phrase of a host, in place of the firm's.
    WithPhrase(RecoveryPhrase),
    /// Always, and the file is an *export*: the last state of a stopped node, which moves. See `restore_backup`.
    ForMove,
}

/// Writes a backup of the node in `data_directory`, which may be running, to a private file in `output_directory`.
pub fn create_temporary_backup(
    data_directory: &Path,
    output_directory: &Path,
    encryption: Encryption,
) -> Result<NamedTempFile, DirectoryError> {
    let file = NamedTempFile::new_in(output_directory).map_err(attach_path(output_directory))?;
    Ok(complete_backup(data_directory, file, encryption)?.0)
}

/// Writes a backup to the empty `file`. Returns the file that has it, and whether that is an encrypted one beside `file`.
fn complete_backup(
    data_directory: &Path,
    file: NamedTempFile,
    encryption: Encryption,
) -> Result<(NamedTempFile, bool), DirectoryError> {
    let _copy_lock = COPY_LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    let export_lock =
        (encryption == Encryption::ForMove).then(|| database::lock_directory(data_directory)).transpose()?;
    if export_lock.is_some() {
        // An export claims that its ledger lacks nothing.
        crate::duplicate_marker::check_duplicate_marker(data_directory)?;
        if Reader::open(data_directory).is_ok_and(|reader| reader.is_restored().unwrap_or(true)) {
            return Err(DirectoryError::Restored);
        }
    }
    let own_phrase = write_backup(data_directory, &file, &encryption)?;
    let phrase = if let Encryption::WithPhrase(phrase) = &encryption { phrase } else { &own_phrase };
    let needs_phrase = || match LocalSettings::load(data_directory) {
        Err(StoreError::OlderFormat(_)) => Ok(true),
        result => result.map(|local_settings| local_settings.needs_phrase),
    };
    if encryption == Encryption::Never || (encryption == Encryption::OncePhraseIsKnown && needs_phrase()?) {
        return Ok((file, false));
    }
    let directory = file.path().parent().unwrap_or(data_directory);
    let mut output = NamedTempFile::new_in(directory).map_err(attach_path(directory))?;
    let result = encryption::encrypt_file(file.as_file(), output.as_file(), phrase).and_then(|()| output.rewind());
    result.map_err(attach_path(output.path()))?;
    Ok((output, true))
}

/// Writes a plain backup to `file`, and returns the phrase of its key.
fn write_backup(
    data_directory: &Path,
    file: &NamedTempFile,
    encryption: &Encryption,
) -> Result<RecoveryPhrase, DirectoryError> {
    Config::load(data_directory)?;
    let file_id = read_file_id(file.path()).map_err(attach_path(file.path()))?;
    check_free_space(data_directory, file.path().parent().unwrap_or(data_directory))?;
    database::copy_ledger(data_directory, file.path())?;
    if is_writable(data_directory) {
        back_up_transfers(data_directory, file.path())?;
    } else {
        back_up_read_only_transfers(data_directory, file.path())?;
    }

    let connection = Connection::open(file.path())?;
    connection.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; CREATE TABLE files (name TEXT, content TEXT)",
    )?;
    let add_file = |name: &str, content: String| connection.execute("INSERT INTO files VALUES (?, ?)", (name, content));
    // A replacement writes these in the opposite order, so no backup has the new key with the old tokens.
    let key_text = read_text_file(&data_directory.join(IDENTITY_FILE_NAME))?;
    let phrase = RecoveryPhrase::list_phrases(&key_text).into_iter().next();
    add_file(IDENTITY_FILE_NAME, key_text)?;
    add_file(CONFIG_FILE_NAME, read_text_file(&data_directory.join(CONFIG_FILE_NAME))?)?;
    match encryption {
        Encryption::ForMove => add_file(EXPORT_MARKER_NAME, String::new())?,
        Encryption::WithPhrase(_) => {
            add_file(HOSTING_FILE_NAME, read_text_file(&data_directory.join(HOSTING_FILE_NAME))?)?
        }
        _ => 0,
    };
    let is_replaced = read_file_id(file.path()).ok() != Some(file_id);
    let append_checksum = |mut file: &File| {
        // SQLite opens the file by its path, and creates an empty database if it has been deleted.
        if is_replaced {
            return Err(io::Error::other("the temporary file was deleted during the backup"));
        }
        let checksum = compute_checksum(file, file.metadata()?.len())?;
        file.write_all(&checksum)?;
        file.rewind()
    };
    append_checksum(file.as_file()).map_err(attach_path(file.path()))?;
    Ok(phrase.ok_or_else(|| ConfigError::MissingKey(data_directory.into()))?)
}

/// Fails if a backup in `output_directory` could fill the disk of `data_directory`, since a node stops when a commit fails.
fn check_free_space(data_directory: &Path, output_directory: &Path) -> Result<(), DirectoryError> {
    let measure_space = || {
        let device = read_file_id(output_directory)?.device;
        let paths = [data_directory.into(), data_directory.join(LEDGER_FILE_NAME)];
        if !paths.iter().any(|path: &PathBuf| read_file_id(path).is_ok_and(|id| id.device == device)) {
            return Ok(None);
        }
        let names = list_database_files(TRANSFERS_FILE_NAME).into_iter().chain([LEDGER_FILE_NAME.into()]);
        let paths = names.map(|name| data_directory.join(name)).chain([database::get_wal_path(data_directory)]);
        let sizes = paths.filter_map(|path| Some(path.metadata().ok()?.len()));
        let free_bytes = read_free_bytes(output_directory)?;
        io::Result::Ok(free_bytes.map(|free_bytes| (2 * sizes.sum::<u64>() + RESERVED_BYTES, free_bytes)))
    };
    match measure_space().map_err(attach_path(data_directory))? {
        Some((required_bytes, free_bytes)) if free_bytes < required_bytes => {
            Err(DirectoryError::NoSpace { required_bytes, free_bytes })
        }
        _ => Ok(()),
    }
}

/// Returns the files with the content of the SQLite database `name`.
fn list_database_files(name: &str) -> [String; 2] {
    [name.into(), format!("{name}-wal")]
}

/// Adds the transfers of a read-only snapshot, in which SQLite cannot create the index of a WAL, through a copy.
fn back_up_read_only_transfers(data_directory: &Path, backup_path: &Path) -> Result<(), DirectoryError> {
    // A running node has that index, and a copy of its files would be inconsistent.
    if data_directory.join(format!("{TRANSFERS_FILE_NAME}-shm")).exists() {
        return Ok(back_up_transfers(data_directory, backup_path)?);
    }
    let directory = TempDir::new_in(backup_path.parent().unwrap_or(backup_path)).map_err(attach_path(backup_path))?;
    for name in list_database_files(TRANSFERS_FILE_NAME) {
        let path = data_directory.join(&name);
        if path.exists() {
            std::fs::copy(&path, directory.path().join(name)).map_err(attach_path(&path))?;
        }
    }
    Ok(back_up_transfers(directory.path(), backup_path)?)
}

/// Returns the checksum of the first `byte_count` bytes of `file`, and leaves its position after them.
fn compute_checksum(mut file: &File, byte_count: u64) -> io::Result<[u8; CHECKSUM_BYTES]> {
    file.rewind()?;
    let (mut content, mut checksum) = (file.take(byte_count), Digest::compute(&[b"sinbrook backup 1"]));
    let mut block = Vec::new();
    while content.by_ref().take(CHECKSUM_BLOCK_BYTES).read_to_end(&mut block)? > 0 {
        checksum = Digest::compute(&[&checksum.0, &block]);
        block.clear();
    }
    Ok(checksum.0)
}

/// Verifies and removes the checksum of the copy of a backup in `file`. Returns false for a backup of a release before
/// 0.4.0, which has none.
pub(crate) fn remove_checksum(file: &NamedTempFile) -> Result<bool, DirectoryError> {
    let (mut copy, attach_path) = (file.as_file(), attach_path(file.path()));
    let byte_count = copy.metadata().map_err(&attach_path)?.len();
    let page_bytes = byte_count - byte_count % MIN_PAGE_BYTES;
    if page_bytes == byte_count {
        return Ok(false);
    }
    let (expected, mut checksum) = (compute_checksum(copy, page_bytes).map_err(&attach_path)?, Vec::new());
    copy.read_to_end(&mut checksum).and_then(|_| copy.set_len(page_bytes)).map_err(&attach_path)?;
    if checksum == expected { Ok(true) } else { Err(DirectoryError::Damaged("it is truncated or altered".into())) }
}

/// A backup that gets its name only once it is complete.
pub struct PendingBackup {
    file: NamedTempFile,
    _directory_lock: Option<File>,
    directory: TempDir,
    path: PathBuf,
}

impl PendingBackup {
    /// Creates an empty file in a private temporary directory beside `path`.
    pub fn create(path: &Path) -> Result<Self, FileError> {
        let path = std::path::absolute(path).map_err(attach_path(path))?;
        let output_directory = path.parent().unwrap_or(&path);
        let (directory, _directory_lock) = create_partial_directory(output_directory)?;
        let file = NamedTempFile::new_in(&directory).map_err(attach_path(output_directory))?;
        Ok(Self { file, _directory_lock, directory, path })
    }

    /// Returns the directory that a process must delete if it exits during [`PendingBackup::finish`]. Without it,
    /// SQLite cannot create the file again.
    pub fn get_temporary_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Writes a backup of the node in `data_directory` to the new file, completely or not at all. Returns whether it is
    /// encrypted.
    pub fn finish(self, data_directory: &Path, encryption: Encryption) -> Result<bool, DirectoryError> {
        let (file, is_encrypted) = complete_backup(data_directory, self.file, encryption)?;
        persist_file(file, self.path.parent().unwrap_or(&self.path), &self.path)?;
        Ok(is_encrypted)
    }
}

/// Durably renames `file` to the new `path` in `directory`.
pub(crate) fn persist_file(file: NamedTempFile, directory: &Path, path: &Path) -> Result<(), FileError> {
    let persist = || {
        file.as_file().sync_all()?;
        file.persist_noclobber(path)?;
        sync_directory(directory)
    };
    persist().map_err(attach_path(path))
}
