//! One state of an organisation's documents and set-offs, and the statement that it adds up to.

use std::collections::{HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_formats::import::item::{Closure, ItemStatus};
use sinbrook_formats::import::{ImportItem, ParsedFile};
use sinbrook_formats::numbers::get_number_key;
use sinbrook_protocol::Amount;
use sinbrook_reports::Direction;
use sinbrook_reports::exports::BookingLine;

use super::records::{Document, Payment};
use super::session::Session;
use crate::matches::{Matches, build_party_item};
use crate::{Matcher, Result, create_statement_files};

pub(super) const AUTHORISED_FILTER: &str = r#"Status=="AUTHORISED""#;

#[derive(PartialEq)]
pub(super) struct Ledger {
    /// The open invoices and bills, and then the recent paid and voided ones. Drafts are no debt.
    pub invoices: Vec<Document>,
    pub credit_notes: Vec<Document>,
    pub prepayments: Vec<Document>,
    /// They have every status, because some are set-offs.
    pub overpayments: Vec<Document>,
    /// Those whose reference starts like that of a set-off.
    pub payments: Vec<Payment>,
    /// Its rows are the indexes of [`Self::list_documents`].
    pub matches: Matches<String>,
}

/// An amount of a set-off's overpayment that belongs to an invoice. The indexes are those of a [`Ledger`].
pub(super) struct Allocation {
    pub overpayment_index: usize,
    pub invoice_index: usize,
    pub amount: Amount,
}

/// Returns the condition that `Date` is at least `date`.
pub(super) fn format_date_filter(date: Date) -> String {
    format!("Date>=DateTime({},{},{})", date.year(), date.month(), date.day())
}

impl Ledger {
    /// Reads the set-offs from `first_booking_date` on, and the closed invoices from `first_invoice_date` on. Returns
    /// `None` if a list has changed between its pages.
    pub fn read(session: &Session, first_booking_date: Option<Date>, first_invoice_date: Date) -> Result<Option<Self>> {
        let mut set_offs = vec![r#"Reference!=null AND Reference.StartsWith("SO-")"#.to_owned()];
        set_offs.extend(first_booking_date.map(format_date_filter));
        let closed = [("Statuses", "PAID,VOIDED"), ("where", &format_date_filter(first_invoice_date))];
        let lists = (
            session.list_records("Invoices", &[("Statuses", "AUTHORISED")])?,
            session.list_records::<Document>("Invoices", &closed)?,
            session.list_records("CreditNotes", &[("where", AUTHORISED_FILTER)])?,
            session.list_records("Prepayments", &[("where", AUTHORISED_FILTER)])?,
            session.list_records("Overpayments", &[])?,
            session.list_records("Payments", &[("where", &set_offs.join(" AND "))])?,
        );
        let (
            Some(mut invoices),
            Some(closed),
            Some(credit_notes),
            Some(prepayments),
            Some(overpayments),
            Some(payments),
        ) = lists
        else {
            return Ok(None);
        };
        invoices.extend(closed);
        Ok(Some(Self { invoices, credit_notes, prepayments, overpayments, payments, matches: Matches::default() }))
    }

    fn list_documents(&self) -> impl Iterator<Item = &Document> {
        [&self.invoices, &self.credit_notes, &self.prepayments, &self.overpayments].into_iter().flatten()
    }

    /// Matches its contacts and documents with those of the trustlines.
    pub fn match_documents(&mut self, matcher: &Matcher) -> Result<()> {
        let contact_ids = Vec::from_iter(self.list_documents().map(|document| &document.contact.id));
        self.matches = Matches::from_statement(matcher, self.build_statement(), |row| contact_ids[row].clone())?;
        Ok(())
    }

    /// Returns the lines of set-offs, each with the id of its record.
    pub fn list_booked_lines(&self) -> impl Iterator<Item = (&String, BookingLine)> {
        let overpayments = self.overpayments.iter().filter_map(|item| Some((&item.id, item.convert_to_line()?)));
        self.payments.iter().filter_map(|item| Some((&item.id, item.convert_to_line()?))).chain(overpayments)
    }

    /// Returns the reference of each line of a set-off, with the resource at which its record was created.
    pub fn list_booked_resources(&self) -> impl Iterator<Item = (String, &'static str)> {
        let payments =
            self.payments.iter().filter_map(Payment::convert_to_line).map(|line| (line.reference, "Payments"));
        let overpayments = self.overpayments.iter().filter_map(Document::convert_to_line);
        payments.chain(overpayments.map(|line| (line.reference, "BankTransactions")))
    }

    /// Returns the indexes of the invoices that a line of the set-off `reference` names as `number`, the open ones first.
    pub fn find_invoices(&self, reference: &str, direction: Direction, number: &str) -> Vec<usize> {
        let mut indexes = self.matches.find_rows(reference, direction, number).to_vec();
        indexes.retain(|index| *index < self.invoices.len());
        indexes.sort_by_key(|index| !self.invoices[*index].is_open());
        indexes
    }

    /// Returns the allocations that Xero lacks: a set-off's overpayment belongs to the open invoices that it names.
    pub fn list_allocations(&self) -> Vec<Allocation> {
        let (mut allocations, mut open_amounts) = (Vec::new(), HashMap::new());
        for (overpayment_index, overpayment) in self.overpayments.iter().enumerate() {
            let Some(line) = overpayment.convert_to_line().filter(|_| overpayment.is_open()) else { continue };
            let mut rest = overpayment.open_amount;
            for invoice_index in self.find_invoices(&line.reference, line.direction, &line.document_number) {
                let invoice = &self.invoices[invoice_index];
                let open_amount = open_amounts.entry(invoice_index).or_insert(invoice.open_amount);
                let amount = rest.min(*open_amount);
                let is_same_account =
                    invoice.contact.id == overpayment.contact.id && invoice.currency_code == overpayment.currency_code;
                if amount > Amount::ZERO && invoice.is_open() && is_same_account {
                    (*open_amount, rest) = (*open_amount - amount, rest - amount);
                    allocations.push(Allocation { overpayment_index, invoice_index, amount });
                }
            }
        }
        allocations
    }

    /// Returns the open overpayments of set-offs whose invoice is open at another contact, to which Xero allocates nothing.
    pub fn list_unapplied_lines(&self) -> impl Iterator<Item = BookingLine> {
        self.overpayments.iter().filter(|item| item.is_open()).filter_map(|overpayment| {
            let line = overpayment.convert_to_line()?;
            let index = *self.find_invoices(&line.reference, line.direction, &line.document_number).first()?;
            (self.invoices[index].is_open() && self.invoices[index].contact.id != overpayment.contact.id)
                .then_some(line)
        })
    }

    /// Returns the receivables and the payables, as they are after [`Self::list_allocations`].
    pub fn build_statement(&self) -> Vec<ParsedFile> {
        let mut allocated = HashMap::<&str, Amount>::new();
        for Allocation { overpayment_index, invoice_index, amount } in self.list_allocations() {
            for document in [&self.overpayments[overpayment_index], &self.invoices[invoice_index]] {
                *allocated.entry(&document.id).or_default() += amount;
            }
        }
        let build_item = |row: usize, document: &Document| ImportItem {
            number: document.number.clone(),
            amount: document.open_amount - allocated.get(&*document.id).copied().unwrap_or_default(),
            currency: Some(document.currency_code.clone()),
            issue_date: document.date,
            due_date: document.due_date,
            ..build_party_item(row, document.contact.name.as_ref(), document.contact.contact_number.as_ref())
        };
        let (mut files, mut listed_numbers) = (create_statement_files(), HashSet::new());
        for (row, invoice) in self.invoices.iter().enumerate().filter(|(_, invoice)| !invoice.number.is_empty()) {
            let (direction, item) = (invoice.get_direction() as usize, build_item(row, invoice));
            // A voided bill may be entered again under its number.
            let is_first = listed_numbers.insert((direction, &invoice.contact.id, get_number_key(&invoice.number)));
            if invoice.is_open() && item.amount > Amount::ZERO {
                files[direction].items.push(item);
            } else if is_first {
                let closure = if invoice.status == "VOIDED" { Closure::Void } else { Closure::Paid };
                let status = ItemStatus::Closed(closure, "nothing is open".into());
                files[direction].items.push(ImportItem { status, amount: Amount::ZERO, ..item });
            }
        }
        for (row, credit) in self.list_documents().enumerate().skip(self.invoices.len()) {
            let item = ImportItem { number: credit.id.clone(), ..build_item(row, credit) };
            if credit.is_open() && item.amount > Amount::ZERO {
                files[credit.get_direction() as usize].payments.push(item);
            }
        }
        files.into()
    }
}
