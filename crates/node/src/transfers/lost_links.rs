//! The notes by which the log tells an old or a lost store that a row is recorded, where the payment's number, amount and
//! date do not: the owner has recorded it in parts, or on another trustline.

use jiff::ToSpan;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;

use super::comparison::Payment;
use super::record::{Transfer, TransferState};
use super::register::Register;
use super::rows::get_day_distance;

/// A review notes the move of a credit up to this age. It bounds the work of each review.
const MAX_MOVE_AGE_DAYS: i64 = 366;

impl Register<'_, '_> {
    /// Notes that `payment` records the transfer at `index`, unless its row shows that. It must precede their link.
    pub fn note_link(&mut self, index: usize, payment: &Payment) -> Result<(), ReportError> {
        let transfer = &self.get_transfers()[index];
        let is_whole = transfer.parts.is_empty()
            && transfer.has_open_amount(payment.amount)
            && get_day_distance(transfer.get_transaction(), payment.date) == 0;
        if is_whole || payment.number == transfer.format_number() {
            return Ok(());
        }
        let (id, content) = (transfer.id.clone(), (&*payment.number, payment.amount, payment.date));
        self.account.plan_transfer_note(&id, content, &mut self.planner.submissions)
    }

    /// Links the open credit at `index` to the next payment that is so noted. Returns whether there is one.
    pub fn link_noted_payment(&mut self, index: usize) -> Result<bool, ReportError> {
        let transfer = &self.get_transfers()[index];
        if transfer.state != TransferState::Open || !transfer.is_credit() {
            return Ok(false);
        }
        let mut numbers = self.account.list_noted_payments(&transfer.id)?;
        numbers.retain(|number| transfer.list_payments().all(|(linked, _)| linked != number));
        for number in numbers {
            self.write_transfers(|transfer| transfer.document.is_some() || !transfer.parts.is_empty())?;
            if let Some(amount) = self.find_unclaimed_amount(&number)?.filter(|amount| *amount > Amount::ZERO) {
                self.change_transfer(index).add_payment(&number, amount);
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Notes each credit of this trustline that a saved payment on another one records.
    pub fn note_moves(&mut self) -> Result<(), ReportError> {
        let (id, first_date) = (self.account.id, self.planner.firm.view.today.saturating_sub(MAX_MOVE_AGE_DAYS.days()));
        for credit in self.planner.store.list_moved(first_date)? {
            if credit.was_listed_on(id) && credit.trustline_id != id && credit.former_trustline_id.is_none() {
                self.account.plan_move_note(&credit.id, &mut self.planner.submissions)?;
            }
        }
        Ok(())
    }

    /// Returns why `transfer` must not be booked here unasked, if the store has lost its move.
    pub fn find_lost_move(&self, transfer: &Transfer) -> Option<&'static str> {
        let message = "it was recorded at another firm before this node lost that decision; repeat that payment with \
                       its reference and this transfer, or dismiss it";
        let is_lost = transfer.trustline_id == self.account.id && transfer.parts.is_empty();
        (is_lost && self.account.has_move_note(&transfer.id)).then_some(message)
    }
}
