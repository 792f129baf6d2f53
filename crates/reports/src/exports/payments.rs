//! Notices as payments on a clearing account: into it for each receivable that was set off, and out of it for a payable.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use rusqlite::Row;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_formats::import::{LegacyNotes, pay_restored_parts};
use sinbrook_formats::numbers::{append_year, remove_year};
use sinbrook_protocol::ledger::{DocumentKey, DocumentKind};
use sinbrook_protocol::{Amount, Date, LinkId};
use sinbrook_sqlite::sql::query_rows;

use crate::database::{Direction, EntryId, ItemKind, MovementKind};
use crate::movement::AppliedAmounts;
use crate::notices::{NoticeLine, NoticeRow, read_settled_claims};
use crate::{LedgerReader, ReportError, Snapshot, Trustline};

/// The original invoices and their amounts, by the number of the invoice with which release 0.4.0 restored their debt.
type RestoredParts = HashMap<String, Vec<(String, Amount)>>;

/// One movement on the clearing account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Payment {
    pub date: Date,
    pub notice_number: String,
    /// Whether it belongs to the customer's or to the supplier's account.
    pub direction: Direction,
    /// The number of the document that it settles. It is empty for a payment on account.
    pub document_number: String,
    /// Positive if it goes into the clearing account.
    pub amount: Amount,
}

/// Reads the payments of notices.
pub(super) struct PaymentReader<'a> {
    snapshot: &'a Snapshot,
    ledger: &'a dyn LedgerReader,
    /// Those of the links that have been read, indexed by [`Direction`].
    restored_parts: HashMap<u32, [RestoredParts; 2]>,
    /// Numbers keep the year that an import has appended, so each identifies one invoice.
    pub keeps_years: bool,
}

impl<'a> PaymentReader<'a> {
    pub fn new(snapshot: &'a Snapshot, ledger: &'a dyn LedgerReader) -> Self {
        Self { snapshot, ledger, restored_parts: HashMap::new(), keeps_years: false }
    }

    /// Returns the payments of `notice`, under the export date `date`.
    pub fn list_payments(&mut self, date: Date, notice: &NoticeRow) -> Result<Vec<Payment>, ReportError> {
        let (trustline, directions) = (self.load_trustline(notice.link)?, [Direction::Receivable, Direction::Payable]);
        let (notice_number, mut payments) = (notice.format_number(self.snapshot), Vec::new());
        for (claims, claim_direction) in read_settled_claims(self.snapshot, notice)?.iter().zip(directions) {
            let mut add_payment = |direction, number: &str, amount: Amount| {
                let amount = if claim_direction == Direction::Receivable { amount } else { -amount };
                let (notice_number, document_number) = (notice_number.clone(), number.into());
                payments.push(Payment { date, notice_number, direction, document_number, amount });
            };
            for line in &claims.documents {
                // A refund belongs to the account that had the credit.
                let is_invoice = line.kind == MovementKind::Invoice;
                let direction = if is_invoice { claim_direction } else { claim_direction.get_opposite() };
                for (number, amount) in self.split_line(trustline, direction, line)? {
                    let number = match self.keeps_years {
                        true => number,
                        false => find_original_number(self.ledger, trustline, direction, line.kind, number)?,
                    };
                    add_payment(direction, number, amount);
                }
            }
            if claims.unapplied != Amount::ZERO {
                add_payment(claim_direction, "", claims.unapplied);
            }
        }
        Ok(payments)
    }

    /// Returns the trustline of `link`, after reading its restored parts.
    fn load_trustline(&mut self, link: LinkId) -> Result<&'a Trustline, ReportError> {
        let trustline = &self.snapshot.trustlines[link.get_index()];
        let read_parts = |direction| -> Result<_, ReportError> {
            let records =
                trustline.list_documents(self.ledger, trustline.get_creditor_side(direction), DocumentKind::Limit)?;
            Ok(LegacyNotes::from_documents(records.iter().map(|record| &record.document)).restored_parts)
        };
        if let Entry::Vacant(entry) = self.restored_parts.entry(link.0) {
            entry.insert([read_parts(Direction::Receivable)?, read_parts(Direction::Payable)?]);
        }
        Ok(trustline)
    }

    /// Divides what is applied to `line` among the invoices whose debt it restores, which the accounting system has
    /// reopened. `line` keeps the rest.
    fn split_line<'b>(
        &'b self,
        trustline: &Trustline,
        direction: Direction,
        line: &'b NoticeLine,
    ) -> Result<Vec<(&'b str, Amount)>, ReportError> {
        let AppliedAmounts { amount, applied, remainder } = line.amounts;
        let restored_parts = self.restored_parts[&trustline.link.0][direction as usize].get(&line.number);
        let Some(restored_parts) = restored_parts.filter(|_| line.kind == MovementKind::Invoice) else {
            return Ok(vec![(&line.number, applied)]);
        };
        let issuer = trustline.get_creditor_side(direction);
        let find_record = |kind, number| trustline.find_document(self.ledger, &DocumentKey { issuer, kind, number });
        let (mut open_parts, mut paid_amount) = (restored_parts.clone(), amount - remainder - applied);
        let invoice = find_record(DocumentKind::Invoice, line.number.clone())?;
        for (amount, source) in self.list_reductions(trustline.link, invoice.map_or(0, |invoice| invoice.sequence))? {
            let credit = source.map(|(kind, number)| find_record(kind, number)).transpose()?.flatten();
            let named_invoices = credit.as_ref().map_or(&[][..], |credit| credit.document.get_named_invoices());
            pay_restored_parts(&mut open_parts, amount.min(paid_amount), named_invoices);
            paid_amount -= amount.min(paid_amount);
        }
        pay_restored_parts(&mut open_parts, paid_amount, &[]);
        let numbers = restored_parts.iter().map(|(number, _)| number.as_str());
        let mut shares: Vec<_> = numbers.zip(pay_restored_parts(&mut open_parts, applied, &[])).collect();
        shares.retain(|(_, share)| *share > Amount::ZERO);
        let rest = applied - shares.iter().map(|(_, share)| *share).sum();
        shares.extend((rest != Amount::ZERO || shares.is_empty()).then_some((line.number.as_str(), rest)));
        Ok(shares)
    }

    /// Returns what has paid the invoice in entry `sequence` of `link`, oldest first.
    fn list_reductions(&self, link: LinkId, sequence: u64) -> rusqlite::Result<Vec<Reduction>> {
        let sql = "SELECT allocations.amount, source.kind, source.number
                   FROM allocations LEFT JOIN items AS source ON source.id = source_id
                   WHERE entry_id BETWEEN ?1 AND ?2 AND +item_id = ?1 ORDER BY entry_id";
        let decode_row = |row: &Row<'_>| {
            let kind = match row.get(1)? {
                Some(ItemKind::CreditNote) => Some(DocumentKind::CreditNote),
                Some(ItemKind::Payment) => Some(DocumentKind::Payment),
                _ => None,
            };
            Ok((Amount(row.get(0)?), kind.zip(row.get(2)?)))
        };
        let parameters = [EntryId::new(link, sequence).0, EntryId::get_range(Some(link)).1];
        query_rows(&self.snapshot.connection, sql, parameters, decode_row)
    }
}

/// An amount, with the kind and the number of its credit note or payment unless it is a set-off.
type Reduction = (Amount, Option<(DocumentKind, String)>);

/// Returns the `number` of a document as its issuer's accounting system has it. An import appends the year
/// of issue to a number that another year has used. Any other suffix is a part of the number.
fn find_original_number<'a>(
    ledger: &dyn LedgerReader,
    trustline: &Trustline,
    direction: Direction,
    kind: MovementKind,
    number: &'a str,
) -> Result<&'a str, ReportError> {
    let kind = if kind == MovementKind::Invoice { DocumentKind::Invoice } else { DocumentKind::CreditNote };
    let find_year = |number: &str| -> Result<_, ReportError> {
        let key = DocumentKey { issuer: trustline.get_creditor_side(direction), kind, number: number.into() };
        let date = trustline.find_document(ledger, &key)?.and_then(|record| record.document.get_date());
        Ok(date.map(|date| to_civil_date(date).year()))
    };
    let original = remove_year(number);
    let year = if original == number { None } else { find_year(number)? };
    let Some(year) = year.filter(|&year| number == append_year(original, year)) else { return Ok(number) };
    Ok(if find_year(original)?.is_some_and(|first_year| first_year != year) { original } else { number })
}
