//! An unfinished lift at one node.

use std::time::Duration;

use sinbrook_ledger::{LinkId, RouteToken, Secret, Time};

use crate::age::AgeClock;
use crate::record::{Edge, EdgeStage};
use crate::{Direction, LiftRecord, RECOVERY_PERIOD, Signal};

/// A lift's record, and the state that a restart loses.
#[derive(Debug)]
pub(crate) struct Lift {
    pub record: LiftRecord,
    /// When this run took part in reserving the lift. It is `None` for a recovered lift.
    pub reserved_at: Option<Time>,
    /// When this run reached the verdict.
    pub decided_at: Option<Time>,
    /// The booking time of the downstream reservation, once a sync has shown it as open.
    pub booked_at: Option<Time>,
    /// When this run last updated the age in `record`.
    pub age_updated_at: Option<Time>,
    /// The token of the downstream offer that this run made.
    pub token: Option<RouteToken>,
    /// This node has appended that offer, and the neighbour gets it before any later signal on the connection.
    pub is_offer_sent: bool,
    /// Only the initiator has it, and only in the run that drew it.
    pub secret: Option<Secret>,
    /// The lift is recovered, but this run was up when its upstream trustline lacked it. Only a copy can have forwarded it.
    pub is_new_in_this_run: bool,
    /// The downstream edge is unknown, and may be on a trustline that has not caught up since a loss of data.
    pub may_lack_downstream: bool,
    /// The upstream trustline has caught up without the reservation.
    pub lacks_upstream: bool,
    /// When the lift is unlocked unless it has a verdict by then. It is set while upstream requests an abort.
    pub unlock_time: Option<Time>,
    /// Among honest nodes the lift can no longer commit, but a failure downstream delays the abort.
    pub is_unlocked: bool,
    /// When the lift stalls unless it has a verdict by then. It is set while the downstream neighbour is disconnected.
    pub stall_time: Option<Time>,
    /// No reveal is in time any more: a poll has come from downstream, that neighbour stays disconnected, or the initiator has
    /// missed its reveal.
    pub is_stalled: bool,
    /// The initiator's reservation has returned while its trustline synced, so a copy of this node may have acted on it.
    pub has_returned_in_catch_up: bool,
    /// The lift counts against its neighbour's quota once it is inactive. The history that an old disk replays does not,
    /// because each of its commits must meet its other edge.
    pub is_evictable: bool,
    /// The latest signals since each trustline last synced, indexed by [`Direction`].
    pub received_signals: [Option<Signal>; 2],
    pub sent_signals: [Option<Signal>; 2],
    /// `record` has changed in a way that must be stored.
    pub is_dirty: bool,
    pub is_stored: bool,
    /// Its entry in the table's timers.
    pub timeout: Option<Time>,
}

impl Lift {
    /// Returns a recovered lift.
    pub fn new(record: LiftRecord) -> Self {
        Self {
            record,
            reserved_at: None,
            decided_at: None,
            booked_at: None,
            age_updated_at: None,
            token: None,
            is_offer_sent: false,
            secret: None,
            is_new_in_this_run: false,
            may_lack_downstream: false,
            lacks_upstream: false,
            unlock_time: None,
            is_unlocked: false,
            stall_time: None,
            is_stalled: false,
            has_returned_in_catch_up: false,
            is_evictable: false,
            received_signals: [None; 2],
            sent_signals: [None; 2],
            is_dirty: false,
            is_stored: false,
            timeout: None,
        }
    }

    /// Returns whether the node learned of the lift from its disk, or while a trustline synced. The disk may be old, or a
    /// copy of the node may have run meanwhile, so another run may have done what the record does not show.
    pub fn is_recovered(&self) -> bool {
        self.reserved_at.is_none()
    }

    pub fn set_edge(&mut self, direction: Direction, link: LinkId, stage: EdgeStage) {
        self.record.edges[direction as usize] = Some(Edge { link, stage });
        self.is_dirty = true;
    }

    pub fn handle_signal(&mut self, direction: Direction, signal: Signal) {
        if signal != Signal::Shutdown {
            self.is_stalled |= direction == Direction::Downstream && matches!(signal, Signal::Poll | Signal::Unlock);
            self.is_unlocked |= (direction, signal) == (Direction::Downstream, Signal::Unlock);
            self.received_signals[direction as usize] = Some(signal);
        }
    }

    /// Returns whether no trustline has, or can still show, an open reservation of this lift.
    pub fn is_finished(&self) -> bool {
        let [upstream, downstream] = self.record.edges;
        let knows_all_edges = !self.is_recovered()
            || downstream.is_some_and(|edge| upstream.is_some() || edge.stage == EdgeStage::Refused);
        knows_all_edges && !self.record.has_open_edge()
    }

    /// Returns when the reveal timeout ends, unless the lift is recovered.
    pub fn get_reveal_end(&self) -> Option<Time> {
        Some(self.reserved_at? + self.record.schedule.get_reveal_timeout())
    }

    /// Advances the age to `now`, and returns its previous value.
    pub fn update_age(&mut self, now: Time, clock: &AgeClock) -> Duration {
        let age = clock.advance_age(now, self.record.age, self.age_updated_at.replace(now));
        std::mem::replace(&mut self.record.age, age).elapsed
    }

    /// Adds the periods that the age has left out, once a neighbour aborts that has been connected since before this
    /// node's real deadline. The node was reachable then, so the split must not fall on it.
    ///
    /// Among honest nodes, an abort meets a commit only after the recovery period, so a wrong clock splits no further lift.
    pub fn correct_age(&mut self, now: Time, clock: &AgeClock, caught_up_times: [Option<Time>; 2]) {
        for direction in Direction::ALL {
            let real_age = match (self.reserved_at, direction) {
                (Some(start), _) => Some(now - start),
                (None, Direction::Downstream) => self.booked_at.map(|start| clock.get_wall_time(now) - start),
                // With a wrong wall clock, a dishonest neighbour could make the node abort before the downstream deadline.
                (None, Direction::Upstream) => None,
            };
            if self.record.verdict.is_none()
                && self.has_peer_aborted(direction)
                && let Some(real_age) = real_age
                && let Some(connected_time) = clock.get_connected_time(now, caught_up_times[direction as usize])
                && real_age.saturating_sub(connected_time) < self.record.schedule.get_deadline()
            {
                self.record.age.elapsed = self.record.age.elapsed.max(real_age);
            }
        }
    }

    /// Returns when the result of a rule can next change without an input.
    pub fn compute_timeout(&self, now: Time, clock: &AgeClock, caught_up_times: [Option<Time>; 2]) -> Option<Time> {
        let LiftRecord { schedule, age, verdict, .. } = &self.record;
        if verdict.is_none() && self.is_past_deadline() {
            return self.get_late_abort_time(caught_up_times);
        }
        let thresholds = [RECOVERY_PERIOD, schedule.get_forward_cutoff(), schedule.get_deadline()];
        let awaits_reveal = verdict.is_none() && (schedule.is_initiator() || schedule.is_first());
        let timeouts = [
            self.get_reveal_end().filter(|&end| awaits_reveal && now < end),
            self.stall_time,
            self.unlock_time,
            clock
                .get_update_time(now, age.elapsed, self.get_min_checkpoint_age(), thresholds)
                .filter(|_| self.depends_on_age()),
        ];
        timeouts.into_iter().flatten().min()
    }
}
