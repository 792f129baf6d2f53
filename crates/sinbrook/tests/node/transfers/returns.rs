//! A return restores its debt once, in whichever order it and its credit arrive.

use serde_json::json;

use super::files::{FIRST_ACCOUNT, Transaction, get_date, write_camt, write_csv};
use super::fixture::Mill;

fn write_anonymous_return(day: i64, amount: i64) -> String {
    write_csv(&[Transaction { party: "", ..Transaction::new(day, -amount, "Returned cheque 123") }])
}

fn type_cheque(mill: &Mill) -> String {
    mill.type_payment("P-1", json!({"amount": "500", "invoices": ["INV-1041"], "value_date": get_date(2)}))
}

#[test]
fn credit_that_replaces_a_returned_typed_payment_is_other_money() {
    let mill = Mill::launch();
    type_cheque(&mill);
    mill.import_rows(&[(3, -500, "Return INV-1041")]);
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    assert_ne!(mill.import_rows(&[(5, 500, "INV-1041")]), "already_saved");
    assert_eq!(mill.get_debts().1, 1200);
    assert_eq!(
        mill.import_rows(&[(1, 500, "INV-1041"), (5, 500, "INV-1041")]).split(' ').next(),
        Some("already_saved")
    );
}

#[test]
fn return_without_a_party_finds_its_credit_or_payment_in_either_order() {
    for (is_typed, is_return_first) in [(false, true), (true, true), (true, false)] {
        let mill = Mill::launch();
        let import_return = || drop(mill.import_file(&write_anonymous_return(4, 500)));
        is_return_first.then(import_return);
        if is_typed {
            type_cheque(&mill)
        } else {
            mill.import_rows(&[(1, 500, "INV-1041")])
        };
        (!is_return_first).then(import_return);
        assert_eq!(mill.list_open_amounts()[0], -500);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
        assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1700, 1700)));
    }
}

#[test]
fn return_that_a_restored_node_sees_in_another_format_is_a_duplicate() {
    let mut mill = Mill::launch();
    mill.import_rows(&[(1, 500, "INV-1041")]);
    let (backup, debit) =
        (mill.write_backup(), [Transaction { is_return: true, ..Transaction::new(3, -500, "INV-1041") }]);
    mill.import_file(&write_camt(FIRST_ACCOUNT, &debit));
    mill.resolve_transfer(&mill.list_transfers()[0], "returned");
    mill.restore_backup(&backup, "");
    assert_eq!(mill.get_debts(), (1700, 1700));
    mill.import_file(&write_csv(&debit));
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "duplicate"), "new");
    assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1700, 1700)));
}

#[test]
fn return_follows_its_credit_to_the_firm_at_which_it_was_recorded() {
    let mill = Mill::launch();
    let (_deli, trustline) = mill.launch_deli(300);
    mill.import_rows(&[(1, 300, "for our sister firm")]);
    mill.record_at_deli();
    assert_eq!(mill.get_debts(), (1700, 1700));
    assert_eq!(mill.import_rows(&[(3, -300, "MD06")]), "unmatched");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    assert_eq!((mill.node.get_trustline(trustline).unwrap().balance.0, mill.get_debts().0), (30_000, 1700));
}

#[test]
fn unmarked_camt_debit_stops_its_credit_until_it_is_dismissed() {
    let mill = Mill::launch();
    let file = write_camt(FIRST_ACCOUNT, &[Transaction::new(1, 500, "INV-1041"), Transaction::new(3, -500, "back")]);
    assert_eq!((mill.import_file(&file).as_str(), mill.get_debts()), ("unmatched unmatched", (1700, 1200)));
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    assert_eq!((mill.import_file(&file).as_str(), mill.get_debts()), ("saved", (1200, 1200)));
}

#[test]
fn changed_status_of_a_booked_credit_opens_a_return() {
    for (status, resolution, expected_debt) in
        [("Reversed", "returned", 1700), ("Reversed", "dismiss", 1200), ("Cancelled", "returned", 1700)]
    {
        let mill = Mill::launch();
        let import_status = |status| {
            mill.import_file(&format!(
                "Date,Name,Text,Amount,Status\n{},Corner Bakery,INV-1041,500,{status}",
                get_date(1)
            ))
        };
        assert_eq!(
            ["Completed", "Pending", status, status].map(import_status),
            ["saved", "", "unmatched", "unmatched"]
        );
        assert_eq!(mill.list_open_amounts(), [-500]);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], resolution), "new");
        import_status(status);
        assert_eq!((mill.list_transfers(), mill.get_debts().0), (Vec::new(), expected_debt));
    }
}

#[test]
fn return_after_a_dismissed_debit_finds_its_credit() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 500, "INV-1041")]);
    mill.import_rows(&[(2, -500, "catering")]);
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    assert_eq!(mill.import_rows(&[(5, -500, "Recall INV-1041")]), "unmatched");
    assert_eq!(
        (mill.resolve_transfer(&mill.list_transfers()[0], "returned").as_str(), mill.get_debts().0),
        ("new", 1700)
    );
}

#[test]
fn return_that_fits_two_payers_follows_its_text_or_is_listed_for_both() {
    for (text, expected_count) in [("Unpaid cheque 731", 1), ("Unpaid cheque", 2)] {
        let mill = Mill::launch();
        let (_deli, trustline) = mill.launch_deli(500);
        let deli_credit = Transaction { party: "Deli", ..Transaction::new(2, 500, "INV-7") };
        mill.import_file(&write_csv(&[Transaction::new(1, 500, "Cheque 731 INV-1041"), deli_credit]));
        mill.import_file(&write_csv(&[Transaction { party: "Town Bank", ..Transaction::new(4, -500, text) }]));
        let transfers = mill.list_transfers();
        assert_eq!(transfers.len(), expected_count);
        let transfer = transfers.iter().find(|transfer| transfer["peer_name"] == "Corner Bakery").unwrap();
        assert_eq!((mill.resolve_transfer(transfer, "returned").as_str(), mill.list_transfers()), ("new", Vec::new()));
        assert_eq!((mill.get_debts().0, mill.node.get_trustline(trustline).unwrap().balance.0), (1700, 0));
    }
}

#[test]
fn credit_with_a_word_for_a_return_is_open_unless_it_names_a_debt_of_this_firm() {
    let mill = Mill::launch();
    assert_eq!(mill.import_rows(&[(1, 500, "replaces the returned payment")]), "unmatched");
    assert_eq!(mill.get_debts(), (1700, 1200));
    mill.post_bill(30);
    assert_eq!(mill.import_rows(&[(2, 30, "returned payment B-1")]), "");
}
