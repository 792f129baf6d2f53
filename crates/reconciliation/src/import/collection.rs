//! Keeps the customers whose invoices are factored or collected by direct debit out of set-offs.
//!
//! Only the owner knows them. A note may say so in any wording, so until the owner has answered, a customer with a note
//! counts as one of them.

use std::collections::BTreeSet;

use sinbrook_formats::import::item::ItemStatus;
use sinbrook_formats::import::{FileSide, ImportError, ItemKind};
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKey, DocumentKind, Setting, Side, TrustlineState};
use sinbrook_protocol::{LinkId, Time};
use sinbrook_reports::ReportError;

use super::draft::{AccountDraft, DraftReader};
use super::{ImportPlan, Planner, Row};
use crate::payments::{AccountLog, AccountView, LogReader};

/// The number of the change that switches set-offs off for a note. A log takes it once, so the owner's change stands.
pub const NOTED_NUMBER: &str = "collection question";
/// Starts the number of the change that switches set-offs off for a customer that the owner has named.
const COLLECTED_PREFIX: &str = "collected ";

impl crate::payments::FirmView {
    /// Returns the change by which the answer `all` names a customer that is invoiced before its first import.
    pub fn build_collected_term() -> Document {
        Document {
            number: format!("{COLLECTED_PREFIX}all"),
            body: DocumentBody::Amend(vec![Setting::SetOffEnabled(false)]),
        }
    }
}

/// Returns the warning for `customer_count` customers that wait for the answer.
pub(super) fn describe_noted_customers(customer_count: usize) -> Option<String> {
    (customer_count > 0).then(|| {
        format!(
            "set-offs with {customer_count} of the customers are switched off, because a note on their invoices may name \
             a factor or a direct debit; an owner's import with the option collected-customers switches on those that it does not name"
        )
    })
}

/// Returns whether `creditor` has named its debtor as factored or collected, and has not switched set-offs on since.
pub(crate) fn is_collected(state: &TrustlineState, log: &mut dyn AccountLog, creditor: Side) -> bool {
    let list_changes =
        |log: &dyn AccountLog, prefix| log.list_numbers(creditor, DocumentKind::Limit, prefix, usize::MAX);
    let answers =
        if state.parties[creditor].set_off.is_enabled { Vec::new() } else { list_changes(log, COLLECTED_PREFIX) };
    let Some(last_sequence) = answers.iter().map(|(_, sequence)| *sequence).max() else { return false };
    let later_changes = list_changes(log, "").into_iter().filter(|(_, sequence)| *sequence > last_sequence);
    !later_changes
        .filter_map(|(number, _)| {
            log.find_document(&DocumentKey { issuer: creditor, kind: DocumentKind::Limit, number })
        })
        .any(|record| record.document.get_settings().contains(&Setting::SetOffEnabled(true)))
}

/// Starts the number of the change by which an answer leaves a customer out.
const UNCOLLECTED_PREFIX: &str = "not collected ";

/// Returns whether the latest answer has named the peer of `draft`.
fn is_named(draft: &mut AccountDraft) -> bool {
    let find_last = |prefix| draft.list_prefixed_numbers(draft.account.side, DocumentKind::Limit, prefix).pop();
    let [named, omitted] = [COLLECTED_PREFIX, UNCOLLECTED_PREFIX].map(|prefix| find_last(prefix).map(|last| last.1));
    named > omitted && draft.is_collected()
}

/// Returns whether the latest answer has named the peer of `account`, so that its set-offs must stay off.
pub fn is_named_as_collected(account: &AccountView, logs: &impl LogReader, now: Time) -> Result<bool, ReportError> {
    let mut result = false;
    logs.visit_draft(account, now, &mut |draft| {
        draft.apply_queued_documents();
        result = is_named(draft);
    })?;
    Ok(result)
}

/// Returns whether the last change of this firm's set-off term is the one for a note.
fn waits_for_answer(draft: &mut AccountDraft) -> bool {
    let side = draft.account.side;
    let changes_term = |draft: &mut AccountDraft, number: &str| {
        let settings =
            draft.find_document(side, DocumentKind::Limit, number).map(|saved| saved.document.get_settings());
        settings.into_iter().flatten().any(|setting| matches!(setting, Setting::SetOffEnabled(_)))
    };
    if !changes_term(draft, NOTED_NUMBER) {
        return false;
    }
    let numbers = draft.list_numbers(side, DocumentKind::Limit);
    let mut later_numbers = numbers.iter().rev().take_while(|(number, _)| number != NOTED_NUMBER);
    !later_numbers.any(|(number, _)| changes_term(draft, number))
}

impl Planner<'_> {
    pub(super) fn has_collection_answer(&self) -> bool {
        self.context.has_collection_answer || self.options.collected_customers.is_some()
    }

    /// Returns the trustlines that `collected_customers` names.
    pub(super) fn list_collected_links(&self) -> Result<BTreeSet<LinkId>, ImportError> {
        let find_link = |name: &str| {
            let link = self.counterparties.find_link(name.trim(), &[]);
            let account = self.context.accounts.iter().find(|account| name.trim().parse() == Ok(account.id));
            let link = account.map_or(link, |account| Ok(account.link));
            link.map_err(|error| ImportError::Option(format!("collected_customers: {}", error.message)))
        };
        match self.options.collected_customers.as_deref().map(str::trim) {
            None => Ok(BTreeSet::new()),
            Some(text) if text.eq_ignore_ascii_case("none") => Ok(BTreeSet::new()),
            Some(_) if self.options.collects_all_customers() == Some(true) => {
                Ok(self.context.accounts.iter().map(|account| account.link).collect())
            }
            Some(text) => {
                find_link(text).map(|link| [link].into()).or_else(|_| text.split(',').map(find_link).collect())
            }
        }
    }

    /// Switches set-offs off if the peer `is_collected`, or if one of its `rows` has a note and the owner has not answered.
    /// An answer that does not name the peer undoes the latter.
    pub(super) fn plan_set_off_term(
        &self,
        draft: &mut AccountDraft,
        rows: &[Row],
        is_collected: bool,
        plan: &mut ImportPlan,
    ) {
        let is_noted = |Row { item, side, .. }: &Row| {
            item.has_note
                && (*side, item.kind, &item.status) == (FileSide::Receivables, ItemKind::Invoice, &ItemStatus::Open)
        };
        let is_enabled = draft.state.parties[draft.account.side].set_off.is_enabled;
        let is_waiting = !is_enabled && waits_for_answer(draft);
        let set_term = |draft: &mut AccountDraft, number, is_enabled| {
            let document_count = draft.documents.len();
            let body = DocumentBody::Amend(vec![Setting::SetOffEnabled(is_enabled)]);
            draft.require_document(Document { number, body });
            draft.documents.len() > document_count
        };
        // The answer `all` covers each later trustline once, so that the owner's change stands.
        let is_covered = self.options.has_collected_all
            && self.options.collected_customers.is_none()
            && draft.list_prefixed_numbers(draft.account.side, DocumentKind::Limit, COLLECTED_PREFIX).is_empty();
        if is_collected || is_covered {
            if !is_named(draft) {
                set_term(draft, self.format_unique_number(COLLECTED_PREFIX.trim_end()), false);
            }
        } else if is_waiting && self.options.collected_customers.is_some() {
            set_term(draft, self.format_unique_number(UNCOLLECTED_PREFIX.trim_end()), true);
        } else if self.options.collected_customers.is_some() && is_named(draft) {
            // The answer may only add other customers, so this just lets the owner switch set-offs on.
            set_term(draft, self.format_unique_number(UNCOLLECTED_PREFIX.trim_end()), false);
        } else if is_waiting {
            plan.noted_count += 1;
        } else if is_enabled && !self.has_collection_answer() && rows.iter().any(is_noted) {
            plan.noted_count += usize::from(set_term(draft, NOTED_NUMBER.into(), false));
        }
    }
}
