//! Makes what the transfers refer to agree with the log, the outbox and each other. A link to a document counts only
//! while that document is saved or on its way.

use std::collections::HashSet;

use sinbrook_books::import::ImportState;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Similarity;
use super::holds::build_deduction_hold;
use super::identification::{identify_transfers, mark_deducted_returns};
use super::record::{Counterpart, Part, Transfer, TransferState};
use super::register::{Register, get_document_kind};
use super::returns::{link_return_invoice, update_deduction_advice};
use super::rows::compare_transfers;
use crate::calendar::to_civil_date;

pub(super) const LOST_MESSAGE_END: &str = " was not saved";

/// How far a document of this firm has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Progress {
    Saved,
    /// It is planned or queued, or may be in the part of the log that this node has not seen yet.
    Pending,
    /// A crash, a refusal or a withdrawal has lost it.
    Lost,
}

impl Register<'_, '_> {
    pub fn find_progress(&self, kind: DocumentKind, number: &str) -> Result<Progress, ReportError> {
        Ok(match self.account.find_document(kind, number)? {
            Some(_) if self.account.get_state(kind, number) == ImportState::AlreadySaved => Progress::Saved,
            Some(_) => Progress::Pending,
            None if !self.has_caught_up() => Progress::Pending,
            // The account omits a queued document that the ledger would refuse now, but may accept later.
            None if self.list_queued().iter().any(|queued| queued.get_kind() == kind && queued.number == number) => {
                Progress::Pending
            }
            None => Progress::Lost,
        })
    }

    /// Does the same for a document to which a transfer is linked. A payment that was typed before the catch-up is lost
    /// if the log turns out to have another one under its number.
    fn find_link_progress(&self, kind: DocumentKind, number: &str) -> Result<Progress, ReportError> {
        let progress = self.find_progress(kind, number)?;
        if progress == Progress::Saved
            && let Some(typed) = self.planner.store.find_typed_payment(self.account.id, number)?
            && let Some(saved) = self.account.find_document(DocumentKind::Payment, number)?
            && typed.is_unverified
            && (saved.get_amount(), saved.get_date().map(to_civil_date))
                != (Some(typed.amount), typed.has_value_date.then_some(typed.date))
        {
            return Ok(Progress::Lost);
        }
        Ok(progress)
    }

    /// Makes the state of the transfer at `index` agree with the log and the outbox.
    pub fn verify_documents(&mut self, index: usize) -> Result<(), ReportError> {
        self.link_own_numbers(index)?;
        while self.link_noted_payment(index)? {
            self.link_own_numbers(index)?;
        }
        let transfer = &self.get_transfers()[index];
        let (kind, mut is_saved, mut lost_numbers) = (get_document_kind(transfer), true, Vec::new());
        let return_invoice = transfer.document.iter().filter(|_| !transfer.is_credit());
        for number in transfer.list_payments().map(|(number, _)| number).chain(return_invoice) {
            let progress = self.find_link_progress(kind, number)?;
            is_saved &= progress == Progress::Saved;
            lost_numbers.extend((progress == Progress::Lost).then(|| number.clone()));
        }
        if !lost_numbers.is_empty() {
            self.reopen_transfer(index, &lost_numbers);
            return Ok(());
        }
        if is_saved && transfer.former_trustline_id.is_some() {
            let former_id = self.change_transfer(index).former_trustline_id.take();
            self.planner.affected_trustlines.extend(former_id);
        }
        if is_saved && self.get_transfers()[index].state == TransferState::Issued && self.verify_deduction(index)? {
            let transfer = self.change_transfer(index);
            transfer.duplicate_of = None;
            transfer.set_state(TransferState::Booked, "");
        }
        Ok(())
    }

    /// Links the documents whose number follows from the row, which an old or a lost store does not know of.
    fn link_own_numbers(&mut self, index: usize) -> Result<(), ReportError> {
        while let transfer @ Transfer { state: TransferState::Open | TransferState::Outgoing, .. } =
            &self.get_transfers()[index]
            && let Some(document) =
                self.account.find_document(get_document_kind(transfer), &transfer.format_number())?
        {
            if transfer.is_credit() {
                self.change_transfer(index).add_payment(&document.number, document.get_amount().unwrap_or_default());
            } else {
                link_return_invoice(self, index, &document.number)?;
            }
        }
        Ok(())
    }

    /// Opens the amounts that the documents with `lost_numbers` were to record.
    fn reopen_transfer(&mut self, index: usize, lost_numbers: &[String]) {
        let transfer = self.change_transfer(index);
        if let Some(number) = transfer.document.take().filter(|number| !lost_numbers.contains(number)) {
            transfer.parts.push(Part { counterpart: Counterpart::Payment(number), amount: transfer.get_open_amount() });
        }
        let is_lost =
            |part: &Part| matches!(&part.counterpart, Counterpart::Payment(number) if lost_numbers.contains(number));
        transfer.parts.retain(|part| !is_lost(part));
        (transfer.state, transfer.deduction) = (TransferState::Open, None);
        if transfer.is_unpaired() {
            transfer.message = format!("its document {:?}{LOST_MESSAGE_END}", lost_numbers[0]);
        }
        if let Some(former_id) = transfer.former_trustline_id.take().filter(|_| transfer.parts.is_empty()) {
            transfer.trustline_id = former_id;
            self.planner.affected_trustlines.push(former_id);
        }
    }

    /// Plans the hold that must follow the saved payment of the transfer at `index`, if that hold is lost. Returns
    /// whether it is saved or not needed.
    fn verify_deduction(&mut self, index: usize) -> Result<bool, ReportError> {
        let Some(hold) = build_deduction_hold(&self.account, &self.get_transfers()[index]) else { return Ok(true) };
        let is_finished = match self.find_progress(DocumentKind::Hold, &hold.number)? {
            Progress::Saved => true,
            Progress::Pending => false,
            Progress::Lost => {
                let submission_index = self.plan_document(hold, &[])?;
                self.planner.submissions[submission_index].document.is_err()
            }
        };
        if is_finished {
            self.change_transfer(index).deduction = None;
        }
        Ok(is_finished)
    }

    /// Changes or ends each pairing of an open transfer whose counterpart is merged, lost or used up.
    pub fn verify_pairings(&mut self) -> Result<(), ReportError> {
        let is_paired = |index: &usize| !self.get_transfers()[*index].is_unpaired();
        let indexes: Vec<_> = self.list_open_indexes().into_iter().filter(is_paired).collect();
        if !indexes.is_empty() {
            self.write_transfers(|_| true)?;
        }
        let mut unpaired_indexes = Vec::new();
        for index in indexes {
            self.verify_reversal(index)?;
            let transfer = &self.get_transfers()[index];
            let (duplicate, has_reversal) = (self.find_current_duplicate(transfer)?, transfer.reversal.is_some());
            match duplicate {
                Some((counterpart, _)) if Some(&counterpart) == self.get_transfers()[index].duplicate_of.as_ref() => {}
                Some((counterpart, label)) => self.change_transfer(index).set_duplicate(counterpart, &label),
                None if self.get_transfers()[index].duplicate_of.is_none() && has_reversal => {}
                None => {
                    let transfer = self.change_transfer(index);
                    transfer.duplicate_of = None;
                    transfer.message = match (has_reversal, transfer.is_credit()) {
                        (true, true) => "it may have been returned",
                        (true, false) => "it may return a payment",
                        (false, _) => "what it was paired with is lost or decided, so it is money of its own",
                    }
                    .into();
                    unpaired_indexes.push(index);
                }
            }
        }
        mark_deducted_returns(self)?;
        // Another payment or row may take its place.
        identify_transfers(self, unpaired_indexes.iter_mut().collect(), &HashSet::new())?;
        update_deduction_advice(self)
    }

    /// Returns what can still record the money of `transfer` in place of its `duplicate_of`, with its description.
    fn find_current_duplicate(&self, transfer: &Transfer) -> Result<Option<(Counterpart, String)>, ReportError> {
        let other = match &transfer.duplicate_of {
            None => None,
            Some(Counterpart::Transfer(id)) => match self.read_transfer(id)? {
                None => self.planner.store.find_successor(self.account.id, id)?,
                other => other,
            },
            Some(counterpart @ Counterpart::Payment(number)) => {
                let kind = get_document_kind(transfer);
                match self.find_progress(kind, number)? {
                    Progress::Lost => None,
                    _ if !transfer.is_credit() || self.find_unclaimed_amount(number)? != Some(Amount::ZERO) => {
                        return Ok(Some((counterpart.clone(), String::new())));
                    }
                    _ => {
                        let sums = self.sum_invoices(&transfer.invoices)?;
                        let mut claimants = self.list_claimants(number)?.into_iter();
                        claimants.find(|other| compare_transfers(transfer, other, sums) != Similarity::Different)
                    }
                }
            }
        };
        let other = other.filter(|other| other.id != transfer.id && !transfer.is_listed_beside(other));
        Ok(other.map(|other| (Counterpart::Transfer(other.id.clone()), other.format_label())))
    }

    /// Ends the pairing of the transfer at `index` with a lost payment, a merged transfer or a dismissed debit.
    pub fn verify_reversal(&mut self, index: usize) -> Result<(), ReportError> {
        let transfer = &self.get_transfers()[index];
        let is_current = match &transfer.reversal {
            None => true,
            _ if transfer.state == TransferState::Dismissed => true,
            Some(Counterpart::Payment(number)) => self.find_progress(DocumentKind::Payment, number)? != Progress::Lost,
            // A dismissed debit has returned nothing. A dismissed credit may still have been returned.
            Some(Counterpart::Transfer(id)) => self
                .read_transfer(id)?
                .is_some_and(|other| other.is_credit() || other.state != TransferState::Dismissed),
        };
        if !is_current {
            self.change_transfer(index).reversal = None;
        }
        Ok(())
    }
}
