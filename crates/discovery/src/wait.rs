//! The flooded wait of all lifts for work that one node knows to be unfinished.
//!
//! The [gate](crate::gate) of a node opens after a silence that it measures on its own links. A slow, paused or absent
//! firm looks like a converged plan from a distance, so its neighbours flood a short wait, and renew it while they miss it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use sinbrook_ledger::{Amount, LinkId, Time};

use crate::config::*;
use crate::{Context, DiscoveryMessage, Magnitude, Wait};

/// The number of a node's last waits that it recognises when they return.
const MAX_SEEN_ID_COUNT: usize = 32;

/// A neighbour that has to act on the plan, and has sent nothing since.
#[derive(Debug)]
struct UnansweredLink {
    weight: Magnitude,
    /// When the node asks for an acknowledgement, unless it has.
    request_at: Option<Time>,
}

/// The reasons of one node to flood a wait, and the series of waits that it has taken.
#[derive(Debug, Default)]
pub struct WaitFlood {
    unanswered_links: BTreeMap<LinkId, UnansweredLink>,
    /// By link with debt that has failed: the end of the wait for it, and its weight.
    failed_links: BTreeMap<LinkId, (Time, Magnitude)>,
    /// By link with a document since the last batch: the weight of the debt that its debtor has to plan in the next one.
    invoiced_links: BTreeMap<LinkId, Magnitude>,
    /// When the node next looks at those reasons.
    pub check_at: Option<Time>,
    /// The start of the last batch, or of a later series of waits that did not belong to it.
    plan_start: Time,
    series_start: Time,
    seen_ids: VecDeque<u32>,
}

/// Returns `weight` rounded up to a power of four, so that a flood reveals little of an amount.
fn round_weight(weight: f64) -> Magnitude {
    Magnitude(Magnitude::from_amount(Amount(weight as i64)).0 | (2 * Magnitude::DOUBLING as u16 - 1))
}

/// Returns the weight of a `debt` that can lie on a loop of any length.
fn get_debt_weight(debt: Amount) -> Magnitude {
    round_weight(debt.0 as f64 * MAX_PUSH_WEIGHT as f64)
}

/// Returns whether work of this `weight` can change a considerable share of the plan.
fn is_significant(context: &Context, weight: Magnitude) -> bool {
    !context.planner.is_lifting() && weight.get_max_amount().0 as f64 >= context.gate.plan_size.estimate_sum()
}

impl WaitFlood {
    /// Takes a push of this `weight` that the node has sent on `link`.
    pub fn handle_push(&mut self, context: &Context, link: LinkId, weight: f64) {
        self.await_answer(context, link, round_weight(weight));
    }

    /// Takes a document after which the peer on `link` owes `receivable`.
    pub fn handle_document(&mut self, link: LinkId, receivable: Amount) {
        if receivable > Amount::ZERO {
            self.invoiced_links.insert(link, get_debt_weight(receivable));
        }
    }

    /// Takes the start of a batch, in which the debtors of the last documents have to plan them.
    pub fn handle_batch(&mut self, context: &Context) {
        self.start_plan(context.now);
        for (link, weight) in std::mem::take(&mut self.invoiced_links) {
            self.await_answer(context, link, weight);
        }
    }

    /// Returns whether the node can have a reason to flood a wait when the next batch starts.
    pub fn needs_batch(&self) -> bool {
        !self.invoiced_links.is_empty() || !self.failed_links.is_empty()
    }

    /// Takes any frame on `link`.
    pub fn handle_answer(&mut self, link: LinkId) {
        self.unanswered_links.remove(&link);
    }

    /// Takes the end of the epoch of `link`. The wait for its `awaited_debt` begins, if it has one.
    pub fn handle_link_down(&mut self, now: Time, link: LinkId, awaited_debt: Option<Amount>) {
        self.unanswered_links.remove(&link);
        if let Some(debt) = awaited_debt {
            self.failed_links.insert(link, (now + ABSENCE_WAIT, get_debt_weight(debt)));
            self.check_at = Some(now);
        }
    }

    /// Takes a link that has come up. A restarted peer moves no excess at first.
    pub fn handle_link_up(&mut self, now: Time, link: LinkId) {
        if let Some((end, _)) = self.failed_links.get_mut(&link).filter(|(end, _)| now < *end) {
            *end = now + RESTART_WAIT + MIN_FLOOD_TIME;
        }
    }

    /// Takes a `wait` from a neighbour or from this node, and returns whether the node floods it.
    ///
    /// Each one must extend the last by a growing time, and a series is followed by a pause, which bounds false waits.
    pub fn adopt_wait(&mut self, context: &mut Context, wait: Wait) -> bool {
        let (now, last_end) = (context.now, context.flooded_wait_end);
        if self.seen_ids.contains(&wait.id) || !is_significant(context, wait.weight) {
            return false;
        }
        let is_new_series = now >= last_end + (last_end - self.series_start) / 2;
        let series_start = if is_new_series { now } else { self.series_start };
        let end = now + Duration::from_millis(wait.duration_ms.into());
        let min_extension = (MIN_FLOOD_TIME / 2).max((now - series_start) / (4 * CONVERGENCE_DIVISOR));
        if last_end >= series_start + MAX_FLOODED_WAIT || end - last_end.max(now) < min_extension {
            return false;
        }
        if is_new_series && now - self.plan_start >= ABSENCE_WAIT {
            self.start_plan(now);
        }
        (self.series_start, context.flooded_wait_end) = (series_start, end.min(series_start + MAX_FLOODED_WAIT));
        self.seen_ids.truncate(MAX_SEEN_ID_COUNT - 1);
        self.seen_ids.push_front(wait.id);
        true
    }

    /// Asks silent neighbours for an acknowledgement, and returns a new wait if the node has a reason and the last one is
    /// about to end. `batch_time` is the end of the lease, or `None` in steady trade, in which no lift waits.
    pub fn poll_wait(&mut self, context: &mut Context, batch_time: Option<Time>) -> Option<Wait> {
        let now = context.now;
        self.check_at.take_if(|time| *time <= now)?;
        self.unanswered_links.retain(|_, link| batch_time.is_some() && is_significant(context, link.weight));
        // The documents that were queued for a failed link enter the plan with the next batch.
        self.failed_links.retain(|_, (end, _)| now < *end || (now < *end + ABSENCE_WAIT && Some(now) < batch_time));
        let mut duration = 2 * context.get_flood_time();
        for (&link, unanswered) in &mut self.unanswered_links {
            duration = duration.max(WAIT_ROUND_TRIP_COUNT * context.congestion.get_round_trip(link));
            if unanswered.request_at.take_if(|time| *time <= now).is_some() {
                context.send_message(link, DiscoveryMessage::AckRequest);
            }
        }
        // As the wait of one node for its absent links, this one is limited by the age of the plan.
        let absence_end = self.plan_start + ABSENCE_WAIT;
        let failed_links = self.failed_links.values().filter(|_| batch_time.is_some() && now < absence_end);
        let weights = self.unanswered_links.values().map(|link| link.weight);
        let weight = weights.chain(failed_links.map(|&(_, weight)| weight)).max()?;
        if !is_significant(context, weight) {
            return None;
        }
        if now < context.flooded_wait_end {
            let max_duration = if self.unanswered_links.is_empty() { absence_end - now } else { Duration::MAX };
            duration = duration.max(((now - self.series_start) / CONVERGENCE_DIVISOR).min(max_duration));
        }
        self.check_at = Some(now + duration / 8);
        (context.flooded_wait_end - now < duration * 2 / 3).then(|| Wait {
            id: context.random.random(),
            duration_ms: duration.as_millis() as u32,
            weight,
        })
    }

    fn start_plan(&mut self, now: Time) {
        self.plan_start = now;
        if !self.failed_links.is_empty() {
            self.check_at = Some(now);
        }
    }

    fn await_answer(&mut self, context: &Context, link: LinkId, weight: Magnitude) {
        if context.planner.is_up(link) && is_significant(context, weight) {
            let request_at = Some(context.now + context.get_flood_time() / 2 + context.congestion.get_round_trip(link));
            let unanswered = self.unanswered_links.entry(link).or_insert(UnansweredLink { weight, request_at });
            unanswered.weight = unanswered.weight.max(weight);
            self.check_at = Some(context.now);
        }
    }
}
