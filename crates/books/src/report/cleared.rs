//! Cleared debt over time.

use jiff::Timestamp;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use sinbrook_protocol::{Amount, Time};
use utoipa::{IntoParams, ToSchema};

use super::Page;
use super::cursor::{Cursor, build_page};
use super::database::{Direction, EntryId};
use super::notices::add_to_notice;
use super::period::{MICROSECONDS_PER_DAY, Period};
use super::projection::Snapshot;
use super::{ReportError, add_amounts};
use crate::calendar::{to_civil_date, to_timestamp};
use crate::sql::execute_statement;

const MICROSECONDS_PER_MINUTE: i64 = 60_000_000;

/// The parameter of the list of cleared debt.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ClearedQuery {
    /// The length of an interval, in UTC. The default is `day`.
    #[serde(default)]
    #[param(inline)]
    pub interval: Interval,
}

/// The length of time over which cleared debt is summed.
#[derive(Clone, Copy, Default, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants are units of time")]
pub enum Interval {
    Minute,
    Hour,
    #[default]
    Day,
    Month,
}

#[derive(Clone, Copy, Default, Serialize, ToSchema)]
pub(super) struct ClearedAmounts {
    /// The peers' debt to this firm that lifts cancelled.
    #[schema(value_type = String)]
    pub receivable: Amount,
    /// This firm's debt that lifts cancelled, which is the credit that they freed.
    #[schema(value_type = String)]
    pub payable: Amount,
    /// What bilateral set-offs paid in each direction.
    #[schema(value_type = String)]
    pub bilateral: Amount,
}

#[derive(Serialize, ToSchema)]
struct ClearedInterval {
    #[schema(value_type = String, format = DateTime)]
    start: Timestamp,
    #[serde(flatten)]
    amounts: ClearedAmounts,
}

/// The latest intervals that have a set-off, oldest first. The next page has earlier ones.
#[derive(Serialize, ToSchema)]
pub struct ClearedPage {
    #[serde(flatten)]
    page: Page<ClearedInterval>,
    /// The sums over the whole period.
    total: ClearedAmounts,
}

impl Interval {
    fn get_start(self, time: Time) -> Time {
        let round_down = |length| time.shift(-time.0.rem_euclid(length));
        match self {
            Self::Minute => round_down(MICROSECONDS_PER_MINUTE),
            Self::Hour => round_down(60 * MICROSECONDS_PER_MINUTE),
            Self::Day => round_down(MICROSECONDS_PER_DAY),
            Self::Month => {
                let elapsed_day_count = i64::from(to_civil_date(time.get_date()).day() - 1);
                round_down(MICROSECONDS_PER_DAY).shift(-elapsed_day_count * MICROSECONDS_PER_DAY)
            }
        }
    }
}

impl ClearedAmounts {
    /// Returns what lifts cancelled of the debt in `direction`.
    pub fn get_lifted_amount(self, direction: Direction) -> Amount {
        if direction == Direction::Receivable { self.receivable } else { self.payable }
    }

    fn add_row(&mut self, row: &rusqlite::Row<'_>) -> Result<(), ReportError> {
        for (total, index) in [&mut self.receivable, &mut self.payable, &mut self.bilateral].into_iter().zip(1..) {
            *total = add_amounts(*total, Amount(row.get(index)?))?;
        }
        Ok(())
    }
}

/// Adds a lift of the debt in `direction`, or a bilateral set-off if it is `None`, to the totals of its minute and to
/// the notice of its day. An `amount` of zero puts an entry on the notice in which the rest of an earlier lift paid.
pub(super) fn count_set_off(
    connection: &Connection,
    entry: EntryId,
    booked_at: Time,
    direction: Option<Direction>,
    amount: Amount,
) -> rusqlite::Result<()> {
    let amounts @ [receivable, payable, bilateral] = [Some(Direction::Receivable), Some(Direction::Payable), None]
        .map(|column| if column == direction { amount.0 } else { 0 });
    if amount > Amount::ZERO {
        let sql = "INSERT INTO cleared VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
                   SET receivable = receivable + ?2, payable = payable + ?3, bilateral = bilateral + ?4";
        execute_statement(connection, sql, [Interval::Minute.get_start(booked_at).0, receivable, payable, bilateral])?;
    }
    add_to_notice(connection, entry, booked_at.get_date(), amounts)
}

/// Returns up to `limit` intervals of `period` that precede `cursor`.
pub fn list_cleared(
    snapshot: &Snapshot,
    interval: Interval,
    period: Period,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<ClearedPage, ReportError> {
    let (first_time, last_time) = period.get_bounds();
    let sql = "SELECT * FROM cleared WHERE minute BETWEEN ? AND ? ORDER BY minute DESC";
    let mut query = snapshot.connection.prepare(sql)?;
    let mut rows = query.query([first_time.0, last_time.0])?;
    let (mut intervals, mut total) = (Vec::<(Cursor, ClearedInterval)>::new(), ClearedAmounts::default());
    while let Some(row) = rows.next()? {
        total.add_row(row)?;
        let start = interval.get_start(Time(row.get(0)?));
        let key = Cursor(start.0, 0);
        if key >= cursor.unwrap_or(Cursor::MAX) || intervals.len() > limit {
            continue;
        }
        if intervals.last().is_none_or(|(last_key, _)| *last_key != key) {
            intervals.push((key, ClearedInterval { start: to_timestamp(start), amounts: Default::default() }));
        }
        intervals.last_mut().map_or(Ok(()), |(_, interval)| interval.amounts.add_row(row))?;
    }
    let mut page = build_page(intervals, limit);
    page.items.reverse();
    Ok(ClearedPage { page, total })
}
