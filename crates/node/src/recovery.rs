//! Whether a node may have trustlines that it does not know yet.
//!
//! Every data directory has a list of peers from its creation. One without it comes from a backup or from the key
//! alone, and learns of the other trustlines only as their peers dial.

use std::fs::{self};
use std::io;
use std::path::Path;
use std::time::{Duration, SystemTime};

use crate::config::PEER_LIST_FILE_NAME;
use crate::files::build_private_options;

/// An empty file whose modification time is the start of the last recovery, which may span restarts.
const MARKER_FILE_NAME: &str = "recovered";
/// Running peers dial within a minute. This also covers one that is switched off overnight.
const RECOVERY_DURATION: Duration = Duration::from_hours(24);

/// Returns the end of the last recovery, which starts now if the list of peers is missing. Call it before the engine
/// writes that list.
pub(crate) fn find_recovery_end(data_directory: &Path) -> io::Result<Option<SystemTime>> {
    let marker_path = data_directory.join(MARKER_FILE_NAME);
    let peer_list_path = data_directory.join(PEER_LIST_FILE_NAME);
    if !peer_list_path.exists() {
        build_private_options().truncate(true).open(&marker_path)?;
        build_private_options().open(peer_list_path)?;
    }
    match fs::metadata(marker_path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        metadata => Ok(Some(metadata?.modified()? + RECOVERY_DURATION)),
    }
}
