//! Tells other threads of commits.

use std::time::{Duration, Instant};

use sinbrook_protocol::ledger::Operation;
use sinbrook_protocol::storage::{Write, WriteBatch};
use tokio::sync::watch;

/// A read waits about 10 ms while the books take this many entries of lifts.
const MAX_UNBOOKED_ENTRIES: usize = 256;

/// Signals that change after a commit. Only a receiver that waits is woken.
#[derive(Clone, Default)]
pub struct CommitSignals {
    /// Changes after each commit.
    pub all: watch::Sender<()>,
    /// Changes after each commit with a document or a set-off, and after many entries of lifts.
    pub bookings: watch::Sender<()>,
    /// The entries since then. Any but those of a lift counts as the maximum, since it can pay many invoices.
    unbooked_count: usize,
    /// When the commit in flight started, if it has such an entry.
    document_commit_start: Option<Instant>,
}

impl CommitSignals {
    /// Notes that `batch` is about to be committed.
    pub fn start_commit(&mut self, batch: &WriteBatch) {
        let mut has_document = false;
        for write in &batch.writes {
            let Write::Entry(_, stored) = write else { continue };
            let is_lift = matches!(stored.entry.operation, Operation::Reserve(_) | Operation::Settle(_));
            self.unbooked_count += if is_lift { 1 } else { MAX_UNBOOKED_ENTRIES };
            has_document |= matches!(stored.entry.operation, Operation::Document(_));
        }
        self.document_commit_start = has_document.then(Instant::now);
    }

    /// Returns whether the commit in flight enters a document into a log.
    pub fn has_document(&self) -> bool {
        self.document_commit_start.is_some()
    }

    /// Signals that the batch is durable. Returns the duration of the commit if it had a document, and otherwise zero.
    pub fn finish_commit(&mut self) -> Duration {
        self.all.send(()).ok();
        if self.unbooked_count >= MAX_UNBOOKED_ENTRIES {
            self.unbooked_count = 0;
            self.bookings.send(()).ok();
        }
        self.document_commit_start.take().map_or(Duration::ZERO, |start| start.elapsed())
    }
}
