//! Keeps the customers whose invoices are factored or collected by direct debit out of set-offs.
//!
//! Only the owner knows them. A note may say so in any wording, so until the owner has answered, a customer with a note
//! counts as one of them.

use std::collections::BTreeSet;

use sinbrook_formats::import::item::ItemStatus;
use sinbrook_formats::import::{FileSide, ImportError, ItemKind};
use sinbrook_protocol::LinkId;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, Setting};

use super::draft::AccountDraft;
use super::{ImportPlan, Planner, Row};

/// The number of the change that switches set-offs off for a note. A log takes it once, so the owner's change stands.
const NOTED_NUMBER: &str = "collection question";

/// Returns the warning for `customer_count` customers that wait for the answer.
pub(super) fn describe_noted_customers(customer_count: usize) -> Option<String> {
    (customer_count > 0).then(|| {
        format!(
            "set-offs with {customer_count} of the customers are switched off, because a note on their invoices may name \
             a factor or a direct debit; an import with the option collected-customers switches on those that it does not name"
        )
    })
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
            Some(text) if text.eq_ignore_ascii_case("all") => {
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
        let mut set_term = |number, is_enabled| {
            draft
                .add_document(Document { number, body: DocumentBody::Amend(vec![Setting::SetOffEnabled(is_enabled)]) })
                .is_ok()
        };
        if is_collected && (is_enabled || is_waiting) {
            set_term(self.format_unique_number("collected"), false);
        } else if is_waiting && self.options.collected_customers.is_some() {
            set_term(self.format_unique_number("not collected"), true);
        } else if is_waiting {
            plan.noted_count += 1;
        } else if is_enabled && !self.has_collection_answer() && rows.iter().any(is_noted) {
            plan.noted_count += usize::from(set_term(NOTED_NUMBER.into(), false));
        }
    }
}
