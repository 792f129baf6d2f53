//! One percent of the firms keep forging or dropping messages of loop detection. P5 must hold among the others.
//!
//! `ATTACK_TEST_FIRMS` sets the size of the network, `ATTACK_TEST_SEED` the workload, and `ATTACK_TEST_PERCENT` the
//! least score.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus as Random;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{BatchKind, DiscoveryMessage, Hint, Magnitude, PlanSize, RouteId};
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{Direction, Fault, FaultKind, Options, Simulation, build_invoice, load_workload};
use sinbrook_simulator::workload::compute_total_debt;

use crate::campaign::read_variable;
use crate::debt_graph::assert_scores;
use crate::dishonest_discovery::{draw_boundary_value, rewrite_messages, rewrite_messages_in_direction};
use crate::invariants::REST_TIMEOUT;
use crate::steady_trade::{build_steady_batch, inject_message};
use crate::support::SECOND;
use crate::workloads::build_options;

const ATTACK_INTERVAL: Duration = Duration::from_secs(5);

/// Changes an attacker's message, and returns whether it is sent.
pub type Forgery = fn(&mut DiscoveryMessage, &mut Random) -> bool;

#[derive(Clone, Copy, PartialEq)]
pub enum Scenario {
    Backlog,
    /// The attackers also flood false batches.
    BacklogWithBatches,
    /// The attackers also keep resetting their connections.
    Reconnections,
    /// Ten minutes of invoices. The attackers also flood false batches.
    Trade,
    /// The same, and they reset each connection every 20 s on average.
    TradeWithReconnections,
}

fn assert_attackers_do_not_stop_clearing(scenario: Scenario, forge: Forgery) {
    assert_honest_firms_clear(scenario, Direction::Outgoing, forge);
}

/// Asserts that the honest firms cancel 90% of the optimum of their own debts within 600 s of the last invoice, while the
/// attackers apply `forge` to their messages in `direction`.
fn assert_honest_firms_clear(scenario: Scenario, direction: Direction, forge: Forgery) {
    let percent = measure_honest_score(read_variable("ATTACK_TEST_SEED", 1), scenario, direction, forge);
    assert!(percent >= get_min_percent(), "{percent:.1}% after {REST_TIMEOUT:?}");
}

fn get_min_percent() -> f64 {
    read_variable("ATTACK_TEST_PERCENT", 90) as f64
}

/// Returns that score for the workload of `seed` as soon as it suffices, or after 600 s.
pub fn measure_honest_score(seed: u64, scenario: Scenario, direction: Direction, forge: Forgery) -> f64 {
    measure_score_under_attack(
        seed,
        read_variable("ATTACK_TEST_FIRMS", 300) as u32,
        scenario,
        forge,
        |simulation, attacker| {
            let mut random = Random::seed_from_u64(attacker.into());
            rewrite_messages_in_direction(simulation, attacker, direction, move |mut message| {
                Vec::from_iter(forge(&mut message, &mut random).then_some(message))
            });
        },
    )
}

/// Does the same for attackers that `corrupt` has changed, and that apply `forge` only to the messages which they invent.
pub fn measure_score_under_attack(
    seed: u64,
    firm_count: u32,
    scenario: Scenario,
    forge: Forgery,
    corrupt: impl Fn(&mut Simulation, u32),
) -> f64 {
    let mut options = GenerateOptions { seed, ..build_options(Shape::Uniform, firm_count as usize) };
    let is_trade = matches!(scenario, Scenario::Trade | Scenario::TradeWithReconnections);
    if is_trade {
        (options.is_backlog_cleared, options.live_rate, options.live_seconds) =
            (true, Some(f64::from(firm_count) / 300.0), 600);
    }
    let workload = generate_workload(&options).unwrap();
    let attackers = Vec::from_iter((0..firm_count).step_by(100));
    let list_honest_balances = |simulation: &Simulation| -> Vec<_> {
        let ends = workload.trustlines.iter().map(|trustline| trustline.firms.map(|firm| firm as u32));
        let is_honest = |firms: [u32; 2]| firms.iter().all(|firm| !attackers.contains(firm));
        ends.map(|firms| if is_honest(firms) { simulation.get_debt(firms[0], firms[1]) } else { Amount::ZERO })
            .collect()
    };
    let mut simulation = load_workload(&workload, Options::default()).unwrap();
    attackers.iter().for_each(|&attacker| corrupt(&mut simulation, attacker));
    let mut random = Random::seed_from_u64(0);
    let mut run_attack = |simulation: &mut Simulation| {
        for &attacker in &attackers {
            let is_reset = |_: &u32| match scenario {
                Scenario::TradeWithReconnections => random.random_ratio(1, 4),
                _ => scenario == Scenario::Reconnections,
            };
            for peer in simulation.get_peers(attacker).into_iter().filter(is_reset) {
                let (start, kind) = (simulation.get_time() + SECOND, FaultKind::ResetConnection(attacker, peer));
                simulation.add_fault(Fault { start, duration: Duration::ZERO, kind });
            }
            let mut message = build_steady_batch(random.random());
            if (is_trade || scenario == Scenario::BacklogWithBatches) && forge(&mut message, &mut random) {
                inject_message(simulation, attacker, message);
            }
        }
        simulation.run_for(ATTACK_INTERVAL);
    };
    simulation.switch_clearing(true);
    let (start, mut last_invoice_at) = (simulation.get_time(), simulation.get_time());
    for invoice in workload.get_live_invoices() {
        let [creditor, debtor] = [workload.get_creditor(invoice), workload.get_debtor(invoice)].map(|firm| firm as u32);
        last_invoice_at = start + SECOND / 1000 * invoice.time_ms.unwrap() as u32;
        simulation.submit(last_invoice_at, creditor, debtor, build_invoice(&invoice.id, invoice.amount));
    }
    while simulation.get_time() < last_invoice_at {
        run_attack(&mut simulation);
    }
    let balances = list_honest_balances(&simulation);
    let (debt_before, optimum) = (compute_total_debt(&balances), workload.compute_optimum(&balances));
    loop {
        let percent = compute_percent(debt_before - compute_total_debt(&list_honest_balances(&simulation)), optimum);
        let elapsed = simulation.get_time() - last_invoice_at;
        if percent >= get_min_percent() || elapsed + ATTACK_INTERVAL > REST_TIMEOUT {
            let rest = compute_percent(workload.compute_optimum(&list_honest_balances(&simulation)), optimum);
            println!("seed {seed}: {percent:.1}% of {optimum} after {} s, and {rest:.1}% are left", elapsed.as_secs());
            return percent;
        }
        run_attack(&mut simulation);
    }
}

fn forge_many_fields(message: &mut DiscoveryMessage, random: &mut Random) -> bool {
    match message {
        DiscoveryMessage::Plan(plan) => {
            (plan.level, plan.request) = (random.random::<i64>() >> random.random_range(0..64), Some(i64::MAX));
            plan.age = random.random_range(0..10_000);
            plan.plan_size = Some(PlanSize::default());
        }
        DiscoveryMessage::Probe(probe) => {
            probe.bottlenecks.iter_mut().for_each(|bottleneck| bottleneck.1 = Magnitude(random.random_range(0..1000)));
        }
        DiscoveryMessage::Report(report) => {
            report.capacity = Magnitude::MAX;
            report.hints.fill_with(|| Hint { distance: 0, tag: random.random() });
        }
        _ => {}
    }
    true
}

#[test]
fn one_percent_of_attackers_do_not_stop_the_other_firms() {
    assert_attackers_do_not_stop_clearing(Scenario::BacklogWithBatches, forge_many_fields);
}

#[test]
fn one_percent_of_attackers_that_drop_claims_do_not_stop_the_other_firms() {
    assert_attackers_do_not_stop_clearing(Scenario::BacklogWithBatches, |message, random| {
        forge_many_fields(message, random) && message.get_kind() != "claim"
    });
}

/// A negative level would exclude its sender, so these are all valid.
#[test]
fn forged_levels_and_ages() {
    assert_attackers_do_not_stop_clearing(Scenario::Backlog, |message, random| {
        if let DiscoveryMessage::Plan(plan) = message {
            plan.level = random.random_range(0..i64::MAX) >> random.random_range(0..64);
            plan.age = random.random_range(0..10_000);
        }
        true
    });
}

/// Asserts P5 for the workloads of `seeds` in trade, while the attackers apply `forge` to their messages in `direction`.
#[track_caller]
fn assert_trade_clears(seeds: Range<u64>, direction: Direction, forge: Forgery) {
    let scores =
        seeds.into_par_iter().map(|seed| (seed, measure_honest_score(seed, Scenario::Trade, direction, forge)));
    let misses: Vec<_> = scores.filter(|&(_, percent)| percent < get_min_percent()).collect();
    assert!(misses.is_empty(), "(seed, percent): {misses:?}");
}

#[test]
fn attacks_in_trade_that_leave_few_loops_do_not_stop_the_others() {
    assert_trade_clears(9..10, Direction::Outgoing, |message, _| message.get_kind() != "claim");
    assert_trade_clears(9..10, Direction::Incoming, |message, _| message.get_kind() != "probe");
    assert_trade_clears(9..10, Direction::Outgoing, |message, _| {
        if let DiscoveryMessage::Claim(claim) = message {
            claim.restore_count = claim.hop_count - claim.remaining_hop_count;
        }
        true
    });
}

/// Asserts P5 in trade against attackers that replace each of their reports with the result of `answer`.
#[track_caller]
fn assert_false_dead_ends_are_excluded(answer: fn(DiscoveryMessage, &mut Random) -> Vec<DiscoveryMessage>) {
    let pose_as_dead_end = |simulation: &mut Simulation, attacker: u32| {
        let mut random = Random::seed_from_u64(attacker.into());
        rewrite_messages(simulation, attacker, move |message| match message {
            DiscoveryMessage::Report(_) => answer(message, &mut random),
            _ => vec![message],
        });
    };
    let first_seed = read_variable("ATTACK_TEST_SEED", 1);
    assert_scores(&[first_seed, first_seed + 1], 1, |seed, _| {
        measure_score_under_attack(seed, 300, Scenario::Trade, |_, _| true, pose_as_dead_end)
    });
}

#[test]
fn firms_that_answer_every_probe_with_a_backtrack_do_not_stop_the_others() {
    assert_false_dead_ends_are_excluded(|_, _| vec![DiscoveryMessage::Backtrack(RouteId(0))]);
}

#[test]
fn firms_that_reopen_their_false_dead_ends_now_and_then_do_not_stop_the_others() {
    assert_false_dead_ends_are_excluded(|report, random| {
        vec![if random.random_ratio(1, 8) { report } else { DiscoveryMessage::Backtrack(RouteId(0)) }]
    });
}

#[test]
fn highest_levels_in_trade() {
    assert_trade_clears(1..3, Direction::Outgoing, |message, _| {
        if let DiscoveryMessage::Plan(plan) = message {
            plan.level = i64::MAX;
        }
        true
    });
}

#[test]
fn positive_false_levels_in_trade() {
    assert_trade_clears(1..3, Direction::Outgoing, |message, random| {
        if let DiscoveryMessage::Plan(plan) = message {
            plan.level = draw_boundary_value(random) & i64::MAX;
        }
        true
    });
}

#[test]
fn ignored_probes() {
    assert_honest_firms_clear(Scenario::Backlog, Direction::Incoming, |message, _| message.get_kind() != "probe");
}

#[test]
fn ignored_probes_in_trade() {
    assert_honest_firms_clear(Scenario::Trade, Direction::Incoming, |message, _| message.get_kind() != "probe");
}

#[test]
fn firms_that_answer_every_probe_with_a_release_do_not_stop_the_others() {
    // A node answers the second copy of a probe with a release, and the injected one ends its own visit.
    let release_probes = |simulation: &mut Simulation, attacker| {
        rewrite_messages_in_direction(simulation, attacker, Direction::Incoming, |message| match &message {
            DiscoveryMessage::Probe(probe) => {
                let visit_id = RouteId(probe.walk_id.0 >> 14 << 14 | u64::from(probe.depth));
                vec![message.clone(), message, DiscoveryMessage::Release(visit_id)]
            }
            _ => vec![message],
        });
    };
    let first_seed = read_variable("ATTACK_TEST_SEED", 1);
    assert_scores(&[first_seed, first_seed + 1], 1, |seed, _| {
        measure_score_under_attack(seed, 300, Scenario::Trade, |_, _| true, release_probes)
    });
}

/// Defines a test for each kind of message that the attackers drop.
macro_rules! define_drop_tests {
    ($($name:ident: $scenario:ident, $kind:literal;)*) => {$(
        #[test]
        fn $name() {
            assert_attackers_do_not_stop_clearing(Scenario::$scenario, |message, _| message.get_kind() != $kind);
        }
    )*};
}

define_drop_tests! {
    dropped_claims: Backlog, "claim";
    dropped_claims_in_trade: Trade, "claim";
    dropped_probes: Backlog, "probe";
    dropped_probes_in_trade: Trade, "probe";
    dropped_discards: Trade, "discard";
    dropped_reports: Backlog, "report";
    dropped_releases: Backlog, "release";
    dropped_idle_checks: Trade, "idle_check";
    dropped_batches: Trade, "batch";
}

/// Defines a test for each assignment, which the attackers apply to every matching message with a new boundary `$value`.
macro_rules! define_forgery_tests {
    ($value:ident; $($name:ident: $scenario:ident, $pattern:pat => $assignment:expr;)*) => {$(
        #[test]
        fn $name() {
            assert_attackers_do_not_stop_clearing(Scenario::$scenario, |message, random| {
                use DiscoveryMessage::*;
                #[allow(unused_variables)]
                if let ($pattern, $value) = (message, draw_boundary_value(random)) {
                    $assignment;
                }
                true
            });
        }
    )*};
}

define_forgery_tests! {
    value;
    forged_push: Backlog, Plan(plan) => plan.push = Amount(value);
    forged_level: Backlog, Plan(plan) => plan.level = value;
    forged_request: Backlog, Plan(plan) => plan.request = Some(value);
    forged_excess_age: Backlog, Plan(plan) => plan.age = value as u16;
    forged_pruning: Backlog, Plan(plan) => plan.pruned = Amount(value);
    forged_reach: Backlog, Plan(plan) => plan.reach = value as u128;
    forged_size_sketch: Backlog, Plan(plan) => plan.size_sketch = value as u128;
    forged_plan_tag: Backlog, Plan(plan) => plan.tag = value as u32;
    forged_full_flag: Trade, Plan(plan) => plan.is_full = value % 2 == 0;
    forged_plan_size: Trade, Plan(plan) => plan.plan_size = Some(PlanSize([Magnitude(value as u16); _]));
    forged_initial_level: Reconnections, Join(join) => join.level = value;
    forged_initial_size_sketch: Reconnections, Join(join) => join.size_sketch = value as u128;
    forged_period_age: Reconnections, Join(join) => join.period.get_or_insert_default().age_ms = value as u32;
    forged_claim_visit_id: Backlog, Claim(claim) => claim.visit_id.0 ^= value as u64;
    forged_claim_id: Backlog, Claim(claim) => claim.claim_id.0 ^= value as u64;
    forged_claim_amount: Backlog, Claim(claim) => claim.amount = Amount(value);
    claim_amount_of_one_cent: Backlog, Claim(claim) => claim.amount = Amount(1);
    forged_claim_hop_count: Backlog, Claim(claim) => claim.hop_count = value as u16;
    longest_claim_hop_count: Backlog, Claim(claim) => claim.hop_count = 2047;
    forged_claim_remaining_hop_count: Backlog, Claim(claim) => claim.remaining_hop_count = value as u16;
    longest_sync_time: Trade, Claim(claim) => claim.sync_seconds = u8::MAX;
    forged_restore_count: Trade, Claim(claim) => claim.restore_count = value as u16;
    restore_count_of_zero: Trade, Claim(claim) => claim.restore_count = 0;
    forged_probe_walk_id: Backlog, Probe(probe) => probe.walk_id.0 ^= value as u64;
    forged_probe_depth: Backlog, Probe(probe) => probe.depth = value as u16;
    forged_probe_bottlenecks: Backlog, Probe(probe) => probe.bottlenecks = vec![(value as u16, Magnitude::MIN_POSITIVE)];
    forged_probe_tags: Backlog, Probe(probe) => probe.tags.fill(value as u32);
    forged_report_capacity: Backlog, Report(report) => report.capacity = Magnitude(value as u16);
    report_capacity_of_zero: Backlog, Report(report) => report.capacity = Magnitude::ZERO;
    forged_report_hints: Backlog, Report(report) => report.hints.iter_mut().for_each(|hint| hint.distance = value as u8);
    forged_batch_id: Trade, Batch(batch) => batch.id = value as u32;
    forged_batch_period: Trade, Batch(batch) => batch.period_ms = value as u32;
    forged_batch_size_sketch: Trade, Batch(batch) => batch.size_sketch = value as u128;
    only_full_batches: Trade, Batch(batch) => batch.kind = BatchKind::Full;
    only_heartbeats: Trade, Batch(batch) => batch.kind = BatchKind::Heartbeat;
    only_idle_batches: Trade, Batch(batch) => batch.kind = BatchKind::Idle;
    only_partial_batches: Trade, Batch(batch) => batch.kind = BatchKind::Partial;
    forged_idle_check: Trade, IdleCheck { hop_count } => *hop_count = value as u8;
    forged_median: Trade, Batch(batch) => batch.estimates.median = Some(Magnitude(value as u16));
    highest_median: Trade, Batch(batch) => batch.estimates.median = Some(Magnitude::MAX);
    highest_near_limit_share: Trade, Batch(batch) => batch.estimates.near_limit_percent = u8::MAX;
    forged_discarded_claim: Trade, Discard(claim_id, _) => *claim_id = RouteId(value as u64);
    forged_discarded_amount: Trade, Discard(_, amount) => *amount = Amount(value);
}
