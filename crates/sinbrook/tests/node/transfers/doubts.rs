//! What may be the same money is held and asked about, and never booked twice.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::files::{FIRST_ACCOUNT, Transaction, get_date, write_camt, write_csv};
use super::fixture::Mill;

#[test]
fn payment_before_the_catch_up_is_compared_with_those_that_the_ledger_lacks() {
    let mut mill = Mill::launch();
    mill.import_rows(&[(1, 500, "INV-1041")]);
    mill.type_payment("P-1", json!({"amount": "300", "invoices": ["INV-1042"]}));
    mill.stop_bakery();
    mill.delete_files("ledger.sqlite");
    mill.node.start();
    let fields = json!({"amount": "500", "invoices": ["INV-1041"], "value_date": get_date(2)});
    assert_eq!(mill.type_payment("P-2", fields), "possible_duplicate");
    assert_eq!(mill.type_payment("P-3", json!({"amount": "300", "invoices": ["INV-1042"]})), "possible_duplicate");
    assert_eq!(mill.type_payment("P-4", json!({"amount": "7", "invoices": ["2027"]})), "new");
    mill.bakery.start();
    assert_eq!(mill.get_debts(), (893, 893));
}

#[test]
fn restored_node_asks_about_each_payment_until_it_has_caught_up_once() {
    let mut mill = Mill::launch();
    let (backup, fields) = (mill.write_backup(), json!({"amount": "300", "invoices": ["INV-1042"]}));
    mill.type_payment("P-1", fields.clone());
    mill.stop_bakery();
    mill.restore_backup(&backup, "");
    assert_eq!(mill.type_payment("P-2", fields.clone()), "needs_confirmation");
    mill.bakery.start();
    assert_eq!(mill.get_debts(), (1400, 1400));
    assert_eq!(mill.type_payment("P-2", fields), "possible_duplicate");
    mill.stop_bakery();
    mill.node.stop(Signal::TERM);
    mill.node.start();
    assert_eq!(mill.type_payment("P-3", json!({"amount": "7", "invoices": ["2027"]})), "new");
}

#[test]
fn node_with_only_its_key_asks_about_a_payment_on_a_trustline_that_it_opens_again() {
    let (mut mill, fields) = (Mill::launch(), json!({"amount": "300", "invoices": ["INV-1042"]}));
    mill.type_payment("P-1", fields.clone());
    mill.stop_bakery();
    mill.node.stop(Signal::TERM);
    for path in std::fs::read_dir(&mill.node.data_directory).unwrap().map(|entry| entry.unwrap().path()) {
        if !["identity.key", "config.toml"].iter().any(|name| path.ends_with(name)) {
            std::fs::remove_file(path).unwrap();
        }
    }
    mill.node.start();
    assert_eq!(mill.node.open_side(&mill.bakery, None), mill.trustline);
    assert_eq!(mill.type_payment("P-2", fields), "needs_confirmation");
}

#[test]
fn typed_payment_and_row_with_equal_amount_and_date_are_not_both_booked() {
    let mill = Mill::launch();
    let build_payment = |amount, invoice| json!({"amount": amount, "invoices": [invoice], "value_date": get_date(2)});
    mill.type_payment("P-1", build_payment("100", "INV-1042"));
    assert_eq!(mill.import_rows(&[(1, 100, "INV-1041"), (1, 70, "INV-1041")]), "unmatched saved");
    assert_eq!(mill.type_payment("P-2", build_payment("70", "2027")), "possible_duplicate");
    let late_payment = json!({"amount": "70", "invoices": ["INV-1041"], "value_date": get_date(9)});
    assert_eq!(mill.type_payment("P-2", late_payment), "possible_duplicate");
}

#[test]
fn total_and_its_instalments_are_not_both_booked_in_any_order() {
    let build_payment =
        |amount: i64, day| json!({"amount": amount.to_string(), "invoices": ["A-100"], "value_date": get_date(day)});
    for (typed, rows) in [
        (&[(7, 300), (9, 300)][..], &[(10, 600)][..]),
        (&[(7, 100), (9, 200)], &[(10, 300)]),
        (&[(20, 600)], &[(1, 300), (9, 300)]),
        (&[(20, 300)], &[(1, 100), (9, 200)]),
    ] {
        let rows: Vec<_> = rows.iter().map(|(day, amount)| (*day, *amount, "A-100")).collect();
        let type_all = |mill: &Mill| -> Vec<_> {
            typed
                .iter()
                .map(|(day, amount)| mill.type_payment(&format!("P-{day}"), build_payment(*amount, *day)))
                .collect()
        };
        let mill = Mill::launch_with_invoices(&[("A-100", 900)]);
        type_all(&mill);
        assert!(mill.import_rows(&rows).split(' ').all(|state| state == "unmatched"), "{typed:?}");
        let mill = Mill::launch_with_invoices(&[("A-100", 900)]);
        mill.import_rows(&rows);
        assert!(type_all(&mill).iter().all(|result| result == "possible_duplicate"), "{typed:?}");
    }
}

#[test]
fn another_spelling_of_a_reference_is_a_repeat_or_a_question() {
    let mill = Mill::launch();
    let build_payment = |day| json!({"amount": "40", "invoices": ["2027"], "value_date": get_date(day)});
    let results = ["TX-77", "tx-77", "TX 077"].map(|number| mill.type_payment(number, build_payment(1)));
    assert_eq!(results, ["new", "repeat", "repeat"]);
    assert_eq!(
        ["tx77", "TX-78"].map(|number| mill.type_payment(number, build_payment(2))),
        ["possible_duplicate", "new"]
    );
}

#[test]
fn year_in_brackets_makes_a_reference_no_repeat() {
    let mill = Mill::launch();
    let results = ["Rent (2026)", "Rent (2027)"].map(|number| mill.type_payment(number, json!({"amount": "40"})));
    assert_eq!(results, ["new", "possible_duplicate"]);
}

#[test]
fn payment_for_another_invoice_does_not_close_a_transfer_of_its_amount() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 300, "thanks")]);
    assert_eq!(mill.type_payment("P-1", json!({"amount": "300", "invoices": ["2027"]})), "needs_confirmation");
    assert_eq!(mill.type_payment("P-1", json!({"amount": "300", "invoices": ["2027"], "decision": "record"})), "new");
    assert_eq!((mill.list_open_amounts(), mill.get_debts()), (vec![300], (1400, 1100)));
}

#[test]
fn row_that_a_later_file_prints_differently_is_not_booked_again() {
    let header = "Date,Account Number,Transaction ID,Description,Amount,Balance";
    for (first, second, expected_state) in [
        ("05,,,CORNER BAKERY INV-1041,200,", "05,,,FROM CORNER BAKERY REF INV-1041,200,", "unmatched"),
        ("05,,,CORNER BAKERY INV-1041,200,", "06,,,CORNER BAKERY INV-1041,200,", "unmatched"),
        ("05,,,CORNER BAKERY INV-1041,200,950", "05,,,CORNER BAKERY INV-1042,200,950", "unmatched"),
        (
            "05,,7301947720583316,CORNER BAKERY INV-1041,200,",
            "05,,7301947720583310,CORNER BAKERY INV-1041,200,",
            "unmatched",
        ),
        ("05,40517788,,CORNER BAKERY INV-1041,200,", "05,40517788.0,,CORNER BAKERY INV-1041,200,", "unmatched"),
        ("05,,,CORNER BAKERY INV-1041,200,950", "06,,,CORNER BAKERY INV-1041,200,1150", "saved"),
        ("05,,A1,CORNER BAKERY INV-1041,200,", "06,,A2,CORNER BAKERY INV-1041,200,", "saved"),
        ("05,,,CORNER BAKERY INV-1041,200,", "05,,,CORNER BAKERY INV-1042,200,", "saved"),
    ] {
        let mill = Mill::launch();
        let states = [first, second].map(|row| mill.import_file(&format!("{header}\n2027-01-{row}")));
        assert_eq!(states, ["saved", expected_state], "{second}");
    }
}

#[test]
fn batch_that_one_file_splits_is_booked_once_in_either_order() {
    let parts = [Transaction::new(1, 200, "INV-1041"), Transaction::new(1, 100, "INV-1041")];
    let files = [write_camt(FIRST_ACCOUNT, &parts), write_camt(FIRST_ACCOUNT, &[Transaction::new(1, 300, "INV-1041")])];
    for order in [[0, 1], [1, 0]] {
        let mill = Mill::launch();
        order.iter().for_each(|index| drop(mill.import_file(&files[*index])));
        assert_eq!(mill.get_debts(), (1400, 1100));
        while let Some(transfer) = mill.list_transfers().first() {
            assert_eq!(mill.resolve_transfer(transfer, "duplicate"), "new", "{transfer}");
        }
        assert_eq!(mill.get_debts(), (1400, 1400));
    }
}

#[test]
fn equal_row_among_other_rows_of_its_day_is_a_question() {
    let (mill, row) = (Mill::launch(), (1, 100, "INV-1041"));
    let [first, second, third] = [10, 20, 30].map(|amount| (1, amount, "INV-1042"));
    mill.import_rows(&[first, row]);
    for overlap in [[row, first], [row, second]] {
        assert!(mill.import_rows(&overlap).starts_with("already_saved"));
    }
    assert_eq!(mill.import_rows(&[third, row]), "saved unmatched");
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], Some("record")), "new");
    assert_eq!(mill.import_rows(&[third, row]), "already_saved already_saved");
    assert_eq!(mill.import_rows(&[first, row, second, third, row]), ["already_saved"; 5].join(" "));
    assert_eq!(mill.get_debts(), (1440, 1440));
}

#[test]
#[should_panic(expected = "bug 314")]
fn second_payment_whose_file_equals_that_of_the_first_is_booked_or_held() {
    let mill = Mill::launch();
    for _ in 0..2 {
        mill.import_rows(&[(1, 100, "INV-1041")]);
    }
    assert!(mill.get_debts().1 == 1500, "bug 314: the second payment of 100 is taken for a repeat of the file");
}

#[test]
fn next_export_holds_a_second_payment_whose_file_equals_that_of_the_first() {
    let mill = Mill::launch();
    for _ in 0..2 {
        mill.import_rows(&[(1, 100, "INV-1041")]);
    }
    let export = "counterparty,number,total,open_amount\nCorner Bakery,INV-1041,500,300\n";
    mill.node.client.post_bytes::<serde_json::Value>("/v1/imports", &[], export.as_bytes()).unwrap();
    assert_eq!(mill.get_debts(), (1600, 1500));
}

#[test]
fn second_row_of_a_file_with_the_same_bank_reference_is_open() {
    let mill = Mill::launch();
    let rows = [(1, "INV-1041"), (2, "SEPA INV-1041"), (1, "INV-1042")];
    let rows = rows.map(|(day, text)| Transaction { bank_reference: "R1".into(), ..Transaction::new(day, 200, text) });
    assert_eq!(mill.import_file(&write_camt(FIRST_ACCOUNT, &rows)), "saved unmatched saved");
}

#[test]
fn day_in_a_text_names_no_announcement_and_no_payment() {
    let mill = Mill::launch();
    mill.announce_payment("5", 300, "INV-1041");
    assert_eq!(mill.import_rows(&[(19, 300, "INV-1042 of 5 Jan")]), "saved");
    assert_eq!(mill.get_debts(), (1400, 1100));
    mill.announce_payment("T-1", 100, "INV-1041");
    assert_eq!(mill.import_rows(&[(19, 100, "T-1 Invoice 2027")]), "unmatched");
    mill.type_payment("6", json!({"amount": "70", "value_date": get_date(2)}));
    assert_eq!(mill.import_rows(&[(4, 70, "Invoice 2027 of 6 Jan")]), "unmatched");
}

#[test]
fn old_row_leaves_a_new_announcement_of_its_invoice() {
    let mill = Mill::launch();
    mill.announce_payment("T-1", 250, "INV-1041");
    assert_eq!((mill.import_rows(&[(1, 250, "INV-1041")]).as_str(), mill.get_debts()), ("saved", (1450, 1200)));
}

#[test]
fn credit_that_was_recorded_at_another_firm_is_known_in_another_format() {
    let mill = Mill::launch();
    let _deli = mill.launch_deli(300);
    let credit = [Transaction::new(1, 300, "for our sister firm")];
    mill.import_file(&write_csv(&credit));
    mill.record_at_deli();
    assert_eq!(mill.import_file(&write_camt(FIRST_ACCOUNT, &credit)), "already_saved");
    assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1700, 1700)));
}

#[test]
fn row_in_a_second_format_is_known_after_its_invoice_number_was_reused() {
    let (mill, credit) = (Mill::launch(), [Transaction::new(1, 300, "INV-1042")]);
    mill.import_file(&write_csv(&credit));
    mill.node.post_invoice(mill.trustline, "INV-1042 (2027)", "300").unwrap();
    assert_eq!(
        (mill.import_file(&write_camt(FIRST_ACCOUNT, &credit)).as_str(), mill.get_debts().0),
        ("already_saved", 1700)
    );
}

#[test]
fn own_export_of_a_set_off_is_not_booked_as_a_payment() {
    let mill = Mill::launch();
    mill.post_bill(100);
    let export = mill.node.build_command(&["export", "xero", "--allow-provisional"]).output().unwrap();
    assert_eq!(mill.import_file(&String::from_utf8(export.stdout).unwrap()), "unmatched");
}

#[test]
fn search_of_the_transfers_ignores_the_case_of_any_letter() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 7, "MÜSLI"), (2, 8, "rent")]);
    assert_eq!(mill.node.client.list_all::<Value>("/v1/transfers", &[("search", "müsli")]).unwrap().len(), 1);
}

#[test]
fn payment_without_invoices_may_be_a_part_of_an_announcement_or_a_row() {
    for (is_announced, has_later_invoice) in [(true, false), (true, true), (false, false)] {
        let mill = Mill::launch_with_invoices(&[("A-100", 1000)]);
        is_announced.then(|| mill.announce_payment("T-1", 1000, "A-100"));
        assert_eq!(mill.type_payment("P-1", json!({"amount": "400"})), "new");
        has_later_invoice.then(|| mill.node.post_invoice(mill.trustline, "A-200", "700").unwrap());
        if is_announced {
            assert_eq!(mill.type_payment("T-1", json!({"announcement": "T-1"})), "possible_duplicate");
        }
        assert_eq!(mill.import_rows(&[(19, 1000, "A-100")]), "unmatched");
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "duplicate"), "new");
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
        let expected_debt = if has_later_invoice { 700 } else { 0 };
        assert_eq!((mill.get_debts().0, mill.list_transfers()), (expected_debt, Vec::new()));
    }
}
