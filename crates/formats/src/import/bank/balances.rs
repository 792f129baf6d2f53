//! Compares the amounts of a CSV statement with its running balance.

use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};

use jiff::civil::Date;
use sinbrook_protocol::Amount;

use super::written_amount::read_signed_amount;
use crate::import::cells::CellReader;
use crate::import::field::Field;
use crate::table::Row;

/// A row that has a balance.
struct Step {
    row_number: u64,
    date: Option<Date>,
    balance: Amount,
    amount: Amount,
    charge: Amount,
    reference_hash: Option<u64>,
}

/// What the running balance proves. A file without one proves nothing.
#[derive(Default)]
pub(super) struct BalanceEvidence {
    /// It changes by each amount.
    pub follows_amounts: bool,
    /// It falls by a positive amount.
    pub has_fall: bool,
    /// It mostly changes by the negated amounts.
    pub is_inverted: bool,
    /// It changes by an amount less its charge.
    pub deducts_charges: bool,
    /// The numbers of the rows that leave it unchanged.
    pub unchanged_rows: HashSet<u64>,
}

impl BalanceEvidence {
    pub fn from_cells(cells: &CellReader) -> Self {
        if !cells.has_field(Field::Balance) {
            return Self::default();
        }
        let hasher = RandomState::new();
        let read_step = |row: Row| {
            let mut dates = [Field::BookingDate, Field::ValueDate].into_iter();
            Some(Step {
                row_number: row.number,
                date: dates.find_map(|field| cells.read_date(&row, field).ok()?),
                balance: cells.read_amount(&row, Field::Balance).ok()??,
                amount: read_signed_amount(cells, &row).ok()?,
                charge: cells.read_amount(&row, Field::Charge).ok().flatten().unwrap_or_default().abs(),
                reference_hash: cells.find_text(&row, Field::BankReference).map(|text| hasher.hash_one(text)),
            })
        };
        let mut steps: Vec<_> = cells.read_transaction_rows().filter_map(read_step).collect();
        let get_key = |step: &Step| (step.date, step.balance);
        if steps.first().map(get_key) > steps.last().map(get_key) {
            steps.reverse();
        }
        let changes =
            || steps.array_windows().map(|[previous, step]| (step.balance - previous.balance, previous, step));
        let follows_amounts = steps.len() > 1 && changes().all(|(change, _, step)| change == step.amount);
        let has_fall = changes().any(|(change, previous, step)| {
            change != step.amount && [previous.amount, step.amount].contains(&change.abs())
        });
        // The rows of one day may be in either order.
        let forward_counts = count_matches(&steps);
        steps.reverse();
        let backward_counts = count_matches(&steps);
        if forward_counts[0] >= backward_counts[0] {
            steps.reverse();
        }
        let [match_count, inverted_count] = [0, 1].map(|index| forward_counts[index].max(backward_counts[index]));
        let deducts_charge = |[previous, step]: &[Step; 2]| {
            step.charge != Amount::ZERO && step.balance - previous.balance == step.amount - step.charge
        };
        Self {
            follows_amounts,
            has_fall,
            is_inverted: inverted_count > match_count && 2 * inverted_count >= steps.len() - 1,
            deducts_charges: steps.array_windows().any(deducts_charge),
            unchanged_rows: if match_count > 0 { list_unchanged_rows(&steps) } else { HashSet::new() },
        }
    }
}

/// Returns how many of `steps` change the balance by their amount, and how many by the negated one.
fn count_matches(steps: &[Step]) -> [usize; 2] {
    let count_steps = |get_change: fn(Amount, Amount) -> Amount| {
        let is_match = |[previous, step]: &&[Step; 2]| {
            step.amount != Amount::ZERO
                && [step.amount, step.amount - step.charge].contains(&get_change(previous.balance, step.balance))
        };
        steps.array_windows().filter(is_match).count()
    };
    [count_steps(|previous, next| next - previous), count_steps(|previous, next| previous - next)]
}

/// Some banks repeat a day's last balance in each of its rows, and a repeated reference is compared later.
fn list_unchanged_rows(steps: &[Step]) -> HashSet<u64> {
    let changes_within_day =
        steps.array_windows().any(|[previous, step]| previous.date == step.date && previous.balance != step.balance);
    let is_unchanged = |[previous, step]: &&[Step; 2]| {
        previous.balance == step.balance
            && (changes_within_day || previous.date != step.date)
            && (step.reference_hash.is_none() || step.reference_hash != previous.reference_hash)
    };
    steps.array_windows().filter(is_unchanged).map(|[_, step]| step.row_number).collect()
}
