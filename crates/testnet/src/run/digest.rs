//! What each host sends the coordinator at the end, and how that becomes one report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Time};

use super::faults::get_period;
use super::invoices::get_send_time;
use super::journal::HostSample;
use super::monitor::NodeUsage;
use super::snapshot::StartingPoint;
use crate::checker::{FaultHistory, HistoryReport, LogSummary, MAX_HARMLESS_OUTAGE, check_history};
use crate::report::{
    BalanceChanges, CycleReport, InvoiceOutcome, InvoiceResult, InvoiceTally, LiftIndex, Report, ResourceReport,
    Sample, ScoreReport, SilenceReport, TrafficReport, compute_balances_at, index_lifts, list_cycle_invoices,
};
use crate::workload::{Workload, compute_total_debt};

const EARLIEST_TIME: Time = Time(i64::MIN);
const TIMELINE_RESOLUTION: Duration = Duration::from_millis(100);

/// One host's measurements and log summaries.
#[derive(Default, Serialize, Deserialize)]
pub struct HostDigest {
    pub summaries: Vec<LogSummary>,
    pub results: Vec<InvoiceResult>,
    pub backlog_refused_count: usize,
    pub usages: Vec<NodeUsage>,
    /// The last one was taken with every node at rest.
    pub samples: Vec<HostSample>,
    pub poll_period: Duration,
    /// When a sample last differed from the one before, within the measured phase.
    pub last_change: Time,
    /// The sum of the receivables that the nodes showed at the end.
    pub receivable: Amount,
    /// The firm and the change of its net position for each split that a node showed at the end.
    pub shown_splits: Vec<(usize, Amount)>,
    pub silence: Option<SilenceReport>,
    pub outages: Vec<[Time; 2]>,
}

/// Builds the report of a run whose clearing started at `start`, without checking P5.
pub fn build_report(
    workload: &Workload,
    start: Time,
    backlog: Option<StartingPoint>,
    mut digests: Vec<HostDigest>,
) -> Report {
    let summaries: Vec<_> = digests.iter_mut().flat_map(|digest| std::mem::take(&mut digest.summaries)).collect();
    let results: Vec<_> = digests.iter().flat_map(|digest| digest.results.iter().copied()).collect();
    let mut usages: Vec<_> = digests.iter().flat_map(|digest| &digest.usages).collect();
    usages.sort_by_key(|usage| usage.firm);
    let outages = list_outages(workload, start, &digests);
    let history = check_history(&summaries, &summarize_outages(&outages));
    let mut report = Report::new(workload, &history);

    let saved_results = results.iter().filter(|result| result.outcome == InvoiceOutcome::Saved);
    let last_saved_at =
        saved_results.map(|result| get_send_time(&workload.invoices[result.index], start) + result.latency).max();
    let clock_start = last_saved_at.unwrap_or(start);
    let invoiced_balances = compute_balances_at(workload, &summaries, EARLIEST_TIME);
    let before = match last_saved_at {
        Some(time) => StartingPoint::new(workload, compute_balances_at(workload, &summaries, time), None),
        None => StartingPoint::new(workload, invoiced_balances.clone(), backlog),
    };
    let samples = build_timeline(
        &index_lifts(&summaries),
        &digests,
        history.total_debt,
        last_saved_at.unwrap_or(EARLIEST_TIME),
        clock_start,
    );
    report.score = ScoreReport::from_optimum(compute_total_debt(&before.balances), before.optimum, &samples);
    if last_saved_at.is_some() {
        report.score.set_hindsight(workload, &invoiced_balances, &BalanceChanges::new(workload, &results));
    }

    let faulted_firms = outages.iter().map(|&(firm, _)| firm).collect();
    report.lifts.oldest_unfaulted_reservation_seconds = measure_unfaulted_reservations(&summaries, &faulted_firms);
    let backlog_refused_count = digests.iter().map(|digest| digest.backlog_refused_count).sum();
    report.invoices = InvoiceTally::new(workload, &results, &faulted_firms).build_report(backlog_refused_count);
    report.new_cycles = CycleReport::new(&list_cycle_invoices(workload, &results, &summaries, start));
    let counters: Vec<_> = usages.iter().map(|usage| usage.counters.clone()).collect();
    report.traffic = TrafficReport::new(workload, &counters, &report.score);
    report.silence = merge_silence(&digests, clock_start);
    report.resources = Some(summarize_usage(&usages, &workload.find_hubs()));
    report.errors.extend(compare_polls_with_logs(&digests, &history));
    report.errors.extend(compare_splits_with_logs(&digests, &history));
    let unanswered_count = results.iter().filter(|result| result.outcome == InvoiceOutcome::Unanswered).count();
    report
        .errors
        .extend((unanswered_count > 0).then(|| format!("{unanswered_count} live invoices got no final answer")));
    report
}

/// Returns the firm and period of each fault, and of each firm on a host that was away.
fn list_outages(workload: &Workload, start: Time, digests: &[HostDigest]) -> Vec<(usize, [Time; 2])> {
    let mut outages: Vec<_> = workload.faults.iter().map(|fault| (fault.firm, get_period(fault, start))).collect();
    for digest in digests {
        outages.extend(
            digest.outages.iter().flat_map(|&period| digest.usages.iter().map(move |usage| (usage.firm, period))),
        );
    }
    outages
}

fn summarize_outages(outages: &[(usize, [Time; 2])]) -> FaultHistory {
    let first_start = outages.iter().map(|(_, [start, _])| *start).min().unwrap_or_default();
    let late_outages = outages.iter().filter(|(_, [_, end])| *end - first_start > MAX_HARMLESS_OUTAGE);
    FaultHistory {
        unreachable_firms: late_outages.map(|&(firm, _)| firm as u32).collect(),
        healed_at: outages.iter().map(|(_, [_, end])| *end).max().unwrap_or_default(),
    }
}

/// Returns the seconds of the longest reservation between two firms that had no fault, in a run with faults.
fn measure_unfaulted_reservations(summaries: &[LogSummary], faulted_firms: &BTreeSet<usize>) -> Option<f64> {
    let is_unfaulted = |summary: &&LogSummary| {
        [summary.firm, summary.peer].iter().all(|&firm| !faulted_firms.contains(&(firm as usize)))
    };
    let edges = summaries.iter().filter(is_unfaulted).flat_map(|summary| &summary.lift_edges);
    let durations = edges.filter_map(|edge| Some(edge.settlement?.settled_at - edge.reserved_at));
    durations.max().filter(|_| !faulted_firms.is_empty()).map(|duration| duration.as_secs_f64())
}

/// Returns the debt and the message count over time, for the lifts that first settled after `cutoff`.
///
/// A lift counts when its last `settle` entry is booked. By then its other edges are usually at both ends.
fn build_timeline(
    lifts: &LiftIndex,
    digests: &[HostDigest],
    final_debt: Amount,
    cutoff: Time,
    clock_start: Time,
) -> Vec<Sample> {
    let get_step = |time: Time| (time - clock_start).as_micros().div_ceil(TIMELINE_RESOLUTION.as_micros()) as u32;
    // The amount lifted and the messages sent in each step.
    let mut increments = BTreeMap::from([(0, (Amount::ZERO, 0))]);
    for lift in lifts.values().filter(|lift| lift.first_settled_at > cutoff) {
        increments.entry(get_step(lift.last_settled_at)).or_default().0 += lift.amount;
    }
    for digest in digests {
        let mut previous_count = 0;
        for sample in &digest.samples {
            // The polls in a sample are half a period old on average.
            let step = get_step(sample.time - digest.poll_period / 2);
            increments.entry(step).or_default().1 += sample.message_count.saturating_sub(previous_count);
            previous_count = sample.message_count;
        }
    }
    let mut total_debt = final_debt + increments.values().map(|&(amount, _)| amount).sum();
    let mut message_count = 0;
    let samples = increments.into_iter().map(|(step, (amount, count))| {
        total_debt -= amount;
        message_count += count;
        Sample { elapsed: TIMELINE_RESOLUTION * step, total_debt, message_count }
    });
    samples.collect()
}

fn merge_silence(digests: &[HostDigest], clock_start: Time) -> Option<SilenceReport> {
    digests.iter().try_fold(SilenceReport::default(), |total, digest| {
        let silence = digest.silence?;
        Some(SilenceReport {
            seconds_to_silence: total.seconds_to_silence.max((digest.last_change - clock_start).as_secs_f64()),
            observed_seconds: silence.observed_seconds,
            message_count: total.message_count + silence.message_count,
            cpu_seconds: total.cpu_seconds + silence.cpu_seconds,
        })
    })
}

fn summarize_usage(usages: &[&NodeUsage], hubs: &BTreeSet<usize>) -> ResourceReport {
    let cpu_seconds = usages.iter().map(|usage| usage.cpu_time.as_secs_f64());
    let [ordinary_private_megabytes, hub_private_megabytes] = [false, true].map(|is_hub| {
        let included = usages.iter().filter(|usage| hubs.contains(&usage.firm) == is_hub);
        included.filter_map(|usage| usage.private_bytes).map(|bytes| bytes as f64 / 1e6).collect()
    });
    ResourceReport {
        total_cpu_seconds: cpu_seconds.clone().sum(),
        cpu_seconds: cpu_seconds.collect(),
        ordinary_private_megabytes,
        hub_private_megabytes,
    }
}

/// Returns an error if the last polls disagree with the logs.
fn compare_polls_with_logs(digests: &[HostDigest], history: &HistoryReport) -> Option<String> {
    let debt: Amount = digests.iter().map(|digest| digest.receivable).sum();
    let last_samples = digests.iter().filter_map(|digest| digest.samples.last());
    let lifted_amount = Amount(last_samples.map(|sample| sample.lifted_amount.0).sum::<i64>() / 2);
    ((debt, lifted_amount) != (history.total_debt, history.lifted_amount)).then(|| {
        format!(
            "the nodes show {debt} of debt and {lifted_amount} lifted, but their logs have {} and {}",
            history.total_debt, history.lifted_amount
        )
    })
}

/// Returns an error unless the nodes show exactly the splits that the logs have.
fn compare_splits_with_logs(digests: &[HostDigest], history: &HistoryReport) -> Option<String> {
    let mut shown: Vec<_> = digests.iter().flat_map(|digest| digest.shown_splits.iter().copied()).collect();
    let mut logged: Vec<_> = history.splits.iter().map(|split| (split.firm as usize, split.gain)).collect();
    shown.sort_unstable();
    logged.sort_unstable();
    (shown != logged).then(|| {
        format!("the {} splits that the nodes show differ from the {} in their logs", shown.len(), logged.len())
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checker::{LiftKey, SplitFirm};
    use crate::report::CommittedLift;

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
        let timeline = build_timeline(&lifts.into(), &[digest], Amount(900), get_time(1), get_time(1));
        let points: Vec<_> = timeline
            .iter()
            .map(|sample| (sample.elapsed.as_secs(), sample.total_debt.0, sample.message_count))
            .collect();
        assert_eq!(points, [(0, 1000, 0), (2, 960, 10), (3, 900, 30)]);
    }

    #[test]
    fn polls_that_disagree_with_the_logs_are_an_error() {
        let history = HistoryReport { total_debt: Amount(900), ..HistoryReport::default() };
        let compare =
            |receivable| compare_polls_with_logs(&[HostDigest { receivable, ..HostDigest::default() }], &history);
        assert_eq!((compare(Amount(900)).is_some(), compare(Amount(901)).is_some()), (false, true));
    }

    #[test]
    fn a_split_that_its_node_does_not_show_is_an_error() {
        let splits = vec![SplitFirm { lift: LiftKey(1), firm: 3, gain: Amount(-50) }];
        let history = HistoryReport { splits, ..HistoryReport::default() };
        for (shown_splits, is_error) in [(vec![(3, Amount(-50))], false), (vec![(3, Amount(50))], true), (vec![], true)]
        {
            let digest = HostDigest { shown_splits, ..HostDigest::default() };
            assert_eq!(compare_splits_with_logs(&[digest], &history).is_some(), is_error);
        }
    }

    #[test]
    fn only_outages_that_end_late_allow_a_split() {
        let outages = [(1, [0, 100]), (2, [90, 130])]
            .map(|(firm, period)| (firm, period.map(|seconds| Time(seconds * 1_000_000))));
        assert_eq!(summarize_outages(&outages).unreachable_firms, [2].into());
    }
}
