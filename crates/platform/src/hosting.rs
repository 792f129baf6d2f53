//! What a host and the processes of its firms need from the operating system. Hosting runs only on Linux.

use std::fs::{self, File, Permissions};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, nice, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::net::UnixDatagram;

const MAX_MESSAGE_BYTES: usize = 4096;
/// The host then gets nine times the CPU share of a firm's thread, because every firm waits for its handshakes.
const FIRM_NICE_LEVELS: i32 = 10;
/// When memory runs out, the kernel kills the largest firm, and never the host.
const FIRM_OOM_SCORE: &str = "500";

#[cfg(target_os = "linux")]
const FLAGS: (SocketFlags, RecvFlags) = (SocketFlags::CLOEXEC, RecvFlags::CMSG_CLOEXEC);
#[cfg(not(target_os = "linux"))]
const FLAGS: (SocketFlags, RecvFlags) = (SocketFlags::empty(), RecvFlags::empty());

/// One end of a connection between two processes. Each message is a JSON value, and can carry a socket.
pub struct Channel(UnixDatagram);

impl Channel {
    /// Returns one end, and the descriptor of the other.
    pub fn create_pair() -> io::Result<(Self, OwnedFd)> {
        let (own_end, other_end) = socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, FLAGS.0, None)?;
        Ok((Self::new(own_end)?, other_end))
    }

    /// Takes the end `descriptor`. It must be called on a runtime.
    pub fn new(descriptor: OwnedFd) -> io::Result<Self> {
        rustix::io::ioctl_fionbio(&descriptor, true)?;
        UnixDatagram::from_std(descriptor.into()).map(Self)
    }

    /// Returns the end that the parent process has passed as standard input.
    pub fn open_standard_input() -> io::Result<Self> {
        Self::new(io::stdin().as_fd().try_clone_to_owned()?)
    }

    /// Sends `message` with a copy of `socket`. It fails with `WouldBlock` if the other end is far behind.
    pub fn send_message(&self, message: &impl Serialize, socket: Option<BorrowedFd>) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if socket.is_some() {
            control.push(SendAncillaryMessage::ScmRights(socket.as_slice()));
        }
        sendmsg(&self.0, &[IoSlice::new(&serde_json::to_vec(message)?)], &mut control, SendFlags::empty())?;
        Ok(())
    }

    /// Returns the next message, or `None` once the other end has closed. It skips a message of a later release.
    pub async fn receive_message<T: DeserializeOwned>(&self) -> Option<(T, Option<OwnedFd>)> {
        let receive = || {
            let (mut bytes, mut space) =
                ([0; MAX_MESSAGE_BYTES], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
            let mut control = RecvAncillaryBuffer::new(&mut space);
            let length = recvmsg(&self.0, &mut [IoSliceMut::new(&mut bytes)], &mut control, FLAGS.1)?.bytes;
            let socket = control.drain().find_map(|message| match message {
                RecvAncillaryMessage::ScmRights(mut sockets) => sockets.next(),
                _ => None,
            });
            Ok((length > 0).then(|| (serde_json::from_slice(&bytes[..length]), socket)))
        };
        loop {
            if let (Ok(message), socket) = self.0.async_io(Interest::READABLE, receive).await.ok()?? {
                return Some((message, socket));
            }
        }
    }
}

/// Bounds what this process and its later threads can take from the other firms of a host.
pub fn limit_own_process(max_memory_bytes: u64, max_file_bytes: u64) -> io::Result<()> {
    for (resource, limit) in [(Resource::Data, max_memory_bytes), (Resource::Fsize, max_file_bytes)] {
        let limit = Some(limit.min(getrlimit(resource).maximum.unwrap_or(u64::MAX)));
        setrlimit(resource, Rlimit { current: limit, maximum: limit })?;
    }
    fs::write("/proc/self/oom_score_adj", FIRM_OOM_SCORE).ok();
    Ok(nice(FIRM_NICE_LEVELS).map(drop)?)
}

/// Sends SIGTERM to the child process `id`, whose exit must not have been collected yet.
pub fn terminate_process(id: u32) {
    Pid::from_raw(id as i32).map(|id| kill_process(id, Signal::TERM));
}

/// Returns the content of this process's program, even if an upgrade has replaced its file.
pub fn read_own_program() -> io::Result<Vec<u8>> {
    fs::read("/proc/self/exe")
}

/// Returns whether `path` belongs to the user of this process.
pub fn is_own_file(path: &Path) -> io::Result<bool> {
    Ok(path.metadata()?.uid() == rustix::process::geteuid().as_raw())
}

/// Lets only the owner of `path` read, write and execute it.
pub fn restrict_to_owner(path: &Path) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(0o700))
}

/// Returns a path of `file_name` in the open `directory` that fits the 107 bytes of a Unix socket's address.
pub fn format_short_path(directory: &File, file_name: &str) -> PathBuf {
    format!("/proc/self/fd/{}/{file_name}", directory.as_raw_fd()).into()
}
