//! Databases whose pages have checksums. SQLite itself detects only damage that breaks the structure of a page.
//!
//! Such a database reserves the last bytes of each page, and is opened through a VFS that fills them on each write of
//! the main file and checks them on each read. SQLite sees zeros there, and so the WAL has zeros too. Any SQLite can read
//! the file, but its writes count as damage.

#![expect(unsafe_code, reason = "SQLite has only a C interface for a VFS")]

use std::ffi::{CStr, OsStr, c_int, c_void};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::{Once, OnceLock};
use std::{ptr, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};

use crate::wal_checksums;

/// SQLite's default page size, which [`open_checked_database`] uses.
const LARGE_PAGE_BYTES: usize = 4096;
/// The page size of [`open_shared_database`].
pub const SMALL_PAGE_BYTES: usize = 1024;
/// The bytes that each page reserves.
pub const CHECKSUM_BYTES: usize = 4;

const LARGE_PAGE_VFS: &CStr = c"sinbrook-checksums";
const WRITER_VFS: &CStr = c"sinbrook-checksums-writer";
const READER_VFS: &CStr = c"sinbrook-checksums-reader";

/// SQLite reads this header before it takes a lock, and then again as a part of the first page.
const HEADER_BYTES: usize = 100;
/// The offset of the header field with the number of reserved bytes in each page.
const RESERVED_SIZE_OFFSET: usize = 20;
/// The offset of the header field that is 2 in WAL mode.
const WRITE_VERSION_OFFSET: usize = 18;

/// The base VFS uses one table of methods for all database files.
static BASE_METHODS: OnceLock<sqlite3_io_methods> = OnceLock::new();
/// The methods for small pages, and those for large ones.
static CHECKED_METHODS: [OnceLock<sqlite3_io_methods>; 2] = [const { OnceLock::new() }; 2];

/// Opens the database at `path`, which must be empty or [have checksums](lacks_checksums). Only one process may use it.
pub fn open_checked_database(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    open_with_vfs(path, flags, LARGE_PAGE_VFS).inspect(request_checksums)
}

/// Opens a database with checksums in pages of [`SMALL_PAGE_BYTES`], which other processes may read. Only the process
/// of its writer checks the pages in the WAL.
///
/// It may be opened to find whether it has checksums. If it has none, it must be neither written nor checkpointed.
pub fn open_shared_database(path: &Path, flags: OpenFlags) -> rusqlite::Result<Connection> {
    open_with_vfs(path, flags, if flags.contains(OpenFlags::SQLITE_OPEN_READ_ONLY) { READER_VFS } else { WRITER_VFS })
}

fn open_with_vfs(path: &Path, flags: OpenFlags, vfs_name: &CStr) -> rusqlite::Result<Connection> {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| {
        register_vfs::<LARGE_PAGE_BYTES, true>(LARGE_PAGE_VFS);
        register_vfs::<SMALL_PAGE_BYTES, true>(WRITER_VFS);
        register_vfs::<SMALL_PAGE_BYTES, false>(READER_VFS);
    });
    Connection::open_with_flags_and_vfs(path, flags, vfs_name)
}

/// Reserves the space for checksums in an empty database, or in the result of the next `VACUUM`.
pub fn request_checksums(connection: &Connection) {
    replace_reserved_bytes(connection, CHECKSUM_BYTES as c_int);
}

/// Returns whether the database that `connection` has last read reserves that space, or it was requested.
pub fn has_reserved_bytes(connection: &Connection) -> bool {
    replace_reserved_bytes(connection, -1) != 0
}

/// Returns the previous number of reserved bytes. A negative `byte_count` keeps it.
fn replace_reserved_bytes(connection: &Connection, mut byte_count: c_int) -> c_int {
    // SAFETY: The connection is open, and this operation takes a pointer to an integer.
    unsafe {
        let (operation, argument) = (ffi::SQLITE_FCNTL_RESERVE_BYTES, (&raw mut byte_count).cast());
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, argument);
    }
    byte_count
}

/// Which pages [`fill_checksums`] accepts as they are.
#[derive(Clone, Copy, PartialEq)]
pub enum TrustedPages {
    /// All, because the caller has verified the file.
    All,
    /// Those that another SQLite has moved from the WAL. They have zeros for a checksum, and are not all zeros.
    Checkpointed,
}

/// Writes the checksums of the `trusted` pages of the shared database at `path`, if it reserves space for them.
///
/// It uses SQLite's descriptor, because closing another one would release the POSIX locks of this process's connections.
pub fn fill_checksums(path: &Path, trusted: TrustedPages) -> rusqlite::Result<()> {
    let connection = Connection::open_with_flags(path, OpenFlags::SQLITE_OPEN_READ_WRITE)?;
    let check_code = |code| match code {
        Some(ffi::SQLITE_OK) => Ok(()),
        code => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code.unwrap_or(ffi::SQLITE_MISUSE)), None)),
    };
    let (mut file, mut byte_count) = (ptr::null_mut::<sqlite3_file>(), 0);
    let (mut page, mut is_changed) = ([0; SMALL_PAGE_BYTES], false);
    // SAFETY: The operation returns the main file, which is open until `connection` is dropped. Each buffer has the given length.
    unsafe {
        let (operation, argument) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        check_code(Some(ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, argument)))?;
        let sqlite3_io_methods { xFileSize, xRead, xWrite, xSync, .. } = *(*file).pMethods;
        check_code(xFileSize.map(|read_size| read_size(file, &raw mut byte_count)))?;
        for offset in (0..byte_count / SMALL_PAGE_BYTES as i64).map(|index| index * SMALL_PAGE_BYTES as i64) {
            check_code(xRead.map(|read| read(file, page.as_mut_ptr().cast(), SMALL_PAGE_BYTES as c_int, offset)))?;
            let has_pages = trusted == TrustedPages::All || page[WRITE_VERSION_OFFSET] == 2;
            if offset == 0 && !(has_pages && page[RESERVED_SIZE_OFFSET] == CHECKSUM_BYTES as u8) {
                break;
            }
            let (content, checksum) = page.split_at(SMALL_PAGE_BYTES - CHECKSUM_BYTES);
            if trusted == TrustedPages::All || (checksum == [0; CHECKSUM_BYTES] && page != [0; SMALL_PAGE_BYTES]) {
                let (checksum, end) = (compute_checksum(offset, content), offset + content.len() as i64);
                check_code(xWrite.map(|write| write(file, checksum.as_ptr().cast(), CHECKSUM_BYTES as c_int, end)))?;
                is_changed = true;
            }
        }
        if is_changed { check_code(xSync.map(|sync| sync(file, ffi::SQLITE_SYNC_FULL))) } else { Ok(()) }
    }
}

/// Returns whether the file at `path` has a header that reserves no space for checksums.
pub fn lacks_checksums(path: &Path) -> io::Result<bool> {
    let mut field = [0];
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(RESERVED_SIZE_OFFSET as u64))?;
    Ok(file.read(&mut field)? > 0 && field != [CHECKSUM_BYTES as u8])
}

/// Returns whether `error` shows that a database file is unreadable, or differs from what was written.
pub fn is_damage(error: &rusqlite::Error) -> bool {
    error.sqlite_error().is_some_and(|error| {
        matches!(error.code, ffi::ErrorCode::DatabaseCorrupt | ffi::ErrorCode::NotADatabase)
            || matches!(error.extended_code.get(), ffi::SQLITE_IOERR_DATA | ffi::SQLITE_IOERR_READ)
    })
}

/// The checksum covers `offset`, so a page at another position fails too.
fn compute_checksum(offset: i64, content: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(content);
    hasher.finalize().to_le_bytes()
}

fn register_vfs<const PAGE_BYTES: usize, const IS_WRITER: bool>(name: &'static CStr) {
    // SAFETY: The default VFS is the base, and is built in. The copy is never freed, and keeps the `pAppData` that the base's methods read.
    unsafe {
        let base = *ffi::sqlite3_vfs_find(ptr::null());
        let vfs = sqlite3_vfs {
            pNext: ptr::null_mut(),
            zName: name.as_ptr(),
            xOpen: Some(open_file::<PAGE_BYTES, IS_WRITER>),
            ..base
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    }
}

unsafe extern "C" fn open_file<const PAGE_BYTES: usize, const IS_WRITER: bool>(
    _: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: SQLite allocates `file` with the base's size. A successful `xOpen` sets `pMethods`, and SQLite
    // closes such a file also after an error. A WAL has a `name`, which is UTF-8 on Windows.
    unsafe {
        let base = ffi::sqlite3_vfs_find(ptr::null());
        let code = (*base).xOpen.map_or(ffi::SQLITE_MISUSE, |open| open(base, name, file, flags, output_flags));
        if code == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            let base_methods = *BASE_METHODS.get_or_init(|| *(*file).pMethods);
            // Version 2 has no memory mapping, which would bypass `xRead`.
            let build_methods = || sqlite3_io_methods {
                iVersion: 2,
                xRead: Some(read_page::<PAGE_BYTES>),
                xWrite: Some(write_page::<PAGE_BYTES>),
                ..base_methods
            };
            (*file).pMethods = CHECKED_METHODS[usize::from(PAGE_BYTES == LARGE_PAGE_BYTES)].get_or_init(build_methods);
        } else if code == ffi::SQLITE_OK && flags & ffi::SQLITE_OPEN_WAL != 0 {
            let path = Path::new(OsStr::from_encoded_bytes_unchecked(CStr::from_ptr(name).to_bytes()));
            return wal_checksums::wrap_file(file, path, PAGE_BYTES, IS_WRITER)
                .map_or(ffi::SQLITE_IOERR_FSTAT, |()| code);
        }
        code
    }
}

/// Reads the header, a page, or a part of an overflow page.
unsafe extern "C" fn read_page<const PAGE_BYTES: usize>(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let Some(read) = BASE_METHODS.get().and_then(|methods| methods.xRead) else { return ffi::SQLITE_MISUSE };
    let (mut page, start) = ([0; PAGE_BYTES], offset as usize % PAGE_BYTES);
    let page_offset = offset - start as i64;
    // SAFETY: `file` is an open file of the base VFS, and `page` has `PAGE_BYTES` bytes.
    let code = unsafe { read(file, page.as_mut_ptr().cast(), PAGE_BYTES as c_int, page_offset) };
    let (content, checksum) = page.split_at_mut(PAGE_BYTES - CHECKSUM_BYTES);
    let is_header = offset as usize + length as usize <= HEADER_BYTES;
    let is_intact = is_header || *checksum == compute_checksum(page_offset, content);
    checksum.fill(0);
    let Some(bytes) = page.get(start..start + length as usize) else { return ffi::SQLITE_IOERR_DATA };
    // SAFETY: SQLite passes a `buffer` of `length` bytes.
    unsafe { buffer.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) };
    if is_intact || !matches!(code, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ) {
        code
    } else {
        ffi::SQLITE_IOERR_DATA
    }
}

unsafe extern "C" fn write_page<const PAGE_BYTES: usize>(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let Some(write) = BASE_METHODS.get().and_then(|methods| methods.xWrite) else { return ffi::SQLITE_MISUSE };
    // SAFETY: SQLite passes a `buffer` of `length` bytes.
    let bytes = unsafe { slice::from_raw_parts(buffer.cast::<u8>(), length as usize) };
    let Ok(mut page) = <[u8; PAGE_BYTES]>::try_from(bytes) else { return ffi::SQLITE_IOERR_DATA };
    let (content, checksum) = page.split_at_mut(PAGE_BYTES - CHECKSUM_BYTES);
    // Opening a database without checksums rolls its first page back, if a crash has interrupted its switch to a WAL.
    if offset > 0 || content[RESERVED_SIZE_OFFSET] != 0 {
        checksum.copy_from_slice(&compute_checksum(offset, content));
    }
    // SAFETY: `file` is an open file of the base VFS, and `page` has `length` bytes.
    unsafe { write(file, page.as_ptr().cast(), length, offset) }
}
