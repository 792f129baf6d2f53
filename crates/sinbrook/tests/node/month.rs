//! A month as a round trip between the mill's accounting system, which the test models, and its node.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::Duration;

use jiff::{Timestamp, ToSpan};
use serde_json::{Value, json};
use sinbrook_protocol::Amount;

use crate::books::get_stdout;
use crate::support::{TestNode, open_trustline, wait_for_agreement, wait_until, wait_with_timeout};

const MAX_RUN_DURATION: Duration = Duration::from_secs(180);

/// Returns the account code, the invoice number and the signed amount in a row of `sinbrook export`.
type ParsePayment = for<'a> fn(&[&'a str]) -> Option<(&'a str, &'a str, Amount)>;

/// How one accounting system writes its invoices and reads payments.
struct Layout {
    name: &'static str,
    invoice_header: &'static str,
    /// A row of the invoice export, with placeholders in capitals.
    invoice_row: &'static str,
    /// The row of a bank payment, if the export lists all payments in place of open amounts.
    receipt_row: Option<&'static str>,
    parse_payment: ParsePayment,
}

/// An invoice in the accounting system. The amounts of a supplier's invoice are negative.
struct Invoice {
    account_code: &'static str,
    total: Amount,
    open_amount: Amount,
}

/// The mill's accounting system.
struct Accounts {
    layout: Layout,
    invoices: BTreeMap<String, Invoice>,
    /// The payments, as an export of `layout` lists them.
    payment_rows: Vec<String>,
}

fn parse_amount(text: &str) -> Amount {
    if text.is_empty() { Amount::ZERO } else { text.parse().unwrap() }
}

fn import_file(node: &TestNode, command: &str, text: &str) -> Vec<Value> {
    let path = node.data_directory.join("import.csv");
    fs::write(&path, text).unwrap();
    let report = node.run_json(&[command, path.to_str().unwrap()]);
    report["items"].as_array().unwrap().iter().map(|item| item["state"].clone()).collect()
}

/// Returns the remainder of each invoice that `node` lists for `query`. That of a payable is negative.
fn read_open_amounts(node: &TestNode, query: &[(&str, &str)]) -> BTreeMap<String, Amount> {
    let read_invoice = |invoice: Value| {
        let remainder = parse_amount(invoice["remainder"].as_str().unwrap());
        (
            invoice["number"].as_str().unwrap().into(),
            if invoice["direction"] == "payable" { -remainder } else { remainder },
        )
    };
    node.client.list_all("/v1/invoices", query).unwrap().into_iter().map(read_invoice).collect()
}

impl Invoice {
    fn format_row(&self, template: &str, number: &str) -> String {
        let row = template.replace("CODE", self.account_code).replace("NUMBER", number);
        row.replace("TOTAL", &self.total.to_string()).replace("OPEN", &self.open_amount.to_string())
    }
}

impl Accounts {
    fn add_invoice(&mut self, account_code: &'static str, number: &str, total: &str) {
        let total = parse_amount(total);
        self.invoices.insert(number.into(), Invoice { account_code, total, open_amount: total });
    }

    fn book_payment(&mut self, account_code: &str, number: &str, amount: Amount) {
        let invoice = self.invoices.get_mut(number).unwrap();
        assert_eq!(invoice.account_code, account_code.trim_end_matches(" (vendor)"));
        invoice.open_amount -= amount;
    }

    fn book_receipt(&mut self, account_code: &'static str, number: &str, amount: &str, time: Timestamp) {
        let receipt = Invoice { account_code, total: parse_amount(amount), open_amount: Amount::ZERO };
        self.book_payment(account_code, number, receipt.total);
        let row = self.layout.receipt_row.map(|template| receipt.format_row(template, number));
        self.payment_rows.extend(row.map(|row| row.replace("DATE", &time.strftime("%d/%m/%Y").to_string())));
    }

    /// Books the export of `node`, and checks that the clearing account returns to zero.
    fn book_set_offs(&mut self, node: &TestNode) {
        let arguments = ["export", self.layout.name, "--clearing-account", "1250", "--allow-provisional"];
        let mut clearing_balance = Amount::ZERO;
        for row in get_stdout(node.build_command(&arguments)).lines().skip(1) {
            if let Some((account_code, number, amount)) = (self.layout.parse_payment)(&Vec::from_iter(row.split(','))) {
                self.book_payment(account_code, number, amount);
                clearing_balance += amount;
                self.payment_rows.extend(self.layout.receipt_row.map(|_| row.into()));
            }
        }
        assert_eq!(clearing_balance, Amount::ZERO);
    }

    fn export_sales(&self) -> String {
        let sales = self.invoices.iter().filter(|(_, invoice)| invoice.total > Amount::ZERO);
        let rows = sales.map(|(number, invoice)| invoice.format_row(self.layout.invoice_row, number));
        format!(
            "{}\n{}\n",
            self.layout.invoice_header,
            Vec::from_iter(rows.chain(self.payment_rows.clone())).join("\n")
        )
    }

    #[track_caller]
    fn assert_agreement(&self, node: &TestNode) {
        let expected = self.invoices.iter().map(|(number, invoice)| (number.clone(), invoice.open_amount)).collect();
        assert_eq!(read_open_amounts(node, &[]), expected);
    }
}

/// The mill sells to the bakery and the deli, and buys from the farm and the deli. The farm buys from the bakery.
/// The two bank payments are dated `payment_age_days` before the import, and need a decision if they `are_doubtful`.
fn run_month(layout: Layout, payment_age_days: i64, are_doubtful: bool) {
    // The postings of one UTC day are merged, so a run must not span midnight.
    let is_near_midnight = || 86_400 - Timestamp::now().as_second() % 86_400 < MAX_RUN_DURATION.as_secs() as i64;
    wait_with_timeout("midnight has passed", 2 * MAX_RUN_DURATION, || !is_near_midnight());
    let [mill, bakery, deli, farm] = &["Mill", "Bakery", "Deli", "Farm"].map(TestNode::launch);
    let partners = [(bakery, "BAK01"), (deli, "DEL01"), (farm, "FAR01")].map(|(peer, account_code)| {
        let trustline = open_trustline(mill, peer);
        mill.run_json(&["account", &peer.config.name, account_code]);
        (peer, trustline)
    });
    let wait_for_partners = || partners.map(|(peer, trustline)| wait_for_agreement(mill, peer, trustline));
    let mut accounts = Accounts { layout, invoices: BTreeMap::new(), payment_rows: Vec::new() };
    for (account_code, number, total) in
        [("BAK01", "S-101", "120"), ("BAK01", "S-102", "300"), ("DEL01", "S-103", "80")]
    {
        accounts.add_invoice(account_code, number, total);
    }
    assert_eq!(import_file(mill, "import", &accounts.export_sales()), ["saved"; 3]);

    for (supplier, account_code, number, total) in [(farm, "FAR01", "F-1", "500"), (deli, "DEL01", "D-1", "30.50")] {
        supplier.run_json(&["invoice", "Mill", number, total]);
        accounts.add_invoice(account_code, number, &format!("-{total}"));
    }
    let last_edge = open_trustline(bakery, farm);
    for cleared_amount in ["50.00", "100.00", "150.00"] {
        bakery.post_invoice(last_edge, cleared_amount, "50").unwrap();
        let expected = json!({"receivable": cleared_amount, "payable": cleared_amount, "bilateral": "30.50"});
        wait_until("the loop is cleared", || mill.run_json(&["cleared"])["total"] == expected);
    }
    wait_for_partners();
    accounts.book_set_offs(mill);
    accounts.assert_agreement(mill);

    bakery.run_json(&["announce-payment", "Mill", "TRANSFER-7", "--amount", "200", "--invoice", "S-102"]);
    wait_for_partners();
    let time = Timestamp::now() - (24 * payment_age_days).hours();
    let statement = "value_date,counterparty,amount,reference\nDATE,Bakery,200.00,TRANSFER-7\n\
                     DATE,Deli,49.50,Invoice S-103\n";
    let statement = statement.replace("DATE", &time.strftime("%F").to_string());
    if are_doubtful {
        record_open_rows(mill, &statement);
    } else {
        assert_eq!(import_file(mill, "bank-statement", &statement), ["saved"; 2]);
    }
    accounts.book_receipt("BAK01", "S-102", "200", time);
    accounts.book_receipt("DEL01", "S-103", "49.50", time);

    accounts.add_invoice("DEL01", "S-104", "45");
    import_file(mill, "import", &accounts.export_sales());
    wait_for_partners();
    accounts.assert_agreement(mill);
    assert_eq!(read_open_amounts(bakery, &[("status", "unpaid")]), [("S-102".into(), parse_amount("-70"))].into());
    assert_eq!(mill.run_json(&["attention"])["items"], json!([]));
    assert_one_posting_per_counterparty_and_day(mill);
}

/// Imports `statement`, checks that both rows are open because they may be deducted, and records them.
fn record_open_rows(node: &TestNode, statement: &str) {
    let report: Value = node.client.post_bytes("/v1/bank-statements", &[], statement.as_bytes()).unwrap();
    let rows = report["items"].as_array().unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row["state"])), ["unmatched"; 2]);
    for row in rows {
        let [peer, transfer, message] = ["peer_name", "transfer", "message"].map(|field| row[field].as_str().unwrap());
        assert!(message.contains("deducted"), "{message}");
        node.run_json(&["confirm-payment", peer, transfer, "--transfer", transfer]);
    }
}

fn assert_one_posting_per_counterparty_and_day(node: &TestNode) {
    let statement = node.run_json(&["statement", "set-offs"]);
    let lifts = statement["movements"].as_array().unwrap().iter().filter(|movement| movement["kind"] == "set_off");
    let get_key = |lift: &Value| format!("{:.10} {}", lift["booked_at"].as_str().unwrap(), lift["trustline_id"]);
    let keys: Vec<_> = lifts.map(get_key).collect();
    let posting_count = get_stdout(node.build_command(&["journal"])).matches("    assets:set-offs").count();
    assert_eq!(posting_count, BTreeSet::from_iter(&keys).len());
    assert!(posting_count < keys.len());
}

#[test]
fn a_month_with_xero_agrees() {
    let layout = Layout {
        name: "xero",
        invoice_header: "ContactName,InvoiceNumber,InvoiceDate,Total,InvoiceAmountDue,Currency,Type",
        invoice_row: "CODE,NUMBER,2027-01-04,TOTAL,OPEN,EUR,Sales invoice",
        receipt_row: None,
        parse_payment: |cells| Some((cells[2], cells[4], parse_amount(cells[1]))),
    };
    run_month(layout, 2, false);
}

#[test]
fn a_month_with_quickbooks_agrees() {
    let layout = Layout {
        name: "quickbooks",
        invoice_header: "Date,Transaction Type,Num,Customer,Amount,Open Balance",
        invoice_row: "12/28/2026,Invoice,NUMBER,CODE,TOTAL,OPEN",
        receipt_row: None,
        parse_payment: |cells| {
            (cells[2] != "1250").then(|| (cells[6], cells[5], parse_amount(cells[4]) - parse_amount(cells[3])))
        },
    };
    run_month(layout, 2, false);
}

#[test]
fn a_month_with_sage_agrees() {
    let layout = Layout {
        name: "sage",
        invoice_header: "Type,Account Reference,Nominal A/C Ref,Dept,Date,Reference,Details,Net Amount,T/C,Tax Amount",
        invoice_row: "SI,CODE,4000,0,04/01/2027,NUMBER,Flour,TOTAL,T0,0.00",
        receipt_row: Some("SR,CODE,1200,0,DATE,BACS,NUMBER,TOTAL,T9,0.00"),
        parse_payment: |cells| {
            let amount = parse_amount(cells[7]);
            Some((cells[1], cells[6], if cells[0] == "SA" { amount } else { -amount }))
        },
    };
    run_month(layout, 2, false);
}

/// It has no totals.
const ODOO_LAYOUT: Layout = Layout {
    name: "odoo",
    invoice_header: "Number,Partner,Invoice/Bill Date,Amount Due,Status,Type",
    invoice_row: "NUMBER,CODE,2027-01-04,OPEN,Posted,Customer Invoice",
    receipt_row: None,
    parse_payment: |cells| Some((cells[2], cells[1], parse_amount(cells[3]))),
};

#[test]
fn a_month_with_odoo_agrees() {
    run_month(ODOO_LAYOUT, 0, false);
}

/// The inputs are those of invoices for 500 and 129.50 whose export has deducted these payments.
#[test]
fn a_month_with_odoo_asks_about_payments_that_precede_the_import_and_then_agrees() {
    run_month(ODOO_LAYOUT, 2, true);
}
