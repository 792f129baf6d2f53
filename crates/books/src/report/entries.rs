//! The entries of a log, as the API shows them.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_protocol::trustline::{Document, DocumentBody, HoldReason, Operation, Outcome, Reserve, ReserveV1, Terms};
use sinbrook_protocol::{Amount, Digest, PublicKey};
use utoipa::ToSchema;

use super::FirmHistory;
use crate::calendar::{to_civil_date, to_timestamp};

/// One change of a trustline. Both ends show it identically.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogEntry {
    /// Its position in the log, from 1.
    pub sequence: u64,
    /// The chain hash up to and including it.
    #[schema(value_type = String)]
    pub hash: Digest,
    /// The booking time.
    #[schema(value_type = String, format = DateTime)]
    pub booked_at: jiff::Timestamp,
    /// The key of the firm that made it, whose name is in `creditor`, `debtor` or `issuer`.
    #[schema(value_type = String)]
    pub issuer_key: PublicKey,
    /// The kind and its fields.
    #[serde(flatten)]
    pub content: EntryContent,
}

/// The fields of each kind of entry. `creditor`, `debtor` and `issuer` are the name that a firm had then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants mirror DocumentBody and Operation")]
pub enum EntryContent {
    Open {
        issuer: String,
        #[serde(flatten)]
        terms: EntryTerms,
    },
    Limit {
        issuer: String,
        #[serde(flatten)]
        terms: EntryTerms,
    },
    Invoice {
        number: String,
        #[schema(value_type = String)]
        amount: Amount,
        creditor: String,
        #[schema(value_type = Option<String>, format = Date)]
        issue_date: Option<jiff::civil::Date>,
        #[schema(value_type = Option<String>, format = Date)]
        due_date: Option<jiff::civil::Date>,
        /// It exceeded the debtor's daily approval limit when it was booked.
        held: bool,
    },
    CreditNote {
        number: String,
        #[schema(value_type = String)]
        amount: Amount,
        creditor: String,
        invoice: Option<String>,
    },
    Payment {
        number: String,
        #[schema(value_type = String)]
        amount: Amount,
        creditor: String,
        invoices: Vec<String>,
    },
    Hold {
        number: String,
        #[schema(value_type = String)]
        amount: Amount,
        debtor: String,
        #[schema(value_type = String)]
        reason: HoldReason,
        invoices: Vec<String>,
    },
    Release {
        number: String,
        debtor: String,
    },
    Close {
        issuer: String,
    },
    Reserve {
        #[schema(value_type = String)]
        lift_id: LiftId,
        #[schema(value_type = String)]
        amount: Amount,
        creditor: String,
    },
    Settle {
        #[schema(value_type = String)]
        lift_id: LiftId,
        outcome: SettleOutcome,
    },
}

/// The terms that an entry sets for its issuer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EntryTerms {
    /// The most that the other firm may owe.
    #[schema(value_type = String)]
    pub granted_limit: Amount,
    /// The most that the issuer is willing to owe.
    #[schema(value_type = String)]
    pub accepted_limit: Amount,
}

/// How a reservation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum SettleOutcome {
    /// The debt is cancelled.
    Committed,
    /// The debt stays.
    Aborted,
}

impl From<Terms> for EntryTerms {
    fn from(terms: Terms) -> Self {
        Self { granted_limit: terms.granted_limit, accepted_limit: terms.accepted_limit }
    }
}

impl LogEntry {
    /// Returns the API's form of `stored`, an entry of the trustline that has `history`.
    pub fn new(stored: StoredEntry, history: &FirmHistory) -> Self {
        let issuer = &history.get_at_entry(stored.sequence)[stored.entry.get_author()];
        let (author, issuer_key) = (issuer.name.clone(), issuer.public_key);
        let content = match stored.entry.operation {
            Operation::Document(document) => describe_document(document, author, stored.is_held),
            Operation::Reserve(Reserve { lift_id, amount, .. })
            | Operation::ReserveV1(ReserveV1 { lift_id, amount, .. }) => {
                EntryContent::Reserve { lift_id, amount, creditor: author }
            }
            Operation::Settle(settle) => {
                let is_aborted = settle.outcome == Outcome::Aborted;
                let outcome = if is_aborted { SettleOutcome::Aborted } else { SettleOutcome::Committed };
                EntryContent::Settle { lift_id: settle.lift_id, outcome }
            }
        };
        Self {
            sequence: stored.sequence,
            hash: stored.hash,
            booked_at: to_timestamp(stored.entry.booked_at),
            issuer_key,
            content,
        }
    }
}

fn describe_document(Document { number, body }: Document, issuer: String, held: bool) -> EntryContent {
    match body {
        DocumentBody::Open { profile, terms } => EntryContent::Open { issuer: profile.name, terms: terms.into() },
        DocumentBody::Limit(terms) => EntryContent::Limit { issuer, terms: terms.into() },
        DocumentBody::Invoice { amount, issue_date, due_date } => {
            let (issue_date, due_date) = (issue_date.map(to_civil_date), due_date.map(to_civil_date));
            EntryContent::Invoice { number, amount, creditor: issuer, issue_date, due_date, held }
        }
        DocumentBody::CreditNote { amount, invoice, .. } => {
            EntryContent::CreditNote { number, amount, creditor: issuer, invoice }
        }
        DocumentBody::Payment { amount, invoices, .. } => {
            EntryContent::Payment { number, amount, creditor: issuer, invoices }
        }
        DocumentBody::Hold { amount, reason, invoices } => {
            EntryContent::Hold { number, amount, debtor: issuer, reason, invoices }
        }
        DocumentBody::Release(_) => EntryContent::Release { number, debtor: issuer },
        DocumentBody::Close => EntryContent::Close { issuer },
    }
}
