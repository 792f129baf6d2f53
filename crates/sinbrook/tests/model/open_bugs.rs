//! Reduced histories of open bugs. Each is expected to break one invariant; a fix moves it to `bugs.rs`.

use crate::runner::assert_history;

#[test]
#[should_panic(expected = "bug 378: money is booked twice")]
fn books_no_undated_deducted_half_that_is_typed_a_week_after_an_import_without_totals() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":400}}
        0 {"Payment":{"id":4,"amount":200,"invoices":[2],"text":"Invoices"}}
        0 {"Export":{"made":0,"options":[]}}
        8 {"Type":{"id":4,"has_date":false}}"#;
    assert_history("bug 378", history);
}

#[test]
#[should_panic(expected = "bug 378: money is booked twice")]
fn confirms_no_undated_deducted_money_that_is_announced_a_week_after_an_import_without_totals() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1000}}
        0 {"Payment":{"id":4,"amount":400,"invoices":[2],"text":"Invoices"}}
        0 {"Export":{"made":0,"options":[]}}
        8 {"Announce":{"id":4,"has_invoices":true}}
        8 {"Type":{"id":4,"has_date":false}}"#;
    assert_history("bug 378", history);
}

#[test]
#[should_panic(expected = "bug 393: money is booked twice")]
fn counts_a_recorded_payment_once_that_lies_on_a_paid_invoice() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1000}}
        0 {"Payment":{"id":3,"amount":130,"invoices":[2],"text":"Invoices"}}
        0 {"Payment":{"id":4,"amount":500,"invoices":[2],"text":"Invoices"}}
        0 {"Invoice":{"id":5,"total":600}}
        6 {"Invoice":{"id":6,"total":400}}
        12 {"Payment":{"id":9,"amount":370,"invoices":[2],"text":"Invoices"}}
        12 {"Statement":{"format":"Camt","first":-6,"last":10}}
        18 {"Statement":{"format":"DetailedCsv","first":2,"last":18}}
        18 {"Return":{"id":13,"payment":9}}
        20 {"Decide":{"index":1,"answer":"Defaults"}}
        20 {"CreditNote":{"id":15,"amount":130,"invoice":5}}
        26 {"Payment":{"id":21,"amount":400,"invoices":[6],"text":"Invoices"}}
        26 {"Export":{"made":18,"options":["Totals"]}}"#;
    assert_history("bug 393", history);
}

#[test]
#[should_panic(expected = "bug 393: money is booked twice")]
fn counts_a_credit_note_once_that_lies_on_a_void_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        0 {"Invoice":{"id":2,"total":400}}
        0 {"Void":{"id":4,"invoice":2}}
        2 {"CreditNote":{"id":5,"amount":200,"invoice":1}}
        4 {"Payment":{"id":7,"amount":300,"invoices":[1],"text":"Invoices"}}
        14 {"DayBook":{"first":-2,"last":14}}"#;
    assert_history("bug 393", history);
}

#[test]
#[should_panic(expected = "bug 394: final debt is wrong")]
fn gives_a_deposit_to_its_own_invoice_among_two_equal_reductions() {
    let history = r#"
        0 {"Invoice":{"id":4,"total":600}}
        6 {"Payment":{"id":5,"amount":200,"invoices":[105],"text":"Invoices"}}
        12 {"Payment":{"id":6,"amount":600,"invoices":[4],"text":"Invoices"}}
        32 {"Invoice":{"id":105,"total":400}}
        36 {"Statement":{"format":"DetailedCsv","first":-8,"last":28}}
        36 {"Invoice":{"id":26,"total":400}}
        36 {"Decide":{"index":0,"answer":"Defaults"}}
        36 {"Payment":{"id":29,"amount":200,"invoices":[26],"text":"Nothing"}}"#;
    assert_history("bug 394", history);
}

#[test]
#[should_panic(expected = "bug 395: repeat has an effect")]
fn posts_no_paid_invoice_that_equals_a_credit_note_on_a_set_off_invoice() {
    let history = r#"
        10 {"Invoice":{"id":14,"total":400}}
        14 {"Invoice":{"id":17,"total":400}}
        14 {"EInvoice":{"id":17,"made":14}}
        16 {"Payment":{"id":19,"amount":400,"invoices":[14],"text":"Nothing"}}
        16 {"Bill":{"amount":5000}}
        28 {"CreditNote":{"id":28,"amount":400,"invoice":17}}"#;
    assert_history("bug 395", history);
}

#[test]
#[should_panic(expected = "bug 395: repeat has an effect")]
fn posts_no_credited_invoice_that_equals_the_credit_note_of_another_one() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        0 {"EInvoice":{"id":1,"made":0}}
        2 {"CreditNote":{"id":3,"amount":1200,"invoice":1}}
        2 {"Invoice":{"id":4,"total":1200}}
        2 {"EInvoice":{"id":4,"made":2}}
        4 {"Payment":{"id":9,"amount":1200,"invoices":[4],"text":"Announcement"}}
        4 {"Announce":{"id":9,"has_invoices":false}}
        8 {"Invoice":{"id":14,"total":1200}}
        10 {"CreditNote":{"id":15,"amount":1200,"invoice":14}}"#;
    assert_history("bug 395", history);
}

#[test]
#[should_panic(expected = "bug 395: bank row is lost")]
fn posts_no_paid_invoice_that_equals_the_excess_after_a_set_off() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        6 {"EInvoice":{"id":1,"made":0}}
        6 {"Payment":{"id":3,"amount":600,"invoices":[1],"text":"Invoices"}}
        8 {"Invoice":{"id":4,"total":400}}
        10 {"Payment":{"id":5,"amount":130,"invoices":[4],"text":"Invoices"}}
        10 {"Bill":{"amount":400}}
        10 {"Invoice":{"id":7,"total":600}}
        10 {"EInvoice":{"id":7,"made":10}}
        12 {"Payment":{"id":11,"amount":870,"invoices":[4,7],"text":"Invoices"}}"#;
    assert_history("bug 395", history);
}

#[test]
#[should_panic(expected = "bug 265: paid debt is clearable")]
fn remembers_the_receipt_of_a_refused_invoice_for_an_older_export() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1200}}
        4 {"Payment":{"id":5,"amount":600,"invoices":[2],"text":"Invoices"}}
        4 {"DayBook":{"first":-4,"last":4}}
        8 {"Export":{"made":0,"options":["Totals","ClosedItems","Complete"]}}"#;
    assert_history("bug 265", history);
}

#[test]
#[should_panic(expected = "bug 268: paid debt is clearable")]
fn holds_a_receipt_in_full_beside_one_that_an_unnamed_payment_records() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"EInvoice":{"id":1,"made":0}}
        0 {"Payment":{"id":3,"amount":200,"invoices":[1],"text":"Announcement"}}
        0 {"Announce":{"id":3,"has_invoices":false}}
        4 {"Invoice":{"id":7,"total":1000}}
        4 {"EInvoice":{"id":7,"made":4}}
        6 {"Statement":{"format":"DetailedCsv","first":-32,"last":4}}
        6 {"Payment":{"id":10,"amount":1000,"invoices":[7],"text":"Invoices"}}
        24 {"DayBook":{"first":0,"last":16}}"#;
    assert_history("bug 268", history);
}

#[test]
#[should_panic(expected = "bug 270: paid invoice is clearable")]
fn holds_the_difference_of_an_export_between_a_restore_and_the_catch_up() {
    let history = r#"
        2 "Backup"
        10 {"Invoice":{"id":6,"total":1000}}
        10 {"Type":{"id":6,"has_date":true}}
        28 "StopDebtor"
        36 "Restore"
        36 {"Payment":{"id":27,"amount":200,"invoices":[6],"text":"Invoices"}}
        36 {"Export":{"made":36,"options":["Totals"]}}"#;
    assert_history("bug 270", history);
}

#[test]
#[should_panic(expected = "bug 271: paid debt is clearable")]
fn posts_no_credited_part_because_another_invoice_was_set_off() {
    let history = r#"
        10 {"Invoice":{"id":7,"total":600}}
        12 {"CreditNote":{"id":9,"amount":400,"invoice":7}}
        12 {"DayBook":{"first":4,"last":12}}
        12 {"Invoice":{"id":12,"total":400}}
        14 {"CreditNote":{"id":13,"amount":200,"invoice":12}}
        28 {"Bill":{"amount":150}}"#;
    assert_history("bug 271", history);
}
