//! The situations that the seeds leave out because of an open bug. `bugs.rs` has a failing history for each.

use crate::accounts::Event;
use crate::files::format_invoice_number;
use crate::history::{Action, ExportOption, Id, Step};
use crate::run::Run;
use crate::view::parse_units;

impl Run {
    /// Returns the open bug that `step` may trigger. A seed ends before that step.
    pub fn find_open_bug(&self, step: &Step) -> Option<u32> {
        match step.action {
            Action::Export { ref options, .. }
                if !options.contains(&ExportOption::Totals) && !self.queued_invoices.is_empty() =>
            {
                Some(245)
            }
            Action::Export { made, .. } | Action::EInvoice { made, .. } => {
                let accounts = self.accounts.rewind_to(made);
                let is_reduced = |id: &Id| !self.is_sent(*id) && !accounts.list_events_of(*id).is_empty();
                let is_misapplied = self.list_misapplied_amounts().any(|amount| amount != 0) || self.is_view_outdated;
                (is_misapplied && !self.oracle.unnamed_events.is_empty() && accounts.invoices.keys().any(is_reduced))
                    .then_some(347)
            }
            _ => None,
        }
    }

    /// Returns whether an open bug may have left the hold with `number` at the end of a seed.
    pub fn is_hold_excluded(&self, number: &str) -> bool {
        let has_unposted_payment = || {
            let mut payments = self.accounts.iter_payments();
            payments.any(|event| !event.allocations.keys().all(|id| self.view.is_posted(*id)))
        };
        let has_bug_243 = number.starts_with("import") && self.list_misapplied_amounts().any(|amount| amount != 0);
        let has_bug_246 = number.starts_with("doubtful credit") && has_unposted_payment();
        !self.oracle.is_strict && (has_bug_243 || has_bug_246)
    }

    /// Returns, for each posted invoice, by how much the node's credit on it exceeds what the accounts apply to it.
    fn list_misapplied_amounts(&self) -> impl Iterator<Item = i64> {
        let booked_amounts = self.view.sum_booked_amounts(&self.accounts);
        self.accounts.invoices.keys().filter_map(move |&id| {
            let number = format_invoice_number(id);
            let invoice = self.view.invoices.get(&number)?;
            let reduction = parse_units(&invoice["amount"]) - parse_units(&invoice["remainder"]);
            let get_share = |event: &Event| event.get_allocation(id).clamp(0, booked_amounts[&event.id]);
            Some(
                reduction
                    - self.view.get_set_off_amount(&number)
                    - self.accounts.events.values().map(get_share).sum::<i64>(),
            )
        })
    }
}
