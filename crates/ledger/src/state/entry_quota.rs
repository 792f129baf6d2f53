//! Bounds the entries that move no money, so that a neighbour cannot fill the disk with them.
//!
//! Each side has a token bucket for each [`QuotaKind`], which the booking dates refill. So both ends reach the same
//! result, and a catch-up is never limited. Each entry that moves money raises the capacities and the rates.

use serde::{Deserialize, Serialize};

use super::Rejection;
use crate::{
    Amount, Date, Document, DocumentBody, DocumentKind, Entry, EntryRules, Operation, Outcome, Party, Setting, Sides,
    encoding,
};

/// What a store needs for an entry beside its document.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum QuotaKind {
    /// Counts the changes of a profile or of terms.
    Settings,
    /// Counts reservations. Their unlocks and settlements are free.
    Reservations,
    /// Counts the bytes of statements, holds and all other documents.
    DocumentBytes,
}

impl QuotaKind {
    const ALL: [Self; 3] = [Self::Settings, Self::Reservations, Self::DocumentBytes];

    /// Returns the capacity and the daily refill of a log with `money_entry_count`.
    fn get_limits(self, money_entry_count: u64) -> [u64; 2] {
        let (limits, increment): (_, u64) = match self {
            Self::Settings => ([900, 900], 1),
            Self::Reservations => ([100_000, 5_000], 4),
            // The capacity takes a statement with the most rows and the longest numbers.
            Self::DocumentBytes => ([64 << 20, 1 << 20], 512),
        };
        limits.map(|limit| increment.saturating_mul(money_entry_count).saturating_add(limit))
    }

    fn get_description(self) -> &'static str {
        match self {
            Self::Settings => "changes of terms",
            Self::Reservations => "reservations",
            Self::DocumentBytes => "statements, holds and other documents that move no money",
        }
    }
}

/// The use of both sides' quotas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct EntryQuota {
    /// The booking date of the last entry.
    date: Date,
    /// The number of invoices, credit notes, payments and commits.
    money_entry_count: u64,
    /// By [`QuotaKind`]: what is used and not refilled yet.
    usage: Sides<[u64; 3]>,
}

impl EntryQuota {
    /// Returns the use after `entry` of `author`, unless that exceeds a quota.
    pub fn charge_entry(mut self, entry: &Entry, author: &Party) -> Result<Self, Rejection> {
        let date = entry.booked_at.get_date();
        let day_count = u64::from(date.0.abs_diff(std::mem::replace(&mut self.date, date).0));
        for (usage, kind) in self.usage.0.iter_mut().flat_map(|usage| usage.iter_mut().zip(QuotaKind::ALL)) {
            *usage = usage.saturating_sub(day_count.saturating_mul(kind.get_limits(self.money_entry_count)[1]));
        }
        let (kind, cost) = match &entry.operation {
            operation if moves_money(operation) => {
                return Ok(Self { money_entry_count: self.money_entry_count + 1, ..self });
            }
            _ if entry.rules < EntryRules::Version7 => return Ok(self),
            Operation::Reserve(_) => (QuotaKind::Reservations, 1),
            Operation::Document(document) if stops_trade(document, author) => return Ok(self),
            Operation::Document(document) if document.body == DocumentBody::Close => (QuotaKind::Settings, 1),
            Operation::Document(document) if !document.get_settings().is_empty() => (QuotaKind::Settings, 1),
            Operation::Document(document) => {
                (QuotaKind::DocumentBytes, encoding::encode(document).len() as u64 + ENTRY_OVERHEAD_BYTES)
            }
            // Each of the others needs an earlier entry or a new day, or has a limit of its own.
            _ => return Ok(self),
        };
        let usage = &mut self.usage[entry.get_author()][kind as usize];
        *usage += cost;
        if *usage > kind.get_limits(self.money_entry_count)[0] {
            let description = kind.get_description();
            return Err(Rejection::Invalid(format!("this firm's quota of {description} is used up for this UTC day")));
        }
        Ok(self)
    }
}

fn moves_money(operation: &Operation) -> bool {
    use DocumentKind::{CreditNote, Invoice, Payment};
    match operation {
        Operation::Document(document) => {
            matches!(document.get_kind(), Invoice | CreditNote | Payment) && document.get_amount().is_some()
        }
        Operation::Settle(settle) => settle.outcome != Outcome::Aborted,
        _ => false,
    }
}

/// Returns whether `document` only closes the side of `author`, sets its limits to zero or stops its set-offs. That is
/// always possible, and is bounded by the changes that undo it.
fn stops_trade(document: &Document, author: &Party) -> bool {
    use Setting::{AcceptedLimit, GrantedLimit, SetOffEnabled};
    let is_stop = |setting: &Setting| {
        matches!(setting, AcceptedLimit(Amount::ZERO) | GrantedLimit(Amount::ZERO) | SetOffEnabled(false))
    };
    let mut changes = document.get_settings();
    changes.retain(|setting| !author.has_setting(setting));
    (document.body == DocumentBody::Close && author.is_open) || (!changes.is_empty() && changes.iter().all(is_stop))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        ItemList, MAX_STATEMENT_ROWS, Origin, Reserve, Secret, Statement, StatementHeader, StatementRow, Terms,
    };

    fn build_operation(body: DocumentBody) -> Operation {
        Operation::Document(Document { number: "1".into(), body })
    }

    /// Returns how often the sequencer can append `operation` on `day`, up to `max_count`.
    fn count_accepted(quota: &mut EntryQuota, operation: Operation, day: i32, max_count: usize) -> usize {
        let terms = Terms { granted_limit: Amount(1), accepted_limit: Amount::ZERO, daily_approval_limit: None };
        let mut author = Party::default();
        (author.is_open, author.terms) = (true, terms);
        let booked_at = Date(day).get_start();
        let entry = Entry { booked_at, origin: Origin::Sequencer, rules: EntryRules::Version7, operation };
        (0..max_count).take_while(|_| quota.charge_entry(&entry, &author).map(|next| *quota = next).is_ok()).count()
    }

    #[test]
    fn each_kind_has_a_capacity_and_a_daily_rate_that_grow_with_trade() {
        let invoice = build_operation(DocumentBody::Invoice { amount: Amount(1), issue_date: None, due_date: None });
        let cases = [
            (build_operation(DocumentBody::Amend(vec![Setting::AcceptedLimit(Amount::ZERO)])), [900, 900, 100]),
            (Operation::Reserve(Reserve::new(Secret([0; 32]).get_lift_id(), Amount(1), 0, 3)), [100_000, 5_000, 400]),
            (build_operation(DocumentBody::Finalize), [512_281, 8_004, 391]),
        ];
        let mut quotas = [EntryQuota::default(); 3];
        for ((operation, expected_counts), quota) in cases.into_iter().zip(&mut quotas) {
            let counts = [(0, 0), (1, 0), (1, 100)].map(|(day, invoice_count)| {
                assert_eq!(count_accepted(quota, invoice.clone(), day, invoice_count), invoice_count);
                count_accepted(quota, operation.clone(), day, usize::MAX)
            });
            assert_eq!(counts, expected_counts, "{operation:?}");
        }
        let stops = [Setting::GrantedLimit(Amount::ZERO), Setting::SetOffEnabled(false)];
        for body in [DocumentBody::Close, DocumentBody::Amend(stops.into())] {
            assert_eq!(count_accepted(&mut quotas[0], build_operation(body), 1, 1), 1);
        }
    }

    #[test]
    fn largest_statement_fits_a_log_without_invoices() {
        let (list, posted_through, credit) = (ItemList::Payables, Date(0), Amount::ZERO);
        let header = StatementHeader { list, posted_through, set_offs_through: 0, credit, next_payment_run: None };
        let build_row = |index| StatementRow { invoice: format!("{index:0200}"), open: Amount(1_000_000) };
        let parts = Statement::build_documents("S", header, (0..MAX_STATEMENT_ROWS).map(build_row).collect()).unwrap();
        let quota = &mut EntryQuota::default();
        assert!(parts.into_iter().all(|part| count_accepted(quota, Operation::Document(part), 0, 1) == 1));
    }
}
