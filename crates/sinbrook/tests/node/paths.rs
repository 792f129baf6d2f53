//! Slow and stalled links, the choice between paths, and nodes that hang or lack file descriptors.

use std::net::TcpStream;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, Signal, getrlimit, prlimit};
use serde_json::{Value, json};
use sinbrook_engine::transport::{ConnectionState, DisconnectionCause};
use sinbrook_protocol::{Amount, TrustlineId};

use crate::invitations::launch_without_listener;
use crate::proxy::Proxy;
use crate::relays::{get_connection, get_relayed_address, join_relay, launch_relay, wait_for_cause};
use crate::support::{TestNode, create_pair, open_trustline, wait_for_agreement, wait_until, wait_with_timeout};

/// Only bounds a failing test that waits for heartbeats.
const HEARTBEAT_WAIT_TIMEOUT: Duration = Duration::from_secs(180);

fn post_invoices(node: &TestNode, trustline: TrustlineId, count: usize) {
    let build_invoice = |index| json!({"trustline_id": trustline, "number": format!("{index:060}"), "amount": "1.00"});
    let items = Vec::from_iter((0..count).map(build_invoice));
    let response: Value = node.client.post("/v1/invoices/batch", &json!({"items": items})).unwrap();
    assert!(response["items"][0]["state"].is_string(), "{response}");
}

/// Returns a mill behind a proxy, a bakery that cannot be dialed, and a relay of the mill.
fn launch_proxied_firms() -> (Proxy, [TestNode; 3], TrustlineId) {
    let (mut mill, bakery, relay) =
        (TestNode::create("Mill"), launch_without_listener("Bakery"), launch_relay("Carrier"));
    let proxy = Proxy::launch_node(&mut mill);
    join_relay(&mill, &relay);
    let trustline = open_trustline(&mill, &bakery);
    (proxy, [mill, bakery, relay], trustline)
}

#[test]
fn slow_link_delivers_frames_that_take_longer_than_the_timeout() {
    let [mut sequencer, mut follower] = create_pair();
    let proxy = Proxy::launch_node(&mut sequencer);
    follower.start_without_listener();
    let trustline = open_trustline(&sequencer, &follower);

    proxy.lock_state().bytes_per_second = Some(1000);
    post_invoices(&follower, trustline, 120);
    assert_eq!(wait_for_agreement(&sequencer, &follower, trustline).len(), 2 + 120);
    assert_eq!(proxy.lock_state().connection_count, 1);
}

#[test]
fn invitation_and_invoice_pass_a_link_with_a_round_trip_of_eight_seconds() {
    let check_link = |listener_index| {
        let mut nodes = create_pair();
        nodes.rotate_left(listener_index);
        let [mut listener, mut dialer] = nodes;
        Proxy::launch_node(&mut listener).lock_state().latency = Duration::from_secs(4);
        dialer.start_without_listener();
        let invitation = listener.run_json(&["invite", "--granted-limit", "100", "--accepted-limit", "100"]);
        dialer.run_json(&["accept", invitation["invitation"].as_str().unwrap(), "--yes"]);
        let trustline = TrustlineId::from_keys(listener.public_key, dialer.public_key);
        assert_eq!(dialer.post_invoice(trustline, "1", "10.00").unwrap(), "queued");
        wait_with_timeout("the invoice is saved", HEARTBEAT_WAIT_TIMEOUT, || {
            dialer.get_trustline(trustline).is_ok_and(|view| view.pending_count == 0 && view.balance == Amount(1_000))
        });
    };
    std::thread::scope(|scope| (0..2).for_each(|index| drop(scope.spawn(move || check_link(index)))));
}

#[test]
fn idle_firm_that_cannot_be_dialed_notices_a_stalled_link() {
    let mut relay = TestNode::create_with_options("Carrier", &["--relay"]);
    let proxy = Proxy::launch_node(&mut relay);
    let [mill, bakery] = ["Mill", "Bakery"].map(launch_without_listener);
    join_relay(&mill, &relay);
    mill.open_side(&bakery, None);
    wait_until("both ends are idle", || mill.get_status().idle && relay.get_status().idle);

    proxy.stall_connections();
    let relay_trustline = TrustlineId::from_keys(relay.public_key, mill.public_key);
    assert_eq!(relay.post_invoice(relay_trustline, "1", "10.00").unwrap(), "queued");
    let trustline = bakery.open_side(&mill, Some(&get_relayed_address(&mill, &relay)));
    wait_for_cause(&bakery, trustline, DisconnectionCause::PeerUnresponsive);
    wait_with_timeout("the mill has dialed its relay again", HEARTBEAT_WAIT_TIMEOUT, || {
        let cause = get_connection(&bakery, trustline).cause;
        assert_ne!(cause, Some(DisconnectionCause::PeerOffline));
        cause.is_none()
    });
    assert_eq!(wait_for_agreement(&relay, &mill, relay_trustline).len(), 2 + 1);
}

#[test]
fn path_that_stalls_after_its_handshake_is_replaced_by_a_relay() {
    let (proxy, [mill, bakery, _relay], trustline) = launch_proxied_firms();
    proxy.lock_state().max_bytes = Some(4000);
    post_invoices(&bakery, trustline, 100);
    assert_eq!(wait_for_agreement(&mill, &bakery, trustline).len(), 2 + 100);
}

#[test]
fn relayed_trustline_returns_to_the_direct_path() {
    let (proxy, [_mill, mut bakery, _relay], trustline) = launch_proxied_firms();
    bakery.stop(Signal::TERM);
    proxy.lock_state().is_refusing = true;
    bakery.start();
    wait_until("a direct dial has failed beside the relayed connection", || {
        bakery.read_log().split_once("relay_address=").is_some_and(|(_, rest)| rest.contains("cannot connect"))
    });
    assert_eq!(get_connection(&bakery, trustline).state, ConnectionState::Relayed);
    proxy.lock_state().is_refusing = false;
    wait_until("the connection is direct", || get_connection(&bakery, trustline).state == ConnectionState::Direct);
}

#[test]
fn command_reports_a_node_that_hangs() {
    let node = TestNode::launch("Mill");
    node.send_signal(Signal::STOP);
    assert!(node.run_failing(&["status", "--timeout-seconds", "1"]).contains("has not answered for 1 s"));
}

#[test]
fn refuses_to_start_with_too_few_file_descriptors() {
    let node = TestNode::create("Mill");
    let script = r#"ulimit -n 48 && exec "$0" run --data-directory "$1""#;
    let mut command = Command::new("sh");
    let output =
        command.args(["-c", script, env!("CARGO_BIN_EXE_sinbrook")]).arg(&node.data_directory).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("the limit of open files is 48"), "{output:?}");
}

#[test]
fn api_answers_and_names_the_limit_while_peers_lack_file_descriptors() {
    let (mill, mut bakery) = (TestNode::launch("Mill"), launch_without_listener("Bakery"));
    let trustline = open_trustline(&mill, &bakery);
    bakery.stop(Signal::TERM);
    wait_for_cause(&mill, trustline, DisconnectionCause::NoAddress);
    let limit = Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) };
    prlimit(Some(mill.get_pid()), Resource::Nofile, limit).unwrap();
    let sockets = Vec::from_iter((0..150).map(|_| TcpStream::connect(mill.config.listen_address.unwrap()).unwrap()));

    wait_for_cause(&mill, trustline, DisconnectionCause::FileLimit);
    assert_eq!(mill.run_json(&["invoice", "Bakery", "1", "10"])["state"], "queued");
    assert!(mill.run_json(&["attention"]).to_string().contains("limit of open files"));
    assert_eq!(mill.read_log().matches("the limit of 128 open files").count(), 1);
    drop(sockets);
    bakery.start();
    assert_eq!(wait_for_agreement(&mill, &bakery, trustline).len(), 2 + 1);
}
