//! Checksums of the pages in the WAL of a [checked database](crate::checksums).
//!
//! SQLite checks its own checksums only when it recovers a WAL, and they cover the reserved bytes of each page. So these
//! are kept in memory: those of the pages that this process has written, and of the frames that were valid when it opened
//! the WAL. It verifies those itself, because SQLite skips the recovery while another process has the database open.
//! A process without a writer checks no frame, because another one may be writing them.

#![expect(unsafe_code, reason = "SQLite has only a C interface for a VFS")]

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::io::Read;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use std::{fs, io, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods};
use sinbrook_platform::disk::{FileId, read_file_id};

const WAL_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;

/// The base VFS uses one table of methods for all WAL files.
static BASE_METHODS: OnceLock<sqlite3_io_methods> = OnceLock::new();
static CHECKED_METHODS: OnceLock<sqlite3_io_methods> = OnceLock::new();

/// The WAL of each open `sqlite3_file`, and whether that is a writer's, by its address.
static OPEN_FILES: Mutex<BTreeMap<usize, (Arc<Wal>, bool)>> = Mutex::new(BTreeMap::new());

/// What all connections to one WAL share.
struct Wal {
    /// A WAL that was deleted may still be open beside its successor.
    file_id: FileId,
    page_bytes: usize,
    state: Mutex<WalState>,
}

#[derive(Default)]
struct WalState {
    writer_count: usize,
    /// The checksum of each frame's page, by the frame's index. It is `None` once damage was found, so that every later
    /// access fails: SQLite ignores the errors of an automatic checkpoint.
    checksums: Option<Vec<Option<u32>>>,
}

impl Wal {
    /// Compares the page in `bytes`, at `offset`, with its recorded checksum, or records it if `is_write`.
    fn check_access(&self, bytes: &[u8], offset: i64, is_write: bool) -> c_int {
        let mut state = lock_mutex(&self.state);
        if state.writer_count == 0 {
            return ffi::SQLITE_OK;
        }
        let Some(checksums) = state.checksums.as_mut() else { return ffi::SQLITE_IOERR_DATA };
        let Some(page_start) = bytes.len().checked_sub(self.page_bytes) else { return ffi::SQLITE_OK };
        // A frame is a header and a page. The header of the WAL is shorter than a frame.
        let frame_bytes = FRAME_HEADER_BYTES + self.page_bytes;
        let (index, checksum) = (offset as usize / frame_bytes, Some(crc32fast::hash(&bytes[page_start..])));
        checksums.resize(checksums.len().max(index + 1), None);
        // Only a recovery reads a whole frame that is not valid, and it ignores that frame.
        if is_write || checksums[index].is_none() && bytes.len() == frame_bytes {
            checksums[index] = checksum;
        } else if checksums[index] != checksum {
            state.checksums = None;
            return ffi::SQLITE_IOERR_DATA;
        }
        ffi::SQLITE_OK
    }
}

/// Returns the checksum of the page of each frame of `wal`, up to the first that fails SQLite's cumulative checksum.
fn read_valid_frames(wal: fs::File, page_bytes: usize) -> io::Result<Vec<Option<u32>>> {
    let (length, mut wal) = (wal.metadata()?.len() as usize, io::BufReader::new(wal));
    let Some(frame_bytes) = length.checked_sub(WAL_HEADER_BYTES) else { return Ok(Vec::new()) };
    let (mut header, mut frame, mut checksums) =
        ([0; WAL_HEADER_BYTES], vec![0; FRAME_HEADER_BYTES + page_bytes], Vec::new());
    wal.read_exact(&mut header)?;
    // The last bit of the magic number is the byte order of the words that are summed.
    let decode_word = if header[3] & 1 == 1 { u32::from_be_bytes } else { u32::from_le_bytes };
    let add_bytes = |sums, bytes: &[u8]| {
        bytes.as_chunks::<4>().0.as_chunks().0.iter().fold(sums, |[first, second]: [u32; 2], &[even, odd]| {
            let first = first.wrapping_add(decode_word(even)).wrapping_add(second);
            [first, second.wrapping_add(decode_word(odd)).wrapping_add(first)]
        })
    };
    let mut sums = add_bytes([0; 2], &header[..24]);
    for _ in 0..frame_bytes / frame.len() {
        wal.read_exact(&mut frame)?;
        let (frame_header, page) = frame.split_at(FRAME_HEADER_BYTES);
        sums = add_bytes(add_bytes(sums, &frame_header[..8]), page);
        if *sums.map(u32::to_be_bytes).as_flattened() != frame_header[16..] {
            break;
        }
        checksums.push(Some(crc32fast::hash(page)));
    }
    Ok(checksums)
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Makes `file` check its pages.
///
/// # Safety
///
/// `file` must be the WAL at `path`, which the base VFS has just opened.
pub(crate) unsafe fn wrap_file(
    file: *mut sqlite3_file,
    path: &Path,
    page_bytes: usize,
    is_writer: bool,
) -> io::Result<()> {
    let file_id = read_file_id(path)?;
    let mut open_files = lock_mutex(&OPEN_FILES);
    let wal = match open_files.values().find(|(wal, _)| wal.file_id == file_id) {
        Some((wal, _)) => wal.clone(),
        None => Arc::new(Wal { file_id, page_bytes, state: Mutex::default() }),
    };
    if is_writer {
        let mut state = lock_mutex(&wal.state);
        if state.writer_count == 0 {
            state.checksums = Some(read_valid_frames(fs::File::open(path)?, page_bytes)?);
        }
        state.writer_count += 1;
    }
    open_files.insert(file.addr(), (wal, is_writer));
    // SAFETY: A successful `xOpen` has set `pMethods`.
    unsafe {
        let base_methods = *BASE_METHODS.get_or_init(|| *(*file).pMethods);
        (*file).pMethods = CHECKED_METHODS.get_or_init(|| sqlite3_io_methods {
            xClose: Some(close_file),
            xRead: Some(read_bytes),
            xWrite: Some(write_bytes),
            ..base_methods
        });
    }
    Ok(())
}

fn check_file_access(file: *mut sqlite3_file, bytes: &[u8], offset: i64, is_write: bool) -> c_int {
    let wal = lock_mutex(&OPEN_FILES).get(&file.addr()).cloned();
    wal.map_or(ffi::SQLITE_MISUSE, |(wal, _)| wal.check_access(bytes, offset, is_write))
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    let Some(close) = BASE_METHODS.get().and_then(|methods| methods.xClose) else { return ffi::SQLITE_MISUSE };
    if let Some((wal, true)) = lock_mutex(&OPEN_FILES).remove(&file.addr()) {
        lock_mutex(&wal.state).writer_count -= 1;
    }
    // SAFETY: `file` is an open file of the base VFS.
    unsafe { close(file) }
}

unsafe extern "C" fn read_bytes(file: *mut sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    let Some(read) = BASE_METHODS.get().and_then(|methods| methods.xRead) else { return ffi::SQLITE_MISUSE };
    // SAFETY: `file` is an open file of the base VFS, and SQLite passes a `buffer` of `length` bytes. A short read
    // fills its rest with zeros.
    unsafe {
        let code = read(file, buffer, length, offset);
        if !matches!(code, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ) {
            return code;
        }
        match check_file_access(file, slice::from_raw_parts(buffer.cast(), length as usize), offset, false) {
            ffi::SQLITE_OK => code,
            damage_code => damage_code,
        }
    }
}

unsafe extern "C" fn write_bytes(file: *mut sqlite3_file, buffer: *const c_void, length: c_int, offset: i64) -> c_int {
    let Some(write) = BASE_METHODS.get().and_then(|methods| methods.xWrite) else { return ffi::SQLITE_MISUSE };
    // SAFETY: `file` is an open file of the base VFS, and SQLite passes a `buffer` of `length` bytes.
    unsafe {
        match check_file_access(file, slice::from_raw_parts(buffer.cast(), length as usize), offset, true) {
            ffi::SQLITE_OK => write(file, buffer, length, offset),
            damage_code => damage_code,
        }
    }
}

#[cfg(test)]
mod tests {
    use rusqlite::{Connection, OpenFlags};

    use super::*;
    use crate::checksums::{is_damage, open_checked_database};

    /// Returns a database whose transactions exceed its cache, so that they overwrite and read their own frames.
    fn open_database(directory: &Path) -> Connection {
        let connection = open_checked_database(&directory.join("test"), OpenFlags::default()).unwrap();
        let sql = "PRAGMA journal_mode = WAL; PRAGMA cache_size = 5; PRAGMA wal_autocheckpoint = 0;
                   CREATE TABLE IF NOT EXISTS rows AS WITH RECURSIVE numbers (number) AS
                       (SELECT 1 UNION ALL SELECT number + 1 FROM numbers LIMIT 100)
                   SELECT 0 AS value, zeroblob(6000) AS padding FROM numbers";
        connection.execute_batch(sql).unwrap();
        connection
    }

    #[test]
    fn spilled_and_reused_frames_are_not_damage() {
        let directory = tempfile::tempdir().unwrap();
        let [writer, reader] = [(); 2].map(|()| open_database(directory.path()));
        let updates = "UPDATE rows SET value = value + 2;".repeat(3);
        for (end, expected) in
            [("COMMIT", 600), ("ROLLBACK", 600), ("COMMIT; PRAGMA wal_checkpoint", 1200), ("COMMIT", 1800)]
        {
            writer.execute_batch(&format!("BEGIN; {updates} {end}")).unwrap();
            assert_eq!(reader.query_row("SELECT sum(value) FROM rows", [], |row| row.get(0)), Ok(expected));
        }
    }

    #[test]
    fn damage_that_a_checkpoint_finds_fails_the_next_write() {
        let directory = tempfile::tempdir().unwrap();
        let connection = open_database(directory.path());
        let file = fs::File::options().write(true).open(directory.path().join("test-wal")).unwrap();
        sinbrook_platform::disk::write_all_at(&file, b"X", file.metadata().unwrap().len() - 100).unwrap();
        for sql in ["PRAGMA wal_checkpoint", "PRAGMA user_version = 1"] {
            assert!(is_damage(&connection.execute_batch(sql).unwrap_err()), "{sql}");
        }
    }
}
