//! The commands of bank statements, posted days and open transfers.

use std::io::{self, IsTerminal};

use anyhow::{bail, ensure};
use clap::{Args, Subcommand};
use jiff::civil::Date;
use serde::Serialize;
use serde_json::{Value, json};
use sinbrook_client::api::Batch;
use sinbrook_formats::import::FormatOptions;
use sinbrook_formats::import::bank::parse_statement;
use sinbrook_protocol::Amount;
use sinbrook_service::PostedDay;

use crate::action::{ActionArguments, ask_confirmation};
use crate::documents::{RaiseLimit, add_advice};
use crate::import::{FileArguments, read_node_format};
use crate::listing::{ListArguments, borrow_query, build_query};

const REPORT_COLUMNS: [&str; 9] =
    ["row", "value_date", "counterparty", "amount", "currency", "reference", "invoices", "effect", "transfer"];

#[derive(Subcommand)]
pub enum Command {
    /// Import bank statements in camt or CSV format
    BankStatement(BankArguments),
    /// State that all payments and credit notes up to a day are typed, which confirms the imported invoices up to it
    PostedThrough {
        /// The last such day
        #[arg(value_name = "YYYY-MM-DD")]
        day: Date,
        #[command(flatten)]
        action: ActionArguments,
    },
    /// List the transfers that need a decision
    Transfers {
        /// Also the pending credits that the source will end, and this firm's own debits
        #[arg(long)]
        all: bool,
        #[command(flatten)]
        list: ListArguments,
    },
    /// Record or dismiss a transfer
    ResolveTransfer {
        /// Its id in `sinbrook transfers`
        id: String,
        /// The credit is a payment; the debit is a return or a refund; or it changes no debt
        #[arg(value_parser = ["record", "returned", "dismiss", "duplicate"])]
        resolution: String,
        /// What to book of it [default: all]
        #[arg(long)]
        amount: Option<Amount>,
        /// Record it although the node has asked about it
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        limit: RaiseLimit,
        #[command(flatten)]
        action: ActionArguments,
    },
}

/// The arguments of `sinbrook bank-statement`. The serialized fields are query parameters.
#[derive(Args, Serialize)]
pub struct BankArguments {
    /// The files have every row of all bank accounts up to this day. With the source bank, this books their credits
    #[arg(long, value_name = "YYYY-MM-DD")]
    posted_through: Option<Date>,
    /// The first day that the files cover [default: the start of their period, or the day of their first row]
    #[arg(long, value_name = "YYYY-MM-DD")]
    from: Option<Date>,
    /// The bank account, if the files do not name it
    #[arg(long, value_name = "IBAN")]
    account: Option<String>,
    /// Ask nothing. Without --posted-through, the credits are then only pending
    #[arg(long)]
    #[serde(skip)]
    yes: bool,
    #[command(flatten)]
    #[serde(flatten)]
    input: FileArguments,
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::BankStatement(arguments) => import_statements(arguments),
        Command::PostedThrough { day, action } => {
            let result: PostedDay = action.connection.connect()?.put("/v1/posted-through", &json!({"day": day}))?;
            let PostedDay { saved_count, queued_count, refusals } = &result;
            action.print_result(
                &json!(result),
                &format!("Posted through {day}: {saved_count} saved, {queued_count} queued."),
            )?;
            ensure!(refusals.is_empty(), "refused: {}", refusals.join("; "));
            Ok(())
        }
        Command::Transfers { all, list } => {
            let columns =
                ["id", "value_date", "peer_name", "amount", "reference", "invoices", "resolutions", "message"];
            list.print_list("/v1/transfers", &json!({"state": all.then_some("all")}), &columns)
        }
        Command::ResolveTransfer { id, resolution, amount, yes, limit, action } => {
            ensure!(id.bytes().all(|byte| byte.is_ascii_hexdigit()), "{id:?} is no id of `sinbrook transfers`");
            let path = format!("/v1/transfers/{id}/resolution?raise_limit={}", limit.raise_limit);
            let request = json!({"resolution": resolution, "amount": amount, "decision": yes.then_some("record")});
            action.print_receipt(action.connection.connect()?.post(&path, &request).map_err(add_advice)?)
        }
    }
}

/// Imports the files as one. A malformed one fails the command before anything is posted.
fn import_statements(mut arguments: BankArguments) -> anyhow::Result<()> {
    let input = &arguments.input;
    if !input.needs_node() {
        let read_statement = |bytes: &[u8], format: &_| Ok(serde_json::to_value(parse_statement(bytes, format)?)?);
        return input.print_reports(&input.map_files(FormatOptions::default(), read_statement)?, &REPORT_COLUMNS);
    }
    let (client, mut body) = (input.connection.connect()?, Vec::new());
    let file_sizes = input.map_files(read_node_format(&client)?, |bytes, format| {
        input.check_layout(&parse_statement(bytes, format)?.column_layout)?;
        body.extend(bytes);
        Ok(bytes.len().to_string())
    })?;
    let post_files = |arguments: &BankArguments, is_preview: bool| -> anyhow::Result<Vec<Value>> {
        let mut query = build_query(arguments)?;
        query.retain(|(name, _)| name != "dry_run");
        query.extend([("file_sizes".into(), file_sizes.join(",")), ("dry_run".into(), is_preview.to_string())]);
        Ok(client.post_bytes::<Batch<Value>>("/v1/bank-statements/batch", &borrow_query(&query), &body)?.items)
    };
    let is_preview = input.dry_run;
    if arguments.posted_through.is_none() && !arguments.yes && !is_preview && io::stdin().is_terminal() {
        arguments.posted_through = ask_posted_day(&post_files(&arguments, true)?)?;
        if let Some(day) = find_missing_day(&post_files(&arguments, true)?) {
            let question = format!("The files have no row of {day}. Do they cover all days from that one on?");
            ask_confirmation(&question, &format!("nothing was imported; add the statements from {day} on"))?;
            arguments.from = Some(day);
        }
    }
    let reports = post_files(&arguments, is_preview)?;
    arguments.input.print_reports(&reports, &REPORT_COLUMNS)?;
    let gap_day = reports.first().and_then(|report| report["gap_day"].as_str()?.parse().ok());
    find_missing_day(&reports).or(gap_day).map_or(Ok(()), |day| bail!("the days from {day} on are not booked"))
}

/// Returns the day whose absence keeps the files of `reports` from being booked.
fn find_missing_day(reports: &[Value]) -> Option<Date> {
    reports.first()?["missing_day"].as_str()?.parse().ok()
}

/// Returns the day that the previews `reports` propose, once the owner has confirmed it.
fn ask_posted_day(reports: &[Value]) -> anyhow::Result<Option<Date>> {
    let Some(day) = reports.first().and_then(|report| report["proposed_posted_through"].as_str()) else {
        return Ok(None);
    };
    let skipped = reports.iter().filter_map(|report| report["skipped"].as_array()).flatten();
    let credits = Vec::from_iter(
        skipped.filter(|row| row["amount"].as_str().is_some_and(|amount| !amount.starts_with('-'))).cloned(),
    );
    if !credits.is_empty() {
        eprintln!("These credits are not booked:");
        crate::listing::print_table(&credits, &["row", "counterparty", "number", "amount", "reason"])?;
    }
    let question = format!("Do the files have all customers' payments to all bank accounts up to {day}?");
    if ask_confirmation(&question, "no").is_err() {
        bail!("nothing was imported; add --posted-through with another day, or --yes to leave the credits pending");
    }
    Ok(Some(day.parse()?))
}
