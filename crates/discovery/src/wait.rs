//! The flooded wait of all lifts for work that one node knows to be unfinished.
//!
//! The [gate](crate::gate) of a node opens after a silence that it measures on its own links. A slow, paused or absent
//! firm looks like a converged plan from a distance, so its neighbours flood a short wait, and renew it while they miss it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use sinbrook_ledger::{Amount, LinkId, Time};

use crate::config::*;
use crate::{Context, DiscoveryMessage, Magnitude, Wait};

/// The number of a node's last waits that it recognises when they return.
const MAX_SEEN_ID_COUNT: usize = 32;

/// A neighbour that has to act on the plan, and has not acknowledged that.
#[derive(Debug, Default)]
struct UnansweredLink {
    weight: Magnitude,
    /// When the node asks for an acknowledgement, unless it has since its last push.
    request_at: Option<Time>,
    /// The end of the wait for an unanswered request. The next one follows only after its answer.
    expires_at: Option<Time>,
}

/// The reasons of one node to flood a wait, and the series of waits that it has taken.
#[derive(Debug, Default)]
pub struct WaitFlood {
    unanswered_links: BTreeMap<LinkId, UnansweredLink>,
    /// The links whose peers get an acknowledgement once the planner has acted on their earlier messages.
    requesting_links: BTreeSet<LinkId>,
    /// By link with debt that has failed: the end of the wait for it, and its weight.
    failed_links: BTreeMap<LinkId, (Time, Magnitude)>,
    /// By link with debt that has not been connected since the node's start: its weight. Its peer may just have failed.
    missing_links: BTreeMap<LinkId, Magnitude>,
    /// The period in which the node waits for those, which begins shortly after its first link has come up.
    missing_period: Option<Range<Time>>,
    /// By link whose outage an earlier run has seen: the end of the wait for it. A restart does not renew that wait.
    earlier_outage_ends: BTreeMap<LinkId, Time>,
    /// By link with a document since the last batch: the weight of the debt that its debtor has to plan in the next one.
    invoiced_links: BTreeMap<LinkId, Magnitude>,
    /// When the node next looks at those reasons.
    pub check_at: Option<Time>,
    /// The start of the last batch, or of a later series of waits that did not belong to it.
    plan_start: Time,
    series_start: Time,
    /// The start of the last batch of steady trade, whose debt can have waited for minutes.
    steady_batch_at: Time,
    seen_ids: VecDeque<u32>,
}

/// Returns the most of the plan that `amount` can change on a path of at least `hop_count` edges. It is rounded up to a power
/// of four, so that a flood reveals little of the amount.
fn get_weight(amount: Amount, hop_count: u16) -> Magnitude {
    let weight = Amount(amount.0.saturating_mul(hop_count.max(WAIT_HOP_COUNT).into()));
    Magnitude(Magnitude::from_amount(weight).0 | (2 * Magnitude::DOUBLING as u16 - 1))
}

/// Returns whether work of this `weight` can change a considerable share of the plan.
fn is_significant(context: &Context, weight: Magnitude) -> bool {
    !context.planner.is_lifting() && weight.get_max_amount().0 as f64 >= context.gate.plan_size.estimate_sum()
}

impl WaitFlood {
    /// Takes a push of `amount` and `age` that the node has sent on `link`, or the withdrawal of that much pruning.
    pub fn handle_push(&mut self, context: &Context, link: LinkId, amount: Amount, age: u16) {
        self.await_answer(context, link, get_weight(amount, age));
    }

    /// Takes a document after which the peer on `link` owes `receivable`.
    pub fn handle_document(&mut self, link: LinkId, receivable: Amount) {
        if receivable > Amount::ZERO {
            self.invoiced_links.insert(link, get_weight(receivable, 0));
        }
    }

    /// Takes the start of a batch, in which the debtors of the last documents have to plan them.
    pub fn handle_batch(&mut self, context: &Context, was_steady: bool) {
        self.start_plan(context.now);
        // The earlier waits have delayed no lift of a node without a plan, so they do not count against the limit.
        if context.planner.get_planned_sum() == 0 {
            self.series_start = context.now;
        }
        if was_steady {
            self.steady_batch_at = context.now;
        }
        for (link, weight) in std::mem::take(&mut self.invoiced_links) {
            self.await_answer(context, link, weight);
        }
    }

    /// Returns whether the node can have a reason to flood a wait when the next batch starts.
    pub fn needs_batch(&self) -> bool {
        !self.invoiced_links.is_empty() || !self.failed_links.is_empty()
    }

    /// Takes an acknowledgement on `link`. No other frame counts, because it can have crossed a push, or passed a paced one.
    pub fn handle_ack(&mut self, link: LinkId) {
        match self.unanswered_links.get_mut(&link) {
            Some(UnansweredLink { request_at: Some(_), expires_at, .. }) => *expires_at = None,
            _ => self.forget_link(link),
        }
    }

    /// Stops awaiting an answer on `link`.
    pub fn forget_link(&mut self, link: LinkId) {
        self.unanswered_links.remove(&link);
    }

    pub fn handle_ack_request(&mut self, link: LinkId) {
        self.requesting_links.insert(link);
    }

    /// Answers the requests after a round of the planner, whose pushes have then started this node's own wait.
    pub fn send_acks(&mut self, context: &mut Context) {
        if !context.planner.is_joining() {
            for link in std::mem::take(&mut self.requesting_links) {
                context.send_message(link, DiscoveryMessage::Ack);
            }
        }
    }

    pub fn set_missing_debt(&mut self, link: LinkId, debt: Option<Amount>) {
        match debt {
            // A trustline that opens later has no debt before it connects.
            Some(debt) if self.missing_period.is_none() => _ = self.missing_links.insert(link, get_weight(debt, 0)),
            Some(_) => {}
            None => _ = self.missing_links.remove(&link),
        }
    }

    pub fn set_outage_start(&mut self, link: LinkId, start: Time) {
        self.earlier_outage_ends.insert(link, start + ABSENCE_WAIT);
    }

    /// Takes the end of the epoch of `link`. The wait for its `awaited_debt` begins, if it has one.
    pub fn handle_link_down(&mut self, now: Time, link: LinkId, awaited_debt: Option<Amount>) {
        self.unanswered_links.remove(&link);
        self.requesting_links.remove(&link);
        if let Some(debt) = awaited_debt {
            self.failed_links.insert(link, (now + ABSENCE_WAIT, get_weight(debt, 0)));
            self.check_at = Some(now);
        }
    }

    /// Takes a `link` with `debt` that has `failed_at` a time at which it was in no epoch.
    pub fn handle_earlier_outage(&mut self, now: Time, link: LinkId, failed_at: Time, debt: Amount) {
        self.failed_links.insert(link, (failed_at + ABSENCE_WAIT, get_weight(debt, 0)));
        self.start_plan(now);
    }

    /// Takes a link that has come up, whose peer has to plan its debt of `receivable`. A restarted one moves no excess at first.
    pub fn handle_link_up(&mut self, context: &Context, link: LinkId, receivable: Amount) {
        let now = context.now;
        if self.missing_period.is_none() {
            self.check_at = Some(now);
        }
        let is_late = self.missing_period.get_or_insert(now + LINK_UP_DELAY..now + ABSENCE_WAIT).start <= now;
        // At a node's start all of its links are new, and a request on each would delay the invoices of a busy host.
        if receivable > Amount::ZERO && !self.failed_links.contains_key(&link) && is_late {
            self.await_answer(context, link, get_weight(receivable, 0));
        }
        if let Some((end, _)) = self.failed_links.get_mut(&link).filter(|(end, _)| now < *end) {
            *end = now + RESTART_WAIT + MIN_FLOOD_TIME;
        }
    }

    /// Takes a `wait` from a neighbour or from this node, and returns whether the node floods it.
    ///
    /// Each one must extend the last by a quarter of its duration, and a series is followed by a pause, which bounds false waits.
    pub fn adopt_wait(&mut self, context: &mut Context, wait: Wait) -> bool {
        let (now, last_end) = (context.now, context.flooded_wait_end);
        if self.seen_ids.contains(&wait.id) || !is_significant(context, wait.weight) {
            return false;
        }
        let is_new_series = now >= last_end + (last_end - self.series_start) / 2;
        let series_start = if is_new_series { now } else { self.series_start };
        let duration = Duration::from_millis(wait.duration_ms.into());
        let end = now + duration;
        let min_extension = (2 * MIN_FLOOD_TIME).max(duration) / 4;
        let series_end = series_start + self.get_max_series_duration(context, series_start);
        if last_end >= series_end || end - last_end.max(now) < min_extension {
            return false;
        }
        if is_new_series && now - self.plan_start >= ABSENCE_WAIT {
            self.start_plan(now);
        }
        (self.series_start, context.flooded_wait_end) = (series_start, end.min(series_end));
        self.seen_ids.truncate(MAX_SEEN_ID_COUNT - 1);
        self.seen_ids.push_front(wait.id);
        true
    }

    /// Asks silent neighbours for an acknowledgement, and returns a new wait if the node has a reason and the last one is
    /// about to end. `batch_time` is the end of the lease, or `None` in steady trade, in which no lift waits.
    pub fn poll_wait(&mut self, context: &mut Context, batch_time: Option<Time>) -> Option<Wait> {
        let now = context.now;
        let restoring_excess = context.planner.get_restoring_excess().filter(|_| batch_time.is_some());
        if restoring_excess.is_some() {
            self.check_at.get_or_insert(now);
        }
        self.check_at.take_if(|time| *time <= now)?;
        self.unanswered_links.retain(|_, link| {
            batch_time.is_some()
                && is_significant(context, link.weight)
                && link.expires_at.is_none_or(|time| now < time)
        });
        // The documents that were queued for a failed link enter the plan with the next batch.
        self.failed_links.retain(|_, (end, _)| now < *end || (now < *end + ABSENCE_WAIT && Some(now) < batch_time));
        let mut duration = 2 * context.get_flood_time();
        for (&link, unanswered) in &mut self.unanswered_links {
            duration = duration.max(WAIT_ROUND_TRIP_COUNT * context.congestion.get_round_trip(link));
            if unanswered.expires_at.is_none() && unanswered.request_at.take_if(|time| *time <= now).is_some() {
                unanswered.expires_at = Some(now + ACK_TIMEOUT);
                context.send_message(link, DiscoveryMessage::AckRequest);
            }
        }
        // As the wait of one node for its absent links, this one is limited by the age of the plan.
        let absence_end = self.plan_start + ABSENCE_WAIT;
        let failed_links = self.failed_links.values().filter(|_| batch_time.is_some() && now < absence_end);
        self.missing_links.retain(|link, _| self.earlier_outage_ends.get(link).is_none_or(|&end| now < end));
        let missing_period = self.missing_period.clone().unwrap_or_default();
        self.check_at = (now < missing_period.start && !self.missing_links.is_empty()).then_some(missing_period.start);
        let missing_links =
            self.missing_links.values().filter(|_| batch_time.is_some() && missing_period.contains(&now));
        let absent_weight = failed_links.map(|(_, weight)| weight).chain(missing_links).max().copied();
        let own_weight = restoring_excess.map(|excess| get_weight(excess, 0));
        let weight =
            self.unanswered_links.values().map(|link| link.weight).chain(own_weight).max().max(absent_weight)?;
        if !is_significant(context, weight) {
            return None;
        }
        let min_duration = duration;
        if now < context.flooded_wait_end {
            // A wait that grew with the series alone would outlast the next return of a flapping link.
            let max_duration = match absent_weight {
                Some(_) => absence_end.max(missing_period.end) - now,
                None => context.gate.get_closed_duration() / CONVERGENCE_DIVISOR,
            };
            duration = duration.max(((now - self.series_start) / CONVERGENCE_DIVISOR).min(max_duration));
        }
        self.check_at = Some(now + duration / 8);
        // A silent firm can cut the overlay, which in a small network has few other paths anyway.
        let is_overdue =
            |link: &UnansweredLink| link.expires_at.is_some_and(|end| end - now < ACK_TIMEOUT - MIN_FLOOD_TIME / 2);
        let is_gossiped = self.unanswered_links.values().any(is_overdue)
            || (context.planner.is_small_network() && now < context.flooded_wait_end);
        // Only gossip needs several renewals within one long wait.
        let margin = (duration * 2 / 3).min(if is_gossiped { duration } else { min_duration * 2 / 3 + duration / 6 });
        (context.flooded_wait_end - now < margin).then(|| Wait {
            id: context.random.random::<u32>() << 1 | u32::from(is_gossiped),
            duration_ms: duration.as_millis() as u32,
            weight,
        })
    }

    /// A fine step on slow links needs minutes to converge. That leaves enough of the promised time only if the lifts are
    /// few, and the debt has not already waited for a long lease.
    fn get_max_series_duration(&self, context: &Context, series_start: Time) -> Duration {
        let has_spare_time = context.planner.get_step() < MAX_STEP && series_start - self.steady_batch_at > MAX_LEASE;
        if has_spare_time { MAX_FINE_STEP_WAIT } else { MAX_FLOODED_WAIT }
    }

    fn start_plan(&mut self, now: Time) {
        self.plan_start = now;
        if !self.failed_links.is_empty() {
            self.check_at = Some(now);
        }
    }

    fn await_answer(&mut self, context: &Context, link: LinkId, weight: Magnitude) {
        // In the first seconds of a backlog, every push seems significant, and on a busy host every peer seems silent.
        let is_busy_start = context.may_have_large_backlog() && context.congestion.is_busy();
        if context.planner.is_up(link) && !is_busy_start && is_significant(context, weight) {
            // A saturated host takes any frame for an answer, which spares it most requests.
            let delay = match context.is_saturated() {
                true => context.get_flood_time() / 2 + context.congestion.get_round_trip(link),
                false => (context.flooded_wait_end - context.now) / 16,
            };
            let unanswered = self.unanswered_links.entry(link).or_default();
            unanswered.request_at.get_or_insert(context.now + delay);
            unanswered.weight = unanswered.weight.max(weight);
            self.check_at = Some(context.now);
        }
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_ledger::Debts;

    use super::*;
    use crate::RunQueue;

    #[test]
    fn node_that_has_just_started_on_a_busy_host_awaits_a_push_after_a_batch_of_a_small_network() {
        for has_had_batch in [false, true] {
            let (mut context, mut waits, link) = (Context::new(1, 1), WaitFlood::default(), LinkId(0));
            let started_at = Time::default() + BATCH_PERIOD;
            context.planner.set_link_count(1, 0);
            context.planner.add_link(started_at, link, Debts::default());
            context.now = started_at + RESTART_WAIT / 2;
            let run_queue = RunQueue { delay: MAX_QUEUEING_DELAY, length: 1.0 };
            context.congestion.handle_wakeup(context.now, MAX_SAMPLE, run_queue);
            assert!(context.congestion.is_busy());
            if has_had_batch {
                context.planning_end = context.now;
            }
            waits.handle_push(&context, link, Amount(100), 0);
            assert_eq!(waits.poll_wait(&mut context, Some(started_at)).is_some(), has_had_batch, "bug 539");
        }
    }
}
