//! The limits of an import, and why a file is refused as a whole.

use jiff::civil::Date;

use crate::table::TableError;

/// The largest file that is read.
pub const MAX_FILE_BYTES: usize = 32 << 20;
/// The largest number of posted and skipped documents in one file.
pub const MAX_DOCUMENT_COUNT: usize = 200_000;
/// The largest number of lines in a CSV file: about twice the rows of a spreadsheet.
pub(super) const MAX_LINE_COUNT: usize = 2_000_000;

/// Why a file cannot be imported.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The file exceeds a limit.
    #[error(
        "the file has more than {MAX_FILE_BYTES} bytes, {MAX_LINE_COUNT} lines or {MAX_DOCUMENT_COUNT} documents; split it"
    )]
    TooLarge,
    /// No row near the start can be a header.
    #[error(
        "the file has no header row, or its first rows are too long for a header; add a row that names the columns"
    )]
    NoHeader,
    /// An option has an invalid value.
    #[error("{0}")]
    Option(String),
    /// The file is not text in the expected encoding.
    #[error("{0}, or set the option encoding, for example to windows-1252")]
    Encoding(TableError),
    /// The header lacks required columns.
    #[error(
        "no column for {} among {header:?}; \
         add a header row if the file has none, or set the option columns to \"{}=NAME\"",
        fields.join(", "),
        fields.join("=NAME,")
    )]
    MissingFields {
        /// The fields that have no column.
        fields: Vec<String>,
        /// The cells of the row that is most like a header.
        header: Vec<String>,
    },
    /// The owner has not said what these columns mean.
    #[error(
        "nothing is posted, because these columns are not understood: {0}; if none of them changes what is owed, \
         repeat the import with --confirm-layout, or else name their fields, as in --columns \"status=NAME\""
    )]
    UnconfirmedLayout(String),
    /// The owner has not said whether the file lists receivables or payables.
    #[error(
        "nothing is posted, because the side of the file is not known: {0}; repeat the import with \
         --side receivables if it lists what customers owe to this firm, or with --side payables"
    )]
    UnconfirmedSide(String),
    /// A complete export lacks its attestation. These are the proposed day and export.
    #[error(
        "nothing is posted, because a complete export needs its attestation: the day up to which all payments, credit \
         notes and cancellations are in it, and the last export of set-offs that is booked; if that is true, repeat \
         the import with --posted-through {0} --set-offs-through {1}"
    )]
    MissingAttestation(Date, String),
    /// The owner has not confirmed this concern, and that many further ones.
    #[error("nothing is posted, because {0}{rest}; if the files are right, repeat the import with --yes", rest = describe_further_concerns(*.1))]
    Concerns(String, usize),
    /// A row of a complete export does not prove what is open.
    #[error("nothing is posted, because a complete export must state each open amount: {0}")]
    AmbiguousExport(String),
    /// The first day is attested for a complete export, and the second was for the last one.
    #[error("nothing is posted, because the posted day {0} is before that of the last complete export, {1}")]
    OlderExport(Date, Date),
    /// The node's ledger cannot be read.
    #[error("{0}")]
    Ledger(String),
    /// A CSV row is malformed or ambiguous.
    #[error(transparent)]
    Table(#[from] TableError),
    /// The file is no valid e-invoice.
    #[error("e-invoice: {0}")]
    Xml(String),
    /// The file is no valid camt document.
    #[error("camt: {0}")]
    Camt(String),
    /// The file is a PDF that cannot be used.
    #[error("the file is a PDF {0}")]
    Pdf(&'static str),
    /// The file is a ZIP archive, as spreadsheet workbooks are.
    #[error("the file is a spreadsheet workbook or a ZIP archive; save it as CSV UTF-8, or unpack it")]
    StorageReader,
}

fn describe_further_concerns(count: usize) -> String {
    if count == 0 { String::new() } else { format!(" (a preview lists {count} more such concerns)") }
}

/// Fails if `count` documents are too many for one import.
pub fn check_document_count(count: usize) -> Result<(), ImportError> {
    if count > MAX_DOCUMENT_COUNT { Err(ImportError::TooLarge) } else { Ok(()) }
}
