//! A request is decided against the log that its document joins, and its answer stays true.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::{Amount, TrustlineId};

use crate::documents::Firms;
use crate::format::{extract_archive, load_node, start_nodes};
use crate::recovery::{has_attention_item, list_invoice_numbers, put_ledger, store_record, take_ledger};
use crate::support::{TestNode, create_pair, get_error, launch_pair, open_trustline, wait_for_agreement, wait_until};

/// Posts `items` as one batch to `path`, and returns the effect or the error code of each.
pub fn post_batch(node: &TestNode, path: &str, trustline: TrustlineId, mut items: Value) -> Vec<String> {
    items.as_array_mut().unwrap().iter_mut().for_each(|item| item["trustline_id"] = json!(trustline));
    let results: Value = node.client.post(path, &json!({"items": items})).unwrap();
    let describe = |result: &Value| result["effect"].as_str().or(result["error"]["code"].as_str()).unwrap().into();
    results["items"].as_array().unwrap().iter().map(describe).collect()
}

pub fn list_field(node: &TestNode, path: &str, field: &str) -> Value {
    node.client.list_all::<Value>(path, &[]).unwrap().into_iter().map(|mut item| item[field].take()).collect()
}

pub fn stop_peer(node: &TestNode, peer: &mut TestNode) {
    peer.stop(Signal::KILL);
    wait_until("the connection has ended", || node.get_status().connected_count == 0);
}

fn save_currency(node: &mut TestNode, currency: &str) {
    node.config.currency = currency.into();
    node.config.save(&node.data_directory).unwrap();
}

#[test]
fn kill_hides_no_invoice_that_the_sequencer_has_shown() {
    let ([mut sequencer, mut follower], trustline) = launch_pair();
    follower.post_invoice(trustline, "1", "5.00").unwrap();
    let get_balance = |node: &TestNode| node.get_trustline(trustline).unwrap().balance;
    wait_until("the sequencer shows the invoice", || get_balance(&sequencer) == Amount(-500));
    sequencer.stop(Signal::KILL);
    follower.stop(Signal::KILL);
    sequencer.start();
    assert_eq!(get_balance(&sequencer), Amount(-500));
}

#[test]
fn import_answers_queued_only_for_durable_documents() {
    let ([mut sequencer, mut follower], trustline) = launch_pair();
    let path = follower.data_directory.with_extension("csv");
    fs::write(&path, format!("counterparty,number,amount\n{},INV-1,5.00\n", sequencer.config.name)).unwrap();
    sequencer.send_signal(Signal::STOP);
    std::thread::scope(|scope| {
        scope.spawn(|| follower.post_invoice(trustline, "INV-1", "5.00"));
        wait_until("the invoice is sent", || follower.get_status().pending_count == 1);
        assert_eq!(follower.run_json(&["import", path.to_str().unwrap()])["items"][0]["state"], "queued");
        follower.send_signal(Signal::KILL);
    });
    follower.wait_for_exit();
    sequencer.stop(Signal::KILL);
    follower.start();
    assert_eq!(list_field(&follower, "/v1/outbox", "number"), json!(["INV-1"]));
}

#[test]
fn change_after_a_forced_withdrawal_is_issued_although_the_log_has_its_terms() {
    let ([mut sequencer, follower], trustline) = launch_pair();
    let (path, peer_name) = (format!("/v1/trustlines/{trustline}"), sequencer.config.name.clone());
    follower.run_json(&["close", &peer_name]);
    sequencer.send_signal(Signal::STOP);
    assert_eq!(follower.run_json(&["reopen", &peer_name])["state"], "queued");
    stop_peer(&follower, &mut sequencer);
    let id = list_field(&follower, "/v1/outbox", "id")[0].take();
    follower.client.delete(&format!("{path}/outbox/{}?force=true", id.as_str().unwrap())).unwrap();
    assert_eq!(follower.run_json(&["close", &peer_name])["state"], "queued");
}

/// Replaces the data directory of the running `node` by the backup at `path`.
pub fn restore_backup(node: &mut TestNode, path: &str) {
    node.stop(Signal::TERM);
    fs::remove_dir_all(&node.data_directory).unwrap();
    node.run_json(&["restore", path]);
    node.reload_files();
}

pub fn write_backup(node: &TestNode) -> String {
    let path = node.data_directory.with_extension("backup").to_str().unwrap().to_owned();
    node.run_json(&["backup", &path]);
    path
}

#[test]
fn change_after_a_restore_is_no_repeat_of_the_one_that_the_backup_has_queued() {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    stop_peer(mill, bakery);
    mill.run_json(&["close", "Bakery"]);
    let path = write_backup(mill);
    bakery.start();
    mill.run_json(&["reopen", "Bakery"]);
    wait_for_agreement(mill, bakery, *trustline);
    stop_peer(mill, bakery);
    restore_backup(mill, &path);
    mill.start();
    mill.run_json(&["close", "Bakery"]);
    bakery.start();
    wait_until("the outbox is empty", || mill.get_status().pending_count == 0);
    assert!(!mill.get_trustline(*trustline).unwrap().open);
}

#[test]
fn dispute_before_the_catch_up_holds_the_invoice_that_the_whole_log_implies() {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    mill.run_json(&["set-off", "Bakery", "--set-off", "off"]);
    let path = write_backup(mill);
    bakery.post_invoice(*trustline, "A", "5000").unwrap();
    stop_peer(mill, bakery);
    restore_backup(mill, &path);
    mill.start();
    assert_eq!(mill.run_json(&["dispute", "Bakery", "D", "--invoice", "A"])["state"], "queued");
    bakery.start();
    wait_for_agreement(mill, bakery, *trustline);
    let view = mill.get_trustline(*trustline).unwrap();
    assert_eq!([view.own.held, view.peer.held], [Amount(500_000), Amount::ZERO]);
}

#[test]
fn queued_document_raises_its_limit_after_a_restart() {
    let firms = &mut Firms::launch();
    let Firms { mill, bakery, .. } = firms;
    mill.run_json(&["limit", "Bakery", "--accepted-limit", "0"]);
    stop_peer(mill, bakery);
    assert_eq!(mill.run_json(&["credit-note", "Bakery", "C", "200", "--raise-limit"])["state"], "queued");
    mill.stop(Signal::KILL);
    mill.start();
    bakery.start();
    assert_eq!(firms.get_debt_and_hold(), ["-50.00", "0.00"]);
}

#[test]
fn changing_request_with_an_unknown_query_parameter_is_refused() {
    let firms @ Firms { mill, trustline, .. } = &Firms::launch();
    let file = b"counterparty,number,amount\nBakery,INV-1,100.00\n";
    let invoice = json!({"trustline_id": trustline, "number": "INV-1", "amount": "100"}).to_string();
    for (path, name, body) in [("/v1/imports", "dry-run", &file[..]), ("/v1/invoices", "dry_run", invoice.as_bytes())] {
        let result = mill.client.post_bytes::<Value>(path, &[(name, "true")], body);
        assert_eq!(get_error(result), (400, "bad_request".into()));
    }
    assert_eq!(firms.get_debt_and_hold(), ["150.00", "0.00"]);
}

#[test]
fn converted_ledger_knows_the_spellings_and_the_refusals_of_earlier_formats() {
    for format_version in 1..=3 {
        let archive = extract_archive(format_version);
        let mut nodes = ["mill", "kiosk"].map(|name| load_node(&archive, name));
        start_nodes(&mut nodes);
        let [mill, kiosk] = &mut nodes;
        let trustline = TrustlineId::from_keys(mill.public_key, kiosk.public_key);
        wait_for_agreement(mill, kiosk, trustline);
        assert_eq!(get_error(kiosk.post_invoice(trustline, "#a", "0.01")), (409, "conflict".into()));
        kiosk.stop(Signal::KILL);
        assert_eq!(list_field(mill, "/v1/refusals", "number"), json!(["refused"]));
        assert_eq!(mill.post_invoice(trustline, "Refused", "1").unwrap(), "queued");
        assert_eq!(list_field(mill, "/v1/refusals", "number"), json!([]));
    }
}

#[test]
fn look_alike_number_is_a_repeat_or_a_conflict_on_every_route() {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    let build_invoices = |numbers: [&str; 3]| {
        json!([0, 1, 2].map(|index| json!({"number": numbers[index], "amount": if index < 2 { "5" } else { "6" }})))
    };
    let results = post_batch(mill, "/v1/invoices/batch", *trustline, build_invoices(["INV-0417", "inv 417", "Inv417"]));
    assert_eq!(results, ["new", "repeat", "conflict"]);
    stop_peer(mill, bakery);
    let results = post_batch(mill, "/v1/invoices/batch", *trustline, build_invoices(["X/01", "#INV-417", "x-1"]));
    assert_eq!(results, ["new", "repeat", "conflict"]);
    assert_eq!(mill.run_json(&["invoice", "Bakery", " x 001 ", "5"])["effect"], "repeat");
    let results = post_batch(mill, "/v1/invoices/batch", *trustline, build_invoices(["1-23", "12-3", "X/01 (2031)"]));
    assert_eq!(results, ["new"; 3]);
    bakery.start();
    let numbers = ["A", "B", "INV-0417", "X/01", "1-23", "12-3", "X/01 (2031)"];
    assert_eq!(list_invoice_numbers(&wait_for_agreement(mill, bakery, *trustline)), numbers);
}

#[test]
fn defaults_of_a_hold_follow_the_earlier_documents_of_its_batch_or_outbox() {
    for (side_index, is_queued) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut nodes, trustline) = launch_pair();
        nodes.rotate_left(side_index);
        let [node, peer] = &mut nodes;
        peer.post_invoice(trustline, "A", "1000").unwrap();
        wait_for_agreement(node, peer, trustline);
        node.run_json(&["dispute", &peer.config.name, "D", "--invoice", "A", "--amount", "900"]);
        if is_queued {
            stop_peer(node, peer);
        }
        let items = json!([
            {"kind": "release", "number": "D"},
            {"kind": "announcement", "number": "P", "invoices": ["A"]},
            {"kind": "invoice", "number": "own", "amount": "70"},
            {"kind": "dispute", "number": "H", "invoices": ["own"]},
        ]);
        assert_eq!(post_batch(node, "/v1/documents/batch", trustline, items.clone()), ["new"; 4]);
        if is_queued {
            node.stop(Signal::KILL);
            node.start();
            peer.start();
        }
        wait_for_agreement(node, peer, trustline);
        let view = node.get_trustline(trustline).unwrap();
        assert_eq!([view.own.held, view.peer.held], [Amount(100_000), Amount(7_000)]);
        assert_eq!(post_batch(node, "/v1/documents/batch", trustline, items), ["repeat"; 4]);
    }
}

#[test]
fn raised_limit_keeps_the_order_of_a_batch_and_covers_concurrent_requests() {
    const PATH: &str = "/v1/documents/batch?raise_limit=true";
    for side_index in 0..2 {
        let (mut nodes, trustline) = launch_pair();
        nodes.rotate_left(side_index);
        let [node, peer] = &nodes;
        node.run_json(&["limit", &peer.config.name, "--granted-limit", "100", "--accepted-limit", "0"]);
        let items = json!([
            {"kind": "invoice", "number": "A", "amount": "90"},
            {"kind": "invoice", "number": "B", "amount": "50"},
            {"kind": "credit_note", "number": "C", "amount": "100"},
            {"kind": "credit_note", "number": "C", "amount": "500"},
        ]);
        assert_eq!(post_batch(node, PATH, trustline, items), ["new", "over_limit", "new", "conflict"]);
        std::thread::scope(|scope| {
            for number in 1..=8 {
                let items = json!([{"kind": "credit_note", "number": number.to_string(), "amount": "10"}]);
                scope.spawn(move || assert_eq!(post_batch(node, PATH, trustline, items), ["new"]));
            }
        });
        wait_for_agreement(node, peer, trustline);
        let view = json!(node.get_trustline(trustline).unwrap());
        assert_eq!([&view["balance"], &view["own"]["accepted_limit"]], ["-90.00", "90.00"]);
    }
}

#[test]
fn node_does_not_start_with_another_currency_than_that_of_its_trustlines() {
    let Firms { mill, .. } = &mut Firms::launch();
    mill.stop(Signal::TERM);
    save_currency(mill, "SEK");
    mill.spawn();
    assert_eq!(mill.wait_for_exit().code(), Some(1));
    assert!(mill.read_log().contains("currency"), "{}", mill.read_log());
}

#[test]
fn invoice_with_a_fraction_of_a_yen_is_refused_although_it_precedes_the_opening() {
    let mut nodes = create_pair();
    for node in &mut nodes {
        save_currency(node, "JPY");
    }
    let [peer, node] = &mut nodes;
    node.start();
    let trustline = node.open_side(peer, peer.config.advertised_address.as_deref());
    assert_eq!(node.post_invoice(trustline, "whole", "100").unwrap(), "queued");
    node.post_invoice(trustline, "fraction", "100.50").ok();
    peer.start();
    peer.open_side(node, None);
    assert_eq!(list_invoice_numbers(&wait_for_agreement(node, peer, trustline)), ["whole"]);
}

#[test]
fn invoice_that_follows_a_restore_and_a_new_key_is_saved() {
    for side_index in 0..2 {
        let (mut nodes, trustline) = launch_pair();
        nodes.rotate_left(side_index);
        let [node, peer] = &mut nodes;
        let path = write_backup(node);
        node.post_invoice(trustline, "1", "5").unwrap();
        wait_for_agreement(node, peer, trustline);
        restore_backup(node, &path);
        let new_key = node.run_json(&["replace-key", "--yes"])["signing_key"].take();
        node.reload_files();
        node.start();
        node.run_json(&["clearing", "on"]);
        assert_eq!(node.post_invoice(trustline, "2", "5").unwrap(), "queued");
        node.stop(Signal::TERM);
        node.start();
        peer.run_json(&["approve-key", &node.public_key.to_string(), new_key.as_str().unwrap()]);
        assert_eq!(list_invoice_numbers(&wait_for_agreement(node, peer, trustline)), ["1", "2"]);
    }
}

#[test]
fn old_ledger_does_not_send_a_refused_document_although_the_log_has_not_grown_before() {
    let ([mut node, mut peer], trustline) = launch_pair();
    stop_peer(&node, &mut peer);
    assert_eq!(node.post_invoice(trustline, "refused", "2000000").unwrap(), "queued");
    node.stop(Signal::TERM);
    let old_ledger = take_ledger(&node);
    put_ledger(&old_ledger);
    node.start();
    peer.start();
    wait_for_agreement(&node, &peer, trustline);
    node.stop(Signal::TERM);
    put_ledger(&old_ledger);
    node.start();
    wait_for_agreement(&node, &peer, trustline);
    let message = list_field(&node, "/v1/refusals", "error")[0]["message"].take();
    // The recovery record returns the cause of the first refusal.
    assert!(message.as_str().unwrap().contains("exceeds the limit"), "{message}");
}

/// Returns the refused numbers after an old ledger has got a saved payment again, and before that its row of `value_date`.
fn list_refusals_of_retry(value_date: &str) -> Value {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    mill.stop(Signal::TERM);
    let old_ledger = take_ledger(mill);
    put_ledger(&old_ledger);
    mill.start();
    wait_for_agreement(mill, bakery, *trustline);
    let payment = json!({"trustline_id": trustline, "kind": "payment", "number": "P", "amount": "50"});
    mill.client.post::<Value>("/v1/documents", &payment).unwrap();
    stop_peer(mill, bakery);
    mill.stop(Signal::TERM);
    put_ledger(&old_ledger);
    mill.start();
    let statement = format!("value_date,counterparty,amount,reference\n{value_date},Bakery,50.00,Thank you\n");
    mill.client.post_bytes::<Value>("/v1/bank-statements", &[], statement.as_bytes()).unwrap();
    mill.client.post::<Value>("/v1/documents", &payment).ok();
    bakery.start();
    wait_for_agreement(mill, bakery, *trustline);
    list_field(mill, "/v1/refusals", "number")
}

#[test]
fn lists_neither_the_retry_of_a_saved_payment_nor_the_pending_credit_of_its_row_as_refused() {
    for value_date in ["2020-01-06", &jiff::Timestamp::now().strftime("%F").to_string()] {
        assert_eq!(list_refusals_of_retry(value_date), json!([]), "{value_date}");
    }
}

#[test]
fn release_of_a_paid_announcement_has_no_effect() {
    let firms @ Firms { mill, bakery, .. } = &Firms::launch();
    bakery.run_json(&["announce-payment", "Mill", "T1", "--invoice", "B"]);
    firms.get_debt_and_hold();
    mill.run_json(&["confirm-payment", "Bakery", "T1"]);
    assert_eq!(bakery.run_json(&["release", "Mill", "T1"])["effect"], "no_effect");
}

#[test]
fn new_issue_of_a_number_removes_its_refusal_from_both_lists_for_good() {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    for (number, amount) in [("BIG-2", "5000000.00"), ("big-02", "2000000.00")] {
        stop_peer(mill, bakery);
        assert_eq!(mill.post_invoice(*trustline, number, amount).unwrap(), "queued");
        assert!(!has_attention_item(mill, "refused_document"));
        bakery.start();
        wait_for_agreement(mill, bakery, *trustline);
        assert_eq!(list_field(mill, "/v1/refusals", "amount"), json!([amount]));
        assert!(has_attention_item(mill, "refused_document"));
    }
    mill.post_invoice(*trustline, "Big 2", "5").unwrap();
    wait_for_agreement(mill, bakery, *trustline);
    assert_eq!(list_field(mill, "/v1/refusals", "amount"), json!([]));
    assert!(!has_attention_item(mill, "refused_document"));
}

#[test]
fn recovered_node_never_refuses_a_document_of_a_trustline_that_it_may_have_lost() {
    let ([mut node, mut peer], trustline) = launch_pair();
    stop_peer(&node, &mut peer);
    node.stop(Signal::TERM);
    take_ledger(&node);
    // An earlier release has recovered the directory long ago. It wrote no list of holders.
    fs::remove_file(node.data_directory.join("holders.json")).ok();
    for (file_name, text) in [("peers.txt", ""), ("recovered", "1000000\n")] {
        fs::write(node.data_directory.join(file_name), text).unwrap();
    }
    node.start();
    assert_eq!(get_error(node.post_invoice(trustline, "1", "5")), (503, "catching_up".into()));
}

#[test]
fn lost_ledger_lists_no_refusal_of_a_saved_opening() {
    let [mut mill, mut bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let invitation = mill.run_json(&["invite", "--granted-limit", "5000"])["invitation"].take();
    bakery.run_json(&["accept", invitation.as_str().unwrap(), "--yes"]);
    let trustline = TrustlineId::from_keys(mill.public_key, bakery.public_key);
    wait_for_agreement(&mill, &bakery, trustline);
    store_record(&mill);
    stop_peer(&mill, &mut bakery);
    mill.stop(Signal::TERM);
    take_ledger(&mill);
    mill.config.name = "Mill Limited".into();
    mill.save_config_and_start();
    bakery.start();
    wait_until("the new name is saved", || bakery.get_trustline(trustline).unwrap().peer_name == "Mill Limited");
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(list_field(&mill, "/v1/refusals", "kind"), json!([]));
}

/// Returns a loop of three nodes in EUR with a debt of 1,000 on each trustline, of which the first is in SEK.
fn launch_mixed_loop() -> ([TestNode; 3], Vec<TrustlineId>) {
    let mut nodes = ["Mill", "Bakery", "Farm"].map(TestNode::create);
    for node in &mut nodes[..2] {
        save_currency(node, "SEK");
    }
    nodes.iter_mut().for_each(TestNode::start);
    let mut trustlines = vec![open_trustline(&nodes[0], &nodes[1])];
    nodes[0].post_invoice(trustlines[0], "1", "1000").unwrap();
    // Without its ledger, a node learns the trustline's currency only after its start.
    for index in 0..2 {
        nodes[index].stop(Signal::TERM);
        take_ledger(&nodes[index]);
        save_currency(&mut nodes[index], "EUR");
        nodes[index].start();
        wait_for_agreement(&nodes[0], &nodes[1], trustlines[0]);
    }
    trustlines.extend([1, 2].map(|index| open_trustline(&nodes[index], &nodes[(index + 1) % 3])));
    for index in 1..3 {
        nodes[index].post_invoice(trustlines[index], "1", "1000").unwrap();
    }
    (nodes, trustlines)
}

#[test]
fn totals_omit_a_trustline_in_another_currency() {
    let receivable = launch_mixed_loop().0[0].get_status().totals.receivable;
    assert!(receivable == Amount::ZERO, "the total in EUR has {receivable} SEK");
}

#[test]
fn trustline_in_another_currency_takes_no_amount_and_stays_out_of_clearing() {
    let (nodes, trustlines) = launch_mixed_loop();
    assert_eq!(get_error(nodes[0].post_invoice(trustlines[0], "2", "1")), (422, "invalid".into()));
    let get_state =
        |index: usize| json!(nodes[index].get_trustline(trustlines[index]).unwrap())["clearing"]["state"].take();
    wait_until("the search has ended", || [1, 2].map(get_state) == ["no_cycle"; 2]);
    assert_eq!(get_state(0), "other_currency");
    assert_eq!(nodes[0].get_trustline(trustlines[0]).unwrap().balance, Amount(100_000));
}
