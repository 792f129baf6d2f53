//! The recovery record at the firm's partners, and the phrase that opens it.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_client::api::{Holder, Phrase, Recovery, RecoveryState};
use sinbrook_engine::event_loop::RecoveryEvent;
use sinbrook_engine::settings_store::SettingsWriter;
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::recovery::{HolderStatus, MAX_HOLDER_COUNT, RecoveryOptions};
use sinbrook_protocol::{Node, Signer, TrustlineId};
use sinbrook_store::config::{Config, ConfigError};
use sinbrook_store::config_merge::{ConfigStamps, has_later_config, read_config_stamps};
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::LocalSettings;
use sinbrook_store::peer_list::PeerList;
use sinbrook_store::phrase::RecoveryPhrase;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::links::build_peer_reference;
use crate::own_side::announce_profile;
use crate::{Service, ServiceError};

const STORE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The files of a data directory besides the ledger, as every partner stores them in the encrypted locator.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bootstrap {
    /// The text of `identity.key`.
    pub key_text: String,
    /// The settings, with empty tokens.
    pub config: Config,
    /// When each of them was edited. Release 0.5.0 has none.
    #[serde(default)]
    pub stamps: ConfigStamps,
}

/// Returns the options of a node with `config`, whose `identity.key` has `key_text`.
pub fn build_recovery_options(data_directory: &Path, config: &Config, key_text: String) -> RecoveryOptions {
    let holder_count = config.recovery_holder_count.unwrap_or(MAX_HOLDER_COUNT);
    let config = Config { api_token: String::new(), read_only_api_token: String::new(), ..config.clone() };
    let bootstrap = serde_json::to_string(&Bootstrap { key_text, config, stamps: read_config_stamps(data_directory) })
        .expect("every map key is a string");
    RecoveryOptions { holder_count, bootstrap }
}

impl Service {
    /// Returns how far the firm could recover from the loss of its disk.
    pub async fn get_recovery(&self) -> Recovery {
        let (own_key, local_settings) = (self.identity.get_public_key(), self.local_settings.get());
        let daily_backup = self.backup_status.borrow().clone();
        let describe_recovery = move |node: &Node| {
            let (status, (held_count, held_bytes)) = (node.get_recovery_status(), node.count_held_records());
            let describe_holder = |holder: &HolderStatus| {
                let link = node.find_link(TrustlineId::from_keys(own_key, holder.peer_key))?;
                Some(Holder {
                    peer: build_peer_reference(&node.get_trustline(link), &local_settings),
                    stored_at: holder.stored_at.map(to_timestamp),
                    current: holder.is_current,
                    log_quota_used: holder.is_log_quota_used,
                })
            };
            Recovery {
                state: match (node.is_restored(), status.is_waiting) {
                    (false, _) => RecoveryState::Running,
                    (true, true) => RecoveryState::WaitingForHolders,
                    (true, false) => RecoveryState::WaitingForOwner,
                },
                stored_at: status.holders.iter().filter_map(|holder| holder.stored_at).max().map(to_timestamp),
                holders: status.holders.iter().filter_map(describe_holder).collect(),
                recovered_until: status.recovered_until.map(to_timestamp),
                needs_phrase: local_settings.needs_phrase,
                daily_backup,
                held_count,
                held_bytes,
            }
        };
        self.engine.read(describe_recovery).await
    }

    /// Returns once the connected holders have the whole record, or after [`STORE_TIMEOUT`].
    pub async fn store_record(&self) -> Recovery {
        self.engine.flush().await;
        self.engine.upload_record(true, STORE_TIMEOUT).await;
        self.get_recovery().await
    }

    /// Returns the recovery phrase, and records that the owner has it.
    pub async fn read_phrase(&self) -> Result<Phrase, ServiceError> {
        let data_directory = self.data_directory.clone();
        // A key replacement refuses the change, so a replaced token never gets the new phrase.
        let read_phrase = move |local_settings: &mut LocalSettings| {
            local_settings.needs_phrase = false;
            Ok(Phrase { recovery_phrase: RecoveryPhrase::load(&data_directory)?.to_string() })
        };
        self.local_settings.update(read_phrase).await
    }

    /// Acts on the engine's `events` until the node stops. With `must_catch_up`, the first announcement of the profile
    /// waits for every log.
    pub(crate) async fn follow_recovery(
        self: Arc<Self>,
        mut events: UnboundedReceiver<RecoveryEvent>,
        must_catch_up: bool,
    ) {
        let spawn_announcement = |must_catch_up| {
            let service = self.clone();
            tokio::spawn(async move {
                // The profile of a thief must not outlast the approval of the new key.
                if service.identity.get_signing_key() == service.identity.get_public_key() {
                    service.wait_for_end_of_restore().await;
                }
                announce_profile(service.engine.clone(), service.config.get_profile(), must_catch_up).await;
            })
        };
        let mut profile_task = spawn_announcement(must_catch_up);
        while let Some(event) = events.recv().await {
            profile_task.abort();
            if event == RecoveryEvent::SettingsRecovered {
                // The node compares no log meanwhile, because the settings may forbid that.
                let old_source = self.get_firm_view().source;
                let has_later_config = loop {
                    match self.reload_settings().await {
                        Ok(has_later_config) => break has_later_config,
                        Err(error) => tracing::warn!("cannot apply the settings of the recovery record: {error}"),
                    }
                    tokio::time::sleep(RETRY_DELAY).await;
                };
                self.engine.apply_restrictions(self.local_settings.clone()).await;
                self.follow_recovered_source(old_source).await;
                if has_later_config {
                    self.must_restart.send_replace(true);
                    return;
                }
                self.apply_schedule().await;
                self.follow_bank_details();
                self.follow_channels();
                self.engine.update(Node::handle_settings_applied).await;
                tokio::spawn(self.endpoint.clone().resume_invitations());
            }
            profile_task = spawn_announcement(true);
        }
    }

    /// Returns whether the merged settings have a later `config.toml`, which needs a restart.
    async fn reload_settings(&self) -> Result<bool, ConfigError> {
        let (data_directory, peers) = (self.data_directory.clone(), self.endpoint.peers.clone());
        let reload = move |writer: &mut SettingsWriter| {
            let read_settings = |reader: Reader| {
                Ok((
                    LocalSettings::read(&reader)?,
                    PeerList::read(&reader)?,
                    has_later_config(&data_directory, &reader)?,
                ))
            };
            let (local_settings, peer_list, has_later_config) =
                Reader::open(&data_directory).and_then(read_settings).map_err(|error| ConfigError::Invalid {
                    path: data_directory.to_path_buf(),
                    message: error.to_string(),
                })?;
            writer.replace_settings(local_settings);
            peers.merge_addresses(peer_list);
            Ok(has_later_config)
        };
        self.local_settings.run_exclusively(reload).await
    }
}
