//! Finds the rows that the running balance of a CSV statement shows to be missing.
//!
//! A bank may order the rows of a day in any way, give only the balance at its end, omit the sign of a balance or invert
//! it, and deduct a charge that has its own column. A gap is reported only if none of these explains the balances.

use std::collections::{BTreeMap, BTreeSet};

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use super::periods::{Gap, Period};
use super::statement::{BankStatement, BankTransaction};

/// The balance cell and the charge cell of a row.
#[derive(Clone, Copy, Default)]
pub(super) struct BalanceCells {
    pub balance: Option<Amount>,
    pub charge: Amount,
}

type Step<'a> = (&'a BankTransaction, BalanceCells);

/// Adds the periods and the gaps that `cells`, one for each of its items, show of `statement`. Its balances may include `pending_rows`.
pub(super) fn check_running_balance(
    statement: &mut BankStatement,
    cells: &[BalanceCells],
    pending_rows: &[(BankTransaction, BalanceCells)],
) {
    let group_steps = |has_other_account: bool| {
        let mut groups = BTreeMap::<_, Vec<Step>>::new();
        for (item, cells) in statement.items.iter().zip(cells) {
            let key = (&item.account, &item.currency, item.other_account.as_ref().filter(|_| has_other_account));
            groups.entry(key).or_default().push((item, *cells));
        }
        groups
    };
    let (mut periods, mut gaps) = (Vec::new(), Vec::new());
    for ((account, currency, _), steps) in group_steps(false) {
        let (days, ends) = (steps.iter().map(|(item, _)| item.booking_date), find_chain_ends(&steps));
        let Some((first_day, last_day)) = days.clone().min().zip(days.max()) else { continue };
        let (account, (opening_balance, closing_balance)) = ((account.clone(), currency.clone()), ends.unzip());
        periods.push(Period { account, first_day, last_day, opening_balance, closing_balance, ..Period::default() });
        let mut own_gaps = list_day_gaps(&steps);
        if !own_gaps.is_empty() && !pending_rows.is_empty() {
            let is_own = |(row, _): &&(BankTransaction, _)| row.account.is_none() || row.account == steps[0].0.account;
            let pending_steps = pending_rows.iter().filter(is_own).map(|(row, cells)| (row, *cells));
            let other_gaps = list_day_gaps(&Vec::from_iter(steps.iter().copied().chain(pending_steps)));
            own_gaps.retain(|gap| {
                other_gaps.iter().any(|other| other.first_day <= gap.last_day && gap.first_day <= other.last_day)
            });
        }
        gaps.extend(own_gaps);
    }
    // A column of accounts that may be either party's is this firm's if each has its own balance.
    let is_continuous = |steps: &Vec<Step>| steps.len() > 1 && list_day_gaps(steps).is_empty();
    if !gaps.is_empty() && group_steps(true).values().all(is_continuous) {
        gaps.clear();
    }
    (statement.periods, statement.gaps) = (periods, gaps);
}

/// Returns the first and the last balance, if each of the other balances is the one before another of `steps`.
fn find_chain_ends(steps: &[Step]) -> Option<(Amount, Amount)> {
    let find_ends = |get_change: fn(&Step) -> Amount| {
        let mut counts = BTreeMap::<_, i64>::new();
        for step in steps {
            *counts.entry(step.1.balance?).or_default() += 1;
            *counts.entry(step.1.balance? - get_change(step)).or_default() -= 1;
        }
        match Vec::from_iter(counts.into_iter().filter(|(_, count)| *count != 0))[..] {
            [(first, -1), (last, 1)] | [(last, 1), (first, -1)] => Some((first, last)),
            _ => None,
        }
    };
    find_ends(|(item, _)| item.amount).or_else(|| find_ends(|(item, cells)| item.amount - cells.charge))
}

/// Returns each day none of whose balances follows from one of the day before.
fn list_day_gaps(steps: &[Step]) -> Vec<Gap> {
    let list_balances =
        |steps: &[Step]| BTreeSet::from_iter(steps.iter().filter_map(|(_, cells)| cells.balance.map(Amount::abs)));
    // A column may have today's balance in each row.
    if list_balances(steps).len() < 2 || find_chain_ends(steps).is_some() {
        return Vec::new();
    }
    let mut steps = steps.to_vec();
    steps.sort_by_key(|(item, _)| item.booking_date);
    let (mut gaps, mut previous, mut unchecked) = (Vec::new(), None::<(Date, BTreeSet<Amount>)>, Vec::new());
    for day_steps in steps.chunk_by(|first, second| first.0.booking_date == second.0.booking_date) {
        let (day, balances) = (day_steps[0].0.booking_date, list_balances(day_steps));
        unchecked.extend_from_slice(day_steps);
        if balances.is_empty() {
            continue;
        }
        let amount = Amount::sum_capped(unchecked.iter().map(|(item, _)| item.amount));
        let changes = [amount, amount - Amount::sum_capped(unchecked.iter().map(|(_, cells)| cells.charge))];
        let mut ends = balances.clone();
        let first_day = match &previous {
            Some((previous_day, starts)) => {
                let list_starts =
                    |end: Amount| changes.into_iter().flat_map(move |change| [end - change, end + change]);
                ends.retain(|end| list_starts(*end).any(|start| starts.contains(&start.abs())));
                // The missing row may be the last one of that day.
                ends.is_empty().then_some(*previous_day)
            }
            None => has_broken_chain(day_steps, &balances).then_some(day),
        };
        if let Some(first_day) = first_day.filter(|_| unchecked.iter().all(|(item, _)| item.ambiguity.is_none())) {
            let cause = format!(
                "the balance of {day} does not follow from the rows since {first_day}; export all rows, or ignore that \
                 column if it is no running balance"
            );
            gaps.push(Gap { first_day, last_day: day, cause });
        }
        previous = Some((day, if ends.is_empty() { balances } else { ends }));
        unchecked.clear();
    }
    gaps
}

/// Returns whether each of `steps` has its own one of the unsigned `balances`, and several follow no other.
fn has_broken_chain(steps: &[Step], balances: &BTreeSet<Amount>) -> bool {
    let count_starts = |is_inverted: bool| {
        let has_predecessor = |(item, cells): &&Step| {
            let balance = cells.balance.map(|balance| if is_inverted { -balance } else { balance }).unwrap_or_default();
            [item.amount, item.amount - cells.charge].iter().any(|change| balances.contains(&(balance - *change).abs()))
        };
        steps.len() - steps.iter().filter(has_predecessor).count()
    };
    balances.len() == steps.len() && count_starts(false).min(count_starts(true)) > 1
}
