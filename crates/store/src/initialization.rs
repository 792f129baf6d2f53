//! Creates a data directory, or the settings of one that has lost them.

use std::path::Path;

use sinbrook_platform::files::{StagedFile, attach_path, create_private_directory};
use sinbrook_protocol::{PublicKey, Signer};
use sinbrook_reports::create_books;

use crate::config::{CONFIG_FILE_NAME, Config, ConfigError, IDENTITY_FILE_NAME, generate_key_line, load_identity};
use crate::config_merge::{ConfigStamps, mark_config_as_old};
use crate::{DirectoryError, database};

/// What [`initialize_data_directory`] has found.
#[derive(Debug)]
pub struct Initialization {
    /// The firm's first key. `None` if the directory has a firm's data but no key.
    pub public_key: Option<PublicKey>,
    /// The directory had a key or data, so the firm is not a new one.
    pub is_recovery: bool,
}

/// Creates `data_directory` with `config`. An `identity.key` in it is kept, which recovers a node from its key alone.
/// A node that `has_books` keeps them current from its first start.
///
/// `config.toml` comes last: no node starts without it, and a repeat completes an interrupted call.
pub fn initialize_data_directory(
    data_directory: &Path,
    config: &Config,
    has_books: bool,
) -> Result<Initialization, DirectoryError> {
    let config_path = data_directory.join(CONFIG_FILE_NAME);
    config.validate().map_err(|message| ConfigError::Invalid { path: config_path.clone(), message })?;
    create_private_directory(data_directory)?;
    let lock = database::lock_directory(data_directory);
    if config_path.exists() {
        return Err(ConfigError::AlreadyInitialized(data_directory.into()).into());
    }
    let _lock = lock?;
    let has_key = data_directory.join(IDENTITY_FILE_NAME).exists();
    let mut identity = has_key.then(|| load_identity(data_directory)).transpose()?;
    let is_recovery = has_key || database::has_node_data(data_directory);
    if has_books {
        create_books(data_directory).map_err(attach_path(data_directory))?;
    }
    let config_file = StagedFile::create(data_directory, CONFIG_FILE_NAME, &config.to_toml())?;
    if !is_recovery {
        let key_file = StagedFile::create(data_directory, IDENTITY_FILE_NAME, &generate_key_line())?;
        database::create_new_ledger(data_directory)?;
        key_file.commit()?;
        identity = Some(load_identity(data_directory)?);
    }
    if is_recovery {
        // `init` has no option for the other keys, so their values are no decision.
        let mut edited_keys = vec!["name", "currency", "listen_address", "advertised_address", "relay"];
        edited_keys.extend(config.registration_number.as_ref().map(|_| "registration_number"));
        edited_keys.extend(config.postal_address.as_ref().map(|_| "postal_address"));
        edited_keys.extend(config.backup_directory.as_ref().map(|_| "backup_directory"));
        mark_config_as_old(data_directory, config, &ConfigStamps::new(), &edited_keys)?;
    }
    config_file.commit()?;
    Ok(Initialization { public_key: identity.map(|identity| identity.get_public_key()), is_recovery })
}
