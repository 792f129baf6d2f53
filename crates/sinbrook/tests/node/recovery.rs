//! Restarts, crashes and lost disks.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use rustix::process::{Resource, Rlimit, Signal, prlimit};
use serde_json::{Value, json};
use sinbrook_protocol::TrustlineId;
use sinbrook_reports::entries::{EntryContent, LogEntry};
use sinbrook_store::database::LEDGER_FILE_NAME;

use crate::invitations::launch_without_listener;
use crate::support::{TestNode, create_pair, get_error, launch_pair, open_trustline, wait_for_agreement, wait_until};

pub fn list_invoice_numbers(entries: &[LogEntry]) -> Vec<String> {
    let get_number = |entry: &LogEntry| match &entry.content {
        EntryContent::Invoice { number, .. } => Some(number.clone()),
        _ => None,
    };
    entries.iter().filter_map(get_number).collect()
}

/// Removes the ledger's files, and returns their contents.
pub fn take_ledger(node: &TestNode) -> Vec<(PathBuf, Vec<u8>)> {
    let files = fs::read_dir(&node.data_directory).unwrap().map(Result::unwrap);
    let ledger_files = files.filter(|file| file.file_name().to_str().unwrap().starts_with(LEDGER_FILE_NAME));
    let ledger: Vec<_> = ledger_files.map(|file| (file.path(), fs::read(file.path()).unwrap())).collect();
    ledger.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    ledger
}

/// Returns once the connected holders of `node` have its whole recovery record.
pub fn store_record(node: &TestNode) {
    wait_until("a holder has the record", || {
        let expected_count = node.get_status().synced_count.clamp(1, 3) as usize;
        let status: Value = node.client.post("/v1/recovery/store", &()).unwrap();
        status["holders"].as_array().unwrap().iter().filter(|holder| holder["current"] == true).count()
            >= expected_count
    });
}

pub fn put_ledger(ledger: &[(PathBuf, Vec<u8>)]) {
    ledger.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
}

#[test]
fn queues_invoices_across_restarts_while_the_peer_is_stopped() {
    let ([mut sequencer, mut follower], trustline) = launch_pair();
    assert!(follower.stop(Signal::TERM).success());
    assert_eq!(sequencer.post_invoice(trustline, "S1", "10.00").unwrap(), "queued");
    sequencer.stop(Signal::KILL);

    follower.start();
    assert_eq!(get_error(follower.list_entries(trustline)), (503, "catching_up".into()));
    assert!(!follower.get_trustline(trustline).unwrap().synced);
    assert_eq!(follower.post_invoice(trustline, "F1", "4.00").unwrap(), "queued");
    follower.stop(Signal::KILL);

    follower.start();
    sequencer.start();
    assert_eq!(list_invoice_numbers(&wait_for_agreement(&sequencer, &follower, trustline)).len(), 2);
    assert_eq!(sequencer.get_trustline(trustline).unwrap().balance.to_string(), "6.00");
}

#[test]
fn damaged_page_stops_the_node_and_its_partner_returns_the_ledger() {
    let ([mut node, peer], trustline) = launch_pair();
    assert_eq!(node.post_invoice(trustline, "1", "10.00").unwrap(), "saved");
    store_record(&node);
    assert!(node.stop(Signal::TERM).success());
    let path = node.data_directory.join(LEDGER_FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    let offsets = Vec::from_iter((0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(b"local/locator")));
    offsets.into_iter().for_each(|offset| bytes[offset + 12] ^= 1);
    fs::write(&path, bytes).unwrap();
    assert!(node.run_failing(&["run"]).contains("Move the files ledger.sqlite* elsewhere"));

    take_ledger(&node);
    node.start();
    assert_eq!(list_invoice_numbers(&wait_for_agreement(&node, &peer, trustline)), ["1"]);
}

#[test]
fn keeps_every_accepted_invoice_when_killed_under_load() {
    let (mut nodes, trustline) = launch_pair();
    let mut accepted = BTreeSet::new();
    for round in 0..4 {
        let entry_count = nodes[0].get_trustline(trustline).unwrap().entry_count;
        let victim = &nodes[round % 2];
        std::thread::scope(|scope| {
            let posters = [0, 1, 2, 3].map(|poster| {
                let node = &nodes[poster % 2];
                scope.spawn(move || {
                    let mut numbers = Vec::new();
                    for number in (0..).map(|index| format!("{round}-{poster}-{index}")) {
                        let state = node.post_invoice(trustline, &number, "1.00").ok();
                        numbers.extend(state.is_some().then_some(number));
                        if state.as_deref() != Some("saved") {
                            break;
                        }
                    }
                    numbers
                })
            });
            wait_until("invoices flow", || victim.get_trustline(trustline).unwrap().entry_count > entry_count + 40);
            victim.send_signal(Signal::KILL);
            accepted.extend(posters.into_iter().flat_map(|poster| poster.join().unwrap()));
        });
        nodes[round % 2].wait_for_exit();
        nodes[round % 2].start();
        let numbers = list_invoice_numbers(&wait_for_agreement(&nodes[0], &nodes[1], trustline));
        let saved: BTreeSet<_> = numbers.iter().cloned().collect();
        assert_eq!(saved.len(), numbers.len(), "an invoice is in the log twice");
        assert_eq!(accepted.difference(&saved).next(), None);
    }
}

#[test]
fn catches_up_from_an_old_or_empty_disk_on_either_side() {
    let (mut nodes, trustline) = launch_pair();
    for (index, is_empty) in [(0, false), (1, false), (0, true), (1, true)] {
        nodes[index].stop(Signal::KILL);
        let old_ledger = take_ledger(&nodes[index]);
        put_ledger(&old_ledger);
        nodes[index].start();
        wait_for_agreement(&nodes[0], &nodes[1], trustline);
        let number = format!("{index}-{is_empty}");
        for node in &nodes {
            node.post_invoice(trustline, &number, "3.00").unwrap();
        }
        let expected = wait_for_agreement(&nodes[0], &nodes[1], trustline);
        store_record(&nodes[index]);

        nodes[index].stop(Signal::KILL);
        take_ledger(&nodes[index]);
        (!is_empty).then(|| put_ledger(&old_ledger));
        nodes[index].start();
        assert!(wait_for_agreement(&nodes[0], &nodes[1], trustline).starts_with(&expected));
        assert!(!has_attention_item(&nodes[index], "restored"));
        assert_eq!(get_error(nodes[index].post_invoice(trustline, &number, "4.00")), (409, "conflict".into()));
    }
}

#[test]
fn firm_that_nobody_can_dial_finds_its_holders_after_losing_the_ledger() {
    check_lost_ledger_without_inbound_connection(launch_without_listener("Bakery"));
}

/// As behind NAT, its listener does not show that the peer can reach it.
#[test]
fn firm_with_a_listener_finds_its_holders_after_losing_the_ledger() {
    check_lost_ledger_without_inbound_connection(TestNode::launch("Bakery"));
}

fn check_lost_ledger_without_inbound_connection(mut node: TestNode) {
    let mut peer = TestNode::launch("Mill");
    let trustline = open_trustline(&peer, &node);
    assert_eq!(node.post_invoice(trustline, "1", "5.00").unwrap(), "saved");
    store_record(&node);
    peer.stop(Signal::KILL);
    node.stop(Signal::KILL);
    take_ledger(&node);
    node.start();

    assert_eq!(get_error(node.list_entries(trustline)), (503, "catching_up".into()));
    for number in ["1", "2"] {
        assert_eq!(node.post_invoice(trustline, number, "5.00").unwrap(), "queued");
    }
    peer.start();
    assert_eq!(list_invoice_numbers(&wait_for_agreement(&node, &peer, trustline)), ["1", "2"]);
}

#[test]
fn keeps_the_clearing_switch_across_an_empty_disk_until_the_owner_edits_the_settings() {
    let ([mut node, peer], trustline) = launch_pair();
    let config_text = fs::read(node.data_directory.join("config.toml")).unwrap();
    for is_enabled in [true, false] {
        store_record(&node);
        node.client.put::<Value>("/v1/clearing", &json!({"enabled": is_enabled})).unwrap();
        assert_eq!(node.get_status().clearing, is_enabled);
        node.stop(Signal::KILL);
        take_ledger(&node);
        node.start();
        wait_for_agreement(&node, &peer, trustline);
        assert_eq!((node.get_status().clearing, has_attention_item(&node, "restored")), (is_enabled, false));
    }
    assert_eq!(fs::read(node.data_directory.join("config.toml")).unwrap(), config_text);
    for is_enabled in [false, true] {
        node.stop(Signal::KILL);
        node.config.clearing = is_enabled;
        node.save_config_and_start();
        assert_eq!(node.get_status().clearing, is_enabled);
    }
}

#[test]
fn refuses_a_second_process_on_one_directory() {
    let node = TestNode::launch("Bakery");
    let output = node.build_command(&["run"]).output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("already running"), "{output:?}");
    assert_eq!(node.get_status().name, "Bakery");
}

#[test]
fn stops_without_an_answer_when_the_ledger_cannot_be_written() {
    let (mut nodes, trustline) = launch_pair();
    for index in 0..2 {
        let limit = Rlimit { current: Some(4096), maximum: Some(4096) };
        prlimit(Some(nodes[index].get_pid()), Resource::Fsize, limit).unwrap();
        let result = nodes[index].post_invoice(trustline, "1", "5.00");
        assert!(result.is_err(), "{result:?}");
        assert_eq!(nodes[index].wait_for_exit().code(), Some(1));
        assert!(nodes[index].read_log().contains("cannot write the ledger"));

        nodes[index].start();
        nodes[index].post_invoice(trustline, "1", "5.00").unwrap();
        assert_eq!(list_invoice_numbers(&wait_for_agreement(&nodes[0], &nodes[1], trustline)).len(), index + 1);
    }
}

pub fn has_attention_item(node: &TestNode, kind: &str) -> bool {
    node.run_json(&["attention"])["items"].as_array().unwrap().iter().any(|item| item["kind"] == kind)
}

#[test]
fn copy_of_a_running_node_stops_and_is_reported() {
    let mut nodes = [TestNode::launch("Mill"), launch_without_listener("Bakery")];
    let trustline = open_trustline(&nodes[0], &nodes[1]);
    // The bakery's copy dials the mill. The mill's copy can dial only its own former address.
    for index in [0, 1] {
        nodes[index].stop(Signal::TERM);
        let mut copy = TestNode::create("Copy");
        for file in fs::read_dir(&nodes[index].data_directory).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), copy.data_directory.join(file.file_name())).unwrap();
        }
        copy.config.save(&copy.data_directory).unwrap();
        nodes[index].start();
        let entries = wait_for_agreement(&nodes[0], &nodes[1], trustline);

        copy.spawn();
        assert_eq!(copy.wait_for_exit().code(), Some(1));
        assert!(copy.read_log().contains("another node is running with this firm's key"));
        assert_eq!(wait_for_agreement(&nodes[0], &nodes[1], trustline), entries);
    }
    assert!(nodes[0].read_log().contains("a second process with this node's key"));
    assert!(nodes.iter().all(|node| has_attention_item(node, "duplicate_node")));
}

/// Stops `node`, replaces its ledger with `ledger`, and returns the one that it had.
fn swap_ledger(node: &mut TestNode, ledger: &[(PathBuf, Vec<u8>)]) -> Vec<(PathBuf, Vec<u8>)> {
    node.stop(Signal::TERM);
    let earlier_ledger = take_ledger(node);
    put_ledger(ledger);
    earlier_ledger
}

/// Returns a pair whose logs only their own disks have.
pub fn launch_pair_without_holders() -> ([TestNode; 2], TrustlineId) {
    let mut nodes = create_pair();
    for node in &mut nodes {
        node.config.recovery_holder_count = Some(0);
        node.save_config_and_start();
    }
    let trustline = open_trustline(&nodes[0], &nodes[1]);
    (nodes, trustline)
}

#[test]
fn blocked_key_has_no_violation() {
    let (mut nodes, trustline) = launch_pair_without_holders();
    let old_ledgers = nodes.each_mut().map(|node| swap_ledger(node, &[]));
    old_ledgers.iter().for_each(|ledger| put_ledger(ledger));
    let save_invoice = |nodes: &mut [TestNode; 2], number| {
        nodes.iter_mut().for_each(TestNode::start);
        nodes[0].post_invoice(trustline, number, "1.00").unwrap();
        wait_for_agreement(&nodes[0], &nodes[1], trustline);
    };
    save_invoice(&mut nodes, "first branch");
    let newer_ledgers = [0, 1].map(|index| swap_ledger(&mut nodes[index], &old_ledgers[index]));
    save_invoice(&mut nodes, "second branch");
    swap_ledger(&mut nodes[0], &newer_ledgers[0]);
    nodes[0].start();
    let get_violation = || nodes[1].get_trustline(trustline).unwrap().violation;
    wait_until("the logs conflict", || get_violation().is_some());
    nodes[1].run_json(&["block", &trustline.to_string()]);
    assert_eq!(get_violation(), None);
}

#[test]
fn both_owners_learn_of_conflicting_logs() {
    for (index, extra_count) in [(0, 0), (0, 2), (1, 2)] {
        let (mut nodes, trustline) = launch_pair_without_holders();
        let old_ledgers = nodes.each_mut().map(|node| swap_ledger(node, &[]));
        old_ledgers.iter().for_each(|ledger| put_ledger(ledger));
        nodes.iter_mut().for_each(TestNode::start);
        (0..=extra_count)
            .for_each(|number| drop(nodes[0].post_invoice(trustline, &format!("lost {number}"), "1.00").unwrap()));
        let first_entries = wait_for_agreement(&nodes[0], &nodes[1], trustline);

        let newer_ledgers = [0, 1].map(|index| swap_ledger(&mut nodes[index], &old_ledgers[index]));
        nodes.iter_mut().for_each(TestNode::start);
        nodes[1].post_invoice(trustline, "other branch", "2.00").unwrap();
        wait_for_agreement(&nodes[0], &nodes[1], trustline);

        swap_ledger(&mut nodes[index], &newer_ledgers[index]);
        nodes[index].start();
        wait_until("both report the conflict", || nodes.iter().all(|node| has_attention_item(node, "log_conflict")));

        swap_ledger(&mut nodes[1 - index], &[]);
        nodes[1 - index].start();
        nodes[1 - index].run_json(&["clearing", "on"]);
        assert_eq!(wait_for_agreement(&nodes[0], &nodes[1], trustline), first_entries);
        assert!(!nodes.iter().any(|node| has_attention_item(node, "log_conflict")));
    }
}

/// A firm whose partners all run release 0.4.0 has no holder either.
#[test]
fn firm_without_holders_keeps_the_addresses_of_its_partners_after_losing_the_ledger() {
    let ([mut node, mut peer], trustline) = launch_pair_without_holders();
    let read_copy = || fs::read_to_string(node.data_directory.join("holders.json")).unwrap_or_default();
    wait_until("holders.json has the peer's address", || read_copy().contains(&peer.public_key.to_string()));
    peer.stop(Signal::KILL);
    node.stop(Signal::TERM);
    take_ledger(&node);
    node.start();
    assert!(node.get_trustline(trustline).is_ok(), "the node has no partner to dial");
}
