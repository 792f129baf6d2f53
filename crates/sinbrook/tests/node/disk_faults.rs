//! Kills a node's process, or fails its disk, at a chosen write.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use crate::support::TestNode;

/// The actions of `disk_faults.c`.
pub const FAULT_ACTIONS: [&str; 3] = ["kill", "fail", "full"];

/// Compiles the C file `name` of this directory for `node`, and returns the path of the shared library.
pub fn compile_library(node: &TestNode, name: &str) -> PathBuf {
    let library_path = node.data_directory.with_file_name(name).with_extension("so");
    let source_path = format!("{}/tests/node/{name}", env!("CARGO_MANIFEST_DIR"));
    let output = Command::new("cc").args(["-shared", "-fPIC", &source_path, "-o"]).arg(&library_path).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
    library_path
}

/// The control file of one node's faults.
pub struct DiskFaults {
    control_path: PathBuf,
}

impl DiskFaults {
    /// Loads `disk_faults.c` into the later processes of `node`.
    pub fn install(node: &mut TestNode) -> Self {
        let (library_path, control_path) =
            (compile_library(node, "disk_faults.c"), node.data_directory.with_file_name("faults"));
        node.environment = vec![("LD_PRELOAD", library_path), ("DISK_FAULT_PATH", control_path.clone())];
        Self { control_path }
    }

    /// Runs `operation` with `action` at call number `index` of a process on the paths that contain `pattern`. Returns
    /// its result, and whether the process has made that many calls.
    pub fn inject_fault<T>(
        &self,
        action: &str,
        index: usize,
        pattern: &str,
        operation: impl FnOnce() -> T,
    ) -> (T, bool) {
        fs::write(&self.control_path, format!("{action} {index} {pattern}")).unwrap();
        let result = operation();
        fs::remove_file(&self.control_path).unwrap();
        (result, fs::remove_file(self.control_path.with_extension("hit")).is_ok())
    }

    /// Calls `test` with each action and each index, until it returns false because the fault was not reached.
    pub fn test_each_fault(mut test: impl FnMut(&str, usize) -> bool) {
        for action in FAULT_ACTIONS {
            let fault_count = (0..).take_while(|&index| test(action, index)).count();
            assert!(fault_count >= 3, "{action} was injected only {fault_count} times");
        }
    }
}
