//! What a [`Replica`](crate::Replica) asks of the node around it.
//!
//! State in memory runs ahead of the disk. That is safe because whatever depends on a write goes through
//! [`Effects::emit_when_durable`].

use crate::{
    Amount, DocumentKey, DocumentRecord, DocumentState, LedgerMessage, LiftId, LinkId, Operation, OutboxRecord,
    Outcome, Position, Queue, Refusal, RequestId, Reservation, Row, RowChanges, SignedHead, Signer, StoredEntry,
    SubmitError, Time,
};

/// One connection of a link. An effect for an earlier connection is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionId {
    /// The trustline.
    pub link: LinkId,
    /// The number of earlier connections in this run.
    pub generation: u32,
}

/// What new lifts may reserve on a trustline. At most one of `payable` and `receivable` is above zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Debts {
    /// What this node owes the peer.
    pub payable: Amount,
    /// What the peer owes this node.
    pub receivable: Amount,
    /// What this node may restore of its own debt, in addition to cancelling `receivable`.
    pub restorable_payable: Amount,
    /// What the peer may restore of its debt, in addition to cancelling `payable`.
    pub restorable_receivable: Amount,
    /// Whether a later lift may undo what one cancels or restores now.
    pub is_correctable: bool,
    /// How much more this node may owe the peer once the open reservations have committed.
    pub available_credit: Amount,
}

/// What happened to a reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReservationStage {
    /// It was opened, which lowered the edge's debt.
    Reserved,
    /// It was committed, which left the edge's debt as it was.
    Committed,
    /// It was aborted, which restored the edge's debt.
    Aborted,
}

/// Something that a replica asks of its node, or reports to it.
#[derive(Debug)]
pub enum LedgerEffect {
    /// Answer a submitted document.
    Reply(RequestId, Result<DocumentState, SubmitError>),
    /// The stored document at this outbox position is refused. If [`Effects::has_holders`], call
    /// [`Replica::list_refusal`](crate::Replica::list_refusal) once the loss of this disk cannot undo that.
    Refused(u64, Box<Refusal>),
    /// The same for a document that was never stored, but of which a holder may have a copy. Answer these requests with
    /// the rejection once all writes are durable.
    RefusedAtOnce(u64, Box<Refusal>, Vec<RequestId>),
    /// Send a message.
    Send(ConnectionId, LedgerMessage),
    /// The follower's log is durable, so it can announce its head.
    SendHello(ConnectionId),
    /// End the connection, so that the next one repeats the catch-up.
    Reconnect(ConnectionId),
    /// The outbox may have more documents than one turn has sent.
    ResumeSending(ConnectionId),
    /// Both ends have the same log.
    Synced(ConnectionId),
    /// The peer sees an entry before any later message from this node, so loop detection may act on it. The flag is set if
    /// the entry is an invoice.
    Debts(ConnectionId, Debts, Option<(Reservation, ReservationStage)>, bool),
    /// The result of [`Replica::is_clearing_paused`](crate::Replica::is_clearing_paused) or the currency may have changed.
    HoldsChanged(LinkId),
    /// Both ends have a `reserve` entry. The flag is set if this end must abort it, as judged at that entry, because a later
    /// one of the same batch may save the hold that it has passed.
    Reserved(LinkId, Reservation, bool),
    /// Both ends have a `settle` entry with this sequence number.
    Settled(LinkId, Reservation, u64, Outcome),
    /// The sequencer refused this node's reservation.
    ReserveRefused(LinkId, LiftId),
    /// Return this signature to the follower, which has lost the entries that it covers.
    SendCredential(ConnectionId, SignedHead),
    /// This node has signed entries up to this booking time, and its disk lacks them.
    DataLoss(LinkId, Time),
    /// A copy of this node has signed entries while this process was paused or cut off.
    CopyDetected,
}

/// The node's key, store and effect queue, which all of its replicas share.
pub trait Effects {
    /// Returns the node's private key operations.
    fn get_signer(&self) -> &dyn Signer;
    /// Returns the currency of the amounts that the node's users give, if it is set.
    fn get_currency(&self) -> Option<&str>;
    /// Returns whether partners store a copy of the outbox, which could return a refused document.
    fn has_holders(&self) -> bool;
    /// Returns whether the outboxes of all trustlines have reached their share of the node's memory.
    fn are_outboxes_full(&self) -> bool;
    /// Emits `effect` at once.
    fn emit(&mut self, effect: LedgerEffect);
    /// Emits `effect` once every write that effects wait for is durable.
    fn emit_when_durable(&mut self, effect: LedgerEffect);
    /// Makes the writes so far due at once, and makes later effects wait for them.
    fn require_sync(&mut self);
    /// Does the same for an entry of a synced trustline, but may delay the write of a lift's entry.
    fn require_paced_sync(&mut self, operation: &Operation);
    /// Adds an entry that later effects wait for. The caller makes it due.
    fn write_entry(&mut self, link: LinkId, stored: StoredEntry);
    /// Deletes the entries of `link` after the first `entry_count`. `index_keys` are the keys of their documents.
    fn truncate_log(&mut self, link: LinkId, entry_count: u64, index_keys: Vec<DocumentKey>);
    /// Inserts or replaces a document of the stored outbox. Later effects wait for it.
    fn write_queued_document(&mut self, link: LinkId, position: u64, record: OutboxRecord);
    /// Deletes a document from the stored outbox with the next transaction. A crash may lose that without harm.
    fn delete_queued_document(&mut self, link: LinkId, position: u64);
    /// Keeps a refusal for the node's owner. Later effects wait for it.
    fn write_refusal(&mut self, refusal: Refusal);
    /// Looks up a document among all entries that were written, durable or not.
    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord>;
    /// Does the same for [`StorageReader::list_spellings`](crate::Archive::list_spellings).
    fn list_spellings(&self, link: LinkId, key: &DocumentKey) -> Vec<String>;
    /// Reads up to `limit` durable entries.
    fn read_entries(&self, link: LinkId, first_sequence: u64, limit: usize) -> Vec<StoredEntry>;
    /// Adds the changed rows of open items to the transaction that is about to start.
    fn write_rows(&mut self, link: LinkId, changes: RowChanges);
    /// Reads up to `limit` rows of open items that were written, durable or not.
    fn read_rows(&self, link: LinkId, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)>;
}
