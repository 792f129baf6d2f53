//! Which set-offs an export has, and what it adds to the records.

use std::collections::BTreeSet;

use serde::Deserialize;
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_protocol::{Date, LinkId, Time, TrustlineId};
use utoipa::ToSchema;

use super::payments::{Payment, PaymentReader};
use super::{ExportDates, SetOffExport, SetOffExports, find_last_sequence};
use crate::notices::{NoticeRow, get_first_provisional_date, visit_notice_rows};
use crate::{ExportScope, LedgerReader, ReportError, Snapshot, Trustline};

/// What an export does with the set-offs before its period that no export has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EarlierSetOffs {
    /// It has them, under its first day.
    Include,
    /// It leaves them out, because they are booked already.
    Skip,
}

/// What an export is asked to do, besides its scope.
#[derive(Clone, Copy, Default)]
pub struct ExportRequest {
    /// The file is meant for the accounting system, so it gets a number.
    pub is_recorded: bool,
    /// The node may lack whole trustlines.
    pub is_recovering: bool,
    /// Without it, such set-offs refuse a recorded export.
    pub earlier: Option<EarlierSetOffs>,
}

/// An export that is ready to be written.
pub struct ExportPlan {
    /// The parts of notices with their export dates, in that order. A notice that grew after an export has several.
    pub(super) parts: Vec<(Date, NoticeRow)>,
    /// The payments of provisional amounts that count as final, and their reversals.
    pub(super) assumed_payments: Vec<(LinkId, Payment)>,
    /// What must be stored before the file is sent. A repeat of an export has none.
    pub new_record: Option<SetOffExport>,
    /// The number of a recorded export.
    pub number: Option<u32>,
    /// When the export was first made.
    pub(super) exported_at: Time,
}

impl SetOffExports {
    /// Plans the export of `scope`.
    pub fn plan_export(
        &self,
        snapshot: &Snapshot,
        ledger: &dyn LedgerReader,
        scope: &ExportScope,
        request: ExportRequest,
    ) -> Result<ExportPlan, ReportError> {
        let (mut record, mut parts) = (self.start_record(snapshot, scope, request), Vec::new());
        let [first_date, last_date] = scope.period.get_dates();
        let (mut reader, mut assumed_payments) = (PaymentReader::new(snapshot, ledger), Vec::new());
        if request.is_recorded && request.earlier != Some(EarlierSetOffs::Skip) {
            self.check_gaps(record.trustline_id, Date(first_date.0 - 1))?;
        }
        let mut last_sequences = Vec::new();
        for trustline in snapshot.trustlines.iter().filter(|trustline| scope.covers(trustline)) {
            let mut dates = self.get_dates(trustline.id, scope.now);
            if record.has_earlier_set_offs {
                dates.raise_minimum(first_date);
            }
            let found = list_parts(snapshot, trustline, &dates, [first_date, last_date])?;
            let (earlier, covered) = found.split_at(found.partition_point(|(date, _)| *date < first_date));
            let last_sequence = found.last().map_or(0, |(_, part)| part.get_last_sequence());
            if last_sequence > dates.sequence && (record.is_closing || !covered.is_empty()) {
                if let Some(&(date, _)) = earlier.first().filter(|_| request.is_recorded && request.earlier.is_none()) {
                    let (peer_name, date) = (trustline.get_peer_label(), to_civil_date(date));
                    return Err(ReportError::UnexportedSetOffs { peer_name, date });
                }
                record.sequences.insert(trustline.id, last_sequence);
            }
            parts.extend_from_slice(covered);
            last_sequences.extend(covered.last().map(|(_, part)| (trustline.id, part.get_last_sequence())));
            // A repeat of an earlier period must not change, also if the trustline was stale then.
            let is_repeat = !record.sequences.contains_key(&trustline.id)
                && self.0.iter().any(|old| old.covers(trustline.id) && old.has_closed(last_date, scope.now));
            let first_date = dates.get_export_date(u64::MAX, first_date);
            let is_new = !is_repeat
                && first_date <= last_date
                && self.list_assumed_payments(trustline).all(|old| old.date <= last_date);
            let corrections = if is_new {
                self.list_corrections(snapshot, &mut reader, trustline, [first_date, last_date])?
            } else {
                Vec::new()
            };
            let is_covered = |payment: &&Payment| (scope.period.get_dates()[0]..=last_date).contains(&payment.date);
            let payments = self.list_assumed_payments(trustline).chain(&corrections).filter(is_covered);
            assumed_payments.extend(payments.map(|payment| (trustline.link, payment.clone())));
            record.assumed_payments.extend((!corrections.is_empty()).then_some((trustline.id, corrections)));
        }
        parts.sort_by_key(|(date, part)| (*date, part.link));
        let is_same_scope = |old: &SetOffExport| (old.period, old.trustline_id) == (record.period, record.trustline_id);
        // The rows are the same unless another export has added to them since.
        let repeated_index = self.0.iter().rposition(|old| is_same_scope(old) && !old.is_repeat).filter(|&index| {
            record.sequences.is_empty()
                && record.assumed_payments.is_empty()
                && last_sequences.iter().all(|&(id, sequence)| sequence <= find_last_sequence(&self.0[..=index], id))
        });
        let closes_more = !self.0.iter().any(|old| is_same_scope(old) && old.closes_all_of(&record));
        let SetOffExport { number, exported_at, .. } = *repeated_index.map_or(&record, |index| &self.0[index]);
        let record = SetOffExport { number, is_repeat: repeated_index.is_some(), ..record };
        let new_record = Some(record).filter(|record| request.is_recorded && (closes_more || !record.is_repeat));
        Ok(ExportPlan {
            parts,
            assumed_payments,
            new_record,
            number: request.is_recorded.then_some(number),
            exported_at,
        })
    }

    /// Returns the next record, without its set-offs.
    fn start_record(&self, snapshot: &Snapshot, scope: &ExportScope, request: ExportRequest) -> SetOffExport {
        let is_stale = |trustline: &&Trustline| {
            let status = scope.statuses.get(trustline.link.get_index());
            scope.covers(trustline) && status.is_none_or(|status| !status.has_caught_up)
        };
        let trustline_id: Option<TrustlineId> = scope.link.map(|link| snapshot.trustlines[link.get_index()].id);
        let has_ended = scope.period.get_dates()[1] < get_first_provisional_date(scope.now);
        SetOffExport {
            trustline_id,
            is_closing: has_ended && !(request.is_recovering && trustline_id.is_none()),
            stale_trustlines: snapshot.trustlines.iter().filter(is_stale).map(|trustline| trustline.id).collect(),
            has_earlier_set_offs: request.earlier == Some(EarlierSetOffs::Include),
            ..self.start_next_record(scope.period, scope.now)
        }
    }
}

impl SetOffExport {
    /// Returns whether this record closes each trustline that `other` closes.
    fn closes_all_of(&self, other: &Self) -> bool {
        !other.is_closing || self.is_closing && self.stale_trustlines.is_subset(&other.stale_trustlines)
    }

    /// Returns whether it was made after its period, which has ended by `now` too and reaches `date`.
    fn has_closed(&self, date: Date, now: Time) -> bool {
        (date..get_first_provisional_date(self.exported_at.min(now))).contains(&self.period.get_dates()[1])
    }
}

/// Returns the parts of the notices of `trustline` whose export date is in the period, after the earlier ones that no
/// export has.
pub(super) fn list_parts(
    snapshot: &Snapshot,
    trustline: &Trustline,
    dates: &ExportDates,
    [first_date, last_date]: [Date; 2],
) -> Result<Vec<(Date, NoticeRow)>, ReportError> {
    let mut parts = Vec::new();
    visit_notice_rows(snapshot, Some(trustline.link), [Date(i32::MIN), last_date], |notice| {
        // An assumed set-off follows the log's last entry.
        let last_sequence = notice.get_last_sequence().min(trustline.record.state.head.entry_count);
        let mut first_sequence = notice.get_first_sequence();
        if last_sequence < first_sequence
            || last_sequence <= dates.sequence && dates.get_export_date(last_sequence, notice.date) < first_date
        {
            return Ok(());
        }
        let ends = dates.minimums.iter().map(|&(end, _)| end).chain([dates.sequence]);
        let ends = BTreeSet::from_iter(ends.filter(|end| (first_sequence..last_sequence).contains(end)));
        for end in ends.into_iter().chain([last_sequence]) {
            let date = dates.get_export_date(end, notice.date);
            // An earlier export of an unfinished day does not divide its notice.
            if date >= first_date && end < last_sequence && date == dates.get_export_date(end + 1, notice.date) {
                continue;
            }
            if date <= last_date && (date >= first_date || end > dates.sequence) {
                parts.push((date, notice.read_part(&snapshot.connection, first_sequence, end)?));
            }
            first_sequence = end + 1;
        }
        Ok(())
    })?;
    Ok(parts)
}
