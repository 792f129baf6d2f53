//! Finds and stops the nodes of a network directory, whoever started them.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use sinbrook_store::database::LEDGER_FILE_NAME;

use super::NODES_DIRECTORY_NAME;

const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// A node opens its ledger before any connection, so that file has a low descriptor.
const SEARCHED_DESCRIPTOR_COUNT: usize = 32;

/// Stops the nodes of the network in `directory`, and returns their number.
pub fn stop_network(directory: &Path) -> anyhow::Result<usize> {
    ensure!(directory.join(NODES_DIRECTORY_NAME).is_dir(), "{} holds no test network", directory.display());
    let mut processes = find_node_processes(directory)?;
    let process_count = processes.len();
    // A paused node handles SIGTERM only after SIGCONT.
    for signals in [[Signal::TERM, Signal::CONT].as_slice(), &[Signal::KILL]] {
        for &process in &processes {
            signals.iter().for_each(|&signal| _ = kill_process(process, signal));
        }
        let start = Instant::now();
        while start.elapsed() < EXIT_TIMEOUT {
            processes.retain(|&process| is_running(process));
            if processes.is_empty() {
                return Ok(process_count);
            }
            std::thread::sleep(Duration::from_millis(20));
        }
    }
    bail!("{} nodes did not exit, such as process {}", processes.len(), processes[0])
}

/// Returns the `run` processes that use a data directory of the network in `directory`.
///
/// The process ids in `nodes.csv` do not serve: a node may have been restarted, and its id reused.
pub(super) fn find_node_processes(directory: &Path) -> anyhow::Result<Vec<Pid>> {
    let entries = fs::read_dir(directory.join(NODES_DIRECTORY_NAME)).into_iter().flatten().flatten();
    let data_directories: HashSet<_> = entries.filter_map(|entry| entry.path().canonicalize().ok()).collect();
    if data_directories.is_empty() {
        return Ok(Vec::new());
    }
    let entries = fs::read_dir("/proc").context("cannot list the processes in /proc")?.flatten();
    let processes = entries.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?));
    Ok(processes.filter(|&process| is_node_process(process, &data_directories)).collect())
}

fn is_node_process(process: Pid, data_directories: &HashSet<PathBuf>) -> bool {
    let root = PathBuf::from(format!("/proc/{process}"));
    let command_line = fs::read(root.join("cmdline")).unwrap_or_default();
    let arguments: Vec<_> = command_line.split(|&byte| byte == 0).map(OsStr::from_bytes).collect();
    if arguments.get(1).is_none_or(|command| *command != "run") {
        return false;
    }
    let named_directory = arguments.windows(2).find(|pair| pair[0] == "--data-directory").map(|pair| pair[1]);
    match named_directory.and_then(|path| root.join("cwd").join(path).canonicalize().ok()) {
        Some(path) => data_directories.contains(&path),
        None => (0..SEARCHED_DESCRIPTOR_COUNT)
            .filter_map(|descriptor| fs::read_link(root.join(format!("fd/{descriptor}"))).ok())
            .any(|file| {
                file.ends_with(LEDGER_FILE_NAME) && file.parent().is_some_and(|path| data_directories.contains(path))
            }),
    }
}

/// Returns whether `process` still holds its files. An exited one is a zombie with one thread until it is collected.
fn is_running(process: Pid) -> bool {
    let status = fs::read_to_string(format!("/proc/{process}/status"));
    status.is_ok_and(|status| !(status.contains("State:\tZ") && status.contains("Threads:\t1\n")))
}
