//! The parts of an invoice that restores the debt of several invoices.

use super::*;
use crate::import::notes::Note;
use crate::report::closings::ExportScope;
use crate::report::notices::export_notices;
use crate::report::tests::fixture::{build_period, parse_query};

/// Returns a mill whose invoice `R` restores the invoices 1 of 500 and 2 of 300.
fn build_restored_mill() -> Mill {
    let mut mill = Mill::with_invoices("Bakery,1,500\nBakery,2,300");
    mill.issue_document("P-1", build_payment(800, &["1", "2"], None));
    for (original, units) in [("1", 500), ("2", 300)] {
        let Document { number, body } = Note::Restores("R".into(), original.into(), Amount(units * 100)).to_document();
        mill.issue_document(&number, body);
    }
    mill.issue_document("R", build_invoice(800, 0));
    mill
}

#[test]
fn applies_a_payment_of_restored_debt_to_the_part_that_it_names() {
    for (payments, [first_units, second_units], expected_debts) in [
        (&[(300, &["2", "R"][..])][..], [500, 0], (500, 500)),
        (&[(500, &["1", "R"][..])], [0, 300], (300, 300)),
        (&[(300, &["R"][..])], [200, 300], (500, 500)),
        (&[(400, &["2", "1", "R"][..])], [400, 0], (400, 400)),
        (&[(100, &["2", "R"][..]), (50, &["1", "R"]), (120, &["2", "R"])], [450, 80], (530, 530)),
        // The accounting program has further money for invoice 1.
        (&[(300, &["2", "R"][..])], [200, 0], (500, 200)),
        (&[(300, &["2", "R"][..])], [0, 0], (500, 0)),
    ] {
        let mut mill = build_restored_mill();
        for (index, (units, invoices)) in payments.iter().enumerate() {
            mill.issue_document(&format!("Q-{index}"), build_payment(*units, invoices, None));
        }
        mill.import_file(&build_export(&[&format!("1,500,{first_units}"), &format!("2,300,{second_units}")]), "");
        assert_eq!(mill.get_debts(), expected_debts, "{payments:?} {first_units} {second_units}");
    }
}

#[test]
fn holds_further_money_for_a_restored_part_beside_a_set_off_of_another_part() {
    for (open_units, expected_units) in [(200, 600), (150, 550)] {
        let mut mill = build_restored_mill();
        mill.append_lift(100);
        mill.issue_document("Q-1", build_payment(100, &["2", "R"], None));
        mill.import_file(&build_export(&["1,500,500", &format!("2,300,{open_units}")]), "");
        assert_eq!(mill.get_debts(), (600, expected_units), "{open_units}");
    }
}

#[test]
fn exports_a_set_off_of_restored_debt_for_the_parts_that_no_payment_has_named() {
    for (units, named_invoice, expected_rows) in [(300, "2", &["1 400.00"][..]), (200, "1", &["1 300.00", "2 100.00"])]
    {
        let mut mill = build_restored_mill();
        mill.issue_document("Q-1", build_payment(units, &[named_invoice, "R"], None));
        mill.append_lift(400);
        let ((ledger, snapshot), mut output) = (mill.network.read_books(0), Vec::new());
        let scope = ExportScope { link: None, period: build_period(1, 28), statuses: &[], now: mill.network.now };
        export_notices(&snapshot, &ledger, &Default::default(), &scope, &parse_query("layout=xero"), &mut output)
            .unwrap();
        let text = String::from_utf8(output).unwrap();
        let rows = text.lines().skip(1).map(|line| line.split(',').collect::<Vec<_>>());
        let rows: Vec<_> = rows.map(|fields| format!("{} {}", fields[4], fields[1])).collect();
        assert_eq!(rows, expected_rows, "{text}");
    }
}
