//! Connectors to accounting programs. `docs/connectors.md` is the manual.
//!
//! A connector keeps nothing on the node's disk: the books say which set-offs are booked. So each call may be
//! interrupted at any step, and the next one continues. All calls block.

mod directory;
pub mod outbound;
mod tryton;

use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_formats::import::{FormatOptions, ImportError, ParsedFile};
use sinbrook_platform::files::FileError;
use sinbrook_reports::exports::{Booking, BookingLine, ExportOptions};
use utoipa::ToSchema;

pub use directory::DirectorySettings;
use outbound::OutboundPolicy;
pub use tryton::TrytonSettings;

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
    pub posting_delay_days: u8,
    /// The day up to which these books were attested before.
    pub posted_through: Option<Date>,
    /// Earlier entries of set-offs may be left out.
    pub first_booking_date: Option<Date>,
    /// The firm's currency, name and confirmed layouts.
    pub format: FormatOptions,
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
    },
    /// They are uncertain until what this sentence says has happened.
    Waiting(String),
}

/// A session with an accounting program.
pub trait Connector: Send {
    /// Reads the open items and the booked set-offs of one state of the books.
    fn read_books(&mut self, request: &ReadRequest) -> Result<Books>;

    /// Books those of `bookings` that the books lack, and completes what an earlier call has left. `file` has the same
    /// in the layout of [`Program::get_export_options`]. Returns whether [`Self::read_books`] would now show more.
    fn book_set_offs(&mut self, bookings: &[Booking], file: &str) -> Result<bool>;
}

/// An accounting program, with what is needed to reach it.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Program {
    /// A Tryton server.
    Tryton(TrytonSettings),
    /// Any program that exports into a directory on a schedule.
    Directory(DirectorySettings),
}

impl Program {
    /// Checks the settings against `policy`, and starts a session.
    pub fn connect(&self, policy: &OutboundPolicy) -> Result<Box<dyn Connector>> {
        match self {
            Self::Tryton(settings) => Ok(Box::new(tryton::Tryton::connect(settings, policy)?)),
            Self::Directory(settings) if policy.host_address.is_none() => Ok(Box::new(settings.open_directory()?)),
            Self::Directory(_) => Err(ConnectorError("a hosted firm cannot watch a directory".into())),
        }
    }

    /// Returns the program and its location, without credentials.
    pub fn format_label(&self) -> String {
        match self {
            Self::Tryton(settings) => format!("Tryton at {}", settings.url),
            Self::Directory(settings) => format!("the directory {}", settings.path.display()),
        }
    }

    /// Returns the layout of its files, if it books set-offs from files.
    pub fn get_export_options(&self) -> Option<ExportOptions> {
        let Self::Directory(settings) = self else { return None };
        Some(ExportOptions::new(settings.layout, settings.clearing_account.clone()))
    }
}

/// Returns the day `day_count` days before `date`.
fn subtract_days(date: Date, day_count: u8) -> Date {
    date.saturating_sub(jiff::Span::new().days(day_count))
}
