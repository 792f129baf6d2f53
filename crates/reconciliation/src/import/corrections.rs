//! Passes the corrected dates and totals of saved invoices on to the trustline.

use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_formats::import::ImportItem;
use sinbrook_formats::import::item::ItemStatus;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody};

use super::Planner;
use super::draft::AccountDraft;
use super::saved::SavedDocument;

impl Planner<'_> {
    /// Plans a correction if the row `item` differs from this firm's invoice `saved`. A complete export is the latest state
    /// of the books. Any other file may be older than the log, so it only advances the due date.
    pub(super) fn plan_correction(
        &self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        saved: &SavedDocument,
        is_complete: bool,
    ) {
        if item.status != ItemStatus::Open {
            return;
        }
        let old @ (mut total, mut issue_date, mut due_date) = match draft.find_correction(saved.sequence) {
            Some(invoice) => {
                (invoice.amount, to_civil_date(invoice.issue_date), invoice.get_due_date().map(to_civil_date))
            }
            None => (saved.amount, saved.issue_date.unwrap_or(saved.booking_date), saved.due_date),
        };
        if is_complete {
            (issue_date, due_date) = (item.issue_date.unwrap_or(issue_date), item.due_date.or(due_date));
            let stated_total = item.total.unwrap_or_default().max(item.amount);
            // An invoice that was posted at its open amount needs its total only once more than that is open.
            let mut find_ceiling =
                || draft.find_open_invoice(draft.account.side, &saved.number).map(|item| item.ceiling);
            if stated_total > total && item.amount > find_ceiling().unwrap_or(Amount::ZERO) {
                total = stated_total;
            }
        } else {
            due_date = due_date.into_iter().chain(item.due_date).min();
        }
        let (invoice, is_changed) = (saved.number.clone(), (total, issue_date, due_date) != old);
        let (issue_date, due_date) = (to_protocol_date(issue_date), due_date.map(to_protocol_date));
        if is_changed {
            self.add_correction(draft, DocumentBody::Correction { invoice, total, issue_date, due_date });
        }
    }

    /// Plans the correction `body`, unless it would wait for the peer's upgrade and pause all set-offs.
    pub(super) fn add_correction(&self, draft: &mut AccountDraft, body: DocumentBody) {
        if body.get_ledger_version() <= draft.account.ledger_version {
            let number = self.format_unique_number(&format!("correction {}", draft.state.head.entry_count));
            draft.require_document(Document { number, body });
        }
    }
}
