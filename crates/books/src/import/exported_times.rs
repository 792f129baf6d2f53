//! The booking times whose set-offs were exported for the accounting program.

use serde::{Deserialize, Serialize};
use sinbrook_protocol::Time;

/// Sorted, disjoint periods, each as its first and its last time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredTimes")]
pub struct ExportedTimes(Vec<(Time, Time)>);

#[derive(Deserialize)]
#[serde(untagged)]
enum StoredTimes {
    /// Release 0.3.0 kept only the end of the latest period.
    End(Time),
    Periods(Vec<(Time, Time)>),
}

impl From<StoredTimes> for ExportedTimes {
    fn from(stored: StoredTimes) -> Self {
        match stored {
            StoredTimes::End(last_time) => Self::from_period(Time(i64::MIN), last_time),
            StoredTimes::Periods(periods) => Self(periods),
        }
    }
}

impl ExportedTimes {
    /// Returns the times from `first_time` to `last_time`.
    pub fn from_period(first_time: Time, last_time: Time) -> Self {
        Self(Vec::from_iter((first_time <= last_time).then_some((first_time, last_time))))
    }

    /// Returns the times of both.
    pub fn merge_times(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self.0.sort();
        self.0.dedup_by(|&mut (first_time, last_time), (_, previous_time)| {
            let is_adjacent = first_time <= previous_time.shift(1);
            *previous_time = if is_adjacent { last_time.max(*previous_time) } else { *previous_time };
            is_adjacent
        });
        self
    }

    /// Returns whether a period has `time`.
    pub fn contains(&self, time: Time) -> bool {
        self.0.iter().any(|&(first_time, last_time)| (first_time..=last_time).contains(&time))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extends_the_time_of_an_earlier_release_and_keeps_a_gap() {
        let periods =
            [(30, 39), (11, 19), (35, 36)].map(|(first, last)| ExportedTimes::from_period(Time(first), Time(last)));
        let times = periods.into_iter().fold(serde_json::from_str("10").unwrap(), ExportedTimes::merge_times);
        assert_eq!(times.0, [(Time(i64::MIN), Time(19)), (Time(30), Time(39))]);
        assert_eq!(serde_json::from_value::<ExportedTimes>(serde_json::json!(times)).unwrap(), times);
    }
}
