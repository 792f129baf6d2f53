//! [`LocalSettings`] as settings of the ledger: one for each key of a map, and one for each other field. Values are JSON.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::{Map, Value};
use sinbrook_protocol::storage::{Record, format_setting_key};

use super::LocalSettings;
use crate::database::{Reader, StoreError};

const SECTION: &str = "contacts";

/// The key of a record, and its new value.
pub(crate) type Change = (String, Option<Vec<u8>>);

/// The old and the new value of a field. For a map, the inherent method takes precedence over that of [`WholeField`].
struct Field<'a, T>(&'a T, &'a T);

trait WholeField {
    fn list_changes(&self, name: &str) -> Vec<Change>;
}

impl<T: PartialEq + Serialize> WholeField for Field<'_, T> {
    fn list_changes(&self, name: &str) -> Vec<Change> {
        Vec::from_iter((self.0 != self.1).then(|| (format_setting_key(SECTION, name), Some(encode_value(self.1)))))
    }
}

impl<K: Ord + ToString, V: PartialEq + Serialize> Field<'_, BTreeMap<K, V>> {
    fn list_changes(&self, name: &str) -> Vec<Change> {
        let &Self(old, new) = self;
        if old == new {
            return Vec::new();
        }
        let changed = new.iter().filter(|(key, value)| old.get(key) != Some(value));
        let deleted = old.keys().filter(|key| !new.contains_key(key)).map(|key| (key, None));
        let changes = changed.map(|(key, value)| (key, Some(encode_value(value)))).chain(deleted);
        changes
            .map(|(key, value)| (format_setting_key(SECTION, &format!("{name}/{}", key.to_string())), value))
            .collect()
    }
}

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("every map key is a string")
}

impl LocalSettings {
    /// Returns the records that differ from those of `old`.
    pub fn list_changes(&self, old: &Self) -> Vec<Change> {
        macro_rules! compare_fields {
            ($($name:ident),*) => {{
                let Self { $($name),* } = self;
                [$(Field(&old.$name, $name).list_changes(stringify!($name))),*].concat()
            }};
        }
        compare_fields!(
            account_codes,
            confirmed_layouts,
            source,
            bank_from,
            bank_posted_through,
            unassigned_credits,
            has_collection_answer,
            collects_all_customers,
            bank_details,
            bank_approvals,
            notification_channels,
            set_off_exports,
            export_times,
            export_closings,
            invitations,
            acceptances,
            default_set_off,
            clearing_switch,
            clearing_hours,
            write_offs,
            forced_withdrawals,
            peer_keys,
            unkeyed_blocks,
            confirmed_restore,
            logins,
            credentials,
            needs_phrase
        )
    }

    /// Reads the local settings of the ledger that `reader` has open.
    pub fn read(reader: &Reader) -> Result<Self, StoreError> {
        Self::parse_rows(reader.read_settings(SECTION)?)
    }

    /// Returns false if `record` would make [`Self::read`] fail.
    pub(crate) fn is_readable(record: &Record) -> bool {
        let key = record.key.strip_prefix(&format_setting_key(SECTION, "")).map(String::from);
        Self::parse_rows(key.zip(record.value.clone())).is_ok()
    }

    fn parse_rows(rows: impl IntoIterator<Item = (String, Vec<u8>)>) -> Result<Self, StoreError> {
        let describe_error = |error: serde_json::Error| StoreError::Corrupt(format!("a setting is malformed: {error}"));
        let mut fields = Map::new();
        for (key, bytes) in rows {
            let value = serde_json::from_slice(&bytes).map_err(describe_error)?;
            match key.split_once('/') {
                Some((name, key)) => fields.entry(name).or_insert_with(|| Map::new().into())[key] = value,
                None => drop(fields.insert(key, value)),
            }
        }
        let mut local_settings: Self = serde_json::from_value(Value::Object(fields)).map_err(describe_error)?;
        local_settings.remove_access_before_restore();
        Ok(local_settings)
    }
}
