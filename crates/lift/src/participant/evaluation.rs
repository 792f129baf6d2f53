//! Applies the rule tables to the lifts that have changed, and drains them before a shutdown.

use std::time::Duration;

use sinbrook_ledger::{LiftId, LinkId, Outcome, Settle, Side, Time};

use super::connections::Neighbour;
use super::{LiftOutput, Participant};
use crate::lift::Lift;
use crate::record::EdgeStage;
use crate::{Direction, Signal};

/// How long a node that shuts down waits for its recent lifts. A lift is recent until this long after its reveal timeout.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

impl Participant {
    /// Does the work that inputs and timers have made due.
    pub fn advance(&mut self, now: Time) {
        if let Some(timeout) = self.table.get_next_timeout().filter(|&timeout| timeout <= now) {
            self.clock.detect_pause(now, timeout);
            self.table.expire_timers(now);
        }
        while let Some((lift_id, mut lift)) = self.table.pop_changed() {
            if lift.is_finished() {
                let split = lift.record.find_split(lift_id, self.clock.get_wall_time(now));
                self.outputs.extend(split.map(|split| LiftOutput::Split(Box::new(split))));
                self.table.finish_lift(lift_id, &lift);
            } else {
                lift.may_lack_downstream = !lift.knows_downstream() && self.may_lack_reservations(now);
                lift.lacks_upstream = lift.record.get_edge(Direction::Upstream).is_none()
                    && self.has_caught_up(&lift, Direction::Upstream);
                let downstream = self.get_neighbours(&lift)[Direction::Downstream as usize];
                let is_disconnected = downstream.is_some_and(|neighbour| !neighbour.is_synced);
                lift.update_stall(now, is_disconnected);
                self.age_lift(now, &mut lift);
                self.decide_lift(now, &mut lift);
                lift.update_unlock(now, is_disconnected);
                self.send_signals(now, lift_id, &mut lift);
                let timeout = lift.compute_timeout(now, &self.clock, self.get_caught_up_times(&lift));
                self.table.reinsert_lift(lift_id, lift, timeout);
            }
        }
        self.continue_drain(now);
    }

    /// Waits for the recent lifts to finish, and then emits [`LiftOutput::Drained`]. The node must route no more lifts.
    pub fn start_drain(&mut self, now: Time) {
        self.drain_end = Some(now + DRAIN_TIMEOUT);
    }

    fn continue_drain(&mut self, now: Time) {
        let is_recent = |(_, lift): (_, &Lift)| lift.get_reveal_end().is_some_and(|end| now < end + DRAIN_TIMEOUT);
        if self.drain_end.take_if(|end| now >= *end || !self.table.iter_active().any(is_recent)).is_some() {
            self.outputs.push_back(LiftOutput::Drained);
        }
    }

    fn age_lift(&self, now: Time, lift: &mut Lift) {
        if self.clock.is_running(now) {
            let previous_age = lift.update_age(now, &self.clock);
            lift.correct_age(now, &self.clock, self.get_caught_up_times(lift));
            let has_quorum = self.clock.has_quorum(self.neighbours.len());
            lift.update_reachability(previous_age, has_quorum, self.get_caught_up_times(lift));
        }
    }

    fn decide_lift(&mut self, now: Time, lift: &mut Lift) {
        if lift.record.verdict.is_some() {
            return;
        }
        lift.is_stalled |= lift.has_missed_reveal(now);
        let is_new_reveal =
            lift.find_reveal(now).is_some_and(|secret| lift.record.revealed_secret.replace(secret).is_none());
        lift.record.verdict = match lift.is_past_deadline() {
            true => lift.choose_late_verdict(now, self.get_caught_up_times(lift)),
            false => lift.choose_verdict(now),
        };
        lift.record.reachability.verdict_age = lift.record.age.elapsed;
        lift.decided_at = lift.record.verdict.map(|_| now);
        self.outputs.extend(lift.record.verdict.map(LiftOutput::Decided));
        let max_delay = match lift.record.verdict {
            Some(Outcome::Committed(_)) => lift.record.schedule.get_max_write_delay(),
            None if !is_new_reveal => return,
            _ => Duration::ZERO,
        };
        lift.is_dirty = true;
        self.outputs.push_back(LiftOutput::Sync(max_delay));
    }

    /// Sends each signal that has changed, or the `settle` entry that makes it unnecessary.
    fn send_signals(&mut self, now: Time, lift_id: LiftId, lift: &mut Lift) {
        let has_caught_up = Direction::ALL.map(|direction| self.has_caught_up(lift, direction));
        for direction in Direction::ALL {
            let Some(link) = self.get_synced_link(lift, direction) else { continue };
            let signal = lift.choose_signal(now, direction, has_caught_up);
            if self.neighbours[link.get_index()].side == Side::Sequencer && lift.is_edge_unlocked(direction, signal) {
                self.outputs.push_back(LiftOutput::Unlock(link, lift_id));
            }
            let Some(signal) = signal else { continue };
            if let Some(settle) = self.build_settle(link, lift_id, signal, lift.received_signals[direction as usize]) {
                self.outputs.push_back(LiftOutput::Settle(link, settle));
            } else if lift.sent_signals[direction as usize].replace(signal) != Some(signal) {
                self.outputs.push_back(LiftOutput::Signal(link, lift_id, signal));
            }
        }
    }

    /// Returns the `settle` entry if this node is the sequencer of `link` and both signals are verdicts.
    pub(super) fn build_settle(
        &self,
        link: LinkId,
        lift_id: LiftId,
        signal: Signal,
        peer_signal: Option<Signal>,
    ) -> Option<Settle> {
        match (self.neighbours[link.get_index()].side, signal, peer_signal?) {
            (Side::Sequencer, Signal::Decided(verdict, _), Signal::Decided(follower_verdict, Some(consent))) => {
                let outcome = crate::rules::choose_outcome([verdict, follower_verdict]);
                Some(Settle { lift_id, outcome, follower_verdict, consent })
            }
            _ => None,
        }
    }

    /// Returns the link of the open reservation in `direction`, if its trustline is synced and a signal would follow its entry.
    fn get_synced_link(&self, lift: &Lift, direction: Direction) -> Option<LinkId> {
        let is_sent = direction == Direction::Downstream && lift.is_offer_sent;
        let edge = lift.record.get_edge(direction).filter(|edge| edge.is_open())?;
        let is_known = is_sent || edge.stage == EdgeStage::Reserved;
        (is_known && self.neighbours[edge.link.get_index()].is_synced).then_some(edge.link)
    }

    /// Returns whether the trustline in `direction` is known, and has caught up in this run.
    fn has_caught_up(&self, lift: &Lift, direction: Direction) -> bool {
        if let Some(neighbour) = self.get_neighbours(lift)[direction as usize] {
            return neighbour.has_caught_up;
        }
        // Any trustline can be the upstream one of a lift of format 1.
        let is_candidate =
            |neighbour: &&Neighbour| lift.record.upstream_trustline.is_none_or(|id| id == neighbour.trustline);
        let mut candidates = self.neighbours.iter().filter(is_candidate).peekable();
        // A node with an empty disk learns of a trustline only when its peer connects.
        direction == Direction::Upstream
            && lift.is_recovered()
            && candidates.peek().is_some()
            && candidates.all(|neighbour| neighbour.has_caught_up)
    }

    fn get_caught_up_times(&self, lift: &Lift) -> [Option<Time>; 2] {
        self.get_neighbours(lift).map(|neighbour| neighbour?.caught_up_at)
    }

    /// Returns the neighbours on the known edges of `lift`, indexed by [`Direction`].
    fn get_neighbours(&self, lift: &Lift) -> [Option<&Neighbour>; 2] {
        lift.record.edges.map(|edge| Some(&self.neighbours[edge?.link.get_index()]))
    }
}
