//! Both firms see a refund in their statements, and only one of them may record it.

use serde_json::{Value, json};

use super::files::{Transaction, get_date, write_csv};
use super::fixture::Mill;
use super::returns::record_credits;
use crate::support::wait_for_agreement;

/// The bakery owes 900 after an overpayment of 100, whose refund is open at the mill.
fn launch_with_refund() -> Mill {
    let mill = Mill::launch_with_invoices(&[("INV-100", 1000), ("INV-101", 500)]);
    mill.import_rows(&[(2, 600, "INV-101")]);
    record_credits(&mill);
    mill.import_rows(&[(12, -100, "Refund overpayment INV-101")]);
    mill
}

fn type_refund(mill: &Mill, number: &str, amount: i64, day: i64) -> String {
    wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    let fields = json!({"amount": amount.to_string(), "value_date": get_date(day)});
    let result = mill.issue_document(&mill.bakery, "payment", number, fields);
    wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    result
}

#[test]
fn asks_about_a_payment_that_the_peer_has_restored_as_a_refund() {
    let mill = launch_with_refund();
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    assert_eq!((type_refund(&mill, "R-1", 100, 13), mill.get_debts().0), ("needs_confirmation".into(), 1000));
    assert_eq!([type_refund(&mill, "R-2", 70, 13), type_refund(&mill, "R-3", 100, 19)], ["new", "new"]);
}

#[test]
fn restores_no_refund_that_the_peer_has_recorded_as_a_payment() {
    for (amount, day, result, debt) in [(100, 13, "invalid", 1000), (70, 13, "new", 1070), (100, 19, "new", 1100)] {
        let mill = launch_with_refund();
        assert_eq!(type_refund(&mill, "R-1", amount, day), "new");
        assert_eq!(
            (&*mill.resolve_transfer(&mill.list_transfers()[0], "returned"), mill.get_debts().0),
            (result, debt)
        );
    }
}

/// Imports a credit from the mill at the bakery.
fn import_at_bakery(mill: &Mill, day: i64, amount: i64, text: &str) {
    wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    // The fee shows that the amounts of the file have signs.
    let rows = [("Stone Mill", amount, text), ("Bank", -5, "Fee")];
    let file =
        write_csv(&rows.map(|(party, amount, text)| Transaction { party, ..Transaction::new(day, amount, text) }));
    mill.bakery.client.post_bytes::<Value>("/v1/bank-statements", &[], file.as_bytes()).unwrap();
    wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
}

/// Records the bakery's only open transfer with its defaults.
fn record_at_bakery(mill: &Mill) -> String {
    let transfers: Vec<Value> = mill.bakery.client.list_all("/v1/transfers", &[]).unwrap();
    mill.issue_document(&mill.bakery, "payment", "R-1", json!({"transfer": transfers[0]["id"]}))
}

#[test]
fn books_no_restored_refund_as_a_payment_of_an_invoice_that_its_text_names() {
    for (text, is_refund) in [
        ("Refund overpayment INV-101", true),
        ("Overpayment INV-101", true),
        ("INV-101", false),
        ("INV-101 less overpayment", false),
    ] {
        let mill = launch_with_refund();
        mill.bakery.post_invoice(mill.trustline, "INV-101", "2000").unwrap();
        wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
        import_at_bakery(&mill, 12, 100, text);
        assert_eq!(mill.get_debts().0, if is_refund { -1000 } else { -900 }, "bug 2182: {text}");
        if is_refund {
            assert_eq!(record_at_bakery(&mill), "needs_confirmation", "{text}");
        }
    }
}

/// The bakery has paid its only invoice twice. The second credit and its refund are open at the mill.
fn launch_with_unbooked_refund() -> Mill {
    let mill = Mill::launch_with_invoices(&[("INV-101", 1000)]);
    mill.import_rows(&[(3, 1000, "INV-101"), (14, 1000, "INV-101")]);
    mill.import_rows(&[(19, -1000, "Refund double payment INV-101")]);
    mill
}

#[test]
fn cancels_no_open_credit_whose_refund_the_peer_has_recorded() {
    let mill = launch_with_unbooked_refund();
    assert_eq!(type_refund(&mill, "R-1", 1000, 20), "new");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "invalid", "bug 2183");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    record_credits(&mill);
    assert_eq!((mill.get_debts().0, mill.list_open_amounts()), (0, vec![]));
}

#[test]
fn asks_about_a_refund_only_if_the_peer_does_not_owe_its_amount() {
    for (is_booked, expected) in [(false, "needs_confirmation"), (true, "new")] {
        let mill = launch_with_unbooked_refund();
        if is_booked {
            assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
            record_credits(&mill);
        } else {
            assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
        }
        import_at_bakery(&mill, 19, 1000, "Refund double payment INV-101");
        assert_eq!(record_at_bakery(&mill), expected, "bug 2183");
        wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
        assert_eq!(mill.get_debts().0, 0);
    }
}

#[test]
#[should_panic(expected = "bug 2183")]
fn asks_about_a_typed_refund_of_a_credit_that_the_peer_has_never_booked() {
    let mill = launch_with_unbooked_refund();
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    type_refund(&mill, "R-1", 1000, 20);
    assert_eq!(mill.get_debts().0, 0, "bug 2183");
}

#[test]
fn restores_no_marked_return_that_the_peer_has_recorded_for_a_guessed_invoice() {
    let mill = Mill::launch_with_invoices(&[("INV-101", 500)]);
    mill.import_rows(&[(2, 500, "INV-101")]);
    mill.bakery.post_invoice(mill.trustline, "B-501", "500").unwrap();
    import_at_bakery(&mill, 7, 500, "Returned direct debit");
    assert_eq!(record_at_bakery(&mill), "new");
    wait_for_agreement(&mill.node, &mill.bakery, mill.trustline);
    mill.import_rows(&[(7, -500, "Returned direct debit")]);
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "invalid", "bug 2186");
    assert_eq!(mill.get_debts().0, 0);
}

#[test]
#[should_panic(expected = "bug 2184: B-501")]
fn restores_a_marked_return_beside_an_equal_payment_of_another_invoice_of_the_peer() {
    for (bill, expected) in [("INV-101", "invalid"), ("B-501", "new")] {
        let mill = Mill::launch_with_invoices(&[("INV-101", 500)]);
        mill.import_rows(&[(2, 500, "INV-101")]);
        mill.bakery.post_invoice(mill.trustline, bill, "500").unwrap();
        import_at_bakery(&mill, 6, 500, bill);
        mill.import_rows(&[(7, -500, "Returned direct debit INV-101")]);
        assert_eq!(mill.get_debts().0, 0);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), expected, "bug 2184: {bill}");
    }
}

#[test]
fn takes_no_payment_that_deducts_an_overpayment_for_a_refund() {
    for (text, expected) in [
        ("Invoice 502 less overpayment", vec![]),
        ("Rechnung 502 abzgl. Ueberzahlung", vec![]),
        ("Overpayment less bank fee", vec![-300, 1000]),
        ("INV-101 abzgl. Skonto Ueberzahlung zurueck", vec![-300, 1000]),
    ] {
        let mill = Mill::launch_with_invoices(&[("INV-101", 1000)]);
        mill.import_rows(&[(5, 1000, "INV-101"), (11, -300, text)]);
        assert_eq!(mill.list_open_amounts(), expected, "bug 2185: {text}");
    }
}
