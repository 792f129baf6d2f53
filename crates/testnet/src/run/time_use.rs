//! Samples what this host's cores do, and how far its nodes have come.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Context;
use nix::time::ClockId;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_simulator::report::{HostTimeline, UsageSample};

use super::Run;

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// The interval grows with the elapsed time, so that a long run has few samples.
const SAMPLES_PER_ELAPSED_TIME: u32 = 100;
/// The state of each column of `/proc/stat`.
const STATES: [&str; 8] = ["user", "user", "kernel", "idle", "disk_wait", "interrupts", "interrupts", "stolen"];
/// The unit of those columns, `USER_HZ`.
const TICKS_PER_SECOND: f64 = 100.0;

impl Run<'_> {
    /// Fills `timeline` until the future is dropped.
    pub(super) async fn sample_time_use(&self, timeline: &RefCell<HostTimeline>) -> anyhow::Result<()> {
        let trustline_counts = self.network.nodes.iter().map(|node| node.trustlines.len());
        let ((core_count, initial_seconds), start) = (self.read_core_seconds()?, read_wall_clock());
        timeline.replace(HostTimeline {
            host_index: self.exchange.hosts.index,
            core_count,
            trustline_count: trustline_counts.clone().sum(),
            max_trustline_count: trustline_counts.max().unwrap_or(0),
            poll_age_seconds: self.monitor.period.as_secs_f64() / 2.0,
            samples: Vec::new(),
        });
        // A resumed host has missed the start, so its samples would not compare with the others'.
        if self.options.is_resumed {
            return Ok(());
        }
        loop {
            tokio::time::sleep(MIN_SAMPLE_INTERVAL.max((read_wall_clock() - start) / SAMPLES_PER_ELAPSED_TIME)).await;
            let (_, mut core_seconds) = self.read_core_seconds()?;
            core_seconds.iter_mut().for_each(|(state, seconds)| *seconds -= initial_seconds[state]);
            let seconds = (read_wall_clock() - start).as_secs_f64();
            timeline.borrow_mut().samples.push(UsageSample {
                seconds,
                core_seconds,
                progress: self.monitor.sum_progress(),
            });
        }
    }

    /// Returns the number of cores, and their seconds by state.
    fn read_core_seconds(&self) -> anyhow::Result<(usize, BTreeMap<String, f64>)> {
        let text = std::fs::read_to_string("/proc/stat").context("cannot read /proc/stat")?;
        let node_time: Duration = self.network.nodes.iter().map(|node| node.process.borrow().read_cpu_time()).sum();
        let harness_time = Duration::from(ClockId::CLOCK_PROCESS_CPUTIME_ID.now()?);
        let mut seconds =
            BTreeMap::from([("nodes".into(), node_time.as_secs_f64()), ("harness".into(), harness_time.as_secs_f64())]);
        for (state, ticks) in STATES.into_iter().zip(text.split_whitespace().skip(1)) {
            *seconds.entry(state.into()).or_default() += ticks.parse::<f64>()? / TICKS_PER_SECOND;
        }
        Ok((text.lines().skip(1).take_while(|line| line.starts_with("cpu")).count(), seconds))
    }
}
