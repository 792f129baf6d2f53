//! A history: what happens in a firm's accounts, and what its node is sent. Its text has one step on each line.

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Identifies an invoice or an event of one history.
pub type Id = usize;
/// Counts from the first day of a history.
pub type Day = i64;

/// What the text of a bank transfer names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Remittance {
    #[default]
    Invoices,
    /// The reference under which the payer may announce it.
    Announcement,
    Nothing,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum BankFormat {
    Camt,
    /// It has the booking date, which is the day after the value date, and no identifier.
    Csv,
    /// It has the value date, the bank's reference and the balance.
    DetailedCsv,
}

/// The options of an export of the accounting program.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ExportOption {
    Totals,
    /// It also lists paid and void invoices, and applied credit notes.
    ClosedItems,
    /// It is imported with `complete`.
    Complete,
    /// It is imported with `release`.
    Release,
}

/// The owner's answer to an open transfer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Names the true invoices of a payment.
    Truth,
    /// Also true, but leaves the invoices to the node, and does not wait until they are posted.
    Defaults,
    /// Records half of what is missing.
    Part,
    /// Records it, even if the node has that money.
    Record,
    /// Calls it a duplicate or dismisses it, even if the node lacks that money.
    Reject,
}

/// An action that names an absent invoice or event does nothing, so each subset of a history is a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// The debtor's node orders the log. Only the first step has an effect.
    DebtorIsSequencer,
    Invoice {
        id: Id,
        total: i64,
    },
    /// It pays `invoices` in order, also before they are issued. The rest is an overpayment.
    Payment {
        id: Id,
        amount: i64,
        invoices: Vec<Id>,
        text: Remittance,
    },
    CreditNote {
        id: Id,
        amount: i64,
        invoice: Id,
    },
    Void {
        id: Id,
        invoice: Id,
    },
    Return {
        id: Id,
        payment: Id,
    },
    /// Imports the open amounts as they were on the day `made`.
    Export {
        made: Day,
        options: Vec<ExportOption>,
    },
    /// Imports the invoices, credit notes and receipts of these days.
    DayBook {
        first: Day,
        last: Day,
    },
    /// Imports an invoice or a credit note. An invoice states the payments up to the day `made` as prepaid.
    EInvoice {
        id: Id,
        made: Day,
    },
    Statement {
        format: BankFormat,
        first: Day,
        last: Day,
    },
    /// Issues an invoice, a payment or a credit note without a file.
    Type {
        id: Id,
        has_date: bool,
    },
    Announce {
        id: Id,
        has_invoices: bool,
    },
    /// Answers the open transfer at `index`, modulo their count.
    Decide {
        index: usize,
        answer: Answer,
    },
    /// The debtor invoices the creditor, which is set off as soon as there is clearable debt.
    Bill {
        amount: i64,
    },
    StopDebtor,
    StartDebtor,
    /// Kills the creditor's node between two requests, and starts it.
    Restart,
    Backup,
    /// Restores the last backup on an empty disk.
    Restore,
}

impl Action {
    /// Returns whether it only changes the true accounts.
    pub fn is_event(&self) -> bool {
        matches!(
            self,
            Self::Invoice { .. }
                | Self::Payment { .. }
                | Self::CreditNote { .. }
                | Self::Void { .. }
                | Self::Return { .. }
        )
    }
}

/// Interrupts the first request of a step at this write to the node's stores, from 1. The client then repeats it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Fault {
    Disconnect(i64),
    Kill(i64),
}

#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    pub day: Day,
    pub action: Action,
    pub fault: Option<Fault>,
}

/// Returns lines such as `4 {"Bill":{"amount":100}}`, which [`parse_history`] reads.
pub fn format_history(steps: &[Step]) -> String {
    let format_step = |Step { day, action, fault }: &Step| {
        let fault = fault.map(|fault| format!(" {}", serde_json::to_string(&fault).unwrap())).unwrap_or_default();
        format!("{day} {}{fault}\n", serde_json::to_string(action).unwrap())
    };
    steps.iter().map(format_step).collect()
}

pub fn parse_history(text: &str) -> Vec<Step> {
    let parse_step = |line: &str| {
        let mut values = serde_json::Deserializer::from_str(line).into_iter::<Value>().map(Result::unwrap);
        Some(Step {
            day: values.next()?.as_i64().unwrap(),
            action: serde_json::from_value(values.next().unwrap()).unwrap(),
            fault: values.next().map(|fault| serde_json::from_value(fault).unwrap()),
        })
    };
    text.lines().filter_map(parse_step).collect()
}
