//! Changes of the balance, which stays within the limits for every outcome of the open reservations.

use super::lifts::ReservedSums;
use super::{Rejection, TrustlineState};
use crate::items::Total;
use crate::{Amount, Document, DocumentBody, DocumentKind, HoldReason, Side};

impl TrustlineState {
    /// Returns what `debtor` owes the other side. It is negative if `debtor` is owed.
    pub fn get_debt(&self, debtor: Side) -> Amount {
        if debtor == Side::Follower { self.balance } else { -self.balance }
    }

    /// Returns the most that `debtor` may owe.
    pub fn get_limit(&self, debtor: Side) -> Amount {
        self.parties[debtor].terms.accepted_limit.min(self.parties[debtor.get_opposite()].terms.granted_limit)
    }

    /// Returns what the open items add to the debt of `debtor` once its limit has room. It is negative if they lower it
    /// once the other side's limit has.
    pub fn get_over_limit_amount(&self, debtor: Side) -> Amount {
        if debtor == Side::Follower { self.over_limit.get_amount() } else { -self.over_limit.get_amount() }
    }

    /// Raises the debt of `debtor`, unless an outcome of the locked reservations and the restores would then exceed the limit.
    /// From version 11 on, the debt includes what `over_limit` will add to it.
    fn raise_debt(&mut self, debtor: Side, amount: Amount) -> Result<(), Rejection> {
        let deferred = if self.has_version_11_rules() { self.get_over_limit_amount(debtor) } else { Amount::ZERO };
        let (debt, limit) = (self.get_debt(debtor) + deferred.max(Amount::ZERO) + amount, self.get_limit(debtor));
        if debt - self.sum_reservations(debtor.get_opposite()).locked > limit {
            return Err(Rejection::OverLimit { debtor, limit, exposure: debt });
        }
        if debt + self.sum_reservations(debtor).exposure > limit {
            return Err(Rejection::Blocked);
        }
        self.add_debt(debtor, amount);
        Ok(())
    }

    /// Raises the debt of `debtor` by an invoice, which first takes what `over_limit` has to the credit of `debtor`.
    pub(super) fn add_invoiced_debt(&mut self, debtor: Side, amount: Amount) -> Result<(), Rejection> {
        let credit = self.get_over_limit_amount(debtor.get_opposite()).min(amount);
        if credit <= Amount::ZERO || !self.has_version_11_rules() {
            return self.raise_debt(debtor, amount);
        } else if amount > credit {
            self.raise_debt(debtor, amount - credit)?;
        }
        self.add_debt_within_limit(debtor, Total(credit.0.into()));
        Ok(())
    }

    /// Raises the debt of `creditor` by its payment or credit note. Before version 11 a limit refuses that.
    pub(super) fn add_credited_debt(&mut self, creditor: Side, amount: Amount) -> Result<(), Rejection> {
        if self.has_version_11_rules() {
            self.add_stated_debt(creditor, amount)
        } else {
            self.raise_debt(creditor, amount)
        }
    }

    /// Raises the debt of `debtor` by an `amount` that no limit refuses.
    pub(super) fn add_stated_debt(&mut self, debtor: Side, amount: Amount) -> Result<(), Rejection> {
        if self.get_over_limit_amount(debtor) + amount > Amount::MAX {
            return Err(Rejection::Invalid(format!("the debt would exceed its limit by more than {}", Amount::MAX)));
        }
        self.add_debt_within_limit(debtor, Total(amount.0.into()));
        Ok(())
    }

    /// Returns whether `document` of `issuer` fits the limit, but would leave the late commit of an unlocked reservation no room.
    /// An announcement counts as its payment. What a source states is never delayed by a limit.
    pub(crate) fn needs_unlocked_room(&self, issuer: Side, document: &Document) -> bool {
        let (debtor, counts_holds) = match document.body {
            DocumentBody::BankPayment { .. } | DocumentBody::ImportedInvoice { is_listed: true, .. } => return false,
            DocumentBody::Hold { reason: HoldReason::Payment, .. } => (issuer.get_opposite(), true),
            _ if document.get_kind() == DocumentKind::Invoice => (issuer.get_opposite(), true),
            _ if self.has_version_11_rules() => return false,
            _ if matches!(document.get_kind(), DocumentKind::Payment | DocumentKind::CreditNote) => (issuer, false),
            _ => return false,
        };
        let amount = document.get_amount().unwrap_or_default();
        let held_amount = if counts_holds { self.get_held_amount(debtor.get_opposite()) } else { Amount::ZERO };
        self.find_unlocked_room(debtor).is_some_and(|room| amount + held_amount > room)
            && self.get_debt(debtor) + amount <= self.get_limit(debtor)
    }

    /// Returns what the limit of `upstream` leaves once all of its reservations commit, if one of them is unlocked.
    pub fn find_unlocked_room(&self, upstream: Side) -> Option<Amount> {
        let ReservedSums { locked, unlocked, .. } = self.sum_reservations(upstream);
        (unlocked > Amount::ZERO).then(|| self.get_limit(upstream) - self.get_debt(upstream) - locked - unlocked)
    }

    pub(super) fn add_debt(&mut self, debtor: Side, amount: Amount) {
        self.balance += if debtor == Side::Follower { amount } else { -amount };
    }

    /// Adds `change` to the debt of `debtor` as far as the limits allow, and keeps the rest for later.
    pub(super) fn add_debt_within_limit(&mut self, debtor: Side, change: Total) {
        self.over_limit.0 += if debtor == Side::Follower { change.0 } else { -change.0 };
        self.admit_over_limit();
    }

    /// Moves into the balance what the limits now allow.
    pub(super) fn admit_over_limit(&mut self) {
        let amount = self.get_admissible_amount();
        self.balance += amount;
        self.over_limit.add_amount(-amount);
    }

    /// Returns the part of `over_limit` for which the limit has room, with the same sign.
    pub(super) fn get_admissible_amount(&self) -> Amount {
        if self.over_limit.0 == 0 {
            return Amount::ZERO;
        }
        let [sequencer_room, follower_room] = Side::ALL.map(|debtor| {
            let ReservedSums { locked, unlocked, exposure, .. } = self.sum_reservations(debtor);
            let reserved = if self.has_version_11_rules() { locked + unlocked } else { exposure };
            (self.get_limit(debtor) - self.get_debt(debtor) - reserved).max(Amount::ZERO)
        });
        self.over_limit.get_amount().clamp(-sequencer_room, follower_room)
    }
}
