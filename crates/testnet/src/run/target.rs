//! Decides when a live run has reached `--target-percent`, from snapshots that were read while lifts ran.
//!
//! A snapshot can hold some edges of a lift and not the others, so the score that it gives can be too high. Its optimum
//! is still an upper bound of the debt that is left to cancel, because without invoices the debts only fall.

use sinbrook_protocol::Amount;
use sinbrook_simulator::report::compute_percent;

use super::snapshot::StartingPoint;

/// What the coordinator does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Wait,
    /// Request the snapshot with this index.
    TakeSnapshot(usize),
    Stop,
}

/// The target of a live run, and the snapshots since its last invoice.
pub struct LiveTarget {
    percent: f64,
    snapshots: Vec<StartingPoint>,
}

impl LiveTarget {
    pub fn new(percent: f64) -> Self {
        Self { percent, snapshots: Vec::new() }
    }

    pub fn add_snapshot(&mut self, snapshot: StartingPoint) {
        self.snapshots.push(snapshot);
    }

    /// Estimates the score when the lifts of the whole run sum to `lifted_amount`.
    pub fn estimate_percent(&self, lifted_amount: Amount) -> Option<f64> {
        self.snapshots.first().map(|first| first.compute_score(lifted_amount))
    }

    /// Stops once the estimate is halfway from the target to 100, and a snapshot confirms that little enough is left.
    pub fn choose_step(&self, lifted_amount: Amount) -> Step {
        let (Some(first), Some(last)) = (self.snapshots.first(), self.snapshots.last()) else {
            return Step::TakeSnapshot(0);
        };
        let is_within_target = |left: Amount| compute_percent(first.optimum - left, first.optimum) >= self.percent;
        if self.estimate_percent(lifted_amount) < Some(self.percent.midpoint(100.0)) {
            Step::Wait
        } else if is_within_target(last.optimum) {
            Step::Stop
        } else if is_within_target(last.optimum - (lifted_amount - last.lifted_amount)) {
            Step::TakeSnapshot(self.snapshots.len())
        } else {
            Step::Wait
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn add_snapshot(target: &mut LiveTarget, optimum: i64, lifted_amount: i64) {
        let (optimum, lifted_amount) = (Amount(optimum), Amount(lifted_amount));
        target.add_snapshot(StartingPoint { balances: Vec::new(), optimum, lifted_amount });
    }

    #[test]
    fn a_half_settled_lift_in_the_first_snapshot_does_not_stop_the_run() {
        let mut target = LiveTarget::new(100.0);
        assert_eq!(target.choose_step(Amount(0)), Step::TakeSnapshot(0));
        // The snapshot holds half of a lift of 300, after which 20 are left.
        add_snapshot(&mut target, 20, 150);
        assert_eq!(target.choose_step(Amount(300)), Step::TakeSnapshot(1));
        add_snapshot(&mut target, 20, 300);
        assert_eq!(target.choose_step(Amount(300)), Step::Wait);
        assert_eq!(target.choose_step(Amount(320)), Step::TakeSnapshot(2));
        add_snapshot(&mut target, 0, 320);
        assert_eq!(target.choose_step(Amount(320)), Step::Stop);
    }

    #[test]
    fn the_estimate_needs_a_margin_above_the_target() {
        let mut target = LiveTarget::new(90.0);
        add_snapshot(&mut target, 1000, 500);
        assert_eq!([1440, 1450].map(|lifted| target.choose_step(Amount(lifted))), [Step::Wait, Step::TakeSnapshot(1)]);
        add_snapshot(&mut target, 100, 1450);
        assert_eq!(target.choose_step(Amount(1450)), Step::Stop);
    }
}
