//! The exports of releases up to 0.4.0, which recorded times and no numbers.

use std::collections::{BTreeMap, BTreeSet};

use serde::Deserialize;
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::{Date, Time, TrustlineId};

use super::{SetOffExport, SetOffExports};
use crate::database::{EntryId, SET_OFF_ALLOCATIONS};
use crate::notices::FINALITY_DELAY;
use crate::period::get_day_end;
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
                export
                    .sequences
                    .extend(self.find_last_set_off(snapshot, trustline, end)?.map(|last| (trustline.id, last)));
            }
            exports.push(export);
        }
        Ok(SetOffExports(exports))
    }

    /// Returns the sequence number of the last set-off of `trustline` that the exports through `end` had.
    fn find_last_set_off(
        &self,
        snapshot: &Snapshot,
        trustline: &Trustline,
        end: Time,
    ) -> rusqlite::Result<Option<u64>> {
        let closings = self.export_closings.trustlines.get(&trustline.id).map_or(&[][..], Vec::as_slice);
        let sql = format!("SELECT entry_id, allocations.booked_at {SET_OFF_ALLOCATIONS} ORDER BY entry_id DESC");
        let mut query = snapshot.connection.prepare_cached(&sql)?;
        let (first_id, last_id) = EntryId::get_range(Some(trustline.link));
        let mut rows = query.query([first_id, last_id, i64::MIN, end.0])?;
        while let Some(row) = rows.next()? {
            let sequence = EntryId(row.get(0)?).get_sequence();
            let export_date = closings.iter().fold(Time(row.get(1)?).get_date(), |date, closing| {
                let is_late =
                    sequence > closing.entry_count && (closing.first_date..=closing.last_date).contains(&date);
                if is_late { Date(closing.last_date.0 + 1) } else { date }
            });
            if export_date <= end.get_date() {
                return Ok(Some(sequence));
            }
        }
        Ok(None)
    }
}
