//! A workload: the firms, trustlines, invoices and faults of one test run.

mod files;
mod placement;
mod refusals;
mod relays;

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

pub use files::{WorkloadError, WorkloadReader};
pub use relays::{Reachability, RelayPlan};
use serde::{Deserialize, Serialize};
use sinbrook_protocol::ledger::DocumentKind;
use sinbrook_protocol::{Amount, Time};

use crate::optimum::{Debt, compute_max_circulation};

/// The invoices whose `id` is this prefix and the same number form one new cycle, whose waiting time is reported.
pub const NEW_CYCLE_PREFIX: &str = "CYCLE-";
/// A firm with at least this many trustlines is a hub.
const MIN_HUB_DEGREE: usize = 100;

/// The contents of a workload directory. Firms and trustlines are referred to by their index.
///
/// A list of *balances* has one amount for each trustline, which is positive if the trustline's `firms[0]` owes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Workload {
    /// The firms.
    pub firms: Vec<Firm>,
    /// The trustlines. A pair of firms has at most one.
    pub trustlines: Vec<Trustline>,
    /// The backlog in file order, then the live invoices and payments by time.
    pub invoices: Vec<Invoice>,
    /// The faults by time.
    pub faults: Vec<Fault>,
    /// The working days, in order. See [`Workload::list_days`].
    pub days: Vec<Day>,
    /// `None` if every firm has an open port. No file holds it.
    pub relay_plan: Option<RelayPlan>,
}

/// One firm, which runs one node.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Firm {
    /// A short ASCII identifier, which is also the name of the node and of its data directory.
    pub id: String,
    /// The display name.
    pub name: String,
}

/// The trustline between two firms. An *end* is an index into its arrays.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Trustline {
    /// The firm at each end. The lower index comes first.
    pub firms: [usize; 2],
    /// The most that the firm at each end may owe.
    pub limits: [Amount; 2],
}

/// The period over which one day score is measured. Its times count from the start of the live phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Day {
    /// The time of the opening balances.
    pub opening_ms: u64,
    /// The closing time.
    pub closing_ms: u64,
}

/// An invoice, or a received bank payment, that the creditor posts.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Invoice {
    /// [`DocumentKind::Invoice`] or [`DocumentKind::Payment`].
    pub kind: DocumentKind,
    /// The send time from the start of the live phase, or `None` for the backlog.
    pub time_ms: Option<u64>,
    /// The invoice number.
    pub id: String,
    /// The index of the trustline.
    pub trustline: usize,
    /// The debtor's end of the trustline.
    pub debtor_end: usize,
    /// The amount.
    pub amount: Amount,
}

/// A failure of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fault {
    /// The start, from the start of the live phase.
    pub time_ms: u64,
    /// What happens.
    pub action: FaultAction,
    /// The index of the firm.
    pub firm: usize,
    /// The time until the node is back.
    pub duration_ms: u64,
}

impl Fault {
    /// Returns its start and its end in a run whose live phase begins at `start`.
    pub fn get_period(&self, start: Time) -> [Time; 2] {
        [self.time_ms, self.time_ms + self.duration_ms].map(|time_ms| start + Duration::from_millis(time_ms))
    }
}

/// The kind of a [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// Suspend the process, then resume it.
    Pause,
    /// Kill the process, then start it again.
    Kill,
    /// Block the node's traffic with its peers, then restore it.
    Isolate,
    /// Kill the process and delete its ledger, then start it again.
    Wipe,
}

impl fmt::Display for FaultAction {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl Trustline {
    /// Returns the end of `firm`, which is one of `firms`.
    pub fn get_end(&self, firm: usize) -> usize {
        usize::from(firm == self.firms[1])
    }

    /// Returns who owes how much at `balance`.
    pub fn get_debt(&self, balance: Amount) -> Debt {
        let debtor_end = usize::from(balance < Amount::ZERO);
        Debt { debtor: self.firms[debtor_end], creditor: self.firms[1 - debtor_end], amount: balance.abs() }
    }

    /// Returns the firm at the other end from `firm`.
    pub fn get_peer(&self, firm: usize) -> usize {
        self.firms[1 - self.get_end(firm)]
    }
}

impl Invoice {
    /// Returns an invoice with an empty `id`.
    pub fn new(time_ms: Option<u64>, trustline: usize, debtor_end: usize, amount: Amount) -> Self {
        Self { kind: DocumentKind::Invoice, time_ms, id: String::new(), trustline, debtor_end, amount }
    }

    /// Returns whether it lowers the debt.
    pub fn is_payment(&self) -> bool {
        self.kind == DocumentKind::Payment
    }

    /// Returns whether `id` starts with [`NEW_CYCLE_PREFIX`].
    pub fn is_in_new_cycle(&self) -> bool {
        self.id.starts_with(NEW_CYCLE_PREFIX)
    }

    /// Returns what the invoice adds to the balance of its trustline.
    pub fn get_balance_change(&self) -> Amount {
        if (self.debtor_end == 0) != self.is_payment() { self.amount } else { -self.amount }
    }
}

impl Workload {
    /// Sorts the invoices and the faults by time, and keeps the order of those with equal times.
    pub(crate) fn sort_by_time(&mut self) {
        self.invoices.sort_by_key(|invoice| invoice.time_ms);
        self.faults.sort_by_key(|fault| fault.time_ms);
    }

    /// Returns the invoices that are posted with clearing off.
    pub fn get_backlog(&self) -> &[Invoice] {
        &self.invoices[..self.invoices.partition_point(|invoice| invoice.time_ms.is_none())]
    }

    /// Returns the invoices that have a send time.
    pub fn get_live_invoices(&self) -> &[Invoice] {
        &self.invoices[self.get_backlog().len()..]
    }

    /// Returns `days`, or without any the one day that closes at `last_send_ms`, the time of the last live invoice.
    pub fn list_days(&self, last_send_ms: Option<u64>) -> Vec<Day> {
        let only_day =
            last_send_ms.filter(|_| self.days.is_empty()).map(|closing_ms| Day { opening_ms: 0, closing_ms });
        self.days.iter().copied().chain(only_day).collect()
    }

    /// Returns the firms that have a fault at `time_ms`. One that ends at that time counts.
    pub fn find_absent(&self, time_ms: u64) -> BTreeSet<usize> {
        let is_active = |fault: &&Fault| (fault.time_ms..=fault.time_ms + fault.duration_ms).contains(&time_ms);
        self.faults.iter().filter(is_active).map(|fault| fault.firm).collect()
    }

    /// Returns the index of the firm that posts `invoice`.
    pub fn get_creditor(&self, invoice: &Invoice) -> usize {
        self.trustlines[invoice.trustline].firms[1 - invoice.debtor_end]
    }

    /// Returns the index of the firm that owes `invoice`.
    pub fn get_debtor(&self, invoice: &Invoice) -> usize {
        self.trustlines[invoice.trustline].firms[invoice.debtor_end]
    }

    /// Returns the trustline indexes of each firm, in ascending order.
    pub fn list_trustlines_by_firm(&self) -> Vec<Vec<usize>> {
        let mut lists = vec![Vec::new(); self.firms.len()];
        for (index, trustline) in self.trustlines.iter().enumerate() {
            trustline.firms.iter().for_each(|&firm| lists[firm].push(index));
        }
        lists
    }

    /// Returns the indexes of the firms with at least 100 trustlines.
    pub fn find_hubs(&self) -> BTreeSet<usize> {
        let counts = self.count_trustlines_by_firm();
        (0..counts.len()).filter(|&firm| counts[firm] >= MIN_HUB_DEGREE).collect()
    }

    /// Returns the number of trustlines of each firm.
    pub fn count_trustlines_by_firm(&self) -> Vec<usize> {
        let mut counts = vec![0; self.firms.len()];
        self.trustlines.iter().flat_map(|trustline| trustline.firms).for_each(|firm| counts[firm] += 1);
        counts
    }

    /// Returns the balances after `invoices` if no lift runs.
    pub fn compute_balances<'a>(&self, invoices: impl IntoIterator<Item = &'a Invoice>) -> Vec<Amount> {
        let mut balances = vec![Amount::ZERO; self.trustlines.len()];
        invoices.into_iter().for_each(|invoice| balances[invoice.trustline] += invoice.get_balance_change());
        balances
    }

    /// Returns the net debt of each trustline whose balance is not zero.
    pub fn list_debts(&self, balances: &[Amount]) -> Vec<Debt> {
        let nonzero_balances = self.trustlines.iter().zip(balances).filter(|(_, balance)| **balance != Amount::ZERO);
        nonzero_balances.map(|(trustline, &balance)| trustline.get_debt(balance)).collect()
    }

    /// Returns the most debt that lifts can cancel, starting from `balances`, if every trustline connects.
    pub fn compute_optimum(&self, balances: &[Amount]) -> Amount {
        let debts: Vec<_> = self.list_debts(balances).into_iter().chain(self.list_unconnected_debts()).collect();
        compute_max_circulation(self.firms.len(), &debts)
    }
}

/// Returns the sum of the absolute `balances`.
pub fn compute_total_debt(balances: &[Amount]) -> Amount {
    balances.iter().map(|balance| balance.abs()).sum()
}
