//! Holds debt for the credit notes that an import could not post, for its receipts that the node lacks, and for what
//! other credit has cut of an announcement.
//!
//! Each has a note and holds of its own. What those must cover follows from the notes and the log alone, so they add up
//! over any number of files, move to other invoices if theirs are paid, and end once the document is saved.
//!
//! A receipt is first held like a difference of an invoice, because an export may show it as that. It needs holds of its
//! own only for what that hold no longer covers, or shares with the holds of other money.

use std::collections::{BTreeMap, HashMap, HashSet};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, HoldReason, ReleaseTarget};

use super::deductions::DEDUCTION_NUMBER_PREFIX;
use super::notes::{DoubtfulCredit, Note, find_note_text};
use super::outcome::{ImportState, Submission};
use super::preview::Account;
use super::refused_invoices::RefusedInvoices;
use crate::numbers::{get_number_key, hash_text};
use crate::report::ReportError;
use crate::report::receivables::{HeldShare, Receivable};

const HOLD_NUMBER_PREFIX: &str = "doubtful credit ";
/// The ledger allows 100 holds on an invoice. Beyond this count, one hold takes the whole invoice.
const MAX_EXACT_HOLD_COUNT: usize = 50;

/// The doubtful credit of a trustline that no invoice covers. A new invoice must enter the outbox together with its
/// holds, because it could be set off before the next review.
#[derive(Default)]
pub struct UncoveredCredits {
    rests: Vec<(DoubtfulCredit, Amount)>,
    refused_invoices: RefusedInvoices,
}

/// What the holds of a doubtful credit must cover.
#[derive(Clone, Copy)]
struct RequiredAmount {
    amount: Amount,
    /// The trustline lacks a part of the credit, even if `amount` is zero.
    is_open: bool,
    /// It rests on saved documents alone.
    is_final: bool,
}

/// An open doubtful credit that the owner has not released.
struct Demand {
    credit: DoubtfulCredit,
    amount: Amount,
    is_final: bool,
    /// The sum of its holds, by the number of the invoice.
    shares: BTreeMap<String, Amount>,
}

/// Returns whether `document` is a note that may require holds while there are none.
pub fn is_doubtful_credit_note(document: &Document) -> bool {
    matches!(
        find_note_text(document).and_then(|text| serde_json::from_str(text).ok()),
        Some(Note::DoubtfulCredit(_) | Note::DeferredHold(..) | Note::Stale(..) | Note::OpenAmount(_))
    )
}

/// Returns the id and the generation of the credit that the hold with `number` is for.
pub(super) fn parse_hold_number(number: &str) -> Option<(&str, u32)> {
    let (id, generation) = number.strip_prefix(HOLD_NUMBER_PREFIX)?.split(' ').next()?.split_once('.')?;
    Some((id, generation.parse().ok()?))
}

fn is_deduction(payment: &Receivable) -> bool {
    payment.number.starts_with(DEDUCTION_NUMBER_PREFIX)
}

fn build_hold(credit: &DoubtfulCredit, invoice: &str, amount: Amount, ledger_version: u16) -> Document {
    let (id, generation) = (credit.get_id(), credit.generation);
    let (reason, invoices) = (HoldReason::get_derived(ledger_version), vec![invoice.into()]);
    let number = format!("{HOLD_NUMBER_PREFIX}{id}.{generation} {} {amount}", hash_text(invoice));
    Document { number, body: DocumentBody::Hold { amount, reason, invoices } }
}

impl UncoveredCredits {
    /// Returns the holds that must follow `document` if that `is_new`.
    pub fn take_holds(&mut self, document: &Document, ledger_version: u16, is_new: impl Fn() -> bool) -> Vec<Document> {
        let is_needed = document.get_kind() == DocumentKind::Invoice && !self.rests.is_empty() && is_new();
        let (mut free_amount, mut holds) =
            (document.get_amount().filter(|_| is_needed).unwrap_or_default(), Vec::new());
        for (credit, rest) in &mut self.rests {
            let amount = if holds.len() < MAX_EXACT_HOLD_COUNT { free_amount.min(*rest) } else { free_amount };
            if amount > Amount::ZERO {
                (free_amount, *rest) = (free_amount - amount, *rest - amount);
                holds.push(build_hold(credit, &document.number, amount, ledger_version));
            }
        }
        self.rests.retain(|(_, rest)| *rest > Amount::ZERO);
        holds.extend(self.refused_invoices.take_holds(document, ledger_version, is_new));
        holds
    }
}

impl Account<'_> {
    /// Notes `credit`. Only an import that `may_lower` it replaces a higher amount. Returns its id.
    pub(super) fn plan_doubtful_credit(
        &mut self,
        mut credit: DoubtfulCredit,
        may_lower: bool,
        submissions: &mut Vec<Submission>,
    ) -> Result<String, ReportError> {
        if let Some(noted) = self.notes.doubtful_credits.get(&credit.get_id()) {
            if noted.amount == Amount::ZERO || self.is_released(noted) || (may_lower && credit.amount < noted.amount) {
                credit.generation = noted.generation + 1;
            } else if credit.amount > noted.amount {
                credit.generation = noted.generation;
            } else {
                return Ok(credit.get_id());
            }
        }
        let id = credit.get_id();
        self.plan_note(&Note::DoubtfulCredit(credit), submissions)?;
        Ok(id)
    }

    /// Ends the doubtful credits that `is_selected` by their notes and their holds.
    pub(super) fn end_doubtful_credits(
        &mut self,
        is_selected: impl Fn(&DoubtfulCredit, &[HeldShare]) -> bool,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let mut shares = self.group_credit_shares();
        for (id, required) in self.list_required_amounts()? {
            let credit = self.notes.doubtful_credits[&id].clone();
            // No file shows whether announced money is on its way, and the payer can release an open announcement.
            let is_announced =
                credit.announcement.is_some_and(|sequence| self.sum_announced_shares(sequence) > Amount::ZERO);
            if required.is_open && !is_announced && is_selected(&credit, &shares.remove(&id).unwrap_or_default()) {
                self.plan_note(&Note::DoubtfulCredit(DoubtfulCredit { amount: Amount::ZERO, ..credit }), submissions)?;
            }
        }
        Ok(())
    }

    /// Returns the ids of the receipts whose parts are noted and open, each with what its own holds must cover.
    pub(super) fn list_open_receipts(&self) -> Result<HashMap<String, Amount>, ReportError> {
        let mut amounts = HashMap::new();
        for Demand { credit, amount, .. } in self.list_demands()? {
            credit.find_receipt_id().into_iter().for_each(|id| *amounts.entry(id.into()).or_default() += amount);
        }
        Ok(amounts)
    }

    /// Notes that `payments` record the receipt with `id`, if all of them are saved.
    pub(super) fn plan_recorded_receipt(
        &mut self,
        id: &str,
        payments: &[Receivable],
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        for payment in payments.iter().filter(|_| payments.iter().all(|payment| payment.sequence.is_some())) {
            self.plan_note(&Note::Recorded(id.into(), hash_text(&payment.number)), submissions)?;
        }
        Ok(())
    }

    /// Returns the sum of the parts of receipts that no saved payment records, by the hash of the number of their invoice.
    pub(super) fn sum_open_parts(&self) -> Result<HashMap<String, Amount>, ReportError> {
        let mut amounts = HashMap::<_, Amount>::new();
        for (id, RequiredAmount { is_open, is_final, .. }) in self.list_required_amounts()? {
            let part = &self.notes.doubtful_credits[&id];
            if let Some(hash) = part.receipt.and(part.invoice_hash.clone()).filter(|_| is_open || !is_final) {
                *amounts.entry(hash).or_default() += part.amount;
            }
        }
        Ok(amounts)
    }

    /// Returns the holds of the doubtful credits, by their ids.
    pub(super) fn group_credit_shares(&self) -> BTreeMap<String, Vec<HeldShare>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for share in self.list_held_shares().filter(|share| !share.is_announced) {
            if let Some((id, _)) = parse_hold_number(&share.hold) {
                groups.entry(id.to_owned()).or_default().push(share.clone());
            }
        }
        groups.values_mut().for_each(|shares| shares.sort_by_key(|share| share.hold_sequence));
        groups
    }

    /// Returns the same without those of announcements, which no file has caused.
    pub(super) fn group_imported_credit_shares(&self) -> BTreeMap<String, Vec<HeldShare>> {
        let mut groups = self.group_credit_shares();
        groups.retain(|id, _| self.notes.doubtful_credits.get(id).is_some_and(|credit| credit.announcement.is_none()));
        groups
    }

    /// Returns whether a doubtful credit has holds, or may need some later.
    pub(super) fn has_doubtful_credits(&self) -> Result<bool, ReportError> {
        let is_pending = |(id, required): (&String, &RequiredAmount)| {
            (required.is_open && !self.is_released(&self.notes.doubtful_credits[id])) || !required.is_final
        };
        Ok(self.list_required_amounts()?.iter().any(is_pending) || !self.group_credit_shares().is_empty())
    }

    /// Returns what the open invoices do not cover of the doubtful credits.
    pub fn list_uncovered_credits(&self) -> Result<UncoveredCredits, ReportError> {
        let mut demands = self.list_demands()?;
        demands.retain(|demand| demand.amount > Amount::ZERO);
        let invoices = if demands.is_empty() { Vec::new() } else { self.list_open_invoices()? };
        let rests = subtract_shares(&demands, &mut self.list_free_amounts(&invoices, &demands, |_| true)?);
        let credits = demands.into_iter().map(|demand| demand.credit).zip(rests);
        let rests = credits.filter(|(_, rest)| *rest > Amount::ZERO).collect();
        Ok(UncoveredCredits { rests, refused_invoices: self.list_refused_invoices()? })
    }

    /// Plans the holds that the doubtful credits lack, and then the releases of those that they no longer need.
    pub(super) fn reconcile_doubtful_credits(&mut self, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        self.note_reduced_announcements(submissions)?;
        if self.notes.doubtful_credits.is_empty() {
            return Ok(());
        }
        let mut matches = self.match_noted_receipts()?;
        let groups = self.group_part_matches(self.match_receipt_parts(&matches)?);
        let held_receipts = self.list_unrecorded_receipts();
        matches.retain(|id, _| held_receipts.contains_key(id));
        // Receipts may share a payment, and a note would take it from an incomplete one.
        if groups.values().all(|group| group.is_complete) {
            matches.extend(groups.into_iter().map(|(id, group)| (id, group.payments)));
        }
        for (id, payments) in matches {
            self.plan_recorded_receipt(&id, &payments, submissions)?;
        }
        let (mut demands, required_amounts) = (self.list_demands()?, self.list_required_amounts()?);
        demands.retain(|demand| demand.amount > Amount::ZERO || !demand.shares.is_empty());
        let invoices = if demands.is_empty() { Vec::new() } else { self.list_open_invoices()? };
        self.renew_excessive_holds(&invoices, &mut demands, submissions)?;
        self.plan_credit_holds(&invoices, &mut demands, |_| true, submissions)?;
        // The rest overlaps other holds, so that it is in place when one of those ends. Earlier peers allow that only
        // for their own announcements.
        let can_overlap = self.can_overlap_holds();
        let is_exclusive = |share: &HeldShare| !can_overlap && !share.is_announced;
        let rests = self.plan_credit_holds(&invoices, &mut demands, is_exclusive, submissions)?;
        let rests: HashMap<_, _> = demands.iter().map(|demand| demand.credit.get_id()).zip(rests).collect();
        for (id, shares) in self.group_credit_shares() {
            // A hold may precede its note in the outbox.
            let Some(credit) = self.notes.doubtful_credits.get(&id) else { continue };
            let RequiredAmount { is_open, is_final, .. } = required_amounts[&id];
            let is_replaced = can_overlap || rests.get(&id).is_none_or(|rest| *rest == Amount::ZERO);
            let first_kept_generation = credit.generation + u32::from(!is_open);
            for HeldShare { hold, .. } in shares.into_iter().filter(|_| is_final && is_replaced) {
                if parse_hold_number(&hold).is_some_and(|(_, generation)| generation < first_kept_generation) {
                    let release = Document { number: hold, body: DocumentBody::Release(ReleaseTarget::Hold) };
                    self.plan_document(release, submissions)?;
                }
            }
        }
        Ok(())
    }

    /// Returns what the holds of each doubtful credit must cover, by its id.
    fn list_required_amounts(&self) -> Result<BTreeMap<String, RequiredAmount>, ReportError> {
        let (matches, mut open_parts) = (self.match_noted_receipts()?, Vec::new());
        let (part_matches, mut required_amounts) = (self.match_receipt_parts(&matches)?, BTreeMap::new());
        for (id, credit) in &self.notes.doubtful_credits {
            let (amount, is_final) = match credit.find_receipt_id() {
                _ if credit.amount == Amount::ZERO || part_matches.contains_key(id) => (Amount::ZERO, true),
                None if let Some(sequence) = credit.announcement => self.find_noted_shortfall(sequence)?,
                None => self.find_missing_amount(credit)?,
                Some(id) if self.notes.recorded_receipts.contains(id) => (Amount::ZERO, true),
                Some(id) => matches
                    .get(id)
                    .map_or((credit.amount, true), |payments| (Amount::ZERO, payments.iter().all(is_deduction))),
            };
            let is_open = amount > Amount::ZERO;
            open_parts.extend(credit.receipt.filter(|_| is_open).map(|_| credit));
            required_amounts.insert(id.clone(), RequiredAmount { amount, is_open, is_final });
        }
        let mut covered_amounts = self.sum_receipt_cover(&open_parts)?;
        for part in open_parts {
            if let Some(covered_amount) = part.invoice_hash.as_ref().and_then(|hash| covered_amounts.get_mut(hash))
                && let Some(RequiredAmount { amount, .. }) = required_amounts.get_mut(&part.get_id())
            {
                let share = (*amount).min(*covered_amount);
                (*amount, *covered_amount) = (*amount - share, *covered_amount - share);
            }
        }
        Ok(required_amounts)
    }

    /// Returns what the trustline lacks of the credit note `credit`, and whether that rests on saved documents alone.
    fn find_missing_amount(&self, credit: &DoubtfulCredit) -> Result<(Amount, bool), ReportError> {
        if self.notes.including_invoices.contains_key(&get_number_key(&credit.number)) {
            return Ok((Amount::ZERO, true));
        }
        let kind = DocumentKind::CreditNote;
        let mut similar = self.find_similar_documents(kind, &credit.number)?.into_iter();
        Ok(match similar.find(|other| kind.get_identity(&other.number) == kind.get_identity(&credit.number)) {
            Some(Receivable { number, amount, .. }) => {
                ((credit.amount - amount).max(Amount::ZERO), self.get_state(kind, &number) == ImportState::AlreadySaved)
            }
            None => (credit.amount, true),
        })
    }

    /// Returns whether the owner has released a hold of `credit`. The node releases none of the current generation while
    /// that is needed.
    fn is_released(&self, credit: &DoubtfulCredit) -> bool {
        self.has_release(&format!("{HOLD_NUMBER_PREFIX}{}.{} ", credit.get_id(), credit.generation))
    }

    fn list_demands(&self) -> Result<Vec<Demand>, ReportError> {
        let (mut demands, mut groups) = (Vec::new(), self.group_credit_shares());
        for (id, RequiredAmount { amount, is_open, is_final }) in self.list_required_amounts()? {
            let (credit, id) = (&self.notes.doubtful_credits[&id], &id);
            if is_open && !self.is_released(credit) {
                let mut shares = BTreeMap::new();
                for share in groups.remove(id).into_iter().flatten() {
                    if parse_hold_number(&share.hold) == Some((id, credit.generation)) {
                        *shares.entry(share.invoice).or_default() += share.amount;
                    }
                }
                demands.push(Demand { credit: credit.clone(), amount, is_final, shares });
            }
        }
        Ok(demands)
    }

    /// Returns what the holds that `is_counted` leave of each of `invoices`. Those of `demands` do not count, nor do
    /// those that they replace without a gap, nor the disputes of an invoice that a refused credit note names.
    fn list_free_amounts(
        &self,
        invoices: &[Receivable],
        demands: &[Demand],
        is_counted: impl Fn(&HeldShare) -> bool,
    ) -> Result<HashMap<String, Amount>, ReportError> {
        let mut disputes = if demands.is_empty() { Vec::new() } else { self.list_disputed_shares()? };
        let credit_notes = demands.iter().map(|demand| &demand.credit).filter(|credit| credit.receipt.is_none());
        let credited_hashes: HashSet<_> = credit_notes.flat_map(|credit| &credit.invoice_hash).collect();
        disputes.retain(|share| !credited_hashes.contains(&hash_text(&share.invoice)));
        // Like an announcement, a dispute is the peer's, and leaves room for this firm's holds.
        disputes.iter_mut().for_each(|share| share.is_announced = true);
        let can_overlap = self.can_overlap_holds();
        let generations: HashMap<_, _> =
            demands.iter().map(|demand| (demand.credit.get_id(), demand.credit.generation)).collect();
        let mut free_amounts: HashMap<_, _> =
            invoices.iter().map(|invoice| (invoice.number.clone(), invoice.remainder)).collect();
        for share in self.list_held_shares().chain(&disputes).filter(|share| is_counted(share)) {
            let is_own =
                parse_hold_number(&share.hold).filter(|_| !share.is_announced).is_some_and(|(id, generation)| {
                    generations.get(id).is_some_and(|current| can_overlap || generation == *current)
                });
            if let Some(amount) = free_amounts.get_mut(&share.invoice).filter(|_| !is_own) {
                *amount -= share.amount.min(*amount);
            }
        }
        Ok(free_amounts)
    }

    /// Starts a new generation of each of `demands` whose holds take more out of clearing than it needs.
    fn renew_excessive_holds(
        &mut self,
        invoices: &[Receivable],
        demands: &mut [Demand],
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let rests = subtract_shares(demands, &mut self.list_free_amounts(invoices, demands, |_| true)?);
        for (demand, _) in demands.iter_mut().zip(rests).filter(|(_, rest)| *rest < Amount::ZERO) {
            let is_exact = |invoice: &String| self.list_own_holds(invoice).count() <= MAX_EXACT_HOLD_COUNT;
            if demand.is_final && (demand.amount == Amount::ZERO || demand.shares.keys().all(is_exact)) {
                demand.credit.generation += 1;
                demand.shares.clear();
                self.plan_note(&Note::DoubtfulCredit(demand.credit.clone()), submissions)?;
            }
        }
        Ok(())
    }

    /// Plans holds for `demands` on what the other holds that `is_counted` leave of `invoices`: first on the invoice that
    /// a credit names, then on the oldest. Returns what each still lacks.
    fn plan_credit_holds(
        &mut self,
        invoices: &[Receivable],
        demands: &mut [Demand],
        is_counted: impl Fn(&HeldShare) -> bool,
        submissions: &mut Vec<Submission>,
    ) -> Result<Vec<Amount>, ReportError> {
        let mut free_amounts = self.list_free_amounts(invoices, demands, is_counted)?;
        let mut rests = subtract_shares(demands, &mut free_amounts);
        if rests.iter().all(|rest| *rest <= Amount::ZERO) {
            return Ok(vec![Amount::ZERO; rests.len()]);
        }
        let by_hash: HashMap<_, _> = invoices.iter().map(|invoice| (hash_text(&invoice.number), invoice)).collect();
        let mut oldest = invoices.iter().peekable();
        for (demand, rest) in demands.iter_mut().zip(&mut rests) {
            let mut named = demand.credit.invoice_hash.as_ref().and_then(|hash| by_hash.get(hash).copied());
            while *rest > Amount::ZERO {
                while oldest.next_if(|invoice| free_amounts[&invoice.number] == Amount::ZERO).is_some() {}
                let named = named.take().filter(|invoice| free_amounts[&invoice.number] > Amount::ZERO);
                let Some(Receivable { number, .. }) = named.or(oldest.peek().copied()) else { break };
                let free_amount = free_amounts[number];
                let is_exact = self.list_own_holds(number).count() < MAX_EXACT_HOLD_COUNT;
                let amount = if is_exact { free_amount.min(*rest) } else { free_amount };
                let is_planned = self.plan_credit_hold(&demand.credit, number, amount, submissions)?;
                free_amounts.insert(number.clone(), if is_planned { free_amount - amount } else { Amount::ZERO });
                if is_planned {
                    *demand.shares.entry(number.clone()).or_default() += amount;
                    *rest -= amount;
                }
            }
            *rest = (*rest).max(Amount::ZERO);
        }
        Ok(rests)
    }

    /// Returns whether the ledger would accept the hold.
    fn plan_credit_hold(
        &mut self,
        credit: &DoubtfulCredit,
        invoice: &str,
        amount: Amount,
        submissions: &mut Vec<Submission>,
    ) -> Result<bool, ReportError> {
        let mut hold = build_hold(credit, invoice, amount, self.get_ledger_version());
        let (stem, mut count) = (hold.number.clone(), 1);
        while self.find_document(DocumentKind::Hold, &hold.number)?.is_some() {
            count += 1;
            hold.number = format!("{stem} {count}");
        }
        self.plan_document(hold, submissions)?;
        Ok(submissions.pop_if(|submission| submission.document.is_err()).is_none())
    }
}

/// Takes the holds of `demands` from `free_amounts`, and returns what each then lacks. That is negative for an excess.
fn subtract_shares(demands: &[Demand], free_amounts: &mut HashMap<String, Amount>) -> Vec<Amount> {
    let subtract_demand = |demand: &Demand| {
        let mut rest = demand.amount;
        for (invoice, share) in &demand.shares {
            if let Some(free_amount) = free_amounts.get_mut(invoice) {
                let amount = (*share).min(*free_amount);
                (*free_amount, rest) = (*free_amount - amount, rest - amount);
            }
        }
        rest
    };
    demands.iter().map(subtract_demand).collect()
}
