//! The webhook and email, against servers on loopback.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicU16, Ordering};
use std::sync::{Arc, Mutex};

use hmac::{Hmac, KeyInit, Mac};
use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_engine::transport::DisconnectionCause;

use crate::answers::list_field;
use crate::documents::Firms;
use crate::recovery::{has_attention_item, store_record, take_ledger};
use crate::support::{allocate_loopback_address, wait_until};

type Messages = Arc<Mutex<Vec<String>>>;

/// Starts a server that records what `serve` returns for each connection.
pub fn start_server(serve: impl Fn(&TcpStream) -> Option<String> + Send + 'static) -> (SocketAddr, Messages) {
    let (listener, messages) = (TcpListener::bind((allocate_loopback_address(), 0)).unwrap(), Messages::default());
    let result = (listener.local_addr().unwrap(), messages.clone());
    std::thread::spawn(move || {
        listener
            .incoming()
            .filter_map(|stream| serve(&stream.ok()?))
            .for_each(|text| messages.lock().unwrap().push(text))
    });
    result
}

/// Answers with `status`, and returns the body if that is a success and its signature has the key `secret`.
fn serve_http(mut stream: &TcpStream, status: u16) -> Option<String> {
    let mut reader = BufReader::new(stream);
    let headers = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let find_header = |name: &str| headers.iter().find_map(|line| line.strip_prefix(name));
    let mut body = String::new();
    reader.take(find_header("content-length: ")?.parse().ok()?).read_to_string(&mut body).ok()?;
    write!(stream, "HTTP/1.1 {status} X\r\nlocation: /other\r\ncontent-length: 0\r\n\r\n").ok()?;
    let code = Hmac::<sha2::Sha256>::new_from_slice(b"secret").unwrap().chain_update(&body).finalize();
    (status == 200 && find_header("sinbrook-signature: ")? == hex::encode(code.into_bytes())).then_some(body)
}

/// Accepts any mail without TLS, and returns all that the client has sent.
fn serve_smtp(mut stream: &TcpStream) -> Option<String> {
    let (mut text, mut is_data) = (String::new(), false);
    stream.write_all(b"220 ready\r\n").ok()?;
    for line in BufReader::new(stream).lines().map_while(Result::ok) {
        text += &format!("{line}\n");
        is_data = if is_data { line != "." } else { line == "DATA" };
        let reply = if line == "DATA" { "354 go\r\n" } else { ["250 ok\r\n", ""][usize::from(is_data)] };
        stream.write_all(reply.as_bytes()).ok();
    }
    Some(text)
}

#[test]
fn webhook_gets_each_problem_and_each_summary_once() {
    let firms = &mut Firms::launch();
    firms.bakery.post_invoice(firms.trustline, "R-1", "120").unwrap();
    wait_until("the set-off is saved", || firms.bakery.get_status().totals.payable.to_string() == "30.00");
    let Firms { mill, bakery, .. } = firms;
    let status = Arc::new(AtomicU16::new(302));
    let (address, messages) = start_server({
        let status = status.clone();
        move |stream| serve_http(stream, status.load(Ordering::SeqCst))
    });
    bakery.environment.push(("SINBROOK_NOTIFY_SECRET", "secret".into()));
    let arguments = ["notify", "webhook", &format!("http://{address}/hook")];
    assert!(bakery.run_failing(&arguments).contains("302"));
    assert_eq!(list_field(bakery, "/v1/notifications", "channel"), json!([]));
    status.store(200, Ordering::SeqCst);
    assert_eq!(bakery.run_json(&arguments)["channel"]["secret"], Value::Null);
    let read_message = |index: usize| -> Value {
        wait_until("the notification has arrived", || messages.lock().unwrap().len() > index);
        serde_json::from_str(&messages.lock().unwrap()[index]).unwrap()
    };
    let expected_text =
        "Mill, invoice A: 70.00 is set off; 30.00 is left.\nMill, invoice B: 50.00 is set off; do not pay it.";
    assert_eq!([&read_message(0)["kind"], &read_message(1)["text"]], ["test", expected_text]);
    wait_until("the delivery is stored", || list_field(bakery, "/v1/notifications", "delivered_at")[0].is_string());

    bakery.run_json(&["approve-account", "Mill", "--iban", "NL91ABNA0417164300", "--yes"]);
    status.store(500, Ordering::SeqCst);
    mill.run_json(&["bank-details", "--iban", "DE89370400440532013000"]);
    wait_until("the change has arrived", || has_attention_item(bakery, "changed_bank_details"));
    // Each start checks at once.
    for (next_status, expected_error) in [(500, json!("the webhook failed: http status: 500")), (200, Value::Null)] {
        bakery.stop(Signal::KILL);
        status.store(next_status, Ordering::SeqCst);
        bakery.start();
        wait_until("the result is stored", || list_field(bakery, "/v1/notifications", "error")[0] == expected_error);
    }
    assert_eq!(read_message(2)["items"][0]["kind"], "changed_bank_details");
    bakery.run_json(&["limit", "Mill", "--accepted-limit", "1"]);
    bakery.run_json(&arguments);
    assert_eq!(
        Vec::from_iter(read_message(4)["items"].as_array().unwrap().iter().map(|item| &item["kind"])),
        ["over_limit"]
    );
    bakery.run_json(&["notify", "off", "webhook"]);
    assert_eq!(messages.lock().unwrap().len(), 5);
}

#[test]
fn email_reaches_each_recipient_and_sends_no_password_without_tls() {
    let Firms { bakery, .. } = &Firms::launch();
    bakery.run_json(&["limit", "Mill", "--accepted-limit", "1"]);
    let (address, messages) = start_server(serve_smtp);
    let server = format!("smtp://{address}");
    let build_arguments = |to| vec!["notify", "email", to, "--server", &server, "--from", "node@example.com"];
    assert!(bakery.run_failing(&build_arguments("a@example.com\r\nBcc: c@example.com")).contains("to is no list"));
    let arguments = build_arguments("a@example.com, b@example.com");
    assert!(bakery.run_failing(&[&arguments[..], &["--username", "a"]].concat()).contains("STARTTLS"));
    bakery.run_json(&arguments);
    wait_until("the mail has arrived", || messages.lock().unwrap().len() == 3);
    let texts = messages.lock().unwrap();
    assert!(!texts[0].contains("AUTH"), "{texts:?}");
    for part in ["RCPT TO:<a@example.com>", "RCPT TO:<b@example.com>", "Bakery: needs attention", "your debt to Mill"] {
        assert!(texts[2].contains(part), "{texts:?}");
    }
}

#[test]
fn webhook_gets_each_bill_that_awaits_approval_and_a_refused_key() {
    let firms = &Firms::launch();
    let Firms { mill, bakery, .. } = firms;
    let (address, messages) = start_server(|stream| serve_http(stream, 200));
    let url = format!("http://{address}/hook");
    // Setting the channel again checks it at once.
    let wait_for_item = |text: &str| {
        let old_count = messages.lock().unwrap().len();
        let channel = json!({"kind": "webhook", "url": url, "secret": "secret"});
        let _: Value = bakery.client.put("/v1/notifications", &channel).unwrap();
        wait_until("the item has arrived", || {
            messages.lock().unwrap()[old_count..].iter().any(|body| body.contains(text))
        });
    };
    bakery.run_json(&["limit", "Mill", "--daily-approval-limit", "1"]);
    for (number, text) in [("C", "11.00 of your debt"), ("D", "22.00 of your debt")] {
        mill.post_invoice(firms.trustline, number, "11").unwrap();
        wait_until("the bill is held", || list_field(bakery, "/v1/attention", "message").to_string().contains(text));
        wait_for_item(text);
    }
    mill.run_json(&["block", "Bakery"]);
    crate::relays::wait_for_cause(bakery, firms.trustline, DisconnectionCause::KeyRefused);
    wait_for_item("peer_offline");
}

#[test]
fn restored_node_reports_only_that_it_waits_for_its_holder() {
    let Firms { mill, bakery, .. } = &mut Firms::launch();
    let (address, messages) = start_server(|stream| serve_http(stream, 200));
    bakery.environment.push(("SINBROOK_NOTIFY_SECRET", "secret".into()));
    bakery.run_json(&["notify", "webhook", &format!("http://{address}/hook")]);
    store_record(bakery);
    mill.stop(Signal::KILL);
    bakery.run_json(&["limit", "Mill", "--accepted-limit", "1"]);
    bakery.run_json(&["recovery-phrase"]);
    let path = bakery.data_directory.join("firm.backup");
    bakery.run_json(&["backup", path.to_str().unwrap()]);
    bakery.stop(Signal::KILL);
    take_ledger(bakery);
    bakery.run_json(&["restore", path.to_str().unwrap()]);
    bakery.start();
    let find_notice = || messages.lock().unwrap().iter().find(|text| text.contains("\"restored\"")).cloned();
    wait_until("the notification has arrived", || find_notice().is_some());
    let text = find_notice().unwrap();
    let notice: Value = serde_json::from_str(&text).unwrap();
    assert_eq!((notice["items"].as_array().unwrap().len(), &notice["items"][0]["trustline_id"]), (1, &Value::Null));
    assert!(!text.contains("Mill"), "{text}");
}
