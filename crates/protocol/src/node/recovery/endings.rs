//! Keeps a lost or old disk from sending a queued document that was withdrawn or refused.
//!
//! Each such ending is a setting of the recovery record. A refusal is listed once a majority of the holders has it, and
//! the documents of earlier runs are sent once half of the holders have answered. The two sets always share a holder.
//! So a list of holders that is replaced meanwhile is stored, and half of it must still answer.

use std::collections::BTreeSet;

use super::Recovery;
use crate::ledger::{Rejection, WithdrawError};
use crate::node::Node;
use crate::recovery::{ENDED_SECTION, REFUSED, WITHDRAWN};
use crate::storage::{Record, format_setting_key};
use crate::{LinkId, PublicKey, Time, TrustlineId, wire};

/// The section and the key of the setting with the replaced lists of holders that may know of an ending.
const FORMER_HOLDERS: (&str, &str) = ("former_holders", "awaited");

/// A refused document that the owner still sees as queued.
pub(super) struct UnlistedRefusal {
    link: LinkId,
    position: u64,
    /// The holders that have stored the refusal.
    pub holders: BTreeSet<LinkId>,
}

impl Node {
    /// See [`Replica::withdraw_document`](sinbrook_ledger::Replica::withdraw_document).
    pub fn withdraw_document(&mut self, link: LinkId, position: u64, is_forced: bool) -> Result<(), WithdrawError> {
        self.activate_link(link);
        self.links[link.get_index()].replica.withdraw_document(position, is_forced, &mut self.effects)?;
        let key = self.format_ending_key(link, position);
        self.write_record(Record { key, stamp: Time(position as i64), value: Some(WITHDRAWN.into()) });
        Ok(())
    }

    /// Takes a [`LedgerEffect::Refused`](crate::ledger::LedgerEffect::Refused).
    pub(in crate::node) fn record_refusal(&mut self, link: LinkId, position: u64, rejection: (Rejection, Time)) {
        if self.recovery.key.is_none() {
            return;
        }
        let (key, value) = (self.format_ending_key(link, position), [REFUSED, &wire::encode(&rejection)].concat());
        self.write_record(Record { key: key.clone(), stamp: rejection.1, value: Some(value) });
        self.recovery.unlisted_refusals.insert(key, UnlistedRefusal { link, position, holders: BTreeSet::new() });
        self.recovery.needs_review = true;
    }

    fn format_ending_key(&self, link: LinkId, position: u64) -> String {
        format_setting_key(ENDED_SECTION, &format!("{}/{position}", self.links[link.get_index()].replica.id))
    }

    /// Lists the refusals that enough holders have. A restored node uploads nothing, so it lists all.
    pub(super) fn list_stored_refusals(&mut self) {
        let mut holders = if self.is_restored() { Vec::new() } else { self.list_holders() };
        holders.retain(|link| !self.recovery.refusing_links.contains(link));
        self.effects.has_holders = !holders.is_empty();
        let sessions = &self.recovery.sessions;
        let is_stored = |_: &String, refusal: &mut UnlistedRefusal| {
            let mut missing = holders.iter().filter(|holder| !refusal.holders.contains(holder));
            // No document is sent to a holder before that has answered, so it suffices while the others are away.
            let has_peer = holders.contains(&refusal.link) && refusal.holders.contains(&refusal.link);
            2 * missing.clone().count() < holders.len().max(1)
                || (has_peer && !missing.any(|holder| sessions.contains_key(holder)))
        };
        for (_, refusal) in Vec::from_iter(self.recovery.unlisted_refusals.extract_if(.., is_stored)) {
            self.links[refusal.link.get_index()].replica.list_refusal(refusal.position, &mut self.effects);
            self.activate_link(refusal.link);
        }
    }

    /// Takes the owner's word that the documents of earlier runs still apply, so that they no longer wait for the holders.
    pub fn confirm_outbox(&mut self, now: Time) {
        if self.has_former_documents() {
            self.store_former_holders(now, Vec::new());
        }
        self.set_outbox_waiting(false);
    }

    /// Returns how many documents of earlier runs on `link` wait for the holders, or for [`Node::confirm_outbox`].
    pub fn count_unconfirmed_documents(&self, link: LinkId) -> usize {
        self.links[link.get_index()].replica.count_unconfirmed_documents()
    }

    /// Returns whether a former holder may know of the ending of an unconfirmed document.
    fn has_former_documents(&self) -> bool {
        let Recovery { is_outbox_waiting, former_holders_until, .. } = &*self.recovery;
        *is_outbox_waiting && self.links.iter().any(|link| link.replica.has_unconfirmed_document(*former_holders_until))
    }

    /// Reads the former holders from the disk or from a merged record, and makes the documents of earlier runs wait for them.
    pub(super) fn load_former_holders(&mut self) {
        let key = format_setting_key(FORMER_HOLDERS.0, FORMER_HOLDERS.1);
        self.recovery.former_holders = self.find_value(&key).unwrap_or_default();
        self.recovery.former_holders_until = self.find_record(&key).map(|record| record.stamp).unwrap_or_default();
        if self.recovery.is_outbox_waiting || !self.recovery.former_holders.is_empty() {
            self.recovery.is_outbox_waiting = false;
            self.set_outbox_waiting(true);
        }
    }

    fn store_former_holders(&mut self, now: Time, lists: Vec<Vec<PublicKey>>) {
        if self.recovery.former_holders != lists {
            let value = (!lists.is_empty()).then(|| wire::encode(&lists));
            self.write_setting(now, FORMER_HOLDERS.0, FORMER_HOLDERS.1, value);
            self.recovery.former_holders = lists;
            self.recovery.former_holders_until =
                now.shift(self.wall_clock_offset).max(self.recovery.former_holders_until);
        }
    }

    fn get_holder_keys(&self) -> Vec<PublicKey> {
        self.recovery.locator.holders.iter().map(|(key, _)| *key).collect()
    }

    fn has_quorum(&self, holder_keys: &[PublicKey]) -> bool {
        let links = holder_keys.iter().filter_map(|&key| self.find_peer_link(key));
        2 * links.filter(|link| self.recovery.answers.contains_key(link)).count() >= holder_keys.len()
    }

    /// Stores the list of holders that is about to change, unless half have answered. One of them may still return a document.
    pub(super) fn retain_former_holders(&mut self, now: Time) {
        let (holder_keys, mut lists) = (self.get_holder_keys(), self.recovery.former_holders.clone());
        if !self.has_quorum(&holder_keys) && !lists.contains(&holder_keys) {
            lists.push(holder_keys);
            self.store_former_holders(now, lists);
        }
    }

    /// Resumes the documents of earlier runs once half of each list of holders has answered.
    pub(super) fn review_outbox(&mut self, now: Time) {
        if self.recovery.former_holders.iter().all(|keys| self.has_quorum(keys)) {
            self.store_former_holders(now, Vec::new());
        }
        let awaits_former_holders = !self.recovery.former_holders.is_empty() && self.has_former_documents();
        if self.has_quorum(&self.get_holder_keys()) && !awaits_former_holders {
            self.set_outbox_waiting(false);
        }
    }

    /// Stops or resumes the sending of the documents of earlier runs.
    pub(super) fn set_outbox_waiting(&mut self, is_waiting: bool) {
        if std::mem::replace(&mut self.recovery.is_outbox_waiting, is_waiting) != is_waiting {
            for link in self.iter_links() {
                self.links[link.get_index()].replica.set_awaits_holders(is_waiting);
                self.activate_link(link);
            }
        }
    }

    /// Returns the trustline, the outbox position and the setting's value of each ended document.
    fn list_ended_documents(&self) -> impl Iterator<Item = (TrustlineId, u64, Vec<u8>)> + use<> {
        self.list_values(&format_setting_key(ENDED_SECTION, "")).into_iter().filter_map(|(key, value)| {
            let (id, position) = key.split_once('/')?;
            Some((id.parse().ok()?, position.parse().ok()?, value))
        })
    }

    /// Returns the trustlines on which the owner has ever withdrawn a document.
    pub fn list_withdrawing_trustlines(&self) -> BTreeSet<TrustlineId> {
        self.list_ended_documents().filter_map(|(id, _, value)| (value == WITHDRAWN).then_some(id)).collect()
    }

    pub(super) fn repeat_ended_documents(&mut self) {
        for (id, position, value) in self.list_ended_documents() {
            let Some(link) = self.find_link(id) else { continue };
            let rejection = value.strip_prefix(REFUSED).and_then(|bytes| wire::decode(bytes).ok());
            let replica = &mut self.links[link.get_index()].replica;
            replica.end_document(position, value == WITHDRAWN, rejection, &mut self.effects);
        }
    }
}
