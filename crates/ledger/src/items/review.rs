//! The changes that concern all invoices of an account: its source, its posted day, and the passing of days.

use std::collections::BTreeMap;

use super::account::MAX_TRANSFER_DAYS;
use super::{Allocator, HoldId, Item, ItemEvent, Position, Queue, Row, take_amount};
use crate::{Amount, Date, EntryRules, Exclusion, HoldReason, Side, Source};

impl Allocator<'_> {
    /// Changes the source of the account of `creditor`. Its invoices must then be evaluated.
    pub fn change_source(&mut self, creditor: Side, source: Source) {
        let (last_credit_date, debtor) = (self.items.last_credit_dates[creditor], creditor.get_opposite());
        let account = self.items.get_account_mut(creditor);
        let (old_source, statement_day) = (account.source, account.get_statement_day(creditor));
        if source == old_source {
            return;
        }
        account.source = source;
        account.required_day = last_credit_date.max(account.posted_through).filter(|_| source == Source::Books);
        if source == Source::Books {
            account.posted_through = statement_day;
        } else if old_source == Source::Books {
            self.update_invoices(creditor, |invoice| {
                let is_covered = Some(invoice.issue_date) <= statement_day;
                invoice.change_limits(|limits| {
                    let is_late = !std::mem::take(&mut limits.is_stated) && is_covered;
                    limits.exclusion = limits.exclusion.or(is_late.then_some(Exclusion::Late));
                });
            });
        }
        let queue = if old_source == Source::Typed { Queue::Free(debtor) } else { Queue::Credits(debtor) };
        while (source == Source::Typed || old_source == Source::Typed)
            && let Some(mut credit) = self.load_item(queue, 0).filter(|item| item.id.is_credit())
        {
            self.update_item(&mut credit, |_, credit| {
                credit.change_limits(|limits| limits.is_retained = source != Source::Typed)
            });
        }
    }

    /// Makes `day` the posted day of the account of `creditor`, unless that is later, and evaluates the account.
    pub fn post_day(&mut self, creditor: Side, day: Date) {
        self.advance_posted_day(creditor, day);
        if self.counts_early_payments(creditor) {
            self.items.get_account_mut(creditor).update_early_share();
        }
        self.update_invoices(creditor, |_| {});
    }

    /// Does the same, but leaves the evaluation of the invoices to the caller.
    pub(super) fn advance_posted_day(&mut self, creditor: Side, day: Date) {
        let account = self.items.get_account_mut(creditor);
        if Some(day) > account.posted_through {
            (account.posted_through, account.withdrawn_credit) = (Some(day), Amount::ZERO);
        }
        self.review_covered_records(creditor);
        self.convert_derived_holds(creditor);
    }

    /// Returns the open invoices of `creditor`, and the closed ones that still lower its clearable amount.
    pub(super) fn read_invoices(&mut self, creditor: Side) -> Vec<Item> {
        let queues = Queue::list_invoice_queues(creditor).into_iter();
        let rows = queues.flat_map(|queue| self.read_rows(queue, Position::MIN, usize::MAX));
        rows.filter_map(|(_, row)| row.into_item()).filter(|item| !item.id.is_credit()).collect()
    }

    /// Applies `change` to the invoices of [`Self::read_invoices`], and evaluates them.
    pub(super) fn update_invoices(&mut self, creditor: Side, change: impl FnMut(&mut Item)) {
        let invoices = self.read_invoices(creditor);
        self.rewrite_invoices(creditor, invoices, change);
    }

    /// Applies `change` to `invoices` of `creditor`, and evaluates them. Only the rows that differ are written.
    pub(super) fn rewrite_invoices(&mut self, creditor: Side, invoices: Vec<Item>, mut change: impl FnMut(&mut Item)) {
        let (covered_sequence, today) = (self.find_last_covered_announcement(creditor), self.booked_at.get_date());
        let mut rows = BTreeMap::new();
        for old in invoices {
            let mut invoice = old.clone();
            change(&mut invoice);
            self.lower_covered_announcements(&mut invoice, covered_sequence);
            self.items.get_account_mut(creditor).evaluate_invoice(&mut invoice, today);
            if invoice == old {
                continue;
            }
            invoice.is_immature = invoice.id.get_maturity(self.terms) > self.booked_at;
            self.items.count_item(&old, -1);
            self.items.count_item(&invoice, 1);
            self.history.record_event(ItemEvent::Changed(&invoice));
            if invoice.remainder != old.remainder {
                self.history
                    .record_event(ItemEvent::Adjusted { item: &invoice, change: invoice.remainder - old.remainder });
            }
            rows.extend(old.get_key(self.terms).map(|key| (key, None)));
            rows.extend(invoice.get_key(self.terms).map(|key| (key, Some(Row::Item(invoice)))));
        }
        self.items.changes.write_rows(rows);
    }

    /// Returns the sequence number of the last open announcement whose money the source has, if it was sent.
    pub(super) fn find_last_covered_announcement(&mut self, creditor: Side) -> u64 {
        let (posted_day, mut last_sequence) = (self.items.get_posted_day(creditor), 0);
        self.scan_rows(Queue::Announcements(creditor), |_, position, row| {
            if matches!(row, Row::Hold(hold) if Some(hold.date.add_days(MAX_TRANSFER_DAYS)) <= posted_day) {
                last_sequence = position.sequence;
            }
        });
        last_sequence
    }

    /// Lowers the announcements up to `covered_sequence` by what the source has taken off `invoice`. The rest stays
    /// until the debtor releases it, because the creditor controls the posted day.
    fn lower_covered_announcements(&mut self, invoice: &mut Item, covered_sequence: u64) {
        let is_announcement = |hold: HoldId| hold.reason == HoldReason::Payment;
        let is_covered = |hold: HoldId| is_announcement(hold) && hold.sequence <= covered_sequence;
        let (covered_amount, decrease) = (invoice.sum_shares(is_covered), invoice.get_limits().unmatched_decrease);
        let mut shares = invoice.shares.clone();
        shares.retain(|share| is_announcement(share.hold));
        // A statement does not say what has lowered a row, so any decrease may be a credit note.
        let is_matched = if self.rules < EntryRules::Version9
            || self.items.get_source(invoice.creditor) != Source::Books
        {
            true
        } else if self.rules == EntryRules::Version9 {
            (1..=shares.len()).any(|count| decrease == shares[..count].iter().map(|share| share.amount).sum())
        } else {
            let listed_day = self.items.get_listed_day(invoice.creditor);
            shares.iter().all(|share| !is_covered(share.hold) || Some(self.get_listing_day(share.hold)) <= listed_day)
        };
        let matched_amount = if is_matched { decrease } else { Amount::ZERO };
        let amount = matched_amount.max(covered_amount - invoice.remainder).min(covered_amount);
        let mut unassigned_amount = amount;
        shares.retain(|share| is_covered(share.hold) && self.rules >= EntryRules::Version8);
        for share in shares {
            // One decrease must not count for both this report and a bank debit.
            let part = take_amount(&mut unassigned_amount, share.amount);
            let report = self.end_report(invoice, part, self.get_listing_day(share.hold));
            invoice.change_limits(|limits| report.lower_bounds(limits));
        }
        self.reduce_shares(invoice, amount, is_covered);
        let announced_amount = invoice.sum_shares(is_announcement);
        let max_rest = if is_matched || announced_amount == Amount::ZERO { announced_amount } else { Amount::MAX };
        invoice.change_limits(|limits| limits.unmatched_decrease = (decrease - amount).clamp(Amount::ZERO, max_rest));
    }
}
