//! The commands that read the books: lists, statements, the journal, and offline verification.

use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::{Args, Subcommand, ValueEnum};
use jiff::civil::Date;
use serde::Serialize;
use serde_json::{Value, json};
use sinbrook_client::ExportHeaders;
use sinbrook_reports::verify_statement;
use sinbrook_service::signed_total::{FirmTotal, TotalSum};

use crate::action::{find_trustline, send_with_question};
use crate::connection::ConnectionArguments;
use crate::listing::{ListArguments, borrow_query, build_query, print_table};
use crate::output_file::OutputFile;
use crate::terminal::Stdout;

#[derive(Subcommand)]
pub enum Command {
    /// List invoices with their remainders, newest first
    Invoices {
        /// Only invoices with this status
        #[arg(long, value_parser = ["unpaid", "open", "partly_paid", "held", "awaiting_approval", "paid", "credited"])]
        status: Option<String>,
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        list: ListArguments,
    },
    /// List each firm's open invoices by the days for which they are overdue, net of set-offs
    Ageing {
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        list: ListArguments,
    },
    /// List credit notes and payments, newest first
    Documents {
        /// Only this kind. The last two are listed while they are unapplied
        #[arg(long, value_parser = ["credit_note", "payment", "set_off", "stated_credit"])]
        kind: Option<String>,
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        list: ListArguments,
    },
    /// List what statements of open amounts have changed, newest first
    Adjustments {
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        list: ListArguments,
    },
    /// List what happened to an invoice, credit note or payment
    History {
        /// The other firm: its account code, its name, or the trustline's id
        peer: String,
        /// The document's sequence, as `invoices` and `documents` print it
        sequence: u64,
        #[command(flatten)]
        list: ListArguments,
    },
    /// List the set-off notices, one for each counterparty and day, newest first
    Notices {
        /// Only this trustline: the peer's account code or name, or the id
        #[arg(value_name = "PEER", long)]
        trustline: Option<String>,
        #[command(flatten)]
        period: Period,
        #[command(flatten)]
        list: ListArguments,
    },
    /// Write the set-off notices as payments that an accounting system imports
    Export {
        #[command(flatten)]
        accounts: AccountingArguments,
        /// Only this trustline: the peer's account code or name, or the id
        #[arg(value_name = "PEER", long)]
        trustline: Option<String>,
        #[command(flatten)]
        export: ExportArguments,
    },
    /// List the exports of set-offs, newest first
    Exports(ListArguments),
    /// List open disputes and announced payments, newest first
    Holds {
        /// Only disputes, or only announced payments
        #[arg(long, value_parser = ["dispute", "payment"])]
        reason: Option<String>,
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        list: ListArguments,
    },
    /// List the debt that set-offs cleared over time
    Cleared {
        /// The length of an interval
        #[arg(long, default_value = "day", value_parser = ["minute", "hour", "day", "month"])]
        interval: String,
        #[command(flatten)]
        period: Period,
        #[command(flatten)]
        list: ListArguments,
    },
    /// List what needs attention, most urgent first
    Attention(ListArguments),
    /// Read the feed of saved entries and late refusals
    Changes(ListArguments),
    /// Write set-off notices, a set-off statement or a counterparty statement
    Statement(StatementArguments),
    /// Write a period as an hledger journal
    Journal {
        #[command(flatten)]
        provisional: ProvisionalArguments,
        #[command(flatten)]
        export: ExportArguments,
    },
    /// Write the debt that this firm cleared in a period, signed and without counterparties
    SignedTotal(ExportArguments),
    /// Check the signed totals of several firms and add them, without a node
    AddTotals {
        /// The files that `signed-total` wrote for one period
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
    /// Check a JSON statement against the signed entries in it, without a node
    Verify {
        /// The statement
        file: PathBuf,
        /// Print the result as JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(Args)]
pub struct Filter {
    /// Only this trustline: the peer's account code or name, or the id
    #[arg(value_name = "PEER", long)]
    trustline: Option<String>,
    /// Only the peers' debts, or only this firm's
    #[arg(long, value_parser = ["receivable", "payable"])]
    direction: Option<String>,
    /// A part of the number or of the peer's name or account code
    #[arg(long)]
    search: Option<String>,
}

#[derive(Args, Serialize)]
pub struct Period {
    /// The first booking date, in UTC
    #[arg(long, value_name = "YYYY-MM-DD")]
    from: Option<Date>,
    /// The last booking date, in UTC
    #[arg(long, value_name = "YYYY-MM-DD")]
    to: Option<Date>,
}

#[derive(Args, Serialize)]
pub struct ExportArguments {
    #[command(flatten)]
    #[serde(flatten)]
    period: Period,
    /// Go ahead even if a trustline has not caught up since the node started, or may be missing after a restore
    #[arg(long)]
    allow_stale: bool,
    /// The file to write, in place of the standard output
    #[arg(long, value_name = "FILE")]
    #[serde(skip)]
    output: Option<PathBuf>,
    #[command(flatten)]
    #[serde(skip)]
    connection: ConnectionArguments,
}

#[derive(Args, Serialize)]
pub struct AccountingArguments {
    /// The accounting system
    #[arg(value_parser = ["xero", "quickbooks", "sage", "odoo"])]
    layout: String,
    /// For Sage, the nominal code of the clearing bank account. For QuickBooks, its name [default: Set-off clearing]
    #[arg(long, value_name = "ACCOUNT", required_if_eq("layout", "sage"))]
    clearing_account: Option<String>,
    /// For QuickBooks [default: Accounts Receivable (A/R)]
    #[arg(long, value_name = "ACCOUNT")]
    receivable_account: Option<String>,
    /// For QuickBooks [default: Accounts Payable (A/P)]
    #[arg(long, value_name = "ACCOUNT")]
    payable_account: Option<String>,
    /// For QuickBooks: what follows the vendor's name of a firm that is a customer too [default: (vendor)]
    #[arg(long, value_name = "TEXT")]
    vendor_suffix: Option<String>,
    /// For set-offs before --from that no export has: put them in this file, or leave them out as booked already
    #[arg(long, value_parser = ["include", "skip"])]
    earlier: Option<String>,
    #[command(flatten)]
    #[serde(flatten)]
    provisional: ProvisionalArguments,
}

#[derive(Args, Serialize)]
pub struct ProvisionalArguments {
    /// Export a period that can get further entries, although the next period's file will not have them
    #[arg(long)]
    allow_provisional: bool,
}

#[derive(Args)]
pub struct StatementArguments {
    /// What the statement lists
    kind: StatementKind,
    /// Only this trustline: the peer's account code or name, or the id
    #[arg(value_name = "PEER", long, required_if_eq("kind", "counterparty"))]
    trustline: Option<String>,
    /// The default follows the extension of --output, or else is json
    #[arg(long, value_parser = FORMATS)]
    format: Option<String>,
    /// The same as --format json
    #[arg(long, conflicts_with = "format")]
    json: bool,
    /// Leave the signed logs out of the JSON form, which then cannot be verified
    #[arg(long)]
    no_evidence: bool,
    #[command(flatten)]
    export: ExportArguments,
}

#[derive(Clone, Copy, ValueEnum)]
enum StatementKind {
    /// One notice for each counterparty and day, with the invoices that set-offs paid
    Notices,
    /// Each set-off with the invoices that it paid
    SetOffs,
    /// Everything on one trustline, from the opening to the closing balance
    Counterparty,
}

const FORMATS: [&str; 3] = ["json", "csv", "html"];

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Invoices { status, filter, list } => {
            let columns = [
                "peer_name",
                "direction",
                "sequence",
                "number",
                "issue_date",
                "due_date",
                "amount",
                "remainder",
                "provisional",
                "status",
            ];
            filter.print_list(&list, "/v1/invoices", ("status", status), &columns)
        }
        Command::Ageing { filter, list } => {
            let columns =
                "peer_name direction not_due days_1_to_30 days_31_to_60 days_61_to_90 over_90_days total credit";
            filter.print_list(&list, "/v1/ageing", ("kind", None), &Vec::from_iter(columns.split(' ')))
        }
        Command::Documents { kind, filter, list } => {
            let columns = ["peer_name", "direction", "sequence", "kind", "number", "date", "amount", "unapplied"];
            filter.print_list(&list, "/v1/documents", ("kind", kind), &columns)
        }
        Command::Adjustments { filter, list } => {
            let columns = ["peer_name", "direction", "booked_at", "number", "amount", "remainder"];
            filter.print_list(&list, "/v1/adjustments", ("kind", None), &columns)
        }
        Command::History { peer, sequence, list } => {
            let id = find_trustline(&list.connection.connect()?, &peer)?;
            let path = format!("/v1/trustlines/{id}/documents/{sequence}/history");
            list.print_list(&path, &(), &["booked_at", "kind", "reason", "number", "amount", "remainder"])
        }
        Command::Notices { trustline, period, list } => {
            let columns = ["date", "number", "peer_name", "receivable", "payable", "bilateral", "is_final"];
            list.print_list("/v1/notices", &add_trustline(json!(period), &list.connection, trustline)?, &columns)
        }
        Command::Export { accounts, trustline, export } => {
            export.download_file("/v1/notices/export", &add_trustline(json!(accounts), &export.connection, trustline)?)
        }
        Command::Exports(list) => {
            list.print_list("/v1/set-off-exports", &(), &["number", "from", "to", "exported_at", "trustline_id"])
        }
        Command::Holds { reason, filter, list } => {
            let columns = ["peer_name", "direction", "number", "reason", "amount", "invoices"];
            filter.print_list(&list, "/v1/holds", ("reason", reason), &columns)
        }
        Command::Cleared { interval, period: Period { from, to }, list } => {
            let filter = json!({"interval": interval, "from": from, "to": to});
            list.print_list("/v1/cleared", &filter, &["start", "receivable", "payable", "bilateral", "cleared"])
        }
        Command::Attention(list) => list.print_list("/v1/attention", &(), &["kind", "message"]),
        Command::Changes(list) => {
            let columns =
                ["peer_name", "entry/sequence", "entry/booked_at", "entry/kind", "entry/number", "entry/amount"];
            list.print_list("/v1/changes", &(), &columns)
        }
        Command::Statement(arguments) => write_statement(arguments),
        Command::Journal { provisional, export } => export.download_file("/v1/journal", &provisional),
        Command::SignedTotal(export) => export.download_file("/v1/cleared/signed-total", &()),
        Command::AddTotals { files, json } => add_totals(&files, json),
        Command::Verify { file, json } => verify_file(&file, json),
    }
}

impl Filter {
    fn print_list(
        self,
        list: &ListArguments,
        path: &str,
        (name, value): (&str, Option<String>),
        columns: &[&str],
    ) -> anyhow::Result<()> {
        let filter = json!({"direction": self.direction, "search": self.search, name: value});
        list.print_list(path, &add_trustline(filter, &list.connection, self.trustline)?, columns)
    }
}

impl ExportArguments {
    /// Streams `path`. The output file appears only once it is complete.
    fn download_file(&self, path: &str, parameters: &impl Serialize) -> anyhow::Result<()> {
        let query = [build_query(self)?, build_query(parameters)?].concat();
        // The request may record an export, so an invalid `--output` must fail first.
        let output_file = self.output.as_deref().map(OutputFile::create).transpose()?;
        let client = self.connection.connect()?;
        let get_export =
            |ask: bool| client.get_export(path, &[&borrow_query(&query)[..], &[("ask", &ask.to_string())]].concat());
        let (mut body, ExportHeaders { stale_count, number }) = send_with_question(false, get_export)??;
        if let Some(number) = number {
            eprintln!("This is export {number}. Once it is booked, say so when you import your open items.");
        }
        if stale_count > 0 {
            eprintln!(
                "warning: trustlines that may not have caught up with this period: at least {stale_count}. Write it \
                 again when every peer is connected, and compare the files"
            );
        }
        match output_file {
            Some(file) => file.write_content(body),
            None => io::copy(&mut body, &mut io::stdout().lock()).map(drop).context("the export is incomplete"),
        }
    }
}

fn write_statement(arguments: StatementArguments) -> anyhow::Result<()> {
    let StatementArguments { kind, trustline, format, json, no_evidence, export } = arguments;
    let extension = export.output.as_deref().and_then(Path::extension).filter(|_| !json).unwrap_or_default();
    let format = format.as_deref().or(FORMATS.into_iter().find(|format| extension.eq_ignore_ascii_case(format)));
    let path = match kind {
        StatementKind::Notices => "/v1/statements/notices",
        StatementKind::SetOffs => "/v1/statements/set-offs",
        StatementKind::Counterparty => "/v1/statements/counterparty",
    };
    let query = json!({"format": format, "evidence": !no_evidence});
    export.download_file(path, &add_trustline(query, &export.connection, trustline)?)
}

/// Returns `query` with the `trustline_id` of `peer`.
fn add_trustline(mut query: Value, connection: &ConnectionArguments, peer: Option<String>) -> anyhow::Result<Value> {
    query["trustline_id"] = json!(peer.map(|peer| find_trustline(&connection.connect()?, &peer)).transpose()?);
    Ok(query)
}

fn add_totals(files: &[PathBuf], is_json: bool) -> anyhow::Result<()> {
    let mut sum = TotalSum::default();
    for path in files {
        let mut add_file = || -> anyhow::Result<()> {
            let total = serde_json::from_reader(io::BufReader::new(std::fs::File::open(path)?));
            Ok(sum.add_total(total.context("it is not a file of `sinbrook signed-total`")?)?)
        };
        add_file().with_context(|| format!("cannot add {}", path.display()))?;
    }
    if is_json {
        return Ok(writeln!(Stdout, "{:#}", json!(sum))?);
    }
    let rows = Vec::from_iter(sum.items.iter().map(|total| json!(total)));
    print_table(&rows, &["name", "cleared", "signed_at", "public_key"])?;
    let FirmTotal { currency, period, .. } = &sum.items[0];
    writeln!(Stdout, "Cleared together, {period}: {} {}", sum.cleared, currency.escape_debug())?;
    Ok(writeln!(Stdout, "Each figure is its firm's own claim. Check that these keys are those of the firms.")?)
}

fn verify_file(file: &Path, is_json: bool) -> anyhow::Result<()> {
    let statement = std::fs::File::open(file).with_context(|| format!("cannot read {}", file.display()))?;
    let verification = verify_statement(statement)?;
    let mut output = Stdout;
    if is_json {
        return Ok(writeln!(output, "{:#}", json!(verification))?);
    }
    writeln!(
        output,
        "Verified: all {} items follow from entries that both firms signed.",
        verification.movement_count
    )?;
    writeln!(output, "Totals: {}", verification.totals)?;
    verification.agreements.iter().try_for_each(|agreement| writeln!(output, "{agreement}"))?;
    Ok(writeln!(output, "Check that these keys are those of the firms.")?)
}
