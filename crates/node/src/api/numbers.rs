//! The spaces around the invoice numbers that a document names.

use sinbrook_protocol::ledger::{DocumentKey, DocumentKind, MAX_NAMED_INVOICES, Side};
use sinbrook_protocol::{Node, TrustlineId};

use super::AppState;

/// Removes the surrounding spaces of `numbers`, as saving those invoices did. An earlier release saved them with spaces.
pub(super) async fn trim_invoice_numbers(state: &AppState, id: TrustlineId, numbers: &mut [String]) {
    for number in numbers.iter_mut().take(MAX_NAMED_INVOICES).filter(|number| number.trim() != *number) {
        let keys = Side::ALL.map(|issuer| DocumentKey { issuer, kind: DocumentKind::Invoice, number: number.clone() });
        let is_saved = move |node: &Node| {
            node.find_link(id).is_some_and(|link| keys.iter().any(|key| node.find_document(link, key).is_some()))
        };
        if !state.engine.look_up(is_saved).await {
            *number = number.trim().into();
        }
    }
}
