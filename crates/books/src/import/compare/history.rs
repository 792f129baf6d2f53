//! Finds the part of an invoice's reduction in a file that nothing on the trustline explains.

use std::collections::HashMap;

use sinbrook_protocol::Amount;

use crate::import::account::Account;
use crate::report::ReportError;
use crate::report::receivables::{Receivable, Reduction};

/// What has paid the invoices of one trustline. It is read on first use.
pub(super) struct ReductionHistory {
    /// The entry of the oldest invoice that is asked about.
    first_sequence: u64,
    /// By the number of the invoice.
    reductions: Option<HashMap<String, Vec<Reduction>>>,
}

impl ReductionHistory {
    /// Returns the history of `invoices`.
    pub fn new<'a>(invoices: impl Iterator<Item = &'a Receivable>) -> Self {
        Self {
            first_sequence: invoices.filter_map(|invoice| invoice.sequence).min().unwrap_or(u64::MAX),
            reductions: None,
        }
    }

    /// Returns the reductions of `invoice`, oldest first.
    pub fn list_reductions(&mut self, account: &Account, invoice: &str) -> Result<&[Reduction], ReportError> {
        let is_loaded = self.reductions.is_some();
        let reductions = self.reductions.get_or_insert_default();
        if !is_loaded {
            for reduction in account.receivables.list_reductions(account.link, self.first_sequence)? {
                reductions.entry(reduction.invoice.clone()).or_default().push(reduction);
            }
        }
        Ok(reductions.get(invoice).map_or(&[], Vec::as_slice))
    }

    /// Returns what credit notes and payments have paid of `invoice`: all of them, and those that do not name it.
    pub fn sum_credits(&mut self, account: &Account, invoice: &str) -> Result<(Amount, Amount), ReportError> {
        let (mut total, mut unnamed_total) = (Amount::ZERO, Amount::ZERO);
        for reduction in self.list_reductions(account, invoice)? {
            let Some((kind, number)) = &reduction.source else { continue };
            let credit = account.receivables.find_document(account.link, *kind, number)?;
            total += reduction.amount;
            if credit.is_some_and(|credit| !credit.get_named_invoices().contains(&reduction.invoice)) {
                unnamed_total += reduction.amount;
            }
        }
        Ok((total, unnamed_total))
    }
}

/// Returns the part of `booked_amount` that `reductions` do not explain.
///
/// An accounting program lags behind the node, so it has the first few set-offs and the first few credits. If no such
/// sum is exact, it is taken to have whole days, as the notices do: among hundreds of set-offs some sum is always near.
pub(super) fn get_unexplained_amount(booked_amount: Amount, reductions: &[Reduction]) -> Amount {
    let (set_offs, credits): (Vec<_>, Vec<_>) = reductions.iter().partition(|reduction| reduction.source.is_none());
    let credit_sums = list_prefix_sums(credits.chunks(1));
    let find_least_gap = |set_off_sums: Vec<Amount>| {
        let gaps = credit_sums.iter().filter(|sum| **sum <= booked_amount).map(|credit_sum| {
            let rest = booked_amount - *credit_sum;
            rest - set_off_sums[set_off_sums.partition_point(|sum| *sum <= rest) - 1]
        });
        gaps.min().unwrap_or_default()
    };
    match find_least_gap(list_prefix_sums(set_offs.chunks(1))) {
        Amount::ZERO => Amount::ZERO,
        _ => find_least_gap(list_prefix_sums(
            set_offs.chunk_by(|first, second| first.booking_date == second.booking_date),
        )),
    }
}

/// Returns zero, and the running total after each of `groups`.
fn list_prefix_sums<'a>(groups: impl Iterator<Item = &'a [&'a Reduction]>) -> Vec<Amount> {
    let totals = groups.scan(Amount::ZERO, |total, group| {
        *total += group.iter().map(|reduction| reduction.amount).sum();
        Some(*total)
    });
    std::iter::once(Amount::ZERO).chain(totals).collect()
}
