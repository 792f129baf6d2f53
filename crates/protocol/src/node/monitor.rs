//! Watches this node and its neighbours while a lift is overdue or cancelled. Otherwise it has no timer.
//!
//! A *gap* is a third of a stagger in which the node was paused, or over 3/4 of a sample of its peers did not answer. One
//! of two staggers is an *outage*. The protocol clock never steps, so a step of the wall clock is no gap.

use std::time::Duration;

use super::Node;
use super::link::Link;
use crate::lift::{Direction, EdgeStage, Lift, Observations, STAGGER, UPSTREAM_GRACE};
use crate::{LinkId, Time};

const GAP: Duration = STAGGER.checked_div(3).unwrap();
const OUTAGE: Duration = STAGGER.checked_mul(2).unwrap();
const TICK_INTERVAL: Duration = Duration::from_millis(125);
/// The number of peers whose answers tell the node that it is reachable.
const SAMPLED_PEER_COUNT: usize = 7;
/// A peer that has been away for longer says nothing about this node's reachability.
const MAX_SAMPLED_PEER_ABSENCE: Duration = Duration::from_mins(10);

/// A neighbour's answers to pings, across connections.
#[derive(Debug, Default)]
pub(super) struct PingHistory {
    pub is_remote: bool,
    pub disconnected_at: Option<Time>,
    last_pong_at: Option<Time>,
    /// The first pong of the current unbroken series.
    responsive_since: Time,
}

#[derive(Debug)]
pub(super) struct Monitor {
    started_at: Time,
    next_tick: Option<Time>,
    pause_end: Time,
    running_since: Time,
    gap_end: Option<Time>,
    outage_end: Option<Time>,
    sampled_links: Vec<LinkId>,
}

impl Monitor {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            next_tick: None,
            pause_end: now,
            running_since: now,
            gap_end: None,
            outage_end: None,
            sampled_links: Vec::new(),
        }
    }
}

impl Link {
    pub(super) fn handle_pong(&mut self, now: Time) {
        if !self.is_answering(now) {
            self.pings.responsive_since = now;
        }
        self.pings.last_pong_at = Some(now);
        if let Some(connection) = &mut self.connection {
            connection.ping_sent_at = None;
        }
    }

    fn is_answering(&self, now: Time) -> bool {
        self.pings.last_pong_at.is_some_and(|time| now - time <= TICK_INTERVAL + STAGGER / 2 + self.get_round_trip(now))
    }

    fn is_ping_overdue(&self, now: Time, gap: Duration) -> bool {
        let Some(connection) = &self.connection else { return true };
        connection.ping_sent_at.is_some_and(|time| now - time >= gap - TICK_INTERVAL + self.get_round_trip(now))
    }
}

impl Node {
    pub(super) fn get_lift_timeout(&self) -> Option<Time> {
        self.lifts.get_next_deadline().into_iter().chain(self.monitor.next_tick).min()
    }

    /// Infers a pause from a late timer. It must precede everything that evaluates a lift, which clears its timer.
    pub(super) fn detect_pause(&mut self, now: Time) {
        let max_pause = self.get_lift_timeout().map_or(Duration::ZERO, |due| now - due + TICK_INTERVAL);
        if max_pause >= GAP {
            (self.monitor.pause_end, self.monitor.gap_end) = (now, Some(now));
        }
        if max_pause >= OUTAGE {
            (self.monitor.running_since, self.monitor.outage_end) = (now, Some(now));
        }
    }

    /// Notices gaps, pings the neighbours that the rules ask about, and marks the lifts that time has changed.
    pub(super) fn run_monitor(&mut self, now: Time) {
        self.detect_pause(now);
        self.lifts.mark_overdue_changed(now);
        if self.monitor.next_tick.take_if(|tick| *tick <= now).is_none() {
            return;
        }
        let (mut targets, mut needs_sample) = (Vec::new(), false);
        for lift in self.lifts.iter_watched() {
            let is_near_deadline = now >= lift.record.schedule.get_punctuality_start();
            let may_be_punctual = !lift.is_inherited && lift.deadline_abort.is_none();
            needs_sample |= may_be_punctual && (is_near_deadline || lift.record.schedule.is_last());
            let pings_downstream = lift.cancelled_at.is_some() || (may_be_punctual && is_near_deadline);
            targets.extend(lift.get_edge(Direction::Upstream).filter(|_| is_near_deadline).map(|edge| edge.link));
            targets.extend(lift.get_edge(Direction::Downstream).filter(|_| pings_downstream).map(|edge| edge.link));
        }
        if !needs_sample {
            self.monitor.sampled_links.clear();
        } else if self.monitor.sampled_links.is_empty() {
            self.monitor.sampled_links = self.sample_links(now);
        }
        let sampled_links = &self.monitor.sampled_links;
        for (gap, end) in [(GAP, &mut self.monitor.gap_end), (OUTAGE, &mut self.monitor.outage_end)] {
            let overdue_count =
                sampled_links.iter().filter(|link| self.links[link.get_index()].is_ping_overdue(now, gap)).count();
            // A node that is cut off loses nearly all of its peers, while two failed hosts can hold half of a sample.
            if 4 * overdue_count > 3 * sampled_links.len() {
                *end = Some(now);
            }
        }
        targets.extend(sampled_links);
        targets.into_iter().for_each(|link| self.send_ping(now, link));
        self.lifts.mark_watched_changed();
    }

    pub(super) fn schedule_monitor(&mut self, now: Time) {
        if self.lifts.has_watched() {
            self.monitor.next_tick.get_or_insert(now + TICK_INTERVAL);
        } else {
            self.monitor.next_tick = None;
            self.monitor.sampled_links.clear();
        }
    }

    /// Returns an even sample of the recently connected peers, on other hosts if there are any.
    fn sample_links(&self, now: Time) -> Vec<LinkId> {
        let is_recent = |link: &Link| {
            link.connection.is_some()
                || link.pings.disconnected_at.is_some_and(|time| now - time < MAX_SAMPLED_PEER_ABSENCE)
        };
        let has_remote = self.links.iter().any(|link| is_recent(link) && link.pings.is_remote);
        let candidates: Vec<LinkId> = (self.links.iter().zip(0..))
            .filter(|(link, _)| is_recent(link) && link.pings.is_remote == has_remote)
            .map(|(_, index)| LinkId(index))
            .collect();
        let count = candidates.len().min(SAMPLED_PEER_COUNT);
        (0..count).map(|index| candidates[index * candidates.len() / count]).collect()
    }

    pub(super) fn observe_lift(&self, now: Time, lift: &Lift) -> Observations {
        let links =
            Direction::ALL.map(|direction| lift.get_edge(direction).map(|edge| &self.links[edge.link.get_index()]));
        let [upstream, downstream] = links;
        let is_upstream_reserved =
            lift.get_edge(Direction::Upstream).is_some_and(|edge| edge.stage == EdgeStage::Reserved);
        let responsive_since = match upstream.filter(|_| is_upstream_reserved) {
            Some(link) => link.is_answering(now).then_some(link.pings.responsive_since),
            None => Some(self.monitor.started_at),
        };
        let last_pong_at = downstream.and_then(|link| link.pings.last_pong_at).unwrap_or_default();
        Observations {
            now,
            has_caught_up: links.iter().all(|link| link.is_some_and(|link| link.has_resumed)),
            is_catching_up: links.iter().flatten().any(|link| link.connection.is_some() && !link.is_resumed),
            downstream_silent_since: last_pong_at.max(self.monitor.pause_end),
            is_downstream_away: now - last_pong_at >= 2 * OUTAGE,
            is_upstream_responsive: responsive_since.is_some_and(|since| now - since >= UPSTREAM_GRACE),
            running_since: self.monitor.running_since,
            gap_end: self.monitor.gap_end,
            outage_end: self.monitor.outage_end,
        }
    }
}
