//! The commands that add, change and remove firms. Each works with or without a running host, and can be repeated after
//! a kill: a firm's directory appears and disappears by one rename.

use std::collections::BTreeSet;
use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use sinbrook_platform::files::create_private_directory;
use sinbrook_platform::process::spawn_cleanup_process;
use sinbrook_protocol::Signer;
use sinbrook_store::backup::{Encryption, PendingBackup};
use sinbrook_store::config::{Config, generate_token, load_identity};
use sinbrook_store::initialization::initialize_data_directory;
use sinbrook_store::phrase::RecoveryPhrase;
use sinbrook_store::restore::{Restoration, check_export_unused, mark_export_used, restore_backup};

use crate::control::{FirmStatus, ProcessState, reload_firm};
use crate::directory::{CommandLock, HostDirectory, rename_durably, write_firm};
use crate::settings::{FirmSettings, InvitationRecord, derive_id, validate_id};

/// A firm that the host has just got.
pub struct NewFirm {
    /// Names its directory and its subdomain.
    pub id: String,
    /// Opens the page on which its owner chooses a password. A restored backup has none.
    pub setup_link: Option<String>,
    /// The outcome of its start, if the host runs.
    pub status: Option<FirmStatus>,
}

/// Creates a firm with the name, currency and details of `config`. Without an `id`, it gets a free one from its name.
pub fn add_firm(
    directory: &HostDirectory,
    id: Option<&str>,
    config: Config,
    invitation: Option<&str>,
) -> anyhow::Result<NewFirm> {
    let mut firm = create_firm(directory, &directory.lock_commands()?, id, config, None)?;
    firm.setup_link.iter_mut().for_each(|link| link.extend(invitation.map(|text| format!("&invitation={text}"))));
    Ok(firm)
}

/// Creates a firm for the invitation `invitation_id` of the firm `inviter`, and returns its set-up link. A repeat returns
/// the same link, which works once. The inner error is a refusal for the client. The outer one can name paths of the
/// server, so it is only for the log.
pub(crate) fn add_invited_firm(
    directory: &HostDirectory,
    inviter: &str,
    invitation_id: &str,
    name: &str,
) -> anyhow::Result<Result<String, String>> {
    let lock = directory.lock_commands()?;
    let charged_to = directory.read_firm(inviter)?.invitation.map_or(inviter.into(), |record| record.charged_to);
    let mut invited_count = 0;
    for id in directory.list_ids()? {
        let Ok(FirmSettings { invitation: Some(record), .. }) = directory.read_firm(&id) else { continue };
        if (&*record.inviter, &*record.id) == (inviter, invitation_id) {
            return Ok(Ok(record.setup_link));
        }
        invited_count += usize::from(record.charged_to == charged_to);
    }
    let limit = directory.settings.max_invited_firms;
    if invited_count >= limit {
        return Ok(Err(format!("the invitations of this firm have reached the host's limit of {limit} new firms")));
    }
    let inviter_config = Config::load(&directory.get_firm_path(inviter))?;
    let config = Config::new(name, &inviter_config.currency, inviter_config.api_address);
    if let Err(message) = config.validate() {
        return Ok(Err(message));
    }
    let record =
        InvitationRecord { inviter: inviter.into(), id: invitation_id.into(), charged_to, setup_link: String::new() };
    create_firm(directory, &lock, None, config, Some(record))?.setup_link.map(Ok).context("the firm has no set-up link")
}

fn create_firm(
    directory: &HostDirectory,
    lock: &CommandLock,
    id: Option<&str>,
    config: Config,
    invitation: Option<InvitationRecord>,
) -> anyhow::Result<NewFirm> {
    let (id, program) = (choose_id(directory, id, &config.name)?, directory.install_program(lock)?);
    initialize_data_directory(
        &lock.staging_path,
        &Config { api_address: choose_api_address(directory)?, ..config },
        true,
    )?;
    let setup_link = create_setup_link(directory, &id, &lock.staging_path)?;
    let invitation = invitation.map(|record| InvitationRecord { setup_link: setup_link.clone(), ..record });
    let status = admit_firm(directory, lock, &id, FirmSettings { invitation, ..build_settings(lock, program)? })?;
    Ok(NewFirm { id, setup_link: Some(setup_link), status })
}

/// Adds the firm in the export or backup at `path`. A backup of this host needs no `phrase`.
pub fn import_firm(
    directory: &HostDirectory,
    id: Option<&str>,
    path: &Path,
    phrase: Option<RecoveryPhrase>,
) -> anyhow::Result<(NewFirm, Restoration)> {
    let lock = directory.lock_commands()?;
    let program = directory.install_program(&lock)?;
    let phrase = phrase.map_or_else(|| RecoveryPhrase::load(&directory.path), Ok)?;
    let restoration = restore_backup(path, &lock.staging_path, Some(phrase))?;
    // The firm has written its settings, so none of them may name a port or a path of this server.
    let (api_address, old) = (choose_api_address(directory)?, restoration.config.clone());
    Config { api_address, listen_address: None, advertised_address: None, relay: false, backup_directory: None, ..old }
        .save(&lock.staging_path)?;
    let public_key = load_identity(&lock.staging_path)?.get_public_key();
    let has_key = |id: &String| directory.read_firm(id).is_ok_and(|firm| firm.public_key == public_key);
    if let Some(id) = directory.list_ids()?.into_iter().find(has_key) {
        bail!("the host already has the firm of {}, as {id}", path.display());
    }
    check_export_unused(path)?;
    let has_id = path.extension().is_some_and(|extension| extension == "backup" || extension == "export");
    let file_id = path.file_stem().and_then(|stem| stem.to_str()).filter(|id| has_id && validate_id(id).is_ok());
    let id = choose_id(directory, id.or(file_id), &restoration.config.name)?;
    let setup_link = restoration.new_key.as_ref().map(|_| create_setup_link(directory, &id, &lock.staging_path));
    let settings = match &restoration.hosting_text {
        Some(text) => {
            FirmSettings { public_key, program, ..toml::from_str(text).context("the backup's hosting.toml")? }
        }
        None => build_settings(&lock, program)?,
    };
    let (setup_link, status) = (setup_link.transpose()?, admit_firm(directory, &lock, &id, settings)?);
    restoration.new_key.inspect(|_| mark_export_used(path));
    Ok((NewFirm { id, setup_link, status }, restoration))
}

fn create_setup_link(directory: &HostDirectory, id: &str, data_directory: &Path) -> anyhow::Result<String> {
    let fragment = sinbrook_service::logins::create_owner_link(data_directory)?.link_fragment.unwrap_or_default();
    Ok(format!("{}/{fragment}", directory.settings.format_url(Some(id))))
}

/// Returns the default settings of the firm in the staging directory.
fn build_settings(lock: &CommandLock, program: String) -> anyhow::Result<FirmSettings> {
    let public_key = load_identity(&lock.staging_path)?.get_public_key();
    Ok(FirmSettings { public_key, program, stopped: false, max_memory_mb: None, max_disk_mb: None, invitation: None })
}

/// Makes the staging directory the firm `id`, and starts it.
fn admit_firm(
    directory: &HostDirectory,
    lock: &CommandLock,
    id: &str,
    settings: FirmSettings,
) -> anyhow::Result<Option<FirmStatus>> {
    write_firm(&lock.staging_path, &settings)?;
    rename_durably(&lock.staging_path, &directory.get_firm_path(id))?;
    // The firm exists, so the caller must get its secrets in any case.
    Ok(reload_firm(directory, id).ok().flatten())
}

fn choose_id(directory: &HostDirectory, id: Option<&str>, name: &str) -> anyhow::Result<String> {
    let (ids, limit) = (directory.list_ids()?, directory.settings.max_firms);
    ensure!(ids.len() < limit, "the host has reached its max_firms of {limit}");
    if let Some(id) = id {
        ensure!(!ids.iter().any(|other| other == id), "the host already has a firm {id}; choose another with --id");
        return validate_id(id).map(|()| id.into());
    }
    let base = derive_id(name);
    let mut candidates = std::iter::once(base.clone()).chain((2..).map(|number| format!("{base}-{number}")));
    candidates.find(|id| !ids.contains(id)).context("no id is free")
}

fn choose_api_address(directory: &HostDirectory) -> anyhow::Result<SocketAddr> {
    let configs = directory.list_ids()?.into_iter().flat_map(|id| Config::load(&directory.get_firm_path(&id)));
    let mut used_ports = BTreeSet::from_iter(configs.map(|config| config.api_address.port()));
    used_ports.extend([directory.settings.https_address.port(), directory.settings.listen_address.port()]);
    let first_address = directory.settings.first_api_address;
    let ports = (first_address.port()..=u16::MAX).filter(|port| !used_ports.contains(port));
    let mut addresses = ports.map(|port| SocketAddr::new(first_address.ip(), port));
    addresses.find(|address| TcpListener::bind(address).is_ok()).context("no port from first_api_address on is free")
}

/// Stops the firm `id` until it is started again, or restarts it with its current settings.
pub fn set_firm_stopped(directory: &HostDirectory, id: &str, stopped: bool) -> anyhow::Result<()> {
    let _lock = directory.lock_commands()?;
    apply_settings(directory, id, &FirmSettings { stopped, ..directory.read_firm(id)? })
}

/// Saves `settings`, and fails if the firm's process does not start with them.
fn apply_settings(directory: &HostDirectory, id: &str, settings: &FirmSettings) -> anyhow::Result<()> {
    write_firm(&directory.get_firm_path(id), settings)?;
    match reload_firm(directory, id)? {
        Some(FirmStatus { state: ProcessState::Failed, last_error, .. }) => {
            bail!("{id} does not start: {}", last_error.unwrap_or_default())
        }
        _ => Ok(()),
    }
}

/// Writes a backup of the firm `id`, encrypted with the host's phrase, to the new file `ID.backup` in `output_directory`.
pub fn back_up_firm(directory: &HostDirectory, id: &str, output_directory: &Path) -> anyhow::Result<()> {
    let _lock = directory.lock_commands()?;
    write_backup(directory, id, output_directory)
}

fn write_backup(directory: &HostDirectory, id: &str, output_directory: &Path) -> anyhow::Result<()> {
    validate_id(id)?;
    create_private_directory(output_directory)?;
    let (path, phrase) = (output_directory.join(format!("{id}.backup")), RecoveryPhrase::load(&directory.path)?);
    write_backup_file(&directory.get_firm_path(id), &path, Encryption::WithPhrase(phrase))
}

/// The incomplete file is not encrypted yet, so another process deletes it if this one is killed.
fn write_backup_file(data_directory: &Path, path: &Path, encryption: Encryption) -> anyhow::Result<()> {
    let backup = PendingBackup::create(path)?;
    let cleanup_process = spawn_cleanup_process(backup.get_temporary_directory());
    let result = backup.finish(data_directory, encryption);
    cleanup_process.and_then(|mut process| process.wait()).ok();
    Ok(result.map(drop)?)
}

/// Copies the program of this process into the host directory, and returns its name there.
pub fn install_program(directory: &HostDirectory) -> anyhow::Result<String> {
    directory.install_program(&directory.lock_commands()?)
}

/// Restarts the firm `id` with the installed `program`, after a backup into `output_directory`. If it does not start,
/// it gets its previous program back. Returns false if it has this program already.
pub fn upgrade_firm(
    directory: &HostDirectory,
    id: &str,
    program: &str,
    output_directory: &Path,
) -> anyhow::Result<bool> {
    let _lock = directory.lock_commands()?;
    let old_settings = directory.read_firm(id)?;
    if old_settings.program == program {
        return Ok(false);
    }
    write_backup(directory, id, output_directory)?;
    if let Err(error) = apply_settings(directory, id, &FirmSettings { program: program.into(), ..old_settings.clone() })
    {
        // A ledger that the new program has converted needs that program, or the backup.
        apply_settings(directory, id, &old_settings).with_context(|| format!("{error}; with its previous program"))?;
        bail!("{error}; it runs its previous program again");
    }
    Ok(true)
}

/// Stops the firm `id`, writes its export to the new file `path`, and moves its directory out of `firms`. `report_phrase`
/// gets the phrase of that file first. After a failure the firm runs again.
///
/// Nothing tells whether the file and its phrase reach the owner. So the directory stays until the operator deletes it, and
/// a repeat writes the export from there.
pub fn export_firm(
    directory: &HostDirectory,
    id: &str,
    path: &Path,
    report_phrase: impl FnOnce(&RecoveryPhrase) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let lock = directory.lock_commands()?;
    validate_id(id)?;
    let (firm_path, exported_path) = (directory.get_firm_path(id), directory.get_exported_path(id));
    ensure!(!path.exists(), "{} exists, and an export never replaces a file", path.display());
    let parent =
        std::path::absolute(path)?.parent().map(Path::canonicalize).transpose().context(path.display().to_string())?;
    ensure!(
        !parent.is_some_and(|path| path.starts_with(&directory.path)),
        "write the export outside the host directory"
    );
    let write_export = |data_directory: &Path| {
        let phrase = RecoveryPhrase::load(data_directory)?;
        write_backup_file(data_directory, path, Encryption::ForMove)?;
        let check =
            restore_backup(path, &lock.staging_path, Some(phrase.clone())).context("the export does not restore");
        // An export that outlives its firm's next start would restore an old ledger as the current one.
        check.and_then(|_| report_phrase(&phrase)).inspect_err(|_| drop(fs::remove_file(path)))
    };
    if exported_path.exists() && !firm_path.exists() {
        write_export(&exported_path)?;
    } else {
        let settings = directory.read_firm(id)?;
        create_private_directory(&directory.get_exported_path(""))?;
        if exported_path.exists() {
            // An earlier firm has had this id.
            rename_durably(&exported_path, &exported_path.with_extension(&generate_token()[..8]))?;
        }
        apply_settings(directory, id, &FirmSettings { stopped: true, ..settings.clone() })
            .and_then(|()| write_export(&firm_path))
            .inspect_err(|_| drop(apply_settings(directory, id, &settings)))?;
        rename_durably(&firm_path, &exported_path)?;
    }
    reload_firm(directory, id).map(drop)
}
