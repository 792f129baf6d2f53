//! The HTTP API's results and errors.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use sinbrook_platform::descriptors::raise_open_file_limit;
use ureq::http::Request;

use crate::support::{TestNode, launch_pair, open_trustline, wait_for_agreement};

/// Returns the status code and the body of any response.
fn send_request(node: &TestNode, method: &str, path: &str, token: &str, body: &str) -> (u16, String) {
    let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build());
    let request = Request::builder().method(method).uri(node.config.get_api_url() + path);
    let mut response =
        agent.run(request.header("authorization", format!("Bearer {token}")).body(body).unwrap()).unwrap();
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

fn send_json(node: &TestNode, method: &str, path: &str, body: &str) -> (u16, Value) {
    let (status, text) = send_request(node, method, path, &node.config.api_token, body);
    (status, serde_json::from_str(&text).unwrap_or_else(|_| panic!("{method} {path} returned {text:?}")))
}

#[test]
fn answers_an_invoice_with_its_state() {
    let (nodes, trustline) = launch_pair();
    for node in &nodes {
        let post = |number: &str, amount: &str| {
            let invoice =
                json!({"trustline_id": trustline, "number": number, "amount": amount, "due_date": "2030-02-28"});
            send_json(node, "POST", "/v1/invoices", &invoice.to_string())
        };
        assert_eq!(post("1", "12.50"), (201, json!({"state": "saved", "effect": "new"})));
        let (status, body) = post("1", "12.50");
        assert_eq!(json!([status, body["state"], body["effect"]]), json!([200, "saved", "repeat"]));
        assert_eq!(post("1", "13.00").0, 409);
        let (status, body) = post("2", "2000000.00");
        assert_eq!((status, body["error"]["code"].as_str()), (422, Some("over_limit")));
    }
    wait_for_agreement(&nodes[0], &nodes[1], trustline);
    let (_, page) = send_json(&nodes[1], "GET", &format!("/v1/trustlines/{trustline}/entries?cursor=3&limit=1"), "");
    let entry = &page["items"][0];
    let fields = ["sequence", "kind", "number", "amount", "creditor", "due_date"].map(|field| entry[field].clone());
    assert_eq!(json!(fields), json!([3, "invoice", "1", "12.50", nodes[0].config.name, "2030-02-28"]));
    assert_eq!(page["next_cursor"], "4");
}

#[test]
fn applies_a_batch_in_order_and_fails_items_alone() {
    let ([sequencer, follower], trustline) = launch_pair();
    let build_invoice = |number: usize, amount: &str| json!({"trustline_id": trustline, "number": number.to_string(), "amount": amount});
    let mut items: Vec<_> = (0..1000).map(|number| build_invoice(number, "1.00")).collect();
    items[10] = build_invoice(10, "1,00");
    items[20] = build_invoice(5, "2.00");
    items[30]["trustline_id"] = json!("00".repeat(16));
    items[40] = build_invoice(6, "1.00");
    let (status, body) = send_json(&follower, "POST", "/v1/invoices/batch", &json!({"items": items}).to_string());

    assert_eq!(status, 200);
    let results = body["items"].as_array().unwrap();
    let errors: Vec<_> =
        (0..1000).filter_map(|index| Some((index, results[index]["error"]["code"].as_str()?))).collect();
    assert_eq!(errors, [(10, "invalid"), (20, "conflict"), (30, "unknown_trustline")]);
    let entries = json!(wait_for_agreement(&sequencer, &follower, trustline));
    let numbers =
        entries.as_array().unwrap().iter().filter_map(|entry| entry["number"].as_str()?.parse::<usize>().ok());
    assert!(numbers.eq((0..1000).filter(|number| ![10, 20, 30, 40].contains(number))));
}

#[test]
fn names_the_cause_of_a_bad_request() {
    let ([node, peer], trustline) = launch_pair();
    let invoice = |fields: &str| format!(r#"{{"trustline_id": "{trustline}", {fields}}}"#);
    let entries_path = format!("/v1/trustlines/{trustline}/entries");
    let own_key_batch = json!({"items": [{"peer_key": node.public_key}]}).to_string();
    for (method, path, body, expected_status, expected_text) in [
        ("POST", "/v1/invoices", "{".into(), 400, "not JSON"),
        ("POST", "/v1/invoices", invoice(r#""amount": "1""#), 422, "number"),
        ("POST", "/v1/invoices", invoice(r#""number": "", "amount": "1""#), 422, "number"),
        ("POST", "/v1/invoices", invoice(r#""number": "1", "amount": 1.5"#), 422, "amount"),
        ("POST", "/v1/invoices", invoice(r#""number": "1", "amount": "-1""#), 422, "amount"),
        ("POST", "/v1/invoices", invoice(r#""number": "1", "amount": "1.005""#), 422, "two decimal places"),
        ("POST", "/v1/invoices", invoice(r#""number": "1", "amount": "1", "due_date": "2030-02-30""#), 422, "due_date"),
        ("POST", "/v1/invoices", invoice(r#""number": "1", "amount": "1", "due": "2030-02-03""#), 422, "unknown field"),
        ("POST", "/v1/invoices", " ".repeat((2 << 20) + 1), 413, "limit"),
        ("POST", "/v1/invoices/batch", json!({"items": vec![0; 1001]}).to_string(), 422, "maximum is 1000"),
        ("PUT", "/v1/clearing", r#"{"enabled": "yes"}"#.into(), 422, "enabled"),
        ("PUT", "/v1/status", "{}".into(), 405, "PUT"),
        ("GET", "/v1/unknown", String::new(), 404, "/v1/unknown"),
        ("GET", "/v1/trustlines?limit=1001", String::new(), 400, "limit"),
        ("GET", "/v1/trustlines?limit=many", String::new(), 400, "limit"),
        ("GET", &format!("{entries_path}?cursor=first"), String::new(), 400, "cursor"),
        ("GET", "/v1/trustlines/bakery/entries", String::new(), 404, "hexadecimal"),
        ("GET", &format!("/v1/trustlines/{}/entries", "00".repeat(16)), String::new(), 404, "no trustline"),
    ] {
        let (status, body) = send_json(&node, method, path, &body);
        assert_eq!(status, expected_status, "{method} {path}: {body}");
        assert!(body["error"]["code"].is_string(), "{body}");
        assert!(body["error"]["message"].as_str().unwrap().contains(expected_text), "{body}");
    }
    assert_eq!(
        send_json(&node, "POST", "/v1/trustlines/batch", &own_key_batch).1["items"][0]["error"]["code"],
        "invalid"
    );
    assert_eq!(send_json(&node, "GET", &format!("{entries_path}?cursor={}", u64::MAX), "").1["items"], json!([]));
    assert_eq!(wait_for_agreement(&node, &peer, trustline).len(), 2);
}

#[test]
fn describes_every_schema_and_serves_metrics() {
    let node = TestNode::launch("Bakery");
    let (status, text) = send_request(&node, "GET", "/v1/openapi.json", "", "");
    assert_eq!(status, 200);
    let description: Value = serde_json::from_str(&text).unwrap();
    for reference in text.split("\"#/components/schemas/").skip(1).map(|rest| rest.split('"').next().unwrap()) {
        assert!(description["components"]["schemas"][reference].is_object(), "schema {reference} is missing");
    }
    assert!(description["paths"]["/v1/invoices/batch"]["post"].is_object());
    let (status, metrics) = send_request(&node, "GET", "/metrics", &node.config.read_only_api_token, "");
    assert_eq!(status, 200);
    assert!(metrics.contains("# TYPE sinbrook_trustlines gauge\nsinbrook_trustlines 0\n"), "{metrics}");
}

#[test]
fn pages_searches_and_orders_trustlines() {
    let node = TestNode::launch("Bakery");
    let peers = ["Mill", "Dairy", "Old MILL"].map(TestNode::launch);
    for (peer, amount) in peers.iter().zip(["5.00", "1.00", "9.00"]) {
        let trustline = open_trustline(&node, peer);
        peer.post_invoice(trustline, "1", amount).unwrap();
        wait_for_agreement(&node, peer, trustline);
    }
    let list_names = |query: &str| {
        let (_, page) = send_json(&node, "GET", &format!("/v1/trustlines?{query}"), "");
        let names: Vec<_> = page["items"].as_array().unwrap().iter().map(|item| &item["peer_name"]).collect();
        json!([names, page["next_cursor"]])
    };
    assert_eq!(list_names("limit=2"), json!([["Mill", "Dairy"], "2"]));
    assert_eq!(list_names("limit=2&cursor=2"), json!([["Old MILL"], null]));
    assert_eq!(list_names("search=mill"), json!([["Mill", "Old MILL"], null]));
    assert_eq!(list_names("order=exposure"), json!([["Old MILL", "Mill", "Dairy"], null]));
    assert_eq!(list_names("order=receivable"), json!([["Dairy", "Mill", "Old MILL"], null]));
    let page = list_names("order=payable&limit=1");
    assert_eq!(page[0], json!(["Old MILL"]));
    let query = format!("order=payable&cursor={}", page[1].as_str().unwrap());
    assert_eq!(list_names(&query), json!([["Mill", "Dairy"], null]));
    assert_eq!(node.get_status().totals.payable.to_string(), "15.00");
}

#[test]
fn keeps_only_the_connections_that_have_sent_a_token() {
    let node = TestNode::launch("Bakery");
    let send_text = |text: &str| {
        let mut stream = TcpStream::connect(node.config.api_address).unwrap();
        stream.write_all(text.as_bytes()).unwrap();
        stream
    };
    let read_responses = |stream: &mut TcpStream| std::io::read_to_string(stream).unwrap().matches(" 200 OK").count();
    assert_eq!(read_responses(&mut send_text("GET /health HTTP/1.1\r\n\r\n")), 1);

    // With the other tests of this process, the connections may exceed the default limit.
    raise_open_file_limit().unwrap();
    let mut admitted =
        send_text(&format!("GET /health HTTP/1.1\r\nAuthorization: Bearer {}\r\n\r\n", node.config.api_token));
    let mut unfinished: Vec<_> = (0..520).map(|_| send_text("GET /health HTTP/1.1\r\n")).collect();
    assert_eq!(node.get_status().name, "Bakery");
    assert_eq!(unfinished[0].read(&mut [0]).unwrap(), 0, "the oldest unfinished request is closed");
    admitted.write_all(b"GET /health HTTP/1.1\r\n\r\n").unwrap();
    assert_eq!(read_responses(&mut admitted), 2);
}
