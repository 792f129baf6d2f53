//! The payment of a credit pays the invoices that the credit has held, which proves nothing about later money.

use serde_json::{Value, json};

use super::files::{Transaction, get_date, write_csv};
use super::fixture::{Mill, parse_units};
use crate::support::{wait_for_agreement, wait_until};

/// The day on which the tests run.
const TODAY: i64 = 20;

impl Mill {
    /// Returns the open units of `INV-1`, `INV-2` and so on, up to `invoice_count`.
    fn list_remainders(&self, invoice_count: usize) -> Vec<i64> {
        self.get_debts();
        let invoices = self.list_items("/v1/invoices");
        let get_remainder = |index| {
            let invoice = invoices.iter().find(|invoice| invoice["number"] == format!("INV-{index}"));
            invoice.map_or(0, |invoice| parse_units(&invoice["remainder"]))
        };
        (1..=invoice_count).map(get_remainder).collect()
    }

    fn launch_with_amounts(amounts: &[i64]) -> Self {
        let invoices = amounts.iter().zip(1..).map(|(amount, index)| (format!("INV-{index}"), *amount));
        Self::launch_with_invoices(&invoices.collect::<Vec<_>>())
    }

    /// Imports the number, the total and the open amount of each of `invoices`.
    fn import_open_items(&self, invoices: &[(&str, i64, i64)]) {
        let rows = invoices.iter().map(|(number, total, open)| format!("Corner Bakery,{number},{total},{open}\n"));
        let text = format!("counterparty,number,total,open_amount\n{}", rows.collect::<String>());
        self.node.client.post_bytes::<Value>("/v1/imports", &[], text.as_bytes()).unwrap();
    }

    fn record_row(&self, amount: i64, text: &str) {
        assert_eq!(self.import_rows(&[(TODAY - 2, amount, text)]), "unmatched");
        assert_eq!(self.record_transfer(&self.list_transfers()[0], None), "new");
    }
}

#[test]
fn pays_the_invoices_that_a_recorded_credit_has_held() {
    for (amounts, text, expected_remainders) in [
        (&[500, 800][..], "Flour December", &[0, 800][..]),
        (&[800, 500], "Flour December", &[800, 0]),
        (&[300, 800, 900], "Flour December", &[0, 600, 900]),
        (&[900, 800, 100], "INV-3 and others", &[500, 800, 0]),
    ] {
        let mill = Mill::launch_with_amounts(amounts);
        mill.record_row(500, text);
        assert_eq!(mill.list_remainders(amounts.len()), expected_remainders, "{amounts:?}");
        let debt = expected_remainders.iter().sum();
        wait_until("the holds are released", || mill.get_debts() == (debt, debt));
    }
}

#[test]
fn pays_the_invoice_that_the_owner_names_instead_of_the_presumed_one() {
    let mill = Mill::launch_with_amounts(&[500, 300, 900]);
    mill.import_rows(&[(5, 500, "Thanks")]);
    let fields = json!({"transfer": mill.list_transfers()[0]["id"], "invoices": ["INV-3"]});
    assert_eq!(mill.type_payment("P-1", fields), "new");
    assert_eq!(mill.list_remainders(3), [500, 300, 400]);
}

#[test]
fn repeats_a_payment_with_presumed_invoices_and_compares_it_as_unnamed_after_the_loss_of_the_transfers() {
    let mut mill = Mill::launch_with_amounts(&[400, 400]);
    mill.import_rows(&[(TODAY - 2, 400, "Thanks")]);
    let transfer = &mill.list_transfers()[0];
    assert_eq!(mill.record_transfer(transfer, None), "new");
    assert_eq!(mill.record_transfer(transfer, None), "repeat");
    mill.get_debts();
    mill.delete_files("transfers");
    mill.node.start();
    mill.get_debts();
    let mut fields = json!({"amount": "400", "invoices": ["INV-2"]});
    assert_eq!(mill.type_payment("P-2", fields.clone()), "possible_duplicate");
    fields["decision"] = json!("duplicate");
    assert_eq!(mill.type_payment("P-2", fields), "repeat");
    assert_eq!(mill.list_remainders(2), [0, 400]);
}

#[test]
fn lowers_no_hold_of_an_import_by_a_presumed_invoice() {
    let mill = Mill::launch_with_amounts(&[500, 800]);
    mill.import_open_items(&[("INV-1", 500, 200), ("INV-2", 800, 800)]);
    mill.record_row(500, "Thanks");
    assert_eq!(mill.list_remainders(2), [300, 500]);
    wait_until("only the import holds debt", || mill.get_debts() == (800, 500));
}

#[test]
fn pays_no_disputed_invoice_as_a_presumed_one() {
    let mill = Mill::launch_with_amounts(&[500, 500]);
    mill.bakery.run_json(&["dispute", "Stone Mill", "D-1", "--amount", "500", "--invoice", "INV-1"]);
    wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    mill.record_row(500, "Thanks");
    assert_eq!((mill.list_remainders(2), mill.get_debts()), (vec![500, 0], (500, 0)));
}

#[test]
fn proves_no_deduction_by_a_payment_that_does_not_name_its_invoice() {
    let mill = Mill::launch_with_amounts(&[]);
    mill.import_open_items(&[("INV-1", 1000, 600), ("INV-2", 2100, 2100)]);
    mill.import_rows(&[(TODAY + 10, 2000, "Thanks")]);
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
    assert_eq!(mill.list_remainders(2), [0, 700]);
    assert_eq!(mill.import_rows(&[(TODAY + 3, 400, "INV-1")]), "unmatched");
    wait_until("the row is held", || mill.get_debts() == (700, 300));
}

#[test]
fn books_no_row_from_before_an_import_without_totals_that_equals_the_lowered_remainder() {
    let mill = Mill::launch_with_amounts(&[]);
    let export = "counterparty,number,open_amount\nCorner Bakery,INV-1,600\n";
    mill.node.client.post_bytes::<Value>("/v1/imports", &[], export.as_bytes()).unwrap();
    mill.post_bill(200);
    wait_until("200 is set off", || mill.list_remainders(1) == [400]);
    assert_eq!(mill.import_rows(&[(1, 400, "Invoice INV-1")]), "unmatched");
    assert_eq!((mill.list_remainders(1), mill.get_debts()), (vec![400], (400, 0)));
}

#[test]
fn holds_an_undisputed_invoice_for_an_unnamed_credit() {
    let mill = Mill::launch_with_amounts(&[500, 500]);
    mill.bakery.run_json(&["dispute", "Stone Mill", "D-1", "--amount", "500", "--invoice", "INV-1"]);
    wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    assert_eq!(mill.import_rows(&[(5, 500, "Thanks")]), "unmatched");
    assert_eq!((&mill.list_transfers()[0]["invoices"], mill.get_debts()), (&json!(["INV-2"]), (1000, 0)));
}

#[test]
fn sets_off_no_invoice_of_an_open_credit_after_the_release_of_an_own_dispute() {
    for has_new_invoice in [false, true] {
        let mill = Mill::launch_with_amounts(&[500]);
        mill.node.run_json(&["dispute", "Corner Bakery", "D-1", "--amount", "500", "--invoice", "INV-1"]);
        assert_eq!(mill.import_rows(&[(5, 500, "Thanks")]), "unmatched");
        mill.post_bill(900);
        if has_new_invoice {
            mill.node.post_invoice(mill.trustline, "INV-2", "700").unwrap();
            wait_until("only 200 is set off", || mill.list_remainders(2) == [500, 500]);
        } else {
            assert_eq!(mill.issue_document(&mill.node, "release", "D-1", json!({})), "new");
            assert_eq!(mill.list_remainders(1), [500]);
        }
    }
}

#[test]
fn holds_new_invoices_for_both_an_open_credit_and_a_receipt() {
    let mill = Mill::launch_with_amounts(&[]);
    mill.post_bill(2000);
    let day_book = format!("counterparty,kind,date,number,amount\nCorner Bakery,payment,{},Cash,200\n", get_date(15));
    mill.node.client.post_bytes::<Value>("/v1/imports", &[], day_book.as_bytes()).unwrap();
    assert_eq!(mill.import_rows(&[(TODAY - 2, 500, "Deposit")]), "unmatched");
    mill.import_open_items(&[("INV-1", 600, 600), ("INV-2", 400, 400)]);
    wait_until("only 300 is set off", || mill.list_remainders(2) == [600, 100]);
}

#[test]
fn holds_only_the_named_invoice_for_another_payer_that_also_names_unknown_ones() {
    for (party, text, expected_clearable) in [
        ("Hill Hotels", "INV-0990 INV-0995 INV-1001", 5000),
        ("Central Purchasing", "INV-1001 and others", 2100),
        ("Corner Bakery", "INV-0990 INV-0995 INV-1001", 2100),
    ] {
        let mill = Mill::launch_with_invoices(&[("INV-1001", 100), ("INV-1002", 5000)]);
        assert_eq!(
            mill.import_file(&write_csv(&[Transaction { party, ..Transaction::new(5, 3000, text) }])),
            "unmatched"
        );
        assert_eq!(mill.get_debts(), (5100, expected_clearable), "{party}");
    }
}

#[test]
fn pays_all_invoices_of_a_credit_that_holds_more_than_a_payment_can_list() {
    let mill = Mill::launch_with_amounts(&[&[10; 101][..], &[5000]].concat());
    mill.record_row(1010, "Thanks");
    let remainders = mill.list_remainders(102);
    assert_eq!((remainders[..100].iter().sum(), mill.get_debts().0), (0, 5000));
    assert_eq!(remainders[100..], [0, 5000], "bug 380: the payment has skipped an invoice that its credit held");
}

#[test]
fn divides_the_payment_of_many_invoices_and_accepts_its_repeat_and_its_row() {
    let numbers: Vec<_> = (2..=251).map(|index| format!("INV-{index}")).collect();
    for (text, first_amount) in [(numbers.join(" "), 5000), ("Thanks".into(), 10)] {
        let mut mill = Mill::launch_with_amounts(&[&[first_amount][..], &[10; 250], &[7000]].concat());
        let row = (TODAY - 2, 2500, &*text);
        assert_eq!(mill.import_rows(&[row]), "unmatched");
        let fields = json!({"transfer": mill.list_transfers()[0]["id"], "amount": "2500"});
        for expected_effect in ["new", "repeat"] {
            assert_eq!(mill.type_payment("P-1", fields.clone()), expected_effect);
        }
        let remainders = mill.list_remainders(252);
        assert_eq!((remainders[..251].iter().sum(), remainders[251]), (first_amount, 7000));
        assert_eq!(remainders[1..250], [0; 249]);
        assert_eq!((mill.import_rows(&[row]).as_str(), mill.list_transfers().len()), ("already_saved", 0));
        wait_until("the holds are released", || mill.list_items("/v1/holds").is_empty());
        mill.delete_files("transfers.sqlite");
        mill.node.start();
        mill.get_debts();
        mill.import_rows(&[row]);
        assert_eq!(mill.get_debts().0, first_amount + 7000);
    }
}

/// A lost disk keeps only the start of the outbox.
#[test]
fn saves_the_note_of_the_presumed_invoices_before_their_payment() {
    let mill = Mill::launch_with_amounts(&[500, 800]);
    mill.record_row(500, "Flour December");
    mill.get_debts();
    let entries = mill.list_items(&format!("/v1/trustlines/{}/entries", mill.trustline));
    let note_index = entries.iter().position(|entry| entry.to_string().contains("presumed")).unwrap();
    assert_eq!(entries[note_index + 1]["kind"], "payment");
}
