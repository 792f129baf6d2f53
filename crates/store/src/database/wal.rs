//! Direct access to SQLite's write-ahead log, to make a commit's sync cheap.
//!
//! The bundled SQLite calls `fsync`, which also commits the file's modification time to the filesystem's journal.
//! `fdatasync` on blocks that are already written needs no such commit. SQLite takes no POSIX lock on the WAL, so
//! closing a second descriptor of it releases none. That does not hold for the database and its `-shm` file.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, Write};
use std::path::Path;

use sinbrook_platform::disk::{open_for_sync, sync_data, write_all_at};
use sinbrook_platform::files::build_private_options;

use super::paths::get_wal_path;

const PREALLOCATED_BYTES: u64 = 1 << 20;

/// The page cache sizes its units by the write that creates them, and small units are cheaper to write back.
const ZEROS: [u8; 16_384] = [0; 16_384];

/// A descriptor of the WAL beside SQLite's own.
pub(super) struct Wal(File);

impl Wal {
    /// Opens the WAL of the ledger in `data_directory`.
    pub(super) fn open(data_directory: &Path) -> io::Result<Option<Self>> {
        Ok(ignore_missing(open_for_sync(&get_wal_path(data_directory)))?.map(Self))
    }

    /// Opens the WAL and extends it to its usual size. Only the writer may call it, between transactions.
    ///
    /// Recovery stops at the first invalid frame, so it ignores the zeros.
    pub(super) fn open_preallocated(data_directory: &Path) -> io::Result<Self> {
        preallocate_file(&get_wal_path(data_directory), PREALLOCATED_BYTES).map(Self)
    }

    /// Writes the current frames of a previous run's WAL again, and syncs it. It must precede the first transaction.
    ///
    /// After a failed sync, Linux keeps the unwritten pages in its cache as if they were written. Recovery would stop at
    /// them after a power loss, and so lose every later commit.
    pub(super) fn rewrite(data_directory: &Path) -> io::Result<()> {
        let Some(mut source) = ignore_missing(File::open(get_wal_path(data_directory)))? else { return Ok(()) };
        let target = File::options().write(true).open(get_wal_path(data_directory))?;
        let (mut buffer, mut offset, length) = (ZEROS, 0, measure_current_frames(&source)?);
        source.rewind()?;
        let mut source = source.take(length);
        while let byte_count @ 1.. = source.read(&mut buffer)? {
            write_all_at(&target, &buffer[..byte_count], offset)?;
            offset += byte_count as u64;
        }
        target.sync_data()
    }

    /// Makes every finished commit durable.
    pub(super) fn sync(&self) -> io::Result<()> {
        sync_data(&self.0)
    }
}

/// Returns the bytes up to the first frame of `wal` that lacks the salt of its header, and so precedes the last checkpoint.
fn measure_current_frames(wal: &File) -> io::Result<u64> {
    let (mut input, mut header, mut frame_header) = (BufReader::with_capacity(ZEROS.len(), wal), [0; 32], [0; 24]);
    let read_header = |input: &mut BufReader<_>, bytes: &mut [u8]| match input.read_exact(bytes) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(false),
        result => result.map(|()| true),
    };
    read_header(&mut input, &mut header)?;
    let (page_bytes, mut length) =
        (u32::from_be_bytes(std::array::from_fn(|index| header[8 + index])), header.len() as u64);
    while read_header(&mut input, &mut frame_header)? && frame_header[8..16] == header[16..24] {
        input.seek_relative(page_bytes.into())?;
        length += frame_header.len() as u64 + u64::from(page_bytes);
    }
    Ok(length)
}

/// Takes the `result` of opening an auxiliary file of the ledger. A restored ledger has none until its node starts.
pub(super) fn ignore_missing(result: io::Result<File>) -> io::Result<Option<File>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Appends zeros up to `byte_count`. `fallocate` would not do: the first write to each of its blocks changes metadata.
pub(super) fn preallocate_file(path: &Path, byte_count: u64) -> io::Result<File> {
    let mut file = build_private_options().append(true).open(path)?;
    for _ in (file.metadata()?.len()..byte_count).step_by(ZEROS.len()) {
        file.write_all(&ZEROS)?;
    }
    Ok(file)
}
