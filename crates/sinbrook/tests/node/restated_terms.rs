//! No earlier request overrides terms that a later one has stated, even if that one changed nothing.

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::{Amount, TrustlineId};
use sinbrook_store::local_settings::LocalSettings;

use crate::data_directory::{reset_directory, write_backup};
use crate::invitations::{create_invitation, launch_without_listener};
use crate::support::{TestNode, launch_pair, open_trustline, wait_for_agreement, wait_until};

const OPENING_LIMIT: Amount = Amount(100_000_000);

fn import_opening_limit(node: &TestNode) -> Value {
    let text = b"account_code,granted_limit\nC-1,1000000\n";
    node.client.post_bytes::<Value>("/v1/accounts/import", &[], text).unwrap()["items"][0]["result"].clone()
}

/// Returns an invitation of `node` that has only the limits in `options`.
fn invite_peer(node: &TestNode, options: &[&str]) -> String {
    node.run_json(&[&["invite"], options].concat())["invitation"].as_str().unwrap().to_owned()
}

/// Returns a firm whose acceptance of lower limits waits for the stopped inviter.
fn prepare_waiting_acceptance() -> ([TestNode; 2], TrustlineId) {
    let (nodes, trustline, _) = prepare_acceptance(&["--granted-limit", "500", "--accepted-limit", "7"]);
    (nodes, trustline)
}

/// Returns a firm whose acceptance waits for the stopped inviter, and the invitation, which has `options`.
fn prepare_acceptance(options: &[&str]) -> ([TestNode; 2], TrustlineId, String) {
    let (mut inviter, node) = (launch_without_listener("Mill"), TestNode::launch("Bakery"));
    let trustline = open_trustline(&node, &inviter);
    node.run_json(&["account", &trustline.to_string(), "C-1"]);
    let address = node.config.advertised_address.as_deref().unwrap();
    let invitation = invite_peer(&inviter, &[options, &["--peer-address", address]].concat());
    inviter.stop(Signal::TERM);
    assert_eq!(node.run_json(&["accept", &invitation, "--yes", "--account-code", "C-2"])["state"], "waiting");
    ([node, inviter], trustline, invitation)
}

fn finish_acceptance(node: &TestNode, inviter: &mut TestNode, trustline: TrustlineId) {
    inviter.start();
    wait_until("no acceptance waits", || LocalSettings::load(&node.data_directory).unwrap().acceptances.is_empty());
    wait_for_agreement(node, inviter, trustline);
}

#[test]
fn restated_limit_ends_a_waiting_acceptance_on_each_route() {
    for route in ["limit", "accounts", "opening"] {
        let ([node, mut inviter], trustline) = prepare_waiting_acceptance();
        match route {
            "limit" => drop(node.run_json(&["limit", "Mill", "--granted-limit", "1000000"])),
            "accounts" => assert_eq!(import_opening_limit(&node), "saved"),
            _ => drop(node.open_side(&inviter, None)),
        }
        finish_acceptance(&node, &mut inviter, trustline);
        assert_eq!(node.get_trustline(trustline).unwrap().own.granted_limit, OPENING_LIMIT, "{route}");
    }
}

#[test]
fn waiting_acceptance_outlasts_other_terms_and_keeps_a_later_account_code() {
    let ([node, mut inviter], trustline) = prepare_waiting_acceptance();
    node.run_json(&["set-off", "Mill", "--set-off", "on"]);
    node.run_json(&["account", "Mill", "C-3"]);
    finish_acceptance(&node, &mut inviter, trustline);
    let view = node.get_trustline(trustline).unwrap();
    assert_eq!((view.own.granted_limit, view.account_code.as_deref()), (Amount(700), Some("C-3")));
}

#[test]
fn restated_limit_ends_only_an_invitation_with_another_limit() {
    let ([node, peer], trustline) = launch_pair();
    let [other, equal] = ["5", "1000000"].map(|limit| invite_peer(&node, &["--granted-limit", limit]));
    node.run_json(&["limit", &trustline.to_string(), "--granted-limit", "1000000"]);
    assert!(peer.run_failing(&["accept", &other, "--yes"]).contains("closed or changed after"));
    peer.run_json(&["accept", &equal, "--yes"]);
}

/// Restarts `node` while its peer is offline, and imports the stored limit twice.
fn repeat_import_after_restart(node: &mut TestNode) {
    node.stop(Signal::TERM);
    node.start();
    (0..2).for_each(|_| assert_eq!(import_opening_limit(node), "queued"));
}

#[test]
fn unchanged_accounts_file_after_a_restart_ends_only_an_invitation_with_another_limit() {
    let ([mut node, mut peer], trustline) = launch_pair();
    node.run_json(&["account", &trustline.to_string(), "C-1"]);
    let [other, equal] = ["5", "1000000"].map(|limit| invite_peer(&node, &["--granted-limit", limit]));
    peer.stop(Signal::TERM);
    repeat_import_after_restart(&mut node);
    peer.start();
    assert!(peer.run_failing(&["accept", &other, "--yes"]).contains("closed or changed after"));
    peer.run_json(&["accept", &equal, "--yes"]);
}

#[test]
fn unchanged_accounts_file_after_a_restart_ends_only_an_acceptance_with_another_limit() {
    for (offered_limit, expected_limit) in [("1000000", Amount(700)), ("5", OPENING_LIMIT)] {
        let ([mut node, mut inviter], trustline, _) =
            prepare_acceptance(&["--accepted-limit", offered_limit, "--granted-limit", "7"]);
        repeat_import_after_restart(&mut node);
        finish_acceptance(&node, &mut inviter, trustline);
        let terms = node.get_trustline(trustline).unwrap().own;
        assert_eq!((terms.granted_limit, terms.accepted_limit), (OPENING_LIMIT, expected_limit));
    }
}

#[test]
fn restore_ends_a_waiting_acceptance_whose_terms_may_have_changed_since() {
    let ([mut node, _inviter], _, _) = prepare_acceptance(&["--accepted-limit", "7"]);
    let backup = write_backup(&node, "backup");
    node.stop(Signal::TERM);
    crate::recovery::take_ledger(&node);
    node.run_json(&["restore", &backup]);
    assert!(LocalSettings::load(&node.data_directory).unwrap().acceptances.is_empty());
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
    assert_eq!(import_opening_limit(&node), "queued");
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
    peer.config.save(&peer.data_directory).unwrap();
    peer.start();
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
    inviter.config.save(&inviter.data_directory).unwrap();
    inviter.start();
    inviter.open_side(&node, None);
    let trustline = node.open_side(&inviter, working_address.as_deref());
    let own_address = node.config.advertised_address.as_deref().unwrap();
    node.run_json(&["accept", &create_invitation(&inviter, &["--peer-address", own_address]), "--yes"]);
    wait_until("no acceptance waits", || LocalSettings::load(&node.data_directory).unwrap().acceptances.is_empty());
    wait_for_agreement(&node, &inviter, trustline);
    let record =
        sinbrook_store::database::Reader::open(&node.data_directory).unwrap().read_trustlines().unwrap().remove(0);
    assert_eq!(record.dial_address, working_address);
}
