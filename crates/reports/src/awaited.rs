//! Set-offs that are settled on one trustline, and await the peer on the other.

use sinbrook_protocol::Time;
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::lift::{AwaitedEdge, Direction, Split};

use super::{LedgerReader, ReportError};

/// One such set-off.
#[derive(Clone, Copy, Debug)]
pub struct PendingSetOff {
    /// The lift.
    pub lift_id: LiftId,
    /// The edge that is open.
    pub edge: AwaitedEdge,
    /// The booking time of the other edge's `settle` entry.
    pub settled_at: Time,
    /// From this time on, it counts as a split.
    pub deadline: Time,
}

impl PendingSetOff {
    /// Returns the split that it is while the peer stays away.
    pub fn to_split(self) -> Split {
        let [upstream, downstream] = [Direction::Upstream, Direction::Downstream]
            .map(|direction| (direction != self.edge.direction).then_some(self.edge.committed));
        Split { lift_id: self.lift_id, amount: self.edge.amount, detected_at: self.deadline, upstream, downstream }
    }
}

/// Returns those of `ledger`, earliest deadline first.
pub fn list_awaited_set_offs(ledger: &dyn LedgerReader) -> Result<Vec<PendingSetOff>, ReportError> {
    let edges = ledger.read_awaited_edges()?;
    let list_ranges = |(_, AwaitedEdge { committed, .. }): &(_, AwaitedEdge)| {
        [committed.reserve_sequence, committed.settle_sequence].map(|sequence| (committed.link, sequence..=sequence))
    };
    let entries = ledger.read_entry_ranges(edges.iter().flat_map(list_ranges).collect())?;
    let mut set_offs: Vec<_> = (edges.into_iter().zip(entries.as_chunks().0))
        .map(|((lift_id, edge), [reserve, settle])| PendingSetOff {
            lift_id,
            edge,
            settled_at: settle.entry.booked_at,
            deadline: reserve.entry.booked_at + edge.deadline,
        })
        .collect();
    set_offs.sort_by_key(|set_off| set_off.deadline);
    Ok(set_offs)
}
