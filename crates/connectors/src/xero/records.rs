//! The records of Xero's accounting API, with the fields that the connector reads.

use jiff::civil::Date;
use jiff::{Timestamp, tz::Offset};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use sinbrook_protocol::Amount;
use sinbrook_reports::Direction;
use sinbrook_reports::exports::BookingLine;

use crate::split_description;

#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Contact {
    #[serde(rename = "ContactID")]
    pub id: String,
    pub name: Option<String>,
    /// The contact code.
    pub contact_number: Option<String>,
    pub contact_status: Option<String>,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct LineItem {
    description: Option<String>,
}

/// An invoice, a bill, a credit note, an overpayment or a prepayment.
#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Document {
    #[serde(rename = "InvoiceID", alias = "CreditNoteID", alias = "OverpaymentID", alias = "PrepaymentID")]
    pub id: String,
    #[serde(rename = "Type")]
    kind: String,
    #[serde(default, rename = "InvoiceNumber", alias = "CreditNoteNumber")]
    pub number: String,
    reference: Option<String>,
    pub status: String,
    pub contact: Contact,
    pub currency_code: String,
    #[serde(default, deserialize_with = "deserialize_date")]
    pub date: Option<Date>,
    #[serde(default, deserialize_with = "deserialize_date")]
    pub due_date: Option<Date>,
    #[serde(deserialize_with = "deserialize_amount")]
    pub total: Amount,
    #[serde(rename = "AmountDue", alias = "RemainingCredit", deserialize_with = "deserialize_amount")]
    pub open_amount: Amount,
    #[serde(default)]
    line_items: Vec<LineItem>,
    /// Tells a record that was changed and changed back from an unchanged one.
    #[serde(rename = "UpdatedDateUTC")]
    updated_at: String,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
pub(super) struct PaidDocument {
    pub contact: Contact,
}

#[derive(Default, PartialEq, Deserialize)]
pub(super) struct AccountLink {
    #[serde(rename = "AccountID")]
    pub id: Option<String>,
}

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Payment {
    #[serde(rename = "PaymentID")]
    pub id: String,
    pub payment_type: String,
    pub status: String,
    #[serde(deserialize_with = "deserialize_date")]
    pub date: Option<Date>,
    #[serde(deserialize_with = "deserialize_amount")]
    pub amount: Amount,
    reference: Option<String>,
    #[serde(default)]
    pub is_reconciled: bool,
    #[serde(default)]
    pub account: AccountLink,
    /// It is a credit in the case of a refund.
    #[serde(default)]
    pub invoice: PaidDocument,
    #[serde(rename = "UpdatedDateUTC")]
    updated_at: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct BankTransaction {
    #[serde(rename = "OverpaymentID")]
    pub overpayment_id: Option<String>,
    #[serde(default)]
    pub contact: Contact,
    pub bank_account: AccountLink,
    #[serde(default)]
    pub is_reconciled: bool,
    #[serde(deserialize_with = "deserialize_date")]
    pub date: Option<Date>,
    #[serde(deserialize_with = "deserialize_amount")]
    pub total: Amount,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Organisation {
    pub base_currency: String,
    #[serde(default, deserialize_with = "deserialize_date")]
    pub period_lock_date: Option<Date>,
    #[serde(default, deserialize_with = "deserialize_date")]
    pub end_of_year_lock_date: Option<Date>,
}

/// Reads a day such as `/Date(1552348800000+0000)/`.
fn deserialize_date<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Date>, D::Error> {
    let parse_date = |text: &str| {
        let milliseconds = text.strip_prefix("/Date(")?.split(['+', ')']).next()?.parse().ok()?;
        Some(Offset::UTC.to_datetime(Timestamp::from_millisecond(milliseconds).ok()?).date())
    };
    let text = Option::<String>::deserialize(deserializer)?;
    text.map(|text| parse_date(&text).ok_or_else(|| Error::custom(format!("{text:?} is no date")))).transpose()
}

/// Reads a JSON number. An amount has at most 15 digits, which the shortest form of an `f64` preserves.
fn deserialize_amount<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Amount, D::Error> {
    f64::deserialize(deserializer)?.to_string().parse().map_err(Error::custom)
}

/// Returns the absolute value of `amount` as a JSON number.
pub(super) fn encode_amount(amount: Amount) -> f64 {
    amount.abs().0 as f64 / 100.0
}

/// Returns the line of a set-off that `text` describes, if any. `payment` lowers the debt on the account `direction`.
fn build_line(text: &str, direction: Direction, payment: Amount) -> Option<BookingLine> {
    let (reference, number) = split_description(text)?;
    let amount = if direction == Direction::Receivable { payment } else { -payment };
    Some(BookingLine { reference: reference.into(), direction, document_number: number.into(), amount })
}

/// Returns the account of a document or a payment of the type `kind`.
fn parse_direction(kind: &str) -> Direction {
    let is_receivable = ["ACCREC", "AR", "RECEIVE"].iter().any(|prefix| kind.starts_with(prefix));
    if is_receivable { Direction::Receivable } else { Direction::Payable }
}

impl Document {
    pub fn get_direction(&self) -> Direction {
        parse_direction(&self.kind)
    }

    /// Returns whether it is approved, and not settled.
    pub fn is_open(&self) -> bool {
        self.status == "AUTHORISED" && self.open_amount > Amount::ZERO
    }

    pub fn remove_texts(&mut self) {
        (self.line_items, self.reference) = Default::default();
    }

    /// Returns this overpayment as the part of a set-off, if it is one. A voided one has the amount zero.
    pub fn convert_to_line(&self) -> Option<BookingLine> {
        let amount = if self.status == "VOIDED" { Amount::ZERO } else { self.total };
        let mut texts = self.line_items.iter().flat_map(|item| &item.description).chain(&self.reference);
        texts.find_map(|text| build_line(text, self.get_direction(), amount))
    }
}

impl Payment {
    /// Returns it as the part of a set-off, if it is one. A deleted one has the amount zero.
    pub fn convert_to_line(&self) -> Option<BookingLine> {
        let amount = if self.payment_type.starts_with("ACC") { self.amount } else { -self.amount };
        let amount = if self.status == "DELETED" { Amount::ZERO } else { amount };
        build_line(self.reference.as_deref()?, parse_direction(&self.payment_type), amount)
    }
}
