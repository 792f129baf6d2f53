//! A stand-in for Ed25519 that costs nanoseconds.

use std::hash::{DefaultHasher, Hash, Hasher};

use sinbrook_protocol::identity::Authenticator;
use sinbrook_protocol::{PublicKey, Signature, Signer};

/// Signs with a 64-bit hash of the public key and the message.
///
/// A signature fails for any other key or message, as a real one does. Anyone could compute it, so a simulated
/// dishonest node must use only its own signer.
#[derive(Clone, Copy, Debug)]
pub struct MockSigner(pub PublicKey);

fn compute_code<const LENGTH: usize>(key: &PublicKey, message: &[u8]) -> [u8; LENGTH] {
    let mut hasher = DefaultHasher::new();
    (LENGTH, key, message).hash(&mut hasher);
    let code = hasher.finish().to_le_bytes();
    std::array::from_fn(|index| code[index % code.len()])
}

impl Signer for MockSigner {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign(&self, message: &[u8]) -> Signature {
        Signature(compute_code(&self.0, message))
    }

    fn verify(&self, key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        signature.0 == compute_code(key, message)
    }

    fn authenticate(&self, message: &[u8]) -> Authenticator {
        Authenticator(compute_code(&self.0, message))
    }
}
