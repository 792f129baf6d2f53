//! What a statement books, holds and lists.

use rustix::process::Signal;
use serde_json::json;

use super::files::{FIRST_ACCOUNT, Transaction, write_camt, write_csv};
use super::fixture::Mill;
use crate::support::{TestNode, open_trustline, wait_until};

/// Each case starts with a line of its description, the expected states, the debt and the clearable debt.
const LAYOUTS: &str = include_str!("../../fixtures/bank-statements.txt");

#[test]
fn gives_the_right_debt_for_the_files_of_many_banks() {
    let mut failures = Vec::new();
    for case in LAYOUTS.split("=== ").skip(1) {
        let (title, text) = case.split_once('\n').unwrap();
        let mill = Mill::launch();
        let (states, debts) = (mill.import_file(text), mill.get_debts());
        let (result, entry_count) =
            (format!(": {states}, {}, {}", debts.0, debts.1), mill.list_items("/v1/documents").len());
        failures.extend((!title.ends_with(&result)).then(|| format!("{title}, but got{result}")));
        mill.import_file(text);
        assert_eq!(
            (mill.get_debts(), mill.list_items("/v1/documents").len()),
            (debts, entry_count),
            "repeat of {title}"
        );
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn pending_row_that_another_file_shows_as_booked_stays_held_and_is_recorded_once() {
    let mill = Mill::launch();
    let build_file =
        |heading| format!("Date,Name,Description,Amount\n{heading}\n2027-01-05,Corner Bakery,INV-1041,500");
    for heading in ["Pending transactions", "Posted transactions"] {
        assert_eq!((&*mill.import_file(&build_file(heading)), mill.get_debts()), ("unmatched", (1700, 1200)));
    }
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
    assert_eq!(
        (&*mill.import_file(&build_file("Posted transactions")), mill.get_debts()),
        ("already_saved", (1200, 1200))
    );
}

#[test]
fn confirms_announcements_and_invoices_once() {
    let mill = Mill::launch_with_invoices(&[("A-1", 100), ("A-2", 50), ("A-3", 30), ("A-4", 20), ("00417", 80)]);
    mill.announce_payment("T-1", 100, "A-1");
    mill.announce_payment("T-2", 50, "A-2");
    let rows =
        [(1, 100, "T-1"), (1, 50, "Invoice A2"), (1, 50, "A-3,A-4 thanks"), (2, 25, "Inv.417"), (2, 25, "Inv.417")];
    for state in ["saved", "already_saved"] {
        assert_eq!(mill.import_rows(&rows), [state; 5].join(" "));
    }
    assert_eq!(mill.import_rows(&[rows[3], (3, 25, "417")]), "already_saved saved");
    assert_eq!(mill.get_debts(), (5, 5));
}

#[test]
fn never_guesses_a_match() {
    let mill = Mill::launch_with_invoices(&[("1", 100), ("A-2", 50), ("A-3", 30), ("A-4", 20)]);
    mill.announce_payment("T-1", 20, "A-4");
    for (amount, text, expected_message, expected_clearable) in [
        (30, "thanks", "names no announcement and no invoice", 150),
        (100, "order B-1 of 5.1.2027", "names no announcement and no invoice", 80),
        (40, "part 1 of 3", "of which 100.00 is open", 140),
        (60, "A-2", "of which 50.00 is open", 120),
        (60, "A-2 A-3", "of which 80.00 is open", 120),
        (19, "T-1", "which is for 20.00", 180),
    ] {
        assert_eq!(mill.import_rows(&[(1, amount, text)]), "unmatched");
        let transfer = &mill.list_transfers()[0];
        assert!(transfer["message"].as_str().unwrap().contains(expected_message), "{transfer}");
        assert_eq!(mill.get_debts(), (200, expected_clearable), "{text}");
        mill.node.run_json(&["resolve-transfer", transfer["id"].as_str().unwrap(), "dismiss"]);
        assert_eq!((mill.import_rows(&[(1, amount, text)]).as_str(), mill.get_debts()), ("", (200, 180)));
    }
}

#[test]
fn tells_equal_transfers_apart_by_account_and_bank_reference() {
    let mill = Mill::launch();
    let first = [Transaction::new(1, 150, "INV-1041")];
    let second = [Transaction { bank_reference: "other".into(), ..first[0].clone() }];
    let files = [(FIRST_ACCOUNT, &first), (FIRST_ACCOUNT, &second), ("NL91ABNA0417164300", &first)];
    for state in ["saved", "already_saved"] {
        assert_eq!(files.map(|(account, entries)| mill.import_file(&write_camt(account, entries))), [state; 3]);
    }
    assert_eq!(mill.import_file(&write_csv(&[first, second].concat())), "already_saved already_saved");
    assert_eq!(mill.get_debts(), (1250, 1250));
}

#[test]
fn holds_a_possible_duplicate_until_the_owner_decides_once() {
    let mill = Mill::launch();
    mill.import_file(&write_camt(FIRST_ACCOUNT, &[Transaction::new(1, 200, "INV-1041")]));
    assert_eq!(mill.import_rows(&[(1, 200, "SEPA credit INV-1041")]), "unmatched");
    assert_eq!(mill.get_debts(), (1500, 1300));
    assert_eq!(mill.list_items("/v1/attention")[0]["kind"], "open_transfer");
    let transfer = &mill.node.run_json(&["transfers"])["items"][0];
    assert_eq!(mill.record_transfer(transfer, None), "needs_confirmation");
    assert_eq!(mill.resolve_transfer(transfer, "duplicate"), "new");
    assert_eq!(mill.import_rows(&[(1, 200, "SEPA credit INV-1041")]), "already_saved");
    assert_eq!((mill.get_debts(), mill.list_transfers()), ((1500, 1500), Vec::new()));
}

#[test]
fn merges_a_transfer_that_has_two_rows_in_one_file() {
    let (mill, transaction) = (Mill::launch(), Transaction::new(1, 200, "INV-1041 INV-1042"));
    let file = write_camt(FIRST_ACCOUNT, &[transaction.clone(), transaction]);
    assert_eq!(mill.import_file(&file), "unmatched unmatched");
    let repeat = mill.list_transfers().into_iter().find(|transfer| transfer["resolutions"][0] == "duplicate");
    assert_eq!(mill.resolve_transfer(&repeat.unwrap(), "duplicate"), "new");
    assert_eq!(mill.import_rows(&[(1, 200, "SEPA INV-1041 INV-1042")]), "unmatched");
    // Once its invoices are closed, the row of the other format counts as the same money.
    for (invoice, amount) in [("INV-1041", "500"), ("INV-1042", "300")] {
        mill.node.run_json(&["credit-note", "Corner Bakery", invoice, amount, "--invoice", invoice]);
    }
    assert_eq!((mill.import_file(&file).as_str(), mill.list_transfers().len()), ("unmatched unmatched", 1));
}

#[test]
fn holds_the_sum_of_unmatched_instalments_until_each_is_recorded() {
    let mill = Mill::launch();
    let rows = [(1, 240, "INV-1041 INV-1042"), (2, 260, "INV-1041 INV-1042")];
    for row in [rows, rows].concat() {
        assert_eq!(mill.import_rows(&[row]), "unmatched");
    }
    assert_eq!((mill.get_debts(), mill.list_items("/v1/holds").len()), ((1700, 1200), 2));
    assert_eq!(mill.import_rows(&[(3, 100, "INV-1041")]), "saved");
    assert_eq!(mill.get_debts(), (1600, 1100));
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
    assert_eq!(mill.get_debts(), (1340, 1100));
    mill.node.run_json(&["credit-note", "Corner Bakery", "C-1", "40", "--invoice", "INV-1042"]);
    wait_until("the hold is complete again", || mill.get_debts() == (1300, 1060));
    assert_eq!(mill.type_payment("P-1", json!({"amount": "240", "invoices": ["INV-1042"]})), "new");
    assert_eq!((mill.import_rows(&rows).as_str(), mill.get_debts()), ("already_saved already_saved", (1060, 1060)));
}

#[test]
fn repeat_issues_neither_a_queued_nor_a_released_hold_again() {
    for (row, expected_invoices) in
        [((1, 310, "INV-1042"), &["INV-1041", "INV-1042"][..]), ((1, 300, "thanks"), &["INV-1042"])]
    {
        let mut mill = Mill::launch();
        mill.bakery.stop(Signal::TERM);
        assert_eq!([(); 2].map(|()| mill.import_rows(&[row])), ["unmatched"; 2]);
        let holds = mill.list_items("/v1/outbox");
        assert_eq!(holds.iter().map(|hold| &hold["invoices"][0]).collect::<Vec<_>>(), expected_invoices);
        mill.bakery.start();
        assert_eq!(mill.get_debts(), (1700, 1700 - row.1));
        for hold in holds {
            mill.issue_document(&mill.node, "release", hold["number"].as_str().unwrap(), json!({}));
        }
        assert_eq!((mill.import_rows(&[row]).as_str(), mill.get_debts()), ("unmatched", (1700, 1700)));
        // Neither the set-off of its invoices nor a new invoice brings the hold back.
        mill.post_bill(800);
        assert_eq!((mill.import_rows(&[row]).as_str(), mill.get_debts()), ("unmatched", (900, 900)));
        mill.node.post_invoice(mill.trustline, "INV-1043", "400").unwrap();
        assert_eq!((mill.import_rows(&[row]).as_str(), mill.get_debts()), ("unmatched", (1300, 1300)));
    }
}

#[test]
fn holds_the_invoices_of_each_firm_that_another_payer_names() {
    let (mill, deli) = (Mill::launch(), TestNode::launch("Deli"));
    let trustline = open_trustline(&mill.node, &deli);
    mill.node.post_invoice(trustline, "INV-7", "70").unwrap();
    let transaction = Transaction { party: "Central Purchasing", ..Transaction::new(1, 370, "INV-1042 INV-7") };
    assert_eq!(mill.import_file(&write_csv(&[transaction])), "unmatched unmatched");
    assert_eq!(mill.node.get_trustline(trustline).unwrap().peer.held.to_string(), "70.00");
    let transfer = mill.list_transfers().into_iter().find(|transfer| transfer["peer_name"] == "Corner Bakery").unwrap();
    mill.node.run_json(&["confirm-payment", "Corner Bakery", "P-1", "--transfer", transfer["id"].as_str().unwrap()]);
    assert_eq!(mill.node.run_json(&["invoices", "--status", "paid"])["items"][0]["number"], "INV-1042");
    assert_eq!(mill.get_debts(), (1400, 1400));
}

#[test]
fn reports_a_booked_credit_that_a_later_file_shows_as_reversed() {
    let mill = Mill::launch();
    let import_status = |status| {
        mill.import_file(&format!("Date,Name,Text,Amount,Status\n2027-01-04,Corner Bakery,INV-1041,500,{status}"))
    };
    assert_eq!(["Completed", "Reversed"].map(import_status), ["saved", "unmatched"]);
}

#[test]
fn lists_a_return_whose_other_party_is_the_bank() {
    let mill = Mill::launch();
    assert_eq!(mill.import_rows(&[(1, 500, "INV-1041")]), "saved");
    let debit = Transaction { party: "Sparkasse Nord", ..Transaction::new(3, -503, "Rücklastschrift") };
    assert_eq!(mill.import_file(&write_csv(&[debit])), "unmatched");
}

#[test]
fn books_an_unmatched_credit_once_its_invoice_exists() {
    let mill = Mill::launch();
    assert_eq!(mill.import_rows(&[(1, 300, "INV-1043")]), "unmatched");
    mill.node.post_invoice(mill.trustline, "INV-1043", "300").unwrap();
    assert_eq!((mill.import_rows(&[(1, 300, "INV-1043")]).as_str(), mill.get_debts()), ("saved", (1700, 1700)));
}

#[test]
fn books_what_the_payer_sent_before_a_charge_and_after_a_set_off() {
    let mill = Mill::launch();
    mill.post_bill(30);
    assert_eq!(mill.get_debts(), (1670, 1670));
    let transaction = [Transaction { charge: 12, ..Transaction::new(1, 488, "INV-1041") }];
    assert_eq!(mill.import_file(&write_camt(FIRST_ACCOUNT, &transaction)), "saved");
    assert_eq!(mill.import_file(&write_csv(&transaction)), "already_saved");
    assert_eq!(mill.get_debts(), (1170, 1170));
}

#[test]
fn restores_the_debt_of_a_return_in_a_later_file_and_ignores_other_debits() {
    let mill = Mill::launch();
    assert_eq!(mill.import_rows(&[(1, 500, "INV-1041")]), "saved");
    mill.post_bill(500);
    assert_eq!(mill.get_debts(), (700, 700));
    let rent = Transaction { party: "Landlord", ..Transaction::new(2, -500, "INV-1041") };
    assert_eq!(mill.import_file(&write_csv(&[rent, Transaction::new(2, -500, "B-1")])), "");
    assert_eq!(mill.import_rows(&[(3, -503, "MD06")]), "unmatched");
    let transfer = &mill.list_transfers()[0];
    assert_eq!(["returned"; 2].map(|resolution| mill.resolve_transfer(transfer, resolution)), ["new", "conflict"]);
    assert_eq!((mill.import_rows(&[(3, -503, "MD06")]).as_str(), mill.get_debts()), ("already_saved", (1200, 1200)));
    assert_eq!((mill.import_rows(&[(9, 500, "INV-1041")]).as_str(), mill.get_debts()), ("saved", (700, 700)));
    assert!(mill.list_transfers().is_empty());
}

#[test]
fn restores_the_debt_that_a_refunded_credit_note_has_lowered() {
    let mill = Mill::launch();
    mill.issue_document(&mill.node, "credit_note", "CN-1", json!({"amount": "100"}));
    assert_eq!(mill.get_debts(), (1600, 1600));
    mill.import_rows(&[(3, -100, "Refund CN-1")]);
    for transfer in mill.list_transfers() {
        mill.resolve_transfer(&transfer, "returned");
    }
    assert_eq!(mill.get_debts(), (1700, 1700), "bug 276: the refund is not booked");
}
