//! The commands that show the node and its trustlines, and that change a trustline.

use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::{Value, json};
use sinbrook_client::api::{SetOffShare, Status, Trustline};
use sinbrook_protocol::Amount;
use sinbrook_reports::accounts::{DebtAccount, StatementSummary};

use crate::action::{ActionArguments, PeerArguments};
use crate::listing::{ListArguments, format_cell};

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
    /// Show one trustline, and why its balance is more than its clearable amount
    Trustline(PeerArguments),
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
                "provisional",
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
        Command::Trustline(peer) => print_trustline(&peer),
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

fn print_trustline(peer: &PeerArguments) -> anyhow::Result<()> {
    let (client, id) = peer.connect()?;
    let response: Value = client.get(&format!("/v1/trustlines/{id}"), &[])?;
    let Trustline { peer_name, balance, provisional, cut_off, clearing, receivables, payables, .. } =
        serde_json::from_value(response.clone())?;
    let mut lines =
        vec![format!("Firm        {peer_name}"), format!("Balance     {balance} (positive: owed to this firm)")];
    if provisional != Amount::ZERO {
        let end = cut_off.map(|time| format!(", and final from {time:.0}")).unwrap_or_default();
        lines.push(format!("Provisional {provisional} is deducted{end}"));
    }
    lines.extend(clearing.map(|clearing| format!("Clearing    {}", clearing.message)));
    for (title, account) in [("Receivables", receivables), ("Payables", payables)] {
        lines.push(format!("\n{title}"));
        lines.extend(describe_account(account).into_iter().map(|(label, text)| format!("  {label:<13} {text}")));
    }
    peer.action.print_result(&response, &lines.join("\n"))
}

/// Returns the labelled lines about `account`, without those that say nothing.
fn describe_account(account: DebtAccount) -> Vec<(&'static str, String)> {
    let DebtAccount { debt, clearable, set_off, paid_twice, .. } = account;
    let posted = account.posted_through.map(|day| format!(", posted through {day}")).unwrap_or_default();
    let describe_statement = |StatementSummary { posted_through, set_offs_through, export_number, .. }| {
        let set_offs = match export_number {
            Some(number) => format!("the set-offs through export {number}"),
            None if set_offs_through == 0 => "no set-off".into(),
            None => format!("the set-offs through entry {set_offs_through}"),
        };
        format!("through {posted_through}, with {set_offs}")
    };
    let mut lines = vec![("Source", format_cell(&json!(account.source)) + &posted)];
    lines.extend(account.creditor_statement.map(|statement| ("Statement", describe_statement(statement))));
    lines.extend(account.debtor_statement.map(|statement| ("Debtor's list", describe_statement(statement))));
    lines.push(("Debt", format!("{debt} = {clearable} clearable")));
    lines.extend(account.causes.iter().map(|part| ("", format!("+ {} {}", part.amount, part.description))));
    let amounts =
        [("Overpaid", account.overpayment), ("Pending", account.pending_credit), ("Over limit", account.over_limit)];
    lines.extend(
        amounts
            .into_iter()
            .filter(|(_, amount)| *amount > Amount::ZERO)
            .map(|(label, amount)| (label, amount.to_string())),
    );
    lines.extend(
        (paid_twice > Amount::ZERO).then(|| ("Paid twice", format!("{paid_twice} of {set_off} that was set off"))),
    );
    lines
}

fn describe_share(share: SetOffShare) -> String {
    format!("{} ({}%)", share.paid_twice, share.paid_twice_percent)
}

fn print_status(action: &ActionArguments) -> anyhow::Result<()> {
    let client = action.connection.connect()?;
    let response: Value = client.get("/v1/status", &[])?;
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
        format!(
            "Provisional set-offs of {} receivable and {} payable are deducted",
            status.totals.receivable_provisional, status.totals.payable_provisional
        ),
        format!(
            "Paid twice  {} of the receivables that were set off, and {} of the payables",
            describe_share(status.receivable_set_offs),
            describe_share(status.payable_set_offs)
        ),
        format!("Written off {} (trustlines: {})", status.totals.written_off, status.written_off_count),
        format!("Queued      {} documents", status.pending_count),
        format!("Clearing    {}", if status.clearing { "on" } else { "off" }),
        format!("Recovery    {}", crate::recovery::describe_recovery(&client).unwrap_or("unknown".into())),
    ];
    action.print_result(&response, &lines.join("\n"))
}
