//! Holds debt for the payments of a file that are applied to no invoice, and that the node lacks.

use std::collections::{HashMap, HashSet};

use sinbrook_protocol::Amount;

use super::comparison::{Comparison, KnownInvoice};
use super::credits::{spread_amount, sum_capped};
use super::report::ImportedItem;
use crate::import::holds::HoldTarget;
use crate::import::item::{ImportItem, describe_unapplied_amount};
use crate::import::notes::{DoubtfulCredit, Note};
use crate::import::outcome::RowError;
use crate::numbers::hash_text;
use crate::report::ReportError;

/// A payment of a file that the node lacks.
#[derive(Clone)]
pub(super) struct Receipt {
    pub item: ImportItem,
    /// `None` unless it is from a list of transactions. A file with open amounts has it again each time.
    pub identity: Option<ReceiptIdentity>,
}

#[derive(Clone)]
pub(super) struct ReceiptIdentity {
    pub id: String,
    /// `None` if it corrects a receipt that an earlier file had.
    pub note: Option<Note>,
    /// The ids that its transaction had with another reference or date.
    pub earlier_ids: Vec<String>,
    /// The hash of the number of its transaction.
    pub transaction_hash: Option<String>,
}

/// A part of the missing credit, and the known invoice that is held for it, if any. It is `None` if new invoices are
/// refused for it.
type Placement = (Amount, Option<Option<String>>);

/// Returns the amount of `receipt` before a part of it was applied.
pub(super) fn get_whole_amount(receipt: &ImportItem) -> Amount {
    receipt.total.unwrap_or_default().abs().max(receipt.amount)
}

impl Comparison<'_> {
    /// Holds the `amount` of credit that the files have and the node lacks, which includes `receipts`. Returns the notes
    /// that must follow the holds, and the parts of the receipts whose holds must outlive their invoices.
    ///
    /// A list of transactions has only the receipts of its period, so a new one adds to what earlier imports hold.
    pub(super) fn hold_receipts(
        &mut self,
        mut amount: Amount,
        receipts: &[Receipt],
        known_invoices: &mut [KnownInvoice],
        new_invoices: &mut [&mut ImportedItem],
    ) -> Result<(Vec<Note>, Vec<DoubtfulCredit>), ReportError> {
        let cause = describe_unapplied_amount(self.account.get_peer_name(), amount);
        let listed = receipts.iter().filter_map(|receipt| Some((&receipt.item, receipt.identity.as_ref()?)));
        for Receipt { item, .. } in
            receipts.iter().filter(|receipt| receipt.identity.is_none() && amount > Amount::ZERO)
        {
            let note = Note::Unapplied(item.issue_date, get_whole_amount(item));
            self.account.plan_note(&note, &mut self.findings.submissions)?;
        }
        let money = &mut self.findings.unapplied_money;
        money.listed_receipts = amount.min(sum_capped(listed.clone().map(|(item, _)| item.amount)));
        money.other_credit = amount - money.listed_receipts;
        let listed_ids: HashSet<_> = listed.clone().map(|(_, identity)| identity.id.as_str()).collect();
        if self.options.release {
            let is_listed =
                |credit: &DoubtfulCredit, _: &_| credit.find_receipt_id().is_some_and(|id| listed_ids.contains(id));
            self.account.end_doubtful_credits(is_listed, &mut self.findings.submissions)?;
        }
        let open_receipts = self.account.list_open_receipts()?;
        let (mut notes, mut new_receipts, mut unplaced_receipts) = (Vec::new(), Vec::new(), Vec::new());
        let part_matches = self.account.match_receipt_parts(&self.account.match_noted_receipts()?)?;
        let recorded_parts = self.account.group_part_matches(part_matches);
        for (item, ReceiptIdentity { id, note, .. }) in listed {
            amount -= recorded_parts.get(id).map_or(Amount::ZERO, |parts| amount.min(parts.amount));
            match open_receipts.get(id) {
                Some(held_amount) => amount -= amount.min(*held_amount),
                None => unplaced_receipts.push((id.as_str(), item)),
            }
            if let Some(note) = note
                && !self.account.has_note(note)?
            {
                new_receipts.push((id.as_str(), item));
                notes.push(note.clone());
            }
        }
        if !self.options.release {
            let mut excesses = Vec::new();
            for invoice in known_invoices.iter() {
                let target = HoldTarget::new(&invoice.saved.number, &invoice.saved.number);
                excesses.push(self.account.derive_held_amount(&target)? - invoice.difference);
            }
            let new_amount = sum_capped(new_receipts.iter().map(|(_, receipt)| receipt.amount));
            let covered_receipts = self.list_covered_receipts(new_receipts, sum_capped(excesses.iter().copied()))?;
            let covered_amount = sum_capped(covered_receipts.iter().map(|(_, receipt)| receipt.amount));
            let covered_ids: HashSet<_> = covered_receipts.iter().map(|(id, _)| *id).collect();
            unplaced_receipts.retain(|(id, _)| !covered_ids.contains(id));
            self.note_covered_receipts(covered_receipts, known_invoices, &excesses)?;
            let least_amount = amount.min(new_amount - covered_amount);
            for (invoice, excess) in known_invoices.iter_mut().zip(excesses) {
                // Missing credit stays where an earlier import holds it.
                let share = excess.min(if listed_ids.is_empty() { amount } else { Amount::MAX });
                if share > Amount::ZERO {
                    amount = (amount - share).max(least_amount);
                    invoice.difference += share;
                    invoice.cause = Some("this or an earlier file has unapplied payments or credits".into());
                }
            }
        }
        let amounts: Vec<_> = receipts.iter().map(|receipt| receipt.item.amount).collect();
        let placements = self.hold_missing_credit(amount, cause, &amounts, known_invoices, new_invoices);
        Ok((notes, self.split_receipts(unplaced_receipts, placements)))
    }

    /// Returns the parts of `receipts` that `placements` hold, or have no invoice for.
    fn split_receipts(
        &self,
        mut receipts: Vec<(&str, &ImportItem)>,
        placements: Vec<Placement>,
    ) -> Vec<DoubtfulCredit> {
        let build_part = |(id, item): (&str, &ImportItem), amount, invoice: &Option<Option<String>>| {
            let receipt = (item.issue_date.unwrap_or(self.firm.view.today), get_whole_amount(item));
            Some(DoubtfulCredit::from_receipt(id, receipt, amount, invoice.as_ref()?.as_deref()))
        };
        let (mut by_amount, mut parts, mut other_placements) = (HashMap::<_, Vec<_>>::new(), Vec::new(), Vec::new());
        receipts.iter().for_each(|receipt| by_amount.entry(receipt.1.amount).or_default().push(*receipt));
        let mut placed_ids = HashSet::new();
        for (amount, invoice) in placements {
            match by_amount.get_mut(&amount).and_then(Vec::pop) {
                Some(receipt) => {
                    placed_ids.insert(receipt.0);
                    parts.extend(build_part(receipt, amount, &invoice));
                }
                None => other_placements.push((amount, invoice)),
            }
        }
        receipts.retain(|(id, _)| !placed_ids.contains(id));
        let mut other_placements = other_placements.into_iter().peekable();
        for receipt in receipts {
            let mut rest = receipt.1.amount;
            while let Some((free_amount, invoice)) = other_placements.peek_mut().filter(|_| rest > Amount::ZERO) {
                let amount = rest.min(*free_amount);
                (rest, *free_amount) = (rest - amount, *free_amount - amount);
                parts.extend(build_part(receipt, amount, invoice));
                other_placements.next_if(|(free_amount, _)| *free_amount == Amount::ZERO);
            }
        }
        parts
    }

    /// Returns those of `receipts` that release 0.3.0, which wrote no notes, has held. Of the `held_amount`, the part
    /// without notes must equal one receipt, or the sum of the oldest ones, and none of them may follow the hold.
    fn list_covered_receipts<'r>(
        &self,
        mut receipts: Vec<(&'r str, &'r ImportItem)>,
        held_amount: Amount,
    ) -> Result<Vec<(&'r str, &'r ImportItem)>, ReportError> {
        let unnoted_amount = held_amount - self.account.notes.receipt_amount;
        if unnoted_amount <= Amount::ZERO {
            return Ok(Vec::new());
        }
        let Some(hold_date) = self.account.find_legacy_hold_date()? else { return Ok(Vec::new()) };
        receipts.retain(|(_, receipt)| receipt.issue_date.is_some_and(|date| date <= hold_date));
        receipts.sort_by_key(|(_, receipt)| receipt.issue_date);
        let mut sum = Amount::ZERO;
        for (index, (_, receipt)) in receipts.iter().enumerate() {
            sum = sum_capped([sum, receipt.amount]);
            if [sum, receipt.amount].contains(&unnoted_amount) {
                return Ok(receipts[if sum == unnoted_amount { 0 } else { index }..=index].to_vec());
            }
        }
        Ok(Vec::new())
    }

    /// Notes the parts of those `receipts` on the `invoices` whose holds exceed their differences by `excesses`, so that
    /// they move like any others. Those holds keep their floor, because they may also stand for what an export has shown.
    fn note_covered_receipts(
        &mut self,
        receipts: Vec<(&str, &ImportItem)>,
        invoices: &[KnownInvoice],
        excesses: &[Amount],
    ) -> Result<(), ReportError> {
        if receipts.is_empty() {
            return Ok(());
        }
        let (numbers, noted_amounts) =
            (invoices.iter().map(|known| &known.saved.number), self.account.sum_open_parts()?);
        let subtract_noted = |(number, excess): (&String, &Amount)| {
            (*excess - noted_amounts.get(&hash_text(number)).copied().unwrap_or_default()).max(Amount::ZERO)
        };
        let free_amounts: Vec<_> = numbers.clone().zip(excesses).map(subtract_noted).collect();
        let amounts: Vec<_> = receipts.iter().map(|(_, receipt)| receipt.amount).collect();
        let shares = spread_amount(sum_capped(amounts.iter().copied()), &free_amounts, &amounts);
        let shares = shares.into_iter().zip(numbers).filter(|(share, _)| *share > Amount::ZERO);
        let placements = shares.map(|(share, number)| (share, Some(Some(number.clone())))).collect();
        for part in self.split_receipts(receipts, placements) {
            self.account.plan_doubtful_credit(part, false, &mut self.findings.submissions)?;
        }
        Ok(())
    }

    /// Spreads `amount` over the customer's invoices: a known one is held, and a new one is not posted, because it
    /// could be set off before a hold follows it. An invoice of exactly a payment's amount goes first.
    fn hold_missing_credit(
        &mut self,
        amount: Amount,
        cause: String,
        payments: &[Amount],
        known_invoices: &mut [KnownInvoice],
        new_invoices: &mut [&mut ImportedItem],
    ) -> Vec<Placement> {
        let known =
            known_invoices.iter().map(|invoice| (invoice.saved.remainder - invoice.difference).max(Amount::ZERO));
        let open_amounts: Vec<_> = known.chain(new_invoices.iter().map(|row| row.item.amount)).collect();
        let shares = spread_amount(amount, &open_amounts, payments);
        let (known_shares, new_shares) = shares.split_at(known_invoices.len());
        for (invoice, &share) in known_invoices.iter_mut().zip(known_shares).filter(|(_, share)| **share > Amount::ZERO)
        {
            (invoice.difference, invoice.cause) = (invoice.difference + share, Some(cause.clone()));
        }
        for (row, share) in new_invoices.iter_mut().zip(new_shares).filter(|(_, share)| **share > Amount::ZERO) {
            row.covered_amount = *share;
            let message = format!("{cause}; apply them in the accounting program, and export the open amounts");
            row.outcome.set_error(RowError::new("unapplied_payment", message));
        }
        self.findings.warnings.push(cause);
        let invoices = known_invoices.iter().map(|invoice| Some(Some(invoice.saved.number.clone())));
        let rest = (amount - sum_capped(shares.iter().copied()), Some(None));
        let placements = shares.iter().copied().zip(invoices.chain(std::iter::repeat(None))).chain([rest]);
        placements.filter(|(amount, _)| *amount > Amount::ZERO).collect()
    }
}
