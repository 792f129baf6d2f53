//! The second stage in parts, so that no host needs the summaries of the whole network.
//!
//! A shard has both ends of some trustlines, and every edge of some lifts.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;

use super::{FaultHistory, HistoryReport, LiftEdge, LiftKey, LogSummary, Promise, SplitFirm, Violation};

/// The part of the summaries that one host checks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shard {
    /// Summaries without their lift edges.
    ends: Vec<LogSummary>,
    /// Summaries with only the lift edges of this shard.
    pub lift_parts: Vec<LogSummary>,
}

/// The firms of the hosts that a run continued without, and the trustlines that never reconnected.
#[derive(Clone, Debug, Default)]
pub struct LostFirms {
    /// The indexes of the firms.
    pub firms: BTreeSet<u32>,
    /// The two firms of each trustline with a lost firm, or between hosts that cannot reach each other, in ascending order.
    pub trustlines: BTreeSet<[u32; 2]>,
    /// The firms of those trustlines.
    peers: BTreeSet<u32>,
}

/// The upstream and the downstream firm of an edge, and its details.
type Edge = ([u32; 2], LiftEdge);

/// The result of checking one or more shards.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardReport {
    /// The findings.
    pub history: HistoryReport,
    /// The lifts through a disconnected trustline that have an open reservation.
    pub interrupted_lift_count: usize,
}

/// Splits one host's `summaries` into its contributions to `shard_count` shards.
pub fn split_summaries(summaries: Vec<LogSummary>, shard_count: usize) -> Vec<Shard> {
    let mut shards = vec![Shard::default(); shard_count];
    for mut summary in summaries {
        let mut edges_by_shard = BTreeMap::<_, Vec<_>>::new();
        for edge in std::mem::take(&mut summary.lift_edges) {
            edges_by_shard.entry(edge.lift.0 as usize % shard_count).or_default().push(edge);
        }
        for (index, lift_edges) in edges_by_shard {
            shards[index].lift_parts.push(LogSummary { lift_edges, ..summary.clone() });
        }
        shards[(summary.firm + summary.peer) as usize % shard_count].ends.push(summary);
    }
    shards
}

impl LostFirms {
    /// `trustlines` must include all those of `firms`.
    pub fn new(firms: BTreeSet<u32>, trustlines: BTreeSet<[u32; 2]>) -> Self {
        Self { peers: trustlines.iter().flatten().copied().collect(), firms, trustlines }
    }

    /// Returns whether the trustline between two firms never reconnected.
    pub fn is_disconnected(&self, [first, second]: [u32; 2]) -> bool {
        self.trustlines.contains(&[first.min(second), first.max(second)])
    }

    fn may_interrupt_lift(&self, edges: &[Edge]) -> bool {
        let is_open = edges.iter().any(|(_, edge)| edge.settlement.is_none());
        edges.iter().any(|([upstream, downstream], edge)| {
            let is_lost = self.is_disconnected([*upstream, *downstream]);
            // The logs do not show where a path continues, and each of its ends may wait for its next neighbour.
            let is_missing = |position| edges.iter().all(|(_, other)| Some(other.position) != position);
            let is_exposed_end = (self.peers.contains(upstream) && is_missing(edge.position.checked_sub(1)))
                || (self.peers.contains(downstream) && is_missing(edge.position.checked_add(1)));
            if edges.len() < edge.hop_count.into() { is_lost || is_exposed_end } else { is_lost && is_open }
        })
    }
}

impl Shard {
    /// Adds another host's contribution to this shard.
    pub fn merge(&mut self, other: Self) {
        self.ends.extend(other.ends);
        self.lift_parts.extend(other.lift_parts);
    }

    /// Checks P1 to P4. The ends of `lost_firms` must have been summarized from their peers' logs.
    ///
    /// The network never healed for a lift through a lost firm, so its reservations may stay open, and the logs may
    /// lack its last entries. It still must not split a firm that has settled both of its edges.
    pub fn check_history(mut self, faults: &FaultHistory, lost_firms: &LostFirms) -> ShardReport {
        let mut report = ShardReport::default();
        for (lift, edges) in self.take_incomplete_lifts(lost_firms) {
            report.check_incomplete_lift(lift, &edges, &lost_firms.firms);
        }
        report.history.check_ends(&self.ends);
        report.history.check_lifts(&self.lift_parts, faults);
        report
    }

    /// Removes the lifts that may pass through `lost_firms`, and of which an edge is open or missing.
    fn take_incomplete_lifts(&mut self, lost_firms: &LostFirms) -> BTreeMap<LiftKey, Vec<Edge>> {
        let list_edges = || {
            self.lift_parts.iter().flat_map(|part| part.lift_edges.iter().map(|&edge| ([part.firm, part.peer], edge)))
        };
        let adjacent_edges = list_edges().filter(|(firms, _)| firms.iter().any(|firm| lost_firms.peers.contains(firm)));
        let mut lifts: BTreeMap<_, _> = adjacent_edges.map(|(_, edge)| (edge.lift, Vec::new())).collect();
        for (firms, edge) in list_edges() {
            lifts.entry(edge.lift).and_modify(|edges| edges.push((firms, edge)));
        }
        lifts.retain(|_, edges| lost_firms.may_interrupt_lift(edges));
        self.lift_parts.iter_mut().for_each(|part| part.lift_edges.retain(|edge| !lifts.contains_key(&edge.lift)));
        lifts
    }
}

impl ShardReport {
    fn check_incomplete_lift(&mut self, lift: LiftKey, edges: &[Edge], lost_firms: &BTreeSet<u32>) {
        self.interrupted_lift_count += usize::from(edges.iter().any(|(_, edge)| edge.settlement.is_none()));
        let durations = edges.iter().filter_map(|(_, edge)| Some(edge.settlement?.settled_at - edge.reserved_at));
        self.history.longest_reservation = durations.fold(self.history.longest_reservation, Ord::max);
        let settled_edges = edges.iter().filter(|(_, edge)| edge.settlement.is_some());
        settled_edges.clone().for_each(|(_, edge)| self.history.count_edge(edge));
        let amounts =
            settled_edges.map(|&(firms, edge)| (firms, if edge.is_committed() { edge.amount } else { Amount::ZERO }));
        let gained_amounts: HashMap<_, _> =
            amounts.clone().map(|([_, downstream], amount)| (downstream, amount)).collect();
        for ([firm, _], amount) in amounts {
            let gain = gained_amounts.get(&firm).map_or(Amount::ZERO, |&gained| gained - amount);
            if gain != Amount::ZERO && !lost_firms.contains(&firm) {
                let message =
                    format!("lift {lift} through a lost host changed the net position of firm {firm} by {gain}");
                self.history.violations.push(Violation::new(Promise::P3, message));
                self.history.splits.push(SplitFirm { lift, firm, gain });
            }
        }
    }

    /// Adds the result of another shard.
    pub fn merge(&mut self, other: Self) {
        let HistoryReport {
            violations,
            splits,
            invoice_count,
            total_debt,
            lifted_amount,
            restored_amount,
            unlocked_edge_counts,
            committed_lift_counts,
            aborted_lift_count,
            longest_reservation,
        } = other.history;
        let history = &mut self.history;
        history.violations.extend(violations);
        history.splits.extend(splits);
        history.invoice_count += invoice_count;
        history.total_debt += total_debt;
        history.lifted_amount += lifted_amount;
        history.restored_amount += restored_amount;
        history.unlocked_edge_counts =
            [0, 1].map(|index| history.unlocked_edge_counts[index] + unlocked_edge_counts[index]);
        for (hop_count, count) in committed_lift_counts {
            *history.committed_lift_counts.entry(hop_count).or_default() += count;
        }
        history.aborted_lift_count += aborted_lift_count;
        history.longest_reservation = history.longest_reservation.max(longest_reservation);
        self.interrupted_lift_count += other.interrupted_lift_count;
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::checker::check_history;
    use crate::generate::{GenerateOptions, Shape, generate_workload};
    use crate::simulator::{Options, load_workload};

    fn simulate_clearing(shape: Shape, firm_count: usize) -> Vec<LogSummary> {
        let workload = generate_workload(&GenerateOptions::new(shape, firm_count, 1)).unwrap();
        let mut simulation = load_workload(&workload, Options::default()).unwrap();
        simulation.switch_clearing(true);
        assert!(simulation.run_until_idle(Duration::from_secs(600)));
        simulation.summarize_logs()
    }

    /// Checks `summaries` in three shards, to which each host contributes five ends.
    fn check_in_shards(summaries: &[LogSummary], lost_firms: &[u32]) -> ShardReport {
        let (mut shards, mut report) = (vec![Shard::default(); 3], ShardReport::default());
        for host_summaries in summaries.chunks(5) {
            shards
                .iter_mut()
                .zip(split_summaries(host_summaries.to_vec(), 3))
                .for_each(|(shard, part)| shard.merge(part));
        }
        let pairs = summaries.iter().map(|summary| [summary.firm, summary.peer]);
        let pairs = pairs.filter(|pair| pair.is_sorted() && pair.iter().any(|firm| lost_firms.contains(firm)));
        let lost_firms = LostFirms::new(lost_firms.iter().copied().collect(), pairs.collect());
        shards.into_iter().for_each(|shard| report.merge(shard.check_history(&FaultHistory::default(), &lost_firms)));
        report
    }

    fn find_committed_edge(summaries: &mut [LogSummary], upstream: u32) -> &mut LiftEdge {
        let ends = summaries.iter_mut().filter(|summary| summary.firm == upstream);
        ends.flat_map(|summary| &mut summary.lift_edges)
            .filter(|edge| edge.is_committed())
            .min_by_key(|edge| edge.lift)
            .unwrap()
    }

    #[test]
    fn shards_find_what_one_check_of_all_logs_finds() {
        let mut summaries = simulate_clearing(Shape::Uniform, 30);
        summaries[7].head.entry_count += 1;
        find_committed_edge(&mut summaries, 2).settlement.as_mut().unwrap().is_committed = false;
        let mut reports =
            [check_in_shards(&summaries, &[]).history, check_history(&summaries, &FaultHistory::default())];
        reports.iter_mut().for_each(|report| report.violations.sort_by_key(Violation::to_string));
        assert_eq!(reports[0], reports[1]);
        assert_eq!(reports[0].violations.len(), 3);
    }

    #[test]
    fn a_lost_firm_excuses_an_open_reservation_but_no_split_of_another_firm() {
        let mut summaries = simulate_clearing(Shape::BareRings, 6);
        let list_promises = |report: ShardReport| {
            report.history.violations.iter().map(|violation| violation.promise).collect::<Vec<_>>()
        };
        find_committed_edge(&mut summaries, 0).settlement = None;
        assert_eq!(list_promises(check_in_shards(&summaries, &[9])), [Promise::P4]);
        let report = check_in_shards(&summaries, &[0]);
        assert_eq!((report.interrupted_lift_count, list_promises(report)), (1, Vec::new()));
        find_committed_edge(&mut summaries, 3).settlement.as_mut().unwrap().is_committed = false;
        assert_eq!(list_promises(check_in_shards(&summaries, &[0])), [Promise::P3; 2]);
    }

    #[test]
    fn a_partition_excuses_an_open_reservation_and_a_shorter_log_but_no_fork() {
        let mut summaries = simulate_clearing(Shape::BareRings, 6);
        find_committed_edge(&mut summaries, 0).settlement = None;
        let index = summaries.iter().position(|summary| summary.firm == 0 && !summary.lift_edges.is_empty()).unwrap();
        let (lost, head) = (LostFirms::new([].into(), [[0, summaries[index].peer]].into()), summaries[index].head);
        summaries[index].head.entry_count += 1;
        for (earlier_heads, expected_count) in [(vec![head], 0), (vec![summaries[index].head], 1)] {
            summaries[index].earlier_heads = earlier_heads;
            let report = split_summaries(summaries.clone(), 1).remove(0).check_history(&FaultHistory::default(), &lost);
            assert_eq!((report.interrupted_lift_count, report.history.violations.len()), (1, expected_count));
        }
    }

    #[test]
    fn a_document_that_the_follower_has_saved_must_be_in_the_tail_of_a_disconnected_sequencer() {
        let mut summaries = simulate_clearing(Shape::BareRings, 6);
        let follower = &mut summaries[0];
        let (firms, confirmed_head) = ((follower.peer, follower.firm), follower.head);
        follower.head.entry_count += 1;
        (follower.earlier_heads, follower.saved_head) = (vec![confirmed_head], Some(follower.head));
        for (tail_heads, expected_count) in [(vec![summaries[0].head], 0), (Vec::new(), 1)] {
            summaries.iter_mut().find(|end| (end.firm, end.peer) == firms).unwrap().tail_heads = tail_heads;
            assert_eq!(check_history(&summaries, &FaultHistory::default()).violations.len(), expected_count);
        }
    }

    #[test]
    fn an_unclosed_path_may_stay_open_only_if_it_ends_beside_a_lost_firm() {
        let mut summaries = simulate_clearing(Shape::BareRings, 8);
        let LiftEdge { lift, .. } = *find_committed_edge(&mut summaries, 0);
        let mut firms_by_position = [0; 8];
        for LogSummary { firm, lift_edges, .. } in &mut summaries {
            lift_edges.retain(|edge| edge.lift == lift);
            for edge in lift_edges.iter_mut() {
                (firms_by_position[usize::from(edge.position)], edge.settlement) = (*firm, None);
            }
            lift_edges.retain(|edge| edge.position < 3);
        }
        let violation_counts = [4, 5, 6, 7]
            .map(|position| check_in_shards(&summaries, &[firms_by_position[position]]).history.violations.len());
        assert_eq!(violation_counts, [0, 3, 3, 0]);
    }
}
