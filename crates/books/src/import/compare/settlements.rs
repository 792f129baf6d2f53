//! Keeps the documents that one import suggests from adding up to more than the money that its files show.
//!
//! Holds may exceed that money: a receipt is held beside another hold of its invoice, and beside an earlier difference that
//! may be the same money. A document for each of them would book it twice.

use sinbrook_protocol::Amount;

use super::comparison::Comparison;
use super::credits::sum_capped;
use super::report::{ImportedItem, Remedy};
use crate::import::notes::DoubtfulCredit;
use crate::report::ReportError;

/// The money of one trustline that the node lacks, and that the files give to no invoice.
#[derive(Default)]
pub(super) struct UnappliedMoney {
    /// The receipts in lists of transactions.
    pub listed_receipts: Amount,
    /// The refused credit notes, and the unapplied credit in files with open amounts.
    pub other_credit: Amount,
}

impl Comparison<'_> {
    /// Suggests no document for the rows whose differences exceed the money. Those are `listed_rows`, and the unlisted ones
    /// from `first_index` on.
    pub(super) fn limit_settlements(
        &mut self,
        listed_rows: &mut [&mut ImportedItem],
        first_index: usize,
    ) -> Result<(), ReportError> {
        let UnappliedMoney { listed_receipts, other_credit } = std::mem::take(&mut self.findings.unapplied_money);
        let receipt_amount = listed_receipts.max(self.sum_held_receipts()?);
        let rows = listed_rows.iter_mut().map(|row| &mut **row).chain(&mut self.findings.unlisted_rows[first_index..]);
        let mut rows: Vec<_> =
            rows.filter(|row| row.difference.is_some_and(|difference| difference.remedy != Remedy::Release)).collect();
        // A difference of an export may be one of the receipts.
        let exported = rows.iter().filter(|row| row.item.has_open_amount || self.options.complete);
        let mut rest = sum_capped([other_credit, receipt_amount - sum_capped(exported.map(|row| row.stated_amount))]);
        let get_amount = |row: &ImportedItem| {
            row.difference.map_or(Amount::ZERO, |difference| (difference.amount - row.stated_amount).max(Amount::ZERO))
        };
        rows.sort_by_key(|row| get_amount(row) != rest);
        for row in rows {
            if get_amount(row) <= rest {
                rest -= get_amount(row);
            } else if let Some(difference) = &mut row.difference {
                difference.remedy = Remedy::Release;
                row.outcome.message.get_or_insert_default().push_str(
                    "; another row or an earlier import may be about the same money, so import the bank statement or \
                     record each payment once",
                );
            }
        }
        Ok(())
    }

    /// Returns the sum of the noted receipts that no payment records.
    fn sum_held_receipts(&self) -> Result<Amount, ReportError> {
        let credits = &self.account.notes.doubtful_credits;
        if credits.is_empty() {
            return Ok(Amount::ZERO);
        }
        let open_receipts = self.account.list_open_receipts()?;
        let has_no_invoice = |part: &&DoubtfulCredit| {
            part.invoice_hash.is_none() && part.find_receipt_id().is_some_and(|id| open_receipts.contains_key(id))
        };
        let amounts = credits.values().filter(has_no_invoice).map(|part| part.amount);
        Ok(sum_capped(amounts.chain(self.account.sum_open_parts()?.into_values())))
    }
}
