//! The command that sets where notifications go.

use clap::Subcommand;
use serde_json::json;
use sinbrook_store::local_settings::NotificationChannel;

use crate::action::ActionArguments;
use crate::listing::ListArguments;

/// An argument would show in the list of processes.
const SECRET_VARIABLE: &str = "SINBROOK_NOTIFY_SECRET";

#[derive(Subcommand)]
pub enum Command {
    /// Post JSON to a URL. SINBROOK_NOTIFY_SECRET, if it is set, is the key of the header Sinbrook-Signature
    Webhook {
        /// The URL
        url: String,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Send email through your mail server. SINBROOK_NOTIFY_SECRET has the password
    Email {
        /// The recipients' addresses, separated by commas
        to: String,
        /// smtps://HOST for TLS, or smtp://HOST for STARTTLS, each with an optional :PORT
        #[arg(long, value_name = "URL")]
        server: String,
        /// The sender's address
        #[arg(long, value_name = "ADDRESS")]
        from: String,
        /// The login at the server
        #[arg(long)]
        username: Option<String>,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// List the channels with their last delivery and error
    List(ListArguments),
    /// Delete a channel
    Off {
        /// Its kind
        #[arg(value_parser = ["webhook", "email"])]
        kind: String,
        #[command(flatten)]
        action: ActionArguments,
    },
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    let secret = std::env::var(SECRET_VARIABLE).ok();
    let (channel, action) = match command {
        Command::Webhook { url, action } => (NotificationChannel::Webhook { url, secret }, action),
        Command::Email { to, server, from, username, action } => {
            (NotificationChannel::Email { server, username, secret, from, to }, action)
        }
        Command::List(list) => {
            let columns = ["channel/kind", "channel/url", "channel/to", "delivered_at", "error"];
            return list.print_list("/v1/notifications", &(), &columns);
        }
        Command::Off { kind, action } => {
            action.connection.connect()?.delete(&format!("/v1/notifications/{kind}"))?;
            return action.print_result(&json!({}), "Deleted.");
        }
    };
    action
        .print_result(&action.connection.connect()?.put("/v1/notifications", &channel)?, "Saved: a test was delivered.")
}
