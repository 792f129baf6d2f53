//! The exports of releases up to 0.4.0, which recorded times and no numbers.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_protocol::{Date, Time, TrustlineId};

use super::{SetOffExport, SetOffExports};
use crate::database::{EntryId, SET_OFF_ALLOCATIONS};
use crate::notices::FINALITY_DELAY;
use crate::period::{get_day_end, get_day_start};
use crate::{Period, ReportError, Snapshot, Trustline};

/// The two fields of `contacts.json` that describe them.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct LegacyExports {
    export_times: BTreeMap<TrustlineId, ExportedTimes>,
    export_closings: Closings,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum ExportedTimes {
    /// The end of the latest period, in release 0.3.0.
    End(Time),
    /// The first and the last time of each period, in order.
    Periods(Vec<(Time, Time)>),
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Closings {
    trustlines: BTreeMap<TrustlineId, Vec<Closing>>,
}

/// An entry after `entry_count` that is dated from `first_date` to `last_date` belongs to the day after them.
#[derive(Deserialize)]
struct Closing {
    first_date: Date,
    last_date: Date,
    entry_count: u64,
}

impl LegacyExports {
    /// Returns one export for each time at which the exports of a trustline ended.
    pub fn convert_exports(&self, snapshot: &Snapshot) -> Result<SetOffExports, ReportError> {
        let mut groups = BTreeMap::<Time, Vec<&Trustline>>::new();
        for trustline in &snapshot.trustlines {
            let end = self.export_times.get(&trustline.id).and_then(|times| match times {
                ExportedTimes::End(end) => Some(*end),
                ExportedTimes::Periods(periods) => Some(periods.last()?.1),
            });
            end.into_iter().for_each(|end| groups.entry(end).or_default().push(trustline));
        }
        let (mut exports, all_ids) = (Vec::new(), BTreeSet::from_iter(snapshot.trustlines.iter().map(|item| item.id)));
        for ((end, trustlines), number) in groups.into_iter().zip(1..) {
            let is_closing = end == get_day_end(end.get_date());
            let mut export = SetOffExport {
                number,
                period: Period { from: None, to: Some(to_civil_date(end.get_date())) },
                // The time is not known. A closed period was exported on the next day at the earliest.
                exported_at: if is_closing { end.shift(1) + FINALITY_DELAY } else { end },
                is_closing,
                stale_trustlines: all_ids.clone(),
                ..SetOffExport::default()
            };
            for trustline in trustlines {
                export.stale_trustlines.remove(&trustline.id);
                self.add_set_offs(&mut export, snapshot, trustline, end)?;
            }
            exports.push(export);
        }
        Ok(SetOffExports(exports))
    }

    /// Adds to `export` which set-offs of `trustline` the exports through `end` had, and under which days.
    fn add_set_offs(
        &self,
        export: &mut SetOffExport,
        snapshot: &Snapshot,
        trustline: &Trustline,
        end: Time,
    ) -> rusqlite::Result<()> {
        let closings = self.export_closings.trustlines.get(&trustline.id).map_or(&[][..], Vec::as_slice);
        let periods = match &self.export_times[&trustline.id] {
            ExportedTimes::End(end) => &[(Time(i64::MIN), *end)][..],
            ExportedTimes::Periods(periods) => periods,
        };
        let sql = format!("SELECT entry_id, allocations.booked_at {SET_OFF_ALLOCATIONS} ORDER BY entry_id");
        let mut query = snapshot.connection.prepare_cached(&sql)?;
        let (first_id, last_id) = EntryId::get_range(Some(trustline.link));
        let (mut rows, mut minimum) = (query.query([first_id, last_id, i64::MIN, end.0])?, Date(i32::MIN));
        while let Some(row) = rows.next()? {
            let (sequence, booked_at) = (EntryId(row.get(0)?).get_sequence(), Time(row.get(1)?));
            let date = closings.iter().fold(booked_at.get_date(), |date, closing| {
                let is_late =
                    sequence > closing.entry_count && (closing.first_date..=closing.last_date).contains(&date);
                if is_late { Date(closing.last_date.0 + 1) } else { date }
            });
            if date > end.get_date() {
                break;
            }
            let last_sequence = export.sequences.insert(trustline.id, sequence).unwrap_or(0);
            if date > booked_at.get_date().max(minimum) {
                minimum = date;
                export.legacy_minimums.entry(trustline.id).or_default().push((last_sequence, date));
            }
            let time = booked_at.max(get_day_start(date));
            if let Some(&(next_time, _)) = periods.iter().find(|(_, last)| time <= *last).filter(|next| time < next.0) {
                let (gaps, last_date) = (export.legacy_gaps.entry(trustline.id).or_default(), next_time.shift(-1));
                gaps.push([date, last_date.get_date()]);
                gaps.dedup_by_key(|[_, last_date]| *last_date);
            }
        }
        Ok(())
    }
}

impl SetOffExport {
    /// Returns whether it may stand for several exports of release 0.4.0, whose ends are not known.
    pub(super) fn may_be_merged(&self) -> bool {
        self.id == 0 && self.period.from.is_none()
    }
}

impl SetOffExports {
    /// Returns the trustline and the days of each period that release 0.4.0 has skipped, and no export has passed since.
    fn list_gaps(&self) -> impl Iterator<Item = (TrustlineId, [Date; 2])> {
        let gaps = self.0.iter().flat_map(|export| &export.legacy_gaps);
        gaps.flat_map(|(id, gaps)| gaps.iter().map(|gap| (*id, *gap))).filter_map(|(id, [first_date, last_date])| {
            let exports = self.0.iter().filter(|export| export.id != 0 && export.covers(id));
            let next_dates = exports.map(|export| Date(to_protocol_date(export.get_summary().to).0 + 1));
            let first_date = next_dates.fold(first_date, Date::max);
            (first_date <= last_date).then_some((id, [first_date, last_date]))
        })
    }

    /// Returns whether `period` is such a period.
    pub fn is_gap(&self, period: Period) -> bool {
        self.list_gaps().map(|(_, dates)| dates).min() == Some(period.get_dates())
    }

    /// Fails if such a period of trustline `id`, or of any, starts by `last_date`.
    pub(super) fn check_gaps(&self, id: Option<TrustlineId>, last_date: Date) -> Result<(), ReportError> {
        let gaps = self.list_gaps().filter(|(other, _)| id.is_none_or(|id| id == *other)).map(|(_, dates)| dates);
        match gaps.min().filter(|dates| dates[0] <= last_date).map(|dates| dates.map(to_civil_date)) {
            Some([from, to]) => Err(ReportError::Invalid(format!(
                "the exports before the upgrade have skipped the set-offs from {from} to {to}; export that period, and \
                 book the file unless they are booked already"
            ))),
            None => Ok(()),
        }
    }
}
