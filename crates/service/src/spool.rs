//! The unnamed file in the data directory that holds a download until its client has read it.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use sinbrook_platform::disk::read_free_bytes;
use tokio::sync::oneshot;

/// The size in which a download is written and sent.
pub const CHUNK_BYTES: usize = 256 << 10;

/// A download of more than one chunk leaves this much of the disk to the ledger, whose failed write stops the node.
const MIN_FREE_BYTES: u64 = 64 << 20;

/// Writes such a file, until the request is dropped or the disk is nearly full.
pub(super) struct SpoolWriter<'a, T> {
    pub file: File,
    directory: PathBuf,
    byte_count: usize,
    result_sender: &'a oneshot::Sender<T>,
}

impl<'a, T> SpoolWriter<'a, T> {
    /// The request holds the receiver of `result_sender`.
    pub fn create(data_directory: &Path, result_sender: &'a oneshot::Sender<T>) -> io::Result<Self> {
        Ok(Self {
            file: tempfile::tempfile_in(data_directory)?,
            directory: data_directory.into(),
            byte_count: 0,
            result_sender,
        })
    }
}

impl<T> Write for SpoolWriter<'_, T> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.result_sender.is_closed() {
            return Err(io::ErrorKind::BrokenPipe.into());
        }
        if self.byte_count >= CHUNK_BYTES && read_free_bytes(&self.directory)?.is_some_and(|free| free < MIN_FREE_BYTES)
        {
            let message = format!("the data directory has under {MIN_FREE_BYTES} free bytes; choose a shorter period");
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        self.file.write(bytes).inspect(|byte_count| self.byte_count += byte_count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
