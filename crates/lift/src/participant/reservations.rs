//! The inputs that come from loop detection and from the logs.
//!
//! A reservation that is no edge of a lift, such as one with a repeated lift id, is *unmatched*. The node forwards
//! nothing for it, so its verdict there is always to abort.

use std::time::Duration;

use sinbrook_ledger::{
    Amount, Digest, LiftId, LinkId, Outcome, Reservation, Reserve, RouteToken, Secret, Time, TrustlineId, Verdict,
};

use super::{LiftOutput, Participant};
use crate::lift::Lift;
use crate::record::EdgeStage;
use crate::{Direction, LiftRecord, Schedule, Signal};

pub(super) const UNMATCHED_SIGNAL: Signal = Signal::Decided(Verdict::FinalAbort, None);

/// The next edge of a loop, as loop detection names it.
#[derive(Clone, Copy, Debug)]
pub struct NextHop {
    /// The synced trustline on which this node is upstream.
    pub link: LinkId,
    /// Whether the lift cancels the neighbour's debt there, or restores this node's.
    pub direction: sinbrook_ledger::Direction,
    /// The token for its `reserve` entry.
    pub token: RouteToken,
}

/// A loop that this node is to lift as the initiator.
#[derive(Clone, Copy, Debug)]
pub struct LiftRequest {
    /// The first edge.
    pub route: NextHop,
    /// The trustline of the last edge.
    pub upstream: LinkId,
    /// The amount to cancel or restore on each edge.
    pub amount: Amount,
    /// The number of edges.
    pub hop_count: u16,
    /// The time that the reservation may need to travel around the loop, with a margin.
    pub min_reveal_timeout: Duration,
}

impl Participant {
    /// Draws a secret, and offers the first reservation.
    pub fn start_lift(&mut self, now: Time, request: LiftRequest) {
        self.started_count += 1;
        let secret = Secret(Digest::compute(&[b"secret", &self.seed, &self.started_count.to_be_bytes()]).0);
        let schedule = Schedule::for_initiator(request.hop_count, request.min_reveal_timeout);
        let (lift_id, mut lift) = (secret.get_lift_id(), self.create_lift(now, request.amount, schedule));
        (lift.reserved_at, lift.secret) = (Some(now), Some(secret));
        lift.record.upstream_trustline = Some(self.neighbours[request.upstream.get_index()].trustline);
        self.table.insert(lift_id, lift);
        self.forward_lift(lift_id, request.route);
    }

    /// Takes a `reserve` entry that both ends have. Returns whether this node is its next intermediary. The lift then aborts,
    /// unless [`Participant::forward_lift`] follows at once.
    pub fn handle_reserved(&mut self, now: Time, link: LinkId, reservation: &Reservation) -> bool {
        let (lift_id, (direction, mut lift)) = (reservation.reserve.lift_id, self.derive_lift(now, link, reservation));
        let neighbour = &self.neighbours[link.get_index()];
        match self.table.modify(lift_id) {
            Some(known) if is_missing_edge(known, &lift.record, direction, link) => {
                // The upstream end may have synced with a copy of this node that lacked the entry, and aborted.
                known.has_returned_in_catch_up |=
                    known.secret.is_some() && direction == Direction::Upstream && !neighbour.is_synced;
                known.set_edge(direction, link, EdgeStage::Reserved);
            }
            None if !neighbour.is_synced || direction == Direction::Upstream => {
                lift.reserved_at = neighbour.is_synced.then_some(now);
                lift.is_new_in_this_run = neighbour.has_caught_up;
                lift.set_edge(direction, link, EdgeStage::Reserved);
                let is_new_intermediary = !lift.is_recovered() && !lift.record.schedule.is_initiator();
                self.table.insert(lift_id, lift);
                return is_new_intermediary;
            }
            _ => self.reject_reservation(link, lift_id),
        }
        false
    }

    /// Offers the reservation of a new lift downstream.
    pub fn forward_lift(&mut self, lift_id: LiftId, NextHop { link, direction, token }: NextHop) {
        let Some(lift) = self.table.modify(lift_id) else { return };
        let LiftRecord { amount, schedule, upstream_trustline, .. } = lift.record;
        let Schedule { position, hop_count, extension_seconds } = schedule;
        lift.token = Some(token);
        lift.set_edge(Direction::Downstream, link, EdgeStage::Offered);
        let upstream_tag = upstream_trustline.map(|trustline| self.apply_mask(lift_id, trustline.0));
        let reserve =
            Reserve { lift_id, amount, direction, position, hop_count, extension_seconds, upstream_tag, token };
        self.outputs.push_back(LiftOutput::Offer(link, reserve));
    }

    /// Takes the news that the neighbour gets the offer of `lift_id` before any later signal.
    pub fn handle_offer_sent(&mut self, lift_id: LiftId) {
        self.table.modify(lift_id).into_iter().for_each(|lift| lift.is_offer_sent = true);
    }

    /// Takes an open reservation of a stored log at start. One without a record lacks only its acknowledgement. The
    /// previous run may have received that and forwarded the lift, so it must age although no neighbour is connected.
    pub fn load_reservation(&mut self, now: Time, link: LinkId, reservation: &Reservation) {
        if self.table.modify(reservation.reserve.lift_id).is_none() {
            let (direction, mut lift) = self.derive_lift(now, link, reservation);
            lift.set_edge(direction, link, EdgeStage::Offered);
            self.table.insert(reservation.reserve.lift_id, lift);
        }
        // The last node must ignore a reveal before this trustline has synced.
        if let Some(lift) = self.table.modify(reservation.reserve.lift_id) {
            lift.is_unlocked |= reservation.is_unlocked;
        }
    }

    /// Treats a new reservation of the upstream neighbour as unmatched. It replaces [`Participant::handle_reserved`].
    pub fn reject_reservation(&mut self, link: LinkId, lift_id: LiftId) {
        if self.neighbours[link.get_index()].is_synced {
            self.outputs.push_back(LiftOutput::Signal(link, lift_id, UNMATCHED_SIGNAL));
        }
    }

    /// Takes the sequencer's refusal of an offer.
    pub fn handle_refused(&mut self, link: LinkId, lift_id: LiftId) {
        if let Some((lift, direction)) = self.modify_edge(link, lift_id, EdgeStage::Offered) {
            lift.set_edge(direction, link, EdgeStage::Refused);
            let token = lift.token;
            self.outputs.extend(token.map(LiftOutput::Refused));
        }
    }

    /// Takes the `settle` entry of `reservation`, which both ends have.
    pub fn handle_settled(&mut self, link: LinkId, reservation: &Reservation, settle_sequence: u64, outcome: Outcome) {
        if let Some((lift, direction)) = self.modify_edge(link, reservation.reserve.lift_id, EdgeStage::Reserved) {
            let stage = EdgeStage::Settled { reserve_sequence: reservation.sequence, settle_sequence, outcome };
            lift.set_edge(direction, link, stage);
        }
    }

    /// Returns the lift for a change, with the direction of its edge on `link`, if that is in `stage`.
    pub(super) fn modify_edge(
        &mut self,
        link: LinkId,
        lift_id: LiftId,
        stage: EdgeStage,
    ) -> Option<(&mut Lift, Direction)> {
        let lift = self.table.modify(lift_id)?;
        let direction = lift.record.find_direction(link, stage)?;
        Some((lift, direction))
    }

    fn create_lift(&self, now: Time, amount: Amount, schedule: Schedule) -> Lift {
        Lift { age_updated_at: Some(now), ..Lift::new(LiftRecord::new(amount, schedule, self.clock.start_age(now))) }
    }

    /// Returns the direction of `reservation`, and the recovered lift without edges that it describes.
    fn derive_lift(&self, now: Time, link: LinkId, reservation: &Reservation) -> (Direction, Lift) {
        let reserve = &reservation.reserve;
        let neighbour = &self.neighbours[link.get_index()];
        let (direction, schedule, upstream_trustline) = if reservation.get_downstream() == neighbour.side {
            (Direction::Upstream, Schedule::for_downstream_end(reserve), Some(neighbour.trustline))
        } else {
            let trustline = reserve.upstream_tag.map(|tag| TrustlineId(self.apply_mask(reserve.lift_id, tag)));
            (Direction::Downstream, Schedule::for_upstream_end(reserve), trustline)
        };
        let mut lift = self.create_lift(now, reserve.amount, schedule);
        lift.record.upstream_trustline = upstream_trustline;
        (direction, lift)
    }

    /// Turns a trustline id into an upstream tag, or back. Each lift has its own mask, so tags cannot be linked.
    fn apply_mask(&self, lift_id: LiftId, bytes: [u8; 16]) -> [u8; 16] {
        let mask = Digest::compute(&[&self.tag_key.0, &lift_id.0]);
        std::array::from_fn(|index| bytes[index] ^ mask.0[index])
    }
}

/// Returns whether a reservation on `link` that describes `record` is the edge that `lift` lacks in `direction`.
fn is_missing_edge(lift: &Lift, record: &LiftRecord, direction: Direction, link: LinkId) -> bool {
    let is_expected = match lift.record.get_edge(direction) {
        Some(edge) => edge.link == link && matches!(edge.stage, EdgeStage::Offered | EdgeStage::Refused),
        None => lift.is_recovered() || lift.secret.is_some(),
    };
    let upstream_trustlines = lift.record.upstream_trustline.zip(record.upstream_trustline);
    is_expected
        && upstream_trustlines.is_none_or(|(known, new)| known == new)
        && (record.amount, record.schedule) == (lift.record.amount, lift.record.schedule)
}
