//! Adds the contacts of a backup to those of a data directory.
//!
//! Either may be the newer one. So the result has the restrictions of both, and the owner lifts those that have ended.

use std::collections::BTreeMap;

use sinbrook_books::import::ExportedTimes;
use sinbrook_protocol::TrustlineId;

use super::{Contacts, PeerKeys};

const CONFLICT_NOTE: &str = "the restored backup and the data directory approve different keys";

impl Contacts {
    /// Adds the records of `backup`. Returns one sentence for each that contradicts a record of these contacts.
    pub(crate) fn merge_backup(&mut self, backup: Self) -> Vec<String> {
        let Self {
            account_codes,
            confirmed_layouts,
            export_times,
            export_closings,
            invitations,
            acceptances: _,
            used_invitations,
            refused_invitations: _,
            revoked_offers: _,
            superseded_invitations,
            default_set_off,
            unconfirmed_restore: _,
            write_offs,
            forced_withdrawals,
            peer_keys,
        } = backup;
        let mut conflicts = Vec::new();
        let has_codes = !self.account_codes.is_empty();
        for (id, code) in account_codes {
            match self.account_codes.get(&id) {
                Some(own_code) if *own_code == code => {}
                Some(own_code) => conflicts
                    .push(format!("Trustline {id} keeps the account code {own_code:?}; the backup has {code:?}.")),
                None if has_codes && self.find_account(&code).is_some() => conflicts
                    .push(format!("Trustline {id} does not get the account code {code:?}, which another one has.")),
                None => drop(self.account_codes.insert(id, code)),
            }
        }
        for (id, keys) in peer_keys {
            if !self.peer_keys.entry(id).or_default().merge_backup(keys) {
                conflicts.push(format!("The key of trustline {id} is blocked, because {CONFLICT_NOTE}."));
            }
        }
        merge_maps(&mut self.confirmed_layouts, confirmed_layouts, |own, _| own);
        merge_maps(&mut self.export_times, export_times, ExportedTimes::merge_times);
        self.export_closings.merge_backup(export_closings);
        // A backup has only accepted invitations. Its ledger has their openings, unless the owner has withdrawn them.
        for issued in invitations.values() {
            let trustline = issued.accepted_by.map(|key| TrustlineId::from_keys(issued.invitation.inviter_key, key));
            trustline.into_iter().for_each(|id| self.supersede_invitations(id, issued.created_at));
        }
        self.invitations.extend(invitations);
        self.used_invitations.extend(used_invitations);
        merge_maps(&mut self.superseded_invitations, superseded_invitations, Ord::max);
        self.default_set_off = self.default_set_off.intersect_terms(default_set_off);
        merge_maps(&mut self.write_offs, write_offs, |own, _| own);
        forced_withdrawals.into_iter().for_each(|withdrawal| self.add_forced_withdrawal(withdrawal));
        conflicts
    }
}

impl PeerKeys {
    /// Takes the later approval and the later block. Returns false if it cannot order two approvals, and so has
    /// blocked the one that it keeps.
    fn merge_backup(&mut self, backup: Self) -> bool {
        let has_blocked = |keys: &Self, key| keys.get_policy().blocked_key == Some(key);
        let mut is_ordered = true;
        match (self.approved_key, backup.approved_key) {
            (Some(own_key), Some(key)) if own_key != key && !has_blocked(&backup, own_key) => {
                is_ordered = has_blocked(self, key);
            }
            (own_key, key) => self.approved_key = key.or(own_key),
        }
        let rank_block = |block: &super::Block| (Some(block.signing_key) == self.approved_key, block.blocked_at);
        self.block = backup.block.into_iter().chain(self.block.take()).max_by_key(rank_block);
        if let Some(key) = self.approved_key.filter(|_| !is_ordered) {
            self.block_key(key, Some(CONFLICT_NOTE.into()));
        }
        is_ordered
    }
}

fn merge_maps<K: Ord, V>(own: &mut BTreeMap<K, V>, other: BTreeMap<K, V>, choose_value: impl Fn(V, V) -> V) {
    for (key, value) in other {
        let value = match own.remove(&key) {
            Some(own_value) => choose_value(own_value, value),
            None => value,
        };
        own.insert(key, value);
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::PublicKey;

    use super::*;

    fn build_keys(approved_byte: Option<u8>, blocked_byte: Option<u8>) -> PeerKeys {
        let mut keys = PeerKeys { approved_key: approved_byte.map(|byte| PublicKey([byte; 32])), block: None };
        blocked_byte.map(|byte| keys.block_key(PublicKey([byte; 32]), None));
        keys
    }

    #[test]
    fn later_approval_and_effective_block_prevail_in_either_order() {
        for (older, newer) in [
            (build_keys(None, None), build_keys(None, Some(1))),
            (build_keys(None, Some(1)), build_keys(Some(2), Some(1))),
            (build_keys(Some(2), Some(1)), build_keys(Some(2), Some(2))),
            (build_keys(Some(2), Some(1)), build_keys(Some(3), Some(2))),
        ] {
            for (mut own, backup) in [(older.clone(), newer.clone()), (newer.clone(), older.clone())] {
                assert!(own.merge_backup(backup));
                assert_eq!(own.get_policy(), newer.get_policy());
            }
        }
    }

    #[test]
    fn blocks_an_approval_that_may_be_the_older_one() {
        let mut own = build_keys(Some(2), None);
        assert!(!own.merge_backup(build_keys(Some(3), None)));
        assert_eq!(own.get_policy(), build_keys(Some(2), Some(2)).get_policy());
    }
}
