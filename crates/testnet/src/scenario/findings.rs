//! Whether a scenario occurred, and what held during it, in words.

use std::fmt;
use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_simulator::checker::MAX_CLEARING_SECONDS;
use sinbrook_simulator::report::Report;

use super::PERIOD_SECONDS;
use super::activity::Activity;

/// The length of the shortest loop in a probe storm.
const STORM_HOP_COUNT: f64 = 16.0;
/// A lift that is open this long at a paused node was open for the whole pause, whose timers are not exact.
const MIN_STALL_DURATION: Duration = Duration::from_secs(PERIOD_SECONDS as u64 - 1);
/// The promised time in which the other edges of a 12-hop loop are free.
const MAX_UNFAULTED_RESERVATION_SECONDS: f64 = 10.0;

/// The labels of a condition of the scenario itself, if it is met and if it is not.
const OCCURRENCE: [&str; 2] = ["Occurred", "DID NOT OCCUR"];
/// The same for a result.
const RESULT: [&str; 2] = ["Held", "BROKEN"];

/// One checked statement about a run.
#[derive(Clone, Debug)]
pub struct Finding {
    /// Whether the run is as the scenario requires.
    pub is_met: bool,
    labels: [&'static str; 2],
    text: String,
}

impl Finding {
    /// Returns whether it says that the scenario occurred, as opposed to what held.
    pub(super) fn is_occurrence(&self) -> bool {
        self.labels == OCCURRENCE
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:<14}{}", self.labels[usize::from(!self.is_met)], self.text)
    }
}

/// Requires more probes than firms, and that they found long loops.
pub(super) fn check_probe_storm(Report { workload, traffic, lifts, .. }: &Report) -> Finding {
    let probes_per_trustline = traffic.messages_per_trustline.get("probe").copied().unwrap_or_default();
    let probe_count = probes_per_trustline * workload.trustline_count as f64;
    let text = format!(
        "{} firms sent {probe_count:.0} probes, {probes_per_trustline:.1} for each trustline, and lifted {} loops of {:.1} \
         hops on average. The busiest node handled up to {:.0} messages a second.",
        workload.firm_count, lifts.committed_count, lifts.mean_hop_count, traffic.busiest_node.peak_messages_per_second
    );
    let is_met = probe_count > workload.firm_count as f64 && lifts.mean_hop_count >= STORM_HOP_COUNT;
    Finding { is_met, labels: OCCURRENCE, text }
}

/// Requires that lifts at `hub` overlapped with each other and with its invoices.
pub(super) fn check_contention(hub: &Activity) -> Finding {
    let peak_count = hub.count_open_lifts(hub.lift_periods.iter().map(|&[start, _]| start)).max().unwrap_or(0);
    let invoice_count = hub.count_open_lifts(hub.invoice_times.iter().copied()).filter(|&count| count > 0).count();
    let text = format!(
        "{} lifts passed through one hub with {} trustlines, up to {peak_count} at once. It booked {invoice_count} \
         invoices while lifts were open.",
        hub.lift_periods.len(),
        hub.trustline_count
    );
    Finding { is_met: peak_count > 1 && invoice_count > 0, labels: OCCURRENCE, text }
}

/// Requires that a pause stalled a lift at one of `paused_nodes`, and that the rest of its loop did not wait.
pub(super) fn check_stalls(Report { lifts, .. }: &Report, paused_nodes: &[Activity]) -> Vec<Finding> {
    let stall_count = paused_nodes.iter().filter(|node| node.get_max_lift_duration() >= MIN_STALL_DURATION).count();
    let stall_text = format!(
        "{stall_count} of {} paused nodes stayed in the middle of a 12-hop lift for {PERIOD_SECONDS} s.",
        paused_nodes.len()
    );
    let seconds = lifts.oldest_unfaulted_reservation_seconds.unwrap_or(f64::INFINITY);
    let text = format!(
        "The edges between the other nodes were free after {seconds:.1} s (promised: \
         {MAX_UNFAULTED_RESERVATION_SECONDS} s), and {} lifts were split.",
        lifts.split_count
    );
    vec![
        Finding { is_met: stall_count > 0, labels: OCCURRENCE, text: stall_text },
        Finding {
            is_met: seconds <= MAX_UNFAULTED_RESERVATION_SECONDS && lifts.split_count == 0,
            labels: RESULT,
            text,
        },
    ]
}

/// Requires cyclic debt.
pub(super) fn check_backlog(Report { workload, score, .. }: &Report) -> Finding {
    let text = format!(
        "{} invoices left {} of debt, of which an all-seeing solver could cancel {}.",
        workload.backlog_invoice_count, score.debt_before, score.optimum
    );
    Finding { is_met: score.optimum > Amount::ZERO, labels: OCCURRENCE, text }
}

/// Requires the main job: debt is cancelled, and no invoice is refused.
pub(super) fn check_results(Report { workload, score, invoices, silence, .. }: &Report) -> Vec<Finding> {
    let start = if workload.live_invoice_count > 0 { "the last invoice" } else { "clearing started" };
    let mut text = format!("The nodes cancelled {:.2}% of the debt that was clearable after {start}", score.percent);
    text.extend(
        score
            .seconds_to_90_percent
            .map(|seconds| format!(", 90% within {seconds:.1} s (promised: {MAX_CLEARING_SECONDS} s)")),
    );
    text.extend(silence.map(|silence| format!(", and fell silent after {:.1} s", silence.seconds_to_silence)));
    let is_met = score.seconds_to_90_percent.is_some_and(|seconds| seconds <= MAX_CLEARING_SECONDS.into());
    let mut findings = vec![Finding { is_met, labels: RESULT, text: text + "." }];
    if workload.live_invoice_count > 0 {
        let text = format!(
            "{} invoices were sent while clearing was on, and {} refused. Between running nodes, 99% were saved within {:.0} ms.",
            workload.live_invoice_count, invoices.refused_count, invoices.latency_ms.unfaulted.p99
        );
        findings.push(Finding { is_met: invoices.refused_count == 0, labels: RESULT, text });
    }
    findings
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::Time;

    use super::*;

    fn build_activity(lift_seconds: &[[i64; 2]], invoice_seconds: i64) -> Activity {
        let to_time = |seconds| Time(seconds * 1_000_000);
        let lift_periods = lift_seconds.iter().map(|period| period.map(to_time)).collect();
        Activity { trustline_count: 2, lift_periods, invoice_times: vec![to_time(invoice_seconds)] }
    }

    #[test]
    fn contention_needs_overlapping_lifts_and_an_invoice_during_one() {
        assert!(check_contention(&build_activity(&[[0, 5], [3, 8]], 6)).is_met);
        assert!(!check_contention(&build_activity(&[[0, 3], [3, 8]], 6)).is_met);
        assert!(!check_contention(&build_activity(&[[0, 5], [3, 8]], 9)).is_met);
    }

    #[test]
    fn stall_needs_a_lift_across_the_pause_and_free_edges_elsewhere() {
        for (lift_seconds, unfaulted_seconds, expected) in [(30, 6.0, [true, true]), (1, 11.0, [false, false])] {
            let mut report = Report::default();
            report.lifts.oldest_unfaulted_reservation_seconds = Some(unfaulted_seconds);
            let findings = check_stalls(&report, &[build_activity(&[[0, lift_seconds]], 0)]);
            assert_eq!(Vec::from_iter(findings.iter().map(|finding| finding.is_met)), expected);
        }
    }

    #[test]
    fn nothing_occurs_in_an_idle_network() {
        assert!(!check_probe_storm(&Report::default()).is_met && !check_backlog(&Report::default()).is_met);
    }
}
