//! `sinbrook backup` and `sinbrook restore`.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::Child;

use anyhow::Context;
use clap::{Args, Subcommand};
use serde_json::{Value, json};
use sinbrook_platform::process::spawn_cleanup_process;
use sinbrook_platform::signals::watch_unignored_stop_signals;
use sinbrook_protocol::PublicKey;
use sinbrook_service::own_key::read_phrase_offline;
use sinbrook_store::DirectoryError;
use sinbrook_store::backup::{Encryption, PendingBackup};
use sinbrook_store::phrase::RecoveryPhrase;
use sinbrook_store::restore::{Restoration, check_export_unused, mark_export_used, restore_backup};

use crate::action::block_on;
use crate::phrase::{NEW_KEY_ADVICE, format_phrase, print_phrase};
use crate::terminal::Stdout;

/// What the owner of a restored data directory must do.
pub const CONFIRMATION_NOTE: &str = "The node takes its later settings from the partners that hold its recovery record, \
    and then resumes by itself. If none has it, `sinbrook attention` says what to do.";

/// Returns what the owner of a firm that has moved, and so got `new_key`, must do.
pub fn describe_move(new_key: PublicKey) -> String {
    format!(
        "The move has replaced the firm's key, recovery phrase, tokens and logins. The new key is {new_key}\nGive it to each trading \
         partner in person or by telephone, for `sinbrook approve-key`. Their trustlines wait until then. \
         A partner that has no open port, or has moved too, also runs `sinbrook dial` with one of this firm's \
         `sinbrook addresses`."
    )
}

#[derive(Subcommand)]
pub enum Command {
    /// Write the key, the settings and the ledger to one new file, encrypted with the recovery phrase
    ///
    /// The node may be running.
    Backup {
        #[command(flatten)]
        arguments: Arguments,
        /// Write a file that restores without the recovery phrase. Whoever has it can act as the firm
        #[arg(long)]
        unencrypted: bool,
        /// Write an export of the stopped node, which moves to a host or another computer. Its restore replaces the key
        #[arg(long = "move", conflicts_with = "unencrypted")]
        is_move: bool,
    },
    /// Restore a backup into a directory that has no ledger
    ///
    /// The recovery phrase is read from SINBROOK_RECOVERY_PHRASE or from standard input, unless the directory has the key.
    Restore(Arguments),
}

#[derive(Args)]
pub struct Arguments {
    /// The backup
    file: PathBuf,
    /// The node's data directory
    #[arg(long, env = "SINBROOK_DATA_DIRECTORY", value_name = "DIR")]
    data_directory: PathBuf,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    let (text, arguments) = match command {
        Command::Backup { arguments, unencrypted, is_move } => {
            let encryption = match (is_move, unencrypted) {
                (true, _) => Encryption::ForMove,
                (_, true) => Encryption::Never,
                _ => Encryption::OncePhraseIsKnown,
            };
            let note = match (create_backup(&arguments.data_directory, &arguments.file, encryption)?, unencrypted) {
                (true, _) => "Restoring it needs the recovery phrase, which `sinbrook recovery-phrase` prints.",
                (false, true) => "It is not encrypted and has the private key, so keep it secret.",
                (false, false) => {
                    "It is not encrypted and has the private key, so keep it secret. Backups are encrypted once you have \
                     written down `sinbrook recovery-phrase`."
                }
            };
            (format!("Wrote {}. {note}", arguments.file.display()), arguments)
        }
        Command::Restore(arguments) => {
            check_export_unused(&arguments.file)?;
            let Restoration { config, notes, new_key, .. } =
                match restore_backup(&arguments.file, &arguments.data_directory, None) {
                    Err(error @ DirectoryError::NeedsPhrase) => {
                        let phrase = crate::phrase::ask_phrase().context(error)?;
                        restore_backup(&arguments.file, &arguments.data_directory, Some(phrase))?
                    }
                    result => result?,
                };
            notes.iter().for_each(|note| eprintln!("{note}"));
            let text = format!(
                "Restored {}. Make sure that its previous node is stopped, then run: sinbrook run --data-directory {}\n",
                config.name,
                arguments.data_directory.display()
            );
            if let Some(key) = new_key {
                mark_export_used(&arguments.file);
                return report_move(&arguments, text, key);
            }
            (format!("{text}It fetches everything since the backup from its peers.\n{CONFIRMATION_NOTE}"), arguments)
        }
    };
    Ok(writeln!(Stdout, "{}", if arguments.json { format!("{:#}", describe_paths(&arguments)) } else { text })?)
}

fn describe_paths(arguments: &Arguments) -> Value {
    json!({"file": arguments.file.to_string_lossy(), "data_directory": arguments.data_directory.to_string_lossy()})
}

/// Prints `text` with the `new_key` of a restored export and its phrase, and only then records that the owner has that.
fn report_move(arguments: &Arguments, text: String, new_key: PublicKey) -> anyhow::Result<()> {
    let (phrase, mut result) =
        (RecoveryPhrase::load(&arguments.data_directory)?.to_string(), describe_paths(arguments));
    (result["signing_key"], result["recovery_phrase"]) = (json!(new_key), json!(phrase));
    let text = format!("{text}{}\n{}", describe_move(new_key), format_phrase(&phrase));
    print_phrase(&if arguments.json { format!("{result:#}") } else { text }, NEW_KEY_ADVICE)?;
    Ok(read_phrase_offline(&arguments.data_directory).map(drop)?)
}

/// Writes a backup to the new file `path`, and returns whether it is encrypted. The incomplete copy has the private key, so a stop signal deletes it, and
/// another process does so after SIGKILL.
fn create_backup(data_directory: &Path, path: &Path, encryption: Encryption) -> anyhow::Result<bool> {
    let mut cleanup_process = None;
    let result = block_on(async {
        let mut temporary_directory = None;
        let write_backup = async {
            let (backup, data_directory) = (PendingBackup::create(path)?, data_directory.to_owned());
            temporary_directory = Some(backup.get_temporary_directory().to_owned());
            // A system without a shell still needs its backup.
            cleanup_process = spawn_cleanup_process(backup.get_temporary_directory()).ok();
            Ok(tokio::task::spawn_blocking(move || backup.finish(&data_directory, encryption)).await??)
        };
        tokio::select! {
            biased;
            () = watch_unignored_stop_signals()? => {}
            result = write_backup => return result,
        }
        if let Some(directory) = temporary_directory {
            // The writing thread still runs, and may create a file during the deletion.
            while std::fs::remove_dir_all(&directory)
                .is_err_and(|error| error.kind() == io::ErrorKind::DirectoryNotEmpty)
            {}
        }
        anyhow::bail!("a signal interrupted the backup")
    });
    // This closes its standard input first.
    cleanup_process.as_mut().map(Child::wait);
    result
}
