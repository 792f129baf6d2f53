//! Admission and reconnection.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver};

use rustix::process::Signal;
use serde_json::json;
use sinbrook_reports::entries::EntryContent;

use crate::answers::list_field;
use crate::support::{TestNode, create_pair, launch_pair, open_trustline, wait_for_agreement, wait_until};

/// Forwards connections to `target`, but never closes one towards it. The receiver keeps those sockets open.
fn start_half_open_relay(target: SocketAddr) -> (String, Receiver<TcpStream>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let (sender, sockets) = mpsc::channel();
    std::thread::spawn(move || {
        for inbound in listener.incoming().map(Result::unwrap) {
            let outbound = TcpStream::connect(target).unwrap();
            for (source, sink) in [(&inbound, &outbound), (&outbound, &inbound)] {
                let (mut source, mut sink) = (source.try_clone().unwrap(), sink.try_clone().unwrap());
                std::thread::spawn(move || io::copy(&mut source, &mut sink));
            }
            sender.send(outbound).unwrap();
        }
    });
    (address, sockets)
}

#[test]
fn refuses_an_unknown_caller() {
    let [node, caller] = ["Bakery", "Caller"].map(TestNode::launch);
    caller.open_side(&node, node.config.advertised_address.as_deref());
    wait_until("the caller is refused", || caller.read_log().contains("the peer refused: no trustline"));
    assert_eq!(node.get_status().trustline_count, 0);
    assert_eq!(caller.get_status().connected_count, 0);
}

#[test]
fn does_not_connect_to_another_key_at_the_peer_address() {
    let [node, other] = ["Bakery", "Other"].map(TestNode::launch);
    other.open_side(&node, None);
    node.open_side(&TestNode::create("Mill"), other.config.advertised_address.as_deref());
    wait_until("the key is checked", || node.read_log().contains("has another key"));
    assert_eq!([&node, &other].map(|node| node.get_status().connected_count), [0, 0]);
}

#[test]
fn admits_a_peer_beside_silent_and_malformed_connections() {
    let [node, peer] = ["Bakery", "Mill"].map(TestNode::launch);
    let open_stream = || TcpStream::connect(node.config.listen_address.unwrap()).unwrap();
    let mut malformed = open_stream();
    malformed.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    let mut response = Vec::new();
    malformed.read_to_end(&mut response).unwrap();
    assert!(!response.starts_with(b"HTTP"));

    let [_silent, mut stalled]: [Vec<_>; 2] = [(); 2].map(|()| (0..300).map(|_| open_stream()).collect());
    stalled.iter_mut().for_each(|stream| stream.write_all(&[0x16]).unwrap());
    let trustline = open_trustline(&node, &peer);
    assert_eq!(node.post_invoice(trustline, "1", "1.00").unwrap(), "saved");
    assert_eq!(stalled[0].read(&mut [0]).unwrap(), 0, "the oldest stalled handshake is closed");
}

#[test]
fn replaces_a_half_open_connection_of_a_node_without_an_inbound_address() {
    for is_sequencer_dialing in [true, false] {
        let mut nodes = create_pair();
        nodes.rotate_left(usize::from(is_sequencer_dialing));
        let [mut listener, mut dialer] = nodes;
        let (relay_address, relayed_sockets) = start_half_open_relay(listener.config.listen_address.unwrap());
        listener.config.advertised_address = Some(relay_address);
        (dialer.config.listen_address, dialer.config.advertised_address) = (None, None);
        for node in [&mut listener, &mut dialer] {
            node.save_config_and_start();
        }
        let trustline = open_trustline(&listener, &dialer);

        dialer.stop(Signal::KILL);
        dialer.start();
        wait_for_agreement(&listener, &dialer, trustline);
        assert_eq!(listener.post_invoice(trustline, "1", "1.00").unwrap(), "saved");
        assert_eq!(relayed_sockets.try_iter().count(), 2, "the first dial after the restart is accepted");
    }
}

fn is_set_off(content: &EntryContent) -> bool {
    matches!(content, EntryContent::SetOff { .. })
}

#[test]
fn agrees_on_one_connection_when_both_ends_dial_at_once() {
    let (mut nodes, trustline) = launch_pair();
    for round in 0..6 {
        for node in &mut nodes {
            node.stop(Signal::KILL);
        }
        nodes.iter_mut().for_each(TestNode::spawn);
        wait_for_agreement(&nodes[0], &nodes[1], trustline);
        nodes[round % 2].post_invoice(trustline, &round.to_string(), "1.00").unwrap();
        let entries = wait_for_agreement(&nodes[0], &nodes[1], trustline);
        assert_eq!(entries.iter().filter(|entry| !is_set_off(&entry.content)).count(), 3 + round);
    }
}

#[test]
fn queues_invoices_while_one_end_is_isolated() {
    let ([sequencer, follower], trustline) = launch_pair();
    follower.send_signal(Signal::USR1);
    wait_until("the follower is isolated", || follower.read_log().contains("is_isolated=true"));
    assert_eq!(sequencer.post_invoice(trustline, "1", "1.00").unwrap(), "queued");
    assert_eq!(follower.post_invoice(trustline, "1", "1.00").unwrap(), "queued");
    follower.send_signal(Signal::USR2);
    let entries = wait_for_agreement(&sequencer, &follower, trustline);
    assert_eq!(entries.iter().filter(|entry| !is_set_off(&entry.content)).count(), 2 + 2);
    assert!(entries.len() <= 2 + 2 + 1);
    wait_until("both invoices are set off", || {
        list_field(&follower, "/v1/invoices", "remainder") == json!(["0.00", "0.00"])
    });
}

#[test]
fn announces_a_new_name_and_address_and_keeps_the_terms() {
    let ([mut node, peer], trustline) = launch_pair();
    node.stop(Signal::TERM);
    let moved = TestNode::create("Moved");
    node.config.name = moved.config.name.clone();
    node.config.listen_address = moved.config.listen_address;
    node.config.advertised_address = moved.config.advertised_address.clone();
    node.save_config_and_start();

    wait_until("the peer has the new name", || peer.get_trustline(trustline).unwrap().peer_name == "Moved");
    let view = peer.get_trustline(trustline).unwrap();
    assert_eq!(view.peer_address, moved.config.advertised_address);
    assert_eq!(view.payable_limit.to_string(), "1000000.00");
}
