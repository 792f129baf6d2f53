//! A data directory that comes from a backup or from the key alone.
//!
//! It lacks the owner's later decisions, so the node does nothing final by itself until the owner confirms. It learns of
//! later trustlines only as their peers dial.

use std::fs;
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use crate::config::{ConfigError, PEER_LIST_FILE_NAME};
use crate::contacts::{ContactBook, ContactWriter, Contacts};
use crate::entry_counts::EntryCounts;
use crate::files::{build_private_options, write_private_file};
use crate::store::LEDGER_FILE_NAME;

/// An empty file that exists from the first to the last write of a restore. Only another restore runs meanwhile.
pub(crate) const RESTORE_MARKER_FILE_NAME: &str = "restoring";
/// A file with the Unix time at the start of the last recovery, which may span restarts. If an earlier release has left it
/// empty, its modification time counts.
const MARKER_FILE_NAME: &str = "recovered";
/// Running peers dial within a minute. This also covers one that is switched off overnight.
const RECOVERY_DURATION: Duration = Duration::from_hours(24);

/// Pauses the documents below position `outbox_end` of the stopped node in `data_directory`, and makes it start with
/// clearing off. Setting the switch confirms the restore.
pub(crate) fn require_confirmation(data_directory: &Path, outbox_end: u64) -> Result<(), ConfigError> {
    let mut contacts = Contacts::load(data_directory)?;
    contacts.unconfirmed_restore = contacts.unconfirmed_restore.max(Some(outbox_end));
    contacts.save(data_directory)
}

/// Makes the next run treat `data_directory`, which was rolled back, like a restored backup. Its engine has stopped.
pub(crate) async fn record_rollback(
    data_directory: &Path,
    contacts: &ContactBook,
    outbox_end: u64,
) -> Result<(), ConfigError> {
    tracing::warn!("a peer has proved that the data directory was rolled back, so the node restarts as a restored one");
    EntryCounts::mark_restored(data_directory)?;
    let require_confirmation = move |writer: &mut ContactWriter| {
        writer.close();
        writer.apply_change(|contacts| {
            contacts.remove_unused_invitations();
            contacts.unconfirmed_restore = contacts.unconfirmed_restore.max(Some(outbox_end));
            Ok(())
        })
    };
    contacts.run_exclusively(require_confirmation).await
}

/// Fails if a restore into `data_directory` has started and not ended.
pub(crate) fn check_restore_finished(data_directory: &Path) -> Result<(), ConfigError> {
    match data_directory.join(RESTORE_MARKER_FILE_NAME).exists() {
        true => Err(ConfigError::InterruptedRestore(data_directory.into())),
        false => Ok(()),
    }
}

/// Returns whether `data_directory` has a ledger or peers, which belong to one first key.
pub(crate) fn has_node_data(data_directory: &Path) -> bool {
    let has_peers = data_directory.join(PEER_LIST_FILE_NAME).metadata().is_ok_and(|metadata| metadata.len() > 0);
    has_peers || data_directory.join(LEDGER_FILE_NAME).exists()
}

/// Returns whether a node has ever started in `data_directory` from a backup or from the key alone.
pub(crate) fn was_recovered(data_directory: &Path) -> bool {
    data_directory.join(MARKER_FILE_NAME).exists()
}

/// Returns the end of the time in which the node may have trustlines that it does not know. That time starts now if the
/// node `is_restored` or the list of peers is missing. Call it before the engine writes that list.
pub(crate) fn find_recovery_end(data_directory: &Path, is_restored: bool) -> io::Result<Option<SystemTime>> {
    let marker_path = data_directory.join(MARKER_FILE_NAME);
    let peer_list_path = data_directory.join(PEER_LIST_FILE_NAME);
    if is_restored || !peer_list_path.exists() {
        write_recovery_start(data_directory, SystemTime::now())?;
        build_private_options().open(peer_list_path)?;
    }
    let text = match fs::read_to_string(&marker_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.unwrap_or_default(),
    };
    let started_at = match text.trim().parse::<u32>() {
        Ok(seconds) => SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.into()),
        Err(_) => {
            let modified_at = fs::metadata(marker_path)?.modified()?;
            write_recovery_start(data_directory, modified_at).ok();
            modified_at
        }
    };
    Ok(Some(started_at + RECOVERY_DURATION))
}

fn write_recovery_start(data_directory: &Path, time: SystemTime) -> io::Result<()> {
    let seconds = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
    write_private_file(data_directory, MARKER_FILE_NAME, &format!("{seconds}\n")).map_err(io::Error::other)
}
