//! Runs commits, on the engine thread or on a storage thread.
//!
//! A hand-off costs two more context switches than a commit on the engine thread, and lets the engine work meanwhile.
//! That pays only for a node with many links or a large batch, so most nodes never start the thread.
//! `journal/runtime.md` has the measurements.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;
use std::{io, thread};

use mio::Waker;
use sinbrook_platform::disk::take_sync_duration;
use sinbrook_protocol::storage::WriteBatch;
use sinbrook_store::database::{Store, StoreError};

use super::{EngineError, ThreadPriority};

/// A node with more links is likely to have input during a commit.
const MAX_INLINE_LINKS: usize = 100;
/// A larger batch takes the CPU for several milliseconds.
const MAX_INLINE_WRITES: usize = 200;

/// The part of a commit that has waited for the disk, if the store has timed it.
pub type SyncDuration = Option<Duration>;

/// The channels of the storage thread. The store travels to it with each batch, and returns with the result.
struct Worker {
    jobs: SyncSender<(Store, WriteBatch)>,
    results: Receiver<Result<(Store, SyncDuration), StoreError>>,
}

impl Worker {
    fn start(waker: Arc<Waker>) -> io::Result<Self> {
        let (jobs, job_receiver) = mpsc::sync_channel::<(Store, WriteBatch)>(1);
        let (result_sender, results) = mpsc::sync_channel(1);
        thread::Builder::new().name("storage".into()).spawn(move || {
            let _boost = ThreadPriority::get_current().start_boost();
            for (mut store, batch) in job_receiver {
                let result = store.commit(batch).map(|()| (store, take_sync_duration()));
                if result_sender.send(result).is_err() || waker.wake().is_err() {
                    break;
                }
            }
        })?;
        Ok(Self { jobs, results })
    }
}

/// The store, and the thread that may have it.
pub struct Storage {
    /// `None` while the storage thread commits.
    store: Option<Store>,
    worker: Option<Worker>,
    waker: Arc<Waker>,
}

impl Storage {
    /// Takes over `store`. The storage thread signals `waker` after each of its commits.
    pub fn new(store: Store, waker: Arc<Waker>) -> Self {
        Self { store: Some(store), worker: None, waker }
    }

    /// Passes `batch` of a node with `link_count` links to the storage thread, or returns it for
    /// [`Storage::commit_inline`]. The previous batch must be durable.
    pub fn offload_commit(&mut self, batch: WriteBatch, link_count: usize) -> io::Result<Option<WriteBatch>> {
        if link_count <= MAX_INLINE_LINKS && batch.writes.len() <= MAX_INLINE_WRITES {
            return Ok(Some(batch));
        }
        let store = self.store.take().expect("the core has one batch in flight");
        let worker = match &mut self.worker {
            Some(worker) => worker,
            worker => worker.insert(Worker::start(self.waker.clone())?),
        };
        worker.jobs.send((store, batch)).expect("the storage thread outlives the engine");
        Ok(None)
    }

    /// Returns when `batch` is durable.
    pub fn commit_inline(&mut self, batch: WriteBatch) -> Result<SyncDuration, EngineError> {
        let store = self.store.as_mut().expect("the core has one batch in flight");
        store.commit(batch).map(|()| take_sync_duration()).map_err(EngineError::Commit)
    }

    /// Returns a value once when the storage thread's commit has become durable.
    pub fn poll_commit(&mut self) -> Result<Option<SyncDuration>, EngineError> {
        let Some(Ok(result)) = self.worker.as_ref().map(|worker| worker.results.try_recv()) else { return Ok(None) };
        let (store, sync_duration) = result.map_err(EngineError::Commit)?;
        self.store = Some(store);
        Ok(Some(sync_duration))
    }

    /// Waits for the commit in flight, and closes the store.
    pub fn close(self) {
        if let (None, Some(worker)) = (self.store, self.worker) {
            drop(worker.results.recv());
        }
    }
}
