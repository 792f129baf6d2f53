//! Host names with several addresses or a slow name server, and what a terminal or a simple client does to a node.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::path::PathBuf;

use rustix::process::Signal;
use serde_json::json;

use crate::disk_faults::compile_library;
use crate::relays::get_relayed_address;
use crate::support::{TestNode, launch_pair, wait_for_agreement};

/// Makes `node` resolve every name to the IP addresses of `hosts`, until the returned file is deleted.
fn set_resolver(node: &mut TestNode, hosts: &[SocketAddr]) -> PathBuf {
    let [answer_path, log_path] = ["answer", "lookups"].map(|name| node.data_directory.with_file_name(name));
    let addresses = hosts.iter().map(|host| format!("{}\n", host.ip()));
    fs::write(&answer_path, addresses.collect::<String>()).unwrap();
    let library = compile_library(node, "stalled_resolver.c");
    node.environment =
        vec![("LD_PRELOAD", library), ("LOOKUP_ANSWER_PATH", answer_path.clone()), ("LOOKUP_LOG_PATH", log_path)];
    answer_path
}

#[test]
fn dials_the_second_address_of_a_name_if_another_node_answers_at_the_first() {
    let [mut mill, mut bakery, mut stranger] = ["Mill", "Bakery", "Stranger"].map(TestNode::create);
    let port = bakery.config.listen_address.unwrap().port();
    stranger.config.listen_address = stranger.config.listen_address.map(|address| SocketAddr::new(address.ip(), port));
    (mill.config.listen_address, mill.config.advertised_address) = (None, None);
    [&mill, &stranger].into_iter().for_each(|node| node.config.save(&node.data_directory).unwrap());
    set_resolver(&mut mill, &[&stranger, &bakery].map(|node| node.config.listen_address.unwrap()));
    [&mut mill, &mut bakery, &mut stranger].into_iter().for_each(TestNode::start);
    bakery.open_side(&mill, None);
    wait_for_agreement(&mill, &bakery, mill.open_side(&bakery, Some(&format!("bakery.test:{port}"))));
}

#[test]
fn answers_a_call_of_its_relay_while_the_name_server_is_down() {
    let mut relay = TestNode::create_with_options("Relay", &["--relay"]);
    let [mut mill, mut bakery] = ["Mill", "Bakery"].map(TestNode::create);
    let relayed_address = get_relayed_address(&mill, &relay);
    relay.config.advertised_address = Some(format!("relay.test:{}", relay.config.listen_address.unwrap().port()));
    (mill.config.listen_address, mill.config.advertised_address) = (None, None);
    (bakery.config.listen_address, bakery.config.advertised_address) = (None, None);
    [&mill, &bakery, &relay].into_iter().for_each(|node| node.config.save(&node.data_directory).unwrap());
    let hosts = [relay.config.listen_address.unwrap()];
    let [answer_path, ..] = [&mut mill, &mut bakery, &mut relay].map(|node| set_resolver(node, &hosts));
    [&mut mill, &mut bakery, &mut relay].into_iter().for_each(TestNode::start);
    relay.open_side(&mill, None);
    wait_for_agreement(&mill, &relay, mill.open_side(&relay, relay.config.advertised_address.as_deref()));

    fs::remove_file(answer_path).unwrap();
    mill.open_side(&bakery, None);
    wait_for_agreement(&mill, &bakery, bakery.open_side(&mill, Some(&relayed_address)));
}

#[test]
fn init_refuses_to_advertise_a_wildcard() {
    let node = TestNode::create("Mill");
    fs::remove_dir_all(&node.data_directory).unwrap();
    for address in ["0.0.0.0:7420", "[::]:7420"] {
        let message =
            node.run_failing(&["init", "--name", "Mill", "--currency", "EUR", "--advertised-address", address]);
        assert!(message.contains("is a wildcard") && !node.data_directory.exists(), "{message}");
    }
}

#[test]
fn answers_a_client_that_has_closed_its_sending_side() {
    let ([mill, _bakery], trustline) = launch_pair();
    let body = json!({"trustline_id": trustline, "number": "1", "amount": "5.00"}).to_string();
    let headers = format!("Authorization: Bearer {}\r\nContent-Length: {}", mill.config.api_token, body.len());
    let (mut stream, mut response) = (TcpStream::connect(mill.config.api_address).unwrap(), String::new());
    write!(stream, "POST /v1/invoices HTTP/1.1\r\nHost: localhost\r\n{headers}\r\n\r\n{body}").unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    stream.read_to_string(&mut response).unwrap();
    assert!(response.starts_with("HTTP/1.1 20"), "{response:?}");
}

#[test]
fn hangup_stops_a_node_cleanly_unless_it_is_ignored() {
    let mut node = TestNode::launch("Mill");
    node.send_signal(Signal::HUP);
    // The node inherits the disposition of the test process, which ignores the signal under `nohup`.
    if sinbrook_platform::signals::is_signal_ignored(tokio::signal::unix::SignalKind::hangup()) {
        assert_eq!(node.get_status().trustline_count, 0);
    } else {
        assert!(node.wait_for_exit().success() && node.read_log().contains("the node has stopped"));
    }
}
