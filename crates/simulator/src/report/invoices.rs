//! What the clients got back, and how soon.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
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
    /// [`Latencies::online`] by the first second of the interval in which the invoices were due.
    pub latency_ms_by_second: BTreeMap<u64, Distribution>,
    /// The same by the host of either end, in a run on real processes.
    pub latency_ms_by_host: BTreeMap<usize, Distribution>,
    /// The parts of the latency, in a run on real processes.
    pub queues: Vec<QueueReport>,
}

/// Invoice latencies by the kind of trustline.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Latencies {
    /// All trustlines.
    pub all: Distribution,
    /// Trustlines with a hub at either end.
    pub hubs: Distribution,
    /// Trustlines without a hub.
    pub ordinary: Distribution,
    /// Trustlines with no faulted firm at either end.
    pub unfaulted: Distribution,
    /// Invoices that were due while neither firm had a fault.
    pub online: Distribution,
    /// The other invoices, from the first moment at which neither had one. That includes the restart and the redial.
    pub after_outage: Distribution,
    /// Both of those together.
    pub from_online: Distribution,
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
    /// The latency from the end of the faults that its firms had when it was due, if they had any.
    latency_after_outage: Option<Duration>,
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
        convert_to_ms(self.latency)
    }

    fn is_online(&self) -> bool {
        self.latency_after_outage.is_none()
    }
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

/// Returns the first time from `time_ms` on that is in none of `periods_ms`.
fn find_online_time<'a>(periods_ms: impl Iterator<Item = &'a Range<u64>> + Clone, mut time_ms: u64) -> u64 {
    while let Some(period_ms) = periods_ms.clone().find(|period_ms| period_ms.contains(&time_ms)) {
        time_ms = period_ms.end;
    }
    time_ms
}

impl InvoiceTally {
    /// Collects `results`. `faulted_firms` are firm indexes.
    pub fn new(workload: &Workload, results: &[InvoiceResult], faulted_firms: &BTreeSet<usize>) -> Self {
        let hubs = workload.find_hubs();
        let mut fault_periods_ms = vec![Vec::new(); workload.firms.len()];
        for fault in &workload.faults {
            fault_periods_ms[fault.firm].push(fault.time_ms..fault.time_ms + fault.duration_ms);
        }
        let invoice_results = results.iter().filter(|result| !workload.invoices[result.index].is_payment());
        let answers = invoice_results.map(|&InvoiceResult { index, outcome, latency }| {
            let invoice = &workload.invoices[index];
            let (firms, send_ms) = (workload.trustlines[invoice.trustline].firms, invoice.time_ms.unwrap_or(0));
            let offline_ms =
                find_online_time(firms.iter().flat_map(|&firm| &fault_periods_ms[firm]), send_ms) - send_ms;
            let latency_after_outage =
                (offline_ms > 0).then(|| round_latency(latency.saturating_sub(Duration::from_millis(offline_ms))));
            let [has_hub, is_faulted] = [&hubs, faulted_firms].map(|set| firms.iter().any(|firm| set.contains(firm)));
            let (latency, send_second) = (round_latency(latency), send_ms / 1000);
            Answer { latency, latency_after_outage, outcome, send_second, firms, has_hub, is_faulted }
        });
        Self(answers.collect())
    }

    /// Adds other invoices.
    pub fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns [`Latencies::online`] by the host of either end.
    pub fn group_by_host(&self, find_host: impl Fn(usize) -> usize) -> BTreeMap<usize, Distribution> {
        self.group_latencies(|answer| BTreeSet::from(answer.firms.map(&find_host)))
    }

    fn group_latencies<K: Ord, I: IntoIterator<Item = K>>(
        &self,
        list_keys: impl Fn(&Answer) -> I,
    ) -> BTreeMap<K, Distribution> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for answer in self.0.iter().filter(|answer| answer.is_online()) {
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
                online: self.measure_latencies(Answer::is_online),
                after_outage: self
                    .0
                    .iter()
                    .filter_map(|answer| answer.latency_after_outage)
                    .map(convert_to_ms)
                    .collect(),
                from_online: (self.0.iter())
                    .map(|answer| convert_to_ms(answer.latency_after_outage.unwrap_or(answer.latency)))
                    .collect(),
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
    use crate::workload::{Fault, FaultAction};

    #[test]
    fn latency_after_an_outage_counts_from_the_first_moment_with_both_firms_online() {
        let mut workload = generate_workload(&GenerateOptions::new(Shape::Uniform, 3, 1)).unwrap();
        let [first_firm, second_firm] = workload.trustlines[workload.invoices[0].trustline].firms;
        for (firm, time_ms) in [(second_firm, 1500), (first_firm, 1000), (first_firm, 2600)] {
            workload.faults.push(Fault { time_ms, action: FaultAction::Kill, firm, duration_ms: 1000 });
        }
        for (send_ms, latency_ms, expected) in [(1200, 1350, [0.0, 50.0, 50.0]), (2500, 30, [30.0, 0.0, 30.0])] {
            workload.invoices[0].time_ms = Some(send_ms);
            let result = InvoiceResult { index: 0, outcome: Saved, latency: Duration::from_millis(latency_ms) };
            let latencies = InvoiceTally::new(&workload, &[result], &BTreeSet::new()).build_report(0).latency_ms;
            assert_eq!([latencies.online.max, latencies.after_outage.max, latencies.from_online.max], expected);
        }
    }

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
