//! The heartbeats of the measured phase, and the coordinator's decision when to end it.

use std::cell::Cell;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::{Amount, Time};
use sinbrook_simulator::checker::get_run_deadline;
use tokio::sync::watch;
use tokio::time::sleep;

use super::Run;
use super::journal::{HostSample, Record};
use super::snapshot::{BalanceSnapshot, StartingPoint};
use super::target::{LiveTarget, Step};
use crate::network::exchange::Delivery;

const HEARTBEAT_STEP: &str = "heartbeat";
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// Limits the coordinator to 500 heartbeats a second.
const HEARTBEAT_INTERVAL_PER_HOST: Duration = Duration::from_millis(2);
/// A host whose heartbeat is this late counts as faulted.
const MIN_OUTAGE: Duration = Duration::from_secs(5);
/// A network without timers is silent after this long without a message, which rules out one in transit.
const IDLE_SILENCE: Duration = Duration::from_secs(1);
/// Any other network is silent after this long, which exceeds a lease of 300 s and the wait that follows its expiry.
const TIMER_SILENCE: Duration = Duration::from_secs(345);

/// What a host tells the coordinator.
#[derive(Serialize, Deserialize)]
struct Heartbeat {
    /// The latest sample, with the time at which it last changed.
    sample: HostSample,
    /// Every local node has been polled since then.
    poll_time: Time,
    busy_node_count: usize,
    is_idle: bool,
    answer_count: usize,
    /// Every local live invoice has its final answer.
    is_answered: bool,
    /// When the last local invoice was answered and the last local fault had ended.
    done_at: Option<Time>,
}

impl Heartbeat {
    /// Returns whether every node was polled well after the last message, invoice and fault, and was at rest.
    fn is_silent(&self) -> bool {
        let min_silence = if self.is_idle { IDLE_SILENCE } else { TIMER_SILENCE };
        let last_activity = self.done_at.map(|done_at| done_at.max(self.sample.time));
        self.busy_node_count == 0 && last_activity.is_some_and(|time| self.poll_time - time >= min_silence)
    }

    /// Keeps the totals of a lost host, and removes everything that the end of the phase would wait for.
    fn mark_lost(self) -> Self {
        let (poll_time, done_at) = (Time(i64::MAX), Some(self.sample.time));
        Self { poll_time, done_at, busy_node_count: 0, is_idle: true, is_answered: true, ..self }
    }

    /// Returns the heartbeat of two hosts as if they were one.
    fn merge(self, other: Self) -> Self {
        let sample = HostSample {
            time: self.sample.time.max(other.sample.time),
            lifted_amount: self.sample.lifted_amount + other.sample.lifted_amount,
            message_count: self.sample.message_count + other.sample.message_count,
        };
        Self {
            sample,
            poll_time: self.poll_time.min(other.poll_time),
            busy_node_count: self.busy_node_count + other.busy_node_count,
            is_idle: self.is_idle && other.is_idle,
            answer_count: self.answer_count + other.answer_count,
            is_answered: self.is_answered && other.is_answered,
            done_at: self.done_at.zip(other.done_at).map(|(first, second)| first.max(second)),
        }
    }
}

/// What the coordinator tells the hosts.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Directive {
    Continue,
    /// Send the [`BalanceSnapshot`] with this index. The first one follows the last live invoice.
    SendSnapshot(usize),
    Stop {
        is_silent: bool,
    },
}

fn get_snapshot_step(index: usize) -> String {
    format!("live-snapshot-{index}")
}

impl Run<'_> {
    /// Samples and reports this host's progress until the coordinator ends the phase. Returns whether it was silent.
    pub(super) async fn wait_for_end(
        &self,
        done_at: &Cell<Option<Time>>,
        backlog: Option<&StartingPoint>,
    ) -> anyhow::Result<bool> {
        let directive = watch::Sender::new(Directive::Continue);
        let send_snapshots = self.send_snapshots(directive.subscribe());
        let coordinate =
            async { if self.exchange.hosts.index == 0 { self.coordinate_hosts(backlog).await } else { Ok(()) } };
        tokio::select! {
            is_silent = self.send_heartbeats(done_at, &directive) => is_silent,
            Err(error) = async { tokio::try_join!(self.record_samples(), send_snapshots, coordinate) } => Err(error),
        }
    }

    async fn send_snapshots(&self, mut directives: watch::Receiver<Directive>) -> anyhow::Result<()> {
        let mut served = Directive::Continue;
        loop {
            served = *directives.wait_for(|directive| *directive != served).await?;
            if let Directive::SendSnapshot(index) = served {
                let initial_heads = self.journal.get_contents().setup.shown_heads.clone();
                let snapshot = BalanceSnapshot::take_complete(self.network, &initial_heads).await?;
                self.exchange.send_message(&get_snapshot_step(index), &snapshot).await?;
            }
        }
    }

    async fn record_samples(&self) -> anyhow::Result<()> {
        loop {
            let (sample, last_sample) = (self.monitor.get_sample(), self.get_last_sample());
            if (sample.lifted_amount >= last_sample.lifted_amount || self.monitor.has_caught_up())
                && last_sample != (HostSample { time: last_sample.time, ..sample })
            {
                self.journal.append(Record::Sample(sample))?;
            }
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    pub(super) fn get_last_sample(&self) -> HostSample {
        self.journal
            .get_contents()
            .samples
            .last()
            .copied()
            .unwrap_or(HostSample { time: self.start, ..Default::default() })
    }

    async fn send_heartbeats(
        &self,
        done_at: &Cell<Option<Time>>,
        directive: &watch::Sender<Directive>,
    ) -> anyhow::Result<bool> {
        let interval = SAMPLE_INTERVAL.max(HEARTBEAT_INTERVAL_PER_HOST * self.exchange.hosts.get_count() as u32);
        let mut last_contact = read_wall_clock();
        loop {
            let answer_count = self.journal.get_contents().answers.len();
            let heartbeat = Heartbeat {
                sample: self.get_last_sample(),
                poll_time: self.monitor.get_poll_time(),
                busy_node_count: self.monitor.count_busy_nodes(),
                is_idle: self.monitor.is_idle(),
                answer_count,
                is_answered: answer_count == self.share.workload.get_live_invoices().len(),
                done_at: done_at.get(),
            };
            let delivery = self.exchange.try_send(HEARTBEAT_STEP, &heartbeat).await?;
            if !matches!(delivery, Delivery::Failed) {
                if read_wall_clock() - last_contact > interval + MIN_OUTAGE {
                    self.journal.append(Record::Outage([last_contact, read_wall_clock()]))?;
                }
                last_contact = read_wall_clock();
            }
            match delivery {
                Delivery::Replied(Directive::Stop { is_silent }) => return Ok(is_silent),
                Delivery::Replied(reply) => _ = directive.send_replace(reply),
                Delivery::Pending | Delivery::Failed => {}
            }
            sleep(interval).await;
        }
    }

    /// Shows the progress of all hosts, and stops them at silence, at the target or at the timeout.
    async fn coordinate_hosts(&self, backlog: Option<&StartingPoint>) -> anyhow::Result<()> {
        let (hosts, options, live_count) = (&self.share.hosts, self.options, self.share.summary.live_invoice_count);
        let (schedule_end, timeout) = (self.get_schedule_end(), Duration::from_secs(options.timeout_seconds.into()));
        let mut live_target = options.target_percent.filter(|_| live_count > 0).map(LiveTarget::new);
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let heartbeats = self.exchange.read_messages::<Heartbeat>(HEARTBEAT_STEP)?;
            let is_complete = hosts.list_remaining().iter().all(|host| heartbeats.contains_key(host));
            let heartbeats = heartbeats
                .into_iter()
                .map(|(host, heartbeat)| if hosts.is_lost(host) { heartbeat.mark_lost() } else { heartbeat });
            let Some(total) = heartbeats.reduce(Heartbeat::merge) else { continue };
            let lifted_amount = Amount(total.sample.lifted_amount.0 / 2);
            let (percent, is_target_reached) = match &mut live_target {
                Some(target) if is_complete && total.is_answered => {
                    let step = target.choose_step(lifted_amount);
                    if let Step::TakeSnapshot(index) = step
                        && let Some(point) = self.request_snapshot(index).await?
                    {
                        target.add_snapshot(point);
                    }
                    (target.estimate_percent(lifted_amount), step == Step::Stop)
                }
                _ => {
                    let percent = backlog.map(|point| point.compute_score(lifted_amount));
                    (percent, options.target_percent.is_some() && percent >= options.target_percent)
                }
            };
            self.show_progress(&total, lifted_amount, percent);

            let is_done = is_complete && total.done_at.is_some();
            let is_silent = is_done && total.is_silent();
            let deadline = get_run_deadline(schedule_end, total.done_at.unwrap_or(schedule_end), timeout);
            if is_silent || (is_done && is_target_reached) || read_wall_clock() > deadline {
                self.exchange.publish_replies(HEARTBEAT_STEP, [Directive::Stop { is_silent }]);
                return Ok(());
            }
        }
    }

    /// Asks the hosts for their balances, and returns them with their optimum once all have answered.
    async fn request_snapshot(&self, index: usize) -> anyhow::Result<Option<StartingPoint>> {
        self.exchange.publish_replies(HEARTBEAT_STEP, [Directive::SendSnapshot(index)]);
        let snapshots = self.exchange.read_messages(&get_snapshot_step(index))?;
        if !self.exchange.hosts.list_remaining().iter().all(|host| snapshots.contains_key(host)) {
            return Ok(None);
        }
        StartingPoint::from_snapshots(&self.network.workload, snapshots.into_values().collect(), None).await.map(Some)
    }

    /// Returns when the last live invoice is sent and the last fault has ended.
    fn get_schedule_end(&self) -> Time {
        let fault_ends = self.share.workload.faults.iter().map(|fault| fault.get_period(self.start)[1]);
        fault_ends.fold(self.start + Duration::from_millis(self.share.last_send_ms), Time::max)
    }

    fn show_progress(&self, total: &Heartbeat, lifted_amount: Amount, percent: Option<f64>) {
        let Heartbeat { answer_count, busy_node_count, sample: HostSample { message_count, .. }, .. } = *total;
        let live_count = self.share.summary.live_invoice_count;
        let state = match percent {
            Some(percent) => format!("{percent:.2}% of the optimum"),
            None => format!("{answer_count} of {live_count} live invoices"),
        };
        let lost_count = self.share.hosts.lost_hosts.borrow().len();
        let state = if lost_count > 0 { format!("{state}, {lost_count} hosts lost") } else { state };
        let seconds = (read_wall_clock() - self.start).as_secs_f64();
        self.exchange.progress.update(
            percent.unwrap_or(100.0 * answer_count as f64 / live_count as f64),
            format!("{seconds:.0} s: {state}, {lifted_amount} cancelled, {message_count} messages, {busy_node_count} nodes busy"),
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silence_needs_polls_after_the_last_invoice_and_waits_longer_for_timers() {
        for (done_seconds, poll_seconds, is_idle, expected) in
            [(0, 2, true, true), (9, 8, true, false), (0, 338, false, false), (0, 345, false, true)]
        {
            let heartbeat = Heartbeat {
                sample: HostSample::default(),
                poll_time: Time(poll_seconds * 1_000_000),
                busy_node_count: 0,
                is_idle,
                answer_count: 0,
                is_answered: true,
                done_at: Some(Time(done_seconds * 1_000_000)),
            };
            assert_eq!(heartbeat.is_silent(), expected);
        }
    }
}
