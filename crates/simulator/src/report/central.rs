//! The reference for the hindsight score: an exact central solver that clears the same invoices at a fixed interval.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::Amount;

use super::{InvoiceOutcome, InvoiceResult};
use crate::checker::MAX_CLEARING_TIME;
use crate::optimum::compute_cancelled_amounts;
use crate::workload::{Workload, compute_total_debt};

/// The time between two runs of the central solver.
const SOLVER_INTERVAL: Duration = MAX_CLEARING_TIME;

/// What the saved live invoices add to the balances, by interval of the central solver and by trustline index.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BalanceChanges(BTreeMap<u64, BTreeMap<usize, Amount>>);

impl BalanceChanges {
    /// Sums the invoices that `results` show as saved.
    pub fn new(workload: &Workload, results: &[InvoiceResult]) -> Self {
        let mut changes = Self::default();
        for result in results.iter().filter(|result| result.outcome == InvoiceOutcome::Saved) {
            let invoice = &workload.invoices[result.index];
            let interval_index = result.get_answer_time(workload).as_secs() / SOLVER_INTERVAL.as_secs();
            changes.add_change(interval_index, invoice.trustline, invoice.get_balance_change());
        }
        changes
    }

    /// Adds the changes of other invoices.
    pub fn merge(&mut self, other: Self) {
        for (interval_index, changes) in other.0 {
            changes.into_iter().for_each(|(trustline, change)| self.add_change(interval_index, trustline, change));
        }
    }

    fn add_change(&mut self, interval_index: u64, trustline: usize, change: Amount) {
        *self.0.entry(interval_index).or_default().entry(trustline).or_default() += change;
    }

    /// Returns the debt that is left if the solver cancels the optimum at the start and after each interval.
    ///
    /// `invoiced_balances` are those of the backlog and these changes, without any lift.
    pub(super) fn compute_remaining_debt(&self, workload: &Workload, invoiced_balances: &[Amount]) -> Amount {
        let mut balances = invoiced_balances.to_vec();
        self.0.values().flatten().for_each(|(&trustline, &change)| balances[trustline] -= change);
        cancel_optimum(workload, &mut balances);
        for changes in self.0.values() {
            changes.iter().for_each(|(&trustline, &change)| balances[trustline] += change);
            cancel_optimum(workload, &mut balances);
        }
        compute_total_debt(&balances)
    }
}

fn cancel_optimum(workload: &Workload, balances: &mut [Amount]) {
    let amounts = compute_cancelled_amounts(workload.firms.len(), &workload.list_debts(balances));
    for (balance, amount) in balances.iter_mut().filter(|balance| **balance != Amount::ZERO).zip(amounts) {
        *balance -= if *balance > Amount::ZERO { amount } else { -amount };
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::workload::{Firm, Invoice, Trustline};

    /// Returns the triangle 0, 1, 2 and the square 0, 1, 3, 4, which share their first edge. Each debt is 10.
    pub fn build_triangle_and_square(square_closing_ms: u64) -> Workload {
        let firms = vec![Firm { id: String::new(), name: String::new() }; 5];
        let mut workload = Workload { firms, ..Workload::default() };
        for (index, (debtor, creditor)) in [(0, 1), (1, 2), (2, 0), (1, 3), (3, 4), (4, 0)].into_iter().enumerate() {
            let firms = [usize::min(debtor, creditor), usize::max(debtor, creditor)];
            workload.trustlines.push(Trustline { firms, limits: [Amount(10); 2] });
            let time_ms = Some(if index == 5 { square_closing_ms } else { 0 });
            let invoice = Invoice::new(time_ms, index, usize::from(debtor > creditor), Amount(10));
            workload.invoices.push(Invoice { id: "1".into(), ..invoice });
        }
        workload
    }

    #[test]
    fn the_solver_misses_a_longer_loop_that_closes_after_its_run() {
        for (last_time_ms, expected_debt) in [(599_000, 20), (600_000, 30)] {
            let workload = build_triangle_and_square(last_time_ms);
            let results = [0, 1, 2, 3, 4, 5].map(|index| InvoiceResult {
                index,
                outcome: InvoiceOutcome::Saved,
                latency: Duration::ZERO,
            });
            let balances = workload.compute_balances(&workload.invoices);
            let debt = BalanceChanges::new(&workload, &results).compute_remaining_debt(&workload, &balances);
            assert_eq!(debt, Amount(expected_debt));
        }
    }
}
