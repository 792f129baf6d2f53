//! Notices as payments against a clearing account, in the CSV layouts that accounting systems import.
//!
//! Each invoice of a notice is one payment: into the clearing account for a receivable, and out of it for a payable.
//! `docs/accounting.md` has the source of each layout.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};
use std::io::Write;

use jiff::civil;
use serde::Deserialize;
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, Side};
use sinbrook_protocol::{Amount, Date, LinkId};
use utoipa::{IntoParams, ToSchema};

use super::NoticeRow;
use super::content::{NoticeLine, read_settled_claims};
use super::parts::visit_notice_parts;
use crate::calendar::to_civil_date;
use crate::import::{LegacyNotes, pay_restored_parts};
use crate::numbers::{append_year, remove_year};
use crate::report::closings::{Closings, ExportScope};
use crate::report::database::{Direction, MovementKind};
use crate::report::movement::AppliedAmounts;
use crate::report::receivables::Receivables;
use crate::report::{LedgerReader, ReportError, Snapshot, Trustline, escape_formula};

/// The longest account reference and nominal code of Sage 50.
const SAGE_CODE_LENGTH: usize = 8;

/// The longest details of a Sage 50 transaction.
const SAGE_DETAILS_LENGTH: usize = 60;

/// The default tax code of Sage 50 for transactions outside the scope of VAT.
const SAGE_TAX_CODE: &str = "T9";

/// The original invoices and their amounts, by the number of the invoice that restores their debt.
type RestoredParts = HashMap<String, Vec<(String, Amount)>>;

/// The accounting system that imports the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AccountingLayout {
    /// A bank statement of the clearing account.
    Xero,
    /// Journal entries for QuickBooks Online, one for each notice.
    QuickBooks,
    /// Audit trail transactions for Sage 50.
    Sage,
    /// Transactions of a bank journal.
    Odoo,
}

/// The layout and the accounts of an export.
#[derive(Clone, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExportOptions {
    /// The accounting system that imports the file.
    #[param(inline)]
    pub layout: AccountingLayout,
    /// For `sage`, the nominal code of the clearing bank account, which is required. For `quickbooks`, the account's
    /// name, by default `Set-off clearing`.
    clearing_account: Option<String>,
    /// For `quickbooks`. The default is `Accounts Receivable (A/R)`.
    receivable_account: Option<String>,
    /// For `quickbooks`. The default is `Accounts Payable (A/P)`.
    payable_account: Option<String>,
    /// For `quickbooks`, what follows the vendor's name of a firm that is a customer too. The default is `(vendor)`.
    vendor_suffix: Option<String>,
}

/// One movement on the clearing account.
struct Payment<'a> {
    date: civil::Date,
    notice_number: &'a str,
    /// The peer's account code, or else the name under which it opened the trustline.
    counterparty: &'a str,
    /// Whether it belongs to the customer's or to the supplier's account.
    direction: Direction,
    /// The number of the document that it settles. It is empty for a payment on account.
    document_number: &'a str,
    /// Positive if it goes into the clearing account.
    amount: Amount,
}

/// Writes the set-offs whose export dates under `closings` are in `scope`.
pub fn export_notices(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    closings: &Closings,
    &ExportScope { link, period, .. }: &ExportScope,
    options: &ExportOptions,
    output: &mut dyn Write,
) -> Result<(), ReportError> {
    options.check_accounts()?;
    let mut writer = csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(output);
    writer.write_record(options.layout.get_header().split(','))?;
    let customer_links =
        if options.layout == AccountingLayout::QuickBooks { list_customer_links(snapshot)? } else { HashSet::new() };
    let mut restored_parts = HashMap::new();
    visit_notice_parts(snapshot, closings, link, period, |date, row| {
        let trustline = &snapshot.trustlines[row.link.get_index()];
        options.check_account_code(trustline)?;
        let is_customer = customer_links.contains(&row.link.0);
        let parts = match restored_parts.entry(row.link.0) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let read_parts = |direction| -> Result<_, ReportError> {
                    let creditor = trustline.get_creditor_side(direction);
                    let records = trustline.list_documents(ledger, creditor, DocumentKind::Limit)?;
                    Ok(LegacyNotes::from_documents(records.iter().map(|record| &record.document)).restored_parts)
                };
                entry.insert([read_parts(Direction::Receivable)?, read_parts(Direction::Payable)?])
            }
        };
        visit_payments(snapshot, ledger, date, &row, parts, |payment| {
            options.write_payment(payment, is_customer, &mut writer)
        })
    })?;
    Ok(writer.flush()?)
}

/// Returns the trustlines on which this firm has issued an invoice.
fn list_customer_links(snapshot: &Snapshot) -> rusqlite::Result<HashSet<u32>> {
    let sql = "SELECT DISTINCT id >> 40 FROM items WHERE direction = 0 AND kind = 0";
    snapshot.connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
}

/// Returns the `number` of a document as its issuer's accounting system has it. An import appends the year
/// of issue to a number that another year has used. Any other suffix is a part of the number.
fn find_original_number<'a>(
    ledger: &dyn LedgerReader,
    trustline: &Trustline,
    direction: Direction,
    kind: MovementKind,
    number: &'a str,
) -> Result<&'a str, ReportError> {
    let kind = if kind == MovementKind::Invoice { DocumentKind::Invoice } else { DocumentKind::CreditNote };
    let find_year = |number: &str| -> Result<_, ReportError> {
        let key = DocumentKey { issuer: trustline.get_creditor_side(direction), kind, number: number.into() };
        let date = trustline.find_document(ledger, &key)?.and_then(|record| record.document.get_date());
        Ok(date.map(|date| to_civil_date(date).year()))
    };
    let original = remove_year(number);
    let year = if original == number { None } else { find_year(number)? };
    let Some(year) = year.filter(|&year| number == append_year(original, year)) else { return Ok(number) };
    Ok(if find_year(original)?.is_some_and(|first_year| first_year != year) { original } else { number })
}

/// Divides what is applied to `line` among the invoices whose debt it restores, which the accounting system has reopened.
/// `line` keeps the rest.
fn split_line<'a>(
    receivables: Receivables,
    (link, issuer): (LinkId, Side),
    line: &'a NoticeLine,
    restored_parts: &'a [(String, Amount)],
) -> Result<Vec<(&'a str, Amount)>, ReportError> {
    let AppliedAmounts { amount, applied, remainder } = line.amounts;
    let trustline = &receivables.snapshot.trustlines[link.get_index()];
    let find_record = |kind, number: &str| {
        trustline.find_document(receivables.ledger, &DocumentKey { issuer, kind, number: number.into() })
    };
    let (mut open_parts, mut paid_amount) = (restored_parts.to_vec(), amount - remainder - applied);
    if restored_parts.len() > 1
        && let Some(invoice) = find_record(DocumentKind::Invoice, &line.number)?
    {
        for reduction in receivables.list_reductions(link, invoice.sequence)? {
            let credit = reduction.source.map(|(kind, number)| find_record(kind, &number)).transpose()?.flatten();
            let named_invoices = credit.as_ref().map_or(&[][..], |credit| credit.document.get_named_invoices());
            let share = reduction.amount.min(paid_amount);
            paid_amount -= share;
            pay_restored_parts(&mut open_parts, share, named_invoices);
        }
    }
    pay_restored_parts(&mut open_parts, paid_amount, &[]);
    let numbers = restored_parts.iter().map(|(number, _)| number.as_str());
    let mut shares: Vec<_> = numbers.zip(pay_restored_parts(&mut open_parts, applied, &[])).collect();
    shares.retain(|(_, share)| *share > Amount::ZERO);
    let rest = applied - shares.iter().map(|(_, share)| *share).sum();
    shares.extend((rest != Amount::ZERO || shares.is_empty()).then_some((line.number.as_str(), rest)));
    Ok(shares)
}

fn visit_payments(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    date: Date,
    notice: &NoticeRow,
    restored_parts: &[RestoredParts; 2],
    mut visit: impl FnMut(&Payment) -> csv::Result<()>,
) -> Result<(), ReportError> {
    let trustline = &snapshot.trustlines[notice.link.get_index()];
    let counterparty = &match &trustline.account_code {
        Some(account_code) => account_code.clone(),
        None => snapshot.read_first_peer_name(ledger, notice.link)?,
    };
    let (date, notice_number) = (to_civil_date(date), &notice.format_number(snapshot));
    let directions = [Direction::Receivable, Direction::Payable];
    for (claims, claim_direction) in read_settled_claims(snapshot, notice)?.iter().zip(directions) {
        let mut lines = Vec::new();
        for line in &claims.documents {
            let is_invoice = line.kind == MovementKind::Invoice;
            // A refund belongs to the account that had the credit.
            let direction = if is_invoice { claim_direction } else { claim_direction.get_opposite() };
            let parts = restored_parts[direction as usize].get(&line.number).filter(|_| is_invoice);
            let (receivables, account) =
                (Receivables { snapshot, ledger }, (notice.link, trustline.get_creditor_side(direction)));
            for (number, amount) in split_line(receivables, account, line, parts.map_or(&[], Vec::as_slice))? {
                lines.push((direction, find_original_number(ledger, trustline, direction, line.kind, number)?, amount));
            }
        }
        let on_account = (claims.unapplied != Amount::ZERO).then_some((claim_direction, "", claims.unapplied));
        for (direction, document_number, amount) in lines.into_iter().chain(on_account) {
            let amount = if claim_direction == Direction::Receivable { amount } else { -amount };
            visit(&Payment { date, notice_number, counterparty, direction, document_number, amount })?;
        }
    }
    Ok(())
}

impl AccountingLayout {
    fn get_header(self) -> &'static str {
        match self {
            Self::Xero => "*Date,*Amount,Payee,Description,Reference",
            Self::QuickBooks => "Journal No.,Journal Date,Account Name,Debits,Credits,Description,Name",
            Self::Sage => {
                "Type,Account Reference,Nominal A/C Ref,Department Code,Date,Reference,Details,Net Amount,Tax Code,\
                 Tax Amount"
            }
            Self::Odoo => "Date,Label,Partner,Amount,Reference",
        }
    }
}

impl ExportOptions {
    /// Refuses accounts that the layout cannot have.
    pub fn check_accounts(&self) -> Result<(), ReportError> {
        if self.lacks_sage_code(&self.clearing_account) {
            return Err(ReportError::Invalid(format!(
                "the Sage layout needs clearing_account, a nominal code of up to {SAGE_CODE_LENGTH} characters"
            )));
        }
        Ok(())
    }

    fn check_account_code(&self, trustline: &Trustline) -> Result<(), ReportError> {
        if self.lacks_sage_code(&trustline.account_code) {
            return Err(ReportError::Invalid(format!(
                "the Sage layout needs an account_code of up to {SAGE_CODE_LENGTH} characters for {:?}",
                trustline.get_peer_name()
            )));
        }
        Ok(())
    }

    fn lacks_sage_code(&self, code: &Option<String>) -> bool {
        let length = code.as_deref().unwrap_or_default().chars().count();
        self.layout == AccountingLayout::Sage && !(1..=SAGE_CODE_LENGTH).contains(&length)
    }

    /// Dates start with the year where a layout lets the user choose, so that no region can swap day and month.
    fn write_payment(
        &self,
        payment: &Payment,
        is_customer: bool,
        writer: &mut csv::Writer<&mut dyn Write>,
    ) -> csv::Result<()> {
        let (notice, counterparty) = (payment.notice_number, &*escape_formula(payment.counterparty));
        let document = if payment.document_number.is_empty() { "On account" } else { payment.document_number };
        let (document, amount) = (&*escape_formula(document), &*payment.amount.to_string());
        let (is_received, magnitude) = (payment.amount > Amount::ZERO, amount.trim_start_matches('-'));
        let format_date = |pattern| payment.date.strftime(pattern).to_string();
        let get_account =
            |account: &Option<String>, default| escape_formula(account.as_deref().unwrap_or(default)).into_owned();
        let clearing_account = &get_account(&self.clearing_account, "Set-off clearing");
        match self.layout {
            AccountingLayout::Xero => {
                writer.write_record([&format_date("%Y/%m/%d"), amount, counterparty, notice, document])
            }
            AccountingLayout::Odoo => writer.write_record([&format_date("%F"), document, counterparty, amount, notice]),
            AccountingLayout::QuickBooks => {
                let account = match payment.direction {
                    Direction::Receivable => get_account(&self.receivable_account, "Accounts Receivable (A/R)"),
                    Direction::Payable => get_account(&self.payable_account, "Accounts Payable (A/P)"),
                };
                // QuickBooks gives no name to both a customer and a vendor.
                let name = &match payment.direction == Direction::Payable && is_customer {
                    true => format!("{counterparty} {}", self.vendor_suffix.as_deref().unwrap_or("(vendor)")),
                    false => counterparty.into(),
                };
                let (debit, credit) = if is_received { (magnitude, "") } else { ("", magnitude) };
                let date = &format_date("%Y/%m/%d");
                writer.write_record([notice, date, clearing_account, debit, credit, document, ""])?;
                writer.write_record([notice, date, &account, credit, debit, document, name])
            }
            AccountingLayout::Sage => {
                let kind = get_sage_type(payment.direction, is_received);
                let (date, details) = (&format_date("%d/%m/%Y"), &shorten_sage_details(document));
                let cells = [kind, counterparty, clearing_account, "0", date, notice, details, magnitude];
                writer.write_record(cells.into_iter().chain([SAGE_TAX_CODE, "0.00"]))
            }
        }
    }
}

/// Omits the middle of a long `number`. Its start alone could be the number of another invoice.
fn shorten_sage_details(number: &str) -> String {
    const HEAD_LENGTH: usize = (SAGE_DETAILS_LENGTH - "...".len()) / 2;
    const TAIL_LENGTH: usize = SAGE_DETAILS_LENGTH - "...".len() - HEAD_LENGTH;
    match number.chars().count() {
        ..=SAGE_DETAILS_LENGTH => number.into(),
        length => format!("{number:.HEAD_LENGTH$}...{}", String::from_iter(number.chars().skip(length - TAIL_LENGTH))),
    }
}

/// Sage 50 imports no allocated receipt or payment, only payments on account (`SA`, `PA`) and refunds (`SP`, `PR`).
fn get_sage_type(direction: Direction, is_received: bool) -> &'static str {
    match (direction, is_received) {
        (Direction::Receivable, true) => "SA",
        (Direction::Receivable, false) => "SP",
        (Direction::Payable, false) => "PA",
        (Direction::Payable, true) => "PR",
    }
}
