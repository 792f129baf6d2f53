//! Pruning: component labels, which show that an edge lies on no cycle.
//!
//! In each stage a node holds the lowest label among the nodes that it reaches, and the lowest among those that reach
//! it. All nodes on a cycle end with equal labels, so an edge whose ends differ is pruned. Each later stage repeats
//! this with fresh labels, within the sets of nodes that the earlier stages left equal.

use serde::{Deserialize, Serialize};

use crate::Role;

const STAGE_COUNT: usize = 4;
/// The highest weight that still lowers a label. It leaves enough bits to tell hubs apart.
const MAX_WEIGHT: usize = 1 << 10;

/// A random graph of 40,000 firms has loops of at most this length through any two nodes.
const MIN_DEEP_HOP_COUNT: u8 = 18;

/// For each stage, the lowest label that has arrived over the edges of each [`Role`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels([[u32; 2]; STAGE_COUNT]);

impl Labels {
    /// Returns the stage and the label that these labels would take from the peer on an edge in `role`.
    pub fn find_lower_label(&self, role: Role, peer: &Self) -> Option<(usize, u32)> {
        let stage = (0..STAGE_COUNT).find(|&stage| self.0[stage] != peer.0[stage])?;
        let label = peer.0[stage][role as usize];
        (label < self.0[stage][role as usize]).then_some((stage, label))
    }
}

/// For each of the [`Labels`], the number of hops over which it came.
pub type Distances = [[u8; 2]; STAGE_COUNT];

/// One node's labels. They only fall, in lexicographic order, so a removed edge leaves labels that prune less, and a
/// node's labels change only a logarithmic number of times however many edges are added.
#[derive(Debug)]
pub struct Pruner {
    own_labels: [u32; STAGE_COUNT],
    labels: Labels,
    distances: Distances,
}

impl Pruner {
    /// Creates a node's labels from random numbers. A node with a high `weight` tends to have the lowest label, which
    /// then spreads fast and spares that node most changes.
    pub fn new(random_numbers: [u32; STAGE_COUNT], weight: usize) -> Self {
        let own_labels = random_numbers.map(|number| number / (weight.min(MAX_WEIGHT).pow(2) as u32 + 1));
        let mut labels = Labels([[0; 2]; STAGE_COUNT]);
        labels.0[0] = [own_labels[0]; 2];
        Self { own_labels, labels, distances: Distances::default() }
    }

    pub fn get_labels(&self) -> Labels {
        self.labels
    }

    pub fn get_distances(&self) -> Distances {
        self.distances
    }

    /// Returns whether the loop through this node and the owner of its labels is longer than in a random graph.
    pub fn is_deep(&self) -> bool {
        self.get_loop_length() >= MIN_DEEP_HOP_COUNT
    }

    /// Returns the hops from the owner of this node's labels and back to it.
    pub fn get_loop_length(&self) -> u8 {
        let exact_stage = self.labels.0.iter().position(|[first, second]| first == second);
        let [first, second] = self.distances[exact_stage.unwrap_or(STAGE_COUNT - 1)];
        first.saturating_add(second)
    }

    /// Takes the labels of the peer on an edge in `role`, and returns whether this node's labels changed.
    pub fn merge_labels(&mut self, role: Role, peer: &Labels, peer_distances: &Distances) -> bool {
        let Some((stage, label)) = self.labels.find_lower_label(role, peer) else { return false };
        self.labels.0[stage][role as usize] = label;
        self.distances[stage][role as usize] = peer_distances[stage][role as usize].saturating_add(1);
        // A node whose two labels are equal shares a cycle with their owner, so later stages could prune nothing.
        let is_exact = self.labels.0[stage] == [label; 2];
        for later_stage in stage + 1..STAGE_COUNT {
            self.labels.0[later_stage] = [if is_exact { 0 } else { self.own_labels[later_stage] }; 2];
            self.distances[later_stage] = [0; 2];
        }
        true
    }
}
