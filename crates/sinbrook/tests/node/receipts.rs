//! What the answers say, and taking queued and refused documents back.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::documents::Firms;
use crate::support::{TestNode, wait_for_agreement};

fn run_words(node: &TestNode, command: &str) -> Value {
    node.run_json(&command.split(' ').collect::<Vec<_>>())
}

fn list_numbers(node: &TestNode, command: &str) -> Value {
    node.run_json(&[command])["items"].as_array().unwrap().iter().map(|item| item["number"].clone()).collect()
}

#[test]
fn answer_tells_a_new_document_from_a_repeat_and_from_one_without_effect() {
    let firms @ Firms { mill, bakery, trustline } = &Firms::launch();
    let payment = "confirm-payment Bakery STANDING --unannounced --amount 5 --value-date 2030-01-31";
    assert_eq!(run_words(mill, payment), json!({"state": "saved", "effect": "new"}));
    let repeat = run_words(mill, payment);
    let entries: Vec<Value> = mill.client.list_all(&format!("/v1/trustlines/{trustline}/entries"), &[]).unwrap();
    let entry = entries.last().unwrap();
    assert_eq!(json!([repeat["effect"], repeat["recorded_at"]]), json!(["repeat", entry["booked_at"]]));
    assert_eq!(entry["value_date"], "2030-01-31");

    let items = ["B", "C"].map(|number| json!({"trustline_id": trustline, "number": number, "amount": "50"}));
    let results: Value = mill.client.post("/v1/invoices/batch", &json!({"items": items})).unwrap();
    assert_eq!([&results["items"][0]["effect"], &results["items"][1]["effect"]], ["repeat", "new"]);
    for command in ["limit Bakery --granted-limit 900", "close Bakery", "reopen Bakery", "consent Bakery"] {
        assert_eq!([(); 2].map(|()| run_words(mill, command)["effect"].take()), ["new", "no_effect"], "{command}");
    }

    run_words(bakery, "announce-payment Mill T1 --invoice A");
    run_words(bakery, "release Mill T1");
    assert!(bakery.run_failing(&["announce-payment", "Mill", "T1", "--invoice", "A"]).contains("has ended"));
    assert_eq!(firms.get_debt_and_hold(), ["195.00", "0.00"]);
}

#[test]
fn queued_document_is_withdrawn_only_if_it_was_never_sent() {
    let firms = &mut Firms::launch();
    let Firms { mill, bakery, .. } = firms;
    bakery.stop(Signal::TERM);
    run_words(mill, "invoice Bakery earlier 1");
    for expected in ["new", "repeat"] {
        let receipt = run_words(mill, "invoice Bakery mistyped 1000");
        assert_eq!([&receipt["state"], &receipt["effect"], &receipt["reason"]], ["queued", expected, "peer_offline"]);
    }
    run_words(mill, "invoice Bakery kept 10");
    run_words(mill, "withdraw Bakery mistyped");
    mill.stop(Signal::TERM);
    mill.start();
    assert!(mill.run_failing(&["withdraw", "Bakery", "earlier"]).contains("may have reached"));
    run_words(mill, "withdraw Bakery earlier --force");
    mill.stop(Signal::KILL);
    mill.start();
    assert_eq!(list_numbers(mill, "outbox"), json!(["kept"]));
    bakery.start();
    assert_eq!(firms.get_debt_and_hold(), ["160.00", "0.00"]);
}

#[test]
fn refusal_goes_when_it_is_issued_again_or_dismissed() {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    bakery.stop(Signal::TERM);
    run_words(mill, "invoice Bakery C 2000000");
    run_words(mill, "invoice Bakery D 2000000");
    bakery.start();
    wait_for_agreement(mill, bakery, *trustline);
    assert_eq!(list_numbers(mill, "refusals"), json!(["D", "C"]));
    run_words(mill, "invoice Bakery C 20");
    assert_eq!(list_numbers(mill, "refusals"), json!(["D"]));
    mill.run_json(&["dismiss", mill.run_json(&["refusals"])["items"][0]["id"].as_str().unwrap()]);
    assert_eq!(list_numbers(mill, "refusals"), json!([]));
}

#[test]
fn hold_with_too_many_invoices_is_refused_before_they_are_added_up() {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    bakery.stop(Signal::TERM);
    run_words(mill, "invoice Bakery X 1000000000000");
    let request = json!({"kind": "dispute", "trustline_id": trustline, "number": "D", "invoices": vec!["X"; 100_000]});
    let error = mill.client.post::<Value>("/v1/documents", &request).unwrap_err();
    assert!(error.to_string().contains("the maximum is 100"), "{error}");
}
