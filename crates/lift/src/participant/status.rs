//! What a node's owner sees of the open reservations.

use std::time::Duration;

use sinbrook_ledger::{Amount, LiftId, LinkId, Time};

use super::Participant;
use crate::lift::Lift;
use crate::record::EdgeStage;
use crate::{AwaitedEdge, Direction};

/// The owner is warned this long before a deadline. It is more than a weekend, so the warning falls on a working day.
const WARNING_PERIOD: Duration = Duration::from_hours(4 * 24);

/// One open reservation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReservationStatus {
    /// The lift.
    pub lift_id: LiftId,
    /// The trustline.
    pub link: LinkId,
    /// Which of this node's two edges it is.
    pub direction: Direction,
    /// The reserved amount.
    pub amount: Amount,
    /// The time that counts toward the deadline.
    pub age: Duration,
    /// The neighbour from which this node expects a verdict. That neighbour may itself be waiting for its next one.
    pub awaited_link: LinkId,
    /// The time until this node aborts the lift. It is `None` once the node has a verdict.
    pub time_to_deadline: Option<Duration>,
    /// The node should stay connected, because it can lose the amount if it is away at the loop's deadlines.
    pub is_deadline_near: bool,
}

impl Participant {
    /// Returns the open reservations of all lifts, oldest first.
    pub fn list_reservations(&self, now: Time) -> Vec<ReservationStatus> {
        let mut reservations = Vec::new();
        for (lift_id, lift) in self.table.iter_active() {
            let age = match lift.age_updated_at {
                // No timer updates such an age, so a long step is no absence.
                Some(updated_at) if !lift.depends_on_age() => lift.record.age.elapsed + (now - updated_at),
                updated_at => self.clock.advance_age(now, lift.record.age, updated_at).elapsed,
            };
            let remaining_time = lift.record.schedule.get_deadline().saturating_sub(age);
            for direction in Direction::ALL {
                let Some(link) = lift.record.get_reserved_link(direction) else { continue };
                reservations.push(ReservationStatus {
                    lift_id,
                    link,
                    direction,
                    amount: lift.record.amount,
                    age,
                    awaited_link: self.find_awaited_link(lift).unwrap_or(link),
                    time_to_deadline: lift.record.verdict.is_none().then_some(remaining_time),
                    is_deadline_near: remaining_time <= WARNING_PERIOD && lift.can_lose_amount(),
                });
            }
        }
        reservations.sort_by_key(|status| std::cmp::Reverse(status.age));
        reservations
    }

    /// See [`LiftRecord::find_awaited_edge`](crate::LiftRecord::find_awaited_edge).
    pub fn find_awaited_edge(&self, lift_id: LiftId) -> Option<AwaitedEdge> {
        self.table.get_active(lift_id)?.record.find_awaited_edge()
    }

    /// Returns when this run has reserved `lift_id`, and when it has reached the verdict.
    pub fn find_decision_times(&self, lift_id: LiftId) -> Option<(Time, Time)> {
        self.table.get_active(lift_id).and_then(|lift| lift.reserved_at.zip(lift.decided_at))
    }

    /// Returns whether the neighbour on `link` has signalled that it commits `lift_id`.
    pub fn has_peer_committed(&self, link: LinkId, lift_id: LiftId) -> bool {
        let find_commit = |lift: &Lift| lift.get_peer_commit(lift.record.find_direction(link, EdgeStage::Reserved)?);
        self.table.get_active(lift_id).and_then(find_commit).is_some()
    }

    /// Returns the link that an undecided lift waits for: one that is not synced, or else the downstream one.
    fn find_awaited_link(&self, lift: &Lift) -> Option<LinkId> {
        let edges = Direction::ALL.into_iter().rev().filter_map(|direction| lift.record.get_edge(direction));
        let links = edges.filter(|edge| edge.is_open()).map(|edge| edge.link);
        links.min_by_key(|link| self.neighbours[link.get_index()].is_synced).filter(|_| lift.record.verdict.is_none())
    }
}
