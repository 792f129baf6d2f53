//! Pending credits and questions: news of money that the source does not have yet.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::account::{MAX_POSTED_AGE_DAYS, MAX_TRANSFER_DAYS};
use super::{Allocator, HoldId, ItemEvent, ItemId, Position, Queue, Row, SavedInvoice, take_amount};
use crate::{Amount, CreditOrigin, Date, EntryRules, HoldReason, PendingCredit, Side, Source};

/// The rank in [`Queue::Announced`] of the announcements that count against their invoices only once the source is `books`.
const DEFERRED_RANK: i32 = i32::MAX - 1;

/// The rows in one read for a sorted list of positions.
const READ_AHEAD_COUNT: usize = 16;

/// An open pending credit or question.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingRecord {
    /// The sequence number of its entry, or of the hold from which it is converted.
    pub sequence: u64,
    /// The creditor of its account.
    pub creditor: Side,
    /// The number of its document.
    pub number: String,
    /// The content of its document.
    pub credit: PendingCredit,
    /// It awaits the owner's decision.
    pub is_question: bool,
    /// The rows of [`Queue::Named`] that count it, each with the part that the debtor's own debit pays of that invoice.
    names: Vec<(Position, Amount)>,
}

impl PendingRecord {
    /// Returns the side that has issued it.
    pub fn get_issuer(&self) -> Side {
        self.credit.origin.get_creditor(self.creditor)
    }

    /// Returns its position in its queue.
    pub fn get_position(&self) -> Position {
        Position { rank: self.credit.day.0, sequence: self.sequence }
    }

    fn get_key(&self) -> (Queue, Position) {
        (Queue::from_pending(self.creditor, self.is_question), self.get_position())
    }

    fn get_deduction(&self) -> Amount {
        if self.credit.origin == CreditOrigin::UnclearDebit { Amount::ZERO } else { self.credit.amount }
    }
}

impl Allocator<'_> {
    /// Adds the entry's pending credit. `invoices` has the saved invoice of each number that it names.
    pub fn add_pending_credit(
        &mut self,
        creditor: Side,
        number: &str,
        credit: &PendingCredit,
        invoices: &[Option<SavedInvoice>],
    ) {
        let mut names: Vec<(Position, Amount)> = Vec::new();
        let (mut ids, mut rest) = (Vec::new(), credit.amount);
        for (number, invoice) in credit.invoices.iter().zip(invoices) {
            let position = Position::from_number(number);
            if names.iter().all(|(other, _)| *other != position) {
                let invoice_paid = invoice.filter(|_| credit.origin == CreditOrigin::OwnDebit);
                let unpaid_amount = invoice_paid.map_or(rest, |invoice| self.get_ceiling(creditor, &invoice));
                names.push((position, take_amount(&mut rest, unpaid_amount)));
                ids.push(invoice.map(|invoice| invoice.id));
            }
        }
        let (sequence, is_question) = (self.sequence, credit.origin.is_question());
        let record =
            PendingRecord { sequence, creditor, number: number.into(), credit: credit.clone(), is_question, names };
        self.insert_record(&record, &ids);
        if credit.origin == CreditOrigin::OwnDebit {
            let sequences: Vec<_> = ids.iter().flatten().map(|id| id.sequence).collect();
            self.mark_overpaid_invoices(creditor, &sequences, rest);
        }
        if !is_question {
            self.review_record(record);
        }
    }

    /// Counts the entry's announcement of `amount` in full against each of its `invoices`, until its day is posted. Its
    /// shares fill them in order, which is wrong if a payment that the source lacks has paid a part of the first ones.
    pub fn spread_announcement(&mut self, hold: HoldId, amount: Amount, invoices: &[ItemId]) {
        let (creditor, mut names) = (hold.get_creditor(), Vec::new());
        let awaits_first_day = self.rules >= EntryRules::Version8 && self.items.get_source(creditor) != Source::Typed;
        // Only a posted day ends it, which a typed account need never have.
        let is_deferred = !awaits_first_day && self.items.get_posted_day(creditor).is_none();
        let is_spread = invoices.len() > 1 && (!is_deferred || self.rules >= EntryRules::Version11);
        for &id in invoices.iter().filter(|_| is_spread) {
            let Some(item) = self.find_item(creditor, id) else { continue };
            let rest = amount - item.sum_shares(|other| other == hold);
            if rest > Amount::ZERO {
                if !is_deferred {
                    self.change_named_amount(creditor, Position::from_invoice(id), Some(id), rest);
                }
                names.push((Position::from_invoice(id), rest));
            }
        }
        if !names.is_empty() {
            let rank =
                if is_deferred { DEFERRED_RANK } else { self.booked_at.get_date().add_days(MAX_TRANSFER_DAYS).0 };
            let position = Position { rank, sequence: hold.sequence };
            self.items.changes.write_row((Queue::Announced(creditor), position), Some(Row::Announced(names)));
        }
    }

    /// Deletes what [`Self::spread_announcement`] has deferred of `hold`.
    pub(super) fn delete_deferred_spread(&mut self, hold: HoldId) {
        let key = (Queue::Announced(hold.get_creditor()), Position { rank: DEFERRED_RANK, sequence: hold.sequence });
        if self.find_row(key).is_some() {
            self.items.changes.write_row(key, None);
        }
    }

    /// Counts the deferred announcements to `creditor` against their invoices, because a statement allocates their money as the debtor has.
    fn apply_deferred_spreads(&mut self, creditor: Side) {
        let (queue, mut ids) = (Queue::Announced(creditor), None);
        for (position, row) in self.read_rows(queue, Position { rank: DEFERRED_RANK, sequence: 0 }, usize::MAX) {
            let hold =
                HoldId { sequence: position.sequence, issuer: creditor.get_opposite(), reason: HoldReason::Payment };
            self.delete_deferred_spread(hold);
            let (Row::Announced(names), Some(hold_row)) = (row, self.read_hold(hold)) else { continue };
            let ids = ids.get_or_insert_with(|| {
                BTreeMap::from_iter(self.read_invoices(creditor).iter().map(|item| (item.id.sequence, item.id)))
            });
            for &(name, amount) in &names {
                self.change_named_amount(creditor, name, ids.get(&name.sequence).copied(), amount);
            }
            let position = Position { rank: hold_row.date.add_days(MAX_TRANSFER_DAYS).0, ..position };
            self.items.changes.write_row((queue, position), Some(Row::Announced(names)));
        }
    }

    /// Returns the open record of the entry `sequence`, whose document is `credit`.
    pub fn find_pending_record(&self, creditor: Side, sequence: u64, credit: &PendingCredit) -> Option<PendingRecord> {
        let position = Position { rank: credit.day.0, sequence };
        let find_in = |is_question| self.find_row((Queue::from_pending(creditor, is_question), position));
        [false, true].into_iter().find_map(find_in)?.into_pending_record()
    }

    /// Ends `record`.
    pub fn end_record(&mut self, record: &PendingRecord) {
        for &(position, _) in &record.names {
            self.change_named_amount(record.creditor, position, None, -record.get_deduction());
        }
        self.store_record(record, false);
        self.history.record_event(ItemEvent::PendingEnded(record));
    }

    /// Returns the sum of the pending credits that name the invoice `id`, which is about to be added under the
    /// number with `position`.
    pub(super) fn link_named_invoice(&mut self, creditor: Side, position: Position, id: ItemId) -> Amount {
        let key = (Queue::Named(creditor), position);
        match self.find_row(key) {
            Some(Row::Named(amount, invoice)) if invoice.is_none_or(|other| other == id) => {
                self.items.changes.write_row(key, Some(Row::Named(amount, Some(id))));
                amount
            }
            _ => Amount::ZERO,
        }
    }

    /// Ends the pending credits on the account of `creditor` that its posted day covers, and starts a review.
    pub(super) fn review_covered_records(&mut self, creditor: Side) {
        if self.items.get_source(creditor) == Source::Books {
            self.review_records(Queue::Questions(creditor), |_| true);
        }
        self.items.get_account_mut(creditor).review_date = None;
        self.buffer_named_rows(creditor);
        self.review_records(Queue::Pending(creditor), |_| true);
        let (queue, posted_day) = (Queue::Announced(creditor), self.items.get_posted_day(creditor));
        if self.rules >= EntryRules::Version11 && self.items.get_source(creditor) == Source::Books {
            self.apply_deferred_spreads(creditor);
        }
        while let Some((position, Row::Announced(names))) = self.load_row(queue, 0)
            && Some(Date(position.rank)) <= posted_day
        {
            self.items.changes.write_row((queue, position), None);
            names.into_iter().for_each(|(name, amount)| self.change_named_amount(creditor, name, None, -amount));
        }
    }

    /// Buffers the rows of [`Queue::Named`] that the pending credits up to the posted day of `creditor` name, and their
    /// invoices. Inserting hashes one by one would take quadratic time, and finding an invoice up to five reads of the store.
    /// It changes no row, and counts as no scan.
    fn buffer_named_rows(&mut self, creditor: Side) {
        let posted_day = self.items.get_posted_day(creditor);
        let read_stored = |queue, from, limit| self.history.read_rows(queue, from, limit);
        let records = self.items.changes.read_rows(Queue::Pending(creditor), Position::MIN, usize::MAX, &read_stored);
        let records = records.into_iter().filter_map(|(_, row)| row.into_pending_record());
        let names = records.filter(|record| Some(record.credit.day) <= posted_day).flat_map(|record| record.names);
        let positions = names.map(|(position, _)| position).collect();
        let rows = BTreeMap::from_iter(self.find_rows(Queue::Named(creditor), &positions));
        let ids = rows.values().filter_map(|row| if let Some(Row::Named(_, id)) = row { *id } else { None });
        let mut positions = BTreeSet::from_iter(ids.map(ItemId::get_due_position));
        for queue in [Queue::Waiting, Queue::Free, Queue::Held].map(|build_queue| build_queue(creditor)) {
            let invoices = self.find_rows(queue, &positions);
            invoices.iter().for_each(|((_, position), _)| _ = positions.remove(position));
            self.items.changes.write_rows(invoices.into_iter().collect());
        }
        self.items.changes.write_rows(rows);
    }

    /// Returns the rows that `queue` has at `positions`. One read of the store serves the positions that are close.
    fn find_rows(&self, queue: Queue, positions: &BTreeSet<Position>) -> Vec<((Queue, Position), Option<Row>)> {
        // The stored rows from the last position on, and whether they are all.
        let window = RefCell::new((VecDeque::new(), false));
        let read_stored = |queue, from, _| {
            let (rows, is_complete) = &mut *window.borrow_mut();
            rows.drain(..rows.partition_point(|(position, _)| *position < from));
            if rows.is_empty() && !*is_complete {
                *rows = self.history.read_rows(queue, from, READ_AHEAD_COUNT).into();
                *is_complete = rows.len() < READ_AHEAD_COUNT;
            }
            Vec::from_iter(rows.front().cloned())
        };
        let find_row = |key| Some((key, Some(self.items.changes.find_row(key, &read_stored)?)));
        positions.iter().filter_map(|position| find_row((queue, *position))).collect()
    }

    /// Evaluates the account of `creditor` again, in an entry that posts no day.
    pub fn review_account(&mut self, creditor: Side) {
        self.review_own_debits(creditor);
        self.update_invoices(creditor, |_| {});
    }

    /// Ends the debtor's own debits that have expired, and starts a review.
    pub(super) fn review_own_debits(&mut self, creditor: Side) {
        let account = self.items.get_account_mut(creditor);
        account.review_date = None;
        if account.pending_counts[creditor.get_opposite()] > 0 {
            self.review_records(Queue::Pending(creditor), |origin| origin == CreditOrigin::OwnDebit);
        }
    }

    fn review_records(&mut self, queue: Queue, is_selected: fn(CreditOrigin) -> bool) {
        self.scan_rows(queue, |allocator, _, row| {
            let record = row.into_pending_record().filter(|record| is_selected(record.credit.origin));
            record.into_iter().for_each(|record| allocator.review_record(record));
        });
    }

    /// The creditor of a typed account need never post a day. A credit then attests the days over
    /// [`MAX_POSTED_AGE_DAYS`] before its `date`, which ends the debtor's debits, and its announcements beyond their invoices.
    pub fn end_old_reports(&mut self, creditor: Side, date: Date) {
        let (debtor, today) = (creditor.get_opposite(), self.booked_at.get_date());
        let account = self.items.find_account(creditor).filter(|account| account.never_posts_days());
        let Some(account) = account.filter(|_| !self.author.is_scan_quota_used(today)) else { return };
        let is_attested = |day: Date| day.add_days(MAX_POSTED_AGE_DAYS) < date;
        if account.pending_counts[debtor] > 0 {
            self.end_own_debits(creditor, date.add_days(-MAX_POSTED_AGE_DAYS - 1), |allocator, record| {
                allocator.rules < EntryRules::Version11 || allocator.take_entered_payments(creditor, &record.credit)
            });
        }
        if self.items.excess_holds[creditor].0 > 0 {
            self.scan_rows(Queue::Announcements(creditor), |allocator, Position { sequence, .. }, row| {
                let hold = HoldId { sequence, issuer: debtor, reason: HoldReason::Payment };
                if matches!(row, Row::Hold(row) if is_attested(row.date.add_days(MAX_TRANSFER_DAYS))) {
                    allocator.trim_hold(hold);
                }
            });
        }
    }

    /// Ends the debtor's own debits on the account of `creditor` whose day is at most `last_day`, if `may_end` agrees.
    /// Before version 11 the rows of later days count as scanned too.
    fn end_own_debits(&mut self, creditor: Side, last_day: Date, may_end: impl Fn(&mut Self, &PendingRecord) -> bool) {
        let end_debit = |allocator: &mut Self, _, row: Row| {
            let record = row.into_pending_record().filter(|record| record.get_issuer() != creditor);
            record
                .filter(|record| record.credit.day <= last_day && may_end(allocator, record))
                .inspect(|record| allocator.end_covered_record(record));
        };
        if self.rules < EntryRules::Version11 {
            return self.scan_rows(Queue::Pending(creditor), end_debit);
        }
        let mut from = Position::MIN;
        while let Some((position, row)) = self.read_rows(Queue::Pending(creditor), from, 1).pop()
            && position.rank <= last_day.0
            && self.allows_optional_scan()
        {
            from = position.get_next();
            end_debit(self, position, row);
        }
    }

    /// In version 7: ends the debtor's own debits whose invoices are all closed, after a typed payment has recorded their money.
    pub(super) fn end_recorded_debits(&mut self, creditor: Side) {
        self.scan_rows(Queue::Pending(creditor), |allocator, _, row| {
            let Some(record) = row.into_pending_record() else { return };
            let is_closed = |&(position, _): &(Position, Amount)| {
                let id = allocator.find_named_invoice(creditor, position);
                id.is_some_and(|id| allocator.find_item(creditor, id).is_none_or(|item| item.remainder == Amount::ZERO))
            };
            let is_named_debit = record.credit.origin == CreditOrigin::OwnDebit && !record.names.is_empty();
            if is_named_debit && record.names.iter().all(is_closed) {
                allocator.end_record(&record);
            }
        });
    }

    /// Replaces each hold that an earlier release has derived by a pending credit of the booking day.
    pub(super) fn convert_derived_holds(&mut self, creditor: Side) {
        self.scan_rows(Queue::Disputes(creditor), |allocator, Position { sequence, .. }, row| {
            let Row::Hold(row) = row else { return };
            let Some((number, reason)): Option<(String, HoldReason)> = row.derived else { return };
            let shares = allocator.release_hold(HoldId { sequence, issuer: creditor, reason });
            let (amount, day) = (shares.iter().map(|(_, amount)| *amount).sum(), allocator.booked_at.get_date());
            let credit =
                PendingCredit { amount, day, invoices: Vec::new(), origin: CreditOrigin::DerivedHold, text: None };
            let names = shares.iter().map(|(id, _)| (Position::from_invoice(*id), Amount::ZERO)).collect();
            let ids: Vec<_> = shares.iter().map(|(id, _)| Some(*id)).collect();
            allocator
                .insert_record(&PendingRecord { sequence, creditor, number, credit, is_question: false, names }, &ids);
        });
    }

    fn review_record(&mut self, mut record: PendingRecord) {
        let (PendingCredit { day, origin, .. }, today) = (&record.credit, self.booked_at.get_date());
        let account = self.items.get_account_mut(record.creditor);
        let expiry_date =
            (*origin == CreditOrigin::OwnDebit && account.never_posts_days() && self.rules == EntryRules::Version7)
                .then(|| day.add_days(MAX_POSTED_AGE_DAYS + 1));
        if Some(*day) > account.posted_through && expiry_date.is_none_or(|date| today < date) {
            return expiry_date.into_iter().for_each(|date| account.schedule_review(date));
        }
        if *origin == CreditOrigin::TypedPayment && account.source == Source::Bank {
            self.store_record(&record, false);
            record.is_question = true;
            self.store_record(&record, true);
            return self.history.record_event(ItemEvent::PendingAdded(&record));
        }
        self.end_covered_record(&record);
    }

    fn end_covered_record(&mut self, record: &PendingRecord) {
        // The creditor controls the posted day, so the debtor's report keeps bounding the invoices that it names.
        for &(position, part) in record.names.iter().filter(|_| record.credit.origin == CreditOrigin::OwnDebit) {
            let id = self.find_named_invoice(record.creditor, position);
            let Some(invoice) = id.and_then(|id| self.find_item(record.creditor, id)) else { continue };
            // The day of a debit has the duration of a transfer added. A list may be made before its day ends.
            let report = self.end_report(&invoice, part, record.credit.day.add_days(1 - MAX_TRANSFER_DAYS));
            self.change_invoice_limits(record.creditor, id, |limits| report.lower_bounds(limits));
        }
        // The statement that ends a credit note lowers its invoices, which is not the money of an announcement.
        let is_stated_credit_note = self.rules >= EntryRules::Version9
            && record.credit.origin == CreditOrigin::CreditNote
            && self.items.get_source(record.creditor) == Source::Books;
        for &(position, _) in record.names.iter().filter(|_| is_stated_credit_note) {
            let id = self.find_named_invoice(record.creditor, position);
            self.change_invoice_limits(record.creditor, id, |limits| limits.unmatched_decrease -= record.credit.amount);
        }
        self.end_record(record);
    }

    fn insert_record(&mut self, record: &PendingRecord, ids: &[Option<ItemId>]) {
        self.store_record(record, true);
        for (&(position, _), &id) in record.names.iter().zip(ids) {
            self.change_named_amount(record.creditor, position, id, record.get_deduction());
        }
        self.history.record_event(ItemEvent::PendingAdded(record));
    }

    /// Writes or deletes the row of `record`, and keeps the totals.
    fn store_record(&mut self, record: &PendingRecord, is_open: bool) {
        let (account, step) = (self.items.get_account_mut(record.creditor), if is_open { 1 } else { -1 });
        account.pending.0 += i128::from(step) * i128::from(record.get_deduction().0);
        let count = &mut account.pending_counts[record.get_issuer()];
        *count = count.saturating_add_signed(step);
        account.question_count = account.question_count.saturating_add_signed(step * i32::from(record.is_question));
        self.items.changes.write_row(record.get_key(), is_open.then(|| Row::Pending(Box::new(record.clone()))));
    }

    fn find_named_invoice(&self, creditor: Side, position: Position) -> Option<ItemId> {
        if let Row::Named(_, id) = self.find_row((Queue::Named(creditor), position))? { id } else { None }
    }

    /// Changes the sum of the pending credits that name the number with `position`, whose invoice may be `id`.
    fn change_named_amount(&mut self, creditor: Side, position: Position, id: Option<ItemId>, change: Amount) {
        let key = (Queue::Named(creditor), position);
        let (old_amount, old_id) =
            if let Some(Row::Named(amount, id)) = self.find_row(key) { (amount, id) } else { (Amount::ZERO, None) };
        let (amount, id) = (old_amount + change, old_id.or(id));
        self.items.changes.write_row(key, (amount > Amount::ZERO).then_some(Row::Named(amount, id)));
        let change = if old_id.is_some() { change } else { amount };
        self.change_invoice_limits(creditor, id, |limits| limits.pending = (limits.pending + change).max(Amount::ZERO));
    }
}
