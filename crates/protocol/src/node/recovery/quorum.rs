//! Makes the documents of earlier runs wait until the holders have shown that no lost run has [ended](super::endings) them.
//!
//! A refusal is listed once a majority of the holders has it, and those documents are sent once half of the holders have
//! answered. The two sets always share a holder. So a list of holders that is replaced meanwhile is stored, and half of it
//! must still answer. A holder that has lost segments counts for neither half.

use super::Recovery;
use super::holder_list::MAX_ABSENCE;
use crate::node::Node;
use crate::storage::format_setting_key;
use crate::{LinkId, PublicKey, Time, wire};

/// The section and the key of the setting with the replaced lists of holders that may know of an ending.
const FORMER_HOLDERS: (&str, &str) = ("former_holders", "awaited");
/// The key of the setting with the time of each of those lists. A list knows nothing of a later document.
const LIST_TIMES_KEY: &str = "times";

impl Node {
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
        let Recovery { is_outbox_waiting, former_holders, former_holders_until, .. } = &*self.recovery;
        let until = former_holders.iter().map(|(_, time)| *time).max().unwrap_or(*former_holders_until);
        *is_outbox_waiting && self.links.iter().any(|link| link.replica.has_unconfirmed_document(until))
    }

    /// Reads the former holders from the disk or from a merged record, and makes the documents of earlier runs wait for them.
    pub(super) fn load_former_holders(&mut self) {
        let key = format_setting_key(FORMER_HOLDERS.0, FORMER_HOLDERS.1);
        let lists: Vec<Vec<PublicKey>> = self.find_value(&key).unwrap_or_default();
        let stamp = self.find_record(&key).map(|record| record.stamp).unwrap_or_default();
        let times = self.find_value::<Vec<Time>>(&format_setting_key(FORMER_HOLDERS.0, LIST_TIMES_KEY));
        // Release 0.5.0 has stored no times.
        let times = times.filter(|times| times.len() == lists.len()).unwrap_or_else(|| vec![stamp; lists.len()]);
        self.recovery.former_holders = Vec::from_iter(lists.into_iter().zip(times));
        self.recovery.former_holders_until = stamp;
        if self.recovery.is_outbox_waiting || !self.recovery.former_holders.is_empty() {
            self.recovery.is_outbox_waiting = false;
            self.set_outbox_waiting(true);
        }
    }

    fn store_former_holders(&mut self, now: Time, lists: Vec<(Vec<PublicKey>, Time)>) {
        if self.recovery.former_holders != lists {
            let (keys, times): (Vec<_>, Vec<_>) = lists.iter().cloned().unzip();
            for (key, value) in [(FORMER_HOLDERS.1, wire::encode(&keys)), (LIST_TIMES_KEY, wire::encode(&times))] {
                self.write_setting(now, FORMER_HOLDERS.0, key, (!lists.is_empty()).then_some(value));
            }
            self.recovery.former_holders = lists;
            self.recovery.former_holders_until =
                now.shift(self.wall_clock_offset).max(self.recovery.former_holders_until);
        }
    }

    fn get_holder_keys(&self) -> Vec<PublicKey> {
        self.recovery.locator.holders.iter().map(|(key, _)| *key).collect()
    }

    /// Returns whether the holder `link` has lost its disk together with this node, as firms of one host do. It then lacks
    /// what this node lacks.
    pub(super) fn has_shared_loss(&self, link: LinkId) -> bool {
        self.recovery.lost_peers.contains(&link) && self.recovery.lost_counts.contains_key(&link)
    }

    /// Takes the evidence that the peer of `link` has lost segments of this node.
    pub(super) fn mark_incomplete(&mut self, link: LinkId) {
        self.links[link.get_index()].has_lost_segments |= self.recovery.is_outbox_waiting;
    }

    /// Returns whether the partner with `key` may have lost an ending. In a stored list, this node's key replaces it.
    fn is_incomplete(&self, key: PublicKey) -> bool {
        let is_marked = |link: LinkId| self.links[link.get_index()].has_lost_segments || self.has_shared_loss(link);
        key == self.effects.signer.get_public_key() || self.find_peer_link(key).is_some_and(is_marked)
    }

    fn has_answered(&self, key: PublicKey) -> bool {
        key == self.effects.signer.get_public_key()
            || self.find_peer_link(key).is_some_and(|link| self.recovery.answers.contains_key(&link))
    }

    /// Returns whether the answers have each ending that two of `holder_keys` have stored, or no further one can come.
    fn has_quorum(&self, holder_keys: &[PublicKey]) -> bool {
        let mut missing = holder_keys.iter().filter(|&&key| !self.has_answered(key) || self.is_incomplete(key));
        holder_keys.iter().all(|&key| self.has_answered(key)) || (holder_keys.len() > 1 && missing.nth(1).is_none())
    }

    /// Stores the list of holders that is about to change, unless half have answered. One of them may still return a document.
    pub(super) fn retain_former_holders(&mut self, now: Time) {
        self.add_former_holders(now, self.get_holder_keys());
    }

    /// Does the same if a holder has lost segments. After the next upload, no later run could tell that.
    fn retain_incomplete_holders(&mut self, now: Time) {
        let holder_keys = self.get_holder_keys();
        if holder_keys.iter().any(|&key| self.is_incomplete(key)) {
            self.add_former_holders(now, holder_keys);
        }
    }

    /// Does the same for the partners that have not answered after a restore, unless most holders have a record from just
    /// before it. The lost run may have replaced those during their absence.
    fn retain_possible_holders(&mut self, now: Time) {
        let Recovery { answers, progress, locator, confirmed_at, former_holders_until, .. } = &*self.recovery;
        let reviewed_at = locator.changed_at.max(*former_holders_until).max(confirmed_at.unwrap_or_default());
        let Some(restored_at) = self.get_restored_at().filter(|time| *time > reviewed_at) else { return };
        let holders = self.list_holders();
        let stamps = holders.iter().filter_map(|link| progress.get(link)?.stored_at);
        if 2 * stamps.filter(|stamp| restored_at < *stamp + MAX_ABSENCE).count() > holders.len() {
            return;
        }
        let is_awaited = |link: &LinkId| !answers.contains_key(link) && !self.get_trustline(*link).is_blocked;
        let partner_keys = Vec::from_iter(self.iter_links().filter(is_awaited).map(|link| self.get_peer_key(link)));
        // An ending reaches two holders, so one partner may stay away.
        if partner_keys.len() > 1 {
            self.add_former_holders(now, partner_keys);
        }
    }

    fn add_former_holders(&mut self, now: Time, holder_keys: Vec<PublicKey>) {
        let own_key = self.effects.signer.get_public_key();
        let time = now.shift(self.wall_clock_offset).max(self.recovery.former_holders_until);
        let new_list = (!self.has_quorum(&holder_keys)).then_some((holder_keys, time));
        let mut lists: Vec<(Vec<PublicKey>, Time)> = Vec::new();
        for (keys, time) in self.recovery.former_holders.iter().chain(&new_list) {
            let keys = Vec::from_iter(keys.iter().map(|&key| if self.is_incomplete(key) { own_key } else { key }));
            lists.extend(lists.iter().all(|(other, _)| *other != keys).then_some((keys, *time)));
        }
        self.store_former_holders(now, lists);
    }

    /// Resumes the documents of earlier runs once half of each list of holders has answered.
    pub(super) fn review_outbox(&mut self, now: Time) {
        if self.recovery.is_outbox_waiting {
            self.retain_possible_holders(now);
            self.retain_incomplete_holders(now);
        }
        let awaited_lists = self.recovery.former_holders.iter().filter(|(keys, _)| !self.has_quorum(keys));
        self.store_former_holders(now, awaited_lists.cloned().collect());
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
}
