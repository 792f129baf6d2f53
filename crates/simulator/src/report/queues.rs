//! Splits the latency of invoices into the queues that they pass.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Distribution;

/// The harness measures the first two, and the node's `Server-Timing` header has the others.
const QUEUE_NAMES: [&str; 7] = ["client", "http", "engine", "disk", "peer", "network", "core"];

/// The milliseconds that one invoice has spent in each queue.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueueTimes([f32; QUEUE_NAMES.len()]);

/// The time that the invoices have spent in one queue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QueueReport {
    /// The queue.
    pub name: String,
    /// The times of all invoices.
    pub time_ms: Distribution,
    /// The mean time of the slowest 1% of the invoices.
    pub tail_mean_ms: f64,
}

impl QueueTimes {
    /// Takes the `Server-Timing` `header` of a request that left `send_delay` after the invoice's send time.
    pub fn parse(header: &str, send_delay: Duration, latency: Duration) -> Option<Self> {
        let mut times = [0.0; QUEUE_NAMES.len()];
        times[0] = 1000.0 * send_delay.as_secs_f32();
        for (name, value) in header.split(", ").filter_map(|metric| metric.split_once(";dur=")) {
            times[QUEUE_NAMES.iter().position(|&known| known == name)?] = value.parse().ok()?;
        }
        times[1] = (1000.0 * latency.as_secs_f32() - Self(times).get_total()).max(0.0);
        Some(Self(times))
    }

    fn get_total(&self) -> f32 {
        self.0.iter().sum()
    }
}

/// Returns one report for each queue, or none without `invoices`.
pub fn summarize_queues(mut invoices: Vec<QueueTimes>) -> Vec<QueueReport> {
    invoices.sort_unstable_by(|first, second| second.get_total().total_cmp(&first.get_total()));
    let tail_count = invoices.len().div_ceil(100);
    let reports = QUEUE_NAMES.iter().enumerate().filter(|_| tail_count > 0).map(|(index, &name)| {
        let times = invoices.iter().map(|times| f64::from(times.0[index]));
        let tail_mean_ms = times.clone().take(tail_count).sum::<f64>() / tail_count as f64;
        QueueReport { name: name.into(), time_ms: times.collect(), tail_mean_ms }
    });
    reports.collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tail_is_split_by_the_queues_of_the_slowest_invoices() {
        let parse = |header, latency_ms| {
            QueueTimes::parse(header, Duration::from_millis(125), Duration::from_millis(latency_ms)).unwrap()
        };
        let mut invoices = vec![parse("disk;dur=2, peer;dur=20", 250); 99];
        invoices.push(parse("disk;dur=300, peer;dur=10", 500));
        let reports = summarize_queues(invoices);
        let tail_means: Vec<_> = reports.iter().map(|report| report.tail_mean_ms).collect();
        assert_eq!(tail_means, [125.0, 65.0, 0.0, 300.0, 10.0, 0.0, 0.0]);
        assert_eq!(reports[3].time_ms.p50, 2.0);
    }
}
