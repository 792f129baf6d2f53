//! Pruning: component labels and depths that show which edges lie on no cycle.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::discovery::Role;

/// The number of rounds of component labels. Each spreads over the edges that the earlier ones kept.
const LABEL_STAGE_COUNT: usize = 3;
/// The depth of a node that is not known to lead only to sinks, or to come only from sources.
const DEPTH_CAP: u32 = 255;

/// A node's values for each stage, indexed by the role of the edges over which it takes them from its neighbours.
/// The last stage holds the depths, as distances below [`DEPTH_CAP`] so that every stage takes a minimum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Labels([[u32; 2]; LABEL_STAGE_COUNT + 1]);

impl Default for Labels {
    /// Returns the labels of a neighbour that has sent none, which lower no label and end no depth.
    fn default() -> Self {
        Self(std::array::from_fn(|stage| [if stage < LABEL_STAGE_COUNT { u32::MAX } else { 0 }; 2]))
    }
}

impl Labels {
    /// Returns the number of leading label stages in which both nodes are equal.
    fn count_equal_stages(&self, other: &Self) -> usize {
        (0..LABEL_STAGE_COUNT).take_while(|&stage| self.0[stage] == other.0[stage]).count()
    }

    /// Returns whether an edge between nodes with these labels may lie on a cycle.
    pub fn may_share_cycle(&self, other: &Self) -> bool {
        self.count_equal_stages(other) == LABEL_STAGE_COUNT
            && [self, other].iter().all(|labels| labels.0[LABEL_STAGE_COUNT] == [0, 0])
    }
}

/// One node's labels, and the neighbours' labels that they depend on.
#[derive(Debug)]
pub struct Pruner {
    labels: Labels,
    /// How many edges in each role have a peer with these labels.
    peer_counts: BTreeMap<(Role, [[u32; 2]; LABEL_STAGE_COUNT + 1]), u32>,
}

impl Pruner {
    /// Creates the state of a node without edges.
    pub fn new(mut draw_label: impl FnMut() -> u32) -> Self {
        let mut labels = Labels::default();
        labels.0[..LABEL_STAGE_COUNT].fill_with(|| [draw_label(); 2]);
        Self { labels, peer_counts: BTreeMap::new() }
    }

    /// Returns this node's labels.
    pub fn get_labels(&self) -> Labels {
        self.labels
    }

    /// Replaces one edge's role and peer labels.
    pub fn replace_edge(&mut self, old: Option<(Role, Labels)>, new: Option<(Role, Labels)>) {
        if let Some((role, labels)) = new {
            *self.peer_counts.entry((role, labels.0)).or_default() += 1;
        }
        if let Some((role, labels)) = old
            && let Some(count) = self.peer_counts.get_mut(&(role, labels.0))
        {
            *count -= 1;
            if *count == 0 {
                self.peer_counts.remove(&(role, labels.0));
            }
        }
    }

    /// Recomputes the labels, and returns whether they changed.
    pub fn update_labels(&mut self) -> bool {
        let old = self.labels;
        self.labels.0[LABEL_STAGE_COUNT] = [DEPTH_CAP; 2];
        for stage in 0..=LABEL_STAGE_COUNT {
            for &(role, peer) in self.peer_counts.keys() {
                if stage == LABEL_STAGE_COUNT || self.labels.count_equal_stages(&Labels(peer)) >= stage {
                    let step = u32::from(stage == LABEL_STAGE_COUNT);
                    let label = &mut self.labels.0[stage][role as usize];
                    *label = peer[stage][role as usize].saturating_sub(step).min(*label);
                }
            }
        }
        self.labels != old
    }
}
