//! The last phases: the network comes to rest, and the hosts check the logs together.
//!
//! Each host summarizes its own logs and splits the summaries into shards. Some hosts each fetch and check one shard.
//! The coordinator gets only totals. If a host is lost meanwhile, the others start again without it.

use std::cell::RefCell;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_simulator::checker::{LogSummary, Shard, split_summaries};
use sinbrook_simulator::report::{InvoiceOutcome, InvoiceResult, Report};
use tokio::time::Instant;

use super::digest::{HostDigest, LogDigest, RunDigest};
use super::journal::Record;
use super::plan::CheckPlan;
use super::snapshot::StartingPoint;
use super::{Run, logs};
use crate::network::process::read_peak_memory;
use crate::network::quorum::QUORUM_PERCENT;
use crate::network::run_blocking;

const FETCH_CONCURRENCY: usize = 128;

impl Run<'_> {
    /// Checks the logs, and returns whether the run is a success. The coordinator also returns the report.
    pub(super) async fn check_logs(
        &self,
        results: &[InvoiceResult],
        digest: HostDigest,
        backlog: Option<StartingPoint>,
    ) -> anyhow::Result<(bool, Option<Report>)> {
        let (exchange, mut attempt) = (self.exchange, 0);
        let (end, settle_start) = (read_wall_clock(), Instant::now());
        loop {
            attempt += 1;
            tokio::select! {
                result = self.settle_network(attempt, settle_start) => result?,
                Err(error) = self.watch_partitions() => return Err(error),
            }
            exchange.progress.start_phase("check");
            let plan = self.agree_on_plan(attempt, results, end).await?;
            let log_digest = self.digest_logs(attempt, &plan, results).await?;
            let (step, message) = (format!("digest-{attempt}"), (self.complete_digest(digest.clone()), log_digest));
            match exchange.gather_messages(&step, &message).await? {
                Some(digests) if plan.hosts == exchange.hosts.list_remaining() => {
                    let report = self.build_report(RunDigest::new(plan, digests), backlog).await?;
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

    /// Prints the results for P1 to P4 first, because the optimum of a large network can take minutes.
    async fn build_report(&self, digest: RunDigest, backlog: Option<StartingPoint>) -> anyhow::Result<Report> {
        let (progress, share) = (&self.exchange.progress, self.share.clone());
        progress.start_phase("report");
        let (mut report, duration) = (digest.build_report(&share), digest.plan.end - digest.plan.get_clock_start());
        progress.print_line(&report.format_promises());
        let mut report = run_blocking(move || {
            digest.add_score(&mut report, &share, backlog);
            report
        })
        .await?;
        let synced_percent = self.journal.get_contents().setup.synced_percent;
        report.hosts.initially_unsynced_percent = 100.0 - synced_percent;
        if synced_percent < QUORUM_PERCENT {
            report.errors.push(format!("only {synced_percent:.2}% of the trustlines were synced at the start"));
        }
        self.check_score(&mut report, duration);
        report.phase_seconds = progress.list_phase_seconds();
        Ok(report)
    }

    /// Switches clearing off, and waits until every host's nodes are at rest.
    async fn settle_network(&self, attempt: u32, settle_start: Instant) -> anyhow::Result<()> {
        self.exchange.progress.start_phase("settle");
        self.network.for_each_node(async |node| node.set_clearing(false).await).await?;
        // After the first wait every initiator has settled. After the second, so has every other node of its loop.
        for step in ["stopped", "settled"] {
            let (step, is_partitioned) = (format!("{step}-{attempt}"), || self.partitions.has_unreachable_host());
            let is_any_partitioned = self.exchange.reduce_messages(&step, &is_partitioned(), Ord::max).await?;
            self.monitor.wait_until_at_rest(settle_start, || is_any_partitioned || is_partitioned()).await?;
        }
        self.journal.append(Record::Sample(self.monitor.get_sample()))
    }

    /// Reads this host's logs, publishes their shards, and checks this host's shard if it has one.
    async fn digest_logs(
        &self,
        attempt: u32,
        plan: &CheckPlan,
        results: &[InvoiceResult],
    ) -> anyhow::Result<LogDigest> {
        let faults = self.list_faults(plan);
        let summaries = logs::summarize_logs(self.network, &self.journal, &faults.lost, plan.end).await?;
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
            let awaited_hosts = RefCell::new(plan.hosts.clone());
            let requests = stream::iter(&plan.hosts).map(async |&host| {
                let part = exchange.fetch_reply(host, step).await;
                awaited_hosts.borrow_mut().retain(|&other| other != host);
                part
            });
            let mut parts = requests.buffer_unordered(FETCH_CONCURRENCY);
            while let Some(part) = exchange.show_wait(step, || awaited_hosts.borrow().clone(), parts.try_next()).await?
            {
                shard.merge(part.unwrap_or_default());
            }
        }
        Ok(shard)
    }

    /// Adds what the journal has to the `digest` of the measured phase.
    fn complete_digest(&self, digest: HostDigest) -> HostDigest {
        let contents = self.journal.get_contents();
        let backlog_outcomes = contents.setup.unsaved_outcomes.iter().map(|(&index, &outcome)| (index, outcome));
        let live_outcomes = contents.answers.values().map(|result| (result.index, result.outcome));
        let get_refused_index = |(index, outcome)| (outcome == InvoiceOutcome::Refused).then_some(index);
        let refused_indexes = backlog_outcomes.clone().chain(live_outcomes).filter_map(get_refused_index);
        HostDigest {
            backlog_refused_count: backlog_outcomes.filter_map(get_refused_index).count(),
            unjustified_refusal_count: self.share.workload.count_unjustified_refusals(refused_indexes),
            samples: contents.samples.clone(),
            queue_times: contents.queue_times.clone(),
            poll_period: self.monitor.period,
            has_outage: !contents.outages.is_empty(),
            peak_bytes: read_peak_memory(),
            ..digest
        }
    }

    /// Checks the target, and P5 unless clearing was off. The score's clock has run for `duration`.
    fn check_score(&self, report: &mut Report, duration: Duration) {
        let (target, percent) = (self.options.target_percent, report.score.percent);
        if let Some(target) = target.filter(|&target| percent < target) {
            report.errors.push(format!("the score of {percent:.2}% is below --target-percent {target}"));
        }
        if self.options.is_clearing_enabled {
            report.check_progress(duration);
        }
    }
}
