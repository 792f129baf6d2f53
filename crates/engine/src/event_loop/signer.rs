//! The core's signer, which signs and verifies on several cores when a turn has many signatures.
//!
//! The core verifies one signature at a time, so the engine predicts those of the received frames. Workers verify them
//! from the last one on, while the core handles the frames from the first one on and waits for no worker. A wrong
//! prediction only wastes time: a result counts only for the same key, message and signature.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};

use sinbrook_protocol::identity::{Authenticator, DecompressedKey};
use sinbrook_protocol::ledger::SignedHead;
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::wire::{LedgerMessage, Message};
use sinbrook_protocol::{Identity, LinkId, Node, PublicKey, Signature, Signer};

use super::workers::{filter_map_in_parallel, is_parallel, spawn_on_workers};
use crate::transport::Packet;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Check {
    signature: Signature,
    key: PublicKey,
    message: Vec<u8>,
}

/// The predicted checks of the current frames.
#[derive(Default)]
struct PredictedChecks {
    /// Those that no thread has started, in the order of the frames.
    waiting: VecDeque<Check>,
    valid: BTreeSet<Check>,
}

fn lock_checks(checks: &Mutex<PredictedChecks>) -> MutexGuard<'_, PredictedChecks> {
    checks.lock().expect("no holder of the lock panics")
}

/// Verifies the waiting `checks` from the last one on, until none is left.
fn verify_waiting_checks(checks: &Mutex<PredictedChecks>) {
    for check in std::iter::from_fn(|| lock_checks(checks).waiting.pop_back()) {
        if check.key.verify(&check.message, &check.signature) {
            lock_checks(checks).valid.insert(check);
        }
    }
}

/// The node's key pair, the predicted checks, and the keys of its peers. Clones share them.
#[derive(Clone)]
pub struct ParallelSigner {
    identity: Identity,
    checks: Arc<Mutex<PredictedChecks>>,
    decompressed_keys: Arc<Mutex<BTreeMap<PublicKey, Option<DecompressedKey>>>>,
}

impl ParallelSigner {
    /// Returns a signer for `identity`.
    pub fn new(identity: Identity) -> Self {
        Self { identity, checks: Arc::default(), decompressed_keys: Arc::default() }
    }

    /// Starts to verify the signatures in `packets`, which `node` is about to handle.
    pub fn verify_packets(&self, node: &Node, packets: &[(LinkId, Packet)]) {
        if is_parallel(packets.len()) {
            let messages = packets.iter().flat_map(|(link, packet)| {
                let messages = if let Packet::Frame(frame) = packet { frame.messages.as_slice() } else { &[] };
                messages.iter().map(|message| (*link, message))
            });
            self.start_checks(
                messages.filter_map(|(link, message)| predict_check(&node.get_trustline(link), message)).collect(),
            );
        }
    }

    fn start_checks(&self, waiting: VecDeque<Check>) {
        // The core reaches the first check before a worker wakes.
        let (worker_count, checks) = (waiting.len().saturating_sub(1), self.checks.clone());
        *lock_checks(&checks) = PredictedChecks { waiting, valid: BTreeSet::new() };
        spawn_on_workers(worker_count, move || verify_waiting_checks(&checks));
    }

    fn decompress_key(&self, key: &PublicKey) -> Option<DecompressedKey> {
        let mut keys = self.decompressed_keys.lock().expect("no holder of the lock panics");
        *keys.entry(*key).or_insert_with(|| key.decompress())
    }

    /// Returns whether a worker has found `check` valid. Otherwise the caller verifies it, so no worker starts it later.
    fn take_check(&self, check: &Check) -> bool {
        let mut checks = lock_checks(&self.checks);
        if let Some(index) = checks.waiting.iter().position(|other| other == check) {
            checks.waiting.remove(index);
        }
        checks.valid.remove(check)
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
        self.take_check(&check) || self.decompress_key(key).is_some_and(|key| key.verify(message, signature))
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
        let checks = [b"head", b"fake"].map(|message| Check { signature, key, message: message.into() });
        lock_checks(&signer.checks).waiting = checks.into();
        verify_waiting_checks(&signer.checks);

        assert!(!signer.verify(&key, b"fake", &signature));
        assert!(!signer.verify(&other.get_public_key(), b"head", &signature));
        assert!(!signer.verify(&key, b"head", &other.sign(b"head")));
        assert_eq!(lock_checks(&signer.checks).valid.len(), 1);
        assert!(signer.verify(&key, b"head", &signature));
        assert!(lock_checks(&signer.checks).valid.is_empty(), "the predicted result was used");
    }

    #[test]
    fn gives_the_same_results_while_workers_verify_ahead() {
        let peer = Identity::from_seed([1; 32]);
        let (key, signer) = (peer.get_public_key(), ParallelSigner::new(Identity::from_seed([2; 32])));
        let build_check = |index: u8| Check { signature: peer.sign(&[index & !1]), key, message: vec![index] };
        signer.start_checks((0..200).map(build_check).collect());
        for (index, check) in (0..200).map(build_check).enumerate() {
            assert_eq!(signer.verify(&key, &check.message, &check.signature), index % 2 == 0, "check {index}");
        }
        assert!(lock_checks(&signer.checks).waiting.is_empty());
    }

    #[test]
    fn returns_parallel_signatures_in_the_order_of_the_messages() {
        let identity = Identity::from_seed([1; 32]);
        let messages: Vec<_> = (0..2 * MIN_ITEM_COUNT).map(|index| index.to_be_bytes().to_vec()).collect();
        let expected: Vec<_> = messages.iter().map(|message| identity.sign(message)).collect();
        assert_eq!(ParallelSigner::new(identity).sign_all(messages), expected);
    }
}
