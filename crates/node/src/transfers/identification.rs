//! Finds what may record the money of a row already: a row of an earlier file, or a payment that records no known
//! transfer.

use std::cell::LazyCell;
use std::collections::{HashMap, HashSet};

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_books::import::bank::list_clear_number_keys;
use sinbrook_books::numbers::get_number_key;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::comparison::{
    InvoiceSums, MAX_BANK_DELAY_DAYS, Payment, Similarity, compare_with_payment, has_run_with_sum, is_typed_for,
    limit_by_return, share_invoice,
};
use super::deductions::{RowSums, sum_rows};
use super::hold_payments::HoldPayments;
use super::index::{Candidate, CandidateIndex};
use super::record::{Counterpart, Transfer, TransferState};
use super::register::Register;
use super::returns::{MAX_RETURN_DELAY_DAYS, list_unassigned_returns, note_returns, pair_returns};
use super::rows::{compare_accounts, compare_transfers, count_days_between, get_day_distance};

/// Stored transfers are compared up to this far from a file's dates, because one file may have only booking dates.
const DATE_MARGIN_DAYS: i64 = 14;

/// What the undecided rows are compared with.
struct Candidates<'a> {
    payments: Vec<Payment>,
    index: CandidateIndex,
    /// The content hashes of the rows of the file.
    file_contents: &'a HashSet<&'a str>,
    row_sums: RowSums,
}

/// Compares the undecided ones among the transfers at `file_indexes`, which one file lists, and changes the index of
/// each that is merged. Two rows of one file are the same money only if they have the same bank reference.
pub(super) fn identify_transfers(
    register: &mut Register,
    mut file_indexes: Vec<&mut usize>,
    file_contents: &HashSet<&str>,
) -> Result<(), ReportError> {
    let listed_indexes: Vec<_> = file_indexes.iter().map(|index| **index).collect();
    let is_undecided = |transfer: &Transfer| {
        let is_open = transfer.state == TransferState::Open && (transfer.is_credit() || transfer.reversal.is_none());
        (is_open || transfer.state == TransferState::Outgoing) && transfer.duplicate_of.is_none()
    };
    file_indexes.retain(|index| is_undecided(&register.get_transfers()[**index]));
    let undecided = file_indexes.iter().map(|index| &register.get_transfers()[**index]);
    let (has_debit, dates) = (
        undecided.clone().any(|transfer| !transfer.is_credit()),
        undecided.map(|transfer| transfer.get_transaction().value_date),
    );
    let Some((first_date, last_date)) = dates.clone().min().zip(dates.max()) else { return Ok(()) };
    let start = first_date - if has_debit { MAX_RETURN_DELAY_DAYS } else { DATE_MARGIN_DAYS }.days();
    let (credit_dates, last_debit_date) =
        (start..=last_date + DATE_MARGIN_DAYS.days(), last_date + MAX_RETURN_DELAY_DAYS.days());
    let (store, id) = (register.planner.store, register.account.id);
    let moved = store.list_moved(start)?.into_iter().filter(|credit| credit.was_listed_on(id));
    for transfer in store.list_period(id, credit_dates, last_debit_date)?.into_iter().chain(moved) {
        let index = register.add_transfer(transfer);
        register.verify_reversal(index)?;
    }
    let mut payments = register.list_unclaimed_payments(start.min(first_date) + DATE_MARGIN_DAYS.days())?;
    note_returns(register, &mut payments)?;
    let distinct_indexes = HashSet::<usize>::from_iter(file_indexes.iter().map(|index| **index));
    let mut row_sums = sum_rows(distinct_indexes.iter().map(|index| &register.get_transfers()[*index]));
    remove_incomplete_sums(register, &distinct_indexes, &mut row_sums);
    let mut candidates = Candidates { payments, index: CandidateIndex::default(), file_contents, row_sums };
    let (transfers, excluded) = (register.get_transfers(), HashSet::<&usize>::from_iter(&listed_indexes));
    let others = (0..transfers.len()).filter(|index| !excluded.contains(index) && !transfers[*index].rows.is_empty());
    for candidate in others.map(Candidate::Transfer).chain((0..candidates.payments.len()).map(Candidate::Payment)) {
        candidates.index.set_candidate(candidate, candidate.get_key(transfers, &candidates.payments), true);
    }
    let (unmatched_indexes, target_indexes) = merge_known_rows(register, file_indexes, &mut candidates)?;
    for index in target_indexes {
        if register.get_transfers()[index].is_unpaired() {
            mark_deducted_transfer(register, index, &candidates)?;
        }
    }
    mark_repeated_references(register, &listed_indexes, &unmatched_indexes);
    for &index in &unmatched_indexes {
        if register.get_transfers()[index].duplicate_of.is_some() {
            continue;
        }
        let candidate = match find_candidate(register, index, &candidates, Similarity::Possible)? {
            None => find_unnamed_part(register, index, &candidates)?,
            candidate => candidate,
        };
        candidate.into_iter().for_each(|candidate| mark_duplicate(register, index, candidate, &candidates.payments));
    }
    mark_hold_payments(register, &unmatched_indexes, &candidates)?;
    mark_sums(register, &unmatched_indexes, &candidates);
    let is_unclaimed = HashSet::<Candidate>::from_iter(candidates.index.list_candidates());
    let mut payment_indexes = (0..).map(Candidate::Payment);
    candidates.payments.retain(|_| payment_indexes.next().is_some_and(|payment| is_unclaimed.contains(&payment)));
    pair_returns(register, &candidates.payments, list_unassigned_returns(register, first_date)?)
}

/// Removes the sums of the rows at `indexes` that do not tell what was paid of their invoice, because an open return or
/// another open credit may concern it.
fn remove_incomplete_sums(register: &Register, indexes: &HashSet<usize>, row_sums: &mut RowSums) {
    for (index, transfer) in register.get_transfers().iter().enumerate().filter(|(_, other)| !other.rows.is_empty()) {
        let is_open = transfer.state == TransferState::Open && transfer.trustline_id == register.account.id;
        if is_open && !transfer.is_credit() && transfer.invoices.is_empty() {
            return row_sums.clear();
        }
        let is_summed = indexes.contains(&index) && transfer.is_credit();
        if (is_open && !is_summed) || transfer.state == TransferState::Outgoing {
            for number in &transfer.invoices {
                row_sums.remove(number);
            }
        }
    }
}

/// Gives each row to the candidate that is the same money. Returns the indexes of the other transfers, and of those that
/// have gained a row.
fn merge_known_rows(
    register: &mut Register,
    file_indexes: Vec<&mut usize>,
    candidates: &mut Candidates,
) -> Result<(Vec<usize>, Vec<usize>), ReportError> {
    let mut target_indexes = Vec::new();
    // Rows that the owner has merged share a transfer, which is compared once and may then move to another index.
    let (mut unmatched_indexes, mut final_indexes) = (Vec::new(), HashMap::new());
    for transfer_index in file_indexes {
        if let Some(&index) = final_indexes.get(transfer_index) {
            *transfer_index = index;
            continue;
        }
        let final_index = final_indexes.entry(*transfer_index).or_insert(*transfer_index);
        let duplicate = find_candidate(register, *transfer_index, candidates, Similarity::Same)?;
        // Only the owner's decision hands its return over to another transfer.
        let can_merge = register.get_transfers()[*transfer_index].reversal.is_none();
        let Some(duplicate) = duplicate.filter(|duplicate| can_merge || matches!(duplicate, Candidate::Payment(_)))
        else {
            unmatched_indexes.push(*transfer_index);
            continue;
        };
        let key = duplicate.get_key(register.get_transfers(), &candidates.payments);
        candidates.index.set_candidate(duplicate, key, false);
        match duplicate {
            Candidate::Transfer(index) => {
                // A debit that only the new row marks as a return needs a decision.
                let Transfer { state, message, .. } = register.get_transfers()[*transfer_index].clone();
                if register.get_transfers()[index].state == TransferState::Outgoing {
                    register.change_transfer(index).set_state(state, message);
                }
                register.merge_transfer(std::mem::replace(transfer_index, index), Some(index));
                *final_index = index;
                target_indexes.push(index);
            }
            Candidate::Payment(index) => {
                register.change_transfer(*transfer_index).set_document(&candidates.payments[index].number);
                mark_open_twin(register, *transfer_index, candidates)?;
            }
        }
    }
    Ok((unmatched_indexes, target_indexes))
}

/// Compares the open credits that may have been returned with the deductions. `returned` takes a credit that nothing may
/// record for one that has lowered no debt. A credit with advice about a deduction keeps that, because `dismiss` would
/// otherwise turn into the opposite answer.
pub(super) fn mark_deducted_returns(register: &mut Register) -> Result<(), ReportError> {
    let (mut indexes, transfers) = (register.list_open_indexes(), register.get_transfers());
    indexes.retain(|index| {
        let transfer = &transfers[*index];
        transfer.is_credit()
            && transfer.reversal.is_some()
            && transfer.duplicate_of.is_none()
            && !transfer.has_deduction_advice
    });
    let dates = indexes.iter().map(|index| transfers[*index].get_transaction().value_date);
    let Some(first_date) = dates.min() else { return Ok(()) };
    let mut payments = register.list_unclaimed_payments(first_date)?;
    payments.retain(|payment| payment.get_deducted_invoice().is_some());
    let (index, file_contents, row_sums) = (CandidateIndex::default(), &HashSet::new(), RowSums::new());
    let mut candidates = Candidates { payments, index, file_contents, row_sums };
    for candidate in (0..candidates.payments.len()).map(Candidate::Payment) {
        candidates.index.set_candidate(candidate, candidate.get_key(&[], &candidates.payments), true);
    }
    indexes.into_iter().try_for_each(|index| mark_deducted_transfer(register, index, &candidates))
}

/// Compares the open transfer at `index` with the deductions, because an import may have followed its first row.
fn mark_deducted_transfer(register: &mut Register, index: usize, candidates: &Candidates) -> Result<(), ReportError> {
    let (transfer, payments) = (&register.get_transfers()[index], &candidates.payments);
    let key = (&transfer.invoices[..], transfer.get_open_amount(), transfer.get_transaction().value_date);
    for candidate in candidates.index.list_neighbors(key) {
        if let Candidate::Payment(payment_index) = candidate
            && register.compare_with_deduction(transfer, &payments[payment_index], &candidates.row_sums)?
                != Similarity::Different
        {
            mark_duplicate(register, index, candidate, payments);
            break;
        }
    }
    Ok(())
}

/// Returns the nearest of `candidates` that has at least `similarity` to the transfer at `index`.
fn find_candidate(
    register: &Register,
    index: usize,
    Candidates { payments, index: candidates, file_contents, row_sums }: &Candidates,
    similarity: Similarity,
) -> Result<Option<Candidate>, ReportError> {
    let (transfers, transfer) = (register.get_transfers(), &register.get_transfers()[index]);
    let key = (&transfer.invoices[..], transfer.get_open_amount(), transfer.get_transaction().value_date);
    let mut neighbors = candidates.list_neighbors(key);
    neighbors.extend(candidates.list_equal_amounts(key).filter(|_| similarity == Similarity::Possible));
    let is_part = |counterpart: Counterpart| transfer.parts.iter().any(|part| part.counterpart == counterpart);
    neighbors.retain(|candidate| match *candidate {
        Candidate::Transfer(index) => {
            let (other, own_id) = (&transfers[index], || Counterpart::Transfer(transfer.id.clone()));
            // A bank that still prints the other row has not rewritten it.
            let is_printed = other.rows.iter().any(|row| file_contents.contains(row.get_content_hash()));
            !is_printed
                && (similarity == Similarity::Same || other.duplicate_of != Some(own_id()))
                && !is_part(Counterpart::Transfer(other.id.clone()))
        }
        Candidate::Payment(_) => true,
    });
    let mut comparable = Vec::new();
    for candidate in neighbors {
        let is_comparable = match candidate {
            Candidate::Payment(index) if payments[index].get_deducted_invoice().is_some() => {
                let found = register.compare_with_deduction(transfer, &payments[index], row_sums)?;
                limit_by_return(found, transfer, &payments[index]) >= similarity
            }
            _ => true,
        };
        comparable.extend(is_comparable.then_some(candidate));
    }
    let neighbors = comparable;
    if neighbors.is_empty() {
        return Ok(None);
    }
    let sums = register.sum_invoices(&transfer.invoices)?;
    let keys = LazyCell::new(|| list_clear_number_keys(&transfer.get_transaction().reference));
    let has_number = |number: &str| keys.contains(&get_number_key(number));
    // Paid invoices are the weakest proof of the same money, and count only if no set-off has paid them.
    let is_unproven = similarity == Similarity::Same && transfer.is_credit() && !register.is_paid(transfer, sums)?;
    let sums = if is_unproven { InvoiceSums { open_amount: sums.total, ..sums } } else { sums };
    let found = neighbors.iter().copied().find(|candidate| match *candidate {
        Candidate::Transfer(index) => compare_transfers(transfer, &transfers[index], sums) >= similarity,
        Candidate::Payment(index) if payments[index].get_deducted_invoice().is_some() => true,
        Candidate::Payment(index) => compare_with_payment(transfer, &payments[index], sums, &has_number) >= similarity,
    });
    if found.is_some() || similarity == Similarity::Same || !transfer.is_credit() {
        return Ok(found);
    }
    let mut seen = HashSet::new();
    let typed =
        neighbors.into_iter().filter(|candidate| seen.insert(*candidate)).filter_map(|candidate| match candidate {
            Candidate::Payment(index) => {
                Some(index).filter(|index| payments[*index].amount < key.1 && is_typed_for(transfer, &payments[*index]))
            }
            Candidate::Transfer(_) => None,
        });
    let typed: Vec<_> = typed.collect();
    Ok(has_run_with_sum(typed.iter().map(|index| &payments[*index]), key.1).then(|| Candidate::Payment(typed[0])))
}

/// Returns a smaller typed payment that shares no invoice with the text of the credit at `index`, but may be a part of
/// it: it has paid the credit's invoices or nothing, has followed its announcement, or has the date of a credit that
/// names nothing, as a recorded part has after a restore.
fn find_unnamed_part(
    register: &Register,
    index: usize,
    candidates: &Candidates,
) -> Result<Option<Candidate>, ReportError> {
    let transfer = &register.get_transfers()[index];
    let amount = transfer.get_open_amount();
    let find_typed = |candidate| match candidate {
        Candidate::Payment(index) if transfer.is_credit() => Some((candidate, &candidates.payments[index]))
            .filter(|(_, payment)| payment.get_deducted_invoice().is_none() && is_typed_for(transfer, payment)),
        _ => None,
    };
    if let Some(announcement) = register.announcements.find_named(transfer) {
        let key = (&announcement.invoices[..], amount, transfer.get_transaction().value_date);
        let mut parts = candidates.index.list_neighbors(key).into_iter().filter_map(find_typed);
        let part = parts.find(|(_, payment)| {
            payment.announcement.is_none()
                && payment.date >= announcement.date.saturating_sub(MAX_BANK_DELAY_DAYS.days())
                && amount + payment.amount > announcement.amount
                && payment.amount < amount
        });
        if let Some((part, _)) = part {
            return Ok(Some(part));
        }
    } else if transfer.invoices.is_empty() {
        let key = (&[][..], amount, transfer.get_transaction().value_date);
        let mut parts = candidates.index.list_neighbors(key).into_iter().filter_map(find_typed);
        let part = parts.find(|(_, payment)| {
            payment.amount < amount
                && payment.has_value_date
                && get_day_distance(transfer.get_transaction(), payment.date) == 0
        });
        if let Some((part, _)) = part {
            return Ok(Some(part));
        }
    }
    let Some((part, payment)) = candidates.index.list_unnamed(amount).find_map(find_typed) else { return Ok(None) };
    let sums = register.sum_invoices(&transfer.invoices)?;
    let is_unapplied = register
        .account
        .find_exact(DocumentKind::Payment, &payment.number)?
        .is_some_and(|saved| saved.remainder > Amount::ZERO);
    let exceeds_invoices = sums.open_amount < sums.total && amount > sums.open_amount;
    Ok((is_unapplied || exceeds_invoices).then_some(part))
}

/// Marks each credit at `indexes` that a payment for other invoices may record, because an import had chosen those.
fn mark_hold_payments(register: &mut Register, indexes: &[usize], candidates: &Candidates) -> Result<(), ReportError> {
    let is_unmarked = |index: &usize| register.get_transfers()[*index].duplicate_of.is_none();
    let (indexes, payments) = (Vec::from_iter(indexes.iter().copied().filter(is_unmarked)), &candidates.payments);
    let payment_indexes = candidates.index.list_candidates().filter_map(|candidate| match candidate {
        Candidate::Payment(index) if !indexes.is_empty() => Some(index),
        _ => None,
    });
    let hold_payments = HoldPayments::load(register, payments, payment_indexes.collect())?;
    for index in indexes {
        let transfer = &register.get_transfers()[index];
        if let Some(payment_index) = hold_payments.find_payment(transfer, payments)
            && limit_by_return(Similarity::Possible, transfer, &payments[payment_index]) == Similarity::Possible
        {
            mark_duplicate(register, index, Candidate::Payment(payment_index), payments);
        }
    }
    Ok(())
}

/// Marks the earlier open credit that may be the transfer at `index`, which a payment records. That payment is used up,
/// so no later comparison would find it.
fn mark_open_twin(register: &mut Register, index: usize, candidates: &Candidates) -> Result<(), ReportError> {
    let (transfers, transfer) = (register.get_transfers(), &register.get_transfers()[index]);
    let key = (&transfer.invoices[..], transfer.get_open_amount(), transfer.get_transaction().value_date);
    for candidate in candidates.index.list_neighbors(key) {
        let Candidate::Transfer(other_index) = candidate else { continue };
        let other = &transfers[other_index];
        if other.state == TransferState::Open
            && other.duplicate_of.is_none()
            && !other.rows.iter().any(|row| candidates.file_contents.contains(row.get_content_hash()))
            && compare_transfers(other, transfer, register.sum_invoices(&other.invoices)?) != Similarity::Different
        {
            mark_duplicate(register, other_index, Candidate::Transfer(index), &[]);
            break;
        }
    }
    Ok(())
}

fn mark_duplicate(register: &mut Register, index: usize, candidate: Candidate, payments: &[Payment]) {
    let (counterpart, label) = candidate.describe_counterpart(register.get_transfers(), payments);
    let is_outgoing = |index: usize| register.get_transfers()[index].state == TransferState::Outgoing;
    // An outgoing payment changes no debt, so it may be stored twice.
    if !matches!(candidate, Candidate::Transfer(other) if is_outgoing(index) && is_outgoing(other)) {
        register.change_transfer(index).set_duplicate(counterpart, &label);
    }
}

/// Marks each unmatched row that has the bank reference and the amount of another row of its file.
fn mark_repeated_references(register: &mut Register, listed_indexes: &[usize], unmatched_indexes: &[usize]) {
    let is_unmatched = HashSet::<&usize>::from_iter(unmatched_indexes);
    let decided_indexes = listed_indexes.iter().filter(|index| !is_unmatched.contains(index));
    let (mut latest_indexes, mut repeats, transfers) = (HashMap::new(), Vec::new(), register.get_transfers());
    for &index in decided_indexes.chain(unmatched_indexes).filter(|index| !transfers[**index].rows.is_empty()) {
        let (transfer, transaction) = (&transfers[index], transfers[index].get_transaction());
        let Some(reference) = &transaction.bank_reference else { continue };
        // The transactions of a batch may all have its reference.
        let key = (reference, &transaction.account, transaction.amount, &transfer.invoices);
        let other_index = *latest_indexes.entry(key).or_insert(index);
        let other = &transfers[other_index];
        if count_days_between(transaction, other.get_transaction()) > MAX_BANK_DELAY_DAYS {
            latest_indexes.insert(key, index);
        } else if other_index != index
            && is_unmatched.contains(&index)
            && other.duplicate_of != Some(Counterpart::Transfer(transfer.id.clone()))
        {
            repeats.push((index, other_index));
        }
    }
    repeats.into_iter().for_each(|(index, other)| mark_duplicate(register, index, Candidate::Transfer(other), &[]));
}

/// Marks the unmatched credits of a day that add up to what another file shows for that day, as when one of the files
/// has only the sum of a batch.
fn mark_sums(register: &mut Register, unmatched_indexes: &[usize], candidates: &Candidates) {
    let transfers = register.get_transfers();
    let earlier_indexes = candidates.index.list_candidates().filter_map(|candidate| match candidate {
        Candidate::Transfer(index) => Some(index),
        Candidate::Payment(_) => None,
    });
    let mut days = HashMap::<Date, [Vec<usize>; 2]>::new();
    for (side, index) in
        unmatched_indexes.iter().map(|index| (0, *index)).chain(earlier_indexes.map(|index| (1, index)))
    {
        let transfer = &transfers[index];
        if transfer.is_credit() && !transfer.is_foreign && transfer.duplicate_of.is_none() {
            days.entry(transfer.get_transaction().booking_date).or_default()[side].push(index);
        }
    }
    let mut pairs = Vec::new();
    for [new, earlier] in days.values() {
        let sum_amounts = |indexes: &[usize]| Amount::sum_capped(indexes.iter().map(|index| transfers[*index].amount));
        let find_total = |totals: &[usize], parts: &[usize]| {
            let sum = (parts.len() > 1).then(|| sum_amounts(parts))?;
            totals.iter().copied().find(|index| transfers[*index].amount == sum)
        };
        if let Some(total) = find_total(earlier, new) {
            pairs.extend(new.iter().map(|index| (*index, total)));
        } else if let Some(total) = find_total(new, earlier) {
            pairs.extend(earlier.iter().map(|index| (total, *index)));
        }
    }
    pairs.retain(|(index, other)| {
        let (transfer, other) = (&transfers[*index], &transfers[*other]);
        share_invoice(&transfer.invoices, &other.invoices) != Some(false)
            && !transfer.is_listed_beside(other)
            && !compare_accounts(&transfer.rows[0], &other.rows[0]).1
    });
    pairs.dedup_by_key(|(index, _)| *index);
    pairs.into_iter().for_each(|(index, other)| mark_duplicate(register, index, Candidate::Transfer(other), &[]));
}
