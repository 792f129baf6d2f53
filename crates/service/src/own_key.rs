//! Replaces this firm's key, and every other secret that a thief of its data directory has.

use std::path::Path;

use sinbrook_client::api::NewKey;
use sinbrook_engine::settings_store::SettingsWriter;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::files::{StagedFile, attach_path, read_text_file, write_private_file};
use sinbrook_protocol::{PublicKey, Signer};
use sinbrook_store::DirectoryError;
use sinbrook_store::config::{
    CONFIG_FILE_NAME, Config, ConfigError, IDENTITY_FILE_NAME, LOST_KEY_PREFIX, MAX_REPLACED_KEYS,
    generate_bound_token, generate_key_line, load_identity, parse_identity, set_tokens,
};
use sinbrook_store::config_merge::keep_own_profile;
use sinbrook_store::database::{self, LEDGER_FILE_NAME, Store, StoreError, has_node_data};
use sinbrook_store::local_settings::{Credential, LocalSettings, Verifier};
use sinbrook_store::phrase::RecoveryPhrase;

/// Replaces the key of the stopped node in `data_directory`. `lost_key` is the first key of a firm that has lost any
/// of its keys. Only a new directory can belong to another firm so far.
pub fn replace_key_offline(data_directory: &Path, lost_key: Option<PublicKey>) -> Result<NewKey, DirectoryError> {
    let lock = database::lock_directory(data_directory);
    Config::load(data_directory)?;
    lost_key.map_or(Ok(()), |key| check_lost_key(data_directory, key))?;
    let lock = lock?;
    let key_text = if has_node_data(data_directory) {
        database::check_conversion(data_directory, read_wall_clock())?;
        let mut store = Store::open_locked(data_directory, lock.try_clone().map_err(StoreError::Io)?)?;
        let reader = store.open_reader()?;
        let key_text = build_key_text(data_directory, lost_key, reader.is_restored()?)?;
        let mut local_settings = LocalSettings::read(&reader)?;
        local_settings.remove_unused_invitations();
        local_settings.save(&mut store)?;
        key_text
    } else {
        let path = data_directory.join(LEDGER_FILE_NAME);
        let key_text = build_key_text(data_directory, lost_key, !path.exists())?;
        // Without the ledger of a new firm, the node starts in restored mode.
        if lost_key.is_some() && path.exists() {
            std::fs::remove_file(&path).map_err(attach_path(&path))?;
        }
        key_text
    };
    write_new_secrets(data_directory, &key_text)
}

/// Returns the recovery phrase of `data_directory`, and records that the owner has it. `None` means that the running node
/// must be asked.
pub fn read_phrase_offline(data_directory: &Path) -> Result<Option<RecoveryPhrase>, DirectoryError> {
    let lock = match database::lock_directory(data_directory) {
        Err(StoreError::InUse(_)) => return Ok(None),
        result => result,
    };
    let phrase = RecoveryPhrase::load(data_directory)?;
    // A ledger of an earlier format stays as it is, because its release may run again.
    if let Ok(local_settings @ LocalSettings { needs_phrase: true, .. }) = LocalSettings::load(data_directory) {
        LocalSettings { needs_phrase: false, ..local_settings }
            .save(&mut Store::open_locked(data_directory, lock?)?)?;
    }
    Ok(Some(phrase))
}

/// Replaces the key of the running node in `data_directory`, which must restart if its files have changed.
/// `new_password` has the key of a login, and its hash under the new key.
pub fn replace_key_online(
    data_directory: &Path,
    writer: &mut SettingsWriter,
    is_restored: bool,
    new_password: Option<(String, Verifier)>,
) -> Result<NewKey, DirectoryError> {
    let key_text = build_key_text(data_directory, None, is_restored)?;
    let signing_key = parse_identity(&key_text).expect("the text has valid lines and a new seed").get_signing_key();
    let old_values = writer.apply_change(|settings| {
        let old_values = (settings.credentials.clone(), settings.needs_phrase);
        settings.remove_unused_invitations();
        if let Some((key, verifier)) = new_password {
            settings
                .credentials
                .insert(key, Credential { verifier, issued_at: settings.read_issue_time(), signing_key });
            // That login reads the phrase after its next sign-in.
            settings.needs_phrase = true;
        }
        Ok::<_, ConfigError>(old_values)
    })?;
    let result = write_new_secrets(data_directory, &key_text);
    if result.is_err() && load_identity(data_directory).is_ok_and(|identity| identity.get_signing_key() != signing_key)
    {
        writer.apply_change(|settings| {
            (settings.credentials, settings.needs_phrase) = old_values;
            Ok::<_, ConfigError>(())
        })?;
    }
    result
}

/// Fails if `data_directory` has the data of another firm than the one with `first_key`.
fn check_lost_key(data_directory: &Path, first_key: PublicKey) -> Result<(), DirectoryError> {
    let is_owner = database::is_ledger_owner(data_directory, first_key)?.unwrap_or_else(|| {
        let has_other_key = load_identity(data_directory).is_ok_and(|identity| identity.get_public_key() != first_key);
        !has_other_key || !has_node_data(data_directory)
    });
    if is_owner { Ok(()) } else { Err(DirectoryError::OtherFirstKey) }
}

/// Returns the text of `identity.key` with a new key at its end. With a `lost_key`, the file may be missing or damaged.
fn build_key_text(
    data_directory: &Path,
    mut lost_key: Option<PublicKey>,
    is_restored: bool,
) -> Result<String, DirectoryError> {
    let old_text = match load_identity(data_directory) {
        Ok(identity) if identity.get_replaced_keys().len() >= MAX_REPLACED_KEYS => {
            return Err(DirectoryError::TooManyKeys(MAX_REPLACED_KEYS));
        }
        Ok(identity) => {
            // A backup lacks the keys that were made after it.
            lost_key = lost_key.or(is_restored.then(|| identity.get_public_key()));
            read_text_file(&data_directory.join(IDENTITY_FILE_NAME))?
        }
        Err(ConfigError::MissingKey(_) | ConfigError::Invalid { .. }) if lost_key.is_some() => String::new(),
        Err(error) => return Err(error.into()),
    };
    let old_lines = old_text.lines().filter(|line| lost_key.is_none() || !line.starts_with(LOST_KEY_PREFIX));
    let first_line = lost_key.map(|key| format!("{LOST_KEY_PREFIX} {key}"));
    let lines = first_line.into_iter().chain(old_lines.map(String::from)).chain([generate_key_line()]);
    Ok(Vec::from_iter(lines).join("\n"))
}

/// Writes new API tokens, and then `key_text`. So an old token is never valid with the new key.
fn write_new_secrets(data_directory: &Path, key_text: &str) -> Result<NewKey, DirectoryError> {
    let identity = parse_identity(key_text).expect("the text has valid lines and a new seed");
    let (public_key, signing_key) = (identity.get_public_key(), identity.get_signing_key());
    let [api_token, read_only_api_token] = [(); 2].map(|()| generate_bound_token(signing_key));
    let mut document = Config::read_document(data_directory)?;
    let old_config_text = document.to_string();
    set_tokens(&mut document, &api_token, &read_only_api_token);
    keep_own_profile(data_directory)?;
    // A full disk fails one of these two writes, before anything has changed.
    let key_file = StagedFile::create(data_directory, IDENTITY_FILE_NAME, key_text)?;
    let config_file = StagedFile::create(data_directory, CONFIG_FILE_NAME, &document.to_string())?;
    if let Err(error) = config_file.commit().and_then(|()| key_file.commit()) {
        // The caller does not learn the new tokens.
        if load_identity(data_directory).is_ok_and(|identity| identity.get_signing_key() != signing_key) {
            write_private_file(data_directory, CONFIG_FILE_NAME, &old_config_text).ok();
        }
        return Err(error.into());
    }
    let recovery_phrase = RecoveryPhrase::list_phrases(key_text).remove(0).to_string();
    Ok(NewKey { public_key, signing_key, recovery_phrase, api_token, read_only_api_token })
}
