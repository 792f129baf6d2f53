//! The files of a host.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::de::DeserializeOwned;
use sinbrook_platform::disk::sync_directory;
use sinbrook_platform::files::{
    build_private_options, create_private_directory, is_temporary_file, read_text_file, write_private_file,
};
use sinbrook_platform::hosting::{is_own_file, read_own_program, restrict_to_owner};
use sinbrook_protocol::Digest;
use sinbrook_store::backup::HOSTING_FILE_NAME;
use sinbrook_store::config::{IDENTITY_FILE_NAME, generate_key_line};

use crate::certificates::{SELF_SIGNED_FILE_NAMES, create_self_signed_files, load_files};
use crate::settings::{CertificateSource, FirmSettings, HostSettings, validate_id};

const SETTINGS_FILE_NAME: &str = "host.toml";

/// A host directory, with the settings that it had when it was opened.
#[derive(Clone)]
pub struct HostDirectory {
    /// The absolute path.
    pub path: PathBuf,
    /// The content of `host.toml`.
    pub settings: HostSettings,
}

/// Excludes all other changes of firms, and owns the staging directory.
pub(crate) struct CommandLock {
    _file: File,
    /// Does not exist at first. It is deleted with the lock, or after a kill by the next holder.
    pub staging_path: PathBuf,
}

impl Drop for CommandLock {
    fn drop(&mut self) {
        fs::remove_dir_all(&self.staging_path).ok();
    }
}

impl HostDirectory {
    /// Creates a host directory at `path`. `host.toml` comes last, so a repeat completes an interrupted call.
    pub fn create(path: &Path, settings: HostSettings) -> anyhow::Result<Self> {
        settings.validate()?;
        ensure!(!path.join(SETTINGS_FILE_NAME).exists(), "{} already has a {SETTINGS_FILE_NAME}", path.display());
        for name in ["firms", "programs"] {
            create_private_directory(&path.join(name))?;
        }
        if let CertificateSource::Files { certificate, key } = &settings.tls {
            if certificate == Path::new(SELF_SIGNED_FILE_NAMES[0]) {
                create_self_signed_files(path, &settings.domain)?;
            }
            load_files(&path.join(certificate), &path.join(key))?;
        }
        if !path.join(IDENTITY_FILE_NAME).exists() {
            write_private_file(path, IDENTITY_FILE_NAME, &generate_key_line())?;
        }
        write_private_file(path, SETTINGS_FILE_NAME, &toml::to_string(&settings)?)?;
        Self::open(path)
    }

    /// Reads the settings of the host directory at `path`.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let settings_path = path.join(SETTINGS_FILE_NAME);
        if matches!(settings_path.try_exists(), Ok(false)) {
            bail!("{} has no {SETTINGS_FILE_NAME}; create it with `sinbrook host init`", path.display());
        }
        let settings: HostSettings = read_toml(&settings_path)?;
        // The host could not read the files that another user, such as root, creates.
        ensure!(is_own_file(&settings_path)?, "run this command as the owner of {}", settings_path.display());
        settings.validate().with_context(|| settings_path.display().to_string())?;
        Ok(Self { path: path.canonicalize()?, settings })
    }

    /// Returns the ids of all firms, in order.
    pub fn list_ids(&self) -> anyhow::Result<Vec<String>> {
        let path = self.path.join("firms");
        let entries = fs::read_dir(&path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let names = entries.with_context(|| path.display().to_string())?.into_iter().map(|entry| entry.file_name());
        let mut ids = Vec::from_iter(names.flat_map(|name| name.into_string()).filter(|id| validate_id(id).is_ok()));
        ids.sort();
        Ok(ids)
    }

    /// Returns the data directory of the firm `id`.
    pub fn get_firm_path(&self, id: &str) -> PathBuf {
        self.path.join("firms").join(id)
    }

    /// Returns the path at which the data directory of the firm `id` stays after its export.
    pub fn get_exported_path(&self, id: &str) -> PathBuf {
        self.path.join("exported").join(id)
    }

    /// Reads the `hosting.toml` of the firm `id`.
    pub fn read_firm(&self, id: &str) -> anyhow::Result<FirmSettings> {
        validate_id(id)?;
        ensure!(self.get_firm_path(id).exists(), "the host has no firm {id}; see `sinbrook host list`");
        read_toml(&self.get_firm_path(id).join(HOSTING_FILE_NAME))
    }

    /// Returns the total size of the files of the firm `id`, without the copies of a backup in progress. A node writes one
    /// backup at a time, and its start deletes those of a killed one.
    pub fn measure_disk_bytes(&self, id: &str) -> u64 {
        let entries = fs::read_dir(self.get_firm_path(id)).into_iter().flatten().flatten();
        entries
            .filter(|entry| !is_temporary_file(entry))
            .flat_map(|entry| entry.metadata())
            .map(|metadata| metadata.len())
            .sum()
    }

    /// Returns the path of the installed `program`.
    pub(crate) fn get_program_path(&self, program: &str) -> PathBuf {
        self.path.join("programs").join(program)
    }

    /// Copies the program of this process into `programs`, and returns its name. A firm runs such a copy, so that a new
    /// package does not convert its ledger at an arbitrary restart.
    pub(crate) fn install_program(&self, lock: &CommandLock) -> anyhow::Result<String> {
        let bytes = read_own_program().context("cannot read this program")?;
        let name =
            format!("sinbrook-{}-{}", env!("CARGO_PKG_VERSION"), hex::encode(&Digest::compute(&[&bytes]).0[..6]));
        if !self.get_program_path(&name).exists() {
            fs::create_dir(&lock.staging_path)?;
            let path = lock.staging_path.join(&name);
            fs::write(&path, bytes).and_then(|()| restrict_to_owner(&path)).context("cannot copy this program")?;
            File::open(&path)?.sync_all()?;
            rename_durably(&path, &self.get_program_path(&name))?;
            fs::remove_dir(&lock.staging_path)?;
        }
        Ok(name)
    }

    /// Waits until no other command changes a firm.
    pub(crate) fn lock_commands(&self) -> anyhow::Result<CommandLock> {
        let (file, staging_path) = (self.open_lock_file("commands.lock")?, self.path.join("staging"));
        file.lock()?;
        match fs::remove_dir_all(&staging_path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error).context(staging_path.display().to_string()),
            _ => Ok(CommandLock { _file: file, staging_path }),
        }
    }

    /// Returns the lock of the running host, or `None` if another process has it.
    pub(crate) fn try_lock_host(&self) -> anyhow::Result<Option<File>> {
        let file = self.open_lock_file("host.lock")?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => Ok(None),
            result => Ok(result.map(|()| Some(file))?),
        }
    }

    fn open_lock_file(&self, name: &str) -> anyhow::Result<File> {
        let path = self.path.join(name);
        build_private_options().open(&path).with_context(|| path.display().to_string())
    }
}

/// Replaces the `hosting.toml` in `data_directory` atomically and durably.
pub(crate) fn write_firm(data_directory: &Path, settings: &FirmSettings) -> anyhow::Result<()> {
    Ok(write_private_file(data_directory, HOSTING_FILE_NAME, &toml::to_string(settings)?)?)
}

/// Renames `source` to `target`, and syncs the directories of both.
pub(crate) fn rename_durably(source: &Path, target: &Path) -> anyhow::Result<()> {
    fs::rename(source, target).with_context(|| format!("cannot move {} to {}", source.display(), target.display()))?;
    Ok([source, target].iter().flat_map(|path| path.parent()).try_for_each(sync_directory)?)
}

fn read_toml<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    toml::from_str(&read_text_file(path)?).with_context(|| path.display().to_string())
}
