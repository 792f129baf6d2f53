//! What users read of the two accounts.

use std::collections::BTreeMap;

use super::TrustlineState;
use super::documents::{find_hold, find_invoice};
use crate::history::Observed;
use crate::items::{Account, take_amount};
use crate::{
    Amount, Cause, Date, Entry, EntryRules, History, HoldId, HoldReason, Item, Operation, Origin, PendingRecord,
    Position, Queue, Row, RowReader, SavedInvoice, Side, Sides, Source, StatementHeader, Time,
};

/// Why a debt is more than its clearable amount. All amounts are zero for a side that owes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DebtBreakdown {
    /// The net debt. It equals `clearable` plus the amounts of `causes`.
    pub debt: Amount,
    /// What a new lift may cancel.
    pub clearable: Amount,
    /// The positive parts of the rest. A part with several causes counts under the first.
    pub causes: Vec<(Cause, Amount)>,
}

/// The totals of one account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountSummary {
    /// The route by which its debt falls.
    pub source: Source,
    /// The day up to which the source has all payments, credit notes and cancellations.
    pub posted_through: Option<Date>,
    /// After a change to `books`, the day up to which the earlier source had credits that a statement may lack.
    pub required_day: Option<Date>,
    /// The first day on which `posted_through` is too old for any set-off.
    pub expiry_date: Option<Date>,
    /// By issuer: the last complete statement.
    pub statements: Sides<Option<StatementHeader>>,
    /// The unapplied credit: what the debtor has overpaid, or paid on account.
    pub credit: Amount,
    /// The sum of the pending credits, with the questions about credits.
    pub pending_amount: Amount,
    /// The number of pending credits and questions.
    pub pending_count: u32,
    /// The number of those that the creditor has issued.
    pub creditor_pending_count: u32,
    /// The number of questions.
    pub question_count: u32,
    /// What awaits a [`DocumentBody::ApproveIncrease`](crate::DocumentBody::ApproveIncrease), or exceeds its invoice.
    pub increase_amount: Amount,
    /// What the debtor owes beyond the limit, which the balance does not have yet.
    pub over_limit: Amount,
    /// Statements show so many early payments that no invoice has a clearing window.
    pub pays_early: bool,
    /// The sum of its final set-offs.
    pub set_off_amount: Amount,
    /// The part of `set_off_amount` that is known to have found its debt paid by other money.
    pub paid_set_off_amount: Amount,
}

impl TrustlineState {
    /// Returns the sum of the open invoices of `creditor` and of the unapplied credits that it has received.
    /// Provisional amounts are not deducted.
    pub fn get_claims(&self, creditor: Side) -> Amount {
        self.items.sum_claims(creditor).get_amount()
    }

    /// Returns the part of the invoices to `debtor` that either side holds, or that awaits approval.
    pub fn get_held_amount(&self, debtor: Side) -> Amount {
        self.version_1_holds.map_or(self.items.held[debtor.get_opposite()].get_amount(), |amounts| amounts[debtor])
    }

    /// Returns the part of the invoices to `debtor` that only the set-off terms exclude, as too recent or not due.
    pub fn get_immature_amount(&self, debtor: Side) -> Amount {
        self.items.immature[debtor.get_opposite()].get_amount()
    }

    /// Returns what set-offs may still take of the claims on `debtor` at `now`, whatever it is owed itself.
    pub fn get_clearable_amount(&self, debtor: Side, now: Time) -> Amount {
        if !self.get_set_off_terms().is_enabled {
            return Amount::ZERO;
        }
        let amount = self.items.sum_clearable(debtor.get_opposite(), now.get_date());
        (amount - self.get_lifted_claims(debtor) - self.get_reserved_credit(debtor)).max(Amount::ZERO)
    }

    /// Splits the debt of `debtor` at `now` into the clearable amount and the causes of the rest.
    pub fn explain_debt(&self, debtor: Side, now: Time) -> DebtBreakdown {
        let (creditor, debt) = (debtor.get_opposite(), self.get_debt(debtor).max(Amount::ZERO));
        let (items, clearable) = (&self.items, self.get_lift_capacity(creditor, now).cancel.min(debt));
        let account = items.find_account(creditor);
        let sum_items = |cause| (cause, items.sum_cause(creditor, cause).get_amount());
        let blocking_cause = (!self.get_set_off_terms().is_enabled)
            .then_some(Cause::SetOffDisabled)
            .or(account.and_then(|account| account.find_blocking_cause(now.get_date())));
        let excess_holds = account.map(|_| items.excess_holds[creditor].get_amount()).unwrap_or_default();
        let pending_amount = account.map(|account| account.pending.get_amount()).unwrap_or_default();
        // An unlocked reservation takes only from the limit, which its late commit must fit.
        let reserved = self.sum_reservations(creditor);
        let unlocked_excess = (reserved.unlocked - self.get_limit(creditor)).max(Amount::ZERO);
        let candidates = [
            (Cause::Reserved, reserved.locked + unlocked_excess),
            (Cause::OverLimit, self.get_over_limit_amount(creditor)),
            (Cause::Held, self.get_held_amount(debtor) + excess_holds),
            sum_items(Cause::Excluded),
            blocking_cause.map_or((Cause::Expired, Amount::ZERO), |cause| (cause, debt)),
            sum_items(Cause::Unconfirmed),
            sum_items(Cause::Increase),
            sum_items(Cause::Capped),
            sum_items(Cause::NotPayable),
            (Cause::PendingCredit, pending_amount.max(sum_items(Cause::PendingCredit).1)),
            sum_items(Cause::OutsideWindow),
            sum_items(Cause::Immature),
            (Cause::Credit, items.sum_doubtful_credit(creditor).get_amount() + items.credit[debtor].get_amount()),
            (Cause::AwaitsSetOff, debt),
        ];
        let mut rest = debt - clearable;
        let parts = candidates.into_iter().map(|(cause, amount)| (cause, take_amount(&mut rest, amount)));
        DebtBreakdown { debt, clearable, causes: parts.filter(|(_, amount)| *amount > Amount::ZERO).collect() }
    }

    /// Returns the totals of the account of `creditor`.
    pub fn get_account(&self, creditor: Side) -> AccountSummary {
        let (items, default_account) = (&self.items, Account::default());
        let account = items.find_account(creditor).unwrap_or(&default_account);
        AccountSummary {
            source: account.source,
            posted_through: account.posted_through,
            required_day: account.required_day,
            expiry_date: account.get_expiry_date(),
            statements: account.statements,
            credit: items.credit[creditor].get_amount(),
            pending_amount: account.pending.get_amount(),
            pending_count: account.pending_counts.0.iter().sum(),
            creditor_pending_count: account.pending_counts[creditor],
            question_count: account.question_count,
            increase_amount: items.sum_cause(creditor, Cause::Increase).get_amount(),
            over_limit: self.get_over_limit_amount(creditor.get_opposite()).max(Amount::ZERO),
            pays_early: account.pays_early,
            set_off_amount: items.set_off_amounts[creditor],
            paid_set_off_amount: items.paid_set_off_amounts[creditor],
        }
    }

    /// Returns up to `limit` pending credits or questions on the account of `creditor`, by day, from `from` on.
    pub fn list_pending_credits(
        &self,
        creditor: Side,
        are_questions: bool,
        from: Position,
        limit: usize,
        read_stored: RowReader<'_>,
    ) -> Vec<PendingRecord> {
        let rows = self.items.changes.read_rows(Queue::from_pending(creditor, are_questions), from, limit, read_stored);
        rows.into_iter().filter_map(|(_, row)| row.into_pending_record()).collect()
    }

    /// Returns the open invoices of `creditor` and the unapplied credits that it has received, in the order of the log.
    pub fn list_items(&self, creditor: Side, read_stored: RowReader<'_>) -> Vec<Item> {
        let queues = Queue::list_invoice_queues(creditor).into_iter().chain([Queue::Credits(creditor)]);
        let rows = queues.flat_map(|queue| self.items.changes.read_rows(queue, Position::MIN, usize::MAX, read_stored));
        let mut items: Vec<_> = rows.filter_map(|(_, row)| row.into_item()).collect();
        items.retain(|item| item.remainder > Amount::ZERO);
        items.sort_unstable_by_key(|item| item.id.sequence);
        items
    }

    /// Returns the rows of `queue` from the position `from` on.
    pub fn list_rows(&self, queue: Queue, from: Position, history: &dyn History) -> Vec<Row> {
        let read_stored = |queue, from, limit| history.read_rows(queue, from, limit);
        let rows = self.items.changes.read_rows(queue, from, usize::MAX, &read_stored);
        rows.into_iter().map(|(_, row)| row).collect()
    }

    /// Returns the invoice of `creditor` with `number`, if it is open, or closed and still held or excluded.
    pub fn find_invoice(&self, creditor: Side, number: &str, history: &mut dyn History) -> Option<Item> {
        let invoice = find_invoice(history, creditor, number).ok()?.0;
        let read_stored = |queue, from, limit| history.read_rows(queue, from, limit);
        self.items.find_item(creditor, invoice.id, self.get_set_off_terms(), &read_stored)
    }

    /// Returns the total and the dates of the invoice of `creditor` with `number`, open or not, after its corrections.
    pub fn find_saved_invoice(&self, creditor: Side, number: &str, history: &mut dyn History) -> Option<SavedInvoice> {
        let invoice = find_invoice(history, creditor, number).ok()?.0;
        let read_stored = |queue, from, limit| history.read_rows(queue, from, limit);
        self.find_correction(creditor, invoice.id.sequence, &read_stored).or(Some(invoice))
    }

    /// Returns the invoice of `creditor` with `sequence` after its last correction, if it has had one.
    pub fn find_correction(&self, creditor: Side, sequence: u64, read_stored: RowReader<'_>) -> Option<SavedInvoice> {
        self.items.find_correction(creditor, sequence, read_stored)
    }

    /// Returns by how much the provisional amount and the locked reservations of the debt of `debtor` exceed its clearable
    /// invoices, and the part of that for which a final set-off would find no other invoice, so that it becomes credit.
    pub fn get_uncovered_amounts(&self, debtor: Side) -> [Amount; 2] {
        let creditor = debtor.get_opposite();
        [self.items.clearable[creditor].get_amount(), self.sum_payable_claims(creditor)]
            .map(|claims| (self.get_lifted_claims(debtor) - claims).max(Amount::ZERO))
    }

    /// Returns the set-offs of each invoice of `creditor` in order, by the invoice's sequence number. Each has the sequence
    /// number of its entry, and its amount. It reads the whole index of the account's set-offs.
    pub fn list_set_offs(&self, creditor: Side, read_stored: RowReader<'_>) -> BTreeMap<u64, Vec<(u64, Amount)>> {
        self.items.list_set_offs(creditor, read_stored)
    }

    /// Returns what the hold of `issuer` with `number` still covers.
    pub fn get_hold_amount(&self, issuer: Side, number: &str, history: &mut dyn History) -> Amount {
        let Some((hold, _)) = find_hold(history, issuer, number) else { return Amount::ZERO };
        self.clone().get_allocator(&self.build_trial_entry(), history).get_hold_amount(hold)
    }

    /// Returns the most that a new hold of `issuer` can cover of `invoices`, or of any if there are none.
    pub fn get_holdable_amount(
        &self,
        issuer: Side,
        reason: HoldReason,
        invoices: &[String],
        history: &mut dyn History,
    ) -> Amount {
        let hold = HoldId { sequence: self.head.entry_count + 1, issuer, reason };
        let find_id = |number: &String| Some(find_invoice(history, hold.get_creditor(), number).ok()?.0.id);
        let Some(ids) = invoices.iter().map(find_id).collect::<Option<Vec<_>>>() else { return Amount::ZERO };
        let (mut state, entry, history) = (self.clone(), self.build_trial_entry(), &mut Observed(history, &mut |_| {}));
        if reason == HoldReason::Payment || !self.allows_corrections() {
            state.finalize_debt(hold.get_creditor().get_opposite(), true, &entry, history);
        }
        let amount = state.get_allocator(&entry, history).plan_hold(hold, Amount::MAX, &ids).amount;
        if reason != HoldReason::Payment || state.items.credit[hold.get_creditor()].0 == 0 {
            return amount;
        }
        state.sum_unannounced_debt(hold.get_creditor(), &entry, history).clamp(Amount::ZERO, amount)
    }

    pub(super) fn list_accounts(&self) -> impl Iterator<Item = &Account> {
        self.items.accounts.0.iter().flatten().map(Box::as_ref)
    }

    /// Returns an entry under which a query applies a rule to a copy of the state.
    fn build_trial_entry(&self) -> Entry {
        let operation = Operation::SetOff { through_sequence: 0 };
        Entry { booked_at: self.booked_at, origin: Origin::Sequencer, rules: EntryRules::LATEST, operation }
    }
}
