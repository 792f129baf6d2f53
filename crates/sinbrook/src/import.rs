//! `sinbrook import`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use sinbrook_books::import::{ColumnLayout, FormatOptions, MAX_DOCUMENT_COUNT, MAX_FILE_BYTES, parse_file};
use sinbrook_node::api::Batch;
use sinbrook_node::api::status::Status;
use sinbrook_node::client::Client;

use crate::connection::ConnectionArguments;
use crate::listing::{borrow_query, build_query, format_cell, print_table};

/// The most files in one request, which keeps its URL short.
const MAX_REQUEST_FILE_COUNT: usize = 500;
/// The states of rows that need the user, and make the command fail.
const UNRESOLVED_STATES: [&str; 3] = ["held", "refused", "unmatched"];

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
    /// The files list every open invoice of this firm: hold those that they lack
    #[arg(long)]
    complete: bool,
    /// The accounting program gets the set-offs in another way than by an export or a journal of this node
    #[arg(long)]
    set_offs_booked: bool,
    /// End earlier imports' holds on what the files show as open
    #[arg(long)]
    release: bool,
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

/// Files that are sent as one request.
#[derive(Default)]
struct Upload {
    body: Vec<u8>,
    file_sizes: Vec<String>,
    document_count: usize,
    /// One of the files is no e-invoice.
    has_table: bool,
}

/// Imports the files together. A malformed one fails the command before anything is posted.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let input = &arguments.input;
    let columns = ["row", "kind", "number", "counterparty", "amount", "currency", "issue_date", "due_date"];
    if !input.needs_node() {
        let read_listing =
            |bytes: &[u8], format: &_| Ok(serde_json::to_value(parse_file(bytes, format)?.into_listing())?);
        return input.print_reports(&input.map_files(FormatOptions::default(), read_listing)?, &columns);
    }
    let client = input.connection.connect()?;
    let post_upload = |Upload { body, file_sizes, .. }: &Upload| -> anyhow::Result<_> {
        let query = [build_query(&arguments)?, vec![("file_sizes".into(), file_sizes.join(","))]].concat();
        Ok(client.post_bytes::<Batch<Value>>("/v1/imports/batch", &borrow_query(&query), body)?.items)
    };
    // The exports go first, so that the node refuses an e-invoice that one of them shows as paid.
    let (uploads, mut early_reports) = (build_uploads(&arguments, &client)?, BTreeMap::new());
    let are_in_order = uploads.is_sorted_by_key(|upload| !upload.has_table);
    for (index, upload) in uploads.iter().enumerate().filter(|(_, upload)| upload.has_table && !are_in_order) {
        early_reports.insert(index, post_upload(upload).context("only some of the CSV files may have been processed")?);
    }
    let get_reports = |(index, upload)| early_reports.remove(&index).map_or_else(|| post_upload(upload), Ok);
    input.print_results(uploads.iter().enumerate().map(get_reports), &columns)
}

/// Returns the options that the node adds to those of a request.
pub(crate) fn read_node_format(client: &Client) -> anyhow::Result<FormatOptions> {
    let Status { currency, .. } = client.get("/v1/status", &[])?;
    let confirmed_layouts = client.get("/v1/imports/layouts", &[])?;
    Ok(FormatOptions { confirmed_layouts, default_currency: Some(currency), ..FormatOptions::default() })
}

fn build_uploads(arguments: &Arguments, client: &Client) -> anyhow::Result<Vec<Upload>> {
    let (mut uploads, mut upload) = (Vec::new(), Upload::default());
    arguments.input.map_files(read_node_format(client)?, |bytes, format| {
        let file = parse_file(bytes, format)?;
        arguments.input.check_layout(&file.column_layout)?;
        let document_count = file.count_documents().max(1);
        if upload.body.len() + bytes.len() > MAX_FILE_BYTES
            || upload.document_count + document_count > MAX_DOCUMENT_COUNT
            || upload.file_sizes.len() == MAX_REQUEST_FILE_COUNT
        {
            uploads.push(std::mem::take(&mut upload));
        }
        upload.body.extend(bytes);
        upload.file_sizes.push(bytes.len().to_string());
        upload.document_count += document_count;
        upload.has_table |= !file.is_e_invoice();
        Ok(())
    })?;
    ensure!(
        uploads.is_empty() || !arguments.complete,
        "--complete takes at most {MAX_REQUEST_FILE_COUNT} files with {MAX_FILE_BYTES} bytes and {MAX_DOCUMENT_COUNT} documents in all"
    );
    uploads.push(upload);
    let table_count = uploads.iter().filter(|upload| upload.has_table).count();
    ensure!(
        !arguments.release || [0, uploads.len()].contains(&table_count),
        "these files need several requests, in which an e-invoice would end a hold; use --release with the CSV files alone"
    );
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
        FormatOptions { confirmed_layouts, default_currency, .. }: FormatOptions,
        mut convert: impl FnMut(&[u8], &FormatOptions) -> anyhow::Result<T>,
    ) -> anyhow::Result<Vec<T>> {
        let format = FormatOptions {
            confirmed_layouts,
            default_currency,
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
            if self.json { writeln!(io::stdout(), "{report}") } else { print_report(report, columns) }?;
        }
        let counts: Vec<_> =
            state_counts.iter().map(|(state, count)| format!("{count} {}", state.replace('_', " "))).collect();
        let mut summary = if counts.is_empty() { "no documents".into() } else { counts.join(", ") };
        if self.dry_run {
            summary += "; nothing was posted";
        }
        if state_counts.contains_key("unmatched") {
            summary +=
                "\n`sinbrook transfers` lists them for `confirm-payment --transfer ID` or `resolve-transfer ID`.";
        }
        let mut layouts = reports.iter().filter_map(|report| ColumnLayout::deserialize(report).ok());
        if let Err(error) = layouts.try_for_each(|layout| layout.check_confirmed()) {
            bail!("{error}\nOnce confirmed: {summary}");
        }
        if UNRESOLVED_STATES.iter().any(|state| state_counts.contains_key(state)) {
            bail!(summary);
        }
        Ok(if self.json { Ok(()) } else { writeln!(io::stdout(), "\n{summary}") }?)
    }
}

fn read_file(path: &Path) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= MAX_FILE_BYTES, sinbrook_books::import::ImportError::TooLarge);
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
    print_table(items, &columns)?;
    for (heading, rows) in [("Refused", get_list(report, "refused")), ("Skipped", get_list(report, "skipped"))] {
        if !rows.is_empty() {
            writeln!(io::stdout(), "\n{heading}:")?;
            print_table(rows, &["row", "number", "counterparty", "amount", "reason"])?;
        }
    }
    let commands: String = items.iter().flat_map(list_settlement_commands).collect();
    if !commands.is_empty() {
        write!(io::stdout(), "\nTo settle a held amount, import the bank statement or run:\n{commands}")?;
    }
    if get_list(report, "columns").iter().any(|column| column["field"].is_null()) {
        writeln!(io::stdout(), "\nColumns:")?;
        print_table(get_list(report, "columns"), &["name", "field", "example"])?;
    } else if !get_list(report, "ignored_columns").is_empty() {
        writeln!(io::stdout(), "\nIgnored columns: {}", report["ignored_columns"])?;
    }
    get_list(report, "warnings")
        .iter()
        .filter_map(Value::as_str)
        .try_for_each(|warning| writeln!(io::stdout(), "\nWarning: {warning}"))
}

/// Returns a line for each command that may settle the held part of `item`.
fn list_settlement_commands(item: &Value) -> Vec<String> {
    let difference = &item["difference"];
    if item["state"] != "held" || difference.is_null() || difference["remedy"] == "release" {
        return Vec::new();
    }
    let quote_text = |text: &Value| format!("'{}'", format_cell(text).replace('\'', r"'\''"));
    let number = quote_text(item.get("saved_number").unwrap_or(&item["number"]));
    // A number that starts with a hyphen would be read as an option.
    let credit_note_number = item.get("credit_note_number").map(quote_text).filter(|text| !text.starts_with("'-"));
    let (trustline, amount) = (format_cell(&item["trustline_id"]), format_cell(&difference["amount"]));
    let commands = [
        ("payment", "confirm-payment", "REFERENCE --unannounced --amount"),
        ("credit_note", "credit-note", credit_note_number.as_deref().unwrap_or("NUMBER")),
    ];
    let condition =
        if difference["remedy"] == "document_unless_set_off" { "  # unless it is a booked set-off" } else { "" };
    // An accounting program also shows an invoice as paid if a credit note was applied to it.
    (commands.into_iter())
        .filter(|(kind, ..)| difference["kind"] != "credit_note" || *kind == "credit_note")
        .map(|(_, command, rest)| {
            format!("  sinbrook {command} {trustline} {rest} {amount} --invoice={number}{condition}\n")
        })
        .collect()
}
