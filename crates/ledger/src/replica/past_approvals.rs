//! The follower's bound on the daily approval limits of past days.
//!
//! The log counts approvals by booking date, so a sequencer could date each invoice on another past day. A slow clock
//! also gives past dates, but at most two of them in 24 hours. The follower therefore counts by its own clock.
//!
//! The first catch-up of a run is exempt, because the history that returns to an old disk looks the same.

use std::time::Duration;

use super::{Clocks, Violation};
use crate::{Applied, DocumentBody, Entry, Operation, Origin, Side, Time, TrustlineState};

/// An invoice that is booked this far behind the follower's clock counts, and a count lasts this long.
const PERIOD: Duration = Duration::from_hours(24);
/// The unit of [`PastApprovals::share`]: one daily approval limit.
const FULL_SHARE: i128 = 1 << 60;
/// The number of booking dates that one [`PERIOD`] overlaps.
const MAX_DAY_COUNT: i128 = 2;

/// The sequencer's backdated invoices that were approved automatically since `started_at`.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct PastApprovals {
    started_at: Time,
    /// The sum of each amount divided by the limit that approved it.
    share: i64,
}

impl PastApprovals {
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
        let DocumentBody::Invoice { amount, .. } = document.body else { return Ok(()) };
        if applied.is_held || clocks.wall_time - entry.booked_at <= PERIOD {
            return Ok(());
        }
        if !(self.started_at..self.started_at + PERIOD).contains(&clocks.wall_time) {
            *self = Self { started_at: clocks.wall_time, share: 0 };
        }
        let limit = state.parties[Side::Follower].terms.get_approval_limit();
        let share = i128::from(self.share) + i128::from(amount.0) * FULL_SHARE / i128::from(limit.0.max(1));
        if share > MAX_DAY_COUNT * FULL_SHARE {
            return Err(Violation(format!(
                "invoices up to {:?} are dated on past days, and use more than {MAX_DAY_COUNT} daily approval limits at \
                 once. Their debtor can block the issuer, or restart its own node to accept them",
                document.number
            )));
        }
        self.share = share as i64;
        Ok(())
    }
}
