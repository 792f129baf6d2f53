//! Reduced histories in which money that the node has booked is taken for further money.

use crate::runner::{assert_history, assert_seed};

#[test]
fn gives_a_typed_payment_to_the_row_that_names_its_invoice() {
    let history = r#"
        18 {"Invoice":{"id":10,"total":600}}
        18 {"Type":{"id":10,"has_date":true}}
        18 {"Payment":{"id":12,"amount":200,"invoices":[112],"text":"Invoices"}}
        18 {"Payment":{"id":14,"amount":200,"invoices":[10],"text":"Invoices"}}
        22 {"Type":{"id":14,"has_date":true}}
        24 {"Invoice":{"id":112,"total":400}}"#;
    assert_history("bug 2170", history);
}

#[test]
fn takes_no_typed_payment_of_a_booked_row_for_an_equal_open_one() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":1200}}
        0 {"EInvoice":{"id":1,"made":0}}
        24 {"Payment":{"id":10,"amount":200,"invoices":[1],"text":"Invoices"}}
        24 {"Payment":{"id":14,"amount":200,"invoices":[114],"text":"Invoices"}}
        24 {"Statement":{"format":"DetailedCsv","first":24,"last":24}}
        32 {"Type":{"id":10,"has_date":true}}
        34 {"Invoice":{"id":114,"total":400}}"#;
    assert_history("bug 2171", history);
}

#[test]
fn counts_a_deposit_once_whose_text_names_an_invoice_without_a_total() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":400}}
        0 {"EInvoice":{"id":2,"made":0}}
        0 {"Payment":{"id":4,"amount":200,"invoices":[104],"text":"Invoices"}}
        2 {"Payment":{"id":5,"amount":200,"invoices":[2],"text":"Invoices"}}
        2 {"Statement":{"format":"Camt","first":-36,"last":0}}
        16 {"Invoice":{"id":104,"total":400}}
        24 {"Decide":{"index":2,"answer":"Defaults"}}
        26 {"Export":{"made":24,"options":["ClosedItems","Complete"]}}"#;
    assert_history("bug 2172", history);
}

#[test]
fn counts_a_payment_once_whose_text_names_a_new_invoice_with_a_larger_reduction() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":600}}
        8 {"Void":{"id":6,"invoice":1}}
        8 {"Export":{"made":6,"options":["Totals","ClosedItems"]}}
        8 {"Invoice":{"id":8,"total":1200}}
        10 {"Payment":{"id":11,"amount":600,"invoices":[8],"text":"Invoices"}}
        12 {"Payment":{"id":13,"amount":200,"invoices":[8],"text":"Invoices"}}
        14 {"Statement":{"format":"Csv","first":4,"last":12}}
        20 {"Decide":{"index":0,"answer":"Defaults"}}
        26 {"Export":{"made":22,"options":["Totals","Complete"]}}"#;
    assert_history("bug 2172", history);
}

#[test]
fn counts_a_deposit_once_that_lies_on_a_later_invoice_which_the_export_omits() {
    let history = r#"
        6 {"Payment":{"id":4,"amount":300,"invoices":[104],"text":"Nothing"}}
        16 {"Invoice":{"id":104,"total":1200}}
        16 {"Statement":{"format":"Csv","first":-20,"last":16}}
        18 {"Invoice":{"id":16,"total":600}}
        18 {"Type":{"id":16,"has_date":true}}
        18 {"Decide":{"index":1,"answer":"Defaults"}}
        24 {"Export":{"made":16,"options":[]}}"#;
    assert_history("bug 2173", history);
}

#[test]
fn counts_a_payment_once_that_lies_on_an_open_invoice_which_the_export_omits() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":600}}
        0 {"EInvoice":{"id":2,"made":0}}
        2 {"Payment":{"id":4,"amount":200,"invoices":[104],"text":"Nothing"}}
        2 {"Void":{"id":6,"invoice":2}}
        2 {"Invoice":{"id":104,"total":400}}
        6 {"Statement":{"format":"DetailedCsv","first":-2,"last":6}}
        14 {"Decide":{"index":1,"answer":"Defaults"}}
        18 {"Export":{"made":16,"options":[]}}"#;
    assert_history("bug 2173", history);
}

#[test]
fn counts_a_payment_once_that_a_new_invoice_is_net_of_together_with_an_open_credit() {
    let history = r#"
        18 {"Invoice":{"id":109,"total":400}}
        18 {"EInvoice":{"id":109,"made":18}}
        34 {"Payment":{"id":21,"amount":200,"invoices":[109],"text":"Announcement"}}
        34 {"Invoice":{"id":119,"total":1200}}
        36 {"Payment":{"id":26,"amount":130,"invoices":[119],"text":"Announcement"}}
        36 {"Payment":{"id":28,"amount":200,"invoices":[119],"text":"Announcement"}}
        36 {"Announce":{"id":28,"has_invoices":false}}"#;
    assert_history("bug 2174", history);
}

#[test]
fn counts_a_credit_note_once_that_a_new_invoice_is_net_of_together_with_an_open_credit() {
    let history = r#"
        2 {"Payment":{"id":9,"amount":300,"invoices":[109],"text":"Nothing"}}
        2 {"Invoice":{"id":109,"total":1200}}
        2 {"Payment":{"id":11,"amount":200,"invoices":[111],"text":"Invoices"}}
        10 {"CreditNote":{"id":14,"amount":600,"invoice":109}}
        12 {"Invoice":{"id":111,"total":400}}
        12 {"DayBook":{"first":-24,"last":12}}
        16 {"Payment":{"id":24,"amount":200,"invoices":[111],"text":"Invoices"}}
        18 {"Invoice":{"id":27,"total":400}}
        18 {"EInvoice":{"id":27,"made":18}}
        30 {"Payment":{"id":32,"amount":200,"invoices":[27],"text":"Nothing"}}"#;
    assert_history("bug 2174", history);
}

#[test]
fn counts_two_credit_notes_once_whose_sum_equals_the_reduction_of_a_refused_invoice() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1000}}
        14 {"Invoice":{"id":6,"total":600}}
        14 {"CreditNote":{"id":8,"amount":130,"invoice":2}}
        16 {"Payment":{"id":9,"amount":300,"invoices":[109],"text":"Invoices"}}
        18 {"CreditNote":{"id":11,"amount":130,"invoice":6}}
        20 {"Payment":{"id":12,"amount":130,"invoices":[6],"text":"Invoices"}}
        20 {"DayBook":{"first":10,"last":18}}
        28 {"Invoice":{"id":109,"total":1200}}"#;
    assert_history("bug 2175", history);
}

#[test]
fn asks_about_a_typed_payment_whose_equal_row_names_a_missing_invoice() {
    let history = r#"
        12 {"Invoice":{"id":108,"total":1200}}
        12 {"EInvoice":{"id":108,"made":12}}
        36 {"Payment":{"id":28,"amount":200,"invoices":[128],"text":"Invoices"}}
        36 {"Statement":{"format":"Camt","first":28,"last":36}}
        36 {"Payment":{"id":33,"amount":200,"invoices":[108],"text":"Invoices"}}
        36 {"Type":{"id":33,"has_date":true}}
        36 {"Invoice":{"id":128,"total":400}}"#;
    assert_history("bug 2171", history);
}

#[test]
fn refuses_a_paid_invoice_that_the_text_of_a_recorded_payment_names() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1000}}
        0 {"DayBook":{"first":0,"last":0}}
        2 {"CreditNote":{"id":4,"amount":1000,"invoice":2}}
        8 {"Invoice":{"id":11,"total":400}}
        14 {"Payment":{"id":12,"amount":130,"invoices":[11],"text":"Invoices"}}
        20 {"Payment":{"id":17,"amount":200,"invoices":[11],"text":"Invoices"}}
        20 {"Statement":{"format":"Camt","first":12,"last":20}}
        28 {"Decide":{"index":1,"answer":"Defaults"}}
        36 {"CreditNote":{"id":30,"amount":70,"invoice":11}}"#;
    assert_history("bug 2172", history);
}

#[test]
fn counts_a_payment_once_that_has_closed_a_partly_set_off_invoice_which_the_export_omits() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":600}}
        0 {"EInvoice":{"id":2,"made":0}}
        2 {"Payment":{"id":4,"amount":200,"invoices":[104],"text":"Nothing"}}
        2 {"Bill":{"amount":400}}
        2 {"Void":{"id":6,"invoice":2}}
        2 {"Invoice":{"id":104,"total":400}}
        6 {"Statement":{"format":"DetailedCsv","first":-2,"last":6}}
        14 {"Decide":{"index":1,"answer":"Defaults"}}
        18 {"Export":{"made":16,"options":[]}}"#;
    assert_history("bug 2173", history);
}

#[test]
fn counts_two_credit_notes_once_whose_sum_equals_the_reduction_of_one_new_invoice() {
    let history = r#"
        0 {"Invoice":{"id":2,"total":1000}}
        14 {"Invoice":{"id":6,"total":600}}
        14 {"CreditNote":{"id":8,"amount":130,"invoice":2}}
        16 {"Payment":{"id":9,"amount":300,"invoices":[109],"text":"Invoices"}}
        18 {"CreditNote":{"id":11,"amount":130,"invoice":6}}
        20 {"Payment":{"id":12,"amount":130,"invoices":[6],"text":"Invoices"}}
        20 {"DayBook":{"first":10,"last":18}}
        22 {"Export":{"made":22,"options":["Totals","ClosedItems"]}}
        28 {"Invoice":{"id":109,"total":1200}}"#;
    assert_history("bug 2175", history);
}

#[test]
fn books_no_money_twice_in_seed_801756() {
    assert_seed("bug 2172", 801756);
}

#[test]
fn asks_about_an_announced_payment_whose_row_has_confirmed_an_equal_announcement() {
    for has_date in [true, false] {
        let history = format!(
            r#"
            0 {{"Invoice":{{"id":2,"total":600}}}}
            0 {{"Type":{{"id":2,"has_date":true}}}}
            6 {{"Payment":{{"id":4,"amount":200,"invoices":[2],"text":"Announcement"}}}}
            6 {{"Announce":{{"id":4,"has_invoices":true}}}}
            10 {{"Payment":{{"id":8,"amount":200,"invoices":[2],"text":"Invoices"}}}}
            10 {{"Announce":{{"id":8,"has_invoices":false}}}}
            10 {{"Statement":{{"format":"DetailedCsv","first":10,"last":10}}}}
            12 {{"Type":{{"id":8,"has_date":{has_date}}}}}"#
        );
        assert_history("bug 4101", &history);
    }
}

#[test]
fn asks_about_a_credit_note_whose_deduction_a_restored_disk_lacks() {
    let history = r#"
        0 {"Invoice":{"id":1,"total":400}}
        0 {"CreditNote":{"id":2,"amount":130,"invoice":1}}
        0 "StopDebtor"
        2 "Backup"
        4 {"Export":{"made":4,"options":["Totals"]}}
        8 "Restore"
        24 {"Type":{"id":2,"has_date":true}}"#;
    assert_history("bug 4102", history);
}
