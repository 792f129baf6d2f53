//! The way of this node's documents from a submission to its reply.
//!
//! A document reaches the durable outbox only when it is answered as queued. Before that, a crash loses nothing that
//! the client was told, and its retry is idempotent.

use std::time::Duration;

use super::outbox::PendingDocument;
use super::{Clocks, Phase, Replica, WINDOW_ENTRIES};
use crate::{
    CreditOrigin, Document, DocumentBody, DocumentKind, DocumentRecord, DocumentState, Effects, LedgerEffect,
    OutboxRecord, PendingCredit, Refusal, Rejection, ReleaseTarget, RequestId, StoredEntry, Submission, SubmitError,
    Time,
};

/// The part of a number that fits into the number of its question.
const MAX_QUOTED_BYTES: usize = 100;
const MAX_PENDING_DOCUMENTS: usize = 100_000;
/// An older refusal is decided again, because its cause may depend on the time.
const MAX_REFUSAL_AGE: Duration = Duration::from_mins(1);

impl Replica {
    /// Restores a document of the stored outbox.
    pub fn restore_document(&mut self, position: u64, record: OutboxRecord) {
        self.outbox.insert(record, Some(position));
    }

    /// Takes a submission. Returns the document's outbox position, unless it is answered at once.
    pub fn submit_document(
        &mut self,
        request: RequestId,
        submission: Submission,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Option<u64> {
        self.outbox.start_submission(clocks.wall_time);
        let invalid_result = submission.document.validate().err().map(Err);
        if let Some(result) = invalid_result.or_else(|| self.find_saved_result(&submission, effects)) {
            self.send_reply(request, result.map_err(SubmitError::from), effects);
            return None;
        }
        if let Some(position) = self.find_current_refusal(&submission, clocks, effects) {
            self.outbox.add_request(position, request, false);
            self.list_refusal(position, effects);
            return None;
        }
        let position = self
            .add_document(request, submission, clocks, effects)
            .map_err(|error| self.send_reply(request, Err(error), effects))
            .ok()??;
        self.outbox.add_request(position, request, self.may_have_untracked_documents);
        if self.phase == Phase::Disconnected {
            self.queue_document(position, clocks, effects);
        }
        Some(position)
    }

    /// Returns the position of an unlisted refusal of `submission` that the synced log still gives. On a slow disk each
    /// new attempt is answered as queued, so a client that repeats its request would never get that refusal.
    fn find_current_refusal(&self, submission: &Submission, clocks: Clocks, effects: &dyn Effects) -> Option<u64> {
        if self.outbox.count_undecided() > 0 || !self.is_synced() || submission.options.has_default_amount {
            return None;
        }
        let position = self.find_repeated_position(submission)?;
        let (pending, (rejection, refused_at)) = self.outbox.get(position).zip(self.outbox.find_rejection(position))?;
        let result = self.try_document(self.get_latest_state(), pending.get_document(), &mut self.get_history(effects));
        let is_current = pending.record.submission.options == submission.options
            && clocks.wall_time - *refused_at < MAX_REFUSAL_AGE
            && result.err().as_ref() == Some(rejection);
        is_current.then_some(position)
    }

    /// Returns the position of `submission`, or `None` if `request` is answered.
    fn add_document(
        &mut self,
        request: RequestId,
        mut submission: Submission,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<Option<u64>, SubmitError> {
        let (kind, number) = (submission.document.get_kind(), &submission.document.number);
        // A refusal that waits for the holders has freed its number, and its cause may have ended.
        for position in Vec::from_iter(self.outbox.list_matches(kind, number).map(|(position, _)| position)) {
            self.list_refusal(position, effects);
        }
        if let Some(position) = self.find_repeated_position(&submission) {
            let raises_limit = submission.options.raises_limit;
            self.update_record(position, effects, |record| record.submission.options.raises_limit |= raises_limit);
            return Ok(Some(position));
        }
        if self.outbox.list_matches(kind, number).any(|(_, pending)| pending.is_stored || pending.is_blocked) {
            return Err(self.get_pending_conflict());
        }
        // The documents for absent peers must not stop those that leave at once.
        let pending_count = self.outbox.get_documents().len();
        let is_leaving = self.is_synced() && pending_count < WINDOW_ENTRIES;
        if pending_count >= MAX_PENDING_DOCUMENTS || (effects.are_outboxes_full() && !is_leaving) {
            return Err(SubmitError::OutboxFull(pending_count));
        }
        if let Err(rejection) = self.complete_document(&mut submission, effects) {
            let has_invoices = !submission.document.get_named_invoices().is_empty();
            if !self.has_caught_up && submission.options.has_default_amount && has_invoices {
                return Err(SubmitError::Stale);
            }
            let position = self.outbox.allocate_position();
            self.refuse_at_once((position, submission.document), rejection, vec![request], clocks, effects);
            return Ok(None);
        }
        if self.is_log_complete() {
            self.fix_own_direction(&mut submission, effects);
        }
        let record = OutboxRecord { submission, precedes_missing_entries: self.is_log_complete(), is_outdated: false };
        Ok(Some(self.outbox.insert(record, None)))
    }

    fn find_repeated_position(&self, submission: &Submission) -> Option<u64> {
        let mut matches = self.outbox.list_matches(submission.document.get_kind(), &submission.document.number);
        let repeated = matches.find(|(_, pending)| submission.is_repeat_of(pending.get_document()));
        repeated.map(|(position, _)| position).or_else(|| self.outbox.find_yearly_match(&submission.document))
    }

    /// Returns the position of the document of an earlier run that `submission` is the first of this run to resume.
    pub fn find_resumed_position(&self, submission: &Submission) -> Option<u64> {
        let position = self.find_repeated_position(submission)?;
        let pending = self.outbox.get(position).filter(|_| self.outbox.find_rejection(position).is_none())?;
        (pending.is_loaded && !pending.is_submitted && !pending.record.is_outdated).then_some(position)
    }

    /// Returns an estimate of the memory that the pending documents take, also at the next start.
    pub fn count_outbox_bytes(&self) -> usize {
        self.outbox.count_bytes()
    }

    /// Returns the error for a number that a queued document has with other content. If the disk may be old, the new
    /// content may be the one that is saved.
    fn get_pending_conflict(&self) -> SubmitError {
        if self.has_caught_up { Rejection::Conflict.into() } else { SubmitError::CatchingUp }
    }

    /// Returns whether each document of this node that the peer may have is in the confirmed log or in the outbox.
    pub fn is_log_complete(&self) -> bool {
        !self.may_have_untracked_documents
    }

    /// Returns whether a submission waits for the document at outbox `position`.
    pub fn has_requests(&self, position: u64) -> bool {
        self.outbox.get(position).is_some_and(|pending| !pending.requests.is_empty())
    }

    /// Answers the submissions of a document as queued, unless the confirmed log or an earlier document has its identity.
    pub fn queue_document(&mut self, position: u64, clocks: Clocks, effects: &mut dyn Effects) {
        if let Some(result) = self.find_pending_result(position, effects) {
            return self.resolve_document(position, result, clocks, effects);
        }
        let has_predecessor = self.outbox.find_predecessor(position).is_some();
        let Some(pending) = self.outbox.get_mut(position) else { return };
        let has_conflict = has_predecessor && !pending.is_stored;
        let requests = std::mem::take(&mut pending.requests);
        let result = if has_conflict {
            self.outbox.remove(position);
            Err(self.get_pending_conflict())
        } else {
            self.store_document(position, effects);
            Ok(DocumentState::Queued)
        };
        requests.into_iter().for_each(|request| self.send_reply(request, result.clone(), effects));
    }

    /// Puts every pending document into the durable outbox, so that it can be reported as queued.
    pub fn store_documents(&mut self, effects: &mut dyn Effects) {
        Vec::from_iter(self.outbox.get_positions())
            .into_iter()
            .for_each(|position| self.store_document(position, effects));
    }

    pub(super) fn store_document(&mut self, position: u64, effects: &mut dyn Effects) {
        if let Some(pending) = self.outbox.get_mut(position).filter(|pending| !pending.is_stored) {
            pending.is_stored = true;
            effects.write_queued_document(self.connection.link, position, pending.record.clone());
            self.report_delayed_hold(position, effects);
        }
    }

    /// Applies `change`, which keeps the identity, to the document at `position` and to its stored copy.
    pub(super) fn update_record(
        &mut self,
        position: u64,
        effects: &mut dyn Effects,
        change: impl FnOnce(&mut OutboxRecord),
    ) {
        let Some(pending) = self.outbox.get_mut(position) else { return };
        let stored_record = pending.is_stored.then(|| pending.record.clone());
        change(&mut pending.record);
        if stored_record.is_some_and(|record| record != pending.record) {
            effects.write_queued_document(self.connection.link, position, pending.record.clone());
        }
    }

    fn block_document(&mut self, position: u64, effects: &mut dyn Effects) {
        self.outbox.block_document(position);
        self.report_delayed_hold(position, effects);
    }

    /// Emits [`LedgerEffect::HoldsChanged`] if the document at `position` is a delayed hold.
    pub(super) fn report_delayed_hold(&self, position: u64, effects: &mut dyn Effects) {
        if self.outbox.get(position).is_some_and(PendingDocument::is_delayed_hold) {
            effects.emit(LedgerEffect::HoldsChanged(self.connection.link));
        }
    }

    pub(super) fn requeue_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        for position in self.outbox.reset() {
            self.queue_document(position, clocks, effects);
        }
    }

    pub(super) fn handle_document_rejection(
        &mut self,
        position: u64,
        rejection: Rejection,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) {
        let pending = self.outbox.get(position).filter(|_| self.outbox.find_rejection(position).is_none());
        let Some(document) = pending.map(PendingDocument::get_document) else { return };
        let has_peer_opened = self.record.state.parties[self.side.get_opposite()].has_opened();
        let rejection = match rejection {
            Rejection::Blocked => return self.block_document(position, effects),
            Rejection::NotOpen if !has_peer_opened => return self.block_document(position, effects),
            Rejection::Invalid(_)
                if self.names_earlier_document(position, document, |named| named.was_blocked || named.is_loaded) =>
            {
                return self.block_document(position, effects);
            }
            Rejection::Invalid(_) | Rejection::OverLimit { .. } if self.waits_for_opening(position) => {
                return self.block_document(position, effects);
            }
            Rejection::Invalid(_) | Rejection::OverLimit { .. } | Rejection::NotOpen
                if self.outbox.follows_unconfirmed(position) =>
            {
                return self.outbox.defer_document(position);
            }
            Rejection::Duplicate | Rejection::Conflict => get_conflict(document),
            rejection => rejection,
        };
        // The user is told that such a release is done, so the entry that ended its hold must be at both ends.
        if rejection == Rejection::NoEffect && !self.is_confirmed_without_effect(document, effects) {
            return self.block_document(position, effects);
        }
        // Only this node's own log proves that a document is saved.
        let result = self.find_pending_result(position, effects).unwrap_or(Err(rejection));
        self.resolve_document(position, result, clocks, effects);
    }

    /// Returns whether the confirmed log has ended the hold or the invoice that the release `document` names.
    fn is_confirmed_without_effect(&self, document: &Document, effects: &dyn Effects) -> bool {
        let result = self.try_document(&self.record.state, document, &mut self.get_confirmed_history(effects));
        matches!(result, Err(Rejection::NoEffect | Rejection::Duplicate | Rejection::Conflict))
    }

    /// Returns whether a document before `position` waits for the peer to open its side.
    pub(super) fn waits_for_opening(&self, position: u64) -> bool {
        !self.record.state.parties[self.side.get_opposite()].has_opened()
            && self.outbox.list_range(0..position).any(|(_, pending)| pending.is_blocked)
    }

    /// Returns whether `document` at `position` names an earlier pending one for which `is_passed` holds, and so must wait.
    pub(super) fn names_earlier_document(
        &self,
        position: u64,
        document: &Document,
        is_passed: fn(&PendingDocument) -> bool,
    ) -> bool {
        let named = match &document.body {
            DocumentBody::Release(ReleaseTarget::Hold) => Some((DocumentKind::Hold, &document.number)),
            DocumentBody::Acknowledgement { payment, .. } => Some((DocumentKind::Payment, payment)),
            _ if document.get_creditor(self.side) == Some(self.side.get_opposite()) => return false,
            _ => None,
        };
        let invoices = document.get_named_invoices().iter().map(|number| (DocumentKind::Invoice, number));
        let mut matches = invoices.chain(named).flat_map(|(kind, number)| self.outbox.list_matches(kind, number));
        matches.any(|(other_position, pending)| other_position < position && is_passed(pending))
    }

    pub(super) fn handle_confirmed_document(
        &mut self,
        stored: &StoredEntry,
        document: &Document,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) {
        let (kind, is_own) = (document.get_kind(), stored.entry.get_author() == self.side);
        if kind == DocumentKind::Invoice {
            let (side, creditor) = (self.side, stored.entry.get_author());
            self.outbox.unblock_selected(|blocked| match blocked.body {
                DocumentBody::Invoice { .. } | DocumentBody::ImportedInvoice { .. } => creditor != side,
                DocumentBody::Hold { reason, .. } => reason.get_creditor(side) == creditor,
                DocumentBody::Release(_) => true,
                _ => creditor == side,
            });
        } else {
            self.outbox.unblock_documents();
        }
        if kind == DocumentKind::Open {
            effects.emit(LedgerEffect::HoldsChanged(self.connection.link));
        }
        // This run appends nothing before it has caught up, so such an entry stems from an earlier request.
        let mut state = if self.has_caught_up { DocumentState::Saved } else { DocumentState::AlreadySaved };
        // Only an earlier release can have queued two spellings of a number, and it took them for two documents.
        let check_repeat = |(index, (position, pending)): (usize, (u64, &PendingDocument))| {
            let is_distinct = index > 0 && pending.is_stored && pending.get_document().number != document.number;
            (position, !is_distinct && pending.record.submission.is_repeat_of(document))
        };
        let matches = self.outbox.list_matches(kind, &document.number).filter(|_| is_own);
        for (position, is_repeat) in Vec::from_iter(matches.enumerate().map(check_repeat)) {
            let result = if is_repeat {
                Ok(std::mem::replace(&mut state, DocumentState::AlreadySaved))
            } else {
                Err(Rejection::Conflict)
            };
            self.resolve_document(position, result, clocks, effects);
        }
    }

    /// Returns the result that the confirmed log dictates for the document at `position`.
    pub(super) fn find_pending_result(
        &self,
        position: u64,
        effects: &dyn Effects,
    ) -> Option<Result<DocumentState, Rejection>> {
        let pending = self.outbox.get(position)?;
        let result = self.find_saved_result(&pending.record.submission, effects)?;
        // Only an earlier release can have queued another spelling of a saved number, which it took for a new document.
        let is_distinct = |DocumentRecord { document, .. }| {
            let (kind, number) = (document.get_kind(), &pending.get_document().number);
            document.number != *number && kind.get_identity(&document.number) == kind.get_identity(number)
        };
        if pending.is_stored && self.find_own_document(pending.get_document(), effects).is_some_and(is_distinct) {
            return Some(Err(Rejection::Conflict));
        }
        Some(result)
    }

    pub(super) fn find_saved_result(
        &self,
        submission: &Submission,
        effects: &dyn Effects,
    ) -> Option<Result<DocumentState, Rejection>> {
        let document = &submission.document;
        let record = self.find_own_document(document, effects)?;
        let is_repeat = submission.is_repeat_of(&record.document);
        let result = if is_repeat { Ok(DocumentState::AlreadySaved) } else { Err(get_conflict(document)) };
        (record.sequence <= self.record.state.head.entry_count).then_some(result)
    }

    pub(super) fn resolve_document(
        &mut self,
        position: u64,
        result: Result<DocumentState, Rejection>,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) {
        let Some(pending) = self.outbox.get(position) else { return };
        self.report_delayed_hold(position, effects);
        match result {
            Err(_) if self.outbox.find_rejection(position).is_some() => {}
            Err(rejection) if pending.is_stored => {
                let refused_at = pending.earlier_rejection.as_ref().map_or(clocks.wall_time, |earlier| earlier.1);
                let (link, document) = (self.connection.link, pending.get_document().clone());
                // A client has reused the number before a holder returned this document. Saving that one would resolve
                // any other refusal before the owner has seen it.
                let last = self.outbox.list_matches(document.get_kind(), &document.number).last();
                let is_replaced = pending.is_loaded && last.is_some_and(|(other, _)| other > position);
                let rejection = if is_replaced { Rejection::Conflict } else { rejection };
                // A request that still waits gets the rejection itself.
                let question =
                    build_question(&document, &rejection, refused_at).filter(|_| pending.requests.is_empty());
                let refusal = Refusal { link, document, rejection: rejection.clone(), refused_at };
                effects.emit(LedgerEffect::Refused(position, refusal.into()));
                self.outbox.mark_refused(position, (rejection, refused_at));
                question.into_iter().for_each(|question| self.queue_question(question, clocks, effects));
                if !effects.has_holders() {
                    self.list_refusal(position, effects);
                }
            }
            Err(rejection) => {
                let Some(PendingDocument { record, requests, .. }) = self.outbox.remove(position) else { return };
                self.refuse_at_once((position, record.submission.document), rejection, requests, clocks, effects);
            }
            result => self.remove_document(position, result, effects),
        }
    }

    /// Answers `requests` with the `rejection` of a `document` that was never stored. See [`Self::send_reply`].
    fn refuse_at_once(
        &self,
        (position, document): (u64, Document),
        rejection: Rejection,
        requests: Vec<RequestId>,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) {
        if self.is_dirty {
            effects.require_sync();
        }
        let refusal = Refusal { link: self.connection.link, document, rejection, refused_at: clocks.wall_time };
        effects.emit(LedgerEffect::RefusedAtOnce(position, refusal.into(), requests));
    }

    /// Stores `question` in the outbox, unless its number is taken. From then on it keeps its amount out of lifts.
    fn queue_question(&mut self, question: Document, clocks: Clocks, effects: &mut dyn Effects) {
        if self.find_own_document(&question, effects).is_none()
            && self.outbox.list_matches(DocumentKind::PendingCredit, &question.number).next().is_none()
        {
            self.outbox.start_submission(clocks.wall_time);
            let position = self.outbox.insert(question.into(), None);
            self.store_document(position, effects);
        }
    }

    /// Completes [`LedgerEffect::Refused`]: moves the document at `position` from the outbox to the owner's refusals.
    pub fn list_refusal(&mut self, position: u64, effects: &mut dyn Effects) {
        let Some((pending, (rejection, refused_at))) =
            self.outbox.get(position).zip(self.outbox.find_rejection(position).cloned())
        else {
            return;
        };
        let (link, document) = (self.connection.link, pending.get_document().clone());
        effects.write_refusal(Refusal { link, document, rejection: rejection.clone(), refused_at });
        self.remove_document(position, Err(rejection), effects);
    }

    fn remove_document(&mut self, position: u64, result: Result<DocumentState, Rejection>, effects: &mut dyn Effects) {
        let Some(pending) = self.outbox.remove(position) else { return };
        if pending.is_stored {
            effects.delete_queued_document(self.connection.link, position);
        }
        for (index, request) in pending.requests.into_iter().enumerate() {
            let result = result.clone().map(|state| if index == 0 { state } else { DocumentState::AlreadySaved });
            self.send_reply(request, result.map_err(SubmitError::from), effects);
        }
    }

    /// The reply waits for the record too. Without that, a restarted sequencer would not know that the entry is confirmed.
    fn send_reply(&self, request: RequestId, result: Result<DocumentState, SubmitError>, effects: &mut dyn Effects) {
        if self.is_dirty {
            effects.require_sync();
        }
        effects.emit_when_durable(LedgerEffect::Reply(request, result));
    }
}

/// Returns the question that keeps the money of `document` out of set-offs, if that is a payment or a credit note which
/// the log lacks after its `rejection`. Under the number of a payment it would make the ledger accept an old copy of that.
fn build_question(document: &Document, rejection: &Rejection, refused_at: Time) -> Option<Document> {
    let label = match (document.get_kind(), rejection) {
        (_, Rejection::Covered | Rejection::Conflict | Rejection::Duplicate) => return None,
        (DocumentKind::Payment, _) => "refused payment",
        (DocumentKind::CreditNote, _) => "refused credit note",
        _ => return None,
    };
    let number = format!("{label} {}", document.number[..document.number.floor_char_boundary(MAX_QUOTED_BYTES)].trim());
    let text = "it was queued and then refused; record this, or dismiss it once you have entered it again";
    let credit = PendingCredit {
        amount: document.get_amount()?,
        day: document.get_date().unwrap_or(refused_at.get_date()),
        invoices: document.get_named_invoices().into(),
        origin: CreditOrigin::UnclearCredit,
        text: Some(text.into()),
    };
    Some(Document { number, body: DocumentBody::PendingCredit(credit) })
}

/// Returns the cause for `document` if the log has other content under its key. Under that of a release, this is the
/// peer's payment that has ended the hold.
fn get_conflict(document: &Document) -> Rejection {
    if document.body == DocumentBody::Release(ReleaseTarget::Hold) { Rejection::NoEffect } else { Rejection::Conflict }
}
