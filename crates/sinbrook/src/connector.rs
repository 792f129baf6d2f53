//! `sinbrook connector`.

use std::io::{self, IsTerminal};
use std::path::PathBuf;

use anyhow::ensure;
use serde_json::{Value, json};
use sinbrook_service::connector::{ConnectorStatus, XeroAuthorization};

use crate::action::ActionArguments;

const PASSWORD_VARIABLE: &str = "SINBROOK_CONNECTOR_PASSWORD";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    action: ActionArguments,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Connect a Tryton server. The password comes from SINBROOK_CONNECTOR_PASSWORD or from a pipe
    Tryton {
        /// The server and the database, such as https://books.example/bakery
        url: String,
        /// A user of only one company, in the group Accounting
        #[arg(long)]
        user: String,
        /// The code of the clearing account
        #[arg(long, value_name = "CODE")]
        clearing_account: String,
        /// The code of the general journal for set-offs
        #[arg(long, value_name = "CODE")]
        journal: String,
        #[command(flatten)]
        attestation: Attestation,
    },
    /// Connect a Xero organisation. It prints the address of the sign-in, and reads the address at which that ends
    Xero {
        /// That of your Xero app, whose redirect URI is http://localhost/sinbrook
        #[arg(long, value_name = "ID")]
        client_id: String,
        /// The code of the clearing account, of the type Bank
        #[arg(long, value_name = "CODE")]
        clearing_account: String,
        /// The organisation's name or id, if the app is connected to several
        #[arg(long)]
        organisation: Option<String>,
        #[command(flatten)]
        attestation: Attestation,
    },
    /// Watch a directory for receivables-DAY.csv and payables-DAY.csv
    Directory {
        /// The directory, on the node's computer
        path: PathBuf,
        /// The layout of the files of set-offs
        #[arg(long, value_parser = ["xero", "quickbooks", "sage", "odoo"])]
        layout: String,
        /// As for `sinbrook export`
        #[arg(long, value_name = "ACCOUNT")]
        clearing_account: Option<String>,
        /// As for `sinbrook import`
        #[arg(long, value_parser = ["day-first", "month-first"])]
        date_order: Option<String>,
        /// As for `sinbrook import`
        #[arg(long, value_parser = ["point", "comma"])]
        decimal_separator: Option<String>,
        /// As for `sinbrook import`
        #[arg(long)]
        encoding: Option<String>,
        #[command(flatten)]
        attestation: Attestation,
    },
    /// Import the open items and book the set-offs now
    Run {
        /// Import in spite of the concerns that have stopped the last run
        #[arg(long)]
        yes: bool,
    },
    /// Delete the connector and its credentials
    Remove {
        /// Remove it although its books cannot be read, and may have set-offs that the next export has too
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args, serde::Serialize)]
struct Attestation {
    /// Attest that each payment and credit note is booked within this many days [default: 3]
    #[arg(long, value_name = "DAYS")]
    posting_delay_days: Option<u8>,
    /// Attest that all exports of set-offs so far are booked
    #[arg(long)]
    exports_are_booked: bool,
    /// The customers whose invoices are factored or collected by direct debit: none, all, or names with commas
    #[arg(long, value_name = "CUSTOMERS")]
    collected_customers: Option<String>,
}

/// Returns the password from the environment or a pipe. An argument would show in the list of processes.
fn read_password() -> anyhow::Result<String> {
    let mut password = std::env::var(PASSWORD_VARIABLE).unwrap_or_default();
    if password.is_empty() && !io::stdin().is_terminal() {
        password = io::stdin().lines().next().transpose()?.unwrap_or_default();
    }
    ensure!(!password.is_empty(), "give the password in {PASSWORD_VARIABLE} or through a pipe");
    Ok(password)
}

/// Runs the command, and fails if the connector's last run has.
pub fn run_command(Arguments { command, action }: Arguments) -> anyhow::Result<()> {
    let client = action.connection.connect()?;
    let put_program = |attestation: Attestation, program| {
        let mut request = json!(attestation);
        request["program"] = program;
        client.put("/v1/connector", &request)
    };
    let response: Value = match command {
        Some(Command::Tryton { url, user, clearing_account, journal, attestation }) => {
            let settings = json!({
                "url": url, "user": user, "password": read_password()?, "clearing_account": clearing_account, "journal": journal
            });
            put_program(attestation, json!({"tryton": settings}))?
        }
        Some(Command::Xero { client_id, clearing_account, organisation, attestation }) => {
            let XeroAuthorization { url, code_verifier } =
                client.post("/v1/connector/xero-authorization", &json!({"client_id": client_id}))?;
            eprintln!(
                "Sign in at this address:\n{url}\nThe browser ends at a page that does not load. Paste its address:"
            );
            let redirect_url = io::stdin().lines().next().transpose()?.unwrap_or_default();
            let settings = json!({
                "client_id": client_id, "code_verifier": code_verifier, "redirect_url": redirect_url,
                "organisation": organisation, "clearing_account": clearing_account
            });
            put_program(attestation, json!({"xero": settings}))?
        }
        Some(Command::Directory {
            path,
            layout,
            clearing_account,
            date_order,
            decimal_separator,
            encoding,
            attestation,
        }) => {
            let settings = json!({
                "path": std::path::absolute(path)?.to_string_lossy(), "layout": layout, "clearing_account": clearing_account,
                "date_order": date_order.map(|order| order.replace('-', "_")), "decimal_separator": decimal_separator,
                "encoding": encoding
            });
            put_program(attestation, json!({"directory": settings}))?
        }
        Some(Command::Run { yes }) => client.post(&format!("/v1/connector/run?confirm={yes}"), &())?,
        Some(Command::Remove { yes }) => {
            client.delete(&format!("/v1/connector?confirm={yes}")).and_then(|()| client.get("/v1/connector", &[]))?
        }
        None => client.get("/v1/connector", &[])?,
    };
    let status: ConnectorStatus = serde_json::from_value(response.clone())?;
    action.print_result(&response, &describe_status(&status))?;
    let advice = if status.needs_confirmation { "; `sinbrook connector run --yes` goes ahead" } else { "" };
    status.error.map_or(Ok(()), |error| Err(anyhow::anyhow!("the last run has failed: {error}{advice}")))
}

fn describe_status(status: &ConnectorStatus) -> String {
    let Some(program) = &status.program else { return "This firm has no connector.".into() };
    let last_success = status.last_success_at.map_or("never".into(), |time| format!("{time:.0}"));
    let mut lines = vec![format!("Connected to {program}. Last success: {last_success}.")];
    lines.extend(status.posted_through.map(|day| format!("Payments are recorded up to {day}.")));
    lines.extend(
        status.waiting_for.iter().cloned().chain(status.warnings.iter().map(|text| format!("Warning: {text}"))),
    );
    lines.join("\n")
}
