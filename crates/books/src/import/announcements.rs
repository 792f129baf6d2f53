//! Finds the announced money that the ledger no longer holds.
//!
//! An announcement that names no invoice holds the oldest ones. If other credit then lowers those, the ledger cuts the
//! announcement, although all its money is still on its way. It may also overlap the hold of an export's difference, which
//! is other money. The missing part is a doubtful credit.

use std::collections::{HashMap, HashSet};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::{Document, DocumentBody, DocumentKind, DocumentRecord, HoldReason};

use super::holds::MAX_VALUE_DELAY_DAYS;
use super::notes::{DoubtfulCredit, Note};
use super::outcome::Submission;
use super::preview::{Account, is_near_date};
use super::receipts::MAX_PART_COUNT;
use crate::calendar::to_civil_date;
use crate::report::ReportError;

/// Returns whether `document` is an announcement that names no invoice.
pub fn is_unnamed_announcement(document: &Document) -> bool {
    matches!(&document.body, DocumentBody::Hold { reason: HoldReason::Payment, invoices, .. } if invoices.is_empty())
}

impl Account<'_> {
    /// Notes each recent announcement that names no invoice and holds less than its amount.
    pub(super) fn note_reduced_announcements(&mut self, submissions: &mut Vec<Submission>) -> Result<(), ReportError> {
        for record in self.list_peer_documents(DocumentKind::Hold)? {
            let is_recent = is_near_date(to_civil_date(record.booked_at.get_date()), self.today);
            if is_recent && is_unnamed_announcement(&record.document) {
                let credit = DoubtfulCredit::from_announcement(&record);
                if !self.notes.doubtful_credits.contains_key(&credit.get_id())
                    && self.find_shortfall(&record)?.0 > Amount::ZERO
                {
                    self.plan_note(&Note::DoubtfulCredit(credit), submissions)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the result of [`Self::find_shortfall`] for the announcement in entry `sequence`.
    pub(super) fn find_noted_shortfall(&self, sequence: u64) -> Result<(Amount, bool), ReportError> {
        let entries = self.receivables.ledger.read_entry_ranges(vec![(self.link, sequence..=sequence)])?;
        let record = entries.into_iter().find_map(|stored| stored.into_document_record());
        record.map_or(Ok((Amount::ZERO, false)), |record| self.find_shortfall(&record))
    }

    /// Returns what the announcement in entry `sequence` still holds.
    pub(super) fn sum_announced_shares(&self, sequence: u64) -> Amount {
        self.list_held_shares().filter(|share| share.hold_sequence == sequence).map(|share| share.amount).sum()
    }

    /// Returns what `announcement` does not hold of the money that is on its way, and whether that rests on saved
    /// documents alone.
    fn find_shortfall(&self, announcement: &DocumentRecord) -> Result<(Amount, bool), ReportError> {
        let DocumentRecord { document, sequence, .. } = announcement;
        if self.find_peer_document(DocumentKind::Release, &document.number)?.is_some() {
            return Ok((Amount::ZERO, true));
        }
        if self.has_peer_document(DocumentKind::Release, &document.number)? {
            return Ok((Amount::ZERO, false));
        }
        let amount = document.get_amount().unwrap_or_default();
        let shortfall = amount - self.sum_announced_shares(*sequence) + self.sum_overlaps(*sequence, amount)?;
        if shortfall == Amount::ZERO {
            return Ok((Amount::ZERO, true));
        }
        Ok(self.find_recording_payments(announcement)?.map_or((shortfall, true), |is_saved| (Amount::ZERO, is_saved)))
    }

    /// Returns by how much the announcement of `amount` in entry `sequence` overlaps the holds of differences. A difference
    /// of its amount or its share is the same money, and a receipt moves its own hold.
    fn sum_overlaps(&self, sequence: u64, amount: Amount) -> Result<Amount, ReportError> {
        let is_open = |part: &&DoubtfulCredit| {
            part.amount > Amount::ZERO
                && part.find_receipt_id().is_some_and(|id| !self.notes.recorded_receipts.contains(id))
        };
        let parts = self.notes.doubtful_credits.values().filter(is_open);
        let receipt_hashes: HashSet<_> = parts.flat_map(|part| &part.invoice_hash).collect();
        let (mut differences, mut sum) = (HashMap::<_, Amount>::new(), Amount::ZERO);
        for (share, _) in self.list_difference_holds().into_iter().filter(|(_, hash)| !receipt_hashes.contains(hash)) {
            *differences.entry(&share.invoice).or_default() += share.amount;
        }
        for share in self.list_held_shares().filter(|share| share.hold_sequence == sequence) {
            if let Some(difference) =
                differences.get(&share.invoice).filter(|sum| ![amount, share.amount].contains(sum))
                && let Some(invoice) = self.find_exact(DocumentKind::Invoice, &share.invoice)?
            {
                sum += (share.amount + *difference - invoice.remainder).clamp(Amount::ZERO, share.amount);
            }
        }
        Ok(sum)
    }

    /// Finds the payments that record the money of `announcement` without naming it: one of its amount, or recent ones that
    /// add up to about that or to about the sum of several announcements. Returns whether they are saved.
    fn find_recording_payments(&self, announcement: &DocumentRecord) -> Result<Option<bool>, ReportError> {
        let amount = announcement.document.get_amount().unwrap_or_default();
        let (date, tolerance) = (to_civil_date(announcement.booked_at.get_date()), Amount(amount.0 / 10));
        let (mut part_sum, mut sum, mut totals) = (Amount::ZERO, Amount::ZERO, None);
        for (payment, payment_date) in self.list_recorded_payments(date, self.today)? {
            let is_recent = (date - payment_date).get_days() <= MAX_VALUE_DELAY_DAYS;
            let is_later = payment.sequence.is_none_or(|sequence| sequence > announcement.sequence);
            if !is_recent && !is_later {
                continue;
            }
            // One transfer may pay several announcements, and confirms only one.
            let document = self.find_document(DocumentKind::Payment, &payment.number)?;
            let confirmed = document.as_ref().and_then(Document::get_announcement);
            let confirmed = confirmed.map(|number| self.find_peer_document(DocumentKind::Hold, number)).transpose()?;
            let confirmed_amount = confirmed.flatten().and_then(|record| record.document.get_amount());
            let rest = (payment.amount - confirmed_amount.unwrap_or_default()).max(Amount::ZERO);
            let mut is_recording = rest == amount;
            if is_recent && is_later {
                sum = Amount::sum_capped([sum, rest]);
                part_sum = Amount::sum_capped([part_sum, if rest <= amount + tolerance { rest } else { Amount::ZERO }]);
                is_recording |= part_sum >= amount - tolerance;
            }
            if is_recent && is_later && !is_recording && sum > amount {
                if totals.is_none() {
                    totals = Some(self.list_combined_amounts(announcement)?);
                }
                // A gap of its whole amount leaves this announcement unpaid.
                let is_near =
                    |total: &Amount, paid: Amount| (*total - paid).abs().0 <= (total.0 / 10).min(amount.0 - 1);
                is_recording = totals.iter().flatten().any(|total| is_near(total, rest) || is_near(total, sum));
            }
            if is_recording {
                // The unsaved payments follow the saved ones.
                return Ok(Some(payment.sequence.is_some()));
            }
        }
        Ok(None)
    }

    /// Returns the sums of the runs of the peer's announcements that include `announcement`. Those that are released or
    /// confirmed do not count.
    fn list_combined_amounts(&self, announcement: &DocumentRecord) -> Result<HashSet<Amount>, ReportError> {
        let (date, mut records) = (to_civil_date(announcement.booked_at.get_date()), Vec::new());
        for record in self.list_peer_documents(DocumentKind::Hold)? {
            if matches!(record.document.body, DocumentBody::Hold { reason: HoldReason::Payment, .. })
                && is_near_date(to_civil_date(record.booked_at.get_date()), date)
                && !self.has_peer_document(DocumentKind::Release, &record.document.number)?
            {
                records.push(record);
            }
        }
        let amounts: Vec<_> = records.iter().map(|record| record.document.get_amount().unwrap_or_default()).collect();
        let index = records.partition_point(|record| record.sequence < announcement.sequence);
        let mut totals = HashSet::new();
        for start in index.saturating_sub(MAX_PART_COUNT - 1)..=index {
            let mut sum = Amount::sum_capped(amounts[start..index].iter().copied());
            for amount in amounts[index..].iter().take(MAX_PART_COUNT - (index - start)) {
                sum = Amount::sum_capped([sum, *amount]);
                totals.insert(sum);
            }
        }
        Ok(totals)
    }
}
