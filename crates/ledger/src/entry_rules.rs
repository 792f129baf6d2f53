//! The allocation rules under which an entry applies, and their place in its encoding.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Authenticator, Entry, Operation, Origin, Time};

/// How an [`Entry`] changes the open items. The sequencer chooses the latest rules that both ends offer. Later rules
/// compare as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EntryRules {
    /// Up to ledger version 3: a credit also lowers holds that it does not name, and a set-off follows every entry.
    Version3,
    /// A payment lowers only its own announcement, and no bilateral set-off pays reserved debt.
    Version4 {
        /// A hold waits in an outbox, so the set-offs that would follow the entry are left to a later one.
        is_set_off_deferred: bool,
    },
    /// Lifts are provisional, and only an explicit entry sets anything off. The first such entry switches the log, which
    /// then accepts no earlier rules.
    Version7,
    /// The rules of ledger version 8. The first such entry switches the log too.
    Version8,
    /// A credit note does not shrink an announcement, and a statement does so only by its exact amount. An ended report
    /// lowers the bound of the debtor's payables, and counts together with the credit notes of its invoice.
    Version9,
    /// No amount identifies money. Each decrease that the debtor's payables may lack lowers their bound, and a statement
    /// shrinks an announcement only once those payables cover it.
    Version10,
    /// No limit refuses money that has moved, credit pays excluded invoices, and an announcement needs debt that no
    /// set-off has taken. `journal/ledger-version-11.md` has all differences.
    Version11,
}

/// The earliest [`EntryRules`] that a log still accepts. The first two variants have the bytes of the `bool` that
/// ledger version 7 has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum MinRules {
    Any,
    Version7,
    Version8,
    Version9,
    Version10,
    Version11,
}

impl From<EntryRules> for MinRules {
    fn from(rules: EntryRules) -> Self {
        match rules {
            EntryRules::Version3 | EntryRules::Version4 { .. } => Self::Any,
            EntryRules::Version7 => Self::Version7,
            EntryRules::Version8 => Self::Version8,
            EntryRules::Version9 => Self::Version9,
            EntryRules::Version10 => Self::Version10,
            EntryRules::Version11 => Self::Version11,
        }
    }
}

impl EntryRules {
    /// The rules of ledger versions 4 to 6 while no hold waits.
    pub const VERSION_4: Self = Self::Version4 { is_set_off_deferred: false };
    /// The rules between two nodes of this release.
    pub const LATEST: Self = Self::Version11;

    /// Returns the rules of new entries on a connection with `ledger_version`. A stored version may be below those
    /// that this release offers.
    pub fn from_version(ledger_version: u16) -> Self {
        if ledger_version >= 11 { Self::Version11 } else { Self::Version10 }
    }
}

/// An [`Origin`] with its [`EntryRules`]. The first two variants have the bytes that entries of version 3 have.
#[derive(Serialize, Deserialize)]
enum EncodedOrigin {
    Sequencer,
    Follower { nonce: u64, authenticator: Authenticator },
    Version4 { origin: Origin, is_set_off_deferred: bool },
    Version7(Origin),
    Version8(Origin),
    Version9(Origin),
    Version10(Origin),
    Version11(Origin),
}

impl Serialize for Entry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let origin = match (self.rules, self.origin) {
            (EntryRules::Version3, Origin::Sequencer) => EncodedOrigin::Sequencer,
            (EntryRules::Version3, Origin::Follower { nonce, authenticator }) => {
                EncodedOrigin::Follower { nonce, authenticator }
            }
            (EntryRules::Version4 { is_set_off_deferred }, origin) => {
                EncodedOrigin::Version4 { origin, is_set_off_deferred }
            }
            (EntryRules::Version7, origin) => EncodedOrigin::Version7(origin),
            (EntryRules::Version8, origin) => EncodedOrigin::Version8(origin),
            (EntryRules::Version9, origin) => EncodedOrigin::Version9(origin),
            (EntryRules::Version10, origin) => EncodedOrigin::Version10(origin),
            (EntryRules::Version11, origin) => EncodedOrigin::Version11(origin),
        };
        (self.booked_at, origin, &self.operation).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Entry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (booked_at, origin, operation) = <(Time, EncodedOrigin, Operation)>::deserialize(deserializer)?;
        let (rules, origin) = match origin {
            EncodedOrigin::Sequencer => (EntryRules::Version3, Origin::Sequencer),
            EncodedOrigin::Follower { nonce, authenticator } => {
                (EntryRules::Version3, Origin::Follower { nonce, authenticator })
            }
            EncodedOrigin::Version4 { origin, is_set_off_deferred } => {
                (EntryRules::Version4 { is_set_off_deferred }, origin)
            }
            EncodedOrigin::Version7(origin) => (EntryRules::Version7, origin),
            EncodedOrigin::Version8(origin) => (EntryRules::Version8, origin),
            EncodedOrigin::Version9(origin) => (EntryRules::Version9, origin),
            EncodedOrigin::Version10(origin) => (EntryRules::Version10, origin),
            EncodedOrigin::Version11(origin) => (EntryRules::Version11, origin),
        };
        Ok(Self { booked_at, origin, rules, operation })
    }
}
