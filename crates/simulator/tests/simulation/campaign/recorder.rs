//! Watches every frame: it must survive the wire format, and it dates the lift entries on the true clock.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock, Mutex};

use sinbrook_protocol::Time;
use sinbrook_protocol::ledger::{Operation, Outcome};
use sinbrook_protocol::wire::{self, Frame, LedgerMessage, Message};
use sinbrook_simulator::checker::{LiftKey, LogSummary};
use sinbrook_simulator::simulator::{Direction, START_TIME, Simulation};

/// A lift, the lower and the higher firm of one of its edges, and the kind of the entry.
type EntryKey = (LiftKey, u32, u32, Step);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Step {
    Reserve,
    Unlock,
    /// With whether it commits. Both ends can lose an entry, and settle the edge again.
    Settle(bool),
}

pub struct Recorder {
    /// When each entry first left a firm (false) and first arrived at one (true).
    first_times: Arc<Mutex<HashMap<(EntryKey, bool), Time>>>,
}

pub fn is_tracing() -> bool {
    static IS_TRACING: LazyLock<bool> = LazyLock::new(|| super::read_variable("TRACE", 0) != 0);
    *IS_TRACING
}

pub fn trace_frame(time: Time, sender: u32, receiver: u32, frame: &Frame) {
    if is_tracing() {
        println!("{:.6} {sender} -> {receiver} {:?}", (time - START_TIME).as_secs_f64(), frame.messages);
    }
}

impl Recorder {
    pub fn install(simulation: &mut Simulation) -> Self {
        let first_times = Arc::new(Mutex::new(HashMap::new()));
        for firm in 0..simulation.get_firm_count() {
            let first_times = Arc::clone(&first_times);
            let intercept = move |time: Time, direction, peer: u32, frame: &mut Frame| {
                let is_arrival = direction == Direction::Incoming;
                if is_arrival {
                    trace_frame(time, peer, firm, frame);
                    assert_eq!(wire::decode::<Frame>(&wire::encode(frame)).as_ref(), Ok(&*frame));
                }
                for (lift, step) in frame.messages.iter().flat_map(list_lift_entries) {
                    let key = (lift, firm.min(peer), firm.max(peer), step);
                    first_times.lock().unwrap().entry((key, is_arrival)).or_insert(time);
                }
            };
            simulation.set_interceptor(firm, Some(Box::new(intercept)));
        }
        Self { first_times }
    }

    /// Replaces booking times, which come from skewed clocks, by the times at which the entries reached the follower.
    /// An entry that reached only a duplicate instance has the time at which it was sent.
    pub fn set_true_times(&self, summaries: &mut [LogSummary]) {
        let first_times = self.first_times.lock().unwrap();
        for LogSummary { firm, peer, lift_edges, .. } in summaries {
            let (low, high) = (*firm.min(peer), *firm.max(peer));
            for edge in lift_edges {
                let lift = edge.lift;
                let find_time = |step| {
                    [true, false]
                        .into_iter()
                        .find_map(|is_arrival| first_times.get(&((lift, low, high, step), is_arrival)).copied())
                };
                edge.reserved_at = find_time(Step::Reserve).unwrap();
                edge.unlocked_at = edge.unlocked_at.and_then(|_| find_time(Step::Unlock));
                if let Some(settlement) = &mut edge.settlement {
                    settlement.settled_at = find_time(Step::Settle(settlement.is_committed)).unwrap();
                }
            }
        }
    }
}

fn list_lift_entries(message: &Message) -> impl Iterator<Item = (LiftKey, Step)> {
    let entries =
        if let Message::Ledger(LedgerMessage::Entries { entries, .. }) = message { entries.as_slice() } else { &[] };
    entries.iter().filter_map(|entry| match entry.operation {
        Operation::Reserve(reserve) => Some((reserve.lift_id.into(), Step::Reserve)),
        Operation::Unlock(lift_id) => Some((lift_id.into(), Step::Unlock)),
        Operation::Settle(settle) => Some((settle.lift_id.into(), Step::Settle(settle.outcome != Outcome::Aborted))),
        _ => None,
    })
}
