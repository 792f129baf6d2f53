//! Decides whether the money that has closed a new row belongs to the history, or is booked by the source.

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_formats::import::{FileSide, ImportItem, ItemKind};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, Source};

use super::draft::AccountDraft;
use super::lists::AccountRows;
use super::{Planner, Row};
use crate::payments::build_skipped_note;

/// Starts the number of the note that has the days of an [`Opening`].
const OPENING_PREFIX: &str = "opening ";
/// The terms of an invoice without a due date.
const DEFAULT_TERM_DAYS: i32 = 30;
/// A paid invoice that was due longer before the first bank day counts as paid by then.
const MAX_OVERDUE_DAYS: i32 = 60;
/// The most skipped invoices of one account that get a note. Notes share a daily quota with the changes of terms.
const MAX_SKIPPED_NOTES: usize = 300;

/// The end of a typed account's history. The invoices that were closed by then and their credits are not in its balance.
/// Release 0.5.0 skipped all closed rows and wrote no note, so its history ends at the first import after the upgrade.
#[derive(Clone, Copy)]
pub(super) struct Opening {
    /// The last day that the rows of the first import cover.
    listed_day: Date,
    /// The attested day of the first import, or else the day before that import. It is at least `listed_day`.
    pub last_day: Date,
    is_saved: bool,
}

/// Returns whether the source may never book a payment of the paid invoice `item`, because that of a deposit invoice has paid it.
pub(super) fn is_prepaid(item: &ImportItem) -> bool {
    item.is_paid() && item.may_overlap
}

/// Returns whether the file has deducted money from `item` that only another document shows.
fn is_settled(item: &ImportItem) -> bool {
    item.is_paid() || (item.kind == ItemKind::CreditNote && item.total > Some(item.amount))
}

impl Planner<'_> {
    /// Returns the opening that the log has, or else the one that `rows` define.
    pub(super) fn find_opening(&self, draft: &AccountDraft, rows: &[Row]) -> Option<Opening> {
        let (side, yesterday) = (draft.account.side, self.today.yesterday().ok()?);
        let summary = draft.state.get_account(side);
        let exported_day = summary.statements[side].map(|header| to_civil_date(header.posted_through));
        let notes = draft.list_prefixed_numbers(side, DocumentKind::Limit, OPENING_PREFIX);
        let saved_days = notes.first().and_then(|(number, _)| {
            let (listed_day, last_day) = number[OPENING_PREFIX.len()..].split_once(' ')?;
            Some([listed_day.parse().ok()?, last_day.parse().ok()?])
        });
        let find_covered_day = |Row { item, .. }: &Row| match is_settled(item) {
            true => item.issue_date.max(item.paid_date),
            false => item.issue_date?.yesterday().ok(),
        };
        let [listed_day, last_day] = saved_days.unwrap_or_else(|| {
            let attested_day = self.options.posted_through.max(summary.posted_through.map(to_civil_date));
            let last_day = attested_day.unwrap_or(yesterday);
            [rows.iter().filter_map(find_covered_day).max().unwrap_or(last_day).min(self.today), last_day]
        });
        let listed_day = exported_day.unwrap_or(listed_day).max(listed_day);
        Some(Opening { listed_day, last_day: last_day.max(listed_day), is_saved: saved_days.is_some() })
    }
}

impl AccountRows<'_> {
    /// Plans the note of a typed account's opening, unless the log has it, and returns that opening.
    pub fn save_opening(&mut self, draft: &mut AccountDraft) -> Option<Opening> {
        let opening = self.opening.as_mut()?;
        if !std::mem::replace(&mut opening.is_saved, true) {
            let number = format!("{OPENING_PREFIX}{} {}", opening.listed_day, opening.last_day);
            draft.require_document(Document { number, body: DocumentBody::Amend(Vec::new()) });
        }
        Some(*opening)
    }

    /// Returns whether `item` is dated from the first bank day on, or follows the rows of a typed account's first import.
    pub fn is_after_opening(&mut self, draft: &mut AccountDraft, item: &ImportItem) -> bool {
        match self.save_opening(draft) {
            Some(opening) => item.issue_date > Some(opening.listed_day),
            None => {
                let first_day = self.planner.context.firm.bank_from.filter(|_| self.source == Source::Bank);
                first_day.is_some() && item.issue_date >= first_day
            }
        }
    }

    /// Returns why [`Self::has_booked_money`] is undecided about `item`, and what decides it.
    pub fn describe_unknown_payment(&self, item: &ImportItem) -> &'static str {
        match self.source {
            Source::Bank if is_prepaid(item) => {
                "an earlier invoice may have its prepaid amount; import the bank statements and then this file again, or \
                 issue it by hand if the statements have a payment of its own"
            }
            Source::Bank => {
                "it may have been paid before the first bank day; export the paid dates, or import the bank statements \
                 and then this file again, or issue it by hand if the statements have its payment"
            }
            _ if is_prepaid(item) => {
                "it is prepaid, and no recorded payment has its amount; issue it by hand if you record one"
            }
            _ => {
                "it may have been paid before the first import; issue it by hand if you record its payment, and then \
                 attest a day with the option posted-through"
            }
        }
    }

    /// Returns whether the source books the money that has closed the new invoice `item`, so that the trustline needs
    /// it. `None` means that neither the file nor the log shows that.
    pub fn has_booked_money(&mut self, draft: &mut AccountDraft, item: &ImportItem) -> Option<bool> {
        let total = item.total.unwrap_or_default();
        if self.side == FileSide::Payables || !item.is_paid() || total <= Amount::ZERO {
            return Some(false);
        }
        match self.is_paid_after_opening(draft, item) {
            Some(true) if is_prepaid(item) => self.has_own_payment(draft, item, total),
            None if self.source == Source::Bank => self.has_later_payment(draft, item, total),
            decision => decision,
        }
    }

    /// Returns whether the dates show that the paid invoice `item` was open at the opening.
    fn is_paid_after_opening(&mut self, draft: &mut AccountDraft, item: &ImportItem) -> Option<bool> {
        let (side, first_date) = (draft.account.side, item.issue_date.max(item.paid_date));
        let summary = draft.state.get_account(side);
        if let Some(Opening { listed_day, last_day, .. }) = self.save_opening(draft) {
            let is_history = first_date <= Some(if summary.posted_through.is_some() { last_day } else { listed_day });
            return (is_history || first_date > Some(last_day)).then_some(!is_history);
        }
        let Some(bank_from) = self.planner.context.firm.bank_from.filter(|_| self.source == Source::Bank) else {
            return Some(false);
        };
        // An opening export has shown whether an earlier invoice was open.
        let is_exported = item.issue_date <= summary.statements[side].map(|last| to_civil_date(last.posted_through));
        (item.issue_date >= Some(bank_from) || is_exported || item.paid_date.is_some())
            .then_some(item.issue_date >= Some(bank_from) || (!is_exported && first_date >= Some(bank_from)))
    }

    /// Returns whether the source has a payment of `total` for `item`, which [is prepaid](is_prepaid).
    fn has_own_payment(&mut self, draft: &mut AccountDraft, item: &ImportItem, total: Amount) -> Option<bool> {
        let (source, surplus) = (self.source, self.load_surplus(draft));
        if surplus.take_credit(total) {
            return Some(true);
        }
        let summary = draft.state.get_account(draft.account.side);
        if source == Source::Bank && summary.posted_through.map(to_civil_date) < item.issue_date {
            let has_deposit_invoice =
                item.list_references().next().is_some() || surplus.unlisted_totals.contains(&total);
            return (!has_deposit_invoice).then_some(true);
        }
        (!surplus.may_cover(total, summary.pending_amount)).then_some(false)
    }

    /// Returns whether the bank statements have the payment of `total` for `item`, which precedes them and has no paid date.
    fn has_later_payment(&mut self, draft: &mut AccountDraft, item: &ImportItem, total: Amount) -> Option<bool> {
        // It was probably paid by its due date, so the statements up to that day have its money if any has.
        let due_date = item.due_date.or(item.issue_date.map(|date| date.saturating_add(DEFAULT_TERM_DAYS.days())));
        let (bank_from, summary) = (self.planner.context.firm.bank_from, draft.state.get_account(draft.account.side));
        if due_date.map(|date| date.saturating_add(MAX_OVERDUE_DAYS.days())) < bank_from {
            return Some(false);
        }
        if due_date < bank_from {
            // A later statement asks about a credit that names it.
            self.skipped_count += 1;
            let note = build_skipped_note(&item.number).filter(|_| self.skipped_count <= MAX_SKIPPED_NOTES);
            note.into_iter().for_each(|note| drop(draft.add_document(note)));
            return (!self.load_surplus(draft).has_credit(total)).then_some(false);
        }
        let awaits_statement =
            summary.posted_through.map(to_civil_date) < due_date.min(self.planner.today.yesterday().ok());
        let surplus = self.load_surplus(draft);
        if surplus.take_credit(total) {
            return Some(true);
        }
        (!awaits_statement && !surplus.may_cover(total, Amount::ZERO)).then_some(false)
    }
}
