//! Sends the outbox in order, and decides each document against the log that it joins.
//!
//! At its submission the log may be stale or empty, and lacks the documents before it. So a document's identity, its
//! defaults, its kind of entry and the limit that it needs are final only here.

use std::mem::discriminant;

use super::follower::Proposal;
use super::{Clocks, Replica, WINDOW_ENTRIES};
use crate::{
    Amount, Authenticator, Document, DocumentBody, DocumentKind, Effects, Entry, History, LedgerEffect, Operation,
    Origin, Rejection, Setting, Side, Submission, TrustlineState,
};

const MAX_REFUSALS_PER_TURN: usize = 128;
const SUPERSEDED_CAUSE: &str =
    "it was queued in a restored backup, and a later change has replaced it; issue it again if it still applies";

/// Returns the amount by which `document` raises the debt of its issuer.
fn get_credit(document: &Document) -> Option<Amount> {
    document.get_amount().filter(|_| [DocumentKind::CreditNote, DocumentKind::Payment].contains(&document.get_kind()))
}

fn get_invoice_amount(document: &Document) -> Option<Amount> {
    document.get_amount().filter(|_| document.get_kind() == DocumentKind::Invoice)
}

/// Returns whether the issuer may have computed the amount of `document`, or the limit that it needs, from its log.
pub(super) fn depends_on_log(document: &Document) -> bool {
    document.get_kind() == DocumentKind::Hold || get_credit(document).is_some()
}

/// Returns the fields of its issuer's side that `document` changes.
fn list_changed_fields(document: &Document) -> Vec<std::mem::Discriminant<Setting>> {
    let closure = (document.body == DocumentBody::Close).then_some(Setting::Open);
    document.get_settings().iter().chain(&closure).map(discriminant).collect()
}

impl Replica {
    /// Returns whether [`Self::send_documents`] may have work.
    pub fn can_send_documents(&self) -> bool {
        self.outbox.has_unsent() && self.can_propose()
    }

    /// Returns whether the connection takes another new entry of this end.
    pub(super) fn can_propose(&self) -> bool {
        self.is_synced()
            && !self.is_blocked()
            && !self.is_blocked_by_peer
            && self.tail.len() + self.proposals.len() < WINDOW_ENTRIES
    }

    /// Appends or proposes unsent documents, as far as the window allows and none waits for an answer.
    pub fn send_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        let pending_count = self.outbox.count_undecided();
        while self.can_send_documents() {
            // Refused documents fill no window, so the disk paces them, and the other trustlines get their turns.
            if self.outbox.count_undecided() + MAX_REFUSALS_PER_TURN <= pending_count {
                return effects.emit_when_durable(LedgerEffect::ResumeSending(self.connection));
            }
            let Some(position) = self.outbox.find_unsent().filter(|&position| !self.waits_for_peer_terms(position))
            else {
                return;
            };
            let Some(submission) = self.outbox.get(position).map(|pending| pending.record.submission.clone()) else {
                return;
            };
            let (document, predecessor) = (&submission.document, self.outbox.find_predecessor(position));
            let is_taken = predecessor.map(|earlier| earlier.is_blocked || earlier.is_paused);
            // A late holder can end a document after the logs were compared.
            let outdated_result = self.outbox.get(position).and_then(|pending| pending.find_outdated_result());
            if let Some(result) = self.find_pending_result(position, effects).or(outdated_result) {
                self.resolve_document(position, result, clocks, effects);
            } else if self.must_await_holders(position, document) {
                if self.tightens_terms(document) {
                    return;
                }
                self.outbox.defer_document(position);
                self.queue_document(position, clocks, effects);
            } else if is_taken == Some(true) {
                self.resolve_document(position, Err(Rejection::Conflict), clocks, effects);
            } else if is_taken.is_some() || self.depends_on_proposals(&submission) || self.attests_proposals(document) {
                return;
            } else if document.body.get_ledger_version() > self.record.ledger_version {
                self.outbox.suspend_document(position);
                self.queue_document(position, clocks, effects);
            } else if depends_on_log(document) && self.waits_for_opening(position)
                || self.follows_blocked_document(position, document)
                || self.waits_for_peer_hold(position, document)
                || self.names_earlier_document(position, document, |named| named.is_blocked || named.is_paused)
            {
                self.outbox.mark_sent(position);
                self.handle_document_rejection(position, Rejection::Blocked, clocks, effects);
            } else if let Err(rejection) = self.send_document(position, submission, clocks, effects) {
                self.handle_document_rejection(position, rejection, clocks, effects);
            }
        }
    }

    /// Returns the follower's documents that the sequencer has not answered.
    pub(super) fn list_proposed_submissions(&self) -> impl Iterator<Item = &Submission> {
        self.proposals.values().filter_map(|proposal| match proposal {
            Proposal::Document(position) => Some(&self.outbox.get(*position)?.record.submission),
            Proposal::Reserve(_) | Proposal::RaisedLimit | Proposal::Note | Proposal::SetOff => None,
        })
    }

    /// Returns whether the follower needs the results of its unanswered documents to complete `submission`.
    fn depends_on_proposals(&self, Submission { document, options }: &Submission) -> bool {
        let list_submissions = || self.list_proposed_submissions();
        let list_proposed = || list_submissions().map(|submission| &submission.document);
        let state = &self.record.state;
        let may_exceed_limit = |amount| {
            let debt = state.get_debt(self.side) + Amount::sum_capped(list_proposed().filter_map(get_credit)) + amount;
            debt > state.parties[self.side].terms.accepted_limit
                || list_proposed().any(|proposed| !proposed.get_settings().is_empty())
        };
        let may_exceed_peer_limit = |amount| {
            let (debtor, invoices) = (self.side.get_opposite(), list_proposed().filter_map(get_invoice_amount));
            state.get_debt(debtor) + Amount::sum_capped(invoices) + amount > state.get_limit(debtor)
        };
        let may_be_proposed_again =
            |Submission { document, options }: &Submission| options.raises_limit && get_credit(document).is_some();
        list_proposed().next().is_some()
            && (options.has_default_amount
                || options.has_default_direction
                || list_proposed().any(|proposed| proposed.shares_announcement(document))
                // A credit may be proposed again, and then raise the limit.
                || (document.get_settings().iter().any(|setting| matches!(setting, Setting::AcceptedLimit(_)))
                    && list_proposed().any(|proposed| get_credit(proposed).is_some()))
                // An invoice that needs such a credit would pass it, and be refused.
                || (get_invoice_amount(document).is_some_and(|amount| list_submissions().any(may_be_proposed_again) && may_exceed_peer_limit(amount)))
                || (document.get_kind() == DocumentKind::Invoice && self.get_currency().is_none())
                || (options.raises_limit && get_credit(document).is_some_and(may_exceed_limit)))
    }

    /// Returns whether entries have arrived since the follower proposed the document at `position`, after which it has
    /// other defaults or needs a higher limit.
    pub(super) fn is_proposal_outdated(&self, position: u64, effects: &dyn Effects) -> bool {
        let Some(pending) = self.outbox.get(position).filter(|_| self.outbox.has_entries_since_proposal(position))
        else {
            return false;
        };
        let (proposed, mut submission) = (&pending.record.submission, pending.record.submission.clone());
        depends_on_log(&proposed.document)
            && self.complete_document(&mut submission, effects).is_ok()
            && (submission != *proposed
                || (proposed.options.raises_limit && self.find_required_limit(&proposed.document, effects).is_some()))
    }

    fn send_document(
        &mut self,
        position: u64,
        mut submission: Submission,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Rejection> {
        self.outbox.mark_sent(position);
        self.complete_document(&mut submission, effects)?;
        let (document, raises_limit) = (submission.document.clone(), submission.options.raises_limit);
        self.update_record(position, effects, |record| {
            (record.submission, record.precedes_missing_entries) = (submission, true);
        });
        self.supersede_changes(position, &document, clocks, effects);
        if raises_limit && let Some(limit) = self.find_required_limit(&document, effects) {
            let number = format!("raised limit {}", self.get_latest_state().head.entry_count);
            let change = Document { number, body: DocumentBody::Amend(vec![Setting::AcceptedLimit(limit)]) };
            self.supersede_changes(position, &change, clocks, effects);
            self.send_operation(Operation::Document(change), Proposal::RaisedLimit, clocks, effects)?;
        }
        let document = self.compress_document(document, effects);
        self.send_operation(Operation::Document(document), Proposal::Document(position), clocks, effects)
    }

    fn send_operation(
        &mut self,
        operation: Operation,
        proposal: Proposal,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Rejection> {
        match self.side {
            Side::Sequencer => self.append_own_entry(operation, clocks, effects),
            Side::Follower => {
                self.send_proposal(operation, proposal, effects);
                Ok(())
            }
        }
    }

    /// Removes the fields of `document`, which is sent from `position`, from the paused changes that it passes. One that
    /// has nothing else, or would become another kind, is refused.
    fn supersede_changes(&mut self, position: u64, document: &Document, clocks: Clocks, effects: &mut dyn Effects) {
        let fields = list_changed_fields(document);
        if fields.is_empty() {
            return;
        }
        let superseded = self.outbox.list_range(0..position).filter(|(_, pending)| {
            pending.is_paused && list_changed_fields(pending.get_document()).iter().any(|field| fields.contains(field))
        });
        for (position, older) in
            Vec::from_iter(superseded.map(|(position, older)| (position, older.get_document().clone())))
        {
            let mut settings = older.get_settings();
            settings.retain(|setting| !fields.contains(&discriminant(setting)));
            let rest = Document { number: older.number.clone(), body: DocumentBody::Amend(settings.clone()) };
            if !settings.is_empty() && rest.get_kind() == older.get_kind() {
                self.update_record(position, effects, |record| record.submission.document = rest);
            } else {
                self.resolve_document(position, Err(Rejection::Invalid(SUPERSEDED_CAUSE.into())), clocks, effects);
            }
        }
    }

    /// Returns the `accepted_limit` that this node needs for `document`, if the current one has no room for it.
    ///
    /// It uses this node's own log. The figures in a rejection may come from the peer, which must not choose the limit.
    fn find_required_limit(&self, document: &Document, effects: &dyn Effects) -> Option<Amount> {
        let state = self.get_latest_state();
        let debt = state.get_debt(self.side) + state.get_over_limit_amount(self.side) + get_credit(document)?;
        let is_required = debt > state.parties[self.side].terms.accepted_limit
            && matches!(
                self.try_document(state, document, &mut self.get_history(effects)),
                Ok(()) | Err(Rejection::OverLimit { .. })
            );
        is_required.then_some(debt)
    }

    /// Returns the result that this node's `document` would have as the entry after `state`.
    pub(super) fn try_document(
        &self,
        state: &TrustlineState,
        document: &Document,
        history: &mut dyn History,
    ) -> Result<(), Rejection> {
        let mut state = state.clone();
        let origin = match self.side {
            Side::Sequencer => Origin::Sequencer,
            Side::Follower => Origin::Follower {
                nonce: state.follower_nonce.saturating_add(1),
                authenticator: Authenticator([0; 16]),
            },
        };
        let (rules, operation) = (self.get_entry_rules(), Operation::Document(document.clone()));
        let entry = Entry { booked_at: state.booked_at, origin, rules, operation };
        state.apply(&entry, history).map(drop)
    }
}
