//! Files and directories that only their owner can read, and errors that name their path.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// An error of the operating system on a file or directory.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    path: PathBuf,
    cause: io::Error,
}

/// Returns a function that adds `path` to an error.
pub(crate) fn attach_path(path: &Path) -> impl Fn(io::Error) -> FileError {
    move |cause| FileError { path: path.into(), cause }
}

/// Returns options that open a file for writing, and create a missing one with mode 0600.
pub fn build_private_options() -> OpenOptions {
    let mut options = File::options();
    options.write(true).create(true).mode(0o600);
    options
}

/// Creates an empty private file unless `path` exists.
///
/// It does not open an existing file, because closing it would release this process's SQLite locks on that file.
pub(crate) fn create_private_file(path: &Path) -> Result<(), FileError> {
    match build_private_options().create_new(true).open(path) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(attach_path(path)(error)),
        _ => Ok(()),
    }
}

/// Creates a directory and its parents with mode 0700, unless they exist.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), FileError> {
    DirBuilder::new().recursive(true).mode(0o700).create(path).map_err(attach_path(path))
}

/// Returns the text of a file.
pub(crate) fn read_text_file(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(attach_path(path))
}

/// Replaces a file atomically and durably with a private one.
pub(crate) fn write_private_file(directory: &Path, file_name: &str, text: &str) -> Result<(), FileError> {
    let path = directory.join(file_name);
    let temporary_path = path.with_added_extension("tmp");
    let replace_file = || {
        let mut file = build_private_options().truncate(true).open(&temporary_path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&temporary_path, &path)?;
        File::open(directory)?.sync_all()
    };
    replace_file().map_err(attach_path(&path))
}
