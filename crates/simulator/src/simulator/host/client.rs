//! A firm's clients. They repeat a request until it is answered, and record the answers.

use std::time::Duration;

use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::{self, Document};
use sinbrook_protocol::node::{DocumentState, RequestId, SubmitError};

use super::Host;
use crate::simulator::event::Input;
use crate::simulator::fault::CrashKind;

/// The time from a failed request to its repetition.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// A document that a client sends to its node.
#[derive(Clone, Debug)]
pub struct Submission {
    /// The index of the firm at the other end of the trustline.
    pub peer: u32,
    /// The document.
    pub document: Document,
    /// When it was first sent.
    pub sent_at: Time,
    /// When the node got the last request that was not preceded by `queued_at`.
    pub requested_at: Time,
    /// When it was first answered as queued since the last loss of the disk.
    pub queued_at: Option<Time>,
    /// When it was first answered as saved or refused.
    pub answered_at: Option<Time>,
    /// The last answer.
    pub reply: Reply,
    /// Some answer said that it is saved.
    pub was_saved: bool,
    pub(in crate::simulator) slot: u32,
}

impl Submission {
    /// Returns whether the node has made `document` of this submission. It chooses the kind of a payment's entry.
    pub(in crate::simulator) fn is_for(&self, document: &Document) -> bool {
        let get_content = |document: &Document| {
            let names = (document.get_named_invoices().to_vec(), document.get_announcement().map(str::to_owned));
            (document.get_kind(), document.number.clone(), document.get_amount(), document.get_date(), names)
        };
        self.document == *document
            || (document.get_kind() == ledger::DocumentKind::Payment
                && get_content(&self.document) == get_content(document))
    }
}

/// The last answer to a [`Submission`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// No request has reached the node, or the node crashed before it answered.
    Unsent,
    /// The node has the request.
    Pending,
    /// The node's answer.
    Answered(Result<DocumentState, SubmitError>),
    /// The answer depended on the outbox and the disk was lost afterwards, or both ends have lost their disks.
    Voided,
}

impl Host {
    /// Schedules the first request for `document`, and returns the index of its submission.
    pub fn add_submission(&mut self, sent_at: Time, slot: u32, document: Document) -> usize {
        let (index, peer) = (self.submissions.len(), self.neighbours[slot as usize].firm);
        let (reply, queued_at, answered_at) = (Reply::Unsent, None, None);
        self.submissions.push(Submission {
            peer,
            document,
            sent_at,
            requested_at: sent_at,
            queued_at,
            answered_at,
            reply,
            was_saved: false,
            slot,
        });
        self.schedule(sent_at, Input::Submit(index));
        index
    }

    pub(super) fn submit(&mut self, index: usize) {
        let submission = &mut self.submissions[index];
        let is_lost_opening = submission.document.get_kind() == ledger::DocumentKind::Open
            && self.neighbours[submission.slot as usize].head_before_loss.is_some();
        if submission.reply == Reply::Pending
            || (matches!(submission.reply, Reply::Answered(Err(_))) && !is_lost_opening)
        {
            return;
        }
        match (&mut self.node, self.neighbours[submission.slot as usize].link) {
            (Some(node), Some(link)) => {
                (submission.reply, self.is_boosted) = (Reply::Pending, true);
                if submission.queued_at.is_none() {
                    submission.requested_at = self.now;
                }
                let now = self.now.shift(self.clock_offset);
                node.submit_document(now, RequestId(index as u64), link, submission.document.clone());
            }
            _ => self.schedule_retry(index),
        }
    }

    pub(super) fn handle_reply(&mut self, request: RequestId, result: Result<DocumentState, SubmitError>) {
        let submission = &mut self.submissions[request.0 as usize];
        assert_eq!(submission.reply, Reply::Pending, "firm {} answers {submission:?} twice", self.firm);
        submission.was_saved |= matches!(result, Ok(DocumentState::Saved | DocumentState::AlreadySaved));
        let is_queued = result == Ok(DocumentState::Queued);
        submission.reply = Reply::Answered(result);
        if is_queued { &mut submission.queued_at } else { &mut submission.answered_at }.get_or_insert(self.now);
        if is_queued && self.options.repeats_queued_documents {
            self.schedule_retry(request.0 as usize);
        }
    }

    /// Repeats a request that needs the node to run and to reach the peer.
    fn schedule_retry(&mut self, index: usize) {
        let neighbour = &self.neighbours[self.submissions[index].slot as usize];
        self.schedule(neighbour.get_retry_time(self.down_until.max(self.now), RETRY_INTERVAL), Input::Submit(index));
    }

    /// Voids the answers on the trustline in `slot`, whose log may lose their entries, and repeats its opening.
    pub(super) fn void_answers(&mut self, slot: u32) {
        for index in 0..self.submissions.len() {
            let submission = &mut self.submissions[index];
            if submission.slot != slot {
                continue;
            }
            submission.was_saved = false;
            if matches!(submission.reply, Reply::Answered(_)) {
                submission.reply = Reply::Voided;
            }
            if submission.document.get_kind() == ledger::DocumentKind::Open {
                self.schedule_retry(index);
            }
        }
    }

    /// Repeats the requests that a crash left unanswered. The disk is already the one that the node restarts with.
    pub(super) fn fail_requests(&mut self, kind: CrashKind) {
        let restored_outbox: Vec<Document> = self.disk.lock().get_outbox().map(|(_, queued)| queued.clone()).collect();
        for index in 0..self.submissions.len() {
            let submission = &mut self.submissions[index];
            submission.queued_at.take_if(|_| kind.loses_disk());
            let is_queued_again = || restored_outbox.iter().any(|queued| submission.is_for(queued));
            match submission.reply {
                Reply::Pending => {
                    submission.reply = Reply::Unsent;
                    self.schedule(self.now + RETRY_INTERVAL, Input::Submit(index));
                }
                Reply::Answered(Ok(DocumentState::Queued)) if kind.loses_disk() => submission.reply = Reply::Voided,
                Reply::Answered(Err(_)) if kind.loses_disk() && is_queued_again() => submission.reply = Reply::Voided,
                _ => {}
            }
        }
    }
}
