//! What the owners send to their nodes, and what they read back.

use std::collections::BTreeMap;

use serde_json::Value;

use crate::world::{Cents, Day, SetOffs};

/// A request of the API. A `usize` is a link.
#[derive(Clone, Debug)]
pub enum Request {
    /// The query and the file of `POST /v1/imports`.
    Import(String, String),
    /// The same for `POST /v1/bank-statements`.
    BankStatement(String, String),
    /// The body of `POST /v1/documents`, without its `trustline_id`.
    Document(usize, Value),
    /// The id of a transfer, and the decision about it.
    Resolution(String, &'static str),
    /// Releases the exclusion of an invoice.
    ReleaseExclusion(usize, String),
    /// The source, and the first day of `bank`.
    Source(&'static str, Option<Day>),
    PostedThrough(Day),
    /// Sets the limits of both directions.
    Limit(usize, Cents),
    Corrections(usize, bool),
    Finalize(usize),
    /// Attests that the firm announces every transfer, which suspends the clearing windows.
    PaymentRun(usize),
}

/// The body of a response, or the message of an error.
pub type Response = Result<Value, String>;

#[derive(Clone, Copy, Debug, Default)]
pub struct InvoiceView {
    pub remainder: Cents,
    pub clearable: Cents,
    pub is_held: bool,
    pub is_excluded: bool,
    pub is_raised: bool,
}

/// One account, at a moment at which both ends have saved all of their documents.
#[derive(Clone, Debug, Default)]
pub struct AccountView {
    /// The balance of the trustline, positive if this account's debtor owes it, and its part beyond the limit.
    pub balance: Cents,
    pub over_limit: Cents,
    pub clearable: Cents,
    pub provisional: Cents,
    /// What open lifts are known to have reserved of it.
    pub reserved: Cents,
    /// The trustline has an open reservation.
    pub has_reservation: bool,
    /// The sum of the trustline's unlocked reservations.
    pub unlocked: Cents,
    /// The saved invoices, by the index of their event.
    pub invoices: BTreeMap<usize, InvoiceView>,
    /// What is open of the invoices that have no event's number, such as those that record a bank debit.
    pub other_open_amount: Cents,
    pub set_offs: SetOffs,
}

impl AccountView {
    pub fn sum_lifted(&self) -> Cents {
        self.set_offs.total + self.provisional
    }
}

/// Three firms with a trustline between each two.
pub trait Backend {
    fn send_request(&mut self, firm: usize, request: &Request) -> Response;
    /// Kills the node after `step_count` steps of `request`, and restarts it.
    fn interrupt_request(&mut self, firm: usize, request: &Request, step_count: usize);
    /// Returns the items of `GET /v1/transfers`.
    fn list_transfers(&mut self, firm: usize) -> Vec<Value>;
    /// Returns the number of a new accounting export, and all set-offs so far of the firm's accounts.
    fn export_set_offs(&mut self, firm: usize) -> (u64, [SetOffs; 6]);
    /// Returns the accounts `link` and `link + 3`, whose firms must be online.
    fn read_link(&mut self, link: usize) -> [AccountView; 2];
    /// Returns by how much the committed lifts of the log have lowered the balance of account `link`.
    fn sum_lifts(&mut self, link: usize) -> Cents;
    fn start_day(&mut self, day: Day);
    fn run_lifts(&mut self);
    /// Lets no further lift start, or lets them start again. `firm` is online.
    fn set_clearing(&mut self, _firm: usize, _is_enabled: bool) {}
    fn set_online(&mut self, firm: usize, is_online: bool);
    fn write_backup(&mut self, _firm: usize) {}
    /// Restores the last backup of `firm`, or with `is_empty` deletes its ledger.
    fn replace_disk(&mut self, _firm: usize, _is_empty: bool) {}
}
