//! When one node had lifts open and booked invoices, according to its ledger.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use sinbrook_protocol::ledger::{DocumentKind, Operation};
use sinbrook_protocol::{LinkId, Time};
use sinbrook_store::database::Reader;

/// The lifts and invoices of one node.
#[derive(Debug, Default)]
pub(super) struct Activity {
    pub trustline_count: usize,
    /// The first and the last booking time of each lift's entries.
    pub lift_periods: Vec<[Time; 2]>,
    pub invoice_times: Vec<Time>,
}

impl Activity {
    /// Reads the ledger in `data_directory`.
    pub fn read(data_directory: &Path) -> anyhow::Result<Self> {
        let ledger = Reader::open(data_directory)?;
        let trustline_count = ledger.read_trustlines()?.len();
        let (mut periods, mut invoice_times) = (BTreeMap::new(), Vec::new());
        for link in (0..).map(LinkId).take(trustline_count) {
            for stored in ledger.read_confirmed_entries(link, 1, i64::MAX as usize)? {
                let time = stored.entry.booked_at;
                let lift_id = match stored.entry.operation {
                    Operation::Reserve(reserve) => reserve.lift_id,
                    Operation::Settle(settle) => settle.lift_id,
                    Operation::Document(document) if document.get_kind() == DocumentKind::Invoice => {
                        invoice_times.push(time);
                        continue;
                    }
                    _ => continue,
                };
                let [start, end] = periods.entry(lift_id).or_insert([time; 2]);
                (*start, *end) = (time.min(*start), time.max(*end));
            }
        }
        Ok(Self { trustline_count, lift_periods: periods.into_values().collect(), invoice_times })
    }

    /// Returns the longest time for which a lift was open.
    pub fn get_max_lift_duration(&self) -> Duration {
        self.lift_periods.iter().map(|&[start, end]| end - start).max().unwrap_or_default()
    }

    /// Returns the number of lifts that were open at each of `times`.
    pub fn count_open_lifts(&self, times: impl Iterator<Item = Time>) -> impl Iterator<Item = usize> {
        let [starts, ends] = [0, 1].map(|index| {
            let mut bounds = Vec::from_iter(self.lift_periods.iter().map(|period| period[index]));
            bounds.sort_unstable();
            bounds
        });
        times.map(move |time| starts.partition_point(|&start| start <= time) - ends.partition_point(|&end| end <= time))
    }
}
