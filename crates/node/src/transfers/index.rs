//! Finds the few transfers and payments that are worth comparing with a transfer, so that a statement takes linear time.

use std::collections::{BTreeSet, HashMap};

use jiff::civil::Date;
use sinbrook_books::numbers::get_number_key;
use sinbrook_protocol::Amount;

use super::comparison::Payment;
use super::record::{Counterpart, Transfer};

/// The candidates that are compared on each side of an amount and a date, for each invoice.
const NEIGHBOR_COUNT: usize = 32;

/// An index into the transfers or the payments of a trustline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Candidate {
    Transfer(usize),
    Payment(usize),
}

/// The invoices, the amount and the date of a candidate.
pub(super) type IndexKey<'a> = (&'a [String], Amount, Date);

type Group = BTreeSet<(Amount, Date, Candidate)>;

#[derive(Default)]
pub(super) struct CandidateIndex {
    all: Group,
    /// By number key. The empty one has the candidates that name no invoice.
    by_invoice: HashMap<String, Group>,
}

impl CandidateIndex {
    /// Inserts or removes `candidate`.
    pub fn set_candidate(&mut self, candidate: Candidate, (invoices, amount, date): IndexKey, is_present: bool) {
        let entry = (amount, date, candidate);
        let update_group = |group: &mut Group| if is_present { group.insert(entry) } else { group.remove(&entry) };
        update_group(&mut self.all);
        for number in invoices.iter().map(|number| get_number_key(number)).chain(invoices.is_empty().then(String::new))
        {
            update_group(self.by_invoice.entry(number).or_default());
        }
    }

    /// Returns the candidates nearest to `amount` and `date` that do not name only other invoices. Those that share an
    /// invoice come first.
    pub fn list_neighbors(&self, (invoices, amount, date): IndexKey) -> Vec<Candidate> {
        let numbers = invoices.iter().map(|number| get_number_key(number)).chain([String::new()]);
        let groups =
            numbers.filter_map(|number| self.by_invoice.get(&number)).chain(invoices.is_empty().then_some(&self.all));
        let (start, mut candidates) = ((amount, date, Candidate::Transfer(0)), Vec::new());
        for group in groups {
            let (above, below) =
                (group.range(start..).take(NEIGHBOR_COUNT), group.range(..start).rev().take(NEIGHBOR_COUNT));
            let mut entries: Vec<_> = above.chain(below).collect();
            entries.sort_by_key(|entry| ((entry.0 - amount).abs(), entry.1.duration_since(date).abs()));
            candidates.extend(entries.into_iter().map(|entry| entry.2));
        }
        candidates
    }

    /// Returns the candidates with exactly `amount` from `date` on and before it, whichever invoices they name.
    pub fn list_equal_amounts(&self, (_, amount, date): IndexKey) -> impl Iterator<Item = Candidate> {
        let start = (amount, date, Candidate::Transfer(0));
        let (later, earlier) =
            (self.all.range(start..).take(NEIGHBOR_COUNT), self.all.range(..start).rev().take(NEIGHBOR_COUNT));
        later.chain(earlier).filter(move |entry| entry.0 == amount).map(|entry| entry.2)
    }

    /// Returns the largest candidates below `amount` that name no invoice.
    pub fn list_unnamed(&self, amount: Amount) -> impl Iterator<Item = Candidate> {
        let (group, end) = (self.by_invoice.get("").into_iter(), (amount, Date::MIN, Candidate::Transfer(0)));
        group.flat_map(move |group| group.range(..end).rev()).take(NEIGHBOR_COUNT).map(|entry| entry.2)
    }

    /// Returns all candidates.
    pub fn list_candidates(&self) -> impl Iterator<Item = Candidate> {
        self.all.iter().map(|entry| entry.2)
    }
}

impl Candidate {
    pub fn get_key<'a>(self, transfers: &'a [Transfer], payments: &'a [Payment]) -> IndexKey<'a> {
        match self {
            Self::Transfer(index) => {
                (&transfers[index].invoices, transfers[index].amount, transfers[index].get_transaction().value_date)
            }
            Self::Payment(index) => (&payments[index].invoices, payments[index].amount, payments[index].date),
        }
    }

    /// Returns the reference to it that a transfer keeps, and its description in a message.
    pub fn describe_counterpart(self, transfers: &[Transfer], payments: &[Payment]) -> (Counterpart, String) {
        match self {
            Self::Transfer(index) => {
                (Counterpart::Transfer(transfers[index].id.clone()), transfers[index].format_label())
            }
            Self::Payment(index) => {
                (Counterpart::Payment(payments[index].number.clone()), payments[index].format_label())
            }
        }
    }
}
