//! What the node has been told, and what it must show as a result.
//!
//! Two messages may be about one payment or about two. The bounds take the reading that leaves the most debt, because a
//! node that took the other one would question every ordinary payment.

use std::collections::{BTreeMap, BTreeSet};

use crate::accounts::{Accounts, Event, EventKind};
use crate::files::format_invoice_number;
use crate::history::{Day, Id, Remittance};
use crate::view::{View, parse_units};

/// An accounting program may have a cheque this many days before the bank credits it.
const MAX_BANK_DELAY_DAYS: Day = 5;
/// It may date a receipt this many days from the value date.
const MAX_RECEIPT_DELAY_DAYS: Day = 10;
/// A payment without a value date may be booked this many days after its receipt.
const MAX_BOOKING_DELAY_DAYS: Day = 45;

/// A broken invariant: its name, and the values.
pub type Violation = (&'static str, String);

/// The way in which the node has learned of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    BankRow,
    /// A credit note that names its invoice, or a typed payment with its value date.
    Document,
    UndatedPayment,
    Announcement,
    /// A row of a day book, which names no invoice.
    Receipt,
}

/// An import has shown `invoice` net of `events`, without listing them.
pub struct OpenAmount {
    pub invoice: Id,
    pub events: BTreeSet<Id>,
    pub import_day: Day,
}

#[derive(Default)]
pub struct Oracle {
    /// The checks also cover the open bugs.
    pub is_strict: bool,
    /// What the node has acknowledged.
    pub messages: BTreeSet<(Route, Id)>,
    pub open_amounts: Vec<OpenAmount>,
    /// The day on which each payment without a value date has reached the log.
    pub booking_days: BTreeMap<Id, Day>,
    /// The events that were sent by a route that may book them, even if the request has no answer.
    pub bookable_events: BTreeSet<Id>,
    /// The events that each invoice is net of in the file that has posted it.
    pub deductions: BTreeMap<Id, BTreeSet<Id>>,
    /// The payments that the owner has wrongly rejected.
    pub rejected_payments: BTreeSet<Id>,
    /// What the owner has wrongly recorded.
    pub surplus_amount: i64,
    /// The owner has closed the returned payment and its return, without booking either.
    pub is_return_closed: bool,
    /// The node has listed the return without its payment, so the owner must restore the debt by an invoice.
    pub is_return_dismissed: bool,
    /// No further invoice will be posted.
    pub is_final: bool,
    pub was_restored: bool,
    /// A day book or an announcement has given the node credit that names no invoice.
    pub has_unnamed_credit: bool,
    /// The events that may be booked without their invoices, or before those were posted.
    pub unnamed_events: BTreeSet<Id>,
}

/// Returns the largest sum of some of `amounts` that is at most `limit`.
fn find_largest_sum(amounts: impl Iterator<Item = i64>, limit: i64) -> i64 {
    let add_amount = |sums: BTreeSet<i64>, amount| sums.iter().flat_map(|sum| [*sum, sum + amount]).collect();
    amounts.fold(BTreeSet::from([0]), add_amount).into_iter().rfind(|sum| *sum <= limit).unwrap_or(0)
}

impl Oracle {
    pub fn has_message(&self, route: Route, event: Id) -> bool {
        self.messages.contains(&(route, event))
    }

    /// Returns the part of `event` that the posted invoices are net of.
    pub fn get_deducted_amount(&self, event: &Event) -> i64 {
        let is_deducted = |invoice: &Id| self.deductions.get(invoice).is_some_and(|events| events.contains(&event.id));
        event.allocations.iter().filter(|(invoice, _)| is_deducted(invoice)).map(|(_, amount)| amount).sum()
    }

    /// Corrects the deductions of the invoices that the node has posted without a part of their reductions, because it
    /// has taken saved credit for that part. The owner sees that, and books those events.
    pub fn correct_deductions(&mut self, accounts: &Accounts, view: &View) {
        for (&invoice, events) in &mut self.deductions {
            let Some(posted) = view.invoices.get(&format_invoice_number(invoice)) else { continue };
            let amount = accounts.invoices[&invoice].total - parse_units(&posted["amount"]);
            let select_events = |mask: u32| {
                events.iter().enumerate().filter(|(index, _)| mask >> index & 1 == 1).map(|(_, id)| *id).collect()
            };
            let subset: Option<BTreeSet<Id>> = (0..1 << events.len())
                .rev()
                .map(select_events)
                .find(|subset| accounts.sum_allocations(invoice, subset) == amount);
            if let Some(subset) = subset {
                *events = subset;
            }
        }
    }

    /// Returns whether `event` lowers the debt, and the owner has not said otherwise. A decision may apply to any
    /// payment of that amount.
    fn is_in_force(&self, accounts: &Accounts, event: &Event) -> bool {
        let is_rejected = self.rejected_payments.iter().any(|id| accounts.events[id].amount == event.amount);
        event.amount > 0 && accounts.find_return(event.id).is_none() && !is_rejected
    }

    /// Returns whether the dates that the node knows allow `payment` to be the money of `receipt`.
    fn may_record_receipt(&self, payment: &Event, receipt: &Event) -> bool {
        let mut messages = self.messages.iter().filter(|(_, id)| *id == payment.id);
        let is_near_booking = (self.booking_days.get(&payment.id))
            .is_some_and(|day| (day - MAX_BOOKING_DELAY_DAYS..=day + MAX_RECEIPT_DELAY_DAYS).contains(&receipt.day));
        (payment.day - receipt.day).abs() <= MAX_RECEIPT_DELAY_DAYS
            || (is_near_booking && messages.all(|(route, _)| *route == Route::UndatedPayment))
    }

    /// Returns the events that the messages prove to be distinct, and for each whether they name its only invoice.
    fn list_proven_events<'a>(&self, accounts: &'a Accounts) -> Vec<(&'a Event, bool)> {
        let (mut events, mut paired_events) = (BTreeMap::<Id, bool>::new(), BTreeSet::new());
        for &(route, id) in &self.messages {
            let event = &accounts.events[&id];
            let may_be_same = |other: &&Id| {
                let other = &accounts.events[other];
                (other.amount == event.amount && !self.has_message(route, other.id))
                    && (route != Route::Receipt || self.may_record_receipt(other, event))
                    && !paired_events.contains(&(route, other.id))
            };
            if let Some(other) =
                events.keys().find(may_be_same).filter(|_| route > Route::Document && !events.contains_key(&id))
            {
                paired_events.insert((route, *other));
                continue;
            }
            let is_named = match route {
                Route::BankRow => event.kind == EventKind::Payment(Remittance::Invoices),
                Route::Document => true,
                _ => false,
            };
            events.entry(id).or_insert(is_named && event.allocations.len() == 1 && !self.unnamed_events.contains(&id));
        }
        self.remove_split_receipts(accounts, &mut events);
        let events = events.into_iter().map(|(id, is_named)| (&accounts.events[&id], is_named));
        events.filter(|(event, _)| self.is_in_force(accounts, event)).collect()
    }

    /// Removes two consecutive receipts of one day from `events` if their sum is a payment that has no receipt. An
    /// accounting program that splits this payment by invoice writes the same rows.
    fn remove_split_receipts(&self, accounts: &Accounts, events: &mut BTreeMap<Id, bool>) {
        let (receipts, others): (Vec<_>, Vec<_>) = (accounts.iter_payments())
            .filter(|event| events.contains_key(&event.id))
            .partition(|event| self.has_message(Route::Receipt, event.id));
        let has_other_route =
            |event: &&Event| self.messages.iter().any(|(route, id)| *id == event.id && *route != Route::Receipt);
        for payment in others {
            let is_split = |parts: &&[&Event]| {
                parts[0].day == parts[1].day
                    && parts[0].amount + parts[1].amount == payment.amount
                    && (parts[0].day - payment.day).abs() <= MAX_RECEIPT_DELAY_DAYS
                    && parts.iter().all(|part| events.contains_key(&part.id) && !has_other_route(part))
            };
            for part in receipts.windows(2).find(is_split).into_iter().flatten() {
                events.remove(&part.id);
            }
        }
    }

    /// Returns how much more than `named_events` the open amounts prove to have lowered `invoice`.
    fn get_unexplained_amount(&self, accounts: &Accounts, invoice: Id, named_events: &[&Event]) -> i64 {
        let get_amount = |OpenAmount { events, import_day, .. }: &OpenAmount| {
            let reduction = accounts
                .sum_allocations(invoice, events.iter().filter(|id| self.is_in_force(accounts, &accounts.events[id])));
            let earlier_events = named_events.iter().filter(|event| event.day <= import_day + MAX_BANK_DELAY_DAYS);
            // The file may be older than a return, and the node may have applied the returned payment to any invoice.
            let returns = accounts.events.values().filter(|event| event.amount < 0);
            let returned_amounts = returns.flat_map(|event| [-event.amount, -event.get_allocation(invoice)]);
            let amounts = earlier_events.map(|event| event.get_allocation(invoice)).chain(returned_amounts);
            reduction - find_largest_sum(amounts, reduction)
        };
        self.open_amounts.iter().filter(|amount| amount.invoice == invoice).map(get_amount).max().unwrap_or(0)
    }

    /// Checks that no debt that the node knows as paid is clearable in `view`, or was set off since `previous_view`.
    pub fn check_clearable_debt(
        &self,
        accounts: &Accounts,
        previous_view: &View,
        view: &View,
    ) -> Result<(), Violation> {
        let get_exposure = |number: &str| {
            let free_amount =
                parse_units(&view.invoices[number]["remainder"]) - parse_units(&view.invoices[number]["held_amount"]);
            free_amount + view.get_set_off_amount(number) - previous_view.get_set_off_amount(number)
        };
        let events = self.list_proven_events(accounts);
        // The node may apply other credit to another invoice than the accounting program does.
        let is_all_named = accounts.events.values().all(|event| {
            let is_vague = matches!(event.kind, EventKind::Payment(text) if text != Remittance::Invoices);
            event.allocations.len() == 1 && !is_vague && !self.has_unnamed_credit && self.unnamed_events.is_empty()
        });
        let (mut total_bound, mut unexplained_total, mut unnamed_total) = (0, 0, 0);
        for invoice in accounts.invoices.values() {
            let number = format_invoice_number(invoice.id);
            let sum_events = |is_selected: bool| {
                let events = events.iter().filter(|(_, is_named)| *is_named == is_selected);
                accounts.sum_allocations(invoice.id, events.map(|(event, _)| &event.id))
            };
            let named_events: Vec<_> =
                events.iter().filter(|(_, is_named)| *is_named).map(|(event, _)| *event).collect();
            let unexplained_amount = self.get_unexplained_amount(accounts, invoice.id, &named_events);
            unexplained_total += unexplained_amount;
            if !view.is_posted(invoice.id) {
                // An import may refuse an invoice, instead of holding another.
                let is_listed = self.open_amounts.iter().any(|amount| amount.invoice == invoice.id);
                unexplained_total += if is_listed { invoice.total - unexplained_amount } else { 0 };
                continue;
            }
            let named_bound = (invoice.total - sum_events(true) - previous_view.get_set_off_amount(&number)).max(0);
            let bound = (named_bound - unexplained_amount).max(0);
            let (exposure, own_bound) = (get_exposure(&number), if is_all_named { bound } else { named_bound });
            if exposure > own_bound {
                return Err((
                    "paid invoice is clearable",
                    format!("{exposure} of {number}, expected at most {own_bound}"),
                ));
            }
            total_bound += bound;
            unnamed_total += sum_events(false).min(named_bound);
        }
        let unposted_returns =
            accounts.events.values().filter(|event| event.amount < 0).flat_map(|event| &event.allocations);
        total_bound -=
            unposted_returns.filter(|(invoice, _)| !view.is_posted(**invoice)).map(|(_, amount)| amount).sum::<i64>();
        let total_bound = (total_bound - (unnamed_total - unexplained_total).max(0)).max(0);
        let exposure: i64 = view.invoices.keys().map(|number| get_exposure(number)).sum();
        if exposure > total_bound {
            return Err(("paid debt is clearable", format!("{exposure} in total, expected at most {total_bound}")));
        }
        Ok(())
    }

    /// Checks that the debt in `view` counts nothing twice, and that each bank row has lowered it or is open.
    pub fn check_conservation(&self, accounts: &Accounts, view: &View) -> Result<(), Violation> {
        let posted_invoices = accounts.invoices.values().filter(|invoice| view.is_posted(invoice.id));
        let posted_total: i64 = posted_invoices.map(|invoice| invoice.total).sum();
        let sum_posted = |event: &Event, is_selected: &dyn Fn(Id) -> bool| -> i64 {
            let allocations =
                event.allocations.iter().filter(|(invoice, _)| view.is_posted(**invoice) && is_selected(**invoice));
            allocations.map(|(_, amount)| amount).sum()
        };
        let get_largest_effect = |event: &Event| match self.bookable_events.contains(&event.id) {
            true => event.amount,
            false => sum_posted(event, &|invoice| self.deductions[&invoice].contains(&event.id)),
        };
        let largest_effect: i64 = accounts.events.values().map(|event| get_largest_effect(event).max(0)).sum();
        let least_debt = posted_total - largest_effect - self.surplus_amount;
        if view.debt < least_debt {
            return Err((
                "money is booked twice",
                format!("the debt is {}, expected at least {least_debt}", view.debt),
            ));
        }
        let rows = accounts
            .iter_payments()
            .filter(|event| self.has_message(Route::BankRow, event.id) && self.is_in_force(accounts, event));
        let open_amount: i64 = view.transfers.iter().map(|transfer| parse_units(&transfer["amount"]).max(0)).sum();
        let largest_debt = posted_total + open_amount + view.get_restored_amount()
            - rows.map(|event| sum_posted(event, &|_| true)).sum::<i64>();
        if view.debt > largest_debt {
            return Err(("bank row is lost", format!("the debt is {}, expected at most {largest_debt}", view.debt)));
        }
        Ok(())
    }
}
