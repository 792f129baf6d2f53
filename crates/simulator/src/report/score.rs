//! The share of the optimum that a run cancelled.

use std::collections::HashMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Time};

use super::{BalanceChanges, DayScore};
use crate::checker::{LiftEdge, LiftKey, LogSummary, Settlement};
use crate::workload::{Workload, compute_total_debt};

/// The state of the whole network at one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The time since the score's clock started: when clearing was switched on, or the last live invoice was saved.
    pub elapsed: Duration,
    /// The sum of |balance|, counting only entries that are durable at both ends.
    pub total_debt: Amount,
    /// The messages sent since clearing was switched on.
    pub message_count: u64,
}

/// One point of [`ScoreReport::timeline`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScorePoint {
    /// See [`Sample::elapsed`].
    pub seconds: f64,
    /// The score.
    pub percent: f64,
    /// See [`Sample::message_count`].
    pub message_count: u64,
}

/// How much debt was cancelled, and when.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ScoreReport {
    /// The sum of |balance| when the clock started.
    pub debt_before: Amount,
    /// The maximum circulation of those balances.
    pub optimum: Amount,
    /// `debt_before` less the final sum of |balance|.
    pub cancelled: Amount,
    /// The score: `cancelled` as a share of `optimum`.
    pub percent: f64,
    /// The time after which the score stays at 90% or more.
    pub seconds_to_90_percent: Option<f64>,
    /// The time after which the score stays at 99% or more.
    pub seconds_to_99_percent: Option<f64>,
    /// For a live run: the score if "before" is the net of all saved invoices, as if no lift had run.
    pub hindsight_percent: Option<f64>,
    /// The hindsight score of an exact central solver that clears the same saved invoices every 10 minutes.
    pub central_hindsight_percent: Option<f64>,
    /// For a live run: the sum of [`DayScore::cancelled`] as a share of the sum of [`DayScore::optimum`].
    pub day_percent: Option<f64>,
    /// The same for [`DayScore::online_solver_cancelled`].
    pub online_solver_day_percent: Option<f64>,
    /// The result of each day.
    pub days: Vec<DayScore>,
    /// The score over time, without the samples that repeat the previous one.
    pub timeline: Vec<ScorePoint>,
}

impl ScoreReport {
    /// Scores `samples`, of which the last one is the final state, against the debt and the optimum when the clock started.
    pub fn from_optimum(debt_before: Amount, optimum: Amount, samples: &[Sample]) -> Self {
        let mut timeline: Vec<_> = samples
            .iter()
            .map(|sample| ScorePoint {
                seconds: sample.elapsed.as_secs_f64(),
                percent: compute_percent(debt_before - sample.total_debt, optimum),
                message_count: sample.message_count,
            })
            .collect();
        timeline.dedup_by_key(|point| (point.percent, point.message_count));
        let cancelled = samples.last().map_or(Amount::ZERO, |sample| debt_before - sample.total_debt);
        let percent = compute_percent(cancelled, optimum);
        let report = Self { debt_before, optimum, cancelled, percent, timeline, ..Self::default() };
        let [seconds_to_90_percent, seconds_to_99_percent] =
            [90.0, 99.0].map(|percent| report.find_point(percent).map(|point| point.seconds));
        Self { seconds_to_90_percent, seconds_to_99_percent, ..report }
    }

    /// Sets the hindsight scores. `invoiced_balances` are those of the backlog and `changes`, without any lift.
    pub fn set_hindsight(&mut self, workload: &Workload, invoiced_balances: &[Amount], changes: &BalanceChanges) {
        let (optimum, central_debt) = rayon::join(
            || workload.compute_optimum(invoiced_balances),
            || changes.compute_remaining_debt(workload, invoiced_balances),
        );
        let invoiced_debt = compute_total_debt(invoiced_balances);
        [self.hindsight_percent, self.central_hindsight_percent] = [self.debt_before - self.cancelled, central_debt]
            .map(|final_debt| Some(compute_percent(invoiced_debt - final_debt, optimum)));
    }

    /// Returns the point from which the score stays at `percent` or more.
    pub fn find_point(&self, percent: f64) -> Option<&ScorePoint> {
        self.timeline.iter().rev().take_while(|point| point.percent >= percent).last()
    }
}

/// Returns `cancelled` as a percentage of `optimum`. With nothing to cancel, that is 100.
pub fn compute_percent(cancelled: Amount, optimum: Amount) -> f64 {
    if optimum == Amount::ZERO { 100.0 } else { 100.0 * (cancelled.0 as f64 / optimum.0 as f64) }
}

/// The committed edges of one lift.
#[derive(Clone, Copy, Debug)]
pub struct CommittedLift {
    /// The earliest booking time of their `settle` entries.
    pub first_settled_at: Time,
    /// The latest one.
    pub last_settled_at: Time,
    /// The sum of the cancelling ones, less that of the restoring ones.
    pub amount: Amount,
}

/// The lifts that committed an edge.
pub type LiftIndex = HashMap<LiftKey, CommittedLift>;

/// Groups the committed edges in `summaries` by lift.
pub fn index_lifts(summaries: &[LogSummary]) -> LiftIndex {
    let mut lifts = LiftIndex::new();
    for edge in summaries.iter().flat_map(|summary| &summary.lift_edges) {
        if let Some(Settlement { is_committed: true, settled_at, .. }) = edge.settlement {
            let empty =
                CommittedLift { first_settled_at: settled_at, last_settled_at: settled_at, amount: Amount::ZERO };
            let lift = lifts.entry(edge.lift).or_insert(empty);
            lift.first_settled_at = lift.first_settled_at.min(settled_at);
            lift.last_settled_at = lift.last_settled_at.max(settled_at);
            lift.amount += edge.get_cancelled_amount();
        }
    }
    lifts
}

/// The balances with every invoice, but without the lifts that settled their first edge after some time.
///
/// They are kept as the terms of a sum, so that each host can contribute those of its own logs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PastBalances {
    /// The firms of a trustline, and a part of its balance.
    terms: Vec<([u32; 2], Amount)>,
}

impl PastBalances {
    /// Takes the balances of `summaries` without the edges that settled after `time`.
    pub fn new(summaries: &[LogSummary], time: Time) -> Self {
        let mut balances = Self::default();
        for summary in summaries {
            let later_amount = list_later_edges(summary, time).map(|edge| edge.amount).sum();
            balances.add_receivable(summary, summary.balance.max(Amount::ZERO) + later_amount);
        }
        balances
    }

    /// Cancels the later edges of the `lifts` that had settled an edge by `time`.
    ///
    /// A lift counts as a whole, because one that is half settled leaves a path whose cancellation no optimum includes.
    pub fn complete_lifts(&mut self, summaries: &[LogSummary], lifts: &LiftIndex, time: Time) {
        for summary in summaries {
            let edges = list_later_edges(summary, time).filter(|edge| lifts[&edge.lift].first_settled_at <= time);
            self.add_receivable(summary, -edges.map(|edge| edge.amount).sum::<Amount>());
        }
    }

    fn add_receivable(&mut self, &LogSummary { firm, peer, .. }: &LogSummary, amount: Amount) {
        if amount != Amount::ZERO {
            self.terms.push(if peer < firm { ([peer, firm], amount) } else { ([firm, peer], -amount) });
        }
    }

    /// Adds the terms of other logs.
    pub fn merge(&mut self, other: Self) {
        self.terms.extend(other.terms);
    }

    /// Returns the balance of each trustline of `workload`.
    pub fn sum_balances(&self, workload: &Workload) -> Vec<Amount> {
        let mut sums = HashMap::<_, Amount>::with_capacity(workload.trustlines.len());
        self.terms.iter().for_each(|&(firms, amount)| *sums.entry(firms).or_default() += amount);
        let pairs = workload.trustlines.iter().map(|trustline| trustline.firms.map(|firm| firm as u32));
        pairs.map(|firms| sums.get(&firms).copied().unwrap_or_default()).collect()
    }
}

/// Returns the edges of `summary` that committed after `time`.
fn list_later_edges(summary: &LogSummary, time: Time) -> impl Iterator<Item = &LiftEdge> {
    let is_later = move |settlement: Settlement| settlement.is_committed && settlement.settled_at > time;
    summary.lift_edges.iter().filter(move |edge| edge.settlement.is_some_and(is_later))
}

/// Returns the [`PastBalances`] at `time` from the `summaries` of the whole network.
pub fn compute_balances_at(workload: &Workload, summaries: &[LogSummary], time: Time) -> Vec<Amount> {
    let mut balances = PastBalances::new(summaries, time);
    balances.complete_lifts(summaries, &index_lifts(summaries), time);
    balances.sum_balances(workload)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_to_a_score_starts_after_the_last_sample_below_it() {
        let samples = [(1, 900), (2, 810), (3, 830), (4, 820), (5, 820), (6, 803)].map(|(seconds, total_debt)| {
            Sample { elapsed: Duration::from_secs(seconds), total_debt: Amount(total_debt), message_count: 0 }
        });
        let report = ScoreReport::from_optimum(Amount(1000), Amount(200), &samples);
        assert_eq!((report.cancelled, report.percent), (Amount(197), 98.5));
        assert_eq!((report.seconds_to_90_percent, report.seconds_to_99_percent), (Some(4.0), None));
    }
}
