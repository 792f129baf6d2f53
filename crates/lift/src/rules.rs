//! The two rule tables: which verdict a node reaches, and what it signals until then.

use sinbrook_ledger::{Outcome, Time};

use super::schedule::{CANCEL_GRACE, RECOVERY_PERIOD};
use super::{Direction, EdgeStage, Lift, Signal, Verdict};

/// What a node knows of itself and of its two neighbours on a loop.
#[derive(Clone, Copy, Debug)]
pub struct Observations {
    pub now: Time,
    /// Both trustlines have delivered the neighbour's log and signals in this run.
    pub has_caught_up: bool,
    /// One of the trustlines is delivering them now.
    pub is_catching_up: bool,
    /// The downstream trustline has delivered them on its current connection.
    pub is_downstream_resumed: bool,
    /// The downstream neighbour has had no chance to leave a ping unanswered before this time.
    pub downstream_silent_since: Time,
    /// The upstream neighbour has answered pings for the upstream grace. Without one, this node has run that long.
    pub is_upstream_responsive: bool,
    /// The end of this node's last pause that was an outage, or its start.
    pub running_since: Time,
    /// Since when its sampled peers have answered without an outage. It is `None` during one, or without a sample.
    pub reachable_since: Option<Time>,
    /// The end of this node's last pause or isolation.
    pub gap_end: Option<Time>,
}

impl Lift {
    /// Returns the neighbour's signal. A settled edge counts as its verdict, and so does a refused reservation.
    fn get_peer_signal(&self, direction: Direction) -> Option<Signal> {
        let verdict = match self.get_edge(direction)?.stage {
            EdgeStage::Offered | EdgeStage::Reserved => return self.received_signals[direction as usize],
            EdgeStage::Settled { outcome: Outcome::Committed(secret), .. } => Verdict::Commit(secret),
            EdgeStage::Settled { outcome: Outcome::Aborted, .. } | EdgeStage::Refused => Verdict::Abort,
        };
        Some(Signal::Decided(verdict, None))
    }

    /// Records what the first table depends on: the initiator's reveal, and the time of the first cancel.
    pub fn update_progress(&mut self, now: Time) {
        if matches!(self.get_peer_signal(Direction::Upstream), Some(Signal::Cancel))
            || self.has_peer_aborted(Direction::Upstream)
        {
            self.cancelled_at.get_or_insert(now);
        }
        let has_returned = self.get_edge(Direction::Upstream).is_some_and(|edge| edge.stage == EdgeStage::Reserved);
        if has_returned && self.cancelled_at.is_none() && now < self.record.schedule.get_reveal_deadline() {
            self.is_revealed |= self.secret.is_some() && !self.has_peer_aborted(Direction::Downstream);
        }
    }

    fn has_peer_aborted(&self, direction: Direction) -> bool {
        self.get_peer_verdict(direction).is_some_and(|verdict| verdict.get_secret().is_none())
    }

    fn get_peer_verdict(&self, direction: Direction) -> Option<Verdict> {
        let Signal::Decided(verdict, _) = self.get_peer_signal(direction)? else { return None };
        Some(verdict)
    }

    /// Records how reachable the node was: up to its commit in the punctuality window, or else up to its deadline.
    pub fn update_timeliness(&mut self, observations: &Observations) {
        let (now, window_start) = (observations.now, self.record.schedule.get_punctuality_start());
        let is_past_deadline = now >= self.record.schedule.get_deadline();
        if !self.is_inherited && is_past_deadline {
            self.deadline_abort = Some(self.build_abort(observations));
        }
        let is_due =
            is_past_deadline || (now >= window_start && matches!(self.record.verdict, Some(Verdict::Commit(_))));
        let is_reachable = observations.reachable_since.is_some_and(|since| since < window_start);
        if is_due && is_reachable && !self.record.was_reachable {
            (self.record.was_reachable, self.is_dirty) = (true, true);
        }
    }

    /// The first table. Commit takes precedence.
    pub fn choose_verdict(&self, observations: &Observations) -> Option<Verdict> {
        self.find_commit(observations.now)
            .or_else(|| self.must_abort(observations).then(|| self.build_abort(observations)))
    }

    fn find_commit(&self, now: Time) -> Option<Verdict> {
        let schedule = &self.record.schedule;
        // An earlier run may have aborted, and an initiator whose clock stood still can reveal after that.
        let accepts_reveal = !self.is_inherited && now < schedule.get_reveal_cutoff();
        let find_secret = |direction, accepts_commit: bool, is_initiator: bool| match self.get_peer_signal(direction)? {
            Signal::Decided(verdict, _) if accepts_commit => verdict.get_secret(),
            Signal::Reveal(secret) if accepts_reveal && is_initiator => Some(secret),
            _ => None,
        };
        find_secret(Direction::Downstream, true, schedule.is_last())
            .or_else(|| find_secret(Direction::Upstream, now < schedule.get_forward_cutoff(), schedule.position == 1))
            .map(Verdict::Commit)
    }

    fn must_abort(&self, observations: &Observations) -> bool {
        // A log that is only partly replayed may still show the reservation of a lift that committed long ago.
        if self.is_inherited && observations.is_catching_up {
            return false;
        }
        let (now, schedule) = (observations.now, &self.record.schedule);
        let has_refused = !self.is_inherited && self.get_edge(Direction::Downstream).is_none();
        let has_missed_reveal = self.secret.is_some() && !self.is_revealed && now >= schedule.get_reveal_deadline();
        // Without a downstream edge the node has restarted. Its grace must not add to that of its upstream neighbour.
        let latest_grace_start =
            self.get_edge(Direction::Downstream).map_or(schedule.get_reveal_deadline(), |_| Time::MAX);
        let is_downstream_silent = self.cancelled_at.is_some_and(|since| {
            now >= since.max(observations.downstream_silent_since).min(latest_grace_start) + CANCEL_GRACE
        });
        let has_poll_ended = schedule.is_last()
            && self.get_peer_signal(Direction::Upstream) == Some(Signal::Poll)
            && now >= schedule.get_reveal_cutoff()
            && observations.has_caught_up;
        // An inherited start comes from clocks that may have stepped, so only this run can measure the recovery period.
        let has_waited = !self.is_inherited || now >= self.created_at + RECOVERY_PERIOD;
        // An abort against a commit upstream splits someone, which a commit from downstream can still prevent.
        let awaits_downstream = !observations.is_downstream_resumed
            && self.get_peer_verdict(Direction::Upstream).and_then(Verdict::get_secret).is_some();
        let has_expired =
            now >= schedule.get_deadline() && has_waited && observations.is_upstream_responsive && !awaits_downstream;
        self.has_peer_aborted(Direction::Downstream)
            || has_refused
            || has_missed_reveal
            || is_downstream_silent
            || has_poll_ended
            || has_expired
    }

    fn build_abort(&self, observations: &Observations) -> Verdict {
        if let Some(verdict) = self.deadline_abort {
            return verdict;
        }
        let punctuality_start = self.record.schedule.get_punctuality_start();
        let is_whole_lift = self.record.schedule.is_last() || observations.now < punctuality_start;
        let window_start = if is_whole_lift { self.created_at } else { punctuality_start };
        let has_gap = self.is_inherited || observations.gap_end.is_some_and(|end| end >= window_start);
        let was_running = self.record.was_reachable
            || (observations.running_since < punctuality_start && punctuality_start <= observations.now);
        match (has_gap, was_running) {
            (false, _) => Verdict::PunctualAbort,
            (true, true) => Verdict::UnconfirmedAbort,
            (true, false) => Verdict::Abort,
        }
    }

    /// The second table.
    pub fn choose_signal(&self, direction: Direction, observations: &Observations) -> Option<Signal> {
        let schedule = &self.record.schedule;
        let starts_poll = schedule.position == 1 && observations.now >= schedule.get_reveal_cutoff();
        let polls = (starts_poll || self.get_peer_signal(Direction::Upstream) == Some(Signal::Poll))
            && schedule.position != 0
            && observations.has_caught_up;
        // If this node's clock stood still, the neighbour's window may be over before its own has started.
        let may_be_due = self.has_reconnected || observations.now >= schedule.get_punctuality_start();
        let is_late = may_be_due && !self.record.was_reachable;
        match (self.record.verdict, self.secret) {
            (Some(Verdict::Commit(secret)), _) if is_late => Some(Signal::Decided(Verdict::LateCommit(secret), None)),
            (Some(verdict), _) => Some(Signal::Decided(verdict, None)),
            (None, Some(secret)) if self.is_revealed => Some(Signal::Reveal(secret)),
            _ if direction == Direction::Upstream => None,
            _ if self.cancelled_at.is_some() => Some(Signal::Cancel),
            _ => polls.then_some(Signal::Poll),
        }
    }
}

#[cfg(test)]
mod tests;
