//! A long simulated run in which half of the firms trade while the others are idle, and then all of them trade.
//!
//! Levels in the plan only rise, so the idle firms fall behind. `SOAK_MINUTES` sets the length of the first part. The
//! test has a process to itself, because it measures the heap.

use std::alloc::System;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::Amount;
use sinbrook_simulator::checker::{FaultHistory, check_history};
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{CrashKind, Fault, FaultKind, Options, Simulation, build_invoice, load_workload};
use sinbrook_simulator::workload::{Trustline, Workload, compute_total_debt};
use stats_alloc::{INSTRUMENTED_SYSTEM, StatsAlloc};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;

const FIRM_COUNT: usize = 60;
const INVOICE_INTERVAL: Duration = Duration::from_millis(250);
/// The length of the final part, in which all firms trade.
const JOINT_PERIOD: Duration = Duration::from_secs(60);
const REST_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug)]
struct Measurements {
    joint_messages_per_invoice: f64,
    bytes_per_node: usize,
}

struct Soak {
    workload: Workload,
    simulation: Simulation,
    random: Xoshiro256PlusPlus,
    invoice_count: u64,
}

impl Soak {
    fn new() -> Self {
        let options = GenerateOptions { backlog_per_firm: 0.0, ..GenerateOptions::new(Shape::Uniform, FIRM_COUNT, 1) };
        let mut workload = generate_workload(&options).unwrap();
        workload.trustlines.iter_mut().for_each(|trustline| trustline.limits = [Amount::MAX; 2]);
        let mut simulation = load_workload(&workload, Options::default()).unwrap();
        simulation.switch_clearing(true);
        Self { workload, simulation, random: Xoshiro256PlusPlus::seed_from_u64(1), invoice_count: 0 }
    }

    fn count_messages(&self) -> u64 {
        let runs = (0..FIRM_COUNT as u32).flat_map(|firm| self.simulation.get_statistics(firm));
        runs.flat_map(|run| run.sent_messages.values()).sum()
    }

    /// Makes the first `firm_count` firms trade among themselves for `period`, and asserts P5. Returns the messages per
    /// invoice until silence, because nodes defer planning while invoices keep coming.
    fn run_trading(&mut self, firm_count: usize, period: Duration) -> f64 {
        let mut trustlines = self.workload.trustlines.clone();
        trustlines.retain(|trustline| trustline.firms.iter().all(|&firm| firm < firm_count));
        let (earlier_count, invoice_count) = (self.count_messages(), period.div_duration_f64(INVOICE_INTERVAL));
        for _ in 0..invoice_count as u64 {
            self.simulation.run_for(INVOICE_INTERVAL);
            let [first, second] = trustlines.choose(&mut self.random).unwrap().firms.map(|firm| firm as u32);
            let (creditor, debtor) = if (first + second) % 2 == 0 { (first, second) } else { (second, first) };
            self.invoice_count += 1;
            let invoice = build_invoice(self.invoice_count, Amount(self.random.random_range(1..100_000)));
            self.simulation.submit(self.simulation.get_time(), creditor, debtor, invoice);
        }
        let percent = self.measure_score();
        assert!(percent >= 90.0, "{percent}% after {} invoices", self.invoice_count);
        (self.count_messages() - earlier_count) as f64 / invoice_count
    }

    fn get_balances(&self) -> Vec<Amount> {
        let get_balance =
            |Trustline { firms, .. }: &Trustline| self.simulation.get_debt(firms[0] as u32, firms[1] as u32);
        self.workload.trustlines.iter().map(get_balance).collect()
    }

    /// Returns the score that the network reaches from the moment at which its last invoice is saved.
    fn measure_score(&mut self) -> f64 {
        self.simulation.run_for(INVOICE_INTERVAL);
        let has_no_lift = |simulation: &Simulation| {
            (0..FIRM_COUNT as u32).flat_map(|firm| simulation.get_statistics(firm)).all(|run| run.open_lift_count == 0)
        };
        assert!(self.simulation.run_until_condition(REST_TIMEOUT, has_no_lift));
        let balances = self.get_balances();
        assert!(self.simulation.run_until_idle(REST_TIMEOUT), "the network is not silent");
        let cancelled = compute_total_debt(&balances) - self.simulation.get_total_debt();
        compute_percent(cancelled, self.workload.compute_optimum(&balances))
    }

    /// Returns the mean heap size of a node, as what killing all nodes frees. Their disks stay.
    fn measure_memory(&mut self) -> usize {
        let get_heap_size = || ALLOCATOR.stats().bytes_allocated - ALLOCATOR.stats().bytes_deallocated;
        for firm in 0..FIRM_COUNT as u32 {
            let (start, kind) = (self.simulation.get_time(), FaultKind::Crash(firm, CrashKind::Kill));
            self.simulation.add_fault(Fault { start, duration: REST_TIMEOUT, kind });
        }
        let heap_size = get_heap_size();
        self.simulation.run_for(INVOICE_INTERVAL);
        (heap_size - get_heap_size()) / FIRM_COUNT
    }
}

/// Returns the messages per invoice in each of the first part's `period_count` periods, and the measurements of the rest.
fn run_soak(period_count: u32, period: Duration) -> (Vec<f64>, Measurements) {
    let mut soak = Soak::new();
    let message_rates = (0..period_count).map(|_| soak.run_trading(FIRM_COUNT / 2, period).round()).collect();
    let joint_messages_per_invoice = soak.run_trading(FIRM_COUNT, JOINT_PERIOD);
    assert_eq!(check_history(&soak.simulation.summarize_logs(), &FaultHistory::default()).violations, []);
    (message_rates, Measurements { joint_messages_per_invoice, bytes_per_node: soak.measure_memory() })
}

#[test]
fn idle_firms_join_a_long_run_with_flat_memory_and_traffic() {
    let minutes = std::env::var("SOAK_MINUTES").map_or(80, |text| text.parse().expect("SOAK_MINUTES is an integer"));
    let period = Duration::from_mins(minutes) / 10;
    let (_, short) = run_soak(1, period);
    let (message_rates, long) = run_soak(10, period);
    println!("messages per invoice: {message_rates:?}\na tenth of the run: {short:?}\nthe whole run: {long:?}");
    // The first tenth builds up the debt, and is no steady state.
    assert!(message_rates[7..].iter().sum::<f64>() <= 1.25 * message_rates[1..4].iter().sum::<f64>());
    // Silence between periods could reset state that grows only while invoices keep coming.
    let (uninterrupted_rates, uninterrupted) = run_soak(1, 10 * period);
    println!("without pauses: {uninterrupted_rates:?}, {uninterrupted:?}");
    assert!(3.0 * uninterrupted_rates[0] <= 1.25 * message_rates[1..4].iter().sum::<f64>());
    for measurements in [long, uninterrupted] {
        assert!(measurements.joint_messages_per_invoice <= 1.5 * short.joint_messages_per_invoice);
        assert!(measurements.bytes_per_node <= short.bytes_per_node * 5 / 4);
    }
}
