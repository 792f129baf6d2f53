//! Numbered accounting exports. Each records through which entry of each log it has the set-offs.
//!
//! That index is what an owner attests as booked. It also puts each set-off in exactly one period: an entry that arrives
//! after its day was exported gets a later *export date*, and one that the records cannot explain stops the next export.

mod assumed;
mod booked;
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

pub use self::booked::{AssumedPayment, BookedExports, BookedSetOffs};
pub use self::bookings::{Booking, BookingLine, BookingPlan, parse_reference, sum_lines};
pub use self::layouts::{AccountingLayout, ExportOptions};
pub use self::legacy::LegacyExports;
use self::payments::Payment;
pub use self::plan::{EarlierSetOffs, ExportPlan, ExportRequest};
use super::Period;
use super::notices::get_first_provisional_date;

/// The record of one export.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SetOffExport {
    /// Unique, and increasing. It is 0 for the exports of releases up to 0.5.0.
    #[serde(default)]
    id: u64,
    /// Counts the firm's exports from 1. A restored node may repeat the number of an export that a holder returns later.
    pub number: u32,
    /// It has the rows and the number of an earlier export, and only closes more trustlines.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_repeat: bool,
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
    /// A connector has written it into a watched directory.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_directory_file: bool,
    /// If it stands for the exports of release 0.4.0: the [`ExportDates::minimums`] within its period.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    legacy_minimums: BTreeMap<TrustlineId, Vec<(u64, Date)>>,
    /// The first and the last day of each period with set-offs that those exports have skipped.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    legacy_gaps: BTreeMap<TrustlineId, Vec<[Date; 2]>>,
}

/// A firm's exports, ordered by id.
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

/// What the exports say about one trustline.
#[derive(Debug, Default)]
pub(super) struct ExportDates {
    /// The last set-off that an export has.
    sequence: u64,
    /// The entries after a sequence number have at least an export date. Both increase along the list.
    minimums: Vec<(u64, Date)>,
}

fn find_last_sequence<'a>(exports: impl IntoIterator<Item = &'a SetOffExport>, id: TrustlineId) -> u64 {
    exports.into_iter().filter_map(|export| export.sequences.get(&id).copied()).max().unwrap_or(0)
}

impl SetOffExport {
    /// Returns the key of its setting.
    pub fn get_id(&self) -> u64 {
        self.id.max(self.number.into())
    }

    fn covers(&self, id: TrustlineId) -> bool {
        self.trustline_id.is_none_or(|other| other == id)
    }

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
        self.0.iter().rev().filter(|export| !export.is_repeat).map(SetOffExport::get_summary)
    }

    /// Returns the newest export, which an import proposes as booked.
    pub fn find_last(&self) -> Option<ExportSummary> {
        self.list_summaries().next()
    }

    /// Returns the last set-off of trustline `id` that an export has.
    pub fn get_sequence(&self, id: TrustlineId) -> u64 {
        find_last_sequence(&self.0, id)
    }

    /// Returns the record that follows these, without set-offs. Its id also exceeds those of the exports that a restore
    /// has lost, unless the clock is wrong.
    fn start_next_record(&self, period: Period, now: Time) -> SetOffExport {
        let id = self.0.last().map_or(0, SetOffExport::get_id).max(u32::MAX.into()).max(now.0.unsigned_abs()) + 1;
        let number = self.0.iter().map(|export| export.number).max().unwrap_or(0) + 1;
        SetOffExport { id, number, period, exported_at: now, ..SetOffExport::default() }
    }

    /// Returns the export dates of trustline `id` while the clock shows `now`.
    pub(super) fn get_dates(&self, id: TrustlineId, now: Time) -> ExportDates {
        let mut dates = ExportDates::default();
        for (index, export) in self.0.iter().enumerate() {
            let [first_date, last_date] = export.period.get_dates();
            if !export.covers(id) {
                continue;
            }
            if export.has_earlier_set_offs {
                dates.raise_minimum(first_date);
            }
            for &(sequence, date) in export.legacy_minimums.get(&id).into_iter().flatten() {
                dates.sequence = dates.sequence.max(sequence);
                dates.raise_minimum(date);
            }
            dates.sequence = dates.sequence.max(find_last_sequence([export], id));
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
