//! How other threads use the engine.

use std::sync::mpsc::Sender;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use mio::Waker;
use sinbrook_protocol::ledger::{Document, KeyPolicy, Submission};
use sinbrook_protocol::node::{DocumentState, DuplicateProof, InstanceId, SubmitError};
use sinbrook_protocol::storage::Record;
use sinbrook_protocol::{LinkId, Node, PublicKey, Time, TrustlineId};
use tokio::sync::{oneshot, watch};

use super::authors::{get_author, record_author};
use super::{Clock, Command, CommitSignals, Engine, ThreadPriority, Timing};
use crate::settings_store::SettingsStore;
use crate::transport::{Call, Connection, DialTarget, ForwardError};

/// How long the answer to a decision waits for a holder that is connected but silent.
const DECISION_TIMEOUT: Duration = Duration::from_secs(1);

/// The core's answer to one document.
pub type SubmitResult = Result<DocumentState, SubmitError>;

/// Runs calls on the engine thread, in order. A closure delays every link while it runs, so it must not block.
///
/// Once the engine has stopped, calls never complete: the process is about to exit.
#[derive(Clone)]
pub struct EngineHandle {
    pub(super) commands: Sender<Command>,
    pub(super) waker: Arc<Waker>,
    pub(super) clock: Clock,
    pub(super) priority: Arc<OnceLock<ThreadPriority>>,
    pub(super) commit_signals: CommitSignals,
}

impl EngineHandle {
    /// Returns the result of `inspect`, once everything that it could see is durable at this end.
    pub async fn read<T: Send + 'static>(&self, inspect: impl FnOnce(&Node) -> T + Send + 'static) -> T {
        self.call_before_barrier(false, |engine| inspect(&engine.node)).await
    }

    /// Returns the result of `inspect` at once. It may rest on unwritten state, so users must not see it.
    pub async fn read_uncommitted<T: Send + 'static>(&self, inspect: impl FnOnce(&Node) -> T + Send + 'static) -> T {
        self.call_engine(|engine| inspect(&engine.node)).await
    }

    /// Runs `change`, dials the trustlines that it added, and returns its result once the change is durable.
    pub async fn update<T: Send + 'static>(&self, change: impl FnOnce(&mut Node) -> T + Send + 'static) -> T {
        self.call_before_barrier(false, |engine| {
            let result = change(&mut engine.node);
            engine.register_links();
            result
        })
        .await
    }

    /// Runs `change`, which adds no trustline, and returns once it is durable.
    pub(crate) async fn write<T: Send + 'static>(&self, change: impl FnOnce(&mut Node) -> T + Send + 'static) -> T {
        self.call_before_barrier(false, |engine| change(&mut engine.node)).await
    }

    /// Stores `record` no later than any change that is requested after this call, and before the next read returns.
    /// It leaves the engine asleep until that call, or until [`Self::wake_engine`].
    pub fn write_ahead(&self, record: Record) {
        self.commands.send(Box::new(|engine| engine.node.write_visible_record(record))).ok();
    }

    /// Makes the engine take the records of [`Self::write_ahead`].
    pub fn wake_engine(&self) {
        self.send_command(|_| ());
    }

    /// Returns once the connected holders have the durable settings and outbox, or after [`DECISION_TIMEOUT`].
    pub async fn store_decisions(&self) {
        self.upload_record(false, DECISION_TIMEOUT).await;
    }

    /// Returns once they have those, and with `includes_logs` the entries, or after `timeout`.
    pub async fn upload_record(&self, includes_logs: bool, timeout: Duration) {
        let (sender, barrier) = oneshot::channel();
        self.send_command(move |engine| {
            let request = engine.requests.add_barrier(sender);
            engine.node.submit_upload_barrier(request, includes_logs, engine.clock.read_time() + timeout);
        });
        wait_for_reply(barrier).await;
    }

    /// Puts the write-offs and the decisions about keys in `local_settings` into effect.
    pub async fn apply_restrictions(&self, local_settings: Arc<SettingsStore>) {
        self.call_engine(move |engine| {
            local_settings.get().apply_restrictions(&mut engine.node, engine.clock.read_time())
        })
        .await;
    }

    /// Returns once a [`Reader`](sinbrook_store::database::Reader) sees everything that the node shows now.
    pub async fn flush(&self) {
        self.call_before_barrier(true, |_| ()).await;
    }

    /// Issues the documents that `build` derives from the node, before anything else changes it. Returns one result
    /// for each item of `build`.
    pub async fn submit_with<E: From<SubmitError> + Send + 'static>(
        &self,
        build: impl FnOnce(&Node) -> Vec<Result<(LinkId, Document), E>> + Send + 'static,
    ) -> Vec<Result<DocumentState, E>> {
        self.submit_with_timing(build).await.0
    }

    /// Does the same as [`EngineHandle::submit_with`], and also returns where a single document has waited.
    pub async fn submit_with_timing<D: Into<Submission>, E: From<SubmitError> + Send + 'static>(
        &self,
        build: impl FnOnce(&Node) -> Vec<Result<(LinkId, D), E>> + Send + 'static,
    ) -> (Vec<Result<DocumentState, E>>, Option<Timing>) {
        let (submitted_at, author) = (Instant::now(), get_author());
        let _boost = self.priority.get().map(ThreadPriority::start_boost);
        let (check_sender, checks) = oneshot::channel::<Vec<_>>();
        let (result_sender, results) = oneshot::channel();
        self.send_command(move |engine| {
            let mut documents = Vec::new();
            let items = build(&engine.node).into_iter();
            check_sender.send(items.map(|item| item.map(|document| documents.push(document))).collect()).ok();
            let now = engine.clock.read_time();
            let origin = if let [(link, _)] = documents[..] { Some((link, submitted_at)) } else { None };
            let requests = engine.requests.add_submission(documents.len(), origin, result_sender);
            for (request, (link, document)) in requests.zip(documents) {
                let submission: Submission = document.into();
                author.iter().for_each(|author| record_author(&mut engine.node, author, link, &submission.document));
                engine.node.submit_document(now, request, link, submission);
            }
        });
        // Waiting for the later message first saves a wakeup.
        let (results, timing) = wait_for_reply(results).await;
        let mut results = results.into_iter();
        let mut take_result = || results.next().expect("each document has a result").map_err(E::from);
        (wait_for_reply(checks).await.into_iter().map(|check| check.and_then(|()| take_result())).collect(), timing)
    }

    /// Switches clearing for this run, unless the node is about to stop.
    pub async fn set_clearing(&self, is_enabled: bool) {
        self.call_engine(move |engine| {
            engine.node.set_clearing(engine.clock.read_time(), is_enabled && !engine.is_draining)
        })
        .await;
    }

    /// Returns a receiver that changes after each commit.
    pub fn watch_commits(&self) -> watch::Receiver<()> {
        self.commit_signals.all.subscribe()
    }

    /// Returns a receiver that changes after each commit that the books should follow soon.
    pub fn watch_bookings(&self) -> watch::Receiver<()> {
        self.commit_signals.bookings.subscribe()
    }

    /// Returns the protocol clock.
    pub fn read_time(&self) -> Time {
        self.clock.read_time()
    }

    /// Returns the result of `change`, which stores nothing, without waiting for the disk.
    pub(crate) async fn call_node<T: Send + 'static>(&self, change: impl FnOnce(&mut Node) -> T + Send + 'static) -> T {
        self.call_engine(|engine| change(&mut engine.node)).await
    }

    /// Makes the engine stop without another frame or write, if `proof` shows that this process is a duplicate.
    pub(crate) fn stop_if_duplicate(&self, proof: DuplicateProof) {
        self.send_command(move |engine| engine.is_duplicate |= engine.node.is_duplicate(&proof));
    }

    /// Sets the policy for the peer of trustline `id`. `read_policy` runs on the engine's thread, so that the last of
    /// two concurrent changes prevails.
    pub(crate) async fn set_key_policy(
        &self,
        id: TrustlineId,
        read_policy: impl FnOnce() -> KeyPolicy + Send + 'static,
    ) {
        self.call_engine(move |engine| engine.set_key_policy(id, read_policy())).await;
    }

    /// Hands over an admitted connection.
    pub(crate) fn attach_connection(
        &self,
        link: LinkId,
        signing_key: PublicKey,
        instance: InstanceId,
        connection: Box<Connection>,
    ) {
        self.send_command(move |engine| engine.attach_connection(link, signing_key, instance, connection));
    }

    /// Returns where to dial `link`. After `None` the caller must stop dialing: the engine asks again when needed.
    pub(crate) async fn get_dial_target(&self, link: LinkId) -> Option<DialTarget> {
        self.call_engine(move |engine| engine.take_dial_target(link)).await
    }

    /// Tells every connected peer how it can reach this node.
    pub(crate) fn send_announcements(&self) {
        self.send_command(|engine| engine.node.iter_links().for_each(|link| engine.send_announcement(link)));
    }

    /// Records that a dial of `link` reached the peer at `address`, but that the rest of its handshake failed.
    pub(crate) fn record_failed_handshake(&self, link: LinkId, address: String, is_timeout: bool) {
        self.send_command(move |engine| {
            let now = engine.clock.read_time();
            engine.links.get_dial_state(link).record_failure(now, address, is_timeout);
        });
    }

    /// As a relay, sends `call` if `target_key` is a connected partner.
    pub(crate) async fn send_call(&self, target_key: PublicKey, call: Call) -> Result<(), ForwardError> {
        self.call_engine(move |engine| engine.send_call(target_key, call)).await
    }

    /// As a relay, tells `partner_keys` that their sessions are about to end.
    pub(crate) fn send_relay_shutdown(&self, partner_keys: Vec<PublicKey>) {
        self.send_command(|engine| partner_keys.into_iter().for_each(|key| engine.send_relay_shutdown(key)));
    }

    /// Stops or resumes all reads and writes of established connections.
    pub(crate) fn set_isolated(&self, is_isolated: bool) {
        self.send_command(move |engine| engine.links.set_isolated(is_isolated));
    }

    /// Ends clearing for this run, and returns once the recent lifts have finished.
    pub async fn drain_lifts(&self) {
        let (sender, barrier) = oneshot::channel();
        self.send_command(|engine| {
            tracing::debug!("clearing has ended");
            engine.is_draining = true;
            engine.node.start_shutdown(engine.clock.read_time(), engine.requests.add_barrier(sender));
        });
        wait_for_reply(barrier).await;
    }

    /// Stores everything, and makes the engine stop.
    pub async fn shut_down(&self) {
        self.flush().await;
        self.send_command(|engine| engine.is_stopping = true);
    }

    fn send_command(&self, command: impl FnOnce(&mut Engine) + Send + 'static) {
        if self.commands.send(Box::new(command)).is_ok() {
            self.waker.wake().expect("an eventfd accepts a write");
        }
    }

    async fn call_engine<T: Send + 'static>(&self, function: impl FnOnce(&mut Engine) -> T + Send + 'static) -> T {
        let (sender, result) = oneshot::channel();
        self.send_command(|engine| drop(sender.send(function(engine))));
        wait_for_reply(result).await
    }

    async fn call_before_barrier<T: Send + 'static>(
        &self,
        is_flush: bool,
        function: impl FnOnce(&mut Engine) -> T + Send + 'static,
    ) -> T {
        let (result_sender, result) = oneshot::channel();
        let (barrier_sender, barrier) = oneshot::channel();
        self.send_command(move |engine| {
            result_sender.send(function(engine)).ok();
            engine.node.submit_barrier(engine.requests.add_barrier(barrier_sender), is_flush);
        });
        wait_for_reply(barrier).await;
        wait_for_reply(result).await
    }
}

async fn wait_for_reply<T>(receiver: oneshot::Receiver<T>) -> T {
    match receiver.await {
        Ok(value) => value,
        Err(_) => std::future::pending().await,
    }
}
