//! When new debt enters the plan.
//!
//! Planning costs about the same for one invoice as for thousands, so new debt is deferred, and a flood admits it at all
//! nodes at once. The period of those batches grows while they follow each other, and shrinks while the network is idle.
//! At the longest period most batches are heartbeats, which only tell that trade continues.
//! Only an invoice is trade, and only trade starts or renews a hold. Any other change waits for the end of the hold, or starts a quiet batch.
//! All nodes adopt the longest period, because one whose hold ended early would take the others' waiting plan for stalled links.
//! Floods carry durations and no clock times, so the nodes' clocks need not agree. A wrong timing costs only hops or time.

mod estimates;
mod hold;
mod overlay;

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IteratorRandom;
use sinbrook_ledger::{Debts, LinkId, Time};

use crate::config::*;
use crate::{Batch, BatchKind, Context, DiscoveryMessage, Period};
use estimates::Estimator;
pub use hold::Hold;
use overlay::Overlay;

/// The timers of one node's batches.
#[derive(Debug, Default)]
pub struct BatchScheduler {
    overlay: Overlay,
    estimator: Estimator,
    /// The start of the last batch that the node knows of, and the least time from then to the next one.
    started_at: Option<Time>,
    period: Duration,
    /// The random time by which the node starts its next batch early, so that the first flood reaches nearly all other starters in time.
    head_start: Duration,
    /// The start of the last batch that was no heartbeat, and of the last one that has admitted this node's debt.
    admitted_at: Time,
    own_admitted_at: Time,
    /// Until when debt is admitted more often, because a link with debt has gone down anywhere.
    departure_end: Time,
    /// Whether the node has saved an invoice since the last batch.
    has_new_invoice: bool,
    /// The start of the last full batch, or of the first batch that the node knows of.
    full_started_at: Option<Time>,
    /// The time of the node's last invoice, and until when small amounts do not wait because the network is idle.
    invoice_at: Time,
    idle_end: Time,
    /// The last batch that the node has joined, and the link on which it has arrived.
    last_batch: Option<Batch>,
    source: Option<LinkId>,
    /// The last time at which a document or a link that has come up has brought debt that can wait.
    changed_at: Time,
    /// The start of the current series of outages.
    outages_since: Time,
    /// The ids of the last floods that the node has joined. A flood could otherwise circulate on a slow loop forever.
    joined_ids: VecDeque<u32>,
    /// The earliest time at which the node starts a batch, by when a burst is saved or a new neighbour has adopted its level.
    ready_at: Time,
    /// When a node that has just started admits its debts without a batch.
    backlog_at: Option<Time>,
}

impl BatchScheduler {
    /// Takes the `debts` of `link` after a document, before the planner does.
    pub fn handle_document(&mut self, context: &mut Context, link: LinkId, debts: Debts) {
        if self.estimator.record_document(context.now, link, context.planner.get_debts(link), debts) {
            self.changed_at = context.now;
        }
        if !context.planner.has_deferred_debt() {
            self.ready_at = context.now + BATCH_DELAY;
        }
    }

    /// Takes an invoice that was saved at `now`, whether or not it is clearable yet.
    pub fn handle_invoice(&mut self, now: Time) {
        (self.invoice_at, self.has_new_invoice) = (now, true);
    }

    /// Returns whether the node has an invoice that no batch has covered, and that is recent enough to start a hold.
    fn has_trade(&self, now: Time) -> bool {
        self.has_new_invoice && now < self.invoice_at + HOLD_TIME
    }

    /// Takes a lift that has committed on one of the node's links.
    pub fn handle_commit(&mut self) {
        self.estimator.record_commit();
    }

    /// Takes a `link` that has come up, before the planner takes its debts.
    pub fn handle_link_up(&mut self, context: &mut Context, link: LinkId) {
        self.overlay.handle_link_change(context.now, link);
        self.changed_at = context.now;
        if !context.planner.has_deferred_debt() {
            self.ready_at = context.now + 2 * LINK_UP_DELAY;
        }
        // A link of a slow host can come up long after the others.
        let is_backlog = self.started_at.is_none() && context.now < context.planner.get_negligible_end();
        if context.planner.is_starting(context.now) || is_backlog {
            self.backlog_at.get_or_insert(context.now + LINK_UP_DELAY);
        }
    }

    /// Takes a `link` that has gone down, before the planner does.
    pub fn handle_link_down(&mut self, context: &mut Context, link: LinkId) {
        self.overlay.handle_link_change(context.now, link);
        self.source.take_if(|source| *source == link);
        let Debts { payable, receivable, .. } = context.planner.get_debts(link);
        if payable.max(receivable).0 > 0 {
            self.departure_end = context.now + DEPARTURE_MEMORY;
            if context.hold.end <= context.now {
                let id = context.random.random();
                self.announce_outage(context, None, id);
            }
        }
    }

    /// Floods the news of the outage `id`, unless the node has just flooded one. In steady trade some firm is always absent.
    pub fn announce_outage(&mut self, context: &mut Context, source: Option<LinkId>, id: u32) {
        let is_due = context.now - context.outage_at >= OUTAGE_INTERVAL;
        if is_due && context.hold.end <= context.now + MAX_FLOOD_TIME && self.join_flood(id) {
            if context.now - context.outage_at > MAX_PERIOD {
                self.outages_since = context.now;
            }
            // After many outages, all nodes assume further ones instead of flooding them.
            let assumed_duration = (context.now - self.outages_since) / ASSUMED_OUTAGE_DIVISOR;
            context.outage_at = context.now + assumed_duration.min(MAX_ASSUMED_OUTAGE_DURATION);
            self.overlay.flood_message(context, source, &DiscoveryMessage::Outage(id));
        }
    }

    /// Records the flood `id`, and returns whether it is new.
    fn join_flood(&mut self, id: u32) -> bool {
        let is_new = !self.joined_ids.contains(&id);
        if is_new {
            self.joined_ids.truncate(MAX_JOINED_ID_COUNT - 1);
            self.joined_ids.push_front(id);
        }
        is_new
    }

    /// Ends the wait for further links.
    pub fn handle_all_links_up(&mut self, context: &mut Context) {
        self.backlog_at = self.backlog_at.and(Some(context.now));
        self.overlay.add_subscriptions(context);
    }

    /// Takes the subscription of the peer on `link`, which may have missed the heartbeat of the last seconds.
    pub fn handle_subscription(&mut self, context: &mut Context, link: LinkId) {
        self.overlay.handle_subscription(context.now, link);
        if let Some((started_at, batch)) = self.started_at.zip(self.last_batch)
            && batch.kind == BatchKind::Heartbeat
            && context.now < started_at + 2 * MAX_FLOOD_TIME
        {
            context.send_message(link, self.build_message(context, batch));
        }
    }

    /// Returns [`PlanMessage::lacks_hold`](crate::PlanMessage::lacks_hold).
    pub fn lacks_hold(&self, context: &Context) -> bool {
        context.hold.end.max(context.hold.local_idle_end).max(self.idle_end) <= context.now
    }

    /// Takes a message of a neighbour that lacks a hold. If this node's hold is established, its batches do not reach that one.
    pub fn handle_missing_hold(&mut self, context: &mut Context, link: LinkId) {
        if (context.hold.start + MAX_FLOOD_TIME..context.hold.end - MAX_FLOOD_TIME).contains(&context.now) {
            self.overlay.add_link(context, link);
        }
    }

    /// Returns the state of the last batch, for a link that has come up.
    pub fn build_period(&self, context: &Context) -> Option<Period> {
        let now = context.now;
        let [age_ms, admission_age_ms, full_age_ms] = [self.started_at?, self.admitted_at, self.full_started_at?]
            .map(|time| (now - time).as_millis().min(u32::MAX.into()) as u32);
        let (period_ms, estimates) = (self.period.as_millis() as u32, self.estimator.get_estimates());
        let (has_hold, idle_ms) = (now < context.hold.end, (self.idle_end - now).as_millis() as u32);
        Some(Period { age_ms, admission_age_ms, full_age_ms, period_ms, estimates, has_hold, idle_ms })
    }

    /// Takes the `period` of a new neighbour. A node that has just started adopts it, so that it starts no batch early.
    pub fn handle_period(&mut self, context: &mut Context, link: LinkId, period: Period) {
        let [started_at, admitted_at, full_started_at] = [period.age_ms, period.admission_age_ms, period.full_age_ms]
            .map(|age_ms| context.now - Duration::from_millis(age_ms.into()));
        let is_newer = self.started_at.is_none_or(|time| time + self.period < started_at.min(context.now));
        if is_newer && context.planner.is_starting(context.now) {
            self.estimator.merge_estimates(link, period.estimates);
            (self.started_at, self.admitted_at, self.full_started_at) =
                (Some(started_at), admitted_at, Some(full_started_at));
            self.own_admitted_at = admitted_at;
            self.period = clamp_period(context, Duration::from_millis(period.period_ms.into()));
            self.idle_end = context.now + Duration::from_millis(period.idle_ms.into()).min(IDLE_BATCH_DURATION);
            self.start_hold(context, started_at, !period.has_hold);
        }
    }

    /// Joins a `batch` that has arrived on `link`, unless it is a duplicate or comes too soon. Its values may be arbitrary.
    pub fn handle_batch(&mut self, context: &mut Context, link: LinkId, batch: Batch) {
        context.planner.size_sketch &= batch.size_sketch;
        let period = clamp_period(context, Duration::from_millis(batch.period_ms.into()));
        let is_steady = self.period == MAX_PERIOD && self.started_at.is_some_and(|time| context.now < time + HOLD_TIME);
        // The starter of such a batch has missed the last one. In a large network some node always has.
        if match batch.kind {
            BatchKind::Idle => false,
            BatchKind::Quiet if context.now < context.hold.end => true,
            _ => is_steady && is_period_longer(self.period, period),
        } {
            return;
        }
        self.estimator.merge_estimates(link, batch.estimates);
        let departure_duration = Duration::from_secs(batch.departure_seconds.into()).min(DEPARTURE_MEMORY);
        self.departure_end = self.departure_end.max(context.now + departure_duration);
        let is_due = |time: Option<Time>| time.is_none_or(|time| time + self.period / 2 <= context.now);
        // Concurrent starters can disagree on the kind, so a node can join one batch twice.
        let is_new = match batch.kind {
            BatchKind::Heartbeat => is_due(self.started_at),
            BatchKind::Partial => is_due(Some(self.admitted_at)),
            BatchKind::Full => is_due(self.full_started_at),
            BatchKind::Quiet => is_due(self.started_at),
            BatchKind::Idle => self.idle_end <= context.now,
        };
        let starts_hold = batch.kind < BatchKind::Quiet && period > MAX_FULL_PERIOD && self.idle_end <= context.now;
        let follows_quiet_batch = self.last_batch.is_some_and(|batch| batch.kind == BatchKind::Quiet);
        if (is_new || (starts_hold && follows_quiet_batch)) && !self.joined_ids.contains(&batch.id) {
            self.start_batch(context, Some(link), batch);
        } else {
            let is_duplicate = Some(link) != self.source && self.last_batch.is_some_and(|last| last.id == batch.id);
            if is_duplicate && is_steady && context.now < context.hold.end {
                self.overlay.handle_duplicate(link);
            }
            self.extend_period(context, link, period);
        }
    }

    /// Adopts and floods the `period` of the peer on `link` if that is longer than the one of the node's last batch.
    fn extend_period(&mut self, context: &mut Context, link: LinkId, period: Duration) {
        if let Some((started_at, batch)) = self.started_at.zip(self.last_batch)
            && is_period_longer(period, self.period)
        {
            self.period = period;
            if self.idle_end.max(context.hold.local_idle_end) <= started_at {
                self.start_hold(context, started_at, batch.kind == BatchKind::Quiet);
            }
            self.flood_batch(context, Some(link), batch);
        }
    }

    /// Floods the news that old excess is moving, unless the node has done so within `interval`. A hold explains dead ends too.
    /// `source` is the link and the id of a flood that has arrived.
    pub fn announce_planning(&mut self, context: &mut Context, source: Option<(LinkId, u32)>, interval: Duration) {
        if context.hold.end <= context.now + MAX_FLOOD_TIME
            && context.now - context.planning_at >= interval
            && let id = source.map_or_else(|| context.random.random(), |(_, id)| id)
            && self.join_flood(id)
        {
            context.planning_at = context.now;
            self.overlay.flood_message(context, source.map(|(link, _)| link), &DiscoveryMessage::Planning(id));
        }
    }

    /// Passes on an idle check that has passed `hop_count` idle nodes. A high count ends the hold here, and a higher one everywhere.
    ///
    /// False batches would make small amounts wait after trade has ended. One node has too few documents to notice that end.
    pub fn handle_idle_check(&mut self, context: &mut Context, hop_count: u8) {
        let now = context.now;
        if now - self.invoice_at < IDLE_TIMES.start || now < self.idle_end {
            return;
        }
        if context.hold.local_idle_end <= now {
            if context.hold.end <= now {
                return;
            }
            if hop_count >= LOCAL_IDLE_NODE_COUNT {
                context.hold.local_idle_end = now + IDLE_BATCH_DURATION;
                (context.hold.end, context.hold.descent_start) = (now, context.hold.descent_start.min(now));
                self.handle_idle_check(context, 0);
            }
        }
        // In a small network, nearly every check would otherwise reach the firm that starts false batches.
        let avoided_link = self.source.filter(|_| hop_count < 2 * LOCAL_IDLE_NODE_COUNT);
        let links = context.planner.iter_links().filter(|&link| Some(link) != avoided_link);
        let next_link = links.choose(&mut context.random).or(avoided_link);
        if hop_count >= 2 * LOCAL_IDLE_NODE_COUNT + IDLE_NODE_COUNT {
            let id = context.random.random();
            self.start_batch(context, None, Batch { id, kind: BatchKind::Idle, ..Batch::default() });
        } else if let Some(link) = next_link {
            context.send_message(link, DiscoveryMessage::IdleCheck { hop_count: hop_count + 1 });
        }
    }

    /// Admits deferred debt to the plan if that is due. The node calls it after each batch of inputs.
    pub fn run_timers(&mut self, context: &mut Context) {
        let now = context.now;
        if self.overlay.subscribe_at.is_some_and(|time| time <= now) {
            self.overlay.add_subscriptions(context);
        }
        if self.get_repair_time().is_some_and(|time| time <= now) {
            self.overlay.restore_redundant_links(context);
        }
        let is_steady = self.period > MAX_FULL_PERIOD && self.started_at.is_some_and(|time| now < time + self.period);
        if self.backlog_at.take_if(|time| *time <= now).is_some() && !is_steady {
            if !context.planner.is_behind {
                context.planner.start_backlog(now);
                context.delay_walks(if context.planner.is_starting(now) { Duration::MAX } else { Duration::ZERO });
            } else if self.started_at.is_none() && context.planner.is_huge_network() {
                // The first plan of such a network can outrun the nodes of a slow host, which need no batch either.
                self.backlog_at = context.planner.joining_end;
            }
        }
        if now < context.hold.end && !self.has_trade(now) && context.planner.has_deferred_debt() {
            context.planner.postpone_deferred_debt();
        }
        // One batch would end the backlog at all nodes, and each late link would then start another.
        let is_backlog = self.started_at.is_none() && now < context.planner.get_negligible_end();
        if is_backlog && !self.has_trade(now) && context.planner.has_deferred_debt() {
            self.backlog_at.get_or_insert(now + LINK_UP_DELAY);
        }
        if self.get_start_time(context).is_some_and(|time| time <= now) {
            let (id, kind) = (context.random.random(), self.get_own_kind(now));
            self.start_batch(context, None, Batch { id, kind, ..Batch::default() });
        }
        if context.hold.end <= now && context.planner.has_postponed_changes() {
            context.planner.start_batch(now);
            context.delay_walks(Duration::MAX);
        }
    }

    pub fn poll_timeout(&self, context: &Context) -> Option<Time> {
        let admit_at = context.planner.has_postponed_changes().then_some(context.hold.end);
        let overlay_times = [self.overlay.subscribe_at, self.get_repair_time()];
        [self.get_start_time(context), admit_at, self.backlog_at].into_iter().chain(overlay_times).flatten().min()
    }

    /// Returns when the next heartbeat is overdue, if it can take only the tree.
    fn get_repair_time(&self) -> Option<Time> {
        Some(self.started_at.filter(|_| !self.overlay.redundant_links.is_empty())? + self.period + MAX_FLOOD_TIME)
    }

    /// Returns when deferred debt enters the plan if trade continues, or `None` if that depends on a further document.
    pub fn find_admission_time(&self, context: &Context, now: Time) -> Option<Time> {
        let period_end = self.started_at.map(|time| time + self.period).filter(|&time| now < time);
        let time = self.get_start_time(context).or(period_end)?;
        let own_time = self.own_admitted_at + self.get_own_interval(now);
        let is_heartbeat = self.get_due_kind(time) == BatchKind::Heartbeat;
        Some(if is_heartbeat { own_time.min(self.admitted_at + ADMISSION_INTERVAL).max(time) } else { time })
    }

    /// Returns the interval at which heartbeats admit the node's own debt. Some node always has a reason for a short one, so it
    /// must not concern the others.
    fn get_own_interval(&self, now: Time) -> Duration {
        if self.estimator.is_credit_urgent() {
            Duration::ZERO
        } else if now < self.departure_end {
            DEPARTURE_ADMISSION_INTERVAL
        } else {
            MAX_HOLD_DURATION
        }
    }

    /// Returns when the node starts a batch, unless another node does so first. In steady trade, most documents defer nothing.
    fn get_start_time(&self, context: &Context) -> Option<Time> {
        let period_end =
            self.started_at.map_or(self.ready_at, |time| self.ready_at.max(time + self.period - self.head_start));
        let time = [self.backlog_at, context.planner.joining_end].into_iter().flatten().fold(period_end, Time::max);
        let renews_hold =
            self.has_trade(context.now) && self.period == MAX_PERIOD && time.max(context.now) < context.hold.end;
        (renews_hold || context.planner.has_deferred_debt()).then_some(time)
    }

    /// Returns the least kind of batch that the node's own changes need at `now`.
    fn get_own_kind(&self, now: Time) -> BatchKind {
        if self.has_trade(now) { BatchKind::Heartbeat } else { BatchKind::Quiet }
    }

    /// Returns the kind of batch that is due at `time` if trade continues.
    fn get_due_kind(&self, time: Time) -> BatchKind {
        let is_steady = self.period == MAX_PERIOD && self.idle_end <= time;
        if is_steady && time + MAX_PERIOD / 2 < self.admitted_at + ADMISSION_INTERVAL {
            BatchKind::Heartbeat
        } else if self.full_started_at.is_some_and(|started_at| started_at + FULL_BATCH_INTERVAL <= time) {
            BatchKind::Full
        } else {
            BatchKind::Partial
        }
    }

    /// Admits the deferred debt if that is due, and floods `batch`. It returns to `source` only with a longer period.
    fn start_batch(&mut self, context: &mut Context, mut source: Option<LinkId>, mut batch: Batch) {
        let now = context.now;
        // Changes that are no trade must not keep trade from starting a hold.
        if batch.kind == BatchKind::Quiet && self.has_trade(now) {
            (source, batch.id, batch.kind) = (None, context.random.random(), BatchKind::Partial);
        }
        let idle_time = self.started_at.map_or(Duration::MAX, |time| now - (time + self.period));
        let growth = 2.0 * (-idle_time.div_duration_f64(PERIOD_HALF_LIFE)).exp2();
        let is_quiet = batch.kind == BatchKind::Quiet;
        let own_period = self.period.mul_f64(if is_quiet { growth.min(MAX_QUIET_GROWTH) } else { growth });
        let source_period = Duration::from_millis(batch.period_ms.into());
        (self.started_at, self.period) = (Some(now), clamp_period(context, own_period.max(source_period)));
        (self.has_new_invoice, self.source) = (false, source);
        self.join_flood(batch.id);
        // A node that has missed batches waits for the others' next admission and full batch, instead of starting its overdue ones.
        if source.is_some() && source_period >= MAX_PERIOD && is_period_longer(MAX_PERIOD, own_period) {
            (self.admitted_at, self.full_started_at) = (now, Some(now));
        }
        // False heartbeats must not defer debt for good, so any node can turn one into a new flood.
        if batch.kind == BatchKind::Heartbeat && self.get_due_kind(now) != BatchKind::Heartbeat {
            (source, batch.id, batch.kind) = (None, context.random.random(), self.get_due_kind(now));
            self.join_flood(batch.id);
        }
        if batch.kind != BatchKind::Idle && (context.hold.start + MAX_HOLD_DURATION..context.hold.end).contains(&now) {
            (source, batch.id, batch.kind) = (None, context.random.random(), BatchKind::Idle);
            self.join_flood(batch.id);
        }
        if batch.kind >= BatchKind::Full || self.period <= MAX_FULL_PERIOD || self.full_started_at.is_none() {
            self.full_started_at = Some(now);
        }
        self.estimator.update_estimates();
        context.median_invoice = self.estimator.find_bounded_median();
        if batch.kind != BatchKind::Heartbeat {
            self.admitted_at = now;
            self.overlay.redundant_links.clear();
        }
        self.head_start = Duration::ZERO;
        if self.period == MAX_PERIOD && batch.kind < BatchKind::Quiet {
            let probability = context.random.random_range(MIN_HEAD_START_PROBABILITY..1.0);
            self.head_start = MEAN_HEAD_START.mul_f64(-probability.ln());
        }
        let own_time = self.own_admitted_at + self.get_own_interval(now);
        if batch.kind == BatchKind::Heartbeat && now + MAX_PERIOD / 2 < own_time {
            context.planner.postpone_deferred_debt();
        } else {
            self.own_admitted_at = now;
            context.walk_interval_scale =
                if context.planner.has_deferred_debt() { self.period.div_duration_f64(MAX_PERIOD) } else { 1.0 };
            if batch.kind >= BatchKind::Full {
                context.planner.finish_pulls();
            }
            context.planner.start_batch(now);
            context.delay_walks(self.period / 4);
        }
        if self.idle_end.max(context.hold.local_idle_end) <= now {
            self.start_hold(context, now, batch.kind >= BatchKind::Quiet);
        }
        if batch.kind == BatchKind::Idle {
            (self.idle_end, context.hold.local_idle_end) = (now + IDLE_BATCH_DURATION, now);
        }
        self.last_batch = Some(batch);
        self.flood_batch(context, source.filter(|_| !is_period_longer(self.period, source_period)), batch);
        if [self.invoice_at, self.changed_at].into_iter().any(|time| IDLE_TIMES.contains(&(now - time))) {
            self.handle_idle_check(context, 0);
        }
    }

    /// Floods `batch` with the node's own values on the overlay except for `source`.
    fn flood_batch(&self, context: &mut Context, source: Option<LinkId>, batch: Batch) {
        let message = self.build_message(context, batch);
        self.overlay.flood_message(context, source, &message);
    }

    fn build_message(&self, context: &Context, batch: Batch) -> DiscoveryMessage {
        let (period_ms, estimates) = (self.period.as_millis() as u32, self.estimator.get_estimates());
        // The time in transit must not prolong it.
        let departure_seconds = (self.departure_end - (context.now + MAX_FLOOD_TIME)).as_secs() as u16;
        let size_sketch = context.planner.size_sketch;
        DiscoveryMessage::Batch(Batch { period_ms, estimates, departure_seconds, size_sketch, ..batch })
    }

    /// Makes small amounts wait after the batch that has `started_at` this time, unless its period is short, the network `is_idle`, or
    /// it is huge and still clearing its backlog.
    fn start_hold(&self, context: &mut Context, started_at: Time, is_idle: bool) {
        context.period_scale = self.period.div_duration_f64(MAX_PERIOD);
        let has_hold = self.period > MAX_FULL_PERIOD && !is_idle && context.planner.get_negligible_end() <= started_at;
        let hold = &mut context.hold;
        if !has_hold || hold.end + MAX_PERIOD <= started_at {
            hold.start = started_at;
        }
        // A heartbeat changes no threshold, because each change makes walks try the waiting plan again.
        let admitted_at = self.own_admitted_at;
        let is_renewal = admitted_at < started_at && started_at < hold.end;
        let is_descending = if is_renewal { hold.descent_start < hold.end } else { self.estimator.is_credit_urgent() };
        hold.end = if has_hold { started_at + HOLD_TIME.mul_f64(context.period_scale) } else { started_at };
        hold.descent_start = if is_descending { admitted_at } else { hold.end };
        if !is_renewal {
            hold.small_amount = self.estimator.compute_small_amount(context.planner.get_up_share());
            hold.half_life = Duration::from_millis(HOLD_HALF_LIFE.mul_f64(context.period_scale).as_millis() as u64);
            hold.is_full = self.full_started_at >= Some(admitted_at);
            hold.is_urgent = self.estimator.is_credit_urgent();
            hold.do_limits_bind = self.estimator.do_limits_bind() && !hold.is_urgent;
        }
    }
}

/// Returns whether `period` exceeds `other_period` by more than the delays of floods explain.
fn is_period_longer(period: Duration, other_period: Duration) -> bool {
    period > other_period.mul_f64(MAX_PERIOD_RATIO)
}

/// Limits `period` to the range for the size of the network. A batch costs little in a small one.
fn clamp_period(context: &Context, period: Duration) -> Duration {
    period.clamp(MIN_PERIOD, if context.planner.is_small_network() { MAX_FULL_PERIOD } else { MAX_PERIOD })
}
