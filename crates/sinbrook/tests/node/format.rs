//! Files of released formats, which every later release must open. Never regenerate a released fixture: raise
//! `FORMAT_VERSION`, migrate the old format, and add a fixture with `cargo test --test node -- --ignored write_fixture`.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_node::store::{FORMAT_VERSION, Reader, Store};
use sinbrook_protocol::lift::{Split, SplitEdge};
use sinbrook_protocol::storage::{Write, WriteBatch};
use sinbrook_protocol::trustline::{Operation, Outcome};
use sinbrook_protocol::{Amount, LinkId, Time, TrustlineId};

use crate::invitations::launch_without_listener;
use crate::support::{TestNode, build_command, open_trustline, wait_for_agreement, wait_until};

fn get_fixture_path(version: i32) -> String {
    format!("{}/tests/fixtures/format-{version}.backup", env!("CARGO_MANIFEST_DIR"))
}

/// Returns the named fields of every item of a list command.
fn list_fields(node: &TestNode, arguments: &[&str], fields: &[&str]) -> Value {
    let page = node.run_json(arguments);
    let select_fields = |item: &Value| fields.iter().map(|field| item[field].clone()).collect::<Value>();
    page["items"].as_array().unwrap().iter().map(select_fields).collect()
}

#[test]
fn opens_every_released_format_whole() {
    for version in 1..=FORMAT_VERSION {
        let mut mill = TestNode::create("Mill");
        fs::remove_dir_all(&mill.data_directory).unwrap();
        mill.run_json(&["restore", &get_fixture_path(version)]);
        assert!(!Reader::open(&mill.data_directory).unwrap().read_snapshot().unwrap().lifts.is_empty());
        // The fixture's ports may be taken. Its peers have no address, so the node dials nobody.
        mill.config.save(&mill.data_directory).unwrap();
        mill.start();

        let trustlines = list_fields(&mill, &["trustlines"], &["peer_name", "account_code", "open"]);
        assert_eq!(trustlines, json!([["Bakery", "C-1", true], ["Cafe", null, true], ["Kiosk", null, false]]));
        assert_eq!(list_fields(&mill, &["trustlines", "--search", "Kiosk"], &["balance"]), json!([["-42.00"]]));
        assert_eq!(list_fields(&mill, &["invitations"], &["state", "account_code"]), json!([["accepted", "C-1"]]));
        assert_eq!(list_fields(&mill, &["outbox"], &["number", "amount"]), json!([["queued", "7.00"]]));
        assert_eq!(list_fields(&mill, &["refusals"], &["number", "amount"]), json!([["refused", "2000000.00"]]));
        assert_eq!(list_fields(&mill, &["holds"], &["number", "amount"]), json!([["D2", "3.00"]]));
        assert_eq!(list_fields(&mill, &["splits"], &["net_change", "counterparty"]), json!([["-60.00", "Cafe"]]));
        let edge = &mill.run_json(&["splits"])["items"][0]["edges"][1];
        assert_eq!([&edge["entries"][0]["kind"], &edge["entries"][1]["kind"]], ["reserve", "settle"]);
        assert!(edge["peer_head"]["signature"].is_string());
        ["Bakery", "Cafe", "Kiosk"].into_iter().for_each(|peer| verify_log(&mill, peer));
    }
}

/// Replays every entry of the trustline with `peer_name`, and checks the chain against the peer's signature.
fn verify_log(node: &TestNode, peer_name: &str) {
    let id = list_fields(node, &["trustlines", "--search", peer_name], &["id"])[0][0].take();
    let statement = node.run_json(&["statement", "counterparty", "--allow-stale", "--trustline", id.as_str().unwrap()]);
    let path = node.data_directory.join("statement.json");
    fs::write(&path, statement.to_string()).unwrap();
    let output = build_command(&["verify", path.to_str().unwrap()]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
#[ignore = "writes the fixture of the current format"]
fn write_fixture() {
    let [mut mill, farm] = ["Mill", "Farm"].map(TestNode::launch);
    let [bakery, cafe, mut kiosk] = ["Bakery", "Cafe", "Kiosk"].map(launch_without_listener);
    let invitation = mill.run_json(&["invite", "--granted-limit", "1000000", "--account-code", "C-1"]);
    bakery.run_json(&["accept", invitation["invitation"].as_str().unwrap(), "--yes"]);
    let first_edge = TrustlineId::from_keys(mill.public_key, bakery.public_key);
    wait_for_agreement(&mill, &bakery, first_edge);
    let edges = [
        (&mill, first_edge),
        (&bakery, open_trustline(&farm, &bakery)),
        (&farm, open_trustline(&farm, &cafe)),
        (&cafe, open_trustline(&mill, &cafe)),
    ];
    issue_every_kind(&mill, &mut kiosk);

    let post_loop =
        |number: &str| edges.iter().for_each(|(creditor, edge)| drop(creditor.post_invoice(*edge, number, "60")));
    post_loop("cleared");
    wait_until("the loop is cleared", || mill.get_status().statistics.committed_lift_count == 1);
    // The farm stops at the start of a lift, which leaves a lift record at the mill.
    for attempt in 0.. {
        post_loop(&format!("attempt {attempt}"));
        while mill.get_status().reservation_count == 0 && mill.get_status().receivable != Amount::ZERO {}
        farm.send_signal(Signal::STOP);
        std::thread::sleep(std::time::Duration::from_millis(1_500));
        if mill.get_status().reservation_count > 0 {
            break;
        }
        farm.send_signal(Signal::CONT);
    }
    mill.stop(Signal::TERM);
    insert_split(&mill);
    mill.run_json(&["backup", &get_fixture_path(FORMAT_VERSION)]);
}

/// Leaves the mill owing 42.00, with an open dispute, a refusal and a queued credit note.
fn issue_every_kind(mill: &TestNode, kiosk: &mut TestNode) {
    let trustline = open_trustline(mill, kiosk);
    kiosk.stop(Signal::TERM);
    mill.run_json(&["invoice", "Kiosk", "refused", "2000000"]);
    kiosk.start();
    for (node, command) in [
        (mill, "limit Kiosk --daily-approval-limit 10"),
        (kiosk, "invoice Mill A 100 --issue-date 2027-01-04 --due-date 2027-02-03"),
        (mill, "approve Kiosk A"),
        (kiosk, "credit-note Mill N1 8 --invoice A --issue-date 2027-01-05"),
        (mill, "announce-payment Kiosk T1 --invoice A --amount 50"),
        (kiosk, "confirm-payment Mill T1"),
        (mill, "dispute Kiosk D1 --invoice A --amount 2"),
        (mill, "release Kiosk D1"),
        (mill, "dispute Kiosk D2 --invoice A --amount 3"),
    ] {
        wait_for_agreement(mill, kiosk, trustline);
        node.run_json(&command.split(' ').collect::<Vec<_>>());
    }
    kiosk.run_json(&["close", "Mill"]);
    wait_until("the mill sees the closing", || !mill.get_trustline(trustline).unwrap().open);
    kiosk.stop(Signal::TERM);
    mill.run_json(&["credit-note", "Kiosk", "queued", "7"]);
}

/// A real split needs an outage of minutes, so this one presents the first lift as aborted on the cafe's trustline.
fn insert_split(mill: &TestNode) {
    let reader = Reader::open(&mill.data_directory).unwrap();
    let find_edge = |link| {
        let entries = reader.read_confirmed_entries(link, 1, 100).unwrap();
        let find_settle = |stored: &sinbrook_protocol::storage::StoredEntry| match stored.entry.operation {
            Operation::Settle(settle) if settle.outcome != Outcome::Aborted => Some((stored.sequence, settle)),
            _ => None,
        };
        let (settle_sequence, settle) = entries.iter().find_map(find_settle).unwrap();
        (
            settle.lift_id,
            SplitEdge { link, reserve_sequence: settle_sequence - 1, settle_sequence, outcome: settle.outcome },
        )
    };
    let ((lift_id, downstream), (_, upstream)) = (find_edge(LinkId(0)), find_edge(LinkId(1)));
    let upstream = Some(SplitEdge { outcome: Outcome::Aborted, ..upstream });
    let split = Split { lift_id, amount: Amount(6_000), detected_at: Time(1), upstream, downstream: Some(downstream) };
    Store::open(&mill.data_directory).unwrap().commit(WriteBatch { writes: vec![Write::Split(split.into())] }).unwrap();
}
