//! What the node adds to the core's recovery record.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::Node;
use sinbrook_protocol::recovery::{MAX_HOLDER_COUNT, RecoveryOptions};
use sinbrook_store::config::Config;

/// Running peers dial within a minute. This also covers one that is switched off overnight.
const RECOVERY_DURATION: Duration = Duration::from_hours(24);

/// The files of a data directory besides the ledger, as every partner stores them in the encrypted locator.
#[derive(Serialize, Deserialize)]
pub(crate) struct Bootstrap {
    /// The text of `identity.key`.
    pub key_text: String,
    /// The settings, with empty tokens.
    pub config: Config,
}

/// Returns the options of a node with `config`, whose `identity.key` has `key_text`.
pub fn build_recovery_options(config: &Config, key_text: String) -> RecoveryOptions {
    let holder_count = config.recovery_holder_count.unwrap_or(MAX_HOLDER_COUNT);
    let config = Config { api_token: String::new(), read_only_api_token: String::new(), ..config.clone() };
    let bootstrap = serde_json::to_string(&Bootstrap { key_text, config }).expect("the settings have no map");
    RecoveryOptions { holder_count, bootstrap }
}

/// Returns whether a peer may still dial with a trustline that `node` has lost and no holder has returned.
pub fn may_lack_trustlines(node: &Node) -> bool {
    node.is_restored() || node.get_confirmed_at().is_some_and(|time| read_wall_clock() < time + RECOVERY_DURATION)
}
