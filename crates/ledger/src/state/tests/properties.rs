//! The invariants of ledger version 7, over random entries of both sides.

use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::sample::select;

use super::*;
use crate::encoding::{decode, encode};

/// An end whose rows move to its table at any moment. It keeps its own remainders from the events.
#[derive(Default)]
struct Store {
    documents: BTreeMap<DocumentKey, DocumentRecord>,
    table: RowTable,
    remainders: BTreeMap<u64, Amount>,
    pending_count: u32,
    event_count: usize,
}

impl History for Store {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.documents.get(key).cloned()
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.table.read_rows(queue, from, limit)
    }

    fn record_event(&mut self, event: ItemEvent<'_>) {
        self.event_count += 1;
        let (sequence, change) = match event {
            ItemEvent::Added(item) => (item.id.sequence, item.remainder),
            ItemEvent::Adjusted { item, change } => (item.id.sequence, change),
            ItemEvent::Paid { source, item, amount } => {
                // The entry's own credit is added afterwards, with what it has left.
                source
                    .and_then(|source| self.remainders.get_mut(&source))
                    .into_iter()
                    .for_each(|credit| *credit -= amount);
                (item.id.sequence, -amount)
            }
            ItemEvent::PendingAdded(record) if record.is_question == record.credit.origin.is_question() => {
                return self.pending_count += 1;
            }
            ItemEvent::PendingEnded(_) => return self.pending_count -= 1,
            _ => return,
        };
        *self.remainders.entry(sequence).or_default() += change;
    }
}

/// The random choices from which [`build_operation`] makes an entry that often fits the log.
#[derive(Clone, Debug)]
struct Step {
    kind: u8,
    author: Side,
    amount: Amount,
    /// How far back each named document lies.
    ages: Vec<usize>,
    day_offset: i32,
    flags: [bool; 3],
    hours: i64,
}

fn draw_step() -> impl Strategy<Value = Step> {
    let extremes = select(vec![i64::MIN, -1, 0, Amount::MAX.0, i64::MAX]);
    let amount = prop_oneof![40 => (1..30i64).prop_map(|tens| 10 * tens), 1 => extremes].prop_map(Amount);
    let day_offset = prop_oneof![40 => -12..2, 1 => select(vec![i32::MIN, -25_000, 300_000, i32::MAX])];
    let (author, hours) = (select(vec![SELLER, SELLER, BUYER]), select(vec![0, 0, 0, 0, 1, 11, 30]));
    (0..40u8, author, amount, prop::collection::vec(0..6usize, 0..5), day_offset, any::<[bool; 3]>(), hours).prop_map(
        |(kind, author, amount, ages, day_offset, flags, hours)| Step {
            kind,
            author,
            amount,
            ages,
            day_offset,
            flags,
            hours,
        },
    )
}

fn build_operation(step: &Step, state: &TrustlineState, store: &Store, today: Date) -> Operation {
    let Step { kind, author, amount, ref ages, flags: [first, second, third], .. } = *step;
    let list_recent = |issuer, kind| -> Vec<String> {
        let mut records: Vec<_> =
            store.documents.iter().filter(|(key, _)| (key.issuer, key.kind) == (issuer, kind)).collect();
        records.sort_by_key(|(_, record)| std::cmp::Reverse(record.sequence));
        ages.iter().filter_map(|&age| Some(records.get(age)?.0.number.clone())).collect()
    };
    let find_recent = |issuer, kind| list_recent(issuer, kind).pop().unwrap_or_else(|| "unknown".into());
    let (day, count, peer) = (today.add_days(step.day_offset), state.head.entry_count, author.get_opposite());
    let list = if first || second { ItemList::Receivables } else { ItemList::Payables };
    let (invoices, own_invoices) =
        (list_recent(list.get_creditor(author), DocumentKind::Invoice), list_recent(author, DocumentKind::Invoice));
    let (invoice, announcement) =
        (invoices.first().cloned().unwrap_or_default(), list_recent(peer, DocumentKind::Hold).pop().filter(|_| third));
    let (id, mut number) = (ages.len() as u8, format!("#{count}"));
    let body = match kind {
        0..=2 => DocumentBody::Invoice { amount, issue_date: first.then_some(day), due_date: None },
        3..=6 => {
            let (due_date, open) = (Some(day.add_days(8 * id as i32)), (id == 4).then_some(Amount(20)));
            let exclusion = (second && third && id == 0).then_some(Exclusion::Assigned);
            DocumentBody::ImportedInvoice { amount, issue_date: day, due_date, is_listed: first, open, exclusion }
        }
        7..=9 => {
            let (credit, set_offs_through) =
                (if third { amount } else { Amount::ZERO }, count.saturating_sub(20 * u64::from(id)));
            let next_payment_run = (list == ItemList::Payables).then(|| today.add_days(2));
            let header = StatementHeader {
                list,
                posted_through: day.max(today.add_days(-2)),
                set_offs_through,
                credit,
                next_payment_run,
            };
            let rows: BTreeMap<_, _> =
                invoices.into_iter().zip([amount, Amount(50), Amount(200), Amount::ZERO]).collect();
            let rows = rows.into_iter().map(|(invoice, open)| StatementRow { invoice, open }).collect();
            let Ok(parts) = Statement::build_documents(&number, header, rows) else { return Operation::Mature };
            return Operation::Document(state.compress_statement(author, &parts[0], store));
        }
        10 | 11 => {
            use CreditOrigin::*;
            let origins = [TypedPayment, BankCredit, UnclearCredit, UnclearDebit, CreditNote];
            let origin = if list == ItemList::Payables { OwnDebit } else { origins[usize::from(id)] };
            DocumentBody::PendingCredit(PendingCredit { amount, day: day.add_days(5), invoices, origin, text: None })
        }
        12 | 13 => {
            number = find_recent(author, DocumentKind::PendingCredit);
            if first { DocumentBody::Dismissal } else { build_payment(amount.0, &[], None) }
        }
        14 => DocumentBody::Transfer { amount, invoices: own_invoices, announcement, value_date: first.then_some(day) },
        15 => DocumentBody::BankPayment { amount, invoices: own_invoices, announcement, value_date: day.add_days(3) },
        16 => DocumentBody::CreditNote { amount, invoice: own_invoices.first().cloned(), issue_date: None },
        17 | 18 => DocumentBody::PostedThrough { day, first_day: first.then(|| day.add_days(-20)) },
        19 => DocumentBody::Source {
            source: [Source::Typed, Source::Bank, Source::Books][usize::from(id) % 3],
            posted_through: first.then_some(day),
        },
        20 => DocumentBody::Cap { list, invoice, open: amount, day },
        21 => DocumentBody::Exclude { invoice, exclusion: third.then_some(Exclusion::Other) },
        22 => DocumentBody::ApproveIncrease { invoice: find_recent(peer, DocumentKind::Invoice), amount },
        23..=25 => {
            let reason = [HoldReason::Payment, HoldReason::Dispute, HoldReason::Receivable, HoldReason::Unreconciled]
                [usize::from(first) + 2 * usize::from(second && third)];
            DocumentBody::Hold {
                amount,
                reason,
                invoices: list_recent(reason.get_creditor(author), DocumentKind::Invoice),
            }
        }
        26 => {
            number =
                if first { find_recent(author, DocumentKind::Hold) } else { find_recent(peer, DocumentKind::Invoice) };
            DocumentBody::Release(if first { ReleaseTarget::Hold } else { ReleaseTarget::Invoice })
        }
        27 => {
            let (is_on, limit) = (first || second, Setting::GrantedLimit(amount + amount + amount + amount));
            let settings = [
                Setting::Corrections(is_on),
                Setting::PaymentRun(is_on),
                Setting::SetOffEnabled(is_on || third),
                Setting::DelayHours(u16::from(!is_on)),
                limit,
            ];
            DocumentBody::Amend(vec![settings[usize::from(id)].clone()])
        }
        28 if first => DocumentBody::Finalize,
        28 => return Operation::Unlock(Secret([id; 32]).get_lift_id()),
        29..=31 => {
            return Operation::SetOff {
                through_sequence: if author == BUYER { count.saturating_sub(id.into()) } else { 0 },
            };
        }
        32..=35 => {
            let LiftCapacity { cancel, restore } = state.get_lift_capacity(author, state.booked_at);
            let (direction, capacity) =
                if restore > Amount::ZERO { (Direction::Restore, restore) } else { (Direction::Cancel, cancel) };
            let amount = if first || second { amount.min(capacity) } else { amount };
            return Operation::Reserve(Reserve {
                direction,
                ..Reserve::new(Secret([id; 32]).get_lift_id(), amount, 0, 3)
            });
        }
        _ => {
            return build_settle(
                (0..5).find(|&id| state.find_reservation(Secret([id; 32]).get_lift_id()).is_some()).unwrap_or(0),
                first || second,
            );
        }
    };
    Operation::Document(Document { number, body })
}

/// Returns the highest debt of `debtor` over all outcomes of the locked reservations and the restores.
fn get_exposure(state: &TrustlineState, debtor: Side) -> Amount {
    let is_counted = |open: &Reservation| !open.is_unlocked || open.reserve.direction == Direction::Restore;
    let raising = state.reservations.iter().filter(|open| open.get_upstream() == debtor && is_counted(open));
    state.get_debt(debtor) + raising.map(|open| open.reserve.amount).sum()
}

fn assert_rows_explain_state(state: &TrustlineState, store: &Store) {
    let read_stored = |queue, from, limit| store.read_rows(queue, from, limit);
    let (mut remainders, mut net_claims, mut pending_count) = (BTreeMap::new(), Sides::<Amount>::default(), 0);
    for creditor in Side::ALL {
        let (items, debtor) = (state.list_items(creditor, &read_stored), creditor.get_opposite());
        remainders.extend(items.iter().map(|item| (item.id.sequence, item.remainder)));
        assert_eq!(items.iter().map(|item| item.remainder).sum::<Amount>(), state.get_claims(creditor));
        net_claims[creditor] = state.get_claims(creditor) - state.get_provisional_amount(debtor);

        let records = [false, true]
            .map(|flag| state.list_pending_credits(creditor, flag, Position::MIN, usize::MAX, &read_stored))
            .concat();
        let credits = records.iter().filter(|record| record.credit.origin != CreditOrigin::UnclearDebit);
        let (pending_amount, account): (Amount, _) =
            (credits.map(|record| record.credit.amount).sum(), state.get_account(creditor));
        assert_eq!((pending_amount, records.len() as u32), (account.pending_amount, account.pending_count));
        pending_count += account.pending_count;

        let clearable = state.get_clearable_amount(debtor, state.booked_at);
        assert!(clearable <= items.iter().map(Item::get_clearable_amount).sum());
        assert!(clearable <= (net_claims[creditor] - pending_amount).max(Amount::ZERO));
        assert!(items.iter().all(|item| item.get_clearable_amount() <= item.ceiling.min(item.get_free_amount())));
        let is_announced =
            !state.items.changes.read_rows(Queue::Announced(creditor), Position::MIN, 1, &read_stored).is_empty();
        assert!(
            is_announced || !records.is_empty() || items.iter().all(|item| item.get_limits().pending == Amount::ZERO)
        );
        let DebtBreakdown { debt, clearable, causes } = state.explain_debt(debtor, state.booked_at);
        assert_eq!(debt, clearable + causes.iter().map(|(_, amount)| *amount).sum());
        // An uncovered provisional amount that no lift may take back becomes credit at its cut-off.
        let is_due = state.get_set_off_time().is_some_and(|time| time <= state.booked_at)
            || state.get_provisional_amount(creditor) > Amount::ZERO;
        assert!(is_due || causes.iter().all(|(cause, _)| *cause != Cause::AwaitsSetOff), "{causes:?}");
    }
    assert_eq!(net_claims[SELLER] - net_claims[BUYER], state.get_debt(BUYER) + state.get_over_limit_amount(BUYER));
    let observed = store.remainders.iter().filter(|(_, amount)| **amount != Amount::ZERO);
    assert_eq!(
        (remainders, pending_count),
        (observed.map(|(&id, &amount)| (id, amount)).collect(), store.pending_count)
    );
}

/// Applies `steps` at two ends, of which one stores its rows and its state at random moments. The first `old_count` have
/// the rules of version 4.
fn run_steps(steps: &[Step], old_count: usize) {
    let (mut replay, mut store) = (Replay::new(TrustlineId([0; 16])), Store::default());
    let (mut state, mut now) = (replay.state.clone(), Date(20_000).get_start());
    let profile = Profile { name: "Firm".into(), currency: "EUR".into(), ..Profile::default() };
    let opening =
        Document { number: "open".into(), body: DocumentBody::build_opening(profile, build_terms(1500, 900)) };
    for (index, step) in steps.iter().enumerate() {
        now = now.shift(step.hours * DAY / 24);
        let (author, operation) = match Side::ALL.get(index) {
            Some(&side) => (side, Operation::Document(opening.clone())),
            None => (step.author, build_operation(step, &state, &store, now.get_date())),
        };
        let rules = if index < old_count {
            EntryRules::Version4 { is_set_off_deferred: step.flags[2] }
        } else if index < 2 * old_count {
            EntryRules::Version7
        } else if index < 3 * old_count {
            EntryRules::Version8
        } else if index < 4 * old_count {
            EntryRules::Version9
        } else if index < 5 * old_count {
            EntryRules::Version10
        } else {
            EntryRules::Version11
        };
        let entry = Entry { booked_at: now, origin: build_origin(author, &state), rules, operation };
        assert_eq!(decode(&encode(&entry)).as_ref(), Ok(&entry));
        let (before, event_count) = (state.clone(), store.event_count);
        let result = state.apply(&entry, &mut store);
        assert_eq!(result, replay.apply(&entry));
        let Ok(applied) = result else {
            state.items.changes = before.items.changes.clone();
            assert!(state == before && store.event_count == event_count, "{entry:?}");
            continue;
        };
        store.documents.extend(entry.get_index_items(state.head.entry_count, applied.is_held));
        for debtor in Side::ALL {
            assert!(
                get_exposure(&state, debtor) <= state.get_limit(debtor).max(get_exposure(&before, debtor)),
                "{entry:?}"
            );
        }
        if step.day_offset % 3 == 0 {
            store.table.apply_changes(state.take_item_changes());
            state = decode(&encode(&state)).unwrap();
        }
        assert_rows_explain_state(&state, &store);
    }
    // What is due gets done, so that a follower stops proposing set-offs.
    for _ in 0..4 {
        let operation = Operation::SetOff { through_sequence: state.head.entry_count };
        let entry = Entry { booked_at: now, origin: build_origin(BUYER, &state), rules: EntryRules::LATEST, operation };
        assert_eq!(state.apply(&entry, &mut store), replay.apply(&entry));
    }
    assert!(state.get_set_off_time().is_none_or(|time| time > now));
    let (mut replayed, read_stored) = (replay.into_state(), |queue, from, limit| store.read_rows(queue, from, limit));
    assert_eq!(
        Side::ALL.map(|side| state.list_items(side, &read_stored)),
        Side::ALL.map(|side| replayed.list_items(side, &|_, _, _| Vec::new()))
    );
    replayed.items.changes = state.items.changes.clone();
    assert_eq!(replayed, state);
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, max_shrink_iters: 20_000, ..ProptestConfig::default() })]

    #[test]
    fn random_entries_keep_the_invariants(mut steps in prop::collection::vec(draw_step(), 3..400), old_count in 0..60usize, omitted_kinds: [u64; 2], is_slow: bool) {
        // A run without most kinds of documents, or within a few days, reaches other states than one with all of them.
        let omitted_kinds = if is_slow { omitted_kinds[0] | omitted_kinds[1] } else { omitted_kinds[0] & omitted_kinds[1] };
        for step in &mut steps {
            step.kind = if (3..28).contains(&step.kind) && omitted_kinds >> step.kind & 1 == 1 { 28 + step.kind % 12 } else { step.kind };
            step.hours /= if is_slow { 11 } else { 1 };
        }
        run_steps(&steps, old_count);
    }
}
