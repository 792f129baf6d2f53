//! The holds of imports. Each is about one difference between a file and the node, and no other hold stands in for it.
//!
//! What they must cover follows from the log alone: their amount, less the later credits that name their invoice.

use std::collections::{BTreeSet, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, DocumentRecord, HoldReason, ReleaseTarget};

use super::outcome::{ImportState, Submission};
use super::preview::{Account, IMPORT_NUMBER_PREFIX};
use crate::calendar::to_civil_date;
use crate::numbers::hash_text;
use crate::report::ReportError;
use crate::report::receivables::{AppliedCredit, HeldShare, Reduction};

/// The number of a hold quotes at most this much of the invoice's number, so that it stays valid.
const MAX_QUOTED_NUMBER_BYTES: usize = 150;

/// The most days by which a bank dates money after an accounting program has shown it.
pub(super) const MAX_VALUE_DELAY_DAYS: i32 = 5;

/// The holds on `invoice` whose numbers start with `stem`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct HoldTarget {
    pub invoice: String,
    stem: String,
}

impl HoldTarget {
    /// `original` is the invoice that the files list. It differs from `invoice` if that restores its debt.
    pub fn new(invoice: &str, original: &str) -> Self {
        let quoted_number = &original[..original.floor_char_boundary(MAX_QUOTED_NUMBER_BYTES)];
        Self { invoice: invoice.into(), stem: format!("{IMPORT_NUMBER_PREFIX}{quoted_number} #") }
    }

    /// Returns the number of a hold of `amount`, which `count` makes unique.
    pub fn format_number(&self, count: u64, amount: Amount, import_date: Date) -> String {
        format!("{}{count} {amount} {import_date}", self.stem)
    }

    fn from_share(share: &HeldShare) -> Option<Self> {
        let (start, _) = share.hold.rsplit_once(" #").filter(|_| !share.is_announced)?;
        Some(Self::new(&share.invoice, start.strip_prefix(IMPORT_NUMBER_PREFIX)?))
    }
}

/// Returns the hold of `amount` that follows the new `invoice`. `since` has the date of the import that has shown the
/// difference, and a count that makes the number unique.
pub(super) fn build_import_hold(invoice: &str, amount: Amount, since: (Date, u64), ledger_version: u16) -> Document {
    let number = HoldTarget::new(invoice, invoice).format_number(since.1, amount, since.0);
    let (reason, invoices) = (HoldReason::get_derived(ledger_version), vec![invoice.into()]);
    Document { number, body: DocumentBody::Hold { amount, reason, invoices } }
}

impl Account<'_> {
    /// Returns whether an import holds anything, or waits for an invoice to hold.
    pub fn has_import_holds(&self) -> bool {
        // After an error the next review asks again.
        self.list_held_shares().any(|share| HoldTarget::from_share(share).is_some())
            || !self.list_deferred_invoices().is_ok_and(|invoices| invoices.is_empty())
            || !self.notes.stale_imports.is_empty()
            || !self.list_refused_invoices().is_ok_and(|invoices| invoices.is_empty())
            || self.has_doubtful_credits().unwrap_or(true)
    }

    /// Returns whether the peer accepts a hold on debt that another hold of this firm covers.
    pub(super) fn can_overlap_holds(&self) -> bool {
        HoldReason::get_derived(self.get_ledger_version()) == HoldReason::Unreconciled
    }

    /// Returns the holds of differences in the order of the log, each with the hash of the number of the invoice that the
    /// files list.
    pub(super) fn list_difference_holds(&self) -> Vec<(&HeldShare, String)> {
        let mut holds = Vec::new();
        for share in self.list_held_shares().filter(|share| HoldTarget::from_share(share).is_some()) {
            let mut originals = self.notes.restored_parts.get(&share.invoice).into_iter().flatten();
            let original = originals.find(|(number, _)| share.hold.starts_with(&HoldTarget::new("", number).stem));
            holds.push((share, hash_text(original.map_or(&share.invoice, |(number, _)| number))));
        }
        holds.sort_by_key(|(share, _)| share.hold_sequence);
        holds
    }

    fn sum_import_holds(&self, target: &HoldTarget) -> Amount {
        Amount::sum_capped(self.list_import_holds(target).iter().map(|share| share.amount))
    }

    /// Plans the documents after which imports hold `amount` for `target`, and returns the index of the last one. The
    /// new hold precedes the releases. A peer of an earlier release may have no room for it, and then more stays held, or less
    /// is added.
    pub(super) fn plan_import_hold(
        &mut self,
        target: &HoldTarget,
        amount: Amount,
        submissions: &mut Vec<Submission>,
    ) -> Result<Option<usize>, ReportError> {
        let (mut shares, held_amount) = (self.list_import_holds(target), self.sum_import_holds(target));
        let has_later_credits = !self.list_later_named_credits(target)?.is_empty();
        if amount == held_amount && !has_later_credits {
            return Ok(None);
        }
        let reason = HoldReason::get_derived(self.get_ledger_version());
        let remainder = self.find_exact(DocumentKind::Invoice, &target.invoice)?.map(|invoice| invoice.remainder);
        let own_amount = Amount::sum_capped(self.list_own_holds(&target.invoice).map(|share| share.amount));
        let mut new_amount = amount;
        let room = if self.can_overlap_holds() { Amount::MAX } else { remainder.unwrap_or_default() - own_amount };
        let has_no_room = amount > room;
        // After a credit the holds are replaced, so that it does not lower the added part.
        if has_no_room || (amount > held_amount && !has_later_credits) {
            let mut excess = held_amount - amount;
            new_amount = (-excess).min(room);
            shares.retain(|share| {
                let is_released = share.amount <= excess;
                excess -= if is_released { share.amount } else { Amount::ZERO };
                is_released
            });
        }
        let import_date =
            self.find_import_date(target, u64::MAX)?.filter(|_| amount < held_amount).unwrap_or(self.today);
        // The parts that credits leave keep the dates of their imports.
        let mut floors = Vec::new();
        if has_later_credits && !has_no_room && amount >= self.derive_held_amount(target)? {
            floors = self.list_dated_floors(target)?;
            floors.retain(|(date, _)| *date < import_date);
        }
        let (mut last_index, mut planned_amount) = (None, Amount::ZERO);
        for (import_date, floor) in floors.into_iter().chain([(import_date, new_amount)]) {
            let part = floor.min(new_amount) - planned_amount;
            if part <= Amount::ZERO {
                continue;
            }
            planned_amount += part;
            let body = DocumentBody::Hold { amount: part, reason, invoices: vec![target.invoice.clone()] };
            let number = self.choose_hold_number(target, part, import_date)?;
            let index = self.plan_document(Document { number, body }, submissions)?;
            if submissions[index].document.is_err() {
                return Ok(Some(index));
            }
            last_index = Some(index);
        }
        for share in shares {
            let release = Document { number: share.hold, body: DocumentBody::Release(ReleaseTarget::Hold) };
            last_index.get_or_insert(self.plan_document(release, submissions)?);
        }
        Ok(last_index)
    }

    /// Lowers each hold of an import by the payments and credit notes that have named its invoice since. It waits
    /// while one of them is queued, because that may still be refused or withdrawn. Then it derives the deferred holds,
    /// and those of the doubtful credits, and ends what is held for recorded receipts.
    pub fn reconcile_import_holds(&mut self, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        let targets: BTreeSet<_> = self.list_held_shares().filter_map(HoldTarget::from_share).collect();
        for target in targets {
            let amount = self.derive_held_amount(&target)?;
            if amount < self.sum_import_holds(&target) && !self.has_unsaved_named_credit(&target)? {
                let previous = self.read_held_difference(&target.invoice)?;
                self.plan_import_hold(&target, amount, submissions)?;
                self.note_hold_floor(&target.invoice, previous, (Amount::ZERO, Amount::ZERO), submissions)?;
            }
        }
        self.compare_stale_imports(submissions)?;
        self.reconcile_deferred_holds(submissions)?;
        self.reconcile_doubtful_credits(submissions)?;
        self.release_receipt_holds(submissions)
    }

    /// Returns whether [`Self::derive_held_amount`] rests on a credit that may still be refused or withdrawn.
    pub(super) fn has_unsaved_named_credit(&self, target: &HoldTarget) -> Result<bool, ReportError> {
        let is_unsaved =
            |credit: &AppliedCredit| self.get_state(credit.kind, &credit.number) != ImportState::AlreadySaved;
        Ok(self.list_later_named_credits(target)?.iter().any(is_unsaved))
    }

    /// Returns the credits that have named the invoice since it is held, unless the ledger has lowered the holds by them.
    fn list_later_named_credits(&self, target: &HoldTarget) -> Result<Vec<AppliedCredit>, ReportError> {
        let mut credits = self.list_named_credits(target)?;
        credits.retain(|credit| credit.paid_amount > credit.released_amount);
        Ok(credits)
    }

    /// Returns all credits that have named the invoice since it is held, and may be the held money.
    fn list_named_credits(&self, target: &HoldTarget) -> Result<Vec<AppliedCredit>, ReportError> {
        let Some(first_sequence) = self.list_import_holds(target).iter().map(|share| share.hold_sequence).min() else {
            return Ok(Vec::new());
        };
        let mut credits = Vec::new();
        for credit in
            self.list_applied_credits(&target.invoice).iter().filter(|credit| credit.sequence > first_sequence)
        {
            let document = self.find_document(credit.kind, &credit.number)?;
            if let Some(document) = document.filter(|document| document.get_named_invoices().contains(&target.invoice))
                && !self.is_later_money(target, credit, &document)?
            {
                credits.push(credit.clone());
            }
        }
        Ok(credits)
    }

    /// Returns whether `document` is too large, or dated too long after the holds, to be what a file has shown. No larger
    /// credit that follows them is the held money.
    fn is_later_money(
        &self,
        target: &HoldTarget,
        credit: &AppliedCredit,
        document: &Document,
    ) -> Result<bool, ReportError> {
        let Some(hold_date) = self.find_import_date(target, credit.sequence)? else { return Ok(false) };
        let held_amount = self.sum_original_amounts(target, credit.sequence)?;
        let excess = credit.paid_amount - held_amount;
        let max_day_count = if excess > Amount::ZERO { 0 } else { MAX_VALUE_DELAY_DAYS };
        match self.find_credit_date(credit)? {
            Some(date) if (date - hold_date).get_days() > max_day_count => return Ok(true),
            // It exceeds what the file has shown as open, so it is a sum that includes the held money.
            None if credit.remainder < held_amount => return Ok(false),
            _ => {}
        }
        // A file that had a credit for this invoice alone would have shown all of it.
        Ok(excess > Amount::ZERO
            && document.get_named_invoices().len() == 1
            && !self.has_earlier_reductions(target, credit, excess)?)
    }

    /// Returns the date of `credit`, unless it has none.
    fn find_credit_date(&self, credit: &AppliedCredit) -> Result<Option<Date>, ReportError> {
        let saved = self.find_exact(credit.kind, &credit.number)?;
        // Money that is recorded has arrived, whatever its date.
        Ok(saved.and_then(|saved| Some(saved.issue_date?.min(saved.booking_date.unwrap_or(self.today)))))
    }

    /// Returns whether consecutive set-offs or credits that precede `credit` and the holds of `target` add up to `amount`. A
    /// file that lacks them shows a difference that is lower by that much.
    fn has_earlier_reductions(
        &self,
        target: &HoldTarget,
        credit: &AppliedCredit,
        amount: Amount,
    ) -> Result<bool, ReportError> {
        let first_sequence = self.list_import_holds(target).iter().map(|share| share.hold_sequence).min();
        let later =
            self.list_applied_credits(&target.invoice).iter().filter(|other| Some(other.sequence) > first_sequence);
        let later_sources: HashSet<_> = later.map(|other| Some((other.kind, other.number.clone()))).collect();
        let sequence = self.find_exact(DocumentKind::Invoice, &target.invoice)?.and_then(|invoice| invoice.sequence);
        let reductions = self.list_reductions(sequence.as_slice())?.remove(&target.invoice).unwrap_or_default();
        let source = Some((credit.kind, credit.number.clone()));
        let earlier = reductions.iter().take_while(|other| other.source != source);
        let earlier = earlier.filter(|other| !later_sources.contains(&other.source));
        let has_run = |is_selected: fn(&&Reduction) -> bool| {
            let (mut sum, mut prefix_sums) = (Amount::ZERO, HashSet::new());
            earlier.clone().filter(is_selected).any(|reduction| {
                prefix_sums.insert(sum);
                sum += reduction.amount;
                prefix_sums.contains(&(sum - amount))
            })
        };
        Ok(has_run(|_| true) || has_run(|other| other.source.is_some()) || has_run(|other| other.source.is_none()))
    }

    /// Returns the date of each import that has raised the holds of `target`, oldest first, with the least that must stay held
    /// of what it and the earlier ones have shown. A credit that is dated long after an import lowers only the later parts.
    fn list_dated_floors(&self, target: &HoldTarget) -> Result<Vec<(Date, Amount)>, ReportError> {
        let mut shares = self.list_import_holds(target);
        shares.sort_by_key(|share| share.hold_sequence);
        let mut credits = Vec::new();
        for credit in if shares.len() > 1 { self.list_later_named_credits(target)? } else { Vec::new() } {
            credits.push((self.find_credit_date(&credit)?, credit.paid_amount - credit.released_amount));
        }
        let (mut floors, mut held_amount) = (Vec::new(), Amount::ZERO);
        // The floor of the last one is the derived amount.
        for share in &shares[..shares.len().saturating_sub(1)] {
            held_amount += share.amount;
            let Some(import_date) = self.find_import_date(target, share.hold_sequence + 1)? else { continue };
            let last_date = Some(import_date.saturating_add(MAX_VALUE_DELAY_DAYS.days()));
            let paid_amounts = credits.iter().filter(|(date, _)| *date <= last_date).map(|(_, amount)| *amount);
            floors.push((import_date, held_amount - Amount::sum_capped(paid_amounts)));
        }
        Ok(floors)
    }

    /// Returns the day of the last import that has raised the holds of `target` before entry `sequence`. A hold has it
    /// at the end of its number, because it may be saved much later. Earlier versions omitted it.
    fn find_import_date(&self, target: &HoldTarget, sequence: u64) -> Result<Option<Date>, ReportError> {
        let shares = self.list_import_holds(target);
        let last = shares.iter().filter(|share| share.hold_sequence < sequence).max_by_key(|share| share.hold_sequence);
        if let Some(date) = last.and_then(|share| share.hold.rsplit_once(' ')?.1.parse().ok()) {
            return Ok(Some(date));
        }
        Ok(self.read_first_hold(last.into_iter())?.map(|hold| to_civil_date(hold.booked_at.get_date())))
    }

    /// Returns the last date that a payment can have which an import has seen when it held `invoice`.
    pub(super) fn find_last_value_date(&self, invoice: &str) -> Result<Option<Date>, ReportError> {
        let date = self.find_import_date(&HoldTarget::new(invoice, invoice), u64::MAX)?;
        Ok(date.map(|date| date.saturating_add(MAX_VALUE_DELAY_DAYS.days())))
    }

    /// Returns what imports hold for `target` once they are reconciled with the saved and the unsaved credits.
    pub(super) fn derive_held_amount(&self, target: &HoldTarget) -> Result<Amount, ReportError> {
        let (held_amount, credits) = (self.sum_import_holds(target), self.list_later_named_credits(target)?);
        let paid_amount = match &credits[..] {
            // A credit of exactly the part that was not held is other money.
            [credit]
                if credit.released_amount == Amount::ZERO
                    && credit.remainder == self.sum_original_amounts(target, credit.sequence)?
                    && !self.is_part_of_held_amount(target, credit)? =>
            {
                Amount::ZERO
            }
            _ => Amount::sum_capped(credits.iter().map(|credit| credit.paid_amount - credit.released_amount)),
        };
        // What later credits of other money have cut off the holds was due to be lowered anyway.
        let named_sequences: BTreeSet<_> =
            self.list_named_credits(target)?.iter().map(|credit| credit.sequence).collect();
        let is_later_cut = |other: &&AppliedCredit| {
            credits.first().is_some_and(|first| other.sequence > first.sequence)
                && !named_sequences.contains(&other.sequence)
        };
        let cuts = self.list_applied_credits(&target.invoice).iter().filter(is_later_cut);
        let cut_amount = Amount::sum_capped(cuts.map(|other| other.released_amount));
        let floors = self.list_dated_floors(target)?.into_iter().map(|(_, floor)| floor);
        Ok(floors.fold(held_amount + cut_amount - paid_amount, Amount::max).clamp(Amount::ZERO, held_amount))
    }

    /// Returns whether `credit` and the other named credits add up to the original amount of the holds. Unless it does
    /// so alone, it must not be dated after them.
    fn is_part_of_held_amount(&self, target: &HoldTarget, credit: &AppliedCredit) -> Result<bool, ReportError> {
        let original_amount = self.sum_original_amounts(target, credit.sequence)?;
        if credit.paid_amount == original_amount {
            return Ok(true);
        }
        let paid_amount = Amount::sum_capped(self.list_named_credits(target)?.iter().map(|other| other.paid_amount));
        if paid_amount != original_amount {
            return Ok(false);
        }
        let date = self.find_document(credit.kind, &credit.number)?.and_then(|document| document.get_date());
        let first_sequence = self.list_import_holds(target).iter().map(|share| share.hold_sequence).min();
        let import_date = self.find_import_date(target, first_sequence.unwrap_or_default() + 1)?;
        Ok(date.zip(import_date).is_none_or(|(date, import_date)| to_civil_date(date) <= import_date))
    }

    /// Returns the day on which release 0.3.0 has first held an invoice that an import still holds.
    pub(super) fn find_legacy_hold_date(&self) -> Result<Option<Date>, ReportError> {
        let targets: BTreeSet<_> = self.list_held_shares().filter_map(HoldTarget::from_share).collect();
        let is_legacy = |DocumentRecord { document, .. }: &DocumentRecord| match &document.body {
            DocumentBody::Hold { reason: HoldReason::Receivable, invoices, .. } => {
                document.number.starts_with(IMPORT_NUMBER_PREFIX)
                    && invoices.iter().any(|invoice| targets.contains(&HoldTarget::new(invoice, invoice)))
            }
            _ => false,
        };
        let hold = self.receivables.list_own_documents(self.link, DocumentKind::Hold)?.into_iter().find(is_legacy);
        Ok(hold.map(|hold| to_civil_date(hold.booked_at.get_date())))
    }

    /// Returns the oldest saved hold of `shares`.
    fn read_first_hold<'s>(
        &self,
        shares: impl Iterator<Item = &'s HeldShare>,
    ) -> Result<Option<DocumentRecord>, ReportError> {
        let saved = shares.filter(|share| self.get_state(DocumentKind::Hold, &share.hold) == ImportState::AlreadySaved);
        let Some(sequence) = saved.map(|share| share.hold_sequence).min() else { return Ok(None) };
        let entries = self.receivables.ledger.read_entry_ranges(vec![(self.link, sequence..=sequence)])?;
        Ok(entries.into_iter().find_map(|stored| stored.into_document_record()))
    }

    /// Returns the amounts with which the holds of `target` were issued before entry `sequence`.
    fn sum_original_amounts(&self, target: &HoldTarget, sequence: u64) -> Result<Amount, ReportError> {
        let mut amounts = Vec::new();
        for share in self.list_import_holds(target).into_iter().filter(|share| share.hold_sequence < sequence) {
            amounts.extend(self.find_document(DocumentKind::Hold, &share.hold)?.and_then(|hold| hold.get_amount()));
        }
        Ok(Amount::sum_capped(amounts))
    }

    pub(super) fn list_import_holds(&self, target: &HoldTarget) -> Vec<HeldShare> {
        self.list_own_holds(&target.invoice).filter(|share| share.hold.starts_with(&target.stem)).cloned().collect()
    }

    /// The amount keeps it apart from a hold that an old disk lacks.
    fn choose_hold_number(
        &self,
        target: &HoldTarget,
        amount: Amount,
        import_date: Date,
    ) -> Result<String, ReportError> {
        for count in self.count_entries().. {
            let number = target.format_number(count, amount, import_date);
            if self.find_document(DocumentKind::Hold, &number)?.is_none() {
                return Ok(number);
            }
        }
        unreachable!("a log has fewer holds than there are counts")
    }
}
