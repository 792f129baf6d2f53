//! The lift record of storage format 1.

use serde::Deserialize;
use sinbrook_ledger::{Amount, Outcome, Time, Verdict};

use crate::age::Age;
use crate::record::Edge;
use crate::{LiftRecord, Schedule};

/// An unfinished lift as format 1 stored it.
#[derive(Clone, Debug, Deserialize)]
pub struct LiftRecordV1 {
    amount: Amount,
    _start: Time,
    position: u8,
    hop_count: u8,
    extension_seconds: u8,
    verdict: Option<Verdict>,
    _was_reachable: bool,
    edges: [Option<Edge>; 2],
}

impl From<LiftRecordV1> for LiftRecord {
    /// Keeps the edges and the verdict. The age starts at zero, so the other firms on the loop have a week to upgrade.
    fn from(record: LiftRecordV1) -> Self {
        let LiftRecordV1 { amount, position, hop_count, extension_seconds, verdict, edges, .. } = record;
        let schedule = Schedule { position: position.into(), hop_count: hop_count.into(), extension_seconds };
        let verdict = verdict.map(|verdict| verdict.get_secret().map_or(Outcome::Aborted, Outcome::Committed));
        Self { edges, verdict, ..Self::new(amount, schedule, Age::default()) }
    }
}
