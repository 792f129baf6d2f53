//! Runs a history on real nodes, and checks them after each step.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::LazyLock;
use std::time::Duration;

use serde_json::{Value, json};

use crate::accounts::{Accounts, Event, EventKind};
use crate::files::{self, File, format_date, format_event_number, format_invoice_number, list_invoice_numbers};
use crate::history::{Action, BankFormat, Day, ExportOption, Fault, Id, Step};
use crate::nodes::{Nodes, Response, poll_with_timeout};
use crate::oracle::{OpenAmount, Oracle, Route, Violation};
use crate::runner::read_variable;
use crate::view::{View, get_text, list_matching_events};

/// How long a node may take for the holds of a request that has no answer. It only bounds a failing history.
pub static REVIEW_TIMEOUT: LazyLock<Duration> =
    LazyLock::new(|| Duration::from_secs(read_variable("REVIEW_SECONDS").map_or(30, |text| text.parse().unwrap())));

#[derive(Default)]
pub struct Outcome {
    pub violation: Option<Violation>,
    /// The distinct rows and documents that were open, held or refused, or needed a decision.
    pub questions: BTreeSet<String>,
    /// The requests and their results.
    pub trace: Vec<String>,
}

pub struct Run {
    pub nodes: Nodes,
    pub accounts: Accounts,
    pub oracle: Oracle,
    /// What the node showed after the last step with a running debtor.
    pub view: View,
    pub outcome: Outcome,
    pub day: Day,
    /// The statements that the node has imported.
    pub statements: Vec<File>,
    /// The format of the last of them.
    pub bank_format: BankFormat,
    /// The invoices that were queued since `view`.
    pub queued_invoices: BTreeSet<Id>,
    /// The invoices that an export without totals may have posted.
    invoices_without_totals: BTreeSet<Id>,
    /// A queued document may have changed the debt since `view`.
    pub is_view_outdated: bool,
    pub billed_amount: i64,
    /// The ids of the credits that the owner has dismissed in full.
    pub dismissed_transfers: Vec<String>,
    /// The payment for which the owner has taken each credit that it has recorded, by the id of that credit.
    pub recorded_transfers: BTreeMap<String, Id>,
    /// The owner has wrongly called a credit a part of a deduction, which then has no room for its true payment.
    pub has_wrong_deduction: bool,
    fault: Option<Fault>,
    /// A review in the background may still be due.
    has_restarted: bool,
    /// The messages at the time of the last backup.
    backup_messages: Option<BTreeSet<(Route, Id)>>,
}

/// Unless it `is_strict`, the run leaves out the open bugs.
pub fn run_history(steps: &[Step], preload_directory: &Path, is_strict: bool) -> Outcome {
    let is_debtor_sequencer = steps.first().is_some_and(|step| step.action == Action::DebtorIsSequencer);
    let mut run = Run {
        nodes: Nodes::launch(preload_directory, is_debtor_sequencer),
        accounts: Accounts::new(steps),
        oracle: Oracle { is_strict, ..Oracle::default() },
        view: View::default(),
        outcome: Outcome::default(),
        day: 0,
        statements: Vec::new(),
        bank_format: BankFormat::Camt,
        queued_invoices: BTreeSet::new(),
        invoices_without_totals: BTreeSet::new(),
        is_view_outdated: false,
        billed_amount: 0,
        dismissed_transfers: Vec::new(),
        recorded_transfers: BTreeMap::new(),
        has_wrong_deduction: false,
        fault: None,
        has_restarted: false,
        backup_messages: None,
    };
    let result = steps.iter().try_for_each(|step| run.apply_step(step)).and_then(|()| run.reconcile_accounts());
    Outcome { violation: result.err(), ..run.outcome }
}

impl Run {
    pub fn apply_step(&mut self, step: &Step) -> Result<(), Violation> {
        (self.day, self.fault) = (step.day, step.fault);
        self.accounts.apply_step(step);
        if step.action.is_event() {
            return Ok(());
        }
        self.nodes.set_day(step.day);
        self.outcome.trace.push(format!("day {}: {:?}", step.day, step.action));

        match step.action {
            Action::Export { made, ref options } => self.import_export(made, options)?,
            Action::DayBook { first, last } => {
                self.import_invoices(files::write_day_book(&self.accounts, first..=last), "", Route::Receipt)?
            }
            Action::EInvoice { id, made } => {
                let file = files::write_e_invoice(&self.accounts.rewind_to(made), id).unwrap_or_default();
                self.import_invoices(file, "", Route::Document)?
            }
            Action::Statement { format, first, last } => {
                self.bank_format = format;
                self.import_statement(files::write_statement(&self.accounts, format, first..=last))?
            }
            Action::Type { id, .. } if self.accounts.invoices.contains_key(&id) => {
                self.type_invoice(id, BTreeSet::new())?
            }
            Action::Type { id, has_date } => self.type_event(id, has_date)?,
            Action::Announce { id, has_invoices } => self.announce_payment(id, has_invoices),
            Action::Decide { index, answer } if !self.is_view_outdated && !self.view.transfers.is_empty() => {
                let transfer = self.view.transfers[index % self.view.transfers.len()].clone();
                self.decide_transfer(&transfer, answer)?;
            }
            Action::Bill { amount } if self.nodes.debtor.is_running() => {
                self.billed_amount += amount;
                let fields = json!({"number": format!("B-{}", self.billed_amount), "amount": amount.to_string()});
                self.nodes.debtor.post("/v1/documents", &self.format_document("invoice", fields)).unwrap();
            }
            Action::StopDebtor => self.nodes.stop_debtor(),
            Action::StartDebtor => self.nodes.debtor.start(),
            Action::Restart => {
                self.nodes.creditor.kill();
                self.nodes.creditor.start();
            }
            Action::Backup => {
                self.nodes.write_backup();
                self.backup_messages = Some(self.oracle.messages.clone());
            }
            Action::Restore if self.backup_messages.is_some() => self.restore_backup()?,
            _ => return Ok(()),
        }
        self.has_restarted |= step.fault.is_some() || [Action::Restart, Action::Restore].contains(&step.action);
        self.check_node(if self.has_restarted || matches!(step.action, Action::StartDebtor | Action::Announce { .. }) {
            *REVIEW_TIMEOUT
        } else {
            Duration::ZERO
        })
    }

    /// Reads and checks the node, unless its peer is absent. Its holds may take `timeout`.
    pub fn check_node(&mut self, timeout: Duration) -> Result<(), Violation> {
        if !self.nodes.debtor.is_running() {
            self.view.read_transfers(&self.nodes);
            return Ok(());
        }
        for &(_, id) in self.oracle.messages.iter().filter(|(route, _)| *route == Route::UndatedPayment) {
            self.oracle.booking_days.entry(id).or_insert(self.day);
        }
        let mut result = Ok(());
        let view = poll_with_timeout(timeout, || {
            let view = self.view.read_next(&self.nodes, self.billed_amount);
            result = self
                .oracle
                .check_conservation(&self.accounts, &view)
                .and_then(|()| self.oracle.check_clearable_debt(&self.accounts, &self.view, &view));
            let format_invoice = |(number, invoice): (&String, &Value)| {
                let [amount, remainder, held] =
                    ["amount", "remainder", "held_amount"].map(|field| get_text(invoice, field));
                format!("{number} of {amount}: {remainder} open, {held} held; ")
            };
            let line = format!(
                "    debt {}; {}{} open transfers",
                view.debt,
                String::from_iter(view.invoices.iter().map(format_invoice)),
                view.transfers.len()
            );
            if self.outcome.trace.last() != Some(&line) {
                self.outcome.trace.push(line);
            }
            result.is_ok().then_some(view)
        });
        self.view = view.ok_or_else(|| result.unwrap_err())?;
        self.outcome.questions.extend(self.view.transfers.iter().map(|transfer| get_text(transfer, "id").to_owned()));
        self.oracle.correct_deductions(&self.accounts, &self.view);
        self.queued_invoices.clear();
        self.is_view_outdated = false;
        Ok(())
    }

    /// Sends a request to the creditor. With a fault, it checks the node after a first, interrupted attempt.
    pub fn send_request(&mut self, path: &str, body: &str) -> Result<Response, Violation> {
        if let Some(fault) = self.fault.take() {
            self.outcome.trace.push(format!("    {fault:?}"));
            self.nodes.interrupt_request(path, body, fault);
            self.view.read_transfers(&self.nodes);
            // A listed row must be held although the client has no answer.
            let listed =
                self.view.transfers.iter().map(|transfer| list_matching_events(&self.accounts, transfer)[0].id);
            self.oracle.messages.extend(listed.map(|id| (Route::BankRow, id)));
            self.check_node(*REVIEW_TIMEOUT)?;
            self.is_view_outdated |= !self.nodes.debtor.is_running();
        }
        let response = self.nodes.creditor.post(path, body);
        let mut results = Vec::new();
        match &response {
            Ok(report) => {
                results.extend(report["items"].as_array().map_or(vec![report], |items| items.iter().collect()))
            }
            Err((code, message)) => self.outcome.trace.push(format!("    {code}: {message}")),
        }
        for item in results {
            let (number, state) = (get_text(item, "number"), get_text(item, "state"));
            let messages = [get_text(item, "message"), get_text(&item["error"], "message")].concat();
            self.outcome.trace.push(format!(
                "    {number}{} {} {state} {messages}",
                get_text(item, "value_date"),
                get_text(item, "amount")
            ));
            self.is_view_outdated |= state == "queued";
            if path.starts_with("/v1/imports") && ["held", "refused"].contains(&state) {
                self.outcome.questions.insert(number.into());
            }
        }
        Ok(response)
    }

    pub fn format_document(&self, kind: &str, mut fields: Value) -> String {
        [fields["kind"], fields["trustline_id"]] = [json!(kind), json!(self.nodes.trustline)];
        fields.to_string()
    }

    pub fn issue_document(&mut self, kind: &str, fields: &Value) -> Result<Response, Violation> {
        self.outcome.trace.push(format!("    {kind} {fields}"));
        self.send_request("/v1/documents", &self.format_document(kind, fields.clone()))
    }

    pub fn is_sent(&self, invoice: Id) -> bool {
        self.view.is_posted(invoice) || self.queued_invoices.contains(&invoice)
    }

    /// Returns whether an invoice may have been posted net of `event` by a file that lacks its total.
    pub fn is_deduction_unknown(&self, event: &Event) -> bool {
        self.oracle.get_deducted_amount(event) > 0
            && event.allocations.keys().any(|id| self.invoices_without_totals.contains(id))
    }

    fn import_export(&mut self, made: Day, options: &[ExportOption]) -> Result<(), Violation> {
        let accounts = self.accounts.rewind_to(made);
        let mut file = files::write_export(&accounts, options);
        let [is_complete, releases] =
            [ExportOption::Complete, ExportOption::Release].map(|option| options.contains(&option));
        if file.invoices.is_empty() {
            return Ok(());
        }
        if releases {
            self.oracle.open_amounts.clear();
            let booked_amounts = self.view.sum_booked_amounts(&self.accounts);
            let is_held = |id: Id| self.accounts.events[&id].kind == EventKind::CreditNote && booked_amounts[&id] == 0;
            self.oracle.messages.retain(|&(route, id)| route != Route::Receipt && !is_held(id));
        }
        for &id in accounts.invoices.keys().filter(|id| is_complete && self.view.is_posted(**id)) {
            file.invoices.insert(id, accounts.list_events_of(id));
        }
        if !options.contains(&ExportOption::Totals) {
            self.invoices_without_totals.extend(Vec::from_iter(file.invoices.keys().filter(|id| !self.is_sent(**id))));
        }
        let query = format!("?complete={is_complete}&release={releases}");
        self.import_invoices(file, &query, Route::Document)
    }

    /// Imports `file`, whose events take `route`.
    fn import_invoices(&mut self, file: File, query: &str, route: Route) -> Result<(), Violation> {
        if file.invoices.is_empty() && file.events.is_empty() {
            return Ok(());
        }
        let booked_amounts = self.view.sum_booked_amounts(&self.accounts);
        for (&invoice, events) in &file.invoices {
            if !self.is_sent(invoice) {
                // The node must post the invoice without the reductions that it has booked.
                let is_booked = |id: &Id| {
                    let id = if let EventKind::Return(payment) = self.accounts.events[id].kind { payment } else { *id };
                    booked_amounts[&id] > 0 || (self.is_view_outdated && self.oracle.unnamed_events.contains(&id))
                };
                let events: BTreeSet<_> = events.iter().copied().filter(|id| !is_booked(id)).collect();

                self.oracle.deductions.insert(invoice, events);
            }
        }
        self.oracle.has_unnamed_credit |= route == Route::Receipt && !file.events.is_empty();
        let credit_notes = file.events.iter().filter(|id| !self.accounts.events[id].is_payment());
        self.oracle.unnamed_events.extend(credit_notes.clone().filter(|_| route == Route::Receipt));
        self.oracle.bookable_events.extend(credit_notes);
        let report = self
            .send_request(&format!("/v1/imports{query}"), &file.text)?
            .map_err(|(_, message)| ("file is refused", message))?;
        for (invoice, events) in file.invoices {
            let (items, number) = (report["items"].as_array().unwrap(), format_invoice_number(invoice));
            let has_state = |state: &str| items.iter().any(|item| item["number"] == number && item["state"] == state);
            self.queued_invoices.extend(has_state("queued").then_some(invoice));
            self.oracle.open_amounts.push(OpenAmount { invoice, events, import_day: self.day });
        }
        self.oracle.messages.extend(file.events.iter().map(|id| (route, *id)));
        Ok(())
    }

    pub fn import_statement(&mut self, file: File) -> Result<(), Violation> {
        if !file.events.is_empty() {
            self.oracle.bookable_events.extend(&file.events);
            self.send_request("/v1/bank-statements", &file.text)?
                .map_err(|(_, message)| ("file is refused", message))?;
            self.oracle.messages.extend(file.events.iter().map(|id| (Route::BankRow, *id)));
            self.statements.push(file);
        }
        Ok(())
    }

    /// Issues the invoice `id`, net of `events`, unless the node has it.
    pub fn type_invoice(&mut self, id: Id, events: BTreeSet<Id>) -> Result<(), Violation> {
        let invoice = &self.accounts.invoices[&id];
        let (amount, issue_date) =
            (invoice.total - self.accounts.sum_allocations(id, &events), format_date(invoice.day));
        if !self.is_sent(id) {
            self.oracle.deductions.insert(id, events);
            let fields =
                json!({"number": format_invoice_number(id), "amount": amount.to_string(), "issue_date": issue_date});
            if amount > 0 && self.issue_document("invoice", &fields)?.is_ok() {
                self.queued_invoices.insert(id);
            }
        }
        Ok(())
    }

    /// Types a payment or a credit note whose invoices are posted, and answers a question about it truthfully.
    fn type_event(&mut self, id: Id, has_date: bool) -> Result<(), Violation> {
        let Some(event) = self.accounts.events.get(&id).cloned() else { return Ok(()) };
        if !event.allocations.keys().all(|invoice| self.is_sent(*invoice)) || self.accounts.find_return(id).is_some() {
            return Ok(());
        }
        // Without a date, only the exact amount of a known deduction tells it from a new payment.
        let is_whole = event.allocations.keys().all(|invoice| self.oracle.deductions[invoice].len() == 1)
            && event.allocations.len() == 1;
        // Bug 378.
        let is_excluded = !self.oracle.is_strict && self.is_deduction_unknown(&event);
        let has_date = has_date || is_excluded || (self.oracle.get_deducted_amount(&event) > 0 && !is_whole);
        let (invoices, date) = (list_invoice_numbers(&event), has_date.then(|| format_date(event.day)));
        let (kind, mut fields) = match event.is_payment() {
            true => ("payment", json!({"invoices": invoices, "value_date": date})),
            false => ("credit_note", json!({"invoice": invoices[0], "issue_date": date})),
        };
        [fields["number"], fields["amount"]] = [json!(format_event_number(&event)), json!(event.amount.to_string())];
        if self.oracle.has_message(Route::Announcement, id) {
            fields["announcement"] = fields["number"].clone();
        }
        self.oracle.bookable_events.insert(id);
        let mut response = self.issue_document(kind, &fields)?;
        if response.as_ref().is_err_and(|(code, _)| ["possible_duplicate", "needs_confirmation"].contains(&&**code)) {
            self.outcome.questions.insert(format_event_number(&event));
            if !self.is_view_outdated && self.get_missing_amount(&event) == event.amount {
                fields["decision"] = json!("record");
                response = self.issue_document(kind, &fields)?;
            }
        }
        let route = if has_date || !event.is_payment() { Route::Document } else { Route::UndatedPayment };
        self.oracle.messages.extend(response.is_ok().then_some((route, id)));
        Ok(())
    }

    fn announce_payment(&mut self, id: Id, has_invoices: bool) {
        let Some(event) = self.accounts.events.get(&id).filter(|_| self.nodes.debtor.is_running()) else { return };
        let invoices = if has_invoices { list_invoice_numbers(event) } else { Vec::new() };
        let fields =
            json!({"number": format_event_number(event), "amount": event.amount.to_string(), "invoices": invoices});
        let response = self.nodes.debtor.post("/v1/documents", &self.format_document("announcement", fields));
        self.outcome.trace.extend(response.as_ref().err().map(|(_, message)| format!("    {message}")));
        self.oracle.messages.extend(response.is_ok().then_some((Route::Announcement, id)));
        self.oracle.has_unnamed_credit |= response.is_ok() && !has_invoices;
        self.oracle.unnamed_events.extend((response.is_ok() && !has_invoices).then_some(id));
    }

    /// The outbox is emptied first, because a lost disk loses it by design. So are the later bank rows.
    fn restore_backup(&mut self) -> Result<(), Violation> {
        let was_debtor_running = self.nodes.debtor.is_running();
        self.nodes.debtor.start();
        self.check_node(*REVIEW_TIMEOUT)?;
        if !was_debtor_running {
            self.nodes.stop_debtor();
        }
        self.nodes.restore_backup();
        self.oracle.was_restored = true;
        let kept_messages = self.backup_messages.as_ref().unwrap();
        self.oracle.messages.retain(|message| message.0 != Route::BankRow || kept_messages.contains(message));
        Ok(())
    }
}
