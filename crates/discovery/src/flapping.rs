//! The detection of links that keep failing, as those of a node in a restart loop do.
//!
//! The plan of a failed link is retained, and lifts wait for it. Each failure would renew both, so they would never end.

use std::collections::BTreeMap;

use sinbrook_ledger::{LinkId, Time};

use crate::config::*;

/// Outages of one link with only short epochs between them.
#[derive(Debug)]
struct OutageSeries {
    first_outage_at: Time,
    outage_count: u32,
    /// The start of the link's current epoch.
    epoch_start: Time,
}

/// The last series of outages of each link.
#[derive(Debug, Default)]
pub struct FlapDetector {
    series: BTreeMap<LinkId, OutageSeries>,
}

impl FlapDetector {
    pub fn handle_link_up(&mut self, now: Time, link: LinkId) {
        self.series.entry(link).and_modify(|series| series.epoch_start = now);
    }

    /// Takes an outage of `link`, and returns whether the link has been failing for longer than lifts wait for one outage.
    pub fn handle_outage(&mut self, now: Time, link: LinkId) -> bool {
        let last_series = self.series.remove(&link).filter(|series| now - series.epoch_start < FLAP_INTERVAL);
        let (first_outage_at, outage_count) =
            last_series.map_or((now, 1), |series| (series.first_outage_at, series.outage_count.saturating_add(1)));
        self.series.insert(link, OutageSeries { first_outage_at, outage_count, epoch_start: now });
        outage_count >= MIN_FLAP_COUNT && now - first_outage_at >= ABSENCE_WAIT
    }
}
