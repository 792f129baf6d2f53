//! The rules for the documents that set an account's source, or bound what is clearable of it.

use super::Rejection;
use super::documents::{DocumentRules, find_invoice};
use crate::items::{Item, SavedInvoice};
use crate::{
    Amount, CreditOrigin, Date, Document, DocumentBody, DocumentKey, DocumentKind, EntryRules, Exclusion, ItemLimits,
    ItemList, PendingCredit, PendingRecord, Side, Source,
};

/// The most open pending credits and questions of one side on one account.
const MAX_PENDING_CREDITS: u32 = 100_000;

impl DocumentRules<'_> {
    pub(super) fn apply_source(&mut self, source: Source, posted_through: Option<Date>) -> Result<(), Rejection> {
        let creditor = self.issuer;
        posted_through.map_or(Ok(()), |day| self.check_posted_day(day))?;
        if source == Source::Bank && posted_through.or(self.state.items.get_posted_day(creditor)).is_none() {
            return Err(Rejection::Invalid(
                "the source bank needs posted_through: the day before its first row".into(),
            ));
        }
        let mut allocator = self.get_allocator();
        allocator.change_source(creditor, source);
        match posted_through.filter(|_| source != Source::Books) {
            Some(day) => allocator.post_day(creditor, day),
            None => allocator.review_account(creditor),
        }
        Ok(())
    }

    pub(super) fn apply_posted_day(&mut self, day: Date, first_day: Option<Date>) -> Result<(), Rejection> {
        self.check_posted_day(day)?;
        let (creditor, old_day) = (self.issuer, self.state.items.get_posted_day(self.issuer));
        let problem = match (self.state.items.get_source(creditor), first_day) {
            (Source::Books, _) => "with the source books, only a complete export posts a day",
            (Source::Bank, None) => "with the source bank, only a bank statement posts a day",
            (Source::Typed, Some(_)) => "with the source typed, a bank statement posts no day",
            (Source::Bank, Some(first_day)) if Some(first_day.add_days(-1)) > old_day => {
                "first_day leaves a gap after the last posted day"
            }
            _ if Some(day) < old_day => return Ok(()),
            _ => {
                self.get_allocator().post_day(creditor, day);
                return Ok(());
            }
        };
        Err(Rejection::Invalid(problem.into()))
    }

    /// A future day would end the debtor's announcements, never expire, and make every true statement an earlier one.
    pub(super) fn check_posted_day(&self, day: Date) -> Result<(), Rejection> {
        if day > self.entry.booked_at.get_date() {
            return Err(Rejection::Invalid("posted_through is after the UTC day of the entry".into()));
        }
        Ok(())
    }

    pub(super) fn apply_pending_credit(&mut self, credit: &PendingCredit) -> Result<(), Rejection> {
        let (creditor, number) = (credit.origin.get_creditor(self.issuer), &self.document.number);
        // The document that records it may have passed it in the outbox.
        let key = DocumentKey { issuer: creditor, kind: credit.origin.get_recording_kind(), number: number.clone() };
        if creditor == self.issuer && self.history.find_document(&key).is_some() {
            return Err(Rejection::Covered);
        }
        if let Some(account) = self.state.items.find_account(creditor) {
            // With the source bank, a typed payment of a posted day is a question.
            let may_be_covered = match credit.origin {
                CreditOrigin::TypedPayment => account.source != Source::Bank,
                origin => origin != CreditOrigin::OwnDebit && !origin.is_question(),
            };
            if may_be_covered && Some(credit.day) <= account.posted_through {
                return Err(Rejection::Covered);
            }
            if account.pending_counts[self.issuer] >= MAX_PENDING_CREDITS {
                return Err(Rejection::Invalid(format!("the account has {MAX_PENDING_CREDITS} pending credits")));
            }
        }
        let find_saved = |number: &String| Some(find_invoice(self.history, creditor, number).ok()?.0);
        let invoices: Vec<_> = credit.invoices.iter().map(find_saved).collect();
        self.get_allocator().add_pending_credit(creditor, number, credit, &invoices);
        Ok(())
    }

    pub(super) fn apply_dismissal(&mut self) -> Result<(), Rejection> {
        let number = &self.document.number;
        let record = self
            .find_pending_record()
            .ok_or_else(|| Rejection::Invalid(format!("number {number:?} names no pending credit of this firm")))?;
        record.iter().for_each(|record| self.get_allocator().end_record(record));
        Ok(())
    }

    /// Returns the open pending credit or question that the document records, because it has its number.
    pub(super) fn find_recorded_credit(&mut self, is_debit: bool) -> Option<PendingRecord> {
        self.state.items.find_account(self.issuer).filter(|account| account.pending_counts[self.issuer] > 0)?;
        let record = self.find_pending_record()?;
        let is_recorded = |origin: CreditOrigin| match self.entry.rules >= EntryRules::Version11 {
            true => origin.get_recording_kind() == self.document.get_kind(),
            false => (origin == CreditOrigin::UnclearDebit) == is_debit,
        };
        record.filter(|record| record.creditor == self.issuer && is_recorded(record.credit.origin))
    }

    pub(super) fn apply_cap(&mut self, list: ItemList, number: &str, open: Amount, day: Date) -> Result<(), Rejection> {
        let (issuer, creditor) = (self.issuer, list.get_creditor(self.issuer));
        let invoice = find_invoice(self.history, creditor, number)?.0;
        let statement = self.state.items.find_account(creditor).and_then(|account| account.statements[issuer]);
        let mut allocator = self.get_allocator();
        let Some(item) = allocator.find_item(creditor, invoice.id) else { return Ok(()) };
        let invoice = allocator.get_corrected(creditor, invoice);
        let set_offs =
            allocator.sum_later_set_offs(&invoice, &item, statement.map_or(0, |header| header.set_offs_through));
        let unlisted_amount = (list == ItemList::Payables).then(|| allocator.get_unlisted_amount(&item));
        let amount = (open - set_offs - unlisted_amount.unwrap_or_default()).max(Amount::ZERO);
        allocator.change_invoice_limits(creditor, Some(invoice.id), |limits| match list {
            ItemList::Receivables => limits.add_cap(amount, day),
            ItemList::Payables => limits.payable = Some(limits.payable.map_or(amount, |payable| payable.min(amount))),
        });
        if list == ItemList::Payables {
            allocator.add_payable_cap(&item, day);
        }
        Ok(())
    }

    /// From version 11 on, the exclusion of a closed invoice is refused: its issuer probably means another one.
    pub(super) fn apply_exclusion(&mut self, number: &str, exclusion: Option<Exclusion>) -> Result<(), Rejection> {
        let (creditor, id) = (self.issuer, find_invoice(self.history, self.issuer, number)?.0.id);
        let is_closed = self.get_allocator().find_item(creditor, id).is_none_or(|item| item.remainder == Amount::ZERO);
        if is_closed && exclusion.is_some() && self.entry.rules >= EntryRules::Version11 {
            return Err(Rejection::Invalid(format!(
                "invoice {number:?} is paid or set off, so nothing is left to exclude; a number that a later year has \
                 used again is saved with that year, as in \"17 (2027)\""
            )));
        }
        self.apply_limits(creditor, number, |limits| limits.exclusion = exclusion)
    }

    pub(super) fn apply_correction(
        &mut self,
        number: &str,
        total: Amount,
        issue_date: Date,
        due_date: Option<Date>,
    ) -> Result<(), Rejection> {
        let (creditor, invoice) = (self.issuer, find_invoice(self.history, self.issuer, number)?.0);
        self.get_allocator().correct_invoice(creditor, invoice, total, issue_date, due_date);
        Ok(())
    }

    /// Changes the limits of the invoice of `creditor` with `number`. A closed one has none.
    pub(super) fn apply_limits(
        &mut self,
        creditor: Side,
        number: &str,
        change: impl FnOnce(&mut ItemLimits),
    ) -> Result<(), Rejection> {
        let id = find_invoice(self.history, creditor, number)?.0.id;
        self.get_allocator().change_invoice_limits(creditor, Some(id), change);
        Ok(())
    }

    /// Returns the item of the entry's `invoice`, with what the account's source makes of its date. One that records a
    /// question is the owner's answer, so its date does not count.
    pub(super) fn build_invoice(&self, invoice: SavedInvoice, is_answer: bool) -> Result<Item, Rejection> {
        let (mut item, issue_date) = (invoice.to_item(self.issuer), Some(invoice.issue_date));
        let account = self.state.items.find_account(self.issuer).filter(|_| !is_answer);
        let is_version_11 = self.entry.rules >= EntryRules::Version11;
        // The last day whose payments an earlier or the current source has had without this invoice.
        let mut skipped_day = account.and_then(|account| match account.source {
            Source::Bank => account.posted_through,
            Source::Books => account.required_day.filter(|day| is_version_11 && Some(*day) > account.posted_through),
            Source::Typed => None,
        });
        if let DocumentBody::ImportedInvoice { is_listed, open, exclusion, .. } = self.document.body {
            let statement_day = account.and_then(|account| account.get_statement_day(self.issuer));
            let cap = match statement_day.filter(|day| invoice.issue_date <= *day) {
                // The last statement omitted it, and another file through the same day may be the older one.
                Some(day) if is_listed => Some((Amount::ZERO, day)),
                // Only with the source books would a later statement add it.
                Some(_) if !is_version_11 || self.state.items.get_source(self.issuer) == Source::Books => {
                    return Err(Rejection::Covered);
                }
                _ => open.map(|open| (open, self.entry.booked_at.get_date())),
            };
            item.change_limits(|limits| (limits.cap, limits.exclusion) = (cap, exclusion));
            if is_listed {
                return Ok(item);
            }
            skipped_day = skipped_day.max(statement_day);
        }
        if issue_date <= skipped_day {
            item.change_limits(|limits| limits.exclusion = limits.exclusion.or(Some(Exclusion::Late)));
        }
        Ok(item)
    }

    /// Checks that the account's source books the document, which is a payment or a credit note.
    pub(super) fn check_credit_route(&self, is_answer: bool) -> Result<(), Rejection> {
        let account = self.state.items.find_account(self.issuer);
        let is_bank_row = matches!(self.document.body, DocumentBody::BankPayment { .. });
        let covered_day = match self.state.items.get_source(self.issuer) {
            Source::Books => {
                return Err(Rejection::Invalid(
                    "with the source books, a credit is pending until the next complete export has it".into(),
                ));
            }
            _ if is_answer => None,
            Source::Bank if is_bank_row => account.and_then(|account| account.posted_through),
            _ if is_bank_row => {
                return Err(Rejection::Invalid("a bank row is booked only with the source bank".into()));
            }
            _ => account.and_then(|account| account.get_statement_day(self.issuer)),
        };
        if self.document.get_date().is_some_and(|date| Some(date) <= covered_day) {
            Err(Rejection::Covered)
        } else {
            Ok(())
        }
    }

    /// Returns `None` if the issuer has no pending credit with the document's number, and else its record while it is open.
    fn find_pending_record(&mut self) -> Option<Option<PendingRecord>> {
        let key = DocumentKey {
            issuer: self.issuer,
            kind: DocumentKind::PendingCredit,
            number: self.document.number.clone(),
        };
        let saved = self.history.find_document(&key)?;
        let Document { body: DocumentBody::PendingCredit(credit), .. } = saved.document else { return None };
        let creditor = credit.origin.get_creditor(self.issuer);
        Some(self.get_allocator().find_pending_record(creditor, saved.sequence, &credit))
    }
}
