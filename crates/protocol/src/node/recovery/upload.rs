//! Chooses the holders, and keeps their segments current.
//!
//! Each connection to a holder starts with a snapshot of the settings, the trustlines and the outbox. Their changes follow
//! within a second. New entries and heads follow after [`LOG_UPLOAD_DELAY`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::{Gate, PROGRESS_PREFIX, Session, format_link_key};
use crate::ledger::{Head, Side, Violation};
use crate::node::effects::Effect;
use crate::node::records::PAGE_RECORD_COUNT;
use crate::node::{Node, Output, RequestId, TrustlineView};
use crate::recovery::{
    ADDRESS_SECTION, ENDED_SECTION, Item, LOCATOR_KEY, LOG_UPLOAD_DELAY, Locator, LogPart, MAX_SEGMENT_BYTES,
    PEER_KEY_SECTION, RecoveryMessage, Segment, SegmentHeader,
};
use crate::storage::{SETTING_PREFIX, Write, WriteBatch, format_setting_key, get_prefix_end};
use crate::{Digest, LinkId, Time, wire};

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
/// A new snapshot follows once the changes exceed the last one by this.
const SNAPSHOT_SLACK_BYTES: usize = 64 << 10;
const MAX_LOCATOR_BLOCKS: usize = 16;
/// A holder that is absent for longer than a weekend is replaced, if this node has itself run for [`MIN_UPTIME`].
const MAX_ABSENCE: Duration = Duration::from_hours(3 * 24);
const MIN_UPTIME: Duration = Duration::from_hours(1);
/// Partners of closed trustlines fill the list only up to this, because half of the holders must answer after a loss.
const MIN_HOLDER_COUNT: usize = 2;

/// How many entries of each link a holder has.
type LogCounts = BTreeMap<LinkId, u64>;

/// Names an [`Item`], whose value is read when it is sent.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ItemKey {
    Setting(String),
    Outbox(LinkId, u64),
    Trustline(LinkId),
}

/// What has changed, until it is passed to the uploads.
#[derive(Default)]
pub(super) struct Changes {
    /// The links below this index are in the record.
    link_count: usize,
    started_at: Time,
    /// The keys in the transaction in flight, and those that are durable.
    unwritten_keys: Vec<ItemKey>,
    keys: BTreeSet<ItemKey>,
    keys_due_at: Option<Time>,
    last_due_at: Option<Time>,
    /// The links with new entries, in the same two stages.
    unwritten_links: Vec<LinkId>,
    grown_links: BTreeSet<LinkId>,
    logs_due_at: Option<Time>,
    /// The locator has the latest settings of the holders.
    is_locator_current: bool,
    /// The connections that may need the locator, or have segments to discard.
    unreviewed_links: BTreeSet<LinkId>,
    /// What a download has shown of a partner: its highest stamp, and its entries, unless it must discard them.
    holder_states: BTreeMap<LinkId, (Time, Option<LogCounts>)>,
}

impl Changes {
    pub fn new(started_at: Time, link_count: usize) -> Self {
        Self { link_count, started_at, ..Self::default() }
    }

    pub fn get_timeout(&self) -> Option<Time> {
        self.keys_due_at.into_iter().chain(self.logs_due_at).min()
    }

    /// Returns whether only entries wait for their upload.
    pub fn is_idle(&self) -> bool {
        self.keys_due_at.is_none()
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
    is_snapshot_started: bool,
    is_snapshot_running: bool,
    snapshot_bytes: usize,
    change_bytes: usize,
    grown_links: BTreeSet<LinkId>,
    /// The entries of each link that the holder has. Unless `has_all_counts`, the store has the others.
    log_counts: LogCounts,
    has_all_counts: bool,
    /// See [`SegmentHeader::discards_logs`].
    discards_logs: bool,
    /// The segment that awaits its answer.
    in_flight: Option<SegmentHeader>,
    /// The keys of the settings in that segment.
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
        changes.logs_due_at = includes_logs.then(Time::default).or(changes.logs_due_at);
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

    /// Schedules the upload of what the last batch has changed.
    pub(in crate::node) fn schedule_upload(&mut self, now: Time) {
        let changes = &mut self.recovery.changes;
        if !changes.unwritten_keys.is_empty() {
            // A refusal is listed only once the holders have it.
            let prefix = format_setting_key(ENDED_SECTION, "");
            let is_ending = |key: &ItemKey| matches!(key, ItemKey::Setting(key) if key.starts_with(&prefix));
            if changes.unwritten_keys.iter().any(is_ending) {
                changes.keys_due_at = Some(now);
            }
            changes.keys.extend(std::mem::take(&mut changes.unwritten_keys));
            let due_at = now + (self.write_state.pacer.get_pause() * UPLOAD_PAUSE_FACTOR).min(UPLOAD_INTERVAL);
            changes
                .keys_due_at
                .get_or_insert(changes.last_due_at.map_or(due_at, |time| due_at.max(time + UPLOAD_INTERVAL)));
        }
        if !changes.unwritten_links.is_empty() {
            changes.grown_links.extend(changes.unwritten_links.drain(..));
            changes.logs_due_at.get_or_insert(now + LOG_UPLOAD_DELAY);
        }
    }

    /// A restored node uploads nothing, so that it never replaces a record that it has not heard.
    pub(super) fn advance_uploads(&mut self, now: Time) {
        self.pass_due_changes(now);
        if self.recovery.gate == Gate::Open && !self.is_restored() && self.recovery.recovered_outbox.is_none() {
            if self.choose_holders(now) | !std::mem::replace(&mut self.recovery.changes.is_locator_current, true) {
                self.update_locator();
            }
            self.review_sessions();
            self.list_holders().into_iter().for_each(|link| self.send_next_segment(now, link));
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
        let [has_keys, has_logs] = [&mut changes.keys_due_at, &mut changes.logs_due_at]
            .map(|time| time.take_if(|time| *time <= now).is_some());
        if !has_keys && !has_logs {
            return;
        }
        (changes.last_due_at, changes.is_locator_current) = (Some(now), false);
        let keys = std::mem::take(&mut changes.keys);
        let links = if has_logs { std::mem::take(&mut changes.grown_links) } else { BTreeSet::new() };
        for link in holders {
            let Some(Session { upload: Some(upload), accepts_logs, .. }) = self.recovery.sessions.get_mut(&link) else {
                continue;
            };
            upload.keys.extend(keys.iter().cloned());
            upload.grown_links.extend(&links);
            // Beyond the quota, the signed heads still show a peer that returns too short a log.
            upload.keys.extend(links.iter().filter(|_| !*accepts_logs).copied().map(ItemKey::Trustline));
        }
    }

    /// Returns whether `link` is a connected holder that lacks a setting or a document, or with `includes_logs` an entry.
    pub(super) fn has_pending_upload(&self, link: LinkId, includes_logs: bool) -> bool {
        let Some(session) = self.recovery.sessions.get(&link).filter(|_| !self.is_restored()) else { return false };
        let Some(upload) = &session.upload else { return true };
        let has_logs = session.accepts_logs && !upload.grown_links.is_empty();
        upload.is_snapshot_running
            || !(upload.keys.is_empty() && self.recovery.changes.keys.is_empty())
            || upload.in_flight.is_some_and(|header| includes_logs || !header.is_log)
            || (includes_logs && has_logs)
    }

    fn may_hold(&self, link: LinkId) -> bool {
        let trustline = self.get_trustline(link);
        !(trustline.is_blocked
            || self.excluded_trustlines.contains(&trustline.id)
            || self.recovery.refusing_links.contains(&link))
    }

    fn is_long_absent(&self, now: Time, link: LinkId) -> bool {
        let stored_at = self.recovery.progress.get(&link).and_then(|progress| progress.stored_at);
        let state = &self.links[link.get_index()];
        let seen_at = state.disconnected_at.map(|time| time.shift(self.wall_clock_offset)).or(stored_at);
        let absence = now.shift(self.wall_clock_offset) - seen_at.unwrap_or(self.recovery.locator.changed_at);
        state.connection.is_none() && now - self.recovery.changes.started_at > MIN_UPTIME && absence > MAX_ABSENCE
    }

    /// Drops the holders that may no longer hold, and fills the list with connected partners. Returns whether it changed.
    fn choose_holders(&mut self, now: Time) -> bool {
        let (old_holders, count) = (self.list_holders(), self.recovery.holder_count);
        let eligible = old_holders.iter().copied().filter(|&link| self.may_hold(link));
        let (absent, present): (Vec<_>, Vec<_>) = eligible.partition(|&link| self.is_long_absent(now, link));
        let is_candidate = |link: &LinkId, session: &Session| {
            session.has_inventory
                && !old_holders.contains(link)
                && self.get_trustline(*link).is_synced
                && self.may_hold(*link)
        };
        let candidates = self.recovery.sessions.iter().filter(|(link, session)| is_candidate(link, session));
        let is_open = |link: &LinkId| !self.get_trustline(*link).is_side_closed();
        let partners = present.into_iter().chain(candidates.map(|(link, _)| *link));
        let mut holders = BTreeSet::from_iter(partners.clone().chain(absent).filter(is_open).take(count));
        let missing_count = count.min(MIN_HOLDER_COUNT).saturating_sub(holders.len());
        holders.extend(partners.filter(|link| !is_open(link)).take(missing_count));
        if holders == BTreeSet::from_iter(old_holders.iter().copied()) {
            return false;
        }
        self.retain_former_holders(now);
        self.recovery.changes.unreviewed_links.extend(old_holders.iter().chain(&holders));
        self.recovery.locator.holders = holders.into_iter().map(|link| (self.get_peer_key(link), None)).collect();
        self.recovery.locator.changed_at =
            now.shift(self.wall_clock_offset).max(self.recovery.locator.changed_at.shift(1));
        true
    }

    /// The bootstrap has the private key, which stays out of the ledger.
    pub(super) fn store_locator(&mut self) {
        self.write_value(LOCATOR_KEY.into(), &Locator { bootstrap: String::new(), ..self.recovery.locator.clone() });
        self.effects.require_sync();
    }

    /// Returns whether the sealed locator has changed.
    pub(super) fn seal_locator(&mut self) -> bool {
        let sealed = self.recovery.key.as_ref().map(|key| key.seal(&[], &self.recovery.locator)).unwrap_or_default();
        std::mem::replace(&mut self.recovery.sealed_locator, sealed) != self.recovery.sealed_locator
    }

    /// Enters the current addresses of the holders into the locator. After a change, every connected partner gets it.
    fn update_locator(&mut self) {
        let views = Vec::from_iter(self.list_holders().into_iter().map(|link| self.get_trustline(link)));
        let list_keys = |view: &TrustlineView<'_>| {
            let sections =
                [(ADDRESS_SECTION, view.record.peer_key.to_string()), (PEER_KEY_SECTION, view.id.to_string())];
            sections.map(|(section, key)| format_setting_key(section, &key))
        };
        let mut settings = Vec::from_iter(views.iter().flat_map(list_keys).filter_map(|key| self.find_record(&key)));
        // A firm without other partners can have blocked its only holder, which then has the only record.
        if views.is_empty() {
            let prefix = format_setting_key(PEER_KEY_SECTION, "");
            settings = self.effects.archive.read_records(&prefix, &get_prefix_end(&prefix), MAX_LOCATOR_BLOCKS);
        }
        // A firm that has never had a holder sends no locator. Its local copy then names the partners to dial.
        if self.recovery.locator.changed_at == Time::default() {
            let prefix = format_setting_key(ADDRESS_SECTION, "");
            settings.extend(self.effects.archive.read_records(&prefix, &get_prefix_end(&prefix), PAGE_RECORD_COUNT));
        }
        let holders = views.iter().map(|view| (view.record.peer_key, view.record.dial_address.clone())).collect();
        (self.recovery.locator.holders, self.recovery.locator.settings) = (holders, settings);
        if self.seal_locator() {
            self.store_locator();
            self.recovery.changes.unreviewed_links.extend(self.recovery.sessions.keys());
        }
    }

    /// Sends the locator to the partners that lack it, starts the uploads, and makes former holders discard theirs.
    fn review_sessions(&mut self) {
        let links = std::mem::take(&mut self.recovery.changes.unreviewed_links);
        let digest = (!links.is_empty()).then(|| Digest::compute(&[&self.recovery.sealed_locator]));
        for link in links {
            let is_holder = self.is_holder(link);
            let session = self.recovery.sessions.get_mut(&link);
            let Some(session) = session.filter(|session| session.has_inventory && session.download.is_none()) else {
                continue;
            };
            let lacks_locator = self.recovery.locator.changed_at != Time::default()
                && std::mem::replace(&mut session.locator_digest, digest) != digest;
            let (needs_upload, is_former) =
                (is_holder && session.upload.is_none(), !is_holder && std::mem::take(&mut session.has_segments));
            if lacks_locator {
                self.send_recovery_message(link, RecoveryMessage::Locator(self.recovery.sealed_locator.clone()));
            }
            let holder_state = self.recovery.changes.holder_states.remove(&link);
            if needs_upload {
                self.start_upload(link, holder_state);
            } else if is_former {
                self.send_recovery_message(link, RecoveryMessage::Discard);
                self.recovery.progress.entry(link).and_modify(|progress| progress.stored_at = None);
                self.delete_records(format_log_count_prefix(link));
            }
        }
    }

    fn start_upload(&mut self, link: LinkId, holder_state: Option<(Time, Option<LogCounts>)>) {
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
        self.start_snapshot(&mut upload);
        self.recovery
            .sessions
            .entry(link)
            .and_modify(|session| (session.upload, session.has_segments) = (Some(upload.into()), true));
    }

    fn start_snapshot(&self, upload: &mut Upload) {
        for link in self.iter_links() {
            let positions = self.list_outbox(link).map(|pending| ItemKey::Outbox(link, pending.position));
            upload.keys.extend(positions.chain([ItemKey::Trustline(link)]));
        }
        (upload.scan_key, upload.is_snapshot_started, upload.is_snapshot_running) =
            (Some(SETTING_PREFIX.into()), false, true);
        (upload.snapshot_bytes, upload.change_bytes) = (0, 0);
    }

    fn send_next_segment(&mut self, now: Time, link: LinkId) {
        let Some(session) = self.recovery.sessions.get_mut(&link) else { return };
        let Some(mut upload) = session.upload.take_if(|upload| upload.in_flight.is_none()) else { return };
        let is_log = upload.keys.is_empty() && !upload.is_snapshot_running;
        let items = match (is_log, session.accepts_logs) {
            (false, _) => self.collect_changes(&mut upload),
            (true, true) => self.collect_entries(link, &mut upload),
            (true, false) => Vec::new(),
        };
        if is_log && items.is_empty() {
            self.recovery.needs_review |= !upload.grown_links.is_empty() && self.recovery.sessions[&link].accepts_logs;
        } else {
            self.send_segment(now, link, &mut upload, is_log, items);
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
            ends_snapshot: upload.is_snapshot_running && upload.scan_key.is_none() && upload.keys.is_empty(),
        };
        let find_key = |item: &Item| if let Item::Setting(record) = item { Some(record.key.clone()) } else { None };
        upload.in_flight_settings = items.iter().filter_map(find_key).collect();
        let Some(key) = &self.recovery.key else { return };
        let bytes = key.seal(&self.get_peer_key(link).0, &Segment { header, items });
        if !is_log {
            *(if upload.is_snapshot_running { &mut upload.snapshot_bytes } else { &mut upload.change_bytes }) +=
                bytes.len();
        }
        upload.is_snapshot_running &= !header.ends_snapshot;
        upload.in_flight = Some(header);
        self.write_value(format_link_key(PROGRESS_PREFIX, link), &progress);
        self.effects.require_sync();
        self.send_recovery_message(link, RecoveryMessage::Store(header, bytes));
    }

    fn collect_changes(&self, upload: &mut Upload) -> Vec<Item> {
        if !upload.is_snapshot_running && upload.change_bytes > upload.snapshot_bytes + SNAPSHOT_SLACK_BYTES {
            self.start_snapshot(upload);
        }
        if let Some(start) =
            upload.scan_key.take_if(|_| upload.keys.first().is_none_or(|key| !matches!(key, ItemKey::Setting(_))))
        {
            let records = self.effects.archive.read_records(&start, &get_prefix_end(SETTING_PREFIX), PAGE_RECORD_COUNT);
            upload.scan_key = records.get(PAGE_RECORD_COUNT - 1).map(|record| format!("{}\0", record.key));
            upload.keys.extend(records.into_iter().map(|record| ItemKey::Setting(record.key)));
        }
        let (mut items, mut byte_count) = (Vec::new(), 0);
        while byte_count < SEGMENT_BYTES
            && let Some(key) = upload.keys.pop_first()
        {
            let Some(item) = self.read_item(key) else { continue };
            let item_bytes = wire::encode(&item).len();
            if item_bytes < MAX_SEGMENT_BYTES - 2 * SEGMENT_BYTES {
                byte_count += item_bytes;
                items.push(item);
            }
        }
        items
    }

    fn read_item(&self, key: ItemKey) -> Option<Item> {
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
        }
    }

    /// Returns the next entries that `holder` lacks, and records that it has them. If they do not arrive, its last stamp
    /// differs from the sent one, and a download corrects the counts.
    fn collect_entries(&mut self, holder: LinkId, upload: &mut Upload) -> Vec<Item> {
        let (prefix, mut items, mut byte_count) = (format_log_count_prefix(holder), Vec::new(), 0);
        for _ in 0..MAX_STEP_ITEMS {
            let Some(&link) = upload.grown_links.first().filter(|_| byte_count < SEGMENT_BYTES) else { break };
            let (key, has_all_counts) = (format_link_key(&prefix, link), upload.has_all_counts);
            let read_count = || if has_all_counts { 0 } else { self.find_value(&key).unwrap_or(0) };
            let count = upload.log_counts.entry(link).or_insert_with(read_count);
            let Some(part) = self.read_log_part(link, *count) else {
                upload.grown_links.pop_first();
                continue;
            };
            *count += part.entries.len() as u64;
            self.write_value(key, count);
            byte_count += wire::encode(items.push_mut(Item::Entries(self.get_peer_key(link), part))).len();
        }
        items
    }

    /// Returns confirmed entries of `link` that follow the first `entry_count`, if there are any.
    fn read_log_part(&self, link: LinkId, entry_count: u64) -> Option<LogPart> {
        let trustline = self.get_trustline(link);
        let (head, archive) = (trustline.record.state.head, &self.effects.archive);
        let limit = head.entry_count.checked_sub(entry_count).filter(|&count| count > 0)?;
        // Until the next write, the archive may still have a tail that the follower's entries have replaced.
        if trustline.side == Side::Sequencer
            && archive.read_entries(link, head.entry_count, 1).pop()?.get_head() != head
        {
            return None;
        }
        let mut entries = archive.read_entries(link, entry_count + 1, PART_ENTRY_COUNT.min(limit as usize));
        // A follower's log must end at an entry that the sequencer has signed.
        while entries.pop_if(|last| trustline.side == Side::Follower && last.sequencer_signature.is_none()).is_some() {}
        let end = entries.last()?.get_head();
        let start = match entry_count {
            0 => Head::from_trustline(trustline.id),
            _ => archive.read_entries(link, entry_count, 1).pop()?.get_head(),
        };
        let entries = entries.into_iter().map(|stored| (stored.entry, stored.sequencer_signature)).collect();
        Some(LogPart { start, entries, peer_head: trustline.record.peer_head.filter(|signed| signed.head == end) })
    }

    /// Takes the holder's answer to a segment: whether it accepts further entries, or `None` if it has refused.
    pub(super) fn handle_upload_result(&mut self, link: LinkId, accepts_logs: Option<bool>) -> Result<(), Violation> {
        let session =
            self.recovery.sessions.get_mut(&link).ok_or("an answer about the recovery record without a session")?;
        let upload = session.upload.as_mut().filter(|upload| upload.in_flight.is_some());
        let upload = upload.ok_or("an answer to a segment that this node has not sent")?;
        let is_complete =
            upload.in_flight.take().is_some_and(|header| header.ends_snapshot) || !upload.is_snapshot_running;
        for key in std::mem::take(&mut upload.in_flight_settings).iter().filter(|_| accepts_logs.is_some()) {
            self.recovery.unlisted_refusals.get_mut(key).map(|refusal| refusal.holders.insert(link));
        }
        match accepts_logs {
            Some(accepts_logs) => session.accepts_logs = accepts_logs,
            None => drop(self.recovery.refusing_links.insert(link)),
        }
        if is_complete && accepts_logs.is_some() {
            let progress = self.recovery.progress.entry(link).or_default();
            progress.stored_at = Some(progress.sent_stamp);
        }
        self.recovery.needs_review = true;
        Ok(())
    }
}
