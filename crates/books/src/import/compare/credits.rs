//! Compares the credit that belongs to no invoice: overpayments, and payments and credit notes that name none.
//!
//! The node applies such credit to the oldest invoice at once, and an accounting program to any, or not at all. So only
//! the two totals can be compared. What the files have in excess is held, and what the node has explains lower amounts.

use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::attribution::{Claim, CreditKey};
use super::comparison::{Comparison, KnownInvoice};
use super::recorded_receipts::MatchedReceipts;
use super::report::ImportedItem;
use crate::calendar::to_civil_date;
use crate::import::holds::HoldTarget;
use crate::import::item::{ImportItem, ItemStatus, SettlementKind};
use crate::import::notes::{DoubtfulCredit, Note};
use crate::import::outcome::RowError;
use crate::import::preview::is_near_date;
use crate::report::ReportError;
use crate::report::receivables::Receivable;

/// An accounting program is taken to have a refund that is older than this, although no export has included it.
pub(super) const MAX_REFUND_AGE_DAYS: i64 = 90;

/// Where the node has the credit that names no invoice.
struct NodeCredit {
    /// It is unapplied, applied to invoices that the files show without it, or refunded by an unexported set-off.
    unmatched: Amount,
    /// The part of the files' credit notes that is applied to invoices that the files lack.
    listed_elsewhere: Amount,
    /// Other credit is applied to open invoices that the files lack.
    has_unlisted_elsewhere: bool,
    /// The day on which the oldest part of it was saved.
    first_date: Date,
    /// The parts of `unmatched` that are payments, by their numbers.
    payments: BTreeMap<String, Amount>,
    /// The other parts that are payments. They have lowered invoices that the files list without open amounts.
    undeducted_payments: BTreeMap<String, Amount>,
    /// The value dates of `payments` that have one.
    payment_dates: HashMap<String, Date>,
    /// The last value date of money that an earlier import can have seen, by the number of the invoice that it holds.
    last_value_dates: HashMap<String, Date>,
    /// The parts of `unmatched` that are credit notes, by their numbers.
    credit_notes: BTreeMap<String, Amount>,
    /// A credit note names an invoice that the files show without it, and they do not show it as unapplied.
    has_displaced_credit_note: bool,
    /// The amounts of the credits and exported set-offs that the files' invoices lack, and their sums.
    displaced_amounts: HashSet<Amount>,
    /// The least of those that is a payment, or the credit that is taken to be `overtaken_rest`.
    least_displaced_payment: Option<Amount>,
    /// The amounts that [`Comparison::remove_overtaken_credit`] has removed. The program may have got those set-offs in
    /// another way.
    overtaken_amounts: HashSet<Amount>,
    /// What the files show as paid of invoices that have no room for it, and no credit that names them accounts for.
    overtaken_rest: Amount,
}

impl NodeCredit {
    fn sum_payments(&self) -> Amount {
        sum_capped(self.payments.values().copied())
    }

    fn is_displaced(&self, amount: Amount) -> bool {
        self.displaced_amounts.contains(&amount) || self.overtaken_amounts.contains(&amount)
    }

    /// Returns whether the payment with `number` is dated too long after the hold of `invoice` to be the held money.
    fn is_later_payment(&self, number: &str, invoice: &KnownInvoice) -> bool {
        let dates = self.payment_dates.get(number).zip(self.last_value_dates.get(&invoice.saved.number));
        dates.is_some_and(|(date, last_date)| date > last_date)
    }

    /// Returns the sum of the payments that cannot be the held money of `invoice`.
    fn sum_later_payments(&self, invoice: &KnownInvoice) -> Amount {
        if !self.last_value_dates.contains_key(&invoice.saved.number) {
            return Amount::ZERO;
        }
        let later = self.payments.iter().filter(|(number, _)| self.is_later_payment(number, invoice));
        sum_capped(later.map(|(_, amount)| *amount))
    }
}

/// The rows that may have credit which the node has elsewhere.
pub(super) struct UnmatchedRows<'a, 'r> {
    pub new_invoices: &'a mut Vec<&'r mut ImportedItem>,
    /// The saved credit notes that name no invoice, each with the amount that the files show as unapplied.
    pub credit_notes: &'a [(Receivable, Amount)],
    /// The numbers of the other saved ones that the files show as unapplied.
    pub unapplied_numbers: &'a HashSet<String>,
    pub receipts: &'a MatchedReceipts,
}

impl Comparison<'_> {
    /// `payments` are those of the files, and `unapplied_credits` those of the node. Returns the notes that must follow the
    /// holds, and the parts of the receipts.
    pub(super) fn reconcile_credits(
        &mut self,
        known_invoices: &mut [KnownInvoice],
        UnmatchedRows { new_invoices, credit_notes, unapplied_numbers, receipts }: UnmatchedRows,
        payments: &[ImportItem],
        unapplied_credits: &[Receivable],
    ) -> Result<(Vec<Note>, Vec<DoubtfulCredit>), ReportError> {
        new_invoices.retain(|row| !row.is_refused());
        let mut credit = self.locate_credit(known_invoices, credit_notes, unapplied_credits)?;
        self.locate_displaced_credit(&mut credit, known_invoices, unapplied_numbers)?;
        let open_amount = sum_capped(credit_notes.iter().map(|(_, open_amount)| *open_amount));
        let open_elsewhere = open_amount.min(credit.listed_elsewhere);
        credit.listed_elsewhere -= open_elsewhere;
        credit.unmatched -= open_amount - open_elsewhere;
        // Any credit that the files do not show as unapplied may be that money.
        let overtaken_amount = credit.overtaken_rest.min(credit.unmatched).max(Amount::ZERO);
        credit.unmatched -= overtaken_amount;
        credit.overtaken_amounts.insert(overtaken_amount);
        // It may as well be a deposit for a new invoice.
        let deposit_amount = (overtaken_amount > Amount::ZERO).then_some(overtaken_amount);
        credit.least_displaced_payment = credit.least_displaced_payment.into_iter().chain(deposit_amount).min();
        let (new_payments, used_numbers) = self.list_missing_receipts(payments, receipts, known_invoices)?;
        // A payment that records one receipt cannot stand for another one too.
        let free_payments = credit.payments.iter().chain(&credit.undeducted_payments);
        let other_numbers =
            self.list_unrelated_payments(free_payments.clone().map(|(number, _)| number), &new_payments)?;
        let used_payments =
            free_payments.filter(|(number, _)| used_numbers.contains(*number) || other_numbers.contains(number));
        let mut used_amount =
            sum_capped(used_payments.map(|(_, amount)| *amount)).min(credit.unmatched.max(Amount::ZERO));
        let new_amount = sum_capped(new_payments.iter().map(|payment| payment.item.amount));
        if payments.iter().chain(new_payments.iter().map(|payment| &payment.item)).all(|item| item.has_open_amount) {
            // What the node has unapplied of a payment beyond its row has paid no invoice on the node, whose debt is that much lower.
            used_amount = used_amount.min(sum_capped(payments.iter().map(|payment| payment.amount)) - new_amount);
        }
        let missing_amount = new_amount - (credit.unmatched - used_amount);
        credit.unmatched =
            (credit.unmatched - sum_capped(payments.iter().map(|payment| payment.amount))).max(Amount::ZERO);
        let unapplied_notes = credit_notes.iter().filter(|(saved, open_amount)| saved.amount == *open_amount);
        let listed_as_unapplied: HashSet<_> =
            (unapplied_notes.map(|(saved, _)| &saved.number).chain(unapplied_numbers))
                .map(|number| (DocumentKind::CreditNote, number.clone()))
                .chain(used_numbers.into_iter().map(|number| (DocumentKind::Payment, number)))
                .collect();
        self.explain_restored_debt(&mut credit, known_invoices)?;
        explain_paid_invoices(&mut credit, known_invoices);
        let used_notes = explain_credited_invoices(&mut credit, &listed_as_unapplied, known_invoices);
        let applied_amount = sum_capped(credit_notes.iter().map(|(saved, open_amount)| {
            saved.amount - *open_amount - used_notes.get(&saved.number).copied().unwrap_or_default()
        }));
        let rest =
            self.explain_reductions(&credit, applied_amount, &listed_as_unapplied, known_invoices, new_invoices)?;
        let reported_amount = self.report_unexplained_payments(&credit, rest)?;
        self.warn_of_missing_credit(known_invoices, rest - reported_amount, &listed_as_unapplied)?;
        for invoice in
            known_invoices.iter_mut().filter(|invoice| invoice.cause.is_none() && !invoice.row.item.is_cancelled)
        {
            invoice.may_be_reallocated =
                invoice.difference > Amount::ZERO && credit.displaced_amounts.contains(&invoice.difference);
        }
        if missing_amount <= Amount::ZERO {
            return Ok(Default::default());
        }
        new_invoices.iter_mut().for_each(|row| row.missing_credit = missing_amount);
        self.hold_receipts(missing_amount, &new_payments, known_invoices, new_invoices)
    }

    pub(super) fn list_named_invoices(&self, kind: DocumentKind, number: &str) -> Result<Vec<String>, ReportError> {
        Ok(self.account.find_document(kind, number)?.map_or_else(Vec::new, |credit| credit.get_named_invoices().into()))
    }

    fn locate_credit(
        &self,
        invoices: &[KnownInvoice],
        credit_notes: &[(Receivable, Amount)],
        unapplied_credits: &[Receivable],
    ) -> Result<NodeCredit, ReportError> {
        let listed_keys: HashSet<_> = credit_notes.iter().map(|(saved, _)| (saved.kind, &saved.number)).collect();
        let list_remainders = |kind| {
            let credits = unapplied_credits.iter().filter(|saved| saved.kind == kind);
            credits.map(|saved| (saved.number.clone(), saved.remainder)).collect()
        };
        let mut credit = NodeCredit {
            unmatched: sum_capped(unapplied_credits.iter().map(|saved| saved.remainder)),
            listed_elsewhere: sum_capped(credit_notes.iter().map(|(saved, _)| saved.amount - saved.remainder)),
            has_unlisted_elsewhere: false,
            first_date: (unapplied_credits.iter().chain(credit_notes.iter().map(|(saved, _)| saved)))
                .filter_map(|saved| saved.booking_date)
                .fold(self.firm.view.today, Date::min),
            payments: list_remainders(DocumentKind::Payment),
            undeducted_payments: BTreeMap::new(),
            payment_dates: HashMap::new(),
            last_value_dates: HashMap::new(),
            credit_notes: list_remainders(DocumentKind::CreditNote),
            has_displaced_credit_note: false,
            displaced_amounts: HashSet::new(),
            least_displaced_payment: None,
            overtaken_amounts: HashSet::new(),
            overtaken_rest: Amount::ZERO,
        };
        // An export has the remainder of a lift as a payment on account.
        for (booked_at, remainder) in self.account.receivables.list_unapplied_lifts(self.account.link)? {
            credit.unmatched =
                sum_capped([credit.unmatched].into_iter().chain(self.is_exported(booked_at).then_some(remainder)));
        }
        let first_refund_date = self.firm.view.today.saturating_sub(MAX_REFUND_AGE_DAYS.days());
        for refund in self.account.receivables.list_refunds(self.account.link, first_refund_date)? {
            let is_booked = refund.is_set_off && self.is_exported(refund.booked_at);
            if !is_booked && !listed_keys.contains(&(DocumentKind::CreditNote, &refund.credit)) {
                credit.unmatched = sum_capped([credit.unmatched, refund.amount]);
                credit.first_date = credit.first_date.min(to_civil_date(refund.booked_at.get_date()));
            }
        }
        for invoice in invoices {
            let mut unnamed_amount = Amount::ZERO;
            for reduction in &invoice.reductions {
                let Some((kind, number)) = &reduction.source else { continue };
                let is_listed = listed_keys.contains(&(*kind, number));
                if is_listed && invoice.is_stated {
                    credit.listed_elsewhere -= reduction.amount.min(credit.listed_elsewhere);
                }
                let is_relevant = invoice.surplus > Amount::ZERO || !invoice.is_stated;
                if is_relevant && !self.list_named_invoices(*kind, number)?.contains(&reduction.invoice) {
                    let surplus = reduction.amount.min(invoice.surplus - unnamed_amount);
                    if invoice.row.item.has_open_amount && surplus > Amount::ZERO {
                        let amounts = if *kind == DocumentKind::Payment {
                            &mut credit.payments
                        } else {
                            &mut credit.credit_notes
                        };
                        *amounts.entry(number.clone()).or_default() += surplus;
                    } else if *kind == DocumentKind::Payment && surplus > Amount::ZERO {
                        *credit.undeducted_payments.entry(number.clone()).or_default() += surplus;
                    }
                    unnamed_amount += reduction.amount;
                    credit.first_date = credit.first_date.min(to_civil_date(reduction.booked_at.get_date()));
                    credit.has_unlisted_elsewhere |= !is_listed && !invoice.is_stated;
                }
            }
            credit.unmatched = sum_capped([credit.unmatched, unnamed_amount.min(invoice.surplus)]);
        }
        credit.overtaken_rest = self.remove_overtaken_credit(&mut credit, invoices)?;
        self.add_dates(&mut credit, invoices)?;
        Ok(credit)
    }

    /// Adds the dates that tell the payments of `credit` from the money for which `invoices` are held.
    fn add_dates(&self, credit: &mut NodeCredit, invoices: &[KnownInvoice]) -> Result<(), ReportError> {
        for number in credit.payments.keys() {
            let Some(payment) = self.account.find_exact(DocumentKind::Payment, number)? else { continue };
            // Money that is recorded has arrived, whatever its date.
            let booking_date = payment.booking_date.unwrap_or(self.firm.view.today);
            credit.payment_dates.extend(payment.issue_date.map(|date| (number.clone(), date.min(booking_date))));
        }
        for KnownInvoice { saved, .. } in invoices.iter().filter(|_| !credit.payment_dates.is_empty()) {
            let date = self.account.find_last_value_date(&saved.number)?;
            credit.last_value_dates.extend(date.map(|date| (saved.number.clone(), date)));
        }
        Ok(())
    }

    /// Takes the credits that name an invoice, but have lowered another one while a returned payment had closed it, as the
    /// cause of its difference.
    fn explain_restored_debt(&self, credit: &mut NodeCredit, invoices: &mut [KnownInvoice]) -> Result<(), ReportError> {
        let restored =
            invoices.iter_mut().filter(|invoice| !invoice.restored_parts.is_empty() && invoice.cause.is_none());
        let mut restored: HashMap<_, _> = restored.map(|invoice| (invoice.saved.number.clone(), invoice)).collect();
        let amounts =
            [(DocumentKind::Payment, &mut credit.payments), (DocumentKind::CreditNote, &mut credit.credit_notes)];
        for (kind, amounts) in amounts.into_iter().filter(|_| !restored.is_empty()).collect::<Vec<_>>() {
            for (number, amount) in amounts {
                for named in self.list_named_invoices(kind, number)? {
                    let Some(invoice) = restored.get_mut(&named) else { continue };
                    let share = (*amount).min(invoice.difference).min(credit.unmatched);
                    invoice.explain_amount(share);
                    (*amount, credit.unmatched) = (*amount - share, credit.unmatched - share);
                }
            }
        }
        Ok(())
    }

    /// Removes what a credit exceeds the invoices that it names by only because of set-offs that the accounting program
    /// lacks. Returns the rest of the `overtaken_amount` of `invoices`.
    fn remove_overtaken_credit(
        &self,
        credit: &mut NodeCredit,
        invoices: &[KnownInvoice],
    ) -> Result<Amount, ReportError> {
        let mut overtaken_amounts: HashMap<_, _> =
            invoices.iter().map(|invoice| (&invoice.saved.number, invoice.overtaken_amount)).collect();
        let mut set_off_amounts = HashMap::new();
        for (kind, amounts) in
            [(DocumentKind::Payment, &mut credit.payments), (DocumentKind::CreditNote, &mut credit.credit_notes)]
        {
            for (number, amount) in amounts {
                for invoice in self.list_named_invoices(kind, number)? {
                    if !set_off_amounts.contains_key(&invoice) {
                        set_off_amounts.insert(invoice.clone(), self.sum_unexported_set_offs(&invoice)?);
                    }
                    let overtaken_amount = overtaken_amounts.get_mut(&invoice);
                    let set_off_amount = set_off_amounts.entry(invoice).or_default();
                    let share = (*amount).min(*set_off_amount);
                    (*amount, *set_off_amount, credit.unmatched) =
                        (*amount - share, *set_off_amount - share, credit.unmatched - share);
                    overtaken_amount.into_iter().for_each(|overtaken| *overtaken -= share);
                    credit.overtaken_amounts.insert(share);
                }
            }
        }
        Ok(sum_capped(overtaken_amounts.into_values()))
    }

    fn sum_unexported_set_offs(&self, invoice: &str) -> Result<Amount, ReportError> {
        let sequence = self.account.find_exact(DocumentKind::Invoice, invoice)?.and_then(|saved| saved.sequence);
        let reductions = self.account.list_reductions(sequence.as_slice())?.remove(invoice).unwrap_or_default();
        let unexported = reductions.iter().filter(|other| other.source.is_none() && !self.is_exported(other.booked_at));
        Ok(sum_capped(unexported.map(|set_off| set_off.amount)))
    }

    /// Adds the credits that name one of `invoices`, and its exported set-offs, if its open amount in the files lacks
    /// them. The accounting program may have applied them to another invoice.
    fn locate_displaced_credit(
        &self,
        credit: &mut NodeCredit,
        invoices: &[KnownInvoice],
        unapplied_numbers: &HashSet<String>,
    ) -> Result<(), ReportError> {
        let mut sums = Vec::new();
        for invoice in
            invoices.iter().filter(|invoice| invoice.row.item.has_open_amount && invoice.surplus > Amount::ZERO)
        {
            let mut amounts = Vec::new();
            for reduction in invoice.reductions.iter().filter(|reduction| reduction.amount <= invoice.surplus) {
                let is_displaced = match &reduction.source {
                    None => self.is_exported(reduction.booked_at),
                    Some((DocumentKind::CreditNote, number)) if unapplied_numbers.contains(number) => false,
                    Some((kind, number)) => self.list_named_invoices(*kind, number)?.contains(&reduction.invoice),
                };
                credit.has_displaced_credit_note |=
                    is_displaced && matches!(reduction.source, Some((DocumentKind::CreditNote, _)));
                if is_displaced && matches!(reduction.source, Some((DocumentKind::Payment, _))) {
                    credit.least_displaced_payment =
                        credit.least_displaced_payment.into_iter().chain([reduction.amount]).min();
                }
                amounts.extend(is_displaced.then_some(reduction.amount));
            }
            sums.push(sum_capped(amounts.iter().copied()).min(invoice.surplus));
            credit.displaced_amounts.extend(amounts);
        }
        credit.displaced_amounts.insert(sum_capped(sums.iter().copied()));
        credit.displaced_amounts.extend(sums);
        Ok(())
    }

    /// Reports the payments of `credit` that name no invoice, up to the `rest` that a complete export does not explain.
    /// Returns their sum.
    fn report_unexplained_payments(&mut self, credit: &NodeCredit, rest: Amount) -> Result<Amount, ReportError> {
        let mut amounts = Vec::new();
        for (number, amount) in credit.payments.iter().filter(|_| self.options.complete) {
            amounts.extend(self.list_named_invoices(DocumentKind::Payment, number)?.is_empty().then_some(*amount));
        }
        let amount = sum_capped(amounts).min(rest);
        if amount <= Amount::ZERO {
            return Ok(Amount::ZERO);
        }
        let message = format!(
            "the node has {amount} of payments that name no invoice, and the complete export lacks them; if they have \
             paid an invoice that was never imported, issue it or import an export with the paid invoices, and otherwise \
             enter them in the accounting program"
        );
        let item = ImportItem { amount, counterparty: self.account.get_peer_name().into(), ..ImportItem::default() };
        let mut row = ImportedItem::new(item, self.account.build_outcome());
        row.outcome.set_error(RowError::new("unexplained_payment", message));
        self.findings.unlisted_rows.push(row);
        Ok(amount)
    }

    /// Takes `credit` as the cause of the files' reductions: a known invoice is not held, and a new one is posted without
    /// that reduction. Beyond the `applied_amount` of the files' credit notes, only an equal amount is evidence.
    /// Returns the part of `credit` that has explained nothing, and that no refused row accounts for.
    fn explain_reductions(
        &mut self,
        credit: &NodeCredit,
        applied_amount: Amount,
        listed_as_unapplied: &HashSet<CreditKey>,
        known_invoices: &mut [KnownInvoice],
        new_invoices: &mut [&mut ImportedItem],
    ) -> Result<Amount, ReportError> {
        let known = known_invoices.iter().map(|invoice| (&invoice.row.item, invoice.difference, true));
        let new = new_invoices.iter().map(|row| (&row.item, get_reduction(&row.item), false));
        let (total, proven_amount) = (credit.unmatched + credit.listed_elsewhere, credit.unmatched.min(applied_amount));
        let (reductions, partial_reductions): (Vec<_>, Vec<_>) = (known.chain(new))
            .map(|(item, reduction, is_known)| match item.settlement.is_some() && !item.is_cancelled {
                true if item.status == ItemStatus::Open || reduction == applied_amount => (reduction, reduction),
                true if is_known => (reduction, Amount::ZERO),
                _ => (Amount::ZERO, Amount::ZERO),
            })
            .unzip();
        // The credit may also have paid the whole of an invoice that the node has never had.
        let is_paid_after_credit = |item: &ImportItem| {
            item.is_paid()
                && item.issue_date.is_none_or(|date| date >= credit.first_date || is_near_date(credit.first_date, date))
        };
        let may_be_paid_by_credit = |item: &ImportItem| is_paid_after_credit(item) && get_reduction(item) <= total;
        // An equal amount proves nothing if the credit may as well be part of another paid invoice.
        let rivals =
            new_invoices.iter().filter(|row| is_paid_after_credit(&row.item) && get_reduction(&row.item) >= total);
        let (is_unique, mut all_reductions) = (rivals.count() <= 1, partial_reductions.clone());
        for (row, reduction) in
            new_invoices.iter().zip(&mut all_reductions[known_invoices.len()..]).filter(|_| is_unique)
        {
            *reduction = if may_be_paid_by_credit(&row.item) { get_reduction(&row.item) } else { *reduction };
        }
        let is_exact = |amounts: &Vec<Amount>| amounts.contains(&total) || sum_capped(amounts.iter().copied()) == total;
        let exact_reductions = [partial_reductions, all_reductions].into_iter().find(is_exact);
        let (amount, capacities) = exact_reductions.map_or((proven_amount, reductions), |amounts| (total, amounts));
        let mut shares = spread_amount(amount, &capacities, &[amount]);
        for (invoice, share) in known_invoices.iter().zip(&mut shares) {
            // A later payment explains only what the difference has grown by.
            let later_amount = credit.sum_later_payments(invoice);
            if later_amount > Amount::ZERO && !self.options.release {
                let new_amount = invoice.difference
                    - self
                        .account
                        .derive_held_amount(&HoldTarget::new(&invoice.saved.number, &invoice.saved.number))?;
                *share = (*share).min((total - later_amount).max(Amount::ZERO) + new_amount.max(Amount::ZERO));
            }
        }
        let rest = total - sum_capped(shares.iter().copied());
        let (known_shares, new_shares) = shares.split_at(known_invoices.len());
        known_invoices.iter_mut().zip(known_shares).for_each(|(invoice, share)| invoice.explain_amount(*share));
        let open_items = new_invoices.iter().map(|row| &row.item).filter(|item| item.status == ItemStatus::Open);
        let is_all_displaced = credit.is_displaced(sum_capped(open_items.map(get_reduction)));
        let (mut unexplained_amount, payment_amount) = (rest, credit.sum_payments());
        let claims: Vec<_> = (new_invoices.iter().zip(new_shares))
            .map(|(row, &share)| Claim {
                item: &row.item,
                share,
                may_have_credit: row.item.status == ItemStatus::Open || is_paid_after_credit(&row.item),
            })
            .collect();
        let ambiguities = self.list_ambiguous_claims(&claims, known_invoices, listed_as_unapplied)?;
        for ((row, &share), is_ambiguous) in new_invoices.iter_mut().zip(new_shares).zip(ambiguities) {
            let reduction = get_reduction(&row.item);
            let is_displaced = credit.is_displaced(reduction - share)
                || (row.item.status == ItemStatus::Open
                    && credit.least_displaced_payment.is_some_and(|amount| amount <= reduction - share));
            let is_doubtful = match row.item.status {
                ItemStatus::Open if row.item.is_prepaid => {
                    rest > Amount::ZERO || credit.has_unlisted_elsewhere || is_displaced
                }
                ItemStatus::Open => {
                    rest > Amount::ZERO
                        || is_displaced
                        || (credit.has_unlisted_elsewhere || credit.has_displaced_credit_note || is_all_displaced)
                }
                // The customer may have paid less than the accounting program has closed.
                _ => {
                    is_paid_after_credit(&row.item)
                        && (is_displaced || rest >= reduction || rest.min(payment_amount) > Amount::ZERO)
                }
            };
            // The rest of the files' credit notes may be in it too.
            let is_doubtful = is_doubtful || (Amount(1)..applied_amount).contains(&share);
            let may_be_net = has_unknown_reduction(&row.item) && rest > Amount::ZERO;
            if may_be_net || is_ambiguous || (is_doubtful && reduction > share) {
                unexplained_amount = Amount::ZERO;
                let subject = if has_unknown_reduction(&row.item) {
                    "the file has no totals, and what".into()
                } else {
                    format!("the {reduction} that")
                };
                let set_off_advice = if has_unknown_reduction(&row.item) && !self.options.set_offs_booked {
                    "; if the accounting program has set-offs that were never exported, set --set-offs-booked"
                } else {
                    ""
                };
                let message = format!(
                    "{subject} it shows as paid may include credit that the node has deducted already; \
                     export all open invoices and credit notes of this customer and record what is held as paid, or issue \
                     it by hand without that credit{set_off_advice}"
                );
                row.item.status = ItemStatus::Unclear(message.clone());
                row.outcome.set_error(RowError::new("unclear", message));
            } else if share > Amount::ZERO {
                (row.item.amount, row.item.status) = (row.item.amount + share, ItemStatus::Open);
                row.outcome.message = Some(format!("this includes {share} that a saved credit or overpayment deducts"));
            }
        }
        Ok(unexplained_amount)
    }
}

/// Takes each payment of `credit` as the cause of a difference of exactly its amount that the files show as paid, and the
/// others together as that of all other such differences if the sums are equal.
fn explain_paid_invoices(credit: &mut NodeCredit, invoices: &mut [KnownInvoice]) {
    let mut by_amount = BTreeMap::<_, Vec<_>>::new();
    for invoice in invoices.iter_mut().rev().filter(|invoice| invoice.difference > Amount::ZERO) {
        let item = &invoice.row.item;
        if item.settlement == Some(SettlementKind::Payment) && !item.is_cancelled && invoice.cause.is_none() {
            by_amount.entry(invoice.difference).or_default().push(invoice);
        }
    }
    for (number, amount) in credit.payments.clone() {
        let Some(equal) = by_amount.get_mut(&amount).filter(|_| amount <= credit.unmatched) else { continue };
        if let Some(index) = equal.iter().rposition(|invoice| !credit.is_later_payment(&number, invoice)) {
            equal.remove(index).explain_amount(amount);
            credit.unmatched -= amount;
            credit.payments.remove(&number);
        }
    }
    let payment_amount = credit.sum_payments();
    for equal in by_amount.values_mut() {
        equal.retain(|invoice| {
            let later_amount = credit.sum_later_payments(invoice);
            later_amount == Amount::ZERO || invoice.difference <= payment_amount - later_amount
        });
    }
    let amount = sum_capped(by_amount.values().flatten().map(|invoice| invoice.difference));
    // The files may show the rest of the payments as unapplied.
    if amount == payment_amount.min(credit.unmatched) {
        by_amount.into_values().flatten().for_each(|invoice| invoice.explain_amount(invoice.difference));
        credit.unmatched -= amount;
        credit.payments.clear();
    }
}

/// Takes each credit note of `credit` as the cause of a difference of exactly its amount on a paid invoice, unless it is
/// `listed_as_unapplied`, and all the rest of `credit` as that of all other such differences, without or with those of
/// the partly paid invoices, if the sums are equal. Returns the used amounts by the numbers of the credit notes.
fn explain_credited_invoices(
    credit: &mut NodeCredit,
    listed_as_unapplied: &HashSet<CreditKey>,
    invoices: &mut [KnownInvoice],
) -> HashMap<String, Amount> {
    let (mut by_amount, mut partly_paid) = (HashMap::<_, Vec<_>>::new(), Vec::new());
    for invoice in invoices.iter_mut().rev().filter(|known| known.difference > Amount::ZERO && known.cause.is_none()) {
        let item = &invoice.row.item;
        if item.is_paid() {
            by_amount.entry(invoice.difference).or_default().push(invoice);
        } else if item.status == ItemStatus::Open && item.settlement.is_some() && !item.is_cancelled {
            partly_paid.push(invoice);
        }
    }
    let mut used_amounts = HashMap::new();
    for (number, amount) in credit.credit_notes.clone() {
        let is_available =
            amount <= credit.unmatched && !listed_as_unapplied.contains(&(DocumentKind::CreditNote, number.clone()));
        if let Some(invoice) = by_amount.get_mut(&amount).filter(|_| is_available).and_then(Vec::pop) {
            invoice.explain_amount(amount);
            credit.unmatched -= amount;
            used_amounts.insert(number, amount);
        }
    }
    let is_free = |number: &String| {
        !used_amounts.contains_key(number) && !listed_as_unapplied.contains(&(DocumentKind::CreditNote, number.clone()))
    };
    let free_notes: Vec<_> = credit.credit_notes.clone().into_iter().filter(|(number, _)| is_free(number)).collect();
    let mut invoices: Vec<_> = by_amount.into_values().flatten().collect();
    let mut amount = sum_capped(invoices.iter().map(|invoice| invoice.difference));
    // `explain_reductions` compares the partly paid invoices if no paid one has a difference.
    if (Amount(1)..credit.unmatched).contains(&amount) {
        invoices.extend(partly_paid);
        amount = sum_capped(invoices.iter().map(|invoice| invoice.difference));
    }
    if amount == credit.unmatched
        && amount == credit.sum_payments() + sum_capped(free_notes.iter().map(|(_, amount)| *amount))
        && invoices.iter().all(|invoice| credit.sum_later_payments(invoice) == Amount::ZERO)
    {
        invoices.into_iter().for_each(|invoice| invoice.explain_amount(invoice.difference));
        credit.unmatched = Amount::ZERO;
        credit.payments.clear();
        used_amounts.extend(free_notes);
    }
    used_amounts
}

/// Returns whether the file has the open amount of a new invoice, but not its total.
pub(super) fn has_unknown_reduction(item: &ImportItem) -> bool {
    item.status == ItemStatus::Open && item.has_open_amount && item.total.is_none()
}

/// Returns how much of a new invoice the file shows as paid.
pub(super) fn get_reduction(item: &ImportItem) -> Amount {
    (item.total.unwrap_or_default() - item.amount).max(Amount::ZERO)
}

/// Returns the share of `amount` for each of `capacities`. They fill in order, those among `preferred` first.
pub(super) fn spread_amount(mut amount: Amount, capacities: &[Amount], preferred: &[Amount]) -> Vec<Amount> {
    let preferred: HashSet<_> = preferred.iter().collect();
    let (mut indexes, mut shares) = (Vec::from_iter(0..capacities.len()), vec![Amount::ZERO; capacities.len()]);
    indexes.sort_by_key(|index| !preferred.contains(&capacities[*index]));
    for index in indexes {
        shares[index] = amount.min(capacities[index]);
        amount -= shares[index];
    }
    shares
}

/// Adds the positive `amounts`, up to [`Amount::MAX`]. No limit bounds the sums of a file.
pub(super) fn sum_capped(amounts: impl IntoIterator<Item = Amount>) -> Amount {
    Amount::sum_capped(amounts.into_iter().map(|amount| amount.max(Amount::ZERO)))
}
