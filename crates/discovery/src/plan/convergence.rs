//! When the plan may be lifted. A lift is final, so one on a plan that still changes can destroy a longer loop.

use sinbrook_ledger::{Amount, Time};

use super::Planner;
use super::activity::Activity;

/// Excess delays a node's lifts if it is above this share of the node's planned payables.
const SIGNIFICANT_PERCENT: i128 = 30;
/// The same in a graph of long loops, where each unit of excess stands for more of the optimum.
const SIGNIFICANT_DEEP_PERCENT: i128 = 1;
/// The weight of recently lifted plan in that comparison, so that lifts rarely stop once they have begun.
const LIFTED_WEIGHT: i128 = 16;
/// The age from which excess on long loops is passed on by messages of its own.
const MIN_WARNING_AGE: u16 = 24;
/// A node stops lifting when its deferred debt is above this share of its remaining and recently lifted plan.
const OUTDATED_PERCENT: i128 = 200;

impl Planner {
    /// Returns whether the next batch would replace most of this node's plan, so that lifts should wait for it.
    pub(super) fn has_outdated_plan(&self, now: Time) -> bool {
        self.deferred * 100 > (self.throughput + self.lifted.get_amount(now)) * OUTDATED_PERCENT
    }

    /// Returns whether `activity` could change this node's plan by much. In a small network any activity can.
    pub(super) fn is_significant(&self, now: Time, activity: Activity) -> bool {
        let percent = if self.level.is_fine() {
            0
        } else if self.is_deep() {
            SIGNIFICANT_DEEP_PERCENT
        } else {
            SIGNIFICANT_PERCENT
        };
        activity.exceeds((self.throughput + self.lifted.get_amount(now) * LIFTED_WEIGHT) * percent / 100)
    }

    /// Postpones lifts if the largest `activity` of a round is significant.
    pub(super) fn update_convergence(&mut self, now: Time, activity: Activity) {
        if !self.is_significant(now, activity) {
            return;
        }
        self.pacer.record_activity(now, activity.age);
        let needs_warning =
            !self.level.is_fine() && (self.is_deep() || activity.is_live) && activity.age >= MIN_WARNING_AGE;
        if needs_warning && self.pacer.start_warning(now, activity) {
            self.warn_debtors();
        }
    }

    /// Passes the activity on along the planned receivables. The excess may be pushed back that way, and on long loops
    /// the nodes there receive nothing else for seconds.
    fn warn_debtors(&mut self) {
        for link in self.list_links() {
            if let Some(edge) = self.edges[link.get_index()].as_mut().filter(|edge| edge.outflow < Amount::ZERO) {
                edge.has_pending_update = true;
                self.outbox.add_announcement(link);
            }
        }
    }
}
