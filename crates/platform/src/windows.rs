//! Safe wrappers of the Windows API.

#![expect(unsafe_code, reason = "Windows has only a C interface")]

use std::ffi::OsStr;
use std::fs::File;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::fs::OpenOptionsExt;
use std::os::windows::io::AsRawHandle;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{io, ptr, thread};

use windows_sys::Win32::Foundation::{
    ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED, ERROR_SHARING_VIOLATION, LocalFree,
};
use windows_sys::Win32::Security::Authorization::{
    ConvertStringSecurityDescriptorToSecurityDescriptorW, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{DACL_SECURITY_INFORMATION, PROTECTED_DACL_SECURITY_INFORMATION, SetFileSecurityW};
use windows_sys::Win32::Storage::FileSystem::{
    BY_HANDLE_FILE_INFORMATION, FILE_FLAG_BACKUP_SEMANTICS, GetDiskFreeSpaceExW, GetFileInformationByHandle,
};
use windows_sys::Win32::System::Performance::{QueryPerformanceCounter, QueryPerformanceFrequency};

/// Inherits nothing, and gives full access, also to new files, to the system, the administrators, the owner (S-1-3-4) and
/// the account `NT SERVICE\Sinbrook`. The id of that account is a hash of the service's name.
const PRIVATE_ACCESS_LIST: &str = "D:P(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)(A;OICI;FA;;;S-1-3-4)\
    (A;OICI;FA;;;S-1-5-80-3945084886-496460470-907707700-2875610853-3379803621)";
const IN_USE_TIMEOUT: Duration = Duration::from_secs(2);
const IN_USE_POLL_INTERVAL: Duration = Duration::from_millis(20);

fn encode_text(text: impl AsRef<OsStr>) -> Vec<u16> {
    text.as_ref().encode_wide().chain([0]).collect()
}

fn check_result(result: i32) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn has_code(error: &io::Error, codes: [u32; 2]) -> bool {
    error.raw_os_error().is_some_and(|code| codes.contains(&(code as u32)))
}

/// FAT has no access control lists, and a network share may not sync directories.
fn ignore_unsupported(error: io::Error) -> io::Result<()> {
    if has_code(&error, [ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED]) { Ok(()) } else { Err(error) }
}

/// Microsoft documents that this counter includes standby and hibernation.
pub fn read_performance_counter() -> Duration {
    let (mut tick_count, mut frequency) = (0, 1);
    // SAFETY: Each function writes one integer. Neither fails since Windows XP.
    unsafe { (QueryPerformanceCounter(&mut tick_count), QueryPerformanceFrequency(&mut frequency)) };
    Duration::from_nanos((tick_count as u128 * 1_000_000_000 / frequency as u128) as u64)
}

/// Gives the directory at `path` the [`PRIVATE_ACCESS_LIST`]. Files that exist in it keep theirs.
pub fn restrict_access(path: &Path) -> io::Result<()> {
    let (text, path, mut descriptor) = (encode_text(PRIVATE_ACCESS_LIST), encode_text(path), ptr::null_mut());
    let parts = DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION;
    // SAFETY: Both strings end with a zero. A successful conversion allocates `descriptor`, which is freed once.
    unsafe {
        let convert_text = ConvertStringSecurityDescriptorToSecurityDescriptorW;
        check_result(convert_text(text.as_ptr(), SDDL_REVISION_1, &mut descriptor, ptr::null_mut()))?;
        let result = check_result(SetFileSecurityW(path.as_ptr(), parts, descriptor));
        LocalFree(descriptor);
        result.or_else(ignore_unsupported)
    }
}

pub fn sync_directory(path: &Path) -> io::Result<()> {
    let directory = File::options().write(true).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?;
    directory.sync_all().or_else(ignore_unsupported)
}

/// Repeats `operation` while another process, such as a virus scanner, has its file open.
pub fn retry_while_in_use(operation: impl Fn() -> io::Result<()>) -> io::Result<()> {
    let deadline = Instant::now() + IN_USE_TIMEOUT;
    loop {
        match operation() {
            Err(error)
                if has_code(&error, [ERROR_ACCESS_DENIED, ERROR_SHARING_VIOLATION]) && Instant::now() < deadline =>
            {
                thread::sleep(IN_USE_POLL_INTERVAL)
            }
            result => return result,
        }
    }
}

/// Returns the serial number of the volume, and the index of the file in it.
pub fn read_file_id(path: &Path) -> io::Result<[u64; 2]> {
    let file = File::options().access_mode(0).custom_flags(FILE_FLAG_BACKUP_SEMANTICS).open(path)?;
    let mut status = BY_HANDLE_FILE_INFORMATION::default();
    // SAFETY: `file` is open, and the function writes one such structure.
    check_result(unsafe { GetFileInformationByHandle(file.as_raw_handle(), &mut status) })?;
    let inode = u64::from(status.nFileIndexHigh) << 32 | u64::from(status.nFileIndexLow);
    Ok([status.dwVolumeSerialNumber.into(), inode])
}

pub fn read_free_bytes(directory: &Path) -> io::Result<u64> {
    // The name of a network share needs the final separator that the empty component adds.
    let (path, mut byte_count) = (encode_text(directory.join("")), 0);
    // SAFETY: `path` ends with a zero, the function writes one integer, and the other outputs are optional.
    check_result(unsafe { GetDiskFreeSpaceExW(path.as_ptr(), &mut byte_count, ptr::null_mut(), ptr::null_mut()) })?;
    Ok(byte_count)
}

#[cfg(test)]
mod tests {
    use windows_sys::Win32::Security::Authorization::ConvertSecurityDescriptorToStringSecurityDescriptorW;
    use windows_sys::Win32::Security::GetFileSecurityW;

    use super::*;

    fn read_access_list(path: &Path) -> String {
        let (path, part) = (encode_text(path), DACL_SECURITY_INFORMATION);
        let (mut buffer, mut text, mut length) = ([0_u64; 128], ptr::null_mut(), 0);
        // SAFETY: `buffer` has the given size, and the conversion allocates `length` characters.
        unsafe {
            let descriptor = buffer.as_mut_ptr().cast();
            check_result(GetFileSecurityW(path.as_ptr(), part, descriptor, 1024, &mut length)).unwrap();
            let convert_descriptor = ConvertSecurityDescriptorToStringSecurityDescriptorW;
            check_result(convert_descriptor(descriptor, SDDL_REVISION_1, part, &mut text, &mut length)).unwrap();
            String::from_utf16_lossy(std::slice::from_raw_parts(text, length as usize))
        }
    }

    #[test]
    fn private_directory_gives_other_users_no_access() {
        let directory = tempfile::tempdir().unwrap();
        restrict_access(directory.path()).unwrap();
        let list = read_access_list(directory.path());
        // Everyone, the users, and the authenticated users.
        assert!(list.contains(";SY)") && ![";WD)", ";BU)", ";AU)"].iter().any(|group| list.contains(group)), "{list}");
    }
}
