//! What the sequencer asks of a new entry beyond its validity, so that no lift cancels debt that a saved hold covers.
//!
//! These rules are not part of [`TrustlineState::apply`], which must accept every log of this format.

use crate::{
    Amount, Document, DocumentBody, DocumentKey, Entry, HoldReason, Operation, Rejection, Side, Sides, TrustlineState,
};

/// The holds that wait for open reservations.
#[derive(Debug, Default)]
pub(super) struct Admission {
    /// By debtor. New reservations would keep such a hold waiting, and lift the debt that it is meant for.
    has_waiting_hold: Sides<bool>,
}

impl Admission {
    /// Checks `entry` as the next one after `state`. `is_repeat` tells whether the log has its document's identity.
    pub fn check_entry(
        &mut self,
        state: &TrustlineState,
        entry: &Entry,
        is_repeat: impl FnOnce(&DocumentKey) -> bool,
    ) -> Result<(), Rejection> {
        let author = entry.get_author();
        match &entry.operation {
            Operation::Reserve(_) => {
                let debtor = author.get_opposite();
                self.has_waiting_hold[debtor] &= state.get_reserved_amount(debtor) > Amount::ZERO;
                if self.has_waiting_hold[debtor] { Err(Rejection::Blocked) } else { Ok(()) }
            }
            Operation::Document(document @ Document { body: DocumentBody::Hold { amount, reason, .. }, .. })
                if !is_repeat(&document.get_key(author)) =>
            {
                document.validate()?;
                if *reason == HoldReason::Payment {
                    check_announcement(state, author, *amount)?;
                }
                if state.get_reserved_amount(author) > Amount::ZERO && *amount > state.get_liftable_amount(author) {
                    self.has_waiting_hold[author] = true;
                    return Err(Rejection::Blocked);
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

/// Refuses to announce more than `debtor` has left to pay, because it would then pay what a set-off has paid.
fn check_announcement(state: &TrustlineState, debtor: Side, amount: Amount) -> Result<(), Rejection> {
    // What the other side holds of its own debt is in the balance, but is not set off against the debtor's.
    let open_debt = state.get_debt(debtor) + state.parties[debtor.get_opposite()].held_amount;
    let unheld_debt = (open_debt - state.parties[debtor].held_amount).max(Amount::ZERO);
    if amount <= unheld_debt {
        return Ok(());
    }
    Err(Rejection::Invalid(format!(
        "amount {amount} exceeds the {unheld_debt} that is owed and not held: a set-off may have paid the invoices, or \
         they are announced, disputed or not approved"
    )))
}
