//! Plans the rows that are closed in the files or on the trustline, but not in both.
//!
//! Without books an invoice and the credit that closes it arrive separately, so the trustline needs both or neither.

use std::collections::{HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_formats::import::item::Closure;
use sinbrook_formats::import::{FileSide, ImportItem};
use sinbrook_formats::numbers::{get_number_key, hash_text};
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{CreditOrigin, Document, DocumentBody, DocumentKind, PendingCredit, Source};

use super::Row;
use super::draft::AccountDraft;
use super::identity::get_last_part;
use super::lists::AccountRows;
use super::report::{RowEffect, RowResult};
use super::saved::SavedDocument;
use crate::payments::CAP_PREFIX;

/// Starts the number of the note that a correction has named an invoice before that was posted.
const CORRECTION_PREFIX: &str = "corrected ";

/// What earlier rows have shown as closed or reduced, and no invoice on the trustline records.
#[derive(Default)]
pub(super) struct ClosedRows {
    /// By the last part of the number key: the key, the date and the reason of each skipped row of a list.
    skipped_rows: HashMap<String, Vec<(String, Option<Date>, String)>>,
    /// The numbers of the notes of corrections.
    corrections: Option<HashSet<String>>,
    /// The numbers of the caps since the last change of the source, without their days.
    caps: Option<HashSet<String>>,
    /// The hashes of the invoices whose caps have ended in a question that no payment has answered.
    questioned_hashes: HashSet<String>,
}

impl ClosedRows {
    /// Returns why a list has skipped the invoice `item`, perhaps without the prefix of its number.
    pub fn find_reason(&self, item: &ImportItem) -> Option<&String> {
        let key = get_number_key(&item.number);
        let is_match = |(other, date, _): &&(String, Option<Date>, String)| match date.zip(item.issue_date) {
            Some((date, own_date)) if date == own_date => other.ends_with(&key) || key.ends_with(other),
            dates => *other == key && dates.is_none_or(|(date, own_date)| date.year() == own_date.year()),
        };
        self.skipped_rows.get(get_last_part(&key))?.iter().find(is_match).map(|(.., reason)| reason)
    }
}

fn format_correction_number(item: &ImportItem) -> String {
    format!("{CORRECTION_PREFIX}{}", hash_text(&get_number_key(&item.number)))
}

/// The payments and credit notes of one account.
#[derive(Default)]
pub(super) struct BookedCredits {
    /// The sum of those that name each invoice.
    pub named_amounts: HashMap<String, Amount>,
    /// By sequence number: what no void row has used yet of each credit note that names no invoice.
    unnamed_notes: Vec<(u64, Amount)>,
    /// The invoices that a credit note names.
    credited_invoices: HashSet<String>,
    /// What each credit has beyond the totals of the saved invoices that it names.
    pub unnamed_amounts: Vec<Amount>,
}

impl BookedCredits {
    fn read(draft: &mut AccountDraft) -> Self {
        let (mut credits, side) = (Self::default(), draft.account.side);
        for kind in [DocumentKind::Payment, DocumentKind::CreditNote] {
            for (number, sequence) in draft.list_numbers(side, kind) {
                let Some(record) = draft.find_document(side, kind, &number) else { continue };
                let (amount, invoices) =
                    (record.document.get_amount().unwrap_or_default(), record.document.get_named_invoices());
                invoices.iter().for_each(|number| *credits.named_amounts.entry(number.clone()).or_default() += amount);
                let totals = invoices.iter().filter_map(|number| {
                    draft.find_document(side, DocumentKind::Invoice, number)?.document.get_amount()
                });
                let excess = amount - Amount::sum_capped(totals);
                credits.unnamed_amounts.extend((excess > Amount::ZERO).then_some(excess));
                if kind == DocumentKind::CreditNote {
                    credits.unnamed_notes.extend(invoices.is_empty().then_some((sequence, amount)));
                    credits.credited_invoices.extend(invoices.iter().cloned());
                }
            }
        }
        credits
    }
}

/// Returns whether the owner has decided the pending credit `number`, or the question that a posted day has made of it.
pub(super) fn is_decided(draft: &mut AccountDraft, number: &str) -> bool {
    [number.to_owned(), format!("unbooked {}", hash_text(number))].iter().any(|number| {
        let kinds = [DocumentKind::Dismissal, DocumentKind::Invoice, DocumentKind::Payment];
        kinds.into_iter().any(|kind| draft.find_document(draft.account.side, kind, number).is_some())
    })
}

impl AccountRows<'_> {
    /// Skips the closed `row`, whose invoice the trustline lacks, and keeps an e-invoice from posting that as open.
    pub fn add_closed_row(&mut self, draft: &mut AccountDraft, row: &Row, closure: Closure, reason: &str) -> RowResult {
        let key = get_number_key(&row.item.number);
        if closure == Closure::Corrected && !self.is_corrected(draft, row.item) {
            let number = format_correction_number(row.item);
            self.closed_rows.corrections.get_or_insert_default().insert(number.clone());
            draft.require_document(Document { number, body: DocumentBody::Amend(Vec::new()) });
        } else if !row.is_e_invoice() {
            let rows = self.closed_rows.skipped_rows.entry(get_last_part(&key).into()).or_default();
            rows.push((key, row.item.issue_date, reason.into()));
        }
        RowResult::from_closure(reason)
    }

    /// Returns whether a corrected invoice has named the new invoice `item`.
    pub fn is_corrected(&mut self, draft: &AccountDraft, item: &ImportItem) -> bool {
        let numbers = self.closed_rows.corrections.get_or_insert_with(|| {
            let notes = draft.list_prefixed_numbers(draft.account.side, DocumentKind::Limit, CORRECTION_PREFIX);
            notes.into_iter().map(|(number, _)| number).collect()
        });
        !numbers.is_empty() && numbers.contains(&format_correction_number(item))
    }

    /// Returns whether an earlier list has capped `saved` at `open`, and no posted day has questioned that.
    ///
    /// Such a row is no news. A posted day ends its cap without a question if booked set-offs or a payment without a
    /// number explain it, and a new cap would keep the rest of the debt from being paid.
    pub fn repeats_cap(&mut self, draft: &mut AccountDraft, saved: &SavedDocument, open: Amount) -> bool {
        if self.source == Source::Books || self.side == FileSide::Payables || !draft.account.has_caught_up {
            return false;
        }
        let (side, rows) = (draft.account.side, &mut self.closed_rows);
        let caps = rows.caps.get_or_insert_with(|| {
            for (number, _) in draft.list_prefixed_numbers(side, DocumentKind::PendingCredit, "reduction ") {
                if draft.find_document(side, DocumentKind::Payment, &number).is_none() {
                    rows.questioned_hashes.extend(number.split(' ').nth(1).map(String::from));
                }
            }
            let source_sequence =
                draft.list_prefixed_numbers(side, DocumentKind::Account, "source ").pop().map(|last| last.1);
            let caps = draft.list_prefixed_numbers(side, DocumentKind::Account, CAP_PREFIX).into_iter();
            let later_caps = caps.filter(|(_, sequence)| Some(*sequence) > source_sequence);
            later_caps.filter_map(|(number, _)| Some(number.rsplit_once(' ')?.0.into())).collect()
        });
        let hash = hash_text(&saved.number);
        caps.contains(&format!("{CAP_PREFIX}{hash} {open}")) && !rows.questioned_hashes.contains(&hash)
    }

    pub fn load_credits(&mut self, draft: &mut AccountDraft) -> &mut BookedCredits {
        self.booked_credits.get_or_insert_with(|| BookedCredits::read(draft))
    }

    /// Returns what the credits that name `saved` leave of it, and its remainder, if other entries have lowered it further.
    pub fn find_unnamed_reduction(&mut self, draft: &mut AccountDraft, saved: &SavedDocument) -> Option<[Amount; 2]> {
        let invoice = draft.find_open_invoice(draft.account.side, &saved.number);
        let remainder = invoice.map(|invoice| invoice.remainder).unwrap_or_default();
        if self.source == Source::Books || self.side == FileSide::Payables || remainder >= saved.amount {
            return None;
        }
        let credits = self.load_credits(draft);
        let rest = saved.amount - credits.named_amounts.get(&saved.number).copied().unwrap_or_default();
        (rest > remainder).then_some([rest, remainder])
    }

    /// Holds the void invoice `saved` as a pending credit, if money of other invoices has paid it. A cap would hold only
    /// its remainder.
    pub fn hold_void_invoice(
        &mut self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        saved: &SavedDocument,
        reason: &str,
    ) -> Option<RowResult> {
        let [mut amount, remainder] = self.find_unnamed_reduction(draft, saved)?;
        let number = format!("void {}", hash_text(&saved.number));
        // The credit note of a write-off says how much of the invoice was not paid.
        let is_credited = self.referenced_keys.contains(&get_number_key(&item.number))
            || self.load_credits(draft).credited_invoices.contains(&saved.number);
        if (item.is_written_off && is_credited) || is_decided(draft, &number) {
            return None;
        }
        for (_, rest) in self.booked_credits.as_mut()?.unnamed_notes.iter_mut().filter(|note| note.0 > saved.sequence) {
            let part = amount.min(*rest);
            (amount, *rest) = (amount - part, *rest - part);
        }
        (amount > remainder).then(|| {
            self.reductions.add_amount(&saved.number, amount);
            let credit = (CreditOrigin::CreditNote, amount, self.get_first_open_day(draft));
            if draft.find_document(draft.account.side, DocumentKind::PendingCredit, &number).is_none() {
                self.add_pending_credit(draft, number, credit, vec![saved.number.clone()]);
            }
            RowResult::from(RowEffect::Held).with_message(format!(
                "{reason}, but other money has paid it, so {amount} is kept out of set-offs; book its credit note, \
                 or dismiss that among the transfers if the money was for this invoice"
            ))
        })
    }

    /// Asks about the part of the excluded `item` that money of other invoices has paid, because those still show it as open.
    pub fn ask_about_excluded_amount(
        &mut self,
        draft: &mut AccountDraft,
        item: &ImportItem,
        saved: &SavedDocument,
        reason: &str,
    ) -> Option<String> {
        let [rest, remainder] = self.find_unnamed_reduction(draft, saved)?;
        let [_, set_off_amount] = self.get_set_offs(draft, saved);
        let amount =
            Some(item.amount.min(rest - set_off_amount) - remainder).filter(|amount| *amount > Amount::ZERO)?;
        let cause = "other money has paid an excluded invoice; dismiss this once that invoice is settled";
        let (number, origin) = (format!("excluded {}", hash_text(&saved.number)), CreditOrigin::UnclearCredit);
        self.add_question(draft, number, (origin, amount, cause), vec![saved.number.clone()]).then(|| {
            format!(
                "{reason}, but other money has paid {amount} of it, so that much is kept out of set-offs as a question"
            )
        })
    }

    /// Asks whether the debt rises by the booked credit note `saved`, which is void now. Returns whether that is undecided.
    pub fn ask_about_void_credit_note(&self, draft: &mut AccountDraft, saved: &SavedDocument) -> bool {
        let cause = "a file shows a booked credit note as void; resolve this as returned to restore the debt";
        let number = format!("void credit note {}", hash_text(&saved.number));
        self.add_question(draft, number, (CreditOrigin::UnclearDebit, saved.amount, cause), Vec::new())
    }

    /// Plans the question `number` unless the log has it. Returns whether it is undecided.
    fn add_question(
        &self,
        draft: &mut AccountDraft,
        number: String,
        (origin, amount, cause): (CreditOrigin, Amount, &str),
        invoices: Vec<String>,
    ) -> bool {
        let (day, text) = (to_protocol_date(self.planner.today), Some(cause.into()));
        let body = DocumentBody::PendingCredit(PendingCredit { amount, day, invoices, origin, text });
        draft.require_document(Document { number: number.clone(), body });
        !is_decided(draft, &number)
    }

    /// Returns today, or tomorrow if today is posted, so that the source covers no pending credit of that day.
    pub fn get_first_open_day(&self, draft: &AccountDraft) -> Date {
        let posted_day = draft.state.get_account(draft.account.side).posted_through;
        posted_day.map_or(self.planner.today, |day| to_civil_date(day.add_days(1)).max(self.planner.today))
    }
}
