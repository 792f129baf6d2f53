//! The clocks of the two ends of a trustline, and when they exchange a [`ClockProof`].

use std::time::Duration;

use sinbrook_ledger::{ClockProof, DateConfirmations, Document, LinkId, Side, Time};

use super::Node;
use super::link::MAX_BOOKING_OFFSET;
use crate::wire::Message;

impl Node {
    /// Returns by how much the wall clock of the peer of `link` differs from this node's, or zero without a connection.
    pub fn get_clock_difference(&self, now: Time, link: LinkId) -> Duration {
        let (own_time, peer_time) =
            (now.shift(self.wall_clock_offset), self.links[link.get_index()].get_peer_wall_time(now));
        peer_time.map_or(Duration::ZERO, |peer_time| (peer_time - own_time).max(own_time - peer_time))
    }

    /// Returns by how much the wall clock of the peer of `link` is behind this node's, or zero if that is unknown.
    pub fn get_peer_clock_lag(&self, now: Time, link: LinkId) -> Duration {
        let peer_time = self.links[link.get_index()].get_peer_wall_time(now);
        peer_time.map_or(Duration::ZERO, |peer_time| now.shift(self.wall_clock_offset) - peer_time)
    }

    /// Returns the document by which this node's owner confirms that it is `wall_time`, if the log of `link` is over an hour
    /// later and has no such confirmation.
    pub fn build_date_confirmation(&self, link: LinkId, wall_time: Time) -> Option<Document> {
        let replica = &self.links[link.get_index()].replica;
        let booked_at =
            Some(replica.get_latest_state().booked_at).filter(|time| *time - wall_time > MAX_BOOKING_OFFSET)?;
        let document = DateConfirmations::read(replica.side, |key| self.find_document(link, key))
            .build_next(booked_at, wall_time)?;
        let pending = replica.find_pending_document(document.get_kind(), &document.number);
        Some(pending.map_or(document.clone(), |pending| pending.document.clone()))
    }

    /// Returns whether the set-offs of `link` wait for the delay of invoices that a slow clock has backdated.
    pub fn is_set_off_paused(&self, link: LinkId) -> bool {
        self.links[link.get_index()].replica.is_set_off_paused
    }

    /// As the follower of `link`, sends a proof unless the connection has carried a recent one.
    pub(super) fn renew_clock_proof(&mut self, now: Time, link: LinkId) {
        let state = &mut self.links[link.get_index()];
        let time = now.max(now.shift(self.wall_clock_offset));
        if state.replica.side == Side::Follower && time >= state.next_proof_time {
            state.next_proof_time = time + ClockProof::INTERVAL;
            let proof = state.replica.build_clock_proof(time, &self.effects);
            self.send_message(link, Message::Clock(proof));
        }
    }

    /// As the sequencer of `link`, returns the stored proof to a follower whose clock is behind it.
    pub(super) fn return_clock_proof(&mut self, now: Time, link: LinkId) {
        let state = &self.links[link.get_index()];
        let is_needed = |proof: &ClockProof| state.get_booking_limit(now).is_some_and(|(limit, _)| limit < proof.time);
        if state.replica.side == Side::Sequencer
            && let Some(proof) = state.replica.record.clock_proof.filter(is_needed)
        {
            self.send_message(link, Message::Clock(proof));
        }
    }

    /// Sends the follower's head, after a proof that covers the first entries of the connection.
    pub(super) fn send_hello(&mut self, now: Time, link: LinkId) {
        self.links[link.get_index()].next_proof_time = Time::default();
        self.renew_clock_proof(now, link);
        // The sequencer's versions leave only with its first answer.
        if !self.links[link.get_index()].replica.send_precedence_and_hello(&mut self.effects) {
            self.send_ping(link);
        }
    }
}
