//! A copy of one trustline's state to which the queued and the planned documents are applied.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use sinbrook_formats::import::{FileSide, ImportState};
use sinbrook_formats::numbers::hash_text;
use sinbrook_protocol::identity::Authenticator;
use sinbrook_protocol::ledger::{
    AccountSummary, Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, Entry, EntryRules, History,
    HoldReason, Item, ItemEvent, ItemList, Operation, Origin, Position, Queue, RULES_VERSION, Rejection, Row, RowTable,
    Side, TrustlineState,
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

/// One trustline as it will be after the documents so far, by the rules of ledger version 7.
pub(crate) struct AccountDraft<'a> {
    pub account: &'a AccountView,
    pub state: TrustlineState,
    history: DraftHistory<'a>,
    now: Time,
    /// The planned documents, in the form that the peer's ledger version takes.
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

    /// Applies the outbox. The documents that an older peer takes pass those that wait for its upgrade.
    pub fn apply_queued_documents(&mut self) {
        let account = self.account;
        let (sendable, suspended): (Vec<_>, Vec<_>) = (account.queued_documents.iter())
            .partition(|document| document.body.get_ledger_version() <= account.ledger_version);
        let mut documents = [sendable, suspended].concat();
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

    /// Returns whether the peer takes the documents of ledger version 7.
    pub fn has_statements(&self) -> bool {
        self.account.ledger_version >= 7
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
        if self.has_statements() {
            self.documents.push(document);
        } else {
            self.add_old_peer_documents(convert_for_old_peer(document, self.account.side));
        }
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
        let questions = if self.account.ledger_version >= 7 { account.plan_unbooked_credits(day) } else { Vec::new() };
        questions.into_iter().for_each(|question| self.require_document(question));
        if self.rejections.is_empty() {
            self.require_document(build_posted_through(day, None));
        }
    }

    /// Holds the open invoice `saved` like a new one if the peer is older, because a kill may have separated the two.
    pub(super) fn hold_for_old_peer(&mut self, saved: &SavedDocument) {
        if !self.has_statements() {
            let invoices = std::slice::from_ref(&saved.number);
            self.add_old_peer_documents(build_hold(&saved.number, saved.amount, invoices, false));
        }
    }

    fn add_old_peer_documents(&mut self, documents: impl IntoIterator<Item = Document>) {
        let documents: Vec<_> = documents.into_iter().filter(|document| self.is_issuable(document)).collect();
        self.documents.extend(documents);
    }

    /// Returns whether the log lacks the hold `document` and has debt for it to cover, or `document` is no hold.
    fn is_issuable(&mut self, document: &Document) -> bool {
        let side = self.account.side;
        document.get_kind() != DocumentKind::Hold
            || (self.find_document(side, DocumentKind::Hold, &document.number).is_none()
                && self.state.get_claims(side) > Amount::ZERO)
    }

    /// Applies `document` without planning it.
    pub fn apply_document(&mut self, document: Document) -> Result<(), Rejection> {
        self.apply_operation(self.account.side, EntryRules::LATEST, Operation::Document(document))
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

fn build_hold(subject: &str, amount: Amount, invoices: &[String], is_excluded: bool) -> Option<Document> {
    let (prefix, reason) =
        if is_excluded { ("excluded", HoldReason::Receivable) } else { ("unconfirmed", HoldReason::Unreconciled) };
    let number = format!("{prefix} {}", hash_text(subject));
    Some(Document { number, body: DocumentBody::Hold { amount, reason, invoices: invoices.into() } })
}

/// Returns what stands for `document` of `issuer` with a peer before ledger version 7.
///
/// Nothing is set off until that peer upgrades. An unreconciled hold then lasts until the source has covered it, as an
/// unconfirmed invoice, a cap or a pending credit would. The source waits in the outbox, where it precedes any set-off.
fn convert_for_old_peer(document: Document, issuer: Side) -> impl Iterator<Item = Document> {
    let (number, names) = (&document.number, document.get_named_invoices());
    let documents = match &document.body {
        _ if document.get_creditor(issuer).is_some_and(|creditor| creditor != issuer) => [None, None],
        &DocumentBody::ImportedInvoice { amount, issue_date, due_date, exclusion, .. } => {
            let body = DocumentBody::Invoice { amount, issue_date: Some(issue_date), due_date };
            let hold = build_hold(number, amount, std::slice::from_ref(number), exclusion.is_some());
            [Some(Document { number: number.clone(), body }), hold]
        }
        DocumentBody::Cap { invoice, .. } => [build_hold(invoice, Amount::MAX, names, false), None],
        DocumentBody::Exclude { invoice, .. } => [build_hold(invoice, Amount::MAX, names, true), None],
        DocumentBody::PendingCredit(credit) => [build_hold(number, credit.amount, &[], false), None],
        DocumentBody::Source { .. } => [Some(document), None],
        body => [(body.get_ledger_version() < 7).then_some(document), None],
    };
    documents.into_iter().flatten()
}
