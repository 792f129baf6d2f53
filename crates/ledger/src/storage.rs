//! What a store keeps of a trustline, and how a replica reads it back.

use serde::{Deserialize, Serialize};

use crate::{
    Amount, BackdatedInvoices, ClockProof, Digest, Document, DocumentKey, DocumentRecord, Entry, Head, LEDGER_VERSIONS,
    LinkId, Operation, Position, PublicKey, Queue, RefusedProposal, Rejection, Row, Signature, SignedHead, Submission,
    Time, TrustlineState,
};

/// An entry as a store keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredEntry {
    /// Its position in the log, from 1.
    pub sequence: u64,
    /// The chain hash up to and including it.
    pub hash: Digest,
    /// The entry.
    pub entry: Entry,
    /// See [`Applied::is_held`](crate::Applied::is_held).
    pub is_held: bool,
    /// The sequencer's signature of this head. The follower writes one with the last entry of each batch. A store
    /// keeps at least the log's last one, and one in any [`MAX_BATCH_ENTRIES`](crate::MAX_BATCH_ENTRIES) consecutive entries.
    pub sequencer_signature: Option<Signature>,
}

impl StoredEntry {
    /// Returns the head of the log that ends with this entry.
    pub fn get_head(&self) -> Head {
        Head { entry_count: self.sequence, hash: self.hash }
    }

    /// Returns what [`StorageReader::find_document`] yields for this entry, under each of its keys.
    pub fn get_index_items(&self) -> impl Iterator<Item = (DocumentKey, DocumentRecord)> {
        self.entry.get_index_items(self.sequence, self.is_held)
    }

    /// Returns the record of the entry's document, if it has one.
    pub fn into_document_record(self) -> Option<DocumentRecord> {
        let Self { sequence, is_held, entry: Entry { booked_at, operation, .. }, .. } = self;
        let Operation::Document(document) = operation else { return None };
        Some(DocumentRecord { sequence, booked_at, document, is_held })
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
    /// The highest version of the log protocol that both ends offered on their last connection.
    pub ledger_version: u16,
    /// At the sequencer, about the highest reading of the follower's clock.
    pub clock_proof: Option<ClockProof>,
    /// What the conversion from storage format 1 found, for the node's owner.
    pub uncovered_announcements: Box<[UncoveredAnnouncement]>,
    /// At the sequencer, the invoices whose delay has started too early, oldest first.
    pub backdated_invoices: Vec<BackdatedInvoices>,
    /// At the follower, the refused documents that the log could still accept, in the order of their nonces.
    pub refused_proposals: Vec<RefusedProposal>,
}

impl TrustlineRecord {
    /// Returns the record of a trustline in `state` whose peer has not connected.
    pub fn new(peer_key: PublicKey, state: TrustlineState) -> Self {
        Self {
            peer_key,
            dial_address: None,
            state,
            peer_head: None,
            ledger_version: *LEDGER_VERSIONS.end(),
            clock_proof: None,
            uncovered_announcements: Box::default(),
            backdated_invoices: Vec::new(),
            refused_proposals: Vec::new(),
        }
    }
}

/// An open announcement of version 1 whose invoices are paid or set off, so that the upgrade ends or lowers its hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UncoveredAnnouncement {
    /// The identity of the hold.
    pub key: DocumentKey,
    /// The part of the announced amount that no open invoice covers.
    pub amount: Amount,
    /// The wall clock at the conversion.
    pub found_at: Time,
}

/// A queued document as a store keeps it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboxRecord {
    /// The document and its options.
    pub submission: Submission,
    /// The document was pending while the log was up to date, or it comes from a backup. So it is older than every
    /// entry that this disk lacks, whatever the clocks say.
    pub precedes_missing_entries: bool,
    /// A run that this disk has lost may have had it refused. It is not sent again.
    pub is_outdated: bool,
}

impl From<Document> for OutboxRecord {
    fn from(document: Document) -> Self {
        Self { submission: document.into(), precedes_missing_entries: false, is_outdated: false }
    }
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

/// A value that a store keeps for its node, outside the logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The key. Its first segment tells who uses it.
    pub key: String,
    /// When it was last changed. Of two copies, the later one prevails.
    pub stamp: Time,
    /// `None` records a deletion, so that an older copy does not undo it.
    #[serde(with = "serde_bytes")]
    pub value: Option<Vec<u8>>,
}

/// Read access to history. It must reflect every batch that was reported as done, and may reflect the one in flight.
///
/// The methods return no error: an implementation that cannot read must stop the process, like a failed sync.
pub trait StorageReader: Send {
    /// Returns the document that is indexed under `key` on `link`.
    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord>;
    /// Returns the numbers on `link` whose [`DocumentKey::get_spelling_key`] is `key`. It may include some that no
    /// entry has.
    fn list_spellings(&self, link: LinkId, key: &DocumentKey) -> Vec<String>;
    /// Returns up to `limit` consecutive entries of `link`, starting at `first_sequence`.
    fn read_entries(&self, link: LinkId, first_sequence: u64, limit: usize) -> Vec<StoredEntry>;
    /// Returns up to `limit` records whose keys are from `start` to before `end`, in the order of their keys.
    fn read_records(&self, start: &str, end: &str, limit: usize) -> Vec<Record>;
    /// Returns up to `limit` rows of `queue` on `link`, from position `from` on.
    fn read_rows(&self, link: LinkId, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)>;
}
