//! Log entries and the hash chain over them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{
    Authenticator, Digest, Direction, Document, DocumentKey, DocumentRecord, EntryRules, LiftId, PublicKey, Reserve,
    ReserveV1, Settle, Side, Signature, Time, TrustlineId, encoding,
};

/// One change of a trustline. Its hash covers its [`encoding::encode`] form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The sequencer's wall clock. It decreases along a log only by a [`DocumentBody::ConfirmDate`](crate::DocumentBody::ConfirmDate).
    pub booked_at: Time,
    /// Who proposed it.
    pub origin: Origin,
    /// How it changes the open items.
    pub rules: EntryRules,
    /// What it does.
    pub operation: Operation,
}

/// The proposer of an [`Entry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Origin {
    /// The sequencer, whose signature on the chain head covers the entry.
    Sequencer,
    /// The follower.
    Follower {
        /// Increases along the log, so the sequencer can neither repeat nor reorder proposals.
        nonce: u64,
        /// The follower's code over the nonce and the operation, so the sequencer cannot forge one.
        authenticator: Authenticator,
    },
}

/// The effect of an [`Entry`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// A document that the proposer issues.
    Document(Document),
    /// [`Operation::Reserve`] in format 1.
    ReserveV1(ReserveV1),
    /// Ends a reservation. Only the sequencer proposes it.
    Settle(Settle),
    /// The proposer, as the upstream end, reserves an amount by which a lift raises its debt.
    Reserve(Reserve),
    /// Makes the rules of a later version apply from here on. Version 2 binds each hold to its invoices.
    Upgrade {
        /// The new version, at most [`RULES_VERSION`].
        version: u16,
    },
    /// Lets set-offs pay the invoices that have matured under the [`SetOffTerms`](crate::SetOffTerms), and makes the
    /// set-offs that earlier entries deferred. From version 7 on, [`Operation::SetOff`] replaces it.
    Mature,
    /// Records the key with which `side` signs from here on. The other side's signature of the log is its approval.
    ReplaceKey {
        /// The firm whose key is replaced.
        side: Side,
        /// Its new key.
        signing_key: PublicKey,
    },
    /// Does what is due at its booking time: it finalizes the provisional amounts that are past their cut-off, matures
    /// invoices, evaluates their clearing windows, and sets opposite invoices off. As the first entry of a UTC day it is
    /// valid without any of these, and closes the earlier days.
    SetOff {
        /// Only the items of the entries up to this one pay each other. The sequencer's own entry has zero, so a
        /// bilateral set-off needs both ends.
        through_sequence: u64,
    },
    /// Frees the debt or the provisional amount of an open reservation, which from then on counts only for the limits.
    /// Its `Settle` may still commit. Only the sequencer proposes it.
    Unlock(LiftId),
}

/// The version to which an [`Operation::Upgrade`] leads. Later versions add kinds of entries and [`EntryRules`],
/// which need none.
pub const RULES_VERSION: u16 = 2;

/// The versions of the log protocol that this release offers. See [`Operation::get_ledger_version`].
pub const LEDGER_VERSIONS: RangeInclusive<u16> = 10..=11;

impl Operation {
    /// Returns the first version of the log protocol that has this kind of operation. It is proposed and appended only
    /// once both ends offer that version, and its meaning never changes.
    pub fn get_ledger_version(&self) -> u16 {
        match self {
            Self::Document(document) => document.body.get_ledger_version(),
            Self::Reserve(Reserve { direction: Direction::Restore, .. }) | Self::SetOff { .. } | Self::Unlock(_) => 7,
            Self::ReserveV1(_) | Self::Settle(_) => 1,
            Self::Reserve(_) | Self::Upgrade { .. } | Self::Mature => 2,
            Self::ReplaceKey { .. } => 3,
        }
    }

    /// Returns whether a log must have left version 1 rules for this operation. As a log's first entry it does that.
    pub fn needs_version_2(&self) -> bool {
        matches!(self, Self::Document(document) if document.body.get_ledger_version() >= 2)
    }
}

/// The length of a log and the hash of its last entry. Sequence numbers start at 1, so the last one is `entry_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The number of entries.
    pub entry_count: u64,
    /// The chain hash.
    pub hash: Digest,
}

/// A [`Head`] with one side's signature of [`Head::get_signed_message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedHead {
    /// The head.
    pub head: Head,
    /// The signature.
    pub signature: Signature,
}

impl Entry {
    /// Returns the side that proposed the entry: a document's issuer, or a reservation's upstream end.
    pub fn get_author(&self) -> Side {
        match self.origin {
            Origin::Sequencer => Side::Sequencer,
            Origin::Follower { .. } => Side::Follower,
        }
    }

    /// Returns the record of the entry's document, if it has one, under each of its keys.
    pub fn get_index_items(&self, sequence: u64, is_held: bool) -> impl Iterator<Item = (DocumentKey, DocumentRecord)> {
        let document = if let Operation::Document(document) = &self.operation { Some(document) } else { None };
        document.into_iter().flat_map(move |document| {
            let build_record =
                move || DocumentRecord { sequence, booked_at: self.booked_at, document: document.clone(), is_held };
            document.get_index_keys(self.get_author()).map(move |key| (key, build_record()))
        })
    }
}

impl Head {
    /// Returns the head of the empty log of `trustline`.
    pub fn from_trustline(trustline: TrustlineId) -> Self {
        Self { entry_count: 0, hash: Digest::compute(&[b"sinbrook log 1", &trustline.0]) }
    }

    /// Returns the head after `entry`.
    pub fn chain_entry(&self, entry: &Entry) -> Self {
        Self { entry_count: self.entry_count + 1, hash: Digest::compute(&[&self.hash.0, &encoding::encode(entry)]) }
    }

    /// Returns the bytes that a side signs for this head of `trustline`.
    pub fn get_signed_message(&self, trustline: TrustlineId) -> Vec<u8> {
        [b"sinbrook head 1".as_slice(), &trustline.0, &self.entry_count.to_be_bytes(), &self.hash.0].concat()
    }
}
