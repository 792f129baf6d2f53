//! The books of running nodes, through the command line.

use std::fs;
use std::process::{Command, Output};

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::Amount;

use crate::recovery::store_record;
use crate::support::{
    TestNode, build_command, create_pair, get_error, launch_pair, open_trustline, wait_for_agreement, wait_until,
};

pub fn get_stdout(mut command: Command) -> String {
    let Output { status, stdout, stderr } = command.output().unwrap();
    assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    String::from_utf8(stdout).unwrap()
}

/// An old disk can have the block of a key, and get its replacement only with the log.
#[test]
fn block_of_a_key_that_the_log_has_replaced_makes_no_amount_final() {
    let mut nodes = ["Mill", "Bakery", "Farm"].map(TestNode::launch);
    let trustlines = [0, 1, 2].map(|index| open_trustline(&nodes[index], &nodes[(index + 1) % 3]));
    (0..3).for_each(|index| drop(nodes[index].post_invoice(trustlines[index], "1", "60").unwrap()));
    let ([mill, bakery, _], trustline) = (&mut nodes, trustlines[0]);
    wait_until("the loop is cleared", || mill.get_trustline(trustline).unwrap().provisional.0 == 6_000);
    let key = crate::keys::replace_running_key(bakery);
    wait_until("the old key is blocked", || mill.get_trustline(trustline).unwrap().block.is_some());
    mill.run_json(&["approve-key", "Bakery", &key]);
    wait_for_agreement(mill, bakery, trustline);
    mill.stop(Signal::TERM);
    crate::data_directory::edit_contacts(mill, |settings| {
        settings.peer_keys.values_mut().for_each(|keys| keys.approved_key = None)
    });
    mill.start();
    wait_for_agreement(mill, bakery, trustline);
    assert_eq!(mill.run_json(&["notices"])["items"], json!([]));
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
    let describe_invoice = || {
        let table = get_stdout(mill.build_command(&["invoices", "--direction", "receivable"]));
        Vec::from_iter(table.lines().nth(1).unwrap().split_whitespace().skip(4)).join(" ")
    };
    let [own, other] = [mill, bakery].map(|node| node.get_trustline(trustlines[0]).unwrap());
    assert_eq!(
        [own.provisional, other.provisional, own.totals.receivable].map(|amount| amount.0),
        [6_000, -6_000, 4_000]
    );
    assert_eq!(
        (describe_invoice(), &mill.run_json(&["notices"])["items"]),
        ("100.00 100.00 60.00 open".into(), &json!([]))
    );
    let text = get_stdout(mill.build_command(&["trustline", "Bakery"]));
    assert!(text.contains("Provisional 60.00 is deducted") && text.contains("40.00 = 40.00 clearable"), "{text}");

    mill.run_json(&["write-off", "Bakery"]);
    assert_eq!(describe_invoice(), "100.00 40.00 0.00 partly_paid");
    mill.run_json(&["write-off", "Bakery", "--undo"]);
    assert_eq!(describe_invoice(), "100.00 100.00 60.00 open");
    assert_eq!([(); 2].map(|()| bakery.run_json(&["finalize", "Mill"])["effect"].take()), ["new", "no_effect"]);
    wait_for_agreement(mill, bakery, trustlines[0]);
    assert_eq!(describe_invoice(), "100.00 40.00 0.00 partly_paid");
    mill.run_json(&["set-off", "Farm", "--corrections", "off"]);
    wait_until("the payable is final", || mill.get_trustline(trustlines[2]).unwrap().provisional.0 == 0);
    assert!(!mill.get_trustline(trustlines[2]).unwrap().corrections);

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
fn ended_periods_of_an_absent_peer_can_be_exported_once_a_holder_has_confirmed_the_disk() {
    let (([mut node, mut peer], _), mut holder) = (launch_pair(), TestNode::launch("Farm"));
    open_trustline(&node, &holder);
    peer.stop(Signal::TERM);
    store_record(&node);
    [&mut holder, &mut node].into_iter().for_each(|node| _ = node.stop(Signal::TERM));
    node.start();
    let read_item = || node.run_json(&["attention"])["items"][0].take();
    let item = read_item();
    assert!(item["since"].is_string() && item.to_string().contains("ledger may be an old one"), "{item}");
    holder.start();
    wait_until("the disk is confirmed", || read_item().to_string().contains("Periods that have ended can be exported"));
}

#[test]
fn a_write_off_stops_lifts_until_it_is_undone_and_survives_a_restart() {
    let mut nodes = ["Mill", "Bakery", "Farm", "Deli"].map(TestNode::launch);
    let edges = [(0, 1), (1, 2), (2, 0), (0, 3), (3, 2)];
    let trustlines = edges.map(|(creditor, debtor)| open_trustline(&nodes[creditor], &nodes[debtor]));
    assert_eq!(nodes[0].run_json(&["write-off", "Bakery", "--note", "Insolvent"])["note"], "Insolvent");
    nodes[0].stop(Signal::KILL);
    nodes[0].start();
    for (((creditor, debtor), trustline), amount) in
        edges.into_iter().zip(trustlines).zip(["70", "70", "100", "30", "30"])
    {
        nodes[creditor].post_invoice(trustline, "INV-1", amount).unwrap();
        wait_for_agreement(&nodes[creditor], &nodes[debtor], trustline);
    }
    let [mill, bakery, ..] = &mut nodes;
    let has_cleared = |node: &TestNode, amount: &str| node.run_json(&["cleared"])["total"]["receivable"] == amount;
    wait_until("the later loop is cleared", || has_cleared(mill, "30.00"));
    let written_off = mill.get_trustline(trustlines[0]).unwrap();
    assert_eq!((written_off.balance, written_off.reserved), (Amount(7_000), Amount::ZERO));
    assert_eq!(mill.run_json(&["attention"])["items"][0]["kind"], "written_off_peer_online");
    mill.run_json(&["write-off", "Bakery", "--undo"]);
    wait_until("both loops are cleared", || has_cleared(mill, "100.00"));

    bakery.stop(Signal::TERM);
    mill.stop(Signal::TERM);
    mill.start();
    let statement = ["statement", "notices", "--trustline", "Bakery"];
    assert!(mill.run_failing(&statement).contains("write off those that are gone"));
    mill.run_json(&["write-off", "Bakery"]);
    assert_eq!(mill.run_json(&statement)["totals"]["receivables"], "70.00");
}

#[test]
fn totals_may_exceed_the_maximum_of_one_amount() {
    let nodes = ["Mill", "Bakery", "Deli"].map(TestNode::launch);
    for customer in &nodes[1..] {
        let trustline = open_trustline(&nodes[0], customer);
        nodes[0].run_json(&["limit", &customer.config.name, "--granted-limit", "600000000000"]);
        customer.run_json(&["limit", "Mill", "--accepted-limit", "600000000000"]);
        nodes[0].post_invoice(trustline, "INV-1", "600000000000").unwrap();
        wait_for_agreement(&nodes[0], customer, trustline);
    }
    assert!(get_stdout(nodes[0].build_command(&["status"])).contains(" 1200000000000.00\n"));
}

#[test]
fn a_download_is_named_after_its_firm_and_period() {
    let [node, peer] = ["Mill", "../Bäckerei \"Süd\""].map(TestNode::launch);
    let (url, trustline) = (node.config.get_api_url(), open_trustline(&node, &peer));
    let url = format!("{url}/v1/statements/set-offs?format=csv&from=2027-01-01&to=2027-01-31&trustline_id={trustline}");
    let request = ureq::get(url).header("authorization", format!("Bearer {}", node.config.api_token));
    assert_eq!(
        request.config().proxy(None).build().call().unwrap().headers()["content-disposition"],
        "attachment; filename=\"Set-off-statement-B_ckerei-S_d-2027-01-01-to-2027-01-31.csv\"; \
         filename*=UTF-8''Set-off-statement-B%C3%A4ckerei-S%C3%BCd-2027-01-01-to-2027-01-31.csv"
    );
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
        ("/v1/notices/export", &[("layout", "sage")], 400),
        ("/v1/notices/export", &[("layout", "excel")], 400),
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
