//! What the owner has stopped or withdrawn stays so after a crash, an old ledger or a restore.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::recovery::{has_attention_item, list_invoice_numbers};
use crate::support::{TestNode, launch_pair, open_trustline, wait_for_agreement, wait_until};

#[test]
fn retry_after_a_crash_is_not_withdrawn_as_unsent() {
    let (mut nodes, trustline) = launch_pair();
    for number in ["follower", "sequencer"] {
        nodes.reverse();
        let [node, peer] = &mut nodes;
        peer.send_signal(Signal::STOP);
        std::thread::scope(|scope| {
            scope.spawn(|| node.post_invoice(trustline, number, "5000.00"));
            wait_until("the invoice is sent", || node.get_status().pending_count == 1);
            node.send_signal(Signal::KILL);
        });
        node.wait_for_exit();
        node.start();
        assert_eq!(node.post_invoice(trustline, number, "5000.00").unwrap(), "queued");
        node.run_failing(&["withdraw", &peer.config.name, number]);
        peer.send_signal(Signal::CONT);
        assert_eq!(list_invoice_numbers(&wait_for_agreement(node, peer, trustline)).last().unwrap(), number);
    }
}

#[test]
fn repeat_of_a_document_that_was_withdrawn_by_force_is_not_withdrawn_as_unsent() {
    let ([mut sequencer, follower], trustline) = launch_pair();
    sequencer.send_signal(Signal::STOP);
    assert_eq!(follower.post_invoice(trustline, "1", "5.00").unwrap(), "queued");
    sequencer.stop(Signal::KILL);
    wait_until("the connection has ended", || follower.get_status().connected_count == 0);
    follower.run_json(&["withdraw", &sequencer.config.name, "1", "--force"]);
    follower.post_invoice(trustline, "1", "5.00").unwrap();
    assert!(follower.run_failing(&["withdraw", &sequencer.config.name, "1"]).contains("may have reached"));
}

#[test]
fn restored_node_without_holders_neither_clears_nor_sends_its_outbox_until_its_owner_confirms() {
    let (mut mill, [bakery, farm, mut kiosk]) =
        (TestNode::create("Mill"), ["Bakery", "Farm", "Kiosk"].map(TestNode::launch));
    mill.config.recovery_holder_count = Some(0);
    mill.save_config_and_start();
    let kiosk_trustline = open_trustline(&mill, &kiosk);
    let edges = [(&mill, &bakery), (&bakery, &farm), (&farm, &mill)];
    let trustlines = edges.map(|(creditor, debtor)| open_trustline(creditor, debtor));
    kiosk.stop(Signal::TERM);
    wait_until("the connection has ended", || mill.get_status().connected_count == 2);
    for number in ["kept", "withdrawn", "repeated"] {
        mill.post_invoice(kiosk_trustline, number, "5.00").unwrap();
    }
    let path = mill.data_directory.with_extension("backup");
    mill.run_json(&["backup", path.to_str().unwrap()]);
    mill.run_json(&["clearing", "off"]);
    for ((creditor, _), trustline) in edges.into_iter().zip(trustlines) {
        creditor.post_invoice(trustline, "loop", "100.00").unwrap();
    }
    mill.stop(Signal::KILL);
    fs::remove_dir_all(&mill.data_directory).unwrap();
    mill.run_json(&["restore", path.to_str().unwrap()]);
    kiosk.start();
    for _ in 0..2 {
        mill.start();
        wait_until("the trustlines are synced", || mill.get_status().synced_count == 3);
        assert_eq!((mill.get_status().clearing, mill.get_status().pending_count), (false, 3));
        assert!(has_attention_item(&mill, "restored"));
        mill.stop(Signal::TERM);
    }

    mill.start();
    wait_until("the trustlines are synced", || mill.get_status().synced_count == 3);
    assert_eq!(mill.run_json(&["outbox"])["items"][0]["reason"], json!("restored"));
    mill.run_json(&["withdraw", "Kiosk", "withdrawn"]);
    for number in ["new", "repeated"] {
        mill.post_invoice(kiosk_trustline, number, "5.00").unwrap();
    }
    mill.run_json(&["clearing", "on"]);
    assert_eq!(list_invoice_numbers(&wait_for_agreement(&mill, &kiosk, kiosk_trustline)), ["new", "repeated", "kept"]);
    assert!(!has_attention_item(&mill, "restored"));
    wait_until("the loop is cleared", || mill.get_status().statistics.committed_lift_count > 0);
}
