//! Defers what no next step of a lift waits for, so that it shares the frames, syncs and signatures of the link's next lift.
//!
//! Those are the follower's answer to a commit, the committed `settle` entry, and the acknowledgements of that entry and
//! of the sequencer's reservations. Nothing is deferred on a link without a remaining plan. `journal/deferred-settlement.md`
//! has the measurements, and the argument for each fault.

use std::time::Duration;

use super::Node;
use crate::ledger::{Reserve, SignedHead, Urgency};
use crate::wire::LedgerMessage;
use crate::{Amount, LinkId, Time};

/// A `settle` entry waits for at most this part of the time that its lift took until the verdict. So only a slow network,
/// which gains most, waits long.
const DURATION_DIVISOR: u32 = 2;
/// The longest wait of a `settle` entry, and then of its acknowledgement.
const MAX_COMMIT_DELAY: Duration = Duration::from_secs(1);
/// The longest wait of the acknowledgement of a reservation. The sequencer pings after twice that.
const MAX_RESERVATION_DELAY: Duration = Duration::from_secs(2);
/// A frame takes an acknowledgement along that is due within this time. An earlier one would cost a further signature.
const ACKNOWLEDGEMENT_LEAD: Duration = Duration::from_millis(500);
/// A commit of at most this part of the link's provisional amounts is small, whatever remains of the plan.
const SMALL_COMMIT_DIVISOR: i64 = 10;

impl Node {
    /// Returns whether nothing waits for the reservations on `link`. A hold, a shutdown or a drain takes it out of clearing.
    fn allows_deferral(&self, link: LinkId) -> bool {
        let state = &self.links[link.get_index()];
        state.clearing.epoch.is_some() && !state.replica.has_waiting_entry()
    }

    /// Returns whether the end of a commit of `amount` on `link` may wait for the next lift. That of most of the plan does
    /// not: the owners would see much of their result late, and the small rest is lifted last.
    fn may_defer_commit(&self, link: LinkId, amount: Amount) -> bool {
        let replica = &self.links[link.get_index()].replica;
        let planned_amount = self.discovery.get_outflow(link).abs().0.saturating_mul(replica.get_minor_unit().0);
        let state = &replica.record.state;
        let provisional_amount =
            state.get_provisional_amount(replica.side).0 + state.get_provisional_amount(replica.side.get_opposite()).0;
        planned_amount > 0
            && amount.0 - provisional_amount / SMALL_COMMIT_DIVISOR <= planned_amount
            && self.allows_deferral(link)
    }

    /// Returns until when the commit of `reserve` on `link` may wait for the next lift, if that is after `now`.
    pub(super) fn find_deferral_end(&self, now: Time, link: LinkId, reserve: &Reserve) -> Option<Time> {
        let (reserved_at, decided_at) = self.lifts.find_decision_times(reserve.lift_id)?;
        let end = decided_at + ((decided_at - reserved_at) / DURATION_DIVISOR).min(MAX_COMMIT_DELAY);
        (now < end && self.may_defer_commit(link, reserve.amount)).then_some(end)
    }

    /// Appends the deferred `settle` entries that are due, and makes the entries due that a document may wait for.
    pub(super) fn advance_deferred_entries(&mut self, now: Time) {
        for index in 0..self.active_links.len() {
            let link = self.active_links[index];
            let is_allowed = self.allows_deferral(link);
            let state = &mut self.links[link.get_index()];
            state.settle_at.take_if(|time| !is_allowed || *time <= now || !state.replica.has_deferred_entries());
            if state.settle_at.is_none() {
                self.append_lift_entries(now, link);
            }
            let state = &self.links[link.get_index()];
            if !is_allowed && state.is_listed_dirty && !state.replica.is_durable() {
                self.effects.require_sync_within(Duration::ZERO);
            }
        }
    }

    /// Appends the deferred `settle` and `unlock` entries of `link`, or first asks for a proof of the follower's clock.
    pub(super) fn append_lift_entries(&mut self, now: Time, link: LinkId) {
        let state = &mut self.links[link.get_index()];
        if !state.replica.has_deferred_entries() {
            return;
        }
        state.settle_at = None;
        if state.needs_clock_reading(now, self.wall_clock_offset) {
            return self.send_ping(link);
        }
        state.replica.append_deferred_entries(state.get_clocks(now, self.wall_clock_offset), &mut self.effects);
        self.activate_link(link);
    }

    /// Sets the time of the acknowledgement on `link`, and makes a frame due for what may wait no longer.
    pub(super) fn schedule_deferred_frame(&mut self, now: Time, link: LinkId) {
        let delay = self.links[link.get_index()].replica.get_acknowledgement_urgency().map(|urgency| match urgency {
            Urgency::Reservation if self.may_defer_commit(link, Amount::ZERO) => MAX_RESERVATION_DELAY,
            Urgency::Commit(amount) if self.may_defer_commit(link, amount) => MAX_COMMIT_DELAY,
            _ => Duration::ZERO,
        });
        let is_allowed = self.allows_deferral(link);
        let state = &mut self.links[link.get_index()];
        state.acknowledge_at = delay.map(|delay| state.acknowledge_at.unwrap_or(Time::MAX).min(now + delay));
        let Some(connection) = &mut state.connection else { return };
        if state.acknowledge_at.is_some_and(|time| time <= now) || (connection.has_deferred_message() && !is_allowed) {
            connection.request_frame(now);
        }
    }

    /// Signs the acknowledgements that the due frames of `links` take along, and puts each at the start of its frame.
    pub(super) fn prepend_acknowledgements(&mut self, now: Time, links: &[LinkId]) {
        let heads = Vec::from_iter(links.iter().filter_map(|&link| {
            let state = &mut self.links[link.get_index()];
            state.connection.as_ref().filter(|connection| connection.is_frame_due(now))?;
            state.acknowledge_at.take_if(|time| *time <= now + ACKNOWLEDGEMENT_LEAD)?;
            Some((link, state.replica.id, state.replica.take_acknowledgement()?))
        }));
        let messages = heads.iter().map(|&(_, id, head)| head.get_signed_message(id)).collect();
        for ((link, _, head), signature) in heads.into_iter().zip(self.effects.signer.sign_all(messages)) {
            let message = LedgerMessage::Acknowledge(SignedHead { head, signature }).into();
            self.links[link.get_index()].connection.as_mut().expect("a frame is due").prepend_message(message);
        }
    }
}
