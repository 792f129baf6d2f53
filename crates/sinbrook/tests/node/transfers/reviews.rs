//! No set-off passes a hold that the next review derives.

use rustix::process::Signal;
use serde_json::json;

use super::fixture::Mill;
use crate::support::wait_until;

/// Runs `check` once with the mill as the sequencer, and once as the follower.
fn check_both_sides(invoices: &[(&str, i64)], check: impl Fn(Mill)) {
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

const DAY_BOOK: &[u8] = b"Type,Customer,Date,Number,Amount\nPayment,Corner Bakery,2026-12-20,R-1,200\n";

#[test]
fn holds_an_invoice_that_is_the_first_request_after_a_start() {
    for (is_receipt, is_restored) in [(false, false), (true, false), (true, true)] {
        check_both_sides(&[], |mut mill| {
            let backup = mill.write_backup();
            mill.post_bill(5000);
            if is_receipt {
                mill.node.client.post_bytes::<serde_json::Value>("/v1/imports", &[], DAY_BOOK).unwrap();
            } else {
                mill.import_rows(&[(1, 200, "INV-1041")]);
            }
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
