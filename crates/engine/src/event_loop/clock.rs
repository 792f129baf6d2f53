//! The protocol clock.

use sinbrook_platform::clock::{read_unix_time, read_uptime};
use sinbrook_protocol::Time;

/// The wall clock at process start plus monotonic time. It includes time in which the host was suspended.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The protocol clock at which the host booted.
    boot_time: Time,
}

impl Clock {
    /// Starts at the current wall clock.
    pub fn start() -> Self {
        Self { boot_time: Time(read_unix_time().as_micros() as i64 - read_uptime().as_micros() as i64) }
    }

    /// Returns the protocol clock.
    pub fn read_time(self) -> Time {
        self.boot_time.shift(read_uptime().as_micros() as i64)
    }

    /// Returns the wall clock minus the protocol clock, in microseconds.
    pub fn read_wall_clock_offset(self) -> i64 {
        // In this order, a pause between the two readings cannot move a booking time into the future.
        let wall_clock = read_unix_time().as_micros() as i64;
        wall_clock - self.read_time().0
    }
}
