//! The answer to an accepted document, which tells a new one from a repeat and from one without effect.

use serde::{Deserialize, Serialize};
use sinbrook_engine::event_loop::{SubmitResult, Timing};
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::ledger::{Document, DocumentKind, Rejection, WaitReason};
use sinbrook_protocol::node::{DocumentState, SubmitError, TrustlineView};
use sinbrook_protocol::{Amount, LinkId, Node};
use utoipa::ToSchema;

use super::{ErrorCode, ServiceError, explain_refusal};

/// How far an accepted document has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SaveState {
    /// Both ends have written it durably.
    Saved,
    /// It is in this node's durable outbox, and is sent when the peer answers.
    Queued,
}

/// What a request has changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RequestEffect {
    /// It has saved or queued the document.
    New,
    /// Nothing: an earlier request saved or queued the same document.
    Repeat,
    /// Nothing: the trustline is as requested already, so no entry was written.
    NoEffect,
}

/// What a queued document waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum QueueReason {
    /// A connection to the peer.
    PeerOffline,
    /// The end of a lift that has reserved the same debt.
    Reservation,
    /// The peer's side of the trustline to open.
    PeerNotOpen,
    /// The answer of the connected peer.
    NoAnswer,
    /// The owner's confirmation of the restored backup that has it.
    Restored,
    /// The approval of a new key of the peer, or the end of the block of its key.
    KeyBlocked,
    /// An upgrade of the peer, whose release cannot read this kind of document.
    PeerUpgrade,
}

/// The result of an accepted document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// How far the document has come.
    pub state: SaveState,
    /// What the request has changed.
    pub effect: RequestEffect,
    /// When the document that this one repeats was booked.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub recorded_at: Option<jiff::Timestamp>,
    /// What a queued document waits for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<QueueReason>,
    /// What a saved dispute or announcement holds. For a dispute it may be less than its `amount`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub held_amount: Option<Amount>,
    /// The result for people, unless the document is simply new and saved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// The `Server-Timing` header.
    #[serde(skip)]
    pub timing: Option<Timing>,
}

impl QueueReason {
    /// Describes `reason`, for which a document waits on `trustline`.
    pub fn new(reason: WaitReason, trustline: &TrustlineView<'_>) -> Self {
        match reason {
            WaitReason::Confirmation => Self::Restored,
            _ if trustline.is_blocked => Self::KeyBlocked,
            WaitReason::Connection => Self::PeerOffline,
            WaitReason::Reservation => Self::Reservation,
            WaitReason::Opening => Self::PeerNotOpen,
            WaitReason::Answer => Self::NoAnswer,
            WaitReason::Upgrade => Self::PeerUpgrade,
        }
    }
}

impl From<DocumentState> for Receipt {
    fn from(state: DocumentState) -> Self {
        match state {
            DocumentState::Saved => Self::new(SaveState::Saved, RequestEffect::New),
            DocumentState::AlreadySaved => Self::new(SaveState::Saved, RequestEffect::Repeat),
            DocumentState::Queued => Self::new(SaveState::Queued, RequestEffect::New),
        }
    }
}

impl Receipt {
    fn new(state: SaveState, effect: RequestEffect) -> Self {
        Self { state, effect, recorded_at: None, reason: None, held_amount: None, message: None, timing: None }
    }

    pub(super) fn get_document_state(&self) -> DocumentState {
        match (self.state, self.effect) {
            (SaveState::Queued, _) => DocumentState::Queued,
            (SaveState::Saved, RequestEffect::New) => DocumentState::Saved,
            (SaveState::Saved, _) => DocumentState::AlreadySaved,
        }
    }

    /// Returns the receipt of a request that needed no entry, because of `cause`.
    pub fn without_effect(cause: impl std::fmt::Display) -> Self {
        let message = Some(format!("Nothing changed: {cause}."));
        Self { message, ..Self::new(SaveState::Saved, RequestEffect::NoEffect) }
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
    pub fn build_receipt(&self, node: &Node, result: SubmitResult) -> Result<Receipt, ServiceError> {
        match result {
            Ok(DocumentState::Queued) if self.is_release_queued(node) => {
                Err(build_release_error(&format!("{:?} is queued already", self.document.number)))
            }
            Ok(DocumentState::Queued) => Ok(self.describe_queued(node)),
            Ok(state) => self.describe_saved(node, state.into()),
            Err(SubmitError::Rejected(cause @ (Rejection::NoEffect | Rejection::Covered))) => {
                Ok(Receipt::without_effect(cause))
            }
            Err(error) => Err(explain_refusal(&node.get_trustline(self.link), error, self.raises_limit)),
        }
    }

    /// Returns whether this repeats a queued hold that a later document of the outbox releases.
    fn is_release_queued(&self, node: &Node) -> bool {
        let find_position = |kind| Some(node.find_pending_document(self.link, kind, &self.document.number)?.position);
        self.was_pending
            && self.document.get_kind() == DocumentKind::Hold
            && find_position(DocumentKind::Release) > find_position(DocumentKind::Hold)
    }

    fn describe_queued(&self, node: &Node) -> Receipt {
        let pending = node.find_pending_match(self.link, &self.document);
        let reason = pending.map_or(WaitReason::Answer, |pending| pending.reason);
        let reason = QueueReason::new(reason, &node.get_trustline(self.link));
        let event = match reason {
            QueueReason::PeerOffline => "the other firm's node is connected",
            QueueReason::Reservation => "a set-off that has reserved the same debt ends",
            QueueReason::PeerNotOpen => "the other firm opens its side",
            QueueReason::NoAnswer => "the other firm's node answers",
            QueueReason::PeerUpgrade => "the other firm upgrades its node",
            QueueReason::Restored => "you confirm the restore",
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
        receipt.held_amount = (document.get_kind() == DocumentKind::Hold).then(|| node.get_hold_amount(*link, number));
        let Some(record) = node.find_own_document(*link, document).filter(|_| receipt.effect == RequestEffect::Repeat)
        else {
            return Ok(Receipt {
                message: receipt.held_amount.map(|amount| format!("Saved: {amount} is held.")),
                ..receipt
            });
        };
        let recorded_at = to_timestamp(record.booked_at);
        let cause =
            format!("{:?} was already recorded on {}", record.document.number, recorded_at.strftime("%F at %R UTC"));
        // A saved hold means that no set-off pays its invoices, so one that may have ended must not look saved.
        match receipt.held_amount {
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
                let message = Some(format!("Nothing changed: {cause}. A further document needs a new number."));
                Ok(Receipt { recorded_at: Some(recorded_at), message, ..receipt })
            }
        }
    }
}
