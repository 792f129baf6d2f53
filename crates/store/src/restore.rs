//! Restores a backup into a directory that has no ledger.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use rusqlite::Connection;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::files::{
    attach_path, create_private_directory, read_text_file, remove_temporary_files, write_private_file,
};
use sinbrook_protocol::recovery::{MOVED_KEY, OLD_LOCATOR_KEY, RESTORE_KEY};
use sinbrook_protocol::{Digest, Identity, PublicKey, Signer};
use sinbrook_reports::create_books;
use sinbrook_sqlite::checksums::{TrustedPages, fill_checksums};
use tempfile::NamedTempFile;

use crate::DirectoryError;
use crate::backup::{EXPORT_MARKER_NAME, HOSTING_FILE_NAME, open_backup, persist_file, remove_checksum};
use crate::config::{
    CONFIG_FILE_NAME, Config, ConfigError, IDENTITY_FILE_NAME, MAX_REPLACED_KEYS, generate_bound_token,
    generate_key_line, is_bound_token, load_identity, parse_identity, set_tokens,
};
use crate::config_merge::{mark_config_as_old, read_backup_stamps};
use crate::database::{self, LEDGER_FILE_NAME, StoreError};
use crate::phrase::RecoveryPhrase;
use crate::transfer_archive::{move_corrupt_transfers, restore_transfers};

/// The result of a restore.
pub struct Restoration {
    /// The node's settings.
    pub config: Config,
    /// One sentence for each value that the directory does not get from the backup.
    pub notes: Vec<String>,
    /// The signing key that each partner must approve, if the file is an export.
    pub new_key: Option<PublicKey>,
    /// The firm's `hosting.toml`, if a host has written the backup.
    pub hosting_text: Option<String>,
}

/// Restores the backup at `path` into `data_directory`. The directory keeps its settings, and the later of the two keys.
/// An encrypted backup needs `phrase`, unless the directory has its key.
///
/// An export lacks nothing, so its node does not start in restored mode. It gets a new key and new tokens, because the
/// previous computer has the old ones.
///
/// The ledger comes last. Without it the directory is one that has lost its ledger, and a repeat completes it.
pub fn restore_backup(
    path: &Path,
    data_directory: &Path,
    phrase: Option<RecoveryPhrase>,
) -> Result<Restoration, DirectoryError> {
    let backup = File::open(path).map_err(attach_path(path))?;
    create_private_directory(data_directory)?;
    let _lock = database::lock_directory(data_directory)?;
    let (ledger_path, wal_path) = (data_directory.join(LEDGER_FILE_NAME), database::get_wal_path(data_directory));
    if database::has_ledger(data_directory) {
        return Err(DirectoryError::LedgerExists(ledger_path));
    } else if wal_path.exists() {
        return Err(DirectoryError::LedgerExists(wal_path));
    }
    remove_temporary_files(data_directory);
    let mut ledger = NamedTempFile::new_in(data_directory).map_err(attach_path(data_directory))?;
    let mut phrases =
        RecoveryPhrase::list_phrases(&fs::read_to_string(data_directory.join(IDENTITY_FILE_NAME)).unwrap_or_default());
    phrases.extend(phrase);
    io::copy(&mut open_backup(&backup, &phrases)?, &mut ledger).map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof => DirectoryError::Damaged(error.to_string()),
        _ => attach_path(path)(error).into(),
    })?;
    let BackupFiles { key_text, identity, config_text, config, is_export, hosting_text } = unpack_backup(&ledger)?;
    let mut key_order = compare_keys(&identity, data_directory)?;
    let mut new_key_text = matches!(key_order, KeyOrder::NoOwnKey | KeyOrder::BackupIsNewer).then(|| key_text.clone());
    if is_export && !matches!(key_order, KeyOrder::OwnIsNewer(_)) {
        if identity.get_replaced_keys().len() >= MAX_REPLACED_KEYS {
            return Err(DirectoryError::TooManyKeys(MAX_REPLACED_KEYS));
        }
        let text = new_key_text.insert(format!("{}\n{}", key_text.trim_end(), generate_key_line()));
        key_order = KeyOrder::OwnIsNewer(parse_identity(text).expect("the lines are valid").get_signing_key());
    }
    if let KeyOrder::OwnIsNewer(new_key) = key_order {
        end_secrets_of_replaced_key(ledger.path(), new_key, is_export)?;
    }
    let mut notes = Vec::new();
    let new_config_text = choose_settings(data_directory, &identity, (&config, &config_text), key_order, &mut notes)?;
    let own_config = Config::parse(&new_config_text)
        .map_err(|message| ConfigError::Invalid { path: data_directory.join(CONFIG_FILE_NAME), message })?;

    // The ledger of a new firm would keep the node from starting in restored mode.
    if ledger_path.exists() {
        fs::remove_file(&ledger_path).map_err(attach_path(&ledger_path))?;
    }
    if !is_export && !data_directory.join(CONFIG_FILE_NAME).exists() {
        mark_config_as_old(data_directory, &config, &read_backup_stamps(ledger.path(), &config)?, &[])?;
    }
    // The tokens precede the key, so that an old token is never valid with a newer key.
    if Config::load(data_directory).ok().as_ref() != Some(&own_config) {
        write_private_file(data_directory, CONFIG_FILE_NAME, &new_config_text)?;
    }
    if let Some(text) = new_key_text {
        write_private_file(data_directory, IDENTITY_FILE_NAME, &text)?;
    } else if let KeyOrder::OwnIsNewer(_) = key_order {
        notes.push(format!(
            "The directory keeps its {IDENTITY_FILE_NAME}, which replaces the backup's key {}.",
            identity.get_signing_key()
        ));
    }
    if let Some(path) = move_corrupt_transfers(data_directory)? {
        notes.push(format!("The directory's transfers are corrupt, and were moved to {}.", path.display()));
    }
    restore_transfers(ledger.path(), data_directory)?;
    fill_checksums(ledger.path(), TrustedPages::All).map_err(StoreError::from)?;
    create_books(data_directory).map_err(attach_path(data_directory))?;
    persist_file(ledger, data_directory, &ledger_path)?;
    let new_key = is_export.then(|| load_identity(data_directory)).transpose()?;
    let new_key = new_key.map(|identity| identity.get_signing_key());
    Ok(Restoration { config: own_config, notes, new_key, hosting_text })
}

/// Returns the path and the text of the marker that says that the export at `path` was restored.
fn describe_export_marker(path: &Path) -> Option<(PathBuf, String)> {
    // A pipe has no directory, and cannot be read twice. The header of each export has a random salt.
    let mut header = [0; 128];
    path.is_file().then(|| File::open(path)?.read_exact(&mut header))?.ok()?;
    let id = hex::encode(&Digest::compute(&[&header]).0[..8]);
    Some((path.with_added_extension("restored"), format!("The export {id} was restored, and is out of date.\n")))
}

/// Fails if the file at `path` is an export that was restored before. A second restore would make yet another key, which
/// cannot read what the firm has stored with its partners since.
pub fn check_export_unused(path: &Path) -> Result<(), DirectoryError> {
    match describe_export_marker(path) {
        Some((path, text)) if fs::read_to_string(&path).is_ok_and(|other| other == text) => {
            Err(DirectoryError::UsedExport(path))
        }
        _ => Ok(()),
    }
}

/// Records beside the export at `path` that it is restored, unless its directory is read-only.
pub fn mark_export_used(path: &Path) {
    describe_export_marker(path).map(|(path, text)| fs::write(path, text));
}

/// What a backup has besides the ledger.
struct BackupFiles {
    key_text: String,
    identity: Identity,
    config_text: String,
    config: Config,
    is_export: bool,
    hosting_text: Option<String>,
}

/// Checks the copy of a backup in `file`, and turns it into the ledger of a restored node.
fn unpack_backup(file: &NamedTempFile) -> Result<BackupFiles, DirectoryError> {
    let describe_damage = |error| match error {
        StoreError::NewerFormat(_) => error.into(),
        StoreError::NotLedger(_) => DirectoryError::Damaged("it has no ledger".into()),
        error => DirectoryError::Damaged(error.to_string()),
    };
    let has_checksum = remove_checksum(file)?;
    let mut files = extract_files(file.path()).map_err(describe_damage)?;
    let is_export = files.contains_key(EXPORT_MARKER_NAME);
    let hosting_text = files.remove(HOSTING_FILE_NAME).filter(|_| !is_export);
    let mut take_file = |name| files.remove(name).ok_or_else(|| DirectoryError::Damaged(format!("it has no {name}")));
    let (key_text, config_text) = (take_file(IDENTITY_FILE_NAME)?, take_file(CONFIG_FILE_NAME)?);
    let identity = parse_identity(&key_text).ok_or_else(|| DirectoryError::Damaged("its key is malformed".into()))?;
    let config = toml::from_str(&config_text).map_err(|error| DirectoryError::Damaged(error.to_string()))?;
    if !has_checksum {
        database::verify_logs(file.path(), identity.get_public_key()).map_err(describe_damage)?;
    }
    Ok(BackupFiles { key_text, identity, config_text, config, is_export, hosting_text })
}

/// Returns the text of the directory's next `config.toml`. It has new tokens if the backup is restored elsewhere, because
/// the previous host knows the backup's, or if the directory's may be those of a replaced key.
fn choose_settings(
    data_directory: &Path,
    identity: &Identity,
    (config, config_text): (&Config, &str),
    key_order: KeyOrder,
    notes: &mut Vec<String>,
) -> Result<String, DirectoryError> {
    let has_config = data_directory.join(CONFIG_FILE_NAME).exists();
    let mut document = match has_config {
        true => Config::read_document(data_directory)?,
        false => config_text.parse().expect("the text has been parsed as settings"),
    };
    let signing_key = if let KeyOrder::OwnIsNewer(key) = key_order { key } else { identity.get_signing_key() };
    let tokens = ["api_token", "read_only_api_token"].map(|name| document.get(name).and_then(toml_edit::Item::as_str));
    let has_backup_token = tokens[0] == Some(&config.api_token) || tokens[1] == Some(&config.read_only_api_token);
    // A replacement writes both tokens, so the owner has set the other one later.
    let has_bound_token = tokens.into_iter().flatten().any(|token| is_bound_token(token, signing_key));
    let are_tokens_current = has_bound_token
        || signing_key == identity.get_public_key()
        || (has_backup_token && signing_key == identity.get_signing_key());
    if !has_config || !are_tokens_current {
        set_tokens(&mut document, &generate_bound_token(signing_key), &generate_bound_token(signing_key));
        notes.push(format!("{CONFIG_FILE_NAME} has new API tokens. Give them to the programs that use the API."));
    } else if Config::load(data_directory).is_ok_and(|own_config| own_config != *config) {
        notes.push(format!("The directory keeps its {CONFIG_FILE_NAME}, which differs from that of the backup."));
    }
    Ok(document.to_string())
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

/// Compares `identity`, the key of a backup, with that of `data_directory`.
fn compare_keys(identity: &Identity, data_directory: &Path) -> Result<KeyOrder, DirectoryError> {
    let key_path = data_directory.join(IDENTITY_FILE_NAME);
    if !key_path.exists() {
        return Ok(KeyOrder::NoOwnKey);
    }
    let is_same_firm = |own: &Identity| own.get_public_key() == identity.get_public_key();
    let Some(own) = parse_identity(&read_text_file(&key_path)?).filter(is_same_firm) else {
        return Err(DirectoryError::OtherIdentity(key_path));
    };
    if own.get_signing_key() == identity.get_signing_key() {
        Ok(KeyOrder::Same)
    } else if has_replaced_key(identity, own.get_signing_key()) {
        Ok(KeyOrder::BackupIsNewer)
    } else if has_replaced_key(&own, identity.get_signing_key()) {
        Ok(KeyOrder::OwnIsNewer(own.get_signing_key()))
    } else {
        Err(DirectoryError::UnorderedKeys { path: key_path, keys: [&own, identity].map(Signer::get_signing_key) })
    }
}

/// Returns whether `key` is known to precede the current key of `identity`.
fn has_replaced_key(identity: &Identity, key: PublicKey) -> bool {
    let replaced_keys = identity.get_replaced_keys().iter().map(Signer::get_signing_key);
    key != identity.get_signing_key() && replaced_keys.chain([identity.get_public_key()]).any(|other| other == key)
}

/// Checks the database at `path`, and returns the files that it has by name. Those of earlier releases become records.
///
/// Its logins and invitations may have ended since. They stay, and restored mode suspends them until the holders have told.
fn extract_files(path: &Path) -> Result<BTreeMap<String, String>, StoreError> {
    let connection = Connection::open(path)?;
    database::check_ledger(&connection, path)?;
    let mut statement = connection.prepare("SELECT name, content FROM files")?;
    let files: BTreeMap<String, String> = statement.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?;
    connection
        .execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON; BEGIN")?;
    database::import_backup(&connection, |name| files.get(name).cloned())?;
    if !files.contains_key(EXPORT_MARKER_NAME) {
        connection.execute("REPLACE INTO records VALUES (?, 0, x''), (?, 0, x'')", [RESTORE_KEY, OLD_LOCATOR_KEY])?;
    }
    connection.execute_batch("DROP TABLE files; COMMIT")?;
    Ok(files)
}

/// Deletes the logins, unused invitations and waiting acceptances of the ledger at `path`, whose key is replaced. The key
/// that follows an export has a phrase that nobody has seen.
fn end_secrets_of_replaced_key(path: &Path, new_key: PublicKey, is_export: bool) -> Result<(), StoreError> {
    let connection = Connection::open(path)?;
    connection.execute_batch("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA secure_delete = ON")?;
    if is_export {
        let sql = "REPLACE INTO records VALUES ('settings/contacts/needs_phrase', ?, CAST('true' AS BLOB))";
        connection.execute(sql, [read_wall_clock().0])?;
        connection.execute("REPLACE INTO records VALUES (?, 0, ?)", (MOVED_KEY, new_key.0))?;
    }
    Ok(connection.execute_batch(
        "DELETE FROM records WHERE value IS NOT NULL AND (key GLOB 'settings/contacts/acceptances/*'
             OR key GLOB 'settings/contacts/logins/*' OR key GLOB 'settings/contacts/credentials/*'
             OR (key GLOB 'settings/contacts/invitations/*'
                 AND coalesce(CAST(value AS TEXT) ->> '$.state.accepted', CAST(value AS TEXT) ->> 'accepted_by') IS NULL))",
    )?)
}
