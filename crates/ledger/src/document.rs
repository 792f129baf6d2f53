//! Documents: the entries that a firm's users issue.

use serde::{Deserialize, Serialize};

use crate::{Amount, Date, Rejection, Side};

const MAX_TEXT_BYTES: usize = 200;
const MAX_NAMED_INVOICES: usize = 100;

/// Something that one firm issues on a trustline. Its [`DocumentKey`] identifies it, so a repeat is harmless.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Document {
    /// The issuer's number for it, 1 to 200 bytes. For `Open`, `Limit` and `Close` it is any unique string.
    pub number: String,
    /// The content.
    pub body: DocumentBody,
}

/// The content of a [`Document`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DocumentBody {
    /// Opens the issuer's side, or updates its profile. Invoices need both sides open.
    Open {
        /// The issuer's name, address and currency.
        profile: Box<Profile>,
        /// The issuer's terms.
        terms: Terms,
    },
    /// Replaces the issuer's terms.
    Limit(Terms),
    /// Raises the peer's debt to the issuer.
    Invoice {
        /// The amount due.
        amount: Amount,
        /// The date on the invoice.
        issue_date: Option<Date>,
        /// The date by which it is to be paid.
        due_date: Option<Date>,
    },
    /// Lowers the peer's debt to the issuer, possibly below zero.
    CreditNote {
        /// The amount credited.
        amount: Amount,
        /// The number of the issuer's invoice that it corrects.
        invoice: Option<String>,
        /// The date on the credit note.
        issue_date: Option<Date>,
    },
    /// The issuer confirms that it received a bank payment, which lowers the peer's debt.
    Payment {
        /// The amount received.
        amount: Amount,
        /// The numbers of the issuer's invoices that it pays first.
        invoices: Vec<String>,
        /// The number of the peer's [`HoldReason::Payment`] hold, which this releases.
        announcement: Option<String>,
    },
    /// Takes part of the issuer's debt out of clearing. The balance does not change.
    Hold {
        /// The amount held.
        amount: Amount,
        /// Why it is held.
        reason: HoldReason,
        /// The numbers of the peer's invoices that it covers.
        invoices: Vec<String>,
    },
    /// Returns a held part of the issuer's debt to clearing. The document's number is that of its target.
    Release(ReleaseTarget),
    /// Closes the issuer's side. Invoices stop; payments, credit notes and lifts can still settle the balance.
    Close,
}

/// How a firm presents itself on a trustline.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// The firm's name.
    pub name: String,
    /// The `host:port` at which it accepts connections, if it does.
    pub address: Option<String>,
    /// The ISO 4217 code, which must be equal on both sides.
    pub currency: String,
}

/// What one firm agrees to. The limit of a direction is the lower of `granted_limit` and `accepted_limit`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The most that the peer may owe this firm.
    pub granted_limit: Amount,
    /// The most that this firm is willing to owe the peer.
    pub accepted_limit: Amount,
    /// The sum of the peer's invoices that is approved automatically per UTC day. An invoice beyond it is saved but
    /// held until a [`ReleaseTarget::Invoice`]. `None` means `accepted_limit`.
    pub daily_approval_limit: Option<Amount>,
}

/// Why a debtor holds an amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldReason {
    /// The debtor disputes it.
    Dispute,
    /// The debtor has sent a bank payment that the creditor has not confirmed yet.
    Payment,
}

/// What a release ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReleaseTarget {
    /// The issuer's hold with the same number.
    Hold,
    /// The automatic hold on the peer's invoice with the same number. This approves the invoice.
    Invoice,
}

/// The namespace of a document number. Databases store the discriminant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants mirror DocumentBody")]
pub enum DocumentKind {
    Open = 0,
    Limit = 1,
    Invoice = 2,
    CreditNote = 3,
    Payment = 4,
    Hold = 5,
    Release = 6,
    Approval = 7,
    Close = 8,
}

/// The identity of a document on a trustline.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocumentKey {
    /// The side that issued it.
    pub issuer: Side,
    /// Its kind.
    pub kind: DocumentKind,
    /// Its number.
    pub number: String,
}

impl Document {
    /// Returns the kind of the body.
    pub fn get_kind(&self) -> DocumentKind {
        match self.body {
            DocumentBody::Open { .. } => DocumentKind::Open,
            DocumentBody::Limit(_) => DocumentKind::Limit,
            DocumentBody::Invoice { .. } => DocumentKind::Invoice,
            DocumentBody::CreditNote { .. } => DocumentKind::CreditNote,
            DocumentBody::Payment { .. } => DocumentKind::Payment,
            DocumentBody::Hold { .. } => DocumentKind::Hold,
            DocumentBody::Release(ReleaseTarget::Hold) => DocumentKind::Release,
            DocumentBody::Release(ReleaseTarget::Invoice) => DocumentKind::Approval,
            DocumentBody::Close => DocumentKind::Close,
        }
    }

    /// Returns the identity of this document when `issuer` issues it.
    pub fn get_key(&self, issuer: Side) -> DocumentKey {
        DocumentKey { issuer, kind: self.get_kind(), number: self.number.clone() }
    }

    /// Returns the identity of the release that this document implies: a payment releases its announcement.
    pub fn get_implied_release_key(&self, issuer: Side) -> Option<DocumentKey> {
        let DocumentBody::Payment { announcement: Some(number), .. } = &self.body else { return None };
        Some(DocumentKey { issuer: issuer.get_opposite(), kind: DocumentKind::Release, number: number.clone() })
    }

    /// Returns every key under which a store must index this document.
    pub fn get_index_keys(&self, issuer: Side) -> impl Iterator<Item = DocumentKey> + use<> {
        [Some(self.get_key(issuer)), self.get_implied_release_key(issuer)].into_iter().flatten()
    }

    /// Returns the numbers of the invoices that this document names.
    pub fn get_named_invoices(&self) -> &[String] {
        match &self.body {
            DocumentBody::CreditNote { invoice, .. } => invoice.as_slice(),
            DocumentBody::Payment { invoices, .. } | DocumentBody::Hold { invoices, .. } => invoices,
            _ => &[],
        }
    }

    /// Checks the ranges of all fields, which needs no trustline state.
    pub fn validate(&self) -> Result<(), Rejection> {
        validate_text("number", &self.number)?;
        match &self.body {
            DocumentBody::Open { profile, terms } => {
                validate_text("name", &profile.name)?;
                validate_text("currency", &profile.currency)?;
                profile.address.iter().try_for_each(|address| validate_text("address", address))?;
                terms.validate()
            }
            DocumentBody::Limit(terms) => terms.validate(),
            DocumentBody::Invoice { amount, issue_date, due_date } => {
                validate_date("issue_date", *issue_date)?;
                validate_date("due_date", *due_date)?;
                validate_amount(*amount)
            }
            DocumentBody::CreditNote { amount, invoice, issue_date } => {
                validate_date("issue_date", *issue_date)?;
                validate_invoice_numbers(invoice.as_slice())?;
                validate_amount(*amount)
            }
            DocumentBody::Payment { amount, invoices, announcement } => {
                announcement.iter().try_for_each(|number| validate_text("announcement", number))?;
                validate_invoice_numbers(invoices)?;
                validate_amount(*amount)
            }
            DocumentBody::Hold { amount, invoices, .. } => {
                validate_invoice_numbers(invoices)?;
                validate_amount(*amount)
            }
            DocumentBody::Release(_) | DocumentBody::Close => Ok(()),
        }
    }
}

impl Terms {
    fn validate(&self) -> Result<(), Rejection> {
        let limits = [
            ("granted_limit", self.granted_limit),
            ("accepted_limit", self.accepted_limit),
            ("daily_approval_limit", self.daily_approval_limit.unwrap_or_default()),
        ];
        match limits.into_iter().find(|(_, limit)| !(Amount::ZERO..=Amount::MAX).contains(limit)) {
            Some((field, limit)) => Err(Rejection::Invalid(format!("{field} {limit} is not in 0 to {}", Amount::MAX))),
            None => Ok(()),
        }
    }
}

fn validate_text(field: &str, text: &str) -> Result<(), Rejection> {
    if text.trim().is_empty() || text.len() > MAX_TEXT_BYTES || text.chars().any(char::is_control) {
        let message =
            format!("{field} must have 1 to {MAX_TEXT_BYTES} bytes, not be blank and have no control characters");
        return Err(Rejection::Invalid(message));
    }
    Ok(())
}

fn validate_invoice_numbers(numbers: &[String]) -> Result<(), Rejection> {
    if numbers.len() > MAX_NAMED_INVOICES {
        let message = format!("invoices has {} items; the maximum is {MAX_NAMED_INVOICES}", numbers.len());
        return Err(Rejection::Invalid(message));
    }
    numbers.iter().try_for_each(|number| validate_text("invoice number", number))
}

fn validate_date(field: &str, date: Option<Date>) -> Result<(), Rejection> {
    match date {
        Some(date) if !date.is_in_range() => {
            Err(Rejection::Invalid(format!("{field} is not in the years 1900 to 2999")))
        }
        _ => Ok(()),
    }
}

pub(super) fn validate_amount(amount: Amount) -> Result<(), Rejection> {
    if amount.is_positive_in_range() {
        return Ok(());
    }
    Err(Rejection::Invalid(format!("amount {amount} is not in 0.01 to {}", Amount::MAX)))
}
