//! The rows of a payer without a trustline give the same result before and after their invoices.

use serde_json::json;

use super::files::{Transaction, get_date, write_csv};
use super::fixture::Mill;
use super::returns::{confirm_returns, import_party_row, record_credits};
use crate::support::wait_until;

fn wait_for_amounts(mill: &Mill, expected_amounts: &[i64]) {
    wait_until(&format!("the open amounts are {expected_amounts:?}"), || {
        let mut amounts = mill.list_open_amounts();
        amounts.sort();
        amounts == expected_amounts
    });
}

#[test]
fn credit_that_precedes_its_invoice_is_listed_with_its_return() {
    for (text, amount, is_return_first) in [
        ("Returned INV-1001", -500, false),
        ("Refund INV-1001", -200, false),
        ("sent back", -500, false),
        ("sent back", -500, true),
    ] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 10)]);
        let mut rows = [(1, 500, "INV-1001"), (3, amount, text), (4, -77, "Rent 4711")];
        is_return_first.then(|| rows.reverse());
        rows.into_iter().for_each(|row| assert_eq!(import_party_row(&mill, "J Smith", row), ""));
        import_party_row(&mill, "Landlord", (5, -500, "Rent"));
        mill.node.post_invoice(mill.trustline, "INV-1001", "500").unwrap();
        wait_for_amounts(&mill, &[amount, 500]);
        assert_eq!(confirm_returns(&mill), 1);
        record_credits(&mill);
        wait_until("the returned amount is owed", || mill.get_debts() == (10 - amount, 10 - amount));
        assert_eq!(mill.list_transfers().len(), 0);
    }
}

#[test]
fn credit_for_two_customers_is_shared_as_their_invoices_arrive() {
    for (is_first_known, is_returned) in [(false, false), (true, false), (false, true), (true, true)] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 10)]);
        let (_deli, trustline) = mill.launch_deli(20);
        let post_first = || drop(mill.node.post_invoice(mill.trustline, "INV-1001", "500").unwrap());
        let wait_for_shares = |shares: &[i64]| {
            let debits = shares.iter().rev().filter(|_| is_returned).map(|share| -share);
            wait_for_amounts(&mill, &debits.chain(shares.iter().copied()).collect::<Vec<_>>());
        };
        is_first_known.then(post_first);
        let rows = [(1, 800, "INV-1001 INV-1002"), (3, -800, "Returned payment")];
        let rows =
            rows.map(|(day, amount, text)| Transaction { party: "Holding AG", ..Transaction::new(day, amount, text) });
        mill.import_file(&write_csv(&rows[..1 + usize::from(is_returned)]));
        (!is_first_known).then(post_first);
        wait_for_shares(&[800]);
        mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
        wait_for_shares(&[300, 500]);
        confirm_returns(&mill);
        record_credits(&mill);
        let debts = (mill.get_debts().0, mill.node.get_trustline(trustline).unwrap().balance.0 / 100);
        assert_eq!((debts, mill.list_transfers().len()), (if is_returned { (510, 320) } else { (10, 20) }, 0));
    }
}

#[test]
fn later_invoices_take_the_rest_of_a_partly_recorded_credit() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
    let (_deli, trustline) = mill.launch_deli(20);
    import_party_row(&mill, "Holding AG", (1, 1000, "INV-1001 INV-1002 INV-1003"));
    assert_eq!(mill.type_payment("P-0", json!({"transfer": mill.list_transfers()[0]["id"], "amount": "500"})), "new");
    mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
    wait_for_amounts(&mill, &[200, 300]);
    mill.node.post_invoice(trustline, "INV-1003", "200").unwrap();
    wait_for_amounts(&mill, &[500]);
    record_credits(&mill);
    assert_eq!((mill.get_debts().0, mill.node.get_trustline(trustline).unwrap().balance.0), (0, 2000));
}

#[test]
fn credit_that_a_typed_payment_records_keeps_no_hold_of_a_later_invoice() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 400)]);
    import_party_row(&mill, "J Smith", (1, 300, "Deposit INV-1001"));
    assert_eq!(mill.type_payment("P-1", json!({"amount": "300", "value_date": get_date(2)})), "new");
    mill.node.post_invoice(mill.trustline, "INV-1001", "1000").unwrap();
    wait_until("nothing is held", || mill.get_debts() == (1100, 1100));
}

#[test]
fn credit_of_a_customer_holds_the_later_invoice_of_another_customer() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
    let (_deli, trustline) = mill.launch_deli(20);
    assert_eq!(mill.import_rows(&[(1, 800, "INV-1001 INV-1002")]), "unmatched");
    mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
    wait_until("the deli has all entries", || mill.node.get_trustline(trustline).unwrap().pending_count == 0);
    assert_eq!(mill.node.get_trustline(trustline).unwrap().peer.held.0, 30_000, "bug 3218");
}

#[test]
fn credit_of_a_customer_and_its_return_are_shared_with_a_later_invoice() {
    for return_text in [
        None,
        Some("Returned payment"),
        Some("Returned INV-1001 INV-1002"),
        Some("Returned INV-1001"),
        Some("Returned INV-1002"),
        Some("sent back"),
    ] {
        let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
        let (_deli, trustline) = mill.launch_deli(20);
        mill.import_rows(&[(1, 800, "INV-1001 INV-1002"), (2, -90, "Bread 4711")]);
        return_text.map(|text| mill.import_rows(&[(3, -800, text)]));
        mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
        wait_for_amounts(&mill, if return_text.is_some() { &[-500, -300, 300, 500] } else { &[300, 500] });
        confirm_returns(&mill);
        record_credits(&mill);
        let debts = (mill.get_debts().0, mill.node.get_trustline(trustline).unwrap().balance.0 / 100);
        assert_eq!((debts, mill.list_transfers().len()), (if return_text.is_some() { (500, 320) } else { (0, 20) }, 0));
    }
}

#[test]
fn return_that_names_the_invoices_of_two_customers_is_shared_with_the_later_one() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
    let (_deli, trustline) = mill.launch_deli(20);
    import_party_row(&mill, "Holding AG", (1, 800, "INV-1001 INV-1002"));
    import_party_row(&mill, "Holding AG", (3, -800, "Returned INV-1001 INV-1002"));
    mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
    wait_for_amounts(&mill, &[-500, -300, 300, 500]);
}

#[test]
fn returned_credit_of_a_customer_pays_no_later_invoice() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
    let (_deli, trustline) = mill.launch_deli(20);
    mill.import_rows(&[(1, 800, "INV-1001 INV-1002"), (3, -800, "Returned payment")]);
    assert_eq!(confirm_returns(&mill), 1);
    mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
    wait_for_amounts(&mill, &[-300, 300]);
    confirm_returns(&mill);
    let debts = (mill.get_debts().0, mill.node.get_trustline(trustline).unwrap().balance.0 / 100);
    assert_eq!((debts, mill.list_transfers().len()), ((500, 320), 0));
}

#[test]
fn recorded_credit_of_a_customer_does_not_hold_its_own_later_invoice() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500), ("INV-1", 1000)]);
    mill.import_rows(&[(1, 800, "INV-1001 INV-1002")]);
    record_credits(&mill);
    mill.node.post_invoice(mill.trustline, "INV-1002", "300").unwrap();
    assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1000, 1000)));
}

#[test]
fn credit_of_a_customer_that_names_no_known_invoice_holds_the_later_one_of_another_customer() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
    let (_deli, trustline) = mill.launch_deli(20);
    assert_eq!(mill.import_rows(&[(1, 300, "INV-1002")]), "unmatched");
    mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
    wait_until("the deli has all entries", || mill.node.get_trustline(trustline).unwrap().pending_count == 0);
    assert_eq!(mill.node.get_trustline(trustline).unwrap().peer.held.0, 30_000, "bug 3219");
}

#[test]
fn later_invoice_takes_nothing_of_what_a_refund_leaves_a_customer() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
    let (_deli, trustline) = mill.launch_deli(20);
    mill.import_rows(&[(1, 800, "INV-1001 INV-1002"), (3, -300, "Refund")]);
    assert_eq!((confirm_returns(&mill), mill.list_open_amounts()), (1, vec![500]));
    mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
    wait_until("the later invoice is listed", || mill.list_open_amounts().contains(&300));
    mill.import_rows(&[(9, 20, "Deposit")]);
    assert!(mill.list_open_amounts().contains(&500), "{:?}", mill.list_open_amounts());
    assert_eq!(mill.get_debts(), (500, 0));
}

#[test]
fn later_invoice_takes_nothing_that_the_first_one_needs_of_a_short_credit() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
    let (_deli, trustline) = mill.launch_deli(20);
    import_party_row(&mill, "Holding AG", (1, 600, "INV-1001 INV-1002"));
    mill.node.post_invoice(trustline, "INV-1002", "300").unwrap();
    wait_for_amounts(&mill, &[300, 500]);
    assert_eq!(mill.get_debts(), (500, 0));
}

#[test]
fn asks_about_a_refund_that_names_invoices_of_two_customers() {
    for day in [-60, 2] {
        let mill = Mill::launch_with_invoices(&[("INV-1001", 500)]);
        let (_deli, _) = mill.launch_deli(300);
        import_party_row(&mill, "Holding AG", (day, 400, "INV-7"));
        import_party_row(&mill, "Holding AG", (day + 1, 600, "INV-1001"));
        record_credits(&mill);
        import_party_row(&mill, "Holding AG", (10, -200, "Refund overpayment INV-1001 INV-7"));
        assert_eq!(mill.get_debts().0, -100);
        let mut debits = mill.list_transfers();
        debits.retain(|transfer| transfer["amount"] == "-200.00");
        assert_eq!(debits.len(), 2);
        for debit in &debits {
            assert_eq!(mill.resolve_transfer(debit, "returned"), "invalid", "bug 2187: day {day}");
        }
        assert_eq!(mill.get_debts().0, -100);
        assert_eq!(mill.resolve_transfer(&debits[0], "dismiss"), "new");
        assert_eq!(mill.resolve_transfer(&debits[1], "returned"), "new");
    }
}

#[test]
fn refund_to_the_payer_of_two_customers_restores_one_debt() {
    let mill = Mill::launch_with_invoices(&[("INV-1001", 500), ("INV-1002", 1000)]);
    let (_deli, _) = mill.launch_deli(300);
    import_party_row(&mill, "Holding AG", (-70, 300, "INV-7"));
    import_party_row(&mill, "Holding AG", (-60, 600, "INV-1001"));
    record_credits(&mill);
    import_party_row(&mill, "Holding AG", (10, -100, "Refund"));
    assert_eq!(mill.list_open_amounts(), [-100, -100]);
    assert_eq!(confirm_returns(&mill), 1);
    assert_eq!(mill.list_transfers().len(), 0);
}
