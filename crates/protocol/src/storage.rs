//! What a node writes, and what it reads back.
//!
//! The driver commits each [`WriteBatch`] as one durable transaction, in order, and then calls
//! [`Node::handle_write_done`](crate::Node::handle_write_done). History stays out of memory: the core reads it
//! through an [`StorageReader`].

use std::ops::Range;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::{LiftId, LinkId, RowChanges, Time};
pub use sinbrook_ledger::{OutboxRecord, Record, Refusal, StorageReader, StoredEntry, TrustlineRecord};
use sinbrook_lift::{LiftRecord, Split};

/// One change of a store.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Write {
    /// Inserts or replaces a trustline. It may follow the first entries of that trustline within a batch.
    Trustline(LinkId, Box<TrustlineRecord>),
    /// Appends an entry, and indexes its document, if any, under each key of [`StoredEntry::get_index_items`] and for
    /// [`StorageReader::list_spellings`].
    Entry(LinkId, Box<StoredEntry>),
    /// Deletes the entries whose sequence number is above `entry_count`, with their index keys.
    Truncate {
        /// The trustline.
        link: LinkId,
        /// The number of entries to keep.
        entry_count: u64,
    },
    /// Inserts or replaces a document of the outbox, or deletes it if `record` is `None`.
    Outbox {
        /// The trustline.
        link: LinkId,
        /// The key within the trustline's outbox. Documents leave in ascending order.
        position: u64,
        /// The document.
        record: Option<Box<OutboxRecord>>,
    },
    /// Inserts or replaces an unfinished lift, or deletes it if the record is `None`.
    Lift(LiftId, Option<Box<LiftRecord>>),
    /// Keeps a refusal for the node's owner. The core does not read it back.
    Refusal(Box<Refusal>),
    /// Keeps a split for the node's owner, replacing one with the same `lift_id`. The core does not read it back.
    Split(Box<Split>),
    /// Changes the rows of a trustline's open items. They belong to the state of its record in the same batch.
    Items(LinkId, RowChanges),
    /// Deletes the refusal to which the store gave this id.
    DismissRefusal(i64),
    /// Replaces the node's [`RestoredMode`].
    RestoredMode(RestoredMode),
    /// Inserts or replaces a record. Its stamp is raised above that of the replaced one.
    Record(Box<Record>),
    /// Does the same, unless the stored record has the same stamp or a later one.
    MergeRecord(Box<Record>),
    /// Deletes the records with these keys without a trace.
    DeleteRecords(Range<String>),
}

/// Starts the key of each setting. Settings are the records that are part of the recovery record.
pub const SETTING_PREFIX: &str = "settings/";
/// The highest stamp of a setting that was converted from the files of release 0.4.0.
pub const CONVERTED_STAMP: Time = Time(2);

/// Returns the key of the record of setting `key` in `section`.
pub fn format_setting_key(section: &str, key: &str) -> String {
    format!("{SETTING_PREFIX}{section}/{key}")
}

/// Returns a key that follows all keys that start with `prefix`, and precedes all other later ones.
pub fn get_prefix_end(prefix: &str) -> String {
    format!("{prefix}{}", char::MAX)
}

/// The last time that the node has found its data to be old, and whether it still acts on that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredMode {
    /// The wall clock at that time. The loss of entries that were booked before it is known.
    pub restored_at: Time,
    /// While it is set, the node sets nothing off, and sends no document below this outbox position.
    pub outbox_end: Option<u64>,
}

/// The writes of one transaction, in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteBatch {
    /// The writes.
    pub writes: Vec<Write>,
}

/// What a node loads at start. The default value is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct StoredState {
    /// Every trustline, indexed by [`LinkId`].
    pub trustlines: Vec<TrustlineRecord>,
    /// Every outbox document with its trustline and position.
    pub outbox: Vec<(LinkId, u64, OutboxRecord)>,
    /// Every unfinished lift.
    pub lifts: Vec<(LiftId, LiftRecord)>,
    /// The last [`Write::RestoredMode`].
    pub restored_mode: RestoredMode,
}
