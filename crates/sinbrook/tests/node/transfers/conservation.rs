//! Each amount of a row is booked once, open or dismissed.

use serde_json::{Value, json};

use super::files::{Transaction, get_date, write_csv};
use super::fixture::{Mill, parse_units};

#[test]
fn used_reference_does_not_close_another_transfer() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 500, "flour"), (9, 300, "flour"), (15, 500, "flour")]);
    let record = |transfer: &Value| mill.type_payment("flour", json!({"transfer": transfer["id"]}));
    let transfers = mill.list_transfers();
    assert_eq!([2, 2, 1, 0].map(|index| record(&transfers[index])), ["new", "repeat", "conflict", "conflict"]);
    assert_eq!((mill.list_open_amounts(), mill.get_debts()), (vec![500, 300], (1200, 400)));
}

#[test]
fn two_views_of_an_open_credit_do_not_become_duplicates_of_each_other() {
    let mill = Mill::launch();
    let write_file = |column, day| format!("{column},payer,amount,reference\n{},Corner Bakery,70,INV-7", get_date(day));
    let files = [write_file("value_date", 1), write_file("booking_date", 2)];
    assert_eq!(files.each_ref().map(|file| mill.import_file(file)), ["unmatched"; 2]);
    mill.node.post_invoice(mill.trustline, "INV-7", "70").unwrap();
    assert_eq!(mill.import_file(&files[0]), "saved");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "duplicate"), "new");
    assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1700, 1700)));
}

#[test]
fn payment_of_a_part_leaves_the_rest_open_and_held() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 500, "thanks")]);
    let transfer = &mill.list_transfers()[0];
    let fields = json!({"transfer": transfer["id"], "amount": "200"});
    assert_eq!(mill.type_payment(transfer["number"].as_str().unwrap(), fields), "new");
    assert_eq!(mill.import_rows(&[(1, 500, "thanks")]), "unmatched");
    assert_eq!((mill.list_open_amounts(), mill.get_debts()), (vec![300], (1500, 1200)));
    assert_eq!(mill.type_payment("P-2", json!({"transfer": transfer["id"], "amount": "301"})), "needs_confirmation");
    assert_eq!(mill.record_transfer(&mill.list_transfers()[0], None), "new");
    assert_eq!((mill.import_rows(&[(1, 500, "thanks")]).as_str(), mill.get_debts()), ("already_saved", (1200, 1200)));

    assert_eq!(mill.import_rows(&[(4, -500, "Returned payment")]), "unmatched");
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "returned"), "new");
    assert_eq!(mill.get_debts(), (1700, 1700));
}

#[test]
fn duplicate_takes_only_what_each_payment_has() {
    let mill = Mill::launch();
    for (number, amount) in [("P-1", "400"), ("P-2", "300")] {
        mill.type_payment(number, json!({"amount": amount, "invoices": ["2027"]}));
    }
    assert_eq!(mill.import_rows(&[(1, 900, "Invoice 2027")]), "unmatched");
    for open_amount in [500, 200] {
        assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "duplicate"), "new");
        assert_eq!((mill.list_open_amounts(), mill.get_debts()), (vec![open_amount], (1000, 1000 - open_amount)));
    }
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "duplicate"), "invalid");
}

#[test]
fn one_payment_or_row_is_no_duplicate_of_two_rows_of_a_file() {
    for is_typed in [false, true] {
        let mill = Mill::launch();
        match is_typed {
            true => mill.type_payment("P-1", json!({"amount": "100", "invoices": ["INV-1041"]})),
            false => mill.import_rows(&[(1, 100, "INV-1041")]),
        };
        assert_eq!(mill.import_rows(&[(2, 100, "INV-1041 a"), (3, 100, "INV-1041 b")]), "unmatched unmatched");
        let results = mill.list_transfers().into_iter().map(|transfer| mill.resolve_transfer(&transfer, "duplicate"));
        assert_eq!(results.collect::<Vec<_>>(), ["new", "invalid"]);
        assert_eq!((mill.list_open_amounts(), mill.get_debts()), (vec![100], (1600, 1500)));
    }
}

#[test]
fn shares_of_a_row_for_two_customers_add_up_to_it() {
    for (amount, expected_shares, expected_balances) in [(400, [330, 70], [1370, 0]), (320, [300, 70], [1400, 50])] {
        let mill = Mill::launch();
        let (_deli, trustline) = mill.launch_deli(70);
        let file = write_csv(&[Transaction::new(1, amount, "INV-1042 INV-7")]);
        let report: Value = mill.node.client.post_bytes("/v1/bank-statements", &[], file.as_bytes()).unwrap();
        let mut rows = report["items"].as_array().unwrap().clone();
        rows.sort_by_key(|row| row["peer_name"].to_string());
        assert_eq!([0, 1].map(|index| parse_units(&rows[index]["amount"])), expected_shares);
        let whole_row = json!({"transfer": rows[0]["transfer"], "amount": amount.to_string()});
        assert_eq!(mill.type_payment("P-1", whole_row), "needs_confirmation");
        for row in rows {
            let [peer, id] = ["peer_name", "transfer"].map(|field| row[field].as_str().unwrap());
            mill.node.run_json(&["confirm-payment", peer, "P-1", "--transfer", id]);
        }
        let balances = [mill.get_debts().0, mill.node.get_trustline(trustline).unwrap().balance.0 / 100];
        assert_eq!((balances, mill.list_transfers()), (expected_balances, Vec::new()));
    }
}

#[test]
fn foreign_credit_needs_its_value_in_the_own_currency() {
    let mill = Mill::launch();
    let file = format!("date,payer,amount,currency,reference\n{},Corner Bakery,300,USD,INV-1041", get_date(1));
    assert_eq!(mill.import_file(&file), "refused");
    let transfer = &mill.list_transfers()[0];
    assert_eq!([&transfer["amount"], &transfer["currency"]], ["300.00", "USD"]);
    let record = |amount: Option<&str>| mill.type_payment("P-1", json!({"transfer": transfer["id"], "amount": amount}));
    let results = [None, Some("300"), Some("500"), Some("275")].map(record);
    assert_eq!(results, ["invalid", "needs_confirmation", "needs_confirmation", "new"]);
    assert_eq!((mill.list_transfers(), mill.get_debts()), (Vec::new(), (1425, 1425)));
}

#[test]
fn payment_records_its_transfer_only_if_its_batch_saves_it() {
    let mill = Mill::launch();
    mill.import_rows(&[(1, 40, "deposit")]);
    let payment = json!({
        "kind": "payment", "trustline_id": mill.trustline, "number": "P-1", "invoices": ["INV-7"],
        "transfer": mill.list_transfers()[0]["id"],
    });
    let invoice = json!({"kind": "invoice", "trustline_id": mill.trustline, "number": "INV-7", "amount": "100"});
    for (items, open_amounts) in [(json!([payment]), vec![40]), (json!([invoice, payment]), Vec::new())] {
        mill.node.client.post::<Value>("/v1/documents/batch", &json!({"items": items})).unwrap();
        assert_eq!(mill.list_open_amounts(), open_amounts);
    }
    assert_eq!(mill.get_debts(), (1760, 1760));
}
