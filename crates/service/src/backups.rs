//! Writes a backup on request, and one into `backup_directory` each day.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::Offset;
use sinbrook_client::api::BackupStatus;
use sinbrook_platform::files::{PARTIAL_PREFIX, attach_path, build_private_options};
use sinbrook_protocol::{Node, PublicKey, Signer};
use sinbrook_store::DirectoryError;
use sinbrook_store::backup::{Encryption, create_temporary_backup};

use crate::{Service, ServiceError};

const BACKUP_INTERVAL: Duration = Duration::from_hours(24);
/// How often the node looks whether a backup is due. The wall clock can step, as after a suspension.
const CHECK_INTERVAL: Duration = Duration::from_mins(10);
const KEPT_COUNT: usize = 14;
const TIME_FORMAT: &str = "%Y-%m-%dT%H%M%SZ.backup";

impl Service {
    /// Returns a backup in an unnamed file.
    pub async fn create_backup(&self) -> Result<fs::File, ServiceError> {
        self.engine.flush().await;
        let directory = self.data_directory.clone();
        let create_file = move || create_temporary_backup(&directory, &directory, Encryption::OncePhraseIsKnown);
        let backup = tokio::task::spawn_blocking(create_file).await.map_err(ServiceError::internal)?;
        // This waits for a key replacement in progress and then fails, because the file may have the new secrets.
        self.local_settings.run_exclusively(|_| Ok::<_, ServiceError>(())).await?;
        Ok(backup.map_err(ServiceError::internal)?.into_file())
    }

    /// Keeps the backups in `directory` current until the node stops.
    pub(crate) async fn follow_backup_schedule(self: Arc<Self>, directory: PathBuf) {
        loop {
            // The backups of a node that has lost data must not push out those that have it.
            let is_restored = self.engine.read_uncommitted(Node::is_restored).await;
            let (data_directory, directory, key) =
                (self.data_directory.clone(), directory.clone(), self.identity.get_public_key());
            let update = move || {
                let result = if is_restored { Ok(()) } else { write_due_backup(&data_directory, &directory, key) };
                let written_at = list_backups(&directory, key).ok().and_then(|backups| Some(backups.last()?.0));
                BackupStatus { written_at, error: result.err().map(|error| error.to_string()) }
            };
            if let Ok(status) = tokio::task::spawn_blocking(update).await {
                status.error.iter().for_each(|error| tracing::warn!("cannot write the daily backup: {error}"));
                self.backup_status.send_replace(Some(status));
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

/// The names have the start of the firm's key, so that several nodes can share a directory.
fn format_prefix(first_key: PublicKey) -> String {
    format!("sinbrook-{}-", hex::encode(&first_key.0[..4]))
}

/// Returns the time and the path of each backup in `directory`, oldest first. It skips those of a clock that was ahead.
fn list_backups(directory: &Path, first_key: PublicKey) -> Result<Vec<(Timestamp, PathBuf)>, DirectoryError> {
    let parse_entry = |entry: fs::DirEntry| {
        let name = entry.file_name().into_string().ok()?;
        let time = DateTime::strptime(TIME_FORMAT, name.strip_prefix(&format_prefix(first_key))?).ok()?;
        Some((Offset::UTC.to_timestamp(time).ok().filter(|time| *time <= Timestamp::now())?, entry.path()))
    };
    let mut backups =
        Vec::from_iter(fs::read_dir(directory).map_err(attach_path(directory))?.flatten().filter_map(parse_entry));
    backups.sort();
    Ok(backups)
}

fn write_due_backup(data_directory: &Path, directory: &Path, first_key: PublicKey) -> Result<(), DirectoryError> {
    let (mut backups, now) = (list_backups(directory, first_key)?, Timestamp::now());
    // An office computer that starts a little earlier than yesterday need not wait.
    if backups
        .last()
        .is_some_and(|(time, _)| now.duration_since(*time).unsigned_abs() < BACKUP_INTERVAL - 6 * CHECK_INTERVAL)
    {
        return Ok(());
    }
    let path = directory.join(format!("{}{}", format_prefix(first_key), now.strftime(TIME_FORMAT)));
    // The directory may be a shared one, so it gets only the finished bytes. A killed run's file is overwritten.
    let backup = create_temporary_backup(data_directory, data_directory, Encryption::OncePhraseIsKnown)?;
    let partial_path = directory.join(format!("{PARTIAL_PREFIX}{}", format_prefix(first_key)));
    let copy_backup = || {
        let mut file = build_private_options().truncate(true).open(&partial_path)?;
        io::copy(&mut backup.as_file(), &mut file)?;
        file.sync_all()?;
        sinbrook_platform::disk::replace_file(&partial_path, &path)
    };
    copy_backup().inspect_err(|_| drop(fs::remove_file(&partial_path))).map_err(attach_path(&path))?;
    backups.truncate(backups.len().saturating_sub(KEPT_COUNT - 1));
    Ok(backups.iter().try_for_each(|(_, path)| fs::remove_file(path).map_err(attach_path(path)))?)
}
