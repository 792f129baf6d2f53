//! Times the pure state machine of one end, with its rows in memory.
//!
//! Run it with `cargo run --release -p sinbrook-ledger --example state_benchmark`.

use std::time::Instant;

use sinbrook_ledger::*;

const ROW_COUNT: usize = 100_000;
const LIFT_COUNT: usize = 200_000;
const TODAY: Date = Date(20_000);

struct Log(Replay);

impl Log {
    fn new() -> Self {
        let mut log = Self(Replay::new(TrustlineId([0; 16])));
        let profile = Profile { name: "Firm".into(), currency: "EUR".into(), ..Profile::default() };
        let terms = Terms { granted_limit: Amount::MAX, accepted_limit: Amount::MAX, daily_approval_limit: None };
        let opening = Document { number: "open".into(), body: DocumentBody::build_opening(profile, terms) };
        for origin in [Origin::Sequencer, Origin::Follower { nonce: 1, authenticator: Authenticator([0; 16]) }] {
            log.append_entry(origin, Operation::Document(opening.clone()));
        }
        log
    }

    fn append_entry(&mut self, origin: Origin, operation: Operation) {
        let entry = Entry { booked_at: TODAY.get_start(), origin, rules: EntryRules::LATEST, operation };
        self.0.apply(&entry).expect("the benchmark's entries are valid");
    }

    fn issue_document(&mut self, number: String, body: DocumentBody) {
        self.append_entry(Origin::Sequencer, Operation::Document(Document { number, body }));
    }
}

fn measure_time(name: &str, item_count: usize, run: impl FnOnce()) {
    let start = Instant::now();
    run();
    let seconds = start.elapsed().as_secs_f64();
    println!("{name}: {seconds:.3} s, {:.2} µs each", seconds * 1e6 / item_count as f64);
}

fn measure_lifts() {
    let mut log = Log::new();
    let invoice = DocumentBody::Invoice { amount: Amount(100), issue_date: None, due_date: None };
    measure_time("typed invoices", LIFT_COUNT, || {
        (0..LIFT_COUNT).for_each(|index| log.issue_document(format!("INV-{index}"), invoice.clone()));
    });
    let (secret, consent) = (Secret([1; 32]), Authenticator([0; 16]));
    let (lift_id, outcome) = (secret.get_lift_id(), Outcome::Committed(secret));
    measure_time("reserve and settle", LIFT_COUNT, || {
        for _ in 0..LIFT_COUNT {
            log.append_entry(Origin::Sequencer, Operation::Reserve(Reserve::new(lift_id, Amount(100), 0, 3)));
            let settle = Settle { lift_id, outcome, follower_verdict: Verdict::Commit(secret), consent };
            log.append_entry(Origin::Sequencer, Operation::Settle(settle));
        }
    });
    measure_time("finalizing them", LIFT_COUNT, || log.issue_document("all".into(), DocumentBody::Finalize));
    assert_eq!(log.0.state.get_claims(Side::Sequencer), Amount::ZERO);
}

fn measure_statements(trustline_count: usize) {
    let mut logs: Vec<_> = (0..trustline_count).map(|_| Log::new()).collect();
    let (row_count, issue_date) = (ROW_COUNT.div_ceil(trustline_count), TODAY.add_days(-10));
    let (amount, due_date) = (Amount(100), None);
    let invoice =
        DocumentBody::ImportedInvoice { amount, issue_date, due_date, is_listed: true, open: None, exclusion: None };
    measure_time(&format!("{trustline_count} trustlines: listed invoices"), ROW_COUNT, || {
        for log in &mut logs {
            (0..row_count).for_each(|index| log.issue_document(format!("INV-{index}"), invoice.clone()));
        }
    });
    for (name, open) in [("first statement", 100), ("repeat", 100), ("all rows changed", 90)] {
        let (list, posted_through, credit) = (ItemList::Receivables, TODAY, Amount::ZERO);
        let header = StatementHeader { list, posted_through, set_offs_through: 0, credit, next_payment_run: None };
        measure_time(&format!("{trustline_count} trustlines: {name}"), ROW_COUNT, || {
            for log in &mut logs {
                let rows =
                    (0..row_count).map(|index| StatementRow { invoice: format!("INV-{index}"), open: Amount(open) });
                for part in Statement::build_documents(name, header, rows.collect()).expect("the rows are valid") {
                    let (state, history) = log.0.split();
                    let Document { number, body } = state.compress_statement(Side::Sequencer, &part, history);
                    log.issue_document(number, body);
                }
                assert_eq!(log.0.state.get_liftable_amount(Side::Follower), Amount(open * row_count as i64));
            }
        });
    }
}

fn main() {
    measure_lifts();
    [3000, 1].into_iter().for_each(measure_statements);
}
