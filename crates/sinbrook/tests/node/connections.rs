//! Peers find each other again, and a missing connection has the right cause.

use std::fs;
use std::io::Read;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::mpsc;

use rustix::net::{AddressFamily, SocketType};
use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_engine::transport::DisconnectionCause;
use sinbrook_platform::descriptors::raise_open_file_limit;
use sinbrook_protocol::{Digest, Identity, Signer, TrustlineId};

use crate::disk_faults::compile_library;
use crate::invitations::{check_trustline, create_invitation, launch_without_listener};
use crate::keys::replace_key;
use crate::recovery::{has_attention_item, take_ledger};
use crate::relays::{change_address, get_addresses, get_connection, join_relay, launch_relay, wait_for_cause};
use crate::support::{
    TestNode, allocate_loopback_address, launch_pair, open_trustline, wait_for_agreement, wait_until,
};

/// Returns two firms without ports whose trustline passes `relay`, of which the first is a partner.
fn launch_relayed_pair(relay: &TestNode) -> ([TestNode; 2], TrustlineId) {
    let [mill, bakery] = ["Mill", "Bakery"].map(launch_without_listener);
    join_relay(&mill, relay);
    bakery.run_json(&["accept", &create_invitation(&mill, &[]), "--yes"]);
    let trustline = check_trustline(&mill, &bakery);
    ([mill, bakery], trustline)
}

#[test]
fn approval_refuses_the_blocked_key_and_that_of_another_firm() {
    let [mill, bakery, cafe] = ["Mill", "Bakery", "Cafe"].map(TestNode::launch);
    let [_, trustline] = [&bakery, &cafe].map(|peer| open_trustline(&mill, peer));
    mill.run_json(&["block", "Bakery"]);
    let key = bakery.public_key.to_string();
    assert!(mill.run_failing(&["approve-key", "Bakery", &key]).contains("the blocked key"));
    assert!(mill.run_failing(&["approve-key", "Cafe", &key]).contains("another firm"));
    wait_for_agreement(&mill, &cafe, trustline);

    // A wrong approval can be undone.
    mill.run_json(&["approve-key", "Bakery", &TestNode::create("Unused").public_key.to_string()]);
    mill.run_json(&["unblock", "Bakery"]);
    mill.run_json(&["approve-key", "Bakery", &key]);
    check_trustline(&mill, &bakery);
}

#[test]
fn partners_of_a_relay_follow_its_new_address() {
    let mut relay = launch_relay("Wholesaler");
    let ([mill, bakery], trustline) = launch_relayed_pair(&relay);
    join_relay(&bakery, &relay);
    change_address(&mut relay);
    for partner in [&mill, &bakery] {
        partner.run_json(&["dial", "Wholesaler", relay.config.advertised_address.as_ref().unwrap()]);
    }
    let is_relayed = || get_connection(&mill, trustline).relay_address == relay.config.advertised_address;
    wait_until("the trustline passes the new address", is_relayed);
}

#[test]
fn relay_announces_that_it_has_closed_and_reopened() {
    let (relay, mill) = (launch_relay("Wholesaler"), launch_without_listener("Mill"));
    join_relay(&mill, &relay);
    for (command, expected_count) in [("close", 0), ("reopen", 1)] {
        relay.run_json(&[command, "Mill"]);
        wait_until("the change is announced", || get_addresses(&mill).addresses.len() == expected_count);
    }
}

#[test]
fn firm_without_a_listener_finds_the_relay_that_works_after_losing_its_ledger() {
    let mut relays = ["First", "Second"].map(launch_relay);
    let ([mill, mut bakery], trustline) = launch_relayed_pair(&relays[0]);
    join_relay(&mill, &relays[1]);
    let address = relays[1].config.advertised_address.clone();
    wait_until("it is announced", || crate::data_directory::has_stored_address(&bakery, address.as_ref().unwrap()));
    relays[0].stop(Signal::KILL);
    wait_until("the trustline has moved", || get_connection(&bakery, trustline).relay_address == address);
    crate::recovery::store_record(&bakery);
    bakery.stop(Signal::TERM);
    take_ledger(&bakery);
    bakery.start();
    wait_for_agreement(&mill, &bakery, trustline);
}

#[test]
fn concurrent_acceptances_through_a_relay_all_succeed() {
    let (relay, mill) = (launch_relay("Wholesaler"), launch_without_listener("Mill"));
    join_relay(&mill, &relay);
    let launch_firm = |_| (launch_without_listener("Firm"), json!({"invitation": create_invitation(&mill, &[])}));
    let firms = Vec::from_iter((0..24).map(launch_firm));
    std::thread::scope(|scope| {
        for (firm, request) in &firms {
            scope.spawn(move || firm.client.post::<Value>("/v1/invitations/accept", request).unwrap());
        }
    });
    wait_until("all trustlines are synced", || mill.get_status().synced_count == 25);
}

#[test]
fn redial_does_not_wait_for_the_first_dials_of_silent_peers() {
    raise_open_file_limit().unwrap();
    let (hub, mut bakery) = (launch_without_listener("Hub"), TestNode::launch("Bakery"));
    let trustline = open_trustline(&bakery, &hub);
    // A listener whose backlog is full drops each SYN.
    let socket = rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    rustix::net::bind(&socket, &std::net::SocketAddrV4::new(allocate_loopback_address(), 0)).unwrap();
    rustix::net::listen(&socket, 0).unwrap();
    let listener = TcpListener::from(socket);
    let address = listener.local_addr().unwrap();
    let _backlog = TcpStream::connect(address).unwrap();
    let mut last_trustline = trustline;
    for batch in 0..6 {
        let build_item = |index| json!({"peer_key": format!("{batch:032x}{index:032x}"), "address": address});
        let request = json!({"items": Vec::from_iter((0..1_000).map(build_item))});
        let response: Value = hub.client.post("/v1/trustlines/batch", &request).unwrap();
        last_trustline = response["items"][999]["trustline_id"].as_str().unwrap().parse().unwrap();
    }
    bakery.stop(Signal::KILL);
    // In one queue, this dial would start after that of the last silent peer, and that of its successor much later.
    wait_for_cause(&hub, trustline, DisconnectionCause::Unreachable);
    bakery.start();
    wait_for_agreement(&hub, &bakery, trustline);
    assert_eq!(get_connection(&hub, last_trustline).cause, Some(DisconnectionCause::Connecting));
}

#[test]
fn listener_reports_that_a_peer_has_not_approved_its_key() {
    let (mut mill, bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    let trustline = open_trustline(&mill, &bakery);
    mill.stop(Signal::TERM);
    replace_key(&mut mill, &[]);
    mill.start();
    wait_for_cause(&mill, trustline, DisconnectionCause::KeyRefused);
}

#[test]
fn delayed_handshake_of_an_earlier_run_is_no_duplicate() {
    let (mill, mut bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    let trustline = open_trustline(&mill, &bakery);
    let proxy = TcpListener::bind((allocate_loopback_address(), 0)).unwrap();
    bakery.run_json(&["dial", "Mill", &proxy.local_addr().unwrap().to_string()]);
    bakery.stop(Signal::TERM);
    bakery.start();
    let (mut client, mut server) =
        (proxy.accept().unwrap().0, TcpStream::connect(mill.config.listen_address.unwrap()).unwrap());
    drop(proxy);
    let (mut source, mut sink) = (server.try_clone().unwrap(), client.try_clone().unwrap());
    let (sender, server_end) = mpsc::channel();
    std::thread::spawn(move || {
        std::io::copy(&mut source, &mut sink).ok();
        sender.send(std::io::copy(&mut source, &mut std::io::sink()).is_ok())
    });
    let mut buffer = [0; 4096];
    let byte_count = client.read(&mut buffer).unwrap();
    std::io::Write::write_all(&mut server, &buffer[..byte_count]).unwrap();
    // The end of the TLS handshake has under 240 bytes, and the request over 120.
    let mut delayed_bytes = Vec::new();
    wait_until("the admission request is sent", || {
        client.set_nonblocking(true).unwrap();
        client.read_to_end(&mut delayed_bytes).is_ok() || delayed_bytes.len() > 280
    });
    bakery.stop(Signal::KILL);
    bakery.start();
    wait_for_agreement(&mill, &bakery, trustline);
    client.read_to_end(&mut delayed_bytes).ok();
    std::io::Write::write_all(&mut server, &delayed_bytes).ok();
    server.shutdown(Shutdown::Write).ok();
    server_end.recv().unwrap();
    assert!(!has_attention_item(&mill, "duplicate_node") && !has_attention_item(&bakery, "duplicate_node"));
}

#[test]
fn new_name_is_announced_after_a_start_with_an_empty_ledger() {
    let ([mut node, peer], trustline) = launch_pair();
    node.stop(Signal::TERM);
    take_ledger(&node);
    node.config.name = "Renamed".into();
    node.save_config_and_start();
    wait_until("the name is announced", || peer.get_trustline(trustline).unwrap().peer_name == "Renamed");
}

#[test]
fn node_serves_and_stops_while_its_log_is_not_read() {
    let node = TestNode::create("Mill");
    let (_reader, writer) = std::io::pipe().unwrap();
    rustix::fs::fcntl_setfl(&writer, rustix::fs::OFlags::NONBLOCK).unwrap();
    while rustix::io::write(&writer, &[b'\n'; 4096]).is_ok() {}
    rustix::fs::fcntl_setfl(&writer, rustix::fs::OFlags::empty()).unwrap();
    let mut process = node.build_command(&["run", "--supervised"]).stderr(Stdio::from(writer)).spawn().unwrap();
    let client = node.client.with_timeout(std::time::Duration::from_secs(1));
    wait_until("the API answers", || client.get::<Value>("/health", &[]).is_ok());
    rustix::process::kill_process(rustix::process::Pid::from_child(&process), Signal::TERM).unwrap();
    wait_until("the node exits", || process.try_wait().unwrap().is_some());
    assert!(process.wait().unwrap().success());
}

#[test]
fn original_lists_a_copy_that_has_dialed_it() {
    let (mill, bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    open_trustline(&mill, &bakery);
    drop(bakery);
    let mut copy = crate::keys::copy_node(&mill, "Mill");
    copy.spawn();
    assert_eq!(copy.wait_for_exit().code(), Some(1));
    assert!(has_attention_item(&mill, "duplicate_node"));
}

#[test]
fn restore_is_listed_without_a_trustline() {
    let mut copy = crate::keys::copy_node(&TestNode::launch("Mill"), "Mill");
    copy.start();
    assert!(has_attention_item(&copy, "restored"));
}

#[test]
fn stop_signal_ends_clearing_before_the_requests() {
    let mut node = TestNode::launch("Mill");
    let mut stream = TcpStream::connect(node.config.api_address).unwrap();
    let headers =
        format!("Authorization: Bearer {}\r\nContent-Length: 9\r\nExpect: 100-continue", node.config.api_token);
    std::io::Write::write_all(&mut stream, format!("POST /v1/invoices HTTP/1.1\r\n{headers}\r\n\r\n").as_bytes())
        .unwrap();
    stream.read_exact(&mut [0; 12]).unwrap();
    assert!(node.stop(Signal::TERM).success());
    let [clearing_end, api_end] =
        ["clearing has ended", "the API has stopped"].map(|line| node.read_log().find(line).unwrap());
    assert!(clearing_end < api_end);
}

#[test]
fn stalled_resolver_leaves_threads_for_payments() {
    let (mut mill, bakery) = (TestNode::create("Mill"), TestNode::launch("Bakery"));
    let log_path = mill.data_directory.with_file_name("lookups");
    mill.environment =
        vec![("LD_PRELOAD", compile_library(&mill, "stalled_resolver.c")), ("LOOKUP_LOG_PATH", log_path.clone())];
    mill.start();
    let trustline = open_trustline(&mill, &bakery);
    let generate_key = |index: u32| Identity::from_seed(Digest::compute(&[&index.to_le_bytes()]).0).get_public_key();
    let peer_keys = Vec::from_iter((0..600).map(generate_key));
    let items = peer_keys.iter().map(|key| json!({"peer_key": key, "address": "firm.invalid:1"}));
    mill.client.post::<Value>("/v1/trustlines/batch", &json!({"items": Vec::from_iter(items)})).unwrap();
    // Dials start in order, so this one follows those that need a lookup.
    let absent = TestNode::create("Cafe");
    let last_trustline = mill.open_side(&absent, absent.config.advertised_address.as_deref());
    wait_for_cause(&mill, last_trustline, DisconnectionCause::Unreachable);
    wait_until("a lookup has started", || log_path.exists());
    let lookup_count = fs::metadata(log_path).unwrap().len();
    assert!(lookup_count <= 128, "{lookup_count} lookups");
    mill.post_invoice(trustline, "1", "5.00").unwrap();
    mill.run_json(&["confirm-payment", &trustline.to_string(), "P-1", "--amount", "5.00", "--unannounced"]);
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(mill.get_trustline(trustline).unwrap().balance.0, 0);
}
