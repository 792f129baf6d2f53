//! Pairs a debit with the credit that it may return, in whichever order their files arrive.

use std::collections::BTreeMap;

use sinbrook_books::numbers::get_number_key;
use sinbrook_books::report::ReportError;
use sinbrook_protocol::Amount;
use sinbrook_protocol::ledger::DocumentKind;

use super::amounts::{
    MAX_UNNAMED_CHARGE_PERCENT, ReturnedAmounts, get_returned_amounts, has_returned_amount, is_partial_return,
    list_runs,
};
use super::{MAX_RETURN_DELAY_DAYS, UNPAIRED_RETURN_MESSAGE, has_same_party, match_return_invoices, may_have_payer};
use crate::transfers::comparison::{Payment, count_days, is_within_percent, share_invoice};
use crate::transfers::index::{Candidate, CandidateIndex};
use crate::transfers::record::{Counterpart, Transfer, TransferState};
use crate::transfers::register::Register;

/// An unmarked debit of up to this share of a credit is more likely the fee for that credit than a refund.
const MAX_FEE_PERCENT: i64 = 10;
/// The most runs of payments with which a debit is compared, which keeps the time of an import linear.
const MAX_COMPARED_RUNS: usize = 64;

/// The credits and the payments that a debit can still return.
struct Returnables<'a> {
    payments: &'a [Payment],
    index: CandidateIndex,
    /// The indexes of typed payments that may be one transfer, by their sum.
    runs: BTreeMap<Amount, Vec<Vec<usize>>>,
    returned_amounts: ReturnedAmounts,
}

/// Opens each debit that may return a credit or one of `payments`, and keeps such a credit from being booked. An open
/// debit changes to a credit whose amount is nearer to its own, or whose text it repeats.
pub fn pair_returns(
    register: &mut Register,
    payments: &[Payment],
    unassigned: Vec<Transfer>,
) -> Result<(), ReportError> {
    let is_available = |index: &usize| {
        let debit = &register.get_transfers()[*index];
        !debit.rows.is_empty()
            && !debit.is_credit()
            && debit.trustline_id == register.account.id
            && debit.duplicate_of.is_none()
            && debit.state != TransferState::Dismissed
            && (debit.reversal.is_none() || debit.state == TransferState::Open)
    };
    let mut debit_indexes: Vec<_> = (0..register.get_transfers().len()).filter(is_available).collect();
    if debit_indexes.is_empty() && unassigned.is_empty() {
        return match_return_invoices(register);
    }
    let mut returnables = Returnables::collect(register, payments)?;
    debit_indexes.extend(adopt_returns(register, &returnables, unassigned)?);
    for debit_index in debit_indexes {
        let (earlier_index, earlier_amount) = find_paired_credit(register, debit_index)?;
        let (transfers, debit) = (register.get_transfers(), &register.get_transfers()[debit_index]);
        let Some(credit) = returnables.find_credit(register, debit, earlier_index, earlier_amount)? else { continue };
        let (counterpart, label) = credit.describe_counterpart(transfers, payments);
        let (amount, debited_amount) = (returnables.get_amount(credit, transfers), debit.amount.abs());
        let is_partial = is_partial_return(debited_amount, amount);
        if !is_partial {
            returnables.index.set_candidate(credit, credit.get_key(transfers, payments), false);
        }
        let own_counterpart = Some(Counterpart::Transfer(debit.id.clone()));
        if let Candidate::Transfer(index) = credit
            && (!is_partial || transfers[index].reversal.is_none())
        {
            let message = describe_returned_credit(debit, &transfers[index]);
            let credit = register.change_transfer(index);
            (credit.reversal, credit.message) = (own_counterpart.clone(), message);
        }
        if let Some(index) = earlier_index.filter(|index| register.get_transfers()[*index].reversal == own_counterpart)
        {
            let credit = register.change_transfer(index);
            (credit.reversal, credit.message) =
                (None, "a return seemed to belong to it, but fits another credit".into());
        }
        let debit = register.change_transfer(debit_index);
        debit.reversal = Some(counterpart);
        if debit.document.is_none() {
            let part = if debited_amount < amount { format!("{debited_amount} of ") } else { String::new() };
            debit.set_state(TransferState::Open, format!("{part}{label} may have been returned by it"));
        }
    }
    match_return_invoices(register)
}

fn describe_returned_credit(debit: &Transfer, credit: &Transfer) -> String {
    let message = format!("it may have been returned by {}", debit.format_label());
    if credit.may_be_recorded() { format!("{}, and {message}", credit.message) } else { message }
}

impl<'a> Returnables<'a> {
    fn collect(register: &Register, payments: &'a [Payment]) -> Result<Self, ReportError> {
        let transfers = register.get_transfers();
        let (index, runs) = Default::default();
        let mut returnables = Self { payments, index, runs, returned_amounts: ReturnedAmounts::collect(transfers) };
        let mut payment_indexes: Vec<_> =
            (0..payments.len()).filter(|index| !matches!(payments[*index].return_date, Some((_, true)))).collect();
        let mut candidates: Vec<_> = payment_indexes.iter().copied().map(Candidate::Payment).collect();
        for (index, credit) in transfers.iter().enumerate() {
            let is_available = match &credit.reversal {
                _ if !credit.is_credit() || credit.trustline_id != register.account.id => false,
                None => true,
                // A fee or a refund leaves the credit to its return.
                Some(Counterpart::Transfer(id)) => register.read_transfer(id)?.is_some_and(|debit| {
                    let amount = returnables.get_amount(Candidate::Transfer(index), transfers);
                    debit.state == TransferState::Open && is_partial_return(debit.amount.abs(), amount)
                }),
                Some(Counterpart::Payment(_)) => false,
            };
            candidates.extend(is_available.then_some(Candidate::Transfer(index)));
        }
        for candidate in candidates {
            returnables.index.set_candidate(candidate, candidate.get_key(transfers, payments), true);
        }
        payment_indexes.retain(|index| payments[*index].get_deducted_invoice().is_none());
        payment_indexes.sort_by_key(|index| payments[*index].date);
        for run in list_runs(&payment_indexes, |index| Some(payments[*index].date)) {
            let amount = Amount::sum_capped(run.iter().map(|index| payments[*index].amount));
            returnables.runs.entry(amount).or_default().push(run.to_vec());
        }
        Ok(returnables)
    }

    /// Returns what the confirmed returns leave of `credit`.
    fn get_amount(&self, credit: Candidate, transfers: &[Transfer]) -> Amount {
        let (counterpart, amount) = match credit {
            Candidate::Transfer(index) => (Counterpart::Transfer(transfers[index].id.clone()), transfers[index].amount),
            Candidate::Payment(index) => {
                (Counterpart::Payment(self.payments[index].number.clone()), self.payments[index].amount)
            }
        };
        self.returned_amounts.get_returnable_amount(&counterpart, amount)
    }

    /// Returns the typed payments whose sum `debit` may return.
    fn find_run(&self, debit: &Transfer, transfers: &[Transfer]) -> Option<&[usize]> {
        let (transaction, amount) = (debit.get_transaction(), debit.amount.abs());
        let least_amount = if transaction.is_reversal { *get_returned_amounts(transaction).start() } else { amount };
        let is_returnable = |index: &usize| {
            share_invoice(&debit.invoices, &self.payments[*index].invoices) != Some(false)
                && is_plausible_return(debit, Candidate::Payment(*index), transfers, self.payments)
        };
        let runs = self.runs.range(least_amount.min(amount)..=amount).rev().flat_map(|(_, runs)| runs);
        runs.take(MAX_COMPARED_RUNS).map(Vec::as_slice).find(|run| run.iter().any(is_returnable))
    }

    /// Returns what `debit` returns most likely, unless it is paired with that already. `earlier_index` and
    /// `earlier_amount` are those of its counterpart. A credit of about its amount comes first, then a run of payments, and then a credit of any amount.
    fn find_credit(
        &self,
        register: &Register,
        debit: &Transfer,
        earlier_index: Option<usize>,
        earlier_amount: Option<Amount>,
    ) -> Result<Option<Candidate>, ReportError> {
        let (transfers, payments, debited_amount) = (register.get_transfers(), self.payments, debit.amount.abs());
        let get_amount = |credit: Candidate| self.get_amount(credit, transfers);
        let earlier_amount = debit.reversal.as_ref().zip(earlier_amount);
        let earlier_amount =
            earlier_amount.map(|(earlier, amount)| self.returned_amounts.get_returnable_amount(earlier, amount));
        let mut neighbors =
            self.index.list_neighbors((&debit.invoices, debited_amount, debit.get_transaction().value_date));
        let is_named =
            |credit: Candidate| share_invoice(&debit.invoices, credit.get_key(transfers, payments).0) == Some(true);
        let is_guess = earlier_index
            .map(Candidate::Transfer)
            .is_some_and(|earlier| !is_named(earlier) && !is_quoted(debit, earlier, transfers));
        neighbors.retain(|credit| {
            let distance = (debited_amount - get_amount(*credit)).abs();
            earlier_amount.is_none_or(|earlier| {
                distance < (debited_amount - earlier).abs()
                    || (is_guess && get_amount(*credit) == earlier && is_quoted(debit, *credit, transfers))
            })
        });
        let mut wholes =
            neighbors.iter().filter(|credit| may_return(debit, **credit, get_amount(**credit), transfers, payments));
        let whole = wholes.next().map(|nearest| {
            let equals = wholes.filter(|credit| !is_named(*nearest) && get_amount(**credit) == get_amount(*nearest));
            std::iter::once(nearest)
                .chain(equals)
                .find(|credit| is_quoted(debit, **credit, transfers))
                .unwrap_or(nearest)
        });
        let best_amount = whole.map(|credit| get_amount(*credit)).or(earlier_amount);
        if !best_amount.is_some_and(|amount| is_within_percent(debited_amount, amount, MAX_UNNAMED_CHARGE_PERCENT))
            && let Some(run) = self.find_run(debit, transfers)
        {
            let is_paired =
                |index: &usize| debit.reversal == Some(Counterpart::Payment(payments[*index].number.clone()));
            return Ok((!run.iter().any(is_paired)).then_some(Candidate::Payment(run[0])));
        }
        if whole.is_some() || debit.reversal.is_some() || debit.document.is_some() {
            return Ok(whole.copied());
        }
        neighbors.retain(|credit| may_overlap(debit, *credit, get_amount(*credit), transfers, payments));
        // A refund most likely returns what a credit has paid beyond its invoices.
        for &credit in &neighbors {
            let (invoices, amount, _) = credit.get_key(transfers, payments);
            if amount - register.sum_invoices(invoices)?.total >= debited_amount {
                return Ok(Some(credit));
            }
        }
        Ok(neighbors.first().copied())
    }
}

/// Lists each of `debits`, which have no trustline, also on this one if it fits one of `returnables`. Returns their
/// indexes.
fn adopt_returns(
    register: &mut Register,
    returnables: &Returnables,
    debits: Vec<Transfer>,
) -> Result<Vec<usize>, ReportError> {
    let (mut indexes, payments) = (Vec::new(), returnables.payments);
    for debit in debits {
        let (transfers, transaction) = (register.get_transfers(), debit.get_transaction());
        let amounts = get_returned_amounts(transaction);
        let find_share = |candidate: Candidate| {
            let (credit, amount) = match candidate {
                Candidate::Transfer(index) => (Some(transfers[index].get_transaction()), transfers[index].amount),
                Candidate::Payment(index) => (None, payments[index].amount),
            };
            let share = match credit {
                _ if amounts.contains(&amount) => Some(debit.amount),
                Some(credit) if amount < credit.amount && amounts.contains(&credit.amount) => Some(-amount),
                _ => None,
            };
            share.filter(|_| {
                may_have_payer(transaction, credit) && is_plausible_return(&debit, candidate, transfers, payments)
            })
        };
        let neighbors = returnables.index.list_neighbors((&[], debit.amount.abs(), transaction.value_date));
        let share = neighbors.into_iter().find_map(find_share);
        if let Some(amount) = share.or_else(|| returnables.find_run(&debit, transfers).map(|_| debit.amount)) {
            let copy = Transfer { amount, ..Transfer::new(register.account.id, debit.rows[0].clone()) };
            if register.has_transfer(&copy.id) || register.planner.store.has_known_id(&copy.id)? {
                continue;
            }
            let index = register.add_transfer(copy);
            register.change_transfer(index).set_state(TransferState::Open, UNPAIRED_RETURN_MESSAGE);
            indexes.push(index);
        }
    }
    Ok(indexes)
}

/// Returns the index of the transfer with which the debit at `index` is paired, and the amount of that or of its payment.
fn find_paired_credit(register: &mut Register, index: usize) -> Result<(Option<usize>, Option<Amount>), ReportError> {
    Ok(match register.get_transfers()[index].reversal.clone() {
        None => (None, None),
        Some(Counterpart::Payment(number)) => {
            (None, register.account.find_exact(DocumentKind::Payment, &number)?.map(|payment| payment.amount))
        }
        Some(Counterpart::Transfer(id)) => {
            register.find_transfer(&id)?.map(|index| (index, register.get_transfers()[index].amount)).unzip()
        }
    })
}

/// Returns whether the party and the date of `debit` allow that it returns `credit`.
fn is_plausible_return(debit: &Transfer, credit: Candidate, transfers: &[Transfer], payments: &[Payment]) -> bool {
    let (transaction, (_, _, date)) = (debit.get_transaction(), credit.get_key(transfers, payments));
    let is_dated = !matches!(credit, Candidate::Payment(index) if !payments[index].has_value_date);
    let delay_days = count_days(date, transaction.value_date.max(transaction.booking_date));
    (transaction.is_reversal || is_to_payer(debit, credit, transfers) || transaction.is_anonymous())
        && (delay_days >= 0 || !is_dated)
        && delay_days <= MAX_RETURN_DELAY_DAYS
}

/// Returns whether the text of `debit` repeats that of `credit`. A single word such as `Payment` proves nothing.
fn is_quoted(debit: &Transfer, credit: Candidate, transfers: &[Transfer]) -> bool {
    let Candidate::Transfer(index) = credit else { return false };
    let [text, quote] =
        [debit, &transfers[index]].map(|transfer| get_number_key(&transfer.get_transaction().reference));
    quote.contains(|character: char| character == ' ' || character.is_numeric())
        && format!(" {text} ").contains(&format!(" {quote} "))
}

fn is_to_payer(debit: &Transfer, credit: Candidate, transfers: &[Transfer]) -> bool {
    let has_party = |index: usize| has_same_party(transfers[index].get_transaction(), debit.get_transaction());
    debit.is_from_peer || matches!(credit, Candidate::Transfer(index) if has_party(index))
}

/// Returns whether `debit` may return about all of `amount`, which is left of `credit`.
pub(super) fn may_return(
    debit: &Transfer,
    credit: Candidate,
    amount: Amount,
    transfers: &[Transfer],
    payments: &[Payment],
) -> bool {
    let (transaction, debited_amount) = (debit.get_transaction(), debit.amount.abs());
    let is_named = share_invoice(&debit.invoices, credit.get_key(transfers, payments).0) == Some(true);
    let has_amount = |amount| match transaction.is_reversal || is_named {
        true => has_returned_amount(debited_amount, amount),
        false => debited_amount >= amount && is_within_percent(debited_amount, amount, MAX_UNNAMED_CHARGE_PERCENT),
    };
    // The debit may also return the shares that other trustlines have of the credit's row.
    let row_amount = match credit {
        Candidate::Transfer(index) if amount == transfers[index].amount => transfers[index].get_transaction().amount,
        _ => amount,
    };
    amount > Amount::ZERO
        && (has_amount(amount) || has_amount(row_amount))
        && is_plausible_return(debit, credit, transfers, payments)
}

/// Returns whether `debit` may return some of `amount`, which is left of `credit`, although their amounts differ: it
/// names an invoice of that credit, or is a refund to its payer.
fn may_overlap(
    debit: &Transfer,
    credit: Candidate,
    amount: Amount,
    transfers: &[Transfer],
    payments: &[Payment],
) -> bool {
    let (transaction, debited_amount) = (debit.get_transaction(), debit.amount.abs());
    let is_named = share_invoice(&debit.invoices, credit.get_key(transfers, payments).0) == Some(true);
    let is_to_payer = is_to_payer(debit, credit, transfers) && (debit.is_from_peer || !transaction.is_anonymous());
    let is_fee = debited_amount.0 * 100 <= amount.0 * MAX_FEE_PERCENT;
    let is_related = match debited_amount < amount {
        true if debit.is_rest() => false,
        true if is_to_payer && transaction.is_refund() => true,
        _ => is_named && (transaction.is_reversal || (is_to_payer && !is_fee)),
    };
    amount > Amount::ZERO && is_related && is_plausible_return(debit, credit, transfers, payments)
}
