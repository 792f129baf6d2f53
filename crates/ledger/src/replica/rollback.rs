//! The outbox of an old disk, such as a restored backup.
//!
//! The run that followed the backup may have had a queued document refused, and its user may have issued it again under
//! another number. Sending it now would book the debt twice, so the owner decides.

use super::{Clocks, Replica};
use crate::{Effects, Rejection};

const CAUSE: &str =
    "it was queued in a restored ledger and may have been refused since; issue it again if it still applies";

impl Replica {
    /// Refuses the stored documents that are not in the log, although it has grown since they were submitted.
    pub(super) fn refuse_outdated_documents(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        for position in self.outbox.list_restored_positions(self.record.state.booked_at) {
            let result =
                self.find_saved_result(position, effects).unwrap_or_else(|| Err(Rejection::Invalid(CAUSE.into())));
            self.resolve_document(position, result, clocks, effects);
        }
    }
}
