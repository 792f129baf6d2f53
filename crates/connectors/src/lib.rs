//! Connectors to accounting programs. `docs/connectors.md` is the manual.
//!
//! A connector keeps no progress on the node's disk: the books say which set-offs are booked. So each call may be
//! interrupted at any step, and the next one continues. All calls block.

mod directory;
mod matches;
pub mod outbound;
mod posted_day;
mod tryton;
mod xero;

use std::time::Duration;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::import::item::SideDecision;
use sinbrook_formats::import::{FileSide, FormatOptions, ImportError, ParsedFile};
use sinbrook_platform::files::FileError;
use sinbrook_reports::exports::{Booking, BookingLine, ExportOptions, parse_reference};
use utoipa::ToSchema;

pub use directory::DirectorySettings;
pub use matches::Matcher;
use outbound::OutboundPolicy;
pub use tryton::TrytonSettings;
pub use xero::{XeroAuthorization, XeroSettings};

const MAX_READ_COUNT: usize = 5;
/// Closed invoices of this many days before the posted day are listed, which shows that their customers were not omitted.
const CLOSED_INVOICE_DAYS: u16 = 60;

/// Why a connector has stopped, for the owner. It never has a credential.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct ConnectorError(String);

type Result<T> = std::result::Result<T, ConnectorError>;

impl From<FileError> for ConnectorError {
    fn from(error: FileError) -> Self {
        Self(error.to_string())
    }
}

impl From<ImportError> for ConnectorError {
    fn from(error: ImportError) -> Self {
        Self(error.to_string())
    }
}

impl From<serde_json::Error> for ConnectorError {
    fn from(error: serde_json::Error) -> Self {
        Self(format!("the program's data has an unexpected form: {error}"))
    }
}

/// What a connector needs to know to read the books.
pub struct ReadRequest {
    /// The current day in UTC.
    pub today: Date,
    /// The owner attests that each payment and credit note is in the books this many days after its date.
    pub posting_delay_days: u16,
    /// The day up to which these books were attested before.
    pub posted_through: Option<Date>,
    /// The last day on which set-offs may have been booked without the connector.
    pub manual_booking_day: Option<Date>,
    /// Earlier entries of set-offs may be left out.
    pub first_booking_date: Option<Date>,
    /// The firm's currency, name and confirmed layouts.
    pub format: FormatOptions,
    /// Finds the trustline and the document of each row.
    pub matcher: Matcher,
}

impl ReadRequest {
    /// Fails unless the books' `currency` is the firm's.
    fn check_currency(&self, currency: &str) -> Result<()> {
        if self.format.default_currency.as_deref() == Some(currency) {
            return Ok(());
        }
        Err(ConnectorError(format!("the company's currency {currency} is not that of this firm")))
    }
}

/// One state of the books.
pub struct Books {
    /// The entries of set-offs, with any reversals.
    pub booked_lines: Vec<BookingLine>,
    /// The open items after exactly those entries.
    pub open_items: OpenItems,
}

/// What the books show as open.
pub enum OpenItems {
    /// A statement.
    Complete {
        /// All open receivables, and the payables if the program gives them.
        files: Vec<ParsedFile>,
        /// They have all payments and credit notes up to this day.
        posted_through: Date,
        /// What the owner has to do in the books.
        warnings: Vec<String>,
    },
    /// They are uncertain until what this sentence says has happened.
    Waiting(String),
    /// They cannot be read for this cause. Set-offs can still be booked.
    Unreadable(ConnectorError),
}

/// A session with an accounting program.
pub trait Connector: Send {
    /// Reads the open items and the booked set-offs of one state of the books.
    fn read_books(&mut self, request: &ReadRequest) -> Result<Books>;

    /// Returns the lines that [`Self::book_set_offs`] has left for a person to book.
    fn read_pending_lines(&mut self) -> Result<Vec<BookingLine>> {
        Ok(Vec::new())
    }

    /// Withdraws those lines.
    fn withdraw_pending_lines(&mut self) -> Result<()> {
        Ok(())
    }

    /// Books those of `bookings` that the books lack, and completes what an earlier call has left. `file` has the same
    /// in the layout of [`Program::get_export_options`]. Returns whether [`Self::read_books`] would now show more.
    fn book_set_offs(&mut self, bookings: &[Booking], file: &str, matcher: &Matcher) -> Result<bool>;
}

/// An accounting program, with what is needed to reach it.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Program {
    /// A Tryton server.
    Tryton(TrytonSettings),
    /// Any program that exports into a directory on a schedule.
    Directory(DirectorySettings),
    /// A Xero organisation.
    Xero(XeroSettings),
}

impl Program {
    /// Returns the program after exchanging any one-time code in its settings for tokens.
    pub fn complete_authorization(mut self, policy: &OutboundPolicy) -> Result<Self> {
        if let Self::Xero(settings) = &mut self {
            settings.redeem_code(policy)?;
        }
        Ok(self)
    }

    /// Returns the program with new tokens, if it has any. They replace the old ones, so the caller must store the result
    /// durably before it calls [`Self::connect`].
    pub fn refresh_tokens(mut self, policy: &OutboundPolicy) -> Result<Option<Self>> {
        let Self::Xero(settings) = &mut self else { return Ok(None) };
        settings.refresh_tokens(policy)?;
        Ok(Some(self))
    }

    /// Returns whether each line of a notice is an entry of its own, so that an interruption can leave some unbooked.
    pub fn has_separate_lines(&self) -> bool {
        matches!(self, Self::Xero(_))
    }

    /// Returns the time between two scheduled runs. A run takes at least 16 of the 1,000 daily calls of a new Xero app.
    pub fn get_run_interval(&self) -> Duration {
        Duration::from_mins(if matches!(self, Self::Xero(_)) { 60 } else { 15 })
    }

    /// Checks the settings against `policy`, and starts a session.
    pub fn connect(&self, policy: &OutboundPolicy) -> Result<Box<dyn Connector>> {
        match self {
            Self::Tryton(settings) => Ok(Box::new(tryton::Tryton::connect(settings, policy)?)),
            Self::Xero(settings) => Ok(Box::new(xero::Xero::connect(settings, policy)?)),
            Self::Directory(settings) if policy.host_address.is_none() => Ok(Box::new(settings.open_directory()?)),
            Self::Directory(_) => Err(ConnectorError("a hosted firm cannot watch a directory".into())),
        }
    }

    /// Returns the program and its location, without credentials.
    pub fn format_label(&self) -> String {
        match self {
            Self::Tryton(settings) => format!("Tryton at {}", settings.url),
            Self::Xero(settings) => settings.format_label(),
            Self::Directory(settings) => format!("the directory {}", settings.path.display()),
        }
    }

    /// Returns the layout of its files, if it books set-offs from files.
    pub fn get_export_options(&self) -> Option<ExportOptions> {
        let Self::Directory(settings) = self else { return None };
        Some(ExportOptions::new(settings.layout, settings.clearing_account.clone()))
    }
}

/// Calls `read_state` until two consecutive results are equal, because one takes several transactions. `None` is a
/// reading that has noticed a change by itself.
fn read_until_stable<T: PartialEq>(mut read_state: impl FnMut() -> Result<Option<T>>) -> Result<T> {
    let mut previous = None;
    for _ in 0..MAX_READ_COUNT {
        match read_state()? {
            Some(state) if previous.as_ref() == Some(&state) => return Ok(state),
            state => previous = state,
        }
    }
    Err(ConnectorError(format!("the books have changed during each of {MAX_READ_COUNT} readings")))
}

/// Returns the empty receivables and payables, indexed by their direction.
fn create_statement_files() -> [ParsedFile; 2] {
    [FileSide::Receivables, FileSide::Payables]
        .map(|side| ParsedFile { side: SideDecision { side, ..SideDecision::default() }, ..ParsedFile::default() })
}

/// Returns the reference and the invoice number in the `description` of a set-off's line.
fn split_description(description: &str) -> Option<(&str, &str)> {
    let (reference, number) = description.split_once(' ').unwrap_or((description, ""));
    parse_reference(reference).map(|_| (reference, number))
}

/// Returns the warning for a booked `line` that the program cannot apply to its open invoice.
fn describe_unapplied_line(line: &BookingLine) -> String {
    let BookingLine { reference, document_number, .. } = line;
    format!("the set-off {reference} is booked on account, and {document_number:?} is still open; apply it by hand")
}

/// Returns the day `day_count` days before `date`.
fn subtract_days(date: Date, day_count: u16) -> Date {
    date.saturating_sub(jiff::Span::new().days(day_count))
}
