//! How long new cycles wait for a lift. See [`NEW_CYCLE_PREFIX`](crate::workload::NEW_CYCLE_PREFIX).

use std::collections::{BTreeMap, HashMap};

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Time};

use super::{Distribution, InvoiceOutcome, InvoiceResult, compute_percent};
use crate::checker::LogSummary;
use crate::workload::Workload;

/// One saved invoice of a new cycle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CycleInvoice {
    /// The invoice number, which names the cycle.
    id: String,
    saved_at: Time,
    /// When lifts had cancelled 90% of the amount.
    cleared_at: Option<Time>,
}

/// The waiting times of the new cycles.
///
/// A cycle ends with its first cleared invoice, because the optimum may use that debt for a longer loop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CycleReport {
    /// The cycles that still existed at the end of the run.
    pub uncleared_count: usize,
    /// For the others, the time from the last saved invoice until lifts had cancelled 90% of one of them.
    pub wait_seconds: Distribution,
}

/// Returns the saved invoices of new cycles among `results`. `summaries` has their creditors' logs.
pub fn list_cycle_invoices(
    workload: &Workload,
    results: &[InvoiceResult],
    summaries: &[LogSummary],
    start: Time,
) -> Vec<CycleInvoice> {
    let saved_results = results.iter().filter(|result| result.outcome == InvoiceOutcome::Saved);
    let results_by_end: HashMap<_, _> = saved_results
        .map(|result| (result, &workload.invoices[result.index]))
        .filter(|(_, invoice)| invoice.is_in_new_cycle())
        .map(|(result, invoice)| ([workload.get_creditor(invoice), workload.get_debtor(invoice)], (result, invoice)))
        .collect();
    let invoices = summaries.iter().filter_map(|summary| {
        let (result, invoice) = results_by_end.get(&[summary.firm as usize, summary.peer as usize])?;
        let (saved_at, cleared_at) =
            (start + result.get_answer_time(workload), find_clearing_time(summary, invoice.amount));
        Some(CycleInvoice { id: invoice.id.clone(), saved_at, cleared_at })
    });
    invoices.collect()
}

fn find_clearing_time(summary: &LogSummary, invoiced_amount: Amount) -> Option<Time> {
    let committed_edges = summary.lift_edges.iter().filter(|edge| edge.is_committed() && !edge.is_restore);
    let mut lifts: Vec<_> =
        committed_edges.filter_map(|edge| Some((edge.settlement?.settled_at, edge.amount))).collect();
    lifts.sort_unstable();
    let mut lifted_amount = Amount::ZERO;
    lifts.into_iter().find_map(|(time, amount)| {
        lifted_amount += amount;
        (compute_percent(lifted_amount, invoiced_amount) >= 90.0).then_some(time)
    })
}

impl CycleReport {
    /// Groups `invoices` by cycle.
    pub fn new(invoices: &[CycleInvoice]) -> Self {
        let mut cycles = BTreeMap::<_, Vec<_>>::new();
        invoices.iter().for_each(|invoice| cycles.entry(&invoice.id).or_default().push(invoice));
        let waits = cycles.values().filter_map(|invoices| {
            let closed_at = invoices.iter().map(|invoice| invoice.saved_at).max()?;
            Some((invoices.iter().filter_map(|invoice| invoice.cleared_at).min()? - closed_at).as_secs_f64())
        });
        let wait_seconds: Distribution = waits.collect();
        Self { uncleared_count: cycles.len() - wait_seconds.count, wait_seconds }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cycle_waits_from_its_last_saved_to_its_first_cleared_invoice() {
        let get_time = |seconds: i64| Time(seconds * 1_000_000);
        let invoices =
            [("a", 1, Some(9)), ("b", 1, None), ("a", 3, None), ("a", 2, Some(7))].map(|(id, saved, cleared)| {
                CycleInvoice { id: id.into(), saved_at: get_time(saved), cleared_at: cleared.map(get_time) }
            });
        assert_eq!(
            CycleReport::new(&invoices),
            CycleReport { uncleared_count: 1, wait_seconds: [4.0].into_iter().collect() }
        );
    }
}
