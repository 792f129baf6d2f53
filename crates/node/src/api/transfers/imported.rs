//! What earlier imports mean for a credit note that is issued without a file.

use std::collections::BTreeSet;

use sinbrook_books::import::{Firm, find_note_text};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentKind};
use sinbrook_protocol::{LinkId, Node};

use crate::api::documents::{CreditNoteRequest, DocumentRequest};
use crate::api::imports::build_plan;
use crate::api::{ApiError, AppState};
use crate::store::Reader;
use crate::transfers::{PaymentDecision, PaymentError};

/// Returns those of `links` whose log or outbox has a document of `kind` that `is_selected`. It needs no books.
pub(super) async fn select_links(
    state: &AppState,
    links: BTreeSet<LinkId>,
    kind: DocumentKind,
    is_selected: fn(&Document) -> bool,
) -> Result<BTreeSet<LinkId>, ApiError> {
    if links.is_empty() {
        return Ok(links);
    }
    let inspect_links = move |node: &Node| -> Vec<_> {
        let inspect_link = |link| {
            let is_queued = node.get_pending_documents(link).any(is_selected);
            (link, is_queued, node.get_trustline(link).record.state.head.entry_count)
        };
        links.into_iter().map(inspect_link).collect()
    };
    let links = state.engine.read(inspect_links).await;
    let search_logs = move |ledger: &Reader| {
        let mut selected = BTreeSet::new();
        for (link, is_queued, entry_count) in links {
            let entries = ledger.find_documents(link, kind, entry_count).map_err(ApiError::internal)?;
            let mut records = entries.into_iter().filter_map(|stored| stored.into_document_record());
            selected.extend((is_queued || records.any(|record| is_selected(&record.document))).then_some(link));
        }
        Ok(selected)
    };
    state.read_ledger(search_logs).await
}

/// Replaces each credit note of `requests` that an import may have deducted from its invoice by that question.
pub async fn check_credit_notes(
    state: &AppState,
    requests: &mut [Result<DocumentRequest, ApiError>],
) -> Result<(), ApiError> {
    let get_undecided = |(index, request): (usize, &_)| match request {
        Ok(DocumentRequest::CreditNote(note)) if note.decision != Some(PaymentDecision::Record) => {
            Some((index, note.clone()))
        }
        _ => None,
    };
    let notes: Vec<(usize, CreditNoteRequest)> = requests.iter().enumerate().filter_map(get_undecided).collect();
    let ids: BTreeSet<_> = notes.iter().map(|(_, note)| note.trustline_id).collect();
    if ids.is_empty() {
        return Ok(());
    }
    let links = state.engine.look_up(|node| ids.into_iter().filter_map(|id| node.find_link(id)).collect()).await;
    let links = select_links(state, links, DocumentKind::Limit, |document| find_note_text(document).is_some()).await?;
    if links.is_empty() {
        return Ok(());
    }
    let scope = Some(links.clone());
    let list_doubts = move |firm: &Firm| {
        let mut doubts = Vec::new();
        for link in links {
            let account = firm.load_account(link)?;
            for (index, note) in notes.iter().filter(|(_, note)| note.trustline_id == account.id) {
                let deduction = account.find_including_deduction(
                    &note.number,
                    note.amount,
                    note.invoice.as_deref(),
                    note.issue_date,
                )?;
                doubts.extend(deduction.map(|label| (*index, label)));
            }
        }
        Ok::<_, ReportError>(doubts)
    };
    for (index, label) in build_plan(state, scope, list_doubts).await?.0 {
        requests[index] = Err(PaymentError::PossibleDuplicate(label).into());
    }
    Ok(())
}
