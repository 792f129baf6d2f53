//! The rule tables: which verdict a node reaches, what it signals, and how an edge is settled.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_ledger::{Authenticator, Outcome, Secret, Time, Verdict};

use crate::Direction::{self, Downstream, Upstream};
use crate::RECOVERY_PERIOD;
use crate::age::RECONNECT_GRACE;
use crate::lift::Lift;
use crate::record::EdgeStage;
use crate::schedule::{MIN_UNLOCK_DELAY, STALL_DELAY};

/// What a node tells a neighbour about a lift. It replaces the previous signal, and is repeated on each new connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// The initiator got its reservation back in time.
    Reveal(Secret),
    /// Downstream: no node from 1 to the sender has the secret, and node 1 accepts no reveal any more. Upstream: the
    /// reservation has reached a node with a recovered lift that has no record of forwarding or revealing it, a node has lost its
    /// downstream neighbour, or the initiator withdraws its reveal.
    Poll,
    /// An upstream node has aborted, or the initiator will never reveal.
    Cancel,
    /// The sender's verdict. A follower adds its [`Settle::consent`](sinbrook_ledger::Settle::consent).
    Decided(Verdict, Option<Authenticator>),
    /// Only release 0.4.0 sends this. It is ignored, and does not replace the previous signal.
    Shutdown,
    /// Upstream: an abort was requested, and a failure downstream delays the answer. This is no verdict, because a
    /// dishonest node may have requested the abort while the rest of the loop commits.
    Unlock,
    /// Downstream: a poll that node 1 has started for a recovered lift. Another instance of that node may have committed,
    /// so it unlocks nothing.
    RecoveredPoll,
}

impl Signal {
    /// Returns the secret of a reveal or a commit.
    pub fn get_secret(self) -> Option<Secret> {
        match self {
            Self::Reveal(secret) => Some(secret),
            Self::Decided(verdict, _) => verdict.get_secret(),
            Self::Poll | Self::RecoveredPoll | Self::Cancel | Self::Shutdown | Self::Unlock => None,
        }
    }
}

/// The settlement table: of two verdicts, the one with the higher rank prevails.
pub(crate) fn choose_outcome(verdicts: [Verdict; 2]) -> Outcome {
    let prevailing_verdict = verdicts.into_iter().max_by_key(|verdict| match verdict {
        Verdict::Abort => 0,
        Verdict::Commit(_) | Verdict::LateCommitV1(_) => 1,
        Verdict::UnconfirmedAbort => 2,
        Verdict::ConfirmedCommit(_) => 3,
        Verdict::FinalAbort => 4,
    });
    prevailing_verdict.and_then(Verdict::get_secret).map_or(Outcome::Aborted, Outcome::Committed)
}

impl Lift {
    /// Returns the secret that the initiator may reveal now, or that it has revealed to its upstream neighbour.
    pub fn find_reveal(&self, now: Time) -> Option<Secret> {
        if self.record.schedule.is_last() {
            return self.get_peer_reveal(Downstream);
        }
        let has_returned = self.record.get_reserved_link(Upstream).is_some();
        self.secret.filter(|_| has_returned && self.is_reveal_in_time(now) && !self.is_cancelled())
    }

    /// The verdict table from the deadline on. A node that was cut off from a loop that committed still commits.
    pub fn choose_late_verdict(&self, now: Time, caught_up_times: [Option<Time>; 2]) -> Option<Outcome> {
        let secret = self.get_peer_commit(Upstream).and(self.get_peer_commit(Downstream));
        let must_abort = self.get_late_abort_time(caught_up_times).is_some_and(|time| now >= time);
        secret.map(Outcome::Committed).or(must_abort.then_some(Outcome::Aborted))
    }

    /// Returns when a node that is past its deadline aborts, given when each current connection caught up. That is at
    /// once if such a neighbour has not committed. If it has, the other one gets time to connect.
    pub fn get_late_abort_time(&self, caught_up_times: [Option<Time>; 2]) -> Option<Time> {
        let get_time = |direction: Direction| {
            let delay = self.get_peer_commit(direction).map_or(Duration::ZERO, |_| RECONNECT_GRACE);
            Some(caught_up_times[direction as usize]? + delay)
        };
        Direction::ALL.into_iter().filter_map(get_time).min()
    }

    /// The verdict table before the deadline. Commit takes precedence.
    pub fn choose_verdict(&self, now: Time) -> Option<Outcome> {
        self.find_commit(now).map(Outcome::Committed).or_else(|| self.must_abort(now).then_some(Outcome::Aborted))
    }

    fn find_commit(&self, now: Time) -> Option<Secret> {
        let schedule = &self.record.schedule;
        // An earlier run of the last node may have aborted. A poll from upstream shows that nobody has learned of that.
        let last_accepts_reveal = !self.is_unlocked
            && (!self.is_recovered() || self.is_polled() || self.record.age.elapsed >= RECOVERY_PERIOD);
        let secrets = [
            self.get_peer_commit(Downstream),
            self.get_peer_commit(Upstream).filter(|_| !self.is_past_forward_cutoff()),
            self.get_peer_reveal(Upstream).filter(|_| schedule.is_first() && self.is_reveal_in_time(now)),
            self.record.revealed_secret.filter(|_| schedule.is_last() && last_accepts_reveal),
        ];
        secrets.into_iter().flatten().next()
    }

    fn must_abort(&self, now: Time) -> bool {
        let schedule = &self.record.schedule;
        let has_refused = !self.is_recovered() && !self.knows_downstream();
        // Unless the reservation has returned here as a new entry, it may have returned to a clone of this process too.
        let has_missed_reveal =
            self.has_missed_reveal(now) && self.record.get_edge(Upstream).is_some() && !self.has_returned_in_catch_up;
        let has_poll_ended = schedule.is_last() && self.is_abort_requested() && self.has_peer_polled(Downstream);
        self.has_peer_aborted(Downstream) || has_refused || has_missed_reveal || has_poll_ended
    }

    /// The signal table. `has_caught_up` tells for each [`Direction`] whether that trustline is known, and has delivered
    /// the neighbour's log and signals in this run.
    pub fn choose_signal(&self, now: Time, direction: Direction, has_caught_up: [bool; 2]) -> Option<Signal> {
        let verdict = match self.record.verdict {
            None => return self.choose_undecided_signal(now, direction, has_caught_up),
            Some(Outcome::Committed(secret)) => self.grade_commit(direction, secret),
            Some(Outcome::Aborted) if self.record.reachability.was_cut_off[direction as usize] => {
                Verdict::UnconfirmedAbort
            }
            // The upstream end's abort is final at once. The other end's is once a commit has had time to arrive.
            Some(Outcome::Aborted) if direction == Downstream || self.is_past_forward_cutoff() => Verdict::FinalAbort,
            Some(Outcome::Aborted) => Verdict::Abort,
        };
        Some(Signal::Decided(verdict, None))
    }

    /// A commit that the current connection has carried keeps its grade there, so that a waiting lift sends nothing.
    fn grade_commit(&self, direction: Direction, secret: Secret) -> Verdict {
        let commit = Verdict::Commit(secret);
        let is_sent = self.sent_signals[direction as usize] == Some(Signal::Decided(commit, None));
        if self.record.reachability.is_commit_confirmed && !is_sent { Verdict::ConfirmedCommit(secret) } else { commit }
    }

    fn choose_undecided_signal(&self, now: Time, direction: Direction, has_caught_up: [bool; 2]) -> Option<Signal> {
        let is_initiator = self.record.schedule.is_initiator();
        match direction {
            // The lift is unlocked from both ends until the initiator's cancel has gone around the loop.
            Upstream if self.has_returned_in_catch_up && !self.is_cancelled() => Some(Signal::Unlock),
            // Node 1 accepts no reveal any more, so the last node can abort unless it has committed.
            Upstream if is_initiator && (self.is_unlocked || self.has_returned_in_catch_up) => Some(Signal::Poll),
            // The abort of the last node may not reach node 1 on its way upstream.
            Downstream if is_initiator && self.has_peer_aborted(Upstream) => Some(Signal::Cancel),
            _ if is_initiator && let Some(secret) = self.record.revealed_secret => Some(Signal::Reveal(secret)),
            // This is no verdict, because an earlier run may have forwarded the reservation.
            Upstream if self.is_cancelled() && self.is_unforwarded() => Some(Signal::Decided(Verdict::Abort, None)),
            Upstream if self.is_unlocked => Some(Signal::Unlock),
            // Node 1 may have a reveal that this disk has lost, and a lost edge hides its commit from the last node.
            Upstream if is_initiator => {
                let has_heard_first_node = has_caught_up[Downstream as usize] || self.is_unforwarded();
                (self.is_recovered() && has_heard_first_node).then_some(Signal::Poll)
            }
            Upstream if !self.knows_downstream() => self.is_recovered().then_some(Signal::Poll),
            Upstream => self.is_stalled.then_some(Signal::Poll),
            // An initiator cannot have revealed without that edge, and an intermediary forgets it only after a refused offer.
            Downstream if self.lacks_upstream => Some(Signal::Cancel),
            Downstream if is_initiator => self.has_missed_reveal(now).then_some(Signal::Cancel),
            Downstream if self.is_cancelled() => Some(Signal::Cancel),
            Downstream => {
                let starts_poll = self.record.schedule.is_first() && !self.is_reveal_in_time(now);
                let is_recovered = (starts_poll && self.is_recovered()) || self.has_recovered_poll();
                let poll = if is_recovered { Signal::RecoveredPoll } else { Signal::Poll };
                (has_caught_up == [true; 2] && (starts_poll || self.has_peer_polled(Upstream))).then_some(poll)
            }
        }
    }

    /// Stalls the lift once its downstream neighbour has been disconnected for [`STALL_DELAY`], so that the other edges need not
    /// wait for a long reveal timeout. Any node can end that timeout early, so no verdict depends on this being true.
    pub fn update_stall(&mut self, now: Time, is_disconnected: bool) {
        let is_waiting = is_disconnected && self.record.verdict.is_none() && self.is_reveal_in_time(now);
        let stall_time = self.stall_time.unwrap_or(now + STALL_DELAY);
        self.is_stalled |= is_waiting && now >= stall_time;
        self.stall_time = (is_waiting && now < stall_time).then_some(stall_time);
    }

    /// Unlocks the lift once this node has known for the unlock delay that it cannot commit among honest nodes. No abort is on
    /// its way if the downstream neighbour `is_disconnected`.
    pub fn update_unlock(&mut self, now: Time, is_disconnected: bool) {
        // An earlier run of the last node may have committed, so its recovered lift takes no poll for a cancel.
        let cannot_commit = match self.is_recovered() {
            true => self.is_cancelled() || (self.is_new_in_this_run && self.is_unforwarded()),
            false => self.is_abort_requested() && !self.has_recovered_poll(),
        };
        let is_waiting =
            cannot_commit && self.record.verdict.is_none() && !self.is_unlocked && !self.record.schedule.is_initiator();
        let unlock_time = self.unlock_time.unwrap_or(now + self.record.schedule.get_unlock_delay());
        let unlock_time = if is_disconnected { unlock_time.min(now + MIN_UNLOCK_DELAY) } else { unlock_time };
        self.is_unlocked |= is_waiting && now >= unlock_time;
        self.unlock_time = (is_waiting && now < unlock_time).then_some(unlock_time);
    }

    /// Returns whether the edge in `direction`, on which this node signals `signal`, is to be unlocked. Its downstream
    /// end decides that.
    pub fn is_edge_unlocked(&self, direction: Direction, signal: Option<Signal>) -> bool {
        let downstream_signal = if direction == Upstream { signal } else { self.get_peer_signal(Downstream) };
        downstream_signal == Some(Signal::Unlock) && signal.and_then(Signal::get_secret).is_none()
    }

    /// Returns whether the downstream edge can commit while the upstream edge can still abort.
    pub fn can_lose_amount(&self) -> bool {
        self.knows_downstream()
            && !self.is_unrevealed_initiator()
            && self.record.verdict != Some(Outcome::Aborted)
            && self.get_peer_commit(Upstream).is_none()
    }

    /// Returns whether a higher age can still change the verdict or a signal.
    pub fn depends_on_age(&self) -> bool {
        self.can_confirm_commit()
            || self.record.verdict.is_none_or(|verdict| {
                verdict == Outcome::Aborted
                    && self.record.get_reserved_link(Upstream).is_some()
                    && self.record.age.elapsed < self.record.schedule.get_forward_cutoff()
            })
    }

    pub fn is_past_deadline(&self) -> bool {
        self.record.age.elapsed >= self.record.schedule.get_deadline()
    }

    fn is_reveal_in_time(&self, now: Time) -> bool {
        !self.is_stalled && !self.has_returned_in_catch_up && self.get_reveal_end().is_some_and(|end| now < end)
    }

    /// An initiator without a stored reveal has no cutoff, because a commit shows that it has lost its disk.
    fn is_past_forward_cutoff(&self) -> bool {
        self.record.age.elapsed >= self.record.schedule.get_forward_cutoff() && !self.is_unrevealed_initiator()
    }

    pub fn has_missed_reveal(&self, now: Time) -> bool {
        !self.is_recovered() && self.is_unrevealed_initiator() && !self.is_reveal_in_time(now)
    }

    fn is_unrevealed_initiator(&self) -> bool {
        self.record.schedule.is_initiator() && self.record.revealed_secret.is_none()
    }

    pub fn knows_downstream(&self) -> bool {
        self.record.get_edge(Downstream).is_some()
    }

    fn is_unforwarded(&self) -> bool {
        !self.knows_downstream() && !self.may_lack_downstream
    }

    fn is_cancelled(&self) -> bool {
        self.get_peer_signal(Upstream) == Some(Signal::Cancel) || self.has_peer_aborted(Upstream)
    }

    /// At the last node, a poll counts as a cancel.
    fn is_abort_requested(&self) -> bool {
        self.is_cancelled() || (self.record.schedule.is_last() && self.is_polled())
    }

    /// A poll cannot pass an upstream edge that both of its ends have lost, so the loss counts as one.
    fn is_polled(&self) -> bool {
        self.has_peer_polled(Upstream) || self.lacks_upstream
    }

    fn has_peer_polled(&self, direction: Direction) -> bool {
        matches!(self.get_peer_signal(direction), Some(Signal::Poll | Signal::RecoveredPoll))
    }

    fn has_recovered_poll(&self) -> bool {
        self.get_peer_signal(Upstream) == Some(Signal::RecoveredPoll)
    }

    pub fn has_peer_aborted(&self, direction: Direction) -> bool {
        matches!(self.get_peer_signal(direction), Some(Signal::Decided(verdict, _)) if verdict.get_secret().is_none())
    }

    pub fn get_peer_commit(&self, direction: Direction) -> Option<Secret> {
        self.get_peer_signal(direction).filter(|signal| matches!(signal, Signal::Decided(..)))?.get_secret()
    }

    fn get_peer_reveal(&self, direction: Direction) -> Option<Secret> {
        self.get_peer_signal(direction).filter(|signal| matches!(signal, Signal::Reveal(_)))?.get_secret()
    }

    /// Returns the neighbour's signal. A settled edge counts as its verdict, and so does a refused reservation.
    fn get_peer_signal(&self, direction: Direction) -> Option<Signal> {
        let verdict = match self.record.get_edge(direction)?.stage {
            EdgeStage::Offered | EdgeStage::Reserved => return self.received_signals[direction as usize],
            EdgeStage::Settled { outcome: Outcome::Committed(secret), .. } => Verdict::Commit(secret),
            EdgeStage::Settled { outcome: Outcome::Aborted, .. } | EdgeStage::Refused => Verdict::Abort,
        };
        Some(Signal::Decided(verdict, None))
    }
}
