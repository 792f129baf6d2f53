//! The last phases: the network comes to rest, and the hosts check the logs together.
//!
//! Each host summarizes its own logs and splits the summaries into shards. Some hosts each fetch and check one shard.
//! The coordinator gets only totals. If a host is lost meanwhile, the others start again without it.

use std::collections::BTreeSet;

use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::Time;
use tokio::time::Instant;

use super::digest::{HostDigest, LogDigest, build_report};
use super::faults::get_period;
use super::journal::Record;
use super::snapshot::StartingPoint;
use super::{Run, logs};
use crate::checker::{FaultHistory, LogSummary, LostFirms, MAX_HARMLESS_OUTAGE, Shard, split_summaries};
use crate::network::process::read_peak_memory;
use crate::network::run_blocking;
use crate::report::{InvoiceOutcome, InvoiceResult, Report};

const MAX_SHARD_COUNT: usize = 64;
const FETCH_CONCURRENCY: usize = 128;

/// What all hosts must agree on before they check the logs.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckPlan {
    /// The hosts that take part, in ascending order.
    hosts: Vec<usize>,
    /// The host and the period of each time that a host was down, paused or cut off.
    host_outages: Vec<(usize, [Time; 2])>,
    /// When clearing was switched on.
    pub start: Time,
    /// When the last live invoice was saved.
    pub last_saved_at: Option<Time>,
}

/// The faults of a run, by firm.
pub struct FirmFaults {
    pub history: FaultHistory,
    /// The firms that had a fault or are lost.
    pub faulted_firms: BTreeSet<usize>,
    pub lost: LostFirms,
}

impl CheckPlan {
    fn merge(mut self, other: Self) -> Self {
        self.hosts.extend(other.hosts);
        self.host_outages.extend(other.host_outages);
        Self { last_saved_at: self.last_saved_at.max(other.last_saved_at), ..self }
    }

    /// Returns when the score's clock starts.
    pub fn get_clock_start(&self) -> Time {
        self.last_saved_at.unwrap_or(self.start)
    }

    /// Returns the time after which a lift counts for the score. In a backlog run every lift does, on any clock.
    pub fn get_cutoff(&self) -> Time {
        self.last_saved_at.unwrap_or_default()
    }

    /// Returns the host that checks each shard. They are the last ones, because the first ones have the hubs.
    fn get_checkers(&self) -> &[usize] {
        &self.hosts[self.hosts.len().saturating_sub(MAX_SHARD_COUNT)..]
    }
}

impl Run<'_> {
    /// Checks the logs, and returns whether the run is a success. The coordinator also returns the report.
    pub(super) async fn check_logs(
        &self,
        results: &[InvoiceResult],
        digest: HostDigest,
        backlog: Option<StartingPoint>,
    ) -> anyhow::Result<(bool, Option<Report>)> {
        let (exchange, mut attempt) = (self.exchange, 0);
        loop {
            attempt += 1;
            self.settle_network(attempt).await?;
            self.progress.start_phase("check");
            let plan = self.agree_on_plan(attempt, results).await?;
            let log_digest = self.digest_logs(attempt, &plan, results).await?;
            let (step, message) = (format!("digest-{attempt}"), (self.complete_digest(digest.clone()), log_digest));
            match exchange.gather_messages(&step, &message).await? {
                Some(digests) if plan.hosts == exchange.hosts.list_remaining() => {
                    self.progress.start_phase("report");
                    let share = self.share.clone();
                    let mut report = run_blocking(move || build_report(&share, &plan, backlog, digests)).await?;
                    self.check_score(&mut report);
                    report.phase_seconds = self.progress.list_phase_seconds();
                    exchange.publish_replies(&step, [Some(report.is_success())]);
                    return Ok((report.is_success(), Some(report)));
                }
                Some(_) => exchange.publish_replies(&step, [None::<bool>]),
                None => {
                    if let Some(is_success) = exchange.receive_reply(&step).await? {
                        return Ok((is_success, None));
                    }
                }
            }
        }
    }

    /// Switches clearing off, and waits until every host's nodes are at rest.
    async fn settle_network(&self, attempt: u32) -> anyhow::Result<()> {
        self.progress.start_phase("settle");
        self.network.for_each_node(async |node| node.set_clearing(false).await).await?;
        let settle_start = Instant::now();
        // After the first wait every initiator has settled. After the second, so has every other node of its loop.
        for step in ["stopped", "settled"] {
            self.exchange.wait_at_barrier(&format!("{step}-{attempt}")).await?;
            self.monitor.wait_until_at_rest(settle_start).await?;
        }
        self.journal.append(Record::Sample(self.monitor.get_sample()))
    }

    async fn agree_on_plan(&self, attempt: u32, results: &[InvoiceResult]) -> anyhow::Result<CheckPlan> {
        let (step, hosts) = (format!("plan-{attempt}"), &self.exchange.hosts);
        let saved_results = results.iter().filter(|result| result.outcome == InvoiceOutcome::Saved);
        let own_part = CheckPlan {
            hosts: vec![hosts.index],
            host_outages: self.journal.get_contents().outages.iter().map(|&period| (hosts.index, period)).collect(),
            start: self.start,
            last_saved_at: saved_results.map(|result| self.start + result.get_answer_time(&self.share.workload)).max(),
        };
        if let Some(parts) = self.exchange.gather_messages(&step, &own_part).await? {
            self.exchange.publish_replies(&step, parts.into_iter().reduce(CheckPlan::merge));
        }
        self.exchange.receive_reply(&step).await
    }

    /// Reads this host's logs, publishes their shards, and checks this host's shard if it has one.
    async fn digest_logs(
        &self,
        attempt: u32,
        plan: &CheckPlan,
        results: &[InvoiceResult],
    ) -> anyhow::Result<LogDigest> {
        let faults = self.list_faults(plan);
        let summaries = logs::summarize_logs(self.network, &self.journal, &faults.lost.firms).await?;
        let shown_splits = logs::list_shown_splits(self.network).await?;
        let mut digest = LogDigest::new(&self.share.workload, plan, &faults, results, &summaries);
        digest.add_polls(self.monitor.sum_receivables(), self.get_last_sample().lifted_amount, shown_splits);
        let (shard, plan) = (self.exchange_shards(&format!("shard-{attempt}"), plan, summaries).await?, plan.clone());
        run_blocking(move || digest.add_shard(shard, &plan, &faults)).await
    }

    /// Publishes the shards of `summaries`. Returns this host's shard, which is empty unless it is a checker.
    async fn exchange_shards(&self, step: &str, plan: &CheckPlan, summaries: Vec<LogSummary>) -> anyhow::Result<Shard> {
        let (exchange, checkers) = (self.exchange, plan.get_checkers());
        let mut replies = vec![Shard::default(); exchange.hosts.get_count()];
        checkers
            .iter()
            .zip(split_summaries(summaries, checkers.len()))
            .for_each(|(&host, shard)| replies[host] = shard);
        exchange.publish_replies(step, replies);
        let mut shard = Shard::default();
        if checkers.contains(&exchange.hosts.index) {
            let requests = stream::iter(&plan.hosts).map(|&host| exchange.fetch_reply(host, step));
            let mut parts = requests.buffer_unordered(FETCH_CONCURRENCY);
            while let Some(part) = parts.try_next().await? {
                shard.merge(part.unwrap_or_default());
            }
        }
        Ok(shard)
    }

    fn list_faults(&self, plan: &CheckPlan) -> FirmFaults {
        let (workload, hosts) = (&self.share.workload, &self.exchange.hosts);
        let mut outages: Vec<_> =
            workload.faults.iter().map(|fault| (fault.firm, get_period(fault, self.start))).collect();
        for &(host, period) in &plan.host_outages {
            outages.extend(hosts.get_firms(host).iter().map(|&firm| (firm, period)));
        }
        let lost_hosts = (0..hosts.get_count()).filter(|host| !plan.hosts.contains(host));
        let lost_firms = lost_hosts.flat_map(|host| hosts.get_firms(host)).copied();
        let firms: BTreeSet<_> = lost_firms.clone().map(|firm| firm as u32).collect();
        let pairs = workload.trustlines.iter().map(|trustline| trustline.firms.map(|firm| firm as u32));
        let peers = pairs.filter(|pair| pair.iter().any(|firm| firms.contains(firm))).flatten();
        FirmFaults {
            history: summarize_outages(&outages),
            faulted_firms: outages.iter().map(|&(firm, _)| firm).chain(lost_firms.clone()).collect(),
            lost: LostFirms { peers: peers.collect(), firms },
        }
    }

    /// Adds what the journal has to the `digest` of the measured phase.
    fn complete_digest(&self, digest: HostDigest) -> HostDigest {
        let contents = self.journal.get_contents();
        let outcomes = contents.setup.unsaved_outcomes.values();
        HostDigest {
            backlog_refused_count: outcomes.filter(|&&outcome| outcome == InvoiceOutcome::Refused).count(),
            samples: contents.samples.clone(),
            poll_period: self.monitor.period,
            has_outage: !contents.outages.is_empty(),
            peak_bytes: read_peak_memory(),
            ..digest
        }
    }

    /// Checks the target, and P5 unless clearing was off or the run stopped at a lower target.
    fn check_score(&self, report: &mut Report) {
        let (target, percent) = (self.options.target_percent, report.score.percent);
        if let Some(target) = target.filter(|&target| percent < target) {
            report.errors.push(format!("the score of {percent:.2}% is below --target-percent {target}"));
        }
        if self.options.is_clearing_enabled && (percent >= 90.0 || target.is_none_or(|target| percent < target)) {
            report.check_progress();
        }
    }
}

fn summarize_outages(outages: &[(usize, [Time; 2])]) -> FaultHistory {
    let first_start = outages.iter().map(|(_, [start, _])| *start).min().unwrap_or_default();
    let late_outages = outages.iter().filter(|(_, [_, end])| *end - first_start > MAX_HARMLESS_OUTAGE);
    FaultHistory {
        unreachable_firms: late_outages.map(|&(firm, _)| firm as u32).collect(),
        healed_at: outages.iter().map(|(_, [_, end])| *end).max().unwrap_or_default(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_outages_that_end_late_allow_a_split() {
        let outages = [(1, [Time(0), Time(0) + MAX_HARMLESS_OUTAGE]), (2, [Time(90), Time(1) + MAX_HARMLESS_OUTAGE])];
        assert_eq!(summarize_outages(&outages).unreachable_firms, [2].into());
    }
}
