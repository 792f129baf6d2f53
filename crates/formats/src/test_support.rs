//! Builders that the tests of several crates share. Amounts are whole units.

#![allow(missing_docs)]

use serde::de::DeserializeOwned;
use sinbrook_protocol::identity::{Authenticator, Secret};
use sinbrook_protocol::ledger::*;
use sinbrook_protocol::{Amount, Date};

/// 2027-01-01.
pub const FIRST_DATE: i32 = 20_819;

pub fn parse_query<T: DeserializeOwned>(query: &str) -> T {
    serde_urlencoded::from_str(query).unwrap()
}

pub fn build_terms(approval_units: Option<i64>) -> Terms {
    let daily_approval_limit = approval_units.map(|units| Amount(units * 100));
    Terms { granted_limit: Amount::MAX, accepted_limit: Amount::MAX, daily_approval_limit }
}

pub fn build_invoice(units: i64, due_day: i32) -> DocumentBody {
    DocumentBody::Invoice { amount: Amount(units * 100), issue_date: None, due_date: Some(Date(FIRST_DATE + due_day)) }
}

pub fn build_credit_note(units: i64, invoice: Option<&str>) -> DocumentBody {
    DocumentBody::CreditNote { amount: Amount(units * 100), invoice: invoice.map(Into::into), issue_date: None }
}

pub fn build_payment(units: i64, invoices: &[&str], announcement: Option<&str>) -> DocumentBody {
    let (invoices, announcement) =
        (invoices.iter().map(|&number| number.into()).collect(), announcement.map(Into::into));
    DocumentBody::Payment { amount: Amount(units * 100), invoices, announcement }
}

pub fn build_hold(units: i64, reason: HoldReason, invoices: &[&str]) -> DocumentBody {
    let invoices = invoices.iter().map(|&number| number.into()).collect();
    DocumentBody::Hold { amount: Amount(units * 100), reason, invoices }
}

pub fn build_reserve(lift_index: u8, units: i64) -> Operation {
    Operation::Reserve(Reserve::new(Secret([lift_index; 32]).get_lift_id(), Amount(units * 100), 0, 3))
}

pub fn build_settle(lift_index: u8, is_committed: bool) -> Operation {
    let secret = Secret([lift_index; 32]);
    let outcome = if is_committed { Outcome::Committed(secret) } else { Outcome::Aborted };
    let (follower_verdict, consent) = (Verdict::Abort, Authenticator([0; 16]));
    Operation::Settle(Settle { lift_id: secret.get_lift_id(), outcome, follower_verdict, consent })
}
