//! One local node of a test network, and the API calls that the harness makes.

use std::cell::RefCell;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::http::Method;
use serde::Serialize;
use serde::de::DeserializeOwned;
use sinbrook_client::api::{Batch, BatchResult, MAX_BATCH_ITEMS, Page, Status};
use sinbrook_protocol::PublicKey;
use sinbrook_store::config::Config;
use tokio::time::{Instant, sleep};

use super::Hosts;
use super::client::ApiClient;
use super::process::NodeProcess;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(320);
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);

/// A node on this host.
pub struct Node {
    /// The index of its firm.
    pub firm: usize,
    /// The indexes of its trustlines.
    pub trustlines: Vec<usize>,
    /// Its data directory.
    pub data_directory: PathBuf,
    /// Its settings when the network started.
    pub config: Config,
    /// Its identity.
    pub public_key: PublicKey,
    /// The firm at the other end of each of `trustlines`.
    pub(crate) peers: Vec<usize>,
    pub(crate) hosts: Arc<Hosts>,
    pub(crate) api: ApiClient,
    pub(crate) process: RefCell<NodeProcess>,
}

impl Node {
    /// Repeats `attempt` until it succeeds. Fails if the process exits by itself, or after `timeout`.
    pub(crate) async fn retry_request<T>(
        &self,
        timeout: Duration,
        mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (start, mut delay) = (Instant::now(), MIN_RETRY_DELAY);
        loop {
            let result = attempt().await;
            if result.is_ok() || start.elapsed() >= timeout {
                return result.with_context(|| format!("the node of firm {}", self.config.name));
            }
            self.process.borrow_mut().check_running()?;
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }

    pub(crate) async fn fetch_status(&self) -> anyhow::Result<Status> {
        self.api.get("/v1/status").await
    }

    /// Waits until the node answers.
    pub(crate) async fn wait_until_started(&self) -> anyhow::Result<Status> {
        self.retry_request(REQUEST_TIMEOUT, async || self.fetch_status().await).await
    }

    /// Returns the number of trustlines whose other end is not on a lost host.
    pub(crate) fn count_remaining_peers(&self) -> usize {
        self.peers.iter().filter(|&&peer| !self.hosts.is_firm_lost(peer)).count()
    }

    /// Returns the number of trustlines that are not open, not synced or have a queued document, without lost peers.
    pub(crate) fn count_unsynced_ends(&self, status: &Status) -> usize {
        let peer_count = self.count_remaining_peers();
        let unsynced_count = peer_count.saturating_sub(status.synced_count.min(status.open_count) as usize);
        match unsynced_count == 0 && peer_count == self.peers.len() {
            true => peer_count.min(status.pending_count as usize),
            false => unsynced_count,
        }
    }

    /// Switches clearing, as soon as the node answers.
    pub async fn set_clearing(&self, is_enabled: bool) -> anyhow::Result<()> {
        let body = serde_json::json!({ "enabled": is_enabled });
        let attempt = async || self.api.send(Method::PUT, "/v1/clearing", Some(&body)).await;
        let response = self.retry_request(Duration::MAX, attempt).await?;
        let (status, response) = (response.status(), String::from_utf8_lossy(response.body()));
        anyhow::ensure!(status.is_success(), "firm {} cannot switch clearing: {status}: {response}", self.config.name);
        Ok(())
    }

    /// Posts up to [`MAX_BATCH_ITEMS`] `items` to a batch endpoint.
    pub(crate) async fn post_batch<T: DeserializeOwned>(
        &self,
        path: &str,
        items: Vec<impl Serialize>,
    ) -> anyhow::Result<Vec<BatchResult<T>>> {
        let batch = Batch { items };
        let response: Batch<_> = self.api.call(Method::POST, path, Some(&batch)).await?;
        anyhow::ensure!(response.items.len() == batch.items.len(), "{path} did not answer each item");
        Ok(response.items)
    }

    /// Returns the items of all pages of the list at `path`.
    pub(crate) async fn list_items<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<Vec<T>> {
        let (mut items, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(parameter) = cursor {
            let path = format!("{path}?limit={MAX_BATCH_ITEMS}{parameter}");
            let page: Page<_> = self.retry_request(REQUEST_TIMEOUT, async || self.api.get(&path).await).await?;
            items.extend(page.items);
            cursor = page.next_cursor.map(|cursor| format!("&cursor={cursor}"));
        }
        Ok(items)
    }
}
