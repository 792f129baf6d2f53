//! Verifies the signatures of received frames ahead of the core, on other threads.
//!
//! Verification is half of a hub's work for a small batch of entries. The engine predicts what the core will verify,
//! and workers go through that list from its end while the core starts at its front. The core never waits for a
//! worker, and a wrong prediction only wastes time: a result counts only for the same key, message and signature.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, Once};
use std::thread;

use sinbrook_protocol::identity::Authenticator;
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::trustline::SignedHead;
use sinbrook_protocol::wire::{Frame, Message};
use sinbrook_protocol::{Identity, LinkId, Node, PublicKey, Signature, Signer};

/// Fewer signatures do not pay for waking a worker, and an ordinary node never has more.
const MIN_CHECK_COUNT: usize = 32;
const MAX_WORKER_COUNT: usize = 3;
/// The cores that the engine and the storage thread need.
const RESERVED_CORE_COUNT: usize = 2;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Check {
    signature: Signature,
    key: PublicKey,
    message: Vec<u8>,
}

#[derive(Default)]
struct Checks {
    pending: VecDeque<Check>,
    valid: BTreeSet<Check>,
}

/// The predicted checks, and the workers that do them.
pub struct Verifier {
    checks: Mutex<Checks>,
    has_pending: Condvar,
    worker_start: Once,
}

impl Verifier {
    /// Returns a verifier that starts its workers when it first needs them.
    pub fn new() -> Arc<Self> {
        Arc::new(Self { checks: Mutex::default(), has_pending: Condvar::new(), worker_start: Once::new() })
    }

    /// Starts to verify the signatures in `frames`, which `node` is about to handle in this order.
    pub fn prefetch_signatures(self: &Arc<Self>, node: &Node, frames: &[(LinkId, Frame)]) {
        if frames.len() < MIN_CHECK_COUNT {
            return;
        }
        let pending: VecDeque<_> = (frames.iter())
            .flat_map(|(link, frame)| frame.messages.iter().map(|message| (*link, message)))
            .filter_map(|(link, message)| predict_check(&node.get_trustline(link), message))
            .collect();
        if pending.len() >= MIN_CHECK_COUNT {
            self.worker_start.call_once(|| self.start_workers());
            *self.lock_checks() = Checks { pending, valid: BTreeSet::new() };
            self.has_pending.notify_all();
        }
    }

    fn start_workers(self: &Arc<Self>) {
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        for _ in 0..core_count.saturating_sub(RESERVED_CORE_COUNT).min(MAX_WORKER_COUNT) {
            let verifier = self.clone();
            // Without a worker, the core verifies everything itself.
            thread::Builder::new().name("verifier".into()).spawn(move || verifier.run_worker()).ok();
        }
    }

    fn run_worker(&self) {
        loop {
            let checks = self.has_pending.wait_while(self.lock_checks(), |checks| checks.pending.is_empty());
            let check = checks.expect("no holder of the lock panics").pending.pop_back();
            if let Some(check) = check.filter(|check| check.key.verify(&check.message, &check.signature)) {
                self.lock_checks().valid.insert(check);
            }
        }
    }

    /// Returns whether a worker has found `check` valid. If none has started on it, none will.
    fn take_result(&self, check: &Check) -> bool {
        let mut checks = self.lock_checks();
        checks.pending.pop_front_if(|pending| pending == check);
        checks.valid.remove(check)
    }

    fn lock_checks(&self) -> MutexGuard<'_, Checks> {
        self.checks.lock().expect("no holder of the lock panics")
    }
}

fn predict_check(trustline: &TrustlineView<'_>, message: &Message) -> Option<Check> {
    let current_head = trustline.record.state.head;
    let SignedHead { head, signature } = match message {
        Message::Acknowledge(signed_head) => *signed_head,
        Message::Entries { first_sequence, entries, signature } if *first_sequence == current_head.entry_count + 1 => {
            let head = entries.iter().fold(current_head, |head, entry| head.chain_entry(entry));
            SignedHead { head, signature: *signature }
        }
        _ => return None,
    };
    Some(Check { signature, key: trustline.record.peer_key, message: head.get_signed_message(trustline.id) })
}

/// The core's signer, which uses the results of a [`Verifier`].
pub struct PrefetchingSigner {
    /// The node's key pair.
    pub identity: Identity,
    /// The source of results.
    pub verifier: Arc<Verifier>,
}

impl Signer for PrefetchingSigner {
    fn get_public_key(&self) -> PublicKey {
        self.identity.get_public_key()
    }

    fn sign(&self, message: &[u8]) -> Signature {
        self.identity.sign(message)
    }

    fn verify(&self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        let check = Check { signature: *signature, key: *key, message: message.into() };
        self.verifier.take_result(&check) || self.identity.verify(key, message, signature)
    }

    fn authenticate(&self, message: &[u8]) -> Authenticator {
        self.identity.authenticate(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn uses_a_result_only_for_the_same_key_message_and_signature() {
        let [peer, other] = [[1; 32], [2; 32]].map(Identity::from_seed);
        let (key, signature) = (peer.get_public_key(), peer.sign(b"head"));
        let verifier = Verifier::new();
        let checks = [b"head", b"fake"].map(|message| Check { signature, key, message: message.into() });
        verifier.lock_checks().pending = checks.into();
        let worker = verifier.clone();
        thread::spawn(move || worker.run_worker());
        // The worker starts at the end, so the valid check finishes last.
        while !verifier.lock_checks().valid.iter().any(|check| check.message == b"head") {
            thread::yield_now();
        }

        let signer = PrefetchingSigner { identity: other.clone(), verifier: verifier.clone() };
        assert!(!signer.verify(&key, b"fake", &signature));
        assert!(!signer.verify(&other.get_public_key(), b"head", &signature));
        assert!(!signer.verify(&key, b"head", &other.sign(b"head")));
        assert!(signer.verify(&key, b"head", &signature));
        assert!(verifier.lock_checks().valid.is_empty(), "the worker's result was used");
    }
}
