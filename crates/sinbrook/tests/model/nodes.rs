//! The node processes of one history, their date and their faults.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use serde_json::{Value, json};
use sinbrook_node::client::{Client, ClientError};
use sinbrook_node::config::{Config, load_identity};
use sinbrook_protocol::Signer;
use tempfile::TempDir;

use crate::files::{CREDITOR, DEBTOR, FIRST_DATE};
use crate::history::{Day, Fault};
use crate::support::allocate_loopback_address;
use crate::view::parse_units;

/// Only bounds a failing history.
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// The offsets of the fields in the control file of `preload.c`.
const DAY_OFFSET: u64 = 0;
const WRITE_COUNT_OFFSET: u64 = 8;
const FIRST_TIME_OFFSET: u64 = 16;

/// A response, or the code and the message of an error.
pub type Response = Result<Value, (String, String)>;

/// Returns the first result of `poll`, or `None` after `timeout`.
pub fn poll_with_timeout<T>(timeout: Duration, mut poll: impl FnMut() -> Option<T>) -> Option<T> {
    let start = Instant::now();
    loop {
        let (elapsed, result) = (start.elapsed(), poll());
        if result.is_some() || elapsed > timeout {
            return result;
        }
        std::thread::sleep((elapsed / 2).clamp(Duration::from_millis(5), Duration::from_millis(100)));
    }
}

#[track_caller]
fn wait_for<T>(description: &str, poll: impl FnMut() -> Option<T>) -> T {
    poll_with_timeout(WAIT_TIMEOUT, poll).unwrap_or_else(|| panic!("timeout while waiting until {description}"))
}

/// Compiles `preload.c`, and returns the directory that has it as `preload.so`.
pub fn compile_preload() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/model/preload.c");
    let mut command = Command::new("cc");
    let status =
        command.args(["-shared", "-fPIC", "-O1", source_path, "-o", "preload.so"]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    directory
}

pub struct Node {
    data_directory: PathBuf,
    library_path: PathBuf,
    pub client: Client,
    process: Option<Child>,
}

impl Node {
    fn create(data_directory: PathBuf, library_path: PathBuf, name: &str) -> Self {
        let mut node = Self { data_directory, library_path, client: Client::new("", ""), process: None };
        let host = allocate_loopback_address();
        let addresses = [format!("--listen-address={host}:23000"), format!("--api-address={host}:23001")];
        node.run_command(&["init", "--name", name, "--currency", "EUR", &addresses[0], &addresses[1]]);
        node.client = Client::from_data_directory(&node.data_directory).unwrap();
        node
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let program = std::env::var_os("SINBROOK_MODEL_PROGRAM").unwrap_or(env!("CARGO_BIN_EXE_sinbrook").into());
        let mut command = Command::new(program);
        command.args(arguments).arg("--data-directory").arg(&self.data_directory).env("TZ", "UTC");
        command
            .env("LD_PRELOAD", &self.library_path)
            .env("MODEL_CONTROL_PATH", self.data_directory.with_file_name("control"));
        command
    }

    fn run_command(&self, arguments: &[&str]) {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments:?}: {output:?}");
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn start(&mut self) {
        if !self.is_running() {
            let log = File::create(self.get_log_path()).unwrap();
            self.process = Some(self.build_command(&["run"]).stdout(Stdio::null()).stderr(log).spawn().unwrap());
            wait_for("the API answers", || {
                self.assert_no_exit();
                self.client.get::<Value>("/health", &[]).ok()
            });
        }
    }

    fn get_log_path(&self) -> PathBuf {
        self.data_directory.with_extension("log")
    }

    /// Panics with the exit status and the log if the process has ended by itself.
    fn assert_no_exit(&mut self) {
        if let Some(status) = self.process.as_mut().and_then(|process| process.try_wait().unwrap()) {
            self.process = None;
            panic!("the node has exited with {status}: {}", fs::read_to_string(self.get_log_path()).unwrap());
        }
    }

    pub fn kill(&mut self) {
        if !std::thread::panicking() {
            self.assert_no_exit();
        }
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    pub fn post(&self, path: &str, body: &str) -> Response {
        match self.client.post_bytes(path, &[], body.as_bytes()) {
            Err(ClientError::Api { code, message, .. }) => Err((code, message)),
            result => Ok(result.unwrap()),
        }
    }

    pub fn list_items(&self, path: &str) -> Vec<Value> {
        self.client.list_all(path, &[]).unwrap_or_else(|error| panic!("{path}: {error}"))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

pub struct Nodes {
    pub creditor: Node,
    pub debtor: Node,
    pub trustline: String,
    control: File,
    day: Option<Day>,
    root: TempDir,
}

impl Nodes {
    /// Starts both nodes at 08:00 on day 0, and opens their trustline.
    pub fn launch(preload_directory: &Path, is_debtor_sequencer: bool) -> Self {
        let root = tempfile::tempdir().unwrap();
        let control = File::create_new(root.path().join("control")).unwrap();
        let first_time: jiff::Timestamp = format!("{FIRST_DATE}T08:00:00Z").parse().unwrap();
        let first_offset_seconds = first_time.as_second() - jiff::Timestamp::now().as_second();
        control.write_all_at(&first_offset_seconds.to_ne_bytes(), FIRST_TIME_OFFSET).unwrap();
        let create_node = |role, name| Node::create(root.path().join(role), preload_directory.join("preload.so"), name);
        let (creditor, debtor) = (create_node("creditor", CREDITOR), create_node("debtor", DEBTOR));
        let read_key = |node: &Node| load_identity(&node.data_directory).unwrap().get_public_key();
        // The lower key is the sequencer's.
        if (read_key(&debtor) < read_key(&creditor)) != is_debtor_sequencer {
            let paths = [&creditor, &debtor].map(|node| node.data_directory.join("identity.key"));
            let keys = paths.clone().map(|path| fs::read(path).unwrap());
            paths.iter().zip(keys.iter().rev()).for_each(|(path, key)| fs::write(path, key).unwrap());
        }
        let mut nodes = Self { creditor, debtor, trustline: String::new(), control, day: None, root };
        nodes.set_day(0);
        nodes.creditor.start();
        nodes.debtor.start();
        let creditor_address = Config::load(&nodes.creditor.data_directory).unwrap().advertised_address;
        for (node, peer, address) in
            [(&nodes.creditor, &nodes.debtor, None), (&nodes.debtor, &nodes.creditor, creditor_address)]
        {
            let item = json!({"peer_key": read_key(peer), "address": address, "granted_limit": "1000000", "accepted_limit": "1000000"});
            let response = node.post("/v1/trustlines/batch", &json!({"items": [item]}).to_string()).unwrap();
            nodes.trustline = response["items"][0]["trustline_id"].as_str().unwrap().into();
        }
        nodes.wait_for_agreement();
        nodes
    }

    fn write_control(&self, offset: u64, value: i64) {
        self.control.write_all_at(&value.to_ne_bytes(), offset).unwrap();
    }

    /// The nodes reconnect after a step of the clock, which they notice in the turn that a request causes.
    pub fn set_day(&mut self, day: Day) {
        if self.day.replace(day) != Some(day) {
            self.write_control(DAY_OFFSET, day * 86_400);
            for node in [&self.creditor, &self.debtor].into_iter().filter(|node| node.is_running()) {
                node.client.get::<Value>("/health", &[]).unwrap();
            }
            if self.debtor.is_running() {
                self.wait_for_agreement();
            }
        }
    }

    fn get_trustline(&self, node: &Node) -> Option<Value> {
        node.client.get(&format!("/v1/trustlines/{}", self.trustline), &[]).ok()
    }

    /// Waits until both nodes have saved all of their documents and set-offs, and returns the creditor's view of the trustline.
    pub fn wait_for_agreement(&self) -> Value {
        let get_view = |node| {
            self.get_trustline(node)
                .filter(|view| view["synced"] == true && view["open"] == true && view["pending_count"] == 0)
        };
        let sum_invoices = |direction: &str| {
            let invoices = self.creditor.list_items(&format!("/v1/invoices?direction={direction}"));
            ["remainder", "held_amount"]
                .map(|field| invoices.iter().map(|invoice| parse_units(&invoice[field])).sum::<i64>())
        };
        // A set-off or an unapplied credit may wait for a review of the holds. It must not count for the next step.
        let has_deferred_set_off = |view: &Value| {
            let [[receivable, held_receivable], [payable, held_payable]] = ["receivable", "payable"].map(sum_invoices);
            receivable > held_receivable
                && (payable > held_payable || receivable - payable > parse_units(&view["balance"]))
        };
        wait_for("both nodes agree", || {
            get_view(&self.debtor)
                .filter(|_| get_view(&self.creditor).is_some_and(|view| !has_deferred_set_off(&view)))
                .and_then(|other| get_view(&self.creditor).filter(|view| view["head_hash"] == other["head_hash"]))
        })
    }

    pub fn stop_debtor(&mut self) {
        self.debtor.kill();
        wait_for("the debtor is absent", || {
            self.get_trustline(&self.creditor).filter(|view| view["connected"] == false)
        });
    }

    /// Sends a request to the creditor, and reads no response. `fault` follows the request if that writes too little.
    pub fn interrupt_request(&mut self, path: &str, body: &str, fault: Fault) {
        let config = Config::load(&self.creditor.data_directory).unwrap();
        let (Fault::Disconnect(write_count) | Fault::Kill(write_count)) = fault;
        self.write_control(WRITE_COUNT_OFFSET, write_count);
        let mut stream = TcpStream::connect(config.api_address).unwrap();
        let headers =
            format!("Host: node\r\nAuthorization: Bearer {}\r\nContent-Length: {}", config.api_token, body.len());
        stream.write_all(format!("POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
        stream.set_nonblocking(true).unwrap();
        let pid = Pid::from_child(self.creditor.process.as_ref().unwrap());
        wait_for("the node stops or answers", || {
            self.creditor.assert_no_exit();
            let status = waitid(WaitId::Pid(pid), WaitIdOptions::STOPPED | WaitIdOptions::NOHANG);
            (matches!(status, Ok(Some(_))) || stream.read(&mut [0]).is_ok()).then_some(())
        });
        self.write_control(WRITE_COUNT_OFFSET, 0);
        drop(stream);
        if let Fault::Kill(_) = fault {
            self.creditor.kill();
            return self.creditor.start();
        }
        // A write in the background may stop the process just after the answer. It holds the lock until it continues.
        wait_for("the node continues", || {
            kill_process(pid, Signal::CONT).unwrap();
            self.control.try_lock().ok()
        });
        self.control.unlock().unwrap();
    }

    fn get_backup_path(&self) -> String {
        self.root.path().join("backup").to_str().unwrap().into()
    }

    pub fn write_backup(&self) {
        fs::remove_file(self.get_backup_path()).ok();
        self.creditor.run_command(&["backup", &self.get_backup_path()]);
    }

    /// Replaces the creditor's directory by its backup, and confirms that.
    pub fn restore_backup(&mut self) {
        self.creditor.kill();
        fs::remove_dir_all(&self.creditor.data_directory).unwrap();
        self.creditor.run_command(&["restore", &self.get_backup_path()]);
        self.creditor.start();
        self.creditor.client.put::<Value>("/v1/clearing", &json!({"enabled": true})).unwrap();
    }
}
