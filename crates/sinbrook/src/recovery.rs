//! The commands for the recovery record that partners store.

use std::io::Write;
use std::net::SocketAddr;
use std::path::PathBuf;

use clap::{Args, Subcommand};
use serde_json::{Value, json};
use sinbrook_client::Client;
use sinbrook_client::api::{BackupStatus, Phrase, Recovery, RecoveryState};
use sinbrook_service::own_key::read_phrase_offline;
use sinbrook_service::recover::FoundRecord;
use sinbrook_store::config::IDENTITY_FILE_NAME;
use sinbrook_store::phrase::RecoveryPhrase;

use crate::action::{ActionArguments, block_on};
use crate::phrase::{PHRASE_VARIABLE, ask_phrase, format_phrase};
use crate::terminal::Stdout;

#[derive(Subcommand)]
pub enum Command {
    /// Show which partners store the recovery record, and when they last did
    Recovery {
        /// Store the latest entries now, instead of within three seconds
        #[arg(long)]
        store: bool,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Print the 24 words with which a new computer recovers this firm
    RecoveryPhrase(ActionArguments),
    /// Create this firm's data directory again from its recovery phrase and one trading partner
    ///
    /// The phrase is read from SINBROOK_RECOVERY_PHRASE or from standard input, unless the directory has identity.key.
    Recover(RecoverArguments),
    /// Return the trustlines that have a future date to today, after both firms' clocks were ahead. Both must run it
    ConfirmDate {
        /// Today's date in UTC, from a source other than the node's clock
        today: jiff::civil::Date,
        #[command(flatten)]
        action: ActionArguments,
    },
}

#[derive(Args)]
pub struct RecoverArguments {
    /// The address of any trading partner, as its `sinbrook addresses` shows it
    #[arg(long, value_name = "ADDRESS")]
    partner: String,
    /// The directory to create
    #[arg(long, env = "SINBROOK_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: PathBuf,
    /// Where to accept peers [default: as before]
    #[arg(long, value_name = "IP:PORT")]
    listen_address: Option<SocketAddr>,
    /// The address that peers dial [default: as before]
    #[arg(long, value_name = "HOST:PORT")]
    advertised_address: Option<String>,
    /// Accept no inbound connections
    #[arg(long, conflicts_with_all = ["listen_address", "advertised_address"])]
    no_listen: bool,
    /// Where to serve the HTTP API [default: as before]
    #[arg(long, value_name = "IP:PORT")]
    api_address: Option<SocketAddr>,
    /// Take each log from the other firm, not from the record. This ends a conflict of logs in its favour
    #[arg(long)]
    without_logs: bool,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Recovery { store, action } => {
            let client = action.connection.connect()?;
            let recovery: Recovery =
                if store { client.post("/v1/recovery/store", &()) } else { client.get("/v1/recovery", &[]) }?;
            let mut lines = vec![format!("Record  {}", summarize_recovery(&recovery))];
            for holder in &recovery.holders {
                let time = holder.stored_at.map_or("has nothing yet".into(), |time| format!("stored at {time:.0}"));
                let state = if holder.current { "up to date" } else { "offline or behind" };
                let quota = if holder.log_quota_used { "; no room for further entries" } else { "" };
                lines.push(format!("Holder  {}: {time}, {state}{quota}", holder.peer.peer_name));
            }
            lines.extend(
                recovery.recovered_until.map(|time| format!("Lost    any setting or queued document after {time:.0}")),
            );
            lines.push(match &recovery.daily_backup {
                None => "Backup  none; set backup_directory in config.toml for a daily one".into(),
                Some(BackupStatus { error: Some(error), .. }) => format!("Backup  failed: {error}"),
                Some(BackupStatus { written_at: Some(time), .. }) => format!("Backup  written at {time:.0}"),
                Some(_) => "Backup  not written yet".into(),
            });
            lines.push(format!("Holds   {} bytes for {} partners", recovery.held_bytes, recovery.held_count));
            action.print_result(&json!(recovery), &lines.join("\n"))
        }
        Command::RecoveryPhrase(action) => {
            let offline = action.connection.get_only_data_directory().map(read_phrase_offline).transpose()?;
            let phrase: Phrase = match offline.flatten() {
                Some(phrase) => Phrase { recovery_phrase: phrase.to_string() },
                None => action.connection.connect()?.post("/v1/recovery/phrase", &())?,
            };
            action.print_result(&json!(phrase), &format_phrase(&phrase.recovery_phrase))
        }
        Command::ConfirmDate { today, action } => {
            action.print_receipt(action.connection.connect()?.post("/v1/confirm-date", &json!({ "today": today }))?)
        }
        Command::Recover(arguments) => recover_directory(arguments),
    }
}

/// Returns the line of `sinbrook status` about the recovery record, unless the node is of an earlier release.
pub fn describe_recovery(client: &Client) -> Option<String> {
    let response: Value = client.get("/v1/recovery", &[]).ok()?;
    Some(summarize_recovery(&serde_json::from_value(response).ok()?))
}

fn summarize_recovery(recovery: &Recovery) -> String {
    let text = match (recovery.state, recovery.stored_at) {
        (RecoveryState::WaitingForHolders, _) => "restored, and waiting for the partners that hold the record".into(),
        (RecoveryState::WaitingForOwner, _) => "restored without a record; see `sinbrook attention`".into(),
        (RecoveryState::Running, None) => "not stored with any partner yet".into(),
        (RecoveryState::Running, Some(time)) => format!("last stored with a partner at {time:.0}"),
    };
    text + if recovery.needs_phrase { "; write down `sinbrook recovery-phrase`" } else { "" }
}

fn recover_directory(arguments: RecoverArguments) -> anyhow::Result<()> {
    let data_directory = &arguments.data_directory;
    let has_key = data_directory.join(IDENTITY_FILE_NAME).exists() && std::env::var_os(PHRASE_VARIABLE).is_none();
    let phrase = if has_key { RecoveryPhrase::load(data_directory)? } else { ask_phrase()? };
    let mut record = block_on(async { Ok(FoundRecord::fetch(&phrase, &arguments.partner).await?) })?;
    record.ignores_logs = arguments.without_logs;
    record.has_new_addresses =
        arguments.no_listen || arguments.listen_address.is_some() || arguments.advertised_address.is_some();
    let config = &mut record.config;
    config.api_address = arguments.api_address.unwrap_or(config.api_address);
    config.advertised_address = arguments
        .advertised_address
        .or(arguments.listen_address.map(crate::init::get_dial_address))
        .or(config.advertised_address.take());
    config.listen_address = arguments.listen_address.or(config.listen_address);
    if arguments.no_listen {
        (config.listen_address, config.advertised_address, config.relay) = (None, None, false);
    }
    let config = record.write_directory(data_directory)?;
    writeln!(
        Stdout,
        "Recovered the key and the settings of {}. Check the addresses and take the API tokens in config.toml.\n\
         Make sure that its previous node is stopped, then run: sinbrook run --data-directory {}\n\
         It fetches everything else from its partners, and then resumes by itself. `sinbrook recovery` shows how far it is.",
        config.name,
        data_directory.display()
    )?;
    Ok(())
}
