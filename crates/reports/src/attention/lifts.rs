//! The items about lifts that are unfinished or split.

use std::time::Duration;

use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::ledger::Outcome;
use sinbrook_protocol::lift::{ReservationStatus, Split, SplitEdge};
use sinbrook_protocol::{Amount, Time};

use super::{AttentionItem, AttentionKind, Collector};
use crate::awaited::PendingSetOff;
use crate::{LinkStatus, Trustline};

/// An older reservation waits for a firm that is away, or is on a loop of hundreds of hops.
const OLD_RESERVATION_AGE: Duration = Duration::from_secs(30);

impl Collector<'_> {
    pub(super) fn add_split(&mut self, trustlines: &[Trustline], split: &Split, index: i64) {
        let find_edge = |edge: Option<SplitEdge>| Some((edge?, trustlines.get(edge?.link.get_index())?));
        let edges = [("receivable from", find_edge(split.downstream)), ("payable to", find_edge(split.upstream))];
        let Some((_, trustline)) = edges.iter().find_map(|(_, edge)| *edge) else { return };
        let mut message = format!("Set-off {} of {} changed only one of your debts.", split.lift_id, split.amount);
        for (debt, (edge, trustline)) in edges.into_iter().filter_map(|(debt, edge)| Some((debt, edge?))) {
            let outcome = if edge.outcome == Outcome::Aborted { "was not cancelled" } else { "was cancelled" };
            let (name, SplitEdge { reserve_sequence, settle_sequence, .. }) = (trustline.get_peer_label(), edge);
            message += &format!(" The {debt} {name} {outcome} (entries {reserve_sequence} and {settle_sequence}).");
        }
        let item = AttentionItem::new(AttentionKind::SplitLift, trustline, Some(split.amount), message);
        self.add_item(-index, item.with_since(split.detected_at));
    }

    /// Adds one item for the reservations of `trustline` whose deadline is near, one for its other unlocked ones, and one
    /// for its other old ones.
    pub(super) fn add_reservations(
        &mut self,
        trustlines: &[Trustline],
        trustline: &Trustline,
        status: &LinkStatus,
        now: Time,
    ) {
        use AttentionKind::{DeadlineNear, LateCommit, OldReservation};
        let get_kind =
            |reservation: &ReservationStatus| match trustline.record.state.find_reservation(reservation.lift_id) {
                _ if reservation.is_deadline_near => DeadlineNear,
                Some(open) if open.is_unlocked => LateCommit,
                _ => OldReservation,
            };
        for kind in [DeadlineNear, LateCommit, OldReservation] {
            let reservations = (status.reservations.iter())
                .filter(|reservation| get_kind(reservation) == kind && reservation.age > OLD_RESERVATION_AGE);
            let Some(oldest) = reservations.clone().next() else { continue };
            let amount: Amount = reservations.map(|reservation| reservation.amount).sum();
            let awaited = trustlines.get(oldest.awaited_link.get_index()).unwrap_or(trustline).get_peer_label();
            let state = match kind {
                LateCommit => {
                    "is free again after a cancelled set-off, which can still complete and change the balance"
                }
                _ => "is reserved for a set-off that has not finished",
            };
            let mut message = format!(
                "{amount} on the trustline with {} {state}. It waits for {awaited}.",
                trustline.get_peer_label()
            );
            if kind == DeadlineNear {
                let deadline =
                    oldest.time_to_deadline.map(|duration| to_timestamp(now + duration).strftime("%F %R UTC"));
                message += " Keep this node running and connected, or you can lose the amount, and ask that firm to start its node.";
                message.extend(deadline.map(|deadline| format!(" The deadline is {deadline}.")));
            }
            let reservation = trustline.record.state.find_reservation(oldest.lift_id);
            let item = AttentionItem::new(kind, trustline, Some(amount), message);
            self.add_item(
                trustline.link.0.into(),
                item.with_since(reservation.map_or(now - oldest.age, |found| found.booked_at)),
            );
        }
    }
}

pub(super) fn describe_overdue_set_off(trustline: &Trustline, set_off: &PendingSetOff) -> AttentionItem {
    let (lift_id, amount, name) = (set_off.lift_id, set_off.edge.amount, trustline.get_peer_label());
    let message = format!(
        "Set-off {lift_id} of {amount} is settled on one trustline, and still awaits {name} after its deadline. Your \
         totals and your journal count both halves. It ends when that firm's node is connected."
    );
    AttentionItem::new(AttentionKind::SplitLift, trustline, Some(amount), message).with_since(set_off.deadline)
}
