//! The commands that make, accept and list invitations.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use serde_json::{Value, json};
use sinbrook_client::api::SetOffChange;
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_reports::escape_formula;

use crate::action::{ActionArguments, ask_confirmation};
use crate::control::{SetOffArguments, describe_terms};
use crate::listing::{ListArguments, format_cell};
use crate::trustlines::Limits;

#[derive(Subcommand)]
pub enum Command {
    /// Print a single-use invitation to send to another firm. An omitted limit is zero
    Invite(InviteArguments),
    /// Show another firm's invitation, and accept it. An omitted limit is the one that it offers
    Accept(AcceptArguments),
    /// List this firm's invitations, and its waiting and refused acceptances
    Invitations(ListArguments),
    /// Revoke an unused invitation, or give up an acceptance
    Revoke {
        /// Its id in `sinbrook invitations`
        id: String,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// Invite firms and set limits from a CSV file, and print the results as CSV
    Accounts {
        /// Columns: account_code, granted_limit, accepted_limit, daily_approval_limit, set_off, after_due_date,
        /// delay_hours, name, peer_address
        file: PathBuf,
        /// Show what would change
        #[arg(long)]
        dry_run: bool,
        #[command(flatten)]
        action: ActionArguments,
    },
}

/// This firm's side of a new trustline.
#[derive(Args, Serialize)]
struct SideArguments {
    #[command(flatten)]
    #[serde(flatten)]
    limits: Limits,
    /// The other firm's code in this firm's accounting system
    #[arg(long, value_name = "CODE")]
    account_code: Option<String>,
}

#[derive(Args)]
pub struct InviteArguments {
    #[command(flatten)]
    side: SideArguments,
    #[command(flatten)]
    set_off: SetOffArguments,
    /// A note of whom it is for, which the other firm does not see
    #[arg(long)]
    label: Option<String>,
    /// One of the other firm's `sinbrook addresses`, which this node dials. It is required if this node has none
    #[arg(long, value_name = "ADDRESS")]
    peer_address: Option<String>,
    /// How long it can be accepted [default: 14]
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u64).range(1..=365))]
    valid_days: Option<u64>,
    #[command(flatten)]
    action: ActionArguments,
}

#[derive(Args)]
pub struct AcceptArguments {
    /// The string from the other firm
    invitation: String,
    #[command(flatten)]
    side: SideArguments,
    /// Accept without asking
    #[arg(long, short)]
    yes: bool,
    /// Only show the name and terms
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
    #[command(flatten)]
    action: ActionArguments,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Invite(arguments) => create_invitation(arguments),
        Command::Accept(arguments) => accept_invitation(arguments),
        Command::Invitations(list) => {
            let columns = [
                "id",
                "state",
                "account_code",
                "label",
                "peer_name",
                "granted_limit",
                "accepted_limit",
                "expires_at",
                "message",
            ];
            list.print_list("/v1/invitations", &(), &columns)
        }
        Command::Revoke { id, action } => {
            ensure!(id.bytes().all(|byte| byte.is_ascii_hexdigit()), "id {id:?} is not one of `sinbrook invitations`");
            action.connection.connect()?.delete(&format!("/v1/invitations/{id}"))?;
            action.print_result(&json!({}), "The invitation is revoked.")
        }
        Command::Accounts { file, dry_run, action } => import_accounts(&file, dry_run, &action),
    }
}

fn create_invitation(
    InviteArguments { side, set_off, label, peer_address, valid_days, action }: InviteArguments,
) -> anyhow::Result<()> {
    let mut request = json!(side);
    request["set_off"] = json!(SetOffChange::from(set_off));
    request["label"] = json!(label);
    request["peer_address"] = json!(peer_address);
    request["expires_at"] =
        json!(valid_days.map(|days| to_timestamp(read_wall_clock() + Duration::from_hours(days * 24))));
    let response: Value = action.connection.connect()?.post("/v1/invitations", &request)?;
    action.print_result(&response, &format_cell(&response["invitation"]))?;
    if !action.json {
        let expires_at = format_cell(&response["expires_at"]);
        eprintln!(
            "Send this line to the other firm, for `sinbrook accept`. Whoever has it can use it once, until {expires_at}."
        );
        eprintln!("{}", describe_set_off(&response)?);
    }
    Ok(())
}

fn accept_invitation(
    AcceptArguments { invitation, side, yes, dry_run, action }: AcceptArguments,
) -> anyhow::Result<()> {
    let client = action.connection.connect()?;
    let preview: Value = client.post("/v1/invitations/preview", &json!({"invitation": invitation}))?;
    if dry_run {
        return action.print_result(&preview, &describe_preview(&preview)?);
    }
    eprintln!("{}", describe_preview(&preview)?);
    if !yes {
        ask_confirmation("Accept?", "nothing was accepted")?;
    }
    let mut request = json!(side);
    request["invitation"] = json!(invitation);
    let receipt: Value = client.post("/v1/invitations/accept", &request)?;
    let text = match receipt["state"].as_str() {
        Some("accepted") if receipt["had_trustline"] == true => "Accepted: the trustline has kept its terms.",
        Some("accepted") => "Accepted: the trustline is open.",
        _ => {
            "Waiting: the two nodes try to reach each other about once a minute. The trustline then opens, unless the \
              other firm has revoked the invitation. `sinbrook invitations` shows its answer."
        }
    };
    action.print_result(&receipt, text)
}

/// Returns the set-off terms and the clause that `invitation` states.
fn describe_set_off(invitation: &Value) -> anyhow::Result<String> {
    let terms = describe_terms(serde_json::from_value(invitation["set_off"].clone())?);
    Ok(format!("  Set-off           {terms}\n{}", format_cell(&invitation["set_off_clause"])))
}

fn describe_preview(preview: &Value) -> anyhow::Result<String> {
    let set_off = describe_set_off(preview)?;
    let [name, key, currency, granted_limit, accepted_limit] =
        ["peer_name", "peer_key", "currency", "granted_limit", "accepted_limit"]
            .map(|field| format_cell(&preview[field]));
    let warning = if preview["has_trustline"] == true {
        "\nYou have a trustline with that key, which keeps its terms. Use `sinbrook limit`, `set-off` or `reopen` to change it."
    } else {
        ""
    };
    Ok(format!(
        "Invitation from {name}\n  First key         {key} (it identifies the firm, even if replaced)\n  You may owe them  {accepted_limit} {currency}\n  \
         They may owe you  {granted_limit} {currency}\n{set_off}{warning}"
    ))
}

fn import_accounts(file: &Path, dry_run: bool, action: &ActionArguments) -> anyhow::Result<()> {
    let bytes = std::fs::read(file).with_context(|| format!("cannot read {}", file.display()))?;
    let response: Value =
        action.connection.connect()?.post_bytes("/v1/accounts/import", &[("dry_run", &dry_run.to_string())], &bytes)?;
    let rows = response["items"].as_array().map_or(&[][..], Vec::as_slice);
    let details: &[_] =
        if dry_run { &["granted_limit", "accepted_limit", "daily_approval_limit"] } else { &["invitation"] };
    let columns = [&["account_code", "name", "result"], details, &["message"]].concat();
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(&columns)?;
    for row in rows {
        table.write_record(columns.iter().map(|column| escape_formula(&format_cell(&row[column])).into_owned()))?;
    }
    action.print_result(&response, String::from_utf8(table.into_inner()?)?.trim_end())?;
    match rows.iter().filter(|row| row["result"] == "refused").count() {
        0 => Ok(()),
        refused_count => bail!("{refused_count} of {} rows were refused; see their message", rows.len()),
    }
}
