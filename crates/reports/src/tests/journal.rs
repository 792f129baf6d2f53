//! The journal.

use std::collections::BTreeMap;

use sinbrook_protocol::Amount;

use super::exports::create_network;
use super::fixture::*;
use crate::Period;

/// Returns a network whose names and numbers look like journal syntax, and the journal of its first firm.
pub(super) fn write_example_journal() -> (Network, String) {
    let name = "(A:b)  9 EUR ;\u{a0}\u{a0}x|y ";
    let network = create_network(["Mill", name, name], "date:1999-01-01 [1999-01-01]");
    let journal = network.write_journal(Period::default());
    (network, journal)
}

/// Returns `account=balance` for each account of the example journal, in sorted order.
pub(super) fn list_expected_balances(network: &Network) -> Vec<String> {
    let build_row = |peer| {
        let id = network.get_trustline_id(peer).to_string();
        let name = "(A%3Ab) %209 EUR %3B%C2%A0%C2%A0x%7Cy%20";
        format!("assets:trustlines:{name} #{}={} EUR", &id[..8], network.get_debt(peer, 0))
    };
    let fixed = ["assets:bank=190.00 EUR", "expenses:purchases=525.00 EUR", "income:sales=-335.00 EUR"];
    let mut balances: Vec<_> = [1, 2].map(build_row).into_iter().chain(fixed.map(String::from)).collect();
    balances.sort();
    balances
}

#[test]
fn the_postings_of_the_journal_add_up_to_the_balances() {
    let (network, journal) = write_example_journal();
    let mut balances = BTreeMap::<&str, Amount>::new();
    for posting in journal.lines().filter_map(|line| line.strip_prefix("    ")) {
        let (account, rest) = posting.split_once("  ").unwrap();
        *balances.entry(account).or_default() += rest.split_once(" EUR").unwrap().0.parse().unwrap();
    }
    assert_eq!(balances.remove("assets:set-offs"), Some(Amount::ZERO));
    let balances: Vec<_> = balances.iter().map(|(account, amount)| format!("{account}={amount} EUR")).collect();
    assert_eq!(balances, list_expected_balances(&network));
}

#[test]
fn all_lifts_of_a_day_and_counterparty_are_one_posting() {
    let mut network = Network::new(&["Mill", "Bakery"]);
    network.issue_document(0, 1, "S1", build_invoice(30, 10));
    (1..=3).for_each(|lift_index| network.append_lift(0, 1, lift_index, 10));
    network.issue_document(1, 0, "B1", build_invoice(50, 10));
    network.append_lift(1, 0, 4, 4);
    network.advance_days(1);
    network.append_lift(1, 0, 5, 7);
    let (journal, id) = (network.write_journal(Period::default()), network.get_trustline_id(1).to_string());
    let postings: Vec<_> = journal.lines().filter(|line| line.contains("; SO-")).collect();
    let format_posting =
        |(amount, ordinal)| format!("    assets:trustlines:Bakery #{id:.8}  {amount} EUR  ; SO-{id:.12}-{ordinal}");
    assert_eq!(postings, [("-26.00", 1), ("7.00", 2)].map(format_posting));
    assert_eq!(journal.matches("    assets:set-offs").count(), 2);
}
