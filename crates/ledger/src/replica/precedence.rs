//! Keeps entries from passing a queued document that restricts them.
//!
//! | Queued at either end | Precedes |
//! |---|---|
//! | A *hold*: any document that takes debt out of set-offs | New reservations and `SetOff` entries |
//! | Such a hold that finalizes no provisional amount | The other end's announcements and `Finalize` |
//! | An invoice that waits for reservations | New restores |
//! | A *change of terms*: limits, set-off terms or a closure | The other end's documents |
//!
//! Each end enforces this for what it issues, and tells the other in a [`Precedence`] what that end cannot know.

use serde::{Deserialize, Serialize};

use super::outbox::PendingDocument;
use super::restriction::Restriction;
use super::{Phase, Replica};
use crate::{Document, DocumentBody, DocumentKind, Effects, HoldReason, LedgerEffect, LedgerMessage, Side};

/// The first ledger version with [`LedgerMessage::HoldQueued`].
const HOLD_REPORT_VERSION: u16 = 11;

/// What one end has queued that the other end's entries must follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precedence {
    /// The sender is the sequencer, and refuses a `SetOff`. A follower proposes none while it has a hold.
    pub refuses_set_off: bool,
    /// The sender's clock has reached a cut-off, or one of its invoices waits for reservations.
    pub refuses_restores: bool,
    /// The outbox position of the sender's first change of terms. Of two changes, the lower position goes first.
    pub terms_change_position: Option<u64>,
}

/// The reports of the current connection.
#[derive(Debug, Default)]
pub(super) struct PrecedenceExchange {
    sent: Precedence,
    pub received: Precedence,
    /// The last [`LedgerMessage::HoldQueued`] in each direction.
    has_sent_hold: bool,
    has_received_hold: bool,
    /// The ledger version is agreed, so this end knows which report the peer can decode.
    pub has_version: bool,
    /// The follower's [`LedgerMessage::Hello`] waits for that, because the sequencer may append as soon as it has it.
    is_hello_delayed: bool,
}

/// Returns whether `document` makes provisional amounts final, which pays invoices.
fn is_finalizing(document: &Document) -> bool {
    matches!(document.body, DocumentBody::Finalize | DocumentBody::Hold { reason: HoldReason::Payment, .. })
}

impl PendingDocument {
    /// Returns whether this is a hold that was not saved at once. Any other is concurrent with a set-off.
    pub fn is_delayed_hold(&self) -> bool {
        (self.is_stored || self.was_blocked) && Restriction::Hold.applies_to(self.get_document(), false)
    }
}

impl Replica {
    /// Returns whether a hold of this node is blocked or queued.
    pub fn has_delayed_hold(&self) -> bool {
        self.outbox.list_restrictions(Restriction::Hold, 0).any(|(_, pending)| pending.is_delayed_hold())
    }

    /// Returns whether the peer's finalizing documents must wait. They wait only for documents that never wait for them.
    fn has_preceding_hold(&self) -> bool {
        let mut holds = self.outbox.list_restrictions(Restriction::Hold, 0);
        holds.any(|(position, pending)| {
            let document = pending.get_document();
            // Either can wait for third firms for days, and neither lowers what the peer owes.
            let is_unrelated = match document.body {
                DocumentBody::PostedThrough { .. } => pending.is_blocked,
                _ => {
                    self.outbox.follows_unconfirmed(position)
                        && document.get_restricted_debtor(self.side) == Some(self.side)
                }
            };
            pending.is_delayed_hold()
                && !is_finalizing(document)
                && !is_unrelated
                && !self.follows_finalizing(position, document)
        })
    }

    /// Returns whether `document` at `position` is a hold behind a finalizing document, whose amount it could take.
    fn follows_finalizing(&self, position: u64, document: &Document) -> bool {
        let mut earlier =
            self.outbox.list_restrictions(Restriction::Hold, 0).take_while(|(other, _)| *other < position);
        document.get_kind() == DocumentKind::Hold && earlier.any(|(_, pending)| is_finalizing(pending.get_document()))
    }

    /// Returns whether the connected peer has queued a document that may lower or hold a debt.
    pub fn has_peer_hold(&self) -> bool {
        self.precedence.has_received_hold
    }

    /// Returns whether `document` at `position` must follow such a document of the peer.
    pub(super) fn waits_for_peer_hold(&self, position: u64, document: &Document) -> bool {
        self.has_peer_hold() && (is_finalizing(document) || self.follows_finalizing(position, document))
    }

    /// Handles [`LedgerMessage::HoldQueued`].
    pub(super) fn set_peer_hold(&mut self, is_queued: bool) {
        self.precedence.has_received_hold = is_queued;
        self.outbox.unblock_documents();
    }

    /// Returns whether this end allows no new reservation and no `SetOff`. The node must then keep the trustline out of
    /// clearing, because loop detection does not know the cause.
    pub fn is_clearing_paused(&self) -> bool {
        self.is_restored || self.is_set_off_paused || self.has_delayed_hold()
    }

    /// Returns the position of the first change of terms from `start` on that is queued, and can be sent.
    fn find_terms_change(&self, start: u64) -> Option<u64> {
        // An invoice waits for an opening anyway.
        let has_opened = self.record.state.parties[self.side].has_opened();
        let mut changes = self.outbox.list_restrictions(Restriction::TermsChange, start).filter(|_| has_opened);
        // One that waits for the holders counts, or the peer's documents that need it would be refused.
        let is_ready = |position, pending: &PendingDocument| {
            pending.is_stored
                && !pending.is_paused
                && (!pending.is_blocked || self.outbox.follows_unconfirmed(position))
        };
        changes.find(|(position, pending)| is_ready(*position, pending)).map(|(position, _)| position)
    }

    /// Returns whether the document at `position`, which is the next to be sent, must follow a change of the peer's terms.
    /// It need not if it is a change itself, or precedes one that is older than the peer's. So one end can always proceed.
    pub(super) fn waits_for_peer_terms(&self, position: u64) -> bool {
        let Some(peer_position) = self.precedence.received.terms_change_position else { return false };
        self.find_terms_change(position).is_none_or(|own_position| {
            own_position != position && (own_position, self.side) > (peer_position, self.side.get_opposite())
        })
    }

    fn build_precedence(&self) -> Precedence {
        Precedence {
            refuses_set_off: self.side == Side::Sequencer && self.is_clearing_paused(),
            refuses_restores: self.is_past_cut_off || self.has_blocked_invoice(),
            terms_change_position: self.find_terms_change(0),
        }
    }

    /// Completes [`LedgerEffect::SendHello`]. Returns `false` if the follower needs the sequencer's versions first.
    /// [`Self::report_precedence`] then sends its head.
    pub fn send_precedence_and_hello(&mut self, effects: &mut dyn Effects) -> bool {
        // Entries of the recovery record can arrive during either wait. A head counts as their acknowledgement.
        if !self.is_durable() {
            self.precedence.is_hello_delayed = false;
            effects.require_sync();
            effects.emit_when_durable(LedgerEffect::SendHello(self.connection));
            return true;
        }
        let may_have_report = !self.record.state.has_version_7_rules()
            || self.build_precedence() != Precedence::default()
            || self.has_preceding_hold()
            || !self.record.refused_proposals.is_empty();
        self.precedence.is_hello_delayed = may_have_report && !self.precedence.has_version;
        if self.precedence.is_hello_delayed {
            return false;
        }
        self.report_precedence(effects);
        self.report_refusals(effects);
        self.send_hello(effects);
        true
    }

    /// Tells the peer if this end's [`Precedence`] has changed. It must precede [`Self::send_documents`].
    pub fn report_precedence(&mut self, effects: &mut dyn Effects) {
        if self.precedence.is_hello_delayed {
            self.send_precedence_and_hello(effects);
        } else if self.phase != Phase::Disconnected && self.precedence.has_version {
            let precedence = self.build_precedence();
            if std::mem::replace(&mut self.precedence.sent, precedence) != precedence {
                self.send_message(LedgerMessage::Precedence(precedence), effects);
            }
            let has_hold = self.record.ledger_version >= HOLD_REPORT_VERSION && self.has_preceding_hold();
            if std::mem::replace(&mut self.precedence.has_sent_hold, has_hold) != has_hold {
                self.send_message(LedgerMessage::HoldQueued(has_hold), effects);
            }
        }
    }
}
