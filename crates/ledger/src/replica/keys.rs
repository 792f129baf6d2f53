//! Blocked and replaced keys.
//!
//! Each end signs with the key that it has proved on the connection. If the log names another key for an end, the
//! sequencer appends the replacement while it catches up. So the log of a synced trustline names both current keys.
//!
//! With a blocked key, a trustline only settles its open reservations.

use super::{Clocks, Replica, Violation, WINDOW_ENTRIES};
use crate::{
    DocumentBody, Effects, Entry, Head, LedgerMessage, Operation, Origin, PublicKey, Reservation, Side, Signature,
    SignedHead, Signer, TrustlineState,
};

/// What the owner has decided about the keys of one peer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyPolicy {
    /// The key that replaces the one in the log.
    pub approved_key: Option<PublicKey>,
    /// The key that may add no entry.
    pub blocked_key: Option<PublicKey>,
}

impl KeyPolicy {
    /// As `blocked_key`, it stands for every key.
    pub const ANY_KEY: PublicKey = PublicKey([0; 32]);

    /// Returns whether `signing_key` may add no entry.
    pub fn is_key_blocked(&self, signing_key: PublicKey) -> bool {
        self.blocked_key.is_some_and(|key| key == signing_key || key == Self::ANY_KEY)
    }

    /// Returns the only key with which the peer on `side` of `state` may connect. An approval does not undo a later one in the log.
    pub fn get_signing_key(&self, state: &TrustlineState, side: Side, first_key: PublicKey) -> PublicKey {
        (self.approved_key.filter(|&key| !state.has_replacement_key(key)))
            .unwrap_or_else(|| state.get_signing_key(side, first_key))
    }
}

/// How far a sequencer has followed the hashes of fetched entries whose signatures it cannot check.
#[derive(Clone, Copy, Debug)]
pub(super) struct LogTrace {
    head: Head,
    /// The head that the follower has signed.
    target: Head,
}

impl LogTrace {
    /// Returns whether the follower's log is known to continue the sequencer's.
    pub fn is_complete(&self) -> bool {
        self.head == self.target
    }
}

/// Returns whether `signing_key` can have replaced a key of `signer`. Under any other key, the peer could forge the
/// firm's entries. Under the first one, it could repeat old proposals.
fn may_be_own_replacement(signer: &dyn Signer, signing_key: PublicKey) -> bool {
    signing_key != signer.get_public_key() && (signer.may_lack_keys() || signer.find_key_pair(signing_key).is_some())
}

/// Returns whether a follower that has blocked the sequencer's key accepts `entry` while it catches up.
pub(super) fn passes_block(entry: &Entry) -> bool {
    match &entry.operation {
        _ if entry.origin != Origin::Sequencer => true,
        Operation::Settle(_) | Operation::Unlock(_) | Operation::Upgrade { .. } | Operation::Mature => true,
        Operation::ReplaceKey { .. } => true,
        Operation::Document(document) => document.body == DocumentBody::Amend(Vec::new()),
        _ => false,
    }
}

impl Replica {
    /// Sets the owner's decision. If that changes [`Self::get_peer_signing_key`], the connection must end.
    pub fn set_key_policy(&mut self, policy: KeyPolicy) {
        self.key_policy = Some(Box::new(policy));
    }

    /// Returns the only key with which the peer may connect.
    pub fn get_peer_signing_key(&self) -> PublicKey {
        let policy = self.key_policy.as_deref().copied().unwrap_or_default();
        policy.get_signing_key(self.get_latest_state(), self.side.get_opposite(), self.record.peer_key)
    }

    /// Returns whether that key is blocked.
    pub fn is_blocked(&self) -> bool {
        self.key_policy.as_ref().is_some_and(|policy| policy.is_key_blocked(self.get_peer_signing_key()))
    }

    /// Returns whether `message` of a blocked key asks for entries that no lift needs. A lift needs them if it is open
    /// here, or if its `settle` entry may be in the sequencer's tail.
    pub fn is_forbidden_request(&self, message: &LedgerMessage) -> bool {
        let known_count = match message {
            LedgerMessage::Hello(signed) => signed.head.entry_count,
            LedgerMessage::Fetch { first_sequence } => first_sequence.saturating_add(WINDOW_ENTRIES as u64 - 1),
            _ => return false,
        };
        known_count < self.record.state.head.entry_count && self.is_blocked() && !self.has_open_lift()
    }

    /// Removes an upstream tag that was masked under an earlier key of this node.
    pub fn remove_unreadable_tag(&self, mut reservation: Reservation, effects: &dyn Effects) -> Reservation {
        let replacement = self.get_latest_state().find_key_replacement(self.side);
        if self.find_unlogged_key(self.side, effects).is_some()
            || replacement.is_some_and(|replacement| reservation.sequence < replacement.sequence)
        {
            reservation.reserve.upstream_tag = None;
        }
        reservation
    }

    /// Returns the key with which `side` signs on the connection, if the log names another one.
    pub(super) fn find_unlogged_key(&self, side: Side, effects: &dyn Effects) -> Option<PublicKey> {
        let (signing_key, logged_key) = match side == self.side {
            true => (effects.get_signer().get_signing_key(), self.get_logged_own_key(effects)),
            false => (self.get_peer_signing_key(), self.get_logged_peer_key()),
        };
        (signing_key != logged_key).then_some(signing_key)
    }

    /// As the sequencer, appends the replacements that the log lacks.
    pub(super) fn append_key_replacements(
        &mut self,
        clocks: Clocks,
        effects: &mut dyn Effects,
    ) -> Result<(), Violation> {
        for side in Side::ALL {
            if let Some(signing_key) = self.find_unlogged_key(side, effects) {
                self.append_own_entry(Operation::ReplaceKey { side, signing_key }, clocks, effects)?;
            }
        }
        Ok(())
    }

    /// As the follower, refuses the entries of a blocked key, and a replacement of a key that is still in use.
    pub(super) fn check_key_policy(&self, entry: &Entry, effects: &dyn Effects) -> Result<(), Violation> {
        match entry.operation {
            Operation::ReplaceKey { side, .. } if self.find_unlogged_key(side, effects).is_none() => {
                Err("an entry replaces a key without this firm's approval".into())
            }
            Operation::ReplaceKey { side, signing_key }
                if side == self.side && !may_be_own_replacement(effects.get_signer(), signing_key) =>
            {
                Err(Violation(format!(
                    "an entry gives this firm the unknown key {signing_key}; if the firm had it, see `replace-key --lost-key`"
                )))
            }
            _ if !self.is_blocked() || passes_block(entry) => Ok(()),
            // It may have been in transit ahead of a settlement. The node aborts it, which is final only while synced.
            Operation::Reserve(_) if self.is_synced() => Ok(()),
            _ => Err("the sequencer's key is blocked, so its entry is refused".into()),
        }
    }

    /// Returns the key pair that made this node's next entry of the log, or `None` if the firm does not have it.
    pub(super) fn find_logged_key_pair<'a>(&self, effects: &'a dyn Effects) -> Option<&'a dyn Signer> {
        effects.get_signer().find_key_pair(self.get_logged_own_key(effects))
    }

    /// As a sequencer that may lack keys, follows fetched `entries` to `target` without adopting them, and returns true,
    /// from the first batch on whose `signature` does not match.
    ///
    /// A lost key may have made that signature, or the logs differ. Only the hash at `target` tells which. The follower
    /// sends no entry twice on one connection, so the next one adopts them.
    pub(super) fn trace_entries(
        &mut self,
        entries: &[Entry],
        signature: &Signature,
        target: Head,
        effects: &mut dyn Effects,
    ) -> Result<bool, Violation> {
        self.trace.take_if(|trace| trace.target != target);
        if !effects.get_signer().may_lack_keys() || entries.is_empty() || self.has_complete_trace() {
            return Ok(false);
        }
        let start = self.trace.as_ref().map_or(self.record.state.head, |trace| trace.head);
        let head = entries.iter().fold(start, |head, entry| head.chain_entry(entry));
        if self.trace.is_none()
            && self.verify_own_head(entries, &SignedHead { head, signature: *signature }, effects).is_ok()
        {
            return Ok(false);
        }
        self.trace = Some(Box::new(LogTrace { head, target }));
        if head.entry_count < target.entry_count {
            self.send_message(LedgerMessage::Fetch { first_sequence: head.entry_count + 1 }, effects);
            Ok(true)
        } else if head == target {
            Err("a lost key has signed the log, so the sequencer fetches it again".into())
        } else {
            Err(self.report_conflict(self.record.state.head.entry_count))
        }
    }

    fn has_complete_trace(&self) -> bool {
        self.trace.as_ref().is_some_and(|trace| trace.is_complete())
    }

    /// As the sequencer, checks its own signature of fetched `entries`. A follower that was catching up got them under
    /// a later key than the log names.
    pub(super) fn verify_own_head(
        &self,
        entries: &[Entry],
        signed: &SignedHead,
        effects: &dyn Effects,
    ) -> Result<(), Violation> {
        let signer = effects.get_signer();
        let result = self.verify_head(signer.get_signing_key(), signed, effects);
        if result.is_ok() || self.find_unlogged_key(self.side, effects).is_none() {
            return result;
        }
        let introduced_keys = entries.iter().filter_map(|entry| match entry.operation {
            Operation::ReplaceKey { side, signing_key } if side == self.side => Some(signing_key),
            _ => None,
        });
        let introduced_keys = introduced_keys.filter(|&key| may_be_own_replacement(signer, key));
        let mut keys = signer.get_replaced_keys().iter().map(Signer::get_signing_key).chain(introduced_keys);
        // A firm that has lost its keys does not know which ones it had.
        let is_lost = self.find_logged_key_pair(effects).is_none() || self.has_complete_trace();
        if is_lost || keys.any(|key| self.verify_head(key, signed, effects).is_ok()) { Ok(()) } else { result }
    }

    fn get_logged_own_key(&self, effects: &dyn Effects) -> PublicKey {
        self.get_latest_state().get_signing_key(self.side, effects.get_signer().get_public_key())
    }

    fn get_logged_peer_key(&self) -> PublicKey {
        self.get_latest_state().get_signing_key(self.side.get_opposite(), self.record.peer_key)
    }
}
