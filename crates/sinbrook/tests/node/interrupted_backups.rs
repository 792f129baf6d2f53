//! `sinbrook backup` under signals, and while its node restarts.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use crate::data_directory::{is_successful, reset_directory};
use crate::disk_faults::DiskFaults;
use crate::support::{TestNode, wait_until};

/// Returns a running node, its faults, and the path of a backup in an empty directory.
fn launch_with_output_path() -> (TestNode, DiskFaults, PathBuf) {
    let mut node = TestNode::launch("Mill");
    let (faults, path) = (DiskFaults::install(&mut node), node.data_directory.with_file_name("output").join("backup"));
    fs::create_dir(path.parent().unwrap()).unwrap();
    (node, faults, path)
}

/// Returns the command that writes a backup of `node` to `path` through the program and arguments of `launcher`.
fn build_backup_command(node: &TestNode, launcher: &[&str], path: &Path) -> Command {
    let (backup, mut command) = (node.build_command(&["backup"]), Command::new(launcher[0]));
    command.args(&launcher[1..]).arg(backup.get_program()).args(backup.get_args()).arg(path);
    command.envs(node.environment.clone()).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    command
}

/// Runs `command`, and calls `interrupt` while it is stopped at its first disk call on `pattern`. Returns its success.
fn run_interrupted(faults: &DiskFaults, mut command: Command, pattern: &str, interrupt: impl FnOnce(Pid)) -> bool {
    let (mut child, is_hit) = faults.inject_fault("stop", 0, pattern, || {
        let child = command.spawn().unwrap();
        assert!(waitpid(Some(Pid::from_child(&child)), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
        child
    });
    assert!(is_hit);
    interrupt(Pid::from_child(&child));
    kill_process(Pid::from_child(&child), Signal::CONT).unwrap();
    child.wait().unwrap().success()
}

fn list_siblings(path: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(path.parent().unwrap()).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|other| other != path).collect()
}

#[test]
fn backup_into_the_data_directory_survives_a_restart() {
    let (mut node, faults, moved_path) = launch_with_output_path();
    let path = node.data_directory.join("backup");
    let restart = |node: &mut TestNode| {
        node.stop(Signal::TERM);
        node.start();
    };
    let command = build_backup_command(&node, &["env"], &path);
    assert!(run_interrupted(&faults, command, "ledger.sqlite-wal", |_| restart(&mut node)));
    node.stop(Signal::TERM);
    fs::rename(&path, &moved_path).unwrap();
    reset_directory(&node, &[]);
    assert!(is_successful(&node, &["restore", moved_path.to_str().unwrap()]));
}

#[test]
fn backup_fails_if_its_temporary_file_is_deleted() {
    let (node, faults, path) = launch_with_output_path();
    let delete_files = |_| {
        let entries = list_siblings(&path).into_iter().flat_map(|directory| fs::read_dir(directory).unwrap());
        entries.for_each(|entry| fs::remove_file(entry.unwrap().path()).unwrap());
    };
    assert!(!run_interrupted(&faults, build_backup_command(&node, &["env"], &path), "ledger.sqlite-wal", delete_files));
    assert!(!path.exists() && list_siblings(&path).is_empty());
}

#[test]
fn backup_ignores_a_hangup_under_nohup() {
    let (node, faults, path) = launch_with_output_path();
    let send_hangup = |pid| kill_process(pid, Signal::HUP).unwrap();
    assert!(run_interrupted(&faults, build_backup_command(&node, &["nohup"], &path), "/output/", send_hangup));
    assert!(path.exists());
}

#[test]
fn stop_signal_leaves_no_temporary_file() {
    let (node, faults, path) = launch_with_output_path();
    for signal in [Signal::TERM, Signal::INT, Signal::HUP] {
        let command = build_backup_command(&node, &["env"], &path);
        // The backup may finish before it handles the signal.
        let is_written = run_interrupted(&faults, command, "/output/", |pid| kill_process(pid, signal).unwrap());
        assert!(fs::remove_file(&path).is_ok() || !is_written, "{signal:?}");
        assert_eq!(list_siblings(&path), [] as [PathBuf; 0], "{signal:?}");
    }
}

#[test]
fn killed_backup_leaves_no_temporary_file() {
    let (node, faults, path) = launch_with_output_path();
    let backup = || is_successful(&node, &["backup", path.to_str().unwrap()]);
    assert_eq!(faults.inject_fault("kill", 3, "/output/", backup), (false, true));
    wait_until("the temporary directory is deleted", || list_siblings(&path).is_empty());
}

#[test]
fn backup_deletes_the_copy_that_a_power_loss_has_left_but_not_that_of_a_running_one() {
    let (node, faults, path) = launch_with_output_path();
    let (abandoned_directory, other_path) = (path.with_file_name(".partial-AbC123"), path.with_file_name("other"));
    fs::create_dir(&abandoned_directory).unwrap();
    fs::write(abandoned_directory.join(".tmpDeF456"), "the key").unwrap();
    let write_other_backup = |_| {
        let mut command = node.build_command(&["backup", other_path.to_str().unwrap()]);
        assert!(command.env_remove("LD_PRELOAD").output().unwrap().status.success());
    };
    assert!(run_interrupted(&faults, build_backup_command(&node, &["env"], &path), "/output/", write_other_backup));
    assert_eq!(list_siblings(&path), [other_path]);
}
