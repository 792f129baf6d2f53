//! Histories of what remains of partly fixed bugs. Each is expected to break one invariant.

use crate::runner::assert_history;

#[test]
#[should_panic(expected = "bug 2146: paid debt is clearable")]
fn posts_no_paid_debt_for_a_replaced_return_without_an_open_credit() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"EInvoice":{"id":1,"made":0}}
        2 {"Payment":{"id":3,"amount":300,"invoices":[103],"text":"Invoices"}}
        8 {"Payment":{"id":7,"amount":200,"invoices":[1],"text":"Announcement"}}
        8 {"Announce":{"id":7,"has_invoices":true}}
        8 {"CreditNote":{"id":9,"amount":200,"invoice":1}}
        10 {"Statement":{"format":"Csv","first":4,"last":10}}
        10 {"Return":{"id":12,"payment":7}}
        18 {"CreditNote":{"id":23,"amount":200,"invoice":1}}
        18 {"Type":{"id":9,"has_date":false}}
        18 {"EInvoice":{"id":23,"made":18}}
        20 {"Invoice":{"id":103,"total":1200}}
        20 {"Export":{"made":20,"options":["Totals","ClosedItems","Complete"]}}"#;
    assert_history("bug 2146", history);
}

#[test]
#[should_panic(expected = "bug 2172: money is booked twice")]
fn counts_a_deposit_once_whose_text_a_restored_store_lacks() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":400}}
        0 {"EInvoice":{"id":2,"made":0}}
        0 "Backup"
        0 {"Payment":{"id":4,"amount":200,"invoices":[104],"text":"Invoices"}}
        2 {"Payment":{"id":5,"amount":200,"invoices":[2],"text":"Invoices"}}
        2 {"Statement":{"format":"Camt","first":-36,"last":0}}
        16 {"Invoice":{"id":104,"total":400}}
        24 {"Decide":{"index":2,"answer":"Defaults"}}
        24 "Restore"
        26 {"Export":{"made":24,"options":["ClosedItems","Complete"]}}"#;
    assert_history("bug 2172", history);
}

#[test]
#[should_panic(expected = "bug 267: paid debt is clearable")]
fn holds_an_announcement_that_another_payment_cuts_on_its_named_invoice() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1200}}
        0 {"EInvoice":{"id":2,"made":0}}
        2 {"Payment":{"id":5,"amount":400,"invoices":[2],"text":"Invoices"}}
        4 {"DayBook":{"first":-12,"last":4}}
        4 {"CreditNote":{"id":8,"amount":400,"invoice":2}}
        4 {"Invoice":{"id":9,"total":400}}
        4 {"CreditNote":{"id":11,"amount":400,"invoice":2}}
        6 {"Payment":{"id":12,"amount":130,"invoices":[9],"text":"Invoices"}}
        6 {"Payment":{"id":13,"amount":130,"invoices":[9],"text":"Invoices"}}
        8 {"DayBook":{"first":4,"last":8}}
        8 {"Payment":{"id":19,"amount":140,"invoices":[9],"text":"Announcement"}}
        8 {"Announce":{"id":19,"has_invoices":true}}
        14 {"Type":{"id":13,"has_date":true}}"#;
    assert_history("bug 267", history);
}

#[test]
#[should_panic(expected = "bug 2149: hold is left over")]
fn ends_the_hold_of_a_credit_whose_hold_has_moved_after_the_backup() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"Invoice":{"id":3,"total":1000}}
        0 {"Export":{"made":0,"options":["Totals","Complete"]}}
        8 {"Payment":{"id":10,"amount":130,"invoices":[1],"text":"Nothing"}}
        8 {"Statement":{"format":"Camt","first":4,"last":8}}
        8 "Backup"
        10 {"Payment":{"id":17,"amount":500,"invoices":[3],"text":"Announcement"}}
        10 {"Announce":{"id":17,"has_invoices":false}}
        10 {"Statement":{"format":"Camt","first":4,"last":8}}
        10 "Restore""#;
    assert_history("bug 2149", history);
}

#[test]
#[should_panic(expected = "bug 2149: hold is left over")]
fn ends_the_hold_of_a_lost_credit_after_a_second_restore() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1200}}
        2 {"Payment":{"id":4,"amount":300,"invoices":[104],"text":"Invoices"}}
        6 {"Invoice":{"id":104,"total":1200}}
        6 {"Invoice":{"id":8,"total":400}}
        20 {"CreditNote":{"id":15,"amount":400,"invoice":104}}
        22 "Backup"
        32 {"Export":{"made":32,"options":["Totals","ClosedItems"]}}
        36 {"Statement":{"format":"DetailedCsv","first":-8,"last":28}}
        36 "Restore"
        36 {"Payment":{"id":27,"amount":400,"invoices":[127],"text":"Invoices"}}
        36 {"CreditNote":{"id":29,"amount":370,"invoice":104}}
        36 {"Export":{"made":36,"options":["Complete"]}}
        36 {"Statement":{"format":"DetailedCsv","first":32,"last":36}}
        36 "Restore"
        36 {"Invoice":{"id":127,"total":1000}}"#;
    assert_history("bug 2149", history);
}

#[test]
#[should_panic(expected = "bug 2148: paid debt is clearable")]
fn posts_no_paid_invoice_of_an_older_export_for_credit_that_a_later_one_has_matched() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        4 {"Payment":{"id":5,"amount":400,"invoices":[1],"text":"Nothing"}}
        10 {"Invoice":{"id":19,"total":1000}}
        10 {"EInvoice":{"id":19,"made":10}}
        12 {"Invoice":{"id":22,"total":600}}
        12 {"Statement":{"format":"DetailedCsv","first":4,"last":12}}
        14 {"Payment":{"id":25,"amount":400,"invoices":[19],"text":"Nothing"}}
        14 {"Decide":{"index":2,"answer":"Defaults"}}
        18 {"Export":{"made":18,"options":["Totals","Complete"]}}
        18 {"Export":{"made":10,"options":["Totals","ClosedItems"]}}"#;
    assert_history("bug 2148", history);
}
