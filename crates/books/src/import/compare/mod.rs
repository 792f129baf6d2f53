//! Compares files of invoices with the node, so that only what is really open can be cleared.

mod allocations;
mod attribution;
mod changed_rows;
mod combined_payments;
mod comparison;
mod corrections;
mod counterparties;
mod credit_notes;
mod credits;
mod cumulative;
mod differences;
mod doubts;
mod early_credit_notes;
mod explained_invoices;
mod identity;
mod missing_credit;
mod open_amounts;
mod prefixes;
mod receipts;
mod recorded_receipts;
mod references;
mod report;
mod returns;
mod set_offs;
mod settlements;
mod skipped;
#[cfg(test)]
mod tests;
mod trustline;
mod verdicts;

use std::collections::BTreeMap;

use comparison::{Comparison, Findings};
use counterparties::{get_counterparty, list_contested_names};
use identity::{ListedNumbers, QueuedDocuments, find_unlisted_document, index_queued_documents};
#[cfg(test)]
pub(super) use report::Remedy;
pub use report::{CompareOptions, Difference, ImportReport, ImportedItem};
use sinbrook_protocol::LinkId;
use sinbrook_protocol::currency::get_decimal_count;
use trustline::TrustlineRows;

use super::bank::StoredCredits;
use super::error::MAX_DOCUMENT_COUNT;
use super::firm::Firm;
use super::item::{ImportItem, ItemStatus, ParsedFile};
use super::matching::is_same_firm;
use super::notes::SkipCause;
use super::outcome::{Plan, RowError};
use crate::numbers::get_number_key;
use crate::report::ReportError;

/// Returns one report for each of `files`, which share the trustlines' limits.
pub fn compare_files(
    firm: &Firm,
    credits: &dyn StoredCredits,
    files: Vec<ParsedFile>,
    options: &CompareOptions,
) -> Result<Plan<Vec<ImportReport>>, ReportError> {
    let listed_count: usize = files.iter().map(|file| file.items.len()).sum();
    if options.complete && firm.receivables.count_open_invoices()? > listed_count + MAX_DOCUMENT_COUNT {
        let message = format!("the files lack more than {MAX_DOCUMENT_COUNT} open invoices, too many to hold at once");
        return Err(ReportError::Invalid(message));
    }
    let (mut payments, has_tables) = (Vec::new(), files.iter().any(|file| !file.is_e_invoice()));
    let mut reports: Vec<_> = files.into_iter().map(|file| ImportReport::new(file, &mut payments)).collect();
    let exported_rows = reports.iter().flat_map(|report| &report.items).filter(|row| !row.is_e_invoice);
    let issue_dates = exported_rows.filter_map(|row| row.item.issue_date).filter(|date| *date <= firm.view.today);
    let complete_export_date = issue_dates.max().filter(|_| options.complete);
    let queued = &index_queued_documents(firm);
    let mut findings = Findings::default();
    let (groups, listed_numbers) = group_rows(firm, queued, &mut reports, payments, options, &mut findings)?;
    let compare_rows = |link, mut rows: TrustlineRows, findings: &mut Findings| {
        let account = firm.load_account(link)?;
        let mut comparison = Comparison {
            firm,
            credits,
            options,
            has_tables,
            listed_numbers: &listed_numbers,
            queued,
            account,
            findings,
            renumbered_invoices: <_>::default(),
        };
        comparison.check_cumulative_invoices(&mut rows.items)?;
        comparison.exchange_verdicts(&mut rows.items)?;
        comparison.note_complete_export(complete_export_date)?;
        comparison.compare_rows(rows)
    };
    groups.into_iter().try_for_each(|(link, rows)| compare_rows(link, rows, &mut findings))?;
    for (link, mut rows) in std::mem::take(&mut findings.readdressed_rows) {
        compare_rows(link, TrustlineRows { items: rows.iter_mut().collect(), payments: Vec::new() }, &mut findings)?;
        findings.unlisted_rows.extend(rows.into_iter().filter(|row| row.difference.is_some()));
    }
    reports.iter_mut().for_each(ImportReport::skip_closed_items);
    if let Some(report) = reports.last_mut() {
        report.items.extend(findings.unlisted_rows);
        report.warnings = findings.warnings;
    }
    Ok(Plan { report: reports, submissions: findings.submissions })
}

/// Assigns each row to its trustline, or refuses it.
fn group_rows<'r>(
    firm: &Firm,
    queued: &QueuedDocuments,
    reports: &'r mut [ImportReport],
    payments: Vec<ImportItem>,
    options: &CompareOptions,
    findings: &mut Findings,
) -> Result<(BTreeMap<LinkId, TrustlineRows<'r>>, ListedNumbers), ReportError> {
    let mut groups: BTreeMap<_, TrustlineRows> = firm
        .receivables
        .snapshot
        .trustlines
        .iter()
        .filter(|_| options.complete)
        .map(|trustline| (trustline.link, <_>::default()))
        .collect();
    let (mut listed_numbers, mut unassigned_rows) = (ListedNumbers::new(), Vec::new());
    let mut assigned_numbers = ListedNumbers::new();
    let rows: Vec<_> = reports.iter_mut().flat_map(|report| &mut report.items).collect();
    let find_link =
        |item: &ImportItem| firm.counterparties.find_customer_link(&item.counterparty, &item.counterparty_aliases);
    let links: Vec<_> = rows.iter().map(|row| find_link(&row.item)).collect();
    let matched_rows = rows.iter().zip(&links).filter_map(|(row, link)| Some((&row.item, *link.as_ref().ok()?)));
    let contested_names = list_contested_names(firm, queued, matched_rows)?;
    for (row, link) in rows.into_iter().zip(links) {
        let link = link
            .and_then(|link| contested_names.get(&(link, get_counterparty(&row.item))).cloned().map_or(Ok(link), Err));
        let matched_link = link.as_ref().ok().copied();
        listed_numbers.insert((matched_link, get_number_key(&row.item.number)));
        match check_item(firm, &mut row.item, options).and(link) {
            Ok(link) => {
                assigned_numbers.insert((matched_link, get_number_key(&row.item.number)));
                groups.entry(link).or_default().items.push(row);
            }
            Err(error) => unassigned_rows.push((row, error, matched_link)),
        }
    }
    for (row, error, matched_link) in unassigned_rows {
        // A complete export lacks such an invoice, which holds it.
        if !options.complete {
            findings.add_refused_row(firm, queued, &assigned_numbers, row, &error, matched_link)?;
        }
        // The customer of a closed invoice may have been renamed since it was imported.
        let may_be_saved = matches!(row.item.status, ItemStatus::Closed(_)) && error.code.ends_with("counterparty");
        match may_be_saved
            .then(|| find_unlisted_document(firm, queued, &row.item, &listed_numbers))
            .transpose()?
            .flatten()
        {
            Some(saved) => {
                row.item.settlement = None;
                groups.entry(saved.link).or_default().items.push(row);
            }
            None => row.outcome.set_error(error),
        }
    }
    for payment in payments {
        if let Ok(link) = firm.check_currency(payment.currency.as_deref()).and(find_link(&payment)) {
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
    let payee_ambiguity = describe_other_firm("payee", &item.payee);
    item.skip_cause = item.skip_cause.or(payee_ambiguity.as_ref().map(|_| SkipCause::Payee));
    if let Some(ambiguity) = payee_ambiguity.or(fraction_ambiguity)
        && item.status == ItemStatus::Open
    {
        (item.status, item.settlement) = (ItemStatus::Unclear(ambiguity), None);
    }
    Ok(())
}
