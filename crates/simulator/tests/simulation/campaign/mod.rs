//! Random networks that trade and clear while they fail, then heal, and must keep every promise.
//!
//! `FIRST_SEED` and `SEED_COUNT` select the seeds, and `LARGE_SEED_COUNT` those of large networks.
//! With `TRACE=1`, every fault and frame is printed.

mod answers;
mod faults;
mod histories;
mod honest_networks;
mod losses;
mod office_hours;
mod queued_holds;
mod recorder;
mod resolution;
mod restores;
mod splits;
mod trade;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::RefUnwindSafe;
use std::time::Duration;

use anyhow::{bail, ensure};
use faults::{FaultInjector, Severity};
use losses::LossInjector;
use office_hours::OfficeHours;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use recorder::Recorder;
use sinbrook_protocol::Time;
use sinbrook_protocol::node::Statistics;
use sinbrook_protocol::recovery::LOG_UPLOAD_DELAY;
use sinbrook_simulator::checker::{HistoryReport, LogSummary, check_history};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options, Simulation};
use trade::Trade;

use crate::invariants::{REST_TIMEOUT, check_at_rest, compute_optimum, get_next_cut_off, has_resolved_all, list_ends};
use crate::support::{HOUR, SECOND, SimulationExt};

type Random = rand::rngs::Xoshiro256PlusPlus;
/// How often each kind of event occurred.
type Counts = BTreeMap<String, u64>;

const DEFAULT_SEED_COUNT: u64 = 300;
const DEFAULT_LARGE_SEED_COUNT: u64 = 4;
/// The most frames for each [`MAX_SMALL_FIRM_COUNT`] firms.
const MAX_FRAME_COUNT: u64 = 1_000_000;
const MAX_SMALL_FIRM_COUNT: u32 = 24;
/// Loop detection applies its rules for large networks to these, except that excess stops only from about 2,400 firms.
const LARGE_FIRM_COUNTS: Range<u32> = 320..400;
/// Longer than a burst, so that loop detection takes the trade for steady.
const STEADY_TRADE_DURATION: Duration = Duration::from_secs(200);
/// The severities under which no lift may be split.
const WORKING_WEEK: &[Severity] = &[Severity::Single, Severity::Short, Severity::Long, Severity::OfficeHours];

#[derive(Clone, Copy, PartialEq)]
enum NetworkSize {
    Small,
    Large,
}

fn draw_duration(random: &mut Random, max_duration: Duration) -> Duration {
    max_duration.mul_f64(random.random())
}

fn choose_value<T: Copy>(random: &mut Random, values: &[T]) -> T {
    *values.choose(random).expect("values is not empty")
}

fn draw_options(random: &mut Random) -> Options {
    let link_delay =
        Duration::from_micros(choose_value(random, &[200, 200, 2_000, 2_000, 10_000, 10_000, 10_000, 30_000, 200_000]));
    let seed = random.random();
    Options {
        seed,
        // A disk with a queue makes the nodes pace their transactions.
        sync_interval: Duration::from_millis(if seed % 5 == 0 { 2 } else { 0 }),
        link_delay,
        link_jitter: link_delay / choose_value(random, &[1, 10]),
        sync_time: Duration::from_micros(choose_value(random, &[100, 2_000, 2_000, 15_000])),
        max_clock_offset: Duration::from_secs(choose_value(random, &[0, 1, 300])),
        firms_per_machine: choose_value(random, &[1, 1, 3, 100]),
        holder_count: read_variable("HOLDER_COUNT", 0) as usize,
        repeats_queued_documents: random.random_bool(0.3),
        ..Options::default()
    }
}

fn count_open_lifts(simulation: &Simulation, firm: u32) -> u64 {
    simulation.get_node(firm).map_or(0, |node| node.get_statistics().open_lift_count)
}

/// Runs until a counter of any node increases, or for 20 s.
fn run_until_increase(simulation: &mut Simulation, get_count: fn(&Statistics) -> u64) {
    let sum_counts = |simulation: &Simulation| -> u64 {
        (0..simulation.get_firm_count()).flat_map(|firm| simulation.get_statistics(firm)).map(get_count).sum()
    };
    let earlier_count = sum_counts(simulation);
    simulation.run_until_condition(Duration::from_secs(20), |simulation| sum_counts(simulation) > earlier_count);
}

/// Runs until `end`, unless the network keeps sending for hours, which would take too long to simulate.
fn run_until_time(simulation: &mut Simulation, end: Time) -> anyhow::Result<()> {
    while simulation.get_time() < end {
        simulation.run_until(end.min(simulation.get_time() + HOUR));
        let runs = (0..simulation.get_firm_count()).flat_map(|firm| simulation.get_statistics(firm));
        let frame_count: u64 = runs.map(|run| run.sent_frame_count).sum();
        let max_frame_count = MAX_FRAME_COUNT * u64::from(simulation.get_firm_count().div_ceil(MAX_SMALL_FIRM_COUNT));
        if frame_count > max_frame_count {
            let mut counts = Counts::new();
            let runs = (0..simulation.get_firm_count()).flat_map(|firm| simulation.get_statistics(firm));
            for (kind, count) in runs.flat_map(|run| &run.sent_messages) {
                *counts.entry(kind.to_string()).or_default() += count;
            }
            bail!("traffic: the network has sent {frame_count} frames with {counts:?}");
        }
    }
    Ok(())
}

struct Scenario {
    random: Random,
    simulation: Simulation,
    trade: Trade,
    injector: FaultInjector,
    office_hours: Option<OfficeHours>,
    recorder: Recorder,
}

impl Scenario {
    fn new(seed: u64, size: NetworkSize, severities: &[Severity], thread_count: usize) -> Self {
        Self::create(seed, size, severities, thread_count, false)
    }

    /// Returns a small network in which every firm has holders, and each burst also has the faults of [`LossInjector`].
    fn with_losses(seed: u64, severities: &[Severity]) -> Self {
        let severities = Vec::from_iter(severities.iter().copied().filter(|&severity| severity != Severity::Single));
        Self::create(seed, NetworkSize::Small, &severities, 1, true)
    }

    fn create(seed: u64, size: NetworkSize, severities: &[Severity], thread_count: usize, has_losses: bool) -> Self {
        let mut random = Random::seed_from_u64(seed);
        let mut options = Options { thread_count, ..draw_options(&mut random) };
        // On slower links, loops of hundreds of hops exceed the time bounds of the promises.
        while size == NetworkSize::Large && options.link_delay > resolution::MAX_LINK_DELAY {
            options = Options { thread_count, ..draw_options(&mut random) };
        }
        options.holder_count = if has_losses || options.seed % 7 < 4 { 3 } else { 0 };
        let firm_counts = match size {
            NetworkSize::Small => 3..choose_value(&mut random, &[6, 12, 12, 12, MAX_SMALL_FIRM_COUNT]) + 1,
            NetworkSize::Large => LARGE_FIRM_COUNTS,
        };
        let mut simulation = Simulation::new(random.random_range(firm_counts), options);
        let recorder = Recorder::install(&mut simulation);
        let trade = Trade::open(&mut random, &mut simulation);
        assert!(simulation.run_until_idle(REST_TIMEOUT), "silence: opening the trustlines does not end");
        if options.seed.is_multiple_of(3) {
            // The first lifts commit on both sides of the time that decides their cut-off, or across midnight.
            let lead_time = choose_value(&mut random, &[Duration::ZERO, HOUR]) + draw_duration(&mut random, 5 * SECOND);
            simulation.run_until(get_next_cut_off(simulation.get_time()) - lead_time);
        }
        simulation.switch_clearing(true);
        let severity = choose_value(&mut random, severities);
        let has_office_hours = severity == Severity::OfficeHours || (severity == Severity::Overdue && random.random());
        let office_hours = has_office_hours.then(|| OfficeHours::new(&mut random, simulation.get_firm_count()));
        let mut injector = FaultInjector::new(severity, &mut simulation);
        injector.losses = has_losses.then(LossInjector::default);
        Self { random, simulation, trade, injector, office_hours, recorder }
    }

    /// Creates cyclic debt in waves, and injects faults while each wave's lifts are on their way around.
    fn run_fault_phase(&mut self) -> anyhow::Result<()> {
        let Self { random, simulation, trade, injector, office_hours, .. } = self;
        let hop_time = 2 * (simulation.get_options().link_delay + simulation.get_options().sync_time);
        let lift_time = hop_time * simulation.get_firm_count();
        let mut next_closing = simulation.get_time();
        for _ in 0..random.random_range(1..=4) {
            run_until_time(simulation, next_closing)?;
            if LARGE_FIRM_COUNTS.contains(&simulation.get_firm_count()) && random.random() {
                trade.post_documents(random, simulation, STEADY_TRADE_DURATION);
                simulation.run_for(STEADY_TRADE_DURATION);
            }
            trade.post_cycles(random, simulation);
            trade.post_documents(random, simulation, Duration::from_secs(4));
            run_until_increase(simulation, |statistics| statistics.started_lift_count);
            trade.post_documents(random, simulation, 2 * lift_time);
            injector.take_backups(random, simulation);
            if random.random() {
                simulation.run_for(draw_duration(random, lift_time));
            } else {
                // Only faults between the first and the last verdict can split a lift.
                run_until_increase(simulation, |statistics| statistics.committed_lift_count);
            }
            injector.take_backups(random, simulation);
            let spread = hop_time * choose_value(random, &[0, 1, 3]);
            injector.inject_faults(random, simulation, spread);
            if let Some(office_hours) = office_hours {
                next_closing = office_hours.close_offices(random, simulation, simulation.get_time(), spread);
            }
            simulation.run_for(draw_duration(random, Duration::from_secs(6)));
            injector.take_backups(random, simulation);
        }
        if let (Some(office_hours), Severity::Overdue) = (office_hours, injector.severity) {
            (0..10).fold(next_closing, |time, _| office_hours.close_offices(random, simulation, time, lift_time));
        }
        Ok(())
    }

    fn get_heal_time(&self) -> Time {
        self.simulation.get_faults().iter().map(Fault::get_end).max().unwrap_or_default()
    }

    /// A crash can lose an unblock that the disk or the holders do not have yet. The owner then repeats it. Returns
    /// whether one did, since the unblocked partner may be a holder that returns another block.
    fn repeat_lost_unblocks(&mut self) -> bool {
        let (fault_count, simulation) = (self.simulation.get_faults().len(), &mut self.simulation);
        for (firm, peer) in list_ends(simulation) {
            let block = simulation.get_faults().iter().rfind(|fault| fault.kind == FaultKind::BlockKey(firm, peer));
            let has_crashed =
                simulation.get_faults().iter().any(|fault| matches!(fault.kind, FaultKind::Crash(other, _) | FaultKind::Duplicate(other, _) if other == firm));
            if let Some(start) = block.map(|fault| fault.start).filter(|_| has_crashed)
                && simulation.get_link(firm, peer).is_some()
                && simulation.get_view(firm, peer).is_blocked
            {
                simulation.extend_block(firm, peer, start);
                simulation.run_until_idle(REST_TIMEOUT);
            }
        }
        simulation.get_faults().len() > fault_count
    }

    /// Waits for the faults to end and the network to fall silent, and checks everything that happened.
    fn check_healing_phase(&mut self, counts: &mut Counts) -> anyhow::Result<(Vec<LogSummary>, HistoryReport)> {
        let healed_at = self.get_heal_time();
        run_until_time(&mut self.simulation, healed_at)?;
        self.simulation.run_until_idle(REST_TIMEOUT);
        (0..3).find(|_| !self.repeat_lost_unblocks());
        losses::finish_lost_trustlines(&mut self.simulation)?;
        let healed_at = self.get_heal_time();
        let mut summaries = self.simulation.summarize_logs();
        self.recorder.set_true_times(&mut summaries);
        // Which firms may be split after a week depends on the lift, so `check_splits` decides that.
        let firms = (0..self.simulation.get_firm_count()).filter(|_| self.injector.severity == Severity::Overdue);
        let faults = losses::build_fault_history(&self.simulation, firms.collect(), healed_at);
        let history = check_history(&summaries, &faults);
        check_at_rest(&self.simulation, &history)?;
        if let Some(losses) = &self.injector.losses {
            losses.check_outcome(&self.simulation, counts)?;
        }
        resolution::check_late_commits(&self.simulation, &summaries, &history, &faults)?;
        splits::check_splits(&self.simulation, &summaries, &history, counts)?;
        resolution::check_resolution_times(&self.simulation, &summaries, &faults)?;
        if self.injector.severity == Severity::Single {
            resolution::check_release_times(&self.simulation, &summaries)?;
        }
        Ok((summaries, history))
    }

    /// Checks that the healed network has left no cycle behind, and that it keeps P5 on new debt.
    fn check_progress(&mut self) -> anyhow::Result<()> {
        // As below, a loop can wait for a cut-off that has passed, but not yet on the clock of one end.
        let has_late_cut_off = |simulation: &Simulation| {
            let views = list_ends(simulation).into_iter().map(|(firm, peer)| simulation.get_view(firm, peer));
            views.filter_map(|view| view.record.state.get_cut_off_time()).any(|time| time <= simulation.get_time())
        };
        if has_late_cut_off(&self.simulation) && compute_optimum(&mut self.simulation).0 > 0 {
            self.simulation.run_until_condition(REST_TIMEOUT, |simulation| !has_late_cut_off(simulation));
            self.simulation.run_until_idle(REST_TIMEOUT);
        }
        let residual = compute_optimum(&mut self.simulation);
        ensure!(residual.0 == 0, "residual: the silent network could still cancel {residual}");
        self.trade.post_cycles(&mut self.random, &mut self.simulation);
        self.simulation.run_until_condition(REST_TIMEOUT, has_resolved_all);
        // Debt beyond a limit enters the balance when a lift makes room, so it counts before and after.
        let sum_excess = |simulation: &Simulation| -> sinbrook_protocol::Amount {
            let views = list_ends(simulation).into_iter().map(|(firm, peer)| simulation.get_view(firm, peer));
            views.map(|view| view.record.state.get_account(view.side).over_limit).sum()
        };
        let sum_debts = |simulation: &Simulation| simulation.get_total_debt() + sum_excess(simulation);
        let (debt_before, optimum) = (sum_debts(&self.simulation), compute_optimum(&mut self.simulation));
        let deadline = self.simulation.get_time() + REST_TIMEOUT;
        let get_percent = |simulation: &Simulation| compute_percent(debt_before - sum_debts(simulation), optimum);
        self.simulation.run_until_idle(REST_TIMEOUT);
        // Near midnight, restores wait for the cut-off on the slower clock of each trustline. Its timer counts as idle.
        if get_percent(&self.simulation) < 90.0 {
            self.simulation.run_until(deadline);
        }
        let percent = get_percent(&self.simulation);
        ensure!(
            percent >= 90.0,
            "P5: {percent:.1}% of {optimum} is cancelled with {:?}",
            self.simulation.get_options()
        );
        Ok(())
    }

    /// Checks that the provisional amounts become final, except in logs that wrong clocks have dated in the future.
    /// The set-offs of a cut-off can free debt for new lifts.
    fn check_cut_off(&mut self) -> anyhow::Result<()> {
        let (start, earlier_summaries) = (self.simulation.get_time(), self.simulation.summarize_logs());
        let get_booking_time = |end: &LogSummary| self.simulation.get_view(end.firm, end.peer).record.state.booked_at;
        let booking_times = Vec::from_iter(earlier_summaries.iter().map(get_booking_time));
        run_until_time(&mut self.simulation, get_next_cut_off(start + 3 * HOUR) + HOUR)?;
        let earlier_logs = earlier_summaries.iter().zip(booking_times);
        for ((earlier, earlier_booked_at), summary) in earlier_logs.zip(self.simulation.summarize_logs()) {
            let LogSummary { firm, peer, provisional_amount, lift_edges, .. } = summary;
            let now = self.simulation.get_time();
            let booked_at = self.simulation.get_view(firm, peer).record.state.booked_at;
            let is_in_future = booked_at > now || get_next_cut_off(earlier_booked_at + HOUR) > now;
            ensure!(
                provisional_amount.0 == 0 || is_in_future || lift_edges != earlier.lift_edges,
                "cut-off: {provisional_amount} of the debt of firm {peer} to firm {firm} is still provisional"
            );
        }
        Ok(())
    }

    /// Destroys the disks at both ends of one trustline at once, after the holders have stored the silent network's logs.
    fn lose_both_disks(&mut self) {
        let Self { random, simulation, injector, .. } = self;
        // An old disk or record could return entries that a trustline has lost and replaced, which is a conflict of logs.
        let has_lost_entries = !losses::list_lost_trustlines(simulation).is_empty();
        if simulation.get_options().holder_count == 0 || injector.severity == Severity::Single || has_lost_entries {
            return;
        }
        simulation.run_until_idle(REST_TIMEOUT + LOG_UPLOAD_DELAY);
        let (firm, peer) = choose_value(random, &list_ends(simulation));
        for firm in [firm, peer] {
            let kind = FaultKind::Crash(firm, choose_value(random, &[CrashKind::EmptyDisk, CrashKind::OldDisk(0)]));
            let fault = Fault { start: simulation.get_time(), duration: draw_duration(random, 10 * SECOND), kind };
            faults::add_fault(simulation, fault);
        }
    }

    fn run(&mut self) -> anyhow::Result<(Vec<LogSummary>, Counts)> {
        self.run_fault_phase()?;
        self.check_promises()
    }

    fn check_promises(&mut self) -> anyhow::Result<(Vec<LogSummary>, Counts)> {
        let mut counts = Counts::new();
        self.check_healing_phase(&mut counts)?;
        self.check_progress()?;
        self.check_cut_off()?;
        self.lose_both_disks();
        let (summaries, history) = self.check_healing_phase(&mut Counts::new())?;
        let totals = [
            ("committed lifts", history.committed_lift_counts.values().sum()),
            ("aborted lifts", history.aborted_lift_count),
            ("lifts that waited over an hour", resolution::count_long_waits(&summaries)),
            ("unlocked edges", history.unlocked_edge_counts[0]),
            ("runs with a restore", u64::from(history.restored_amount.0 > 0)),
            ("invoices", history.invoice_count),
            ("faults", self.simulation.get_faults().len() as u64),
        ];
        counts.extend(totals.map(|(name, count)| (name.into(), count)));
        Ok((summaries, counts))
    }
}

fn run_seed(seed: u64, run: impl Fn(u64) -> anyhow::Result<Counts> + RefUnwindSafe) -> Counts {
    let problem = match std::panic::catch_unwind(|| run(seed)) {
        Ok(Ok(counts)) => return counts,
        Ok(Err(error)) => error.to_string(),
        Err(_) => "panic".into(),
    };
    println!("seed {seed}: {problem}");
    [(format!("FAILED {}", problem.split(':').next().unwrap_or_default()), 1)].into()
}

pub fn read_variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |text| text.parse().unwrap_or_else(|_| panic!("{name} is not an integer")))
}

/// Returns the seeds that the environment selects.
pub fn get_seeds() -> Range<u64> {
    let first_seed = read_variable("FIRST_SEED", 0);
    first_seed..first_seed + read_variable("SEED_COUNT", DEFAULT_SEED_COUNT)
}

fn run_campaign(size: NetworkSize, severities: &[Severity]) -> Counts {
    let mut seeds = get_seeds();
    if size == NetworkSize::Large {
        seeds.end = seeds.start + read_variable("LARGE_SEED_COUNT", DEFAULT_LARGE_SEED_COUNT);
    }
    assert_seeds_pass(seeds, |seed| Ok(Scenario::new(seed, size, severities, 1).run()?.1))
}

/// Asserts that `run` succeeds for all `seeds`, and returns the sums of its counts.
fn assert_seeds_pass(seeds: Range<u64>, run: impl Fn(u64) -> anyhow::Result<Counts> + RefUnwindSafe + Sync) -> Counts {
    let totals = seeds.into_par_iter().map(|seed| run_seed(seed, &run)).reduce(Counts::new, |mut totals, counts| {
        counts.into_iter().for_each(|(name, count)| *totals.entry(name).or_default() += count);
        totals
    });
    println!("{totals:#?}");
    assert!(!totals.keys().any(|name| name.starts_with("FAILED")));
    totals
}

#[test]
fn random_faults_within_a_week_break_no_promise_and_split_no_lift() {
    assert!(run_campaign(NetworkSize::Small, WORKING_WEEK)["committed lifts"] > 0);
}

#[test]
fn regression_seeds_break_no_promise() {
    // The last seed has excess far from a group with higher levels. The others have wrong clocks and slow disks.
    for seed in [208_050, 227_907, 230_344, 248_200, 249_828, 250_891, 261_143, 299_550, 73_101_145] {
        Scenario::new(seed, NetworkSize::Small, WORKING_WEEK, 1)
            .run()
            .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
}

#[test]
fn cycles_between_the_midnights_of_two_clocks_are_cancelled_within_ten_minutes() {
    Scenario::new(5_005_341, NetworkSize::Small, WORKING_WEEK, 1).run().unwrap();
}

#[test]
fn pruning_that_crosses_the_answer_to_a_restore_hides_no_cycle() {
    Scenario::new(12_003_922, NetworkSize::Small, WORKING_WEEK, 1).run().unwrap();
}

#[test]
fn regression_seeds_of_p5_and_of_endless_traffic_break_no_promise() {
    let (overdue, blocked): (&[_], &[_]) = (&[Severity::Overdue], &[Severity::BlockedKeys]);
    // Slow convergence, two with separate leases, three with a flush, and two with slow disks.
    let cases = [
        (73_104_172, overdue),
        (81_012_781, overdue),
        (81_013_467, overdue),
        (91_001_499, blocked),
        (4_027_036, blocked),
        (97_004_998, blocked),
        (81_002_518, overdue),
        (91_001_629, WORKING_WEEK),
    ];
    cases.into_par_iter().for_each(|(seed, severities)| {
        let result = Scenario::new(seed, NetworkSize::Small, severities, 1).run();
        result.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    });
}

#[test]
fn frozen_node_that_returns_during_the_pings_holds_the_other_edges_for_at_most_ten_seconds() {
    let error = Scenario::new(4_003_788, NetworkSize::Small, WORKING_WEEK, 1).run().err();
    assert!(error.is_none(), "{error:?}");
}

#[test]
fn proposal_after_idle_days_and_a_restart_with_a_slow_clock_cause_no_violation() {
    Scenario::new(14_006_880, NetworkSize::Small, WORKING_WEEK, 1).run().unwrap();
}

/// It has shown bug 9602 under an earlier schedule of uploads.
#[test]
fn regression_seed_of_a_duplicate_instance_breaks_no_promise() {
    Scenario::new(22_005_816, NetworkSize::Small, WORKING_WEEK, 1).run().unwrap();
}

#[test]
fn reservation_resolves_in_time_after_a_block_and_a_lost_disk() {
    Scenario::new(22_011_179, NetworkSize::Small, &[Severity::BlockedKeys], 1).run().unwrap();
}

#[test]
fn random_faults_past_the_deadlines_split_only_firms_that_were_away() {
    assert!(run_campaign(NetworkSize::Small, &[Severity::Overdue])["committed lifts"] > 0);
}

#[test]
fn blocked_keys_beside_other_faults_break_no_promise_and_split_no_lift() {
    assert!(run_campaign(NetworkSize::Small, &[Severity::BlockedKeys])["committed lifts"] > 0);
}

fn run_small_seed(seed: u64, severity: Severity) {
    Scenario::new(seed, NetworkSize::Small, &[severity], 1).run().unwrap();
}

#[test]
fn restarted_last_node_does_not_commit_a_lift_that_it_has_unlocked() {
    run_small_seed(63_002_235, Severity::Overdue);
}

#[test]
fn deferred_settlement_is_not_booked_by_a_wrong_clock_when_its_connection_ends() {
    run_small_seed(410_001_048, Severity::Overdue);
}

#[test]
fn trustline_continues_after_a_copy_of_its_sequencer_has_refused_a_proposal() {
    run_small_seed(78_002_404, Severity::BlockedKeys);
}

#[test]
fn regression_seeds_of_lifts_that_cannot_be_undone_and_of_a_released_walk_break_no_promise() {
    for seed in [50_001_588, 77_000_057, 77_000_168, 78_002_925, 78_003_645, 78_005_936] {
        run_small_seed(seed, Severity::BlockedKeys);
    }
    for seed in [77_000_739, 78_000_620] {
        run_small_seed(seed, Severity::Overdue);
    }
}

#[test]
fn random_faults_in_large_networks_break_no_promise() {
    assert!(run_campaign(NetworkSize::Large, WORKING_WEEK)["committed lifts"] > 0);
}

#[test]
fn a_seed_replays_exactly_on_any_number_of_threads() {
    for seed in 0..10 {
        let run_scenario =
            |thread_count| Scenario::new(seed, NetworkSize::Small, WORKING_WEEK, thread_count).run().unwrap();
        assert_eq!(run_scenario(1), run_scenario(2));
    }
}
