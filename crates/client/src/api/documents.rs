//! The requests that issue documents and change terms, and their results.

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{deserialize_date, to_protocol_date};
use sinbrook_protocol::ledger::{Document, DocumentBody};
use sinbrook_protocol::node::DocumentState;
use sinbrook_protocol::{Amount, TrustlineId};
use utoipa::ToSchema;

/// An invoice that this firm issues as the creditor.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct InvoiceRequest {
    /// The trustline with the debtor.
    pub trustline_id: TrustlineId,
    /// Identifies the invoice on this trustline, so a repeat is harmless. Letter case, punctuation and leading zeros
    /// do not count.
    pub number: String,
    /// The amount due.
    #[schema(value_type = String, example = "1240.50")]
    pub amount: Amount,
    /// The date on the invoice.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(default, deserialize_with = "deserialize_date")]
    pub issue_date: Option<Date>,
    /// The date by which it is to be paid.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[serde(default, deserialize_with = "deserialize_date")]
    pub due_date: Option<Date>,
}

impl From<InvoiceRequest> for Document {
    fn from(InvoiceRequest { number, amount, issue_date, due_date, .. }: InvoiceRequest) -> Self {
        let [issue_date, due_date] = [issue_date, due_date].map(|date| date.map(to_protocol_date));
        Self { number: number.trim().into(), body: DocumentBody::Invoice { amount, issue_date, due_date } }
    }
}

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
    /// The peer's approval of this firm's key, or the end of its block.
    KeyRefused,
    /// An upgrade of the peer, whose release cannot read this kind of document.
    PeerUpgrade,
    /// The holders of the recovery record. Until half of them answer, a restart looks like the return of an old disk.
    Holders,
    /// A document that the peer has queued, and that may lower or hold the same debt.
    PeerDocument,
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
    pub recorded_at: Option<jiff::Timestamp>,
    /// What a queued document waits for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<QueueReason>,
    /// What a saved dispute or announcement holds. For a dispute it may be less than its `amount`, and it omits what
    /// a set-off has taken out of the balance already.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub held_amount: Option<Amount>,
    /// What lifts have cancelled or reserved of the account beyond the debt that is still clearable. It stays set off.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub set_off_amount: Option<Amount>,
    /// The result for people, unless the document is simply new and saved.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message: Option<String>,
    /// The `Server-Timing` header.
    #[serde(skip)]
    pub server_timing: Option<String>,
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
    /// Returns a receipt without details.
    pub fn new(state: SaveState, effect: RequestEffect) -> Self {
        let (recorded_at, reason, held_amount, set_off_amount, message, server_timing) = Default::default();
        Self { state, effect, recorded_at, reason, held_amount, set_off_amount, message, server_timing }
    }

    /// Returns the state that the core has reported.
    pub fn get_document_state(&self) -> DocumentState {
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
