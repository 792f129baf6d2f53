//! The estimates of the network's invoices that batches carry, and the threshold for small amounts that follows from them.
//!
//! Each batch moves a node's estimates one step toward its own invoices, and toward those of each neighbour. All steps are
//! bounded, so a neighbour with false values counts for no more than an honest one.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use sinbrook_ledger::{Amount, Debts, LinkId, Time};

use crate::config::*;
use crate::{Estimates, Magnitude};

fn add_sample<Sample>(samples: &mut VecDeque<Sample>, sample: Sample) {
    samples.truncate(SAMPLE_COUNT - 1);
    samples.push_front(sample);
}

/// The estimated mean of a value that each document has.
#[derive(Debug, Default)]
struct Mean {
    /// The values of the node's last documents.
    samples: VecDeque<u8>,
    value: f64,
}

impl Mean {
    /// Moves halfway to a `received` mean, which counts up to twice the `threshold` that depends on it.
    fn merge_value(&mut self, received: u8, threshold: f64) {
        self.value = self.value.midpoint(f64::from(received).min(2.0 * threshold));
    }

    fn update_value(&mut self, own_weight: f64) {
        if !self.samples.is_empty() {
            let own_value = self.samples.iter().copied().map(f64::from).sum::<f64>() / self.samples.len() as f64;
            self.value += own_weight * (own_value - self.value);
        }
    }
}

/// One node's estimates.
#[derive(Debug, Default)]
pub struct Estimator {
    /// The amounts of the node's last documents in either role, and the network's median as a fractional [`Magnitude`].
    amounts: VecDeque<Magnitude>,
    median: Option<f64>,
    /// See [`Estimates`].
    near_limit_percent: Mean,
    frequent_percent: Mean,
    hop_count: Mean,
    /// The edges that the node has committed since its last document.
    commit_count: u8,
    /// The last document that has raised the payable of each link.
    purchase_times: BTreeMap<LinkId, Time>,
    /// The links whose estimates the node has merged since its last batch.
    merged_links: BTreeSet<LinkId>,
}

impl Estimator {
    /// Takes a document that has changed `old_debts` of `link` to `debts`. Returns whether that has changed a debt.
    pub fn record_document(&mut self, now: Time, link: LinkId, old_debts: Debts, debts: Debts) -> bool {
        let increase = (debts.payable - debts.receivable) - (old_debts.payable - old_debts.receivable);
        if increase > Amount::ZERO {
            let is_near_limit = increase > debts.available_credit;
            let is_frequent = self.purchase_times.insert(link, now).is_some_and(|time| now < time + ADMISSION_INTERVAL);
            add_sample(&mut self.near_limit_percent.samples, 100 * u8::from(is_near_limit));
            add_sample(&mut self.frequent_percent.samples, 100 * u8::from(is_frequent));
        }
        if increase != Amount::ZERO {
            add_sample(&mut self.amounts, Magnitude::from_amount(increase.abs()));
            add_sample(&mut self.hop_count.samples, std::mem::take(&mut self.commit_count));
        }
        increase != Amount::ZERO
    }

    pub fn record_commit(&mut self) {
        self.commit_count = self.commit_count.saturating_add(1);
    }

    /// Moves the estimates halfway to the arbitrary ones `received` on `link`, once in each batch.
    pub fn merge_estimates(&mut self, link: LinkId, received: Estimates) {
        if !self.merged_links.insert(link) {
            return;
        }
        if let Some(received) = received.median.map(|median| f64::from(median.min(Magnitude::MAX).0)) {
            let median = self.median.get_or_insert(received);
            *median += ((received - *median) / 2.0).clamp(-MEDIAN_STEP, MEDIAN_STEP);
        }
        self.near_limit_percent.merge_value(received.near_limit_percent, NEAR_LIMIT_PERCENT);
        self.frequent_percent.merge_value(received.frequent_percent, FREQUENT_PERCENT);
        self.hop_count.merge_value(received.hop_count, COSTLY_HOP_COUNT);
    }

    /// Moves the estimates toward the node's own documents, at the start of a batch.
    pub fn update_estimates(&mut self) {
        self.merged_links.clear();
        if let Some(own_median) = self.find_own_median().map(|median| f64::from(median.0)) {
            // The first estimate is rounded to a power of four, because the neighbours see it.
            let unit = 2.0 * f64::from(Magnitude::DOUBLING);
            let move_median = |median: f64| median + MEDIAN_STEP.copysign(own_median - median);
            self.median = Some(self.median.map_or((own_median / unit).round() * unit, move_median));
        }
        self.near_limit_percent.update_value(OWN_MEAN_WEIGHT);
        self.frequent_percent.update_value(OWN_FREQUENT_WEIGHT);
        self.hop_count.update_value(OWN_MEAN_WEIGHT);
    }

    fn find_own_median(&self) -> Option<Magnitude> {
        let mut amounts = Vec::from(self.amounts.clone());
        amounts.sort_unstable();
        amounts.get(amounts.len() / 2).copied()
    }

    /// Returns the estimated median, but at most four times the node's own. A node's first estimate can be one neighbour's false value.
    pub fn find_bounded_median(&self) -> Option<Amount> {
        let max_median = self.find_own_median()?.shift(2 * Magnitude::DOUBLING);
        Some(self.get_estimates().median?.min(max_median).get_max_amount())
    }

    pub fn get_estimates(&self) -> Estimates {
        Estimates {
            median: self.median.map(|median| Magnitude(median.round() as u16)),
            near_limit_percent: self.near_limit_percent.value.round() as u8,
            frequent_percent: self.frequent_percent.value.round() as u8,
            hop_count: self.hop_count.value.round() as u8,
        }
    }

    /// Returns the amount below which a lift is not worth its hops. It is lower where few invoices are on loops, because the
    /// amounts that wait are then a larger share of what can be cleared. It also falls with the node's `up_share` of links, because
    /// what waits at a firm that leaves is lost for the day.
    pub fn compute_small_amount(&self, up_share: f64) -> Amount {
        let median = self.get_estimates().median.map_or(0.0, |median| median.get_max_amount().0 as f64);
        let share = SMALL_AMOUNT_SHARES.end * (self.hop_count.value / COSTLY_HOP_COUNT).min(1.0);
        let share = share.max(SMALL_AMOUNT_SHARES.start) * up_share.powi(2);
        Amount((median * share.max(MIN_SMALL_AMOUNT_SHARE)) as i64)
    }

    /// Returns whether limits bind, so that even small lifts free credit that invoices need.
    pub fn do_limits_bind(&self) -> bool {
        self.near_limit_percent.value >= NEAR_LIMIT_PERCENT
    }

    /// Returns whether invoices also follow each other so fast that a later lift or a restore would get many refused.
    pub fn is_credit_urgent(&self) -> bool {
        self.do_limits_bind() && self.frequent_percent.value >= FREQUENT_PERCENT
    }
}
