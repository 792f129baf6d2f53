//! Exchanges files with any program that exports its open items on a schedule.
//!
//! Such a file does not show which set-offs it has, so the two sides take turns. The node writes a file of set-offs only
//! after an import, and imports nothing until that file is in `booked` and a later day's export has arrived.

use std::collections::BTreeMap;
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

use crate::{Books, Connector, ConnectorError, Matcher, OpenItems, ReadRequest, Result, subtract_days};

/// A file that was modified more recently may still grow.
const QUIET_PERIOD: Duration = Duration::from_mins(5);
const PENDING_DIRECTORY: &str = "set-offs";
const BOOKED_DIRECTORY: &str = "booked";
/// Has the lines of each file of set-offs: as `NAME.pending`, and as `NAME.booked` once the file was seen in `booked`.
const RECORD_DIRECTORY: &str = ".sinbrook";
/// In that directory: the day on which the node saw the last move into `booked`, if the file system has not dated it.
const BOOKED_DAY_FILE: &str = "booked-day";
/// In that directory: the modification time of `booked` when the last file of set-offs was written, until its move.
const OLD_TIME_FILE: &str = "booked-time";
/// In that directory: it exists once payables were exported, which each later day then needs.
const PAYABLES_MARKER_FILE: &str = "has-payables";
/// Set-offs wait for an export at most this many days, which covers a weekly schedule.
const MAX_EXPORT_AGE_DAYS: u16 = 8;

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

/// Returns the counterparty and the number of each row of `file`, in its order.
fn list_row_keys(file: &ParsedFile) -> Vec<(&String, &String)> {
    let items = [&file.items, &file.payments, &file.allocated_payments, &file.debits].into_iter().flatten();
    let skipped_rows = file.skipped.iter().map(|item| (item.row, (&item.counterparty, &item.number)));
    let rows = items.map(|item| (item.row, (&item.counterparty, &item.number))).chain(skipped_rows);
    BTreeMap::from_iter(rows).into_values().collect()
}

/// Returns whether `file` ends within the `previous` export, as if its exporter had died at the end of a row.
fn may_be_cut(file: &ParsedFile, previous: &ParsedFile) -> bool {
    let (keys, previous_keys) = (list_row_keys(file), list_row_keys(previous));
    let lacks_last_row = previous_keys.last().is_some_and(|key| !keys.contains(key));
    lacks_last_row && keys.last().is_none_or(|key| previous_keys.contains(key))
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

    /// Returns the time and the day of the last move into `booked`. A move sets the time of that directory, by the clock that
    /// also dates the exports, but not on each network drive.
    fn read_booking_time(&self, today: Date) -> Result<(SystemTime, Date)> {
        let booked_at = read_modification_time(&self.path.join(BOOKED_DIRECTORY))?;
        let mut booked_day = Offset::UTC.to_datetime(Timestamp::try_from(booked_at).unwrap_or(Timestamp::MAX)).date();
        let records = self.path.join(RECORD_DIRECTORY);
        let (time_path, day_path) = (records.join(OLD_TIME_FILE), records.join(BOOKED_DAY_FILE));
        if time_path.exists() {
            if booked_at <= serde_json::from_str(&read_text_file(&time_path)?)? {
                write_private_file(&records, BOOKED_DAY_FILE, &serde_json::to_string(&today)?)?;
            }
            fs::remove_file(&time_path).map_err(attach_path(&time_path))?;
        }
        if day_path.exists() {
            booked_day = booked_day.max(serde_json::from_str(&read_text_file(&day_path)?)?);
        }
        Ok((booked_at, booked_day))
    }

    /// Returns the names of the exports of `side`, by their days.
    fn list_exports(&self, side: FileSide, today: Date) -> Result<BTreeMap<Date, Vec<String>>> {
        let mut exports = BTreeMap::<_, Vec<_>>::new();
        for name in list_names(&self.path)? {
            let parse_day = |name: &str| name.strip_prefix(&format!("{side}-"))?.strip_suffix(".csv")?.parse().ok();
            // East of UTC, an export can have tomorrow's date.
            if let Some(day) = parse_day(&name.to_lowercase()).filter(|day| subtract_days(*day, 1) <= today) {
                exports.entry(day).or_default().push(name);
            }
        }
        Ok(exports)
    }

    /// Reads the latest day that has all its exports, unless it may lack a booked set-off.
    fn read_open_items(&self, request: &ReadRequest) -> Result<OpenItems> {
        let (booked_at, booked_day) = self.read_booking_time(request.today)?;
        let booked_day = booked_day.max(request.manual_booking_day.unwrap_or(booked_day));
        let sides = [FileSide::Receivables, FileSide::Payables];
        let exports = [self.list_exports(sides[0], request.today)?, self.list_exports(sides[1], request.today)?];
        let marker_path = self.path.join(RECORD_DIRECTORY).join(PAYABLES_MARKER_FILE);
        if !exports[1].is_empty() && !marker_path.exists() {
            write_private_file(&self.path.join(RECORD_DIRECTORY), PAYABLES_MARKER_FILE, "")?;
        }
        let needs_payables = marker_path.exists();
        // Payables may follow their receivables until the next export, which shows that they have another schedule.
        let is_delivered =
            |day: &Date| !needs_payables || exports[1].contains_key(day) || exports[0].keys().next_back() > Some(day);
        let last_day = exports[0].keys().copied().rfind(is_delivered);
        let last_day = last_day.unwrap_or(booked_day).max(booked_day);
        let kinds = if needs_payables { "both receivables and payables" } else { "receivables" };
        if last_day < subtract_days(request.today, MAX_EXPORT_AGE_DAYS) {
            let advice = format!("; to go on without payables, delete their exports and {marker_path:?}");
            let advice = if needs_payables { &advice } else { "" };
            return Err(ConnectorError(format!("no day after {last_day} has an export of {kinds}{advice}")));
        }
        let missing =
            OpenItems::Waiting(format!("No finished export of {kinds} is named after a day later than {booked_day}."));
        if last_day == booked_day {
            return Ok(missing);
        }
        let mut files = Vec::new();
        for (side, exports) in sides.into_iter().zip(&exports) {
            let format = FormatOptions { side: Some(side), ..request.format.clone() };
            let read_export = |name, booked_at| self.read_export(&self.path.join(name), format.clone(), booked_at);
            let earlier_exports = exports.range(..last_day).rev();
            let mut earlier = earlier_exports.map(|(_, names)| read_export(&names[0], SystemTime::UNIX_EPOCH).ok()?);
            let (previous, second_previous) = (earlier.next().flatten(), earlier.next().flatten());
            // No two exports in a row wait, because a list can lose its last rows on each day.
            let previous = previous.filter(|file| !second_previous.is_some_and(|older| may_be_cut(file, &older)));
            for name in exports.get(&last_day).into_iter().flatten() {
                let Some(file) = read_export(name, booked_at)? else { return Ok(missing) };
                if previous.as_ref().is_some_and(|previous| may_be_cut(&file, previous)) {
                    return Ok(OpenItems::Waiting(format!(
                        "{name} lacks the last rows of the export before it, so it may be cut off. The next export decides."
                    )));
                }
                files.push(file);
            }
        }
        let posted_through = subtract_days(last_day.min(request.today), request.posting_delay_days);
        Ok(OpenItems::Complete { files, posted_through, warnings: Vec::new() })
    }
}

impl Connector for DirectorySettings {
    fn read_pending_lines(&mut self) -> Result<Vec<BookingLine>> {
        let Some(name) = self.find_pending_file()? else { return Ok(Vec::new()) };
        Ok(serde_json::from_str(&read_text_file(&self.path.join(RECORD_DIRECTORY).join(format!("{name}.pending")))?)?)
    }

    fn withdraw_pending_lines(&mut self) -> Result<()> {
        let Some(name) = self.find_pending_file()? else { return Ok(()) };
        let record_path = self.path.join(RECORD_DIRECTORY).join(format!("{name}.pending"));
        let paths = [self.path.join(PENDING_DIRECTORY).join(name), record_path];
        Ok(paths.iter().try_for_each(|path| fs::remove_file(path).map_err(attach_path(path)))?)
    }

    fn read_books(&mut self, request: &ReadRequest) -> Result<Books> {
        let open_items = match self.find_pending_file()? {
            Some(name) => {
                OpenItems::Waiting(format!("Book {PENDING_DIRECTORY}/{name}, and move it to {BOOKED_DIRECTORY}."))
            }
            None => self.read_open_items(request).unwrap_or_else(OpenItems::Unreadable),
        };
        Ok(Books { open_items, booked_lines: self.read_booked_lines()? })
    }

    fn book_set_offs(&mut self, bookings: &[Booking], file: &str, _: &Matcher) -> Result<bool> {
        let Some(last_day) = bookings.iter().map(|booking| booking.date).max() else { return Ok(false) };
        let lines = serde_json::to_string(&Vec::from_iter(bookings.iter().flat_map(|booking| &booking.lines)))?;
        let (name, records) = (format!("{last_day}-{}.csv", hash_text(&lines)), self.path.join(RECORD_DIRECTORY));
        let booked_at = read_modification_time(&self.path.join(BOOKED_DIRECTORY))?;
        write_private_file(&records, OLD_TIME_FILE, &serde_json::to_string(&booked_at)?)?;
        // Other users read this file, so it is not private.
        let path = records.join(&name);
        let write_file =
            |mut output: fs::File| std::io::Write::write_all(&mut output, file.as_bytes()).and(output.sync_all());
        fs::File::create(&path).and_then(write_file).map_err(attach_path(&path))?;
        write_private_file(&records, &format!("{name}.pending"), &lines)?;
        self.find_pending_file().map(|_| true)
    }
}
