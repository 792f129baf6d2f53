//! Runs the hosts in time order, on any number of threads with the same result.
//!
//! Hosts affect each other only through packets, which take at least the link delay. Within a window of that length
//! they are therefore independent: each shard runs its hosts to the end of the window, and then packets are exchanged.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

use rayon::prelude::*;
use sinbrook_protocol::Time;

use super::event::Event;
use super::host::Host;

/// The time of something that is not scheduled.
pub(super) const NEVER: Time = Time(i64::MAX);
/// More shards than threads even out the load of hubs.
const SHARDS_PER_THREAD: usize = 4;
/// A window with fewer packets is not worth waking other threads.
const MIN_PARALLEL_PACKET_COUNT: usize = 64;

/// Packets with the firms that they are for.
pub(super) type Packets = Vec<(u32, Event)>;

pub(super) struct Scheduler {
    shards: Vec<Shard>,
    lookahead: Duration,
    pool: Option<rayon::ThreadPool>,
    /// The packets of the last window, which the shards have not taken yet.
    pending_packet_count: usize,
}

/// The hosts whose firm index has one remainder modulo the number of shards.
struct Shard {
    hosts: Vec<Host>,
    /// When each host is due.
    due_times: Vec<Time>,
    /// Host indexes by due time. An item that differs from `due_times` is obsolete.
    queue: BinaryHeap<Reverse<(Time, u32)>>,
    /// Packets from each shard.
    inboxes: Vec<Packets>,
    /// Packets for each shard.
    outboxes: Vec<Packets>,
    /// The earliest arrival of the packets that this shard sent in the last window.
    first_arrival: Time,
}

impl Scheduler {
    pub fn new(hosts: Vec<Host>, lookahead: Duration, thread_count: usize) -> Self {
        assert!(lookahead >= Duration::from_micros(1), "link_delay must be at least 1 µs");
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        let pool = (thread_count > 1).then(|| builder.build().expect("the simulator's threads start"));
        let shard_count = if pool.is_some() { SHARDS_PER_THREAD * thread_count } else { 1 };
        let mut shards: Vec<Shard> = (0..shard_count).map(|_| Shard::new(shard_count)).collect();
        for (firm, host) in hosts.into_iter().enumerate() {
            let shard = &mut shards[firm % shard_count];
            shard.hosts.push(host);
            shard.due_times.push(NEVER);
            shard.update_due_time(firm / shard_count);
        }
        Self { shards, lookahead, pool, pending_packet_count: 0 }
    }

    pub fn get_host(&self, firm: u32) -> &Host {
        &self.shards[firm as usize % self.shards.len()].hosts[firm as usize / self.shards.len()]
    }

    /// Returns a host for a change that does not make it due earlier.
    pub fn get_host_mut(&mut self, firm: u32) -> &mut Host {
        let shard_count = self.shards.len();
        &mut self.shards[firm as usize % shard_count].hosts[firm as usize / shard_count]
    }

    /// Applies a `change` that may schedule events at the host of `firm`.
    pub fn update_host<T>(&mut self, firm: u32, change: impl FnOnce(&mut Host) -> T) -> T {
        let (result, shard_count) = (change(self.get_host_mut(firm)), self.shards.len());
        self.shards[firm as usize % shard_count].update_due_time(firm as usize / shard_count);
        result
    }

    /// Maps the firms below `firm_count` on all threads, and returns the results in order.
    pub fn map_hosts<T: Send>(&mut self, firm_count: u32, map: impl Fn(&Host) -> T + Sync) -> Vec<T> {
        let map_shard = |shard: &mut Shard| shard.hosts.iter().map(&map).collect::<Vec<T>>().into_iter();
        let mut results: Vec<_> = match &self.pool {
            Some(pool) => pool.install(|| self.shards.par_iter_mut().map(map_shard).collect()),
            None => self.shards.iter_mut().map(map_shard).collect(),
        };
        (0..firm_count as usize).filter_map(|firm| results[firm % self.shards.len()].next()).collect()
    }

    /// Returns the time of the next event or timer, or [`NEVER`].
    pub fn get_next_time(&self) -> Time {
        let get_time = |shard: &Shard| shard.queue.peek().map_or(NEVER, |item| item.0.0).min(shard.first_arrival);
        self.shards.iter().map(get_time).min().unwrap_or(NEVER)
    }

    /// Runs everything before `end`.
    pub fn run_until(&mut self, end: Time) {
        let pool = self.pool.take();
        match &pool {
            Some(pool) => pool.install(|| self.run_windows(end, true)),
            None => self.run_windows(end, false),
        }
        self.pool = pool;
    }

    fn run_windows(&mut self, end: Time, has_threads: bool) {
        while let start = self.get_next_time()
            && start < end
        {
            let window_end = end.min(start + self.lookahead);
            if has_threads && self.pending_packet_count >= MIN_PARALLEL_PACKET_COUNT {
                self.shards.par_iter_mut().with_max_len(1).for_each(|shard| shard.run_window(window_end));
            } else {
                self.shards.iter_mut().for_each(|shard| shard.run_window(window_end));
            }
            self.exchange_packets();
        }
    }

    fn exchange_packets(&mut self) {
        self.pending_packet_count = 0;
        for source in 0..self.shards.len() {
            let mut outboxes = std::mem::take(&mut self.shards[source].outboxes);
            for (outbox, destination) in outboxes.iter_mut().zip(&mut self.shards) {
                if !outbox.is_empty() {
                    self.pending_packet_count += outbox.len();
                    std::mem::swap(outbox, &mut destination.inboxes[source]);
                }
            }
            self.shards[source].outboxes = outboxes;
        }
    }
}

impl Shard {
    fn new(shard_count: usize) -> Self {
        let create_boxes = || (0..shard_count).map(|_| Packets::new()).collect();
        Self {
            hosts: Vec::new(),
            due_times: Vec::new(),
            queue: BinaryHeap::new(),
            inboxes: create_boxes(),
            outboxes: create_boxes(),
            first_arrival: NEVER,
        }
    }

    fn update_due_time(&mut self, index: usize) {
        let due_time = self.hosts[index].get_due_time();
        if std::mem::replace(&mut self.due_times[index], due_time) != due_time && due_time != NEVER {
            self.queue.push(Reverse((due_time, index as u32)));
        }
    }

    fn run_window(&mut self, end: Time) {
        let shard_count = self.outboxes.len();
        let mut inboxes = std::mem::take(&mut self.inboxes);
        for (firm, event) in inboxes.iter_mut().flat_map(|inbox| inbox.drain(..)) {
            let index = firm as usize / shard_count;
            self.hosts[index].events.push(event);
            self.update_due_time(index);
        }
        (self.inboxes, self.first_arrival) = (inboxes, NEVER);

        let mut packets = Packets::new();
        while let Some(&Reverse((time, index))) = self.queue.peek() {
            let is_obsolete = self.due_times[index as usize] != time;
            if !is_obsolete && time >= end {
                break;
            }
            self.queue.pop();
            if !is_obsolete {
                self.hosts[index as usize].run_until(end, &mut packets);
                self.update_due_time(index as usize);
            }
            for (firm, event) in packets.drain(..) {
                self.first_arrival = self.first_arrival.min(event.time);
                self.outboxes[firm as usize % shard_count].push((firm, event));
            }
        }
    }
}
