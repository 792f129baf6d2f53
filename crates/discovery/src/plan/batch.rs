//! When new debt enters the plan, and how the lifts of a small network wait for all of its nodes.
//!
//! A plan for many invoices costs little more than a plan for one, and finds longer loops. So new debt is deferred
//! until invoicing pauses in the whole network, which each node learns from a [`Lease`](super::lease::Lease).

use std::cmp::Ordering;
use std::time::Duration;

use rand::seq::IteratorRandom;
use sinbrook_ledger::{Amount, LinkId, Time};

use super::lease::Heartbeat;
use super::{Planner, Stage};

/// A node sends heartbeats on this many random links, and on those that its neighbours have chosen. Two connect
/// almost every graph.
const CHOSEN_LINK_COUNT: usize = 2;
/// While invoicing does not pause, a batch starts when no node has been busy for this many heartbeats, and for half of
/// the run. Each batch costs about the same, so a long run has few.
const MIN_IDLE_HEARTBEAT_COUNT: u64 = 12;
/// It also starts after this many in any case, so that a node that is always busy cannot stop the others.
const MAX_HEARTBEATS_PER_BATCH: u64 = 96;
/// The hops for which a batch waits for a late heartbeat.
const GRACE_HOP_COUNT: u32 = 8;
/// While the network is busy, it waits this multiple of the queueing delay longer. Heartbeats can then be seconds late,
/// and one node that starts a batch by mistake disturbs the lifts of all.
const BUSY_GRACE_FACTOR: u32 = 32;
/// The network counts as busy for this many heartbeats after a node has said so.
const MAX_BUSY_IDLE_COUNT: u64 = 2;
/// The longest time for which lifts wait for a lost link.
const MAX_OUTAGE_WAIT: Duration = Duration::from_secs(120);

/// What a lease stands for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Topic {
    /// Some firm is invoicing, so new debt is deferred.
    Invoicing,
    /// Some node of a small network is still planning or has lost a link, so lifts wait.
    Planning,
}

pub const TOPICS: [Topic; 2] = [Topic::Invoicing, Topic::Planning];

impl Planner {
    /// Handles the loss of the connection of `link`, before [`Planner::handle_link_down`]. In a small network
    /// the best plan without one firm can be far from the best with it, so lifts wait for its return.
    pub fn handle_outage(&mut self, now: Time, link: LinkId) {
        let may_be_on_cycle = self.get_edge(link).is_some_and(|edge| !edge.is_pruned && edge.get_role().is_some());
        if may_be_on_cycle && self.level.is_fine() {
            self.outages.insert(link, now + MAX_OUTAGE_WAIT);
        }
    }

    /// Takes a heartbeat that arrived on `link`.
    pub(super) fn handle_heartbeat(&mut self, now: Time, link: LinkId, topic: Topic, heartbeat: Heartbeat) {
        let order = self.leases[topic as usize].handle_heartbeat(now, heartbeat);
        if order == Ordering::Greater {
            self.handle_renewal(now, topic);
        }
        self.update_edge(link, |edge| {
            // A neighbour that is new to the run gets its number.
            edge.needs_heartbeat[topic as usize] = order == Ordering::Less && !edge.has_received_heartbeat;
            edge.has_received_heartbeat = true;
        });
    }

    /// Starts the next heartbeat of `topic` if it is due.
    pub(super) fn renew_lease(&mut self, now: Time, topic: Topic) {
        if self.leases[topic as usize].renew(now) {
            self.handle_renewal(now, topic);
        }
    }

    /// Returns when [`Planner::advance_leases`] is due.
    pub(super) fn get_lease_timeout(&self) -> Option<Time> {
        let renews_at = self.is_plan_incomplete().then(|| self.leases[Topic::Planning as usize].get_renewal_time());
        self.get_batch_time().into_iter().chain(renews_at).min()
    }

    /// Starts a batch if invoicing has paused, and keeps lifts waiting while this node's plan is incomplete.
    pub(super) fn advance_leases(&mut self, now: Time) {
        if self.get_batch_time().is_some_and(|batch_at| batch_at <= now) {
            self.start_batch(now);
        }
        self.outages.retain(|_, deadline| now < *deadline);
        if self.is_plan_incomplete() {
            self.renew_lease(now, Topic::Planning);
        }
    }

    /// Returns whether the plan of a small network lacks a lost link, or an edge that pruning may still restore.
    fn is_plan_incomplete(&self) -> bool {
        !self.outages.is_empty() || (self.level.is_fine() && matches!(self.stage, Stage::Pruning { .. }))
    }

    fn get_batch_time(&self) -> Option<Time> {
        let lease = &self.leases[Topic::Invoicing as usize];
        let busy_factor = if lease.get_idle_count() <= MAX_BUSY_IDLE_COUNT { BUSY_GRACE_FACTOR } else { 0 };
        let grace_period = match self.level.is_fine() {
            // An early batch costs a small network little, but one node's late batch can cost it the best loop.
            true => Duration::ZERO,
            false => self.pacer.get_travel_time(GRACE_HOP_COUNT) + self.pacer.get_peak_queueing_delay() * busy_factor,
        };
        (!self.deferred_links.is_empty()).then(|| lease.get_expiry_time() + grace_period)
    }

    fn start_batch(&mut self, now: Time) {
        if self.has_outdated_plan(now) {
            self.pacer.record_activity(now, 0);
        }
        for link in std::mem::take(&mut self.deferred_links) {
            self.update_edge(link, |edge| edge.deferred = Amount::ZERO);
            self.received_activity.is_live = self.pacer.has_converged();
        }
    }

    /// Acts on a new heartbeat, and queues it for the neighbours.
    fn handle_renewal(&mut self, now: Time, topic: Topic) {
        match topic {
            Topic::Invoicing => self.handle_invoicing(now),
            Topic::Planning if self.level.is_fine() => {
                self.pacer.hold_until(now, self.leases[topic as usize].get_expiry_time());
            }
            Topic::Planning => return,
        }
        let chosen_count = self.edges.iter().flatten().filter(|edge| edge.is_chosen).count();
        let candidates = self.edges.iter_mut().flatten().filter(|edge| !edge.is_chosen);
        for edge in candidates.sample(&mut self.random, CHOSEN_LINK_COUNT - chosen_count) {
            edge.is_chosen = true;
        }
        for link in self.list_links() {
            if let Some(edge) = &mut self.edges[link.get_index()] {
                edge.needs_heartbeat[topic as usize] = edge.is_chosen || edge.has_received_heartbeat;
                self.queue_message(link);
            }
        }
    }

    /// Starts a batch during invoicing, or postpones it while this node is busy with more than it has deferred.
    fn handle_invoicing(&mut self, now: Time) {
        let lease = &mut self.leases[Topic::Invoicing as usize];
        let (number, idle_count) = (lease.get_number(now), lease.get_idle_count());
        self.pacer.decay_peak_queueing_delay(number == 1);
        let idle_period = MIN_IDLE_HEARTBEAT_COUNT.max(number - idle_count);
        let unconverged_plan = if self.pacer.get_convergence_time().is_some() { self.throughput } else { 0 };
        if number.is_multiple_of(MAX_HEARTBEATS_PER_BATCH) || (idle_count > 0 && idle_count.is_multiple_of(idle_period))
        {
            self.start_batch(now);
        } else if self.lifted.get_amount(now).max(unconverged_plan) > self.deferred {
            lease.mark_busy();
        }
    }
}
