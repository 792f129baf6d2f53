//! Finds what the holds of differences cover of the receipts, where other holds overlap them.
//!
//! The ledger cuts each hold to its invoice by itself, so the holds of two amounts on one invoice may take less than their
//! sum out of clearing. A receipt names no invoice, and must then hold the rest of another one.

use std::collections::{HashMap, HashSet};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::doubtful_credits::parse_hold_number;
use super::holds::MAX_VALUE_DELAY_DAYS;
use super::notes::DoubtfulCredit;
use super::preview::Account;
use crate::calendar::to_civil_date;
use crate::report::ReportError;
use crate::report::receivables::HeldShare;

impl Account<'_> {
    /// Returns what the holds of differences cover beside the holds of other money than the open `parts` of receipts, by
    /// the hash of the number of the invoice that the files list.
    pub(super) fn sum_receipt_cover(&self, parts: &[&DoubtfulCredit]) -> Result<HashMap<String, Amount>, ReportError> {
        let mut parts_by_invoice = HashMap::<_, Vec<_>>::new();
        for part in parts {
            part.invoice_hash.iter().for_each(|hash| parts_by_invoice.entry(hash).or_default().push(*part));
        }
        if parts_by_invoice.is_empty() {
            return Ok(HashMap::new());
        }
        let (holds, disputes) = (self.list_difference_holds(), self.list_disputed_shares()?);
        let difference_sequences: HashSet<_> = holds.iter().map(|(share, _)| share.hold_sequence).collect();
        let mut other_shares = HashMap::<_, Vec<_>>::new();
        for share in self.list_held_shares().filter(|share| !difference_sequences.contains(&share.hold_sequence)) {
            if share.is_announced || parse_hold_number(&share.hold).is_none() {
                other_shares.entry(&share.invoice).or_default().push(share);
            }
        }
        let mut disputed_amounts = HashMap::<_, Amount>::new();
        disputes.iter().for_each(|share| *disputed_amounts.entry(&share.invoice).or_default() += share.amount);
        let (mut free_amounts, mut covered_amounts) = (HashMap::new(), HashMap::<_, Amount>::new());
        for (share, hash) in holds {
            let Some(parts) = parts_by_invoice.get(&hash) else { continue };
            if !free_amounts.contains_key(&share.invoice) {
                let others = other_shares.remove(&share.invoice).unwrap_or_default();
                let other_amount = self.sum_other_money(others, parts.clone())?
                    + disputed_amounts.get(&share.invoice).copied().unwrap_or_default();
                let invoice = self.find_exact(DocumentKind::Invoice, &share.invoice)?;
                let remainder = invoice.map(|invoice| invoice.remainder).unwrap_or_default();
                free_amounts.insert(&share.invoice, (remainder - other_amount).max(Amount::ZERO));
            }
            let free_amount = free_amounts.entry(&share.invoice).or_default();
            let amount = share.amount.min(*free_amount);
            *free_amount -= amount;
            *covered_amounts.entry(hash).or_default() += amount;
        }
        Ok(covered_amounts)
    }

    /// Returns the sum of `shares` without those that are about the receipt of one of `parts`: an announcement of its
    /// amount from shortly before it, or a hold of this firm that has its amount.
    fn sum_other_money(&self, shares: Vec<&HeldShare>, mut parts: Vec<&DoubtfulCredit>) -> Result<Amount, ReportError> {
        let mut sum = Amount::ZERO;
        for share in shares {
            let find_record = || self.find_peer_document(DocumentKind::Hold, &share.hold);
            let announcement = share.is_announced.then(find_record).transpose()?.flatten();
            let is_same_money = |part: &&DoubtfulCredit| {
                part.receipt.is_some_and(|(date, amount)| match &announcement {
                    Some(record) => {
                        let day_count = (date - to_civil_date(record.booked_at.get_date())).get_days();
                        record.document.get_amount() == Some(amount) && (0..=MAX_VALUE_DELAY_DAYS).contains(&day_count)
                    }
                    None => share.amount == amount,
                })
            };
            match parts.iter().position(is_same_money) {
                Some(index) => drop(parts.swap_remove(index)),
                None => sum += share.amount,
            }
        }
        Ok(sum)
    }
}
