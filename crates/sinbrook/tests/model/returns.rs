//! Reduced histories that ended with a wrong debt or a left-over hold. In most of them a payment is returned.

use crate::runner::assert_history;

#[test]
fn restores_an_unnamed_payment_that_an_export_without_totals_has_deducted() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        2 {"Payment":{"id":8,"amount":130,"invoices":[1],"text":"Nothing"}}
        4 {"Export":{"made":2,"options":[]}}
        18 {"Return":{"id":16,"payment":8}}"#;
    assert_history("bug 2110", history);
}

#[test]
fn restores_a_deducted_payment_whose_total_follows_its_statement() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"Payment":{"id":2,"amount":200,"invoices":[1],"text":"Invoices"}}
        2 {"Export":{"made":2,"options":["ClosedItems"]}}
        8 {"Return":{"id":9,"payment":2}}
        10 {"Payment":{"id":12,"amount":1000,"invoices":[1],"text":"Invoices"}}"#;
    assert_history("bug 2110", history);
}

#[test]
fn restores_a_deducted_payment_whose_row_was_dismissed_after_the_import() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        0 {"Payment":{"id":2,"amount":200,"invoices":[1],"text":"Invoices"}}
        0 {"Statement":{"format":"DetailedCsv","first":-8,"last":0}}
        0 {"CreditNote":{"id":4,"amount":200,"invoice":1}}
        6 {"Export":{"made":6,"options":["Totals"]}}
        12 {"Decide":{"index":2,"answer":"Truth"}}
        14 {"Return":{"id":16,"payment":2}}"#;
    assert_history("bug 2110", history);
}

#[test]
fn restores_an_unnamed_deducted_payment_whose_row_was_dismissed_after_the_import() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        2 {"Payment":{"id":4,"amount":130,"invoices":[1],"text":"Announcement"}}
        2 {"Statement":{"format":"Camt","first":-14,"last":2}}
        4 {"Export":{"made":4,"options":["Totals","Release"]}}
        12 {"Decide":{"index":2,"answer":"Reject"}}
        20 {"Return":{"id":18,"payment":4}}"#;
    assert_history("bug 2110", history);
}

#[test]
fn restores_a_deducted_payment_whose_row_precedes_its_invoice() {
    let history = r#"
        18 {"Payment":{"id":12,"amount":300,"invoices":[112],"text":"Invoices"}}
        24 {"Statement":{"format":"DetailedCsv","first":-12,"last":24}}
        36 {"Invoice":{"id":112,"total":1200}}
        36 {"Export":{"made":36,"options":["Complete"]}}
        36 {"Decide":{"index":3,"answer":"Part"}}
        36 {"Return":{"id":23,"payment":12}}"#;
    assert_history("bug 2110", history);
}

#[test]
fn restores_a_dismissed_unnamed_payment_after_an_export_with_totals() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        2 {"Payment":{"id":2,"amount":130,"invoices":[1],"text":"Nothing"}}
        2 {"Export":{"made":2,"options":[]}}
        4 {"Statement":{"format":"Camt","first":0,"last":4}}
        4 {"Decide":{"index":0,"answer":"Truth"}}
        18 {"Return":{"id":3,"payment":2}}"#;
    assert_history("bug 2110", history);
}

#[test]
#[should_panic(expected = "bug 2111: final debt is wrong")]
fn restores_a_dismissed_unnamed_payment_without_any_total() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        2 {"Payment":{"id":2,"amount":130,"invoices":[1],"text":"Nothing"}}
        2 {"Export":{"made":2,"options":[]}}
        4 {"Statement":{"format":"Camt","first":0,"last":4}}
        4 {"Decide":{"index":0,"answer":"Truth"}}
        18 {"Return":{"id":3,"payment":2}}
        20 {"Statement":{"format":"Camt","first":6,"last":20}}
        20 {"Decide":{"index":0,"answer":"Truth"}}"#;
    assert_history("bug 2111", history);
}

#[test]
fn pairs_a_return_with_the_credit_whose_text_it_repeats() {
    let history = r#"
        2 {"Invoice":{"id":4,"total":400}}
        4 {"EInvoice":{"id":4,"made":4}}
        8 {"Payment":{"id":11,"amount":200,"invoices":[4],"text":"Announcement"}}
        8 {"Announce":{"id":11,"has_invoices":true}}
        8 {"Payment":{"id":13,"amount":200,"invoices":[113],"text":"Invoices"}}
        10 {"Return":{"id":14,"payment":11}}
        22 {"Invoice":{"id":113,"total":400}}"#;
    assert_history("bug 2112", history);
}

#[test]
fn restores_a_part_of_an_unnamed_credit_that_was_recorded_before_a_restore() {
    let history = r#"
        2 "Backup"
        6 {"Invoice":{"id":105,"total":400}}
        6 {"EInvoice":{"id":105,"made":6}}
        6 {"Payment":{"id":12,"amount":200,"invoices":[105],"text":"Nothing"}}
        6 {"Statement":{"format":"Camt","first":-30,"last":6}}
        6 {"Decide":{"index":3,"answer":"Part"}}
        36 {"Return":{"id":33,"payment":12}}
        36 "Restore""#;
    assert_history("bug 2113", history);
}

#[test]
fn restores_both_parts_of_a_credit_that_was_recorded_before_and_after_a_restore() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        2 {"Export":{"made":2,"options":["Totals","ClosedItems"]}}
        2 {"Payment":{"id":3,"amount":200,"invoices":[1],"text":"Nothing"}}
        2 {"Announce":{"id":3,"has_invoices":true}}
        2 {"Statement":{"format":"Camt","first":-34,"last":2}}
        10 {"Decide":{"index":3,"answer":"Defaults"}}
        12 {"Payment":{"id":11,"amount":400,"invoices":[1],"text":"Invoices"}}
        16 "Backup"
        16 {"Statement":{"format":"Csv","first":10,"last":14}}
        18 {"Decide":{"index":1,"answer":"Part"}}
        18 {"Return":{"id":18,"payment":11}}
        18 "Restore""#;
    assert_history("bug 2113", history);
}

#[test]
fn decides_two_equal_rows_of_which_one_was_recorded_in_parts() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1000}}
        0 {"EInvoice":{"id":2,"made":0}}
        0 {"Payment":{"id":4,"amount":200,"invoices":[2],"text":"Invoices"}}
        10 {"Invoice":{"id":7,"total":600}}
        10 {"EInvoice":{"id":7,"made":10}}
        10 {"Payment":{"id":9,"amount":130,"invoices":[7],"text":"Nothing"}}
        10 {"Payment":{"id":10,"amount":130,"invoices":[7],"text":"Nothing"}}
        10 {"Statement":{"format":"DetailedCsv","first":-26,"last":10}}
        10 {"Payment":{"id":15,"amount":870,"invoices":[2],"text":"Invoices"}}
        10 {"Decide":{"index":0,"answer":"Part"}}
        10 {"Decide":{"index":3,"answer":"Truth"}}
        16 {"Return":{"id":21,"payment":10}}"#;
    assert_history("bug 2102", history);
}

#[test]
fn decides_two_equal_rows_of_which_one_was_deducted_and_returned() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        0 {"Payment":{"id":2,"amount":400,"invoices":[102],"text":"Nothing"}}
        0 {"Payment":{"id":3,"amount":400,"invoices":[1],"text":"Nothing"}}
        10 {"Return":{"id":12,"payment":3}}
        16 {"Export":{"made":2,"options":["Totals","ClosedItems"]}}
        22 {"Invoice":{"id":102,"total":1000}}"#;
    assert_history("bug 2102", history);
}

#[test]
fn restores_a_deducted_payment_that_was_taken_for_a_typed_one() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        2 {"Payment":{"id":8,"amount":130,"invoices":[1],"text":"Nothing"}}
        4 {"Export":{"made":2,"options":[]}}
        4 {"Payment":{"id":11,"amount":200,"invoices":[1],"text":"Invoices"}}
        6 {"Type":{"id":11,"has_date":false}}
        18 {"Return":{"id":16,"payment":8}}"#;
    assert_history("bug 2110", history);
}

#[test]
fn pairs_a_return_with_the_later_imported_credit_whose_text_it_repeats() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"Payment":{"id":2,"amount":200,"invoices":[1],"text":"Nothing"}}
        8 {"Export":{"made":8,"options":["Totals"]}}
        10 {"Payment":{"id":12,"amount":200,"invoices":[112],"text":"Invoices"}}
        10 {"Return":{"id":15,"payment":2}}
        16 {"Payment":{"id":18,"amount":400,"invoices":[1],"text":"Nothing"}}
        18 {"Statement":{"format":"Csv","first":2,"last":18}}
        32 {"Invoice":{"id":112,"total":400}}"#;
    assert_history("bug 2112", history);
}

#[test]
#[should_panic(expected = "bug 2111: final debt is wrong")]
fn restores_a_dismissed_payment_whose_return_precedes_the_import_of_an_older_export() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"CreditNote":{"id":2,"amount":500,"invoice":1}}
        4 {"Payment":{"id":7,"amount":400,"invoices":[1],"text":"Invoices"}}
        12 {"Statement":{"format":"Camt","first":-6,"last":10}}
        26 {"Return":{"id":15,"payment":7}}
        32 {"Export":{"made":24,"options":["Totals"]}}
        36 {"Decide":{"index":1,"answer":"Part"}}"#;
    assert_history("bug 2111", history);
}

#[test]
#[should_panic(expected = "bug 2114: hold is left over")]
fn holds_nothing_after_a_return_that_is_restored_by_hand() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"Payment":{"id":2,"amount":130,"invoices":[1],"text":"Invoices"}}
        10 {"Payment":{"id":11,"amount":130,"invoices":[1],"text":"Invoices"}}
        10 {"Export":{"made":10,"options":["Totals","Complete"]}}
        10 {"Payment":{"id":13,"amount":200,"invoices":[1],"text":"Invoices"}}
        14 {"Return":{"id":16,"payment":2}}"#;
    assert_history("bug 2114", history);
}

#[test]
#[should_panic(expected = "bug 2115: hold is left over")]
fn releases_a_receipt_from_the_return_of_an_unapplied_payment() {
    let history = r#"
        0 {"Payment":{"id":3,"amount":200,"invoices":[103],"text":"Invoices"}}
        8 {"Invoice":{"id":103,"total":400}}
        8 {"Statement":{"format":"DetailedCsv","first":0,"last":8}}
        8 {"Decide":{"index":3,"answer":"Defaults"}}
        10 {"Return":{"id":21,"payment":3}}
        12 {"Payment":{"id":23,"amount":400,"invoices":[103],"text":"Announcement"}}
        22 {"DayBook":{"first":10,"last":14}}"#;
    assert_history("bug 2115", history);
}

#[test]
fn decides_a_return_that_is_paired_with_the_dismissed_one_of_two_equal_rows() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        2 {"Payment":{"id":4,"amount":200,"invoices":[1],"text":"Nothing"}}
        2 {"Payment":{"id":5,"amount":200,"invoices":[1],"text":"Nothing"}}
        2 {"Statement":{"format":"Camt","first":-14,"last":2}}
        2 {"Invoice":{"id":8,"total":400}}
        6 "StopDebtor"
        6 {"Decide":{"index":0,"answer":"Defaults"}}
        8 {"Export":{"made":6,"options":["Totals","ClosedItems"]}}
        8 {"Return":{"id":18,"payment":5}}"#;
    assert_history("bug 2102", history);
}

#[test]
fn restores_by_hand_a_deducted_payment_whose_deduction_a_wrong_decision_has_used() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":400}}
        2 {"Invoice":{"id":4,"total":600}}
        8 {"Payment":{"id":5,"amount":400,"invoices":[2],"text":"Announcement"}}
        8 {"Payment":{"id":7,"amount":200,"invoices":[4],"text":"Invoices"}}
        10 {"Payment":{"id":8,"amount":200,"invoices":[108],"text":"Invoices"}}
        10 {"Payment":{"id":9,"amount":200,"invoices":[4],"text":"Invoices"}}
        16 {"Export":{"made":16,"options":["Totals","ClosedItems"]}}
        18 {"Statement":{"format":"Csv","first":-18,"last":18}}
        22 {"Invoice":{"id":108,"total":400}}
        36 {"Export":{"made":36,"options":["Totals","Complete"]}}
        36 {"Return":{"id":27,"payment":9}}
        36 {"Decide":{"index":3,"answer":"Reject"}}"#;
    assert_history("bug 2102", history);
}

#[test]
fn decides_two_equal_rows_whose_statement_is_repeated_after_a_part() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        0 {"EInvoice":{"id":1,"made":0}}
        10 {"Bill":{"amount":5000}}
        10 {"Payment":{"id":7,"amount":300,"invoices":[1],"text":"Invoices"}}
        10 {"Payment":{"id":10,"amount":300,"invoices":[1],"text":"Invoices"}}
        18 {"Statement":{"format":"Csv","first":2,"last":18}}
        18 {"Decide":{"index":1,"answer":"Part"}}
        18 {"Statement":{"format":"Csv","first":-20,"last":16}}"#;
    assert_history("bug 2102", history);
}

#[test]
fn counts_a_prepayment_once_that_a_restored_log_lacks() {
    let history = r#"
        0 {"Payment":{"id":2,"amount":300,"invoices":[102],"text":"Invoices"}}
        2 "Backup"
        10 {"Statement":{"format":"Camt","first":-2,"last":2}}
        10 {"Decide":{"index":0,"answer":"Defaults"}}
        10 "StopDebtor"
        12 "Restore"
        20 {"Invoice":{"id":102,"total":1200}}
        20 {"EInvoice":{"id":102,"made":20}}"#;
    assert_history("bug 2116", history);
}

#[test]
fn counts_a_prepayment_once_that_a_restored_log_lacks_without_totals() {
    let history = r#"
        0 {"Payment":{"id":2,"amount":300,"invoices":[102],"text":"Invoices"}}
        2 "Backup"
        10 {"Statement":{"format":"Camt","first":-2,"last":2}}
        10 {"Decide":{"index":0,"answer":"Defaults"}}
        10 "StopDebtor"
        12 "Restore"
        20 {"Invoice":{"id":102,"total":1200}}
        20 {"Export":{"made":20,"options":[]}}"#;
    assert_history("bug 2116", history);
}

#[test]
fn holds_nothing_if_one_payment_has_the_excess_of_two_overpayments() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        0 {"EInvoice":{"id":1,"made":0}}
        0 {"Payment":{"id":4,"amount":1270,"invoices":[1],"text":"Nothing"}}
        2 {"Invoice":{"id":6,"total":600}}
        8 {"Payment":{"id":8,"amount":670,"invoices":[6],"text":"Invoices"}}
        16 {"Invoice":{"id":18,"total":1000}}
        16 {"Statement":{"format":"Csv","first":-2,"last":14}}
        18 {"Decide":{"index":0,"answer":"Reject"}}
        18 {"Payment":{"id":23,"amount":500,"invoices":[18],"text":"Announcement"}}
        20 {"Payment":{"id":25,"amount":130,"invoices":[18],"text":"Nothing"}}
        20 {"Payment":{"id":26,"amount":130,"invoices":[18],"text":"Nothing"}}
        26 {"Payment":{"id":31,"amount":200,"invoices":[18],"text":"Invoices"}}
        26 {"Export":{"made":26,"options":[]}}"#;
    assert_history("bug 2117", history);
}

#[test]
#[should_panic(expected = "bug 2111: final debt is wrong")]
fn restores_a_dismissed_unnamed_payment_that_is_a_part_of_a_deduction() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"Payment":{"id":2,"amount":200,"invoices":[1],"text":"Nothing"}}
        0 {"Payment":{"id":3,"amount":200,"invoices":[1],"text":"Nothing"}}
        14 {"Statement":{"format":"Csv","first":-10,"last":6}}
        14 {"Export":{"made":14,"options":["Totals","ClosedItems"]}}
        18 {"Decide":{"index":1,"answer":"Truth"}}
        20 {"Return":{"id":18,"payment":2}}"#;
    assert_history("bug 2111", history);
}

#[test]
#[should_panic(expected = "bug 4103: final debt is wrong")]
fn restores_a_dismissed_payment_whose_question_has_named_another_deduction() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1200}}
        6 {"Payment":{"id":4,"amount":200,"invoices":[2],"text":"Nothing"}}
        6 {"Payment":{"id":5,"amount":400,"invoices":[2],"text":"Nothing"}}
        8 {"Export":{"made":6,"options":["Totals"]}}
        8 {"Payment":{"id":10,"amount":300,"invoices":[110],"text":"Nothing"}}
        16 {"Invoice":{"id":110,"total":1200}}
        18 {"Statement":{"format":"Camt","first":-26,"last":10}}
        24 {"Export":{"made":16,"options":["Totals"]}}
        24 {"Decide":{"index":2,"answer":"Part"}}
        28 {"Return":{"id":32,"payment":10}}"#;
    assert_history("bug 4103", history);
}
