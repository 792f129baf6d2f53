//! Which invoices of a workload a node may refuse.

use std::collections::{HashMap, HashSet};

use sinbrook_protocol::Amount;

use super::{Invoice, Workload};

impl Workload {
    /// Counts those of `refused_indexes` that no order of invoices and lifts justifies: the limit covers all invoices of
    /// their direction, and no number is repeated there.
    pub fn count_unjustified_refusals(&self, refused_indexes: impl Iterator<Item = usize>) -> usize {
        let get_direction = |invoice: &Invoice| (invoice.trustline, invoice.debtor_end);
        let refused_directions: Vec<_> = refused_indexes.map(|index| get_direction(&self.invoices[index])).collect();
        let mut groups: HashMap<_, _> = refused_directions.iter().map(|&direction| (direction, Vec::new())).collect();
        for invoice in self.invoices.iter().filter(|invoice| !invoice.is_payment()) {
            groups.entry(get_direction(invoice)).and_modify(|invoices| invoices.push(invoice));
        }
        groups.retain(|&(trustline, debtor_end), invoices| {
            let numbers: HashSet<_> = invoices.iter().map(|invoice| &invoice.id).collect();
            let total: Amount = invoices.iter().map(|invoice| invoice.amount).sum();
            numbers.len() == invoices.len() && total <= self.trustlines[trustline].limits[debtor_end]
        });
        refused_directions.iter().filter(|direction| groups.contains_key(direction)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::Trustline;

    #[test]
    fn only_a_binding_limit_or_a_repeated_number_justifies_a_refusal() {
        for (ids, limit, expected_count) in [(["A", "B"], 20, 1), (["A", "B"], 19, 0), (["A", "A"], 20, 0)] {
            let invoices = ids.map(|id| Invoice { id: id.into(), ..Invoice::new(None, 0, 1, Amount(10)) });
            let trustlines = vec![Trustline { firms: [0, 1], limits: [Amount::ZERO, Amount(limit)] }];
            let workload = Workload { trustlines, invoices: invoices.into(), ..Workload::default() };
            assert_eq!(workload.count_unjustified_refusals([1].into_iter()), expected_count);
        }
    }
}
