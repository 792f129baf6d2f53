//! The checker's own bookkeeping of one trustline.

use sinbrook_protocol::ledger::{
    Document, DocumentBody, EntryRules, HoldReason, ReleaseTarget, SetOffTerms, Setting, Side, Sides, Terms,
};
use sinbrook_protocol::{Date, Time};

use super::items::{OpenItem, OpenItems, cancel_items};

/// Amounts in minor units. They are 128 bits wide, so no log can overflow them.
#[derive(Default)]
pub(super) struct Account {
    /// Everything that was ever added to each side's debt, less everything that was cancelled.
    gross_debts: Sides<i128>,
    /// The open reservations of each side's debt.
    reserved_amounts: Sides<i128>,
    terms: Sides<Terms>,
    set_off_terms: Sides<SetOffTerms>,
    /// By creditor.
    items: Sides<OpenItems>,
    /// The sequence number and the booking time of the current entry.
    sequence: u64,
    booked_at: Time,
    /// Whether the current entry has the rules of version 4, and whether it defers set-offs.
    is_version_4: bool,
    is_deferred: bool,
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

    /// Returns the debt of `debtor` that is neither held, reserved nor excluded by the set-off terms.
    pub fn get_free_debt(&self, debtor: Side) -> i128 {
        let excluded_amount = self.reserved_amounts[debtor] + self.items[debtor.get_opposite()].get_excluded_amount();
        if self.get_set_off_terms().is_enabled { self.get_debt(debtor) - excluded_amount } else { 0 }
    }

    fn get_set_off_terms(&self) -> SetOffTerms {
        let [first, second] = self.set_off_terms.0;
        SetOffTerms {
            is_enabled: first.is_enabled.min(second.is_enabled),
            after_due_date: first.after_due_date.max(second.after_due_date),
            delay_hours: first.delay_hours.max(second.delay_hours),
        }
    }

    pub fn start_entry(&mut self, booked_at: Time, rules: EntryRules) {
        (self.sequence, self.booked_at) = (self.sequence + 1, booked_at);
        self.is_version_4 = rules != EntryRules::Version3;
        self.is_deferred = rules == EntryRules::Version4 { is_set_off_deferred: true };
        self.items.0.iter_mut().for_each(|items| items.start_entry(booked_at, self.is_version_4));
    }

    /// Returns whether a bilateral set-off follows the entry.
    pub fn finish_entry(&mut self) -> bool {
        let needs_reserved_debt = Side::ALL.into_iter().any(|debtor| {
            let surplus =
                self.items[debtor.get_opposite()].sum_mature_amounts() - self.items[debtor].sum_mature_amounts();
            self.is_version_4 && self.reserved_amounts[debtor] > surplus.max(0)
        });
        let is_enabled = self.get_set_off_terms().is_enabled && !needs_reserved_debt;
        !self.is_deferred && cancel_items(&mut self.items, is_enabled)
    }

    pub fn update_maturities(&mut self) {
        let terms = self.get_set_off_terms();
        self.items.0.iter_mut().for_each(|items| items.set_terms(terms));
    }

    pub fn reserve(&mut self, debtor: Side, amount: i128) {
        self.reserved_amounts[debtor] += amount;
    }

    pub fn settle(&mut self, debtor: Side, amount: i128, is_committed: bool) {
        self.reserved_amounts[debtor] -= amount;
        if is_committed {
            self.gross_debts[debtor] -= amount;
            let rest = self.items[debtor.get_opposite()].pay_unheld_items(amount);
            self.items[debtor].add_credit(self.sequence, rest);
        }
    }

    pub fn apply_document(&mut self, issuer: Side, document: &Document) {
        let (peer, number, named) = (issuer.get_opposite(), document.number.as_str(), document.get_named_invoices());
        let amount = i128::from(document.get_amount().unwrap_or_default().0);
        match document.body {
            DocumentBody::Invoice { issue_date, due_date, .. } => {
                self.gross_debts[peer] += amount;
                let is_unapproved = !self.approve_invoice(peer, amount);
                let item = OpenItem { remainder: amount, booked_at: self.booked_at, is_unapproved, is_immature: false };
                let due_date = due_date.or(issue_date).or(Some(self.booked_at.get_date()));
                self.items[issuer].add_invoice(number, (due_date, self.sequence), item);
            }
            DocumentBody::CreditNote { .. } => self.apply_credit(issuer, amount, HoldReason::Dispute, named, None),
            DocumentBody::Payment { .. } | DocumentBody::DatedPayment { .. } => {
                let matched = self.items[issuer].match_announcement(number, amount, named);
                let announcement = document.get_announcement().or(matched.as_deref());
                self.apply_credit(issuer, amount, HoldReason::Payment, named, announcement);
            }
            DocumentBody::Transfer { .. } => {
                self.apply_credit(issuer, amount, HoldReason::Payment, named, document.get_announcement())
            }
            DocumentBody::Acknowledgement { ref announcement, .. } => {
                self.items[issuer].release_hold(announcement, HoldReason::Payment);
            }
            DocumentBody::Hold { reason, .. } => {
                self.items[reason.get_creditor(issuer)].add_hold(number, reason, amount, named)
            }
            DocumentBody::Release(ReleaseTarget::Hold) => {
                self.items[issuer].release_hold(number, HoldReason::Receivable);
                self.items[peer].release_hold(number, HoldReason::Dispute);
            }
            DocumentBody::Release(ReleaseTarget::Invoice) => self.items[peer].approve_invoice(number),
            _ => self.apply_settings(issuer, document.get_settings()),
        }
    }

    fn apply_settings(&mut self, issuer: Side, settings: Vec<Setting>) {
        let get_timing = |terms: SetOffTerms| (terms.after_due_date, terms.delay_hours);
        let earlier_timing = get_timing(self.get_set_off_terms());
        for setting in settings {
            match setting {
                Setting::GrantedLimit(limit) => self.terms[issuer].granted_limit = limit,
                Setting::AcceptedLimit(limit) => self.terms[issuer].accepted_limit = limit,
                Setting::DailyApprovalLimit(limit) => self.terms[issuer].daily_approval_limit = limit,
                Setting::SetOffEnabled(is_enabled) => self.set_off_terms[issuer].is_enabled = is_enabled,
                Setting::AfterDueDate(is_set) => self.set_off_terms[issuer].after_due_date = is_set,
                Setting::DelayHours(hours) => self.set_off_terms[issuer].delay_hours = hours,
                _ => {}
            }
        }
        if get_timing(self.get_set_off_terms()) != earlier_timing {
            self.update_maturities();
        }
    }

    fn apply_credit(
        &mut self,
        creditor: Side,
        amount: i128,
        reason: HoldReason,
        named: &[String],
        announcement: Option<&str>,
    ) {
        self.gross_debts[creditor.get_opposite()] -= amount;
        let rest = self.items[creditor].apply_credit(amount, reason, named, announcement);
        self.items[creditor.get_opposite()].add_credit(self.sequence, rest);
    }

    /// Counts an invoice against the daily approval limit of `debtor`. Returns whether it fits.
    fn approve_invoice(&mut self, debtor: Side, amount: i128) -> bool {
        let (terms, date) = (self.terms[debtor], self.booked_at.get_date());
        let (approval_date, approved_amount) = self.approvals[debtor];
        let approved_amount = amount + if approval_date == date { approved_amount } else { 0 };
        let is_approved = approved_amount <= terms.daily_approval_limit.unwrap_or(terms.accepted_limit).0.into();
        if is_approved {
            self.approvals[debtor] = (date, approved_amount);
        }
        is_approved
    }
}
