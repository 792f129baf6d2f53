//! Reduced histories of open bugs, and failing seeds that are not traced.
//! Each is expected to break one invariant; a fix moves it to `bugs.rs`.

use crate::runner::{assert_history, assert_seed};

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
#[should_panic(expected = "bug 2102: final debt is wrong")]
fn ends_with_the_true_debt_in_seed_910156() {
    assert_seed("bug 2102", 910156);
}

#[test]
#[should_panic(expected = "bug 2102: money is booked twice")]
fn books_no_money_twice_in_seed_913033() {
    assert_seed("bug 2102", 913033);
}

#[test]
#[should_panic(expected = "bug 2102: paid debt is clearable")]
fn leaves_no_paid_debt_clearable_in_seed_911324() {
    assert_seed("bug 2102", 911324);
}

#[test]
#[should_panic(expected = "bug 2102: bank row is lost")]
fn books_or_lists_each_bank_row_in_seed_912391() {
    assert_seed("bug 2102", 912391);
}
