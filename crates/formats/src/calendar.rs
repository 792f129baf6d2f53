//! Conversions between the protocol's times and dates and those of `jiff`.

use jiff::{SignedDuration, Timestamp, civil};
use serde::de::Error;
use serde::{Deserialize, Deserializer};
use sinbrook_protocol::{Date, Time};

const UNIX_EPOCH: civil::Date = civil::date(1970, 1, 1);

/// Returns the protocol's form of `date`.
pub fn to_protocol_date(date: civil::Date) -> Date {
    Date((date.duration_since(UNIX_EPOCH).as_hours() / 24) as i32)
}

/// Returns the calendar form of `date`, limited to the years −9999 to 9999.
pub fn to_civil_date(date: Date) -> civil::Date {
    UNIX_EPOCH.saturating_add(SignedDuration::from_hours(i64::from(date.0) * 24))
}

/// Returns the instant of `time`, limited to the years −9999 to 9999.
pub fn to_timestamp(time: Time) -> Timestamp {
    Timestamp::from_microsecond(time.0).unwrap_or(if time.0 < 0 { Timestamp::MIN } else { Timestamp::MAX })
}

/// Returns the wall clock.
pub fn read_wall_clock() -> Time {
    Time(Timestamp::now().as_microsecond())
}

/// Reads an optional date of a request. The error quotes the text, which that of the parser does not.
pub fn deserialize_date<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<jiff::civil::Date>, D::Error> {
    let parse_date =
        |text: String| text.parse().map_err(|_| Error::custom(format!("{text:?} is not a date such as 2027-01-31")));
    Option::deserialize(deserializer)?.map(parse_date).transpose()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_dates_both_ways() {
        for (civil_date, day_count) in [(civil::date(1900, 1, 1), -25_567), (civil::date(2024, 2, 29), 19_782)] {
            assert_eq!(to_protocol_date(civil_date), Date(day_count));
            assert_eq!(to_civil_date(Date(day_count)), civil_date);
        }
    }
}
