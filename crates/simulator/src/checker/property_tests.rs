//! Random sequences of every document and of lifts, on two ends that store their open items differently and in the
//! checker's own model.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::ledger::*;

use super::LogEnd;
use super::account::Capacity;
use super::imports::{Claim, ImportAudit};

const TRUSTLINE: TrustlineId = TrustlineId([0; 16]);
const SEED_COUNT: u64 = 300;
const STEP_COUNT: u64 = 400;

/// An end whose rows move to its table at any moment.
#[derive(Clone, Default)]
struct Store {
    documents: BTreeMap<DocumentKey, DocumentRecord>,
    table: RowTable,
}

impl History for Store {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.documents.get(key).cloned()
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.table.read_rows(queue, from, limit)
    }
}

fn list_rows(state: &TrustlineState, table: &RowTable) -> BTreeMap<(Queue, Position), Row> {
    let changes = state.get_item_changes();
    let read_queue = |&QueueChanges { queue, .. }: &QueueChanges| {
        let rows = changes
            .read_rows(queue, Position::MIN, usize::MAX, &|queue, from, limit| table.read_rows(queue, from, limit));
        rows.into_iter().map(move |(position, row)| ((queue, position), row))
    };
    changes.queues.iter().flat_map(read_queue).collect()
}

/// Draws the numbers of recent steps, so that documents often name open ones.
fn draw_operation(random: &mut Random, step: u64, rules: EntryRules) -> Operation {
    let draw_number = |random: &mut Random| (step / 8).saturating_sub(random.random_range(0..6)).to_string();
    let amount = Amount(10 * random.random_range(1..7));
    let invoices: Vec<_> = (0..random.random_range(0..3)).map(|_| draw_number(random)).collect();
    let other = random.random_bool(0.5).then(|| draw_number(random));
    let secret = Secret([random.random_range(0..3); 32]);
    let date = Date((step / 20) as i32 + random.random_range(-2..3));
    let body = match random.random_range(0..if rules >= EntryRules::Version7 { 36 } else { 24 }) {
        0..=5 => DocumentBody::Invoice { amount: amount + amount, issue_date: None, due_date: other.map(|_| date) },
        6 => DocumentBody::CreditNote { amount, invoice: other, issue_date: None },
        7 => DocumentBody::Payment { amount, invoices, announcement: other },
        8 => DocumentBody::DatedPayment { amount, invoices, announcement: other, value_date: date },
        9 | 10 => DocumentBody::Hold { amount, reason: HoldReason::Payment, invoices },
        11 => DocumentBody::Hold { amount, reason: HoldReason::Dispute, invoices },
        12 if rules != EntryRules::Version3 && other.is_some() => {
            DocumentBody::Hold { amount, reason: HoldReason::Unreconciled, invoices }
        }
        12 => DocumentBody::Hold { amount, reason: HoldReason::Receivable, invoices },
        13 => DocumentBody::Release(ReleaseTarget::Hold),
        14 => DocumentBody::Release(ReleaseTarget::Invoice),
        15 => DocumentBody::Amend(vec![Setting::Open, Setting::SetOffEnabled(random.random_bool(0.9))]),
        16 if other.is_some() => DocumentBody::Amend(vec![Setting::AfterDueDate(random.random_bool(0.3))]),
        16 if random.random_bool(0.1) => DocumentBody::Close,
        16 => DocumentBody::Amend(vec![Setting::DelayHours(random.random_range(0..30u16).saturating_sub(20))]),
        17 => return Operation::Mature,
        18 | 19 => return Operation::Reserve(Reserve::new(secret.get_lift_id(), amount, 0, 3)),
        20 => DocumentBody::Transfer { amount, invoices, announcement: other, value_date: None },
        21 => DocumentBody::Acknowledgement { announcement: draw_number(random), payment: draw_number(random) },
        24 | 25 => {
            return Operation::SetOff {
                through_sequence: random.random_range(0..=step / 2) * random.random_range(0..2),
            };
        }
        26 => return Operation::Unlock(secret.get_lift_id()),
        27 if other.is_some() => DocumentBody::Finalize,
        27 => DocumentBody::Amend(vec![Setting::Corrections(random.random_bool(0.8))]),
        28 => DocumentBody::Amend(vec![Setting::GrantedLimit(
            [Amount::ZERO, amount, Amount::MAX, Amount::MAX][random.random_range(0..4)],
        )]),
        29..=33 => {
            let (direction, amount) =
                ([Direction::Cancel, Direction::Restore][random.random_range(0..2)], Amount(amount.0 / 2));
            return Operation::Reserve(Reserve { direction, ..Reserve::new(secret.get_lift_id(), amount, 0, 3) });
        }
        _ => {
            let outcome = if random.random_bool(0.8) { Outcome::Committed(secret) } else { Outcome::Aborted };
            let (follower_verdict, consent) = (Verdict::Abort, Authenticator([0; 16]));
            return Operation::Settle(Settle { lift_id: secret.get_lift_id(), outcome, follower_verdict, consent });
        }
    };
    Operation::Document(Document { number: draw_number(random), body })
}

fn build_opening() -> Operation {
    let profile = Profile { name: "Firm".into(), currency: "EUR".into(), ..Profile::default() };
    let terms =
        Terms { granted_limit: Amount::MAX, accepted_limit: Amount::MAX, daily_approval_limit: Some(Amount(150)) };
    Operation::Document(Document { number: "open".into(), body: DocumentBody::build_opening(profile, terms) })
}

/// Returns whether `hold` may outlast the remainders of its invoices.
fn is_kept(hold: HoldId, rules: EntryRules) -> bool {
    hold.reason == HoldReason::Payment && rules >= EntryRules::Version8
}

/// Asserts that the remainders add up to the balance, and that every held cent belongs to a listed open invoice.
fn assert_rows_explain_state(state: &TrustlineState, rows: &BTreeMap<(Queue, Position), Row>, rules: EntryRules) {
    let (mut remainders, mut held_amounts) = (Sides::<Amount>::default(), Sides::<Amount>::default());
    let (mut shares, mut listed_shares) = (Vec::new(), Vec::new());
    for ((_, position), row) in rows {
        if let Row::Hold(HoldRow { invoices, .. }) = row {
            listed_shares.extend(invoices.iter().map(|id| (position.sequence, id.sequence)));
        } else if let Row::Item(item) = row {
            assert!(item.remainder > Amount::ZERO || !item.shares.is_empty());
            assert!(item.shares.iter().all(|share| share.amount > Amount::ZERO));
            assert!(item.shares.iter().all(|share| share.amount <= item.remainder || is_kept(share.hold, rules)));
            let is_disjoint =
                Side::ALL.iter().all(|&side| item.sum_shares(|hold| hold.issuer == side) <= item.remainder);
            assert!(is_disjoint || rules != EntryRules::Version3);
            remainders[item.creditor] += item.remainder;
            held_amounts[item.creditor.get_opposite()] += item.remainder - item.get_free_amount();
            shares.extend(item.shares.iter().map(|share| (share.hold.sequence, item.id.sequence)));
        }
    }
    let debts = Side::ALL.map(|debtor| {
        remainders[debtor.get_opposite()]
            - state.get_provisional_amount(debtor)
            - state.get_over_limit_amount(debtor).max(Amount::ZERO)
    });
    assert_eq!(debts[0] - debts[1], state.get_debt(Side::ALL[0]));
    assert_eq!(held_amounts.0, Side::ALL.map(|debtor| state.get_held_amount(debtor)));
    shares.sort_unstable();
    listed_shares.sort_unstable();
    assert_eq!(shares, listed_shares);
}

/// Asserts that no hold of `earlier_rows` has fallen below its invoice's remainder, unless `entry` is about that hold.
fn assert_other_holds_stay(
    entry: &Entry,
    earlier_rows: &BTreeMap<(Queue, Position), Row>,
    rows: &BTreeMap<(Queue, Position), Row>,
) {
    let list_items = |rows: &BTreeMap<_, Row>| -> Vec<Item> {
        rows.values().filter_map(|row| if let Row::Item(item) = row { Some(item.clone()) } else { None }).collect()
    };
    let is_named = |hold: HoldId| match &entry.operation {
        Operation::Document(document) => match &document.body {
            DocumentBody::Release(ReleaseTarget::Hold) => true,
            DocumentBody::CreditNote { invoice: Some(_), .. } => {
                [HoldReason::Dispute, HoldReason::Receivable].contains(&hold.reason)
            }
            DocumentBody::Transfer { announcement: None, .. } => false,
            _ => document.get_kind() != DocumentKind::Invoice && hold.reason == HoldReason::Payment,
        },
        _ => false,
    };
    let can_pay_held_part = matches!(&entry.operation, Operation::Document(document) if !document.get_named_invoices().is_empty() || document.get_announcement().is_some() || matches!(document.body, DocumentBody::Payment { .. } | DocumentBody::DatedPayment { .. }));
    let items = list_items(rows);
    for earlier in list_items(earlier_rows) {
        let item = items.iter().find(|item| item.id == earlier.id);
        for share in earlier.shares.iter().filter(|share| !is_named(share.hold)) {
            let remainder = item.map_or(Amount::ZERO, |item| item.remainder);
            let expected = if can_pay_held_part { share.amount.min(remainder) } else { share.amount };
            let amount = item.map_or(Amount::ZERO, |item| item.sum_shares(|hold| hold == share.hold));
            let is_recent = earlier_rows.iter().any(|((_, position), row)| {
                matches!(row, Row::Hold(hold) if position.sequence == share.hold.sequence && entry.booked_at.get_date() < hold.date.add_days(20))
            });
            match (is_kept(share.hold, entry.rules), is_recent) {
                (false, _) => assert_eq!(amount, expected, "{entry:?}"),
                (true, true) => assert_eq!(amount, share.amount, "{entry:?}"),
                (true, false) => assert!([share.amount, share.amount.min(remainder)].contains(&amount), "{entry:?}"),
            }
        }
    }
}

/// Uses the rules of versions 4 and 7 from their `upgrade_steps` on. Returns the number of entries that were valid.
fn run_sequence(seed: u64, upgrade_steps: [u64; 2]) -> u64 {
    let mut random = Random::seed_from_u64(seed);
    let (mut replay, mut state, mut store) = (Replay::new(TRUSTLINE), TrustlineState::new(TRUSTLINE), Store::default());
    let end = LogEnd { trustline: TRUSTLINE, firm: 0, peer: 1, side: Side::Sequencer, records: &[], shown_heads: &[] };
    let (mut model, mut booked_at) = (super::log::Replay::new(end), Time(0));
    let (follower_share, flush_rate) = (random.random_range(0.1..0.9), random.random_range(0.0..0.5));
    let max_step_seconds = [1_000, 8_640][random.random_range(0..2)];
    for step in 0..STEP_COUNT {
        booked_at = booked_at + Duration::from_secs(random.random_range(0..max_step_seconds));
        let is_follower = if step < 2 { step == 1 } else { random.random_bool(follower_share) };
        let follower = Origin::Follower { nonce: step, authenticator: Authenticator([0; 16]) };
        let rules = if step >= upgrade_steps[1] {
            match (step - upgrade_steps[1]) / (STEP_COUNT / 4) {
                _ if seed % 2 == 1 => EntryRules::LATEST,
                0 => EntryRules::Version7,
                1 | 2 => EntryRules::Version8,
                _ => EntryRules::LATEST,
            }
        } else if step < upgrade_steps[0] {
            EntryRules::Version3
        } else {
            EntryRules::Version4 { is_set_off_deferred: random.random_bool(0.2) }
        };
        let operation = if step < 2 { build_opening() } else { draw_operation(&mut random, step, rules) };
        let entry =
            Entry { booked_at, origin: if is_follower { follower } else { Origin::Sequencer }, rules, operation };
        assert_eq!(encoding::decode(&encoding::encode(&entry)).as_ref(), Ok(&entry));
        let earlier_rows = list_rows(&state, &store.table);
        let result = state.apply(&entry, &mut store);
        assert_eq!(result, replay.apply(&entry), "seed {seed}");
        if random.random_bool(flush_rate) {
            store.table.apply_changes(state.take_item_changes());
        }
        let rows = list_rows(&state, &store.table);
        let Ok(applied) = result else {
            assert_eq!(rows, earlier_rows, "seed {seed}");
            continue;
        };
        store.documents.extend(entry.get_index_items(state.head.entry_count, applied.is_held));
        assert_rows_explain_state(&state, &rows, rules);
        if rules != EntryRules::Version3 {
            assert_other_holds_stay(&entry, &earlier_rows, &rows);
        }
        model.apply_entry(&entry);
        assert_eq!(model.summary.violations, [], "seed {seed}: {entry:?}");
        for side in Side::ALL.into_iter().filter(|_| rules >= EntryRules::Version7) {
            let (account, capacity) = (&model.account, state.get_lift_capacity(side, booked_at));
            let Capacity { cancel, restore, .. } = account.get_capacity(side);
            let expected = [account.get_debt(side), account.lifts.sum_provisional(side), cancel, restore];
            let amounts = [state.get_debt(side), state.get_provisional_amount(side), capacity.cancel, capacity.restore];
            assert_eq!(amounts, expected.map(|amount| Amount(amount as i64)), "seed {seed}, {side:?}: {entry:?}");
        }
    }
    assert_eq!(list_rows(&state, &store.table), list_rows(&replay.into_state(), &RowTable::default()), "seed {seed}");
    state.head.entry_count
}

#[test]
fn open_items_explain_the_balance_and_the_holds_at_both_ends() {
    for upgrade_steps in [[STEP_COUNT; 2], [STEP_COUNT / 2, STEP_COUNT], [0, STEP_COUNT / 2], [0; 2]] {
        let entry_count: u64 = (0..SEED_COUNT).map(|seed| run_sequence(seed, upgrade_steps)).sum();
        assert!(entry_count > SEED_COUNT * STEP_COUNT / 4, "only {entry_count} entries were valid");
    }
}

fn draw_import(random: &mut Random, step: u64, today: Date, replay: &mut Replay, author: Side) -> Option<Document> {
    let (amount, day) = (Amount(random.random_range(1..300)), today.add_days(random.random_range(-12..=0)));
    let (state, history) = replay.split();
    let numbers = (step.saturating_sub(60)..step).map(|earlier| earlier.to_string());
    let is_invoice = |number: &String| {
        history
            .find_document(&DocumentKey { issuer: author, kind: DocumentKind::Invoice, number: number.clone() })
            .is_some()
    };
    let mut invoices = Vec::from_iter(numbers.filter(is_invoice));
    invoices.retain(|_| random.random_bool(0.8));
    let (number, invoice) = (step.to_string(), invoices.last().cloned());
    let body = match random.random_range(0..13) {
        0..=3 => {
            let (due_date, is_listed) = (Some(day.add_days(40)), random.random());
            let exclusion = random.random_bool(0.1).then_some(Exclusion::Assigned);
            DocumentBody::ImportedInvoice { amount, issue_date: day, due_date, is_listed, open: None, exclusion }
        }
        4..=6 => {
            let header = StatementHeader {
                list: if random.random_bool(0.9) { ItemList::Receivables } else { ItemList::Payables },
                posted_through: today.add_days(random.random_range(-2..=0)),
                set_offs_through: state.head.entry_count.saturating_sub(random.random_range(0..60)),
                credit: if random.random_bool(0.2) { amount } else { Amount::ZERO },
                next_payment_run: None,
            };
            let open = Amount(if random.random() { 100 } else { random.random_range(0..300) });
            let rows = invoices.into_iter().map(|invoice| StatementRow { invoice, open }).collect();
            let parts = Statement::build_documents(&number, header, rows).ok()?;
            return Some(state.compress_statement(author, &parts[0], history));
        }
        7 => DocumentBody::BankPayment {
            amount,
            invoices: Vec::from_iter(invoice),
            announcement: None,
            value_date: today,
        },
        8 => DocumentBody::PostedThrough { day: today.add_days(-1), first_day: random.random_bool(0.5).then_some(day) },
        9 => DocumentBody::Source {
            source: [Source::Typed, Source::Bank][random.random_range(0..2)],
            posted_through: Some(day),
        },
        10 => {
            DocumentBody::Exclude { invoice: invoice?, exclusion: random.random_bool(0.5).then_some(Exclusion::Other) }
        }
        11 => DocumentBody::Correction { invoice: invoice?, total: amount, issue_date: day, due_date: Some(today) },
        _ => DocumentBody::Amend(vec![Setting::PaymentRun(true)]),
    };
    Some(Document { number, body })
}

/// Returns a valid log that mixes imports with all other operations. It has the rules of version 4 before `upgrade_step`.
fn draw_log_with_imports(seed: u64, upgrade_step: u64) -> Vec<Entry> {
    let (mut random, mut replay) = (Random::seed_from_u64(seed), Replay::new(TRUSTLINE));
    let (mut booked_at, follower_share) = (Date(20_000).get_start(), random.random_range(0.1..0.9));
    let draw_entry = |step| {
        booked_at = booked_at + Duration::from_secs(random.random_range(0..8_640));
        let is_follower = if step < 2 { step == 1 } else { random.random_bool(follower_share) };
        let follower = (Side::Follower, Origin::Follower { nonce: step, authenticator: Authenticator([0; 16]) });
        let (author, origin) = if is_follower { follower } else { (Side::Sequencer, Origin::Sequencer) };
        let rules = if step < upgrade_step { EntryRules::VERSION_4 } else { EntryRules::LATEST };
        let operation = match step {
            0 | 1 => build_opening(),
            _ if random.random_bool(0.7) => draw_operation(&mut random, step, rules),
            _ => Operation::Document(draw_import(&mut random, step, booked_at.get_date(), &mut replay, author)?),
        };
        Some(Entry { booked_at, origin, rules, operation }).filter(|entry| replay.apply(entry).is_ok())
    };
    (0..STEP_COUNT).filter_map(draw_entry).collect()
}

#[test]
fn amounts_after_imports_follow_from_the_entries() {
    let end = LogEnd { trustline: TRUSTLINE, firm: 0, peer: 1, side: Side::Sequencer, records: &[], shown_heads: &[] };
    for seed in 0..SEED_COUNT {
        let entries = draw_log_with_imports(seed, [0, STEP_COUNT / 4][seed as usize % 2]);
        let mut violations = super::summarize_log(end, &entries).violations;
        violations.retain(|violation| !violation.message.contains("no client sent it"));
        assert_eq!(violations, [], "seed {seed}");
    }
}

#[test]
fn ledger_that_misstates_a_payment_or_a_statement_is_detected() {
    let mut counts = [0; 2];
    for seed in 0..30 {
        let entries = draw_log_with_imports(seed, 0);
        for (index, mut entry) in entries.iter().cloned().enumerate().skip(seed as usize % 5).step_by(5) {
            let mut audit = ImportAudit::new(TRUSTLINE);
            entries[..index].iter().for_each(|entry| audit.apply_entry(entry).unwrap());
            let mut claims = audit.collect_claims(&entry).unwrap();
            if let Operation::Document(Document { body: DocumentBody::Statement(part), .. }) = &mut entry.operation
                && part.header.list == ItemList::Receivables
            {
                part.header.credit += Amount(1);
                counts[0] += 1;
            } else if let Some(Claim::Paid { amount, .. }) = claims.last_mut() {
                *amount += 1;
                counts[1] += 1;
            } else {
                continue;
            }
            assert!(audit.verify_entry(&entry, claims).is_err(), "seed {seed}: {entry:?}");
        }
    }
    assert!(counts.iter().all(|&count| count > 10), "{counts:?}");
}
