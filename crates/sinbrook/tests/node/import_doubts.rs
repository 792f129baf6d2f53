//! What an import knows about invoices that are not on their trustline yet.

use rustix::process::Signal;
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

#[test]
fn posts_no_e_invoice_that_an_export_in_another_request_of_the_command_shows_as_paid() {
    const UBL_INVOICE: &str = include_str!("../../../books/src/import/invoices/fixtures/ubl-invoice.xml");
    for is_export_first in [true, false] {
        let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
        let (trustline, directory) = (open_trustline(&mill, &bakery), tempfile::tempdir().unwrap());
        let write_file = |name: &str, text: &str| {
            let path = directory.path().join(name);
            std::fs::write(&path, text).unwrap();
            path.display().to_string()
        };
        let export = write_file("sales.csv", "counterparty,number,total,open_amount\nBakery,2027 / 17,240.50,0");
        let invoice =
            write_file("17.xml", &UBL_INVOICE.replace("Corner Bakery", "Mill").replace("Café Nord", "Bakery"));
        let other = write_file("other.xml", UBL_INVOICE);
        let mut arguments = [vec![&*export], vec![&*other; 500], vec![&*invoice]].concat();
        if !is_export_first {
            arguments.reverse();
        }
        arguments.insert(0, "import");
        assert!(mill.run_failing(&arguments).contains("501 refused"));
        assert_eq!(mill.get_trustline(trustline).unwrap().balance.to_string(), "0.00");
        arguments.push("--release");
        assert!(mill.run_failing(&arguments).contains("CSV files alone"));
    }
}

#[test]
fn sets_off_no_part_of_a_new_invoice_that_its_own_file_credits() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    bakery.post_invoice(trustline, "B-1", "5000").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    let file =
        b"counterparty,number,amount,invoice\nBakery,1,1000,\nBakery,2,500,\nBakery,C-1,-400,\nBakery,C-2,-500,2";
    mill.client.post_bytes::<Value>("/v1/imports", &[], file).unwrap();
    let list_invoices = || {
        let page: Value = mill.client.get("/v1/invoices", &[("direction", "receivable")]).unwrap();
        page["items"].as_array().unwrap().clone()
    };
    wait_until("both invoices are closed", || {
        list_invoices().iter().filter(|item| item["remainder"] == "0.00").count() == 2
    });
    let mut set_off_amounts = Vec::new();
    for invoice in list_invoices() {
        let path = format!("/v1/trustlines/{trustline}/documents/{}/history", invoice["sequence"]);
        let history: Value = mill.client.get(&path, &[]).unwrap();
        let set_offs = history["items"].as_array().unwrap().iter().filter(|event| event["kind"] == "set_off");
        set_off_amounts.extend(set_offs.map(|event| event["amount"].as_str().unwrap().parse::<f64>().unwrap()));
    }
    assert_eq!(set_off_amounts.iter().sum::<f64>(), 600.0);
}

#[test]
fn holds_an_invoice_that_is_issued_without_a_file_after_an_import_has_skipped_it_as_paid() {
    let [mut mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    let import_rows = |node: &TestNode, rows: &str, query| {
        let text = format!("counterparty,number,total,open_amount\n{rows}\n");
        node.client.post_bytes::<Value>("/v1/imports", query, text.as_bytes()).unwrap();
    };
    let get_amounts = |node: &TestNode, number: &str| {
        let invoices: Vec<Value> = node.client.list_all("/v1/invoices", &[]).unwrap();
        let invoice = invoices.iter().find(|invoice| invoice["number"] == number).unwrap();
        ["remainder", "held_amount"].map(|field| invoice[field].as_str().unwrap().to_owned())
    };
    import_rows(&mill, "Bakery,A-1,100,0\nBakery,A-2,200,0\nBakery,A-3,300,0", &[]);
    import_rows(&bakery, "Mill,B-1,400,0", &[]);
    import_rows(&mill, "Bakery,A-3,300,300", &[("release", "true")]);
    mill.post_invoice(trustline, "a 001", "100").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    mill.stop(Signal::KILL);
    mill.start();
    for (number, amount) in [("A-2", "200"), ("A-3", "300"), ("B-1", "400")] {
        mill.post_invoice(trustline, number, amount).unwrap();
    }
    wait_for_agreement(&mill, &bakery, trustline);
    assert_eq!(
        ["a 001", "A-2", "A-3", "B-1"].map(|number| get_amounts(&mill, number)),
        [["100.00", "100.00"], ["200.00", "200.00"], ["300.00", "0.00"], ["400.00", "0.00"]]
    );
    mill.run_json(&["credit-note", "Bakery", "C-1", "50", "--invoice", "A-2"]);
    wait_until("the credit note has lowered the hold", || get_amounts(&mill, "A-2") == ["150.00"; 2]);
    import_rows(&mill, "Bakery,A-1,100,100", &[("release", "true")]);
    assert_eq!(get_amounts(&mill, "a 001"), ["100.00", "0.00"]);
}

#[test]
fn prints_the_command_that_ends_the_hold_of_a_refused_credit_note() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let (trustline, path) = (open_trustline(&mill, &bakery), mill.data_directory.join("sales.csv"));
    let import_row = |row: &str| {
        std::fs::write(&path, format!("counterparty,number,amount,invoice,payment_method\n{row}\n")).unwrap();
        String::from_utf8(mill.build_command(&["import", path.to_str().unwrap()]).output().unwrap().stdout).unwrap()
    };
    import_row("Bakery,1,500,,");
    let output = import_row("Bakery,Return 7,-100,1,Voucher");
    let command = format!("sinbrook credit-note {trustline} 'Return 7' 100.00 --invoice='1'\n");
    assert!(output.contains(&command), "{output}");
    mill.run_json(&["credit-note", &trustline.to_string(), "Return 7", "100.00", "--invoice=1"]);
    let invoices: Vec<Value> = mill.client.list_all("/v1/invoices", &[("number", "1")]).unwrap();
    assert_eq!([&invoices[0]["remainder"], &invoices[0]["held_amount"]], ["400.00", "0.00"]);
}

#[test]
fn holds_all_refused_credit_notes_of_an_invoice_that_is_issued_without_a_file() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    let trustline = open_trustline(&mill, &bakery);
    let import_credit_note = |number: &str| {
        let text = format!("counterparty,number,amount,invoice\nBakery,{number},-100,1\n");
        mill.client.post_bytes::<Value>("/v1/imports", &[], text.as_bytes()).unwrap();
    };
    let has_amounts = |expected: [&str; 2]| {
        let invoices: Vec<Value> = mill.client.list_all("/v1/invoices", &[]).unwrap();
        [&invoices[0]["remainder"], &invoices[0]["held_amount"]] == expected
    };
    ["C-1", "C-2"].into_iter().for_each(import_credit_note);
    mill.post_invoice(trustline, "1", "500").unwrap();
    wait_for_agreement(&mill, &bakery, trustline);
    assert!(has_amounts(["500.00", "200.00"]), "bug 2404: credited debt is clearable");
    for (number, expected) in [("C-1", ["400.00", "100.00"]), ("C-2", ["300.00", "0.00"])] {
        import_credit_note(number);
        wait_until("the credit note has lowered the hold", || has_amounts(expected));
    }
}

#[test]
fn asks_before_it_issues_an_earlier_credit_note_that_an_open_amount_may_be_net_of() {
    let [mill, bakery] = ["Mill", "Bakery"].map(TestNode::launch);
    open_trustline(&mill, &bakery);
    let import_file = |text: &str| mill.client.post_bytes::<Value>("/v1/imports", &[], text.as_bytes()).unwrap();
    import_file("counterparty,number,amount,invoice\nBakery,C-1,-100,1\n");
    let report = import_file("counterparty,number,open_amount\nBakery,1,400\n");
    assert_eq!(report["items"][1]["difference"]["remedy"], "release", "{report}");
    let message = mill.run_failing(&["credit-note", "Bakery", "C-1", "100", "--invoice=1"]);
    assert!(message.contains("was deducted"), "{message}");
}
