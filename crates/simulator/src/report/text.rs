//! The summary of a [`Report`] for a terminal.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};

use super::{
    CycleReport, Distribution, HostReport, InvoiceReport, LiftReport, Promise, PromiseResult, Report, ResourceReport,
    ScoreReport, TimeUseReport, TrafficReport,
};

const SHOWN_VIOLATION_COUNT: usize = 5;
const SHOWN_GROUP_COUNT: usize = 3;

fn write_line(formatter: &mut Formatter<'_>, label: &str, value: impl Display) -> fmt::Result {
    writeln!(formatter, "{label:<14}{value}")
}

fn format_optional(value: Option<f64>, unit: &str) -> String {
    value.map_or("not reached".into(), |value| format!("{value:.1}{unit}"))
}

fn join_items(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}

impl Report {
    /// Returns the result of each promise in one line.
    pub fn format_promises(&self) -> String {
        join_items(self.promises.iter().map(|(&promise, result)| format_verdict(promise, result)))
    }

    /// Returns the promises that do not hold and the number of errors and lost hosts, or "hold" if there are none.
    pub fn format_exceptions(&self) -> String {
        let promises = self.promises.iter().filter_map(|(promise, result)| match result.violation_count {
            0 => result.undecided.then(|| format!("{promise:?} undecided")),
            _ => Some(format!("{promise:?} broken")),
        });
        let counts = [("errors", self.errors.len()), ("lost hosts", self.hosts.lost_indexes.len())];
        let counts = counts.into_iter().filter(|&(_, count)| count > 0).map(|(name, count)| format!("{name}: {count}"));
        match join_items(promises.chain(counts)) {
            _ if self.promises.is_empty() => "not checked".into(),
            exceptions if exceptions.is_empty() => "hold".into(),
            exceptions => exceptions,
        }
    }
}

fn format_verdict(promise: Promise, result: &PromiseResult) -> String {
    match result.violation_count {
        0 if result.undecided => format!("{promise:?} undecided"),
        0 => format!("{promise:?} holds"),
        count => format!("{promise:?} BROKEN ({count})"),
    }
}

/// Writes the `groups` with the highest p99, unless there is only one.
fn write_slowest(
    formatter: &mut Formatter<'_>,
    label: &str,
    groups: &BTreeMap<impl Display, Distribution>,
) -> fmt::Result {
    let mut groups: Vec<_> = groups.iter().map(|(key, latency)| (key, latency.p99)).collect();
    groups.sort_by(|first, second| second.1.total_cmp(&first.1));
    let Some((_, median)) = groups.get(groups.len() / 2).filter(|_| groups.len() > 1) else { return Ok(()) };
    let slowest = join_items(groups.iter().take(SHOWN_GROUP_COUNT).map(|(key, p99)| format!("{p99:.0} (#{key})")));
    write_line(formatter, label, format_args!("median p99 {median:.0}, highest {slowest}"))
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let workload = &self.workload;
        let sizes = format_args!(
            "{} firms, {} trustlines, {} backlog invoices, {} live invoices, {} faults",
            workload.firm_count,
            workload.trustline_count,
            workload.backlog_invoice_count,
            workload.live_invoice_count,
            workload.fault_count
        );
        write_line(formatter, "Workload", sizes)?;
        if let count @ 1.. = workload.unconnected_trustlines.len() {
            write_line(formatter, "Unconnected", format_args!("{count} more trustlines have no relay at either end"))?;
        }
        write!(formatter, "{}{}{}{}{}", self.score, self.invoices, self.lifts, self.new_cycles, self.traffic)?;
        let silence = self.silence.map_or("not observed".into(), |silence| {
            format!(
                "after {:.1} s; then {} messages and {:.3} s of CPU in {:.1} s",
                silence.seconds_to_silence, silence.message_count, silence.cpu_seconds, silence.observed_seconds
            )
        });
        write_line(formatter, "Silence", silence)?;
        self.resources.iter().try_for_each(|resources| resources.fmt(formatter))?;
        self.time_use.iter().try_for_each(|time_use| time_use.fmt(formatter))?;
        self.hosts.fmt(formatter)?;
        if !self.phase_seconds.is_empty() {
            let phases = self.phase_seconds.iter().map(|(phase, seconds)| format!("{phase} {seconds:.1} s"));
            write_line(formatter, "Phases", join_items(phases))?;
        }
        for (promise, result) in &self.promises {
            write_line(formatter, &(format_verdict(*promise, result) + " "), promise.get_statement())?;
            for violation in result.violations.iter().take(SHOWN_VIOLATION_COUNT) {
                write_line(formatter, &format!("  {promise:?}"), violation)?;
            }
        }
        self.errors.iter().take(SHOWN_VIOLATION_COUNT).try_for_each(|error| write_line(formatter, "Error", error))
    }
}

impl Display for TimeUseReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        for (phase, [median, most, last]) in self.finish_seconds.iter().filter(|_| self.hosts.len() > 1) {
            let index = self.last_host_indexes[phase];
            let times =
                format!("half of the hosts after {median:.1} s, 90% after {most:.1} s, host {index} after {last:.1} s");
            write_line(formatter, &format!("{phase:?} end"), times)?;
        }
        if self.core_percent.is_empty() {
            return Ok(());
        }
        let shares = self.core_percent.iter().map(|(state, percent)| format!("{state} {percent:.0}%"));
        write_line(formatter, "Cores to 90%", join_items(shares))
    }
}

impl Display for ScoreReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write_line(formatter, "Debt before", self.debt_before)?;
        write_line(formatter, "Optimum", self.optimum)?;
        write_line(formatter, "Cancelled", format_args!("{} ({:.2}% of the optimum)", self.cancelled, self.percent))?;
        if let Some(percent) = self.hindsight_percent {
            write_line(formatter, "Hindsight", format_args!("{percent:.2}% of the optimum of all invoices"))?;
        }
        if let Some(percent) = self.central_hindsight_percent {
            write_line(formatter, "  central", format_args!("{percent:.2}% with an exact solver every 10 minutes"))?;
        }
        if let (Some(percent), Some(solver_percent)) = (self.day_percent, self.online_solver_day_percent) {
            write_line(formatter, "Day score", format_args!("{percent:.2}% of the optimum at closing time"))?;
            write_line(
                formatter,
                "  central",
                format_args!("{solver_percent:.2}% with an exact solver of the online firms"),
            )?;
        }
        write_line(formatter, "Time to 90%", format_optional(self.seconds_to_90_percent, " s"))?;
        write_line(formatter, "Time to 99%", format_optional(self.seconds_to_99_percent, " s"))
    }
}

impl Display for InvoiceReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            backlog_refused_count, saved_count, refused_count, timeout_count, unsaved_count, latency_ms, ..
        } = self;
        if *backlog_refused_count > 0 {
            write_line(formatter, "Backlog", format_args!("{backlog_refused_count} invoices refused"))?;
        }
        if latency_ms.all.count == 0 {
            return Ok(());
        }
        let counts = format_args!(
            "{saved_count} saved, {refused_count} refused, {timeout_count} timeouts; {unsaved_count} unsaved after 10 s"
        );
        write_line(formatter, "Live invoices", counts)?;
        write_line(formatter, "Latency (ms)", latency_ms.all)?;
        let parts = [
            ("  hubs", latency_ms.hubs),
            ("  ordinary", latency_ms.ordinary),
            ("  unfaulted", latency_ms.unfaulted),
            ("  online", latency_ms.online),
            ("  returned", latency_ms.after_outage),
        ];
        let mut proper_parts = parts.into_iter().filter(|(_, part)| (1..latency_ms.all.count).contains(&part.count));
        proper_parts.try_for_each(|(label, part)| write_line(formatter, label, part))?;
        write_slowest(formatter, "  by second", &self.latency_ms_by_second)?;
        write_slowest(formatter, "  by host", &self.latency_ms_by_host)?;
        let queues = join_items(self.queues.iter().map(|queue| format!("{} {:.0}", queue.name, queue.tail_mean_ms)));
        if queues.is_empty() { Ok(()) } else { write_line(formatter, "  slowest 1%", queues) }
    }
}

impl Display for LiftReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { committed_count, mean_hop_count, aborted_count, split_count, oldest_reservation_seconds, .. } = self;
        let summary = format_args!(
            "{committed_count} committed (mean {mean_hop_count:.1} hops), {aborted_count} aborted, {split_count} splits; \
             oldest reservation {oldest_reservation_seconds:.2} s"
        );
        write_line(formatter, "Lifts", summary)?;
        if let Some(hop_count) = self.hops_per_live_invoice {
            write_line(
                formatter,
                "  live",
                format_args!("{hop_count:.2} hops per invoice, {:.1}% restored", self.restored_percent),
            )?;
        }
        self.oldest_unfaulted_reservation_seconds.iter().try_for_each(|seconds| {
            write_line(formatter, "  unfaulted", format_args!("oldest reservation {seconds:.2} s"))
        })
    }
}

impl Display for CycleReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { uncleared_count, wait_seconds } = self;
        if *self == Self::default() {
            return Ok(());
        }
        let summary = format_args!("{} cleared, {uncleared_count} left; wait (s) {wait_seconds}", wait_seconds.count);
        write_line(formatter, "New cycles", summary)
    }
}

impl Display for TrafficReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { message_count, frame_count, commit_count, busiest_firm, busiest_node, .. } = self;
        let totals = format_args!("{message_count} messages in {frame_count} frames, {commit_count} commits");
        write_line(formatter, "Traffic", totals)?;
        let kinds = self.messages_per_trustline.iter().map(|(kind, count)| format!("{kind} {count:.1}"));
        write_line(formatter, "  by kind", format_args!("per trustline: {}", join_items(kinds)))?;
        match self.messages_per_live_invoice {
            Some(count) => write_line(formatter, "  live", format_args!("{count:.1} per invoice"))?,
            None => write_line(
                formatter,
                "  until 90%",
                format_optional(self.messages_per_trustline_to_90_percent, " per trustline"),
            )?,
        }
        let busiest = format_args!(
            "{busiest_firm}: {} sent, {} received, at most {:.0} per second",
            busiest_node.get_sent_message_count(),
            busiest_node.received_message_count,
            busiest_node.peak_messages_per_second
        );
        write_line(formatter, "  busiest", busiest)
    }
}

impl Display for ResourceReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let cpu = format_args!("{:.1} in all; per node {}", self.total_cpu_seconds, self.cpu_seconds);
        write_line(formatter, "CPU (s)", cpu)?;
        write_line(formatter, "Memory (MB)", self.ordinary_private_megabytes)?;
        if self.hub_private_megabytes.count > 0 {
            write_line(formatter, "  hubs", self.hub_private_megabytes)?;
        }
        write_line(formatter, "  harness", self.harness_peak_megabytes)
    }
}

impl Display for HostReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            faulted_count,
            lost_indexes,
            initially_unsynced_percent,
            partitioned_trustline_count,
            interrupted_lift_count,
        } = self;
        if *self == Self::default() {
            return Ok(());
        }
        let summary = format_args!(
            "{faulted_count} had an outage; lost: {lost_indexes:?}, with {interrupted_lift_count} open lifts; trustlines: \
             {initially_unsynced_percent:.3}% unsynced at the start, {partitioned_trustline_count} partitioned at the end"
        );
        write_line(formatter, "Hosts", summary)
    }
}

impl Display for Distribution {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "p50 {:.2}, p99 {:.2}, max {:.2}", self.p50, self.p99, self.max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_checked_run_without_errors_or_lost_hosts_has_no_exception() {
        assert_eq!(Report::default().format_exceptions(), "not checked");
        let mut report = Report::new(Default::default(), &Default::default());
        assert_eq!(report.format_exceptions(), "hold");
        (report.errors, report.hosts.lost_indexes) = (vec!["a node ended".into()], vec![3, 4]);
        assert_eq!(report.format_exceptions(), "errors: 1, lost hosts: 2");
    }
}
