//! A trustline: one hash-chained log that both ends store, and the state that follows from it.

mod account;
pub mod amount;
mod bank_details;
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
mod old_records;
mod party;
mod replica;
mod reservation;
mod schema;
mod side;
mod state;
mod statement;
mod statement_parts;
mod storage;
mod submission;
pub mod time;
mod validation;

pub use account::{CreditOrigin, Exclusion, ItemList, PendingCredit, Source};
pub use amount::Amount;
pub use bank_details::BankDetails;
pub use document::{
    Document, DocumentBody, DocumentKey, DocumentKind, HoldReason, InvoiceFields, MAX_NAMED_INVOICES, ReleaseTarget,
    validate_invoice_numbers,
};
pub use effects::{ConnectionId, Debts, Effects, LedgerEffect, ReservationStage};
pub use entry::{Entry, Head, LEDGER_VERSIONS, Operation, Origin, RULES_VERSION, SignedHead};
pub use entry_rules::EntryRules;
pub use history::{DocumentRecord, History, Replay, RowTable};
pub use identity::{
    Authenticator, Digest, Identity, LiftId, LinkId, PublicKey, Secret, Signature, Signer, TrustlineId,
};
pub use items::{
    Cause, HoldId, HoldRow, Item, ItemEvent, ItemId, ItemLimits, PendingRecord, Position, Queue, QueueChanges, Row,
    RowChanges, RowReader, SavedInvoice, SetOffPart, Share, StatedRow, UnlistedAmounts,
};
pub use message::LedgerMessage;
pub use old_records::{TrustlineRecordV2, TrustlineRecordV3, TrustlineRecordV4, TrustlineRecordV5};
pub use party::{
    Consent, Party, Profile, ProfileV1, SET_OFF_CLAUSE, SET_OFF_CLAUSE_VERSION, SetOffTerms, Setting, Terms,
};
pub use replica::{
    ALREADY_OPENED_CAUSE, BackdatedInvoices, ClockProof, Clocks, KeyPolicy, MAX_BATCH_ENTRIES, PendingView, Precedence,
    RefusedProposal, Replica, SET_OFF_VERSION, Urgency, Violation, WaitReason, WithdrawError,
};
pub use reservation::{Direction, MAX_HOP_COUNT, Outcome, Reserve, ReserveV1, RouteToken, Settle, Verdict};
pub use side::{Side, Sides};
pub use state::{
    AccountSummary, Applied, DateConfirmations, DebtBreakdown, KeyReplacement, LiftCapacity, MAX_OPEN_RESERVATIONS,
    Provisional, Rejection, Reservation, TrustlineState,
};
pub use statement::{MAX_STATEMENT_ROWS, OmittedRows, Statement, StatementHeader, StatementRow};
pub use storage::{OutboxRecord, Record, Refusal, StorageReader, StoredEntry, TrustlineRecord, UncoveredAnnouncement};
pub use submission::{DocumentState, RequestId, Submission, SubmitError, SubmitOptions};
pub use time::{Date, Time};
