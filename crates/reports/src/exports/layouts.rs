//! The CSV layouts in which accounting systems import payments. `docs/reports.md` has the source of each.

use std::collections::HashSet;
use std::io::Write;

use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::{Amount, LinkId, Time};
use utoipa::{IntoParams, ToSchema};

use super::ExportPlan;
use super::payments::{Payment, PaymentReader};
use crate::database::Direction;
use crate::{LedgerReader, ReportError, Snapshot, Trustline, escape_formula};

/// The longest account reference and nominal code of Sage 50.
const SAGE_CODE_LENGTH: usize = 8;

/// The longest details of a Sage 50 transaction.
const SAGE_DETAILS_LENGTH: usize = 60;

/// The default tax code of Sage 50 for transactions outside the scope of VAT.
const SAGE_TAX_CODE: &str = "T9";

/// The accounting system that imports the file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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

/// The other firm of a payment.
struct Counterparty {
    /// Its account code, or else the name under which it opened the trustline.
    name: String,
    /// This firm has invoiced it.
    is_customer: bool,
}

impl ExportPlan {
    /// Writes the file. `snapshot` is that of the plan.
    pub fn write_file(
        &self,
        snapshot: &Snapshot,
        ledger: &dyn LedgerReader,
        options: &ExportOptions,
        output: &mut dyn Write,
    ) -> Result<(), ReportError> {
        options.check_accounts()?;
        let mut writer = csv::WriterBuilder::new().terminator(csv::Terminator::CRLF).from_writer(output);
        writer.write_record(options.layout.get_header().split(','))?;
        let customer_links = if options.layout == AccountingLayout::QuickBooks {
            list_customer_links(snapshot, self.exported_at)?
        } else {
            HashSet::new()
        };
        let mut write_payments = |link: LinkId, payments: &[Payment]| -> Result<(), ReportError> {
            let trustline = &snapshot.trustlines[link.get_index()];
            options.check_account_code(trustline)?;
            let name =
                trustline.account_code.clone().map_or_else(|| snapshot.read_first_peer_name(ledger, link), Ok)?;
            let counterparty = Counterparty { name, is_customer: customer_links.contains(&link.0) };
            Ok(payments.iter().try_for_each(|payment| options.write_payment(payment, &counterparty, &mut writer))?)
        };
        let mut reader = PaymentReader::new(snapshot, ledger);
        for (date, part) in &self.parts {
            write_payments(part.link, &reader.list_payments(*date, part)?)?;
        }
        for (link, payment) in &self.assumed_payments {
            write_payments(*link, std::slice::from_ref(payment))?;
        }
        Ok(writer.flush()?)
    }
}

/// Returns the trustlines on which this firm has issued an invoice by `time`.
fn list_customer_links(snapshot: &Snapshot, time: Time) -> rusqlite::Result<HashSet<u32>> {
    let sql = "SELECT DISTINCT id >> 40 FROM items WHERE direction = 0 AND kind = 0 AND booked_at <= ?";
    snapshot.connection.prepare(sql)?.query_map([time.0], |row| row.get(0))?.collect()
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
    /// Returns the options with the default accounts, except for `clearing_account`.
    pub fn new(layout: AccountingLayout, clearing_account: Option<String>) -> Self {
        Self { layout, clearing_account, receivable_account: None, payable_account: None, vendor_suffix: None }
    }

    /// Refuses accounts that the layout cannot have.
    pub fn check_accounts(&self) -> Result<(), ReportError> {
        if self.lacks_sage_code(&self.clearing_account) {
            return Err(ReportError::Invalid(format!(
                "the Sage layout needs the clearing account, a nominal code of up to {SAGE_CODE_LENGTH} characters"
            )));
        }
        Ok(())
    }

    fn check_account_code(&self, trustline: &Trustline) -> Result<(), ReportError> {
        if self.lacks_sage_code(&trustline.account_code) {
            return Err(ReportError::Invalid(format!(
                "the Sage layout needs an account code of up to {SAGE_CODE_LENGTH} characters for {:?}",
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
        Counterparty { name, is_customer }: &Counterparty,
        writer: &mut csv::Writer<&mut dyn Write>,
    ) -> csv::Result<()> {
        let (notice, counterparty) = (payment.notice_number.as_str(), &*escape_formula(name));
        let document = if payment.document_number.is_empty() { "On account" } else { &payment.document_number };
        let (document, amount) = (&*escape_formula(document), &*payment.amount.to_string());
        let (is_received, magnitude) = (payment.amount > Amount::ZERO, amount.trim_start_matches('-'));
        let format_date = |pattern| to_civil_date(payment.date).strftime(pattern).to_string();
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
                let name = &match payment.direction == Direction::Payable && *is_customer {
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
