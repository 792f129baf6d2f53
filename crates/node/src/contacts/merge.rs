//! Adds the contacts of a backup to those of a data directory.
//!
//! Either may be the newer one. So the result has the restrictions of both, and the owner lifts those that have ended.

use std::collections::{BTreeMap, BTreeSet};

use sinbrook_books::table::fold_case;
use sinbrook_protocol::TrustlineId;

use super::offers::OpenOffers;
use super::{Contacts, PeerKeys};

const CONFLICT_NOTE: &str = "the restored backup and the data directory approve different keys";

impl Contacts {
    /// Adds the records of `backup`. Returns one sentence for each that contradicts a record of these contacts, and
    /// for each account code that is added to existing records. The codes of `doubtful_ids` may have been removed
    /// without a record.
    pub(crate) fn merge_backup(
        &mut self,
        backup: Self,
        offers: Option<&OpenOffers>,
        doubtful_ids: &BTreeSet<TrustlineId>,
    ) -> Vec<String> {
        let Self {
            account_codes,
            removed_account_codes,
            confirmed_layouts,
            source,
            bank_from,
            bank_posted_through,
            set_off_exports,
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
        let has_records = *self != Self::default();
        for (id, keys) in peer_keys {
            if !self.peer_keys.entry(id).or_default().merge_backup(keys) {
                conflicts.push(format!("The key of trustline {id} is blocked, because {CONFLICT_NOTE}."));
            }
        }
        if self.source.is_none() {
            (self.source, self.bank_from, self.bank_posted_through) = (source, bank_from, bank_posted_through);
        }
        merge_maps(&mut self.confirmed_layouts, confirmed_layouts, |own, _| own);
        if (set_off_exports.len(), export_times.len()) > (self.set_off_exports.len(), self.export_times.len()) {
            (self.set_off_exports, self.export_times, self.export_closings) =
                (set_off_exports, export_times, export_closings);
        }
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
        // This follows the invitations, because the backup may have used one that is unused here.
        conflicts.extend(self.merge_account_codes(account_codes, removed_account_codes, doubtful_ids, has_records));
        conflicts.extend(self.remove_ended_offers(offers));
        conflicts
    }

    /// Adds those `codes` of a backup that these contacts have not changed, removed or promised to another firm.
    fn merge_account_codes(
        &mut self,
        codes: BTreeMap<TrustlineId, String>,
        removed_ids: BTreeSet<TrustlineId>,
        doubtful_ids: &BTreeSet<TrustlineId>,
        has_records: bool,
    ) -> Vec<String> {
        let unused = self.invitations.values().filter(|issued| issued.accepted_by.is_none());
        let waiting = self.acceptances.values();
        let waiting = waiting.filter(|acceptance| !self.used_invitations.contains_key(&acceptance.invitation.get_id()));
        let promised_codes =
            unused.map(|issued| &issued.account_code).chain(waiting.map(|acceptance| &acceptance.account_code));
        let promised_codes = BTreeSet::from_iter(promised_codes.flatten().map(|code| fold_case(code)));
        let assigned_codes = BTreeSet::from_iter(self.account_codes.values().map(|code| fold_case(code)));
        let mut notes = Vec::new();
        for (id, code) in codes {
            let describe_refusal = |cause| format!("Trustline {id} does not get the account code {code:?}, {cause}.");
            match self.account_codes.get(&id) {
                Some(own_code) if *own_code == code => {}
                Some(own_code) => {
                    notes.push(format!("Trustline {id} keeps the account code {own_code:?}; the backup has {code:?}."))
                }
                None if assigned_codes.contains(&fold_case(&code)) => {
                    notes.push(describe_refusal("which another one has"))
                }
                None if promised_codes.contains(&fold_case(&code)) => {
                    notes.push(describe_refusal("which an unused invitation or a waiting acceptance has"))
                }
                None if self.removed_account_codes.contains(&id) => {
                    notes.push(describe_refusal("because its code was removed in this directory"))
                }
                None if doubtful_ids.contains(&id) => notes.push(describe_refusal(
                    "because an earlier release may have removed it in this directory; set it with `sinbrook account` if it still applies",
                )),
                None => {
                    notes.extend(
                        has_records.then(|| format!("Trustline {id} gets the backup's account code {code:?}.")),
                    );
                    self.account_codes.insert(id, code);
                }
            }
        }
        for id in removed_ids {
            match self.account_codes.get(&id) {
                Some(code) => {
                    notes.push(format!("Trustline {id} keeps the account code {code:?}; the backup has none."))
                }
                None => drop(self.removed_account_codes.insert(id)),
            }
        }
        notes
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
