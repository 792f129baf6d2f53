//! The clocks of the engine. [`std::time::Instant`] would not do, because it may stop while the computer sleeps.

use std::time::Duration;

#[cfg(unix)]
use rustix::time::{ClockId, clock_gettime};

/// Returns the wall clock, as the time since 1970.
pub fn read_unix_time() -> Duration {
    cfg_select! {
        unix => { clock_gettime(ClockId::Realtime).try_into().unwrap_or_default() }
        windows => { std::time::UNIX_EPOCH.elapsed().unwrap_or_default() }
    }
}

/// Returns the time since the computer booted, including sleep and hibernation.
pub fn read_uptime() -> Duration {
    cfg_select! {
        windows => { crate::windows::read_performance_counter() }
        _ => {
            // The monotonic clock of macOS includes sleep. That of Linux does not.
            let clock = cfg_select! { target_os = "linux" => ClockId::Boottime, target_os = "macos" => ClockId::Monotonic, };
            clock_gettime(clock).try_into().unwrap_or_default()
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn uptime_advances_as_the_standard_clock_does() {
        let (start, start_uptime, duration) = (Instant::now(), read_uptime(), Duration::from_millis(50));
        std::thread::sleep(duration);
        let elapsed = read_uptime() - start_uptime;
        assert!(duration / 2 < elapsed && elapsed < 2 * start.elapsed(), "{elapsed:?}");
    }
}
