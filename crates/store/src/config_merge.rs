//! Keeps `config.toml` in the recovery record, as one setting for each key, so that the owner's latest edit prevails.
//!
//! A file beside it has the values of the last start. A value that differs from those is an edit, and gets a new stamp.
//! Any other yields to a setting with a later stamp. See `journal/stale-state.md`.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use rusqlite::Connection;
use serde_json::Value;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::files::{FileError, write_private_file};
use sinbrook_protocol::Time;
use sinbrook_protocol::recovery::LOCATOR_KEY;
use sinbrook_protocol::storage::{Record, Write, WriteBatch, format_setting_key, get_prefix_end};

use crate::DirectoryError;
use crate::config::{CONFIG_FILE_NAME, Config};
use crate::database::{Reader, Store, StoreError, decode_record_row};

const BASELINE_FILE_NAME: &str = "config-baseline.json";
const SECTION: &str = "config";
const LOCAL_SECTION: &str = "contacts";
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

/// The keys that an `Override` can replace, each with the name of that local setting.
const OVERRIDE_NAMES: [(&str, &str); 2] = [("clearing", "clearing_switch"), ("clearing_hours", "clearing_hours")];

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

/// A value that the result lacks counts as an edit.
fn read_baseline(data_directory: &Path) -> StampedValues {
    let bytes = std::fs::read(data_directory.join(BASELINE_FILE_NAME)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

fn write_baseline(data_directory: &Path, values: &StampedValues) -> Result<(), FileError> {
    write_private_file(data_directory, BASELINE_FILE_NAME, &serde_json::json!(values).to_string())
}

fn parse_values(prefix: &str, records: Vec<Record>) -> StampedValues {
    let parse_record = |Record { key, stamp, value }| {
        Some((key.strip_prefix(prefix)?.into(), (serde_json::from_slice(&value?).ok()?, stamp)))
    };
    records.into_iter().filter_map(parse_record).collect()
}

fn read_stored_values(reader: &Reader) -> Result<StampedValues, StoreError> {
    let prefix = format_setting_key(SECTION, "");
    Ok(parse_values(&prefix, reader.read_prefix(&prefix)?))
}

/// Returns the latest stamp of a ledger's settings and locator. It dates a `config.toml` beside that ledger whose edits
/// no start has stamped: they follow every decision of that ledger, and precede those of any later run.
fn find_latest_stamp(read_prefix: impl Fn(&str) -> Result<Vec<Record>, StoreError>) -> Result<Time, StoreError> {
    let prefixes = [format_setting_key(SECTION, ""), format_setting_key(LOCAL_SECTION, ""), LOCATOR_KEY.into()];
    prefixes.iter().try_fold(Time::default(), |latest, prefix| {
        Ok(read_prefix(prefix)?.iter().map(|record| record.stamp).fold(latest, Time::max))
    })
}

/// Returns the stamps of `config`, which is that of the backup whose ledger is at `path`.
pub(crate) fn read_backup_stamps(path: &Path, config: &Config) -> Result<ConfigStamps, StoreError> {
    let connection = Connection::open(path)?;
    let read_prefix = |prefix: &str| -> Result<Vec<Record>, StoreError> {
        let mut statement = connection.prepare("SELECT * FROM records WHERE key >= ? AND key < ?")?;
        statement.query_and_then([prefix, &get_prefix_end(prefix)], decode_record_row)?.collect()
    };
    let prefix = format_setting_key(SECTION, "");
    let (stored_values, edited_at) =
        (parse_values(&prefix, read_prefix(&prefix)?), find_latest_stamp(read_prefix)?.shift(1));
    let find_stamp = |(key, value): (String, Value)| {
        let stamp = stored_values.get(&key).filter(|stored| stored.0 == value).map_or(edited_at, |stored| stored.1);
        (key, stamp)
    };
    Ok(list_values(config).map(find_stamp).collect())
}

/// Returns the record of the override of `key`.
fn read_override(reader: &Reader, key: &str) -> Result<Option<Record>, StoreError> {
    let Some((_, name)) = OVERRIDE_NAMES.iter().find(|(other, _)| *other == key) else { return Ok(None) };
    Ok(reader.read_prefix(&format_setting_key(LOCAL_SECTION, name))?.pop())
}

/// Returns the override `record` with `value` as its `configured` one, if it is later than `stamp` and has another.
/// The owner has then decided on a node that lacked this edit, so the edit must not end the override.
fn rebase_override(record: Record, value: &Value, stamp: Time) -> Option<Record> {
    let mut fields: Value = serde_json::from_slice(&record.value?).ok()?;
    let configured = fields.get_mut("configured").filter(|configured| record.stamp > stamp && *configured != value)?;
    *configured = value.clone();
    Some(Record { key: record.key, stamp: record.stamp.shift(1), value: Some(fields.to_string().into()) })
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
/// key may have stored later ones. A directory of release 0.5.0 gets an empty baseline, so all its values count as edits.
pub fn keep_own_profile(data_directory: &Path) -> Result<(), FileError> {
    let mut baseline = read_baseline(data_directory);
    baseline.retain(|key, _| key.starts_with("clearing") || key == "currency");
    write_baseline(data_directory, &baseline)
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
    let (mut baseline, stored_values) = (read_baseline(data_directory), read_stored_values(&reader)?);
    let has_baseline = data_directory.join(BASELINE_FILE_NAME).exists();
    if !has_baseline && stored_values.is_empty() && !reader.is_restored()? {
        // The directory of release 0.5.0 may be an old copy. Its file is later than that of a backup of the same ledger.
        let stamp = find_latest_stamp(|prefix| reader.read_prefix(prefix))?.shift(2);
        baseline.extend(list_values(&config).map(|(key, value)| (key, (value, stamp))));
    }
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
    let can_listen = |address: SocketAddr| {
        // The listener of the run before a restart may still be open.
        let is_own_port = config.listen_address.is_some_and(|own| own.port() == address.port());
        let port = if is_own_port { 0 } else { address.port() };
        address != config.api_address && TcpListener::bind((address.ip(), port)).is_ok()
    };
    let is_usable = |merged: &Config| {
        !is_hosted && (merged.listen_address == config.listen_address || merged.listen_address.is_none_or(can_listen))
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
        let (stored, override_record) = (stored_values.get(&key), read_override(&reader, &key)?);
        let stamp = match baseline.get(&key).into_iter().chain(stored).max_by_key(|(_, stamp)| *stamp) {
            Some((latest_value, stamp)) if *latest_value == value && baseline.contains_key(&key) => *stamp,
            latest => {
                let stamps = latest
                    .map(|(_, stamp)| *stamp)
                    .into_iter()
                    .chain(override_record.as_ref().map(|record| record.stamp));
                stamps.map(|stamp| stamp.shift(1)).fold(now, Time::max)
            }
        };
        let override_record = override_record.and_then(|record| rebase_override(record, &value, stamp));
        writes.extend(override_record.map(|record| Write::MergeRecord(record.into())));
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
    if values != baseline || !has_baseline {
        write_baseline(data_directory, &values)?;
    }
    Ok(merged)
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use tempfile::TempDir;

    use super::*;
    use crate::backup::{Encryption, create_temporary_backup};
    use crate::initialization::initialize_data_directory;
    use crate::local_settings::LocalSettings;
    use crate::restore::restore_backup;

    fn create_directory() -> TempDir {
        let directory = TempDir::new().unwrap();
        let config = Config::new("Bakery", "EUR", "127.0.0.1:1".parse().unwrap());
        initialize_data_directory(directory.path(), &config, false).unwrap();
        directory
    }

    /// Merges as a start does, and returns the result with the clearing schedule applied.
    fn simulate_start(directory: &TempDir) -> Config {
        let (path, mut store) = (directory.path(), Store::open(directory.path()).unwrap());
        let config = merge_config(&mut store, path, Config::load(path).unwrap(), false).unwrap();
        let schedule = config.get_clearing_schedule(&LocalSettings::read(&store.open_reader().unwrap()).unwrap());
        Config { clearing: schedule.is_enabled, clearing_hours: schedule.hours, ..config }
    }

    fn edit_config(directory: &TempDir, edit: impl FnOnce(&mut Config)) {
        let mut config = Config::load(directory.path()).unwrap();
        edit(&mut config);
        config.save(directory.path()).unwrap();
    }

    fn merge_setting(directory: &TempDir, section: &str, key: &str, stamp: Time, value: Value) {
        let record = Record { key: format_setting_key(section, key), stamp, value: Some(value.to_string().into()) };
        let writes = vec![Write::MergeRecord(record.into())];
        Store::open(directory.path()).unwrap().commit(WriteBatch { writes }).unwrap();
    }

    fn restore_copy(directory: &TempDir) -> TempDir {
        let backup = create_temporary_backup(directory.path(), directory.path(), Encryption::Never).unwrap();
        let copy = TempDir::new().unwrap();
        restore_backup(backup.path(), copy.path(), None).unwrap();
        copy
    }

    /// Returns a stamp that follows every stamp of the wall clock.
    fn get_future_stamp(hour_count: i64) -> Time {
        read_wall_clock().shift(hour_count * 3_600_000_000)
    }

    #[test]
    fn later_of_override_and_edit_prevails() {
        let hours = |end| json!({"start": "08:00", "end": end});
        for (override_hour, expected_end) in [(1, "10:00"), (3, "09:00")] {
            let (directory, stamp) = (create_directory(), get_future_stamp(override_hour));
            simulate_start(&directory);
            let fields = json!({"value": hours("09:00"), "configured": null});
            merge_setting(&directory, LOCAL_SECTION, "clearing_hours", stamp, fields);
            merge_setting(&directory, SECTION, "clearing_hours", get_future_stamp(2), hours("10:00"));
            for _ in 0..2 {
                assert_eq!(json!(simulate_start(&directory).clearing_hours), hours(expected_end));
            }
            edit_config(&directory, |config| config.clearing_hours = serde_json::from_value(hours("11:00")).unwrap());
            assert_eq!(json!(simulate_start(&directory).clearing_hours), hours("11:00"));
        }
    }

    #[test]
    fn edit_in_a_backup_follows_its_ledger_and_precedes_later_runs() {
        let directory = create_directory();
        simulate_start(&directory);
        let fields = json!({"value": true, "configured": true});
        merge_setting(&directory, LOCAL_SECTION, "clearing_switch", read_wall_clock(), fields);
        edit_config(&directory, |config| (config.clearing, config.name) = (false, "Mill".into()));
        let (copy, later_stamp) = (restore_copy(&directory), read_wall_clock());
        let config = simulate_start(&copy);
        assert_eq!((config.clearing, config.name.as_str()), (false, "Mill"));
        merge_setting(&copy, SECTION, "name", later_stamp, "Farm".into());
        assert_eq!(simulate_start(&copy).name, "Farm");
    }

    #[test]
    fn directory_without_stamps_takes_an_edit_that_precedes_its_start() {
        let directory = create_directory();
        let edited_at = read_wall_clock();
        simulate_start(&directory);
        merge_setting(&directory, SECTION, "clearing", edited_at, false.into());
        assert!(!simulate_start(&directory).clearing);
    }

    #[test]
    fn restored_node_keeps_its_port_if_the_later_one_is_in_use() {
        let directory = create_directory();
        simulate_start(&directory);
        let (copy, listener) = (restore_copy(&directory), TcpListener::bind("127.0.0.1:0").unwrap());
        merge_setting(&copy, SECTION, "listen_address", get_future_stamp(1), json!(listener.local_addr().unwrap()));
        merge_setting(&copy, SECTION, "name", get_future_stamp(1), "Mill".into());
        let config = simulate_start(&copy);
        assert_eq!((config.listen_address, config.name.as_str()), (None, "Mill"));
    }
}
