//! A copy beside the ledger of the owner's decisions that forbid a document, a set-off or a login.
//!
//! No holder may be connected when the owner decides, or when a lost or old ledger starts. The copy is merged by stamp at
//! each start, so an old or missing one undoes nothing.

use std::fs::{self, OpenOptions};
use std::io::{self, Write as _};
use std::path::Path;

use rusqlite::Connection;
use sinbrook_platform::disk::sync_directory;
use sinbrook_platform::files::{create_private_file, write_private_file};
use sinbrook_protocol::Time;
use sinbrook_protocol::recovery::{ENDED_SECTION, PEER_KEY_SECTION, PROGRESS_PREFIX, RESTORE_KEY, WITHDRAWN};
use sinbrook_protocol::storage::{Record, SETTING_PREFIX, Write, get_prefix_end};

use super::StoreError;
use super::schema::decode_record_row;
use super::transaction::apply_writes;
use crate::local_settings::LocalSettings;

/// Each line is one [`Record`] in JSON, a tab and the CRC-32 of that JSON. Release 0.5.0 wrote only the JSON.
const FILE_NAME: &str = "decisions.jsonl";
/// The format of the ledgers of that release.
pub(super) const UNCHECKED_COPY_FORMAT: i32 = 9;
const SECTIONS: [&str; 8] = [
    PEER_KEY_SECTION,
    "contacts/unkeyed_blocks",
    "contacts/confirmed_restore",
    "contacts/write_offs",
    "contacts/clearing_switch",
    "contacts/logins",
    "contacts/credentials",
    ENDED_SECTION,
];

fn is_decision(record: &Record) -> bool {
    let key = record.key.strip_prefix(SETTING_PREFIX).unwrap_or_default();
    SECTIONS.iter().any(|section| key.starts_with(section))
        && (!key.starts_with(ENDED_SECTION) || record.value.as_ref().is_some_and(|value| value.starts_with(WITHDRAWN)))
}

/// Returns the keys of the decisions among `writes`.
pub(super) fn list_keys(writes: &[Write]) -> Vec<String> {
    let find_key = |write: &Write| match write {
        Write::Record(record) | Write::MergeRecord(record) if is_decision(record) => Some(record.key.clone()),
        _ => None,
    };
    writes.iter().filter_map(find_key).collect()
}

/// Returns the lines of the stored decisions whose key starts with one of `prefixes`.
fn format_lines(connection: &Connection, prefixes: &[String]) -> Result<String, StoreError> {
    let mut statement = connection.prepare("SELECT * FROM records WHERE key >= ? AND key < ?")?;
    let mut text = String::new();
    for prefix in prefixes {
        for record in statement.query_and_then([prefix, &get_prefix_end(prefix)], decode_record_row)? {
            if let Some(record) = Some(record?).filter(is_decision) {
                let json = serde_json::to_string(&record).expect("a record has no map");
                text += &format!("{json}\t{}\n", crc32fast::hash(json.as_bytes()));
            }
        }
    }
    Ok(text)
}

fn read_copy(data_directory: &Path) -> io::Result<Vec<u8>> {
    match fs::read(data_directory.join(FILE_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    }
}

/// Returns the record of `line`, unless that is damaged.
fn parse_line(line: &[u8]) -> Option<Record> {
    let line = str::from_utf8(line).ok()?;
    match line.split_once('\t') {
        Some((json, checksum)) => {
            serde_json::from_str(json).ok().filter(|_| checksum.parse() == Ok(crc32fast::hash(json.as_bytes())))
        }
        None => serde_json::from_str(line).ok().filter(LocalSettings::is_readable),
    }
}

/// Merges the copy in `data_directory` into the ledger of `connection`.
pub(super) fn merge_copy(connection: &Connection, data_directory: &Path) -> Result<(), StoreError> {
    let bytes = read_copy(data_directory)?;
    let records = bytes.split(|byte| *byte == b'\n').filter_map(parse_line);
    apply_writes(connection, records.filter(is_decision).map(|record| Write::MergeRecord(record.into())))
}

/// Deletes the settings that release 0.5.0 has merged from a damaged line, and makes the node fetch all from its holders.
pub(super) fn delete_damaged_settings(connection: &Connection) -> Result<(), StoreError> {
    let mut statement = connection.prepare("SELECT * FROM records WHERE key >= ? AND key < ?")?;
    let records = statement.query_and_then([SETTING_PREFIX, &get_prefix_end(SETTING_PREFIX)], decode_record_row)?;
    let mut writes = Vec::new();
    for record in records.collect::<Result<Vec<_>, _>>()? {
        if is_decision(&record) && !record.key.contains(ENDED_SECTION) && !LocalSettings::is_readable(&record) {
            writes.push(Write::DeleteRecords(record.key.clone()..record.key + "\0"));
        }
    }
    if !writes.is_empty() {
        let marker = Record { key: RESTORE_KEY.into(), stamp: Time::default(), value: Some(Vec::new()) };
        writes.push(Write::Record(marker.into()));
        writes.push(Write::DeleteRecords(PROGRESS_PREFIX.into()..get_prefix_end(PROGRESS_PREFIX)));
    }
    apply_writes(connection, writes)
}

/// Makes the merged copy equal to the ledger, which drops replaced lines and one that a crash has left incomplete. Only the
/// writer may call it.
pub(super) fn compact_copy(connection: &Connection, data_directory: &Path) -> Result<(), StoreError> {
    let text = format_lines(connection, &SECTIONS.map(|section| format!("{SETTING_PREFIX}{section}")))?;
    if text.as_bytes() != read_copy(data_directory)? {
        write_private_file(data_directory, FILE_NAME, &text).map_err(io::Error::other)?;
    }
    Ok(())
}

/// Creates the copy in `data_directory` if it is absent. The caller syncs the directory, so the first decision need not.
pub(super) fn create_copy(data_directory: &Path) -> Result<(), StoreError> {
    Ok(create_private_file(&data_directory.join(FILE_NAME))?)
}

/// Durably appends the committed decisions with `keys` to the copy in `data_directory`.
pub(super) fn append_copy(connection: &Connection, data_directory: &Path, keys: &[String]) -> Result<(), StoreError> {
    if keys.is_empty() {
        return Ok(());
    }
    let path = data_directory.join(FILE_NAME);
    let is_new = !path.exists();
    create_private_file(&path)?;
    let mut file = OpenOptions::new().append(true).open(path)?;
    file.write_all(format_lines(connection, keys)?.as_bytes())?;
    file.sync_data()?;
    if is_new {
        sync_directory(data_directory)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::database::schema::{BLOCK_TABLES, RECORD_TABLE};

    #[test]
    fn damaged_setting_is_deleted_and_starts_a_restore() {
        for (value, is_damaged) in [("null", false), ("numl", true)] {
            let key = format!("{SETTING_PREFIX}contacts/clearing_switch");
            let record = Record { key: key.clone(), stamp: Time(5), value: Some(value.into()) };
            let connection = Connection::open_in_memory().unwrap();
            connection.execute_batch(&format!("{RECORD_TABLE} {BLOCK_TABLES}")).unwrap();
            apply_writes(&connection, [Write::Record(record.into())]).unwrap();
            delete_damaged_settings(&connection).unwrap();
            let keys: String =
                connection.query_row("SELECT group_concat(key) FROM records", [], |row| row.get(0)).unwrap();
            assert_eq!(keys, if is_damaged { RESTORE_KEY } else { &key });
        }
    }
}
