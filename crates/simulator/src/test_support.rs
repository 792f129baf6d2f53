//! Builders that the tests of the simulator and of the test networks share.

use sinbrook_protocol::ledger::{Entry, Side};
use sinbrook_protocol::{Amount, Time, TrustlineId};

use crate::checker::{LiftEdge, LiftKey, LogEnd, LogSummary, Settlement, summarize_log};

/// Returns the time `seconds` after the epoch.
pub fn get_time(seconds: i64) -> Time {
    Time(seconds * 1_000_000)
}

/// Returns the log of firm 0 with firm 1, whose reservation has a timeout of 31 s and is open for the first 100 s.
pub fn build_late_reservation() -> LogSummary {
    let end = LogEnd {
        trustline: TrustlineId([0; 16]),
        firm: 0,
        peer: 1,
        side: Side::Sequencer,
        records: &[],
        shown_heads: &[],
    };
    let edge = LiftEdge {
        is_restore: false,
        unlocked_at: None,
        lift: LiftKey(1),
        amount: Amount(1),
        position: 0,
        hop_count: 5,
        reserved_at: get_time(0),
        settlement: Some(Settlement { is_committed: false, restored_amount: Amount::ZERO, settled_at: get_time(100) }),
    };
    LogSummary { lift_edges: vec![edge], ..summarize_log(end, Vec::<Entry>::new()) }
}
