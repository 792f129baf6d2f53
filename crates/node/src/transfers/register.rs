//! The transfers of one trustline, beside its account, during one request.

use std::collections::{BTreeSet, HashMap, HashSet};

use jiff::civil::Date;
use sinbrook_books::import::{Account, Firm, ImportState, Submission};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};
use sinbrook_protocol::{Amount, LinkId};

use super::announcements::Announcements;
use super::comparison::Payment;
use super::holds::{HeldAmount, update_holds};
use super::record::{Transfer, TransferState};
use super::store::TransferStore;
use crate::calendar::to_protocol_date;

/// The first version of the log protocol that has [`DocumentBody::Transfer`] and [`DocumentBody::Acknowledgement`].
const TRANSFER_LEDGER_VERSION: u16 = 3;

/// What one request reads and changes.
pub struct Planner<'a> {
    pub firm: &'a Firm<'a>,
    pub store: &'a TransferStore,
    /// The documents to issue once the store is committed.
    pub submissions: Vec<Submission>,
}

pub(super) struct Register<'p, 'a> {
    pub planner: &'p mut Planner<'a>,
    pub account: Account<'a>,
    pub announcements: Announcements,
    /// The open and the issued transfers, and those that the request has needed.
    transfers: Vec<Transfer>,
    indexes: HashMap<String, usize>,
    changed_indexes: BTreeSet<usize>,
    /// The invoices that the planned payments name.
    paid_invoices: HashSet<String>,
}

impl<'p, 'a> Register<'p, 'a> {
    pub fn load(planner: &'p mut Planner<'a>, link: LinkId) -> Result<Self, ReportError> {
        let account = planner.firm.load_account(link)?;
        let (announcements, unfinished) = (Announcements::load(&account)?, planner.store.list_unfinished(account.id)?);
        let (transfers, indexes, changed_indexes, paid_invoices) = Default::default();
        let mut register = Self { planner, account, announcements, transfers, indexes, changed_indexes, paid_invoices };
        for transfer in unfinished {
            let index = register.add_transfer(transfer);
            register.verify_document(index)?;
        }
        Ok(register)
    }

    pub fn get_transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    /// Returns the transfer at `index`, which is then written to the store.
    pub fn change_transfer(&mut self, index: usize) -> &mut Transfer {
        self.changed_indexes.insert(index);
        &mut self.transfers[index]
    }

    /// Adds `transfer` unless the register has its id, and returns its index.
    pub fn add_transfer(&mut self, transfer: Transfer) -> usize {
        *self.indexes.entry(transfer.id.clone()).or_insert_with(|| {
            self.transfers.push(transfer);
            self.transfers.len() - 1
        })
    }

    /// Returns the index of this trustline's transfer with `id`.
    pub fn find_transfer(&mut self, id: &str) -> Result<Option<usize>, ReportError> {
        let stored = self.planner.store.find_transfer(id)?.filter(|transfer| transfer.trustline_id == self.account.id);
        Ok(stored.map(|transfer| self.add_transfer(transfer)))
    }

    /// Moves the rows of the transfer at `index` to the one at `target_index`, or discards them.
    pub fn merge_transfer(&mut self, index: usize, target_index: Option<usize>) {
        let transfer = self.change_transfer(index);
        transfer.state = TransferState::Dismissed;
        let rows = std::mem::take(&mut transfer.rows);
        if let Some(target_index) = target_index {
            self.change_transfer(target_index).rows.extend(rows);
        }
    }

    /// Makes the state of the transfer at `index` agree with the log and the outbox.
    pub fn verify_document(&mut self, index: usize) -> Result<(), ReportError> {
        let transfer = &self.transfers[index];
        let kind = get_document_kind(transfer);
        let Some(number) = &transfer.document else {
            let number = transfer.format_number();
            if transfer.state != TransferState::Dismissed && self.account.find_document(kind, &number)?.is_some() {
                self.change_transfer(index).set_document(&number);
            }
            return Ok(());
        };
        if self.account.find_document(kind, number)?.is_some() {
            if transfer.state == TransferState::Issued
                && self.account.get_state(kind, number) == ImportState::AlreadySaved
            {
                self.change_transfer(index).state = TransferState::Booked;
            }
        } else if self.has_caught_up() {
            let message = format!("its document {number:?} was not saved");
            self.change_transfer(index).document = None;
            self.change_transfer(index).set_state(TransferState::Open, message);
        }
        Ok(())
    }

    pub fn has_caught_up(&self) -> bool {
        self.planner.firm.check_caught_up(self.account.link).is_ok()
    }

    /// Returns whether the peer's node knows the entries that guess no announcement.
    pub fn has_transfer_entries(&self) -> bool {
        self.account.get_ledger_version() >= TRANSFER_LEDGER_VERSION
    }

    /// Returns the sum of the remainders of `invoices`, and that of their amounts.
    pub fn sum_invoices(&self, invoices: &[String]) -> Result<(Amount, Amount), ReportError> {
        let invoices =
            invoices.iter().filter_map(|number| self.account.find_exact(DocumentKind::Invoice, number).transpose());
        let (remainders, amounts): (Vec<_>, Vec<_>) = invoices
            .map(|invoice| invoice.map(|invoice| (invoice.remainder, invoice.amount)))
            .collect::<Result<_, _>>()?;
        Ok((Amount::sum_capped(remainders), Amount::sum_capped(amounts)))
    }

    /// Returns the payments that may record money of `first_date` or later, each less the transfers that it records.
    pub fn list_unclaimed_payments(&self, first_date: Date) -> Result<Vec<Payment>, ReportError> {
        self.write_transfers(|transfer| transfer.document.is_some())?;
        self.list_payments(first_date, |number| Ok(self.planner.store.sum_recorded_amounts(self.account.id, number)?))
    }

    /// Returns the payments that may record money of `first_date` or later, each less `get_deduction` of its number.
    pub fn list_payments(
        &self,
        first_date: Date,
        get_deduction: impl Fn(&str) -> Result<Amount, ReportError>,
    ) -> Result<Vec<Payment>, ReportError> {
        let mut payments = Vec::new();
        for (saved, date) in self.account.list_payments(first_date, self.planner.firm.view.today)? {
            let amount = saved.amount - get_deduction(&saved.number)?;
            if amount > Amount::ZERO {
                payments.push((saved, amount, date));
            }
        }
        let documents = self.account.read_documents(payments.iter().map(|(saved, ..)| saved))?;
        let payments = payments.into_iter().filter_map(|(saved, amount, date)| {
            Some(Payment { amount, ..Payment::from_document(documents.get(&saved.number)?, date) })
        });
        Ok(payments.collect())
    }

    /// Returns the document of `payment`, in the latest kind that the peer's node knows.
    pub fn build_document(&self, payment: Payment) -> Document {
        let Payment { number, amount, invoices, announcement, date, has_value_date } = payment;
        let body = match has_value_date.then(|| to_protocol_date(date)) {
            value_date if self.has_transfer_entries() => {
                DocumentBody::Transfer { amount, invoices, announcement, value_date }
            }
            Some(value_date) => DocumentBody::DatedPayment { amount, invoices, announcement, value_date },
            None => DocumentBody::Payment { amount, invoices, announcement },
        };
        Document { number, body }
    }

    /// Plans `document`, which records the transfers at `indexes` unless the ledger would refuse it. Returns the index
    /// of its submission.
    pub fn plan_document(&mut self, document: Document, indexes: &[usize]) -> Result<usize, ReportError> {
        let submission_index = self.account.plan_document(document.clone(), &mut self.planner.submissions)?;
        if self.planner.submissions[submission_index].document.is_ok() {
            self.paid_invoices.extend(document.get_named_invoices().iter().cloned());
            document.get_announcement().and_then(|number| self.announcements.by_number.remove(number));
            indexes.iter().for_each(|index| self.change_transfer(*index).set_document(&document.number));
        }
        Ok(submission_index)
    }

    fn write_transfers(&self, is_selected: fn(&&Transfer) -> bool) -> Result<(), ReportError> {
        let mut transfers = self.changed_indexes.iter().map(|index| &self.transfers[*index]).filter(is_selected);
        Ok(transfers.try_for_each(|transfer| self.planner.store.write_transfer(transfer))?)
    }

    /// Plans the holds and writes the changed transfers. Returns what each open transfer holds, by its id.
    pub fn save_changes(&mut self) -> Result<HashMap<String, HeldAmount>, ReportError> {
        self.write_transfers(|_| true)?;
        update_holds(&mut self.account, &self.transfers, &self.paid_invoices, &mut self.planner.submissions)
    }
}

pub(super) fn get_document_kind(transfer: &Transfer) -> DocumentKind {
    if transfer.is_credit() { DocumentKind::Payment } else { DocumentKind::Invoice }
}
