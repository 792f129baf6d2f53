//! Credits for invoices that were never posted. Their return restores nothing, because the next export posts those.

use serde_json::{Value, json};

use super::files::get_date;
use super::fixture::Mill;
use super::returns::confirm_returns;

/// Imports an export with the further `columns`, whose `rows` have a number and those cells.
fn import_export(mill: &Mill, columns: &str, rows: &[(&str, &str)]) -> Value {
    let rows = rows.iter().map(|(number, cells)| format!("Corner Bakery,{number},{},{cells}\n", get_date(0)));
    let text = format!("customer,number,date,{columns}\n{}", rows.collect::<String>());
    mill.node.client.post_bytes("/v1/imports", &[], text.as_bytes()).unwrap()
}

#[test]
fn return_restores_no_deduction_for_a_credit_that_names_an_unposted_invoice() {
    let exports = [("open_amount", "600"), ("open_amount,total", "600,1000")];
    for ((columns, cells), is_one_file) in exports.into_iter().flat_map(|export| [(export, false), (export, true)]) {
        let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
        let rows = [(17, 400, "INV-100"), (22, -400, "Returned payment INV-100")];
        mill.import_rows(&rows[..1]);
        import_export(&mill, columns, &[("INV-101", cells)]);
        is_one_file.then(|| mill.import_rows(&rows));
        assert_eq!(mill.resolve_transfer(mill.list_transfers().last().unwrap(), "dismiss"), "new");
        mill.import_rows(&rows[1..]);
        assert_eq!((confirm_returns(&mill), mill.get_debts()), (1, (601, 601)));
    }
}

/// Returns the debt after the return of a credit that has paid 500 of an unposted invoice and 400 of a posted one, and
/// after the next export.
fn return_credit_for_an_unposted_and_a_posted_invoice() -> i64 {
    let mill = Mill::launch_with_invoices(&[("INV-0", 1)]);
    import_export(&mill, "open_amount", &[("INV-101", "600")]);
    mill.import_rows(&[(17, 900, "INV-100 INV-101")]);
    assert_eq!(mill.resolve_transfer(&mill.list_transfers()[0], "dismiss"), "new");
    mill.import_rows(&[(22, -900, "Returned payment INV-100 INV-101")]);
    assert_eq!(confirm_returns(&mill), 1);
    import_export(&mill, "open_amount", &[("INV-100", "500"), ("INV-101", "1000")]);
    mill.get_debts().0
}

#[test]
fn return_restores_no_part_of_a_credit_that_the_next_export_posts() {
    assert!(return_credit_for_an_unposted_and_a_posted_invoice() <= 1501);
}

#[test]
#[should_panic(expected = "bug 2111")]
fn return_restores_the_deducted_part_of_a_credit_that_also_names_an_unposted_invoice() {
    assert_eq!(return_credit_for_an_unposted_and_a_posted_invoice(), 1501, "bug 2111");
}

#[test]
fn refuses_a_paid_invoice_until_a_restored_log_has_its_payment() {
    let mut mill = Mill::launch();
    let backup = mill.write_backup();
    assert_eq!(mill.type_payment("P-1", json!({"amount": "450", "value_date": get_date(1)})), "new");
    mill.stop_bakery();
    mill.restore_backup(&backup, "");
    let rows = [("INV-1041", "500,500"), ("INV-1042", "300,300"), ("INV-1044", "0,450")];
    let report = import_export(&mill, "open_amount,total", &rows);
    assert_eq!(report["items"][2]["error"]["code"], "catching_up", "bug 2116: {report}");
    mill.bakery.start();
    assert_eq!(mill.get_debts().0, 1250);
    import_export(&mill, "open_amount,total", &rows);
    assert_eq!(mill.get_debts().0, 1700);
}
