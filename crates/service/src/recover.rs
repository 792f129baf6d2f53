//! Creates a firm's data directory from its recovery phrase and the address of one partner.

use std::io;
use std::path::Path;

use sinbrook_engine::peer::fetch_locator;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::files::{FileError, attach_path, create_private_directory, write_private_file};
use sinbrook_protocol::recovery::{IGNORED_LOGS_KEY, Locator, RecoveryKey};
use sinbrook_protocol::storage::{Record, Write, WriteBatch};
use sinbrook_protocol::{PublicKey, Signer};
use sinbrook_reports::create_books;
use sinbrook_store::config::{
    CONFIG_FILE_NAME, Config, ConfigError, IDENTITY_FILE_NAME, generate_bound_token, load_identity,
};
use sinbrook_store::database::{self, Reader, Store, StoreError};
use sinbrook_store::peer_list::PeerRecord;
use sinbrook_store::phrase::RecoveryPhrase;

use crate::recovery::Bootstrap;

/// Why a data directory is not recovered.
#[derive(Debug, thiserror::Error)]
pub enum RecoverError {
    /// The partner at this address has not answered.
    #[error("cannot ask the node at {0}, which must be running and newer than release 0.4.0: {1}")]
    Unreachable(String, io::Error),
    /// The partner at this address has nothing for the phrase.
    #[error(
        "the node at {0} has no recovery record for this phrase, or has blocked its key; check that the phrase is that \
         of the current key, or try another trading partner"
    )]
    NoRecord(String),
    /// The directory has data that a recovery would replace.
    #[error("the directory has {0}; recover into a new directory")]
    Occupied(&'static str),
    /// A setting is invalid.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A file cannot be written.
    #[error(transparent)]
    File(#[from] FileError),
    /// The ledger cannot be written.
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// What one partner has returned.
pub struct FoundRecord {
    /// The firm's settings, with new API tokens. The caller may change the addresses.
    pub config: Config,
    /// The logs come only from the other ends of the trustlines.
    pub ignores_logs: bool,
    key_text: String,
    signing_key: PublicKey,
    locator: Locator,
    partner: (PublicKey, String),
}

impl FoundRecord {
    /// Asks the partner at `address` for the locator of the firm with `phrase`.
    pub async fn fetch(phrase: &RecoveryPhrase, address: &str) -> Result<Self, RecoverError> {
        let identity = phrase.to_identity();
        let answer = fetch_locator(&identity, address).await;
        let (partner_key, bytes) = answer.map_err(|error| RecoverError::Unreachable(address.into(), error))?;
        let locator = bytes.and_then(|bytes| RecoveryKey::new(&identity).open_locator(&bytes));
        let bootstrap = locator.as_ref().and_then(|locator| serde_json::from_str(&locator.bootstrap).ok());
        let (locator, Bootstrap { key_text, config }) =
            locator.zip(bootstrap).ok_or(RecoverError::NoRecord(address.into()))?;
        let signing_key = identity.get_signing_key();
        let [api_token, read_only_api_token] = [(); 2].map(|()| generate_bound_token(signing_key));
        let config = Config { api_token, read_only_api_token, ..config };
        Ok(Self { config, ignores_logs: false, key_text, signing_key, locator, partner: (partner_key, address.into()) })
    }

    /// Writes `data_directory`, which keeps a `config.toml` that it has. The node then fetches the rest from its holders.
    /// A repeat completes an interrupted call.
    pub fn write_directory(mut self, data_directory: &Path) -> Result<Config, RecoverError> {
        let path = data_directory.join(CONFIG_FILE_NAME);
        self.config.validate().map_err(|message| ConfigError::Invalid { path: path.clone(), message })?;
        create_private_directory(data_directory)?;
        let lock = database::lock_directory(data_directory)?;
        if database::has_ledger(data_directory) && !Reader::open(data_directory)?.read_trustlines()?.is_empty() {
            return Err(RecoverError::Occupied("a ledger with trustlines"));
        }
        match load_identity(data_directory) {
            Ok(identity) if identity.get_signing_key() == self.signing_key => {}
            Err(ConfigError::MissingKey(_)) => write_private_file(data_directory, IDENTITY_FILE_NAME, &self.key_text)?,
            _ => return Err(RecoverError::Occupied("another key")),
        }
        let (partner_key, address) = self.partner;
        let holders = self.locator.holders.iter_mut().filter(|(key, _)| *key == partner_key);
        holders.for_each(|(_, old_address)| *old_address = Some(address.clone()));
        let mut writes = database::list_seed_writes(self.locator);
        // The partner may know a later list of holders than the one that it has returned.
        let (key, value) =
            PeerRecord { given_address: Some(address), ..PeerRecord::default() }.encode_addresses(partner_key);
        writes.push(Write::Record(Record { key, stamp: read_wall_clock(), value }.into()));
        let marker = Record { key: IGNORED_LOGS_KEY.into(), stamp: read_wall_clock(), value: Some(Vec::new()) };
        writes.extend(self.ignores_logs.then(|| Write::Record(marker.into())));
        let mut store = Store::open_locked(data_directory, lock)?;
        store.commit(WriteBatch { writes })?;
        create_books(data_directory).map_err(attach_path(data_directory))?;
        if !path.exists() {
            self.config.save(data_directory)?;
        }
        Ok(Config::load(data_directory)?)
    }
}
