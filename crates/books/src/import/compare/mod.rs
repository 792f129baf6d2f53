//! Compares files of invoices with the node, so that only what is really open can be cleared.

mod differences;
mod history;
mod identity;
mod payments;
#[cfg(test)]
mod tests;
mod trustline;

use std::collections::{BTreeMap, HashSet};

pub(super) use differences::NUMBER_PREFIX as IMPORT_NUMBER_PREFIX;
use identity::find_unlisted_document;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::currency::get_decimal_count;
use sinbrook_protocol::{Amount, LinkId};
use trustline::Comparison;
use utoipa::{IntoParams, ToSchema};

use super::item::ItemStatus;
use super::matching::is_same_firm;
use super::{
    Firm, ImportItem, ImportState, Layout, MAX_DOCUMENT_COUNT, ParsedFile, Plan, RowError, RowOutcome, SettlementKind,
    SkippedItem,
};
use crate::numbers::get_number_key;
use crate::report::ReportError;

/// What the user declares or confirms about the files.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct CompareOptions {
    /// The files list every open invoice of this firm, so one that they lack is held.
    pub complete: bool,
    /// Books each difference that has a `kind`, instead of holding it.
    pub settle: bool,
    /// Ends earlier imports' holds on what the files show as open.
    pub release: bool,
    /// Numbers restart each year, so a saved number with a date in another year is a new document.
    pub yearly_numbers: bool,
    /// Another name or an identifier that stands for this firm as the seller or payee.
    pub seller: Option<String>,
}

/// By how much the node's remainder of an invoice exceeds what is really open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    /// The amount.
    #[schema(value_type = String)]
    pub amount: Amount,
    /// The document that `settle` books for it. It is null if the file does not show the cause.
    pub kind: Option<SettlementKind>,
}

/// A document of a file, with its result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportedItem {
    /// The document.
    #[serde(flatten)]
    pub item: ImportItem,
    /// The result.
    #[serde(flatten)]
    pub outcome: RowOutcome,
    /// Its number on the trustline, if that is spelled differently.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub saved_number: Option<String>,
    /// What is held or booked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub difference: Option<Difference>,
}

/// The result of importing one file, or its preview.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ImportReport {
    /// The recognized format.
    pub layout: Layout,
    /// The documents in the order of the file. The last file's end with the held invoices that no file lists.
    pub items: Vec<ImportedItem>,
    /// Drafts, paid invoices, totals and the like.
    pub skipped: Vec<SkippedItem>,
    /// The columns that were not read.
    pub ignored_columns: Vec<String>,
    /// What else the user should know. The last file has those of all.
    pub warnings: Vec<String>,
}

/// The rows of all files that belong to one trustline.
#[derive(Default)]
struct TrustlineRows<'r> {
    items: Vec<&'r mut ImportedItem>,
    payments: Vec<ImportItem>,
}

/// The number keys of all rows, each with its trustline if it has one.
type ListedNumbers = HashSet<(Option<LinkId>, String)>;

/// Returns one report for each of `files`, which share the trustlines' limits.
pub fn compare_files(
    firm: &Firm,
    files: Vec<ParsedFile>,
    options: &CompareOptions,
) -> Result<Plan<Vec<ImportReport>>, ReportError> {
    let listed_count: usize = files.iter().map(|file| file.items.len()).sum();
    if options.complete && firm.receivables.count_open_invoices()? > listed_count + MAX_DOCUMENT_COUNT {
        let message = format!("the files lack more than {MAX_DOCUMENT_COUNT} open invoices, too many to hold at once");
        return Err(ReportError::Invalid(message));
    }
    let mut payments = Vec::new();
    let mut reports: Vec<_> = files.into_iter().map(|file| ImportReport::new(file, &mut payments)).collect();
    let (groups, listed_numbers) = group_rows(firm, &mut reports, payments, options)?;
    let (mut submissions, mut warnings, mut unlisted_items) = (Vec::new(), Vec::new(), Vec::new());
    for (link, rows) in groups {
        let (account, listed_numbers) = (firm.load_account(link)?, &listed_numbers);
        let (submissions, warnings) = (&mut submissions, &mut warnings);
        unlisted_items
            .extend(Comparison { firm, options, listed_numbers, account, submissions, warnings }.compare_rows(rows)?);
    }
    reports.iter_mut().for_each(ImportReport::skip_closed_items);
    if let Some(report) = reports.last_mut() {
        report.items.extend(unlisted_items);
        report.warnings = warnings;
    }
    Ok(Plan { report: reports, submissions })
}

/// Assigns each row to its trustline, or refuses it.
fn group_rows<'r>(
    firm: &Firm,
    reports: &'r mut [ImportReport],
    payments: Vec<ImportItem>,
    options: &CompareOptions,
) -> Result<(BTreeMap<LinkId, TrustlineRows<'r>>, ListedNumbers), ReportError> {
    let mut groups: BTreeMap<_, _> =
        firm.list_links().filter(|_| options.complete).map(|link| (link, TrustlineRows::default())).collect();
    let (mut listed_numbers, mut unassigned_rows) = (ListedNumbers::new(), Vec::new());
    for row in reports.iter_mut().flat_map(|report| &mut report.items) {
        let link = firm.counterparties.find_link(&row.item.counterparty, &row.item.counterparty_aliases);
        listed_numbers.insert((link.as_ref().ok().copied(), get_number_key(&row.item.number)));
        match check_item(firm, &mut row.item, options).and(link) {
            Ok(link) => groups.entry(link).or_default().items.push(row),
            Err(error) => unassigned_rows.push((row, error)),
        }
    }
    for (row, error) in unassigned_rows {
        // The customer of a closed invoice may have been renamed since it was imported.
        let may_be_saved = matches!(row.item.status, ItemStatus::Closed(_)) && error.code.ends_with("counterparty");
        match may_be_saved.then(|| find_unlisted_document(firm, &row.item, &listed_numbers)).transpose()?.flatten() {
            Some(saved) => {
                row.item.settlement = None;
                groups.entry(saved.link).or_default().items.push(row);
            }
            None => row.outcome.set_error(error),
        }
    }
    for payment in payments {
        let link = firm.counterparties.find_link(&payment.counterparty, &payment.counterparty_aliases);
        if let Ok(link) = firm.check_currency(payment.currency.as_deref()).and(link) {
            groups.entry(link).or_default().payments.push(payment);
        }
    }
    Ok((groups, listed_numbers))
}

/// Fails if `item` is not this firm's. It marks one as unclear that this firm has issued but may not be owed.
fn check_item(firm: &Firm, item: &mut ImportItem, options: &CompareOptions) -> Result<(), RowError> {
    let is_own_name = |name: &String| firm.view.names.iter().chain(&options.seller).any(|own| is_same_firm(own, name));
    let describe_other_firm = |role: &str, names: &[String]| {
        let name = names.first().filter(|_| !names.iter().any(is_own_name))?;
        Some(format!(
            "its {role} is {name:?}, so it is not owed to this firm; if that is this firm, set --seller {name:?}"
        ))
    };
    if let Some(message) = describe_other_firm("seller", &item.seller).filter(|_| !item.payee.iter().any(is_own_name)) {
        return Err(RowError::new("other_seller", message));
    }
    firm.check_currency(item.currency.as_deref())?;
    let currency = &firm.view.currency;
    let has_invalid_fraction = item.amount.0 % 100 != 0 && get_decimal_count(currency) == 0;
    let fraction_ambiguity =
        has_invalid_fraction.then(|| format!("its amount {} has decimals, which {currency} lacks", item.amount));
    if let Some(ambiguity) = describe_other_firm("payee", &item.payee).or(fraction_ambiguity)
        && item.status == ItemStatus::Open
    {
        (item.status, item.settlement) = (ItemStatus::Unclear(ambiguity), None);
    }
    Ok(())
}

impl ImportReport {
    fn new(file: ParsedFile, payments: &mut Vec<ImportItem>) -> Self {
        payments.extend(file.payments);
        let items = file.items.into_iter().map(|item| ImportedItem::new(item, RowOutcome::default())).collect();
        Self {
            layout: file.layout,
            items,
            skipped: file.skipped,
            ignored_columns: file.ignored_columns,
            warnings: Vec::new(),
        }
    }

    /// Moves the documents that neither the file nor the node shows as open to `skipped`.
    fn skip_closed_items(&mut self) {
        self.items.retain(|row| {
            // With these errors the row may stand for an open invoice that could not be held.
            let is_ambiguous = row.outcome.error.as_ref().is_some_and(|error| error.code.starts_with("ambiguous"));
            match &row.item.status {
                ItemStatus::Closed(reason) if row.difference.is_none() && !is_ambiguous => {
                    self.skipped.push(row.item.to_skipped(reason));
                    false
                }
                _ => true,
            }
        });
        self.skipped.sort_by_key(|item| item.row);
    }
}

impl ImportedItem {
    fn new(item: ImportItem, outcome: RowOutcome) -> Self {
        Self { item, outcome, saved_number: None, difference: None }
    }

    fn get_saved_number(&self) -> &str {
        self.saved_number.as_ref().unwrap_or(&self.item.number)
    }

    fn is_refused(&self) -> bool {
        self.outcome.state == ImportState::Refused
    }
}
