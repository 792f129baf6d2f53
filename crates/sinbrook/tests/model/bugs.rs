//! Reduced histories of the bugs that the seeds have found. They run without the exclusions.

use crate::runner::assert_history;

#[test]
fn keeps_the_hold_of_an_export_after_a_later_payment() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"EInvoice":{"id":1,"made":0}}
        14 {"CreditNote":{"id":2,"amount":200,"invoice":1}}
        16 {"Export":{"made":14,"options":["Totals"]}}
        36 {"Payment":{"id":3,"amount":100,"invoices":[1],"text":"Invoices"}}"#;
    assert_history("bug 237", history);
}

#[test]
fn posts_no_invoice_that_an_earlier_export_has_shown_as_paid() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        2 {"Payment":{"id":2,"amount":400,"invoices":[1],"text":"Invoices"}}
        4 {"Export":{"made":4,"options":["Totals","ClosedItems"]}}
        6 {"EInvoice":{"id":1,"made":0}}"#;
    assert_history("bug 240", history);
}

#[test]
fn posts_no_paid_invoice_because_another_one_is_overpaid() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        2 {"CreditNote":{"id":2,"amount":400,"invoice":1}}
        4 {"Invoice":{"id":3,"total":400}}
        4 {"Export":{"made":4,"options":["Totals"]}}
        6 {"Bill":{"amount":400}}
        8 {"Payment":{"id":4,"amount":400,"invoices":[3],"text":"Invoices"}}"#;
    assert_history("bug 242", history);
}

#[test]
fn ends_the_hold_of_an_invoice_whose_payment_has_lowered_another_one() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"Invoice":{"id":2,"total":1000}}
        0 {"Export":{"made":0,"options":["Totals"]}}
        2 {"Payment":{"id":3,"amount":1000,"invoices":[2],"text":"Announcement"}}
        2 {"Announce":{"id":3,"has_invoices":false}}"#;
    assert_history("bug 243", history);
}

#[test]
fn sets_off_no_invoice_before_the_credit_note_in_its_file() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        2 {"CreditNote":{"id":2,"amount":1000,"invoice":1}}
        4 {"Bill":{"amount":5000}}
        6 {"DayBook":{"first":0,"last":6}}"#;
    assert_history("bug 244", history);
}

#[test]
fn holds_a_queued_invoice_that_an_export_without_totals_shows_as_paid() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        0 "StopDebtor"
        0 {"Export":{"made":0,"options":["ClosedItems"]}}
        2 {"Payment":{"id":2,"amount":600,"invoices":[1],"text":"Invoices"}}
        4 {"Export":{"made":4,"options":["ClosedItems"]}}"#;
    assert_history("bug 245", history);
}

#[test]
fn counts_an_announced_payment_once_that_has_lowered_another_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"Type":{"id":1,"has_date":true}}
        2 {"Invoice":{"id":2,"total":1000}}
        8 {"Payment":{"id":3,"amount":500,"invoices":[2],"text":"Announcement"}}
        8 {"Announce":{"id":3,"has_invoices":false}}"#;
    assert_history("bug 347", history);
}

#[test]
fn books_no_part_of_a_deduction_that_the_bank_dates_after_the_import() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        2 {"Payment":{"id":2,"amount":130,"invoices":[1],"text":"Invoices"}}
        2 {"Payment":{"id":3,"amount":200,"invoices":[1],"text":"Invoices"}}
        2 {"Export":{"made":2,"options":["Totals"]}}
        4 {"Statement":{"format":"Csv","first":0,"last":4}}"#;
    assert_history("bug 360", history);
}

#[test]
fn asks_before_a_typed_payment_records_a_row_that_may_be_deducted() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        2 {"Payment":{"id":2,"amount":200,"invoices":[1],"text":"Invoices"}}
        4 {"Statement":{"format":"Camt","first":0,"last":4}}
        16 {"Export":{"made":16,"options":[]}}
        20 {"Type":{"id":2,"has_date":true}}"#;
    assert_history("bug 361", history);
}

#[test]
fn asks_about_a_typed_credit_note_of_the_day_of_its_import() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        0 {"Payment":{"id":2,"amount":130,"invoices":[1],"text":"Invoices"}}
        2 {"CreditNote":{"id":3,"amount":200,"invoice":1}}
        2 {"Export":{"made":2,"options":["Totals"]}}
        2 {"Type":{"id":3,"has_date":true}}"#;
    assert_history("bug 362", history);
}

#[test]
fn books_no_prepaid_amount_whose_row_was_open_before_its_e_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        6 {"Payment":{"id":2,"amount":200,"invoices":[1],"text":"Invoices"}}
        8 {"Statement":{"format":"Csv","first":0,"last":8}}
        22 {"EInvoice":{"id":1,"made":6}}
        22 {"Statement":{"format":"Camt","first":0,"last":8}}"#;
    assert_history("bug 363", history);
}

#[test]
fn holds_an_open_credit_in_full_beside_an_announcement() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        0 {"Invoice":{"id":2,"total":1200}}
        0 {"Export":{"made":0,"options":["Totals"]}}
        2 {"Payment":{"id":3,"amount":200,"invoices":[1],"text":"Nothing"}}
        6 {"Statement":{"format":"Camt","first":0,"last":6}}
        12 {"Payment":{"id":4,"amount":1600,"invoices":[1,2],"text":"Invoices"}}
        12 {"Announce":{"id":4,"has_invoices":true}}"#;
    assert_history("bug 364", history);
}

#[test]
fn holds_no_restored_debt_whose_second_payment_has_lowered_another_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"EInvoice":{"id":1,"made":0}}
        2 {"Payment":{"id":2,"amount":400,"invoices":[1],"text":"Invoices"}}
        4 {"Statement":{"format":"Camt","first":0,"last":4}}
        6 {"Return":{"id":3,"payment":2}}
        14 {"Payment":{"id":4,"amount":400,"invoices":[1],"text":"Invoices"}}
        16 {"Invoice":{"id":5,"total":1200}}"#;
    assert_history("bug 243", history);
}

#[test]
fn counts_a_deposit_once_that_lies_on_a_partly_paid_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        6 {"Invoice":{"id":2,"total":600}}
        12 {"Payment":{"id":3,"amount":300,"invoices":[5],"text":"Invoices"}}
        14 {"Export":{"made":14,"options":["Totals","ClosedItems"]}}
        20 {"Statement":{"format":"Camt","first":12,"last":20}}
        20 {"Payment":{"id":4,"amount":400,"invoices":[2],"text":"Nothing"}}
        20 {"Announce":{"id":4,"has_invoices":false}}
        22 {"Decide":{"index":0,"answer":"Defaults"}}
        22 {"Invoice":{"id":5,"total":1200}}"#;
    assert_history("bug 347", history);
}

#[test]
fn keeps_the_hold_of_an_export_after_a_larger_payment_of_the_next_days() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        0 {"Type":{"id":1,"has_date":true}}
        4 {"Payment":{"id":2,"amount":130,"invoices":[1],"text":"Invoices"}}
        10 {"Export":{"made":10,"options":["ClosedItems"]}}
        14 {"Payment":{"id":3,"amount":410,"invoices":[1],"text":"Invoices"}}
        16 {"Type":{"id":3,"has_date":true}}"#;
    assert_history("bug 237", history);
}

#[test]
fn holds_a_receipt_beside_one_that_was_recorded_before_its_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        0 {"Payment":{"id":2,"amount":400,"invoices":[1],"text":"Invoices"}}
        0 {"Statement":{"format":"Csv","first":0,"last":0}}
        6 {"Decide":{"index":0,"answer":"Defaults"}}
        20 {"Payment":{"id":3,"amount":200,"invoices":[1],"text":"Nothing"}}
        22 {"DayBook":{"first":0,"last":22}}"#;
    assert_history("bug 248", history);
}

#[test]
fn holds_restored_debt_that_an_earlier_export_has_shown_as_credited() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"Export":{"made":0,"options":["Totals"]}}
        2 {"Payment":{"id":2,"amount":400,"invoices":[1],"text":"Invoices"}}
        6 {"Statement":{"format":"Camt","first":0,"last":6}}
        12 {"Return":{"id":3,"payment":2}}
        12 {"CreditNote":{"id":4,"amount":200,"invoice":1}}
        14 {"Statement":{"format":"Camt","first":0,"last":14}}
        20 {"Export":{"made":20,"options":["Totals"]}}
        26 {"Decide":{"index":0,"answer":"Truth"}}"#;
    assert_history("bug 249", history);
}

#[test]
fn confirms_no_announcement_by_a_prepayment_that_equals_its_remainder() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        8 {"Payment":{"id":2,"amount":300,"invoices":[3],"text":"Invoices"}}
        8 {"Invoice":{"id":3,"total":1200}}
        8 {"EInvoice":{"id":3,"made":8}}
        8 {"Payment":{"id":4,"amount":400,"invoices":[1],"text":"Invoices"}}
        8 {"Announce":{"id":4,"has_invoices":false}}
        8 {"Payment":{"id":5,"amount":600,"invoices":[3],"text":"Invoices"}}
        14 {"EInvoice":{"id":1,"made":0}}
        16 {"Return":{"id":6,"payment":4}}
        28 {"Type":{"id":5,"has_date":true}}"#;
    assert_history("bug 366", history);
}

#[test]
fn remembers_the_open_amount_of_a_refused_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        0 {"Payment":{"id":2,"amount":400,"invoices":[1],"text":"Nothing"}}
        0 {"Statement":{"format":"Camt","first":0,"last":0}}
        2 {"Payment":{"id":3,"amount":400,"invoices":[1],"text":"Invoices"}}
        4 {"Decide":{"index":0,"answer":"Defaults"}}
        4 {"Export":{"made":4,"options":["Totals"]}}
        12 {"DayBook":{"first":0,"last":0}}"#;
    assert_history("bug 247", history);
}

#[test]
fn holds_nothing_after_a_combined_payment_that_follows_a_returned_one() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        14 {"Export":{"made":14,"options":["Complete"]}}
        16 {"Payment":{"id":2,"amount":200,"invoices":[1],"text":"Invoices"}}
        20 {"Invoice":{"id":3,"total":1200}}
        20 {"EInvoice":{"id":3,"made":20}}
        20 {"Payment":{"id":4,"amount":1900,"invoices":[1,3],"text":"Nothing"}}
        30 {"Return":{"id":5,"payment":2}}"#;
    assert_history("bug 243", history);
}

#[test]
fn holds_a_receipt_in_full_beside_an_announcement() {
    let history = r#"
        2 {"Payment":{"id":1,"amount":400,"invoices":[2],"text":"Invoices"}}
        6 {"DayBook":{"first":0,"last":6}}
        6 {"Invoice":{"id":2,"total":1000}}
        6 {"Type":{"id":2,"has_date":true}}
        6 {"Invoice":{"id":3,"total":1200}}
        6 {"EInvoice":{"id":3,"made":6}}
        8 {"Payment":{"id":4,"amount":1200,"invoices":[3],"text":"Announcement"}}
        8 {"Announce":{"id":4,"has_invoices":false}}"#;
    assert_history("bug 248", history);
}

#[test]
fn counts_a_recorded_payment_once_that_an_export_without_totals_has_deducted() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        2 {"Payment":{"id":2,"amount":200,"invoices":[1],"text":"Nothing"}}
        4 {"Statement":{"format":"Csv","first":0,"last":2}}
        6 {"Decide":{"index":0,"answer":"Defaults"}}
        28 {"Export":{"made":28,"options":["Complete"]}}"#;
    assert_history("bug 347", history);
}

#[test]
fn books_no_deducted_payment_after_a_second_export_without_totals() {
    let history = r#"
        14 {"Invoice":{"id":17,"total":1000}}
        14 {"Payment":{"id":19,"amount":200,"invoices":[17],"text":"Invoices"}}
        16 {"Export":{"made":16,"options":[]}}
        16 {"CreditNote":{"id":22,"amount":800,"invoice":17}}
        18 {"Export":{"made":18,"options":["ClosedItems"]}}"#;
    assert_history("bug 396", history);
}

#[test]
fn posts_no_invoice_that_an_export_without_totals_has_shown_as_paid() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        14 {"Payment":{"id":7,"amount":1000,"invoices":[1],"text":"Invoices"}}
        16 {"Export":{"made":14,"options":["ClosedItems"]}}
        16 {"Export":{"made":12,"options":["ClosedItems"]}}"#;
    assert_history("bug 272", history);
}

#[test]
fn holds_a_receipt_beside_an_earlier_announcement_with_invoices() {
    let history = r#"
        20 {"Invoice":{"id":18,"total":1200}}
        20 {"EInvoice":{"id":18,"made":20}}
        22 {"Payment":{"id":23,"amount":1070,"invoices":[18],"text":"Invoices"}}
        32 {"Invoice":{"id":27,"total":400}}
        32 {"Type":{"id":27,"has_date":true}}
        34 {"Payment":{"id":29,"amount":200,"invoices":[27],"text":"Invoices"}}
        34 {"Announce":{"id":29,"has_invoices":true}}
        34 {"DayBook":{"first":-10,"last":26}}"#;
    assert_history("bug 266", history);
}

#[test]
fn holds_a_receipt_beside_a_later_announcement_with_invoices() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        2 {"Export":{"made":2,"options":["Totals"]}}
        2 {"Payment":{"id":6,"amount":300,"invoices":[106],"text":"Nothing"}}
        2 {"Invoice":{"id":106,"total":1200}}
        2 {"DayBook":{"first":-14,"last":2}}
        8 {"Payment":{"id":13,"amount":400,"invoices":[1],"text":"Announcement"}}
        8 {"Announce":{"id":13,"has_invoices":true}}"#;
    assert_history("bug 266", history);
}

#[test]
fn holds_an_announcement_in_full_after_a_credit_note_on_its_presumed_invoice() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"EInvoice":{"id":1,"made":0}}
        0 {"CreditNote":{"id":3,"amount":200,"invoice":1}}
        8 {"Invoice":{"id":8,"total":400}}
        8 {"EInvoice":{"id":8,"made":8}}
        10 {"Payment":{"id":14,"amount":400,"invoices":[8],"text":"Announcement"}}
        10 {"Announce":{"id":14,"has_invoices":false}}
        16 {"EInvoice":{"id":3,"made":0}}"#;
    assert_history("bug 267", history);
}

#[test]
fn keeps_a_queued_hold_after_a_later_payment() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":400}}
        6 {"DayBook":{"first":-2,"last":6}}
        8 "StopDebtor"
        16 {"CreditNote":{"id":10,"amount":200,"invoice":2}}
        16 {"Export":{"made":16,"options":["Totals","Release"]}}
        32 {"Payment":{"id":15,"amount":200,"invoices":[2],"text":"Invoices"}}"#;
    assert_history("bug 269", history);
}

#[test]
fn ends_the_hold_of_a_row_that_comes_in_another_format_after_a_restore() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1000}}
        0 {"Payment":{"id":3,"amount":200,"invoices":[1],"text":"Invoices"}}
        2 "Backup"
        2 {"Invoice":{"id":102,"total":1200}}
        2 {"Type":{"id":102,"has_date":true}}
        10 {"Payment":{"id":11,"amount":800,"invoices":[1],"text":"Invoices"}}
        12 {"Statement":{"format":"Csv","first":-24,"last":12}}
        14 "Restore"
        16 {"Statement":{"format":"Camt","first":6,"last":14}}"#;
    assert_history("bug 398", history);
}

#[test]
fn books_no_half_that_the_bank_books_a_day_after_an_import_without_totals() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":400}}
        0 {"Payment":{"id":4,"amount":200,"invoices":[2],"text":"Invoices"}}
        0 {"Export":{"made":0,"options":[]}}
        0 {"Statement":{"format":"Csv","first":-8,"last":0}}"#;
    assert_history("bug 390", history);
}

#[test]
fn books_no_credit_note_of_a_day_book_that_an_export_without_totals_has_deducted() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1200}}
        0 {"CreditNote":{"id":3,"amount":400,"invoice":2}}
        12 {"Export":{"made":12,"options":[]}}
        34 {"DayBook":{"first":-2,"last":34}}"#;
    assert_history("bug 391", history);
}

#[test]
fn asks_about_a_deducted_credit_note_while_its_invoice_is_held() {
    let history = r#"
        2 {"Invoice":{"id":8,"total":600}}
        10 {"CreditNote":{"id":14,"amount":130,"invoice":8}}
        14 {"Export":{"made":14,"options":["Totals"]}}
        16 {"Payment":{"id":20,"amount":270,"invoices":[8],"text":"Invoices"}}
        16 {"Export":{"made":16,"options":["Totals","ClosedItems","Complete"]}}
        18 {"Type":{"id":14,"has_date":true}}"#;
    assert_history("bug 392", history);
}

#[test]
fn restores_a_returned_prepayment_whose_row_was_open_before_its_e_invoice() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":600}}
        0 {"Payment":{"id":3,"amount":130,"invoices":[2],"text":"Announcement"}}
        8 {"CreditNote":{"id":9,"amount":400,"invoice":2}}
        10 {"Statement":{"format":"DetailedCsv","first":0,"last":8}}
        10 {"EInvoice":{"id":2,"made":0}}
        12 {"Return":{"id":14,"payment":3}}"#;
    assert_history("bug 397", history);
}

#[test]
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

#[test]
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
fn remembers_the_receipt_of_a_refused_invoice_for_an_older_export() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1200}}
        4 {"Payment":{"id":5,"amount":600,"invoices":[2],"text":"Invoices"}}
        4 {"DayBook":{"first":-4,"last":4}}
        8 {"Export":{"made":0,"options":["Totals","ClosedItems","Complete"]}}"#;
    assert_history("bug 265", history);
}

#[test]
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
fn keeps_the_rest_of_a_hold_that_other_money_cuts_before_its_review() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":600}}
        0 {"Type":{"id":2,"has_date":true}}
        0 {"CreditNote":{"id":4,"amount":130,"invoice":2}}
        2 {"Payment":{"id":7,"amount":200,"invoices":[2],"text":"Invoices"}}
        2 {"Export":{"made":2,"options":["Totals","Complete"]}}
        14 {"Payment":{"id":10,"amount":270,"invoices":[2],"text":"Invoices"}}"#;
    assert_history("bug 296", history);
}

#[test]
fn keeps_a_hold_beside_two_larger_payments_of_the_day_of_its_import() {
    let history = r#"
        4 {"Invoice":{"id":8,"total":1200}}
        4 {"Type":{"id":8,"has_date":true}}
        14 {"Payment":{"id":17,"amount":130,"invoices":[8],"text":"Nothing"}}
        24 {"Export":{"made":16,"options":["Totals","ClosedItems"]}}
        24 {"Payment":{"id":23,"amount":200,"invoices":[8],"text":"Invoices"}}
        24 {"Payment":{"id":24,"amount":600,"invoices":[8],"text":"Invoices"}}
        28 {"Statement":{"format":"Camt","first":22,"last":26}}"#;
    assert_history("bug 295", history);
}
