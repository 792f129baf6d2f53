//! The estimates of the network's invoices that batches carry, and the thresholds for small amounts that follow from them.
//!
//! Each batch moves a node's estimates one step toward its own invoices, and toward those of each neighbour. All steps are
//! bounded, so a neighbour with false values counts for no more than an honest one.

use std::collections::{BTreeSet, VecDeque};

use sinbrook_ledger::{Amount, Debts, LinkId};

use crate::config::*;
use crate::{Estimates, Magnitude};

/// One node's estimates.
#[derive(Debug, Default)]
pub struct Estimator {
    /// The amounts of the node's last documents in either role.
    amounts: VecDeque<Magnitude>,
    /// For the last documents that have raised a payable, whether another of the same amount would exceed the limit.
    near_limit_flags: VecDeque<bool>,
    /// The median invoice as a fractional [`Magnitude`], and the share of the invoices that are near their limits.
    median: Option<f64>,
    near_limit_share: f64,
    /// The links whose estimates the node has merged since its last batch.
    merged_links: BTreeSet<LinkId>,
}

fn add_sample<Sample>(samples: &mut VecDeque<Sample>, sample: Sample) {
    samples.truncate(SAMPLE_COUNT - 1);
    samples.push_front(sample);
}

impl Estimator {
    /// Takes a document that has changed `old_debts` to `debts`. Returns whether that has changed a debt.
    pub fn record_document(&mut self, old_debts: Debts, debts: Debts) -> bool {
        let increase = (debts.payable - debts.receivable) - (old_debts.payable - old_debts.receivable);
        if increase > Amount::ZERO {
            add_sample(&mut self.near_limit_flags, increase > debts.available_credit);
        }
        if increase != Amount::ZERO {
            add_sample(&mut self.amounts, Magnitude::from_amount(increase.abs()));
        }
        increase != Amount::ZERO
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
        let share = (f64::from(received.near_limit_percent) / 100.0).min(2.0 * NEAR_LIMIT_SHARE);
        self.near_limit_share = self.near_limit_share.midpoint(share);
    }

    /// Moves the estimates toward the node's own documents, at the start of a batch.
    pub fn update_estimates(&mut self) {
        self.merged_links.clear();
        let mut amounts = Vec::from(self.amounts.clone());
        amounts.sort_unstable();
        if let Some(own_median) = amounts.get(amounts.len() / 2).map(|median| f64::from(median.0)) {
            // The first estimate is rounded to a power of four, because the neighbours see it.
            let unit = 2.0 * f64::from(Magnitude::DOUBLING);
            let move_median = |median: f64| median + MEDIAN_STEP.copysign(own_median - median);
            self.median = Some(self.median.map_or((own_median / unit).round() * unit, move_median));
        }
        if !self.near_limit_flags.is_empty() {
            let near_count = self.near_limit_flags.iter().filter(|&&is_near| is_near).count();
            let own_share = near_count as f64 / self.near_limit_flags.len() as f64;
            self.near_limit_share += OWN_SHARE_WEIGHT * (own_share - self.near_limit_share);
        }
    }

    pub fn get_estimates(&self) -> Estimates {
        Estimates {
            median: self.median.map(|median| Magnitude(median.round() as u16)),
            near_limit_percent: (self.near_limit_share * 100.0).round() as u8,
        }
    }

    /// Returns the least amount that a walk takes during a hold, and the largest excess that stops. Both fall where limits
    /// bind, because even small lifts then free credit that invoices need.
    pub fn compute_thresholds(&self) -> (Amount, Amount) {
        let median = self.get_estimates().median.map_or(0.0, |median| median.get_max_amount().0 as f64);
        let reduction = (2.0 * self.near_limit_share / NEAR_LIMIT_SHARE - 1.0).clamp(0.0, 1.0);
        let scale = |reduction: f64| Amount((median * SMALL_AMOUNT_SHARE * (1.0 - reduction)) as i64);
        (scale(reduction), scale(reduction * MAX_STOP_REDUCTION))
    }
}
