//! `sinbrook import`.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde::Serialize;
use serde_json::Value;
use sinbrook_books::import::{MAX_FILE_BYTES, parse_file};

use crate::connection::ConnectionArguments;
use crate::listing::{borrow_query, build_query, print_table};

const ITEM_COLUMNS: [&str; 8] =
    ["row", "kind", "number", "counterparty", "amount", "currency", "issue_date", "due_date"];

/// The arguments of `sinbrook import`. The serialized fields are the query of `POST /v1/imports`.
#[derive(clap::Args, Serialize)]
pub struct Arguments {
    /// CSV, UBL or CII files
    #[arg(required = true, value_name = "FILE")]
    #[serde(skip)]
    files: Vec<PathBuf>,
    /// Show what would be posted. Without a node, only read the files
    #[arg(long)]
    dry_run: bool,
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
    /// The columns of counterparty, number, amount, tax, issue_date, due_date, kind, status, currency and invoice
    #[arg(long, value_name = "FIELD=COLUMN,...")]
    columns: Option<String>,
    #[command(flatten)]
    #[serde(skip)]
    connection: ConnectionArguments,
}

/// Imports each file in turn. It fails at the first malformed file, or at the end if a document was refused.
pub fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let mut state_counts = BTreeMap::<String, usize>::new();
    for path in &arguments.files {
        let report = import_file(path, &arguments).with_context(|| path.display().to_string())?;
        let [items, skipped] = ["items", "skipped"].map(|name| report[name].as_array().map_or(&[][..], Vec::as_slice));
        let states = items.iter().map(|item| item["state"].as_str().unwrap_or("read"));
        for state in states.chain(skipped.iter().map(|_| "skipped")) {
            *state_counts.entry(state.replace('_', " ")).or_default() += 1;
        }
        if arguments.json {
            writeln!(io::stdout(), "{report}")?;
            continue;
        }
        let result_columns = ["state", "error/message"].into_iter().filter(|_| arguments.connection.is_given());
        print_table(items, &ITEM_COLUMNS.into_iter().chain(result_columns).collect::<Vec<_>>())?;
        if !skipped.is_empty() {
            writeln!(io::stdout(), "\nSkipped:")?;
            print_table(skipped, &["row", "number", "reason"])?;
        }
    }
    let counts: Vec<String> = state_counts.iter().map(|(state, count)| format!("{count} {state}")).collect();
    let summary = if counts.is_empty() { "no documents".into() } else { counts.join(", ") };
    let summary = if arguments.dry_run { format!("{summary}; nothing was posted") } else { summary };
    if state_counts.contains_key("refused") {
        bail!(summary);
    }
    if !arguments.json {
        writeln!(io::stdout(), "\n{summary}")?;
    }
    Ok(())
}

fn import_file(path: &Path, arguments: &Arguments) -> anyhow::Result<Value> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    if bytes.len() > MAX_FILE_BYTES || (arguments.dry_run && !arguments.connection.is_given()) {
        let options = serde_json::from_value(serde_json::to_value(arguments)?)?;
        return Ok(serde_json::to_value(parse_file(&bytes, &options)?)?);
    }
    Ok(arguments.connection.connect()?.post_bytes("/v1/imports", &borrow_query(&build_query(arguments)?), &bytes)?)
}
