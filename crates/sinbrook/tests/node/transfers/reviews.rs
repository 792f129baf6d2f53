//! No set-off passes a hold that the next review derives.

use rustix::process::Signal;
use serde_json::json;

use super::fixture::Mill;
use crate::support::wait_until;

/// Runs `check` once with the mill as the sequencer, and once as the follower.
pub(super) fn check_both_sides(invoices: &[(&str, i64)], check: impl Fn(Mill)) {
    for is_sequencer in [true, false] {
        let mut mills = std::iter::repeat_with(|| Mill::launch_with_invoices(invoices));
        let has_side = |mill: &Mill| (mill.node.public_key < mill.bakery.public_key) == is_sequencer;
        check(mills.find(has_side).unwrap());
    }
}

/// Returns the units that are open of the mill's invoices, once the bill is saved and `held_units` are held.
fn sum_remainders(mill: &Mill, held_units: i64) -> i64 {
    let sum_field = |field: &str| -> i64 {
        let invoices = mill.list_items("/v1/invoices?direction=receivable");
        invoices.iter().map(|invoice| super::fixture::parse_units(&invoice[field])).sum()
    };
    wait_until("the rest is set off", || mill.get_debts().0 < 0 && sum_field("remainder") <= held_units);
    sum_field("remainder")
}

#[test]
fn sets_off_nothing_between_an_overlapping_announcement_and_its_review() {
    for is_mill_running in [true, false] {
        check_both_sides(&[("INV-1", 600), ("INV-2", 1200)], |mut mill| {
            mill.import_rows(&[(1, 200, "thanks")]);
            assert_eq!(mill.get_debts(), (1800, 1600));
            if !is_mill_running {
                mill.node.stop(Signal::TERM);
            }
            let documents = json!({"items": [
                {"kind": "announcement", "trustline_id": mill.trustline, "number": "T-1", "amount": "1500"},
                {"kind": "invoice", "trustline_id": mill.trustline, "number": "B-1", "amount": "5000"},
            ]});
            mill.bakery.client.post::<serde_json::Value>("/v1/documents/batch", &documents).unwrap();
            if !is_mill_running {
                mill.node.start();
            }
            assert_eq!(sum_remainders(&mill, 1700), 1700, "bug 364: paid debt is set off");
        });
    }
}

#[test]
fn sets_off_no_invoice_that_a_catch_up_brings_for_an_open_credit() {
    for has_restart in [false, true] {
        check_both_sides(&[], |mut mill| {
            let backup = mill.write_backup();
            mill.node.post_invoice(mill.trustline, "INV-1041", "500").unwrap();
            mill.node.stop(Signal::TERM);
            mill.bakery.post_invoice(mill.trustline, "B-1", "5000").unwrap();
            mill.bakery.stop(Signal::TERM);
            mill.node.start();
            mill.restore_backup(&backup, "");
            assert_eq!(mill.import_rows(&[(1, 200, "INV-1041")]), "refused");
            if has_restart {
                mill.node.stop(Signal::KILL);
            }
            mill.bakery.start();
            if has_restart {
                mill.node.start();
            }
            assert_eq!(sum_remainders(&mill, 200), 200, "bug 287: paid debt is set off");
        });
    }
}

#[test]
fn sets_off_no_invoice_of_an_open_credit_whose_hold_a_lost_ledger_had() {
    check_both_sides(&[("INV-1041", 500)], |mut mill| {
        mill.stop_bakery();
        assert_eq!(mill.import_rows(&[(1, 200, "thanks")]), "unmatched");
        mill.delete_files("ledger.sqlite");
        mill.bakery.start();
        mill.bakery.post_invoice(mill.trustline, "B-1", "5000").unwrap();
        mill.node.start();
        assert_eq!(sum_remainders(&mill, 200), 200, "bug 288: paid debt is set off");
    });
}

/// Tells the mill of a payment of `units` that the node cannot book, by a day book if it `is_receipt`.
fn import_deposit(mill: &Mill, is_receipt: bool, units: i64) {
    if is_receipt {
        let day_book = format!("Type,Customer,Date,Number,Amount\nPayment,Corner Bakery,2026-12-20,R-1,{units}\n");
        mill.node.client.post_bytes::<serde_json::Value>("/v1/imports", &[], day_book.as_bytes()).unwrap();
    } else {
        mill.import_rows(&[(1, units, "deposit")]);
    }
}

#[test]
fn holds_an_invoice_that_is_the_first_request_after_a_start() {
    for (is_receipt, is_restored) in [(false, false), (true, false), (true, true)] {
        check_both_sides(&[], |mut mill| {
            let backup = mill.write_backup();
            mill.post_bill(5000);
            import_deposit(&mill, is_receipt, 200);
            // The books are rebuilt, which delays the first review.
            mill.delete_files("books");
            mill.node.start();
            if is_restored {
                mill.restore_backup(&backup, "");
            }
            mill.node.post_invoice(mill.trustline, "INV-1041", "500").unwrap();
            assert_eq!(sum_remainders(&mill, 200), 200, "bug 289: paid debt is set off");
        });
    }
}

/// Issues the mill's `documents`, which have a kind, a number and an amount, alone and in one batch. A deposit of
/// 500 must hold all that is open afterwards.
fn check_deposit(invoices: &[(&str, i64)], documents: &[(&str, &str, i64)], label: &str) {
    for (is_receipt, batch_length) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        check_both_sides(invoices, |mill| {
            import_deposit(&mill, is_receipt, 500);
            mill.post_bill(5000);
            for batch in documents.chunks(batch_length) {
                let build_item = |&(kind, number, units): &(&str, &str, i64)| {
                    let mut item = json!({"kind": kind, "trustline_id": mill.trustline, "number": number, "amount": units.to_string()});
                    if kind == "credit_note" {
                        item["invoice"] = json!("INV-1");
                    }
                    item
                };
                let items = json!({"items": Vec::from_iter(batch.iter().map(build_item))});
                mill.node.client.post::<serde_json::Value>("/v1/documents/batch", &items).unwrap();
            }
            assert_eq!(sum_remainders(&mill, 500), 500, "{label}: paid debt is set off; {is_receipt} {batch_length}");
        });
    }
}

#[test]
fn holds_the_invoice_that_follows_a_refused_one() {
    check_deposit(&[], &[("invoice", "INV-1", 50_000_000), ("invoice", "INV-2", 500)], "bug 290");
}

#[test]
fn holds_the_invoice_that_replaces_a_credited_one() {
    check_deposit(&[("INV-1", 500)], &[("credit_note", "CN-1", 500), ("invoice", "INV-2", 500)], "bug 291");
}

#[test]
fn sets_off_no_invoice_whose_queued_payment_a_lost_ledger_had() {
    check_both_sides(&[("INV-1041", 500)], |mut mill| {
        mill.stop_bakery();
        assert_eq!(mill.import_rows(&[(1, 200, "INV-1041")]), "queued");
        mill.delete_files("ledger.sqlite");
        mill.bakery.start();
        mill.bakery.post_invoice(mill.trustline, "B-1", "5000").unwrap();
        mill.node.start();
        assert_eq!(sum_remainders(&mill, 200), 200, "bug 288: paid debt is set off");
    });
}

#[test]
fn returns_to_clearing_after_a_refusal_that_saves_nothing() {
    check_both_sides(&[], |mill| {
        import_deposit(&mill, false, 500);
        // The background task goes to sleep after its last review.
        std::thread::sleep(std::time::Duration::from_secs(4));
        mill.node.post_invoice(mill.trustline, "INV-1", "50000000").unwrap_err();
        wait_until("the trustline is back in clearing", || {
            let view: serde_json::Value =
                mill.node.client.get(&format!("/v1/trustlines/{}", mill.trustline), &[]).unwrap();
            view["clearing"]["state"].as_str().unwrap() != "hold_queued"
        });
    });
}

#[test]
fn holds_what_a_credit_note_cuts_of_an_announcement_before_the_catch_up() {
    for has_second_restart in [false, true] {
        check_both_sides(&[("INV-1", 500), ("INV-2", 500)], |mut mill| {
            mill.issue_document(&mill.bakery, "announcement", "T-1", json!({"amount": "500"}));
            wait_until("the mill has the announcement", || mill.get_debts() == (1000, 500));
            mill.node.stop(Signal::TERM);
            mill.bakery.post_invoice(mill.trustline, "B-1", "5000").unwrap();
            mill.bakery.stop(Signal::TERM);
            mill.node.start();
            mill.issue_document(&mill.node, "credit_note", "CN-1", json!({"amount": "500", "invoice": "INV-1"}));
            if has_second_restart {
                mill.node.stop(Signal::TERM);
                mill.node.start();
            }
            mill.bakery.start();
            assert_eq!(sum_remainders(&mill, 500), 500, "bug 2201: announced debt is set off");
        });
    }
}

#[test]
fn sets_off_no_difference_of_an_export_that_precedes_the_catch_up() {
    let exports = [("INV-1041,500,300", "false", 200), ("INV-1041,500,0", "false", 500), ("INV-9,50,50", "true", 500)];
    for ((row, is_complete, held_units), has_restart) in
        exports.into_iter().flat_map(|case| [(case, false), (case, true)])
    {
        check_both_sides(&[], |mut mill| {
            let backup = mill.write_backup();
            mill.node.post_invoice(mill.trustline, "INV-1041", "500").unwrap();
            mill.node.stop(Signal::TERM);
            mill.bakery.post_invoice(mill.trustline, "B-1", "5000").unwrap();
            mill.bakery.stop(Signal::TERM);
            mill.node.start();
            mill.restore_backup(&backup, "");
            let export = format!("customer,number,total,open amount\nCorner Bakery,{row}\n");
            let query = [("complete", is_complete)];
            mill.node.client.post_bytes::<serde_json::Value>("/v1/imports", &query, export.as_bytes()).unwrap();
            if has_restart {
                mill.node.stop(Signal::KILL);
            }
            mill.bakery.start();
            if has_restart {
                mill.node.start();
            }
            assert_eq!(
                sum_remainders(&mill, held_units),
                held_units,
                "bug 270: paid debt is set off: {row} {has_restart}"
            );
        });
    }
}
