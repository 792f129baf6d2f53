//! Slow links extend the reveal timeout of a lift. A pause before the lift does not.

use std::time::Duration;

use rayon::prelude::*;
use sinbrook_protocol::Amount;
use sinbrook_testnet::simulator::{FaultKind, Options, Simulation};

use crate::invariants::REST_TIMEOUT;
use crate::support::{SECOND, SimulationExt, add_loop};

const HOP_COUNT: u32 = 12;

fn build_loop(seed: u64) -> Simulation {
    let options = Options { seed, link_delay: Duration::from_millis(45), ..Options::default() };
    let mut simulation = Simulation::new(HOP_COUNT, options);
    add_loop(&mut simulation, &Vec::from_iter(0..HOP_COUNT));
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    simulation
}

fn run_until_lift_starts(simulation: &mut Simulation) -> u32 {
    let find_initiator = |simulation: &Simulation| {
        (0..HOP_COUNT).find(|&firm| simulation.get_statistics(firm).any(|run| run.started_lift_count > 0))
    };
    assert!(simulation.run_until_condition(REST_TIMEOUT, |simulation| find_initiator(simulation).is_some()));
    find_initiator(simulation).unwrap()
}

#[test]
#[should_panic(expected = "bug 518")]
fn pause_during_the_walk_or_the_claim_does_not_delay_the_release_after_a_failure() {
    let mut undisturbed = build_loop(0);
    undisturbed.switch_clearing(true);
    let first_initiator = run_until_lift_starts(&mut undisturbed);
    let first_start = undisturbed.get_time();
    (1..=30).into_par_iter().for_each(|step_count| {
        let mut simulation = build_loop(0);
        simulation.switch_clearing(true);
        simulation.run_until(first_start.shift(-50_000 * step_count));
        simulation.start_fault(FaultKind::Pause((first_initiator + 9) % HOP_COUNT), 5 * SECOND);
        let failed_firm = (run_until_lift_starts(&mut simulation) + 6) % HOP_COUNT;
        simulation.start_fault(FaultKind::Pause(failed_firm), 30 * SECOND);
        simulation.run_for(10 * SECOND);
        for firm in (1..HOP_COUNT - 1).map(|offset| (failed_firm + offset) % HOP_COUNT) {
            let reservations = &simulation.get_view(firm, (firm + 1) % HOP_COUNT).record.state.reservations;
            assert_eq!(reservations.len(), 0, "bug 518: step_count {step_count}, firm {firm}");
        }
        assert_eq!(simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    });
}

#[test]
fn slow_links_beyond_the_first_extend_the_reveal_timeout() {
    (0..8).into_par_iter().for_each(|seed| {
        let mut simulation = build_loop(seed);
        (0..5).for_each(|firm| simulation.set_extra_delay([firm, firm + 1], Duration::from_millis(700)));
        simulation.switch_clearing(true);
        let history = simulation.assert_promises(&[]);
        assert_eq!((history.total_debt, history.aborted_lift_count), (Amount::ZERO, 0), "seed {seed}");
    });
}
