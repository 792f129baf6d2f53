//! The commands that show the node and its trustlines, and that change a trustline.

use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::{Value, json};
use sinbrook_node::api::status::Status;
use sinbrook_protocol::Amount;

use crate::action::{ActionArguments, PeerArguments};
use crate::listing::ListArguments;

#[derive(Subcommand)]
pub enum Command {
    /// Show the node's totals
    Status(ActionArguments),
    /// List the trustlines. A positive balance is owed to this firm
    Trustlines {
        /// A part of the peer's name or account code
        #[arg(long)]
        search: Option<String>,
        #[command(flatten)]
        list: ListArguments,
    },
    /// Change this firm's limits on a trustline. An omitted one stays as it is
    #[command(mut_group("Limits", |group| group.required(true)))]
    Limit {
        #[command(flatten)]
        peer: PeerArguments,
        #[command(flatten)]
        limits: Limits,
    },
    /// Set a trustline's account code
    Account {
        #[command(flatten)]
        peer: PeerArguments,
        /// The peer's code in this firm's accounting system. Without it, the code is removed
        account_code: Option<String>,
    },
    /// Close a trustline. Invoices stop; payments, credit notes and, unless `set-off` stops them, set-offs continue
    Close(PeerArguments),
    /// Reopen this firm's side of a trustline, with the terms that it had
    Reopen(PeerArguments),
    /// Note that a firm is gone for good. No new loop uses its trustline, and it blocks no export
    ///
    /// Until you `close` the trustline, invoices from that firm are still set off bilaterally.
    WriteOff {
        #[command(flatten)]
        peer: PeerArguments,
        /// Why it is written off
        #[arg(long)]
        note: Option<String>,
        /// Remove the write-off
        #[arg(long, conflicts_with = "note")]
        undo: bool,
    },
    /// List the lifts that changed only one of this firm's two trustlines
    Splits(ListArguments),
}

/// One firm's terms on a trustline.
#[derive(Args, Serialize)]
pub struct Limits {
    /// The most that the other firm may owe this one
    #[arg(long, value_name = "AMOUNT")]
    granted_limit: Option<Amount>,
    /// The most that this firm is willing to owe the other
    #[arg(long, value_name = "AMOUNT")]
    accepted_limit: Option<Amount>,
    /// The sum of received invoices that is approved automatically per day. It starts as the accepted limit
    #[arg(long, value_name = "AMOUNT")]
    #[serde(skip_serializing_if = "Option::is_none")]
    daily_approval_limit: Option<Amount>,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Status(action) => print_status(&action),
        Command::Trustlines { search, list } => {
            let columns = [
                "id",
                "account_code",
                "peer_name",
                "balance",
                "receivable_limit",
                "payable_limit",
                "open",
                "synced",
                "closed_by",
                "clearing/state",
                "clearing/until",
            ];
            list.print_list("/v1/trustlines", &json!({"search": search}), &columns)
        }
        Command::Limit { peer, limits } => {
            let (client, id) = peer.connect()?;
            peer.action.print_receipt(client.put(&format!("/v1/trustlines/{id}/limits"), &limits)?)
        }
        Command::Account { peer, account_code } => {
            let (client, id) = peer.connect()?;
            let request = json!({"account_code": account_code});
            let text = account_code
                .map_or("The account code is removed.".into(), |code| format!("The account code is {code}."));
            peer.action.print_result(&client.put(&format!("/v1/trustlines/{id}/account-code"), &request)?, &text)
        }
        Command::Close(peer) => peer.post_action("close"),
        Command::Reopen(peer) => peer.post_action("reopen"),
        Command::WriteOff { peer, note, undo } => {
            let (client, id) = peer.connect()?;
            let path = format!("/v1/trustlines/{id}/write-off");
            if undo {
                client.delete(&path)?;
                return peer.action.print_result(&json!({}), "The write-off is removed.");
            }
            let text = "Written off at this node: no new loop uses the trustline. Its balance stays as it is. \
                        Until you close it, invoices from that firm are still set off bilaterally.";
            peer.action.print_result(&client.put(&path, &json!({"note": note}))?, text)
        }
        Command::Splits(list) => {
            list.print_list("/v1/splits", &(), &["detected_at", "net_change", "counterparty", "lift_id"])
        }
    }
}

fn print_status(action: &ActionArguments) -> anyhow::Result<()> {
    let response: Value = action.connection.connect()?.get("/v1/status", &[])?;
    let status: Status = serde_json::from_value(response.clone())?;
    let lines = [
        format!("Firm        {} ({})", status.name, status.currency),
        format!("Public key  {}", status.public_key),
        format!(
            "Trustlines  {}, of which {} are open and {} in sync",
            status.trustline_count, status.open_count, status.synced_count
        ),
        format!("Receivable  {}", status.totals.receivable),
        format!("Payable     {}", status.totals.payable),
        format!(
            "Unfinished  set-offs of {} receivable and {} payable await the other firm",
            status.totals.receivable_awaiting_peer, status.totals.payable_awaiting_peer
        ),
        format!("Written off {} (trustlines: {})", status.totals.written_off, status.written_off_count),
        format!("Queued      {} documents", status.pending_count),
        format!("Clearing    {}", if status.clearing { "on" } else { "off" }),
    ];
    action.print_result(&response, &lines.join("\n"))
}
