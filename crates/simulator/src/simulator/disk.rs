//! A node's durable store, in memory.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex, MutexGuard};

use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{Document, DocumentKey, DocumentRecord, Operation, Position, Queue, Row, RowTable};
use sinbrook_protocol::lift::{LiftRecord, Split};
use sinbrook_protocol::storage::{
    OutboxRecord, Record, Refusal, RestoredMode, StorageReader, StoredEntry, StoredState, TrustlineRecord, Write,
};
use sinbrook_protocol::{LinkId, wire};

/// The writes of one node that have been synced.
#[derive(Clone, Debug, Default)]
pub struct Disk {
    logs: Vec<Log>,
    document_sequences: HashMap<(LinkId, DocumentKey), u64>,
    spellings: HashMap<(LinkId, DocumentKey), Vec<String>>,
    outbox: BTreeMap<(LinkId, u64), OutboxRecord>,
    lifts: BTreeMap<LiftId, LiftRecord>,
    refusals: Vec<Refusal>,
    splits: BTreeMap<LiftId, Split>,
    records: BTreeMap<String, Record>,
    restored_mode: RestoredMode,
}

/// One trustline. Its entries are kept in their binary form, which takes a fraction of the memory.
#[derive(Clone, Debug, Default)]
struct Log {
    record: Option<Box<TrustlineRecord>>,
    entries: Vec<Box<[u8]>>,
    rows: RowTable,
}

impl Disk {
    /// Returns the entries of `link` from `first_sequence` on, including an unacknowledged tail.
    pub fn read_entries(&self, link: LinkId, first_sequence: u64) -> impl Iterator<Item = StoredEntry> {
        let entries = self.logs.get(link.get_index()).map_or(&[][..], |log| &log.entries);
        let entries = entries.get(first_sequence as usize - 1..).unwrap_or_default();
        entries.iter().map(|bytes| wire::decode(bytes).expect("the disk holds encoded entries"))
    }

    /// Returns the document that is indexed under `key` on `link`.
    pub fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord> {
        let sequence = *self.document_sequences.get(&(link, key.clone()))?;
        self.read_entries(link, sequence).next()?.into_document_record()
    }

    /// Returns the queued documents that were refused later.
    pub fn get_refusals(&self) -> &[Refusal] {
        &self.refusals
    }

    /// Returns the splits that the node has reported to its owner.
    pub fn get_splits(&self) -> impl Iterator<Item = &Split> {
        self.splits.values()
    }

    /// Returns the documents in the outbox.
    pub fn get_outbox(&self) -> impl Iterator<Item = (LinkId, &Document)> {
        self.outbox.iter().map(|(&(link, _), record)| (link, &record.submission.document))
    }

    /// Returns the records by key.
    pub fn get_records(&self) -> &BTreeMap<String, Record> {
        &self.records
    }

    /// Returns the number of unfinished lifts.
    pub fn get_lift_count(&self) -> usize {
        self.lifts.len()
    }

    pub(super) fn load_stored_state(&self) -> StoredState {
        let load_record = |log: &Log| *log.record.clone().expect("a batch writes the record of each link that it uses");
        StoredState {
            trustlines: self.logs.iter().map(load_record).collect(),
            outbox: self.outbox.iter().map(|(&(link, position), record)| (link, position, record.clone())).collect(),
            lifts: self.lifts.iter().map(|(lift_id, record)| (*lift_id, record.clone())).collect(),
            restored_mode: self.restored_mode,
        }
    }

    /// Makes `write` durable.
    pub fn apply_write(&mut self, write: Write) {
        match write {
            Write::Trustline(link, record) => self.get_log_mut(link).record = Some(record),
            Write::Entry(link, stored) => self.append_entry(link, &stored),
            Write::Items(link, changes) => self.get_log_mut(link).rows.apply_changes(changes),
            Write::Truncate { link, entry_count } => {
                self.get_log_mut(link).entries.truncate(entry_count as usize);
                self.document_sequences.retain(|(other, _), sequence| *other != link || *sequence <= entry_count);
            }
            Write::Outbox { link, position, record: Some(record) } => {
                self.outbox.insert((link, position), *record);
            }
            Write::Outbox { link, position, record: None } => drop(self.outbox.remove(&(link, position))),
            Write::Lift(lift_id, Some(record)) => drop(self.lifts.insert(lift_id, *record)),
            Write::Lift(lift_id, None) => drop(self.lifts.remove(&lift_id)),
            Write::Refusal(refusal) => self.refusals.push(*refusal),
            Write::DismissRefusal(index) => drop(self.refusals.remove(index as usize)),
            Write::RestoredMode(mode) => self.restored_mode = mode,
            Write::Record(mut record) => {
                record.stamp =
                    self.records.get(&record.key).map_or(record.stamp, |old| old.stamp.shift(1).max(record.stamp));
                self.records.insert(record.key.clone(), *record);
            }
            Write::MergeRecord(record)
                if self.records.get(&record.key).is_some_and(|old| old.stamp >= record.stamp) => {}
            Write::MergeRecord(record) => drop(self.records.insert(record.key.clone(), *record)),
            Write::DeleteRecords(keys) => self.records.extract_if(keys, |_, _| true).for_each(drop),
            Write::Split(split) => drop(self.splits.insert(split.lift_id, *split)),
        }
    }

    fn append_entry(&mut self, link: LinkId, stored: &StoredEntry) {
        let entries = &mut self.get_log_mut(link).entries;
        assert_eq!(stored.sequence, entries.len() as u64 + 1, "an entry must be written at the end of its log");
        entries.push(wire::encode(stored).as_slice().into());
        if let Operation::Document(document) = &stored.entry.operation {
            if let Some(key) = document.get_key(stored.entry.get_author()).get_spelling_key() {
                self.spellings.entry((link, key)).or_default().push(document.number.clone());
            }
            for key in document.get_index_keys(stored.entry.get_author()) {
                let earlier = self.document_sequences.insert((link, key), stored.sequence);
                assert_eq!(earlier, None, "the key of a document is unique, as in SQLite: {document:?}");
            }
        }
    }

    fn get_log_mut(&mut self, link: LinkId) -> &mut Log {
        if self.logs.len() <= link.get_index() {
            self.logs.resize_with(link.get_index() + 1, Log::default);
        }
        &mut self.logs[link.get_index()]
    }
}

/// A [`Disk`] that its host writes and its node reads.
#[derive(Clone, Debug, Default)]
pub struct SharedDisk(Arc<Mutex<Disk>>);

impl SharedDisk {
    /// Returns the disk, for exclusive access.
    pub fn lock(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().expect("a panic ends the simulation")
    }
}

impl StorageReader for SharedDisk {
    fn find_document(&self, link: LinkId, key: &DocumentKey) -> Option<DocumentRecord> {
        self.lock().find_document(link, key)
    }

    fn list_spellings(&self, link: LinkId, key: &DocumentKey) -> Vec<String> {
        self.lock().spellings.get(&(link, key.clone())).cloned().unwrap_or_default()
    }

    fn read_entries(&self, link: LinkId, first_sequence: u64, limit: usize) -> Vec<StoredEntry> {
        self.lock().read_entries(link, first_sequence).take(limit).collect()
    }

    fn read_records(&self, start: &str, end: &str, limit: usize) -> Vec<Record> {
        self.lock()
            .records
            .range(start.to_owned()..end.to_owned())
            .take(limit)
            .map(|(_, record)| record.clone())
            .collect()
    }

    fn read_rows(&self, link: LinkId, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.lock().logs.get(link.get_index()).map(|log| log.rows.read_rows(queue, from, limit)).unwrap_or_default()
    }
}
