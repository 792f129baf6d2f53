//! Applies entries with the ledger's own rule, and records each step of it in the tables of the books.

use rusqlite::{Connection, Result, params};
use sinbrook_protocol::ledger::{
    self, Applied, Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, Entry, History, HoldId,
    HoldReason, ItemEvent, Operation, Position, Queue, Row, Side, TrustlineState,
};
use sinbrook_protocol::{Amount, LinkId};

use super::item_buffer::ItemBuffer;
use crate::report::database::{Direction, EntryId, HistoryEventKind, Item, ItemKind};
use crate::report::period::MICROSECONDS_PER_MINUTE;
use crate::report::{DeferredError, ReportError};
use crate::row_store;
use crate::sql::{execute_statement, query_row};

/// The number of buffered rows of open items at which they move to their table.
const MAX_BUFFERED_ROWS: usize = 512;

/// The same for a finished state, which is stored with its buffer.
const MAX_STORED_ROWS: usize = 32;

/// Looks up a document of one log.
type DocumentFinder<'a> = &'a dyn Fn(&DocumentKey) -> Result<Option<DocumentRecord>, ReportError>;

/// One trustline's log, as far as the books cover it.
pub(in crate::report) struct BookedLog<'a> {
    connection: &'a Connection,
    link: LinkId,
    own_side: Side,
    items: ItemBuffer,
    pub state: TrustlineState,
}

impl<'a> BookedLog<'a> {
    /// Continues after `state`. The tables are complete only after `finish`.
    pub fn new(connection: &'a Connection, link: LinkId, own_side: Side, state: TrustlineState) -> Self {
        Self { connection, link, own_side, items: ItemBuffer::default(), state }
    }

    /// Validates and books the next entry.
    pub fn book_entry(&mut self, entry: &Entry, find_document: DocumentFinder<'_>) -> Result<Applied, ReportError> {
        let &mut Self { connection, link, own_side, .. } = self;
        let id = EntryId::new(link, self.state.head.entry_count + 1);
        let amount = match &entry.operation {
            Operation::Document(document) => document.get_amount(),
            Operation::Settle(settle) => self.state.find_reservation(settle.lift_id).map(|open| open.reserve.amount),
            _ => None,
        };
        let (amount, error) = (amount.unwrap_or_default(), DeferredError::default());
        let mut recorder =
            Recorder { connection, items: &mut self.items, own_side, id, entry, amount, find_document, error };
        let result = self.state.apply(entry, &mut recorder);
        recorder.error.take_result()?;
        self.spill_rows(MAX_BUFFERED_ROWS)?;
        Ok(result?)
    }

    /// Writes what is buffered, and returns the state.
    pub fn finish(mut self) -> Result<TrustlineState> {
        self.items.write_items(self.connection)?;
        self.spill_rows(MAX_STORED_ROWS)?;
        Ok(self.state)
    }

    fn spill_rows(&mut self, max_row_count: usize) -> Result<()> {
        if self.state.get_item_changes().get_row_count() >= max_row_count {
            row_store::write_rows(self.connection, self.link, &self.state.take_item_changes())?;
        }
        Ok(())
    }
}

/// The books' view of one entry.
struct Recorder<'a> {
    connection: &'a Connection,
    items: &'a mut ItemBuffer,
    own_side: Side,
    id: EntryId,
    entry: &'a Entry,
    /// The amount of the entry's document or lift.
    amount: Amount,
    find_document: DocumentFinder<'a>,
    error: DeferredError,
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
            _ => Ok(()),
        };
        self.error.keep_error(result);
    }
}

impl Recorder<'_> {
    fn get_id(&self, sequence: u64) -> EntryId {
        EntryId::new(self.id.get_link(), sequence)
    }

    /// Returns the number of the entry's document, or the id of its lift.
    fn get_number(&self) -> String {
        match &self.entry.operation {
            Operation::Document(document) => document.number.clone(),
            Operation::Settle(settle) => settle.lift_id.to_string(),
            _ => String::new(),
        }
    }

    /// Returns the kind of the item that the entry adds.
    fn get_item_kind(&self) -> ItemKind {
        match &self.entry.operation {
            Operation::Document(Document { body: DocumentBody::Invoice { .. }, .. }) => ItemKind::Invoice,
            Operation::Document(Document { body: DocumentBody::CreditNote { .. }, .. }) => ItemKind::CreditNote,
            Operation::Document(_) => ItemKind::Payment,
            _ => ItemKind::Lift,
        }
    }

    /// Returns the row of the item that the entry adds.
    fn build_item(&self, item: &ledger::Item) -> Item {
        let (issue_date, due_date) = match &self.entry.operation {
            &Operation::Document(Document { body: DocumentBody::Invoice { issue_date, due_date, .. }, .. }) => {
                (issue_date, due_date)
            }
            Operation::Document(document) => (document.get_date(), None),
            _ => (None, None),
        };
        let kind = self.get_item_kind();
        let claim_direction = Direction::from_sides(item.creditor, self.own_side);
        Item {
            id: self.id,
            booked_at: self.entry.booked_at,
            kind,
            direction: if kind == ItemKind::Invoice { claim_direction } else { claim_direction.get_opposite() },
            number: self.get_number(),
            amount: self.amount,
            issue_date,
            due_date,
            remainder: item.remainder,
            held_amount: Amount::ZERO,
            is_unapproved: item.is_unapproved,
            credited_amount: Amount::ZERO,
        }
    }

    /// Adds the entry's item. What a credit has not paid is recorded as an allocation to itself.
    fn insert_item(&mut self, added: &ledger::Item) -> Result<()> {
        let item = self.build_item(added);
        let Item { kind, direction, amount, remainder, .. } = item;
        self.items.add_item(self.connection, item)?;
        match kind {
            ItemKind::Invoice => return Ok(()),
            ItemKind::Lift => self.count_set_off(Some(direction), amount)?,
            ItemKind::CreditNote | ItemKind::Payment => {}
        }
        if remainder > Amount::ZERO { self.record_allocation(self.id, added, remainder) } else { Ok(()) }
    }

    fn load_item(&mut self, sequence: u64) -> Result<&mut Item> {
        self.items.load_item(self.connection, self.get_id(sequence))
    }

    fn change_item(&mut self, changed: &ledger::Item) -> Result<()> {
        let item = self.load_item(changed.id.sequence)?;
        (item.remainder, item.held_amount) = (changed.remainder, changed.remainder - changed.get_unheld_amount());
        if std::mem::replace(&mut item.is_unapproved, changed.is_unapproved) && !changed.is_unapproved {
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
            None if item.creditor == self.own_side => self.count_set_off(None, amount)?,
            Some(ItemKind::Lift) if source != Some(self.id) => self.count_set_off(None, Amount::ZERO)?,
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
        self.record_invoice_event(kind, &number, invoice, change.abs())?;
        let sql = "INSERT INTO held_items VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET amount = amount + ?3";
        execute_statement(self.connection, sql, [hold_id.0, invoice.0, change.0])?;
        let sql = "DELETE FROM held_items WHERE hold_id = ? AND item_id = ? AND amount = 0";
        execute_statement(self.connection, sql, [hold_id.0, invoice.0])?;
        execute_statement(self.connection, "DELETE FROM holds WHERE id = ? AND amount = 0", [hold_id.0])
    }

    /// Adds a lift of the debt in `direction`, or a bilateral set-off if it is `None`, to the totals of its minute and to
    /// the notice of its day. An `amount` of zero puts an entry on the notice in which the rest of an earlier lift paid.
    fn count_set_off(&self, direction: Option<Direction>, amount: Amount) -> Result<()> {
        let [receivable, payable, bilateral] = [Some(Direction::Receivable), Some(Direction::Payable), None]
            .map(|column| if column == direction { amount.0 } else { 0 });
        let booked_at = self.entry.booked_at;
        if amount > Amount::ZERO {
            let sql = "INSERT INTO cleared VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
                       SET receivable = receivable + ?2, payable = payable + ?3, bilateral = bilateral + ?4";
            let minute = booked_at.0 - booked_at.0.rem_euclid(MICROSECONDS_PER_MINUTE);
            execute_statement(self.connection, sql, [minute, receivable, payable, bilateral])?;
        }
        let sql = "
            INSERT INTO notices VALUES (?1, ?2,
                1 + ifnull((SELECT ordinal FROM notices WHERE link = ?1 ORDER BY date DESC LIMIT 1), 0),
                ?3, ?3, ?4, ?5, ?6)
            ON CONFLICT DO UPDATE
            SET last_id = ?3, receivable = receivable + ?4, payable = payable + ?5, bilateral = bilateral + ?6";
        let row = params![self.id.get_link().0, booked_at.get_date().0, self.id.0, receivable, payable, bilateral];
        execute_statement(self.connection, sql, row)
    }

    /// Adds an event that leaves the remainder as it is to the history of `invoice`, which may also be a credit note.
    /// `number` is that of the hold or credit note, or of the approved or corrected invoice.
    fn record_invoice_event(
        &self,
        kind: HistoryEventKind,
        number: &str,
        invoice: EntryId,
        amount: Amount,
    ) -> Result<()> {
        let row = params![invoice.0, self.id.0, number, self.entry.booked_at.0, kind, amount.0];
        let sql = "INSERT INTO invoice_events VALUES (?, ?, ?, ?, ?, ?) ON CONFLICT DO UPDATE SET amount = amount + ?6";
        execute_statement(self.connection, sql, row)
    }
}
