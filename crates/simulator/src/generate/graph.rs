//! Who trades with whom in each shape.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use rand::RngExt;
use rand::seq::SliceRandom;
use rstar::RTree;
use rstar::primitives::GeomWithData;

use super::{GenerateOptions, Random};

/// The number of firms on each loop of the shape `ring`.
pub(super) const RING_LENGTH: usize = 12;
const MIN_HUB_DEGREE: usize = 15;
const TIER_COUNT: usize = 6;
const LONG_LOOP_LENGTH: usize = 16;
const MAX_LAYER_COUNT: usize = 40;
const CLUSTER_SIZE: usize = 250;

/// The indexes of a debtor and its creditor.
pub(super) type Edge = (usize, usize);

pub(super) struct Graph<'a> {
    pub firm_count: usize,
    pub random: &'a mut Random,
    /// In minor units.
    pub debts: HashMap<Edge, f64>,
    pub edge_count: usize,
    pub edges: Vec<Edge>,
    pub pairs: HashSet<Edge>,
}

impl Graph<'_> {
    pub fn add_edge(&mut self, (debtor, creditor): Edge) {
        if debtor != creditor && self.pairs.insert((debtor.min(creditor), debtor.max(creditor))) {
            self.edges.push((debtor, creditor));
        }
    }

    /// Adds `count` new edges from `draw_edge`, or fewer if a small graph has no room for them.
    fn add_edges(&mut self, count: usize, mut draw_edge: impl FnMut(&mut Random) -> Option<Edge>) {
        let target_count = self.edges.len() + count;
        for _ in 0..50 * count {
            if let Some(edge) = draw_edge(self.random) {
                self.add_edge(edge);
            }
            if self.edges.len() == target_count {
                return;
            }
        }
    }

    pub fn add_remaining_edges(&mut self, draw_edge: impl FnMut(&mut Random) -> Option<Edge>) {
        self.add_edges(self.edge_count.saturating_sub(self.edges.len()), draw_edge);
    }

    /// Gives the firm at index k about 1 / (k + 1) of the largest degree, and the others a mildly uneven degree.
    pub fn add_hubs(&mut self, max_degree: usize, orient: fn(&mut Random, Edge) -> Option<Edge>) {
        let firm_count = self.firm_count;
        let max_degree = (firm_count / 4).min(max_degree);
        let hub_count = (max_degree / MIN_HUB_DEGREE).max(1);
        for hub in 0..hub_count {
            self.add_edges(max_degree / (hub + 1), |random| {
                let peer = random.random_range(hub + 1..firm_count);
                orient(random, (hub, peer))
            });
        }
        self.add_remaining_edges(|random| {
            let [first, second] = [(); 2]
                .map(|()| hub_count + (random.random::<f64>().powf(1.3) * (firm_count - hub_count) as f64) as usize);
            orient(random, (first, second))
        });
    }

    pub fn add_rings(&mut self, hop_count: usize) {
        for firm in 0..self.firm_count / hop_count * hop_count {
            self.add_edge((firm, firm - firm % hop_count + (firm + 1) % hop_count));
        }
    }

    /// Joins random pairs of nearby firms in the unit square, and orients each by a divergence-free vector field.
    pub fn add_vortices(&mut self, options: &GenerateOptions) {
        let positions: Vec<[f64; 2]> = (0..self.firm_count).map(|_| self.random.random()).collect();
        let tree = RTree::bulk_load(
            positions.iter().zip(0..).map(|(&position, firm)| GeomWithData::new(position, firm)).collect(),
        );
        let mut pairs: Vec<Edge> = Vec::new();
        for (firm, &position) in positions.iter().enumerate() {
            let neighbours = tree.nearest_neighbor_iter(position).skip(1).take(options.neighbour_count);
            pairs.extend(neighbours.map(|neighbour| (firm.min(neighbour.data), firm.max(neighbour.data))));
        }
        pairs.sort_unstable();
        pairs.dedup();
        pairs.shuffle(self.random);
        let frequency = std::f64::consts::PI * f64::from(options.vortex_count);
        for (first, second) in pairs.into_iter().take(self.edge_count) {
            let (from, to) = (positions[first], positions[second]);
            let [x, y] = [0, 1].map(|axis| frequency * from[axis].midpoint(to[axis]));
            let alignment = (to[0] - from[0]) * x.sin() * y.cos() - (to[1] - from[1]) * x.cos() * y.sin();
            let forward = if alignment > 0.0 { (first, second) } else { (second, first) };
            let edge = reverse_randomly(self.random, forward, options.reverse_fraction);
            self.add_edge(edge);
        }
    }

    pub fn add_regions(&mut self) {
        let firm_count = self.firm_count;
        let width = firm_count.isqrt();
        self.add_remaining_edges(|random| {
            if random.random_bool(0.02) {
                return draw_pair(random, 0..firm_count);
            }
            let firm = random.random_range(0..firm_count);
            let [row, column] = [firm / width, firm % width].map(|at| (at + random.random_range(0..7)).checked_sub(3));
            let peer = row? * width + column.filter(|&column| column < width)?;
            (peer < firm_count).then_some((firm, peer))
        });
    }

    pub fn add_bridged_clusters(&mut self) {
        let firm_count = self.firm_count;
        let cluster_count = (firm_count / CLUSTER_SIZE).max(2);
        self.add_edges(6 * cluster_count, |random| draw_pair(random, 0..firm_count));
        self.add_remaining_edges(|random| {
            let cluster = random.random_range(0..cluster_count);
            draw_pair(random, get_layer(firm_count, cluster_count, cluster))
        });
    }

    /// Each layer owes only the next, and the last owes the first.
    pub fn add_layered_ring(&mut self, max_hub_degree: usize) {
        let firm_count = self.firm_count;
        let layer_count = LONG_LOOP_LENGTH.min(firm_count);
        let get_ring_layer = |index| get_layer(firm_count, layer_count, index % layer_count);
        for index in 0..layer_count {
            let (debtors, creditors) = (get_ring_layer(index), get_ring_layer(index + 1));
            debtors.clone().take(max_hub_degree / 2).for_each(|firm| self.add_edge((firm, creditors.start)));
            creditors.take(max_hub_degree / 2).for_each(|firm| self.add_edge((debtors.start, firm)));
        }
        self.add_remaining_edges(|random| {
            let index = random.random_range(0..layer_count);
            Some((random.random_range(get_ring_layer(index)), random.random_range(get_ring_layer(index + 1))))
        });
    }

    /// Each layer owes the next two. The only cycles are in three cores and through the backward edges.
    pub fn add_layers(&mut self, backward_edge_count: usize) {
        let firm_count = self.firm_count;
        let layer_count = (firm_count / 10).clamp(3, MAX_LAYER_COUNT);
        for index in [0, layer_count / 2, layer_count - 1] {
            let layer = get_layer(firm_count, layer_count, index);
            let size = (firm_count / 200).max(8).min(layer.len());
            let edge_count = (size * self.edge_count / firm_count).min(size * size / 3);
            self.add_edges(edge_count, |random| draw_pair(random, layer.start..layer.start + size));
        }
        self.add_edges(backward_edge_count, |random| {
            Some((random.random_range(get_layer(firm_count, 8, 7)), random.random_range(0..firm_count.div_ceil(8))))
        });
        self.add_remaining_edges(|random| {
            let index = random.random_range(0..layer_count - 1);
            let next_index = (index + random.random_range(1..=2)).min(layer_count - 1);
            let [debtor, creditor] =
                [index, next_index].map(|index| random.random_range(get_layer(firm_count, layer_count, index)));
            Some((debtor, creditor))
        });
    }

    /// Firm 0 owes suppliers, who owe customers, who owe firm 0.
    pub fn add_single_hub(&mut self, max_hub_degree: usize) {
        let middle = self.firm_count.div_ceil(2);
        let (suppliers, customers) = (1..middle, middle..self.firm_count);
        suppliers.clone().take(max_hub_degree / 2).for_each(|firm| self.add_edge((0, firm)));
        customers.clone().take(max_hub_degree / 2).for_each(|firm| self.add_edge((firm, 0)));
        self.add_remaining_edges(|random| {
            Some((random.random_range(suppliers.clone()), random.random_range(customers.clone())))
        });
    }
}

/// Returns the firms in part `index` of `layer_count` equal parts.
pub(super) fn get_layer(firm_count: usize, layer_count: usize, index: usize) -> Range<usize> {
    index * firm_count / layer_count..(index + 1) * firm_count / layer_count
}

pub(super) fn draw_pair(random: &mut Random, firms: Range<usize>) -> Option<Edge> {
    Some((random.random_range(firms.clone()), random.random_range(firms)))
}

pub(super) fn reverse_randomly(random: &mut Random, pair: Edge, probability: f64) -> Edge {
    if random.random_bool(probability) { (pair.1, pair.0) } else { pair }
}

pub(super) fn orient_by_tier(random: &mut Random, (first, second): Edge) -> Option<Edge> {
    // The offset puts the largest hubs into the middle tiers.
    let [first_tier, second_tier] = [first, second].map(|firm| (firm + 2) % TIER_COUNT);
    let forward = if first_tier < second_tier { (first, second) } else { (second, first) };
    (first_tier != second_tier).then(|| reverse_randomly(random, forward, 0.12))
}
