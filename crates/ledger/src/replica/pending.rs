//! The owner's view of the outbox, and withdrawals from it.

use super::{Phase, Replica};
use crate::{Document, DocumentKind, Effects, Side};

/// A document that is not saved yet.
#[derive(Clone, Copy, Debug)]
pub struct PendingView<'a> {
    /// Its key within the trustline's outbox.
    pub position: u64,
    /// The document.
    pub document: &'a Document,
    /// What it waits for.
    pub reason: WaitReason,
    /// It is certain that the log does not have it, and no submission waits for its result.
    pub can_withdraw: bool,
    /// It was first submitted in this run, so no entry of an earlier run follows it.
    pub is_from_this_run: bool,
}

/// What a pending document waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WaitReason {
    /// A connection to the peer.
    Connection,
    /// The settlement of open reservations.
    Reservation,
    /// The peer's side to open.
    Opening,
    /// The answer of the connected peer.
    Answer,
    /// The owner's confirmation of the restored backup that has it.
    Confirmation,
    /// An upgrade of the peer, whose release cannot read this kind of document.
    Upgrade,
    /// The holders of the recovery record, which have yet to answer or to store its refusal.
    Holders,
    /// A document that the peer has queued, and that may lower or hold the same debt.
    PeerHold,
}

/// Why a document is not withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WithdrawError {
    /// The outbox has nothing at the position.
    #[error("the document is not queued: it was saved, refused or withdrawn")]
    NotQueued,
    /// The peer may have the document.
    #[error("the document may have reached the other firm, in this run or before this node restarted")]
    MaybeSent,
    /// The document is in this node's log, or awaits the answer of the connected peer.
    #[error("the document was sent, and is about to be saved or refused")]
    Sent,
}

impl Replica {
    /// Returns the documents that are not saved yet, in order.
    pub fn list_outbox(&self) -> impl Iterator<Item = PendingView<'_>> {
        self.outbox.get_positions().filter_map(|position| self.get_pending_view(position))
    }

    /// Returns the document with that identity, in any spelling, if it is not saved yet.
    pub fn find_pending_document(&self, kind: DocumentKind, number: &str) -> Option<PendingView<'_>> {
        self.get_pending_view(self.outbox.list_matches(kind, number).next()?.0)
    }

    /// Returns the pending document that a submission of `document` repeats or conflicts with.
    pub fn find_pending_match(&self, document: &Document) -> Option<PendingView<'_>> {
        (self.find_pending_document(document.get_kind(), &document.number))
            .or_else(|| self.get_pending_view(self.outbox.find_yearly_match(document)?))
    }

    /// Deletes a queued document that the peer cannot have. With `is_forced` it also deletes one that an absent peer may
    /// have, which then still appears in the log.
    pub fn withdraw_document(
        &mut self,
        position: u64,
        is_forced: bool,
        effects: &mut dyn Effects,
    ) -> Result<(), WithdrawError> {
        let pending = self.get_pending_view(position).ok_or(WithdrawError::NotQueued)?;
        if !pending.can_withdraw {
            let is_logged = effects.find_document(self.connection.link, &pending.document.get_key(self.side)).is_some();
            if is_logged || self.phase != Phase::Disconnected {
                return Err(WithdrawError::Sent);
            } else if !is_forced {
                return Err(WithdrawError::MaybeSent);
            }
            self.may_have_untracked_documents = true;
        }
        self.report_delayed_hold(position, effects);
        let pending = self.outbox.remove(position);
        if let Some(pending) = pending.filter(|pending| pending.was_blocked && !pending.may_be_logged)
            && self.side == Side::Follower
        {
            self.revoke_proposals(pending.get_document());
        }
        effects.delete_queued_document(self.connection.link, position);
        effects.require_sync();
        Ok(())
    }

    fn get_pending_view(&self, position: u64) -> Option<PendingView<'_>> {
        let pending = self.outbox.get(position)?;
        let reason = if pending.is_paused {
            WaitReason::Confirmation
        } else if pending.get_document().body.get_ledger_version() > self.record.ledger_version {
            WaitReason::Upgrade
        } else if self.phase == Phase::Disconnected {
            WaitReason::Connection
        } else if self.outbox.awaits_holders(position) {
            WaitReason::Holders
        } else if pending.is_blocked && self.waits_for_peer_hold(position, pending.get_document()) {
            WaitReason::PeerHold
        } else if !pending.is_blocked {
            WaitReason::Answer
        } else if self.record.state.parties[self.side.get_opposite()].has_opened() {
            WaitReason::Reservation
        } else {
            WaitReason::Opening
        };
        let can_withdraw = !pending.may_be_logged && pending.requests.is_empty();
        let is_from_this_run = !self.outbox.is_restored_position(position) && !pending.record.is_outdated;
        Some(PendingView { position, document: pending.get_document(), reason, can_withdraw, is_from_this_run })
    }
}
