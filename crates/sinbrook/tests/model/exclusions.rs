//! The situations that the seeds leave out because of an open bug. `bugs.rs` and `open_bugs.rs` have their histories.

use crate::accounts::Event;
use crate::files::format_invoice_number;
use crate::run::Run;
use crate::view::parse_units;

impl Run {
    /// Returns whether an open bug may have left the hold with `number` at the end of a seed.
    pub fn is_hold_excluded(&self, number: &str) -> bool {
        let has_unnamed_return = self.view.get_restored_amount() > 0 && !self.oracle.unnamed_events.is_empty();
        let has_bug_243 = number.starts_with("import")
            && (has_unnamed_return || self.list_misapplied_amounts().any(|amount| amount != 0));

        !self.oracle.is_strict && has_bug_243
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
