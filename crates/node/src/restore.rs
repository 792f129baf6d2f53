//! Restores a backup into a directory that may have older or newer files of the same firm.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::Path;

use rusqlite::Connection;
use sinbrook_books::report::create_books;
use sinbrook_protocol::{Identity, PublicKey, Signer, TrustlineId};
use tempfile::NamedTempFile;

use crate::backup::{BackupError, persist_file, remove_checksum};
use crate::config::{
    CONFIG_FILE_NAME, Config, ConfigError, IDENTITY_FILE_NAME, PEER_LIST_FILE_NAME, generate_bound_token,
    is_bound_token, parse_identity, set_tokens,
};
use crate::contacts::{CONTACTS_FILE_NAME, Contacts, OPEN_OFFERS_FILE_NAME};
use crate::entry_counts::EntryCounts;
use crate::files::{attach_path, create_private_directory, read_text_file, remove_temporary_files, write_private_file};
use crate::recovery::{RESTORE_MARKER_FILE_NAME, was_recovered};
use crate::store::{self, LEDGER_FILE_NAME, StoreError};
use crate::transfer_archive::{move_corrupt_transfers, restore_transfers};
use crate::transport::PeerList;

/// The result of a restore.
pub struct Restoration {
    /// The node's settings.
    pub config: Config,
    /// One sentence for each value in which the backup and the directory's files differ.
    pub conflicts: Vec<String>,
}

/// Restores the backup at `path` into `data_directory`. A restriction of either stays. A token or an invitation of the
/// directory stays unless it may have ended before the backup.
///
/// From its first write to its last one, only another restore can use the directory, and a repeat completes it.
pub fn restore_backup(path: &Path, data_directory: &Path) -> Result<Restoration, BackupError> {
    let mut backup = File::open(path).map_err(attach_path(path))?;
    create_private_directory(data_directory)?;
    let directory = store::lock_directory(data_directory)?;
    let [marker_path, ledger_path] = [RESTORE_MARKER_FILE_NAME, LEDGER_FILE_NAME].map(|name| data_directory.join(name));
    // Beside the marker, a ledger without a WAL is the copy of an interrupted restore.
    let wal_path = store::get_wal_path(data_directory);
    if ledger_path.exists() && !marker_path.exists() {
        return Err(BackupError::LedgerExists(ledger_path));
    } else if wal_path.exists() {
        return Err(BackupError::LedgerExists(wal_path));
    }
    remove_temporary_files(data_directory);
    let mut ledger = NamedTempFile::new_in(data_directory).map_err(attach_path(data_directory))?;
    io::copy(&mut backup, &mut ledger).map_err(attach_path(path))?;
    let has_checksum = remove_checksum(&ledger)?;
    let files = extract_files(ledger.path()).map_err(|error| match error {
        StoreError::NewerFormat(_) => error.into(),
        StoreError::NotLedger(_) => BackupError::Damaged("it has no ledger".into()),
        error => BackupError::Damaged(error.to_string()),
    })?;
    let get_content = |name: &str| files.get(name).ok_or_else(|| BackupError::Damaged(format!("it has no {name}")));
    let key_text = get_content(IDENTITY_FILE_NAME)?;
    let identity = parse_identity(key_text).ok_or_else(|| BackupError::Damaged("its key is malformed".into()))?;
    if !has_checksum {
        let result = store::verify_logs(ledger.path(), identity.get_public_key());
        result.map_err(|error| BackupError::Damaged(error.to_string()))?;
    }
    let config_text = get_content(CONFIG_FILE_NAME)?;
    let config: Config = toml::from_str(config_text).map_err(|error| BackupError::Damaged(error.to_string()))?;
    let key_order = compare_keys(&identity, &config, data_directory)?;
    let backup_contacts = serde_json::from_str(get_content(CONTACTS_FILE_NAME)?);
    let backup_contacts: Contacts = backup_contacts.map_err(|error| BackupError::Damaged(error.to_string()))?;
    let mut contacts = Contacts::load(data_directory)?;
    let offers = files.get(OPEN_OFFERS_FILE_NAME).map(|text| serde_json::from_str(text)).transpose();
    let offers = offers.map_err(|error| BackupError::Damaged(error.to_string()))?;
    let has_config = data_directory.join(CONFIG_FILE_NAME).exists();
    let mut document = match has_config {
        true => Config::read_document(data_directory)?,
        false => config_text.parse().expect("the text has been parsed as settings"),
    };
    document["clearing"] = toml_edit::value(false);
    // The key file may be newer than the files beside it, so the tokens show which key those belong to.
    let signing_key = if let KeyOrder::OwnIsNewer(key) = key_order { key } else { identity.get_signing_key() };
    let tokens = ["api_token", "read_only_api_token"].map(|name| document.get(name).and_then(toml_edit::Item::as_str));
    let has_backup_token = tokens[0] == Some(&config.api_token) || tokens[1] == Some(&config.read_only_api_token);
    // A replacement writes both tokens, so the owner has set the other one later.
    let has_bound_token = tokens.into_iter().flatten().any(|token| is_bound_token(token, signing_key));
    let has_doubtful_tokens = match key_order {
        KeyOrder::OwnIsNewer(_) => has_backup_token || !has_bound_token,
        KeyOrder::Same => !has_backup_token && !has_bound_token && signing_key != identity.get_public_key(),
        KeyOrder::NoOwnKey | KeyOrder::BackupIsNewer => false,
    };
    let has_newer_key = matches!(key_order, KeyOrder::OwnIsNewer(_));
    if key_order == KeyOrder::BackupIsNewer || (has_newer_key && has_config && has_doubtful_tokens) {
        contacts.remove_unused_invitations();
    }
    // The releases that wrote no checksum recorded no removal of an account code either.
    let doubtful_ids = if has_checksum { BTreeSet::new() } else { list_own_trustlines(&identity, data_directory) };
    let mut conflicts = contacts.merge_backup(backup_contacts, offers.as_ref(), &doubtful_ids);
    contacts.unconfirmed_restore = Some(store::read_outbox_end(ledger.path())?);
    if key_order == KeyOrder::BackupIsNewer {
        conflicts.push("The directory gets the backup's key and API tokens, and loses its unused invitations.".into());
        set_tokens(&mut document, &config.api_token, &config.read_only_api_token);
    } else if has_doubtful_tokens {
        conflicts
            .push(format!("{CONFIG_FILE_NAME} gets new API tokens, because its own may be those of a replaced key."));
        set_tokens(&mut document, &generate_bound_token(signing_key), &generate_bound_token(signing_key));
    }
    let own_config = Config::parse(&document.to_string())
        .map_err(|message| ConfigError::Invalid { path: data_directory.join(CONFIG_FILE_NAME), message })?;
    if has_newer_key {
        let backup_key = identity.get_signing_key();
        conflicts.push(format!(
            "The directory keeps its {IDENTITY_FILE_NAME}, which replaces the backup's key {backup_key}."
        ));
    }

    write_private_file(data_directory, RESTORE_MARKER_FILE_NAME, "")?;
    if key_order == KeyOrder::NoOwnKey {
        write_private_file(data_directory, IDENTITY_FILE_NAME, key_text)?;
    }
    contacts.save(data_directory)?;
    EntryCounts::mark_restored(data_directory)?;
    if Config::load(data_directory).is_ok_and(|old| Config { clearing: false, ..old } == own_config) {
        Config::save_clearing(data_directory, false)?;
    } else {
        write_private_file(data_directory, CONFIG_FILE_NAME, &document.to_string())?;
    }
    if key_order == KeyOrder::BackupIsNewer {
        write_private_file(data_directory, IDENTITY_FILE_NAME, key_text)?;
    }
    if let Some(text) = files.get(PEER_LIST_FILE_NAME) {
        // A later line replaces an earlier one.
        let own_bytes = fs::read(data_directory.join(PEER_LIST_FILE_NAME)).unwrap_or_default();
        let text = text.clone() + String::from_utf8_lossy(&own_bytes).trim_start_matches(text.as_str());
        write_private_file(data_directory, PEER_LIST_FILE_NAME, &text)?;
    }
    if let Some(path) = move_corrupt_transfers(data_directory)? {
        conflicts.push(format!(
            "The directory's transfers are corrupt, and were moved to {}. Import the later bank statements again.",
            path.display()
        ));
    }
    restore_transfers(ledger.path(), data_directory)?;
    create_books(data_directory).map_err(attach_path(data_directory))?;
    if ledger_path.exists() {
        fs::remove_file(&ledger_path).map_err(attach_path(&ledger_path))?;
    }
    persist_file(ledger, data_directory, &ledger_path)?;
    fs::remove_file(&marker_path).and_then(|()| directory.sync_all()).map_err(attach_path(&marker_path))?;

    if has_config && own_config != (Config { clearing: false, ..config }) {
        conflicts.push(format!("The directory keeps its {CONFIG_FILE_NAME}, which differs from that of the backup."));
    }
    Ok(Restoration { config: own_config, conflicts })
}

/// Returns the trustlines of `identity` whose account code the owner can have removed in `data_directory`. A directory
/// that was recovered from the key lacks the codes for another reason.
fn list_own_trustlines(identity: &Identity, data_directory: &Path) -> BTreeSet<TrustlineId> {
    if !data_directory.join(CONTACTS_FILE_NAME).exists() || was_recovered(data_directory) {
        return BTreeSet::new();
    }
    let peers = PeerList::load(data_directory);
    peers.get_records().keys().map(|&key| TrustlineId::from_keys(identity.get_public_key(), key)).collect()
}

/// How the key of a backup relates to that of a data directory.
#[derive(Clone, Copy, PartialEq)]
enum KeyOrder {
    NoOwnKey,
    Same,
    BackupIsNewer,
    /// The value is the current key of the directory.
    OwnIsNewer(PublicKey),
}

/// Compares `identity`, the key of a backup with the settings `config`, with that of `data_directory`.
fn compare_keys(identity: &Identity, config: &Config, data_directory: &Path) -> Result<KeyOrder, BackupError> {
    let key_path = data_directory.join(IDENTITY_FILE_NAME);
    if !key_path.exists() {
        // The other files may be those of a replaced key, unless they have the backup's tokens.
        let has_files = [CONFIG_FILE_NAME, CONTACTS_FILE_NAME].iter().any(|name| data_directory.join(name).exists());
        let has_same_tokens = Config::load(data_directory).is_ok_and(|own| {
            own.api_token == config.api_token && own.read_only_api_token == config.read_only_api_token
        });
        let may_be_older = has_files && !has_same_tokens && has_replaced_key(identity, identity.get_public_key());
        return Ok(if may_be_older { KeyOrder::BackupIsNewer } else { KeyOrder::NoOwnKey });
    }
    let is_same_firm = |own: &Identity| own.get_public_key() == identity.get_public_key();
    let Some(own) = parse_identity(&read_text_file(&key_path)?).filter(is_same_firm) else {
        return Err(BackupError::OtherIdentity(key_path));
    };
    if own.get_signing_key() == identity.get_signing_key() {
        Ok(KeyOrder::Same)
    } else if has_replaced_key(identity, own.get_signing_key()) {
        Ok(KeyOrder::BackupIsNewer)
    } else if has_replaced_key(&own, identity.get_signing_key()) {
        Ok(KeyOrder::OwnIsNewer(own.get_signing_key()))
    } else {
        Err(BackupError::UnorderedKeys { path: key_path, keys: [&own, identity].map(Signer::get_signing_key) })
    }
}

/// Returns whether `key` is known to precede the current key of `identity`.
fn has_replaced_key(identity: &Identity, key: PublicKey) -> bool {
    let replaced_keys = identity.get_replaced_keys().iter().map(Signer::get_signing_key);
    key != identity.get_signing_key() && replaced_keys.chain([identity.get_public_key()]).any(|other| other == key)
}

/// Checks the copy of a backup at `path`, and turns it into a plain ledger. Returns the other files by name.
fn extract_files(path: &Path) -> Result<BTreeMap<String, String>, StoreError> {
    let connection = Connection::open(path)?;
    store::check_ledger(&connection, path)?;
    let mut statement = connection.prepare("SELECT name, content FROM files")?;
    let files = statement.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    connection.execute_batch(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; DROP TABLE files",
    )?;
    Ok(files)
}
