//! The checker's own bookkeeping of one trustline.

use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{
    Direction, Document, DocumentBody, DocumentKind, EntryRules, HoldReason, ReleaseTarget, Reserve, SetOffTerms,
    Setting, Side, Sides, Terms,
};
use sinbrook_protocol::{Date, Time};

use super::items::{OpenItem, OpenItems, apply_credits, set_off_items};
use super::lifts::Lifts;

/// Amounts in minor units. They are 128 bits wide, so no log can overflow them.
#[derive(Default)]
pub(super) struct Account {
    /// Everything that was ever added to each side's debt, less everything that was cancelled.
    gross_debts: Sides<i128>,
    /// What late commits and credits have added to each side's debt beyond its limit. It is not in the balance yet.
    excess_debts: Sides<i128>,
    pub lifts: Lifts,
    terms: Sides<Terms>,
    set_off_terms: Sides<SetOffTerms>,
    forbids_corrections: Sides<bool>,
    is_closed: Sides<bool>,
    /// By creditor.
    items: Sides<OpenItems>,
    /// The sequence number, the booking time and the rules of the current entry.
    sequence: u64,
    booked_at: Time,
    rules: Option<EntryRules>,
    /// The current entry has set opposite invoices off.
    has_set_off: bool,
    /// The last day on which each side was invoiced, and the sum that it approved on that day.
    approvals: Sides<(Date, i128)>,
}

/// What one end may reserve.
pub(super) struct Capacity {
    pub cancel: i128,
    pub restore: i128,
    /// The part of a cancel that takes back a provisional amount of that end which no debt covers any longer.
    uncovered: i128,
}

impl Account {
    pub fn get_debt(&self, debtor: Side) -> i128 {
        self.gross_debts[debtor] - self.gross_debts[debtor.get_opposite()]
    }

    /// Returns the most that `debtor` owes over all outcomes of the locked reservations and of all restores.
    pub fn get_exposure(&self, debtor: Side) -> i128 {
        self.get_debt(debtor) + self.lifts.sum_reserved(debtor, false) + self.lifts.sum_unlocked_restores(debtor)
    }

    pub fn get_limit(&self, debtor: Side) -> i128 {
        self.terms[debtor].accepted_limit.min(self.terms[debtor.get_opposite()].granted_limit).0.into()
    }

    /// Returns the open invoices of `debtor` that are neither held nor excluded by the set-off terms.
    fn sum_clearable(&self, debtor: Side) -> i128 {
        if self.get_set_off_terms().is_enabled { self.items[debtor.get_opposite()].sum_mature_amounts() } else { 0 }
    }

    /// Returns the part of [`Account::sum_clearable`] that no lift has taken.
    fn sum_unlifted(&self, debtor: Side) -> i128 {
        (self.sum_clearable(debtor) - self.lifts.sum_lifted(debtor)).max(0)
    }

    fn get_excess_debt(&self, debtor: Side) -> i128 {
        (self.excess_debts[debtor] - self.excess_debts[debtor.get_opposite()]).max(0)
    }

    fn is_version_7(&self) -> bool {
        self.rules >= Some(EntryRules::Version7)
    }

    fn is_version_11(&self) -> bool {
        self.rules >= Some(EntryRules::Version11)
    }

    /// Ends the time in which lifts may restore the provisional amount of `debtor`.
    fn advance_cut_off(&mut self, debtor: Side) {
        self.lifts.make_due(debtor);
        if self.is_version_11() {
            self.lifts.make_reserved_parts_due(debtor);
        }
    }

    fn allows_corrections(&self) -> bool {
        self.is_version_7() && self.forbids_corrections.0 == [false; 2]
    }

    /// Returns what `upstream` may reserve at the booking time of the current entry.
    pub fn get_capacity(&self, upstream: Side) -> Capacity {
        let (downstream, exposure) =
            (upstream.get_opposite(), self.get_debt(upstream) + self.lifts.sum_reserved(upstream, false));
        if !self.get_set_off_terms().is_enabled {
            return Capacity { cancel: 0, restore: 0, uncovered: 0 };
        } else if !self.is_version_7() {
            let cancel = (-exposure - self.items[upstream].get_excluded_amount()).max(0);
            return Capacity { cancel, restore: 0, uncovered: 0 };
        }
        let can_restore = self.allows_corrections() && self.is_closed.0 == [false; 2];
        let restorable = if can_restore { self.lifts.sum_unreserved(upstream, Some(self.booked_at)) } else { 0 };
        let unreserved = self.lifts.sum_unreserved(upstream, None);
        let uncovered = (unreserved - self.sum_clearable(upstream)).clamp(0, restorable);
        let room = self.get_limit(upstream) - exposure - self.lifts.sum_reserved(upstream, true);
        // If a reservation of the debtor's credit aborts, that credit pays invoices.
        let reserved = self.lifts.sum_lifted(upstream) - self.lifts.sum_provisional(upstream);
        let reserved_credit = if self.is_version_11() { self.items[downstream].sum_credits().min(reserved) } else { 0 };
        let net_clearable = (self.sum_unlifted(downstream) - reserved_credit - self.sum_unlifted(upstream)).max(0);
        let cancel = (net_clearable + uncovered).min(-exposure - self.get_excess_debt(upstream)).min(room).max(0);
        let net_provisional = unreserved - self.lifts.sum_lifted(downstream);
        let restore = (net_provisional.min(room) - cancel).clamp(0, restorable - uncovered.min(cancel));
        Capacity { cancel, restore, uncovered }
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
        let is_reset = booked_at < self.booked_at;
        (self.sequence, self.booked_at, self.rules, self.has_set_off) =
            (self.sequence + 1, booked_at, Some(rules), false);
        self.items.0.iter_mut().for_each(|items| items.start_entry(booked_at, rules));
        if is_reset {
            Side::ALL.into_iter().for_each(|debtor| self.lifts.make_due(debtor));
            self.update_maturities();
        }
    }

    /// Returns whether the entry has made a bilateral set-off. Before version 7, one follows every entry.
    pub fn finish_entry(&mut self) -> bool {
        if self.rules == Some(EntryRules::Version4 { is_set_off_deferred: true }) {
            return false;
        }
        let needs_reserved_debt = Side::ALL.into_iter().any(|debtor| {
            let surplus = self.sum_clearable(debtor) - self.sum_clearable(debtor.get_opposite());
            self.rules != Some(EntryRules::Version3) && self.lifts.sum_lifted(debtor) > surplus.max(0)
        });
        self.apply_credits();
        let is_due = !self.is_version_7() && self.get_set_off_terms().is_enabled && !needs_reserved_debt;
        self.has_set_off || (is_due && set_off_items(&mut self.items, i128::MAX, u64::MAX))
    }

    fn apply_credits(&mut self) {
        let get_lifted = |side: Side| if self.is_version_11() { self.lifts.sum_lifted(side.get_opposite()) } else { 0 };
        let lifted_amounts = Sides(Side::ALL.map(get_lifted));
        apply_credits(&mut self.items, lifted_amounts);
    }

    /// Applies a `SetOff` entry.
    pub fn apply_set_off(&mut self, through_sequence: u64) {
        self.finalize_due_amount();
        self.update_maturities();
        self.admit_excess_debt();
        self.apply_credits();
        let amount = self.sum_unlifted(Side::Sequencer).min(self.sum_unlifted(Side::Follower));
        self.has_set_off = set_off_items(&mut self.items, amount, through_sequence);
    }

    /// Finalizes what is past its cut-off, in one direction.
    fn finalize_due_amount(&mut self) {
        for debtor in Side::ALL {
            if self.finalize_amount(debtor) > 0 {
                return;
            }
        }
    }

    fn finalize_amount(&mut self, debtor: Side) -> i128 {
        if !self.allows_corrections() {
            self.advance_cut_off(debtor);
        }
        let amount = self.lifts.take_due(debtor, self.booked_at);
        self.pay_invoices(debtor, amount);
        amount
    }

    fn pay_invoices(&mut self, debtor: Side, amount: i128) {
        let rest = self.items[debtor.get_opposite()].apply_set_off(amount);
        self.items[debtor].add_credit(self.sequence, rest);
    }

    fn admit_excess_debt(&mut self) {
        for debtor in Side::ALL {
            let unlocked_cancels = self.lifts.sum_reserved(debtor, true) - self.lifts.sum_unlocked_restores(debtor);
            let exposure = self.get_exposure(debtor) + if self.is_version_11() { unlocked_cancels } else { 0 };
            let amount = self.get_excess_debt(debtor).min(self.get_limit(debtor) - exposure).max(0);
            self.excess_debts[debtor] -= amount;
            self.gross_debts[debtor] += amount;
        }
    }

    pub fn update_maturities(&mut self) {
        let terms = self.get_set_off_terms();
        self.items.0.iter_mut().for_each(|items| items.set_terms(terms));
    }

    /// Opens a reservation of `upstream`. Returns whether its lift had none.
    pub fn reserve(&mut self, upstream: Side, reserve: &Reserve) -> bool {
        let (amount, is_restore) = (i128::from(reserve.amount.0), reserve.direction == Direction::Restore);
        let restored_amount = if is_restore { amount } else { amount.min(self.get_capacity(upstream).uncovered) };
        self.lifts.reserve(upstream, reserve, restored_amount, self.booked_at)
    }

    /// Ends the reservation of `lift_id`, if it has one. Returns the provisional amount that its commit takes back.
    pub fn settle(&mut self, lift_id: LiftId, is_committed: bool) -> Option<i128> {
        let lift = self.lifts.settle(lift_id, is_committed)?;
        if !is_committed {
            return Some(0);
        } else if lift.is_unlocked {
            self.excess_debts[lift.upstream] += lift.amount;
            self.admit_excess_debt();
        } else {
            self.gross_debts[lift.upstream] += lift.amount;
        }
        let (debtor, cancelled_amount) = (lift.upstream.get_opposite(), lift.amount - lift.get_restored_amount());
        match self.allows_corrections() {
            true => self.lifts.add_provisional(debtor, cancelled_amount, self.booked_at),
            false => self.pay_invoices(debtor, cancelled_amount),
        }
        Some(lift.get_restored_amount())
    }

    pub fn apply_document(&mut self, issuer: Side, document: &Document) {
        let (peer, number, named) = (issuer.get_opposite(), document.number.as_str(), document.get_named_invoices());
        let amount = i128::from(document.get_amount().unwrap_or_default().0);
        match document.body {
            DocumentBody::Invoice { issue_date, due_date, .. } => {
                let credit = if self.is_version_11() { self.get_excess_debt(issuer).min(amount) } else { 0 };
                self.gross_debts[peer] += amount - credit;
                if credit > 0 {
                    self.excess_debts[peer] += credit;
                    self.admit_excess_debt();
                }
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
                if reason == HoldReason::Payment || !self.allows_corrections() {
                    let debtor = reason.get_creditor(issuer).get_opposite();
                    self.advance_cut_off(debtor);
                    self.finalize_amount(debtor);
                }
                self.items[reason.get_creditor(issuer)].add_hold(number, reason, amount, named)
            }
            DocumentBody::Release(ReleaseTarget::Hold) => {
                self.items[issuer].release_hold(number, HoldReason::Receivable);
                self.items[peer].release_hold(number, HoldReason::Dispute);
            }
            DocumentBody::Release(ReleaseTarget::Invoice) => self.items[peer].approve_invoice(number),
            DocumentBody::Finalize => {
                Side::ALL.into_iter().for_each(|debtor| self.advance_cut_off(debtor));
                self.finalize_due_amount();
            }
            DocumentBody::BankDetails(_) => {}
            DocumentBody::Close => self.is_closed[issuer] = true,
            _ if matches!(document.get_kind(), DocumentKind::Open | DocumentKind::Limit) => {
                self.apply_settings(issuer, document.get_settings());
            }
            // [`ImportAudit`](super::imports::ImportAudit) has the amounts of a log with other documents.
            _ => {}
        }
        let (kind, is_version_11) = (document.get_kind(), self.is_version_11());
        if kind == DocumentKind::Payment || (kind == DocumentKind::CreditNote && !is_version_11) {
            self.items[issuer].cut_old_announcements(document.get_date(), is_version_11);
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
                Setting::Corrections(is_allowed) => self.forbids_corrections[issuer] = !is_allowed,
                Setting::Open => self.is_closed[issuer] = false,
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
        if self.is_version_11() {
            self.excess_debts[creditor] += amount;
            self.admit_excess_debt();
        } else {
            self.gross_debts[creditor] += amount;
        }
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
