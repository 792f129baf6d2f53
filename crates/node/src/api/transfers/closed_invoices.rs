//! Keeps the invoices that imports have skipped as closed in memory, so that their trustlines need no reviews.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard, PoisonError};

use sinbrook_books::import::ClosedInvoices;
use sinbrook_protocol::ledger::{Document, DocumentKind};
use sinbrook_protocol::node::TrustlineView;
use sinbrook_protocol::{LinkId, Node, TrustlineId};

use crate::api::{ApiError, AppState};
use crate::calendar::{read_wall_clock, to_civil_date};
use crate::store::Reader;

/// The closed invoices of all trustlines.
#[derive(Default)]
pub(super) struct ClosedInvoiceIndex(Mutex<BTreeMap<TrustlineId, ClosedInvoices>>);

impl ClosedInvoiceIndex {
    fn lock_trustlines(&self) -> MutexGuard<'_, BTreeMap<TrustlineId, ClosedInvoices>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Adds this firm's `document` on the trustline `id`, if it is a note of closed invoices.
    pub fn add_document(&self, id: TrustlineId, document: &Document) {
        if document.get_kind() == DocumentKind::Limit {
            self.lock_trustlines().entry(id).or_default().add_document(document);
        }
    }

    /// Returns the hold that must follow `document` on `trustline` if it is new, and no import has compared it.
    pub fn find_hold(&self, trustline: &TrustlineView<'_>, document: &Document) -> Option<Document> {
        let (trustlines, record) = (self.lock_trustlines(), trustline.record);
        let (invoices, today) = (trustlines.get(&trustline.id)?, to_civil_date(read_wall_clock().get_date()));
        invoices.find_hold(document, record.ledger_version, record.state.head.entry_count, today)
    }
}

/// Fills the index from the logs and the outboxes.
#[derive(Default)]
pub(super) struct ClosedInvoiceLoader {
    /// The trustlines that were read after their catch-up. Their later notes pass the index on their way to the outbox.
    complete_ids: BTreeSet<TrustlineId>,
}

impl ClosedInvoiceLoader {
    /// Reads the trustlines that have caught up since the last call, because an old disk may have lacked their notes.
    pub async fn load_caught_up_trustlines(&mut self, state: &AppState) -> Result<(), ApiError> {
        let list_ids = |node: &Node| -> Vec<_> {
            let views = node.iter_links().map(|link| (link, node.get_trustline(link)));
            views.filter(|(_, view)| view.has_caught_up).map(|(link, view)| (link, view.id)).collect()
        };
        let mut ids = state.engine.look_up(list_ids).await;
        ids.retain(|(_, id)| !self.complete_ids.contains(id));
        load_closed_invoices(state, ids.iter().map(|(link, _)| *link).collect()).await?;
        self.complete_ids.extend(ids.into_iter().map(|(_, id)| id));
        Ok(())
    }
}

/// Adds the saved and the queued notes of `links` to the index.
pub(super) async fn load_closed_invoices(state: &AppState, links: Vec<LinkId>) -> Result<(), ApiError> {
    if links.is_empty() {
        return Ok(());
    }
    let watch = state.transfer_watch.clone();
    let inspect_links = move |node: &Node| -> Vec<_> {
        let inspect_link = |link| {
            let view = node.get_trustline(link);
            node.get_pending_documents(link).for_each(|document| watch.closed_invoices.add_document(view.id, document));
            (link, view.id, view.side, view.record.state.head.entry_count)
        };
        links.into_iter().map(inspect_link).collect()
    };
    let (links, watch) = (state.engine.read(inspect_links).await, state.transfer_watch.clone());
    let search_logs = move |ledger: &Reader| {
        for (link, id, side, entry_count) in links {
            let mut entries =
                ledger.find_documents(link, DocumentKind::Limit, entry_count).map_err(ApiError::internal)?;
            entries.retain(|stored| stored.entry.get_author() == side);
            for record in entries.into_iter().filter_map(|stored| stored.into_document_record()) {
                watch.closed_invoices.add_document(id, &record.document);
            }
        }
        Ok(())
    };
    state.read_ledger(search_logs).await
}
