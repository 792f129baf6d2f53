//! Tells which entries a follower has signed before it lost them.
//!
//! Those are exempt from the checks that depend on its clock and its disk. The sequencer returns the follower's signature
//! of a head, but only the last entry shows whether the entries lead there. So at the first one that needs the exemption,
//! the follower only hashes the rest, and writes them on the next connection.

use super::{Replica, Violation};
use crate::{Digest, Effects, Entry, Head, LedgerEffect, LedgerMessage, Signature, SignedHead};

/// A head that this follower has signed and lost.
#[derive(Debug)]
pub(super) struct SignedLog {
    pub target: Head,
    /// The end of the entries that were hashed, if any were.
    head: Option<Head>,
    /// The chain hash of each of them.
    hashes: Vec<Digest>,
    /// The current connection only hashes.
    is_hashing: bool,
}

impl SignedLog {
    pub fn new(target: Head) -> Self {
        Self { target, head: None, hashes: Vec::new(), is_hashing: false }
    }

    fn is_complete(&self) -> bool {
        self.head == Some(self.target)
    }

    /// Returns whether `head` is known to lead to the signed one.
    pub fn contains(&self, head: Head) -> bool {
        let distance = self.target.entry_count.checked_sub(head.entry_count).filter(|_| self.is_complete());
        head == self.target
            || distance.and_then(|distance| self.hashes.iter().nth_back(distance as usize)) == Some(&head.hash)
    }

    /// Starts to hash the entries after `start`, if that can show whether entry `sequence` is signed.
    pub fn start_hashing(&mut self, start: Head, sequence: u64) -> bool {
        self.is_hashing = !self.is_complete() && sequence <= self.target.entry_count;
        if self.is_hashing {
            (self.head, self.hashes) = (Some(start), Vec::new());
        }
        self.is_hashing
    }

    pub fn stop_hashing(&mut self) {
        self.is_hashing = false;
    }
}

impl Replica {
    /// Returns whether the entries of the current connection go to [`Self::hash_entries`].
    pub(super) fn is_hashing(&self) -> bool {
        self.signed_log.as_ref().is_some_and(|log| log.is_hashing)
    }

    /// Follows `entries` towards the signed head, and asks for the next ones or for a new connection.
    pub(super) fn hash_entries(&mut self, entries: &[Entry], effects: &mut dyn Effects) -> Result<(), Violation> {
        let Some(SignedLog { target, head: Some(head), hashes, .. }) = self.signed_log.as_deref_mut() else {
            return Ok(());
        };
        for entry in entries.iter().take((target.entry_count - head.entry_count) as usize) {
            *head = head.chain_entry(entry);
            hashes.push(head.hash);
        }
        if head == target {
            effects.emit(LedgerEffect::Reconnect(self.connection));
        } else if head.entry_count == target.entry_count {
            return Err("the returned entries are not those that this node has signed".into());
        } else {
            // It only moves the window. The sequencer checks no signature below its confirmed head.
            let message = LedgerMessage::Acknowledge(SignedHead { head: *head, signature: Signature([0; 64]) });
            effects.emit_when_durable(LedgerEffect::Send(self.connection, message));
        }
        Ok(())
    }
}
