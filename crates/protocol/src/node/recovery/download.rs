//! Fetches a record that this disk does not know, and merges it.

use std::collections::BTreeMap;

use serde_bytes::ByteBuf;

use super::merge::{FetchedRecord, is_report};
use super::upload::format_log_count_prefix;
use super::{CONFIRMATION_KEY, Gate, RESTORE_TIMEOUT, Recovery, format_link_key};
use crate::ledger::{Head, SignedHead, Violation};
use crate::node::effects::Effect;
use crate::node::{DisconnectReason, Node, Output};
use crate::recovery::{Item, Locator, LogPart, MOVED_KEY, RecoveryKey, RecoveryMessage, Segment};
use crate::storage::{CONVERTED_STAMP, Record, Write, format_setting_key};
use crate::{Digest, LinkId, PublicKey, Time, TrustlineId, wire};

/// The section with an empty setting for each trustline whose logs differ.
pub(super) const CONFLICT_SECTION: &str = "log_conflicts";

/// The fetch of one partner's segments.
#[derive(Default)]
pub(super) struct Download {
    /// Until then, the node waits for the next segments. Only authentic ones extend it.
    deadline: Option<Time>,
    /// Whether the last segment had entries, and its stamp. Both only increase, so no replay lasts.
    position: Option<(bool, Time)>,
    max_stamp: Time,
    /// The stamp of the last segment without entries, if this disk has not sent it.
    new_stamp: Option<Time>,
    has_snapshot: bool,
    /// The stamp of its last segment, as the partner states it.
    stated_stamp: Option<Time>,
    /// The segments from the first new one with entries on, while a newer record may be ahead.
    deferred_segments: Option<Vec<ByteBuf>>,
    /// The entries among the changes, which follow those of the other segments.
    recent_parts: Vec<(LinkId, LogPart)>,
    /// The latest head of each link that a new segment has.
    heads: BTreeMap<LinkId, Head>,
    is_importing: bool,
    record: FetchedRecord,
    snapshot_count: u32,
    /// It has a segment under a replaced key, which a thief may have written.
    has_replaced_key: bool,
    /// The entries of such segments that the peer's signature does not cover yet.
    unproven_parts: BTreeMap<LinkId, LogPart>,
    /// How many entries of each link the partner has without a gap.
    log_counts: BTreeMap<LinkId, u64>,
    /// It has entries that cannot be decrypted, or that differ from those of this disk.
    has_foreign_logs: bool,
}

impl Download {
    pub fn is_awaited(&self) -> bool {
        self.deadline.is_some() || self.deferred_segments.is_some()
    }

    fn add_head(&mut self, link: LinkId, head: Head) {
        let latest = self.heads.entry(link).or_insert(head);
        if latest.entry_count < head.entry_count {
            *latest = head;
        }
    }
}

impl Node {
    /// Takes what the peer of `link` says that it stores for this node.
    pub(super) fn handle_inventory(&mut self, now: Time, link: LinkId, locator: Option<ByteBuf>, stamp: Option<Time>) {
        if let Some(bytes) = locator.as_ref().filter(|bytes| **bytes != self.recovery.sealed_locator)
            && let Some(locator) = self.recovery.key.as_ref().and_then(|key| key.open_locator(bytes))
            && locator.changed_at > self.recovery.locator.changed_at
        {
            self.handle_newer_record(now, link, locator.changed_at, true);
            self.adopt_locator(locator);
            self.store_locator();
            self.seal_locator();
            self.announce_recovered_settings();
        }
        let progress = self.recovery.progress.get(&link).copied().unwrap_or_default();
        let is_known =
            stamp == Some(progress.sent_stamp) && progress.signing_key == Some(self.effects.signer.get_signing_key());
        if stamp < progress.stored_at || (stamp.is_none() && self.is_holder(link)) {
            self.mark_incomplete(link);
        }
        let Some(session) = self.recovery.sessions.get_mut(&link) else { return };
        (session.locator_digest, session.has_segments) =
            (locator.map(|bytes| Digest::compute(&[&bytes])), stamp.is_some());
        self.recovery.changes.add_link_to_review(link);
        if is_known {
            self.record_answer(link, true);
        } else if stamp.is_none() {
            self.finish_download(now, link, Download::default());
        } else {
            // A holder that is behind has nothing to wait for. The fetch only finds which entries it has.
            let is_behind = stamp < Some(progress.sent_stamp);
            session.download = Some(Box::new(Download {
                deadline: (!is_behind).then(|| now + RESTORE_TIMEOUT),
                stated_stamp: stamp,
                ..Download::default()
            }));
            if is_behind {
                self.record_answer(link, false);
            }
            self.send_recovery_message(link, RecoveryMessage::Fetch);
        }
    }

    /// Takes the holders of `locator`, and adds their trustlines if the disk lacks them.
    pub(super) fn adopt_locator(&mut self, locator: Locator) {
        for (peer_key, dial_address) in &locator.holders {
            let link = self.restore_trustline(*peer_key, dial_address.clone());
            // Its connection may be older than this list.
            self.recovery.changes.add_link_to_review(link);
        }
        let bootstrap = std::mem::take(&mut self.recovery.locator.bootstrap);
        for record in &locator.settings {
            if self.find_record(&record.key).is_none_or(|own| own.stamp < record.stamp) {
                self.effects.write(Write::MergeRecord(record.clone().into()));
            }
        }
        self.recovery.locator = Locator { bootstrap, ..locator };
    }

    pub(super) fn restore_trustline(&mut self, peer_key: PublicKey, dial_address: Option<String>) -> LinkId {
        match self.find_peer_link(peer_key) {
            Some(link) if dial_address.is_none() || self.get_trustline(link).record.dial_address.is_some() => link,
            _ => self.add_trustline(peer_key, dial_address),
        }
    }

    /// Takes the proof from `link` that a run which this disk has lost was alive at `stamp`. With `restarts_timeout`, a
    /// restored node waits for its holders again.
    fn handle_newer_record(&mut self, now: Time, link: LinkId, stamp: Time, restarts_timeout: bool) {
        let is_news = !self.is_restored() && self.get_restored_at().max(self.recovery.recovered_until) < Some(stamp);
        if is_news {
            self.start_restored_mode(now);
            self.outputs.push_back(Output::DataLoss(link));
        }
        if is_news || (restarts_timeout && self.is_restored()) {
            self.await_holders(now);
        }
    }

    fn announce_recovered_settings(&mut self) {
        self.recovery.unapplied_count += 1;
        self.recovery.has_merged_settings = true;
        self.effects.require_sync();
        self.effects.emit_when_durable(Effect::Output(Output::SettingsRecovered));
    }

    pub(super) fn handle_segments(&mut self, now: Time, link: LinkId, segments: Vec<ByteBuf>) -> Result<(), Violation> {
        let download = self.recovery.sessions.get_mut(&link).and_then(|session| session.download.take());
        let mut download = download
            .filter(|download| download.deferred_segments.is_none())
            .ok_or("segments of the recovery record that this node has not asked for")?;
        if segments.is_empty() {
            if download.is_importing || download.recent_parts.is_empty() {
                self.finish_download(now, link, *download);
            } else {
                self.defer_download(link, download, segments);
            }
            return Ok(());
        }
        let mut segments = segments.into_iter();
        while let Some(bytes) = segments.next() {
            let segment = self.open_segment(link, &mut download, &bytes);
            let is_next = |segment: &Segment| Some((segment.header.is_log, segment.header.stamp)) > download.position;
            let Some(segment) = segment.filter(is_next) else {
                // They are damaged, forged or under another key. The next upload replaces them.
                download.record.is_damaged = true;
                download.recent_parts.clear();
                self.finish_download(now, link, Download { has_snapshot: false, has_foreign_logs: true, ..*download });
                return Ok(());
            };
            let is_new =
                self.recovery.progress.get(&link).is_none_or(|progress| progress.sent_stamp < segment.header.stamp);
            // A partner may approve the new key days after the restore has ended, and a thief chooses the stamps.
            let is_late = download.has_replaced_key && !self.is_restored() && self.is_restored_since_upload(link);
            if is_new && !is_late {
                self.handle_newer_record(now, link, segment.header.stamp, !download.is_importing);
                if download.has_replaced_key && !self.recovery.needs_confirmation {
                    self.require_confirmation(now);
                }
            }
            if is_new && segment.header.is_log && !download.is_importing {
                self.defer_download(link, download, [bytes].into_iter().chain(segments).collect());
                return Ok(());
            }
            self.merge_segment(now, &mut download, segment, is_new);
        }
        download.deadline = download.deadline.map(|_| now + RESTORE_TIMEOUT);
        if let Some(session) = self.recovery.sessions.get_mut(&link) {
            session.download = Some(download);
            self.send_recovery_message(link, RecoveryMessage::Fetch);
        }
        Ok(())
    }

    /// Decrypts a segment of `link`. The owner may have replaced the key before the record was fetched, so a replaced key
    /// counts after a loss or a move, until this disk has uploaded to that holder.
    fn open_segment(&self, link: LinkId, download: &mut Download, bytes: &[u8]) -> Option<Segment> {
        let context = self.get_peer_key(link).0;
        self.recovery.key.as_ref()?.open(&context, bytes).or_else(|| {
            let progress = self.recovery.progress.get(&link);
            let signing_key = self.effects.signer.get_signing_key();
            let is_moved = self.find_record(MOVED_KEY).and_then(|record| record.value) == Some(signing_key.0.into());
            let is_after_loss = is_moved || self.is_restored_since_upload(link);
            let has_uploaded = progress.is_some_and(|progress| progress.signing_key == Some(signing_key));
            let is_unread = self.is_restored() || (self.is_holder(link) && is_after_loss && !has_uploaded);
            let keys = self.effects.signer.get_replaced_keys().iter().rev().filter(|_| is_unread);
            let segment = { keys }.find_map(|identity| RecoveryKey::new(identity).open(&context, bytes))?;
            (download.has_replaced_key, download.has_foreign_logs) = (true, true);
            Some(segment)
        })
    }

    /// Returns whether the last restore has started after this disk's last upload to `link`.
    fn is_restored_since_upload(&self, link: LinkId) -> bool {
        self.get_restored_at() > self.recovery.progress.get(&link).map(|progress| progress.sent_stamp)
    }

    /// Keeps the node in restored mode until its owner confirms, because it takes documents that a thief may have written.
    fn require_confirmation(&mut self, now: Time) {
        if !self.is_restored() {
            self.start_restored_mode(now);
            self.await_holders(now);
        }
        self.recovery.needs_confirmation = true;
        self.write_value(CONFIRMATION_KEY.into(), &());
    }

    /// Returns the entries of `link` up to the end of `part` that are not imported yet, once the peer's signature covers them.
    fn prove_entries(&self, download: &mut Download, link: LinkId, mut part: LogPart) -> Option<LogPart> {
        let head = part.get_end();
        let signatures =
            [part.entries.last().and_then(|(_, signature)| *signature), part.peer_head.map(|signed| signed.signature)];
        let replica = &self.links[link.get_index()].replica;
        let is_signed =
            |signature: &_| replica.is_signed_by_peer(&SignedHead { head, signature: *signature }, &self.effects);
        let signature = signatures.into_iter().flatten().find(is_signed);
        if let Some(mut earlier) = download.unproven_parts.remove(&link)
            && earlier.start.entry_count + earlier.entries.len() as u64 == part.start.entry_count
        {
            earlier.entries.append(&mut part.entries);
            part = earlier;
        }
        part.peer_head = signature.map(|signature| SignedHead { head, signature });
        if signature.is_some() && part.get_end() == head {
            return Some(part);
        }
        download.unproven_parts.insert(link, part);
        None
    }

    fn defer_download(&mut self, link: LinkId, mut download: Box<Download>, segments: Vec<ByteBuf>) {
        (download.deferred_segments, download.deadline) = (Some(segments), None);
        self.recovery.sessions.entry(link).and_modify(|session| session.download = Some(download));
        self.recovery.needs_review = true;
    }

    /// Continues the downloads whose entries have waited. After a loss at both ends, an older record can have entries that
    /// the two have since replaced. So the newest goes first, once the holders have said what they store.
    pub(super) fn resume_downloads(&mut self, now: Time) {
        let (holders, Recovery { sessions, gate, .. }) = (self.list_holders(), &*self.recovery);
        let heard_count = holders
            .iter()
            .filter(|link| {
                sessions.get(link).is_some_and(|session| session.has_inventory)
                    || self.recovery.answers.contains_key(link)
            })
            .count();
        let has_timed_out = *gate == Gate::Overdue && (2 * heard_count > holders.len() || !self.is_restored());
        let awaits_peers = self.recovery.ignores_logs && !self.iter_links().all(|link| self.ignores_log(link));
        if !((heard_count == holders.len() && !awaits_peers) || has_timed_out || *gate == Gate::Open) {
            return;
        }
        let downloads = sessions.iter().filter_map(|(link, session)| Some((*link, session.download.as_ref()?)));
        // Only a holder's download has a timeout, and only while the gate is closed.
        let is_ahead =
            |link, download: &Download| download.is_awaited() && holders.contains(&link) && *gate != Gate::Open;
        let newest = downloads
            .filter(|(link, download)| download.deferred_segments.is_some() || is_ahead(*link, download))
            .max_by_key(|(_, download)| download.stated_stamp);
        let Some((link, _)) = newest.filter(|(_, download)| download.deferred_segments.is_some()) else { return };
        let Some(download) = self.recovery.sessions.get_mut(&link).and_then(|session| session.download.as_mut()) else {
            return;
        };
        (download.is_importing, download.deadline) = (true, Some(now + RESTORE_TIMEOUT));
        let segments = download.deferred_segments.take().unwrap_or_default();
        let _has_download = self.handle_segments(now, link, segments);
        self.recovery.needs_review = true;
    }

    fn merge_segment(&mut self, now: Time, download: &mut Download, Segment { header, items }: Segment, is_new: bool) {
        (download.position, download.max_stamp) =
            (Some((header.is_log, header.stamp)), download.max_stamp.max(header.stamp));
        if is_new {
            download.new_stamp = download.new_stamp.max(Some(header.stamp));
        }
        download.snapshot_count += u32::from(header.starts_snapshot);
        for item in items {
            if let Item::Setting(record) = &item
                && let Some(id) = record.key.strip_prefix(&format_setting_key(CONFLICT_SECTION, ""))
            {
                self.recovery.log_conflicts.extend(id.parse::<TrustlineId>().ok().filter(|_| record.value.is_some()));
            }
            if let Item::Setting(Record { key, stamp: stamp @ Time(1..), .. }) = &item
                && *stamp <= CONVERTED_STAMP
            {
                download.record.converted_stamps.insert(key.clone(), *stamp);
            }
            match item {
                Item::Setting(record) if is_new && is_report(&record) => download.record.reports.push(record),
                Item::Setting(record) if is_new => {
                    let record =
                        if download.has_replaced_key { self.filter_untrusted_setting(record) } else { Some(record) };
                    record.into_iter().for_each(|record| self.merge_setting(record));
                }
                Item::Trustline(peer_key, dial_address, peer_head) if is_new => {
                    let link = self.restore_trustline(peer_key, dial_address);
                    peer_head.into_iter().for_each(|signed| download.add_head(link, signed.head));
                    if self.links[link.get_index()].caught_up_count.is_none() {
                        self.mark_stale(link, peer_head.map_or(0, |signed| signed.head.entry_count));
                    }
                }
                Item::Setting(_) | Item::Trustline(..) => {}
                Item::Outbox(peer_key, position, record) => {
                    let key = (self.restore_trustline(peer_key, None), position);
                    let value = record.map(|record| (download.snapshot_count, wire::encode(&record).as_slice().into()));
                    download.record.documents.remove(&key);
                    download.record.documents.extend(value.map(|value| (key, value)));
                }
                Item::Entries(peer_key, part) => {
                    let link = self.restore_trustline(peer_key, None);
                    if self.ignores_log(link) {
                        download.has_foreign_logs = true;
                        continue;
                    }
                    let part =
                        if download.has_replaced_key { self.prove_entries(download, link, part) } else { Some(part) };
                    let Some(part) = part else { continue };
                    if is_new {
                        download.add_head(link, part.get_end());
                    }
                    if !header.is_log {
                        download.recent_parts.extend(is_new.then_some((link, part)));
                        continue;
                    }
                    let count = download.log_counts.entry(link).or_default();
                    if part.start.entry_count <= *count {
                        *count = (part.start.entry_count + part.entries.len() as u64).max(*count);
                    }
                    download.has_foreign_logs |= !self.import_entries(now, link, part);
                }
            }
        }
        if header.ends_snapshot {
            download.has_snapshot = true;
            download.record.documents.retain(|_, (snapshot_count, _)| *snapshot_count == download.snapshot_count);
        }
    }

    /// Returns whether `link` takes its log only from the other end. An absent peer without a conflict may be gone for good.
    fn ignores_log(&self, link: LinkId) -> bool {
        let Recovery { ignores_logs, log_conflicts, sessions, .. } = &*self.recovery;
        *ignores_logs
            && (sessions.contains_key(&link) || log_conflicts.contains(&self.links[link.get_index()].replica.id))
    }

    /// Appends those entries of `part` that continue the log of `link`, which the peer may have lost too. Returns false
    /// if they belong to another log.
    fn import_entries(&mut self, now: Time, link: LinkId, LogPart { start, mut entries, peer_head }: LogPart) -> bool {
        let own_head = self.links[link.get_index()].replica.record.state.head;
        let Some(known_count) = own_head.entry_count.checked_sub(start.entry_count) else { return true };
        let known_entries = entries.iter().take(known_count as usize);
        let head = known_entries.fold(start, |head, (entry, _)| head.chain_entry(entry));
        if known_count >= entries.len() as u64 {
            // The archive may not show the latest entries yet.
            let stored = self.effects.archive.read_entries(link, head.entry_count, 1).pop();
            return stored.is_none_or(|stored| stored.get_head() == head);
        }
        let entries = entries.split_off(known_count as usize);
        if head != own_head
            || !self.links[link.get_index()].replica.matches_tail(entries.iter().map(|(entry, _)| entry))
        {
            return false;
        }
        if !self.links[link.get_index()].replica.can_import() {
            self.disconnect_link(now, link, DisconnectReason::RecoveredEntries);
        }
        let state = &mut self.links[link.get_index()];
        let clocks = state.get_clocks(now, self.wall_clock_offset);
        // This node has accepted the same entries before. Were one invalid, the peer's log would decide.
        let _invalid = state.replica.import_entries(entries, peer_head, clocks, &mut self.effects);
        self.activate_link(link);
        self.process_effects(now);
        true
    }

    fn finish_download(&mut self, now: Time, link: LinkId, download: Download) {
        let Download {
            max_stamp,
            new_stamp,
            has_snapshot,
            record,
            log_counts,
            has_foreign_logs,
            has_replaced_key,
            mut recent_parts,
            mut heads,
            ..
        } = download;
        // They were read before the logs, and so perhaps before their peer had connected.
        recent_parts.retain(|(link, _)| !self.ignores_log(*link));
        heads.retain(|link, _| !self.ignores_log(*link));
        for (link, part) in recent_parts {
            // The next snapshot replaces those of another log.
            let _is_same_log = self.import_entries(now, link, part);
        }
        heads.into_iter().for_each(|(link, head)| self.check_returned_head(now, link, head));
        let log_counts = (!has_foreign_logs).then_some(log_counts);
        let prefix = format_log_count_prefix(link);
        if self.recovery.progress.contains_key(&link) {
            self.delete_records(prefix.clone());
        }
        log_counts
            .iter()
            .flatten()
            .for_each(|(&other, count)| self.write_value(format_link_key(&prefix, other), count));
        self.recovery.changes.set_holder_state(link, max_stamp, log_counts);
        if let Some(stamp) = new_stamp {
            if has_snapshot && !has_replaced_key {
                self.delete_converted_settings(&record);
            }
            self.recovery.fetched_records.push(FetchedRecord { stamp, has_replaced_key, ..record });
            self.announce_recovered_settings();
        }
        // A holder that lacks only segments which it has never confirmed has lost nothing.
        let stored_at = self.recovery.progress.get(&link).and_then(|progress| progress.stored_at);
        if has_snapshot && new_stamp.is_some() {
            self.recovery.progress.entry(link).or_default().stored_at = Some(max_stamp);
        }
        let is_current = new_stamp.is_some() || stored_at.is_some_and(|stamp| stamp <= max_stamp);
        self.record_answer(link, has_snapshot && is_current);
    }

    /// Stops waiting for the holders that have sent nothing for a timeout.
    pub(super) fn expire_downloads(&mut self, now: Time) {
        for link in self.list_holders() {
            if let Some(download) = self.recovery.sessions.get_mut(&link).and_then(|session| session.download.as_mut())
            {
                download.deadline.take_if(|deadline| *deadline <= now);
            }
        }
    }

    pub(super) fn get_download_timeout(&self) -> Option<Time> {
        if self.recovery.gate == Gate::Open {
            return None;
        }
        let sessions = self.list_holders().into_iter().filter_map(|link| self.recovery.sessions.get(&link));
        sessions.filter_map(|session| session.download.as_ref()?.deadline).min()
    }
}
