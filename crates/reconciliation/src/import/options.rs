//! What an import is told: the owner's options, and the firm's trustlines.

use std::collections::BTreeMap;

use jiff::civil::Date;
use serde::Deserialize;
use sinbrook_formats::import::ImportError;
use sinbrook_protocol::{Time, TrustlineId};
use sinbrook_reports::exports::{AssumedPayment, BookedExports, ExportSummary};
use utoipa::IntoParams;

use crate::payments::{AccountView, FirmView};

/// What the owner declares or attests about the files.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct ImportOptions {
    /// The CSV files list every open item of their side. With the source `books` they overwrite the open amounts.
    pub complete: bool,
    /// Attests that all payments, credit notes and cancellations up to this day are recorded: in the files with
    /// `complete`, and on the node with the source `typed`.
    pub posted_through: Option<Date>,
    /// Attests that exactly these exports of set-offs are booked: a day by which they end, the number of the last one,
    /// or `none`.
    pub set_offs_through: Option<String>,
    /// With complete payables, attests that this firm pays nothing by transfer before this day.
    pub next_payment_run: Option<Date>,
    /// The customers whose invoices are factored or collected by direct debit: `none`, `all`, or their account codes or
    /// names separated by commas. Set-offs with them are switched off, and their payment runs omit this firm. Only an
    /// owner may give it.
    pub collected_customers: Option<String>,
    /// Posts the files although the report has `concerns`.
    pub confirm: bool,
    /// Numbers restart each year, so a saved number with a date in another year is a new document.
    pub yearly_numbers: bool,
    /// Another name or an identifier that stands for this firm as the seller or payee.
    pub seller: Option<String>,
    /// The last `collected_customers` of an earlier import was `all`, which covers later trustlines too.
    #[serde(skip)]
    pub has_collected_all: bool,
    /// The caller is no owner, so the report does not ask it for `collected_customers`.
    #[serde(skip)]
    pub cannot_change_terms: bool,
    /// In place of `set_offs_through`, the last booked entry of each trustline, as a connector has read it.
    #[serde(skip)]
    pub booked_sequences: Option<BTreeMap<TrustlineId, u64>>,
    /// What the attested exports have booked beyond the logs.
    #[serde(skip)]
    pub assumed_payments: Vec<AssumedPayment>,
}

impl ImportOptions {
    /// Returns whether `collected_customers` is `all`, if it is given.
    pub fn collects_all_customers(&self) -> Option<bool> {
        self.collected_customers.as_ref().map(|text| text.trim().eq_ignore_ascii_case("all"))
    }

    /// Returns the exports that `set_offs_through` names.
    pub fn parse_booked_exports(&self) -> Result<Option<BookedExports>, ImportError> {
        let parse_text = |text: &str| match (text.parse(), text.parse()) {
            (Ok(day), _) => Ok(BookedExports::ThroughDay(day)),
            (_, Ok(number)) => Ok(BookedExports::Number(number)),
            _ if text.eq_ignore_ascii_case("none") => Ok(BookedExports::None),
            _ => Err(ImportError::Option(format!(
                "set_offs_through {text:?} is not a day such as 2027-01-31, the number of an export, or none"
            ))),
        };
        self.set_offs_through.as_deref().map(str::trim).map(parse_text).transpose()
    }
}

/// The firm that imports.
#[derive(Clone, Debug)]
pub struct ImportContext {
    /// Its settings.
    pub firm: FirmView,
    /// Its trustlines, indexed by link.
    pub accounts: Vec<AccountView>,
    /// Its name and its identifiers.
    pub names: Vec<String>,
    /// The wall clock, which must differ between imports.
    pub now: Time,
    /// Its source is its owner's choice, and not only the default.
    pub has_chosen_source: bool,
    /// Its owner has said which customers are factored or collected by direct debit.
    pub has_collection_answer: bool,
    /// The last export of set-offs that is attested, or else proposed, as booked.
    pub booked_export: Option<ExportSummary>,
    /// By trustline: the sequence number up to which the exports through `booked_export` have the set-offs.
    pub booked_sequences: BTreeMap<TrustlineId, u64>,
}

impl ImportContext {
    pub(super) fn get_booked_sequence(&self, account: &AccountView) -> u64 {
        self.booked_sequences.get(&account.id).copied().unwrap_or_default()
    }
}
