//! The queue between the protocols and the outside: writes, and the effects that must wait for them.
//!
//! State in memory runs ahead of the disk. That is safe because whatever depends on a write goes through
//! [`Effects::emit_when_durable`], which holds it until every required write before it is durable.
//!
//! A batch that only lifts wait for is *paced*: the node may hold it until its deadline, so that more lifts share it.

use std::collections::{BTreeMap, VecDeque};

use crate::discovery::{Debts, ReservationStage};
use crate::identity::{LiftId, Signer};
use crate::node::Output;
use crate::storage::{Archive, StoredEntry, Write, WriteBatch};
use crate::trustline::{DocumentKey, DocumentRecord, Operation, Outcome, Reservation};
use crate::wire::{Message, Signal};
use crate::{LinkId, Time};

/// One connection of a link. An effect for an earlier connection is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ConnectionId {
    pub link: LinkId,
    pub generation: u32,
}

/// Something that one part of the node asks of another.
#[derive(Debug)]
pub(crate) enum Effect {
    /// Hand an output to the driver.
    Output(Output),
    /// Send a message.
    Send(ConnectionId, Message),
    /// The follower's log is durable, so it can announce its head.
    SendHello(ConnectionId),
    /// Both ends have the same log.
    Synced(ConnectionId),
    /// The repeated lift signals have left, so the clearing switch can follow.
    AnnounceClearing(ConnectionId),
    /// The peer sees an entry before any later message from this node, so loop detection may act on it.
    Debts(ConnectionId, Debts, Option<(Reservation, ReservationStage)>),
    /// Both ends have a `reserve` entry.
    Reserved(LinkId, Reservation),
    /// Both ends have a `settle` entry with this sequence number.
    Settled(LinkId, Reservation, u64, Outcome),
    /// The sequencer refused this node's reservation.
    ReserveRefused(LinkId, LiftId),
}

impl Effect {
    /// Returns whether this effect only follows a write that has set its own deadline.
    fn may_wait(&self) -> bool {
        matches!(
            self,
            Self::Debts(..)
                | Self::Send(
                    _,
                    Message::Lift(_, Signal::Decided(..)) | Message::Propose { operation: Operation::Reserve(_), .. }
                )
        )
    }
}

pub(crate) struct Effects {
    pub signer: Box<dyn Signer>,
    archive: Box<dyn Archive>,
    writes: Vec<Write>,
    /// Batches are numbered from 1. This one collects `writes`.
    filling_batch: u64,
    /// The last batch that an effect has to wait for.
    required_batch: u64,
    /// The latest start of the filling batch.
    sync_deadline: Time,
    durable_batch: u64,
    /// Index changes that the archive may not show yet, with their batch. `None` hides a dropped document.
    recent_documents: BTreeMap<(LinkId, DocumentKey), (u64, Option<DocumentRecord>)>,
    waiting: VecDeque<(u64, Effect)>,
    ready: VecDeque<Effect>,
}

impl Effects {
    pub fn new(signer: Box<dyn Signer>, archive: Box<dyn Archive>) -> Self {
        Self {
            signer,
            archive,
            writes: Vec::new(),
            filling_batch: 1,
            required_batch: 0,
            sync_deadline: Time::MAX,
            durable_batch: 0,
            recent_documents: BTreeMap::new(),
            waiting: VecDeque::new(),
            ready: VecDeque::new(),
        }
    }

    pub fn emit(&mut self, effect: Effect) {
        self.ready.push_back(effect);
    }

    pub fn emit_when_durable(&mut self, effect: Effect) {
        if self.is_sync_required() && !effect.may_wait() {
            self.require_sync();
        }
        if self.required_batch <= self.durable_batch {
            self.ready.push_back(effect);
        } else {
            self.waiting.push_back((self.required_batch, effect));
        }
    }

    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.ready.pop_front()
    }

    /// Adds a write that later effects wait for.
    pub fn write(&mut self, write: Write) {
        self.writes.push(write);
        self.require_sync();
    }

    /// Adds a write that a crash may lose without harm. It leaves with the next batch.
    pub fn write_deferred(&mut self, write: Write) {
        self.writes.push(write);
    }

    /// Makes the filling batch due at once, and makes later effects wait for it.
    pub fn require_sync(&mut self) {
        self.require_sync_by(Time::default());
    }

    /// Makes the filling batch due at `deadline` at the latest, and makes later effects wait for it.
    pub fn require_sync_by(&mut self, deadline: Time) {
        (self.required_batch, self.sync_deadline) = (self.filling_batch, self.sync_deadline.min(deadline));
    }

    /// Adds an entry that later effects wait for. The caller sets its deadline with [`Self::require_sync_by`].
    pub fn write_entry(&mut self, link: LinkId, stored: StoredEntry) {
        self.require_sync_by(Time::MAX);
        for (key, record) in stored.get_index_items() {
            self.recent_documents.insert((link, key), (self.filling_batch, Some(record)));
        }
        self.writes.push(Write::Entry(link, Box::new(stored)));
    }

    /// Deletes `dropped`, which are all entries of `link` after the first `entry_count`.
    pub fn truncate_log<'a>(&mut self, link: LinkId, entry_count: u64, dropped: impl Iterator<Item = &'a StoredEntry>) {
        for (key, _) in dropped.flat_map(StoredEntry::get_index_items) {
            self.recent_documents.insert((link, key), (self.filling_batch, None));
        }
        self.write(Write::Truncate { link, entry_count });
    }

    /// Looks up a document among all entries that were written, durable or not.
    pub fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord> {
        match self.recent_documents.get(&(link, key.clone())) {
            Some((_, record)) => record.clone(),
            None => self.archive.find_document(link, key),
        }
    }

    /// Reads durable entries.
    pub fn read_entries(&self, link: LinkId, first_sequence: u64, limit: usize) -> Vec<StoredEntry> {
        self.archive.read_entries(link, first_sequence, limit)
    }

    pub fn has_writes(&self) -> bool {
        !self.writes.is_empty()
    }

    pub fn is_sync_required(&self) -> bool {
        self.required_batch == self.filling_batch
    }

    /// Returns the latest start of the filling batch, if anything waits for it.
    pub fn get_sync_deadline(&self) -> Option<Time> {
        self.is_sync_required().then_some(self.sync_deadline)
    }

    pub fn is_write_in_flight(&self) -> bool {
        self.durable_batch + 1 < self.filling_batch
    }

    pub fn take_batch(&mut self) -> WriteBatch {
        (self.filling_batch, self.sync_deadline) = (self.filling_batch + 1, Time::MAX);
        WriteBatch { writes: std::mem::take(&mut self.writes) }
    }

    /// Releases the effects that waited for the batch in flight.
    pub fn handle_batch_durable(&mut self) {
        self.durable_batch = self.filling_batch - 1;
        self.recent_documents.retain(|_, (batch, _)| *batch > self.durable_batch);
        while let Some((_, effect)) = self.waiting.pop_front_if(|(batch, _)| *batch <= self.durable_batch) {
            self.ready.push_back(effect);
        }
    }

    /// Returns the memory that a burst left in the queues.
    pub fn shrink_queues(&mut self) {
        self.waiting.shrink_to(16);
        self.ready.shrink_to(16);
    }
}
