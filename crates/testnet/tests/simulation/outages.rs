//! Two nodes of a loop are away past every deadline, while a reachable node stalls as on a saturated machine.

use std::time::Duration;

use rayon::prelude::*;
use sinbrook_testnet::simulator::{Fault, FaultKind, Options};

use crate::support::{LIMIT, LONG_OUTAGE, Ring, SECOND, SimulationExt};

const HOP_COUNT: u8 = 7;
const OUTAGE_KINDS: [fn(u32) -> FaultKind; 2] = [FaultKind::Pause, |firm| FaultKind::Partition([firm].into())];

/// Fails `failed_positions` in every way once all edges are reserved, and pauses `position` for `pause` after `delay`.
/// Only the failed positions may be split.
fn assert_pause_is_harmless(failed_positions: [u8; 2], position: u8, delay: Duration, pause: Duration) {
    for kinds in OUTAGE_KINDS.into_iter().flat_map(|first| OUTAGE_KINDS.map(|second| [first, second])) {
        let mut ring = Ring::start(HOP_COUNT, Options::default());
        ring.run_until_reserved(HOP_COUNT - 1);
        let (firm, failed_firms) = (ring.get_firm(position), failed_positions.map(|position| ring.get_firm(position)));
        let simulation = &mut ring.simulation;
        simulation.open_trustline([firm, HOP_COUNT.into()], [LIMIT; 2]);
        simulation.start_fault(kinds[0](failed_firms[0]), LONG_OUTAGE);
        simulation.start_fault(kinds[1](failed_firms[1]), LONG_OUTAGE + 20 * SECOND);
        simulation.add_fault(Fault {
            start: simulation.get_time() + delay,
            duration: pause,
            kind: FaultKind::Pause(firm),
        });
        assert_eq!(simulation.assert_promises(&failed_firms).splits.len(), 2);
    }
}

#[test]
fn stall_around_the_deadlines_does_not_move_a_split_to_a_reachable_node() {
    (122..142).into_par_iter().for_each(|seconds| {
        for position in [1, 3, 4, 6] {
            assert_pause_is_harmless([2, 5], position, seconds * SECOND, 3 * SECOND / 2);
        }
        assert_pause_is_harmless([2, 4], 3, seconds * SECOND, SECOND / 2);
    });
}

#[test]
fn pause_after_its_own_deadline_does_not_split_a_node() {
    assert_pause_is_harmless([2, 4], 3, 150 * SECOND, 30 * SECOND);
}
