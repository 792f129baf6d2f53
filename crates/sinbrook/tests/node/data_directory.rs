//! `init`, `restore` and `replace-key` beside other processes, on used directories, and with a fault at each write.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::{Amount, PublicKey, Signer, TrustlineId, wire};
use sinbrook_store::config::{CONFIG_FILE_NAME, Config, IDENTITY_FILE_NAME, load_identity};
use sinbrook_store::database::{Reader, Store};
use sinbrook_store::local_settings::LocalSettings;

use crate::disk_faults::DiskFaults;
use crate::format::{extract_fixture, load_node};
use crate::invitations::create_invitation;
use crate::keys::replace_key;
use crate::recovery::take_ledger;
use crate::support::{TestNode, launch_pair, wait_for_agreement, wait_until};

/// Writes a plain backup, which restores under any of the firm's keys.
pub fn write_backup(node: &TestNode, name: &str) -> String {
    let path = node.data_directory.with_file_name(name).to_str().unwrap().to_owned();
    node.run_json(&["backup", &path, "--unencrypted"]);
    path
}

fn run_init(node: &TestNode) -> bool {
    let (listen_address, api_address) = (node.config.listen_address.unwrap(), node.config.api_address);
    let mut init = node.build_command(&["init", "--name", &node.config.name, "--currency", "EUR"]);
    init.args(["--listen-address", &listen_address.to_string(), "--api-address", &api_address.to_string()]);
    init.output().unwrap().status.success()
}

pub fn is_successful(node: &TestNode, arguments: &[&str]) -> bool {
    node.build_command(arguments).output().unwrap().status.success()
}

pub fn read_files(node: &TestNode) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = fs::read_dir(&node.data_directory).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

pub fn reset_directory(node: &TestNode, files: &[(PathBuf, Vec<u8>)]) {
    fs::remove_dir_all(&node.data_directory).unwrap();
    fs::create_dir(&node.data_directory).unwrap();
    files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

/// Applies `change` to the settings of the stopped `node`.
pub fn edit_contacts(node: &TestNode, change: impl FnOnce(&mut LocalSettings)) {
    let mut store = Store::open(&node.data_directory).unwrap();
    let mut local_settings = LocalSettings::load(&node.data_directory).unwrap();
    change(&mut local_settings);
    local_settings.save(&mut store).unwrap();
}

/// Returns whether the ledger of `node` has `address` among those of its peers.
pub fn has_stored_address(node: &TestNode, address: &str) -> bool {
    let settings = Reader::open(&node.data_directory).unwrap().read_settings("addresses").unwrap();
    settings.iter().any(|(_, value)| String::from_utf8_lossy(value).contains(address))
}

pub fn read_signing_key(node: &TestNode) -> PublicKey {
    load_identity(&node.data_directory).unwrap().get_signing_key()
}

/// Returns a running node with a queued invoice, and its stopped peer.
fn launch_with_queued_invoice() -> ([TestNode; 2], TrustlineId) {
    let ([node, mut peer], trustline) = launch_pair();
    peer.stop(Signal::TERM);
    wait_until("the connection has ended", || node.get_status().connected_count == 0);
    assert_eq!(node.post_invoice(trustline, "1", "5.00").unwrap(), "queued");
    ([node, peer], trustline)
}

#[test]
fn directory_gets_the_later_key_and_no_token_of_the_earlier_one() {
    let mut node = TestNode::launch("Mill");
    let old_backup = write_backup(&node, "old");
    node.stop(Signal::TERM);
    let (key, new_backup) = (replace_key(&mut node, &[]), write_backup(&node, "new"));
    for (backups, keeps_token) in [([&old_backup, &new_backup], false), ([&new_backup, &old_backup], true)] {
        reset_directory(&node, &[]);
        node.run_json(&["restore", backups[0]]);
        let token = Config::load(&node.data_directory).unwrap().api_token;
        take_ledger(&node);
        node.run_json(&["restore", backups[1]]);
        node.reload_files();
        assert_eq!((&read_signing_key(&node).to_string(), node.config.api_token == token), (&key, keeps_token));
    }
}

#[test]
fn init_beside_a_ledger_keeps_its_decisions() {
    let ([mut node, _peer], _) = launch_with_queued_invoice();
    node.run_json(&["clearing", "off"]);
    node.stop(Signal::KILL);
    fs::remove_file(node.data_directory.join(CONFIG_FILE_NAME)).unwrap();
    assert!(run_init(&node));
    node.start();
    assert_eq!((node.get_status().clearing, node.get_status().pending_count), (false, 1));
}

#[test]
fn init_from_a_key_needs_a_confirmation_after_a_fault_at_any_write() {
    let mut node = TestNode::create("Mill");
    let faults = DiskFaults::install(&mut node);
    let mut files = read_files(&node);
    files.retain(|(path, _)| path.ends_with(IDENTITY_FILE_NAME));
    for files in [&files[..], &[]] {
        DiskFaults::test_each_fault(|action, index| {
            reset_directory(&node, files);
            let (_, is_hit) = faults.inject_fault(action, index, "/node", || run_init(&node));
            assert!(Config::load(&node.data_directory).is_ok() || run_init(&node), "{action} {index}");
            let is_restored = Store::open(&node.data_directory).unwrap().open_reader().unwrap().is_restored().unwrap();
            let is_recovered = read_signing_key(&node) == node.public_key && is_restored;
            assert_eq!((is_recovered, is_restored), (!files.is_empty(), !files.is_empty()), "{action} {index}");
            is_hit
        });
    }
}

#[test]
fn restore_is_complete_or_repeatable_after_a_fault_at_any_write() {
    let ([mut node, _peer], trustline) = launch_with_queued_invoice();
    node.run_json(&["block", &trustline.to_string()]);
    let backup = write_backup(&node, "backup");
    node.stop(Signal::KILL);
    let faults = DiskFaults::install(&mut node);
    DiskFaults::test_each_fault(|action, index| {
        reset_directory(&node, &[]);
        let (_, is_hit) = faults.inject_fault(action, index, "/node", || is_successful(&node, &["restore", &backup]));
        if !node.data_directory.join("ledger.sqlite").exists() {
            node.run_json(&["restore", &backup]);
        }
        assert!(
            !read_files(&node).iter().any(|(path, _)| path.file_name().unwrap().to_str().unwrap().contains(".tmp"))
        );
        node.start();
        assert!(!node.get_status().clearing && node.get_trustline(trustline).unwrap().block.is_some());
        assert_eq!(node.run_json(&["outbox"])["items"][0]["reason"], "restored", "{action} {index}");
        node.stop(Signal::KILL);
        is_hit
    });
}

#[test]
fn conversion_of_format_7_loses_nothing_after_a_fault() {
    let archive = crate::format::extract_archive(7);
    let mut node = crate::format::load_node(&archive, "cafe");
    let (faults, files) = (DiskFaults::install(&mut node), read_files(&node));
    let read_ledger = || {
        let reader = Store::open(&node.data_directory).unwrap().open_reader().unwrap();
        let entries = reader.read_entry_ranges([0, 1].map(|link| (sinbrook_protocol::LinkId(link), 1..=100))).unwrap();
        (entries, reader.read_lifts().unwrap(), reader.read_prefix("local/audit/").unwrap())
    };
    let expected = read_ledger();
    assert!(expected.0.len() > 6 && !expected.1.is_empty() && !expected.2.is_empty());
    DiskFaults::test_each_fault(|action, index| {
        reset_directory(&node, &files);
        let convert = || is_successful(&node, &["replace-key", "--yes"]);
        let (_, is_hit) = faults.inject_fault(action, 11 * index, "ledger.sqlite", convert);
        assert!(read_ledger() == expected, "{action} {index}");
        is_hit
    });
}

#[test]
fn new_key_never_has_old_secrets_after_a_fault_at_any_write() {
    let mut node = TestNode::launch("Mill");
    create_invitation(&node, &[]);
    node.stop(Signal::TERM);
    let (faults, files, old_token) = (DiskFaults::install(&mut node), read_files(&node), node.config.api_token.clone());
    let replace = ["replace-key", "--yes"];
    let cases = [(false, "/node"), (true, "config.toml"), (true, "identity.key")];
    for (is_running, pattern) in cases {
        DiskFaults::test_each_fault(|action, index| {
            reset_directory(&node, &files);
            node.reload_files();
            is_running.then(|| node.start());
            let (is_replaced, is_hit) = faults.inject_fault(action, index, pattern, || is_successful(&node, &replace));
            node.reload_files();
            let has_new_key = read_signing_key(&node) != node.public_key;
            let has_invitation = !LocalSettings::load(&node.data_directory).unwrap().invitations.is_empty();
            assert!(has_new_key || !is_replaced, "{pattern} {action} {index}");
            assert!(
                !has_new_key || (node.config.api_token != old_token && !has_invitation),
                "{pattern} {action} {index}"
            );
            if is_running && action != "kill" {
                let expected_key = read_signing_key(&node).to_string();
                let has_key = |keys: Value| keys["signing_key"] == expected_key;
                wait_until("the node runs with its files", || node.client.get("/v1/key", &[]).is_ok_and(has_key));
                assert!(is_successful(&node, &replace), "{pattern} {action} {index}");
            }
            is_running.then(|| node.stop(Signal::KILL));
            assert!(is_successful(&node, &replace), "{pattern} {action} {index}");
            is_hit
        });
    }
}

#[test]
fn node_reads_its_files_only_once_it_has_the_lock() {
    let mut node = TestNode::create("Mill");
    let old_files = read_files(&node);
    let key = replace_key(&mut node, &[]);
    let new_files = read_files(&node);
    reset_directory(&node, &old_files);
    let lock = File::open(&node.data_directory).unwrap();
    lock.lock().unwrap();
    // A node that read this file would exit.
    fs::write(node.data_directory.join(CONFIG_FILE_NAME), "incomplete").unwrap();
    assert!(node.run_failing(&["run"]).contains("already running"));
    new_files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    lock.unlock().unwrap();
    node.start();
    assert_eq!(node.run_json(&["key"])["signing_key"], key);
}

#[test]
fn key_replacement_and_clearing_changes_keep_each_other() {
    let mut node = TestNode::launch("Mill");
    for round in 0..12 {
        node.run_json(&["clearing", "on"]);
        let request = json!({"replaced_key": read_signing_key(&node)});
        let set_hours = |minute: usize| {
            let change =
                json!({"enabled": false, "hours": {"start": "08:00", "end": format!("17:{:02}", minute % 60)}});
            node.client.put::<Value>("/v1/clearing", &change).is_ok()
        };
        assert!(set_hours(round));
        let new_key = std::thread::scope(|scope| {
            let replacement = scope.spawn(|| node.client.post::<Value>("/v1/key/replace", &request).unwrap());
            (0..).take_while(|&minute| set_hours(minute) && !replacement.is_finished()).count();
            replacement.join().unwrap()
        });
        node.reload_files();
        assert_eq!(new_key["api_token"], node.config.api_token);
        wait_until("the node has restarted", || node.client.get::<Value>("/v1/key", &[]).is_ok());
        assert!(!node.get_status().clearing);
    }
}

#[test]
fn directory_without_its_key_gets_a_new_one_and_never_runs_under_another() {
    let ([mut node, peer], trustline) = launch_pair();
    node.post_invoice(trustline, "1", "10.00").unwrap();
    let (first_key, stranger) = (node.public_key.to_string(), TestNode::create("Cafe"));
    let key_path = node.data_directory.join(IDENTITY_FILE_NAME);
    for has_other_key in [false, true] {
        node.stop(Signal::TERM);
        fs::remove_file(&key_path).unwrap();
        if has_other_key {
            fs::copy(stranger.data_directory.join(IDENTITY_FILE_NAME), &key_path).unwrap();
        } else {
            fs::remove_file(node.data_directory.join(CONFIG_FILE_NAME)).unwrap();
            assert!(run_init(&node) && !key_path.exists());
        }
        assert!(node.run_failing(&["run"]).contains("--lost-key"));
        let wrong_key = peer.public_key.to_string();
        assert!(node.run_failing(&["replace-key", "--yes", "--lost-key", &wrong_key]).contains("not the first key"));
        peer.run_json(&["approve-key", &first_key, &replace_key(&mut node, &["--lost-key", &first_key])]);
        node.start();
        wait_for_agreement(&node, &peer, trustline);
        assert_eq!(node.get_trustline(trustline).unwrap().balance, Amount(1_000));
    }
}

#[test]
fn new_directory_with_a_lost_key_needs_a_confirmation() {
    let (original, mut node) = (TestNode::create("Mill"), TestNode::create("Mill"));
    replace_key(&mut node, &["--lost-key", &original.public_key.to_string()]);
    for _ in 0..2 {
        node.start();
        assert!(!node.get_status().clearing);
        node.stop(Signal::TERM);
        Config { clearing: true, ..node.config.clone() }.save(&node.data_directory).unwrap();
    }
}

#[test]
fn start_deletes_the_copy_of_an_interrupted_backup() {
    let mut node = TestNode::create("Mill");
    let faults = DiskFaults::install(&mut node);
    node.start();
    assert!(faults.inject_fault("kill", 3, "/node/.tmp", || node.client.post::<Value>("/v1/backup", &())).1);
    node.wait_for_exit();
    let has_copy =
        |node: &TestNode| read_files(node).iter().any(|(path, _)| path.to_str().unwrap().contains("/node/.tmp"));
    assert!(has_copy(&node));
    node.start();
    assert!(!has_copy(&node));
}

#[test]
fn replaced_token_finishes_no_request() {
    let node = TestNode::launch("Mill");
    let authorization = format!("Authorization: Bearer {}\r\n", node.config.api_token);
    let requests = [
        format!("POST /v1/backup HTTP/1.1\r\n{authorization}\r\n"),
        format!("PUT /v1/clearing HTTP/1.1\r\n{authorization}Content-Length: 17\r\n\r\n{{\"enabled\":false}}"),
    ];
    let start_request = |request: &String| {
        let mut stream = TcpStream::connect(node.config.api_address).unwrap();
        stream.write_all(&request.as_bytes()[..request.len() - 1]).unwrap();
        stream
    };
    let streams = requests.each_ref().map(start_request);
    node.run_json(&["replace-key", "--yes"]);
    for (mut stream, request) in streams.into_iter().zip(&requests) {
        let mut status_line = [0; 12];
        let last_byte = &request.as_bytes()[request.len() - 1..];
        let is_answered = stream.write_all(last_byte).and_then(|()| stream.read_exact(&mut status_line)).is_ok();
        assert!(!is_answered || status_line.ends_with(b"401"), "{}", String::from_utf8_lossy(&status_line));
    }
}

#[test]
fn restore_refuses_a_backup_with_an_inverted_bit() {
    let ([mut node, peer], trustline) = launch_pair();
    for number in ["1", "2"] {
        node.post_invoice(trustline, number, "1234.56").unwrap();
    }
    wait_for_agreement(&node, &peer, trustline);
    node.stop(Signal::TERM);
    let path = write_backup(&node, "backup");
    let encrypted_path = format!("{path}.age");
    node.run_json(&["backup", &encrypted_path]);
    let [bytes, encrypted_bytes] = [&path, &encrypted_path].map(|path| fs::read(path).unwrap());
    let assert_refused = |content: &[u8], indexes: &[usize]| {
        reset_directory(&node, &[]);
        let mut damaged_content = content.to_vec();
        indexes.iter().for_each(|&index| damaged_content[index] ^= 4);
        fs::write(&path, damaged_content).unwrap();
        assert!(node.run_failing(&["restore", &path]).contains("not an intact Sinbrook backup"), "bytes {indexes:?}");
        assert_eq!(read_files(&node), []);
    };
    for content in [&bytes, &encrypted_bytes] {
        (0..content.len())
            .rev()
            .step_by(997)
            .filter(|&index| index > 200)
            .for_each(|index| assert_refused(content, &[index]));
    }

    // An earlier release wrote no checksum. Only the logs and balances of its backups can be checked.
    let pages = &bytes[..bytes.len() - 32];
    for amounts in [&[123_456][..], &[246_912, -246_912]] {
        let encodings = Vec::from_iter(amounts.iter().map(|&cents| wire::encode(&Amount(cents))));
        let is_amount = |&index: &usize| encodings.iter().any(|encoding| pages[..=index].ends_with(encoding));
        assert_refused(pages, &Vec::from_iter((0..pages.len()).filter(is_amount)));
    }
    fs::write(&path, pages).unwrap();
    node.run_json(&["restore", &path]);
}

#[test]
fn export_is_synced_before_it_replaces_a_file() {
    let ([mut node, _peer], _) = launch_pair();
    let (faults, output_directory) = (DiskFaults::install(&mut node), node.data_directory.with_file_name("exports"));
    fs::create_dir(&output_directory).unwrap();
    let path = output_directory.join("journal.csv");
    let export = ["journal", "--output", path.to_str().unwrap()];
    // The calls are one write, the sync of the file, the rename unless it bypasses the C library, and one more sync.
    let results = [1, 2].map(|index| faults.inject_fault("fail", index, "/exports", || is_successful(&node, &export)));
    assert_eq!(results, [(false, true); 2]);
}

#[test]
fn files_of_release_0_4_0_move_into_the_ledger_after_a_fault_at_any_write() {
    let archive = extract_fixture("format-5-release.tar.gz");
    let mut node = load_node(&archive, "brewery");
    let (faults, files) = (DiskFaults::install(&mut node), read_files(&node));
    let old_settings = serde_json::from_slice(&fs::read(node.data_directory.join("contacts.json")).unwrap()).unwrap();
    let expected = LocalSettings { needs_phrase: true, ..old_settings };
    assert!(!expected.peer_keys.is_empty() && !expected.confirmed_layouts.is_empty());
    DiskFaults::test_each_fault(|action, index| {
        reset_directory(&node, &files);
        // The command converts the directory as a start does, and then ends.
        let (_, is_hit) =
            faults.inject_fault(action, index * 7, "/node", || is_successful(&node, &["replace-key", "--yes"]));
        let reader = Store::open(&node.data_directory).unwrap().open_reader().unwrap();
        assert_eq!(LocalSettings::read(&reader).unwrap(), expected, "{action} {index}");
        let counts = ["ended_documents", "addresses"].map(|section| reader.read_settings(section).unwrap().len());
        assert!(counts == [1, 2] && !reader.is_restored().unwrap(), "{action} {index}: {counts:?}");
        is_hit
    });
    let names = read_files(&node).into_iter().map(|(path, _)| path.file_name().unwrap().to_str().unwrap().to_owned());
    let mut names = Vec::from_iter(names.filter(|name| !name.contains(".sqlite")));
    names.sort();
    assert_eq!(names, ["config-baseline.json", CONFIG_FILE_NAME, "decisions.jsonl", IDENTITY_FILE_NAME]);

    // The owner cannot restore an encrypted backup before it has the phrase.
    for (name, expected_start) in [("plain", "SQLite"), ("encrypted", "age-")] {
        let path = archive.path().join(name);
        node.run_json(&["backup", path.to_str().unwrap()]);
        assert!(fs::read(path).unwrap().starts_with(expected_start.as_bytes()));
        node.run_json(&["recovery-phrase"]);
    }
}
