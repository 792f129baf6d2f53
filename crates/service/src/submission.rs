//! The only way from the service into the engine's outbox.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use sinbrook_client::api::Receipt;
use sinbrook_engine::event_loop::authors::keep_author;
use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_protocol::ledger::{Document, DocumentKey, DocumentKind, Submission};
use sinbrook_protocol::node::{DocumentState, SubmitError, TrustlineView};
use sinbrook_protocol::{LinkId, Node};
use sinbrook_reconciliation::payments::WaitingCredits;
use tokio::sync::{OwnedMutexGuard, oneshot};

use super::receipt::SubmittedDocument;
use super::{Service, ServiceError};

/// The documents of a plan that enter the engine in one turn, which other invoices wait for. See `journal/import-speed.md`.
const CHUNK_DOCUMENT_COUNTS: RangeInclusive<usize> = 32..=128;
/// A plan has larger chunks than the smallest if it would need more than this many.
const TARGET_CHUNK_COUNT: usize = 200;
/// Leaves the engine and the disk to other invoices between two chunks.
const CHUNK_PAUSE: Duration = Duration::from_millis(4);

/// Keeps other plans out until the engine has the documents of this one, so that the next plan sees them.
pub struct PlanGuard(#[expect(dead_code, reason = "only its drop matters")] OwnedMutexGuard<()>);

/// Returns the pending credits that must precede `document` on `link`, because skipped bank rows name it.
fn list_questions(credits: &WaitingCredits, node: &Node, link: LinkId, document: &Document) -> Vec<Document> {
    let TrustlineView { id, side, record, .. } = node.get_trustline(link);
    let has_document = |kind, number: &str| {
        node.find_document(link, &DocumentKey { issuer: side, kind, number: number.into() }).is_some()
            || node.find_pending_document(link, kind, number).is_some()
    };
    let account = (id, record.state.get_account(side).source);
    let mut questions = credits.list_questions(account, document, read_wall_clock().get_date(), has_document);
    questions.retain(|_| node.find_own_document(link, document).is_none());
    questions
}

impl Service {
    /// Issues the documents that `build` derives from the node, in order on each trustline and before anything else
    /// changes the node. Returns one result for each item of `build`.
    pub(crate) async fn submit_documents<D: Into<Submission>>(
        &self,
        build: impl FnOnce(&Node) -> Vec<Result<(LinkId, D), ServiceError>> + Send + 'static,
    ) -> Vec<Result<Receipt, ServiceError>> {
        let (sender, submitted) = oneshot::channel::<Vec<_>>();
        let waiting_credits = self.get_waiting_credits();
        let list_submissions = move |node: &Node| {
            let mut submissions = Vec::new();
            let mut add_submission = |(link, submission): (LinkId, D)| {
                let submission = submission.into();
                let (document, raises_limit) = (submission.document.clone(), submission.options.raises_limit);
                let was_pending = node.find_pending_match(link, &document).is_some();
                if !was_pending {
                    let questions = list_questions(&waiting_credits, node, link, &document);
                    submissions.extend(questions.into_iter().map(|question| Ok((link, question.into()))));
                }
                submissions.push(Ok((link, submission)));
                (submissions.len() - 1, SubmittedDocument { link, document, was_pending, raises_limit })
            };
            sender.send(build(node).into_iter().map(|item| item.map(&mut add_submission)).collect()).ok();
            submissions
        };
        let (results, timing) = self.engine.submit_with_timing::<_, SubmitError>(list_submissions).await;
        let submitted = submitted.await.unwrap_or_default();
        if results.iter().all(|result| *result == Ok(DocumentState::Saved))
            && submitted.iter().flatten().all(|(_, item)| item.document.get_kind() == DocumentKind::Invoice)
        {
            // The usual answer needs no further turn of the engine.
            let receipt =
                Receipt { server_timing: timing.map(|timing| timing.to_string()), ..DocumentState::Saved.into() };
            return submitted.into_iter().map(|item| item.map(|_| receipt.clone())).collect();
        }
        let peers = self.endpoint.peers.clone();
        let build_receipts = move |node: &Node| {
            let mut queued_positions = BTreeSet::new();
            let mut build_receipt = |(index, mut item): (usize, SubmittedDocument)| {
                // An earlier item of the same request may have queued the document.
                if let (Ok(_), Some(pending)) = (&results[index], node.find_pending_match(item.link, &item.document)) {
                    item.was_pending |= !queued_positions.insert((item.link, pending.position));
                }
                item.build_receipt(node, &peers, results[index].clone())
            };
            submitted.into_iter().map(|item| item.and_then(&mut build_receipt)).collect()
        };
        self.engine.read_uncommitted(build_receipts).await
    }

    /// Waits until no other plan is between its first read and its submission.
    pub async fn start_plan(&self) -> PlanGuard {
        PlanGuard(self.plan_lock.clone().lock_owned().await)
    }

    /// Issues any number of `documents` in order, and returns the result of each. It submits them in chunks, between which
    /// other requests are served. No chunk waits for the answers to an earlier one, so a silent peer delays no other.
    pub async fn submit_plan(
        self: &Arc<Self>,
        guard: PlanGuard,
        documents: impl IntoIterator<Item = (LinkId, Document)>,
    ) -> Result<Vec<Result<DocumentState, ServiceError>>, ServiceError> {
        self.submit_chunks(Some(guard), documents).await
    }

    /// Does the same, and releases `guard` if there is one.
    pub(super) async fn submit_chunks(
        self: &Arc<Self>,
        guard: Option<PlanGuard>,
        documents: impl IntoIterator<Item = (LinkId, Document)>,
    ) -> Result<Vec<Result<DocumentState, ServiceError>>, ServiceError> {
        let (mut documents, mut tasks) = (documents.into_iter().peekable(), Vec::new());
        let (min_count, max_count) = CHUNK_DOCUMENT_COUNTS.into_inner();
        let chunk_size = (documents.size_hint().0 / TARGET_CHUNK_COUNT).clamp(min_count, max_count);
        while documents.peek().is_some() {
            let mut chunk = Vec::from_iter(documents.by_ref().take(chunk_size));
            // The rest of a trustline's documents share the commit, and so the message to its peer.
            let last_link = chunk.last().map(|(link, _)| *link);
            chunk
                .extend(std::iter::from_fn(|| documents.next_if(|(link, _)| Some(*link) == last_link)).take(min_count));
            // The hold of an imported invoice is durable with it, which takes one turn.
            chunk.extend(documents.next_if(|(_, document)| document.get_kind() == DocumentKind::Hold));
            let chunk = Vec::from_iter(chunk.into_iter().map(Ok));
            let (service, (sender, is_submitted)) = (self.clone(), oneshot::channel::<()>());
            let take_chunk = move |_: &Node| {
                drop(sender);
                chunk
            };
            tasks.push(tokio::spawn(keep_author(async move {
                let receipts = service.submit_documents(take_chunk).await;
                Vec::from_iter(receipts.into_iter().map(|receipt| Ok(receipt?.get_document_state())))
            })));
            is_submitted.await.ok();
            if documents.peek().is_some() {
                // Effects that await a commit take 2 KB for each document, so the disk sets the pace too.
                tokio::join!(tokio::time::sleep(CHUNK_PAUSE), self.engine.flush());
            }
        }
        drop(guard);
        let mut results = Vec::new();
        for task in tasks {
            results.extend(task.await.map_err(ServiceError::internal)?);
        }
        Ok(results)
    }
}
