//! The core's signer, which signs and verifies on several cores when a turn has many signatures.
//!
//! The core verifies one signature at a time, so the engine predicts those of the received frames and verifies them
//! first. A wrong prediction only wastes time: a result counts only for the same key, message and signature.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use sinbrook_protocol::identity::{Authenticator, DecompressedKey};
use sinbrook_protocol::ledger::SignedHead;
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::wire::{LedgerMessage, Message};
use sinbrook_protocol::{Identity, LinkId, Node, PublicKey, Signature, Signer};

use super::workers::{filter_map_in_parallel, is_parallel};
use crate::transport::Packet;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Check {
    signature: Signature,
    key: PublicKey,
    message: Vec<u8>,
}

/// The node's key pair, the predicted checks that were valid, and the keys of its peers. Clones share them.
#[derive(Clone)]
pub struct ParallelSigner {
    identity: Identity,
    valid_checks: Arc<Mutex<BTreeSet<Check>>>,
    decompressed_keys: Arc<Mutex<BTreeMap<PublicKey, Option<DecompressedKey>>>>,
}

impl ParallelSigner {
    /// Returns a signer for `identity`.
    pub fn new(identity: Identity) -> Self {
        Self { identity, valid_checks: Arc::default(), decompressed_keys: Arc::default() }
    }

    /// Verifies the signatures in `packets`, which `node` is about to handle.
    pub fn verify_packets(&self, node: &Node, packets: &[(LinkId, Packet)]) {
        if is_parallel(packets.len()) {
            let messages = packets.iter().flat_map(|(link, packet)| {
                let messages = if let Packet::Frame(frame) = packet { frame.messages.as_slice() } else { &[] };
                messages.iter().map(|message| (*link, message))
            });
            self.run_checks(
                messages.filter_map(|(link, message)| predict_check(&node.get_trustline(link), message)).collect(),
            );
        }
    }

    fn run_checks(&self, checks: Vec<Check>) {
        let verify = |check: Check| check.key.verify(&check.message, &check.signature).then_some(check);
        *self.lock_valid_checks() = BTreeSet::from_iter(filter_map_in_parallel(checks, verify));
    }

    fn decompress_key(&self, key: &PublicKey) -> Option<DecompressedKey> {
        let mut keys = self.decompressed_keys.lock().expect("no holder of the lock panics");
        *keys.entry(*key).or_insert_with(|| key.decompress())
    }

    fn lock_valid_checks(&self) -> MutexGuard<'_, BTreeSet<Check>> {
        self.valid_checks.lock().expect("no holder of the lock panics")
    }
}

fn predict_check(trustline: &TrustlineView<'_>, message: &Message) -> Option<Check> {
    let current_head = trustline.record.state.head;
    let SignedHead { head, signature } = match message {
        Message::Ledger(LedgerMessage::Acknowledge(signed_head)) => *signed_head,
        Message::Ledger(LedgerMessage::Entries { first_sequence, entries, signature })
            if *first_sequence == current_head.entry_count + 1 =>
        {
            let head = entries.iter().fold(current_head, |head, entry| head.chain_entry(entry));
            SignedHead { head, signature: *signature }
        }
        _ => return None,
    };
    Some(Check { signature, key: trustline.peer_signing_key, message: head.get_signed_message(trustline.id) })
}

impl Signer for ParallelSigner {
    fn get_public_key(&self) -> PublicKey {
        self.identity.get_public_key()
    }

    fn get_signing_key(&self) -> PublicKey {
        self.identity.get_signing_key()
    }

    fn get_replaced_keys(&self) -> &[Identity] {
        self.identity.get_replaced_keys()
    }

    fn may_lack_keys(&self) -> bool {
        self.identity.may_lack_keys()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.identity.sign(message)
    }

    fn sign_all(&self, messages: Vec<Vec<u8>>) -> Vec<Signature> {
        filter_map_in_parallel(messages, |message| Some(self.sign(&message)))
    }

    fn verify(&self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        let check = Check { signature: *signature, key: *key, message: message.into() };
        self.lock_valid_checks().remove(&check)
            || self.decompress_key(key).is_some_and(|key| key.verify(message, signature))
    }

    fn authenticate(&self, message: &[u8]) -> Authenticator {
        self.identity.authenticate(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event_loop::workers::MIN_ITEM_COUNT;

    #[test]
    fn uses_a_result_only_for_the_same_key_message_and_signature() {
        let [peer, other] = [[1; 32], [2; 32]].map(Identity::from_seed);
        let (key, signature) = (peer.get_public_key(), peer.sign(b"head"));
        let signer = ParallelSigner::new(other.clone());
        signer.run_checks([b"head", b"fake"].map(|message| Check { signature, key, message: message.into() }).into());

        assert!(!signer.verify(&key, b"fake", &signature));
        assert!(!signer.verify(&other.get_public_key(), b"head", &signature));
        assert!(!signer.verify(&key, b"head", &other.sign(b"head")));
        assert_eq!(signer.lock_valid_checks().len(), 1);
        assert!(signer.verify(&key, b"head", &signature));
        assert!(signer.lock_valid_checks().is_empty(), "the predicted result was used");
    }

    #[test]
    fn returns_parallel_signatures_in_the_order_of_the_messages() {
        let identity = Identity::from_seed([1; 32]);
        let messages: Vec<_> = (0..2 * MIN_ITEM_COUNT).map(|index| index.to_be_bytes().to_vec()).collect();
        let expected: Vec<_> = messages.iter().map(|message| identity.sign(message)).collect();
        assert_eq!(ParallelSigner::new(identity).sign_all(messages), expected);
    }
}
