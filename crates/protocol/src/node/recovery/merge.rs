//! Adds the queued documents, the refusals and the splits of all fetched records to those of the disk.
//!
//! No record is preferred for its stamp: a holder that lags has the latest one, and clocks can be wrong.

use std::collections::BTreeMap;

use serde_json::Value;

use super::RECOVERED_UNTIL_KEY;
use super::download::CONFLICT_SECTION;
use super::endings::{Ending, Endings, hash_number, parse_ending_key};
use crate::lift::Split;
use crate::node::{DisconnectReason, Node};
use crate::recovery::{ENDED_SECTION, PEER_KEY_SECTION};
use crate::storage::{
    CONVERTED_STAMP, OutboxRecord, Record, Refusal, SETTING_PREFIX, Write, format_setting_key, get_prefix_end,
};
use crate::{LinkId, PublicKey, Time, wire};

const SPLIT_SECTION: &str = "splits";
/// The record has the latest splits, at about 250 bytes each.
const MAX_SPLIT_COUNT: usize = 1000;

/// The section with the blocks that cover every key of a peer, by trustline.
const UNKEYED_BLOCK_SECTION: &str = "contacts/unkeyed_blocks";
/// The sections and keys that a record under a replaced key may set or delete. None may name a bank account to pay, grant
/// access or send data. So `payment_runs` is here, but not the files of those runs.
const UNTRUSTED_ALLOW_LIST: [&str; 9] = [
    CONFLICT_SECTION,
    ENDED_SECTION,
    SPLIT_SECTION,
    "contacts/account_codes",
    "contacts/export_closings",
    "contacts/export_times",
    "contacts/forced_withdrawals",
    "contacts/set_off_exports",
    "payment_runs",
];
/// The sections in which such a record may set a value, but delete none.
const RESTRICTION_SECTIONS: [&str; 2] = [UNKEYED_BLOCK_SECTION, "contacts/write_offs"];

/// Release 0.4.0 has kept no stamps and no deletions, so nothing orders two conversions of its settings. The record prevails
/// only in this section, where a missing value makes an import ask.
const CONVERTED_SECTION: &str = "contacts/account_codes";
const CHANNEL_SECTION: &str = "contacts/notification_channels";
const LOGIN_SECTION: &str = "contacts/logins";
/// The roles in [`LOGIN_SECTION`]. Each includes those before it.
const ROLES: [&str; 3] = ["read_only", "clerk", "owner"];

/// A split with the peer's key of each edge, because another disk numbers its links differently.
type StoredSplit = (Split, [Option<PublicKey>; 2]);

/// The number of snapshots that had started before an [`OutboxRecord`], and its encoding, which takes less memory.
type FetchedDocument = (u32, Box<[u8]>);

/// What one partner has returned that does not merge as a plain setting.
#[derive(Default)]
pub(super) struct FetchedRecord {
    /// The stamp of its last new segment.
    pub stamp: Time,
    pub documents: BTreeMap<(LinkId, u64), FetchedDocument>,
    /// It has a segment that this node cannot use, so the earlier ones may be of any age.
    pub is_damaged: bool,
    /// It has a segment under a replaced key, which a thief may have written.
    pub has_replaced_key: bool,
    /// The settings that add to a list of the owner's, in the transaction that stores them.
    pub reports: Vec<Record>,
    /// The keys of the settings that were converted from release 0.4.0, with their stamps.
    pub converted_stamps: BTreeMap<String, Time>,
}

/// Returns whether the setting `record` has a refusal or a split.
pub(super) fn is_report(record: &Record) -> bool {
    let ending = record.value.as_deref().filter(|_| parse_ending_key(&record.key).is_some()).map(Ending::decode);
    matches!(ending, Some(Ending::Refused(_, Some(_))))
        || record.key.starts_with(&format_setting_key(SPLIT_SECTION, ""))
}

fn find_role_index(record: &Record) -> Option<usize> {
    let login: Value = serde_json::from_slice(record.value.as_ref()?).ok()?;
    ROLES.iter().position(|role| login["role"] == *role)
}

impl Node {
    /// Merges the setting `record` of a run that this disk has lost.
    pub(super) fn merge_setting(&mut self, mut record: Record) {
        let own = self.find_record(&record.key);
        let has_section = |section| record.key.starts_with(&format_setting_key(section, ""));
        let (is_channel, is_converted) = (has_section(CHANNEL_SECTION), has_section(CONVERTED_SECTION));
        let grants_access = (is_channel && record.value.is_some())
            || (has_section(LOGIN_SECTION)
                && own.as_ref().and_then(find_role_index).is_some_and(|own| find_role_index(&record) > Some(own)));
        // The owner has confirmed the restore without it, and the lost run may have undone it since.
        if grants_access && Some(record.stamp) < self.recovery.confirmed_at {
            if !is_channel || own.as_ref().is_none_or(|own| own.value == record.value) {
                return;
            }
            // The lost run has replaced this channel, so its former recipient gets nothing either.
            record.value = None;
        }
        // Two conversions of an earlier release can give one stamp to two values. The lost run has followed this disk.
        if is_converted && own.is_some_and(|own| own.stamp == record.stamp && own.value != record.value) {
            record.stamp = record.stamp.shift(1);
        }
        self.effects.write(Write::MergeRecord(record.into()));
    }

    /// Deletes the converted settings that the complete `record` of a lost run lacks. Its release has deleted them.
    pub(super) fn delete_converted_settings(&mut self, record: &FetchedRecord) {
        let Some(&max_stamp) = record.converted_stamps.values().max() else { return };
        let prefix = format_setting_key(CONVERTED_SECTION, "");
        for Record { key, stamp, .. } in
            self.effects.archive.read_records(&prefix, &get_prefix_end(&prefix), usize::MAX)
        {
            if (Time(1)..=max_stamp).contains(&stamp) && !record.converted_stamps.contains_key(&key) {
                let deletion = Record { key, stamp: CONVERTED_STAMP.shift(1), value: None };
                self.effects.write(Write::MergeRecord(deletion.into()));
            }
        }
    }

    /// Returns what may be merged of the setting `record`, which is under a replaced key. A thief may have written it, so
    /// the default is `None`. Of the decisions about a peer's keys only a block in effect remains.
    pub(super) fn filter_untrusted_setting(&self, record: Record) -> Option<Record> {
        let key = record.key.strip_prefix(SETTING_PREFIX)?;
        let has_key =
            |section: &&str| key.strip_prefix(*section).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'));
        if UNTRUSTED_ALLOW_LIST.iter().any(has_key)
            || (record.value.is_some() && RESTRICTION_SECTIONS.iter().any(has_key))
        {
            return Some(record);
        }
        let id = record.key.strip_prefix(&format_setting_key(PEER_KEY_SECTION, ""))?;
        let peer_keys: Value = serde_json::from_slice(record.value.as_ref()?).ok()?;
        let (approved_key, block) = (&peer_keys["approved_key"], &peer_keys["block"]);
        let is_in_effect = block.is_object() && (approved_key.is_null() || *approved_key == block["signing_key"]);
        (is_in_effect && self.find_record(&record.key).is_none_or(|own| own.stamp < record.stamp)).then(|| Record {
            key: format_setting_key(UNKEYED_BLOCK_SECTION, id),
            stamp: record.stamp,
            value: Some(block.to_string().into()),
        })
    }

    /// Reports `split` to the owner, also after the loss of the disk. A catch-up of both logs finds it again, which keeps
    /// its first time.
    pub(in crate::node) fn record_split(&mut self, mut split: Split) {
        if self.recovery.key.is_some() {
            let prefix = format_setting_key(SPLIT_SECTION, "");
            let known = self.find_value::<StoredSplit>(&format!("{prefix}{}", split.lift_id));
            split.detected_at = known.map_or(split.detected_at, |(known, _)| known.detected_at.min(split.detected_at));
            let mut earlier = self.effects.archive.read_records(&prefix, &get_prefix_end(&prefix), usize::MAX);
            earlier.sort_by_key(|record| record.stamp);
            earlier.into_iter().rev().skip(MAX_SPLIT_COUNT - 1).for_each(|record| self.delete_records(record.key));
            let peer_keys = [split.upstream, split.downstream].map(|edge| Some(self.get_peer_key(edge?.link)));
            let (key, value) = (format!("{prefix}{}", split.lift_id), Some(wire::encode(&(&split, peer_keys))));
            self.write_record(Record { key, stamp: split.detected_at, value });
        }
        self.effects.write(Write::Split(split.into()));
    }

    /// Merges the fetched records, whose other settings must be durable.
    pub(super) fn merge_records(&mut self, now: Time) {
        let mut records = std::mem::take(&mut self.recovery.fetched_records);
        records.sort_by_key(|record| record.stamp);
        let mut reports = Vec::from_iter(records.iter_mut().flat_map(|record| std::mem::take(&mut record.reports)));
        reports.sort_by(|first, second| (&first.key, second.stamp).cmp(&(&second.key, first.stamp)));
        reports.dedup_by(|second, first| first.key == second.key);
        let is_new = |report: &Record| self.find_record(&report.key).is_none_or(|own| own.stamp < report.stamp);
        reports.retain(|report| parse_ending_key(&report.key).is_none() || is_new(report));
        let endings = self.load_endings(&reports);
        self.apply_endings(&endings);
        self.restore_reports(reports);
        self.load_former_holders();
        for FetchedRecord { stamp, documents, is_damaged, has_replaced_key, .. } in records {
            for ((link, position), (_, bytes)) in documents {
                let Ok(record) = wire::decode(&bytes) else { continue };
                let mut record = OutboxRecord { precedes_missing_entries: is_damaged, ..record };
                // No confirmation follows that would cover a thief's document, so it is listed as refused and never sent.
                if has_replaced_key && !self.is_restored() {
                    let document = &record.submission.document;
                    if self.find_pending_document(link, document.get_kind(), &document.number).is_some() {
                        continue;
                    }
                    record.is_outdated = true;
                }
                self.restore_document(now, (link, position), record, endings.get(&link));
            }
            self.recovery.recovered_until = self.recovery.recovered_until.max(Some(stamp));
        }
        self.apply_endings(&endings);
        if let Some(stamp) = self.recovery.recovered_until {
            self.write_value(RECOVERED_UNTIL_KEY.into(), &stamp);
            self.effects.require_sync();
        }
        (self.effects.outbox_bytes, self.recovery.unpruned_bytes) = (usize::MAX, usize::MAX / 2);
    }

    fn restore_document(
        &mut self,
        now: Time,
        (link, position): (LinkId, u64),
        record: OutboxRecord,
        endings: Option<&Endings>,
    ) {
        let replica = &self.links[link.get_index()].replica;
        let ending = endings.and_then(|endings| endings.by_position.get(&position));
        let has_ended =
            matches!(ending, Some(Ending::Withdrawn(_) | Ending::Dismissed(_) | Ending::Refused(_, Some(_))));
        if has_ended || !replica.lacks_document(position, &record, &self.effects) {
            return;
        }
        // Only the comparison of the logs tells whether the document was saved or refused since.
        if !replica.can_import() {
            self.disconnect_link(now, link, DisconnectReason::RecoveredEntries);
        }
        self.links[link.get_index()].replica.import_document(position, record, &mut self.effects);
        // An earlier confirmation does not cover a document that the owner has not seen.
        self.recovery.is_outbox_waiting = true;
        self.activate_link(link);
    }

    /// Stores `reports`, and lists them for the owner: each split, and the last refusal of each number that is not queued.
    fn restore_reports(&mut self, reports: Vec<Record>) {
        let mut refusals = BTreeMap::new();
        for report in reports {
            let value = report.value.as_deref().unwrap_or_default();
            if let Some((id, _)) = parse_ending_key(&report.key) {
                if let (Some(link), Ending::Refused(Some((rejection, refused_at)), Some(document))) =
                    (self.find_link(id), Ending::decode(value))
                    && self.find_pending_document(link, document.get_kind(), &document.number).is_none()
                {
                    refusals.insert((link, hash_number(&document)), Refusal { link, document, rejection, refused_at });
                }
                self.effects.write(Write::MergeRecord(report.into()));
            } else if let Ok((mut split, peer_keys)) = wire::decode::<StoredSplit>(value) {
                for (edge, peer_key) in [&mut split.upstream, &mut split.downstream].into_iter().zip(peer_keys) {
                    if let Some((edge, peer_key)) = edge.as_mut().zip(peer_key) {
                        edge.link = self.restore_trustline(peer_key, None);
                    }
                }
                self.record_split(split);
            }
        }
        let mut refusals = Vec::from_iter(refusals.into_values());
        refusals.sort_by_key(|refusal| refusal.refused_at);
        refusals.into_iter().for_each(|refusal| self.effects.write(Write::Refusal(refusal.into())));
    }
}
