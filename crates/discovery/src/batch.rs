//! When new debt enters the plan.
//!
//! A batch costs about the same whatever its size, and a lift that was planned without the latest invoices can destroy a
//! better loop. So new debt waits under a *lease*, which invoices anywhere renew by heartbeats. A batch starts when the
//! lease expires, and at every multiple of [`BATCH_PERIOD`] on the node's own clock. False heartbeats therefore delay
//! new debt no longer than steady trade does.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::seq::IteratorRandom;
use sinbrook_ledger::{LinkId, Time};

use crate::config::*;
use crate::{Context, DiscoveryMessage, Heartbeat};

const MAX_HEARTBEAT_NUMBER: u8 = LEASE_SECONDS.len() as u8 - 1;

/// One node's copy of the lease, and the time of its next batch.
#[derive(Debug, Default)]
pub struct BatchScheduler {
    heartbeat_number: u8,
    lease_end: Time,
    /// The links that carry heartbeats: two random ones, and those that neighbours have chosen.
    heartbeat_links: BTreeSet<LinkId>,
    /// The earliest and the latest start of the next batch, while the node has deferred debt.
    window: Option<(Time, Time)>,
}

fn get_lease_duration(heartbeat_number: u8) -> Duration {
    Duration::from_secs_f32(LEASE_SECONDS[usize::from(heartbeat_number)])
}

impl BatchScheduler {
    /// Takes an invoice that the planner has deferred, and renews the lease if that is nearly over.
    pub fn handle_invoice(&mut self, context: &mut Context) {
        let now = context.now;
        self.add_deadline(now, self.get_period_end(now));
        if self.lease_end - now < get_lease_duration(self.heartbeat_number) / 4 {
            let number = self.get_current_number(now) + u8::from(self.lease_end + HEARTBEAT_DECAY_INTERVAL > now);
            self.handle_heartbeat(context, None, Heartbeat { number, hop_count: 0 });
        }
    }

    /// Takes deferred debt that is not new: that of a link which has come up, or of an earlier lift which has aborted. It
    /// waits for the lease only in steady trade, so a backlog is cleared while the first invoices arrive.
    pub fn handle_existing_debt(&mut self, context: &mut Context) {
        let earliest = context.now + LINK_UP_DELAY;
        let latest = if self.is_steady(context.now) { self.get_period_end(earliest) } else { earliest };
        self.add_deadline(earliest, latest);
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

    /// Returns whether a batch starts now.
    pub fn poll_batch(&mut self, now: Time) -> bool {
        self.poll_timeout().is_some_and(|time| time <= now) && self.window.take().is_some()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.window.map(|(earliest, latest)| self.lease_end.max(earliest).min(latest))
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
        let earliest = if self.is_steady(now) { now } else { now + 2 * get_lease_duration(STEADY_HEARTBEAT_NUMBER) };
        let period = BATCH_PERIOD.as_micros() as i64;
        earliest.shift(period - earliest.0.rem_euclid(period))
    }
}
