//! What tells two processes with one key apart.

use serde::{Deserialize, Serialize};

use crate::{Digest, Signature, Time};

/// Identifies one run of a node. An earlier run has the lower id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InstanceId {
    started_at: Time,
    nonce: [u8; 16],
}

impl InstanceId {
    pub(crate) fn new(started_at: Time, seed: [u8; 32]) -> Self {
        let digest = Digest::compute(&[b"instance", &seed]);
        Self { started_at, nonce: std::array::from_fn(|index| digest.0[index]) }
    }
}

/// Shows to a refused instance that another one was running after its own start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DuplicateProof {
    /// The other instance.
    pub signer: InstanceId,
    /// Its signature of both ids.
    pub signature: Signature,
}
