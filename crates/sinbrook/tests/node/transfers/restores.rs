//! Credits and decisions that the log has, and that a restored or a lost store lacks.

use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use super::files::get_date;
use super::fixture::{Mill, parse_units};
use super::reviews::check_both_sides;
use crate::support::wait_until;

const INVOICES: [(&str, i64); 3] = [("INV-1001", 500), ("INV-1002", 300), ("INV-1003", 2000)];

/// The bakery owes 2,800.
fn launch_mill() -> Mill {
    Mill::launch_with_invoices(&INVOICES)
}

/// Waits for the item that asks about credits of `amount` which the store lacks, or for its end.
#[track_caller]
fn wait_for_question(mill: &Mill, amount: Option<&str>) {
    wait_until("the attention list has the expected amount", || {
        let items = mill.list_items("/v1/attention");
        let mut messages = items.iter().filter_map(|item| item["message"].as_str());
        let message = messages.find(|message| message.contains("no longer has"));
        message.and_then(|message| message.split(' ').find(|word| word.ends_with(".00"))) == amount
    });
}

#[track_caller]
fn wait_for_debts(mill: &Mill, expected: (i64, i64)) {
    wait_until(&format!("the debts are {expected:?}"), || mill.get_debts() == expected);
}

/// Returns a mill whose store lacks an open credit of 450, for which `INV-1001` is held.
fn launch_with_lost_credit(has_backup: bool) -> Mill {
    let mut mill = launch_mill();
    let backup = mill.write_backup();
    assert_eq!(mill.import_rows(&[(3, 450, "thanks")]), "unmatched");
    if has_backup {
        mill.restore_backup(&backup, "");
    } else {
        mill.delete_files("transfers.sqlite");
        mill.node.start();
    }
    assert_eq!(mill.get_debts(), (2800, 2350));
    mill
}

#[test]
fn restore_keeps_the_holds_of_a_later_credit_that_has_displaced_a_known_one() {
    // The second credit of 400 gets no hold under its own id.
    for amount in [600, 400] {
        let mut mill = launch_mill();
        mill.import_rows(&[(3, 450, "thanks")]);
        let backup = mill.write_backup();
        let header = "value_date,counterparty,amount,reference,status";
        let date = get_date(6);
        let statement = format!("{header}\n{date},Corner Bakery,{amount},INV-1001,unclear");
        assert_eq!(mill.import_file(&statement), "unmatched");
        assert_eq!(mill.get_debts(), (2800, 2350 - amount));
        for _ in 0..2 {
            mill.restore_backup(&backup, "");
            mill.get_debts();
            // The answer to an import follows a review.
            mill.import_rows(&[(3, 450, "thanks")]);
            assert_eq!(mill.get_debts(), (2800, 2350 - amount));
        }
        wait_for_question(&mill, Some(&format!("{amount}.00")));
        assert_eq!(mill.import_file(&statement), "unmatched");
        assert_eq!(mill.get_debts(), (2800, 2350 - amount));
        wait_for_question(&mill, None);
        mill.list_transfers().iter().for_each(|transfer| drop(mill.resolve_transfer(transfer, "dismiss")));
        wait_for_debts(&mill, (2800, 2800));
    }
}

#[test]
fn lost_credit_stays_held_when_other_money_pays_its_invoice() {
    for has_backup in [true, false] {
        let mut mill = launch_with_lost_credit(has_backup);
        assert_eq!(mill.import_rows(&[(12, 500, "INV-1001")]), "saved");
        assert_eq!(mill.get_debts(), (2300, 1850));
        mill.node.stop(Signal::KILL);
        mill.node.start();
        assert_eq!(mill.get_debts(), (2300, 1850));
        assert_eq!(mill.import_rows(&[(19, 300, "INV-1002")]), "saved");
        assert_eq!(mill.get_debts(), (2000, 1550));
        wait_for_question(&mill, Some("450.00"));

        assert_eq!(mill.import_rows(&[(3, 450, "thanks")]), "unmatched");
        assert_eq!(mill.get_debts(), (2000, 1550));
        wait_for_question(&mill, None);
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
        wait_for_debts(&mill, (1550, 1550));
    }
}

#[test]
fn lost_credit_does_not_share_its_hold_with_a_new_one() {
    let mill = launch_with_lost_credit(true);
    assert_eq!(mill.import_rows(&[(19, 700, "flour")]), "unmatched");
    assert_eq!(mill.get_debts(), (2800, 1650));
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    wait_for_debts(&mill, (2800, 2350));
}

#[test]
fn statement_ends_a_lost_credit_of_another_payer_whose_invoice_is_paid() {
    let statement = format!("value_date,counterparty,amount,reference\n{},Parent Ltd,500,1001", get_date(6));
    // The first payment is that credit, and the second one may be other money.
    for (day, state, clearable) in [(6, "already_saved", 2300), (19, "unmatched", 1800)] {
        let mut mill = launch_mill();
        let backup = mill.write_backup();
        assert_eq!(mill.import_file(&statement), "unmatched");
        mill.restore_backup(&backup, "");
        wait_for_question(&mill, Some("500.00"));
        let fields = json!({"amount": "500", "invoices": ["INV-1001"], "value_date": get_date(day)});
        assert_eq!(mill.type_payment("P-1", fields), "new");
        assert_eq!([mill.import_file(&statement), mill.import_file(&statement)], [state; 2]);
        wait_for_question(&mill, None);
        wait_for_debts(&mill, (2300, clearable));
    }
}

#[test]
fn owner_ends_a_lost_credit_by_releasing_its_holds() {
    for is_moved in [false, true] {
        let mill = launch_with_lost_credit(true);
        wait_for_question(&mill, Some("450.00"));
        let debt = if is_moved { 2300 } else { 2800 };
        is_moved.then(|| mill.import_rows(&[(19, 500, "INV-1001")]));
        for hold in mill.list_items("/v1/holds") {
            mill.issue_document(&mill.node, "release", hold["number"].as_str().unwrap(), json!({}));
        }
        wait_for_question(&mill, None);
        assert_eq!(mill.get_debts(), (debt, debt));
    }
}

#[test]
fn new_invoice_enters_the_log_with_the_hold_of_a_lost_credit() {
    let mut mill = launch_with_lost_credit(true);
    assert_eq!(mill.import_rows(&[(19, 2800, "INV-1001 INV-1002 INV-1003")]), "saved");
    mill.node.run_json(&["clearing", "on"]);
    mill.node.stop(Signal::KILL);
    mill.node.start();
    mill.post_bill(1000);
    mill.node.post_invoice(mill.trustline, "INV-1004", "600").unwrap();
    let get_remainder = || {
        let invoices = mill.list_items("/v1/invoices");
        let invoice = invoices.iter().find(|invoice| invoice["number"] == "INV-1004");
        invoice.map_or(600, |invoice| parse_units(&invoice["remainder"]))
    };
    wait_until("the unpaid part is set off", || get_remainder() < 600);
    assert_eq!(get_remainder(), 450);
}

#[test]
fn restore_asks_for_the_later_bank_statements() {
    let mut mill = launch_mill();
    let backup = mill.write_backup();
    mill.restore_backup(&backup, "");
    let items = mill.list_items("/v1/attention");
    let item = items.iter().find(|item| item["kind"] == "restored").unwrap();
    assert!(item["message"].as_str().unwrap().contains("bank statements"), "{item}");
}

/// The row of a credit whose invoice is posted after the owner's decision.
const EARLY_ROW: [(i64, i64, &str); 1] = [(3, 700, "INV-1004")];

#[test]
fn restore_books_no_row_again_that_was_recorded_in_parts() {
    for (parts, is_row_in_backup, state, open_amounts) in [
        (&[(500, "INV-1001"), (200, "INV-1002")][..], false, "already_saved", &[][..]),
        (&[(500, "INV-1001"), (200, "INV-1002")], true, "already_saved", &[]),
        (&[(500, "INV-1001")], false, "unmatched", &[200]),
    ] {
        let mut mill = launch_mill();
        is_row_in_backup.then(|| mill.import_rows(&EARLY_ROW));
        let backup = mill.write_backup();
        assert_eq!(mill.import_rows(&EARLY_ROW), "unmatched");
        let id = mill.list_transfers()[0]["id"].take();
        for (amount, invoice) in parts {
            let fields = json!({"transfer": id, "amount": amount.to_string(), "invoices": [invoice]});
            assert_eq!(mill.type_payment(&format!("P-{amount}"), fields), "new");
        }
        mill.node.post_invoice(mill.trustline, "INV-1004", "700").unwrap();
        let debt = mill.get_debts().0;
        mill.restore_backup(&backup, "");
        mill.get_debts();
        assert_eq!(mill.import_rows(&EARLY_ROW), state);
        assert_eq!(mill.list_open_amounts(), open_amounts);
        wait_for_debts(&mill, (debt, 2800));
    }
}

#[test]
fn note_of_a_withdrawn_part_links_no_other_payment() {
    let mut mill = launch_mill();
    mill.import_rows(&EARLY_ROW);
    mill.stop_bakery();
    let fields = json!({"transfer": mill.list_transfers()[0]["id"], "amount": "500", "invoices": ["INV-1001"]});
    assert_eq!(mill.type_payment("P-1", fields), "new");
    mill.node.run_json(&["withdraw", "Corner Bakery", "P-1"]);
    mill.bakery.start();
    wait_until("all of the transfer is open again", || mill.list_open_amounts() == [700]);
    let fields = json!({"amount": "300", "invoices": ["INV-1002"], "value_date": get_date(19), "decision": "record"});
    assert_eq!(mill.type_payment("P-1", fields), "new");
    assert_eq!((mill.import_rows(&EARLY_ROW).as_str(), mill.list_open_amounts()), ("unmatched", vec![700]));
}

#[test]
fn restore_books_no_row_again_that_was_recorded_at_another_firm() {
    let mut mill = launch_mill();
    let (_deli, deli_trustline) = mill.launch_deli(900);
    let backup = mill.write_backup();
    mill.import_rows(&EARLY_ROW);
    mill.record_at_deli();
    wait_for_debts(&mill, (2800, 2800));
    mill.node.post_invoice(mill.trustline, "INV-1004", "700").unwrap();
    mill.restore_backup(&backup, "");
    mill.get_debts();
    wait_until("the deli has caught up", || mill.node.get_trustline(deli_trustline).unwrap().synced);
    assert_eq!(mill.import_rows(&EARLY_ROW), "unmatched");
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "needs_confirmation");
    mill.record_at_deli();
    wait_for_debts(&mill, (3500, 3500));
    assert_eq!(mill.node.get_trustline(deli_trustline).unwrap().balance.to_string(), "200.00");
}

#[test]
#[should_panic(expected = "bug 2149")]
fn ends_the_hold_of_a_credit_that_is_dismissed_before_the_catch_up() {
    let mut mill = launch_mill();
    mill.import_rows(&[(3, 450, "thanks")]);
    assert_eq!(mill.get_debts(), (2800, 2350));
    let backup = mill.write_backup();
    mill.stop_bakery();
    mill.restore_backup(&backup, "");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    mill.bakery.start();
    mill.get_debts();
    // The answer to an import follows a review.
    mill.import_rows(&[(3, 450, "thanks")]);
    assert_eq!(mill.get_debts(), (2800, 2800), "bug 2149");
}

#[test]
fn booked_credit_releases_no_hold_that_release_0_2_0_has_issued_for_an_equal_one() {
    let mill = launch_mill();
    let fields = json!({"amount": "500", "invoices": ["INV-1003"], "value_date": get_date(4)});
    assert_eq!(mill.type_payment(&format!("bank {} 500.00 #4", get_date(4)), fields), "new");
    let fields = json!({"amount": "500", "invoices": ["INV-1001"], "direction": "receivable"});
    assert_eq!(mill.issue_document(&mill.node, "dispute", &format!("bank {} 500.00 #5", get_date(4)), fields), "new");
    for _ in 0..2 {
        // The file has the date of day 4.
        mill.import_rows(&[(3, 500, "INV-1003")]);
        assert_eq!(mill.get_debts(), (2300, 1800), "bug 2188");
    }
}

#[test]
#[should_panic(expected = "bug 667")]
fn transfer_replaces_the_hold_that_release_0_2_0_has_issued_for_its_credit() {
    for text in ["thanks", "INV-1001 INV-1002"] {
        let mill = launch_mill();
        for (day, amount, invoice) in [(4, 500, "INV-1001"), (9, 100, "INV-1003")] {
            let fields = json!({"amount": amount.to_string(), "invoices": [invoice], "direction": "receivable"});
            let number = format!("bank {} {amount}.00 #5", get_date(day));
            assert_eq!(mill.issue_document(&mill.node, "dispute", &number, fields), "new");
        }
        // The file has the date of day 4.
        assert_eq!(mill.import_rows(&[(3, 500, text)]), "unmatched");
        mill.get_debts();
        // The answer to an import follows a review.
        mill.import_rows(&[(3, 500, text)]);
        assert_eq!(mill.get_debts(), (2800, 2200), "bug 667");
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
        wait_for_debts(&mill, (2300, 2200));
    }
}

#[test]
#[should_panic(expected = "bug 670")]
fn restore_holds_the_later_invoice_of_a_credit_that_has_waited_for_it() {
    let mut mill = launch_mill();
    let backup = mill.write_backup();
    mill.import_file(&format!("value_date,counterparty,amount,reference\n{},Factor Bank,700,INV-1004", get_date(3)));
    mill.restore_backup(&backup, "");
    mill.node.post_invoice(mill.trustline, "INV-1004", "700").unwrap();
    assert_eq!(mill.get_debts(), (3500, 2800), "bug 670: the paid invoice is clearable");
}

#[test]
fn lost_credit_stays_held_when_a_payment_before_the_catch_up_pays_its_invoice() {
    let mut mill = launch_mill();
    let backup = mill.write_backup();
    mill.import_rows(&[(3, 450, "thanks")]);
    mill.stop_bakery();
    mill.restore_backup(&backup, "");
    let fields = json!({"amount": "500", "invoices": ["INV-1001"], "value_date": get_date(19), "decision": "record"});
    assert_eq!(mill.type_payment("P-1", fields), "new");
    mill.bakery.start();
    mill.get_debts();
    // The answer to an import follows a review.
    assert_eq!(mill.import_rows(&[(12, 300, "INV-1002")]), "saved");
    assert_eq!(mill.get_debts(), (2000, 1550), "bug 671: the lost credit is not held");
}

#[test]
fn lost_credit_stays_held_after_any_credit_before_the_catch_up() {
    for (kind, units, has_backup) in [("payment", 200, true), ("credit_note", 500, true), ("payment", 500, false)] {
        check_both_sides(&INVOICES, |mut mill| {
            let backup = mill.write_backup();
            mill.import_rows(&[(3, 450, "thanks")]);
            mill.stop_bakery();
            if has_backup {
                mill.restore_backup(&backup, "");
            } else {
                mill.delete_files("transfers.sqlite");
                mill.node.start();
            }
            let amount = units.to_string();
            let fields = match kind {
                "payment" => json!({"amount": amount, "invoices": ["INV-1001"], "decision": "record"}),
                _ => json!({"amount": amount, "invoice": "INV-1001"}),
            };
            assert_eq!(mill.issue_document(&mill.node, kind, "P-1", fields), "new");
            mill.bakery.start();
            wait_for_question(&mill, Some("450.00"));
            wait_for_debts(&mill, (2800 - units, 2350 - units));
            assert_eq!(mill.import_rows(&[(3, 450, "thanks")]), "unmatched");
            assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
            wait_for_debts(&mill, (2800 - units, 2800 - units));
        });
    }
}

#[test]
fn known_credit_is_not_lost_when_a_payment_before_the_catch_up_ends_its_hold() {
    for is_recorded in [true, false] {
        let mut mill = launch_mill();
        mill.import_rows(&[(3, 500, "thanks")]);
        let backup = mill.write_backup();
        mill.stop_bakery();
        mill.restore_backup(&backup, "");
        let mut fields = json!({"amount": "500", "invoices": ["INV-1001"], "decision": "record"});
        fields["value_date"] = json!(get_date(if is_recorded { 3 } else { 19 }));
        if is_recorded {
            fields["transfer"] = mill.list_transfers()[0]["id"].clone();
        }
        assert_eq!(mill.type_payment("P-1", fields), "new");
        mill.bakery.start();
        mill.get_debts();
        // The answer to an import follows a review.
        assert_eq!(mill.import_rows(&[(12, 300, "INV-1002")]), "saved");
        wait_for_question(&mill, None);
        wait_for_debts(&mill, (2000, if is_recorded { 2000 } else { 1500 }));
    }
}

#[test]
fn repeated_decision_keeps_the_holds_of_a_later_credit() {
    for amount in [600, 450, 400] {
        let mut mill = launch_mill();
        mill.import_rows(&[(3, 450, "thanks")]);
        let (backup, known) = (mill.write_backup(), mill.list_transfers().remove(0));
        let header = "value_date,counterparty,amount,reference,status";
        let statement = format!("{header}\n{},Corner Bakery,{amount},INV-1001,unclear", get_date(6));
        assert_eq!(mill.import_file(&statement), "unmatched");
        assert_eq!(mill.resolve_transfer(&known, "dismiss"), "new");
        wait_for_debts(&mill, (2800, 2800 - amount));
        mill.restore_backup(&backup, "");
        mill.get_debts();
        assert_eq!(mill.resolve_transfer(&known, "dismiss"), "new");
        assert_eq!(mill.get_debts(), (2800, 2800 - amount));
        assert_eq!(mill.import_file(&statement), "unmatched");
        wait_for_question(&mill, None);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
        wait_for_debts(&mill, (2800, 2800));
    }
}

#[test]
fn import_before_the_catch_up_posts_no_invoice_whose_credit_note_the_backup_lacks() {
    let mut mill = launch_mill();
    let backup = mill.write_backup();
    let import_row = |mill: &Mill, row: &str| {
        let text = format!("type,counterparty,number,amount,invoice\n{row}\n");
        let report: Value = mill.node.client.post_bytes("/v1/imports", &[], text.as_bytes()).unwrap();
        report["items"][0]["error"]["code"].clone()
    };
    assert_ne!(import_row(&mill, "credit note,Corner Bakery,C-1,100,INV-1004"), Value::Null);
    assert_eq!(mill.get_debts(), (2800, 2800));
    mill.stop_bakery();
    mill.restore_backup(&backup, "");
    let invoice = "invoice,Corner Bakery,INV-1004,500,";
    let code = import_row(&mill, invoice);
    mill.bakery.start();
    mill.get_debts();
    assert_eq!(import_row(&mill, invoice), Value::Null);
    assert_eq!(mill.get_debts(), (3300, 3200), "bug 2408: credited debt is clearable");
    assert_eq!(code, "catching_up");
}

#[test]
#[should_panic(expected = "bug 675")]
fn lost_credit_stays_held_when_a_kill_precedes_the_first_review_of_a_queued_payment() {
    let mut mill = launch_mill();
    let backup = mill.write_backup();
    mill.import_rows(&[(3, 450, "thanks")]);
    mill.stop_bakery();
    mill.restore_backup(&backup, "");
    let fields = json!({"amount": "500", "invoices": ["INV-1001"], "value_date": get_date(19), "decision": "record"});
    assert_eq!(mill.type_payment("P-1", fields), "new");
    // No review succeeds while a directory replaces the store.
    mill.node.stop(Signal::TERM);
    let [path, moved_path] = ["transfers.sqlite", "moved.sqlite"].map(|name| mill.node.data_directory.join(name));
    fs::rename(&path, &moved_path).unwrap();
    fs::create_dir(&path).unwrap();
    mill.bakery.start();
    mill.node.start();
    assert_eq!(mill.get_debts().0, 2300);
    mill.node.stop(Signal::KILL);
    fs::remove_dir(&path).unwrap();
    fs::rename(&moved_path, &path).unwrap();
    mill.node.start();
    mill.get_debts();
    // The answer to an import follows a review.
    assert_eq!(mill.import_rows(&[(12, 300, "INV-1002")]), "saved");
    assert_eq!(mill.get_debts(), (2000, 1550), "bug 675: the lost credit is not held");
}
