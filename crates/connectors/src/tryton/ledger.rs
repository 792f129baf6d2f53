//! The lines of Tryton's receivable and payable accounts, and the statement that they add up to.

use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::civil::Date;
use serde::Deserialize;
use serde_json::json;
use sinbrook_formats::import::item::{Closure, ItemStatus};
use sinbrook_formats::import::{ImportItem, ParsedFile};
use sinbrook_formats::numbers::get_number_key;
use sinbrook_protocol::Amount;
use sinbrook_reports::Direction;
use sinbrook_reports::exports::BookingLine;

use super::session::{Session, encode_date};
use crate::{Result, create_statement_files, split_description};

#[derive(Clone, PartialEq, Deserialize)]
pub(super) struct Party {
    pub id: u64,
    pub name: Option<String>,
    pub code: String,
}

#[derive(PartialEq, Deserialize)]
pub(super) struct Move {
    pub id: u64,
    pub state: String,
    pub create_uid: Option<u64>,
}

#[derive(PartialEq, Deserialize)]
pub(super) struct Currency {
    pub code: String,
}

#[derive(PartialEq, Deserialize)]
pub(super) struct Line {
    pub id: u64,
    #[serde(rename = "move")]
    pub entry: Move,
    pub account: u64,
    pub party: Party,
    debit: Amount,
    credit: Amount,
    description: Option<String>,
    maturity_date: Option<Date>,
    pub reconciliation: Option<u64>,
}

#[derive(PartialEq, Deserialize)]
pub(super) struct Invoice {
    pub id: u64,
    #[serde(rename = "type")]
    kind: String,
    number: Option<String>,
    reference: Option<String>,
    pub state: String,
    pub account: u64,
    pub party: Party,
    currency: Currency,
    invoice_date: Option<Date>,
    lines_to_pay: Vec<u64>,
    pub payment_lines: Vec<u64>,
}

/// The open lines, the lines of set-offs, and the open and the recent invoices.
#[derive(PartialEq)]
pub(super) struct Ledger {
    pub lines: BTreeMap<u64, Line>,
    pub invoices: Vec<Invoice>,
    receivable_accounts: Vec<u64>,
}

impl Line {
    pub fn is_posted(&self) -> bool {
        self.entry.state == "posted"
    }

    pub fn get_balance(&self) -> Amount {
        self.debit - self.credit
    }

    /// Returns the reference and the invoice number of a set-off's line.
    pub fn split_description(&self) -> Option<(&str, &str)> {
        split_description(self.description.as_deref()?)
    }
}

impl Invoice {
    pub fn get_direction(&self) -> Direction {
        if self.kind == "out" { Direction::Receivable } else { Direction::Payable }
    }

    /// Returns the number that its issuer has given it.
    pub fn get_number(&self) -> Option<&str> {
        if self.kind == "out" { &self.number } else { &self.reference }.as_deref().filter(|number| !number.is_empty())
    }
}

/// Returns what `balance` on an account of `direction` adds to the debt.
fn convert_to_debt(direction: Direction, balance: Amount) -> Amount {
    if direction == Direction::Receivable { balance } else { -balance }
}

impl Ledger {
    /// Reads the set-offs from `first_booking_date` on, and the closed invoices from `first_invoice_date` on.
    pub fn read(session: &Session, first_booking_date: Option<Date>, first_invoice_date: Date) -> Result<Self> {
        let company = json!(["company", "=", session.context["company"]]);
        let mut set_offs = vec![json!(["description", "like", "SO-%"])];
        set_offs.extend(first_booking_date.map(|date| json!(["date", ">=", encode_date(date)])));
        let accounts = json!(["OR", ["account.type.receivable", "=", true], ["account.type.payable", "=", true]]);
        let domain = json!([company, accounts, ["party", "!=", null], ["OR", ["reconciliation", "=", null], set_offs]]);
        let fields = "move.state move.create_uid account party.name party.code debit credit description maturity_date \
                      reconciliation";
        let lines: Vec<Line> = session.list_records("account.move.line", domain, fields)?;
        let closed =
            json!([["state", "in", ["paid", "cancelled"]], ["invoice_date", ">=", encode_date(first_invoice_date)]]);
        let domain = json!([company, ["OR", ["state", "=", "posted"], closed]]);
        let fields = "type number reference state account party.name party.code currency.code invoice_date lines_to_pay \
                      payment_lines";
        let account_search = [
            json!([company, ["type.receivable", "=", true], ["active", "in", [true, false]]]),
            0.into(),
            json!(null),
            json!([["id", "ASC"]]),
        ];
        Ok(Self {
            lines: lines.into_iter().map(|line| (line.id, line)).collect(),
            invoices: session.list_records("account.invoice", domain, fields)?,
            receivable_accounts: session.call_model("account.account", "search", &account_search)?,
        })
    }

    fn get_direction(&self, line: &Line) -> Direction {
        if self.receivable_accounts.contains(&line.account) { Direction::Receivable } else { Direction::Payable }
    }

    /// Returns `line` as the part of a set-off, if it is one.
    pub fn convert_line(&self, line: &Line) -> Option<BookingLine> {
        let ((reference, number), direction) = (line.split_description()?, self.get_direction(line));
        Some(BookingLine {
            reference: reference.into(),
            direction,
            document_number: number.into(),
            amount: -line.get_balance(),
        })
    }

    /// Returns the lines that count for the debt. A draft may lower it, but never raises it, and is no set-off yet.
    fn list_open_lines(&self) -> impl Iterator<Item = &Line> {
        let lowers_debt = |line: &Line| convert_to_debt(self.get_direction(line), line.get_balance()) < Amount::ZERO;
        let lines = self.lines.values().filter(|line| line.reconciliation.is_none());
        lines.filter(move |line| line.is_posted() || lowers_debt(line) && line.split_description().is_none())
    }

    /// Returns the open lines of each of `invoices`, and then those of none. A set-off's line belongs to the only invoice
    /// that it names and does not overpay, also before Tryton has that link.
    pub fn group_open_lines(&self) -> (Vec<Vec<&Line>>, Vec<&Line>) {
        let mut free_lines = BTreeMap::from_iter(self.list_open_lines().map(|line| (line.id, line)));
        let take_lines = |invoice: &Invoice| -> Vec<_> {
            invoice.lines_to_pay.iter().chain(&invoice.payment_lines).filter_map(|id| free_lines.remove(id)).collect()
        };
        let mut groups = Vec::from_iter(self.invoices.iter().map(take_lines));
        let mut indexes = HashMap::<_, Vec<usize>>::new();
        for (index, invoice) in self.invoices.iter().enumerate().filter(|(_, invoice)| invoice.state == "posted") {
            let key = (invoice.account, invoice.party.id, invoice.get_number().map(get_number_key));
            indexes.entry(key).or_default().push(index);
        }
        free_lines.retain(|_, line| {
            let key =
                line.split_description().map(|(_, number)| (line.account, line.party.id, Some(get_number_key(number))));
            let Some(&[index]) = key.and_then(|key| indexes.get(&key)).map(Vec::as_slice) else { return true };
            let (open, balance) = (sum_balances(&groups[index]), line.get_balance());
            let is_payment = open.0.signum() == -balance.0.signum() && balance.abs() <= open.abs();
            groups[index].extend(is_payment.then_some(*line));
            !is_payment
        });
        (groups, free_lines.into_values().collect())
    }

    /// Returns the receivables and the payables.
    pub fn build_statement(&self) -> Vec<ParsedFile> {
        let mut files = create_statement_files();
        let build_item = |party: &Party, number: String, amount: Amount| ImportItem {
            // It makes the alias count as an account code.
            row: Some(0),
            number,
            amount: amount.abs(),
            counterparty: party.name.clone().unwrap_or_default(),
            counterparty_aliases: [party.code.clone()].into(),
            has_open_amount: true,
            ..ImportItem::default()
        };
        let (groups, free_lines) = self.group_open_lines();
        let mut invoices = Vec::from_iter(self.invoices.iter().zip(groups));
        // A cancelled bill may be entered again under its number.
        invoices.sort_by_key(|(_, lines)| lines.is_empty());
        let mut listed_numbers = HashSet::new();
        for (invoice, lines) in invoices {
            let (direction, number) = (invoice.get_direction(), invoice.get_number());
            let (file, debt) = (&mut files[direction as usize], convert_to_debt(direction, sum_balances(&lines)));
            let item = ImportItem {
                currency: Some(invoice.currency.code.clone()),
                issue_date: invoice.invoice_date,
                due_date: lines
                    .iter()
                    .filter(|line| invoice.lines_to_pay.contains(&line.id))
                    .filter_map(|line| line.maturity_date)
                    .min(),
                ..build_item(&invoice.party, number.unwrap_or_default().into(), debt)
            };
            let is_first = listed_numbers.insert((direction as u8, invoice.party.id, number.map(get_number_key)));
            if debt < Amount::ZERO {
                file.payments.push(ImportItem { currency: None, ..item });
            } else if debt > Amount::ZERO && number.is_some() {
                file.items.push(item);
            } else if is_first && number.is_some() {
                // A statement closes an omitted invoice only up to its posted day.
                file.items
                    .push(ImportItem { status: ItemStatus::Closed(Closure::Paid, "nothing is open".into()), ..item });
            }
        }
        for line in free_lines {
            let direction = self.get_direction(line);
            let (file, debt) = (&mut files[direction as usize], convert_to_debt(direction, line.get_balance()));
            let item = ImportItem {
                is_debit: debt > Amount::ZERO,
                ..build_item(&line.party, format!("line {}", line.id), debt)
            };
            if item.is_debit { &mut file.debits } else { &mut file.payments }.push(item);
        }
        files.into()
    }
}

pub(super) fn sum_balances(lines: &[&Line]) -> Amount {
    lines.iter().map(|line| line.get_balance()).sum()
}
