//! The rule that decides which invoices a credit or a set-off pays. It depends only on one trustline's log, so both
//! ends get the same result.
//!
//! Every invoice is a claim of its issuer, and every credit (credit note, payment or lift) is a claim of the debtor.
//! A credit pays the invoices that it names. Then, after every entry, the two firms' free claims cancel each other
//! until one firm has none: unapplied credits first, then invoices by due date. Both claims of a pair shrink by the
//! same amount, so the remainders always add up to the balance.

use rusqlite::{Connection, Result, params};
use sinbrook_protocol::storage::StoredEntry;
use sinbrook_protocol::trustline::{
    Document, DocumentBody, HoldReason, Operation, Outcome, ReleaseTarget, Reserve, ReserveV1, Settle, Side,
};
use sinbrook_protocol::{Amount, LinkId, Time};

use super::cleared;
use super::database::{
    Direction, EntryId, HistoryEventKind, Item, ItemKind, execute_statement, find_row, query_row, query_rows,
};
use super::history::InvoiceEvent;
use super::selection::index_number;

/// Sorts an unapplied credit before every invoice, whose priority is its due date.
const CREDIT_PRIORITY: i32 = i32::MIN;

/// Applies the next entry of the log of `link`, on which this firm is `own_side`.
pub(super) fn allocate_entry(
    connection: &Connection,
    link: LinkId,
    own_side: Side,
    stored: &StoredEntry,
) -> Result<()> {
    let entry = &stored.entry;
    let allocator = Allocator { connection, link, id: EntryId::new(link, stored.sequence), booked_at: entry.booked_at };
    let owed_to_author = if entry.get_author() == own_side { Direction::Receivable } else { Direction::Payable };
    match &entry.operation {
        Operation::Document(document) => allocator.apply_document(owed_to_author, document, stored.is_held),
        Operation::Reserve(Reserve { lift_id, amount, .. })
        | Operation::ReserveV1(ReserveV1 { lift_id, amount, .. }) => execute_statement(
            connection,
            "INSERT INTO reservations VALUES (?, ?, ?, ?)",
            params![link.0, lift_id.0, owed_to_author, amount.0],
        ),
        Operation::Settle(settle) => allocator.apply_settle(settle),
    }
}

/// The application of one entry.
struct Allocator<'a> {
    connection: &'a Connection,
    link: LinkId,
    id: EntryId,
    booked_at: Time,
}

impl Allocator<'_> {
    fn apply_document(&self, owed_to_issuer: Direction, document: &Document, is_unapproved: bool) -> Result<()> {
        let (number, owed_by_issuer) = (document.number.as_str(), owed_to_issuer.get_opposite());
        match &document.body {
            &DocumentBody::Invoice { amount, issue_date, due_date } => {
                let item = self.build_item(ItemKind::Invoice, owed_to_issuer, number, amount);
                let invoice = Item { issue_date, due_date, is_unapproved, ..item };
                self.insert_item(&invoice)?;
                self.cancel_free_claims(owed_to_issuer)
            }
            DocumentBody::CreditNote { amount, invoice, issue_date } => {
                invoice
                    .iter()
                    .try_for_each(|invoice| self.credit_settled_part(owed_to_issuer, invoice, number, *amount))?;
                let credit = self.build_item(ItemKind::CreditNote, owed_to_issuer, number, *amount);
                self.apply_credit(Item { issue_date: *issue_date, ..credit }, invoice.as_slice(), &[])
            }
            DocumentBody::Payment { amount, invoices, announcement } => {
                let announced = match announcement {
                    Some(announcement) => self.release_hold(owed_to_issuer, announcement)?,
                    None => Vec::new(),
                };
                let credit = self.build_item(ItemKind::Payment, owed_to_issuer, number, *amount);
                self.apply_credit(credit, invoices, &announced)
            }
            DocumentBody::Hold { amount, reason, invoices } => {
                let is_payment = *reason == HoldReason::Payment;
                let row = params![self.id.0, self.booked_at.0, owed_by_issuer, number, is_payment, amount.0];
                execute_statement(self.connection, "INSERT INTO holds VALUES (?, ?, ?, ?, ?, ?)", row)?;
                self.hold_invoices(owed_by_issuer, number, *amount, invoices)
            }
            DocumentBody::Release(ReleaseTarget::Hold) => {
                self.release_hold(owed_by_issuer, number)?;
                self.cancel_free_claims(owed_by_issuer)
            }
            DocumentBody::Release(ReleaseTarget::Invoice) => {
                let invoice = self.read_invoice(owed_by_issuer, number)?;
                self.record_event(HistoryEventKind::Approval, number, invoice.id, invoice.remainder)?;
                self.update_item(&Item { is_unapproved: false, ..invoice })?;
                self.cancel_free_claims(owed_by_issuer)
            }
            DocumentBody::Open { .. } | DocumentBody::Limit(_) | DocumentBody::Close => Ok(()),
        }
    }

    /// Counts the part of a credit note that corrects what is already paid of the invoice that it names.
    fn credit_settled_part(&self, direction: Direction, invoice: &str, number: &str, amount: Amount) -> Result<()> {
        let mut invoice = self.read_invoice(direction, invoice)?;
        let settled_part = amount.min(invoice.amount - invoice.credited_amount) - invoice.remainder;
        if settled_part <= Amount::ZERO {
            return Ok(());
        }
        invoice.credited_amount += settled_part;
        self.record_event(HistoryEventKind::CreditNote, number, invoice.id, settled_part)?;
        self.update_item(&invoice)
    }

    fn apply_settle(&self, settle: &Settle) -> Result<()> {
        let key = params![self.link.0, settle.lift_id.0];
        let sql = "SELECT direction, amount FROM reservations WHERE link = ? AND lift_id = ?";
        let (direction, amount) = query_row(self.connection, sql, key, |row| Ok((row.get(0)?, Amount(row.get(1)?))))?;
        execute_statement(self.connection, "DELETE FROM reservations WHERE link = ? AND lift_id = ?", key)?;
        if settle.outcome == Outcome::Aborted {
            return Ok(());
        }
        self.count_set_off(Some(direction), amount)?;
        self.apply_credit(self.build_item(ItemKind::Lift, direction, &settle.lift_id.to_string(), amount), &[], &[])
    }

    /// Pays, in this order: the unheld part of the `named` invoices, the `announced` amounts, the held part of the
    /// `named` invoices, and the free claims. What is left is recorded as an allocation of `credit` to itself.
    fn apply_credit(&self, mut credit: Item, named: &[String], announced: &[(EntryId, Amount)]) -> Result<()> {
        for number in named {
            let mut invoice = self.read_invoice(credit.direction, number)?;
            let unheld_amount = invoice.get_unheld_amount();
            self.pay_item(&mut credit, &mut invoice, unheld_amount)?;
        }
        for &(id, amount) in announced {
            self.pay_item(&mut credit, &mut Item::read(self.connection, id)?, amount)?;
        }
        for number in named {
            let mut invoice = self.read_invoice(credit.direction, number)?;
            self.pay_item(&mut credit, &mut invoice, Amount::MAX)?;
        }
        while credit.remainder > Amount::ZERO
            && let Some(mut claim) = self.find_free_claim(credit.direction)?
        {
            let free_amount = claim.get_free_amount();
            self.pay_item(&mut credit, &mut claim, free_amount)?;
        }
        self.insert_item(&credit)?;
        if credit.remainder > Amount::ZERO {
            self.record_allocation(credit.id, &credit, credit.remainder)?;
        }
        if announced.is_empty() { Ok(()) } else { self.cancel_free_claims(credit.direction) }
    }

    /// Applies up to `limit` of `credit` to `item`, and saves `item`.
    fn pay_item(&self, credit: &mut Item, item: &mut Item, limit: Amount) -> Result<()> {
        let amount = limit.min(credit.remainder).min(item.remainder);
        if amount == Amount::ZERO {
            return Ok(());
        }
        credit.remainder -= amount;
        match credit.kind {
            ItemKind::CreditNote => item.credited_amount += amount,
            ItemKind::Lift if credit.id != self.id => self.count_set_off(None, Amount::ZERO)?,
            _ => {}
        }
        self.reduce_item(credit.id, item, amount)
    }

    /// Cancels the two firms' free claims against each other, after the entry added or freed one in `direction`.
    fn cancel_free_claims(&self, direction: Direction) -> Result<()> {
        while let Some(mut first) = self.find_free_claim(direction.get_opposite())?
            && let Some(mut second) = self.find_free_claim(direction)?
        {
            let amount = first.get_free_amount().min(second.get_free_amount());
            // Entries free only invoices, so `second` is one.
            if first.kind == ItemKind::Invoice {
                self.reduce_item(EntryId::BILATERAL, &mut first, amount)?;
                self.reduce_item(EntryId::BILATERAL, &mut second, amount)?;
                self.count_set_off(None, amount)?;
            } else {
                self.pay_item(&mut first, &mut second, amount)?;
                self.update_item(&first)?;
            }
        }
        Ok(())
    }

    /// Spreads a hold over the `named` invoices, or over the oldest due free invoices if it names none.
    fn hold_invoices(
        &self,
        direction: Direction,
        hold_number: &str,
        mut amount: Amount,
        named: &[String],
    ) -> Result<()> {
        let mut numbers = named.iter();
        while amount > Amount::ZERO {
            let invoice = match numbers.next() {
                Some(number) => Some(self.read_invoice(direction, number)?),
                None if named.is_empty() => self.find_free_item(direction, CREDIT_PRIORITY + 1)?,
                None => None,
            };
            let Some(mut invoice) = invoice else { break };
            let held_amount = amount.min(invoice.get_unheld_amount());
            amount -= held_amount;
            invoice.held_amount += held_amount;
            self.update_item(&invoice)?;
            let sql = "INSERT INTO held_items VALUES (?, ?, ?) ON CONFLICT DO NOTHING";
            execute_statement(self.connection, sql, [self.id.0, invoice.id.0, held_amount.0])?;
            self.record_event(HistoryEventKind::Hold, hold_number, invoice.id, held_amount)?;
        }
        Ok(())
    }

    /// Ends a hold, and returns the invoices that it covered with the amount of each.
    fn release_hold(&self, direction: Direction, number: &str) -> Result<Vec<(EntryId, Amount)>> {
        let sql = "DELETE FROM holds WHERE id >> 40 = ? AND number = ? AND direction = ? RETURNING id";
        let hold_id: i64 = query_row(self.connection, sql, params![self.link.0, number, direction], |row| row.get(0))?;
        let sql = "SELECT item_id, amount FROM held_items WHERE hold_id = ? ORDER BY item_id";
        let held = query_rows(self.connection, sql, [hold_id], |row| Ok((EntryId(row.get(0)?), Amount(row.get(1)?))))?;
        execute_statement(self.connection, "DELETE FROM held_items WHERE hold_id = ?", [hold_id])?;
        for &(id, amount) in &held {
            let invoice = Item::read(self.connection, id)?;
            self.update_item(&Item { held_amount: invoice.held_amount - amount, ..invoice })?;
            self.record_event(HistoryEventKind::Release, number, id, amount)?;
        }
        Ok(held)
    }

    fn build_item(&self, kind: ItemKind, direction: Direction, number: &str, amount: Amount) -> Item {
        Item {
            id: self.id,
            booked_at: self.booked_at,
            kind,
            direction,
            number: number.into(),
            amount,
            issue_date: None,
            due_date: None,
            remainder: amount,
            held_amount: Amount::ZERO,
            is_unapproved: false,
            credited_amount: Amount::ZERO,
        }
    }

    fn read_invoice(&self, direction: Direction, number: &str) -> Result<Item> {
        let sql = "SELECT * FROM items INDEXED BY invoices_by_number
                   WHERE kind = 0 AND id >> 40 = ? AND number = ? AND direction = ?";
        query_row(self.connection, sql, params![self.link.0, number, direction], Item::from_row)
    }

    fn find_free_claim(&self, direction: Direction) -> Result<Option<Item>> {
        self.find_free_item(direction, CREDIT_PRIORITY)
    }

    fn find_free_item(&self, direction: Direction, min_priority: i32) -> Result<Option<Item>> {
        let sql = "SELECT * FROM items WHERE queue = ? AND priority >= ? ORDER BY priority, id LIMIT 1";
        find_row(self.connection, sql, params![self.get_queue(direction), min_priority], Item::from_row)
    }

    /// Returns the key under which the free claims in `direction` are indexed.
    fn get_queue(&self, direction: Direction) -> i64 {
        i64::from(self.link.0) * 2 + direction as i64
    }

    fn find_item_queue(&self, item: &Item) -> Option<i64> {
        (item.get_free_amount() > Amount::ZERO).then(|| self.get_queue(item.get_claim_direction()))
    }

    fn insert_item(&self, item: &Item) -> Result<()> {
        let priority = match item.kind {
            ItemKind::Invoice => item.due_date.or(item.issue_date).unwrap_or(item.booked_at.get_date()).0,
            _ => CREDIT_PRIORITY,
        };
        let [issue_date, due_date] = [item.issue_date, item.due_date].map(|date| date.map(|date| date.0));
        let row = params![
            item.id.0,
            item.booked_at.0,
            item.kind,
            item.direction,
            item.number,
            item.amount.0,
            issue_date,
            due_date,
            item.remainder.0,
            item.is_unapproved,
            item.get_status_column(),
            self.find_item_queue(item),
            priority,
        ];
        index_number(self.connection, item)?;
        execute_statement(
            self.connection,
            "INSERT INTO items VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, 0, ?, 0, ?, ?, ?)",
            row,
        )
    }

    fn update_item(&self, item: &Item) -> Result<()> {
        let sql = "UPDATE items SET remainder = ?, held_amount = ?, is_unapproved = ?, status = ?, queue = ?,
                   credited_amount = ? WHERE id = ?";
        let (status, queue) = (item.get_status_column(), self.find_item_queue(item));
        let row = params![
            item.remainder.0,
            item.held_amount.0,
            item.is_unapproved,
            status,
            queue,
            item.credited_amount.0,
            item.id.0
        ];
        execute_statement(self.connection, sql, row)
    }

    fn reduce_item(&self, source: EntryId, item: &mut Item, amount: Amount) -> Result<()> {
        item.remainder -= amount;
        self.update_item(item)?;
        self.record_allocation(source, item, amount)
    }

    fn record_allocation(&self, source: EntryId, item: &Item, amount: Amount) -> Result<()> {
        let sql = "INSERT INTO allocations VALUES (?, ?, ?, ?, ?, ?)
                   ON CONFLICT DO UPDATE SET amount = amount + excluded.amount, remainder = excluded.remainder";
        execute_statement(
            self.connection,
            sql,
            [self.id.0, source.0, item.id.0, self.booked_at.0, amount.0, item.remainder.0],
        )
    }

    fn count_set_off(&self, direction: Option<Direction>, amount: Amount) -> Result<()> {
        cleared::count_set_off(self.connection, self.id, self.booked_at, direction, amount)
    }

    fn record_event(&self, kind: HistoryEventKind, number: &str, invoice: EntryId, amount: Amount) -> Result<()> {
        InvoiceEvent { entry: self.id, booked_at: self.booked_at, kind, number }.record(
            self.connection,
            invoice,
            amount,
        )
    }
}
