//! Why the debt of a trustline has not been set off in a loop, and when that can happen.

use sinbrook_client::api::{ClearingState, TrustlineClearing};
use sinbrook_formats::calendar::{read_wall_clock, to_timestamp};
use sinbrook_protocol::discovery::ClearingState as DiscoveryState;
use sinbrook_protocol::ledger::{Cause, Side};
use sinbrook_protocol::node::PeerClearing;
use sinbrook_protocol::{Amount, LinkId, Node, Time};

use crate::Service;

pub(crate) fn describe_clearing(service: &Service, node: &Node, link: LinkId) -> TrustlineClearing {
    let schedule = *service.clearing.borrow();
    let is_written_off = service.local_settings.get().write_offs.contains_key(&node.get_trustline(link).id);
    let (state, until) = match find_state(node, link, service.engine.read_time()) {
        _ if is_written_off => (ClearingState::WrittenOff, None),
        (state, _) if state >= ClearingState::ClearingOff && schedule.is_enabled && !schedule.is_active() => {
            (ClearingState::OutsideHours, None)
        }
        found => found,
    };
    TrustlineClearing {
        state,
        message: state.get_message().into(),
        until: until.and_then(|time| to_timestamp(time).round(jiff::Unit::Second).ok()),
        amount: if state >= ClearingState::WaitingForLink { sum_liftable_debt(node, link) } else { Amount::ZERO },
    }
}

fn sum_liftable_debt(node: &Node, link: LinkId) -> Amount {
    Side::ALL.into_iter().map(|debtor| node.get_trustline(link).record.state.get_liftable_amount(debtor)).sum()
}

/// Returns the state of `link` apart from write-offs and clearing hours, with the wall-clock time at which it can end, if
/// that is known. `now` is the clock of `node`.
pub fn find_state(node: &Node, link: LinkId, now: Time) -> (ClearingState, Option<Time>) {
    let view = node.get_trustline(link);
    let ledger = &view.record.state;
    // At a balance of zero, both firms may still have invoices that are held or not due.
    let rank_debtor = |side| (ledger.get_debt(side), ledger.get_held_amount(side), ledger.get_immature_amount(side));
    let debtor = std::cmp::max_by_key(view.side, view.side.get_opposite(), |side| rank_debtor(*side));
    let to_wall_time = |time: Time| read_wall_clock() + (time - now);
    let state = match node.get_peer_clearing(link) {
        _ if view.is_blocked => ClearingState::KeyBlocked,
        _ if !ledger.get_set_off_terms().is_enabled => ClearingState::SetOffDisabled,
        _ if node.find_other_currency(link).is_some() => ClearingState::OtherCurrency,
        _ if !node.is_clearing_enabled() => ClearingState::ClearingOff,
        None => ClearingState::PeerOffline,
        Some(PeerClearing::OtherVersion) => ClearingState::OtherVersion,
        Some(PeerClearing::Off) => ClearingState::PeerPaused,
        _ if node.has_delayed_hold(link) => ClearingState::HoldQueued,
        _ if node.is_set_off_paused(link) => ClearingState::NotDue,
        _ if !ledger.reservations.is_empty() => ClearingState::InProgress,
        _ if rank_debtor(debtor) == Default::default() => ClearingState::NoDebt,
        _ if ledger.get_debt(debtor).max(Amount(1)) <= ledger.get_held_amount(debtor) => ClearingState::Held,
        _ if sum_liftable_debt(node, link) == Amount::ZERO => {
            let causes = ledger.explain_debt(debtor, read_wall_clock()).causes;
            let is_due_later =
                |(cause, _): &(Cause, _)| matches!(cause, Cause::Held | Cause::Immature | Cause::AwaitsSetOff);
            let is_limited = !causes.iter().all(is_due_later) && ledger.get_immature_amount(debtor) == Amount::ZERO;
            // An announcement can hold more than the invoices that it names, once the books have settled those.
            return if matches!(causes[..], [(Cause::Held, _)]) {
                (ClearingState::Held, None)
            } else if is_limited {
                (ClearingState::NotClearable, None)
            } else {
                (ClearingState::NotDue, ledger.get_next_maturity())
            };
        }
        _ => match node.get_discovery().get_clearing_state(now, link) {
            DiscoveryState::Deferred { batch_time } => {
                return (ClearingState::NextBatch, Some(to_wall_time(batch_time)));
            }
            DiscoveryState::WaitingForLink => ClearingState::WaitingForLink,
            DiscoveryState::Planning => ClearingState::InProgress,
            DiscoveryState::NoCycle { batch_time } => return (ClearingState::NoCycle, batch_time.map(to_wall_time)),
        },
    };
    (state, None)
}
