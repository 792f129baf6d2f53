//! Tells other threads of commits.

use sinbrook_protocol::storage::{Write, WriteBatch};
use sinbrook_protocol::trustline::Operation;
use tokio::sync::watch;

/// Signals that change after a commit. Only a receiver that waits is woken.
#[derive(Clone, Default)]
pub struct CommitSignals {
    /// Changes after each commit.
    pub all: watch::Sender<()>,
    /// Changes after each commit that enters a document into a log.
    pub documents: watch::Sender<()>,
    /// The batch in flight has such an entry.
    has_document: bool,
}

impl CommitSignals {
    /// Notes that `batch` is about to be committed.
    pub fn start_commit(&mut self, batch: &WriteBatch) {
        self.has_document = batch.writes.iter().any(|write| {
            matches!(write, Write::Entry(_, stored) if matches!(stored.entry.operation, Operation::Document(_)))
        });
    }

    /// Signals that the batch is durable.
    pub fn finish_commit(&self) {
        self.all.send(()).ok();
        if self.has_document {
            self.documents.send(()).ok();
        }
    }
}
