//! Statements of open amounts and pending credits in the reports. Firm 0 sells to firm 1.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use sinbrook_protocol::ledger::*;
use sinbrook_protocol::lift::{self, ReservationStatus};
use sinbrook_protocol::{Amount, Date, LinkId};

use super::awaited::{describe_attention, sum_postings};
use super::fixture::*;
use super::provisional::{build_restore, create_network, describe_statement, submit_document};
use crate::adjustments::list_adjustments;
use crate::history::list_history;
use crate::lists::{list_credits, list_invoices};
use crate::statement::Format;
use crate::{LinkStatus, Period};

/// Appends the statement of `creditor` through today, which has the set-offs through entry `set_offs_through`.
fn submit_statement(
    network: &mut Network,
    creditor: usize,
    rows: &[(&str, i64)],
    credit: i64,
    set_offs_through: u64,
) -> Result<(), Rejection> {
    let (list, posted_through, credit) = (ItemList::Receivables, network.now.get_date(), Amount(credit * 100));
    let header = StatementHeader { list, posted_through, set_offs_through, credit, next_payment_run: None };
    let rows = rows.iter().map(|&(number, units)| StatementRow { invoice: number.into(), open: Amount(units * 100) });
    let id = network.get_state(1).head.entry_count.to_string();
    let mut documents = Statement::build_documents(&id, header, rows.collect())?.into_iter();
    documents.try_for_each(|document| network.append_entry(creditor, 1 - creditor, Operation::Document(document)))
}

fn build_pending_credit(units: i64, day: Date, invoice: &str) -> DocumentBody {
    let (amount, invoices) = (Amount(units * 100), vec![invoice.into()]);
    DocumentBody::PendingCredit(PendingCredit { amount, day, invoices, origin: CreditOrigin::BankCredit, text: None })
}

fn describe_history(network: &Network, sequence: u64, fields: &[&str]) -> Vec<String> {
    let snapshot = network.read_books(0).1;
    read_all(fields, |cursor| list_history(&snapshot, network.get_trustline_id(1), sequence, cursor, 100))
}

fn describe_alerts(network: &Network) -> Vec<String> {
    describe_attention(network, &network.build_ledger(0), LinkStatus::default())
}

#[test]
fn late_invoice_that_a_credit_note_has_closed_is_listed_as_excluded_until_its_release() {
    let mut network = create_network();
    let posted_through = Some(network.now.get_date());
    submit_document(&mut network, 0, DocumentBody::Source { source: Source::Bank, posted_through }).unwrap();
    network.issue_document(0, 1, "LATE", build_invoice(30, 20));
    let exclusion = DocumentBody::Exclude { invoice: "LATE".into(), exclusion: None };
    for (body, is_listed) in [(build_credit_note(30, Some("LATE")), true), (exclusion, false)] {
        submit_document(&mut network, 0, body).unwrap();
        let (snapshot, filter) = (network.read_books(0).1, Default::default());
        let invoices =
            read_all(&["causes"], |cursor| list_invoices(&snapshot, &filter, &Default::default(), cursor, 9));
        assert_eq!(invoices[0].contains(r#""amount":"30.00","cause":"excluded""#), is_listed, "{invoices:?}");
    }
}

#[test]
fn adjustments_and_pending_credits_are_in_lists_histories_statements_and_the_journal() {
    let mut network = create_network();
    submit_statement(&mut network, 0, &[("S1", 60), ("S2", 15)], 0, 0).unwrap();
    network.advance_days(1);
    let pending_credit = build_pending_credit(60, network.now.get_date(), "S1");
    network.issue_document(0, 1, "BANK-1", pending_credit);
    submit_statement(&mut network, 0, &[("S2", 40)], 7, 0).unwrap();

    let expected = ["statement 2027-01-02 -7.00 -7.00", "S2 25.00 40.00", "S1 -60.00 0.00", "S2 -25.00 15.00"];
    for snapshot in [0, 1].map(|firm| network.read_books(firm).1) {
        let list_page = |cursor| list_adjustments(&snapshot, &Default::default(), cursor, 1);
        assert_eq!(read_all(&["number", "amount", "remainder"], list_page), expected);
    }
    let expected = [
        "invoice 60.00 60.00",
        "pending_credit 60.00 null",
        "pending_credit_ended 60.00 null",
        "adjustment -60.00 0.00",
    ];
    assert_eq!(describe_history(&network, 3, &["kind", "amount", "remainder"]), expected);
    assert_eq!(network.describe_invoices(1), ["S1 0.00 0.00 paid", "S2 40.00 0.00 awaiting_approval"]);
    let (statement, lines) = describe_statement(&network, build_period(2, 2));
    assert_eq!(lines[..2], ["pending_credit 60.00 75.00", "pending_credit_ended 60.00 75.00"]);
    assert_eq!(join_fields(&statement["totals"], &["opening", "adjustments", "closing"]), "75.00 -42.00 33.00");
    let journal = network.write_journal(Period::default());
    assert_eq!(
        ["trustlines", "adjustments"].map(|account| sum_postings(&journal, account)),
        [3_300, 6_700].map(Amount)
    );
    assert!(journal.contains("memo:pending-credits  -60.00 EUR  ; BANK-1"), "{journal}");
}

#[test]
fn set_off_of_a_paid_invoice_is_an_overpayment_and_an_old_posted_day_needs_attention() {
    let mut network = create_network();
    network.append_lift(0, 1, 1, 50);
    submit_document(&mut network, 0, DocumentBody::Finalize).unwrap();
    submit_statement(&mut network, 0, &[("S2", 40)], 0, 0).unwrap();
    assert!(describe_history(&network, 3, &["kind", "amount"]).contains(&"paid_twice 50.00".into()));
    assert_eq!(describe_alerts(&network), ["overpayment Bakery 50.00"]);
    submit_statement(&mut network, 0, &[("S2", 40)], 0, 7).unwrap();
    network.advance_days(14);
    assert_eq!(describe_alerts(&network), [""; 0]);
    network.advance_days(1);
    network.issue_document(1, 0, "B1", build_invoice(10, 60));
    [4, 9].into_iter().for_each(|units| submit_statement(&mut network, 1, &[("B1", units)], 0, 0).unwrap());
    assert_eq!(describe_alerts(&network), ["increase_awaits_approval Bakery 5.00", "outdated_source Bakery 31.00"]);

    // No approval makes more than the invoice's amount clearable, so that part awaits none.
    submit_statement(&mut network, 1, &[("B1", 12)], 0, 0).unwrap();
    assert_eq!(network.describe_invoices(0)[2], "B1 12.00 0.00 awaiting_approval");
    submit_document(&mut network, 0, DocumentBody::ApproveIncrease { invoice: "B1".into(), amount: Amount(1_200) })
        .unwrap();
    assert_eq!(network.describe_invoices(0)[2], "B1 12.00 0.00 open");
}

#[test]
fn unlocked_lift_and_its_commit_beyond_the_limit_need_attention() {
    let mut network = create_network();
    let lift_id = Secret([1; 32]).get_lift_id();
    submit_document(&mut network, 0, DocumentBody::Amend(vec![Setting::AcceptedLimit(Amount::ZERO)])).unwrap();
    network.append_entry(0, 1, build_reserve(1, 50)).unwrap();
    let sequencer = usize::from(network.get_side(0, 1) == Side::Follower);
    network.append_entry(sequencer, 1 - sequencer, Operation::Unlock(lift_id)).unwrap();
    let (link, direction, amount, age) =
        (LinkId(0), lift::Direction::Downstream, Amount(5_000), Duration::from_mins(1));
    let (awaited_link, time_to_deadline, is_deadline_near) = (link, None, false);
    let reservations = vec![ReservationStatus {
        lift_id,
        link,
        direction,
        amount,
        age,
        awaited_link,
        time_to_deadline,
        is_deadline_near,
    }];
    let status = LinkStatus { reservations, ..LinkStatus::default() };
    assert_eq!(describe_attention(&network, &network.build_ledger(0), status), ["late_commit Bakery 50.00"]);

    submit_statement(&mut network, 0, &[], 0, 0).unwrap();
    network.append_entry(sequencer, 1 - sequencer, build_settle(1, true)).unwrap();
    assert_eq!(describe_alerts(&network), ["over_limit Bakery 50.00"]);
    check_reports(&network);
}

#[test]
fn history_keeps_set_offs_around_a_hold_apart_and_tells_announcements_from_disputes() {
    let mut network = create_network();
    for (lift, reason) in [(1, HoldReason::Dispute), (2, HoldReason::Payment)] {
        network.append_lift(0, 1, lift, 7);
        submit_document(&mut network, 0, DocumentBody::Finalize).unwrap();
        submit_document(&mut network, 1, build_hold(5, reason, &["S1"])).unwrap();
    }
    let expected = ["set_off null 53.00", "hold dispute null", "set_off null 46.00", "hold payment null"];
    assert_eq!(describe_history(&network, 3, &["kind", "reason", "remainder"])[1..], expected);
}

/// Appends a random entry, unless the ledger rejects it.
pub(super) fn append_random_entry(network: &mut Network, random: &mut Xoshiro256PlusPlus, step: u8) {
    let (firm, units, today) = (random.random_range(0..2), random.random_range(1..50), network.now.get_date());
    let (invoice, sequence) = (format!("D{}", random.random_range(2..20)), network.get_state(1).head.entry_count);
    let open_lift = network.get_state(1).reservations.first().map(|open| open.reserve.lift_id);
    let body = match random.random_range(0..20) {
        0..4 => build_invoice(units * 2, 60),
        4 => build_payment(units, &[], None),
        5 => build_credit_note(units, Some(&invoice)),
        6 => build_hold(units, [HoldReason::Dispute, HoldReason::Payment][usize::from(step % 2)], &[]),
        7 => build_pending_credit(units, today.add_days(1), &invoice),
        8 => DocumentBody::Finalize,
        9 => DocumentBody::Amend(vec![
            Setting::Corrections(!step.is_multiple_of(4)),
            Setting::GrantedLimit(Amount(units * 800)),
        ]),
        10 => DocumentBody::Source { source: Source::Typed, posted_through: None },
        11 if step.is_multiple_of(2) => {
            let numbers = Vec::from_iter((2..sequence).map(|index| format!("D{index}")));
            let rows =
                Vec::from_iter(numbers.iter().map(|number| (number.as_str(), random.random_range(-30..90).max(0))));
            return drop(submit_statement(network, firm, &rows, units / 40 * 9, random.random_range(0..sequence)));
        }
        11 | 12 => return network.advance_days(1),
        index => {
            let operation = match (index, (0..step).find(|&lift| Some(Secret([lift; 32]).get_lift_id()) == open_lift)) {
                (13, _) => Operation::SetOff { through_sequence: sequence },
                (14.., Some(lift)) if index < 18 => build_settle(lift, index < 17),
                (19, _) => build_restore(step, units / 4 + 1),
                _ => build_reserve(step, units),
            };
            return drop(network.append_entry(firm, 1 - firm, operation));
        }
    };
    submit_document(network, firm, body).ok();
}

/// Checks that every report of the first firm adds up to the ledger's own amounts.
fn check_reports(network: &Network) -> Vec<String> {
    let (state, [own, peer]) =
        (network.get_state(1), [(0, 1), (1, 0)].map(|(firm, other)| network.get_side(firm, other)));
    let provisional = state.get_provisional_amount(peer) - state.get_provisional_amount(own);
    let open_amount = state.get_debt(peer) + provisional + state.get_over_limit_amount(peer);
    let (statement, lines) = describe_statement(network, build_period(2, 31));
    let sign = if statement["header"]["party"]["name"] == "Mill" { 1 } else { -1 };
    let read_total = |name: &str| sign * statement["totals"][name].as_str().unwrap().parse::<Amount>().unwrap().0;
    let [increases, decreases] = [["opening", "invoices", "adjustments"], ["credit_notes", "payments", "set_offs"]]
        .map(|names| names.map(read_total).iter().sum::<i64>());
    let expected = [state.get_debt(peer), state.get_debt(peer), provisional].map(|amount| amount.0);
    assert_eq!([increases - decreases, read_total("closing"), read_total("provisional")], expected);
    let [own_copy, peer_copy] =
        [0, 1].map(|firm| network.write_statement(firm, COUNTERPARTY, Period::default(), Format::Html));
    assert_eq!(own_copy, peer_copy);
    assert_eq!(sum_postings(&network.write_journal(Period::default()), "trustlines"), open_amount);

    let (snapshot, filter, mut listed_amount) = (network.read_books(0).1, Default::default(), Amount::ZERO);
    let invoices = read_all(&["direction", "sequence", "remainder"], |cursor| {
        list_invoices(&snapshot, &filter, &Default::default(), cursor, 7)
    });
    let credits = read_all(&["direction", "sequence", "unapplied"], |cursor| {
        list_credits(&snapshot, &filter, &Default::default(), cursor, 7)
    });
    for (line, is_invoice) in invoices.iter().map(|line| (line, true)).chain(credits.iter().map(|line| (line, false))) {
        let [direction, sequence, remainder] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
        let history = describe_history(network, sequence.parse().unwrap(), &["remainder"]);
        assert_eq!(history.iter().rfind(|text| *text != &Value::Null.to_string()).unwrap(), remainder, "{line}");
        let remainder: Amount = remainder.parse().unwrap();
        listed_amount += if is_invoice == (direction == "receivable") { remainder } else { -remainder };
    }
    assert_eq!(listed_amount, open_amount);
    lines
}

#[test]
fn reports_of_random_logs_add_up_to_the_balance_and_verify() {
    let seed_count = std::env::var("SEED_COUNT").map_or(20, |count| count.parse().unwrap());
    let mut kinds = std::collections::BTreeSet::new();
    for seed in 0..seed_count {
        let (mut network, random) = (create_network(), &mut Xoshiro256PlusPlus::seed_from_u64(seed));
        println!("seed {seed}");
        for step in 0..120 {
            append_random_entry(&mut network, random, step);
            if step % 40 == 39 {
                kinds.extend(check_reports(&network).iter().map(|line| line.split(' ').next().unwrap().to_string()));
            }
        }
    }
    assert_eq!(kinds.len(), 12, "the logs lack a kind of movement: {kinds:?}");
}
