//! The answer to an accepted document, which tells a new one from a repeat and from one without effect.

use sinbrook_client::api::{QueueReason, Receipt, RequestEffect, SaveState};
use sinbrook_engine::event_loop::SubmitResult;
use sinbrook_engine::transport::{DisconnectionCause, PeerTable};
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, Rejection, Setting, Side, WaitReason};
use sinbrook_protocol::node::{DocumentState, SubmitError, TrustlineView};
use sinbrook_protocol::{Amount, LinkId, Node};

use super::{ErrorCode, ServiceError};
use crate::error::explain_refusal;

/// Returns what a document of `trustline` waits for.
pub(crate) fn find_queue_reason(reason: WaitReason, trustline: &TrustlineView<'_>, peers: &PeerTable) -> QueueReason {
    let is_key_refused =
        || peers.get_connection(trustline.record.peer_key).cause == Some(DisconnectionCause::KeyRefused);
    match reason {
        WaitReason::Confirmation => QueueReason::Restored,
        _ if trustline.is_blocked => QueueReason::KeyBlocked,
        WaitReason::Connection if is_key_refused() => QueueReason::KeyRefused,
        WaitReason::Connection => QueueReason::PeerOffline,
        WaitReason::Reservation => QueueReason::Reservation,
        WaitReason::Opening => QueueReason::PeerNotOpen,
        WaitReason::Answer => QueueReason::NoAnswer,
        WaitReason::Holders => QueueReason::Holders,
        WaitReason::PeerHold => QueueReason::PeerDocument,
        WaitReason::Upgrade => QueueReason::PeerUpgrade,
    }
}

/// A document that was passed to the core.
pub(super) struct SubmittedDocument {
    pub link: LinkId,
    pub document: Document,
    /// The outbox had its identity already.
    pub was_pending: bool,
    pub raises_limit: bool,
}

fn build_release_error(cause: &str) -> ServiceError {
    let message = format!("{cause} and its release is queued, so nothing changed; use a new number");
    ServiceError::new(ErrorCode::HoldEnded, message)
}

impl SubmittedDocument {
    pub fn build_receipt(&self, node: &Node, peers: &PeerTable, result: SubmitResult) -> Result<Receipt, ServiceError> {
        match result {
            Ok(DocumentState::Queued) if self.is_release_queued(node) => {
                Err(build_release_error(&format!("{:?} is queued already", self.document.number)))
            }
            Ok(DocumentState::Queued) => Ok(self.describe_queued(node, peers)),
            Ok(state) => self.describe_saved(node, state.into()),
            Err(SubmitError::Rejected(cause @ (Rejection::NoEffect | Rejection::Covered))) => {
                Ok(Receipt::without_effect(cause))
            }
            Err(error) => Err(explain_refusal(node, self.link, &self.document, error, self.raises_limit)),
        }
    }

    /// Returns whether this repeats a queued hold that a later document of the outbox releases.
    fn is_release_queued(&self, node: &Node) -> bool {
        let find_position = |kind| Some(node.find_pending_document(self.link, kind, &self.document.number)?.position);
        self.was_pending
            && self.document.get_kind() == DocumentKind::Hold
            && find_position(DocumentKind::Release) > find_position(DocumentKind::Hold)
    }

    fn describe_queued(&self, node: &Node, peers: &PeerTable) -> Receipt {
        let pending = node.find_pending_match(self.link, &self.document);
        let reason = pending.map_or(WaitReason::Answer, |pending| pending.reason);
        let reason = find_queue_reason(reason, &node.get_trustline(self.link), peers);
        let event = match reason {
            QueueReason::PeerOffline => "the other firm's node is connected",
            QueueReason::Reservation => "a set-off that has reserved the same debt ends",
            QueueReason::PeerNotOpen => "the other firm opens its side",
            QueueReason::NoAnswer => "the other firm's node answers",
            QueueReason::Holders => "the holders of the recovery record answer",
            QueueReason::PeerDocument => "the other firm's queued document is saved, which may lower the same debt",
            QueueReason::PeerUpgrade => "the other firm upgrades its node",
            QueueReason::Restored => "you confirm the restore",
            QueueReason::KeyRefused => "the other firm unblocks or approves this firm's key",
            QueueReason::KeyBlocked => "you approve the other firm's new key or unblock its key",
        };
        let (effect, prefix) = if self.was_pending {
            (RequestEffect::Repeat, "Nothing changed: this is queued already")
        } else {
            (RequestEffect::New, "Queued")
        };
        let message = Some(format!("{prefix}. It is not saved until {event}, and may still be refused."));
        Receipt { reason: Some(reason), message, ..Receipt::new(SaveState::Queued, effect) }
    }

    fn describe_saved(&self, node: &Node, mut receipt: Receipt) -> Result<Receipt, ServiceError> {
        let Self { link, document, .. } = self;
        let number = &document.number;
        let hold_amount = (document.get_kind() == DocumentKind::Hold).then(|| node.get_hold_amount(*link, number));
        receipt.held_amount = hold_amount;
        let notes = self.describe_effects(node, &mut receipt);
        let Some(record) = node.find_own_document(*link, document).filter(|_| receipt.effect == RequestEffect::Repeat)
        else {
            let result = receipt.held_amount.map(|amount| format!("Saved: {amount} is held."));
            let result = result.or_else(|| (!notes.is_empty()).then(|| "Saved.".into()));
            return Ok(Receipt { message: result.map(|result| result + &notes), ..receipt });
        };
        let recorded_at = to_timestamp(record.booked_at);
        let cause =
            format!("{:?} was already recorded on {}", record.document.number, recorded_at.strftime("%F at %R UTC"));
        // A saved hold means that no set-off pays its invoices, so one that may have ended must not look saved.
        match hold_amount {
            Some(Amount::ZERO) => Err(ServiceError::new(
                ErrorCode::HoldEnded,
                format!("{cause} and has ended, so nothing changed and nothing is held; use a new number"),
            )),
            Some(_) if node.find_pending_document(*link, DocumentKind::Release, number).is_some() => {
                Err(build_release_error(&cause))
            }
            Some(_) if !node.is_log_complete(*link) => Err(ServiceError::new(
                ErrorCode::CatchingUp,
                format!("{cause}, and may have ended: the trustline has not caught up with the other firm's node"),
            )),
            _ => {
                let advice = match (document.get_kind(), &document.body) {
                    (DocumentKind::Approval, _) | (_, DocumentBody::ApproveIncrease { .. }) => {
                        "A further approval needs a new amount: the most that may be set off of the invoice"
                    }
                    _ => "A further document needs a new number",
                };
                let message = Some(format!("Nothing changed: {cause}. {advice}.{notes}"));
                Ok(Receipt { recorded_at: Some(recorded_at), message, ..receipt })
            }
        }
    }

    /// Returns the sentences about what the saved document has met: debt that lifts have taken, or a limit. It gives
    /// `receipt` the amounts.
    fn describe_effects(&self, node: &Node, receipt: &mut Receipt) -> String {
        let (TrustlineView { side, record, .. }, document) = (node.get_trustline(self.link), &self.document);
        let (state, mut notes) = (&record.state, String::new());
        // The direction of a dispute is final only in the log.
        let saved = receipt.held_amount.and_then(|_| node.find_own_document(self.link, document));
        let debtor = saved.as_ref().map_or(document, |saved| &saved.document).get_restricted_debtor(side);
        let is_delay = |setting: &Setting| matches!(setting, Setting::AfterDueDate(true) | Setting::DelayHours(1..));
        let has_delay = document.get_settings().iter().any(is_delay);
        let debtors = Side::ALL.into_iter().filter(|other| has_delay || debtor == Some(*other));
        let amounts = debtors.map(|debtor| state.get_uncovered_amounts(debtor));
        let [uncovered, credit] =
            amounts.fold([Amount::ZERO; 2], |sums, parts| [0, 1].map(|index| sums[index] + parts[index]));
        if uncovered > Amount::ZERO {
            receipt.set_off_amount = Some(uncovered);
            receipt.held_amount = receipt.held_amount.map(|amount| (amount - credit).max(Amount::ZERO));
            notes += &format!(
                " {uncovered} of this debt is set off already, or reserved for that, and no command undoes it. It pays \
                 the customer's other invoices, or becomes its credit."
            );
        }
        let excess = state.get_over_limit_amount(side);
        if excess > Amount::ZERO && matches!(document.get_kind(), DocumentKind::Payment | DocumentKind::CreditNote) {
            notes += &format!(
                " This firm owes {excess} beyond the limit. It pays later invoices, and enters the balance once the limit has room."
            );
        }
        let provisional: Amount = Side::ALL.into_iter().map(|debtor| state.get_provisional_amount(debtor)).sum();
        let is_restoring = state.reservations.iter().any(|open| open.restored.get_amount() > Amount::ZERO);
        if document.body == DocumentBody::Finalize && is_restoring {
            notes += &format!(" A lift that has started may still restore up to {provisional}. No later lift can.");
        }
        notes
    }
}
