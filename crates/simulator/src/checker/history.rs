//! The second stage: all ends together.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::Head;
use sinbrook_protocol::{Amount, Time};

use super::{LiftEdge, LiftKey, LogSummary, MAX_HARMLESS_OUTAGE, Promise, Violation};

/// The faults of a run, as far as the promises depend on them. The default value is a run without faults.
#[derive(Clone, Debug, Default)]
pub struct FaultHistory {
    /// The firms that may have been unreachable past a deadline. Only they may be split.
    pub unreachable_firms: BTreeSet<u32>,
    /// The two ends of each trustline that may have lost entries with both disks. A lift can lack its edge there.
    pub lost_trustlines: Vec<[u32; 2]>,
    /// When the last fault ended, on the clock that books entries.
    pub healed_at: Time,
}

impl FaultHistory {
    /// Returns how much longer a lift among `firms` with `edge_count` edges may stay open. No signal passes a lost edge,
    /// so such a lift has the two deadline periods of P4.
    pub fn get_lost_edge_delay(
        &self,
        mut firms: impl Iterator<Item = u32>,
        edge_count: usize,
        hop_count: u16,
    ) -> Duration {
        let may_lack_edge = edge_count < hop_count.into()
            && firms.any(|firm| self.lost_trustlines.iter().any(|ends| ends.contains(&firm)));
        2 * u32::from(may_lack_edge) * (MAX_HARMLESS_OUTAGE + Duration::from_mins(20) * hop_count.into())
    }
}

/// A firm whose net position one lift changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SplitFirm {
    /// The lift.
    pub lift: LiftKey,
    /// The index of the firm.
    pub firm: u32,
    /// The change of its receivables less its payables.
    pub gain: Amount,
}

/// The result of [`check_history`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryReport {
    /// Every violation of P1 to P4.
    pub violations: Vec<Violation>,
    /// Every split, including those that P3 allows.
    pub splits: Vec<SplitFirm>,
    /// The number of invoices in the logs.
    pub invoice_count: u64,
    /// The sum of |balance| over all trustlines.
    pub total_debt: Amount,
    /// What the committed edges have cancelled, less `restored_amount`.
    pub lifted_amount: Amount,
    /// The provisional amounts that committed edges have taken back.
    pub restored_amount: Amount,
    /// The number of edges that were unlocked, by whether they then committed.
    pub unlocked_edge_counts: [u64; 2],
    /// The number of lifts that committed every edge, by hop count.
    pub committed_lift_counts: BTreeMap<u16, u64>,
    /// The number of lifts that aborted every edge that they reserved.
    pub aborted_lift_count: u64,
    /// The longest time from a `reserve` entry to its `settle` entry.
    pub longest_reservation: Duration,
}

/// Returns how long a reservation may stay open once all nodes of its loop are connected.
pub fn get_resolution_timeout(hop_count: u16) -> Duration {
    Duration::from_millis(30_000 + 200 * u64::from(hop_count))
}

/// Checks P1 to P4 on the `summaries` of both ends of every trustline, taken after the network has come to rest.
pub fn check_history(summaries: &[LogSummary], faults: &FaultHistory) -> HistoryReport {
    let mut report = HistoryReport::default();
    report.check_ends(summaries);
    report.check_lifts(summaries, faults);
    report
}

/// Returns whether `head` is beyond the confirmed log of `end`, and not in its tail.
fn lacks_head(end: &LogSummary, head: Head) -> bool {
    head.entry_count > end.head.entry_count && !end.tail_heads.contains(&head)
}

struct Edge<'a> {
    upstream: u32,
    downstream: u32,
    details: &'a LiftEdge,
}

impl HistoryReport {
    fn add_violation(&mut self, promise: Promise, message: String) {
        self.violations.push(Violation::new(promise, message));
    }

    /// Adds a settled `edge` to the totals.
    pub(super) fn count_edge(&mut self, edge: &LiftEdge) {
        self.unlocked_edge_counts[usize::from(edge.is_committed())] += u64::from(edge.unlocked_at.is_some());
        self.lifted_amount += edge.get_lifted_amount();
        self.restored_amount += edge.settlement.map_or(Amount::ZERO, |settlement| settlement.restored_amount);
    }

    pub(super) fn check_lifts(&mut self, summaries: &[LogSummary], faults: &FaultHistory) {
        let mut edges: Vec<Edge> = summaries
            .iter()
            .flat_map(|summary| {
                summary.lift_edges.iter().map(|edge| Edge {
                    upstream: summary.firm,
                    downstream: summary.peer,
                    details: edge,
                })
            })
            .collect();
        edges.sort_unstable_by_key(|edge| (edge.details.lift, edge.details.position, edge.upstream));
        for lift_edges in edges.chunk_by(|first, second| first.details.lift == second.details.lift) {
            self.check_loop(lift_edges, &faults.lost_trustlines);
            let firms = lift_edges.iter().flat_map(|edge| [edge.upstream, edge.downstream]);
            let delay = faults.get_lost_edge_delay(firms, lift_edges.len(), lift_edges[0].details.hop_count);
            if self.check_resolution(lift_edges, faults.healed_at + delay) {
                self.check_atomicity(lift_edges, &faults.unreachable_firms);
            }
        }
    }

    pub(super) fn check_ends(&mut self, summaries: &[LogSummary]) {
        let ends: HashMap<_, _> = summaries.iter().map(|summary| ((summary.firm, summary.peer), summary)).collect();
        for summary @ LogSummary { firm, peer, head, .. } in summaries {
            self.violations.extend_from_slice(&summary.violations);
            self.invoice_count += summary.invoice_count;
            self.total_debt += summary.balance.max(Amount::ZERO);
            match ends.get(&(*peer, *firm)) {
                None => self.add_violation(Promise::P1, format!("firm {peer} has no log with firm {firm}")),
                Some(other) if summary.saved_head.is_some_and(|saved_head| lacks_head(other, saved_head)) => {
                    self.add_violation(Promise::P1, format!("firm {peer} lacks a document that firm {firm} has saved"));
                }
                Some(other) if summary.earlier_heads.contains(&other.head) || other.earlier_heads.contains(head) => {}
                Some(other) if firm < peer && (other.head != *head || other.balance != -summary.balance) => {
                    let message = format!("the logs of firms {firm} and {peer} differ: {head:?} and {:?}", other.head);
                    self.add_violation(Promise::P1, message);
                }
                Some(_) => {}
            }
        }
    }

    /// Checks that the edges are one path with one amount, which is a whole loop if any edge committed.
    fn check_loop(&mut self, edges: &[Edge], lost_trustlines: &[[u32; 2]]) {
        let (first, last) = (&edges[0], &edges[edges.len() - 1]);
        let &LiftEdge { lift, amount, hop_count, .. } = first.details;
        let is_lost = |from, to| lost_trustlines.iter().any(|ends| *ends == [from, to] || *ends == [to, from]);
        let is_next = |earlier: &Edge, later: &Edge| {
            let distance = i32::from(later.details.position) - i32::from(earlier.details.position);
            match distance.rem_euclid(hop_count.into()) {
                1 => earlier.downstream == later.upstream,
                2 => is_lost(earlier.downstream, later.upstream),
                _ => false,
            }
        };
        let follows_lost_edge =
            first.details.position == 1 && lost_trustlines.iter().any(|ends| ends.contains(&first.upstream));
        let is_path = last.details.position < hop_count
            && (first.details.position == 0 || follows_lost_edge)
            && edges.windows(2).all(|pair| is_next(&pair[0], &pair[1]));
        let is_loop = is_path && is_next(last, first);
        let has_commit = edges.iter().any(|edge| edge.details.is_committed());
        let problem = if edges.iter().any(|edge| (edge.details.amount, edge.details.hop_count) != (amount, hop_count)) {
            "has edges with different amounts or hop counts"
        } else if !is_path {
            "has edges that are not one path from position 0"
        } else if !is_loop && has_commit {
            "committed an edge without a closed loop"
        } else if has_commit && 2 * edges.iter().filter(|edge| edge.details.is_restore).count() >= hop_count.into() {
            "does not cancel more edges than it restores"
        } else {
            return;
        };
        self.add_violation(Promise::P3, format!("lift {lift} {problem}"));
    }

    /// Returns whether every edge is settled.
    fn check_resolution(&mut self, edges: &[Edge], healed_at: Time) -> bool {
        for Edge { upstream, downstream, details } in edges {
            let deadline = details.reserved_at.max(healed_at) + get_resolution_timeout(details.hop_count);
            let problem = match details.settlement {
                None => "is still open".into(),
                Some(settlement) => {
                    let duration = settlement.settled_at - details.reserved_at;
                    self.longest_reservation = self.longest_reservation.max(duration);
                    if settlement.settled_at <= deadline {
                        continue;
                    }
                    format!("was open for {duration:?}")
                }
            };
            let message = format!("the reservation of lift {} by firm {upstream} at firm {downstream}", details.lift);
            self.add_violation(Promise::P4, format!("{message} {problem}"));
        }
        edges.iter().all(|edge| edge.details.settlement.is_some())
    }

    fn check_atomicity(&mut self, edges: &[Edge], unreachable_firms: &BTreeSet<u32>) {
        let &LiftEdge { lift, hop_count, .. } = edges[0].details;
        let mut gains: BTreeMap<u32, Amount> = BTreeMap::new();
        edges.iter().for_each(|edge| self.count_edge(edge.details));
        for edge in edges.iter().filter(|edge| edge.details.is_committed()) {
            *gains.entry(edge.upstream).or_default() -= edge.details.amount;
            *gains.entry(edge.downstream).or_default() += edge.details.amount;
        }
        if gains.is_empty() {
            self.aborted_lift_count += 1;
        } else if edges.iter().all(|edge| edge.details.is_committed()) {
            *self.committed_lift_counts.entry(hop_count).or_default() += 1;
        }
        for (firm, gain) in gains.into_iter().filter(|&(_, gain)| gain != Amount::ZERO) {
            self.splits.push(SplitFirm { lift, firm, gain });
            if !unreachable_firms.contains(&firm) {
                let message = format!("lift {lift} changed the net position of the reachable firm {firm} by {gain}");
                self.add_violation(Promise::P3, message);
            }
        }
    }
}
