//! What the node only presumes about a credit holds debt, but is never recorded as a fact.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::files::{FIRST_ACCOUNT, Transaction, get_date, write_camt};
use super::fixture::Mill;
use crate::support::wait_until;

/// The day on which the tests run.
const TODAY: i64 = 20;

impl Mill {
    fn import_invoice(&self, number: &str, total: i64, open_amount: i64) {
        let text = format!("counterparty,number,total,open_amount\nCorner Bakery,{number},{total},{open_amount}\n");
        self.node.client.post_bytes::<Value>("/v1/imports", &[], text.as_bytes()).unwrap();
    }
}

#[test]
fn compares_the_payment_of_an_unnamed_credit_with_payments_of_other_invoices_than_the_presumed_one() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 400), ("INV-2", 400)]);
    assert_eq!(mill.import_rows(&[(TODAY - 2, 400, "Standing order")]), "unmatched");
    let transfer = &mill.list_transfers()[0];
    assert_eq!((&transfer["invoices"], &transfer["named_invoices"]), (&json!(["INV-1"]), &json!([])));
    assert_eq!(mill.record_transfer(transfer, None), "new");
    assert_eq!(mill.type_payment("P-2", json!({"amount": "400", "invoices": ["INV-2"]})), "possible_duplicate");
    wait_until("the hold is released", || mill.get_debts() == (400, 400));
}

#[test]
fn confirms_no_announcement_after_its_unnamed_credit_is_recorded() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 1000), ("INV-2", 1000)]);
    mill.announce_payment("TX-77", 1000, "INV-2");
    assert_eq!(mill.import_rows(&[(TODAY - 1, 1000, "Thanks")]), "unmatched");
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], Some("record")), "new");
    assert_eq!(mill.type_payment("TX-77", json!({"announcement": "TX-77"})), "possible_duplicate");
    assert_eq!(mill.get_debts().0, 1000);
}

#[test]
fn asks_before_it_records_an_unnamed_credit_that_may_be_or_include_a_deduction() {
    for (amount, is_statement_first) in [(400, true), (400, false), (800, false)] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 400)]);
        let import_statement = || mill.import_rows(&[(5, amount, "On account")]);
        if is_statement_first {
            import_statement();
        }
        mill.import_invoice("INV-2", 1000, 600);
        if !is_statement_first {
            import_statement();
        }
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "possible_duplicate", "{amount}");
        assert_eq!(mill.get_debts().0, 1000);
    }
}

#[test]
fn holds_the_whole_amount_of_each_open_credit() {
    for (rows, expected_clearable) in [
        (&[(5, 300, "Thanks"), (6, 300, "Thanks")][..], 0),
        (&[(5, 500, "Invoices INV-1001 to INV-1004")], 100),
        (&[(5, 98, "Thanks")], 502),
        (&[(5, 250, "Thanks"), (6, 150, "INV-1001")], 200),
    ] {
        let invoices = [("INV-1001", 100), ("INV-1002", 200), ("INV-1003", 120), ("INV-1004", 180)];
        let mill = Mill::launch_with_invoices(&invoices);
        mill.import_rows(rows);
        assert_eq!(mill.get_debts(), (600, expected_clearable), "{rows:?}");
        for transfer in mill.list_transfers() {
            mill.resolve_transfer(&transfer, "dismiss");
        }
        wait_until("the holds are released", || mill.get_debts() == (600, 600));
    }
}

#[test]
fn holds_what_an_announcement_leaves_for_a_credit_that_does_not_name_it() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 300), ("INV-2", 500)]);
    mill.announce_payment("TX-77", 300, "INV-1");
    assert_eq!(mill.import_rows(&[(TODAY, 300, "Thanks")]), "unmatched");
    assert_eq!(mill.get_debts(), (800, 200));
}

#[test]
fn sets_off_no_later_invoice_that_an_uncovered_credit_may_have_paid() {
    let mill = Mill::launch_with_invoices(&[("", 0); 0]);
    mill.post_bill(900);
    assert_eq!(mill.import_rows(&[(5, 490, "Deposit")]), "unmatched");
    mill.node.post_invoice(mill.trustline, "INV-1", "500").unwrap();
    wait_until("only 10 is set off", || {
        mill.list_items("/v1/invoices").iter().any(|item| item["number"] == "INV-1" && item["remainder"] == "490.00")
    });
}

#[test]
fn holds_all_invoices_for_a_credit_in_another_currency_that_names_none() {
    let mill = Mill::launch();
    let statement = format!("Date,Name,Amount,Currency,Details\n{},Corner Bakery,300,USD,Thanks", get_date(5));
    assert_eq!(mill.import_file(&statement), "refused");
    assert_eq!(mill.get_debts(), (1700, 0));
}

#[test]
fn restores_the_debt_of_a_typed_payment_whose_credit_and_return_are_in_one_file() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 1000)]);
    let fields = json!({"amount": "1000", "invoices": ["INV-1"], "value_date": get_date(3)});
    assert_eq!(mill.type_payment("CHQ-1", fields), "new");
    let debit = Transaction { is_return: true, ..Transaction::new(5, -1000, "Cheque returned") };
    mill.import_file(&write_camt(FIRST_ACCOUNT, &[Transaction::new(5, 1000, "Cheque"), debit]));
    let transfers = mill.list_transfers();
    let [credit, debit] =
        ["1000.00", "-1000.00"].map(|amount| transfers.iter().find(|row| row["amount"] == amount).unwrap());
    assert_eq!(mill.resolve_transfer(credit, "returned"), "invalid");
    assert_eq!(credit["resolutions"], json!(["duplicate", "dismiss"]));
    assert!(credit["message"].as_str().unwrap().contains("CHQ-1"), "{credit}");
    mill.resolve_transfer(credit, "duplicate");
    mill.resolve_transfer(debit, "returned");
    assert_eq!((mill.get_debts(), mill.list_transfers().len()), ((1000, 1000), 0));
}

#[test]
fn skips_a_row_for_a_paid_invoice_only_if_it_is_recent_and_no_set_off_has_paid_that() {
    for (total, day, expected) in
        [(500, TODAY, "already_saved"), (500, TODAY + 29, "unmatched"), (1000, TODAY, "unmatched")]
    {
        let mill = Mill::launch_with_invoices(&[("INV-1", total)]);
        assert_eq!(mill.type_payment("P-1", json!({"amount": "500", "invoices": ["INV-1"]})), "new");
        mill.post_bill(500);
        assert_eq!(mill.import_rows(&[(day, 500, "Invoice INV-1")]), expected, "{total} {day}");
    }
}

#[test]
fn opens_no_return_for_a_booked_credit_that_a_later_file_lists_without_debits() {
    let mill = Mill::launch();
    let write_statement = |rows: &[&str]| {
        let rows = rows.iter().zip(5..).map(|(row, day)| format!("\n{},{row}", get_date(day)));
        format!("Date,Counter Party,Reference,Type,Amount{}", rows.collect::<String>())
    };
    let credit = "Corner Bakery,INV-1041,FASTER PAYMENT,500.00";
    assert_eq!(mill.import_file(&write_statement(&[credit, "Landlord,Rent,DIRECT DEBIT,-90.00"])), "saved");
    assert_eq!(mill.import_file(&write_statement(&[credit, "Bank,Interest,DEPOSIT INTEREST,1.00"])), "already_saved");
    assert_eq!(mill.list_transfers().len(), 0);
}

#[test]
fn asks_about_an_announced_row_of_which_a_typed_payment_for_its_invoice_may_be_a_part() {
    let mill = Mill::launch();
    mill.announce_payment("TX-77", 500, "INV-1041");
    assert_eq!(mill.type_payment("P-1", json!({"amount": "5", "invoices": ["INV-1041"]})), "new");
    assert_eq!(mill.import_rows(&[(TODAY, 500, "TX-77")]), "unmatched");
    assert_eq!(mill.get_debts().0, 1695);
}

#[test]
fn asks_about_a_typed_payment_that_a_recorded_payment_run_may_include() {
    for text in ["Remittance advice 77", "Invoices INV-2 and others"] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 5000), ("INV-2", 600), ("INV-3", 400)]);
        assert_eq!(mill.import_rows(&[(5, 1000, text)]), "unmatched");
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
        assert_eq!(mill.type_payment("P-1", json!({"amount": "400", "invoices": ["INV-3"]})), "possible_duplicate");
        let fields = json!({"amount": "400", "invoices": ["INV-3"], "value_date": get_date(TODAY)});
        assert_eq!(mill.type_payment("P-1", fields), "new");
    }
}

#[test]
fn asks_before_it_records_a_payment_run_that_may_include_typed_payments() {
    for text in ["Remittance advice 77", "Invoices INV-2 and others"] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 5000), ("INV-2", 100), ("INV-3", 500), ("INV-4", 400)]);
        for (invoice, amount) in [("INV-3", "500"), ("INV-4", "400")] {
            assert_eq!(mill.type_payment(invoice, json!({"amount": amount, "invoices": [invoice]})), "new");
        }
        assert_eq!(mill.import_rows(&[(5, 980, text)]), "unmatched");
        for open_amount in [480, 80] {
            assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "possible_duplicate", "{text}");
            mill.record_transfer(&mill.list_transfers()[0], Some("duplicate"));
            assert_eq!(mill.list_open_amounts(), [open_amount]);
        }
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
        assert_eq!(mill.get_debts().0, 5020);
    }
}

#[test]
fn names_no_invoice_in_the_payment_of_an_announcement_that_names_none() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 400), ("INV-2", 400)]);
    mill.bakery.run_json(&["announce-payment", "Stone Mill", "TX-77", "--amount", "400"]);
    crate::support::wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    assert_eq!(mill.import_rows(&[(TODAY, 400, "TX-77")]), "saved");
    assert_eq!(mill.type_payment("P-2", json!({"amount": "400", "invoices": ["INV-2"]})), "possible_duplicate");
    assert_eq!(mill.get_debts(), (400, 400));
}

#[test]
fn holds_other_debt_for_an_open_credit_whose_invoice_an_announcement_covers() {
    for (text, is_announced_first) in [("Thanks", false), ("Thanks", true), ("INV-1", true)] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 600), ("INV-2", 1200)]);
        let announce = || {
            let fields = json!({"amount": "1600", "invoices": ["INV-1", "INV-2"]});
            assert_eq!(mill.issue_document(&mill.bakery, "announcement", "TX-77", fields), "new");
            crate::support::wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
        };
        is_announced_first.then(announce);
        assert_eq!(mill.import_rows(&[(TODAY - 2, 200, text)]), "unmatched");
        (!is_announced_first).then(announce);
        wait_until("all debt is held", || mill.get_debts() == (1800, 0));
    }
}

#[test]
fn books_no_typed_payment_whose_row_a_rollback_of_the_directory_has_hidden() {
    let mut mill = Mill::launch();
    mill.node.stop(Signal::TERM);
    let paths = fs::read_dir(&mill.node.data_directory).unwrap().map(|file| file.unwrap().path());
    let snapshot: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    mill.node.start();
    mill.get_debts();
    assert_eq!(mill.import_rows(&[(5, 500, "Invoice INV-1041")]), "saved");
    mill.stop_bakery();
    mill.delete_files("");
    snapshot.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    mill.node.start();
    mill.type_payment("P-1", json!({"amount": "500", "invoices": ["INV-1041"], "value_date": get_date(6)}));
    mill.bakery.start();
    assert_eq!(mill.get_debts().0, 1200);
    assert_eq!(mill.node.run_json(&["refusals"])["items"][0]["number"], "P-1");
}
