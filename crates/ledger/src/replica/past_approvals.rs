//! The follower's bound on the daily approval limits of past days.
//!
//! The log counts approvals by booking date, so a sequencer could date each invoice on another past day. A slow clock
//! also gives past dates, but at most two of them in 24 hours. The follower therefore counts by its own clock.
//!
//! The history that returns to an old disk looks the same. So the entries that the follower has
//! [signed before](super::signed_log) are exempt. If the sequencer cannot prove them, the owner decides.

use std::time::Duration;

use super::{Clocks, Violation};
use crate::{Amount, Applied, Date, Entry, InvoiceFields, Operation, Origin, Side, Time, TrustlineState};

/// An invoice that is booked this far behind the follower's clock counts, and a count lasts this long.
const PERIOD: Duration = Duration::from_hours(24);
/// The share of one daily approval limit.
const FULL_SHARE: i64 = 1 << 60;
/// The number of booking dates that one [`PERIOD`] overlaps.
const MAX_DAY_COUNT: i64 = 2;

/// The sequencer's backdated invoices that were approved automatically since `started_at`.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PastApprovals {
    started_at: Time,
    /// The last booking date, the sum of its invoices, and the limit that approved the last of them.
    date: Date,
    amount: Amount,
    limit: Amount,
    /// The sum of [`Self::get_share`] over the earlier dates.
    earlier_share: i64,
}

impl PastApprovals {
    /// Returns the part of its limit that the last date has used. It is at most [`FULL_SHARE`], however the limit has changed.
    fn get_share(&self) -> i64 {
        (i128::from(self.amount.0) * i128::from(FULL_SHARE) / i128::from(self.limit.max(self.amount).0.max(1))) as i64
    }

    /// Counts `entry`, which has just been `applied` to `state`.
    pub fn count_entry(
        &mut self,
        entry: &Entry,
        applied: Applied,
        state: &TrustlineState,
        clocks: Clocks,
    ) -> Result<(), Violation> {
        let (Origin::Sequencer, Operation::Document(document)) = (entry.origin, &entry.operation) else {
            return Ok(());
        };
        let Some(InvoiceFields { amount, .. }) = document.get_invoice() else { return Ok(()) };
        if applied.is_held || clocks.wall_time - entry.booked_at <= PERIOD {
            return Ok(());
        }
        if !(self.started_at..self.started_at + PERIOD).contains(&clocks.wall_time) {
            *self = Self { started_at: clocks.wall_time, ..Self::default() };
        }
        if std::mem::replace(&mut self.date, entry.booked_at.get_date()) != self.date {
            (self.earlier_share, self.amount) = (self.earlier_share + self.get_share(), Amount::ZERO);
        }
        (self.amount, self.limit) = (self.amount + amount, state.parties[Side::Follower].terms.get_approval_limit());
        if self.earlier_share + self.get_share() > MAX_DAY_COUNT * FULL_SHARE {
            return Err(Violation(format!(
                "invoices up to {:?} are dated on past days, and use more than {MAX_DAY_COUNT} daily approval limits at \
                 once. Their debtor can block the issuer",
                document.number
            )));
        }
        Ok(())
    }
}
