//! What the documents of an account consist of. An account is one direction of a trustline, named by its creditor.

use serde::{Deserialize, Serialize};

use crate::encoding::deserialize_bounded;
use crate::{Amount, Date, DocumentKind, MAX_NAMED_INVOICES, Side};

/// The only route by which an account's debt falls, apart from set-offs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// Payments and credit notes from commands and the API.
    #[default]
    Typed,
    /// Complete exports of the creditor's open items.
    Books,
    /// Whole days of the creditor's bank statements.
    Bank,
}

/// Which of its issuer's lists a document comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ItemList {
    /// The issuer is the creditor.
    Receivables,
    /// The issuer is the debtor. Its lists never change the balance.
    Payables,
}

impl ItemList {
    /// Returns the creditor of the account that a list of `issuer` describes.
    pub fn get_creditor(self, issuer: Side) -> Side {
        if self == Self::Receivables { issuer } else { issuer.get_opposite() }
    }
}

/// Why an invoice stays out of set-offs until its creditor releases it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Exclusion {
    /// It is payable to another firm, such as a factor.
    Assigned,
    /// It is collected by direct debit or card.
    Collected,
    /// It states a prepaid amount, or is the receipt of a payment.
    Prepaid,
    /// It may include the amounts of earlier invoices.
    Cumulative,
    /// A correction, or the same number under another customer, replaces it.
    Replaced,
    /// It arrived after the bank days that may have its payment. Only the ledger sets this.
    Late,
    /// The owner or an earlier release has excluded it for another cause.
    Other,
    /// It records a returned payment or a refund. Only the ledger sets this.
    Returned,
}

impl Exclusion {
    /// Returns whether the invoice is owed to its issuer, so that a credit which names no invoice may pay it.
    pub(crate) fn is_owed(self) -> bool {
        !matches!(self, Self::Assigned | Self::Cumulative | Self::Replaced)
    }
}

/// News of money that the account's source does not have yet. It lowers the clearable amount, and never the balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingCredit {
    /// The amount, which is positive also for a debit.
    pub amount: Amount,
    /// The last day on which the source may date the money.
    pub day: Date,
    /// The numbers of the invoices that it names. The trustline need not have them yet.
    #[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_NAMED_INVOICES>")]
    pub invoices: Vec<String>,
    /// Where the news comes from.
    pub origin: CreditOrigin,
    /// A description of up to 200 bytes, which both firms can read.
    pub text: Option<String>,
}

/// Where a [`PendingCredit`] comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CreditOrigin {
    /// A row of the creditor's bank statement that is not booked.
    BankCredit,
    /// A payment that the creditor has typed. With [`Source::Bank`] it becomes a question once its day is posted.
    TypedPayment,
    /// A credit note.
    CreditNote,
    /// A receipt in a day book.
    Receipt,
    /// A question: a bank credit that may or may not be a payment on this account.
    UnclearCredit,
    /// A question: a bank debit that may be a return or a refund. It deducts nothing.
    UnclearDebit,
    /// A row of the debtor's bank statement. It is the only origin that the debtor issues.
    OwnDebit,
    /// A hold that a release before ledger version 7 has derived. Only the ledger sets this.
    DerivedHold,
}

impl CreditOrigin {
    /// Returns whether a record of this origin awaits the owner's decision from the start.
    pub fn is_question(self) -> bool {
        matches!(self, Self::UnclearCredit | Self::UnclearDebit)
    }

    /// Returns the kind of the document that records a pending credit of this origin, by having its number.
    pub fn get_recording_kind(self) -> DocumentKind {
        match self {
            Self::UnclearDebit => DocumentKind::Invoice,
            Self::CreditNote => DocumentKind::CreditNote,
            _ => DocumentKind::Payment,
        }
    }

    /// Returns the creditor of the account on which `issuer` issues a record of this origin.
    pub fn get_creditor(self, issuer: Side) -> Side {
        if self == Self::OwnDebit { issuer.get_opposite() } else { issuer }
    }
}
