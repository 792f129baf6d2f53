//! Tells other threads of commits.

use std::time::{Duration, Instant};

use sinbrook_protocol::ledger::Operation;
use sinbrook_protocol::storage::{Write, WriteBatch};
use tokio::sync::watch;

/// Signals that change after a commit. Only a receiver that waits is woken.
#[derive(Clone, Default)]
pub struct CommitSignals {
    /// Changes after each commit.
    pub all: watch::Sender<()>,
    /// Changes after each commit that enters a document into a log.
    pub documents: watch::Sender<()>,
    /// When the commit in flight started, if it has such an entry.
    document_commit_start: Option<Instant>,
}

impl CommitSignals {
    /// Notes that `batch` is about to be committed.
    pub fn start_commit(&mut self, batch: &WriteBatch) {
        let has_document = batch.writes.iter().any(|write| {
            matches!(write, Write::Entry(_, stored) if matches!(stored.entry.operation, Operation::Document(_)))
        });
        self.document_commit_start = has_document.then(Instant::now);
    }

    /// Returns whether the commit in flight enters a document into a log.
    pub fn has_document(&self) -> bool {
        self.document_commit_start.is_some()
    }

    /// Signals that the batch is durable. Returns the duration of the commit if it had a document, and otherwise zero.
    pub fn finish_commit(&mut self) -> Duration {
        self.all.send(()).ok();
        let Some(start) = self.document_commit_start.take() else { return Duration::ZERO };
        self.documents.send(()).ok();
        start.elapsed()
    }
}
