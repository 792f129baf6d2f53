//! Starts node processes in temporary directories.

use std::fs::{self, File};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use jiff::ToSpan;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use sinbrook_client::api::{Status, Trustline};
use sinbrook_client::{Client, ClientError};
use sinbrook_formats::calendar::{read_wall_clock, to_civil_date};
use sinbrook_protocol::{PublicKey, Signer, TrustlineId};
use sinbrook_reports::entries::LogEntry;
use sinbrook_store::config::{Config, load_identity};
use sinbrook_store::phrase::RecoveryPhrase;
use tempfile::TempDir;

/// Only bounds a failing test.
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

/// Polls `condition` until it holds.
#[track_caller]
pub fn wait_until(description: &str, condition: impl FnMut() -> bool) {
    wait_with_timeout(description, WAIT_TIMEOUT, condition);
}

/// Polls `condition` until it holds, and fails after `timeout`.
#[track_caller]
pub fn wait_with_timeout(description: &str, timeout: Duration, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + timeout;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns a `sinbrook` command with `arguments`.
pub fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sinbrook"));
    command.args(arguments);
    command
}

/// Returns the UTC date that is `day_count` days after today.
pub fn format_day(day_count: i64) -> String {
    (to_civil_date(read_wall_clock().get_date()) + day_count.days()).to_string()
}

/// Returns the HTTP status and the error code of a failed request.
#[track_caller]
pub fn get_error<T: std::fmt::Debug>(result: Result<T, ClientError>) -> (u16, String) {
    match result {
        Err(ClientError::Api { status, code, .. }) => (status, code),
        other => panic!("expected an API error, got {other:?}"),
    }
}

/// Returns an address in 127.1.0.0 to 127.254.255.255 that no earlier call in this process has returned.
/// The process id selects the start of the sequence, which separates concurrent test processes.
pub fn allocate_loopback_address() -> Ipv4Addr {
    const ADDRESS_COUNT: u64 = 254 << 16;
    const PROCESS_STRIDE: u64 = 4099;
    static NEXT_INDEX: AtomicU32 = AtomicU32::new(0);
    let index = u64::from(std::process::id()) * PROCESS_STRIDE + u64::from(NEXT_INDEX.fetch_add(1, Ordering::Relaxed));
    Ipv4Addr::from_bits(Ipv4Addr::new(127, 1, 0, 0).to_bits() + (index % ADDRESS_COUNT) as u32)
}

/// A node with its own loopback address, so that no other test takes its ports while it is stopped.
pub struct TestNode {
    pub data_directory: PathBuf,
    pub config: Config,
    pub public_key: PublicKey,
    pub client: Client,
    /// The recovery phrase that its commands get.
    pub phrase: String,
    /// The `TZ` of the next run.
    pub time_zone: Option<&'static str>,
    /// Further variables of the next runs and commands.
    pub environment: Vec<(&'static str, PathBuf)>,
    process: Option<Child>,
    root: TempDir,
}

impl TestNode {
    /// Runs `sinbrook init`.
    pub fn create(name: &str) -> Self {
        Self::create_with_options(name, &[])
    }

    /// Runs `sinbrook init` with further `options`.
    pub fn create_with_options(name: &str, options: &[&str]) -> Self {
        let address = format!("{}:0", allocate_loopback_address());
        let root = tempfile::tempdir().unwrap();
        let data_directory = root.path().join("node");
        let mut command = build_command(&["init", "--name", name, "--currency", "EUR"]);
        command.args(["--listen-address", &address, "--api-address", &address]).args(options);
        let output = command.arg("--data-directory").arg(&data_directory).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        Self::open(data_directory, root)
    }

    /// Returns the node in `data_directory`, whose log goes to `root`.
    pub fn open(data_directory: PathBuf, root: TempDir) -> Self {
        Self {
            config: Config::load(&data_directory).unwrap(),
            public_key: load_identity(&data_directory).unwrap().get_public_key(),
            client: Client::from_data_directory(&data_directory).unwrap(),
            phrase: RecoveryPhrase::load(&data_directory).unwrap().to_string(),
            data_directory,
            time_zone: None,
            environment: Vec::new(),
            process: None,
            root,
        }
    }

    /// Reads the settings and the key again, after a command has changed them.
    pub fn reload_files(&mut self) {
        self.config = Config::load(&self.data_directory).unwrap();
        self.public_key = load_identity(&self.data_directory).unwrap().get_public_key();
        self.phrase = RecoveryPhrase::load(&self.data_directory).unwrap().to_string();
        self.client = Client::from_data_directory(&self.data_directory).unwrap();
    }

    /// Creates and starts a node.
    pub fn launch(name: &str) -> Self {
        let mut node = Self::create(name);
        node.start();
        node
    }

    /// Returns a command that names this node's data directory.
    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(arguments);
        command.arg("--data-directory").arg(&self.data_directory).envs(self.environment.clone());
        command.env("SINBROOK_RECOVERY_PHRASE", &self.phrase);
        command
    }

    /// Runs a command that must succeed with `--json`, and returns its output.
    #[track_caller]
    pub fn run_json(&self, arguments: &[&str]) -> Value {
        let output = self.build_command(arguments).arg("--json").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    /// Runs a command that must fail, and returns its standard error.
    #[track_caller]
    pub fn run_failing(&self, arguments: &[&str]) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Runs `sinbrook run`.
    pub fn spawn(&mut self) {
        // A restore replaces the tokens.
        self.client = Client::from_data_directory(&self.data_directory).unwrap_or_else(|_| self.client.clone());
        let log = File::create(self.root.path().join("log")).unwrap();
        let mut command = self.build_command(&["run", "--log-level", "debug", "--supervised"]);
        command.envs(self.time_zone.map(|name| ("TZ", name)));
        self.process = Some(command.stderr(log).spawn().unwrap());
    }

    /// Runs `sinbrook run`, and waits for the API.
    pub fn start(&mut self) {
        self.spawn();
        let process = self.process.as_mut().unwrap();
        wait_until("the API answers", || {
            assert_eq!(process.try_wait().unwrap(), None, "the node exited");
            self.client.get::<Value>("/health", &[]).is_ok()
        });
    }

    /// Writes `config` to the data directory, and starts the node.
    pub fn save_config_and_start(&mut self) {
        self.config.save(&self.data_directory).unwrap();
        self.start();
    }

    /// Starts the node with no port for peers.
    pub fn start_without_listener(&mut self) {
        (self.config.listen_address, self.config.advertised_address) = (None, None);
        self.save_config_and_start();
    }

    pub fn get_pid(&self) -> Pid {
        Pid::from_child(self.process.as_ref().unwrap())
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(self.get_pid(), signal).unwrap();
        // The other threads run on until the one that takes the signal is scheduled.
        if signal == Signal::STOP {
            let path = format!("/proc/{}/status", self.get_pid().as_raw_nonzero());
            wait_until("the process has stopped", || std::fs::read_to_string(&path).unwrap().contains("State:\tT"));
        }
    }

    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        self.send_signal(signal);
        self.wait_for_exit()
    }

    pub fn wait_for_exit(&mut self) -> ExitStatus {
        let process = self.process.as_mut().unwrap();
        wait_until("the node exits", || process.try_wait().unwrap().is_some());
        self.process.take().unwrap().wait().unwrap()
    }

    /// Returns the standard error of the latest run.
    pub fn read_log(&self) -> String {
        fs::read_to_string(self.root.path().join("log")).unwrap_or_default()
    }

    /// Opens this node's side with limits of 1,000,000 in both directions.
    pub fn open_side(&self, peer: &TestNode, address: Option<&str>) -> TrustlineId {
        let item = json!({
            "peer_key": peer.public_key, "address": address, "granted_limit": "1000000", "accepted_limit": "1000000"
        });
        let response: Value = self.client.post("/v1/trustlines/batch", &json!({"items": [item]})).unwrap();
        response["items"][0]["trustline_id"].as_str().unwrap_or_else(|| panic!("{response}")).parse().unwrap()
    }

    /// Returns the `state` of the invoice.
    pub fn post_invoice(&self, trustline: TrustlineId, number: &str, amount: &str) -> Result<String, ClientError> {
        let invoice = json!({"trustline_id": trustline, "number": number, "amount": amount});
        Ok(self.client.post::<Value>("/v1/invoices", &invoice)?["state"].as_str().unwrap().into())
    }

    pub fn get_status(&self) -> Status {
        self.client.get("/v1/status", &[]).unwrap()
    }

    pub fn get_trustline(&self, trustline: TrustlineId) -> Result<Trustline, ClientError> {
        self.client.get(&format!("/v1/trustlines/{trustline}"), &[])
    }

    pub fn list_entries(&self, trustline: TrustlineId) -> Result<Vec<LogEntry>, ClientError> {
        self.client.list_all(&format!("/v1/trustlines/{trustline}/entries"), &[])
    }
}

impl Drop for TestNode {
    fn drop(&mut self) {
        if self.process.is_some() {
            self.stop(Signal::KILL);
        }
        if std::thread::panicking() {
            eprintln!("log of {}:\n{}", self.config.name, self.read_log());
        }
    }
}

/// Opens a trustline at both ends, and waits until it accepts invoices.
pub fn open_trustline(first: &TestNode, second: &TestNode) -> TrustlineId {
    first.open_side(second, None);
    let trustline = second.open_side(first, first.config.advertised_address.as_deref());
    wait_for_agreement(first, second, trustline);
    trustline
}

/// Waits until both ends have saved all of their documents, and returns the log, which must be equal at both.
#[track_caller]
pub fn wait_for_agreement(first: &TestNode, second: &TestNode, trustline: TrustlineId) -> Vec<LogEntry> {
    let get_head = |node: &TestNode| {
        let view = node.get_trustline(trustline).ok()?;
        (view.synced && view.open && view.pending_count == 0).then_some((view.entry_count, view.head_hash))
    };
    let mut entries = Vec::new();
    wait_until("both ends agree", || {
        let Some(head) = get_head(first).filter(|head| get_head(second).as_ref() == Some(head)) else { return false };
        entries = first.list_entries(trustline).unwrap();
        let peer_entries = second.list_entries(trustline).unwrap();
        // A node can append an entry of its own between the two requests.
        let common_count = entries.len().min(peer_entries.len());
        assert!(common_count as u64 >= head.0, "a list has {common_count} entries, and the agreed head has {}", head.0);
        assert_eq!(entries[..common_count], peer_entries[..common_count]);
        entries.len() == peer_entries.len()
    });
    entries
}

/// Returns two stopped nodes: the sequencer of their trustline, and its follower.
pub fn create_pair() -> [TestNode; 2] {
    let mut nodes = ["Bakery", "Mill"].map(TestNode::create);
    nodes.sort_by_key(|node| node.public_key);
    nodes
}

/// Returns a running sequencer and follower with their open trustline.
pub fn launch_pair() -> ([TestNode; 2], TrustlineId) {
    let mut nodes = create_pair();
    nodes.iter_mut().for_each(TestNode::start);
    let trustline = open_trustline(&nodes[0], &nodes[1]);
    (nodes, trustline)
}
