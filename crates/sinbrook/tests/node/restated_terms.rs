//! No earlier request overrides terms that a later one has stated, even if that one changed nothing.

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_store::local_settings::LocalSettings;

use crate::acceptances::wait_for_answers;
use crate::data_directory::{reset_directory, write_backup};
use crate::invitations::{create_invitation, launch_without_listener};
use crate::support::{TestNode, launch_pair, open_trustline, wait_for_agreement};

fn import_opening_limit(node: &TestNode, dry_run: &str) -> Value {
    let text = b"account_code,granted_limit\nC-1,1000000\n";
    node.client.post_bytes::<Value>("/v1/accounts/import", &[("dry_run", dry_run)], text).unwrap()["items"][0].take()
}

/// Returns a firm whose acceptance of lower limits waits for the stopped inviter.
fn prepare_waiting_acceptance() -> ([TestNode; 2], TrustlineId) {
    let (mut inviter, node) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    let trustline = open_trustline(&node, &inviter);
    let address = node.config.advertised_address.as_deref().unwrap();
    let invitation = create_invitation(&inviter, &["--accepted-limit", "7", "--peer-address", address]);
    inviter.stop(Signal::TERM);
    assert_eq!(node.run_json(&["accept", &invitation, "--yes", "--account-code", "C-2"])["state"], "waiting");
    ([node, inviter], trustline)
}

#[test]
fn waiting_acceptance_keeps_a_later_limit_and_account_code() {
    let ([node, mut inviter], trustline) = prepare_waiting_acceptance();
    node.run_json(&["limit", "Mill", "--granted-limit", "20"]);
    node.run_json(&["account", "Mill", "C-3"]);
    inviter.start();
    wait_for_answers(&node);
    wait_for_agreement(&node, &inviter, trustline);
    let view = node.get_trustline(trustline).unwrap();
    assert_eq!((view.own.granted_limit, view.account_code.as_deref()), (Amount(2_000), Some("C-3")));
}

#[test]
fn unchanged_accounts_file_changes_no_offline_customer_after_a_restart() {
    let ([mut node, mut peer], trustline) = launch_pair();
    node.run_json(&["account", &trustline.to_string(), "C-1"]);
    peer.stop(Signal::TERM);
    node.stop(Signal::TERM);
    node.start();
    for _ in 0..2 {
        assert_eq!(import_opening_limit(&node, "true")["result"], "unchanged");
        let result = import_opening_limit(&node, "false");
        assert!(result["is_repeat"] == true && result["message"].to_string().contains("sent again"), "{result}");
    }
    assert_eq!(node.get_status().pending_count, 1);
}

#[test]
fn confirmed_restore_ends_a_waiting_acceptance() {
    let ([mut node, _inviter], _) = prepare_waiting_acceptance();
    let backup = write_backup(&node, "backup");
    node.stop(Signal::TERM);
    crate::recovery::take_ledger(&node);
    node.run_json(&["restore", &backup]);
    node.start();
    node.run_json(&["clearing", "on"]);
    assert!(LocalSettings::load(&node.data_directory).unwrap().invitations.is_empty());
}

#[test]
fn accounts_file_follows_a_change_that_only_the_peer_has() {
    let ([mut peer, mut node], trustline) = launch_pair();
    let id = trustline.to_string();
    node.run_json(&["account", &id, "C-1"]);
    node.stop(Signal::TERM);
    // These are also the files after a kill that precedes the peer's answer.
    let files = crate::data_directory::read_files(&node);
    node.start();
    wait_for_agreement(&node, &peer, trustline);
    node.run_json(&["limit", &id, "--granted-limit", "2000000"]);
    wait_for_agreement(&node, &peer, trustline);
    peer.stop(Signal::TERM);
    node.stop(Signal::KILL);
    reset_directory(&node, &files);
    node.start();
    assert_eq!(import_opening_limit(&node, "false")["result"], "queued");
}

/// Returns whether set-off is on after a node that accepts no connections has restored `backup`, and has reconnected
/// by an invitation.
fn reconnect_by_invitation(node: &mut TestNode, peer: &mut TestNode, backup: &str) -> bool {
    let trustline = TrustlineId::from_keys(node.public_key, peer.public_key);
    node.run_json(&["set-off", &trustline.to_string(), "--set-off", "on"]);
    wait_for_agreement(node, peer, trustline);
    node.stop(Signal::KILL);
    reset_directory(node, &[]);
    node.run_json(&["restore", backup]);
    peer.stop(Signal::TERM);
    let port = peer.config.listen_address.unwrap().port();
    let address = std::net::SocketAddr::new(crate::support::allocate_loopback_address().into(), port);
    (peer.config.listen_address, peer.config.advertised_address) = (Some(address), Some(address.to_string()));
    peer.save_config_and_start();
    node.start();
    node.run_json(&["clearing", "on"]);
    node.run_json(&["accept", &create_invitation(peer, &[]), "--yes"]);
    wait_for_agreement(node, peer, trustline);
    json!(node.get_trustline(trustline).unwrap())["set_off"]["enabled"].as_bool().unwrap()
}

#[test]
fn acceptance_on_an_old_backup_repeats_no_restriction_that_has_ended() {
    let (mut node, mut peer) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    let trustline = open_trustline(&peer, &node);
    node.run_json(&["set-off", &trustline.to_string(), "--set-off", "off"]);
    let backup = write_backup(&node, "backup");
    assert!(reconnect_by_invitation(&mut node, &mut peer, &backup));
}

#[test]
fn acceptance_of_a_trustline_that_the_backup_lacks_adds_no_default_restriction() {
    let (mut node, mut peer) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    node.client.put::<Value>("/v1/clearing", &json!({"default_set_off": {"enabled": false}})).unwrap();
    let backup = write_backup(&node, "backup");
    open_trustline(&peer, &node);
    assert!(reconnect_by_invitation(&mut node, &mut peer, &backup), "the default has replaced the terms");
}

#[test]
fn acceptance_keeps_a_dial_address_in_place_of_one_that_has_failed() {
    let (mut inviter, node) = (TestNode::create("Mill"), TestNode::launch("Bakery"));
    let closed_address = format!("{}:1", crate::support::allocate_loopback_address());
    let working_address = inviter.config.advertised_address.replace(closed_address);
    inviter.save_config_and_start();
    inviter.open_side(&node, None);
    let trustline = node.open_side(&inviter, working_address.as_deref());
    let own_address = node.config.advertised_address.as_deref().unwrap();
    node.run_json(&["accept", &create_invitation(&inviter, &["--peer-address", own_address]), "--yes"]);
    wait_for_answers(&node);
    wait_for_agreement(&node, &inviter, trustline);
    let record =
        sinbrook_store::database::Reader::open(&node.data_directory).unwrap().read_trustlines().unwrap().remove(0);
    assert_eq!(record.dial_address, working_address);
}
