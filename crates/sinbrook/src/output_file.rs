//! The file of `--output`, which appears only once it is complete.

use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tempfile::NamedTempFile;

/// A temporary file that will be renamed to `path`.
pub struct OutputFile {
    path: PathBuf,
    partial_file: NamedTempFile,
}

fn describe_failure(output: &Path) -> String {
    format!("cannot export to {}", output.display())
}

impl OutputFile {
    /// Fails unless `output` can be written.
    pub fn create(output: &Path) -> anyhow::Result<Self> {
        let create_file = || {
            // The rename would replace a device or a symbolic link.
            let is_replaceable = match output.symlink_metadata() {
                Err(error) if error.kind() == io::ErrorKind::NotFound => !output.to_string_lossy().ends_with('/'),
                metadata => metadata?.is_file(),
            };
            ensure!(is_replaceable, "--output {} is not a regular file", output.display());
            let path = std::path::absolute(output)?;
            let prefix = sinbrook_platform::files::PARTIAL_PREFIX;
            Ok(Self { partial_file: NamedTempFile::with_prefix_in(prefix, path.parent().unwrap_or(&path))?, path })
        };
        create_file().with_context(|| describe_failure(output))
    }

    /// Writes all of `content` durably.
    pub fn write_content(self, mut content: impl Read) -> anyhow::Result<()> {
        let Self { path, mut partial_file } = self;
        let write_file = || -> io::Result<()> {
            io::copy(&mut content, &mut partial_file)?;
            partial_file.as_file().sync_all()?;
            partial_file.persist(&path)?;
            sinbrook_platform::disk::sync_directory(path.parent().unwrap_or(&path))
        };
        write_file().with_context(|| describe_failure(&path))
    }
}
