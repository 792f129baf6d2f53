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

#[test]
fn holds_a_receipt_beside_a_larger_payment_without_invoices() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1000}}
        2 {"Payment":{"id":4,"amount":200,"invoices":[2],"text":"Invoices"}}
        8 {"Invoice":{"id":105,"total":400}}
        8 {"Payment":{"id":11,"amount":1000,"invoices":[2,105],"text":"Invoices"}}
        8 {"Statement":{"format":"Csv","first":4,"last":8}}
        10 {"Decide":{"index":1,"answer":"Defaults"}}
        12 {"DayBook":{"first":-12,"last":4}}
        12 {"DayBook":{"first":4,"last":12}}"#;
    assert_history("bug 2144", history);
}

#[test]
fn keeps_a_hold_beside_a_larger_payment_after_a_set_off() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1000}}
        0 {"Type":{"id":2,"has_date":true}}
        20 {"Bill":{"amount":150}}
        20 {"Payment":{"id":18,"amount":200,"invoices":[2],"text":"Invoices"}}
        20 {"Export":{"made":20,"options":["Complete"]}}
        20 {"Payment":{"id":20,"amount":400,"invoices":[2],"text":"Invoices"}}
        20 {"Type":{"id":20,"has_date":true}}"#;
    assert_history("bug 295", history);
}

#[test]
fn keeps_a_hold_beside_a_larger_credit_note_without_a_date() {
    let history = r#"
        0 {"Invoice":{"id":9,"total":1200}}
        4 {"DayBook":{"first":0,"last":4}}
        12 {"CreditNote":{"id":22,"amount":130,"invoice":9}}
        12 {"Export":{"made":12,"options":["Totals"]}}
        14 {"CreditNote":{"id":25,"amount":200,"invoice":9}}
        18 {"Type":{"id":25,"has_date":false}}"#;
    assert_history("bug 2142", history);
}

#[test]
fn keeps_a_hold_beside_an_equal_credit_note_that_a_file_dates_later() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1200}}
        0 {"EInvoice":{"id":2,"made":0}}
        0 {"Payment":{"id":5,"amount":200,"invoices":[2],"text":"Nothing"}}
        14 {"CreditNote":{"id":8,"amount":200,"invoice":2}}
        18 {"Payment":{"id":10,"amount":200,"invoices":[2],"text":"Nothing"}}
        20 {"Export":{"made":20,"options":["Totals","Complete"]}}
        26 {"CreditNote":{"id":15,"amount":600,"invoice":2}}
        34 {"EInvoice":{"id":15,"made":26}}"#;
    assert_history("bug 2143", history);
}

#[test]
fn keeps_the_older_part_of_a_raised_hold_beside_a_later_payment() {
    let history = r#"
        2 {"Payment":{"id":3,"amount":400,"invoices":[103],"text":"Invoices"}}
        10 {"Invoice":{"id":103,"total":1000}}
        10 {"Type":{"id":103,"has_date":true}}
        28 {"Export":{"made":14,"options":["Totals","ClosedItems"]}}
        30 {"Payment":{"id":19,"amount":130,"invoices":[103],"text":"Announcement"}}
        30 {"Announce":{"id":19,"has_invoices":true}}
        36 {"Payment":{"id":24,"amount":200,"invoices":[103],"text":"Invoices"}}
        36 {"Export":{"made":34,"options":["ClosedItems"]}}
        36 {"Statement":{"format":"Camt","first":28,"last":36}}"#;
    assert_history("bug 2145", history);
}

#[test]
fn holds_a_paid_invoice_that_is_issued_by_hand_for_a_payment_on_a_void_one() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"EInvoice":{"id":1,"made":0}}
        4 {"Void":{"id":8,"invoice":1}}
        14 {"Invoice":{"id":21,"total":600}}
        18 {"Payment":{"id":23,"amount":600,"invoices":[21],"text":"Announcement"}}
        18 {"Announce":{"id":23,"has_invoices":false}}"#;
    assert_history("bug 281", history);
}

#[test]
fn holds_a_paid_invoice_that_is_issued_by_hand_although_the_export_agrees_on_the_other_one() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":400}}
        2 {"Export":{"made":2,"options":["Totals"]}}
        10 {"Invoice":{"id":5,"total":400}}
        14 {"Payment":{"id":11,"amount":130,"invoices":[5],"text":"Announcement"}}
        16 {"Statement":{"format":"Csv","first":-20,"last":16}}
        16 {"Decide":{"index":2,"answer":"Defaults"}}
        24 {"CreditNote":{"id":20,"amount":130,"invoice":2}}
        24 {"CreditNote":{"id":21,"amount":270,"invoice":5}}"#;
    assert_history("bug 281", history);
}

#[test]
fn holds_a_receipt_beside_an_equal_excess_of_a_larger_payment() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":800}}
        0 {"Type":{"id":2,"has_date":true}}
        2 {"Payment":{"id":5,"amount":200,"invoices":[105],"text":"Invoices"}}
        8 {"Invoice":{"id":105,"total":600}}
        8 {"Payment":{"id":11,"amount":1000,"invoices":[2,105],"text":"Invoices"}}
        8 {"Statement":{"format":"Csv","first":4,"last":8}}
        10 {"Decide":{"index":1,"answer":"Defaults"}}
        12 {"DayBook":{"first":-12,"last":4}}
        12 {"DayBook":{"first":4,"last":12}}"#;
    assert_history("bug 2144", history);
}

#[test]
fn posts_no_paid_debt_for_a_credit_note_that_replaces_a_returned_payment() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"EInvoice":{"id":1,"made":0}}
        2 {"Payment":{"id":3,"amount":300,"invoices":[103],"text":"Invoices"}}
        8 {"Payment":{"id":7,"amount":200,"invoices":[1],"text":"Announcement"}}
        8 {"Announce":{"id":7,"has_invoices":true}}
        8 {"CreditNote":{"id":9,"amount":200,"invoice":1}}
        10 {"Statement":{"format":"Csv","first":-6,"last":10}}
        10 {"Return":{"id":12,"payment":7}}
        18 {"CreditNote":{"id":23,"amount":200,"invoice":1}}
        18 {"Type":{"id":9,"has_date":false}}
        18 {"EInvoice":{"id":23,"made":18}}
        20 {"Invoice":{"id":103,"total":1200}}"#;
    assert_history("bug 2146", history);
}

#[test]
fn posts_no_paid_invoice_of_an_older_export_for_credit_on_a_held_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        4 {"Payment":{"id":5,"amount":470,"invoices":[1],"text":"Nothing"}}
        10 {"Invoice":{"id":19,"total":1000}}
        10 {"EInvoice":{"id":19,"made":10}}
        12 {"Invoice":{"id":22,"total":600}}
        12 {"Statement":{"format":"DetailedCsv","first":4,"last":12}}
        14 {"Payment":{"id":25,"amount":1400,"invoices":[19,21],"text":"Nothing"}}
        14 {"Decide":{"index":2,"answer":"Defaults"}}
        18 {"Export":{"made":18,"options":["Totals","Complete"]}}
        18 {"Export":{"made":10,"options":["Totals","ClosedItems"]}}"#;
    assert_history("bug 2148", history);
}
