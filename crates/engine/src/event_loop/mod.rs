//! The thread that drives the protocol core.
//!
//! It owns the [`Node`] and every established connection, and sleeps in one `epoll_wait`. A turn reads the ready
//! sockets, advances the node once, and writes each link once. Handshakes and HTTP run on another thread, which
//! reaches the engine through an [`EngineHandle`], so neither delays a frame. A node with many links also has a
//! storage thread and worker threads.

pub mod authors;
mod backlog;
mod clock;
mod commits;
mod dial_state;
mod handle;
mod heartbeats;
mod links;
mod peers;
mod relaying;
mod requests;
mod signer;
mod storage;
mod timing;
mod workers;

use std::collections::BTreeSet;
use std::io;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use backlog::{Backlog, SLICE_LINK_COUNT};
use clock::Clock;
use commits::CommitSignals;
pub use handle::{EngineHandle, SubmitResult};
use heartbeats::HeartbeatRound;
use links::Links;
use mio::{Events, Poll, Token, Waker};
use requests::Requests;
use signer::ParallelSigner;
use sinbrook_platform::memory::get_memory_limit;
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_platform::scheduling::{PriorityGuard, SchedulingMonitor, ThreadPriority, set_timer_slack};
use sinbrook_protocol::discovery::RunQueue;
use sinbrook_protocol::node::{DisconnectReason, NodeOptions, Output};
use sinbrook_protocol::recovery::RecoveryOptions;
use sinbrook_protocol::{Identity, LinkId, Node};
use sinbrook_store::database::{Store, StoreError};
use storage::{Storage, SyncDuration};
pub use timing::Timing;
use tokio::sync::mpsc::UnboundedSender;

use crate::transport::{Control, DialRequest, Packet, PeerTable};

const WAKER_TOKEN: Token = Token(usize::MAX);
/// Enough for every socket of the largest hub. Only the used part is resident.
const MAX_EVENTS_PER_TURN: usize = 32_768;
/// Bounds the memory of the frames that are decoded but not handled yet.
const MAX_LINKS_PER_READ: usize = 256;
/// The same in restored mode, in which each link may deliver a whole window of entries.
const MAX_CATCH_UP_LINKS_PER_READ: usize = 2;
/// While more documents than this wait for a reply, a turn reads only this many links. The storage thread then commits
/// their entries while the next turn reads. Other turns read all links, so that clearing merges its messages.
const PIPELINE_LINK_COUNT: usize = 128;
/// How late a timer may fire. The timers of many nodes on one host then share an interrupt.
const TIMER_SLACK: Duration = Duration::from_millis(2);
/// The least time between two readings of the run queue after input. Each takes two system calls.
const RUN_QUEUE_INTERVAL: Duration = Duration::from_millis(50);

type Command = Box<dyn FnOnce(&mut Engine) + Send>;

/// Why the engine cannot run.
#[derive(Debug, thiserror::Error)]
pub enum EngineError {
    /// The ledger cannot be loaded.
    #[error(transparent)]
    Load(#[from] StoreError),
    /// A transaction failed, so the disk's content is unknown.
    #[error("cannot write the ledger, so the node stops; nothing that it reported as saved is lost")]
    Commit(#[source] StoreError),
    /// Another process has proved that it runs with this node's key.
    #[error("another node is running with this firm's key, so this one stops; run only one copy of a data directory")]
    Duplicate,
    /// A thread or the event queue failed.
    #[error("the event loop failed")]
    Io(#[from] io::Error),
}

/// What the rest of the node must act on after a loss of data.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum RecoveryEvent {
    /// See [`Output::DataLoss`].
    DataLoss,
    /// See [`Output::SettingsRecovered`].
    SettingsRecovered,
}

/// The core with its sockets, disk and clock.
pub struct Engine {
    node: Node,
    clock: Clock,
    poll: Poll,
    links: Links,
    backlog: Backlog,
    peers: Arc<PeerTable>,
    /// If this node relays, the links that it has last told that it does not relay for them.
    unserved_links: Option<BTreeSet<LinkId>>,
    heartbeats: HeartbeatRound,
    storage: Storage,
    signer: ParallelSigner,
    requests: Requests,
    commands: Receiver<Command>,
    dial_requests: UnboundedSender<DialRequest>,
    recovery_events: UnboundedSender<RecoveryEvent>,
    commit_signals: CommitSignals,
    /// Set once the engine runs.
    priority: Arc<OnceLock<ThreadPriority>>,
    /// Held from the arrival of a peer's document until the answer has left.
    boost: Option<PriorityGuard>,
    /// The wait for a core before the current turn.
    scheduling_delay: Duration,
    encode_buffer: Vec<u8>,
    packet_buffer: Vec<(LinkId, Packet)>,
    /// The node has had input since its last `advance`.
    has_late_input: bool,
    /// No further lift starts, because the node is about to stop.
    is_draining: bool,
    is_stopping: bool,
    is_duplicate: bool,
}

impl Engine {
    /// Restores the node from `store`. The engine reports each link that needs a connection to `dial_requests`.
    pub fn new(
        peers: Arc<PeerTable>,
        store: Store,
        identity: Identity,
        is_clearing_enabled: bool,
        recovery_options: RecoveryOptions,
        dial_requests: UnboundedSender<DialRequest>,
        recovery_events: UnboundedSender<RecoveryEvent>,
    ) -> Result<(Self, EngineHandle), EngineError> {
        let clock = Clock::start();
        let options = NodeOptions { seed: generate_random_bytes(), is_clearing_enabled };
        let (archive, stored_state) = (store.open_archive()?, store.load_stored_state()?);
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER_TOKEN)?);
        let (command_sender, commands) = mpsc::channel();
        let commit_signals = CommitSignals::default();
        let signer = ParallelSigner::new(identity);
        let mut node = Node::new(clock.read_time(), options, Box::new(signer.clone()), archive, stored_state);
        node.set_wall_clock_offset(clock.read_time(), clock.read_wall_clock_offset());
        node.set_memory_limit(get_memory_limit());
        node.start_recovery(clock.read_time(), recovery_options);
        let mut engine = Self {
            unserved_links: { peers.watch_own_announcement().borrow().is_relay }.then(BTreeSet::new),
            peers,
            heartbeats: HeartbeatRound::default(),
            node,
            clock,
            links: Links::new(poll.registry().try_clone()?),
            backlog: Backlog::default(),
            poll,
            storage: Storage::new(store, waker.clone()),
            signer,
            requests: Requests::default(),
            commands,
            dial_requests,
            recovery_events,
            commit_signals: commit_signals.clone(),
            priority: Arc::default(),
            boost: None,
            scheduling_delay: Duration::ZERO,
            encode_buffer: Vec::new(),
            packet_buffer: Vec::new(),
            has_late_input: true,
            is_draining: false,
            is_stopping: false,
            is_duplicate: false,
        };
        engine.restore_trustlines();
        engine.register_links();
        let priority = engine.priority.clone();
        Ok((engine, EngineHandle { commands: command_sender, waker, clock, priority, commit_signals }))
    }

    /// Runs turns until [`EngineHandle::shut_down`] or a failed commit.
    pub fn run(mut self) -> Result<(), EngineError> {
        let mut events = Events::with_capacity(MAX_EVENTS_PER_TURN);
        set_timer_slack(TIMER_SLACK);
        let mut was_paused = false;
        let (mut scheduling, mut next_measurement) = (SchedulingMonitor::start(), self.clock.read_time());
        self.priority.get_or_init(ThreadPriority::get_current);
        while !self.is_stopping {
            self.store_peer_changes();
            self.boost.take_if(|_| !self.has_late_input && !self.commit_signals.has_document());
            let (idle_start, timeout) = (self.clock.read_time(), self.get_timeout());
            match self.poll.poll(&mut events, timeout) {
                // A pause interrupts the wait. The input that arrived meanwhile must precede the expired timers.
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                    was_paused = true;
                    continue;
                }
                result => result?,
            }
            let now = self.clock.read_time();
            // A timer may start a round of loop detection, which needs the current queue.
            if timeout != Some(Duration::ZERO) && (events.is_empty() || now >= next_measurement) {
                scheduling.measure_run_queue();
                next_measurement = now + RUN_QUEUE_INTERVAL;
            }
            self.scheduling_delay = scheduling.queue_delay;
            let run_queue = RunQueue { delay: scheduling.queue_delay, length: scheduling.queue_length };
            // Loop detection sees a cycle as one turn, and so merges as many of its messages.
            if !self.backlog.is_in_cycle() {
                self.node.handle_wakeup(now, now - idle_start, run_queue);
            }
            self.handle_inputs(&events, std::mem::take(&mut was_paused))?;
            if self.is_duplicate {
                return Err(EngineError::Duplicate);
            }
            match self.backlog.is_in_cycle() {
                true => self.node.advance_without_discovery(self.clock.read_time()),
                false => self.node.advance(self.clock.read_time()),
            }
            // The storage thread commits while the frames leave. A commit on this thread would delay them.
            let inline_batch = match self.node.poll_write().inspect(|batch| self.commit_signals.start_commit(batch)) {
                Some(batch) => self.storage.offload_commit(batch, self.node.get_link_count())?,
                None => None,
            };
            self.handle_outputs();
            if let Some(batch) = inline_batch {
                let sync_duration = self.storage.commit_inline(batch)?;
                self.handle_commit_done(sync_duration);
            }
        }
        self.storage.close();
        Ok(())
    }

    fn get_timeout(&self) -> Option<Duration> {
        let has_unread_input = self.links.get_readable_count() > 0 && !self.node.has_catch_up_backlog();
        if self.has_late_input || has_unread_input || !self.backlog.is_empty() {
            return Some(Duration::ZERO);
        }
        self.node
            .poll_timeout()
            .into_iter()
            .chain(self.heartbeats.timeout)
            .min()
            .map(|time| time - self.clock.read_time())
    }

    fn handle_inputs(&mut self, events: &Events, was_paused: bool) -> Result<(), EngineError> {
        self.node.set_wall_clock_offset(self.clock.read_time(), self.clock.read_wall_clock_offset());
        self.close_expired_links(self.clock.read_time());
        events.iter().filter(|event| event.token() != WAKER_TOKEN).for_each(|event| self.links.handle_event(event));
        if let Some(sync_duration) = self.storage.poll_commit()? {
            self.handle_commit_done(sync_duration);
        }
        while let Ok(command) = self.commands.try_recv() {
            command(self);
        }
        if self.node.is_catching_up() {
            let synced_count = self.links.prioritize_readable(|link| self.node.is_synced(link));
            self.read_links(synced_count.min(MAX_LINKS_PER_READ));
        }
        let is_pipelined = self.requests.get_document_count() > PIPELINE_LINK_COUNT && !was_paused;
        workers::set_load(self.node.get_link_count(), is_pipelined);
        let max_count = if is_pipelined { PIPELINE_LINK_COUNT } else { usize::MAX };
        let link_count = self.links.get_readable_count().min(max_count);
        let group_size = if self.node.is_catching_up() { MAX_CATCH_UP_LINKS_PER_READ } else { MAX_LINKS_PER_READ };
        for read_count in (0..link_count).step_by(group_size) {
            if self.node.has_catch_up_backlog() && !was_paused {
                break;
            }
            self.read_links(group_size.min(link_count - read_count));
        }
        // After a pause, all input must precede the expired timers.
        while !self.backlog.is_empty() {
            self.backlog.take_slice(&mut self.packet_buffer);
            self.handle_packets(Vec::new());
            if !was_paused {
                break;
            }
        }
        self.advance_heartbeats(self.clock.read_time());
        self.has_late_input = false;
        Ok(())
    }

    fn handle_commit_done(&mut self, sync_duration: SyncDuration) {
        self.node.handle_write_done(self.clock.read_time(), sync_duration);
        self.has_late_input = true;
        self.requests.record_commit(self.commit_signals.finish_commit());
    }

    /// Reads `link_count` links and handles their packets, except those that can wait at a busy node.
    fn read_links(&mut self, link_count: usize) {
        let handle_bytes = |link, byte_count| self.node.handle_bytes(self.clock.read_time(), link, byte_count);
        let failures = self.links.read_packets(link_count, &mut self.packet_buffer, handle_bytes);
        if link_count > SLICE_LINK_COUNT || !self.backlog.is_empty() {
            for (link, packet) in std::mem::take(&mut self.packet_buffer) {
                let trustline = self.node.get_trustline(link);
                let may_wait = trustline.is_synced && trustline.pending_count == 0;
                self.backlog.add_packet(link, packet, may_wait, &mut self.packet_buffer);
            }
            self.packet_buffer.extend(failures.iter().flat_map(|(link, _)| self.backlog.take_link(*link)));
        }
        self.handle_packets(failures);
    }

    /// Handles the content of `packet_buffer`, and then closes the links with `failures`.
    fn handle_packets(&mut self, mut failures: Vec<(LinkId, io::Error)>) {
        let mut packets = std::mem::take(&mut self.packet_buffer);
        if packets.iter().any(|(_, packet)| matches!(packet, Packet::Frame(frame) if frame.has_document())) {
            self.boost.get_or_insert_with(|| ThreadPriority::get_current().start_boost());
        }
        self.signer.verify_packets(&self.node, &packets);
        let now = self.clock.read_time();
        for (link, packet) in packets.drain(..) {
            match packet {
                Packet::Frame(frame) => {
                    let queueing_delay = self.node.handle_frame(now, link, frame);
                    self.requests.record_frame(link, queueing_delay, self.scheduling_delay);
                    self.announce_relay_change(link);
                }
                Packet::Control(control) => {
                    failures.extend(self.handle_control(link, control).err().map(|error| (link, error)));
                }
            }
        }
        packets.shrink_to(MAX_LINKS_PER_READ);
        self.packet_buffer = packets;
        failures.dedup_by_key(|(link, _)| *link);
        failures.into_iter().for_each(|(link, error)| self.fail_link(link, &error));
    }

    fn handle_outputs(&mut self) {
        while let Some(output) = self.node.poll_output() {
            match output {
                Output::Frame(link, frame) => {
                    self.send_packet(link, &Packet::Frame(frame));
                }
                Output::Disconnect(link, reason) => {
                    if let DisconnectReason::Violation(_)
                    | DisconnectReason::BlockedKey(_)
                    | DisconnectReason::ClosedByPeer(_) = reason
                    {
                        tracing::warn!(trustline = %self.node.get_trustline(link).id, "{reason}");
                    }
                    self.close_link(link, &reason, reason == DisconnectReason::Timeout);
                }
                Output::Duplicate(link, duplicate) => {
                    let owner = if duplicate.is_own_key { "this firm" } else { "the peer" };
                    tracing::warn!(trustline = %self.node.get_trustline(link).id, "two nodes use the key of {owner}");
                }
                Output::Reply(request, result) => self.requests.handle_reply(request, result),
                Output::SignedHeadProof(link, head) => {
                    self.send_packet(link, &Packet::Control(Control::SignedHeadProof(head)))
                }
                Output::DataLoss(link) => {
                    tracing::warn!(trustline = %self.node.get_trustline(link).id, "the peer has proved that this ledger is an old one");
                    self.recovery_events.send(RecoveryEvent::DataLoss).ok();
                }
                Output::SettingsRecovered => drop(self.recovery_events.send(RecoveryEvent::SettingsRecovered)),
                Output::Barrier(request) => self.requests.handle_barrier(request),
            }
        }
        for (link, error) in self.links.flush() {
            self.fail_link(link, &error);
        }
        while let Some(link) = self.node.find_drained_link() {
            self.fail_link(link, &io::Error::new(io::ErrorKind::ConnectionAborted, "the connection is drained"));
        }
    }
}
