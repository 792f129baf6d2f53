//! The allocation rule. Firm 0 is the supplier.

use proptest::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, HoldReason, Operation, ReleaseTarget};
use sinbrook_sqlite::sql::query_rows;

use super::fixture::*;
use crate::database::{Direction, Item};
use crate::period::Period;
use crate::statement::{Format, verify_statement};

fn create_network() -> Network {
    let mut network = Network::new(&["Mill", "Bakery"]);
    network.issue_document(0, 1, "late", build_invoice(100, 30));
    network.issue_document(0, 1, "early", build_invoice(100, 10));
    network
}

#[track_caller]
fn assert_invoices(network: &Network, expected: &[&str]) {
    assert_eq!(network.describe_invoices(0), expected);
    assert_eq!(network.describe_invoices(1), expected);
}

#[test]
fn lifts_pay_the_oldest_due_invoice_from_its_remainder() {
    let mut network = create_network();
    network.append_lift(0, 1, 1, 60);
    assert_invoices(&network, &["late 100.00 0.00 open", "early 40.00 0.00 partly_paid"]);
    network.append_entry(0, 1, build_reserve(2, 10)).unwrap();
    network.append_entry(0, 1, build_settle(2, false)).unwrap();
    network.append_lift(0, 1, 3, 60);
    assert_invoices(&network, &["late 80.00 0.00 partly_paid", "early 0.00 0.00 paid"]);
}

#[test]
fn credits_pay_the_named_invoice_first_and_carry_the_rest_forward() {
    let mut network = create_network();
    network.issue_document(0, 1, "P0", build_payment(110, &["late"], None));
    assert_invoices(&network, &["late 0.00 0.00 paid", "early 90.00 0.00 partly_paid"]);
    network.issue_document(0, 1, "P1", build_payment(120, &["late"], None));
    network.issue_document(0, 1, "next", build_invoice(50, 40));
    assert_invoices(&network, &["late 0.00 0.00 paid", "early 0.00 0.00 paid", "next 20.00 0.00 partly_paid"]);
}

#[test]
fn set_offs_skip_a_disputed_amount_until_its_release() {
    let mut network = create_network();
    network.issue_document(1, 0, "D1", build_hold(30, HoldReason::Dispute, &["early"]));
    network.append_lift(0, 1, 1, 150);
    assert_invoices(&network, &["late 20.00 0.00 partly_paid", "early 30.00 30.00 held"]);
    network.issue_document(1, 0, "bread", build_invoice(45, 0));
    network.issue_document(0, 1, "C1", build_credit_note(10, Some("early")));
    assert_invoices(&network, &["late 0.00 0.00 paid", "early 20.00 20.00 held", "bread 25.00 0.00 partly_paid"]);
    network.issue_document(1, 0, "D1", DocumentBody::Release(ReleaseTarget::Hold));
    assert_invoices(&network, &["late 0.00 0.00 paid", "early 0.00 0.00 paid", "bread 5.00 0.00 partly_paid"]);
}

#[test]
fn a_confirmed_payment_pays_what_its_announcement_held() {
    let mut network = create_network();
    network.issue_document(1, 0, "T1", build_hold(100, HoldReason::Payment, &["late"]));
    network.append_lift(0, 1, 1, 30);
    assert_invoices(&network, &["late 100.00 100.00 held", "early 70.00 0.00 partly_paid"]);
    network.issue_document(0, 1, "P1", build_payment(95, &[], Some("T1")));
    assert_invoices(&network, &["late 5.00 0.00 partly_paid", "early 70.00 0.00 partly_paid"]);
}

#[test]
fn an_unapproved_invoice_is_not_set_off() {
    let mut network = Network::new(&["Mill", "Bakery"]);
    network.issue_document(1, 0, "terms", DocumentBody::Limit(build_terms(Some(50))));
    network.issue_document(0, 1, "large", build_invoice(80, 0));
    network.issue_document(1, 0, "bread", build_invoice(30, 0));
    assert_invoices(&network, &["large 80.00 80.00 awaiting_approval", "bread 30.00 0.00 open"]);
    network.issue_document(1, 0, "large", DocumentBody::Release(ReleaseTarget::Invoice));
    assert_invoices(&network, &["large 50.00 0.00 partly_paid", "bread 0.00 0.00 paid"]);
}

/// Draws numbers from a small range, so that documents often name existing ones.
fn generate_operation() -> impl Strategy<Value = Operation> {
    let named = proptest::collection::vec("[0-7]", 0..3);
    (0..12, "[0-7]", 1..60i64, 0..4u8, named, proptest::option::of("[0-7]")).prop_map(
        |(kind, number, units, index, named, other)| {
            let named: Vec<_> = named.iter().map(String::as_str).collect();
            let body = match kind {
                0..=2 => build_invoice(units * 2, index.into()),
                3 => build_credit_note(units, other.as_deref()),
                4 => build_payment(units, &named, other.as_deref()),
                5 => build_hold(units, HoldReason::Payment, &named),
                6 => build_hold(units, HoldReason::Dispute, &named),
                7 => DocumentBody::Release(ReleaseTarget::Hold),
                8 => DocumentBody::Release(ReleaseTarget::Invoice),
                9 => return build_reserve(index, units),
                _ => return build_settle(index, units > 10),
            };
            Operation::Document(Document { number, body })
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..ProptestConfig::default() })]

    #[test]
    fn open_invoices_less_credit_equal_the_balance(
        operations in proptest::collection::vec((0..2usize, generate_operation()), 1..200),
    ) {
        let mut network = Network::new(&["Mill", "Bakery"]);
        network.issue_document(1, 0, "terms", DocumentBody::Limit(build_terms(Some(200))));
        for (index, (author, operation)) in operations.into_iter().enumerate() {
            // The trustline refuses the invalid ones.
            network.append_entry(author, 1 - author, operation).ok();
            if index == 60 {
                network.read_books(0);
                network.advance_days(1);
            }
        }
        let items = query_rows(&network.read_books(0).1.connection, "SELECT * FROM items", [], Item::from_row).unwrap();
        let sum_claims = |direction, get_amount: fn(&Item) -> Amount| -> Amount {
            items.iter().filter(|item| item.get_claim_direction() == direction).map(get_amount).sum()
        };
        let directions = [Direction::Receivable, Direction::Payable];
        let [receivable, payable] = directions.map(|direction| sum_claims(direction, |item| item.remainder));
        prop_assert_eq!(receivable - payable, network.get_debt(1, 0));
        prop_assert!(items.iter().all(|item| (Amount::ZERO..=item.amount).contains(&item.remainder)));
        prop_assert!(directions.iter().any(|&direction| sum_claims(direction, Item::get_free_amount) == Amount::ZERO));
        // Firm 0 caught up in two steps and firm 1 in one.
        prop_assert_eq!(network.describe_invoices(0), network.describe_invoices(1));
        for scope in [COUNTERPARTY, TRUSTLINE_SET_OFFS] {
            let period = Period { to: None, ..build_period(2, 2) };
            let statement = network.write_statement(0, scope, period, Format::Json);
            prop_assert_eq!(&statement, &network.write_statement(1, scope, period, Format::Json));
            if let Some(closing) = verify_statement(std::io::Cursor::new(&statement)).unwrap().totals["closing"].as_str() {
                prop_assert_eq!(closing.parse::<Amount>().unwrap().abs(), network.get_debt(1, 0).abs());
            }
        }
    }
}
