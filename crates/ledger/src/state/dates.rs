//! Returns a log to the true date after both ends' clocks were ahead.
//!
//! Clocks that were ahead and are corrected look like clocks that were right and have fallen behind. So only the two owners
//! together can lower the booking time, each with a [`DocumentBody::ConfirmDate`].

use super::{Rejection, TrustlineState};
use crate::{Document, DocumentBody, DocumentKey, DocumentKind, DocumentRecord, Entry, History, Operation, Side, Time};

/// The most confirmations of one side in a log. Each use reads all of them.
const MAX_CONFIRMATION_COUNT: usize = 100;

/// The confirmations of the date that one side has in a log, oldest first.
pub struct DateConfirmations(Vec<DocumentRecord>);

fn format_number(index: usize) -> String {
    format!("date confirmation {}", index + 1)
}

impl DateConfirmations {
    /// Reads those of `issuer` with `find_document`.
    pub fn read(issuer: Side, mut find_document: impl FnMut(&DocumentKey) -> Option<DocumentRecord>) -> Self {
        let build_key = |index| DocumentKey { issuer, kind: DocumentKind::Account, number: format_number(index) };
        Self((0..MAX_CONFIRMATION_COUNT).map_while(|index| find_document(&build_key(index))).collect())
    }

    /// Returns the next confirmation, for a log at `wrong_time` and a clock at `time`, unless the log has it.
    pub fn build_next(&self, wrong_time: Time, time: Time) -> Option<Document> {
        let (number, body) = (format_number(self.0.len()), DocumentBody::ConfirmDate { wrong_time, time });
        self.find_unanswered(wrong_time).is_none().then_some(Document { number, body })
    }

    /// Returns the sequence numbers of those that have lowered the booking time.
    pub fn list_resets(&self) -> impl Iterator<Item = u64> {
        let is_reset = |record: &&DocumentRecord| matches!(record.document.body, DocumentBody::ConfirmDate { wrong_time, .. } if record.booked_at < wrong_time);
        self.0.iter().filter(is_reset).map(|record| record.sequence)
    }

    /// Returns the sequence number and the `time` of the last one, if it is for `booked_at` and has not lowered that.
    fn find_unanswered(&self, booked_at: Time) -> Option<(u64, Time)> {
        let record = self.0.last().filter(|record| record.booked_at == booked_at)?;
        let DocumentBody::ConfirmDate { wrong_time, time } = record.document.body else { return None };
        (wrong_time == booked_at).then_some((record.sequence, time))
    }
}

impl TrustlineState {
    /// Returns the earliest booking time that the next entry may have, if `author` proposes `operation`.
    pub fn get_min_booking_time(&self, author: Side, operation: &Operation, history: &mut dyn History) -> Time {
        let Operation::Document(Document { body: DocumentBody::ConfirmDate { wrong_time, time }, .. }) = *operation
        else {
            return self.booked_at;
        };
        let [own, other] =
            [author, author.get_opposite()].map(|side| DateConfirmations::read(side, |key| history.find_document(key)));
        // A confirmation that an earlier one of `author` has answered must not serve again.
        let is_new = |(sequence, _): &(u64, Time)| own.0.last().is_none_or(|last| last.sequence < *sequence);
        let answered = other.find_unanswered(wrong_time).filter(is_new).filter(|_| wrong_time == self.booked_at);
        answered.map_or(self.booked_at, |(_, other_time)| other_time.max(time).min(self.booked_at))
    }

    /// Applies the confirmation of `entry`, which has `number` and `wrong_time`. If it lowers the booking time, the provisional amounts
    /// are due, and the invoices are evaluated again.
    pub(super) fn apply_date_confirmation(
        &mut self,
        entry: &Entry,
        (number, wrong_time): (&str, Time),
        history: &mut dyn History,
    ) -> Result<(), Rejection> {
        let count = DateConfirmations::read(entry.get_author(), |key| history.find_document(key)).0.len();
        if count == MAX_CONFIRMATION_COUNT || number != format_number(count) {
            let limit = MAX_CONFIRMATION_COUNT;
            return Err(Rejection::Invalid(format!(
                "a side's confirmations of the date are numbered from 1 to {limit}"
            )));
        } else if wrong_time > self.booked_at {
            return Err(Rejection::Invalid("the log no longer has the wrong date".into()));
        } else if entry.booked_at >= self.booked_at {
            return Ok(());
        } else if !self.reservations.is_empty() {
            return Err(Rejection::Blocked);
        }
        let (today, terms) = (entry.booked_at.get_date(), self.get_set_off_terms());
        self.provisional.0.iter_mut().for_each(|provisional| provisional.make_due(entry.booked_at));
        self.items.last_credit_dates.0.iter_mut().for_each(|date| *date = (*date).min(Some(today)));
        let mut allocator = self.get_allocator(entry, history);
        allocator.change_terms(terms);
        for creditor in Side::ALL {
            if allocator.items.find_account(creditor).is_some() {
                allocator.review_account(creditor);
            }
        }
        Ok(())
    }
}
