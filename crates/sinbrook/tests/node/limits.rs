//! Clients that stall, at a node with 1 GiB of address space.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::TcpStream;

use rustix::process::{Resource, Rlimit, prlimit};
use serde_json::{Value, json};
use sinbrook_platform::descriptors::raise_open_file_limit;
use sinbrook_protocol::TrustlineId;

use crate::support::{TestNode, get_error, launch_pair, wait_for_agreement, wait_until};

fn launch_limited_pair() -> ([TestNode; 2], TrustlineId) {
    raise_open_file_limit().unwrap();
    let (nodes, trustline) = launch_pair();
    prlimit(Some(nodes[0].get_pid()), Resource::As, Rlimit { current: Some(1 << 30), maximum: Some(1 << 30) }).unwrap();
    (nodes, trustline)
}

/// Sends a request that declares `declared_bytes` of body, but has only `sent_bytes`.
fn send_partial_request(node: &TestNode, target: &str, declared_bytes: usize, sent_bytes: usize) -> TcpStream {
    let mut stream = TcpStream::connect(node.config.api_address).unwrap();
    let token = &node.config.api_token;
    let head =
        format!("{target} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {declared_bytes}\r\n\r\n");
    stream.write_all(head.as_bytes()).unwrap();
    // A refusal closes the connection.
    stream.write_all(&vec![b' '; sent_bytes]).ok();
    stream
}

fn read_status_codes(streams: &[TcpStream]) -> Vec<u16> {
    let read_status_code = |mut stream: &TcpStream| {
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).unwrap();
        str::from_utf8(&status_line[9..]).unwrap().parse::<u16>().unwrap()
    };
    streams.iter().map(read_status_code).collect::<BTreeSet<_>>().into_iter().collect()
}

#[track_caller]
fn assert_serving(node: &TestNode, trustline: TrustlineId) {
    let mut stream = TcpStream::connect(node.config.api_address).unwrap();
    stream.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(read_status_codes(&[stream]), [200]);
    node.post_invoice(trustline, "beside stalled clients", "1.00").unwrap();
}

#[test]
fn stalled_large_bodies_are_refused_or_time_out() {
    let ([node, _peer], trustline) = launch_limited_pair();
    let requests = [vec![("POST /v1/imports", 32 << 20); 28], vec![("POST /v1/invoices", 2 << 20); 600]].concat();
    let send_request = |(target, byte_count)| send_partial_request(&node, target, byte_count, byte_count - 1);
    let streams: Vec<_> = requests.into_iter().map(send_request).collect();
    assert_serving(&node, trustline);
    assert_eq!(read_status_codes(&streams), [408, 503]);
    assert_eq!(read_status_codes(&[send_partial_request(&node, "POST /v1/invoices", 2 << 20, 2 << 20)]), [400]);
}

#[test]
fn silent_connections_and_stalled_small_bodies_keep_no_client_out() {
    let ([node, _peer], trustline) = launch_limited_pair();
    let silent_streams: Vec<_> = (0..6_000).map(|_| TcpStream::connect(node.config.api_address).unwrap()).collect();
    assert_serving(&node, trustline);
    drop(silent_streams);
    let streams: Vec<_> = (0..4_200).map(|_| send_partial_request(&node, "POST /v1/invoices", 100, 1)).collect();
    assert_serving(&node, trustline);
    assert_eq!(read_status_codes(&streams)[0], 408);
    node.run_json(&["status"]);
}

#[test]
fn silent_connections_do_not_count_as_unfinished_requests() {
    let ([node, _peer], trustline) = launch_limited_pair();
    let mut streams: Vec<_> = (0..600).map(|_| TcpStream::connect(node.config.api_address).unwrap()).collect();
    assert_serving(&node, trustline);
    streams[0].write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(read_status_codes(&streams[..1]), [200]);
}

#[test]
fn unread_exports_are_refused_beyond_the_limit() {
    let ([node, peer], trustline) = launch_limited_pair();
    // The statement must exceed the socket buffers.
    for batch in 0..12 {
        let build_invoice =
            |index| json!({"trustline_id": trustline, "number": format!("{batch}-{index:0190}"), "amount": "1"});
        node.client
            .post::<Value>("/v1/invoices/batch", &json!({"items": Vec::from_iter((0..1_000).map(build_invoice))}))
            .unwrap();
    }
    wait_for_agreement(&node, &peer, trustline);
    let target = format!("GET /v1/statements/counterparty?trustline_id={trustline}");
    let streams: Vec<_> = (0..100).map(|_| send_partial_request(&node, &target, 0, 0)).collect();
    assert_eq!(read_status_codes(&streams), [200, 503]);
    assert_serving(&node, trustline);
    drop(streams);
    assert_eq!(read_status_codes(&[send_partial_request(&node, &target, 0, 0)]), [200]);
}

#[test]
fn concurrent_queries_are_all_answered() {
    let ([node, _peer], _) = launch_limited_pair();
    let streams: Vec<_> = (0..900).map(|_| send_partial_request(&node, "GET /v1/invoices", 0, 0)).collect();
    assert_eq!(read_status_codes(&streams), [200]);
}

#[test]
fn unread_pages_are_refused_beyond_the_limit() {
    let ([node, _peer], trustline) = launch_limited_pair();
    let items = Vec::from_iter((0..1_000).map(|index| json!({"peer_key": format!("{index:064x}")})));
    node.client.post::<Value>("/v1/trustlines/batch", &json!({"items": items})).unwrap();
    let request =
        format!("GET /v1/trustlines?limit=1000 HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", node.config.api_token);
    let send_request = |_| {
        let mut stream = TcpStream::connect(node.config.api_address).unwrap();
        // Several pages must exceed the socket buffers.
        stream.write_all(request.repeat(8).as_bytes()).unwrap();
        stream
    };
    let streams: Vec<_> = (0..130).map(send_request).collect();
    let read_page = || node.client.get::<Value>("/v1/trustlines", &[("limit", "1000")]);
    wait_until("a page is refused", || read_page().is_err_and(|error| get_error::<()>(Err(error)).0 == 503));
    assert_serving(&node, trustline);
    drop(streams);
    wait_until("a page is served", || read_page().is_ok());
}

#[test]
fn concurrent_changes_of_the_contacts_share_a_thread() {
    let ([node, _peer], trustline) = launch_limited_pair();
    let create_invitations =
        || (0..4).for_each(|_| drop(node.client.post::<Value>("/v1/invitations", &json!({})).unwrap()));
    std::thread::scope(|scope| (0..64).for_each(|_| drop(scope.spawn(create_invitations))));
    assert_serving(&node, trustline);
}

#[test]
fn neighbour_cannot_grow_the_log_without_moving_money() {
    let ([node, peer], trustline) = launch_pair();
    for limit in 1..=1_000 {
        let change = json!({"granted_limit": limit.to_string()});
        peer.client.put::<Value>(&format!("/v1/trustlines/{trustline}/limits"), &change).ok();
    }
    let entry_count = wait_for_agreement(&node, &peer, trustline).len();
    assert!(entry_count < 1_000, "bug 620: the peer added {entry_count} entries without an amount");
}

#[test]
fn backups_and_lists_succeed_at_the_lowest_file_limit() {
    let ([mut node, _peer], trustline) = launch_pair();
    node.post_invoice(trustline, "1", "1.00").unwrap();
    // The restart of a key replacement divides the new limit.
    prlimit(Some(node.get_pid()), Resource::Nofile, Rlimit { current: Some(128), maximum: Some(128) }).unwrap();
    crate::keys::replace_running_key(&mut node);
    let connect_client = || {
        Some(send_partial_request(&node, "GET /v1/access", 0, 0))
            .filter(|stream| read_status_codes(std::slice::from_ref(stream)) == [200])
    };
    let mut pool = Vec::from_iter(std::iter::from_fn(connect_client));
    std::thread::scope(|scope| {
        for (mut stream, target) in pool.drain(..8).zip(["POST /v1/backup", "GET /v1/invoices"].into_iter().cycle()) {
            let request = format!("{target} HTTP/1.1\r\nAuthorization: Bearer {}\r\n", node.config.api_token);
            scope.spawn(move || {
                stream
                    .write_all(format!("{request}\r\n{request}\r\n{request}Connection: close\r\n\r\n").as_bytes())
                    .unwrap();
                let mut responses = Vec::new();
                stream.read_to_end(&mut responses).unwrap();
                let responses = String::from_utf8_lossy(&responses);
                assert!(responses.contains("HTTP/1.1 200") && !responses.contains("HTTP/1.1 500"), "{target}");
            });
        }
    });
}
