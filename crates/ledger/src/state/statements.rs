//! The parts of a statement: their difference from the stored rows, and their validation.

use std::collections::BTreeMap;

use super::documents::{DocumentRules, find_invoice};
use super::{Rejection, TrustlineState};
use crate::items::StatementProgress;
use crate::statement::{MAX_PART_ROWS, compute_digest};
use crate::{
    Amount, Document, DocumentBody, History, ItemList, MAX_STATEMENT_ROWS, OmittedRows, Position, Queue, Row, Side,
    StatedRow, Statement, StatementHeader, StatementRow,
};

impl TrustlineState {
    /// Returns `document` of `issuer` as it is logged. A part of a statement then has only the rows that differ from the
    /// issuer's previous one, so no other statement of that list may precede it in the log after this state.
    pub fn compress_statement(&self, issuer: Side, document: &Document, history: &dyn History) -> Document {
        let DocumentBody::Statement(part) = &document.body else { return document.clone() };
        let mut stored = self.read_stated_rows(issuer, part, MAX_PART_ROWS, history);
        if part.omitted.is_some() || stored.is_empty() || stored.len() > MAX_PART_ROWS {
            return document.clone();
        }
        let old_positions: Vec<_> = stored.keys().copied().collect();
        let is_changed = |row: &&StatementRow| {
            stored.remove(&Position::from_number(&row.invoice)).is_none_or(|old| old.row != **row)
        };
        let rows = part.rows.iter().filter(is_changed).cloned().collect();
        let omitted = (0..).zip(old_positions).filter(|(_, position)| stored.contains_key(position));
        let omitted = Some(OmittedRows(omitted.map(|(index, _)| index).collect()));
        let body = DocumentBody::Statement(Box::new(Statement { rows, omitted, ..**part }));
        Document { number: document.number.clone(), body }
    }

    /// Returns the rows of the previous statement of `issuer` in the range of `part`. It stops once they are more
    /// than `max_count`.
    fn read_stated_rows(
        &self,
        issuer: Side,
        part: &Statement,
        max_count: usize,
        history: &dyn History,
    ) -> BTreeMap<Position, StatedRow> {
        let (queue, read_stored) =
            (get_queue(issuer, part), |queue, from, limit| history.read_rows(queue, from, limit));
        let (mut rows, mut from, mut limit) = (BTreeMap::new(), part.get_first_position(), MAX_PART_ROWS / 4);
        loop {
            let old_count = rows.len();
            for (position, row) in self.items.changes.read_rows(queue, from, limit, &read_stored) {
                if let (true, Row::Stated(row)) = (part.covers(position), row) {
                    rows.insert(position, row);
                    from = position.get_next();
                }
            }
            if rows.len() < old_count + limit || rows.len() > max_count {
                return rows;
            }
            limit = rows.len();
        }
    }
}

impl DocumentRules<'_> {
    pub(super) fn apply_statement(&mut self, part: &Statement) -> Result<(), Rejection> {
        let (issuer, header) = (self.issuer, part.header);
        let creditor = header.list.get_creditor(issuer);
        let mut progress = self.check_header(creditor, part)?;
        // A range may have many old rows, which are read only for a valid part.
        let base =
            part.omitted.as_ref().map(|_| self.state.read_stated_rows(issuer, part, MAX_PART_ROWS, self.history));
        let rows = expand_rows(part, base.as_ref())?;
        progress.next_index += 1;
        progress.row_count += rows.len() as u32;
        progress.total += rows.values().map(|row| row.open).sum();
        let is_complete = (progress.row_count, progress.total) == (part.row_count, part.total);
        if progress.row_count as usize > MAX_STATEMENT_ROWS || (part.is_last_part() && !is_complete) {
            return Err(Rejection::Invalid("the rows do not add up to row_count and total".into()));
        }
        match &base {
            Some(stored) => self.store_rows(part, &rows, stored),
            None => self.store_rows(part, &rows, &self.state.read_stated_rows(issuer, part, usize::MAX, self.history)),
        }
        let mut allocator = self.get_allocator();
        allocator.items.get_account_mut(creditor).incomplete_statements[issuer] =
            (!part.is_last_part()).then_some(progress);
        match header.list {
            _ if !part.is_last_part() => {}
            ItemList::Payables => allocator.apply_payables(creditor, header),
            ItemList::Receivables => {
                let (debtor, today) = (creditor.get_opposite(), allocator.booked_at.get_date());
                let (change, withdrawn_credit) = allocator.apply_receivables(creditor, header);
                self.state.add_debt_within_limit(debtor, change);
                // Less credit raises the debt as a new invoice does, also if it has paid an invoice that no export listed.
                let party = &mut self.state.parties[debtor];
                let is_limited = withdrawn_credit > Amount::ZERO && party.terms.daily_approval_limit.is_some();
                if is_limited && party.approve_or_hold(withdrawn_credit, today) {
                    self.get_allocator().revoke_approvals(creditor, withdrawn_credit);
                }
            }
        }
        Ok(())
    }

    /// Replaces the `stored` rows in the range of `part` by `rows`, and looks up the invoices of the new ones.
    fn store_rows(
        &mut self,
        part: &Statement,
        rows: &BTreeMap<Position, &StatementRow>,
        stored: &BTreeMap<Position, StatedRow>,
    ) {
        let (queue, creditor) = (get_queue(self.issuer, part), part.header.list.get_creditor(self.issuer));
        let omitted = stored.keys().filter(|position| !rows.contains_key(position));
        let mut changes: BTreeMap<_, _> = omitted.map(|&position| ((queue, position), None)).collect();
        for (&position, &row) in rows {
            let old = stored.get(&position);
            let old_invoice = old.filter(|old| old.row.invoice == row.invoice).and_then(|old| old.invoice);
            let invoice = old_invoice.or_else(|| Some(find_invoice(self.history, creditor, &row.invoice).ok()?.0));
            if old.is_none_or(|old| (&old.row, old.invoice) != (row, invoice)) {
                changes.insert((queue, position), Some(Row::Stated(StatedRow { row: row.clone(), invoice })));
            }
        }
        let mut allocator = self.get_allocator();
        allocator.count_scanned_rows(stored.len());
        allocator.items.changes.write_rows(changes);
    }

    /// Returns what the log has of the statement before `part`.
    fn check_header(&self, creditor: Side, part: &Statement) -> Result<StatementProgress, Rejection> {
        let Statement { header, part_count, part_index, .. } = *part;
        self.check_posted_day(header.posted_through)?;
        let account = self.state.items.find_account(creditor);
        let earlier = account.and_then(|account| account.incomplete_statements[self.issuer]);
        let first = StatementProgress { header, part_count, next_index: 0, row_count: 0, total: Amount::ZERO };
        let progress = earlier.filter(|_| part_index > 0).unwrap_or(first);
        let problem =
            if Some(header.posted_through) < account.and_then(|account| account.get_statement_day(self.issuer)) {
                "posted_through is before that of the previous statement"
            } else if header.set_offs_through > self.state.head.entry_count {
                "set_offs_through exceeds the number of entries"
            } else if (progress.header, progress.part_count, progress.next_index) != (header, part_count, part_index) {
                "the previous part of the statement is missing"
            } else if part_index == 0 && self.lacks_used_credit(&header) {
                "set-offs that it lacks have used more credit than it shows; book them, and export again"
            } else {
                return Ok(progress);
            };
        Err(Rejection::Invalid(problem.into()))
    }

    /// Returns whether the creditor's statement has less credit than its later set-offs have used, which only those of the
    /// source `typed` do. No item could take the difference.
    fn lacks_used_credit(&self, header: &StatementHeader) -> bool {
        let read_stored = |queue, from, limit| self.history.read_rows(queue, from, limit);
        header.list == ItemList::Receivables
            && header.credit + self.state.items.sum_credit_set_offs(self.issuer, header.set_offs_through, &read_stored)
                < Amount::ZERO
    }
}

fn get_queue(issuer: Side, part: &Statement) -> Queue {
    Queue::Stated(part.header.list.get_creditor(issuer), part.header.list)
}

/// Returns all rows that `part` covers, given the `base` of a difference: the stored rows of its range.
fn expand_rows<'a>(
    part: &'a Statement,
    base: Option<&'a BTreeMap<Position, StatedRow>>,
) -> Result<BTreeMap<Position, &'a StatementRow>, Rejection> {
    let mut rows = BTreeMap::new();
    if let Some((OmittedRows(omitted), stored)) = part.omitted.as_ref().zip(base) {
        if stored.len() > MAX_PART_ROWS {
            return Err(Rejection::Invalid(format!("the base of a difference has over {MAX_PART_ROWS} rows")));
        }
        let kept = (0..).zip(stored).filter(|(index, _)| omitted.binary_search(index).is_err());
        rows.extend(kept.map(|(_, (&position, old))| (position, &old.row)));
    }
    rows.extend(part.rows.iter().map(|row| (Position::from_number(&row.invoice), row)));
    let is_in_range = rows.len() <= MAX_PART_ROWS && rows.keys().all(|&position| part.covers(position));
    if !is_in_range || compute_digest(rows.values().copied()) != part.digest {
        return Err(Rejection::Invalid("the rows of the part do not match its range or its digest".into()));
    }
    Ok(rows)
}
