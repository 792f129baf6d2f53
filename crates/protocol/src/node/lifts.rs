//! Connects the lift rules to the trustlines: reservations in, offers, signals and settlements out.
//!
//! A reservation that belongs to no edge of a lift, such as one with a repeated lift id, is *unmatched*. The node
//! forwards nothing for it, so its verdict there is always to abort.

use std::time::Duration;

use super::Node;
use crate::discovery::ClaimId;
use crate::effects::Effect;
use crate::identity::{LiftId, Secret};
use crate::lift::{Direction, Edge, EdgeStage, Lift, LiftRecord, STAGGER, Schedule, Verdict};
use crate::storage::Write;
use crate::trustline::{Outcome, Reservation, Reserve, Side, Sides, Violation};
use crate::wire::{Message, Signal};
use crate::{Amount, Digest, LinkId, Time};

const UNMATCHED_SIGNAL: Signal = Signal::Decided(Verdict::PunctualAbort, None);
/// How long before the debtor's clock a sequencer may book a reservation of that debtor's debt.
const MAX_BOOKING_LAG: Duration = Duration::from_hours(24);
/// From this round trip on, a few links that take their clocks as equal can shift a lift's start by half a stagger.
const SLOW_ROUND_TRIP: Duration = Duration::from_millis(200);

impl Node {
    pub(super) fn start_lift(
        &mut self,
        now: Time,
        claim_id: ClaimId,
        downstream: LinkId,
        amount: Amount,
        hop_count: u8,
        claim_duration: Duration,
    ) {
        self.statistics.started_lift_count += 1;
        let round_trip = self.links[downstream.get_index()].get_round_trip(now);
        let prefers_midpoints = self.prefers_midpoints.unwrap_or(round_trip >= SLOW_ROUND_TRIP);
        let mut secret =
            Secret(Digest::compute(&[b"secret", &self.seed, &self.statistics.started_lift_count.to_be_bytes()]).0);
        while uses_midpoints(secret.get_lift_id()) != prefers_midpoints {
            secret = Secret(Digest::compute(&[b"secret", &self.seed, &secret.0]).0);
        }
        let hop_time = 2 * round_trip.min(STAGGER) + self.write_state.pacer.get_overload_hop_time(now);
        let schedule = Schedule::for_initiator(now, hop_count, hop_time, self.is_paced(), claim_duration);
        let mut lift = Lift::new(now, LiftRecord::new(amount, schedule), false);
        lift.secret = Some(secret);
        self.offer_downstream(now, secret.get_lift_id(), &mut lift, claim_id, downstream);
        self.lifts.insert(secret.get_lift_id(), lift);
    }

    /// Offers the reservation, unless it is too late or the neighbour's deadlines cannot be converted safely.
    fn offer_downstream(&mut self, now: Time, lift_id: LiftId, lift: &mut Lift, claim_id: ClaimId, link: LinkId) {
        let state = &mut self.links[link.get_index()];
        let Schedule { start, position, hop_count, extension_seconds } = lift.record.schedule;
        // The error of the offset is at most half the round trip, so half a stagger remains between the deadlines.
        let offset = state.get_clock_offset(now).filter(|offset| offset.round_trip <= STAGGER);
        let is_in_time = now < lift.record.schedule.get_reveal_deadline();
        let (Some(offset), Some(plan_epoch), true) = (offset, state.clearing.epoch, is_in_time) else {
            if offset.is_none() {
                self.send_ping(now, link);
            }
            return self.discovery.handle_lift_refused(claim_id);
        };
        let microseconds = if uses_midpoints(lift_id) { offset.midpoint_microseconds } else { offset.microseconds };
        let mut start_times = Sides([start.shift(microseconds); 2]);
        start_times[state.replica.side] = start;
        let amount = lift.record.amount;
        let reserve =
            Reserve { lift_id, amount, position, hop_count, extension_seconds, start_times, claim_id, plan_epoch };
        lift.claim_id = Some(claim_id);
        lift.set_edge(Direction::Downstream, link, EdgeStage::Offered);
        let clocks = state.get_clocks(now, self.wall_clock_offset);
        state.replica.offer_reserve(reserve, clocks, &mut self.effects);
        self.activate_link(link);
    }

    pub(super) fn handle_reserved(&mut self, now: Time, link: LinkId, reservation: Reservation) {
        let is_backdated = self.check_backdating(now, link, &reservation);
        let replica = &self.links[link.get_index()].replica;
        let Reserve { lift_id, amount, position, hop_count, claim_id, .. } = reservation.reserve;
        let (direction, position) = match reservation.debtor == replica.side {
            true => (Direction::Upstream, (position + 1) % hop_count),
            false => (Direction::Downstream, position),
        };
        let schedule = Schedule { position, ..Schedule::from_reserve(&reservation.reserve, replica.side) };
        // Only the first catching up of a run can show a reservation that an earlier run acted on.
        let is_inherited = !replica.has_caught_up;
        match self.lifts.get(lift_id) {
            Some(lift) if is_backdated && !lift.is_inherited => {
                self.send_signal(now, link, lift_id, UNMATCHED_SIGNAL, None)
            }
            Some(lift) if is_edge_of(lift, direction, link, amount, schedule) => {
                if let Some(lift) = self.lifts.modify(lift_id) {
                    lift.set_edge(direction, link, EdgeStage::Reserved);
                }
            }
            None if is_inherited || direction == Direction::Upstream => {
                let may_forward = !is_inherited && !is_backdated && position != 0 && schedule.start <= now + STAGGER;
                let start = if may_forward { schedule.start } else { self.estimate_start(now, link, &reservation) };
                let record = LiftRecord::new(amount, Schedule { start, ..schedule });
                let mut lift = Lift::new(now, record, is_inherited);
                lift.set_edge(direction, link, EdgeStage::Reserved);
                if may_forward && let Some(downstream) = self.discovery.take_route(claim_id, link, amount) {
                    self.offer_downstream(now, lift_id, &mut lift, claim_id, downstream);
                }
                self.lifts.insert(lift_id, lift);
            }
            lift => {
                if direction == Direction::Upstream && lift.is_some_and(|lift| lift.secret.is_some()) {
                    self.prefers_midpoints = Some(!uses_midpoints(lift_id));
                }
                self.send_signal(now, link, lift_id, UNMATCHED_SIGNAL, None);
            }
        }
    }

    /// Returns whether the peer, as sequencer and creditor, booked `reservation` too long ago to be paid by it. On a
    /// synced trustline, that also ends clearing on the connection.
    ///
    /// A sequencer that keeps its booking times in the past can book each invoice on a new day, which has a new daily
    /// approval limit. Lifts would then pay invented debt without bound.
    fn check_backdating(&mut self, now: Time, link: LinkId, reservation: &Reservation) -> bool {
        let state = &mut self.links[link.get_index()];
        let is_backdated = (state.replica.side, reservation.debtor) == (Side::Follower, Side::Follower)
            && now.min(now.shift(self.wall_clock_offset)) - reservation.booked_at > MAX_BOOKING_LAG;
        if is_backdated && state.clearing.epoch.is_some() {
            state.violation = Some("a reservation is booked more than a day behind this node's clock".into());
            state.clearing.is_suspended = true;
            self.update_epoch(now, link);
        }
        is_backdated
    }

    /// Returns the start of a lift by the peer's clock, because this node's may have stepped over a restart.
    fn estimate_start(&self, now: Time, link: LinkId, reservation: &Reservation) -> Time {
        let state = &self.links[link.get_index()];
        let (side, start_times) = (state.replica.side, reservation.reserve.start_times);
        let offset = state.get_clock_offset(now);
        offset.map_or(start_times[side], |offset| start_times[side.get_opposite()].shift(-offset.microseconds)).min(now)
    }

    pub(super) fn handle_settled(
        &mut self,
        link: LinkId,
        reservation: Reservation,
        settle_sequence: u64,
        outcome: Outcome,
    ) {
        if outcome != Outcome::Aborted && reservation.debtor != self.links[link.get_index()].replica.side {
            let cleared_amount = &mut self.statistics.cleared_amount;
            cleared_amount.0 = cleared_amount.0.saturating_add(reservation.reserve.amount.0);
        }
        if let Some(lift) = self.lifts.modify(reservation.reserve.lift_id)
            && let Some(direction) = lift.find_reserved_direction(link)
        {
            lift.set_edge(
                direction,
                link,
                EdgeStage::Settled { reserve_sequence: reservation.sequence, settle_sequence, outcome },
            );
        }
    }

    pub(super) fn handle_reserve_refused(&mut self, link: LinkId, lift_id: LiftId) {
        if let Some(lift) = self.lifts.modify(lift_id)
            && lift.get_edge(Direction::Downstream) == Some(Edge { link, stage: EdgeStage::Offered })
        {
            lift.set_edge(Direction::Downstream, link, EdgeStage::Refused);
            if let Some(claim_id) = lift.claim_id {
                self.discovery.handle_lift_refused(claim_id);
            }
        }
    }

    /// Restarts the signals on a trustline that has just synced. An offer that is not in its log now never will be.
    pub(super) fn resume_lifts(&mut self, now: Time, link: LinkId) {
        let offered = Some(Edge { link, stage: EdgeStage::Offered });
        let offers = self.lifts.iter_active().filter(|(_, lift)| lift.get_edge(Direction::Downstream) == offered);
        for lift_id in offers.map(|(lift_id, _)| lift_id).collect::<Vec<_>>() {
            self.handle_reserve_refused(link, lift_id);
        }
        for reservation in self.links[link.get_index()].replica.record.state.reservations.clone() {
            let (lift_id, start) = (reservation.reserve.lift_id, self.estimate_start(now, link, &reservation));
            let Some((lift, direction)) = self.find_reserved_lift(lift_id, link) else {
                self.send_signal(now, link, lift_id, UNMATCHED_SIGNAL, None);
                continue;
            };
            (lift.received_signals[direction as usize], lift.sent_signals[direction as usize]) = (None, None);
            lift.has_reconnected = true;
            if lift.is_inherited {
                lift.record.schedule.start = start;
            }
        }
        self.evaluate_lifts(now);
    }

    fn find_reserved_lift(&mut self, lift_id: LiftId, link: LinkId) -> Option<(&mut Lift, Direction)> {
        let lift = self.lifts.modify(lift_id)?;
        let direction = lift.find_reserved_direction(link)?;
        Some((lift, direction))
    }

    pub(super) fn handle_signal(
        &mut self,
        now: Time,
        link: LinkId,
        lift_id: LiftId,
        signal: Signal,
    ) -> Result<(), Violation> {
        if let Signal::Reveal(secret) | Signal::Decided(Verdict::Commit(secret) | Verdict::LateCommit(secret), _) =
            signal
            && secret.get_lift_id() != lift_id
        {
            return Err("a lift signal carries the wrong secret".into());
        }
        match self.find_reserved_lift(lift_id, link) {
            Some((lift, direction)) => lift.received_signals[direction as usize] = Some(signal),
            None => {
                self.settle_edge(now, link, lift_id, UNMATCHED_SIGNAL, Some(signal));
            }
        }
        Ok(())
    }

    /// Applies the rules to every lift that has changed.
    pub(super) fn evaluate_lifts(&mut self, now: Time) {
        self.detect_pause(now);
        while let Some((lift_id, mut lift)) = self.lifts.pop_changed() {
            if lift.is_finished() {
                if let Some(split) = lift.find_split(lift_id, now.shift(self.wall_clock_offset)) {
                    self.statistics.split_lift_count += 1;
                    self.effects.write(Write::Split(Box::new(split)));
                }
                self.lifts.finish_lift(lift_id, &lift);
            } else {
                self.evaluate_lift(now, lift_id, &mut lift);
                self.lifts.reinsert_lift(now, lift_id, lift);
            }
        }
        self.schedule_monitor(now);
        self.statistics.open_lift_count = self.lifts.get_active_count() as u64;
    }

    fn evaluate_lift(&mut self, now: Time, lift_id: LiftId, lift: &mut Lift) {
        let observations = self.observe_lift(now, lift);
        if lift.record.verdict.is_none() {
            lift.update_progress(now);
            if let Some(verdict) = lift.choose_verdict(&observations) {
                lift.set_verdict(verdict);
                // The signals below wait for this write, so no neighbour receives a verdict that a crash could undo.
                if let Verdict::Commit(_) = verdict {
                    self.effects.require_sync_by(lift.record.schedule.get_reveal_deadline());
                    self.statistics.committed_lift_count += 1;
                } else {
                    self.effects.require_sync();
                    self.statistics.aborted_lift_count += 1;
                }
            }
        }
        lift.update_timeliness(&observations);
        for direction in Direction::ALL {
            let Some(Edge { link, stage: EdgeStage::Reserved }) = lift.get_edge(direction) else { continue };
            let Some(signal) = lift.choose_signal(direction, &observations) else { continue };
            let peer_signal = lift.received_signals[direction as usize];
            if lift.sent_signals[direction as usize].replace(signal) != Some(signal) {
                self.send_signal(now, link, lift_id, signal, peer_signal);
            } else {
                self.settle_edge(now, link, lift_id, signal, peer_signal);
            }
        }
    }

    /// Sends `signal` on a synced trustline, or the `settle` entry that makes it unnecessary.
    fn send_signal(&mut self, now: Time, link: LinkId, lift_id: LiftId, signal: Signal, peer_signal: Option<Signal>) {
        if self.settle_edge(now, link, lift_id, signal, peer_signal).is_some() {
            return;
        }
        let replica = &self.links[link.get_index()].replica;
        let Some(reservation) = replica.record.state.find_reservation(lift_id).filter(|_| replica.is_synced()) else {
            return;
        };
        let signal = match signal {
            Signal::Decided(verdict, _) if replica.side == Side::Follower => {
                Signal::Decided(verdict, Some(replica.compute_consent(reservation, verdict, &self.effects)))
            }
            signal => signal,
        };
        self.effects.emit_when_durable(Effect::Send(replica.get_connection_id(), Message::Lift(lift_id, signal)));
    }

    /// Settles the reservation if this node is its synced sequencer and both signals are verdicts.
    fn settle_edge(
        &mut self,
        now: Time,
        link: LinkId,
        lift_id: LiftId,
        signal: Signal,
        peer_signal: Option<Signal>,
    ) -> Option<()> {
        let state = &mut self.links[link.get_index()];
        let (Signal::Decided(verdict, _), Signal::Decided(peer_verdict, Some(consent))) = (signal, peer_signal?) else {
            return None;
        };
        // A reservation that is only in the tail has not reached the rules yet.
        state.replica.record.state.find_reservation(lift_id)?;
        if state.replica.side != Side::Sequencer || !state.replica.is_synced() {
            return None;
        }
        let clocks = state.get_clocks(now, self.wall_clock_offset);
        state.replica.settle_reservation(lift_id, verdict, (peer_verdict, consent), clocks, &mut self.effects);
        self.activate_link(link);
        Some(())
    }
}

/// Returns whether the links convert the start of a lift by the midpoints of their offsets.
///
/// Around a loop, the errors of midpoints add up under queueing, and those of taking clocks as equal add up on slow
/// links. An initiator therefore begins with the method for its first link, and switches if it has to refuse its own
/// reservation.
fn uses_midpoints(lift_id: LiftId) -> bool {
    lift_id.0[0] % 2 == 1
}

/// Returns whether a reservation on `link` with `amount` and `schedule` is the missing edge of `lift` in `direction`.
fn is_edge_of(lift: &Lift, direction: Direction, link: LinkId, amount: Amount, schedule: Schedule) -> bool {
    let own = lift.record.schedule;
    let is_expected = match lift.get_edge(direction) {
        Some(edge) => edge.link == link && matches!(edge.stage, EdgeStage::Offered | EdgeStage::Refused),
        None if lift.is_inherited => true,
        // The reservation that returns to the initiator has had its start converted on every link of the loop.
        None => lift.secret.is_some() && (own.start - schedule.start).max(schedule.start - own.start) <= STAGGER / 2,
    };
    is_expected && amount == lift.record.amount && own == Schedule { start: own.start, ..schedule }
}
