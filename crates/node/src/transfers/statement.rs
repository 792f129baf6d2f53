//! Imports a bank statement: each row is a known transfer, another view of one, or a new one.

use std::cell::LazyCell;
use std::collections::{BTreeMap, HashMap, HashSet};

use jiff::ToSpan;
use serde::Serialize;
use sinbrook_books::import::bank::{
    Attribution, BankLayout, BankStatement, BankTransaction, attribute_transactions, list_number_keys,
};
use sinbrook_books::import::{ColumnLayout, ImportState, RowOutcome, SkippedItem};
use sinbrook_books::numbers::get_number_key;
use sinbrook_books::report::ReportError;
use sinbrook_books::table::normalize_keyword;
use sinbrook_protocol::{Amount, LinkId};
use utoipa::ToSchema;

use super::booking::book_credit;
use super::comparison::{Payment, Similarity, compare_transfers, compare_with_payment};
use super::holds::{HeldAmount, UnheldInvoices};
use super::index::{Candidate, CandidateIndex};
use super::record::{Counterpart, StatementRow, Transfer, TransferState, describe_content, hash_text};
use super::register::{Planner, Register, get_document_kind};
use super::returns::{MAX_RETURN_DELAY_DAYS, MAX_UNNAMED_CHARGE_PERCENT, names_payable, pair_returns};

/// Stored transfers are compared up to this far from a file's dates, because one file may have only booking dates.
const DATE_MARGIN_DAYS: i64 = 14;
const OUTGOING_MESSAGE: &str = "it is no incoming payment";

/// A transaction that concerns a trustline, with its result.
#[derive(Serialize, ToSchema)]
pub struct MatchedTransaction {
    #[serde(flatten)]
    transaction: BankTransaction,
    #[serde(flatten)]
    pub outcome: RowOutcome,
    /// The id of its transfer.
    transfer: String,
    /// The number of its payment on the trustline.
    number: Option<String>,
    /// While it is open, the number by which a later import recognizes a payment as its own.
    suggested_number: Option<String>,
    /// The other party is the peer.
    is_from_peer: bool,
    /// The announcement that it confirms or refers to.
    announcement: Option<String>,
    /// The invoices that it pays. If it is unmatched, those that it may pay, which are held up to its amount.
    invoices: Vec<String>,
}

/// The result of importing a bank statement, or its preview.
#[derive(Serialize, ToSchema)]
pub struct BankReport {
    layout: BankLayout,
    /// The transactions that concern a trustline, in the order of the file, once for each such trustline.
    pub items: Vec<MatchedTransaction>,
    /// Outgoing payments, other payers, pending transactions and the like.
    skipped: Vec<SkippedItem>,
    #[serde(flatten)]
    column_layout: ColumnLayout,
}

/// A row of the file on one trustline.
struct RowPart {
    /// The index of the row among the file's transactions.
    row_index: usize,
    /// The index of its transfer in the register.
    transfer_index: usize,
    attribution: Option<Attribution>,
    outcome: RowOutcome,
}

/// The rows of one trustline: the index in the file, the stored or a new transfer, and what the text names today.
type TrustlineRows = Vec<(usize, Transfer, Option<Attribution>)>;

/// Records the transfers of `statement`, and plans their payments and holds.
pub fn import_statement(planner: &mut Planner, statement: BankStatement) -> Result<BankReport, ReportError> {
    let (rows_by_link, mut skipped) = group_rows(planner, &statement)?;
    let mut items = Vec::new();
    for (link, rows) in rows_by_link {
        let mut register = Register::load(planner, link)?;
        let mut parts = add_rows(&mut register, rows)?;
        identify_transfers(&mut register, &mut parts)?;
        book_credits(&mut register, &mut parts)?;
        let held_amounts = register.save_changes()?;
        for part in parts {
            let (transaction, transfer) =
                (&statement.items[part.row_index], &register.get_transfers()[part.transfer_index]);
            if matches!(transfer.state, TransferState::Dismissed | TransferState::Outgoing) {
                skipped.push(transaction.to_skipped(&transfer.message));
            } else {
                let held_amount = held_amounts.get(&transfer.id).copied().unwrap_or_default();
                items
                    .push((part.row_index, describe_row(&register, transaction, transfer, part.outcome, held_amount)?));
            }
        }
    }
    items.sort_by_key(|(row_index, _)| *row_index);
    skipped.extend(statement.skipped);
    skipped.sort_by_key(|item| item.row);
    let items = items.into_iter().map(|(_, item)| item).collect();
    Ok(BankReport { layout: statement.layout, items, skipped, column_layout: statement.column_layout })
}

/// Returns the rows of each trustline, and those that concern none.
fn group_rows(
    planner: &mut Planner,
    statement: &BankStatement,
) -> Result<(BTreeMap<LinkId, TrustlineRows>, Vec<SkippedItem>), ReportError> {
    let header: String = statement.column_layout.columns.iter().map(|column| normalize_keyword(&column.name)).collect();
    let source =
        if statement.layout == BankLayout::Csv { hash_text(&header) } else { format!("{:?}", statement.layout) };
    let mut attributions = attribute_transactions(planner.firm, &statement.items)?;
    attribute_anonymous_returns(planner, &statement.items, &mut attributions)?;
    let (mut rows_by_link, mut skipped, mut counts) = (BTreeMap::<_, TrustlineRows>::new(), Vec::new(), HashMap::new());
    for ((row_index, transaction), mut attributions) in statement.items.iter().enumerate().zip(attributions) {
        let content_hash = hash_text(&describe_content(transaction));
        let ordinal = *counts.entry(content_hash.clone()).and_modify(|count| *count += 1).or_insert(1);
        let key = format!("{content_hash} {ordinal}");
        let mut is_known = false;
        for transfer in planner.store.find_by_row(&key)? {
            let Some(link) = planner.firm.find_link(transfer.trustline_id) else { continue };
            let attribution = attributions.iter().find(|(other, _)| *other == link).map(|(_, part)| part.clone());
            if attribution.is_none()
                && !attributions.is_empty()
                && transfer.is_unpaired()
                && transfer.invoices.is_empty()
            {
                // An account code or an invoice that was added since shows that it belongs to another trustline.
                planner.store.write_transfer(&Transfer { rows: Vec::new(), ..transfer })?;
                rows_by_link.entry(link).or_default();
            } else {
                is_known = true;
                rows_by_link.entry(link).or_default().push((row_index, transfer, attribution));
            }
        }
        let is_own_return = transaction.is_reversal && transaction.amount > Amount::ZERO;
        attributions.retain(|(_, attribution)| !(is_known || (is_own_return && attribution.invoices.is_empty())));
        if attributions.is_empty() && !is_known {
            skipped.push(transaction.to_skipped(match transaction.amount > Amount::ZERO {
                true if is_own_return => "it returns a payment of this firm",
                true => "its payer has no trustline",
                false => OUTGOING_MESSAGE,
            }));
        }
        for (link, attribution) in attributions {
            let row = StatementRow { key: key.clone(), source: source.clone(), transaction: transaction.clone() };
            let mut transfer = Transfer::new(planner.firm.get_trustline_id(link), row);
            if ordinal > 1 && transaction.bank_reference.is_some() {
                let first_id = Transfer::compute_id(transfer.trustline_id, &format!("{content_hash} 1"));
                transfer.set_duplicate(Counterpart::Transfer(first_id), "an earlier row with the same bank reference");
            }
            rows_by_link.entry(link).or_default().push((row_index, transfer, Some(attribution)));
        }
    }
    Ok((rows_by_link, skipped))
}

/// Gives a marked return without a party or an invoice to the trustline that has a credit of about its amount.
fn attribute_anonymous_returns(
    planner: &Planner,
    transactions: &[BankTransaction],
    attributions: &mut [Vec<(LinkId, Attribution)>],
) -> Result<(), ReportError> {
    let credits = transactions.iter().zip(&*attributions);
    let links: BTreeMap<_, _> = credits.filter_map(|(credit, parts)| Some((credit.amount, parts.first()?.0))).collect();
    for (debit, parts) in transactions.iter().zip(attributions) {
        if parts.is_empty() && debit.is_reversal && debit.amount < Amount::ZERO && debit.is_anonymous() {
            let (amount, date) = (debit.amount.abs(), debit.booking_date);
            let amounts = amount - Amount(amount.0 * MAX_UNNAMED_CHARGE_PERCENT / 100)..=amount;
            let stored = planner.store.find_by_amount(amounts.clone(), date - MAX_RETURN_DELAY_DAYS.days()..=date)?;
            let stored = stored.and_then(|credit| Some((credit.amount, planner.firm.find_link(credit.trustline_id)?)));
            let nearest = links.range(amounts).next_back().map(|(amount, link)| (*amount, *link)).max(stored);
            parts.extend(nearest.map(|(_, link)| (link, Attribution { amount, ..Attribution::default() })));
        }
    }
    Ok(())
}

/// Adds the transfers of `rows` to `register`, oldest first, and notes in each open one what its text names.
fn add_rows(register: &mut Register, mut rows: TrustlineRows) -> Result<Vec<RowPart>, ReportError> {
    rows.sort_by_key(|(_, transfer, _)| transfer.get_transaction().value_date);
    let mut parts = Vec::new();
    for (row_index, transfer, attribution) in rows {
        let (transfer_index, mut outcome) = (register.add_transfer(transfer), register.account.build_outcome());
        let transfer = &register.get_transfers()[transfer_index];
        if let (Some(attribution), TransferState::Open) = (&attribution, transfer.state) {
            let transaction = transfer.get_transaction();
            let is_outgoing = !transfer.is_credit() && !transaction.is_reversal && transfer.is_unpaired();
            let is_own_payment = is_outgoing && names_payable(&register.account, &transaction.reference)?;
            let mut amount = if transfer.is_credit() { attribution.amount } else { -attribution.amount };
            if let (Err(error), true) =
                (register.planner.firm.check_currency(transaction.currency.as_deref()), transfer.is_credit())
            {
                (_, amount) = register.sum_invoices(&attribution.invoices)?;
                outcome.error = Some(error);
            }
            let transfer = register.change_transfer(transfer_index);
            (transfer.amount, transfer.is_from_peer) = (amount, attribution.is_from_peer);
            transfer.invoices.clone_from(&attribution.invoices);
            if is_outgoing {
                transfer.set_state(TransferState::Outgoing, OUTGOING_MESSAGE);
            } else if !transfer.is_credit() && transfer.is_unpaired() {
                transfer.message = "a payment was returned that no imported statement or recent payment shows".into();
            }
            if is_own_payment {
                register.merge_transfer(transfer_index, None);
            }
        }
        if !register.get_transfers()[transfer_index].rows.is_empty() {
            register.verify_document(transfer_index)?;
        }
        parts.push(RowPart { row_index, transfer_index, attribution, outcome });
    }
    Ok(parts)
}

/// Compares the undecided rows with earlier files and with the payments that record no known transfer. Two rows of one
/// file are never the same money.
fn identify_transfers(register: &mut Register, parts: &mut [RowPart]) -> Result<(), ReportError> {
    let is_undecided = |register: &Register, part: &RowPart| {
        let transfer = &register.get_transfers()[part.transfer_index];
        transfer.is_unpaired() || (transfer.state == TransferState::Outgoing && transfer.duplicate_of.is_none())
    };
    let file_indexes: HashSet<_> = parts.iter().map(|part| part.transfer_index).collect();
    let mut parts: Vec<_> = parts.iter_mut().filter(|part| is_undecided(register, part)).collect();
    let dates = parts.iter().map(|part| register.get_transfers()[part.transfer_index].get_transaction().value_date);
    let Some((first_date, last_date)) = dates.clone().min().zip(dates.max()) else { return Ok(()) };
    let has_debit = parts.iter().any(|part| !register.get_transfers()[part.transfer_index].is_credit());
    let start = first_date - if has_debit { MAX_RETURN_DELAY_DAYS } else { DATE_MARGIN_DAYS }.days();
    let (credit_dates, last_debit_date) =
        (start..=last_date + DATE_MARGIN_DAYS.days(), last_date + MAX_RETURN_DELAY_DAYS.days());
    for transfer in register.planner.store.list_period(register.account.id, credit_dates, last_debit_date)? {
        register.add_transfer(transfer);
    }
    let (payments, mut candidates) = (register.list_unclaimed_payments(first_date)?, CandidateIndex::default());
    let transfers = (0..register.get_transfers().len()).filter(|index| !file_indexes.contains(index));
    for candidate in transfers.map(Candidate::Transfer).chain((0..payments.len()).map(Candidate::Payment)) {
        candidates.set_candidate(candidate, candidate.get_key(register.get_transfers(), &payments), true);
    }
    // Rows that the owner has merged share a transfer, which is compared once and may then move to another index.
    let (mut unmatched_indexes, mut final_indexes) = (Vec::new(), HashMap::new());
    for RowPart { transfer_index, .. } in &mut parts {
        if let Some(&index) = final_indexes.get(transfer_index) {
            *transfer_index = index;
            continue;
        }
        let final_index = final_indexes.entry(*transfer_index).or_insert(*transfer_index);
        let Some(duplicate) = find_candidate(register, *transfer_index, &payments, &candidates, Similarity::Same)?
        else {
            unmatched_indexes.push(*transfer_index);
            continue;
        };
        candidates.set_candidate(duplicate, duplicate.get_key(register.get_transfers(), &payments), false);
        match duplicate {
            Candidate::Transfer(index) => {
                // A debit that only the new row marks as a return needs a decision.
                let Transfer { state, message, .. } = register.get_transfers()[*transfer_index].clone();
                if register.get_transfers()[index].state == TransferState::Outgoing {
                    register.change_transfer(index).set_state(state, message);
                }
                register.merge_transfer(std::mem::replace(transfer_index, index), Some(index));
                *final_index = index;
            }
            Candidate::Payment(index) => {
                register.change_transfer(*transfer_index).set_document(&payments[index].number)
            }
        }
    }
    for index in unmatched_indexes {
        if let Some(duplicate) = find_candidate(register, index, &payments, &candidates, Similarity::Possible)? {
            let (counterpart, label) = duplicate.describe_counterpart(register.get_transfers(), &payments);
            let is_outgoing = |index: usize| register.get_transfers()[index].state == TransferState::Outgoing;
            // An outgoing payment changes no debt, so it may be stored twice.
            if !matches!(duplicate, Candidate::Transfer(other) if is_outgoing(index) && is_outgoing(other)) {
                register.change_transfer(index).set_duplicate(counterpart, &label);
            }
        }
    }
    pair_returns(register, &payments)
}

/// Returns the nearest of `candidates` that has `similarity` to the transfer at `index`.
fn find_candidate(
    register: &Register,
    index: usize,
    payments: &[Payment],
    candidates: &CandidateIndex,
    similarity: Similarity,
) -> Result<Option<Candidate>, ReportError> {
    let (transfers, transfer) = (register.get_transfers(), &register.get_transfers()[index]);
    let neighbors = candidates.list_neighbors(Candidate::Transfer(index).get_key(transfers, payments));
    if neighbors.is_empty() {
        return Ok(None);
    }
    let (open_amount, _) = register.sum_invoices(&transfer.invoices)?;
    let keys = LazyCell::new(|| list_number_keys(&transfer.get_transaction().reference));
    let has_number = |number: &str| keys.contains(&get_number_key(number));
    Ok(neighbors.into_iter().find(|candidate| match *candidate {
        Candidate::Transfer(index) => compare_transfers(transfer, &transfers[index], open_amount) == similarity,
        Candidate::Payment(index) => {
            compare_with_payment(transfer, &payments[index], open_amount, &has_number) == similarity
        }
    }))
}

/// Books the credits that prove what they pay, and finds the invoices that each other one holds.
fn book_credits(register: &mut Register, parts: &mut [RowPart]) -> Result<(), ReportError> {
    let staleness = register.planner.firm.check_caught_up(register.account.link).err();
    let is_open_credit = |transfer: &Transfer| transfer.state == TransferState::Open && transfer.is_credit();
    for RowPart { transfer_index: index, attribution, outcome, .. } in &mut *parts {
        let transfer = &register.get_transfers()[*index];
        let Some(attribution) = attribution.as_ref().filter(|_| is_open_credit(transfer) && transfer.is_unpaired())
        else {
            continue;
        };
        outcome.error = outcome.error.take().or_else(|| staleness.clone());
        if let Some(error) = &outcome.error {
            register.change_transfer(*index).message.clone_from(&error.message);
        } else if let Some((submission_index, message)) = book_credit(register, *index, &attribution.certain_invoices)?
        {
            (outcome.submission_index, outcome.message) = (Some(submission_index), message);
        }
    }
    let mut unheld_invoices = None;
    for index in parts.iter().map(|part| part.transfer_index) {
        let transfer = &register.get_transfers()[index];
        if !is_open_credit(transfer) {
            continue;
        }
        let announcement = register.announcements.find_named(transfer);
        let presumed_invoices = match announcement {
            _ if register.sum_invoices(&transfer.invoices)?.0 > Amount::ZERO => Vec::new(),
            Some(announcement) => announcement.invoices.clone(),
            None if !transfer.presumed_invoices.is_empty() || !transfer.is_unpaired() => {
                transfer.presumed_invoices.clone()
            }
            None => {
                if unheld_invoices.is_none() {
                    unheld_invoices = Some(UnheldInvoices::load(&register.account)?);
                }
                unheld_invoices.get_or_insert_default().take_invoices(transfer.amount)
            }
        };
        let announcement = announcement.map(|announcement| announcement.number.clone());
        let transfer = register.change_transfer(index);
        (transfer.announcement, transfer.presumed_invoices) = (announcement, presumed_invoices);
    }
    Ok(())
}

fn describe_row(
    register: &Register,
    transaction: &BankTransaction,
    transfer: &Transfer,
    mut outcome: RowOutcome,
    (held_amount, hold_index): HeldAmount,
) -> Result<MatchedTransaction, ReportError> {
    let (mut announcement, mut invoices) = (transfer.announcement.clone(), transfer.list_invoices().cloned().collect());
    if let Some(number) = &transfer.document {
        (outcome.state, outcome.error) = (register.account.get_state(get_document_kind(transfer), number), None);
        if let Some(document) = register.account.find_document(get_document_kind(transfer), number)? {
            (announcement, invoices) =
                (document.get_announcement().map(Into::into), document.get_named_invoices().to_vec());
        }
        if let (Some(cause), None, true) =
            (&transaction.ambiguity, &transfer.get_transaction().ambiguity, transfer.is_credit())
        {
            outcome.message = Some(format!(
                "it is booked, but in this file {cause}; if it was returned, an invoice restores the debt"
            ));
            outcome.state = ImportState::Unmatched;
        }
    } else {
        outcome.state = if outcome.error.is_some() { ImportState::Refused } else { ImportState::Unmatched };
        outcome.submission_index = outcome.submission_index.or(hold_index.filter(|_| outcome.error.is_none()));
        let holding = (held_amount > Amount::ZERO).then(|| format!("; {held_amount} is held until it is resolved"));
        // This file may be the older one, or may only lack the heading, so it does not end the ambiguity.
        let (origin, advice) = match (&transaction.ambiguity, &transfer.get_transaction().ambiguity) {
            (None, Some(cause)) if *cause == transfer.message => {
                ("in an earlier file, ", "; this file shows it as booked, so record it if this is the later one")
            }
            _ => ("", ""),
        };
        outcome.message = Some(format!("{origin}{}{advice}{}", transfer.message, holding.unwrap_or_default()));
    }
    let (transaction, number) = (transaction.clone(), transfer.document.clone());
    let (suggested_number, is_from_peer) = (number.is_none().then(|| transfer.format_number()), transfer.is_from_peer);
    Ok(MatchedTransaction {
        transaction,
        outcome,
        suggested_number,
        is_from_peer,
        transfer: transfer.id.clone(),
        number,
        announcement,
        invoices,
    })
}
