//! What confirms an announcement without a question.

use serde_json::json;

use super::fixture::Mill;

#[test]
fn labelled_short_number_names_its_announcement() {
    let mill = Mill::launch();
    mill.announce_payment("17", 500, "INV-1041");
    mill.announce_payment("1", 300, "INV-1042");
    assert_eq!(mill.import_rows(&[(19, 500, "Ref 17"), (19, 300, "Payment 1")]), "saved saved");
    assert_eq!(mill.get_debts(), (900, 900));
}

#[test]
fn small_payment_without_invoices_may_be_a_part_of_an_announcement() {
    for (fields, expected_result, expected_state) in [
        (json!({"amount": "5"}), "possible_duplicate", "unmatched"),
        (json!({"amount": "200"}), "possible_duplicate", "unmatched"),
        (json!({"amount": "5", "invoices": ["INV-1041"]}), "possible_duplicate", "unmatched"),
    ] {
        let launch_mill = || {
            let mill = Mill::launch_with_invoices(&[("INV-1040", 500), ("INV-1041", 500)]);
            mill.announce_payment("T-1", 500, "INV-1041");
            assert_eq!(mill.type_payment("P-9", fields.clone()), "new");
            mill
        };
        let result = launch_mill().type_payment("T-1", json!({"amount": "500", "announcement": "T-1"}));
        assert_eq!(result, expected_result, "{fields}");
        assert_eq!(launch_mill().import_rows(&[(19, 500, "T-1 INV-1041")]), expected_state, "{fields}");
    }
}

#[test]
fn larger_transfer_ends_an_announcement_only_if_it_names_that() {
    for (text, expected_debts) in [("Invoice 2027", (300, 100)), ("TX-77 Invoice 2027", (300, 300))] {
        let mill = Mill::launch_with_invoices(&[("2027", 900)]);
        mill.announce_payment("TX-77", 200, "2027");
        assert_eq!(mill.import_rows(&[(19, 600, text)]), "unmatched");
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
        assert_eq!(mill.get_debts(), expected_debts, "{text}");
    }
}

#[test]
fn open_credit_of_another_amount_adds_to_an_announcement_without_invoices() {
    for (rows, held_amount) in [
        (&[(19, 900, "INV-1041")][..], 1500),
        (&[(19, 900, "T-1 INV-1041")], 1000),
        (&[(19, 590, "INV-1041")], 1000),
        (&[(19, 400, "INV-1041"), (19, 200, "INV-1041")], 1000),
    ] {
        let mill = Mill::launch_with_invoices(&[("INV-1041", 1000), ("INV-1042", 2000)]);
        assert_eq!(mill.issue_document(&mill.bakery, "announcement", "T-1", json!({"amount": "600"})), "new");
        assert!(mill.import_rows(rows).split(' ').all(|state| state == "unmatched"), "{rows:?}");
        assert_eq!(mill.get_debts(), (3000, 3000 - held_amount), "{rows:?}");
        for transfer in mill.list_transfers() {
            assert_eq!(mill.resolve_transfer(&transfer, "dismiss"), "new");
        }
        assert_eq!(mill.get_debts(), (3000, 2400), "{rows:?}");
    }
}

#[test]
fn open_credit_for_two_announcements_holds_no_further_invoice() {
    let mill = Mill::launch_with_invoices(&[("INV-1041", 500), ("INV-1042", 300), ("INV-1043", 2000)]);
    for (number, amount) in [("T-1", "500"), ("T-2", "300")] {
        assert_eq!(mill.issue_document(&mill.bakery, "announcement", number, json!({"amount": amount})), "new");
    }
    assert_eq!(mill.import_rows(&[(19, 800, "INV-1041 INV-1042")]), "unmatched");
    assert_eq!(mill.get_debts(), (2800, 2000));
}

/// Returns a mill with an announcement of 600 without invoices, and a booked row of 600 for an invoice that this does not hold.
fn launch_mill_with_unconfirmed_announcement() -> Mill {
    let mill = Mill::launch_with_invoices(&[("INV-1041", 1000), ("INV-1042", 600)]);
    assert_eq!(mill.issue_document(&mill.bakery, "announcement", "T-1", json!({"amount": "600"})), "new");
    assert_eq!(mill.import_rows(&[(19, 600, "INV-1042")]), "saved");
    mill
}

#[test]
#[should_panic(expected = "bug 2122")]
fn row_that_is_the_announced_money_ends_an_announcement_without_invoices() {
    assert_eq!(launch_mill_with_unconfirmed_announcement().get_debts(), (1000, 1000), "bug 2122: owed debt is held");
}

#[test]
fn announcement_outlasts_a_row_of_its_amount_until_the_owner_decides() {
    let mill = launch_mill_with_unconfirmed_announcement();
    assert_eq!(mill.get_debts(), (1000, 400));
    let fields = json!({"amount": "600", "announcement": "T-1"});
    assert_eq!(mill.type_payment("T-1", fields), "possible_duplicate");
    mill.type_payment("T-1", json!({"amount": "600", "announcement": "T-1", "decision": "duplicate"}));
    assert_eq!(mill.get_debts(), (1000, 1000));
}
