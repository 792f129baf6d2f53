//! Reduced histories in which paid debt could be set off.

use crate::runner::assert_history;

#[test]
fn holds_an_announcement_that_a_larger_recent_payment_has_cut() {
    let history = r#"
        20 {"Invoice":{"id":20,"total":1000}}
        20 {"Type":{"id":20,"has_date":true}}
        20 {"Payment":{"id":26,"amount":1000,"invoices":[20],"text":"Invoices"}}
        20 {"Invoice":{"id":30,"total":1000}}
        20 {"Type":{"id":30,"has_date":true}}
        24 {"Payment":{"id":33,"amount":200,"invoices":[30],"text":"Announcement"}}
        24 {"Announce":{"id":33,"has_invoices":false}}
        32 {"Type":{"id":26,"has_date":true}}"#;
    assert_history("bug 267", history);
}

#[test]
fn holds_an_announcement_that_a_smaller_payment_has_cut() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        0 {"Invoice":{"id":2,"total":400}}
        0 {"Type":{"id":2,"has_date":true}}
        2 {"Export":{"made":2,"options":["Totals","ClosedItems"]}}
        4 {"Payment":{"id":7,"amount":1270,"invoices":[1],"text":"Announcement"}}
        4 {"Announce":{"id":7,"has_invoices":false}}
        4 {"Payment":{"id":9,"amount":400,"invoices":[2],"text":"Invoices"}}
        12 {"Type":{"id":9,"has_date":true}}"#;
    assert_history("bug 267", history);
}

#[test]
fn holds_an_announcement_that_a_payment_of_two_invoices_has_cut() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":600}}
        6 {"Invoice":{"id":10,"total":600}}
        8 {"Invoice":{"id":12,"total":400}}
        24 {"Payment":{"id":27,"amount":1200,"invoices":[2,10],"text":"Invoices"}}
        26 {"Export":{"made":18,"options":["Totals","ClosedItems"]}}
        28 {"Payment":{"id":31,"amount":600,"invoices":[12,121],"text":"Invoices"}}
        28 {"Announce":{"id":31,"has_invoices":false}}
        30 {"Type":{"id":27,"has_date":true}}"#;
    assert_history("bug 267", history);
}

#[test]
fn holds_an_announcement_without_invoices_beside_a_larger_open_credit() {
    let history = r#"
        10 {"Invoice":{"id":7,"total":1200}}
        10 {"EInvoice":{"id":7,"made":10}}
        10 {"Payment":{"id":9,"amount":1270,"invoices":[7],"text":"Invoices"}}
        12 {"Invoice":{"id":11,"total":600}}
        12 {"EInvoice":{"id":11,"made":12}}
        14 {"Payment":{"id":15,"amount":600,"invoices":[11],"text":"Announcement"}}
        14 {"Announce":{"id":15,"has_invoices":false}}
        20 {"Statement":{"format":"Csv","first":-4,"last":12}}"#;
    assert_history("bug 2141", history);
}
