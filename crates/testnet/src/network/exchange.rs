//! Barriers and data exchange between the hosts of a test network.
//!
//! Host 0, the *coordinator*, serves a mailbox over HTTP. In each named step, every host stores one message there and
//! fetches one reply. Requests are idempotent and are repeated until they succeed, so a step outlasts a partition.

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{Method, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sinbrook_protocol::wire::{decode, encode};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::client::HttpClient;
use super::{Hosts, wait_for_signal};

/// A host that fails sends its error in this step, and the coordinator replies to every host with it.
const ABORT_STEP: &str = "abort";
const EXIT_STEP: &str = "exit";
const LONG_POLL_DURATION: Duration = Duration::from_secs(10);
const SHORT_TIMEOUT: Duration = Duration::from_secs(5);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// How long a host waits for an unreachable coordinator, and the coordinator for the slowest host.
const HOST_TIMEOUT: Duration = Duration::from_secs(900);
const MAX_MESSAGE_BYTES: usize = 1 << 30;

struct Mailbox {
    fingerprint: u64,
    host_count: usize,
    /// The latest message by step and host.
    messages: watch::Sender<HashMap<String, BTreeMap<usize, Bytes>>>,
    /// The replies by step: one for each host, or one for all.
    replies: watch::Sender<HashMap<String, Vec<Bytes>>>,
}

impl Mailbox {
    fn store_message(&self, step: &str, host: usize, message: Bytes) {
        if step == ABORT_STEP && self.find_reply(step, host).is_none() {
            self.store_replies(step, vec![message.clone()]);
        }
        self.messages.send_modify(|messages| _ = messages.entry(step.into()).or_default().insert(host, message));
    }

    fn store_replies(&self, step: &str, step_replies: Vec<Bytes>) {
        self.replies.send_modify(|replies| _ = replies.insert(step.into(), step_replies));
    }

    fn find_reply(&self, step: &str, host: usize) -> Option<Bytes> {
        self.replies.borrow().get(step).and_then(|replies| replies.get(host).or(replies.first()).cloned())
    }

    /// Stores `message` if there is one, and otherwise waits for the reply. Returns the reply if there is one.
    async fn exchange_message(&self, step: &str, host: usize, message: Option<Bytes>) -> Option<Bytes> {
        if let Some(message) = message {
            self.store_message(step, host, message);
        } else {
            let mut receiver = self.replies.subscribe();
            _ = timeout(LONG_POLL_DURATION, receiver.wait_for(|replies| replies.contains_key(step))).await;
        }
        self.find_reply(step, host)
    }

    async fn wait_for_messages(&self, step: &str, duration: Duration) {
        let mut receiver = self.messages.subscribe();
        let count_messages = |messages: &HashMap<_, BTreeMap<_, _>>| messages.get(step).map_or(0, BTreeMap::len);
        _ = timeout(duration, receiver.wait_for(|messages| count_messages(messages) == self.host_count)).await;
    }

    async fn handle_request(
        State(mailbox): State<Arc<Self>>,
        method: Method,
        Path((fingerprint, host, step)): Path<(u64, usize, String)>,
        body: Bytes,
    ) -> (StatusCode, Bytes) {
        if fingerprint != mailbox.fingerprint || host >= mailbox.host_count {
            return (StatusCode::CONFLICT, Bytes::new());
        }
        let reply = mailbox.exchange_message(&step, host, (method == Method::PUT).then_some(body)).await;
        reply.map_or((StatusCode::ACCEPTED, Bytes::new()), |reply| (StatusCode::OK, reply))
    }
}

enum Role {
    Coordinator(Arc<Mailbox>),
    Worker(Box<HttpClient>),
}

/// The outcome of one request to the mailbox.
pub enum Delivery<T> {
    /// The coordinator is unreachable.
    Failed,
    /// The step has no reply yet.
    Pending,
    /// The reply.
    Replied(T),
}

/// This host's access to the mailbox.
pub struct Exchange {
    /// The hosts.
    pub hosts: Hosts,
    role: Role,
}

impl Exchange {
    /// Serves or addresses the mailbox on `port` of host 0. Hosts cooperate only if their `fingerprint` is equal.
    pub async fn open(hosts: Hosts, port: u16, fingerprint: u64) -> anyhow::Result<Self> {
        if hosts.index > 0 {
            let url = format!("http://{}:{port}/{fingerprint}/{}/", hosts.get_name(0), hosts.index);
            return Ok(Self { hosts, role: Role::Worker(Box::new(HttpClient::new(url, Vec::new()))) });
        }
        let (messages, replies) = Default::default();
        let mailbox = Arc::new(Mailbox { fingerprint, host_count: hosts.get_count(), messages, replies });
        if hosts.get_count() > 1 {
            let address = SocketAddr::new(hosts.get_listen_ip(), port);
            let listener =
                tokio::net::TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
            let handlers = axum::routing::get(Mailbox::handle_request).put(Mailbox::handle_request);
            let router = axum::Router::new().route("/{fingerprint}/{host}/{step}", handlers);
            let router = router.layer(DefaultBodyLimit::max(MAX_MESSAGE_BYTES)).with_state(mailbox.clone());
            tokio::spawn(axum::serve(listener, router).into_future());
        }
        Ok(Self { hosts, role: Role::Coordinator(mailbox) })
    }

    /// Runs this host's `work` until it ends, a signal arrives or another host fails. A failure ends every host's work.
    pub async fn supervise_work<T>(&self, work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        let result = tokio::select! {
            result = work => result,
            result = wait_for_signal() => result.and(Err(anyhow!("interrupted by a signal"))),
            message = self.receive_reply::<String>(ABORT_STEP) => message.and_then(|message| Err(anyhow!(message))),
        };
        if let Err(error) = &result {
            _ = self.try_send::<String>(ABORT_STEP, &format!("host {}: {error:#}", self.hosts.index)).await;
        }
        // The coordinator stays until the others have their last reply.
        _ = self.try_send::<()>(EXIT_STEP, &()).await;
        if let Role::Coordinator(mailbox) = &self.role {
            mailbox.wait_for_messages(EXIT_STEP, if result.is_ok() { 6 * SHORT_TIMEOUT } else { SHORT_TIMEOUT }).await;
        }
        result
    }

    /// Returns when every host has reached `step`.
    pub async fn wait_at_barrier(&self, step: &str) -> anyhow::Result<()> {
        if self.gather_messages(step, &()).await?.is_some() {
            self.publish_replies(step, &[()]);
        }
        self.receive_reply(step).await
    }

    /// Sends `message`. The coordinator waits for every host's message, and is the only one to get them.
    pub async fn gather_messages<T: Serialize + DeserializeOwned>(
        &self,
        step: &str,
        message: &T,
    ) -> anyhow::Result<Option<Vec<T>>> {
        self.send_message(step, message).await?;
        let Role::Coordinator(mailbox) = &self.role else {
            return Ok(None);
        };
        mailbox.wait_for_messages(step, HOST_TIMEOUT).await;
        let messages = self.read_messages(step)?;
        let missing_hosts: Vec<_> = (0..mailbox.host_count).filter(|host| !messages.contains_key(host)).collect();
        ensure!(
            missing_hosts.is_empty(),
            "hosts {missing_hosts:?} did not reach the step {step:?} in {HOST_TIMEOUT:?}"
        );
        mailbox.messages.send_modify(|messages| _ = messages.remove(step));
        Ok(Some(messages.into_values().collect()))
    }

    /// Stores `message` at the coordinator.
    pub async fn send_message(&self, step: &str, message: &impl Serialize) -> anyhow::Result<()> {
        let body = Bytes::from(encode(message));
        while let Delivery::Failed = self.request_mailbox(step, Some(body.clone()), TRANSFER_TIMEOUT).await? {
            sleep(RETRY_INTERVAL).await;
        }
        Ok(())
    }

    /// Makes one attempt to store `message`, and returns the step's current reply.
    pub async fn try_send<R: DeserializeOwned>(
        &self,
        step: &str,
        message: &impl Serialize,
    ) -> anyhow::Result<Delivery<R>> {
        Ok(match self.request_mailbox(step, Some(encode(message).into()), SHORT_TIMEOUT).await? {
            Delivery::Failed => Delivery::Failed,
            Delivery::Pending => Delivery::Pending,
            Delivery::Replied(reply) => Delivery::Replied(decode(&reply)?),
        })
    }

    /// Waits for this host's reply in `step`.
    pub async fn receive_reply<R: DeserializeOwned>(&self, step: &str) -> anyhow::Result<R> {
        let mut last_contact = Instant::now();
        loop {
            match self.request_mailbox(step, None, 3 * LONG_POLL_DURATION).await? {
                Delivery::Replied(reply) => return Ok(decode(&reply)?),
                Delivery::Pending => last_contact = Instant::now(),
                Delivery::Failed if last_contact.elapsed() < HOST_TIMEOUT => sleep(RETRY_INTERVAL).await,
                Delivery::Failed => bail!("host 0 ({}) did not answer for {HOST_TIMEOUT:?}", self.hosts.get_name(0)),
            }
        }
    }

    /// On the coordinator, sets the `replies` of `step`: one for each host, or one for all.
    pub fn publish_replies(&self, step: &str, replies: &[impl Serialize]) {
        if let Role::Coordinator(mailbox) = &self.role {
            mailbox.store_replies(step, replies.iter().map(|reply| encode(reply).into()).collect());
        }
    }

    /// On the coordinator, returns the latest message of each host that has sent one in `step`.
    pub fn read_messages<T: DeserializeOwned>(&self, step: &str) -> anyhow::Result<BTreeMap<usize, T>> {
        let Role::Coordinator(mailbox) = &self.role else {
            return Ok(BTreeMap::new());
        };
        let messages = mailbox.messages.borrow();
        messages.get(step).into_iter().flatten().map(|(&host, message)| Ok((host, decode(message)?))).collect()
    }

    async fn request_mailbox(
        &self,
        step: &str,
        message: Option<Bytes>,
        timeout: Duration,
    ) -> anyhow::Result<Delivery<Bytes>> {
        let client = match &self.role {
            Role::Worker(client) => client,
            Role::Coordinator(mailbox) => {
                let reply = mailbox.exchange_message(step, 0, message).await;
                return Ok(reply.map_or(Delivery::Pending, Delivery::Replied));
            }
        };
        let method = if message.is_some() { Method::PUT } else { Method::GET };
        match client.send(method, step, message.unwrap_or_default(), timeout).await {
            Ok((StatusCode::OK, reply)) => Ok(Delivery::Replied(reply)),
            Ok((StatusCode::ACCEPTED, _)) => Ok(Delivery::Pending),
            Ok((StatusCode::CONFLICT, _)) => bail!("host 0 has another workload or number of hosts"),
            Ok((status, _)) => bail!("host 0 answered {status} in the step {step:?}"),
            Err(_) => Ok(Delivery::Failed),
        }
    }
}
