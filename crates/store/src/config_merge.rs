//! Keeps `config.toml` in the recovery record, as one setting for each key, so that the owner's latest edit prevails.
//!
//! A file beside it has the values of the last start. A value that differs from those is an edit, and gets a new stamp.
//! Any other yields to a setting with a later stamp. See `journal/stale-state.md`.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::Path;

use serde_json::Value;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::files::{FileError, write_private_file};
use sinbrook_protocol::Time;
use sinbrook_protocol::storage::{Record, Write, WriteBatch, format_setting_key};

use crate::DirectoryError;
use crate::config::{CONFIG_FILE_NAME, Config};
use crate::database::{Reader, Store, StoreError};

const BASELINE_FILE_NAME: &str = "config-baseline.json";
const SECTION: &str = "config";
const FIRM_KEYS: [&str; 7] = [
    "name",
    "registration_number",
    "postal_address",
    "currency",
    "clearing",
    "clearing_hours",
    "recovery_holder_count",
];
/// These concern the computer, so only a file that [`COPY_MARKER`] marks takes them. The API's address and tokens are never
/// merged.
const COMPUTER_KEYS: [&str; 4] = ["listen_address", "advertised_address", "relay", "backup_directory"];

/// The baseline has this key from a restore or a recovery until the first start that is not restored.
const COPY_MARKER: &str = "is_copy";

/// The time of the last edit of each key.
pub type ConfigStamps = BTreeMap<String, Time>;
/// The value of each key, with that time.
type StampedValues = BTreeMap<String, (Value, Time)>;

fn list_values(config: &Config) -> impl Iterator<Item = (String, Value)> + use<> {
    let fields = serde_json::json!(config);
    FIRM_KEYS.into_iter().chain(COMPUTER_KEYS).map(move |key| (key.into(), fields[key].clone()))
}

/// Without the file, every value counts as an edit.
fn read_baseline(data_directory: &Path) -> StampedValues {
    let bytes = std::fs::read(data_directory.join(BASELINE_FILE_NAME)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

fn write_baseline(data_directory: &Path, values: &StampedValues) -> Result<(), FileError> {
    write_private_file(data_directory, BASELINE_FILE_NAME, &serde_json::json!(values).to_string())
}

fn read_stored_values(reader: &Reader) -> Result<StampedValues, StoreError> {
    let prefix = format_setting_key(SECTION, "");
    let parse_record = |Record { key, stamp, value }| {
        Some((key.strip_prefix(&prefix)?.into(), (serde_json::from_slice(&value?).ok()?, stamp)))
    };
    Ok(reader.read_prefix(&prefix)?.into_iter().filter_map(parse_record).collect())
}

/// Returns the stamps with which the node in `data_directory` has started.
pub fn read_config_stamps(data_directory: &Path) -> ConfigStamps {
    read_baseline(data_directory).into_iter().map(|(key, (_, stamp))| (key, stamp)).collect()
}

/// Records that `config` comes from a backup or a partner, so that none of its values but `edited_keys` counts as an edit.
pub fn mark_config_as_old(
    data_directory: &Path,
    config: &Config,
    stamps: &ConfigStamps,
    edited_keys: &[&str],
) -> Result<(), FileError> {
    let values = list_values(config).filter(|(key, _)| !edited_keys.contains(&key.as_str()));
    let add_stamp =
        |(key, value): (String, Value)| (key.clone(), (value, stamps.get(&key).copied().unwrap_or_default()));
    write_baseline(data_directory, &values.chain([(COPY_MARKER.into(), true.into())]).map(add_stamp).collect())
}

/// Makes what peers see of the firm in `data_directory`, and its ports and paths, count as edits. A thief of its replaced
/// key may have stored later ones.
pub fn keep_own_profile(data_directory: &Path) -> Result<(), FileError> {
    let mut baseline = read_baseline(data_directory);
    let old_count = baseline.len();
    baseline.retain(|key, _| key.starts_with("clearing") || key == "currency");
    if baseline.len() == old_count { Ok(()) } else { write_baseline(data_directory, &baseline) }
}

/// Returns the keys in which a later setting replaces the value of `baseline`.
fn list_merged_keys(baseline: &StampedValues) -> Vec<&'static str> {
    FIRM_KEYS.into_iter().chain(COMPUTER_KEYS.into_iter().filter(|_| baseline.contains_key(COPY_MARKER))).collect()
}

/// Returns whether the settings of `reader` have a later edit than those with which the node has started.
pub fn has_later_config(data_directory: &Path, reader: &Reader) -> Result<bool, StoreError> {
    let (baseline, stored_values) = (read_baseline(data_directory), read_stored_values(reader)?);
    let mut pairs =
        list_merged_keys(&baseline).into_iter().filter_map(|key| baseline.get(key).zip(stored_values.get(key)));
    Ok(pairs.any(|(own, stored)| stored.1 > own.1 && stored.0 != own.0))
}

/// Makes the `config` of `data_directory` and the settings of `store` equal, and returns the result. A firm that
/// `is_hosted` keeps its ports and paths, as does one that cannot use the later ones.
pub fn merge_config(
    store: &mut Store,
    data_directory: &Path,
    config: Config,
    is_hosted: bool,
) -> Result<Config, DirectoryError> {
    let reader = store.open_reader()?;
    let (baseline, stored_values) = (read_baseline(data_directory), read_stored_values(&reader)?);
    let (all_keys, now) = (list_merged_keys(&baseline), read_wall_clock());
    let find_later_value = |key: &String, own_value: &Value| {
        let (_, own_stamp) = baseline.get(key).filter(|(value, _)| value == own_value)?;
        stored_values.get(key).filter(|(_, stamp)| stamp > own_stamp).map(|(value, _)| value.clone())
    };
    let merge_keys = |keys: &[&str]| {
        let mut fields = serde_json::json!(config);
        for (key, value) in list_values(&config).filter(|(key, _)| keys.contains(&key.as_str())) {
            fields[&key] = find_later_value(&key, &value).unwrap_or(value);
        }
        serde_json::from_value::<Config>(fields).ok().filter(|merged| merged.validate().is_ok())
    };
    let is_usable = |merged: &Config| {
        let address = merged.listen_address.filter(|_| merged.listen_address != config.listen_address);
        let error = address.and_then(|address| TcpListener::bind((address.ip(), 0)).err());
        !is_hosted && error.is_none_or(|error| error.kind() != ErrorKind::AddrNotAvailable)
    };
    let merged = merge_keys(&all_keys).filter(is_usable).or_else(|| merge_keys(&FIRM_KEYS)).unwrap_or(config.clone());
    if merged != config {
        let mut document = Config::read_document(data_directory)?;
        let mut new_document: toml_edit::DocumentMut = merged.to_toml().parse().expect("the text is TOML");
        for ((key, value), (_, old_value)) in list_values(&merged).zip(list_values(&config)) {
            if value != old_value {
                tracing::info!("{CONFIG_FILE_NAME} gets the later {key} of the recovery record: {value}");
                document.remove(&key);
                document.extend(new_document.remove(&key).map(|item| (key, item)));
            }
        }
        write_private_file(data_directory, CONFIG_FILE_NAME, &document.to_string())?;
    }

    let (mut values, mut writes) = (StampedValues::new(), Vec::new());
    for (key, value) in list_values(&merged) {
        let stored = stored_values.get(&key);
        let stamp = match baseline.get(&key).into_iter().chain(stored).max_by_key(|(_, stamp)| *stamp) {
            Some((latest_value, stamp)) if *latest_value == value && baseline.contains_key(&key) => *stamp,
            latest => now.max(latest.map_or(now, |(_, stamp)| stamp.shift(1))),
        };
        if stored.is_none_or(|stored| stored.1 < stamp) {
            let record =
                Record { key: format_setting_key(SECTION, &key), stamp, value: Some(value.to_string().into()) };
            writes.push(Write::MergeRecord(record.into()));
        }
        values.insert(key, (value, stamp));
    }
    if reader.is_restored()? {
        values.extend(baseline.get(COPY_MARKER).map(|marker| (COPY_MARKER.into(), marker.clone())));
    }
    drop(reader);
    if !writes.is_empty() {
        store.commit(WriteBatch { writes })?;
    }
    if values != baseline {
        write_baseline(data_directory, &values)?;
    }
    Ok(merged)
}
