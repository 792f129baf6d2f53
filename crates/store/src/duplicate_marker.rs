//! The file that keeps a node stopped once another process has proved that it runs with the same key.
//!
//! Without it, a service manager would restart the copy until the original is away, and the copy would then take over
//! with an old ledger.

use std::path::Path;

use sinbrook_platform::files::{FileError, read_text_file, write_private_file};
use sinbrook_protocol::Signer;

use crate::DirectoryError;
use crate::config::load_identity;

const FILE_NAME: &str = "duplicate.txt";

/// Records that another process has run with the current signing key of `data_directory`.
pub fn write_duplicate_marker(data_directory: &Path, signer: &impl Signer) -> Result<(), FileError> {
    let text = format!(
        "Another node has run with the key {}.\nThis one starts again once you delete this file, or replace that key.\n",
        signer.get_signing_key()
    );
    write_private_file(data_directory, FILE_NAME, &text)
}

/// Fails if `data_directory` has a marker for its current signing key.
pub fn check_duplicate_marker(data_directory: &Path) -> Result<(), DirectoryError> {
    let path = data_directory.join(FILE_NAME);
    if !path.exists() {
        return Ok(());
    }
    let signing_key = load_identity(data_directory)?.get_signing_key().to_string();
    match read_text_file(&path)?.contains(&signing_key) {
        true => Err(DirectoryError::Duplicate(path)),
        false => Ok(()),
    }
}
