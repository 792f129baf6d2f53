//! What the clients got back, and how soon.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Distribution, QueueReport};
use crate::workload::Workload;

/// An invoice that is not saved this long after its send time counts as a timeout.
const INVOICE_TIMEOUT: Duration = Duration::from_secs(10);
/// A tally rounds each latency up to this many significant digits.
const LATENCY_DIGIT_COUNT: u32 = 3;
/// A longer live phase has intervals of several seconds in [`InvoiceReport::latency_ms_by_second`].
const MAX_INTERVAL_COUNT: u64 = 600;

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
#[serde(default)]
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
    /// The same by the first second of the interval in which they were due.
    pub latency_ms_by_second: BTreeMap<u64, Distribution>,
    /// The same by the host of either end, in a run on real processes.
    pub latency_ms_by_host: BTreeMap<usize, Distribution>,
    /// The parts of the latency, in a run on real processes.
    pub queues: Vec<QueueReport>,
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

/// What a report needs of one live invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Answer {
    latency: Duration,
    outcome: InvoiceOutcome,
    send_second: u64,
    firms: [usize; 2],
    has_hub: bool,
    is_faulted: bool,
}

/// The answers to live invoices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InvoiceTally(Vec<Answer>);

impl Answer {
    fn get_latency_ms(&self) -> f64 {
        self.latency.as_micros() as f64 / 1000.0
    }
}

impl InvoiceTally {
    /// Collects `results`. `faulted_firms` are firm indexes.
    pub fn new(workload: &Workload, results: &[InvoiceResult], faulted_firms: &BTreeSet<usize>) -> Self {
        let hubs = workload.find_hubs();
        let invoice_results = results.iter().filter(|result| !workload.invoices[result.index].is_payment());
        let answers = invoice_results.map(|&InvoiceResult { index, outcome, latency }| {
            let invoice = &workload.invoices[index];
            let (firms, send_second) =
                (workload.trustlines[invoice.trustline].firms, invoice.time_ms.unwrap_or(0) / 1000);
            let [has_hub, is_faulted] = [&hubs, faulted_firms].map(|set| firms.iter().any(|firm| set.contains(firm)));
            Answer { latency: round_latency(latency), outcome, send_second, firms, has_hub, is_faulted }
        });
        Self(answers.collect())
    }

    /// Adds other invoices.
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns the latencies by the host of either end.
    pub fn group_by_host(&self, find_host: impl Fn(usize) -> usize) -> BTreeMap<usize, Distribution> {
        self.group_latencies(|answer| BTreeSet::from(answer.firms.map(&find_host)))
    }

    fn group_latencies<K: Ord, I: IntoIterator<Item = K>>(
        &self,
        list_keys: impl Fn(&Answer) -> I,
    ) -> BTreeMap<K, Distribution> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for answer in &self.0 {
            list_keys(answer).into_iter().for_each(|key| groups.entry(key).or_default().push(answer.get_latency_ms()));
        }
        groups.into_iter().map(|(key, latencies)| (key, latencies.into_iter().collect())).collect()
    }

    fn count_outcomes(&self, outcome: InvoiceOutcome) -> usize {
        self.measure_latencies(|answer| answer.outcome == outcome).count
    }

    /// Summarizes the live invoices, and adds the number of refused ones in the backlog.
    pub fn build_report(&self, backlog_refused_count: usize) -> InvoiceReport {
        let is_timeout =
            |answer: &Answer| answer.outcome == InvoiceOutcome::Unanswered || answer.latency > INVOICE_TIMEOUT;
        let is_unsaved = |answer: &Answer| answer.outcome == InvoiceOutcome::Refused || is_timeout(answer);
        let interval = 1 + self.0.iter().map(|answer| answer.send_second).max().unwrap_or(0) / MAX_INTERVAL_COUNT;
        InvoiceReport {
            backlog_refused_count,
            saved_count: self.count_outcomes(InvoiceOutcome::Saved),
            refused_count: self.count_outcomes(InvoiceOutcome::Refused),
            timeout_count: self.measure_latencies(is_timeout).count,
            unsaved_count: self.measure_latencies(is_unsaved).count,
            latency_ms: Latencies {
                all: self.measure_latencies(|_| true),
                hubs: self.measure_latencies(|answer| answer.has_hub),
                ordinary: self.measure_latencies(|answer| !answer.has_hub),
                unfaulted: self.measure_latencies(|answer| !answer.is_faulted),
            },
            latency_ms_by_second: self.group_latencies(|answer| [answer.send_second / interval * interval]),
            ..InvoiceReport::default()
        }
    }

    fn measure_latencies(&self, is_included: impl Fn(&Answer) -> bool) -> Distribution {
        self.0.iter().filter(|answer| is_included(answer)).map(Answer::get_latency_ms).collect()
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
        assert_eq!(report.latency_ms_by_second, [(0, report.latency_ms.all)].into());
        assert_eq!([tally.group_by_host(|_| 7).len(), tally.group_by_host(|firm| firm).len()], [1, 2]);
    }
}
