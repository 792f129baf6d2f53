//! The result of one run, on real processes or in the simulator.

mod central;
mod cycles;
mod days;
mod invoices;
mod queues;
mod score;
mod text;
mod time_use;
mod traffic;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
pub use central::BalanceChanges;
pub use cycles::{CycleInvoice, CycleReport, list_cycle_invoices};
pub use days::{DayScore, DayTally};
pub use invoices::{InvoiceOutcome, InvoiceReport, InvoiceResult, InvoiceTally, Latencies};
pub use queues::{QueueReport, QueueTimes, summarize_queues};
pub use score::{
    CommittedLift, LiftIndex, PastBalances, Sample, ScorePoint, ScoreReport, compute_balances_at, compute_percent,
    index_lifts,
};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
pub use time_use::{HostTimeline, Phase, TimeUseReport, UsageSample};
pub use traffic::{NodeCounters, SilenceReport, TrafficReport, TrafficTally};

use crate::checker::{HistoryReport, MAX_CLEARING_SECONDS, MAX_CLEARING_TIME, Promise, SplitFirm, Violation};
use crate::workload::Workload;

/// A report lists at most this many violations of each promise, and this many splits.
const MAX_LISTED_COUNT: usize = 100;

/// Everything that a run measured and checked. Its `Display` form is a summary for a terminal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// The size of the workload.
    pub workload: WorkloadSummary,
    /// The promises that were checked.
    pub promises: BTreeMap<Promise, PromiseResult>,
    /// How much debt was cancelled, and when.
    pub score: ScoreReport,
    /// What the clients got back.
    pub invoices: InvoiceReport,
    /// The lifts in the logs.
    pub lifts: LiftReport,
    /// How long new cycles waited.
    pub new_cycles: CycleReport,
    /// Messages and commits since clearing was switched on.
    pub traffic: TrafficReport,
    /// `None` if the run ended before the network fell silent.
    pub silence: Option<SilenceReport>,
    /// `None` in the simulator.
    pub resources: Option<ResourceReport>,
    /// `None` in the simulator.
    pub time_use: Option<TimeUseReport>,
    /// The failures of whole hosts.
    pub hosts: HostReport,
    /// The wall-clock duration of each phase, in order.
    pub phase_seconds: Vec<(String, f64)>,
    /// Failures other than broken promises, such as a node that exited or a missed target.
    pub errors: Vec<String>,
}

/// The size of a [`Workload`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct WorkloadSummary {
    /// The number of firms.
    pub firm_count: usize,
    /// The number of trustlines.
    pub trustline_count: usize,
    /// The number of invoices without a send time.
    pub backlog_invoice_count: usize,
    /// The number of invoices with a send time.
    pub live_invoice_count: usize,
    /// The number of faults.
    pub fault_count: usize,
    /// The two firms of each further trustline that cannot connect. Its debt counts towards the optimum.
    pub unconnected_trustlines: Vec<[String; 2]>,
}

/// The result of checking one promise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PromiseResult {
    /// The number of violations. The promise holds if it is zero, unless it is `undecided`.
    pub violation_count: usize,
    /// The run was stopped before the promise was due.
    pub undecided: bool,
    /// The first violations.
    pub violations: Vec<String>,
}

/// The lifts of a run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LiftReport {
    /// Lifts that committed every edge.
    pub committed_count: u64,
    /// Lifts that aborted every edge that they reserved.
    pub aborted_count: u64,
    /// The mean hop count of the committed lifts.
    pub mean_hop_count: f64,
    /// The hops of the committed lifts for each live invoice, including those that cleared a backlog.
    pub hops_per_live_invoice: Option<f64>,
    /// The share of the amount that lifts cancelled which later lifts restored.
    pub restored_percent: f64,
    /// The committed lifts by hop count.
    pub counts_by_hop_count: BTreeMap<u16, u64>,
    /// The longest time from a `reserve` entry to its `settle` entry.
    pub oldest_reservation_seconds: f64,
    /// The longest time to the `settle` or `unlock` entry on the trustlines with no faulted firm at either end, if it was measured.
    /// It includes loops of over 12 hops and loops with several faulted firms, which have no bound of 10 s.
    pub oldest_unfaulted_reservation_seconds: Option<f64>,
    /// The number of times that a lift changed a firm's net position, including those that P3 allows.
    pub split_count: usize,
    /// The first splits.
    pub splits: Vec<SplitFirm>,
}

/// What the node processes used.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ResourceReport {
    /// The CPU time of all nodes since clearing was switched on.
    pub total_cpu_seconds: f64,
    /// That CPU time for each node.
    pub cpu_seconds: Distribution,
    /// The private memory of each node that is not a hub, at the end of the run.
    pub ordinary_private_megabytes: Distribution,
    /// The same for each hub.
    pub hub_private_megabytes: Distribution,
    /// The peak resident memory of the harness on each host, before the coordinator builds the report.
    pub harness_peak_megabytes: Distribution,
}

/// The failures of whole hosts in a run on real processes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct HostReport {
    /// The hosts that were down, paused or cut off for a while, and came back.
    pub faulted_count: usize,
    /// The hosts that the run continued without. Their logs were checked only as their peers have them.
    pub lost_indexes: Vec<usize>,
    /// The share of the trustlines that was not synced when clearing was switched on.
    pub initially_unsynced_percent: f64,
    /// The trustlines whose hosts could not reach each other at the end.
    pub partitioned_trustline_count: usize,
    /// The lifts through those hosts and trustlines that still have an open reservation.
    pub interrupted_lift_count: usize,
}

/// Exact percentiles of a list of values. All are zero for an empty list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    /// The number of values.
    pub count: usize,
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The largest value.
    pub max: f64,
}

impl FromIterator<f64> for Distribution {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let mut values: Vec<_> = values.into_iter().collect();
        values.sort_unstable_by(f64::total_cmp);
        let count = values.len();
        let ranks = [50, 99, 100].map(|percent| (percent * count).div_ceil(100));
        let [p50, p99, max] = ranks.map(|rank| values[..rank].last().copied().unwrap_or(0.0));
        Self { count, p50, p99, max }
    }
}

impl WorkloadSummary {
    /// Counts the contents of `workload`.
    pub fn new(workload: &Workload) -> Self {
        Self {
            firm_count: workload.firms.len(),
            trustline_count: workload.trustlines.len(),
            backlog_invoice_count: workload.get_backlog().len(),
            live_invoice_count: workload.get_live_invoices().iter().filter(|invoice| !invoice.is_payment()).count(),
            fault_count: workload.faults.len(),
            unconnected_trustlines: (workload.list_unconnected_debts())
                .map(|debt| [debt.debtor, debt.creditor].map(|firm| workload.firms[firm].id.clone()))
                .collect(),
        }
    }
}

impl Report {
    /// Starts a report with the workload's size, the lifts, and the results for P1 to P4.
    pub fn new(workload: WorkloadSummary, history: &HistoryReport) -> Self {
        let counts = &history.committed_lift_counts;
        let committed_count = counts.values().sum::<u64>();
        let edge_count = counts.iter().map(|(&hop_count, count)| u64::from(hop_count) * count).sum::<u64>();
        let (live_invoice_count, cancelled_amount) =
            (workload.live_invoice_count, history.lifted_amount + history.restored_amount);
        let mut report = Self {
            workload,
            promises: [Promise::P1, Promise::P2, Promise::P3, Promise::P4].map(|key| (key, Default::default())).into(),
            lifts: LiftReport {
                committed_count,
                aborted_count: history.aborted_lift_count,
                mean_hop_count: edge_count as f64 / committed_count.max(1) as f64,
                hops_per_live_invoice: (live_invoice_count > 0).then(|| edge_count as f64 / live_invoice_count as f64),
                restored_percent: compute_percent(history.restored_amount, cancelled_amount.max(Amount(1))),
                counts_by_hop_count: counts.clone(),
                oldest_reservation_seconds: history.longest_reservation.as_secs_f64(),
                oldest_unfaulted_reservation_seconds: None,
                split_count: history.splits.len(),
                splits: history.splits.iter().take(MAX_LISTED_COUNT).copied().collect(),
            },
            ..Self::default()
        };
        history.violations.iter().for_each(|violation| report.add_violation(violation.clone()));
        report
    }

    /// Records a broken promise.
    pub fn add_violation(&mut self, violation: Violation) {
        let result = self.promises.entry(violation.promise).or_default();
        result.violation_count += 1;
        if result.violations.len() < MAX_LISTED_COUNT {
            result.violations.push(violation.message);
        }
    }

    /// Checks P5 against [`Report::score`] and [`Report::silence`], after the score's clock has run for `duration`.
    pub fn check_progress(&mut self, duration: Duration) {
        let result = self.promises.entry(Promise::P5).or_default();
        let problem = match self.score.seconds_to_90_percent {
            Some(seconds) if seconds <= MAX_CLEARING_TIME.as_secs_f64() => return,
            Some(seconds) => format!(
                "cancelling 90% of the optimum took {seconds:.0} s, which is more than {MAX_CLEARING_SECONDS} s"
            ),
            None if self.silence.is_none() && duration < MAX_CLEARING_TIME => return result.undecided = true,
            None => format!("the run ended with {:.2}% of the optimum cancelled, below 90%", self.score.percent),
        };
        self.add_violation(Violation::new(Promise::P5, problem));
    }

    /// Returns whether every checked promise holds and there is no other failure.
    pub fn is_success(&self) -> bool {
        self.errors.is_empty() && self.promises.values().all(|result| result.violation_count == 0)
    }

    /// Writes the report to `path` as JSON.
    pub fn write(&self, path: &Path) -> anyhow::Result<()> {
        let json = serde_json::to_string_pretty(self)? + "\n";
        std::fs::write(path, json).with_context(|| format!("cannot write the report to {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::Time;

    use super::*;
    use crate::checker::get_run_deadline;

    #[test]
    fn the_latency_of_the_last_invoice_does_not_leave_p5_undecided() {
        let (sent_at, saved_at, mut report) = (Time(0), Time(20_000), Report::default());
        report.check_progress(get_run_deadline(sent_at, saved_at, MAX_CLEARING_TIME) - saved_at);
        assert!(!report.is_success());
    }

    #[test]
    fn percentiles_use_the_nearest_rank() {
        let distribution: Distribution = (1..=200).rev().map(f64::from).collect();
        assert_eq!(distribution, Distribution { count: 200, p50: 100.0, p99: 198.0, max: 200.0 });
        assert_eq!(Distribution::from_iter([]), Distribution::default());
    }

    #[test]
    fn slow_or_incomplete_clearing_breaks_p5() {
        for (seconds_to_90_percent, is_success) in [(Some(600.0), true), (Some(601.0), false), (None, false)] {
            let mut report = Report::default();
            report.score.seconds_to_90_percent = seconds_to_90_percent;
            report.check_progress(Duration::from_secs(601));
            assert_eq!(report.is_success(), is_success);
        }
    }

    #[test]
    fn a_run_that_stops_early_leaves_p5_undecided_unless_it_is_silent() {
        for (seconds, is_silent, expected) in
            [(599, false, (true, 0)), (599, true, (false, 1)), (600, false, (false, 1))]
        {
            let mut report = Report { silence: is_silent.then(SilenceReport::default), ..Report::default() };
            report.check_progress(Duration::from_secs(seconds));
            let result = &report.promises[&Promise::P5];
            assert_eq!((result.undecided, result.violation_count), expected);
        }
    }
}
