//! Hosts that share processor cores and a disk. They wait for both, while their inputs pile up.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use sinbrook_protocol::Time;

use super::START_TIME;
use super::event::{Event, NEVER, Packets};
use super::host::Host;
use super::run_queue::FairQueue;
use super::steal::StealSchedule;
use super::totals::Totals;

/// The indexes below a length, ordered by a due time that can change.
pub(super) struct DueQueue {
    due_times: Vec<Time>,
    /// An item that differs from `due_times` is obsolete. The first one never is.
    heap: BinaryHeap<Reverse<(Time, u32)>>,
}

impl DueQueue {
    pub fn new(due_times: impl Iterator<Item = Time>) -> Self {
        let due_times: Vec<Time> = due_times.collect();
        let items = due_times.iter().copied().zip(0..).filter(|(time, _)| *time != NEVER);
        Self { heap: items.map(Reverse).collect(), due_times }
    }

    /// Returns the earliest due time, or [`NEVER`], with its index.
    pub fn get_first(&self) -> (Time, usize) {
        self.heap.peek().map_or((NEVER, 0), |&Reverse((time, index))| (time, index as usize))
    }

    pub fn set_due_time(&mut self, index: usize, due_time: Time) {
        if std::mem::replace(&mut self.due_times[index], due_time) == due_time {
            return;
        }
        while self.heap.peek().is_some_and(|&Reverse((time, first))| self.due_times[first as usize] != time) {
            self.heap.pop();
        }
        if due_time != NEVER {
            self.heap.push(Reverse((due_time, index as u32)));
        }
    }
}

pub(super) struct Machine {
    pub hosts: Vec<Host>,
    /// The hosts that are not in `run_queue`.
    queue: DueQueue,
    run_queue: FairQueue,
    is_waiting: Vec<bool>,
    /// When the last turn began.
    turn_start: Time,
    /// When each core is free, in ascending order.
    core_free_times: Vec<Time>,
    /// When the disk can start its next sync.
    disk_free_time: Time,
    /// The packets that have yet to enter the tunnel, with the index of their host, and when the tunnel is free.
    inbound_packets: BinaryHeap<(Event, usize)>,
    tunnel_free_time: Time,
    pub steal_schedule: Option<StealSchedule>,
}

impl Machine {
    pub fn new(hosts: Vec<Host>, core_count: usize) -> Self {
        let queue = DueQueue::new(hosts.iter().map(Host::get_due_time));
        Self {
            core_free_times: vec![START_TIME; core_count.min(hosts.len())],
            run_queue: FairQueue::new(hosts.len()),
            is_waiting: vec![false; hosts.len()],
            turn_start: START_TIME,
            disk_free_time: START_TIME,
            inbound_packets: BinaryHeap::new(),
            tunnel_free_time: START_TIME,
            steal_schedule: None,
            hosts,
            queue,
        }
    }

    /// Returns when the next turn of any host begins, or the next packet enters the tunnel.
    pub fn get_due_time(&self) -> Time {
        let packet_time = self.inbound_packets.peek().map_or(NEVER, |(event, _)| event.time);
        let wake_time = if self.run_queue.has_waiting_node() { self.turn_start } else { self.queue.get_first().0 };
        wake_time.max(self.core_free_times[0]).min(packet_time)
    }

    pub fn is_idle(&self) -> bool {
        self.inbound_packets.is_empty() && self.hosts.iter().all(Host::is_idle)
    }

    /// Takes a packet for the host with `index`.
    pub fn receive_packet(&mut self, index: usize, event: Event) {
        match self.hosts[index].options.cpu_times.tunnel.is_zero() {
            true => self.update_host(index, |host| host.events.push(event)),
            false => self.inbound_packets.push((event, index)),
        }
    }

    /// Queues a packet of the host with `index` in the tunnel at `now`, and returns when it leaves.
    fn pass_tunnel(&mut self, now: Time, index: usize) -> Time {
        self.tunnel_free_time = self.tunnel_free_time.max(now) + self.hosts[index].options.cpu_times.tunnel;
        self.tunnel_free_time
    }

    /// Applies a `change` that may schedule events at the host with `index`.
    pub fn update_host<T>(&mut self, index: usize, change: impl FnOnce(&mut Host) -> T) -> T {
        let result = change(&mut self.hosts[index]);
        if !self.is_waiting[index] {
            self.queue.set_due_time(index, self.hosts[index].get_due_time());
        }
        result
    }

    /// Returns the index of the host that gets the free core at `now`.
    fn pick_host(&mut self, now: Time) -> usize {
        if self.core_free_times[0] < now {
            self.run_queue.handle_idle_core();
        }
        while let (due_time, index) = self.queue.get_first()
            && due_time <= now
        {
            self.queue.set_due_time(index, NEVER);
            self.run_queue.wake_node(index);
            self.is_waiting[index] = true;
        }
        let index = self.run_queue.pop_node().expect("a host is due");
        (self.is_waiting[index], self.turn_start) = (false, now);
        index
    }

    /// Runs every turn that begins before `end`, and appends the packets that they send.
    pub fn run_until(&mut self, end: Time, packets: &mut Packets, totals: &mut Totals) {
        while let now = self.get_due_time()
            && now < end
        {
            if let Some(burst_end) = self.steal_schedule.as_mut().and_then(|schedule| schedule.poll_burst(now)) {
                for free_time in self.core_free_times.iter_mut().chain([&mut self.tunnel_free_time]) {
                    *free_time = (*free_time).max(now) + (burst_end - now);
                }
                continue;
            }
            if self.inbound_packets.peek().is_some_and(|(event, _)| event.time <= now)
                && let Some((event, index)) = self.inbound_packets.pop()
            {
                let time = self.pass_tunnel(now, index);
                self.update_host(index, |host| host.events.push(Event { time, ..event }));
                continue;
            }
            let is_shared = self.hosts.len() > self.core_free_times.len();
            let index = if is_shared { self.pick_host(now) } else { self.queue.get_first().1 };
            let queue_length = self.run_queue.count_runnable_nodes() as f64 / self.core_free_times.len() as f64;
            let (host, earlier_count) = (&mut self.hosts[index], packets.len());
            self.core_free_times[0] = host.run_turn(now, queue_length, &mut self.disk_free_time, packets);
            if is_shared {
                self.run_queue.finish_turn(index, (self.core_free_times[0] - now) / host.get_weight());
            }
            for (_, event) in &mut packets[earlier_count..] {
                event.time = event.time.max(self.pass_tunnel(now, index) + self.hosts[index].options.link_delay);
            }
            *totals = *totals + self.hosts[index].turn_totals;
            self.queue.set_due_time(index, self.hosts[index].get_due_time());
            self.core_free_times.sort_unstable();
        }
    }
}
