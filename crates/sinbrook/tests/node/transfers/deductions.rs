//! Payments and credit notes of invoices that an import has posted net of them, or holds.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::files::get_date;
use super::fixture::Mill;
use crate::support::wait_until;

/// The day on which the tests import invoices.
const TODAY: i64 = 20;

impl Mill {
    fn launch_with_export(header: &str, row: &str) -> Self {
        let mill = Self::launch_with_invoices(&[("", 0); 0]);
        assert_eq!(mill.import_export(header, row, &[]), "saved");
        mill
    }

    /// Imports the invoice INV-1041 with the further columns `header`, and returns the states of the reported rows.
    fn import_export(&self, header: &str, row: &str, query: &[(&str, &str)]) -> String {
        let text = format!("counterparty,number,{header}\nCorner Bakery,INV-1041,{row}");
        let report: Value = self.node.client.post_bytes("/v1/imports", query, text.as_bytes()).unwrap();
        let states = report["items"].as_array().unwrap().iter().map(|item| item["state"].as_str().unwrap());
        states.collect::<Vec<_>>().join(" ")
    }
}

#[test]
fn books_no_row_that_an_import_has_deducted_even_after_the_loss_of_all_records() {
    let mut mill = Mill::launch_with_export("total,open_amount", "1000,600");
    let rows = [(5, 400, "Invoice INV-1041"), (TODAY, 600, "Invoice INV-1041")];
    assert_eq!(mill.import_rows(&rows[..1]), "already_saved");
    assert_eq!(mill.get_debts(), (600, 600));
    mill.node.stop(Signal::KILL);
    for entry in std::fs::read_dir(&mill.node.data_directory).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().contains(".sqlite") {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    mill.node.start();
    assert_eq!(mill.get_debts(), (600, 600));
    assert_eq!(mill.import_rows(&rows), "already_saved saved");
    assert_eq!(mill.get_debts(), (0, 0));
}

#[test]
fn books_only_the_second_of_two_equal_instalments() {
    let mill = Mill::launch_with_export("total,open_amount", "1200,800");
    assert_eq!(
        mill.import_rows(&[(1, 400, "Invoice INV-1041"), (TODAY - 1, 400, "Invoice INV-1041")]),
        "already_saved saved"
    );
    assert_eq!(mill.get_debts(), (400, 400));
}

#[test]
fn holds_and_asks_about_a_row_that_may_be_deducted() {
    for (header, row, day, units, resolution) in [
        ("total,open_amount", "1000,600", TODAY - 1, 400, "duplicate"),
        ("total,open_amount", "1000,600", 5, 150, "duplicate"),
        ("open_amount", "600", 5, 400, "dismiss"),
    ] {
        let mill = Mill::launch_with_export(header, row);
        for _ in 0..2 {
            assert_eq!(mill.import_rows(&[(day, units, "Invoice INV-1041")]), "unmatched");
            assert_eq!(mill.get_debts(), (600, 600 - units));
        }
        mill.resolve_transfer(&mill.list_transfers()[0], resolution);
        assert_eq!(mill.import_rows(&[(TODAY + 10, 100, "Invoice INV-1041")]), "saved");
        assert_eq!((mill.get_debts(), mill.list_transfers().len()), ((500, 500), 0));
    }
}

#[test]
fn asks_about_a_typed_payment_that_may_be_deducted() {
    let mill = Mill::launch_with_export("total,open_amount", "1000,600");
    let build_fields = |amount: &str, day: Option<i64>, decision: Option<&str>| json!({"amount": amount, "invoices": ["INV-1041"], "value_date": day.map(get_date), "decision": decision});
    assert_eq!(mill.type_payment("P-1", build_fields("400", None, None)), "possible_duplicate");
    assert_eq!(mill.type_payment("P-1", build_fields("150", Some(5), None)), "possible_duplicate");
    assert_eq!(mill.type_payment("P-1", build_fields("400", None, Some("duplicate"))), "repeat");
    assert_eq!(mill.type_payment("import deduction INV-1041", build_fields("400", None, None)), "invalid");
    assert_eq!(mill.get_debts(), (600, 600));
    mill.announce_payment("T-1", 600, "INV-1041");
    assert_eq!(mill.type_payment("T-1", json!({"announcement": "T-1"})), "new");
    assert_eq!(mill.get_debts(), (0, 0));
}

#[test]
fn asks_about_a_typed_credit_note_that_may_be_deducted() {
    let mill = Mill::launch_with_export("total,open_amount", "1000,700");
    for (number, mut fields, expected) in [
        ("C-1", json!({"amount": "300"}), "possible_duplicate"),
        ("C-1", json!({"amount": "100", "issue_date": get_date(5)}), "possible_duplicate"),
        ("C-2", json!({"amount": "50"}), "new"),
        ("C-3", json!({"amount": "300", "decision": "record"}), "new"),
        ("C-3", json!({"amount": "300"}), "repeat"),
    ] {
        fields["invoice"] = json!("INV-1041");
        assert_eq!(mill.issue_document(&mill.node, "credit_note", number, fields), expected, "{number}");
    }
    assert_eq!(mill.get_debts(), (350, 350));
}

#[test]
fn restores_the_debt_if_a_deducted_payment_is_returned() {
    let mill = Mill::launch_with_export("total,open_amount", "1000,600");
    mill.import_rows(&[(5, 400, "Invoice INV-1041"), (TODAY, -400, "Return INV-1041")]);
    mill.resolve_transfer(&mill.list_transfers()[0], "returned");
    assert_eq!(mill.get_debts(), (1000, 1000));
    mill.import_export("total,open_amount", "1000,0", &[]);
    assert_eq!(mill.get_debts(), (1000, 0));
}

#[test]
fn holds_and_pays_restored_debt_by_the_number_of_its_invoice() {
    for is_typed in [false, true] {
        let mill = Mill::launch_with_invoices(&[("INV-1040", 50), ("INV-1041", 300)]);
        mill.import_rows(&[(5, 300, "Invoice INV-1041")]);
        mill.import_rows(&[(7, -300, "Return INV-1041")]);
        mill.resolve_transfer(&mill.list_transfers()[0], "returned");
        assert_eq!(mill.import_export("total,open_amount", "300,300", &[("complete", "true")]), "already_saved held");
        assert_eq!(mill.get_debts(), (350, 300));
        assert_eq!(mill.import_export("total,open_amount", "300,0", &[]), "held");
        assert_eq!(mill.get_debts(), (350, 0));
        for expected in [["saved", "new"], ["already_saved", "repeat"]].map(|results| results[usize::from(is_typed)]) {
            let result = match is_typed {
                true => {
                    mill.type_payment("P-2", json!({"amount": "300", "invoices": ["INV-1041"], "decision": "record"}))
                }
                false => mill.import_rows(&[(15, 300, "Invoice INV-1041")]),
            };
            assert_eq!(result, expected);
        }
        assert_eq!((mill.get_debts(), mill.list_items("/v1/holds").len()), ((50, 0), 1));
    }
}

#[test]
fn lowers_the_hold_of_an_import_after_each_credit_that_names_its_invoice() {
    let mut mill = Mill::launch_with_export("total,open_amount", "1000,1000");
    assert_eq!(mill.import_export("total,open_amount", "1000,600", &[]), "held");
    let fields = json!({"amount": "50", "invoice": "INV-1041"});
    mill.issue_document(&mill.node, "credit_note", "C-1", fields.clone());
    assert_eq!(mill.get_debts(), (950, 600));
    assert_eq!(mill.import_rows(&[(5, 100, "Invoice INV-1041")]), "saved");
    assert_eq!(mill.get_debts(), (850, 600));
    mill.bakery.stop(Signal::TERM);
    mill.issue_document(&mill.node, "credit_note", "C-2", fields);
    mill.node.stop(Signal::KILL);
    std::fs::remove_file(mill.node.data_directory.join("transfers.sqlite")).unwrap();
    mill.node.start();
    mill.bakery.start();
    wait_until("the queued credit note has lowered the hold", || mill.get_debts() == (800, 600));
}

#[test]
fn sets_off_no_queued_invoice_that_a_later_export_shows_as_void() {
    let mut mill = Mill::launch_with_invoices(&[("", 0); 0]);
    mill.bakery.post_invoice(mill.trustline, "B-1", "900").unwrap();
    wait_until("the mill has the bakery's invoice", || mill.get_debts().0 == -900);
    mill.bakery.stop(Signal::TERM);
    assert_eq!(mill.import_export("amount,status", "500,Sent", &[]), "queued");
    assert_eq!(mill.import_export("amount,status", "500,Voided", &[]), "held");
    mill.bakery.start();
    assert_eq!(mill.get_debts(), (-400, -900));
}

/// A payment of the other half, which the export did not have yet, looks the same.
#[test]
#[should_panic(expected = "bug 301")]
fn books_no_recent_half_that_a_file_without_totals_has_deducted() {
    let mill = Mill::launch_with_export("open_amount", "500");
    mill.import_rows(&[(TODAY - 2, 500, "Invoice INV-1041")]);
    assert_eq!(mill.get_debts().0, 500, "bug 301: the first half is deducted twice");
}
