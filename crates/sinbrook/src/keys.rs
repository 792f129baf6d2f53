//! The commands for a stolen or lost key.

use clap::Subcommand;
use serde_json::json;
use sinbrook_client::api::{NewKey, OwnKeys};
use sinbrook_protocol::{PublicKey, TrustlineId};
use sinbrook_service::own_key::replace_key_offline;
use sinbrook_store::DirectoryError;
use sinbrook_store::database::StoreError;

use crate::action::{ActionArguments, PeerArguments, ask_confirmation, find_trustline, send_with_question};
use crate::phrase::{NEW_KEY_ADVICE, print_phrase};

#[derive(Subcommand)]
pub enum Command {
    /// Refuse all further entries of another firm's key, as after a theft
    Block {
        #[command(flatten)]
        peer: PeerArguments,
        /// Why the key is blocked
        #[arg(long)]
        note: Option<String>,
    },
    /// Accept a blocked key again, with the documents that it has queued, or accept unproven invoices
    Unblock(PeerArguments),
    /// Show this firm's public keys
    Key(ActionArguments),
    /// Replace this firm's key and API tokens. Each trading partner must then approve the new key
    ReplaceKey {
        /// The firm's first public key, if any of its private keys is lost. The node must be stopped or new
        #[arg(long, value_name = "KEY", requires = "data_directory")]
        lost_key: Option<PublicKey>,
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Continue a trustline with another firm's new key, and refuse its previous one
    ApproveKey {
        /// The other firm: its account code, its name, the trustline's id, or its first public key
        peer: String,
        /// The new key, as that firm has confirmed it in person or by telephone
        signing_key: PublicKey,
        #[command(flatten)]
        action: ActionArguments,
    },
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Block { peer, note } => {
            let (client, id) = peer.connect()?;
            let response = client.put(&format!("/v1/trustlines/{id}/block"), &json!({"note": note}))?;
            let text = "The key is blocked. Set-offs that have started still finish. Ask the firm for its new key, and \
                        run `sinbrook approve-key`.";
            peer.action.print_result(&response, text)
        }
        Command::Unblock(peer) => {
            let (client, id) = peer.connect()?;
            client.delete(&format!("/v1/trustlines/{id}/block"))?;
            peer.action.print_result(&json!({"trustline_id": id}), "The other firm's entries are accepted again.")
        }
        Command::Key(action) => {
            let keys: OwnKeys = action.connection.connect()?.get("/v1/key", &[])?;
            action.print_result(
                &json!(keys),
                &format!("First key    {}\nCurrent key  {}", keys.public_key, keys.signing_key),
            )
        }
        Command::ReplaceKey { lost_key, yes, action } => {
            if !yes {
                eprintln!(
                    "Every trustline stops until the other firm has approved the new key. This cannot be undone."
                );
                ask_confirmation("Replace the key?", "nothing was replaced")?;
            }
            let new_key = replace_key(lost_key, &action)?;
            let text = format!(
                "The new key is {}\nGive it to each trading partner in person or by telephone, for `sinbrook \
                 approve-key`.\nconfig.toml has new API tokens, and unused invitations are revoked. Make a new backup.\n{}",
                new_key.signing_key,
                crate::phrase::format_phrase(&new_key.recovery_phrase)
            );
            print_phrase(&if action.json { format!("{:#}", json!(new_key)) } else { text }, NEW_KEY_ADVICE)
        }
        Command::ApproveKey { peer, signing_key, action } => {
            let (client, peer_key) = (action.connection.connect()?, peer.parse().ok());
            let id = match peer_key {
                Some(key) => TrustlineId::from_keys(client.get::<OwnKeys>("/v1/key", &[])?.public_key, key),
                None => find_trustline(&client, &peer)?,
            };
            let request = json!({"signing_key": signing_key, "peer_key": peer_key});
            let put = |ask| client.put(&format!("/v1/trustlines/{id}/signing-key?ask={ask}"), &request);
            let response = send_with_question(false, put)??;
            action.print_result(&response, "The key is approved. See `sinbrook connections`, and make a new backup.")
        }
    }
}

/// Changes the files of a stopped node, or else asks the running one.
fn replace_key(lost_key: Option<PublicKey>, action: &ActionArguments) -> anyhow::Result<NewKey> {
    if let Some(data_directory) = action.connection.get_only_data_directory() {
        match replace_key_offline(data_directory, lost_key) {
            Err(DirectoryError::Store(StoreError::InUse(_))) if lost_key.is_none() => {}
            result => return Ok(result?),
        }
    }
    let client = action.connection.connect()?;
    let keys: OwnKeys = client.get("/v1/key", &[])?;
    Ok(client.post("/v1/key/replace", &json!({"replaced_key": keys.signing_key}))?)
}
