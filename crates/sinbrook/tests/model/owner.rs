//! The decisions of the firm's owner, who knows the true accounts and reads the node.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};

use crate::accounts::{Event, EventKind};
use crate::files::{format_date, format_event_number, format_remittance, list_invoice_numbers};
use crate::history::{Action, Answer, ExportOption, Id, Remittance, Step};
use crate::nodes::poll_with_timeout;
use crate::oracle::{Route, Violation};
use crate::run::{REVIEW_TIMEOUT, Run};
use crate::view::{get_text, list_matching_events, parse_units};

/// More decisions than the transfers of any history need.
const MAX_DECISION_COUNT: usize = 60;
/// The invoice by which the owner restores a return. The accounting program lacks it.
const MANUAL_INVOICE_NUMBER: &str = "returned payment";

impl Run {
    /// Returns the part of `event` that the posted invoices are net of, unless they also have its return.
    fn get_net_deducted_amount(&self, event: &Event) -> i64 {
        let return_amount =
            self.accounts.find_return(event.id).map_or(0, |debit| self.oracle.get_deducted_amount(debit));
        self.oracle.get_deducted_amount(event) + return_amount
    }

    /// Returns the part of `event` that is neither booked nor deducted. It is negative if some is both.
    fn get_uncounted_amount(&self, event: &Event) -> i64 {
        event.amount - self.view.sum_booked_amounts(&self.accounts)[&event.id] - self.get_net_deducted_amount(event)
    }

    /// Returns how much of `event` the owner must record. The node may have taken one of two payments of equal amounts
    /// for the other, which changes no balance.
    pub fn get_missing_amount(&self, event: &Event) -> i64 {
        let own_amount = self.get_uncounted_amount(event);
        let listed_ids: BTreeSet<_> = self
            .view
            .transfers
            .iter()
            .flat_map(|transfer| list_matching_events(&self.accounts, transfer))
            .map(|event| event.id)
            .collect();
        let others = self
            .accounts
            .iter_payments()
            .filter(|other| event.is_payment() && other.id != event.id && other.amount == event.amount);
        let get_exchanged_amount = |other: &Event| {
            let is_absorbed = self.oracle.has_message(Route::BankRow, other.id)
                && !listed_ids.contains(&other.id)
                && !self.oracle.rejected_payments.contains(&other.id)
                && self.accounts.find_return(other.id).is_none();
            let amount = self.get_uncounted_amount(other);
            if is_absorbed { amount } else { amount.min(0) }
        };
        (own_amount + others.map(get_exchanged_amount).sum::<i64>()).clamp(0, event.amount)
    }

    /// Returns whether the `message` of an open transfer names a row, a payment or a deduction that has `event`.
    fn is_mentioned(&self, event: &Event, message: &str) -> bool {
        if message.contains("deducted") {
            let is_named = list_invoice_numbers(event).iter().any(|number| message.contains(number));
            return is_named && self.get_net_deducted_amount(event) > 0;
        }
        if message.contains("TX-") {
            return message.contains(&format_event_number(event));
        }
        [event.day, event.day + 1].iter().any(|day| message.contains(&format_date(*day)))
    }

    fn resolve_transfer(&mut self, transfer: &Value, resolution: &str) -> Result<bool, Violation> {
        self.outcome.trace.push(format!("    {resolution}"));
        let path = format!("/v1/transfers/{}/resolution", get_text(transfer, "id"));
        Ok(self.send_request(&path, &json!({"resolution": resolution}).to_string())?.is_ok())
    }

    /// Returns whether the node has accepted a decision.
    pub fn decide_transfer(&mut self, transfer: &Value, answer: Answer) -> Result<bool, Violation> {
        let [value_date, amount, message] = ["value_date", "amount", "message"].map(|field| get_text(transfer, field));
        self.outcome.trace.push(format!("    transfer {value_date} {amount} {}: {message}", transfer["resolutions"]));
        let is_offered = |resolution: &str| transfer["resolutions"].as_array().unwrap().contains(&json!(resolution));
        let may_be_returned = is_offered("returned") || message.contains("returned by transfer");
        let events = list_matching_events(&self.accounts, transfer).into_iter();
        let event = events
            .max_by_key(|event| {
                (
                    self.oracle.bookable_events.contains(&event.id),
                    self.recorded_transfers.get(get_text(transfer, "id")) == Some(&event.id),
                    self.accounts.find_return(event.id).is_some() == may_be_returned,
                    self.get_uncounted_amount(event),
                )
            })
            .unwrap()
            .clone();
        let is_duplicate = is_offered("duplicate") && (answer == Answer::Reject || self.is_mentioned(&event, message));
        let rejection = if is_duplicate { "duplicate" } else { "dismiss" };
        if let EventKind::Return(payment) = event.kind {
            let is_restored = self.view.get_restored_amount() > 0 || self.oracle.is_return_closed;
            let is_credit_open = self
                .view
                .transfers
                .iter()
                .any(|other| list_matching_events(&self.accounts, other).iter().any(|event| event.id == payment));
            let is_paired = self.is_mentioned(&self.accounts.events[&payment], message);
            let payment_event = &self.accounts.events[&payment];
            let has_equal_row = self.accounts.iter_payments().any(|other| {
                other.id != payment && (other.day, other.amount) == (payment_event.day, payment_event.amount)
            });
            // The node may have paired it with the other of two equal rows, which must stay booked.
            let is_neutral = has_equal_row && self.get_uncounted_amount(payment_event) == payment_event.amount;
            // Or with the one that the owner has dismissed, after recording the other.
            let has_identical_row = self.accounts.iter_payments().any(|other| {
                other.id != payment
                    && (other.day, other.amount) == (payment_event.day, payment_event.amount)
                    && format_remittance(&self.accounts, other) == format_remittance(&self.accounts, payment_event)
            });
            let is_paired = is_paired
                && !(has_identical_row
                    && self.view.sum_booked_amounts(&self.accounts)[&payment] > 0
                    && self.dismissed_transfers.iter().any(|id| message.contains(id)));
            return match () {
                () if is_duplicate || is_restored => self.resolve_transfer(transfer, rejection),
                () if is_credit_open || !self.oracle.has_message(Route::BankRow, payment) => Ok(false),
                () if is_neutral => self.resolve_transfer(transfer, "dismiss"),
                () if is_offered("returned") && is_paired => self.resolve_transfer(transfer, "returned"),
                () => {
                    self.oracle.is_return_dismissed = true;
                    self.resolve_transfer(transfer, "dismiss")
                }
            };
        }
        let (open_amount, missing_amount) = (parse_units(&transfer["amount"]), self.get_missing_amount(&event));
        let is_returned = self.accounts.find_return(event.id).is_some();
        let is_posted = event.allocations.keys().all(|invoice| {
            self.oracle.deductions.contains_key(invoice) && (self.oracle.is_final || self.view.is_posted(*invoice))
        });
        let amount = match answer {
            _ if !is_posted && (answer != Answer::Defaults || is_returned) => return Ok(false),
            _ if is_returned && self.oracle.is_return_closed => 0,
            _ if is_returned && missing_amount == event.amount => {
                let is_closed = is_offered("returned") && self.resolve_transfer(transfer, "returned")?;
                self.oracle.is_return_closed |= is_closed;
                return Ok(is_closed || (self.oracle.is_final && self.resolve_transfer(transfer, rejection)?));
            }
            _ if is_returned => missing_amount.min(open_amount),
            Answer::Truth | Answer::Defaults => missing_amount.min(open_amount),
            Answer::Part => (missing_amount.min(open_amount) + 1) / 2,
            Answer::Record => open_amount,
            Answer::Reject => 0,
        };
        if amount == 0 {
            let is_dismissed = !is_duplicate && open_amount == event.amount;
            self.dismissed_transfers.extend(is_dismissed.then(|| get_text(transfer, "id").to_owned()));
            self.has_wrong_deduction |=
                is_duplicate && message.contains("deducted") && !self.is_mentioned(&event, message);
            self.oracle.rejected_payments.extend((missing_amount > 0 && !is_returned).then_some(event.id));
            return self.resolve_transfer(transfer, rejection);
        }
        let surplus_amount = (amount - missing_amount).max(0);
        self.oracle.surplus_amount += surplus_amount;
        let prefix = if surplus_amount > 0 { "surplus" } else { "recorded" };
        let number = format!("{prefix} {} {}", format_event_number(&event), self.view.entries.len());
        let mut fields = json!({"number": number, "transfer": transfer["id"], "decision": "record"});
        let is_named = answer != Answer::Defaults || event.kind == EventKind::Payment(Remittance::Invoices);
        if !is_named || !event.allocations.keys().all(|invoice| self.view.is_posted(*invoice)) {
            self.oracle.unnamed_events.insert(event.id);
        }
        if amount < open_amount || answer != Answer::Defaults {
            let is_deducted =
                |invoice: &Id| self.oracle.deductions.get(invoice).is_some_and(|events| events.contains(&event.id));
            let mut unpaid = event.clone();
            unpaid.allocations.retain(|invoice, _| !is_deducted(invoice) && self.view.is_posted(*invoice));
            [fields["amount"], fields["invoices"]] = [json!(amount.to_string()), json!(list_invoice_numbers(&unpaid))];
        }
        let is_accepted = self.issue_document("payment", &fields)?.is_ok();
        self.oracle.surplus_amount -= if is_accepted { 0 } else { surplus_amount };
        self.recorded_transfers.extend(is_accepted.then(|| (get_text(transfer, "id").to_owned(), event.id)));
        Ok(is_accepted)
    }

    fn apply_action(&mut self, action: Action) -> Result<(), Violation> {
        self.apply_step(&Step { day: self.day, action, fault: None })
    }

    fn import_all_items(&mut self, option: ExportOption) -> Result<(), Violation> {
        self.apply_action(Action::Export {
            made: self.day,
            options: vec![ExportOption::Totals, ExportOption::ClosedItems, option],
        })
    }

    fn import_statements_again(&mut self) -> Result<(), Violation> {
        for file in std::mem::take(&mut self.statements) {
            self.import_statement(file)?;
        }
        self.check_node(Duration::ZERO)
    }

    /// Issues a document that the node must accept, with a decision if it asks for one.
    fn force_document(&mut self, kind: &str, mut fields: Value) -> Result<(), Violation> {
        if self.issue_document(kind, &fields)?.is_err() {
            fields["decision"] = json!("record");
            if self.issue_document(kind, &fields)?.is_err() {
                // A credit note that exceeds the posted amount of its invoice must name none.
                fields.as_object_mut().unwrap().remove("invoice");
                self.issue_document(kind, &fields)?.map_err(|(_, message)| ("decision is refused", message))?;
            }
        }
        self.check_node(Duration::ZERO)
    }

    /// Sends the node everything, decides truthfully, and checks that the node then shows the true accounts.
    pub fn reconcile_accounts(&mut self) -> Result<(), Violation> {
        self.outcome.trace.push("the owner reconciles the accounts".into());
        self.day += 2;
        self.apply_action(Action::StartDebtor)?;
        if self.oracle.was_restored {
            self.import_statements_again()?;
        }
        let unsent_days: BTreeSet<_> = self
            .accounts
            .events
            .values()
            .filter(|event| {
                !self.oracle.has_message(Route::BankRow, event.id) && (event.is_payment() || event.amount < 0)
            })
            .map(|event| event.day)
            .collect();
        if let Some((&first, &last)) = unsent_days.first().zip(unsent_days.last()) {
            self.apply_action(Action::Statement { format: self.bank_format, first, last })?;
        }
        self.import_all_items(ExportOption::Complete)?;
        self.type_missing_documents()?;
        self.oracle.is_final = true;
        self.decide_all_transfers()?;
        self.correct_decisions()?;
        // What was wrongly recorded may stand for a later payment.
        let true_debt = self.accounts.get_balance();
        let expected_debt = self.view.debt.clamp(true_debt - self.oracle.surplus_amount, true_debt);
        if self.view.debt != expected_debt {
            return Err(("final debt is wrong", format!("it is {}, expected {expected_debt}", self.view.debt)));
        }
        self.import_statements_again()?;
        let invoice_count = self.view.invoices.len();
        self.import_all_items(ExportOption::Release)?;
        // A wrongly recorded payment without invoices looks like that of a paid invoice which was never posted.
        let has_new_invoice = self.view.invoices.len() > invoice_count;
        let expected_debt =
            if has_new_invoice { self.view.debt.clamp(expected_debt, true_debt) } else { expected_debt };
        if self.view.debt != expected_debt || !self.view.transfers.is_empty() {
            return Err((
                "repeat has an effect",
                format!("the debt is {}, expected {expected_debt}; {:?}", self.view.debt, self.view.transfers),
            ));
        }
        self.check_holds()
    }

    /// Types the invoices that the import has refused, the credit notes that it has not posted, and one for each void.
    fn type_missing_documents(&mut self) -> Result<(), Violation> {
        let booked_amounts = self.view.sum_booked_amounts(&self.accounts);
        for id in Vec::from_iter(self.accounts.invoices.keys().copied()) {
            let mut events = self.accounts.list_events_of(id);
            let is_booked = |id: &Id| match self.accounts.events[id].kind {
                EventKind::Return(payment) => booked_amounts[&payment] > 0,
                _ => booked_amounts[id] > self.accounts.events[id].get_excess(),
            };
            events.retain(|id| !is_booked(id));
            self.type_invoice(id, events)?;
        }
        self.check_node(Duration::ZERO)?;
        for event in self.accounts.events.clone().values() {
            let amount = self.get_uncounted_amount(event);
            if [EventKind::CreditNote, EventKind::Void].contains(&event.kind) && amount > 0 {
                self.oracle.bookable_events.insert(event.id);
                let (number, invoice) = (format_event_number(event), &list_invoice_numbers(event)[0]);
                let fields = json!({"number": number, "amount": amount.to_string(), "invoice": invoice, "issue_date": format_date(event.day)});
                self.force_document("credit_note", fields)?;
            }
        }
        Ok(())
    }

    fn decide_all_transfers(&mut self) -> Result<(), Violation> {
        for index in 0..MAX_DECISION_COUNT {
            let mut transfers = self.view.transfers.clone().into_iter();
            let Some(_) = transfers
                .find_map(|transfer| {
                    Some(self.decide_transfer(&transfer, Answer::Truth)).filter(|result| *result != Ok(false))
                })
                .transpose()?
            else {
                break;
            };
            self.check_node(Duration::ZERO)
                .map_err(|(name, values)| (name, format!("{values}, after decision {index}")))?;
        }
        match self.view.transfers.first() {
            Some(transfer) => Err(("transfer cannot be decided", transfer.to_string())),
            None => Ok(()),
        }
    }

    /// Records what the owner has wrongly rejected, confirms the announcements, and restores a return that the node could not pair.
    fn correct_decisions(&mut self) -> Result<(), Violation> {
        for id in self.oracle.rejected_payments.clone() {
            let event = self.accounts.events[&id].clone();
            let amount = self.get_missing_amount(&event);
            if amount > 0 && self.accounts.find_return(id).is_none() {
                let number = format!("corrected {}", format_event_number(&event));
                let fields = json!({"number": number, "amount": amount.to_string(), "invoices": list_invoice_numbers(&event), "decision": "record"});
                self.force_document("payment", fields)?;
            }
        }
        for hold in
            self.nodes.creditor.list_items("/v1/holds?reason=payment").iter().filter(|hold| hold["is_own"] == false)
        {
            self.outcome.questions.insert(get_text(hold, "number").into());
            self.nodes
                .debtor
                .post("/v1/documents", &self.format_document("release", json!({"number": hold["number"]})))
                .ok();
        }
        self.check_node(Duration::ZERO)?;
        let Some(debit) = self.accounts.events.values().find(|event| event.amount < 0).cloned() else { return Ok(()) };
        let amount = self.accounts.get_balance() - self.oracle.surplus_amount - self.view.debt;
        let is_returned_deduction =
            |event: &Event| debit.kind == EventKind::Return(event.id) && self.oracle.get_deducted_amount(event) > 0;
        let is_displaced = self.has_wrong_deduction && self.accounts.iter_payments().any(is_returned_deduction);
        if (self.oracle.is_return_dismissed || is_displaced || !self.oracle.rejected_payments.is_empty())
            && (1..=-debit.amount).contains(&amount)
        {
            self.force_document("invoice", json!({"number": MANUAL_INVOICE_NUMBER, "amount": amount.to_string()}))?;
        }
        Ok(())
    }

    /// Returns whether `hold` follows from the owner's own documents, so that no export can end it.
    fn is_caused_by_owner(&self, hold: &Value) -> bool {
        let number = get_text(hold, "number");
        // An export that lacks an invoice does not show whether a receipt has paid it.
        let is_unlisted = number.starts_with("doubtful credit") && hold["invoices"] == json!([MANUAL_INVOICE_NUMBER]);
        // A payment that was recorded twice stands for an equal one, which it has not taken from the right invoice.
        let is_exchanged = number.starts_with("import")
            && parse_units(&hold["amount"]) == self.oracle.surplus_amount
            && self.accounts.iter_payments().any(|event| {
                self.get_uncounted_amount(event) == self.oracle.surplus_amount
                    && self.get_missing_amount(event) == 0
                    && list_invoice_numbers(event).iter().any(|number| hold["invoices"][0] == *number)
            });
        is_unlisted || is_exchanged
    }

    /// The owner releases the hold of a small remainder, which is documented as a possible discount.
    fn check_holds(&mut self) -> Result<(), Violation> {
        let mut holds = Vec::new();
        poll_with_timeout(*REVIEW_TIMEOUT, || {
            holds = self.nodes.creditor.list_items("/v1/holds");
            holds.retain(|hold| !get_text(hold, "number").starts_with("remainder") && !self.is_caused_by_owner(hold));
            holds.retain(|hold| !self.is_hold_excluded(get_text(hold, "number")));
            holds.is_empty().then_some(())
        });
        match holds.first() {
            Some(hold) => Err((
                "hold is left over",
                format!("{} holds {} of {}", hold["number"], hold["amount"], hold["invoices"]),
            )),
            None => Ok(()),
        }
    }
}
