//! Records each step of the ledger's allocation rule in the tables of the books.

use rusqlite::{Connection, Result, params};
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::ledger::{
    self, Cause, CreditOrigin, DocumentKey, DocumentKind, DocumentRecord, Entry, History, HoldId, HoldReason,
    ItemEvent, Operation, PendingRecord, Position, Queue, Reservation, Row, Side,
};
use sinbrook_protocol::{Amount, Time, TrustlineId};
use sinbrook_sqlite::row_store;
use sinbrook_sqlite::sql::{execute_statement, query_row};

use super::item_buffer::ItemBuffer;
use crate::database::{Direction, EntryId, HistoryEventKind, Item, ItemKind, MovementKind};
use crate::notices::format_notice_number;
use crate::period::MICROSECONDS_PER_MINUTE;
use crate::{DeferredError, ReportError};

/// Finds an indexed document of the trustline.
pub(crate) type DocumentFinder<'a> = &'a dyn Fn(&DocumentKey) -> Result<Option<DocumentRecord>, ReportError>;

/// The books' view of one entry.
pub(super) struct Recorder<'a> {
    pub connection: &'a Connection,
    pub items: &'a mut ItemBuffer,
    pub trustline_id: TrustlineId,
    pub own_side: Side,
    pub id: EntryId,
    pub entry: &'a Entry,
    pub find_document: DocumentFinder<'a>,
    /// The reservation that the entry settles, until an item has it.
    pub lift: Option<Reservation>,
    /// What the entry makes final, under the rules of ledger version 7.
    pub finalized_amount: Option<Amount>,
    /// The effect of the recorded movements on what the peer owes this firm.
    pub balance_change: Amount,
    /// What was set off of receivables, of payables, and bilaterally.
    pub cleared: [Amount; 3],
    pub error: DeferredError,
}

impl History for Recorder<'_> {
    fn find_document(&mut self, key: &DocumentKey) -> Option<DocumentRecord> {
        self.error.keep_error((self.find_document)(key)).filter(|record| record.sequence < self.id.get_sequence())
    }

    fn read_rows(&self, queue: Queue, from: Position, limit: usize) -> Vec<(Position, Row)> {
        self.error.keep_error(row_store::read_rows(self.connection, self.id.get_link(), queue, from, limit))
    }

    fn record_event(&mut self, event: ItemEvent<'_>) {
        let result = match event {
            ItemEvent::Added(item) => self.insert_item(item),
            ItemEvent::Changed(item) => self.change_item(item),
            ItemEvent::Credited { invoice, amount } => self.credit_settled_part(invoice.sequence, amount),
            ItemEvent::Paid { source, item, amount } => self.record_payment(source, item, amount),
            ItemEvent::Held { hold, invoice, change } => self.update_hold(hold, self.get_id(invoice.sequence), change),
            ItemEvent::Finalized { amount, .. } => return self.finalized_amount = Some(amount),
            ItemEvent::Adjusted { item, change } => self.record_adjustment(item, change),
            ItemEvent::PaidTwice { invoice, amount, .. } => {
                self.record_invoice_event(HistoryEventKind::PaidTwice, &self.get_number(), self.get_id(invoice), amount)
            }
            // It has only become a question.
            ItemEvent::PendingAdded(record) if record.is_question && record.sequence < self.id.get_sequence() => Ok(()),
            ItemEvent::PendingAdded(record) => self.record_pending_credit(record, true),
            ItemEvent::PendingEnded(record) => self.record_pending_credit(record, false),
        };
        self.error.keep_error(result);
    }
}

impl Recorder<'_> {
    fn get_id(&self, sequence: u64) -> EntryId {
        EntryId::new(self.id.get_link(), sequence)
    }

    /// Returns the number of the entry's document, or for a statement its posted day.
    fn get_number(&self) -> String {
        let Operation::Document(document) = &self.entry.operation else { return String::new() };
        match &document.body {
            ledger::DocumentBody::Statement(part) => format!("statement {}", to_civil_date(part.header.posted_through)),
            _ => document.number.clone(),
        }
    }

    /// Returns the kind of the item that the entry adds.
    fn get_item_kind(&self) -> ItemKind {
        match &self.entry.operation {
            Operation::Document(document) if self.finalized_amount.is_none() => match document.get_kind() {
                DocumentKind::Invoice => ItemKind::Invoice,
                DocumentKind::CreditNote => ItemKind::CreditNote,
                DocumentKind::Payment => ItemKind::Payment,
                _ => ItemKind::StatedCredit,
            },
            _ => ItemKind::Lift,
        }
    }

    /// Returns the row of the item that the entry adds, unless that is a set-off.
    fn build_item(&self, added: &ledger::Item) -> Item {
        let (kind, claim_direction) = (self.get_item_kind(), Direction::from_sides(added.creditor, self.own_side));
        let document = match &self.entry.operation {
            Operation::Document(document) if kind != ItemKind::Lift => Some(document),
            _ => None,
        };
        Item {
            id: self.id,
            booked_at: self.entry.booked_at,
            kind,
            direction: if kind == ItemKind::Invoice { claim_direction } else { claim_direction.get_opposite() },
            number: self.get_number(),
            amount: document.and_then(|document| document.get_amount()).unwrap_or(added.remainder),
            issue_date: document.and_then(|document| document.get_date()),
            due_date: document.and_then(|document| document.get_invoice()?.due_date),
            remainder: added.remainder,
            held_amount: Amount::ZERO,
            is_unapproved: added.is_unapproved,
            credited_amount: Amount::ZERO,
            causes: list_causes(added),
            was_provisional: false,
            is_raised: false,
        }
    }

    /// Adds the entry's item. What a credit has not paid is recorded as an allocation to itself.
    fn insert_item(&mut self, added: &ledger::Item) -> Result<()> {
        let mut item = self.build_item(added);
        if item.kind == ItemKind::Lift {
            self.complete_set_off(&mut item, added.creditor)?;
        }
        let Item { kind, direction, amount, remainder, was_provisional, .. } = item;
        self.items.add_item(self.connection, item)?;
        if kind == ItemKind::StatedCredit {
            let (creditor, number) = (added.creditor.get_opposite(), self.get_number());
            return self.record_movement(MovementKind::Adjustment, creditor, &number, -amount, Some(-remainder));
        }
        if !was_provisional {
            self.balance_change += direction.to_balance(MovementKind::from(kind).get_debt_change(amount));
        }
        let is_unapplied = kind != ItemKind::Invoice && remainder > Amount::ZERO;
        if is_unapplied { self.record_allocation(self.id, added, remainder) } else { Ok(()) }
    }

    /// Gives the set-off `item` of the debt of `debtor` its amount and its reference, and puts it on the day's notice. A
    /// lift that is final at once has its id, which its two edges share. Other set-offs have the notice's number.
    fn complete_set_off(&mut self, item: &mut Item, debtor: Side) -> Result<()> {
        let finalized_amount = self.finalized_amount;
        let lift = self.lift.take_if(|lift| {
            (lift.debtor, lift.reserve.direction) == (debtor, ledger::Direction::Cancel)
                && finalized_amount.is_none_or(|amount| amount == lift.reserve.amount)
        });
        item.amount = finalized_amount.or(lift.map(|lift| lift.reserve.amount)).unwrap_or_default();
        let ordinal = self.count_set_off(Some(item.direction), item.amount)?;
        item.was_provisional = lift.is_none();
        item.number = match lift {
            Some(lift) => lift.reserve.lift_id.to_string(),
            None => format_notice_number(self.trustline_id, ordinal),
        };
        Ok(())
    }

    /// Records a movement of the debt to `creditor` that is no item.
    pub fn record_movement(
        &mut self,
        kind: MovementKind,
        creditor: Side,
        number: &str,
        amount: Amount,
        remainder: Option<Amount>,
    ) -> Result<()> {
        let direction = Direction::from_sides(creditor, self.own_side);
        self.balance_change += direction.to_balance(kind.get_debt_change(amount));
        let remainder = remainder.map(|remainder| remainder.0);
        let row = params![self.id.0, self.entry.booked_at.0, kind, direction, number, amount.0, remainder];
        execute_statement(self.connection, "INSERT INTO events VALUES (NULL, ?, ?, ?, ?, ?, ?, ?)", row)
    }

    /// Records that a statement has changed the remainder of `adjusted`. A credit counts as a negative invoice.
    fn record_adjustment(&mut self, adjusted: &ledger::Item, change: Amount) -> Result<()> {
        self.change_item(adjusted)?;
        let Item { id, kind, ref number, .. } = *self.load_item(adjusted.id.sequence)?;
        let (number, kind_of_movement) = (number.clone(), MovementKind::Adjustment);
        self.record_invoice_event(HistoryEventKind::Adjustment, &self.get_number(), id, change)?;
        match (kind, adjusted.creditor, adjusted.remainder) {
            (ItemKind::Invoice, creditor, rest) => {
                self.record_movement(kind_of_movement, creditor, &number, change, Some(rest))
            }
            (_, debtor, rest) => {
                self.record_movement(kind_of_movement, debtor.get_opposite(), &number, -change, Some(-rest))
            }
        }
    }

    /// Records the start or the end of a pending credit, also in the histories of the invoices that it names.
    fn record_pending_credit(&mut self, record: &PendingRecord, is_open: bool) -> Result<()> {
        let PendingRecord { creditor, number, credit, .. } = record;
        if credit.origin == CreditOrigin::UnclearDebit {
            return Ok(());
        }
        let (kind, event_kind) = match is_open {
            true => (MovementKind::PendingCredit, HistoryEventKind::PendingCredit),
            false => (MovementKind::PendingCreditEnded, HistoryEventKind::PendingCreditEnded),
        };
        for invoice in std::collections::BTreeSet::from_iter(&credit.invoices) {
            let key = DocumentKey { issuer: *creditor, kind: DocumentKind::Invoice, number: invoice.clone() };
            if let Some(invoice) = self.find_document(&key) {
                self.record_invoice_event(event_kind, number, self.get_id(invoice.sequence), credit.amount)?;
            }
        }
        self.record_movement(kind, *creditor, number, credit.amount, None)
    }

    fn load_item(&mut self, sequence: u64) -> Result<&mut Item> {
        self.items.load_item(self.connection, self.get_id(sequence))
    }

    fn change_item(&mut self, changed: &ledger::Item) -> Result<()> {
        let entry = self.entry;
        let item = self.load_item(changed.id.sequence)?;
        // The issue date stays as it is in the log, because issued notices have it.
        if let Operation::Document(ledger::Document { body: ledger::DocumentBody::Correction { .. }, .. }) =
            entry.operation
        {
            item.due_date = Some(changed.id.get_due_date());
        }
        let was_unapproved = item.is_unapproved;
        item.copy_open_amounts(changed);
        if was_unapproved && !changed.is_unapproved {
            let (id, number) = (item.id, item.number.clone());
            self.record_invoice_event(HistoryEventKind::Approval, &number, id, changed.remainder)?;
        }
        Ok(())
    }

    /// Counts the part of a credit note that corrects what is already paid of the invoice that it names.
    fn credit_settled_part(&mut self, sequence: u64, amount: Amount) -> Result<()> {
        let invoice = self.load_item(sequence)?;
        let settled_part = amount.min(invoice.amount - invoice.credited_amount) - invoice.remainder;
        if settled_part <= Amount::ZERO {
            return Ok(());
        }
        invoice.credited_amount += settled_part;
        let number = invoice.number.clone();
        self.record_invoice_event(HistoryEventKind::Invoice, &number, self.id, settled_part)?;
        self.record_invoice_event(HistoryEventKind::CreditNote, &self.get_number(), self.get_id(sequence), settled_part)
    }

    fn record_payment(&mut self, source: Option<u64>, item: &ledger::Item, amount: Amount) -> Result<()> {
        let source_kind = match source {
            Some(sequence) if sequence == self.id.get_sequence() => Some(self.get_item_kind()),
            Some(sequence) => Some(self.load_item(sequence)?.kind),
            None => None,
        };
        let source = source.map(|sequence| self.get_id(sequence));
        match source_kind {
            // A bilateral set-off pays one invoice of each side.
            None if item.creditor == self.own_side => _ = self.count_set_off(None, amount)?,
            Some(ItemKind::Lift) if source != Some(self.id) => _ = self.count_set_off(None, Amount::ZERO)?,
            Some(ItemKind::CreditNote) if self.is_corrected_by(item, source)? => {
                self.load_item(item.id.sequence)?.credited_amount += amount;
            }
            _ => {}
        }
        self.record_allocation(source.unwrap_or(EntryId::BILATERAL), item, amount)
    }

    /// Returns whether `credit_note` names `invoice` or none. What is left of it after another invoice merely pays this.
    fn is_corrected_by(&mut self, invoice: &ledger::Item, credit_note: Option<EntryId>) -> Result<bool> {
        let document = match (credit_note.filter(|id| *id != self.id), &self.entry.operation) {
            (Some(id), _) => {
                let number = self.load_item(id.get_sequence())?.number.clone();
                let key = DocumentKey { issuer: invoice.creditor, kind: DocumentKind::CreditNote, number };
                self.find_document(&key).map(|record| record.document)
            }
            (None, Operation::Document(document)) => Some(document.clone()),
            (None, _) => None,
        };
        let number = &self.load_item(invoice.id.sequence)?.number;
        Ok(document.is_none_or(|document| document.get_named_invoices().iter().all(|named| named == number)))
    }

    fn record_allocation(&self, source: EntryId, item: &ledger::Item, amount: Amount) -> Result<()> {
        let sql = "INSERT INTO allocations VALUES (?, ?, ?, ?, ?, ?)
                   ON CONFLICT DO UPDATE SET amount = amount + excluded.amount, remainder = excluded.remainder";
        let (item_id, booked_at) = (self.get_id(item.id.sequence), self.entry.booked_at);
        execute_statement(
            self.connection,
            sql,
            [self.id.0, source.0, item_id.0, booked_at.0, amount.0, item.remainder.0],
        )
    }

    /// Changes what `hold` covers of `invoice`. Only its own entry raises that, and it is deleted with its last share.
    fn update_hold(&self, hold: HoldId, invoice: EntryId, change: Amount) -> Result<()> {
        let hold_id = self.get_id(hold.sequence);
        let direction = Direction::from_sides(hold.get_creditor(), self.own_side);
        let is_payment = hold.reason == HoldReason::Payment;
        let (booked_at, is_own) = (self.entry.booked_at, hold.issuer == self.own_side);
        let sql = "INSERT INTO holds VALUES (?, ?, ?, ?, ?, ?, ?, ?6) ON CONFLICT DO UPDATE
                   SET amount = amount + ?6, original_amount = original_amount + max(?6, 0) RETURNING number";
        let row = params![hold_id.0, booked_at.0, direction, self.get_number(), is_payment, change.0, is_own];
        let number: String = query_row(self.connection, sql, row, |row| row.get(0))?;
        let kind = if change > Amount::ZERO { HistoryEventKind::Hold } else { HistoryEventKind::Release };
        self.insert_invoice_event(kind, &number, invoice, change.abs(), Some(is_payment))?;
        let sql = "INSERT INTO held_items VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET amount = amount + ?3";
        execute_statement(self.connection, sql, [hold_id.0, invoice.0, change.0])?;
        let sql = "DELETE FROM held_items WHERE hold_id = ? AND item_id = ? AND amount = 0";
        execute_statement(self.connection, sql, [hold_id.0, invoice.0])?;
        execute_statement(self.connection, "DELETE FROM holds WHERE id = ? AND amount = 0", [hold_id.0])
    }

    /// Adds a lift of the debt in `direction`, or a bilateral set-off if it is `None`, to the notice of its day, and
    /// returns that notice's ordinal. An `amount` of zero puts an entry on it in which the rest of an earlier lift paid.
    fn count_set_off(&mut self, direction: Option<Direction>, amount: Amount) -> Result<i64> {
        let (mut amounts, index) = ([0; 3], direction.map_or(2, |direction| direction as usize));
        amounts[index] = amount.0;
        self.cleared[index] += amount;
        let sql = "
            INSERT INTO notices VALUES (?1, ?2,
                1 + ifnull((SELECT ordinal FROM notices WHERE link = ?1 ORDER BY date DESC LIMIT 1), 0),
                ?3, ?3, ?4, ?5, ?6)
            ON CONFLICT DO UPDATE
            SET last_id = ?3, receivable = receivable + ?4, payable = payable + ?5, bilateral = bilateral + ?6
            RETURNING ordinal";
        let (link, date) = (self.id.get_link(), self.entry.booked_at.get_date());
        let row = params![link.0, date.0, self.id.0, amounts[0], amounts[1], amounts[2]];
        query_row(self.connection, sql, row, |row| row.get(0))
    }

    /// Adds `cleared` times `sign` to the totals of the minute of `time`.
    pub fn write_cleared_amounts(&self, Time(time): Time, sign: i64) -> Result<()> {
        let [receivable, payable, bilateral] = self.cleared.map(|amount| sign * amount.0);
        let sql = "INSERT INTO cleared VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
                   SET receivable = receivable + ?2, payable = payable + ?3, bilateral = bilateral + ?4";
        let row = [time - time.rem_euclid(MICROSECONDS_PER_MINUTE), receivable, payable, bilateral];
        if row[1..] == [0; 3] { Ok(()) } else { execute_statement(self.connection, sql, row) }
    }

    /// Adds an event that is no allocation to the history of `item`. `number` is that of the other document, or of the
    /// approved or corrected invoice.
    fn record_invoice_event(&self, kind: HistoryEventKind, number: &str, item: EntryId, amount: Amount) -> Result<()> {
        self.insert_invoice_event(kind, number, item, amount, None)
    }

    /// `is_payment` tells an announcement from a dispute.
    fn insert_invoice_event(
        &self,
        kind: HistoryEventKind,
        number: &str,
        item: EntryId,
        amount: Amount,
        is_payment: Option<bool>,
    ) -> Result<()> {
        let row = params![item.0, self.id.0, number, self.entry.booked_at.0, kind, amount.0, is_payment];
        let sql =
            "INSERT INTO invoice_events VALUES (?, ?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET amount = amount + ?6";
        execute_statement(self.connection, sql, row)
    }
}

impl Item {
    /// Takes the remainder, the holds, the approval and the limits of the ledger's `changed` item.
    pub fn copy_open_amounts(&mut self, changed: &ledger::Item) {
        (self.remainder, self.held_amount) = (changed.remainder, changed.remainder - changed.get_unheld_amount());
        self.causes = list_causes(changed);
        self.is_raised =
            changed.get_limits().approved.is_some() && self.causes.iter().any(|(cause, _)| *cause == Cause::Increase);
        self.is_unapproved = changed.is_unapproved;
    }
}

/// Returns the causes of `item` that the list of invoices shows. It has the held amount apart, and no event tells maturity.
/// A closed invoice stays excluded by what it keeps out of set-offs until its release.
fn list_causes(item: &ledger::Item) -> Vec<(Cause, Amount)> {
    let withheld_amount =
        item.get_limits().exclusion.filter(|_| item.remainder == Amount::ZERO).map(|_| item.get_unconfirmed_credit());
    if let Some(amount) = withheld_amount.filter(|amount| *amount > Amount::ZERO) {
        return vec![(Cause::Excluded, amount)];
    }
    item.list_causes().filter(|(cause, _)| !matches!(cause, Cause::Held | Cause::Immature)).collect()
}
