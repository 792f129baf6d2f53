//! Runs the machines in time order, on any number of threads with the same result.
//!
//! Machines affect each other only through packets, which take at least the link delay. Within a window of that length
//! they are therefore independent: each shard runs its machines to the end of the window, then packets are exchanged.

use std::ops::Add;
use std::time::Duration;

use rayon::prelude::*;
use sinbrook_protocol::Time;

use super::Options;
use super::event::{NEVER, Packets};
use super::host::Host;
use super::machine::{DueQueue, Machine};
use super::steal::StealSchedule;
use super::totals::Totals;

/// More shards than threads even out the load of hubs.
const SHARDS_PER_THREAD: u32 = 4;
/// A window with fewer packets is not worth waking other threads.
const MIN_PARALLEL_PACKET_COUNT: usize = 64;

pub(super) struct Scheduler {
    shards: Vec<Shard>,
    layout: Layout,
    lookahead: Duration,
    pool: Option<rayon::ThreadPool>,
    /// The packets of the last window, which the shards have not taken yet.
    pending_packet_count: usize,
}

/// Machines are dealt to the shards in turn.
struct Layout {
    /// For each firm: its shard, its machine's index in the shard, and its index in the machine.
    locations: Vec<[u32; 3]>,
}

struct Shard {
    machines: Vec<Machine>,
    queue: DueQueue,
    /// Packets from each shard.
    inboxes: Vec<Packets>,
    /// Packets for each shard.
    outboxes: Vec<Packets>,
    /// The earliest arrival of the packets that this shard sent in the last window.
    first_arrival: Time,
    totals: Totals,
}

impl Layout {
    fn locate_firm(&self, firm: u32) -> [usize; 3] {
        self.locations[firm as usize].map(|index| index as usize)
    }
}

impl Scheduler {
    /// `firm_machines` has the machine index of each firm. No machine may be empty.
    pub fn new(firm_machines: &[usize], options: Options) -> Self {
        let Options { link_delay, thread_count, cores_per_machine, .. } = options;
        assert!(link_delay >= Duration::from_micros(1), "link_delay must be at least 1 µs");
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        let pool = (thread_count > 1).then(|| builder.build().expect("the simulator's threads start"));
        let shard_count = if pool.is_some() { SHARDS_PER_THREAD * thread_count as u32 } else { 1 };
        let (mut machine_firms, mut locations) = (Vec::<Vec<u32>>::new(), Vec::new());
        for (firm, &machine) in (0..).zip(firm_machines) {
            machine_firms.resize_with(machine_firms.len().max(machine + 1), Vec::new);
            locations.push([
                machine as u32 % shard_count,
                machine as u32 / shard_count,
                machine_firms[machine].len() as u32,
            ]);
            machine_firms[machine].push(firm);
        }
        let create_machine = |firms: &Vec<u32>| {
            Machine::new(firms.iter().map(|&firm| Host::new(firm, options)).collect(), cores_per_machine)
        };
        let create_shard = |shard: u32| {
            let machines = machine_firms.iter().skip(shard as usize).step_by(shard_count as usize);
            Shard::new(machines.map(create_machine).collect(), shard_count)
        };
        let (shards, layout) = ((0..shard_count).map(create_shard).collect(), Layout { locations });
        Self { shards, layout, lookahead: link_delay, pool, pending_packet_count: 0 }
    }

    pub fn get_host(&self, firm: u32) -> &Host {
        let [shard, machine, index] = self.layout.locate_firm(firm);
        &self.shards[shard].machines[machine].hosts[index]
    }

    /// Applies a `change`, which may schedule events, to the host of `firm`.
    pub fn update_host<T>(&mut self, firm: u32, change: impl FnOnce(&mut Host) -> T) -> T {
        let [shard, machine, index] = self.layout.locate_firm(firm);
        self.shards[shard].update_machine(machine, |machine| machine.update_host(index, change))
    }

    /// Makes the hypervisors steal time from `now` on.
    pub fn start_stealing(&mut self, now: Time, options: &Options) {
        let shard_count = self.shards.len();
        for (shard_index, shard) in self.shards.iter_mut().enumerate() {
            for (index, machine) in shard.machines.iter_mut().enumerate() {
                machine.steal_schedule = StealSchedule::new(options, index * shard_count + shard_index, now);
            }
        }
    }

    /// Maps every host on all threads, and returns the results by firm.
    pub fn map_hosts<T: Send>(&mut self, map: impl Fn(&Host) -> T + Sync) -> Vec<T> {
        let map_shard = |shard: &mut Shard| -> Vec<(u32, T)> {
            shard.machines.iter().flat_map(|machine| &machine.hosts).map(|host| (host.firm, map(host))).collect()
        };
        let mut results: Vec<_> = match &self.pool {
            Some(pool) => pool.install(|| self.shards.par_iter_mut().flat_map(map_shard).collect()),
            None => self.shards.iter_mut().flat_map(map_shard).collect(),
        };
        results.sort_by_key(|(firm, _)| *firm);
        results.into_iter().map(|(_, result)| result).collect()
    }

    pub fn get_totals(&self) -> Totals {
        self.shards.iter().map(|shard| shard.totals).fold(Totals::default(), Add::add)
    }

    /// Returns the time of the next event or timer, or [`NEVER`].
    pub fn get_next_time(&self) -> Time {
        self.shards.iter().map(|shard| shard.queue.get_first().0.min(shard.first_arrival)).min().unwrap_or(NEVER)
    }

    /// Returns whether no packet is in flight, and every machine is idle.
    pub fn is_idle(&self) -> bool {
        self.shards.iter().all(|shard| shard.first_arrival == NEVER && shard.machines.iter().all(Machine::is_idle))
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
            let (window_end, layout) = (end.min(start + self.lookahead), &self.layout);
            if has_threads && self.pending_packet_count >= MIN_PARALLEL_PACKET_COUNT {
                self.shards.par_iter_mut().with_max_len(1).for_each(|shard| shard.run_window(window_end, layout));
            } else {
                self.shards.iter_mut().for_each(|shard| shard.run_window(window_end, layout));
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
    fn new(machines: Vec<Machine>, shard_count: u32) -> Self {
        let create_boxes = || (0..shard_count).map(|_| Packets::new()).collect();
        let queue = DueQueue::new(machines.iter().map(Machine::get_due_time));
        Self {
            machines,
            queue,
            inboxes: create_boxes(),
            outboxes: create_boxes(),
            first_arrival: NEVER,
            totals: Totals::default(),
        }
    }

    fn update_machine<T>(&mut self, index: usize, change: impl FnOnce(&mut Machine) -> T) -> T {
        let result = change(&mut self.machines[index]);
        self.queue.set_due_time(index, self.machines[index].get_due_time());
        result
    }

    fn run_window(&mut self, end: Time, layout: &Layout) {
        let mut inboxes = std::mem::take(&mut self.inboxes);
        for (firm, event) in inboxes.iter_mut().flat_map(|inbox| inbox.drain(..)) {
            let [_, machine, index] = layout.locate_firm(firm);
            self.update_machine(machine, |machine| machine.receive_packet(index, event));
        }
        (self.inboxes, self.first_arrival) = (inboxes, NEVER);

        let mut packets = Packets::new();
        while let (time, index) = self.queue.get_first()
            && time < end
        {
            self.machines[index].run_until(end, &mut packets, &mut self.totals);
            self.queue.set_due_time(index, self.machines[index].get_due_time());
            for (firm, event) in packets.drain(..) {
                self.first_arrival = self.first_arrival.min(event.time);
                self.outboxes[layout.locate_firm(firm)[0]].push((firm, event));
            }
        }
    }
}
