//! The holds of different money add up, also where they overlap on one invoice or shrink with it.

use super::corrections::{advance_days, issue_dated_payment};
use super::receipts::build_day_book;
use super::*;

/// Issues a document of the bakery, and lets the mill review its holds.
fn issue_peer_document(mill: &mut Mill, number: &str, body: DocumentBody) {
    mill.network.issue_document(1, 0, number, body);
    mill.reconcile_holds();
}

#[test]
fn holds_a_receipt_beside_a_hold_of_other_money() {
    for reason in [HoldReason::Payment, HoldReason::Dispute, HoldReason::Receivable] {
        for is_receipt_first in [true, false] {
            let mut mill = Mill::with_invoices("Bakery,1,400\nBakery,2,1000");
            let (issuer, peer) = if reason == HoldReason::Receivable { (0, 1) } else { (1, 0) };
            let day_book = build_day_book(&["2026-12-28,R-1,300"]);
            is_receipt_first.then(|| mill.import_file(&day_book, ""));
            mill.network.issue_document(issuer, peer, "H-1", build_hold(350, reason, &["1"]));
            mill.reconcile_holds();
            assert!(!is_receipt_first || mill.get_debts() == (1400, 750), "{reason:?}");
            for _ in 0..2 {
                mill.import_file(&day_book, "");
                assert_eq!(mill.get_debts(), (1400, 750), "{reason:?} {is_receipt_first}");
            }
            mill.network.issue_document(issuer, peer, "H-1", DocumentBody::Release(ReleaseTarget::Hold));
            mill.reconcile_holds();
            assert_eq!(mill.get_debts(), (1400, 1100), "{reason:?} {is_receipt_first}");
            mill.issue_document("P-1", build_payment(300, &["1"], None));
            assert_eq!(mill.get_debts(), (1100, 1100), "{reason:?} {is_receipt_first}");
        }
    }
}

#[test]
fn holds_an_announced_receipt_once() {
    for (date, expected_units) in [("2027-01-01", 1000), ("2026-12-10", 600)] {
        let mut mill = Mill::with_invoices("Bakery,1,400\nBakery,2,1000");
        issue_peer_document(&mut mill, "T-1", build_hold(400, HoldReason::Payment, &["1"]));
        mill.import_file(&build_day_book(&[&format!("{date},R-1,400")]), "");
        assert_eq!(mill.get_debts(), (1400, expected_units), "{date}");
    }
}

/// Returns a mill whose first invoice of 400 was announced without its number, and then credited with `units`.
fn create_mill_with_cut_announcement(units: i64) -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,400\nBakery,2,1000");
    issue_peer_document(&mut mill, "T-1", build_hold(400, HoldReason::Payment, &[]));
    mill.issue_document("C-1", build_credit_note(units, Some("1")));
    assert_eq!(mill.get_debts(), (1400 - units, 1000 - units));
    mill
}

#[test]
fn holds_what_a_credit_note_cuts_of_an_announcement_until_that_ends() {
    let mut mill = create_mill_with_cut_announcement(150);
    mill.import_file(&build_export(&["1,400,250", "2,1000,1000"]), "release=true&complete=true");
    assert_eq!(mill.get_debts(), (1250, 850));
    mill.issue_document("P-1", build_payment(390, &[], Some("T-1")));
    assert_eq!(mill.get_debts(), (860, 860));

    let mut mill = create_mill_with_cut_announcement(150);
    issue_peer_document(&mut mill, "T-1", DocumentBody::Release(ReleaseTarget::Hold));
    assert_eq!(mill.get_debts(), (1250, 1250));
}

#[test]
fn holds_an_announcement_that_a_credit_note_has_ended_until_its_money_arrives() {
    let mut mill = create_mill_with_cut_announcement(400);
    mill.issue_document("P-1", build_payment(100, &["2"], None));
    assert_eq!(mill.get_debts(), (900, 500));
    mill.issue_document("P-2", build_payment(400, &["2"], None));
    assert_eq!(mill.get_debts(), (500, 500));

    let mut mill = create_mill_with_cut_announcement(400);
    mill.import_file(&build_export(&["2,1000,1000"]), "release=true");
    assert_eq!(mill.get_debts(), (1000, 1000));
}

#[test]
fn holds_no_other_invoice_for_an_announcement_that_names_its_own() {
    let mut mill = Mill::with_invoices("Bakery,1,400\nBakery,2,1000");
    issue_peer_document(&mut mill, "T-1", build_hold(400, HoldReason::Payment, &["1"]));
    mill.issue_document("C-1", build_credit_note(150, Some("1")));
    assert_eq!(mill.get_debts(), (1250, 1000));
}

#[test]
fn holds_an_announcement_without_invoices_beside_a_difference() {
    for (units, expected_units) in [(600, 650), (400, 1000)] {
        let mut mill = Mill::with_invoices("Bakery,1,650\nBakery,2,1000");
        mill.import_file(&build_export(&["1,650,250"]), "");
        issue_peer_document(&mut mill, "T-1", build_hold(units, HoldReason::Payment, &[]));
        assert_eq!(mill.get_debts(), (1650, expected_units), "{units}");
        issue_peer_document(&mut mill, "T-1", DocumentBody::Release(ReleaseTarget::Hold));
        assert_eq!(mill.get_debts(), (1650, 1250), "{units}");
    }
}

#[test]
fn ends_the_hold_of_a_receipt_whose_payment_names_another_invoice() {
    for invoices in [&["2"][..], &[], &["1", "2"]] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,800");
        mill.import_file(&build_day_book(&["2026-12-30,R-1,600", "2026-12-31,R-2,50"]), "");
        assert_eq!(mill.get_debts(), (1300, 650));
        mill.issue_document("P-1", build_payment(600, invoices, None));
        assert_eq!(mill.get_debts(), (700, 650), "{invoices:?}");
        mill.issue_document("P-2", build_payment(50, &["2"], None));
        assert_eq!(mill.get_debts(), (650, 650), "{invoices:?}");
    }
}

#[test]
fn keeps_the_difference_of_an_export_when_a_receipt_on_its_invoice_is_recorded() {
    let files = [build_export(&["1,1000,800"]), build_day_book(&["2026-12-30,R-1,300"])];
    for requests in [&[&[0][..], &[1]][..], &[&[1], &[0]], &[&[1], &[0], &[1]]] {
        let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,800");
        for indexes in requests {
            mill.import_files(&Vec::from_iter(indexes.iter().map(|index| &*files[*index])), "");
        }
        mill.issue_document("P-1", build_payment(300, &["2"], None));
        assert_eq!(mill.get_debts(), (1500, 1300), "{requests:?}");
    }
}

#[test]
fn keeps_a_raised_hold_beside_an_earlier_payment_of_its_amount() {
    let mut mill = Mill::with_invoices("Bakery,1,1200");
    mill.import_file(&build_export(&["1,1200,1000"]), "");
    advance_days(&mut mill, 4);
    issue_dated_payment(&mut mill, 600, &["1"], 0);
    assert_eq!(mill.get_debts(), (600, 400));
    mill.import_file(&build_export(&["1,1200,0"]), "");
    assert_eq!(mill.get_debts(), (600, 0));
}

#[test]
fn suggests_one_payment_for_a_receipt_that_is_held_twice() {
    for reason in [None, Some(HoldReason::Dispute), Some(HoldReason::Payment)] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300\nBakery,3,2000");
        match reason {
            Some(reason) => issue_peer_document(&mut mill, "H-1", build_hold(500, reason, &["1"])),
            None => drop(mill.import_file(&build_export(&["1,500,0"]), "")),
        }
        for _ in 0..2 {
            mill.import_file(&build_day_book(&["2026-12-28,R-1,500"]), "");
            assert_eq!((&mill.commands, mill.get_debts()), (&vec![("1".into(), 500)], (2800, 1800)), "{reason:?}");
        }
        mill.issue_document("P-1", build_payment(500, &["1"], None));
        assert_eq!(mill.get_debts(), (2300, 2300), "{reason:?}");
    }
}

#[test]
fn suggests_payments_for_all_parts_of_all_receipts() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300");
    mill.import_file(&build_day_book(&["2026-12-20,R-1,450"]), "");
    mill.import_file(&build_day_book(&["2026-12-28,R-2,150"]), "");
    assert_eq!(mill.commands, [("1".into(), 500), ("2".into(), 100)]);
}

#[test]
fn holds_nothing_for_announcements_that_other_payments_record() {
    let (first, second) = ((500, &["1"][..], None), (300, &["2"][..], None));
    for (announced_units, payments) in
        [(&[800][..], &[first, second][..]), (&[500, 300], &[(800, &["1", "2"][..], Some("T-500"))])]
    {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300\nBakery,3,2000");
        for units in announced_units {
            issue_peer_document(&mut mill, &format!("T-{units}"), build_hold(*units, HoldReason::Payment, &[]));
        }
        for &(units, invoices, announcement) in payments {
            mill.issue_document(&format!("P-{units}"), build_payment(units, invoices, announcement));
        }
        assert_eq!(mill.get_debts(), (2000, 2000), "{announced_units:?}");
    }
}

#[test]
fn keeps_a_hold_beside_a_larger_payment_that_precedes_the_import() {
    for age_days in [0, 2] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.import_file(&build_export(&["1,1000,800"]), "");
        issue_dated_payment(&mut mill, 500, &["1"], age_days);
        assert_eq!(mill.get_debts(), (500, 300), "{age_days}");
        mill.import_file(&build_export(&["1,1000,500"]), "release=true");
        assert_eq!(mill.get_debts(), (500, 500), "{age_days}");
    }
}

#[test]
fn holds_an_announcement_unless_the_payment_that_cuts_it_has_about_its_amount() {
    for (units, held_units) in [(300, 500), (440, 500), (490, 0), (500, 0), (540, 0), (560, 500), (1000, 500)] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,2000");
        issue_peer_document(&mut mill, "T-1", build_hold(500, HoldReason::Payment, &[]));
        issue_dated_payment(&mut mill, units, &["1"], 0);
        // The announcement still holds what is open of the first invoice.
        let held_units = held_units.max(500 - units);
        assert_eq!(mill.get_debts(), (2500 - units, 2500 - units - held_units), "{units}");
    }
}

#[test]
fn holds_nothing_for_announcements_whose_sum_one_payment_records() {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300\nBakery,3,200\nBakery,4,2000");
    for units in [500, 300, 200] {
        issue_peer_document(&mut mill, &format!("T-{units}"), build_hold(units, HoldReason::Payment, &[]));
    }
    issue_dated_payment(&mut mill, 1000, &["1", "2", "3"], 0);
    assert_eq!(mill.get_debts(), (2000, 2000));
}

#[test]
fn holds_a_receipt_unless_a_payment_without_invoices_may_be_its_money() {
    for (units, age_days, held_units) in [(1000, 0, 200), (150, 30, 200), (200, 0, 0), (205, 0, 0), (190, 0, 10)] {
        let mut mill = Mill::with_invoices("Bakery,1,3000");
        issue_dated_payment(&mut mill, units, &[], age_days);
        mill.import_file(&(build_day_book(&["2026-12-30,R-1,200"]) + "Invoice,Bakery,,1,3000\n"), "");
        assert_eq!(mill.get_debts(), (3000 - units, 3000 - units - held_units), "{units} {age_days}");
    }
}

#[test]
fn keeps_a_hold_beside_a_larger_payment_unless_the_file_may_lack_an_earlier_one() {
    for (units, held_units) in [(200, 0), (300, 200), (350, 0), (400, 200)] {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        issue_dated_payment(&mut mill, 150, &["1"], 1);
        mill.import_file(&build_export(&["1,1000,650"]), "");
        issue_dated_payment(&mut mill, units, &["1"], 0);
        assert_eq!(mill.get_debts(), (850 - units, 850 - units - held_units), "{units}");
    }
}

#[test]
fn lowers_each_part_of_a_raised_hold_only_by_payments_of_its_time() {
    for (payments, held_units) in
        [(&[(130, 7), (200, 0)][..], 270), (&[(200, 0), (130, 7)], 270), (&[(130, 0), (400, 9)], 0)]
    {
        let mut mill = Mill::with_invoices("Bakery,1,1000");
        mill.import_file(&build_export(&["1,1000,600"]), "");
        advance_days(&mut mill, 8);
        mill.import_file(&build_export(&["1,1000,470"]), "");
        payments.iter().for_each(|&(units, age_days)| issue_dated_payment(&mut mill, units, &["1"], age_days));
        let debt = 1000 - payments.iter().map(|(units, _)| units).sum::<i64>();
        assert_eq!(mill.get_debts(), (debt, debt - held_units), "{payments:?}");
    }
}

#[test]
fn counts_a_payment_once_if_a_later_export_lacks_the_invoice_that_it_has_paid() {
    for (row, clearable_units) in [("1,1000,1000", 1000), ("1,1000,700", 700), ("3,500,400", 1400)] {
        let mut mill = Mill::with_invoices("Bakery,1,1000\nBakery,2,300");
        mill.issue_document("P-1", build_payment(300, &[], None));
        mill.import_file(&build_export(&["1,1000,1000", "2,300,0"]), "");
        assert_eq!(mill.get_debts(), (1000, 1000));
        if row.starts_with('3') {
            mill.issue_document("3", build_invoice(500, 0));
        }
        mill.import_file(&build_export(&[row]), "");
        assert_eq!(mill.get_debts().1, clearable_units, "{row}");
    }
}

#[test]
fn holds_nothing_for_announcements_that_are_paid_in_another_division() {
    for (announced_units, payments) in [
        (&[400, 400][..], &[(500, &["1"][..]), (300, &["2"])][..]),
        (&[500, 300], &[(795, &["1", "2"][..])]),
        (&[500, 130, 300], &[(800, &["1", "2"][..])]),
    ] {
        let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300\nBakery,3,2000");
        for (index, units) in announced_units.iter().enumerate() {
            issue_peer_document(&mut mill, &format!("T-{index}"), build_hold(*units, HoldReason::Payment, &[]));
            if *units == 130 {
                issue_peer_document(&mut mill, "T-1", DocumentBody::Release(ReleaseTarget::Hold));
            }
        }
        payments.iter().for_each(|&(units, invoices)| issue_dated_payment(&mut mill, units, invoices, 0));
        assert_eq!(mill.get_debts().1, 2000, "{announced_units:?}");
    }
}
