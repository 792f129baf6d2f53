//! An accounting program that has nothing but the node's documents and its exported set-offs causes no hold.

use std::collections::BTreeMap;

use proptest::test_runner::RngSeed;
use sinbrook_protocol::Time;

use super::*;
use crate::report::receivables::Receivables;

#[derive(Clone, Debug)]
enum Step {
    Invoice(i64),
    OppositeInvoice(i64),
    OppositeCreditNote(i64),
    Lift(i64),
    Payment(usize, i64),
    /// It names an invoice, or else the program leaves it unapplied.
    CreditNote(Option<usize>, i64),
    /// The program applies its oldest open credit note to an invoice.
    Allocation(usize),
    /// The day ends, and the program books all set-offs.
    Export,
    Import,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let units = || 1..900i64;
    prop_oneof![
        3 => units().prop_map(Step::Invoice),
        2 => units().prop_map(Step::OppositeInvoice),
        1 => (1..100i64).prop_map(Step::OppositeCreditNote),
        1 => (0..8usize).prop_map(Step::Allocation),
        1 => units().prop_map(Step::Lift),
        2 => (0..8usize, 1..300i64).prop_map(|(index, units)| Step::Payment(index, units)),
        1 => (prop::option::of(0..8usize), 1..100i64).prop_map(|(index, units)| Step::CreditNote(index, units)),
        1 => Just(Step::Export),
        2 => Just(Step::Import),
    ]
}

/// The mill's accounting program.
#[derive(Default)]
struct Accounts {
    /// The total and the open units by number. Those of a credit note are negative.
    documents: BTreeMap<String, (i64, i64)>,
    export_time: Time,
}

impl Accounts {
    /// Returns the number of the invoice at `index`, and the units that are open of it both here and on the node.
    fn find_open_invoice(&self, mill: &Mill, index: usize) -> Option<(String, i64)> {
        let (number, (_, open_units)) = self.documents.iter().filter(|(_, (total, _))| *total > 0).nth(index)?;
        let (ledger, snapshot) = mill.network.read_books(0);
        let invoices = Receivables { snapshot: &snapshot, ledger: &ledger }.list_open_documents(LinkId(0)).unwrap();
        let remainder = invoices.iter().find(|invoice| invoice.number == *number)?.remainder;
        Some((number.clone(), (remainder.0 / 100).min(*open_units))).filter(|(_, units)| *units > 0)
    }

    fn book_set_offs(&mut self, mill: &mut Mill) {
        let (ledger, snapshot) = mill.network.read_books(0);
        let receivables = Receivables { snapshot: &snapshot, ledger: &ledger };
        for set_off in receivables.list_reductions(LinkId(0), &Vec::from_iter(1..200)).unwrap() {
            if let Some((total, open_units)) = self.documents.get_mut(&set_off.invoice)
                && set_off.source.is_none()
                && set_off.booked_at > self.export_time
            {
                *open_units -= total.signum() * set_off.amount.0 / 100;
            }
        }
        self.export_time = mill.network.now;
        mill.set_exported_times(Time(0), self.export_time);
        mill.network.advance_days(1);
    }

    fn write_export(&self, has_paid_invoices: bool) -> String {
        let documents =
            self.documents.iter().filter(|(_, (total, open))| has_paid_invoices || *open != 0 || *total < 0);
        let rows: Vec<_> = documents.map(|(number, (total, open))| format!("{number},{total},{open}")).collect();
        build_export(&rows.iter().map(String::as_str).collect::<Vec<_>>())
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::with_cases(256) })]

    #[test]
    fn holds_nothing_in_two_way_trade(steps in prop::collection::vec(generate_step(), 1..25), is_complete: bool) {
        let (mut mill, mut accounts) = (Mill::new(), Accounts::default());
        for (step, index) in steps.into_iter().chain([Step::Import]).zip(10..) {
            let number = format!("D-{index}");
            match step {
                Step::Invoice(units) => {
                    mill.issue_document(&number, build_invoice(units, index));
                    accounts.documents.insert(number, (units, units));
                }
                Step::OppositeInvoice(units) => mill.network.issue_document(1, 0, &number, build_invoice(units, index)),
                Step::OppositeCreditNote(units) => mill.network.issue_document(1, 0, &number, build_credit_note(units, None)),
                Step::Allocation(invoice_index) => {
                    let Some((invoice, open_units)) = accounts.find_open_invoice(&mill, invoice_index) else { continue };
                    let Some((_, credit_units)) = accounts.documents.values_mut().find(|(total, open)| (*total).max(*open) < 0) else { continue };
                    let units = open_units.min(-*credit_units);
                    *credit_units += units;
                    accounts.documents.get_mut(&invoice).unwrap().1 -= units;
                }
                Step::Lift(units) => match mill.get_debts() {
                    (_, clearable_units @ 1..) => mill.append_lift(units.min(clearable_units)),
                    (debt @ ..0, _) => mill.network.append_lift(1, 0, 100 + index as u8, units.min(-debt)),
                    _ => {}
                },
                Step::Payment(invoice_index, units) | Step::CreditNote(Some(invoice_index), units) => {
                    let Some((invoice, open_units)) = accounts.find_open_invoice(&mill, invoice_index) else { continue };
                    let units = units.min(open_units);
                    mill.issue_document(&number, match step {
                        Step::Payment(..) => build_payment(units, &[&invoice], None),
                        _ => build_credit_note(units, Some(&invoice)),
                    });
                    accounts.documents.get_mut(&invoice).unwrap().1 -= units;
                }
                Step::CreditNote(None, units) => {
                    mill.issue_document(&number, build_credit_note(units, None));
                    accounts.documents.insert(number, (-units, -units));
                }
                Step::Export => accounts.book_set_offs(&mut mill),
                // A set-off of credit that the program has applied elsewhere needs the bookkeeper.
                Step::Import if accounts.documents.values().any(|(total, open)| total * open < 0) => break,
                Step::Import => {
                    let export = accounts.write_export(!is_complete);
                    let results = mill.import_file(&export, &format!("complete={is_complete}"));
                    prop_assert!(mill.documents.is_empty(), "{results:?}\n{export}");
                }
            }
        }
    }
}
