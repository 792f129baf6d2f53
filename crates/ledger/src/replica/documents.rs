//! The way of this node's documents from a submission to its reply.
//!
//! A document reaches the durable outbox only when it is answered as queued. Before that, a crash loses nothing that
//! the client was told, and its retry is idempotent.

use super::follower::Proposal;
use super::outbox::PendingDocument;
use super::{Clocks, Phase, Replica, WINDOW_ENTRIES};
use crate::{
    Document, DocumentBody, DocumentKind, DocumentState, Effects, LedgerEffect, Operation, Refusal, Rejection,
    RequestId, Side, StoredEntry, SubmitError,
};

const MAX_PENDING_DOCUMENTS: usize = 100_000;

impl Replica {
    /// Restores a document of the stored outbox.
    pub fn restore_document(&mut self, position: u64, document: Document) {
        self.outbox.insert(document, Some(position));
    }

    /// Takes a submission. Returns the document's outbox position, unless it is refused at once.
    pub fn submit_document(
        &mut self,
        request: RequestId,
        document: Document,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Option<u64> {
        self.outbox.advance_position(clocks.wall_time);
        // A pending document that conflicts with the log must not refuse the content that is saved.
        if let Some(position) = self.outbox.find_position(&document)
            && let Some(result @ Err(_)) = self.find_saved_result(position, effects)
        {
            self.resolve_document(position, result, clocks, effects);
        }
        let position = match self.add_document(document) {
            Ok(position) => position,
            Err(error) => {
                effects.emit(LedgerEffect::Reply(request, Err(error)));
                return None;
            }
        };
        self.outbox.add_request(position, request, self.may_have_untracked_documents);
        if self.phase == Phase::Disconnected {
            self.queue_document(position, clocks, effects);
        }
        Some(position)
    }

    fn add_document(&mut self, document: Document) -> Result<u64, SubmitError> {
        document.validate()?;
        // Other documents may have a fraction, because they must be able to settle one that the log already has.
        if let DocumentBody::Invoice { amount, .. } = document.body
            && amount.0 % self.get_minor_unit().0 != 0
        {
            return Err(Rejection::Invalid(format!("amount {amount} has decimals, which the currency lacks")).into());
        }
        match self.outbox.find_position(&document) {
            Some(position) if self.outbox.get(position).is_some_and(|pending| pending.document == document) => {
                Ok(position)
            }
            // The disk may be old, so this may be the content that is saved, and the pending document the conflict.
            Some(_) if !self.has_caught_up => Err(SubmitError::CatchingUp),
            Some(_) => Err(Rejection::Conflict.into()),
            None if self.outbox.get_documents().len() >= MAX_PENDING_DOCUMENTS => {
                Err(SubmitError::OutboxFull(MAX_PENDING_DOCUMENTS))
            }
            None => Ok(self.outbox.insert(document, None)),
        }
    }

    /// Returns whether a submission waits for the document at outbox `position`.
    pub fn has_requests(&self, position: u64) -> bool {
        self.outbox.get(position).is_some_and(|pending| !pending.requests.is_empty())
    }

    /// Answers the submissions of a document as queued, unless the confirmed log has its identity.
    pub fn queue_document(&mut self, position: u64, clocks: Clocks, effects: &mut dyn Effects) {
        if let Some(result) = self.find_saved_result(position, effects) {
            return self.resolve_document(position, result, clocks, effects);
        }
        self.store_document(position, effects);
        let requests = self.outbox.get_mut(position).map(|pending| std::mem::take(&mut pending.requests));
        for request in requests.into_iter().flatten() {
            effects.emit_when_durable(LedgerEffect::Reply(request, Ok(DocumentState::Queued)));
        }
    }

    fn store_document(&mut self, position: u64, effects: &mut dyn Effects) {
        if let Some(pending) = self.outbox.get_mut(position).filter(|pending| !pending.is_stored) {
            pending.is_stored = true;
            effects.write_queued_document(self.connection.link, position, pending.document.clone());
            self.report_delayed_hold(position, effects);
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

    /// Puts a document of a dropped tail back into the durable outbox.
    pub(super) fn return_document(&mut self, document: Document, effects: &mut dyn Effects) {
        let position = self.outbox.find_position(&document).unwrap_or_else(|| self.outbox.insert(document, None));
        self.store_document(position, effects);
    }

    pub(super) fn requeue_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        for position in self.outbox.reset() {
            self.queue_document(position, clocks, effects);
        }
    }

    /// Returns whether [`Self::send_documents`] has work.
    pub fn can_send_documents(&self) -> bool {
        self.outbox.has_unsent()
            && self.is_synced()
            && !self.is_blocked()
            && !self.is_blocked_by_peer
            && self.tail.len() + self.proposals.len() < WINDOW_ENTRIES
    }

    /// Appends or proposes unsent documents, as far as the window allows.
    pub fn send_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        while self.can_send_documents() {
            let Some((position, document)) = self.outbox.pop_unsent() else { return };
            let operation = Operation::Document(document);
            let result = match self.side {
                Side::Sequencer => self.append_own_entry(operation, clocks, effects),
                Side::Follower => (self.check_peer_support(&operation))
                    .map(|()| self.send_proposal(operation, Proposal::Document(position), effects)),
            };
            if let Err(rejection) = result {
                self.handle_document_rejection(position, rejection, clocks, effects);
            }
        }
    }

    pub(super) fn handle_document_rejection(
        &mut self,
        position: u64,
        rejection: Rejection,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) {
        let has_peer_opened = self.record.state.parties[self.side.get_opposite()].has_opened();
        let result = match rejection {
            Rejection::Blocked => return self.block_document(position, effects),
            Rejection::NotOpen if !has_peer_opened => return self.block_document(position, effects),
            // Only this node's own log proves that a document is saved.
            Rejection::Duplicate => self.find_saved_result(position, effects).unwrap_or(Err(Rejection::Conflict)),
            rejection => Err(rejection),
        };
        self.resolve_document(position, result, clocks, effects);
    }

    pub(super) fn handle_confirmed_document(
        &mut self,
        stored: &StoredEntry,
        document: &Document,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) {
        if document.get_kind() != DocumentKind::Invoice {
            self.outbox.unblock_documents();
        }
        if stored.entry.get_author() != self.side {
            return;
        }
        let Some(position) = self.outbox.find_position(document) else { return };
        let is_same = self.outbox.get(position).is_some_and(|pending| pending.document == *document);
        // This run appends nothing before it has caught up, so such an entry stems from an earlier request.
        let state = if self.has_caught_up { DocumentState::Saved } else { DocumentState::AlreadySaved };
        let result = if is_same { Ok(state) } else { Err(Rejection::Conflict) };
        self.resolve_document(position, result, clocks, effects);
    }

    /// Returns the result that the confirmed log dictates for a pending document.
    pub(super) fn find_saved_result(
        &self,
        position: u64,
        effects: &dyn Effects,
    ) -> Option<Result<DocumentState, Rejection>> {
        let document = &self.outbox.get(position)?.document;
        let record = effects.find_document(self.connection.link, &document.get_key(self.side))?;
        let result =
            if record.document == *document { Ok(DocumentState::AlreadySaved) } else { Err(Rejection::Conflict) };
        (record.sequence <= self.record.state.head.entry_count).then_some(result)
    }

    pub(super) fn resolve_document(
        &mut self,
        position: u64,
        result: Result<DocumentState, Rejection>,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) {
        self.report_delayed_hold(position, effects);
        let Some(pending) = self.outbox.remove(position) else { return };
        let link = self.connection.link;
        if pending.is_stored {
            effects.delete_queued_document(link, position);
            if let Err(rejection) = &result {
                let (document, rejection) = (pending.document, rejection.clone());
                effects.write_refusal(Refusal { link, document, rejection, refused_at: clocks.wall_time });
            }
        }
        // The sequencer's confirmed entries are usually durable already, and its reply then waits for no other write.
        let is_durable = result.is_ok() && self.record.state.head.entry_count <= self.durable_head.entry_count;
        for (index, request) in pending.requests.into_iter().enumerate() {
            let result = result.clone().map(|state| if index == 0 { state } else { DocumentState::AlreadySaved });
            let effect = LedgerEffect::Reply(request, result.map_err(SubmitError::from));
            if is_durable { effects.emit(effect) } else { effects.emit_when_durable(effect) }
        }
    }
}
