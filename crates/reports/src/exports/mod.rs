//! Numbered accounting exports. Each records through which entry of each log it has the set-offs.
//!
//! That index is what an owner attests as booked. It also puts each set-off in exactly one period: an entry that arrives
//! after its day was exported gets a later *export date*, and one that the records cannot explain stops the next export.

mod assumed;
mod bookings;
mod layouts;
mod legacy;
mod payments;
mod plan;

use std::collections::{BTreeMap, BTreeSet};

use jiff::{Timestamp, civil};
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{to_civil_date, to_timestamp};
use sinbrook_protocol::{Date, Time, TrustlineId};
use utoipa::ToSchema;

pub use self::bookings::{Booking, BookingLine, BookingPlan, parse_reference, sum_lines};
pub use self::layouts::{AccountingLayout, ExportOptions};
pub use self::legacy::LegacyExports;
use self::payments::Payment;
pub use self::plan::{EarlierSetOffs, ExportPlan, ExportRequest};
use super::notices::get_first_provisional_date;
use super::{Period, ReportError};

/// The record of one export.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetOffExport {
    /// Its position among the firm's exports, from 1.
    pub number: u32,
    period: Period,
    exported_at: Time,
    /// The trustline, unless it covers all.
    trustline_id: Option<TrustlineId>,
    /// The sequence number of the last set-off of each trustline, where that exceeds those of the earlier exports.
    sequences: BTreeMap<TrustlineId, u64>,
    /// The period had ended, and the node knew all of its trustlines. So further set-offs belong to a later period.
    is_closing: bool,
    /// The exceptions to `is_closing`. An entry that returns to an old disk may have been in an export that was lost.
    stale_trustlines: BTreeSet<TrustlineId>,
    /// It has the set-offs before its period that no earlier export had.
    has_earlier_set_offs: bool,
    /// The payments of provisional amounts that count as final because the peer is gone, and their reversals if it has
    /// returned. No log has them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    assumed_payments: BTreeMap<TrustlineId, Vec<Payment>>,
    /// A connector has booked it, and reads it back from the books.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_read_back: bool,
}

/// A firm's exports, ordered by number.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SetOffExports(pub Vec<SetOffExport>);

/// An accounting export of set-offs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExportSummary {
    /// Its position among the firm's exports, from 1.
    pub number: u32,
    /// Its first day, unless it has none.
    pub from: Option<civil::Date>,
    /// Its last day, or the day on which it was made if that is earlier.
    pub to: civil::Date,
    /// When it was made.
    pub exported_at: Timestamp,
    /// Its only trustline, unless it covers all.
    pub trustline_id: Option<TrustlineId>,
}

/// The exports that the owner attests as booked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BookedExports {
    /// No set-off is booked.
    None,
    /// This export and all before it.
    Number(u32),
    /// The exports that end by this day.
    ThroughDay(civil::Date),
}

/// The set-offs of some exports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BookedSetOffs {
    /// The last of those exports.
    pub last_export: Option<ExportSummary>,
    sequences: BTreeMap<TrustlineId, u64>,
}

/// What the exports say about one trustline.
#[derive(Debug, Default)]
pub(super) struct ExportDates {
    /// The last set-off that an export has.
    sequence: u64,
    /// The entries after a sequence number have at least an export date. Both increase along the list.
    minimums: Vec<(u64, Date)>,
}

impl SetOffExport {
    /// Returns whether it is the first export that has the set-off in entry `sequence` of trustline `id`, as its last.
    pub fn ends_with_set_off(&self, id: TrustlineId, sequence: u64) -> bool {
        self.sequences.get(&id) == Some(&sequence)
    }

    fn get_summary(&self) -> ExportSummary {
        let Self { number, period, exported_at, trustline_id, .. } = *self;
        let to = to_civil_date(period.get_dates()[1].min(exported_at.get_date()));
        ExportSummary { number, from: period.from, to, exported_at: to_timestamp(exported_at), trustline_id }
    }
}

impl BookedSetOffs {
    /// Returns the sequence number through which the set-offs of trustline `id` are booked.
    pub fn get_sequence(&self, id: TrustlineId) -> u64 {
        self.sequences.get(&id).copied().unwrap_or(0)
    }
}

impl ExportDates {
    /// Returns the day under which an export has entry `sequence`. It never decreases along a log.
    pub fn get_export_date(&self, sequence: u64, booking_date: Date) -> Date {
        let count = self.minimums.partition_point(|&(last_sequence, _)| last_sequence < sequence);
        self.minimums[..count].last().map_or(booking_date, |&(_, date)| date.max(booking_date))
    }

    /// Gives the set-offs that no export has yet an export date of at least `date`.
    fn raise_minimum(&mut self, date: Date) {
        if self.minimums.last().is_none_or(|&(_, minimum)| minimum < date) {
            self.minimums.pop_if(|(sequence, _)| *sequence == self.sequence);
            self.minimums.push((self.sequence, date));
        }
    }
}

impl SetOffExports {
    /// Returns the exports, newest first.
    pub fn list_summaries(&self) -> impl Iterator<Item = ExportSummary> {
        self.0.iter().rev().map(SetOffExport::get_summary)
    }

    /// Returns the newest export, which an import proposes as booked.
    pub fn find_last(&self) -> Option<ExportSummary> {
        self.list_summaries().next()
    }

    /// Returns the set-offs of the `booked` exports.
    pub fn resolve_booked(&self, booked: BookedExports) -> Result<BookedSetOffs, ReportError> {
        let count = self.0.len();
        let is_booked = |export: &&SetOffExport| match booked {
            BookedExports::None => false,
            BookedExports::Number(number) => export.number <= number,
            BookedExports::ThroughDay(day) => export.get_summary().to <= day,
        };
        if let BookedExports::Number(number) = booked
            && number as usize > count
        {
            return Err(ReportError::Invalid(format!(
                "there is no export {number} of set-offs: this node has {count}"
            )));
        }
        let mut result = BookedSetOffs::default();
        for export in self.0.iter().filter(is_booked) {
            result.last_export = Some(export.get_summary());
            result.sequences.extend(&export.sequences);
        }
        Ok(result)
    }

    /// Returns the export dates of trustline `id` while the clock shows `now`.
    pub(super) fn get_dates(&self, id: TrustlineId, now: Time) -> ExportDates {
        let mut dates = ExportDates::default();
        for (index, export) in self.0.iter().enumerate() {
            let [first_date, last_date] = export.period.get_dates();
            if export.trustline_id.is_some_and(|other| other != id) {
                continue;
            }
            if export.has_earlier_set_offs {
                dates.raise_minimum(first_date);
            }
            dates.sequence = export.sequences.get(&id).copied().unwrap_or(dates.sequence);
            // The next reading of the clock exposes one that was ahead.
            let next_time = self.0.get(index + 1).map_or(now, |next| next.exported_at);
            let has_ended = last_date < get_first_provisional_date(next_time.min(now));
            if export.is_closing && has_ended && !export.stale_trustlines.contains(&id) {
                dates.raise_minimum(Date(last_date.0 + 1));
            }
        }
        dates
    }
}
