//! Times and calendar dates.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// Microseconds since the Unix epoch.
///
/// The `now` that the core receives is the *protocol clock*: the wall clock at process start plus monotonic time.
/// It never steps during a run. The operators saturate, because peers supply times too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub i64);

impl Time {
    /// Later than any reading of a clock.
    pub const MAX: Self = Self(i64::MAX);

    /// Returns this time moved by a signed number of microseconds.
    pub fn shift(self, microseconds: i64) -> Self {
        Self(self.0.saturating_add(microseconds))
    }

    /// Returns the UTC date.
    pub fn get_date(self) -> Date {
        Date(self.0.div_euclid(MICROSECONDS_PER_DAY) as i32)
    }
}

impl Add<Duration> for Time {
    type Output = Self;
    fn add(self, duration: Duration) -> Self {
        self.shift(duration.as_micros() as i64)
    }
}

impl Sub<Duration> for Time {
    type Output = Self;
    fn sub(self, duration: Duration) -> Self {
        self.shift(-(duration.as_micros() as i64))
    }
}

impl Sub for Time {
    type Output = Duration;
    /// Returns zero if `earlier` is later.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

/// Days since 1970-01-01.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Date(pub i32);

impl Date {
    /// Returns this date moved by a signed number of days.
    pub fn add_days(self, day_count: i32) -> Self {
        Self(self.0.saturating_add(day_count))
    }

    /// Returns the year of a date that [`Self::is_in_range`].
    pub(crate) fn get_year(self) -> i32 {
        let count_leap_days = |year: i32| (year - 1) / 4 - (year - 1) / 100 + (year - 1) / 400;
        let get_first_day = |year: i32| 365 * (year - 1970) + count_leap_days(year) - count_leap_days(1970);
        let estimate = 1970 + self.0.div_euclid(365);
        (estimate - 2..=estimate + 1).rfind(|&year| get_first_day(year) <= self.0).unwrap_or(estimate)
    }

    /// Returns 00:00 UTC of this date.
    pub fn get_start(self) -> Time {
        Time(i64::from(self.0).saturating_mul(MICROSECONDS_PER_DAY))
    }

    /// Returns whether the date lies in the years 1900 to 2999, the range that a log accepts.
    pub fn is_in_range(self) -> bool {
        (-25_567..376_200).contains(&self.0)
    }
}
