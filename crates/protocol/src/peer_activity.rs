//! The earliest time at which a peer can have sent its last frame.
//!
//! The arrival is no such bound, because a frame may have stalled. A prompt answer to a frame of this node relates the
//! two clocks, and the peer's clock then dates each later frame. That date is late by at most the answer's round trip.

use std::time::Duration;

use crate::Time;
use crate::connection::DRIFT_DIVISOR;
use crate::wire::{Frame, Message};

/// A frame that is dated at most this long ago is recent, and an answer within this time is prompt. A hold is answered as
/// queued only after twice this time.
pub(crate) const MAX_RECENT_AGE: Duration = Duration::from_secs(1);
/// This many late pongs in a row show a slow link instead of a stall. The last one then dates the frames.
const MAX_LATE_PONG_COUNT: u8 = 2;

#[derive(Debug, Default)]
pub(crate) struct PeerActivity {
    /// The peer's clock in its last frame, and the bound on this node's clock.
    last_frame: Option<(Time, Time)>,
    /// The count and the time of a sent frame whose answer is being timed.
    timed_frame: Option<(u64, Time)>,
    /// How much later than the true time the date in `last_frame` may be.
    max_error: Duration,
    ping_sent_at: Time,
    late_pong_count: u8,
}

impl PeerActivity {
    pub fn handle_sent_frame(&mut self, now: Time, sent_count: u64, messages: &[Message]) {
        if messages.contains(&Message::Ping) {
            self.ping_sent_at = now;
        }
        if self.timed_frame.is_none_or(|(_, sent_at)| now - sent_at > MAX_RECENT_AGE) {
            self.timed_frame = Some((sent_count, now));
        }
    }

    pub fn handle_received_frame(&mut self, now: Time, frame: &Frame) {
        if let Some((peer_time, bound)) = self.last_frame {
            let elapsed = frame.sent_at - peer_time;
            self.last_frame =
                Some((frame.sent_at, bound + (elapsed - elapsed / DRIFT_DIVISOR as u32).min(now - bound)));
        }
        let answered = self.timed_frame.take_if(|(sent_count, _)| *sent_count <= frame.received_count);
        let has_pong = frame.messages.contains(&Message::Pong);
        self.late_pong_count = self.late_pong_count.saturating_add(has_pong.into());
        let prompt_time = answered.map(|(_, sent_at)| now - sent_at).filter(|&time| time <= MAX_RECENT_AGE);
        // An earlier date of the frames bounds the pong's own delay, which may be much less than its round trip.
        let dated_age = self.last_frame.map_or(Duration::MAX, |(_, bound)| (now - bound) + self.max_error);
        let late_time =
            (has_pong && self.late_pong_count >= MAX_LATE_PONG_COUNT).then(|| dated_age.min(now - self.ping_sent_at));
        if let Some(max_error) = prompt_time.or(late_time) {
            (self.last_frame, self.max_error) = (Some((frame.sent_at, now)), max_error);
        }
        if self.is_recent(now) {
            self.late_pong_count = 0;
        }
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
