//! P5 on the graphs and schedules that are hardest for loop detection, and what its messages reveal.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};

use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::{DiscoveryMessage, Magnitude};
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_simulator::generate::{GenerateOptions, Shape, generate_workload};
use sinbrook_simulator::report::compute_percent;
use sinbrook_simulator::simulator::{
    CrashKind, Direction, Fault, FaultKind, Options, Simulation, build_invoice, load_workload,
};

use crate::invariants::{REST_TIMEOUT, compute_optimum};
use crate::support::{DEBT, HOUR, LIMIT, MINUTE, SECOND, SimulationExt, add_loop};
use crate::workloads::{build_options, simulate_workload};

#[track_caller]
fn assert_min_score(options: &GenerateOptions, min_percent: f64) {
    let percent = simulate_workload(options, 1).score.percent;
    assert!(percent >= min_percent, "{percent}% for {options:?}");
}

#[test]
fn lone_triangle_clears_within_five_seconds() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(3, Options { seed, ..Options::default() });
        simulation.switch_clearing(true);
        add_loop(&mut simulation, &[0, 1, 2]);
        simulation.run_for(5 * SECOND);
        assert_eq!(simulation.get_total_debt(), Amount::ZERO);
        assert_eq!(simulation.assert_promises(&[]).committed_lift_counts.values().sum::<u64>(), 1);
    }
}

#[test]
fn outages_of_peers_without_debt_delay_no_lift() {
    let (offline_firm, restarting_firm) = (3, 4);
    let mut simulation = Simulation::new(5, Options::default());
    simulation.open_trustline([0, offline_firm], [LIMIT; 2]);
    simulation.open_trustline([0, restarting_firm], [LIMIT; 2]);
    simulation.switch_clearing(true);
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.start_fault(FaultKind::Crash(offline_firm, CrashKind::Kill), HOUR);
    simulation.run_for(MINUTE);
    simulation.start_fault(FaultKind::Crash(restarting_firm, CrashKind::Kill), 2 * SECOND);
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.run_for(5 * SECOND);
    assert_eq!(simulation.get_total_debt(), Amount::ZERO);
    assert_eq!(simulation.assert_promises(&[]).committed_lift_counts.values().sum::<u64>(), 1);
}

#[test]
fn loop_of_one_cent_clears_beside_large_debts() {
    const LARGE: i64 = 100_000_000_000;
    let mut simulation = Simulation::new(5, Options::default());
    for (creditor, debtor, amount) in
        [(0, 1, LARGE + 1), (1, 2, LARGE), (2, 0, LARGE), (1, 3, 1), (3, 0, 1), (3, 4, LARGE)]
    {
        simulation.open_trustline([creditor, debtor], [Amount::MAX; 2]);
        simulation.submit(simulation.get_time(), creditor, debtor, build_invoice(1, Amount(amount)));
    }
    simulation.switch_clearing(true);
    assert_eq!(simulation.assert_promises(&[]).total_debt, Amount(LARGE));
}

#[test]
fn longest_ring_clears() {
    assert_min_score(&build_options(Shape::BareRings, 2047), 100.0);
}

#[test]
fn one_of_the_concurrent_claims_on_a_long_ring_succeeds() {
    for seed in 0..8 {
        let mut simulation = Simulation::new(700, Options { seed, ..Options::default() });
        add_loop(&mut simulation, &Vec::from_iter(0..700));
        simulation.run_until_idle(REST_TIMEOUT);
        simulation.switch_clearing(true);
        simulation.run_for(MINUTE);
        assert_eq!(simulation.get_total_debt(), Amount::ZERO, "seed {seed}");
    }
}

#[test]
fn ring_above_the_hop_limit_stays_and_falls_silent() {
    let mut simulation = Simulation::new(2048, Options::default());
    add_loop(&mut simulation, &Vec::from_iter(0..2048));
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.switch_clearing(true);
    assert!(simulation.assert_promises(&[]).committed_lift_counts.is_empty());
}

#[test]
fn branching_ring_above_the_hop_limit_falls_silent() {
    const RING_LENGTH: u32 = 2100;
    const BRANCH_COUNT: u32 = 20;
    let mut simulation = Simulation::new(RING_LENGTH + BRANCH_COUNT, Options::default());
    let mut debts = Vec::from_iter((0..RING_LENGTH).map(|firm| (firm, (firm + 1) % RING_LENGTH, 100)));
    for index in 0..BRANCH_COUNT {
        let (first_firm, branch_firm) = (100 * index, RING_LENGTH + index);
        debts[first_firm as usize].2 = 60;
        debts.extend([(first_firm, branch_firm, 40), (branch_firm, first_firm + 1, 40)]);
    }
    for (creditor, debtor, amount) in debts {
        simulation.open_trustline([creditor, debtor], [LIMIT; 2]);
        simulation.submit(simulation.get_time(), creditor, debtor, build_invoice(1, Amount(amount)));
    }
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.switch_clearing(true);
    assert!(simulation.assert_promises(&[]).committed_lift_counts.is_empty());
}

#[test]
fn joined_rings_above_the_hop_limit_stay_and_fall_silent() {
    let mut simulation = Simulation::new(4095, Options::default());
    add_loop(&mut simulation, &Vec::from_iter(0..2048));
    add_loop(&mut simulation, &Vec::from_iter(2047..4095));
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.switch_clearing(true);
    assert!(simulation.assert_promises(&[]).committed_lift_counts.is_empty());
}

#[test]
fn local_trade_clears() {
    let options = GenerateOptions { neighbour_count: 6, vortex_count: 1, ..build_options(Shape::Spatial, 800) };
    assert_min_score(&options, 98.0);
}

#[test]
fn small_graphs_of_every_shape_clear() {
    let seed_count = std::env::var("SMALL_GRAPH_SEEDS").map_or(100, |text| text.parse().expect("an integer"));
    let shapes = [
        Shape::Uniform,
        Shape::Hubs,
        Shape::Tiers,
        Shape::Regions,
        Shape::Bridges,
        Shape::LongLoops,
        Shape::Deep,
        Shape::DeepBackward,
        Shape::Spatial,
    ];
    for seed in 0..seed_count {
        let options = build_options(shapes[seed % shapes.len()], 8 + seed % 43);
        let trustlines_per_firm = [1.5, 2.0, 3.0, 5.0, 7.5][seed % 5];
        assert_min_score(
            &GenerateOptions { seed: seed as u64, trustlines_per_firm, neighbour_count: 6, ..options },
            90.0,
        );
    }
}

#[test]
fn firms_that_start_one_by_one_clear() {
    assert_min_score(&GenerateOptions { start_seconds: 300, ..build_options(Shape::Uniform, 100) }, 95.0);
}

#[test]
fn loops_through_a_hub_outlast_its_restart() {
    let workload = generate_workload(&build_options(Shape::Tiers, 200)).unwrap();
    let mut simulation = load_workload(&workload, Options::default()).unwrap();
    let (debt_before, optimum) = (simulation.get_total_debt(), compute_optimum(&mut simulation));
    let hub = (0..simulation.get_firm_count()).max_by_key(|&firm| simulation.get_peers(firm).len()).unwrap();
    simulation.switch_clearing(true);
    simulation.run_for(2 * SECOND);
    simulation.start_fault(FaultKind::Crash(hub, CrashKind::Kill), 20 * SECOND);
    let percent = compute_percent(debt_before - simulation.assert_promises(&[]).total_debt, optimum);
    assert!(percent >= 99.0, "{percent}%");
}

#[test]
fn absent_links_along_a_loop_do_not_delay_it() {
    const RING_LENGTH: u32 = 8;
    let mut simulation = Simulation::new(2 * RING_LENGTH, Options::default());
    for firm in 0..RING_LENGTH {
        simulation.open_trustline([firm, RING_LENGTH + firm], [LIMIT; 2]);
        simulation.submit(simulation.get_time(), firm, RING_LENGTH + firm, build_invoice(1, Amount(1)));
    }
    simulation.switch_clearing(true);
    simulation.run_for(REST_TIMEOUT);
    for firm in 0..RING_LENGTH {
        let (start, kind) =
            (simulation.get_time() + 100 * firm * SECOND, FaultKind::Crash(RING_LENGTH + firm, CrashKind::Kill));
        simulation.add_fault(Fault { start, duration: HOUR, kind });
    }
    add_loop(&mut simulation, &Vec::from_iter(0..RING_LENGTH));
    simulation.run_for(5 * SECOND);
    assert_eq!(simulation.get_total_debt(), Amount(RING_LENGTH.into()));
}

#[test]
fn failing_lifts_delay_no_other_loop_of_their_nodes() {
    let mut simulation = Simulation::new(7, Options::default());
    add_loop(&mut simulation, &[0, 1, 2]);
    simulation.run_until_idle(REST_TIMEOUT);
    // Firm 2 forgets each claim, so no reservation passes it.
    let release_claims = |_, direction, _, frame: &mut Frame| {
        for message in std::mem::take(&mut frame.messages) {
            match message {
                Message::Discovery(DiscoveryMessage::Claim(claim)) if direction == Direction::Incoming => {
                    frame.messages.extend((claim.remaining_hop_count > 0).then_some(message));
                    frame.messages.push(Message::Discovery(DiscoveryMessage::Release(claim.claim_id)));
                }
                _ => frame.messages.push(message),
            }
        }
    };
    simulation.set_interceptor(2, Some(Box::new(release_claims)));
    simulation.switch_clearing(true);
    simulation.run_for(5 * MINUTE);
    let count_aborts = |simulation: &Simulation| {
        (0..2).flat_map(|firm| simulation.get_statistics(firm)).map(|run| run.aborted_lift_count).sum::<u64>()
    };
    let earlier_count = count_aborts(&simulation);
    assert!(simulation.run_until_condition(REST_TIMEOUT, |simulation| count_aborts(simulation) > earlier_count));
    simulation.run_for(20 * SECOND);
    add_loop(&mut simulation, &[0, 3, 4]);
    add_loop(&mut simulation, &[1, 5, 6]);
    simulation.run_for(10 * SECOND);
    assert_eq!(
        [(1, 0), (3, 0), (5, 1)].map(|(debtor, creditor)| simulation.get_debt(debtor, creditor)),
        [DEBT, Amount::ZERO, Amount::ZERO]
    );
}

#[test]
fn claims_carry_rounded_amounts_except_for_the_bottleneck() {
    let workload = generate_workload(&build_options(Shape::Uniform, 100)).unwrap();
    let mut simulation = load_workload(&workload, Options::default()).unwrap();
    let claims = Arc::new(Mutex::new(BTreeSet::new()));
    for firm in 0..simulation.get_firm_count() {
        let claims = Arc::clone(&claims);
        let record = move |_, _: Direction, _, frame: &mut Frame| {
            for message in &frame.messages {
                if let Message::Discovery(DiscoveryMessage::Claim(claim)) = message {
                    claims.lock().unwrap().insert((claim.claim_id, claim.amount));
                }
            }
        };
        simulation.set_interceptor(firm, Some(Box::new(record)));
    }
    simulation.switch_clearing(true);
    simulation.assert_promises(&[]);
    let claims = Vec::from_iter(claims.lock().unwrap().clone());
    assert!(claims.len() > 100);
    for amounts in claims.chunk_by(|first, second| first.0 == second.0) {
        let bottleneck = Magnitude::from_amount(amounts[amounts.len() - 1].1);
        for &(_, amount) in amounts {
            let magnitude = Magnitude::from_amount(amount);
            assert!(magnitude == bottleneck || Magnitude::from_amount(amount - Amount(1)) < magnitude, "{amounts:?}");
        }
    }
}
