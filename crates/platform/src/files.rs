//! Files and directories that only their owner can read, and errors that name their path.
//!
//! Unix restricts each file by its mode. On Windows a file inherits the access control list of its directory.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
#[cfg(unix)]
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use tempfile::TempDir;

use crate::disk::{lock_directory, replace_file};

/// An error of the operating system on a file or directory.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    path: PathBuf,
    cause: io::Error,
}

/// Returns a function that adds `path` to an error.
pub fn attach_path(path: &Path) -> impl Fn(io::Error) -> FileError {
    move |cause| FileError { path: path.into(), cause }
}

/// Returns options that open a file for writing, and create a missing one as a private file.
pub fn build_private_options() -> OpenOptions {
    let mut options = File::options();
    options.write(true).create(true);
    #[cfg(unix)]
    options.mode(0o600);
    options
}

/// Creates an empty private file unless `path` exists.
///
/// It does not open an existing file, because closing it would release this process's SQLite locks on that file.
pub fn create_private_file(path: &Path) -> Result<(), FileError> {
    match build_private_options().create_new(true).open(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(attach_path(path)(error)),
        _ => Ok(()),
    }
}

/// Creates a private directory and its parents, unless they exist. Private files need such a directory on Windows.
pub fn create_private_directory(path: &Path) -> Result<(), FileError> {
    let mut builder = DirBuilder::new();
    #[cfg(unix)]
    builder.mode(0o700);
    builder.recursive(true).create(path).map_err(attach_path(path))?;
    #[cfg(windows)]
    crate::windows::restrict_access(path).map_err(attach_path(path))?;
    Ok(())
}

/// Creates a private directory in `parent` for the incomplete output of a command, and deletes those that a power loss has
/// left there. Returns it with the lock that marks it as in use, if the file system has locks.
pub fn create_partial_directory(parent: &Path) -> Result<(TempDir, Option<File>), FileError> {
    let entries = fs::read_dir(parent).into_iter().flatten().flatten();
    for entry in entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(PARTIAL_PREFIX)) {
        // Its writer takes the lock before it creates the first file.
        let has_temporary_file = |files: fs::ReadDir| files.flatten().any(|file| is_temporary_file(&file));
        if fs::read_dir(entry.path()).is_ok_and(has_temporary_file) && lock_directory(&entry.path()).is_ok() {
            fs::remove_dir_all(entry.path()).ok();
        }
    }
    let mut builder = tempfile::Builder::new();
    #[cfg(unix)]
    builder.permissions(fs::Permissions::from_mode(0o700));
    let directory = builder.prefix(PARTIAL_PREFIX).tempdir_in(parent).map_err(attach_path(parent))?;
    create_private_directory(directory.path())?;
    let lock = lock_directory(directory.path()).ok();
    Ok((directory, lock))
}

/// Returns the text of a file.
pub fn read_text_file(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(attach_path(path))
}

/// The durable new content of a file, under a temporary name. It is deleted unless it is committed.
///
/// The temporary name is fixed, so all writers of one file must share a lock.
pub struct StagedFile {
    path: PathBuf,
}

impl StagedFile {
    /// Writes `text` beside the file `file_name` of `directory`.
    pub fn create(directory: &Path, file_name: &str, text: &str) -> Result<Self, FileError> {
        // A symbolic link stays, and its target is replaced.
        let mut path = directory.join(file_name);
        if path.is_symlink() {
            path = fs::canonicalize(&path).unwrap_or(path);
        }
        let staged = Self { path };
        let write_text = |mut file: File| file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
        let file = build_private_options().truncate(true).open(staged.get_temporary_path());
        file.and_then(write_text).map_err(attach_path(&staged.path))?;
        Ok(staged)
    }

    /// Replaces the file atomically and durably. After an error it may have either content.
    pub fn commit(self) -> Result<(), FileError> {
        replace_file(&self.get_temporary_path(), &self.path).map_err(attach_path(&self.path))
    }

    fn get_temporary_path(&self) -> PathBuf {
        self.path.with_added_extension("tmp")
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        fs::remove_file(self.get_temporary_path()).ok();
    }
}

/// Replaces a file atomically and durably with a private one.
pub fn write_private_file(directory: &Path, file_name: &str, text: &str) -> Result<(), FileError> {
    StagedFile::create(directory, file_name, text)?.commit()
}

/// Starts the temporary name of a command's output, which may be in a data directory. `remove_temporary_files` does
/// not delete it, because its writer lacks the directory's lock.
pub const PARTIAL_PREFIX: &str = ".partial-";

/// Returns whether `entry` is a temporary copy of the ledger, as a backup or a restore writes it.
pub fn is_temporary_file(entry: &fs::DirEntry) -> bool {
    // `tempfile` appends six random characters to its prefix, and SQLite may append a suffix.
    let is_temporary = |name: &str| name.starts_with(".tmp") && name.trim_end_matches("-journal").len() == 10;
    entry.file_name().to_str().is_some_and(is_temporary)
}

/// Deletes the temporary copies of the ledger that an interrupted download or restore has left in `data_directory`.
pub fn remove_temporary_files(data_directory: &Path) {
    for entry in fs::read_dir(data_directory).into_iter().flatten().flatten().filter(is_temporary_file) {
        fs::remove_file(entry.path()).ok();
    }
}
