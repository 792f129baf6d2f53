//! Watches this node and its neighbours while a lift is overdue or cancelled. Otherwise it has no timer.
//!
//! A *gap* is a third of a stagger in which the node was paused, or most of a sample of its peers did not answer. In an
//! *outage*, it was paused, or over 3/4 of the sample did not answer, for [`OUTAGE`]. The protocol clock never steps, so a
//! step of the wall clock is neither.

use std::ops::Range;
use std::time::Duration;

use super::Node;
use super::link::Link;
use crate::lift::{Direction, EdgeStage, Lift, OUTAGE, Observations, STAGGER, UPSTREAM_GRACE};
use crate::{LinkId, Time};

const GAP: Duration = STAGGER.checked_div(3).unwrap();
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
    /// The ticks from the first to the last at which enough sampled peers answered, with no outage between them.
    reachable_period: Range<Time>,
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
            reachable_period: Range::default(),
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

    fn is_ping_overdue(&self, now: Time) -> bool {
        let Some(connection) = &self.connection else { return true };
        connection.ping_sent_at.is_some_and(|time| now - time >= GAP - TICK_INTERVAL + self.get_round_trip(now))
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
            self.monitor.running_since = now;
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
            let schedule = &lift.record.schedule;
            let is_in_window = now >= schedule.get_punctuality_start();
            let has_sampling_started =
                now >= schedule.get_sampling_start() || (schedule.is_last() && !lift.is_inherited);
            needs_sample |= has_sampling_started && now < schedule.get_deadline() + STAGGER;
            targets.extend(lift.get_edge(Direction::Upstream).filter(|_| is_in_window).map(|edge| edge.link));
            targets.extend(lift.cancelled_at.and(lift.get_edge(Direction::Downstream)).map(|edge| edge.link));
        }
        if !needs_sample {
            self.monitor.sampled_links.clear();
        } else if self.monitor.sampled_links.is_empty() {
            self.monitor.sampled_links = self.sample_links(now);
        }
        self.evaluate_sample(now);
        targets.extend(&self.monitor.sampled_links);
        targets.into_iter().for_each(|link| self.send_ping(now, link));
        self.lifts.mark_watched_changed();
    }

    /// Notes a gap or an outage from the answers of the sampled peers.
    fn evaluate_sample(&mut self, now: Time) {
        let Monitor { sampled_links, gap_end, reachable_period, .. } = &mut self.monitor;
        let links = sampled_links.iter().map(|link| &self.links[link.get_index()]);
        if 2 * links.clone().filter(|link| link.is_ping_overdue(now)).count() > sampled_links.len() {
            *gap_end = Some(now);
        }
        // A node that is cut off loses nearly all of its peers, while two failed hosts can hold half of a sample.
        if 4 * links.filter(|link| link.is_answering(now)).count() >= sampled_links.len().max(1) {
            let start = if now - reachable_period.end < OUTAGE { reachable_period.start } else { now };
            *reachable_period = start..now;
        }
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
        let reachable_period = &self.monitor.reachable_period;
        Observations {
            now,
            has_caught_up: links.iter().all(|link| link.is_some_and(|link| link.has_resumed)),
            is_catching_up: links.iter().flatten().any(|link| link.connection.is_some() && !link.is_resumed),
            is_downstream_resumed: downstream.is_some_and(|link| link.is_resumed),
            downstream_silent_since: last_pong_at.max(self.monitor.pause_end),
            is_upstream_responsive: responsive_since.is_some_and(|since| now - since >= UPSTREAM_GRACE),
            running_since: self.monitor.running_since,
            reachable_since: (now - reachable_period.end < OUTAGE).then_some(reachable_period.start),
            gap_end: self.monitor.gap_end,
        }
    }
}
