//! The parent, the children, the standard error and the host of this process.

use std::io;
use std::path::Path;
use std::process::Child;
use std::time::Duration;

/// Makes the kernel kill this process when the thread that started it ends. Only Linux can.
pub fn bind_to_parent() -> io::Result<()> {
    cfg_select! {
        target_os = "linux" => {
            Ok(rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?)
        }
        _ => { Err(io::Error::new(io::ErrorKind::Unsupported, "only Linux can run a supervised node")) }
    }
}

/// Returns the name of this computer.
pub fn get_host_name() -> String {
    cfg_select! {
        unix => { rustix::system::uname().nodename().to_string_lossy().into() }
        windows => { std::env::var("COMPUTERNAME").unwrap_or_default() }
    }
}

/// Returns whether standard error takes a write without blocking within `timeout`. On Windows it is always true.
#[cfg_attr(windows, expect(unused_variables))]
pub fn wait_for_writable_stderr(timeout: Duration) -> bool {
    cfg_select! {
        unix => {
            use rustix::event::{PollFd, PollFlags, poll};
            let (stderr, timeout) = (io::stderr(), timeout.try_into().unwrap_or_default());
            poll(&mut [PollFd::new(&stderr, PollFlags::OUT)], Some(&timeout)).is_ok_and(|ready_count| ready_count > 0)
        }
        windows => { true }
    }
}

/// Starts a process that deletes `directory` once its standard input ends, as it does at any exit of this process.
/// It needs a Unix shell.
#[cfg_attr(windows, expect(unused_variables))]
pub fn spawn_cleanup_process(directory: &Path) -> io::Result<Child> {
    cfg_select! {
        unix => {
            use std::os::unix::process::CommandExt;
            use std::process::{Command, Stdio};
            let mut command = Command::new("/bin/sh");
            command.args(["-c", r#"trap '' HUP INT TERM; read -r line; command -p rm -rf -- "$0""#]).arg(directory);
            // In its own group, it outlives a signal to that of this process.
            command.env_clear().process_group(0).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()
        }
        windows => { Err(io::ErrorKind::Unsupported.into()) }
    }
}
