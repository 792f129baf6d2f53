//! A neighbour forges loop detection messages. That may cost time while it lasts, but no money and no lasting traffic.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{
    Batch, BatchKind, Claim, DiscoveryMessage, Join, MAX_LIST_LENGTH, Magnitude, PlanSize, Probe, RouteId,
};
use sinbrook_protocol::ledger::MAX_OPEN_RESERVATIONS;
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{Direction, FaultKind, Options, Simulation, build_invoice, load_workload};

use crate::campaign::read_variable;
use crate::invariants::{REST_TIMEOUT, compute_optimum};
use crate::steady_trade::count_messages;
use crate::support::{DEBT, SAVED, SECOND, SimulationExt, add_loop};
use crate::workloads::build_options;

const ATTACKER: u32 = 0;
const PROBE_DEPTH: u16 = 8;
/// The attacker's only loop shares firm 2 with this one.
const HONEST_LOOP: [u32; 4] = [2, 3, 4, 5];

/// Returns two loops with clearing on, in which `rewrite` replaces each discovery message of the attacker.
fn start_lying(rewrite: impl FnMut(DiscoveryMessage) -> Vec<DiscoveryMessage> + Send + 'static) -> Simulation {
    let mut simulation = Simulation::new(6, Options::default());
    add_loop(&mut simulation, &[ATTACKER, 1, 2]);
    add_loop(&mut simulation, &HONEST_LOOP);
    simulation.run_until_idle(REST_TIMEOUT);
    rewrite_messages(&mut simulation, ATTACKER, rewrite);
    simulation.switch_clearing(true);
    simulation
}

/// Replaces each discovery message that `firm` sends.
pub fn rewrite_messages(
    simulation: &mut Simulation,
    firm: u32,
    rewrite: impl FnMut(DiscoveryMessage) -> Vec<DiscoveryMessage> + Send + 'static,
) {
    rewrite_messages_in_direction(simulation, firm, Direction::Outgoing, rewrite);
}

pub fn rewrite_messages_in_direction(
    simulation: &mut Simulation,
    firm: u32,
    rewritten_direction: Direction,
    mut rewrite: impl FnMut(DiscoveryMessage) -> Vec<DiscoveryMessage> + Send + 'static,
) {
    let intercept = move |_, direction, _, frame: &mut Frame| {
        let rewrite_message = |message| match message {
            Message::Discovery(message) if direction == rewritten_direction => {
                rewrite(message).into_iter().map(Message::Discovery).collect()
            }
            message => vec![message],
        };
        frame.messages = std::mem::take(&mut frame.messages).into_iter().flat_map(rewrite_message).collect();
    };
    simulation.set_interceptor(firm, Some(Box::new(intercept)));
}

fn count_honest_messages(simulation: &Simulation) -> u64 {
    let runs = (1..simulation.get_firm_count()).flat_map(|firm| simulation.get_statistics(firm));
    runs.flat_map(|run| run.sent_messages.values()).sum()
}

#[test]
fn false_levels_cause_no_lasting_traffic() {
    for level in [i64::MIN, -1_000_000, 1_000_000, 1 << 40, i64::MAX] {
        let mut simulation = start_lying(move |mut message| {
            if let DiscoveryMessage::Plan(plan) = &mut message {
                plan.level = level;
            }
            vec![message]
        });
        simulation.run_for(60 * SECOND);
        assert_eq!(simulation.get_debt(3, 2), Amount::ZERO, "level {level} stops the honest loop");
        simulation.set_interceptor(ATTACKER, None);
        for (&creditor, &debtor) in HONEST_LOOP.iter().zip(HONEST_LOOP.iter().cycle().skip(1)) {
            simulation.submit(simulation.get_time(), creditor, debtor, build_invoice("later", DEBT));
        }
        simulation.run_for(60 * SECOND);
        assert_eq!(simulation.get_debt(3, 2), Amount::ZERO, "level {level} stops the honest loop later");
        simulation.assert_promises(&[]);
        assert!(count_honest_messages(&simulation) < 20_000, "level {level}: {}", count_honest_messages(&simulation));
    }
}

#[test]
fn false_send_times_do_not_stop_other_loops() {
    let mut simulation = start_lying(|message| vec![message]);
    let backdate = |_, direction, _, frame: &mut Frame| {
        if direction == Direction::Outgoing {
            frame.sent_at = frame.sent_at - 3600 * SECOND;
        }
    };
    simulation.set_interceptor(ATTACKER, Some(Box::new(backdate)));
    simulation.run_for(REST_TIMEOUT);
    assert_eq!(simulation.get_debt(3, 2), Amount::ZERO);
}

/// Returns the id of the visit at [`PROBE_DEPTH`] of walk `id`.
fn build_visit_id(id: u64) -> RouteId {
    RouteId(id << 14 | u64::from(PROBE_DEPTH))
}

fn build_probe(id: u64) -> DiscoveryMessage {
    build_deep_probe(id, PROBE_DEPTH)
}

/// Returns a valid probe of walk `id` at `depth`, whose false bottleneck makes it yield to no walk for as many hops.
fn build_deep_probe(id: u64, depth: u16) -> DiscoveryMessage {
    let (bottlenecks, tags) = (vec![(depth - 1, Magnitude::MIN_POSITIVE)], vec![0; MAX_LIST_LENGTH.min(depth.into())]);
    DiscoveryMessage::Probe(Probe { walk_id: build_visit_id(id), has_met_overload: false, depth, bottlenecks, tags })
}

#[test]
fn probe_flood_stays_within_a_quota() {
    const PROBES_PER_MESSAGE: usize = 1000;
    let mut ids = 0..;
    let mut simulation = start_lying(move |message| {
        // The attacker takes no part in claims, so that its loop and its walks stay.
        let is_sent = message.get_kind() != "claim";
        ids.by_ref().take(PROBES_PER_MESSAGE).map(build_probe).chain(is_sent.then_some(message)).collect()
    });
    simulation.run_for(30 * SECOND);
    assert_eq!(simulation.get_debt(3, 2), Amount::ZERO);
    assert_eq!(simulation.post_document(2, 1, build_invoice("during the flood", Amount(1))), SAVED);
    let received_count: u64 =
        [1, 2].iter().flat_map(|&firm| simulation.get_statistics(firm)).map(|run| run.received_message_count).sum();
    let sent_count = count_honest_messages(&simulation);
    assert!(
        received_count > 10 * PROBES_PER_MESSAGE as u64 && sent_count < received_count / 4,
        "{sent_count} for {received_count}"
    );
    simulation.set_interceptor(ATTACKER, None);
    simulation.assert_promises(&[]);
}

fn keep_only_planning(message: DiscoveryMessage) -> Vec<DiscoveryMessage> {
    Vec::from_iter(matches!(message, DiscoveryMessage::Plan(_)).then_some(message))
}

#[test]
fn claim_flood_stays_within_a_quota() {
    // The attacker's claims follow its probes through firm 1.
    let mut simulation = start_lying(keep_only_planning);
    simulation.run_for(20 * SECOND);
    let build_claim = |id: u64| {
        DiscoveryMessage::Claim(Claim {
            visit_id: build_visit_id(id),
            claim_id: RouteId(!id),
            amount: Amount(1),
            hop_count: 3,
            remaining_hop_count: 2,
            restore_count: 0,
            delay_seconds: 0,
            sync_seconds: 0,
            max_wait_ms: 0,
            sync_sum_ms: 0,
            has_final_edge: false,
            is_planning: false,
        })
    };
    let (quota, earlier_count) = (MAX_OPEN_RESERVATIONS as u64, count_messages(&simulation, 1, "probe"));
    for first_id in (0..2 * quota).step_by(100) {
        for build_message in [build_probe, build_claim] {
            let messages = (first_id..first_id + 100).map(build_message).map(Message::Discovery).collect();
            simulation.inject_messages(simulation.get_time(), ATTACKER, 1, messages);
            simulation.run_for(SECOND);
        }
    }
    let (probe_count, claim_count) = (count_messages(&simulation, 1, "probe"), count_messages(&simulation, 1, "claim"));
    // The first probes fill the quota, and the claims that replace them keep it full.
    assert!((quota..=quota + earlier_count + 16).contains(&probe_count), "{probe_count}");
    assert!((quota / 2..=quota).contains(&claim_count), "{claim_count}");
    assert_eq!(simulation.post_document(1, 2, build_invoice("during the flood", Amount(1))), SAVED);
}

#[test]
fn claim_that_has_not_gone_around_a_loop_starts_no_lift() {
    let hop_counts = [0, 1, 2, 3, 2047, 2048, u16::MAX];
    for (hop_count, passed_count) in hop_counts.into_iter().flat_map(|hop_count| [(hop_count, 0), (hop_count, 1)]) {
        let mut simulation = start_lying(keep_only_planning);
        simulation.run_for(20 * SECOND);
        let (visit_id, claim_id) = (build_visit_id(1), RouteId(1));
        let claim = DiscoveryMessage::Claim(Claim {
            visit_id,
            claim_id,
            amount: Amount(1),
            hop_count,
            remaining_hop_count: hop_count.wrapping_sub(passed_count),
            restore_count: 0,
            delay_seconds: 0,
            sync_seconds: 0,
            max_wait_ms: 0,
            sync_sum_ms: 0,
            has_final_edge: false,
            is_planning: false,
        });
        // A node that has started a claim initiates its lift when it receives it again.
        for message in [build_probe(1), claim.clone(), claim] {
            simulation.inject_messages(simulation.get_time(), ATTACKER, 1, vec![Message::Discovery(message)]);
            simulation.run_for(SECOND / 200);
        }
        let case = format!("hop_count {hop_count}, passed_count {passed_count}");
        assert!(simulation.get_statistics(1).all(|run| run.started_lift_count == 0), "{case}");
        let is_forwarded = simulation.get_statistics(1).any(|run| run.sent_messages.contains_key("claim"));
        assert_eq!(is_forwarded, passed_count == 1 && (3..=2047).contains(&hop_count), "{case}");
    }
}

#[test]
fn false_batches_flood_the_network_at_most_once_a_second() {
    let mut simulation = start_lying(|message| vec![message]);
    simulation.run_until_idle(REST_TIMEOUT);
    let count_batches = |simulation: &Simulation| count_messages(simulation, 4, "batch");
    let count_before = count_batches(&simulation);
    for id in 0..1000 {
        let batch =
            DiscoveryMessage::Batch(Batch { id, kind: BatchKind::Full, size_sketch: u128::MAX, ..Batch::default() });
        simulation.inject_messages(simulation.get_time(), ATTACKER, 2, vec![Message::Discovery(batch)]);
        simulation.run_for(SECOND / 4);
    }
    let batch_count = count_batches(&simulation) - count_before;
    assert!((1..=251).contains(&batch_count), "batch_count is {batch_count}");
}

#[test]
fn false_join_does_not_raise_a_running_node() {
    let mut simulation = start_lying(|message| vec![message]);
    let max_level = Arc::new(AtomicI64::new(0));
    let recorded_level = Arc::clone(&max_level);
    rewrite_messages(&mut simulation, 2, move |message| {
        if let DiscoveryMessage::Plan(plan) = &message {
            recorded_level.fetch_max(plan.level, Ordering::Relaxed);
        }
        vec![message]
    });
    simulation.run_for(60 * SECOND);
    let message =
        Message::Discovery(DiscoveryMessage::Join(Join { level: i64::MAX, size_sketch: u128::MAX, period: None }));
    simulation.inject_messages(simulation.get_time(), ATTACKER, 2, vec![message]);
    assert_eq!(simulation.post_document(3, 2, build_invoice("later", DEBT)), SAVED);
    simulation.run_for(60 * SECOND);
    assert!(max_level.load(Ordering::Relaxed) < 1000, "max_level is {max_level:?}");
}

/// Returns a value near zero or near a power of two, of either sign. A cast keeps that property.
pub fn draw_boundary_value(random: &mut Xoshiro256PlusPlus) -> i64 {
    let base = if random.random() { 0 } else { 1i64 << random.random_range(0..64) };
    base.wrapping_mul(if random.random_ratio(1, 4) { -1 } else { 1 }).wrapping_add(random.random_range(-2..=2))
}

/// Replaces at most one field of `message` with a boundary value.
fn mutate_field(message: &mut DiscoveryMessage, random: &mut Xoshiro256PlusPlus) {
    let value = draw_boundary_value(random);
    match (message, random.random_range(0..12)) {
        (DiscoveryMessage::Plan(plan), 0) => plan.push = Amount(value),
        (DiscoveryMessage::Plan(plan), 1) => plan.pruned = Amount(value),
        (DiscoveryMessage::Plan(plan), 2) => plan.reach = value as u128,
        (DiscoveryMessage::Plan(plan), 3) => plan.plan_size = Some(PlanSize([Magnitude(value as u16); _])),
        (DiscoveryMessage::Plan(plan), 7) => plan.is_full = true,
        (DiscoveryMessage::Plan(plan), 5) => plan.request = Some(value),
        (DiscoveryMessage::Plan(plan), 6) => plan.age = value as u16,
        (DiscoveryMessage::Plan(plan), 4) => plan.size_sketch = value as u128,
        (DiscoveryMessage::Join(join), 0..3) => join.level = value,
        (DiscoveryMessage::Join(join), 3..5) => join.period.get_or_insert_default().age_ms = value as u32,
        (DiscoveryMessage::Join(join), 5..7) => join.period.get_or_insert_default().full_age_ms = value as u32,
        (DiscoveryMessage::Join(join), 7..9) => join.period.get_or_insert_default().period_ms = value as u32,
        (DiscoveryMessage::Batch(batch), 0..3) => batch.period_ms = value as u32,
        (DiscoveryMessage::Batch(batch), 3..6) => batch.estimates.median = Some(Magnitude(value as u16)),
        (DiscoveryMessage::Batch(batch), 6..9) => batch.estimates.near_limit_percent = value as u8,
        (DiscoveryMessage::Discard(_, amount), _) => *amount = Amount(value),
        (DiscoveryMessage::Claim(claim), 6) => claim.restore_count = value as u16,
        (DiscoveryMessage::Claim(claim), 7) => claim.sync_seconds = value as u8,
        (DiscoveryMessage::Claim(claim), 8) => claim.max_wait_ms = value as u32,
        (DiscoveryMessage::Probe(probe), 0) => probe.depth = value as u16,
        (DiscoveryMessage::Probe(probe), 1) => probe.bottlenecks = vec![(value as u16, Magnitude(value as u16))],
        (DiscoveryMessage::Busy { pause_ms, .. }, _) => *pause_ms = value as u32,
        (DiscoveryMessage::Report(report), 0..4) => report.capacity = Magnitude(value as u16),
        (DiscoveryMessage::Report(report), 4) => report.hints.clear(),
        (DiscoveryMessage::Claim(claim), 2 | 3) => claim.hop_count = value as u16,
        (DiscoveryMessage::Claim(claim), 4) => claim.amount = Amount(value),
        (DiscoveryMessage::Claim(claim), 5) => claim.claim_id = RouteId(claim.visit_id.0.wrapping_add_signed(value)),
        _ => {}
    }
}

#[test]
fn boundary_values_cause_no_panic_and_break_no_promise() {
    for seed in 0..read_variable("BOUNDARY_VALUE_SEEDS", 20) {
        let options = GenerateOptions { seed, trustlines_per_firm: 3.0, ..build_options(Shape::Uniform, 12) };
        let mut simulation = load_workload(&generate_workload(&options).unwrap(), Options::default()).unwrap();
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        rewrite_messages(&mut simulation, ATTACKER, move |mut message| {
            mutate_field(&mut message, &mut random);
            let copy_count = if message.get_kind() == "claim" { random.random_range(1..=2) } else { 1 };
            vec![message; copy_count]
        });
        simulation.switch_clearing(true);
        for peer in simulation.get_peers(ATTACKER) {
            simulation.run_for(2 * SECOND);
            simulation.start_fault(FaultKind::ResetConnection(ATTACKER, peer), Duration::ZERO);
            simulation.submit(simulation.get_time(), peer, ATTACKER, build_invoice("later", Amount(1)));
        }
        simulation.run_for(30 * SECOND);
        simulation.set_clearing(simulation.get_time(), ATTACKER, false);
        simulation.run_until_idle(REST_TIMEOUT);
        simulation.assert_promises(&[]);
    }
}

/// Asserts P5 on 500 firms, while the attacker applies `forge` to its messages and calls `attack` twice a second for 10 s.
fn assert_short_attack_does_not_stop_clearing(forge: fn(&mut DiscoveryMessage), attack: fn(&mut Simulation, u64)) {
    let workload = generate_workload(&build_options(Shape::Uniform, 500)).unwrap();
    let mut simulation = load_workload(&workload, Options::default()).unwrap();
    let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(&mut simulation));
    rewrite_messages(&mut simulation, ATTACKER, move |mut message| {
        forge(&mut message);
        vec![message]
    });
    simulation.switch_clearing(true);
    for round_index in 0..20 {
        simulation.run_for(SECOND / 2);
        attack(&mut simulation, round_index);
    }
    simulation.set_interceptor(ATTACKER, None);
    simulation.run_until_idle(REST_TIMEOUT);
    let percent = compute_percent(debt_before - simulation.get_total_debt(), optimum);
    assert!(percent >= 90.0, "{percent}%");
}

#[test]
fn false_depths_do_not_stop_the_other_firms() {
    let send_probes = |simulation: &mut Simulation, round_index: u64| {
        for (peer, depth) in simulation.get_peers(ATTACKER).into_iter().zip((1..14_000).step_by(2100).cycle()) {
            let messages = (0..40).map(|index| build_deep_probe(!(100 * round_index + index), depth));
            simulation.inject_messages(
                simulation.get_time(),
                ATTACKER,
                peer,
                messages.map(Message::Discovery).collect(),
            );
        }
    };
    assert_short_attack_does_not_stop_clearing(|_| (), send_probes);
}

#[test]
fn false_initial_levels_do_not_stop_the_other_firms() {
    let forge_level = |message: &mut DiscoveryMessage| {
        if let DiscoveryMessage::Join(join) = message {
            join.level = i64::MAX;
        }
    };
    assert_short_attack_does_not_stop_clearing(forge_level, |simulation, round_index| {
        for peer in simulation.get_peers(ATTACKER).into_iter().filter(|_| round_index % 4 == 3) {
            simulation.start_fault(FaultKind::ResetConnection(ATTACKER, peer), Duration::ZERO);
        }
    });
}
