//! Makes the documents of earlier runs wait until the holders have shown that no lost run has [ended](super::endings) them.
//!
//! A refusal is listed once a majority of the holders has it, and those documents are sent once half of the holders have
//! answered. The two sets always share a holder. So a list of holders that is replaced meanwhile is stored, and half of it
//! must still answer.

use super::Recovery;
use crate::node::Node;
use crate::storage::format_setting_key;
use crate::{LinkId, PublicKey, Time, wire};

/// The section and the key of the setting with the replaced lists of holders that may know of an ending.
const FORMER_HOLDERS: (&str, &str) = ("former_holders", "awaited");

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

    /// Returns whether the holder `link` has lost its disk together with this node, as firms of one host do. It then lacks
    /// what this node lacks.
    pub(super) fn has_shared_loss(&self, link: LinkId) -> bool {
        self.recovery.lost_peers.contains(&link) && self.recovery.lost_counts.contains_key(&link)
    }

    fn has_quorum(&self, holder_keys: &[PublicKey]) -> bool {
        let links = holder_keys.iter().filter_map(|&key| self.find_peer_link(key));
        let answered = links.filter(|link| self.recovery.answers.contains_key(link));
        answered.clone().count() == holder_keys.len()
            || 2 * answered.filter(|&link| !self.has_shared_loss(link)).count() >= holder_keys.len()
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
}
