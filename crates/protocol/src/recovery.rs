//! The recovery record: what a node stores with its partners, and the messages that carry it.
//!
//! Up to three *holders* each keep a sequence of encrypted [`Segment`]s. Every partner keeps a small encrypted
//! [`Locator`], which names the holders. Merging a segment is idempotent and the later value prevails, so a holder that
//! replays or reorders segments achieves no more than one that withholds them.

use std::time::Duration;

use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use chacha20poly1305::{XChaCha20Poly1305, XNonce};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::ledger::encoding::deserialize_bounded;
use crate::ledger::{Entry, Head, SignedHead};
use crate::storage::{OutboxRecord, Record};
use crate::{Digest, PublicKey, Signature, Signer, Time};
use sinbrook_ledger::encoding;

/// The most holders of one record.
pub const MAX_HOLDER_COUNT: usize = 3;
/// The first ledger version whose nodes know [`RecoveryMessage`].
pub(crate) const RECOVERY_VERSION: u16 = 7;
/// The first one with [`RecoveryMessage::DeferredStore`].
pub(crate) const DEFERRED_STORE_VERSION: u16 = 11;
/// The largest sealed [`Locator`].
pub const MAX_LOCATOR_BYTES: usize = 32 << 10;
/// The largest sealed [`Segment`]. It fits into a frame beside others of the usual size.
pub(crate) const MAX_SEGMENT_BYTES: usize = 3 << 20;
/// The most segments in one [`RecoveryMessage::Segments`].
pub(crate) const MAX_FETCHED_SEGMENTS: usize = 256;
/// How long new entries wait for an upload among the changes, which the next snapshot replaces. All entries of that time
/// share it, and an idle node has none. `journal/recent-entries.md` has the cost.
pub const RECENT_UPLOAD_DELAY: Duration = Duration::from_secs(2);
/// How long they wait for a segment that the holder keeps for good.
pub const LOG_UPLOAD_DELAY: Duration = Duration::from_mins(5);

/// The section of the settings that has the driver's addresses of each peer, by its key.
pub const ADDRESS_SECTION: &str = "addresses";
/// The section with the driver's decisions about the keys of each peer, by trustline.
pub const PEER_KEY_SECTION: &str = "contacts/peer_keys";
/// Starts the key of the local record of the last segment that each holder was sent.
pub const PROGRESS_PREFIX: &str = "local/progress/";
/// Starts the key of each segment that a node holds.
pub const SEGMENT_PREFIX: &str = "held/segment/";
/// Starts the key of the record of their sizes, for each owner.
pub const ACCOUNT_PREFIX: &str = "held/account/";
/// The local record with the encoded [`Locator`], without its `bootstrap`.
pub const LOCATOR_KEY: &str = "local/locator";
/// The local record in which the driver lists the first keys of the firm's relays.
pub const RELAYS_KEY: &str = "local/relays";
/// The local record that makes the next start enter restored mode.
pub const RESTORE_KEY: &str = "local/must-restore";
/// The local record that makes a restored node take a log only from the other end, if that is connected or had a conflict.
pub const IGNORED_LOGS_KEY: &str = "local/ignored-logs";
/// The local record of a restore whose list of holders comes from a partner or a backup, so that it may have grown since.
/// If no partner can dial the firm, the new holders never answer, so a list with vacancies needs the owner's confirmation.
pub const OLD_LOCATOR_KEY: &str = "local/old-locator";
/// The local record with the bytes of the signing key that the import of a moved firm has made. The firm may have run
/// under the previous key after its export, so such segments count.
pub const MOVED_KEY: &str = "local/moved";
/// The section that names each withdrawn or refused document of the outbox as `trustline/position`.
pub const ENDED_SECTION: &str = "ended_documents";
/// The value for a withdrawn document in [`ENDED_SECTION`] starts with this.
pub const WITHDRAWN: &[u8] = b"withdrawn";

const NONCE_BYTES: usize = 24;

/// What the driver decides about the recovery record of one run.
#[derive(Clone, Debug, Default)]
pub struct RecoveryOptions {
    /// How many partners store the record, up to [`MAX_HOLDER_COUNT`].
    pub holder_count: usize,
    /// See [`Locator::bootstrap`].
    pub bootstrap: String,
}

/// How far a node's record is stored.
#[derive(Clone, Debug)]
pub struct RecoveryStatus {
    /// The partners that store it.
    pub holders: Vec<HolderStatus>,
    /// The node compares no log until it has heard its holders.
    pub is_waiting: bool,
    /// The time of the newest record from which this disk has recovered.
    pub recovered_until: Option<Time>,
}

/// One holder in a [`RecoveryStatus`].
#[derive(Clone, Copy, Debug)]
pub struct HolderStatus {
    /// Its first key.
    pub peer_key: PublicKey,
    /// The time of the last complete record that it has confirmed.
    pub stored_at: Option<Time>,
    /// It is connected, and has the current settings and outbox.
    pub is_current: bool,
    /// It takes no further entries.
    pub is_log_quota_used: bool,
}

/// A message between the owner of a record and a partner.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecoveryMessage {
    /// The first message in each direction: what the sender stores for the receiver.
    Inventory {
        /// The sealed [`Locator`].
        locator: Option<ByteBuf>,
        /// The stamp of the last segment.
        last_stamp: Option<Time>,
        /// It has room for segments with entries.
        accepts_logs: bool,
    },
    /// Replaces the sealed [`Locator`]. It has no answer.
    Locator(ByteBuf),
    /// Appends a sealed [`Segment`]. The owner sends the next one after the answer.
    Store(SegmentHeader, ByteBuf),
    /// The segment is durable.
    Stored {
        /// See [`RecoveryMessage::Inventory`].
        accepts_logs: bool,
    },
    /// The segment exceeds a quota.
    Refused,
    /// Asks for the segments that follow those sent on this connection.
    Fetch,
    /// The next segments, those with entries last. An empty list ends the record.
    Segments(#[serde(deserialize_with = "deserialize_bounded::<_, _, MAX_FETCHED_SEGMENTS>")] Vec<ByteBuf>),
    /// Deletes all segments.
    Discard,
    /// The sender has lost its disk since it last compared this trustline's log. It precedes that comparison.
    LostDisk,
    /// The sender has told its owner at this time that the trustline may have lost entries. It needs ledger version 9.
    LostEntries(Time),
    /// A [`Self::Store`] that nothing waits for, so a busy holder may write it with a later transaction. It needs ledger
    /// version 11.
    DeferredStore {
        /// See [`Self::Store`].
        header: SegmentHeader,
        /// The sealed [`Segment`].
        bytes: ByteBuf,
        /// False for a segment with only recent entries. The holder then also drops it silently beyond its quota.
        needs_answer: bool,
    },
}

impl RecoveryMessage {
    /// Returns the header of the segment that this message stores, if any.
    pub fn find_header(&self) -> Option<SegmentHeader> {
        match self {
            Self::Store(header, _) | Self::DeferredStore { header, .. } => Some(*header),
            _ => None,
        }
    }

    /// Returns the size of the sealed content.
    pub(crate) fn count_bytes(&self) -> usize {
        match self {
            Self::Inventory { locator: Some(bytes), .. }
            | Self::Locator(bytes)
            | Self::Store(_, bytes)
            | Self::DeferredStore { bytes, .. } => bytes.len(),
            Self::Segments(segments) => segments.iter().map(|bytes| bytes.len()).sum(),
            _ => 0,
        }
    }
}

/// What a holder learns of a segment besides its size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SegmentHeader {
    /// The owner's wall clock, raised as far as needed to increase with each segment.
    pub stamp: Time,
    /// It has only entries, and no snapshot replaces it.
    pub is_log: bool,
    /// It is the first segment of a snapshot of everything but the entries in such segments.
    pub starts_snapshot: bool,
    /// It is the last one, so the holder deletes what precedes the first.
    pub ends_snapshot: bool,
    /// The holder first deletes all segments with entries, which the owner cannot use.
    pub discards_logs: bool,
}

/// One upload.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub header: SegmentHeader,
    pub items: Vec<Item>,
}

/// A part of a [`Segment`]. The key is that of a trustline's peer.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Item {
    Setting(Record),
    /// A trustline, with the address that the user gave and the last head that the peer signed.
    Trustline(PublicKey, Option<String>, Option<SignedHead>),
    /// A position of the outbox, and its document unless that has left.
    Outbox(PublicKey, u64, Option<OutboxRecord>),
    Entries(PublicKey, LogPart),
}

/// Consecutive confirmed entries.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogPart {
    /// The head that they follow.
    pub start: Head,
    /// Each entry with its [`StoredEntry::sequencer_signature`](crate::storage::StoredEntry::sequencer_signature).
    pub entries: Vec<(Entry, Option<Signature>)>,
    /// The peer's signature of the head after them, if the owner had it.
    pub peer_head: Option<SignedHead>,
}

impl LogPart {
    /// Returns the head after the entries.
    pub fn get_end(&self) -> Head {
        self.entries.iter().fold(self.start, |head, (entry, _)| head.chain_entry(entry))
    }
}

/// What a new computer needs to reach the holders.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Locator {
    /// When the list of holders last changed. The later list prevails.
    pub changed_at: Time,
    /// The first key of each holder, with the address that the user gave.
    pub holders: Vec<(PublicKey, Option<String>)>,
    /// The holders' settings in [`ADDRESS_SECTION`] and [`PEER_KEY_SECTION`].
    pub settings: Vec<Record>,
    /// The driver's text from which it can create a data directory.
    pub bootstrap: String,
}

/// Encrypts and authenticates a firm's record. It derives from the current private key.
pub struct RecoveryKey([u8; 32]);

impl RecoveryKey {
    /// Derives the key of the firm that has `signer`.
    pub fn new(signer: &dyn Signer) -> Self {
        let [first, second] = [b"sinbrook recovery 1", b"sinbrook recovery 2"].map(|label| signer.authenticate(label));
        Self(Digest::compute(&[&first.0, &second.0]).0)
    }

    /// Encrypts `value` for `context`. The nonce is a keyed hash of both, so no rollback can reuse it for other content.
    pub(crate) fn seal(&self, context: &[u8], value: &impl Serialize) -> ByteBuf {
        let plaintext = encoding::encode(value);
        let digest = Digest::compute(&[b"nonce", &self.0, &Digest::compute(&[context]).0, &plaintext]);
        let nonce: [u8; NONCE_BYTES] = std::array::from_fn(|index| digest.0[index]);
        let ciphertext = self.build_cipher().encrypt(&nonce.into(), Payload { msg: &plaintext, aad: context });
        [&nonce[..], &ciphertext.expect("a segment is far below the cipher's limit")].concat().into()
    }

    /// Decrypts the result of [`Self::seal`] with the same `context`. Anything else yields `None`.
    pub(crate) fn open<T: DeserializeOwned>(&self, context: &[u8], bytes: &[u8]) -> Option<T> {
        let (nonce, ciphertext) = bytes.split_first_chunk::<NONCE_BYTES>()?;
        let plaintext = self.build_cipher().decrypt(&XNonce::from(*nonce), Payload { msg: ciphertext, aad: context });
        encoding::decode(&plaintext.ok()?).ok()
    }

    /// Decrypts a locator that a partner has returned.
    pub fn open_locator(&self, bytes: &[u8]) -> Option<Locator> {
        self.open(&[], bytes)
    }

    /// Decrypts a segment that `holder` stores. Returns the peer's key and the first and last head of each run of entries.
    pub fn list_log_parts(&self, holder: PublicKey, bytes: &[u8]) -> Vec<(PublicKey, [Head; 2])> {
        let find_part = |item| match item {
            Item::Entries(peer_key, part) => Some((peer_key, [part.start, part.get_end()])),
            _ => None,
        };
        self.open::<Segment>(&holder.0, bytes)
            .into_iter()
            .flat_map(|segment| segment.items)
            .filter_map(find_part)
            .collect()
    }

    fn build_cipher(&self) -> XChaCha20Poly1305 {
        XChaCha20Poly1305::new(&self.0.into())
    }
}

#[cfg(test)]
mod tests;
