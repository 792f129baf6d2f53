//! A trustline: one hash-chained log that both ends store, and the state that follows from it.

pub mod amount;
pub mod currency;
mod document;
mod effects;
pub mod encoding;
mod entry;
mod entry_rules;
mod history;
pub mod identity;
mod items;
mod message;
pub mod numbers;
mod party;
mod replica;
mod reservation;
mod side;
mod state;
mod storage;
mod submission;
pub mod time;

pub use amount::Amount;
pub use document::{
    Document, DocumentBody, DocumentKey, DocumentKind, HoldReason, MAX_NAMED_INVOICES, ReleaseTarget,
    validate_invoice_numbers,
};
pub use effects::{ConnectionId, Debts, Effects, LedgerEffect, ReservationStage};
pub use entry::{Entry, Head, LEDGER_VERSIONS, Operation, Origin, RULES_VERSION, SignedHead};
pub use entry_rules::EntryRules;
pub use history::{DocumentRecord, History, Replay, RowTable};
pub use identity::{
    Authenticator, Digest, Identity, LiftId, LinkId, PublicKey, Secret, Signature, Signer, TrustlineId,
};
pub use items::{HoldId, Item, ItemEvent, ItemId, Position, Queue, QueueChanges, Row, RowChanges, RowReader, Share};
pub use message::LedgerMessage;
pub use party::{
    Consent, Party, Profile, ProfileV1, SET_OFF_CLAUSE, SET_OFF_CLAUSE_VERSION, SetOffTerms, Setting, Terms,
};
pub use replica::{
    BackdatedInvoices, ClockProof, Clocks, KeyPolicy, PendingView, Precedence, RefusedProposal, Replica, Violation,
    WaitReason, WithdrawError,
};
pub use reservation::{MAX_HOP_COUNT, Outcome, Reserve, ReserveV1, RouteToken, Settle, Verdict};
pub use side::{Side, Sides};
pub use state::{
    Applied, KeyReplacement, MAX_OPEN_RESERVATIONS, Rejection, Reservation, TrustlineRecordV2, TrustlineState,
};
pub use storage::{
    Archive, OutboxRecord, Refusal, StoredEntry, TrustlineRecord, TrustlineRecordV3, TrustlineRecordV4,
    UncoveredAnnouncement,
};
pub use submission::{DocumentState, RequestId, Submission, SubmitError, SubmitOptions};
pub use time::{Date, Time};
