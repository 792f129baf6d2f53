//! The callers that wait for a reply or a barrier of the core.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use sinbrook_protocol::LinkId;
use sinbrook_protocol::node::RequestId;
use tokio::sync::oneshot;

use super::{SubmitResult, Timing};

/// The result of each document of a submission, and the timing if there is only one.
pub type SubmissionReply = (Vec<SubmitResult>, Option<Timing>);

/// Documents that were submitted together, under consecutive request ids.
struct PendingBatch {
    results: Vec<Option<SubmitResult>>,
    missing_count: usize,
    /// The link of the only document, and when it was submitted.
    origin: Option<(LinkId, Instant)>,
    /// Until the reply, its `disk` is the `commit_time` at the submission.
    timing: Timing,
    sender: oneshot::Sender<SubmissionReply>,
}

/// Assigns request ids, and routes the core's answers.
#[derive(Default)]
pub struct Requests {
    next_id: u64,
    document_count: usize,
    /// By the id of the first document.
    submissions: BTreeMap<u64, PendingBatch>,
    barriers: BTreeMap<u64, oneshot::Sender<()>>,
    /// The `network` and `core` times of the last frame on each link with a timed submission.
    frame_delays: BTreeMap<LinkId, (Duration, Duration)>,
    /// The duration of all commits of documents.
    commit_time: Duration,
}

impl Requests {
    /// Returns `count` ids. `sender` gets their results together, and with an `origin` their timing.
    pub fn add_submission(
        &mut self,
        count: usize,
        origin: Option<(LinkId, Instant)>,
        sender: oneshot::Sender<SubmissionReply>,
    ) -> impl Iterator<Item = RequestId> + use<> {
        let first_id = self.next_id;
        self.next_id += count as u64;
        self.document_count += count;
        if count == 0 {
            sender.send((Vec::new(), None)).ok();
        } else {
            self.frame_delays.extend(origin.map(|(link, _)| (link, Default::default())));
            let engine = origin.map(|(_, submitted_at)| submitted_at.elapsed()).unwrap_or_default();
            let timing = Timing { engine, disk: self.commit_time, ..Timing::default() };
            self.submissions.insert(
                first_id,
                PendingBatch { results: vec![None; count], missing_count: count, origin, timing, sender },
            );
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
            && let Some(PendingBatch { results, origin, timing, sender, .. }) = self.submissions.remove(&first_id)
        {
            let timing = origin.map(|(link, submitted_at)| {
                let (network, core) = self.frame_delays.remove(&link).unwrap_or_default();
                let remainder = submitted_at.elapsed().saturating_sub(timing.engine + network + core);
                let disk = remainder.min(self.commit_time - timing.disk);
                Timing { disk, peer: remainder - disk, network, core, ..timing }
            });
            sender.send((results.into_iter().flatten().collect(), timing)).ok();
        }
    }

    /// Takes a frame on `link` that has waited for `queueing_delay`, including the engine's `scheduling_delay`.
    pub fn record_frame(&mut self, link: LinkId, queueing_delay: Duration, scheduling_delay: Duration) {
        if let Some(delays) = self.frame_delays.get_mut(&link) {
            *delays = (queueing_delay.saturating_sub(scheduling_delay), scheduling_delay.min(queueing_delay));
        }
    }

    /// Takes the `duration` of a commit of documents.
    pub fn record_commit(&mut self, duration: Duration) {
        self.commit_time += duration;
    }

    /// Signals the caller of a barrier.
    pub fn handle_barrier(&mut self, RequestId(id): RequestId) {
        if let Some(sender) = self.barriers.remove(&id) {
            sender.send(()).ok();
        }
    }
}
