//! The entries of a log, as the API shows them.

use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{to_civil_date, to_timestamp};
use sinbrook_formats::import::find_note_text;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{
    BankDetails, CreditOrigin, Direction, Document, DocumentBody, DocumentKind, EntryRules, Exclusion, HoldReason,
    Operation, Outcome, PendingCredit, Reserve, Side, Sides, Source,
};
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_protocol::{Amount, Digest, PublicKey};
use utoipa::ToSchema;

use super::FirmHistory;
use super::firms::Firm;
use super::settings::SettingChanges;

/// One change of a trustline. Both ends show it identically.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LogEntry {
    /// Its position in the log, from 1.
    pub sequence: u64,
    /// The chain hash up to and including it.
    pub hash: Digest,
    /// The booking time.
    pub booked_at: jiff::Timestamp,
    /// The key of the firm that made it, whose name is in `creditor`, `debtor` or `issuer`.
    pub issuer_key: PublicKey,
    /// Present if a hold waited in an outbox, so that the set-offs after this entry were left to a later one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub defers_set_offs: bool,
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
        changes: Box<SettingChanges>,
    },
    Limit {
        issuer: String,
        /// What the issuer's node has noted about its invoices. Such an entry changes no terms.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        note: Option<String>,
        #[serde(flatten)]
        changes: Box<SettingChanges>,
    },
    Invoice {
        number: String,
        amount: Amount,
        creditor: String,
        issue_date: Option<jiff::civil::Date>,
        due_date: Option<jiff::civil::Date>,
        /// It exceeded the debtor's daily approval limit when it was booked.
        held: bool,
    },
    CreditNote {
        number: String,
        amount: Amount,
        creditor: String,
        invoice: Option<String>,
    },
    Payment {
        number: String,
        amount: Amount,
        creditor: String,
        invoices: Vec<String>,
        announcement: Option<String>,
        value_date: Option<jiff::civil::Date>,
    },
    Hold {
        number: String,
        amount: Amount,
        issuer: String,
        debtor: String,
        #[schema(value_type = String)]
        reason: HoldReason,
        invoices: Vec<String>,
    },
    Release {
        number: String,
        /// The firm whose hold ends, which is the creditor for a hold on its own invoices.
        debtor: String,
    },
    Close {
        issuer: String,
    },
    Reserve {
        lift_id: LiftId,
        amount: Amount,
        /// The firm that is owed on this edge, in either direction.
        creditor: String,
        /// `cancel` or `restore`.
        #[serde(default)]
        #[schema(value_type = String, required)]
        direction: Direction,
    },
    Settle {
        lift_id: LiftId,
        outcome: SettleOutcome,
    },
    Upgrade {
        version: u16,
    },
    Mature,
    ReplaceKey {
        /// The firm whose key is replaced.
        firm: String,
        signing_key: PublicKey,
    },
    SetOff {
        /// The opposite invoices of the entries up to this one pay each other.
        through_sequence: u64,
    },
    Unlock {
        lift_id: LiftId,
    },
    Finalize {
        issuer: String,
    },
    Source {
        creditor: String,
        #[schema(value_type = String)]
        source: Source,
        posted_through: Option<jiff::civil::Date>,
    },
    PostedThrough {
        creditor: String,
        posted_through: jiff::civil::Date,
    },
    /// One part of a statement of open amounts. The feed has its adjustments.
    Statement {
        issuer: String,
        creditor: String,
        posted_through: jiff::civil::Date,
        set_offs_through: u64,
        /// The sum of the open amounts of all parts.
        #[serde(deserialize_with = "Amount::deserialize_total")]
        amount: Amount,
        credit: Amount,
        row_count: u32,
        is_last_part: bool,
    },
    PendingCredit {
        number: String,
        amount: Amount,
        issuer: String,
        creditor: String,
        day: jiff::civil::Date,
        invoices: Vec<String>,
        #[schema(value_type = String)]
        origin: CreditOrigin,
    },
    Dismissal {
        number: String,
        issuer: String,
    },
    Cap {
        issuer: String,
        creditor: String,
        invoice: String,
        amount: Amount,
    },
    Exclusion {
        creditor: String,
        invoice: String,
        /// Null for a release.
        #[schema(value_type = Option<String>)]
        exclusion: Option<Exclusion>,
    },
    /// New dates or a higher total of an invoice.
    Correction {
        creditor: String,
        invoice: String,
        total: Amount,
        issue_date: jiff::civil::Date,
        due_date: Option<jiff::civil::Date>,
    },
    IncreaseApproval {
        debtor: String,
        invoice: String,
        amount: Amount,
    },
    BankDetails {
        issuer: String,
        bank_details: Box<BankDetails>,
    },
    DateConfirmation {
        issuer: String,
        time: jiff::Timestamp,
    },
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

impl From<Outcome> for SettleOutcome {
    fn from(outcome: Outcome) -> Self {
        if outcome == Outcome::Aborted { Self::Aborted } else { Self::Committed }
    }
}

impl LogEntry {
    /// Returns the API's form of `stored`, an entry of the trustline that has `history`.
    pub fn new(stored: StoredEntry, history: &FirmHistory) -> Self {
        let (firms, side) = (history.get_at_entry(stored.sequence), stored.entry.get_author());
        let issuer_key = firms[side].public_key;
        let describe_reserve = |Reserve { lift_id, amount, direction, .. }| {
            let creditor = if direction == Direction::Cancel { side } else { side.get_opposite() };
            EntryContent::Reserve { lift_id, amount, creditor: firms[creditor].name.clone(), direction }
        };
        let content = match stored.entry.operation {
            Operation::Document(document) => describe_document(document, side, firms, stored.is_held),
            Operation::Upgrade { version } => EntryContent::Upgrade { version },
            Operation::Mature => EntryContent::Mature,
            Operation::SetOff { through_sequence } => EntryContent::SetOff { through_sequence },
            Operation::Unlock(lift_id) => EntryContent::Unlock { lift_id },
            Operation::ReplaceKey { side, signing_key } => {
                EntryContent::ReplaceKey { firm: firms[side].name.clone(), signing_key }
            }
            Operation::Reserve(reserve) => describe_reserve(reserve),
            Operation::ReserveV1(reserve) => describe_reserve(reserve.into()),
            Operation::Settle(settle) => {
                EntryContent::Settle { lift_id: settle.lift_id, outcome: settle.outcome.into() }
            }
        };
        Self {
            sequence: stored.sequence,
            hash: stored.hash,
            booked_at: to_timestamp(stored.entry.booked_at),
            issuer_key,
            defers_set_offs: stored.entry.rules == EntryRules::Version4 { is_set_off_deferred: true },
            content,
        }
    }
}

fn describe_document(document: Document, side: Side, firms: &Sides<Firm>, held: bool) -> EntryContent {
    let (issuer, number, date) =
        (firms[side].name.clone(), document.number.clone(), document.get_date().map(to_civil_date));
    let creditor = firms[document.get_creditor(side).unwrap_or(side)].name.clone();
    match document.body {
        DocumentBody::Open { .. } | DocumentBody::Limit(_) | DocumentBody::Amend(_) => {
            let changes = Box::new(SettingChanges::from_iter(document.get_settings()));
            let issuer = changes.name.clone().unwrap_or(issuer);
            match document.get_kind() {
                DocumentKind::Open => EntryContent::Open { issuer, changes },
                _ => EntryContent::Limit { issuer, note: find_note_text(&document).map(Into::into), changes },
            }
        }
        DocumentBody::Invoice { amount, due_date, .. } | DocumentBody::ImportedInvoice { amount, due_date, .. } => {
            let (issue_date, due_date) = (date, due_date.map(to_civil_date));
            EntryContent::Invoice { number, amount, creditor: issuer, issue_date, due_date, held }
        }
        DocumentBody::CreditNote { amount, invoice, .. } => {
            EntryContent::CreditNote { number, amount, creditor: issuer, invoice }
        }
        DocumentBody::Payment { amount, invoices, announcement }
        | DocumentBody::DatedPayment { amount, invoices, announcement, .. }
        | DocumentBody::Transfer { amount, invoices, announcement, .. }
        | DocumentBody::BankPayment { amount, invoices, announcement, .. } => {
            EntryContent::Payment { number, amount, creditor: issuer, invoices, announcement, value_date: date }
        }
        DocumentBody::Hold { amount, reason, invoices } => {
            let debtor = firms[reason.get_creditor(side).get_opposite()].name.clone();
            EntryContent::Hold { number, amount, issuer, debtor, reason, invoices }
        }
        DocumentBody::Release(_) => EntryContent::Release { number, debtor: issuer },
        DocumentBody::Acknowledgement { announcement, .. } => {
            EntryContent::Release { number: announcement, debtor: firms[side.get_opposite()].name.clone() }
        }
        DocumentBody::Close => EntryContent::Close { issuer },
        DocumentBody::BankDetails(bank_details) => EntryContent::BankDetails { issuer, bank_details },
        DocumentBody::ConfirmDate { time, .. } => EntryContent::DateConfirmation { issuer, time: to_timestamp(time) },
        DocumentBody::Finalize => EntryContent::Finalize { issuer },
        DocumentBody::Source { source, posted_through } => {
            EntryContent::Source { creditor, source, posted_through: posted_through.map(to_civil_date) }
        }
        DocumentBody::PostedThrough { day, .. } => {
            EntryContent::PostedThrough { creditor, posted_through: to_civil_date(day) }
        }
        DocumentBody::Statement(part) => EntryContent::Statement {
            issuer,
            creditor,
            posted_through: to_civil_date(part.header.posted_through),
            set_offs_through: part.header.set_offs_through,
            amount: part.total,
            credit: part.header.credit,
            row_count: part.row_count,
            is_last_part: part.is_last_part(),
        },
        DocumentBody::PendingCredit(PendingCredit { amount, day, invoices, origin, .. }) => {
            EntryContent::PendingCredit { number, amount, issuer, creditor, day: to_civil_date(day), invoices, origin }
        }
        DocumentBody::Dismissal => EntryContent::Dismissal { number, issuer },
        DocumentBody::Cap { invoice, open, .. } => EntryContent::Cap { issuer, creditor, invoice, amount: open },
        DocumentBody::Exclude { invoice, exclusion } => EntryContent::Exclusion { creditor, invoice, exclusion },
        DocumentBody::Correction { invoice, total, issue_date, due_date } => {
            let (issue_date, due_date) = (to_civil_date(issue_date), due_date.map(to_civil_date));
            EntryContent::Correction { creditor, invoice, total, issue_date, due_date }
        }
        DocumentBody::ApproveIncrease { invoice, amount } => {
            EntryContent::IncreaseApproval { debtor: issuer, invoice, amount }
        }
    }
}
