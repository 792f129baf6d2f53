//! The record of one bank transfer.

use serde::{Deserialize, Serialize};
use sinbrook_books::import::bank::BankTransaction;
pub(super) use sinbrook_books::numbers::hash_text;
use sinbrook_books::table::normalize_keyword;
use sinbrook_protocol::{Amount, TrustlineId};
use utoipa::ToSchema;

use super::context::RowContext;

/// The start of the numbers of the payments that come from a statement.
pub(super) const BANK_NUMBER_PREFIX: &str = "bank ";
/// The start of the numbers of the invoices that restore a debt after a return.
pub(super) const RETURN_NUMBER_PREFIX: &str = "return ";
/// The trustline of a return whose credit is not known yet, and of a credit whose invoice is not.
pub(super) const NO_TRUSTLINE: TrustlineId = TrustlineId([0; 16]);
/// The trustline of the debits to other parties, which are read only when an unassigned credit finds its invoice.
pub(super) const OTHER_PARTIES: TrustlineId = TrustlineId([0xff; 16]);

/// How far a transfer has come. The store keeps the discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransferState {
    /// It needs the owner's decision, and a credit holds its invoices.
    Open = 0,
    /// Its documents are issued, and not all known to be saved yet. It keeps its holds.
    Issued = 1,
    /// Saved documents record all of it.
    Booked = 2,
    /// What its parts leave changes no debt, as the owner has decided.
    Dismissed = 3,
    /// A payment to the peer that returns no known credit, or a row that belongs to no trustline yet.
    Outgoing = 4,
}

/// One transaction of one kind of file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StatementRow {
    /// A hash of the transaction's content and of its ordinal among equal rows of its file.
    pub key: String,
    /// The camt message or a hash of the CSV header. One source always prints a transfer in the same way.
    pub source: String,
    /// A hash of the rows of the file that showed it first. It is empty for a row of format 1.
    #[serde(default)]
    pub file: String,
    /// What surrounded it in that file, if it has no identifier.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub context: Option<RowContext>,
    pub transaction: BankTransaction,
}

/// Something else that records money on the same trustline.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Counterpart {
    /// The transfer with this id.
    Transfer(String),
    /// The payment with this number. For the duplicate of a debit it is the invoice that restores the debt.
    Payment(String),
}

/// An amount of a transfer that something smaller than the transfer records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    pub counterpart: Counterpart,
    pub amount: Amount,
}

/// Money that has moved between this firm's bank account and a peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transfer {
    pub id: String,
    pub trustline_id: TrustlineId,
    pub state: TransferState,
    /// What the payer sent, before charges. It is negative for a debit. In a foreign currency it is only the sum of the
    /// invoices to hold.
    pub amount: Amount,
    /// The credit is in another currency than the trustline.
    #[serde(default)]
    pub is_foreign: bool,
    /// What is recorded of it apart from `document`.
    #[serde(default)]
    pub parts: Vec<Part>,
    /// The other party is the peer.
    pub is_from_peer: bool,
    /// The invoices that its text names.
    pub invoices: Vec<String>,
    /// The further invoices that it holds. Its payment pays them, but they are a guess, so no comparison uses them.
    pub presumed_invoices: Vec<String>,
    /// The announcement that its text refers to.
    pub announcement: Option<String>,
    /// The number of the payment of what `parts` leave, or of the invoice that restores the debt after a return.
    pub document: Option<String>,
    /// The invoice and the amount of the hold that must follow its payment, until that hold is saved.
    #[serde(default)]
    pub deduction: Option<(String, Amount)>,
    /// The trustline to which it returns unless its payment on `trustline_id` is saved.
    #[serde(default)]
    pub former_trustline_id: Option<TrustlineId>,
    /// For an unassigned credit of a peer, the trustline of that peer.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub payer_trustline_id: Option<TrustlineId>,
    /// The numbers of its holds that the node has released. Any other release is the owner's.
    #[serde(default)]
    pub released_holds: Vec<String>,
    /// What may record the same money.
    pub duplicate_of: Option<Counterpart>,
    /// The debit that may return this credit, or the credit that this debit may return.
    pub reversal: Option<Counterpart>,
    /// Its message has told the owner to dismiss this returned credit if an import has deducted it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_deduction_advice: bool,
    /// Why it is not booked.
    pub message: String,
    /// Each way in which a statement has shown it. A transfer that has given its rows to another is deleted.
    pub rows: Vec<StatementRow>,
}

impl StatementRow {
    pub(super) fn is_from_camt(&self) -> bool {
        self.source.starts_with("Camt")
    }

    /// Returns the part of `key` that equal rows share.
    pub(super) fn get_content_hash(&self) -> &str {
        self.key.split(' ').next().unwrap_or_default()
    }
}

/// Returns what identifies `transaction` apart from its ordinal.
pub(super) fn describe_content(transaction: &BankTransaction) -> String {
    let BankTransaction { value_date, booking_date, amount, counterparty, reference, .. } = transaction;
    let BankTransaction { account, other_account, bank_reference, balance, .. } = transaction;
    let identifiers = [account, other_account, bank_reference, balance].map(|text| text.as_deref().unwrap_or_default());
    let texts = [counterparty, reference].map(|text| normalize_keyword(text));
    format!("{value_date} {booking_date} {amount} {} {}", identifiers.join(" "), texts.join(" "))
}

impl Transfer {
    /// Returns the open transfer that `row` shows first.
    pub(super) fn new(trustline_id: TrustlineId, row: StatementRow) -> Self {
        Self {
            id: Self::compute_id(trustline_id, &row.key),
            trustline_id,
            state: TransferState::Open,
            amount: row.transaction.amount,
            is_foreign: false,
            parts: Vec::new(),
            is_from_peer: false,
            invoices: Vec::new(),
            presumed_invoices: Vec::new(),
            announcement: None,
            document: None,
            deduction: None,
            former_trustline_id: None,
            payer_trustline_id: None,
            released_holds: Vec::new(),
            duplicate_of: None,
            reversal: None,
            has_deduction_advice: false,
            message: String::new(),
            rows: vec![row],
        }
    }

    pub(super) fn compute_id(trustline_id: TrustlineId, row_key: &str) -> String {
        hash_text(&format!("{trustline_id} {row_key}"))
    }

    /// Returns whether a statement has first listed it on `trustline_id`. The owner may have recorded it on another.
    pub(super) fn was_listed_on(&self, trustline_id: TrustlineId) -> bool {
        self.id == Self::compute_id(trustline_id, &self.rows[0].key)
    }

    /// Returns the transaction as the first statement showed it.
    pub fn get_transaction(&self) -> &BankTransaction {
        &self.rows[0].transaction
    }

    pub(super) fn is_credit(&self) -> bool {
        self.rows.first().is_some_and(|row| row.transaction.amount > Amount::ZERO)
    }

    /// Returns what `parts` leave of its amount: what is open, or else what `document` records.
    pub fn get_open_amount(&self) -> Amount {
        self.amount - Amount::sum_capped(self.parts.iter().map(|part| part.amount))
    }

    /// Returns the most debt that it may have paid. Nothing bounds that in another currency, unless it names invoices.
    pub(super) fn get_holdable_amount(&self) -> Amount {
        if self.is_foreign && self.invoices.is_empty() { Amount::MAX } else { self.get_open_amount() }
    }

    /// Returns whether `amount` is its open amount, with or without the charge.
    pub(super) fn has_open_amount(&self, amount: Amount) -> bool {
        let open_amount = self.get_open_amount();
        !self.is_foreign && [open_amount, open_amount - self.get_transaction().charge].contains(&amount)
    }

    /// Returns the number of each payment that records some of this credit, with that amount.
    pub(super) fn list_payments(&self) -> impl Iterator<Item = (&String, Amount)> {
        let parts = self.parts.iter().filter_map(|part| match &part.counterpart {
            Counterpart::Payment(number) => Some((number, part.amount)),
            Counterpart::Transfer(_) => None,
        });
        let last_amount = if self.is_foreign { Amount::MAX } else { self.get_open_amount() };
        parts.chain(self.document.iter().filter(|_| self.is_credit()).map(move |number| (number, last_amount)))
    }

    /// Returns whether one file lists both transfers, with different bank references or none.
    pub(super) fn is_listed_beside(&self, other: &Self) -> bool {
        let is_beside = |row: &StatementRow, other_row: &StatementRow| {
            let reference = &row.transaction.bank_reference;
            !row.file.is_empty()
                && row.file == other_row.file
                && (reference.is_none() || *reference != other_row.transaction.bank_reference)
        };
        self.rows.iter().any(|row| other.rows.iter().any(|other_row| is_beside(row, other_row)))
    }

    /// Returns whether it is open, and paired with nothing that only the owner can tell it from.
    pub(super) fn is_unpaired(&self) -> bool {
        self.state == TransferState::Open && self.duplicate_of.is_none() && self.reversal.is_none()
    }

    /// Returns whether it is an open credit whose money another transfer or payment may record.
    pub fn may_be_recorded(&self) -> bool {
        self.state == TransferState::Open && self.is_credit() && self.duplicate_of.is_some()
    }

    /// Returns the invoices that it holds while it is open.
    pub fn list_invoices(&self) -> impl Iterator<Item = &String> {
        self.invoices.iter().chain(&self.presumed_invoices)
    }

    /// Returns the number for its next document. It depends only on the first row, so the log recognizes that row even if
    /// the store is lost.
    pub fn format_number(&self) -> String {
        let BankTransaction { value_date, amount, .. } = self.get_transaction();
        let prefix = if self.is_credit() { BANK_NUMBER_PREFIX } else { RETURN_NUMBER_PREFIX };
        let suffix = if self.parts.is_empty() { String::new() } else { format!(" part {}", self.parts.len() + 1) };
        format!("{prefix}{value_date} {} {}{suffix}", amount.abs(), self.id)
    }

    /// Returns its description in a message.
    pub(super) fn format_label(&self) -> String {
        let BankTransaction { value_date, amount, .. } = self.get_transaction();
        format!("transfer {} of {amount} on {value_date}", self.id)
    }

    pub(super) fn set_state(&mut self, state: TransferState, message: impl Into<String>) {
        (self.state, self.message) = (state, message.into());
    }

    /// Notes that the document with `number` records all that is open of it. Its pairing stays until that is saved.
    pub(super) fn set_document(&mut self, number: &str) {
        (self.document, self.state) = (Some(number.into()), TransferState::Issued);
    }

    /// Notes that `amount` of the payment with `number` records it. What exceeds that stays open.
    pub(super) fn add_payment(&mut self, number: &str, amount: Amount) {
        if self.is_foreign || amount >= self.get_open_amount() - self.get_transaction().charge {
            return self.set_document(number);
        }
        self.add_part(Counterpart::Payment(number.into()), amount, &format!("payment {number:?}"));
    }

    /// Notes that `counterpart`, which has `label`, records `amount` of it and leaves the rest open.
    pub(super) fn add_part(&mut self, counterpart: Counterpart, amount: Amount, label: &str) {
        self.parts.push(Part { counterpart, amount });
        self.duplicate_of = None;
        self.message = format!("{label} records {amount} of it, which leaves {}", self.get_open_amount());
    }

    pub(super) fn set_duplicate(&mut self, counterpart: Counterpart, label: &str) {
        self.duplicate_of = Some(counterpart);
        self.set_state(TransferState::Open, format!("it may be the same money as {label}"));
    }
}
