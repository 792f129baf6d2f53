//! Creates a firm's data directory from its recovery phrase and the address of one partner.

use std::path::Path;

use sinbrook_engine::peer::fetch_locator;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_platform::files::{attach_path, create_private_directory, write_private_file};
use sinbrook_protocol::recovery::{IGNORED_LOGS_KEY, Locator, OLD_LOCATOR_KEY, RecoveryKey};
use sinbrook_protocol::storage::{Record, Write, WriteBatch};
use sinbrook_protocol::{PublicKey, Signer};
use sinbrook_reports::create_books;
use sinbrook_store::DirectoryError;
use sinbrook_store::config::{
    CONFIG_FILE_NAME, Config, ConfigError, IDENTITY_FILE_NAME, generate_bound_token, load_identity,
};
use sinbrook_store::config_merge::{ConfigStamps, mark_config_as_old};
use sinbrook_store::database::{self, Reader, Store};
use sinbrook_store::peer_list::PeerRecord;
use sinbrook_store::phrase::RecoveryPhrase;

use crate::recovery::Bootstrap;

/// What one partner has returned.
pub struct FoundRecord {
    /// The firm's settings, with new API tokens. The caller may change the addresses.
    pub config: Config,
    /// The logs come only from the other ends of the trustlines.
    pub ignores_logs: bool,
    /// The owner has given the addresses for peers, so they prevail over later ones of the holders.
    pub has_new_addresses: bool,
    /// The settings as the partner has them, which may be old.
    found_config: (Config, ConfigStamps),
    key_text: String,
    signing_key: PublicKey,
    locator: Locator,
    partner: (PublicKey, String),
}

impl FoundRecord {
    /// Asks the partner at `address` for the locator of the firm with `phrase`.
    pub async fn fetch(phrase: &RecoveryPhrase, address: &str) -> Result<Self, DirectoryError> {
        let identity = phrase.to_identity();
        let answer = fetch_locator(&identity, address).await;
        let (partner_key, bytes) = answer.map_err(|error| DirectoryError::Unreachable(address.into(), error))?;
        let locator = bytes.and_then(|bytes| RecoveryKey::new(&identity).open_locator(&bytes));
        let bootstrap = locator.as_ref().and_then(|locator| serde_json::from_str(&locator.bootstrap).ok());
        let (locator, Bootstrap { key_text, config, stamps }) =
            locator.zip(bootstrap).ok_or(DirectoryError::NoRecord(address.into()))?;
        let signing_key = identity.get_signing_key();
        let [api_token, read_only_api_token] = [(); 2].map(|()| generate_bound_token(signing_key));
        let config = Config { api_token, read_only_api_token, ..config };
        Ok(Self {
            found_config: (config.clone(), stamps),
            config,
            ignores_logs: false,
            has_new_addresses: false,
            key_text,
            signing_key,
            locator,
            partner: (partner_key, address.into()),
        })
    }

    /// Writes `data_directory`, which keeps a `config.toml` that it has. The node then fetches the rest from its holders.
    /// A repeat completes an interrupted call.
    pub fn write_directory(mut self, data_directory: &Path) -> Result<Config, DirectoryError> {
        let path = data_directory.join(CONFIG_FILE_NAME);
        self.config.validate().map_err(|message| ConfigError::Invalid { path: path.clone(), message })?;
        create_private_directory(data_directory)?;
        let lock = database::lock_directory(data_directory)?;
        if database::has_ledger(data_directory) && !Reader::open(data_directory)?.read_trustlines()?.is_empty() {
            return Err(DirectoryError::Occupied("a ledger with trustlines"));
        }
        match load_identity(data_directory) {
            Ok(identity) if identity.get_signing_key() == self.signing_key => {}
            Err(ConfigError::MissingKey(_)) => write_private_file(data_directory, IDENTITY_FILE_NAME, &self.key_text)?,
            _ => return Err(DirectoryError::Occupied("another key")),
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
        writes.push(Write::Record(Record { key: OLD_LOCATOR_KEY.into(), ..marker.clone() }.into()));
        writes.extend(self.ignores_logs.then(|| Write::Record(marker.into())));
        let mut store = Store::open_locked(data_directory, lock)?;
        store.commit(WriteBatch { writes })?;
        create_books(data_directory).map_err(attach_path(data_directory))?;
        if !path.exists() {
            let edited_keys = if self.has_new_addresses { &["listen_address", "advertised_address"][..] } else { &[] };
            mark_config_as_old(data_directory, &self.found_config.0, &self.found_config.1, edited_keys)?;
            self.config.save(data_directory)?;
        }
        Ok(Config::load(data_directory)?)
    }
}
