//! The node questions implausible input on request, and its errors have the values that a client needs.

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_formats::calendar::{read_wall_clock, to_civil_date};
use sinbrook_protocol::{Identity, Signer};

use crate::documents::Firms;
use crate::keys::replace_running_key;
use crate::support::{TestNode, get_error, launch_pair, wait_for_agreement, wait_until};

/// Returns the error of a batch with the one document `request`.
fn get_document_error(node: &TestNode, request: Value) -> Value {
    node.client.post::<Value>("/v1/documents/batch", &json!({"items": [request]})).unwrap()["items"][0]["error"].take()
}

#[test]
fn errors_name_the_limits_the_clashing_number_and_the_malformed_date() {
    let Firms { mill, trustline, .. } = &Firms::launch();
    let build_invoice = |number, amount, due_date: Option<&str>| json!({"kind": "invoice", "trustline_id": trustline, "number": number, "amount": amount, "due_date": due_date});
    let expected = json!({
        "debt": "1000150.00", "limit": "1000000.00", "peer_name": "Bakery",
        "own_field": "granted_limit", "peer_field": "accepted_limit",
    });
    assert_eq!(get_document_error(mill, build_invoice("C", "1000000", None))["parameters"], expected);
    let error = get_document_error(mill, build_invoice("a", "7", None));
    assert_eq!(error["parameters"], json!({"number": "A"}));
    assert_eq!(error["message"], "the number is already used with other content: \"A\" of 100.00");
    let error = get_document_error(mill, build_invoice("C", "7", Some("20277-01-01")));
    assert_eq!(error["message"], "\"20277-01-01\" is not a date such as 2027-01-31");
}

#[test]
fn asks_about_a_distant_date_and_a_due_date_before_the_issue_date() {
    let firms @ Firms { mill, trustline, .. } = &Firms::launch();
    let today = to_civil_date(read_wall_clock().get_date());
    let post_invoice = |number: &str, due_date: jiff::civil::Date, ask: bool| {
        let invoice = json!({
            "kind": "invoice", "trustline_id": trustline, "number": number, "amount": "1", "issue_date": today, "due_date": due_date,
        });
        mill.client.post::<Value>(&format!("/v1/documents?ask={ask}"), &invoice)
    };
    let distant_date = jiff::civil::date(today.year() + 45, 1, 1);
    for (number, due_date) in [("1", today.yesterday().unwrap()), ("2", distant_date)] {
        assert_eq!(get_error(post_invoice(number, due_date, true)), (409, "implausible".into()));
        assert_eq!(post_invoice(number, due_date, false).unwrap()["effect"], "new");
    }
    post_invoice("3", today, true).unwrap();
    let output =
        mill.build_command(&["invoice", "Bakery", "4", "1", "--due-date", &distant_date.to_string()]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("over two years from today"), "{output:?}");
    assert_eq!(firms.get_debt_and_hold()[0], "154.00");
}

#[test]
fn asks_about_an_export_that_overlaps_another_without_repeating_it() {
    let node = TestNode::launch("Mill");
    let export_period = |from, to| {
        let query = [("layout", "xero"), ("from", from), ("to", to), ("ask", "true")];
        node.client.get_export("/v1/notices/export", &query).map(|(_, headers)| headers.number.unwrap())
    };
    assert_eq!([(); 2].map(|()| export_period("2020-02-01", "2020-02-29").unwrap()), [1, 1]);
    for (from, to) in [("2020-02-29", "2020-03-31"), ("2020-01-01", "2020-02-01"), ("2020-02-02", "2020-02-03")] {
        assert_eq!(get_error(export_period(from, to)), (409, "implausible".into()));
    }
    assert_eq!(export_period("2020-03-01", "2020-03-31").unwrap(), 2);
}

#[test]
fn asks_about_a_key_that_no_node_of_the_partner_has_shown() {
    let ([mut owner, partner], trustline) = launch_pair();
    let approve_key = |key: String| {
        partner
            .client
            .put::<Value>(&format!("/v1/trustlines/{trustline}/signing-key?ask=true"), &json!({"signing_key": key}))
    };
    let mistyped_key = Identity::from_seed([7; 32]).get_public_key().to_string();
    assert_eq!(get_error(approve_key(mistyped_key.clone())), (409, "implausible".into()));
    assert!(partner.get_trustline(trustline).unwrap().connected);
    let new_key = replace_running_key(&mut owner);
    wait_until("the replaced key is blocked", || partner.get_trustline(trustline).unwrap().block.is_some());
    assert_eq!(get_error(approve_key(mistyped_key)), (409, "implausible".into()));
    approve_key(new_key).unwrap();
    wait_for_agreement(&owner, &partner, trustline);
}

#[test]
fn blocked_firm_learns_why_its_documents_are_queued() {
    let (nodes, trustline) = launch_pair();
    for [blocked, partner] in [[&nodes[0], &nodes[1]], [&nodes[1], &nodes[0]]] {
        partner.run_json(&["block", &trustline.to_string()]);
        assert_eq!(blocked.post_invoice(trustline, "1", "5").unwrap(), "queued");
        wait_until("the cause is known", || blocked.run_json(&["outbox"])["items"][0]["reason"] == "key_refused");
        partner.run_json(&["unblock", &trustline.to_string()]);
        wait_for_agreement(blocked, partner, trustline);
    }
}

#[test]
fn outbox_offers_a_forced_withdrawal_only_if_it_succeeds() {
    for (is_sequencer, expected) in [(true, false), (false, true)] {
        let ([sequencer, follower], trustline) = launch_pair();
        let (node, mut peer) = if is_sequencer { (sequencer, follower) } else { (follower, sequencer) };
        peer.send_signal(Signal::STOP);
        assert_eq!(node.post_invoice(trustline, "1", "5").unwrap(), "queued");
        peer.stop(Signal::KILL);
        wait_until("the peer is offline", || !node.get_trustline(trustline).unwrap().connected);
        let item = node.run_json(&["outbox"])["items"][0].take();
        let path = format!("/v1/trustlines/{trustline}/outbox/{}?force=true", item["id"].as_str().unwrap());
        assert_eq!((node.client.delete(&path).is_ok(), &item["can_force_withdrawal"]), (expected, &json!(expected)));
    }
}
