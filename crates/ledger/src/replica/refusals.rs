//! Keeps a dishonest sequencer from saving a proposal after it has refused it.
//!
//! A proposal stays authentic until the log has a later nonce. Until then the follower stores the refused ones. It
//! compares their content, because a copy of this node or a thief of its key may have used the same nonces.
//!
//! An honest sequencer can have such a proposal in its tail, if a copy or an old disk of it has given the refusal. So the
//! follower reports its refusals on each connection, and the sequencer drops that part of its tail.

use serde::{Deserialize, Serialize};

use super::append::build_note;
use super::follower::Proposal;
use super::{Replica, Violation, WINDOW_ENTRIES};
use crate::{Digest, Document, DocumentBody, Effects, Entry, LedgerMessage, Operation, Origin, Time, encoding};

/// Each write of the trustline's record has all stored refusals.
const MAX_REFUSAL_COUNT: usize = 256;
/// A window of proposals can be refused while the note for [`MAX_REFUSAL_COUNT`] is on its way.
pub(crate) const MAX_REPORTED_REFUSALS: usize = MAX_REFUSAL_COUNT + 2 * WINDOW_ENTRIES;

/// A document of the follower that was refused or withdrawn after it had been proposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RefusedProposal {
    /// No proposal of the document had a higher nonce. A new submission of it gets one.
    max_nonce: u64,
    digest: Digest,
}

fn compute_digest(document: &Document) -> Digest {
    let bytes = match &document.body {
        // The outbox has all rows, and the proposal only those that have changed.
        DocumentBody::Statement(part) => encoding::encode(&(&document.number, part.header, part.digest)),
        _ => encoding::encode(document),
    };
    Digest::compute(&[b"sinbrook refusal 1", &bytes])
}

/// Returns the document of `entry` if it is one of the `refusals`, which are in the order of their nonces.
pub(super) fn find_refused_document<'a>(refusals: &[RefusedProposal], entry: &'a Entry) -> Option<&'a Document> {
    let (Origin::Follower { nonce, .. }, Operation::Document(document)) = (entry.origin, &entry.operation) else {
        return None;
    };
    let candidates = &refusals[refusals.partition_point(|refused| refused.max_nonce < nonce)..];
    let digest = (!candidates.is_empty()).then(|| compute_digest(document))?;
    candidates.iter().any(|refused| refused.digest == digest).then_some(document)
}

impl Replica {
    pub(super) fn report_refusals(&self, effects: &mut dyn Effects) {
        let refusals = Vec::from_iter(self.record.refused_proposals.iter().copied().take(MAX_REPORTED_REFUSALS));
        if !refusals.is_empty() {
            self.send_message(LedgerMessage::RefusedProposals(refusals), effects);
        }
    }

    /// Returns the highest nonce that the follower is known to have used.
    pub(super) fn get_last_nonce(&self) -> u64 {
        let refused_nonce = self.record.refused_proposals.last().map_or(0, |refused| refused.max_nonce);
        self.last_nonce.max(self.record.state.follower_nonce).max(refused_nonce)
    }

    /// Skips the nonces that a lost disk may have used, so that its refusals cannot match a new proposal. It has used
    /// fewer than one for each millisecond up to `wall_time`.
    pub(super) fn skip_lost_nonces(&mut self, wall_time: Time) {
        self.last_nonce = self.last_nonce.max((wall_time.0 / 1_000).try_into().unwrap_or(0));
    }

    /// Makes all proposals of `document` so far invalid.
    pub(super) fn revoke_proposals(&mut self, document: &Document) {
        let refused = RefusedProposal { max_nonce: self.get_last_nonce(), digest: compute_digest(document) };
        self.record.refused_proposals.retain(|earlier| earlier.digest != refused.digest);
        self.record.refused_proposals.push(refused);
        self.is_dirty = true;
    }

    /// Proposes an entry without effect if many refusals are stored. Its nonce makes them final.
    pub(super) fn limit_refusals(&mut self, effects: &mut dyn Effects) {
        if self.record.refused_proposals.len() >= MAX_REFUSAL_COUNT
            && !self.proposals.values().any(|proposal| matches!(proposal, Proposal::Note))
        {
            let note = build_note(format!("note refusals up to {}", self.get_last_nonce()));
            self.send_proposal(note, Proposal::Note, effects);
        }
    }

    pub(super) fn check_revocation(&self, entry: &Entry) -> Result<(), Violation> {
        if let Some(document) = find_refused_document(&self.record.refused_proposals, entry) {
            return Err(Violation(format!("the sequencer has appended {:?} after its refusal", document.number)));
        }
        Ok(())
    }

    /// Drops the refusals that the nonce in the log has made final.
    pub(super) fn prune_refusals(&mut self) {
        let (refused, logged_nonce) = (&mut self.record.refused_proposals, self.record.state.follower_nonce);
        refused.drain(..refused.partition_point(|refused| refused.max_nonce <= logged_nonce));
        refused.shrink_to(2 * refused.len());
    }
}
