//! What the creditor's node shows through its API.

use std::collections::BTreeMap;

use jiff::civil::Date;
use serde_json::Value;

use crate::accounts::{Accounts, Event, EventKind};
use crate::files::{FIRST_DATE, format_event_number, format_invoice_number, format_remittance, list_invoice_numbers};
use crate::history::{Day, Id, Remittance};
use crate::nodes::Nodes;

pub fn parse_units(amount: &Value) -> i64 {
    amount.as_str().and_then(|text| text.strip_suffix(".00")?.parse().ok()).unwrap_or_else(|| panic!("amount {amount}"))
}

pub fn get_text<'a>(item: &'a Value, field: &str) -> &'a str {
    item[field].as_str().unwrap_or_default()
}

/// Returns the value date of a payment or a transfer. Payments have even days, and the bank books them a day later.
fn parse_value_day(item: &Value) -> Option<Day> {
    Some(Day::from((get_text(item, "value_date").parse::<Date>().ok()? - FIRST_DATE).get_days()) / 2 * 2)
}

#[derive(Clone, Default)]
pub struct View {
    /// What the debtor owes, if its own invoices are left out.
    pub debt: i64,
    /// The creditor's invoices, by number.
    pub invoices: BTreeMap<String, Value>,
    /// What was set off of each of them.
    pub set_offs: BTreeMap<String, i64>,
    pub entries: Vec<Value>,
    /// The open transfers: credits first, and then by date.
    pub transfers: Vec<Value>,
}

impl View {
    /// Waits until the nodes agree, and reads one state of the log. The debtor has invoiced `billed_amount`.
    pub fn read_next(&self, nodes: &Nodes, billed_amount: i64) -> Self {
        let (node, path) = (&nodes.creditor, format!("/v1/trustlines/{}", nodes.trustline));
        let trustline = nodes.wait_for_agreement();
        if trustline["entry_count"] == self.entries.len() {
            let mut view = self.clone();
            view.read_transfers(nodes);
            return view;
        }
        let mut view = Self { debt: parse_units(&trustline["balance"]) + billed_amount, ..Self::default() };
        view.read_transfers(nodes);
        for invoice in node.list_items("/v1/invoices?direction=receivable") {
            let number = get_text(&invoice, "number").to_owned();
            if billed_amount > 0 {
                let events = node.list_items(&format!("{path}/documents/{}/history", invoice["sequence"]));
                let set_offs = events.iter().filter(|event| get_text(event, "kind").contains("set_off"));
                view.set_offs.insert(number.clone(), set_offs.map(|event| parse_units(&event["amount"]).abs()).sum());
            }
            view.invoices.insert(number, invoice);
        }
        view.entries = node.list_items(&format!("{path}/entries"));
        if trustline["entry_count"] == view.entries.len() { view } else { self.read_next(nodes, billed_amount) }
    }

    pub fn read_transfers(&mut self, nodes: &Nodes) {
        self.transfers = nodes.creditor.list_items("/v1/transfers");
        self.transfers.sort_by_key(|item| {
            let texts = ["value_date", "reference", "amount", "message"].map(|field| get_text(item, field).to_owned());
            (parse_units(&item["amount"]) < 0, texts)
        });
    }

    pub fn is_posted(&self, invoice: Id) -> bool {
        self.invoices.contains_key(&format_invoice_number(invoice))
    }

    pub fn get_set_off_amount(&self, number: &str) -> i64 {
        self.set_offs.get(number).copied().unwrap_or(0)
    }

    /// Returns the sum of the invoices that restore the debt of a returned payment.
    pub fn get_restored_amount(&self) -> i64 {
        let invoices = self.invoices.iter().filter(|(number, _)| !number.starts_with("INV-"));
        invoices.map(|(_, invoice)| parse_units(&invoice["amount"])).sum()
    }

    /// Returns how much the log has of each true payment, credit note and void.
    pub fn sum_booked_amounts(&self, accounts: &Accounts) -> BTreeMap<Id, i64> {
        let mut amounts: BTreeMap<_, _> = accounts.events.keys().map(|id| (*id, 0)).collect();
        for entry in self.entries.iter().filter(|entry| ["payment", "credit_note"].contains(&get_text(entry, "kind"))) {
            let (amount, number) = (parse_units(&entry["amount"]), get_text(entry, "number"));
            let named = accounts.events.values().find(|event| number.contains(&format_event_number(event)));
            let dated = accounts.iter_payments().filter(|event| Some(event.day) == parse_value_day(entry));
            let get_rank = |event: &&Event| {
                let shares_invoice = list_invoice_numbers(event).iter().any(|number| entry["invoices"][0] == *number);
                let is_announced = get_text(entry, "announcement") == format_event_number(event);
                // The node books no row by itself whose text names nothing.
                let is_vague = event.kind == EventKind::Payment(Remittance::Nothing);
                (event.amount != amount, !is_announced, !shares_invoice, amounts[&event.id], is_vague)
            };
            let event = named.or_else(|| dated.min_by_key(get_rank)).unwrap_or_else(|| panic!("unknown entry {entry}"));
            *amounts.entry(event.id).or_default() += amount;
        }
        amounts
    }
}

/// Returns the events whose bank row the open `transfer` may be. They differ in nothing that it shows.
pub fn list_matching_events<'a>(accounts: &'a Accounts, transfer: &Value) -> Vec<&'a Event> {
    let is_matching = |event: &&Event| {
        (event.is_payment() || event.amount < 0)
            && Some(event.day) == parse_value_day(transfer)
            && format_remittance(accounts, event) == get_text(transfer, "reference")
            // The rest of a return is listed with its own amount.
            && (get_text(transfer, "number").contains(&format!(" {}.00", event.amount.abs()))
                || (event.amount..0).contains(&parse_units(&transfer["amount"])))
    };
    let events: Vec<_> = accounts.events.values().filter(is_matching).collect();
    assert!(!events.is_empty(), "unknown transfer {transfer}");
    events
}
