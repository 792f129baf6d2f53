//! Holds debt for the credit notes that an import could not post.
//!
//! Each has a note and holds of its own. What those must cover follows from the notes and the log alone, so they add up
//! over any number of files, move to other invoices if theirs are paid, and end once the credit note is saved.

use std::collections::{BTreeMap, HashMap};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, HoldReason, ReleaseTarget};

use super::notes::{DoubtfulCredit, Note, find_note_text};
use super::outcome::{ImportState, Submission};
use super::preview::Account;
use crate::numbers::{get_number_key, hash_text};
use crate::report::ReportError;
use crate::report::receivables::{HeldShare, Receivable};

const HOLD_NUMBER_PREFIX: &str = "doubtful credit ";
/// The ledger allows 100 holds on an invoice. Beyond this count, one hold takes the whole invoice.
const MAX_EXACT_HOLD_COUNT: usize = 50;

/// The doubtful credit of a trustline that no invoice covers. A new invoice must enter the outbox together with its
/// holds, because it could be set off before the next review.
#[derive(Default)]
pub struct UncoveredCredits(Vec<(DoubtfulCredit, Amount)>);

/// A doubtful credit that needs holds.
struct Demand {
    credit: DoubtfulCredit,
    amount: Amount,
    /// The sum of its holds, by the number of the invoice.
    shares: BTreeMap<String, Amount>,
}

/// Returns whether `document` is the note of a doubtful credit.
pub fn is_doubtful_credit_note(document: &Document) -> bool {
    matches!(find_note_text(document).and_then(|text| serde_json::from_str(text).ok()), Some(Note::DoubtfulCredit(_)))
}

/// Returns the id and the generation of the credit that the hold with `number` is for.
fn parse_hold_number(number: &str) -> Option<(&str, u32)> {
    let (id, generation) = number.strip_prefix(HOLD_NUMBER_PREFIX)?.split(' ').next()?.split_once('.')?;
    Some((id, generation.parse().ok()?))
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
        let is_needed = document.get_kind() == DocumentKind::Invoice && !self.0.is_empty() && is_new();
        let (mut free_amount, mut holds) =
            (document.get_amount().filter(|_| is_needed).unwrap_or_default(), Vec::new());
        for (credit, rest) in &mut self.0 {
            let amount = if holds.len() < MAX_EXACT_HOLD_COUNT { free_amount.min(*rest) } else { free_amount };
            if amount > Amount::ZERO {
                (free_amount, *rest) = (free_amount - amount, *rest - amount);
                holds.push(build_hold(credit, &document.number, amount, ledger_version));
            }
        }
        self.0.retain(|(_, rest)| *rest > Amount::ZERO);
        holds
    }
}

impl Account<'_> {
    /// Notes that the credit note with `number`, which may name `invoice`, may lower the debt by `amount`. Only an
    /// import that `may_lower` it replaces a higher amount. Returns the id of the credit.
    pub(super) fn plan_doubtful_credit(
        &mut self,
        (number, amount, invoice): (&str, Amount, Option<&str>),
        may_lower: bool,
        submissions: &mut Vec<Submission>,
    ) -> Result<String, ReportError> {
        let mut credit = DoubtfulCredit::new(number, amount, invoice);
        if let Some(noted) = self.notes.doubtful_credits.get(&credit.get_id()) {
            if noted.amount == Amount::ZERO || self.is_released(noted) || (may_lower && amount < noted.amount) {
                credit.generation = noted.generation + 1;
            } else if amount > noted.amount {
                credit.generation = noted.generation;
            } else {
                return Ok(credit.get_id());
            }
        }
        let id = credit.get_id();
        self.plan_note(&Note::DoubtfulCredit(credit), submissions)?;
        Ok(id)
    }

    /// Ends the doubtful credits that `is_selected` by their ids and the invoices that they hold.
    pub(super) fn end_doubtful_credits(
        &mut self,
        is_selected: impl Fn(&str, &[&String]) -> bool,
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let mut shares = self.group_credit_shares();
        for (id, credit) in self.notes.doubtful_credits.clone() {
            let shares = shares.remove(&id).unwrap_or_default();
            if is_selected(&id, &Vec::from_iter(shares.iter().map(|share| &share.invoice)))
                && self.find_required_amount(&credit)?.0 > Amount::ZERO
            {
                self.plan_note(&Note::DoubtfulCredit(DoubtfulCredit { amount: Amount::ZERO, ..credit }), submissions)?;
            }
        }
        Ok(())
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

    /// Returns whether a doubtful credit has holds, or may need some later.
    pub(super) fn has_doubtful_credits(&self) -> Result<bool, ReportError> {
        for credit in self.notes.doubtful_credits.values() {
            let (amount, is_final) = self.find_required_amount(credit)?;
            if (amount > Amount::ZERO && !self.is_released(credit)) || !is_final {
                return Ok(true);
            }
        }
        Ok(!self.group_credit_shares().is_empty())
    }

    /// Returns what the open invoices do not cover of the doubtful credits.
    pub fn list_uncovered_credits(&self) -> Result<UncoveredCredits, ReportError> {
        let demands = self.list_demands()?;
        let invoices = if demands.is_empty() { Vec::new() } else { self.list_open_invoices()? };
        let rests = subtract_shares(&demands, &mut self.list_free_amounts(&invoices, &demands, |_| true));
        let credits = demands.into_iter().map(|demand| demand.credit).zip(rests);
        Ok(UncoveredCredits(credits.filter(|(_, rest)| *rest > Amount::ZERO).collect()))
    }

    /// Plans the holds that the doubtful credits lack, and then the releases of those that they no longer need.
    pub(super) fn reconcile_doubtful_credits(&mut self, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        let mut demands = self.list_demands()?;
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
            let (amount, is_final) = self.find_required_amount(credit)?;
            let is_replaced = can_overlap || rests.get(&id).is_none_or(|rest| *rest == Amount::ZERO);
            let first_kept_generation = credit.generation + u32::from(amount == Amount::ZERO);
            for HeldShare { hold, .. } in shares.into_iter().filter(|_| is_final && is_replaced) {
                if parse_hold_number(&hold).is_some_and(|(_, generation)| generation < first_kept_generation) {
                    let release = Document { number: hold, body: DocumentBody::Release(ReleaseTarget::Hold) };
                    self.plan_document(release, submissions)?;
                }
            }
        }
        Ok(())
    }

    /// Returns what the trustline lacks of `credit`, and whether that rests on saved documents alone.
    fn find_required_amount(&self, credit: &DoubtfulCredit) -> Result<(Amount, bool), ReportError> {
        if credit.amount == Amount::ZERO || self.notes.including_invoices.contains_key(&get_number_key(&credit.number))
        {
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
        for (id, credit) in &self.notes.doubtful_credits {
            let (amount, _) = self.find_required_amount(credit)?;
            if amount > Amount::ZERO && !self.is_released(credit) {
                let mut shares = BTreeMap::new();
                for share in groups.remove(id).into_iter().flatten() {
                    if parse_hold_number(&share.hold) == Some((id, credit.generation)) {
                        *shares.entry(share.invoice).or_default() += share.amount;
                    }
                }
                demands.push(Demand { credit: credit.clone(), amount, shares });
            }
        }
        Ok(demands)
    }

    /// Returns what the holds that `is_counted` leave of each of `invoices`. Those of `demands` do not count, nor do
    /// those that they replace without a gap.
    fn list_free_amounts(
        &self,
        invoices: &[Receivable],
        demands: &[Demand],
        is_counted: impl Fn(&HeldShare) -> bool,
    ) -> HashMap<String, Amount> {
        let can_overlap = self.can_overlap_holds();
        let generations: HashMap<_, _> =
            demands.iter().map(|demand| (demand.credit.get_id(), demand.credit.generation)).collect();
        let mut free_amounts: HashMap<_, _> =
            invoices.iter().map(|invoice| (invoice.number.clone(), invoice.remainder)).collect();
        for share in self.list_held_shares().filter(|share| is_counted(share)) {
            let is_own =
                parse_hold_number(&share.hold).filter(|_| !share.is_announced).is_some_and(|(id, generation)| {
                    generations.get(id).is_some_and(|current| can_overlap || generation == *current)
                });
            if let Some(amount) = free_amounts.get_mut(&share.invoice).filter(|_| !is_own) {
                *amount -= share.amount.min(*amount);
            }
        }
        free_amounts
    }

    /// Starts a new generation of each of `demands` whose holds take more out of clearing than it needs.
    fn renew_excessive_holds(
        &mut self,
        invoices: &[Receivable],
        demands: &mut [Demand],
        submissions: &mut Vec<Submission>,
    ) -> Result<(), ReportError> {
        let rests = subtract_shares(demands, &mut self.list_free_amounts(invoices, demands, |_| true));
        for (demand, _) in demands.iter_mut().zip(rests).filter(|(_, rest)| *rest < Amount::ZERO) {
            let is_exact = |invoice: &String| self.list_own_holds(invoice).count() <= MAX_EXACT_HOLD_COUNT;
            if demand.shares.keys().all(is_exact) && self.find_required_amount(&demand.credit)?.1 {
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
        let mut free_amounts = self.list_free_amounts(invoices, demands, is_counted);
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
