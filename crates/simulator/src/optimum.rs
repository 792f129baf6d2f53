//! The exact optimum: the maximum circulation of a debt graph.
//!
//! Cancelling the most debt is the same as keeping the least debt that preserves every net position, which is a
//! minimum-cost flow with a cost of 1 on each edge. The solver is primal-dual. Each phase moves the node potentials so
//! that shortest paths have a reduced cost of zero, then pushes excess along those arcs until none reaches a deficit.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use sinbrook_protocol::Amount;

const UNREACHED: u32 = u32::MAX;

/// One edge of a debt graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Debt {
    /// The index of the firm that owes.
    pub debtor: usize,
    /// The index of the firm that is owed.
    pub creditor: usize,
    /// The amount, which is not negative.
    pub amount: Amount,
}

/// Returns the largest sum by which `debts` can be lowered without changing any firm's net position.
pub fn compute_max_circulation(firm_count: usize, debts: &[Debt]) -> Amount {
    compute_cancelled_amounts(firm_count, debts).into_iter().sum()
}

/// Returns the amount by which a maximum circulation lowers each of `debts`.
pub fn compute_cancelled_amounts(firm_count: usize, debts: &[Debt]) -> Vec<Amount> {
    compute_unused_capacities(firm_count, debts, debts)
}

/// Carries the net positions of `debts` with the least debt on the edges of `capacities`, which must be able to carry
/// them. Returns what that leaves of each capacity.
pub fn compute_unused_capacities(firm_count: usize, capacities: &[Debt], debts: &[Debt]) -> Vec<Amount> {
    let mut network = Network::new(firm_count, capacities);
    for debt in debts {
        network.excesses[debt.debtor] += debt.amount.0;
        network.excesses[debt.creditor] -= debt.amount.0;
    }
    while network.excesses.iter().any(|&excess| excess > 0) {
        network.update_potentials();
        network.push_excesses();
    }
    let mut amounts = vec![Amount::ZERO; capacities.len()];
    for arc in network.arcs.iter().filter(|arc| arc.cost > 0) {
        amounts[arc.debt_index as usize] = Amount(arc.capacity);
    }
    amounts
}

/// One direction of an edge in the residual graph.
#[derive(Clone, Copy, Default)]
struct Arc {
    head: u32,
    reverse: u32,
    debt_index: u32,
    cost: i32,
    capacity: i64,
    /// The sum of the capacities of this arc and its reverse.
    edge_capacity: i64,
}

/// Lists of arcs by their tail, stored consecutively.
struct Network {
    arcs: Vec<Arc>,
    first_arcs: Vec<usize>,
    excesses: Vec<i64>,
    potentials: Vec<i32>,
}

impl Network {
    fn new(node_count: usize, debts: &[Debt]) -> Self {
        let mut first_arcs = vec![0; node_count + 1];
        for debt in debts {
            first_arcs[debt.debtor] += 1;
            first_arcs[debt.creditor] += 1;
        }
        (0..node_count).for_each(|node| first_arcs[node + 1] += first_arcs[node]);
        let mut arcs = vec![Arc::default(); 2 * debts.len()];
        for (debt_index, &Debt { debtor, creditor, amount: Amount(edge_capacity) }) in (0..).zip(debts) {
            let [forward, backward] = [debtor, creditor].map(|node| {
                first_arcs[node] -= 1;
                first_arcs[node]
            });
            let arc = Arc { debt_index, edge_capacity, ..Arc::default() };
            arcs[forward] =
                Arc { head: creditor as u32, reverse: backward as u32, cost: 1, capacity: edge_capacity, ..arc };
            arcs[backward] = Arc { head: debtor as u32, reverse: forward as u32, cost: -1, capacity: 0, ..arc };
        }
        Self { arcs, first_arcs, excesses: vec![0; node_count], potentials: vec![0; node_count] }
    }

    fn get_arc_range(&self, node: usize) -> std::ops::Range<usize> {
        self.first_arcs[node]..self.first_arcs[node + 1]
    }

    fn get_reduced_cost(&self, tail: usize, arc: &Arc) -> i32 {
        arc.cost + self.potentials[arc.head as usize] - self.potentials[tail]
    }

    /// Returns a distance of 0 for each node with a deficit, and those nodes.
    fn initialize_distances(&self) -> (Vec<u32>, Vec<usize>) {
        let distances: Vec<_> = self.excesses.iter().map(|&excess| if excess < 0 { 0 } else { UNREACHED }).collect();
        let deficit_nodes = (0..distances.len()).filter(|&node| distances[node] == 0).collect();
        (distances, deficit_nodes)
    }

    /// Raises each potential by the node's distance to the nearest deficit, which keeps reduced costs non-negative.
    fn update_potentials(&mut self) {
        let (mut distances, deficit_nodes) = self.initialize_distances();
        let mut queue: BinaryHeap<_> = deficit_nodes.into_iter().map(|node| Reverse((0, node))).collect();
        let mut max_distance = 0;
        while let Some(Reverse((distance, node))) = queue.pop() {
            if distance > distances[node] {
                continue;
            }
            max_distance = distance;
            for arc in self.arcs[self.get_arc_range(node)].iter().filter(|arc| arc.capacity < arc.edge_capacity) {
                let candidate = distance + self.get_reduced_cost(node, arc).unsigned_abs();
                if candidate < distances[arc.head as usize] {
                    distances[arc.head as usize] = candidate;
                    queue.push(Reverse((candidate, arc.head as usize)));
                }
            }
        }
        for (potential, distance) in self.potentials.iter_mut().zip(distances) {
            *potential += distance.min(max_distance) as i32;
        }
    }

    /// Moves each node's arcs of reduced cost zero to the front of its list. Returns the end of that part.
    fn partition_arcs(&mut self) -> Vec<usize> {
        let mut ends = self.first_arcs.clone();
        for (node, end) in ends.iter_mut().enumerate().take(self.excesses.len()) {
            for index in self.get_arc_range(node) {
                if self.get_reduced_cost(node, &self.arcs[index]) == 0 {
                    self.arcs.swap(index, *end);
                    for moved in [index, *end] {
                        let reverse = self.arcs[moved].reverse as usize;
                        self.arcs[reverse].reverse = moved as u32;
                    }
                    *end += 1;
                }
            }
        }
        ends
    }

    /// Repeats a breadth-first search from the deficits and one wave of pushes toward them, until nothing moves.
    fn push_excesses(&mut self) {
        let ends = self.partition_arcs();
        loop {
            let (mut distances, mut order) = self.initialize_distances();
            let mut visited_count = 0;
            while let Some(&node) = order.get(visited_count) {
                visited_count += 1;
                for arc in &self.arcs[self.first_arcs[node]..ends[node]] {
                    if arc.capacity < arc.edge_capacity && distances[arc.head as usize] == UNREACHED {
                        distances[arc.head as usize] = distances[node] + 1;
                        order.push(arc.head as usize);
                    }
                }
            }
            if order.iter().all(|&node| self.excesses[node] <= 0) {
                return;
            }
            order.into_iter().rev().for_each(|node| self.discharge_node(node, ends[node], &distances));
        }
    }

    fn discharge_node(&mut self, node: usize, end: usize, distances: &[u32]) {
        for index in self.first_arcs[node]..end {
            if self.excesses[node] <= 0 {
                return;
            }
            let Arc { head, reverse, capacity, .. } = self.arcs[index];
            if capacity > 0 && distances[head as usize] < distances[node] {
                let amount = capacity.min(self.excesses[node]);
                self.arcs[index].capacity -= amount;
                self.arcs[reverse as usize].capacity += amount;
                self.excesses[node] -= amount;
                self.excesses[head as usize] += amount;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;
    use crate::generate::{GenerateOptions, Shape, generate_workload};

    /// Klein's method: augments along cycles of positive gain, found by Bellman-Ford, until there is none.
    fn solve_by_cycle_cancelling(firm_count: usize, debts: &[Debt]) -> Amount {
        // Arc 2i cancels more of debt i, and arc 2i + 1 undoes that. Each is (tail, head, gain, capacity).
        let mut arcs: Vec<_> = debts
            .iter()
            .flat_map(|debt| [(debt.debtor, debt.creditor, 1, debt.amount.0), (debt.creditor, debt.debtor, -1, 0)])
            .collect();
        loop {
            let (mut gains, mut parents, mut last_updated) = (vec![0; firm_count], vec![0; firm_count], None);
            for _ in 0..firm_count {
                last_updated = None;
                for (index, &(tail, head, gain, capacity)) in arcs.iter().enumerate() {
                    if capacity > 0 && gains[tail] + gain > gains[head] {
                        (gains[head], parents[head], last_updated) = (gains[tail] + gain, index, Some(head));
                    }
                }
            }
            let Some(node) = last_updated else {
                return Amount(arcs.iter().skip(1).step_by(2).map(|arc| arc.3).sum());
            };
            let start = (0..firm_count).fold(node, |node, _| arcs[parents[node]].0);
            let get_previous = |&index: &usize| (arcs[index].0 != start).then(|| parents[arcs[index].0]);
            let cycle: Vec<_> = std::iter::successors(Some(parents[start]), get_previous).collect();
            let amount = cycle.iter().map(|&index| arcs[index].3).min().unwrap();
            for index in cycle {
                arcs[index].3 -= amount;
                arcs[index ^ 1].3 += amount;
            }
        }
    }

    #[test]
    fn prefers_the_longer_of_two_cycles_that_share_an_edge() {
        let debts = [(0, 1), (1, 2), (2, 0), (1, 3), (3, 4), (4, 0), (4, 5)].map(|(debtor, creditor)| Debt {
            debtor,
            creditor,
            amount: Amount(10),
        });
        assert_eq!(compute_max_circulation(6, &debts), Amount(40));
        assert_eq!(compute_max_circulation(6, &debts[3..]), Amount::ZERO);
    }

    #[test]
    fn agrees_with_cycle_cancelling_on_every_shape() {
        for (&shape, seed) in Shape::value_variants().iter().flat_map(|shape| (0..5).map(move |seed| (shape, seed))) {
            let workload = generate_workload(&GenerateOptions::new(shape, 48, seed)).unwrap();
            let debts = workload.list_debts(&workload.compute_balances(workload.get_backlog()));
            let expected = solve_by_cycle_cancelling(48, &debts);
            assert!(expected > Amount::ZERO, "{shape:?} with seed {seed} has no cycle");
            assert_eq!(compute_max_circulation(48, &debts), expected, "{shape:?} with seed {seed}");
        }
    }
}
