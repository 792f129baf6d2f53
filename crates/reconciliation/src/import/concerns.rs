//! Notices files that are not what the owner takes them for. No later export undoes all that those would do.

use sinbrook_formats::import::{FileSide, ItemKind};
use sinbrook_protocol::Amount;

use super::draft::AccountDraft;
use super::identity::{DocumentMatch, NumberIndex};
use super::{Planner, Row};

/// The least number of debtors without a row at which a complete export may be filtered or cut off.
const MIN_OMITTED_DEBTOR_COUNT: usize = 5;

/// Returns a concern if a complete export has no row of `omitted_count` of the `debtor_count` firms that owe something.
pub(super) fn check_omitted_debtors(omitted_count: usize, debtor_count: usize) -> Option<String> {
    (omitted_count >= MIN_OMITTED_DEBTOR_COUNT && 2 * omitted_count > debtor_count).then(|| {
        format!(
            "{omitted_count} of the {debtor_count} customers with open invoices have no row, so the export may be \
             filtered; an invoice that it closes by mistake needs its customer's approval afterwards"
        )
    })
}

impl Planner<'_> {
    /// Returns a concern if one of the receivable `rows` is new, and has the number and the amount of the peer's own
    /// invoice. It would be set off against that invoice.
    pub(super) fn check_side(&self, draft: &mut AccountDraft, rows: &[Row]) -> Option<String> {
        let [creditor, supplier] = [FileSide::Receivables, FileSide::Payables].map(|side| draft.get_creditor(side));
        if draft.state.get_claims(supplier) == Amount::ZERO {
            return None;
        }
        let [mut invoices, mut bills] = [creditor, supplier].map(|side| NumberIndex::new(self, side, rows));
        let items = rows.iter().filter(|row| !row.is_e_invoice && row.result_index.is_some()).map(|row| row.item);
        let item = items.filter(|item| item.kind == ItemKind::Invoice).find(|item| {
            matches!(invoices.identify_item(draft, item), Ok(DocumentMatch::New(_)))
                && matches!(bills.identify_item(draft, item), Ok(DocumentMatch::Known(bill)) if bill.has_amount_of(item))
        })?;
        Some(format!(
            "{:?} has the number and the amount of an invoice that {:?} has issued, so the file may list what this firm \
             owes; if it does, set the option side to payables",
            item.number, draft.account.peer_name
        ))
    }
}
