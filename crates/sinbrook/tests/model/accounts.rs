//! The firm's true accounts with one customer, in whole currency units.

use std::collections::{BTreeMap, BTreeSet};

use crate::history::{Action, Day, Id, Remittance, Step};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum EventKind {
    Payment(Remittance),
    CreditNote,
    Void,
    /// It names the returned payment.
    Return(Id),
}

#[derive(Clone, Debug)]
pub struct Invoice {
    pub id: Id,
    pub day: Day,
    pub total: i64,
}

/// A change of the debt other than an invoice.
#[derive(Clone, Debug)]
pub struct Event {
    pub id: Id,
    pub day: Day,
    pub kind: EventKind,
    /// By how much it lowers the debt. It is negative for a return, as are the `allocations`.
    pub amount: i64,
    /// By how much it lowers each invoice.
    pub allocations: BTreeMap<Id, i64>,
}

impl Event {
    pub fn is_payment(&self) -> bool {
        matches!(self.kind, EventKind::Payment(_))
    }

    pub fn get_allocation(&self, invoice: Id) -> i64 {
        self.allocations.get(&invoice).copied().unwrap_or(0)
    }

    /// Returns the part that pays no invoice.
    pub fn get_excess(&self) -> i64 {
        self.amount - self.allocations.values().sum::<i64>()
    }
}

#[derive(Clone, Default)]
pub struct Accounts {
    /// The totals of all invoices of the history, so that a prepayment can precede its invoice.
    totals: BTreeMap<Id, i64>,
    pub invoices: BTreeMap<Id, Invoice>,
    pub events: BTreeMap<Id, Event>,
}

impl Accounts {
    /// Returns the accounts before the first of `steps`.
    pub fn new(steps: &[Step]) -> Self {
        let get_total =
            |step: &Step| if let Action::Invoice { id, total } = step.action { Some((id, total)) } else { None };
        Self { totals: steps.iter().filter_map(get_total).collect(), ..Self::default() }
    }

    /// Returns the accounts after the last of `steps`.
    pub fn from_steps(steps: &[Step]) -> Self {
        let mut accounts = Self::new(steps);
        steps.iter().for_each(|step| accounts.apply_step(step));
        accounts
    }

    pub fn apply_step(&mut self, &Step { day, ref action, .. }: &Step) {
        let event = match *action {
            Action::Invoice { id, total } => {
                self.invoices.insert(id, Invoice { id, day, total });
                None
            }
            Action::Payment { id, amount, ref invoices, text } => {
                Some((id, EventKind::Payment(text), amount, self.allocate_amount(amount, invoices)))
            }
            Action::CreditNote { id, amount, invoice } => (self.get_open_amount(invoice) >= amount)
                .then(|| (id, EventKind::CreditNote, amount, [(invoice, amount)].into())),
            Action::Void { id, invoice } => (self.invoices.get(&invoice))
                .filter(|_| self.list_events_of(invoice).is_empty())
                .map(|&Invoice { total, .. }| (id, EventKind::Void, total, [(invoice, total)].into())),
            Action::Return { id, payment } => self.events.get(&payment).map(|payment| {
                let allocations = payment.allocations.iter().map(|(invoice, amount)| (*invoice, -amount));
                (id, EventKind::Return(payment.id), -payment.amount, allocations.collect())
            }),
            _ => None,
        };
        if let Some((id, kind, amount, allocations)) = event.filter(|(.., allocations)| !allocations.is_empty()) {
            self.events.insert(id, Event { id, day, kind, amount, allocations });
        }
    }

    fn allocate_amount(&self, mut amount: i64, invoices: &[Id]) -> BTreeMap<Id, i64> {
        let allocate_share = |&invoice: &Id| {
            let share = amount.min(self.get_open_amount(invoice));
            amount -= share;
            (share > 0).then_some((invoice, share))
        };
        invoices.iter().filter_map(allocate_share).collect()
    }

    /// Returns the accounts at the end of `day`.
    pub fn rewind_to(&self, day: Day) -> Self {
        let mut accounts = self.clone();
        accounts.invoices.retain(|_, invoice| invoice.day <= day);
        accounts.events.retain(|_, event| event.day <= day);
        accounts
    }

    pub fn list_events_of(&self, invoice: Id) -> BTreeSet<Id> {
        self.events.values().filter(|event| event.allocations.contains_key(&invoice)).map(|event| event.id).collect()
    }

    pub fn iter_payments(&self) -> impl Iterator<Item = &Event> + Clone {
        self.events.values().filter(|event| event.is_payment())
    }

    pub fn sum_allocations<'a>(&self, invoice: Id, events: impl IntoIterator<Item = &'a Id>) -> i64 {
        events.into_iter().map(|id| self.events[id].get_allocation(invoice)).sum()
    }

    pub fn get_open_amount(&self, invoice: Id) -> i64 {
        self.totals.get(&invoice).unwrap_or(&0) - self.sum_allocations(invoice, self.events.keys())
    }

    pub fn find_return(&self, payment: Id) -> Option<&Event> {
        self.events.values().find(|event| event.kind == EventKind::Return(payment))
    }

    pub fn get_balance(&self) -> i64 {
        self.invoices.values().map(|invoice| invoice.total).sum::<i64>()
            - self.events.values().map(|event| event.amount).sum::<i64>()
    }
}
