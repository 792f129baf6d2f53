//! Two processes with one key, such as a restored backup beside its original.
//!
//! They would give different verdicts for one lift. So a node lets a new instance of a peer replace a connected one only
//! after that connection has ended, and challenges the connected one meanwhile. Its answer is a signature of the new
//! instance's random id, which proves to the new instance that the key is in use, and which no neighbour can forge.

use std::time::Duration;

use super::{Node, Output};
use crate::instance::{DuplicateProof, InstanceId};
use crate::ledger::Violation;
use crate::wire::{Message, encode};
use crate::{LinkId, PublicKey, Time};

/// The least time between two [`Output::Duplicate`]s of one link.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// Whether an instance of a peer may connect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InstanceCheck {
    /// No other instance is connected.
    Admitted,
    /// Another instance is connected and has not answered its challenge yet. Check again.
    Pending,
    /// Another instance is running. The refused one must get the proof.
    Refused(DuplicateProof),
}

/// The last time that two instances met on a trustline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Duplicate {
    /// They have this node's key, as the peer reports. Otherwise they have the peer's key.
    pub is_own_key: bool,
    /// The protocol clock.
    pub detected_at: Time,
}

/// A challenge on the current connection, with its answer.
#[derive(Debug)]
pub(super) struct Challenge {
    candidate: InstanceId,
    proof: Option<DuplicateProof>,
}

fn build_signed_message(signer: InstanceId, refused: InstanceId) -> Vec<u8> {
    encode(&("sinbrook duplicate 1", signer, refused))
}

impl Node {
    /// Returns the id of this run, which both ends send in a handshake.
    pub fn get_instance(&self) -> InstanceId {
        self.instance
    }

    /// Returns whether an instance of the peer of `link` that has started after `candidate` is connected.
    pub fn has_later_instance(&self, link: LinkId, candidate: InstanceId) -> bool {
        self.links[link.get_index()].connection.as_ref().is_some_and(|connection| candidate < connection.peer_instance)
    }

    /// Decides whether `candidate`, an authenticated instance of the peer of `link`, may connect now.
    pub fn check_instance(&mut self, link: LinkId, candidate: InstanceId) -> InstanceCheck {
        let state = &mut self.links[link.get_index()];
        if state.connection.as_ref().is_none_or(|connection| connection.peer_instance == candidate) {
            return InstanceCheck::Admitted;
        }
        match state.challenge.as_deref() {
            Some(&Challenge { candidate: refused, proof: Some(proof) }) if refused == candidate => {
                return InstanceCheck::Refused(proof);
            }
            Some(Challenge { proof: None, .. }) => {}
            _ => {
                state.challenge = Some(Box::new(Challenge { candidate, proof: None }));
                self.send_message(link, Message::Challenge(candidate));
            }
        }
        InstanceCheck::Pending
    }

    /// Returns the proof that stops `other`, which has dialled with this node's key, unless that is this instance.
    pub fn sign_duplicate_proof(&mut self, other: InstanceId) -> Option<DuplicateProof> {
        self.build_proof(other).inspect(|_| self.refused_instance = Some(other))
    }

    fn build_proof(&self, other: InstanceId) -> Option<DuplicateProof> {
        (other != self.instance).then(|| {
            let signature = self.effects.signer.sign(&build_signed_message(self.instance, other));
            DuplicateProof { signer: self.instance, signature }
        })
    }

    /// Returns whether `proof` shows that this instance is a duplicate, which the driver must stop at once.
    ///
    /// Two instances may each be refused by another peer. The earlier one then keeps running, unless the connection
    /// that carried its own proof has ended: a process that wakes from a pause answers challenges on closed connections.
    pub fn is_duplicate(&self, proof: &DuplicateProof) -> bool {
        let mut connections = self.links.iter().filter_map(|state| state.connection.as_ref());
        let has_refused_signer = self.refused_instance == Some(proof.signer)
            || connections.any(|connection| connection.refused_instance.as_deref() == Some(&proof.signer));
        let has_precedence = has_refused_signer && self.instance < proof.signer;
        !has_precedence && self.verify_proof(self.effects.signer.get_signing_key(), proof, self.instance)
    }

    fn verify_proof(&self, key: PublicKey, proof: &DuplicateProof, refused: InstanceId) -> bool {
        self.effects.signer.verify(&key, &build_signed_message(proof.signer, refused), &proof.signature)
    }

    pub(super) fn handle_challenge(&mut self, now: Time, link: LinkId, other: InstanceId) -> Result<(), Violation> {
        let proof = self.build_proof(other).ok_or("the peer reported this instance as its own duplicate")?;
        if let Some(connection) = &mut self.links[link.get_index()].connection {
            connection.refused_instance = Some(Box::new(other));
        }
        self.send_message(link, Message::Proof(Box::new(proof)));
        self.report_duplicate(link, Duplicate { is_own_key: true, detected_at: now });
        Ok(())
    }

    pub(super) fn handle_proof(&mut self, now: Time, link: LinkId, proof: DuplicateProof) -> Result<(), Violation> {
        let state = &self.links[link.get_index()];
        let candidate = (state.challenge.as_ref().map(|challenge| challenge.candidate))
            .filter(|&candidate| self.verify_proof(state.replica.get_peer_signing_key(), &proof, candidate))
            .ok_or("the peer sent a proof that answers no challenge")?;
        self.links[link.get_index()].challenge = Some(Box::new(Challenge { candidate, proof: Some(proof) }));
        self.report_duplicate(link, Duplicate { is_own_key: false, detected_at: now });
        Ok(())
    }

    fn report_duplicate(&mut self, link: LinkId, duplicate: Duplicate) {
        let last = &mut self.links[link.get_index()].duplicate;
        if last.is_none_or(|last| duplicate.detected_at - last.detected_at >= REPORT_INTERVAL) {
            *last = Some(duplicate);
            self.outputs.push_back(Output::Duplicate(link, duplicate));
        }
    }
}
