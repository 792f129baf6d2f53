//! Cleared debt over time.

use jiff::Timestamp;
use rusqlite::{Row, params};
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::{to_civil_date, to_timestamp};
use sinbrook_protocol::{Amount, Time};
use utoipa::{IntoParams, ToSchema};

use super::cursor::build_page;
use super::period::{MICROSECONDS_PER_DAY, MICROSECONDS_PER_MINUTE};
use super::{Cursor, Direction, Page, Period, ReportError, Snapshot, add_amounts};

/// The rows of `cleared` between the times `?1` and `?2`, less the set-offs of the links in the JSON array `?3`. `?4` is
/// the length of a minute. A bilateral set-off has allocations of its amount in each direction.
const MINUTES_WITHOUT_LINKS: &str = "
    WITH ranges AS (SELECT value << 40 AS first_id, ((value + 1) << 40) - 1 AS last_id FROM json_each(?3))
    SELECT minute / ?4 * ?4, sum(receivable), sum(payable), sum(bilateral) / 2 FROM (
        SELECT minute, receivable, payable, 2 * bilateral AS bilateral FROM cleared
        UNION ALL SELECT booked_at, -amount * (direction = 0), -amount * (direction = 1), 0
        FROM ranges JOIN items ON id BETWEEN first_id AND last_id WHERE kind = 3
        UNION ALL SELECT booked_at, 0, 0, -amount
        FROM ranges JOIN allocations ON entry_id BETWEEN first_id AND last_id WHERE source_id = 0)
    WHERE minute BETWEEN ?1 AND ?2 GROUP BY 1 HAVING max(sum(receivable), sum(payable), sum(bilateral)) > 0
    ORDER BY 1 DESC";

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
    pub receivable: Amount,
    /// This firm's debt that lifts cancelled, which is the credit that they freed.
    pub payable: Amount,
    /// What bilateral set-offs paid in each direction.
    pub bilateral: Amount,
}

#[derive(Serialize, ToSchema)]
struct ClearedInterval {
    start: Timestamp,
    #[serde(flatten)]
    amounts: ClearedAmounts,
    /// The debt to this firm that set-offs paid: `receivable` plus `bilateral`.
    cleared: Amount,
}

/// The latest intervals that have a set-off, oldest first. The next page has earlier ones.
#[derive(Serialize, ToSchema)]
pub struct ClearedPage {
    #[serde(flatten)]
    page: Page<ClearedInterval>,
    /// The sums over the whole period.
    total: ClearedAmounts,
    /// The debt to this firm that set-offs paid in the whole period. Each debt counts once, at its creditor.
    pub cleared: Amount,
    /// This firm's own debt that set-offs paid in the whole period.
    credit_freed: Amount,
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

    /// Returns all that was set off of the debt in `direction`.
    pub fn get_total(self, direction: Direction) -> Result<Amount, ReportError> {
        add_amounts(self.get_lifted_amount(direction), self.bilateral)
    }

    /// Decodes three columns of `row`, from `first_index` on.
    pub fn from_row(row: &Row<'_>, first_index: usize) -> rusqlite::Result<Self> {
        let read_amount = |offset| row.get(first_index + offset).map(Amount);
        Ok(Self { receivable: read_amount(0)?, payable: read_amount(1)?, bilateral: read_amount(2)? })
    }

    fn add_amounts(&mut self, other: Self) -> Result<(), ReportError> {
        self.receivable = add_amounts(self.receivable, other.receivable)?;
        self.payable = add_amounts(self.payable, other.payable)?;
        self.bilateral = add_amounts(self.bilateral, other.bilateral)?;
        Ok(())
    }
}

/// Returns up to `limit` intervals of `period` that precede `cursor`, with the set-offs in `currency`.
pub fn list_cleared(
    snapshot: &Snapshot,
    currency: &str,
    interval: Interval,
    period: Period,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<ClearedPage, ReportError> {
    let (first_time, last_time) = period.get_bounds();
    let foreign_links = Vec::from_iter(snapshot.list_foreign_trustlines(currency).map(|trustline| trustline.link.0));
    let changed_links = (snapshot.backlogs.iter())
        .filter(|(link, backlog)| backlog.changes_cleared_amounts || foreign_links.contains(&link.0));
    snapshot.require_links(changed_links.map(|(link, _)| *link))?;
    let sql = "SELECT * FROM cleared WHERE minute BETWEEN ? AND ? ORDER BY minute DESC";
    let mut query = snapshot.connection.prepare(if foreign_links.is_empty() { sql } else { MINUTES_WITHOUT_LINKS })?;
    let parameters =
        params![first_time.0, last_time.0, serde_json::to_string(&foreign_links)?, MICROSECONDS_PER_MINUTE];
    let mut rows = query.query(&parameters[..query.parameter_count()])?;
    let (mut intervals, mut total) = (Vec::<(Cursor, ClearedAmounts)>::new(), ClearedAmounts::default());
    while let Some(row) = rows.next()? {
        let amounts = ClearedAmounts::from_row(row, 1)?;
        total.add_amounts(amounts)?;
        let start = interval.get_start(Time(row.get(0)?));
        let key = Cursor(start.0, 0);
        if key >= cursor.unwrap_or(Cursor::MAX) || intervals.len() > limit {
            continue;
        }
        if intervals.last().is_none_or(|(last_key, _)| *last_key != key) {
            intervals.push((key, ClearedAmounts::default()));
        }
        intervals.last_mut().map_or(Ok(()), |(_, interval)| interval.add_amounts(amounts))?;
    }
    let describe_interval = |(key, amounts): (Cursor, ClearedAmounts)| {
        let (start, cleared) = (to_timestamp(Time(key.0)), amounts.get_total(Direction::Receivable)?);
        Ok((key, ClearedInterval { start, amounts, cleared }))
    };
    let mut page = build_page(intervals.into_iter().map(describe_interval).collect::<Result<_, ReportError>>()?, limit);
    page.items.reverse();
    let (cleared, credit_freed) = (total.get_total(Direction::Receivable)?, total.get_total(Direction::Payable)?);
    Ok(ClearedPage { page, total, cleared, credit_freed })
}
