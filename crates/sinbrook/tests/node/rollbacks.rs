//! The whole data directory returns to an earlier state, as with a snapshot of a virtual machine.

use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::recovery::{has_attention_item, list_invoice_numbers};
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
