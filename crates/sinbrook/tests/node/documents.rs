//! A bookkeeper's daily work: credit notes, payments, holds, limits and closing.

use rustix::process::Signal;
use serde_json::{Value, json};
use sinbrook_protocol::TrustlineId;

use crate::support::{TestNode, get_error, open_trustline, wait_for_agreement, wait_until};

pub struct Firms {
    pub mill: TestNode,
    pub bakery: TestNode,
    pub trustline: TrustlineId,
}

impl Firms {
    /// The bakery owes the mill 100.00 for invoice A and 50.00 for invoice B.
    pub fn launch() -> Self {
        let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
        let trustline = open_trustline(&mill, &bakery);
        mill.run_json(&["invoice", "Bakery", "A", "100", "--due-date", "2030-01-31"]);
        mill.run_json(&["invoice", "Bakery", "B", "50"]);
        let firms = Self { mill, bakery, trustline };
        assert_eq!(firms.get_debt_and_hold(), ["150.00", "0.00"]);
        firms
    }

    /// Returns the bakery's debt and its held part, once both ends agree.
    pub fn get_debt_and_hold(&self) -> [String; 2] {
        wait_for_agreement(&self.mill, &self.bakery, self.trustline);
        let view = self.mill.get_trustline(self.trustline).unwrap();
        [view.balance.to_string(), view.peer.held.to_string()]
    }
}

#[test]
fn announced_payment_is_held_until_it_is_confirmed() {
    let firms @ Firms { mill, bakery, .. } = &Firms::launch();
    bakery.run_json(&["announce-payment", "Mill", "T1", "--invoice", "B"]);
    assert_eq!(firms.get_debt_and_hold(), ["150.00", "50.00"]);
    let message = mill.run_failing(&["confirm-payment", "Bakery", "T9"]);
    assert!(message.contains("announced no payment \"T9\"") && message.contains("--unannounced"), "{message}");

    for _repeat in 0..2 {
        mill.run_json(&["confirm-payment", "Bakery", "T1"]);
        assert_eq!(firms.get_debt_and_hold(), ["100.00", "0.00"]);
    }
    assert_eq!(mill.run_json(&["invoices", "--status", "paid"])["items"][0]["number"], "B");

    bakery.run_json(&["announce-payment", "Mill", "T2", "--amount", "80"]);
    assert_eq!(firms.get_debt_and_hold(), ["100.00", "80.00"]);
    mill.run_json(&["confirm-payment", "Bakery", "T2", "--amount", "79"]);
    mill.run_json(&["confirm-payment", "Bakery", "T3", "--unannounced", "--amount", "30"]);
    assert_eq!(firms.get_debt_and_hold(), ["-9.00", "0.00"]);
}

#[test]
fn an_announcement_leaves_out_what_is_already_held() {
    let firms @ Firms { bakery, .. } = &Firms::launch();
    bakery.run_json(&["dispute", "Mill", "D1", "--invoice", "A", "--amount", "40"]);
    for _repeat in 0..2 {
        bakery.run_json(&["announce-payment", "Mill", "T1", "--invoice", "A"]);
        assert_eq!(firms.get_debt_and_hold(), ["150.00", "100.00"]);
    }
    assert!(bakery.run_failing(&["announce-payment", "Mill", "T2", "--invoice", "A"]).contains("nothing is left"));
}

#[test]
fn disputes_and_unapproved_invoices_are_held_until_released() {
    let firms @ Firms { mill, bakery, .. } = &Firms::launch();
    bakery.run_json(&["dispute", "Mill", "D1", "--invoice", "A", "--amount", "40"]);
    bakery.run_json(&["limit", "Mill", "--daily-approval-limit", "10"]);
    assert_eq!(firms.get_debt_and_hold(), ["150.00", "40.00"]);
    mill.run_json(&["invoice", "Bakery", "C", "25"]);
    assert_eq!(firms.get_debt_and_hold(), ["175.00", "65.00"]);

    bakery.run_json(&["approve", "Mill", "C"]);
    assert_eq!(firms.get_debt_and_hold(), ["175.00", "40.00"]);
    bakery.run_json(&["release", "Mill", "D1"]);
    assert_eq!(firms.get_debt_and_hold(), ["175.00", "0.00"]);
    let message = bakery.run_failing(&["dispute", "Mill", "D1", "--invoice", "A", "--amount", "40"]);
    assert!(message.contains("already recorded on") && message.contains("nothing is held"), "{message}");
    assert!(bakery.run_failing(&["dispute", "Mill", "D2", "--invoice", "Z"]).contains("invoice \"Z\" is not on"));
}

#[test]
fn creditor_disputes_its_own_invoice_up_to_the_remainder() {
    let firms @ Firms { mill, bakery, .. } = &Firms::launch();
    assert_eq!(
        mill.run_json(&["dispute", "Bakery", "D1", "--invoice", "B", "--amount", "500"])["held_amount"],
        "50.00"
    );
    mill.run_json(&["dispute", "Bakery", "D2", "--amount", "7"]);
    assert_eq!(firms.get_debt_and_hold(), ["150.00", "57.00"]);
    let hold = &bakery.run_json(&["holds", "--search", "D1"])["items"][0];
    assert_eq!(json!([hold["amount"], hold["is_own"], hold["invoices"]]), json!(["50.00", false, ["B"]]));
    assert!(bakery.run_failing(&["release", "Mill", "D1"]).contains("no hold of this firm"));

    mill.run_json(&["credit-note", "Bakery", "N1", "50", "--invoice", "B"]);
    assert_eq!(firms.get_debt_and_hold(), ["100.00", "7.00"]);
    assert_eq!(mill.run_json(&["holds", "--search", "D1"])["items"], json!([]));
    assert_eq!(mill.run_json(&["release", "Bakery", "D1"])["effect"], "no_effect");
}

#[test]
fn held_debt_stays_out_of_a_lift() {
    let firms @ Firms { mill, bakery, .. } = &Firms::launch();
    bakery.run_json(&["dispute", "Mill", "D1", "--invoice", "B"]);
    assert_eq!(firms.get_debt_and_hold(), ["150.00", "50.00"]);
    let farm = TestNode::launch("Farm");
    farm.post_invoice(open_trustline(&farm, mill), "F", "500").unwrap();
    bakery.post_invoice(open_trustline(bakery, &farm), "K", "500").unwrap();

    wait_until("the loop is cleared", || firms.mill.get_status().totals.receivable.0 <= 5_000);
    assert_eq!(firms.get_debt_and_hold(), ["50.00", "50.00"]);
    bakery.run_json(&["release", "Mill", "D1"]);
    wait_until("the released debt is cleared", || firms.mill.get_status().totals.receivable.0 == 0);
}

#[test]
fn refused_credit_note_says_who_must_raise_which_limit() {
    let firms @ Firms { mill, bakery, .. } = &Firms::launch();
    mill.run_json(&["limit", "Bakery", "--accepted-limit", "0"]);
    bakery.run_json(&["limit", "Mill", "--granted-limit", "5"]);
    wait_for_agreement(mill, bakery, firms.trustline);
    let credit_note = ["credit-note", "Bakery", "N1", "170"];

    let message = mill.run_failing(&credit_note);
    assert!(message.contains("this firm must raise its accepted_limit from 0.00 to 20.00"), "{message}");
    assert!(message.contains("Bakery must raise its granted_limit from 5.00 to 20.00"), "{message}");
    bakery.run_json(&["limit", "Mill", "--granted-limit", "20"]);
    wait_for_agreement(mill, bakery, firms.trustline);
    assert!(mill.run_failing(&credit_note).contains("--raise-limit"));

    mill.run_json(&[&credit_note[..], &["--raise-limit"]].concat());
    assert_eq!(firms.get_debt_and_hold(), ["-20.00", "0.00"]);
    let terms = mill.get_trustline(firms.trustline).unwrap().own;
    assert_eq!([terms.accepted_limit.to_string(), terms.granted_limit.to_string()], ["20.00", "1000000.00"]);
}

#[test]
fn refusal_raises_no_limit_and_asks_for_none_that_its_request_would_raise() {
    let firms @ Firms { mill, bakery, .. } = &Firms::launch();
    for (issuer, peer, number) in [(mill, bakery, "N1"), (bakery, mill, "N2")] {
        issuer.run_json(&["limit", &peer.config.name, "--accepted-limit", "200"]);
        peer.run_json(&["limit", &issuer.config.name, "--granted-limit", "300"]);
        wait_for_agreement(mill, bakery, firms.trustline);

        let message = issuer.run_failing(&["credit-note", &peer.config.name, number, "5000", "--raise-limit"]);
        assert!(message.contains("must raise its granted_limit from 300.00"), "{message}");
        assert!(!message.contains("accepted_limit"), "{message}");
        wait_for_agreement(mill, bakery, firms.trustline);
        assert_eq!(issuer.get_trustline(firms.trustline).unwrap().own.accepted_limit.to_string(), "200.00");
    }
}

#[test]
fn batch_takes_mixed_kinds_and_refuses_items_singly() {
    let firms @ Firms { mill, trustline, .. } = &Firms::launch();
    let items = json!({"items": [
        {"kind": "invoice", "trustline_id": trustline, "number": "C", "amount": "7"},
        {"kind": "credit_note", "trustline_id": trustline, "number": "N1", "amount": "2", "invoice": "C"},
        {"kind": "credit_note", "trustline_id": trustline, "number": "N2", "amount": "2", "invoice": "Z"},
        {"kind": "invoice", "trustline_id": trustline, "number": "A", "amount": "1"},
        {"kind": "payment", "trustline_id": trustline, "number": "T1"},
        {"kind": "voucher"},
    ]});
    let results: Value = mill.client.post("/v1/documents/batch", &items).unwrap();
    let codes: Vec<_> =
        results["items"].as_array().unwrap().iter().map(|item| item["error"]["code"].as_str()).collect();
    assert_eq!(codes, [None, None, Some("invalid"), Some("conflict"), Some("invalid"), Some("invalid")]);
    assert_eq!(firms.get_debt_and_hold(), ["155.00", "0.00"]);
}

#[test]
fn queued_document_that_is_refused_later_is_listed() {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    bakery.stop(Signal::TERM);
    mill.run_json(&["limit", "Bakery", "--granted-limit", "160"]);
    assert_eq!(mill.run_json(&["invoice", "Bakery", "C", "30"])["state"], "queued");
    let first_page = mill.run_json(&["outbox", "--limit", "1"]);
    let second_page = mill.run_json(&["outbox", "--cursor", first_page["next_cursor"].as_str().unwrap()]);
    assert_eq!([&first_page["items"][0]["kind"], &second_page["items"][0]["number"]], ["limit", "C"]);

    bakery.start();
    wait_for_agreement(mill, bakery, *trustline);
    assert_eq!(mill.run_json(&["outbox"])["items"], json!([]));
    let refusal = &mill.run_json(&["refusals"])["items"][0];
    assert_eq!([&refusal["number"], &refusal["amount"], &refusal["error"]["code"]], ["C", "30.00", "over_limit"]);
    let count_refusals = |query| mill.client.list_all::<Value>("/v1/refusals", &[query]).unwrap().len();
    let other_id = TrustlineId([0; 16]).to_string();
    assert_eq!([("search", "BAKE"), ("search", "Farm"), ("trustline_id", &other_id)].map(count_refusals), [1, 0, 0]);
}

#[test]
fn queued_limit_changes_carry_only_their_own_fields() {
    let Firms { mill, bakery, trustline } = &mut Firms::launch();
    bakery.stop(Signal::TERM);
    mill.stop(Signal::TERM);
    mill.start();
    let path = format!("/v1/trustlines/{trustline}/limits");
    for change in [json!({"granted_limit": "500"}), json!({"accepted_limit": "70"})] {
        assert_eq!(mill.client.put::<Value>(&path, &change).unwrap()["state"], "queued");
    }
    let pending_changes = json!(mill.get_trustline(*trustline).unwrap().pending_changes);
    assert_eq!(pending_changes, json!({"granted_limit": "500.00", "accepted_limit": "70.00"}));
    bakery.start();
    wait_for_agreement(mill, bakery, *trustline);
    let terms = bakery.get_trustline(*trustline).unwrap().peer;
    assert_eq!([terms.granted_limit.to_string(), terms.accepted_limit.to_string()], ["500.00", "70.00"]);
}

#[test]
fn closed_trustline_takes_payments_but_no_invoices() {
    let Firms { mill, bakery, trustline } = &Firms::launch();
    bakery.run_json(&["close", "Mill"]);
    wait_until("the mill sees the closing", || !mill.get_trustline(*trustline).unwrap().open);
    assert_eq!(get_error(mill.post_invoice(*trustline, "C", "1")), (422, "not_open".into()));
    mill.run_json(&["confirm-payment", "Bakery", "T1", "--unannounced", "--amount", "150"]);
    wait_until("the balance is zero", || bakery.run_json(&["status"])["payable"] == "0.00");
    assert_eq!(bakery.run_json(&["trustlines"])["items"][0]["open"], false);
}
