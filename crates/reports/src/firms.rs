//! How the two firms of a trustline presented themselves at each entry. A firm is its key: it may change its name at
//! any time, even to that of the other, and earlier entries keep the name that it had then.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::{DocumentKind, Operation, Profile, Setting, Side, Sides, TrustlineState};
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_protocol::{LinkId, PublicKey, Time};
use utoipa::ToSchema;

use super::{LedgerReader, ReportError, Snapshot};

/// One end of a trustline at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub(super) struct Firm {
    /// The name that it gave. It is empty until it has opened its side.
    pub name: String,
    /// The key with which it has signed the log.
    pub public_key: PublicKey,
    /// The key with which it opened the trustline, if it has replaced that. Only the two current keys vouch for it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_key: Option<PublicKey>,
    /// Its number in a company or tax register.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub registration_number: Option<String>,
    /// Its postal address, on one line.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub postal_address: Option<String>,
}

/// Every version of the two firms of one trustline.
#[derive(Clone)]
pub struct FirmHistory {
    /// In log order. The first has only the keys.
    versions: Vec<Version>,
}

/// The firms from one entry on.
#[derive(Clone)]
struct Version {
    sequence: u64,
    booked_at: Time,
    firms: Sides<Firm>,
}

impl Firm {
    /// Returns the firm with `public_key` and `profile`.
    pub(super) fn new(public_key: PublicKey, profile: &Profile) -> Self {
        let Profile { name, registration_number, postal_address, .. } = profile.clone();
        Self { name, public_key, first_key: None, registration_number, postal_address }
    }

    /// Returns the key from which the ids of the firm's trustlines derive.
    pub(super) fn get_first_key(&self) -> PublicKey {
        self.first_key.unwrap_or(self.public_key)
    }
}

impl FirmHistory {
    /// Returns the history of an empty log.
    pub(super) fn new(own_key: PublicKey, peer_key: PublicKey) -> Self {
        let mut keys = Sides([peer_key; 2]);
        keys[Side::from_keys(own_key, peer_key)] = own_key;
        let firms = Sides(keys.0.map(|key| Firm::new(key, &Profile::default())));
        Self { versions: vec![Version { sequence: 0, booked_at: Time(i64::MIN), firms }] }
    }

    /// Reads the history of the first `entry_count` entries of `link` from the ledger's index of documents.
    pub fn read(
        ledger: &dyn LedgerReader,
        link: LinkId,
        [own_key, peer_key]: [PublicKey; 2],
        entry_count: u64,
    ) -> Result<Self, ReportError> {
        let mut entries = ledger.find_documents(link, DocumentKind::Open, entry_count)?;
        entries.sort_by_key(|stored| stored.sequence);
        let mut history = Self::new(own_key, peer_key);
        entries.iter().for_each(|stored| history.add_entry(stored));
        Ok(history)
    }

    /// Applies an entry that follows all earlier ones.
    pub(super) fn add_entry(&mut self, stored: &StoredEntry) {
        let (Operation::Document(document), author) = (&stored.entry.operation, stored.entry.get_author()) else {
            return;
        };
        // Every document that changes a profile has this kind.
        if document.get_kind() != DocumentKind::Open {
            return;
        }
        let mut firms = self.get_at_entry(stored.sequence).clone();
        for setting in document.get_settings() {
            match setting {
                Setting::Name(name) => firms[author].name = name,
                Setting::RegistrationNumber(number) => firms[author].registration_number = number,
                Setting::PostalAddress(address) => firms[author].postal_address = address,
                _ => {}
            }
        }
        self.versions.push(Version { sequence: stored.sequence, booked_at: stored.entry.booked_at, firms });
    }

    /// Gives every version the keys that sign `state`. A statement must not attribute an entry to a key without its
    /// signature, because one firm alone can write a log that replaces the other's key.
    pub(super) fn set_signing_keys(&mut self, state: &TrustlineState) {
        for replacement in Side::ALL.into_iter().filter_map(|side| state.find_key_replacement(side)) {
            for firm in self.versions.iter_mut().map(|version| &mut version.firms[replacement.side]) {
                (firm.first_key, firm.public_key) = (Some(firm.get_first_key()), replacement.signing_key);
            }
        }
    }

    /// Makes the latest version apply to every entry, as in statements of version 1.
    pub(super) fn keep_only_latest(&mut self) {
        self.versions.drain(..self.versions.len() - 1);
    }

    /// Returns the firms after the entry with `sequence`.
    pub(super) fn get_at_entry(&self, sequence: u64) -> &Sides<Firm> {
        self.find_last(|version| version.sequence <= sequence)
    }

    /// Returns the firms after the last entry that was booked by `time`, but not before both had opened.
    pub(super) fn get_at_time(&self, time: Time) -> &Sides<Firm> {
        let has_names = |version: &&Version| version.firms.0.iter().all(|firm| !firm.name.is_empty());
        let time = time.max(self.versions.iter().find(has_names).map_or(time, |version| version.booked_at));
        self.find_last(|version| version.booked_at <= time)
    }

    fn find_last(&self, is_earlier: impl Fn(&Version) -> bool) -> &Sides<Firm> {
        &self.versions[self.versions.partition_point(is_earlier).saturating_sub(1)].firms
    }
}

impl Snapshot {
    /// Reads the history of the firms of `link`.
    pub fn read_firm_history(&self, ledger: &dyn LedgerReader, link: LinkId) -> Result<FirmHistory, ReportError> {
        let record = &self.trustlines[link.get_index()].record;
        FirmHistory::read(ledger, link, [self.own_key, record.peer_key], record.state.head.entry_count)
    }

    /// Returns the name under which the peer of `link` opened its side. Accounts are named after it, as it cannot change.
    pub(crate) fn read_first_peer_name(&self, ledger: &dyn LedgerReader, link: LinkId) -> Result<String, ReportError> {
        let side = self.trustlines[link.get_index()].side.get_opposite();
        let history = self.read_firm_history(ledger, link)?;
        let mut names = history.versions.iter().map(|version| &version.firms[side].name);
        Ok(names.find(|name| !name.is_empty()).cloned().unwrap_or_default())
    }
}
