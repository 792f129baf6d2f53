//! Credit notes that an import refuses while their trustline has no open invoice.

use serde_json::Value;

use crate::support::{TestNode, open_trustline, wait_for_agreement, wait_until};

const VOUCHER: &str = "Type,Customer,Number,Amount,Payment method\nCredit note,Bakery,C-1,100,Voucher\n";

#[test]
fn sets_off_no_later_invoice_that_a_refused_credit_note_may_lower() {
    let filler: String = (2..100).map(|index| format!("Invoice,Bakery,INV-{index},1,\n")).collect();
    for is_same_file in [false, true] {
        let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
        let trustline = open_trustline(&mill, &bakery);
        bakery.post_invoice(trustline, "B-1", "5000").unwrap();
        let import_file = |text: &str, query| mill.client.post_bytes::<Value>("/v1/imports", query, text.as_bytes());
        if is_same_file {
            import_file(&format!("{VOUCHER}Invoice,Bakery,INV-1,1000,\n{filler}"), &[]).unwrap();
        } else {
            import_file(VOUCHER, &[]).unwrap();
            mill.post_invoice(trustline, "INV-1", "1000").unwrap();
        }
        let has_amounts = |expected: &str| {
            let page: Value = mill.client.get("/v1/invoices", &[("number", "INV-1")]).unwrap();
            let invoice = page["items"].as_array().unwrap().iter().find(|item| item["number"] == "INV-1").cloned();
            invoice.is_some_and(|invoice| invoice["remainder"] == expected && invoice["held_amount"] == expected)
        };
        wait_for_agreement(&mill, &bakery, trustline);
        wait_until("100 of INV-1 is held", || has_amounts("100.00"));
        import_file(VOUCHER, &[("columns", "payment_method=")]).unwrap();
        wait_until("the credit note has paid INV-1", || has_amounts("0.00"));
    }
}
