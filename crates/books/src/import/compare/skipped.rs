//! Remembers the invoices that a file shows but that are not posted, because another file may show them as open.

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use super::comparison::Comparison;
use super::credits::has_unknown_reduction;
use super::report::ImportedItem;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::notes::{Note, SkipCause, SkippedInvoice};
use crate::import::preview::is_near_date;
use crate::numbers::get_number_key;
use crate::report::ReportError;

/// As many as fit into a note.
const MAX_INVOICES_PER_NOTE: usize = 8;
pub(super) const RELEASE_ADVICE: &str = "if it is open, import the latest export with --release";

/// A credit note may have the number of an invoice, so it gets another hash.
pub(super) fn hash_number(item: &ImportItem) -> String {
    match item.kind {
        ItemKind::Invoice => SkippedInvoice::hash_number(&item.number),
        ItemKind::CreditNote => SkippedInvoice::hash_number(&format!("credit note {}", get_number_key(&item.number))),
    }
}

/// Returns what a note would say about the new invoice of `row`, if it is not posted and may not be owed.
pub(super) fn describe_skipped(row: &ImportedItem) -> Option<SkippedInvoice> {
    let ImportedItem { item, outcome, is_e_invoice, .. } = row;
    let cause = match &item.status {
        _ if item.kind != ItemKind::Invoice || *is_e_invoice => return None,
        // It may get its lines later.
        ItemStatus::Closed(_) if item.total == Some(Amount::ZERO) && !item.is_cancelled => return None,
        ItemStatus::Closed(_) if item.is_paid() || item.is_cancelled => SkipCause::Closed,
        // It is paid, and only by what is unclear.
        ItemStatus::Unclear(_) if item.amount == Amount::ZERO && item.settlement.is_some() => SkipCause::Closed,
        ItemStatus::Unclear(_) => SkipCause::Unclear,
        _ if outcome.error.as_ref().is_some_and(|error| error.code == "unapplied_payment") => SkipCause::Receipt,
        _ => return None,
    };
    Some(build_skipped_invoice(item, cause))
}

pub(super) fn build_skipped_invoice(item: &ImportItem, cause: SkipCause) -> SkippedInvoice {
    let (year, amount_hash) = (get_year(item), SkippedInvoice::hash_amount(item.total.unwrap_or(item.amount)));
    SkippedInvoice { cause, number_hash: hash_number(item), year, amount_hash }
}

pub(super) fn get_year(item: &ImportItem) -> Option<u8> {
    SkippedInvoice::get_year(item.issue_date)
}

impl Comparison<'_> {
    /// Notes those of `invoices` that no note has yet.
    pub(super) fn note_skipped_invoices(&mut self, mut invoices: Vec<SkippedInvoice>) -> Result<(), ReportError> {
        let noted = &self.account.notes.skipped_invoices;
        invoices.retain(|invoice| noted.get(&invoice.number_hash).is_none_or(|others| !others.contains(invoice)));
        for chunk in invoices.chunks(MAX_INVOICES_PER_NOTE) {
            let note = Note::Skipped(self.firm.view.today, chunk.iter().map(SkippedInvoice::to_string).collect());
            self.account.plan_note(&note, &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Returns the notes of the skipped documents that may be `item`.
    pub(super) fn list_skipped_invoices(&self, item: &ImportItem) -> impl Iterator<Item = &SkippedInvoice> + use<'_> {
        let notes = &self.account.notes.skipped_invoices;
        let noted = (!notes.is_empty()).then(|| notes.get(&hash_number(item))).flatten();
        let (year, total, has_total) =
            (get_year(item), item.total.unwrap_or(item.amount), !has_unknown_reduction(item));
        // A paid row of a file without totals is noted with a total of zero.
        let may_have_total = move |other: &SkippedInvoice| {
            !has_total || [total, Amount::ZERO].map(SkippedInvoice::hash_amount).contains(&other.amount_hash)
        };
        let is_same_document = move |other: &&SkippedInvoice| {
            other.year.zip(year).map_or_else(|| may_have_total(other), |(noted, year)| noted == year)
        };
        noted.into_iter().flatten().filter(is_same_document)
    }

    /// Returns why an earlier file contradicts `row`, which shows a new invoice as open. If the files `have_receipts`
    /// of its customer, they decide whether those cover it.
    pub(super) fn find_earlier_contradiction(&self, row: &ImportedItem, have_receipts: bool) -> Option<String> {
        let item = &row.item;
        let find_cause = |other: &SkippedInvoice| match other.cause {
            SkipCause::Closed => Some("shows it as paid or cancelled"),
            SkipCause::Unclear if row.is_e_invoice => Some("does not prove that it is owed"),
            SkipCause::Receipt if !item.has_open_amount && !have_receipts => Some("has a payment that may cover it"),
            _ => None,
        };
        let cause = self.list_skipped_invoices(item).find_map(find_cause).filter(|_| !self.may_release(row))?;
        Some(format!("an earlier file {cause}; {RELEASE_ADVICE}"))
    }

    /// Returns whether a credit note of `amount` and `date` may be what has closed an invoice that was never posted.
    pub(super) fn may_have_closed_invoice(&self, amount: Amount, date: Option<Date>) -> bool {
        let date = date.unwrap_or(self.firm.view.today);
        let mut import_dates =
            self.account.notes.closing_dates.get(&SkippedInvoice::hash_amount(amount)).into_iter().flatten();
        import_dates.any(|import_date| date <= *import_date && is_near_date(*import_date, date))
    }
}
