//! This node's documents that are not saved yet.

use std::collections::{BTreeMap, BTreeSet};

use super::restriction::Restriction;
use crate::{Document, DocumentKind, OutboxRecord, Rejection, RequestId, Time, encoding};

#[derive(Debug)]
pub(super) struct PendingDocument {
    pub record: OutboxRecord,
    /// The submissions that have no reply yet.
    pub requests: Vec<RequestId>,
    /// The document is in the durable outbox.
    pub is_stored: bool,
    /// It was sent and not rejected since, or an earlier submission of it may have been sent.
    pub may_be_logged: bool,
    /// The sequencer has rejected it for now.
    pub is_blocked: bool,
    /// It has been blocked or paused at some time, so later documents may have passed it.
    pub was_blocked: bool,
    /// It comes from a backup, and is not sent until the owner confirms the restore.
    pub is_paused: bool,
    /// It was submitted in this run, so no ending of another run applies to it.
    pub is_submitted: bool,
    /// It comes from the disk, which does not say whether it was blocked.
    pub is_loaded: bool,
    /// What it has added to [`Outbox::count_bytes`].
    byte_count: u32,
    /// Why and when an earlier run has refused it.
    pub earlier_rejection: Option<Box<(Rejection, Time)>>,
    /// [`Outbox::unblock_count`] when it was last proposed.
    unblock_count: u64,
}

impl PendingDocument {
    pub fn get_document(&self) -> &Document {
        &self.record.submission.document
    }
}

/// About a second of positions. It is prime, so that runs which start whole seconds apart differ.
const MAX_SKIPPED_POSITIONS: u64 = 999_983;

/// The memory of a pending document is at most this, plus that multiple of its encoded size.
const DOCUMENT_BYTES: usize = 256;
const MEMORY_FACTOR: usize = 6;

/// Pending documents by position. Each is unsent, blocked, or on its way into the log.
///
/// A position is the time of the submission in microseconds, raised as far as needed to keep the order. Documents with
/// one identity and different content wait for each other, because a refusal frees their number.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    /// Ascending insertions leave half of the map's slots empty, so the values are boxed.
    documents: BTreeMap<u64, Box<PendingDocument>>,
    byte_count: usize,
    /// The kind, the result of [`DocumentKind::get_identity`] and the position of each document.
    identities: BTreeSet<(DocumentKind, String, u64)>,
    /// The position of each document under each [`Restriction`] that applies to it.
    restrictions: BTreeSet<(Restriction, u64)>,
    unsent: BTreeSet<u64>,
    /// The unsent documents that were found paused or deferred. One that was sent before its pause is not among them.
    skipped: BTreeSet<u64>,
    /// The documents from the disk that are not sent until the holders show that no lost run has withdrawn or refused them.
    unconfirmed: BTreeSet<u64>,
    /// The sum of the invoices among them, in cents.
    unconfirmed_amount: i128,
    blocked: Vec<u64>,
    /// The refused documents whose refusal is not listed yet. They are never sent again, and restrict nothing.
    refused: BTreeMap<u64, (Rejection, Time)>,
    next_position: u64,
    has_submissions: bool,
    /// The documents below this position come from the disk.
    restored_end: u64,
    /// Counts the entries that may have made a blocked document valid.
    unblock_count: u64,
}

fn build_identity(document: &Document, position: u64) -> (DocumentKind, String, u64) {
    (document.get_kind(), document.get_kind().get_identity(&document.number), position)
}

impl Outbox {
    pub fn get_documents(&self) -> impl ExactSizeIterator<Item = &Document> {
        self.documents.values().map(|pending| pending.get_document())
    }

    /// Returns an estimate of the memory of the documents.
    pub fn count_bytes(&self) -> usize {
        self.byte_count
    }

    /// Returns the documents from position `start` on to which `restriction` applies, with their positions, in order.
    pub fn list_restrictions(
        &self,
        restriction: Restriction,
        start: u64,
    ) -> impl Iterator<Item = (u64, &PendingDocument)> {
        let keys = self.restrictions.range((restriction, start)..=(restriction, u64::MAX));
        keys.map(|&(_, position)| (position, &*self.documents[&position]))
    }

    /// Returns whether the document at `position` waits for its turn to be sent.
    pub fn is_unsent(&self, position: u64) -> bool {
        self.unsent.contains(&position)
    }

    pub fn get(&self, position: u64) -> Option<&PendingDocument> {
        self.documents.get(&position).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, position: u64) -> Option<&mut PendingDocument> {
        self.documents.get_mut(&position).map(Box::as_mut)
    }

    /// Returns the pending documents with the identity of `kind` and `number`, and their positions, in order.
    pub fn list_matches(
        &self,
        kind: DocumentKind,
        number: &str,
    ) -> impl Iterator<Item = (u64, &PendingDocument)> + use<'_> {
        let identity = if self.identities.is_empty() { String::new() } else { kind.get_identity(number) };
        let identities = self.identities.range((kind, identity.clone(), 0)..=(kind, identity, u64::MAX));
        identities.map(|&(.., position)| (position, &*self.documents[&position]))
    }

    /// Returns the position of a document that equals `document`, except that its number has the suffix for a year.
    pub fn find_yearly_match(&self, document: &Document) -> Option<u64> {
        let (kind, identity, _) = build_identity(document, 0);
        let candidates = self.identities.range((kind, format!("{identity} ("), 0)..(kind, format!("{identity} )"), 0));
        let mut positions = candidates.filter(|_| kind.has_spellings()).map(|&(.., position)| position);
        positions.find(|position| self.documents[position].get_document().body == document.body)
    }

    /// Returns the first document with the identity of the one at `position`, unless it is that one.
    pub fn find_predecessor(&self, position: u64) -> Option<&PendingDocument> {
        let document = self.get(position)?.get_document();
        let (first_position, first) = self.list_matches(document.get_kind(), &document.number).next()?;
        (first_position < position).then_some(first)
    }

    /// Returns the documents at `positions`, with their positions.
    pub fn list_range(&self, positions: std::ops::Range<u64>) -> impl Iterator<Item = (u64, &PendingDocument)> {
        self.documents.range(positions).map(|(&position, pending)| (position, &**pending))
    }

    pub fn get_positions(&self) -> impl Iterator<Item = u64> {
        self.documents.keys().copied()
    }

    /// Gives the next document the position of `time`, unless an earlier document has a later one.
    pub fn advance_position(&mut self, time: Time) {
        self.next_position = self.next_position.max(time.0.try_into().unwrap_or(0));
    }

    /// The same for a submission at `time`. While the clock is behind the outbox, another run from the same disk would
    /// use the same positions, so the first submission of a run skips a number of them that depends on `time`.
    pub fn start_submission(&mut self, time: Time) {
        let is_behind = (time.0 as u64) < self.next_position;
        if !std::mem::replace(&mut self.has_submissions, true) && is_behind {
            self.next_position += time.0.unsigned_abs() % MAX_SKIPPED_POSITIONS;
        }
        self.advance_position(time);
    }

    /// Returns a position that no document gets.
    pub fn allocate_position(&mut self) -> u64 {
        self.next_position += 1;
        self.next_position - 1
    }

    /// Returns whether the document at `position` comes from the disk.
    pub fn is_restored_position(&self, position: u64) -> bool {
        position < self.restored_end
    }

    /// Returns the position that follows the documents from the disk.
    pub fn get_restored_end(&self) -> u64 {
        self.restored_end
    }

    /// Returns the positions of the documents from the disk.
    pub fn list_restored_positions(&self) -> Vec<u64> {
        self.documents.range(..self.restored_end).map(|(&position, _)| position).collect()
    }

    /// Adds an unsent document, at the end or at the position where the disk has it. Returns its position.
    pub fn insert(&mut self, record: OutboxRecord, stored_position: Option<u64>) -> u64 {
        let position = stored_position.unwrap_or(self.next_position);
        self.next_position = self.next_position.max(position + 1);
        self.identities.insert(build_identity(&record.submission.document, position));
        let is_stored = stored_position.is_some();
        if is_stored {
            self.restored_end = self.next_position;
        }
        let byte_count = DOCUMENT_BYTES + MEMORY_FACTOR * encoding::encode(&record).len();
        self.byte_count += byte_count;
        self.documents.insert(
            position,
            Box::new(PendingDocument {
                record,
                requests: Vec::new(),
                is_stored,
                may_be_logged: is_stored,
                is_blocked: false,
                was_blocked: false,
                is_paused: false,
                is_submitted: false,
                is_loaded: is_stored,
                byte_count: byte_count as u32,
                earlier_rejection: None,
                unblock_count: 0,
            }),
        );
        self.unsent.insert(position);
        self.index_restrictions(position);
        position
    }

    fn index_restrictions(&mut self, position: u64) {
        let Some(pending) = self.documents.get(&position) else { return };
        let restrictions =
            Restriction::ALL.into_iter().filter(|kind| kind.applies_to(pending.get_document(), pending.is_blocked));
        self.restrictions.extend(restrictions.map(|restriction| (restriction, position)));
    }

    /// Adds a submission of the document at `position`, which resumes it if it is paused.
    pub fn add_request(&mut self, position: u64, request: RequestId, may_be_logged: bool) {
        let Some(pending) = self.documents.get_mut(&position) else { return };
        pending.requests.push(request);
        pending.may_be_logged |= may_be_logged;
        (pending.is_paused, pending.is_submitted) = (false, true);
        if self.skipped.remove(&position) {
            self.unsent.insert(position);
        }
        self.confirm_document(position);
    }

    /// Resumes the deferred documents that only the unconfirmed one at `position` precedes.
    fn confirm_document(&mut self, position: u64) {
        if self.unconfirmed.remove(&position) {
            self.unconfirmed_amount -= self.get_invoice_cents(position);
            let end = self.unconfirmed.first().copied().unwrap_or(u64::MAX);
            self.unsent.extend(self.skipped.extract_if(..end, |_| true));
        }
    }

    /// Keeps the document at `position` only for its owner's view, until its `rejection` is listed.
    pub fn mark_refused(&mut self, position: u64, rejection: (Rejection, Time)) {
        let Some(pending) = self.documents.get_mut(&position) else { return };
        pending.may_be_logged = false;
        self.remove_from_queues(position);
        self.refused.insert(position, rejection);
    }

    /// Returns the rejection that [`Outbox::mark_refused`] has recorded for `position`.
    pub fn find_rejection(&self, position: u64) -> Option<&(Rejection, Time)> {
        self.refused.get(&position)
    }

    /// Returns the number of documents that are not refused.
    pub fn count_undecided(&self) -> usize {
        self.documents.len() - self.refused.len()
    }

    fn remove_from_queues(&mut self, position: u64) {
        for restriction in Restriction::ALL {
            self.restrictions.remove(&(restriction, position));
        }
        self.unsent.remove(&position);
        self.skipped.remove(&position);
        self.confirm_document(position);
    }

    pub fn remove(&mut self, position: u64) -> Option<PendingDocument> {
        self.remove_from_queues(position);
        let pending = *self.documents.remove(&position)?;
        self.byte_count -= pending.byte_count as usize;
        self.identities.remove(&build_identity(pending.get_document(), position));
        self.refused.remove(&position);
        if pending.was_blocked || (pending.is_loaded && !self.blocked.is_empty()) {
            // The documents that name it have waited for it.
            self.unblock_documents();
        }
        if self.documents.is_empty() {
            // Emptied collections keep an allocation, which adds up over the trustlines of a hub.
            *self = Self { next_position: self.next_position, ..Self::default() };
        }
        Some(pending)
    }

    /// Pauses the documents below position `end`, and resumes the others.
    pub fn pause_documents(&mut self, end: u64) {
        self.next_position = self.next_position.max(end);
        for (&position, pending) in &mut self.documents {
            pending.was_blocked |= position < end;
            pending.is_paused = position < end;
        }
        self.unsent.append(&mut self.skipped);
    }

    /// Makes the documents from the disk unconfirmed, or confirms all.
    pub fn set_unconfirmed(&mut self, is_unconfirmed: bool) {
        let positions = if is_unconfirmed { self.list_restored_positions() } else { Vec::new() };
        (self.unconfirmed, self.unconfirmed_amount) = Default::default();
        positions.into_iter().for_each(|position| self.add_unconfirmed(position));
        self.unsent.append(&mut self.skipped);
    }

    /// Makes the document at `position` unconfirmed, unless it is refused or this run has submitted it.
    pub fn add_unconfirmed(&mut self, position: u64) {
        let is_decided =
            self.refused.contains_key(&position) || self.get(position).is_none_or(|pending| pending.is_submitted);
        if !is_decided && self.unconfirmed.insert(position) {
            self.unconfirmed_amount += self.get_invoice_cents(position);
        }
    }

    fn get_invoice_cents(&self, position: u64) -> i128 {
        let invoice = self.get(position).and_then(|pending| pending.get_document().get_invoice());
        invoice.map_or(0, |invoice| invoice.amount.0.into())
    }

    pub fn get_unconfirmed_amount(&self) -> i128 {
        self.unconfirmed_amount
    }

    pub fn get_unconfirmed(&self) -> &BTreeSet<u64> {
        &self.unconfirmed
    }

    /// Returns whether the document at `position`, or an earlier one, is unconfirmed.
    pub fn follows_unconfirmed(&self, position: u64) -> bool {
        self.unconfirmed.first().is_some_and(|&first| first <= position)
    }

    /// Returns whether the document at `position` is refused, or cannot pass an unconfirmed one.
    pub fn awaits_holders(&self, position: u64) -> bool {
        let is_waiting = self.is_unsent(position) || self.get(position).is_some_and(|pending| pending.is_blocked);
        self.refused.contains_key(&position) || (is_waiting && self.follows_unconfirmed(position))
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Returns the position of the first unsent document that is neither paused nor refused.
    pub fn find_unsent(&mut self) -> Option<u64> {
        while let Some(&position) = self.unsent.first() {
            let pending = self.documents.get(&position).filter(|_| !self.refused.contains_key(&position));
            if pending.is_some_and(|pending| !pending.is_paused) {
                return Some(position);
            }
            self.skipped.extend(self.unsent.pop_first());
        }
        None
    }

    /// Marks the document at `position` as sent.
    pub fn mark_sent(&mut self, position: u64) {
        self.unsent.remove(&position);
        if let Some(pending) = self.documents.get_mut(&position) {
            (pending.unblock_count, pending.may_be_logged, pending.is_blocked) = (self.unblock_count, true, false);
        }
    }

    /// Returns whether an entry may have changed the result of the document at `position` since it was proposed.
    pub fn has_entries_since_proposal(&self, position: u64) -> bool {
        self.get(position).is_some_and(|pending| pending.unblock_count != self.unblock_count)
    }

    /// Blocks a document until [`Outbox::unblock_documents`], unless that was called since it was proposed.
    pub fn block_document(&mut self, position: u64) {
        let Some(pending) = self.documents.get_mut(&position) else { return };
        (pending.may_be_logged, pending.is_blocked, pending.was_blocked) = (false, true, true);
        if pending.unblock_count == self.unblock_count && !self.unsent.contains(&position) {
            self.blocked.push(position);
        } else {
            self.unsent.insert(position);
        }
        self.index_restrictions(position);
    }

    /// Blocks a document until the connection ends. Later documents pass it.
    pub fn suspend_document(&mut self, position: u64) {
        self.unsent.remove(&position);
        if let Some(pending) = self.documents.get_mut(&position) {
            (pending.may_be_logged, pending.is_blocked, pending.was_blocked) = (false, true, true);
        }
    }

    /// Blocks the document at `position` until no unconfirmed one is at or before it.
    pub fn defer_document(&mut self, position: u64) {
        self.suspend_document(position);
        self.skipped.insert(position);
        self.index_restrictions(position);
    }

    pub fn unblock_documents(&mut self) {
        self.unblock_selected(|_| true);
    }

    /// Unblocks the documents that an entry may have made valid, according to `may_be_valid`.
    pub fn unblock_selected(&mut self, may_be_valid: impl Fn(&Document) -> bool) {
        self.unblock_count += 1;
        let is_selected = |position: &mut u64| {
            self.documents.get(position).is_none_or(|pending| may_be_valid(pending.get_document()))
        };
        self.unsent.extend(self.blocked.extract_if(.., is_selected));
    }

    /// Marks every document as unsent. Returns the positions of those with an unanswered submission.
    pub fn reset(&mut self) -> Vec<u64> {
        self.blocked.clear();
        self.skipped.clear();
        self.unsent = self.documents.keys().copied().collect();
        self.documents
            .iter()
            .filter(|(_, pending)| !pending.requests.is_empty())
            .map(|(&position, _)| position)
            .collect()
    }
}
