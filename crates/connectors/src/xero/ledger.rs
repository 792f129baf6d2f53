//! One state of an organisation's documents and set-offs, and the statement that it adds up to.

use std::collections::{HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_formats::import::item::{Closure, ItemStatus};
use sinbrook_formats::import::{ImportItem, ParsedFile};
use sinbrook_formats::numbers::get_number_key;
use sinbrook_protocol::Amount;
use sinbrook_reports::exports::BookingLine;

use super::records::{Document, Payment};
use super::session::Session;
use crate::{Result, create_statement_files};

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
            session.list_records("Invoices", &[("Statuses", "AUTHORISED"), ("summaryOnly", "true")])?,
            session.list_records::<Document>("Invoices", &[closed[0], closed[1], ("summaryOnly", "true")])?,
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
        Ok(Some(Self { invoices, credit_notes, prepayments, overpayments, payments }))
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

    /// Returns the indexes of the open invoices by contact, account and number.
    pub fn index_open_invoices(&self) -> HashMap<(String, u8, String), Vec<usize>> {
        let mut indexes = HashMap::<_, Vec<_>>::new();
        for (index, invoice) in self.invoices.iter().enumerate().filter(|(_, invoice)| invoice.is_open()) {
            let key = (invoice.contact.id.clone(), invoice.get_direction() as u8, get_number_key(&invoice.number));
            indexes.entry(key).or_default().extend((!invoice.number.is_empty()).then_some(index));
        }
        indexes
    }

    /// Returns the allocations that Xero lacks: a set-off's overpayment belongs to the only open invoice that it names.
    pub fn list_allocations(&self) -> Vec<Allocation> {
        let (indexes, mut open_amounts) = (self.index_open_invoices(), HashMap::new());
        let find_allocation = |(overpayment_index, overpayment): (usize, &Document)| {
            let line = overpayment.convert_to_line().filter(|_| overpayment.is_open())?;
            let key = (overpayment.contact.id.clone(), line.direction as u8, get_number_key(&line.document_number));
            let [invoice_index] = indexes.get(&key)?[..] else { return None };
            let invoice = &self.invoices[invoice_index];
            let open_amount = open_amounts.entry(invoice_index).or_insert(invoice.open_amount);
            let amount = overpayment.open_amount.min(*open_amount);
            *open_amount -= amount;
            let is_valid = amount > Amount::ZERO && invoice.currency_code == overpayment.currency_code;
            is_valid.then_some(Allocation { overpayment_index, invoice_index, amount })
        };
        self.overpayments.iter().enumerate().filter_map(find_allocation).collect()
    }

    /// Returns the receivables and the payables, as they are after [`Self::list_allocations`].
    pub fn build_statement(&self) -> Vec<ParsedFile> {
        let mut allocated = HashMap::<&str, Amount>::new();
        for Allocation { overpayment_index, invoice_index, amount } in self.list_allocations() {
            for document in [&self.overpayments[overpayment_index], &self.invoices[invoice_index]] {
                *allocated.entry(&document.id).or_default() += amount;
            }
        }
        let build_item = |document: &Document| ImportItem {
            // It makes the alias count as an account code.
            row: Some(0),
            number: document.number.clone(),
            amount: document.open_amount - allocated.get(&*document.id).copied().unwrap_or_default(),
            currency: Some(document.currency_code.clone()),
            counterparty: document.contact.name.clone().unwrap_or_default(),
            counterparty_aliases: document
                .contact
                .contact_number
                .iter()
                .filter(|code| !code.is_empty())
                .cloned()
                .collect(),
            issue_date: document.date,
            due_date: document.due_date,
            has_open_amount: true,
            ..ImportItem::default()
        };
        let (mut files, mut listed_numbers) = (create_statement_files(), HashSet::new());
        for invoice in self.invoices.iter().filter(|invoice| !invoice.number.is_empty()) {
            let (direction, item) = (invoice.get_direction() as usize, build_item(invoice));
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
        for credit in self.credit_notes.iter().chain(&self.prepayments).chain(&self.overpayments) {
            let item = ImportItem { number: credit.id.clone(), ..build_item(credit) };
            if credit.is_open() && item.amount > Amount::ZERO {
                files[credit.get_direction() as usize].payments.push(item);
            }
        }
        files.into()
    }
}
