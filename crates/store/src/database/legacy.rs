//! Imports the files in which the releases up to 0.4.0 kept their state beside the ledger.
//!
//! An import never replaces a record, so it can be repeated until the files are deleted.

use std::path::Path;
use std::{fs, io};

use rusqlite::Connection;
use serde::Deserialize;
use sinbrook_platform::files::attach_path;
use sinbrook_protocol::recovery::{ENDED_SECTION, RESTORE_KEY, WITHDRAWN};
use sinbrook_protocol::storage::{CONVERTED_STAMP, OutboxRecord, Record, RestoredMode, Write, format_setting_key};
use sinbrook_protocol::{LinkId, Time, TrustlineId, wire};

use super::StoreError;
use super::checked_rows::decode_checked_row;
use super::schema::{RECORD_TABLE, RESTORED_MODE_KEY};
use super::transaction::apply_writes;
use crate::local_settings::LocalSettings;
use crate::peer_list::convert_peer_list;

const CONTACTS_FILE_NAME: &str = "contacts.json";
const PEER_LIST_FILE_NAME: &str = "peers.txt";
const WITHDRAWALS_FILE_NAME: &str = "withdrawals.txt";
const REFUSED_FILE_NAME: &str = "refused.txt";
const RECOVERED_FILE_NAME: &str = "recovered";
/// The last three have nothing that this release needs.
const FILE_NAMES: [&str; 8] = [
    CONTACTS_FILE_NAME,
    WITHDRAWALS_FILE_NAME,
    REFUSED_FILE_NAME,
    RECOVERED_FILE_NAME,
    PEER_LIST_FILE_NAME,
    "entry-counts.json",
    "log-lengths",
    "restoring",
];

/// The files of a directory prevail over those of a backup, and every later change prevails over both.
const DIRECTORY_STAMP: Time = CONVERTED_STAMP;
const BACKUP_STAMP: Time = Time(1);

/// Returns whether an earlier release has left `data_directory` with its list of peers, which a lost disk lacks.
pub(super) fn has_peer_list(data_directory: &Path) -> bool {
    data_directory.join(PEER_LIST_FILE_NAME).exists()
}

/// Returns whether `data_directory` has a file of an earlier release that names a peer or a decision.
pub(super) fn has_legacy_data(data_directory: &Path) -> bool {
    let has_content = |name: &&str| data_directory.join(name).metadata().is_ok_and(|metadata| metadata.len() > 0);
    [CONTACTS_FILE_NAME, PEER_LIST_FILE_NAME].iter().any(has_content)
}

/// Imports the files of `data_directory` into a ledger of the current format, within the caller's transaction.
pub(super) fn import_directory(connection: &Connection, data_directory: &Path) -> Result<(), StoreError> {
    let read_file = |name: &str| match fs::read(data_directory.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => Ok(Some(String::from_utf8_lossy(&result.map_err(attach_path(&data_directory.join(name)))?).into())),
    };
    import_files(connection, &read_file, DIRECTORY_STAMP)?;
    for (link, position) in parse_positions::<u32>(read_file(REFUSED_FILE_NAME)?) {
        let mut statement = connection.prepare_cached("SELECT record FROM outbox WHERE link = ? AND position = ?")?;
        let record = statement
            .query_and_then((link, position as i64), |row| decode_checked_row((LinkId(link), position), row))?
            .next();
        if let Some((_, record)) = record.transpose()? {
            let record = Some(Box::new(OutboxRecord { is_outdated: true, ..record }));
            apply_writes(connection, [Write::Outbox { link: LinkId(link), position, record }])?;
        }
    }
    Ok(())
}

/// Imports the files that `find_file` returns from a backup into its ledger, which may have any format.
pub(crate) fn import_backup(
    connection: &Connection,
    find_file: impl Fn(&str) -> Option<String>,
) -> Result<(), StoreError> {
    connection.execute_batch(RECORD_TABLE)?;
    import_files(connection, &|name| Ok(find_file(name)), BACKUP_STAMP)
}

fn import_files(
    connection: &Connection,
    read_file: &dyn Fn(&str) -> Result<Option<String>, StoreError>,
    stamp: Time,
) -> Result<(), StoreError> {
    #[derive(Deserialize)]
    struct Restore {
        unconfirmed_restore: Option<u64>,
    }
    let mut values = Vec::new();
    if let Some(text) = read_file(PEER_LIST_FILE_NAME)? {
        values = convert_peer_list(&text);
        values.extend(
            LocalSettings { needs_phrase: true, ..LocalSettings::default() }.list_changes(&LocalSettings::default()),
        );
    }
    if let Some(text) = read_file(CONTACTS_FILE_NAME)? {
        let describe_error = |error: serde_json::Error| StoreError::Corrupt(format!("{CONTACTS_FILE_NAME}: {error}"));
        let local_settings: LocalSettings = serde_json::from_str(&text).map_err(describe_error)?;
        values.extend(local_settings.list_changes(&LocalSettings::default()));
        let Restore { unconfirmed_restore } = serde_json::from_str(&text).map_err(describe_error)?;
        values.extend(unconfirmed_restore.map(|_| (RESTORE_KEY.into(), Some(Vec::new()))));
    }
    for (id, position) in parse_positions::<TrustlineId>(read_file(WITHDRAWALS_FILE_NAME)?) {
        values.push((format_setting_key(ENDED_SECTION, &format!("{id}/{position}")), Some(WITHDRAWN.into())));
    }
    if let Some(text) = read_file(RECOVERED_FILE_NAME)? {
        let restored_at = Time(text.trim().parse::<u32>().map_or(1, i64::from) * 1_000_000);
        values.push((RESTORED_MODE_KEY.into(), Some(wire::encode(&RestoredMode { restored_at, outbox_end: None }))));
    }
    apply_writes(
        connection,
        values.into_iter().map(|(key, value)| Write::MergeRecord(Record { key, stamp, value }.into())),
    )
}

/// Each line has a trustline and an outbox position. A crash may have left one incomplete.
fn parse_positions<T: std::str::FromStr>(text: Option<String>) -> Vec<(T, u64)> {
    let parse_line = |line: &str| {
        let (trustline, position) = line.split_once(' ')?;
        trustline.parse().ok().zip(position.parse().ok())
    };
    text.iter().flat_map(|text| text.lines()).filter_map(parse_line).collect()
}

/// Deletes the files of `data_directory`, once their import is durable.
pub(super) fn delete_files(data_directory: &Path) -> io::Result<()> {
    let paths = FILE_NAMES.map(|name| data_directory.join(name));
    paths.iter().filter(|path| path.exists()).try_for_each(fs::remove_file)
}
