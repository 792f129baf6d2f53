//! Notices files that are not what the owner takes them for. No later export undoes all that those would do.

use std::collections::HashSet;

use sinbrook_formats::calendar::to_protocol_date;
use sinbrook_formats::import::{FileSide, ImportError, ItemKind, ParsedFile};
use sinbrook_protocol::ledger::Item;
use sinbrook_protocol::{Amount, LinkId};

use super::counterparties::LinkResult;
use super::draft::AccountDraft;
use super::identity::{DocumentMatch, NumberIndex};
use super::{Planner, Row};

/// The least number of debtors without a row at which a complete export may be filtered or cut off, whatever they owe.
const MIN_OMITTED_DEBTOR_COUNT: usize = 5;

impl Planner<'_> {
    /// Returns a concern if a complete export has no row of most debtors. `account_rows` has the rows of each trustline.
    ///
    /// A few debtors may well have paid. They count if the files have at most one customer, or an invoice is not due yet.
    pub(super) fn check_omitted_debtors(
        &self,
        files: &[ParsedFile],
        account_rows: &[Vec<Row>],
    ) -> Result<Option<String>, ImportError> {
        let Some(attestation) = self.attestation.as_ref().filter(|_| self.is_statement(FileSide::Receivables)) else {
            return Ok(None);
        };
        let accounts = self.context.accounts.iter();
        let debtors = Vec::from_iter(accounts.filter(|account| account.state.get_claims(account.side) > Amount::ZERO));
        let has_row = |link: LinkId| account_rows[link.get_index()].iter().any(|row| row.side == FileSide::Receivables);
        let omitted = Vec::from_iter(debtors.iter().filter(|account| !has_row(account.link)));
        let mut unexpected_count = omitted.len();
        if (2..MIN_OMITTED_DEBTOR_COUNT).contains(&omitted.len()) {
            let items =
                files.iter().filter(|file| file.get_side() == FileSide::Receivables).flat_map(|file| &file.items);
            let is_small = HashSet::<_>::from_iter(items.map(|item| &item.counterparty)).len() <= 1;
            let day = to_protocol_date(attestation.posted_through);
            // The export closes the invoice, and no announcement or reported payment explains that.
            let is_unexpected = |item: &Item| {
                let is_reported = !item.shares.is_empty() || item.get_limits().pending > Amount::ZERO;
                !item.id.is_credit()
                    && item.issue_date <= day
                    && !is_reported
                    && (is_small || item.id.get_due_date() > day)
            };
            for account in &omitted {
                let items = self.read_draft(account.link, |draft| draft.list_items(account.side))?;
                unexpected_count -= usize::from(!items.iter().any(is_unexpected));
            }
        }
        Ok((unexpected_count >= 2 && 2 * omitted.len() > debtors.len()).then(|| {
            format!(
                "{} of the {} customers with open invoices have no row, so the export may be filtered; an invoice that it \
                 closes by mistake needs its customer's approval afterwards",
                omitted.len(),
                debtors.len()
            )
        }))
    }

    /// Returns a concern if a statement would skip an open row whose name is a peer's, followed by a comma and a contact.
    pub(super) fn check_unmatched_contacts(&self, rows: &[Row], links: &[LinkResult]) -> Option<String> {
        let is_unknown = |link: &LinkResult| link.as_ref().is_err_and(|error| error.code == "unknown_counterparty");
        let unmatched = rows.iter().zip(links).filter(|(row, link)| self.is_statement(row.side) && is_unknown(link));
        unmatched.map(|(row, _)| row.item).filter(|item| item.amount > Amount::ZERO).find_map(|item| {
            let peer_name = &self.get_account(self.find_contact_link(&item.counterparty)?).peer_name;
            Some(format!(
                "{:?} of {:?} is skipped, but that may be a contact of {peer_name:?}; if it is, export the firm's name or \
                 its account code",
                item.number, item.counterparty
            ))
        })
    }

    /// Returns a concern if one of the receivable `rows` is new, and has the number and the amount of the peer's own
    /// invoice. It would be set off against that invoice.
    pub(super) fn check_side(&self, draft: &mut AccountDraft, rows: &[Row]) -> Option<String> {
        let [creditor, supplier] = [FileSide::Receivables, FileSide::Payables].map(|side| draft.get_creditor(side));
        if draft.state.get_claims(supplier) == Amount::ZERO {
            return None;
        }
        let [mut invoices, mut bills] = [creditor, supplier].map(|side| NumberIndex::new(self, side, rows));
        let items = rows.iter().filter(|row| !row.is_e_invoice() && row.result_index.is_some()).map(|row| row.item);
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
