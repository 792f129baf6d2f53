//! Reads the files that accounting programs and banks export, and compares them with the node.
//!
//! [`parse_file`] and [`bank::parse_statement`] need no node. [`compare_files`] and [`bank::match_statement`] turn
//! their results into a [`Plan`], and change nothing. `docs/import.md` is the manual.

mod account;
pub mod bank;
mod cells;
mod columns;
mod compare;
mod dates;
mod firm;
#[cfg(test)]
mod fixture;
mod invoices;
mod item;
pub mod limits;
mod matching;
mod outcome;
mod vocabulary;
mod xml;

use std::borrow::Cow;

pub use compare::{CompareOptions, Difference, ImportReport, ImportedItem, compare_files};
pub use dates::DateOrder;
use encoding_rs::{Encoding, UTF_8};
pub use firm::{Firm, NodeView};
pub use invoices::parse_file;
pub use item::{FileListing, ImportItem, ItemKind, Layout, ParsedFile, SettlementKind, SkippedItem};
pub use outcome::{ImportState, Plan, RowError, RowOutcome, Submission};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::table::{DecimalSeparator, TableError, decode_text};

/// The largest file that is read.
pub const MAX_FILE_BYTES: usize = 32 << 20;
/// The largest number of posted and skipped documents in one file.
pub const MAX_DOCUMENT_COUNT: usize = 100_000;
/// The largest number of lines in a CSV file: about twice the rows of a spreadsheet.
const MAX_LINE_COUNT: usize = 2_000_000;

/// Resolves what a file leaves open.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FormatOptions {
    /// How to read a date such as `01/02/2027`. By default the other dates of the file must prove it.
    #[param(inline)]
    pub date_order: Option<DateOrder>,
    /// How to read an amount such as `1,240`. By default the other amounts of the file must prove it.
    #[param(inline)]
    pub decimal_separator: Option<DecimalSeparator>,
    /// The encoding of a file without a byte order mark, such as `windows-1252`. The default is UTF-8, or
    /// what an XML file declares.
    pub encoding: Option<String>,
    /// Column names by field, such as `counterparty=Kunde,number=Beleg,amount=Betrag`. An empty name ignores a field.
    pub columns: Option<String>,
}

/// Why a file cannot be imported.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The file exceeds a limit.
    #[error(
        "the file has more than {MAX_FILE_BYTES} bytes, {MAX_LINE_COUNT} lines or {MAX_DOCUMENT_COUNT} documents; split it"
    )]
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
    /// The header lacks required columns.
    #[error(
        "no column for {} among {header:?}; name the columns, as in --columns \"{}=NAME\"",
        fields.join(", "),
        fields.join("=NAME,")
    )]
    MissingFields {
        /// The fields that have no column.
        fields: Vec<String>,
        /// The cells of the row that is most like a header.
        header: Vec<String>,
    },
    /// A CSV row is malformed or ambiguous.
    #[error(transparent)]
    Table(#[from] TableError),
    /// The file is no valid UBL or CII document.
    #[error("e-invoice: {0}")]
    Xml(String),
    /// The file is no valid camt.053 document.
    #[error("camt.053: {0}")]
    Camt(String),
    /// The file is a PDF that cannot be used.
    #[error("the file is a PDF {0}")]
    Pdf(&'static str),
    /// The file is a ZIP archive, as spreadsheet workbooks are.
    #[error("the file is a spreadsheet workbook or a ZIP archive; save it as CSV UTF-8, or unpack it")]
    Archive,
}

/// Returns the text of a file, in the encoding of its byte order mark, of `options` or of its XML declaration.
fn decode_file<'a>(bytes: &'a [u8], options: &FormatOptions) -> Result<Cow<'a, str>, ImportError> {
    if bytes.len() > MAX_FILE_BYTES {
        return Err(ImportError::TooLarge);
    }
    if bytes.starts_with(b"PK\x03\x04") {
        return Err(ImportError::Archive);
    }
    let encoding = match &options.encoding {
        Some(label) => Encoding::for_label_no_replacement(label.as_bytes())
            .ok_or_else(|| ImportError::Option(format!("encoding {label:?} is unknown; an example is windows-1252")))?,
        None => xml::find_declared_encoding(bytes).unwrap_or(UTF_8),
    };
    decode_text(bytes, encoding).map_err(ImportError::Encoding)
}

fn is_xml(text: &str) -> bool {
    text.trim_start().starts_with('<')
}

/// Fails if `count` documents are too many for one import.
pub fn check_document_count(count: usize) -> Result<(), ImportError> {
    if count > MAX_DOCUMENT_COUNT { Err(ImportError::TooLarge) } else { Ok(()) }
}
