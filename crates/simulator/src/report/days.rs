//! The day score: the share of a working day's optimum that is cancelled at its closing time.

use std::collections::BTreeMap;
use std::time::Duration;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Time};

use super::{LiftIndex, PastBalances, ScoreReport, compute_percent};
use crate::checker::LogSummary;
use crate::optimum::{Debt, compute_unused_capacities};
use crate::workload::{Day, Workload, compute_total_debt};

/// How often the reference solver runs in one day: every 10 minutes in a day of 10 hours.
const SOLVER_RUN_COUNT: u64 = 60;

/// The result of one day. U is the opening balances plus all the day's documents, whether saved or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayScore {
    /// The maximum circulation of U.
    pub optimum: Amount,
    /// The sum of |U| less the sum of |balance| at closing time.
    pub cancelled: Amount,
    /// The same for an exact solver that can change, and correct, only the trustlines whose firms are both online.
    pub online_solver_cancelled: Amount,
}

/// What the day scores need of one or more hosts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DayTally {
    /// What the live documents add to each trustline's balance, by the first of [`list_solver_times`] that follows them.
    changes: BTreeMap<u64, BTreeMap<usize, Amount>>,
    /// The balances with every saved document, and with the lifts up to each of [`list_lift_times`].
    lifted_balances: Vec<PastBalances>,
}

/// Returns the opening time of `day` and the times of the solver's runs, of which the last is the closing time.
fn list_solver_times(day: &Day) -> impl Iterator<Item = u64> {
    (0..=SOLVER_RUN_COUNT).map(|index| day.opening_ms + (day.closing_ms - day.opening_ms) * index / SOLVER_RUN_COUNT)
}

/// Returns a time before every lift, and then the opening and closing time of each day.
fn list_lift_times(days: &[Day], start: Time) -> impl Iterator<Item = Time> {
    let times_ms = days.iter().flat_map(|day| [day.opening_ms, day.closing_ms]);
    let get_time = move |time_ms| if time_ms == 0 { Time::default() } else { start + Duration::from_millis(time_ms) };
    days.first().map(|_| 0).into_iter().chain(times_ms).map(get_time)
}

impl DayTally {
    /// Sums the live documents of `workload` and the lifts of `summaries`, in a run whose live phase begins at `start`.
    pub fn new(workload: &Workload, days: &[Day], summaries: &[LogSummary], start: Time) -> Self {
        let lifted_balances = list_lift_times(days, start).map(|time| PastBalances::new(summaries, time)).collect();
        let times_ms: Vec<_> = days.iter().flat_map(list_solver_times).collect();
        let mut tally = Self { lifted_balances, ..Self::default() };
        for invoice in workload.get_live_invoices() {
            if let Some(&time_ms) = times_ms.get(times_ms.partition_point(|&time_ms| Some(time_ms) < invoice.time_ms)) {
                tally.add_change(time_ms, invoice.trustline, invoice.get_balance_change());
            }
        }
        tally
    }

    /// See [`PastBalances::complete_lifts`].
    pub fn complete_lifts(&mut self, days: &[Day], summaries: &[LogSummary], lifts: &LiftIndex, start: Time) {
        for (balances, time) in self.lifted_balances.iter_mut().zip(list_lift_times(days, start)) {
            balances.complete_lifts(summaries, lifts, time);
        }
    }

    /// Adds the tally of other hosts.
    pub fn merge(&mut self, other: Self) {
        for (time_ms, changes) in other.changes {
            changes.into_iter().for_each(|(trustline, change)| self.add_change(time_ms, trustline, change));
        }
        self.lifted_balances.resize(other.lifted_balances.len(), PastBalances::default());
        self.lifted_balances.iter_mut().zip(other.lifted_balances).for_each(|(own, other)| own.merge(other));
    }

    fn add_change(&mut self, time_ms: u64, trustline: usize, change: Amount) {
        *self.changes.entry(time_ms).or_default().entry(trustline).or_default() += change;
    }

    fn apply_changes(&self, balances: &mut [Amount], times_ms: impl std::ops::RangeBounds<u64>) {
        let changes = self.changes.range(times_ms).flat_map(|(_, changes)| changes);
        changes.for_each(|(&trustline, &change)| balances[trustline] += change);
    }

    /// Sets the day scores of `report`. `backlog_balances` are those before the live phase.
    pub fn set_scores(&self, report: &mut ScoreReport, workload: &Workload, days: &[Day], backlog_balances: &[Amount]) {
        let lifted: Vec<_> = self.lifted_balances.iter().map(|balances| balances.sum_balances(workload)).collect();
        let compute_balances = |lift_index: usize, time_ms: u64| {
            let lift_changes = lifted[lift_index].iter().zip(&lifted[0]).map(|(&after, &before)| after - before);
            let mut balances: Vec<_> = lift_changes.zip(backlog_balances).map(|(lift, &base)| base + lift).collect();
            self.apply_changes(&mut balances, ..=time_ms);
            balances
        };
        let score_day = |(index, day): (usize, &Day)| {
            let uncleared_balances = compute_balances(2 * index + 1, day.closing_ms);
            let uncleared_debt = compute_total_debt(&uncleared_balances);
            let (optimum, solver_debt) = rayon::join(
                || workload.compute_optimum(&uncleared_balances),
                || self.run_solver(workload, day, compute_balances(2 * index + 1, day.opening_ms)),
            );
            let cancelled = uncleared_debt - compute_total_debt(&compute_balances(2 * index + 2, day.closing_ms));
            DayScore { optimum, cancelled, online_solver_cancelled: uncleared_debt - solver_debt }
        };
        report.days = days.par_iter().enumerate().map(score_day).collect();
        let sum_days = |get_amount: fn(&DayScore) -> Amount| report.days.iter().map(get_amount).sum();
        let amounts = [sum_days(|day| day.cancelled), sum_days(|day| day.online_solver_cancelled)];
        let optimum = sum_days(|day| day.optimum);
        [report.day_percent, report.online_solver_day_percent] =
            amounts.map(|amount| (!days.is_empty()).then(|| compute_percent(amount, optimum)));
    }

    /// Returns the debt that the reference solver leaves at the closing time of `day`.
    fn run_solver(&self, workload: &Workload, day: &Day, opening_balances: Vec<Amount>) -> Amount {
        let mut runs: Vec<_> = list_solver_times(day).map(|time_ms| (time_ms, workload.find_absent(time_ms))).collect();
        runs.dedup_by_key(|(time_ms, _)| *time_ms);
        // A run with every firm online corrects all earlier ones.
        runs.drain(..runs.iter().rposition(|(_, absent_firms)| absent_firms.is_empty()).unwrap_or(0));
        let (mut balances, mut uncleared_balances) = (opening_balances.clone(), opening_balances);
        let mut first_ms = day.opening_ms + 1;
        for (time_ms, absent_firms) in runs {
            for balances in [&mut balances, &mut uncleared_balances] {
                self.apply_changes(balances, std::ops::Range { start: first_ms, end: time_ms + 1 });
            }
            first_ms = time_ms + 1;
            let is_online =
                |&index: &usize| !workload.trustlines[index].firms.iter().any(|firm| absent_firms.contains(firm));
            let indexes: Vec<_> = (0..balances.len()).filter(is_online).collect();
            minimize_debts(workload, &indexes, &uncleared_balances, &mut balances);
        }
        compute_total_debt(&balances)
    }
}

/// Minimizes the `balances` of the trustlines at `indexes` without changing a net position. Each stays in the range
/// that zero, its balance and its uncleared balance span.
fn minimize_debts(workload: &Workload, indexes: &[usize], uncleared_balances: &[Amount], balances: &mut [Amount]) {
    let get_debt = |index: usize, balance| workload.trustlines[index].get_debt(balance);
    let bounds = indexes.iter().flat_map(|&index| {
        let values = [balances[index], uncleared_balances[index]].into_iter();
        [values.clone().fold(Amount::ZERO, Amount::max), values.fold(Amount::ZERO, Amount::min)]
            .map(|bound| (index, bound))
    });
    let bounds: Vec<_> = bounds.filter(|&(_, bound)| bound != Amount::ZERO).collect();
    let capacities: Vec<Debt> = bounds.iter().map(|&(index, bound)| get_debt(index, bound)).collect();
    let debts: Vec<Debt> = indexes.iter().map(|&index| get_debt(index, std::mem::take(&mut balances[index]))).collect();
    for ((index, bound), unused) in
        bounds.into_iter().zip(compute_unused_capacities(workload.firms.len(), &capacities, &debts))
    {
        balances[index] += if bound > Amount::ZERO { bound - unused } else { bound + unused };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::central::tests::build_triangle_and_square;
    use crate::simulator::{Options, run_workload};
    use crate::workload::{Fault, FaultAction};

    const DAY: Day = Day { opening_ms: 0, closing_ms: 3_600_000 };

    #[test]
    fn the_solver_corrects_a_short_loop_only_while_the_firms_of_both_loops_are_online() {
        // Firm 2 is only on the triangle, and firm 3 only on the square.
        for (absence, expected_amount) in [(None, 40), (Some((2, 600_000)), 30), (Some((3, 0)), 30), (Some((0, 0)), 0)]
        {
            let mut workload = build_triangle_and_square(1_800_000);
            let build_fault =
                |(firm, time_ms)| Fault { time_ms, action: FaultAction::Kill, firm, duration_ms: 7_200_000 };
            workload.faults.extend(absence.map(build_fault));
            let mut report = ScoreReport::default();
            DayTally::new(&workload, &[DAY], &[], Time(1)).set_scores(
                &mut report,
                &workload,
                &[DAY],
                &[Amount::ZERO; 6],
            );
            let expected = DayScore {
                optimum: Amount(40),
                cancelled: Amount::ZERO,
                online_solver_cancelled: Amount(expected_amount),
            };
            assert_eq!(report.days, [expected], "{absence:?}");
        }
    }

    #[test]
    fn a_day_counts_unsaved_invoices_but_no_lift_after_its_closing_time() {
        let mut workload = build_triangle_and_square(1_800_000);
        workload.faults.push(Fault { time_ms: 0, action: FaultAction::Kill, firm: 0, duration_ms: 3_700_000 });
        workload.days = vec![DAY, Day { opening_ms: 3_650_000, closing_ms: 7_200_000 }];
        let score = run_workload(&workload, Options::default(), Duration::from_secs(600), |_| {}).unwrap().score;
        let amounts: Vec<_> = score.days.iter().map(|day| (day.cancelled.0, day.optimum.0)).collect();
        assert_eq!((amounts, score.day_percent), (vec![(0, 40), (40, 40)], Some(50.0)));
    }
}
