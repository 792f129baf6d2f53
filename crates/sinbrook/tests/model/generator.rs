//! Draws the history of a seed.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::accounts::{Accounts, EventKind};
use crate::history::{Action, Answer, BankFormat, Day, ExportOption, Fault, Id, Remittance, Step};

const BANK_FORMATS: [BankFormat; 3] = [BankFormat::Camt, BankFormat::Csv, BankFormat::DetailedCsv];
/// A history ends within the 45 days in which a typed payment without a date is compared with a bank row.
const LAST_DAY: Day = 36;

/// Each history has about half of these, so that some are simple enough to reach deep states.
#[derive(Clone, Copy, PartialEq)]
enum Feature {
    Prepayments,
    Overpayments,
    CombinedPayments,
    UnnamedPayments,
    CreditNotes,
    Voids,
    Returns,
    ExportsWithoutTotals,
    OldExports,
    DayBooks,
    EInvoices,
    MixedFormats,
    Typing,
    Announcements,
    WrongDecisions,
    Bills,
    Faults,
    Outages,
    Restores,
}

struct Generator {
    random: rand::rngs::Xoshiro256PlusPlus,
    feature_mask: u32,
    steps: Vec<Step>,
    day: Day,
    bank_format: BankFormat,
    /// The id and the total of an invoice that is prepaid, and not issued yet.
    prepaid_invoice: Option<(Id, i64)>,
}

/// Returns whether the history of `seed` is ordinary work, which must raise no question.
pub fn is_plain(seed: u64) -> bool {
    seed.is_multiple_of(5)
}

pub fn draw_history(seed: u64) -> Vec<Step> {
    let mut random = rand::rngs::Xoshiro256PlusPlus::seed_from_u64(seed);
    let (feature_mask, bank_format) = (random.random(), *BANK_FORMATS.choose(&mut random).unwrap());
    let mut generator =
        Generator { random, feature_mask, steps: Vec::new(), day: 0, bank_format, prepaid_invoice: None };
    if generator.draw_bool(0.5) {
        generator.add_step(Action::DebtorIsSequencer);
    }
    if is_plain(seed) {
        generator.draw_plain_weeks()
    } else {
        generator.draw_steps()
    }
    generator.steps
}

impl Generator {
    fn has_feature(&self, feature: Feature) -> bool {
        self.feature_mask >> feature as u32 & 1 == 1
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    fn draw_feature(&mut self, feature: Feature, probability: f64) -> bool {
        self.draw_bool(probability) && self.has_feature(feature)
    }

    fn draw_item<T: Copy>(&mut self, items: &[T]) -> Option<T> {
        items.choose(&mut self.random).copied()
    }

    /// Returns an id above all earlier ones.
    fn get_next_id(&self) -> Id {
        self.steps.len() + 1
    }

    fn add_step(&mut self, action: Action) {
        self.steps.push(Step { day: self.day, action, fault: None });
    }

    fn add_request(&mut self, action: Action) {
        let write_count = self.random.random_range(1..=24);
        let fault = self.draw_item(&[Fault::Disconnect(write_count), Fault::Kill(write_count)]);
        let fault = fault.filter(|_| self.draw_feature(Feature::Faults, 0.2));
        self.steps.push(Step { day: self.day, action, fault });
    }

    fn list_open_invoices(&self) -> Vec<(Id, i64)> {
        let accounts = Accounts::from_steps(&self.steps);
        accounts
            .invoices
            .keys()
            .map(|id| (*id, accounts.get_open_amount(*id)))
            .filter(|(_, amount)| *amount > 0)
            .collect()
    }

    /// Each week the owner imports the statement and then a fresh export. Payments name invoices of earlier weeks.
    fn draw_plain_weeks(&mut self) {
        for _ in 0..4 {
            let (first, invoices) = (self.day, self.list_open_invoices());
            for (invoice, open_amount) in invoices {
                self.day = (self.day + self.draw_item(&[0, 2]).unwrap()).clamp(first + 2, first + 6);
                let id = self.get_next_id();
                let amount = if open_amount > 400 && self.draw_bool(0.4) { 100 + 3 * id as i64 } else { open_amount };
                if amount < open_amount && self.draw_feature(Feature::CreditNotes, 0.5) {
                    self.add_step(Action::CreditNote { id, amount, invoice });
                    self.add_request(Action::EInvoice { id, made: self.day });
                } else if self.draw_bool(0.6) {
                    self.add_step(Action::Payment { id, amount, invoices: vec![invoice], text: Remittance::Invoices });
                    if self.draw_feature(Feature::Announcements, 0.5) {
                        self.add_step(Action::Announce { id, has_invoices: true });
                    }
                }
            }
            for _ in 0..self.random.random_range(1..=2) {
                let (id, total) = (self.get_next_id(), self.draw_item(&[500, 500, 730, 1200]).unwrap());
                self.add_step(Action::Invoice { id, total });
                if self.draw_feature(Feature::EInvoices, 0.5) {
                    self.add_request(Action::EInvoice { id, made: self.day });
                }
            }
            self.day = first + 8;
            for _ in 0..self.random.random_range(1..=2) {
                let first = first + 1 - self.draw_item(&[0, 0, 4, 8]).unwrap();
                self.add_request(Action::Statement { format: self.bank_format, first, last: self.day });
                let mut options = vec![ExportOption::Totals, ExportOption::ClosedItems, ExportOption::Complete];
                options.retain(|option| *option == ExportOption::Totals || self.draw_bool(0.5));
                self.add_request(Action::Export { made: self.day, options });
            }
        }
    }

    fn draw_steps(&mut self) {
        self.add_invoice();
        for _ in 0..self.random.random_range(10..=32) {
            self.day = (self.day + self.draw_item(&[0, 0, 0, 0, 0, 2, 2, 2, 6]).unwrap()).min(LAST_DAY);
            match self.random.random_range(0..100) {
                0..10 => self.add_invoice(),
                10..36 => self.add_event(),
                36..72 => self.add_file(),
                72..90 => self.add_owner_action(),
                _ => self.add_disturbance(),
            }
        }
        if self.prepaid_invoice.is_some() {
            self.add_invoice();
        }
    }

    fn add_invoice(&mut self) {
        let total = self.draw_item(&[400, 400, 600, 1000, 1200]).unwrap();
        let (id, total) = self.prepaid_invoice.take().unwrap_or((self.get_next_id(), total));
        self.add_step(Action::Invoice { id, total });
        if self.draw_feature(Feature::EInvoices, 0.6) {
            self.add_request(Action::EInvoice { id, made: self.day });
        } else if self.draw_feature(Feature::Typing, 0.4) {
            self.add_request(Action::Type { id, has_date: true });
        }
    }

    fn add_event(&mut self) {
        let (id, accounts, invoices) =
            (self.get_next_id(), Accounts::from_steps(&self.steps), self.list_open_invoices());
        let payment = self.draw_item(&Vec::from_iter(
            accounts.iter_payments().filter(|event| event.day < self.day).map(|event| event.id),
        ));
        let has_return = accounts.events.values().any(|event| event.amount < 0);
        if let Some(payment) = payment.filter(|_| !has_return && self.draw_feature(Feature::Returns, 0.25)) {
            return self.add_step(Action::Return { id, payment });
        }
        let text =
            if self.draw_feature(Feature::UnnamedPayments, 0.4) { Remittance::Nothing } else { Remittance::Invoices };
        if self.prepaid_invoice.is_none() && self.draw_feature(Feature::Prepayments, 0.2) {
            let (amount, total) = self.draw_item(&[(200, 400), (400, 1000), (300, 1200)]).unwrap();
            self.prepaid_invoice = Some((id + 100, total));
            return self.add_step(Action::Payment { id, amount, invoices: vec![id + 100], text });
        }
        let Some((invoice, open_amount)) = self.draw_item(&invoices) else { return self.add_invoice() };
        let total = accounts.invoices[&invoice].total;
        let mut amount =
            self.draw_item(&[open_amount, open_amount, total / 2, 200, 200, 400, 130]).unwrap().min(open_amount);
        if self.draw_feature(Feature::Voids, 0.15) {
            return self.add_step(Action::Void { id, invoice });
        } else if self.draw_feature(Feature::CreditNotes, 0.3) {
            return self.add_step(Action::CreditNote { id, amount, invoice });
        }
        let mut paid_invoices = vec![invoice];
        if invoices.len() > 1 && self.draw_feature(Feature::CombinedPayments, 0.25) {
            (paid_invoices, amount) = (vec![invoices[0].0, invoices[1].0], invoices[0].1 + invoices[1].1);
        } else if self.draw_feature(Feature::Overpayments, 0.15) {
            amount = open_amount + 70;
        }
        let is_announced = self.draw_feature(Feature::Announcements, 0.5);
        let text = if is_announced && self.draw_bool(0.5) { Remittance::Announcement } else { text };
        self.add_step(Action::Payment { id, amount, invoices: paid_invoices.clone(), text });
        if is_announced {
            let has_invoices = self.draw_bool(0.7);
            self.add_step(Action::Announce { id, has_invoices });
        } else if 2 * amount <= open_amount && self.draw_bool(0.15) {
            self.add_step(Action::Payment { id: id + 1, amount, invoices: paid_invoices, text });
        }
    }

    /// Returns the first and the last day of a file of transactions.
    fn draw_period(&mut self) -> (Day, Day) {
        let last = self.day - self.draw_item(&[0, 0, 0, 2, 8]).unwrap();
        (last - self.draw_item(&[0, 4, 8, 16, LAST_DAY]).unwrap(), last)
    }

    fn add_file(&mut self) {
        let (accounts, (first, last)) = (Accounts::from_steps(&self.steps), self.draw_period());
        let credit_notes = accounts.events.values().filter(|event| event.kind == EventKind::CreditNote);
        let documents = accounts.invoices.values().map(|invoice| (invoice.id, invoice.day));
        let document = self.draw_item(&Vec::from_iter(documents.chain(credit_notes.map(|note| (note.id, note.day)))));
        let action = if self.draw_bool(0.45) {
            let format = self.draw_item(&BANK_FORMATS).filter(|_| self.has_feature(Feature::MixedFormats));
            Action::Statement { format: format.unwrap_or(self.bank_format), first, last }
        } else if self.draw_feature(Feature::DayBooks, 0.35) {
            Action::DayBook { first, last }
        } else if let Some((id, day)) = document.filter(|_| self.draw_feature(Feature::EInvoices, 0.4)) {
            Action::EInvoice { id, made: self.day.min(day + if id % 4 == 0 { 6 } else { 0 }) }
        } else {
            let age_days = self.draw_item(&[0, 2, 4, 8, 14]).filter(|_| self.has_feature(Feature::OldExports));
            let options = [
                (ExportOption::Totals, !self.draw_feature(Feature::ExportsWithoutTotals, 0.6)),
                (ExportOption::ClosedItems, self.draw_bool(0.5)),
                (ExportOption::Complete, self.draw_bool(0.3)),
                (ExportOption::Release, self.draw_feature(Feature::WrongDecisions, 0.15)),
            ];
            let options = options.into_iter().filter(|(_, is_set)| *is_set).map(|(option, _)| option).collect();
            Action::Export { made: self.day - age_days.unwrap_or(0), options }
        };
        self.add_request(action);
    }

    fn add_owner_action(&mut self) {
        let accounts = Accounts::from_steps(&self.steps);
        let events = accounts.events.values().filter(|event| event.is_payment() || event.kind == EventKind::CreditNote);
        let event = self.draw_item(&Vec::from_iter(events.map(|event| event.id)));
        let action = match event.filter(|_| self.draw_feature(Feature::Typing, 0.6)) {
            Some(id) => Action::Type { id, has_date: self.draw_bool(0.6) },
            None => {
                let answers: &[_] = match self.draw_feature(Feature::WrongDecisions, 0.4) {
                    true => &[Answer::Record, Answer::Reject],
                    false => &[Answer::Truth, Answer::Truth, Answer::Defaults, Answer::Part],
                };
                Action::Decide { index: self.random.random_range(0..4), answer: self.draw_item(answers).unwrap() }
            }
        };
        self.add_request(action);
    }

    fn add_disturbance(&mut self) {
        let count_steps = |action: Action| self.steps.iter().filter(|step| step.action == action).count();
        let is_debtor_stopped = count_steps(Action::StopDebtor) > count_steps(Action::StartDebtor);
        let has_backup = count_steps(Action::Backup) > 0;
        let mut actions = vec![
            (Feature::Bills, Action::Bill { amount: self.draw_item(&[150, 400, 5000]).unwrap() }),
            (Feature::Outages, if is_debtor_stopped { Action::StartDebtor } else { Action::StopDebtor }),
            (Feature::Restores, if has_backup && self.draw_bool(0.8) { Action::Restore } else { Action::Backup }),
            (Feature::Faults, Action::Restart),
        ];
        actions.retain(|(feature, _)| self.has_feature(*feature));
        if let Some((_, action)) = actions.choose(&mut self.random) {
            self.add_step(action.clone());
        }
    }
}
