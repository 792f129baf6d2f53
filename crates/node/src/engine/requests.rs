//! The callers that wait for a reply or a barrier of the core.

use std::collections::BTreeMap;

use sinbrook_protocol::node::RequestId;
use tokio::sync::oneshot;

use super::SubmitResult;

/// Documents that were submitted together, under consecutive request ids.
struct PendingBatch {
    results: Vec<Option<SubmitResult>>,
    missing_count: usize,
    sender: oneshot::Sender<Vec<SubmitResult>>,
}

/// Assigns request ids, and routes the core's answers.
#[derive(Default)]
pub struct Requests {
    next_id: u64,
    document_count: usize,
    /// By the id of the first document.
    submissions: BTreeMap<u64, PendingBatch>,
    barriers: BTreeMap<u64, oneshot::Sender<()>>,
}

impl Requests {
    /// Returns `count` ids. `sender` gets their results together.
    pub fn add_submission(
        &mut self,
        count: usize,
        sender: oneshot::Sender<Vec<SubmitResult>>,
    ) -> impl Iterator<Item = RequestId> + use<> {
        let first_id = self.next_id;
        self.next_id += count as u64;
        self.document_count += count;
        if count == 0 {
            sender.send(Vec::new()).ok();
        } else {
            self.submissions
                .insert(first_id, PendingBatch { results: vec![None; count], missing_count: count, sender });
        }
        (first_id..self.next_id).map(RequestId)
    }

    /// Returns the number of documents that wait for a reply.
    pub fn get_document_count(&self) -> usize {
        self.document_count
    }

    /// Returns the id of a barrier that signals `sender`.
    pub fn add_barrier(&mut self, sender: oneshot::Sender<()>) -> RequestId {
        self.barriers.insert(self.next_id, sender);
        self.next_id += 1;
        RequestId(self.next_id - 1)
    }

    /// Records the result of one document. A caller that has gone away is ignored.
    pub fn handle_reply(&mut self, RequestId(id): RequestId, result: SubmitResult) {
        let (&first_id, submission) =
            self.submissions.range_mut(..=id).next_back().expect("the core answers each document once");
        submission.results[(id - first_id) as usize] = Some(result);
        submission.missing_count -= 1;
        self.document_count -= 1;
        if submission.missing_count == 0
            && let Some(PendingBatch { results, sender, .. }) = self.submissions.remove(&first_id)
        {
            sender.send(results.into_iter().flatten().collect()).ok();
        }
    }

    /// Signals the caller of a barrier.
    pub fn handle_barrier(&mut self, RequestId(id): RequestId) {
        if let Some(sender) = self.barriers.remove(&id) {
            sender.send(()).ok();
        }
    }
}
