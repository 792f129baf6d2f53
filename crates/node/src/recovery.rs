//! The node's side of the recovery record: it applies the settings that the core has taken back from the holders.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::Node;
use sinbrook_protocol::recovery::{MAX_HOLDER_COUNT, RecoveryOptions};
use tokio::sync::mpsc::UnboundedReceiver;

use crate::api::AppState;
use crate::calendar::read_wall_clock;
use crate::config::{Config, ConfigError};
use crate::contacts::{ContactWriter, Contacts};
use crate::engine::RecoveryEvent;
use crate::profile::announce_profile;
use crate::store::Reader;
use crate::transport::PeerList;

/// Running peers dial within a minute. This also covers one that is switched off overnight.
const RECOVERY_DURATION: Duration = Duration::from_hours(24);
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// The files of a data directory besides the ledger, as every partner stores them in the encrypted locator.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bootstrap {
    /// The text of `identity.key`.
    pub key_text: String,
    /// The settings, with empty tokens.
    pub config: Config,
}

/// Returns the options of a node with `config`, whose `identity.key` has `key_text`.
pub(crate) fn build_recovery_options(config: &Config, key_text: String) -> RecoveryOptions {
    let holder_count = config.recovery_holder_count.unwrap_or(MAX_HOLDER_COUNT);
    let config = Config { api_token: String::new(), read_only_api_token: String::new(), ..config.clone() };
    let bootstrap = serde_json::to_string(&Bootstrap { key_text, config }).expect("the settings have no map");
    RecoveryOptions { holder_count, bootstrap }
}

/// Returns whether a peer may still dial with a trustline that `node` has lost and no holder has returned.
pub(crate) fn may_lack_trustlines(node: &Node) -> bool {
    node.is_restored() || node.get_confirmed_at().is_some_and(|time| read_wall_clock() < time + RECOVERY_DURATION)
}

/// Acts on the engine's `events` until the node stops.
pub(crate) async fn follow_recovery(state: AppState, mut events: UnboundedReceiver<RecoveryEvent>) {
    let mut profile_task: Option<tokio::task::JoinHandle<()>> = None;
    while let Some(event) = events.recv().await {
        if event == RecoveryEvent::SettingsRecovered {
            // The node compares no log meanwhile, because the settings may forbid that.
            while let Err(error) = reload_settings(&state).await {
                tracing::warn!("cannot apply the settings of the recovery record: {error}");
                tokio::time::sleep(RETRY_DELAY).await;
            }
            state.apply_settings().await;
            state.engine.update(Node::handle_settings_applied).await;
            tokio::spawn(state.endpoint.clone().resume_invitations());
        }
        let task = tokio::spawn(announce_profile(state.engine.clone(), state.config.get_profile(), true));
        profile_task.replace(task).inspect(|previous| previous.abort());
    }
}

async fn reload_settings(state: &AppState) -> Result<(), ConfigError> {
    let (data_directory, peers) = (state.data_directory.clone(), state.peers.clone());
    let reload = move |writer: &mut ContactWriter| {
        let read_settings = |reader: Reader| Ok((Contacts::read(&reader)?, PeerList::read(&reader)?));
        let (contacts, peer_list) = Reader::open(&data_directory)
            .and_then(read_settings)
            .map_err(|error| ConfigError::Invalid { path: data_directory.to_path_buf(), message: error.to_string() })?;
        writer.replace_contacts(contacts);
        peers.merge_addresses(peer_list);
        Ok(())
    };
    state.contacts.run_exclusively(reload).await
}
