//! Set-off notices. A notice sums up the set-offs of one trustline on one UTC day, so that a person can book them.
//!
//! It follows from the log alone, and so does its number: both ends have the same notice.

mod bills;
mod content;
mod list;

use std::time::Duration;

pub use bills::{SetOffBill, SetOffCursors, find_unapproved_bills, list_set_off_bills};
pub(super) use content::{Notice, NoticeLine, read_settled_claims};
pub use list::{ListedNotice, NoticeFilter, list_notices};
use rusqlite::{Connection, Row, params};
use sinbrook_protocol::{Date, LinkId, Time, TrustlineId};
use sinbrook_sqlite::sql::{find_row, query_row, query_rows};

use super::cleared::ClearedAmounts;
use super::database::EntryId;
use super::{Period, ReportError, Snapshot};

/// How long after midnight a day can still get entries, because the peer's clock may book them.
pub(super) const FINALITY_DELAY: Duration = Duration::from_mins(10);

/// The [`ClearedAmounts`] of a range of entries. A bilateral set-off has allocations of its amount in each direction.
const PART_AMOUNTS: &str = "
    SELECT ifnull(sum(amount) FILTER (WHERE direction = 0), 0), ifnull(sum(amount) FILTER (WHERE direction = 1), 0),
        (SELECT ifnull(sum(amount), 0) / 2 FROM allocations WHERE entry_id BETWEEN ?1 AND ?2 AND source_id = 0)
    FROM items WHERE id BETWEEN ?1 AND ?2 AND kind = 3";

/// A row of the table `notices`.
#[derive(Clone, Copy)]
pub(super) struct NoticeRow {
    pub link: LinkId,
    pub date: Date,
    /// Its position among the notices of its trustline, from 1.
    ordinal: i64,
    /// The first and the last entry that it covers.
    entries: [EntryId; 2],
    pub amounts: ClearedAmounts,
}

/// Returns the first date whose notices can still change at `now`.
pub fn get_first_provisional_date(now: Time) -> Date {
    (now - FINALITY_DELAY).get_date()
}

/// Returns the links that have a notice in `period`, in ascending order.
pub(super) fn read_notice_links(snapshot: &Snapshot, period: Period) -> rusqlite::Result<Vec<LinkId>> {
    let sql = "SELECT DISTINCT link FROM notices WHERE date BETWEEN ? AND ? ORDER BY link";
    query_rows(&snapshot.connection, sql, period.get_dates().map(|date| date.0), |row| row.get(0).map(LinkId))
}

/// Returns whether `link`, or any link, has a notice on one of `dates` or between them.
pub(super) fn has_notices(snapshot: &Snapshot, link: Option<LinkId>, dates: [Date; 2]) -> rusqlite::Result<bool> {
    let sql = "SELECT EXISTS (SELECT 1 FROM notices WHERE date BETWEEN ? AND ? AND link = ifnull(?, link))";
    query_row(&snapshot.connection, sql, params![dates[0].0, dates[1].0, link.map(|link| link.0)], |row| row.get(0))
}

/// Passes the notices of `link`, or of all links, to `visit`, by date and then by link.
pub(super) fn visit_notice_rows(
    snapshot: &Snapshot,
    link: Option<LinkId>,
    [first_date, last_date]: [Date; 2],
    mut visit: impl FnMut(NoticeRow) -> Result<(), ReportError>,
) -> Result<(), ReportError> {
    let condition = if link.is_some() { "link = ?" } else { "? IS NULL" };
    let sql = format!("SELECT * FROM notices WHERE {condition} AND date BETWEEN ? AND ? ORDER BY date, link");
    let mut query = snapshot.connection.prepare_cached(&sql)?;
    let mut rows = query.query_map(params![link.map(|link| link.0), first_date.0, last_date.0], NoticeRow::from_row)?;
    rows.try_for_each(|row| visit(row?))
}

/// Returns the number of a notice. The start of the trustline's id makes it unique among the notices of both firms.
pub fn format_notice_number(trustline: TrustlineId, ordinal: impl std::fmt::Display) -> String {
    format!("SO-{:.12}-{ordinal}", trustline.to_string())
}

impl NoticeRow {
    /// Decodes a row of `SELECT * FROM notices`.
    fn from_row(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            link: LinkId(row.get(0)?),
            date: Date(row.get(1)?),
            ordinal: row.get(2)?,
            entries: [EntryId(row.get(3)?), EntryId(row.get(4)?)],
            amounts: ClearedAmounts::from_row(row, 5)?,
        })
    }

    pub fn read(connection: &Connection, link: LinkId, date: Date) -> rusqlite::Result<Self> {
        Self::find(connection, link, date)?.ok_or(rusqlite::Error::QueryReturnedNoRows)
    }

    pub fn find(connection: &Connection, link: LinkId, date: Date) -> rusqlite::Result<Option<Self>> {
        find_row(
            connection,
            "SELECT * FROM notices WHERE link = ? AND date = ?",
            params![link.0, date.0],
            Self::from_row,
        )
    }

    pub fn get_first_sequence(&self) -> u64 {
        self.entries[0].get_sequence()
    }

    pub fn get_last_sequence(&self) -> u64 {
        self.entries[1].get_sequence()
    }

    /// Returns the part of the notice that the entries from `first_sequence` to `last_sequence` have.
    pub fn read_part(
        &self,
        connection: &Connection,
        first_sequence: u64,
        last_sequence: u64,
    ) -> rusqlite::Result<Self> {
        let entries = [first_sequence, last_sequence].map(|sequence| EntryId::new(self.link, sequence));
        if entries == self.entries {
            return Ok(*self);
        }
        let amounts =
            query_row(connection, PART_AMOUNTS, entries.map(|id| id.0), |row| ClearedAmounts::from_row(row, 0))?;
        Ok(Self { entries, amounts, ..*self })
    }

    pub fn format_number(&self, snapshot: &Snapshot) -> String {
        format_notice_number(snapshot.trustlines[self.link.get_index()].id, self.ordinal)
    }
}
