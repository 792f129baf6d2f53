//! The earliest time at which a peer can have sent its last frame.
//!
//! The arrival is no such bound, because a frame may have stalled. A prompt answer to a frame of this node relates the
//! two clocks, and the peer's clock then dates each later frame.

use std::time::Duration;

use crate::Time;
use crate::connection::DRIFT_DIVISOR;
use crate::wire::{Frame, Message};

/// A frame that was sent at most this long ago is recent. A hold is answered as queued only after twice this time.
pub(crate) const MAX_RECENT_AGE: Duration = Duration::from_secs(1);
/// This many late pongs in a row show a slow link instead of a stall. The last one then counts as prompt.
const MAX_LATE_PONG_COUNT: u8 = 2;

#[derive(Debug, Default)]
pub(crate) struct PeerActivity {
    /// The peer's clock in its last frame, and the bound on this node's clock.
    last_frame: Option<(Time, Time)>,
    /// The count and the time of a sent frame whose answer is being timed.
    timed_frame: Option<(u64, Time)>,
    late_pong_count: u8,
}

impl PeerActivity {
    pub fn handle_sent_frame(&mut self, now: Time, sent_count: u64) {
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
        self.late_pong_count += u8::from(frame.messages.contains(&Message::Pong));
        if answered.is_some_and(|(_, sent_at)| now - sent_at <= MAX_RECENT_AGE)
            || self.late_pong_count >= MAX_LATE_PONG_COUNT
        {
            self.last_frame = Some((frame.sent_at, now));
        }
        if self.is_recent(now) {
            self.late_pong_count = 0;
        }
    }

    /// Returns whether the peer has answered a frame in time, so that its frames can be dated.
    pub fn is_known(&self) -> bool {
        self.last_frame.is_some()
    }

    /// Returns whether the peer has sent its last frame within [`MAX_RECENT_AGE`].
    pub fn is_recent(&self, now: Time) -> bool {
        self.last_frame.is_some_and(|(_, bound)| now - bound <= MAX_RECENT_AGE)
    }
}
