//! The claim by which a node with a replaced key names its firm.

use std::io;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Identity, PublicKey, Signature, Signer, wire};

use super::messages::{Stream, read_message, write_message};
use super::tls;

/// Names the firm behind a signing key.
#[derive(Serialize, Deserialize)]
pub(super) struct Introduction {
    pub first_key: PublicKey,
    /// Each replaced key that the sender has, with its signature of the first and the current key.
    revocations: Vec<(PublicKey, Signature)>,
}

fn build_revocation_message(first_key: PublicKey, signing_key: PublicKey) -> Vec<u8> {
    wire::encode(&("sinbrook revocation 1", first_key, signing_key))
}

impl Introduction {
    pub fn new(identity: &Identity) -> Self {
        let message = build_revocation_message(identity.get_public_key(), identity.get_signing_key());
        let revocations = identity.get_replaced_keys().iter().map(|key| (key.get_signing_key(), key.sign(&message)));
        Self { first_key: identity.get_public_key(), revocations: revocations.collect() }
    }

    /// Returns the key that the other end of `stream` has proved, and the firm that it claims to be.
    pub async fn exchange(&self, stream: &mut Stream) -> io::Result<(PublicKey, Self)> {
        let signing_key = tls::get_peer_key(stream.get_ref().1).map_err(io::Error::other)?;
        if stream.get_ref().1.alpn_protocol() != Some(tls::INTRODUCTION_PROTOCOL) {
            return Ok((signing_key, Self { first_key: signing_key, revocations: Vec::new() }));
        }
        write_message(stream, self).await?;
        Ok((signing_key, read_message(stream).await?))
    }

    /// Returns whether `replaced_key` has signed its replacement by `signing_key`.
    pub fn has_revocation(&self, replaced_key: PublicKey, signing_key: PublicKey) -> bool {
        let message = build_revocation_message(self.first_key, signing_key);
        let revocation = self.revocations.iter().find(|(key, _)| *key == replaced_key);
        revocation.is_some_and(|(key, signature)| key.verify(&message, signature))
    }
}
