//! Turns news of money into documents: bank statements, typed payments and credit notes, and the owner's decisions.
//!
//! Each planner is a function of its input and of the logs, and does no IO of its own. All state is in the logs, and a
//! comparison of amounts can only select a question. `docs/payments.md` is the manual.

mod account;
mod announcements;
mod archive;
mod attestation;
mod bills;
mod cap;
mod classification;
mod entered;
mod limit;
mod notes;
mod numbers;
mod pieces;
mod statement;
#[cfg(test)]
mod tests;
mod transfers;
mod typed;
mod unassigned;

pub use account::{Account, AccountLog, AccountView, FirmView, LogReader, build_posted_through};
pub use announcements::{BANK_DETAILS_PREFIX, PaymentState, StatedAccount, find_stated_bank_details};
pub use archive::ArchivedTransfer;
pub(crate) use attestation::CAP_PREFIX;
pub use bills::{Bill, BillPlan, BillSelection, Omission, OmissionCause};
pub(crate) use notes::{build_note, build_skipped_note};
pub use statement::{
    BankEffect, BankReport, MatchedTransaction, PlannedDocument, StatementOptions, StatementPlan, plan_statements,
};
use transfers::format_text;
pub use transfers::{Resolution, Transfer};
pub use typed::{CreditNoteRequest, PaymentDecision, PaymentError, PaymentRequest, TypedPlan};
pub use unassigned::{UnassignedCredit, WaitingCredits, limit_unassigned_credits};
