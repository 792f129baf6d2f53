//! Compares the notices with the entries that a connector has read from the accounting program.
//!
//! Each entry carries a *reference*: the notice's number and the last log entry that it covers. So the books alone say
//! what is booked, whatever this node's disk has lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jiff::civil;
use serde::{Deserialize, Serialize};
use sinbrook_formats::calendar::to_civil_date;
use sinbrook_formats::numbers::remove_year;
use sinbrook_protocol::{Amount, Date, Time, TrustlineId};

use super::payments::PaymentReader;
use super::{ExportPlan, SetOffExport, SetOffExports, find_last_sequence};
use crate::notices::{NoticeRow, format_notice_number, get_first_provisional_date, visit_notice_rows};
use crate::{Direction, LedgerReader, Period, ReportError, Snapshot, Trustline};

/// How long booked set-offs are compared with the books. The limit bounds what each run reads.
const READ_BACK_DURATION: Duration = Duration::from_hours(90 * 24);

/// One payment of a notice on a customer's or a supplier's account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BookingLine {
    /// Such as `SO-3fa1c09e77b2-7/152`.
    pub reference: String,
    /// The account.
    pub direction: Direction,
    /// The invoice that it pays, by its number on the trustline. It is empty for a payment on account.
    pub document_number: String,
    /// Positive if it goes into the clearing account.
    pub amount: Amount,
}

impl BookingLine {
    fn get_key(&self) -> (u8, &str) {
        (self.direction as u8, &self.document_number)
    }
}

/// A notice, or its rest, that the books lack.
#[derive(Clone, Debug)]
pub struct Booking {
    /// Its trustline.
    pub trustline_id: TrustlineId,
    /// The peer's label, for messages.
    pub peer_name: String,
    /// The day of the notice.
    pub date: civil::Date,
    /// At least one, all with the same reference.
    pub lines: Vec<BookingLine>,
}

/// What the books have and lack.
pub struct BookingPlan {
    /// For every trustline, the last entry through which all set-offs are booked.
    pub sequences: BTreeMap<TrustlineId, u64>,
    /// A later set-off or a part of one is booked too, so no statement can describe the books.
    pub has_gap: bool,
    /// The notices of ended days that the books lack, in the order of each log.
    pub bookings: Vec<Booking>,
    /// The same as a file.
    pub export: ExportPlan,
    /// The first day that an entry which this plan depends on can have. `None` is unbounded.
    pub first_date: Option<civil::Date>,
}

/// Returns the sums of `lines` by account and invoice. An entry and its reversal have none.
pub fn sum_lines<'a>(lines: impl IntoIterator<Item = &'a BookingLine>) -> BTreeMap<(u8, &'a str), Amount> {
    let mut sums = BTreeMap::new();
    for line in lines {
        *sums.entry(line.get_key()).or_default() += line.amount;
    }
    sums.retain(|_, sum| *sum != Amount::ZERO);
    sums
}

/// Returns the part of `reference` that names its trustline, and its entry, unless it is no reference.
pub fn parse_reference(reference: &str) -> Option<(&str, u64)> {
    let (number, sequence) = reference.split_once('/')?;
    let prefix = number.trim_end_matches(|character: char| character.is_ascii_digit());
    // Sales orders have similar numbers.
    let id = prefix.strip_prefix("SO-")?.strip_suffix('-')?;
    (id.len() == 12 && id.bytes().all(|byte| byte.is_ascii_hexdigit())).then_some((prefix, sequence.parse().ok()?))
}

impl SetOffExports {
    /// Compares the `booked` lines with the logs, and fails if they differ from a notice. Exports of files count as booked.
    /// With `has_separate_lines`, a notice's lines that have no entry at all are still to be booked.
    pub fn plan_bookings(
        &self,
        snapshot: &Snapshot,
        ledger: &dyn LedgerReader,
        booked: &[BookingLine],
        has_separate_lines: bool,
        now: Time,
    ) -> Result<BookingPlan, ReportError> {
        self.check_gaps(None, Date(i32::MAX))?;
        let is_settled = |export: &&SetOffExport| !export.is_read_back || export.exported_at + READ_BACK_DURATION < now;
        let settled_exports = Vec::from_iter(self.0.iter().filter(is_settled));
        let mut booked_parts = BTreeMap::<_, Vec<_>>::new();
        for line in booked {
            parse_reference(&line.reference)
                .into_iter()
                .for_each(|key| booked_parts.entry(key).or_default().push(line));
        }
        let mut plan = BookingPlan {
            sequences: BTreeMap::new(),
            has_gap: false,
            bookings: Vec::new(),
            export: ExportPlan {
                parts: Vec::new(),
                assumed_payments: Vec::new(),
                new_record: None,
                number: None,
                exported_at: now,
            },
            first_date: settled_exports.iter().map(|export| export.get_summary().to).max(),
        };
        let mut reader = PaymentReader::new(snapshot, ledger);
        reader.keeps_years = true;
        for trustline in &snapshot.trustlines {
            let prefix = format_notice_number(trustline.id, "");
            let mut last_sequence = find_last_sequence(settled_exports.iter().copied(), trustline.id);
            let parts = booked_parts.range((&*prefix, last_sequence + 1)..=(&*prefix, u64::MAX));
            let (mut parts, mut is_complete) = (parts.map(|((_, end), lines)| (*end, lines)).peekable(), true);
            plan.sequences.insert(trustline.id, last_sequence);
            visit_notice_rows(snapshot, Some(trustline.link), [Date(i32::MIN), Date(i32::MAX)], |notice| {
                // An assumed set-off follows the log's last entry.
                let notice_end = notice.get_last_sequence().min(trustline.record.state.head.entry_count);
                while last_sequence < notice_end && notice.get_first_sequence() <= notice_end {
                    let part = parts.next_if(|(end, _)| (notice.get_first_sequence()..=notice_end).contains(end));
                    let first_sequence = notice.get_first_sequence().max(last_sequence + 1);
                    last_sequence = part.map_or(notice_end, |(end, _)| end);
                    let row = notice.read_part(&snapshot.connection, first_sequence, last_sequence)?;
                    let (mut lines, date) = (read_lines(&mut reader, &row)?, to_civil_date(row.date));
                    plan.first_date = plan.first_date.map(|first_date| first_date.min(date));
                    if let Some((_, booked_lines)) = part {
                        adopt_booked_numbers(&mut lines, booked_lines);
                        let keys = BTreeSet::from_iter(booked_lines.iter().map(|line| line.get_key()));
                        let is_booked = |line: &mut BookingLine| !has_separate_lines || keys.contains(&line.get_key());
                        check_lines(trustline, booked_lines, &Vec::from_iter(lines.extract_if(.., is_booked)))?;
                        plan.has_gap |= !is_complete || !sum_lines(&lines).is_empty();
                    }
                    if !sum_lines(&lines).is_empty() {
                        is_complete = false;
                        if row.date < get_first_provisional_date(now) {
                            self.check_assumed_payments(trustline)?;
                            let peer_name = trustline.get_peer_label().to_string();
                            plan.bookings.push(Booking { trustline_id: trustline.id, peer_name, date, lines });
                            plan.export.parts.push((row.date, row));
                        }
                    }
                    plan.sequences.extend(is_complete.then_some((trustline.id, last_sequence)));
                }
                Ok(())
            })?;
            if let Some((_, lines)) = parts.next() {
                return Err(ReportError::Invalid(format!(
                    "the books have the set-off {}, which the log with {:?} lacks; wait until that firm has connected",
                    lines[0].reference,
                    trustline.get_peer_label()
                )));
            }
        }
        Ok(plan)
    }

    /// Returns the index of the first export that has the set-off of `line`.
    pub fn find_line(&self, line: &BookingLine) -> Option<usize> {
        let (prefix, sequence) = parse_reference(&line.reference)?;
        let has_line = |(id, last): (&TrustlineId, &u64)| sequence <= *last && format_notice_number(*id, "") == prefix;
        self.0.iter().position(|export| export.sequences.iter().any(has_line))
    }

    /// Returns whether `line` of a directory's pending file is in an export other than that file.
    pub fn has_replaced_line(&self, line: &BookingLine) -> bool {
        let Some((first, later)) = self.find_line(line).and_then(|index| self.0[index..].split_first()) else {
            return false;
        };
        let [first_date, last_date] = first.period.get_dates();
        let mut periods =
            later.iter().filter(|export| !export.is_directory_file).map(|export| export.period.get_dates());
        !first.is_directory_file || periods.any(|[from, to]| from <= last_date && first_date <= to)
    }

    /// Fails if a file has booked a provisional amount of `trustline` as final, because only a file reverses that.
    fn check_assumed_payments(&self, trustline: &Trustline) -> Result<(), ReportError> {
        if self.list_assumed_payments(trustline).map(|payment| payment.amount).sum::<Amount>() == Amount::ZERO {
            return Ok(());
        }
        Err(ReportError::Invalid(format!(
            "an export has booked the provisional amount of {:?}, which has returned; remove the connector, export and \
             book the set-offs, and set it up again",
            trustline.get_peer_label()
        )))
    }

    /// Makes the exports count as booked whatever the books show, except those of which the books have `booked` lines.
    pub fn stop_reading_back(&mut self, booked: &[BookingLine]) {
        let parts = BTreeSet::from_iter(booked.iter().filter_map(|line| parse_reference(&line.reference)));
        let mut last_sequences = BTreeMap::new();
        for export in &mut self.0 {
            let mut has_line = false;
            for (id, sequence) in &export.sequences {
                let (prefix, start) =
                    (format_notice_number(*id, ""), last_sequences.insert(*id, *sequence).unwrap_or(0));
                let first_part = parts.range((&*prefix, start + 1)..).next();
                has_line |= first_part.is_some_and(|part| *part <= (&*prefix, *sequence));
            }
            export.is_read_back &= has_line;
        }
    }

    /// Adds an export through the booked `sequences` if it would have a set-off, and returns whether it has. A later file
    /// then continues after it. With `is_read_back` the books can still contradict it.
    pub fn add_booked_export(&mut self, sequences: &BTreeMap<TrustlineId, u64>, is_read_back: bool, now: Time) -> bool {
        let mut sequences = sequences.clone();
        sequences.retain(|id, sequence| *sequence > self.get_sequence(*id));
        let to = to_civil_date(Date(get_first_provisional_date(now).0 - 1));
        let from = self.find_last().and_then(|last| last.to.tomorrow().ok()).map(|from| from.min(to));
        let (period, is_new) = (Period { from, to: Some(to) }, !sequences.is_empty());
        let export = SetOffExport {
            sequences,
            is_read_back,
            is_directory_file: !is_read_back,
            ..self.start_next_record(period, now)
        };
        self.0.extend(is_new.then_some(export));
        is_new
    }
}

fn read_lines(reader: &mut PaymentReader, row: &NoticeRow) -> Result<Vec<BookingLine>, ReportError> {
    let payments = reader.list_payments(row.date, row)?.into_iter().filter(|payment| payment.amount != Amount::ZERO);
    let lines = payments.map(|payment| BookingLine {
        reference: format!("{}/{}", payment.notice_number, row.get_last_sequence()),
        direction: payment.direction,
        // Programs strip the spaces around a text.
        document_number: payment.document_number.trim().into(),
        amount: payment.amount,
    });
    Ok(lines.collect())
}

/// Removes the year from the numbers of those `lines` that release 0.5.0 has `booked` without it.
fn adopt_booked_numbers(lines: &mut [BookingLine], booked: &[&BookingLine]) {
    let remove_line_year =
        |line: &BookingLine| BookingLine { document_number: remove_year(&line.document_number).into(), ..line.clone() };
    let old_lines = Vec::from_iter(lines.iter().map(remove_line_year));
    let (old_sums, booked_sums) = (sum_lines(&old_lines), sum_lines(booked.iter().copied()));
    for (line, old_line) in lines.iter_mut().zip(&old_lines) {
        let booked_sum = booked_sums.get(&old_line.get_key());
        if booked_sum.is_some()
            && booked_sum == old_sums.get(&old_line.get_key())
            && !booked_sums.contains_key(&line.get_key())
        {
            *line = old_line.clone();
        }
    }
}

fn check_lines(trustline: &Trustline, booked: &[&BookingLine], expected: &[BookingLine]) -> Result<(), ReportError> {
    let (booked_sums, expected_sums) = (sum_lines(booked.iter().copied()), sum_lines(expected));
    let mut keys = expected_sums.keys().chain(booked_sums.keys());
    let Some(key) = keys.find(|key| booked_sums.get(key) != expected_sums.get(key)) else { return Ok(()) };
    let [booked_amount, amount] = [&booked_sums, &expected_sums].map(|sums| sums.get(key).copied().unwrap_or_default());
    Err(ReportError::Invalid(format!(
        "the entries of the set-off {} with {:?} add up to {booked_amount} for invoice {:?}, not {amount}; a set-off is \
         final, so correct them with an entry whose lines have the same descriptions",
        booked[0].reference,
        trustline.get_peer_label(),
        key.1
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 12811.
    #[test]
    fn removes_a_year_only_if_the_books_have_its_amount_without_it() {
        let build_line = |(number, amount): (&str, i64)| BookingLine {
            reference: "SO-3fa1c09e77b2-7/152".into(),
            direction: Direction::Receivable,
            document_number: number.into(),
            amount: Amount(amount),
        };
        for (booked, expected) in [(("1", 400), "1"), (("1", 100), "1 (2027)"), (("1 (2027)", 300), "1 (2027)")] {
            let mut lines = [("1", 100), ("1 (2027)", 300)].map(build_line);
            adopt_booked_numbers(&mut lines, &[&build_line(booked)]);
            assert_eq!(lines[1].document_number, expected, "{booked:?}");
        }
    }
}
