//! Set-offs that await a peer, and the attention items about versions and clocks.

use std::time::Duration;

use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, Outcome, Secret, Side, UncoveredAnnouncement};
use sinbrook_protocol::lift::{AwaitedEdge, Direction, SplitEdge};
use sinbrook_protocol::{Amount, LinkId, Signer};

use super::fixture::*;
use super::memory_ledger::MemoryLedger;
use crate::attention::{AttentionFilter, NodeStatus, list_attention};
use crate::awaited::list_awaited_set_offs;
use crate::journal::write_journal;
use crate::{LedgerReader, LinkStatus, PeerOutage, Period, Trustline};

pub(super) fn describe_attention(network: &Network, ledger: &MemoryLedger, status: LinkStatus) -> Vec<String> {
    let own_key = network.firms[0].identity.get_public_key();
    let (trustlines, filter) =
        (Trustline::from_records(own_key, ledger.read_trustlines().unwrap()), AttentionFilter::default());
    let statuses = vec![status; trustlines.len()];
    let list_page = |cursor| {
        list_attention(
            ledger,
            &trustlines,
            &statuses,
            NodeStatus { now: network.now, ..NodeStatus::default() },
            &filter,
            cursor,
            1,
        )
    };
    read_all(&["kind", "peer_name", "amount"], list_page)
}

/// Returns a mill whose payable of 30 is set off, and whose receivable is reserved for the same lift.
fn create_half_settled_network() -> Network {
    let mut network = Network::new(&["Mill", "Farm", "Bakery"]);
    network.issue_document(1, 0, "F1", build_invoice(30, 10));
    network.issue_document(0, 2, "M1", build_invoice(30, 10));
    network.append_entry(0, 2, build_reserve(1, 30)).unwrap();
    network.append_lift(1, 0, 1, 30);
    network
}

#[test]
fn awaited_set_off_is_a_split_from_its_deadline_on() {
    let mut network = create_half_settled_network();
    let mut ledger = network.build_ledger(0);
    let outcome = Outcome::Committed(Secret([1; 32]));
    let committed = SplitEdge { link: LinkId(0), reserve_sequence: 4, settle_sequence: 5, outcome };
    let (direction, deadline) = (Direction::Downstream, Duration::from_hours(170));
    let edge = AwaitedEdge { link: LinkId(1), direction, amount: Amount(3000), committed, deadline };
    ledger.awaited_edges.push((LiftId([1; 32]), edge));
    let split = list_awaited_set_offs(&ledger).unwrap()[0].to_split();
    assert_eq!((split.upstream, split.downstream), (Some(committed), None));
    for (day_count, expected) in [(7, &[][..]), (1, &["split_lift Bakery 30.00"]), (90, &["split_lift Bakery 30.00"])] {
        network.advance_days(day_count);
        assert_eq!(describe_attention(&network, &ledger, LinkStatus::default()), expected);
    }
}

#[test]
fn set_offs_balance_in_the_journal_of_every_period() {
    let mut network = create_half_settled_network();
    network.advance_days(2);
    network.append_entry(0, 2, build_settle(1, true)).unwrap();
    for (first_day, last_day) in [(1, 1), (2, 2), (3, 3), (1, 3)] {
        let journal = network.write_journal(build_period(first_day, last_day));
        let list_amounts = |account: &str| -> Vec<_> {
            let postings = journal.lines().filter(|line| line.starts_with(&format!("    assets:{account}")));
            postings.filter_map(|line| line.split_once(" EUR")?.0.rsplit(' ').next()).collect()
        };
        assert_eq!(list_amounts("set-offs"), ["-30.00", "30.00"], "{journal}");
        assert_eq!(list_amounts("trustlines:Bakery"), ["30.00", "-30.00"], "{journal}");
    }
}

/// Returns the sum of the postings of `journal` whose account starts with `assets:` and `account`.
pub(super) fn sum_postings(journal: &str, account: &str) -> Amount {
    let postings = journal.lines().filter(|line| line.starts_with(&format!("    assets:{account}")));
    postings.map(|line| line.split_once(" EUR").unwrap().0.rsplit(' ').next().unwrap().parse::<Amount>().unwrap()).sum()
}

#[test]
fn journal_accrues_an_edge_that_settles_after_its_snapshot() {
    let mut network = create_half_settled_network();
    let (snapshot, mut output) = (network.read_books(0).1, Vec::new());
    network.append_entry(0, 2, build_settle(1, true)).unwrap();
    write_journal(&snapshot, &network.build_ledger(0), Period::default(), &mut output).unwrap();
    assert_eq!(sum_postings(&String::from_utf8(output).unwrap(), "set-offs"), Amount::ZERO);
}

#[test]
fn next_journal_reverses_the_accrual_of_an_aborted_edge() {
    let mut network = create_half_settled_network();
    network.advance_days(2);
    let first_journal = network.write_journal(build_period(1, 1));
    network.append_entry(0, 2, build_settle(1, false)).unwrap();
    let journals = [(1, 1), (2, 2), (3, 3), (4, 4)].map(|(from, to)| network.write_journal(build_period(from, to)));
    assert_eq!(journals[0], first_journal);
    assert_eq!(journals.each_ref().map(|journal| sum_postings(journal, "set-offs").0), [0, 0, -3_000, 0]);
    assert!(first_journal.contains("! Set-off awaiting Bakery"), "{first_journal}");
    assert_eq!(sum_postings(&journals.concat(), "trustlines:Bakery"), network.get_debt(2, 0));
}

#[test]
fn upgrade_problems_need_attention() {
    let mut network = Network::new(&["Mill", "Bakery"]);
    let mut ledger = network.build_ledger(0);
    let key = DocumentKey { issuer: Side::Follower, kind: DocumentKind::Hold, number: "T1".into() };
    ledger.logs[0].0.uncovered_announcements =
        [UncoveredAnnouncement { key, amount: Amount(500), found_at: network.now }].into();
    let status = LinkStatus { has_other_version: true, ..LinkStatus::default() };
    let expected = ["uncovered_announcement Bakery 5.00", "other_version Bakery null"];
    assert_eq!(describe_attention(&network, &ledger, status.clone()), expected);
    network.advance_days(31);
    assert_eq!(describe_attention(&network, &ledger, status), expected[1..]);
}

#[test]
fn write_off_hides_no_damage_of_the_log() {
    let network = Network::new(&["Mill", "Bakery"]);
    let absent = LinkStatus { is_written_off: true, is_offline: true, ..LinkStatus::default() };
    let absence = Some(PeerOutage { since: jiff::Timestamp::UNIX_EPOCH, cause: "it is off".into() });
    let status = LinkStatus { has_log_conflict: true, lost_entry_count: Some(1), absence, ..absent };
    let expected = ["log_conflict Bakery null", "lost_entries Bakery null"];
    assert_eq!(describe_attention(&network, &network.build_ledger(0), status), expected);
}

#[test]
fn unconfirmed_documents_need_attention_once_their_peer_is_connected() {
    let network = Network::new(&["Mill", "Bakery"]);
    for (is_synced, expected) in [(false, &[][..]), (true, &["unconfirmed_documents Bakery null"])] {
        let status = LinkStatus { is_synced, unconfirmed_count: 2, ..LinkStatus::default() };
        assert_eq!(describe_attention(&network, &network.build_ledger(0), status), expected);
    }
}

#[test]
fn wrong_clocks_need_attention() {
    let mut network = Network::new(&["Mill", "Bakery"]);
    let ledger = network.build_ledger(0);
    let status = LinkStatus { is_synced: true, violation: Some("backdated".into()), ..LinkStatus::default() };
    assert_eq!(describe_attention(&network, &ledger, status), ["wrong_clock Bakery null"]);
    let status = LinkStatus { clock_difference: Duration::from_hours(25), ..LinkStatus::default() };
    assert_eq!(describe_attention(&network, &ledger, status), ["wrong_clock Bakery null"]);
    network.advance_days(-2);
    assert_eq!(describe_attention(&network, &ledger, LinkStatus::default()), ["wrong_clock Bakery null"]);
}
