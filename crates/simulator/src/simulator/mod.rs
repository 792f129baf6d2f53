//! Runs the real [`Node`] of every firm under a seeded network, disk and clock.
//!
//! A seed replays exactly, on any number of threads. [`Simulation`] is the network, and firms are named by index.

mod audit;
mod disk;
mod event;
mod fault;
mod host;
mod injection;
mod machine;
mod run;
mod run_queue;
mod scheduler;
mod signer;
mod steal;
mod totals;

use std::collections::HashMap;
use std::ops::Deref;
use std::time::Duration;

pub use disk::{Disk, SharedDisk};
use event::Input;
pub use fault::{CrashKind, Fault, FaultKind, Lie};
use host::Host;
pub use host::{Direction, Interceptor, Reply, Submission};
pub use run::{load_workload, run_workload};
use scheduler::Scheduler;
pub use signer::MockSigner;
use sinbrook_protocol::ledger::{Document, DocumentBody, KeyPolicy, Profile, Terms};
use sinbrook_protocol::node::Statistics;
use sinbrook_protocol::wire::Message;
use sinbrook_protocol::{Amount, LinkId, Node, Time, TrustlineId};

/// The true clock at the start of every simulation: 2030-01-01 00:00 UTC.
pub const START_TIME: Time = Time(1_893_456_000_000_000);
/// An owner who confirms restores first lets the holders answer for this long.
pub const CONFIRMATION_DELAY: Duration = Duration::from_secs(45);
/// The step in which [`Simulation::run_until_idle`] advances.
const IDLE_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The properties of the simulated hardware.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// Determines every random choice.
    pub seed: u64,
    /// The least time that a packet takes, at least 1 µs.
    pub link_delay: Duration,
    /// The most that a packet takes beyond `link_delay`.
    pub link_jitter: Duration,
    /// The mean time of one durable write.
    pub sync_time: Duration,
    /// The least time between the starts of two syncs on one machine, whose firms share a disk.
    pub sync_interval: Duration,
    /// How long a node occupies a core.
    pub cpu_times: CpuTimes,
    /// The most that a firm's clock differs from the true clock at the start.
    pub max_clock_offset: Duration,
    /// The mean number of firms that share a machine, at least 1.
    pub firms_per_machine: u32,
    /// The number of cores of each machine, at least 1.
    pub cores_per_machine: usize,
    /// The CPU times of the slowest machine divided by those of the fastest, at least 1. `cpu_times` is their geometric mean.
    pub machine_speed_ratio: f64,
    /// The share of its time, below 1, for which the hypervisor suspends the worst machine. The mean of all is a fifth of it.
    pub max_stolen_share: f64,
    /// The score at which [`run_workload`] stops early.
    pub target_percent: Option<f64>,
    /// Whether [`run_workload`] shows its progress on standard error.
    pub shows_progress: bool,
    /// Whether clients repeat a queued document until it is saved or refused, or rely on the outbox.
    pub repeats_queued_documents: bool,
    /// Whether an owner ends restored mode at once, or only with [`Simulation::confirm_restore`].
    pub confirms_restores: bool,
    /// How many partners store each firm's recovery record. With 0, the nodes run without that protocol, and their key
    /// policies survive the loss of the disk.
    pub holder_count: usize,
    /// The number of threads, which does not change the result.
    pub thread_count: usize,
}

/// The processor time that a node uses.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    /// For each time that it wakes.
    pub turn: Duration,
    /// For each frame that it sends or receives.
    pub frame: Duration,
    /// For each transaction.
    pub commit: Duration,
    /// For each packet in either direction, in one queue of the machine that has a core of its own.
    pub tunnel: Duration,
}

impl Options {
    /// Returns the CPU times of the machine with `index`. Multiples of the golden ratio spread them evenly for any machine count.
    fn get_cpu_times(&self, index: usize) -> CpuTimes {
        let factor = self.machine_speed_ratio.powf((0.5 + index as f64 * std::f64::consts::GOLDEN_RATIO).fract() - 0.5);
        let CpuTimes { turn, frame, commit, tunnel } = self.cpu_times;
        let [turn, frame, commit, tunnel] = [turn, frame, commit, tunnel].map(|time| time.mul_f64(factor));
        CpuTimes { turn, frame, commit, tunnel }
    }
}

impl Default for Options {
    fn default() -> Self {
        Self {
            seed: 0,
            link_delay: Duration::from_millis(10),
            link_jitter: Duration::from_millis(1),
            sync_time: Duration::from_millis(2),
            sync_interval: Duration::ZERO,
            cpu_times: CpuTimes { frame: Duration::from_micros(10), ..CpuTimes::default() },
            max_clock_offset: Duration::ZERO,
            firms_per_machine: 1,
            cores_per_machine: 2,
            machine_speed_ratio: 1.0,
            max_stolen_share: 0.0,
            target_percent: None,
            shows_progress: false,
            repeats_queued_documents: true,
            confirms_restores: true,
            holder_count: 0,
            thread_count: 1,
        }
    }
}

/// A simulated network. Clearing is off at first.
pub struct Simulation {
    options: Options,
    firm_count: u32,
    now: Time,
    scheduler: Scheduler,
    /// For a firm and a peer, the slot of their trustline at the firm.
    slots: HashMap<(u32, u32), u32>,
    faults: Vec<Fault>,
}

/// Returns an invoice without dates.
pub fn build_invoice(number: impl ToString, amount: Amount) -> Document {
    Document { number: number.to_string(), body: DocumentBody::Invoice { amount, issue_date: None, due_date: None } }
}

impl Simulation {
    /// Starts the nodes of `firm_count` firms without trustlines. Consecutive firms share a machine.
    pub fn new(firm_count: u32, options: Options) -> Self {
        let firm_machines: Vec<_> = (0..firm_count).map(|firm| (firm / options.firms_per_machine) as usize).collect();
        Self::from_placement(&firm_machines, options)
    }

    /// Starts the node of each firm on the machine that `firm_machines` names.
    fn from_placement(firm_machines: &[usize], options: Options) -> Self {
        let firm_count = firm_machines.len() as u32;
        // The last host is for a duplicate instance.
        let scheduler =
            Scheduler::new(&[firm_machines, &[(firm_count / options.firms_per_machine) as usize]].concat(), options);
        Self { options, firm_count, now: START_TIME, scheduler, slots: HashMap::new(), faults: Vec::new() }
    }

    /// Makes both `firms` open a trustline. `limits[i]` is the most that `firms[i]` lends to the other.
    pub fn open_trustline(&mut self, firms: [u32; 2], limits: [Amount; 2]) {
        let keys = firms.map(|firm| self.scheduler.get_host(firm).key);
        let slots = firms.map(|firm| self.scheduler.get_host(firm).neighbours.len() as u32);
        for (own, other) in [(0, 1), (1, 0)] {
            let (firm, peer, now) = (firms[own], firms[other], self.now);
            let slot =
                self.scheduler.update_host(firm, |host| host.add_neighbour(now, peer, keys[other], slots[other]));
            self.slots.insert((firm, peer), slot);
            let profile = Profile { name: firm.to_string(), currency: "EUR".into(), ..Profile::default() };
            let daily_approval_limit = Some(Amount::MAX);
            let terms = Terms { granted_limit: limits[own], accepted_limit: limits[other], daily_approval_limit };
            self.submit(
                now,
                firm,
                peer,
                Document { number: "open".into(), body: DocumentBody::build_opening(profile, terms) },
            );
        }
    }

    /// Makes a client of `firm` send `document` at `time`. Returns its index in [`Simulation::get_submissions`].
    pub fn submit(&mut self, time: Time, firm: u32, peer: u32, document: Document) -> usize {
        let (time, slot) = (time.max(self.now), self.get_slot(firm, peer));
        self.scheduler.update_host(firm, |host| host.add_submission(time, slot, document))
    }

    /// Makes the client send the submission with `index` again at `time`, unless it is pending or was refused.
    pub fn repeat_submission(&mut self, time: Time, firm: u32, index: usize) {
        self.schedule(firm, time, Input::Submit(index));
    }

    /// Switches clearing at `firm` at `time`.
    pub fn set_clearing(&mut self, time: Time, firm: u32, is_enabled: bool) {
        self.schedule(firm, time, Input::SetClearing(is_enabled));
    }

    /// Makes the owner of `firm` end restored mode.
    pub fn confirm_restore(&mut self, firm: u32) {
        self.schedule(firm, self.now, Input::ConfirmRestore);
    }

    /// Sets the `policy` of the current run of `firm` for the peer of trustline `id`.
    pub fn set_key_policy(&mut self, firm: u32, id: TrustlineId, policy: KeyPolicy) {
        self.schedule(firm, self.get_time(), Input::SetKeyPolicy(id, Box::new(policy)));
    }

    /// Switches clearing at every firm.
    pub fn switch_clearing(&mut self, is_enabled: bool) {
        (0..self.firm_count).for_each(|firm| self.set_clearing(self.now, firm, is_enabled));
    }

    /// Makes each further packet between the two `firms` take `extra_delay` longer than [`Options::link_delay`].
    pub fn set_extra_delay(&mut self, [first, second]: [u32; 2], extra_delay: Duration) {
        for (firm, peer) in [(first, second), (second, first)] {
            let slot = self.get_slot(firm, peer) as usize;
            self.scheduler.update_host(firm, |host| host.neighbours[slot].extra_delay = extra_delay);
        }
    }

    /// Passes every frame of `firm` through `interceptor`, or stops doing so.
    pub fn set_interceptor(&mut self, firm: u32, interceptor: Option<Interceptor>) {
        self.scheduler.update_host(firm, |host| host.interceptor = interceptor);
    }

    /// Applies `change` to the node of `firm`, if it runs. The effects follow in its next turn.
    pub fn update_node(&mut self, firm: u32, change: impl FnOnce(&mut Node)) {
        self.scheduler.update_host(firm, |host| host.node.as_deref_mut().map(change));
    }

    /// Makes `messages` from `sender` arrive at `receiver` at `time`, if they are connected then. The frame is dated
    /// by the true clock, so `max_clock_offset` should be zero.
    pub fn inject_messages(&mut self, time: Time, sender: u32, receiver: u32, messages: Vec<Message>) {
        self.schedule(receiver, time, Input::Inject(self.get_slot(receiver, sender), messages));
    }

    /// Runs everything that happens before `end`.
    pub fn run_until(&mut self, end: Time) {
        self.scheduler.run_until(end);
        self.now = self.now.max(end);
    }

    /// Runs for `duration`.
    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(self.now + duration);
    }

    /// Runs until the network is idle, but at most for `timeout`. Returns whether it is idle.
    pub fn run_until_idle(&mut self, timeout: Duration) -> bool {
        self.run_in_steps(IDLE_POLL_INTERVAL, timeout, Self::is_idle)
    }

    /// Runs until the first turn of a node after which `is_met`, but at most for `timeout`. Returns whether it is met.
    pub fn run_until_condition(&mut self, timeout: Duration, is_met: impl FnMut(&Self) -> bool) -> bool {
        self.run_in_steps(Duration::from_micros(1), timeout, is_met)
    }

    fn run_in_steps(&mut self, step: Duration, timeout: Duration, mut is_met: impl FnMut(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        while !is_met(self) {
            if self.now >= deadline {
                return false;
            }
            self.run_until(deadline.min(self.scheduler.get_next_time() + step));
        }
        true
    }

    /// Returns whether no packet, write or fault is pending, and no timer except those of the cut-offs.
    pub fn is_idle(&self) -> bool {
        self.scheduler.is_idle()
    }

    /// Returns the true clock.
    pub fn get_time(&self) -> Time {
        self.now
    }

    /// Returns the options that the simulation was created with.
    pub fn get_options(&self) -> Options {
        self.options
    }

    /// Returns the number of firms.
    pub fn get_firm_count(&self) -> u32 {
        self.firm_count
    }

    /// Returns the firms with which `firm` has a trustline.
    pub fn get_peers(&self, firm: u32) -> Vec<u32> {
        self.scheduler.get_host(firm).neighbours.iter().map(|neighbour| neighbour.firm).collect()
    }

    /// Returns the node of `firm`, unless it is down.
    pub fn get_node(&self, firm: u32) -> Option<&Node> {
        self.scheduler.get_host(firm).node.as_deref()
    }

    /// Returns the link of `peer` at the node of `firm`, unless that node has lost it with its disk.
    pub fn get_link(&self, firm: u32, peer: u32) -> Option<LinkId> {
        self.get_neighbour(firm, peer).link
    }

    /// Returns the disk of `firm`.
    pub fn get_disk(&self, firm: u32) -> impl Deref<Target = Disk> {
        self.scheduler.get_host(firm).disk.lock()
    }

    /// Returns the signer of `firm`.
    pub fn get_signer(&self, firm: u32) -> MockSigner {
        MockSigner(self.scheduler.get_host(firm).key)
    }

    /// Returns what the clients of `firm` have sent and got back.
    pub fn get_submissions(&self, firm: u32) -> &[Submission] {
        &self.scheduler.get_host(firm).submissions
    }

    /// Returns the counters of each run of the node of `firm`.
    pub fn get_statistics(&self, firm: u32) -> impl Iterator<Item = &Statistics> {
        let host = self.scheduler.get_host(firm);
        host.earlier_statistics.iter().chain(host.node.as_ref().map(|node| node.get_statistics()))
    }

    /// Returns what `debtor` owes `creditor` in the entries that both have. It is negative if `debtor` is owed.
    pub fn get_debt(&self, debtor: u32, creditor: u32) -> Amount {
        let (own, other) = (self.get_neighbour(debtor, creditor), self.get_neighbour(creditor, debtor));
        if own.shown_head.entry_count >= other.shown_head.entry_count { own.shown_debt } else { -other.shown_debt }
    }

    /// Returns the sum of |balance| over all trustlines, in the entries that both ends have.
    pub fn get_total_debt(&self) -> Amount {
        self.scheduler.get_totals().debt
    }

    /// Returns when a node last sent a frame.
    pub fn get_last_frame_time(&self) -> Time {
        self.get_hosts().map(|host| host.traffic.last_sent_at).max().unwrap_or(START_TIME)
    }

    /// Returns the first protocol violation by `peer` that the node of `firm` found.
    pub fn get_violation(&self, firm: u32, peer: u32) -> Option<&str> {
        self.get_neighbour(firm, peer).violation.as_deref()
    }

    fn get_hosts(&self) -> impl Iterator<Item = &Host> {
        (0..self.firm_count).map(|firm| self.scheduler.get_host(firm))
    }

    fn get_slot(&self, firm: u32, peer: u32) -> u32 {
        *self.slots.get(&(firm, peer)).unwrap_or_else(|| panic!("firms {firm} and {peer} have no trustline"))
    }

    fn get_neighbour(&self, firm: u32, peer: u32) -> &host::Neighbour {
        &self.scheduler.get_host(firm).neighbours[self.get_slot(firm, peer) as usize]
    }

    fn schedule(&mut self, firm: u32, time: Time, input: Input) {
        assert!(time >= self.now, "an event at {time:?} is scheduled at {:?}", self.now);
        self.scheduler.update_host(firm, |host| host.schedule(time, input));
    }
}
