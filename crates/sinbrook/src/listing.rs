//! Prints a list of the API as a table or as JSON.

use std::io::{self, Write};

use serde::Serialize;
use serde_json::Value;

use crate::connection::ConnectionArguments;
use crate::terminal::Stdout;

/// A longer cell is printed in full, but does not widen its column.
const MAX_COLUMN_WIDTH: usize = 80;

/// The arguments of every command that prints one page of a list.
#[derive(clap::Args, Serialize)]
pub struct ListArguments {
    /// The most items to print, up to 1000
    #[arg(long, default_value_t = 100)]
    limit: usize,
    /// Continue after an earlier page
    #[arg(long, allow_hyphen_values = true)]
    cursor: Option<String>,
    /// Print the API's JSON
    #[arg(long)]
    #[serde(skip)]
    json: bool,
    #[command(flatten)]
    #[serde(skip)]
    pub connection: ConnectionArguments,
}

impl ListArguments {
    /// Prints the page of `path` for the fields of `filter`. A column is a field of the items, or a path such as
    /// `entry/kind`.
    pub fn print_list(&self, path: &str, filter: &impl Serialize, columns: &[&str]) -> anyhow::Result<()> {
        let query = [build_query(self)?, build_query(filter)?].concat();
        let page: Value = self.connection.connect()?.get(path, &borrow_query(&query))?;
        if self.json {
            return Ok(writeln!(Stdout, "{page:#}")?);
        }
        let mut items = page["items"].as_array().cloned().unwrap_or_default();
        // The totals of the ageing report.
        for direction in ["receivable", "payable"].into_iter().filter(|name| page[name].is_object()) {
            let mut total = page[direction].clone();
            (total["peer_name"], total["direction"]) = ("(total)".into(), direction.into());
            items.push(total);
        }
        print_table(&items, columns)?;
        if let Some(refusals) = page["refusals"].as_array().filter(|refusals| !refusals.is_empty()) {
            writeln!(Stdout, "\nQueued documents that were refused:")?;
            print_table(refusals, &["peer_name", "refused_at", "kind", "number", "amount", "error/message"])?;
        }
        if let Some(cursor) = page["next_cursor"].as_str() {
            eprintln!("To continue: --cursor {cursor}");
        }
        warn_of_stale_trustlines(page["stale_trustline_count"].as_u64().unwrap_or(0));
        Ok(())
    }
}

/// Prints a warning if a result covers `count` trustlines whose peer has not confirmed it.
fn warn_of_stale_trustlines(count: u64) {
    if count > 0 {
        eprintln!("warning: trustlines that have not caught up since the node started: {count}");
    }
}

/// Returns the fields of `arguments` that have a value.
pub fn build_query(arguments: &impl Serialize) -> serde_json::Result<Vec<(String, String)>> {
    let Value::Object(fields) = serde_json::to_value(arguments)? else { return Ok(Vec::new()) };
    Ok(fields
        .into_iter()
        .filter(|(_, value)| !value.is_null())
        .map(|(name, value)| (name, format_cell(&value)))
        .collect())
}

/// Returns `query` in the form that the client takes.
pub fn borrow_query(query: &[(String, String)]) -> Vec<(&str, &str)> {
    query.iter().map(|(name, value)| (name.as_str(), value.as_str())).collect()
}

/// Prints `items` with one aligned column for each of `columns`. That of `error/message` has the heading `ERROR`.
pub fn print_table(items: &[Value], columns: &[&str]) -> io::Result<()> {
    let format_heading =
        |column: &str| column.trim_end_matches("/message").rsplit('/').next().unwrap_or(column).to_uppercase();
    let headings = columns.iter().copied().map(format_heading).collect();
    let format_row = |item: &Value| -> Vec<String> {
        columns.iter().map(|column| item.pointer(&format!("/{column}")).map(format_cell).unwrap_or_default()).collect()
    };
    let rows: Vec<_> = std::iter::once(headings).chain(items.iter().map(format_row)).collect();
    let get_width =
        |index: usize| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0).min(MAX_COLUMN_WIDTH);
    let widths: Vec<_> = (0..columns.len()).map(get_width).collect();
    for row in &rows {
        let line: String = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        // A refusal can quote a peer, whose text must not control the terminal.
        writeln!(Stdout, "{}", line.trim_end().replace(char::is_control, " "))?;
    }
    Ok(())
}

/// Returns a JSON value as plain text.
pub fn format_cell(value: &Value) -> String {
    match value {
        Value::Null => String::new(),
        Value::String(text) => text.clone(),
        Value::Array(items) => items.iter().map(format_cell).collect::<Vec<_>>().join(", "),
        other => other.to_string(),
    }
}
