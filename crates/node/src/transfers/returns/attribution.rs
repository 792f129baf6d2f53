//! Finds the trustline of a debit by the credit or the payment that it may return.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use jiff::ToSpan;
use jiff::civil::Date;
use sinbrook_books::import::bank::{Attribution, BankTransaction, list_clear_number_keys};
use sinbrook_books::report::ReportError;
use sinbrook_books::report::receivables::Receivable;
use sinbrook_protocol::{Amount, LinkId};

use super::{MAX_RETURN_DELAY_DAYS, get_returned_amounts, has_returned_amount, has_same_party};
use crate::transfers::record::Transfer;
use crate::transfers::register::Planner;

/// The most credits or payments with which a debit is compared, which keeps the time of an import linear.
const MAX_COMPARED_CREDITS: usize = 1000;

/// Gives a debit to the trustlines of the credits and the payments that it may return, if its own party and text lead
/// to none, or if the owner has recorded that credit at another firm. Returns for each of `transactions` whether it is a
/// return that only its amount connects with any, so that a later credit may fit it as well.
pub fn attribute_returns(
    planner: &Planner,
    transactions: &[BankTransaction],
    attributions: &mut [Vec<(LinkId, Attribution)>],
) -> Result<Vec<bool>, ReportError> {
    let (mut credits, mut are_vague) = (BTreeMap::<_, Vec<_>>::new(), vec![false; transactions.len()]);
    for (credit, parts) in transactions.iter().zip(&*attributions).filter(|(credit, _)| credit.amount > Amount::ZERO) {
        credits.entry(credit.amount).or_default().extend(parts.first().map(|(link, _)| (*link, credit)));
    }
    let first_date = transactions.iter().map(|transaction| transaction.value_date).min().unwrap_or_default();
    let first_date = first_date.saturating_sub(MAX_RETURN_DELAY_DAYS.days());
    let (moved, mut payments) = (planner.store.list_moved(first_date)?, BTreeMap::<_, Vec<_>>::new());
    if transactions.iter().any(|debit| debit.is_reversal && debit.amount < Amount::ZERO && debit.is_anonymous()) {
        for payment in planner.firm.list_all_payments(first_date)? {
            payments.entry(payment.amount).or_default().push(payment);
        }
    }
    for (index, debit) in transactions.iter().enumerate().filter(|(_, debit)| debit.amount < Amount::ZERO) {
        let parts = &mut attributions[index];
        let ids: Vec<_> = parts.iter().map(|(link, _)| planner.firm.get_trustline_id(*link)).collect();
        let is_returned = |credit: &&Transfer| {
            let transaction = credit.get_transaction();
            ids.iter().any(|id| credit.was_listed_on(*id))
                && get_return_dates(debit).contains(&transaction.value_date)
                && match debit.is_reversal {
                    true => has_returned_amount(debit.amount.abs(), transaction.amount),
                    false => get_returned_amounts(debit).contains(&transaction.amount),
                }
        };
        let mut links: BTreeSet<_> =
            moved.iter().filter(is_returned).filter_map(|credit| planner.firm.find_link(credit.trustline_id)).collect();
        if !links.is_empty() {
            // The payer may also have a credit of that amount that has stayed with it.
            let (own_links, _) = find_returned_links(planner, debit, &credits, &payments)?;
            parts.retain(|(link, _)| own_links.contains(link) && !links.contains(link));
        } else if parts.is_empty() && debit.is_reversal {
            (links, are_vague[index]) = find_returned_links(planner, debit, &credits, &payments)?;
        }
        parts.extend(
            links.into_iter().map(|link| (link, Attribution { amount: debit.amount.abs(), ..Attribution::default() })),
        );
    }
    Ok(are_vague)
}

/// Returns the dates of the credits that `debit` may return.
fn get_return_dates(debit: &BankTransaction) -> RangeInclusive<Date> {
    let date = debit.booking_date.max(debit.value_date);
    date.saturating_sub(MAX_RETURN_DELAY_DAYS.days())..=date
}

/// Returns the trustlines of the credits and payments that fit `debit` best, and whether its text names none of them.
/// `listed_credits` are those of its own file, and `payments` the recent ones of all trustlines, by amount.
fn find_returned_links(
    planner: &Planner,
    debit: &BankTransaction,
    listed_credits: &BTreeMap<Amount, Vec<(LinkId, &BankTransaction)>>,
    payments: &BTreeMap<Amount, Vec<Receivable>>,
) -> Result<(BTreeSet<LinkId>, bool), ReportError> {
    let (amounts, dates) = (get_returned_amounts(debit), get_return_dates(debit));
    let stored = planner.store.list_by_amount(amounts.clone(), dates.clone())?;
    let stored = stored
        .iter()
        .filter_map(|credit| Some((planner.firm.find_link(credit.trustline_id)?, credit.get_transaction())));
    let listed = listed_credits.range(amounts.clone()).rev().flat_map(|(_, credits)| credits.iter().copied());
    let credits = listed.take(MAX_COMPARED_CREDITS).chain(stored).filter(|(_, credit)| {
        dates.contains(&credit.value_date) && (debit.is_anonymous() || has_same_party(debit, credit))
    });
    let mut candidates: Vec<_> =
        credits.map(|(link, credit)| (link, credit.amount, credit.reference.clone())).collect();
    if debit.is_anonymous() {
        let payments = payments.range(amounts).rev().flat_map(|(_, payments)| payments).take(MAX_COMPARED_CREDITS);
        // A payment without a value date may have been typed after its return.
        let is_timely = |payment: &&Receivable| match payment.issue_date {
            Some(date) => dates.contains(&date),
            None => payment.booking_date >= Some(*dates.start()),
        };
        candidates
            .extend(payments.filter(is_timely).map(|payment| (payment.link, payment.amount, payment.number.clone())));
    }
    let mut keys = list_clear_number_keys(&debit.reference);
    keys.retain(|key| key.contains(char::is_numeric));
    let rate_candidate = |(link, amount, text): (LinkId, Amount, String)| {
        ((!keys.is_disjoint(&list_clear_number_keys(&text)), amount == debit.amount.abs()), link)
    };
    let rated: Vec<_> = candidates.into_iter().map(rate_candidate).collect();
    let best_rating = rated.iter().map(|(rating, _)| *rating).max().unwrap_or_default();
    Ok((rated.into_iter().filter(|(rating, _)| *rating == best_rating).map(|(_, link)| link).collect(), !best_rating.0))
}
