//! Stops a construction invoice that may include another one of its trustline, or be included in one.

use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::Comparison;
use super::report::ImportedItem;
use crate::import::item::ItemStatus;
use crate::import::notes::{ConstructionInvoice, Note};
use crate::numbers::{get_number_key, hash_text};
use crate::report::ReportError;

impl Comparison<'_> {
    /// Marks those of the new construction invoices in `rows` as unclear, and notes the others for later imports.
    pub(super) fn check_cumulative_invoices(&mut self, rows: &mut [&mut ImportedItem]) -> Result<(), ReportError> {
        let mut items = Vec::new();
        for item in rows.iter_mut().map(|row| &mut row.item).filter(|item| item.may_be_cumulative) {
            let saved = self.account.find_similar_documents(DocumentKind::Invoice, &item.number)?;
            items.push((
                saved.iter().all(|saved| saved.issue_date.is_some_and(|date| Some(date) != item.issue_date)),
                item,
            ));
        }
        items.sort_by_key(|(is_new, item)| (*is_new, item.issue_date, item.amount));
        for (is_new, item) in items {
            let invoice = ConstructionInvoice {
                number_hash: hash_text(&get_number_key(&item.number)),
                date: item.issue_date,
                total: item.total.unwrap_or(item.amount),
                has_deduction: item.is_prepaid,
            };
            let mut others = self.account.notes.construction_invoices.iter().filter(|_| is_new);
            match others.find(|other| may_include(&invoice, other) || may_include(other, &invoice)) {
                _ if is_new && item.status != ItemStatus::Open => {}
                Some(other) => {
                    let reason = format!(
                        "it may include the construction invoice of {} to this customer, or be included in it; \
                         issue the amount that it adds by hand, or set --columns kind= if each has only its own work",
                        other.total
                    );
                    (item.status, item.settlement) = (ItemStatus::Unclear(reason), None);
                }
                _ => drop(self.account.plan_note(&Note::Construction(invoice), &mut self.findings.submissions)?),
            }
        }
        Ok(())
    }
}

/// Returns whether the total of `later` may contain that of `earlier`, and nothing is deducted for that.
fn may_include(later: &ConstructionInvoice, earlier: &ConstructionInvoice) -> bool {
    !later.has_deduction
        && later.total >= earlier.total
        && later.date.zip(earlier.date).is_none_or(|(later, earlier)| later >= earlier)
        && (&later.number_hash, later.date) != (&earlier.number_hash, earlier.date)
}
