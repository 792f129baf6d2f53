//! The order and the encoding of the documents that come from an account's source.
//!
//! An *attestation* states that the documents before it are complete, or changes how later ones are read. So unlike other
//! documents it passes no blocked booking, and no document of its source passes it.

use super::restriction::{Restriction, is_attestation, is_booking};
use super::{Replica, SET_OFF_VERSION};
use crate::{Document, DocumentKind, Effects};

/// Returns what the numbers of the parts of a statement have in common, if `document` is one.
fn find_statement_id(document: &Document) -> Option<&str> {
    let id = document.number.rsplit_once(' ').map_or(document.number.as_str(), |(id, _)| id);
    (document.get_kind() == DocumentKind::Statement).then_some(id)
}

impl Replica {
    /// Returns whether `document` at `position` must follow an earlier one that is blocked.
    pub(super) fn follows_blocked_document(&self, position: u64, document: &Document) -> bool {
        let has_blocked = |restriction| {
            let mut earlier = self.outbox.list_restrictions(restriction, 0).take_while(|(other, _)| *other < position);
            earlier.any(|(_, pending)| pending.is_blocked)
        };
        let is_of_source =
            document.body.get_ledger_version() >= SET_OFF_VERSION && document.get_creditor(self.side).is_some();
        is_of_source && has_blocked(Restriction::BlockedAttestation)
            || is_attestation(document) && has_blocked(Restriction::BlockedBooking)
    }

    /// Returns whether the follower must have the answers to its proposals before it sends `document`. A booking among them
    /// may be blocked, and another statement changes the rows from which this one differs.
    pub(super) fn attests_proposals(&self, document: &Document) -> bool {
        let is_other_statement =
            |proposed| find_statement_id(proposed).is_some_and(|id| Some(id) != find_statement_id(document));
        is_attestation(document)
            && (self.list_proposed_submissions().map(|submission| &submission.document))
                .any(|proposed| is_booking(proposed) || is_other_statement(proposed))
    }

    /// Returns `document` as it is logged. The outbox keeps all rows of a statement, because the log may still change.
    pub(super) fn compress_document(&self, document: Document, effects: &dyn Effects) -> Document {
        if document.get_kind() != DocumentKind::Statement {
            return document;
        }
        self.get_latest_state().compress_statement(self.side, &document, &self.get_history(effects))
    }
}
