//! Where SQLite writes large sorts, temporary tables and statement journals.

#![expect(unsafe_code, reason = "the pragma for this variable takes only UTF-8 paths")]

use std::ffi::CString;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rusqlite::ffi;

/// Makes all connections of this process create their temporary files in `directory`. SQLite unlinks each at once.
pub fn set_temporary_directory(directory: &Path) -> io::Result<()> {
    let path = CString::new(directory.as_os_str().as_bytes())?;
    // SAFETY: SQLite reads the variable under this mutex. The string is never freed.
    unsafe {
        let mutex = ffi::sqlite3_mutex_alloc(ffi::SQLITE_MUTEX_STATIC_VFS1);
        ffi::sqlite3_mutex_enter(mutex);
        ffi::sqlite3_temp_directory = path.into_raw();
        ffi::sqlite3_mutex_leave(mutex);
    }
    Ok(())
}
