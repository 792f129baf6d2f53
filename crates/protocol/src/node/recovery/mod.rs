//! A node's part in recovery: as the owner of a record, and as a holder for its partners.
//!
//! A node cannot tell by itself that its disk is old. So after each start it compares no log until its holders have
//! said what they store, or a timeout has passed. Without that comparison it saves, sends and sets off nothing. The documents
//! of earlier runs have no such timeout: see [`quorum`].

mod download;
mod endings;
mod holder;
mod holder_list;
mod losses;
mod merge;
mod quorum;
mod upload;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use self::download::{CONFLICT_SECTION, Download};
use self::endings::UnlistedRefusal;
use self::holder::HeldRecords;
use self::losses::{LOSS_REPORT_DURATION, LOST_PREFIX};
use self::merge::FetchedRecord;
use self::upload::{Changes, Upload};
use super::effects::Effect;
use super::{Node, RequestId};
use crate::ledger::{Effects, LedgerEffect, LedgerMessage, SignedHead, Violation};
use crate::recovery::{
    ACCOUNT_PREFIX, HolderStatus, IGNORED_LOGS_KEY, LOCATOR_KEY, Locator, OLD_LOCATOR_KEY, PROGRESS_PREFIX,
    RECOVERY_VERSION, RESTORE_KEY, RecoveryKey, RecoveryMessage, RecoveryOptions, RecoveryStatus, SegmentHeader,
};
use crate::storage::format_setting_key;
use crate::wire::Message;
use crate::{Digest, LinkId, PublicKey, Time, TrustlineId, wire};

/// How long a node without evidence of a loss waits for absent holders, from its first connection.
const START_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a restored node, which also needs the answers of most of its holders.
const RESTORE_TIMEOUT: Duration = Duration::from_secs(10);

const STALE_PREFIX: &str = "local/stale/";
const CONFIRMED_AT_KEY: &str = "local/confirmed-at";
const CONFIRMATION_KEY: &str = "local/needs-confirmation";
const RECOVERED_UNTIL_KEY: &str = "local/recovered-until";

/// What a node knows of the record at one partner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Progress {
    /// The last segment that this disk has sent. A later one comes from a run that it has lost.
    sent_stamp: Time,
    /// The key from which the encryption of those segments derives.
    signing_key: Option<PublicKey>,
    /// The last segment that the partner has confirmed and that leaves the record complete.
    stored_at: Option<Time>,
}

/// The state of one connection, from the peer's first message.
#[derive(Default)]
struct Session {
    started_at: Time,
    /// The peer has sent its inventory.
    has_inventory: bool,
    /// The hash of the locator that the peer has.
    locator_digest: Option<Digest>,
    /// The peer has segments of this node.
    has_segments: bool,
    accepts_logs: bool,
    download: Option<Box<Download>>,
    upload: Option<Box<Upload>>,
    /// The segment that awaits its answer.
    in_flight: Option<SegmentHeader>,
    /// The peer has discarded its segments to make room.
    has_restarted_upload: bool,
}

/// The step that starts the comparison of a log.
enum DeferredStart {
    /// The follower has yet to announce its head.
    SendHello,
    /// The sequencer has yet to take this head of the follower.
    HandleHello(Box<SignedHead>),
}

/// Whether logs may be compared.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Gate {
    #[default]
    Open,
    /// The timeout starts with the first connection.
    Closed { deadline: Option<Time> },
    /// The timeout has passed, but a restored node lacks answers or a download is running.
    Overdue,
}

/// Everything about recovery in one run.
#[derive(Default)]
pub(super) struct Recovery {
    /// `None` until [`Node::start_recovery`].
    key: Option<RecoveryKey>,
    holder_count: usize,
    locator: Locator,
    sealed_locator: ByteBuf,
    progress: BTreeMap<LinkId, Progress>,
    sessions: BTreeMap<LinkId, Session>,
    gate: Gate,
    deferred_starts: BTreeMap<LinkId, DeferredStart>,
    /// The partners that have answered in this run, and whether this disk now has all of a complete record of theirs.
    answers: BTreeMap<LinkId, bool>,
    /// The [`Output::SettingsRecovered`](super::Output::SettingsRecovered) that the driver has yet to confirm.
    unapplied_count: usize,
    /// The outbox has yet to follow the settings of a fetched record.
    has_merged_settings: bool,
    /// They join the outbox once the holders are heard.
    fetched_records: Vec<FetchedRecord>,
    /// Only the owner ends this restore.
    needs_confirmation: bool,
    /// See [`OLD_LOCATOR_KEY`].
    has_old_locator: bool,
    /// The node has announced an address or a relay.
    is_reachable: bool,
    /// The trustlines that the disk or a fetched record names in [`CONFLICT_SECTION`].
    log_conflicts: BTreeSet<TrustlineId>,
    /// The size of the endings that have become prunable since the last pruning.
    unpruned_bytes: usize,
    recovered_until: Option<Time>,
    confirmed_at: Option<Time>,
    /// See [`IGNORED_LOGS_KEY`]. It holds for the rest of the run in which the restore ends.
    ignores_logs: bool,
    /// The links that have not caught up since a loss, with the number of entries that each is known to have had.
    stale_counts: BTreeMap<LinkId, u64>,
    /// The connected links that fetch entries after a loss.
    catching_up_links: BTreeSet<LinkId>,
    /// The links that have lost entries, or may have, with the number of those that are known and the time of the report.
    lost_counts: BTreeMap<LinkId, (u64, Time)>,
    /// The links whose peers have reported a lost disk in this run.
    lost_peers: BTreeSet<LinkId>,
    /// The links that had caught up in this run before the node learned of its loss, with that time.
    late_links: BTreeMap<LinkId, Time>,
    changes: Changes,
    /// The documents of earlier runs wait for half of the holders.
    is_outbox_waiting: bool,
    /// They also wait for half of each of these lists, which were replaced meanwhile. A list knows of no document after its time.
    former_holders: Vec<(Vec<PublicKey>, Time)>,
    /// When those lists last changed.
    former_holders_until: Time,
    /// The refusals that too few holders have, by the key of their setting.
    unlisted_refusals: BTreeMap<String, UnlistedRefusal>,
    /// The partners that have refused the record on their last connection.
    refusing_links: BTreeSet<LinkId>,
    /// The partners that run on this node's machine.
    colocated_links: BTreeSet<LinkId>,
    /// The deadline of each barrier, and whether it also waits for the entries.
    barriers: Vec<(Time, RequestId, bool)>,
    held: HeldRecords,
    /// An input may have made a step possible.
    needs_review: bool,
}

impl Node {
    /// Makes this run store and fetch its recovery record, and hold those of its partners. It must precede the first
    /// connection.
    pub fn start_recovery(&mut self, now: Time, options: RecoveryOptions) {
        *self.recovery = Recovery {
            key: Some(RecoveryKey::new(self.effects.signer.as_ref())),
            holder_count: options.holder_count,
            progress: self.load_link_values(PROGRESS_PREFIX),
            stale_counts: self.load_link_values(STALE_PREFIX),
            lost_counts: self.load_link_values(LOST_PREFIX),
            recovered_until: self.find_value(RECOVERED_UNTIL_KEY),
            confirmed_at: self.find_value(CONFIRMED_AT_KEY),
            ignores_logs: self.find_record(IGNORED_LOGS_KEY).is_some(),
            needs_confirmation: self.find_record(CONFIRMATION_KEY).is_some(),
            has_old_locator: self.find_record(OLD_LOCATOR_KEY).is_some(),
            log_conflicts: (self.list_values(&format_setting_key(CONFLICT_SECTION, "")).iter())
                .filter_map(|(id, _)| id.parse().ok())
                .collect(),
            unpruned_bytes: usize::MAX / 2,
            changes: Changes::new(now, self.links.len()),
            held: HeldRecords::new(self.load_link_values(ACCOUNT_PREFIX)),
            ..Recovery::default()
        };
        let wall_time = now.shift(self.wall_clock_offset);
        self.recovery.lost_counts.retain(|_, (_, reported_at)| wall_time < *reported_at + LOSS_REPORT_DURATION);
        self.adopt_locator(self.find_value(LOCATOR_KEY).unwrap_or_default());
        self.recovery.locator.bootstrap = options.bootstrap;
        self.seal_locator();
        if self.find_record(RESTORE_KEY).is_some() {
            self.enter_restored_mode(now);
            self.delete_records(RESTORE_KEY.into());
        }
        if self.is_restored() || !self.recovery.locator.holders.is_empty() {
            self.recovery.gate = Gate::Closed { deadline: None };
            self.recovery.is_outbox_waiting = true;
        }
        for link in self.iter_links() {
            if !self.has_lost_disk(link) && self.links[link.get_index()].replica.record.state.head.entry_count > 0 {
                self.lifts.handle_earlier_catch_up(link);
            }
        }
        self.load_former_holders();
        self.apply_endings(&self.load_endings(&[]));
    }

    fn load_link_values<T: serde::de::DeserializeOwned>(&self, prefix: &str) -> BTreeMap<LinkId, T> {
        let parse_value =
            |(key, bytes): (String, Vec<u8>)| Some((LinkId(key.parse().ok()?), wire::decode(&bytes).ok()?));
        self.list_values(prefix).into_iter().filter_map(parse_value).collect()
    }

    /// Returns how far the record is stored.
    pub fn get_recovery_status(&self) -> RecoveryStatus {
        let describe_holder = |link: LinkId| {
            let session = self.recovery.sessions.get(&link).filter(|session| session.upload.is_some());
            HolderStatus {
                peer_key: self.get_peer_key(link),
                stored_at: self.recovery.progress.get(&link).and_then(|progress| progress.stored_at),
                is_current: self.is_holder_current(link),
                is_log_quota_used: session.is_some_and(|session| !session.accepts_logs),
            }
        };
        RecoveryStatus {
            holders: self.list_holders().into_iter().map(describe_holder).collect(),
            is_waiting: self.recovery.gate != Gate::Open,
            recovered_until: self.recovery.recovered_until,
        }
    }

    /// Returns whether a holder has confirmed in this run that the disk is current, and `link` has caught up since any
    /// earlier loss. Its log then lacks at most the entries since the last upload.
    pub fn is_log_current(&self, link: LinkId) -> bool {
        let Recovery { gate, answers, stale_counts, .. } = &*self.recovery;
        let is_confirmed = self.list_holders().iter().any(|holder| answers.get(holder) == Some(&true));
        *gate == Gate::Open && is_confirmed && !self.is_restored() && !stale_counts.contains_key(&link)
    }

    /// Returns the number of entries that `link` is known to have lost, if it has lost some or both ends have lost their
    /// disks. It holds for 30 days, and for the rest of that run.
    pub fn find_lost_entry_count(&self, link: LinkId) -> Option<u64> {
        self.recovery.lost_counts.get(&link).map(|&(count, _)| count)
    }

    /// Takes the owner's word that the restored node has all decisions, so that it resumes without its holders.
    pub fn confirm_restore(&mut self, now: Time) {
        if self.is_restored() {
            self.finish_restore(now);
            self.confirm_outbox(now);
            let confirmed_at = now.shift(self.wall_clock_offset);
            self.write_value(CONFIRMED_AT_KEY.into(), &confirmed_at);
            (self.recovery.confirmed_at, self.recovery.needs_review) = (Some(confirmed_at), true);
            // The entries of a holder that has answered must precede those that the peers would now add.
            if self.is_download_awaited() && self.recovery.gate != Gate::Open {
                self.recovery.gate = Gate::Overdue;
            } else {
                self.open_gate(now);
            }
        }
    }

    /// Returns when the owner has last confirmed a restore that no holder had completed.
    pub fn get_confirmed_at(&self) -> Option<Time> {
        self.recovery.confirmed_at
    }

    /// Confirms an [`Output::SettingsRecovered`](super::Output::SettingsRecovered).
    pub fn handle_settings_applied(&mut self) {
        self.recovery.unapplied_count = self.recovery.unapplied_count.saturating_sub(1);
        self.recovery.needs_review = true;
    }

    fn get_peer_key(&self, link: LinkId) -> PublicKey {
        self.links[link.get_index()].replica.record.peer_key
    }

    fn find_peer_link(&self, peer_key: PublicKey) -> Option<LinkId> {
        self.find_link(TrustlineId::from_keys(self.effects.signer.get_public_key(), peer_key))
    }

    fn list_holders(&self) -> Vec<LinkId> {
        self.recovery.locator.holders.iter().filter_map(|(key, _)| self.find_peer_link(*key)).collect()
    }

    fn is_holder(&self, link: LinkId) -> bool {
        self.recovery.locator.holders.iter().any(|(key, _)| *key == self.get_peer_key(link))
    }

    fn send_recovery_message(&mut self, link: LinkId, message: RecoveryMessage) {
        let id = self.links[link.get_index()].replica.get_connection_id();
        self.effects.require_trailing_effects();
        self.effects.emit_when_durable(Effect::Send(id, Message::Recovery(message)));
    }

    /// Sends `message` once the deferred writes are durable. Unless it `is_urgent`, they may wait for another transaction,
    /// and the message for another frame.
    fn send_after_write(&mut self, now: Time, link: LinkId, message: RecoveryMessage, is_urgent: bool) {
        if is_urgent {
            self.effects.require_sync();
            return self.send_recovery_message(link, message);
        }
        let id = self.links[link.get_index()].replica.get_connection_id();
        let end = self.schedule_shared_write(now);
        self.effects.emit_after_write(Effect::Defer(id, Message::Recovery(message), end));
    }

    /// Takes the agreement of versions on the connection of `link`.
    pub(super) fn start_recovery_session(&mut self, now: Time, link: LinkId) {
        if self.recovery.key.is_none() || self.recovery.sessions.contains_key(&link) {
            return;
        }
        self.recovery.sessions.insert(link, Session { started_at: now, ..Session::default() });
        self.recovery.answers.remove(&link);
        self.recovery.refusing_links.remove(&link);
        if self.recovery.gate == (Gate::Closed { deadline: None }) {
            let timeout = if self.is_restored() { RESTORE_TIMEOUT } else { START_TIMEOUT };
            self.recovery.gate = Gate::Closed { deadline: Some(now + timeout) };
        }
        if self.supports_recovery(link) {
            self.send_inventory(link);
            self.report_lost_disk(now, link);
        } else {
            self.record_answer(link, false);
        }
    }

    /// Takes the end of the connection of `link`.
    pub(super) fn end_recovery_session(&mut self, link: LinkId) {
        let replica = &self.links[link.get_index()].replica;
        if replica.has_conflict && self.recovery.key.is_some() && self.recovery.log_conflicts.insert(replica.id) {
            self.write_conflict(link, Some(Vec::new()));
        }
        self.recovery.deferred_starts.remove(&link);
        self.recovery.catching_up_links.remove(&link);
        self.recovery.held.end_session(link);
        self.recovery.needs_review |= self.recovery.sessions.remove(&link).is_some();
    }

    fn write_conflict(&mut self, link: LinkId, value: Option<Vec<u8>>) {
        let (now, id) = (self.recovery.changes.started_at, self.links[link.get_index()].replica.id);
        self.write_setting(now, CONFLICT_SECTION, &id.to_string(), value);
    }

    pub(super) fn handle_recovery_message(
        &mut self,
        now: Time,
        link: LinkId,
        message: RecoveryMessage,
    ) -> Result<(), Violation> {
        let Some(session) = self.recovery.sessions.get_mut(&link) else { return Ok(()) };
        match message {
            RecoveryMessage::Inventory { locator, last_stamp, accepts_logs } => {
                if std::mem::replace(&mut session.has_inventory, true) {
                    return Err("a second inventory of the recovery record".into());
                }
                (session.accepts_logs, self.recovery.needs_review) = (accepts_logs, true);
                self.handle_inventory(now, link, locator, last_stamp);
            }
            RecoveryMessage::Segments(segments) => self.handle_segments(now, link, segments)?,
            RecoveryMessage::Stored { accepts_logs } => self.handle_upload_result(link, Some(accepts_logs))?,
            RecoveryMessage::Refused => self.handle_upload_result(link, None)?,
            RecoveryMessage::Locator(bytes) => self.hold_locator(link, bytes)?,
            RecoveryMessage::Store(header, bytes) => {
                let answer = self.hold_segment(link, header, bytes)?;
                self.send_after_write(now, link, answer, true);
            }
            RecoveryMessage::DeferredStore { header, bytes, needs_answer } => {
                match self.hold_segment(link, header, bytes)? {
                    answer if needs_answer => self.send_after_write(now, link, answer, false),
                    _ => _ = self.schedule_shared_write(now),
                }
            }
            RecoveryMessage::Fetch => self.send_held_segments(link)?,
            RecoveryMessage::LostDisk => {
                if self.recovery.lost_peers.insert(link) {
                    self.check_double_loss(now, link);
                }
            }
            RecoveryMessage::LostEntries(reported_at) => self.handle_peer_report(now, link, reported_at),
            RecoveryMessage::Discard => self.discard_segments(link)?,
        }
        Ok(())
    }

    fn record_answer(&mut self, link: LinkId, is_complete: bool) {
        self.recovery.answers.insert(link, is_complete);
        self.recovery.needs_review = true;
    }

    /// Returns whether the comparison of the log of `link` must wait. A node without holders may have lost their list.
    pub(super) fn is_link_waiting(&self, link: LinkId) -> bool {
        let Recovery { key, gate, locator, sessions, answers, unapplied_count, .. } = &*self.recovery;
        let is_answered = sessions.contains_key(&link) && answers.contains_key(&link);
        // A peer that has blocked this node's key sends no inventory, but its open reservations must settle.
        let may_answer = key.is_some() && !self.links[link.get_index()].replica.is_blocked_by_peer;
        let needs_answer = may_answer && (locator.holders.is_empty() || self.is_holder(link));
        // The peer must learn of a loss before it compares the logs.
        let must_report_loss = key.is_some() && !sessions.contains_key(&link) && self.has_lost_disk(link);
        *gate != Gate::Open || must_report_loss || (needs_answer && (!is_answered || *unapplied_count > 0))
    }

    /// Takes the notice that the peer of `link` has blocked this node's key.
    pub(super) fn handle_key_blocked(&mut self, link: LinkId) {
        self.links[link.get_index()].replica.is_blocked_by_peer = true;
        self.recovery.needs_review = true;
    }

    /// Returns true if the follower of `link` must not announce its head yet.
    pub(super) fn defer_own_hello(&mut self, link: LinkId) -> bool {
        let is_waiting = self.is_link_waiting(link);
        self.recovery.deferred_starts.extend(is_waiting.then_some((link, DeferredStart::SendHello)));
        is_waiting
    }

    /// Keeps the `head` of the follower of `link` until the link no longer waits.
    pub(super) fn defer_peer_hello(&mut self, link: LinkId, head: SignedHead) {
        self.recovery.deferred_starts.insert(link, DeferredStart::HandleHello(head.into()));
    }

    /// Takes the evidence that the disk is old or empty, while the node is in restored mode.
    pub(super) fn await_holders(&mut self, now: Time) {
        if self.recovery.key.is_some() {
            self.recovery.gate = Gate::Closed { deadline: Some(now + RESTORE_TIMEOUT) };
            self.recovery.needs_review = true;
        }
    }

    /// Takes the end of the comparison of the log of `link`.
    pub(super) fn handle_recovered_link(&mut self, now: Time, link: LinkId) {
        if !self.recovery.sessions.contains_key(&link) {
            return;
        }
        self.check_double_loss(now, link);
        // A late holder may still return the other log.
        if !self.recovery.ignores_logs && self.recovery.log_conflicts.remove(&self.links[link.get_index()].replica.id) {
            self.write_conflict(link, None);
        }
        let entry_count = self.links[link.get_index()].replica.record.state.head.entry_count;
        self.recovery.catching_up_links.remove(&link);
        let known_count = self.recovery.stale_counts.remove(&link);
        let lost_count = known_count.unwrap_or(0).saturating_sub(entry_count);
        if lost_count > 0 {
            self.report_lost_entries(now, link, lost_count);
        }
        known_count.into_iter().for_each(|_| self.delete_link_value(STALE_PREFIX, link));
        self.recovery.needs_review |=
            self.is_restored() || self.recovery.locator.holders.len() < self.recovery.holder_count;
    }

    /// Returns whether peers may be sending the entries of a lost disk. The holders can end restored mode before that.
    pub fn is_catching_up(&self) -> bool {
        self.is_restored() || !self.recovery.catching_up_links.is_empty()
    }

    /// Returns whether the log of `link` comes from an old or empty disk, and has not caught up since.
    pub fn has_lost_disk(&self, link: LinkId) -> bool {
        let has_caught_up = self.links[link.get_index()].caught_up_count.is_some();
        self.recovery.stale_counts.contains_key(&link) || (self.is_restored() && !has_caught_up)
    }

    fn supports_recovery(&self, link: LinkId) -> bool {
        self.links[link.get_index()].replica.record.ledger_version >= RECOVERY_VERSION
    }

    /// Records that `link` must catch up, and has had at least `entry_count` entries.
    fn mark_stale(&mut self, link: LinkId, entry_count: u64) {
        let count = *self
            .recovery
            .stale_counts
            .entry(link)
            .and_modify(|old| *old = entry_count.max(*old))
            .or_insert(entry_count);
        self.write_value(format_link_key(STALE_PREFIX, link), &count);
    }

    fn delete_link_value(&mut self, prefix: &str, link: LinkId) {
        self.delete_records(format_link_key(prefix, link));
    }

    fn finish_restore(&mut self, now: Time) {
        for link in self.iter_links() {
            if self.recovery.key.is_some() && self.has_lost_disk(link) {
                self.mark_stale(link, 0);
            }
        }
        [IGNORED_LOGS_KEY, CONFIRMATION_KEY, OLD_LOCATOR_KEY]
            .into_iter()
            .for_each(|key| self.delete_records(key.into()));
        (self.recovery.needs_confirmation, self.recovery.has_old_locator) = (false, false);
        self.leave_restored_mode(now);
    }

    fn is_download_awaited(&self) -> bool {
        let find_download = |link| self.recovery.sessions.get(&link)?.download.as_deref();
        self.list_holders().into_iter().filter_map(find_download).any(Download::is_awaited)
    }

    /// Opens the gate and ends restored mode, as far as the holders' answers allow.
    fn review_answers(&mut self, now: Time) {
        let holders = self.list_holders();
        let answers = Vec::from_iter(holders.iter().filter_map(|link| self.recovery.answers.get(link).copied()));
        // Half would not do: the block of one of two holders reaches only the other.
        let has_quorum = 2 * answers.len() > holders.len() || holders.is_empty();
        let has_all_answers = !holders.is_empty() && answers.len() == holders.len();
        if self.recovery.unapplied_count > 0 || self.is_download_awaited() {
            return;
        }
        if has_all_answers || (self.recovery.gate == Gate::Overdue && (has_quorum || !self.is_restored())) {
            self.open_gate(now);
        }
        if self.recovery.gate == Gate::Open {
            if self.is_restored() && has_quorum && self.has_complete_record() {
                self.finish_restore(now);
            }
            if std::mem::take(&mut self.recovery.has_merged_settings) {
                self.merge_records(now);
            }
            if !self.is_restored() {
                self.review_outbox(now);
            }
        }
    }

    /// Returns whether a holder has shown that this disk has all decisions, so that the owner need not confirm that.
    fn has_complete_record(&self) -> bool {
        let Recovery { answers, needs_confirmation, has_old_locator, holder_count, .. } = &*self.recovery;
        let holders = self.list_holders();
        let may_lack_holders = *has_old_locator && !self.recovery.is_reachable && holders.len() < *holder_count;
        holders.iter().any(|&link| answers.get(&link) == Some(&true) && !self.has_shared_loss(link))
            && !(*needs_confirmation || may_lack_holders || self.has_unwitnessed_documents())
    }

    /// Returns whether a paused document is newer than every record, so that no holder would know of its withdrawal.
    fn has_unwitnessed_documents(&self) -> bool {
        let Recovery { answers, progress, fetched_records, recovered_until, confirmed_at, .. } = &*self.recovery;
        let recovered_stamp = fetched_records.iter().map(|record| record.stamp).max().max(*recovered_until);
        // This disk has left the lost run before that record, so that run has had none of its later documents.
        if recovered_stamp > progress.values().map(|progress| progress.sent_stamp).max().max(*confirmed_at) {
            return false;
        }
        let known_stamps = progress.iter().filter(|(link, _)| answers.get(link) == Some(&true));
        let stamp = known_stamps.map(|(_, progress)| progress.sent_stamp).max().max(recovered_stamp);
        let positions = stamp.map_or(0, |stamp| stamp.0 as u64)..self.restored_mode.outbox_end.unwrap_or(0);
        self.iter_links().any(|link| self.list_outbox(link).any(|pending| positions.contains(&pending.position)))
    }

    fn open_gate(&mut self, now: Time) {
        if std::mem::take(&mut self.recovery.gate) != Gate::Open {
            Vec::from_iter(self.recovery.sessions.keys().copied())
                .into_iter()
                .for_each(|link| self.report_lost_disk(now, link));
        }
    }

    fn resume_links(&mut self, now: Time) {
        let links = self.recovery.deferred_starts.keys().copied().filter(|&link| !self.is_link_waiting(link));
        for link in Vec::from_iter(links) {
            let id = self.links[link.get_index()].replica.get_connection_id();
            match self.recovery.deferred_starts.remove(&link) {
                Some(DeferredStart::SendHello) => {
                    Effects::emit_when_durable(&mut self.effects, LedgerEffect::SendHello(id))
                }
                Some(DeferredStart::HandleHello(head)) => {
                    self.take_message(now, link, LedgerMessage::Hello(*head).into())
                }
                None => {}
            }
            self.activate_link(link);
        }
    }

    /// Does the steps of recovery that inputs and timers have made due.
    pub(super) fn advance_recovery(&mut self, now: Time) {
        if self.get_recovery_timeout().is_none_or(|time| time > now) {
            return;
        }
        self.recovery.needs_review = false;
        if matches!(self.recovery.gate, Gate::Closed { deadline: Some(deadline) } if deadline <= now) {
            self.recovery.gate = Gate::Overdue;
        }
        self.expire_downloads(now);
        self.resume_downloads(now);
        self.review_answers(now);
        if self.recovery.gate == Gate::Open {
            self.resume_links(now);
        }
        self.advance_uploads(now);
        self.list_stored_refusals();
        self.prune_endings();
    }

    /// Returns whether the only timer is that of the next upload of entries.
    pub(super) fn is_recovery_idle(&self) -> bool {
        let Recovery { needs_review, gate, barriers, changes, .. } = &*self.recovery;
        !needs_review && !matches!(gate, Gate::Closed { deadline: Some(_) }) && barriers.is_empty() && changes.is_idle()
    }

    pub(super) fn get_recovery_timeout(&self) -> Option<Time> {
        let recovery = &self.recovery;
        if recovery.needs_review {
            return Some(Time::default());
        }
        let gate_deadline = if let Gate::Closed { deadline } = recovery.gate { deadline } else { None };
        let deadlines = recovery.barriers.iter().map(|(deadline, ..)| *deadline);
        deadlines.chain(gate_deadline).chain(recovery.changes.get_timeout()).chain(self.get_download_timeout()).min()
    }
}

/// Returns the key of the value of `link`. Its fixed width keeps one key from being a prefix of another.
fn format_link_key(prefix: &str, link: LinkId) -> String {
    format!("{prefix}{:010}", link.0)
}
