//! One node's operating system process.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use nix::sys::personality::{self, Persona};
use nix::sys::resource::{UsageWho, getrusage};
use rustix::process::{Pid, Signal, getpriority_process, kill_process, setpriority_process};

/// The nice value of a thread that measures. See [`raise_priority`].
const MEASURING_PRIORITY: i32 = -15;
/// The number of trustlines up to which a node runs at the harness's own priority.
const ORDINARY_TRUSTLINE_COUNT: f64 = 15.0;
/// The factor by which one nice level changes a thread's share of the CPU.
const SHARE_PER_PRIORITY_LEVEL: f64 = 1.25;

/// A node process that can be killed and started again. Dropping it kills the process unless it is detached.
pub struct NodeProcess {
    command: Command,
    log_path: PathBuf,
    priority: i32,
    child: Option<Child>,
    is_isolated: bool,
    /// The number of times that the process was started.
    pub start_count: u32,
    /// The CPU time of the earlier runs.
    earlier_cpu_time: Duration,
}

impl NodeProcess {
    /// Prepares to run `program` on `data_directory`. A supervised node dies with this thread, and can be isolated.
    pub fn new(program: &Path, data_directory: &Path, log_path: PathBuf, is_supervised: bool) -> Self {
        let mut command = Command::new(program);
        command.arg("run").arg("--data-directory").arg(data_directory).args(is_supervised.then_some("--supervised"));
        // In its own process group, a node does not get the terminal's Ctrl-C.
        command.process_group(0).stdin(Stdio::null());
        let priority = getpriority_process(None).unwrap_or(0);
        Self {
            command,
            log_path,
            priority,
            child: None,
            is_isolated: false,
            start_count: 0,
            earlier_cpu_time: Duration::ZERO,
        }
    }

    /// Gives the node a share of the CPU in proportion to `trustline_count`, if the user may raise priorities.
    ///
    /// In a real network a hub has its own machine. With equal shares, it would get no more CPU than a small firm.
    pub fn scale_priority(&mut self, trustline_count: usize) {
        let levels = (trustline_count as f64 / ORDINARY_TRUSTLINE_COUNT).max(1.0).log(SHARE_PER_PRIORITY_LEVEL);
        self.priority = (self.priority - levels.round() as i32).max(self.priority.min(MEASURING_PRIORITY + 1));
    }

    /// Starts the process unless it is running.
    pub fn start(&mut self) -> anyhow::Result<()> {
        if self.child.is_some() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(&self.log_path);
        let log = log.with_context(|| format!("cannot open {}", self.log_path.display()))?;
        self.command.stdout(log.try_clone()?).stderr(log);
        // The child inherits the priority of this thread.
        let thread_priority = getpriority_process(None)?;
        _ = setpriority_process(None, self.priority);
        let child = self.command.spawn();
        _ = setpriority_process(None, thread_priority);
        self.command.stdout(Stdio::null()).stderr(Stdio::null());
        self.child = Some(child.with_context(|| format!("cannot start {}", self.command.get_program().display()))?);
        self.start_count += 1;
        self.is_isolated = false;
        Ok(())
    }

    /// Kills the process if it is running, and waits for its exit.
    pub fn kill(&mut self) {
        self.earlier_cpu_time = self.read_cpu_time();
        if let Some(mut child) = self.child.take() {
            _ = child.kill();
            _ = child.wait();
        }
    }

    /// Lets the process outlive this value.
    pub fn detach(&mut self) {
        self.child = None;
    }

    /// Sends `signal` if the process is running.
    pub fn send_signal(&mut self, signal: Signal) {
        // Once an exit was collected, the process id may belong to another process.
        if let Some(child) = &mut self.child
            && matches!(child.try_wait(), Ok(None))
        {
            _ = kill_process(Pid::from_child(child), signal);
        }
    }

    /// Blocks or restores the peer traffic of a supervised node.
    pub fn set_isolated(&mut self, is_isolated: bool) {
        if std::mem::replace(&mut self.is_isolated, is_isolated) != is_isolated {
            self.send_signal(if is_isolated { Signal::USR1 } else { Signal::USR2 });
        }
    }

    /// Returns the process id if the process is running.
    pub fn get_id(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Returns an error with the end of the log if the process exited by itself.
    pub fn check_running(&mut self) -> anyhow::Result<()> {
        let Some(status) = self.child.as_mut().map(Child::try_wait).transpose()?.flatten() else {
            return Ok(());
        };
        let log = fs::read_to_string(&self.log_path).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(5)..].join("\n");
        bail!("a node ended with {status}; {} ends with:\n{last_lines}", self.log_path.display())
    }

    /// Returns the CPU time of all runs.
    pub fn read_cpu_time(&self) -> Duration {
        let clock =
            self.get_id().and_then(|id| nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(id as i32)).ok());
        self.earlier_cpu_time + clock.and_then(|clock| clock.now().ok()).map_or(Duration::ZERO, Duration::from)
    }

    /// Returns the resident bytes that the process shares with no other.
    pub fn read_private_bytes(&self) -> Option<u64> {
        let text = fs::read_to_string(format!("/proc/{}/smaps_rollup", self.get_id()?)).ok()?;
        let lines = text.lines().filter(|line| line.starts_with("Private_"));
        lines.map(|line| Some(1024 * line.split_whitespace().nth(1)?.parse::<u64>().ok()?)).sum()
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Raises this thread's priority if the user may do that.
///
/// Among thousands of busy nodes the driver otherwise gets one node's share of the CPU, and its own delay counts as
/// invoice latency.
pub fn raise_priority() {
    _ = setpriority_process(None, MEASURING_PRIORITY);
}

/// Makes the processes that this thread starts load their code at equal addresses.
///
/// They then share the branch predictor, which saves about a fifth of their CPU time on a crowded host
/// (journal/runtime.md).
pub fn disable_address_randomization() {
    _ = personality::set(Persona::ADDR_NO_RANDOMIZE);
}

/// Returns the peak resident memory of this process in bytes.
pub fn read_peak_memory() -> u64 {
    getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| 1024 * usage.max_rss() as u64)
}
