//! The formats of invoice files, and the meanings that a column of a CSV file can have.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The format of a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Layout {
    /// Any other CSV file.
    #[default]
    Plain,
    /// Xero's export of sales invoices.
    Xero,
    /// A QuickBooks report.
    Quickbooks,
    /// Sage 50 audit trail transactions.
    Sage,
    /// Odoo's export of invoices.
    Odoo,
    /// OASIS Universal Business Language 2.
    Ubl,
    /// UN/CEFACT Cross Industry Invoice, which ZUGFeRD and Factur-X use.
    Cii,
    /// Poland's KSeF, schema FA(2) or FA(3).
    Ksef,
    /// Italy's FatturaPA.
    Fatturapa,
}

/// What a column means. Fields choose their columns in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = ColumnField)]
#[expect(missing_docs, reason = "docs/import.md lists the fields")]
pub enum Field {
    Counterparty,
    AccountCode,
    /// This firm's bank account.
    Account,
    /// A bank account that may be either party's.
    OtherAccount,
    BankReference,
    Number,
    /// The invoice that a credit note corrects.
    Invoice,
    IssueDate,
    DueDate,
    PaidDate,
    BookingDate,
    ValueDate,
    OpenAmount,
    /// An open amount, unless it turns out to be a running balance.
    Balance,
    /// Includes tax.
    Total,
    /// May or may not include tax.
    Amount,
    NetAmount,
    Tax,
    PaidAmount,
    CreditedAmount,
    /// What a bank has deducted from a transfer.
    Charge,
    /// Money that a bank account received.
    Credit,
    /// Money that left a bank account.
    Debit,
    OpenFlag,
    PaidFlag,
    CancelledFlag,
    Kind,
    /// Debit or credit.
    Sign,
    Status,
    Currency,
    PaymentMethod,
    Seller,
    Payee,
    /// The text that came with a bank transfer.
    Reference,
    /// That of one line of an invoice.
    Quantity,
    /// The unit price or the amount of one line.
    Price,
    /// A part of the total, such as a discount or what is 30 days overdue.
    PartialAmount,
    /// Free text, which may say that an invoice is paid or assigned.
    Note,
    /// It has no bearing on the debt.
    Ignore,
}

impl Field {
    pub(super) fn is_date(self) -> bool {
        (Self::IssueDate..=Self::ValueDate).contains(&self)
    }

    pub(super) fn is_amount(self) -> bool {
        (Self::OpenAmount..=Self::Debit).contains(&self)
    }

    /// Returns whether it only names or dates a row, so that a second such column cannot change an amount.
    pub(super) fn is_descriptive(self) -> bool {
        self <= Self::ValueDate && self != Self::PaidDate
    }

    pub(super) fn is_repeatable(self) -> bool {
        use Field::*;
        matches!(self, PaidDate | CreditedAmount | PaidFlag | CancelledFlag | Status | Reference) || self >= Price
    }
}

impl std::fmt::Display for Field {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}
