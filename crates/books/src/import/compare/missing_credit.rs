//! Warns of debt that the files show as open and the node does not, as after a refund that the node lacks.

use std::collections::HashSet;

use sinbrook_protocol::Amount;

use super::attribution::CreditKey;
use super::comparison::{Comparison, KnownInvoice};
use super::credits::sum_capped;
use crate::calendar::to_civil_date;
use crate::report::ReportError;

/// An accounting program may lack a payment or a credit note for this long after the node has saved it.
const MAX_BOOKING_DELAY_DAYS: i32 = 14;
/// The most invoices that one warning names.
const MAX_QUOTED_INVOICE_COUNT: usize = 5;

impl Comparison<'_> {
    /// Warns of the credits that have lowered `invoices` on the node but not in the files, unless those have them
    /// `listed_as_unapplied`. Of the credits that do not name their invoice, no row explains `unexplained_amount`.
    pub(super) fn warn_of_missing_credit(
        &mut self,
        invoices: &[KnownInvoice],
        mut unexplained_amount: Amount,
        listed_as_unapplied: &HashSet<CreditKey>,
    ) -> Result<(), ReportError> {
        let mut missing_amounts = Vec::new();
        for invoice in
            invoices.iter().filter(|invoice| invoice.row.item.has_open_amount && invoice.surplus > Amount::ZERO)
        {
            let [mut unnamed_amount, mut overdue_amount, mut pending_amount] = [Amount::ZERO; 3];
            for reduction in &invoice.reductions {
                let age_days = (self.firm.view.today - to_civil_date(reduction.booked_at.get_date())).get_days();
                *match &reduction.source {
                    None if !self.is_exported(reduction.booked_at) => continue,
                    None => &mut pending_amount,
                    Some(_) if age_days <= MAX_BOOKING_DELAY_DAYS => &mut pending_amount,
                    Some(key) if listed_as_unapplied.contains(key) => &mut pending_amount,
                    Some((kind, number)) if !self.list_named_invoices(*kind, number)?.contains(&reduction.invoice) => {
                        &mut unnamed_amount
                    }
                    Some(_) => &mut overdue_amount,
                } += reduction.amount;
            }
            let surplus = (invoice.surplus - pending_amount).max(Amount::ZERO);
            let unexplained_share = surplus.min(unnamed_amount).min(unexplained_amount);
            unexplained_amount -= unexplained_share;
            let amount = sum_capped([unexplained_share, (surplus - unnamed_amount).min(overdue_amount)]);
            missing_amounts.extend((amount > Amount::ZERO).then_some((&invoice.saved.number, amount)));
        }
        if missing_amounts.is_empty() {
            return Ok(());
        }
        let numbers = missing_amounts.iter().take(MAX_QUOTED_INVOICE_COUNT).map(|(number, _)| format!("{number:?}"));
        self.findings.warnings.push(format!(
            "{:?} owes {} more in the files than on the node, whose payments or credit notes have lowered invoice {}; if that \
             money was refunded or recorded twice, issue an invoice for it, and otherwise apply it in the accounting program",
            self.account.get_peer_name(),
            sum_capped(missing_amounts.iter().map(|(_, amount)| *amount)),
            Vec::from_iter(numbers).join(", ")
        ));
        Ok(())
    }
}
