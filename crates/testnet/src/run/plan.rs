//! What the hosts agree on before they check the logs: who takes part, and which faults the run had.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sinbrook_protocol::Time;
use sinbrook_simulator::checker::resolution::Outages;
use sinbrook_simulator::checker::{FaultHistory, LostFirms, MAX_HARMLESS_OUTAGE};
use sinbrook_simulator::report::{InvoiceOutcome, InvoiceResult};
use sinbrook_simulator::workload::Day;

use super::Run;

const MAX_SHARD_COUNT: usize = 64;

/// What all hosts must agree on before they check the logs.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckPlan {
    /// The hosts that take part, in ascending order.
    pub hosts: Vec<usize>,
    /// The host and the period of each time that a host was down, paused or cut off.
    host_outages: Vec<(usize, [Time; 2])>,
    /// The trustlines that are still down because their hosts cannot reach each other.
    pub partitioned_trustlines: BTreeSet<usize>,
    /// Each host, one that it could not reach, and when their last partition ended.
    partition_ends: Vec<([usize; 2], Time)>,
    /// When clearing was switched on.
    pub start: Time,
    /// When the measured phase ended.
    pub end: Time,
    /// When the last live invoice was saved.
    pub last_saved_at: Option<Time>,
    /// The days that are scored.
    pub days: Vec<Day>,
}

/// The faults of a run, by firm.
pub struct FirmFaults {
    pub history: FaultHistory,
    /// The firms that had a fault or are lost.
    pub faulted_firms: BTreeSet<usize>,
    pub lost: LostFirms,
    pub outages: Outages,
}

impl CheckPlan {
    fn merge(mut self, other: Self) -> Self {
        self.hosts.extend(other.hosts);
        self.host_outages.extend(other.host_outages);
        self.partitioned_trustlines.extend(other.partitioned_trustlines);
        self.partition_ends.extend(other.partition_ends);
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
    pub fn get_checkers(&self) -> &[usize] {
        &self.hosts[self.hosts.len().saturating_sub(MAX_SHARD_COUNT)..]
    }
}

impl Run<'_> {
    pub(super) async fn agree_on_plan(
        &self,
        attempt: u32,
        results: &[InvoiceResult],
        end: Time,
    ) -> anyhow::Result<CheckPlan> {
        let (step, hosts) = (format!("plan-{attempt}"), &self.exchange.hosts);
        let saved_results = results.iter().filter(|result| result.outcome == InvoiceOutcome::Saved);
        let own_part = CheckPlan {
            partitioned_trustlines: self.find_partitioned_trustlines().await?,
            partition_ends: Vec::from_iter(
                self.partitions.heal_times.borrow().iter().map(|(&host, &time)| ([hosts.index, host], time)),
            ),
            end,
            hosts: vec![hosts.index],
            host_outages: self.journal.get_contents().outages.iter().map(|&period| (hosts.index, period)).collect(),
            start: self.start,
            days: self
                .share
                .workload
                .list_days((self.share.summary.live_invoice_count > 0).then_some(self.share.last_send_ms)),
            last_saved_at: saved_results.map(|result| self.start + result.get_answer_time(&self.share.workload)).max(),
        };
        self.exchange.reduce_messages(&step, &own_part, CheckPlan::merge).await
    }

    pub(super) fn list_faults(&self, plan: &CheckPlan) -> FirmFaults {
        let (workload, hosts) = (&self.share.workload, &self.exchange.hosts);
        let mut outages: Vec<_> =
            workload.faults.iter().map(|fault| (fault.firm, fault.get_period(self.start))).collect();
        for &(host, period) in &plan.host_outages {
            outages.extend(hosts.get_firms(host).iter().map(|&firm| (firm, period)));
        }
        let lost_hosts = (0..hosts.get_count()).filter(|host| !plan.hosts.contains(host));
        let lost_firms = lost_hosts.flat_map(|host| hosts.get_firms(host)).copied();
        let firms: BTreeSet<_> = lost_firms.clone().map(|firm| firm as u32).collect();
        let pairs = workload.trustlines.iter().map(|trustline| trustline.firms.map(|firm| firm as u32));
        let pairs = pairs.enumerate().filter(|(index, pair)| {
            plan.partitioned_trustlines.contains(index) || pair.iter().any(|firm| firms.contains(firm))
        });
        let (trustlines, history): (BTreeSet<_>, _) =
            (pairs.map(|(_, pair)| pair).collect(), summarize_outages(&outages));
        // A disconnected trustline's outage has no known start.
        let disconnections = trustlines.iter().flatten().map(|&firm| (firm as usize, [Time::default(), plan.end]));
        let list_pairs = || workload.trustlines.iter().map(|trustline| trustline.firms);
        let partitions = list_partition_outages(&plan.partition_ends, list_pairs(), |firm| hosts.find_host(firm));
        let healed_at = plan.partition_ends.iter().fold(history.healed_at, |latest, &(_, end)| latest.max(end));
        FirmFaults {
            outages: Outages::new(outages.iter().copied().chain(disconnections).chain(partitions), list_pairs()),
            history: FaultHistory { healed_at, ..history },
            faulted_firms: outages.iter().map(|&(firm, _)| firm).chain(lost_firms.clone()).collect(),
            lost: LostFirms::new(firms, trustlines),
        }
    }
}

/// Returns an outage, without a known start, for each firm of the `trustlines` between hosts that were partitioned.
fn list_partition_outages(
    partition_ends: &[([usize; 2], Time)],
    trustlines: impl Iterator<Item = [usize; 2]>,
    find_host: impl Fn(usize) -> usize,
) -> impl Iterator<Item = (usize, [Time; 2])> {
    let ends = BTreeMap::from_iter(partition_ends.iter().copied());
    trustlines.flat_map(move |firms| {
        let [first, second] = firms.map(&find_host);
        let end = ends.get(&[first, second]).max(ends.get(&[second, first]));
        end.map(|&end| firms.map(|firm| (firm, [Time::default(), end]))).into_iter().flatten()
    })
}

fn summarize_outages(outages: &[(usize, [Time; 2])]) -> FaultHistory {
    let first_start = outages.iter().map(|(_, [start, _])| *start).min().unwrap_or_default();
    let late_outages = outages.iter().filter(|(_, [_, end])| *end - first_start > MAX_HARMLESS_OUTAGE);
    FaultHistory {
        unreachable_firms: late_outages.map(|&(firm, _)| firm as u32).collect(),
        healed_at: outages.iter().map(|(_, [_, end])| *end).max().unwrap_or_default(),
        ..FaultHistory::default()
    }
}

#[cfg(test)]
mod tests {
    use sinbrook_simulator::test_support::{build_late_reservation, get_time};

    use super::*;

    #[test]
    fn partition_excuses_only_loops_at_the_trustlines_between_its_hosts() {
        let list_pairs = || [[0, 1], [1, 2], [2, 3], [3, 4]].into_iter();
        for (hosts, expected_count) in [([0, 1], 0), ([1, 0], 0), ([1, 2], 1), ([0, 2], 1)] {
            let partitions =
                list_partition_outages(&[(hosts, get_time(90))], list_pairs(), |firm| firm / 2).collect::<Vec<_>>();
            let outages = Outages::new(partitions.into_iter(), list_pairs());
            assert_eq!(outages.check_resolution(&[build_late_reservation()], get_time(90)).len(), expected_count);
        }
    }

    #[test]
    fn only_outages_that_end_late_allow_a_split() {
        let outages = [(1, [Time(0), Time(0) + MAX_HARMLESS_OUTAGE]), (2, [Time(90), Time(1) + MAX_HARMLESS_OUTAGE])];
        assert_eq!(summarize_outages(&outages).unreachable_firms, [2].into());
    }
}
