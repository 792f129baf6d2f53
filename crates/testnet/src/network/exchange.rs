//! Barriers and data exchange between the hosts of a test network.
//!
//! Host 0, the *coordinator*, decides which hosts are lost, and no step waits for those. Each host serves a
//! [`Mailbox`]. Requests are repeated until they succeed, so a step outlasts a partition.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use axum::body::Bytes;
use axum::http::StatusCode;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sinbrook_protocol::wire::{decode, encode};
use sinbrook_simulator::progress::{LINE_INTERVAL, Progress};
use tokio::time::{Instant, sleep, timeout};

use super::mailbox::{FETCH_TIMEOUT, Mailbox, Response};
use super::{Hosts, NetworkOptions, Share, wait_for_signal};

/// The coordinator replies in this step with the error that ends the work of all hosts.
const ABORT_STEP: &str = "abort";
/// A host that fails sends its error in this step.
const FAILURE_STEP: &str = "failure";
const INTERRUPT_STEP: &str = "interrupt";
const EXIT_STEP: &str = "exit";
const PROBE_STEP: &str = "probe";
const MAX_SHOWN_HOST_COUNT: usize = 10;
const SHORT_TIMEOUT: Duration = Duration::from_secs(5);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a host waits for an unreachable coordinator, and the coordinator for the slowest host that is not lost.
const STEP_TIMEOUT: Duration = Duration::from_secs(1800);
/// The work continues without one host in this many, rounded up.
const HOSTS_PER_TOLERATED_LOSS: usize = 20;

/// The outcome of one request to a mailbox.
pub enum Delivery<T> {
    /// The host is unreachable.
    Failed,
    /// The step has no reply yet.
    Pending,
    /// The reply.
    Replied(T),
}

/// This host's access to the mailboxes.
pub struct Exchange {
    /// The hosts.
    pub hosts: Arc<Hosts>,
    /// The progress of this host.
    pub progress: Progress,
    mailbox: Arc<Mailbox>,
}

impl Exchange {
    /// Serves this host's mailbox. Hosts cooperate only if they have a share of the same workload.
    pub async fn open(share: &Share, options: &NetworkOptions, progress: Progress) -> anyhow::Result<Self> {
        let hosts = share.hosts.clone();
        let mailbox = Arc::new(Mailbox::new(hosts.clone(), share.fingerprint, options.host_timeout_seconds));
        if hosts.get_count() > 1 {
            mailbox.start_server(SocketAddr::new(hosts.get_listen_ip(), hosts.get_mailbox_port(hosts.index))).await?;
        }
        Ok(Self { hosts, progress, mailbox })
    }

    /// Returns the value of `--host-timeout-seconds`.
    pub fn get_host_timeout(&self) -> Duration {
        Duration::from_secs(self.mailbox.host_timeout_seconds.into())
    }

    /// Runs this host's `work` until it ends, a signal arrives at any host, or too many hosts are lost.
    ///
    /// A host whose `work` fails counts as lost.
    pub async fn supervise_work<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        let result = tokio::select! {
            result = work => result,
            result = wait_for_signal() => {
                _ = self.try_send::<()>(INTERRUPT_STEP, &()).await;
                result.and(Err(anyhow!("interrupted by a signal")))
            }
            // This long poll also shows the coordinator that this host is alive.
            message = self.fetch_reply::<String>(0, ABORT_STEP) => message.and_then(|message| Err(anyhow!(message.unwrap_or_default()))),
            Err(error) = self.watch_hosts(), if self.hosts.index == 0 => Err(error),
        };
        if let Err(error) = &result {
            self.publish_replies(ABORT_STEP, [format!("host {}: {error:#}", self.hosts.index)]);
            _ = self.try_send::<()>(FAILURE_STEP, &format!("{error:#}")).await;
        }
        // The coordinator stays until the others have their last reply.
        _ = self.try_send::<()>(EXIT_STEP, &()).await;
        if self.hosts.index == 0 {
            let duration = if result.is_ok() { FETCH_TIMEOUT } else { SHORT_TIMEOUT };
            _ = timeout(duration, self.mailbox.wait_for_messages(EXIT_STEP)).await;
        }
        result
    }

    /// Marks silent and failed hosts as lost. Returns only if they are too many, or a host was interrupted.
    async fn watch_hosts(&self) -> anyhow::Result<()> {
        loop {
            let silent_hosts = self.mailbox.poll_silent_hosts().await.into_iter().map(|host| (host, None));
            if let Some((host, ())) = self.read_messages(INTERRUPT_STEP)?.pop_first() {
                bail!("host {host} was interrupted by a signal");
            }
            let failed_hosts = self.read_messages(FAILURE_STEP)?.into_iter().map(|(host, error)| (host, Some(error)));
            let mut lost_hosts = self.hosts.lost_hosts.borrow().clone();
            lost_hosts.extend(silent_hosts.chain(failed_hosts));
            let max_count = self.hosts.get_count().div_ceil(HOSTS_PER_TOLERATED_LOSS);
            let first_error =
                lost_hosts.values().flatten().next().map_or("no request within --host-timeout-seconds", String::as_str);
            ensure!(lost_hosts.len() <= max_count, "hosts {:?} are lost: {first_error}", lost_hosts.keys());
            for host in lost_hosts.keys().filter(|&&host| !self.hosts.is_lost(host)) {
                self.progress.print_line(&format!("host {host} ({}) is lost", self.hosts.get_name(*host)));
            }
            self.hosts.lost_hosts.send_replace(lost_hosts);
        }
    }

    /// Returns when every host has reached `step`.
    pub async fn wait_at_barrier(&self, step: &str) -> anyhow::Result<()> {
        self.reduce_messages(step, &(), |(), ()| ()).await
    }

    /// Sends `message`, and returns the result of `merge` over the messages of all hosts that are not lost.
    pub async fn reduce_messages<T: Serialize + DeserializeOwned>(
        &self,
        step: &str,
        message: &T,
        merge: impl FnMut(T, T) -> T,
    ) -> anyhow::Result<T> {
        if let Some(messages) = self.gather_messages(step, message).await? {
            self.publish_replies(step, messages.into_iter().reduce(merge));
        }
        self.receive_reply(step).await
    }

    /// Sends `message`. The coordinator waits for that of every host that is not lost, and is the only one to get them.
    pub async fn gather_messages<T: Serialize + DeserializeOwned>(
        &self,
        step: &str,
        message: &T,
    ) -> anyhow::Result<Option<Vec<T>>> {
        self.send_message(step, message).await?;
        if self.hosts.index > 0 {
            return Ok(None);
        }
        let wait = self.show_wait(step, || self.mailbox.list_missing_hosts(step), self.mailbox.wait_for_messages(step));
        timeout(STEP_TIMEOUT, wait).await.with_context(|| {
            format!(
                "hosts {:?} did not reach the step {step:?} in {STEP_TIMEOUT:?}",
                self.mailbox.list_missing_hosts(step)
            )
        })?;
        let messages = self.read_messages(step)?;
        self.mailbox.messages.send_modify(|messages| _ = messages.remove(step));
        Ok(Some(messages.into_values().collect()))
    }

    /// Awaits `future`, and meanwhile prints the hosts that `list_hosts` returns.
    pub async fn show_wait<F: Future>(&self, step: &str, list_hosts: impl Fn() -> Vec<usize>, future: F) -> F::Output {
        let mut future = std::pin::pin!(future);
        loop {
            match timeout(LINE_INTERVAL, &mut future).await {
                Ok(output) => return output,
                Err(_) => self.progress.print_line(&format!("step {step:?} waits for {}", format_hosts(&list_hosts()))),
            }
        }
    }

    /// Returns whether `host` answers a direct request.
    pub async fn probe_host(&self, host: usize) -> bool {
        let route = [self.hosts.index, host, host];
        self.mailbox.send_request(route, PROBE_STEP, Some(Bytes::new()), SHORT_TIMEOUT).await.0 == StatusCode::OK
    }

    /// Stores `message` at the coordinator.
    pub async fn send_message(&self, step: &str, message: &impl Serialize) -> anyhow::Result<()> {
        let body = Bytes::from(encode(message));
        while self.request_mailbox([0, 0], step, Some(body.clone()), TRANSFER_TIMEOUT).await?.is_none() {
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    /// Makes one attempt to store `message` at the coordinator, and returns the step's current reply.
    pub async fn try_send<R: DeserializeOwned>(
        &self,
        step: &str,
        message: &impl Serialize,
    ) -> anyhow::Result<Delivery<R>> {
        Delivery::from_response(self.request_mailbox([0, 0], step, Some(encode(message).into()), SHORT_TIMEOUT).await?)
    }

    /// Waits for the coordinator's reply to this host in `step`.
    pub async fn receive_reply<R: DeserializeOwned>(&self, step: &str) -> anyhow::Result<R> {
        self.show_wait(step, || vec![0], self.fetch_reply(0, step)).await?.context("host 0 is lost")
    }

    /// Waits for the reply of `host` to this host in `step`. Returns `None` if `host` is lost first.
    ///
    /// Every second attempt passes through the coordinator, which reaches every host that is not lost.
    pub async fn fetch_reply<R: DeserializeOwned>(&self, host: usize, step: &str) -> anyhow::Result<Option<R>> {
        let (mut last_contact, mut next_hop) = (Instant::now(), host);
        while !self.hosts.is_lost(host) {
            match Delivery::from_response(self.request_mailbox([next_hop, host], step, None, FETCH_TIMEOUT).await?)? {
                Delivery::Replied(reply) => return Ok(Some(reply)),
                Delivery::Pending => last_contact = Instant::now(),
                Delivery::Failed if last_contact.elapsed() < STEP_TIMEOUT => {
                    next_hop = if next_hop == host { 0 } else { host };
                    sleep(RETRY_INTERVAL).await;
                }
                Delivery::Failed => {
                    bail!("host {host} ({}) did not answer for {STEP_TIMEOUT:?}", self.hosts.get_name(host))
                }
            }
        }
        Ok(None)
    }

    /// Sets this host's `replies` in `step`: one for each host, or one for all.
    pub fn publish_replies(&self, step: &str, replies: impl IntoIterator<Item: Serialize>) {
        let step_replies = replies.into_iter().map(|reply| encode(&reply)).collect();
        self.mailbox.replies.send_modify(|replies| _ = replies.insert(step.into(), step_replies));
    }

    /// On the coordinator, returns the latest message of each host that has sent one in `step`.
    pub fn read_messages<T: DeserializeOwned>(&self, step: &str) -> anyhow::Result<BTreeMap<usize, T>> {
        let messages = self.mailbox.messages.borrow();
        messages.get(step).into_iter().flatten().map(|(&host, message)| Ok((host, decode(message)?))).collect()
    }

    /// Sends one request to the mailbox of `host` through `next_hop`. Returns `None` if either is unreachable.
    async fn request_mailbox(
        &self,
        [next_hop, host]: [usize; 2],
        step: &str,
        message: Option<Bytes>,
        timeout: Duration,
    ) -> anyhow::Result<Option<Response>> {
        let Self { hosts, mailbox, .. } = self;
        if host == hosts.index {
            return Ok(Some(mailbox.exchange_message(step, host, message).await));
        }
        let response: Response = match mailbox.send_request([hosts.index, next_hop, host], step, message, timeout).await
        {
            (StatusCode::OK, body) => decode(&body)?,
            (StatusCode::BAD_GATEWAY, _) => return Ok(None),
            (StatusCode::CONFLICT, _) => bail!("host {host} has another workload or number of hosts"),
            (status, _) => bail!("host {host} answered {status} in the step {step:?}"),
        };
        hosts.lost_hosts.send_modify(|lost_hosts| lost_hosts.extend(response.lost_hosts.clone()));
        ensure!(
            !hosts.is_lost(hosts.index),
            "the run continues without this host, after a failure or --host-timeout-seconds without contact"
        );
        Ok(Some(response))
    }
}

/// Names the first of `hosts`, and counts the others.
pub fn format_hosts(hosts: &[usize]) -> String {
    match hosts.split_at(hosts.len().min(MAX_SHOWN_HOST_COUNT)) {
        (shown, []) => format!("hosts {shown:?}"),
        (shown, others) => format!("hosts {shown:?} and {} more", others.len()),
    }
}

impl<T: DeserializeOwned> Delivery<T> {
    fn from_response(response: Option<Response>) -> anyhow::Result<Self> {
        Ok(match response {
            None => Self::Failed,
            Some(Response { reply: None, .. }) => Self::Pending,
            Some(Response { reply: Some(reply), .. }) => Self::Replied(decode(&reply)?),
        })
    }
}
