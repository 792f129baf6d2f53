//! Lifts and claims that compete for edges, or that a neighbour holds, delay no invoice and no other loop.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use sinbrook_protocol::Amount;
use sinbrook_protocol::discovery::DiscoveryMessage;
use sinbrook_protocol::ledger::Side;
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_simulator::simulator::{CpuTimes, Direction, FaultKind, Options, Simulation, build_invoice};

use crate::invariants::REST_TIMEOUT;
use crate::support::{DEBT, Ring, SAVED, SECOND, SimulationExt, add_loop};

/// Two round trips and two syncs of the default options.
const MAX_INVOICE_LATENCY: Duration = Duration::from_millis(50);

#[track_caller]
fn assert_saved_at_once(simulation: &mut Simulation, creditor: u32, debtor: u32) {
    let start = simulation.get_time();
    assert_eq!(simulation.post_document(creditor, debtor, build_invoice(start.0, Amount(1))), SAVED);
    assert!(simulation.get_time() - start <= MAX_INVOICE_LATENCY, "{:?}", simulation.get_time() - start);
}

#[test]
fn walks_on_the_same_loop_at_once_cancel_it_once() {
    let count_walks = |seed| {
        let mut simulation = Simulation::new(8, Options { seed, ..Options::default() });
        add_loop(&mut simulation, &Vec::from_iter(0..8));
        let walk_ids = Arc::new(Mutex::new(BTreeSet::new()));
        for firm in 0..8 {
            let walk_ids = Arc::clone(&walk_ids);
            let record = move |_, _: Direction, _, frame: &mut Frame| {
                for message in &frame.messages {
                    if let Message::Discovery(DiscoveryMessage::Probe(probe)) = message {
                        walk_ids.lock().unwrap().insert(probe.walk_id);
                    }
                }
            };
            simulation.set_interceptor(firm, Some(Box::new(record)));
        }
        simulation.switch_clearing(true);
        let history = simulation.assert_promises(&[]);
        assert_eq!((history.total_debt, history.committed_lift_counts.values().sum::<u64>()), (Amount::ZERO, 1));
        walk_ids.lock().unwrap().len()
    };
    assert!((0..50).map(count_walks).filter(|&count| count > 1).count() > 0, "no two walks have competed");
}

#[test]
fn hub_on_two_thousand_loops_clears_them_and_saves_invoices_as_usual() {
    const LOOP_COUNT: u32 = 2000;
    let mut simulation = Simulation::new(2 * LOOP_COUNT + 1, Options::default());
    (1..=LOOP_COUNT).for_each(|firm| add_loop(&mut simulation, &[0, firm, LOOP_COUNT + firm]));
    assert!(simulation.run_until_idle(REST_TIMEOUT));
    simulation.switch_clearing(true);
    let has_open_lifts = |simulation: &Simulation| simulation.get_statistics(0).any(|run| run.open_lift_count >= 10);
    assert!(simulation.run_until_condition(REST_TIMEOUT, has_open_lifts));
    (1..=20).for_each(|firm| assert_saved_at_once(&mut simulation, 0, firm));
    assert_eq!(simulation.assert_promises(&[]).total_debt, Amount(20));
}

#[test]
fn corridor_carries_more_than_64_lifts_at_once_and_refuses_none() {
    let (corridor_length, loop_count) = (30, 1000);
    let mut simulation = Simulation::new(corridor_length + 1 + loop_count, Options::default());
    let corridor = (0..corridor_length).map(|firm| (firm, firm + 1, 100 * i64::from(loop_count)));
    let branches = (corridor_length + 1..=corridor_length + loop_count)
        .flat_map(|firm| [(corridor_length, firm, 100), (firm, 0, 100)]);
    for (creditor, debtor, amount) in corridor.chain(branches) {
        simulation.open_trustline([creditor, debtor], [Amount(amount); 2]);
        simulation.submit(simulation.get_time(), creditor, debtor, build_invoice(1, Amount(amount)));
    }
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.switch_clearing(true);
    let has_many_lifts = |simulation: &Simulation| simulation.get_view(0, 1).record.state.reservations.len() > 64;
    assert!(simulation.run_until_condition(REST_TIMEOUT, has_many_lifts));
    let history = simulation.assert_promises(&[]);
    assert_eq!((history.total_debt, history.aborted_lift_count), (Amount::ZERO, 0));
}

#[test]
fn overloaded_hub_pauses_links_and_still_clears_every_loop() {
    let cpu_times = CpuTimes { frame: Duration::from_micros(200), ..CpuTimes::default() };
    let mut simulation = Simulation::new(1001, Options { cpu_times, ..Options::default() });
    (1..=500).for_each(|firm| add_loop(&mut simulation, &[0, firm, 500 + firm]));
    simulation.run_until_idle(REST_TIMEOUT);
    simulation.switch_clearing(true);
    assert_eq!(simulation.assert_promises(&[]).total_debt, Amount::ZERO);
    assert!(simulation.get_statistics(0).any(|run| run.sent_messages.contains_key("busy")));
}

#[test]
fn neighbour_that_holds_a_reservation_forever_affects_no_other_trustline() {
    let mut ring = Ring::start(4, Options::default());
    let [victim, holder] = [1, 2].map(|position| ring.get_firm(position));
    ring.drop_signals(2);
    let simulation = &mut ring.simulation;
    simulation.run_for(SECOND);
    add_loop(simulation, &[victim, 4, 5]);
    simulation.run_for(60 * SECOND);
    assert_eq!((simulation.get_debt(4, victim), simulation.get_debt(holder, victim)), (Amount::ZERO, DEBT));
    assert_saved_at_once(simulation, victim, 4);
    assert_saved_at_once(simulation, victim, holder);
    assert!(ring.find_reservation(1).is_some() && ring.is_cancelled(0) && ring.is_cancelled(3));
}

#[test]
fn loop_clears_after_an_abort_that_follows_a_reconnection() {
    let mut ring = Ring::start(150, Options::default());
    ring.run_until_reserved(2);
    // The second reset drops the claim, so the lift aborts.
    for position in [0, 20] {
        let kind = FaultKind::ResetConnection(ring.get_firm(position), ring.get_firm(position + 1));
        ring.simulation.start_fault(kind, Duration::ZERO);
    }
    assert!(ring.simulation.assert_promises(&[]).aborted_lift_count > 0);
    assert_eq!(ring.simulation.get_total_debt(), Amount::ZERO);
}

#[test]
fn proposal_of_an_invoice_does_not_wait_for_the_write_of_a_lift() {
    let is_tested = |&seed: &u64| {
        let mut ring = Ring::start(12, Options { seed, ..Options::default() });
        let (firm, peer) = (ring.get_firm(11), 12);
        ring.add_common_peer();
        ring.run_until_reserved(8);
        ring.simulation.start_fault(FaultKind::SlowDisk(firm, 2 * SECOND), 10 * SECOND);
        let simulation = &mut ring.simulation;
        simulation.run_for(SECOND / 4);
        if simulation.get_view(firm, peer).side == Side::Sequencer {
            return false;
        }
        let count_entries = |simulation: &Simulation| {
            simulation.get_disk(peer).read_entries(simulation.get_link(peer, firm).unwrap(), 1).count()
        };
        let earlier_count = count_entries(simulation);
        simulation.submit(simulation.get_time(), firm, peer, build_invoice("new", Amount(1)));
        simulation.run_for(MAX_INVOICE_LATENCY);
        assert_eq!(count_entries(simulation), earlier_count + 1, "seed {seed}");
        true
    };
    assert!((0..8).filter(is_tested).count() > 0, "the firm is never the follower");
}
