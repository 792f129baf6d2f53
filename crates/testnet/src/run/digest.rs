//! What each host sends the coordinator at the end, and how that becomes one report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::checker::{LiftEdge, LogSummary, Shard, ShardReport};
use sinbrook_simulator::report::{
    BalanceChanges, CycleInvoice, CycleReport, DayTally, HostTimeline, InvoiceOutcome, InvoiceResult, InvoiceTally,
    LiftIndex, PastBalances, QueueTimes, Report, ResourceReport, Sample, ScoreReport, SilenceReport, TimeUseReport,
    TrafficTally, index_lifts, list_cycle_invoices, summarize_queues,
};
use sinbrook_simulator::workload::{Workload, compute_total_debt};

use super::journal::HostSample;
use super::monitor::NodeUsage;
use super::plan::{CheckPlan, FirmFaults};
use super::snapshot::StartingPoint;
use crate::network::Share;

const TIMELINE_RESOLUTION: Duration = Duration::from_millis(100);

/// One host's measurements.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct HostDigest {
    pub backlog_refused_count: usize,
    /// See [`Workload::count_unjustified_refusals`].
    pub unjustified_refusal_count: usize,
    pub usages: Vec<NodeUsage>,
    pub traffic: TrafficTally,
    pub samples: Vec<HostSample>,
    pub timeline: HostTimeline,
    pub queue_times: Vec<QueueTimes>,
    pub poll_period: Duration,
    /// When a sample last differed from the one before, within the measured phase.
    pub last_change: Time,
    pub silence: Option<SilenceReport>,
    /// The host was down, paused or cut off for a while.
    pub has_outage: bool,
    /// The peak resident memory of the harness.
    pub peak_bytes: u64,
}

/// The totals of some hosts' logs, invoices and shards.
#[derive(Default, Serialize, Deserialize)]
pub struct LogDigest {
    invoices: InvoiceTally,
    /// The live invoices without a final answer whose trustline is not disconnected for good.
    unanswered_count: usize,
    changes: BalanceChanges,
    days: DayTally,
    cycle_invoices: Vec<CycleInvoice>,
    /// The balances without any lift. A backlog run leaves them out, because they equal `cutoff_balances`.
    invoiced_balances: PastBalances,
    /// The balances at [`CheckPlan::get_cutoff`].
    cutoff_balances: PastBalances,
    /// The sum of the receivables that the nodes showed at the end.
    shown_debt: Amount,
    /// The sum of the lifted amounts that they showed, in which each edge counts twice.
    shown_lifted_amount: Amount,
    /// The firm and the change of its net position for each split that they showed.
    shown_splits: Vec<(usize, Amount)>,
    shards: ShardReport,
    /// The amount lifted in each step of the timeline.
    lifted_amounts: BTreeMap<u32, Amount>,
    longest_unfaulted_reservation: Option<Duration>,
}

impl LogDigest {
    /// Sums one host's live invoices and `summaries`.
    pub fn new(
        workload: &Workload,
        plan: &CheckPlan,
        faults: &FirmFaults,
        results: &[InvoiceResult],
        summaries: &[LogSummary],
    ) -> Self {
        let unanswered_results = results.iter().filter(|result| result.outcome == InvoiceOutcome::Unanswered);
        let pairs =
            unanswered_results.map(|result| workload.trustlines[workload.invoices[result.index].trustline].firms);
        // A lost node shows nothing, so its ends count with the values of their logs.
        let lost_ends = summaries.iter().filter(|summary| faults.lost.firms.contains(&summary.firm));
        let lost_trustlines = summaries
            .iter()
            .filter(|summary| [summary.firm, summary.peer].iter().any(|firm| faults.lost.firms.contains(firm)));
        let lost_edges = lost_trustlines.flat_map(|summary| &summary.lift_edges);
        Self {
            invoices: InvoiceTally::new(workload, results, &faults.faulted_firms),
            unanswered_count: pairs.filter(|pair| !faults.lost.is_disconnected(pair.map(|firm| firm as u32))).count(),
            changes: BalanceChanges::new(workload, results),
            days: DayTally::new(workload, &plan.days, summaries, plan.start),
            cycle_invoices: list_cycle_invoices(workload, results, summaries, plan.start),
            invoiced_balances: plan
                .last_saved_at
                .map(|_| PastBalances::new(summaries, Time::default()))
                .unwrap_or_default(),
            cutoff_balances: PastBalances::new(summaries, plan.get_cutoff()),
            shown_debt: lost_ends.map(|summary| summary.balance.max(Amount::ZERO)).sum(),
            shown_lifted_amount: lost_edges.map(LiftEdge::get_lifted_amount).sum(),
            ..Self::default()
        }
    }

    /// Adds what some nodes showed at rest.
    pub fn add_polls(&mut self, receivable: Amount, lifted_amount: Amount, splits: Vec<(usize, Amount)>) {
        self.shown_debt += receivable;
        self.shown_lifted_amount += lifted_amount;
        self.shown_splits.extend(splits);
    }

    /// Checks this host's `shard`, and returns the digest with the result.
    pub fn add_shard(mut self, shard: Shard, plan: &CheckPlan, faults: &FirmFaults) -> Self {
        let lifts = index_lifts(&shard.lift_parts);
        self.cutoff_balances.complete_lifts(&shard.lift_parts, &lifts, plan.get_cutoff());
        self.days.complete_lifts(&plan.days, &shard.lift_parts, &lifts, plan.start);
        let late_reservations = faults.outages.check_resolution(&shard.lift_parts, faults.history.healed_at);
        let mut digest = Self {
            lifted_amounts: sum_lifts_by_step(&lifts, plan.get_cutoff(), plan.get_clock_start()),
            longest_unfaulted_reservation: measure_unfaulted_reservations(&shard.lift_parts, &faults.faulted_firms),
            shards: shard.check_history(&faults.history, &faults.lost),
            ..self
        };
        digest.shards.history.violations.extend(late_reservations);
        digest
    }

    fn merge(mut self, other: Self) -> Self {
        self.invoices.merge(other.invoices);
        self.unanswered_count += other.unanswered_count;
        self.changes.merge(other.changes);
        self.days.merge(other.days);
        self.cycle_invoices.extend(other.cycle_invoices);
        self.invoiced_balances.merge(other.invoiced_balances);
        self.cutoff_balances.merge(other.cutoff_balances);
        self.add_polls(other.shown_debt, other.shown_lifted_amount, other.shown_splits);
        self.shards.merge(other.shards);
        other
            .lifted_amounts
            .into_iter()
            .for_each(|(step, amount)| *self.lifted_amounts.entry(step).or_default() += amount);
        self.longest_unfaulted_reservation =
            self.longest_unfaulted_reservation.max(other.longest_unfaulted_reservation);
        self
    }

    /// Returns an error if the last polls disagree with the logs.
    fn compare_polls_with_logs(&self) -> Option<String> {
        let (debt, lifted_amount, history) =
            (self.shown_debt, Amount(self.shown_lifted_amount.0 / 2), &self.shards.history);
        ((debt, lifted_amount) != (history.total_debt, history.lifted_amount)).then(|| {
            format!(
                "the nodes show {debt} of debt and {lifted_amount} lifted, but their logs have {} and {}",
                history.total_debt, history.lifted_amount
            )
        })
    }

    /// Returns an error unless the nodes show exactly the splits that the logs have, except those of lost firms.
    fn compare_splits_with_logs(&self, is_lost: impl Fn(usize) -> bool) -> Option<String> {
        let mut shown = self.shown_splits.clone();
        let mut logged: Vec<_> =
            self.shards.history.splits.iter().map(|split| (split.firm as usize, split.gain)).collect();
        logged.retain(|&(firm, _)| !is_lost(firm));
        shown.sort_unstable();
        logged.sort_unstable();
        (shown != logged).then(|| {
            format!("the {} splits that the nodes show differ from the {} in their logs", shown.len(), logged.len())
        })
    }
}

/// The digests of all hosts that are not lost.
pub struct RunDigest {
    pub plan: CheckPlan,
    hosts: Vec<HostDigest>,
    logs: LogDigest,
}

impl RunDigest {
    pub fn new(plan: CheckPlan, digests: Vec<(HostDigest, LogDigest)>) -> Self {
        let (hosts, logs): (Vec<_>, Vec<_>) = digests.into_iter().unzip();
        Self { plan, hosts, logs: logs.into_iter().fold(LogDigest::default(), LogDigest::merge) }
    }

    /// Builds the report without the score, the traffic and P5.
    pub fn build_report(&self, share: &Share) -> Report {
        let Self { plan, hosts, logs } = self;
        let mut report = Report::new(share.summary.clone(), &logs.shards.history);
        report.lifts.oldest_unfaulted_reservation_seconds =
            logs.longest_unfaulted_reservation.map(|duration| duration.as_secs_f64());
        report.invoices = logs.invoices.build_report(hosts.iter().map(|host| host.backlog_refused_count).sum());
        report.invoices.latency_ms_by_host = logs.invoices.group_by_host(|firm| share.hosts.find_host(firm));
        report.invoices.queues = summarize_queues(hosts.iter().flat_map(|host| &host.queue_times).copied().collect());
        report.new_cycles = CycleReport::new(&logs.cycle_invoices);
        report.silence = merge_silence(hosts, plan.get_clock_start());
        report.resources = Some(summarize_usage(hosts, &share.workload.find_hubs()));
        report.hosts.faulted_count = hosts.iter().filter(|host| host.has_outage).count();
        report.hosts.partitioned_trustline_count = plan.partitioned_trustlines.len();
        report.hosts.interrupted_lift_count = logs.shards.interrupted_lift_count;
        for (&host, error) in share.hosts.lost_hosts.borrow().iter() {
            report.hosts.lost_indexes.push(host);
            let error = error.as_deref().unwrap_or("lost, so its ledgers and its clients' answers are not checked");
            report.errors.push(format!("host {host}: {error}"));
        }
        // The two ends of a partitioned trustline may show different totals.
        report.errors.extend(logs.compare_polls_with_logs().filter(|_| plan.partitioned_trustlines.is_empty()));
        report.errors.extend(logs.compare_splits_with_logs(|firm| share.hosts.is_firm_lost(firm)));
        let count = logs.unanswered_count;
        report.errors.extend((count > 0).then(|| format!("{count} live invoices got no final answer")));
        let count: usize = hosts.iter().map(|host| host.unjustified_refusal_count).sum();
        report
            .errors
            .extend((count > 0).then(|| format!("{count} invoices were refused although their limits cover them")));
        report
    }

    /// Adds the score and the traffic to `report`.
    pub fn add_score(&self, report: &mut Report, share: &Share, backlog: Option<StartingPoint>) {
        let (Self { plan, hosts, logs }, workload) = (self, &share.workload);
        let mut balances = logs.cutoff_balances.sum_balances(workload);
        let cancelled = compute_total_debt(&balances) - logs.shards.history.total_debt;
        // The backlog of a disconnected trustline counts against the score, also if it was never saved.
        for (index, trustline) in workload.trustlines.iter().enumerate().filter(|_| plan.last_saved_at.is_none()) {
            let is_lost = trustline.firms.iter().any(|&firm| share.hosts.is_firm_lost(firm));
            if is_lost || plan.partitioned_trustlines.contains(&index) {
                balances[index] = share.backlog_balances[index];
            }
        }
        let debt_before = compute_total_debt(&balances);
        let samples = build_timeline(&logs.lifted_amounts, hosts, debt_before - cancelled, plan.get_clock_start());
        let optimum = StartingPoint::new(workload, balances, backlog).optimum;
        report.score = ScoreReport::from_optimum(debt_before, optimum, &samples);
        if plan.last_saved_at.is_some() {
            report.score.set_hindsight(workload, &logs.invoiced_balances.sum_balances(workload), &logs.changes);
        }
        logs.days.set_scores(&mut report.score, workload, &plan.days, &share.backlog_balances);
        let traffic: TrafficTally = hosts.iter().map(|host| host.traffic.clone()).sum();
        report.traffic = traffic.build_report(workload, report);
        let timelines = hosts.iter().map(|host| host.timeline.clone()).collect();
        report.time_use = Some(TimeUseReport::new(timelines, report.score.seconds_to_90_percent));
    }
}

/// Returns the longest time for which a reservation was locked between two firms that had no fault, in a run with faults.
fn measure_unfaulted_reservations(summaries: &[LogSummary], faulted_firms: &BTreeSet<usize>) -> Option<Duration> {
    let is_unfaulted = |summary: &&LogSummary| {
        [summary.firm, summary.peer].iter().all(|&firm| !faulted_firms.contains(&(firm as usize)))
    };
    let edges = summaries.iter().filter(is_unfaulted).flat_map(|summary| &summary.lift_edges);
    let durations = edges.filter_map(LiftEdge::get_lock_duration);
    durations.max().filter(|_| !faulted_firms.is_empty())
}

fn get_timeline_step(elapsed: Duration) -> u32 {
    elapsed.as_micros().div_ceil(TIMELINE_RESOLUTION.as_micros()) as u32
}

/// Sums the lifts that first settled after `cutoff`.
///
/// A lift counts when its last `settle` entry is booked. By then its other edges are usually at both ends.
fn sum_lifts_by_step(lifts: &LiftIndex, cutoff: Time, clock_start: Time) -> BTreeMap<u32, Amount> {
    let mut amounts = BTreeMap::new();
    for lift in lifts.values().filter(|lift| lift.first_settled_at > cutoff) {
        *amounts.entry(get_timeline_step(lift.last_settled_at - clock_start)).or_default() += lift.amount;
    }
    amounts
}

/// Returns the debt and the message count over time.
fn build_timeline(
    lifted_amounts: &BTreeMap<u32, Amount>,
    hosts: &[HostDigest],
    final_debt: Amount,
    clock_start: Time,
) -> Vec<Sample> {
    // The amount lifted and the messages sent in each step.
    let mut increments = BTreeMap::from([(0, (Amount::ZERO, 0))]);
    increments.extend(lifted_amounts.iter().map(|(&step, &amount)| (step, (amount, 0))));
    for host in hosts {
        let mut previous_count = 0;
        for sample in &host.samples {
            // The polls in a sample are half a period old on average.
            let step = get_timeline_step(sample.time - host.poll_period / 2 - clock_start);
            increments.entry(step).or_default().1 += sample.message_count.saturating_sub(previous_count);
            previous_count = sample.message_count;
        }
    }
    let mut total_debt = final_debt + lifted_amounts.values().copied().sum();
    let mut message_count = 0;
    let samples = increments.into_iter().map(|(step, (amount, count))| {
        total_debt -= amount;
        message_count += count;
        Sample { elapsed: TIMELINE_RESOLUTION * step, total_debt, message_count }
    });
    samples.collect()
}

fn merge_silence(hosts: &[HostDigest], clock_start: Time) -> Option<SilenceReport> {
    hosts.iter().try_fold(SilenceReport::default(), |total, host| {
        let silence = host.silence?;
        Some(SilenceReport {
            seconds_to_silence: total.seconds_to_silence.max((host.last_change - clock_start).as_secs_f64()),
            observed_seconds: silence.observed_seconds,
            message_count: total.message_count + silence.message_count,
            cpu_seconds: total.cpu_seconds + silence.cpu_seconds,
        })
    })
}

fn summarize_usage(hosts: &[HostDigest], hubs: &BTreeSet<usize>) -> ResourceReport {
    let usages = hosts.iter().flat_map(|host| &host.usages);
    let cpu_seconds = usages.clone().map(|usage| usage.cpu_time.as_secs_f64());
    let [ordinary_private_megabytes, hub_private_megabytes] = [false, true].map(|is_hub| {
        let included = usages.clone().filter(|usage| hubs.contains(&usage.firm) == is_hub);
        included.filter_map(|usage| usage.private_bytes).map(|bytes| bytes as f64 / 1e6).collect()
    });
    ResourceReport {
        total_cpu_seconds: cpu_seconds.clone().sum(),
        cpu_seconds: cpu_seconds.collect(),
        ordinary_private_megabytes,
        hub_private_megabytes,
        harness_peak_megabytes: hosts.iter().map(|host| host.peak_bytes as f64 / 1e6).collect(),
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_simulator::checker::{LiftKey, SplitFirm};
    use sinbrook_simulator::report::CommittedLift;

    use super::*;

    #[test]
    fn timeline_counts_a_lift_at_its_last_edge_and_corrects_the_age_of_polls() {
        let get_time = |seconds: i64| Time(seconds * 1_000_000);
        let lifts = [(0, 2, 7), (2, 4, 60), (3, 3, 40)].map(|(first, last, amount)| {
            let lift = CommittedLift {
                first_settled_at: get_time(first),
                last_settled_at: get_time(last),
                amount: Amount(amount),
            };
            (LiftKey(amount as u64), lift)
        });
        let samples = [(4, 10), (5, 30)].map(|(seconds, message_count)| HostSample {
            time: get_time(seconds),
            message_count,
            ..HostSample::default()
        });
        let digest =
            HostDigest { samples: samples.into(), poll_period: Duration::from_secs(2), ..HostDigest::default() };
        let lifted_amounts = sum_lifts_by_step(&lifts.into(), get_time(1), get_time(1));
        let timeline = build_timeline(&lifted_amounts, &[digest], Amount(900), get_time(1));
        let points: Vec<_> = timeline
            .iter()
            .map(|sample| (sample.elapsed.as_secs(), sample.total_debt.0, sample.message_count))
            .collect();
        assert_eq!(points, [(0, 1000, 0), (2, 960, 10), (3, 900, 30)]);
    }

    #[test]
    fn polls_that_disagree_with_the_logs_are_an_error() {
        for (shown_debt, is_error) in [(Amount(900), false), (Amount(901), true)] {
            let mut digest = LogDigest { shown_debt, ..LogDigest::default() };
            digest.shards.history.total_debt = Amount(900);
            assert_eq!(digest.compare_polls_with_logs().is_some(), is_error);
        }
    }

    #[test]
    fn a_split_that_its_node_does_not_show_is_an_error() {
        for (shown_splits, is_error) in [(vec![(3, Amount(-50))], false), (vec![(3, Amount(50))], true), (vec![], true)]
        {
            let mut digest = LogDigest { shown_splits, ..LogDigest::default() };
            digest.shards.history.splits.push(SplitFirm { lift: LiftKey(1), firm: 3, gain: Amount(-50) });
            assert_eq!(digest.compare_splits_with_logs(|_| false).is_some(), is_error);
        }
    }
}
