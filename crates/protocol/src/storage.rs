//! What a node writes, and what it reads back.
//!
//! The driver commits each [`WriteBatch`] as one durable transaction, in order, and then calls
//! [`Node::handle_write_done`](crate::Node::handle_write_done). History stays out of memory: the core reads it
//! through an [`Archive`].

use serde::{Deserialize, Serialize};

use crate::identity::LiftId;
use crate::lift::{LiftRecord, Split};
use crate::trustline::{
    Document, DocumentKey, DocumentRecord, Entry, Head, Operation, Rejection, SignedHead, TrustlineState,
};
use crate::{Digest, LinkId, PublicKey, Signature, Time};

/// An entry as a store keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredEntry {
    /// Its position in the log, from 1.
    pub sequence: u64,
    /// The chain hash up to and including it.
    pub hash: Digest,
    /// The entry.
    pub entry: Entry,
    /// See [`Applied::is_held`](crate::trustline::Applied::is_held).
    pub is_held: bool,
    /// The sequencer's signature of this head. The follower keeps one with the last entry of each batch.
    pub sequencer_signature: Option<Signature>,
}

impl StoredEntry {
    /// Returns the head of the log that ends with this entry.
    pub fn get_head(&self) -> Head {
        Head { entry_count: self.sequence, hash: self.hash }
    }

    /// Returns what [`Archive::find_document`] yields for this entry, under each of its keys.
    pub fn get_index_items(&self) -> impl Iterator<Item = (DocumentKey, DocumentRecord)> {
        let document = if let Operation::Document(document) = &self.entry.operation { Some(document) } else { None };
        document.into_iter().flat_map(|document| {
            let build_record =
                || DocumentRecord { sequence: self.sequence, document: document.clone(), is_held: self.is_held };
            document.get_index_keys(self.entry.get_author()).map(move |key| (key, build_record()))
        })
    }
}

/// A trustline as a store keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrustlineRecord {
    /// The peer's identity.
    pub peer_key: PublicKey,
    /// The `host:port` that the user gave for the peer.
    pub dial_address: Option<String>,
    /// The state after the entries that are known to be durable at both ends. Stored entries beyond its head are the
    /// sequencer's unacknowledged tail, and must not be shown.
    pub state: TrustlineState,
    /// The latest head of this log that the peer signed. Once the trustline is synced, it is the head of `state`.
    pub peer_head: Option<SignedHead>,
}

/// A queued document that the trustline refused later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    /// The trustline.
    pub link: LinkId,
    /// The document.
    pub document: Document,
    /// The cause.
    pub rejection: Rejection,
    /// The wall clock at the refusal.
    pub refused_at: Time,
}

/// One change of a store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Inserts or replaces a trustline. It may follow the first entries of that trustline within a batch.
    Trustline(LinkId, Box<TrustlineRecord>),
    /// Appends an entry, and indexes its document, if any, under [`Document::get_index_keys`].
    Entry(LinkId, Box<StoredEntry>),
    /// Deletes the entries whose sequence number is above `entry_count`, with their index keys.
    Truncate {
        /// The trustline.
        link: LinkId,
        /// The number of entries to keep.
        entry_count: u64,
    },
    /// Inserts a document into the outbox, or deletes it if `document` is `None`.
    Outbox {
        /// The trustline.
        link: LinkId,
        /// The key within the trustline's outbox. Documents leave in ascending order.
        position: u64,
        /// The document.
        document: Option<Box<Document>>,
    },
    /// Inserts or replaces an unfinished lift, or deletes it if the record is `None`.
    Lift(LiftId, Option<Box<LiftRecord>>),
    /// Keeps a refusal for the node's owner. The core does not read it back.
    Refusal(Box<Refusal>),
    /// Keeps a split for the node's owner, replacing one with the same `lift_id`. The core does not read it back.
    Split(Box<Split>),
}

/// The writes of one transaction, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBatch {
    /// The writes.
    pub writes: Vec<Write>,
}

/// What a node loads at start. The default value is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    /// Every trustline, indexed by [`LinkId`].
    pub trustlines: Vec<TrustlineRecord>,
    /// Every outbox document with its trustline and position.
    pub outbox: Vec<(LinkId, u64, Document)>,
    /// Every unfinished lift.
    pub lifts: Vec<(LiftId, LiftRecord)>,
}

/// Read access to history. It must reflect every batch that was reported as done, and may reflect the one in flight.
///
/// The methods return no error: an implementation that cannot read must stop the process, like a failed sync.
pub trait Archive: Send {
    /// Returns the document that is indexed under `key` on `link`.
    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord>;
    /// Returns up to `limit` consecutive entries of `link`, starting at `first_sequence`.
    fn read_entries(&self, link: LinkId, first_sequence: u64, limit: usize) -> Vec<StoredEntry>;
}
