//! Reduced histories in which an import refuses, skips or explains an invoice, and a later step needs to know that.

use crate::runner::assert_history;

#[test]
fn holds_a_paid_invoice_that_is_issued_by_hand_for_its_recorded_payment() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        0 {"Payment":{"id":3,"amount":600,"invoices":[1],"text":"Invoices"}}
        2 {"Invoice":{"id":4,"total":1000}}
        2 {"Type":{"id":4,"has_date":true}}
        8 {"Statement":{"format":"Csv","first":-16,"last":0}}
        14 {"CreditNote":{"id":9,"amount":500,"invoice":4}}
        14 {"Decide":{"index":1,"answer":"Defaults"}}"#;
    assert_history("bug 279", history);
}

#[test]
fn holds_the_credited_part_of_an_invoice_that_is_issued_by_hand() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":600}}
        4 {"CreditNote":{"id":7,"amount":200,"invoice":2}}
        6 {"Invoice":{"id":9,"total":1200}}
        6 {"Payment":{"id":10,"amount":200,"invoices":[9],"text":"Invoices"}}
        16 {"DayBook":{"first":0,"last":16}}
        20 {"CreditNote":{"id":22,"amount":800,"invoice":9}}"#;
    assert_history("bug 279", history);
}

#[test]
fn takes_no_invoice_that_follows_an_old_export_for_the_receipt_of_a_refused_one() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        12 {"Payment":{"id":6,"amount":400,"invoices":[1],"text":"Invoices"}}
        12 {"Bill":{"amount":150}}
        14 {"DayBook":{"first":-2,"last":14}}
        14 {"Invoice":{"id":13,"total":400}}
        14 {"Type":{"id":13,"has_date":true}}
        20 {"Export":{"made":6,"options":["Totals","Complete"]}}"#;
    assert_history("bug 265", history);
}

#[test]
fn posts_no_invoice_in_full_after_its_refused_credit_note() {
    let history = r#"
        6 {"Invoice":{"id":5,"total":1200}}
        12 {"CreditNote":{"id":10,"amount":800,"invoice":5}}
        14 {"EInvoice":{"id":10,"made":12}}
        16 {"Export":{"made":8,"options":["Totals","ClosedItems"]}}"#;
    assert_history("bug 280", history);
}

#[test]
fn holds_a_skipped_paid_invoice_that_is_issued_by_hand() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        12 {"Export":{"made":8,"options":["Totals","ClosedItems","Complete"]}}
        24 {"Invoice":{"id":7,"total":1000}}
        26 {"Payment":{"id":8,"amount":1000,"invoices":[7],"text":"Nothing"}}
        28 {"Statement":{"format":"Csv","first":-8,"last":28}}
        30 {"Void":{"id":10,"invoice":1}}
        36 {"Decide":{"index":0,"answer":"Defaults"}}"#;
    assert_history("bug 281", history);
}

#[test]
fn counts_credit_once_over_two_exports() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":600}}
        0 {"EInvoice":{"id":2,"made":0}}
        8 {"CreditNote":{"id":9,"amount":200,"invoice":2}}
        12 {"Payment":{"id":11,"amount":200,"invoices":[2],"text":"Nothing"}}
        12 {"Payment":{"id":12,"amount":200,"invoices":[2],"text":"Nothing"}}
        18 {"Invoice":{"id":13,"total":1200}}
        18 {"EInvoice":{"id":13,"made":18}}
        20 {"Payment":{"id":15,"amount":400,"invoices":[13],"text":"Invoices"}}
        26 {"DayBook":{"first":-10,"last":26}}
        32 {"Statement":{"format":"Camt","first":16,"last":32}}
        36 {"Export":{"made":36,"options":["Totals","ClosedItems"]}}
        36 {"CreditNote":{"id":25,"amount":400,"invoice":13}}
        36 {"Export":{"made":36,"options":["Totals"]}}"#;
    assert_history("bug 282", history);
}

#[test]
fn counts_a_deposit_once_that_follows_the_set_off_of_a_credited_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        2 {"Bill":{"amount":400}}
        4 {"CreditNote":{"id":5,"amount":400,"invoice":1}}
        4 {"Export":{"made":2,"options":["Totals","ClosedItems"]}}
        8 {"Invoice":{"id":11,"total":1200}}
        8 {"Payment":{"id":12,"amount":200,"invoices":[11],"text":"Invoices"}}
        10 {"Payment":{"id":13,"amount":200,"invoices":[11],"text":"Invoices"}}
        12 {"Statement":{"format":"Camt","first":8,"last":12}}
        12 {"Decide":{"index":1,"answer":"Defaults"}}
        18 {"Export":{"made":10,"options":["Totals","ClosedItems"]}}"#;
    assert_history("bug 285", history);
}

#[test]
fn clears_no_invoice_that_a_credit_note_above_its_remainder_cancels() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":400}}
        0 {"EInvoice":{"id":2,"made":0}}
        2 {"Bill":{"amount":150}}
        2 {"CreditNote":{"id":10,"amount":400,"invoice":2}}
        6 {"Export":{"made":6,"options":["Totals","ClosedItems"]}}
        6 {"EInvoice":{"id":10,"made":2}}
        8 {"Invoice":{"id":15,"total":600}}
        8 {"Type":{"id":15,"has_date":true}}"#;
    assert_history("bug 286", history);
}

#[test]
fn counts_a_later_payment_once_for_an_invoice_without_a_total() {
    let history = r#"
        6 {"Invoice":{"id":9,"total":1200}}
        6 {"Type":{"id":9,"has_date":true}}
        12 {"Invoice":{"id":17,"total":600}}
        22 {"Payment":{"id":21,"amount":1200,"invoices":[9],"text":"Invoices"}}
        32 {"Payment":{"id":28,"amount":200,"invoices":[17],"text":"Announcement"}}
        32 {"Announce":{"id":28,"has_invoices":false}}
        36 {"Statement":{"format":"DetailedCsv","first":28,"last":36}}
        36 {"Export":{"made":34,"options":["Complete"]}}"#;
    assert_history("bug 2101", history);
}

#[test]
#[should_panic(expected = "bug 2101: money is booked twice")]
fn counts_a_deposit_once_for_an_invoice_without_a_total() {
    let history = r#"
        6 {"Invoice":{"id":9,"total":1200}}
        6 {"Type":{"id":9,"has_date":true}}
        22 {"Payment":{"id":21,"amount":1200,"invoices":[9],"text":"Invoices"}}
        30 {"Payment":{"id":28,"amount":200,"invoices":[17],"text":"Announcement"}}
        30 {"Announce":{"id":28,"has_invoices":false}}
        34 {"Invoice":{"id":17,"total":600}}
        36 {"Statement":{"format":"DetailedCsv","first":28,"last":36}}
        36 {"Export":{"made":34,"options":["Complete"]}}"#;
    assert_history("bug 2101", history);
}
