//! One firm's machine: it drives a [`Node`] as the real process does, with a simulated clock, disk and network.

mod client;
mod network;
mod recovery;

use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

pub use client::{Reply, Submission};
pub use network::{Direction, Interceptor};
pub(super) use network::{Neighbour, Traffic};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use sinbrook_protocol::discovery::RunQueue;
use sinbrook_protocol::ledger::{KeyPolicy, Side};
use sinbrook_protocol::node::{NodeOptions, Output, RequestId, Statistics};
use sinbrook_protocol::storage::{Write, WriteBatch};
use sinbrook_protocol::{Digest, Node, PublicKey, Time, TrustlineId};

use super::disk::{Disk, SharedDisk};
use super::event::{Event, Input, NEVER, Packets};
use super::fault::{CrashKind, Lie};
use super::signer::MockSigner;
use super::totals::Totals;
use super::{Options, START_TIME};

/// An empty event queue returns the memory of a burst beyond this many events.
const MAX_IDLE_EVENT_CAPACITY: usize = 8;

pub(super) struct Host {
    pub firm: u32,
    pub key: PublicKey,
    pub events: BinaryHeap<Event>,
    /// `None` while the process is down.
    pub node: Option<Box<Node>>,
    pub disk: SharedDisk,
    /// One for each trustline. An index in it is a *slot*, which unlike a `LinkId` survives the loss of the disk.
    pub neighbours: Vec<Neighbour>,
    pub backups: Vec<Disk>,
    pub submissions: Vec<Submission>,
    pub interceptor: Option<Interceptor>,
    /// The counters of the runs of the node that have ended.
    pub earlier_statistics: Vec<Statistics>,
    /// What the last turn added to the network's totals.
    pub turn_totals: Totals,
    pub traffic: Traffic,
    pub options: Options,
    random: Xoshiro256PlusPlus,
    now: Time,
    event_count: u64,
    /// The packets of the current turn.
    packets: Packets,
    slots_by_link: Vec<u32>,
    /// The node's timer, on the true clock.
    timer: Time,
    /// The end of the current or last turn.
    busy_until: Time,
    paused_until: Option<Time>,
    down_until: Time,
    /// This host runs a copy of another firm's node, once.
    is_duplicate: bool,
    /// When the copy of this firm's node stops, so that a node that was refused can start again.
    pub duplicate_end: Time,
    /// When a node that is draining starts again.
    restart_time: Time,
    /// The wall clock less the true clock, in microseconds.
    wall_clock_offset: i64,
    /// The protocol clock less the true clock: `wall_clock_offset` when the process started, less the freezes.
    clock_offset: i64,
    is_clearing_enabled: bool,
    /// Without holders, they survive the loss of the disk.
    key_policies: BTreeMap<TrustlineId, KeyPolicy>,
    lie: Option<Lie>,
    /// The node handles or commits a document, at a raised priority.
    is_boosted: bool,
    write_count: u64,
    write_in_flight: Option<WriteBatch>,
}

impl Host {
    pub fn new(firm: u32, options: Options) -> Self {
        let seed = Digest::compute(&[&options.seed.to_le_bytes(), &firm.to_le_bytes()]);
        let mut random = Xoshiro256PlusPlus::from_seed(seed.0);
        let max_offset = options.max_clock_offset.as_micros() as i64;
        let mut host = Self {
            firm,
            key: PublicKey(random.random()),
            events: BinaryHeap::new(),
            node: None,
            disk: SharedDisk::default(),
            neighbours: Vec::new(),
            submissions: Vec::new(),
            interceptor: None,
            earlier_statistics: Vec::new(),
            turn_totals: Totals::default(),
            traffic: Traffic::default(),
            options,
            now: START_TIME,
            event_count: 0,
            packets: Packets::new(),
            slots_by_link: Vec::new(),
            timer: NEVER,
            busy_until: START_TIME,
            paused_until: None,
            down_until: START_TIME,
            is_duplicate: false,
            duplicate_end: START_TIME,
            restart_time: START_TIME,
            wall_clock_offset: random.random_range(-max_offset..=max_offset),
            clock_offset: 0,
            is_clearing_enabled: false,
            key_policies: BTreeMap::new(),
            lie: None,
            is_boosted: false,
            write_count: 0,
            write_in_flight: None,
            backups: Vec::new(),
            random,
        };
        host.start_node();
        host
    }

    /// Prepares this host to run, from its next restart, the node of the firm that has `key`, `neighbours` and `disk`.
    pub fn install_duplicate(&mut self, key: PublicKey, neighbours: Vec<Neighbour>, disk: Disk) {
        assert!(!std::mem::replace(&mut self.is_duplicate, true), "a simulation has at most one duplicate instance");
        (self.key, self.neighbours, self.node, self.is_clearing_enabled) = (key, neighbours, None, true);
        *self.disk.lock() = disk;
    }

    pub fn get_due_time(&self) -> Time {
        let input_time = self.events.peek().map_or(NEVER, |event| event.time).min(self.timer);
        input_time.max(self.busy_until).max(self.paused_until.unwrap_or_default())
    }

    /// Returns whether nothing is scheduled except a cut-off that is not due yet.
    pub fn is_idle(&self) -> bool {
        let has_only_cut_offs = || self.timer > self.now && self.node.as_deref().is_none_or(Node::is_idle);
        self.events.is_empty() && (self.timer == NEVER || has_only_cut_offs())
    }

    /// Takes one turn at `now`, while `queue_length` other hosts wait for each core, and appends the packets that it sends.
    /// Returns when it stops computing.
    pub fn run_turn(&mut self, now: Time, queue_length: f64, disk_free_time: &mut Time, packets: &mut Packets) -> Time {
        let (idle_time, run_queue) =
            (now - self.busy_until, RunQueue { delay: now - self.get_due_time(), length: queue_length });
        self.is_boosted &= self.write_in_flight.is_some();
        self.node.iter_mut().for_each(|node| node.handle_wakeup(now, idle_time, run_queue));
        (self.now, self.busy_until) = (now, now.shift(1) + self.options.cpu_times.turn);
        self.turn_totals = Totals::default();
        std::mem::swap(&mut self.packets, packets);
        self.handle_inputs(disk_free_time);
        std::mem::swap(&mut self.packets, packets);
        self.busy_until
    }

    /// Returns the scheduler's weight of the last turn. As in a test network, it grows with the number of trustlines.
    pub fn get_weight(&self) -> u32 {
        if self.is_boosted { 28 } else { (self.neighbours.len() as u32 / 15).clamp(1, 23) }
    }

    pub fn schedule(&mut self, time: Time, input: Input) {
        let event = self.create_event(time, input);
        self.events.push(event);
    }

    fn create_event(&mut self, time: Time, input: Input) -> Event {
        self.event_count += 1;
        Event { time, source: self.firm, sequence: self.event_count, input }
    }

    /// Returns the running node with its protocol clock.
    fn get_node(&mut self) -> Option<(&mut Node, Time)> {
        self.node.as_deref_mut().map(|node| (node, self.now.shift(self.clock_offset)))
    }

    fn draw_duration(&mut self, max_duration: Duration) -> Duration {
        Duration::from_micros(self.random.random_range(0..=max_duration.as_micros() as u64))
    }

    fn handle_inputs(&mut self, disk_free_time: &mut Time) {
        // A process that resumes may find its timer before or after the inputs that have piled up.
        if self.paused_until.take().is_some() && self.random.random() {
            self.advance_node(disk_free_time);
        }
        while self.events.peek().is_some_and(|event| event.time <= self.now) {
            let event = self.events.pop().expect("the event was just seen");
            self.handle_event(event);
            self.register_recovered_links();
            if self.paused_until.is_some() {
                self.timer = self.now;
                return;
            }
        }
        if self.events.is_empty() {
            self.events.shrink_to(MAX_IDLE_EVENT_CAPACITY);
        }
        self.advance_node(disk_free_time);
    }

    fn handle_event(&mut self, event: Event) {
        match event.input {
            Input::Packet { .. } => self.handle_packet(event),
            Input::Inject(slot, messages) => self.inject_messages(slot, messages),
            Input::Redial(slot) => self.dial(slot),
            Input::Reset(slot) => self.close_connection(slot, true),
            Input::Submit(index) => self.submit(index),
            Input::WriteDone(number) if number == self.write_count && self.write_in_flight.is_some() => {
                self.complete_write();
                self.get_node().into_iter().for_each(|(node, now)| node.handle_write_done(now, None));
            }
            Input::SetClearing(is_enabled) => {
                self.is_clearing_enabled = is_enabled;
                self.get_node().into_iter().for_each(|(node, now)| node.set_clearing(now, is_enabled));
            }
            Input::ConfirmRestore => self.get_node().into_iter().for_each(|(node, now)| node.confirm_restore(now)),
            Input::SetKeyPolicy(id, policy) => {
                self.key_policies.insert(id, *policy);
                self.has_holders().then(|| self.store_key_policy(id, *policy));
                self.get_node().into_iter().for_each(|(node, now)| node.set_key_policy(now, id, *policy));
            }
            Input::SetLie(lie) => self.lie = lie,
            Input::SetSyncTime(sync_time) => self.options.sync_time = sync_time,
            Input::StepWallClock(step) => {
                self.wall_clock_offset += step;
                self.update_wall_clock();
            }
            Input::Pause(duration) => self.paused_until = Some(event.time + duration),
            Input::Freeze(duration) => {
                self.paused_until = Some(event.time + duration);
                self.clock_offset -= (event.time + duration - self.now).as_micros() as i64;
                self.update_wall_clock();
            }
            Input::Shutdown(duration) => self.start_shutdown(event.time + duration),
            Input::Crash(kind, duration) => self.crash(kind, event.time + duration),
            Input::Restart if self.node.is_none() && self.now >= self.down_until => self.start_node(),
            Input::WriteDone(_) | Input::Restart => {}
        }
    }

    fn update_wall_clock(&mut self) {
        let offset = self.wall_clock_offset - self.clock_offset;
        self.get_node().into_iter().for_each(|(node, now)| node.set_wall_clock_offset(now, offset));
    }

    fn advance_node(&mut self, disk_free_time: &mut Time) {
        self.timer = NEVER;
        let Some((node, now)) = self.get_node() else { return };
        node.advance(now);
        let mut has_drained = false;
        while let Some(output) = self.node.as_mut().and_then(|node| node.poll_output()) {
            match output {
                Output::Frame(link, frame) => self.send_frame(self.slots_by_link[link.get_index()], frame),
                Output::Disconnect(link, reason) => self.handle_disconnect(link, reason),
                Output::Reply(request, result) => self.handle_reply(request, result),
                Output::Barrier(_) => has_drained = true,
                Output::SignedHeadProof(link, head) => self.send_credential(self.slots_by_link[link.get_index()], head),
                Output::DataLoss(_) => self.schedule_confirmation(),
                Output::SettingsRecovered => self.apply_recovered_settings(),
                Output::Duplicate(..) => {}
            }
        }
        if has_drained {
            self.crash(CrashKind::Shutdown, self.restart_time);
        }
        let Some(node) = &mut self.node else { return };
        let batch = node.poll_write();
        self.timer = node.poll_timeout().map_or(NEVER, |timeout| timeout.shift(-self.clock_offset).max(self.now));
        if batch.is_some() {
            (self.write_in_flight, self.write_count) = (batch, self.write_count + 1);
            self.busy_until = self.busy_until + self.options.cpu_times.commit;
            let sync_time = self.options.sync_time / 2 + self.draw_duration(self.options.sync_time);
            let sync_start = self.busy_until.max(*disk_free_time);
            if !self.options.sync_interval.is_zero() {
                *disk_free_time = sync_start + self.options.sync_interval;
            }
            self.schedule(sync_start + sync_time, Input::WriteDone(self.write_count));
        }
    }

    fn complete_write(&mut self) {
        // A timer can have added the links of a recovery record since the last event.
        self.register_recovered_links();
        let mut disk = self.disk.lock();
        for write in self.write_in_flight.take().into_iter().flat_map(|batch| batch.writes) {
            if let Write::Trustline(link, record) = &write {
                let neighbour = &mut self.neighbours[self.slots_by_link[link.get_index()] as usize];
                if record.state.head.entry_count > neighbour.shown_head.entry_count {
                    let debt = record.state.get_debt(neighbour.side);
                    if neighbour.side == Side::Follower && !self.is_duplicate {
                        self.turn_totals.debt += debt.abs() - neighbour.shown_debt.abs();
                    }
                    (neighbour.shown_head, neighbour.shown_debt) = (record.state.head, debt);
                }
            }
            disk.apply_write(write);
        }
    }

    fn start_shutdown(&mut self, restart_time: Time) {
        self.restart_time = self.restart_time.max(restart_time);
        match self.get_node() {
            Some((node, now)) => node.start_shutdown(now, RequestId(u64::MAX)),
            None => self.crash(CrashKind::Shutdown, restart_time),
        }
    }

    fn crash(&mut self, kind: CrashKind, restart_time: Time) {
        if self.random.random() {
            self.complete_write();
        }
        self.write_in_flight = None;
        self.earlier_statistics.extend(self.node.take().map(|node| node.get_statistics().clone()));
        // A connection that was dialled before `down_until` belongs to an earlier run.
        self.down_until = self.down_until.max(restart_time).max(self.restart_time).max(self.now.shift(1));
        if !self.is_duplicate {
            self.schedule(self.down_until, Input::Restart);
        }
        self.drop_connections(kind);
        match kind {
            CrashKind::Shutdown | CrashKind::Kill | CrashKind::PowerLoss => {}
            CrashKind::OldDisk(index) => *self.disk.lock() = self.backups[index].clone(),
            CrashKind::EmptyDisk => *self.disk.lock() = Disk::default(),
        }
        (kind == CrashKind::EmptyDisk && self.has_holders()).then(|| self.mark_lost_disk());
        self.fail_requests(kind);
        kind.loses_disk().then(|| self.forget_lost_entries());
    }

    fn start_node(&mut self) {
        self.clock_offset = self.wall_clock_offset;
        let snapshot = self.disk.lock().load_stored_state();
        let options = NodeOptions { seed: self.random.random(), is_clearing_enabled: self.is_clearing_enabled };
        let (signer, archive) = (Box::new(MockSigner(self.key)), Box::new(self.disk.clone()));
        let now = self.now.shift(self.clock_offset);
        let mut node = Node::new(now, options, signer, archive, snapshot);
        self.has_holders().then(|| self.start_recovery(&mut node, now));
        self.key_policies.iter().for_each(|(&id, &policy)| node.set_key_policy(now, id, policy));
        let has_peer_list = self.random.random();
        for neighbour in
            self.neighbours.iter().filter(|neighbour| has_peer_list || neighbour.head_before_loss.is_some())
        {
            if node.find_link(neighbour.trustline).is_none() {
                node.add_trustline(neighbour.key, None);
            }
        }
        if self.has_holders() && node.is_restored() {
            self.schedule_confirmation();
        } else if self.options.confirms_restores {
            node.leave_restored_mode(now);
        }
        let peer_keys = Vec::from_iter(node.iter_links().map(|link| node.get_trustline(link).record.peer_key));
        self.node = Some(Box::new(node));
        self.restore_links(&peer_keys);
    }
}
