//! The earliest time at which a peer can have sent its last frame.
//!
//! The arrival is no such bound, because a frame may have stalled. A prompt answer to a frame of this node relates the
//! two clocks, and the peer's clock then dates each later frame. That date is late by at most the answer's round trip.

use std::time::Duration;

use crate::Time;
use crate::connection::DRIFT_DIVISOR;
use crate::wire::{Frame, Message};

/// A frame that is dated at most this long ago is recent, and an answer within this time is prompt. A hold is answered as
/// queued only after twice this time, counted from its submission or from the last frame of a connection that has ended.
pub(crate) const MAX_RECENT_AGE: Duration = Duration::from_secs(1);
/// This many late pongs in a row show a slow link instead of a stall. The last one then dates the frames.
const MAX_LATE_PONG_COUNT: u8 = 2;

/// Returns the least time that passes on one clock during `duration` of the other.
fn subtract_drift(duration: Duration) -> Duration {
    duration - duration / DRIFT_DIVISOR as u32
}

#[derive(Debug, Default)]
pub(crate) struct PeerActivity {
    /// The peer's clock in its last frame, and the bound on this node's clock.
    last_frame: Option<(Time, Time)>,
    /// The count and the time of a sent frame whose answer is being timed.
    timed_frame: Option<(u64, Time)>,
    /// How much later than the true time the date in `last_frame` may be.
    max_error: Duration,
    ping_sent_at: Time,
    /// The time from the last answered ping to its pong.
    pong_time: Duration,
    late_pong_count: u8,
    /// The end of the lease that the next pong grants.
    requested_lease_end: Option<Time>,
    /// The peer answers no hold as queued before this time.
    lease_end: Time,
}

impl PeerActivity {
    pub fn handle_sent_frame(&mut self, now: Time, sent_count: u64, messages: &[Message]) {
        for message in messages {
            match *message {
                Message::Ping => self.ping_sent_at = now,
                Message::HoldLease { duration_ms } => {
                    self.requested_lease_end = Some(now + subtract_drift(Duration::from_millis(duration_ms.into())));
                }
                _ => {}
            }
        }
        if self.timed_frame.is_none_or(|(_, sent_at)| now - sent_at > MAX_RECENT_AGE) {
            self.timed_frame = Some((sent_count, now));
        }
    }

    pub fn handle_received_frame(&mut self, now: Time, frame: &Frame) {
        if let Some((peer_time, bound)) = self.last_frame {
            let elapsed = frame.sent_at - peer_time;
            self.last_frame = Some((frame.sent_at, bound + subtract_drift(elapsed).min(now - bound)));
        }
        let answered = self.timed_frame.take_if(|(sent_count, _)| *sent_count <= frame.received_count);
        let has_pong = frame.messages.contains(&Message::Pong);
        if has_pong {
            (self.pong_time, self.late_pong_count) = (now - self.ping_sent_at, self.late_pong_count.saturating_add(1));
            self.lease_end = self.requested_lease_end.take().unwrap_or(self.lease_end);
        }
        let prompt_time = answered.map(|(_, sent_at)| now - sent_at).filter(|&time| time <= MAX_RECENT_AGE);
        // An earlier date of the frames bounds the pong's own delay, which may be much less than its round trip.
        let dated_age = self.last_frame.map_or(Duration::MAX, |(_, bound)| (now - bound) + self.max_error);
        let late_time =
            (has_pong && self.late_pong_count >= MAX_LATE_PONG_COUNT).then(|| dated_age.min(self.pong_time));
        if let Some(max_error) = prompt_time.or(late_time) {
            (self.last_frame, self.max_error) = (Some((frame.sent_at, now)), max_error);
        }
        if self.is_recent(now) {
            self.late_pong_count = 0;
        }
    }

    /// Returns the time that the last pong has taken, if late pongs show a slow link.
    pub fn get_slow_round_trip(&self) -> Option<Duration> {
        (self.late_pong_count >= MAX_LATE_PONG_COUNT).then_some(self.pong_time)
    }

    /// Returns whether the peer has granted a [`Message::HoldLease`] that has not ended.
    pub fn has_lease(&self, now: Time) -> bool {
        now < self.lease_end
    }

    /// Returns whether the peer has answered a frame in time, so that its frames can be dated.
    pub fn is_known(&self) -> bool {
        self.last_frame.is_some()
    }

    /// Returns whether the last frame is dated within [`MAX_RECENT_AGE`], and the peer cannot have answered a hold as
    /// queued since it sent that frame.
    pub fn is_recent(&self, now: Time) -> bool {
        let max_age = (2 * MAX_RECENT_AGE).checked_sub(self.max_error).map(|age| age.min(MAX_RECENT_AGE));
        self.last_frame.zip(max_age).is_some_and(|((_, bound), max_age)| now - bound <= max_age)
    }
}
