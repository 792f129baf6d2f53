//! A short loop is lifted before a longer one that shares its edges closes. Documents, faults and the cut-off then meet
//! the lift that restores it.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Direction, DocumentBody, Operation};
use sinbrook_simulator::simulator::Simulation;

use super::faults::Severity;
use super::{Counts, NetworkSize, Scenario, assert_seeds_pass, choose_value, draw_duration, get_seeds, run_until_time};
use crate::invariants::{REST_TIMEOUT, get_next_cut_off, list_ends};
use crate::support::{HOUR, SECOND};

pub const SEVERITIES: &[Severity] = &[Severity::Single, Severity::Short, Severity::Long, Severity::BlockedKeys];
const ROUND_COUNT: usize = 3;

/// Returns the ends of a trustline of which either has an open restore in its log.
fn find_open_restore(simulation: &Simulation) -> Option<(u32, u32)> {
    list_ends(simulation).into_iter().find(|&(firm, peer)| {
        let end = simulation.get_node(firm).zip(simulation.get_link(firm, peer));
        end.is_some_and(|(node, link)| {
            let reservations = &node.get_trustline(link).record.state.reservations;
            reservations.iter().any(|reservation| reservation.reserve.direction == Direction::Restore)
        })
    })
}

/// Counts the entries of each kind that were appended while a restore was open on their trustline.
fn count_meetings(simulation: &Simulation, counts: &mut Counts) {
    for (firm, peer) in list_ends(simulation).into_iter().filter(|(firm, peer)| firm < peer) {
        let (disk, mut open_restores) = (simulation.get_disk(firm), BTreeSet::new());
        for stored in disk.read_entries(simulation.get_link(firm, peer).unwrap(), 1) {
            let kind = match stored.entry.operation {
                Operation::Reserve(reserve) => {
                    open_restores.extend((reserve.direction == Direction::Restore).then_some(reserve.lift_id));
                    continue;
                }
                Operation::Settle(settle) => {
                    open_restores.remove(&settle.lift_id);
                    continue;
                }
                Operation::Document(document) if document.body == DocumentBody::Finalize => "Finalize".into(),
                Operation::Document(document) => format!("{:?}", document.get_kind()),
                Operation::SetOff { .. } => "SetOff".into(),
                _ => continue,
            };
            *counts.entry(format!("beside an open restore: {kind}")).or_default() +=
                u64::from(!open_restores.is_empty());
        }
    }
}

impl Scenario {
    /// Opens the trustlines of a triangle that shares its first one or two edges with the loop of all firms.
    fn open_triangle(&mut self, amount: Amount) -> [u32; 3] {
        let firm_count = self.simulation.get_firm_count();
        let offsets = [0, 1, self.random.random_range(2..firm_count)];
        let first = self.random.random_range(0..firm_count);
        let firms = offsets.map(|offset| (first + offset) % firm_count);
        for (creditor, debtor) in [(firms[1], firms[2]), (firms[2], firms[0])] {
            if !self.simulation.get_peers(creditor).contains(&debtor) {
                let limits = [[amount, amount + amount, Amount::MAX], [Amount::ZERO, amount, Amount::MAX]];
                let limits = limits.map(|values| choose_value(&mut self.random, &values));
                self.simulation.open_trustline([creditor, debtor], limits);
            }
        }
        firms
    }

    fn run_restore_round(&mut self, triangle: [u32; 3], amount: Amount) -> anyhow::Result<()> {
        let Self { random, simulation, trade, injector, .. } = self;
        let firm_count = simulation.get_firm_count();
        let triangle_edges = [0, 1, 2].map(|index| (triangle[index], triangle[(index + 1) % 3]));
        trade.post_invoices(simulation, triangle_edges, amount);
        simulation.run_until_idle(REST_TIMEOUT);
        if random.random() {
            let cut_off = get_next_cut_off(simulation.get_time() + HOUR);
            run_until_time(simulation, cut_off - draw_duration(random, 4 * SECOND))?;
        }
        let edges = (0..firm_count).map(|firm| (firm, (firm + 1) % firm_count));
        trade.post_invoices(simulation, edges.filter(|edge| !triangle_edges.contains(edge)), amount);
        injector.take_backups(random, simulation);
        simulation.run_until_condition(REST_TIMEOUT / 4, |simulation| find_open_restore(simulation).is_some());
        let ends = find_open_restore(simulation).unwrap_or(triangle_edges[2]);
        let hop_time = 2 * (simulation.get_options().link_delay + simulation.get_options().sync_time);
        injector.inject_faults(random, simulation, hop_time);
        let period = choose_value(random, &[hop_time, 10 * SECOND]);
        trade.post_documents_between(random, simulation, &[ends, (ends.1, ends.0)], 4, period);
        simulation.run_for(draw_duration(random, Duration::from_secs(20)));
        Ok(())
    }
}

pub(super) fn run_restore_rounds(mut scenario: Scenario) -> anyhow::Result<Counts> {
    let amount = Amount(scenario.random.random_range(1..=20_000));
    let triangles = [(); ROUND_COUNT].map(|()| scenario.open_triangle(amount));
    scenario.simulation.run_until_idle(REST_TIMEOUT);
    triangles.into_iter().try_for_each(|triangle| scenario.run_restore_round(triangle, amount))?;
    let (_, mut counts) = scenario.check_promises()?;
    count_meetings(&scenario.simulation, &mut counts);
    Ok(counts)
}

#[test]
fn documents_faults_and_cut_offs_that_meet_an_open_restore_break_no_promise() {
    let counts = assert_seeds_pass(get_seeds(), |seed| {
        run_restore_rounds(Scenario::new(seed, NetworkSize::Small, SEVERITIES, 1))
    });
    for kind in ["Invoice", "Payment", "CreditNote", "Hold", "Limit", "Finalize", "SetOff"] {
        let name = format!("beside an open restore: {kind}");
        assert!(counts.get(&name).is_some_and(|count| *count > 0), "no seed has an entry {name}");
    }
}

#[test]
fn loop_that_aborts_until_a_late_cut_off_is_idle_in_time() {
    run_restore_rounds(Scenario::new(22_001_725, NetworkSize::Small, SEVERITIES, 1)).expect("bug 9603");
}
