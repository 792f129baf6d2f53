//! When the node takes part in clearing: its switch and its clearing hours.

use jiff::ZonedDateTime;
use jiff::civil::Time;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize, Serializer};
use utoipa::ToSchema;

/// The part of each day in which the node takes part in clearing, in the time zone of its computer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClearingHours {
    /// When clearing starts.
    #[serde(serialize_with = "serialize_minute")]
    #[schema(value_type = String, example = "08:00")]
    pub start: Time,
    /// When it stops. If that is before `start`, it is on the next day.
    #[serde(serialize_with = "serialize_minute")]
    #[schema(value_type = String, example = "17:00")]
    pub end: Time,
}

fn serialize_minute<S: Serializer>(time: &Time, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(&time.strftime("%R"))
}

impl ClearingHours {
    /// Checks that the two times are whole minutes and differ.
    pub fn validate(self) -> Result<(), String> {
        let is_whole_minute = |time: Time| time.second() == 0 && time.subsec_nanosecond() == 0;
        if self.start != self.end && [self.start, self.end].into_iter().all(is_whole_minute) {
            return Ok(());
        }
        Err("the start and the end of the clearing hours must be two different times of the form HH:MM".into())
    }

    fn contains(self, time: Time) -> bool {
        if self.start < self.end {
            (self.start..self.end).contains(&time)
        } else {
            !(self.end..self.start).contains(&time)
        }
    }
}

/// Returns the name or else the offset of the time zone of the clearing hours. Without any setting it is UTC.
pub fn get_time_zone_name() -> Result<String, String> {
    // `jiff` would first list all files of the time zone database, which takes milliseconds.
    if let (None, Ok(path)) = (std::env::var_os("TZ"), std::fs::read_link("/etc/localtime"))
        && let Some((_, name)) = path.to_string_lossy().rsplit_once("zoneinfo/")
    {
        return Ok(name.into());
    }
    match (TimeZone::try_system(), std::env::var_os("TZ")) {
        (Ok(zone), _) => {
            Ok(zone.iana_name().map_or_else(|| ZonedDateTime::now().strftime("UTC%:z").to_string(), Into::into))
        }
        (Err(_), None) => Ok("UTC".into()),
        (Err(_), Some(name)) => Err(format!("clearing hours need a time zone, but the node's TZ={name:?} names none")),
    }
}

/// A value that replaces one of `config.toml` until the owner edits that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Override<T> {
    /// The new value.
    pub value: T,
    /// The one that `config.toml` had.
    pub configured: T,
}

impl<T: Copy + PartialEq> Override<T> {
    /// Returns the value in effect beside the `configured` one.
    pub fn select_value(replacement: Option<Self>, configured: T) -> T {
        replacement
            .filter(|replacement| replacement.configured == configured)
            .map_or(configured, |replacement| replacement.value)
    }
}

/// What the owner has set.
#[derive(Clone, Copy, Debug)]
pub struct ClearingSchedule {
    /// The switch.
    pub is_enabled: bool,
    /// `None` means all day.
    pub hours: Option<ClearingHours>,
}

impl ClearingSchedule {
    /// Returns whether the node should take part in clearing now.
    pub fn is_active(self) -> bool {
        self.is_enabled && self.hours.is_none_or(|hours| hours.contains(ZonedDateTime::now().time()))
    }
}

#[cfg(test)]
mod tests {
    use jiff::civil::time;

    use super::*;

    #[test]
    fn hours_include_their_start_and_may_span_midnight() {
        let [morning, evening] = [time(8, 0, 0, 0), time(17, 0, 0, 0)];
        let times = [Time::midnight(), morning, time(16, 59, 59, 0), evening];
        let day = ClearingHours { start: morning, end: evening };
        assert_eq!(times.map(|time| day.contains(time)), [false, true, true, false]);
        let night = ClearingHours { start: evening, end: morning };
        assert_eq!(times.map(|time| night.contains(time)), [true, false, false, true]);
    }
}
