//! A copy of one trustline's state to which the queued and the planned documents are applied.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use sinbrook_formats::import::{FileSide, ImportState};
use sinbrook_protocol::identity::Authenticator;
use sinbrook_protocol::ledger::{
    AccountSummary, Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, Entry, EntryRules, History,
    Item, ItemEvent, ItemList, Operation, Origin, Position, Queue, RULES_VERSION, Rejection, Row, RowTable,
    SavedInvoice, Side, TrustlineState,
};
use sinbrook_protocol::{Amount, Time};
use sinbrook_reports::ReportError;

use super::saved::SavedDocument;
use crate::payments::{Account, AccountLog, AccountView, LogReader, build_posted_through};

/// The number of buffered rows at which they move to the table, where an insertion takes logarithmic time.
const MAX_BUFFERED_ROW_COUNT: usize = 1024;

/// A limit that reads all rows or numbers.
const MAX_READ_COUNT: usize = i32::MAX as usize;

/// A [`LogReader`] that can be a trait object.
pub(super) trait DraftReader {
    /// Calls `visit` once, with the draft of `account`.
    fn visit_draft(
        &self,
        account: &AccountView,
        now: Time,
        visit: &mut dyn FnMut(&mut AccountDraft),
    ) -> Result<(), ReportError>;
}

impl<R: LogReader> DraftReader for R {
    fn visit_draft(
        &self,
        account: &AccountView,
        now: Time,
        visit: &mut dyn FnMut(&mut AccountDraft),
    ) -> Result<(), ReportError> {
        self.read_account(account.link, |state, log| visit(&mut AccountDraft::new(account, state.clone(), log, now)))
    }
}

/// The stored history, with the changes of the draft.
struct DraftHistory<'a> {
    stored: &'a mut dyn AccountLog,
    /// The number of entries of the stored state. The index may have later ones.
    entry_count: u64,
    documents: BTreeMap<DocumentKey, DocumentRecord>,
    /// All rows of the `copied_queues`.
    rows: RowTable,
    copied_queues: BTreeSet<Queue>,
    adjusted_count: usize,
}

impl History for DraftHistory<'_> {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        let find_stored = || self.stored.find_document(key).filter(|record| record.sequence <= self.entry_count);
        self.documents.get(key).cloned().or_else(find_stored)
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        if self.copied_queues.contains(&queue) {
            self.rows.read_rows(queue, from, limit)
        } else {
            self.stored.read_rows(queue, from, limit)
        }
    }

    fn record_event(&mut self, event: ItemEvent<'_>) {
        self.adjusted_count += usize::from(matches!(event, ItemEvent::Adjusted { .. }));
    }
}

impl AccountLog for DraftHistory<'_> {
    fn list_numbers(&self, issuer: Side, kind: DocumentKind, prefix: &str, limit: usize) -> Vec<(String, u64)> {
        let mut numbers = self.stored.list_numbers(issuer, kind, prefix, limit.min(MAX_READ_COUNT));
        numbers.retain(|(_, sequence)| *sequence <= self.entry_count);
        let is_match = |key: &DocumentKey| (key.issuer, key.kind) == (issuer, kind) && key.number.starts_with(prefix);
        let added = self.documents.iter().filter(|(key, _)| is_match(key));
        numbers.extend(added.map(|(key, record)| (key.number.clone(), record.sequence)));
        numbers.truncate(limit);
        numbers
    }
}

/// One trustline as it will be after the documents so far, by the rules of its ledger version.
pub(crate) struct AccountDraft<'a> {
    pub account: &'a AccountView,
    pub state: TrustlineState,
    history: DraftHistory<'a>,
    now: Time,
    /// The planned documents.
    pub documents: Vec<Document>,
    pub new_invoice_count: usize,
    /// Why required documents are not planned. The account then gets no attestation.
    pub rejections: Vec<Rejection>,
}

impl<'a> AccountDraft<'a> {
    /// Starts at the stored `state` of `account`.
    pub fn new(account: &'a AccountView, state: TrustlineState, stored: &'a mut dyn AccountLog, now: Time) -> Self {
        let (documents, rows, copied_queues) = Default::default();
        let entry_count = state.head.entry_count;
        let history = DraftHistory { stored, entry_count, documents, rows, copied_queues, adjusted_count: 0 };
        let (documents, rejections) = Default::default();
        let mut draft = Self { account, state, history, now, documents, new_invoice_count: 0, rejections };
        if draft.state.has_version_1_rules() {
            draft
                .apply_operation(Side::Sequencer, EntryRules::Version3, Operation::Upgrade { version: RULES_VERSION })
                .ok();
        }
        draft
    }

    /// Applies the outbox.
    pub fn apply_queued_documents(&mut self) {
        let mut documents = self.account.queued_documents.clone();
        // A statement overwrites the earlier ones of its list, which would only use up today's quota of scanned rows.
        let mut stated_lists = BTreeSet::new();
        documents.reverse();
        documents.retain(|document| match &document.body {
            DocumentBody::Statement(part) if part.part_index == 0 => stated_lists.insert(part.header.list),
            DocumentBody::Statement(part) => !stated_lists.contains(&part.header.list),
            _ => true,
        });
        for document in documents.into_iter().rev() {
            // One that fails is in the log by now, or will be refused.
            self.apply_document(document.clone()).ok();
        }
        self.history.adjusted_count = 0;
    }

    pub fn get_creditor(&self, side: FileSide) -> Side {
        if side == FileSide::Receivables { self.account.side } else { self.account.side.get_opposite() }
    }

    /// Returns whether this firm has named the peer as factored or collected.
    pub(super) fn is_collected(&mut self) -> bool {
        super::is_collected(&self.state, &mut self.history, self.account.side)
    }

    /// Returns what the peer owes.
    pub fn get_balance(&self) -> Amount {
        self.state.get_debt(self.account.side.get_opposite())
    }

    /// Returns what a statement of `list` can change.
    pub fn summarize(&self, list: ItemList) -> (AccountSummary, [Amount; 2], usize) {
        let creditor = list.get_creditor(self.account.side);
        let amounts = [self.get_balance(), self.state.get_clearable_amount(creditor.get_opposite(), self.now)];
        (self.state.get_account(creditor), amounts, self.history.adjusted_count)
    }

    /// Returns the number of items whose remainder the planned statements have changed.
    pub fn get_adjusted_count(&self) -> usize {
        self.history.adjusted_count
    }

    /// Returns whether the log has `saved`, or only the outbox or the plan.
    pub(super) fn get_state(&self, saved: &SavedDocument) -> ImportState {
        if saved.sequence <= self.history.entry_count { ImportState::AlreadySaved } else { ImportState::Queued }
    }

    /// Returns whether the entry `sequence` is the draft's last, and its document is still in the outbox.
    pub fn is_last_queued(&self, sequence: u64) -> bool {
        sequence > self.history.entry_count && sequence == self.state.head.entry_count
    }

    pub fn find_document(&mut self, issuer: Side, kind: DocumentKind, number: &str) -> Option<DocumentRecord> {
        self.history.find_document(&DocumentKey { issuer, kind, number: number.into() })
    }

    /// Returns the invoice of `creditor` with `number`, if it is open, or closed and still held or excluded.
    pub(super) fn find_invoice(&mut self, creditor: Side, number: &str) -> Option<Item> {
        self.state.find_invoice(creditor, number, &mut self.history)
    }

    /// Returns the invoice of `creditor` with `number`, if it is open.
    pub fn find_open_invoice(&mut self, creditor: Side, number: &str) -> Option<Item> {
        self.find_invoice(creditor, number).filter(|item| item.remainder > Amount::ZERO)
    }

    /// Returns this firm's invoice with `sequence` after its last correction, if it has had one.
    pub fn find_correction(&self, sequence: u64) -> Option<SavedInvoice> {
        let read_stored = |queue, from, limit| self.history.read_rows(queue, from, limit);
        self.state.find_correction(self.account.side, sequence, &read_stored)
    }

    /// Returns the number and the sequence number of each document of `issuer` and `kind`, in the order of the log.
    pub fn list_numbers(&self, issuer: Side, kind: DocumentKind) -> Vec<(String, u64)> {
        self.list_prefixed_numbers(issuer, kind, "")
    }

    /// Does the same for the numbers that start with `prefix`.
    pub fn list_prefixed_numbers(&self, issuer: Side, kind: DocumentKind, prefix: &str) -> Vec<(String, u64)> {
        let mut numbers = self.history.list_numbers(issuer, kind, prefix, MAX_READ_COUNT);
        numbers.sort_unstable_by_key(|(_, sequence)| *sequence);
        numbers
    }

    /// Returns the open items of `creditor`.
    pub(super) fn list_items(&self, creditor: Side) -> Vec<Item> {
        self.state.list_items(creditor, &|queue, from, limit| self.history.read_rows(queue, from, limit))
    }

    /// Returns the open invoices of `creditor`.
    pub(super) fn list_open_invoices(&mut self, creditor: Side) -> Vec<SavedDocument> {
        let sequences: BTreeSet<_> = self.list_items(creditor).iter().map(|item| item.id.sequence).collect();
        let numbers =
            if sequences.is_empty() { Vec::new() } else { self.list_numbers(creditor, DocumentKind::Invoice) };
        let open_numbers = numbers.iter().filter(|(_, sequence)| sequences.contains(sequence));
        let find_invoice = |(number, _): &(String, u64)| self.find_document(creditor, DocumentKind::Invoice, number);
        open_numbers.filter_map(find_invoice).map(SavedDocument::from).collect()
    }

    /// Returns what set-offs have paid of each invoice of `creditor`, by its sequence number: in the entries up to
    /// `through_sequence`, and in all.
    pub fn sum_set_offs(&self, creditor: Side, through_sequence: u64) -> BTreeMap<u64, [Amount; 2]> {
        let sum_parts = |(invoice, parts): (u64, Vec<(u64, Amount)>)| {
            let sum_through = |last| parts.iter().filter(|part| part.0 <= last).map(|part| part.1).sum();
            (invoice, [through_sequence, u64::MAX].map(sum_through))
        };
        let set_offs =
            self.state.list_set_offs(creditor, &|queue, from, limit| self.history.read_rows(queue, from, limit));
        set_offs.into_iter().map(sum_parts).collect()
    }

    /// Plans `document`, and returns the index of the first document that issues it. The log may already have it.
    pub fn add_document(&mut self, document: Document) -> Result<usize, Rejection> {
        match self.apply_document(document.clone()) {
            // The ledger lets such a document wait for the open reservations.
            Ok(()) | Err(Rejection::Blocked) => {}
            Err(rejection) => return Err(rejection),
        }
        let index = self.documents.len();
        self.new_invoice_count += usize::from(document.get_kind() == DocumentKind::Invoice);
        self.documents.push(document);
        Ok(index)
    }

    /// Plans `document` unless the log has its number or its source covers it. Any other rejection enters `rejections`.
    pub fn require_document(&mut self, document: Document) {
        match self.add_document(document) {
            Ok(_) | Err(Rejection::Duplicate | Rejection::Conflict | Rejection::Covered) => {}
            Err(rejection) => self.rejections.push(rejection),
        }
    }

    /// Returns the numbers of the planned documents and of the rejections so far.
    pub(super) fn get_progress(&self) -> (usize, usize) {
        (self.documents.len(), self.rejections.len())
    }

    /// Plans the questions of [`Account::plan_unbooked_credits`], and then the attestation of `day` unless a required
    /// document is rejected.
    pub fn post_day(&mut self, day: Date) {
        let mut account = Account::new(self.account, &self.state, &mut self.history);
        let questions = account.plan_unbooked_credits(day);
        questions.into_iter().for_each(|question| self.require_document(question));
        if self.rejections.is_empty() {
            self.require_document(build_posted_through(day, None));
        }
    }

    /// Applies `document` without planning it.
    pub fn apply_document(&mut self, document: Document) -> Result<(), Rejection> {
        let rules = Some(EntryRules::from_version(self.account.ledger_version))
            .filter(|rules| self.state.accepts_rules(*rules));
        self.apply_operation(self.account.side, rules.unwrap_or(EntryRules::LATEST), Operation::Document(document))
    }

    fn apply_operation(&mut self, author: Side, rules: EntryRules, operation: Operation) -> Result<(), Rejection> {
        let origin = match author {
            Side::Sequencer => Origin::Sequencer,
            Side::Follower => {
                Origin::Follower { nonce: self.state.follower_nonce + 1, authenticator: Authenticator([0; 16]) }
            }
        };
        let entry = Entry { booked_at: self.now.max(self.state.booked_at), origin, rules, operation };
        let applied = self.state.apply(&entry, &mut self.history)?;
        self.history.documents.extend(entry.get_index_items(self.state.head.entry_count, applied.is_held));
        if self.state.get_item_changes().get_row_count() >= MAX_BUFFERED_ROW_COUNT {
            let (changes, history) = (self.state.take_item_changes(), &mut self.history);
            for queue in changes.queues.iter().map(|changes| changes.queue) {
                if history.copied_queues.insert(queue) {
                    let rows = history.stored.read_rows(queue, Position::MIN, MAX_READ_COUNT);
                    history
                        .rows
                        .apply_changes(rows.into_iter().map(|(position, row)| ((queue, position), row)).collect());
                }
            }
            history.rows.apply_changes(changes);
        }
        Ok(())
    }
}
