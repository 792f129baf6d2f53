//! Excludes a known invoice each time that a cause appears in the files.
//!
//! The log records each start of a cause by an exclusion, and each end by a note. The owner's release stands between the two.
//! A column's new value does not prove that an exclusion may end. A connector reads the cause itself, so it releases its own.

use std::collections::HashMap;

use sinbrook_formats::import::item::ItemStatus;
use sinbrook_formats::import::matching::is_same_firm;
use sinbrook_formats::import::{Field, FileSide, ImportItem};
use sinbrook_formats::numbers::hash_text;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, Exclusion, Source};

use super::Row;
use super::draft::AccountDraft;
use super::lists::AccountRows;
use super::saved::SavedDocument;
use crate::payments::build_note;

pub(super) const START_PREFIX: &str = "exclude ";
const END_PREFIX: &str = "exclusion ended ";
/// Starts the note that a connector has shown a cause.
const TRACKED_PREFIX: &str = "exclusion tracked ";
/// The causes that a row can have, each with the columns that show it.
const CAUSE_FIELDS: [(Exclusion, &[Field]); 3] = [
    (Exclusion::Other, &[Field::Status]),
    (Exclusion::Collected, &[Field::Status, Field::PaymentMethod, Field::Note]),
    (Exclusion::Assigned, &[Field::Status, Field::Payee]),
];

/// The numbers of starts, of ends and of a connector's notes, by the hash of an invoice's number and the cause.
pub(super) type ExclusionCounts = HashMap<String, [usize; 3]>;

fn count_exclusions(draft: &AccountDraft) -> ExclusionCounts {
    let mut counts = ExclusionCounts::new();
    let notes = [
        (DocumentKind::Account, START_PREFIX),
        (DocumentKind::Limit, END_PREFIX),
        (DocumentKind::Limit, TRACKED_PREFIX),
    ];
    for (index, (kind, prefix)) in notes.into_iter().enumerate() {
        for (number, _) in draft.list_prefixed_numbers(draft.account.side, kind, prefix) {
            let key = Vec::from_iter(number[prefix.len()..].split(' ').take(2)).join(" ");
            counts.entry(key).or_default()[index] += 1;
        }
    }
    counts
}

pub(super) fn describe_exclusion(reason: String) -> String {
    format!("{reason}, so it is kept out of set-offs until you release its exclusion")
}

impl AccountRows<'_> {
    /// Returns each cause for which the money of `item` may not be the customer's transfer to the supplier, with its reason.
    pub fn list_exclusions(&self, draft: &AccountDraft, item: &ImportItem) -> Vec<(Exclusion, String)> {
        let names_peer = || item.payee.iter().any(|name| is_same_firm(name, &draft.account.peer_name));
        let payee = match self.side {
            FileSide::Receivables => self.planner.find_other_firm(&item.payee),
            FileSide::Payables => item.payee.first().filter(|name| **name != item.counterparty && !names_peer()),
        };
        let assignment = payee.map(|name| (Exclusion::Assigned, format!("its payee is {name:?}")));
        assignment.into_iter().chain(item.exclusion.clone().map(|other| (other.cause, other.reason))).collect()
    }

    /// Returns a message if `item` is a bill that this firm does not pay by transfer, so that its list states it as zero.
    pub fn find_unpayable_cause(&self, draft: &AccountDraft, item: &ImportItem) -> Option<String> {
        let is_open_bill = self.side == FileSide::Payables && item.status == ItemStatus::Open;
        let (_, reason) = is_open_bill.then(|| self.list_exclusions(draft, item))?.into_iter().next()?;
        Some(format!("{reason}, so it is neither set off nor paid by a run until complete payables show otherwise"))
    }

    /// Records the causes of `row`, whose invoice has `number`, if it comes from a connector.
    pub fn track_exclusions(&self, draft: &mut AccountDraft, row: &Row, number: &str) {
        if self.side == FileSide::Receivables && row.is_from_connector() {
            for (cause, _) in self.list_exclusions(draft, row.item) {
                draft.require_document(build_note(format!("{TRACKED_PREFIX}{} {cause:?}", hash_text(number))));
            }
        }
    }

    /// Returns the release of `saved` if a connector has excluded it, and its `row` has no cause any longer. It waits until
    /// the log has what the row shows as paid, because a booked payment order ends its cause too.
    pub fn plan_release(&mut self, draft: &mut AccountDraft, row: &Row, saved: &SavedDocument) -> Option<Document> {
        let counts = self.exclusion_counts.as_ref().filter(|_| row.is_from_connector())?;
        let (side, hash) = (draft.account.side, hash_text(&saved.number));
        let get_counts = |cause: Exclusion| counts.get(&format!("{hash} {cause:?}")).copied().unwrap_or_default();
        let counts = CAUSE_FIELDS.map(|(cause, _)| (cause, get_counts(cause)));
        let is_tracked =
            |cause| counts.iter().any(|(other, [.., tracked_count])| *other == cause && *tracked_count > 0);
        let has_ended = counts.iter().all(|(cause, [issued_count, end_count, _])| {
            issued_count + usize::from(saved.exclusion == Some(*cause)) <= *end_count
        });
        let end_count: usize = counts.iter().map(|(_, [_, end_count, _])| end_count).sum();
        let invoice = draft.find_open_invoice(side, &saved.number).filter(|_| has_ended && end_count > 0)?;
        invoice.get_limits().exclusion.filter(|cause| is_tracked(*cause))?;
        // The owner's exclusions have a time and an index in their numbers.
        let numbers = draft.list_prefixed_numbers(side, DocumentKind::Account, START_PREFIX).into_iter();
        let records = numbers.rev().filter(|(number, _)| number.contains('#'));
        let mut records = records.filter_map(|(number, _)| draft.find_document(side, DocumentKind::Account, &number));
        let owner_exclusion = records.find_map(|record| match record.document.body {
            DocumentBody::Exclude { invoice, exclusion } if invoice == saved.number => Some(exclusion),
            _ => None,
        });
        let [booked_amount, set_off_amount] = self.get_set_offs(draft, saved);
        let is_current = row.item.amount >= invoice.remainder + set_off_amount - booked_amount;
        let is_free = owner_exclusion.flatten().is_none() && self.list_exclusions(draft, row.item).is_empty();
        let body = DocumentBody::Exclude { invoice: saved.number.clone(), exclusion: None };
        (is_current && is_free).then(|| Document { number: format!("exclusion released {hash} {end_count}"), body })
    }

    /// Records which causes `row` starts or ends for its invoice `saved`. Returns a message if one starts.
    pub fn plan_exclusion(&mut self, draft: &mut AccountDraft, row: &Row, saved: &SavedDocument) -> Option<String> {
        if self.side == FileSide::Payables || matches!(row.item.status, ItemStatus::Closed(..)) {
            return None;
        }
        let causes = self.list_exclusions(draft, row.item);
        // No row has shown what an earlier release has noted.
        let posted_cause = saved.exclusion.filter(|_| !self.load_notes(draft).is_excluded(&row.item.number));
        let counts = self.exclusion_counts.get_or_insert_with(|| count_exclusions(draft));
        if causes.is_empty() && posted_cause.is_none() && counts.is_empty() {
            return None;
        }
        let invoice = draft.find_invoice(draft.account.side, &saved.number);
        let old_exclusion = invoice.as_ref().and_then(|invoice| invoice.get_limits().exclusion);
        let is_open = invoice.is_some_and(|invoice| invoice.remainder > Amount::ZERO);
        let (hash, mut new_reason) = (hash_text(&saved.number), None);
        for (cause, fields) in CAUSE_FIELDS {
            let key = format!("{hash} {cause:?}");
            let [issued_count, end_count, tracked_count] = counts.get(&key).copied().unwrap_or_default();
            let start_count = issued_count + usize::from(posted_cause == Some(cause));
            let reason = causes.iter().find(|(other, _)| *other == cause).map(|(_, reason)| reason);
            let has_column = || row.has_column(fields) || (tracked_count > 0 && row.is_from_connector());
            // A release does not outlast its invoice, which a later export may reopen.
            let is_forgotten = self.source == Source::Books && !is_open && old_exclusion.is_none();
            if start_count > end_count {
                if is_forgotten || (reason.is_none() && has_column()) {
                    let number = format!("{END_PREFIX}{key} {start_count}");
                    draft.require_document(Document { number, body: DocumentBody::Amend(Vec::new()) });
                    counts.entry(key).or_default()[1] += 1;
                }
            // An e-invoice never changes, so it is no later input than the export that has ended its cause.
            } else if let Some(reason) = reason.filter(|_| start_count == 0 || !row.is_e_invoice()) {
                new_reason = Some(reason.clone());
                if is_open {
                    let suffix = if issued_count == 0 { String::new() } else { format!(" {}", issued_count + 1) };
                    // No credit pays an assigned invoice unless it names it, so that cause stays.
                    let exclusion = old_exclusion.filter(|old| *old == Exclusion::Assigned).or(Some(cause));
                    let body = DocumentBody::Exclude { invoice: saved.number.clone(), exclusion };
                    draft.require_document(Document { number: format!("{START_PREFIX}{key}{suffix}"), body });
                    counts.entry(key).or_default()[0] += 1;
                }
            }
        }
        let reason = new_reason?;
        let question = self.ask_about_excluded_amount(draft, row.item, saved, &reason);
        question.or(is_open.then(|| describe_exclusion(reason)))
    }
}
