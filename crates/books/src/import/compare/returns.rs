//! Finds the invoices whose debt a return restores that release 0.3.0 has booked, which wrote no notes.

use std::collections::HashMap;

use jiff::ToSpan;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{Comparison, IdentifiedRows};
use crate::import::item::ItemStatus;
use crate::report::ReportError;

/// That release paired no return with an older payment.
const MAX_RETURNED_PAYMENT_AGE_DAYS: i64 = 365;

impl Comparison<'_> {
    /// Links each such return to the only earlier payment of its amount, or to the only one whose invoice `rows` show as
    /// open again. Otherwise it is held if they show an invoice of one of those payments as closed.
    pub(super) fn link_earlier_returns(&mut self, rows: &mut IdentifiedRows) -> Result<(), ReportError> {
        let today = self.firm.view.today;
        let mut returns = self.firm.receivables.list_open_returns(self.account.link)?;
        returns.retain(|invoice| !self.account.notes.restored_parts.contains_key(&invoice.number));
        let listed = rows.known_invoices.iter().filter(|_| !returns.is_empty()).filter(|row| !row.is_e_invoice);
        let open_amounts: HashMap<_, _> = listed
            .map(|row| {
                (
                    row.get_saved_number(),
                    if row.item.status == ItemStatus::Open { row.item.amount } else { Amount::ZERO },
                )
            })
            .collect();
        for restoring in returns {
            let first_date =
                restoring.booking_date.unwrap_or(today).saturating_sub(MAX_RETURNED_PAYMENT_AGE_DAYS.days());
            let (mut candidates, mut reopened, mut is_closed) = (Vec::new(), Vec::new(), false);
            for (payment, _) in self.account.list_recorded_payments(first_date, today)? {
                if payment.amount != restoring.amount
                    || payment.sequence.is_none()
                    || payment.sequence > restoring.sequence
                {
                    continue;
                }
                let mut is_reopened = false;
                for (number, _) in self.account.list_paid_invoices(&payment.number)? {
                    let Some(open_amount) = open_amounts.get(&*number) else { continue };
                    let invoice = self.account.find_exact(DocumentKind::Invoice, &number)?;
                    is_reopened |= invoice.is_some_and(|invoice| *open_amount > invoice.remainder);
                    is_closed = true;
                }
                reopened.extend(is_reopened.then(|| payment.number.clone()));
                candidates.push(payment.number);
            }
            if let ([payment], _) | (_, [payment]) = (&candidates[..], &reopened[..]) {
                let (payments, submissions) = ([(&**payment, restoring.amount)], &mut self.findings.submissions);
                self.account.plan_restoration(&restoring.number, &payments, &[], &[], submissions)?;
            } else if is_closed && reopened.is_empty() {
                rows.ambiguous_invoices.insert(restoring.number, Amount::ZERO);
            }
        }
        Ok(())
    }
}
