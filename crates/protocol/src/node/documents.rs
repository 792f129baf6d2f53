//! What the node's owner can ask about documents, and can take back.

use sinbrook_ledger::{
    Amount, Document, DocumentKey, DocumentKind, DocumentRecord, Effects, LinkId, PendingView, Side,
};

use super::Node;
use crate::storage::{Refusal, Write};

/// The memory of all outboxes: about 950,000 invoices. Two snapshots of them fit a holder's quota.
pub(super) const MAX_OUTBOX_BYTES: usize = 384 << 20;

impl Node {
    /// Keeps the outboxes small enough for a start of a process that may allocate `memory_bytes`.
    pub fn set_memory_limit(&mut self, memory_bytes: usize) {
        self.effects.max_outbox_bytes = MAX_OUTBOX_BYTES.min(memory_bytes / 8 * 3);
    }

    /// Counts the memory of the outboxes again if its upper bound has reached the limit.
    pub(super) fn update_outbox_bytes(&mut self) {
        if self.effects.are_outboxes_full() {
            self.effects.outbox_bytes = self.links.iter().map(|link| link.replica.count_outbox_bytes()).sum();
        }
    }

    /// Returns a document of the log of `link`, which the peer may not have confirmed yet.
    pub fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord> {
        self.effects.find_document(link, key)
    }

    /// See [`Replica::match_spelling`](sinbrook_ledger::Replica::match_spelling).
    pub fn match_spelling(&self, link: LinkId, creditor: Option<Side>, number: &mut String) {
        self.links[link.get_index()].replica.match_spelling(creditor, number, &self.effects);
    }

    /// See [`Replica::find_own_document`](sinbrook_ledger::Replica::find_own_document).
    pub fn find_own_document(&self, link: LinkId, document: &Document) -> Option<DocumentRecord> {
        self.links[link.get_index()].replica.find_own_document(document, &self.effects)
    }

    /// See [`Replica::is_log_complete`](sinbrook_ledger::Replica::is_log_complete).
    pub fn is_log_complete(&self, link: LinkId) -> bool {
        self.links[link.get_index()].replica.is_log_complete()
    }

    /// Returns whether the peer of `link` may show entries as saved that this sequencer has not seen acknowledged.
    pub fn has_unconfirmed_entries(&self, link: LinkId) -> bool {
        let replica = &self.links[link.get_index()].replica;
        replica.get_latest_state().head != replica.record.state.head
    }

    /// See [`Replica::store_documents`](sinbrook_ledger::Replica::store_documents).
    pub fn store_documents(&mut self, link: LinkId) {
        self.links[link.get_index()].replica.store_documents(&mut self.effects);
    }

    /// Returns the documents of `link` that are not saved yet, in order, with what they wait for.
    pub fn list_outbox(&self, link: LinkId) -> impl Iterator<Item = PendingView<'_>> {
        self.links[link.get_index()].replica.list_outbox()
    }

    /// Returns the document of `link` with that identity if it is not saved yet.
    pub fn find_pending_document(&self, link: LinkId, kind: DocumentKind, number: &str) -> Option<PendingView<'_>> {
        self.links[link.get_index()].replica.find_pending_document(kind, number)
    }

    /// Returns the pending document of `link` that a submission of `document` repeats or conflicts with.
    pub fn find_pending_match(&self, link: LinkId, document: &Document) -> Option<PendingView<'_>> {
        self.links[link.get_index()].replica.find_pending_match(document)
    }

    /// Returns what this node's hold with `number` still covers.
    pub fn get_hold_amount(&self, link: LinkId, number: &str) -> Amount {
        self.links[link.get_index()].replica.get_hold_amount(number, &self.effects)
    }

    /// Deletes `refusal`, to which the store gave `id`.
    pub fn dismiss_refusal(&mut self, id: i64, refusal: &Refusal) {
        self.effects.write(Write::DismissRefusal(id));
        self.record_dismissal(refusal);
    }
}
