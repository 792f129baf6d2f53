//! The inputs that come from connections.

use sinbrook_ledger::{LiftId, LinkId, Reservation, Side, Time, TrustlineId, Violation};

use super::reservations::UNMATCHED_SIGNAL;
use super::{LiftOutput, Participant};
use crate::record::EdgeStage;
use crate::{Direction, RECOVERY_PERIOD, Signal};

/// What the rules need to know about one trustline.
#[derive(Debug)]
pub(super) struct Neighbour {
    pub trustline: TrustlineId,
    /// This node's side.
    pub side: Side,
    /// The current connection has found the logs equal. Until then, the log can show what another run acted on.
    pub is_synced: bool,
    /// When the current connection had also delivered the neighbour's signals.
    pub caught_up_at: Option<Time>,
    /// Any connection of this run has done so.
    pub has_caught_up: bool,
    /// No connection has done so since the start or since [`Participant::handle_data_loss`].
    is_stale: bool,
}

impl Participant {
    /// Adds the trustline with the next [`LinkId`], on which this node has `side`.
    pub fn add_link(&mut self, trustline: TrustlineId, side: Side) {
        let neighbour =
            Neighbour { trustline, side, is_synced: false, caught_up_at: None, has_caught_up: false, is_stale: true };
        self.neighbours.push(neighbour);
    }

    /// Takes the evidence, found at `time`, that another run has signed entries which this node lacks.
    pub fn handle_data_loss(&mut self, time: Time) {
        self.data_loss_at = self.data_loss_at.max(Some(time));
        self.neighbours.iter_mut().for_each(|neighbour| neighbour.is_stale = neighbour.caught_up_at.is_none());
    }

    /// Takes the evidence that `link` has caught up since the last loss of data, in an earlier run.
    pub fn handle_earlier_catch_up(&mut self, link: LinkId) {
        self.neighbours[link.get_index()].is_stale = false;
    }

    /// Takes whether the node may lack whole trustlines, because neither a holder nor its owner has ended its restore.
    pub fn set_restored(&mut self, is_restored: bool) {
        if std::mem::replace(&mut self.is_restored, is_restored) != is_restored {
            self.table.modify_active(|_| true);
        }
    }

    /// Returns whether a trustline that is unknown or has not caught up since a loss may have a reservation that can still commit.
    pub(super) fn may_lack_reservations(&self, now: Time) -> bool {
        self.data_loss_at.is_some_and(|time| now < time + RECOVERY_PERIOD)
            && (self.is_restored || self.neighbours.iter().any(|neighbour| neighbour.is_stale))
    }

    /// Takes the end of the connection of `link`.
    pub fn handle_disconnected(&mut self, link: LinkId) {
        let neighbour = &mut self.neighbours[link.get_index()];
        if neighbour.caught_up_at.is_some() {
            self.clock.remove_connection();
        }
        (neighbour.is_synced, neighbour.caught_up_at) = (false, None);
        self.table.modify_active(|lift| lift.record.edges.iter().flatten().any(|edge| edge.link == link));
    }

    /// Restarts the signals on a trustline that has just synced with these open `reservations`. An offer that is not
    /// in its log now never will be.
    pub fn handle_synced(&mut self, link: LinkId, reservations: &[Reservation]) {
        self.neighbours[link.get_index()].is_synced = true;
        let offers = self.table.iter_active();
        let offers = offers.filter(|(_, lift)| lift.record.find_direction(link, EdgeStage::Offered).is_some());
        for lift_id in offers.map(|(lift_id, _)| lift_id).collect::<Vec<_>>() {
            self.handle_refused(link, lift_id);
        }
        for reservation in reservations {
            let lift_id = reservation.reserve.lift_id;
            if let Some((lift, direction)) = self.modify_edge(link, lift_id, EdgeStage::Reserved) {
                (lift.received_signals[direction as usize], lift.sent_signals[direction as usize]) = (None, None);
                lift.is_evictable = true;
                lift.is_unlocked |= reservation.is_unlocked;
                if direction == Direction::Downstream {
                    lift.booked_at = Some(reservation.booked_at);
                }
            } else {
                self.reject_reservation(link, lift_id);
            }
        }
    }

    /// Takes the end of the signals that the neighbour repeats after [`Participant::handle_synced`]. Only now
    /// can the connection carry a verdict, so only now does it count for a quorum and for the ages of lifts.
    pub fn handle_caught_up(&mut self, now: Time, link: LinkId) {
        let neighbour = &mut self.neighbours[link.get_index()];
        if neighbour.caught_up_at.is_none() {
            (neighbour.caught_up_at, neighbour.has_caught_up, neighbour.is_stale) = (Some(now), true, false);
            let is_only_connection = self.clock.add_connection(now);
            self.table.modify_active(|lift| {
                is_only_connection
                    || lift.record.edges.iter().flatten().any(|edge| edge.link == link)
                    || !lift.knows_downstream()
                    || lift.record.upstream_trustline.is_none_or(|trustline| trustline == neighbour.trustline)
            });
        }
    }

    /// Takes a signal from the neighbour on the synced `link`.
    pub fn handle_signal(&mut self, link: LinkId, lift_id: LiftId, signal: Signal) -> Result<(), Violation> {
        if signal.get_secret().is_some_and(|secret| secret.get_lift_id() != lift_id) {
            return Err("a lift signal carries the wrong secret".into());
        }
        // A follower may signal before it acknowledges the sequencer's reservation.
        let is_sequencer = self.neighbours[link.get_index()].side == Side::Sequencer;
        let offer =
            self.table.get_active(lift_id).and_then(|lift| lift.record.find_direction(link, EdgeStage::Offered));
        let stage = if is_sequencer && offer.is_some() { EdgeStage::Offered } else { EdgeStage::Reserved };
        if let Some((lift, direction)) = self.modify_edge(link, lift_id, stage) {
            lift.handle_signal(direction, signal);
        } else if let Some(settle) = self.build_settle(link, lift_id, UNMATCHED_SIGNAL, Some(signal)) {
            self.outputs.push_back(LiftOutput::Settle(link, settle));
        }
        Ok(())
    }

    /// Takes the current reading of any peer's wall clock.
    pub fn handle_peer_clock(&mut self, now: Time, peer_wall_time: Time) {
        if self.clock.confirm_wall_clock(now, peer_wall_time) {
            self.table.remove_expired(peer_wall_time);
        }
    }
}
