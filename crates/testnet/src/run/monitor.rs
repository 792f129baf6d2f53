//! Polls the status of this host's nodes, and adds up their counters across restarts.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::TryStreamExt;
use futures_util::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use sinbrook_client::api::Status;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::ledger::MAX_HOP_COUNT;
use sinbrook_protocol::node::Statistics;
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::checker::get_resolution_timeout;
use sinbrook_simulator::report::{NodeCounters, Phase, SilenceReport, TrafficTally};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use super::journal::HostSample;
use crate::network::{Network, Node};

/// At 200 polls a second for each core, the harness took over 11% of a slow host's CPU.
const POLLS_PER_CORE_SECOND: f64 = 40.0;
/// A status reads every trustline, so a node with this many costs as much as two small ones.
const TRUSTLINES_PER_POLL: usize = 100;
const MIN_POLL_SECONDS: f64 = 0.25;
const MAX_POLL_SECONDS: f64 = 5.0;
const RATE_WINDOW: Duration = Duration::from_millis(900);
const SILENCE_OBSERVATION: Duration = Duration::from_secs(2);
/// How long the nodes may take to come to rest while a host is lost or unreachable, so that lifts may never settle.
const REST_TIMEOUT_AFTER_LOSS: Duration = Duration::from_secs(40);

/// What one node used since clearing was switched on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeUsage {
    pub firm: usize,
    pub cpu_time: Duration,
    pub private_bytes: Option<u64>,
}

/// What the polls of one node have shown.
#[derive(Default)]
struct NodeState {
    statistics: Statistics,
    receivable: Amount,
    /// The run of the process that gave `statistics`.
    start_count: u32,
    polled_at: Time,
    /// `None` before the first poll.
    unsynced_count: Option<usize>,
    is_at_rest: bool,
    is_idle: bool,
    has_caught_up: bool,
    /// It falls only once the node has caught up, because a node with an empty disk shows less until then.
    lifted_amount: Amount,
    counters: NodeCounters,
    /// The start of the current rate window, and the messages sent and received until then.
    window_start: (Time, u64),
    initial_cpu_time: Duration,
    /// What a warm-up has lifted.
    initial_lifted_amount: Amount,
}

impl NodeState {
    fn update(&mut self, statistics: Statistics, lifted_amount: Amount, start_count: u32, now: Time) {
        let previous = if start_count == self.start_count { &self.statistics } else { &Statistics::default() };
        let (current, counters) = (&statistics, &mut self.counters);
        for (kind, count) in &current.sent_messages {
            let increase = count.saturating_sub(previous.sent_messages.get(kind).copied().unwrap_or(0));
            if increase > 0 {
                *counters.sent_messages.entry(kind.to_string()).or_default() += increase;
            }
        }
        counters.received_message_count +=
            current.received_message_count.saturating_sub(previous.received_message_count);
        counters.sent_frame_count += current.sent_frame_count.saturating_sub(previous.sent_frame_count);
        counters.commit_count += current.commit_count.saturating_sub(previous.commit_count);
        let (window_start, earlier_count) = self.window_start;
        if now - window_start >= RATE_WINDOW {
            let count = counters.count_messages();
            let rate = (count - earlier_count) as f64 / (now - window_start).as_secs_f64();
            counters.peak_messages_per_second = counters.peak_messages_per_second.max(rate);
            self.window_start = (now, count);
        }
        self.lifted_amount = if self.has_caught_up { lifted_amount } else { self.lifted_amount.max(lifted_amount) };
        (self.statistics, self.start_count, self.polled_at) = (statistics, start_count, now);
    }
}

/// The latest known state of this host's nodes.
pub struct Monitor<'a> {
    network: &'a Network,
    states: BTreeMap<usize, RefCell<NodeState>>,
    /// The messages that this host's nodes sent before `--resume`.
    earlier_message_count: u64,
    /// The time between two polls of one node.
    pub period: Duration,
}

impl<'a> Monitor<'a> {
    /// Starts to count from the nodes' present counters.
    pub async fn new(network: &'a Network, earlier_message_count: u64) -> anyhow::Result<Self> {
        let create_state = async |node: &Node| {
            let Status { statistics, lifted_amount: initial_lifted_amount, .. } = node.wait_until_started().await?;
            let process = node.process.borrow();
            let (start_count, initial_cpu_time) = (process.start_count, process.read_cpu_time());
            let state =
                NodeState { statistics, start_count, initial_cpu_time, initial_lifted_amount, ..NodeState::default() };
            Ok((node.firm, RefCell::new(state)))
        };
        let states = network.for_each_node(create_state).await?.into_iter().collect();
        let poll_rate = POLLS_PER_CORE_SECOND * std::thread::available_parallelism()?.get() as f64;
        let poll_cost: usize = network.nodes.iter().map(|node| 1 + node.trustlines.len() / TRUSTLINES_PER_POLL).sum();
        let poll_seconds = (poll_cost as f64 / poll_rate).clamp(MIN_POLL_SECONDS, MAX_POLL_SECONDS);
        Ok(Self { network, states, earlier_message_count, period: Duration::from_secs_f64(poll_seconds) })
    }

    /// Polls each node at a fixed interval, spread evenly. It returns only if a node exits by itself.
    pub async fn poll_continuously(&self) -> anyhow::Result<()> {
        let (node_count, period) = (self.network.nodes.len() as f64, self.period);
        self.states.values().for_each(|state| state.borrow_mut().window_start.0 = read_wall_clock());
        let pollers = (0..).zip(&self.network.nodes).map(async |(index, node)| {
            let mut interval = interval_at(Instant::now() + period.mul_f64(f64::from(index) / node_count), period);
            interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
            while node.process.borrow_mut().check_running().is_ok() {
                interval.tick().await;
                _ = self.poll_node(node).await;
            }
            node.process.borrow_mut().check_running()
        });
        pollers.collect::<FuturesUnordered<_>>().try_collect::<()>().await?;
        std::future::pending().await
    }

    /// Polls each node once.
    async fn poll_all_nodes(&self) -> anyhow::Result<()> {
        let poll =
            async |node: &Node| node.retry_request(Duration::from_secs(60), async || self.poll_node(node).await).await;
        self.network.for_each_node(poll).await.map(drop)
    }

    /// Polls each node until it has no reservation or queued document, or until a timeout that counts from `start`.
    pub async fn wait_until_at_rest(&self, start: Instant, is_partitioned: impl Fn() -> bool) -> anyhow::Result<()> {
        let max_timeout = get_resolution_timeout(MAX_HOP_COUNT);
        let wait = async |node: &Node| {
            let attempt = async || {
                self.poll_node(node).await?;
                let timeout =
                    if node.hosts.has_lost_host() || is_partitioned() { REST_TIMEOUT_AFTER_LOSS } else { max_timeout };
                anyhow::ensure!(
                    self.states[&node.firm].borrow().is_at_rest || start.elapsed() > timeout,
                    "not at rest"
                );
                Ok(())
            };
            node.retry_request(2 * max_timeout, attempt).await
        };
        self.network.wait_for_each_node(wait).await
    }

    async fn poll_node(&self, node: &Node) -> anyhow::Result<()> {
        let start_count = node.process.borrow().start_count;
        let status = node.fetch_status().await?;
        anyhow::ensure!(start_count == node.process.borrow().start_count, "the node restarted during the request");
        let mut state = self.states[&node.firm].borrow_mut();
        state.unsynced_count = Some(node.count_remaining_peers().saturating_sub(status.synced_count as usize));
        state.has_caught_up = status.caught_up_count >= node.count_remaining_peers() as u64;
        state.is_at_rest = node.count_unsynced_ends(&status) == 0 && status.reservation_count == 0;
        (state.is_idle, state.receivable) = (status.idle, status.totals.receivable);
        state.update(status.statistics, status.lifted_amount, start_count, read_wall_clock());
        Ok(())
    }

    /// Returns the totals of the latest polls. They never overstate the progress at the present time.
    pub fn get_sample(&self) -> HostSample {
        let mut sample =
            HostSample { time: read_wall_clock(), message_count: self.earlier_message_count, ..Default::default() };
        for state in self.states.values().map(RefCell::borrow) {
            sample.lifted_amount += state.lifted_amount;
            sample.message_count += state.counters.get_sent_message_count();
        }
        sample
    }

    /// Returns the messages or the amount of each phase, in the latest polls.
    pub fn sum_progress(&self) -> BTreeMap<Phase, f64> {
        let mut progress = BTreeMap::new();
        for state in self.states.values().map(RefCell::borrow) {
            *progress.entry(Phase::Lifts).or_default() +=
                (state.lifted_amount - state.initial_lifted_amount).0.max(0) as f64;
            for (kind, &count) in &state.counters.sent_messages {
                if let Some(phase) = Phase::from_message_kind(kind) {
                    *progress.entry(phase).or_default() += count as f64;
                }
            }
        }
        progress
    }

    /// Returns the time since which every node has been polled.
    pub fn get_poll_time(&self) -> Time {
        self.states.values().map(|state| state.borrow().polled_at).min().unwrap_or_else(read_wall_clock)
    }

    /// Returns the number of nodes with a reservation, a queued document or a trustline that is not synced.
    pub fn count_busy_nodes(&self) -> usize {
        self.states.values().filter(|state| !state.borrow().is_at_rest).count()
    }

    /// Returns whether the latest poll of `node` showed at most `absent_count` unsynced trustlines.
    pub fn is_synced(&self, node: &Node, absent_count: usize) -> bool {
        self.states[&node.firm].borrow().unsynced_count.is_some_and(|count| count <= absent_count)
    }

    /// Returns whether every node had caught up at its last poll.
    pub fn has_caught_up(&self) -> bool {
        self.states.values().all(|state| state.borrow().has_caught_up)
    }

    /// Returns whether no node has a timer.
    pub fn is_idle(&self) -> bool {
        self.states.values().all(|state| state.borrow().is_idle)
    }

    /// Returns the sum of the receivables in the latest polls.
    pub fn sum_receivables(&self) -> Amount {
        self.states.values().map(|state| state.borrow().receivable).sum()
    }

    /// Measures the nodes' messages and CPU time in a period without polls.
    pub async fn observe_silence(&self) -> anyhow::Result<SilenceReport> {
        let read_cpu_time =
            || self.network.nodes.iter().map(|node| node.process.borrow().read_cpu_time()).sum::<Duration>();
        self.poll_all_nodes().await?;
        sleep(SILENCE_OBSERVATION / 10).await;
        let (message_count, cpu_time) = (self.get_sample().message_count, read_cpu_time());
        sleep(SILENCE_OBSERVATION).await;
        let cpu_seconds = read_cpu_time().saturating_sub(cpu_time).as_secs_f64();
        self.poll_all_nodes().await?;
        let message_count = self.get_sample().message_count - message_count;
        let observed_seconds = SILENCE_OBSERVATION.as_secs_f64();
        Ok(SilenceReport { observed_seconds, message_count, cpu_seconds, ..SilenceReport::default() })
    }

    /// Adds up the counters of all nodes.
    pub fn sum_traffic(&self) -> TrafficTally {
        self.states.iter().map(|(&firm, state)| TrafficTally::new(firm, state.borrow().counters.clone())).sum()
    }

    /// Reads each node's CPU time and memory.
    pub fn measure_usage(&self) -> Vec<NodeUsage> {
        let usages = self.network.nodes.iter().map(|node| {
            let (state, process) = (self.states[&node.firm].borrow(), node.process.borrow());
            let cpu_time = process.read_cpu_time().saturating_sub(state.initial_cpu_time);
            let private_bytes = process.read_private_bytes();
            NodeUsage { firm: node.firm, cpu_time, private_bytes }
        });
        usages.collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_and_lifted_amount_survive_a_restart_with_an_empty_disk() {
        let mut state = NodeState::default();
        for (start_count, probe_count, lifted_amount) in [(1, 5, 100), (1, 7, 300), (2, 9, 0), (2, 10, 200)] {
            let statistics = Statistics { sent_messages: [("probe".into(), probe_count)].into(), ..Default::default() };
            state.update(statistics, Amount(lifted_amount), start_count, Time(0));
        }
        assert_eq!((state.counters.get_sent_message_count(), state.lifted_amount), (17, Amount(300)));
    }
}
