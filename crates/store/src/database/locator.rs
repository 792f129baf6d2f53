//! Tells an empty ledger where the holders of its recovery record are.

use std::fs;
use std::path::Path;

use rusqlite::Connection;
use sinbrook_platform::files::write_private_file;
use sinbrook_protocol::recovery::{LOCATOR_KEY, Locator, RESTORE_KEY};
use sinbrook_protocol::storage::{Record, Write};
use sinbrook_protocol::{Time, wire};

use super::StoreError;
use super::schema::decode_record;
use super::transaction::apply_writes;

/// A copy of the locator, with which a lost ledger dials its holders. A node cannot tell whether they can reach its own
/// address. It is only a hint, and may have any age.
const FILE_NAME: &str = "holders.json";

/// Returns the writes that make a lost or old ledger dial the holders of `locator`, in restored mode.
pub fn list_seed_writes(locator: Locator) -> Vec<Write> {
    let locator = Locator { bootstrap: String::new(), ..locator };
    let values = [(LOCATOR_KEY, wire::encode(&locator)), (RESTORE_KEY, Vec::new())];
    let records = values.map(|(key, value)| Record { key: key.into(), stamp: Time::default(), value: Some(value) });
    let settings = locator.settings.into_iter().map(|record| Write::MergeRecord(record.into()));
    settings.chain(records.map(|record| Write::Record(record.into()))).collect()
}

fn read_copy(data_directory: &Path) -> Option<Locator> {
    serde_json::from_slice(&fs::read(data_directory.join(FILE_NAME)).ok()?).ok()
}

fn read_locator(connection: &Connection) -> Result<Option<Locator>, StoreError> {
    let mut statement = connection.prepare("SELECT value FROM records WHERE key = ?")?;
    statement.query_and_then([LOCATOR_KEY], |row| decode_record(row, 0))?.next().transpose()
}

/// Writes the copy in `data_directory` if it is absent, damaged, or older than the locator of `connection`.
pub(super) fn repair_copy(connection: &Connection, data_directory: &Path) -> Result<(), StoreError> {
    let is_later = |own: &Locator| read_copy(data_directory).is_none_or(|copy| copy.changed_at < own.changed_at);
    read_locator(connection)?.filter(is_later).inspect(|locator| write_copy(data_directory, locator));
    Ok(())
}

/// Seeds the ledger of `connection` with the copy in `data_directory`, if that is later than its own locator, which
/// shows that the ledger is lost or old.
pub(super) fn import_copy(connection: &Connection, data_directory: &Path) -> Result<(), StoreError> {
    let Some(copy) = read_copy(data_directory) else { return Ok(()) };
    if read_locator(connection)?.is_none_or(|own| own.changed_at < copy.changed_at) {
        apply_writes(connection, list_seed_writes(copy))
    } else {
        Ok(())
    }
}

/// Replaces the copy in `data_directory` by the locator in `record`, if that differs.
pub(super) fn update_copy(data_directory: &Path, record: &Record) {
    let Some(Ok(locator)) = record.value.as_deref().map(wire::decode::<Locator>) else {
        return;
    };
    if read_copy(data_directory).as_ref() != Some(&locator) {
        write_copy(data_directory, &locator);
    }
}

fn write_copy(data_directory: &Path, locator: &Locator) {
    let text = serde_json::to_string(locator).expect("a locator has no map");
    if let Err(error) = write_private_file(data_directory, FILE_NAME, &text) {
        tracing::warn!("cannot copy the addresses of the holders: {error}");
    }
}
