//! The records of the store: the owner's settings, and what the node keeps for itself.

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Node;
use crate::storage::{Record, Write, format_setting_key, get_prefix_end};
use crate::{Time, wire};

/// How many records one read of the archive returns.
pub(super) const PAGE_RECORD_COUNT: usize = 256;

impl Node {
    /// Sets the owner's setting `key` of `section` to `value`, or deletes it. It joins the transaction of the documents
    /// that are submitted in the same turn, and is part of the recovery record.
    pub fn write_setting(&mut self, now: Time, section: &str, key: &str, value: Option<Vec<u8>>) {
        self.write_record(Record {
            key: format_setting_key(section, key),
            stamp: now.shift(self.wall_clock_offset),
            value,
        });
    }

    /// Stores `record`. Later frames, replies and barriers wait for it.
    pub fn write_record(&mut self, record: Record) {
        self.effects.write(Write::Record(Box::new(record)));
    }

    /// Stores `record` with the next transaction, which the next barrier makes due, because an answer may show it.
    pub fn write_visible_record(&mut self, record: Record) {
        self.write_state.has_visible_record = true;
        self.write_deferred_record(record);
    }

    /// Stores `record` with the next transaction. A crash may lose it.
    pub fn write_deferred_record(&mut self, record: Record) {
        self.effects.write_deferred(Write::Record(Box::new(record)));
    }

    /// Does the same for the encoded `value`. A caller that depends on it must require a sync.
    pub(super) fn write_value(&mut self, key: String, value: &impl Serialize) {
        self.write_deferred_record(Record { key, stamp: Time::default(), value: Some(wire::encode(value)) });
    }

    /// Deletes the records whose key starts with `prefix` with the next transaction.
    pub(super) fn delete_records(&mut self, prefix: String) {
        let end = get_prefix_end(&prefix);
        self.effects.write_deferred(Write::DeleteRecords(prefix..end));
    }

    /// Returns the durable record with `key`.
    pub(super) fn find_record(&self, key: &str) -> Option<Record> {
        self.effects.archive.read_records(key, &format!("{key}\0"), 1).pop()
    }

    /// Returns what [`Self::write_value`] has stored under `key`, once it is durable.
    pub(super) fn find_value<T: DeserializeOwned>(&self, key: &str) -> Option<T> {
        wire::decode(&self.find_record(key)?.value?).ok()
    }

    /// Returns the rest of the key and the value of each durable record whose key starts with `prefix`.
    pub(super) fn list_values(&self, prefix: &str) -> Vec<(String, Vec<u8>)> {
        let records = self.effects.archive.read_records(prefix, &get_prefix_end(prefix), usize::MAX);
        records.into_iter().filter_map(|record| Some((record.key[prefix.len()..].into(), record.value?))).collect()
    }
}
