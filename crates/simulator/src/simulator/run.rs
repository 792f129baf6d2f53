//! Runs a [`Workload`] in the simulator, with the phases and the report of a run on real processes.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::ensure;
use sinbrook_protocol::ledger::{Document, DocumentBody};
use sinbrook_protocol::node::Statistics;
use sinbrook_protocol::{Amount, Time};

use super::host::Traffic;
use super::{CpuTimes, CrashKind, Fault, FaultKind, Options, Simulation, Submission, build_invoice};
use crate::checker::resolution::Outages;
use crate::checker::{FaultHistory, HistoryReport, LogSummary, MAX_HARMLESS_OUTAGE, check_history, get_run_deadline};
use crate::progress::Progress;
use crate::report::{
    BalanceChanges, CycleReport, DayTally, InvoiceOutcome, InvoiceResult, InvoiceTally, NodeCounters, Report, Sample,
    ScoreReport, SilenceReport, TrafficTally, WorkloadSummary, compute_balances_at, compute_percent, index_lifts,
    list_cycle_invoices,
};
use crate::workload::{self, FaultAction, Invoice, Workload, compute_total_debt};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
/// The longest that a network with clearing off may take to come to rest.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The time of day at which the live phase of a workload with days begins, in UTC.
const FIRST_OPENING_TIME: Duration = Duration::from_secs(9 * 3600);
/// The time from the last live invoice to the first estimate of the score.
const BASELINE_DELAY: Duration = Duration::from_secs(5);
/// The documents that the setup submits in one link delay. Each takes about 15 KB until it is saved.
const SETUP_CHUNK_LENGTH: usize = 2048;
/// The most backlog invoices that one trustline gets in one round, as in a request to the batch API.
const MAX_ROUND_LENGTH: usize = 1000;

/// Opens the trustlines of `workload` and posts its backlog, with clearing off. Nodes then wait for no core or disk.
pub fn load_workload(workload: &Workload, options: Options) -> anyhow::Result<Simulation> {
    let setup_options = Options { cpu_times: CpuTimes::default(), sync_interval: Duration::ZERO, ..options };
    let machine_count = workload.firms.len().div_ceil(options.firms_per_machine as usize);
    let firm_machines = workload.assign_hosts(machine_count);
    let mut simulation = Simulation::from_placement(&firm_machines, setup_options);
    for (index, trustline) in workload.trustlines.iter().enumerate() {
        pace_setup(&mut simulation, index);
        let [first_limit, second_limit] = trustline.limits;
        simulation.open_trustline(trustline.firms.map(|firm| firm as u32), [second_limit, first_limit]);
    }
    // The two ends of a trustline take turns, so that its invoices keep their order.
    let mut backlog: Vec<&Invoice> = workload.get_backlog().iter().collect();
    backlog.sort_by_key(|invoice| invoice.trustline);
    let mut rounds: Vec<Vec<&Invoice>> = vec![Vec::new()];
    for invoices in backlog.chunk_by(|first, second| first.trustline == second.trustline) {
        let turns = invoices.chunk_by(|first, second| first.debtor_end == second.debtor_end);
        for (round, turn) in (1..).zip(turns.flat_map(|turn| turn.chunks(MAX_ROUND_LENGTH))) {
            rounds.resize_with(rounds.len().max(round + 1), Vec::new);
            rounds[round].extend(turn);
        }
    }
    for invoices in rounds {
        for (index, invoice) in invoices.into_iter().enumerate() {
            pace_setup(&mut simulation, index);
            submit_invoice(&mut simulation, workload, invoice);
        }
        ensure!(simulation.run_until_idle(SETTLE_TIMEOUT), "the backlog is not saved after {SETTLE_TIMEOUT:?}");
    }
    simulation.options = options;
    simulation.scheduler.start_stealing(simulation.now, &options);
    for (firm, machine) in (0..).zip(firm_machines) {
        let options = Options { cpu_times: options.get_cpu_times(machine), ..options };
        simulation.scheduler.update_host(firm, |host| host.options = options);
    }
    Ok(simulation)
}

/// Runs one link delay if the document with `index` starts a new chunk.
fn pace_setup(simulation: &mut Simulation, index: usize) {
    if index > 0 && index.is_multiple_of(SETUP_CHUNK_LENGTH) {
        simulation.run_for(simulation.options.link_delay);
    }
}

/// Runs all of `workload`, until the network is silent, the score has reached `options.target_percent`, or `timeout` has
/// passed since its last invoice or fault.
///
/// `handle_sample` gets the state of the network, with the time since clearing was switched on.
pub fn run_workload(
    workload: &Workload,
    options: Options,
    timeout: Duration,
    mut handle_sample: impl FnMut(&Sample),
) -> anyhow::Result<Report> {
    let progress = options.shows_progress.then(Progress::new);
    let start_phase = |name| {
        progress.iter().for_each(|progress| progress.start_phase(name));
        Instant::now()
    };
    let setup_start = start_phase("setup");
    let mut run = Run::start(workload, load_workload(workload, options)?);
    let clearing_start = start_phase("clearing");
    let last_send_time = run.get_live_submissions().map(|submission| submission.sent_at).max();
    let last_input_time = last_send_time.unwrap_or(run.start_time).max(run.get_heal_time());
    let mut deadline = last_input_time + timeout;
    while run.samples.is_empty() || (!run.simulation.is_idle() && run.simulation.now < deadline) {
        let sample = run.take_next_sample(deadline);
        handle_sample(&sample);
        if run.simulation.now >= deadline {
            deadline = get_run_deadline(last_input_time, run.get_score_start(), timeout);
        }
        let needs_score = options.target_percent.is_some() || options.shows_progress;
        let percent = (needs_score && run.simulation.now >= last_input_time).then(|| run.estimate_score()).flatten();
        if let Some(progress) = &progress {
            let (seconds, message_count) = (sample.elapsed.as_secs_f64(), sample.message_count);
            let score = percent.map_or(format!("debt {}", sample.total_debt), |percent| format!("{percent:.2}%"));
            progress
                .update(percent.unwrap_or(0.0), format!("{seconds:.1} s simulated, {score}, {message_count} messages"));
        }
        if percent.zip(options.target_percent).is_some_and(|(percent, target_percent)| percent >= target_percent) {
            break;
        }
    }
    let check_start = start_phase("check");
    let mut report = run.build_report();
    let phases = [
        ("setup", clearing_start - setup_start),
        ("clearing", check_start - clearing_start),
        ("check", check_start.elapsed()),
    ];
    report.phase_seconds = phases.map(|(name, duration)| (name.into(), duration.as_secs_f64())).into();
    Ok(report)
}

/// What the score is measured against.
struct Baseline {
    balances: Vec<Amount>,
    total_debt: Amount,
    optimum: Amount,
}

impl Baseline {
    fn new(workload: &Workload, balances: Vec<Amount>) -> Self {
        Self { total_debt: compute_total_debt(&balances), optimum: workload.compute_optimum(&balances), balances }
    }
}

/// The live phase of a workload.
struct Run<'a> {
    workload: &'a Workload,
    simulation: Simulation,
    /// When clearing was switched on.
    start_time: Time,
    /// The counters of each firm at `start_time`.
    setup_statistics: Vec<Statistics>,
    setup_message_count: u64,
    /// The firm and submission index of each live invoice.
    live_submissions: Vec<(u32, usize)>,
    /// Their times count from `start_time`.
    samples: Vec<Sample>,
    /// The cache of [`Run::estimate_score`].
    baseline: Option<Baseline>,
}

impl<'a> Run<'a> {
    fn start(workload: &'a Workload, mut simulation: Simulation) -> Self {
        if !workload.days.is_empty() {
            simulation.run_until(super::START_TIME + FIRST_OPENING_TIME);
        }
        let (start_time, firms) = (simulation.now, 0..simulation.firm_count);
        let setup_statistics = firms.clone().flat_map(|firm| simulation.get_statistics(firm)).cloned().collect();
        firms.for_each(|firm| simulation.scheduler.update_host(firm, |host| host.traffic = Traffic::default()));
        let setup_message_count = simulation.scheduler.get_totals().message_count;
        simulation.switch_clearing(true);
        workload.faults.iter().for_each(|fault| simulation.add_fault(convert_fault(fault, start_time)));
        let live_invoices = workload.get_live_invoices().iter();
        let live_submissions =
            live_invoices.map(|invoice| submit_invoice(&mut simulation, workload, invoice)).collect();
        Self {
            workload,
            simulation,
            start_time,
            setup_statistics,
            setup_message_count,
            live_submissions,
            samples: Vec::new(),
            baseline: None,
        }
    }

    fn get_live_submissions(&self) -> impl Iterator<Item = &Submission> {
        self.live_submissions.iter().map(|&(firm, index)| &self.simulation.get_submissions(firm)[index])
    }

    fn get_heal_time(&self) -> Time {
        self.simulation.faults.iter().map(Fault::get_end).max().unwrap_or_default()
    }

    fn take_next_sample(&mut self, deadline: Time) -> Sample {
        let simulation = &mut self.simulation;
        simulation.run_until(deadline.min(simulation.scheduler.get_next_time() + SAMPLE_INTERVAL));
        let message_count = simulation.scheduler.get_totals().message_count - self.setup_message_count;
        let (elapsed, total_debt) = (simulation.now - self.start_time, simulation.get_total_debt());
        *self.samples.push_mut(Sample { elapsed, total_debt, message_count })
    }

    /// Returns the time of the last answer to a live invoice, or `start_time`.
    fn get_score_start(&self) -> Time {
        self.get_live_submissions().filter_map(|submission| submission.answered_at).max().unwrap_or(self.start_time)
    }

    /// Returns the current score, or `None` until the lifts that overlap the last live invoice have had time to settle.
    fn estimate_score(&mut self) -> Option<f64> {
        if self.baseline.is_none() {
            let (workload, score_start) = (self.workload, self.get_score_start());
            let is_recent = |submission: &Submission| {
                submission.answered_at.is_none_or(|time| self.simulation.now < time + BASELINE_DELAY)
            };
            if self.get_live_submissions().any(is_recent) {
                return None;
            }
            let balances = match self.live_submissions.is_empty() {
                true => workload.compute_balances(workload.get_backlog()),
                false => compute_balances_at(workload, &self.simulation.summarize_logs(), score_start),
            };
            self.baseline = Some(Baseline::new(workload, balances));
        }
        let Baseline { total_debt, optimum, .. } = self.baseline.as_ref()?;
        Some(compute_percent(*total_debt - self.simulation.get_total_debt(), *optimum))
    }

    fn build_report(&mut self) -> Report {
        let firms = 0..self.simulation.firm_count;
        let traffic: TrafficTally = firms.map(|firm| TrafficTally::new(firm as usize, self.count_traffic(firm))).sum();
        let end_time = self.simulation.get_time();
        let silent_since = self.simulation.is_idle().then(|| self.simulation.get_last_frame_time());
        if silent_since.is_none() {
            // The logs can be compared only at rest. What is cancelled from here on is in no sample, so earns nothing.
            self.simulation.switch_clearing(false);
            self.simulation.run_until_idle(SETTLE_TIMEOUT);
        }
        let (workload, summaries) = (self.workload, self.simulation.summarize_logs());
        let history = check_logs(workload, &summaries, self.start_time, self.get_heal_time());
        let mut report = Report::new(WorkloadSummary::new(workload), &history);

        let score_start = self.get_score_start();
        let balances = compute_balances_at(workload, &summaries, score_start);
        let cached_baseline = self.baseline.take().filter(|baseline| baseline.balances == balances);
        let Baseline { total_debt, optimum, .. } = cached_baseline.unwrap_or_else(|| Baseline::new(workload, balances));
        report.score = ScoreReport::from_optimum(total_debt, optimum, &self.get_samples_from(score_start));
        let results = self.list_results();
        if !results.is_empty() {
            let invoiced_balances = compute_balances_at(workload, &summaries, Time::default());
            report.score.set_hindsight(workload, &invoiced_balances, &BalanceChanges::new(workload, &results));
        }
        let days = workload.list_days(workload.invoices.last().and_then(|invoice| invoice.time_ms));
        let mut day_tally = DayTally::new(workload, &days, &summaries, self.start_time);
        day_tally.complete_lifts(&days, &summaries, &index_lifts(&summaries), self.start_time);
        day_tally.set_scores(&mut report.score, workload, &days, &workload.compute_balances(workload.get_backlog()));
        let faulted_firms: BTreeSet<usize> = workload.faults.iter().map(|fault| fault.firm).collect();
        report.invoices =
            InvoiceTally::new(workload, &results, &faulted_firms).build_report(self.count_backlog_refusals());
        report.new_cycles = CycleReport::new(&list_cycle_invoices(workload, &results, &summaries, self.start_time));
        report.traffic = traffic.build_report(workload, &report);
        report.silence = silent_since
            .map(|time| SilenceReport { seconds_to_silence: (time - score_start).as_secs_f64(), ..Default::default() });
        report.check_progress(end_time - score_start);
        report
    }

    fn get_samples_from(&self, score_start: Time) -> Vec<Sample> {
        let offset = score_start - self.start_time;
        let shift = |sample: &Sample| Some(Sample { elapsed: sample.elapsed.checked_sub(offset)?, ..*sample });
        self.samples.iter().filter_map(shift).collect()
    }

    fn list_results(&self) -> Vec<InvoiceResult> {
        let build_result = |(index, submission): (usize, &Submission)| {
            let outcome = match submission.answered_at {
                Some(_) if submission.was_saved => InvoiceOutcome::Saved,
                Some(_) => InvoiceOutcome::Refused,
                None => InvoiceOutcome::Unanswered,
            };
            let latency = submission.answered_at.unwrap_or(self.simulation.now) - submission.sent_at;
            InvoiceResult { index, outcome, latency }
        };
        let indexes = self.workload.get_backlog().len()..;
        indexes.zip(self.get_live_submissions()).map(build_result).collect()
    }

    fn count_backlog_refusals(&self) -> usize {
        let submissions = self.simulation.get_hosts().flat_map(|host| &host.submissions);
        submissions.filter(|submission| submission.sent_at < self.start_time && !submission.was_saved).count()
    }

    fn count_traffic(&self, firm: u32) -> NodeCounters {
        let setup = &self.setup_statistics[firm as usize];
        let count = |get_count: &dyn Fn(&Statistics) -> u64| {
            self.simulation.get_statistics(firm).map(get_count).sum::<u64>() - get_count(setup)
        };
        let kinds = self.simulation.get_statistics(firm).flat_map(|statistics| statistics.sent_messages.keys());
        let count_kind = |kind: &str| count(&|statistics| statistics.sent_messages.get(kind).copied().unwrap_or(0));
        NodeCounters {
            sent_messages: kinds.map(|kind| (kind.to_string(), count_kind(kind))).filter(|&(_, sum)| sum > 0).collect(),
            received_message_count: count(&|statistics| statistics.received_message_count),
            sent_frame_count: count(&|statistics| statistics.sent_frame_count),
            commit_count: count(&|statistics| statistics.commit_count),
            peak_messages_per_second: self.simulation.scheduler.get_host(firm).traffic.peak_message_rate as f64,
        }
    }
}

/// Checks P1 to P4 on the `summaries` of a run whose faults count from `start_time`, and have ended at `healed_at`.
fn check_logs(workload: &Workload, summaries: &[LogSummary], start_time: Time, healed_at: Time) -> HistoryReport {
    let long_faults =
        workload.faults.iter().filter(|fault| Duration::from_millis(fault.duration_ms) > MAX_HARMLESS_OUTAGE);
    let unreachable_firms = long_faults.map(|fault| fault.firm as u32).collect();
    let mut history =
        check_history(summaries, &FaultHistory { unreachable_firms, healed_at, ..FaultHistory::default() });
    let periods = workload.faults.iter().map(|fault| (fault.firm, fault.get_period(start_time)));
    let outages = Outages::new(periods, workload.trustlines.iter().map(|trustline| trustline.firms));
    history.violations.extend(outages.check_resolution(summaries, healed_at));
    history
}

/// Schedules `invoice` at its send time from now. Returns its firm and submission index.
fn submit_invoice(simulation: &mut Simulation, workload: &Workload, invoice: &Invoice) -> (u32, usize) {
    let (creditor, debtor) = (workload.get_creditor(invoice) as u32, workload.get_debtor(invoice) as u32);
    let time = simulation.now + Duration::from_millis(invoice.time_ms.unwrap_or(0));
    let mut document = build_invoice(&invoice.id, invoice.amount);
    if invoice.is_payment() {
        let body = DocumentBody::Transfer {
            amount: invoice.amount,
            invoices: Vec::new(),
            announcement: None,
            value_date: None,
        };
        document = Document { body, ..document };
    }
    (creditor, simulation.submit(time, creditor, debtor, document))
}

fn convert_fault(fault: &workload::Fault, start_time: Time) -> Fault {
    let firm = fault.firm as u32;
    let kind = match fault.action {
        FaultAction::Pause => FaultKind::Pause(firm),
        FaultAction::Kill => FaultKind::Crash(firm, CrashKind::Kill),
        FaultAction::Isolate => FaultKind::Partition([firm].into()),
        FaultAction::Wipe => FaultKind::Crash(firm, CrashKind::EmptyDisk),
    };
    let (start, duration) = (Duration::from_millis(fault.time_ms), Duration::from_millis(fault.duration_ms));
    Fault { start: start_time + start, duration, kind }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checker::Promise;
    use crate::test_support::{build_late_reservation, get_time};

    #[test]
    fn fault_elsewhere_excuses_no_late_reservation() {
        for (firm, expected_count) in [(1, 0), (7, 1)] {
            let faults =
                vec![workload::Fault { time_ms: 20_000, action: FaultAction::Pause, firm, duration_ms: 70_000 }];
            let history = check_logs(
                &Workload { faults, ..Workload::default() },
                &[build_late_reservation()],
                Time(0),
                get_time(90),
            );
            assert_eq!(
                history.violations.iter().filter(|violation| violation.promise == Promise::P4).count(),
                expected_count
            );
        }
    }
}
