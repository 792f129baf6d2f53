//! One seeded history: its days and faults, and the checks after each request. `owner.rs` has the firms' work.

use std::collections::BTreeMap;
use std::rc::Rc;

use serde_json::json;

use crate::backend::{AccountView, Backend, Request, Response};
use crate::oracle::{Bounds, Oracle};
use crate::world::*;

const NO_LIMIT: Cents = 10_000 * UNIT;

/// What distinguishes the histories. Each percentage is a chance per day or per event.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    pub day_count: Day,
    /// The set-offs before this day are not counted.
    pub first_counted_day: Day,
    /// The accounts with trade, and when their debtors pay.
    pub payment_days: [Option<PaymentDays>; 6],
    pub irregularity: i32,
    pub sources: [&'static str; 3],
    pub import_interval_days: Day,
    /// Inputs from the routes that are not the source, and repeated or old files.
    pub extra_input_percent: i32,
    pub announcement_percent: i32,
    pub dispute_percent: i32,
    pub payables_percent: i32,
    pub fault_percent: i32,
    pub source_change_percent: i32,
    /// The share of the exports of firm 0 that are false.
    pub false_export_percent: i32,
    /// The limit of link 0.
    pub limit: Option<Cents>,
    /// An owner with the source `typed` types its invoices, and attests no day.
    pub never_posts_days: bool,
    pub has_final_lifts: bool,
    pub has_no_windows: bool,
}

impl Settings {
    /// Each account has trade with its chance in `trade_percents`.
    pub fn draw(random: &mut Random, day_count: Day, trade_percents: [i32; 6]) -> Self {
        let has_trade = trade_percents.map(|percent| random.draw_chance(percent));
        let mut draw_number = |numbers: &[i32]| random.draw_item(numbers).unwrap();
        let mut settings = Self {
            day_count,
            payment_days: has_trade
                .map(|has_trade| has_trade.then(|| PaymentDays::Uniform(draw_number(&[15, 30, 45, 60])))),
            irregularity: draw_number(&[0, 1, 3, 5]),
            sources: [(); 3].map(|()| ["books", "bank", "typed"][draw_number(&[0, 0, 1, 2]) as usize]),
            import_interval_days: draw_number(&[1, 3, 4, 7, 7, 7]),
            extra_input_percent: draw_number(&[0, 10, 30]),
            announcement_percent: draw_number(&[0, 30, 100]),
            dispute_percent: draw_number(&[0, 8]),
            payables_percent: draw_number(&[0, 0, 15]),
            fault_percent: draw_number(&[0, 4, 8]),
            source_change_percent: draw_number(&[0, 0, 5]),
            never_posts_days: random.draw_chance(25),
            has_final_lifts: random.draw_chance(15),
            ..Self::default()
        };
        // A limit may refuse a queued document later, so the owners would not know what is booked.
        settings.limit =
            random.draw_item(&[4 * UNIT, 12 * UNIT]).filter(|_| settings.fault_percent == 0 && random.draw_chance(50));
        if settings.sources[0] == "books" && settings.source_change_percent == 0 && random.draw_chance(30) {
            settings.false_export_percent = 30;
        }
        settings
    }

    /// Returns half a year of ordinary trade on account 0, with weekly exports and no report of the debtor.
    pub fn draw_ordinary(random: &mut Random, has_no_windows: bool) -> Self {
        let payment_days = PaymentDays::Runs {
            terms_days: random.draw_item(&[14, 30, 30, 30, 45, 60]).unwrap(),
            delay_days: random.draw_between(-7, 21),
            weekday: random.draw_between(0, 6),
            prompt_percent: if random.draw_chance(7) { 100 } else { 1 },
        };
        let payment_days = [Some(payment_days), None, None, None, None, None];
        let settings = Self { day_count: 180, first_counted_day: 90, payment_days, irregularity: 1, ..Self::default() };
        Self { sources: ["books", "typed", "typed"], import_interval_days: 7, has_no_windows, ..settings }
    }
}

/// What the owner of one firm remembers.
#[derive(Default)]
pub struct Firm {
    pub source: &'static str,
    pub posted_through: Day,
    /// The last two accounting exports, of which the older one is booked.
    pub set_off_exports: Vec<(u64, [SetOffs; 6])>,
    /// The recent complete exports: the number of their booked set-off export, and the books of both customers.
    pub files: Vec<(u64, [Rc<Books>; 2])>,
}

/// Sums by name.
pub type Counts = BTreeMap<&'static str, i64>;

pub struct History<'a> {
    pub settings: Settings,
    pub random: Random,
    pub backend: &'a mut dyn Backend,
    pub today: Day,
    pub accounts: [Account; 6],
    pub oracles: [Oracle; 6],
    pub firms: [Firm; 3],
    /// The accounts and the events of the open announcements.
    pub announcements: Vec<(usize, usize)>,
    /// The accounts, the invoices and the numbers of the open disputes.
    pub disputes: Vec<(usize, usize, String)>,
    pub views: [AccountView; 6],
    /// By account: the last view without an open reservation, and the highest bounds since.
    baselines: [(AccountView, Option<Bounds>); 6],
    /// The views after an interrupted request, which the bounds before or after that request must allow.
    partial_views: Vec<(usize, AccountView)>,
    /// The firm that is offline, and the day of its return.
    absence: Option<(usize, Day)>,
    pub counts: Counts,
    pub trace: Option<String>,
}

impl<'a> History<'a> {
    pub fn new(settings: Settings, random: Random, backend: &'a mut dyn Backend) -> Self {
        let build_account = |index| {
            Account::new(index, settings.payment_days[index].unwrap_or(PaymentDays::Uniform(1)), settings.irregularity)
        };
        let (accounts, today) = (std::array::from_fn(build_account), 0);
        let (oracles, firms, announcements, disputes, views, baselines, partial_views, absence, counts, trace) =
            Default::default();
        Self {
            settings,
            random,
            backend,
            today,
            accounts,
            oracles,
            firms,
            announcements,
            disputes,
            views,
            baselines,
            partial_views,
            absence,
            counts,
            trace,
        }
    }

    pub fn add_trace(&mut self, format_line: impl FnOnce(&Self) -> String) {
        if self.trace.is_some() {
            let line = format!("day {}: {}\n", self.today, format_line(self));
            self.trace.get_or_insert_default().push_str(&line);
        }
    }

    pub fn add_count(&mut self, name: &'static str, count: i64) {
        *self.counts.entry(name).or_default() += count;
    }

    pub fn is_online(&self, firm: usize) -> bool {
        self.absence.is_none_or(|(absent_firm, _)| absent_firm != firm)
    }

    pub fn is_connected(&self, account: usize) -> bool {
        self.is_online(ACCOUNTS[account].0) && self.is_online(ACCOUNTS[account].1)
    }

    /// Runs all days, and returns the first violation.
    pub fn run_days(&mut self) -> Result<(), String> {
        self.add_trace(|history| format!("{:?}", history.settings));
        self.open_accounts()?;
        for day in 1..self.settings.day_count {
            self.start_day(day)?;
            self.inject_fault()?;
            for index in (0..6).filter(|index| self.settings.payment_days[*index].is_some()).collect::<Vec<_>>() {
                if self.random.draw_chance(50) {
                    self.accounts[index].known_set_offs = self.views[index].set_offs.clone();
                }
                self.accounts[index].generate_events(day, &mut self.random);
                self.publish_events(index)?;
            }
            for firm in (0..3).filter(|firm| self.is_online(*firm)).collect::<Vec<_>>() {
                self.do_daily_work(firm)?;
                self.backend.run_lifts();
                self.check_links()?;
            }
            for index in 0..3 {
                let [debt, opposite_debt] = [index, index + 3]
                    .map(|index| self.accounts[index].sum_events(|_, _| true) - self.views[index].sum_lifted());
                self.add_count("debt", (debt - opposite_debt).abs());
                self.add_count("clearable", self.views[index].clearable.max(self.views[index + 3].clearable));
            }
        }
        self.finish_history()
    }

    /// Each account starts with a typed invoice, as after an upgrade.
    fn open_accounts(&mut self) -> Result<(), String> {
        self.start_day(0)?;
        self.firms.iter_mut().for_each(|firm| firm.source = "typed");
        for index in 0..6 {
            if self.settings.payment_days[index].is_some() {
                self.accounts[index].generate_invoice(0, &mut self.random);
                self.publish_events(index)?;
                self.type_document(index, 0)?;
            }
        }
        let requests = [
            self.settings.limit.map(|limit| Request::Limit(0, limit)),
            self.settings.has_final_lifts.then_some(Request::Corrections(0, false)),
            self.settings.has_no_windows.then_some(Request::PaymentRun(0)),
        ];
        for request in requests.into_iter().flatten() {
            self.send_valid(1, request)?;
        }
        (0..3)
            .filter(|firm| self.has_customers(*firm))
            .collect::<Vec<_>>()
            .into_iter()
            .try_for_each(|firm| self.change_source(firm, self.settings.sources[firm]))
    }

    fn start_day(&mut self, day: Day) -> Result<(), String> {
        self.today = day;
        self.backend.start_day(day);
        self.check_links()
    }

    fn inject_fault(&mut self) -> Result<(), String> {
        let (firm, percent) = (self.random.draw_between(0, 2) as usize, self.settings.fault_percent);
        if self.is_online(firm) && self.random.draw_chance(2 * percent) {
            self.backend.write_backup(firm);
        }
        if let Some((firm, _)) = self.absence.take_if(|(_, day)| *day <= self.today) {
            self.add_trace(|_| format!("firm {firm} returns"));
            self.backend.set_online(firm, true);
        } else if self.absence.is_none() && self.random.draw_chance(percent) {
            // Without an open lift, what follows the return must respect all documents that were queued meanwhile.
            self.backend.set_clearing((firm + 1) % 3, false);
            self.check_links()?;
            self.add_trace(|_| format!("firm {firm} leaves"));
            self.backend.set_online(firm, false);
            self.backend.set_clearing((firm + 1) % 3, true);
            self.absence = Some((firm, self.today + self.random.draw_between(1, 5)));
            for index in 0..6 {
                let is_reset = !self.is_connected(index) && !self.views[index].has_reservation;
                self.baselines[index].1.take_if(|_| is_reset);
            }
            self.add_count("absences", 1);
        } else if self.absence.is_none() && self.random.draw_chance(percent) {
            let is_empty = self.random.draw_chance(40);
            self.add_trace(|_| format!("firm {firm} gets a disk with is_empty {is_empty}"));
            self.backend.replace_disk(firm, is_empty);
            self.resume_work(firm)?;
            self.add_count(if is_empty { "empty disks" } else { "restores" }, 1);
        }
        self.check_links()
    }

    /// Brings every source up to date with true attestations, after which each balance must be the true debt.
    fn finish_history(&mut self) -> Result<(), String> {
        self.absence.take().into_iter().for_each(|(firm, _)| self.backend.set_online(firm, true));
        self.check_links()?;
        if self.settings.limit.take().is_some() {
            self.send_valid(1, Request::Limit(0, NO_LIMIT))?;
        }
        (self.settings.false_export_percent, self.settings.first_counted_day) = (0, Day::MAX);
        self.start_day(self.today + 5)?;
        (0..3).try_for_each(|firm| self.import_source(firm, self.today))?;
        self.backend.set_clearing(0, false);
        self.check_links()?;
        for link in 0..3 {
            let [debt, opposite_debt] = [link, link + 3].map(|index| self.accounts[index].sum_events(|_, _| true));
            let lifted_amount = self.backend.sum_lifts(link);
            let expected = debt - opposite_debt - lifted_amount;
            self.add_count("lifted", lifted_amount.abs());
            self.add_count("histories with a lift", i64::from(link == 0 && lifted_amount != 0));
            let balance = self.backend.read_link(link)[0].balance;
            if balance != expected {
                return Err(format!("final balance is wrong: link {link} has {balance}, not {expected}"));
            }
        }
        Ok(())
    }

    /// Sends `request`, and kills the node during the first attempt of some imports. The caller then tells the oracles
    /// what was accepted, and calls [`Self::check_links`].
    pub fn send_request(&mut self, firm: usize, request: Request) -> Response {
        let is_import = matches!(request, Request::Import(..) | Request::BankStatement(..));
        if is_import && self.random.draw_chance(self.settings.fault_percent) {
            let step_count = self.random.draw_between(0, 8) as usize;
            self.add_trace(|_| format!("firm {firm} is killed after {step_count} steps of its next request"));
            self.backend.interrupt_request(firm, &request, step_count);
            for link in (0..3).filter(|link| self.is_connected(*link)).collect::<Vec<_>>() {
                self.partial_views.extend([link, link + 3].into_iter().zip(self.backend.read_link(link)));
            }
            self.add_count("kills", 1);
        }
        let response = self.backend.send_request(firm, &request);
        self.add_trace(|_| {
            format!("firm {firm} sends {request:?}: {:?}", response.as_ref().map(|body| &body["state"]))
                .replace("\\n", "\n    ")
        });
        self.add_count("requests", 1);
        response
    }

    /// Sends a request that the node must accept, and that tells the oracles nothing.
    pub fn send_valid(&mut self, firm: usize, request: Request) -> Result<(), String> {
        self.send_request(firm, request).map_err(|error| format!("valid request is refused: {error}"))?;
        self.check_links()
    }

    pub fn send_document(
        &mut self,
        firm: usize,
        account: usize,
        kind: &str,
        number: &str,
        mut body: serde_json::Value,
    ) -> Response {
        (body["kind"], body["number"]) = (json!(kind), json!(number));
        self.send_request(firm, Request::Document(account % 3, body))
    }

    /// Reads each connected trustline, and compares it with the oracles.
    pub fn check_links(&mut self) -> Result<(), String> {
        for link in 0..3 {
            if self.is_connected(link)
                && self.settings.payment_days[link].or(self.settings.payment_days[link + 3]).is_some()
            {
                let [view, opposite_view] = self.backend.read_link(link);
                self.count_set_offs(link, &view);
                self.count_set_offs(link + 3, &opposite_view);
                let describe_view = |view: &AccountView| {
                    [
                        view.balance,
                        view.over_limit,
                        view.clearable,
                        view.reserved,
                        view.unlocked,
                        view.provisional,
                        view.set_offs.total,
                    ]
                };
                let amounts = [&view, &opposite_view].map(describe_view);
                if amounts != [link, link + 3].map(|index| describe_view(&self.views[index])) {
                    self.add_trace(|_| {
                        format!(
                            "link {link}: balance, over_limit, clearable, reserved, unlocked, provisional, set off: {amounts:?}"
                        )
                    });
                }
                let old_unlocked = self.views[link].unlocked;
                (self.views[link], self.views[link + 3]) = (view, opposite_view);
                self.check_balance(link)?;
                for index in [link, link + 3] {
                    self.check_account(index, old_unlocked)
                        .map_err(|error| format!("{error}, on account {index}: {:?}", self.views[index]))?;
                }
            }
        }
        Ok(())
    }

    fn check_balance(&mut self, link: usize) -> Result<(), String> {
        let compute_debt = |index: usize| {
            Some(self.oracles[index].compute_balance(&self.accounts[index])? - self.views[index].sum_lifted())
        };
        let (AccountView { balance, over_limit, .. }, limit) =
            (&self.views[link], self.settings.limit.filter(|_| link == 0));
        if self.today > 0 && balance.abs() > limit.unwrap_or(NO_LIMIT).max(5 * UNIT) {
            return Err(format!("balance exceeds the limit: link {link} has {balance}"));
        }
        let Some(expected) = compute_debt(link).zip(compute_debt(link + 3)).map(|(debt, opposite)| debt - opposite)
        else {
            return Ok(());
        };
        if balance + over_limit != expected {
            return Err(format!("balance is wrong: link {link} has {balance} + {over_limit}, not {expected}"));
        }
        self.add_count("balances over the limit", i64::from(*over_limit != 0));
        self.add_count("balance checks", 1);
        Ok(())
    }

    fn check_account(&mut self, index: usize, old_unlocked: Cents) -> Result<(), String> {
        let (view, opposite) = (&self.views[index], (index + 3) % 6);
        let mut bounds = self.oracles[index].compute_bounds(&self.accounts[index]);
        bounds.opposite_claims = self.views[opposite].provisional;
        if self.firms[ACCOUNTS[opposite].0].source == "typed" {
            bounds.opposite_claims +=
                self.oracles[opposite].compute_credit(&self.accounts[opposite], &self.views[opposite]);
        }
        bounds.check_clearable(view)?;
        let (baseline, highest) = &mut self.baselines[index];
        let highest = highest.get_or_insert_with(|| bounds.clone());
        highest.raise_to(&bounds);
        for (_, partial_view) in self.partial_views.extract_if(.., |(other, _)| *other == index) {
            highest.check_clearable(&partial_view).map_err(|error| format!("after a kill, {error}"))?;
        }
        // The late commit of an unlocked lift is never refused.
        highest.opposite_claims += (view.unlocked - old_unlocked).max(0);
        highest.check_set_offs(baseline, view)?;
        if !view.has_reservation {
            // A provisional amount precedes this news. If nothing is clearable beside it, it may pay what it has cancelled.
            if view.provisional > 0 && view.clearable == 0 {
                bounds.invoices = std::mem::take(&mut highest.invoices);
            }
            (*baseline, *highest) = (view.clone(), bounds);
        }
        Ok(())
    }

    /// Counts the new final set-offs of `view`, and their part on invoices for which a transfer has left the debtor.
    fn count_set_offs(&mut self, index: usize, view: &AccountView) {
        let (account, old) = (&self.accounts[index], &self.views[index].set_offs);
        if view.set_offs.total == old.total || self.today < self.settings.first_counted_day {
            return;
        }
        let books = account.build_debtor_books(self.today, old);
        let is_transferred = |invoice| {
            account.events.iter().any(|event| event.is_transfer() && event.parts.iter().any(|part| part.0 == invoice))
        };
        let parts = view.set_offs.by_invoice.iter().filter(|(invoice, _)| is_transferred(**invoice));
        let paid_amount =
            parts.map(|(&invoice, amount)| (amount - old.get_amount(invoice) - books.open[invoice]).max(0)).sum();
        self.add_count("set off", view.set_offs.total - old.total);
        self.add_count("set off after a transfer", paid_amount);
    }
}
