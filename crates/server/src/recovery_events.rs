//! Applies the settings that the core has taken back from the holders of the recovery record.

use std::time::Duration;

use sinbrook_engine::event_loop::RecoveryEvent;
use sinbrook_engine::profile::announce_profile;
use sinbrook_engine::settings_store::SettingsWriter;
use sinbrook_protocol::Node;
use sinbrook_store::config::ConfigError;
use sinbrook_store::database::Reader;
use sinbrook_store::local_settings::LocalSettings;
use sinbrook_store::peer_list::PeerList;
use tokio::sync::mpsc::UnboundedReceiver;

use crate::api::AppState;

const RETRY_DELAY: Duration = Duration::from_secs(1);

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
    let reload = move |writer: &mut SettingsWriter| {
        let read_settings = |reader: Reader| Ok((LocalSettings::read(&reader)?, PeerList::read(&reader)?));
        let (local_settings, peer_list) = Reader::open(&data_directory)
            .and_then(read_settings)
            .map_err(|error| ConfigError::Invalid { path: data_directory.to_path_buf(), message: error.to_string() })?;
        writer.replace_settings(local_settings);
        peers.merge_addresses(peer_list);
        Ok(())
    };
    state.local_settings.run_exclusively(reload).await
}
