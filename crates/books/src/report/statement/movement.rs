//! The rows of a statement: what happened, and which invoices it paid.

use jiff::Timestamp;
use rusqlite::{Params, Row};
use serde::Serialize;
use sinbrook_protocol::trustline::Side;
use sinbrook_protocol::{Amount, LinkId, Time, TrustlineId};
use utoipa::ToSchema;

use super::StatementKind;
use crate::calendar::to_timestamp;
use crate::report::ReportError;
use crate::report::database::{Direction, EntryId, Item, ItemKind};
use crate::report::period::Period;
use crate::report::projection::Snapshot;

/// The allocations of lifts and bilateral set-offs. The parameters are a range of ids and a range of times.
pub(super) const SET_OFF_ALLOCATIONS: &str = "
    FROM allocations LEFT JOIN items AS source ON source.id = source_id
    WHERE entry_id BETWEEN ?1 AND ?2 AND allocations.booked_at BETWEEN ?3 AND ?4 AND (source_id = 0 OR source.kind = 3)";

/// Every invoice and allocation, with the same parameters. An entry's own movement precedes those that it caused.
const ALL_MOVEMENTS: &str = "
    SELECT * FROM (
        SELECT id AS entry_id, id AS source_id, booked_at, NULL AS item_id, NULL, NULL FROM items
        WHERE id BETWEEN ?1 AND ?2 AND +booked_at BETWEEN ?3 AND ?4 AND kind = 0
        UNION ALL
        SELECT entry_id, source_id, booked_at, item_id, amount, remainder FROM allocations
        WHERE entry_id BETWEEN ?1 AND ?2 AND booked_at BETWEEN ?3 AND ?4)
    ORDER BY entry_id, source_id != entry_id, source_id = 0, source_id, item_id";

/// What a movement or an allocated document is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(in crate::report) enum MovementKind {
    Invoice,
    CreditNote,
    Payment,
    /// One edge of a lift.
    SetOff,
    /// The two firms' invoices cancel each other. The balance does not change.
    BilateralSetOff,
    /// The rest of an earlier credit note, payment or set-off pays invoices. The balance does not change.
    CarriedCredit,
}

/// One event on one trustline.
#[derive(Debug, Serialize, ToSchema)]
pub(in crate::report) struct Movement {
    pub kind: MovementKind,
    /// The document's number or the lift's id, which the lift's two edges share. It is empty for a bilateral set-off.
    pub reference: String,
    #[schema(value_type = String)]
    pub trustline_id: TrustlineId,
    pub sequence: u64,
    #[schema(value_type = String, format = DateTime)]
    pub booked_at: Timestamp,
    pub creditor: String,
    pub debtor: String,
    #[schema(value_type = String)]
    pub amount: Amount,
    /// What the counterparty owes the party afterwards, in a counterparty statement.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub balance: Option<Amount>,
    pub allocations: Vec<Allocation>,
    /// The part of a credit that paid nothing and carries forward.
    #[schema(value_type = String)]
    pub unapplied: Amount,
    #[serde(skip)]
    pub direction: Direction,
}

/// What a movement paid of an invoice, or refunded of an unapplied credit.
#[derive(Debug, Serialize, ToSchema)]
pub(in crate::report) struct Allocation {
    pub kind: MovementKind,
    pub number: String,
    pub issuer: String,
    /// The document's full amount.
    #[schema(value_type = String)]
    pub amount: Amount,
    #[schema(value_type = String)]
    pub applied: Amount,
    /// What is open of the document afterwards.
    #[schema(value_type = String)]
    pub remainder: Amount,
}

impl From<ItemKind> for MovementKind {
    fn from(kind: ItemKind) -> Self {
        match kind {
            ItemKind::Invoice => Self::Invoice,
            ItemKind::CreditNote => Self::CreditNote,
            ItemKind::Payment => Self::Payment,
            ItemKind::Lift => Self::SetOff,
        }
    }
}

/// Returns the movements of one entry.
pub(in crate::report) fn read_entry_movements(snapshot: &Snapshot, id: EntryId) -> Result<Vec<Movement>, ReportError> {
    let mut movements = Vec::new();
    visit_movements(snapshot, ALL_MOVEMENTS, [id.0, id.0, i64::MIN, i64::MAX], |movement| {
        movements.push(movement);
        Ok(())
    })?;
    Ok(movements)
}

/// Passes the movements of a statement to `visit`, oldest first, but with the two edges of a lift together.
pub(super) fn visit_period_movements(
    snapshot: &Snapshot,
    kind: StatementKind,
    link: Option<LinkId>,
    period: Period,
    visit: impl FnMut(Movement) -> Result<(), ReportError>,
) -> Result<(), ReportError> {
    let set_offs = format!(
        "SELECT entry_id, source_id, allocations.booked_at, item_id, allocations.amount, allocations.remainder
         {SET_OFF_ALLOCATIONS}
         WINDOW edges AS (PARTITION BY iif(source_id = entry_id, source.number, entry_id))
         ORDER BY min(allocations.booked_at) OVER edges, min(entry_id) OVER edges,
             entry_id, source_id = 0, source_id, item_id"
    );
    let sql = if kind == StatementKind::SetOffs { &set_offs } else { ALL_MOVEMENTS };
    let ((first_id, last_id), (first_time, last_time)) = (EntryId::get_range(link), period.get_bounds());
    visit_movements(snapshot, sql, [first_id, last_id, first_time.0, last_time.0], visit)
}

/// Groups the rows of `sql` by their first two columns, the entry and the source.
fn visit_movements(
    snapshot: &Snapshot,
    sql: &str,
    parameters: impl Params,
    mut visit: impl FnMut(Movement) -> Result<(), ReportError>,
) -> Result<(), ReportError> {
    let mut query = snapshot.connection.prepare_cached(sql)?;
    let mut rows = query.query(parameters)?;
    let mut next_row = rows.next()?;
    while let Some(row) = next_row {
        let key = (EntryId(row.get(0)?), EntryId(row.get(1)?));
        let mut movement = start_movement(snapshot, key.0, key.1, Time(row.get(2)?))?;
        while let Some(row) = next_row
            && (EntryId(row.get(0)?), EntryId(row.get(1)?)) == key
        {
            add_allocation(snapshot, &mut movement, key.1, row)?;
            next_row = rows.next()?;
        }
        visit(movement)?;
    }
    Ok(())
}

fn start_movement(snapshot: &Snapshot, entry: EntryId, source: EntryId, booked_at: Time) -> rusqlite::Result<Movement> {
    let trustline = snapshot.get_trustline(entry);
    let (kind, reference, direction, amount) = if source == EntryId::BILATERAL {
        let direction = trustline.get_direction(Side::Sequencer);
        (MovementKind::BilateralSetOff, String::new(), direction, Amount::ZERO)
    } else {
        match Item::read(&snapshot.connection, source)? {
            item if source == entry => (item.kind.into(), item.number, item.direction, item.amount),
            item => (MovementKind::CarriedCredit, item.number, item.direction, Amount::ZERO),
        }
    };
    Ok(Movement {
        kind,
        reference,
        trustline_id: trustline.id,
        sequence: entry.get_sequence(),
        booked_at: to_timestamp(booked_at),
        creditor: trustline.get_creditor_name(direction).into(),
        debtor: trustline.get_creditor_name(direction.get_opposite()).into(),
        amount,
        balance: None,
        allocations: Vec::new(),
        unapplied: Amount::ZERO,
        direction,
    })
}

fn add_allocation(
    snapshot: &Snapshot,
    movement: &mut Movement,
    source: EntryId,
    row: &Row<'_>,
) -> rusqlite::Result<()> {
    let Some(item_id) = row.get::<_, Option<i64>>(3)?.map(EntryId) else { return Ok(()) };
    let (applied, remainder) = (Amount(row.get(4)?), Amount(row.get(5)?));
    if item_id == source {
        movement.unapplied = applied;
        return Ok(());
    }
    let item = Item::read(&snapshot.connection, item_id)?;
    // These two kinds have no amount of their own. A bilateral set-off pays its amount in each direction.
    let is_summed = matches!(movement.kind, MovementKind::BilateralSetOff | MovementKind::CarriedCredit);
    if is_summed && item.direction == movement.direction {
        movement.amount += applied;
    }
    let issuer = snapshot.get_trustline(item_id).get_creditor_name(item.direction).into();
    let Item { kind, number, amount, .. } = item;
    movement.allocations.push(Allocation { kind: kind.into(), number, issuer, amount, applied, remainder });
    Ok(())
}
