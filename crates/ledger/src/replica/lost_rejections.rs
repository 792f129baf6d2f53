//! The rejections that a reset has lost, which a follower derives from the entries of its catch-up.
//!
//! If the log has a proposal of the previous connection, the sequencer has answered the documents before it. Sent
//! again, a rejected one would follow that proposal, and could be saved out of order.

use super::{Clocks, Replica};
use crate::{DocumentKind, Effects, Entry, History, Operation, Origin, Rejection, TrustlineState};

/// What the entries of one batch show.
#[derive(Default)]
pub(super) struct LostRejections {
    /// The outbox position that follows the last proposal among those entries.
    next_position: u64,
    /// Of the states before the sequencer's entries since that proposal, the one with the least room for an invoice. It has
    /// answered the next documents in one of them, or in the current state.
    tightest_state: Option<TrustlineState>,
    /// By outbox position, the causes that the state just before a proposal gives.
    current: Vec<(u64, Rejection)>,
    /// The causes that only `tightest_state` gives.
    earlier: Vec<(u64, Rejection)>,
}

impl LostRejections {
    /// Takes the next `entry`, before it is applied to the state of `replica`.
    pub fn inspect_entry(&mut self, replica: &Replica, entry: &Entry, history: &mut dyn History) {
        let (outbox, state) = (&replica.outbox, &replica.record.state);
        if replica.is_synced() || outbox.get_documents().len() < 2 {
            return;
        }
        let (Origin::Follower { .. }, Operation::Document(document)) = (entry.origin, &entry.operation) else {
            let get_room = |state: &TrustlineState| {
                let debtor = replica.side.get_opposite();
                state.get_limit(debtor) - state.get_debt(debtor) + state.sum_reservations(replica.side).locked
            };
            if self.tightest_state.as_ref().is_none_or(|tightest| get_room(state) < get_room(tightest)) {
                self.tightest_state = Some(state.clone());
            }
            return;
        };
        let tightest_state = self.tightest_state.take();
        // Another document may only repeat an entry of long ago.
        let proposed = (outbox.list_matches(document.get_kind(), &document.number))
            .find(|(position, pending)| *position >= self.next_position && pending.record.precedes_missing_entries);
        let Some((end, _)) = proposed else { return };
        let passed = outbox.list_range(std::mem::replace(&mut self.next_position, end + 1)..end);
        for (position, pending) in passed {
            if !pending.may_be_logged || pending.is_paused || pending.record.is_outdated {
                continue;
            }
            let document = pending.get_document();
            if let Err(rejection) = replica.try_document(state, document, history) {
                self.current.push((position, rejection));
            } else if document.get_kind() == DocumentKind::Invoice && !pending.was_blocked {
                // An invoice names no document, so the later ones in `history` do not change its result.
                let rejection =
                    tightest_state.as_ref().and_then(|state| replica.try_document(state, document, history).err());
                let over_limit = rejection.filter(|rejection| matches!(rejection, Rejection::OverLimit { .. }));
                self.earlier.extend(over_limit.map(|rejection| (position, rejection)));
            }
        }
    }
}

impl Replica {
    /// Applies the `rejections` of a batch that has been accepted.
    pub(super) fn handle_lost_rejections(
        &mut self,
        rejections: LostRejections,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) {
        for (position, rejection) in rejections.current {
            self.handle_document_rejection(position, rejection, clocks, effects);
        }
        // An earlier run may have been told to wait instead, and have proposed the document again.
        self.delayed_rejections.extend(rejections.earlier);
    }

    /// Applies the rejections that had to wait for the whole log, which may have their documents.
    pub(super) fn handle_delayed_rejections(&mut self, clocks: Clocks, effects: &mut dyn Effects) {
        for (position, rejection) in std::mem::take(&mut self.delayed_rejections) {
            self.handle_document_rejection(position, rejection, clocks, effects);
        }
    }
}
