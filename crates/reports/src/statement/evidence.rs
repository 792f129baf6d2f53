//! The signed logs in a JSON statement.

use std::io::Write;

use serde::Deserialize;
use sinbrook_protocol::ledger::Sides;
use sinbrook_protocol::{Identity, Signature, Signer, wire};
use utoipa::ToSchema;

use super::Statement;
use crate::snapshot::Trustline;
use crate::{LedgerReader, ReportError};

/// What a node needs to write the evidence of a statement.
pub struct Evidence<'a> {
    ledger: &'a dyn LedgerReader,
    /// The sequencer's and the follower's signature of each trustline's head.
    signatures: Vec<Sides<Signature>>,
}

/// One element of a statement's `evidence`, which parallels the header's `agreements`.
#[derive(Deserialize, ToSchema)]
pub(super) struct SignedLog {
    /// The sequencer's and the follower's signature of the head.
    #[schema(value_type = Vec<String>)]
    pub signatures: Sides<Signature>,
    /// Every entry from the first, in hexadecimal, as the hash chain covers it.
    pub entries: Vec<String>,
}

impl<'a> Evidence<'a> {
    /// Signs the heads that `statement` covers. The peers' signatures come from the ledger.
    pub fn collect(
        statement: &Statement,
        ledger: &'a dyn LedgerReader,
        identity: &Identity,
    ) -> Result<Self, ReportError> {
        let collect_signatures = |trustline: &&Trustline| {
            let (state, unsigned) = (&trustline.record.state, || ReportError::NotSigned(trustline.id));
            let message = state.head.get_signed_message(trustline.id);
            let peer_key = state.get_signing_key(trustline.side.get_opposite(), trustline.record.peer_key);
            let peer_head = trustline.record.peer_head.filter(|signed| peer_key.verify(&message, &signed.signature));
            let mut signatures = Sides([peer_head.ok_or_else(unsigned)?.signature; 2]);
            let own_key = state.get_signing_key(trustline.side, identity.get_public_key());
            signatures[trustline.side] =
                <dyn Signer>::find_key_pair(identity, own_key).ok_or_else(unsigned)?.sign(&message);
            Ok(signatures)
        };
        let signatures = statement.trustlines.iter().map(collect_signatures).collect::<Result<_, ReportError>>()?;
        Ok(Self { ledger, signatures })
    }

    pub(super) fn write_json(&self, trustlines: &[&Trustline], output: &mut dyn Write) -> Result<(), ReportError> {
        write!(output, "[")?;
        for (index, (trustline, signatures)) in trustlines.iter().zip(&self.signatures).enumerate() {
            let (separator, signatures) = (if index == 0 { "" } else { "," }, serde_json::to_string(signatures)?);
            write!(output, "{separator}\n{{\"signatures\":{signatures},\"entries\":[")?;
            trustline.visit_entries(self.ledger, 1..=trustline.record.state.head.entry_count, |stored| {
                let separator = if stored.sequence == 1 { "" } else { "," };
                let bytes = wire::encode(&stored.entry);
                // `hex::encode` would append one character at a time.
                let mut digits = vec![0; 2 * bytes.len()];
                hex::encode_to_slice(bytes, &mut digits).expect("digits has two bytes for each byte");
                Ok([separator.as_bytes(), b"\n\"", &digits, b"\""]
                    .into_iter()
                    .try_for_each(|part| output.write_all(part))?)
            })?;
            write!(output, "]}}")?;
        }
        Ok(write!(output, "]")?)
    }
}
