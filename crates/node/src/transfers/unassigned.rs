//! The rows that may concern an invoice which the node lacks. When such an invoice arrives, it enters the
//! outbox with a hold. The next review attributes its credits and their returns as a statement of that time would.

use std::collections::{BTreeSet, HashMap, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_books::import::bank::{
    Attribution, BankTransaction, attribute_transactions, list_clear_number_keys, list_invoice_keys,
};
use sinbrook_books::report::ReportError;
use sinbrook_protocol::ledger::{Document, DocumentKind};
use sinbrook_protocol::{Amount, LinkId, TrustlineId};

use super::holds::{build_first_hold, parse_transfer_id};
use super::identification::identify_transfers;
use super::record::{Counterpart, NO_TRUSTLINE, OTHER_PARTIES, Part, StatementRow, Transfer, TransferState};
use super::register::{Planner, Register};
use super::returns::{MAX_RETURN_DELAY_DAYS, attribute_returns, may_have_payer};
use super::statement::add_rows;
use super::store::{TransferStore, TransferStoreError};
use crate::calendar::{read_wall_clock, to_civil_date};

/// The oldest credit that waits for an invoice. Numbers may start again each year.
const MAX_AGE_DAYS: i64 = 180;
/// The oldest stored debit to another party. It may precede its credit, and a review may follow a hold much later.
const MAX_DEBIT_AGE_DAYS: i64 = MAX_AGE_DAYS + MAX_RETURN_DELAY_DAYS + 30;
/// The most credits that wait, which bounds their memory.
const MAX_CREDIT_COUNT: usize = 10_000;

/// The row key, the amount and the value date of a credit, and the trustline of its payer if that is a peer.
type UnassignedCredit = (String, Amount, Date, Option<TrustlineId>);

/// The unassigned credits, by each number key of their texts.
#[derive(Default)]
pub struct UnassignedCredits(HashMap<String, Vec<UnassignedCredit>>);

/// Returns the number keys of `transaction` that may be those of an invoice.
fn list_awaited_keys(transaction: &BankTransaction) -> HashSet<String> {
    let mut keys = list_clear_number_keys(&transaction.reference);
    keys.retain(|key| key.contains(char::is_numeric));
    keys
}

/// Returns the value date of the oldest credit that waits for an invoice `today`.
fn get_first_date(today: Date) -> Date {
    today.saturating_sub(MAX_AGE_DAYS.days())
}

/// Deletes the debits to other parties that can return no credit which waits for an invoice `today`.
pub(super) fn expire_debits(store: &TransferStore, today: Date) -> Result<(), TransferStoreError> {
    store.delete_other_debits(today.saturating_sub(MAX_DEBIT_AGE_DAYS.days()))
}

/// Stores the new `row` if a later invoice may change its `attributions`. Returns whether it has stored a credit.
pub(super) fn store_unassigned_row(
    planner: &Planner,
    row: StatementRow,
    attributions: &[(LinkId, Attribution)],
) -> Result<bool, TransferStoreError> {
    let (transaction, mut parts) = (&row.transaction, attributions.iter().map(|(_, part)| part));
    let is_credit = transaction.amount > Amount::ZERO;
    let is_unassigned = match is_credit {
        true => {
            !transaction.is_reversal
                && (attributions.is_empty()
                    || parts.any(|part| part.has_unrelated_excess || part.may_pay_unknown_invoice))
                && !list_awaited_keys(transaction).is_empty()
        }
        false => !parts.any(|part| part.is_from_peer),
    };
    if is_unassigned {
        // A debit is `Dismissed`, so that no decision about its other listings concerns it.
        let (trustline_id, state) =
            if is_credit { (NO_TRUSTLINE, TransferState::Outgoing) } else { (OTHER_PARTIES, TransferState::Dismissed) };
        let payer = attributions.iter().find(|(_, part)| part.is_from_peer);
        let payer_trustline_id = payer.map(|(link, _)| planner.firm.get_trustline_id(*link));
        planner.store.write_transfer(&Transfer { state, payer_trustline_id, ..Transfer::new(trustline_id, row) })?;
    }
    Ok(is_unassigned && is_credit)
}

impl UnassignedCredits {
    pub fn load(store: &TransferStore, today: Date) -> Result<Self, TransferStoreError> {
        let mut credits = Self::default();
        for transfer in store.list_unassigned_credits(Some(get_first_date(today)), MAX_CREDIT_COUNT)? {
            let StatementRow { key, transaction, .. } = &transfer.rows[0];
            let amount = transaction.amount + transaction.charge;
            let credit = (key.clone(), amount, transaction.value_date, transfer.payer_trustline_id);
            for number_key in list_awaited_keys(transaction) {
                credits.0.entry(number_key).or_default().push(credit.clone());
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
        credits.retain(|(.., date, _)| *date >= get_first_date(to_civil_date(read_wall_clock().get_date())));
        // A peer's credit is a transfer of its own trustline already.
        credits.retain(|(.., payer_trustline_id)| *payer_trustline_id != Some(trustline_id));
        credits.sort();
        credits.dedup();
        let id = Transfer::compute_id(trustline_id, &credits.first()?.0);
        let amount = Amount::sum_capped(credits.iter().map(|(_, amount, ..)| *amount)).min(total);
        Some(build_first_hold(&id, amount, &document.number, ledger_version))
    }
}

/// Lists the unassigned credits that name a newly held invoice, and the debits that may return them.
pub(super) fn adopt_credits(register: &mut Register) -> Result<(), ReportError> {
    let (mut rows, invoice_keys) = list_named_credits(register)?;
    if rows.is_empty() {
        return Ok(());
    }
    let (credit_keys, credit_count) = (HashSet::from_iter(rows.iter().map(|row| row.key.clone())), rows.len());
    rows.extend(list_related_debits(register.planner.store, &rows, &invoice_keys)?);
    let transactions: Vec<_> = rows.iter().map(|row| row.transaction.clone()).collect();
    let mut attributions = attribute_transactions(register.planner.firm, &transactions)?;
    // A text may name an invoice of a trustline that the snapshot of a review lacks.
    let links = BTreeSet::from_iter(register.planner.firm.iter_links());
    attributions.iter_mut().for_each(|parts| parts.retain(|(link, _)| links.contains(link)));
    for (index, row) in rows.into_iter().enumerate() {
        register.write_transfers(|_| true)?;
        // The shares of a debit follow those that the store has of its credit.
        if index == credit_count {
            attribute_returns(register.planner, &transactions, &mut attributions)?;
        }
        adopt_row(register, row, &attributions[index], &credit_keys)?;
    }
    Ok(())
}

/// Returns the unassigned credits that name an invoice whose hold no transfer explains, and the number keys of those
/// invoices. The id after which such a hold is named becomes known, so the hold is released unless a credit needs it.
fn list_named_credits(register: &Register) -> Result<(Vec<StatementRow>, HashSet<String>), ReportError> {
    let (store, mut hold_ids, mut invoice_keys) = (register.planner.store, HashSet::new(), HashSet::new());
    for share in register.account.list_held_shares().filter(|share| !share.is_announced) {
        let Some(id) = parse_transfer_id(&share.hold) else { continue };
        let is_unexplained = match register.read_transfer(id)? {
            None => true,
            Some(transfer) => {
                let (row, keys) = (&transfer.rows[0], list_invoice_keys(&share.invoice));
                !transfer.is_from_peer
                    && !transfer.invoices.contains(&share.invoice)
                    && is_stored_as_unassigned(store, &transfer)?
                    && list_awaited_keys(&row.transaction).iter().any(|key| keys.contains(key))
            }
        };
        if is_unexplained {
            hold_ids.insert(id);
            invoice_keys.extend(list_invoice_keys(&share.invoice));
        }
    }
    let (first_date, mut rows) = (get_first_date(register.planner.firm.view.today), Vec::new());
    let mut credits =
        if hold_ids.is_empty() { Vec::new() } else { store.list_unassigned_credits(None, MAX_CREDIT_COUNT)? };
    credits.retain(|credit| credit.payer_trustline_id != Some(register.account.id));
    for row in credits.into_iter().flat_map(|credit| credit.rows) {
        if !list_awaited_keys(&row.transaction).is_disjoint(&invoice_keys) {
            let mut credit = Transfer::new(register.account.id, row);
            // It may have passed `MAX_AGE_DAYS` since its hold was issued.
            let has_hold = hold_ids.contains(credit.id.as_str());
            has_hold.then(|| store.note_id(&credit)).transpose()?;
            rows.extend(credit.rows.pop().filter(|row| has_hold || row.transaction.value_date >= first_date));
        }
    }
    Ok((rows, invoice_keys))
}

/// Returns the stored debits that may go to the payer of one of `credits`, or that have one of `invoice_keys`.
fn list_related_debits(
    store: &TransferStore,
    credits: &[StatementRow],
    invoice_keys: &HashSet<String>,
) -> Result<Vec<StatementRow>, ReportError> {
    let dates = credits.iter().map(|credit| credit.transaction.value_date);
    let Some((first_date, last_date)) = dates.clone().min().zip(dates.max()) else { return Ok(Vec::new()) };
    // A debit may have an earlier value date than the credit that it returns.
    let delay = MAX_RETURN_DELAY_DAYS.days();
    let (first_date, last_date) = (first_date.saturating_sub(delay), last_date.saturating_add(delay));
    let mut debits = store.list_period(OTHER_PARTIES, first_date..=first_date, last_date)?;
    // A debit to a peer is stored only on the trustline of that peer.
    let mut payer_trustline_ids = BTreeSet::new();
    for credit in credits {
        let unassigned = store.find_transfer(&Transfer::compute_id(NO_TRUSTLINE, &credit.key))?;
        payer_trustline_ids.extend(unassigned.and_then(|credit| credit.payer_trustline_id));
    }
    for id in payer_trustline_ids {
        let transfers = store.list_period(id, first_date..=first_date, last_date)?.into_iter();
        // `dismiss` has said that a debit returns nothing.
        let may_return = |debit: &Transfer| debit.state != TransferState::Dismissed || debit.is_confirmed_return();
        debits.extend(transfers.filter(|debit| !debit.is_credit() && !debit.is_rest() && may_return(debit)));
    }
    let is_related = |StatementRow { transaction: debit, .. }: &StatementRow| {
        !list_awaited_keys(debit).is_disjoint(invoice_keys)
            || credits.iter().any(|credit| may_have_payer(debit, Some(&credit.transaction)))
    };
    Ok(debits.into_iter().flat_map(|debit| debit.rows).filter(is_related).collect())
}

/// Lists this trustline's share of `row`, unless a decision has settled it. `credit_keys` are those of the adopted credits.
fn adopt_row(
    register: &mut Register,
    row: StatementRow,
    parts: &[(LinkId, Attribution)],
    credit_keys: &HashSet<String>,
) -> Result<(), ReportError> {
    let Some((_, mut part)) = parts.iter().find(|(link, _)| *link == register.account.link).cloned() else {
        return Ok(());
    };
    let (id, listings) = (register.account.id, list_listings(register.planner.store, &row.key)?);
    let (mut own, others): (Vec<_>, Vec<_>) =
        listings.into_iter().partition(|listing| listing.trustline_id == id || listing.was_listed_on(id));
    let transfer = own.pop().unwrap_or_else(|| {
        let payer = &row.transaction.counterparty;
        let mut message =
            format!("it names an invoice that was posted after its statement, but its payer is {payer:?}");
        let is_recorded =
            |other: &&Transfer| other.is_credit() && (other.document.is_some() || !other.parts.is_empty());
        if let Some(other) = others.iter().find(is_recorded) {
            message += &format!("; dismiss it if a payment or a refund of {} includes it", other.format_label());
        }
        Transfer { message, ..Transfer::new(id, row) }
    });
    if transfer.trustline_id != id || transfer.state != TransferState::Open || !transfer.parts.is_empty() {
        return Ok(());
    }
    for other in others.iter().filter(|other| !other.is_credit() && other.is_confirmed_return()) {
        let credit = match &other.reversal {
            Some(Counterpart::Transfer(id)) => register.read_transfer(id)?,
            _ => None,
        };
        if !credit.is_some_and(|credit| credit.rows.iter().any(|row| credit_keys.contains(&row.key))) {
            return Ok(());
        }
    }
    if transfer.is_credit() && !others.is_empty() {
        // A review lacks the invoices of the other trustlines, so its attribution gives this one the whole row.
        part.amount = part.amount.min(register.sum_invoices(&part.invoices)?.total);
    }
    if !register.has_transfer(&transfer.id) || (transfer.is_credit() && part.amount > transfer.amount) {
        register.planner.affected_trustlines.extend(others.iter().map(|other| other.trustline_id));
    }
    // The rows may come from different files, so each is compared with the others.
    let mut index = add_rows(register, vec![(0, transfer, Some(part))])?[0].transfer_index;
    identify_transfers(register, vec![&mut index], &HashSet::new())?;
    if !register.get_transfers()[index].rows.is_empty() {
        register.verify_documents(index)?;
    }
    Ok(())
}

/// Lowers each open share of an unassigned credit, or of its return, by what later invoices have given to other
/// trustlines. A credit keeps the sum of its invoices, and a debit the amount of its credit. A review sees only its own
/// trustline's invoices, so each trustline does this itself.
pub(super) fn lower_shares(register: &mut Register) -> Result<(), ReportError> {
    let (store, mut indexes) = (register.planner.store, register.list_open_indexes());
    indexes.sort_by_key(|index| !register.get_transfers()[*index].is_credit());
    for index in indexes {
        let share = &register.get_transfers()[index];
        let credit = match &share.reversal {
            _ if share.is_credit() => Some(share.clone()),
            Some(Counterpart::Transfer(id)) => register.read_transfer(id)?,
            _ => None,
        };
        let Some(credit) = credit.filter(|credit| !credit.is_foreign && !credit.invoices.is_empty()) else { continue };
        // A refund to a peer may have taken the amount that the later invoice claims.
        let is_refunded = credit.parts.iter().any(|part| matches!(part.counterpart, Counterpart::Transfer(_)));
        if (credit.is_from_peer && is_refunded) || !is_stored_as_unassigned(store, &credit)? {
            continue;
        }
        let (transaction, others) = (share.get_transaction(), list_listings(store, &share.rows[0].key)?);
        let other_amounts = others.iter().filter(|other| other.id != share.id).map(|other| other.amount.abs());
        let other_amount = Amount::sum_capped(other_amounts);
        let least_amount = match share.is_credit() {
            true => register.sum_invoices(&share.invoices)?.total,
            false if credit.amount < credit.get_transaction().amount => credit.amount,
            false => continue,
        };
        let amount = least_amount.max(transaction.amount.abs() + transaction.charge - other_amount);
        let difference = (share.amount.abs() - amount).min(share.get_open_amount().abs());
        if other_amount == Amount::ZERO || difference <= Amount::ZERO {
            continue;
        }
        let share = register.change_transfer(index);
        share.amount += if share.is_credit() { -difference } else { difference };
        if share.get_open_amount() == Amount::ZERO {
            match share.parts.pop_if(|part| matches!(part.counterpart, Counterpart::Payment(_))) {
                Some(Part { counterpart: Counterpart::Payment(number), .. }) => share.set_document(&number),
                _ => share.set_state(TransferState::Dismissed, "its rest pays an invoice of another firm"),
            }
            register.verify_documents(index)?;
        }
    }
    Ok(())
}

fn is_stored_as_unassigned(store: &TransferStore, credit: &Transfer) -> Result<bool, TransferStoreError> {
    store.has_known_id(&Transfer::compute_id(NO_TRUSTLINE, &credit.rows[0].key))
}

/// Returns the transfers that trustlines have of the row with `key`.
fn list_listings(store: &TransferStore, key: &str) -> Result<Vec<Transfer>, TransferStoreError> {
    let mut listings = store.find_by_row(key)?;
    listings.retain(|listing| ![NO_TRUSTLINE, OTHER_PARTIES].contains(&listing.trustline_id));
    Ok(listings)
}

#[cfg(test)]
mod tests {
    use sinbrook_protocol::ledger::DocumentBody;

    use super::*;

    #[test]
    fn credit_that_has_aged_in_memory_holds_no_invoice() {
        let today = to_civil_date(read_wall_clock().get_date());
        let body = DocumentBody::Invoice { amount: Amount(1000), issue_date: None, due_date: None };
        let invoice = Document { number: "INV-1001".into(), body };
        for (age_days, is_held) in [(170, true), (200, false)] {
            let [key, _] = list_invoice_keys(&invoice.number);
            let credit = ("row 1".into(), Amount(300), today - age_days.days(), None);
            let credits = UnassignedCredits(HashMap::from([(key, vec![credit])]));
            assert_eq!(credits.find_hold(TrustlineId([1; 16]), &invoice, 5).is_some(), is_held);
        }
    }

    #[test]
    fn debit_to_another_party_expires_with_its_row_key() {
        let (directory, today) = (tempfile::tempdir().unwrap(), Date::constant(2027, 1, 9));
        let store = TransferStore::open(directory.path()).unwrap();
        let cases = [(OTHER_PARTIES, 240, true), (OTHER_PARTIES, 300, false), (NO_TRUSTLINE, 300, true)];
        let cases = cases.into_iter().chain([(TrustlineId([1; 16]), 300, true)]);
        for (trustline_id, age_days, is_kept) in cases {
            let value_date = today - age_days.days();
            let transaction = BankTransaction { value_date, amount: Amount(-700), ..Default::default() };
            let (key, source, file) = (format!("row {age_days}"), String::new(), String::new());
            let debit = Transfer::new(trustline_id, StatementRow { key, source, file, context: None, transaction });
            store.write_transfer(&debit).unwrap();
            expire_debits(&store, today).unwrap();
            assert_eq!(store.find_transfer(&debit.id).unwrap().is_some(), is_kept);
            assert_eq!(store.has_known_id(&debit.id).unwrap(), is_kept);
        }
    }
}
