//! Both firms see a refund in their statements, and only one of them may record it.

use serde_json::json;

use super::files::get_date;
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
