//! Reporting periods.

use jiff::civil;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{deserialize_date, to_protocol_date};
use sinbrook_protocol::{Date, Time};
use utoipa::{IntoParams, ToSchema};

use super::ReportError;

pub(super) const MICROSECONDS_PER_MINUTE: i64 = 60_000_000;
pub(super) const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;

/// A range of UTC booking dates. Both ends are inclusive, and a missing end is unbounded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams, ToSchema)]
#[into_params(parameter_in = Query)]
pub struct Period {
    /// The first booking date, in UTC.
    #[serde(default, deserialize_with = "deserialize_date")]
    pub from: Option<civil::Date>,
    /// The last booking date, in UTC.
    #[serde(default, deserialize_with = "deserialize_date")]
    pub to: Option<civil::Date>,
}

impl Period {
    /// Refuses a period whose `from` is after its `to`.
    pub fn validate(self) -> Result<(), ReportError> {
        match self.from.zip(self.to) {
            Some((from, to)) if from > to => Err(ReportError::Invalid(format!("from {from} is after to {to}"))),
            _ => Ok(()),
        }
    }

    /// Returns the first and the last booking time.
    pub fn get_bounds(self) -> (Time, Time) {
        let first_time = self.from.map_or(Time(i64::MIN), |from| get_day_start(to_protocol_date(from)));
        let last_time = self.to.map_or(Time(i64::MAX), |to| get_day_end(to_protocol_date(to)));
        (first_time, last_time)
    }

    /// Returns the first and the last booking date.
    pub(super) fn get_dates(self) -> [Date; 2] {
        [self.from.unwrap_or(civil::Date::MIN), self.to.unwrap_or(civil::Date::MAX)].map(to_protocol_date)
    }
}

/// Returns the first booking time of `date`.
pub(super) fn get_day_start(date: Date) -> Time {
    Time(i64::from(date.0) * MICROSECONDS_PER_DAY)
}

/// Returns the last booking time of `date`.
pub(super) fn get_day_end(date: Date) -> Time {
    get_day_start(date).shift(MICROSECONDS_PER_DAY - 1)
}

impl std::fmt::Display for Period {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (self.from, self.to) {
            (Some(from), Some(to)) => write!(formatter, "{from} to {to}"),
            (Some(from), None) => write!(formatter, "since {from}"),
            (None, Some(to)) => write!(formatter, "until {to}"),
            (None, None) => write!(formatter, "all dates"),
        }
    }
}
