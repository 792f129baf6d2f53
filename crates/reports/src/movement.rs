//! The rows of a statement or of the feed: what happened, and which invoices it paid.

use std::collections::BTreeMap;

use jiff::Timestamp;
use rusqlite::{Params, Row};
use serde::Serialize;
use sinbrook_formats::calendar::to_timestamp;
use sinbrook_protocol::ledger::{Side, Sides};
use sinbrook_protocol::{Amount, LinkId, PublicKey, Time, TrustlineId};
use sinbrook_sqlite::sql::query_row;
use utoipa::ToSchema;

use super::database::{Direction, EntryId, Item, ItemKind, MovementKind, SET_OFF_ALLOCATIONS};
use super::firms::Firm;
use super::lift_edges::LIFT_EDGES;
use super::notices::NoticeRow;
use super::period::Period;
use super::snapshot::Snapshot;
use super::{FirmHistory, ReportError};

/// Every invoice, allocation and event, with the same parameters. The source of an event is its negated position. The last
/// column marks a change of the amount over the limit, which follows from all other movements of its entry.
const BOOKED_MOVEMENTS: &str = "
    SELECT id AS entry_id, id AS source_id, booked_at, NULL AS item_id, NULL, NULL, 0 AS is_last FROM items
    WHERE id BETWEEN ?1 AND ?2 AND +booked_at BETWEEN ?3 AND ?4 AND kind = 0
    UNION ALL
    SELECT entry_id, source_id, booked_at, item_id, amount, remainder, 0 FROM allocations
    WHERE entry_id BETWEEN ?1 AND ?2 AND booked_at BETWEEN ?3 AND ?4
    UNION ALL
    SELECT entry_id, -position, booked_at, NULL, NULL, NULL, kind = 9 FROM events
    WHERE entry_id BETWEEN ?1 AND ?2 AND booked_at BETWEEN ?3 AND ?4";

/// An entry's own movement precedes those that it caused.
const MOVEMENT_ORDER: &str =
    "ORDER BY entry_id, source_id != entry_id, source_id < 0, source_id = 0, is_last, abs(source_id), item_id";

/// One event on one trustline.
#[derive(Debug, Serialize, ToSchema)]
pub(super) struct Movement {
    pub kind: MovementKind,
    /// The number of the document or of the adjusted invoice, or the lift's id, which the lift's two edges share. A set-off
    /// that was provisional has the number of its notice. It is empty for a bilateral set-off.
    pub reference: String,
    pub trustline_id: TrustlineId,
    pub sequence: u64,
    pub booked_at: Timestamp,
    /// The name that the creditor had at this entry.
    pub creditor: String,
    pub debtor: String,
    pub creditor_key: PublicKey,
    pub debtor_key: PublicKey,
    pub amount: Amount,
    /// What the counterparty owes the party afterwards, in a counterparty statement.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub balance: Option<Amount>,
    pub allocations: Vec<Allocation>,
    /// The part of a credit that paid nothing and carries forward.
    pub unapplied: Amount,
    /// The number of the notice that has a set-off.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub notice: Option<String>,
    /// The set-off makes provisional lifts final, so the balance has it already.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub was_provisional: bool,
    /// What is open of an adjusted invoice afterwards. It is negative for a credit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub remainder: Option<Amount>,
    #[serde(skip)]
    pub direction: Direction,
}

/// What a movement paid of an invoice, or refunded of an unapplied credit.
#[derive(Debug, Serialize, ToSchema)]
pub(super) struct Allocation {
    pub kind: MovementKind,
    pub number: String,
    pub issuer: String,
    pub issuer_role: IssuerRole,
    #[serde(flatten)]
    pub amounts: AppliedAmounts,
}

/// What was paid of one document.
#[derive(Clone, Copy, Debug, Serialize, ToSchema)]
pub(super) struct AppliedAmounts {
    /// The document's full amount.
    pub amount: Amount,
    pub applied: Amount,
    /// What is open of the document afterwards.
    pub remainder: Amount,
}

/// Which firm of a movement issued an allocated document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub(super) enum IssuerRole {
    Creditor,
    Debtor,
}

/// Reads movements from the books.
pub(super) struct MovementReader<'a> {
    pub snapshot: &'a Snapshot,
    /// It has every link that is read.
    pub histories: &'a BTreeMap<LinkId, FirmHistory>,
}

impl MovementReader<'_> {
    /// Returns the movements of one entry, without provisional ones.
    pub(super) fn read_entry(&self, id: EntryId) -> Result<Vec<Movement>, ReportError> {
        let mut movements = Vec::new();
        let sql = format!("SELECT * FROM ({BOOKED_MOVEMENTS}) {MOVEMENT_ORDER}");
        self.visit_movements(&sql, [id.0, id.0, i64::MIN, i64::MAX], |movement| {
            movements.push(movement);
            Ok(())
        })?;
        Ok(movements)
    }

    /// Passes the movements of a statement to `visit`, oldest first, but with the two edges of a lift together.
    /// Unless it `has_only_set_offs`, the period's [`LIFT_EDGES`] must be loaded.
    pub(super) fn visit_period(
        &self,
        has_only_set_offs: bool,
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
        let all_movements = format!(
            "SELECT * FROM ({BOOKED_MOVEMENTS} UNION ALL SELECT id, {}, booked_at, NULL, NULL, NULL, 0 FROM {LIFT_EDGES}
             WHERE kind IS NOT NULL AND booked_at BETWEEN ?3 AND ?4) {MOVEMENT_ORDER}",
            EntryId::LIFT_EDGE.0
        );
        let sql = if has_only_set_offs { &set_offs } else { &all_movements };
        let ((first_id, last_id), (first_time, last_time)) = (EntryId::get_range(link), period.get_bounds());
        self.visit_movements(sql, [first_id, last_id, first_time.0, last_time.0], visit)
    }

    /// Groups the rows of `sql` by their first two columns, the entry and the source.
    fn visit_movements(
        &self,
        sql: &str,
        parameters: impl Params,
        mut visit: impl FnMut(Movement) -> Result<(), ReportError>,
    ) -> Result<(), ReportError> {
        let mut query = self.snapshot.connection.prepare_cached(sql)?;
        let mut rows = query.query(parameters)?;
        let mut next_row = rows.next()?;
        while let Some(row) = next_row {
            let key = (EntryId(row.get(0)?), EntryId(row.get(1)?));
            let mut movement = self.start_movement(key.0, key.1, Time(row.get(2)?))?;
            while let Some(row) = next_row
                && (EntryId(row.get(0)?), EntryId(row.get(1)?)) == key
            {
                self.add_allocation(&mut movement, key, row)?;
                next_row = rows.next()?;
            }
            visit(movement)?;
        }
        Ok(())
    }

    fn start_movement(&self, entry: EntryId, source: EntryId, booked_at: Time) -> rusqlite::Result<Movement> {
        let trustline = self.snapshot.get_trustline(entry);
        let (connection, mut was_provisional, mut remainder) = (&self.snapshot.connection, false, None);
        let (kind, reference, direction, amount) = match source.0 {
            0 => (MovementKind::BilateralSetOff, String::new(), trustline.get_direction(Side::Sequencer), Amount::ZERO),
            ..0 => {
                let (sql, key) = match source {
                    EntryId::LIFT_EDGE => {
                        ("SELECT kind, number, direction, amount, NULL FROM settled_edges WHERE id = ?", entry.0)
                    }
                    _ => {
                        ("SELECT kind, number, direction, amount, remainder FROM events WHERE position = ?", -source.0)
                    }
                };
                query_row(connection, sql, [key], |row| {
                    remainder = row.get::<_, Option<i64>>(4)?.map(Amount);
                    Ok((row.get(0)?, row.get(1)?, row.get(2)?, Amount(row.get(3)?)))
                })?
            }
            _ => match Item::read(connection, source)? {
                item if source == entry && item.kind != ItemKind::StatedCredit => {
                    was_provisional = item.was_provisional;
                    (item.kind.into(), item.number, item.direction, item.amount)
                }
                item => (MovementKind::CarriedCredit, item.number, item.direction, Amount::ZERO),
            },
        };
        let has_notice = matches!(kind, MovementKind::SetOff | MovementKind::BilateralSetOff);
        let notice =
            has_notice.then(|| NoticeRow::read(connection, trustline.link, booked_at.get_date())).transpose()?;
        let (firms, side) = (self.get_firms(entry), trustline.get_creditor_side(direction));
        Ok(Movement {
            kind,
            reference,
            trustline_id: trustline.id,
            sequence: entry.get_sequence(),
            booked_at: to_timestamp(booked_at),
            creditor: firms[side].name.clone(),
            debtor: firms[side.get_opposite()].name.clone(),
            creditor_key: firms[side].public_key,
            debtor_key: firms[side.get_opposite()].public_key,
            amount,
            balance: None,
            allocations: Vec::new(),
            unapplied: Amount::ZERO,
            notice: notice.map(|notice| notice.format_number(self.snapshot)),
            was_provisional,
            remainder,
            direction,
        })
    }

    fn add_allocation(
        &self,
        movement: &mut Movement,
        (entry, source): (EntryId, EntryId),
        row: &Row<'_>,
    ) -> rusqlite::Result<()> {
        let Some(item_id) = row.get::<_, Option<i64>>(3)?.map(EntryId) else { return Ok(()) };
        let (applied, remainder) = (Amount(row.get(4)?), Amount(row.get(5)?));
        if item_id == source {
            movement.unapplied = applied;
            return Ok(());
        }
        let item = Item::read(&self.snapshot.connection, item_id)?;
        // These two kinds have no amount of their own. A bilateral set-off pays its amount in each direction.
        let is_summed = matches!(movement.kind, MovementKind::BilateralSetOff | MovementKind::CarriedCredit);
        if is_summed && item.direction == movement.direction {
            movement.amount += applied;
        }
        let issuer_side = self.snapshot.get_trustline(entry).get_creditor_side(item.direction);
        let issuer = self.get_firms(entry)[issuer_side].name.clone();
        let issuer_role = if item.direction == movement.direction { IssuerRole::Creditor } else { IssuerRole::Debtor };
        let Item { kind, number, amount, .. } = item;
        let amounts = AppliedAmounts { amount, applied, remainder };
        movement.allocations.push(Allocation { kind: kind.into(), number, issuer, issuer_role, amounts });
        Ok(())
    }

    fn get_firms(&self, entry: EntryId) -> &Sides<Firm> {
        self.histories[&entry.get_link()].get_at_entry(entry.get_sequence())
    }
}
