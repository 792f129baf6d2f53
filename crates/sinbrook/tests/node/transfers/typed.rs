//! Typed payments beside announcements and statements.

use serde_json::{Value, json};

use super::files::get_date;
use super::fixture::Mill;

#[test]
fn unannounced_payment_ends_no_announcement_with_its_number_or_amount() {
    let mill = Mill::launch();
    mill.announce_payment("2027-01", 500, "INV-1041");
    assert_eq!(mill.type_payment("2027-01", json!({"amount": "100", "invoices": ["INV-1042"]})), "new");
    assert_eq!(mill.type_payment("P-2", json!({"amount": "500", "invoices": ["2027"]})), "new");
    assert_eq!(mill.get_debts(), (1100, 600));
    for effect in ["new", "repeat"] {
        assert_eq!(mill.node.run_json(&["confirm-payment", "Corner Bakery", "2027-01"])["effect"], effect);
    }
    assert_eq!(mill.get_debts(), (600, 600));
}

#[test]
fn confirms_only_the_part_of_an_announcement_that_is_not_recorded() {
    let mill = Mill::launch();
    mill.announce_payment("T-1", 500, "INV-1041");
    mill.type_payment("P-1", json!({"amount": "200", "invoices": ["INV-1041"]}));
    assert_eq!(mill.type_payment("T-1", json!({"announcement": "T-1", "amount": "500"})), "possible_duplicate");
    assert_eq!(mill.type_payment("T-1", json!({"announcement": "T-1"})), "new");
    assert_eq!(mill.get_debts(), (1200, 1200));
}

#[test]
fn keeps_the_announced_amount_and_asks_about_a_much_larger_one() {
    let mill = Mill::launch();
    mill.announce_payment("T-1", 900, "2027");
    mill.node.run_json(&["credit-note", "Corner Bakery", "C-1", "300", "--invoice", "2027"]);
    assert_eq!(mill.list_items("/v1/holds")[0]["original_amount"], "900.00");
    mill.type_payment("T-1", json!({"announcement": "T-1"}));
    assert_eq!(mill.get_debts(), (500, 500));

    mill.announce_payment("T-2", 220, "INV-1042");
    assert_eq!(mill.type_payment("T-2", json!({"announcement": "T-2", "amount": "2200"})), "needs_confirmation");
    mill.type_payment("T-2", json!({"announcement": "T-2", "amount": "200"}));
    let sequence = &mill.list_items("/v1/invoices")[1]["sequence"];
    let history = mill.list_items(&format!("/v1/trustlines/{}/documents/{sequence}/history", mill.trustline));
    assert_eq!(history.iter().find(|event| event["kind"] == "release").unwrap()["amount"], "220.00");
}

#[test]
fn ends_a_late_announcement_of_booked_money_without_a_second_payment() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 200, "INV-1041")]);
    mill.announce_payment("T-1", 200, "INV-1041");
    assert!(mill.node.run_failing(&["confirm-payment", "Corner Bakery", "T-1"]).contains("--duplicate"));
    mill.node.run_json(&["confirm-payment", "Corner Bakery", "T-1", "--duplicate"]);
    assert_eq!(mill.get_debts(), (1500, 1500));

    let command = ["confirm-payment", "Corner Bakery", "bank transfer 17", "--unannounced", "--amount", "200", "--yes"];
    assert!(mill.node.run_failing(&command[..6]).contains("may be the same money"));
    mill.node.run_json(&command);
    assert_eq!(mill.get_debts(), (1300, 1300));
}

#[test]
fn short_transfer_and_its_announcement_are_one_payment_in_either_order() {
    let row_fields = json!({"amount": "485", "value_date": get_date(2)});
    let announcement_fields = json!({"amount": "500", "announcement": "T-1"});
    for (first, second, expected_debt) in
        [(&row_fields, &announcement_fields, 1215), (&announcement_fields, &row_fields, 1200)]
    {
        let mill = Mill::launch();
        mill.announce_payment("T-1", 500, "INV-1041");
        assert_eq!(mill.import_rows(&[(1, 485, "T-1")]), "unmatched");
        let mut first = first.clone();
        if first["amount"] == "500" {
            assert_eq!(mill.type_payment("P-1", first.clone()), "needs_confirmation");
            first["decision"] = json!("record");
        }
        assert_eq!(mill.type_payment("P-1", first), "new");
        assert_ne!(mill.type_payment("P-2", second.clone()), "new");
        assert_eq!(mill.import_rows(&[(1, 485, "T-1")]), "already_saved");
        assert_eq!((mill.get_debts(), mill.list_transfers()), ((expected_debt, expected_debt), Vec::new()));
    }
}

#[test]
fn statement_repeats_no_payment_that_was_typed_or_settled() {
    let mill = Mill::launch();
    mill.type_payment("bank transfer 17", json!({"amount": "300", "invoices": ["INV-1042"]}));
    mill.type_payment("import INV-1041 to 350.00", json!({"amount": "150", "invoices": ["INV-1041"]}));
    mill.type_payment("cheque", json!({"amount": "10"}));
    let rows = [
        (1, 300, "INV-1042"),
        (2, 100, "INV-1041"),
        (3, 50, "INV-1041"),
        (4, 10, "Invoice 2027"),
        (29, 20, "INV-1041"),
    ];
    assert_eq!(mill.import_rows(&rows), "already_saved unmatched unmatched unmatched saved");
    mill.list_transfers().iter().for_each(|transfer| assert_eq!(mill.resolve_transfer(transfer, "duplicate"), "new"));
    assert_eq!((mill.import_rows(&rows), mill.get_debts()), (["already_saved"; 5].join(" "), (1220, 1220)));
}

#[test]
fn finds_an_invoice_by_the_padded_number_with_which_it_was_posted() {
    let mill = Mill::launch_with_invoices(&[("A-1  ", 100)]);
    assert_eq!(
        mill.issue_document(&mill.node, "credit_note", "C-1", json!({"amount": "10", "invoice": "A-1  "})),
        "new"
    );
    assert_eq!(mill.announce_payment("T-1", 20, "A-1  "), "new");
    let payment = json!({"amount": "30", "invoices": ["A-1  "]});
    assert_eq!([(); 2].map(|()| mill.type_payment("P-1", payment.clone())), ["new", "repeat"]);
    assert_eq!(mill.get_debts(), (60, 40));
}

/// Imports the `receipts` of day 18 into a mill with invoices of 500, 800 and 900, as a day book unless they `are_open`.
fn import_receipts(receipts: &[i64], are_open: bool) -> (Mill, Vec<Value>) {
    let mill = Mill::launch_with_invoices(&[("INV-1", 500), ("INV-2", 800), ("INV-3", 900)]);
    let mut text = format!("counterparty,kind,number,issue_date,{}\n", if are_open { "open_amount" } else { "amount" });
    for (index, amount) in receipts.iter().enumerate() {
        text += &format!("Corner Bakery,payment,R-{index},{},{amount}\n", get_date(18));
    }
    let report: Value = mill.node.client.post_bytes("/v1/imports", &[], text.as_bytes()).unwrap();
    let build_fields = |row: &Value| json!({"amount": row["difference"]["amount"], "invoices": [row["number"]]});
    let commands = report["items"].as_array().unwrap().iter().map(build_fields).collect();
    (mill, commands)
}

#[test]
fn books_no_row_of_a_receipt_that_is_typed_for_the_invoices_which_an_import_has_guessed() {
    for (receipts, are_open) in [
        (&[300][..], false),
        (&[300], true),
        (&[700], false),
        (&[700], true),
        (&[300, 400], false),
        (&[300, 400], true),
    ] {
        let (mill, commands) = import_receipts(receipts, are_open);
        for (index, fields) in commands.into_iter().enumerate() {
            assert_eq!(mill.type_payment(&format!("P-{index}"), fields), "new");
        }
        let expected_debt = 2200 - receipts.iter().sum::<i64>();
        let rows: Vec<_> = receipts.iter().map(|amount| (18, *amount, "Invoice INV-3")).collect();
        assert_eq!(mill.import_rows(&rows), vec!["unmatched"; rows.len()].join(" "), "{receipts:?} {are_open}");
        assert_eq!(mill.import_rows(&[(18, 111, "Invoice INV-3")]), "saved");
        while let Some(transfer) = mill.list_transfers().first() {
            assert_eq!(mill.resolve_transfer(transfer, "duplicate"), "new", "{receipts:?} {are_open}: {transfer}");
        }
        assert_eq!(mill.get_debts().0, expected_debt - 111, "{receipts:?} {are_open}");
    }
}

#[test]
fn asks_about_the_printed_payment_of_a_receipt_whose_row_has_paid_another_invoice() {
    for (amount, are_open) in [(300, false), (300, true), (700, false)] {
        let (mill, commands) = import_receipts(&[amount], are_open);
        assert_eq!(mill.import_rows(&[(18, amount, "Invoice INV-3")]), "saved");
        for fields in commands {
            assert_eq!(mill.type_payment("P-1", fields), "possible_duplicate", "{amount} {are_open}");
        }
        assert_eq!(mill.get_debts().0, 2200 - amount);
    }
}

#[test]
fn books_an_equal_row_beside_a_typed_payment_of_an_invoice_that_no_import_has_held() {
    let mill = Mill::launch();
    assert_eq!(mill.type_payment("P-1", json!({"amount": "300", "invoices": ["INV-1041"]})), "new");
    assert_eq!(mill.import_rows(&[(18, 300, "Invoice INV-1042")]), "saved");
    assert_eq!(mill.type_payment("P-2", json!({"amount": "300", "invoices": ["2027"]})), "new");
}

#[test]
fn pays_the_invoice_that_a_credit_names_if_that_was_posted_just_before() {
    let mill = Mill::launch_with_invoices(&[("INV-1000", 1200)]);
    assert_eq!(mill.import_rows(&[(18, 400, "Invoice INV-1041")]), "unmatched");
    let transfer = &mill.list_transfers()[0];
    mill.node.post_invoice(mill.trustline, "INV-1041", "1200").unwrap();
    assert_eq!(mill.record_transfer(transfer, None), "new");
    let invoices = mill.list_items("/v1/invoices");
    assert_eq!(invoices.iter().find(|invoice| invoice["number"] == "INV-1041").unwrap()["remainder"], "800.00");
}

#[test]
fn asks_about_a_printed_part_of_an_unapplied_payment_whose_row_has_paid_another_invoice() {
    let (mill, mut commands) = import_receipts(&[700], true);
    assert_eq!(mill.import_rows(&[(18, 700, "Invoice INV-3")]), "saved");
    mill.type_payment("P-1", commands.remove(0));
    assert_eq!(mill.get_debts().0, 1500, "bug 354: a part of the payment is booked twice");
}

#[test]
fn asks_about_the_whole_amount_of_a_transfer_of_which_a_part_is_recorded() {
    let mill = Mill::launch();
    assert_eq!(mill.import_rows(&[(10, 200, "thanks")]), "unmatched");
    assert_eq!(mill.type_payment("P-1", json!({"transfer": mill.list_transfers()[0]["id"], "amount": "100"})), "new");
    let build_fields = |day| json!({"amount": "200", "invoices": ["2027"], "value_date": get_date(day)});
    assert_eq!(mill.type_payment("P-2", build_fields(10)), "needs_confirmation");
    assert_eq!(mill.type_payment("P-2", build_fields(19)), "new");
}

#[test]
fn asks_about_an_announcement_only_if_a_booked_row_may_be_its_money() {
    for (invoice, is_announced_first, expected_result) in
        [("2027", true, "needs_confirmation"), ("2027", false, "new"), ("INV-1041", true, "new")]
    {
        let mill = Mill::launch();
        mill.announce_payment("TX-71", 200, "2027");
        if is_announced_first {
            mill.announce_payment("TX-72", 200, invoice);
        }
        assert_eq!(mill.import_rows(&[(19, 200, "TX-71 Invoice 2027")]), "saved");
        if !is_announced_first {
            mill.announce_payment("TX-72", 200, invoice);
        }
        assert_eq!(mill.type_payment("TX-72", json!({"announcement": "TX-72"})), expected_result, "{invoice}");
    }
}

#[test]
fn asks_about_a_credit_note_after_a_restore_only_if_it_names_no_known_invoice() {
    let mut mill = Mill::launch();
    let backup = mill.write_backup();
    mill.stop_bakery();
    mill.restore_backup(&backup, "");
    for (number, fields, is_question_expected) in [
        ("CN-1", json!({"amount": "50", "invoice": "INV-1041"}), false),
        ("CN-2", json!({"amount": "50", "invoice": "INV-9"}), true),
        ("CN-3", json!({"amount": "50"}), true),
        ("CN-3", json!({"amount": "50", "decision": "record"}), false),
        ("CN-3", json!({"amount": "50"}), false),
    ] {
        let result = mill.issue_document(&mill.node, "credit_note", number, fields);
        assert_eq!(result == "needs_confirmation", is_question_expected, "{number}: {result}");
    }
}
