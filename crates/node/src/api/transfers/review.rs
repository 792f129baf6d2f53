//! When the transfers and their holds are compared with the ledger: after each start, after each change of a trustline
//! that has unfinished transfers, and before the answer to a request that has changed any.
//!
//! The receivables of a trustline are out of set-offs while its holds may be too small: from a start or a request until the
//! review that follows the catch-up, and until the next review after a hold of the peer that overlaps them, a credit, or the
//! refusal of a derived hold.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use sinbrook_books::import::{IMPORT_NUMBER_PREFIX, is_doubtful_credit_note, is_unnamed_announcement};
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, HoldReason};
use sinbrook_protocol::{Amount, LinkId, Node, TrustlineId};
use tokio::sync::Notify;

use super::closed_invoices::{ClosedInvoiceIndex, ClosedInvoiceLoader, load_closed_invoices};
use super::imported::select_links;
use super::{read_store, run_plan};
use crate::api::{ApiError, AppState};
use crate::calendar::{read_wall_clock, to_civil_date};
use crate::transfers::{
    AwaitedInvoices, Planner, TransferStore, UnassignedCredits, is_transfer_hold, review_trustline,
};

/// The shortest time between two reviews in the background.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A saved payment may affect another trustline. It allows a smaller hold, which allows the release of the larger one.
const MAX_REVIEWS_PER_REQUEST: usize = 3;

tokio::task_local! {
    /// Identifies the request that the task serves.
    static REQUEST: Arc<()>;
}

/// The numbers of the saved and of the queued documents of a trustline.
type Version = (u64, usize);

#[derive(Default)]
struct WatchedTrustline {
    /// What the last review has seen, unless the transfers have changed since.
    reviewed_version: Option<Version>,
    awaited_invoices: AwaitedInvoices,
    /// The requests that have changed its transfers, and that review it themselves.
    requests: Vec<Weak<()>>,
}

/// The trustlines that have an unfinished transfer, or a hold of a transfer or an import.
#[derive(Default)]
pub struct TransferWatch {
    trustlines: Mutex<BTreeMap<TrustlineId, WatchedTrustline>>,
    unassigned_credits: Mutex<UnassignedCredits>,
    pub(super) closed_invoices: ClosedInvoiceIndex,
    changes: Notify,
}

/// What a plan tells the watch once its transaction is committed.
pub(super) struct PlanReporter {
    watch: Arc<TransferWatch>,
    request: Option<Weak<()>>,
}

impl TransferWatch {
    fn lock_trustlines(&self) -> MutexGuard<'_, BTreeMap<TrustlineId, WatchedTrustline>> {
        self.trustlines.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn lock_unassigned_credits(&self) -> MutexGuard<'_, UnassignedCredits> {
        self.unassigned_credits.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn list_trustlines(&self, is_selected: impl Fn(&WatchedTrustline) -> bool) -> Vec<(TrustlineId, Option<Version>)> {
        let trustlines = self.lock_trustlines();
        let selected = trustlines.iter().filter(|(_, watched)| is_selected(watched));
        selected.map(|(id, watched)| (*id, watched.reviewed_version)).collect()
    }

    /// Makes the background task look for due reviews. A refused or queued document may have caused one without a commit.
    pub fn wake_reviewer(&self) {
        self.changes.notify_one();
    }

    /// Returns the holds that must enter the outbox in the same turn as `documents`: one for each new invoice for which
    /// an open or an unassigned credit waits, or that an earlier import has shown as reduced. The documents of an import
    /// `are_compared` with the closed invoices already.
    pub fn list_following_holds<'d>(
        &self,
        node: &Node,
        documents: impl Iterator<Item = (LinkId, &'d Document)>,
        are_compared: bool,
    ) -> Vec<(LinkId, Document)> {
        let (mut trustlines, unassigned_credits) = (self.lock_trustlines(), self.lock_unassigned_credits());
        let find_holds = |(link, document): (LinkId, &Document)| {
            let view = node.get_trustline(link);
            let (id, ledger_version) = (view.id, view.record.ledger_version);
            let is_new = || {
                node.find_pending_document(link, DocumentKind::Invoice, &document.number).is_none()
                    && node.find_own_document(link, document).is_none()
            };
            let awaited_invoices = trustlines.get_mut(&id).map(|watched| &mut watched.awaited_invoices);
            let holds = awaited_invoices.map(|awaited| awaited.take_holds(document, ledger_version, is_new));
            let mut holds = holds.unwrap_or_default();
            let mut needs_review = false;
            if let Some(hold) = unassigned_credits.find_hold(id, document, ledger_version)
                && holds.iter().all(|other| other.number != hold.number)
                && is_new()
            {
                holds.push(hold);
                needs_review = true;
            }
            self.closed_invoices.add_document(id, document);
            if !are_compared
                && let Some(hold) = self.closed_invoices.find_hold(&view, document)
                && is_new()
            {
                // It takes the whole invoice, and a peer of release 0.3.0 has room only for the first hold.
                holds.retain(|other| !other.number.starts_with(IMPORT_NUMBER_PREFIX));
                holds.insert(0, hold);
                needs_review = true;
            }
            if needs_review {
                trustlines.entry(id).or_default().reviewed_version = None;
                self.changes.notify_one();
            }
            holds.into_iter().map(move |hold| (link, hold))
        };
        documents.flat_map(find_holds).collect()
    }
}

impl PlanReporter {
    /// Must be called in the task of the request, if there is one.
    pub fn new(state: &AppState) -> Self {
        Self { watch: state.transfer_watch.clone(), request: REQUEST.try_with(Arc::downgrade).ok() }
    }

    pub fn report_unassigned_credits(&self, credits: UnassignedCredits) {
        *self.watch.lock_unassigned_credits() = credits;
    }

    pub fn report_plan(
        self,
        trustlines: BTreeMap<TrustlineId, Option<AwaitedInvoices>>,
        affected_ids: Vec<TrustlineId>,
    ) {
        let (mut watched_trustlines, mut changed_ids) = (self.watch.lock_trustlines(), affected_ids);
        for (id, awaited_invoices) in trustlines {
            let Some(awaited_invoices) = awaited_invoices else {
                watched_trustlines.remove(&id);
                continue;
            };
            watched_trustlines.entry(id).or_default().awaited_invoices = awaited_invoices;
            changed_ids.extend(self.request.as_ref().map(|_| id));
        }
        for id in changed_ids {
            let watched = watched_trustlines.entry(id).or_default();
            watched.reviewed_version = None;
            watched.requests.retain(|request| request.strong_count() > 0);
            watched.requests.extend(self.request.clone());
            self.watch.changes.notify_one();
        }
    }
}

/// Reviews the trustlines whose transfers a request has changed, once its own documents are answered.
pub async fn review_after_request(State(state): State<AppState>, request: Request, next: Next) -> Response {
    let (token, watch) = (Arc::new(()), &state.transfer_watch);
    let response = REQUEST.scope(token.clone(), next.run(request)).await;
    // Only a committed plan keeps a reference.
    if Arc::weak_count(&token) == 0 {
        return response;
    }
    let is_own =
        |watched: &WatchedTrustline| watched.requests.iter().any(|other| other.as_ptr() == Arc::as_ptr(&token));
    require_catch_up_reviews(&state, watch.list_trustlines(is_own).into_iter().map(|(id, _)| id).collect()).await;
    for _ in 0..MAX_REVIEWS_PER_REQUEST {
        let trustlines = watch.list_trustlines(is_own).into_iter().map(|(id, _)| (id, None)).collect();
        let has_issued = review_trustlines(&state, trustlines).await;
        if !has_issued && watch.list_trustlines(is_own).iter().all(|(_, version)| version.is_some()) {
            break;
        }
    }
    drop(token);
    watch.changes.notify_one();
    response
}

/// Has those of the trustlines `ids` that are watched reviewed before the current request is answered.
pub fn request_review(state: &AppState, mut ids: Vec<TrustlineId>) {
    ids.retain(|id| state.transfer_watch.lock_trustlines().contains_key(id));
    PlanReporter::new(state).report_plan(BTreeMap::new(), ids);
}

/// Watches those of the trustlines `ids` on which a credit note may have cut an announcement that names no invoice.
pub async fn watch_announcements(state: &AppState, mut ids: BTreeSet<TrustlineId>) -> Result<(), ApiError> {
    ids.retain(|id| !state.transfer_watch.lock_trustlines().contains_key(id));
    if ids.is_empty() {
        return Ok(());
    }
    let find_links = |node: &Node| ids.into_iter().filter_map(|id| Some((node.find_link(id)?, id))).collect();
    let ids: BTreeMap<_, _> = state.engine.look_up(find_links).await;
    for link in select_links(state, ids.keys().copied().collect(), DocumentKind::Hold, is_unnamed_announcement).await? {
        state.transfer_watch.lock_trustlines().entry(ids[&link]).or_default();
    }
    Ok(())
}

/// Watches each trustline on which an import may hold something, because later credits must lower those holds.
pub async fn watch_import_holds(state: &AppState) -> Result<(), ApiError> {
    let list_links = |node: &Node| -> BTreeMap<_, _> {
        node.iter_links()
            .filter(|link| may_have_hold(node, *link))
            .map(|link| (link, node.get_trustline(link).id))
            .collect()
    };
    let mut ids = state.engine.look_up(list_links).await;
    ids.retain(|_, id| !state.transfer_watch.lock_trustlines().contains_key(id));
    // The hold of an unassigned credit precedes its transfer.
    let is_import_hold =
        |document: &Document| document.number.starts_with(IMPORT_NUMBER_PREFIX) || is_transfer_hold(&document.number);
    for link in select_links(state, ids.keys().copied().collect(), DocumentKind::Hold, is_import_hold).await? {
        state.transfer_watch.lock_trustlines().entry(ids[&link]).or_default();
        state.transfer_watch.changes.notify_one();
    }
    request_review(state, watch_due_reviews(state).await);
    watch_doubtful_credits(state).await
}

/// Watches each trustline on which an import has noted a doubtful credit, and notes which invoices that awaits.
async fn watch_doubtful_credits(state: &AppState) -> Result<(), ApiError> {
    let links = state.engine.look_up(|node| node.iter_links().collect()).await;
    let links = select_links(state, links, DocumentKind::Limit, is_doubtful_credit_note).await?;
    if links.is_empty() {
        return Ok(());
    }
    let scope = Some(links.clone());
    let review_all = move |planner: &mut Planner| {
        links.iter().try_for_each(|link| review_trustline(planner, *link))?;
        Ok(links.into_iter().map(|link| planner.firm.get_trustline_id(link)).collect())
    };
    let (ids, _) = run_plan(state, scope, false, review_all).await?;
    // The next review issues the planned documents, once the logs have caught up.
    PlanReporter::new(state).report_plan(BTreeMap::new(), ids);
    Ok(())
}

/// Keeps set-offs from passing the holds that this run has yet to derive. It must precede the first connection and request.
pub(crate) async fn require_first_reviews(state: &AppState) {
    let today = to_civil_date(read_wall_clock().get_date());
    // An error is logged, and each request that needs the store reports it.
    let credits = read_store(state, move |store| UnassignedCredits::load(store, today)).await;
    *state.transfer_watch.lock_unassigned_credits() = credits.unwrap_or_default();
    load_closed_invoices(state, state.engine.look_up(|node| node.iter_links().collect()).await).await.ok();
    let ids = list_unfinished_trustlines(state).await;
    state.engine.call_node(|node| node.enable_hold_reviews(ids)).await;
    require_hold_reviews(state, state.engine.look_up(|node| node.iter_links().collect()).await).await;
}

/// Requires a review of those of the trustlines `ids` that have not caught up, and may need a derived hold afterwards.
async fn require_catch_up_reviews(state: &AppState, ids: Vec<TrustlineId>) {
    let find_links = |node: &Node| -> BTreeMap<_, _> {
        let links = ids.into_iter().filter_map(|id| Some((node.find_link(id)?, id)));
        links.filter(|(link, _)| !node.get_trustline(*link).has_caught_up).collect()
    };
    let mut ids = state.engine.look_up(find_links).await;
    if !ids.is_empty() {
        require_hold_reviews(state, ids.keys().copied().collect()).await;
        let unfinished_ids = list_unfinished_trustlines(state).await;
        ids.retain(|_, id| unfinished_ids.contains(id));
        state.engine.call_node(|node| ids.into_keys().for_each(|link| node.require_hold_review(link))).await;
    }
}

/// Requires a review of those of `links` that may have a derived hold, a doubtful credit, or a queued credit that cuts an
/// announcement. After an error, all may.
async fn require_hold_reviews(state: &AppState, links: BTreeSet<LinkId>) {
    let noted_links = select_links(state, links.clone(), DocumentKind::Limit, is_doubtful_credit_note).await;
    let noted_links = noted_links.unwrap_or_else(|_| links.clone());
    let select_credited = {
        let is_credit =
            |document: &Document| matches!(document.get_kind(), DocumentKind::CreditNote | DocumentKind::Payment);
        let links = links.clone().into_iter();
        move |node: &Node| links.filter(|link| node.get_pending_documents(*link).any(is_credit)).collect()
    };
    let credited_links: BTreeSet<_> = state.engine.look_up(select_credited).await;
    let announced_links =
        select_links(state, credited_links.clone(), DocumentKind::Hold, is_unnamed_announcement).await;
    let select_held = |node: &Node| links.into_iter().filter(|link| may_have_hold(node, *link)).collect();
    let held_links: BTreeSet<_> = state.engine.look_up(select_held).await;
    let is_derived =
        |document: &Document| matches!(document.body, DocumentBody::Hold { reason: HoldReason::Unreconciled, .. });
    let links = select_links(state, held_links.clone(), DocumentKind::Hold, is_derived).await.unwrap_or(held_links);
    let links = links.into_iter().chain(noted_links).chain(announced_links.unwrap_or(credited_links));
    state.engine.call_node(|node| links.for_each(|link| node.require_hold_review(link))).await;
}

/// Returns the trustlines that have an open transfer, or one whose document may not be saved.
async fn list_unfinished_trustlines(state: &AppState) -> BTreeSet<TrustlineId> {
    // The error is logged.
    read_store(state, TransferStore::list_unfinished_trustlines).await.into_iter().flatten().collect()
}

/// Returns whether this firm's receivables on `link` are held in part, or its outbox has a hold.
fn may_have_hold(node: &Node, link: LinkId) -> bool {
    let view = node.get_trustline(link);
    view.record.state.get_held_amount(view.side.get_opposite()) > Amount::ZERO
        || node.get_pending_documents(link).any(|document| document.get_kind() == DocumentKind::Hold)
}

/// Watches each trustline whose set-offs wait for a review, and returns their ids.
async fn watch_due_reviews(state: &AppState) -> Vec<TrustlineId> {
    let list_ids = |node: &Node| -> Vec<_> {
        node.list_due_hold_reviews().into_iter().map(|link| node.get_trustline(link).id).collect()
    };
    let ids = state.engine.look_up(list_ids).await;
    for id in &ids {
        state.transfer_watch.lock_trustlines().entry(*id).or_default().reviewed_version = None;
    }
    ids
}

/// Reviews the watched trustlines in the background. While there is none, it sleeps until a document is saved.
pub(crate) async fn follow_transfers(state: AppState) {
    let (watch, mut commits) = (state.transfer_watch.clone(), state.engine.watch_commits());
    let mut document_commits = state.engine.watch_document_commits();
    for id in list_used_trustlines(&state).await.into_iter().flatten() {
        watch.lock_trustlines().entry(id).or_default();
    }
    // The error is logged, and the next import tries again.
    watch_import_holds(&state).await.ok();
    // The last run may have ended between a credit note and its review.
    let ids = state.engine.look_up(|node| node.iter_links().map(|link| node.get_trustline(link).id).collect()).await;
    watch_announcements(&state, ids).await.ok();
    let mut loader = ClosedInvoiceLoader::default();
    loop {
        commits.mark_unchanged();
        document_commits.mark_unchanged();
        // The error is logged, and the next iteration tries again.
        loader.load_caught_up_trustlines(&state).await.ok();
        watch_due_reviews(&state).await;
        let trustlines =
            watch.list_trustlines(|watched| watched.requests.iter().all(|other| other.strong_count() == 0));
        // A catch-up that brings no entry causes no commit.
        let is_unreviewed = trustlines.iter().any(|(_, version)| version.is_none());
        review_trustlines(&state, trustlines).await;
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let is_watching = !watch.lock_trustlines().is_empty();
        tokio::select! {
            () = std::future::ready(()), if is_unreviewed => {}
            _ = commits.changed(), if is_watching => {}
            _ = document_commits.changed() => {}
            () = watch.changes.notified() => {}
        }
    }
}

/// Returns the trustlines that may need a review after a start, and notes for each which invoices it awaits.
async fn list_used_trustlines(state: &AppState) -> Result<Vec<TrustlineId>, ApiError> {
    if !TransferStore::has_file(&state.data_directory) {
        return Ok(Vec::new());
    }
    let ids = state.engine.look_up(|node| node.iter_links().map(|link| node.get_trustline(link).id).collect()).await;
    let select_ids = |planner: &mut Planner| {
        let mut used_ids = planner.store.select_used_trustlines(ids)?;
        for (id, _) in planner.store.count_open()? {
            planner.firm.find_link(id).map(|link| review_trustline(planner, link)).transpose()?;
            used_ids.push(id);
        }
        Ok(used_ids)
    };
    // Its holds are not issued, because the logs may be old.
    Ok(run_plan(state, None, false, select_ids).await?.0)
}

/// Reviews those of `trustlines` that have caught up and differ from the given version. Returns whether that has
/// issued a document.
async fn review_trustlines(state: &AppState, trustlines: Vec<(TrustlineId, Option<Version>)>) -> bool {
    if trustlines.is_empty() {
        return false;
    }
    let find_changes = |node: &Node| -> Vec<_> {
        let find_change = |(id, reviewed_version)| {
            let (link, view) = node.find_link(id).map(|link| (link, node.get_trustline(link)))?;
            let version = (view.record.state.head.entry_count, node.get_pending_documents(link).count());
            let has_changed = reviewed_version != Some(version) || node.is_hold_review_due(link);
            (view.has_caught_up && has_changed).then(|| (id, link, version, node.get_hold_review_start(link)))
        };
        trustlines.into_iter().filter_map(find_change).collect()
    };
    let changes = state.engine.look_up(find_changes).await;
    let links: BTreeSet<_> = changes.iter().map(|(_, link, ..)| *link).collect();
    if links.is_empty() {
        return false;
    }
    // A plan that is committed from now on resets the version again.
    set_versions(state, changes.iter().map(|(id, _, version, _)| (*id, Some(*version))));
    let scope = Some(links.clone());
    let review_all = |planner: &mut Planner| links.into_iter().try_for_each(|link| review_trustline(planner, link));
    let Ok(((), planned)) = run_plan(state, scope, false, review_all).await else {
        set_versions(state, changes.iter().map(|(id, ..)| (*id, None)));
        return false;
    };
    let has_issued = !planned.is_empty();
    if has_issued {
        state.submit_documents(|_| planned.into_submissions().collect()).await;
    }
    let watch = state.transfer_watch.clone();
    let finish_reviews = move |node: &mut Node| {
        let trustlines = watch.lock_trustlines();
        changes
            .into_iter()
            .for_each(|(id, link, _, start)| node.finish_hold_review(link, start, trustlines.contains_key(&id)));
    };
    state.engine.call_node(finish_reviews).await;
    has_issued
}

fn set_versions(state: &AppState, versions: impl Iterator<Item = (TrustlineId, Option<Version>)>) {
    let mut trustlines = state.transfer_watch.lock_trustlines();
    for (id, version) in versions {
        trustlines.entry(id).and_modify(|watched| watched.reviewed_version = version);
    }
}
