//! Divides the limit of open files, so that sockets cannot take the descriptors that the ledger and the API need.
//!
//! The kernel assigns the lowest free number. So a range at the top stays free for files if each socket that gets such
//! a number is closed at once, and nothing has to be counted.

use std::io;
#[cfg(unix)]
pub use std::os::fd::AsRawFd as RawSocket;
#[cfg(windows)]
pub use std::os::windows::io::AsRawSocket as RawSocket;
use std::sync::Mutex;
use std::time::{Duration, Instant};

#[cfg(unix)]
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The lowest limit with which a node starts. It leaves about 40 descriptors for peers.
pub const MIN_FILE_LIMIT: u64 = 128;
/// The most files that a query or a backup has open. As many stay free for the node's own writes.
const FILES_PER_TASK: u64 = 8;
/// The log reports the limit at most this often, and the limit counts as reached for as long after a refusal.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// The code of the error that the process has no free descriptor.
const PROCESS_LIMIT_CODE: i32 =
    cfg_select! { unix => libc::EMFILE, windows => windows_sys::Win32::Networking::WinSock::WSAEMFILE, };
/// The same for the whole system.
const SYSTEM_LIMIT_CODE: i32 = cfg_select! { unix => libc::ENFILE, windows => PROCESS_LIMIT_CODE, };

/// When the log last reported the limit, and when a socket was last refused. The limit belongs to the process.
static LAST_REFUSAL: Mutex<Option<(Instant, Instant)>> = Mutex::new(None);

/// What a socket is for. Each kind leaves descriptors for those after it.
#[derive(Clone, Copy)]
pub enum SocketKind {
    /// A connection between two other firms.
    Relayed,
    /// A connection with another node.
    Peer,
    /// An API connection that is served.
    Api,
    /// An API connection that only gets an error.
    RefusedApi,
}

/// Returns the soft limit of open files.
pub fn get_file_limit() -> u64 {
    cfg_select! {
        unix => { getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) }
        // The fixed maximum of handles in a process.
        windows => { 1 << 24 }
    }
}

/// Raises the limit of open files to the highest value that needs no privilege. Each connection takes one.
pub fn raise_open_file_limit() -> io::Result<()> {
    #[cfg(unix)]
    {
        // macOS reports no hard limit, but refuses a soft one above `OPEN_MAX`.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum.or(Some(10_240)), maximum })?;
    }
    Ok(())
}

/// Returns the number of descriptors that no connection with a peer takes.
fn get_reserve() -> u64 {
    (get_file_limit() / 8).clamp(64, 512)
}

/// Returns how many queries and downloads can have their files open at once, which is at least 2.
pub fn get_file_task_count() -> usize {
    (get_reserve() * 3 / 8 / FILES_PER_TASK - 1) as usize
}

/// Fails with `EMFILE` if the number of `socket` is too high for its `kind`. The caller must then close it.
pub fn check_descriptor(socket: &(impl RawSocket + ?Sized), kind: SocketKind) -> io::Result<()> {
    let (limit, reserve) = (get_file_limit(), get_reserve());
    let reserved_count = match kind {
        SocketKind::Relayed => reserve + limit / 8,
        SocketKind::Peer => reserve,
        SocketKind::Api => reserve / 2,
        SocketKind::RefusedApi => reserve * 3 / 8,
    };
    // The handles of Windows are multiples of 4.
    let number = cfg_select! { unix => socket.as_raw_fd() as u64, windows => socket.as_raw_socket() / 4, };
    if number < limit.saturating_sub(reserved_count) {
        return Ok(());
    }
    report_limit();
    Err(io::Error::from_raw_os_error(PROCESS_LIMIT_CODE))
}

/// Returns whether `error` says that the process or the system has no free descriptor.
pub fn is_limit_error(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| [PROCESS_LIMIT_CODE, SYSTEM_LIMIT_CODE].contains(&code))
}

/// Records that a connection was refused for lack of descriptors.
pub fn report_limit() {
    let mut last_refusal = LAST_REFUSAL.lock().expect("no holder of the lock panics");
    let reported_at = last_refusal.map(|(time, _)| time).filter(|time| time.elapsed() < REPORT_INTERVAL);
    if reported_at.is_none() {
        let limit = get_file_limit();
        tracing::warn!("refusing connections: the limit of {limit} open files is too low; raise the hard limit");
    }
    *last_refusal = Some((reported_at.unwrap_or_else(Instant::now), Instant::now()));
}

/// Returns whether a connection was refused for lack of descriptors within [`REPORT_INTERVAL`].
pub fn is_limit_reached() -> bool {
    let last_refusal = LAST_REFUSAL.lock().expect("no holder of the lock panics");
    last_refusal.is_some_and(|(_, refused_at)| refused_at.elapsed() < REPORT_INTERVAL)
}
