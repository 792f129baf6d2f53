//! One node's part in all of its lifts: reservations, connections and signals in; offers, signals and settlements out.

mod connections;
mod evaluation;
mod reservations;
mod status;

use std::collections::VecDeque;
use std::time::Duration;

pub use reservations::{LiftRequest, NextHop};
use sinbrook_ledger::{Authenticator, LiftId, LinkId, Outcome, Reserve, RouteToken, Settle, Signer, Time};
pub use status::ReservationStatus;

use crate::age::AgeClock;
use crate::lift::Lift;
use crate::table::LiftTable;
use crate::{LiftRecord, Signal, Split};
use connections::Neighbour;

/// What a [`Participant`] asks of its node. The order matters.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LiftOutput {
    /// Propose a reservation on a synced trustline.
    Offer(LinkId, Reserve),
    /// The offer with this token has failed.
    Refused(RouteToken),
    /// Store the changed records within this delay. Every later signal and settlement waits for that write, so no
    /// neighbour learns of a verdict or a reveal that a crash could undo.
    Sync(Duration),
    /// Send a signal on a synced trustline. A follower adds its consent to a verdict.
    Signal(LinkId, LiftId, Signal),
    /// As the sequencer of a synced trustline, append this entry unless the reservation has ended.
    Settle(LinkId, Settle),
    /// As the sequencer of a synced trustline, unlock this reservation unless it is unlocked or has ended.
    Unlock(LinkId, LiftId),
    /// The node has reached a verdict.
    Decided(Outcome),
    /// Keep a split for the node's owner.
    Split(Box<Split>),
    /// The drain that [`Participant::start_drain`] began is over.
    Drained,
}

/// The lifts of one node, without IO.
///
/// The node passes inputs to the `handle_*` methods, calls [`Participant::advance`], and drains
/// [`Participant::poll_output`]. Each of its transactions includes all of [`Participant::poll_record`], so that the
/// stored records match the stored logs.
#[derive(Debug)]
pub struct Participant {
    seed: [u8; 32],
    /// Masks the upstream tags. It is the same in every run.
    tag_key: Authenticator,
    started_count: u64,
    /// Indexed by [`LinkId`].
    neighbours: Vec<Neighbour>,
    table: LiftTable,
    clock: AgeClock,
    /// When the node has last found that its disk is old, or that a copy of it has run.
    data_loss_at: Option<Time>,
    /// See [`Participant::set_restored`].
    is_restored: bool,
    /// When a drain ends at the latest.
    drain_end: Option<Time>,
    outputs: VecDeque<LiftOutput>,
}

impl Participant {
    /// Loads the lifts of `records` as recovered ones. `seed` must be secret, and new in every run.
    pub fn new(seed: [u8; 32], signer: &dyn Signer, records: Vec<(LiftId, LiftRecord)>) -> Self {
        let mut table = LiftTable::default();
        for (lift_id, record) in records {
            let is_evictable = record.count_committed_edges() == 0;
            table.insert(lift_id, Lift { is_stored: true, is_evictable, ..Lift::new(record) });
        }
        Self {
            seed,
            tag_key: signer.authenticate(b"upstream tag"),
            started_count: 0,
            neighbours: Vec::new(),
            table,
            clock: AgeClock::default(),
            data_loss_at: None,
            is_restored: false,
            drain_end: None,
            outputs: VecDeque::new(),
        }
    }

    /// Sets the wall clock minus the protocol clock, in microseconds.
    pub fn set_wall_clock_offset(&mut self, microseconds: i64) {
        self.clock.wall_clock_offset = microseconds;
    }

    /// Returns the next output.
    pub fn poll_output(&mut self) -> Option<LiftOutput> {
        let output = self.outputs.pop_front();
        if output.is_none() {
            self.outputs.shrink_to(16);
        }
        output
    }

    /// Returns when [`Participant::advance`] is due without further input.
    pub fn poll_timeout(&self) -> Option<Time> {
        self.table.get_next_timeout().into_iter().chain(self.drain_end).min()
    }

    /// Returns whether a record may differ from the stored one.
    pub fn has_dirty_records(&self) -> bool {
        self.table.is_dirty()
    }

    /// Returns the next record to store, or `None` in its place if the stored one is to be deleted.
    pub fn poll_record(&mut self) -> Option<(LiftId, Option<LiftRecord>)> {
        self.table.pop_dirty()
    }

    /// Returns whether this run has started a lift that it can still reveal.
    pub fn has_unrevealed_lift(&self) -> bool {
        self.table.iter_active().any(|(_, lift)| {
            lift.secret.is_some()
                && !lift.is_stalled
                && lift.record.revealed_secret.is_none()
                && lift.record.verdict.is_none()
        })
    }

    /// Returns the number of lifts with an open edge.
    pub fn get_open_count(&self) -> usize {
        self.table.iter_active().len()
    }
}
