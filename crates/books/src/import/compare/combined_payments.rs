//! Compares the invoices of a payment that names several. The ledger pays them in order, and an accounting program may
//! divide the payment in any other way.

use std::collections::{BTreeSet, HashMap};

use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, KnownInvoice};
use super::credits::sum_capped;
use crate::import::item::{ItemStatus, SettlementKind};
use crate::report::ReportError;

/// Returns whether the files attribute all that has lowered `invoice` to payments.
fn shows_only_payments(KnownInvoice { row, saved, restored_parts, is_stated, .. }: &KnownInvoice) -> bool {
    *is_stated
        && restored_parts.is_empty()
        && !row.is_refused()
        && !row.item.is_cancelled
        && row.item.settlement == Some(SettlementKind::Payment)
        && row.item.total.is_none_or(|total| total >= saved.amount)
}

impl Comparison<'_> {
    /// Returns what the files show as open of `invoice` beyond its remainder and the set-offs that the program cannot have.
    fn get_excess(&self, KnownInvoice { row, saved, reductions, .. }: &KnownInvoice) -> Amount {
        let open_amount = if row.item.status == ItemStatus::Open { row.item.amount } else { Amount::ZERO };
        let unexported = reductions.iter().filter(|other| other.source.is_none() && !self.is_exported(other.booked_at));
        (open_amount - saved.remainder - unexported.map(|set_off| set_off.amount).sum()).max(Amount::ZERO)
    }

    /// Returns the number of the payment of which the files have only a part on `invoice`. It must be the last credit, and
    /// neither another reduction nor the last exported set-offs may be what the files lack.
    fn find_divided_payment<'a>(&self, invoice: &'a KnownInvoice) -> Option<&'a str> {
        let last = invoice.reductions.iter().rfind(|reduction| reduction.source.is_some())?;
        let Some((DocumentKind::Payment, number)) = &last.source else { return None };
        let (excess, mut set_off_sum) = (self.get_excess(invoice), Amount::ZERO);
        let is_part = invoice.row.item.has_open_amount && (Amount(1)..last.amount).contains(&excess);
        let has_other_cause = invoice.reductions.iter().rev().any(|other| {
            if other.source.is_none() && self.is_exported(other.booked_at) {
                set_off_sum += other.amount;
            }
            other.amount == excess || set_off_sum == excess
        });
        (is_part && !has_other_cause && shows_only_payments(invoice)).then_some(number)
    }

    /// Ends the differences of the `invoices` that one payment names, if the files have exactly as much less of it on some
    /// of them as they have more on the others.
    pub(super) fn explain_combined_payments(&self, invoices: &mut [KnownInvoice]) -> Result<(), ReportError> {
        let payments: BTreeSet<_> =
            invoices.iter().filter_map(|invoice| self.find_divided_payment(invoice)).map(String::from).collect();
        if payments.is_empty() {
            return Ok(());
        }
        let mut indexes: HashMap<_, _> =
            invoices.iter().enumerate().map(|(index, invoice)| (invoice.saved.number.clone(), index)).collect();
        for payment in payments {
            let numbers = self.list_named_invoices(DocumentKind::Payment, &payment)?;
            let named: BTreeSet<_> = numbers.iter().filter_map(|number| indexes.get(number).copied()).collect();
            let (higher, mut lower): (Vec<_>, Vec<_>) =
                named.into_iter().partition(|index| self.find_divided_payment(&invoices[*index]) == Some(&payment));
            lower.retain(|index| {
                let invoice = &invoices[*index];
                self.get_excess(invoice) + invoice.overtaken_amount == Amount::ZERO && shows_only_payments(invoice)
            });
            let excess = sum_capped(higher.iter().map(|index| self.get_excess(&invoices[*index])));
            if excess == Amount::ZERO || excess != sum_capped(lower.iter().map(|index| invoices[*index].difference)) {
                continue;
            }
            for index in higher.iter().chain(&lower) {
                let invoice = &mut invoices[*index];
                invoice.explain_amount(invoice.difference);
                (invoice.unbooked_amount, invoice.cause) = (Amount::ZERO, None);
                indexes.remove(&invoice.saved.number);
            }
            for index in higher {
                (invoices[index].surplus, invoices[index].overtaken_amount) = (Amount::ZERO, Amount::ZERO);
            }
        }
        Ok(())
    }
}
