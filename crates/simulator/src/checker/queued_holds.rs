//! Checks that no set-off passes a hold from the time at which it is answered as queued.

use std::time::Duration;

use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::{DocumentKey, Entry, Operation, Origin, Outcome};

use super::log::Replay;
use super::{LogEnd, Promise, Violation};

/// How long after its proposal a `SetOff` may be appended.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(12);

/// A hold that a client submitted, and that was answered as queued.
#[derive(Clone, Debug)]
pub struct QueuedHold {
    /// Its identity.
    pub key: DocumentKey,
    /// The booking time after which no set-off may start.
    pub effective_at: Time,
    /// The time of its refusal, if it was refused later.
    pub refused_at: Option<Time>,
    /// The nonces of the proposals that its issuer had sent already.
    pub earlier_nonces: Vec<u64>,
}

/// Returns a violation for each set-off, cut-off and committed lift that starts while one of
/// `holds` is queued. `entries` is the whole log of `end`.
pub fn check_queued_holds(end: LogEnd<'_>, entries: &[Entry], holds: &[QueuedHold]) -> Vec<Violation> {
    let is_committed = |lift_id| {
        entries.iter().any(|entry| {
            matches!(entry.operation, Operation::Settle(settle) if settle.lift_id == lift_id && settle.outcome != Outcome::Aborted)
        })
    };
    let (mut replay, mut unsaved_holds, mut violations) = (Replay::new(end), Vec::from_iter(holds), Vec::new());
    for (sequence, entry) in (1..).zip(entries) {
        let has_set_off = replay.apply_entry(entry);
        if let Operation::Document(document) = &entry.operation {
            unsaved_holds.retain(|hold| hold.key != document.get_key(entry.get_author()));
        }
        let has_set_off = match entry.operation {
            Operation::Reserve(reserve) => is_committed(reserve.lift_id),
            Operation::SetOff { .. } => true,
            _ => has_set_off,
        };
        let nonce = if let Origin::Follower { nonce, .. } = entry.origin { nonce } else { 0 };
        // A reservation's amount is fixed by its proposal, but a `SetOff` does all that is due when it is appended.
        let is_concurrent = |hold: &QueuedHold| {
            hold.earlier_nonces.contains(&nonce)
                && (matches!(entry.operation, Operation::Reserve(_))
                    || entry.booked_at - hold.effective_at <= MAX_TRANSIT_TIME)
        };
        let passed_holds = unsaved_holds.iter().filter(|hold| {
            hold.effective_at < entry.booked_at
                && hold.refused_at.is_none_or(|time| entry.booked_at < time)
                && has_set_off
                && !is_concurrent(hold)
        });
        violations.extend(passed_holds.map(|hold| {
            let (firm, peer, number) = (end.firm, end.peer, &hold.key.number);
            let message = format!("entry {sequence} of firm {firm} with firm {peer} passes the queued hold {number:?}");
            Violation::new(Promise::P1, message)
        }));
    }
    violations
}
