//! `sinbrook host` on real processes.

#[cfg(feature = "pebble-tests")]
mod acme;

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use serde_json::{Value, json};
use sinbrook_protocol::TrustlineId;
use sinbrook_store::local_settings::LocalSettings;
use tempfile::TempDir;

use crate::notifications::start_server;
use crate::support::{TestNode, allocate_loopback_address, build_command, wait_for_agreement, wait_until};

const DOMAIN: &str = "host.test";
const HTTPS_PORT: u16 = 21443;

/// A process that is killed when it is dropped.
struct OwnedProcess(Child);

impl Drop for OwnedProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// A host with its own loopback address.
struct TestHost {
    process: Option<OwnedProcess>,
    ip_address: Ipv4Addr,
    directory: PathBuf,
    /// The PEM file whose last certificate its clients trust.
    trusted_path: PathBuf,
    phrase: String,
    root: TempDir,
}

impl TestHost {
    fn create(options: &[&str]) -> Self {
        let (ip_address, root) = (allocate_loopback_address(), tempfile::tempdir().unwrap());
        // The path of the control socket exceeds the size of a socket address.
        let directory = root.path().join("host".repeat(30));
        let trusted_path = directory.join("self-signed.pem");
        let mut host = Self { process: None, ip_address, directory, trusted_path, phrase: String::new(), root };
        let [https_address, api_address] = [HTTPS_PORT, 21500].map(|port| format!("{ip_address}:{port}"));
        let arguments =
            ["init", "--domain", DOMAIN, "--https-address", &https_address, "--first-api-address", &api_address];
        host.phrase = host.run_json(&[&arguments, options].concat())["recovery_phrase"].as_str().unwrap().into();
        host
    }

    fn launch() -> Self {
        let mut host = Self::create(&[]);
        host.start();
        host
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(&[&["host"], arguments].concat());
        command.arg("--host-directory").arg(&self.directory).current_dir(self.root.path());
        command.env("SINBROOK_RECOVERY_PHRASE", &self.phrase).env("SSL_CERT_FILE", &self.trusted_path);
        command
    }

    #[track_caller]
    fn run_json(&self, arguments: &[&str]) -> Value {
        let output = self.build_command(arguments).arg("--json").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        serde_json::from_slice(&output.stdout).unwrap()
    }

    #[track_caller]
    fn run_failing(&self, arguments: &[&str]) -> String {
        let Output { status, stderr, .. } = self.build_command(arguments).output().unwrap();
        assert_eq!(status.code(), Some(1));
        String::from_utf8(stderr).unwrap()
    }

    fn start(&mut self) {
        let log_path = self.root.path().join("log");
        self.process = None;
        self.process =
            Some(OwnedProcess(self.build_command(&["run"]).stderr(File::create(&log_path).unwrap()).spawn().unwrap()));
        wait_until("the host runs", || fs::read_to_string(&log_path).unwrap().contains("the host is running"));
    }

    fn add_firm(&self, name: &str) -> TestNode {
        self.open_firm(self.run_json(&["add", name, "--currency", "EUR"])["id"].as_str().unwrap())
    }

    fn open_firm(&self, id: &str) -> TestNode {
        TestNode::open(self.directory.join("firms").join(id), tempfile::tempdir().unwrap())
    }

    fn get_firm(&self, id: &str) -> Value {
        self.run_json(&["list"])["items"].as_array().unwrap().iter().find(|item| item["id"] == id).unwrap().clone()
    }

    fn get_pid(&self, id: &str) -> Pid {
        Pid::from_raw(self.get_firm(id)["pid"].as_i64().unwrap() as i32).unwrap()
    }

    /// Replaces the first line of `file_name` that starts with `key`, or adds one at the top.
    fn edit_setting(&self, file_name: &str, key: &str, value: Value) {
        let path = self.directory.join(file_name);
        let text = fs::read_to_string(&path).unwrap();
        let lines = text.split_inclusive('\n').filter(|line| !line.starts_with(key));
        fs::write(path, format!("{key} = {value}\n{}", String::from_iter(lines))).unwrap();
    }

    fn connect_https(&self, server_name: &str) -> StreamOwned<ClientConnection, TcpStream> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_file_iter(&self.trusted_path).unwrap().flatten().last());
        #[expect(deprecated, reason = "ring is the only provider")]
        let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        let mut connection = ClientConnection::new(config.into(), server_name.to_owned().try_into().unwrap()).unwrap();
        let mut socket = TcpStream::connect((self.ip_address, HTTPS_PORT)).unwrap();
        connection.complete_io(&mut socket).unwrap();
        StreamOwned::new(connection, socket)
    }

    /// Sends a request whose `Host` header always names the mill, and returns the status and the body.
    fn send_request(&self, prefix: &str, method_and_path: &str, token: &str, body: &str) -> (u16, String) {
        let (mut stream, mut response) = (self.connect_https(&format!("{prefix}{DOMAIN}")), String::new());
        let headers = format!("Host: mill.{DOMAIN}\r\nAuthorization: Bearer {token}\r\nContent-Length: {}", body.len());
        write!(stream, "{method_and_path} HTTP/1.0\r\n{headers}\r\n\r\n{body}").unwrap();
        stream.read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
    }
}

impl Drop for TestHost {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("log of the host:\n{}", fs::read_to_string(self.root.path().join("log")).unwrap_or_default());
        }
    }
}

fn connect_firms(inviter: &TestNode, invitee: &TestNode) -> TrustlineId {
    let invitation = inviter.run_json(&["invite", "--granted-limit", "1000000", "--accepted-limit", "1000000"]);
    let result = invitee.run_json(&["accept", invitation["invitation"].as_str().unwrap(), "--yes"]);
    let trustline = result["trustline_id"].as_str().unwrap().parse().unwrap();
    wait_for_agreement(inviter, invitee, trustline);
    trustline
}

fn is_alive(pid: Pid) -> bool {
    fs::read_to_string(format!("/proc/{}/status", pid.as_raw_pid())).is_ok_and(|text| !text.contains("State:\tZ"))
}

#[test]
fn firms_clear_a_loop_with_an_outside_node_across_kills() {
    let mut host = TestHost::launch();
    let (mill, bakery, mut farm) = (host.add_firm("Mill"), host.add_firm("Bakery"), TestNode::create("Farm"));
    farm.start_without_listener();
    let edges = [(&mill, &bakery, "1000"), (&bakery, &farm, "600"), (&farm, &mill, "800")];
    let trustlines = [connect_firms(&mill, &bakery), connect_firms(&bakery, &farm), connect_firms(&mill, &farm)];
    assert_eq!(farm.run_json(&["attention"])["items"], json!([]), "the host is no single relay");

    assert_eq!(mill.post_invoice(trustlines[0], "1", edges[0].2).unwrap(), "saved");
    kill_process(host.get_pid("mill"), Signal::KILL).unwrap();
    wait_until("the mill restarts", || {
        host.get_firm("mill")["failure_count"] == 1 && host.get_firm("mill")["state"] == "running"
    });
    assert_eq!(bakery.post_invoice(trustlines[1], "2", edges[1].2).unwrap(), "saved");
    farm.post_invoice(trustlines[2], "3", edges[2].2).unwrap();
    assert!(host.run_failing(&["run"]).contains("another host runs"));

    let pids = ["mill", "bakery"].map(|id| host.get_pid(id));
    kill_process(pids[0], Signal::STOP).unwrap();
    host.start();
    assert!(!pids.into_iter().any(is_alive), "a firm has outlived its host");
    for ((creditor, debtor, _), (trustline, expected)) in
        edges.into_iter().zip(trustlines.into_iter().zip(["400.00", "0.00", "200.00"]))
    {
        wait_until("the loop is cleared", || {
            creditor.get_trustline(trustline).is_ok_and(|view| view.balance.to_string() == expected)
        });
        wait_for_agreement(creditor, debtor, trustline);
    }

    // The host is not on the path of a trustline.
    let host_pid = Pid::from_child(&host.process.as_ref().unwrap().0);
    kill_process(host_pid, Signal::STOP).unwrap();
    assert_eq!(farm.post_invoice(trustlines[2], "4", "1").unwrap(), "saved");
    kill_process(host_pid, Signal::CONT).and_then(|()| kill_process(host_pid, Signal::TERM)).unwrap();
    assert!(host.process.as_mut().unwrap().0.wait().unwrap().success());
    assert_eq!(fs::read_to_string(host.root.path().join("log")).unwrap().matches("the node has stopped").count(), 2);
}

#[test]
fn firm_cannot_aim_notifications_at_its_host() {
    let host = TestHost::launch();
    let (firm, (address, connections)) = (host.add_firm("Bakery"), start_server(|_| Some(String::new())));
    let (url, server) = (format!("https://{address}/"), format!("smtps://{address}"));
    let email = ["email", "a@example.com", "--from", "a@example.com", "--username", "a", "--server", &server];
    for arguments in [&["webhook", &url][..], &email] {
        assert!(firm.run_failing(&[&["notify"], arguments].concat()).contains("only public servers"));
    }
    assert_eq!(connections.lock().unwrap().len(), 0);
}

#[test]
fn server_name_alone_selects_the_firm() {
    let host = TestHost::launch();
    let (mill, bakery) = (host.add_firm("Mill"), host.add_firm("Bakery"));
    let get_status = |prefix, firm: &TestNode| host.send_request(prefix, "GET /v1/status", &firm.config.api_token, "");
    assert!(
        get_status("mill.", &mill).1.contains("\"Mill\"") && get_status("bakery.", &bakery).1.contains("\"Bakery\"")
    );
    assert_eq!(["bakery.", "other.", ""].map(|prefix| get_status(prefix, &mill).0), [401, 404, 404]);
    host.run_json(&["stop", "bakery"]);
    assert_eq!(get_status("bakery.", &bakery).0, 503);

    host.edit_setting("host.toml", "max_firms", json!(2));
    assert!(host.run_failing(&["add", "Farm", "--currency", "EUR"]).contains("max_firms"));
    assert!(host.run_failing(&["stop", "../firms/mill"]).contains("a-z"));

    let settings = fs::read_to_string(host.directory.join("host.toml")).unwrap();
    let token = settings.lines().find_map(|line| line.strip_prefix("metrics_token = ")).unwrap().trim_matches('"');
    assert_eq!(host.send_request("", "GET /metrics", &mill.config.api_token, "").0, 401);
    let metrics = host.send_request("", "GET /metrics", token, "").1;
    for line in [
        "sinbrook_firm_up{firm=\"bakery\"} 0",
        "sinbrook_firm_up{firm=\"mill\"} 1",
        "sinbrook_attention_items{firm=\"mill\",kind=\"held\"} 0",
        "# TYPE sinbrook_firm_up gauge",
    ] {
        assert_eq!(metrics.lines().filter(|other| *other == line).count(), 1, "{line}");
    }
}

#[test]
fn flood_and_full_quota_of_one_firm_harm_no_other() {
    let host = TestHost::launch();
    let [mill, bakery, farm] = ["Mill", "Bakery", "Farm"].map(|name| host.add_firm(name));
    let (mill_trustline, farm_trustline) = (connect_firms(&mill, &bakery), connect_firms(&farm, &bakery));
    let post_invoice = |number: &str| {
        let invoice = json!({"trustline_id": farm_trustline, "number": number, "amount": "1"}).to_string();
        host.send_request("farm.", "POST /v1/invoices", &farm.config.api_token, &invoice).0
    };
    kill_process(host.get_pid("mill"), Signal::STOP).unwrap();
    let connections = Vec::from_iter((0..300).map(|_| host.connect_https(&format!("mill.{DOMAIN}"))));
    assert_eq!((host.send_request("mill.", "GET /health", "", "").0, post_invoice("1")), (503, 201));
    kill_process(host.get_pid("mill"), Signal::CONT).unwrap();
    drop(connections);
    wait_until("the mill answers", || host.send_request("mill.", "GET /health", "", "").0 == 200);

    host.edit_setting("firms/mill/hosting.toml", "max_disk_mb", json!(2));
    host.run_json(&["start", "mill"]);
    let mut saved_count = 0;
    wait_until("the quota is full", || {
        let build_invoice = |index| json!({"trustline_id": mill_trustline, "number": format!("{:0200}", saved_count + index), "amount": "1"});
        let result = mill
            .client
            .post::<Value>("/v1/invoices/batch", &json!({"items": Vec::from_iter((0..500).map(build_invoice))}));
        saved_count += if result.is_ok() { 500 } else { 0 };
        host.get_firm("mill")["failure_count"] != 0
    });
    assert_eq!((post_invoice("2"), &host.get_firm("farm")["failure_count"]), (201, &json!(0)));
    host.edit_setting("firms/mill/hosting.toml", "max_disk_mb", json!(100));
    host.run_json(&["start", "mill"]);
    assert!(wait_for_agreement(&mill, &bakery, mill_trustline).len() > saved_count);
}

#[test]
fn move_replaces_the_secrets_and_needs_no_wait_for_exports() {
    let (old_host, mut new_host) = (TestHost::launch(), TestHost::launch());
    let (mill, bakery) = (old_host.add_firm("Mill"), old_host.add_firm("Bakery"));
    let trustline = connect_firms(&mill, &bakery);
    mill.post_invoice(trustline, "1", "100").unwrap();
    let old_copy =
        old_host.run_json(&["backup", "mill"])["output_directory"].as_str().unwrap().to_owned() + "/mill.backup";
    assert!(old_host.run_failing(&["export", "mill", "missing/mill.export"]).contains("missing"));
    new_host.phrase = old_host.run_json(&["export", "mill"])["recovery_phrase"].as_str().unwrap().into();
    assert!(!mill.data_directory.exists() && !old_host.directory.join("staging").exists());
    assert_eq!(old_host.send_request("mill.", "GET /health", "", "").0, 404);

    let export_path = old_host.root.path().join("mill.export");
    let imported = new_host.run_json(&["import", export_path.to_str().unwrap()]);
    let (new_key, setup_token) =
        (&imported["signing_key"], imported["setup_link"].as_str().unwrap().split(['=', '&']).nth(1));
    let setup = json!({"setup_token": setup_token, "name": "Anna", "password": "rye and barley"}).to_string();
    assert_eq!(new_host.send_request("mill.", "POST /v1/setup", "", &setup).0, 200);
    let sign_in = |password| json!({"name": "Anna", "password": password}).to_string();
    for (password, expected_status) in [("wheat and oats", 401), ("rye and barley", 200)] {
        assert_eq!(new_host.send_request("mill.", "POST /v1/session", "", &sign_in(password)).0, expected_status);
    }
    assert!(new_host.run_failing(&["import", export_path.to_str().unwrap(), "--id", "copy"]).contains("as mill"));
    assert_eq!(new_host.send_request("mill.", "GET /v1/status", &mill.config.api_token, "").0, 401);
    let moved_mill = new_host.open_firm("mill");
    bakery.run_json(&["approve-key", "Mill", new_key.as_str().unwrap()]);
    wait_for_agreement(&moved_mill, &bakery, trustline);
    let export_past_days =
        |firm: &TestNode| firm.build_command(&["export", "xero", "--to", "2020-01-31"]).output().unwrap();
    assert!(export_past_days(&moved_mill).status.success(), "{:?}", export_past_days(&moved_mill));

    // What the old host has kept no longer reaches the partner.
    old_host.run_json(&["import", &old_copy]);
    let stolen_mill = old_host.open_firm("mill");
    wait_until("the old key is refused", || {
        stolen_mill.run_json(&["connections"])["items"][0]["connection"]["cause"] == "key_refused"
    });
    assert!(!export_past_days(&stolen_mill).status.success());
    assert_eq!(moved_mill.post_invoice(trustline, "2", "1").unwrap(), "saved");
}

#[test]
fn backup_beside_its_original_does_not_take_over_when_that_stops() {
    let (mut host, mut mill, mut bakery) = (TestHost::launch(), TestNode::launch("Mill"), TestNode::launch("Bakery"));
    let trustline = connect_firms(&mill, &bakery);
    mill.run_json(&["backup", host.root.path().join("mill.backup").to_str().unwrap()]);
    host.phrase = mill.phrase.clone();
    host.run_json(&["import", "mill.backup"]);
    wait_until("the copy stops", || host.get_firm("mill")["failure_count"] != 0);

    bakery.stop(Signal::TERM);
    assert_eq!(mill.post_invoice(trustline, "1", "100").unwrap(), "queued");
    mill.stop(Signal::TERM);
    bakery.start();
    host.start();
    let copy = host.get_firm("mill");
    assert!(copy["state"] != "running" && copy["last_error"].as_str().unwrap().contains("duplicate.txt"), "{copy}");
    assert!(host.run_failing(&["export", "mill"]).contains("duplicate.txt"));
    mill.start();
    wait_until("the invoice is saved", || {
        bakery.get_trustline(trustline).unwrap().totals.payable.to_string() == "100.00"
    });

    mill.stop(Signal::TERM);
    fs::remove_file(host.directory.join("firms/mill/duplicate.txt")).unwrap();
    host.run_json(&["start", "mill"]);
    wait_for_agreement(&host.open_firm("mill"), &bakery, trustline);
}

#[test]
fn quota_bounds_the_sum_of_the_files_of_a_firm() {
    let host = TestHost::launch();
    let mill = host.add_firm("Mill");
    host.edit_setting("firms/mill/hosting.toml", "max_file_mb", json!(20));
    host.run_json(&["start", "mill"]);
    let paths = ["first", "second"].map(|name| mill.data_directory.join(name));
    paths.iter().for_each(|path| File::create(path).unwrap().set_len(12 << 20).unwrap());
    wait_until("the mill stops", || host.get_firm("mill")["last_error"].to_string().contains("max_disk_mb of 20"));
    assert!(host.run_failing(&["start", "mill"]).contains("max_disk_mb of 20"));
    fs::remove_file(&paths[0]).unwrap();
    wait_until("the mill runs", || host.get_firm("mill")["state"] == "running");
}

#[test]
fn copies_of_a_backup_neither_count_against_the_quota_nor_outlast_a_start() {
    let mut host = TestHost::launch();
    let mill = host.add_firm("Mill");
    host.edit_setting("firms/mill/hosting.toml", "max_disk_mb", json!(20));
    let paths = [".tmpAbC123", ".tmpAbC123-journal", ".tmpDeF456"].map(|name| mill.data_directory.join(name));
    paths.iter().for_each(|path| File::create(path).unwrap().set_len(12 << 20).unwrap());
    assert!(host.get_firm("mill")["disk_mb"].as_u64() < Some(20));
    host.start();
    assert_eq!(host.get_firm("mill")["state"], "running");
    assert!(!paths.iter().any(|path| path.exists()));
}

#[test]
fn export_keeps_the_firm_until_its_operator_deletes_it() {
    let mut host = TestHost::launch();
    let (mill, path) = (host.add_firm("Mill"), host.root.path().join("mill.export"));
    let closed_pipe = std::io::pipe().unwrap().1;
    assert_eq!(host.build_command(&["export", "mill"]).stdout(closed_pipe).output().unwrap().status.code(), Some(1));
    assert!(!path.exists() && host.get_firm("mill")["state"] == "running");

    // The file and the phrase are lost after a success.
    assert!(host.build_command(&["export", "mill"]).stdout(Stdio::null()).status().unwrap().success());
    fs::remove_file(&path).unwrap();
    assert_eq!(host.run_json(&["export", "mill"])["recovery_phrase"], mill.phrase);

    // Another firm with that id replaces neither.
    host.add_firm("Mill");
    host.run_json(&["export", "mill", "other.export"]);
    assert_eq!(fs::read_dir(host.directory.join("exported")).unwrap().count(), 2);
    host.phrase = mill.phrase.clone();
    host.run_json(&["import", "mill.export"]);
    assert_eq!(host.open_firm("mill").public_key, mill.public_key);
}

#[test]
fn firm_needs_its_phrase_after_its_creation_and_after_each_move() {
    let mut host = TestHost::launch();
    let needs_phrase = |firm: &TestNode| firm.run_json(&["recovery"])["needs_phrase"] == true;
    let mill = host.add_firm("Mill");
    assert!(needs_phrase(&mill));
    mill.run_json(&["recovery-phrase"]);
    assert!(!needs_phrase(&mill));
    host.phrase = host.run_json(&["export", "mill"])["recovery_phrase"].as_str().unwrap().into();
    host.run_json(&["import", "mill.export"]);
    assert!(needs_phrase(&host.open_firm("mill")));

    let path = host.root.path().join("mill.export");
    for is_output_closed in [true, false] {
        let mut node = TestNode::create("Mill");
        fs::remove_dir_all(&node.data_directory).unwrap();
        node.phrase = host.phrase.clone();
        assert!(node.run_failing(&["restore", path.to_str().unwrap()]).contains("was restored before"));
        fs::remove_file(path.with_added_extension("restored")).unwrap();
        let mut command = node.build_command(&["restore", path.to_str().unwrap(), "--json"]);
        is_output_closed.then(|| command.stdout(std::io::pipe().unwrap().1));
        let output = command.output().unwrap();
        node.reload_files();
        assert_eq!(String::from_utf8(output.stdout).unwrap().contains(&node.phrase), !is_output_closed);
        assert_eq!(output.status.success(), !is_output_closed);
        assert_eq!(LocalSettings::load(&node.data_directory).unwrap().needs_phrase, is_output_closed);
    }
}

#[test]
fn backup_of_a_host_returns_its_settings_for_each_firm() {
    let (host, mut new_host) = (TestHost::launch(), TestHost::launch());
    host.add_firm("Mill");
    host.edit_setting("firms/mill/hosting.toml", "max_disk_mb", json!(9000));
    host.run_json(&["stop", "mill"]);
    host.run_json(&["backup", "--output-directory", new_host.root.path().to_str().unwrap()]);
    new_host.phrase = host.phrase.clone();
    assert_eq!(new_host.run_json(&["import", "mill.backup"])["state"], "stopped");
    let read_settings = |host: &TestHost| fs::read_to_string(host.directory.join("firms/mill/hosting.toml")).unwrap();
    assert_eq!(read_settings(&new_host), read_settings(&host));
}

#[test]
fn firms_of_a_host_reach_each_other_after_its_address_changes() {
    let mut host = TestHost::launch();
    let (mill, bakery) = (host.add_firm("Mill"), host.add_firm("Bakery"));
    let trustline = connect_firms(&mill, &bakery);
    for key in ["advertised_address", "listen_address"] {
        host.edit_setting("host.toml", key, json!(format!("{}:21420", host.ip_address)));
    }
    host.start();
    wait_for_agreement(&mill, &bakery, trustline);
}

#[test]
fn firm_opens_its_linked_ledger_but_no_file_of_another_firm() {
    let (host, other_disk) = (TestHost::launch(), tempfile::tempdir().unwrap());
    let [mill, bakery] = ["Mill", "Bakery"].map(|name| host.add_firm(name));
    let move_and_link = |file_name: &str, target: PathBuf| {
        host.run_json(&["stop", "mill"]);
        fs::rename(mill.data_directory.join(file_name), &target).unwrap();
        std::os::unix::fs::symlink(target, mill.data_directory.join(file_name)).unwrap();
    };
    move_and_link("ledger.sqlite", other_disk.path().join("ledger.sqlite"));
    host.run_json(&["start", "mill"]);
    if sinbrook_platform::sandbox::has_sandbox() {
        move_and_link("identity.key", bakery.data_directory.join("mill.key"));
        assert!(host.run_failing(&["start", "mill"]).contains("Permission denied"));
    }
}

#[test]
fn firm_runs_again_after_its_host_is_killed_during_an_export() {
    let mut host = TestHost::launch();
    host.add_firm("Mill");
    let pid = host.get_pid("mill");
    kill_process(pid, Signal::STOP).unwrap();
    let read_status = || fs::read_to_string(format!("/proc/{}/status", pid.as_raw_pid())).unwrap();
    wait_until("the mill is paused", || read_status().contains("State:\tT"));
    let mut export = OwnedProcess(host.build_command(&["export", "mill"]).stderr(Stdio::null()).spawn().unwrap());
    wait_until("the host has sent SIGTERM", || read_status().contains("ShdPnd:\t0000000000004000"));
    host.process = None;
    assert_eq!(export.0.wait().unwrap().code(), Some(1));
    host.start();
    assert_eq!(host.get_firm("mill")["state"], "running");
}

#[test]
fn single_node_moves_to_a_host_without_its_paths_and_ports() {
    let (mut host, backups) = (TestHost::launch(), tempfile::tempdir().unwrap());
    let mut node =
        TestNode::create_with_options("Mill", &["--relay", "--backup-directory", backups.path().to_str().unwrap()]);
    let path = host.root.path().join("Mill & Co");
    node.start();
    assert!(node.run_failing(&["backup", "--move", path.to_str().unwrap()]).contains("already running"));
    node.stop(Signal::TERM);
    node.run_json(&["backup", "--move", path.to_str().unwrap()]);
    host.phrase = node.phrase.clone();
    assert_eq!(host.run_json(&["import", "Mill & Co"])["state"], "running");
    let config = host.open_firm("mill").config.clone();
    assert_eq!((config.backup_directory, config.listen_address, config.relay), (None, None, false));
}

#[test]
fn upgrade_ends_at_the_first_firm_that_does_not_start() {
    let host = TestHost::launch();
    let _firms = ["Bakery", "Mill"].map(|name| host.add_firm(name));
    let program = host.get_firm("mill")["program"].clone();
    let [old_path, new_path] =
        ["old", program.as_str().unwrap()].map(|name| host.directory.join("programs").join(name));
    fs::rename(&new_path, old_path).unwrap();
    ["bakery", "mill"]
        .iter()
        .for_each(|id| host.edit_setting(&format!("firms/{id}/hosting.toml"), "program", json!("old")));
    std::os::unix::fs::symlink("/bin/false", &new_path).unwrap();
    let mill_pid = host.get_pid("mill");
    assert!(host.run_failing(&["upgrade"]).contains("previous program again"));
    assert_eq!((&host.get_firm("bakery")["state"], host.get_pid("mill")), (&json!("running"), mill_pid));

    fs::remove_file(new_path).unwrap();
    assert_eq!(host.run_json(&["upgrade", "--output-directory", "backups"])["ids"], json!(["bakery", "mill"]));
    assert!(host.get_firm("mill")["program"] == program && !is_alive(mill_pid));
    let mut other_host = TestHost::create(&[]);
    other_host.phrase = host.phrase.clone();
    other_host.run_json(&["import", host.root.path().join("backups/mill.backup").to_str().unwrap()]);
    assert_eq!(other_host.get_firm("mill")["name"], "Mill");
}

#[test]
fn invitations_create_one_firm_each_up_to_the_limit_of_their_first_inviter() {
    let mut host = TestHost::create(&[]);
    host.edit_setting("host.toml", "max_invited_firms", json!(2));
    host.start();
    let (mill, farm) = (host.add_firm("Mill"), host.add_firm("Farm"));
    let invite =
        |firm: &TestNode| json!({"invitation": firm.run_json(&["invite"])["invitation"], "name": "Mill"}).to_string();
    let create_firm = |prefix, request: &str| host.send_request(prefix, "POST /v1/firms", "", request);
    let request = invite(&mill);
    let response = create_firm("mill.", &request);
    assert!(response.1.contains("https://mill-2.host.test:21443/#setup="), "{response:?}");
    assert_eq!(create_firm("mill.", &request), response);
    assert_ne!(create_firm("farm.", &request).0, 200);
    assert_eq!(create_firm("mill-2.", &invite(&host.open_firm("mill-2"))).0, 200);
    assert!(create_firm("mill-3.", &invite(&host.open_firm("mill-3"))).1.contains("limit of 2"));
    assert_eq!(create_firm("farm.", &invite(&farm)).0, 200);

    // This route needs no token, so its errors name no path of the server.
    let root_path = host.root.path().to_str().unwrap();
    let (status, text) = create_firm("farm.", &invite(&farm).replace("\"Mill\"", "\"\""));
    assert!(status == 422 && text.contains("name must") && !text.contains(root_path), "{text}");
    fs::write(host.directory.join("staging"), "").unwrap();
    let (status, text) = create_firm("farm.", &invite(&farm));
    assert!(status != 200 && text.contains("operator") && !text.contains(root_path), "{text}");
}
