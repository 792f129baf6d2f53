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
