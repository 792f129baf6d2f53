//! What the owner of a firm does, as `docs/import.md` and `docs/payments.md` describe it. Each input that a node accepts
//! tells the oracles its true content.

use std::rc::Rc;

use serde_json::{Value, json};

use crate::backend::Request;
use crate::history::History;
use crate::oracle::Facts;
use crate::world::*;

/// Returns the accounts whose creditor is `firm`, and those whose debtor it is.
fn list_accounts(firm: usize) -> [[usize; 2]; 2] {
    [[firm, (firm + 2) % 3 + 3], [(firm + 2) % 3, firm + 3]]
}

fn format_attestation(posted_through: Day, export_number: u64) -> String {
    let export = if export_number == 0 { "none".into() } else { export_number.to_string() };
    format!("complete=true&confirm=true&posted_through={}&set_offs_through={export}", get_date(posted_through))
}

impl History<'_> {
    pub fn has_customers(&self, firm: usize) -> bool {
        list_accounts(firm)[0].iter().any(|account| self.settings.payment_days[*account].is_some())
    }

    fn is_posted(&self, account: usize, invoice: usize) -> bool {
        self.views[account].invoices.contains_key(&invoice)
    }

    /// Returns the numbers of the invoices that event `index` names and that the trustline has, and whether those are all.
    fn list_posted_names(&self, account: usize, index: usize) -> (Vec<String>, bool) {
        let events = &self.accounts[account].events;
        let posted = events[index].list_named_invoices().filter(|invoice| self.is_posted(account, *invoice));
        let numbers = Vec::from_iter(posted.map(|invoice| events[invoice].number.clone()));
        let is_complete = numbers.len() == events[index].parts.len();
        (numbers, is_complete)
    }

    fn select_events(&self, account: usize, is_selected: impl Fn(&Event, &Facts) -> bool) -> Vec<usize> {
        self.accounts[account].select_events(|index, event| is_selected(event, &self.oracles[account].facts[index]))
    }

    /// Records an accepted input that shows event `index`, and with `is_booked` books it.
    fn record_event(&mut self, account: usize, index: usize, is_attributed: bool, is_booked: bool) {
        self.oracles[account].add_report(index, is_attributed, false);
        let facts = &mut self.oracles[account].facts[index];
        facts.is_booked |= is_booked;
        facts.is_sent |= !self.accounts[account].events[index].is_credit();
    }

    /// The debtor announces some of its new transfers.
    pub fn publish_events(&mut self, account: usize) -> Result<(), String> {
        let indexes = self.oracles[account].facts.len()..self.accounts[account].events.len();
        self.oracles[account].facts.resize(indexes.end, Facts::default());
        for index in indexes {
            let event = self.accounts[account].events[index].clone();
            self.add_trace(|_| {
                format!(
                    "{} {:?} of {} on day {}, {:?}, {:?}",
                    event.number, event.kind, event.amount, event.day, event.parts, event.reference
                )
            });
            self.add_count("invoiced", if event.kind == Kind::Invoice { event.amount } else { 0 });
            if !event.is_transfer()
                || !self.is_connected(account)
                || !self.random.draw_chance(self.settings.announcement_percent)
            {
                continue;
            }
            let (invoices, is_attributed) = self.list_posted_names(account, index);
            let body = json!({"amount": format_cents(event.amount), "invoices": invoices});
            let response = self.send_document(ACCOUNTS[account].1, account, "announcement", &event.number, body);
            if response.is_ok_and(|receipt| receipt["state"] == "saved") {
                self.oracles[account].add_report(index, is_attributed, true);
                self.announcements.push((account, index));
                if self.random.draw_chance(50) {
                    self.accounts[account].events[index].reference += &format!(" {}", event.number);
                }
            }
            self.check_links()?;
        }
        Ok(())
    }

    pub fn do_daily_work(&mut self, firm: usize) -> Result<(), String> {
        let (settings, today) = (self.settings.clone(), self.today);
        let ([_, payables], has_customers) = (list_accounts(firm), self.has_customers(firm));
        let has_suppliers = payables.iter().any(|account| settings.payment_days[*account].is_some());
        if has_customers || has_suppliers {
            self.send_extra_inputs(firm)?;
        }
        if has_customers
            && (0..3).all(|firm| self.is_online(firm))
            && self.random.draw_chance(settings.source_change_percent)
        {
            let source = self.random.draw_item(&["books", "bank", "typed"]).unwrap();
            self.change_source(firm, source)?;
        }
        if has_customers
            && (today + firm as Day) % settings.import_interval_days == 0
            && !self.random.draw_chance(settings.fault_percent)
        {
            let lag_days = if settings.first_counted_day > 0 {
                self.random.draw_between(1, 3)
            } else {
                self.random.draw_between(0, 3)
            };
            self.import_source(firm, today - lag_days)?;
        }
        if has_suppliers && self.random.draw_chance(settings.payables_percent) {
            self.import_payables(firm)?;
        }
        payables.into_iter().try_for_each(|account| self.review_bills(account))
    }

    /// The debtor disputes invoices, releases its holds and approves increases. It does neither for a creditor that lies.
    fn review_bills(&mut self, account: usize) -> Result<(), String> {
        let ((creditor, debtor), link) = (ACCOUNTS[account], account % 3);
        if !self.is_connected(account) {
            return Ok(());
        }
        let invoices = Vec::from_iter(
            self.views[account].invoices.clone().into_iter().filter(|(_, invoice)| invoice.remainder > 0),
        );
        let disputed =
            self.random.draw_item(&invoices).filter(|_| self.random.draw_chance(self.settings.dispute_percent));
        if let Some((index, _)) = disputed.filter(|(_, invoice)| !invoice.is_held) {
            let (number, invoice) =
                (format!("D{}{}", account, self.today), &self.accounts[account].events[index].number);
            let body = json!({"amount": format_cents(UNIT), "invoices": [invoice], "direction": "payable"});
            if self
                .send_document(debtor, account, "dispute", &number, body)
                .is_ok_and(|receipt| receipt["state"] == "saved")
            {
                // A set-off may have preceded it, and an export may have raised the invoice beyond what set-offs leave.
                let view = &self.backend.read_link(link)[account / 3];
                let ceiling = self.accounts[account].events[index].amount - view.set_offs.get_amount(index);
                let remainder = view.invoices[&index].remainder.min(ceiling);
                self.oracles[account].facts[index].disputed_amount = remainder.min(UNIT);
                self.disputes.push((account, index, number));
            }
            self.check_links()?;
        }
        if self.views[account].provisional > 0 && self.random.draw_chance(self.settings.dispute_percent) {
            self.send_valid(debtor, Request::Finalize(link))?;
        }
        if creditor == 0 && self.settings.false_export_percent > 0 {
            return Ok(());
        }
        let (facts, events) = (&mut self.oracles[account].facts, &self.accounts[account].events);
        let arrived = self.announcements.extract_if(.., |(other, index)| {
            *other == account && facts[*index].is_booked && self.random.draw_chance(30)
        });
        let mut documents =
            Vec::from_iter(arrived.map(|(_, index)| ("release", events[index].number.clone(), json!({}))));
        for (_, index, number) in
            self.disputes.extract_if(.., |(other, ..)| *other == account && self.random.draw_chance(10))
        {
            facts[index].disputed_amount = 0;
            documents.push(("release", number, json!({})));
        }
        for (index, invoice) in
            invoices.into_iter().filter(|(_, invoice)| invoice.is_raised && self.random.draw_chance(20))
        {
            facts[index].lowest_open = None;
            documents.push((
                "approval",
                events[index].number.clone(),
                json!({"amount": format_cents(invoice.remainder)}),
            ));
        }
        for (kind, number, body) in documents {
            // A payment may have ended the announcement, and a set-off the increase.
            self.send_document(debtor, account, kind, &number, body).ok();
        }
        self.check_links()
    }

    fn send_extra_inputs(&mut self, firm: usize) -> Result<(), String> {
        let (percent, today, source) = (self.settings.extra_input_percent, self.today, self.firms[firm].source);
        let [receivables, _] = list_accounts(firm);
        for account in receivables {
            // Only the source can tell a repeat from new money, so an owner books nothing twice.
            let recent = self.select_events(account, |event, facts| {
                (today - 9..=today).contains(&event.day)
                    && match source {
                        "books" => event.is_credit() || event.kind == Kind::Invoice,
                        "bank" => event.is_transfer() || (!facts.is_booked && event.reference.is_empty()),
                        _ => !facts.is_booked && event.reference.is_empty(),
                    }
            });
            match self.random.draw_item(&recent).filter(|_| self.random.draw_chance(2 * percent)) {
                Some(index) if self.accounts[account].events[index].is_transfer() || self.random.draw_chance(40) => {
                    self.type_document(account, index)?;
                }
                Some(index) => drop(self.import_documents(firm, &[(account, index)])?),
                None => {}
            }
        }
        if self.random.draw_chance(percent / 2) {
            let first_day = today - self.random.draw_between(0, 20);
            self.import_bank_statement(firm, first_day, None)?;
        }
        if source == "books" && self.random.draw_chance(percent / 2) {
            let posted_through = self.firms[firm].posted_through;
            self.update_books(firm, posted_through);
            let (export_number, books) = self.random.draw_item(&self.firms[firm].files).unwrap();
            if self.random.draw_chance(50) {
                self.import_partial_list(firm, &books)?;
            } else if books[0].posted_through <= posted_through {
                self.import_export(firm, export_number, books, false).ok();
                self.check_links()?;
            }
        }
        Ok(())
    }

    /// Types the invoice, the credit note or the payment of event `index`. Returns whether that is accepted.
    pub fn type_document(&mut self, account: usize, index: usize) -> Result<bool, String> {
        let source = self.firms[ACCOUNTS[account].0].source;
        let is_booked = source == "typed" || (source == "bank" && !self.accounts[account].events[index].is_transfer());
        self.send_typed_document(account, index, is_booked)
    }

    fn send_typed_document(&mut self, account: usize, index: usize, is_booked: bool) -> Result<bool, String> {
        let (event, (invoices, is_attributed)) =
            (self.accounts[account].events[index].clone(), self.list_posted_names(account, index));
        let (date, decision) = (get_date(event.day), is_booked.then_some("record"));
        let is_quoted = self.is_connected(account)
            && event.reference.ends_with(&event.number)
            && self.announcements.contains(&(account, index));
        // A credit note is refused if it exceeds the amount at which an export has posted its invoice.
        let invoice = invoices.first().filter(|_| !is_booked || self.is_connected(account));
        let (kind, mut body) = match event.kind {
            Kind::CreditNote => ("credit_note", json!({"issue_date": date, "invoice": invoice, "decision": decision})),
            Kind::Transfer | Kind::ThirdPartyTransfer => {
                let announcement = is_quoted.then_some(&event.number);
                (
                    "payment",
                    json!({"value_date": date, "invoices": invoices, "announcement": announcement, "decision": decision}),
                )
            }
            _ => (
                "invoice",
                json!({"issue_date": date, "due_date": get_date(self.accounts[account].get_due_day(index))}),
            ),
        };
        let is_attributed = is_attributed && (event.is_transfer() || invoice.is_some());
        body["amount"] = json!(format_cents(event.amount));
        let mut response = self.send_document(ACCOUNTS[account].0, account, kind, &event.number, body.clone());
        if response.is_err() && is_quoted {
            body["announcement"] = Value::Null;
            response = self.send_document(ACCOUNTS[account].0, account, kind, &event.number, body);
        }
        if response.is_ok() {
            // Unlike a row, a typed invoice is posted whatever its date. The next export closes it if it is paid.
            let is_new_invoice = !event.is_credit() && !self.is_posted(account, index);
            self.oracles[account].export.take_if(|_| is_new_invoice);
            self.record_event(account, index, is_attributed, is_booked);
        }
        self.check_links().map(|()| response.is_ok())
    }

    /// Imports a sales list with the invoices and credit notes `events`. Returns whether all credit notes are accepted.
    fn import_documents(&mut self, firm: usize, events: &[(usize, usize)]) -> Result<bool, String> {
        let format_row = |&(account, index): &(usize, usize)| {
            let event = &self.accounts[account].events[index];
            let original = event.list_named_invoices().find(|invoice| self.is_posted(account, *invoice));
            self.accounts[account].format_row(ACCOUNTS[account].1, index, event.amount, original)
        };
        let file = LIST_HEADER.to_owned() + &String::from_iter(events.iter().map(format_row));
        let report = self
            .send_request(firm, Request::Import("side=receivables".into(), file))
            .map_err(|error| format!("valid list is refused: {error}"))?;
        let (is_booked, mut has_all_credits) = (self.firms[firm].source != "books", true);
        for &(account, index) in events {
            let event = &self.accounts[account].events[index];
            let item = report["items"].as_array().unwrap().iter().find(|item| item["number"] == *event.number);
            match item.filter(|item| item["state"] == "refused") {
                Some(item) if item["error"]["code"] == "over_limit" => has_all_credits &= !event.is_credit(),
                Some(item) => return Err(format!("valid row is refused: {item}")),
                None => self.record_event(account, index, self.list_posted_names(account, index).1, is_booked),
            }
        }
        self.check_links().map(|()| has_all_credits)
    }

    fn import_partial_list(&mut self, firm: usize, books: &[Rc<Books>; 2]) -> Result<(), String> {
        let (mut file, mut rows) = (LIST_HEADER.to_owned(), Vec::new());
        for (account, books) in list_accounts(firm)[0].into_iter().zip(books) {
            let invoices = self.accounts[account].select_events(|index, event| {
                event.kind == Kind::Invoice && books.has_event(index) && self.random.draw_chance(40)
            });
            file.extend(
                invoices.iter().map(|&index| {
                    self.accounts[account].format_row(ACCOUNTS[account].1, index, books.open[index], None)
                }),
            );
            rows.extend(invoices.into_iter().map(|index| (account, index, books)));
        }
        self.send_request(firm, Request::Import("side=receivables".into(), file))
            .map_err(|error| format!("valid list is refused: {error}"))?;
        for (account, index, books) in rows {
            self.oracles[account].facts[index].is_sent |= books.open[index] > 0;
            if self.is_posted(account, index) {
                self.oracles[account].add_row(index, books);
            }
        }
        self.check_links()
    }

    /// Does the periodic work after which the source of `firm` has all credits up to `posted_through`.
    pub fn import_source(&mut self, firm: usize, posted_through: Day) -> Result<(), String> {
        let (source, today, old_day) = (self.firms[firm].source, self.today, self.firms[firm].posted_through);
        let (posted_through, [receivables, _]) = (posted_through.max(old_day), list_accounts(firm));
        if source == "books" {
            return self.import_books(firm, posted_through);
        }
        let (never_posts_days, mut is_complete, mut listed) =
            (source == "typed" && self.settings.never_posts_days, true, Vec::new());
        for account in receivables {
            for index in self.select_events(account, |event, facts| !facts.is_booked && event.reference.is_empty()) {
                let is_invoice = !self.accounts[account].events[index].is_credit();
                if is_invoice && posted_through < today && self.random.draw_chance(5 * self.settings.irregularity) {
                    continue;
                }
                // A list posts a credit note that is refused by hand without its invoice.
                if !never_posts_days || !(self.type_document(account, index)? || is_invoice) {
                    listed.push((account, index));
                }
            }
        }
        is_complete &= listed.is_empty() || self.import_documents(firm, &listed)?;
        if source == "typed" {
            is_complete &= self.answer_questions(firm, posted_through)?.is_empty();
        }
        for account in receivables {
            for index in self.select_events(account, |event, facts| {
                !facts.is_booked && !event.reference.is_empty() && event.day <= posted_through
            }) {
                // The node skips a credit with neither a known name nor a known number.
                let is_skipped = self.accounts[account].events[index].kind == Kind::ThirdPartyTransfer
                    && self.list_posted_names(account, index).0.is_empty();
                if is_complete && (source == "typed" || is_skipped) {
                    is_complete &= self.send_typed_document(account, index, true)?
                        || !self.accounts[account].events[index].is_credit();
                }
            }
        }
        if !is_complete || never_posts_days {
            return Ok(());
        }
        self.firms[firm].posted_through = posted_through;
        if source == "typed" {
            self.send_valid(firm, Request::PostedThrough(posted_through))?;
        } else {
            let first_day = old_day + 1 - self.random.draw_between(0, 2 * self.settings.irregularity);
            self.import_bank_statement(firm, first_day.min(posted_through), Some(posted_through))?;
        }
        for account in receivables {
            for (index, _) in
                self.views[account].invoices.clone().into_iter().filter(|(_, invoice)| invoice.is_excluded)
            {
                let number = self.accounts[account].events[index].number.clone();
                self.send_valid(firm, Request::ReleaseExclusion(account % 3, number))?;
            }
        }
        Ok(())
    }

    /// Imports the rows from `first_day` on, with some of today's. With `posted_through` it then answers the questions.
    fn import_bank_statement(
        &mut self,
        firm: usize,
        first_day: Day,
        posted_through: Option<Day>,
    ) -> Result<(), String> {
        let mut rows = Vec::new();
        for (account, trade) in self.accounts.iter().enumerate() {
            let all_rows = (0..trade.events.len()).filter(|index| trade.events[*index].day >= first_day);
            let all_rows = all_rows.filter_map(|index| Some((trade.format_bank_row(firm, index)?, account, index)));
            rows.extend(all_rows.filter(|((day, _), ..)| (first_day..=self.today).contains(day)));
        }
        rows.sort_by_key(|((day, _), account, index)| (*day, *index, *account));
        while rows
            .pop_if(|((day, _), ..)| *day == self.today && Some(*day) > posted_through && self.random.draw_chance(50))
            .is_some()
        {}
        let file =
            "date,counterparty,amount,reference\n".to_owned() + &String::from_iter(rows.iter().map(|row| &*row.0.1));
        let query = posted_through.map(|day| format!("from={}&posted_through={}", get_date(first_day), get_date(day)));
        self.send_request(firm, Request::BankStatement(query.unwrap_or_default(), file))
            .map_err(|error| format!("valid statement is refused: {error}"))?;
        for &(_, account, index) in &rows {
            let (event, (invoices, is_attributed)) =
                (&self.accounts[account].events[index], self.list_posted_names(account, index));
            if event.kind == Kind::Transfer || (event.is_transfer() && !invoices.is_empty()) {
                self.oracles[account].add_report(index, is_attributed, ACCOUNTS[account].1 == firm);
            }
        }
        let (Some(posted_through), [receivables, _]) = (posted_through, list_accounts(firm)) else {
            return self.check_links();
        };
        receivables.iter().for_each(|account| self.oracles[*account].has_questions = true);
        self.check_links()?;
        let refused = self.answer_questions(firm, posted_through)?;
        for account in receivables {
            for index in self.select_events(account, |event, _| event.is_transfer() && event.day <= posted_through) {
                self.oracles[account].facts[index].is_booked |= !refused.contains(&(account, index));
            }
            self.oracles[account].has_questions = false;
        }
        self.check_links()?;
        self.answer_questions(firm, posted_through).map(drop)
    }

    /// Records each listed row up to `last_day` that is not booked yet, and dismisses the others. Returns the events that
    /// a limit refuses.
    fn answer_questions(&mut self, firm: usize, last_day: Day) -> Result<Vec<(usize, usize)>, String> {
        let mut refused = Vec::new();
        for transfer in self.backend.list_transfers(firm) {
            let get_text = |field: &str| transfer[field].as_str().unwrap();
            let is_account = |account: &usize| FIRM_NAMES[ACCOUNTS[*account].1] == get_text("peer_name");
            let account = list_accounts(firm)[0].into_iter().find(is_account).unwrap();
            let (events, typed_event) =
                (&self.accounts[account].events, parse_number(&get_text("number").replace("credit note cn ", "CN-")));
            let is_open = typed_event.is_some_and(|(_, index)| !self.oracles[account].facts[index].is_booked);
            if is_open || *get_text("value_date") > *get_date(last_day).to_string() {
                continue;
            }
            let (invoices, reference) = (transfer["invoices"].as_array().unwrap(), get_text("reference"));
            let mut candidates = self.select_events(account, |event, facts| {
                (typed_event.is_none()
                    && transfer["resolutions"][0] != "dismiss"
                    && !facts.is_booked
                    && !event.reference.is_empty())
                    && -event.get_debt_change() == parse_cents(get_text("amount"))
                    && get_date(event.day).to_string() == get_text("value_date")
                    && (reference.is_empty()
                        || (event.reference == reference && event.kind != Kind::ThirdPartyTransfer))
                    && invoices.iter().all(|number| event.reference.contains(number.as_str().unwrap()))
                    && match get_text("message").contains("payer") {
                        true => event.kind == Kind::ThirdPartyTransfer,
                        false => !reference.is_empty() || event.is_named != invoices.is_empty(),
                    }
            });
            candidates.retain(|index| !refused.contains(&(account, *index)));
            let index = candidates.into_iter().min_by_key(|index| events[*index].kind != Kind::ThirdPartyTransfer);
            let resolution =
                index.map_or("dismiss", |index| if events[index].is_credit() { "record" } else { "returned" });
            match (self.send_request(firm, Request::Resolution(get_text("id").into(), resolution)), index) {
                (Ok(_), Some(index)) => {
                    self.oracles[account].facts[index].has_bank_number = resolution == "returned";
                    self.record_event(account, index, false, true);
                }
                (Ok(_), None) => {}
                (Err(error), Some(index)) if error.contains("limit") => refused.push((account, index)),
                (Err(error), _) => return Err(format!("valid decision is refused: {error}")),
            }
            self.add_trace(|_| format!("that was {transfer}"));
            self.add_count("questions", 1);
            self.check_links()?;
        }
        Ok(refused)
    }

    /// Books the events up to `posted_through` and an export of set-offs, and saves a complete export.
    fn update_books(&mut self, firm: usize, posted_through: Day) {
        let (owner, [receivables, _]) = (&mut self.firms[firm], list_accounts(firm));
        let export = self.backend.export_set_offs(firm);
        if owner.set_off_exports.is_empty() || self.random.draw_chance(60) {
            owner.set_off_exports = vec![export];
        } else {
            owner.set_off_exports.drain(..owner.set_off_exports.len() - 1);
            owner.set_off_exports.push(export);
        }
        let (export_number, set_offs) = &owner.set_off_exports[0];
        let books = receivables.map(|account| {
            self.accounts[account].update_books([posted_through, self.today], &set_offs[account], &mut self.random);
            Rc::new(self.accounts[account].books.clone())
        });
        owner.files.drain(..owner.files.len().saturating_sub(3));
        owner.files.push((*export_number, books));
    }

    fn import_books(&mut self, firm: usize, posted_through: Day) -> Result<(), String> {
        self.update_books(firm, posted_through);
        let (export_number, mut books) = self.firms[firm].files.last().unwrap().clone();
        let is_false = firm == 0 && self.random.draw_chance(self.settings.false_export_percent);
        for (account, books) in list_accounts(firm)[0].into_iter().zip(&mut books).filter(|_| is_false) {
            // The false export claims today, drops the credit, and reopens or omits invoices that the trustline has.
            let books = Rc::make_mut(books);
            (books.posted_through, books.credit) = (self.today, 0);
            for index in (0..books.open.len()).filter(|&index| books.has_event(index)).collect::<Vec<_>>() {
                let amounts = [0, books.open[index], self.accounts[account].events[index].amount];
                books.open[index] = self
                    .random
                    .draw_item(&amounts)
                    .filter(|_| self.is_posted(account, index))
                    .unwrap_or(books.open[index]);
            }
            self.add_count("false exports", 1);
        }
        match self.import_export(firm, export_number, books, is_false) {
            Err(error) if error.contains("book them") && self.firms[firm].set_off_exports.len() > 1 => {
                self.firms[firm].set_off_exports.clear();
                self.import_books(firm, posted_through)
            }
            result => {
                result.map_err(|error| format!("valid export is refused: {error}")).and_then(|()| self.check_links())
            }
        }
    }

    fn import_export(
        &mut self,
        firm: usize,
        export_number: u64,
        books: [Rc<Books>; 2],
        is_false: bool,
    ) -> Result<(), String> {
        let (posted_through, accounts) = (books[0].posted_through, list_accounts(firm)[0].into_iter().zip(books));
        let rows = accounts
            .clone()
            .map(|(account, books)| self.accounts[account].format_open_items(ACCOUNTS[account].1, &books));
        let query = format!("side=receivables&{}", format_attestation(posted_through, export_number));
        self.send_request(firm, Request::Import(query, LIST_HEADER.to_owned() + &String::from_iter(rows)))?;
        accounts
            .for_each(|(account, books)| self.oracles[account].add_export(&self.accounts[account], books, is_false));
        self.firms[firm].posted_through = posted_through;
        self.add_count("exports", 1);
        Ok(())
    }

    fn import_payables(&mut self, firm: usize) -> Result<(), String> {
        let (export_number, set_offs) = self.backend.export_set_offs(firm);
        let accounts = list_accounts(firm)[1]
            .map(|account| (account, self.accounts[account].build_debtor_books(self.today - 1, &set_offs[account])));
        let rows = accounts
            .iter()
            .map(|(account, books)| self.accounts[*account].format_open_items(ACCOUNTS[*account].0, books));
        let next_run = get_date(self.today + self.random.draw_between(0, 7));
        let query =
            format!("side=payables&next_payment_run={next_run}&{}", format_attestation(self.today - 1, export_number));
        let request = Request::Import(query, LIST_HEADER.to_owned() + &String::from_iter(rows));
        self.send_request(firm, request).map_err(|error| format!("valid payables are refused: {error}"))?;
        accounts.into_iter().for_each(|(account, books)| self.oracles[account].payables = Some(Rc::new(books)));
        self.check_links()
    }

    /// Any source but `books` continues from balances that have exactly the payments up to today.
    pub fn change_source(&mut self, firm: usize, source: &'static str) -> Result<(), String> {
        if source == self.firms[firm].source {
            return Ok(());
        }
        if source != "books" && self.today > 0 {
            self.import_source(firm, self.today)?;
            let is_open = |account: &usize| {
                !self.select_events(*account, |event, facts| !facts.is_booked && event.day <= self.today).is_empty()
            };
            if list_accounts(firm)[0].iter().any(is_open) {
                return Ok(());
            }
        }
        let first_day = (source == "bank").then_some(self.today + 1);
        self.send_request(firm, Request::Source(source, first_day))
            .map_err(|error| format!("valid source is refused: {error}"))?;
        let owner = &mut self.firms[firm];
        (owner.source, owner.files) = (source, Vec::new());
        owner.posted_through = if source == "books" { self.accounts[firm].books.posted_through } else { self.today };
        for account in list_accounts(firm)[0] {
            (self.oracles[account].has_books, self.oracles[account].export) = (source == "books", None);
        }
        self.add_count("source changes", i64::from(self.today > 0));
        self.check_links()
    }

    /// After a restore the owner repeats its choice of the source, and attests none of the lost exports of set-offs.
    pub fn resume_work(&mut self, firm: usize) -> Result<(), String> {
        let owner = &mut self.firms[firm];
        (owner.set_off_exports, owner.files) = Default::default();
        let request = Request::Source(owner.source, None);
        self.send_valid(firm, request)
    }
}
