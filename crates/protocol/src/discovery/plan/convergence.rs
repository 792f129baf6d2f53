//! When the plan may be lifted. A lift is final, so one on a plan that still changes can destroy a longer loop.

use std::time::Duration;

use super::Planner;
use super::activity::Activity;
use super::pace::get_next_multiple;
use crate::{Amount, Time};

/// Excess delays a node's lifts if it is above this share of the node's planned payables.
const SIGNIFICANT_PERCENT: i128 = 3;
/// The same in a graph of long loops, where each unit of excess stands for more of the optimum.
const SIGNIFICANT_DEEP_PERCENT: i128 = 1;
/// The same for the excess of invoices, which must not keep a much larger plan from being lifted.
const SIGNIFICANT_LIVE_PERCENT: i128 = 50;
/// The weight of recently lifted plan in that comparison, so that lifts rarely stop once they have begun.
const LIFTED_WEIGHT: i128 = 16;
/// The age from which excess in a graph of long loops is passed on by messages of its own.
const MIN_WARNING_AGE: u16 = 24;
/// The longest extra wait for the batches of nodes whose clocks disagree.
const MAX_CLOCK_MARGIN: Duration = Duration::from_secs(4);

impl Planner {
    /// Returns when new debt next enters the plan. A plan for a whole batch costs little more than one for an invoice.
    pub(super) fn get_batch_time(&self, now: Time) -> Time {
        get_next_multiple(now, self.get_batch_period())
    }

    /// Returns 1 s, 4 s or 16 s, by the size of the network.
    fn get_batch_period(&self) -> Duration {
        Duration::from_secs(self.level.get_step().pow(2).unsigned_abs())
    }

    /// Returns whether `activity` could change this node's plan by much. In a small network any activity can.
    pub(super) fn is_significant(&self, now: Time, activity: Activity) -> bool {
        let is_small = self.level.is_fine();
        let percent = if activity.is_live && (!is_small || self.pacer.is_invoicing_steady(now)) {
            SIGNIFICANT_LIVE_PERCENT
        } else if is_small {
            0
        } else if self.is_deep() {
            SIGNIFICANT_DEEP_PERCENT
        } else {
            SIGNIFICANT_PERCENT
        };
        activity.exceeds((self.throughput + self.lifted.get_amount(now) * LIFTED_WEIGHT) * percent / 100)
    }

    /// Postpones lifts if the largest `activity` of a round is significant.
    pub(super) fn judge_convergence(&mut self, now: Time, activity: Activity) {
        if activity.is_new_invoice() {
            self.pacer.record_invoice(now);
        }
        if !self.is_significant(now, activity) {
            return;
        }
        self.pacer.record_activity(now, activity.age);
        if activity.is_live {
            // Invoices that arrive meanwhile may make other loops better, so the next batch must be quiet too.
            let margin = self.get_batch_period().min(MAX_CLOCK_MARGIN);
            self.pacer.hold_until(self.get_batch_time(now).max(now + margin));
        }
        let needs_warning = self.level.is_fine() || (self.is_deep() && activity.age >= MIN_WARNING_AGE);
        if needs_warning && self.pacer.start_warning(now, activity) {
            self.warn_debtors();
        }
    }

    /// Passes the activity on along the planned receivables. The excess may be pushed back that way, and on long loops
    /// the nodes there hear nothing else for seconds.
    fn warn_debtors(&mut self) {
        for link in self.list_links() {
            if let Some(edge) = self.edges[link.get_index()].as_mut().filter(|edge| edge.outflow < Amount::ZERO) {
                edge.has_news = true;
                self.outbox.add_announcement(link);
            }
        }
    }
}
