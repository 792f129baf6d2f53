//! When new debt enters the plan.
//!
//! A batch costs about the same whatever its size, and a lift that was planned without the latest invoices can destroy a
//! better loop. So new debt waits under a *lease*, which invoices anywhere renew by heartbeats. A batch starts when the
//! lease expires, and at every multiple of [`BATCH_PERIOD`] on the node's own clock. False heartbeats therefore delay
//! new debt no longer than steady trade does.
//!
//! One lift can cancel many invoices of a trustline, so the debt of a *busy* one waits for [`BUSY_BATCH_PERIOD`], but only
//! while the node's own documents show that trade continues. A trustline near its limit ends both waits by a *flush*.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::seq::IteratorRandom;
use sinbrook_ledger::{Amount, Debts, LinkId, Time};

use crate::config::*;
use crate::plan::Planner;
use crate::{Context, DiscoveryMessage, Flush, Heartbeat, Magnitude};

const MAX_HEARTBEAT_NUMBER: u8 = LEASE_SECONDS.len() as u8 - 1;

/// One node's copy of the lease, and the time of its next batch.
#[derive(Debug, Default)]
pub struct BatchScheduler {
    heartbeat_number: u8,
    /// The start of the current series of leases, and the end of the last one.
    series_start: Time,
    lease_end: Time,
    /// The links that carry heartbeats: two random ones, and those that neighbours have chosen.
    heartbeat_links: BTreeSet<LinkId>,
    /// The earliest and the latest start of the next batch, while the node has deferred debt.
    window: Option<(Time, Time)>,
    /// The links whose deferred debt enters that batch.
    deferred_links: BTreeSet<LinkId>,
    /// The busy links with deferred debt, and the latest start of their batch.
    busy_links: BTreeSet<LinkId>,
    busy_period_end: Time,
    /// The time of each link's last document, and its change of the payable.
    last_documents: BTreeMap<LinkId, (Time, Amount)>,
    last_document_at: Time,
    last_flush_at: Time,
}

/// The start of a node's next batch, and the new debt that a burst of invoices has deferred until then.
#[derive(Debug, Default)]
pub struct NextBatch {
    start: Time,
    burst_amount: i128,
}

impl NextBatch {
    /// Returns the time from which the node lifts. A plan that is smaller than the new debt waits for it. Steady trade
    /// does not count, because the smallest loops would then never be lifted.
    pub fn get_lift_time(&self, planner: &Planner) -> Time {
        if self.burst_amount > planner.get_planned_sum() { self.start } else { Time::default() }
    }
}

fn get_lease_duration(heartbeat_number: u8) -> Duration {
    Duration::from_secs_f32(LEASE_SECONDS[usize::from(heartbeat_number)])
}

fn get_next_multiple(time: Time, period: Duration) -> Time {
    let period = period.as_micros() as i64;
    time.shift(period - time.0.rem_euclid(period))
}

impl BatchScheduler {
    /// Takes the `debts` of `link` after a document, and passes them to the planner.
    pub fn handle_document(&mut self, context: &mut Context, link: LinkId, debts: Debts) {
        let (now, increase) = (context.now, debts.payable - context.planner.get_payable(link));
        let previous = self.last_documents.insert(link, (now, increase));
        let previous = previous.filter(|&(time, _)| now - time < BUSY_BATCH_PERIOD && self.is_steady(now));
        self.last_document_at = now;
        if context.planner.handle_debts(link, debts) {
            self.renew_lease(context);
            self.defer_link(now, link, previous.is_some());
            if !self.is_steady(now) {
                context.next_batch.burst_amount += i128::from(increase.0);
            }
        }
        // One large invoice does not predict another, and an early batch would cancel less of it.
        if previous.is_some_and(|(_, amount)| amount.min(increase) > debts.available_credit.max(Amount::ZERO)) {
            self.flush_links(now);
            let min_payable = Magnitude::from_amount(Amount(increase.0 / FLUSH_AMOUNT_DIVISOR));
            context.send_message(link, DiscoveryMessage::Flush(Flush { min_payable, hop_count: 1 }));
        }
    }

    fn defer_link(&mut self, now: Time, link: LinkId, is_busy: bool) {
        if !is_busy {
            self.deferred_links.insert(link);
            self.add_deadline(now, self.get_period_end(now));
        } else if self.busy_links.insert(link) && self.busy_links.len() == 1 {
            self.busy_period_end = get_next_multiple(now, BUSY_BATCH_PERIOD);
        }
    }

    /// Sends a heartbeat if the lease is nearly over.
    fn renew_lease(&mut self, context: &mut Context) {
        let now = context.now;
        if self.lease_end - now < get_lease_duration(self.heartbeat_number) / 4 {
            let number = self.get_current_number(now) + u8::from(self.lease_end + HEARTBEAT_DECAY_INTERVAL > now);
            self.handle_heartbeat(context, None, Heartbeat { number, hop_count: 0 });
        }
    }

    /// Takes deferred debt that is not new: that of a link which has come up, or of an earlier lift which has aborted. It
    /// waits for the lease only in steady trade, so a backlog is cleared while the first invoices arrive.
    pub fn handle_existing_debt(&mut self, context: &mut Context, link: LinkId) {
        self.deferred_links.insert(link);
        let earliest = context.now + LINK_UP_DELAY;
        let latest = if self.is_steady(context.now) { self.get_period_end(earliest) } else { earliest };
        self.add_deadline(earliest, latest);
    }

    /// Starts a batch, and forwards `flush` to the creditors. Outside steady trade the next batch is near anyway.
    pub fn handle_flush(&mut self, context: &mut Context, flush: Flush) {
        if context.now - self.last_flush_at < FLUSH_INTERVAL || !self.is_steady(context.now) {
            return;
        }
        self.flush_links(context.now);
        if flush.hop_count < FLUSH_RANGE {
            let Context { planner, random, .. } = context;
            let is_large =
                |&link: &LinkId| Magnitude::from_amount(planner.get_payable(link)) >= flush.min_payable.shift(0);
            for link in planner.iter_links().filter(is_large).sample(random, MAX_LIST_LENGTH) {
                context.send_message(link, DiscoveryMessage::Flush(Flush { hop_count: flush.hop_count + 1, ..flush }));
            }
        }
    }

    fn flush_links(&mut self, now: Time) {
        (self.last_flush_at, self.busy_period_end) = (now, now);
        self.add_deadline(now, now);
    }

    /// Ends the wait for further links.
    pub fn handle_all_links_up(&mut self, now: Time) {
        if !self.is_steady(now) {
            self.add_deadline(now, now);
        }
    }

    /// Takes a heartbeat, and passes it on if it has a higher number, or extends the lease by half of its duration.
    pub fn handle_heartbeat(&mut self, context: &mut Context, source: Option<LinkId>, heartbeat: Heartbeat) {
        if self.heartbeat_links.len() < 2 {
            self.heartbeat_links.extend(context.planner.iter_links().sample(&mut context.random, 2));
        }
        self.heartbeat_links.extend(source);
        let number = heartbeat.number.max(self.get_current_number(context.now)).min(MAX_HEARTBEAT_NUMBER);
        if number <= self.heartbeat_number && self.lease_end - context.now >= get_lease_duration(number) / 2 {
            // A neighbour that no node had chosen, or that has just started, does not know of the lease.
            if let Some(link) = source.filter(|_| heartbeat.hop_count == 1 && heartbeat.number < number) {
                context.send_message(link, DiscoveryMessage::Heartbeat(Heartbeat { number, hop_count: u8::MAX }));
            }
            return;
        }
        if self.lease_end <= context.now {
            self.series_start = context.now;
        }
        (self.heartbeat_number, self.lease_end) = (number, context.now + get_lease_duration(number));
        if heartbeat.hop_count < HEARTBEAT_RANGE * (number + 2) {
            let informed_link = source.filter(|_| heartbeat.number >= number);
            let heartbeat = Heartbeat { number, hop_count: heartbeat.hop_count + 1 };
            for &link in self.heartbeat_links.iter().filter(|&&link| Some(link) != informed_link) {
                context.send_message(link, DiscoveryMessage::Heartbeat(heartbeat));
            }
        }
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.heartbeat_links.remove(&link);
    }

    /// Admits deferred debt to the plan if its batch is due.
    pub fn run_timers(&mut self, context: &mut Context) {
        let now = context.now;
        context.next_batch.start = self.poll_timeout().unwrap_or(now);
        if now < context.next_batch.start {
            return;
        }
        if self.get_busy_batch_time().is_some_and(|time| time <= now) {
            self.deferred_links.append(&mut self.busy_links);
        }
        (self.window, context.next_batch) = (None, NextBatch::default());
        for link in std::mem::take(&mut self.deferred_links) {
            context.planner.admit_deferred_debt(link);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let batch_time = self.window.map(|(earliest, latest)| self.lease_end.max(earliest).min(latest));
        batch_time.into_iter().chain(self.get_busy_batch_time()).min()
    }

    /// Returns when the debt of busy links enters the plan. Heartbeats can be false, so an idle node waits at most
    /// [`BUSY_IDLE_TIMEOUT`]. It joins the other nodes' batch if one starts late in that time, which saves messages.
    fn get_busy_batch_time(&self) -> Option<Time> {
        let idle_time = get_next_multiple(self.last_document_at + BATCH_PERIOD / 2, BATCH_PERIOD)
            .min(self.last_document_at + BUSY_IDLE_TIMEOUT);
        (!self.busy_links.is_empty()).then(|| idle_time.min(self.lease_end).min(self.busy_period_end))
    }

    /// Returns the end of a lease that holds back a short burst of invoices.
    pub fn get_burst_end(&self, now: Time) -> Time {
        if self.is_steady(now) { now } else { self.lease_end }
    }

    /// Returns the number of the last heartbeat, which falls while the lease is expired.
    fn get_current_number(&self, now: Time) -> u8 {
        self.heartbeat_number.saturating_sub((now - self.lease_end).div_duration_f32(HEARTBEAT_DECAY_INTERVAL) as u8)
    }

    fn is_steady(&self, now: Time) -> bool {
        now < self.lease_end && self.heartbeat_number >= STEADY_HEARTBEAT_NUMBER
    }

    fn add_deadline(&mut self, earliest: Time, latest: Time) {
        let window = self.window.get_or_insert((earliest, latest));
        window.1 = window.1.min(latest);
    }

    /// Returns the next multiple of the period. A short burst of invoices is not interrupted by it.
    fn get_period_end(&self, now: Time) -> Time {
        get_next_multiple(now.max(self.series_start + MAX_BURST_DURATION), BATCH_PERIOD)
    }
}
