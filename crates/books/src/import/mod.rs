//! Reads invoices and credit notes from the files that accounting programs export.
//!
//! [`parse_file`] needs no node. A malformed row fails the whole file, so a misread file is never posted in part.

mod dates;
mod layouts;
mod matching;
mod rows;
#[cfg(test)]
mod tests;
mod xml;

pub use dates::DateOrder;
use encoding_rs::{Encoding, UTF_8};
use jiff::civil::Date;
pub use matching::{CounterpartyIndex, MatchError};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
use sinbrook_protocol::trustline::{Document, DocumentBody};
use utoipa::{IntoParams, ToSchema};

use crate::calendar::to_protocol_date;
use crate::table::{DecimalSeparator, TableError, decode_text};

/// The largest file that is read.
pub const MAX_FILE_BYTES: usize = 32 << 20;
/// The largest number of posted and skipped documents in one file.
pub const MAX_DOCUMENT_COUNT: usize = 100_000;

/// Resolves what a file leaves open.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ImportOptions {
    /// How to read a date such as `01/02/2027`. By default the other dates of the file must prove it.
    #[param(inline)]
    pub date_order: Option<DateOrder>,
    /// How to read an amount such as `1,240`. By default the other amounts of the file must prove it.
    #[param(inline)]
    pub decimal_separator: Option<DecimalSeparator>,
    /// The encoding of a file without a byte order mark, such as `windows-1252`. The default is UTF-8.
    pub encoding: Option<String>,
    /// Column names by field, such as `counterparty=Kunde,number=Beleg,amount=Betrag`. An empty name ignores a field.
    pub columns: Option<String>,
}

/// The format of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Layout {
    /// `counterparty,number,amount`, or columns that are mapped by hand.
    Plain,
    /// Xero's export of sales invoices.
    Xero,
    /// A QuickBooks transaction report.
    Quickbooks,
    /// Sage 50 audit trail transactions.
    Sage,
    /// Odoo's export of invoices.
    Odoo,
    /// OASIS Universal Business Language 2.
    Ubl,
    /// UN/CEFACT Cross Industry Invoice.
    Cii,
}

/// The direction in which a document moves the counterparty's debt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ItemKind {
    /// Raises it.
    Invoice,
    /// Lowers it.
    CreditNote,
}

/// A document as a file states it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImportItem {
    /// The line of a CSV file on which it starts.
    pub row: Option<u64>,
    /// A negative invoice is a credit note.
    pub kind: ItemKind,
    /// The issuer's number.
    pub number: String,
    /// The positive amount that is still to be paid or credited.
    #[schema(value_type = String)]
    pub amount: Amount,
    /// The ISO 4217 code, or else the symbol beside the amount, if the file has one.
    pub currency: Option<String>,
    /// The customer's name or account code.
    pub counterparty: String,
    /// The customer's other names and identifiers in an e-invoice.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub counterparty_aliases: Vec<String>,
    /// The date on the document.
    #[schema(value_type = Option<String>, format = Date)]
    pub issue_date: Option<Date>,
    /// The date by which it is to be paid.
    #[schema(value_type = Option<String>, format = Date)]
    pub due_date: Option<Date>,
    /// The number of the invoice that a credit note corrects.
    pub invoice: Option<String>,
}

/// A row or document that is deliberately not posted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SkippedItem {
    /// The line of a CSV file on which it starts.
    pub row: Option<u64>,
    /// Its number, which may be empty.
    pub number: String,
    /// Why it is skipped.
    pub reason: String,
}

/// The content of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParsedFile {
    /// The recognized format.
    pub layout: Layout,
    /// The documents to post, in the order of the file.
    pub items: Vec<ImportItem>,
    /// Drafts, paid invoices, totals and the like.
    pub skipped: Vec<SkippedItem>,
}

/// Why a file cannot be imported.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The file exceeds a limit.
    #[error("the file has more than {MAX_FILE_BYTES} bytes or {MAX_DOCUMENT_COUNT} documents; split it")]
    TooLarge,
    /// No row near the start can be a header.
    #[error("the file is empty, or its first rows are too long for a header")]
    NoHeader,
    /// An option has an invalid value.
    #[error("{0}")]
    Option(String),
    /// The file is not text in the expected encoding.
    #[error("{0}, or name its encoding, such as --encoding windows-1252")]
    Encoding(TableError),
    /// No layout matches the header.
    #[error(
        "no column for {missing_fields} among {header:?}; name the columns, such as \
         --columns counterparty=Customer,number=Invoice,amount=Total"
    )]
    UnknownLayout {
        /// The required fields that the closest layout lacks.
        missing_fields: String,
        /// The cells of the row that is most like a header.
        header: Vec<String>,
    },
    /// A CSV row is malformed or ambiguous.
    #[error(transparent)]
    Table(#[from] TableError),
    /// The file is no valid UBL or CII document.
    #[error("e-invoice: {0}")]
    Xml(String),
}

/// Reads a CSV, UBL or CII file.
pub fn parse_file(bytes: &[u8], options: &ImportOptions) -> Result<ParsedFile, ImportError> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(ImportError::TooLarge);
    }
    let encoding = match &options.encoding {
        Some(label) => Encoding::for_label_no_replacement(label.as_bytes())
            .ok_or_else(|| ImportError::Option(format!("encoding {label:?} is unknown; an example is windows-1252")))?,
        None => UTF_8,
    };
    let text = decode_text(bytes, encoding).map_err(ImportError::Encoding)?;
    if text.trim_start().starts_with('<') { xml::parse_xml(text.trim_start()) } else { rows::parse_csv(text, options) }
}

impl ImportItem {
    /// Returns the document that this firm issues for the item.
    pub fn to_document(&self) -> Document {
        let (amount, issue_date) = (self.amount, self.issue_date.map(to_protocol_date));
        let body = match self.kind {
            ItemKind::Invoice => {
                DocumentBody::Invoice { amount, issue_date, due_date: self.due_date.map(to_protocol_date) }
            }
            ItemKind::CreditNote => DocumentBody::CreditNote { amount, invoice: self.invoice.clone(), issue_date },
        };
        Document { number: self.number.clone(), body }
    }
}

impl ParsedFile {
    fn new(layout: Layout) -> Self {
        Self { layout, items: Vec::new(), skipped: Vec::new() }
    }

    /// Adds an item whose amount is signed: a negative one is the other kind of document.
    fn add_signed_item(&mut self, mut item: ImportItem) {
        if item.amount == Amount::ZERO {
            let reason = "nothing is left to pay".into();
            return self.skipped.push(SkippedItem { row: item.row, number: item.number, reason });
        }
        if item.amount < Amount::ZERO {
            item.amount = -item.amount;
            item.kind = if item.kind == ItemKind::Invoice { ItemKind::CreditNote } else { ItemKind::Invoice };
        }
        item.invoice.take_if(|_| item.kind == ItemKind::Invoice);
        self.items.push(item);
    }
}
