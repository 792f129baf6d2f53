//! The credits of other payers that name no known invoice. Such a credit belongs to no trustline until an invoice
//! arrives that its text names. That invoice enters the outbox with a hold, and the next review lists the credit.

use std::collections::{HashMap, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_books::import::bank::{BankTransaction, attribute_transactions, list_clear_number_keys};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentKind};
use sinbrook_protocol::{Amount, TrustlineId};

use super::awaited::list_invoice_keys;
use super::holds::{build_first_hold, parse_transfer_id};
use super::identification::identify_transfers;
use super::record::{StatementRow, Transfer};
use super::register::Register;
use super::statement::add_rows;
use super::store::{TransferStore, TransferStoreError};

/// The oldest credit that waits for an invoice. Numbers may start again each year.
const MAX_AGE_DAYS: i64 = 180;
/// The most credits that wait, which bounds their memory.
const MAX_CREDIT_COUNT: usize = 10_000;

/// The row keys and the amounts of the unassigned credits, by each number key of their texts.
#[derive(Default)]
pub struct UnassignedCredits(HashMap<String, Vec<(String, Amount)>>);

/// Returns the number keys of `credit` that may be those of an invoice.
pub(super) fn list_awaited_keys(credit: &BankTransaction) -> HashSet<String> {
    let mut keys = list_clear_number_keys(&credit.reference);
    keys.retain(|key| key.contains(char::is_numeric));
    keys
}

fn list_rows(store: &TransferStore, today: Date) -> Result<Vec<StatementRow>, TransferStoreError> {
    let credits = store.list_unassigned_credits(today.saturating_sub(MAX_AGE_DAYS.days()), MAX_CREDIT_COUNT)?;
    Ok(credits.into_iter().flat_map(|credit| credit.rows).collect())
}

impl UnassignedCredits {
    pub fn load(store: &TransferStore, today: Date) -> Result<Self, TransferStoreError> {
        let mut credits = Self::default();
        for StatementRow { key, transaction, .. } in list_rows(store, today)? {
            for number_key in list_awaited_keys(&transaction) {
                credits.0.entry(number_key).or_default().push((key.clone(), transaction.amount + transaction.charge));
            }
        }
        Ok(credits)
    }

    /// Returns the hold that must follow `document` on `trustline_id` if it is a new invoice. The next review corrects
    /// one that is too large.
    pub fn find_hold(&self, trustline_id: TrustlineId, document: &Document, ledger_version: u16) -> Option<Document> {
        let is_awaited = !self.0.is_empty() && document.get_kind() == DocumentKind::Invoice;
        let total = document.get_amount().filter(|_| is_awaited)?;
        let keys = list_invoice_keys(&document.number);
        let mut credits: Vec<_> = keys.iter().filter_map(|key| self.0.get(key)).flatten().collect();
        credits.sort();
        credits.dedup();
        let id = Transfer::compute_id(trustline_id, &credits.first()?.0);
        let amount = Amount::sum_capped(credits.iter().map(|(_, amount)| *amount)).min(total);
        Some(build_first_hold(&id, amount, &document.number, ledger_version))
    }
}

/// Opens the unassigned credits that name an invoice with a hold of no known transfer. If the credit after which that
/// hold is named turns out to name none, its id becomes known, so that the hold is released.
pub(super) fn adopt_credits(register: &mut Register) -> Result<(), ReportError> {
    let (id, mut hold_ids, mut invoice_keys) = (register.account.id, HashSet::new(), HashSet::new());
    for share in register.account.list_held_shares().filter(|share| !share.is_announced) {
        if let Some(transfer_id) = parse_transfer_id(&share.hold)
            && register.read_transfer(transfer_id)?.is_none()
        {
            hold_ids.insert(transfer_id.to_owned());
            invoice_keys.extend(list_invoice_keys(&share.invoice));
        }
    }
    if hold_ids.is_empty() {
        return Ok(());
    }
    let (store, mut credits) = (register.planner.store, Vec::new());
    for row in list_rows(store, register.planner.firm.view.today)? {
        let is_listed = |other: &Transfer| other.trustline_id == id || other.was_listed_on(id);
        if !list_awaited_keys(&row.transaction).is_disjoint(&invoice_keys) {
            let is_new = !store.find_by_row(&row.key)?.iter().any(is_listed);
            let credit = Transfer::new(id, row);
            hold_ids.contains(&credit.id).then(|| store.note_id(&credit)).transpose()?;
            credits.extend(is_new.then_some(credit));
        }
    }
    let transactions: Vec<_> = credits.iter().map(|credit| credit.get_transaction().clone()).collect();
    let attributions = attribute_transactions(register.planner.firm, &transactions)?;
    for (mut credit, parts) in credits.into_iter().zip(attributions) {
        let Some((_, part)) = parts.into_iter().find(|(link, _)| *link == register.account.link) else { continue };
        credit.message = format!(
            "it names an invoice that was posted after its statement, but its payer is {:?}",
            credit.get_transaction().counterparty
        );
        // The credits may come from different files, so each is compared with the others.
        let mut index = add_rows(register, vec![(0, credit, Some(part))])?[0].transfer_index;
        identify_transfers(register, vec![&mut index], &HashSet::new())?;
    }
    Ok(())
}
