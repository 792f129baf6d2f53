//! What each firm is owed before the two firms' open invoices are netted.

use crate::items::RowReader;
use crate::{Amount, Position, Queue, Row, Side, TrustlineState};

/// The number of rows that are summed at a time.
const READ_BATCH_SIZE: usize = 1024;

impl TrustlineState {
    /// Returns the sum of the open invoices of `creditor` and of the unapplied credits that it has received, without
    /// [`TrustlineState::sum_mutual_claims`].
    pub fn get_claims(&self, creditor: Side) -> Amount {
        self.get_excluded_claims(creditor) + self.get_net_free_claims(creditor).max(Amount::ZERO)
    }

    /// Returns `false` if [`TrustlineState::sum_mutual_claims`] is known to be zero. It reads nothing.
    pub fn may_have_mutual_claims(&self) -> bool {
        let is_deferred = self.get_next_maturity().is_some_and(|time| time <= self.booked_at);
        (!self.get_set_off_terms().is_enabled || is_deferred || self.needs_reserved_claims())
            && Side::ALL.into_iter().all(|side| self.items.changes.may_have_rows(Queue::Free(side)))
    }

    /// Returns the amount of each firm's claims that a bilateral set-off would pay if none were disabled or deferred.
    pub fn sum_mutual_claims(&self, read_stored: RowReader<'_>) -> Amount {
        let is_follower_smaller = self.get_net_free_claims(Side::Sequencer) > Amount::ZERO;
        let queue = Queue::Free(if is_follower_smaller { Side::Follower } else { Side::Sequencer });
        let (mut total, mut from) = (Amount::ZERO, Position::MIN);
        loop {
            let rows = self.items.changes.read_rows(queue, from, READ_BATCH_SIZE, read_stored);
            let Some(&(last, _)) = rows.last() else { return total };
            for (_, row) in rows {
                if let Row::Item(item) = row {
                    total = Amount((total.0 + item.get_free_amount().0).min(i64::MAX / 4));
                }
            }
            from = Position { sequence: last.sequence + 1, ..last };
        }
    }

    /// Returns whether a bilateral set-off of all free claims would leave a creditor less than its lifts have reserved.
    pub(super) fn needs_reserved_claims(&self) -> bool {
        Side::ALL.into_iter().any(|creditor| {
            let reserved_amount = self.get_reserved_amount(creditor.get_opposite());
            reserved_amount > self.get_net_free_claims(creditor).max(Amount::ZERO)
        })
    }

    /// Returns the claims of `creditor` that are held or immature.
    fn get_excluded_claims(&self, creditor: Side) -> Amount {
        self.items.held[creditor].get_amount() + self.items.immature[creditor].get_amount()
    }

    /// Returns the free claims of `creditor` less those of the other firm. All claims add up to the balance.
    fn get_net_free_claims(&self, creditor: Side) -> Amount {
        let debtor = creditor.get_opposite();
        self.get_debt(debtor) - self.get_excluded_claims(creditor) + self.get_excluded_claims(debtor)
    }
}
