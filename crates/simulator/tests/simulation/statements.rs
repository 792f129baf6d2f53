//! Statements on their way through the outbox, and the expiry of what they make clearable.

use std::time::Duration;

use sinbrook_protocol::ledger::{
    Date, Document, DocumentBody, ItemList, Operation, Setting, Side, Statement, StatementHeader, StatementRow,
};
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::simulator::{CrashKind, FaultKind, Options, Simulation, build_invoice};

use crate::support::{DAY, DEBT, HOUR, LIMIT, MINUTE, QUEUED, Ring, SAVED, SECOND, SimulationExt, build_pair};
use crate::trustlines::sweep_steps;

pub fn build_listed_invoice(number: impl ToString, amount: Amount, today: Date, due_day_count: i32) -> Document {
    let (issue_date, due_date) = (today.add_days(-5), Some(today.add_days(due_day_count)));
    let body =
        DocumentBody::ImportedInvoice { amount, issue_date, due_date, is_listed: true, open: None, exclusion: None };
    Document { number: number.to_string(), body }
}

/// Returns the parts of the creditor's statement `id`, which is posted through the day before `today`.
pub fn build_statement<N: ToString>(
    id: &str,
    today: Date,
    rows: impl IntoIterator<Item = (N, Amount)>,
) -> Vec<Document> {
    let (list, posted_through) = (ItemList::Receivables, today.add_days(-1));
    let header =
        StatementHeader { list, posted_through, set_offs_through: 0, credit: Amount::ZERO, next_payment_run: None };
    let rows = rows.into_iter().map(|(number, open)| StatementRow { invoice: number.to_string(), open });
    Statement::build_documents(id, header, rows.collect()).unwrap()
}

fn submit_all(simulation: &mut Simulation, [firm, peer]: [u32; 2], documents: impl IntoIterator<Item = Document>) {
    documents.into_iter().for_each(|document| _ = simulation.submit(Time::default(), firm, peer, document));
}

/// Returns a creditor with `side` that is about to reconnect. It has queued `row_count` invoices of 3 cents and three
/// statements: one with all of them, one that lowers the first and omits the second, and one that raises the first again.
fn queue_statements(side: Side, row_count: i64) -> (Simulation, u32) {
    let (mut simulation, creditor, debtor) = build_pair(side);
    simulation.start_fault(FaultKind::Crash(debtor, CrashKind::Kill), MINUTE);
    simulation.run_for(SECOND);
    let (pair, today) = ([creditor, debtor], simulation.get_time().get_date());
    submit_all(&mut simulation, pair, (0..row_count).map(|index| build_listed_invoice(index, Amount(3), today, 60)));
    for (id, first_rows) in [("a", vec![(0, 3), (1, 3)]), ("b", vec![(0, 1)]), ("c", vec![(0, 3)])] {
        let rows = first_rows.into_iter().chain((2..row_count).map(|index| (index, 3)));
        submit_all(&mut simulation, pair, build_statement(id, today, rows.map(|(index, open)| (index, Amount(open)))));
    }
    simulation.run_until(simulation.get_faults()[0].get_end());
    (simulation, creditor)
}

fn assert_statements_saved(simulation: &mut Simulation, creditor: u32, row_count: i64) {
    simulation.run_for(MINUTE);
    assert_eq!(simulation.get_debt(1 - creditor, creditor), Amount(3 * (row_count - 1)));
    assert_eq!(simulation.get_view(creditor, 1 - creditor).pending_count, 0);
    assert_eq!(simulation.get_disk(creditor).get_refusals(), []);
}

#[test]
fn queued_statements_span_entries_and_are_logged_as_differences() {
    const ROW_COUNT: i64 = 3_000;
    for side in Side::ALL {
        let (mut simulation, creditor) = queue_statements(side, ROW_COUNT);
        assert_statements_saved(&mut simulation, creditor, ROW_COUNT);
        let (disk, link) = (simulation.get_disk(creditor), simulation.get_link(creditor, 1 - creditor).unwrap());
        let row_counts = Vec::from_iter(disk.read_entries(link, 1).filter_map(|stored| match stored.entry.operation {
            Operation::Document(Document { body: DocumentBody::Statement(part), .. }) => Some(part.rows.len() as i64),
            _ => None,
        }));
        assert_eq!((row_counts.len(), row_counts.iter().sum()), (3 * 4, ROW_COUNT + 2), "{side:?}");
    }
}

#[test]
fn queued_statements_are_saved_in_order_after_a_crash_at_any_step() {
    for (side, is_creditor) in Side::ALL.into_iter().flat_map(|side| [(side, false), (side, true)]) {
        sweep_steps(
            || queue_statements(side, 5),
            |simulation, creditor| {
                let firm = if is_creditor { creditor } else { 1 - creditor };
                simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), SECOND);
                assert_statements_saved(simulation, creditor, 5);
            },
        );
    }
}

#[test]
fn statement_does_not_pass_an_invoice_that_waits_for_a_reservation() {
    let mut sides = Vec::new();
    for seed in 0..4 {
        let mut ring = Ring::start(4, Options { seed, ..Options::default() });
        let pair @ [creditor, debtor] = [ring.get_firm(0), ring.get_firm(1)];
        ring.run_until_reserved(3);
        ring.withhold_signals(0, &[1]);
        ring.withhold_signals(1, &[0]);
        let (simulation, today) = (&mut ring.simulation, ring.start.get_date());
        sides.push(simulation.get_view(creditor, debtor).side);
        let statement = build_statement("a", today, [("loop", DEBT), ("blocked", Amount(7))]);
        submit_all(simulation, pair, [build_invoice("blocked", LIMIT)].into_iter().chain(statement));
        simulation.run_for(SECOND / 2);
        assert_eq!(simulation.get_view(creditor, debtor).pending_count, 2);
        ring.restore_signals();
        ring.simulation.run_for(10 * MINUTE);
        assert_eq!(
            ring.simulation.get_debt(debtor, creditor),
            Amount(7),
            "seed {seed} {:?}",
            ring.simulation.get_disk(creditor).get_refusals()
        );
    }
    assert!(Side::ALL.iter().all(|side| sides.contains(side)));
}

/// Returns three firms with clearing on, in which firm 1 owes firm 0 a stated invoice that is due in `due_day_count` days.
fn build_stated_debt(seed: u64, due_day_count: i32) -> Simulation {
    let mut simulation = Simulation::new(3, Options { seed, repeats_queued_documents: false, ..Options::default() });
    [[0, 1], [1, 2], [2, 0]].into_iter().for_each(|firms| simulation.open_trustline(firms, [LIMIT; 2]));
    simulation.switch_clearing(true);
    let today = simulation.get_time().get_date();
    let statement = build_statement("a", today, [("A", DEBT)]);
    submit_all(
        &mut simulation,
        [0, 1],
        [build_listed_invoice("A", DEBT, today, due_day_count)].into_iter().chain(statement),
    );
    simulation.run_for(HOUR);
    simulation
}

fn close_loop(simulation: &mut Simulation) {
    for (creditor, debtor) in [(1, 2), (2, 0)] {
        assert_eq!(simulation.post_document(creditor, debtor, build_invoice("A", DEBT)), SAVED);
    }
}

#[test]
fn no_lift_starts_once_the_clearing_window_or_the_statement_has_expired() {
    // The due date, the day on which the loop closes, and what is left of it.
    let cases = [(10, 2, Amount::ZERO), (10, 3, DEBT), (60, 12, Amount::ZERO), (60, 14, DEBT)];
    for (seed, (due_day_count, day_count, expected_debt)) in (0..3).flat_map(|seed| cases.map(|case| (seed, case))) {
        let mut simulation = build_stated_debt(seed, due_day_count);
        simulation.run_for(day_count * DAY);
        close_loop(&mut simulation);
        simulation.run_for(HOUR);
        assert_eq!(simulation.get_debt(1, 0), expected_debt, "due on day {due_day_count}, closed on day {day_count}");
        let started_count: u64 =
            (0..3).flat_map(|firm| simulation.get_statistics(firm)).map(|run| run.started_lift_count).sum();
        assert_eq!(started_count > 0, expected_debt == Amount::ZERO);
        simulation.run_for(100 * DAY);
        assert!((0..3).all(|firm| simulation.get_node(firm).unwrap().poll_timeout().is_none()));
        assert!(simulation.get_view(0, 1).record.state.head.entry_count <= 10);
    }
}

#[test]
fn queued_statement_or_end_of_corrections_precedes_the_next_lift() {
    for (seed, is_statement) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut simulation = build_stated_debt(seed, 60);
        simulation.start_fault(FaultKind::CutLink(0, 1), HOUR);
        simulation.start_fault(FaultKind::ResetConnection(0, 1), Duration::ZERO);
        close_loop(&mut simulation);
        let document = match is_statement {
            true => build_statement("b", simulation.get_time().get_date(), [("A", DEBT - Amount(100))]).remove(0),
            false => Document { number: "final".into(), body: DocumentBody::Amend(vec![Setting::Corrections(false)]) },
        };
        assert_eq!(simulation.post_document(0, 1, document), QUEUED);
        simulation.run_for(2 * HOUR);
        let view = simulation.get_view(1, 0);
        let expected = if is_statement { DEBT - Amount(100) } else { Amount::ZERO };
        assert_eq!(
            (simulation.get_debt(1, 0), view.record.state.get_provisional_amount(view.side)),
            (Amount::ZERO, expected)
        );
    }
}
