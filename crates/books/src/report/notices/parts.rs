//! Notices by export date. A notice that has grown since its day was exported has several parts.

use std::collections::{BTreeSet, VecDeque};

use sinbrook_protocol::{Date, LinkId};

use super::{NoticeRow, visit_notice_rows};
use crate::report::cleared::ClearedAmounts;
use crate::report::closings::{Closings, TrustlineClosings};
use crate::report::database::EntryId;
use crate::report::{Period, ReportError, Snapshot, Trustline};
use crate::sql::query_row;

/// The [`ClearedAmounts`] of a range of entries. A bilateral set-off has allocations of its amount in each direction.
const CLEARED_AMOUNTS: &str = "
    SELECT ifnull(sum(amount) FILTER (WHERE direction = 0), 0), ifnull(sum(amount) FILTER (WHERE direction = 1), 0),
        (SELECT ifnull(sum(amount), 0) / 2 FROM allocations WHERE entry_id BETWEEN ?1 AND ?2 AND source_id = 0)
    FROM items WHERE id BETWEEN ?1 AND ?2 AND kind = 3";

/// Passes each part of a notice of `link`, or of all links, to `visit` with its export date, if that is in `period`.
/// The order is that of those dates.
pub(super) fn visit_notice_parts(
    snapshot: &Snapshot,
    closings: &Closings,
    link: Option<LinkId>,
    period: Period,
    mut visit: impl FnMut(Date, NoticeRow) -> Result<(), ReportError>,
) -> Result<(), ReportError> {
    let (dates @ [first_date, last_date], mut late_links, mut parts) =
        (period.get_dates(), BTreeSet::new(), Vec::new());
    let has_late_entries = |trustline: &&Trustline| {
        let mut entry_counts = closings.get_trustline(trustline.id).list_entry_counts();
        link.is_none_or(|link| link == trustline.link)
            && entry_counts.any(|entry_count| entry_count < trustline.record.state.head.entry_count)
    };
    for trustline in snapshot.trustlines.iter().filter(has_late_entries) {
        late_links.insert(trustline.link);
        visit_notice_rows(snapshot, Some(trustline.link), [Date(i32::MIN), last_date], |row| {
            parts.extend(split_notice(snapshot, closings.get_trustline(trustline.id), &row, first_date..=last_date)?);
            Ok(())
        })?;
    }
    parts.sort_by_key(|(date, part)| (*date, part.link));
    let mut parts = VecDeque::from(parts);
    visit_notice_rows(snapshot, link, dates, |row| {
        while let Some((date, part)) = parts.pop_front_if(|(date, part)| (*date, part.link) < (row.date, row.link)) {
            visit(date, part)?;
        }
        if late_links.contains(&row.link) { Ok(()) } else { visit(row.date, row) }
    })?;
    parts.into_iter().try_for_each(|(date, part)| visit(date, part))
}

/// Returns the parts of `notice` whose export dates are among `dates`.
fn split_notice(
    snapshot: &Snapshot,
    closings: &TrustlineClosings,
    notice: &NoticeRow,
    dates: std::ops::RangeInclusive<Date>,
) -> rusqlite::Result<Vec<(Date, NoticeRow)>> {
    let [mut first_sequence, last_sequence] = notice.entries.map(EntryId::get_sequence);
    let inner_ends = closings.list_entry_counts().filter(|end| (first_sequence..last_sequence).contains(end));
    let mut parts = Vec::new();
    for end in BTreeSet::from_iter(inner_ends.chain([last_sequence])) {
        let date = closings.get_export_date(end, notice.date);
        if dates.contains(&date) {
            let entries = [first_sequence, end].map(|sequence| EntryId::new(notice.link, sequence));
            let decode_row = |row: &rusqlite::Row<'_>| ClearedAmounts::from_row(row, 0);
            let amounts = query_row(&snapshot.connection, CLEARED_AMOUNTS, entries.map(|id| id.0), decode_row)?;
            parts.push((date, NoticeRow { entries, amounts, ..*notice }));
        }
        first_sequence = end + 1;
    }
    Ok(parts)
}
