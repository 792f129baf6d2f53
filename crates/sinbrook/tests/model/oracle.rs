//! What may be set off of one account, and its balance, from the true events behind each accepted input.
//!
//! Unlike the product, the oracle knows which records are the same money. It uses no code of the product, and takes from
//! it only the set-offs that have happened.

use std::rc::Rc;

use crate::backend::AccountView;
use crate::world::{Account, Books, Cents, Kind};

/// What the inputs have shown of one event.
#[derive(Clone, Debug, Default)]
pub struct Facts {
    /// An input of either firm has reported this credit.
    pub is_reported: bool,
    /// The source has it.
    pub is_booked: bool,
    /// A complete export has it.
    is_exported: bool,
    /// Its first input named its invoices, which the trustline had.
    is_attributed: bool,
    /// The same holds for a report of the debtor.
    is_attributed_by_debtor: bool,
    /// The trustline may have it as an invoice.
    pub is_sent: bool,
    /// The trustline has it under the number of its bank row, which no export lists.
    pub has_bank_number: bool,
    pub disputed_amount: Cents,
    /// The version of the newest list with this invoice, and its gross open amount there.
    listed: Option<(usize, Cents)>,
    /// Its lowest gross open amount since an export first listed it, or since the debtor approved it.
    pub lowest_open: Option<Cents>,
}

#[derive(Default)]
pub struct Oracle {
    pub facts: Vec<Facts>,
    pub has_books: bool,
    /// The last accepted export since the source became `books`.
    pub export: Option<Rc<Books>>,
    pub payables: Option<Rc<Books>>,
    /// The creditor's last export is false. Only what the debtor has reported or accepted then bounds the account.
    pub is_falsified: bool,
    /// The creditor has not answered the questions of its bank statement yet.
    pub has_questions: bool,
}

/// Upper bounds of the sum of past and possible set-offs.
#[derive(Clone, Debug, Default)]
pub struct Bounds {
    pub total: Cents,
    /// The debtor's own credit and provisional amount on the opposite account, which are claims of the creditor too.
    pub opposite_claims: Cents,
    pub invoices: Vec<Cents>,
}

impl Oracle {
    /// Records an input that shows event `index`. With `is_attributed` it names invoices that the trustline has.
    pub fn add_report(&mut self, index: usize, is_attributed: bool, is_from_debtor: bool) {
        let facts = &mut self.facts[index];
        facts.is_attributed |= is_attributed && !facts.is_reported && !facts.is_booked;
        facts.is_attributed_by_debtor |= is_attributed && is_from_debtor && !facts.is_reported;
        facts.is_reported = true;
    }

    /// Records a row of `books` for the invoice `index`.
    pub fn add_row(&mut self, index: usize, books: &Books) {
        let listed = &mut self.facts[index].listed;
        *listed = Some((books.version, books.get_gross_open(index))).max(*listed);
    }

    pub fn add_export(&mut self, account: &Account, books: Rc<Books>, is_false: bool) {
        for index in (0..books.open.len()).filter(|&index| books.has_event(index)) {
            let (facts, open) = (&mut self.facts[index], books.get_gross_open(index));
            // An export states nothing about an omitted invoice that is dated after its posted day.
            let is_closed = facts.lowest_open.is_some() && account.events[index].day <= books.posted_through;
            facts.is_sent |= books.open[index] > 0;
            if books.open[index] > 0 || is_closed {
                facts.lowest_open = Some(facts.lowest_open.map_or(open, |lowest| lowest.min(open)));
            }
            if !is_false {
                (facts.is_booked, facts.is_exported) = (true, true);
                self.add_row(index, &books);
            }
        }
        (self.export, self.is_falsified) = (Some(books), is_false);
    }

    /// Returns the most unapplied credit that a typed account can have. It pays all invoices that are not held or excluded.
    pub fn compute_credit(&self, account: &Account, view: &AccountView) -> Cents {
        let skipped = view.invoices.values().filter(|invoice| invoice.is_held || invoice.is_excluded);
        let skipped_amount: Cents = skipped.map(|invoice| invoice.remainder).sum();
        (view.set_offs.total + skipped_amount + view.other_open_amount - self.sum_booked_events(account)).max(0)
    }

    fn sum_booked_events(&self, account: &Account) -> Cents {
        account.sum_events(|index, _| self.facts[index].is_booked)
    }

    /// Returns the balance before set-offs, unless the trustline may have an invoice that the last export does not cover.
    pub fn compute_balance(&self, account: &Account) -> Option<Cents> {
        if !self.has_books {
            return (!self.has_questions).then(|| self.sum_booked_events(account));
        }
        let books = self.export.as_ref().filter(|_| !self.is_falsified)?;
        let is_covered = |(index, facts): (usize, &Facts)| {
            let is_listed = books.open.get(index) > Some(&0) && !facts.has_bank_number;
            !facts.is_sent || account.events[index].day <= books.posted_through || is_listed
        };
        self.facts.iter().enumerate().all(is_covered).then(|| account.sum_events(|index, _| books.has_event(index)))
    }

    pub fn compute_bounds(&self, account: &Account) -> Bounds {
        let (events, facts) = (&account.events, &self.facts);
        let mut invoices = Vec::from_iter(events.iter().map(|event| if event.is_credit() { 0 } else { event.amount }));
        let mut disputes = Vec::from_iter(facts.iter().map(|facts| facts.disputed_amount));
        for (index, (event, facts)) in events.iter().zip(facts).enumerate().filter(|(_, (event, _))| event.is_credit())
        {
            // A source may allocate a payment of several invoices in another way, and a bookkeeper any payment.
            let is_pending = facts.is_attributed && !facts.is_exported && !self.is_falsified;
            let is_kept = self.is_falsified
                && facts.is_attributed_by_debtor
                && events.iter().all(|other| other.kind != Kind::Return(index));
            for &(invoice, amount) in &event.parts {
                // The dispute may be about this money, once an input shows it.
                disputes[invoice] *= Cents::from(!facts.is_reported && !facts.is_booked);
                if (is_pending && self.has_books && !facts.is_booked)
                    || ((is_pending || is_kept) && event.parts.len() == 1)
                {
                    invoices[invoice] -= amount;
                }
            }
        }
        for (index, (bound, facts)) in invoices.iter_mut().zip(facts).enumerate() {
            let listed = facts.listed.filter(|_| !self.is_falsified).map(|(_, open)| open);
            let payables =
                self.payables.as_ref().filter(|books| books.has_event(index) && events[index].is_open_item());
            let lists = [
                listed.filter(|_| events[index].is_open_item()),
                facts.lowest_open,
                payables.map(|books| books.get_gross_open(index)),
            ];
            *bound = lists.into_iter().flatten().fold(*bound, Cents::min) - disputes[index];
        }
        let known_debt = account.sum_events(|index, event| match self.is_falsified {
            true => !event.is_credit(),
            false => facts[index].is_booked || (facts[index].is_reported && event.is_credit()),
        });
        let disputed_debt: Cents =
            disputes.iter().zip(facts).filter(|(_, facts)| facts.is_booked).map(|(amount, _)| amount).sum();
        let payable_debt = self
            .payables
            .as_ref()
            .map(|books| account.sum_events(|index, event| books.has_event(index) || !event.is_credit()));
        let total = (known_debt - disputed_debt).min(payable_debt.unwrap_or(Cents::MAX));
        Bounds { total, opposite_claims: 0, invoices }
    }
}

impl Bounds {
    /// Makes each bound the higher of both.
    pub fn raise_to(&mut self, other: &Self) {
        self.total = self.total.max(other.total);
        self.opposite_claims = self.opposite_claims.max(other.opposite_claims);
        self.invoices.resize(other.invoices.len(), 0);
        self.invoices.iter_mut().zip(&other.invoices).for_each(|(bound, other)| *bound = (*bound).max(*other));
    }

    /// Fails if `view` calls more clearable than the bounds leave.
    pub fn check_clearable(&self, view: &AccountView) -> Result<(), String> {
        let limit = (self.total - view.sum_lifted() - view.reserved).max(0) + self.opposite_claims;
        if view.clearable > limit {
            return Err(format!("clearable exceeds the account's bound: {} > {limit}", view.clearable));
        }
        for (&index, invoice) in &view.invoices {
            let limit = (self.invoices[index] - view.set_offs.get_amount(index)).max(0);
            if invoice.clearable.min(view.clearable) > limit {
                return Err(format!("clearable exceeds an invoice's bound: event {index} has {invoice:?} > {limit}"));
            }
        }
        Ok(())
    }

    /// Fails if the set-offs between `old` and `new` have exceeded the bounds.
    pub fn check_set_offs(&self, old: &AccountView, new: &AccountView) -> Result<(), String> {
        let limit = self.total.max(old.sum_lifted()) + self.opposite_claims;
        if new.sum_lifted() > limit {
            return Err(format!("set-offs exceed the account's bound: {} > {limit}", new.sum_lifted()));
        }
        let get_limit = |index: usize| old.set_offs.get_amount(index).max(self.invoices[index]);
        match new.set_offs.by_invoice.iter().find(|(index, amount)| **amount > get_limit(**index)) {
            Some((index, amount)) => Err(format!("set-offs exceed an invoice's bound: event {index} has {amount}")),
            None => Ok(()),
        }
    }
}
