//! The true trade of three firms, their accounting programs, and the files that these and their banks export.
//!
//! This module uses no code of the product.

use std::collections::BTreeMap;

use jiff::ToSpan;
use rand::{RngExt, SeedableRng};

pub type Day = i32;
pub type Cents = i64;

pub const FIRM_NAMES: [&str; 3] = ["Mill", "Bakery", "Deli"];
/// The creditor and the debtor of each account. The first three form a loop, and account `i` is on link `i % 3`.
pub const ACCOUNTS: [(usize, usize); 6] = [(0, 1), (1, 2), (2, 0), (1, 0), (2, 1), (0, 2)];
pub const UNIT: Cents = 10_000;
pub const LIST_HEADER: &str = "Type,Name,Number,Date,Due Date,Total,Open Amount,Original Invoice\n";
/// Few values, so that most amounts equal several others.
const INVOICE_UNITS: [Cents; 7] = [1, 1, 1, 2, 2, 3, 5];
const MAX_TRANSIT_DAYS: Day = 4;

pub struct Random(rand::rngs::Xoshiro256PlusPlus);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(SeedableRng::seed_from_u64(seed))
    }

    pub fn draw_chance(&mut self, percent: i32) -> bool {
        self.draw_between(0, 99) < percent
    }

    pub fn draw_between(&mut self, min: i32, max: i32) -> i32 {
        self.0.random_range(min..=max)
    }

    pub fn draw_item<T: Clone>(&mut self, items: &[T]) -> Option<T> {
        (!items.is_empty()).then(|| items[self.0.random_range(0..items.len())].clone())
    }
}

pub fn get_date(day: Day) -> jiff::civil::Date {
    jiff::civil::date(2031, 3, 3) + day.days()
}

pub fn format_cents(amount: Cents) -> String {
    format!("{}{}.{:02}", if amount < 0 { "-" } else { "" }, amount.abs() / 100, amount.abs() % 100)
}

pub fn parse_cents(text: &str) -> Cents {
    if text.is_empty() { 0 } else { text.replace('.', "").parse().unwrap() }
}

/// Returns the account and the index of the event with `number`.
pub fn parse_number(number: &str) -> Option<(usize, usize)> {
    let (prefix, digits) = number.split_once('-')?;
    let value: usize = digits.parse().ok().filter(|_| ["INV", "CN", "RET", "TX"].contains(&prefix))?;
    Some((value / 1000 - 1, value % 1000))
}

/// The final set-offs of one account.
#[derive(Clone, Debug, Default)]
pub struct SetOffs {
    pub by_invoice: BTreeMap<usize, Cents>,
    /// It includes those on account, and is lowered by those that have used the account's credit.
    pub total: Cents,
}

impl SetOffs {
    pub fn add_part(&mut self, invoice: Option<usize>, amount: Cents) {
        self.total += amount;
        invoice.into_iter().for_each(|index| *self.by_invoice.entry(index).or_default() += amount);
    }

    pub fn get_amount(&self, invoice: usize) -> Cents {
        self.by_invoice.get(&invoice).copied().unwrap_or(0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Invoice,
    Transfer,
    ThirdPartyTransfer,
    CreditNote,
    /// The bank returns the transfer with this index.
    Return(usize),
    /// The books have it as an open item.
    Refund,
}

#[derive(Clone, Debug)]
pub struct Event {
    pub kind: Kind,
    pub number: String,
    /// Its date at the creditor. A transfer has left the debtor on `sent_day`.
    pub day: Day,
    pub sent_day: Day,
    pub amount: Cents,
    /// The allocation to invoices that the debtor intends.
    pub parts: Vec<(usize, Cents)>,
    pub is_named: bool,
    /// The text of its bank rows. It is empty if it has none.
    pub reference: String,
    /// The next day on which the debtor pays this invoice.
    payment_day: Option<Day>,
}

impl Event {
    pub fn is_transfer(&self) -> bool {
        matches!(self.kind, Kind::Transfer | Kind::ThirdPartyTransfer)
    }

    pub fn is_credit(&self) -> bool {
        self.is_transfer() || self.kind == Kind::CreditNote
    }

    pub fn is_open_item(&self) -> bool {
        matches!(self.kind, Kind::Invoice | Kind::Refund)
    }

    pub fn get_debt_change(&self) -> Cents {
        if self.is_credit() { -self.amount } else { self.amount }
    }

    pub fn list_named_invoices(&self) -> impl Iterator<Item = usize> {
        self.parts.iter().filter(|_| self.is_named).map(|part| part.0)
    }
}

/// One account in an accounting program. A clone is the true content of an export.
#[derive(Clone, Debug, Default)]
pub struct Books {
    /// Orders the states of one program in time.
    pub version: usize,
    pub posted_through: Day,
    pub set_offs: SetOffs,
    is_booked: Vec<bool>,
    pub open: Vec<Cents>,
    pub credit: Cents,
}

impl Books {
    pub fn has_event(&self, index: usize) -> bool {
        self.is_booked.get(index) == Some(&true)
    }

    /// Returns what would be open of `invoice` without its booked set-offs.
    pub fn get_gross_open(&self, invoice: usize) -> Cents {
        self.open[invoice] + self.set_offs.get_amount(invoice)
    }

    /// Books the `selected` events and `set_offs`. It leaves a credit on account whenever `errs` says so.
    fn book_events(&mut self, events: &[Event], selected: &[bool], set_offs: &SetOffs, mut errs: impl FnMut() -> bool) {
        self.is_booked.resize(events.len(), false);
        self.open.resize(events.len(), 0);
        for (index, event) in events.iter().enumerate().filter(|(index, _)| selected[*index]) {
            if self.is_booked[index] || matches!(event.kind, Kind::Return(transfer) if !self.is_booked[transfer]) {
                continue;
            }
            self.is_booked[index] = true;
            if event.is_open_item() {
                self.open[index] = event.amount;
                continue;
            }
            self.credit -= event.get_debt_change();
            for &(invoice, amount) in event.parts.iter().filter(|_| !errs()) {
                self.allocate_credit(events, invoice, if event.is_credit() { amount } else { -amount });
            }
        }
        self.credit += set_offs.total - self.set_offs.total;
        for (&invoice, amount) in set_offs.by_invoice.iter().filter(|_| !errs()) {
            self.allocate_credit(events, invoice, amount - self.set_offs.get_amount(invoice));
        }
        self.set_offs = set_offs.clone();
        (0..events.len()).for_each(|invoice| self.allocate_credit(events, invoice, self.credit.min(0)));
    }

    /// Allocates up to `amount` of the credit to `invoice`. A negative amount undoes allocations.
    fn allocate_credit(&mut self, events: &[Event], invoice: usize, amount: Cents) {
        if self.has_event(invoice) && events[invoice].is_open_item() {
            let open = self.open[invoice];
            let part = amount.clamp(open - events[invoice].amount, open.min(self.credit.max(0)));
            self.open[invoice] -= part;
            self.credit -= part;
        }
    }
}

/// When a debtor pays.
#[derive(Clone, Copy, Debug)]
pub enum PaymentDays {
    /// On any of the first so many days after the issue date. The terms are 30 days.
    Uniform(Day),
    /// In the weekly run after the due date plus `delay_days`, but `prompt_percent` of the invoices within 5 days.
    Runs { terms_days: Day, delay_days: Day, weekday: Day, prompt_percent: i32 },
}

/// The invoices of one firm to another.
pub struct Account {
    index: usize,
    pub events: Vec<Event>,
    pub books: Books,
    /// The set-offs that the debtor takes into account when it pays.
    pub known_set_offs: SetOffs,
    payment_days: PaymentDays,
    /// Scales the rates of credit notes, returns, refunds, third parties, duplicates and wrong allocations.
    irregularity: i32,
}

impl Account {
    pub fn new(index: usize, payment_days: PaymentDays, irregularity: i32) -> Self {
        let (events, books, known_set_offs) = Default::default();
        Self { index, events, books, known_set_offs, payment_days, irregularity }
    }

    pub fn get_due_day(&self, invoice: usize) -> Day {
        let terms_days = if let PaymentDays::Runs { terms_days, .. } = self.payment_days { terms_days } else { 30 };
        self.events[invoice].day + terms_days
    }

    pub fn sum_events(&self, is_counted: impl Fn(usize, &Event) -> bool) -> Cents {
        let events = self.events.iter().enumerate().filter(|(index, event)| is_counted(*index, event));
        events.map(|(_, event)| event.get_debt_change()).sum()
    }

    pub fn select_events(&self, mut is_selected: impl FnMut(usize, &Event) -> bool) -> Vec<usize> {
        (0..self.events.len()).filter(|&index| is_selected(index, &self.events[index])).collect()
    }

    pub fn generate_events(&mut self, today: Day, random: &mut Random) {
        let irregularity = self.irregularity;
        for _ in 0..i32::from(random.draw_chance(30)) + i32::from(random.draw_chance(30)) {
            self.generate_invoice(today, random);
        }
        let recent = self.select_events(|_, event| event.kind == Kind::Invoice && event.day > today - 30);
        if let Some(invoice) = random.draw_item(&recent).filter(|_| random.draw_chance(3 * irregularity))
            && !self.events.iter().any(|event| event.kind == Kind::CreditNote && event.parts[0].0 == invoice)
        {
            let amount = if random.draw_chance(50) { self.events[invoice].amount } else { UNIT };
            self.add_event(Kind::CreditNote, [today; 2], amount, vec![(invoice, amount)], random.draw_chance(75));
        }
        self.generate_transfers(today, random);
        if random.draw_chance(irregularity) {
            self.add_event(Kind::Transfer, [today; 2], UNIT, Vec::new(), false);
        }
        let returnable = self.events.iter().position(|event| event.kind == Kind::Transfer && event.day == today - 3);
        if let Some(index) = returnable.filter(|_| random.draw_chance(2 * irregularity)) {
            let Event { amount, parts, is_named, .. } = self.events[index].clone();
            parts.iter().for_each(|part| self.events[part.0].payment_day = Some(today + 10));
            self.add_event(Kind::Return(index), [today; 2], amount, parts, is_named);
        }
        if random.draw_chance(if self.sum_events(|_, _| true) < self.known_set_offs.total { 10 } else { 0 }) {
            self.add_event(Kind::Refund, [today; 2], UNIT, Vec::new(), false);
        }
    }

    pub fn generate_invoice(&mut self, today: Day, random: &mut Random) {
        let payment_day = match self.payment_days {
            PaymentDays::Uniform(max_days) => today + random.draw_between(1, max_days),
            PaymentDays::Runs { prompt_percent, .. } if random.draw_chance(prompt_percent) => {
                today + random.draw_between(1, 5)
            }
            PaymentDays::Runs { terms_days, delay_days, weekday, .. } => {
                let day = today + terms_days + (delay_days + random.draw_between(-3, 3)).max(-7);
                day + (weekday - day).rem_euclid(7)
            }
        };
        let amount = UNIT * random.draw_item(&INVOICE_UNITS).unwrap();
        self.add_event(Kind::Invoice, [today; 2], amount, Vec::new(), false).payment_day = Some(payment_day);
    }

    fn generate_transfers(&mut self, today: Day, random: &mut Random) {
        let due_invoices = self.select_events(|_, event| event.payment_day == Some(today));
        let books = (!due_invoices.is_empty()).then(|| self.build_debtor_books(today, &self.known_set_offs));
        let (books, mut parts) = (books.unwrap_or_default(), Vec::new());
        for invoice in due_invoices.into_iter().filter(|&invoice| books.open[invoice] > 0) {
            self.events[invoice].payment_day = Some(today + 7);
            let is_partial = random.draw_chance(8 * self.irregularity);
            parts.push((invoice, if is_partial { UNIT.min(books.open[invoice]) } else { books.open[invoice] }));
        }
        for parts in parts.chunks(if random.draw_chance(50) { 1 } else { 9 }) {
            let is_third_party = random.draw_chance(2 * self.irregularity);
            let kind = if is_third_party { Kind::ThirdPartyTransfer } else { Kind::Transfer };
            let days = [today, today + random.draw_between(0, MAX_TRANSIT_DAYS)];
            let (amount, is_named) = (parts.iter().map(|part| part.1).sum(), is_third_party || random.draw_chance(80));
            for _ in 0..=i32::from(random.draw_chance(self.irregularity)) {
                self.add_event(kind, days, amount, parts.to_vec(), is_named);
            }
        }
    }

    fn add_event(
        &mut self,
        kind: Kind,
        days: [Day; 2],
        amount: Cents,
        parts: Vec<(usize, Cents)>,
        is_named: bool,
    ) -> &mut Event {
        let (prefix, text) = match kind {
            Kind::Invoice => ("INV", ""),
            Kind::CreditNote => ("CN", ""),
            Kind::Transfer | Kind::ThirdPartyTransfer => ("TX", "Payment"),
            Kind::Return(_) => ("RET", "Return"),
            Kind::Refund => ("RET", "Refund"),
        };
        let names = parts.iter().filter(|_| is_named && !text.is_empty()).map(|part| &*self.events[part.0].number);
        let reference = Vec::from_iter([text].into_iter().chain(names)).join(" ");
        let (number, [sent_day, day]) = (format!("{prefix}-{}", 1000 * (self.index + 1) + self.events.len()), days);
        self.events.push_mut(Event {
            kind,
            number,
            day,
            sent_day,
            amount,
            parts,
            is_named,
            reference,
            payment_day: None,
        })
    }

    /// The creditor books every event up to `posted_through`, some later ones, and `set_offs`.
    pub fn update_books(&mut self, [posted_through, today]: [Day; 2], set_offs: &SetOffs, random: &mut Random) {
        let (books, events, error_percent) = (&mut self.books, &self.events, 5 * self.irregularity);
        (books.version, books.posted_through) = (books.version + 1, books.posted_through.max(posted_through));
        let is_selected = |event: &Event| {
            let early_percent = if event.kind == Kind::Invoice { 90 } else { 30 };
            event.day <= books.posted_through || (event.day <= today && random.draw_chance(early_percent))
        };
        let selected = Vec::from_iter(events.iter().map(is_selected));
        books.book_events(events, &selected, set_offs, || random.draw_chance(error_percent));
        if !events.is_empty() && random.draw_chance(error_percent) {
            books.allocate_credit(events, random.draw_between(0, events.len() as i32 - 1) as usize, Cents::MIN);
        }
        if random.draw_chance(30) {
            (0..events.len()).for_each(|invoice| books.allocate_credit(events, invoice, Cents::MAX));
        }
    }

    /// The debtor has all of its transfers, and the other events up to `posted_through`.
    pub fn build_debtor_books(&self, posted_through: Day, set_offs: &SetOffs) -> Books {
        let selected =
            Vec::from_iter(self.events.iter().map(|event| event.day <= posted_through || event.is_transfer()));
        let mut books = Books { posted_through, ..Books::default() };
        books.book_events(&self.events, &selected, set_offs, || false);
        books
    }

    /// Returns the row of an invoice or a credit note with the firm `peer`.
    pub fn format_row(&self, peer: usize, index: usize, open: Cents, original: Option<usize>) -> String {
        let Event { kind, number, day, amount, .. } = &self.events[index];
        let (name, date, [total, open]) = (FIRM_NAMES[peer], get_date(*day), [*amount, open].map(format_cents));
        let original = original.map_or("", |invoice| &self.events[invoice].number);
        match kind {
            Kind::CreditNote => format!("Credit Note,{name},{number},{date},,{total},{open},{original}\n"),
            _ => format!("Invoice,{name},{number},{date},{},{total},{open},\n", get_date(self.get_due_day(index))),
        }
    }

    /// Returns the rows of the open items of `books`. A negative credit is a debit note.
    pub fn format_open_items(&self, peer: usize, books: &Books) -> String {
        let invoices = (0..books.open.len()).filter(|&index| books.open[index] > 0);
        let mut rows = String::from_iter(invoices.map(|index| self.format_row(peer, index, books.open[index], None)));
        if books.credit != 0 {
            let (kind, prefix) = if books.credit > 0 { ("Payment", "PAY") } else { ("Invoice", "DN") };
            let (date, amount) = (get_date(books.posted_through), format_cents(books.credit.abs()));
            let number = 10_000 * (self.index + 1) + books.version;
            rows += &format!("{kind},{},{prefix}-{number},{date},,{amount},{amount},\n", FIRM_NAMES[peer]);
        }
        rows
    }

    /// Returns the day and the text of the row of event `index` in the bank statements of `firm`.
    pub fn format_bank_row(&self, firm: usize, index: usize) -> Option<(Day, String)> {
        let (event, (creditor, debtor)) = (&self.events[index], ACCOUNTS[self.index]);
        let (day, name, amount) = match event.kind {
            Kind::Invoice | Kind::CreditNote => return None,
            Kind::ThirdPartyTransfer if firm == creditor => (event.day, "Holding", event.amount),
            Kind::ThirdPartyTransfer => return None,
            _ if firm == creditor => (event.day, FIRM_NAMES[debtor], -event.get_debt_change()),
            _ if firm == debtor => (event.sent_day, FIRM_NAMES[creditor], event.get_debt_change()),
            _ => return None,
        };
        Some((day, format!("{},{name},{},{}\n", get_date(day), format_cents(amount), event.reference)))
    }
}
