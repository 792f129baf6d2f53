//! A return that names no peer, and precedes the typed payments of several customers that add up to it.
//!
//! A typed payment is planned on a snapshot of its own trustline, so only the store knows those of the others.

use std::collections::BTreeMap;

use sinbrook_books::report::ReportError;
use sinbrook_protocol::{Amount, TrustlineId};

use super::amounts::list_runs;
use super::attribution::get_return_dates;
use crate::transfers::comparison::Payment;
use crate::transfers::record::{Counterpart, NO_TRUSTLINE, OTHER_PARTIES, Transfer};
use crate::transfers::register::Register;

/// The latest typed payments of all trustlines that are compared, which bounds the time of a request.
const MAX_PAYMENT_COUNT: usize = 1000;

/// Lists each of the unassigned `debits` on the trustlines of a run of typed payments that has exactly its amount.
pub fn share_returns(register: &mut Register, debits: &[Transfer]) -> Result<(), ReportError> {
    let store = register.planner.store;
    let mut payments =
        if debits.is_empty() { Vec::new() } else { store.list_last_typed_payments(MAX_PAYMENT_COUNT)? };
    payments.sort_by_key(|(_, payment)| payment.date);
    let mut runs = list_runs(&payments, |(_, payment)| Some(payment.date));
    runs.retain(|run| {
        run.iter().any(|(id, _)| *id == register.account.id) && run.iter().any(|(id, _)| *id != run[0].0)
    });
    let mut runs_by_sum = BTreeMap::<_, Vec<_>>::new();
    for run in runs.into_iter().rev() {
        runs_by_sum.entry(Amount::sum_capped(run.iter().map(|(_, payment)| payment.amount))).or_default().push(run);
    }
    for debit in debits.iter().filter(|debit| debit.get_transaction().is_reversal) {
        let dates = get_return_dates(debit.get_transaction());
        for run in runs_by_sum.get(&debit.amount.abs()).into_iter().flatten() {
            register.write_transfers(|_| true)?;
            let mut is_returnable = store
                .find_by_row(&debit.rows[0].key)?
                .iter()
                .all(|other| [NO_TRUSTLINE, OTHER_PARTIES].contains(&other.trustline_id));
            for (id, payment) in *run {
                // A payment without a value date may have been typed after its return.
                is_returnable &= (dates.contains(&payment.date)
                    || (!payment.has_value_date && payment.date >= *dates.start()))
                    && store.list_by_document(*id, &payment.number)?.is_empty();
            }
            if is_returnable {
                list_shares(register, debit, run)?;
            }
        }
    }
    Ok(())
}

/// Opens the share of `debit` on each trustline of `run`, paired with the first of its payments.
fn list_shares(register: &mut Register, debit: &Transfer, run: &[(TrustlineId, Payment)]) -> Result<(), ReportError> {
    let mut shares = BTreeMap::new();
    for (id, payment) in run {
        let share = shares.entry(*id).or_insert_with(|| Transfer {
            amount: Amount::ZERO,
            reversal: Some(Counterpart::Payment(payment.number.clone())),
            message: format!("{} may have been returned by it, with payments of other firms", payment.format_label()),
            ..Transfer::new(*id, debit.rows[0].clone())
        });
        share.amount -= payment.amount;
    }
    for (id, share) in shares {
        register.planner.store.write_transfer(&share)?;
        if id == register.account.id {
            register.add_transfer(share);
        } else {
            register.planner.affected_trustlines.push(id);
        }
    }
    Ok(())
}
