//! The stored rows of each side's last statement, and what a complete statement does to an account.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Allocator, Item, ItemEvent, Position, Queue, Row, SavedInvoice, Total, take_amount};
use crate::{Amount, EntryRules, Exclusion, Side, Source, StatementHeader, StatementRow};

/// A row of a side's last statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatedRow {
    /// The row.
    pub row: StatementRow,
    /// The invoice that it names, if the trustline had that.
    pub(crate) invoice: Option<SavedInvoice>,
}

/// A statement less the set-offs that it does not have.
#[derive(Default)]
struct NetStatement {
    /// By sequence number: each listed invoice, the position of its number, and what is open of it.
    rows: BTreeMap<u64, (SavedInvoice, Position, Amount)>,
    /// By sequence number: by how much those set-offs exceed what the statement shows as open.
    excesses: BTreeMap<u64, Amount>,
    credit: Amount,
}

impl NetStatement {
    /// Returns what is open of `invoice`, or `None` if the statement neither lists it nor covers its date.
    fn get_open_amount(&self, invoice: &Item, header: &StatementHeader) -> Option<Amount> {
        let listed_amount = self.rows.get(&invoice.id.sequence).map(|(.., open)| *open);
        listed_amount.or((invoice.issue_date <= header.posted_through).then_some(Amount::ZERO))
    }
}

impl Allocator<'_> {
    /// Applies the stored statement of `creditor`. Returns the change of the debt, and the decrease of the credit.
    pub fn apply_receivables(&mut self, creditor: Side, header: StatementHeader) -> (Total, Amount) {
        let (day, old_debt) = (header.posted_through, self.sum_account(creditor));
        self.change_source(creditor, Source::Books);
        self.items.get_account_mut(creditor).statements[creditor] = Some(header);
        self.advance_posted_day(creditor, day);
        let mut statement = self.read_net_statement(creditor, &header);
        let mut invoices = self.read_invoices(creditor);
        let (account, mut partly_paid) = (self.items.get_account_mut(creditor), BTreeMap::new());
        for invoice in &invoices {
            let open = statement.get_open_amount(invoice, &header).filter(|open| *open < invoice.remainder);
            let Some(open) = open else { continue };
            // A complete export posts an invoice at its total, also if a part was paid before the ledger had it.
            if self.rules >= EntryRules::Version11 && !invoice.get_limits().is_stated && open > Amount::ZERO {
                account.posted_volume.add_amount(open - invoice.remainder);
            } else {
                account.count_early_decrease(invoice, invoice.remainder - open, day);
            }
            partly_paid.extend((open > Amount::ZERO).then_some((invoice.id.sequence, (invoice, open))));
        }
        account.update_early_share();
        // In this order each row is appended to its queue.
        let unlisted_amounts = BTreeMap::from_iter(partly_paid.into_iter().map(|(sequence, (invoice, open))| {
            (sequence, self.add_unlisted_decrease(invoice, invoice.remainder - open, day))
        }));
        let closed = self.list_reopened_invoices(creditor, &statement, &invoices);
        invoices.extend(closed);
        self.rewrite_invoices(creditor, invoices, |invoice| {
            let Some(open) = statement.get_open_amount(invoice, &header) else { return };
            let old_amount = std::mem::replace(&mut invoice.remainder, open);
            invoice.count_decrease((old_amount - open).max(Amount::ZERO));
            let unlisted_amount = unlisted_amounts.get(&invoice.id.sequence).copied().unwrap_or_default();
            invoice.change_limits(|limits| {
                limits.is_stated = true;
                limits.lower_payable(unlisted_amount);
                // The books have the payments that the bank statements may have skipped.
                limits.exclusion.take_if(|exclusion| *exclusion == Exclusion::Late);
                if open > old_amount {
                    limits.add_cap(old_amount, day);
                    limits.approved = limits.approved.or(Some(old_amount));
                }
            });
        });
        let withdrawn_credit = (self.items.credit[creditor].get_amount() - statement.credit).max(Amount::ZERO);
        self.replace_credit(creditor, statement.credit);
        if !statement.excesses.is_empty() {
            self.mark_paid_twice(creditor, (header.set_offs_through, usize::MAX), |invoice, amount| {
                statement.excesses.get_mut(&invoice).map_or(Amount::ZERO, |excess| take_amount(excess, amount))
            });
        }
        (Total(self.sum_account(creditor).0 - old_debt.0), withdrawn_credit)
    }

    /// Makes up to `amount` of the invoices of `creditor` wait for the debtor's approval, as an increase does.
    pub fn revoke_approvals(&mut self, creditor: Side, mut amount: Amount) {
        self.update_invoices(creditor, |invoice| {
            let accepted =
                invoice.get_limits().approved.unwrap_or(Amount::MAX).min(invoice.remainder).min(invoice.ceiling);
            let unheld = if invoice.is_unapproved { Amount::ZERO } else { accepted - invoice.sum_shares(|_| true) };
            let revoked = take_amount(&mut amount, unheld);
            if revoked > Amount::ZERO {
                invoice.change_limits(|limits| limits.approved = Some(accepted - revoked));
            }
        });
    }

    /// Applies the stored statement of the debtor of `creditor`.
    pub fn apply_payables(&mut self, creditor: Side, header: StatementHeader) {
        let statement = self.read_net_statement(creditor, &header);
        let account = self.items.get_account_mut(creditor);
        (account.statements[creditor.get_opposite()], account.payables_credit) = (Some(header), statement.credit);
        self.review_own_debits(creditor);
        let ends_reports = self.rules >= EntryRules::Version11;
        let capped_sequences = self.review_payable_caps(creditor, header.posted_through);
        let unlisted_amounts = self.review_unlisted_amounts(creditor, header.posted_through);
        self.update_invoices(creditor, |invoice| {
            let unlisted_amount = unlisted_amounts.get(&invoice.id.sequence).copied().unwrap_or_default();
            let payable =
                statement.get_open_amount(invoice, &header).map(|open| (open - unlisted_amount).max(Amount::ZERO));
            let is_capped = capped_sequences.contains(&invoice.id.sequence);
            let has_reports = ends_reports && payable.is_some() && unlisted_amount == Amount::ZERO;
            invoice.change_limits(|limits| {
                limits.payable = payable.into_iter().chain(limits.payable.filter(|_| is_capped)).min();
                limits.debited = if has_reports { Amount::ZERO } else { limits.debited };
            });
        });
    }

    /// Returns what the set-offs after the entry `sequence` have paid of `invoice`, which is open as `item`. Beyond the
    /// author's quota of scans, it returns what all set-offs have paid.
    pub fn sum_later_set_offs(&mut self, invoice: &SavedInvoice, item: &Item, sequence: u64) -> Amount {
        let total = invoice.amount - item.ceiling;
        let is_scan_refused = self.rules >= EntryRules::Version11 && !self.allows_optional_scan();
        if total == Amount::ZERO || sequence <= invoice.id.sequence || is_scan_refused {
            return total;
        }
        self.sum_set_offs(item.creditor, sequence).remove(&invoice.id.sequence).unwrap_or_default()
    }

    /// Returns the amount of `invoice` less its set-offs. Of a closed one, only the recent set-offs are subtracted.
    pub(super) fn get_ceiling(&mut self, creditor: Side, invoice: &SavedInvoice) -> Amount {
        match self.find_item(creditor, invoice.id) {
            Some(item) => item.ceiling,
            None => {
                self.get_corrected(creditor, *invoice).amount - self.sum_recent_set_offs(creditor, invoice.id.sequence)
            }
        }
    }

    /// Returns what the set-offs after the entry `sequence` have paid of each invoice of `creditor`.
    fn sum_set_offs(&mut self, creditor: Side, sequence: u64) -> BTreeMap<u64, Amount> {
        let mut sums = BTreeMap::new();
        for part in self.read_set_offs(creditor, sequence) {
            part.invoice.into_iter().for_each(|(invoice, _)| *sums.entry(invoice).or_default() += part.amount);
        }
        sums
    }

    /// Returns the claims of `creditor` less those of its debtor.
    fn sum_account(&self, creditor: Side) -> Total {
        Total(self.items.sum_claims(creditor).0 - self.items.sum_claims(creditor.get_opposite()).0)
    }

    fn read_net_statement(&mut self, creditor: Side, header: &StatementHeader) -> NetStatement {
        let mut statement = NetStatement { credit: header.credit, ..NetStatement::default() };
        self.scan_rows(Queue::Stated(creditor, header.list), |_, position, row| {
            if let Row::Stated(StatedRow { row, invoice: Some(invoice) }) = row {
                statement.rows.insert(invoice.id.sequence, (invoice, position, row.open));
            }
        });
        for part in self.read_set_offs(creditor, header.set_offs_through) {
            let mut excess = part.amount;
            if let Some((sequence, issue_date)) = part.invoice {
                match statement.rows.get_mut(&sequence) {
                    Some((.., open)) => excess -= take_amount(open, excess),
                    None if issue_date > header.posted_through => continue,
                    None => {}
                }
                if excess > Amount::ZERO {
                    *statement.excesses.entry(sequence).or_default() += excess;
                }
            }
            statement.credit += excess;
        }
        statement.credit = statement.credit.max(Amount::ZERO);
        statement
    }

    /// Returns the closed invoices that `statement` shows as open, each with a remainder of zero.
    fn list_reopened_invoices(&mut self, creditor: Side, statement: &NetStatement, open: &[Item]) -> Vec<Item> {
        let mut open_sequences: Vec<_> = open.iter().map(|invoice| invoice.id.sequence).collect();
        open_sequences.sort_unstable();
        let is_reopened = |(invoice, _, open): &&(SavedInvoice, Position, Amount)| {
            *open > Amount::ZERO && open_sequences.binary_search(&invoice.id.sequence).is_err()
        };
        let rows: Vec<_> = statement.rows.values().filter(is_reopened).collect();
        let Some((first, ..)) = rows.first() else { return Vec::new() };
        let set_offs = self.sum_set_offs(creditor, first.id.sequence);
        let build_item = |&(invoice, position, _): &(SavedInvoice, Position, Amount)| {
            let invoice = self.get_corrected(creditor, invoice);
            let ceiling = invoice.amount - set_offs.get(&invoice.id.sequence).copied().unwrap_or_default();
            let closed = Item { remainder: Amount::ZERO, ceiling, ..invoice.to_item(creditor) };
            // Only an excluded invoice has a row. It counts in no total, so its limits may change here.
            let mut item = self.find_item(creditor, invoice.id).unwrap_or(closed);
            self.inherit_limits(&mut item, || position);
            item
        };
        rows.into_iter().map(build_item).collect()
    }

    /// Makes `amount` the unapplied credit on the account of `creditor`.
    fn replace_credit(&mut self, creditor: Side, amount: Amount) {
        let mut decrease = self.items.credit[creditor].get_amount() - amount;
        if decrease < Amount::ZERO {
            return self.add_credit(&self.build_credit(creditor, -decrease));
        }
        self.items.get_account_mut(creditor).withdrawn_credit += decrease;
        while decrease > Amount::ZERO
            && let Some(mut credit) = self.load_item(Queue::Credits(creditor.get_opposite()), 0)
        {
            let change = -take_amount(&mut decrease, credit.remainder);
            self.update_item(&mut credit, |_, credit| credit.remainder += change);
            self.history.record_event(ItemEvent::Adjusted { item: &credit, change });
        }
    }
}
