//! The outbox of an old disk, such as a restored backup.
//!
//! The run that followed the backup may have had a queued document refused, and its user may have issued it again under
//! another number. Sending it now would book the debt twice, so the owner decides. That run may also have withdrawn it.

use super::{Clocks, Replica};
use crate::{Effects, Rejection, Time};

const CAUSE: &str =
    "it was queued in a restored ledger and may have been refused since; issue it again if it still applies";

impl Replica {
    /// Keeps the documents below outbox position `end` from being sent, and resumes the others. Pausing must precede
    /// the first connection.
    pub fn pause_documents(&mut self, end: u64) {
        self.outbox.pause_documents(end);
    }

    /// Repeats an earlier run's withdrawal at outbox `position` before the first connection, since the disk may be
    /// older than that. No later document gets that position.
    pub fn repeat_withdrawal(&mut self, position: u64, effects: &mut dyn Effects) {
        self.outbox.advance_position(Time(position as i64).shift(1));
        let _not_queued = self.withdraw_document(position, true, effects);
    }

    /// Resolves the paused documents that the synced log has. The peer cannot have the others.
    pub(super) fn check_paused_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        for position in self.outbox.list_restored_positions() {
            let Some(pending) = self.outbox.get_mut(position).filter(|pending| pending.is_paused) else { continue };
            pending.may_be_logged = false;
            if let Some(result) = self.find_saved_result(position, effects) {
                self.resolve_document(position, result, clocks, effects);
            }
        }
    }

    /// Refuses the stored documents that are not in the log, although it has grown since they were submitted. If the
    /// clock has stepped back behind a submission or behind the log, their order is unknown.
    pub(super) fn refuse_outdated_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        let recent_times = self.record.state.booked_at..=clocks.wall_time;
        let has_advanced = self.record.state.booked_at > self.loaded_booked_at;
        let mut positions = self.outbox.list_restored_positions();
        positions.retain(|&position| !has_advanced || !recent_times.contains(&Time(position as i64)));
        for position in positions {
            let result =
                self.find_saved_result(position, effects).unwrap_or_else(|| Err(Rejection::Invalid(CAUSE.into())));
            self.resolve_document(position, result, clocks, effects);
        }
    }
}
