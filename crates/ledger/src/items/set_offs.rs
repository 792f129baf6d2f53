//! Which invoices a final set-off pays, and the index from which a statement subtracts the later ones.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::account::Account;
use super::{Allocator, Cause, Item, ItemEvent, OpenItems, Position, Queue, Row, RowReader};
use crate::{Amount, Date, EntryRules, HoldReason, Side, Sides, Source};

/// The most parts in one row of the index. A buffered row is written with each commit of its trustline.
const MAX_ROW_PARTS: usize = 64;
/// The rows that are read for a payment of a closed invoice, unless [`Allocator::allows_optional_scan`].
const MAX_RECENT_ROWS: usize = 128;
/// The position of a row has the sequence number of its entry above this many bits.
const ROW_INDEX_BITS: u32 = 24;

/// What one set-off has done to one item of an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetOffPart {
    /// The sequence number and the issue date of the invoice that it has paid, or `None` for the account's credit.
    pub invoice: Option<(u64, Date)>,
    /// The amount. It is negative if the set-off has used up credit.
    pub amount: Amount,
    /// How much of it is known to have fallen on an invoice that other money had paid.
    pub paid_twice: Amount,
}

/// The parts of one set-off, by the creditor of their account.
type Parts = Sides<Vec<SetOffPart>>;

impl Position {
    /// Returns the position in [`Queue::SetOffs`] of the first row of the entry `sequence`.
    pub fn from_set_off(sequence: u64) -> Self {
        Self::from_sequence(sequence << ROW_INDEX_BITS)
    }
}

impl OpenItems {
    /// See [`TrustlineState::list_set_offs`](crate::TrustlineState::list_set_offs).
    pub fn list_set_offs(&self, creditor: Side, read_stored: RowReader<'_>) -> BTreeMap<u64, Vec<(u64, Amount)>> {
        let mut set_offs: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (position, row) in self.changes.read_rows(Queue::SetOffs(creditor), Position::MIN, usize::MAX, read_stored)
        {
            let Row::SetOffs(parts) = row else { continue };
            for (invoice, amount) in parts.iter().filter_map(|part| Some((part.invoice?.0, part.amount))) {
                set_offs.entry(invoice).or_default().push((position.sequence >> ROW_INDEX_BITS, amount));
            }
        }
        set_offs
    }

    /// Returns by how much the set-offs after the entry `sequence` have changed the credit on the account of `creditor`.
    pub fn sum_credit_set_offs(&self, creditor: Side, sequence: u64, read_stored: RowReader<'_>) -> Amount {
        let from = Position::from_set_off(sequence + 1);
        let rows = self.changes.read_rows(Queue::SetOffs(creditor), from, usize::MAX, read_stored).into_iter();
        let parts = rows.flat_map(|(_, row)| if let Row::SetOffs(parts) = row { parts } else { Vec::new() });
        parts.filter(|part| part.invoice.is_none()).map(|part| part.amount).sum()
    }
}

impl Allocator<'_> {
    /// Applies the final `amount` of lifts of the debt to `creditor`. It pays the clearable invoices, then those
    /// outside their windows, which may have closed since the lifts, and then the immature ones. From version 11 on
    /// the parts of [`get_former_backing`] follow.
    pub fn apply_lift(&mut self, creditor: Side, amount: Amount) {
        if self.rules >= EntryRules::Version7 {
            self.history.record_event(ItemEvent::Finalized { creditor, amount });
        }
        let (mut credit, mut parts) = (self.build_credit(creditor, amount), Parts::default());
        for queue in [Queue::Free(creditor), Queue::Waiting(creditor), Queue::Immature(creditor)] {
            let mut index = 0;
            while credit.remainder > Amount::ZERO
                && let Some(item) = self.load_item(queue, index)
            {
                let amount = item.sum_parts_from(Cause::OutsideWindow).min(credit.remainder);
                // A paid item may stay in its queue, and is then passed in the next round.
                index += usize::from(amount == Amount::ZERO);
                credit.remainder -= amount;
                self.set_off_item(Some(self.sequence), item, amount, &mut parts);
            }
        }
        if credit.remainder > Amount::ZERO && self.rules >= EntryRules::Version11 {
            let mut invoices = self.read_invoices(creditor);
            invoices.sort_unstable_by_key(|invoice| invoice.id.get_due_position());
            for invoice in invoices {
                let amount =
                    take_amount(&mut credit.remainder, get_former_backing(&invoice, self.items.find_account(creditor)));
                self.set_off_item(Some(self.sequence), invoice, amount, &mut parts);
            }
        }
        if credit.remainder > Amount::ZERO {
            parts[creditor].push(SetOffPart { invoice: None, amount: credit.remainder, paid_twice: Amount::ZERO });
            // The debt that backed this part has been paid or credited since its lift, unless it is held or excluded.
            let mut held_amount = self.items.held[creditor].get_amount();
            if self.rules >= EntryRules::Version11 {
                held_amount += self.items.sum_cause(creditor, Cause::Excluded).get_amount();
            }
            self.items.paid_set_off_amounts[creditor] += (credit.remainder - held_amount).max(Amount::ZERO);
            self.items.set_off_amounts[creditor] += credit.remainder;
            let account = self.items.accounts[creditor].as_mut();
            if let Some(account) = account.filter(|account| account.statements[credit.creditor].is_some()) {
                account.payables_credit += credit.remainder;
            }
        }
        self.add_credit(&credit);
        self.write_parts(parts, 0);
    }

    /// Lets the two firms' clearable items of the entries up to `through_sequence` pay each other, up to `amount`.
    pub fn set_off_opposite_items(&mut self, mut amount: Amount, through_sequence: u64) {
        let (mut indexes, mut parts) = (Sides([0; 2]), Parts::default());
        while amount > Amount::ZERO
            && let [Some(first), Some(second)] = Side::ALL.map(|side| self.load_item(Queue::Free(side), indexes[side]))
        {
            if let Some(later) = [&first, &second].into_iter().find(|item| item.id.sequence > through_sequence) {
                indexes[later.creditor] += 1;
                continue;
            }
            let part = first.get_clearable_amount().min(second.get_clearable_amount()).min(amount);
            [first, second].into_iter().for_each(|item| self.set_off_item(None, item, part, &mut parts));
            amount -= part;
        }
        self.write_parts(parts, 1 << (ROW_INDEX_BITS - 1));
    }

    fn set_off_item(&mut self, source: Option<u64>, item: Item, amount: Amount, parts: &mut Parts) {
        if amount == Amount::ZERO {
            return;
        }
        let part = SetOffPart { invoice: Some((item.id.sequence, item.issue_date)), amount, paid_twice: Amount::ZERO };
        if item.id.is_credit() {
            parts[item.creditor.get_opposite()].push(SetOffPart { invoice: None, amount: -amount, ..part });
        } else {
            parts[item.creditor].push(part);
            self.items.set_off_amounts[item.creditor] += amount;
        }
        self.reduce_item(source, item, amount, true);
    }

    fn write_parts(&mut self, parts: Parts, first_index: u64) {
        for creditor in Side::ALL {
            for (index, chunk) in (first_index..).zip(parts[creditor].chunks(MAX_ROW_PARTS)) {
                let position = Position::from_sequence(self.sequence << ROW_INDEX_BITS | index);
                self.items.changes.write_row((Queue::SetOffs(creditor), position), Some(Row::SetOffs(chunk.into())));
            }
        }
    }

    /// Returns up to `limit` rows of the set-offs on the account of `creditor` that follow the entry `sequence`.
    fn read_set_off_rows(&mut self, creditor: Side, sequence: u64, limit: usize) -> Vec<(Position, Vec<SetOffPart>)> {
        let from = Position::from_sequence((sequence + 1) << ROW_INDEX_BITS);
        let rows = self.read_rows(Queue::SetOffs(creditor), from, limit).into_iter();
        rows.filter_map(|(position, row)| if let Row::SetOffs(parts) = row { Some((position, parts)) } else { None })
            .collect()
    }

    /// Returns the parts of the set-offs on the account of `creditor` that follow the entry `sequence`.
    pub(super) fn read_set_offs(&mut self, creditor: Side, sequence: u64) -> impl Iterator<Item = SetOffPart> + use<> {
        self.read_set_off_rows(creditor, sequence, usize::MAX).into_iter().flat_map(|(_, parts)| parts)
    }

    fn get_row_limit(&self) -> usize {
        if self.allows_optional_scan() { usize::MAX } else { MAX_RECENT_ROWS }
    }

    /// Returns what the first set-offs after the invoice with `sequence` have paid of it.
    pub(super) fn sum_recent_set_offs(&mut self, creditor: Side, sequence: u64) -> Amount {
        let parts =
            self.read_set_off_rows(creditor, sequence, self.get_row_limit()).into_iter().flat_map(|(_, parts)| parts);
        parts.filter(|part| part.invoice.is_some_and(|(invoice, _)| invoice == sequence)).map(|part| part.amount).sum()
    }

    /// Records that set-offs after the entry `sequence` fell on paid invoices, in up to `max_row_count` rows of the
    /// index. `take_excess` gets an invoice and a part's amount, and returns how much of that other money has paid too.
    /// A part keeps the highest such amount, so the same money counts once, however many routes report it.
    pub(super) fn mark_paid_twice(
        &mut self,
        creditor: Side,
        (sequence, max_row_count): (u64, usize),
        mut take_excess: impl FnMut(u64, Amount) -> Amount,
    ) {
        for (position, mut parts) in self.read_set_off_rows(creditor, sequence, max_row_count) {
            let mut total = Amount::ZERO;
            for part in &mut parts {
                let Some((invoice, _)) = part.invoice else { continue };
                let amount = take_excess(invoice, part.amount) - part.paid_twice;
                if amount > Amount::ZERO {
                    part.paid_twice += amount;
                    total += amount;
                    self.history.record_event(ItemEvent::PaidTwice { creditor, invoice, amount });
                }
            }
            if total > Amount::ZERO {
                self.items.paid_set_off_amounts[creditor] += total;
                self.items.changes.write_row((Queue::SetOffs(creditor), position), Some(Row::SetOffs(parts)));
            }
        }
    }

    /// Records that a transfer has paid `excess` more of the named `invoices` than set-offs had left of them.
    pub(super) fn mark_overpaid_invoices(&mut self, creditor: Side, invoices: &[u64], mut excess: Amount) {
        let Some(&first) = invoices.iter().min().filter(|_| excess > Amount::ZERO) else { return };
        self.mark_paid_twice(creditor, (first, self.get_row_limit()), |invoice, amount| {
            if invoices.contains(&invoice) { take_amount(&mut excess, amount) } else { Amount::ZERO }
        });
    }
}

/// Returns the part of `invoice` that is owed and may have backed a lift, although it is not clearable now: a change of the
/// source has made it unconfirmed, or it is held by an announcement whose money the source has taken off already.
fn get_former_backing(invoice: &Item, account: Option<&Account>) -> Amount {
    let (mut invoice, mut decrease) = (invoice.clone(), invoice.get_limits().unmatched_decrease);
    for share in invoice.shares.iter_mut().filter(|share| share.hold.reason == HoldReason::Payment) {
        share.amount -= take_amount(&mut decrease, share.amount);
    }
    let limits = invoice.get_limits();
    let was_confirmed =
        !limits.is_imported || Some(invoice.issue_date) <= account.and_then(|account| account.required_day);
    // A statement closes an omitted invoice only up to its posted day, but a later one may be paid too.
    let is_omitted = !limits.is_stated
        && account
            .is_some_and(|account| account.source == Source::Books && account.statements[invoice.creditor].is_some());
    if invoice.get_unconfirmed_credit() == Amount::ZERO && was_confirmed && !is_omitted {
        invoice.change_limits(|limits| limits.is_unconfirmed = false);
    }
    invoice.sum_parts_from(Cause::OutsideWindow)
}

/// Takes up to `limit` out of `amount`, and returns what it has taken.
pub(crate) fn take_amount(amount: &mut Amount, limit: Amount) -> Amount {
    let taken = limit.min(*amount).max(Amount::ZERO);
    *amount -= taken;
    taken
}
