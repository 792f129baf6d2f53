//! When new debt enters the plan.
//!
//! A batch costs about the same whatever its size, and a lift that was planned without the latest invoices can destroy a
//! better loop. So new debt waits under a [lease](lease), and enters the plan when that ends, or in a periodic batch if
//! it does not. Floods carry durations and no clock times, so the nodes' clocks need not agree.

mod idle_check;
mod lease;
mod overlay;
mod remainder;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use sinbrook_ledger::{Amount, Debts, LinkId, Time};

use crate::config::*;
use crate::plan::Phase;
use crate::wait::WaitFlood;
use crate::{ActiveFirms, BatchKind, Context, DiscoveryMessage, Flush, Heartbeat, Magnitude, Notice, Wait};
use idle_check::{forward_idle_check, send_idle_checks};
use lease::Lease;
use overlay::Overlay;
pub use remainder::Remainder;

/// The debt that waits for one node's next batch, and the timers of that batch.
#[derive(Debug, Default)]
pub struct BatchScheduler {
    overlay: Overlay,
    lease: Lease,
    pub waits: WaitFlood,
    /// The start of the last batch, or of a later lease that followed an expired one.
    period_start: Time,
    /// Whether that is only when the node learned of a lease that was already steady.
    is_period_start_unknown: bool,
    /// The start of an announced periodic batch.
    periodic_batch_at: Option<Time>,
    /// When the node checks that a running lease has real trade behind it.
    idle_check_at: Option<Time>,
    deferred_links: BTreeSet<LinkId>,
    /// The end of the wait for further links, after which the deferred debt enters the plan regardless of the lease.
    link_up_deadline: Option<Time>,
    /// The same for the debt of links that have come up while the plan was being lifted.
    repair_at: Option<Time>,
    /// When that last happened, and whether the node has learned just afterwards that trade is steady.
    admitted_at: Time,
    has_partial_plan: bool,
    /// Whether a firm that has missed the last batch has revived its lease while the lifts of that batch were waiting.
    has_revived_lease: bool,
    /// The time of each link's last document, and its change of the payable.
    last_documents: BTreeMap<LinkId, (Time, Amount)>,
    last_flush_at: Time,
    flooded_flush_at: Time,
    /// The flushes that leave at `flush_at`, by when the other invoices of the same burst are saved.
    flush_at: Option<Time>,
    pending_flushes: BTreeMap<LinkId, Flush>,
}

/// Returns the longest interval of batches while trade continues. A batch costs more in a larger network.
fn get_batch_period(context: &Context) -> Duration {
    BATCH_PERIOD / if context.planner.is_small_network() { 4 } else { 1 }
}

impl BatchScheduler {
    /// Takes the `debts` of `link` after a document, and passes them to the planner.
    pub fn handle_document(&mut self, context: &mut Context, link: LinkId, debts: Debts) {
        let (now, increase) = (context.now, debts.payable - context.planner.get_payable(link));
        let is_deferred = context.planner.handle_debts(link, debts);
        self.deferred_links.extend(is_deferred.then_some(link));
        self.idle_check_at = Some(now + MAX_WAIT);
        context.remainder.handle_document(now, increase);
        self.waits.handle_document(link, debts.receivable);
        if increase > Amount::ZERO {
            self.overlay.add_unverified_link(link);
        }
        // Both ends get each document, and the debtor reports it.
        let is_reported = if now < self.lease.end { increase != Amount::ZERO } else { is_deferred };
        let available_credit = debts.available_credit.max(Amount::ZERO);
        let (last_time, last_increase) = self.last_documents.insert(link, (now, increase)).unwrap_or_default();
        let is_near_limit = increase > available_credit && now - last_time < BATCH_PERIOD;
        if is_reported {
            if let Some(heartbeat) = self.lease.build_renewal(context) {
                self.handle_heartbeat(context, None, heartbeat);
            }
            self.handle_notice(context, Notice { hop_count: 0, is_near_limit });
        }
        self.verify_link(context, link);
        // A flush can cost as many messages as a batch, so it needs two such invoices far sooner than any batch follows.
        if is_near_limit
            && now - last_time < MIN_BATCH_PERIOD / 4
            && last_increase > available_credit
            && now < self.lease.end
        {
            let min_payable = Magnitude::from_amount(Amount(increase.0 / CREDIT_DIVISOR));
            self.flush_at.get_or_insert((now + context.get_flood_time()).max(self.lease.start + MIN_FLUSH_LEASE_AGE));
            self.pending_flushes.insert(link, Flush { min_payable, link_budget: FLUSH_LINK_BUDGET });
        }
    }

    /// Admits the deferred debt of `link`, and sends `flush` on it. In a small network, a loop that was planned without the
    /// node's other debts could take a large share of the optimum.
    fn send_flush(&mut self, context: &mut Context, link: LinkId, flush: Flush) {
        context.planner.admit_deferred_debt(link);
        if context.planner.is_small_network() {
            self.deferred_links.iter().for_each(|&link| context.planner.admit_deferred_debt(link));
        }
        context.send_message(link, DiscoveryMessage::Flush(flush));
    }

    /// Sends the heartbeat of a running lease on `link` if that is unverified.
    fn verify_link(&mut self, context: &mut Context, link: LinkId) {
        if self.lease.is_held(context.now)
            && !context.congestion.is_busy()
            && self.overlay.unverified_links.remove(&link)
        {
            self.send_heartbeat(context, link);
        }
    }

    /// Adopts and forwards a `wait` that is new. In steady trade no lift waits.
    pub fn handle_wait(&mut self, context: &mut Context, source: Option<LinkId>, wait: Wait) {
        if !self.lease.is_steady(context.now) && self.waits.adopt_wait(context, wait) {
            let message = DiscoveryMessage::Wait(wait);
            self.overlay.flood_message(context, source, &message);
            if wait.is_gossiped() && !context.is_saturated() {
                self.overlay.gossip_message(context, source, &message);
            }
        }
    }

    /// Floods a wait if this node has a reason for one.
    pub fn renew_wait(&mut self, context: &mut Context) {
        if let Some(wait) = self.waits.poll_wait(context, self.find_burst_batch_time(context.now)) {
            self.handle_wait(context, None, wait);
        }
    }

    /// Takes deferred debt that is not new: that of a link which has come up, or of an earlier lift which has aborted. It
    /// waits for the lease only in steady trade, so a backlog is cleared while the first invoices arrive.
    pub fn handle_existing_debt(&mut self, context: &mut Context, link: LinkId) {
        self.deferred_links.insert(link);
        self.idle_check_at.get_or_insert(context.now + MAX_WAIT);
        if !self.lease.is_steady(context.now) {
            let is_lifting = context.get_lift_time() <= context.now && context.planner.has_intact_plan();
            match context.planner.find_repair_time(context.now).filter(|_| is_lifting) {
                Some(time) => self.repair_at.get_or_insert(time),
                None => {
                    self.link_up_deadline.get_or_insert(self.get_burst_end(context).max(context.now + MIN_FLOOD_TIME))
                }
            };
        }
    }

    /// Removes `amount` from the planned payable of `link`. It waits for the next batch if loops can be postponed now.
    pub fn postpone_payable(&mut self, context: &mut Context, link: LinkId, amount: Amount) {
        let is_deferred = context.remainder.period.contains(&context.now);
        context.planner.postpone_payable(link, amount, is_deferred);
        if is_deferred {
            self.deferred_links.insert(link);
            context.remainder.add_payable(context.now, link, amount);
        }
    }

    pub fn handle_link_up(&mut self, context: &mut Context, link: LinkId) {
        self.handle_link_change(context.now, link);
        if self.overlay.has_flooded {
            self.overlay.add_unverified_link(link);
            self.verify_link(context, link);
        }
        if self.lease.is_steady(context.now) && !self.is_period_start_unknown {
            let age_ms = (context.now - self.period_start).as_millis() as u32;
            context.send_message(link, DiscoveryMessage::Period { age_ms });
        }
    }

    /// Takes the age of a neighbour's period, unless the node knows that of its own.
    pub fn handle_period(&mut self, now: Time, age_ms: u32) {
        if std::mem::take(&mut self.is_period_start_unknown) {
            self.period_start = self.period_start.min(now - Duration::from_millis(age_ms.into()));
        }
    }

    /// Takes a link that has come up or gone down.
    pub fn handle_link_change(&mut self, now: Time, link: LinkId) {
        self.pending_flushes.remove(&link);
        self.overlay.handle_link_change(now, link);
        self.lease.handle_link_change(link);
    }

    /// Ends the wait for further links.
    pub fn handle_all_links_up(&mut self, context: &mut Context) {
        self.link_up_deadline = self.link_up_deadline.map(|time| time.min(self.get_burst_end(context)));
        self.add_subscriptions(context);
    }

    pub fn handle_subscription(&mut self, context: &mut Context, link: LinkId) {
        if self.overlay.handle_subscription(context.now, link) {
            self.send_heartbeat(context, link);
        }
    }

    fn send_heartbeat(&self, context: &mut Context, link: LinkId) {
        if let Some(heartbeat) = self.lease.build_heartbeat(context) {
            context.send_message(link, heartbeat);
        }
    }

    /// Forwards `flush` to the creditors, which share its budget. Without a lease, no debt is deferred.
    pub fn handle_flush(&mut self, context: &mut Context, flush: Flush) {
        if flush == Flush::FLOODED {
            return self.flood_flush(context);
        }
        if context.now - self.last_flush_at < context.get_flood_time() || self.lease.end <= context.now {
            return;
        }
        self.last_flush_at = context.now;
        let Context { planner, random, .. } = context;
        let is_large = |&link: &LinkId| Magnitude::from_amount(planner.get_payable(link)) >= flush.min_payable.shift(0);
        let link_budget = flush.link_budget.min(FLUSH_LINK_BUDGET);
        let links = planner.iter_links().filter(is_large).sample(random, link_budget.into());
        for &link in &links {
            self.send_flush(context, link, Flush { link_budget: link_budget / links.len() as u8 - 1, ..flush });
        }
    }

    /// Admits all deferred debt of a small network, whose flush would otherwise plan loops without the firms that it misses.
    fn flood_flush(&mut self, context: &mut Context) {
        let is_new = context.now - self.flooded_flush_at >= context.get_flood_time().max(MIN_FLUSH_LEASE_AGE);
        if is_new && context.now < self.lease.end && context.planner.is_small_network() {
            self.flooded_flush_at = context.now;
            self.deferred_links.iter().for_each(|&link| context.planner.admit_deferred_debt(link));
            self.overlay.flood_message(context, None, &DiscoveryMessage::Flush(Flush::FLOODED));
        }
    }

    /// Adopts and forwards a `heartbeat` that is new, and corrects one that is outdated.
    pub fn handle_heartbeat(&mut self, context: &mut Context, source: Option<LinkId>, heartbeat: Heartbeat) {
        let has_expired = self.lease.end <= context.now;
        // The documents that were queued for a returning firm can take a new lease, which its old one then extends.
        let known_start = if has_expired { self.period_start } else { self.lease.start };
        context.planner.merge_size_sketch(heartbeat.size_sketch);
        if self.lease.adopt_heartbeat(context.now, source, heartbeat) {
            let is_revived = self.lease.start + 2 * MIN_FLOOD_TIME < known_start
                && context.now < context.flooded_wait_end.max(context.absence.end)
                && !context.planner.is_lifting();
            self.has_revived_lease = is_revived || (self.has_revived_lease && !has_expired);
            if has_expired {
                (self.period_start, self.is_period_start_unknown) = (context.now, self.lease.is_steady(context.now));
                self.has_partial_plan =
                    self.lease.is_steady(context.now) && context.now - self.admitted_at < context.get_flood_time();
            }
            if let Some(link) = source {
                self.overlay.subscribe_link(context, link);
            }
            if let Some(message) = self.lease.build_heartbeat(context) {
                self.overlay.flood_heartbeat(context, source, &message);
            }
        } else if let Some(link) = source.filter(|_| self.lease.is_outdated(context.now, heartbeat.remaining_ms)) {
            self.send_heartbeat(context, link);
        }
    }

    /// Takes the `notice` of a document, and announces a periodic batch early if limits bind.
    pub fn handle_notice(&mut self, context: &mut Context, notice: Notice) {
        self.lease.handle_notice(context, notice);
        if let Some(heartbeat) = self.lease.build_holder_renewal(context) {
            self.handle_heartbeat(context, None, heartbeat);
        }
        let elapsed = context.now - self.period_start;
        if elapsed.mul_f64((self.lease.get_near_limit_share() / NEAR_LIMIT_SHARE).min(1.0).powi(2)) >= MIN_BATCH_PERIOD
        {
            self.handle_batch(context, None, BatchKind::Periodic);
        }
    }

    /// Schedules a batch of `kind` and forwards its announcement, unless that is a duplicate or comes too soon.
    pub fn handle_batch(&mut self, context: &mut Context, source: Option<LinkId>, mut kind: BatchKind) {
        let now = context.now;
        match kind {
            BatchKind::Periodic
                if now < self.lease.end
                    && now - self.period_start >= MIN_BATCH_PERIOD / 2
                    && self.periodic_batch_at.is_none() =>
            {
                self.periodic_batch_at = Some(now + context.get_flood_time());
            }
            BatchKind::Final { remaining_ms }
                if let Some(own_kind) = self.lease.release_early(context, remaining_ms) =>
            {
                kind = own_kind
            }
            BatchKind::Forced if context.remainder.period.start <= now => {
                self.periodic_batch_at = (now < self.lease.end).then_some(now + context.get_flood_time());
                (context.remainder.period.start, self.idle_check_at) = (now + MAX_LEASE, None);
            }
            _ => return,
        }
        self.overlay.flood_message(context, source, &DiscoveryMessage::Batch(kind));
    }

    /// Passes an idle check on, or forces a batch if it is complete.
    pub fn handle_idle_check(&mut self, context: &mut Context, hop_count: u8, active_firms: Option<ActiveFirms>) {
        if context.remainder.period.start <= context.now && forward_idle_check(context, hop_count, active_firms) {
            self.handle_batch(context, None, BatchKind::Forced);
        }
    }

    /// Ends the lease if this node holds it and the notices have stopped. The node calls it after it has read its input.
    pub fn release_lease(&mut self, context: &mut Context) {
        if self.lease.poll_release(context) {
            self.handle_batch(context, None, BatchKind::Final { remaining_ms: u32::MAX });
        }
    }

    /// Admits deferred debt to the plan if that is due. The node calls it before each input.
    pub fn run_timers(&mut self, context: &mut Context) {
        let now = context.now;
        if self.overlay.subscribe_at.is_some_and(|time| time <= now) {
            self.add_subscriptions(context);
        }
        if self.idle_check_at.take_if(|time| *time <= now).is_some() && now < self.lease.end {
            send_idle_checks(context, 0, None, SUBSCRIPTION_COUNT);
        }
        if self.get_period_end(context).is_some_and(|time| time <= now) {
            self.handle_batch(context, None, BatchKind::Periodic);
        }
        if self.lease.is_steady(now) {
            context.steady_trade_end = now;
        }
        // A repair would admit the invoices of steady trade outside a batch.
        self.repair_at.take_if(|_| self.lease.is_steady(now));
        if self.get_batch_time().is_some_and(|time| time <= now) {
            self.start_batch(context);
        } else if self.link_up_deadline.or(self.repair_at).is_some_and(|time| time <= now) {
            self.admitted_at = now;
            self.admit_deferred_debt(context);
        }
        if self.flush_at.take_if(|time| *time <= now).is_some() {
            for (link, flush) in std::mem::take(&mut self.pending_flushes) {
                self.send_flush(context, link, flush);
                self.flood_flush(context);
            }
        }
        // The plan lacks the other nodes' deferred debt until the next batch.
        if self.has_partial_plan {
            context.planning_end = self.lease.end;
        } else if let Some(time) = self.idle_check_at.filter(|_| self.has_revived_lease) {
            // A false lease thus ends its delay no later than with the idle check.
            context.planning_end = self.lease.end.min(time);
        }
        context.remainder.period.end = self.lease.end;
    }

    pub fn poll_timeout(&self, context: &Context) -> Option<Time> {
        let has_work = self.needs_batch() || context.planner.has_stopped_excess() || self.waits.needs_batch();
        [
            self.get_batch_time().filter(|_| has_work),
            self.get_period_end(context),
            self.lease.get_release_time(context),
            self.idle_check_at.filter(|&time| time < self.lease.end),
            self.link_up_deadline.or(self.repair_at),
            self.overlay.subscribe_at,
            self.flush_at,
            self.waits.check_at,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns the expected start of the next batch while the lease runs. In steady trade it assumes that trade continues.
    pub fn estimate_batch_time(&self, context: &Context, now: Time) -> Option<Time> {
        let periodic_time = self.lease.is_steady(now).then(|| now.max(self.period_start + get_batch_period(context)));
        periodic_time.or(self.get_batch_time().filter(|&time| now < time))
    }

    /// Returns whether `link` has new or postponed debt in either direction.
    pub fn has_new_debt(&self, link: LinkId) -> bool {
        self.last_documents.get(&link).is_some_and(|&(time, _)| time >= self.period_start)
            || self.deferred_links.contains(&link)
    }

    /// Returns the end of the current or last lease, or `None` if trade is steady.
    pub fn find_burst_batch_time(&self, now: Time) -> Option<Time> {
        (!self.lease.is_steady(now)).then_some(self.lease.end)
    }

    /// Returns when a node with deferred debt announces a periodic batch, if the lease lasts that long.
    fn get_period_end(&self, context: &Context) -> Option<Time> {
        let time = self.period_start + get_batch_period(context);
        (time < self.lease.end && self.periodic_batch_at.is_none() && self.needs_batch()).then_some(time)
    }

    fn needs_batch(&self) -> bool {
        !self.deferred_links.is_empty() || self.has_partial_plan
    }

    /// Returns until when existing debt waits for a burst. In a small network one loop of a partial plan is a large share.
    fn get_burst_end(&self, context: &Context) -> Time {
        let max_wait = if context.planner.is_small_network() { RESTART_WAIT } else { Duration::ZERO };
        self.lease.end.clamp(context.now, context.now + max_wait)
    }

    /// Returns the start of the next batch if no further message arrives, unless the last one has ended the lease.
    fn get_batch_time(&self) -> Option<Time> {
        let time = self.periodic_batch_at.map_or(self.lease.end, |time| time.min(self.lease.end));
        (self.period_start < self.lease.end).then_some(time)
    }

    /// Lifts wait until the batch has started everywhere. The last batch of steady trade, which can have very few loops, is
    /// planned more precisely.
    fn start_batch(&mut self, context: &mut Context) {
        let periodic_time = self.periodic_batch_at.take().filter(|_| context.now < self.lease.end);
        let is_periodic = periodic_time.is_some();
        let is_forced = context.now < context.remainder.period.start;
        (self.period_start, self.is_period_start_unknown) = (periodic_time.unwrap_or(self.lease.end), false);
        context.remainder.handle_batch(is_periodic);
        let wait = if is_periodic { Duration::ZERO } else { self.lease.get_end_tolerance(context) };
        (context.planning_end, self.has_partial_plan) = (self.period_start + wait, false);
        self.has_revived_lease = false;
        let was_steady = self.lease.is_steady(self.period_start.shift(-1));
        context.absence.handle_batch(self.period_start, self.lease.get_duration().min(MAX_LEASE));
        context.start_batch(match was_steady {
            false => Phase::Burst,
            true if is_periodic && !is_forced => Phase::Periodic,
            true => Phase::Final,
        });
        self.waits.handle_batch(context, was_steady);
        self.pending_flushes.clear();
        self.admit_deferred_debt(context);
    }

    fn admit_deferred_debt(&mut self, context: &mut Context) {
        (self.link_up_deadline, self.repair_at) = (None, None);
        for link in std::mem::take(&mut self.deferred_links) {
            context.planner.admit_deferred_debt(link);
        }
    }

    fn add_subscriptions(&mut self, context: &mut Context) {
        for link in self.overlay.add_subscriptions(context) {
            self.send_heartbeat(context, link);
        }
    }
}
