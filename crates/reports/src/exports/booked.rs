//! Which set-offs the exports have that an owner attests as booked.

use std::collections::BTreeMap;

use jiff::civil;
use sinbrook_formats::calendar::{to_civil_date, to_protocol_date};
use sinbrook_protocol::{Amount, Date, Time, TrustlineId};

use super::plan::list_parts;
use super::{ExportSummary, SetOffExport, SetOffExports};
use crate::{Direction, ReportError, Snapshot};

/// The exports that the owner attests as booked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BookedExports {
    /// No set-off is booked.
    None,
    /// Every export.
    All,
    /// This export and all before it.
    Number(u32),
    /// The exports that end by this day.
    ThroughDay(civil::Date),
}

/// A booked payment that no log has: a provisional amount that an export has taken as final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AssumedPayment {
    /// Its trustline.
    pub trustline_id: TrustlineId,
    /// The account.
    pub direction: Direction,
    /// The document that it settles. It is empty for a payment on account.
    pub document_number: String,
    /// By how much it has lowered the account's debt, net of its reversals.
    pub amount: Amount,
}

/// The set-offs of some exports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BookedSetOffs {
    /// The last of those exports.
    pub last_export: Option<ExportSummary>,
    /// What they have booked beyond the logs.
    pub assumed_payments: Vec<AssumedPayment>,
    sequences: BTreeMap<TrustlineId, u64>,
}

impl BookedSetOffs {
    fn from_exports<'a>(exports: impl IntoIterator<Item = &'a SetOffExport>) -> Self {
        let (mut result, mut payments) = (Self::default(), BTreeMap::new());
        for export in exports.into_iter().filter(|export| !export.is_repeat) {
            result.last_export = Some(export.get_summary());
            for (&id, &sequence) in &export.sequences {
                result.sequences.insert(id, sequence.max(result.get_sequence(id)));
            }
            for (&trustline_id, list) in &export.assumed_payments {
                for payment in list {
                    let (direction, document_number) = (payment.direction, payment.document_number.clone());
                    let key = (trustline_id, direction as u8, &payment.document_number);
                    let empty = AssumedPayment { trustline_id, direction, document_number, amount: Amount::ZERO };
                    payments.entry(key).or_insert(empty).amount +=
                        if direction == Direction::Receivable { payment.amount } else { -payment.amount };
                }
            }
        }
        result.assumed_payments.extend(payments.into_values().filter(|payment| payment.amount != Amount::ZERO));
        result
    }

    /// Returns the sequence number through which the set-offs of trustline `id` are booked.
    pub fn get_sequence(&self, id: TrustlineId) -> u64 {
        self.sequences.get(&id).copied().unwrap_or(0)
    }
}

impl SetOffExports {
    /// Returns the set-offs that the records of the `booked` exports have. A day needs [`Self::resolve_day`].
    pub fn resolve_booked(&self, booked: BookedExports) -> Result<BookedSetOffs, ReportError> {
        let count = match booked {
            BookedExports::None | BookedExports::Number(0) => return Ok(BookedSetOffs::default()),
            BookedExports::All => self.0.len(),
            BookedExports::Number(number) => self.find_index(number)? + 1,
            BookedExports::ThroughDay(day) => {
                self.check_gaps(None, to_protocol_date(day))?;
                return Ok(BookedSetOffs::from_exports(self.0.iter().filter(|export| export.get_summary().to <= day)));
            }
        };
        self.check_gaps(None, Date(i32::MAX))?;
        Ok(BookedSetOffs::from_exports(&self.0[..count]))
    }

    fn find_index(&self, number: u32) -> Result<usize, ReportError> {
        let mut matches = self.0.iter().enumerate().filter(|(_, export)| export.number == number && !export.is_repeat);
        match (matches.next(), matches.next()) {
            (Some((index, _)), None) => Ok(index),
            (Some((_, first)), Some((_, second))) => Err(ReportError::Invalid(format!(
                "two exports of set-offs have the number {number} since a restore, and they end on {} and {}; set \
                 set_offs_through to the last day that is booked",
                first.get_summary().to,
                second.get_summary().to
            ))),
            (None, _) => Err(ReportError::Invalid(format!(
                "there is no export {number} of set-offs: this node has {}",
                self.list_summaries().count()
            ))),
        }
    }

    /// Returns the exported set-offs through `day`, also those that were first recorded with a later export. It fails if
    /// `day` divides an export, or if a restore that was confirmed without the holders at `restored_at` may have lost one.
    pub fn resolve_day(
        &self,
        snapshot: &Snapshot,
        day: civil::Date,
        (now, restored_at): (Time, Option<Time>),
    ) -> Result<BookedSetOffs, ReportError> {
        let mut booked = self.resolve_booked(BookedExports::ThroughDay(day))?;
        for trustline in &snapshot.trustlines {
            let (id, mut dates) = (trustline.id, self.get_dates(trustline.id, now));
            let exports = || self.0.iter().filter(|export| export.covers(id));
            let exported_sequence = std::mem::replace(&mut dates.sequence, booked.get_sequence(id));
            for (date, part) in list_parts(snapshot, trustline, &dates, [Date(i32::MAX), to_protocol_date(day)])? {
                let (date, peer_name) = (to_civil_date(date), trustline.get_peer_label());
                if part.get_first_sequence() > exported_sequence {
                    if restored_at.is_some_and(|time| date <= to_civil_date(time.get_date())) {
                        return Err(ReportError::Invalid(format!(
                            "no export has the set-offs with {peer_name} of {date}, but the restore may have lost one; \
                             export that period, and book the file unless it is booked already"
                        )));
                    }
                    break;
                }
                let has_date = |export: &&SetOffExport| {
                    let ExportSummary { from, to, .. } = export.get_summary();
                    from <= Some(date) && date <= to
                };
                let is_booked = |export: &SetOffExport| {
                    export.is_closing && !export.stale_trustlines.contains(&id) && export.get_summary().to <= day
                };
                let divided = exports().filter(has_date).find(|export| export.get_summary().to > day);
                if let Some(export) = divided.filter(|export| !export.may_be_merged())
                    && !exports().filter(has_date).any(is_booked)
                {
                    return Err(ReportError::Invalid(format!(
                        "set_offs_through {day} divides export {}, which ends on {}; give the number of the last export \
                         that is booked, or none",
                        export.number,
                        export.get_summary().to
                    )));
                }
                booked.sequences.insert(id, part.get_last_sequence().min(exported_sequence));
                let summary = divided.map(|export| ExportSummary { to: day, ..export.get_summary() });
                booked.last_export = booked.last_export.or(summary);
            }
        }
        Ok(booked)
    }
}
