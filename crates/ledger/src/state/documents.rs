//! The rules for each kind of document. Each checks everything before it changes anything.

use super::{Applied, Rejection, TrustlineState};
use crate::items::{Allocator, CreditTarget, HoldId, HoldPlan, ItemId, SavedInvoice, Total};
use crate::{
    Amount, Document, DocumentBody, DocumentKey, DocumentKind, Entry, EntryRules, Exclusion, History, HoldReason,
    Profile, ReleaseTarget, SetOffTerms, Setting, Side,
};

/// A change of when invoices mature sorts all open invoices again, so a peer must not repeat it at will.
const MAX_DAILY_TIMING_CHANGES: u8 = 20;

/// The application of one document to a state.
pub(super) struct DocumentRules<'a> {
    pub state: &'a mut TrustlineState,
    pub history: &'a mut dyn History,
    pub issuer: Side,
    pub document: &'a Document,
    pub entry: &'a Entry,
}

impl DocumentRules<'_> {
    pub fn apply_document(&mut self) -> Result<Applied, Rejection> {
        let (mut applied, issuer, document) = (Applied::default(), self.issuer, self.document);
        document.validate()?;
        if let Some(earlier) = self.history.find_document(&document.get_key(issuer)) {
            return Err(if earlier.document == *document { Rejection::Duplicate } else { Rejection::Conflict });
        }
        self.check_scan_quota()?;
        match document.body {
            DocumentBody::Invoice { .. } | DocumentBody::ImportedInvoice { .. } => {
                applied.is_held = self.apply_invoice()?
            }
            DocumentBody::Open { .. } | DocumentBody::Limit(_) | DocumentBody::Amend(_) => self.apply_settings()?,
            DocumentBody::CreditNote { amount, .. } => self.apply_credit(amount, Self::apply_credit_note)?,
            DocumentBody::Payment { amount, .. }
            | DocumentBody::DatedPayment { amount, .. }
            | DocumentBody::Transfer { amount, .. } => self.apply_credit(amount, Self::apply_payment)?,
            DocumentBody::BankPayment { amount, .. } => self.apply_credit(amount, Self::apply_bank_payment)?,
            DocumentBody::Acknowledgement { ref payment, .. } => self.apply_acknowledgement(payment)?,
            DocumentBody::Hold { amount, reason, .. } => self.apply_hold(amount, reason)?,
            DocumentBody::Release(ReleaseTarget::Hold) => self.apply_release()?,
            DocumentBody::Release(ReleaseTarget::Invoice) => self.apply_approval()?,
            DocumentBody::Close => self.state.parties[issuer].is_open = false,
            DocumentBody::Source { source, posted_through } => self.apply_source(source, posted_through)?,
            DocumentBody::Statement(ref part) => self.apply_statement(part)?,
            DocumentBody::PendingCredit(ref credit) => self.apply_pending_credit(credit)?,
            DocumentBody::Dismissal => self.apply_dismissal()?,
            DocumentBody::PostedThrough { day, first_day } => self.apply_posted_day(day, first_day)?,
            DocumentBody::Cap { list, ref invoice, open, day } => self.apply_cap(list, invoice, open, day)?,
            DocumentBody::Exclude { ref invoice, exclusion } => self.apply_exclusion(invoice, exclusion)?,
            DocumentBody::Correction { ref invoice, total, issue_date, due_date } => {
                self.apply_correction(invoice, total, issue_date, due_date)?
            }
            DocumentBody::ApproveIncrease { ref invoice, amount } => {
                self.apply_limits(issuer.get_opposite(), invoice, |limits| {
                    (limits.approved, limits.debited) = (Some(amount), Amount::ZERO)
                })?;
            }
            DocumentBody::BankDetails(_) => {}
            DocumentBody::ConfirmDate { wrong_time, .. } => {
                self.state.apply_date_confirmation(self.entry, (&document.number, wrong_time), self.history)?
            }
            DocumentBody::Finalize => self.state.finalize_early(self.entry, self.history),
        }
        Ok(applied)
    }

    /// Refuses a document that may read all rows of an account, once its issuer's entries have read too many today.
    fn check_scan_quota(&self) -> Result<(), Rejection> {
        let may_scan = match &self.document.body {
            DocumentBody::Amend(settings) => settings.iter().any(|setting| matches!(setting, Setting::PaymentRun(_))),
            DocumentBody::Statement(part) => part.part_index == 0,
            DocumentBody::Cap { .. } => self.entry.rules < EntryRules::Version11,
            body => matches!(body, DocumentBody::Source { .. } | DocumentBody::PostedThrough { .. }),
        };
        if may_scan && self.state.parties[self.issuer].is_scan_quota_used(self.entry.booked_at.get_date()) {
            return Err(Rejection::Invalid("this firm's statements have read too many rows on this UTC day".into()));
        }
        Ok(())
    }

    fn apply_settings(&mut self) -> Result<(), Rejection> {
        let mut party = self.state.parties[self.issuer].clone();
        self.document.get_settings().into_iter().for_each(|setting| party.apply_setting(setting, self.entry.booked_at));
        if party.is_open || party.profile != Profile::default() {
            self.check_profile(&party.profile)?;
        }
        let old_terms = self.state.get_set_off_terms();
        let terms = party.set_off.intersect_terms(self.state.parties[self.issuer.get_opposite()].set_off);
        if (SetOffTerms { is_enabled: old_terms.is_enabled, ..terms }) != old_terms {
            if party.count_timing_change(self.entry.booked_at.get_date()) > MAX_DAILY_TIMING_CHANGES {
                return Err(Rejection::Invalid(format!(
                    "after_due_date and delay_hours can change at most {MAX_DAILY_TIMING_CHANGES} times per UTC day"
                )));
            }
            self.get_allocator().change_terms(terms);
        }
        let (issuer, number) = (self.issuer, &self.document.number);
        self.get_allocator().add_old_verdicts(issuer, number);
        let (creditor, has_payment_run) = (self.issuer.get_opposite(), party.has_payment_run);
        if std::mem::replace(&mut self.state.parties[self.issuer], party).has_payment_run != has_payment_run {
            let mut allocator = self.get_allocator();
            allocator.items.get_account_mut(creditor).has_payment_run = has_payment_run;
            allocator.review_account(creditor);
        }
        Ok(())
    }

    fn check_profile(&self, profile: &Profile) -> Result<(), Rejection> {
        if profile.name.is_empty() || profile.currency.is_empty() {
            return Err(Rejection::Invalid("a profile needs a name and a currency".into()));
        }
        // No amount is booked before both sides have opened, so the first side may still correct its currency.
        let is_peer_new = self.state.parties[self.issuer.get_opposite()].profile.currency.is_empty();
        if is_peer_new && self.entry.rules >= EntryRules::Version11 {
            return Ok(());
        }
        let mut currencies = self.state.parties.0.iter().map(|party| &party.profile.currency);
        match currencies.find(|currency| !currency.is_empty() && **currency != profile.currency) {
            Some(currency) => Err(Rejection::Invalid(format!(
                "currency {} differs from the trustline's currency {currency}",
                profile.currency
            ))),
            None => Ok(()),
        }
    }

    /// Returns whether the invoice is held until approved.
    fn apply_invoice(&mut self) -> Result<bool, Rejection> {
        let (debtor, booked_at, number) = (self.issuer.get_opposite(), self.entry.booked_at, &self.document.number);
        let saved = SavedInvoice::from_document(self.state.head.entry_count + 1, booked_at, self.document);
        let question = self.find_recorded_credit(true);
        let is_return = question.is_some() && self.entry.rules >= EntryRules::Version11;
        // A refund of the account's credit settles a closed trustline.
        let credit = self.state.items.credit[self.issuer].get_amount();
        let is_allowed = |saved: &SavedInvoice| self.state.is_open() || (is_return && saved.amount <= credit);
        let Some(saved) = saved.filter(is_allowed) else { return Err(Rejection::NotOpen) };
        let mut invoice = self.build_invoice(saved, question.is_some())?;
        if is_return || matches!(self.document.body, DocumentBody::ImportedInvoice { is_listed: true, .. }) {
            self.state.add_stated_debt(debtor, saved.amount)?;
        } else {
            self.state.add_invoiced_debt(debtor, saved.amount)?;
        }
        if is_return {
            invoice.change_limits(|limits| limits.exclusion = limits.exclusion.map(|_| Exclusion::Returned));
        }
        let is_unapproved = self.state.parties[debtor].approve_or_hold(saved.amount, booked_at.get_date());
        if is_unapproved {
            self.add_version_1_hold(debtor, saved.amount);
        }
        invoice.is_unapproved = is_unapproved;
        let document = self.document;
        let mut allocator = self.get_allocator();
        if let DocumentBody::ImportedInvoice { is_listed, .. } = document.body {
            allocator.apply_old_verdict(&mut invoice, number, is_listed);
        }
        question.iter().for_each(|question| allocator.end_record(question));
        allocator.add_invoice(invoice, number);
        Ok(is_unapproved)
    }

    /// Books a payment or a credit note with `apply`, and ends the pending credit or question that it records.
    fn apply_credit(
        &mut self,
        amount: Amount,
        apply: fn(&mut Self, Amount) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        // It would pass the invoices that wait for the opening.
        if self.entry.rules >= EntryRules::Version11 && !self.state.parties[self.issuer.get_opposite()].has_opened() {
            return Err(Rejection::NotOpen);
        }
        let recorded = self.find_recorded_credit(false);
        self.check_credit_route(recorded.as_ref().is_some_and(|record| record.is_question))?;
        apply(self, amount)?;
        recorded.iter().for_each(|record| self.get_allocator().end_record(record));
        let today = self.entry.booked_at.get_date();
        let date = self.document.get_date().map_or(today, |date| date.min(today));
        let last_date = &mut self.state.items.last_credit_dates[self.issuer];
        *last_date = Some(date).max(*last_date);
        // A credit note shows nothing about the days whose payments are entered.
        let attested_date = match self.entry.rules {
            EntryRules::Version11 => Some(date).filter(|_| self.document.get_kind() == DocumentKind::Payment),
            rules => last_date.filter(|_| rules >= EntryRules::Version8),
        };
        let creditor = self.issuer;
        attested_date.into_iter().for_each(|date| self.get_allocator().end_old_reports(creditor, date));
        if self.entry.rules >= EntryRules::Version11 && attested_date.is_some() {
            let has_value_date = self.document.get_date().is_some();
            self.get_allocator().add_entered_payment(creditor, amount, date, has_value_date);
        }
        Ok(())
    }

    fn apply_credit_note(&mut self, amount: Amount) -> Result<(), Rejection> {
        let (issuer, named) = (self.issuer, self.document.get_named_invoices().first());
        let invoice =
            named.map(|number| find_invoice(self.history, issuer, number)).transpose()?.map(|(invoice, _)| invoice);
        if let Some((number, invoice)) = named.zip(invoice).filter(|_| !self.state.has_version_1_rules()) {
            let allocator = self.get_allocator();
            let uncredited_amount =
                allocator.get_corrected(issuer, invoice).amount - allocator.get_credited_amount(issuer, invoice.id);
            if amount > uncredited_amount {
                return Err(Rejection::Invalid(format!(
                    "amount {amount} exceeds the {} of invoice {number:?} that is not credited yet; a credit note that \
                     names no invoice may be larger",
                    uncredited_amount.max(Amount::ZERO)
                )));
            }
        }
        self.state.add_credited_debt(issuer, amount)?;
        let invoices: Vec<_> = invoice.iter().map(|invoice| invoice.id).collect();
        let (date, mut allocator) = (self.document.get_date(), self.get_allocator());
        invoices.iter().for_each(|&id| allocator.add_credited_amount(issuer, id, amount));
        let target = CreditTarget { invoices, announcement: None, reason: HoldReason::Dispute, date };
        allocator.apply_credit(issuer, amount, &target);
        Ok(())
    }

    fn apply_payment(&mut self, amount: Amount) -> Result<(), Rejection> {
        let issuer = self.issuer;
        let invoices = self.find_named_invoices(issuer)?;
        // An ended announcement suggests a duplicate. If the payment records a pending credit, its issuer drops that name.
        // Earlier versions ignore it, unless the key of its release is taken: no store could index such an entry.
        let release_key = self.document.get_implied_release_key(issuer);
        let is_ignored = self.entry.rules < EntryRules::Version11
            && release_key.is_some_and(|key| self.history.find_document(&key).is_none());
        let announced = match self.find_open_announcement() {
            Err(_) if is_ignored && self.find_recorded_credit(false).is_some() => None,
            result => result?,
        };
        self.state.add_credited_debt(issuer, amount)?;
        let announcement = match announced {
            Some((hold, announced_amount)) => {
                self.add_version_1_hold(hold.issuer, -announced_amount);
                Some(hold)
            }
            None if self.state.has_version_1_rules() || matches!(self.document.body, DocumentBody::Transfer { .. }) => {
                None
            }
            None => self.match_announcement(amount, &invoices),
        };
        let target =
            CreditTarget { invoices, announcement, reason: HoldReason::Payment, date: self.document.get_date() };
        self.get_allocator().apply_credit(issuer, amount, &target);
        Ok(())
    }

    fn apply_bank_payment(&mut self, amount: Amount) -> Result<(), Rejection> {
        let (issuer, numbers) = (self.issuer, self.document.get_named_invoices());
        let invoices =
            numbers.iter().filter_map(|number| Some(find_invoice(self.history, issuer, number).ok()?.0.id)).collect();
        let announcement = self.find_open_announcement().ok().flatten().map(|(hold, _)| hold);
        match self.entry.rules >= EntryRules::Version11 {
            true => self.state.add_stated_debt(issuer, amount)?,
            false => self.state.add_debt_within_limit(issuer, Total(amount.0.into())),
        }
        let target =
            CreditTarget { invoices, announcement, reason: HoldReason::Payment, date: self.document.get_date() };
        self.get_allocator().apply_credit(issuer, amount, &target);
        Ok(())
    }

    /// Returns the announcement that a payment of version 2 ends without naming it: one with its number or amount.
    fn match_announcement(&mut self, amount: Amount, invoices: &[ItemId]) -> Option<HoldId> {
        let creditor = self.issuer;
        let numbered = find_hold(self.history, creditor.get_opposite(), &self.document.number).map(|(hold, _)| hold);
        let mut allocator = self.get_allocator();
        numbered
            .filter(|&hold| hold.reason == HoldReason::Payment && allocator.get_hold_amount(hold) > Amount::ZERO)
            .or_else(|| allocator.match_announcement(creditor, amount, invoices))
    }

    fn apply_acknowledgement(&mut self, payment: &str) -> Result<(), Rejection> {
        let key = DocumentKey { issuer: self.issuer, kind: DocumentKind::Payment, number: payment.into() };
        if self.history.find_document(&key).is_none() {
            return Err(Rejection::Invalid(format!("payment {payment:?} is not on this trustline")));
        }
        if let Some((hold, _)) = self.find_open_announcement()? {
            self.get_allocator().acknowledge_announcement(hold);
        }
        Ok(())
    }

    /// Returns the announcement that the document names, with its original amount. It fails unless that is open.
    fn find_open_announcement(&mut self) -> Result<Option<(HoldId, Amount)>, Rejection> {
        let Some(number) = self.document.get_announcement() else { return Ok(None) };
        let key =
            DocumentKey { issuer: self.issuer.get_opposite(), kind: DocumentKind::Release, number: number.into() };
        let announced =
            find_hold(self.history, key.issuer, &key.number).filter(|(hold, _)| hold.reason == HoldReason::Payment);
        let cause = match (announced, self.history.find_document(&key).map(|record| record.document)) {
            (None, _) => "is not on this trustline".into(),
            (Some((hold, _)), None) if self.is_open(hold) => return Ok(announced),
            (_, None) => "has ended, because its invoices are paid or credited".into(),
            (_, Some(Document { body: DocumentBody::Release(_), .. })) => {
                "was released by the payer; if the money has arrived, record it as unannounced".into()
            }
            (
                _,
                Some(
                    Document { body: DocumentBody::Acknowledgement { payment: number, .. }, .. }
                    | Document { number, .. },
                ),
            ) => {
                format!("has ended, because payment {number:?} records its money")
            }
        };
        Err(Rejection::Invalid(format!("announcement {:?} {cause}", key.number)))
    }

    pub(super) fn add_hold(&mut self, amount: Amount, reason: HoldReason) -> Result<(), Rejection> {
        let hold = HoldId { sequence: self.state.head.entry_count + 1, issuer: self.issuer, reason };
        let release_key = DocumentKey { kind: DocumentKind::Release, ..self.document.get_key(self.issuer) };
        if self.entry.rules >= EntryRules::Version11 && self.history.find_document(&release_key).is_some() {
            let message =
                format!("number {:?} is that of a release, so nothing could end the hold", release_key.number);
            return Err(Rejection::Invalid(message));
        }
        let invoices = self.find_named_invoices(hold.get_creditor())?;
        let plan = self.get_allocator().plan_hold(hold, amount, &invoices);
        match self.state.version_1_holds {
            Some(held_amounts) if held_amounts[self.issuer] + amount > Amount::MAX => {
                return Err(Rejection::Invalid(format!("the held amounts would exceed {}", Amount::MAX)));
            }
            Some(_) => self.add_version_1_hold(self.issuer, amount),
            None => self.check_hold(hold, amount, &plan)?,
        }
        let number = &self.document.number;
        let mut allocator = self.get_allocator();
        allocator.add_hold(hold, number, plan);
        if reason == HoldReason::Payment {
            allocator.spread_announcement(hold, amount, &invoices);
        }
        Ok(())
    }

    /// A dispute covers what is left of its invoices. An announcement must be covered in full, or its issuer would pay
    /// what a set-off has paid.
    fn check_hold(&self, hold: HoldId, amount: Amount, plan: &HoldPlan) -> Result<(), Rejection> {
        let is_announcement = hold.reason == HoldReason::Payment;
        let causes = if is_announcement {
            "paid, set off, announced, disputed or not approved"
        } else {
            "paid, set off or held by this firm"
        };
        let is_refused = if is_announcement { plan.amount < amount } else { plan.amount == Amount::ZERO };
        let debtor = hold.get_creditor().get_opposite();
        Err(match plan.exhausted_index.map(|index| &self.document.get_named_invoices()[index]) {
            _ if plan.is_too_long => Rejection::Invalid(format!("amount {amount} covers too many invoices; name them")),
            Some(number) if is_refused || is_announcement => {
                Rejection::Invalid(format!("nothing is left to hold of invoice {number:?}: it is {causes}"))
            }
            _ if is_refused => Rejection::Invalid(format!(
                "amount {amount} exceeds the {} that is owed and not held: the rest is {causes}",
                plan.amount
            )),
            _ if self.entry.rules < EntryRules::Version7 && self.needs_reserved_debt(debtor, plan) => {
                Rejection::Blocked
            }
            _ => return Ok(()),
        })
    }

    /// Up to version 6: returns whether the open reservations of the debt of `debtor` may pay a part of `plan`. They pay immature
    /// invoices last, which counts from version 4 on.
    fn needs_reserved_debt(&self, debtor: Side, plan: &HoldPlan) -> bool {
        let reserved_amount = self.state.get_reserved_amount(debtor);
        let spare_amount = self.state.get_debt(debtor) - self.state.get_held_amount(debtor) - reserved_amount;
        let mature_amount =
            plan.get_excluded_amount(|item| !item.is_immature || self.entry.rules == EntryRules::Version3);
        reserved_amount > Amount::ZERO
            && (mature_amount > self.state.get_version_6_liftable_amount(debtor)
                || plan.get_excluded_amount(|_| true) > spare_amount.max(Amount::ZERO))
    }

    fn apply_release(&mut self) -> Result<(), Rejection> {
        let number = &self.document.number;
        let (hold, amount) = find_hold(self.history, self.issuer, number)
            .ok_or_else(|| Rejection::Invalid(format!("number {number:?} names no hold of this firm")))?;
        if !self.is_open(hold) {
            return Err(Rejection::NoEffect);
        }
        self.add_version_1_hold(self.issuer, -amount);
        self.get_allocator().release_hold(hold);
        Ok(())
    }

    fn apply_approval(&mut self) -> Result<(), Rejection> {
        let (creditor, number) = (self.issuer.get_opposite(), &self.document.number);
        let (invoice, is_held) = find_invoice(self.history, creditor, number)?;
        if !is_held {
            return Err(Rejection::Invalid(format!("number {number:?} names no invoice that awaits approval")));
        }
        match self.get_allocator().find_item(creditor, invoice.id) {
            Some(item) => self.get_allocator().approve_invoice(item),
            None if self.state.has_version_1_rules() => {}
            None => return Err(Rejection::NoEffect),
        }
        self.add_version_1_hold(self.issuer, -invoice.amount);
        Ok(())
    }

    /// Returns whether a hold without a release is open. Under version 1 rules it outlives its invoices.
    fn is_open(&mut self, hold: HoldId) -> bool {
        self.state.has_version_1_rules() || self.get_allocator().get_hold_amount(hold) > Amount::ZERO
    }

    fn add_version_1_hold(&mut self, debtor: Side, amount: Amount) {
        if let Some(held_amounts) = &mut self.state.version_1_holds {
            held_amounts[debtor] = (held_amounts[debtor] + amount).min(Amount(i64::MAX / 4));
        }
    }

    pub fn get_allocator(&mut self) -> Allocator<'_> {
        self.state.get_allocator(self.entry, self.history)
    }

    fn find_named_invoices(&mut self, issuer: Side) -> Result<Vec<ItemId>, Rejection> {
        self.document
            .get_named_invoices()
            .iter()
            .map(|number| Ok(find_invoice(self.history, issuer, number)?.0.id))
            .collect()
    }
}

/// Returns the invoice of `issuer` with `number`, open or not, and whether it exceeded the daily approval limit.
pub(super) fn find_invoice(
    history: &mut dyn History,
    issuer: Side,
    number: &str,
) -> Result<(SavedInvoice, bool), Rejection> {
    let record = history.find_document(&DocumentKey { issuer, kind: DocumentKind::Invoice, number: number.into() });
    record
        .and_then(|record| {
            Some((SavedInvoice::from_document(record.sequence, record.booked_at, &record.document)?, record.is_held))
        })
        .ok_or_else(|| Rejection::Invalid(format!("invoice {number:?} is not on this trustline")))
}

/// Returns the hold of `issuer` with `number`, open or not, and its original amount.
pub(super) fn find_hold(history: &mut dyn History, issuer: Side, number: &str) -> Option<(HoldId, Amount)> {
    let record = history.find_document(&DocumentKey { issuer, kind: DocumentKind::Hold, number: number.into() })?;
    let DocumentBody::Hold { amount, reason, .. } = record.document.body else { return None };
    Some((HoldId { sequence: record.sequence, issuer, reason }, amount))
}
