//! What each host sends the coordinator at the end, and how that becomes one report.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Time};

use super::faults::get_period;
use super::invoices::get_send_time;
use super::journal::HostSample;
use super::monitor::NodeUsage;
use super::snapshot::StartingPoint;
use crate::checker::{FaultHistory, HistoryReport, LogSummary, check_history};
use crate::report::{
    InvoiceOutcome, InvoiceReport, InvoiceResult, Report, ResourceReport, Sample, ScoreReport, SilenceReport,
    TrafficReport, compute_balances_at,
};
use crate::workload::{Workload, compute_total_debt};

/// No failures split a lift if all of them end within this time.
const MAX_HARMLESS_OUTAGE: Duration = Duration::from_secs(120);
const TIMELINE_RESOLUTION_MICROSECONDS: i64 = 250_000;

/// One host's measurements and log summaries.
#[derive(Default, Serialize, Deserialize)]
pub struct HostDigest {
    pub summaries: Vec<LogSummary>,
    pub results: Vec<InvoiceResult>,
    pub backlog_refused_count: usize,
    pub usages: Vec<NodeUsage>,
    /// The last one was taken with every node at rest.
    pub samples: Vec<HostSample>,
    /// When a sample last differed from the one before, within the measured phase.
    pub last_change: Time,
    /// The sum of the receivables that the nodes showed at the end.
    pub receivable: Amount,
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
    let invoiced_balances = compute_balances_at(workload, &summaries, Time(i64::MIN));
    let before = match last_saved_at {
        Some(time) => StartingPoint::new(workload, compute_balances_at(workload, &summaries, time), None),
        None => StartingPoint::new(workload, invoiced_balances.clone(), backlog),
    };
    let samples = merge_samples(&digests, &history, clock_start);
    report.score = ScoreReport::from_optimum(compute_total_debt(&before.balances), before.optimum, &samples);
    if last_saved_at.is_some() {
        report.score.set_hindsight(workload, &invoiced_balances);
    }

    let faulted_firms = outages.iter().map(|&(firm, _)| firm).collect();
    report.lifts.oldest_unfaulted_reservation_seconds = measure_unfaulted_reservations(&summaries, &faulted_firms);
    let backlog_refused_count = digests.iter().map(|digest| digest.backlog_refused_count).sum();
    report.invoices = InvoiceReport { backlog_refused_count, ..InvoiceReport::new(workload, &results, &faulted_firms) };
    let counters: Vec<_> = usages.iter().map(|usage| usage.counters.clone()).collect();
    report.traffic = TrafficReport::new(workload, &counters, &report.score);
    report.silence = merge_silence(&digests, clock_start);
    report.resources = Some(summarize_usage(&usages, &workload.find_hubs()));
    report.errors.extend(compare_polls_with_logs(&digests, &history));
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

/// Adds up the hosts' samples. The debt at a time is the final debt in the logs plus what was lifted later.
fn merge_samples(digests: &[HostDigest], history: &HistoryReport, clock_start: Time) -> Vec<Sample> {
    let mut events: Vec<_> = digests
        .iter()
        .enumerate()
        .flat_map(|(host, digest)| digest.samples.iter().map(move |sample| (host, sample)))
        .collect();
    events.sort_by_key(|(_, sample)| sample.time);
    let get_interval = |time: Time| (time - clock_start).as_micros() as i64 / TIMELINE_RESOLUTION_MICROSECONDS;
    let mut latest_samples = vec![HostSample::default(); digests.len()];
    let intervals = events.chunk_by(|(_, first), (_, second)| get_interval(first.time) == get_interval(second.time));
    let samples = intervals.map(|interval_events| {
        interval_events.iter().for_each(|&(host, sample)| latest_samples[host] = *sample);
        let lifted_amount = Amount(latest_samples.iter().map(|sample| sample.lifted_amount.0).sum::<i64>() / 2);
        Sample {
            elapsed: interval_events[interval_events.len() - 1].1.time - clock_start,
            total_debt: history.total_debt + (history.lifted_amount - lifted_amount),
            message_count: latest_samples.iter().map(|sample| sample.message_count).sum(),
        }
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

/// Returns an error if the last polls, on which the timeline rests, disagree with the logs.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeline_adds_the_latest_sample_of_each_host() {
        let digests = [vec![(1, 40), (3, 100)], vec![(2, 60), (3, 100)]].map(|samples| {
            let samples = samples.into_iter().map(|(seconds, lifted_amount)| HostSample {
                time: Time(seconds * 1_000_000),
                lifted_amount: Amount(lifted_amount),
                message_count: 0,
            });
            HostDigest { samples: samples.collect(), ..HostDigest::default() }
        });
        let history = HistoryReport { total_debt: Amount(900), lifted_amount: Amount(100), ..HistoryReport::default() };
        let samples = merge_samples(&digests, &history, Time(0));
        let points: Vec<_> = samples.iter().map(|sample| (sample.elapsed.as_secs(), sample.total_debt.0)).collect();
        assert_eq!(points, [(1, 980), (2, 950), (3, 900)]);
        assert!(compare_polls_with_logs(&digests, &history).is_some_and(|error| error.contains("show 0.00 of debt")));
    }

    #[test]
    fn only_outages_that_end_late_allow_a_split() {
        let outages = [(1, [0, 100]), (2, [90, 130])]
            .map(|(firm, period)| (firm, period.map(|seconds| Time(seconds * 1_000_000))));
        assert_eq!(summarize_outages(&outages).unreachable_firms, [2].into());
    }
}
