//! When new debt is planned and lifted, in steady trade and after a burst of invoices.

use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{Batch, DiscoveryMessage, Estimates, Magnitude, RouteId};
use sinbrook_protocol::wire::Message;
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::{CycleReport, compute_percent};
use sinbrook_simulator::simulator::{
    CrashKind, Fault, FaultKind, Options, Simulation, build_invoice, load_workload, run_workload,
};

use crate::debt_graph::*;
use crate::invariants::{REST_TIMEOUT, compute_optimum};
use crate::support::{DEBT, HOUR, LIMIT, MINUTE, SECOND, SimulationExt};
use crate::workloads::build_options;

const LOOPBACK: Duration = Duration::from_micros(200);
const MAX_AMOUNT: Amount = Amount(100_000);
/// The least share of a batch that waits as small amounts, unless limits bind.
const MIN_HELD_PERCENT: f64 = 2.0;
/// The longest wait of a new cycle while trade continues.
const MAX_CYCLE_WAIT: Duration = Duration::from_mins(75);

/// Returns a batch with the longest period.
pub fn build_steady_batch(id: u32) -> DiscoveryMessage {
    DiscoveryMessage::Batch(Batch { id, period_ms: u32::MAX, size_sketch: u128::MAX, ..Batch::default() })
}

/// Delivers `message` from `sender` to its first peer.
pub fn inject_message(simulation: &mut Simulation, sender: u32, message: DiscoveryMessage) {
    let receiver = simulation.get_peers(sender)[0];
    simulation.inject_messages(simulation.get_time(), sender, receiver, vec![Message::Discovery(message)]);
}

pub fn count_messages(simulation: &Simulation, firm: u32, kind: &str) -> u64 {
    simulation.get_statistics(firm).filter_map(|run| run.sent_messages.get(kind)).sum()
}

/// Submits `invoice_count` invoices of one cent from now on, one in each `interval`, on `edges` in turn.
fn add_trade(simulation: &mut Simulation, edges: &[Edge], interval: Duration, invoice_count: u32) {
    for (index, &(debtor, creditor)) in (0..invoice_count).zip(edges.iter().cycle()) {
        let invoice = build_invoice(format!("trade-{index}"), Amount(1));
        simulation.submit(simulation.get_time() + interval * index, creditor, debtor, invoice);
    }
}

/// Delivers a batch which says that the network is huge, and that its median invoice is 500.00.
fn inject_batch(simulation: &mut Simulation, sender: u32, receiver: u32) {
    let estimates = Estimates { median: Some(Magnitude::from_amount(Amount(50_000))), ..Estimates::default() };
    let batch = Batch { id: simulation.get_time().0 as u32, period_ms: u32::MAX, estimates, ..Batch::default() };
    let messages = vec![Message::Discovery(DiscoveryMessage::Batch(batch))];
    simulation.inject_messages(simulation.get_time(), sender, receiver, messages);
}

/// Runs for `duration` while firm 0 floods such batches.
fn run_with_batches(simulation: &mut Simulation, duration: Duration) {
    for _ in 0..duration.as_secs() / 5 {
        simulation.get_peers(0).into_iter().for_each(|peer| inject_batch(simulation, 0, peer));
        simulation.run_for(5 * SECOND);
    }
}

/// Returns 60 firms in steady trade, two periods after one invoice on each trustline, and the optimum of those invoices.
/// Each invoice is below [`MAX_AMOUNT`], and each trustline has `limit`.
fn run_steady_batch(seed: u64, limit: Amount) -> (Simulation, Amount) {
    let options = GenerateOptions { backlog_per_firm: 0.0, ..GenerateOptions::new(Shape::Uniform, 60, seed) };
    let mut workload = generate_workload(&options).unwrap();
    workload.trustlines.iter_mut().for_each(|trustline| trustline.limits = [limit; 2]);
    let mut simulation = load_workload(&workload, Options { seed, ..Options::default() }).unwrap();
    simulation.switch_clearing(true);
    simulation.run_for(MINUTE);
    run_with_batches(&mut simulation, 65 * SECOND);
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    for trustline in &workload.trustlines {
        let mut firms = trustline.firms.map(|firm| firm as u32);
        firms.shuffle(&mut random);
        simulation.submit(
            simulation.get_time(),
            firms[0],
            firms[1],
            build_invoice(0, Amount(random.random_range(1..MAX_AMOUNT.0))),
        );
    }
    simulation.run_for(SECOND);
    let optimum = compute_optimum(&mut simulation);
    run_with_batches(&mut simulation, 2 * MINUTE);
    (simulation, optimum)
}

#[test]
fn small_amounts_wait_while_batches_follow_and_are_lifted_when_those_end() {
    for seed in 0..12 {
        let (mut simulation, optimum) = run_steady_batch(seed, Amount::MAX);
        let held_amount = compute_optimum(&mut simulation);
        let held_percent = compute_percent(held_amount, optimum);
        assert!((MIN_HELD_PERCENT..50.0).contains(&held_percent), "seed {seed}: held_percent is {held_percent}");
        simulation.run_for(140 * SECOND);
        assert!(compute_percent(compute_optimum(&mut simulation), held_amount) < 10.0, "seed {seed}");
        simulation.assert_promises(&[]);
        assert_eq!(compute_optimum(&mut simulation), Amount::ZERO, "seed {seed}");
    }
}

#[test]
fn small_amounts_do_not_wait_where_invoices_are_near_their_limits() {
    let measure_held_percent = |seed, limit| {
        let (mut simulation, optimum) = run_steady_batch(seed, limit);
        compute_percent(compute_optimum(&mut simulation), optimum)
    };
    // Small excess still stops, which strands a random part of the plan.
    let percents =
        Vec::from_iter((0..12).map(|seed| [MAX_AMOUNT, Amount::MAX].map(|limit| measure_held_percent(seed, limit))));
    let mean_percent = percents.iter().map(|[percent, _]| percent).sum::<f64>() / percents.len() as f64;
    assert!(mean_percent < MIN_HELD_PERCENT / 1.5, "held percentages with and without limits: {percents:?}");
    assert!(
        percents.iter().all(|&[with_limits, without_limits]| with_limits < without_limits.min(5.0)),
        "{percents:?}"
    );
}

/// Returns the debt of a ring 600 s after its last invoice, while firm 0 beside it floods false batches.
fn run_ring_with_batches(invoice_count: u32, drops_idle_checks: bool) -> Amount {
    let edges = list_ring_edges(1..7);
    let mut simulation = build_network(1, Duration::from_millis(10), &[&edges[..], &[(0, 1)]].concat());
    // The node of firm 0 passes idle checks on only if it has the batches too.
    let run = |simulation: &mut Simulation, duration: Duration| {
        for _ in 0..duration.as_secs() / 5 {
            if !drops_idle_checks {
                inject_batch(simulation, 1, 0);
            }
            run_with_batches(simulation, 5 * SECOND);
        }
    };
    for _ in 0..invoice_count {
        run(&mut simulation, MINUTE);
        edges.iter().for_each(|&edge| post_invoice(&mut simulation, edge, Amount(1)));
    }
    run(&mut simulation, REST_TIMEOUT);
    simulation.get_total_debt()
}

#[test]
fn false_batches_do_not_delay_new_debt_beyond_p5() {
    for invoice_count in 10..20 {
        assert_eq!(run_ring_with_batches(invoice_count, false), Amount::ZERO, "invoice_count {invoice_count}");
    }
}

#[test]
fn firm_that_floods_batches_and_drops_idle_checks_does_not_delay_a_small_network() {
    for invoice_count in 10..20 {
        assert_eq!(run_ring_with_batches(invoice_count, true), Amount::ZERO, "invoice_count {invoice_count}");
    }
}

/// Returns the debt of a ring of one cent after `duration`, while a hub floods false batches and drops idle checks.
fn run_ring_with_flooding_hub(duration: Duration) -> Amount {
    let edges = list_ring_edges(1..7);
    let mut simulation = build_network(1, Duration::from_millis(10), &[&edges[..], &list_hub_edges(1..7, 0)].concat());
    simulation.withhold_messages(0, |_, message| message.get_kind() == "idle_check");
    // The false batches also claim a huge network, in which nothing waits during the first 120 s.
    for step_index in 0..36 + duration.as_secs() / 5 {
        inject_batch(&mut simulation, 0, 1);
        edges.iter().filter(|_| step_index == 36).for_each(|&edge| post_invoice(&mut simulation, edge, Amount(1)));
        simulation.run_for(5 * SECOND);
    }
    simulation.get_total_debt()
}

#[test]
#[should_panic(expected = "bug 5202")]
fn hub_that_floods_batches_to_one_firm_and_drops_idle_checks_does_not_delay_a_small_network() {
    assert_eq!(run_ring_with_flooding_hub(REST_TIMEOUT), Amount::ZERO, "bug 5202: the ring still waits after 600 s");
}

#[test]
fn small_amounts_wait_for_at_most_a_day_of_batches() {
    assert_eq!(run_ring_with_flooding_hub(Duration::from_hours(24) + REST_TIMEOUT), Amount::ZERO);
}

#[test]
fn false_batches_do_not_delay_small_amounts_beyond_p5() {
    let (mut simulation, _) = run_steady_batch(0, Amount::MAX);
    run_with_batches(&mut simulation, REST_TIMEOUT - 2 * MINUTE);
    assert_eq!(compute_optimum(&mut simulation), Amount::ZERO);
}

#[test]
fn small_amounts_are_lifted_after_restarts() {
    let (mut simulation, _) = run_steady_batch(0, Amount::MAX);
    for firm in (0..simulation.get_firm_count()).step_by(3) {
        simulation.start_fault(FaultKind::Crash(firm, CrashKind::Kill), SECOND);
    }
    simulation.run_for(REST_TIMEOUT);
    assert_eq!(compute_optimum(&mut simulation), Amount::ZERO);
}

#[test]
fn discard_without_a_claim_changes_no_plan() {
    for amount in [i64::MIN, -1, 0, 1, i64::MAX] {
        let mut simulation = build_network(1, LOOPBACK, &list_ring_edges(0..6));
        post_invoices(&mut simulation, &list_ring_edges(0..6));
        inject_message(&mut simulation, 0, DiscoveryMessage::Discard(RouteId(1), Amount(amount)));
        assert_eq!(simulation.assert_promises(&[]).total_debt, Amount::ZERO, "amount {amount}");
    }
}

#[test]
fn trustline_near_its_limit_gets_a_lift_within_seconds() {
    let (edges, amount) = (list_ring_edges(0..6), Amount(LIMIT.0 * 2 / 5));
    for seed in 0..10 {
        let mut simulation = build_network(seed, Duration::from_millis(10), &[&edges[1..], &[(3, 6), (6, 7)]].concat());
        simulation.open_trustline([0, 1], [LIMIT; 2]);
        simulation.run_until_idle(REST_TIMEOUT);
        add_trade(&mut simulation, &[(6, 7)], SECOND / 2, 400);
        for number in 0..20 {
            edges.iter().for_each(|&edge| post_invoice(&mut simulation, edge, amount));
            simulation.run_for(10 * SECOND);
            assert_eq!(simulation.get_debt(0, 1), Amount::ZERO, "seed {seed}, invoice {number}");
        }
        simulation.assert_promises(&[]);
    }
}

#[test]
fn loop_clears_within_two_periods_while_a_hub_and_a_few_customers_keep_invoicing() {
    let cases = [12, 120, 400].map(|customer_count| [(customer_count, 1), (customer_count, 3)]);
    assert_scores(cases.as_flattened(), 2, |(customer_count, active_count), seed| {
        let (hub_edges, triangle) = (list_hub_edges(1..1 + customer_count, 0), list_ring_edges(1..4));
        let mut simulation = build_network(seed, LOOPBACK, &[&hub_edges[..], &triangle].concat());
        post_invoices(&mut simulation, &hub_edges);
        simulation.run_for(MINUTE);
        add_trade(&mut simulation, &hub_edges[3..3 + active_count], 2 * SECOND, 400);
        simulation.run_for(20 * SECOND);
        post_invoices(&mut simulation, &triangle);
        simulation.run_for(2 * MINUTE);
        if simulation.get_debt(1, 2) == Amount::ZERO { 100.0 } else { 0.0 }
    });
}

#[test]
fn failure_of_the_firm_that_starts_the_batches_delays_no_loop() {
    let mut simulation = build_network(0, LOOPBACK, &[(0, 1), (1, 2), (2, 0), (0, 3), (4, 3)]);
    add_trade(&mut simulation, &[(4, 3)], SECOND / 5, 600);
    simulation.run_for(121 * SECOND);
    simulation.start_fault(FaultKind::Crash(4, CrashKind::Kill), HOUR);
    post_invoices(&mut simulation, &list_ring_edges(0..3));
    simulation.run_for(5 * SECOND);
    assert_eq!(simulation.get_total_debt(), Amount(600));
}

#[test]
fn restarts_and_pauses_in_steady_trade_neither_add_nor_postpone_batches() {
    const FIRM_COUNT: u32 = 400;
    let options = GenerateOptions { is_backlog_cleared: true, ..build_options(Shape::Uniform, FIRM_COUNT as usize) };
    let workload = generate_workload(&options).unwrap();
    let edges = Vec::from_iter(workload.trustlines.iter().map(|line| (line.firms[0] as u32, line.firms[1] as u32)));
    let mut simulation = load_workload(&workload, Options::default()).unwrap();
    simulation.switch_clearing(true);
    add_trade(&mut simulation, &edges, SECOND / 2, 2000);
    simulation.run_for(5 * MINUTE);
    for index in 0..40 {
        let firm = 7 * index;
        let kind = if index % 2 == 0 { FaultKind::Crash(firm, CrashKind::Kill) } else { FaultKind::Pause(firm) };
        simulation.add_fault(Fault { start: simulation.get_time() + 15 * SECOND * index, duration: 20 * SECOND, kind });
    }
    let count_batches =
        |simulation: &Simulation| (0..FIRM_COUNT).map(|firm| count_messages(simulation, firm, "batch")).sum::<u64>();
    let count_before = count_batches(&simulation);
    simulation.run_for(10 * MINUTE);
    // An admission costs about three messages per firm, and each of the three heartbeats that follow it costs one.
    let batch_count = (count_batches(&simulation) - count_before) / u64::from(3 * FIRM_COUNT / 2);
    assert!((8..=12).contains(&batch_count), "batch_count is {batch_count}");
}

#[test]
fn batch_reaches_every_node_with_about_three_messages_each() {
    let firms = 0..500;
    let options = GenerateOptions { is_backlog_cleared: true, ..build_options(Shape::Uniform, firms.len()) };
    let mut simulation = load_workload(&generate_workload(&options).unwrap(), Options::default()).unwrap();
    simulation.switch_clearing(true);
    simulation.run_for(MINUTE);
    inject_message(&mut simulation, 0, build_steady_batch(0));
    simulation.run_for(SECOND);
    let counts = Vec::from_iter(firms.clone().map(|firm| count_messages(&simulation, firm, "batch")));
    assert!(!counts.contains(&0) && counts.iter().sum::<u64>() <= 4 * firms.len() as u64, "{counts:?}");
}

#[test]
fn batch_does_not_circulate_on_a_loop_that_is_slower_than_its_period() {
    let edges = list_ring_edges(0..30);
    let mut simulation = build_network(0, SECOND / 5, &edges);
    post_invoice(&mut simulation, edges[0], DEBT);
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    assert!((0..30).all(|firm| count_messages(&simulation, firm, "batch") <= 4));
}

/// Runs 135 minutes of trade with 40 new cycles of `new_cycle_amount`, and returns the longest wait of one.
fn measure_max_cycle_wait(firm_count: usize, new_cycle_amount: Amount, max_hop_count: f64) -> Duration {
    let options = GenerateOptions {
        is_backlog_cleared: true,
        live_rate: Some(1.0),
        live_seconds: 8100,
        new_cycle_count: 40,
        new_cycle_amount,
        ..build_options(Shape::Tiers, firm_count)
    };
    let mut workload = generate_workload(&options).unwrap();
    // A loop near a limit would be lifted in its first batch.
    workload.trustlines.iter_mut().for_each(|trustline| trustline.limits = [Amount::MAX; 2]);
    let report = run_workload(&workload, Options::default(), REST_TIMEOUT, |_| ()).unwrap();
    let CycleReport { uncleared_count, wait_seconds } = report.new_cycles;
    assert!(uncleared_count == 0 && wait_seconds.p50 < MAX_CYCLE_WAIT.as_secs_f64(), "{report}");
    assert!(report.is_success() && report.silence.is_some() && report.score.percent >= 97.0, "{report}");
    assert!(report.lifts.hops_per_live_invoice.unwrap() <= max_hop_count, "{report}");
    Duration::from_secs_f64(wait_seconds.max)
}

#[test]
fn new_cycles_clear_within_75_minutes_while_invoices_never_stop() {
    // This network has busy trustlines, whose invoices share lifts.
    let duration = measure_max_cycle_wait(200, Amount(50_000), 4.5);
    assert!(duration < MAX_CYCLE_WAIT, "{duration:?}");
}

#[test]
#[should_panic(expected = "bug 6301")]
fn new_cycles_of_one_cent_clear_within_75_minutes_while_invoices_never_stop() {
    let duration = measure_max_cycle_wait(800, Amount(1), 9.0);
    assert!(duration < MAX_CYCLE_WAIT, "bug 6301: {duration:?}");
}

#[test]
fn skewed_clocks_and_jitter_do_not_lower_the_scores() {
    let options = GenerateOptions {
        is_backlog_cleared: true,
        live_rate: Some(1.0),
        live_seconds: 2100,
        ..build_options(Shape::Tiers, 400)
    };
    let workload = generate_workload(&options).unwrap();
    let options = Options { max_clock_offset: 5 * MINUTE, link_jitter: SECOND / 20, ..Options::default() };
    let report = run_workload(&workload, options, REST_TIMEOUT, |_| ()).unwrap();
    let reference = run_workload(&workload, Options::default(), REST_TIMEOUT, |_| ()).unwrap().score;
    let hindsight_percent = report.score.hindsight_percent.unwrap();
    assert!(report.silence.is_some() && hindsight_percent >= reference.hindsight_percent.unwrap() - 1.0, "{report}");
    assert!(reference.percent >= 97.0 && hindsight_percent >= reference.central_hindsight_percent.unwrap(), "{report}");
}

#[test]
fn invoice_during_a_batch_of_one_loop_gets_its_longer_loop() {
    // The triangle 0, 1, 2 and the square 0, 1, 3, 4 share their first edge.
    let edges = [(0, 1), (1, 2), (2, 0), (3, 4), (4, 0), (1, 3)];
    for seed in 0..10 {
        let mut simulation = Simulation::new(5, Options { seed, ..Options::default() });
        edges.iter().for_each(|&(debtor, creditor)| simulation.open_trustline([debtor, creditor], [Amount::MAX; 2]));
        simulation.switch_clearing(true);
        simulation.run_until_idle(REST_TIMEOUT);
        for (debtor, creditor) in edges {
            if (debtor, creditor) == (1, 3) {
                assert!(simulation.run_until_condition(MINUTE, |simulation| count_messages(simulation, 0, "push") > 0));
            }
            simulation.submit(simulation.get_time(), creditor, debtor, build_invoice(0, Amount(100)));
        }
        assert_eq!(simulation.assert_promises(&[]).total_debt, Amount(200), "seed {seed}");
    }
}

#[test]
fn burst_of_invoices_clears_within_140_seconds_of_its_end() {
    let options = GenerateOptions {
        backlog_per_firm: 0.0,
        live_rate: Some(20.0),
        live_seconds: 30,
        ..build_options(Shape::Uniform, 100)
    };
    let workload = generate_workload(&options).unwrap();
    (0..64).into_par_iter().for_each(|seed| {
        let report = run_workload(&workload, Options { seed, ..Options::default() }, REST_TIMEOUT, |_| ()).unwrap();
        assert!(report.is_success() && report.silence.is_some(), "seed {seed}: {report}");
        assert!(report.score.seconds_to_90_percent.is_some_and(|seconds| seconds < 140.0), "seed {seed}: {report}");
    });
}
