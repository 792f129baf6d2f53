//! Backup, restore, and recovery from the key alone.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_store::config::IDENTITY_FILE_NAME;
use tempfile::tempdir;

use crate::recovery::store_record;
use crate::support::{TestNode, get_error, launch_pair, wait_for_agreement, wait_until};

fn get_text(path: &Path) -> &str {
    path.to_str().unwrap()
}

fn lose_disk(node: &mut TestNode) {
    node.stop(Signal::KILL);
    fs::remove_dir_all(&node.data_directory).unwrap();
}

#[test]
fn old_backup_of_a_running_node_catches_up_on_either_side() {
    let (mut nodes, trustline) = launch_pair();
    let directory = tempdir().unwrap();
    for round in 0..2 {
        nodes.reverse();
        let [node, peer] = &mut nodes;
        let path = directory.path().join(format!("backup-{round}"));
        node.run_json(&["account", &peer.config.name, "C-1"]);
        node.post_invoice(trustline, "before", "1.00").unwrap();
        node.run_json(&["backup", get_text(&path)]);
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        node.post_invoice(trustline, "after", "2.00").unwrap();
        let entries = wait_for_agreement(node, peer, trustline);

        lose_disk(node);
        node.run_json(&["restore", get_text(&path)]);
        peer.send_signal(Signal::STOP);
        node.start();
        let payment = json!({"kind": "payment", "trustline_id": trustline, "number": "P", "announcement": "later"});
        assert_eq!(get_error(node.client.post::<Value>("/v1/documents", &payment)), (503, "catching_up".into()));
        peer.send_signal(Signal::CONT);
        assert_eq!(wait_for_agreement(node, peer, trustline), entries);
        assert_eq!(get_error(node.post_invoice(trustline, "after", "3.00")), (409, "conflict".into()));
        assert_eq!(node.get_trustline(trustline).unwrap().account_code.unwrap(), "C-1");
    }
}

#[test]
fn key_alone_recovers_the_trustline() {
    let ([mut node, mut peer], trustline) = launch_pair();
    node.post_invoice(trustline, "1", "10.00").unwrap();
    let entries = wait_for_agreement(&node, &peer, trustline);
    store_record(&node);
    let key_path = node.data_directory.join(IDENTITY_FILE_NAME);
    let key = fs::read(&key_path).unwrap();
    lose_disk(&mut node);

    fs::create_dir(&node.data_directory).unwrap();
    fs::write(&key_path, key).unwrap();
    let (listen_address, api_address) = (node.config.listen_address.unwrap(), node.config.api_address);
    let mut init = node.build_command(&["init", "--name", &node.config.name, "--currency", "EUR"]);
    init.args(["--listen-address", &listen_address.to_string(), "--api-address", &api_address.to_string()]);
    assert!(init.output().unwrap().status.success());
    node.client = Client::from_data_directory(&node.data_directory).unwrap();
    peer.stop(Signal::TERM);
    node.start();
    node.stop(Signal::KILL);
    node.start();
    assert!(!node.get_status().clearing);
    assert_eq!(get_error(node.post_invoice(trustline, "2", "1.00")), (503, "catching_up".into()));
    assert_eq!(get_error(node.list_entries(trustline)), (503, "catching_up".into()));
    peer.start();
    assert_eq!(wait_for_agreement(&node, &peer, trustline), entries);
    assert!(node.get_status().clearing);
}

#[test]
fn backup_and_restore_replace_nothing() {
    let (mut node, mut other_firm) = (TestNode::launch("Mill"), TestNode::create("Bakery"));
    let directory = tempdir().unwrap();
    let path = directory.path().join("backup");
    node.run_json(&["backup", get_text(&path)]);
    assert!(node.run_failing(&["backup", get_text(&path)]).contains("exists"));

    let restore = ["restore", get_text(&path)];
    assert!(node.run_failing(&restore).contains("already running"));
    node.stop(Signal::TERM);
    assert!(node.run_failing(&restore).contains("never replaces a ledger"));
    assert!(other_firm.run_failing(&restore).contains("needs the recovery phrase"));
    other_firm.phrase = node.phrase.clone();
    assert!(other_firm.run_failing(&restore).contains("key of another firm"));

    fs::remove_dir_all(&node.data_directory).unwrap();
    let bytes = fs::read(&path).unwrap();
    for damaged_bytes in [&bytes[..bytes.len() / 2], &bytes[..bytes.len() - 900], b"", b"counterparty,number,amount"] {
        fs::write(&path, damaged_bytes).unwrap();
        assert!(node.run_failing(&restore).contains("not an intact Sinbrook backup"));
        assert_eq!(fs::read_dir(&node.data_directory).unwrap().count(), 0);
    }
}

#[test]
fn downloaded_backup_does_not_revive_an_invitation() {
    let [mut mill, bakery, cafe] = ["Mill", "Bakery", "Cafe"].map(TestNode::launch);
    let invitation = mill.run_json(&["invite"])["invitation"].as_str().unwrap().to_owned();
    let read_only_client = Client::new(&mill.config.get_api_url(), &mill.config.read_only_api_token);
    assert_eq!(get_error(read_only_client.post::<Value>("/v1/backup", &())), (403, "read_only".into()));
    let request = ureq::post(mill.config.get_api_url() + "/v1/backup").config().proxy(None).build();
    let response = request.header("authorization", format!("Bearer {}", mill.config.api_token)).send_empty();
    let directory = tempdir().unwrap();
    let path = directory.path().join("backup");
    fs::write(&path, response.unwrap().into_body().read_to_vec().unwrap()).unwrap();
    let trustline =
        bakery.run_json(&["accept", &invitation, "--yes"])["trustline_id"].as_str().unwrap().parse().unwrap();
    let entries = wait_for_agreement(&mill, &bakery, trustline);

    store_record(&mill);
    lose_disk(&mut mill);
    mill.run_json(&["restore", get_text(&path)]);
    mill.start();
    assert_eq!(wait_for_agreement(&mill, &bakery, trustline), entries);
    assert!(cafe.run_failing(&["accept", &invitation, "--yes"]).contains("already used"));
}

#[test]
fn daily_backups_are_encrypted_and_restore_elsewhere_with_new_tokens() {
    let directory = tempdir().unwrap();
    let mut node = TestNode::create_with_options("Mill", &["--backup-directory", get_text(directory.path())]);
    let prefix = format!("sinbrook-{}-", &node.public_key.to_string()[..8]);
    let old_names = (10..30).map(|day| format!("{prefix}2020-01-{day}T080000Z.backup"));
    old_names.chain(["notes.txt".into()]).for_each(|name| fs::write(directory.path().join(name), "").unwrap());
    for _ in 0..2 {
        node.start();
        wait_until("the schedule has run", || node.run_json(&["recovery"])["daily_backup"].is_object());
        node.stop(Signal::TERM);
    }
    let paths =
        std::collections::BTreeSet::from_iter(fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().path()));
    assert!(paths.len() == 15 && paths.iter().nth(1).unwrap().ends_with(format!("{prefix}2020-01-17T080000Z.backup")));
    let text = String::from_utf8_lossy(&fs::read(paths.last().unwrap()).unwrap()).into_owned();
    let (key, token) =
        (fs::read_to_string(node.data_directory.join(IDENTITY_FILE_NAME)).unwrap(), node.config.api_token.clone());
    assert!([key.trim(), &token, "Mill"].iter().all(|secret| !text.contains(secret)));

    fs::remove_dir_all(&node.data_directory).unwrap();
    let (restore, phrase) = (["restore", get_text(paths.last().unwrap())], std::mem::take(&mut node.phrase));
    assert!(node.run_failing(&restore).contains("SINBROOK_RECOVERY_PHRASE"));
    node.phrase = phrase;
    node.run_json(&restore);
    node.start();
    assert_eq!(get_error(Client::new(&node.config.get_api_url(), &token).get::<Value>("/v1/key", &[])).0, 401);
    assert_eq!(node.run_json(&["recovery-phrase"])["recovery_phrase"], node.phrase);
}
