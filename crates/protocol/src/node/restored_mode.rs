//! Restored mode: the node may have lost decisions of its owner with its disk, so it does nothing that they could forbid.
//!
//! It saves new documents and finishes open lifts. It starts no lift, makes no set-off, and sends no document that an
//! earlier run has queued.

use super::{Node, Output};
use crate::ledger::SignedHead;
use crate::storage::{RestoredMode, Write};
use crate::{LinkId, Time};

/// An invoice on another trustline waits for about four turns or transactions of this size.
const MAX_CATCH_UP_WRITES: usize = 2048;

impl Node {
    /// Returns whether the node is in restored mode.
    pub fn is_restored(&self) -> bool {
        self.restored_mode.outbox_end.is_some()
    }

    /// Returns whether the driver should read only synced links until the next write has started. After a loss every peer
    /// sends a window of entries at once, which then wait in the sockets instead of in memory.
    pub fn has_catch_up_backlog(&self) -> bool {
        self.is_catching_up()
            && self.effects.is_sync_required()
            && self.effects.get_write_count() >= MAX_CATCH_UP_WRITES
    }

    /// Returns whether the current connection of `link` has found both logs equal.
    pub fn is_synced(&self, link: LinkId) -> bool {
        self.links[link.get_index()].replica.is_synced()
    }

    /// Returns the wall clock at which the node has last entered restored mode.
    pub fn get_restored_at(&self) -> Option<Time> {
        Some(self.restored_mode.restored_at).filter(|time| *time != Time::default())
    }

    /// Enters restored mode because the stored state comes from a backup. It must precede the first connection.
    pub fn enter_restored_mode(&mut self, now: Time) {
        self.start_restored_mode(now);
        self.links.iter_mut().for_each(|state| state.replica.mark_backup_documents(&mut self.effects));
    }

    /// Leaves restored mode, and sends the documents that have waited.
    pub fn leave_restored_mode(&mut self, now: Time) {
        if self.is_restored() {
            self.set_restored_mode(RestoredMode { outbox_end: None, ..self.restored_mode });
            self.process_effects(now);
        }
    }

    /// Takes the `credential` of the [`Output::Credential`] of the peer of `link`.
    pub fn handle_credential(&mut self, link: LinkId, credential: SignedHead) {
        self.links[link.get_index()].replica.handle_credential(credential, &self.effects);
    }

    /// Takes the proof that `link` has lost entries up to `booked_at`. The mode joins the transaction of the first of
    /// them, so a crash leaves either the mode or the proof.
    pub(super) fn handle_data_loss(&mut self, now: Time, link: LinkId, booked_at: Time) {
        // A clock that was ahead must not hide later losses.
        let is_known = (booked_at..=now.shift(self.wall_clock_offset)).contains(&self.restored_mode.restored_at);
        if !is_known && !self.is_restored() {
            self.start_restored_mode(now);
            self.await_holders(now);
            self.outputs.push_back(Output::DataLoss(link));
        }
    }

    pub(super) fn start_restored_mode(&mut self, now: Time) {
        self.lifts.handle_data_loss(now);
        let outbox_end = self.links.iter().map(|state| state.replica.get_restored_end()).max().or(Some(0));
        self.set_restored_mode(RestoredMode { restored_at: now.shift(self.wall_clock_offset), outbox_end });
        self.report_late_links(now);
    }

    fn set_restored_mode(&mut self, mode: RestoredMode) {
        self.restored_mode = mode;
        self.effects.write(Write::RestoredMode(mode));
        self.apply_restored_mode();
    }

    /// Tells the lifts of a restore in an earlier run, after which some trustlines may not have caught up.
    pub(super) fn report_earlier_restore(&mut self, now: Time) {
        if let Some(restored_at) = self.get_restored_at() {
            self.lifts.handle_data_loss(restored_at.min(now));
        }
    }

    pub(super) fn apply_restored_mode(&mut self) {
        self.lifts.set_restored(self.is_restored());
        for link in self.iter_links() {
            self.links[link.get_index()].replica.set_restored(self.restored_mode.outbox_end, &mut self.effects);
            self.activate_link(link);
        }
    }
}
