//! Keeps the holders' segments current.
//!
//! Each connection to a holder starts with a snapshot of the settings, the trustlines and the outbox. Their changes follow
//! within a second, and new entries after [`RECENT_UPLOAD_DELAY`]. Snapshots replace those small segments, so the entries
//! follow again after [`LOG_UPLOAD_DELAY`], in segments that remain.

use std::cell::RefCell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Gate, PROGRESS_PREFIX, Session, format_link_key};
use crate::ledger::{Head, Side, Violation};
use crate::node::effects::Effect;
use crate::node::records::PAGE_RECORD_COUNT;
use crate::node::{Node, Output, RequestId};
use crate::recovery::{
    DEFERRED_STORE_VERSION, ENDED_SECTION, Item, LOG_UPLOAD_DELAY, LogPart, MAX_SEGMENT_BYTES, RECENT_UPLOAD_DELAY,
    RecoveryMessage, Segment, SegmentHeader,
};
use crate::storage::{SETTING_PREFIX, StoredEntry, Write, WriteBatch, format_setting_key, get_prefix_end};
use crate::{LinkId, Time, wire};

/// The shortest time between two uploads of changed settings, unless a barrier waits or a document has ended.
const UPLOAD_INTERVAL: Duration = Duration::from_secs(1);
/// On a disk with a queue, the first change also waits this many write pauses, up to that interval, for later ones.
const UPLOAD_PAUSE_FACTOR: u32 = 4;
/// A segment ends once it has this size, so that it delays no invoice on its connection for long.
const SEGMENT_BYTES: usize = 32 << 10;
/// The most items that one step reads, also if they yield nothing.
const MAX_STEP_ITEMS: usize = 512;
/// More than a batch of the log protocol, so that a follower's part has a signed entry.
const PART_ENTRY_COUNT: usize = 160;
/// Bounds the parts that wait for a slower holder.
const MAX_CACHED_PARTS: usize = 512;
/// A new snapshot follows once the changes exceed the last one by this.
const SNAPSHOT_SLACK_BYTES: usize = 64 << 10;
/// The owner is told of changes that no holder has stored for this long.
const MAX_UNSTORED_DURATION: Duration = Duration::from_hours(24);

/// How many entries of each link a holder has.
pub(super) type LogCounts = BTreeMap<LinkId, u64>;

/// Names an [`Item`], whose value is read when it is sent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ItemKey {
    Setting(String),
    Trustline(LinkId),
    Outbox(LinkId, u64),
    RecentEntries(LinkId),
}

/// What has changed, until it is passed to the uploads.
#[derive(Default)]
pub(super) struct Changes {
    /// The links below this index are in the record.
    link_count: usize,
    pub started_at: Time,
    /// Since then, no holder has been current.
    unstored_since: Option<Time>,
    /// The keys in the transaction in flight, and those that are durable.
    unwritten_keys: Vec<ItemKey>,
    keys: BTreeSet<ItemKey>,
    keys_due_at: Option<Time>,
    last_due_at: Option<Time>,
    /// The links with new entries, in the same two stages.
    unwritten_links: Vec<LinkId>,
    recent_links: BTreeSet<LinkId>,
    recent_due_at: Option<Time>,
    /// The parts that one holder has been sent and the others probably need, by link and start. It is empty between uploads.
    cached_parts: RefCell<BTreeMap<(LinkId, u64), LogPart>>,
    grown_links: BTreeSet<LinkId>,
    logs_due_at: Option<Time>,
    /// Until then, a list of holders with vacancies waits for further partners.
    pub holders_due_at: Option<Time>,
    /// The locator has the latest settings of the holders.
    is_locator_current: bool,
    /// The connections that may need the locator, or have segments to discard.
    pub unreviewed_links: BTreeSet<LinkId>,
    /// What a download has shown of a partner: its highest stamp, and its entries, unless it must discard them.
    holder_states: BTreeMap<LinkId, (Time, Option<LogCounts>)>,
}

impl Changes {
    pub fn new(started_at: Time, link_count: usize) -> Self {
        Self { link_count, started_at, unstored_since: Some(started_at), ..Self::default() }
    }

    pub fn get_timeout(&self) -> Option<Time> {
        [self.keys_due_at, self.recent_due_at, self.logs_due_at, self.holders_due_at].into_iter().flatten().min()
    }

    /// Returns whether only entries wait for their upload.
    pub fn is_idle(&self) -> bool {
        self.keys_due_at.is_none() && self.holders_due_at.is_none()
    }

    pub fn add_link_to_review(&mut self, link: LinkId) {
        self.unreviewed_links.insert(link);
    }

    pub fn set_holder_state(&mut self, link: LinkId, max_stamp: Time, log_counts: Option<LogCounts>) {
        self.holder_states.insert(link, (max_stamp, log_counts));
        self.unreviewed_links.insert(link);
    }
}

/// The upload to one connected holder.
#[derive(Default)]
pub(super) struct Upload {
    keys: BTreeSet<ItemKey>,
    /// The setting from which the running snapshot continues.
    scan_key: Option<String>,
    /// The same for its outbox.
    scan_position: Option<(LinkId, u64)>,
    /// The holder has had everything at some time on this connection.
    is_complete: bool,
    /// A setting exceeds the size of a segment.
    has_oversized_item: bool,
    is_snapshot_started: bool,
    is_snapshot_running: bool,
    snapshot_bytes: usize,
    change_bytes: usize,
    grown_links: BTreeSet<LinkId>,
    /// The entries of each link that the holder has. Unless `has_all_counts`, the store has the others.
    log_counts: LogCounts,
    has_all_counts: bool,
    /// The same with the entries among the latest snapshot and its changes.
    recent_counts: LogCounts,
    /// See [`SegmentHeader::discards_logs`].
    discards_logs: bool,
    /// The keys of the settings in the segment that awaits its answer.
    in_flight_settings: Vec<String>,
}

/// Returns the prefix of the records that tell how many entries of each link `holder` has.
pub(super) fn format_log_count_prefix(holder: LinkId) -> String {
    format_link_key("local/log-count/", holder) + "/"
}

impl Node {
    /// Asks for an [`Output::Barrier`] once the connected holders have the durable settings and outbox, and with
    /// `includes_logs` the entries, or else at `deadline`.
    pub fn submit_upload_barrier(&mut self, request: RequestId, includes_logs: bool, deadline: Time) {
        let changes = &mut self.recovery.changes;
        changes.keys_due_at = Some(Time::default());
        if includes_logs {
            (changes.recent_due_at, changes.logs_due_at) = (Some(Time::default()), Some(Time::default()));
        }
        self.recovery.barriers.push((deadline, request, includes_logs));
    }

    /// Notes what `batch` changes.
    pub(in crate::node) fn observe_batch(&mut self, batch: &WriteBatch) {
        if self.recovery.key.is_none() {
            return;
        }
        self.recovery.held.start_transaction();
        let changes = &mut self.recovery.changes;
        for write in &batch.writes {
            match write {
                Write::Record(record) | Write::MergeRecord(record) if record.key.starts_with(SETTING_PREFIX) => {
                    changes.unwritten_keys.push(ItemKey::Setting(record.key.clone()))
                }
                Write::Outbox { link, position, .. } => changes.unwritten_keys.push(ItemKey::Outbox(*link, *position)),
                Write::Trustline(link, _) => changes.unwritten_links.push(*link),
                _ => {}
            }
        }
        let new_links = (std::mem::replace(&mut changes.link_count, self.links.len())..self.links.len())
            .map(|index| LinkId(index as u32));
        changes.unwritten_keys.extend(new_links.map(ItemKey::Trustline));
    }

    /// Returns when the holders get the entries that they lack, if there are any of both.
    pub(in crate::node) fn find_recent_upload_time(&self) -> Option<Time> {
        self.recovery.changes.recent_due_at.filter(|_| !self.recovery.locator.holders.is_empty())
    }

    /// Returns how long a change waits for later ones.
    pub(super) fn get_upload_delay(&self) -> Duration {
        (self.write_state.pacer.get_pause() * UPLOAD_PAUSE_FACTOR).min(UPLOAD_INTERVAL)
    }

    /// Schedules the upload of what the last batch has changed.
    pub(in crate::node) fn schedule_upload(&mut self, now: Time) {
        let due_at = now + self.get_upload_delay();
        let changes = &mut self.recovery.changes;
        if !changes.unwritten_keys.is_empty() {
            // A refusal is listed only once the holders have it.
            let prefix = format_setting_key(ENDED_SECTION, "");
            let is_ending = |key: &ItemKey| matches!(key, ItemKey::Setting(key) if key.starts_with(&prefix));
            if changes.unwritten_keys.iter().any(is_ending) {
                changes.keys_due_at = Some(now);
            }
            changes.keys.extend(std::mem::take(&mut changes.unwritten_keys));
            changes.unstored_since.get_or_insert(now);
            changes
                .keys_due_at
                .get_or_insert(changes.last_due_at.map_or(due_at, |time| due_at.max(time + UPLOAD_INTERVAL)));
        }
        if !changes.unwritten_links.is_empty() {
            changes.grown_links.extend(&changes.unwritten_links);
            changes.recent_links.extend(changes.unwritten_links.drain(..));
            changes.recent_due_at.get_or_insert(now + RECENT_UPLOAD_DELAY);
            changes.logs_due_at.get_or_insert(now + LOG_UPLOAD_DELAY);
        }
    }

    /// A restored node uploads nothing, so that it never replaces a record that it has not heard.
    pub(super) fn advance_uploads(&mut self, now: Time) {
        self.pass_due_changes(now);
        let is_overdue = self.recovery.changes.holders_due_at.take_if(|time| *time <= now).is_some();
        if self.recovery.gate == Gate::Open && !self.is_restored() && self.recovery.fetched_records.is_empty() {
            self.restart_refused_upload();
            if self.choose_holders(now, is_overdue)
                | !std::mem::replace(&mut self.recovery.changes.is_locator_current, true)
            {
                self.update_locator();
            }
            self.review_sessions();
            self.list_holders().into_iter().for_each(|link| self.send_next_segment(now, link));
            if self.list_holders().into_iter().any(|link| self.is_holder_current(link)) {
                self.recovery.changes.unstored_since = None;
            }
        }
        let is_sending = |link| self.find_upload(link).is_some_and(|upload| !upload.keys.is_empty());
        let is_sending = self.list_holders().into_iter().any(is_sending);
        let cached_parts = self.recovery.changes.cached_parts.get_mut();
        if !is_sending || cached_parts.len() > MAX_CACHED_PARTS {
            cached_parts.clear();
        }
        let holders = if self.recovery.barriers.is_empty() { Vec::new() } else { self.list_holders() };
        let is_pending =
            [false, true].map(|includes_logs| holders.iter().any(|&link| self.has_pending_upload(link, includes_logs)));
        let is_done = |&mut (deadline, _, includes_logs): &mut (Time, _, bool)| {
            deadline <= now || !is_pending[usize::from(includes_logs)]
        };
        for (_, request, _) in self.recovery.barriers.extract_if(.., is_done) {
            self.effects.emit_when_durable(Effect::Output(Output::Barrier(request)));
        }
    }

    /// Passes the changes that are due to the running uploads.
    fn pass_due_changes(&mut self, now: Time) {
        let holders = self.list_holders();
        let changes = &mut self.recovery.changes;
        let [has_keys, has_recent, has_logs] =
            [&mut changes.keys_due_at, &mut changes.recent_due_at, &mut changes.logs_due_at]
                .map(|time| time.take_if(|time| *time <= now).is_some());
        if has_keys || has_logs {
            (changes.last_due_at, changes.is_locator_current) = (Some(now), false);
        }
        let keys = if has_keys || has_logs { std::mem::take(&mut changes.keys) } else { BTreeSet::new() };
        // A sequencer writes the confirmation of its entries only later.
        changes.recent_links.extend(self.write_state.dirty_links.iter().filter(|_| has_recent));
        let recent_links = if has_recent { std::mem::take(&mut changes.recent_links) } else { BTreeSet::new() };
        let grown_links = if has_logs { std::mem::take(&mut changes.grown_links) } else { BTreeSet::new() };
        for holder in holders {
            let Some(Session { upload: Some(upload), .. }) = self.recovery.sessions.get_mut(&holder) else { continue };
            upload.keys.extend(keys.iter().cloned());
            // A holder loses its own trustline only together with the record.
            upload
                .keys
                .extend(recent_links.iter().filter(|link| **link != holder).copied().map(ItemKey::RecentEntries));
            upload.grown_links.extend(&grown_links);
        }
    }

    /// Returns whether `link` is a connected holder that has the settings and the outbox.
    pub(super) fn is_holder_current(&self, link: LinkId) -> bool {
        self.find_upload(link).is_some() && !self.has_pending_upload(link, false)
    }

    fn find_upload(&self, link: LinkId) -> Option<&Upload> {
        self.recovery.sessions.get(&link)?.upload.as_deref()
    }

    /// Returns whether this node needs no former holder: the connected holders have a complete record, or it wants none.
    pub(super) fn has_complete_uploads(&self) -> bool {
        let mut holders = self.list_holders();
        holders.retain(|link| self.recovery.sessions.contains_key(link));
        let is_complete = |link: &LinkId| self.find_upload(*link).is_some_and(|upload| upload.is_complete);
        self.recovery.holder_count == 0 || (!holders.is_empty() && holders.iter().all(is_complete))
    }

    /// Returns whether the loss of the disk would lose settings or queued documents, and not only the latest ones: the
    /// partners refuse the record, a setting is too large for it, or no holder has been current for a day.
    pub fn is_record_unstored(&self, now: Time) -> bool {
        let uploads = Vec::from_iter(self.list_holders().into_iter().filter_map(|link| self.find_upload(link)));
        let is_refused = !self.recovery.refusing_links.is_empty() && uploads.is_empty();
        let is_overdue = self.recovery.changes.unstored_since.is_some_and(|time| now - time > MAX_UNSTORED_DURATION);
        let is_expected = self.recovery.holder_count > 0 && !self.links.is_empty() && !self.is_restored();
        is_expected && (is_refused || is_overdue || uploads.iter().any(|upload| upload.has_oversized_item))
    }

    /// Returns whether `link` is a connected holder that lacks a setting or a document, or with `includes_logs` an entry.
    pub(super) fn has_pending_upload(&self, link: LinkId, includes_logs: bool) -> bool {
        let Some(session) = self.recovery.sessions.get(&link).filter(|_| !self.is_restored()) else { return false };
        let Some(upload) = &session.upload else { return !self.recovery.refusing_links.contains(&link) };
        let has_logs = session.accepts_logs && !upload.grown_links.is_empty();
        upload.is_snapshot_running
            || !(upload.keys.is_empty() && self.recovery.changes.keys.is_empty())
            || session.in_flight.is_some_and(|header| includes_logs || !header.is_log)
            || (includes_logs && has_logs)
    }

    pub(super) fn start_upload(&mut self, link: LinkId) {
        let holder_state = self.recovery.changes.holder_states.remove(&link);
        let has_all_counts = holder_state.is_some();
        let (max_stamp, log_counts) = holder_state.unwrap_or((Time::default(), Some(LogCounts::new())));
        let (discards_logs, log_counts) = (log_counts.is_none(), log_counts.unwrap_or_default());
        let progress = self.recovery.progress.entry(link).or_default();
        progress.sent_stamp = progress.sent_stamp.max(max_stamp);
        let mut upload = Upload {
            grown_links: self.iter_links().collect(),
            log_counts,
            has_all_counts,
            discards_logs,
            ..Upload::default()
        };
        self.start_snapshot(link, &mut upload);
        self.recovery
            .sessions
            .entry(link)
            .and_modify(|session| (session.upload, session.has_segments) = (Some(upload.into()), true));
    }

    fn start_snapshot(&self, holder: LinkId, upload: &mut Upload) {
        upload.keys.extend(self.iter_links().map(ItemKey::Trustline));
        upload.keys.extend(self.iter_links().filter(|link| *link != holder).map(ItemKey::RecentEntries));
        (upload.scan_position, upload.recent_counts, upload.has_oversized_item) =
            (Some((LinkId(0), 0)), LogCounts::new(), false);
        (upload.scan_key, upload.is_snapshot_started, upload.is_snapshot_running) =
            (Some(SETTING_PREFIX.into()), false, true);
        (upload.snapshot_bytes, upload.change_bytes) = (0, 0);
    }

    fn send_next_segment(&mut self, now: Time, link: LinkId) {
        let Some(session) = self.recovery.sessions.get_mut(&link) else { return };
        let Some(mut upload) = session.upload.take_if(|_| session.in_flight.is_none()) else { return };
        let accepts_logs = session.accepts_logs;
        let has_changes = !upload.keys.is_empty() || upload.is_snapshot_running;
        let mut items = if has_changes { self.collect_changes(link, &mut upload) } else { Vec::new() };
        let is_log = items.is_empty() && !upload.is_snapshot_running;
        if is_log && accepts_logs {
            items = self.collect_entries(link, &mut upload);
        }
        if !is_log || !items.is_empty() {
            self.send_segment(now, link, &mut upload, is_log, items);
        } else if accepts_logs && !upload.grown_links.is_empty() {
            self.recovery.needs_review = true;
        } else if !std::mem::replace(&mut upload.is_complete, true) {
            self.recovery.changes.unreviewed_links.extend(self.recovery.sessions.keys());
            self.recovery.needs_review = true;
        }
        self.recovery.sessions.entry(link).and_modify(|session| session.upload = Some(upload));
    }

    /// The stamp is durable before the segment leaves, so only a lost run can have sent a later one.
    fn send_segment(&mut self, now: Time, link: LinkId, upload: &mut Upload, is_log: bool, items: Vec<Item>) {
        let progress = self.recovery.progress.entry(link).or_default();
        progress.sent_stamp = now.shift(self.wall_clock_offset).max(progress.sent_stamp.shift(1));
        progress.signing_key = Some(self.effects.signer.get_signing_key());
        let progress = *progress;
        let header = SegmentHeader {
            stamp: progress.sent_stamp,
            is_log,
            starts_snapshot: !std::mem::replace(&mut upload.is_snapshot_started, true),
            discards_logs: std::mem::take(&mut upload.discards_logs),
            ends_snapshot: upload.is_snapshot_running
                && (upload.scan_key.is_none() && upload.scan_position.is_none())
                && upload.keys.is_empty(),
        };
        let find_key = |item: &Item| if let Item::Setting(record) = item { Some(record.key.clone()) } else { None };
        let has_only_entries = items.iter().all(|item| matches!(item, Item::Entries(..)));
        upload.in_flight_settings = items.iter().filter_map(find_key).collect();
        let Some(key) = &self.recovery.key else { return };
        let bytes = key.seal(&self.get_peer_key(link).0, &Segment { header, items });
        if !is_log {
            *(if upload.is_snapshot_running { &mut upload.snapshot_bytes } else { &mut upload.change_bytes }) +=
                bytes.len();
        }
        let is_recent = has_only_entries && upload.is_complete && !is_log && !upload.is_snapshot_running;
        upload.is_snapshot_running &= !header.ends_snapshot;
        let has_successor =
            upload.is_snapshot_running || !upload.keys.is_empty() || (is_log && !upload.grown_links.is_empty());
        let is_awaited =
            has_successor || !self.recovery.barriers.is_empty() || !self.recovery.unlisted_refusals.is_empty();
        let may_defer = !is_awaited && self.get_trustline(link).record.ledger_version >= DEFERRED_STORE_VERSION;
        let needs_answer = !(may_defer && is_recent && upload.grown_links.is_empty());
        self.recovery.sessions.entry(link).and_modify(|session| session.in_flight = needs_answer.then_some(header));
        self.write_value(format_link_key(PROGRESS_PREFIX, link), &progress);
        let message = match may_defer {
            true => RecoveryMessage::DeferredStore { header, bytes, needs_answer },
            false => RecoveryMessage::Store(header, bytes),
        };
        self.send_after_write(now, link, message, is_awaited || !is_recent);
    }

    fn collect_changes(&self, holder: LinkId, upload: &mut Upload) -> Vec<Item> {
        if !upload.is_snapshot_running && upload.change_bytes > upload.snapshot_bytes + SNAPSHOT_SLACK_BYTES {
            self.start_snapshot(holder, upload);
        }
        if let Some(start) =
            upload.scan_key.take_if(|_| upload.keys.first().is_none_or(|key| !matches!(key, ItemKey::Setting(_))))
        {
            let records = self.effects.archive.read_records(&start, &get_prefix_end(SETTING_PREFIX), PAGE_RECORD_COUNT);
            upload.scan_key = records.get(PAGE_RECORD_COUNT - 1).map(|record| format!("{}\0", record.key));
            upload.keys.extend(records.into_iter().map(|record| ItemKey::Setting(record.key)));
        }
        if let Some((first_link, position)) = upload.scan_position.take_if(|_| upload.keys.len() < MAX_STEP_ITEMS) {
            let list_keys = |link: LinkId| {
                let start = if link == first_link { position } else { 0 };
                self.links[link.get_index()].replica.list_stored_positions(start).map(move |position| (link, position))
            };
            let mut keys = self.iter_links().skip(first_link.get_index()).flat_map(list_keys);
            upload
                .keys
                .extend(keys.by_ref().take(MAX_STEP_ITEMS).map(|(link, position)| ItemKey::Outbox(link, position)));
            upload.scan_position = keys.next();
        }
        let (mut items, mut byte_count) = (Vec::new(), 0);
        while byte_count < SEGMENT_BYTES
            && let Some(key) = upload.keys.pop_first()
        {
            let Some(item) = self.read_item(holder, upload, key) else { continue };
            let item_bytes = wire::encode(&item).len();
            if item_bytes < MAX_SEGMENT_BYTES - 2 * SEGMENT_BYTES {
                byte_count += item_bytes;
                items.push(item);
            } else {
                upload.has_oversized_item = true;
            }
        }
        items
    }

    fn read_item(&self, holder: LinkId, upload: &mut Upload, key: ItemKey) -> Option<Item> {
        match key {
            ItemKey::Setting(key) => self.find_record(&key).map(Item::Setting),
            ItemKey::Outbox(link, position) => {
                let record = self.links[link.get_index()].replica.find_stored_document(position);
                Some(Item::Outbox(self.get_peer_key(link), position, record.cloned()))
            }
            ItemKey::Trustline(link) => {
                let record = self.get_trustline(link).record;
                Some(Item::Trustline(record.peer_key, record.dial_address.clone(), record.peer_head))
            }
            ItemKey::RecentEntries(link) => {
                let log_count = self.get_log_count(holder, upload, link);
                let missing_count = self.get_trustline(link).record.state.head.entry_count.saturating_sub(log_count);
                // Many entries need no small segment first. Beyond the quota, the signed head still proves their loss.
                if missing_count > PART_ENTRY_COUNT as u64
                    || (missing_count > 0 && !self.recovery.sessions[&holder].accepts_logs)
                {
                    upload.grown_links.insert(link);
                    return self.read_item(holder, upload, ItemKey::Trustline(link));
                }
                let entry_count = upload.recent_counts.get(&link).map_or(0, |count| *count).max(log_count);
                let part = match self.recovery.changes.cached_parts.borrow_mut().entry((link, entry_count)) {
                    Entry::Occupied(cached) => cached.get().clone(),
                    Entry::Vacant(slot) => slot.insert(self.read_log_part(link, entry_count)?).clone(),
                };
                upload.recent_counts.insert(link, part.start.entry_count + part.entries.len() as u64);
                upload.keys.insert(ItemKey::RecentEntries(link));
                Some(Item::Entries(self.get_peer_key(link), part))
            }
        }
    }

    /// Returns how many entries of `link` are in the segments that `holder` keeps for good.
    fn get_log_count(&self, holder: LinkId, upload: &mut Upload, link: LinkId) -> u64 {
        let has_all_counts = upload.has_all_counts;
        let read_count = || self.find_value(&format_link_key(&format_log_count_prefix(holder), link)).unwrap_or(0);
        *upload.log_counts.entry(link).or_insert_with(|| if has_all_counts { 0 } else { read_count() })
    }

    /// Returns the next entries that `holder` lacks, and records that it has them. If they do not arrive, its last stamp
    /// differs from the sent one, and a download corrects the counts.
    fn collect_entries(&mut self, holder: LinkId, upload: &mut Upload) -> Vec<Item> {
        let (prefix, mut items, mut byte_count) = (format_log_count_prefix(holder), Vec::new(), 0);
        for _ in 0..MAX_STEP_ITEMS {
            let Some(&link) = upload.grown_links.first().filter(|_| byte_count < SEGMENT_BYTES) else { break };
            let Some(part) = self.read_log_part(link, self.get_log_count(holder, upload, link)) else {
                upload.grown_links.pop_first();
                continue;
            };
            let count = part.start.entry_count + part.entries.len() as u64;
            upload.log_counts.insert(link, count);
            self.write_value(format_link_key(&prefix, link), &count);
            byte_count += wire::encode(items.push_mut(Item::Entries(self.get_peer_key(link), part))).len();
        }
        items
    }

    /// Returns confirmed entries of `link` that follow the first `entry_count`, if there are any.
    fn read_log_part(&self, link: LinkId, entry_count: u64) -> Option<LogPart> {
        let trustline = self.get_trustline(link);
        let (head, archive) = (trustline.record.state.head, &self.effects.archive);
        let limit = head.entry_count.checked_sub(entry_count).filter(|&count| count > 0)?;
        let read_count = PART_ENTRY_COUNT.min(limit as usize) + usize::from(entry_count > 0);
        let mut entries = archive.read_entries(link, entry_count.max(1), read_count);
        // Until the next write, the archive may still have a tail that the follower's entries have replaced.
        let has_head = |entries: &[StoredEntry]| entries.last().is_some_and(|stored| stored.get_head() == head);
        if trustline.side == Side::Sequencer
            && !(has_head(&entries) || has_head(&archive.read_entries(link, head.entry_count, 1)))
        {
            return None;
        }
        let start = match entry_count {
            0 => Head::from_trustline(trustline.id),
            _ => (!entries.is_empty()).then(|| entries.remove(0))?.get_head(),
        };
        // A follower's log must end at an entry that the sequencer has signed. A batch of the largest ones fits a segment.
        let may_end = |stored: &StoredEntry| trustline.side == Side::Sequencer || stored.sequencer_signature.is_some();
        let mut byte_count = 0;
        let is_last = |stored: &StoredEntry| {
            byte_count += wire::encode(&stored.entry).len();
            byte_count >= SEGMENT_BYTES && may_end(stored)
        };
        let last_index = entries.iter().position(is_last).or_else(|| entries.iter().rposition(may_end))?;
        entries.truncate(last_index + 1);
        let end = entries.last()?.get_head();
        let entries = entries.into_iter().map(|stored| (stored.entry, stored.sequencer_signature)).collect();
        Some(LogPart { start, entries, peer_head: trustline.record.peer_head.filter(|signed| signed.head == end) })
    }

    /// Takes the holder's answer to a segment: whether it accepts further entries, or `None` if it has refused.
    pub(super) fn handle_upload_result(&mut self, link: LinkId, accepts_logs: Option<bool>) -> Result<(), Violation> {
        let session =
            self.recovery.sessions.get_mut(&link).ok_or("an answer about the recovery record without a session")?;
        let header = session.in_flight.take().ok_or("an answer to a segment that this node has not sent")?;
        self.recovery.needs_review = true;
        let Some(accepts_logs) = accepts_logs else {
            // A later segment could end a snapshot that lacks this one.
            session.upload = None;
            self.recovery.refusing_links.insert(link);
            return Ok(());
        };
        session.accepts_logs = accepts_logs;
        let Some(upload) = &mut session.upload else { return Ok(()) };
        for key in std::mem::take(&mut upload.in_flight_settings) {
            self.recovery.unlisted_refusals.get_mut(&key).map(|refusal| refusal.holders.insert(link));
        }
        if header.ends_snapshot || !upload.is_snapshot_running {
            let progress = self.recovery.progress.entry(link).or_default();
            progress.stored_at = Some(progress.sent_stamp);
        }
        Ok(())
    }
}
