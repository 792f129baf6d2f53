//! The list of notices, newest first.

use jiff::civil;
use rusqlite::params;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::{LinkId, Time, TrustlineId};
use sinbrook_sqlite::sql::query_rows;
use utoipa::{IntoParams, ToSchema};

use super::{NoticeRow, get_first_provisional_date};
use crate::cleared::ClearedAmounts;
use crate::cursor::build_page;
use crate::{Cursor, Page, PeerReference, Period, ReportError, Search, Snapshot, Trustline};

/// Up to this many matching trustlines, sorting all of their notices is cheaper than scanning everyone's by date.
const MAX_SORTED_LINK_COUNT: usize = 30;

/// The filters of the list, besides the period.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct NoticeFilter {
    /// Only this trustline.
    pub trustline_id: Option<TrustlineId>,
    /// A part of the peer's name or account code, in either letter case.
    #[serde(default)]
    #[param(value_type = Option<String>, required = false)]
    search: Search,
}

/// The totals of one notice.
#[derive(Serialize, ToSchema)]
pub struct ListedNotice {
    #[serde(flatten)]
    peer: PeerReference,
    /// It is equal at both ends.
    number: String,
    /// The booking date, in UTC.
    date: civil::Date,
    #[serde(flatten)]
    amounts: ClearedAmounts,
    /// Its day has ended.
    is_final: bool,
}

/// Returns up to `limit` notices of `period` that follow `cursor`.
pub fn list_notices(
    snapshot: &Snapshot,
    filter: &NoticeFilter,
    period: Period,
    now: Time,
    cursor: Option<Cursor>,
    limit: usize,
) -> Result<Page<ListedNotice>, ReportError> {
    let link = snapshot.find_link(filter.trustline_id)?;
    let is_match = |trustline: &&Trustline| {
        link.is_none_or(|link| link == trustline.link) && trustline.matches_peer(&filter.search)
    };
    let links: Vec<_> = snapshot.trustlines.iter().filter(is_match).map(|trustline| trustline.link.0).collect();
    // The unary plus keeps SQLite from using the primary key.
    let column = if links.len() > MAX_SORTED_LINK_COUNT { "+link" } else { "link" };
    let sql = format!(
        "SELECT * FROM notices WHERE {column} IN (SELECT value FROM json_each(?1))
         AND date BETWEEN ?2 AND min(?3, ?4) AND (date < ?4 OR link < ?5) ORDER BY date DESC, link DESC LIMIT ?6"
    );
    let ([first_date, last_date], cursor) = (period.get_dates(), cursor.unwrap_or(Cursor::MAX));
    let parameters =
        params![serde_json::to_string(&links)?, first_date.0, last_date.0, cursor.0, cursor.1, limit as i64 + 1];
    let describe_row = |row: NoticeRow| {
        let notice = ListedNotice {
            peer: snapshot.trustlines[row.link.get_index()].get_peer_reference(),
            number: row.format_number(snapshot),
            date: to_civil_date(row.date),
            amounts: row.amounts,
            is_final: row.date < get_first_provisional_date(now),
        };
        (Cursor(row.date.0.into(), row.link.0.into()), notice)
    };
    let rows = query_rows(&snapshot.connection, &sql, parameters, |row| NoticeRow::from_row(row).map(describe_row))?;
    let find_bound = |trustline: &Trustline, _: &_| {
        let date = trustline.record.state.booked_at.get_date();
        is_match(&trustline).then_some(Cursor(date.0.into(), trustline.link.0.into()))
    };
    snapshot.require_page(rows.iter().map(|(key, _)| (*key, Some(LinkId(key.1 as u32)))), limit, find_bound)?;
    Ok(build_page(rows, limit))
}
