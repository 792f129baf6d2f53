//! The order in which the nodes of one machine get its cores, modelled on Linux's EEVDF scheduler.
//!
//! The node with the lowest virtual runtime goes first. One that wakes starts at the machine's virtual time, unless it
//! is still ahead of that. Until then it also counts as runnable. `journal/invoice-latency.md` has the calibration.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap};
use std::time::Duration;

/// The nodes of one machine by index. Virtual times are in nanoseconds.
#[derive(Default)]
pub(super) struct FairQueue {
    virtual_time: u64,
    runtimes: Vec<u64>,
    /// The runtime, the order of arrival and the index of each node that waits for a core.
    waiting: BinaryHeap<Reverse<(u64, u64, usize)>>,
    arrival_count: u64,
    /// The runtime and index of each other node that is ahead of the virtual time.
    delayed: BTreeSet<(u64, usize)>,
}

impl FairQueue {
    pub fn new(node_count: usize) -> Self {
        Self { runtimes: vec![0; node_count], ..Self::default() }
    }

    pub fn has_waiting_node(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn count_runnable_nodes(&self) -> usize {
        self.waiting.len() + self.delayed.len()
    }

    pub fn wake_node(&mut self, index: usize) {
        self.delayed.remove(&(self.runtimes[index], index));
        self.arrival_count += 1;
        self.waiting.push(Reverse((self.runtimes[index].max(self.virtual_time), self.arrival_count, index)));
    }

    /// Ends the lead of every node, as a core without work does.
    pub fn handle_idle_core(&mut self) {
        self.virtual_time = std::mem::take(&mut self.delayed).last().map_or(self.virtual_time, |&(runtime, _)| runtime);
    }

    pub fn pop_node(&mut self) -> Option<usize> {
        let Reverse((runtime, _, index)) = self.waiting.pop()?;
        (self.runtimes[index], self.virtual_time) = (runtime, runtime.max(self.virtual_time));
        Some(index)
    }

    /// Takes the end of the turn of the node with `index`, whose CPU time divided by its weight is `weighted_time`.
    pub fn finish_turn(&mut self, index: usize, weighted_time: Duration) {
        self.runtimes[index] += weighted_time.as_nanos() as u64;
        self.virtual_time += weighted_time.as_nanos() as u64 / (self.count_runnable_nodes() as u64 + 1);
        if self.runtimes[index] > self.virtual_time {
            self.delayed.insert((self.runtimes[index], index));
        }
        while self.delayed.first().is_some_and(|&(runtime, _)| runtime <= self.virtual_time) {
            self.delayed.pop_first();
        }
    }
}
