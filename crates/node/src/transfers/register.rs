//! The transfers of one trustline, beside its account, during one request.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use sinbrook_books::import::{Account, Firm, Submission};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};

use super::announcements::Announcements;
use super::awaited::AwaitedInvoices;
use super::comparison::{InvoiceSums, Payment};
use super::holds::{HeldAmount, has_transfer_holds, update_holds};
use super::invoices::assign_invoices;
use super::lost_credits::detect_lost_credits;
use super::record::{Transfer, TransferState};
use super::returns::note_refunds;
use super::store::TransferStore;
use super::unassigned::{UnassignedCredits, adopt_credits, lower_shares};
use crate::calendar::to_protocol_date;

/// The first version of the log protocol that has [`DocumentBody::Transfer`] and [`DocumentBody::Acknowledgement`].
const TRANSFER_LEDGER_VERSION: u16 = 3;

/// What one request reads and changes.
pub struct Planner<'a> {
    pub firm: &'a Firm<'a>,
    pub store: &'a TransferStore,
    /// The node comes from a backup or from its key alone, so a trustline that it opens may have a log already.
    was_recovered: bool,
    /// The documents to issue once the store is committed.
    pub submissions: Vec<Submission>,
    /// The trustlines that the plan has concerned. Those that need a review after each change have a value.
    pub trustlines: BTreeMap<TrustlineId, Option<AwaitedInvoices>>,
    /// The trustlines that need a review because of a change on another one.
    pub affected_trustlines: Vec<TrustlineId>,
    /// The credits that wait for an invoice on any trustline, if the plan has added any.
    pub unassigned_credits: Option<UnassignedCredits>,
}

impl<'a> Planner<'a> {
    pub fn new(firm: &'a Firm<'a>, store: &'a TransferStore, was_recovered: bool) -> Self {
        Self {
            firm,
            store,
            was_recovered,
            submissions: Vec::new(),
            trustlines: BTreeMap::new(),
            affected_trustlines: Vec::new(),
            unassigned_credits: None,
        }
    }
}

pub(super) struct Register<'p, 'a> {
    pub planner: &'p mut Planner<'a>,
    pub account: Account<'a>,
    pub announcements: Announcements,
    /// The trustline has not caught up since a restore, so nothing on this node knows of its latest documents.
    pub is_restored: bool,
    /// The request issues a payment.
    pub has_planned_payment: bool,
    /// The open and the issued transfers, and those that the request has needed.
    transfers: Vec<Transfer>,
    indexes: HashMap<String, usize>,
    /// Those that differ from the store.
    changed_indexes: BTreeSet<usize>,
}

impl<'p, 'a> Register<'p, 'a> {
    /// Loads the unfinished transfers of `link`, and makes them agree with its log and its outbox.
    pub fn load(planner: &'p mut Planner<'a>, link: LinkId) -> Result<Self, ReportError> {
        let account = planner.firm.load_account(link)?;
        let (announcements, unfinished) = (Announcements::load(&account)?, planner.store.list_unfinished(account.id)?);
        let is_restored = planner.store.is_restored(account.id)?;
        let (has_planned_payment, transfers, indexes, changed_indexes) = Default::default();
        let mut register = Self {
            planner,
            account,
            announcements,
            is_restored,
            has_planned_payment,
            transfers,
            indexes,
            changed_indexes,
        };
        if is_restored && register.has_caught_up() {
            register.planner.store.clear_restored(register.account.id)?;
            register.is_restored = false;
        }
        // The account also counts the queued documents, and the upgrade of an empty log.
        let has_empty_log = register.account.count_entries() <= register.list_queued().len() as u64 + 1;
        register.is_restored |= register.planner.was_recovered && has_empty_log && !register.has_caught_up();
        for transfer in unfinished {
            let index = register.add_transfer(transfer);
            register.verify_documents(index)?;
        }
        adopt_credits(&mut register)?;
        lower_shares(&mut register)?;
        register.verify_pairings()?;
        detect_lost_credits(&register, is_restored)?;
        Ok(register)
    }

    pub fn get_transfers(&self) -> &[Transfer] {
        &self.transfers
    }

    /// Returns the indexes of this trustline's open transfers.
    pub fn list_open_indexes(&self) -> Vec<usize> {
        let is_open =
            |transfer: &Transfer| transfer.state == TransferState::Open && transfer.trustline_id == self.account.id;
        (0..self.transfers.len()).filter(|index| is_open(&self.transfers[*index])).collect()
    }

    /// Returns the transfer at `index`, which is then written to the store.
    pub fn change_transfer(&mut self, index: usize) -> &mut Transfer {
        self.changed_indexes.insert(index);
        &mut self.transfers[index]
    }

    /// Adds `transfer` unless the register has its id, and returns its index.
    pub fn add_transfer(&mut self, mut transfer: Transfer) -> usize {
        *self.indexes.entry(transfer.id.clone()).or_insert_with(|| {
            let currency = transfer.get_transaction().currency.as_deref();
            if !transfer.is_foreign && transfer.is_credit() && self.planner.firm.check_currency(currency).is_err() {
                transfer.is_foreign = true;
                self.changed_indexes.insert(self.transfers.len());
            }
            self.transfers.push(transfer);
            self.transfers.len() - 1
        })
    }

    pub fn has_transfer(&self, id: &str) -> bool {
        self.indexes.contains_key(id)
    }

    /// Returns the current form of the transfer with `id`, on any trustline, unless it is merged.
    pub fn read_transfer(&self, id: &str) -> Result<Option<Transfer>, ReportError> {
        Ok(match self.indexes.get(id) {
            Some(index) => Some(self.transfers[*index].clone()).filter(|transfer| !transfer.rows.is_empty()),
            None => self.planner.store.find_transfer(id)?,
        })
    }

    /// Returns the index of this trustline's transfer with `id`.
    pub fn find_transfer(&mut self, id: &str) -> Result<Option<usize>, ReportError> {
        let transfer = self.read_transfer(id)?.filter(|transfer| transfer.trustline_id == self.account.id);
        Ok(transfer.map(|transfer| self.add_transfer(transfer)))
    }

    /// Moves the rows of the transfer at `index` to the one at `target_index`, or discards them.
    pub fn merge_transfer(&mut self, index: usize, target_index: Option<usize>) {
        let transfer = self.change_transfer(index);
        transfer.state = TransferState::Dismissed;
        let (rows, parts) = (std::mem::take(&mut transfer.rows), std::mem::take(&mut transfer.parts));
        let invoices = transfer.invoices.clone();
        let Some(target) = target_index.map(|index| self.change_transfer(index)) else { return };
        target.rows.extend(rows);
        if target.state == TransferState::Open {
            if target.invoices.is_empty() {
                target.invoices = invoices;
            }
            for part in parts {
                if part.amount < target.get_open_amount() && !target.parts.contains(&part) {
                    target.parts.push(part);
                }
            }
        }
    }

    pub fn has_caught_up(&self) -> bool {
        self.planner.firm.check_caught_up(self.account.link).is_ok()
    }

    /// Returns the documents of the outbox.
    pub fn list_queued(&self) -> &'a [Document] {
        self.planner.firm.view.queued_documents.get(&self.account.link).map_or(&[], Vec::as_slice)
    }

    /// Returns whether the peer's node knows the entries that guess no announcement.
    pub fn has_transfer_entries(&self) -> bool {
        self.account.get_ledger_version() >= TRANSFER_LEDGER_VERSION
    }

    pub fn sum_invoices(&self, invoices: &[String]) -> Result<InvoiceSums, ReportError> {
        let invoices =
            invoices.iter().filter_map(|number| self.account.find_exact(DocumentKind::Invoice, number).transpose());
        let (remainders, amounts): (Vec<_>, Vec<_>) = invoices
            .map(|invoice| invoice.map(|invoice| (invoice.remainder, invoice.amount)))
            .collect::<Result<_, _>>()?;
        Ok(InvoiceSums { open_amount: Amount::sum_capped(remainders), total: Amount::sum_capped(amounts) })
    }

    /// Returns whether the invoices of `transfer`, which have `sums`, leave no room for a second transfer of its amount.
    /// A set-off leaves room, because the payer may not have known of it.
    pub fn is_paid(&self, transfer: &Transfer, sums: InvoiceSums) -> Result<bool, ReportError> {
        let amount = transfer.get_open_amount();
        if sums.open_amount > Amount::ZERO || sums.total - amount < amount {
            return Ok(sums.open_amount == Amount::ZERO);
        }
        let find_invoice = |number: &String| self.account.find_exact(DocumentKind::Invoice, number).transpose();
        let invoices = transfer.invoices.iter().filter_map(find_invoice);
        let credits = invoices.map(|invoice| self.account.sum_named_credits(&invoice?));
        Ok(sums.total - Amount::sum_capped(credits.collect::<Result<Vec<_>, _>>()?) < amount)
    }

    /// Returns the document of `payment`, in the latest kind that the peer's node knows.
    pub fn build_document(&self, payment: Payment) -> Document {
        let invoices = [payment.invoices, payment.presumed_invoices].concat();
        let Payment { number, amount, announcement, date, has_value_date, .. } = payment;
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
        self.has_planned_payment |= document.get_kind() == DocumentKind::Payment;
        if self.planner.submissions[submission_index].document.is_ok() {
            document.get_announcement().and_then(|number| self.announcements.by_number.remove(number));
            indexes.iter().for_each(|index| self.change_transfer(*index).set_document(&document.number));
        }
        Ok(submission_index)
    }

    /// Writes the changed transfers that `is_selected`, so that the store's queries find them.
    pub fn write_transfers(&mut self, is_selected: fn(&Transfer) -> bool) -> Result<(), ReportError> {
        let mut indexes = self.changed_indexes.extract_if(.., |index| is_selected(&self.transfers[*index]));
        Ok(indexes.try_for_each(|index| self.planner.store.write_transfer(&self.transfers[index]))?)
    }

    /// Plans the holds and writes the changed transfers. Returns what each open transfer holds, by its id.
    pub fn save_changes(&mut self) -> Result<HashMap<String, HeldAmount>, ReportError> {
        self.verify_pairings()?;
        let id = self.account.id;
        for transfer in self.transfers.iter().filter(|transfer| transfer.trustline_id == id) {
            for (payment, amount) in transfer.list_payments().filter(|_| transfer.is_credit()) {
                let date = transfer.get_transaction().value_date;
                self.account.plan_deduction_claim(payment, amount, date, &mut self.planner.submissions)?;
            }
        }
        note_refunds(self)?;
        let claims = assign_invoices(self)?;
        let uncovered_amounts = claims.iter().map(|claims| (claims.index, claims.uncovered_amount)).collect();
        let held_amounts = update_holds(self, claims)?;
        if self.has_caught_up() {
            self.note_moves()?;
            self.account.reconcile_import_holds(&mut self.planner.submissions)?;
        }
        self.write_transfers(|_| true)?;
        let needs_review = self.is_restored
            || !self.has_caught_up()
            || has_transfer_holds(self)
            || self.planner.store.find_lost_credits(id)?.is_some_and(|credits| credits.get_amount() > Amount::ZERO)
            || self.account.has_import_holds()
            || self
                .transfers
                .iter()
                .any(|transfer| matches!(transfer.state, TransferState::Open | TransferState::Issued));
        let awaited_invoices = needs_review.then(|| AwaitedInvoices::collect(self, uncovered_amounts)).transpose()?;
        self.planner.trustlines.insert(self.account.id, awaited_invoices);
        Ok(held_amounts)
    }
}

pub(super) fn get_document_kind(transfer: &Transfer) -> DocumentKind {
    if transfer.is_credit() { DocumentKind::Payment } else { DocumentKind::Invoice }
}
