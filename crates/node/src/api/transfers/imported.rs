//! What earlier imports mean for a credit note that is issued without a file.

use std::collections::BTreeSet;

use sinbrook_books::import::bank::StoredCredits;
use sinbrook_books::import::{Account, Firm, find_note_text};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentKind};
use sinbrook_protocol::{LinkId, Node, TrustlineId};

use crate::api::documents::{CreditNoteRequest, DocumentRequest};
use crate::api::imports::build_plan;
use crate::api::{ApiError, AppState};
use crate::store::Reader;
use crate::transfers::{CreditReader, PaymentDecision, PaymentError};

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

/// Returns the links of those of the trustlines `ids` that have not caught up since a restore.
async fn select_restored_links(state: &AppState, ids: BTreeSet<TrustlineId>) -> Result<BTreeSet<LinkId>, ApiError> {
    let list_stale = move |node: &Node| -> Vec<_> {
        let links = ids.iter().filter_map(|id| Some((*id, node.find_link(*id)?)));
        links.filter(|(_, link)| !node.get_trustline(*link).has_caught_up).collect()
    };
    let stale_links = state.engine.look_up(list_stale).await;
    if stale_links.is_empty() {
        return Ok(BTreeSet::new());
    }
    let credits = CreditReader::new(state.data_directory.to_path_buf());
    let select_restored = move || {
        let mut links = BTreeSet::new();
        for (id, link) in stale_links {
            links.extend(credits.is_restored(id)?.then_some(link));
        }
        Ok::<_, ReportError>(links)
    };
    Ok(state.limits.run_blocking(select_restored).await??)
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
    let restored_links = select_restored_links(state, ids.clone()).await?;
    let get_invoice = |request: &_| match request {
        DocumentRequest::Invoice(invoice) => Some((invoice.trustline_id, invoice.number.clone())),
        _ => None,
    };
    let new_invoices: BTreeSet<_> =
        requests.iter().flatten().filter(|_| !restored_links.is_empty()).filter_map(get_invoice).collect();
    let links = state.engine.look_up(|node| ids.into_iter().filter_map(|id| node.find_link(id)).collect()).await;
    let links = select_links(state, links, DocumentKind::Limit, |document| find_note_text(document).is_some()).await?;
    let links = &links | &restored_links;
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
                if let Some(label) = deduction {
                    doubts.push((*index, PaymentError::PossibleDuplicate(label)));
                } else if restored_links.contains(&link) && may_concern_lost_invoice(&account, note, &new_invoices)? {
                    let message = "this node was restored, and has not heard from the other firm's node since, so it \
                                   does not know whether a later import has deducted this credit note";
                    doubts.push((*index, PaymentError::NeedsConfirmation(message.into())));
                }
            }
        }
        Ok::<_, ReportError>(doubts)
    };
    for (index, error) in build_plan(state, scope, list_doubts).await?.0 {
        requests[index] = Err(error.into());
    }
    Ok(())
}

/// Returns whether `note` is new, and names no invoice of `account` and none of the `new_invoices` of its batch.
fn may_concern_lost_invoice(
    account: &Account,
    note: &CreditNoteRequest,
    new_invoices: &BTreeSet<(TrustlineId, String)>,
) -> Result<bool, ReportError> {
    if account.find_exact(DocumentKind::CreditNote, &note.number)?.is_some() {
        return Ok(false);
    }
    let Some(invoice) = &note.invoice else { return Ok(true) };
    Ok(!new_invoices.contains(&(account.id, invoice.clone()))
        && account.find_exact(DocumentKind::Invoice, invoice)?.is_none())
}
