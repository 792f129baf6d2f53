//! The addresses of each peer and its current outage, as records of the ledger. Both are hints, so they cause no sync until they are read.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sinbrook_protocol::recovery::ADDRESS_SECTION;
use sinbrook_protocol::storage::{Record, format_setting_key};
use sinbrook_protocol::{PublicKey, Time, wire};

use crate::address::{AddressAnnouncement, validate_dial_address};
use crate::database::{Reader, StoreError};

const OUTAGE_PREFIX: &str = "local/outage/";

/// What a node keeps about one peer across restarts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerRecord {
    /// The address from the user or from an invitation.
    pub given_address: Option<String>,
    /// The peer's last announcement.
    pub announcement: AddressAnnouncement,
    /// The last addresses at which it has relayed before its current one, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_addresses: Vec<String>,
    /// The start of the current outage. It changes often, so it is no part of the recovery record.
    #[serde(skip)]
    pub disconnected_at: Option<Time>,
}

impl PeerRecord {
    fn has_same_addresses(&self, other: &Self) -> bool {
        (&self.given_address, &self.announcement, &self.former_addresses)
            == (&other.given_address, &other.announcement, &other.former_addresses)
    }

    /// Returns the key and the value of the setting with the addresses.
    pub fn encode_addresses(&self, peer_key: PublicKey) -> (String, Option<Vec<u8>>) {
        (format_setting_key(ADDRESS_SECTION, &peer_key.to_string()), serde_json::to_vec(self).ok())
    }
}

/// The record of each peer.
#[derive(Default)]
pub struct PeerList {
    records: BTreeMap<PublicKey, PeerRecord>,
    changed_addresses: BTreeSet<PublicKey>,
    changed_outages: BTreeSet<PublicKey>,
}

impl PeerList {
    /// Reads the list of the ledger that `reader` has open.
    pub fn read(reader: &Reader) -> Result<Self, StoreError> {
        let parse_setting = |(key, bytes): (String, Vec<u8>)| key.parse().ok().zip(serde_json::from_slice(&bytes).ok());
        let records = reader.read_settings(ADDRESS_SECTION)?.into_iter().filter_map(parse_setting).collect();
        let mut list = Self { records, ..Self::default() };
        reader.read_prefix(OUTAGE_PREFIX)?.into_iter().for_each(|record| list.load_outage(record));
        Ok(list)
    }

    fn load_outage(&mut self, Record { key, value, .. }: Record) {
        if let (Ok(peer_key), Some(Ok(outage))) =
            (key[OUTAGE_PREFIX.len()..].parse(), value.as_deref().map(wire::decode))
        {
            self.records.entry(peer_key).or_default().disconnected_at = outage;
        }
    }

    /// Takes the addresses of `stored`, which has those of the recovery record, unless this list has changed them since.
    pub fn merge_addresses(&mut self, stored: Self) {
        for (peer_key, record) in stored.records.into_iter().filter(|(key, _)| !self.changed_addresses.contains(key)) {
            let own = self.records.entry(peer_key).or_default();
            (own.given_address, own.announcement, own.former_addresses) =
                (record.given_address, record.announcement, record.former_addresses);
        }
    }

    /// Returns the record of each peer.
    pub fn get_records(&self) -> &BTreeMap<PublicKey, PeerRecord> {
        &self.records
    }

    /// Applies `change` to the record of `peer_key`, which it creates if there is none. Returns the old record.
    pub fn update_record(&mut self, peer_key: PublicKey, change: impl FnOnce(&mut PeerRecord)) -> PeerRecord {
        let record = self.records.entry(peer_key).or_default();
        let old_record = record.clone();
        change(record);
        self.changed_addresses.extend((!record.has_same_addresses(&old_record)).then_some(peer_key));
        self.changed_outages.extend((record.disconnected_at != old_record.disconnected_at).then_some(peer_key));
        old_record
    }

    /// Returns the records of the ledger that have changed since the last call.
    pub fn take_changes(&mut self, read_clock: impl Fn() -> Time) -> Vec<Record> {
        let addresses = std::mem::take(&mut self.changed_addresses).into_iter();
        let outages = std::mem::take(&mut self.changed_outages).into_iter();
        let encode_outage =
            |key| (format!("{OUTAGE_PREFIX}{key}"), Some(wire::encode(&self.records[&key].disconnected_at)));
        let changes = addresses.map(|key| self.records[&key].encode_addresses(key)).chain(outages.map(encode_outage));
        changes.map(|(key, value)| Record { key, stamp: read_clock(), value }).collect()
    }
}

/// Returns the settings for the `text` of a `peers.txt`. Each line has a key and a record, or in format 1 an optional
/// address. A later line replaces an earlier one, and a damaged one is skipped.
pub(crate) fn convert_peer_list(text: &str) -> Vec<(String, Option<Vec<u8>>)> {
    let parse_line = |line: &str| {
        let (peer_key, text) = line.split_once(' ')?;
        let record = match text.starts_with('{') {
            true => serde_json::from_str(text).ok()?,
            false => PeerRecord {
                given_address: validate_dial_address(text).ok().map(|()| text.into()),
                ..Default::default()
            },
        };
        Some(record.encode_addresses(peer_key.parse().ok()?))
    };
    BTreeMap::from_iter(text.lines().filter_map(parse_line)).into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_format_1_and_skips_a_torn_line() {
        let [first, second] = [[1; 32], [2; 32]].map(PublicKey);
        let text = format!("{first} 127.0.0.1:2000\n{second} \n{first} {{\"given_address\":\"127.0");
        let record = PeerRecord { given_address: Some("127.0.0.1:2000".into()), ..PeerRecord::default() };
        let expected = [record.encode_addresses(first), PeerRecord::default().encode_addresses(second)];
        assert_eq!(convert_peer_list(&text), expected);
    }
}
