//! The follower's bound on booking times.
//!
//! While both clocks are ahead, honest nodes book entries in the future. A follower that has corrected its clock, and
//! lacks such entries, would refuse them until that date. So it gives the sequencer proofs of its clock, and accepts
//! what it would have accepted at any reading that is proved to it, even after the loss of its disk.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Clocks, Replica, Violation};
use crate::{
    Authenticator, DateConfirmations, Document, DocumentBody, Effects, Entry, Operation, Side, Time, encoding,
};

/// How far a booking time may be ahead of the follower's clock. It bounds how many daily approval limits a dishonest
/// sequencer can use up at once.
const MAX_BOOKING_LEAD: Duration = Duration::from_hours(24);

/// A reading of the follower's clock, with a code that only the follower can compute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockProof {
    /// The reading.
    pub time: Time,
    authenticator: Authenticator,
}

impl ClockProof {
    /// The follower renews a proof of this age when it gets a frame, and the sequencer stores one that is this much later.
    pub const INTERVAL: Duration = Duration::from_hours(6);
    /// The sequencer pings the follower before it books a document this much later than its stored proof.
    pub const MAX_AGE: Duration = Self::INTERVAL.saturating_mul(3);
}

const _: () = assert!(ClockProof::MAX_AGE.as_secs() < MAX_BOOKING_LEAD.as_secs());

impl Replica {
    /// Returns a proof that covers what this follower accepts at `time`, and what it has accepted. The sequencer may have
    /// lost an earlier proof with its disk.
    pub fn build_clock_proof(&self, time: Time, effects: &dyn Effects) -> ClockProof {
        self.authenticate_time(time.max(self.record.state.booked_at - MAX_BOOKING_LEAD), effects)
    }

    fn authenticate_time(&self, time: Time, effects: &dyn Effects) -> ClockProof {
        let find_document = |key: &_| effects.find_document(self.connection.link, key);
        let reset_count: usize =
            Side::ALL.map(|side| DateConfirmations::read(side, find_document).list_resets().count()).iter().sum();
        // A proof from before a reset of the date would let the sequencer return to the wrong one.
        let message = [encoding::encode(&("clock", self.id, time)), vec![0; reset_count]].concat();
        ClockProof { time, authenticator: effects.get_signer().authenticate(&message) }
    }

    /// Drops the proofs that `entry` ends, if it is a reset of the date.
    pub(super) fn end_clock_proofs(&mut self, entry: &Entry) {
        if let Operation::Document(Document { body: DocumentBody::ConfirmDate { wrong_time, .. }, .. }) =
            entry.operation
            && entry.booked_at < wrong_time
        {
            (self.proven_time, self.record.clock_proof) = (Time::default(), None);
        }
    }

    /// Takes a new proof from the follower, or an earlier one that the sequencer returns.
    pub fn handle_clock_proof(&mut self, proof: ClockProof, effects: &dyn Effects) {
        if self.side == Side::Follower {
            if proof == self.authenticate_time(proof.time, effects) {
                self.proven_time = proof.time;
            }
        } else if self.record.clock_proof.is_none_or(|stored| proof.time - stored.time >= ClockProof::INTERVAL) {
            (self.record.clock_proof, self.is_dirty) = (Some(proof), true);
        }
    }

    pub(super) fn check_booking_time(&self, entry: &Entry, clocks: Clocks) -> Result<(), Violation> {
        if entry.booked_at > self.record.state.booked_at.max(clocks.wall_time.max(self.proven_time) + MAX_BOOKING_LEAD)
        {
            return Err("a booking time is more than a day ahead of this node's clock".into());
        }
        Ok(())
    }
}
