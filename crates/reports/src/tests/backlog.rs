//! Queries of books that are behind the ledger.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use sinbrook_protocol::ledger::{DocumentBody, Operation};
use sinbrook_protocol::{Signer, Time};
use sinbrook_sqlite::sql::query_rows;

use super::fixture::*;
use super::memory_ledger::MemoryLedger;
use super::open_amounts::append_random_entry;
use crate::adjustments::list_adjustments;
use crate::cleared::{Interval, list_cleared};
use crate::feed::list_changes;
use crate::lists::{list_credits, list_holds, list_invoices};
use crate::notices::list_notices;
use crate::{Cursor, Period, Projection, QueryScope, ReportError, Snapshot};

const LISTS: [&str; 13] = [
    "invoices?",
    "invoices?status=unpaid",
    "invoices?status=held",
    "invoices?status=awaiting_approval",
    "invoices?status=open",
    "invoices?status=paid",
    "invoices?search=1&direction=receivable",
    "credits?",
    "credits?kind=set_off",
    "holds?",
    "adjustments?",
    "notices?",
    "cleared?",
];

fn read_page(snapshot: &Snapshot, list: &str, cursor: Option<Cursor>, limit: usize) -> Result<Value, ReportError> {
    let (name, query) = list.split_once('?').unwrap();
    let (filter, period) = (&parse_query(query), Period::default());
    Ok(match name {
        "invoices" => json!(list_invoices(snapshot, filter, &parse_query(query), cursor, limit)?),
        "credits" => json!(list_credits(snapshot, filter, &parse_query(query), cursor, limit)?),
        "holds" => json!(list_holds(snapshot, filter, &parse_query(query), cursor, limit)?),
        "adjustments" => json!(list_adjustments(snapshot, filter, cursor, limit)?),
        "notices" => json!(list_notices(snapshot, &parse_query(query), period, Time(0), cursor, limit)?),
        _ => json!(list_cleared(snapshot, "EUR", Interval::Day, period, cursor, limit)?),
    })
}

/// Returns the result of `query`, and the number of links whose books have `ledger` in full afterwards.
fn run_query(
    projection: &Projection,
    ledger: &MemoryLedger,
    scope: QueryScope,
    query: impl Fn(&Snapshot) -> Result<Value, ReportError>,
) -> (Value, usize) {
    let booked_count = Cell::new(0);
    let count_and_query = |snapshot: &Snapshot| {
        let heads = query_rows(&snapshot.connection, "SELECT link, entry_count FROM heads", [], |row| {
            Ok(ledger.logs[row.get::<_, u32>(0)? as usize].1.len() as i64 == row.get::<_, i64>(1)?)
        })?;
        booked_count.set(heads.into_iter().filter(|is_booked| *is_booked).count());
        query(snapshot)
    };
    let page = projection.run_query(ledger, (&BTreeMap::new(), &BTreeMap::new()), scope, count_and_query);
    (page.unwrap(), booked_count.get())
}

/// Returns a hub whose books lack the cut-off of its 100 trustlines.
fn create_hub() -> Network {
    let mut network = Network::new(&["Firm"; 101]);
    network.ledger_version = 11;
    for number in ["A", "B", "C"] {
        (1..=100).for_each(|peer| network.issue_document(0, peer, number, build_invoice(10, 60)));
    }
    (1..=100).for_each(|peer| network.append_lift(0, peer, 1, 15));
    network.read_books(0);
    network.advance_days(1);
    (1..=100).for_each(|peer| network.append_entry(0, peer, Operation::SetOff { through_sequence: 0 }).unwrap());
    network
}

#[test]
fn page_after_a_cut_off_books_only_its_own_trustlines() {
    let cases = [
        ("invoices?", 0),
        ("invoices?status=unpaid", 0),
        ("invoices?status=partly_paid", 100),
        ("invoices?status=held", 0),
        ("holds?", 0),
        ("credits?", 0),
        ("adjustments?", 0),
        ("cleared?", 0),
        ("notices?", 32),
    ];
    for (list, expected_count) in cases {
        let network = create_hub();
        let query = |snapshot: &Snapshot| read_page(snapshot, list, None, 5);
        let result = run_query(&network.firms[0].projection, &network.build_ledger(0), QueryScope::OnDemand, query);
        assert_eq!(result, (query(&network.read_books(0).1).unwrap(), expected_count), "{list}");
    }
}

#[test]
fn new_invoices_one_trustline_the_feed_and_a_rebuild_wait_for_no_other_trustlines() {
    let mut network = create_hub();
    network.issue_document(0, 7, "NEW", build_invoice(10, 60));
    network.issue_document(0, 9, "final", DocumentBody::Amend(Vec::new()));
    let (ledger, projection) = (network.build_ledger(0), &network.firms[0].projection);
    let read_invoices = |snapshot: &Snapshot| read_page(snapshot, "invoices?", None, 1);
    let (page, booked_count) = run_query(projection, &ledger, QueryScope::OnDemand, read_invoices);
    assert_eq!((page["items"][0]["number"].as_str(), booked_count), (Some("NEW"), 1));
    let scope = QueryScope::Trustline(network.get_trustline_id(50));
    assert_eq!(run_query(projection, &ledger, scope, |_| Ok(Value::Null)).1, 2);

    let (mut cursor, mut entries) = (None, BTreeSet::new());
    loop {
        let read_feed = |snapshot: &Snapshot| Ok(json!(list_changes(snapshot, &ledger, cursor, 9)?));
        let (page, booked_count) = run_query(projection, &ledger, QueryScope::OnDemand, read_feed);
        assert!(cursor.is_some() || booked_count < 10);
        for item in page["items"].as_array().unwrap() {
            assert!(entries.insert(format!("{} {}", item["trustline_id"], item["entry"]["sequence"])));
        }
        cursor = page["next_cursor"].as_str().unwrap().parse().ok();
        if page["has_more"] == false {
            break;
        }
    }
    assert_eq!(entries.len(), ledger.logs.iter().map(|(_, entries)| entries.len()).sum::<usize>());

    let directory = tempfile::TempDir::new().unwrap();
    let projection = Projection::new(directory.path(), network.firms[0].identity.get_public_key());
    assert_eq!(run_query(&projection, &ledger, QueryScope::OnDemand, read_invoices), (page, 32));
}

#[test]
fn page_of_books_that_are_behind_equals_that_of_complete_books() {
    let seed_count = std::env::var("SEED_COUNT").map_or(3, |count| count.parse().unwrap());
    let mut skipped_count = 0;
    for seed in 0..seed_count {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        // Each has one trustline of the first firm. The second firms differ, so their logs can be in one ledger.
        let mut networks =
            Vec::from_iter((2..6).map(|peer_seed| Network::with_seeds(&[("Mill", 1), ("Bakery", peer_seed)])));
        networks.iter_mut().for_each(|network| network.ledger_version = 7);
        let directories = LISTS.map(|_| tempfile::TempDir::new().unwrap());
        let own_key = networks[0].firms[0].identity.get_public_key();
        let projections = directories.each_ref().map(|directory| Projection::new(directory.path(), own_key));
        for step in 0..150 {
            let mut now = networks.iter().map(|network| network.now).max().unwrap();
            for network in networks.iter_mut().filter(|_| random.random_bool(0.5)).collect::<Vec<_>>() {
                network.now = now;
                append_random_entry(network, random, step);
                now = network.now;
            }
            let logs = networks.iter().flat_map(|network| network.build_ledger(0).logs).collect();
            let ledger = MemoryLedger { logs, ..MemoryLedger::default() };
            let complete = networks[0].firms[0].projection.catch_up(&ledger, &BTreeMap::new()).unwrap();
            for (list, projection) in LISTS.iter().zip(&projections).filter(|_| random.random_bool(0.3)) {
                let mut cursor = None;
                for _ in 0..=step % 3 {
                    let query = |snapshot: &Snapshot| read_page(snapshot, list, cursor, 2);
                    let (mut page, booked_count) = run_query(projection, &ledger, QueryScope::OnDemand, query);
                    let mut expected = query(&complete).unwrap();
                    // The cursor of an adjustment has its position in these books.
                    if list.starts_with("adjustments") {
                        [&mut page, &mut expected].into_iter().for_each(|page| page["next_cursor"] = Value::Null);
                    }
                    assert_eq!(page, expected, "seed {seed}, step {step}, {list}");
                    cursor = page["next_cursor"].as_str().map(|text| text.parse().unwrap());
                    skipped_count += networks.len() - booked_count;
                }
            }
        }
    }
    assert!(skipped_count > 0);
}

#[test]
fn page_that_needs_no_booking_passes_a_query_that_holds_the_writer() {
    let network = create_hub();
    let (ledger, projection) = (network.build_ledger(0), &network.firms[0].projection);
    let read_invoices = |snapshot: &Snapshot| read_page(snapshot, "invoices?", None, 1_000);
    // The inner query would deadlock if it waited for the writer.
    let read_nested = |_: &Snapshot| Ok(run_query(projection, &ledger, QueryScope::OnDemand, read_invoices).0);
    let result = run_query(projection, &ledger, QueryScope::OnDemand, read_nested);
    assert_eq!(result, (read_invoices(&network.read_books(0).1).unwrap(), 0));
}

#[test]
fn page_of_unpaid_invoices_passes_those_that_unbooked_set_offs_have_paid() {
    for (paid_count, expected_count) in [(10, 0), (40, 24)] {
        let mut network = Network::new(&["Firm"; 51]);
        network.ledger_version = 11;
        (1..=50).for_each(|peer| network.issue_document(0, peer, "A", build_invoice(10, 60)));
        (1..=50).for_each(|peer| network.append_lift(0, peer, 1, if peer > 50 - paid_count { 10 } else { 5 }));
        network.read_books(0);
        (1..=50).for_each(|peer| network.issue_document(0, peer, "final", DocumentBody::Finalize));
        let query = |snapshot: &Snapshot| read_page(snapshot, "invoices?status=unpaid", None, 5);
        let result = run_query(&network.firms[0].projection, &network.build_ledger(0), QueryScope::OnDemand, query);
        assert_eq!(result, (query(&network.read_books(0).1).unwrap(), expected_count));
    }
}
