//! The checker's own bookkeeping of one trustline.

use std::collections::HashMap;

use sinbrook_protocol::Date;
use sinbrook_protocol::trustline::{Document, DocumentBody, ReleaseTarget, Side, Sides, Terms};

/// Amounts in minor units. They are 128 bits wide, so no log can overflow them.
#[derive(Default)]
pub(super) struct Account {
    /// Everything that was ever added to each side's debt, less everything that was cancelled.
    gross_debts: Sides<i128>,
    /// The open reservations of each side's debt.
    reserved_amounts: Sides<i128>,
    terms: Sides<Terms>,
    /// Each side's open holds, by whether the hold is automatic and by number.
    holds: Sides<HashMap<(bool, String), i128>>,
    /// The last day on which each side was invoiced, and the sum that it approved on that day.
    approvals: Sides<(Date, i128)>,
}

impl Account {
    pub fn get_debt(&self, debtor: Side) -> i128 {
        self.gross_debts[debtor] - self.gross_debts[debtor.get_opposite()]
    }

    /// Returns the most that `debtor` owes over all outcomes of the open reservations.
    pub fn get_exposure(&self, debtor: Side) -> i128 {
        self.get_debt(debtor) + self.reserved_amounts[debtor.get_opposite()]
    }

    pub fn get_limit(&self, debtor: Side) -> i128 {
        self.terms[debtor].accepted_limit.min(self.terms[debtor.get_opposite()].granted_limit).0.into()
    }

    /// Returns the debt of `debtor` that is neither held nor reserved.
    pub fn get_free_debt(&self, debtor: Side) -> i128 {
        self.get_debt(debtor) - self.reserved_amounts[debtor] - self.holds[debtor].values().sum::<i128>()
    }

    pub fn reserve(&mut self, debtor: Side, amount: i128) {
        self.reserved_amounts[debtor] += amount;
    }

    pub fn settle(&mut self, debtor: Side, amount: i128, is_committed: bool) {
        self.reserved_amounts[debtor] -= amount;
        if is_committed {
            self.gross_debts[debtor] -= amount;
        }
    }

    pub fn apply_document(&mut self, issuer: Side, document: &Document, date: Date) {
        let peer = issuer.get_opposite();
        match &document.body {
            DocumentBody::Open { terms, .. } | DocumentBody::Limit(terms) => self.terms[issuer] = *terms,
            DocumentBody::Invoice { amount, .. } => self.add_invoice(peer, &document.number, amount.0.into(), date),
            DocumentBody::CreditNote { amount, .. } => self.gross_debts[peer] -= i128::from(amount.0),
            DocumentBody::Payment { amount, announcement, .. } => {
                self.gross_debts[peer] -= i128::from(amount.0);
                if let Some(number) = announcement {
                    self.holds[peer].remove(&(false, number.clone()));
                }
            }
            DocumentBody::Hold { amount, .. } => {
                self.holds[issuer].insert((false, document.number.clone()), amount.0.into());
            }
            DocumentBody::Release(target) => {
                self.holds[issuer].remove(&(*target == ReleaseTarget::Invoice, document.number.clone()));
            }
            DocumentBody::Close => {}
        }
    }

    fn add_invoice(&mut self, debtor: Side, number: &str, amount: i128, date: Date) {
        self.gross_debts[debtor] += amount;
        let terms = self.terms[debtor];
        let (approval_date, approved_amount) = self.approvals[debtor];
        let approved_amount = if approval_date == date { approved_amount } else { 0 };
        if approved_amount + amount <= terms.daily_approval_limit.unwrap_or(terms.accepted_limit).0.into() {
            self.approvals[debtor] = (date, approved_amount + amount);
        } else {
            self.holds[debtor].insert((true, number.into()), amount);
        }
    }
}
