//! The lines of Tryton's receivable and payable accounts, and the statement that they add up to.

use std::collections::{BTreeMap, HashSet};

use jiff::civil::Date;
use serde::Deserialize;
use serde_json::{Value, json};
use sinbrook_formats::import::item::{Closure, ItemExclusion, ItemStatus};
use sinbrook_formats::import::{ImportItem, ParsedFile};
use sinbrook_formats::numbers::get_number_key;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::Exclusion;
use sinbrook_reports::Direction;
use sinbrook_reports::exports::BookingLine;

use super::session::{Session, encode_date};
use crate::matches::{Matches, build_party_item};
use crate::{Matcher, Result, create_statement_files, split_description};

pub(super) const BANK_JOURNAL_TYPES: [&str; 2] = ["cash", "statement"];
/// The fields of a line that the module `account_payment` adds.
const PAYMENT_FIELDS: [&str; 3] = ["payment_direct_debit", "payment_blocked", "payment_amount_cache"];
const MANDATE_MODEL: &str = "party.party.reception_direct_debit";

#[derive(Clone, PartialEq, Deserialize)]
pub(super) struct Party {
    pub id: u64,
    pub name: Option<String>,
    pub code: String,
    /// The mandates under which this firm debits it.
    #[serde(default)]
    reception_direct_debits: Vec<u64>,
    /// As a supplier, it debits this firm.
    #[serde(default)]
    payment_direct_debit: Value,
}

#[derive(PartialEq, Deserialize)]
struct Journal {
    #[serde(rename = "type")]
    kind: String,
}

#[derive(PartialEq, Deserialize)]
pub(super) struct Move {
    journal: Journal,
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
    #[serde(default)]
    payment_direct_debit: Value,
    #[serde(default)]
    payment_blocked: Value,
    /// The sum of its payment orders that have not failed.
    payment_amount_cache: Option<Amount>,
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
    /// A row is the index of an invoice, or else their count plus the id of a line.
    pub matches: Matches<u64>,
}

impl Line {
    pub fn is_posted(&self) -> bool {
        self.entry.state == "posted"
    }

    pub fn get_balance(&self) -> Amount {
        self.debit - self.credit
    }

    /// Returns the reference and the invoice number of a set-off's line. A transfer may quote them.
    pub fn split_description(&self) -> Option<(&str, &str)> {
        split_description(
            self.description.as_deref().filter(|_| !BANK_JOURNAL_TYPES.contains(&&*self.entry.journal.kind))?,
        )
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

    /// Returns the party of its open line to pay among `lines`, which may be an alternative payee.
    pub fn get_open_party<'a>(&'a self, lines: &[&'a Line]) -> &'a Party {
        let mut parties = lines.iter().filter(|line| self.lines_to_pay.contains(&line.id)).map(|line| &line.party);
        parties.find(|party| party.id != self.party.id).unwrap_or(&self.party)
    }

    /// Returns why its open `lines` may be paid otherwise than by a transfer between its party and this firm.
    fn find_exclusion(&self, lines: &[&Line]) -> Option<ItemExclusion> {
        let (party, is_sale) = (self.get_open_party(lines), self.get_direction() == Direction::Receivable);
        // Tryton copies a party's flag to its sales too, where it means nothing.
        let is_debited = |line: &&Line| {
            (is_true(&line.payment_direct_debit) && !(is_sale && is_true(&line.party.payment_direct_debit)))
                || (is_sale && !line.party.reception_direct_debits.is_empty())
        };
        let payments =
            lines.iter().filter(|line| !self.lines_to_pay.contains(&line.id) && line.split_description().is_none());
        let paid_amount: Amount = payments.map(|line| line.get_balance().abs()).sum();
        let (cause, reason) = if party.id != self.party.id {
            (
                Exclusion::Assigned,
                format!("its open line has the party {:?}", party.name.as_ref().unwrap_or(&party.code)),
            )
        } else if lines.iter().any(is_debited) {
            (Exclusion::Collected, "it is paid by direct debit".into())
        } else if lines.iter().filter_map(|line| line.payment_amount_cache).sum::<Amount>() > paid_amount {
            (Exclusion::Collected, "it has a payment order that is not booked".into())
        } else if lines.iter().any(|line| is_true(&line.payment_blocked)) {
            (Exclusion::Other, "its payment is blocked".into())
        } else {
            return None;
        };
        Some(ItemExclusion { cause, reason })
    }
}

/// On SQLite, Tryton returns a boolean as a number.
fn is_true(value: &Value) -> bool {
    *value == true || *value == 1
}

/// Returns those of [`PAYMENT_FIELDS`] that the server has, the party's flag, and its mandates if the user may read them. Spaces
/// separate them.
pub(super) fn list_payment_fields(session: &Session) -> Result<String> {
    let fields: Value = session.call_model("account.move.line", "fields_get", &[json!(PAYMENT_FIELDS)])?;
    let mut paths = Vec::from_iter(PAYMENT_FIELDS.into_iter().filter(|name| fields.get(name).is_some()));
    if !paths.is_empty() {
        paths.push("party.payment_direct_debit");
        let access: Value = session.call_model("ir.model.access", "get_access", &[json!([MANDATE_MODEL])])?;
        paths.extend(is_true(&access[MANDATE_MODEL]["read"]).then_some("party.reception_direct_debits"));
    }
    Ok(paths.join(" "))
}

/// Returns what `balance` on an account of `direction` adds to the debt.
fn convert_to_debt(direction: Direction, balance: Amount) -> Amount {
    if direction == Direction::Receivable { balance } else { -balance }
}

impl Ledger {
    /// Reads the set-offs from `first_booking_date` on, and the closed invoices from `first_invoice_date` on.
    pub fn read(
        session: &Session,
        payment_fields: &str,
        first_booking_date: Option<Date>,
        first_invoice_date: Date,
    ) -> Result<Self> {
        let company = json!(["company", "=", session.context["company"]]);
        let mut set_offs = vec![json!(["description", "like", "SO-%"])];
        set_offs.extend(first_booking_date.map(|date| json!(["date", ">=", encode_date(date)])));
        let accounts = json!(["OR", ["account.type.receivable", "=", true], ["account.type.payable", "=", true]]);
        let domain = json!([company, accounts, ["party", "!=", null], ["OR", ["reconciliation", "=", null], set_offs]]);
        let fields = format!(
            "move.state move.create_uid move.journal.type account party.name party.code debit credit description \
             maturity_date reconciliation {payment_fields}"
        );
        let lines: Vec<Line> = session.list_records("account.move.line", domain, &fields)?;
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
            matches: Matches::default(),
        })
    }

    /// Returns it with the matches of its parties and documents with those of the trustlines.
    pub fn match_documents(self, matcher: &Matcher) -> Result<Self> {
        let get_party = |row: usize| match row.checked_sub(self.invoices.len()) {
            Some(line_id) => self.lines[&(line_id as u64)].party.id,
            None => self.invoices[row].party.id,
        };
        Ok(Self { matches: Matches::from_statement(matcher, self.build_statement(), get_party)?, ..self })
    }

    /// Returns the indexes of the invoices and credit notes that `line` names.
    pub fn find_invoices(&self, line: &BookingLine) -> impl Iterator<Item = usize> {
        let rows = self.matches.find_rows(&line.reference, line.direction, &line.document_number);
        rows.iter().copied().filter(|row| *row < self.invoices.len())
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

    /// Returns the open lines of each of `invoices`, and then those of none. A set-off's line belongs to the first invoice
    /// that it names and does not overpay, also before Tryton has that link.
    pub fn group_open_lines(&self) -> (Vec<Vec<&Line>>, Vec<&Line>) {
        let mut free_lines = BTreeMap::from_iter(self.list_open_lines().map(|line| (line.id, line)));
        let take_lines = |invoice: &Invoice| -> Vec<_> {
            invoice.lines_to_pay.iter().chain(&invoice.payment_lines).filter_map(|id| free_lines.remove(id)).collect()
        };
        let mut groups = Vec::from_iter(self.invoices.iter().map(take_lines));
        free_lines.retain(|_, line| {
            let is_paid_by_line = |index: &usize| {
                let (invoice, lines, balance) = (&self.invoices[*index], &groups[*index], line.get_balance());
                let (open, party) = (sum_balances(lines), invoice.get_open_party(lines));
                (invoice.state.as_str(), invoice.account, party.id) == ("posted", line.account, line.party.id)
                    && open.0.signum() == -balance.0.signum()
                    && balance.abs() <= open.abs()
            };
            let index = self.convert_line(line).and_then(|line| self.find_invoices(&line).find(is_paid_by_line));
            index.map(|index| groups[index].push(*line)).is_none()
        });
        (groups, free_lines.into_values().collect())
    }

    /// Returns the lines of set-offs that Tryton cannot link to their open invoice: they have another party or account, or
    /// would overpay it.
    pub fn list_unapplied_lines(&self) -> Vec<BookingLine> {
        let (groups, free_lines) = self.group_open_lines();
        let has_open_invoice = |line: &BookingLine| {
            self.find_invoices(line).any(|index| sum_balances(&groups[index]).0.signum() == line.amount.0.signum())
        };
        free_lines.into_iter().filter_map(|line| self.convert_line(line)).filter(has_open_invoice).collect()
    }

    /// Returns the receivables and the payables.
    pub fn build_statement(&self) -> Vec<ParsedFile> {
        let mut files = create_statement_files();
        let build_item = |row: usize, party: &Party, number: String, amount: Amount| ImportItem {
            number,
            amount: amount.abs(),
            ..build_party_item(row, party.name.as_ref(), Some(&party.code))
        };
        let (groups, free_lines) = self.group_open_lines();
        let mut invoices = Vec::from_iter(self.invoices.iter().zip(groups).enumerate());
        // A cancelled bill may be entered again under its number.
        invoices.sort_by_key(|(_, (_, lines))| lines.is_empty());
        let mut listed_numbers = HashSet::new();
        for (row, (invoice, lines)) in invoices {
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
                ..build_item(row, &invoice.party, number.unwrap_or_default().into(), debt)
            };
            let is_first = listed_numbers.insert((direction as u8, invoice.party.id, number.map(get_number_key)));
            if debt < Amount::ZERO {
                file.payments.push(item);
            } else if debt > Amount::ZERO && number.is_some() {
                file.items.push(ImportItem { exclusion: invoice.find_exclusion(&lines).map(Box::new), ..item });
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
                ..build_item(self.invoices.len() + line.id as usize, &line.party, format!("line {}", line.id), debt)
            };
            if item.is_debit { &mut file.debits } else { &mut file.payments }.push(item);
        }
        files.into()
    }
}

pub(super) fn sum_balances(lines: &[&Line]) -> Amount {
    lines.iter().map(|line| line.get_balance()).sum()
}
