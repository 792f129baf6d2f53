//! Payments and credit notes of invoices that an import has posted net of them, or holds.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::files::{FIRST_ACCOUNT, Transaction, get_date, write_camt, write_csv};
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
        self.import_documents(&format!("counterparty,number,{header}\nCorner Bakery,INV-1041,{row}"), query)
    }

    /// Imports a `row` that nothing proves to be the deducted money, and declares it so.
    fn import_deducted_row(&self, row: (i64, i64, &str)) {
        assert_eq!(self.import_rows(&[row]), "unmatched");
        self.resolve_transfer(&self.list_transfers()[0], "duplicate");
        wait_until("the hold is released", || self.list_items("/v1/holds").is_empty());
    }

    fn import_documents(&self, text: &str, query: &[(&str, &str)]) -> String {
        let report: Value = self.node.client.post_bytes("/v1/imports", query, text.as_bytes()).unwrap();
        let states = report["items"].as_array().unwrap().iter().map(|item| item["state"].as_str().unwrap());
        states.collect::<Vec<_>>().join(" ")
    }
}

#[test]
fn books_no_row_that_an_import_has_deducted_even_after_the_loss_of_all_records() {
    let mut mill = Mill::launch_with_export("total,open_amount", "1000,600");
    let rows = [(5, 400, "Invoice INV-1041"), (TODAY, 600, "Invoice INV-1041")];
    mill.import_deducted_row(rows[0]);
    assert_eq!(mill.get_debts(), (600, 600));
    mill.node.stop(Signal::KILL);
    for entry in std::fs::read_dir(&mill.node.data_directory).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().contains(".sqlite") {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    mill.node.start();
    assert_eq!(mill.get_debts(), (600, 600));
    assert_eq!(mill.import_rows(&rows[..1]), "already_saved");
    assert_eq!(mill.import_rows(&rows), "already_saved saved");
    assert_eq!(mill.get_debts(), (0, 0));
}

#[test]
fn books_only_the_second_of_two_equal_instalments() {
    let mill = Mill::launch_with_export("total,open_amount", "1200,800");
    let rows = [(1, 400, "Invoice INV-1041"), (TODAY - 1, 400, "Invoice INV-1041")];
    assert_eq!(mill.import_rows(&rows), "unmatched unmatched");
    assert_eq!(mill.get_debts(), (800, 0));
    mill.resolve_transfer(&mill.list_transfers()[1], "duplicate");
    assert_eq!(mill.import_rows(&rows), "already_saved saved");
    assert_eq!(mill.get_debts(), (400, 400));
}

#[test]
fn skips_an_equal_instalment_only_if_it_precedes_its_invoice() {
    for (day, expected_state, expected_debts) in [(1, "already_saved", (500, 500)), (8, "unmatched", (500, 0))] {
        let mill = Mill::launch_with_export("total,open_amount,issue_date", &format!("1000,500,{}", get_date(3)));
        assert_eq!(mill.import_rows(&[(day, 500, "Invoice INV-1041")]), expected_state);
        assert_eq!(mill.get_debts(), expected_debts);
    }
}

/// Returns an e-invoice of which 100.00 is prepaid.
fn build_prepaid_invoice(issue_day: i64, total: &str, payable_amount: &str) -> String {
    include_str!("../../../../books/src/import/invoices/fixtures/ubl-invoice.xml")
        .replace("Corner Bakery", "Stone Mill")
        .replace("Café Nord", "Corner Bakery")
        .replace("2027 / 17", "INV-1041")
        .replace("2027-02-03", "2099-02-03")
        .replace("2027-01-04", &get_date(issue_day).to_string())
        .replace("240.50", total)
        .replace("140.50", payable_amount)
}

#[test]
fn books_a_payment_that_follows_an_e_invoice_with_an_equal_prepayment() {
    let invoice = build_prepaid_invoice(-10, "200.00", "100.00");
    let mill = Mill::launch_with_invoices(&[("", 0); 0]);
    assert_eq!(mill.import_documents(&invoice, &[]), "saved");
    assert_eq!(mill.import_rows(&[(8, 100, "Invoice INV-1041")]), "unmatched");
    assert_eq!(mill.get_debts(), (100, 0));
    assert_eq!(mill.import_rows(&[(-20, 100, "Invoice INV-1041")]), "already_saved");
    assert_eq!(mill.import_rows(&[(8, 100, "Invoice INV-1041")]), "saved");
    assert_eq!(mill.get_debts(), (0, 0));
}

#[test]
fn takes_no_credit_note_for_a_deduction_that_a_payment_has_claimed() {
    let credit_note = format!(
        "counterparty,kind,number,amount,invoice,issue_date\nCorner Bakery,credit_note,C-1,400,INV-1041,{}",
        get_date(8)
    );
    for is_typed in [false, true] {
        let mut mill = Mill::launch_with_export("total,open_amount", "1000,600");
        if is_typed {
            let fields = json!({"amount": "400", "invoices": ["INV-1041"], "decision": "duplicate"});
            assert_eq!(mill.type_payment("P-1", fields), "repeat");
        } else {
            mill.import_deducted_row((5, 400, "Invoice INV-1041"));
        }
        assert_eq!(mill.get_debts(), (600, 600));
        mill.delete_files("transfers.sqlite");
        mill.node.start();
        assert_eq!(mill.import_documents(&credit_note, &[]), "refused held");
        assert_eq!(mill.get_debts(), (600, 200));
    }
}

#[test]
fn asks_about_a_row_that_may_have_paid_the_deduction_and_an_unposted_invoice() {
    for (day, text) in [-5, TODAY - 1].into_iter().flat_map(|day| [(day, "INV-1040 INV-1041"), (day, "INV-1041")]) {
        let mill = Mill::launch_with_export("total,open_amount", "1000,600");
        assert_eq!(mill.import_rows(&[(day, 600, text)]), "unmatched", "{day} {text}");
        assert_eq!(mill.get_debts(), (600, 0));
        mill.resolve_transfer(&mill.list_transfers()[0], "duplicate");
        mill.resolve_transfer(&mill.list_transfers()[0], "dismiss");
        wait_until("the hold is released", || mill.get_debts() == (600, 600));
    }
}

#[test]
fn books_an_announced_payment_of_the_amount_of_a_deduction() {
    for (invoice, text) in [("INV-1041", "TX-77 INV-1041"), ("INV-1041", "INV-1041"), ("INV-1042", "TX-77")] {
        let mill = Mill::launch_with_export("total,open_amount", "1000,500");
        mill.node.post_invoice(mill.trustline, "INV-1042", "500").unwrap();
        mill.announce_payment("TX-77", 500, invoice);
        assert_eq!(mill.import_rows(&[(TODAY + 1, 500, text)]), "saved", "{text}");
        assert_eq!(mill.get_debts(), (500, 500));
    }
}

#[test]
fn confirms_no_announcement_by_a_deducted_row_that_precedes_it() {
    for day in [TODAY - 2, TODAY - 1] {
        let mill = Mill::launch_with_export("total,open_amount", "1000,500");
        mill.announce_payment("TX-77", 500, "INV-1041");
        assert_eq!(mill.import_rows(&[(day, 500, "Invoice INV-1041")]), "unmatched", "{day}");
        assert_eq!(mill.get_debts(), (500, 0));
    }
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
        ("C-1", json!({"amount": "100", "issue_date": get_date(TODAY)}), "possible_duplicate"),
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
    mill.import_deducted_row((5, 400, "Invoice INV-1041"));
    mill.import_rows(&[(5, 400, "Invoice INV-1041"), (TODAY, -400, "Return INV-1041")]);
    mill.resolve_transfer(&mill.list_transfers()[0], "returned");
    assert_eq!(mill.get_debts(), (1000, 1000));
    assert_eq!(mill.import_export("total,open_amount", "1000,1000", &[]), "already_saved");
    assert_eq!(mill.get_debts(), (1000, 1000));
    assert_eq!(mill.import_export("total,open_amount", "1000,900", &[]), "held");
    assert_eq!(mill.get_debts(), (1000, 900));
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

/// The export has deducted an earlier 400, which no statement shows, and was made before this row.
#[test]
fn skips_no_second_payment_of_an_irregular_amount_that_an_old_export_lacks() {
    let mill = Mill::launch_with_export("total,open_amount", "1000,600");
    mill.import_rows(&[(TODAY - 8, 400, "Invoice INV-1041")]);
    assert_eq!(mill.get_debts().1, 200, "bug 327: the second 400 can be set off");
}

/// A payment of the other half, which the export did not have yet, looks the same.
#[test]
fn books_no_recent_half_that_a_file_without_totals_has_deducted() {
    let mill = Mill::launch_with_export("open_amount", "500");
    mill.import_rows(&[(TODAY - 2, 500, "Invoice INV-1041")]);
    assert_eq!(mill.get_debts().0, 500, "bug 301: the first half is deducted twice");
}

#[test]
fn books_no_prepaid_amount_of_an_e_invoice_that_was_paid_after_its_issue_date() {
    let mill = Mill::launch_with_invoices(&[("", 0); 0]);
    assert_eq!(mill.import_documents(&build_prepaid_invoice(-10, "250.00", "150.00"), &[]), "saved");
    mill.import_rows(&[(0, 100, "Invoice INV-1041")]);
    assert_eq!(mill.get_debts().0, 150, "bug 336: the prepaid amount is booked again");
}

#[test]
fn books_no_announced_payment_that_a_later_export_has_deducted() {
    let mill = Mill::launch_with_invoices(&[("INV-1000", 700)]);
    mill.bakery.run_json(&["announce-payment", "Stone Mill", "TX-77", "--amount", "400"]);
    crate::support::wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    let export = "counterparty,number,total,open_amount\nCorner Bakery,INV-1041,1000,600\n";
    assert_eq!(mill.import_documents(export, &[]), "saved");
    mill.import_rows(&[(TODAY, 400, "TX-77 INV-1041")]);
    assert_eq!(mill.get_debts().0, 1300, "bug 337: the deducted payment is booked again");
}

#[test]
fn books_no_announced_payment_without_a_decision_if_its_announcement_precedes_the_import() {
    for (header, row, expected_code) in
        [("total,open_amount", "1000,600", "possible_duplicate"), ("open_amount", "600", "needs_confirmation")]
    {
        let mill = Mill::launch_with_invoices(&[("INV-1000", 700)]);
        mill.bakery.run_json(&["announce-payment", "Stone Mill", "TX-77", "--amount", "150"]);
        crate::support::wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
        assert_eq!(mill.import_export(header, row, &[]), "saved");
        let fields = json!({"announcement": "TX-77", "invoices": ["INV-1041"]});
        assert_eq!(mill.type_payment("TX-77", fields), expected_code);
        assert_eq!(mill.import_rows(&[(TODAY - 1, 150, "TX-77 INV-1041")]), "unmatched", "{header}");
        assert_eq!(mill.get_debts().0, 1300);
    }
}

#[test]
fn skips_the_deducted_row_if_the_other_payments_leave_no_debt() {
    for (open_amount, amounts) in [(600, &[400, 600][..]), (500, &[500, 500]), (750, &[250; 4])] {
        let mill = Mill::launch_with_export("total,open_amount", &format!("1000,{open_amount}"));
        let rows: Vec<_> = (5..).zip(amounts).map(|(day, amount)| (day, *amount, "Invoice INV-1041")).collect();
        assert_eq!(mill.import_rows(&rows), format!("already_saved{}", " saved".repeat(amounts.len() - 1)));
        assert_eq!(mill.get_debts(), (0, 0));
    }
    let mill = Mill::launch_with_export("total,open_amount", "1000,600");
    assert_eq!(mill.import_rows(&[(TODAY + 1, 600, "Invoice INV-1041")]), "saved");
    assert_eq!(mill.import_rows(&[(5, 400, "Invoice INV-1041")]), "already_saved");
}

#[test]
fn skips_no_row_because_a_set_off_has_left_no_debt() {
    let mill = Mill::launch_with_export("total,open_amount", "1000,600");
    mill.post_bill(600);
    wait_until("the invoice is set off", || {
        mill.list_items("/v1/invoices").iter().all(|item| item["remainder"] == "0.00")
    });
    assert_eq!(mill.import_rows(&[(5, 400, "Invoice INV-1041")]), "unmatched");
}

#[test]
fn asks_about_a_typed_payment_unless_its_date_or_its_amount_excludes_the_deduction() {
    for (amount, day, expected) in [
        ("150", None, "possible_duplicate"),
        ("1000", None, "possible_duplicate"),
        ("600", Some(5), "possible_duplicate"),
        ("150", Some(TODAY + 1), "possible_duplicate"),
        ("600", Some(TODAY + 1), "new"),
        ("150", Some(TODAY + 6), "new"),
        ("600", None, "new"),
    ] {
        let mill = Mill::launch_with_export("total,open_amount", "1000,600");
        let fields = json!({"amount": amount, "invoices": ["INV-1041"], "value_date": day.map(get_date)});
        assert_eq!(mill.type_payment("P-1", fields), expected, "{amount} {day:?}");
    }
}

#[test]
fn books_no_part_of_a_deduction_that_the_bank_has_booked_a_day_after_the_import() {
    for (header, row) in [("total,open_amount", "1000,740"), ("open_amount", "740")] {
        let mill = Mill::launch_with_export(header, row);
        assert_eq!(mill.import_rows(&[(TODAY, 130, "Invoice INV-1041"); 2]), "unmatched unmatched");
        assert_eq!(mill.get_debts(), (740, 480));
    }
}

#[test]
fn asks_before_it_records_an_open_credit_that_a_later_file_without_totals_may_have_deducted() {
    for (text, is_named_by_id) in [("Invoice INV-1041", false), ("Invoice INV-1041", true), ("Deposit", true)] {
        let mill = Mill::launch_with_invoices(&[("", 0); 0]);
        assert_eq!(mill.import_rows(&[(4, 200, text)]), "unmatched");
        assert_eq!(mill.import_export("open_amount", "200", &[]), "saved");
        let fields = match is_named_by_id {
            true => json!({"transfer": mill.list_transfers()[0]["id"]}),
            false => json!({"amount": "200", "invoices": ["INV-1041"], "value_date": get_date(5)}),
        };
        assert_eq!(mill.type_payment("P-1", fields), "needs_confirmation", "{text}");
        assert_eq!(mill.get_debts(), (200, 0));
    }
}

#[test]
fn records_a_credit_whose_message_has_asked_about_an_unknown_deduction() {
    let mill = Mill::launch_with_export("open_amount", "200");
    assert_eq!(mill.import_rows(&[(4, 200, "Invoice INV-1041")]), "unmatched");
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
}

#[test]
fn asks_about_a_deduction_that_the_excess_over_the_named_invoices_may_include() {
    let mill = Mill::launch_with_export("total,open_amount", "1000,600");
    mill.node.post_invoice(mill.trustline, "INV-1000", "700").unwrap();
    assert_eq!(mill.import_rows(&[(5, 1100, "INV-1000 and others")]), "unmatched");
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "possible_duplicate");
}

#[test]
fn books_no_open_row_that_another_format_repeats_after_the_import_that_has_deducted_it() {
    let (mill, rows) = (Mill::launch_with_invoices(&[("", 0); 0]), [Transaction::new(5, 400, "Invoice INV-1041")]);
    assert_eq!(mill.import_file(&write_csv(&rows)), "unmatched");
    assert_eq!(mill.import_export("total,open_amount", "1000,600", &[]), "saved");
    assert_eq!(mill.import_file(&write_camt(FIRST_ACCOUNT, &rows)), "unmatched");
    assert_eq!((mill.get_debts(), mill.list_open_amounts()), ((600, 200), vec![400]));
}

#[test]
fn books_no_row_from_before_its_late_announcement_after_an_import_without_totals() {
    let mill = Mill::launch_with_export("open_amount", "600");
    mill.announce_payment("TX-77", 400, "INV-1041");
    assert_eq!(mill.import_rows(&[(TODAY - 3, 400, "TX-77")]), "unmatched");
    assert_eq!(mill.get_debts().0, 600);
}

#[test]
fn confirms_no_late_announcement_of_deducted_money_without_a_date() {
    // The invoice was for 1,000, and the announced 400 arrived before the export.
    let mill = Mill::launch_with_export("open_amount", "600");
    assert_eq!(mill.announce_payment("TX-77", 400, "INV-1041"), "new");
    assert_eq!(mill.type_payment("TX-77", json!({"announcement": "TX-77"})), "needs_confirmation");
    assert_eq!(mill.get_debts().0, 600, "bug 378: the deducted payment is booked again");
}

#[test]
fn books_no_undated_deducted_payment_that_equals_the_open_amount() {
    // The invoice was for 1,000, and the typed 500 arrived before the export.
    let mill = Mill::launch_with_export("open_amount", "500");
    mill.type_payment("P-1", json!({"amount": "500", "invoices": ["INV-1041"]}));
    assert_eq!(mill.get_debts().0, 500, "bug 378: the deducted payment is booked again");
}

#[test]
fn confirms_an_announcement_that_may_be_deducted_only_with_its_value_date() {
    for (header, row, expected_code) in
        [("total,open_amount", "1000,600", "possible_duplicate"), ("open_amount", "600", "needs_confirmation")]
    {
        let mill = Mill::launch_with_export(header, row);
        mill.announce_payment("TX-77", 400, "INV-1041");
        assert_eq!(mill.type_payment("TX-77", json!({"announcement": "TX-77"})), expected_code);
        assert_eq!(mill.get_debts(), (600, 200));
        assert_eq!(mill.type_payment("TX-77", json!({"announcement": "TX-77", "value_date": get_date(TODAY)})), "new");
        assert_eq!(mill.get_debts(), (200, 200));
    }
}

#[test]
fn books_the_open_amount_of_a_file_without_totals_from_the_sixth_day_after_its_import() {
    // The file has only the booking date, which is the next day.
    for (day, expected_state, expected_debt) in [(TODAY + 4, "unmatched", 500), (TODAY + 5, "saved", 0)] {
        let mill = Mill::launch_with_export("open_amount", "500");
        assert_eq!(mill.import_rows(&[(day, 500, "Invoice INV-1041")]), expected_state);
        assert_eq!(mill.get_debts(), (expected_debt, 0));
    }
}

#[test]
fn asks_about_an_earlier_credit_note_by_each_route_whether_it_names_its_invoice_or_not() {
    for (header, row) in [("total,open_amount", "1000,700"), ("open_amount", "700")] {
        for invoice in [Some("INV-1041"), None] {
            let mill = Mill::launch_with_export(header, row);
            let type_credit_note = |number, day| {
                let fields = json!({"amount": "100", "invoice": invoice, "issue_date": get_date(day)});
                mill.issue_document(&mill.node, "credit_note", number, fields)
            };
            let file = format!(
                "counterparty,kind,number,amount,invoice,issue_date\nCorner Bakery,credit_note,C-1,100,{},{}",
                invoice.unwrap_or_default(),
                get_date(-40)
            );
            assert_eq!(type_credit_note("C-1", -40), "possible_duplicate", "{header} {invoice:?}");
            assert_eq!(mill.import_documents(&file, &[]), "refused held", "{header} {invoice:?}");
            assert_eq!(type_credit_note("C-1", -40), "possible_duplicate", "{header} {invoice:?}");
            assert_eq!(type_credit_note("C-2", TODAY + 1), "new", "{header} {invoice:?}");
            assert_eq!(mill.get_debts(), (600, 500));
        }
    }
}

#[test]
fn restores_a_returned_deduction_whose_row_was_open_before_the_import() {
    let rows = [(5, 400, "Invoice INV-1041"), (7, -400, "Return INV-1041")];
    for earlier_row_count in [1, 2] {
        let mill = Mill::launch_with_invoices(&[("", 0); 0]);
        mill.import_rows(&rows[..earlier_row_count]);
        assert_eq!(mill.import_export("total,open_amount", "1000,600", &[]), "saved");
        mill.import_rows(&rows[1..]);
        let [debit, credit] = &mill.list_transfers()[..] else { panic!("expected two open transfers") };
        // The debit is paired either with the credit, which needs a decision first, or with the deduction itself.
        if mill.resolve_transfer(debit, "returned") == "invalid" {
            mill.resolve_transfer(credit, "duplicate");
            mill.resolve_transfer(debit, "returned");
        }
        assert_eq!(mill.get_debts().0, 1000, "{earlier_row_count}");
    }
}

#[test]
fn records_no_open_row_whose_other_format_is_proven_to_be_the_deduction() {
    let (mill, rows) = (Mill::launch_with_invoices(&[("", 0); 0]), [Transaction::new(5, 400, "Invoice INV-1041")]);
    let mut camt_rows = rows.clone();
    camt_rows[0].text = "SEPA credit INV-1041".into();
    camt_rows[0].day = 4;
    assert_eq!(mill.import_file(&write_csv(&rows)), "unmatched");
    mill.import_export("total,open_amount,issue_date", &format!("1000,600,{}", get_date(10)), &[]);
    assert_eq!(mill.import_file(&write_camt(FIRST_ACCOUNT, &camt_rows)), "already_saved");
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "needs_confirmation");
    assert_ne!(mill.type_payment("P-1", json!({"amount": "400", "invoices": ["INV-1041"]})), "new");
    mill.resolve_transfer(&mill.list_transfers()[0], "duplicate");
    wait_until("the hold is released", || mill.get_debts() == (600, 600));
}

#[test]
fn holds_an_earlier_credit_note_that_only_equals_the_deduction() {
    // The deduction is a payment, and the export lacks the credit note.
    let mill = Mill::launch_with_export("total,open_amount", "1000,600");
    let header = "counterparty,kind,number,invoice,issue_date,amount";
    let states =
        mill.import_documents(&format!("{header}\nCorner Bakery,credit_note,CN-1,INV-1041,{},400", get_date(5)), &[]);
    assert!(!states.contains("refused") && !states.is_empty(), "{states}");
    assert_eq!(mill.get_debts().1, 200, "bug 379: the credited debt is clearable");
}

#[test]
fn skips_no_row_because_returned_payments_leave_no_debt() {
    let mill = Mill::launch_with_export("total,open_amount", "400,200");
    let text = "Invoice INV-1041";
    let states = mill.import_rows(&[(5, 200, text), (8, -200, "Return INV-1041"), (12, 200, text)]);
    assert_eq!((states.as_str(), mill.get_debts()), ("unmatched unmatched unmatched", (200, 0)));
}

#[test]
fn skips_no_row_while_an_earlier_open_one_may_be_the_deduction() {
    let (mill, text) = (Mill::launch_with_export("total,open_amount", "400,200"), "Invoice INV-1041");
    assert_eq!(mill.import_rows(&[(-5, 200, text)]), "unmatched");
    assert_eq!(mill.import_rows(&[(5, 200, text), (12, 200, text)]), "unmatched unmatched");
}

#[test]
fn holds_a_credit_note_that_equals_the_deduction_only_until_an_export_is_later_than_it() {
    let build_export = |open_amount: i64, latest_day| {
        let rows = [("INV-1041,1000", open_amount, 1), (&format!("INV-{latest_day},50"), 50, latest_day)];
        let rows = rows.map(|(start, amount, day)| format!("Corner Bakery,{start},{amount},{}\n", get_date(day)));
        format!("counterparty,number,total,open_amount,issue_date\n{}", rows.concat())
    };
    let credit_note = format!(
        "counterparty,kind,number,invoice,issue_date,amount\nCorner Bakery,credit_note,CN-1,INV-1041,{},400",
        get_date(5)
    );
    let launch_mill = |latest_day| {
        let mill = Mill::launch_with_invoices(&[("", 0); 0]);
        assert_eq!(mill.import_documents(&build_export(600, latest_day), &[]), "saved saved");
        mill
    };
    let mill = launch_mill(6);
    assert_eq!((mill.import_documents(&credit_note, &[]).as_str(), mill.get_debts()), ("already_saved", (650, 650)));

    for is_deducted in [true, false] {
        let mill = launch_mill(4);
        for _ in 0..2 {
            assert_eq!(mill.import_documents(&credit_note, &[]), "held held");
            mill.import_documents(&build_export(600, 4), &[]);
            assert_eq!(mill.get_debts(), (650, 250));
        }
        mill.import_documents(&build_export(if is_deducted { 600 } else { 200 }, 6), &[]);
        if !is_deducted {
            assert_eq!(mill.get_debts(), (700, 0));
            let fields = json!({"amount": "400", "invoice": "INV-1041", "decision": "record"});
            assert_eq!(mill.issue_document(&mill.node, "credit_note", "CN-1", fields), "new");
        }
        let debt = if is_deducted { 700 } else { 300 };
        wait_until("the holds are released", || mill.get_debts() == (debt, debt));
        assert_eq!(mill.import_documents(&credit_note, &[]), "already_saved");
    }
}

#[test]
#[should_panic(expected = "bug 379")]
fn holds_a_credit_note_that_only_equals_the_deduction_of_the_export_beside_it() {
    // The deduction is a payment, and the open amount lacks the credit note.
    let mill = Mill::launch_with_invoices(&[("", 0); 0]);
    let directory = tempfile::tempdir().unwrap();
    let [export, credit_note] = ["export.csv", "credit.csv"].map(|name| directory.path().join(name));
    std::fs::write(&export, "counterparty,number,total,open_amount\nCorner Bakery,INV-1041,1000,600\n").unwrap();
    let header = "counterparty,kind,number,invoice,issue_date,amount";
    std::fs::write(&credit_note, format!("{header}\nCorner Bakery,credit_note,CN-1,INV-1041,{},400\n", get_date(5)))
        .unwrap();
    mill.node.build_command(&["import"]).args([export, credit_note]).output().unwrap();
    assert_eq!(mill.get_debts().0, 600);
    assert_eq!(mill.get_debts().1, 200, "bug 379: the credited debt is clearable");
}

#[test]
fn holds_a_third_credit_in_full_beside_a_released_and_a_held_one() {
    let (mill, text) = (Mill::launch_with_export("total,open_amount", "400,140"), "Invoice INV-1041");
    assert_eq!(mill.import_rows(&[(1, 130, text)]), "unmatched");
    let number = mill.list_items("/v1/holds")[0]["number"].take();
    mill.issue_document(&mill.node, "release", number.as_str().unwrap(), json!({}));
    assert_eq!(mill.import_rows(&[(9, 130, text)]), "unmatched");
    assert_eq!(mill.import_rows(&[(17, 340, text)]), "unmatched");
    assert_eq!(mill.get_debts(), (140, 0), "bug 353: the released credit has taken the room of the third");
}
