//! Connects the lifts to the trustlines and to loop detection.

use std::time::Duration;

use super::effects::Effect;
use super::{Node, RequestId};
use crate::identity::LiftId;
use crate::ledger::{Direction, Outcome, Reservation, Reserve, Settle, Side};
use crate::lift::{LiftOutput, LiftRequest, NextHop, ReservationStatus, Signal};
use crate::wire::Message;
use crate::{Amount, LinkId, Time};

/// How long before the follower's clock a sequencer may book a reservation of its own.
const MAX_BOOKING_LAG: Duration = Duration::from_hours(24);
/// The first ledger version whose nodes can decode [`Signal::RecoveredPoll`].
const RECOVERED_POLL_VERSION: u16 = 11;

/// Returns by how much a commit of `reserve` lowers the debt, which is negative for a restore.
fn get_cancelled_amount(reserve: &Reserve) -> Amount {
    if reserve.direction == Direction::Restore { -reserve.amount } else { reserve.amount }
}

impl Node {
    /// Returns the open reservations, oldest first.
    pub fn list_reservations(&self, now: Time) -> Vec<ReservationStatus> {
        self.lifts.list_reservations(now)
    }

    /// Returns by how much the debt of `debtor` on `link` falls with the lifts whose other edge at this node is committed.
    pub fn sum_awaited_set_offs(&self, link: LinkId, debtor: Side) -> Amount {
        let replica = &self.links[link.get_index()].replica;
        let confirmed = &replica.record.state;
        let is_unconfirmed = |reservation: &&Reservation| reservation.sequence > confirmed.head.entry_count;
        (confirmed.reservations.iter().chain(replica.get_latest_state().reservations.iter().filter(is_unconfirmed)))
            .filter(|reservation| reservation.debtor == debtor)
            .map(|reservation| reservation.reserve)
            .filter(|reserve| self.lifts.find_awaited_edge(reserve.lift_id).is_some_and(|edge| edge.link == link))
            .map(|reserve| get_cancelled_amount(&reserve))
            .sum()
    }

    /// Stops clearing, and waits up to 10 s for the recent lifts to finish. An [`Output::Barrier`](super::Output) with
    /// `request` follows the last frames and writes, after which the driver exits.
    pub fn start_shutdown(&mut self, now: Time, request: RequestId) {
        self.set_clearing(now, false);
        self.shutdown_request = Some(request);
        self.lifts.start_drain(now);
    }

    /// Lifts a loop that starts with `route`, ends on `upstream`, and that one message went around in `claim_duration`.
    pub(super) fn start_lift(
        &mut self,
        now: Time,
        route: NextHop,
        upstream: LinkId,
        amount: Amount,
        hop_count: u16,
        claim_duration: Duration,
    ) {
        self.statistics.started_lift_count += 1;
        // A reservation takes one round trip a hop on average, which is twice what a message takes. It gets twice that.
        let round_trip = self.links[route.link.get_index()].get_round_trip();
        let hop_time = 2 * round_trip.min(Duration::from_secs(1)) + self.write_state.pacer.get_overload_hop_time(now);
        let min_reveal_timeout = (u32::from(hop_count) * hop_time).max(4 * claim_duration);
        self.lifts.start_lift(now, LiftRequest { route, upstream, amount, hop_count, min_reveal_timeout });
        self.drain_lifts(now);
    }

    pub(super) fn handle_reserved(&mut self, now: Time, link: LinkId, reservation: Reservation, is_refused: bool) {
        let replica = &self.links[link.get_index()].replica;
        let reservation = replica.remove_unreadable_tag(reservation, &self.effects);
        let is_new_offer = replica.is_synced() && reservation.get_downstream() == replica.side;
        let is_blocked = is_new_offer && (replica.is_blocked() || is_refused);
        if is_blocked || self.check_backdating(now, link, &reservation) {
            return self.lifts.reject_reservation(link, reservation.reserve.lift_id);
        }
        if self.lifts.handle_reserved(now, link, &reservation)
            && let Some(route) = self.take_route(link, &reservation.reserve)
        {
            self.lifts.forward_lift(reservation.reserve.lift_id, route);
        }
    }

    /// Returns whether the peer, as sequencer and upstream end, booked a new `reservation` too long ago to be paid by it.
    /// That also stops clearing, until [`Self::resume_after_backdating`].
    ///
    /// A sequencer that keeps its booking times in the past can book each invoice on a new day, which has a new daily
    /// approval limit. Lifts would then pay invented debt without bound.
    fn check_backdating(&mut self, now: Time, link: LinkId, reservation: &Reservation) -> bool {
        let state = &mut self.links[link.get_index()];
        let is_backdated = state.replica.is_synced()
            && (state.replica.side, reservation.get_downstream()) == (Side::Follower, Side::Follower)
            && now.min(now.shift(self.wall_clock_offset)) - reservation.booked_at > MAX_BOOKING_LAG;
        if is_backdated && state.clearing.epoch.is_some() {
            state.violation = Some("a reservation is booked more than a day behind this node's clock".into());
            state.clearing.has_backdated_reservation = true;
            self.update_epoch(now, link);
        }
        is_backdated
    }

    /// Resumes clearing on `link` once its booking times are recent. A sequencer that has slept sends one old reservation.
    pub(super) fn resume_after_backdating(&mut self, now: Time, link: LinkId) {
        let state = &mut self.links[link.get_index()];
        let lag = now.min(now.shift(self.wall_clock_offset)) - state.replica.record.state.booked_at;
        if lag <= MAX_BOOKING_LAG && std::mem::take(&mut state.clearing.has_backdated_reservation) {
            state.violation = None;
            self.refresh_epoch(now, link);
        }
    }

    pub(super) fn handle_settled(&mut self, link: LinkId, reservation: Reservation, sequence: u64, outcome: Outcome) {
        if outcome != Outcome::Aborted && reservation.debtor != self.links[link.get_index()].replica.side {
            let cleared_amount = &mut self.statistics.cleared_amount;
            cleared_amount.0 = cleared_amount.0.saturating_add(get_cancelled_amount(&reservation.reserve).0);
        }
        self.lifts.handle_settled(link, &reservation, sequence, outcome);
    }

    /// Applies the rules to every lift that an input or a timer has changed.
    pub(super) fn advance_lifts(&mut self, now: Time) {
        self.lifts.advance(now);
        self.drain_lifts(now);
        self.statistics.open_lift_count = self.lifts.get_open_count() as u64;
    }

    pub(super) fn drain_lifts(&mut self, now: Time) {
        while let Some(output) = self.lifts.poll_output() {
            match output {
                LiftOutput::Offer(link, reserve) => {
                    let clocks = self.links[link.get_index()].get_clocks(now, self.wall_clock_offset);
                    if self.links[link.get_index()].replica.offer_reserve(reserve, clocks, &mut self.effects) {
                        self.lifts.handle_offer_sent(reserve.lift_id);
                    }
                    self.activate_link(link);
                }
                LiftOutput::Settle(link, settle) => self.settle_reservation(now, link, settle),
                LiftOutput::Unlock(link, lift_id) => {
                    self.links[link.get_index()].replica.defer_unlock(lift_id);
                    self.append_lift_entries(now, link);
                    self.activate_link(link);
                }
                LiftOutput::Refused(token) => self.handle_lift_refused(token),
                LiftOutput::Sync(max_delay) => self.effects.require_sync_within(max_delay),
                LiftOutput::Signal(link, lift_id, signal) => self.send_signal(now, link, lift_id, signal),
                LiftOutput::Decided(Outcome::Committed(_)) => self.statistics.committed_lift_count += 1,
                LiftOutput::Decided(Outcome::Aborted) => self.statistics.aborted_lift_count += 1,
                LiftOutput::Split(split) => {
                    self.statistics.split_lift_count += 1;
                    self.record_split(*split);
                }
                LiftOutput::Drained => {
                    self.shutdown_request.take().into_iter().for_each(|request| self.submit_barrier(request, true));
                }
            }
        }
    }

    fn settle_reservation(&mut self, now: Time, link: LinkId, settle: Settle) {
        let replica = &self.links[link.get_index()].replica;
        let Some(reservation) = replica.find_unsettled_reservation(settle.lift_id) else { return };
        let end =
            self.find_deferral_end(now, link, &reservation.reserve).filter(|_| settle.outcome != Outcome::Aborted);
        let state = &mut self.links[link.get_index()];
        let earlier_end = state.settle_at.filter(|_| state.replica.has_deferred_entries());
        state.settle_at = end.map(|end| end.min(earlier_end.unwrap_or(end)));
        state.replica.defer_settle(settle);
        if end.is_none() {
            self.append_lift_entries(now, link);
        }
        self.activate_link(link);
    }

    fn send_signal(&mut self, now: Time, link: LinkId, lift_id: LiftId, mut signal: Signal) {
        let replica = &self.links[link.get_index()].replica;
        let Some(reservation) = replica.get_latest_state().find_reservation(lift_id) else { return };
        if signal == Signal::RecoveredPoll && replica.record.ledger_version < RECOVERED_POLL_VERSION {
            signal = Signal::Poll;
        }
        if let (Signal::Decided(verdict, consent), Side::Follower) = (&mut signal, replica.side) {
            *consent = Some(replica.compute_consent(reservation, *verdict, self.effects.signer.as_ref()));
        }
        let is_answer = replica.side == Side::Follower
            && matches!(signal, Signal::Decided(verdict, _) if verdict.get_secret().is_some())
            && self.lifts.has_peer_committed(link, lift_id);
        let (id, message) = (replica.get_connection_id(), Message::Lift(lift_id, signal));
        self.effects.emit_when_durable(match self.find_deferral_end(now, link, &reservation.reserve) {
            Some(end) if is_answer => Effect::Defer(id, message, end),
            _ => Effect::Send(id, message),
        });
    }
}
