//! Remembers how much of an invoice that is not posted can still be owed, because an older file may show more as open.
//! The same holds for debt that a return has yet to restore.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use jiff::ToSpan;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, KnownInvoice};
use super::credits::{get_reduction, has_unknown_reduction, sum_capped};
use super::report::ImportedItem;
use super::skipped::{RELEASE_ADVICE, get_year, hash_number};
use super::trustline::TrustlineRows;
use crate::import::holds::MAX_VALUE_DELAY_DAYS;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::notes::{Note, OpenAmount, SkippedInvoice};
use crate::import::outcome::{ImportState, RowError};
use crate::numbers::get_number_key;
use crate::report::ReportError;

/// A new invoice that a file shows as open.
pub(super) struct StatedInvoice {
    /// The number under which it would be saved.
    number: String,
    /// `None` if its file has none.
    total: Option<Amount>,
    note: OpenAmount,
}

/// Returns the credit that files with open amounts show and the node lacks.
pub(super) fn sum_shown_credit(
    known_invoices: &[KnownInvoice],
    new_invoices: &[&mut ImportedItem],
    payments: &[ImportItem],
) -> Amount {
    // A complete export may lack an invoice only because it is older than that.
    let last_date = new_invoices.iter().filter_map(|row| row.item.issue_date).max();
    let is_shown = |invoice: &&KnownInvoice| {
        invoice.row.item.row.is_some() || last_date.is_none() || invoice.saved.issue_date <= last_date
    };
    let differences =
        known_invoices.iter().filter(is_shown).map(|invoice| invoice.difference + invoice.overtaken_amount);
    let open_rows = new_invoices.iter().filter(|row| row.item.status == ItemStatus::Open);
    let unapplied = payments.iter().filter(|payment| payment.has_open_amount).map(|payment| payment.amount);
    sum_capped(differences.chain(open_rows.map(|row| get_reduction(&row.item))).chain(unapplied))
}

impl Comparison<'_> {
    /// Returns what `row` says about its new invoice, unless it is closed or its amount is not proven.
    pub(super) fn describe_open_amount(&self, row: &ImportedItem) -> Option<StatedInvoice> {
        let item = &row.item;
        let is_proven = item.status == ItemStatus::Open || item.settlement.is_some();
        (item.kind == ItemKind::Invoice && is_proven && !matches!(item.status, ItemStatus::Closed(_))).then(|| {
            StatedInvoice {
                number: row.get_saved_number().into(),
                total: (!has_unknown_reduction(item)).then(|| item.total.unwrap_or(item.amount)),
                note: OpenAmount {
                    covered_amount: row.covered_amount,
                    missing_credit: if row.covered_amount > Amount::ZERO { row.missing_credit } else { Amount::ZERO },
                    ..self.build_note(hash_number(item), get_year(item), item.amount)
                },
            }
        })
    }

    fn build_note(&self, number_hash: String, year: Option<u8>, amount: Amount) -> OpenAmount {
        let ([covered_amount, missing_credit], since) =
            ([Amount::ZERO; 2], (self.firm.view.today, self.account.count_entries()));
        OpenAmount { number_hash, year, amount, covered_amount, missing_credit, since }
    }

    /// Notes those of `invoices` that are not posted, and may be owed only in part. One of the refused `credit_notes`, for
    /// which nothing is held, covers each invoice that it names, also an unlisted one, or else those of its amount.
    pub(super) fn note_open_amounts(
        &mut self,
        mut invoices: Vec<StatedInvoice>,
        credit_notes: &[&ImportedItem],
    ) -> Result<(), ReportError> {
        let mut named_amounts = HashMap::<_, Amount>::new();
        let mut unnamed_amounts = HashMap::new();
        let mut listed_keys: HashSet<_> = invoices
            .iter()
            .filter(|_| !credit_notes.is_empty())
            .map(|invoice| get_number_key(&invoice.number))
            .collect();
        for ImportedItem { item, .. } in credit_notes {
            if item.list_references().next().is_none() {
                unnamed_amounts.insert(Some(item.amount), item.amount);
            }
            for number in item.list_references() {
                let amount = named_amounts.entry(get_number_key(number)).or_default();
                *amount = sum_capped([*amount, item.amount]);
                if listed_keys.insert(get_number_key(number)) && !self.has_invoice(number)? {
                    let note = self.build_note(SkippedInvoice::hash_number(number), None, Amount::MAX);
                    invoices.push(StatedInvoice { number: number.clone(), total: None, note });
                }
            }
        }
        for StatedInvoice { number, total, mut note } in invoices {
            let credited_amount = named_amounts.get(&get_number_key(&number)).or(unnamed_amounts.get(&total));
            for amount in [&mut note.covered_amount, &mut note.missing_credit] {
                *amount = sum_capped([*amount].into_iter().chain(credited_amount.copied()));
            }
            let is_noted = |other: &OpenAmount| OpenAmount { since: note.since, ..other.clone() } == note;
            let mut noted = self.account.notes.open_amounts.get(&note.number_hash).into_iter().flatten();
            if total != Some(note.amount - note.covered_amount)
                && !noted.any(is_noted)
                && (self.is_stale() || self.account.get_state(DocumentKind::Invoice, &number) != ImportState::New)
            {
                self.account.plan_note(&Note::OpenAmount(note), &mut self.findings.submissions)?;
            }
        }
        Ok(())
    }

    /// Returns whether the stored log may lack invoices.
    fn is_stale(&self) -> bool {
        self.firm.check_caught_up(self.account.link).is_err()
    }

    /// Refuses each of `new_invoices` that is open or reduced, because a restored log gets the later credits and the notes of
    /// later imports only with the catch-up.
    pub(super) fn refuse_reduced_invoices(&self, new_invoices: &mut [&mut ImportedItem]) -> Result<(), ReportError> {
        if !self.is_stale() || !self.credits.is_restored(self.account.id)? {
            return Ok(());
        }
        for row in new_invoices.iter_mut().filter(|row| !row.is_refused()) {
            let is_open = row.item.status == ItemStatus::Open;
            if is_open || get_reduction(&row.item) > Amount::ZERO || has_unknown_reduction(&row.item) {
                let message = "a payment or a credit note that this restored node lacks may concern it; \
                               import it again once the trustline has caught up";
                // The report lists a closed row as skipped.
                row.item.status = ItemStatus::Unclear(message.into());
                row.outcome.set_error(RowError::new("catching_up", message));
            }
        }
        Ok(())
    }

    /// Notes that the log [`is_stale`](Self::is_stale), if `rows` may show an invoice that it lacks as reduced.
    pub(super) fn note_stale_import(&mut self, rows: &TrustlineRows) -> Result<(), ReportError> {
        if !self.is_stale() {
            return Ok(());
        }
        let entry_count = self.firm.get_trustline(self.account.link).record.state.head.entry_count;
        let (mut hashes, mut content) = (Vec::new(), format!("{} {}", self.options.complete, rows.payments.len()));
        let mut is_needed = self.options.complete;
        for ImportedItem { item, .. } in
            rows.items.iter().map(|row| &**row).filter(|row| row.item.kind == ItemKind::Invoice)
        {
            let similar = self.account.find_similar_documents(DocumentKind::Invoice, &item.number)?;
            if similar
                .iter()
                .all(|other| other.sequence.is_none() || SkippedInvoice::get_year(other.issue_date) != get_year(item))
            {
                is_needed |= similar.is_empty()
                    && (item.status != ItemStatus::Open
                        || get_reduction(item) > Amount::ZERO
                        || has_unknown_reduction(item)
                        || !rows.payments.is_empty());
                content += &format!(" {} {}", item.number, item.amount);
                hashes.push(hash_number(item));
            }
        }
        if is_needed {
            let listed_hashes = self.options.complete.then_some(&hashes[..]);
            self.account.plan_stale_import(entry_count, &content, listed_hashes, &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Returns why an earlier file contradicts the open amount of `row`, which is a new invoice.
    pub(super) fn find_lower_open_amount(&self, row: &ImportedItem) -> Option<String> {
        let amount = self.list_open_amounts(row).map(|note| note.amount).min().filter(|_| !self.may_release(row))?;
        (amount < row.item.amount)
            .then(|| format!("an earlier file shows only {amount} of it as open; {RELEASE_ADVICE}"))
    }

    /// Refuses each of `new_invoices` that the credit of an earlier file has covered, unless its amount is net of that, or
    /// the later payments on the node and the `shown_credit` of the files have all of that credit. The notes of the others
    /// end, so that no hold follows those invoices.
    pub(super) fn refuse_covered_invoices(
        &mut self,
        new_invoices: &mut [&mut ImportedItem],
        shown_credit: Amount,
    ) -> Result<(), ReportError> {
        let mut recorded_amounts = HashMap::new();
        for row in new_invoices.iter_mut().filter(|row| row.item.status == ItemStatus::Open && !row.is_refused()) {
            let (mut covered_amount, total) = (Amount::ZERO, row.item.total.unwrap_or(row.item.amount));
            let notes =
                self.list_open_amounts(row).filter(|note| note.get_owed_amount(row.item.amount) < row.item.amount);
            let notes: Vec<_> = notes.cloned().collect();
            for note in
                notes.iter().filter(|note| note.get_owed_amount(total) < row.item.amount && !self.may_release(row))
            {
                if note.amount == Amount::MAX && self.can_hold_early_credit(row, note) {
                    continue;
                }
                if let Entry::Vacant(entry) = recorded_amounts.entry(note.since) {
                    entry.insert(self.sum_later_payments(note)?);
                }
                if recorded_amounts[&note.since] + shown_credit < note.missing_credit {
                    covered_amount = covered_amount.max(note.covered_amount.min(note.amount));
                }
            }
            if covered_amount > Amount::ZERO {
                let message = format!(
                    "an earlier file has a payment or a credit note that may cover {covered_amount} of it; record \
                     that payment or import that credit note beside it, or, {RELEASE_ADVICE}"
                );
                row.outcome.set_error(RowError::new("unclear", message));
                continue;
            }
            for note in notes {
                self.account.plan_note(&note.build_end(), &mut self.findings.submissions)?;
            }
        }
        Ok(())
    }

    /// Notes the reduction of `invoice` in the files that its remainder has no room for, if they lack a payment of it. That
    /// payment may have been returned, and the debt that the node restores later is not all owed.
    pub(super) fn defer_hold_until_return(&mut self, invoice: &KnownInvoice) -> Result<(), ReportError> {
        if !invoice.row.item.has_open_amount {
            return Ok(());
        }
        let (number, may_lower) = (&invoice.saved.number, self.may_release(invoice.row));
        let mut payments =
            invoice.reductions.iter().filter(|other| matches!(other.source, Some((DocumentKind::Payment, _))));
        let lacks_payment = invoice.surplus > Amount::ZERO && payments.next().is_some();
        let amount = if lacks_payment {
            invoice.unbooked_amount - invoice.difference - invoice.explained_amount
        } else {
            Amount::ZERO
        };
        self.account.plan_restored_hold(number, amount.max(Amount::ZERO), may_lower, &mut self.findings.submissions)
    }

    fn list_open_amounts(&self, row: &ImportedItem) -> impl Iterator<Item = &OpenAmount> + use<'_> {
        let (notes, issue_date) = (&self.account.notes.open_amounts, row.item.issue_date);
        let noted = (!notes.is_empty()).then(|| notes.get(&hash_number(&row.item))).flatten();
        noted.into_iter().flatten().filter(move |note| note.has_year_of(issue_date))
    }

    /// Returns the sum of the payments and deductions that have followed `note`, and may be money that its file had.
    fn sum_later_payments(&self, note: &OpenAmount) -> Result<Amount, ReportError> {
        let ((import_date, entry_count), today) = (note.since, self.firm.view.today);
        let mut amounts = Vec::new();
        for (payment, date) in self.account.list_payments(import_date, today)? {
            let is_later = payment
                .sequence
                .map_or(payment.booking_date.unwrap_or(today) >= import_date, |sequence| sequence >= entry_count);
            let may_be_earlier_money =
                payment.issue_date.is_none() || date <= import_date.saturating_add(MAX_VALUE_DELAY_DAYS.days());
            amounts.extend((is_later && may_be_earlier_money).then_some(payment.amount));
        }
        Ok(sum_capped(amounts))
    }
}
