//! Whole workloads, as `sinbrook simulate` runs them.

use sinbrook_simulator::checker::Promise;
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::{Report, Sample};
use sinbrook_simulator::simulator::{CpuTimes, Options, run_workload};
use sinbrook_simulator::workload::{Fault, FaultAction};

use crate::invariants::REST_TIMEOUT;
use crate::support::SECOND;

pub fn simulate_workload(workload_options: &GenerateOptions, thread_count: usize) -> Report {
    let (workload, options) =
        (generate_workload(workload_options).unwrap(), Options { thread_count, ..Options::default() });
    let report = run_workload(&workload, options, REST_TIMEOUT, |_| ()).unwrap();
    assert!(report.is_success() && report.silence.is_some(), "{report}");
    Report { phase_seconds: Vec::new(), ..report }
}

pub fn build_options(shape: Shape, firm_count: usize) -> GenerateOptions {
    GenerateOptions { backlog_per_firm: 10.0, live_seconds: 10, ..GenerateOptions::new(shape, firm_count, 1) }
}

#[test]
fn workload_with_faults_gives_one_report_on_any_number_of_threads() {
    let options = GenerateOptions { live_rate: Some(20.0), fault_count: 8, ..build_options(Shape::Hubs, 60) };
    let report = simulate_workload(&options, 1);
    assert!(report.lifts.committed_count > 0 && report.invoices.saved_count == 200, "{report}");
    assert_eq!(report, simulate_workload(&options, 3));
}

#[test]
fn one_invoice_during_a_backlog_starts_no_storm_of_walks() {
    let [quiet_count, busy_count] = [0.0, 1.0].map(|live_rate| {
        let options = GenerateOptions {
            live_rate: Some(live_rate),
            live_seconds: 1,
            are_amounts_by_size: true,
            ..build_options(Shape::Hubs, 600)
        };
        simulate_workload(&options, 1).traffic.messages_per_trustline["probe"]
    });
    assert!(busy_count < 1.25 * quiet_count, "{busy_count} probes per trustline against {quiet_count}");
}

#[test]
fn short_faults_during_a_burst_of_a_small_network_keep_p5() {
    for (seed, fault_count) in (1..=100).flat_map(|seed| [(seed, 2), (seed, 4)]) {
        let options = GenerateOptions {
            trustlines_per_firm: 2.2,
            backlog_per_firm: 3.0,
            live_rate: Some(24.0),
            live_seconds: 5 + seed as u32 % 4 * 5,
            fault_count,
            fault_actions: vec![FaultAction::Kill, FaultAction::Pause, FaultAction::Isolate],
            fault_seconds: 10,
            ..GenerateOptions::new(Shape::Uniform, 12, seed)
        };
        simulate_workload(&options, 1);
    }
}

#[test]
fn firm_that_is_cut_off_at_the_end_of_trade_keeps_p5() {
    for (seed, firm_count, live_seconds, firm) in [(2078, 6, 60, 4), (3990, 6, 130, 4)] {
        let options = GenerateOptions {
            trustlines_per_firm: 2.0,
            backlog_per_firm: 0.0,
            live_rate: Some(3.0),
            live_seconds,
            are_amounts_by_size: true,
            ..GenerateOptions::new(Shape::Uniform, firm_count, seed)
        };
        let mut workload = generate_workload(&options).unwrap();
        let time_ms = workload.get_live_invoices().last().unwrap().time_ms.unwrap() - 9_000;
        workload.faults = vec![Fault { time_ms, action: FaultAction::Isolate, firm, duration_ms: 95_000 }];
        for seed in 0..4 {
            let options =
                Options { seed, link_delay: SECOND / 5_000, link_jitter: SECOND / 50_000, ..Options::default() };
            let report = run_workload(&workload, options, REST_TIMEOUT, |_| ()).unwrap();
            assert!(report.is_success(), "bug 538: {report}");
        }
    }
}

#[test]
fn run_that_times_out_in_the_middle_of_its_lifts_leaves_p5_undecided() {
    let workload = generate_workload(&build_options(Shape::Uniform, 60)).unwrap();
    let options = Options { sync_time: SECOND / 10, ..Options::default() };
    let mut first_lift_time = None;
    let mut debt_before = None;
    let record_first_lift = |sample: &Sample| {
        if *debt_before.get_or_insert(sample.total_debt) != sample.total_debt {
            first_lift_time.get_or_insert(sample.elapsed);
        }
    };
    run_workload(&workload, options, REST_TIMEOUT, record_first_lift).unwrap();
    let report = run_workload(&workload, options, first_lift_time.unwrap(), |_| ()).unwrap();
    assert_eq!((report.is_success(), report.promises[&Promise::P5].undecided, report.silence), (true, true, None));
}

#[test]
fn contention_at_a_hub_and_probe_storms_neither_refuse_nor_delay_invoices() {
    for shape in [Shape::HubContention, Shape::ProbeStorm] {
        let report = simulate_workload(&build_options(shape, 100), 1);
        assert_eq!(report.invoices.saved_count, report.workload.live_invoice_count, "{report}");
        assert!(report.invoices.latency_ms.all.max < 100.0, "{report}");
    }
}

#[test]
fn invoices_pass_a_backlog_that_saturates_cores_or_tunnels() {
    let workload_options = GenerateOptions { live_rate: Some(30.0), ..build_options(Shape::Hubs, 1200) };
    let workload = generate_workload(&workload_options).unwrap();
    for microseconds in [[130, 220, 480, 0], [80, 110, 800, 143]] {
        let [turn, frame, commit, tunnel] = microseconds.map(std::time::Duration::from_micros);
        let cpu_times = CpuTimes { turn, frame, commit, tunnel };
        let options = Options { cpu_times, firms_per_machine: 400, machine_speed_ratio: 2.0, ..Options::default() };
        let latency_ms = run_workload(&workload, options, SECOND, |_| ()).unwrap().invoices.latency_ms.all;
        assert!(latency_ms.max < 500.0, "latency_ms is {latency_ms:?} with {cpu_times:?}");
    }
}
