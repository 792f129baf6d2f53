//! Tells an empty ledger where the holders of its recovery record are.

use std::fs;
use std::path::Path;

use sinbrook_protocol::recovery::{LOCATOR_KEY, Locator, PEER_KEY_SECTION, RESTORE_KEY};
use sinbrook_protocol::storage::{Record, Write};
use sinbrook_protocol::{Time, wire};

use crate::files::write_private_file;

/// A copy of the locator, if the holders could not reach the node after the loss of its ledger: nobody can dial it, or
/// it must know their approved keys. It is only a hint, and may have any age.
const FILE_NAME: &str = "holders.json";

/// Returns the writes that make a ledger without trustlines dial the holders of `locator`, in restored mode.
pub(crate) fn list_seed_writes(locator: Locator) -> Vec<Write> {
    let locator = Locator { bootstrap: String::new(), ..locator };
    let values = [(LOCATOR_KEY, wire::encode(&locator)), (RESTORE_KEY, Vec::new())];
    let records = values.map(|(key, value)| Record { key: key.into(), stamp: Time::default(), value: Some(value) });
    let settings = locator.settings.into_iter().map(|record| Write::MergeRecord(record.into()));
    settings.chain(records.map(|record| Write::Record(record.into()))).collect()
}

/// Returns the copy in `data_directory`, if it is intact.
pub(super) fn read_copy(data_directory: &Path) -> Option<Locator> {
    serde_json::from_slice(&fs::read(data_directory.join(FILE_NAME)).ok()?).ok()
}

/// Replaces the copy in `data_directory` if `record` is another locator, and the node needs one.
pub(super) fn update_copy(data_directory: &Path, record: &Record, is_dialable: bool) {
    let Some(Ok(locator)) = record.value.as_deref().filter(|_| record.key == LOCATOR_KEY).map(wire::decode::<Locator>)
    else {
        return;
    };
    let has_keys = locator.settings.iter().any(|record| record.key.contains(PEER_KEY_SECTION));
    let copy = read_copy(data_directory);
    if (has_keys || !is_dialable || copy.is_some()) && copy.as_ref() != Some(&locator) {
        let text = serde_json::to_string(&locator).expect("a locator has no map");
        if let Err(error) = write_private_file(data_directory, FILE_NAME, &text) {
            tracing::warn!("cannot copy the addresses of the holders: {error}");
        }
    }
}
