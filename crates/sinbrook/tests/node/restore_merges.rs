//! `restore` beside files that contradict the backup, are corrupt, or are symbolic links.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use sinbrook_service::signed_total::{TotalError, TotalSum};
use sinbrook_store::config::{CONFIG_FILE_NAME, Config, IDENTITY_FILE_NAME};
use sinbrook_store::local_settings::LocalSettings;

use crate::data_directory::{is_successful, read_files, read_signing_key, reset_directory, write_backup};
use crate::disk_faults::DiskFaults;
use crate::format::{extract_archive, load_node};
use crate::invitations::create_invitation;
use crate::keys::replace_key;
use crate::recovery::take_ledger;
use crate::support::{TestNode, launch_pair, wait_for_agreement, wait_until};

/// Restores `backup` in place of the ledger of the stopped `node`, and returns the standard error.
fn replace_ledger(node: &TestNode, backup: &str) -> String {
    take_ledger(node);
    let output = node.build_command(&["restore", backup]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// Returns a stopped node that has a ledger.
fn create_used_node() -> TestNode {
    let mut node = TestNode::launch("Mill");
    create_invitation(&node, &[]);
    node.stop(Signal::TERM);
    node
}

#[test]
fn restore_refuses_a_key_that_may_be_the_replaced_one() {
    let mut node = create_used_node();
    let (first_key, first_files) = (node.public_key.to_string(), read_files(&node));
    let key_path = node.data_directory.join(IDENTITY_FILE_NAME);
    replace_key(&mut node, &[]);
    let (old_files, old_backup) = (read_files(&node), write_backup(&node, "old"));
    for is_lost in [false, true] {
        reset_directory(&node, &first_files);
        is_lost.then(|| fs::remove_file(&key_path).unwrap());
        let arguments: &[&str] = if is_lost { &["--lost-key", &first_key] } else { &[] };
        let key = replace_key(&mut node, arguments);
        let backup = write_backup(&node, &format!("lost-{is_lost}"));
        reset_directory(&node, &old_files);
        take_ledger(&node);
        assert!(node.run_failing(&["restore", &backup]).contains("neither is known to replace the other"));
        fs::remove_file(&key_path).unwrap();
        node.run_json(&["restore", &backup]);
        node.reload_files();
        assert_eq!(read_signing_key(&node).to_string(), key);
    }
    let key = read_signing_key(&node);
    take_ledger(&node);
    assert!(node.run_failing(&["restore", &old_backup]).contains("neither is known to replace the other"));
    assert_eq!(read_signing_key(&node), key);
}

#[test]
fn restore_without_a_key_ends_older_tokens_after_a_fault_at_any_write() {
    let mut node = create_used_node();
    let mut old_files = read_files(&node);
    old_files.retain(|(path, _)| path.ends_with(CONFIG_FILE_NAME));
    let old_token = node.config.api_token.clone();
    replace_key(&mut node, &[]);
    let (backup, faults) = (write_backup(&node, "backup"), DiskFaults::install(&mut node));
    for pattern in [CONFIG_FILE_NAME, IDENTITY_FILE_NAME] {
        DiskFaults::test_each_fault(|action, index| {
            reset_directory(&node, &old_files);
            let restore = || is_successful(&node, &["restore", &backup]);
            let (is_restored, is_hit) = faults.inject_fault(action, index, pattern, restore);
            assert!(is_restored || restore(), "{pattern} {action} {index}");
            assert_ne!(Config::load(&node.data_directory).unwrap().api_token, old_token, "{pattern} {action} {index}");
            is_hit
        });
    }
}

#[test]
fn restore_moves_corrupt_transfers_and_keeps_their_bytes() {
    let node = load_node(&extract_archive(5), "brewery");
    let (backup, path) = (write_backup(&node, "backup"), node.data_directory.join("transfers.sqlite"));
    for _ in 0..2 {
        assert!(!replace_ledger(&node, &backup).contains("corrupt"));
    }
    for intact_byte_count in [0, 4096] {
        let mut bytes = fs::read(&path).unwrap();
        bytes[intact_byte_count..].fill(0x5a);
        fs::write(&path, &bytes).unwrap();
        assert!(replace_ledger(&node, &backup).contains("transfers are corrupt"));
        assert!(read_files(&node).iter().any(|(other, content)| *other != path && *content == bytes));
    }
}

#[test]
fn symbolic_link_to_the_settings_stays() {
    let mut node = create_used_node();
    let (link, target) = (node.data_directory.join(CONFIG_FILE_NAME), node.data_directory.with_file_name("mill.toml"));
    fs::rename(&link, &target).unwrap();
    std::os::unix::fs::symlink("../mill.toml", &link).unwrap();
    replace_ledger(&node, &write_backup(&node, "backup"));
    replace_key(&mut node, &[]);
    assert!(link.is_symlink());
    assert!(fs::read_to_string(&target).unwrap().contains(&node.config.api_token));
}

#[test]
fn restore_beside_the_current_key_ends_the_tokens_and_invitations_of_a_replaced_one() {
    let mut node = create_used_node();
    let (old_config, old_backup) = (node.config.clone(), write_backup(&node, "old"));
    let mut files = read_files(&node);
    files.retain(|(path, _)| !path.ends_with(IDENTITY_FILE_NAME));
    replace_key(&mut node, &[]);
    files.extend(read_files(&node).into_iter().filter(|(path, _)| path.ends_with(IDENTITY_FILE_NAME)));
    let (backup, current_config) = (write_backup(&node, "backup"), node.config.clone());
    for backup in [&old_backup, &backup] {
        replace_ledger(&node, backup);
        assert_eq!(Config::load(&node.data_directory).unwrap().api_token, current_config.api_token);
    }
    for backup in [&old_backup, &backup] {
        reset_directory(&node, &files);
        assert!(replace_ledger(&node, backup).contains("API tokens"));
        let config = Config::load(&node.data_directory).unwrap();
        assert!(
            config.api_token != old_config.api_token && config.read_only_api_token != old_config.read_only_api_token
        );
        assert!(LocalSettings::load(&node.data_directory).unwrap().invitations.is_empty());
    }
}

#[test]
fn restore_refuses_invalid_settings_before_its_first_write() {
    let node = create_used_node();
    let (backup, path) = (write_backup(&node, "backup"), node.data_directory.join(CONFIG_FILE_NAME));
    take_ledger(&node);
    fs::write(&path, "").unwrap();
    let files = BTreeSet::from_iter(read_files(&node));
    assert!(node.run_failing(&["restore", &backup]).contains(CONFIG_FILE_NAME));
    assert!(BTreeSet::from_iter(read_files(&node)) == files);
    fs::remove_file(&path).unwrap();
    node.run_json(&["restore", &backup]);
}

#[test]
fn restored_node_announces_the_latest_profile() {
    let ([mut node, peer], trustline) = launch_pair();
    let backup = write_backup(&node, "backup");
    let wait_for_name = |name: &str| {
        wait_until("the peer has the name", || peer.get_trustline(trustline).unwrap().peer_name == name);
    };
    node.stop(Signal::TERM);
    Config { name: "Other".into(), ..node.config.clone() }.save(&node.data_directory).unwrap();
    node.start();
    wait_for_name("Other");
    crate::recovery::store_record(&node);
    for (edited_name, expected_name) in [(None, "Other"), (Some("Edited"), "Edited")] {
        node.stop(Signal::TERM);
        reset_directory(&node, &[]);
        node.run_json(&["restore", &backup]);
        let config = Config::load(&node.data_directory).unwrap();
        edited_name.inspect(|&name| Config { name: name.into(), ..config }.save(&node.data_directory).unwrap());
        node.start();
        wait_until("the node runs with that name", || {
            let status = node.client.get::<serde_json::Value>("/v1/status", &[]);
            status.is_ok_and(|status| status["name"] == expected_name && status["synced_count"] == 1)
        });
        wait_for_name(expected_name);
    }
}

#[test]
fn totals_from_before_and_after_a_key_replacement_do_not_add_up() {
    let mut node = TestNode::launch("Mill");
    let mut sum = TotalSum::default();
    sum.add_total(node.client.get("/v1/cleared/signed-total", &[]).unwrap()).unwrap();
    crate::keys::replace_running_key(&mut node);
    let result = sum.add_total(node.client.get("/v1/cleared/signed-total", &[]).unwrap());
    assert!(matches!(result, Err(TotalError::Duplicate(key)) if key == node.public_key), "{result:?}");
}

#[test]
fn written_off_firm_blocks_no_statement_after_a_lost_key() {
    let ([mut node, mut peer], trustline) = launch_pair();
    [&node, &peer].into_iter().for_each(|issuer| drop(issuer.post_invoice(trustline, "1", "5.00").unwrap()));
    wait_for_agreement(&node, &peer, trustline);
    peer.stop(Signal::TERM);
    node.run_json(&["write-off", &trustline.to_string()]);
    node.stop(Signal::TERM);
    fs::remove_file(node.data_directory.join(IDENTITY_FILE_NAME)).unwrap();
    let first_key = node.public_key.to_string();
    replace_key(&mut node, &["--lost-key", &first_key]);
    node.start();
    assert!(node.run_json(&["statement", "notices", "--allow-stale"]).to_string().contains(&peer.config.name));
}

#[test]
fn backup_is_refused_if_it_could_fill_the_disk_of_the_node() {
    let node = create_used_node();
    let disk = rustix::fs::statvfs(&node.data_directory).unwrap();
    // A sparse file stands for a database that is larger than the free space.
    let file = fs::File::create(node.data_directory.join("transfers.sqlite-wal")).unwrap();
    file.set_len((disk.f_bavail * disk.f_frsize * 2).min(1 << 43)).unwrap();
    let path = node.data_directory.with_file_name("backup");
    assert!(node.run_failing(&["backup", path.to_str().unwrap()]).contains("free bytes"));
}

#[test]
fn backup_of_a_read_only_directory_has_its_transfers() {
    let node = load_node(&extract_archive(5), "brewery");
    let set_mode = |mode| fs::set_permissions(&node.data_directory, fs::Permissions::from_mode(mode)).unwrap();
    set_mode(0o500);
    let backup = write_backup(&node, "backup");
    set_mode(0o700);
    reset_directory(&node, &[]);
    node.run_json(&["restore", &backup]);
    assert!(node.data_directory.join("transfers.sqlite").exists());
}

#[test]
fn restore_does_not_keep_the_key_of_an_abandoned_recovery() {
    let mut node = create_used_node();
    let (first_key, first_files) = (node.public_key.to_string(), read_files(&node));
    fs::remove_file(node.data_directory.join(IDENTITY_FILE_NAME)).unwrap();
    replace_key(&mut node, &["--lost-key", &first_key]);
    let abandoned_files = read_files(&node);
    reset_directory(&node, &first_files);
    let (key, backup) = (replace_key(&mut node, &[]), write_backup(&node, "backup"));
    reset_directory(&node, &abandoned_files);
    take_ledger(&node);
    let is_refused = !is_successful(&node, &["restore", &backup]);
    assert!(is_refused || read_signing_key(&node).to_string() == key, "the abandoned key stays");
}

#[test]
fn restore_ends_the_tokens_of_settings_that_are_two_keys_old() {
    let mut node = create_used_node();
    let first_config = node.config.clone();
    replace_key(&mut node, &[]);
    let backup = write_backup(&node, "backup");
    replace_key(&mut node, &[]);
    replace_ledger(&node, &backup);
    assert_eq!(Config::load(&node.data_directory).unwrap().api_token, node.config.api_token);
    first_config.save(&node.data_directory).unwrap();
    replace_ledger(&node, &backup);
    assert_ne!(Config::load(&node.data_directory).unwrap().api_token, first_config.api_token);
}

#[test]
fn killed_recover_can_be_repeated_after_any_write() {
    let ([mut node, peer], _) = launch_pair();
    crate::recovery::store_record(&node);
    node.stop(Signal::KILL);
    let (faults, address) = (DiskFaults::install(&mut node), peer.config.advertised_address.as_deref().unwrap());
    let recover = || is_successful(&node, &["recover", "--partner", address]);
    // The switch to WAL mode is among the first writes.
    for index in 0..20 {
        reset_directory(&node, &[]);
        assert_eq!(faults.inject_fault("kill", index, "/node", recover), (false, true));
        assert!(recover(), "kill at write {index}");
    }
}

#[test]
fn failed_write_in_the_conversion_of_a_restored_backup_leaves_it_intact() {
    let mut node = load_node(&extract_archive(5), "brewery");
    let (backup, faults) = (write_backup(&node, "backup"), DiskFaults::install(&mut node));
    reset_directory(&node, &[]);
    node.run_json(&["restore", &backup]);
    let files = read_files(&node);
    // It opens the ledger as a start does.
    let convert_ledger = || is_successful(&node, &["replace-key", "--yes"]);
    for index in 0..12 {
        reset_directory(&node, &files);
        assert!(faults.inject_fault("fail", index, "/node/ledger.sqlite", convert_ledger).1);
        assert!(convert_ledger() && convert_ledger(), "failure of write {index}");
    }
}

#[test]
fn daily_backup_restores_without_a_phrase_that_nobody_has_seen() {
    let (mut node, backup_directory) = (load_node(&extract_archive(5), "brewery"), tempfile::tempdir().unwrap());
    node.config.backup_directory = Some(backup_directory.path().into());
    node.save_config_and_start();
    wait_until("the backup is written", || node.run_json(&["recovery"])["daily_backup"]["written_at"].is_string());
    node.stop(Signal::KILL);
    reset_directory(&node, &[]);
    node.phrase.clear();
    let path = fs::read_dir(&backup_directory).unwrap().next().unwrap().unwrap().path();
    node.run_json(&["restore", path.to_str().unwrap()]);
}
