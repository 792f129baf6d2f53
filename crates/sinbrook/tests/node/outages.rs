//! Documents that are queued during an outage keep their meaning beside what the peer has queued.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::ledger::{Document, DocumentBody};
use sinbrook_protocol::storage::{Write, WriteBatch};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};
use sinbrook_store::database::Store;

use crate::answers::{list_field, post_batch, restore_backup, stop_peer, write_backup};
use crate::proxy::Proxy;
use crate::support::{TestNode, create_pair, launch_pair, open_trustline, wait_for_agreement, wait_until};

const DOCUMENTS: &str = "/v1/documents/batch";
const RAISING_DOCUMENTS: &str = "/v1/documents/batch?raise_limit=true";

/// Queues `items` at the follower and `peer_items` at the sequencer while they are apart, and connects them again.
fn queue_at_both_ends(nodes: &mut [TestNode; 2], trustline: TrustlineId, items: Value, peer_items: Value) {
    let [sequencer, follower] = nodes;
    stop_peer(follower, sequencer);
    assert!(post_batch(follower, RAISING_DOCUMENTS, trustline, items).iter().all(|effect| effect == "new"));
    follower.stop(Signal::TERM);
    sequencer.start();
    assert!(post_batch(sequencer, DOCUMENTS, trustline, peer_items).iter().all(|effect| effect == "new"));
    follower.start();
    wait_for_agreement(sequencer, follower, trustline);
}

#[test]
fn queued_dispute_of_an_own_invoice_does_not_move_to_a_later_one_of_the_peer() {
    for is_restarted in [false, true] {
        let (mut nodes, trustline) = launch_pair();
        let dispute = json!({"kind": "dispute", "number": "D", "invoices": ["1001"]});
        let peer_items = json!([{"kind": "invoice", "number": "1001", "amount": "200"}]);
        let items = json!([{"kind": "invoice", "number": "1001", "amount": "500"}, dispute]);
        if is_restarted {
            nodes[0].send_signal(Signal::STOP);
            nodes[1].stop(Signal::KILL);
            nodes[1].start();
        }
        queue_at_both_ends(&mut nodes, trustline, items, peer_items);
        let view = nodes[1].get_trustline(trustline).unwrap();
        assert_eq!([view.own.held, view.peer.held], [Amount::ZERO, Amount(50_000)], "{is_restarted}");
    }
}

#[test]
fn queued_announcement_of_a_follower_holds_what_the_queued_credit_note_of_the_peer_leaves() {
    let (mut nodes, trustline) = launch_pair();
    nodes[0].post_invoice(trustline, "A", "500").unwrap();
    let items = json!([{"kind": "announcement", "number": "T", "invoices": ["A"]}]);
    let peer_items = json!([{"kind": "credit_note", "number": "C", "amount": "50", "invoice": "A"}]);
    queue_at_both_ends(&mut nodes, trustline, items, peer_items);
    let held_amount = nodes[1].get_trustline(trustline).unwrap().own.held;
    assert_eq!(held_amount, Amount(45_000), "the announcement was proposed as 500.00");
}

/// Returns the balance of `node`, with what it owes beyond the limit.
fn get_full_balance(node: &TestNode, trustline: TrustlineId) -> Amount {
    let view = node.run_json(&["trustline", &trustline.to_string()]);
    let [balance, excess] = [&view["balance"], &view["payables"]["over_limit"]]
        .map(|amount| amount.as_str().unwrap().parse::<Amount>().unwrap());
    balance - excess
}

/// A sequencer that is a second late pings first. Its invoice of 200 then follows the credit, and exceeds the limit.
fn get_balance_after_credit(sequencer: &TestNode) -> Amount {
    if list_field(sequencer, "/v1/refusals", "number") == json!(["B"]) { Amount::ZERO } else { Amount(-20_000) }
}

/// The two outboxes race. `check_case` asserts the right result of either order, and returns whether the sequencer's
/// invoice came first. Only then does the credit exceed the limit.
fn repeat_until_invoice_precedes_credit(check_case: fn() -> bool) {
    assert!((0..30).any(|_| check_case()), "the invoice did not precede the credit in 30 runs");
}

#[test]
fn queued_credit_of_a_follower_is_saved_although_a_queued_invoice_of_the_peer_takes_its_room() {
    repeat_until_invoice_precedes_credit(check_raised_limit_of_a_follower);
}

fn check_raised_limit_of_a_follower() -> bool {
    let (mut nodes, trustline) = launch_pair();
    nodes[1].run_json(&["limit", &trustline.to_string(), "--accepted-limit", "0"]);
    nodes[1].post_invoice(trustline, "A", "500").unwrap();
    let items = json!([{"kind": "credit_note", "number": "C", "amount": "500"}]);
    let peer_items = json!([{"kind": "invoice", "number": "B", "amount": "200"}]);
    queue_at_both_ends(&mut nodes, trustline, items, peer_items);
    assert_eq!(list_field(&nodes[1], "/v1/refusals", "number"), json!([]));
    assert_eq!(get_full_balance(&nodes[1], trustline), get_balance_after_credit(&nodes[0]));
    get_balance_after_credit(&nodes[0]) != Amount::ZERO
}

/// The proxy passes nothing until the sequencer has appended its invoice, so the credit needs a higher limit on arrival.
#[test]
fn credit_that_meets_an_invoice_does_not_undo_a_later_limit() {
    let [mut sequencer, mut follower] = create_pair();
    let proxy = Proxy::launch_node(&mut sequencer);
    follower.start_without_listener();
    let trustline = open_trustline(&sequencer, &follower);
    let arguments = ["limit", &trustline.to_string(), "--accepted-limit", "0"];
    follower.run_json(&arguments);
    follower.post_invoice(trustline, "A", "500").unwrap();
    wait_for_agreement(&sequencer, &follower, trustline);

    proxy.lock_state().chunk_limit = Some(0);
    let wait_for_pending = |count| {
        wait_until("the document is pending", || follower.get_trustline(trustline).unwrap().pending_count == count)
    };
    let credit_note = json!([{"kind": "credit_note", "number": "C", "amount": "500"}]);
    std::thread::scope(|scope| {
        scope.spawn(|| post_batch(&follower, RAISING_DOCUMENTS, trustline, credit_note));
        wait_for_pending(1);
        scope.spawn(|| follower.run_json(&arguments));
        assert_eq!(sequencer.post_invoice(trustline, "B", "200").unwrap(), "queued");
        wait_for_pending(2);
    });
    proxy.lock_state().chunk_limit = None;
    wait_for_agreement(&sequencer, &follower, trustline);
    let view = follower.get_trustline(trustline).unwrap();
    assert_eq!([get_full_balance(&follower, trustline), view.own.accepted_limit], [Amount(-20_000), Amount::ZERO]);
}

#[test]
fn invoice_that_needs_an_earlier_credit_is_saved_although_that_is_proposed_again() {
    repeat_until_invoice_precedes_credit(check_invoice_after_a_queued_credit);
}

fn check_invoice_after_a_queued_credit() -> bool {
    let (mut nodes, trustline) = launch_pair();
    let id = trustline.to_string();
    nodes[1].run_json(&["limit", &id, "--accepted-limit", "0", "--granted-limit", "500"]);
    nodes[1].post_invoice(trustline, "A", "500").unwrap();
    let credit_note = json!({"kind": "credit_note", "number": "C", "amount": "500"});
    let items = json!([credit_note, {"kind": "invoice", "number": "D", "amount": "600"}]);
    queue_at_both_ends(&mut nodes, trustline, items, json!([{"kind": "invoice", "number": "B", "amount": "200"}]));
    let refusals = list_field(&nodes[1], "/v1/refusals", "number");
    assert_eq!(refusals, json!([]), "the invoice has passed the credit note");
    list_field(&nodes[0], "/v1/refusals", "number") == json!([])
}

#[test]
fn limit_that_follows_a_queued_credit_is_the_final_one_although_the_log_has_it_already() {
    let ([mill, mut bakery], trustline) = launch_pair();
    let arguments = ["limit", &trustline.to_string(), "--accepted-limit", "0"];
    mill.run_json(&arguments);
    stop_peer(&mill, &mut bakery);
    let items = json!([{"kind": "credit_note", "number": "C", "amount": "500"}]);
    assert_eq!(post_batch(&mill, RAISING_DOCUMENTS, trustline, items), ["new"]);
    mill.run_json(&arguments);
    bakery.start();
    wait_for_agreement(&mill, &bakery, trustline);
    let view = mill.get_trustline(trustline).unwrap();
    assert_eq!([view.balance, view.own.accepted_limit], [Amount(-50_000), Amount::ZERO]);
}

#[test]
fn feed_omits_a_refusal_only_if_the_same_document_is_queued_again() {
    let (mut nodes, trustline) = launch_pair();
    nodes[1].run_json(&["limit", &trustline.to_string(), "--granted-limit", "100"]);
    let build_invoice = |number, amount| json!({"kind": "invoice", "number": number, "amount": amount});
    let items = json!([build_invoice("A", "900"), build_invoice("B", "900")]);
    queue_at_both_ends(&mut nodes, trustline, items, json!([build_invoice("X", "1")]));
    let [sequencer, follower] = &mut nodes;
    stop_peer(follower, sequencer);
    for (number, amount) in [("A", "900"), ("B", "90")] {
        assert_eq!(follower.post_invoice(trustline, number, amount).unwrap(), "queued");
    }
    let refusals = follower.client.get::<Value>("/v1/changes", &[]).unwrap()["refusals"].take();
    assert_eq!(Vec::from_iter(refusals.as_array().unwrap().iter().map(|refusal| &refusal["number"])), ["B"]);
}

#[test]
fn number_without_its_year_is_answered_as_a_repeat_of_a_queued_invoice() {
    let ([mill, mut bakery], trustline) = launch_pair();
    stop_peer(&mill, &mut bakery);
    let post_number =
        |number| post_batch(&mill, DOCUMENTS, trustline, json!([{"kind": "invoice", "number": number, "amount": "5"}]));
    assert_eq!(["417 (2027)", "417"].map(post_number), [["new"], ["repeat"]]);
}

#[test]
fn repeat_of_a_queued_hold_whose_release_is_queued_is_refused() {
    let ([mut mill, bakery], trustline) = launch_pair();
    mill.post_invoice(trustline, "A", "500").unwrap();
    stop_peer(&bakery, &mut mill);
    let dispute = json!({"kind": "dispute", "number": "D", "invoices": ["A"]});
    let post_item = |item: &Value| post_batch(&bakery, DOCUMENTS, trustline, json!([item])).remove(0);
    let effects = [&dispute, &dispute, &json!({"kind": "release", "number": "D"}), &dispute].map(post_item);
    assert_eq!(effects, ["new", "repeat", "new", "hold_ended"]);
}

#[test]
fn named_invoice_gets_its_spelling_from_the_log_that_the_document_joins() {
    let ([mut mill, mut bakery], trustline) = launch_pair();
    let path = write_backup(&mill);
    let credit_note = json!({"kind": "credit_note", "number": "C", "amount": "10", "invoice": "inv 417"});
    let items = json!([{"kind": "invoice", "number": "INV-0417", "amount": "100"}, credit_note]);
    assert_eq!(post_batch(&mill, DOCUMENTS, trustline, items), ["new", "new"]);
    stop_peer(&mill, &mut bakery);
    restore_backup(&mut mill, &path);
    mill.start();
    let dispute = json!({"kind": "dispute", "number": "D", "amount": "30", "invoices": ["INV-417"]});
    post_batch(&mill, DOCUMENTS, trustline, json!([credit_note, dispute]));
    bakery.start();
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(list_field(&mill, "/v1/refusals", "number"), json!([]));
    let view = mill.get_trustline(trustline).unwrap();
    assert_eq!([view.balance, view.peer.held], [Amount(9_000), Amount(3_000)]);
}

#[test]
fn second_of_two_look_alike_invoices_that_an_earlier_release_queued_is_listed_as_refused() {
    check_queued_look_alike(&[], &["A-1", "A1"]);
    check_queued_look_alike(&["A-1"], &["A1"]);
}

fn check_queued_look_alike(saved_numbers: &[&str], queued_numbers: &[&str]) {
    let ([mut mill, bakery], trustline) = launch_pair();
    saved_numbers.iter().for_each(|number| assert_eq!(mill.post_invoice(trustline, number, "1").unwrap(), "saved"));
    mill.stop(Signal::TERM);
    let build_write = |(position, number): (u64, &str)| {
        let body = DocumentBody::Invoice { amount: Amount(100), issue_date: None, due_date: None };
        Write::Outbox {
            link: LinkId(0),
            position,
            record: Some(Box::new(Document { number: number.into(), body }.into())),
        }
    };
    let writes = (read_wall_clock().0 as u64..).zip(queued_numbers.iter().copied()).map(build_write).collect();
    Store::open(&mill.data_directory).unwrap().commit(WriteBatch { writes }).unwrap();
    mill.start();
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(list_field(&mill, "/v1/invoices", "number"), json!(["A-1"]));
    assert_eq!(list_field(&mill, "/v1/refusals", "number"), json!(["A1"]));
}

#[test]
fn outbox_position_of_a_refused_document_is_not_given_to_a_later_one() {
    let ([mut mill, mut bakery], trustline) = launch_pair();
    bakery.stop(Signal::TERM);
    mill.stop(Signal::TERM);
    // A document was withdrawn while the clock was a day ahead, and the next one was refused.
    let position = read_wall_clock().shift(86_400_000_000).0;
    fs::write(mill.data_directory.join("withdrawals.txt"), format!("{trustline} {position}\n")).unwrap();
    fs::write(mill.data_directory.join("refused.txt"), format!("0 {}\n", position + 1)).unwrap();
    mill.start();
    assert_eq!(mill.post_invoice(trustline, "valid", "1").unwrap(), "queued");
    mill.stop(Signal::TERM);
    mill.start();
    bakery.start();
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(list_field(&mill, "/v1/invoices", "number"), json!(["valid"]));
}

#[test]
fn queued_release_that_the_payment_overtakes_is_listed_as_refused() {
    let (mut nodes, trustline) = launch_pair();
    nodes[0].post_invoice(trustline, "A", "500").unwrap();
    post_batch(&nodes[1], DOCUMENTS, trustline, json!([{"kind": "announcement", "number": "T", "invoices": ["A"]}]));
    wait_for_agreement(&nodes[0], &nodes[1], trustline);
    let payment = json!([{"kind": "payment", "number": "P", "announcement": "T"}]);
    queue_at_both_ends(&mut nodes, trustline, json!([{"kind": "release", "number": "T"}]), payment);
    assert_eq!(list_field(&nodes[1], "/v1/refusals", "number"), json!(["T"]));
}
