//! Firms without an open port, and firms that change their address.

use rustix::process::Signal;
use sinbrook_client::api::OwnAddresses;
use sinbrook_engine::transport::{ConnectionState, ConnectionStatus, DisconnectionCause};
use sinbrook_protocol::TrustlineId;
use sinbrook_store::address::format_relayed_address;

use crate::invitations::{check_trustline, create_invitation, launch_without_listener};
use crate::support::{TestNode, open_trustline, wait_for_agreement, wait_until};

pub fn launch_relay(name: &str) -> TestNode {
    let mut node = TestNode::create_with_options(name, &["--relay"]);
    node.start();
    node
}

pub fn get_addresses(node: &TestNode) -> OwnAddresses {
    serde_json::from_value(node.run_json(&["addresses"])).unwrap()
}

pub fn get_connection(node: &TestNode, trustline: TrustlineId) -> ConnectionStatus {
    node.get_trustline(trustline).unwrap().connection
}

pub fn get_relayed_address(node: &TestNode, relay: &TestNode) -> String {
    format_relayed_address(node.public_key, relay.config.advertised_address.as_ref().unwrap())
}

/// Opens a trustline with `relay`, and waits until `node` has learnt that it relays.
pub fn join_relay(node: &TestNode, relay: &TestNode) {
    open_trustline(relay, node);
    wait_until("the relay is known", || get_addresses(node).addresses.contains(&get_relayed_address(node, relay)));
}

#[track_caller]
pub fn wait_for_cause(node: &TestNode, trustline: TrustlineId, expected: DisconnectionCause) {
    wait_until(&format!("the cause is {expected:?}"), || get_connection(node, trustline).cause == Some(expected));
}

/// Restarts `node` on another address.
pub fn change_address(node: &mut TestNode) {
    node.stop(Signal::TERM);
    let config = TestNode::create("Unused").config.clone();
    (node.config.listen_address, node.config.advertised_address) = (config.listen_address, config.advertised_address);
    node.save_config_and_start();
}

#[test]
fn firms_without_ports_connect_by_invitation_and_survive_the_loss_of_a_relay() {
    let mut relays = ["Wholesaler", "Carrier"].map(launch_relay);
    let [mut mill, mut bakery] = ["Mill", "Bakery"].map(launch_without_listener);
    join_relay(&mill, &relays[0]);
    assert_eq!(bakery.run_json(&["accept", &create_invitation(&mill, &[]), "--yes"])["state"], "accepted");
    let trustline = check_trustline(&mill, &bakery);
    for node in [&mill, &bakery] {
        assert_eq!(get_connection(node, trustline).relay_address, relays[0].config.advertised_address);
    }
    wait_until("only the trustline's session remains", || get_addresses(&relays[0]).relayed_count == 1);
    assert_eq!(relays[0].get_status().trustline_count, 1);

    // The invitation did not name this relay.
    join_relay(&mill, &relays[1]);
    let address = relays[1].config.advertised_address.as_ref().unwrap();
    wait_until("it is announced", || crate::data_directory::has_stored_address(&bakery, address));
    relays[0].stop(Signal::KILL);
    for node in [&mut mill, &mut bakery] {
        node.stop(Signal::KILL);
        node.start();
    }
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(get_connection(&bakery, trustline).relay_address, relays[1].config.advertised_address);

    // A relay that hangs closes no connection.
    relays[0].start();
    relays[1].send_signal(Signal::STOP);
    mill.post_invoice(trustline, "2", "1.00").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(bakery.get_trustline(trustline).unwrap().balance.to_string(), "-121.00");
}

#[test]
fn inviter_without_an_address_dials_the_relay_of_the_invited_firm() {
    let relay = launch_relay("Wholesaler");
    let [mill, bakery] = ["Mill", "Bakery"].map(launch_without_listener);
    join_relay(&bakery, &relay);
    let invitation = create_invitation(&mill, &["--peer-address", &get_relayed_address(&bakery, &relay)]);
    assert_eq!(bakery.run_json(&["accept", &invitation, "--yes"])["state"], "waiting");
    check_trustline(&mill, &bakery);
}

#[test]
fn relay_forwards_only_to_connected_partners() {
    let (relay, mill) = (launch_relay("Wholesaler"), launch_without_listener("Mill"));
    let (mut bakery, cafe) = (launch_without_listener("Bakery"), TestNode::launch("Cafe"));
    open_trustline(&cafe, &mill);
    mill.open_side(&bakery, None);
    let trustline = bakery.open_side(&mill, None);
    wait_for_cause(&bakery, trustline, DisconnectionCause::NoAddress);

    let id = trustline.to_string();
    assert!(bakery.run_failing(&["dial", &id, &get_relayed_address(&cafe, &relay)]).contains("another firm"));
    assert!(bakery.run_failing(&["dial", &id, "mill@127.0.0.1:1"]).contains("host:port"));
    bakery.run_json(&["dial", &id, &get_relayed_address(&mill, &cafe)]);
    wait_for_cause(&bakery, trustline, DisconnectionCause::RelayUnreachable);
    bakery.run_json(&["dial", &id, &get_relayed_address(&mill, &relay)]);
    wait_for_cause(&bakery, trustline, DisconnectionCause::PeerOffline);

    join_relay(&mill, &relay);
    wait_for_agreement(&mill, &bakery, trustline);

    relay.run_json(&["close", "Mill"]);
    wait_until("the closure is saved", || relay.get_status().open_count == 0);
    bakery.stop(Signal::KILL);
    bakery.start();
    wait_for_cause(&bakery, trustline, DisconnectionCause::PeerOffline);
}

#[test]
fn firm_that_changes_its_address_is_found_through_its_relay_and_then_dialed_directly() {
    let (relay, mut mill) = (launch_relay("Wholesaler"), TestNode::launch("Mill"));
    let bakery = launch_without_listener("Bakery");
    join_relay(&mill, &relay);
    let trustline = open_trustline(&mill, &bakery);

    change_address(&mut mill);
    wait_for_agreement(&mill, &bakery, trustline);
    wait_until("the connection is direct", || get_connection(&bakery, trustline).state == ConnectionState::Direct);
    wait_until("the relay is free", || get_addresses(&relay).relayed_count == 0);
}

#[test]
fn dials_a_new_address_from_an_invitation_or_from_the_user() {
    let (mut mill, bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    let trustline = open_trustline(&mill, &bakery);

    change_address(&mut mill);
    bakery.run_json(&["accept", &create_invitation(&mill, &[]), "--yes"]);
    wait_for_agreement(&mill, &bakery, trustline);

    change_address(&mut mill);
    bakery.open_side(&mill, mill.config.advertised_address.as_deref());
    wait_for_agreement(&mill, &bakery, trustline);

    change_address(&mut mill);
    bakery.run_json(&["dial", "Mill", mill.config.advertised_address.as_ref().unwrap()]);
    wait_for_agreement(&mill, &bakery, trustline);
}

#[test]
fn shows_the_start_of_an_outage_across_a_restart() {
    let (mut mill, mut bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    let trustline = open_trustline(&mill, &bakery);
    mill.stop(Signal::KILL);
    wait_for_cause(&bakery, trustline, DisconnectionCause::Unreachable);
    let expected = get_connection(&bakery, trustline);

    bakery.stop(Signal::KILL);
    bakery.start();
    wait_for_cause(&bakery, trustline, DisconnectionCause::Unreachable);
    assert_eq!(get_connection(&bakery, trustline), expected);
    let table = String::from_utf8(bakery.build_command(&["connections"]).output().unwrap().stdout).unwrap();
    assert!(table.contains("does not answer"), "{table}");
}

#[test]
fn relay_ends_and_refuses_the_sessions_of_a_blocked_key() {
    for blocked_name in ["Mill", "Bakery"] {
        let (relay, [mill, mut bakery]) = (launch_relay("Carrier"), ["Mill", "Bakery"].map(launch_without_listener));
        join_relay(&mill, &relay);
        join_relay(&bakery, &relay);
        bakery.run_json(&["accept", &create_invitation(&mill, &[]), "--yes"]);
        let trustline = check_trustline(&mill, &bakery);
        relay.run_json(&["block", blocked_name]);
        wait_until("the session has ended", || get_addresses(&relay).relayed_count == 0);
        bakery.stop(Signal::KILL);
        bakery.start();
        for node in [&mill, &bakery] {
            let has_failed = || get_connection(node, trustline).cause > Some(DisconnectionCause::Connecting);
            wait_until("the relay has refused", has_failed);
        }
        relay.run_json(&["unblock", blocked_name]);
        wait_for_agreement(&mill, &bakery, trustline);
    }
}
