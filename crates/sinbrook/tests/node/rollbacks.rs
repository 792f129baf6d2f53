//! The whole data directory returns to an earlier state, as with a snapshot of a virtual machine.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;
use sinbrook_node::contacts::Contacts;
use sinbrook_protocol::TrustlineId;

use crate::data_directory::{read_files, reset_directory};
use crate::recovery::{has_attention_item, list_invoice_numbers, put_ledger, take_ledger};
use crate::support::{TestNode, launch_pair, wait_for_agreement, wait_until};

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
    let view: Value = node.client.get(&format!("/v1/trustlines/{trustline}"), &[]).unwrap();
    !view.get(field).unwrap().is_null() || has_attention_item(&node, "restored")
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

fn wait_for_question(node: &TestNode) {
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
