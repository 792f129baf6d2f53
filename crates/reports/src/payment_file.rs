//! The file of a payment run for the payer's bank, as ISO 20022 pain.001.001.09 or as CSV.

use askama::Template;
use jiff::Timestamp;
use jiff::civil::Date;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;
use sinbrook_protocol::currency::get_decimal_count;
use sinbrook_protocol::ledger::BankDetails;
use sinbrook_protocol::ledger::numbers::remove_year;
use utoipa::ToSchema;

use crate::{PeerReference, ReportError, escape_formula};

const MAX_REMITTANCE_LENGTH: usize = 140;
/// The country codes of the IBANs that take SEPA transfers.
const SEPA_COUNTRIES: &str = "AD AL AT BE BG CH CY CZ DE DK EE ES FI FR GB GI GR HR HU IE IS IT LI LT LU LV MC MD ME MK \
    MT NL NO PL PT RO RS SE SI SK SM VA";
const CSV_HEADINGS: &str = "execution_date name iban bic account_number bank_code town country amount currency \
    reference remittance_text account_code";

/// The format of a [`PaymentFile`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentFormat {
    /// ISO 20022 pain.001.001.09.
    #[default]
    Xml,
    /// One row for each transfer, in UTF-8.
    Csv,
}

/// One bank transfer, whose announcement both firms have saved.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BankTransfer {
    /// The number of its announcement, which the transfer quotes.
    pub reference: String,
    /// The supplier.
    #[serde(flatten)]
    pub peer: PeerReference,
    /// The approved account of the supplier.
    pub bank_details: BankDetails,
    /// The amount of the announcement.
    pub amount: Amount,
    /// What the announcement holds of each invoice.
    pub invoices: Vec<PaidInvoice>,
}

/// The part of an invoice that a [`BankTransfer`] pays.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct PaidInvoice {
    /// The supplier's number.
    pub number: String,
    /// The part.
    pub amount: Amount,
}

/// Everything that the file of a run has.
pub struct PaymentFile<'a> {
    /// The id of the run, by which a bank recognizes a file that it gets twice.
    pub id: &'a str,
    /// When the run was made.
    pub created_at: Timestamp,
    /// The day on which the bank is to pay.
    pub execution_date: Date,
    /// The ISO 4217 code of the amounts.
    pub currency: &'a str,
    /// The account that pays.
    pub payer: &'a BankDetails,
    /// At least one transfer.
    pub payments: &'a [BankTransfer],
}

#[derive(Template)]
#[template(path = "pain.001.xml")]
struct XmlTemplate<'a> {
    file: &'a PaymentFile<'a>,
    groups: Vec<PaymentGroup<'a>>,
}

/// The transfers of one service level.
struct PaymentGroup<'a> {
    is_sepa: bool,
    payments: Vec<&'a BankTransfer>,
}

impl BankTransfer {
    /// Returns the reference, and the invoice numbers if every bank can carry all of them. A partial list would make the
    /// supplier's books apply the whole amount to too few invoices.
    pub fn format_remittance_text(&self) -> String {
        let numbers = Vec::from_iter(self.invoices.iter().map(|invoice| remove_year(&invoice.number)));
        let text = format!("{} {}", self.reference, numbers.join(", "));
        let is_portable = text.len() <= MAX_REMITTANCE_LENGTH && text.chars().all(is_bank_character);
        // A number without its year may name another invoice.
        let is_exact = self.invoices.iter().zip(numbers).all(|(invoice, number)| invoice.number == number);
        if is_portable && is_exact { text } else { self.reference.clone() }
    }
}

impl PaymentFile<'_> {
    /// Returns the content, which depends on nothing but the fields and `format`.
    pub fn write_content(&self, format: PaymentFormat) -> Result<Vec<u8>, ReportError> {
        let mut output = Vec::new();
        match format {
            PaymentFormat::Xml => XmlTemplate { file: self, groups: self.list_groups() }.write_into(&mut output)?,
            PaymentFormat::Csv => self.write_csv(&mut output).map_err(std::io::Error::from)?,
        }
        Ok(output)
    }

    fn list_groups(&self) -> Vec<PaymentGroup<'_>> {
        let is_in_sepa = |details: &BankDetails| {
            details.iban.as_ref().is_some_and(|iban| SEPA_COUNTRIES.split(' ').any(|code| iban.starts_with(code)))
        };
        let can_use_sepa = self.currency == "EUR" && is_in_sepa(self.payer);
        let (sepa, others) = self.payments.iter().partition(|item| can_use_sepa && is_in_sepa(&item.bank_details));
        let groups =
            [PaymentGroup { is_sepa: true, payments: sepa }, PaymentGroup { is_sepa: false, payments: others }];
        groups.into_iter().filter(|group| !group.payments.is_empty()).collect()
    }

    fn write_csv(&self, output: &mut Vec<u8>) -> csv::Result<()> {
        let mut writer = csv::Writer::from_writer(output);
        writer.write_record(CSV_HEADINGS.split(' '))?;
        for payment in self.payments {
            let BankDetails { holder, iban, bic, account_number, bank_code, town, country } = &payment.bank_details;
            let details = [iban, bic, account_number, bank_code, town, country].map(Clone::clone);
            let texts = [self.currency.into(), payment.reference.clone(), payment.format_remittance_text()];
            let cells = ([self.execution_date.to_string(), holder.clone()].into_iter())
                .chain(details.map(Option::unwrap_or_default))
                .chain([self.format_amount(payment.amount)])
                .chain(texts)
                .chain([payment.peer.account_code.clone().unwrap_or_default()]);
            writer.write_record(cells.map(|cell| escape_formula(&cell).into_owned()))?;
        }
        Ok(writer.flush()?)
    }

    fn format_sum<'a>(&self, payments: impl Iterator<Item = &'a BankTransfer>) -> String {
        self.format_amount(payments.map(|payment| payment.amount).sum())
    }

    /// ISO 20022 allows no more decimals than the currency has.
    fn format_amount(&self, amount: Amount) -> String {
        let text = amount.to_string();
        text.strip_suffix(".00").filter(|_| get_decimal_count(self.currency) == 0).unwrap_or(&text).into()
    }
}

/// Returns whether `character` is in the Latin set that SEPA and SWIFT guarantee.
fn is_bank_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || "/-?:().,'+ ".contains(character)
}

/// Returns up to `max_length` characters of `text` in that set. Many banks refuse a whole file for one other character.
fn transliterate_text(text: &str, max_length: usize) -> String {
    let text = deunicode::deunicode(text).replace('&', "+");
    let characters = text.chars().map(|character| if is_bank_character(character) { character } else { '.' });
    let text: String = characters.take(max_length).collect();
    Some(text.trim()).filter(|text| !text.is_empty()).unwrap_or("?").into()
}
