//! Exchanges files with any program that exports its open items on a schedule.
//!
//! Such a file does not show which set-offs it has, so the two sides take turns. The node writes a file of set-offs only
//! after an import, and imports nothing until that file is in `booked` and a later day's export has arrived.

use std::fs;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use jiff::civil::Date;
use jiff::{Timestamp, tz::Offset};
use serde::{Deserialize, Serialize};
use sinbrook_formats::import::{DateOrder, FileSide, FormatOptions, MAX_FILE_BYTES, ParsedFile, parse_file};
use sinbrook_formats::numbers::hash_text;
use sinbrook_formats::table::DecimalSeparator;
use sinbrook_platform::disk::replace_file;
use sinbrook_platform::files::{attach_path, read_text_file, write_private_file};
use sinbrook_reports::exports::{AccountingLayout, Booking, BookingLine};
use utoipa::ToSchema;

use crate::{Books, Connector, ConnectorError, OpenItems, ReadRequest, Result, subtract_days};

/// A file that was modified more recently may still grow.
const QUIET_PERIOD: Duration = Duration::from_mins(5);
const PENDING_DIRECTORY: &str = "set-offs";
const BOOKED_DIRECTORY: &str = "booked";
/// Has the lines of each file of set-offs: as `NAME.pending`, and as `NAME.booked` once the file was seen in `booked`.
const RECORD_DIRECTORY: &str = ".sinbrook";

/// A directory into which a program exports `receivables-DAY.csv` and `payables-DAY.csv`.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DirectorySettings {
    /// Its absolute path on the node's computer.
    #[schema(value_type = String)]
    pub path: PathBuf,
    /// The layout of the files of set-offs: `xero`, `quickbooks`, `sage` or `odoo`.
    #[schema(value_type = String)]
    pub layout: AccountingLayout,
    /// As in an export of set-offs.
    pub clearing_account: Option<String>,
    /// As in an import.
    #[schema(value_type = Option<String>)]
    pub date_order: Option<DateOrder>,
    /// As in an import.
    #[schema(value_type = Option<String>)]
    pub decimal_separator: Option<DecimalSeparator>,
    /// As in an import.
    pub encoding: Option<String>,
}

fn list_names(directory: &Path) -> Result<Vec<String>> {
    let entries = fs::read_dir(directory).and_then(Iterator::collect::<std::io::Result<Vec<_>>>);
    Ok(entries
        .map_err(attach_path(directory))?
        .iter()
        .filter_map(|entry| entry.file_name().into_string().ok())
        .collect())
}

fn read_modification_time(path: &Path) -> Result<SystemTime> {
    Ok(fs::metadata(path).and_then(|metadata| metadata.modified()).map_err(attach_path(path))?)
}

impl DirectorySettings {
    pub(crate) fn open_directory(&self) -> Result<Self> {
        if !(self.path.is_absolute() && self.path.is_dir()) {
            return Err(ConnectorError(format!("path {:?} is not the absolute path of a directory", self.path)));
        }
        for path in [PENDING_DIRECTORY, BOOKED_DIRECTORY, RECORD_DIRECTORY].map(|name| self.path.join(name)) {
            fs::create_dir_all(&path).map_err(attach_path(&path))?;
        }
        Ok(self.clone())
    }

    /// Completes an interrupted write, notes the files that are booked, and returns the name of one that is not.
    fn find_pending_file(&self) -> Result<Option<String>> {
        let records = self.path.join(RECORD_DIRECTORY);
        let move_file = |source: &Path, target: &Path| replace_file(source, target).map_err(attach_path(target));
        for name in list_names(&records)?.iter().filter_map(|name| name.strip_suffix(".pending")) {
            let pending_path = self.path.join(PENDING_DIRECTORY).join(name);
            if records.join(name).exists() {
                move_file(&records.join(name), &pending_path)?;
            }
            let record_path = records.join(format!("{name}.pending"));
            if self.path.join(BOOKED_DIRECTORY).join(name).exists() {
                move_file(&record_path, &record_path.with_extension("booked"))?;
            } else if pending_path.exists() {
                return Ok(Some(name.into()));
            } else {
                return Err(ConnectorError(format!(
                    "{pending_path:?} is gone; if it is booked, put a file of that name into {BOOKED_DIRECTORY}, and \
                     otherwise delete {record_path:?}"
                )));
            }
        }
        Ok(None)
    }

    /// Reads the export at `path`, unless it may still grow or was modified before `booked_at`.
    fn read_export(&self, path: &Path, format: FormatOptions, booked_at: SystemTime) -> Result<Option<ParsedFile>> {
        let mut bytes = Vec::new();
        let read_file = |file: fs::File| file.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes);
        fs::File::open(path).and_then(read_file).map_err(attach_path(path))?;
        if !(booked_at..SystemTime::now() - QUIET_PERIOD).contains(&read_modification_time(path)?) {
            return Ok(None);
        }
        // The zero is that of UTF-16.
        if bytes.len() <= MAX_FILE_BYTES && !(bytes.ends_with(b"\n") || bytes.ends_with(b"\n\0")) {
            return Err(ConnectorError(format!("{path:?} does not end with a line break, so it may be cut off")));
        }
        let Self { date_order, decimal_separator, encoding, .. } = self.clone();
        let file = parse_file(&bytes, &FormatOptions { date_order, decimal_separator, encoding, ..format });
        file.map(Some).map_err(|error| ConnectorError(format!("{path:?}: {error}")))
    }

    fn read_booked_lines(&self) -> Result<Vec<BookingLine>> {
        let (records, mut lines) = (self.path.join(RECORD_DIRECTORY), Vec::new());
        for name in list_names(&records)?.iter().filter(|name| name.ends_with(".booked")) {
            lines.extend(serde_json::from_str::<Vec<BookingLine>>(&read_text_file(&records.join(name))?)?);
        }
        Ok(lines)
    }

    fn read_open_items(&self, request: &ReadRequest) -> Result<OpenItems> {
        if let Some(name) = self.find_pending_file()? {
            return Ok(OpenItems::Waiting(format!(
                "Book {PENDING_DIRECTORY}/{name}, and move it to {BOOKED_DIRECTORY}."
            )));
        }
        // A move into a directory sets its time, by the clock that also dates the exports.
        let booked_at = read_modification_time(&self.path.join(BOOKED_DIRECTORY))?;
        let booked_day = Offset::UTC.to_datetime(Timestamp::try_from(booked_at).unwrap_or(Timestamp::MAX)).date();
        let names = list_names(&self.path)?;
        let list_exports = |side: FileSide| {
            names.iter().filter_map(move |name| {
                let lower_name = name.to_lowercase();
                let day = lower_name.strip_prefix(&format!("{side}-"))?.strip_suffix(".csv")?.parse::<Date>().ok()?;
                // East of UTC, an export can have tomorrow's date.
                (subtract_days(day, 1) <= request.today).then_some((day, name))
            })
        };
        let missing = OpenItems::Waiting(format!("No finished export is named after a day later than {booked_day}."));
        let Some((day, _)) = list_exports(FileSide::Receivables).max().filter(|(day, _)| *day > booked_day) else {
            return Ok(missing);
        };
        let mut files = Vec::new();
        for side in [FileSide::Receivables, FileSide::Payables] {
            for (_, name) in list_exports(side).filter(|(other_day, _)| *other_day == day) {
                let format = FormatOptions { side: Some(side), ..request.format.clone() };
                let Some(file) = self.read_export(&self.path.join(name), format, booked_at)? else {
                    return Ok(missing);
                };
                files.push(file);
            }
        }
        let posted_through = subtract_days(day.min(request.today), request.posting_delay_days);
        Ok(OpenItems::Complete { files, posted_through })
    }
}

impl Connector for DirectorySettings {
    fn read_books(&mut self, request: &ReadRequest) -> Result<Books> {
        let open_items = self.read_open_items(request)?;
        Ok(Books { open_items, booked_lines: self.read_booked_lines()? })
    }

    fn book_set_offs(&mut self, bookings: &[Booking], file: &str) -> Result<bool> {
        let Some(last_day) = bookings.iter().map(|booking| booking.date).max() else { return Ok(false) };
        let lines = serde_json::to_string(&Vec::from_iter(bookings.iter().flat_map(|booking| &booking.lines)))?;
        let (name, records) = (format!("{last_day}-{}.csv", hash_text(&lines)), self.path.join(RECORD_DIRECTORY));
        // Other users read this file, so it is not private.
        let path = records.join(&name);
        let write_file =
            |mut output: fs::File| std::io::Write::write_all(&mut output, file.as_bytes()).and(output.sync_all());
        fs::File::create(&path).and_then(write_file).map_err(attach_path(&path))?;
        write_private_file(&records, &format!("{name}.pending"), &lines)?;
        self.find_pending_file().map(|_| true)
    }
}
