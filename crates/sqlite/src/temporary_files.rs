//! Where SQLite writes large sorts, temporary tables and statement journals.

#![expect(unsafe_code, reason = "the pragma for this variable takes only UTF-8 paths")]

use std::ffi::CString;
use std::io;
use std::path::Path;

use rusqlite::ffi;

/// Makes all connections of this process create their temporary files in `directory`. SQLite unlinks each at once.
pub fn set_temporary_directory(directory: &Path) -> io::Result<()> {
    let path = CString::new(directory.as_os_str().as_encoded_bytes())?;
    // SAFETY: The format takes one C string. `PRAGMA temp_store_directory` frees the variable with `sqlite3_free`, so it
    // must be SQLite's memory. SQLite accesses it under this mutex, which its source also calls `STATIC_TEMPDIR`.
    // The previous value is not freed.
    unsafe {
        let copy = ffi::sqlite3_mprintf(c"%s".as_ptr(), path.as_ptr());
        if copy.is_null() {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        let mutex = ffi::sqlite3_mutex_alloc(ffi::SQLITE_MUTEX_STATIC_VFS1);
        ffi::sqlite3_mutex_enter(mutex);
        ffi::sqlite3_temp_directory = copy;
        ffi::sqlite3_mutex_leave(mutex);
    }
    Ok(())
}
