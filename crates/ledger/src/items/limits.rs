//! What bounds the part of one invoice that a set-off may pay.

use serde::{Deserialize, Serialize};

use super::Item;
use crate::{Amount, Date, Exclusion, HoldReason};

/// Why a part of a debt is not clearable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// It is disputed, announced, or beyond the daily approval limit.
    Held,
    /// The creditor has excluded the invoice.
    Excluded,
    /// The source has not confirmed the invoice: it is dated after the posted day, or no statement lists it.
    Unconfirmed,
    /// A statement has raised the open amount, and the debtor has not approved that.
    Increase,
    /// An incomplete list shows less, or an increase awaits a later statement.
    Capped,
    /// The debtor's list or bank statement shows less.
    NotPayable,
    /// A pending credit or a question may pay it.
    PendingCredit,
    /// The invoice is outside its clearing window, so a transfer may have paid it.
    OutsideWindow,
    /// The set-off terms exclude it until later.
    Immature,
    /// Open reservations may cancel it.
    Reserved,
    /// A side allows no set-offs.
    SetOffDisabled,
    /// The posted day is missing or too old.
    Expired,
    /// The log lacks the last part of a statement.
    IncompleteStatement,
    /// A credit may belong to it.
    Credit,
    /// A statement has lowered it, but the balance cannot follow within the limit.
    OverLimit,
    /// A set-off entry is due.
    AwaitsSetOff,
}

/// The causes that apply to one invoice, in the order in which they take their parts. Each is its own index.
pub(super) const ITEM_CAUSES: [Cause; 9] = [
    Cause::Held,
    Cause::Excluded,
    Cause::Unconfirmed,
    Cause::Increase,
    Cause::Capped,
    Cause::NotPayable,
    Cause::PendingCredit,
    Cause::OutsideWindow,
    Cause::Immature,
];

/// What the documents of ledger version 7 state about an item. The default bounds nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ItemLimits {
    /// It comes from a file.
    pub is_imported: bool,
    /// A statement has covered it since the source became `books`.
    pub is_stated: bool,
    /// See [`Cause::Unconfirmed`].
    pub is_unconfirmed: bool,
    /// See [`Cause::OutsideWindow`].
    pub is_outside_window: bool,
    /// It is a credit that is never set off, because its account's source is `books` or `bank`.
    pub is_retained: bool,
    /// See [`Cause::Excluded`].
    pub exclusion: Option<Exclusion>,
    /// An upper bound, which ends when a day after this one is posted.
    pub cap: Option<(Amount, Date)>,
    /// What the debtor's list leaves of it.
    pub payable: Option<Amount>,
    /// What the debtor has accepted of it, if a statement has raised it above that.
    pub approved: Option<Amount>,
    /// What the debtor has reported as paid, in the bank debits and announcements that entries of the creditor have ended.
    /// From version 9 on, an amount above zero includes the credit notes that name the invoice.
    pub debited: Amount,
    /// The sum of the pending credits that name it.
    pub pending: Amount,
    /// What the source has taken off it while it was announced, and no announcement has been lowered by yet.
    pub unmatched_decrease: Amount,
}

impl ItemLimits {
    pub(super) fn lower_payable(&mut self, amount: Amount) {
        self.payable = self.payable.map(|payable| (payable - amount).max(Amount::ZERO));
    }

    pub(crate) fn add_cap(&mut self, amount: Amount, day: Date) {
        self.cap = Some(self.cap.map_or((amount, day), |cap| (cap.0.min(amount), cap.1.max(day))));
    }
}

impl Item {
    /// Returns the limits, which most items lack.
    pub fn get_limits(&self) -> ItemLimits {
        self.limits.as_deref().copied().unwrap_or_default()
    }

    pub(crate) fn change_limits(&mut self, change: impl FnOnce(&mut ItemLimits)) {
        let mut limits = self.get_limits();
        change(&mut limits);
        match &mut self.limits {
            stored if limits == ItemLimits::default() => *stored = None,
            Some(stored) => **stored = limits,
            stored => *stored = Some(Box::new(limits)),
        }
    }

    /// Returns the part of the remainder that a set-off may pay now. The account's credits may lower that further.
    pub fn get_clearable_amount(&self) -> Amount {
        self.split_remainder().1
    }

    /// Returns the rest of the remainder, by cause.
    pub fn list_causes(&self) -> impl Iterator<Item = (Cause, Amount)> + use<> {
        ITEM_CAUSES.into_iter().zip(self.split_remainder().0).filter(|(_, amount)| *amount > Amount::ZERO)
    }

    /// Returns what only the given cause and the later ones of [`ITEM_CAUSES`] keep out of set-offs, or none does.
    pub(super) fn sum_parts_from(&self, cause: Cause) -> Amount {
        let (parts, clearable_amount) = self.split_remainder();
        clearable_amount + parts[cause as usize..].iter().copied().sum()
    }

    /// Returns the part of the remainder that each of [`ITEM_CAUSES`] takes, and the clearable rest.
    pub(super) fn split_remainder(&self) -> ([Amount; ITEM_CAUSES.len()], Amount) {
        const UNBOUNDED: Amount = Amount(i64::MAX);
        let (mut parts, mut rest) = ([Amount::ZERO; ITEM_CAUSES.len()], self.remainder);
        let has_flags = self.is_unapproved || self.is_immature;
        if self.limits.is_none() && self.shares.is_empty() && !has_flags && rest <= self.ceiling {
            return (parts, rest);
        }
        let (limits, held_amount) = (self.get_limits(), self.sum_shares(|_| true));
        let block_if = |is_blocked| if is_blocked { Amount::ZERO } else { UNBOUNDED };
        // Holds count after each bound, because the ledger cannot tell which part a bound is about.
        let bound_by = |bound: Option<Amount>| bound.unwrap_or(UNBOUNDED) - held_amount;
        for (part, cause) in parts.iter_mut().zip(ITEM_CAUSES) {
            let bound = match cause {
                Cause::Held => bound_by(Some(self.remainder)).min(block_if(self.is_unapproved)),
                Cause::Excluded => block_if(limits.exclusion.is_some()),
                Cause::Unconfirmed => block_if(limits.is_unconfirmed),
                Cause::Increase => bound_by(limits.approved).min(bound_by(Some(self.ceiling))),
                Cause::Capped => bound_by(limits.cap.map(|(amount, _)| amount)),
                Cause::NotPayable => bound_by(limits.payable).min(bound_by(Some(self.ceiling - limits.debited))),
                Cause::PendingCredit => rest - limits.pending,
                Cause::OutsideWindow => block_if(limits.is_outside_window),
                _ => block_if(self.is_immature),
            };
            *part = rest - bound.clamp(Amount::ZERO, rest);
            rest -= *part;
        }
        (parts, rest)
    }

    /// Returns the credit on an unconfirmed invoice. Other money may have paid that, so it may belong to another one.
    pub fn get_unconfirmed_credit(&self) -> Amount {
        let limits = self.get_limits();
        let is_late = limits.exclusion == Some(Exclusion::Late);
        // No source states a return.
        let is_unconfirmed = limits.is_unconfirmed && limits.exclusion != Some(Exclusion::Returned);
        if is_unconfirmed || is_late { (self.ceiling - self.remainder).max(Amount::ZERO) } else { Amount::ZERO }
    }

    /// Returns what the debtor's holds take from the account's other invoices. A disputed debt may have moved to a new
    /// number, and an announced transfer pays another invoice if this one is not owed.
    pub(super) fn get_excess_hold(&self) -> Amount {
        if self.shares.is_empty() {
            return Amount::ZERO;
        }
        let unheld = Self { shares: Vec::new(), is_unapproved: false, ..self.clone() };
        let announced_excess =
            self.sum_shares(|hold| hold.reason == HoldReason::Payment) - unheld.sum_parts_from(Cause::PendingCredit);
        (self.sum_shares(|hold| !hold.reason.is_of_creditor()) - self.remainder).max(announced_excess).max(Amount::ZERO)
    }

    /// Lowers the remainder by a payment or a set-off, and the bounds with it.
    pub(super) fn lower_remainder(&mut self, amount: Amount, is_set_off: bool) {
        let lower = |bound: Amount| (bound - amount).max(Amount::ZERO);
        self.remainder -= amount;
        if is_set_off {
            self.ceiling = lower(self.ceiling);
        }
        if let Some(limits) = &mut self.limits {
            limits.cap = limits.cap.map(|(cap, day)| (lower(cap), day));
            limits.approved = limits.approved.map(lower);
            limits.payable = limits.payable.map(|payable| if is_set_off { lower(payable) } else { payable });
        }
    }

    /// Counts a decrease by the source, which may be the money of an announcement.
    pub(super) fn count_decrease(&mut self, amount: Amount) {
        if self.shares.iter().any(|share| share.hold.reason == HoldReason::Payment) {
            self.change_limits(|limits| limits.unmatched_decrease += amount);
        }
    }
}
