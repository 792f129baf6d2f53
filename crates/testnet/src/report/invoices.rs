//! What the clients got back, and how soon.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Distribution;
use crate::workload::Workload;

/// An invoice that is not saved this long after its send time counts as a timeout.
const INVOICE_TIMEOUT: Duration = Duration::from_secs(10);
/// A tally rounds each latency up to this many significant digits.
const LATENCY_DIGIT_COUNT: u32 = 3;

/// The last answer to an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum InvoiceOutcome {
    /// Both ends have it.
    Saved,
    /// The node refused it.
    Refused,
    /// It was still queued, or the node did not answer, when the run ended.
    Unanswered,
}

/// What became of one live invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvoiceResult {
    /// The index in [`Workload::invoices`].
    pub index: usize,
    /// The last answer.
    pub outcome: InvoiceOutcome,
    /// The time from the scheduled send time to that answer, including retries.
    pub latency: Duration,
}

/// What the clients got back.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InvoiceReport {
    /// Backlog invoices that were refused.
    pub backlog_refused_count: usize,
    /// Live invoices that were saved.
    pub saved_count: usize,
    /// Live invoices that were refused.
    pub refused_count: usize,
    /// Live invoices that got no final answer within 10 s. The latencies include them.
    pub timeout_count: usize,
    /// Live invoices that were not saved 10 s after their send time, whether refused or late.
    pub unsaved_count: usize,
    /// The latency of the live invoices.
    pub latency_ms: Latencies,
}

/// Invoice latencies by the kind of trustline.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    /// All trustlines.
    pub all: Distribution,
    /// Trustlines with a hub at either end.
    pub hubs: Distribution,
    /// Trustlines without a hub.
    pub ordinary: Distribution,
    /// Trustlines with no faulted firm at either end.
    pub unfaulted: Distribution,
}

impl InvoiceResult {
    /// Returns the time of the last answer, from the start of the live phase.
    pub fn get_answer_time(&self, workload: &Workload) -> Duration {
        Duration::from_millis(workload.invoices[self.index].time_ms.unwrap_or(0)) + self.latency
    }
}

/// The live invoices that a report does not tell apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Bucket {
    latency: Duration,
    outcome: InvoiceOutcome,
    has_hub: bool,
    is_faulted: bool,
}

/// A histogram of the answers to live invoices, whose size does not grow with their number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvoiceTally(BTreeMap<Bucket, usize>);

impl InvoiceTally {
    /// Counts `results`. `faulted_firms` are firm indexes.
    pub fn new(workload: &Workload, results: &[InvoiceResult], faulted_firms: &BTreeSet<usize>) -> Self {
        let (hubs, mut counts) = (workload.find_hubs(), BTreeMap::new());
        for &InvoiceResult { index, outcome, latency } in results {
            let firms = workload.trustlines[workload.invoices[index].trustline].firms;
            let [has_hub, is_faulted] = [&hubs, faulted_firms].map(|set| firms.iter().any(|firm| set.contains(firm)));
            *counts.entry(Bucket { latency: round_latency(latency), outcome, has_hub, is_faulted }).or_default() += 1;
        }
        Self(counts)
    }

    /// Adds the counts of other invoices.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(bucket, count)| *self.0.entry(bucket).or_default() += count);
    }

    fn count_outcomes(&self, outcome: InvoiceOutcome) -> usize {
        self.measure_latencies(|bucket| bucket.outcome == outcome).count
    }

    /// Summarizes the live invoices, and adds the number of refused ones in the backlog.
    pub fn build_report(&self, backlog_refused_count: usize) -> InvoiceReport {
        let is_timeout =
            |bucket: &Bucket| bucket.outcome == InvoiceOutcome::Unanswered || bucket.latency > INVOICE_TIMEOUT;
        let is_unsaved = |bucket: &Bucket| bucket.outcome == InvoiceOutcome::Refused || is_timeout(bucket);
        InvoiceReport {
            backlog_refused_count,
            saved_count: self.count_outcomes(InvoiceOutcome::Saved),
            refused_count: self.count_outcomes(InvoiceOutcome::Refused),
            timeout_count: self.measure_latencies(is_timeout).count,
            unsaved_count: self.measure_latencies(is_unsaved).count,
            latency_ms: Latencies {
                all: self.measure_latencies(|_| true),
                hubs: self.measure_latencies(|bucket| bucket.has_hub),
                ordinary: self.measure_latencies(|bucket| !bucket.has_hub),
                unfaulted: self.measure_latencies(|bucket| !bucket.is_faulted),
            },
        }
    }

    fn measure_latencies(&self, is_included: impl Fn(&Bucket) -> bool) -> Distribution {
        let buckets = self.0.iter().filter(|(bucket, _)| is_included(bucket));
        let counts: Vec<_> =
            buckets.map(|(bucket, &count)| (bucket.latency.as_micros() as f64 / 1000.0, count)).collect();
        Distribution::from_histogram(&counts)
    }
}

fn round_latency(latency: Duration) -> Duration {
    let microseconds = latency.as_micros() as u64;
    let digit_count = microseconds.max(1).ilog10() + 1;
    Duration::from_micros(microseconds.next_multiple_of(10_u64.pow(digit_count.saturating_sub(LATENCY_DIGIT_COUNT))))
}

#[cfg(test)]
mod tests {
    use super::InvoiceOutcome::{Refused, Saved, Unanswered};
    use super::*;
    use crate::generate::{GenerateOptions, Shape, generate_workload};

    #[test]
    fn an_invoice_that_is_both_late_and_refused_is_unsaved_once() {
        let workload = generate_workload(&GenerateOptions::new(Shape::Uniform, 3, 1)).unwrap();
        let mut tally = InvoiceTally::default();
        for (outcome, microseconds) in [
            (Saved, 10_000_000),
            (Saved, 10_000_001),
            (Refused, 1231),
            (Refused, 1231),
            (Refused, 11_000_000),
            (Unanswered, 5),
        ] {
            let result = InvoiceResult { index: 0, outcome, latency: Duration::from_micros(microseconds) };
            tally.merge(InvoiceTally::new(&workload, &[result], &BTreeSet::new()));
        }
        let report = tally.build_report(0);
        assert_eq!(
            (report.saved_count, report.refused_count, report.timeout_count, report.unsaved_count),
            (2, 3, 3, 5)
        );
        assert_eq!(report.latency_ms.all, Distribution { count: 6, p50: 1.24, p99: 11_000.0, max: 11_000.0 });
    }
}
