//! The shapes that also determine their amounts, which are given here in major units.

use std::ops::Range;

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::draw_log_normal;
use super::graph::{Edge, Graph, get_layer, reverse_randomly};

/// The fewest firms with which each of these shapes has a cycle.
pub(super) const MIN_ECONOMY_FIRM_COUNT: usize = 48;
const TOWN_SIZE: usize = 20;
const GROUP_SIZE: usize = 1000;
const SUBSIDIARY_COUNT: usize = 6;
const SECTOR_COUNT: usize = 8;
const MAX_CHAIN_LENGTH: usize = 40;
const SUBMARKET_COUNT: usize = 6;
const MIN_MARKET_SIZE: usize = 16;
/// The mean logarithm of a debt from ordinary trade.
pub(super) const TRADE_LOG_MEAN: f64 = 7.6;

/// What distinguishes the two shapes of rivers.
pub(super) struct RiverOptions {
    /// The probability that a town follows a random earlier town instead of the previous one.
    branch_probability: f64,
    /// The probability that the shipper of an inner town trades with that town's firms.
    junction_probability: f64,
    junction_log_mean: f64,
    downstream_log_mean: f64,
    /// The probability that a small debt between two towns runs downstream.
    reverse_probability: f64,
}

pub(super) const RIVERS: RiverOptions = RiverOptions {
    branch_probability: 0.07,
    junction_probability: 0.08,
    junction_log_mean: 9.0,
    downstream_log_mean: 12.2,
    reverse_probability: 0.1,
};

pub(super) const NARROW_RIVERS: RiverOptions = RiverOptions {
    branch_probability: 0.008,
    junction_probability: 0.0,
    junction_log_mean: 11.0,
    downstream_log_mean: 13.5,
    reverse_probability: 0.0,
};

impl Graph<'_> {
    fn add_debt(&mut self, edge: Edge, amount: f64) {
        self.add_edge(edge);
        self.debts.insert(edge, 100.0 * amount);
    }

    fn add_log_normal_debt(&mut self, edge: Edge, log_mean: f64, sigma: f64) {
        let amount = log_mean.exp() * draw_log_normal(self.random, sigma);
        self.add_debt(edge, amount);
    }

    /// The first firm of each town is its shipper, which owes the shipper of the next town downstream.
    pub(super) fn add_rivers(&mut self, options: &RiverOptions) {
        let town_count = self.firm_count / TOWN_SIZE;
        let mut draw_parent = |town: usize| match self.random.random_bool(options.branch_probability) {
            true => self.random.random_range(0..town),
            false => town - 1,
        };
        let parents: Vec<_> = (0..town_count).map(|town| (town > 0).then(|| draw_parent(town))).collect();
        let mut is_inner = vec![false; town_count];
        parents.iter().flatten().for_each(|&parent| is_inner[parent] = parent > 0);
        for (town, parent) in parents.into_iter().enumerate() {
            let shipper = town * TOWN_SIZE;
            for _ in 0..150 {
                let [first, second] = [(); 2].map(|()| shipper + self.random.random_range(1..TOWN_SIZE));
                self.add_log_normal_debt((first.min(second), first.max(second)), TRADE_LOG_MEAN, 1.0);
            }
            if !is_inner[town] || self.random.random_bool(options.junction_probability) {
                for member in shipper + 1..shipper + TOWN_SIZE {
                    let edge = reverse_randomly(self.random, (shipper, member), 0.5);
                    self.add_log_normal_debt(edge, options.junction_log_mean, 1.0);
                }
            }
            let Some(parent_shipper) = parent.map(|parent| parent * TOWN_SIZE) else { continue };
            self.add_log_normal_debt((shipper, parent_shipper), options.downstream_log_mean, 0.3);
            for _ in 0..50 {
                let pair = [parent_shipper, shipper].map(|first| first + self.random.random_range(1..TOWN_SIZE));
                let edge = reverse_randomly(self.random, pair.into(), options.reverse_probability);
                self.add_log_normal_debt(edge, TRADE_LOG_MEAN, 1.0);
            }
        }
    }

    /// The first half of each group is the tree that pools debts, and the second half the tree that funds them.
    pub(super) fn add_treasuries(&mut self) {
        let tree_size = GROUP_SIZE.min(self.firm_count) / 2;
        let roots: Vec<_> = (0..=self.firm_count - 2 * tree_size).step_by(2 * tree_size).collect();
        let mut sizes = vec![1_u32; tree_size];
        (1..tree_size).rev().for_each(|index| sizes[(index - 1) / SUBSIDIARY_COUNT] += sizes[index]);
        let mut other_roots = roots.clone();
        for &root in &roots {
            for (index, &size) in sizes.iter().enumerate().skip(1) {
                let (parent, log_mean) = ((index - 1) / SUBSIDIARY_COUNT, f64::from(size).ln() + 9.5);
                self.add_log_normal_debt((root + index, root + parent), log_mean, 0.5);
                self.add_log_normal_debt((root + tree_size + parent, root + tree_size + index), log_mean, 0.5);
            }
            other_roots.shuffle(self.random);
            for other_root in other_roots.iter().take(3) {
                self.add_log_normal_debt((root, other_root + tree_size), (tree_size as f64).ln() + 8.5, 0.5);
            }
        }
        let leaf_indexes = (0..tree_size).filter(|&index| sizes[index] == 1);
        let leaves: Vec<_> = leaf_indexes.flat_map(|index| roots.iter().map(move |root| root + index)).collect();
        for _ in 0..self.firm_count * 13 / 2 {
            let [funded, pooling] = [(); 2].map(|()| leaves[self.random.random_range(0..leaves.len())]);
            let edge = reverse_randomly(self.random, (funded + tree_size, pooling), 0.1);
            let price = [249.0, 499.0, 1290.0, 2490.0, 4990.0].choose(self.random).expect("the list is not empty");
            self.add_debt(edge, *price);
        }
    }

    /// Debts run to higher indexes, except in rings of five firms and in one cyclic core.
    pub(super) fn add_hierarchy(&mut self) {
        let firm_count = self.firm_count;
        let ring_starts: Vec<_> = (0..firm_count / 150).map(|_| self.random.random_range(0..firm_count - 5)).collect();
        for first in [0, firm_count - 5].into_iter().chain(ring_starts) {
            (0..5).for_each(|offset| self.add_log_normal_debt((first + offset, first + (offset + 1) % 5), 9.0, 0.5));
        }
        for _ in 0..firm_count / 10 {
            let pair = [(); 2].map(|()| firm_count / 3 + self.random.random_range(0..firm_count / 40));
            self.add_log_normal_debt(pair.into(), 9.0, 1.0);
        }
        for _ in 0..firm_count * 37 / 5 {
            let debtor = self.random.random_range(0..firm_count - 1);
            let creditor = self.random.random_range(debtor + 1..firm_count.min(debtor + 30 + firm_count / 50));
            self.add_log_normal_debt((debtor, creditor), TRADE_LOG_MEAN, 1.0);
        }
    }

    /// Each sector is a ring of layers, and 4% of its debts run to the next sector.
    pub(super) fn add_sectors(&mut self) {
        let firm_count = self.firm_count;
        let count_layers = |sector: usize| (9 + 2 * sector).min(firm_count / SECTOR_COUNT);
        let get_sector_layer = |sector: usize, layer: usize| {
            let firms = get_layer(firm_count, SECTOR_COUNT, sector);
            let offsets = get_layer(firms.len(), count_layers(sector), layer % count_layers(sector));
            firms.start + offsets.start..firms.start + offsets.end
        };
        for _ in 0..firm_count * 15 / 2 {
            let sector = self.random.random_range(0..SECTOR_COUNT);
            let layer = self.random.random_range(0..count_layers(sector));
            let target_sector = (sector + usize::from(self.random.random_bool(0.04))).min(SECTOR_COUNT - 1);
            let (debtors, creditors) = (get_sector_layer(sector, layer), get_sector_layer(target_sector, layer + 1));
            let creditor = creditors.start + (self.random.random::<f64>().powi(2) * creditors.len() as f64) as usize;
            let debtor = self.random.random_range(debtors);
            self.add_log_normal_debt((debtor, creditor), TRADE_LOG_MEAN, 1.0);
        }
    }

    /// The first firms are junctions, and the others are members of the chains between them.
    pub(super) fn add_chains(&mut self) {
        let junction_count = (self.firm_count / 60).max(1);
        let mut first_member = junction_count;
        for junction in (0..junction_count).cycle() {
            if first_member + MAX_CHAIN_LENGTH >= self.firm_count {
                break;
            }
            let members = first_member..first_member + self.random.random_range(10..MAX_CHAIN_LENGTH);
            let creditors = members.clone().chain([self.random.random_range(0..junction_count)]);
            let log_mean = 12.0 + draw_log_normal(self.random, 0.7).ln();
            first_member = members.end;
            for edge in [junction].into_iter().chain(members).zip(creditors) {
                self.add_log_normal_debt(edge, log_mean, 0.1);
            }
        }
        for _ in 0..self.firm_count * 13 / 2 {
            let pair = [(); 2].map(|()| self.random.random_range(0..self.firm_count));
            self.add_log_normal_debt(pair.into(), 3.0, 1.0);
        }
    }

    /// A market is a ring of smaller markets, or else a ranking of firms. The firms in the middle of each part owe
    /// the first firms of the next, so a loop around a market competes with the loops of every market inside it.
    pub(super) fn add_market(&mut self, firms: Range<usize>, log_mean: f64) {
        let part_count = SUBMARKET_COUNT.min(firms.len() / MIN_MARKET_SIZE);
        if part_count < 3 {
            for _ in 0..9 * firms.len() {
                let [first, second] = [(); 2].map(|()| self.random.random_range(firms.clone()));
                let edge = reverse_randomly(self.random, (first.min(second), first.max(second)), 0.1);
                self.add_log_normal_debt(edge, log_mean, 1.0);
            }
            return;
        }
        let get_part = |index: usize| {
            let offsets = get_layer(firms.len(), part_count, index % part_count);
            firms.start + offsets.start..firms.start + offsets.end
        };
        let trader_count = get_part(0).len().isqrt();
        for index in 0..part_count {
            let (part, next_part) = (get_part(index), get_part(index + 1));
            for _ in 0..2 * trader_count {
                let first_traders = [part.start.midpoint(part.end), next_part.start];
                let pair = first_traders.map(|first| first + self.random.random_range(0..trader_count));
                self.add_log_normal_debt(pair.into(), log_mean + (trader_count as f64).ln(), 1.0);
            }
            let part_log_mean = log_mean + draw_log_normal(self.random, 0.8).ln();
            self.add_market(part, part_log_mean);
        }
    }
}
