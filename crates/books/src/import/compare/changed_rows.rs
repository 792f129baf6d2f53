//! Holds a posted invoice whose row now has another customer or currency, and so is not compared with it.

use sinbrook_protocol::{Amount, LinkId};

use super::comparison::Findings;
use super::credits::get_reduction;
use super::identity::{ListedNumbers, QueuedDocuments, find_unlisted_document};
use super::report::ImportedItem;
use crate::import::firm::Firm;
use crate::import::item::{ImportItem, ItemKind, ItemStatus};
use crate::import::outcome::{RowError, RowOutcome};
use crate::report::ReportError;
use crate::report::receivables::Receivable;

pub(super) const OTHER_CUSTOMER_REASON: &str = "a file gives it to another customer";

impl Findings {
    /// Adds a row that shows `invoice` as closed for `reason`. It `may_be_owed` if its customer may only have another name.
    pub fn add_changed_invoice(&mut self, firm: &Firm, invoice: &Receivable, reason: &str, may_be_owed: bool) {
        let item = ImportItem {
            number: invoice.number.clone(),
            counterparty: firm.get_trustline(invoice.link).get_peer_name().into(),
            issue_date: invoice.issue_date,
            status: ItemStatus::Closed(reason.into()),
            may_be_owed,
            ..ImportItem::default()
        };
        self.readdressed_rows.entry(invoice.link).or_default().push(ImportedItem::new(item, RowOutcome::default()));
    }

    /// Adds such a row for the invoice that equals `row`, which is refused with `error`. Its customer has `link`.
    pub fn add_refused_row(
        &mut self,
        firm: &Firm,
        queued: &QueuedDocuments,
        assigned_numbers: &ListedNumbers,
        row: &ImportedItem,
        error: &RowError,
        link: Option<LinkId>,
    ) -> Result<(), ReportError> {
        let item = &row.item;
        let is_reduced = item.status != ItemStatus::Open || get_reduction(item) > Amount::ZERO;
        let reason = match &*error.code {
            _ if item.kind != ItemKind::Invoice => return Ok(()),
            "wrong_currency" if link.is_some() => "a file has it in another currency",
            // Such a row is compared with that invoice itself.
            _ if matches!(item.status, ItemStatus::Closed(_)) => return Ok(()),
            "unknown_counterparty" if is_reduced || item.issue_date.is_some() => OTHER_CUSTOMER_REASON,
            "ambiguous_counterparty" if is_reduced => "a row whose customer is ambiguous has less of it open",
            _ => return Ok(()),
        };
        let saved = find_unlisted_document(firm, queued, item, assigned_numbers)?;
        // An e-invoice has the legal name of its buyer, which an export need not use.
        let may_have_legal_name = row.is_e_invoice && link.is_none() && item.status == ItemStatus::Open;
        let saved = saved.filter(|saved| !may_have_legal_name || item.amount < saved.amount);
        if let Some(saved) = saved.filter(|saved| link.is_none_or(|link| link == saved.link)) {
            self.add_changed_invoice(firm, &saved, reason, true);
        }
        Ok(())
    }
}
