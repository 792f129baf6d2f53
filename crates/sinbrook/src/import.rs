//! `sinbrook import`.

mod questions;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs::File;
use std::io::{self, IsTerminal, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sinbrook_client::api::{Batch, Status};
use sinbrook_client::{Client, ClientError};
use sinbrook_formats::import::item::{Closure, ItemStatus};
use sinbrook_formats::import::{
    ColumnLayout, FileSide, FormatOptions, ImportError, ItemKind, MAX_DOCUMENT_COUNT, MAX_FILE_BYTES, parse_file,
};
use sinbrook_formats::numbers::get_number_key;

use crate::connection::ConnectionArguments;
use crate::listing::{borrow_query, build_query, print_table};
use crate::terminal::Stdout;

/// The most files in one request, which keeps its URL short.
const MAX_REQUEST_FILE_COUNT: usize = 500;
/// The states of rows that need the user, and make the command fail.
const UNRESOLVED_STATES: [&str; 2] = ["refused", "unmatched"];
const ITEM_COLUMNS: [&str; 8] =
    ["row", "kind", "number", "counterparty", "amount", "currency", "issue_date", "due_date"];

/// The files of a command, and how to read them. The serialized fields are query parameters.
#[derive(clap::Args, Serialize)]
pub struct FileArguments {
    /// The files to read
    #[arg(required = true, value_name = "FILE")]
    #[serde(skip)]
    files: Vec<PathBuf>,
    /// Show what would be posted. Without a node, only read the files
    #[arg(long)]
    pub(crate) dry_run: bool,
    /// Print one line of JSON for each file
    #[arg(long)]
    #[serde(skip)]
    json: bool,
    /// How to read a date such as 01/02/2027 [default: as the file's other dates prove]
    #[arg(long, value_parser = PossibleValuesParser::new(["day-first", "month-first"]).map(|order| order.replace('-', "_")))]
    date_order: Option<String>,
    /// How to read an amount such as 1,240 [default: as the file's other amounts prove]
    #[arg(long, value_parser = ["point", "comma"])]
    decimal_separator: Option<String>,
    /// The encoding of files without a byte order mark, such as windows-1252 [default: UTF-8]
    #[arg(long)]
    encoding: Option<String>,
    /// Columns with unknown names, such as counterparty=Firma,open_amount=Rest,ignore=Note. docs/import.md lists the fields
    #[arg(long, value_name = "FIELD=COLUMN,...")]
    columns: Option<String>,
    /// Confirm that the columns that are not understood change nothing. The node remembers the mapping for this header
    #[arg(long)]
    confirm_layout: bool,
    #[command(flatten)]
    #[serde(skip)]
    pub(crate) connection: ConnectionArguments,
}

/// The arguments of `sinbrook import`. The serialized fields are query parameters.
#[derive(clap::Args, Serialize)]
pub struct Arguments {
    /// Whose debts the files list. Needed once for a file whose title or types are not understood
    #[arg(long, value_parser = ["receivables", "payables"])]
    side: Option<String>,
    /// The CSV files list every open item. With the source books they overwrite the open amounts
    #[arg(long)]
    complete: bool,
    /// Attest that all payments, credit notes and cancellations up to this day are recorded
    #[arg(long, value_name = "DAY")]
    posted_through: Option<Date>,
    /// Attest that exactly the exports of set-offs that end by this day are booked. Also takes an export's number, or none
    #[arg(long, value_name = "DAY")]
    set_offs_through: Option<String>,
    /// With complete payables, attest that this firm pays nothing by transfer before this day
    #[arg(long, value_name = "DAY")]
    next_payment_run: Option<Date>,
    /// The customers whose invoices are factored or collected by direct debit; set-offs with them are switched off
    #[arg(long, value_name = "none|all|NAME,...")]
    collected_customers: Option<String>,
    /// Ask nothing, and post the files although the preview has concerns
    #[arg(long = "yes")]
    confirm: bool,
    /// Numbers restart each year: a saved number with a date in another year is a new document
    #[arg(long)]
    yearly_numbers: bool,
    /// This firm's name or identifier in the files, if it differs from the node's name
    #[arg(long, value_name = "NAME")]
    seller: Option<String>,
    #[command(flatten)]
    #[serde(flatten)]
    input: FileArguments,
}

/// A file, with what decides its request.
#[derive(Default)]
struct InputFile {
    bytes: Vec<u8>,
    document_count: usize,
    is_table: bool,
    /// It is an e-invoice that excludes or corrects an invoice.
    is_restricting: bool,
    /// Those of the documents of an e-invoice.
    number_keys: Vec<String>,
    /// Those of the invoices that the credit notes of an e-invoice name.
    credited_keys: Vec<String>,
    /// It is the same for a credit note and its invoices, which must share a request.
    group_key: Option<String>,
}

/// Files that are sent as one request.
#[derive(Default)]
struct Upload {
    body: Vec<u8>,
    file_sizes: Vec<String>,
    document_count: usize,
}

/// Imports the files together. A malformed one fails the command before anything is posted.
pub fn run_command(mut arguments: Arguments) -> anyhow::Result<()> {
    let side: Option<FileSide> = serde_json::from_value(serde_json::to_value(&arguments.side)?)?;
    if !arguments.input.needs_node() {
        let read_listing = |bytes: &[u8], format: &FormatOptions| {
            let file = parse_file(bytes, &FormatOptions { side, ..format.clone() })?;
            // Without the firm's name no title is known to be harmless, but one of payables is known not to be.
            if file.get_side() == FileSide::Payables {
                file.check_side_confirmed()?;
            }
            Ok(serde_json::to_value(file.into_listing())?)
        };
        let input = &arguments.input;
        return input.print_reports(&input.map_files(FormatOptions::default(), read_listing)?, &ITEM_COLUMNS);
    }
    let client = arguments.input.connection.connect()?;
    let uploads = build_uploads(&arguments, side, &client)?;
    if let [upload] = &uploads[..]
        && io::stdin().is_terminal()
        && !(arguments.confirm || arguments.input.dry_run)
    {
        questions::ask_questions(&mut arguments, &|arguments| upload.post(&client, arguments, true))?;
    }
    // An attestation confirms the invoices, so it must follow all files.
    let posted_through = arguments.posted_through.take();
    let mut results = Vec::new();
    for (upload, count) in uploads.iter().zip(1..) {
        arguments.posted_through = posted_through.filter(|_| count == uploads.len());
        results.push(upload.post(&client, &arguments, arguments.input.dry_run));
        let Some(Ok(reports)) = results.last() else { break };
        if posted_through.is_some() && count < uploads.len() && reports.iter().any(has_refused_account) {
            results.push(Err(anyhow::anyhow!("a trustline has refused a document, so the day is not attested")));
            break;
        }
    }
    arguments.input.print_results(results.into_iter(), &ITEM_COLUMNS)
}

impl Upload {
    fn add_file(&mut self, bytes: &[u8], document_count: usize) {
        self.body.extend(bytes);
        self.file_sizes.push(bytes.len().to_string());
        self.document_count += document_count;
    }

    /// Returns the node's report of each file.
    fn post(&self, client: &Client, arguments: &Arguments, is_preview: bool) -> anyhow::Result<Vec<Value>> {
        let mut query = build_query(arguments)?;
        query.retain(|(name, _)| name != "dry_run");
        query.extend([("file_sizes".into(), self.file_sizes.join(",")), ("dry_run".into(), is_preview.to_string())]);
        match client.post_bytes::<Batch<Value>>("/v1/imports/batch", &borrow_query(&query), &self.body) {
            Err(ClientError::Api { message, .. }) if let [path] = &arguments.input.files[..] => {
                bail!("{}: {}", path.display(), message.trim_start_matches("file 1: "))
            }
            result => Ok(result?.items),
        }
    }
}

/// Returns the options that the node adds to those of a request.
pub(crate) fn read_node_format(client: &Client) -> anyhow::Result<FormatOptions> {
    let Status { currency, name, .. } = client.get("/v1/status", &[])?;
    let confirmed_layouts = client.get("/v1/imports/layouts", &[])?;
    Ok(FormatOptions {
        confirmed_layouts,
        default_currency: Some(currency),
        own_name: name,
        ..FormatOptions::default()
    })
}

/// Divides the files among requests. Several files are read here first, so that a bad one stops all and is named.
fn build_uploads(arguments: &Arguments, side: Option<FileSide>, client: &Client) -> anyhow::Result<Vec<Upload>> {
    let (input, mut unconfirmed_error, mut closed_keys) = (&arguments.input, None, HashSet::new());
    let mut files = input.map_files(read_node_format(client)?, |bytes, format| {
        let mut file = InputFile { bytes: bytes.into(), document_count: 1, ..InputFile::default() };
        if input.files.len() > 1 {
            let parsed = parse_file(bytes, &FormatOptions { side, ..format.clone() })?;
            unconfirmed_error = unconfirmed_error.take().or(parsed.check_confirmed().err());
            (file.document_count, file.is_table) = (parsed.count_documents().max(1), !parsed.is_e_invoice());
            for item in &parsed.items {
                let (key, is_closed) = (get_number_key(&item.number), matches!(item.status, ItemStatus::Closed(..)));
                let credited_keys = item.list_references().filter(|_| item.kind == ItemKind::CreditNote);
                let credited_keys = credited_keys.map(|number| get_number_key(number));
                if file.is_table {
                    closed_keys.extend(credited_keys.chain(is_closed.then_some(key)));
                } else {
                    file.credited_keys.extend(credited_keys);
                    let is_corrected = matches!(item.status, ItemStatus::Closed(Closure::Corrected, _));
                    file.is_restricting |= is_corrected || item.exclusion.is_some() || !item.payee.is_empty();
                    file.number_keys.push(key);
                }
            }
        }
        Ok(file)
    })?;
    let fits_request = |files: &[InputFile]| {
        files.len() <= MAX_REQUEST_FILE_COUNT
            && files.iter().map(|file| file.bytes.len()).sum::<usize>() <= MAX_FILE_BYTES
            && files.iter().map(|file| file.document_count).sum::<usize>() <= MAX_DOCUMENT_COUNT
    };
    let is_split = !fits_request(&files);
    if is_split {
        // An invoice may be set off before the next request. So an e-invoice precedes the tables if it restricts its
        // invoice, joins them if they show that as closed or credited, and otherwise joins its credit note.
        let is_closed = |file: &InputFile| file.number_keys.iter().any(|key| closed_keys.contains(key));
        let list_group_keys = |file: &'_ InputFile| {
            Vec::from_iter(file.credited_keys.iter().map(|key| (key.clone(), file.credited_keys[0].clone())))
        };
        let group_keys = HashMap::<_, _>::from_iter(files.iter().flat_map(list_group_keys));
        for file in &mut files {
            file.group_key =
                file.credited_keys.iter().chain(&file.number_keys).find_map(|key| group_keys.get(key)).cloned();
        }
        files.sort_by_cached_key(|file| {
            (!file.is_restricting, !file.is_table, !is_closed(file), file.group_key.is_none(), file.group_key.clone())
        });
    }
    let (mut uploads, mut upload, mut follows_restriction) = (Vec::new(), Upload::default(), false);
    let groups = files.chunk_by(|first, second| first.group_key.is_some() && first.group_key == second.group_key);
    for group in groups.flat_map(|group| group.chunks(if fits_request(group) { group.len() } else { 1 })) {
        if upload.body.len() + group.iter().map(|file| file.bytes.len()).sum::<usize>() > MAX_FILE_BYTES
            || upload.document_count + group.iter().map(|file| file.document_count).sum::<usize>() > MAX_DOCUMENT_COUNT
            || upload.file_sizes.len() + group.len() > MAX_REQUEST_FILE_COUNT
            || (is_split && group[0].is_table && follows_restriction)
        {
            uploads.push(std::mem::take(&mut upload));
        }
        group.iter().for_each(|file| upload.add_file(&file.bytes, file.document_count));
        follows_restriction = group[0].is_restricting;
    }
    ensure!(
        uploads.is_empty() || !arguments.complete,
        "--complete takes at most {MAX_REQUEST_FILE_COUNT} files with {MAX_FILE_BYTES} bytes and {MAX_DOCUMENT_COUNT} documents in all"
    );
    if let Some(error) = unconfirmed_error.filter(|_| !uploads.is_empty() && !input.dry_run) {
        bail!(error);
    }
    uploads.push(upload);
    Ok(uploads)
}

impl FileArguments {
    pub(crate) fn needs_node(&self) -> bool {
        !self.dry_run || self.connection.is_given()
    }

    pub(crate) fn check_layout(&self, layout: &ColumnLayout) -> anyhow::Result<()> {
        Ok(if self.dry_run { Ok(()) } else { layout.check_confirmed() }?)
    }

    /// Prints the reports of `requests`, up to the first that fails. The earlier ones have been posted by then.
    pub(crate) fn print_results(
        &self,
        mut requests: impl Iterator<Item = anyhow::Result<Vec<Value>>>,
        columns: &[&str],
    ) -> anyhow::Result<()> {
        let mut reports = Vec::new();
        let result = requests.try_for_each(|result| result.map(|more| reports.extend(more)));
        if result.is_err() && reports.is_empty() {
            return result;
        }
        let print_result = self.print_reports(&reports, columns);
        result
            .with_context(|| format!("only the first {} of the files were processed", reports.len()))
            .and(print_result)
    }

    /// Returns the result of `convert` for the content of each file. An error names the file.
    pub(crate) fn map_files<T>(
        &self,
        FormatOptions { confirmed_layouts, default_currency, own_name, .. }: FormatOptions,
        mut convert: impl FnMut(&[u8], &FormatOptions) -> anyhow::Result<T>,
    ) -> anyhow::Result<Vec<T>> {
        let format = FormatOptions {
            confirmed_layouts,
            default_currency,
            own_name,
            ..serde_json::from_value(serde_json::to_value(self)?)?
        };
        let convert_file = |path: &PathBuf| {
            read_file(path).and_then(|bytes| convert(&bytes, &format)).with_context(|| path.display().to_string())
        };
        self.files.iter().map(convert_file).collect()
    }

    /// Prints `reports` and the number of rows in each state. It fails if a row needs the user.
    pub(crate) fn print_reports(&self, reports: &[Value], columns: &[&str]) -> anyhow::Result<()> {
        let mut state_counts = BTreeMap::<&str, usize>::new();
        for report in reports {
            for (list, default_state) in [("items", "read"), ("refused", "refused"), ("skipped", "skipped")] {
                let states = get_list(report, list).iter().map(|item| item["state"].as_str().unwrap_or(default_state));
                states.for_each(|state| *state_counts.entry(state).or_default() += 1);
            }
            if let Some(count) = report["unlisted_row_count"].as_u64().filter(|count| *count > 0) {
                *state_counts.entry("further rows").or_default() += count as usize;
            }
            if self.json { writeln!(Stdout, "{report}") } else { print_report(report, columns) }?;
        }
        let counts: Vec<_> =
            state_counts.iter().map(|(state, count)| format!("{count} {}", state.replace('_', " "))).collect();
        let mut summary = if counts.is_empty() { "no documents".into() } else { counts.join(", ") };
        if self.dry_run {
            summary += "; nothing was posted";
        } else if state_counts.contains_key("unmatched") {
            summary +=
                "\n`sinbrook transfers` lists them for `confirm-payment --transfer ID` or `resolve-transfer ID`.";
        }
        let mut layouts = reports.iter().filter_map(|report| ColumnLayout::deserialize(report).ok());
        if let Err(error) = layouts.try_for_each(|layout| layout.check_confirmed()) {
            bail!("{error}\nOnce confirmed: {summary}");
        }
        if let Some(cause) = reports.iter().find_map(|report| report["side_question"].as_str()) {
            bail!("{}\nOnce confirmed: {summary}", ImportError::UnconfirmedSide(cause.into()));
        }
        // With the source typed, a held row needs a payment or a credit note.
        let is_typed = reports.iter().any(|report| report["summary"]["source"] == "typed");
        if reports.iter().any(has_refused_account)
            || (is_typed && state_counts.contains_key("held"))
            || UNRESOLVED_STATES.iter().any(|state| state_counts.contains_key(state))
        {
            bail!(summary);
        }
        Ok(if self.json { Ok(()) } else { writeln!(Stdout, "\n{summary}") }?)
    }
}

fn has_refused_account(report: &Value) -> bool {
    get_list(&report["summary"], "accounts").iter().any(|account| account["state"] == "refused")
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= MAX_FILE_BYTES, ImportError::TooLarge);
    Ok(bytes)
}

fn get_list<'a>(report: &'a Value, name: &str) -> &'a [Value] {
    report[name].as_array().map_or(&[], Vec::as_slice)
}

fn print_report(report: &Value, columns: &[&str]) -> io::Result<()> {
    let items = get_list(report, "items");
    let mut columns = [columns, &["saved_number", "state", "message", "error/message"]].concat();
    columns.retain(|column| {
        items.iter().any(|item| item.pointer(&format!("/{column}")).is_some_and(|value| !value.is_null()))
    });
    if !items.is_empty() {
        print_table(items, &columns)?;
    }
    for (heading, rows) in [("Refused", get_list(report, "refused")), ("Skipped", get_list(report, "skipped"))] {
        if !rows.is_empty() {
            writeln!(Stdout, "\n{heading}:")?;
            print_table(rows, &["row", "number", "counterparty", "amount", "reason"])?;
        }
    }
    if get_list(report, "columns").iter().any(|column| column["field"].is_null()) {
        writeln!(Stdout, "\nColumns:")?;
        print_table(get_list(report, "columns"), &["name", "field", "example"])?;
    } else if !get_list(report, "ignored_columns").is_empty() {
        writeln!(Stdout, "\nIgnored columns: {}", report["ignored_columns"])?;
    }
    questions::print_summary(&report["summary"])?;
    get_list(report, "warnings")
        .iter()
        .filter_map(Value::as_str)
        .try_for_each(|warning| writeln!(Stdout, "\nWarning: {warning}"))
}
