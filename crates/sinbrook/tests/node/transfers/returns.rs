//! A return restores its debt once, in whichever order it and its credit arrive.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::files::{FIRST_ACCOUNT, Transaction, get_date, write_camt, write_csv};
use super::fixture::{Mill, parse_units};
use crate::support::{TestNode, wait_until};

fn write_anonymous_return(day: i64, amount: i64) -> String {
    write_csv(&[Transaction { party: "", ..Transaction::new(day, -amount, "Returned cheque 123") }])
}

fn type_cheque(mill: &Mill) -> String {
    mill.type_payment("P-1", json!({"amount": "500", "invoices": ["INV-1041"], "value_date": get_date(2)}))
}

#[test]
fn credit_that_replaces_a_returned_typed_payment_is_other_money() {
    let mill = Mill::launch();
    type_cheque(&mill);
    mill.import_rows(&[(3, -500, "Return INV-1041")]);
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    assert_ne!(mill.import_rows(&[(5, 500, "INV-1041")]), "already_saved");
    assert_eq!(mill.get_debts().1, 1200);
    assert_eq!(
        mill.import_rows(&[(1, 500, "INV-1041"), (5, 500, "INV-1041")]).split(' ').next(),
        Some("already_saved")
    );
}

#[test]
fn return_without_a_party_finds_its_credit_or_payment_in_either_order() {
    for (is_typed, is_return_first) in [(false, true), (true, true), (true, false)] {
        let mill = Mill::launch();
        let import_return = || drop(mill.import_file(&write_anonymous_return(4, 500)));
        is_return_first.then(import_return);
        if is_typed {
            type_cheque(&mill)
        } else {
            mill.import_rows(&[(1, 500, "INV-1041")])
        };
        (!is_return_first).then(import_return);
        assert_eq!(mill.list_open_amounts()[0], -500);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
        assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1700, 1700)));
    }
}

#[test]
fn return_that_a_restored_node_sees_in_another_format_is_a_duplicate() {
    let mut mill = Mill::launch();
    mill.import_rows(&[(1, 500, "INV-1041")]);
    let (backup, debit) =
        (mill.write_backup(), [Transaction { is_return: true, ..Transaction::new(3, -500, "INV-1041") }]);
    mill.import_file(&write_camt(FIRST_ACCOUNT, &debit));
    mill.resolve_transfer(&mill.list_transfers()[0], "returned");
    mill.restore_backup(&backup, "");
    assert_eq!(mill.get_debts(), (1700, 1700));
    mill.import_file(&write_csv(&debit));
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "duplicate"), "new");
    assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1700, 1700)));
}

#[test]
fn return_follows_its_credit_to_the_firm_at_which_it_was_recorded() {
    let mill = Mill::launch();
    let (_deli, trustline) = mill.launch_deli(300);
    mill.import_rows(&[(1, 300, "for our sister firm")]);
    mill.record_at_deli();
    assert_eq!(mill.get_debts(), (1700, 1700));
    assert_eq!(mill.import_rows(&[(3, -300, "MD06")]), "unmatched");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    assert_eq!((mill.node.get_trustline(trustline).unwrap().balance.0, mill.get_debts().0), (30_000, 1700));
}

#[test]
fn unmarked_camt_debit_stops_its_credit_until_it_is_dismissed() {
    let mill = Mill::launch();
    let file = write_camt(FIRST_ACCOUNT, &[Transaction::new(1, 500, "INV-1041"), Transaction::new(3, -500, "back")]);
    assert_eq!((mill.import_file(&file).as_str(), mill.get_debts()), ("unmatched unmatched", (1700, 1200)));
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    assert_eq!((mill.import_file(&file).as_str(), mill.get_debts()), ("saved", (1200, 1200)));
}

#[test]
fn changed_status_of_a_booked_credit_opens_a_return() {
    for (status, resolution, expected_debt) in
        [("Reversed", "returned", 1700), ("Reversed", "dismiss", 1200), ("Cancelled", "returned", 1700)]
    {
        let mill = Mill::launch();
        let import_status = |status| {
            mill.import_file(&format!(
                "Date,Name,Text,Amount,Status\n{},Corner Bakery,INV-1041,500,{status}",
                get_date(1)
            ))
        };
        assert_eq!(
            ["Completed", "Pending", status, status].map(import_status),
            ["saved", "", "unmatched", "unmatched"]
        );
        assert_eq!(mill.list_open_amounts(), [-500]);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], resolution), "new");
        import_status(status);
        assert_eq!((mill.list_transfers(), mill.get_debts().0), (Vec::new(), expected_debt));
    }
}

#[test]
fn return_after_a_dismissed_debit_finds_its_credit() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 500, "INV-1041")]);
    mill.import_rows(&[(2, -500, "catering")]);
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    assert_eq!(mill.import_rows(&[(5, -500, "Recall INV-1041")]), "unmatched");
    assert_eq!(
        (mill.resolve_transfer(&mill.list_transfers()[0], "returned").as_str(), mill.get_debts().0),
        ("new", 1700)
    );
}

#[test]
fn return_that_fits_two_payers_follows_its_text_or_is_listed_for_both() {
    for (text, expected_count) in [("Unpaid cheque 731", 1), ("Unpaid cheque", 2)] {
        let mill = Mill::launch();
        let (_deli, trustline) = mill.launch_deli(500);
        let deli_credit = Transaction { party: "Deli", ..Transaction::new(2, 500, "INV-7") };
        mill.import_file(&write_csv(&[Transaction::new(1, 500, "Cheque 731 INV-1041"), deli_credit]));
        mill.import_file(&write_csv(&[Transaction { party: "Town Bank", ..Transaction::new(4, -500, text) }]));
        let transfers = mill.list_transfers();
        assert_eq!(transfers.len(), expected_count);
        let transfer = transfers.iter().find(|transfer| transfer["peer_name"] == "Corner Bakery").unwrap();
        assert_eq!((mill.resolve_transfer(transfer, "returned").as_str(), mill.list_transfers()), ("new", Vec::new()));
        assert_eq!((mill.get_debts().0, mill.node.get_trustline(trustline).unwrap().balance.0), (1700, 0));
    }
}

#[test]
fn credit_with_a_word_for_a_return_is_open_unless_it_names_a_debt_of_this_firm() {
    let mill = Mill::launch();
    assert_eq!(mill.import_rows(&[(1, 500, "replaces the returned payment")]), "unmatched");
    assert_eq!(mill.get_debts(), (1700, 1200));
    mill.post_bill(30);
    assert_eq!(mill.import_rows(&[(2, 30, "returned payment B-1")]), "");
}

/// Decides `returned` for each listed debit that offers it, and returns how many decisions that took.
pub fn confirm_returns(mill: &Mill) -> usize {
    let is_paired = |transfer: &Value| {
        parse_units(&transfer["amount"]) < 0 && transfer["resolutions"].as_array().unwrap().contains(&json!("returned"))
    };
    let debits = std::iter::from_fn(|| mill.list_transfers().into_iter().find(is_paired));
    debits.map(|debit| assert_eq!(mill.resolve_transfer(&debit, "returned"), "new", "{debit}")).count()
}

/// Records each listed credit on its own trustline.
pub fn record_credits(mill: &Mill) {
    for credit in mill.list_transfers().iter().filter(|transfer| parse_units(&transfer["amount"]) > 0) {
        let [peer, id] = ["trustline_id", "id"].map(|field| credit[field].as_str().unwrap());
        mill.node.run_json(&["confirm-payment", peer, "P-1", "--transfer", id, "--yes"]);
    }
}

pub fn import_party_row(mill: &Mill, party: &'static str, (day, amount, text): (i64, i64, &str)) -> String {
    mill.import_file(&write_csv(&[Transaction { party, ..Transaction::new(day, amount, text) }]))
}

/// Imports an export of the bakery. `amounts` are the cells of `columns`, for each invoice.
fn import_export(mill: &Mill, columns: &str, amounts: &[(&str, &str)]) -> Vec<String> {
    let rows = amounts.iter().map(|(number, cells)| format!("\nCorner Bakery,{number},{},{cells}", get_date(0)));
    let text = format!("customer,number,date,{columns}{}", rows.collect::<String>());
    let report: Value = mill.node.client.post_bytes("/v1/imports", &[], text.as_bytes()).unwrap();
    report["items"].as_array().unwrap().iter().map(|item| item["state"].as_str().unwrap().into()).collect()
}

#[test]
fn return_restores_a_dismissed_credit_that_an_export_without_totals_has_deducted() {
    for is_one_file in [false, true] {
        let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
        import_export(&mill, "open_amount", &[("INV-1", "600")]);
        let rows = [(17, 400, "INV-1"), (22, -400, "Returned payment INV-1")];
        mill.import_rows(&rows[..1 + usize::from(is_one_file)]);
        if is_one_file {
            assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "invalid");
        }
        mill.resolve_transfer(mill.list_transfers().last().unwrap(), "dismiss");
        mill.import_rows(&rows);
        assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (1001, 1001)));
        assert_eq!(import_export(&mill, "open_amount", &[("INV-1", "1000")]), ["already_saved"]);
        assert_eq!(mill.get_debts(), (1001, 1001));
    }
}

#[test]
fn return_restores_nothing_for_a_credit_that_has_lowered_no_debt() {
    // The first credit follows the import, and the owner closes the second one without dismissing it.
    for (day, resolution) in [(29, "dismiss"), (17, "returned")] {
        let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
        import_export(&mill, "open_amount", &[("INV-1", "600")]);
        mill.import_rows(&[(day, 400, "INV-1"), (31, -400, "Returned payment INV-1")]);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[1], resolution), "new");
        confirm_returns(&mill);
        assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (601, 601)));
    }
}

#[test]
fn return_restores_an_unnamed_credit_only_if_the_owner_says_that_it_was_deducted() {
    for (resolution, debt) in [("dismiss", 1001), ("returned", 601)] {
        let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
        import_export(&mill, "open_amount", &[("INV-1", "600")]);
        mill.import_rows(&[(17, 400, "Thanks"), (22, -400, "Returned payment")]);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "invalid");
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[1], resolution), "new");
        confirm_returns(&mill);
        assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (debt, debt)));
    }
}

#[test]
fn return_restores_nothing_for_a_dismissed_credit_whose_invoice_was_never_posted() {
    for (columns, cells) in
        [("open_amount", "600"), ("open_amount,total", "600,1100"), ("open_amount,total", "600,1000")]
    {
        let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
        import_export(&mill, columns, &[("INV-1", cells)]);
        mill.import_rows(&[(17, 400, "Thanks")]);
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
        mill.import_rows(&[(22, -400, "Returned payment")]);
        assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (601, 601)));
    }
}

#[test]
fn returns_of_two_dismissed_credits_restore_one_deduction_once() {
    let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
    mill.import_rows(&[(10, 400, "INV-1"), (17, 400, "INV-1")]);
    import_export(&mill, "open_amount,total", &[("INV-1", "600,1020")]);
    mill.list_transfers().iter().for_each(|credit| assert_eq!(mill.resolve_transfer(credit, "dismiss"), "new"));
    mill.import_rows(&[(22, -400, "Returned payment INV-1"), (23, -400, "Returned payment INV-1")]);
    assert_eq!((confirm_returns(&mill), mill.get_debts()), (2, (1001, 1001)));
}

#[test]
fn return_of_a_credit_for_two_customers_restores_both_debts() {
    for (party, is_return_first) in
        [("Holding AG", false), ("Corner Bakery", false), ("Holding AG", true), ("Corner Bakery", true)]
    {
        let mill = Mill::launch();
        let (_deli, trustline) = mill.launch_deli(300);
        let import_return = || drop(import_party_row(&mill, party, (6, -800, "Returned payment")));
        is_return_first.then(import_return);
        import_party_row(&mill, party, (2, 800, "INV-1041 INV-7"));
        record_credits(&mill);
        import_return();
        assert_eq!(confirm_returns(&mill), 2, "{party} {is_return_first}");
        import_return();
        assert_eq!((mill.list_transfers(), mill.get_debts().0), (Vec::new(), 1700));
        assert_eq!(mill.node.get_trustline(trustline).unwrap().balance.0, 30_000);
    }
}

#[test]
fn return_restores_each_payment_as_which_its_cheque_was_typed() {
    for (party, text, amounts) in [
        ("Corner Bakery", "Returned cheque", &[500, 300][..]),
        ("Corner Bakery", "Returned cheque 2027", &[790, 10]),
        ("J Smith", "Returned cheque", &[210, 200, 200, 190]),
    ] {
        let mill = Mill::launch();
        for (index, amount) in amounts.iter().enumerate() {
            let fields = json!({"amount": amount.to_string(), "invoices": ["2027"], "value_date": get_date(2)});
            assert_eq!(mill.type_payment(&format!("cheque part {index}"), fields), "new");
        }
        assert_eq!(import_party_row(&mill, party, (6, -800, text)), "unmatched");
        mill.resolve_transfer(&mill.list_transfers()[0], "returned");
        assert_eq!(import_party_row(&mill, party, (6, -800, text)), "unmatched");
        assert_eq!(confirm_returns(&mill), amounts.len() - 1);
        assert_eq!(import_party_row(&mill, party, (6, -800, text)), "already_saved");
        assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1700, 1700)));
    }
}

#[test]
fn excess_of_a_return_stays_open_unless_it_is_a_charge() {
    for (amount, expected_rests) in [(-530, vec![]), (-700, vec![-200])] {
        let mut mill = Mill::launch();
        let rows = [(1, 500, "INV-1041"), (4, amount, "Returned payment")];
        mill.import_rows(&rows[..1]);
        mill.import_rows(&rows);
        assert_eq!((confirm_returns(&mill), mill.get_debts().0), (1, 1700));
        assert_eq!(mill.list_open_amounts(), expected_rests);
        mill.delete_files("transfers.sqlite");
        mill.node.start();
        mill.get_debts();
        mill.import_rows(&rows);
        assert_eq!((mill.list_open_amounts(), mill.get_debts().0), (expected_rests, 1700));
    }
}

#[test]
fn marked_return_of_a_typed_payment_is_listed_whichever_party_it_names() {
    for is_return_first in [false, true] {
        let mill = Mill::launch();
        let import_return = || drop(import_party_row(&mill, "J Smith", (4, -500, "Returned payment")));
        is_return_first.then(import_return);
        type_cheque(&mill);
        (!is_return_first).then(import_return);
        assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (1700, 1700)));
    }
}

#[test]
fn debit_to_another_payer_is_listed_without_a_mark() {
    let mill = Mill::launch();
    import_party_row(&mill, "J Smith", (1, 500, "INV-1041"));
    mill.record_transfer(&mill.list_transfers()[0], None);
    assert_eq!(import_party_row(&mill, "J Smith", (4, -500, "sent in error")), "unmatched");
    assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (1700, 1700)));
}

#[test]
fn debits_that_return_nothing_are_skipped() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 300, "INV-1042")]);
    type_cheque(&mill);
    for (party, amount, text) in [
        ("J Smith", -500, "Wages"),
        ("", -500, "Tax"),
        ("Flour Ltd", -300, "Returned payment"),
        ("Flour Ltd", -100, "Refund"),
        ("Town Bank", -45, "Fee INV-1042"),
        ("Corner Bakery", -9, "Fee INV-1042"),
        ("Corner Bakery", -120, "Catering"),
        ("Corner Bakery", -650, "Catering"),
    ] {
        assert_eq!(import_party_row(&mill, party, (4, amount, text)), "", "{party} {amount} {text}");
    }
}

#[test]
fn refund_of_a_part_of_a_credit_restores_only_that_part() {
    for (amount, text, is_recorded) in [
        (-900, "Refund INV-1", true),
        (-900, "Refund INV-1", false),
        (-990, "Returned payment", true),
        (-100, "Refund of overpayment", true),
    ] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 100), ("INV-2", 2000)]);
        mill.import_rows(&[(1, 1000, "INV-1")]);
        is_recorded.then(|| mill.record_transfer(&mill.list_transfers()[0], Some("record")));
        assert_eq!(mill.import_rows(&[(4, amount, text)]), "unmatched");
        assert_eq!(confirm_returns(&mill), 1);
        if !is_recorded {
            assert_eq!(mill.list_open_amounts(), [1000 + amount]);
            mill.record_transfer(&mill.list_transfers()[0], None);
        }
        assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1100 - amount, 1100 - amount)));
        if amount != -990 {
            let cells = format!("2000,{}", 1100 - amount);
            import_export(&mill, "total,open_amount", &[("INV-1", "100,0"), ("INV-2", &cells)]);
            assert_eq!(mill.get_debts(), (1100 - amount, 1100 - amount), "{amount} {text}");
        }
    }
}

#[test]
fn returns_of_one_credit_restore_at_most_its_amount() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 800, "INV-1041 INV-1042")]);
    assert_eq!(mill.import_rows(&[(3, -300, "Sent back INV-1042")]), "unmatched");
    assert_eq!((confirm_returns(&mill), mill.get_debts().0), (1, 1200));
    mill.import_rows(&[(5, -800, "Returned payment")]);
    assert_eq!((confirm_returns(&mill), mill.list_open_amounts()), (1, vec![-300]));
    import_export(&mill, "total,open_amount", &[("INV-1041", "500,500"), ("INV-1042", "300,300")]);
    assert_eq!(mill.get_debts(), (1700, 1700));
}

#[test]
fn fee_of_a_return_leaves_the_credit_to_that_return() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 500, "INV-1041")]);
    mill.import_rows(&[(3, -15, "Returned payment fee INV-1041")]);
    mill.import_rows(&[(4, -500, "MD06")]);
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "invalid");
    assert_eq!(mill.get_debts(), (1700, 1700));
}

#[test]
fn return_of_a_part_of_a_recorded_batch_restores_its_debt() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 800, "cheques")]);
    mill.record_transfer(&mill.list_transfers()[0], None);
    mill.import_file(&write_camt(FIRST_ACCOUNT, &[Transaction::new(1, 500, "one"), Transaction::new(1, 300, "two")]));
    mill.list_transfers().iter().for_each(|part| assert_eq!(mill.resolve_transfer(part, "duplicate"), "new"));
    mill.import_rows(&[(4, -300, "Returned cheque")]);
    assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (1200, 1200)));
}

#[test]
fn changed_status_of_a_credit_for_two_customers_returns_each_share() {
    let mill = Mill::launch();
    let (_deli, trustline) = mill.launch_deli(300);
    let import_status = |status| {
        let header = "Date,Name,Text,Amount,Status";
        mill.import_file(&format!("{header}\n{},Holding AG,INV-1041 INV-7,800,{status}", get_date(1)))
    };
    import_status("Completed");
    record_credits(&mill);
    import_status("Reversed");
    assert_eq!((confirm_returns(&mill), mill.list_transfers(), mill.get_debts().0), (2, Vec::new(), 1700));
    assert_eq!(mill.node.get_trustline(trustline).unwrap().balance.0, 30_000);
}

#[test]
fn payments_of_two_customers_fit_only_an_exact_return_of_another_party() {
    for (party, amount, expected_amounts) in
        [("Holding AG", -800, vec![-500, -300]), ("Holding AG", -810, vec![]), ("Corner Bakery", -800, vec![-800])]
    {
        let mill = Mill::launch();
        let (_deli, _) = mill.launch_deli(300);
        type_cheque(&mill);
        let date = get_date(2).to_string();
        mill.node.run_json(&["confirm-payment", "Deli", "P-2", "--unannounced", "--amount=300", "--value-date", &date]);
        import_party_row(&mill, party, (6, amount, "Returned payment"));
        let mut amounts = mill.list_open_amounts();
        amounts.sort();
        assert_eq!(amounts, expected_amounts, "{party} {amount}");
    }
}

#[test]
fn credit_of_another_payer_holds_the_invoice_that_follows_it() {
    for (route, is_restarted) in [("/v1/invoices", false), ("/v1/imports", false), ("/v1/invoices", true)] {
        let mut mill = Mill::launch_with_invoices(&[("INV-1", 10)]);
        mill.post_bill(1010);
        assert_eq!(import_party_row(&mill, "J Smith", (1, 250, "Invoice INV-1043")), "");
        if is_restarted {
            mill.node.stop(Signal::KILL);
            mill.node.start();
        }
        let body = match route {
            "/v1/imports" => "counterparty,number,amount\nCorner Bakery,INV-1043,400".into(),
            _ => json!({"trustline_id": mill.trustline, "number": "INV-1043", "amount": "400"}).to_string(),
        };
        mill.node.client.post_bytes::<Value>(route, &[], body.as_bytes()).unwrap();
        wait_until("the credit is listed", || mill.list_open_amounts() == [250]);
        let invoices = mill.list_items("/v1/invoices");
        let invoice = invoices.iter().find(|invoice| invoice["number"] == "INV-1043").unwrap();
        assert!(parse_units(&invoice["remainder"]) >= 250, "{route}: {invoice}");
        assert_eq!(import_party_row(&mill, "J Smith", (1, 250, "Invoice INV-1043")), "unmatched");
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
        wait_until("the hold is released", || mill.list_items("/v1/holds").is_empty());
        assert_eq!((mill.list_transfers(), mill.get_debts().0), (Vec::new(), -850));
    }
}

#[test]
fn credit_of_another_payer_keeps_no_hold_of_an_invoice_that_it_does_not_name() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 10)]);
    import_party_row(&mill, "J Smith", (1, 250, "Order 1043"));
    mill.node.post_invoice(mill.trustline, "INV-1043", "400").unwrap();
    wait_until("nothing is held", || mill.get_debts() == (410, 410));
    assert_eq!(mill.list_transfers().len(), 0);
}

#[test]
fn customer_announces_and_disputes_restored_debt_by_the_numbers_of_its_invoices() {
    let mill = Mill::launch();
    let count_entries = |node: &TestNode| node.get_trustline(mill.trustline).unwrap().entry_count;
    let wait_for_mill_entries =
        || wait_until("the bakery has the mill's entries", || count_entries(&mill.node) <= count_entries(&mill.bakery));
    mill.import_rows(&[(1, 800, "INV-1041 INV-1042")]);
    mill.import_rows(&[(3, -800, "Returned payment")]);
    confirm_returns(&mill);
    wait_for_mill_entries();
    let issue_hold =
        |kind, number, invoice| mill.issue_document(&mill.bakery, kind, number, json!({"invoices": [invoice]}));
    assert_eq!(["INV-1041"; 2].map(|invoice| issue_hold("announcement", "TX-77", invoice)), ["new", "repeat"]);
    assert_eq!(issue_hold("announcement", "TX-77", "2027"), "conflict");
    wait_until("the announcement holds its part", || mill.get_debts() == (1700, 1200));
    assert_eq!((mill.import_rows(&[(20, 500, "TX-77")]).as_str(), mill.get_debts()), ("saved", (1200, 1200)));
    wait_for_mill_entries();
    assert_eq!(issue_hold("announcement", "TX-77", "INV-1041"), "hold_ended");
    assert_eq!(issue_hold("dispute", "D-1", "INV-1042"), "new");
    wait_until("the dispute holds its part", || mill.get_debts() == (1200, 900));
}

#[test]
fn receipt_of_a_partly_refunded_credit_is_recorded_by_the_payment_of_its_rest() {
    for (receipt_amounts, is_day_book_first, expected_held_amount) in
        [(&[600][..], false, 0), (&[600], true, 0), (&[500], false, 0), (&[600, 600], false, 600)]
    {
        let mill = Mill::launch_with_invoices(&[("INV-1", 500), ("INV-2", 2000)]);
        let rows = receipt_amounts.iter().zip(1..);
        let rows = rows.map(|(amount, index)| format!("\nCorner Bakery,payment,{},R{index},{amount}", get_date(12)));
        let day_book = format!("counterparty,kind,date,number,amount{}", rows.collect::<String>());
        let import_day_book =
            || drop(mill.node.client.post_bytes::<Value>("/v1/imports", &[], day_book.as_bytes()).unwrap());
        is_day_book_first.then(import_day_book);
        mill.import_rows(&[(12, 600, "INV-1"), (15, -100, "Refund INV-1")]);
        assert_eq!(confirm_returns(&mill), 1);
        assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
        (!is_day_book_first).then(import_day_book);
        wait_until("only a second receipt is held", || mill.get_debts() == (2000, 2000 - expected_held_amount));
    }
}

#[test]
fn refund_of_an_old_overpayment_is_listed() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 500), ("INV-2", 2000)]);
    mill.import_rows(&[(-60, 600, "INV-1")]);
    record_credits(&mill);
    assert_eq!(mill.get_debts(), (1900, 1900));
    mill.import_rows(&[(10, -100, "Refund of overpayment INV-1")]);
    assert_eq!(mill.list_open_amounts(), [-100], "bug 3215");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    let rows = [(10, -100, "Refund of overpayment INV-1"), (12, -70, "Refund"), (13, -90, "Flour 4711")];
    mill.import_rows(&rows);
    assert_eq!(mill.list_open_amounts(), [-70]);
}

#[test]
fn refund_of_an_old_overpayment_of_another_payer_is_listed() {
    let mill = Mill::launch_with_invoices(&[("INV-1", 500), ("INV-2", 2000)]);
    import_party_row(&mill, "Holding AG", (-60, 600, "INV-1"));
    record_credits(&mill);
    assert_eq!(mill.get_debts(), (1900, 1900));
    import_party_row(&mill, "Holding AG", (10, -100, "Refund of overpayment INV-1"));
    assert_eq!(mill.list_open_amounts(), [-100], "bug 3220");
}

#[test]
fn refund_to_a_peer_that_has_never_paid_or_to_another_party_is_skipped() {
    let mill = Mill::launch();
    assert_eq!(mill.import_rows(&[(10, -100, "Refund of freight")]), "");
    mill.import_rows(&[(-60, 500, "INV-1041")]);
    assert_eq!(import_party_row(&mill, "J Smith", (11, -80, "Refund of expenses")), "");
    assert_eq!(mill.list_transfers().len(), 0);
}

#[test]
fn refund_to_another_payer_is_listed_without_an_invoice_in_its_text() {
    for day in [-60, 5] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 500), ("INV-2", 2000)]);
        import_party_row(&mill, "Holding AG", (day, 600, "INV-1"));
        record_credits(&mill);
        assert_eq!(import_party_row(&mill, "Holding AG", (9, -40, "Rent")), "");
        assert_eq!(import_party_row(&mill, "J Smith", (9, -100, "Refund INV-1")), "");
        import_party_row(&mill, "Holding AG", (10, -100, "Refund"));
        assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (2000, 2000)), "bug 3220: {day}");
    }
}

#[test]
fn refund_of_several_payments_restores_their_sum_once() {
    for text in ["Refund of duplicate payments", "Ueberzahlung"] {
        let mut mill = Mill::launch_with_invoices(&[("INV-1", 100), ("INV-2", 150), ("INV-3", 1000)]);
        mill.import_rows(&[(1, 100, "INV-1"), (1, 150, "INV-2"), (8, 100, "INV-1"), (9, 150, "INV-2")]);
        for credit in mill.list_transfers() {
            assert_eq!(mill.record_transfer(&credit, Some("record")), "new");
        }
        assert_eq!(mill.get_debts(), (750, 750));
        assert_eq!(mill.import_rows(&[(20, -250, text)]), "unmatched", "bug 2177: {text}");
        assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (1000, 1000)));
        assert_eq!(mill.import_rows(&[(20, -250, text)]), "already_saved");
        mill.delete_files("transfers.sqlite");
        mill.node.start();
        mill.get_debts();
        mill.import_rows(&[(1, 100, "INV-1"), (20, -250, text)]);
        assert_eq!((mill.list_open_amounts(), mill.get_debts()), (vec![], (1000, 1000)));
    }
}

#[test]
fn refund_is_listed_although_both_firms_have_used_its_number() {
    let mill = Mill::launch_with_invoices(&[("INV-101", 100), ("INV-102", 1000)]);
    mill.issue_document(&mill.bakery, "invoice", "INV-101", json!({"amount": "50"}));
    wait_until("the invoice is set off", || mill.get_debts() == (1050, 1050));
    mill.import_rows(&[(1, 50, "INV-101"), (8, 100, "INV-101")]);
    record_credits(&mill);
    assert_eq!(mill.import_rows(&[(9, -50, "INV-101")]), "");
    assert_eq!(mill.import_rows(&[(20, -100, "Refund INV-101")]), "unmatched", "bug 2178");
    assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (1000, 1000)));
}

#[test]
fn export_holds_the_debt_that_the_refund_of_a_credit_note_has_restored() {
    for text in ["Refund CN-1", "Refund"] {
        let mill = Mill::launch_with_invoices(&[("INV-1", 500)]);
        mill.issue_document(&mill.node, "credit_note", "CN-1", json!({"amount": "100"}));
        mill.import_rows(&[(3, -100, text)]);
        assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (500, 500)), "bug 276: {text}");
        assert_eq!(import_export(&mill, "total,open_amount", &[("INV-1", "500,500")]), ["already_saved"]);
        assert_eq!(mill.get_debts(), (500, 500));
        import_export(&mill, "total,open_amount", &[("INV-1", "500,0")]);
        assert_eq!(mill.get_debts(), (500, 0));
    }
}

#[test]
fn return_of_the_later_typed_payments_of_two_customers_restores_both_debts_once() {
    let mill = Mill::launch();
    let (_deli, trustline) = mill.launch_deli(300);
    type_two_payments_after_their_return(&mill);
    assert_eq!(confirm_returns(&mill), 2, "bug 3216");
    mill.import_file(&write_anonymous_return(4, 800));
    assert_eq!((mill.list_open_amounts(), mill.get_debts()), (vec![], (1700, 1700)));
    assert_eq!(mill.node.get_trustline(trustline).unwrap().balance.0, 30_000);
}

fn type_two_payments_after_their_return(mill: &Mill) {
    mill.import_file(&write_anonymous_return(4, 800));
    assert_eq!(type_cheque(mill), "new");
    let options = ["--unannounced", "--amount", "300", "--invoice", "INV-7", "--value-date", &get_date(2).to_string()];
    mill.node.run_json(&[&["confirm-payment", "Deli", "P-2"], &options[..]].concat());
}

#[test]
fn return_without_a_party_finds_the_later_typed_payments_of_two_customers() {
    let mill = Mill::launch();
    let (_deli, _) = mill.launch_deli(300);
    type_two_payments_after_their_return(&mill);
    assert_eq!(mill.list_open_amounts().iter().sum::<i64>(), -800, "bug 3216");
}

#[test]
fn second_import_of_a_return_finds_the_later_typed_payments_of_two_customers() {
    let mill = Mill::launch();
    let (_deli, _) = mill.launch_deli(300);
    type_two_payments_after_their_return(&mill);
    mill.import_file(&write_anonymous_return(4, 800));
    assert_eq!(mill.list_open_amounts().iter().sum::<i64>(), -800);
}

#[test]
fn return_between_an_export_without_totals_and_its_import_restores_the_deduction() {
    let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
    import_export(&mill, "open_amount", &[("INV-1", "600")]);
    mill.import_rows(&[(14, 400, "INV-1"), (17, -400, "Returned payment INV-1")]);
    assert_eq!(mill.resolve_transfer(mill.list_transfers().last().unwrap(), "dismiss"), "new");
    confirm_returns(&mill);
    assert_eq!(mill.get_debts().0, 1001, "bug 3217");
    assert_eq!(import_export(&mill, "open_amount", &[("INV-1", "1000")]), ["already_saved"]);
    assert_eq!(mill.get_debts(), (1001, 1001));
}

#[test]
fn return_that_an_export_without_totals_includes_restores_nothing() {
    for is_one_file in [false, true] {
        let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
        import_export(&mill, "open_amount", &[("INV-1", "1000")]);
        let rows = [(14, 400, "INV-1"), (17, -400, "Returned payment INV-1")];
        if !is_one_file {
            mill.import_rows(&rows[..1]);
            mill.resolve_transfer(&mill.list_transfers()[0], "dismiss");
        }
        mill.import_rows(&rows);
        let transfer = mill.list_transfers().pop().unwrap();
        let (advice, resolution) =
            if is_one_file { ("lacks its return", "returned") } else { ("includes this return", "dismiss") };
        assert!(transfer["message"].as_str().unwrap().contains(advice), "{transfer}");
        assert_eq!(mill.resolve_transfer(&transfer, resolution), "new");
        assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1001, 1001)));
    }
}
