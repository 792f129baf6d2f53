//! The files of a data directory other than the ledger: `config.toml` and `identity.key`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::{Deserialize, Serialize};
use sinbrook_platform::files::{FileError, attach_path, read_text_file, write_private_file};
use sinbrook_platform::random::generate_random_bytes;
use sinbrook_protocol::ledger::{Profile, Setting};
use sinbrook_protocol::recovery::MAX_HOLDER_COUNT;
use sinbrook_protocol::{Digest, Identity, PublicKey};

use crate::address::validate_dial_address;
use crate::clearing::{ClearingHours, ClearingSchedule, Override};
use crate::local_settings::LocalSettings;

/// The name of the settings file in a data directory.
pub const CONFIG_FILE_NAME: &str = "config.toml";
/// The name of the private key file in a data directory. Each line is an Ed25519 seed as 64 hexadecimal digits, and
/// the last one is the current key.
pub const IDENTITY_FILE_NAME: &str = "identity.key";
/// Starts a first line that has the firm's first public key, because the seed of that or a later key may be lost.
pub const LOST_KEY_PREFIX: &str = "lost";

/// The revocations of this many keys fit into a handshake message.
pub const MAX_REPLACED_KEYS: usize = 30;
const MIN_TOKEN_BYTES: usize = 16;
/// The random part of a token that is bound to a key has this many hexadecimal digits.
const BOUND_TOKEN_PREFIX_BYTES: usize = 32;

/// Why a data directory cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    /// The operating system reported an error.
    #[error(transparent)]
    File(#[from] FileError),
    /// A file or a setting is malformed.
    #[error("{}: {message}", path.display())]
    Invalid {
        /// The file.
        path: PathBuf,
        /// The cause.
        message: String,
    },
    /// The directory has no `config.toml`.
    #[error("{} has no {CONFIG_FILE_NAME}; create it with `sinbrook init`", .0.display())]
    NotInitialized(PathBuf),
    /// The directory already has a `config.toml`.
    #[error("{} already has a {CONFIG_FILE_NAME}", .0.display())]
    AlreadyInitialized(PathBuf),
    /// The directory has no `identity.key`.
    #[error(
        "{} has no {IDENTITY_FILE_NAME}; put a copy of it back, or run `sinbrook replace-key --lost-key FIRST_KEY`",
        .0.display()
    )]
    MissingKey(PathBuf),
    /// The node does not take the change now, for this cause.
    #[error("{0}; try again")]
    Unavailable(&'static str),
}

/// The settings of a node, as in `config.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The firm's name, which its peers see.
    pub name: String,
    /// The firm's number in a company or tax register, which its peers see and set-off notices show.
    pub registration_number: Option<String>,
    /// The firm's postal address on one line, which its peers see and set-off notices show.
    pub postal_address: Option<String>,
    /// The ISO 4217 code of every amount.
    pub currency: String,
    /// Whether the node takes part in clearing, until `PUT /v1/clearing` overrides it.
    pub clearing: bool,
    /// Where the node accepts peers. Without it, the node only dials.
    pub listen_address: Option<SocketAddr>,
    /// The `host:port` that peers dial.
    pub advertised_address: Option<String>,
    /// Whether the node forwards connections to its trading partners, so that they need no open port.
    ///
    /// It is off by default, because it needs a public `advertised_address` and spends bandwidth on other firms. Turn it
    /// on for a node that always runs. See `journal/relay.md`.
    #[serde(default)]
    pub relay: bool,
    /// Where the node serves the HTTP API.
    pub api_address: SocketAddr,
    /// The bearer token for every request.
    pub api_token: String,
    /// The bearer token for `GET` requests only.
    pub read_only_api_token: String,
    /// Where the node writes an encrypted backup each day. It should be on another disk.
    pub backup_directory: Option<PathBuf>,
    /// How many partners store the recovery record. The default is the maximum of three.
    pub recovery_holder_count: Option<usize>,
    /// The part of each day in which the node clears, until `PUT /v1/clearing` overrides it.
    pub clearing_hours: Option<ClearingHours>,
}

impl Config {
    /// Returns settings with new tokens, clearing on, and no inbound peer address.
    pub fn new(name: &str, currency: &str, api_address: SocketAddr) -> Self {
        Self {
            name: name.into(),
            registration_number: None,
            postal_address: None,
            currency: currency.to_ascii_uppercase(),
            clearing: true,
            clearing_hours: None,
            backup_directory: None,
            recovery_holder_count: None,
            listen_address: None,
            advertised_address: None,
            relay: false,
            api_address,
            api_token: generate_token(),
            read_only_api_token: generate_token(),
        }
    }

    /// Reads and validates `config.toml` in `data_directory`.
    pub fn load(data_directory: &Path) -> Result<Self, ConfigError> {
        let path = data_directory.join(CONFIG_FILE_NAME);
        let text = fs::read_to_string(&path).map_err(|cause| match cause.kind() {
            io::ErrorKind::NotFound => ConfigError::NotInitialized(data_directory.into()),
            _ => attach_path(&path)(cause).into(),
        })?;
        Self::parse(&text).map_err(|message| ConfigError::Invalid { path, message })
    }

    /// Returns the valid settings in `text`.
    pub(crate) fn parse(text: &str) -> Result<Self, String> {
        let config = toml::from_str::<Self>(text).map_err(|error| error.to_string())?;
        config.validate().map(|()| config)
    }

    /// Replaces `config.toml` in `data_directory` atomically and durably.
    pub fn save(&self, data_directory: &Path) -> Result<(), ConfigError> {
        Ok(write_private_file(data_directory, CONFIG_FILE_NAME, &self.to_toml())?)
    }

    /// Writes what peers see of the firm to the `config.toml` of `data_directory`, which keeps its other lines.
    pub fn save_profile(&self, data_directory: &Path) -> Result<(), ConfigError> {
        let mut document = Self::read_document(data_directory)?;
        let values =
            [Some(&self.name), Some(&self.currency), self.registration_number.as_ref(), self.postal_address.as_ref()];
        for (key, value) in ["name", "currency", "registration_number", "postal_address"].into_iter().zip(values) {
            document[key] = value.map_or(toml_edit::Item::None, toml_edit::value);
        }
        Ok(write_private_file(data_directory, CONFIG_FILE_NAME, &document.to_string())?)
    }

    /// Returns the text of `config.toml`.
    pub(crate) fn to_toml(&self) -> String {
        toml::to_string(self).expect("the settings are strings and booleans")
    }

    /// Returns the `config.toml` of `data_directory` with its comments.
    pub fn read_document(data_directory: &Path) -> Result<toml_edit::DocumentMut, ConfigError> {
        let path = data_directory.join(CONFIG_FILE_NAME);
        let document = read_text_file(&path)?.parse::<toml_edit::DocumentMut>();
        document.map_err(|error| ConfigError::Invalid { path, message: error.to_string() })
    }

    /// Returns when the node takes part in clearing, with the changes in `local_settings`.
    pub fn get_clearing_schedule(&self, local_settings: &LocalSettings) -> ClearingSchedule {
        ClearingSchedule {
            is_enabled: Override::select_value(local_settings.clearing_switch, self.clearing),
            hours: Override::select_value(local_settings.clearing_hours, self.clearing_hours),
        }
    }

    /// Returns how the firm presents itself on a trustline.
    pub fn get_profile(&self) -> Profile {
        Profile {
            name: self.name.clone(),
            address: self.advertised_address.clone(),
            currency: self.currency.clone(),
            registration_number: self.registration_number.clone(),
            postal_address: self.postal_address.clone(),
        }
    }

    /// Returns the URL at which a program on the same host reaches the API.
    pub fn get_api_url(&self) -> String {
        match self.api_address {
            address if address.ip().is_unspecified() => format!("http://127.0.0.1:{}", address.port()),
            address => format!("http://{address}"),
        }
    }

    /// Checks the ranges of all settings.
    pub fn validate(&self) -> Result<(), String> {
        if self.currency.len() != 3 || !self.currency.bytes().all(|byte| byte.is_ascii_uppercase()) {
            return Err(format!("currency {:?} is not a three-letter ISO 4217 code such as EUR", self.currency));
        }
        if self.api_token.len().min(self.read_only_api_token.len()) < MIN_TOKEN_BYTES {
            return Err(format!("api_token and read_only_api_token must have at least {MIN_TOKEN_BYTES} bytes"));
        }
        if self.api_token == self.read_only_api_token {
            return Err("api_token and read_only_api_token must differ".into());
        }
        if self.relay && (self.listen_address.is_none() || self.advertised_address.is_none()) {
            return Err("relay = true needs listen_address and advertised_address".into());
        }
        if self.recovery_holder_count > Some(MAX_HOLDER_COUNT) {
            return Err(format!("recovery_holder_count must be at most {MAX_HOLDER_COUNT}"));
        }
        self.clearing_hours.map_or(Ok(()), ClearingHours::validate)?;
        self.advertised_address.as_deref().map_or(Ok(()), validate_dial_address)?;
        self.get_profile()
            .into_settings()
            .iter()
            .try_for_each(Setting::validate)
            .map_err(|rejection| rejection.to_string())
    }
}

/// Sets both tokens in the `document` of a `config.toml`.
pub fn set_tokens(document: &mut toml_edit::DocumentMut, api_token: &str, read_only_api_token: &str) {
    document["api_token"] = toml_edit::value(api_token);
    document["read_only_api_token"] = toml_edit::value(read_only_api_token);
}

/// Reads `identity.key` in `data_directory`.
pub fn load_identity(data_directory: &Path) -> Result<Identity, ConfigError> {
    let path = data_directory.join(IDENTITY_FILE_NAME);
    if matches!(path.try_exists(), Ok(false)) {
        return Err(ConfigError::MissingKey(data_directory.into()));
    }
    parse_identity(&read_text_file(&path)?)
        .ok_or_else(|| ConfigError::Invalid { path, message: "the key is not 64 hexadecimal digits".into() })
}

/// Parses the `text` of an `identity.key`.
pub fn parse_identity(text: &str) -> Option<Identity> {
    parse_key_file(text).and_then(|(lost_key, seeds)| Identity::from_seeds(lost_key, &seeds))
}

/// Returns the lost first key and the seeds in the `text` of an `identity.key`.
pub(crate) fn parse_key_file(text: &str) -> Option<(Option<PublicKey>, Vec<[u8; 32]>)> {
    let mut words = text.split_whitespace().peekable();
    let lost_key = match words.next_if_eq(&LOST_KEY_PREFIX) {
        Some(_) => Some(words.next()?.parse().ok()?),
        None => None,
    };
    let seeds: Option<Vec<_>> = words.map(|word| hex::FromHex::from_hex(word).ok()).collect();
    Some((lost_key, seeds?))
}

/// Returns the line of a new key in `identity.key`.
pub fn generate_key_line() -> String {
    hex::encode(generate_random_bytes::<32>()) + "\n"
}

/// Returns a new bearer token.
pub fn generate_token() -> String {
    hex::encode(generate_random_bytes::<20>())
}

/// Returns a new bearer token whose end shows that it was made for `signing_key`.
pub fn generate_bound_token(signing_key: PublicKey) -> String {
    bind_token(&hex::encode(generate_random_bytes::<{ BOUND_TOKEN_PREFIX_BYTES / 2 }>()), signing_key)
}

/// Returns whether `token` comes from [`generate_bound_token`] with `signing_key`.
pub(crate) fn is_bound_token(token: &str, signing_key: PublicKey) -> bool {
    token.get(..BOUND_TOKEN_PREFIX_BYTES).is_some_and(|prefix| bind_token(prefix, signing_key) == token)
}

fn bind_token(prefix: &str, signing_key: PublicKey) -> String {
    let digest = Digest::compute(&[b"sinbrook token 1", &signing_key.0, prefix.as_bytes()]);
    format!("{prefix}{}", hex::encode(&digest.0[..4]))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use sinbrook_protocol::Signer;

    use super::*;
    use crate::DirectoryError;
    use crate::initialization::initialize_data_directory;

    fn build_config() -> Config {
        Config::new("Bakery", "eur", "127.0.0.1:2001".parse().unwrap())
    }

    #[test]
    fn initializes_private_files_once() {
        let directory = tempfile::tempdir().unwrap();
        let config = build_config();
        let public_key = initialize_data_directory(directory.path(), &config, true).unwrap().public_key;

        assert_eq!(Config::load(directory.path()).unwrap(), config);
        assert_eq!(Some(load_identity(directory.path()).unwrap().get_public_key()), public_key);
        for file_name in [CONFIG_FILE_NAME, IDENTITY_FILE_NAME] {
            assert_eq!(fs::metadata(directory.path().join(file_name)).unwrap().permissions().mode() & 0o777, 0o600);
        }
        let result = initialize_data_directory(directory.path(), &config, true);
        assert!(matches!(result, Err(DirectoryError::Config(ConfigError::AlreadyInitialized(_)))));
    }

    #[test]
    fn keeps_an_existing_key() {
        let directory = tempfile::tempdir().unwrap();
        let public_key = initialize_data_directory(directory.path(), &build_config(), true).unwrap().public_key;
        fs::remove_file(directory.path().join(CONFIG_FILE_NAME)).unwrap();
        assert_eq!(initialize_data_directory(directory.path(), &build_config(), true).unwrap().public_key, public_key);
    }

    #[test]
    fn names_the_invalid_setting() {
        for (config, expected) in [
            (Config { currency: "EURO".into(), ..build_config() }, "currency"),
            (Config { relay: true, ..build_config() }, "listen_address"),
            (Config { name: " ".into(), ..build_config() }, "name"),
            (Config { api_token: String::new(), ..build_config() }, "api_token"),
            (Config { advertised_address: Some("bakery.example".into()), ..build_config() }, "host:port"),
        ] {
            assert!(config.validate().unwrap_err().contains(expected), "{expected}");
        }
    }
}
