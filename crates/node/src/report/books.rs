//! When the books catch up: before each read, and in the background once they exist or the history is long.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use sinbrook_protocol::{Node, PublicKey};

use super::ReportError;
use super::projection::{Projection, Snapshot};
use crate::engine::EngineHandle;
use crate::store::Reader;

/// How long commits accumulate before the background task applies them.
const CATCH_UP_DELAY: Duration = Duration::from_secs(1);

/// With more lifts than this within [`CATCH_UP_DELAY`] the node is in a clearing burst, and the background task waits.
const BURST_LIFT_COUNT: u64 = 10;

/// From this length of all logs, building the books at the first read would take over 50 ms.
const LONG_HISTORY_ENTRY_COUNT: u64 = 5_000;

/// The shortest time between two checks of that length, which are all that a node without books spends on them.
const HISTORY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

/// The books of a running node.
pub(crate) struct Books {
    projection: Projection,
    data_directory: Box<Path>,
    engine: EngineHandle,
}

impl Books {
    /// Must be called on the runtime.
    pub fn new(data_directory: &Path, own_key: PublicKey, engine: EngineHandle) -> Arc<Self> {
        let projection = Projection::new(data_directory, own_key);
        let books = Arc::new(Self { projection, data_directory: data_directory.into(), engine });
        tokio::spawn(books.clone().follow_commits());
        books
    }

    /// Runs `query` on books that have everything in `ledger`. It blocks.
    pub(super) fn run_query<T>(
        &self,
        ledger: &Reader,
        query: impl FnOnce(&Snapshot) -> Result<T, ReportError>,
    ) -> Result<T, ReportError> {
        let snapshot = self.projection.catch_up(ledger)?;
        query(&snapshot).inspect_err(|error| self.projection.discard_if_damaged(error))
    }

    /// Keeps the books close to the ledger, so that a read has little to apply. It sleeps while nothing is committed.
    async fn follow_commits(self: Arc<Self>) {
        let mut commits = self.engine.watch_commits();
        while !self.projection.has_file() && self.engine.look_up(count_entries).await < LONG_HISTORY_ENTRY_COUNT {
            commits.changed().await.ok();
            tokio::time::sleep(HISTORY_CHECK_INTERVAL).await;
            commits.mark_unchanged();
        }
        commits.mark_changed();
        while commits.changed().await.is_ok() {
            self.wait_until_burst_ends().await;
            commits.mark_unchanged();
            let books = self.clone();
            let catch_up = move || books.projection.catch_up(&Reader::open(&books.data_directory)?).map(drop);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(catch_up).await {
                tracing::warn!("the books cannot catch up: {error}");
            }
        }
    }

    async fn wait_until_burst_ends(&self) {
        loop {
            let lift_count = self.count_finished_lifts().await;
            tokio::time::sleep(CATCH_UP_DELAY).await;
            if self.count_finished_lifts().await - lift_count <= BURST_LIFT_COUNT {
                return;
            }
        }
    }

    async fn count_finished_lifts(&self) -> u64 {
        self.engine
            .look_up(|node| node.get_statistics().committed_lift_count + node.get_statistics().aborted_lift_count)
            .await
    }
}

fn count_entries(node: &Node) -> u64 {
    node.iter_links().map(|link| node.get_trustline(link).record.state.head.entry_count).sum()
}
