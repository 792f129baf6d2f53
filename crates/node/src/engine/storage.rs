//! The storage thread, which commits one batch while the engine fills the next.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use mio::Waker;
use sinbrook_protocol::storage::WriteBatch;

use crate::store::{Store, StoreError};

/// The engine's end of the storage thread.
pub struct Storage {
    batches: SyncSender<WriteBatch>,
    results: Receiver<Result<(), StoreError>>,
    thread: JoinHandle<()>,
}

impl Storage {
    /// Starts the thread. It signals `waker` after each commit.
    pub fn start(mut store: Store, waker: Arc<Waker>) -> io::Result<Self> {
        let (batches, batch_receiver) = mpsc::sync_channel(1);
        let (result_sender, results) = mpsc::sync_channel(1);
        let thread = thread::Builder::new().name("storage".into()).spawn(move || {
            for batch in batch_receiver {
                if result_sender.send(store.commit(batch)).is_err() || waker.wake().is_err() {
                    break;
                }
            }
        })?;
        Ok(Self { batches, results, thread })
    }

    /// Starts to commit `batch`. The previous batch must have had its result.
    pub fn start_commit(&self, batch: WriteBatch) {
        self.batches.send(batch).expect("the storage thread outlives the engine");
    }

    /// Returns the result of the commit in flight, once it has one.
    pub fn poll_result(&self) -> Option<Result<(), StoreError>> {
        self.results.try_recv().ok()
    }

    /// Waits for the commit in flight, and closes the store.
    pub fn close(self) {
        drop(self.batches);
        self.thread.join().expect("the storage thread does not panic");
    }
}
