//! The first stage: one end of one trustline.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{
    Direction, Document, DocumentKey, DocumentKind, Entry, Head, Operation, Outcome, Reserve, Settle, Side,
};
use sinbrook_protocol::{Amount, Time, TrustlineId};

use super::account::Account;
use super::imports::{ImportAudit, is_import};
use super::{Promise, Violation};

/// A summary keeps at most this many violations, so that it stays small.
const MAX_VIOLATION_COUNT: usize = 8;

/// One end of a trustline, and what its firm's clients saw.
#[derive(Clone, Copy, Debug)]
pub struct LogEnd<'a> {
    /// The trustline.
    pub trustline: TrustlineId,
    /// The index of the firm that stores the log.
    pub firm: u32,
    /// The index of the firm at the other end.
    pub peer: u32,
    /// The side of `firm`.
    pub side: Side,
    /// One record for each document that clients submitted at this end. It must include every invoice.
    pub records: &'a [ClientRecord],
    /// Heads that this end showed at earlier times. Each must be part of the log.
    pub shown_heads: &'a [Head],
}

/// A document that a client submitted, and the last answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientRecord {
    /// The kind of the document.
    pub kind: DocumentKind,
    /// Its number.
    pub number: String,
    /// Its amount, or zero for a kind that has none.
    pub amount: Amount,
    /// The last answer.
    pub answer: Answer,
}

/// What a client learned about a document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// It is saved, so the log must have it.
    Saved,
    /// It is refused, so the log must not have it.
    Refused,
    /// It was queued or the request failed, so the log may have it.
    Unknown,
}

/// The first 8 bytes of a [`LiftId`], which tell the lifts of a run apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LiftKey(pub u64);

/// One reservation, as the log of its upstream end has it. A commit raises that end's debt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiftEdge {
    /// The lift.
    pub lift: LiftKey,
    /// The reserved amount.
    pub amount: Amount,
    /// The upstream end is the debtor, whose provisionally cancelled debt returns.
    pub is_restore: bool,
    /// The upstream end's position on the loop.
    pub position: u16,
    /// The number of edges on the loop.
    pub hop_count: u16,
    /// The booking time of the `reserve` entry.
    pub reserved_at: Time,
    /// The booking time of the `unlock` entry.
    pub unlocked_at: Option<Time>,
    /// `None` while the reservation is open.
    pub settlement: Option<Settlement>,
}

/// How a [`LiftEdge`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settlement {
    /// The balance changed.
    pub is_committed: bool,
    /// The provisional amount that the commit took back. A cancel does that first where a payment has replaced it.
    pub restored_amount: Amount,
    /// The booking time of the `settle` entry.
    pub settled_at: Time,
}

/// What [`check_history`](super::check_history) needs from one end of a trustline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSummary {
    /// The index of the firm that stores the log.
    pub firm: u32,
    /// The index of the firm at the other end.
    pub peer: u32,
    /// The head, computed from the entries.
    pub head: Head,
    /// The earlier heads that the other end may still have, because the trustline is not at rest.
    pub earlier_heads: Vec<Head>,
    /// The head at the last document that this end has answered as saved, if the other end may not have confirmed it.
    pub saved_head: Option<Head>,
    /// The heads of the entries after `head`, which this end has stored but not confirmed.
    pub tail_heads: Vec<Head>,
    /// What `peer` owes `firm`.
    pub balance: Amount,
    /// The part of `balance` that a lift may cancel.
    pub clearable_amount: Amount,
    /// The debt of `peer` that lifts have cancelled provisionally. `balance` does not include it.
    pub provisional_amount: Amount,
    /// The number of invoices that `firm` issued.
    pub invoice_count: u64,
    /// The reservations of which `firm` is the upstream end, in log order.
    pub lift_edges: Vec<LiftEdge>,
    /// The first violations that this end shows by itself.
    pub violations: Vec<Violation>,
}

impl LogEnd<'_> {
    /// Returns how many of this end's `entries` the other end must show, even if the trustline is disconnected.
    ///
    /// The follower has stored each document that the sequencer answered as saved. The sequencer shows a document of
    /// the follower only after the acknowledgement, which a partition can delay.
    pub fn count_shared_entries<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> usize {
        if self.side == Side::Sequencer { self.count_saved_entries(entries) } else { 0 }
    }

    /// Returns the number of `entries` up to the last document that this end has answered as saved.
    pub fn count_saved_entries<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> usize {
        let records = self.records.iter().filter(|record| record.answer == Answer::Saved);
        let saved_keys: BTreeSet<_> = records.map(|record| record.get_key(self.side)).collect();
        let is_saved = |entry: &Entry| match &entry.operation {
            Operation::Document(document) => saved_keys.contains(&document.get_key(entry.get_author())),
            _ => false,
        };
        (1..).zip(entries).filter(|(_, entry)| is_saved(entry)).last().map_or(0, |(count, _)| count)
    }
}

impl ClientRecord {
    fn get_key(&self, issuer: Side) -> DocumentKey {
        DocumentKey { issuer, kind: self.kind, number: self.number.clone() }
    }

    /// Creates the record of `document`.
    pub fn from_document(document: &Document, answer: Answer) -> Self {
        Self {
            kind: document.get_kind(),
            number: document.number.clone(),
            amount: document.get_amount().unwrap_or_default(),
            answer,
        }
    }
}

impl From<LiftId> for LiftKey {
    fn from(lift_id: LiftId) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|index| lift_id.0[index])))
    }
}

impl fmt::Display for LiftKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl LiftEdge {
    /// Returns by how much a commit lowers the debt, which is negative for a restore.
    pub fn get_cancelled_amount(&self) -> Amount {
        if self.is_restore { -self.amount } else { self.amount }
    }

    /// Returns by how much the edge has raised the net sum of its trustline's lifts.
    pub fn get_lifted_amount(&self) -> Amount {
        let commit = self.settlement.filter(|settlement| settlement.is_committed);
        commit.map_or(Amount::ZERO, |commit| self.amount - commit.restored_amount - commit.restored_amount)
    }

    /// Returns the time until the reservation was unlocked or settled, unless it is still locked.
    pub fn get_lock_duration(&self) -> Option<Duration> {
        Some(self.unlocked_at.or(self.settlement.map(|settlement| settlement.settled_at))? - self.reserved_at)
    }

    /// Returns whether the balance changed.
    pub fn is_committed(&self) -> bool {
        self.settlement.is_some_and(|settlement| settlement.is_committed)
    }
}

/// Replays the `entries` that `end` shows, from the first one, and checks everything that needs no other log.
pub fn summarize_log(end: LogEnd<'_>, entries: impl IntoIterator<Item = impl Borrow<Entry>>) -> LogSummary {
    let (entries, mut replay) = (Vec::from_iter(entries), Replay::new(end));
    replay.imports = entries.iter().any(|entry| is_import(entry.borrow())).then(|| ImportAudit::new(end.trustline));
    let mut shown_heads: Vec<Head> = end.shown_heads.iter().copied().filter(|head| head.entry_count > 0).collect();
    shown_heads.sort_by_key(|head| std::cmp::Reverse(head.entry_count));
    for entry in entries {
        replay.apply_entry(entry.borrow());
        let head = replay.summary.head;
        while let Some(shown_head) = shown_heads.pop_if(|shown_head| shown_head.entry_count == head.entry_count) {
            if shown_head != head {
                replay.report_violation(Promise::P1, format!("entry {} changed after it was shown", head.entry_count));
            }
        }
    }
    if let Some(shown_head) = shown_heads.first() {
        replay.report_violation(Promise::P1, format!("entry {} was shown and is missing", shown_head.entry_count));
    }
    replay.check_records();
    let balance = replay.account.get_debt(end.side.get_opposite());
    let provisional_amount = replay.account.lifts.sum_provisional(end.side.get_opposite());
    let amounts = [balance, replay.account.get_capacity(end.side).cancel, provisional_amount];
    let debtor = end.side.get_opposite();
    let [balance, clearable_amount, provisional_amount] = match replay.imports.as_ref().map(ImportAudit::get_state) {
        Some(state) => [
            state.get_debt(debtor),
            state.get_lift_capacity(end.side, state.booked_at).cancel,
            state.get_provisional_amount(debtor),
        ],
        None => amounts.map(|amount| Amount(amount as i64)),
    };
    LogSummary { balance, clearable_amount, provisional_amount, ..replay.summary }
}

pub(super) struct Replay<'a> {
    end: LogEnd<'a>,
    /// With `imports`, only its limits and reservations count.
    pub account: Account,
    pub imports: Option<ImportAudit>,
    document_amounts: BTreeMap<DocumentKey, Amount>,
    /// The index in [`LogSummary::lift_edges`] of each open reservation of this end.
    edge_indexes: HashMap<LiftId, usize>,
    pub summary: LogSummary,
}

impl<'a> Replay<'a> {
    pub fn new(end: LogEnd<'a>) -> Self {
        let summary = LogSummary {
            firm: end.firm,
            peer: end.peer,
            head: Head::from_trustline(end.trustline),
            earlier_heads: Vec::new(),
            saved_head: None,
            tail_heads: Vec::new(),
            balance: Amount::ZERO,
            clearable_amount: Amount::ZERO,
            provisional_amount: Amount::ZERO,
            invoice_count: 0,
            lift_edges: Vec::new(),
            violations: Vec::new(),
        };
        Self {
            end,
            account: Account::default(),
            imports: None,
            document_amounts: BTreeMap::new(),
            edge_indexes: HashMap::new(),
            summary,
        }
    }

    fn report_violation(&mut self, promise: Promise, problem: String) {
        if self.summary.violations.len() < MAX_VIOLATION_COUNT {
            let message = format!("log of firm {} with firm {}: {problem}", self.end.firm, self.end.peer);
            self.summary.violations.push(Violation::new(promise, message));
        }
    }

    fn get_exposure(&self, debtor: Side) -> i128 {
        let debt = self.imports.as_ref().map(|imports| imports.get_state().get_debt(debtor).0.into());
        debt.unwrap_or(self.account.get_debt(debtor)) + self.account.get_exposure(debtor)
            - self.account.get_debt(debtor)
    }

    /// Returns whether a bilateral set-off follows `entry`.
    pub fn apply_entry(&mut self, entry: &Entry) -> bool {
        self.summary.head = self.summary.head.chain_entry(entry);
        let earlier_exposures = Side::ALL.map(|debtor| self.get_exposure(debtor));
        self.account.start_entry(entry.booked_at, entry.rules);
        match &entry.operation {
            Operation::Document(document) => self.apply_document(entry, document),
            Operation::Reserve(reserve) => self.apply_reserve(entry, reserve),
            Operation::ReserveV1(reserve) => self.apply_reserve(entry, &Reserve::from(*reserve)),
            Operation::Settle(settle) => self.apply_settle(entry, settle),
            // No workload replaces a key.
            Operation::ReplaceKey { side, .. } => {
                self.report_violation(
                    Promise::P1,
                    format!("the {side:?}'s key is replaced, but no client requested it"),
                );
            }
            Operation::Mature => self.account.update_maturities(),
            Operation::SetOff { through_sequence } => self.account.apply_set_off(*through_sequence),
            Operation::Unlock(lift_id) => self.apply_unlock(entry, *lift_id),
            Operation::Upgrade { .. } => {}
        }
        let has_set_off = self.account.finish_entry();
        if let Some(Err(problem)) = self.imports.as_mut().map(|imports| imports.apply_entry(entry)) {
            self.report_violation(Promise::P2, format!("entry {} {problem}", self.summary.head.entry_count));
        }
        // A limit that was lowered below the exposure follows it down, so only a rise can break it.
        for (debtor, earlier_exposure) in Side::ALL.into_iter().zip(earlier_exposures) {
            let (exposure, limit) = (self.get_exposure(debtor), self.account.get_limit(debtor));
            if exposure > limit.max(earlier_exposure) {
                let sequence = self.summary.head.entry_count;
                let (exposure, limit) = (Amount(exposure as i64), Amount(limit as i64));
                self.report_violation(
                    Promise::P2,
                    format!("entry {sequence} raises an exposure to {exposure}, above {limit}"),
                );
            }
        }
        has_set_off
    }

    fn apply_document(&mut self, entry: &Entry, document: &Document) {
        let key = document.get_key(entry.get_author());
        self.summary.invoice_count += u64::from(key.issuer == self.end.side && key.kind == DocumentKind::Invoice);
        self.account.apply_document(key.issuer, document);
        if self.document_amounts.insert(key, document.get_amount().unwrap_or_default()).is_some() {
            self.report_violation(
                Promise::P1,
                format!("{:?} {:?} is saved twice", document.get_kind(), document.number),
            );
        }
    }

    fn apply_reserve(&mut self, entry: &Entry, reserve: &Reserve) {
        let &Reserve { lift_id, amount, direction, position, hop_count, .. } = reserve;
        let (upstream, lift, is_restore) =
            (entry.get_author(), LiftKey::from(lift_id), direction == Direction::Restore);
        let capacity = self.account.get_capacity(upstream);
        let (max_amount, source) =
            if is_restore { (capacity.restore, "restorable") } else { (capacity.cancel, "free debt") };
        if !(1..=max_amount).contains(&amount.0.into()) && self.imports.is_none() {
            self.report_violation(Promise::P2, format!("lift {lift} reserves {amount}, which is not {source}"));
        }
        if !self.account.reserve(upstream, reserve) {
            self.report_violation(Promise::P3, format!("lift {lift} has two open reservations"));
        }
        if upstream == self.end.side {
            let (edges, reserved_at) = (&mut self.summary.lift_edges, entry.booked_at);
            self.edge_indexes.insert(lift_id, edges.len());
            let (unlocked_at, settlement) = (None, None);
            edges.push(LiftEdge {
                lift,
                amount,
                is_restore,
                position,
                hop_count,
                reserved_at,
                unlocked_at,
                settlement,
            });
        }
    }

    fn apply_unlock(&mut self, entry: &Entry, lift_id: LiftId) {
        if let Some(&index) = self.edge_indexes.get(&lift_id) {
            self.summary.lift_edges[index].unlocked_at = Some(entry.booked_at);
        }
        if !self.account.lifts.unlock(lift_id) {
            let lift = LiftKey::from(lift_id);
            self.report_violation(Promise::P3, format!("lift {lift} is unlocked without a locked reservation"));
        }
    }

    fn apply_settle(&mut self, entry: &Entry, settle: &Settle) {
        let (lift, is_committed) = (LiftKey::from(settle.lift_id), settle.outcome != Outcome::Aborted);
        let Some(restored_amount) = self.account.settle(settle.lift_id, is_committed) else {
            return self.report_violation(Promise::P3, format!("lift {lift} is settled without a reservation"));
        };
        if matches!(settle.outcome, Outcome::Committed(secret) if secret.get_lift_id() != settle.lift_id) {
            self.report_violation(Promise::P3, format!("lift {lift} is committed without its secret"));
        }
        if let Some(index) = self.edge_indexes.remove(&settle.lift_id) {
            let (restored_amount, settled_at) = (Amount(restored_amount as i64), entry.booked_at);
            self.summary.lift_edges[index].settlement = Some(Settlement { is_committed, restored_amount, settled_at });
        }
    }

    fn check_records(&mut self) {
        let LogEnd { side, records, .. } = self.end;
        for record @ ClientRecord { kind, number, amount, answer } in records {
            let problem = match (self.document_amounts.remove(&record.get_key(side)), answer) {
                (None, Answer::Saved) => "was answered as saved and is missing".into(),
                (Some(_), Answer::Refused) => "was refused and is saved".into(),
                (Some(saved), _) if saved != *amount => format!("was sent as {amount} and is saved as {saved}"),
                _ => continue,
            };
            self.report_violation(Promise::P1, format!("{kind:?} {number:?} {problem}"));
        }
        for key in std::mem::take(&mut self.document_amounts).into_keys() {
            if key.issuer == side && key.kind == DocumentKind::Invoice {
                self.report_violation(Promise::P1, format!("Invoice {:?} is saved, but no client sent it", key.number));
            }
        }
    }
}
