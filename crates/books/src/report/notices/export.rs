//! Notices as payments against a clearing account, in the CSV layouts that accounting systems import.
//!
//! Each invoice of a notice is one payment: into the clearing account for a receivable, and out of it for a payable.
//! `docs/accounting.md` has the source of each layout.

use std::collections::HashSet;
use std::io::Write;

use jiff::civil;
use serde::Deserialize;
use sinbrook_protocol::{Amount, LinkId, Time};
use utoipa::{IntoParams, ToSchema};

use super::content::read_settled_claims;
use super::{NoticeRow, get_first_provisional_date, visit_notice_rows};
use crate::calendar::to_civil_date;
use crate::numbers::remove_year;
use crate::report::database::{Direction, MovementKind};
use crate::report::{LedgerReader, Period, ReportError, Snapshot, escape_formula};

/// The longest account reference and nominal code of Sage 50.
const SAGE_CODE_LENGTH: usize = 8;

/// The longest details of a Sage 50 transaction.
const SAGE_DETAILS_LENGTH: usize = 60;

/// The default tax code of Sage 50 for transactions outside the scope of VAT.
const SAGE_TAX_CODE: &str = "T9";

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
#[derive(Deserialize, IntoParams)]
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
    /// Export today's notices too, although later set-offs will change them.
    #[serde(default)]
    allow_provisional: bool,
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

/// Writes the notices of `link`, or of all trustlines, in `period`.
pub fn export_notices(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    link: Option<LinkId>,
    period: Period,
    options: &ExportOptions,
    now: Time,
    output: &mut dyn Write,
) -> Result<(), ReportError> {
    options.check_accounts()?;
    visit_notice_rows(snapshot, link, period.get_dates(), |row| options.check_notice(snapshot, &row, now))?;
    let mut writer = csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(output);
    writer.write_record(options.layout.get_header().split(','))?;
    let customer_links =
        if options.layout == AccountingLayout::QuickBooks { list_customer_links(snapshot)? } else { HashSet::new() };
    visit_notice_rows(snapshot, link, period.get_dates(), |row| {
        let is_customer = customer_links.contains(&row.link.0);
        visit_payments(snapshot, ledger, &row, |payment| options.write_payment(payment, is_customer, &mut writer))
    })?;
    Ok(writer.flush()?)
}

/// Returns the trustlines on which this firm has issued a document.
fn list_customer_links(snapshot: &Snapshot) -> rusqlite::Result<HashSet<u32>> {
    let sql = "SELECT DISTINCT id >> 40 FROM items WHERE direction = 0 AND kind < 3";
    snapshot.connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect()
}

fn visit_payments(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    notice: &NoticeRow,
    mut visit: impl FnMut(&Payment) -> csv::Result<()>,
) -> Result<(), ReportError> {
    let counterparty = &match &snapshot.trustlines[notice.link.get_index()].account_code {
        Some(account_code) => account_code.clone(),
        None => snapshot.read_first_peer_name(ledger, notice.link)?,
    };
    let (date, notice_number) = (to_civil_date(notice.date), &notice.format_number(snapshot));
    let directions = [Direction::Receivable, Direction::Payable];
    for (claims, claim_direction) in read_settled_claims(snapshot, notice)?.iter().zip(directions) {
        let lines = claims.documents.iter().map(|line| {
            let document_number = remove_year(&line.number);
            // A refund belongs to the account that had the credit.
            let is_refund = line.kind != MovementKind::Invoice;
            (
                if is_refund { claim_direction.get_opposite() } else { claim_direction },
                document_number,
                line.amounts.applied,
            )
        });
        let on_account = (claims.unapplied != Amount::ZERO).then_some((claim_direction, "", claims.unapplied));
        for (direction, document_number, amount) in lines.chain(on_account) {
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
    fn check_accounts(&self) -> Result<(), ReportError> {
        if self.lacks_sage_code(&self.clearing_account) {
            return Err(ReportError::Invalid(format!(
                "the Sage layout needs clearing_account, a nominal code of up to {SAGE_CODE_LENGTH} characters"
            )));
        }
        Ok(())
    }

    fn check_notice(&self, snapshot: &Snapshot, notice: &NoticeRow, now: Time) -> Result<(), ReportError> {
        let trustline = &snapshot.trustlines[notice.link.get_index()];
        if self.lacks_sage_code(&trustline.account_code) {
            return Err(ReportError::Invalid(format!(
                "the Sage layout needs an account_code of up to {SAGE_CODE_LENGTH} characters for {:?}",
                trustline.get_peer_name()
            )));
        }
        if notice.date >= get_first_provisional_date(now) && !self.allow_provisional {
            return Err(ReportError::NotFinal(to_civil_date(notice.date)));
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
                let (date, details) = (&format_date("%d/%m/%Y"), &format!("{document:.SAGE_DETAILS_LENGTH$}"));
                let cells = [kind, counterparty, clearing_account, "0", date, notice, details, magnitude];
                writer.write_record(cells.into_iter().chain([SAGE_TAX_CODE, "0.00"]))
            }
        }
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
