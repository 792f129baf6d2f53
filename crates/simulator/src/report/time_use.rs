//! Where the time of a run on real processes goes: when each host ends each phase, and what its cores do meanwhile.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// A host has finished a phase once it has done this share of all that it does of that phase in the run.
const FINISHED_SHARE: f64 = 0.9;
const WALK_KINDS: [&str; 7] = ["probe", "backtrack", "report", "busy", "claim", "release", "discard"];
const OTHER_KINDS: [&str; 5] = ["lift", "sync", "ping", "recovery", "clearing"];

/// A part of clearing. The phases overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The messages of batches and of the plan.
    Planning,
    /// The messages of walks and claims.
    Walks,
    /// The amount that lifts have cancelled.
    Lifts,
}

impl Phase {
    /// Returns the phase whose progress the messages of `kind` measure.
    pub fn from_message_kind(kind: &str) -> Option<Self> {
        (!OTHER_KINDS.contains(&kind)).then(|| if WALK_KINDS.contains(&kind) { Self::Walks } else { Self::Planning })
    }
}

/// One host's totals since clearing was switched on.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct UsageSample {
    /// The time since the switch.
    pub seconds: f64,
    /// The seconds of all cores by state, and those of the processes `nodes` and `harness`, which the states include.
    pub core_seconds: BTreeMap<String, f64>,
    /// The messages or the amount of each phase.
    pub progress: BTreeMap<Phase, f64>,
}

/// The measurements of one host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HostTimeline {
    /// The line of the host in the hosts file.
    pub host_index: usize,
    /// The cores that its states cover.
    pub core_count: usize,
    /// The trustlines of all its nodes.
    pub trustline_count: usize,
    /// The trustlines of its largest node.
    pub max_trustline_count: usize,
    /// The mean age of the polls that give a sample's `progress`.
    pub poll_age_seconds: f64,
    /// The samples, oldest first.
    pub samples: Vec<UsageSample>,
}

impl HostTimeline {
    fn find_finish_seconds(&self, phase: Phase) -> Option<f64> {
        let get_progress = |sample: &UsageSample| sample.progress.get(&phase).copied().unwrap_or(0.0);
        let threshold = FINISHED_SHARE * self.samples.last().map(get_progress).filter(|&total| total > 0.0)?;
        let sample = self.samples.iter().find(|sample| get_progress(sample) >= threshold)?;
        Some((sample.seconds - self.poll_age_seconds).max(0.0))
    }

    /// Returns the first sample from `seconds` on, or else the last one.
    fn find_sample(&self, seconds: f64) -> Option<&UsageSample> {
        self.samples.iter().find(|sample| sample.seconds >= seconds).or(self.samples.last())
    }
}

/// The summary of all hosts' timelines.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeUseReport {
    /// When half of the hosts, 90% of them and the last one had finished each phase.
    pub finish_seconds: BTreeMap<Phase, [f64; 3]>,
    /// The index of that last host.
    pub last_host_indexes: BTreeMap<Phase, usize>,
    /// The percentage of all cores' time in each state, until the score reached 90% or the run ended.
    pub core_percent: BTreeMap<String, f64>,
    /// The measurements.
    pub hosts: Vec<HostTimeline>,
}

impl TimeUseReport {
    /// Summarizes `hosts`, whose score reached 90% after `seconds_to_90_percent`.
    pub fn new(hosts: Vec<HostTimeline>, seconds_to_90_percent: Option<f64>) -> Self {
        let mut report = Self::default();
        for phase in [Phase::Planning, Phase::Walks, Phase::Lifts] {
            let times = hosts.iter().filter_map(|host| Some((host.find_finish_seconds(phase)?, host.host_index)));
            let mut times = Vec::from_iter(times);
            times.sort_by(|first, second| first.0.total_cmp(&second.0));
            if let Some(&(_, last_index)) = times.last() {
                let percentiles = [50, 90, 100].map(|percent| times[(percent * times.len()).div_ceil(100) - 1].0);
                report.finish_seconds.insert(phase, percentiles);
                report.last_host_indexes.insert(phase, last_index);
            }
        }
        let end_seconds = seconds_to_90_percent.unwrap_or(f64::INFINITY);
        let samples = hosts.iter().filter_map(|host| Some((host.core_count, host.find_sample(end_seconds)?)));
        let total_seconds: f64 = samples.clone().map(|(core_count, sample)| core_count as f64 * sample.seconds).sum();
        for (state, seconds) in samples.flat_map(|(_, sample)| &sample.core_seconds).filter(|_| total_seconds > 0.0) {
            *report.core_percent.entry(state.clone()).or_default() += 100.0 * seconds / total_seconds;
        }
        Self { hosts, ..report }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a host with two cores, which are idle for a quarter of the time, and which lifts for `end_second` seconds.
    fn build_host(host_index: usize, end_second: u32) -> HostTimeline {
        let build_sample = |second: u32| UsageSample {
            seconds: second.into(),
            core_seconds: [("idle".into(), f64::from(second) / 2.0)].into(),
            progress: [(Phase::Lifts, second.min(end_second).into())].into(),
        };
        let samples = (1..=100).map(build_sample).collect();
        HostTimeline { host_index, core_count: 2, poll_age_seconds: 1.0, samples, ..HostTimeline::default() }
    }

    #[test]
    fn reports_the_long_tail_and_its_host() {
        let end_seconds = [10, 10, 100, 10, 10, 10, 20, 20, 20, 20];
        let hosts = (0..).zip(end_seconds).map(|(index, end_second)| build_host(index, end_second)).collect();
        let report = TimeUseReport::new(hosts, Some(30.0));
        assert_eq!(report.finish_seconds, [(Phase::Lifts, [8.0, 17.0, 89.0])].into());
        assert_eq!(report.last_host_indexes, [(Phase::Lifts, 2)].into());
        assert_eq!(report.core_percent, [("idle".into(), 25.0)].into());
    }
}
