//! The whole data directory returns to an earlier state, as with a snapshot of a virtual machine.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_node::config::CONFIG_FILE_NAME;
use sinbrook_node::contacts::Contacts;
use sinbrook_protocol::TrustlineId;

use crate::data_directory::{read_files, reset_directory, write_backup};
use crate::invitations::create_invitation;
use crate::recovery::{has_attention_item, list_invoice_numbers, put_ledger, take_ledger};
use crate::support::{TestNode, create_pair, launch_pair, wait_for_agreement, wait_until};

/// Runs the command with `arguments`, and restarts `node` with the files that it had before.
fn roll_back_command(node: &mut TestNode, arguments: &[&str]) {
    let list_paths = |node: &TestNode| fs::read_dir(&node.data_directory).unwrap().map(|file| file.unwrap().path());
    node.stop(Signal::TERM);
    let snapshot: Vec<_> = list_paths(node).map(|path| (fs::read(&path).unwrap(), path)).collect();
    node.start();
    node.run_json(arguments);
    node.stop(Signal::TERM);
    list_paths(node).for_each(|path| fs::remove_file(path).unwrap());
    snapshot.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    node.start();
}

/// Returns whether the trustline still has `field` after a rollback of `command`, or the node asks for a confirmation.
fn is_kept_or_questioned(command: &str, field: &str) -> bool {
    let ([mut node, _peer], trustline) = launch_pair();
    roll_back_command(&mut node, &[command, &trustline.to_string()]);
    has_field_or_question(&node, trustline, field)
}

fn has_field_or_question(node: &TestNode, trustline: TrustlineId, field: &str) -> bool {
    let view: Value = node.client.get(&format!("/v1/trustlines/{trustline}"), &[]).unwrap();
    !view.get(field).unwrap().is_null() || has_attention_item(node, "restored")
}

#[test]
#[should_panic(expected = "bug 805")]
fn rollback_does_not_silently_undo_a_block() {
    assert!(is_kept_or_questioned("block", "block"), "bug 805: the block is gone");
}

#[test]
#[should_panic(expected = "bug 805")]
fn rollback_does_not_silently_undo_a_write_off() {
    assert!(is_kept_or_questioned("write-off", "write_off"), "bug 805: the write-off is gone");
}

#[test]
#[should_panic(expected = "bug 805")]
fn rollback_does_not_send_a_withdrawn_document() {
    let ([mut node, mut peer], trustline) = launch_pair();
    peer.stop(Signal::TERM);
    wait_until("the connection has ended", || node.get_status().connected_count == 0);
    node.post_invoice(trustline, "withdrawn", "5.00").unwrap();
    roll_back_command(&mut node, &["withdraw", &peer.config.name, "withdrawn", "--force"]);
    peer.start();
    let entries = wait_for_agreement(&node, &peer, trustline);
    assert!(list_invoice_numbers(&entries).is_empty(), "bug 805: the withdrawn invoice is saved");
}

/// Returns a running node on each side of a trustline in turn, with its peer.
fn launch_both_sides() -> impl Iterator<Item = ([TestNode; 2], TrustlineId)> {
    (0..2).map(|index| {
        let (mut nodes, trustline) = launch_pair();
        nodes.rotate_left(index);
        (nodes, trustline)
    })
}

pub fn wait_for_question(node: &TestNode) {
    wait_until("the node has restarted with clearing off", || {
        node.client.get::<Value>("/v1/clearing", &[]).is_ok_and(|clearing| clearing["enabled"] == false)
    });
    assert!(has_attention_item(node, "restored"));
}

#[test]
fn rollback_needs_a_confirmation_once_a_log_has_grown() {
    for ([mut node, mut peer], trustline) in launch_both_sides() {
        peer.stop(Signal::TERM);
        wait_until("the connection has ended", || node.get_status().connected_count == 0);
        node.post_invoice(trustline, "withdrawn", "5.00").unwrap();
        node.run_json(&["invite"]);
        node.stop(Signal::KILL);
        let snapshot = read_files(&node);
        node.start();
        node.run_json(&["withdraw", &peer.config.name, "withdrawn", "--force"]);
        peer.start();
        wait_for_agreement(&node, &peer, trustline);
        peer.post_invoice(trustline, "later", "1.00").unwrap();
        wait_for_agreement(&node, &peer, trustline);
        node.stop(Signal::KILL);
        reset_directory(&node, &snapshot);
        node.start();
        wait_for_question(&node);
        assert!(Contacts::load(&node.data_directory).unwrap().invitations.is_empty());
        node.run_json(&["clearing", "on"]);
        assert_eq!(list_invoice_numbers(&wait_for_agreement(&node, &peer, trustline)), ["later"]);
        node.stop(Signal::KILL);
        node.start();
        wait_for_agreement(&node, &peer, trustline);
        assert!(!has_attention_item(&node, "restored"));
    }
}

#[test]
fn trustline_that_is_newer_than_the_snapshot_proves_the_rollback() {
    for index in 0..2 {
        let mut nodes = create_pair();
        nodes.rotate_left(index);
        let [mut node, mut peer] = nodes;
        [&mut node, &mut peer].into_iter().for_each(TestNode::start);
        let invitation = create_invitation(&node, &[]);
        node.stop(Signal::TERM);
        let snapshot = read_files(&node);
        node.start();
        peer.run_json(&["accept", &invitation, "--yes"]);
        let trustline = TrustlineId::from_keys(node.public_key, peer.public_key);
        let entries = wait_for_agreement(&node, &peer, trustline);
        assert!(!has_attention_item(&node, "restored"));
        node.stop(Signal::TERM);
        reset_directory(&node, &snapshot);
        node.start();
        wait_for_question(&node);
        assert!(Contacts::load(&node.data_directory).unwrap().invitations.is_empty());
        assert!(wait_for_agreement(&node, &peer, trustline).starts_with(&entries));
    }
}

#[test]
fn old_ledger_moved_directory_and_power_loss_need_no_confirmation() {
    for ([mut node, peer], trustline) in launch_both_sides() {
        for case in ["old ledger", "no ledger", "moved directory", "power loss"] {
            node.stop(Signal::KILL);
            let (old_ledger, path) = (take_ledger(&node), node.data_directory.join("log-lengths"));
            let old_lengths = fs::read(&path).unwrap();
            put_ledger(&old_ledger);
            node.start();
            peer.post_invoice(trustline, case, "1.00").unwrap();
            wait_for_agreement(&node, &peer, trustline);
            node.stop(Signal::KILL);
            match case {
                "old ledger" => {
                    take_ledger(&node);
                    put_ledger(&old_ledger);
                }
                "no ledger" => drop(take_ledger(&node)),
                "moved directory" => reset_directory(&node, &read_files(&node)),
                _ => fs::write(&path, old_lengths).unwrap(),
            }
            node.start();
            wait_for_agreement(&node, &peer, trustline);
            assert!(!has_attention_item(&node, "restored"), "{case}");
        }
    }
}

/// Pauses `original` while a copy of its directory saves an invoice and writes `trustline` off. Returns once the
/// copy has stopped and the original has that invoice.
fn resume_after_copy(original: &TestNode, peer: &TestNode, trustline: TrustlineId) {
    let mut copy = TestNode::create(&original.config.name);
    original.send_signal(Signal::STOP);
    for (path, bytes) in read_files(original).iter().filter(|(path, _)| !path.ends_with(CONFIG_FILE_NAME)) {
        fs::write(copy.data_directory.join(path.file_name().unwrap()), bytes).unwrap();
    }
    copy.config.advertised_address = original.config.advertised_address.clone();
    copy.config.save(&copy.data_directory).unwrap();
    copy.start();
    copy.post_invoice(trustline, "copy", "1.00").unwrap();
    wait_for_agreement(&copy, peer, trustline);
    copy.run_json(&["write-off", &trustline.to_string()]);
    copy.stop(Signal::KILL);
    original.send_signal(Signal::CONT);
    wait_for_invoice(original, trustline, "copy");
}

fn wait_for_invoice(node: &TestNode, trustline: TrustlineId, number: &str) {
    wait_until("the node has the invoice", || {
        node.list_entries(trustline).is_ok_and(|entries| list_invoice_numbers(&entries) == [number])
    });
}

#[test]
fn original_that_resumes_after_its_copy_needs_no_confirmation() {
    for ([mut original, peer], trustline) in launch_both_sides() {
        resume_after_copy(&original, &peer, trustline);
        assert!(!has_attention_item(&original, "restored"));
        original.stop(Signal::KILL);
        original.start();
        wait_for_agreement(&original, &peer, trustline);
        assert!(!has_attention_item(&original, "restored"));
    }
}

/// For the original, this is the same as the rollback of a snapshot with its memory.
#[test]
#[should_panic(expected = "bug 805")]
fn rollback_does_not_silently_undo_a_write_off_in_a_resumed_process() {
    let ([original, peer], trustline) = launch_pair();
    resume_after_copy(&original, &peer, trustline);
    assert!(has_field_or_question(&original, trustline, "write_off"), "bug 805: the write-off is gone");
}

#[test]
fn signature_from_before_a_confirmed_restore_proves_no_rollback() {
    launch_both_sides().for_each(|(nodes, trustline)| show_withheld_entry(nodes, trustline));
}

/// The peer shows an entry that it withheld during the catch-up of the restored node. A real rollback follows.
fn show_withheld_entry([mut node, mut peer]: [TestNode; 2], trustline: TrustlineId) {
    let backup = write_backup(&node, "backup");
    peer.stop(Signal::TERM);
    let shorter_log = read_files(&peer);
    peer.start();
    node.post_invoice(trustline, "withheld", "1.00").unwrap();
    wait_for_agreement(&node, &peer, trustline);
    peer.stop(Signal::TERM);
    node.stop(Signal::TERM);
    let longer_log = read_files(&peer);
    reset_directory(&peer, &shorter_log);
    take_ledger(&node);
    node.run_json(&["restore", &backup]);
    node.start();
    peer.start();
    wait_for_agreement(&node, &peer, trustline);
    node.run_json(&["clearing", "on"]);
    peer.stop(Signal::TERM);
    node.stop(Signal::TERM);
    reset_directory(&peer, &longer_log);
    node.start();
    peer.start();
    wait_for_invoice(&node, trustline, "withheld");
    assert!(!has_attention_item(&node, "restored"), "the node asks again");

    node.stop(Signal::TERM);
    let snapshot = read_files(&node);
    node.start();
    // The catch-up has several batches.
    let build_invoice = |index: u32| json!({"trustline_id": trustline, "number": index.to_string(), "amount": "1"});
    let batch = json!({"items": Vec::from_iter((0..300).map(build_invoice))});
    peer.client.post::<Value>("/v1/invoices/batch", &batch).unwrap();
    wait_for_agreement(&node, &peer, trustline);
    node.stop(Signal::KILL);
    reset_directory(&node, &snapshot);
    node.start();
    wait_for_question(&node);
}
