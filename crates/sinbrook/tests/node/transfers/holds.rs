//! The holds follow from the open transfers, whatever has happened in between.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::files::get_date;
use super::fixture::{Mill, parse_units};
use crate::support::wait_until;

#[test]
fn open_credit_holds_its_invoice_when_that_is_posted_later() {
    for (text, amount) in [("INV-1043", "250"), ("Invoice 1043", "250"), ("INV-1043", "400"), ("thanks", "250")] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 10)]);
        assert_eq!(mill.import_rows(&[(1, 250, text)]), "unmatched");
        mill.node.post_invoice(mill.trustline, "INV-1043", amount).unwrap();
        let debt = 10 + amount.parse::<i64>().unwrap();
        wait_until("the invoice is held", || mill.get_debts() == (debt, debt - 250));
    }
}

#[test]
fn transfer_keeps_its_hold_until_its_payment_is_saved() {
    let mut mill = Mill::launch();
    mill.import_rows(&[(1, 500, "thanks")]);
    mill.stop_bakery();
    let fields = json!({"transfer": mill.list_transfers()[0]["id"], "invoices": ["2027"]});
    assert_eq!(mill.type_payment("P-1", fields), "new");
    assert_eq!(mill.list_items("/v1/outbox").len(), 1);
    mill.node.run_json(&["withdraw", "Corner Bakery", "P-1"]);
    wait_until("the transfer is open again", || mill.list_transfers().len() == 1);
    mill.bakery.start();
    assert_eq!(mill.get_debts(), (1700, 1200));
}

#[test]
fn restore_keeps_the_hold_of_a_transfer_that_the_backup_lacks() {
    let mut mill = Mill::launch();
    mill.import_rows(&[(1, 300, "thanks")]);
    let backup = mill.write_backup();
    mill.import_rows(&[(9, 500, "flour")]);
    assert_eq!(mill.get_debts(), (1700, 900));
    mill.restore_backup(&backup, "");
    assert_eq!(mill.get_debts(), (1700, 900));
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    assert_eq!(mill.get_debts(), (1700, 1200));
    mill.import_rows(&[(9, 500, "flour")]);
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    assert_eq!(mill.get_debts(), (1700, 1700));
}

#[test]
fn start_releases_the_hold_of_a_decision_whose_release_was_lost() {
    let mut mill = Mill::launch();
    mill.import_rows(&[(1, 500, "thanks")]);
    mill.stop_bakery();
    mill.resolve_transfer(&mill.list_transfers()[0], "dismiss");
    mill.delete_files("ledger.sqlite");
    mill.node.start();
    mill.bakery.start();
    wait_until("the hold has ended", || mill.get_debts() == (1700, 1700));
}

#[test]
fn remainder_is_held_although_its_first_hold_was_lost() {
    let mut mill = Mill::launch();
    mill.stop_bakery();
    assert_eq!(mill.import_rows(&[(1, 490, "INV-1041")]), "queued");
    let outbox = mill.list_items("/v1/outbox");
    mill.node.run_json(&["withdraw", "Corner Bakery", outbox[1]["number"].as_str().unwrap()]);
    mill.node.stop(Signal::KILL);
    mill.node.start();
    mill.bakery.start();
    wait_until("the remainder is held", || mill.get_debts() == (1210, 1200));
}

#[test]
fn restore_in_place_keeps_the_later_decisions_of_either_store() {
    let mut mill = Mill::launch();
    mill.import_rows(&[(1, 200, "INV-1041")]);
    assert_eq!(mill.import_rows(&[(1, 200, "SEPA INV-1041"), (9, 7, "rent")]), "unmatched unmatched");
    let old_backup = mill.write_backup();
    let transfers = mill.list_transfers();
    assert_eq!(
        [mill.resolve_transfer(&transfers[0], "dismiss"), mill.resolve_transfer(&transfers[1], "duplicate")],
        ["new"; 2]
    );
    let new_backup = mill.write_backup();
    mill.restore_backup(&old_backup, "ledger.sqlite");
    assert_eq!((mill.get_debts(), mill.list_transfers()), ((1500, 1500), Vec::new()));

    mill.restore_backup(&old_backup, "");
    assert_eq!(mill.list_transfers().len(), 2);
    mill.restore_backup(&new_backup, "ledger.sqlite");
    assert_eq!((mill.get_debts(), mill.list_transfers()), ((1500, 1500), Vec::new()));
}

#[test]
fn credit_without_numbers_holds_an_invoice_of_its_amount_whatever_else_is_paid() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 500), ("INV-2", 500), ("INV-3", 500)]);
    mill.type_payment("P-1", json!({"amount": "500", "invoices": ["INV-1"], "value_date": get_date(-20)}));
    assert_eq!(
        (mill.import_rows(&[(1, 500, "standing order")]).as_str(), mill.get_debts()),
        ("unmatched", (1000, 500))
    );
    assert_eq!(
        mill.type_payment("P-2", json!({"amount": "500", "invoices": ["INV-2"], "value_date": get_date(19)})),
        "new"
    );
    assert_eq!(mill.get_debts(), (500, 0));
}

#[test]
fn later_invoice_of_an_open_credit_is_not_set_off_on_its_way_into_the_log() {
    for route in ["/v1/invoices", "/v1/documents", "/v1/imports"] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 10)]);
        mill.post_bill(1010);
        assert_eq!(mill.import_rows(&[(1, 250, "INV-1043")]), "unmatched");
        let mut invoice = json!({"trustline_id": mill.trustline, "number": "INV-1043", "amount": "400"});
        let body = match route {
            "/v1/imports" => "counterparty,number,amount\nCorner Bakery,INV-1043,400".into(),
            "/v1/documents" => {
                invoice["kind"] = json!("invoice");
                invoice.to_string()
            }
            _ => invoice.to_string(),
        };
        mill.node.client.post_bytes::<Value>(route, &[], body.as_bytes()).unwrap();
        let get_remainder = || {
            let invoices = mill.list_items("/v1/invoices");
            parse_units(&invoices.iter().find(|invoice| invoice["number"] == "INV-1043").unwrap()["remainder"])
        };
        wait_until("the unpaid part is set off", || get_remainder() < 400);
        assert_eq!(get_remainder(), 250, "{route}");
    }
}

#[test]
fn credit_note_does_not_lower_the_hold_of_an_open_credit() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 200, "INV-1041 INV-1042")]);
    mill.node.run_json(&["credit-note", "Corner Bakery", "C-1", "50", "--invoice", "INV-1041"]);
    let holds = mill.list_items("/v1/holds");
    assert_eq!((holds.len(), mill.get_debts()), (1, (1650, 1450)));
}

#[test]
fn credit_whose_hold_is_released_takes_no_room_from_a_later_one() {
    let mill = Mill::launch_with_invoices(&[("INV-1041", 270)]);
    assert_eq!(mill.import_rows(&[(5, 130, "thanks")]), "unmatched");
    let number = mill.list_items("/v1/holds")[0]["number"].take();
    mill.issue_document(&mill.node, "release", number.as_str().unwrap(), json!({}));
    assert_eq!(mill.get_debts(), (270, 270));
    assert_eq!(mill.import_rows(&[(15, 340, "Invoice INV-1041")]), "unmatched");
    assert_eq!(mill.get_debts(), (270, 0));
}

#[test]
fn one_hold_replaces_those_of_two_credits_after_a_credit_note() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 1000)]);
    mill.import_rows(&[(1, 600, "thanks")]);
    mill.import_rows(&[(9, 400, "flour")]);
    mill.node.run_json(&["credit-note", "Corner Bakery", "C-1", "100", "--invoice", "INV-1"]);
    wait_until("bug 149: one hold is left", || mill.list_items("/v1/holds").len() == 1);
    assert_eq!(mill.get_debts(), (900, 0));
}
