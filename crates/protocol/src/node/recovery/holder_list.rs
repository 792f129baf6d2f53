//! Chooses the holders, and tells every partner of them in the locator.
//!
//! No partner discards its segments until another one has a complete record.

use std::collections::BTreeSet;
use std::time::Duration;

use super::upload::{LogCounts, format_log_count_prefix};
use super::{PROGRESS_PREFIX, Recovery, format_link_key};
use crate::node::records::PAGE_RECORD_COUNT;
use crate::node::{Node, TrustlineView};
use crate::recovery::{ADDRESS_SECTION, LOCATOR_KEY, Locator, MAX_LOCATOR_BYTES, PEER_KEY_SECTION, RecoveryMessage};
use crate::storage::{format_setting_key, get_prefix_end};
use crate::{Digest, LinkId, Time};

const MAX_LOCATOR_BLOCKS: usize = 16;
/// A holder that is absent for longer than a weekend is replaced, if this node has itself run for [`MIN_UPTIME`].
pub(super) const MAX_ABSENCE: Duration = Duration::from_hours(3 * 24);
const MIN_UPTIME: Duration = Duration::from_hours(1);
/// Partners of closed trustlines fill the list only up to this, because half of the holders must answer after a loss.
const MIN_HOLDER_COUNT: usize = 2;
/// A partner on another machine replaces a holder on this one after it has been connected for this long.
const MIN_CONNECTION_AGE: Duration = Duration::from_mins(1);

impl Node {
    /// Takes whether the connected peer of `link` runs on this node's machine, so that one fault can destroy both disks.
    pub fn set_colocated(&mut self, link: LinkId, is_colocated: bool) {
        let links = &mut self.recovery.colocated_links;
        _ = if is_colocated { links.insert(link) } else { links.remove(&link) };
    }

    /// Takes whether partners have an address at which they can dial this node.
    pub fn set_reachable(&mut self, is_reachable: bool) {
        self.recovery.needs_review |= std::mem::replace(&mut self.recovery.is_reachable, is_reachable) != is_reachable;
    }

    /// Returns whether each known holder has returned a complete record under the current key, which has been applied.
    pub fn has_heard_all_holders(&self) -> bool {
        let holders = self.list_holders();
        let is_heard = |&link: &LinkId| self.recovery.answers.get(&link) == Some(&true) && !self.has_shared_loss(link);
        !holders.is_empty()
            && holders.iter().all(is_heard)
            && !self.recovery.needs_confirmation
            && self.recovery.unapplied_count == 0
    }

    fn may_hold(&self, link: LinkId) -> bool {
        let trustline = self.get_trustline(link);
        !(trustline.is_blocked || self.excluded_trustlines.contains(&trustline.id))
    }

    fn has_stored_record(&self, link: LinkId) -> bool {
        self.recovery.progress.get(&link).is_some_and(|progress| progress.stored_at.is_some())
    }

    /// Restarts the upload to one holder that has refused a segment, without its earlier ones, if each other holder has
    /// a complete record. A holder needs room for two snapshots only while it keeps the earlier one.
    pub(super) fn restart_refused_upload(&mut self) {
        let holders = self.list_holders();
        let may_restart = |&&link: &&LinkId| {
            self.recovery.refusing_links.contains(&link)
                && self.recovery.sessions.get(&link).is_some_and(|session| !session.has_restarted_upload)
                && holders.iter().all(|&other| other == link || self.has_stored_record(other))
        };
        let Some(&link) = holders.iter().find(may_restart).filter(|_| holders.len() > 1) else { return };
        self.recovery.sessions.entry(link).and_modify(|session| session.has_restarted_upload = true);
        self.recovery.refusing_links.remove(&link);
        self.discard_record(link);
    }

    fn discard_record(&mut self, link: LinkId) {
        if let Some(progress) = self.recovery.progress.get_mut(&link) {
            progress.stored_at = None;
            let progress = *progress;
            self.write_value(format_link_key(PROGRESS_PREFIX, link), &progress);
        }
        self.delete_records(format_log_count_prefix(link));
        self.effects.require_sync();
        self.send_recovery_message(link, RecoveryMessage::Discard);
        self.recovery.changes.set_holder_state(link, Time::default(), Some(LogCounts::new()));
    }

    fn is_long_absent(&self, now: Time, link: LinkId) -> bool {
        let stored_at = self.recovery.progress.get(&link).and_then(|progress| progress.stored_at);
        let state = &self.links[link.get_index()];
        let seen_at = state.disconnected_at.map(|time| time.shift(self.wall_clock_offset)).or(stored_at);
        let absence = now.shift(self.wall_clock_offset) - seen_at.unwrap_or(self.recovery.locator.changed_at);
        state.connection.is_none() && now - self.recovery.changes.started_at > MIN_UPTIME && absence > MAX_ABSENCE
    }

    /// Drops the holders that may no longer hold, and fills the list with connected partners. Returns whether it changed.
    ///
    /// Each list costs a locator for every partner. So on a busy disk, a longer one with vacancies waits until it `is_overdue`.
    pub(super) fn choose_holders(&mut self, now: Time, is_overdue: bool) -> bool {
        let (old_holders, count) = (self.list_holders(), self.recovery.holder_count);
        let Recovery { sessions, refusing_links, colocated_links, .. } = &*self.recovery;
        let is_eligible = |link: &LinkId| self.may_hold(*link) && !refusing_links.contains(link);
        let eligible = old_holders.iter().copied().filter(is_eligible);
        let (absent, present): (Vec<_>, Vec<_>) = eligible.partition(|&link| self.is_long_absent(now, link));
        let (colocated, remote): (Vec<_>, Vec<_>) =
            present.into_iter().partition(|link| colocated_links.contains(link));
        let is_candidate = |link: &LinkId| {
            sessions[link].has_inventory && !old_holders.contains(link) && self.is_synced(*link) && is_eligible(link)
        };
        let candidates = sessions.keys().copied().filter(is_candidate);
        let is_preferred =
            |link: &LinkId| now - sessions[link].started_at >= MIN_CONNECTION_AGE && !colocated_links.contains(link);
        let is_open = |link: &LinkId| !self.get_trustline(*link).is_side_closed();
        let partners = (remote.into_iter().chain(candidates.clone().filter(is_preferred)).chain(colocated))
            .chain(candidates.filter(|link| !is_preferred(link)));
        // Until another partner takes the record, the last complete one must remain in the locator.
        let full = refusing_links.iter().copied().filter(|&link| self.may_hold(link) && self.has_stored_record(link));
        let mut holders = BTreeSet::from_iter(partners.clone().chain(absent).chain(full).filter(is_open).take(count));
        let missing_count = count.min(MIN_HOLDER_COUNT).saturating_sub(holders.len());
        holders.extend(partners.filter(|link| !is_open(link)).take(missing_count));
        if holders == BTreeSet::from_iter(old_holders.iter().copied()) {
            return false;
        }
        let has_vacancy = holders.len() < count.min(self.links.len());
        let may_wait =
            has_vacancy && old_holders.iter().all(|link| holders.contains(link)) && self.recovery.barriers.is_empty();
        if may_wait && !is_overdue && !self.get_upload_delay().is_zero() {
            let due_at = now + self.get_upload_delay();
            self.recovery.changes.holders_due_at.get_or_insert(due_at);
            return false;
        }
        self.retain_former_holders(now);
        // A former holder misses the changes from now on, so it needs a new snapshot if it is chosen again.
        for link in old_holders.iter().filter(|link| !holders.contains(link)) {
            self.recovery.sessions.entry(*link).and_modify(|session| session.upload = None);
        }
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
        let Some(key) = &self.recovery.key else { return false };
        let mut locator = self.recovery.locator.clone();
        let mut sealed = key.seal(&[], &locator);
        // Each partner would end its connection over a larger one. The snapshot has these settings too.
        while sealed.len() > MAX_LOCATOR_BYTES && locator.settings.pop().is_some() {
            sealed = key.seal(&[], &locator);
        }
        std::mem::replace(&mut self.recovery.sealed_locator, sealed) != self.recovery.sealed_locator
    }

    /// Enters the current addresses of the holders into the locator. After a change, every connected partner gets it.
    pub(super) fn update_locator(&mut self) {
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
        // Holders without an open port reach a new address only through this firm's relays.
        let relay_keys = self.find_value::<Vec<crate::PublicKey>>(crate::recovery::RELAYS_KEY).unwrap_or_default();
        let relay_keys = relay_keys.iter().filter(|&key| !views.iter().any(|view| view.record.peer_key == *key));
        settings.extend(
            relay_keys.filter_map(|key| self.find_record(&format_setting_key(ADDRESS_SECTION, &key.to_string()))),
        );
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
    pub(super) fn review_sessions(&mut self) {
        let links = std::mem::take(&mut self.recovery.changes.unreviewed_links);
        let digest = (!links.is_empty()).then(|| Digest::compute(&[&self.recovery.sealed_locator]));
        let may_discard = !links.is_empty() && self.has_complete_uploads();
        for link in links {
            let (is_holder, is_refusing) = (self.is_holder(link), self.recovery.refusing_links.contains(&link));
            let session = self.recovery.sessions.get_mut(&link);
            let Some(session) = session.filter(|session| session.has_inventory && session.download.is_none()) else {
                continue;
            };
            let lacks_locator = self.recovery.locator.changed_at != Time::default()
                && self.recovery.sealed_locator.len() <= MAX_LOCATOR_BYTES
                && std::mem::replace(&mut session.locator_digest, digest) != digest;
            let needs_upload = is_holder && !is_refusing && session.upload.is_none();
            let is_former = !is_holder && may_discard && std::mem::take(&mut session.has_segments);
            if lacks_locator {
                self.send_recovery_message(link, RecoveryMessage::Locator(self.recovery.sealed_locator.clone()));
            }
            if needs_upload {
                self.start_upload(link);
            } else if is_former {
                self.discard_record(link);
            }
        }
    }
}
