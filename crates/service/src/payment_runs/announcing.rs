//! Makes and releases the announcements of a run.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use sinbrook_formats::calendar::read_wall_clock;
use sinbrook_formats::run_references::{MAX_REFERENCE_COUNT, format_reference};
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKey, DocumentKind, ReleaseTarget};
use sinbrook_protocol::node::DocumentState;
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use sinbrook_reconciliation::payments::OmissionCause;
use sinbrook_reports::payment_file::BankTransfer;
use sinbrook_store::database::Reader;

use super::planning::{RunSelection, group_references};
use super::records::RunRecord;
use crate::bank_details::{ApprovalState, SupplierAccount};
use crate::{Service, ServiceError};

/// The time between two attempts for a supplier, in which most lifts finish.
pub(super) const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A run ends after this many rounds in which no supplier was finished.
pub(super) const MAX_IDLE_ROUNDS: usize = 8;
/// A connected supplier has this long to save an announcement: two of the longest round trips that a link allows.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(25);
/// After this many idle rounds, it pays what unfinished lifts leave. Waiting saves a second transfer for the rest.
const LIFT_WAIT_ROUNDS: usize = 4;

impl Service {
    /// Finalizes and announces what `selection` allows, and plans a supplier again if a lift or a document has come first.
    pub(super) async fn announce_payments(
        self: &Arc<Self>,
        run: &mut RunRecord,
        selection: &RunSelection,
    ) -> Result<(), ServiceError> {
        let mut ids = selection.suppliers.as_ref().map(|suppliers| BTreeSet::from_iter(suppliers.keys().copied()));
        let (mut idle_round_count, deadline) = (0, Instant::now() + ANNOUNCEMENT_TIMEOUT);
        while idle_round_count < MAX_IDLE_ROUNDS {
            let references = group_references(run.list_references());
            let plans = self.plan_suppliers(RunSelection { references, ..selection.clone() }, ids.clone()).await?;
            let is_waiting = plans.iter().any(|supplier| supplier.is_online && supplier.is_waiting);
            let (old_target_count, mut unfinished) = (run.targets.len(), BTreeSet::new());
            let (mut documents, mut document_ids) = (Vec::new(), Vec::new());
            for supplier in plans.into_iter().filter(|supplier| supplier.is_online) {
                let id = supplier.account.peer.trustline_id;
                if supplier.is_waiting
                    || idle_round_count < LIFT_WAIT_ROUNDS && supplier.has_cause(OmissionCause::OpenLift)
                {
                    unfinished.insert(id);
                    continue;
                }
                // An announcement finalizes too.
                if supplier.plan.needs_finalization && supplier.plan.announcements.is_empty() {
                    let number = format!("finalize {}", read_wall_clock().0);
                    documents.push((supplier.link, Document { number, body: DocumentBody::Finalize }));
                }
                for body in supplier.plan.announcements.into_iter().take(MAX_REFERENCE_COUNT - run.targets.len()) {
                    let number = format_reference(&run.summary.id, run.targets.len());
                    documents.push((supplier.link, Document { number, body }));
                    run.targets.push(id);
                }
                document_ids.resize(documents.len(), id);
            }
            // After a crash, this record names every announcement that a supplier may have.
            if run.targets.len() > old_target_count {
                self.save_run(run, &[]).await;
            }
            let results = document_ids.into_iter().zip(self.submit_chunks(None, documents).await?);
            unfinished.extend(results.filter(|(_, result)| *result != Ok(DocumentState::Saved)).map(|(id, _)| id));
            if unfinished.is_empty() {
                break;
            }
            let max_count = MAX_IDLE_ROUNDS - usize::from(is_waiting && Instant::now() < deadline);
            let is_idle = ids.is_some_and(|ids| ids.len() == unfinished.len());
            idle_round_count = (idle_round_count + usize::from(is_idle)).min(max_count);
            ids = Some(unfinished);
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Returns a transfer for each announcement of `run` that is saved, whole and to an approved account.
    pub(super) async fn read_transfers(&self, run: &RunRecord) -> Result<Vec<BankTransfer>, ServiceError> {
        let references = group_references(run.list_references());
        let views = self.read_selected_accounts(Some(references.keys().copied().collect())).await;
        let local_settings = self.local_settings.get();
        let read_all = move |ledger: &Reader| {
            let mut transfers = Vec::new();
            for view in &views {
                view.read(ledger, |log| {
                    let SupplierAccount { peer, state: ApprovalState::Approved, approved: Some(details), .. } =
                        SupplierAccount::new(view.get_peer_reference(), log.find_peer_bank_details(), &local_settings)
                    else {
                        return;
                    };
                    transfers.extend(references[&view.id].iter().filter_map(|reference| {
                        let invoices = log.find_announced_invoices(reference)?;
                        let amount = invoices.iter().map(|invoice| invoice.amount).sum();
                        let (reference, peer, bank_details) = (reference.clone(), peer.clone(), details.clone());
                        Some(BankTransfer { reference, peer, bank_details, amount, invoices })
                    }));
                })?;
            }
            transfers.sort_by(|first, second| first.reference.cmp(&second.reference));
            Ok(transfers)
        };
        self.read_ledger(read_all).await
    }

    /// Withdraws or releases each of the announcements `references` that is open, or that a peer may have.
    pub(super) async fn release_announcements(
        self: &Arc<Self>,
        references: Vec<(TrustlineId, String)>,
    ) -> Result<(), ServiceError> {
        let list_releases = move |node: &mut Node| -> Vec<_> {
            let plan_release = |(id, number): (TrustlineId, String)| {
                let link = node.find_link(id)?;
                let body = DocumentBody::Release(ReleaseTarget::Hold);
                (!withdraw_hold(node, link, &number) && may_be_held(node, link, &number))
                    .then_some((link, Document { number, body }))
            };
            references.into_iter().filter_map(plan_release).collect()
        };
        let documents = self.engine.update(list_releases).await;
        let results = self.submit_chunks(None, documents).await?;
        self.engine.store_decisions().await;
        // The ledger refuses the release of an announcement that it has refused.
        let is_failure = |error: &ServiceError| error.code != crate::ErrorCode::Invalid;
        results.into_iter().filter_map(Result::err).find(is_failure).map_or(Ok(()), Err)
    }
}

/// Returns whether the outbox had the hold with `number`, which the peer certainly lacks.
fn withdraw_hold(node: &mut Node, link: LinkId, number: &str) -> bool {
    let position = node.find_pending_document(link, DocumentKind::Hold, number).map(|pending| pending.position);
    position.is_some_and(|position| node.withdraw_document(link, position, false).is_ok())
}

fn may_be_held(node: &Node, link: LinkId, number: &str) -> bool {
    let key = DocumentKey { issuer: node.get_trustline(link).side, kind: DocumentKind::Hold, number: number.into() };
    node.find_pending_document(link, DocumentKind::Hold, number).is_some()
        || node.get_hold_amount(link, number) > Amount::ZERO
        || !node.is_log_complete(link) && node.find_document(link, &key).is_none()
}
