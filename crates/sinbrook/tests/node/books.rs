//! The books of running nodes, through the command line.

use std::fs;
use std::process::{Command, Output};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{
    TestNode, build_command, create_pair, get_error, launch_pair, open_trustline, wait_for_agreement, wait_until,
};

fn get_stdout(mut command: Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

#[test]
fn a_real_lift_appears_in_statements_that_verify() {
    let nodes = ["Mill", "Bakery", "Farm"].map(TestNode::launch);
    let trustlines = [0, 1, 2].map(|index| open_trustline(&nodes[index], &nodes[(index + 1) % 3]));
    for (index, amount) in ["100", "60", "80"].into_iter().enumerate() {
        nodes[index].post_invoice(trustlines[index], &format!("INV-{index}"), amount).unwrap();
    }
    let [mill, bakery, _] = &nodes;
    let expected_total = json!({"receivable": "60.00", "payable": "60.00", "bilateral": "0.00"});
    wait_until("the loop is cleared", || mill.run_json(&["cleared"])["total"] == expected_total);
    wait_for_agreement(mill, bakery, trustlines[0]);
    let table = get_stdout(mill.build_command(&["invoices", "--direction", "receivable"]));
    assert!(table.lines().nth(1).unwrap().ends_with("100.00  40.00      partly_paid"), "{table}");

    let [first, second] = [(mill, "Bakery"), (bakery, "Mill")]
        .map(|(node, peer)| node.run_json(&["statement", "counterparty", "--trustline", peer]));
    assert_eq!((&first, &first["totals"]["closing"]), (&second, &json!("40.00")));

    let path = mill.data_directory.join("set-offs.json");
    let verify_arguments = ["verify", path.to_str().unwrap()];
    get_stdout(mill.build_command(&["statement", "set-offs", "--output", verify_arguments[1]]));
    assert!(get_stdout(build_command(&verify_arguments)).contains(r#""receivables":"60.00""#));
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"40.00\"", "\"4.00\"")).unwrap();
    let output = build_command(&verify_arguments).output().unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stderr).contains("was altered"), "{output:?}");
}

#[test]
fn exports_wait_for_stale_trustlines() {
    let ([mut node, mut peer], trustline) = launch_pair();
    node.post_invoice(trustline, "INV-1", "10").unwrap();
    wait_for_agreement(&node, &peer, trustline);
    assert_eq!(node.run_json(&["changes"])["items"][2]["entry"]["number"], "INV-1");

    peer.stop(Signal::TERM);
    node.stop(Signal::KILL);
    node.start();
    assert_eq!(node.run_json(&["invoices"])["stale_trustline_count"], 1);
    assert_eq!(node.run_json(&["attention"])["items"][0]["kind"], "peer_offline");
    assert_eq!(get_error(node.client.get::<Value>("/v1/journal", &[])), (503, "catching_up".into()));
    assert!(get_stdout(node.build_command(&["journal", "--allow-stale"])).contains("10.00 EUR  ; INV-1"));

    node.stop(Signal::TERM);
    for suffix in ["", "-wal", "-shm"] {
        fs::remove_file(node.data_directory.join(format!("ledger.sqlite{suffix}"))).ok();
    }
    node.start();
    let page = node.run_json(&["invoices"]);
    assert_eq!((&page["items"], &page["stale_trustline_count"]), (&json!([]), &json!(1)));
    assert_eq!(get_error(node.client.get::<Value>("/v1/journal", &[])), (503, "catching_up".into()));
    peer.start();
    wait_for_agreement(&node, &peer, trustline);
    assert!(get_stdout(node.build_command(&["journal"])).contains("10.00 EUR  ; INV-1"));
}

#[test]
fn refuses_bad_parameters() {
    let node = TestNode::launch("Mill");
    for (path, query, expected_status) in [
        ("/v1/invoices", &[("status", "late")][..], 400),
        ("/v1/invoices", &[("cursor", "x")], 400),
        ("/v1/holds", &[("trustline_id", &"0".repeat(32))], 404),
        ("/v1/changes", &[("cursor", "7_7")], 410),
        ("/v1/journal", &[("from", "2027-02-30")], 400),
        ("/v1/statements/set-offs", &[("from", "2027-02-02"), ("to", "2027-02-01")], 400),
        ("/v1/statements/counterparty", &[], 400),
    ] {
        assert_eq!(get_error(node.client.get::<Value>(path, query)).0, expected_status, "{path} {query:?}");
    }
}

#[test]
fn books_follow_the_ledger_unless_their_file_is_absent() {
    let mut nodes = create_pair();
    let paths = nodes.each_ref().map(|node| node.data_directory.join("ledger.sqlite-books"));
    fs::remove_file(&paths[1]).unwrap();
    nodes.iter_mut().for_each(TestNode::start);
    nodes[0].post_invoice(open_trustline(&nodes[0], &nodes[1]), "INV-1234", "10").unwrap();
    let wal_path = nodes[0].data_directory.join("ledger.sqlite-books-wal");
    let has_invoice = |bytes: Vec<u8>| bytes.windows(8).any(|window| window == b"INV-1234");
    wait_until("the books have the invoice", || fs::read(&wal_path).is_ok_and(has_invoice));
    assert!(!paths[1].exists());
    assert_eq!(nodes[1].run_json(&["invoices"])["items"][0]["number"], "INV-1234");
}
