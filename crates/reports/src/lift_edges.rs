//! The edges of lifts that pay no invoice: provisional ones, restores and aborts.
//!
//! The books have one row of `lift_days` for each trustline and day with such edges. A query that lists them reads them
//! from the log into a temporary table.

use std::collections::BTreeMap;

use rusqlite::{Connection, Result, params};
use sinbrook_protocol::identity::LiftId;
use sinbrook_protocol::ledger::{self, Entry, Operation, Outcome, Reservation, Side};
use sinbrook_protocol::{Date, LinkId};
use sinbrook_sqlite::sql::{execute_statement, query_rows};

use super::database::{Direction, EntryId, MovementKind};
use super::{LedgerReader, ReportError, Snapshot};

/// A subquery for the loaded edges. `kind` is null for an abort. A lift that is final at once is an item instead.
/// Like every row of the books, an edge is not dated after a later reset of its log's date.
pub(super) const LIFT_EDGES: &str = "
    (SELECT id, kind, number, balance_change, (SELECT ifnull(min(booked_at), edge.booked_at) FROM date_resets
         WHERE id BETWEEN edge.id AND edge.id | ((1 << 40) - 1) AND booked_at < edge.booked_at) AS booked_at
     FROM settled_edges AS edge WHERE NOT EXISTS (SELECT 1 FROM items WHERE id = edge.id AND NOT was_provisional))";

/// Returns the kind and the direction of the movement that commits `reservation`, for the firm on `own_side`.
pub(super) fn classify_edge(reservation: &Reservation, own_side: Side) -> (MovementKind, Direction) {
    let kind = match reservation.reserve.direction {
        ledger::Direction::Cancel => MovementKind::ProvisionalSetOff,
        ledger::Direction::Restore => MovementKind::Restore,
    };
    (kind, Direction::from_sides(reservation.debtor.get_opposite(), own_side))
}

/// Creates or empties the temporary table of [`LIFT_EDGES`].
pub(super) fn reset_edges(connection: &Connection) -> Result<()> {
    connection.execute_batch(
        "CREATE TEMP TABLE IF NOT EXISTS settled_edges
             (id INTEGER PRIMARY KEY, booked_at, kind, direction, number TEXT, amount, balance_change);
         DELETE FROM settled_edges",
    )
}

/// Adds the edges that consecutive entries of one log reserve and settle to the temporary table.
pub(super) struct EdgeLoader<'a> {
    connection: &'a Connection,
    link: LinkId,
    own_side: Side,
    reservations: BTreeMap<LiftId, Reservation>,
}

impl<'a> EdgeLoader<'a> {
    pub fn new(connection: &'a Connection, link: LinkId, own_side: Side) -> Self {
        Self { connection, link, own_side, reservations: BTreeMap::new() }
    }

    pub fn add_entry(&mut self, sequence: u64, entry: &Entry) -> Result<()> {
        let reserve = match entry.operation {
            Operation::Reserve(reserve) => reserve,
            Operation::ReserveV1(reserve) => reserve.into(),
            Operation::Settle(settle) => {
                let Some(reservation) = self.reservations.remove(&settle.lift_id) else { return Ok(()) };
                let ((kind, direction), amount) =
                    (classify_edge(&reservation, self.own_side), reservation.reserve.amount);
                let row = params![
                    EntryId::new(self.link, sequence).0,
                    entry.booked_at.0,
                    (settle.outcome != Outcome::Aborted).then_some(kind),
                    direction,
                    settle.lift_id.to_string(),
                    amount.0,
                    direction.to_balance(kind.get_debt_change(amount)).0,
                ];
                return execute_statement(
                    self.connection,
                    "INSERT INTO settled_edges VALUES (?, ?, ?, ?, ?, ?, ?)",
                    row,
                );
            }
            _ => return Ok(()),
        };
        self.reservations
            .insert(reserve.lift_id, Reservation::new(sequence, entry.booked_at, entry.get_author(), reserve));
        Ok(())
    }
}

/// Makes [`LIFT_EDGES`] have at least the edges of `link`, or of all links, that were settled between two `dates`.
pub(super) fn load_edges(
    snapshot: &Snapshot,
    ledger: &dyn LedgerReader,
    link: Option<LinkId>,
    dates: [Date; 2],
) -> Result<(), ReportError> {
    reset_edges(&snapshot.connection)?;
    let sql = "SELECT link, min(first_sequence), max(last_sequence) FROM lift_days
               WHERE link BETWEEN ? AND ? AND date BETWEEN ? AND ? GROUP BY link";
    let (first_link, last_link) = link.map_or((0, u32::MAX), |link| (link.0, link.0));
    let parameters = params![first_link, last_link, dates[0].0, dates[1].0];
    let ranges: Vec<(u32, i64, i64)> = query_rows(&snapshot.connection, sql, parameters, |row| row.try_into())?;
    ranges.into_iter().try_for_each(|(link, first_sequence, last_sequence)| {
        let trustline = &snapshot.trustlines[link as usize];
        let mut loader = EdgeLoader::new(&snapshot.connection, trustline.link, trustline.side);
        let sequences = first_sequence as u64..=last_sequence as u64;
        trustline.visit_entries(ledger, sequences, |stored| Ok(loader.add_entry(stored.sequence, &stored.entry)?))
    })
}
