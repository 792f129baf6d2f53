//! The journal export, in the plain-text format of hledger.

use std::collections::BTreeSet;
use std::fmt::Write as _;
use std::io::Write;

use sinbrook_protocol::Amount;

use super::database::{Direction, Item, ItemKind};
use super::period::{MICROSECONDS_PER_DAY, Period};
use super::projection::{Snapshot, Trustline};
use super::{ReportError, add_amounts};
use crate::calendar::to_timestamp;

const SALES_ACCOUNT: &str = "income:sales";
const PURCHASES_ACCOUNT: &str = "expenses:purchases";
const BANK_ACCOUNT: &str = "assets:bank";
/// The two edges of a lift cancel on this account.
const SET_OFF_ACCOUNT: &str = "assets:set-offs";

/// Writes one transaction for each day, trustline and kind of document, with one posting for each document.
pub fn write_journal(snapshot: &Snapshot, period: Period, output: &mut dyn Write) -> Result<(), ReportError> {
    write_declarations(snapshot, period, output)?;
    let (first_time, last_time) = period.get_bounds();
    let sql =
        "SELECT * FROM items WHERE booked_at BETWEEN ? AND ? ORDER BY booked_at / ?, id >> 40, kind, direction, id";
    let mut query = snapshot.connection.prepare(sql)?;
    let mut items = query.query_map([first_time.0, last_time.0, MICROSECONDS_PER_DAY], Item::from_row)?;
    let get_group = |item: &Item| (item.booked_at.get_date(), item.id.get_link(), item.kind, item.direction);
    let mut next_item = items.next().transpose()?;
    while let Some(first_item) = &next_item {
        let (group, trustline) = (get_group(first_item), snapshot.get_trustline(first_item.id));
        let (account, commodity) = (format_account(trustline), format_commodity(trustline));
        let (description, balancing_account) = describe_group(first_item);
        let date = to_timestamp(first_item.booked_at).strftime("%F");
        writeln!(output, "\n{date} {description} {}", escape_text(trustline.get_peer_name()))?;
        let mut total = Amount::ZERO;
        while let Some(item) = next_item.take_if(|item| get_group(item) == group) {
            let amount = item.get_balance_change();
            writeln!(output, "    {account}  {amount} {commodity}  ; {}", escape_text(&item.number))?;
            total = add_amounts(total, -amount)?;
            next_item = items.next().transpose()?;
        }
        writeln!(output, "    {balancing_account}  {total} {commodity}")?;
    }
    Ok(())
}

/// Declares every account and commodity, as `hledger check --strict` requires.
fn write_declarations(snapshot: &Snapshot, period: Period, output: &mut dyn Write) -> std::io::Result<()> {
    writeln!(output, "; Sinbrook journal, {period}\n")?;
    let trustlines = snapshot.trustlines.iter().filter(|trustline| !trustline.get_peer_name().is_empty());
    for commodity in trustlines.clone().map(format_commodity).collect::<BTreeSet<_>>() {
        writeln!(output, "commodity 1000.00 {commodity}")?;
    }
    let fixed_accounts = [BANK_ACCOUNT, SET_OFF_ACCOUNT, PURCHASES_ACCOUNT, SALES_ACCOUNT].map(String::from);
    trustlines.map(format_account).chain(fixed_accounts).try_for_each(|account| writeln!(output, "account {account}"))
}

/// Returns the start of the description and the balancing account.
fn describe_group(item: &Item) -> (&'static str, &'static str) {
    match (item.kind, item.direction) {
        (ItemKind::Invoice, Direction::Receivable) => ("Invoices to", SALES_ACCOUNT),
        (ItemKind::Invoice, Direction::Payable) => ("Invoices from", PURCHASES_ACCOUNT),
        (ItemKind::CreditNote, Direction::Receivable) => ("Credit notes to", SALES_ACCOUNT),
        (ItemKind::CreditNote, Direction::Payable) => ("Credit notes from", PURCHASES_ACCOUNT),
        (ItemKind::Payment, Direction::Receivable) => ("Payments from", BANK_ACCOUNT),
        (ItemKind::Payment, Direction::Payable) => ("Payments to", BANK_ACCOUNT),
        (ItemKind::Lift, Direction::Receivable) => ("Set-offs of receivables from", SET_OFF_ACCOUNT),
        (ItemKind::Lift, Direction::Payable) => ("Set-offs of payables to", SET_OFF_ACCOUNT),
    }
}

/// The start of the trustline's id keeps two firms with the same name apart.
fn format_account(trustline: &Trustline) -> String {
    format!("assets:trustlines:{} #{:.8}", escape_text(trustline.get_peer_name()), trustline.id.to_string())
}

fn format_commodity(trustline: &Trustline) -> String {
    match trustline.get_currency() {
        code if code.bytes().all(|byte| byte.is_ascii_alphabetic()) => code.into(),
        code => format!("\"{}\"", escape_text(code)),
    }
}

/// Percent-encodes what the format would read as syntax: separators of accounts, comments, tags, posting dates and
/// payees, quotes, and all white space but single inner spaces.
fn escape_text(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for (index, character) in text.char_indices() {
        let is_inner_space = character == ' ' && index > 0 && index + 1 < text.len() && !escaped.ends_with(' ');
        if "%:;[]|\"".contains(character) || character.is_whitespace() && !is_inner_space {
            for byte in character.encode_utf8(&mut [0; 4]).bytes() {
                write!(escaped, "%{byte:02X}").expect("writing to a String cannot fail");
            }
        } else {
            escaped.push(character);
        }
    }
    escaped
}
