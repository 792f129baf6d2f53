//! The state of one account beyond its rows, and the rules that depend on the posted day.

use serde::{Deserialize, Serialize};

use super::limits::ITEM_CAUSES;
use super::{Cause, Item, OpenItems, Total};
use crate::{Amount, Date, Side, Sides, Source, StatementHeader};

/// With `books` or `bank`, nothing is clearable once the posted day is older than this.
pub(super) const MAX_POSTED_AGE_DAYS: i32 = 14;
/// The most days between an announcement and the day on which the source has its money.
pub(super) const MAX_TRANSFER_DAYS: i32 = 5;
/// An invoice's window opens once this many days after its issue date are posted, which shows prompt payments.
const MIN_POSTED_DAYS: i32 = 3;
/// It closes this many days before the due date, when the debtor's payment run may take it.
const DUE_MARGIN_DAYS: i32 = 7;
/// The terms of an invoice without a due date.
const DEFAULT_TERM_DAYS: i32 = 30;
/// No invoice has a window while statements have lowered more than this share of the volume before its window closed.
const MAX_EARLY_PERCENT: i128 = 20;

/// An account that has had a document of ledger version 7. The default is that of any other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Account {
    pub source: Source,
    pub posted_through: Option<Date>,
    /// After a change to `books`, the day up to which the earlier source had credits that a statement may lack.
    pub required_day: Option<Date>,
    /// By issuer: the last complete statement.
    pub statements: Sides<Option<StatementHeader>>,
    /// By issuer: the statement whose last part is missing.
    pub incomplete_statements: Sides<Option<StatementProgress>>,
    /// A copy of the debtor's [`Party::has_payment_run`](crate::Party::has_payment_run).
    pub has_payment_run: bool,
    /// The day from which the evaluation of an invoice or a pending credit is outdated.
    pub review_date: Option<Date>,
    /// The parts of the invoices, by index in [`ITEM_CAUSES`]. [`OpenItems`] has the first and the last.
    pub causes: [Total; ITEM_CAUSES.len()],
    /// The sum of [`Item::get_unconfirmed_credit`].
    pub unconfirmed_credit: Total,
    /// The sum of the pending credits, with the questions about credits.
    pub pending: Total,
    /// By issuer: the number of pending credits and questions.
    pub pending_counts: Sides<u32>,
    pub question_count: u32,
    /// What statements of the posted day have taken off the credit. It counts until a later day is posted.
    pub withdrawn_credit: Amount,
    /// The credit that the debtor's statement leaves.
    pub payables_credit: Amount,
    pub posted_volume: Total,
    /// What statements have taken off invoices before their windows closed.
    pub early_volume: Total,
    /// The comparison of the two volumes at the last statement.
    pub pays_early: bool,
}

/// The parts of a statement that the log has so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StatementProgress {
    pub header: StatementHeader,
    pub part_count: u16,
    pub next_index: u16,
    pub row_count: u32,
    pub total: Amount,
}

impl Account {
    /// Returns the posted day of the last statement of `issuer`.
    pub fn get_statement_day(&self, issuer: Side) -> Option<Date> {
        self.statements[issuer].map(|header| header.posted_through)
    }

    /// Returns whether the account has only typed payments, and no attestation that could end a pending credit.
    pub fn never_posts_days(&self) -> bool {
        self.source == Source::Typed && self.posted_through.is_none()
    }

    /// Returns the first day on which the posted day is too old.
    pub fn get_expiry_date(&self) -> Option<Date> {
        let day = self.posted_through.filter(|_| self.source != Source::Typed)?;
        Some(day.add_days(MAX_POSTED_AGE_DAYS + 1))
    }

    /// Returns why nothing of the account is clearable `today`.
    pub fn find_blocking_cause(&self, today: Date) -> Option<Cause> {
        let is_current = self.posted_through >= self.required_day && self.get_expiry_date() > Some(today);
        if self.source != Source::Typed && !is_current {
            Some(Cause::Expired)
        } else if self.incomplete_statements.0.iter().any(Option::is_some) {
            Some(Cause::IncompleteStatement)
        } else {
            self.review_date.filter(|date| *date <= today).map(|_| Cause::AwaitsSetOff)
        }
    }

    pub(super) fn schedule_review(&mut self, date: Date) {
        self.review_date = Some(self.review_date.map_or(date, |earlier| earlier.min(date)));
    }

    /// Counts `decrease` of `invoice` by a statement through `day`.
    pub(super) fn count_early_decrease(&mut self, invoice: &Item, decrease: Amount, day: Date) {
        if day < get_window_end(invoice) {
            self.early_volume.add_amount(decrease);
        }
    }

    pub(super) fn update_early_share(&mut self) {
        self.pays_early = 100 * self.early_volume.0 > MAX_EARLY_PERCENT * self.posted_volume.0;
    }

    /// Sets the limits of `invoice` that follow from the account and from `today`.
    pub(super) fn evaluate_invoice(&mut self, invoice: &mut Item, today: Date) {
        let (limits, posted_through) = (invoice.get_limits(), self.posted_through);
        let needs_source = limits.is_imported || self.source != Source::Typed;
        let is_confirmed =
            Some(invoice.issue_date) <= posted_through && (limits.is_stated || self.source != Source::Books);
        let next_run = self.statements[invoice.creditor.get_opposite()].and_then(|header| header.next_payment_run);
        let has_opened = !self.pays_early && Some(invoice.issue_date.add_days(MIN_POSTED_DAYS)) <= posted_through;
        let end_date = has_opened.then(|| get_window_end(invoice)).max(next_run).filter(|date| today < *date);
        let has_window = needs_source && is_confirmed && !self.has_payment_run;
        end_date.filter(|_| has_window).into_iter().for_each(|date| self.schedule_review(date));
        let remainder = invoice.remainder;
        invoice.change_limits(|limits| {
            limits.is_unconfirmed = needs_source && !is_confirmed;
            limits.is_outside_window = has_window && end_date.is_none();
            limits.cap.take_if(|(_, day)| Some(*day) < posted_through);
            limits.approved.take_if(|approved| *approved >= remainder);
        });
    }
}

/// Returns the first day on which a payment run may have paid `invoice`.
fn get_window_end(invoice: &Item) -> Date {
    let due_date =
        if invoice.has_due_date { invoice.id.due_date } else { invoice.issue_date.add_days(DEFAULT_TERM_DAYS) };
    due_date.add_days(-DUE_MARGIN_DAYS)
}

impl OpenItems {
    /// Returns the account of `creditor`, if it has had a document of ledger version 7.
    pub fn find_account(&self, creditor: Side) -> Option<&Account> {
        self.accounts[creditor].as_deref()
    }

    pub fn get_source(&self, creditor: Side) -> Source {
        self.find_account(creditor).map(|account| account.source).unwrap_or_default()
    }

    pub fn get_posted_day(&self, creditor: Side) -> Option<Date> {
        self.find_account(creditor)?.posted_through
    }

    pub fn get_account_mut(&mut self, creditor: Side) -> &mut Account {
        let open_amount = Total(self.held[creditor].0 + self.immature[creditor].0 + self.clearable[creditor].0);
        self.accounts[creditor]
            .get_or_insert_with(|| Box::new(Account { posted_volume: open_amount, ..Account::default() }))
    }

    /// Returns the sum of the parts of the invoices of `creditor` that `cause` keeps out of set-offs.
    pub fn sum_cause(&self, creditor: Side, cause: Cause) -> Total {
        match cause {
            Cause::Held => self.held[creditor],
            Cause::Immature => self.immature[creditor],
            _ => self
                .find_account(creditor)
                .and_then(|account| account.causes.get(cause as usize).copied())
                .unwrap_or_default(),
        }
    }

    /// Returns the sum of the open invoices of `creditor` and of the unapplied credits that it has received.
    pub fn sum_claims(&self, creditor: Side) -> Total {
        let debtor = creditor.get_opposite();
        let retained_credit = if self.get_source(debtor) == Source::Typed { 0 } else { self.credit[debtor].0 };
        let excluded: i128 = ITEM_CAUSES.iter().map(|&cause| self.sum_cause(creditor, cause).0).sum();
        Total(self.clearable[creditor].0 + excluded + retained_credit)
    }

    /// Returns the credit on the account of `creditor` that the balance does not have.
    pub fn sum_doubtful_credit(&self, creditor: Side) -> Total {
        let Some(account) = self.find_account(creditor) else { return Total::default() };
        let payables_excess = (i128::from(account.payables_credit.0) - self.credit[creditor].0).max(0);
        Total(payables_excess + i128::from(account.withdrawn_credit.0) + account.unconfirmed_credit.0)
    }

    /// Returns what set-offs may pay of the claims of `creditor` on `today`, provisional ones included.
    pub fn sum_clearable(&self, creditor: Side, today: Date) -> Amount {
        let clearable = self.clearable[creditor];
        let Some(account) = self.find_account(creditor) else { return clearable.get_amount() };
        if account.find_blocking_cause(today).is_some() {
            return Amount::ZERO;
        }
        // A credit that names no invoice may as well pay one that is owed but not clearable.
        let causes = [Cause::PendingCredit, Cause::OutsideWindow, Cause::Immature];
        let owed = clearable.0 + causes.iter().map(|&cause| self.sum_cause(creditor, cause).0).sum::<i128>();
        // Typed credit is left only without such an invoice, and is a claim of the debtor.
        let retained_credit = if account.source == Source::Typed { Total::default() } else { self.credit[creditor] };
        let credits =
            [retained_credit, self.sum_doubtful_credit(creditor), account.pending, self.excess_holds[creditor]];
        Total((owed - credits.iter().map(|credit| credit.0).sum::<i128>()).min(clearable.0).max(0)).get_amount()
    }

    /// Adds `item` to the totals, or takes it out of them if `sign` is -1.
    pub(super) fn count_item(&mut self, item: &Item, sign: i128) {
        let creditor = item.creditor;
        let add = |total: &mut Total, amount: Amount| total.0 += sign * i128::from(amount.0);
        if item.id.is_credit() {
            add(&mut self.credit[creditor.get_opposite()], item.remainder);
            if !item.get_limits().is_retained {
                add(&mut self.clearable[creditor], item.remainder);
            }
            return;
        }
        let (parts, clearable_amount) = item.split_remainder();
        add(&mut self.clearable[creditor], clearable_amount);
        add(&mut self.held[creditor], parts[Cause::Held as usize]);
        add(&mut self.immature[creditor], parts[Cause::Immature as usize]);
        add(&mut self.excess_holds[creditor], item.get_excess_hold());
        // Without an account, no item has limits.
        if let Some(account) = self.accounts[creditor].as_mut() {
            (Cause::Excluded as usize..Cause::Immature as usize)
                .for_each(|index| add(&mut account.causes[index], parts[index]));
            add(&mut account.unconfirmed_credit, item.get_unconfirmed_credit());
        }
    }
}
