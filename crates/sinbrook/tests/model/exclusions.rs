//! The situations that the seeds leave out because of an open bug. `bugs.rs` has a failing history for each.

use crate::accounts::{Event, EventKind};
use crate::files::format_invoice_number;
use crate::history::{Action, BankFormat, ExportOption, Step};
use crate::oracle::Route;
use crate::run::Run;
use crate::view::parse_units;

impl Run {
    /// Returns the open bug that `step` may trigger. A seed ends before that step.
    pub fn find_open_bug(&self, step: &Step) -> Option<u32> {
        let find_deduction = |event: &Event| {
            let mut amounts = self.oracle.open_amounts.iter();
            amounts.find(|amount| amount.events.contains(&event.id) && self.oracle.get_deducted_amount(event) > 0)
        };
        match step.action {
            Action::Statement { format: BankFormat::Csv, first, last } => {
                let mut payments = self.accounts.iter_payments().filter(|event| (first..=last).contains(&event.day));

                payments
                    .any(|event| find_deduction(event).is_some_and(|amount| amount.import_day == event.day))
                    .then_some(360)
            }
            Action::Type { id, .. } => {
                let event = self.accounts.events.get(&id)?;
                let import_day = find_deduction(event)?.import_day;
                match event.kind {
                    EventKind::CreditNote => (import_day == event.day).then_some(362),
                    _ => {
                        (self.oracle.has_message(Route::BankRow, id) && self.is_deduction_unknown(event)).then_some(361)
                    }
                }
            }
            Action::DayBook { first, last } => {
                let mut events = self.accounts.events.values().filter(|event| (first..=last).contains(&event.day));
                (self.billed_amount > 0 && events.any(|event| event.kind == EventKind::CreditNote)).then_some(244)
            }
            Action::Export { ref options, .. }
                if !options.contains(&ExportOption::Totals) && !self.queued_invoices.is_empty() =>
            {
                Some(245)
            }
            Action::Export { made, .. } | Action::EInvoice { made, .. } => {
                let accounts = self.accounts.rewind_to(made);
                let is_reduced = |id: &_| !self.is_sent(*id) && !accounts.list_events_of(*id).is_empty();
                (accounts.invoices.keys().any(is_reduced)
                    && (self.has_misapplied_credit()
                        || (self.is_view_outdated && !self.oracle.early_payments.is_empty())))
                .then_some(347)
            }
            _ => None,
        }
    }

    /// Returns whether the node has applied booked credit to another invoice than the accounts do, or to none.
    pub fn has_misapplied_credit(&self) -> bool {
        let booked_amounts = self.view.sum_booked_amounts(&self.accounts);

        let sum_credit = |number: &str| {
            let invoice = self.view.invoices.get(number);
            invoice.map_or(0, |invoice| {
                parse_units(&invoice["amount"])
                    - parse_units(&invoice["remainder"])
                    - self.view.get_set_off_amount(number)
            })
        };
        self.accounts
            .events
            .values()
            .any(|event| booked_amounts[&event.id] > 0 && !event.allocations.keys().all(|id| self.view.is_posted(*id)))
            || self.accounts.invoices.keys().any(|&id| {
                let booked = self
                    .accounts
                    .events
                    .values()
                    .map(|event| event.get_allocation(id).max(0).min(booked_amounts[&event.id]));
                booked.sum::<i64>() != sum_credit(&format_invoice_number(id))
            })
    }
}
