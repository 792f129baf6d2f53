//! Posted invoices whose customer or currency the accounting program has changed.

use super::*;

const HEADER: &str = "customer,number,date,total,open amount,currency";

/// Returns the bakery's debts after `rows` have followed the import of its invoice `INV-101` of 1,000.
fn import_later_rows(rows: &str) -> (i64, i64) {
    let mut mill = Mill::new();
    mill.import_file(&format!("{HEADER}\nBakery,INV-101,2026-12-20,1000,1000,EUR"), "");
    mill.import_file(&format!("{HEADER}\n{rows}"), "");
    assert!(rows.starts_with("Deli") || mill.commands.is_empty(), "{rows}");
    mill.get_debts()
}

#[test]
fn holds_an_invoice_whose_row_has_another_customer_or_currency() {
    for row in [
        "Deli,INV-101,2026-12-20,1000,0,EUR",
        "Deli,INV-101,2026-12-20,1000,1100,EUR",
        "Bakery North,INV-101,2026-12-20,1000,400,EUR",
        "Stranger,INV-101,2026-12-20,1000,1000,EUR",
        "Bakery,INV-101,2026-12-20,1000,1000,USD",
    ] {
        assert_eq!(import_later_rows(row), (1000, 0), "{row}");
    }
}

#[test]
fn holds_no_invoice_for_the_row_of_another_one() {
    for rows in [
        "Deli,INV-101,2026-12-20,900,0,EUR",
        "Deli,INV-101,2026-12-20,1000,0,EUR\nBakery,INV-101,2026-12-20,1000,1000,EUR",
        "Stranger,INV-101,2026-12-20,1000,400,EUR\nBakery,INV-101,2026-12-20,1000,1000,EUR",
        "Stranger,INV-101,2026-12-21,1000,400,EUR",
        "Stranger,INV-101,2026-12-20,1000,1000,USD",
        // The owner has converted the amount.
        "Bakery,INV-101,2026-12-20,1100,1100,USD",
    ] {
        assert_eq!(import_later_rows(rows), (1000, 1000), "{rows}");
    }
}

/// The files are the same for two invoices of a firm that numbers them for each customer.
#[test]
#[should_panic(expected = "bug 488")]
fn holds_an_invoice_whose_row_has_another_customer_and_date() {
    assert_eq!(
        import_later_rows("Deli,INV-101,2026-12-25,1000,1000,EUR"),
        (1000, 0),
        "bug 488: moved debt is clearable"
    );
}

#[test]
fn holds_a_reduced_invoice_whose_row_has_another_customer() {
    for (row, expected_units) in [
        ("Deli,INV-101,2026-12-20,1000,0", 0),
        ("Stranger,INV-101,2026-12-20,1000,100", 0),
        ("Stranger,INV-101,2026-12-20,1000,0", 0),
        ("Deli,INV-101,2026-12-20,900,0", 600),
    ] {
        let mut mill = Mill::new();
        mill.import_file(&format!("{HEADER}\nBakery,INV-101,2026-12-20,1000,600,EUR"), "");
        mill.import_file(&format!("{HEADER}\n{row},EUR"), "");
        assert_eq!(mill.get_debts(), (600, expected_units), "{row}");
    }
}

#[test]
fn holds_no_invoice_whose_e_invoice_has_the_legal_name_of_its_customer() {
    let mut mill = Mill::new();
    mill.import_file(&format!("{HEADER}\nBakery,INV-101,2026-12-20,500,500,EUR"), "");
    mill.import_file(&build_ubl(380, "INV-101", 500, &[]).replace("Bakery", "J. Smith and Sons Limited"), "");
    assert_eq!(mill.get_debts(), (500, 500));
}
