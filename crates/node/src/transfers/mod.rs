//! Bank transfers: the only module that issues payments, so that it can record each transfer once.
//!
//! The log says what is booked. `transfers.sqlite` says which rows of statements are one transfer, which payment
//! records it, and what the owner has decided. It is written before the documents are issued, and a transfer whose
//! document is in neither the log nor the outbox is open again. Each amount of a row is recorded, open or dismissed, and
//! the holds are derived from what is open.
//!
//! `docs/bank-statements.md` is the manual.

mod announcements;
mod awaited;
mod booking;
mod comparison;
mod context;
mod deductions;
mod defaults;
mod hold_payments;
mod holds;
mod identification;
mod index;
mod invoices;
mod lost_credits;
mod lost_links;
mod payments;
mod questions;
mod record;
mod register;
mod resolution;
mod returns;
mod rows;
mod statement;
mod store;
mod stored_credits;
mod typed;
mod unassigned;
mod verification;

pub(crate) use awaited::AwaitedInvoices;
pub(crate) use holds::is_transfer_hold;
pub(crate) use record::Transfer;
pub(crate) use register::Planner;
pub(crate) use resolution::{Resolution, resolve_transfer, review_trustline};
pub(crate) use statement::{BankReport, import_statement};
pub use store::TransferStoreError;
pub(crate) use store::{
    FILE_NAME as TRANSFERS_FILE_NAME, TransferStore, back_up_transfers, move_corrupt_transfers, restore_transfers,
};
pub(crate) use stored_credits::CreditReader;
pub use typed::{PaymentDecision, PaymentRequest};
pub(crate) use typed::{PaymentError, TypedPayment, plan_payments};
pub(crate) use unassigned::UnassignedCredits;
